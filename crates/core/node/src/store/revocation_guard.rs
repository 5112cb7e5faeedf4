//! The part of the secure directory that names the revocations which a charger has held. No entry cites a revocation, so
//! nothing else would make a charger with an old or damaged data directory wait for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{DriverId, PrivateRecord, Record, RecordNumber};
use cowbridge_storage::{load_value, save_value};

use super::Store;
use crate::{NodeError, RecordLookup, Replica};

const REVOCATION_GUARD_FILE: &str = "revocations";
const REVOCATION_GUARD_VERSION: u16 = 1;
/// About 36 kB. Beyond it the oldest go, first those of drivers without an account at this charger.
const MAX_REVOCATION_COUNT: usize = 4_096;

pub(super) struct Revocations {
    /// Per driver, the latest record that blocks the account or replaces its key.
    guarded: BTreeMap<DriverId, RecordNumber>,
    /// The [urgent](cowbridge_protocol::RecordContent::is_urgent) sealed records since the last write.
    unguarded_records: Vec<Arc<Record>>,
}

impl Store {
    /// The file is absent until the first revocation. Releases up to 0.3.0 do not write it, so the next write adds the
    /// revocations that the data directory holds.
    pub fn open_revocation_guard(&mut self, replica: &Replica) -> Result<(), NodeError> {
        if replica.get_own_log().is_none() {
            return Ok(());
        }
        let guarded = load_value(&*self.secure_disk, REVOCATION_GUARD_FILE, REVOCATION_GUARD_VERSION)?;
        let numbers = match guarded {
            Some(_) => Vec::from_iter(replica.list_urgent_records()),
            None => Vec::from_iter(RecordLookup::new(replica).list_key_records()),
        };
        self.revocations = Some(Revocations { guarded: guarded.unwrap_or_default(), unguarded_records: Vec::new() });
        numbers
            .into_iter()
            .filter_map(|number| replica.read_record(number))
            .for_each(|it| self.note_urgent_record(&it));
        Ok(())
    }

    /// See [`Node::has_lost_revocation`](crate::Node::has_lost_revocation).
    pub fn has_lost_revocation(&self, driver: DriverId, replica: &Replica) -> bool {
        let guarded = self.revocations.as_ref().and_then(|revocations| revocations.guarded.get(&driver));
        guarded.copied() > RecordLookup::new(replica).find_key_record(driver)
    }

    pub(super) fn note_urgent_record(&mut self, record: &Arc<Record>) {
        if let Some(revocations) = &mut self.revocations
            && record.value.is_sealed
            && record.value.is_urgent()
        {
            revocations.unguarded_records.push(record.clone());
        }
    }

    pub(super) fn has_unguarded_records(&self) -> bool {
        self.revocations.as_ref().is_some_and(|revocations| !revocations.unguarded_records.is_empty())
    }

    pub(super) fn write_revocation_guard(&mut self, replica: &Replica) -> Result<(), NodeError> {
        let Some(Revocations { guarded, unguarded_records }) = &mut self.revocations else { return Ok(()) };
        let mut has_changed = false;
        for record in std::mem::take(unguarded_records) {
            let content = record.value.read_private(&self.network, replica.get_ledger_keys());
            if let Some(PrivateRecord::DriverKey { driver, .. }) = content
                && guarded.get(&driver) < Some(&record.value.number)
            {
                guarded.insert(driver, record.value.number);
                has_changed = true;
            }
        }
        if !has_changed {
            return Ok(());
        }
        let own_state = replica.get_own_log().and_then(|id| replica.get_checked_state(id));
        let has_account = |driver| own_state.is_some_and(|state| state.find_account(driver).is_some());
        let mut ranked = Vec::from_iter(guarded.iter().map(|(&driver, &number)| (has_account(driver), number, driver)));
        ranked.sort_unstable();
        ranked.iter().rev().skip(MAX_REVOCATION_COUNT).for_each(|(_, _, driver)| _ = guarded.remove(driver));
        Ok(save_value(&mut *self.secure_disk, REVOCATION_GUARD_FILE, REVOCATION_GUARD_VERSION, guarded)?)
    }
}
