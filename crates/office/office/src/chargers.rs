//! Enrols chargers, at indexes that another copy of the office does not use, and retires them.
//!
//! Summaries and guards are arrays by index, so an index cannot include an epoch as a record number does. See
//! `journal/decisions/office/charger-indexes.md`.

use std::sync::Arc;

use cowbridge_fba::PlanId;
use cowbridge_protocol::{
    ChargerId, ChargerInfo, Epoch, PrivateRecord, PublicKey, PublicRecord, Record, RecordNumber, Reservation,
};

use crate::planning::has_signed;
use crate::{IndexReservations, LogStarter, Office, OfficeError, PendingLogs, RecordRecovery, RecordStatus};

/// Any epoch but the founding one leaves this many free indexes to that one, which takes them in ascending order.
const SKIPPED_INDEX_COUNT: usize = 16;
/// It draws from this many of the following free indexes.
const INDEX_WINDOW_LENGTH: usize = 240;
/// A restored office starts above every index that this many lost enrolments can have.
const MAX_LOST_ENROLMENT_COUNT: usize = 128;

impl Office {
    pub fn list_active_chargers(&self) -> impl Iterator<Item = ChargerId> {
        let chargers = self.node.get_replica().get_directory().list_chargers().map(|(charger, _)| charger);
        chargers.filter(|&charger| self.node.is_active(charger))
    }
}

/// Reads which chargers' keys have left the office.
#[derive(Clone, Copy)]
pub struct KeyIssues<'a> {
    office: &'a Office,
}

impl<'a> KeyIssues<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Fails if any copy of the office is known to have issued the key of `charger`, or if a missing record could say
    /// so.
    pub fn require_unissued_key(self, charger: ChargerId) -> Result<(), OfficeError> {
        let replica = self.office.node.get_replica();
        if self.office.get_registry()?.key_issue_times.contains_key(&charger) || has_signed(self.office, charger) {
            return Err(OfficeError::KeyIssued(replica.get_directory().format_charger(charger)));
        }
        RecordStatus::new(self.office).require_all_records()
    }

    /// Returns the charger whose key has been issued to `machine_key`.
    pub fn find_installed_charger(self, machine_key: &[u8; 32]) -> Result<Option<ChargerId>, OfficeError> {
        Ok(self.office.get_registry()?.installed_machines.get(machine_key).copied())
    }
}

/// Signs the records from a charger's enrolment to its retirement.
pub struct ChargerLifecycle<'a> {
    office: &'a mut Office,
}

