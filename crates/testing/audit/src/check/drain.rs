//! Whether the drain has lasted long enough to require equality of a charger. If not, a difference there is inconclusive.

use std::collections::BTreeMap;

use cowbridge_ids::ChargerId;
use cowbridge_scenario::DAY_S;

use crate::record::Progress;
use crate::run::Run;

/// Less than the operations of a session take in any ledger format.
const MIN_ENTRY_BYTES: u64 = 4;

/// Each vector is indexed by charger, and holds the reason why its drain is too short, if it is.
pub(super) struct Drain {
    entry_reasons: Vec<Option<String>>,
    head_reasons: Vec<Option<String>>,
}

impl Drain {
    pub fn new(run: &Run) -> Self {
        let (mut window_bytes, mut drain_times) = (vec![0_u64; run.logs.len()], vec![None; run.logs.len()]);
        for contact in &run.scenario.contacts {
            window_bytes[contact.charger] += u64::from(contact.window_bytes);
            if contact.time > run.last_sale_time {
                drain_times[contact.charger].get_or_insert([contact.time; 2])[1] = contact.time;
            }
        }
        let (mut last_rows, mut change_times) = (vec![None::<&Progress>; run.logs.len()], vec![None; run.logs.len()]);
        let mut rows = Vec::from_iter(&run.record.progress);
        rows.sort_by_key(|row| row.time);
        let get_counts = |row: &Progress| (row.held_entry_count, row.final_entry_count);
        for row in rows {
            if last_rows[row.observer].replace(row).is_some_and(|previous| get_counts(previous) != get_counts(row)) {
                change_times[row.observer] = Some(row.time);
            }
        }
        let entry_count = run.count_final_entries();
        let find_entry_reason = |charger: ChargerId| {
            let min_bytes = entry_count.saturating_sub(run.get_final_length(charger)) * MIN_ENTRY_BYTES;
            if window_bytes[charger] < min_bytes {
                Some(format!("has window_bytes={} in all for {entry_count} entries", window_bytes[charger]))
            } else if drain_times[charger].is_none_or(|[first, last]| first / DAY_S == last / DAY_S) {
                Some("has visits on fewer than two days of the drain".into())
            } else {
                let last_row = last_rows[charger].filter(|row| Some(row.time) == change_times[charger]);
                last_row.map(|row| format!("was still catching up at time={}", row.time))
            }
        };
        let name_charger = |charger, reason| format!("charger_id={} {reason}", run.get_charger_id(charger));
        // The first charger supplies the ledger, so nothing can be required of the others while that changes.
        let ledger_reason = find_entry_reason(ChargerId(0)).map(|reason| name_charger(ChargerId(0), reason));
        let ledger_reason = ledger_reason.filter(|_| run.is_survivor[0]);
        let due_time = change_times[0].unwrap_or(0).max(run.drain_midpoint_time);
        let find_head_reason = |charger: ChargerId| {
            let is_unvisited = drain_times[charger].is_none_or(|[_, last]| last < due_time);
            is_unvisited.then(|| format!("has no visit from time={due_time} on"))
        };
        let describe = |find_reason: &dyn Fn(ChargerId) -> Option<String>, charger| {
            find_reason(charger).map(|reason| name_charger(charger, reason))
        };
        // A charger that is catching up writes entries late. Per observer: whether it differs only in such logs.
        let mut writer_reasons = BTreeMap::new();
        for row in run.record.differences.iter().filter(|row| !run.is_tampered[row.charger]) {
            let reason = writer_reasons.entry(row.observer).or_insert(Some(String::new()));
            if reason.is_some() {
                *reason = describe(&find_entry_reason, row.charger).filter(|_| run.is_survivor[row.charger]);
            }
        }
        let list_reasons = |find_reason: &dyn Fn(ChargerId) -> Option<String>| {
            let find_any_reason = |charger| {
                let writer_reason = || writer_reasons.get(&charger).cloned().flatten();
                describe(find_reason, charger).or_else(|| ledger_reason.clone()).or_else(writer_reason)
            };
            ChargerId::range(0..run.logs.len() as u32).map(find_any_reason).collect()
        };
        Self { entry_reasons: list_reasons(&find_entry_reason), head_reasons: list_reasons(&find_head_reason) }
    }

    /// Returns why `charger` may lack entries: its contacts have not repeated until nothing changed.
    pub fn find_entry_reason(&self, charger: ChargerId) -> Option<&str> {
        self.entry_reasons[charger].as_deref()
    }

    /// Returns why `charger` may lack certified heads. One window holds them all, so full windows are no reason.
    pub fn find_head_reason(&self, charger: ChargerId) -> Option<&str> {
        self.head_reasons[charger].as_deref()
    }
}
