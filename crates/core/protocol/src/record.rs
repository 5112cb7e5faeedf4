//! Office records: numbered, hash-chained and signed. One with its signature is valid on sight.

use std::sync::Arc;

use cowbridge_fba::{EchoRule, PlanId, QuorumSet};
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, encode};
use crate::packed_top_up::{PACKED_TOP_UP_TAG, decode_top_up, encode_top_up};
use crate::{
    ChargerId, ChargerInfo, Claim, DriverId, Hash, KeyChange, KeyId, KeyPage, LedgerFormat, LedgerKey, LedgerKeys,
    PlanClosure, PublicKey, RecordMetadata, RecordNumber, SecretKey, Signable, Signature, Stream, ValidatorPlan,
    ValidatorPolicy, ValidatorPolicyChange,
};

/// The hash chain restarts at each multiple of this number, which bounds a [`RecordRun`](crate::RecordRun).
pub const RECORD_CHAIN_LENGTH: RecordNumber = 64;
/// A longer record keeps its signature, so a run fits into a message however many long records follow each other.
const MAX_LINKABLE_BODY_BYTES: usize = 255;
/// It leaves numbers for the echo rules of 8,192 valleys, and one for the activation. Genesis files contain a record
/// with this number, so it must never change.
const FIRST_FOUNDING_NUMBER: u32 = u32::MAX - 8_193;
/// The records in a genesis file. They are public, and say nothing about what the office has signed, so no party holds
/// them.
pub const FOUNDING_NUMBERS: std::ops::Range<RecordNumber> = FIRST_FOUNDING_NUMBER as u64..1 << u32::BITS;
/// The length of an urgent sealed body is a multiple of this.
const URGENT_LENGTH_STEP: usize = 64;
/// Under the founding key, a *rekeyed* body reads as this tag, a [`KeyId`], and the ciphertext under that key. A node
/// without that key therefore never takes garbage for a record.
const REKEYED_TAG: u8 = 126;
const REKEYED_HEADER_BYTES: usize = 1 + size_of::<KeyId>();
/// Upper bound on the postcard encoding of a [`Record`] without the bytes of its body.
const MAX_STORED_OVERHEAD_BYTES: usize = 102;

/// A prefix of a record's signed digest. It has to resist collisions: a driver chooses the key in a `DriverKey` record,
/// and with a leaked ledger key knows the rest of it in advance.
pub type RecordHash = [u8; 24];

/// The `previous_hash` of a chain's first record.
pub(crate) const FIRST_PREVIOUS_HASH: RecordHash = [0; _];

pub(crate) fn convert_digest(digest: &Hash) -> RecordHash {
    *digest.first_chunk().expect("a digest is longer than a record hash")
}

fn apply_record_keystream(key: &LedgerKey, number: RecordNumber, network: &Hash, body: &mut [u8]) {
    key.apply_keystream(Stream::Record, (number >> u32::BITS) as u32, number as u32, network, body);
}

/// The body stays in bytes, so that a release relays kinds of record that only a later one understands. A reader
/// skips the bytes after the last field that it knows.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct RecordContent {
    pub number: RecordNumber,
    pub previous_hash: RecordHash,
    pub is_sealed: bool,
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
}

impl Signable for RecordContent {
    const DOMAIN: &'static str = "cowbridge record v1";
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Record {
    pub value: RecordContent,
    /// The office signs every record. `None` if this one arrived in a run, where its successor authenticated it.
    pub signature: Option<Signature>,
}

impl Record {
    pub fn sign(value: RecordContent, network: &Hash, office_key: &SecretKey) -> Self {
        Self { signature: Some(office_key.sign_digest(&value.compute_digest(network))), value }
    }

    /// Signs the records in a new cooperative's genesis file: the activation of the current format, and the valleys'
    /// `echo_rules`. No office reaches their numbers, and phones do not carry them.
    pub fn sign_founding_records(
        network: &Hash,
        office_key: &SecretKey,
        echo_rules: &[(String, EchoRule)],
    ) -> Vec<Arc<Self>> {
        let rules = echo_rules.iter().map(|(valley, rule)| {
            let QuorumSet { threshold, validators, .. } = rule.get_planned_set().clone();
            PublicRecord::FoundEchoRule { valley: valley.clone(), threshold, validators }
        });
        let records =
            [PublicRecord::ActivateFormat { format: crate::Release::get_current().format }].into_iter().chain(rules);
        let sign_record = |(record, number)| Self::sign_founding_record(number, &record, network, office_key);
        records.zip((0..=u32::MAX).rev()).map(sign_record).collect()
    }

