//! A scenario and its record, with the indexes that the checks and the figures share.

use std::collections::{BTreeMap, HashMap};

use cowbridge_ids::ChargerId;
use cowbridge_scenario::{DAY_S, FaultKind, Scenario};

use crate::record::{Finality, GrantKind, Hash, LedgerRow, LogEnd, Outcome, PlugIn, Receipt, RunRecord};

pub struct Run<'a> {
    pub scenario: &'a Scenario,
    pub record: &'a RunRecord,
    pub last_sale_time: i64,
    pub drain_midpoint_time: i64,
    /// Indexed by charger: the times of its contacts up to `last_sale_time`.
    pub visit_times: Vec<Vec<i64>>,
    /// Indexed by charger.
    pub is_tampered: Vec<bool>,
    /// Indexed by charger: neither tampered with nor destroyed.
    pub is_survivor: Vec<bool>,
    pub survivors: Vec<ChargerId>,
    /// Indexed by driver.
    pub is_cheating: Vec<bool>,
    /// Indexed by driver: the sum of top-up grants and vouchers.
    pub caps_wh: Vec<i64>,
    /// Indexed by driver: the sum of debits in the final ledger.
    pub spent_wh: Vec<i64>,
    /// The same in the office's ledger.
    pub office_spent_wh: Vec<i64>,
    /// Indexed by charger: the rows of its log, sorted by sequence number.
    pub logs: Vec<Vec<&'a LedgerRow>>,
    /// The same, followed by its rows of the late ledger: all that is applied at any surviving honest charger.
    pub extended_logs: Vec<Vec<&'a LedgerRow>>,
    /// Earliest conviction time by accused charger, then by honest observer.
    pub conviction_times: BTreeMap<ChargerId, HashMap<ChargerId, i64>>,
    pub sampled_sessions: Vec<SampledSession<'a>>,
}

/// A contact of the finality sample that gave a receipt.
pub struct SampledSession<'a> {
    pub contact_index: usize,
    pub plug_in: &'a PlugIn,
    pub receipt: &'a Receipt,
    /// Parallel to `Run::survivors`: when that charger first held the entry as final.
    pub final_times: Vec<Option<i64>>,
    /// The same for final and applied.
    pub applied_times: Vec<Option<i64>>,
    /// The same for the first certified head that covers the entry.
    pub certified_times: Vec<Option<i64>>,
}

impl<'a> Run<'a> {
    pub fn new(scenario: &'a Scenario, record: &'a RunRecord) -> Self {
        let (charger_count, driver_count) = (scenario.chargers.len(), scenario.driver_ids.len());
        let survivors = scenario.list_surviving_honest_chargers();
        let mut run = Self {
            scenario,
            record,
            last_sale_time: scenario.get_last_sale_time(),
            visit_times: vec![Vec::new(); charger_count],
            drain_midpoint_time: scenario.get_drain_midpoint_time(),
            is_tampered: scenario.mark_chargers(FaultKind::is_tampering),
            is_survivor: ChargerId::range(0..charger_count as u32)
                .map(|charger| survivors.binary_search(&charger).is_ok())
                .collect(),
            survivors,
            is_cheating: vec![false; driver_count],
            caps_wh: vec![0; driver_count],
            spent_wh: sum_debits(&record.ledger, driver_count),
            office_spent_wh: sum_debits(record.office_ledger.as_ref().unwrap_or(&record.ledger), driver_count),
            logs: vec![Vec::new(); charger_count],
            extended_logs: Vec::new(),
            conviction_times: BTreeMap::new(),
            sampled_sessions: Vec::new(),
        };
        for contact in scenario.contacts.iter().take_while(|contact| contact.time <= run.last_sale_time) {
            run.visit_times[contact.charger].push(contact.time);
        }
        for fault in scenario.faults.iter().filter(|fault| fault.kind.is_cheating()) {
            run.is_cheating[fault.target as usize] = true;
        }
        for grant in record.grants.iter().filter(|grant| grant.kind != GrantKind::Replacement) {
            run.caps_wh[grant.driver as usize] += grant.amount_wh as i64;
        }
        record.ledger.iter().for_each(|row| run.logs[row.charger].push(row));
        run.extended_logs = run.logs.clone();
        record.late_ledger.iter().for_each(|row| run.extended_logs[row.charger].push(row));
        run.logs.iter_mut().chain(&mut run.extended_logs).for_each(|log| log.sort_by_key(|row| row.sequence));
        for row in record.convictions.iter().filter(|row| !run.is_tampered[row.observer]) {
            let time = run.conviction_times.entry(row.charger).or_default().entry(row.observer).or_insert(row.time);
            *time = row.time.min(*time);
        }
        run.sampled_sessions = run.collect_sampled_sessions();
        run
    }

