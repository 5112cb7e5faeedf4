//! Signs records, each number once, and makes them durable before they leave.

use std::sync::Arc;

use cowbridge_protocol::codec::Reader;
use cowbridge_protocol::{
    ChargerId, DriverId, Epoch, LedgerKey, PrivateRecord, PublicRecord, Record, RecordContent, RecordMetadata,
    RecordNumber, Stream,
};
use serde::de::DeserializeOwned;

use crate::guard::{LeaseStart, MAX_TAIL_BYTES, RecordGuard};
use crate::ledger_key::choose_record_key;
use crate::{ChargerLifecycle, Office, OfficeError, RecordRecovery};

/// Drivers of the founding epoch count up from 0, and those of any other from a random number above this one.
const FIRST_RANDOM_DRIVER: DriverId = DriverId(1 << 20);
const DRIVERS_PER_RANDOM_STEP: u32 = 16;

/// Proves that no copy of the office's directory has used a record number. Its state must be where no copy, backup or
/// disk snapshot includes it. Losing that state is safe: the office then begins a new epoch.
pub trait EpochLease: Send {
    /// Returns whether [`Self::claim_number`] would succeed now.
    fn can_claim_number(&self, number: RecordNumber) -> bool;

    /// Returns true at most once for each `number`, over all copies.
    fn claim_number(&mut self, number: RecordNumber) -> bool;

    /// Returns false if any copy has claimed `index` for a charger.
    fn claim_charger_index(&mut self, index: ChargerId) -> bool;

    /// Returns a random epoch of `generation`, and claims its first number.
    fn begin_epoch(&mut self, generation: u32) -> Epoch;

    /// Notes that the records of the epoch of `end` are durable below it, and so may have left the office.
    fn confirm_numbers(&mut self, end: RecordNumber);

    /// Returns the greatest `end` that any copy has confirmed in `epoch`.
    fn find_confirmed_end(&self, epoch: Epoch) -> Option<RecordNumber>;
}

#[derive(Default)]
pub(crate) struct SigningState {
    lease: Option<Box<dyn EpochLease>>,
    /// The last record number that this process has claimed.
    claimed_number: Option<RecordNumber>,
    is_in_batch: bool,
    /// The size of the records signed since the last write.
    unsaved_bytes: usize,
}

/// An office whose records are all on disk. A contact needs this, and nothing can be signed while it exists.
pub struct Committed<'a>(pub(crate) &'a mut Office);

impl Office {
    /// Makes the office continue its epoch only as far as `lease` allows. Without a lease it trusts its guard, which is
    /// right only for disks that nobody copies, such as simulated ones.
    pub fn lease_epoch_from(&mut self, lease: impl EpochLease + 'static) {
        let next_number = self.guard.next_number;
        if let Some(end) = lease.find_confirmed_end(Epoch::from_record(next_number)).filter(|&end| end > next_number) {
            self.guard.signed_elsewhere.insert(next_number..end);
            self.guard.chargers.disown_logs();
        }
        if !lease.can_claim_number(next_number) {
            // The series may be that of the original of this copy, whose later records are lost, not concurrent.
            self.guard.lease_start = None;
        }
        self.signing.lease = Some(Box::new(lease));
    }

    /// It changes with each signature.
    pub fn get_next_record_number(&self) -> RecordNumber {
        self.guard.next_number
    }

    /// Returns whether the lease shows that no copy has continued from this guard.
    pub(crate) fn has_lease(&self) -> bool {
        let number = self.guard.next_number;
        self.signing.claimed_number == Some(number)
            || self.signing.lease.as_ref().is_none_or(|lease| lease.can_claim_number(number))
    }

    /// Call it whenever the office has no mirror, which would show a rollback. Only the lease then can.
    pub fn note_missing_mirror(&mut self) -> Result<(), OfficeError> {
        if self.has_lease() { Ok(()) } else { self.note_possible_rollback() }
    }

    /// Call it if another copy may have continued from this guard. That copy may have started any waiting log.
    pub fn note_possible_rollback(&mut self) -> Result<(), OfficeError> {
        let RecordGuard { may_be_rolled_back, chargers, .. } = &mut self.guard;
        if *may_be_rolled_back && !chargers.knows_all_issues && chargers.startable_logs.is_empty() {
            return Ok(());
        }
        *may_be_rolled_back = true;
        chargers.disown_logs();
        self.save_records()
    }