    /// Signs the further founding record of a cooperative whose office issues the chargers' keys one at a time.
    pub fn sign_deferral(network: &Hash, office_key: &SecretKey) -> Arc<Self> {
        Self::sign_founding_record(FIRST_FOUNDING_NUMBER, &PublicRecord::DeferFirstPlans, network, office_key)
    }

    pub fn is_founding(&self) -> bool {
        FOUNDING_NUMBERS.contains(&self.value.number)
    }

    fn sign_founding_record(number: u32, record: &PublicRecord, network: &Hash, office_key: &SecretKey) -> Arc<Self> {
        let (number, body) = (number.into(), encode(record));
        let value = RecordContent { number, previous_hash: FIRST_PREVIOUS_HASH, is_sealed: false, body };
        Arc::new(Self::sign(value, network, office_key))
    }
}

/// Records that phones read too.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum PublicRecord {
    EnrollCharger {
        charger: ChargerId,
        info: ChargerInfo,
    },
    RetireCharger {
        charger: ChargerId,
    },
    /// Lets chargers write the operations of `format`. It cannot be undone.
    ActivateFormat {
        format: LedgerFormat,
    },
    PlanValidators(ValidatorPlan),
    /// A [`PlanClosure`] as release 0.2.0 signed it. It does not say which logs are sealed.
    CloseEarlierPlans {
        plan: RecordNumber,
    },
    /// Enrols a charger whose log starts under `plan`: the founding validators may be gone.
    EnrollChargerUnderPlan {
        charger: ChargerId,
        info: ChargerInfo,
        plan: RecordNumber,
    },
    ClosePlans(PlanClosure),
    /// Of `log`, which has stopped under a closed plan, only prefixes of `heads` may still be ratified. If it is
    /// abandoned, the office finalizes only those, under any plan.
    SealLog {
        log: ChargerId,
        heads: Vec<Claim>,
    },
    /// A plan with an [`EchoRule`](cowbridge_fba::EchoRule). It implies the activation of format 3.
    PlanEchoValidators {
        plan: ValidatorPlan,
        fault_count: u32,
    },
    /// Gives the configured sets of `valley` an echo rule over this set. It is only ever in the genesis file, because
    /// every charger must know it from the start.
    FoundEchoRule {
        valley: String,
        threshold: u32,
        validators: Vec<ChargerId>,
    },
    /// A log whose enrolment names no plan has none until it is started. It is only ever in the genesis file, because
    /// every charger must know it from the start.
    DeferFirstPlans,
    /// Gives `log` its first plan, as its key is issued.
    StartLog {
        plan: PlanId,
        log: ChargerId,
    },
    /// Gives their first plan to `logs`, which have waited for one.
    StartLogs {
        plan: PlanId,
        logs: Vec<ChargerId>,
    },
    /// Each charger whose log has no plan yet is to write an entry, so that the office learns that it is running.
    RequestAnnouncements,
    /// The treasurer's word that the founding sets of `valleys` have decided nothing. Their logs wait for another
    /// start.
    AnnulFoundingSets {
        valleys: Vec<String>,
    },
    /// `successor` takes over the site of `charger`. It guides where credit is placed; no validity rule reads it.
    /// A charger that is its own successor has none.
    ReplaceCharger {
        charger: ChargerId,
        successor: ChargerId,
    },
    ChangeLedgerKey(KeyChange),
    /// Gives a charger the current ledger key through its genesis file, as its own key is issued.
    InstallLedgerKey(KeyPage),
    PublishRelease(crate::Publication),
    ReserveIndex(crate::Reservation),
    /// Starts or cancels the grace period of a retirement. It guides where credit is placed; no validity rule reads it.
    /// The highest record number stands.
    AnnounceRetirement {
        charger: ChargerId,
        is_retiring: bool,
    },
    /// Replaces all outages of each charger that it names. The highest record number stands.
    AnnounceOutages(Vec<(ChargerId, Vec<crate::Outage>)>),
    AbandonLog(crate::Abandonment),
    /// From format 4, like the next two.
    DefineTariff(crate::NamedTariff),
    AssignTariff(crate::TariffAssignment),
    SetHostPayouts(crate::HostPayouts),
    /// From format 5. The office reissues nothing by the head of the abandoned `log` that its successor cites, so that
    /// head no longer limits ratification. A seal still does.
    WaiveTerminalHead {
        log: ChargerId,
    },
    /// From format 5.
    RequireSignedDates(crate::SigningPeriod),
}

