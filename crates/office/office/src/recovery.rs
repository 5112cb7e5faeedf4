//! Records that this directory lacks or did not sign: after a restore, or beside a copy of it.

use std::sync::Arc;

use cowbridge_protocol::{
    ChargerId, DriverId, Epoch, Grant, GrantKind, MAX_GRANT_PART_COUNT, PrivateRecord, Record, RecordNumber,
    TopUpRequest,
};
use cowbridge_sync::RecordSet;
use serde::{Deserialize, Serialize};

use crate::registry::ReadRecord;
use crate::{ChargerLifecycle, Office, OfficeError};

/// Something that two copies of the office have done, and that the treasurer must resolve.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
pub enum Conflict {
    #[error("a second office is running: it signed record={record} while this one was in use; shut one of them down")]
    SecondOffice { record: RecordNumber },
    #[error(
        "a wallet holds another record={record} than this office: a copy of the office signed it with release 0.1.0"
    )]
    ReusedNumber { record: RecordNumber },
    #[error("a returned record overrides the last key or block of driver={driver}; repeat `replace-phone` or `block`")]
    OverriddenKey { driver: DriverId },
    #[error(
        "two copies of the office have each enrolled a charger as index={charger}, which retires it; enrol both machines \
         again under new names"
    )]
    ReusedChargerIndex { charger: ChargerId },
}

fn subtract_records(records: &RecordSet, removed: &RecordSet) -> RecordSet {
    records.iter().flat_map(|run| removed.gaps(run)).collect()
}

fn count_records(records: &RecordSet) -> u64 {
    records.iter().map(|run| run.end - run.start).sum()
}

/// Reads which records are missing or foreign.
#[derive(Clone, Copy)]
pub struct RecordStatus<'a> {
    office: &'a Office,
}

impl<'a> RecordStatus<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    pub fn find_conflict(self) -> Option<Conflict> {
        self.office.guard.conflict
    }

    /// Returns the held records that this directory has neither signed, restored nor accepted.
    pub fn list_foreign_records(self) -> Vec<RecordNumber> {
        subtract_records(self.office.node.get_replica().get_held_records(), &self.office.guard.known)
            .into_iter()
            .flatten()
            .collect()
    }

    pub fn count_foreign_records(self) -> u64 {
        count_records(&subtract_records(self.office.node.get_replica().get_held_records(), &self.office.guard.known))
    }

    /// For a held record: see [`Self::list_foreign_records`].
    pub fn is_foreign_record(self, number: RecordNumber) -> bool {
        !self.office.guard.known.contains(&number)
    }

    /// Returns how many records were missing at a `resume`, and still are.
    pub fn count_abandoned_records(self) -> u64 {
        count_records(&subtract_records(
            &self.office.guard.abandoned,
            self.office.node.get_replica().get_held_records(),
        ))
    }

    /// Returns the records that are known to have been signed, and are neither held nor abandoned.
    pub fn list_missing_records(self) -> RecordSet {
        let held = self.office.node.get_replica().get_held_records();
        let runs = held.iter().chain(self.office.guard.known.iter()).chain(self.office.guard.signed_elsewhere.iter());
        let signed = runs.map(|run| Epoch::from_record(run.start).get_first_number()..run.end).collect();
        subtract_records(&subtract_records(&signed, held), &self.office.guard.abandoned)
    }

    /// Returns how many records are known to have been signed and are not held. More may be lost without a trace.
    pub fn count_missing_records(self) -> u64 {
        count_records(&self.list_missing_records())
    }

    /// Returns whether the lease shows records of another copy that are neither known nor abandoned.
    pub fn is_behind_lease(self) -> bool {
        let unknown = subtract_records(&self.office.guard.signed_elsewhere, &self.office.guard.known);
        !subtract_records(&unknown, &self.office.guard.abandoned).is_empty()
    }

    /// See [`Office::note_missing_mirror`].
    pub fn may_be_rolled_back(self) -> bool {
        self.office.guard.may_be_rolled_back
    }

    /// Returns whether no copy of this directory can have signed a record that it lacks.
    pub(crate) fn has_complete_history(self) -> bool {
        let guard = &self.office.guard;
        guard.chargers.knows_all_issues
            && !guard.may_be_rolled_back
            && guard.abandoned.is_empty()
            && self.list_foreign_records().is_empty()
    }

    /// Returns whether this directory has signed the record `number`, and no copy has signed any record since.
    pub(crate) fn is_sole_signer_since(self, number: RecordNumber) -> bool {
        let held_end = self.office.node.get_replica().get_held_records().last().map_or(0, |run| run.end);
        let next_number = self.office.guard.next_number;
        Epoch::from_record(number) == Epoch::from_record(next_number)
            && number < next_number
            && held_end <= next_number
            && self.office.has_lease()
    }

    /// For a signature that could repeat the effect of a missing record.
    pub(crate) fn require_all_records(self) -> Result<(), OfficeError> {
        match self.count_missing_records() {
            0 => Ok(()),
            missing_count => Err(OfficeError::Recovering { missing_count }),
        }
    }
}

