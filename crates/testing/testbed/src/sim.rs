//! The simulator: every actor in one process, on all cores, deterministic from its seed.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use cowbridge_audit::{self as audit, Metrics, RunRecord};
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::RecordRecovery;
use cowbridge_protocol::{ChargerId, SharedCache};
use cowbridge_scenario::Scenario;
use cowbridge_slices::{QuorumPlan, TrafficHistory, VotingRules};
use cowbridge_storage::MemoryDisk;
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::clerk::host_office_contact;
use crate::contact_groups::{ContactGroup, ContactGroups};
use crate::interleaving::create_link;
use crate::observer::sort_observations;
use crate::short_contacts::{CutRadio, Shortening, draw_contact_lengths};
use crate::site::Site;
use crate::successor_logs::read_abandoned_logs;
use crate::tamper::Accomplice;
use crate::world::{Histories, derive_key};
use crate::{
    AllowanceOptions, Driver, Event, EventKind, FirmwareOpener, Interleaving, ObservationScope, OfficeClerk, Preamble,
    ReplicaReport, Sample, Schedule, World, execute_in_order, list_log_ends, open_firmware, read_ledger,
};

/// With more chargers, only the first and those with a fault keep the files that nothing but a restart reads.
const MAX_RESTARTABLE_CHARGER_COUNT: usize = 200;
/// Events between two purges of the shared cache.
const PURGE_INTERVAL: usize = 200_000;

pub struct SimOptions<'a> {
    pub seed: u64,
    pub thread_count: usize,
    pub allowance: AllowanceOptions,
    pub voting_rules: VotingRules,
    pub office_commands: &'a [crate::OfficeCommand],
    pub shortening: Option<Shortening>,
    /// Called after each contact.
    pub report_progress: &'a (dyn Fn() + Sync),
}

struct Simulation<'a> {
    scenario: &'a Scenario,
    world: &'a World,
    voting_rules: VotingRules,
    schedule: Schedule,
    groups: ContactGroups,
    /// By contact: the bytes after which the link goes down. Empty unless contacts are cut.
    cut_lengths: Vec<u32>,
    sites: Vec<Mutex<Site<'a>>>,
    is_honest: Vec<bool>,
    observation_scope: ObservationScope,
    drivers: Vec<Mutex<Driver>>,
    clerk: Mutex<OfficeClerk>,
    office_disk: Mutex<MemoryDisk>,
    /// By the index of the fault that restores them.
    office_backups: Mutex<HashMap<usize, MemoryDisk>>,
    accomplice: Mutex<Accomplice>,
    online_metrics: Mutex<Metrics>,
    plug_ins: Vec<OnceLock<audit::PlugIn>>,
    /// Ascending indexes of the sampled contacts, each with its entry once it has given a receipt.
    samples: Vec<(usize, OnceLock<Sample>)>,
}

/// Replays `scenario` with `quorum_sets`, and returns what was observed.
pub fn simulate(scenario: &Scenario, quorum_sets: &QuorumPlan, options: &SimOptions) -> anyhow::Result<RunRecord> {
    simulate_with_firmware(scenario, quorum_sets, options, &open_firmware)
}

/// Like [`simulate`], with `open` in place of [`open_firmware`] at every start of a charger.
pub fn simulate_with_firmware(
    scenario: &Scenario,
    quorum_sets: &QuorumPlan,
    options: &SimOptions,
    open: &FirmwareOpener,
) -> anyhow::Result<RunRecord> {
    simulate_with_hook(scenario, quorum_sets, options, open, &|_, _| {})
}