impl PublicRecord {
    /// Returns whether the record belongs into the genesis file of `charger` or, with `None`, into the published one.
    pub fn is_needed_at_installation(&self, charger: Option<ChargerId>) -> bool {
        match *self {
            Self::PublishRelease(_) | Self::ReserveIndex(_) | Self::RetireCharger { .. } => false,
            Self::SetHostPayouts(_) | Self::RequireSignedDates(_) => false,
            Self::InstallLedgerKey(ref page) => page.list_recipients().any(|recipient| Some(recipient) == charger),
            Self::StartLog { log, .. } => Some(log) == charger,
            _ => true,
        }
    }

    /// Returns the charger that the record enrols.
    pub fn get_enrollment(&self) -> Option<(ChargerId, &ChargerInfo)> {
        match self {
            Self::EnrollCharger { charger, info } | Self::EnrollChargerUnderPlan { charger, info, .. } => {
                Some((*charger, info))
            }
            Self::AbandonLog(abandonment) => abandonment.successor.as_ref().map(|it| (it.log, &it.info)),
            _ => None,
        }
    }
}

/// Records about drivers, sealed under the ledger key.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum PrivateRecord {
    /// Enrols a driver, or replaces their key. Without a key it blocks the account. The highest record number stands.
    DriverKey {
        driver: DriverId,
        key: Option<PublicKey>,
    },
    Grant(Grant),
    /// Ends a blocked account for good. Only the office reads it.
    CloseAccount {
        driver: DriverId,
    },
    /// Sealed although it names no driver, so that cheats cannot read where the caps are highest.
    Allowance(Allowance),
    Recall(Recall),
    /// The share of each top-up that the office keeps in the driver's reserve. Only the office reads it.
    RepaymentPolicy {
        reserve_percent: u8,
    },
    /// The driver's debts under revoked keys that are not theirs to repay. They stay on the chargers' caps, and no
    /// longer count against the driver's credit or limit. The highest record number stands.
    WriteOff {
        driver: DriverId,
        #[serde(with = "crate::packed_totals")]
        amounts_wh: Vec<(ChargerId, u32)>,
    },
    /// `None` ends the previous one. Only the office reads it.
    AllowanceBudget(Option<AllowanceBudget>),
    /// The charger's key has left the office, sealed to `machine_key`. Only the office reads it.
    IssueKey {
        charger: ChargerId,
        machine_key: [u8; 32],
    },
    /// From release 0.3.0. It is a `ChangeValidatorPolicy` of every field.
    ValidatorPolicy(ValidatorPolicy),
    /// The charger gets no later ledger key. Only the office reads it.
    ReportTheft {
        charger: ChargerId,
    },
    /// Makes the wallet's own change to `key` a clerk's decision. Only the office reads it.
    ConfirmKey {
        driver: DriverId,
        key: PublicKey,
    },
    /// States a change of host for a restored office. `payee_hash` is keyed, and [`RecordMetadata::office_data`] has
    /// the payee and the effective log position. Only the office reads it.
    ChangeHost {
        charger: ChargerId,
        payee_hash: [u8; 8],
        /// How many entries of the charger's log the office held.
        held_length: u32,
        /// Whether the payee takes the earnings of the former one.
        is_correction: bool,
    },
    /// Sets some fields of the [`ValidatorPolicy`]. Only the office reads it.
    ChangeValidatorPolicy(ValidatorPolicyChange),
    /// From format 4. Only the office reads it.
    DeclareRoad(crate::RoadDeclaration),
    /// From format 4. The highest record number stands.
    BackupWatermark(crate::BackupWatermark),
    /// From format 4.
    VoucherPage(crate::VoucherPage),
    /// From format 4.
    VoucherBlock(crate::VoucherBlock),
}