    fn collect_sampled_sessions(&self) -> Vec<SampledSession<'a>> {
        let unobserved = || vec![None; self.survivors.len()];
        let times = [&self.record.finality, &self.record.applied].map(|rows| {
            let mut times_by_entry: HashMap<(ChargerId, u64, Hash), Vec<Option<i64>>> = HashMap::new();
            for row in rows {
                if let Ok(index) = self.survivors.binary_search(&row.observer) {
                    let times =
                        times_by_entry.entry((row.charger, row.sequence, row.entry_hash)).or_insert_with(unobserved);
                    times[index] = Some(times[index].map_or(row.time, |time| time.min(row.time)));
                }
            }
            times_by_entry
        });
        let mut heads_by_log = vec![Vec::new(); self.logs.len()];
        self.record.certified.iter().for_each(|row| heads_by_log[row.charger].push(row));
        let describe_session = |contact_index| {
            let plug_in: &PlugIn = self.record.plug_ins.get(contact_index)?;
            let receipt = plug_in.get_receipt()?;
            let key = (plug_in.charger, receipt.sequence, receipt.entry_hash);
            let [final_times, applied_times] =
                times.each_ref().map(|times| times.get(&key).cloned().unwrap_or_else(unobserved));
            let mut certified_times = final_times.clone();
            for head in heads_by_log[plug_in.charger].iter().filter(|head| head.sequence >= receipt.sequence) {
                if let Ok(index) = self.survivors.binary_search(&head.observer) {
                    certified_times[index] = Some(certified_times[index].map_or(head.time, |time| time.min(head.time)));
                }
            }
            Some(SampledSession { contact_index, plug_in, receipt, final_times, applied_times, certified_times })
        };
        let contacts = self.record.sampled_contacts.clone().unwrap_or_else(|| self.scenario.select_sampled_contacts());
        contacts.into_iter().filter_map(describe_session).collect()
    }

    /// Returns the operations of an entry of the final ledger; empty if it has no such entry.
    pub fn find_entry(&self, charger: ChargerId, sequence: u64) -> &[&'a LedgerRow] {
        let log = &self.logs[charger];
        &log[log.partition_point(|row| row.sequence < sequence)..log.partition_point(|row| row.sequence <= sequence)]
    }

    pub fn find_final_hash(&self, charger: ChargerId, sequence: u64) -> Option<Hash> {
        self.find_entry(charger, sequence).first().map(|row| row.entry_hash)
    }

    /// Like [`Self::find_final_hash`], but also searches the late ledger.
    pub fn find_extended_hash(&self, charger: ChargerId, sequence: u64) -> Option<Hash> {
        let log = &self.extended_logs[charger];
        log.binary_search_by_key(&sequence, |row| row.sequence).ok().map(|index| log[index].entry_hash)
    }

    /// Returns the rows of the ledger, and then those of the late ledger.
    pub fn iterate_extended_ledger(&self) -> impl Iterator<Item = &'a LedgerRow> {
        self.record.ledger.iter().chain(&self.record.late_ledger)
    }

    /// Returns the length of the log of `charger` in the final ledger.
    pub fn get_final_length(&self, charger: ChargerId) -> u64 {
        self.logs[charger].last().map_or(0, |row| row.sequence.saturating_add(1))
    }

    pub fn count_final_entries(&self) -> u64 {
        let entries = self.logs.iter().flat_map(|log| log.chunk_by(|a, b| a.sequence == b.sequence));
        entries.filter(|entry| !self.is_booked(entry[0].charger, entry[0].sequence)).count() as u64
    }

    /// Returns whether the entry is in the ledger only because it lies under the terminal head of an abandoned log.
    pub fn is_booked(&self, charger: ChargerId, sequence: u64) -> bool {
        let mut logs = self.record.abandoned_logs.iter();
        logs.any(|log| log.charger == charger && (log.final_length..log.length).contains(&sequence))
    }

    /// Returns the sequence number at which the log starts that `charger` has not abandoned, or `u64::MAX` without one.
    pub fn find_current_start(&self, charger: ChargerId) -> u64 {
        let logs = self.record.abandoned_logs.iter().filter(|log| log.charger == charger);
        logs.map(|log| log.successor_log.map_or(u64::MAX, |_| log.length)).max().unwrap_or(0)
    }

    /// Returns whether the last log of `charger` is abandoned, so that its pending entries are left to the treasurer.
    pub fn has_no_log(&self, charger: ChargerId) -> bool {
        self.find_current_start(charger) == u64::MAX
    }

    /// Returns the finality rows of observers that are never tampered with.
    pub fn iterate_honest_finality(&self) -> impl Iterator<Item = &'a Finality> {
        self.record.finality.iter().filter(|row| !self.is_tampered[row.observer])
    }

    /// Returns the certified heads of observers that are never tampered with.
    pub fn iterate_certified_heads(&self) -> impl Iterator<Item = &'a Finality> {
        self.record.certified.iter().filter(|row| !self.is_tampered[row.observer])
    }

    /// Returns what observers that are never tampered with held as final in tampered logs.
    pub fn iterate_tampered_finality(&self) -> impl Iterator<Item = &'a Finality> + Clone {
        self.record.tampered_finality.iter().filter(|row| !self.is_tampered[row.observer])
    }

    /// Returns the rows of honest observers whose entries must be in the ledger: the sampled ones, and those of tampered
    /// logs up to the middle of the drain.
    pub fn iterate_due_finality(&self) -> impl Iterator<Item = &'a Finality> {
        let tampered_rows = self.iterate_tampered_finality().filter(|row| row.time <= self.drain_midpoint_time);
        self.iterate_honest_finality().chain(tampered_rows)
    }

    /// Returns the log ends at surviving honest observers.
    pub fn iterate_surviving_log_ends(&self) -> impl Iterator<Item = &'a LogEnd> {
        self.record.log_ends.iter().filter(|end| self.is_survivor[end.observer])
    }

    /// Returns, per plug-in, whether the same honest phone later completes a contact with a surviving honest charger.
    pub fn mark_relayed_plug_ins(&self) -> Vec<bool> {
        let mut loss_times = vec![Vec::new(); self.is_cheating.len()];
        for fault in self.scenario.faults.iter().filter(|fault| fault.kind == FaultKind::LosePhone) {
            loss_times[fault.target as usize].push(fault.time);
        }
        let mut next_relay_times = vec![None; self.is_cheating.len()];
        let mut is_relayed = vec![false; self.record.plug_ins.len()];
        for (index, plug_in) in self.record.plug_ins.iter().enumerate().rev() {
            let driver = plug_in.driver as usize;
            is_relayed[index] = next_relay_times[driver].is_some_and(|relay_time| {
                !loss_times[driver].iter().any(|time| (plug_in.time..=relay_time).contains(time))
            });
            if !self.is_cheating[driver]
                && self.is_survivor[plug_in.charger]
                && plug_in.outcome != Outcome::Failed
                && !plug_in.is_cut
            {
                next_relay_times[driver] = Some(plug_in.time);
            }
        }
        is_relayed
    }

    /// Counts only the days with sales.
    pub fn compute_visits_per_day(&self, charger: ChargerId) -> f64 {
        self.visit_times[charger].len() as f64 / (self.last_sale_time / DAY_S + 1) as f64
    }

    pub fn get_charger_id(&self, charger: ChargerId) -> &str {
        self.scenario.get_charger_id(charger)
    }

    pub fn get_driver_id(&self, driver: u32) -> &str {
        self.scenario.get_driver_id(driver)
    }

    pub fn describe_entry(&self, charger: ChargerId, sequence: u64) -> String {
        format!("charger_id={} sequence={sequence}", self.get_charger_id(charger))
    }

    pub fn describe_plug_in(&self, plug_in: &PlugIn) -> String {
        let (driver, charger) = (self.get_driver_id(plug_in.driver), self.get_charger_id(plug_in.charger));
        format!("time={} driver_id={driver} charger_id={charger}", plug_in.time)
    }
}

/// Returns the sum of debits per driver.
pub fn sum_debits(rows: &[LedgerRow], driver_count: usize) -> Vec<i64> {
    let mut sums_wh = vec![0; driver_count];
    for row in rows {
        row.driver.into_iter().for_each(|driver| sums_wh[driver as usize] += row.debit_wh);
    }
    sums_wh
}