impl<'a> ChargerLifecycle<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Enrols a charger after genesis. Returns its index and the record for its identity. Unless its key has an
    /// accepted reservation, or this is the original office, another copy may choose the same index.
    pub fn enroll_charger(&mut self, info: ChargerInfo, time: i64) -> Result<(ChargerId, Arc<Record>), OfficeError> {
        RecordStatus::new(self.office).require_all_records()?;
        let directory = self.office.node.get_replica().get_directory();
        if directory.find_charger(&info.name).is_some() {
            return Err(OfficeError::DuplicateCharger(info.name));
        }
        let reservation = directory.list_open_reservations().find(|(_, reservation)| reservation.key == info.key);
        let charger = match reservation.map(|(_, reservation)| reservation.charger) {
            Some(charger) => charger,
            None => self.allocate_charger(&info.key, false, time).ok_or(OfficeError::RosterFull)?,
        };
        let first_plan = LogStarter::new(self.office).choose_first_plan(&info.valley, time)?;
        PendingLogs::new(self.office).require_available_validators(&info.valley, first_plan)?;
        let record = match first_plan {
            Some(PlanId::Published(plan)) => PublicRecord::EnrollChargerUnderPlan { charger, info, plan },
            _ => PublicRecord::EnrollCharger { charger, info },
        };
        Ok((charger, self.office.sign_public(&record, time)?))
    }

    /// Asks the validators for an index at which to enrol `key`, for the machine with `machine_key`.
    pub fn reserve_index(&mut self, key: PublicKey, machine_key: [u8; 32], time: i64) -> Result<(), OfficeError> {
        RecordStatus::new(self.office).require_all_records()?;
        let charger = self.allocate_charger(&key, true, time).ok_or(OfficeError::RosterFull)?;
        self.office
            .sign_public(&PublicRecord::ReserveIndex(Reservation { charger, key, machine_key, time }), time)
            .map(drop)
    }

    pub(crate) fn allocate_charger(&mut self, key: &PublicKey, is_reservation: bool, time: i64) -> Option<ChargerId> {
        self.office.claim_next_number(time);
        RecordRecovery::new(self.office).catch_up_registry();
        let directory = self.office.node.get_replica().get_directory();
        let mut indexes = Vec::from_iter(directory.list_free_indexes());
        let reservations = IndexReservations::new(self.office);
        if is_reservation || reservations.is_original_office() {
            indexes.retain(|&id| reservations.is_reservable(id) == is_reservation);
        }
        let min_index = self.office.guard.chargers.min_index;
        if Epoch::from_record(self.office.guard.next_number) != Epoch::FOUNDING || min_index > ChargerId(0) {
            let window_length = INDEX_WINDOW_LENGTH.min(indexes.len());
            let window_start = indexes.partition_point(|&id| id < min_index) + SKIPPED_INDEX_COUNT;
            indexes.drain(..window_start.min(indexes.len() - window_length));
            let random =
                u32::from_le_bytes(self.office.node.get_identity().secret_key.derive("charger index", key)) as usize;
            indexes[..window_length].rotate_left(random.checked_rem(window_length)?);
        }
        indexes.into_iter().find(|&index| self.office.claim_charger_index(index))
    }

    /// Call it when this directory may never see some of the enrolments that another copy has signed.
    pub(crate) fn skip_lost_charger_indexes(&mut self) {
        let log_count = ChargerId::from_index(self.office.node.get_replica().get_directory().count_logs());
        let min_index = &mut self.office.guard.chargers.min_index;
        *min_index = ChargerId(log_count.max(*min_index).0 + (INDEX_WINDOW_LENGTH + MAX_LOST_ENROLMENT_COUNT) as u32);
    }

    /// Leaves the indexes of another restored office, once an enrolment of it has arrived as record `number`.
    pub(crate) fn avoid_foreign_enrollment(&mut self, number: RecordNumber) {
        let record = self.office.node.get_replica().read_record(number).and_then(|record| record.value.read_public());
        let charger = record.and_then(|record| Some(record.get_enrollment()?.0));
        let min_index = self.office.guard.chargers.min_index;
        if min_index > ChargerId(0) && charger >= Some(min_index) {
            self.skip_lost_charger_indexes();
        }
    }

    /// Records that the key of `charger` has left the office, so that no copy that sees the record issues it again.
    pub fn sign_key_issue(&mut self, charger: ChargerId, machine_key: [u8; 32], time: i64) -> Result<(), OfficeError> {
        self.office.sign_private(&PrivateRecord::IssueKey { charger, machine_key }, time).map(drop)
    }

    /// Call it before each issue of a founding key. Returns whether no lost record can have issued that key: this
    /// directory can have lost none, or the lease has seen every issue, because the machine has been running since the
    /// founding.
    pub fn claim_founding_key(&mut self, charger: ChargerId) -> bool {
        let is_first_claim = self.office.claim_charger_index(charger) && self.office.has_founding_lease();
        is_first_claim || RecordStatus::new(self.office).has_complete_history()
    }

    /// Directs the credit of `charger` to `successor`, once the former can hold none. `charger` itself withdraws that.
    pub fn sign_succession(&mut self, charger: ChargerId, successor: ChargerId, time: i64) -> Result<(), OfficeError> {
        self.office.sign_public(&PublicRecord::ReplaceCharger { charger, successor }, time).map(drop)
    }

    /// Signs a record for each charger that has begun or ceased to be retiring since its last one, so that wallets
    /// learn of that from chargers.
    pub fn announce_retirements(&mut self, time: i64) -> Result<(), OfficeError> {
        let (node, retiring_chargers) = (&self.office.node, &self.office.books.retiring_chargers);
        let directory = node.get_replica().get_directory();
        let build_record = |(charger, _)| {
            let is_retiring = retiring_chargers.contains(&charger);
            (is_retiring != directory.is_retiring(charger) && node.is_active(charger))
                .then_some(PublicRecord::AnnounceRetirement { charger, is_retiring })
        };
        let records = Vec::from_iter(directory.list_chargers().filter_map(build_record));
        records.iter().try_for_each(|record| self.office.sign_public(record, time).map(drop))
    }

    /// Ends voting on a charger's log wherever the record arrives.
    pub fn retire_charger(&mut self, charger: ChargerId, time: i64) -> Result<(), OfficeError> {
        let directory = self.office.node.get_replica().get_directory();
        directory.get_charger(charger).ok_or(OfficeError::UnusableCharger(charger))?;
        if directory.is_retired(charger) {
            Ok(())
        } else {
            self.office.sign_public(&PublicRecord::RetireCharger { charger }, time).map(drop)
        }
    }
}