/// The limits within which the office may resize rescue allowances by itself.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct AllowanceBudget {
    /// Bounds the loss at all chargers together, past losses included.
    pub total_wh: u64,
    pub driver_limit_wh: u32,
}

/// Lets chargers move escrow into the driver's reserve, once each.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Recall {
    pub driver: DriverId,
    /// When it was signed.
    pub minute: u32,
    /// In ascending order of charger.
    #[serde(with = "crate::packed_totals")]
    pub limits_wh: Vec<(ChargerId, u32)>,
}

impl Recall {
    pub fn find_limit_wh(&self, charger: ChargerId) -> Option<u32> {
        self.limits_wh.iter().find(|&&(named, _)| named == charger).map(|&(_, limit_wh)| limit_wh)
    }
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Grant {
    pub driver: DriverId,
    pub kind: GrantKind,
    /// For each charger that receives a part, in ascending order: the sum of that part and of all parts that earlier
    /// records gave this driver there. A deposit raises the escrow to match a total, so citing a grant twice adds
    /// nothing, and citing the latest one includes all earlier ones.
    #[serde(with = "crate::packed_totals")]
    pub totals_wh: Vec<(ChargerId, u32)>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum GrantKind {
    /// Raises the driver's cap. `reference` is a keyed hash of the payment reference.
    TopUp { reference: [u8; 8] },
    /// Leaves the cap unchanged: cancels as much credit at `stranded_at` as it grants elsewhere.
    Replacement { stranded_at: ChargerId },
    /// Has no parts. It states the sum of grants that two copies of the office signed without knowing of each other.
    Correction,
    /// Leaves the cap unchanged: takes as much from the driver's reserve as it grants.
    Settlement,
}

/// Lets chargers advance the cooperative's own credit. For each charger the highest record number that names it stands.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Allowance {
    pub driver_limit_wh: u32,
    /// In ascending order of charger.
    #[serde(with = "crate::packed_totals")]
    pub caps_wh: Vec<(ChargerId, u32)>,
}

/// What an [`Allowance`] says about one charger.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct AllowanceTerms {
    /// The most that all drivers together may owe this charger.
    pub cap_wh: u32,
    /// The most that one driver may owe.
    pub driver_limit_wh: u32,
}

impl Allowance {
    pub fn find_terms(&self, charger: ChargerId) -> Option<AllowanceTerms> {
        let &(_, cap_wh) = self.caps_wh.iter().find(|&&(named, _)| named == charger)?;
        Some(AllowanceTerms { cap_wh, driver_limit_wh: self.driver_limit_wh })
    }
}

impl Grant {
    pub fn find_total(&self, charger: ChargerId) -> Option<u32> {
        self.totals_wh.iter().find(|&&(named, _)| named == charger).map(|&(_, total_wh)| total_wh)
    }
}

fn is_urgent_length(body_bytes: usize) -> bool {
    body_bytes > MAX_LINKABLE_BODY_BYTES && body_bytes.is_multiple_of(URGENT_LENGTH_STEP)
}

/// Appends the shortest encoding of `format` to `header`.
fn encode_with_metadata(
    header: &[u8],
    record: &PrivateRecord,
    metadata: &RecordMetadata,
    format: LedgerFormat,
) -> Vec<u8> {
    if format >= LedgerFormat::VERSION_3
        && let PrivateRecord::Grant(grant) = record
        && let Some(body) = encode_top_up(grant, metadata)
        // A packed top-up cannot be padded to another length.
        && !is_urgent_length(header.len() + body.len())
    {
        return [header, &body].concat();
    }
    [header, &encode(record), &metadata.encode(record)].concat()
}

fn pad_body(body: &mut Vec<u8>, is_urgent: bool) {
    if is_urgent_length(body.len()) != is_urgent {
        let urgent_length = body.len().max(MAX_LINKABLE_BODY_BYTES + 1).next_multiple_of(URGENT_LENGTH_STEP);
        body.resize(if is_urgent { urgent_length } else { body.len() + 1 }, 0);
    }
}

impl RecordContent {
    /// Returns the first record of a chain. Any other needs [`Self::link_to`].
    pub fn new_public(number: RecordNumber, record: &PublicRecord) -> Self {
        Self { number, previous_hash: FIRST_PREVIOUS_HASH, is_sealed: false, body: encode(record) }
    }