    /// Runs `sign`, and makes all the records that it signs durable together. A conviction brings a replacement grant
    /// for each of the charger's drivers, and three syncs apiece would occupy the office for minutes.
    pub fn sign_batch<T, E: From<OfficeError>>(
        &mut self,
        sign: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let is_nested = self.begin_batch();
        let result = sign(self);
        self.end_batch(is_nested)?;
        result
    }

    /// Returns whether a batch was already running. Pass that to [`Self::end_batch`] before any record leaves.
    pub fn begin_batch(&mut self) -> bool {
        std::mem::replace(&mut self.signing.is_in_batch, true)
    }

    pub fn end_batch(&mut self, is_nested: bool) -> Result<(), OfficeError> {
        self.signing.is_in_batch = is_nested;
        if is_nested { Ok(()) } else { self.commit().map(drop) }
    }

    /// Makes all signed records durable. An owner with a mirror writes that first.
    pub fn commit(&mut self) -> Result<Committed<'_>, OfficeError> {
        self.get_registry()?;
        if self.signing.unsaved_bytes > 0 {
            self.save_records()?;
        }
        Ok(Committed(self))
    }

    pub(crate) fn save_records(&mut self) -> Result<(), OfficeError> {
        self.node.set_guarded_data(self.guard.encode());
        self.node.persist_own_log()?;
        if std::mem::take(&mut self.signing.unsaved_bytes) > 0
            && let Some(lease) = &mut self.signing.lease
        {
            lease.confirm_numbers(self.guard.next_number);
        }
        Ok(())
    }

    /// Makes `guard.next_number` one that no copy of this office has used, above that of every held record.
    pub(crate) fn claim_next_number(&mut self, time: i64) {
        let number = self.guard.next_number;
        let held_end = self.node.get_replica().get_held_records().last().map_or(0, |run| run.end);
        let is_leased = self.signing.claimed_number == Some(number)
            || self.signing.lease.as_mut().is_none_or(|lease| lease.claim_number(number));
        if !is_leased && number == 0 {
            // The guard is new, and the founding epoch is not this directory's: it was restored.
            ChargerLifecycle::new(self).skip_lost_charger_indexes();
        }
        let is_epoch_full = Epoch::from_record(number + 1) != Epoch::from_record(number);
        if !is_leased || is_epoch_full || held_end > number {
            self.begin_epoch(Epoch::from_record(number.max(held_end)), time);
        }
        if !is_leased || self.guard.lease_start.is_none() {
            self.guard.lease_start = Some(LeaseStart { number: self.guard.next_number, time });
        }
        self.signing.claimed_number = Some(self.guard.next_number);
    }

    /// The generation follows the clock in hours, so that the epoch also sorts after those that this office has never
    /// seen. A wrong clock can use up at most half of the generations.
    fn begin_epoch(&mut self, newest_known: Epoch, time: i64) {
        let hour = self.node.get_replica().get_directory().get_roster().count_minutes(time) / 60;
        let generation = hour.min(Epoch::MAX_GENERATION / 2).max(newest_known.get_generation() + 1);
        let epoch = match &mut self.signing.lease {
            Some(lease) => lease.begin_epoch(generation),
            None => {
                Epoch::new(generation, u32::from_le_bytes(self.node.get_identity().secret_key.derive("epoch", &time)))
            }
        };
        self.guard.next_number = epoch.get_first_number();
        self.guard.next_driver = DriverId(FIRST_RANDOM_DRIVER.0 + epoch.get_random() * DRIVERS_PER_RANDOM_STEP);
    }

    /// Returns false if another copy of this office has claimed `index`.
    pub(crate) fn claim_charger_index(&mut self, index: ChargerId) -> bool {
        self.signing.lease.as_mut().is_none_or(|lease| lease.claim_charger_index(index))
    }

    pub(crate) fn has_founding_lease(&self) -> bool {
        self.signing.lease.as_ref().is_some_and(|lease| lease.find_confirmed_end(Epoch::FOUNDING).is_some())
    }

    /// Returns a driver number that no copy of this office has used. The next record must enrol it.
    pub(crate) fn allocate_driver(&mut self, time: i64) -> DriverId {
        self.claim_next_number(time);
        let mut driver = self.guard.next_driver;
        while self.registry.members.contains_key(&driver) {
            driver = driver.to_next();
        }
        self.guard.next_driver = driver.to_next();
        driver
    }

    /// Signs the next record. Outside a batch, it returns once the guard and the journal hold it.
    fn sign_record(
        &mut self,
        build: impl FnOnce(RecordNumber, &Self) -> RecordContent,
        time: i64,
    ) -> Result<Arc<Record>, OfficeError> {
        self.get_registry()?;
        self.claim_next_number(time);
        let identity = self.node.get_identity();
        let previous = self.guard.tail.back().map(|record| &record.value);
        let content = build(self.guard.next_number, self).link_to(previous, &identity.network);
        let record = Arc::new(Record::sign(content, &identity.network, &identity.secret_key));
        self.guard.push_record(record.clone());
        // A public record can stop a log at once. A private one changes none before the next contact.
        let node = if record.value.is_sealed { &mut self.node } else { self.get_node_mut() };
        node.receive_record(record.clone(), time).expect("the office's own signature is valid");
        self.signing.unsaved_bytes += record.value.measure_stored_bytes();
        // The guard is written before the journal, so its tail must hold every record that the journal lacks.
        if !self.signing.is_in_batch || self.signing.unsaved_bytes >= MAX_TAIL_BYTES / 2 {
            self.save_records()?;
        }
        RecordRecovery::new(self).catch_up_registry();
        Ok(record)
    }

    /// Returns a record with its signature, which one that came back from a charger in a run lacks. Ed25519 is
    /// deterministic, so signing the same content again gives the original signature.
    pub fn read_signed_record(&self, number: RecordNumber) -> Option<Arc<Record>> {
        let (record, identity) = (self.node.get_replica().read_record(number)?, self.node.get_identity());
        let sign_again = || Record::sign(record.value.clone(), &identity.network, &identity.secret_key).into();
        Some(if record.signature.is_some() { record } else { sign_again() })
    }

    pub(crate) fn sign_public(&mut self, record: &PublicRecord, time: i64) -> Result<Arc<Record>, OfficeError> {
        self.sign_record(|number, _| RecordContent::new_public(number, record), time)
    }

    pub(crate) fn sign_private(&mut self, record: &PrivateRecord, time: i64) -> Result<Arc<Record>, OfficeError> {
        self.sign_with_metadata(record, RecordMetadata::default(), time)
    }

    /// Returns the plaintext of [`RecordMetadata::office_data`], or `None` if the record is missing or states no such
    /// value.
    pub fn read_office_data<T: DeserializeOwned>(&self, number: RecordNumber) -> Option<T> {
        let (replica, network) = (self.node.get_replica(), &self.node.get_identity().network);
        let (_, metadata) =
            replica.read_record(number)?.value.read_with_metadata(network, replica.get_ledger_keys())?;
        let mut data = metadata?.office_data;
        self.apply_office_keystream(number, &mut data);
        Reader::new(&data).read_value().ok()
    }

    /// Chargers hold the ledger key, and must not read payees. Each record number has its own key.
    fn apply_office_keystream(&self, number: RecordNumber, data: &mut [u8]) {
        let identity = self.node.get_identity();
        let key = LedgerKey(identity.secret_key.derive("office data", &number));
        key.apply_keystream(Stream::Record, 0, 0, &identity.network, data);
    }

    /// Sets the metadata's time, and encrypts its `office_data`.
    pub(crate) fn sign_with_metadata(
        &mut self,
        record: &PrivateRecord,
        metadata: RecordMetadata,
        time: i64,
    ) -> Result<Arc<Record>, OfficeError> {
        let directory = self.node.get_replica().get_directory();
        let (start_time, format) = (directory.get_roster().start_time, directory.get_active_format());
        let mut metadata =
            RecordMetadata { elapsed_s: time.saturating_sub(start_time).clamp(0, u32::MAX.into()) as u32, ..metadata };
        // A charger sells under a revoked key, and lends under an old allowance, until the record arrives.
        let is_urgent = match record {
            PrivateRecord::DriverKey { driver, .. } => {
                self.registry.members.get(driver).is_some_and(|member| member.key.is_some())
            }
            _ => matches!(record, PrivateRecord::Allowance(_) | PrivateRecord::VoucherBlock(_)),
        };
        let key_id = choose_record_key(self, record);
        self.sign_record(
            |number, office| {
                office.apply_office_keystream(number, &mut metadata.office_data);
                let replica = office.node.get_replica();
                let (network, keys) = (replica.get_directory().get_network(), replica.get_ledger_keys());
                if let Some(id) = key_id {
                    return RecordContent::new_rekeyed(number, (record, &metadata), is_urgent, network, (keys, id));
                }
                let key = keys.get_founding_key();
                let content = RecordContent::new_with_metadata(number, record, &metadata, format, network, key);
                content.set_urgency(is_urgent, network, key)
            },
            time,
        )
    }
}
