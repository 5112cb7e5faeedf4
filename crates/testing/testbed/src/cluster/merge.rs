//! Builds the run record from the journals on the first host, and accounts for hosts that never finished.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;

use cowbridge_audit::{self as audit, Metrics, RunRecord};
use cowbridge_protocol::ChargerId;
use cowbridge_protocol::DriverId;
use cowbridge_scenario::{Charger, Fault, FaultKind, Scenario};
use rayon::prelude::*;
use serde::Serialize;

use super::Setup;
use super::charger_process::ProcessUsage;
use super::journal::{Entry, read_entries};
use super::layout::{FIRST_HOST, assign_hosts};
use super::packed::Packed;
use super::steps::Step;
use crate::{Driver, EventKind, LogEnd, ReplicaReport, Schedule};

pub struct MergedRun {
    pub record: RunRecord,
    /// If a host was lost or the replay was stopped: the scenario with a `destroy` per charger and a `lose_phone` per
    /// driver of that host, and without the contacts after the stop. The record must be checked against it.
    pub amended_scenario: Option<Scenario>,
    pub summary: ClusterSummary,
}

#[derive(Debug, Serialize)]
pub struct ClusterSummary {
    pub host_count: usize,
    /// From the start of the last host to the last event, without installation and the reading of the final ledgers.
    pub replay_duration_s: f64,
    pub contacts_per_second: f64,
    pub restart_count: usize,
    /// The trace time at which `cluster stop` ended the replay.
    pub stop_time: Option<i64>,
    pub lost_hosts: Vec<LostHost>,
}

#[derive(Debug, Serialize)]
pub struct LostHost {
    pub host: usize,
    pub charger_ids: Vec<String>,
    pub driver_ids: Vec<String>,
    /// Contacts of its phones after its journal's copy ends. The record has them as `failed`.
    pub unrecorded_contact_count: usize,
    /// Receipts of its chargers that are not in the final ledger.
    pub lost_receipts: Vec<EntryReference>,
    /// Final payments of its drivers for which the record has no receipt: the contact was cut, or its row was lost.
    pub payments_without_receipt: Vec<EntryReference>,
}

#[derive(Debug, Serialize)]
pub struct EntryReference {
    pub charger_id: String,
    pub sequence: u64,
    pub driver_id: String,
    pub paid_wh: i64,
}

struct Merge<'a> {
    scenario: &'a Scenario,
    schedule: Schedule,
    record: RunRecord,
    metrics: Metrics,
    plug_ins: Vec<Option<audit::PlugIn>>,
    /// By party: its first event without a journal entry.
    first_events: Vec<u32>,
    /// Those of the first charger.
    ledger_ends: Vec<LogEnd>,
    /// By driver number.
    driver_indexes: BTreeMap<DriverId, u32>,
    /// By finished host. Unpacked, those of all hosts would hold a log end for each pair of chargers.
    replicas: Vec<Packed<Vec<ReplicaReport>>>,
    /// By charger, over its processes.
    usages: Vec<ProcessUsage>,
    stop_time: Option<i64>,
    restart_count: usize,
    start_time_ms: u64,
    end_time_ms: u64,
}

/// `data_directory` is that of the first host, which must have finished.
pub fn merge_journals(scenario: &Scenario, setup: &Setup, data_directory: &Path) -> anyhow::Result<MergedRun> {
    let entries = read_entries(data_directory, FIRST_HOST)?;
    let host_count = entries.iter().find_map(|entry| match *entry {
        Entry::Started { run_id, host_count, .. } if run_id == setup.compute_run_id(scenario, host_count) => {
            Some(host_count)
        }
        _ => None,
    });
    let path = data_directory.display();
    let Some(host_count) = host_count else { anyhow::bail!("{path} holds no replay of this scenario and setup") };
    let (schedule, party_hosts) = rayon::join(|| Schedule::new(scenario), || assign_hosts(scenario, host_count));
    let mut merge = Merge {
        scenario,
        schedule,
        record: RunRecord { voting_rules: setup.voting_rules, ..RunRecord::default() },
        metrics: Metrics::default(),
        plug_ins: vec![None; scenario.contacts.len()],
        first_events: vec![0; Schedule::count_parties(scenario)],
        ledger_ends: Vec::new(),
        driver_indexes: BTreeMap::new(),
        replicas: Vec::new(),
        usages: vec![ProcessUsage::default(); scenario.chargers.len()],
        stop_time: None,
        restart_count: 0,
        start_time_ms: 0,
        end_time_ms: 0,
    };
    anyhow::ensure!(merge.add_journal(entries)?, "the first host has not finished the replay in {path}");
    let (other_hosts, mut unfinished_hosts) = (Vec::from_iter(FIRST_HOST + 1..host_count), Vec::new());
    for (host, entries) in map_in_batches(&other_hosts, |&host| (host, read_entries(data_directory, host))) {
        if !merge.add_journal(entries?)? {
            unfinished_hosts.push(host);
        }
    }
    let is_lost = |party: usize| {
        unfinished_hosts.contains(&party_hosts[party]) && !scenario.chargers.get(party).is_some_and(Charger::is_vacant)
    };
    merge.complete_record(&Vec::from_iter(scenario.list_chargers().filter(|charger| is_lost(charger.to_index()))))?;
    let replay_duration_s = merge.end_time_ms.saturating_sub(merge.start_time_ms).max(1) as f64 / 1e3;
    let amended_scenario = (!unfinished_hosts.is_empty() || merge.stop_time.is_some()).then(|| {
        let mut amended = scenario.clone();
        amended.contacts.truncate(merge.plug_ins.len());
        amended.online_contacts.retain(|row| merge.stop_time.is_none_or(|time| row.time <= time));
        amended.faults.extend(merge.list_added_faults(is_lost));
        amended.sort_by_time();
        amended
    });
    Schedule::count_outages(amended_scenario.as_ref().unwrap_or(scenario), &mut merge.metrics);
    merge.record.metrics = Some(std::mem::take(&mut merge.metrics));
    Ok(MergedRun {
        amended_scenario,
        summary: ClusterSummary {
            host_count,
            replay_duration_s,
            contacts_per_second: merge.plug_ins.iter().flatten().count() as f64 / replay_duration_s,
            restart_count: merge.restart_count,
            stop_time: merge.stop_time,
            lost_hosts: unfinished_hosts.iter().map(|&host| merge.describe_lost_host(host, &party_hosts)).collect(),
        },
        record: merge.record,
    })
}