    /// Like [`Self::new_public`], for a sealed record.
    pub fn new_private(number: RecordNumber, record: &PrivateRecord, network: &Hash, key: &LedgerKey) -> Self {
        Self::seal_body(number, encode(record), network, key)
    }

    /// Like [`Self::new_private`], with metadata, in the shortest encoding of `format`.
    pub fn new_with_metadata(
        number: RecordNumber,
        record: &PrivateRecord,
        metadata: &RecordMetadata,
        format: LedgerFormat,
        network: &Hash,
        key: &LedgerKey,
    ) -> Self {
        Self::seal_body(number, encode_with_metadata(&[], record, metadata, format), network, key)
    }

    /// Like [`Self::new_with_metadata`] and [`Self::set_urgency`], under the key `id`, which `keys` must have.
    pub fn new_rekeyed(
        number: RecordNumber,
        (record, metadata): (&PrivateRecord, &RecordMetadata),
        is_urgent: bool,
        network: &Hash,
        (keys, id): (&LedgerKeys, KeyId),
    ) -> Self {
        let mut body = encode_with_metadata(&encode(&(REKEYED_TAG, id)), record, metadata, LedgerFormat::VERSION_3);
        pad_body(&mut body, is_urgent);
        let key = keys.find_record_key(id).expect("keys has the key id");
        apply_record_keystream(&key, number, network, &mut body[REKEYED_HEADER_BYTES..]);
        Self::seal_body(number, body, network, keys.get_founding_key())
    }

    fn seal_body(number: RecordNumber, mut body: Vec<u8>, network: &Hash, key: &LedgerKey) -> Self {
        apply_record_keystream(key, number, network, &mut body);
        Self { number, previous_hash: FIRST_PREVIOUS_HASH, is_sealed: true, body }
    }

    /// Sets `previous_hash` from `previous`, the record numbered one lower, unless a new chain starts here.
    pub fn link_to(mut self, previous: Option<&Self>, network: &Hash) -> Self {
        if !self.number.is_multiple_of(RECORD_CHAIN_LENGTH) {
            let previous = previous.filter(|previous| previous.number == self.number - 1);
            self.previous_hash = previous.expect("previous is numbered one lower").compute_hash(network);
        }
        self
    }

    pub fn compute_hash(&self, network: &Hash) -> RecordHash {
        convert_digest(&self.compute_digest(network))
    }

    /// Returns whether phones keep the record longest and upload it first. They cannot read a sealed one, so its length
    /// is the marker. Such a record keeps its signature.
    pub fn is_urgent(&self) -> bool {
        !self.is_sealed || is_urgent_length(self.body.len())
    }

    /// Pads a sealed record with zeros until [`Self::is_urgent`] returns `is_urgent`. A member chooses the length of a
    /// top-up, and must not be able to make it urgent.
    pub fn set_urgency(self, is_urgent: bool, network: &Hash, key: &LedgerKey) -> Self {
        let body = (self.is_urgent() != is_urgent).then(|| self.unseal_body(network, key));
        let Some(mut body) = body.flatten() else { return self };
        pad_body(&mut body, is_urgent);
        Self { previous_hash: self.previous_hash, ..Self::seal_body(self.number, body, network, key) }
    }

    /// Returns whether the record may travel and be held without its signature. A public one may not, because proof
    /// files and roster files quote it alone.
    pub fn is_linkable(&self) -> bool {
        let is_chain_end = self.number % RECORD_CHAIN_LENGTH == RECORD_CHAIN_LENGTH - 1;
        self.is_sealed && self.body.len() <= MAX_LINKABLE_BODY_BYTES && !is_chain_end
    }

    /// Returns `None` for a private record, and for a kind that this release does not know.
    pub fn read_public(&self) -> Option<PublicRecord> {
        if self.is_sealed { None } else { Reader::new(&self.body).read_value().ok() }
    }

    /// Returns `None` for a public record, and for a kind or a key that this node does not know.
    pub fn read_private(&self, network: &Hash, keys: &LedgerKeys) -> Option<PrivateRecord> {
        match &self.decrypt_body(network, keys)?[..] {
            [PACKED_TOP_UP_TAG, bytes @ ..] => Some(PrivateRecord::Grant(decode_top_up(bytes).ok()?.0)),
            body => Reader::new(body).read_value().ok(),
        }
    }