/// Takes in records, and resolves what they show.
pub struct RecordRecovery<'a> {
    office: &'a mut Office,
}

impl<'a> RecordRecovery<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Applies the held records that the registry lacks. Returns whether all of them were readable.
    pub(crate) fn catch_up_registry(&mut self) -> bool {
        let new_numbers =
            subtract_records(self.office.node.get_replica().get_held_records(), &self.office.registry.received);
        let mut is_complete = true;
        for number in new_numbers.into_iter().flatten() {
            let (replica, identity) = (self.office.node.get_replica(), self.office.node.get_identity());
            let Some(record) = replica.read_record(number) else {
                is_complete = false;
                continue;
            };
            let (content, metadata) =
                record.value.read_with_metadata(&identity.network, replica.get_ledger_keys()).unzip();
            let start_time = replica.get_directory().get_roster().start_time;
            let metadata = metadata.flatten();
            let is_rotation = metadata.as_ref().is_some_and(|metadata| metadata.is_rotation);
            let value = metadata.as_ref().and_then(|metadata| metadata.value);
            let has_terms = matches!(content, Some(PrivateRecord::Grant(_)))
                && metadata.as_ref().is_some_and(|metadata| !metadata.office_data.is_empty());
            let reserve_terms = has_terms.then(|| self.office.read_office_data(number)).flatten();
            let (time, parts_wh) =
                metadata.map(|metadata| (start_time + i64::from(metadata.elapsed_s), metadata.parts_wh)).unzip();
            let record = ReadRecord { number, content, time, parts_wh, is_rotation, value, reserve_terms };
            if let Some(conflict) = self.check_foreign_record(&record) {
                self.report_conflict(conflict);
            }
            if !self.office.guard.known.contains(&number) {
                ChargerLifecycle::new(self.office).avoid_foreign_enrollment(number);
            }
            self.office.registry.apply(record);
        }
        is_complete
    }

    fn check_foreign_record(&self, record: &ReadRecord) -> Option<Conflict> {
        if self.office.guard.known.contains(&record.number) {
            return None;
        }
        if let Some(charger) = self.find_contested_index(record.number) {
            return Some(Conflict::ReusedChargerIndex { charger });
        }
        let lease_start = self.office.guard.lease_start?;
        if record.time > Some(lease_start.time) {
            return Some(Conflict::SecondOffice { record: record.number });
        }
        let Some(PrivateRecord::DriverKey { driver, .. }) = record.content else { return None };
        let key_record = self.office.registry.members.get(&driver)?.key_record?;
        ((lease_start.number..record.number).contains(&key_record) && self.office.guard.known.contains(&key_record))
            .then_some(Conflict::OverriddenKey { driver })
    }

    fn find_contested_index(&self, number: RecordNumber) -> Option<ChargerId> {
        let replica = self.office.node.get_replica();
        let (charger, _) = replica.read_record(number)?.value.read_public()?.get_enrollment()?;
        replica.get_directory().is_contested(charger).then_some(charger)
    }

    /// The node's next write stores the conflict, no later than the record that caused it.
    fn report_conflict(&mut self, conflict: Conflict) {
        if self.office.guard.conflict.is_none() {
            self.office.guard.conflict = Some(conflict);
            self.office.node.set_guarded_data(self.office.guard.encode());
        }
    }

    /// Takes the records that a wallet has sent along, so that the answer builds on any that the office has lost.
    pub fn receive_request(&mut self, request: &TopUpRequest, time: i64) -> Result<(), OfficeError> {
        let mut new_records = Vec::new();
        for record in &request.records {
            let (replica, number) = (self.office.node.get_replica(), record.value.number);
            match replica.read_record(number) {
                Some(held) if held.value == record.value => {}
                Some(_) => {
                    replica
                        .get_directory()
                        .verify_record(Record::clone(record))
                        .map_err(|_| OfficeError::InvalidRecord(number))?;
                    self.report_conflict(Conflict::ReusedNumber { record: number });
                    self.office.save_records()?;
                }
                None if record.is_founding() => {}
                None => new_records.push(record.clone()),
            }
        }
        if new_records.is_empty() { Ok(()) } else { self.store_records(new_records, false, time) }
    }

    /// Takes signed records from the office's own backup or mirror, in any order, and makes them durable.
    pub fn restore_records(
        &mut self,
        records: impl Iterator<Item = Arc<Record>>,
        time: i64,
    ) -> Result<(), OfficeError> {
        let mut records = records.peekable();
        if records.peek().is_none() { Ok(()) } else { self.store_records(records, true, time) }
    }

    /// Stores the records before the first invalid one.
    fn store_records(
        &mut self,
        records: impl IntoIterator<Item = Arc<Record>>,
        are_known: bool,
        time: i64,
    ) -> Result<(), OfficeError> {
        let result = records.into_iter().filter(|record| !record.is_founding()).try_for_each(|record| {
            let number = record.value.number;
            self.office.get_node_mut().receive_record(record, time).map_err(|_| OfficeError::InvalidRecord(number))?;
            self.office.guard.known.extend(are_known.then(|| number..number + 1));
            Ok(())
        });
        self.catch_up_registry();
        self.office.save_records().and(result)
    }

    /// Records the treasurer's decision that the foreign records are expected, that the missing ones will not return,
    /// and that no second office is running. One that signs after `time` is reported again.
    pub fn accept_records(&mut self, time: i64) -> Result<(), OfficeError> {
        if RecordStatus::new(self.office).count_missing_records() > 0 {
            ChargerLifecycle::new(self.office).skip_lost_charger_indexes();
        }
        self.office.guard.chargers.knows_all_issues &= RecordStatus::new(self.office).list_foreign_records().is_empty();
        self.office.guard.abandoned.extend(RecordStatus::new(self.office).list_missing_records());
        self.office.guard.known.extend(self.office.node.get_replica().get_held_records().iter().cloned());
        self.office.guard.conflict = None;
        self.office.guard.lease_start.iter_mut().for_each(|start| start.time = time);
        self.office.save_records()
    }

    /// Signs the sum wherever two copies of the office have each raised a driver's total from the same base, because a
    /// charger deposits only the greater. It adds no credit, so repeating it is harmless. Returns the number of
    /// records.
    pub fn sign_corrections(&mut self, time: i64) -> Result<usize, OfficeError> {
        let accounts = Vec::from_iter(self.office.registry.understated_totals_wh.keys().copied());
        let groups =
            accounts.chunk_by(|left, right| left.0 == right.0).flat_map(|group| group.chunks(MAX_GRANT_PART_COUNT));
        let grants = Vec::from_iter(groups.map(|group| {
            let (driver, member) = (group[0].0, &self.office.registry.members[&group[0].0]);
            let totals_wh = group.iter().map(|&(_, charger)| (charger, member.totals_wh[&charger])).collect();
            PrivateRecord::Grant(Grant { driver, kind: GrantKind::Correction, totals_wh })
        }));
        self.office
            .sign_batch(|office| grants.iter().try_for_each(|grant| office.sign_private(grant, time).map(drop)))?;
        Ok(grants.len())
    }
}