/// A running party, with its index in the scenario.
pub enum Party<'a> {
    Charger(ChargerId, &'a cowbridge_node::Node),
    Phone(u32, &'a cowbridge_phone::Phone),
    Office(&'a mut cowbridge_office::Office),
}

/// Gets a party and the time.
type PartyHook<'a> = dyn Fn(Party, i64) + Sync + 'a;

/// Like [`simulate_with_firmware`], and calls `hook` before each contact and each round of the office.
pub fn simulate_with_hook(
    scenario: &Scenario,
    quorum_sets: &QuorumPlan,
    options: &SimOptions,
    open: &FirmwareOpener,
    hook: &PartyHook,
) -> anyhow::Result<RunRecord> {
    let (mut scenario, mut cut_lengths) = (Cow::Borrowed(scenario), Vec::new());
    match options.shortening.map(|shortening| (shortening, draw_contact_lengths(&scenario, options.seed))) {
        Some((Shortening::Cut, lengths)) => cut_lengths = lengths,
        Some((Shortening::Announced, lengths)) => scenario
            .to_mut()
            .contacts
            .iter_mut()
            .zip(lengths)
            .for_each(|(contact, length)| contact.window_bytes = length),
        None => {}
    }
    let scenario = &*scenario;
    let histories = Histories::new(scenario);
    let cache = Arc::new(SharedCache::default());
    let echo_rules = quorum_sets.list_echo_rules(&TrafficHistory::new(&scenario.chargers, &[]), options.voting_rules);
    let world = World::new(
        &World::create_genesis(scenario, &histories, options.seed)?,
        &echo_rules,
        options.seed,
        Some(cache.clone()),
    )?
    .with_founding_allowances(scenario, options.allowance)?;
    let build_policy = |charger| quorum_sets.build_policy(charger).with_fast_path(options.voting_rules.get_fast_path());
    let policies = Vec::from_iter(ChargerId::range(0..scenario.chargers.len() as u32).map(build_policy));
    let create_site = |charger: ChargerId| {
        let has_fault = scenario.faults.iter().any(|fault| !fault.kind.targets_driver() && fault.target == charger.0);
        let is_restartable =
            has_fault || charger == ChargerId(0) || scenario.chargers.len() <= MAX_RESTARTABLE_CHARGER_COUNT;
        Site::new(&world, charger, &policies[charger], &scenario.faults, is_restartable, open).map(Mutex::new)
    };
    let create_driver = |driver: u32| {
        let phone = world.create_phone(driver, &histories, Box::new(MemoryDisk::new()))?;
        Ok(Mutex::new(Driver::new(driver, phone, &scenario.faults)))
    };
    let office_disk = MemoryDisk::new();
    let mut office_disks = Disks { data: Box::new(office_disk.clone()), secure: Box::new(MemoryDisk::new()) };
    provision_identity(&mut *office_disks.secure, &world.office_identity)?;
    let office_policy = policies[World::OFFICE_CHARGER].clone();
    let mut schedule = Schedule::new(scenario);
    let simulation = Simulation {
        scenario,
        world: &world,
        voting_rules: options.voting_rules,
        groups: ContactGroups::extract(scenario, &mut schedule.events),
        schedule,
        cut_lengths,
        sites: (0..scenario.chargers.len() as u32)
            .into_par_iter()
            .map(ChargerId)
            .map(create_site)
            .collect::<anyhow::Result<_>>()?,
        is_honest: ChargerId::range(0..scenario.chargers.len() as u32)
            .map(|charger| !scenario.is_tampered(charger))
            .collect(),
        observation_scope: ObservationScope::new(scenario),
        drivers: (0..scenario.driver_ids.len() as u32)
            .into_par_iter()
            .map(create_driver)
            .collect::<anyhow::Result<_>>()?,
        clerk: OfficeClerk::open(&world, scenario, options.office_commands, office_policy, office_disks)?.into(),
        office_disk: office_disk.into(),
        office_backups: Mutex::default(),
        accomplice: Mutex::default(),
        online_metrics: Mutex::default(),
        plug_ins: scenario.contacts.iter().map(|_| OnceLock::new()).collect(),
        samples: scenario.select_sampled_contacts().into_iter().map(|index| (index, OnceLock::new())).collect(),
    };
    drop(histories);
    simulation.clerk.lock().sign_allowances(options.allowance)?;
    let events = &simulation.schedule.events;
    let parties = events.iter().map(|event| Schedule::list_parties(scenario, event.kind));
    execute_in_order(parties, Schedule::count_parties(scenario), options.thread_count, |index| {
        simulation.call_hook(hook, events[index]);
        simulation.run_event(index, events[index]).with_context(|| format!("{:?}", events[index]))?;
        if let EventKind::Contact { index, .. } = events[index].kind
            && simulation.plug_ins[index].get().is_some()
        {
            (options.report_progress)();
        }
        if index % PURGE_INTERVAL == PURGE_INTERVAL - 1 {
            cache.purge();
        }
        Ok(())
    })?;
    let allowances = simulation.clerk.lock().take_allowance_rows().unwrap_or_default();
    Ok(RunRecord { allowances, ..simulation.collect_record()? })
}

impl Simulation<'_> {
    fn call_hook(&self, hook: &PartyHook, Event { time, kind }: Event) {
        match kind {
            EventKind::OfficeRound => hook(Party::Office(&mut self.clerk.lock().office), time),
            EventKind::Contact { index, .. } => {
                let cowbridge_scenario::Contact { charger, driver, .. } = self.scenario.contacts[index];
                if let Some(firmware) = &self.sites[charger].lock().firmware {
                    hook(Party::Charger(charger, firmware.get_node()), time);
                }
                if let Some(phone) = self.drivers[driver as usize].lock().get_phone() {
                    hook(Party::Phone(driver, phone), time);
                }
            }
            _ => {}
        }
    }

    fn run_event(&self, event_index: usize, Event { time, kind }: Event) -> anyhow::Result<()> {
        let scenario = self.scenario;
        let draw_seed = || u64::from_le_bytes(derive_key(self.world.seed, "event", 0, 0).derive("seed", &event_index));
        match kind {
            EventKind::Site { charger, event } => self.sites[charger].lock().apply_event(event, draw_seed()),
            EventKind::LosePhone { driver } => {
                self.drivers[driver as usize].lock().lose_phone();
                Ok(())
            }
            EventKind::ReplacePhone { driver } => {
                let enroll = &mut |key| self.clerk.lock().replace_phone(driver, key, time);
                let topups = self.drivers[driver as usize].lock().replace_phone(
                    self.world,
                    Box::new(MemoryDisk::new()),
                    enroll,
                )?;
                topups.into_iter().try_for_each(|topup| self.top_up(driver, topup, time))
            }
            EventKind::TripPlan(index) => {
                self.drivers[scenario.plans[index].driver as usize].lock().plan_stop(&scenario.plans[index])
            }
            EventKind::TopUp(index) => {
                self.top_up(scenario.topups[index].driver, (index, scenario.topups[index].amount_wh), time)
            }
            EventKind::OnlineContact(index) => {
                let contact = &scenario.online_contacts[index];
                self.drivers[contact.driver as usize].lock().sync_account(
                    time,
                    &mut self.online_metrics.lock(),
                    &mut |request, plan| self.clerk.lock().answer_wallet(request, plan, time),
                )?;
                self.clerk.lock().record_online_driver(contact.driver, time);
                host_office_contact(&mut self.clerk.lock().office, time, |radio| {
                    self.drivers[contact.driver as usize].lock().contact_office(
                        contact,
                        radio,
                        &mut self.online_metrics.lock(),
                    )
                })?
            }
            EventKind::Contact { index, is_fatal } => match self.groups.find_group(index) {
                None => self.run_contact(index, is_fatal.then(draw_seed)),
                Some(group) if index + 1 == group.contacts.end => self.run_group(group, draw_seed()),
                Some(_) => Ok(()),
            },
            EventKind::BackUpOffice(fault_index) => {
                self.office_backups.lock().insert(fault_index, self.office_disk.lock().copy_contents());
                Ok(())
            }
            EventKind::RestoreOffice(fault_index) => {
                let backup = self.office_backups.lock().remove(&fault_index).unwrap_or_default();
                *self.office_disk.lock() = backup.clone();
                let disks = Disks { data: Box::new(backup), secure: Box::new(MemoryDisk::new()) };
                self.clerk.lock().restore_office(self.world, disks, time)
            }
            EventKind::ResumeOffice => Ok(RecordRecovery::new(&mut self.clerk.lock().office).accept_records(time)?),
            EventKind::Accomplice { charger, visit } => {
                let (mut site, network) = (self.sites[charger].lock(), &self.world.office_identity.network);
                site.host_contact(
                    &Schedule::build_accomplice_preamble(scenario, charger, visit, time),
                    None,
                    |radio| self.accomplice.lock().visit_charger(visit, (charger, time), network, radio),
                );
                self.observe_site(charger, &mut site, time)
            }
            EventKind::OfficeRound => {
                let (mut site, preamble) =
                    (self.sites[0].lock(), Preamble::new(scenario, ChargerId(0), time, OfficeClerk::WINDOW_BYTES));
                site.host_contact(&preamble, None, |radio| self.clerk.lock().run_round(time, radio))?;
                self.observe_site(ChargerId(0), &mut site, time)
            }
        }
    }

    fn top_up(&self, driver: u32, topup: (usize, u32), time: i64) -> anyhow::Result<()> {
        let sell_voucher = |request: &_| self.clerk.lock().sell_voucher(driver, request, time);
        let sells_vouchers = self.clerk.lock().treasurer.sells_vouchers();
        if sells_vouchers && self.drivers[driver as usize].lock().buy_voucher(topup.1, time, sell_voucher)? {
            return Ok(());
        }
        let office = &mut |request: &_, index| self.clerk.lock().top_up(driver, request, index, time);
        self.drivers[driver as usize].lock().top_up(topup, time, office)
    }

    fn cut_radio<'r>(&self, contact_index: usize, radio: &'r mut dyn crate::Radio) -> CutRadio<'r> {
        CutRadio {
            radio,
            remaining_bytes: self.cut_lengths.get(contact_index).map_or(usize::MAX, |&length| length as usize),
        }
    }

    fn run_contact(&self, index: usize, crash_seed: Option<u64>) -> anyhow::Result<()> {
        let contact = &self.scenario.contacts[index];
        let (mut site, mut driver) = (self.sites[contact.charger].lock(), self.drivers[contact.driver as usize].lock());
        let mut metrics = std::mem::take(&mut site.metrics);
        let preamble = self.schedule.build_preamble(self.scenario, index);
        // Without a phone, the charger notices nothing.
        let row = match driver.get_phone() {
            Some(_) => site.host_contact(&preamble, crash_seed, |radio| {
                let mut radio = radio.map(|radio| self.cut_radio(index, radio));
                driver.plug_in(contact, preamble.connector, radio.as_mut().map(|radio| radio as _), &mut metrics)
            })?,
            None => Driver::describe_failure(contact),
        };
        metrics.merge(&site.metrics);
        site.metrics = metrics;
        self.record_plug_in(index, row);
        self.observe_site(contact.charger, &mut site, contact.time)
    }

    fn run_group(&self, group: &ContactGroup, seed: u64) -> anyhow::Result<()> {
        let first = &self.scenario.contacts[group.contacts.start];
        let mut site = self.sites[first.charger].lock();
        std::thread::scope(|scope| {
            let start_phone = |index: usize| {
                let (contact, preamble) =
                    (&self.scenario.contacts[index], self.schedule.build_preamble(self.scenario, index));
                let (mut radio, visitor) = create_link(preamble);
                let phone = scope.spawn(move || {
                    let (mut driver, mut metrics) = (self.drivers[contact.driver as usize].lock(), Metrics::default());
                    self.record_plug_in(
                        index,
                        driver.plug_in(
                            contact,
                            preamble.connector,
                            Some(&mut self.cut_radio(index, &mut radio)),
                            &mut metrics,
                        )?,
                    );
                    anyhow::Ok(metrics)
                });
                (phone, visitor)
            };
            let (phones, visitors): (Vec<_>, _) = group.contacts.clone().map(start_phone).unzip();
            site.host_visitors(visitors, Interleaving { seed, is_fatal: group.is_fatal });
            for phone in phones {
                site.metrics.merge(&phone.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            }
            site.metrics.add("contacts.interleaved", group.contacts.len() as u64);
            site.metrics.add("crashes.interleaved", group.is_fatal.into());
            self.observe_site(first.charger, &mut site, first.time)
        })
    }

    fn record_plug_in(&self, index: usize, row: audit::PlugIn) {
        if let (Ok(position), Some(sample)) =
            (self.samples.binary_search_by_key(&index, |sample| sample.0), Sample::from_plug_in(&row))
        {
            self.samples[position].1.get_or_init(|| sample);
        }
        self.plug_ins[index].get_or_init(|| row);
    }

    /// A sample whose entry is final here was sold in an earlier event on which this one depends, so threads cannot
    /// change what is observed.
    fn observe_site(&self, charger: ChargerId, site: &mut Site, time: i64) -> anyhow::Result<()> {
        if let Some(firmware) = site.firmware.as_ref().filter(|_| self.is_honest[charger]) {
            let samples = self.samples.iter().filter_map(|(_, sample)| sample.get().copied());
            site.observer.observe((charger, firmware.get_node()), &self.observation_scope, samples, time);
        }
        site.check_storage()
    }

    fn collect_record(self) -> anyhow::Result<RunRecord> {
        let (scenario, mut clerk) = (self.scenario, self.clerk.into_inner());
        let mut sites: Vec<Site> = self.sites.into_iter().map(Mutex::into_inner).collect();
        let survivors = scenario.list_surviving_honest_chargers();
        // A restart shows what is on disk. The others are read through the process that has been running all along.
        sites.par_iter_mut().enumerate().try_for_each(|(charger, site)| {
            if site.is_restartable && (charger == 0 || survivors.contains(&ChargerId::from_index(charger))) {
                site.kill_process(0);
                return site.start_process();
            }
            site.firmware.iter().for_each(|firmware| firmware.report_metrics(&mut site.metrics));
            Ok(())
        })?;
        let get_replica = |charger: ChargerId| Some(sites[charger].firmware.as_ref()?.get_node().get_replica());
        let mut metrics = self.online_metrics.into_inner();
        sites.iter().flat_map(|site| &site.metrics.counters).for_each(|(name, &amount)| metrics.add(name, amount));
        Schedule::count_outages(scenario, &mut metrics);
        for (index, driver) in (0..).zip(&self.drivers).filter(|&(index, _)| !scenario.is_cheating(index)) {
            if let Some(wallet) = driver.lock().get_phone().zip(clerk.find_number(index)) {
                clerk.compare_wallet(wallet, scenario.get_end_time(), &mut metrics)?;
            }
        }
        let first_node = sites[0].firmware.as_ref().context("the first charger is not running")?.get_node();
        let first_replica = first_node.get_replica();
        let mut record = RunRecord {
            plug_ins: self.plug_ins.into_iter().filter_map(OnceLock::into_inner).collect(),
            ledger: read_ledger(first_replica, &clerk.driver_indexes, &mut metrics)?,
            office_ledger: clerk.read_differing_ledger(first_replica)?,
            balances: Some(clerk.list_balances()?),
            voting_rules: self.voting_rules,
            grants: clerk.grants,
            metrics: Some(metrics),
            ..RunRecord::default()
        };
        record.abandoned_logs = read_abandoned_logs(first_node, &clerk.driver_indexes, &mut record.ledger);
        let reports = survivors.iter().filter_map(|&charger| {
            let is_late = |log, sequence| sequence >= first_replica.get_processed_length(log);
            Some(ReplicaReport::new(charger, get_replica(charger)?, &self.observation_scope, is_late))
        });
        let (reports, ledger_ends) = (Vec::from_iter(reports), list_log_ends(first_replica));
        sites.iter_mut().for_each(|site| site.observer.take_observation().add_to_record(&mut record));
        ReplicaReport::add_all_to_record(reports, &mut record, &ledger_ends, &clerk.driver_indexes);
        sites.into_par_iter().for_each(drop);
        self.drivers.into_par_iter().for_each(drop);
        sort_observations(&mut record, scenario);
        Ok(record)
    }
}