    /// Like [`Self::read_private`], with the metadata if there is one.
    pub fn read_with_metadata(
        &self,
        network: &Hash,
        keys: &LedgerKeys,
    ) -> Option<(PrivateRecord, Option<RecordMetadata>)> {
        let body = self.decrypt_body(network, keys)?;
        if let [PACKED_TOP_UP_TAG, bytes @ ..] = &body[..] {
            return decode_top_up(bytes).ok().map(|(grant, metadata)| (PrivateRecord::Grant(grant), Some(metadata)));
        }
        let mut reader = Reader::new(&body);
        let record = reader.read_value().ok()?;
        let metadata = RecordMetadata::decode(reader, &record).ok();
        Some((record, metadata))
    }

    /// Returns `None` for a public record, and for one under the founding key.
    pub fn read_key_id(&self, network: &Hash, keys: &LedgerKeys) -> Option<KeyId> {
        let mut header: [u8; REKEYED_HEADER_BYTES] = *self.body.first_chunk().filter(|_| self.is_sealed)?;
        apply_record_keystream(keys.get_founding_key(), self.number, network, &mut header);
        let [tag, id @ ..] = header;
        (tag == REKEYED_TAG).then_some(KeyId(id))
    }

    fn decrypt_body(&self, network: &Hash, keys: &LedgerKeys) -> Option<Vec<u8>> {
        let mut body = self.unseal_body(network, keys.get_founding_key())?;
        if let Some(&[REKEYED_TAG, id @ ..]) = body.first_chunk::<REKEYED_HEADER_BYTES>() {
            body.drain(..REKEYED_HEADER_BYTES);
            apply_record_keystream(&keys.find_record_key(KeyId(id))?, self.number, network, &mut body);
        }
        Some(body)
    }

    fn unseal_body(&self, network: &Hash, key: &LedgerKey) -> Option<Vec<u8>> {
        let mut body = self.is_sealed.then(|| self.body.clone())?;
        apply_record_keystream(key, self.number, network, &mut body);
        Some(body)
    }

    /// Returns the bytes of the body and its length on the wire.
    pub fn measure_body_bytes(&self) -> usize {
        self.body.len() + self.body.len().max(1).ilog2() as usize / 7 + 1
    }

    /// Returns an upper bound on the bytes of the record in a file.
    pub fn measure_stored_bytes(&self) -> usize {
        self.body.len() + MAX_STORED_OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A byte after a packed top-up would change the values that are read from it.
    #[test]
    fn top_up_of_any_length_is_not_urgent_and_keeps_its_amounts() {
        let (network, key, mut lengths) = ([1; 32], LedgerKey([2; 32]), Vec::new());
        for index in 0..1_000_u32 {
            let parts_wh = Vec::from_iter((0..30 + index % 35).map(|part| 1 + part * index * 37 % 90_000));
            let totals_wh =
                (0..).zip(&parts_wh).map(|(part, part_wh)| (ChargerId(20 * part), part_wh + index * part)).collect();
            let kind = GrantKind::TopUp { reference: [3; 8] };
            let record = PrivateRecord::Grant(Grant { driver: DriverId(index), kind, totals_wh });
            let metadata = RecordMetadata { elapsed_s: 86_400 * index, parts_wh, ..RecordMetadata::default() };
            let content =
                RecordContent::new_with_metadata(0, &record, &metadata, LedgerFormat::VERSION_3, &network, &key);
            let content = content.set_urgency(false, &network, &key);
            assert!(!content.is_urgent(), "index={index}");
            let keys = LedgerKeys::from(key.clone()).with_office_key([3; 32].into());
            let rekeyed = RecordContent::new_rekeyed(0, (&record, &metadata), false, &network, (&keys, KeyId([4; _])));
            assert!(!rekeyed.is_urgent(), "index={index}");
            assert_eq!(
                rekeyed.read_with_metadata(&network, &keys),
                content.read_with_metadata(&network, &keys),
                "index={index}"
            );
            assert_eq!(
                content.read_with_metadata(&network, &key.clone().into()),
                Some((record, Some(metadata))),
                "index={index}"
            );
            lengths.push(content.body.len());
        }
        assert!(lengths.contains(&319) && lengths.contains(&321), "the lengths surround an urgent one");
    }
}