/// Maps `items` in order and in parallel, and holds only one result per thread at a time.
fn map_in_batches<T: Sync, R: Send>(items: &[T], convert: impl Fn(&T) -> R + Sync) -> impl Iterator<Item = R> {
    items.chunks(rayon::current_num_threads()).flat_map(move |batch| batch.par_iter().map(&convert).collect::<Vec<_>>())
}

impl Merge<'_> {
    /// Returns whether the host finished.
    fn add_journal(&mut self, entries: Vec<Entry>) -> anyhow::Result<bool> {
        let (mut has_started, mut is_finished, record) = (false, false, &mut self.record);
        for entry in entries {
            match entry {
                Entry::Started { .. } if has_started => self.restart_count += 1,
                Entry::Started { unix_time_ms, .. } => {
                    (has_started, self.start_time_ms) = (true, self.start_time_ms.max(unix_time_ms))
                }
                Entry::Completed { party, event, plug_in } => {
                    self.first_events[party] = event + 1;
                    if let (Some(row), EventKind::Contact { index, .. }) =
                        (plug_in, self.schedule.events[event as usize].kind)
                    {
                        anyhow::ensure!(
                            self.plug_ins[index].replace(row).is_none(),
                            "contact index={index} was replayed twice"
                        );
                    }
                }
                Entry::Observed(observation) => observation.add_to_record(record),
                Entry::Metrics(metrics) => self.metrics.merge(&metrics),
                Entry::OfficeChanged(change) => record.grants.extend(change.grants),
                Entry::Allowances(allowances) => record.allowances = allowances,
                Entry::ProcessEnded { charger, usage } => {
                    let total = &mut self.usages[charger];
                    total.cpu_us += usage.cpu_us;
                    total.peak_memory_bytes = total.peak_memory_bytes.max(usage.peak_memory_bytes);
                }
                Entry::Stopped(time) => self.stop_time = Some(time),
                Entry::Finished(state) => {
                    (is_finished, self.end_time_ms) = (true, self.end_time_ms.max(state.unix_time_ms));
                    self.ledger_ends.extend(state.ledger_ends);
                    self.driver_indexes.extend(state.driver_indexes);
                    self.replicas.extend(state.replicas);
                    record.ledger.extend(state.ledger);
                    record.abandoned_logs.extend(state.abandoned_logs);
                    record.office_ledger = state.office_ledger.or(record.office_ledger.take());
                    record.balances.get_or_insert_default().extend(state.balances);
                }
                _ => {}
            }
        }
        Ok(is_finished)
    }

    fn complete_record(&mut self, lost_chargers: &[ChargerId]) -> anyhow::Result<()> {
        let (scenario, record) = (self.scenario, &mut self.record);
        let contact_count = scenario.contacts.partition_point(|row| self.stop_time.is_none_or(|time| row.time <= time));
        self.plug_ins.truncate(contact_count);
        let mut sampled_contacts = scenario.select_sampled_contacts();
        sampled_contacts.retain(|&index| index < contact_count);
        let rows = self.plug_ins.par_iter().zip(&scenario.contacts);
        record.plug_ins = rows.map(|(row, contact)| row.unwrap_or_else(|| Driver::describe_failure(contact))).collect();
        let unpack_reports = |packed: &Packed<Vec<ReplicaReport>>| {
            let mut reports = packed.unpack()?;
            reports.iter_mut().for_each(|report| report.add_log_ends(lost_chargers));
            anyhow::Ok(reports)
        };
        let mut result = Ok(());
        let batches = map_in_batches(&self.replicas, unpack_reports);
        let reports = batches.map_while(|reports| reports.map_err(|error| result = Err(error)).ok()).flatten();
        ReplicaReport::add_all_to_record(reports, record, &self.ledger_ends, &self.driver_indexes);
        result?;
        record.charger_costs.sort_by_key(|row| row.charger);
        for row in &mut record.charger_costs {
            let usage = Some(self.usages[row.charger]).filter(|usage| usage.peak_memory_bytes > 0);
            (row.cpu_us, row.peak_memory_bytes) = usage.map(|it| (it.cpu_us, it.peak_memory_bytes)).unzip();
        }
        record.grants.sort_by_key(|grant| grant.time);
        record.replicas.sort_by_key(|replica| replica.charger);
        record.differences.sort_by_key(|difference| difference.observer);
        crate::observer::sort_observations(record, scenario);
        // A restarted process reports everything again. A sample can also outlive the row of a lost phone.
        let sampled_rows = sampled_contacts.iter().map(|&index| &record.plug_ins[index]);
        let samples: HashSet<_> =
            sampled_rows.filter_map(|row| Some((row.charger, row.get_receipt()?.sequence))).collect();
        let (mut seen_finality, mut seen_convictions) = (HashSet::new(), HashSet::new());
        record.finality.retain(|row| {
            samples.contains(&(row.charger, row.sequence))
                && seen_finality.insert((row.observer, row.charger, row.sequence, row.entry_hash))
        });
        record.convictions.retain(|row| seen_convictions.insert((row.observer, row.charger)));
        record.sampled_contacts = self.stop_time.map(|_| sampled_contacts);
        Ok(())
    }

    /// Each lost party is gone from its first unrecorded event on, or from the end if it has none.
    fn list_added_faults(&self, is_lost: impl Fn(usize) -> bool) -> Vec<Fault> {
        let mut loss_times = HashMap::new();
        for step in Step::list_steps(self.scenario, &self.schedule) {
            for party in step.list_parties() {
                if is_lost(party) && step.event >= self.first_events[party] {
                    loss_times.entry(party).or_insert(step.time);
                }
            }
        }
        let create_fault = |party: usize| {
            let (target, kind) = match party.checked_sub(self.scenario.chargers.len()) {
                Some(driver) => (driver, FaultKind::LosePhone),
                None => (party, FaultKind::Destroy),
            };
            let time = loss_times.get(&party).copied().unwrap_or(self.scenario.get_end_time());
            Fault { time, until: None, target: target as u32, kind }
        };
        (0..self.first_events.len()).filter(|&party| is_lost(party)).map(create_fault).collect()
    }

    fn describe_lost_host(&self, host: usize, party_hosts: &[usize]) -> LostHost {
        let (scenario, record) = (self.scenario, &self.record);
        let has_charger = |charger: ChargerId| party_hosts[charger] == host;
        let has_driver = |driver: u32| party_hosts[scenario.chargers.len() + driver as usize] == host;
        let refer_to_entry = |charger, sequence, driver, paid_wh| EntryReference {
            charger_id: scenario.get_charger_id(charger).into(),
            sequence,
            driver_id: scenario.get_driver_id(driver).into(),
            paid_wh,
        };
        let receipts =
            || record.iterate_receipts().filter(|(row, _)| has_charger(row.charger) || has_driver(row.driver));
        let payments = || {
            let rows = record.ledger.iter().filter(|row| row.operation == audit::PAYMENT_OPERATION);
            rows.filter_map(|row| Some((row, row.driver?)))
                .filter(|&(row, driver)| has_charger(row.charger) || has_driver(driver))
        };
        let receipt_hashes: HashSet<_> = receipts().map(|(_, receipt)| receipt.entry_hash).collect();
        let payment_hashes: HashSet<_> = payments().map(|(row, _)| row.entry_hash).collect();
        LostHost {
            host,
            charger_ids: (ChargerId::enumerate(&scenario.chargers))
                .filter(|&(index, charger)| has_charger(index) && !charger.is_vacant())
                .map(|(_, charger)| charger.id.clone())
                .collect(),
            driver_ids: (0..)
                .zip(&scenario.driver_ids)
                .filter(|&(index, _)| has_driver(index))
                .map(|(_, id)| id.clone())
                .collect(),
            unrecorded_contact_count: (self.plug_ins.iter().zip(&scenario.contacts))
                .filter(|(row, contact)| row.is_none() && has_driver(contact.driver))
                .count(),
            lost_receipts: receipts()
                .filter(|(row, receipt)| has_charger(row.charger) && !payment_hashes.contains(&receipt.entry_hash))
                .map(|(row, receipt)| refer_to_entry(row.charger, receipt.sequence, row.driver, receipt.paid_wh.into()))
                .collect(),
            payments_without_receipt: payments()
                .filter(|&(row, driver)| has_driver(driver) && !receipt_hashes.contains(&row.entry_hash))
                .map(|(row, driver)| refer_to_entry(row.charger, row.sequence, driver, row.debit_wh))
                .collect(),
        }
    }
}
