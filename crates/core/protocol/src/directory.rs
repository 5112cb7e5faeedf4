//! Who holds which key: the genesis roster, extended by the office's public records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_fba::{EchoRule, PlanId, QuorumSet};
use unicode_normalization::UnicodeNormalization;

use crate::abandonment::Abandonments;
use crate::enrollments::Enrollments;
use crate::reservations::Reservations;
use crate::{
    Abandonment, BatchVerifier, ChargerId, ChargerInfo, DecodeError, Hash, KeyChanges, LedgerFormat, MAX_CHARGER_COUNT,
    MAX_FORMAT_3_CHARGER_COUNT, PublicKey, PublicRecord, Publication, RESERVE, Record, RecordNumber, Roster,
    SharedCache, Signable, Signature, Signed, ValidatorPlans, Valleys,
};

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The charger may have joined lately, so this is no sign of hostility.
    #[error("charger={0} is not in the roster")]
    UnknownCharger(ChargerId),
    #[error("the signature of a {0} is invalid")]
    Signature(&'static str),
    #[error("the evidence proves nothing: {0}")]
    Unfounded(&'static str),
}

/// Cheap to clone: the roster is shared.
#[derive(Clone)]
pub struct Directory {
    network: Hash,
    roster: Arc<Roster>,
    valleys: Arc<Valleys>,
    joined: Enrollments,
    pub(crate) abandonments: Abandonments,
    pub(crate) reservations: Reservations,
    retired: BTreeSet<ChargerId>,
    /// Of several records for one charger, the highest number stands.
    successors: BTreeMap<ChargerId, (RecordNumber, ChargerId)>,
    /// The charger that each successor was enrolled to replace, even if that has been withdrawn.
    predecessors: BTreeMap<ChargerId, ChargerId>,
    /// Per charger, the highest record number that announces or cancels its retirement, and whether it is retiring.
    retirement_notices: BTreeMap<ChargerId, (RecordNumber, bool)>,
    outages: crate::Outages,
    tariffs: crate::Tariffs,
    plans: ValidatorPlans,
    key_changes: KeyChanges,
    active_format: LedgerFormat,
    activations: BTreeMap<RecordNumber, LedgerFormat>,
    /// The one with the highest record number.
    publication: Option<(RecordNumber, Arc<Publication>)>,
    pub(crate) release: crate::Release,
    #[cfg(feature = "tamper")]
    pub(crate) next_release: crate::next_release::NextReleaseSwitch,
    public_records: BTreeMap<RecordNumber, Arc<Record>>,
    pub(crate) verifier: Arc<BatchVerifier>,
    pub(crate) cache: Option<Arc<SharedCache>>,
}

impl Directory {
    pub fn new(roster: Roster) -> Self {
        let mut valleys = Valleys::default();
        roster.list_chargers().for_each(|(charger, info)| valleys.assign_charger(charger, &info.valley));
        Self {
            valleys: valleys.into(),
            network: roster.compute_network_id(),
            roster: Arc::new(roster),
            joined: Enrollments::default(),
            abandonments: Abandonments::default(),
            reservations: Reservations::new(),
            retired: BTreeSet::new(),
            successors: BTreeMap::new(),
            predecessors: BTreeMap::new(),
            retirement_notices: BTreeMap::new(),
            outages: crate::Outages::default(),
            tariffs: crate::Tariffs::default(),
            plans: ValidatorPlans::default(),
            key_changes: KeyChanges::default(),
            active_format: LedgerFormat::BASE,
            activations: BTreeMap::new(),
            publication: None,
            release: crate::Release::get_current(),
            #[cfg(feature = "tamper")]
            next_release: Default::default(),
            public_records: BTreeMap::new(),
            verifier: Arc::default(),
            cache: None,
        }
    }

    /// Applies what [`Record::sign_founding_records`] returns, for a party that has no genesis file.
    pub fn with_founding_records(mut self, office_key: &crate::SecretKey, echo_rules: &[(String, EchoRule)]) -> Self {
        let records = Record::sign_founding_records(&self.network, office_key, echo_rules);
        records.iter().for_each(|record| _ = self.apply_record(record));
        self
    }

    /// Shares verified values with every other directory of this cooperative that uses `cache`.
    pub fn with_cache(self, cache: Arc<SharedCache>) -> Self {
        Self { cache: Some(cache), ..self }
    }

    pub fn get_network(&self) -> &Hash {
        &self.network
    }

    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    #[inline]
    pub fn get_valleys(&self) -> &Arc<Valleys> {
        &self.valleys
    }

    /// Returns one more than the greatest known charger index. Lower ones may be unused, or not known yet.
    pub fn count_logs(&self) -> usize {
        self.joined
            .list_chargers()
            .next_back()
            .map_or(self.roster.chargers.len(), |(charger, _)| charger.to_index() + 1)
    }

    pub fn get_charger(&self, charger: ChargerId) -> Option<&ChargerInfo> {
        let info = self.roster.get_charger(charger).or_else(|| Some(&self.joined.find_enrollment(charger)?.info))?;
        Some(self.abandonments.find_info(charger).unwrap_or(info))
    }

    /// Lists the enrolled chargers in ascending order. Their indexes have gaps.
    pub fn list_chargers(&self) -> impl Iterator<Item = (ChargerId, &ChargerInfo)> + Clone {
        let chargers = self.roster.list_chargers().chain(self.joined.list_chargers());
        chargers.map(|(charger, info)| (charger, self.abandonments.find_info(charger).unwrap_or(info)))
    }

    pub fn find_charger(&self, name: &str) -> Option<ChargerId> {
        // A roster of an earlier release may have one name in two Unicode forms.
        let matches = self.list_chargers().filter(|(_, info)| is_same_name(&info.name, name));
        matches.min_by_key(|(_, info)| info.name != name).map(|(charger, _)| charger)
    }

    /// Returns the name of a log that is listed as `NAME#INDEX`, because a later log or enrolment has that name.
    pub fn find_original_name(&self, charger: ChargerId) -> Option<&str> {
        let enrolled_name = || Some(self.joined.find_enrollment(charger)?.enrolled_name.as_str());
        let name = self.abandonments.find_original_name(charger).or_else(enrolled_name)?;
        (name != self.get_charger(charger)?.name).then_some(name)
    }

    /// Returns the charger's name, or its index if its enrolment has not arrived.
    pub fn format_charger(&self, charger: ChargerId) -> String {
        self.get_charger(charger).map_or_else(|| format!("#{charger}"), |info| info.name.clone())
    }

    pub fn get_key(&self, charger: ChargerId) -> Result<&PublicKey, VerifyError> {
        self.get_charger(charger).map(|info| &info.key).ok_or(VerifyError::UnknownCharger(charger))
    }

    /// Returns whether two copies of the office have enrolled different keys as `charger`. Its log is then like a
    /// forked one: a branch by either key may be final somewhere, so both keys stay valid, and all voting on it stops.
    pub fn is_contested(&self, charger: ChargerId) -> bool {
        self.joined.find_enrollment(charger).is_some_and(|enrollment| enrollment.keys.len() > 1)
            || self.abandonments.is_contested(charger)
    }

    /// An abandoned log counts too. For the standing of its charger, ask about [`Self::find_current_log`].
    pub fn is_retired(&self, charger: ChargerId) -> bool {
        self.retired.contains(&charger) || self.is_contested(charger) || self.is_abandoned(charger)
    }

    /// Returns whether the office has announced the retirement of `charger`, and has not cancelled it.
    pub fn is_retiring(&self, charger: ChargerId) -> bool {
        self.retirement_notices.get(&charger).is_some_and(|&(_, is_retiring)| is_retiring)
    }

    /// Returns the newest record that announces or cancels the retirement of `charger`.
    pub fn find_retirement_notice(&self, charger: ChargerId) -> Option<&Arc<Record>> {
        self.public_records.get(&self.retirement_notices.get(&charger)?.0)
    }

    pub fn get_outages(&self) -> &crate::Outages {
        &self.outages
    }

    pub fn get_tariffs(&self) -> &crate::Tariffs {
        &self.tariffs
    }

    /// Lists `charger`, and then the chargers whose site it has taken over.
    pub(crate) fn list_site_chargers(&self, charger: ChargerId) -> impl Iterator<Item = ChargerId> {
        let chargers = std::iter::successors(Some(charger), |successor| self.predecessors.get(successor).copied());
        chargers.take(self.predecessors.len() + 1)
    }

    pub fn list_replaced_chargers(&self) -> impl Iterator<Item = ChargerId> {
        self.successors.keys().copied().filter(|&charger| self.is_replaced(charger))
    }

    pub fn is_replaced(&self, charger: ChargerId) -> bool {
        self.find_successor(charger).is_some()
    }

    fn find_successor(&self, charger: ChargerId) -> Option<ChargerId> {
        self.find_newest_succession(charger).map(|(_, successor)| successor).filter(|&successor| successor != charger)
    }

    /// A successor log cannot be withdrawn, so it precedes any replacement.
    fn find_newest_succession(&self, charger: ChargerId) -> Option<(RecordNumber, ChargerId)> {
        self.abandonments.find_succession(charger).or_else(|| self.successors.get(&charger).copied())
    }

    /// Returns the charger that `successor` was enrolled to replace, if that replacement no longer holds.
    pub fn find_withdrawn_predecessor(&self, successor: ChargerId) -> Option<ChargerId> {
        self.predecessors.get(&successor).copied().filter(|&charger| self.find_successor(charger) != Some(successor))
    }

    /// Lists the chargers that any replacement names, in force or withdrawn. One may be listed twice.
    pub fn list_replacement_parties(&self) -> impl Iterator<Item = ChargerId> {
        self.successors.keys().chain(self.predecessors.keys()).copied()
    }

    /// Lists the chargers that have taken over the site of `charger`, one after the other.
    pub fn list_successors(&self, charger: ChargerId) -> impl Iterator<Item = ChargerId> {
        std::iter::successors(self.find_successor(charger), |&id| self.find_successor(id)).take(self.successors.len())
    }

    /// Returns the newest format whose operations a charger may write.
    pub fn get_active_format(&self) -> LedgerFormat {
        self.active_format
    }

    /// Lists the records that activate `min_format` or a later one.
    pub fn list_activations(&self, min_format: LedgerFormat) -> impl Iterator<Item = RecordNumber> {
        self.activations.iter().filter(move |&(_, &format)| format >= min_format).map(|(&number, _)| number)
    }

    /// Returns the record that activates [`Self::get_active_format`], unless every party has it from the founding.
    pub fn find_activation_record(&self) -> Option<&Arc<Record>> {
        let (&number, _) = self.activations.iter().max_by_key(|&(_, format)| format)?;
        self.get_public_record(number).filter(|record| !record.is_founding())
    }

    pub fn get_key_changes(&self) -> &KeyChanges {
        &self.key_changes
    }
    /// Returns the newest publication. One that exceeds the limits counts as a withdrawal.
    pub fn get_publication(&self) -> Option<&Arc<Publication>> {
        self.publication.as_ref().map(|(_, publication)| publication)
    }

    pub fn get_publication_record(&self) -> Option<&Arc<Record>> {
        self.public_records.get(&self.publication.as_ref()?.0)
    }

    pub fn get_plans(&self) -> &ValidatorPlans {
        &self.plans
    }

    /// Counts the plans before `plan` as closed, even if the record that says so never returns.
    pub fn restore_closure(&mut self, plan: RecordNumber) {
        self.plans.insert_guarded_closure(plan);
    }

    /// Returns the plan that decides the first entry of `log`, or [`PlanId::PENDING`].
    pub fn get_first_plan(&self, log: ChargerId) -> PlanId {
        self.plans.get_first_plan(log, || Some(&*self.get_charger(log)?.valley))
    }

    /// Lists the plans that `log` may switch to, in ascending order.
    pub fn list_later_plans(&self, log: ChargerId) -> impl Iterator<Item = RecordNumber> {
        let plans = self.get_charger(log).into_iter().flat_map(|info| self.plans.list_plans(&info.valley));
        plans
            .map(|(number, _)| number)
            .filter(move |&number| PlanId::Published(number) > self.plans.get_enrolled_plan(log))
    }

    pub fn list_public_records(&self) -> impl Iterator<Item = &Arc<Record>> {
        self.public_records.values()
    }

    pub fn get_public_record(&self, number: RecordNumber) -> Option<&Arc<Record>> {
        self.public_records.get(&number)
    }

    /// Returns the record that enrolled a charger that is not in the genesis roster.
    pub fn get_enrollment(&self, charger: ChargerId) -> Option<&Arc<Record>> {
        self.public_records.get(&self.joined.find_enrollment(charger)?.record)
    }

    /// Returns the newest record that names a successor of `charger`, or withdraws one.
    pub fn find_succession(&self, charger: ChargerId) -> Option<&Arc<Record>> {
        self.public_records.get(&self.find_newest_succession(charger)?.0)
    }

    /// Lists the enrolment of `charger`, and the records that make it a successor.
    pub fn list_charger_records(&self, charger: ChargerId) -> impl Iterator<Item = &Arc<Record>> {
        self.get_enrollment(charger).into_iter().flat_map(move |enrollment| {
            let successions = self.successors.values().filter(move |&&(_, successor)| successor == charger);
            successions.filter_map(|(number, _)| self.public_records.get(number)).chain([enrollment])
        })
    }

    /// Returns the hash of a log of length 0.
    pub fn compute_initial_hash(&self, log: ChargerId) -> Hash {
        blake3::keyed_hash(&self.network, &log.0.to_le_bytes()).into()
    }

    /// Returns whether any key enrolled as `charger` has signed `value`.
    pub fn is_signed_by(
        &self,
        charger: ChargerId,
        value: &impl Signable,
        signature: &Signature,
    ) -> Result<bool, VerifyError> {
        let keys = match self.joined.find_enrollment(charger) {
            Some(enrollment) => &enrollment.keys,
            None => std::slice::from_ref(self.get_key(charger)?),
        };
        Ok(keys.iter().any(|key| self.verify_value(key, value, signature)))
    }

    pub fn verify_charger_signature<T: Signable>(
        &self,
        charger: ChargerId,
        signed: &Signed<T>,
    ) -> Result<(), VerifyError> {
        let is_valid = self.is_signed_by(charger, &signed.value, &signed.signature)?;
        is_valid.then_some(()).ok_or(VerifyError::Signature(T::DOMAIN))
    }

    /// Verifies a record that stands alone, which must have its signature.
    pub fn verify_record(&self, record: Record) -> Result<Arc<Record>, VerifyError> {
        let signature = record.signature.as_ref().ok_or(VerifyError::Signature("record"))?;
        let table = self.find_record_table(record.value.number);
        let cached = table.as_ref().and_then(|table| table.get_candidate(record.value.number, true));
        if let Some(cached) = cached.filter(|cached| ***cached == record) {
            return Ok(cached.clone());
        }
        let is_valid = self.roster.office_key.verify(&self.network, &record.value, signature);
        is_valid.then(|| record.into()).ok_or(VerifyError::Signature("record"))
    }

    /// Applies a verified record if it is public, and returns what it says.
    pub fn apply_record(&mut self, record: &Arc<Record>) -> Option<PublicRecord> {
        let public = record.value.read_public()?;
        match &public {
            PublicRecord::PlanValidators(plan) => self.plans.insert_plan(record.value.number, plan),
            PublicRecord::PlanEchoValidators { plan, fault_count } => {
                self.active_format = self.active_format.max(LedgerFormat::VERSION_3);
                self.plans.insert_echo_plan(record.value.number, plan, *fault_count);
            }
            PublicRecord::FoundEchoRule { valley, threshold, validators } => {
                self.plans.insert_founding_rule(valley, QuorumSet::new_flat(*threshold, validators.iter().copied()))
            }
            PublicRecord::CloseEarlierPlans { plan } => self.plans.insert_version_2_closure(*plan),
            PublicRecord::ClosePlans(closure) => self.plans.insert_closure(closure),
            PublicRecord::DeferFirstPlans => self.plans.defer_first_plans(),
            PublicRecord::RequestAnnouncements => self.plans.insert_announcement_request(record.value.number),
            PublicRecord::AnnulFoundingSets { valleys } => self.plans.insert_annulment(valleys),
            PublicRecord::StartLog { plan, log } => self.plans.insert_start(*plan, &[*log]),
            PublicRecord::StartLogs { plan, logs } => self.plans.insert_start(*plan, logs),
            PublicRecord::SealLog { log, heads } => self.plans.insert_seal(*log, heads),
            PublicRecord::EnrollCharger { charger, info }
            | PublicRecord::EnrollChargerUnderPlan { charger, info, .. } => {
                let plan =
                    if let PublicRecord::EnrollChargerUnderPlan { plan, .. } = public { Some(plan) } else { None };
                self.insert_enrollment(record.value.number, (*charger, info), plan);
            }
            PublicRecord::AbandonLog(abandonment) => self.insert_abandonment(record.value.number, abandonment),
            PublicRecord::WaiveTerminalHead { log } => self.abandonments.insert_waiver(*log),
            PublicRecord::PublishRelease(publication) => {
                if self.publication.as_ref().is_none_or(|&(number, _)| number < record.value.number) {
                    let publication =
                        if publication.is_within_limits() { publication.clone() } else { Publication::default() };
                    self.publication = Some((record.value.number, publication.into()));
                }
            }
            PublicRecord::ReserveIndex(reservation) => {
                self.reservations.entry(reservation.charger).or_default().insert(record.value.number, *reservation);
            }
            PublicRecord::RetireCharger { charger } => _ = self.retired.insert(*charger),
            PublicRecord::ReplaceCharger { charger, successor } => {
                self.insert_succession(record.value.number, *charger, *successor)
            }
            PublicRecord::AnnounceRetirement { charger, is_retiring } => {
                let notice = (record.value.number, *is_retiring);
                self.retirement_notices.entry(*charger).and_modify(|held| *held = notice.max(*held)).or_insert(notice);
            }
            PublicRecord::AnnounceOutages(changes) => self.outages.insert_record(record.value.number, changes),
            PublicRecord::DefineTariff(tariff) => self.tariffs.insert_definition(record.value.number, tariff),
            PublicRecord::AssignTariff(assignment) => self.tariffs.insert_assignment(record.value.number, assignment),
            PublicRecord::SetHostPayouts(payouts) => self.tariffs.insert_host_payouts(record.value.number, payouts),
            PublicRecord::RequireSignedDates(period) => {
                self.tariffs.insert_signing_period(record.value.number, *period)
            }
            PublicRecord::ChangeLedgerKey(change) => self.key_changes.insert_change(change, record),
            PublicRecord::InstallLedgerKey(page) => self.key_changes.insert_installation(page),
            PublicRecord::ActivateFormat { format } => {
                self.active_format = self.active_format.max(*format);
                self.activations.insert(record.value.number, *format);
            }
        }
        self.public_records.insert(record.value.number, record.clone());
        Some(public)
    }

    fn is_joinable(&self, charger: ChargerId) -> bool {
        charger != RESERVE && (self.roster.chargers.len()..MAX_CHARGER_COUNT).contains(&charger.to_index())
    }

    /// Lists the indexes that the office may enrol or reserve, in ascending order.
    pub fn list_free_indexes(&self) -> impl Iterator<Item = ChargerId> {
        let is_extended = self.can_write_format(LedgerFormat::VERSION_4);
        let end = if is_extended { MAX_CHARGER_COUNT } else { MAX_FORMAT_3_CHARGER_COUNT };
        ChargerId::range(self.roster.chargers.len() as u32..end as u32)
            .filter(|&id| self.is_joinable(id) && self.get_charger(id).is_none() && !self.is_reserved(id))
    }

    fn insert_enrollment(
        &mut self,
        number: RecordNumber,
        (charger, info): (ChargerId, &ChargerInfo),
        plan: Option<RecordNumber>,
    ) {
        let is_enrolled = self.is_joinable(charger) && self.joined.insert_enrollment(charger, number, info);
        // Every successor log is enrolled, so this also follows each abandonment that changes a name.
        if self.abandonments.has_suffixed_names() {
            let chargers = self.roster.list_chargers().chain(self.joined.list_chargers());
            let names = chargers.filter(|&(id, info)| info.name.contains('#') && self.find_original_name(id).is_none());
            let reserved_names = names.map(|(id, _)| self.format_charger(id)).collect();
            self.abandonments.separate_names(&reserved_names);
        }
        if is_enrolled {
            self.plans.set_first_plan(charger, plan);
            let mut valleys = std::mem::take(&mut self.valleys);
            Arc::make_mut(&mut valleys).assign_charger(charger, &info.valley);
            self.share_value(&mut valleys);
            self.valleys = valleys;
        }
    }

    fn insert_succession(&mut self, number: RecordNumber, charger: ChargerId, successor: ChargerId) {
        let entry = (number, successor);
        self.successors.entry(charger).and_modify(|held| *held = entry.max(*held)).or_insert(entry);
        self.predecessors.extend((charger != successor).then_some((successor, charger)));
    }

    fn insert_abandonment(&mut self, number: RecordNumber, Abandonment { log, successor }: &Abandonment) {
        let successor = successor.as_ref().filter(|successor| self.is_joinable(successor.log));
        self.abandonments.insert_abandonment(number, *log, successor);
        let Some(successor) = successor else { return };
        let plan = if let PlanId::Published(plan) = successor.first_plan { Some(plan) } else { None };
        self.insert_enrollment(number, (successor.log, &successor.info), plan);
        self.plans.insert_start(successor.first_plan, &[successor.log]);
        self.insert_succession(number, *log, successor.log);
    }
}

/// Returns whether two names are equal, whether their accents are composed or not.
pub fn is_same_name(left: &str, right: &str) -> bool {
    if left.is_ascii() && right.is_ascii() { left == right } else { left.nfd().eq(right.nfd()) }
}
