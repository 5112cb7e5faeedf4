//! A host's parties: how they are installed or reopened, what each event does to them, and how they are read at the
//! end.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Instant;

use anyhow::Context;
use cowbridge_audit::{self as audit, Metrics};
use cowbridge_office::RecordRecovery;
use cowbridge_protocol::{ChargerId, SharedCache};
use cowbridge_scenario::Scenario;
use parking_lot::{Mutex, MutexGuard};
use rayon::prelude::*;

use super::charger_process::{ChargerOptions, ProcessUsage};
use super::collector::{Collector, Request};
use super::host::Input;
use super::journal::{Entry, FinalState, HostJournal, get_unix_time_ms, read_entries};
use super::layout::FIRST_HOST;
use super::machine::{Machine, Supervisor};
use super::office::{JournaledOffice, OfficeRequest};
use super::packed::Packed;
use super::phones::{HostedDriver, PendingRequest};
use super::recorder::Recorder;
use super::samples::Samples;
use super::sequencer::Task;
use super::share::{Outline, Share};
use super::steps::Step;
use super::wire::{Connector, ContactHeader, FramedRadio, TcpRadio};
use super::{HostInput, HostOptions, Setup};
use crate::successor_logs::read_abandoned_logs;
use crate::tamper::Accomplice;
use crate::{
    EventKind, Histories, Observer, OfficeClerk, Preamble, Radio, ReplicaReport, Sample, Schedule, World,
    list_log_ends, read_ledger,
};

const GENESIS_FILE: &str = "genesis";

/// What the journal says of this host's earlier starts.
#[derive(Default)]
pub(super) struct Progress {
    pub start_count: u32,
    /// By party.
    pub first_events: Vec<u32>,
    /// Of any completed event.
    pub latest_time: i64,
    pub stop_time: Option<i64>,
    pub is_finished: bool,
}

pub(super) struct Parties<'a> {
    /// That of `outline`.
    scenario: &'a Scenario,
    pub outline: &'a Outline,
    pub share: &'a Share,
    pub options: &'a HostOptions<'a>,
    pub world: World,
    pub cache: Arc<SharedCache>,
    pub connector: Connector,
    pub journal: Arc<HostJournal>,
    pub samples: Samples,
    /// On the first host only.
    pub collector: Option<Arc<Collector>>,
    /// Declared before `supervisor`, so that the processes are killed before their spawning thread ends.
    pub machines: BTreeMap<ChargerId, Mutex<Machine>>,
    supervisor: Supervisor,
    drivers: HashMap<u32, Mutex<HostedDriver>>,
    accomplice: Mutex<Accomplice>,
    /// Not yet journaled.
    pub metrics: Mutex<Metrics>,
}

impl<'a> Parties<'a> {
    /// Installs this host's share of the parties, or reopens it where the journal ends. Starts the charger processes.
    pub fn open(
        HostInput { setup, founding_records, outline, share }: &'a HostInput,
        options: &'a HostOptions<'a>,
        inputs: Sender<Input>,
    ) -> anyhow::Result<(Self, Progress)> {
        let (host, host_count, directory) = (options.host_index, options.hosts.len(), &options.data_directory);
        let (run_id, scenario) = (outline.run_id, &outline.scenario);
        let journal = Arc::new(HostJournal::open(directory, host)?);
        let mut entries = read_entries(directory, host)?;
        // An interrupted installation begins again.
        if !entries.iter().any(|entry| matches!(entry, Entry::Started { .. })) {
            entries.clear();
            journal.clear()?;
        }
        let is_foreign = |entry: &Entry| matches!(*entry, Entry::Started { run_id: other, .. } if other != run_id);
        anyhow::ensure!(!entries.iter().any(is_foreign), "{} holds the data of another replay", directory.display());
        let cache = Arc::new(SharedCache::default());
        let world = World::new(&setup.genesis, &founding_records.echo_rules, setup.seed, Some(cache.clone()))?;
        if entries.is_empty() {
            world.write_genesis_file(&setup.genesis, &founding_records.echo_rules, &directory.join(GENESIS_FILE))?;
        }
        let mut parties = Self {
            scenario,
            outline,
            share,
            options,
            world: World { founding_allowances: founding_records.allowances.clone(), ..world },
            cache,
            connector: Connector { run_id, timeout: options.timeouts.contact },
            samples: Samples::new(outline.sampled_contacts.clone(), journal.clone(), &entries),
            collector: None,
            machines: BTreeMap::new(),
            supervisor: Supervisor {
                create_charger_command: options.create_charger_command,
                spawner: rayon::ThreadPoolBuilder::new().num_threads(1).build()?,
                recorder: Recorder::new(journal.clone(), &outline.observation_scope, scenario.chargers.len()).into(),
                journal: journal.clone(),
                inputs,
            },
            journal,
            drivers: HashMap::new(),
            accomplice: Mutex::default(),
            metrics: Mutex::default(),
        };
        let mut progress = parties.read_progress(&entries);
        parties.open_drivers(&entries, &mut progress)?;
        parties.open_machines(setup, &progress)?;
        if host == FIRST_HOST {
            let inputs = (&parties.world, scenario, setup);
            let office = JournaledOffice::open(&directory.join("office"), inputs, parties.journal.clone(), &entries)?;
            parties.collector = Some(Collector::open(directory, host_count, office)?.into());
        }
        parties.journal.commit(&Entry::Started { run_id, host, host_count, unix_time_ms: get_unix_time_ms() })?;
        Ok((parties, progress))
    }

    fn read_progress(&self, entries: &[Entry]) -> Progress {
        let mut progress = Progress { first_events: vec![0; self.outline.party_hosts.len()], ..Progress::default() };
        for entry in entries {
            match entry {
                Entry::Started { .. } => progress.start_count += 1,
                &Entry::Completed { party, event, .. } => {
                    progress.first_events[party] = event + 1;
                    progress.latest_time = progress.latest_time.max(self.share.steps[event].time);
                }
                &Entry::Stopped(time) => progress.stop_time = Some(time),
                Entry::Finished(_) => progress.is_finished = true,
                _ => {}
            }
        }
        progress
    }

    fn open_drivers(&mut self, entries: &[Entry], progress: &mut Progress) -> anyhow::Result<()> {
        let (scenario, histories) = (self.scenario, Histories::new(self.scenario));
        let snapshots = HashMap::<u32, _>::from_iter(entries.iter().filter_map(|entry| match entry {
            Entry::Snapshot { driver, snapshot } => Some((*driver, snapshot)),
            _ => None,
        }));
        let open_driver = |index: u32| {
            let directory = self.options.data_directory.join("phones").join(index.to_string());
            let driver = if progress.start_count == 0 {
                let driver = HostedDriver::install(directory, index, (&self.world, scenario, &histories))?;
                self.journal.append(&driver.create_snapshot());
                driver
            } else {
                HostedDriver::open(directory, index, (&self.world, scenario), snapshots[&index].clone())?
            };
            anyhow::Ok((index, Mutex::new(driver)))
        };
        let is_own = |&index: &u32| {
            self.outline.party_hosts[scenario.chargers.len() + index as usize] == self.options.host_index
        };
        let indexes = (0..scenario.driver_ids.len() as u32).into_par_iter().filter(is_own);
        self.drivers = indexes.map(open_driver).collect::<anyhow::Result<_>>()?;

        for entry in entries {
            let &Entry::SaleBegun { event } = entry else { continue };
            let party = self.share.steps[event].client;
            if let EventKind::Contact { index, .. } = self.share.steps[event].kind
                && progress.first_events[party] <= event
            {
                let (contact, timeout_ms) = (self.share.get_contact(index), self.connector.timeout.as_secs_f64() * 1e3);
                let row = self.drivers[&contact.driver].lock().recover_sale(contact, timeout_ms)?;
                self.note_sample(index, &row);
                self.metrics.lock().add("cluster.interrupted_sales", 1);
                self.journal.append(&Entry::Completed { party, event, plug_in: Some(row) });
                progress.first_events[party] = event + 1;
            }
        }
        Ok(())
    }

    fn open_machines(&mut self, setup: &Setup, progress: &Progress) -> anyhow::Result<()> {
        let (scenario, options) = (self.scenario, self.options);
        let chargers =
            scenario.list_chargers().filter(|&charger| self.outline.party_hosts[charger] == options.host_index);
        for (rank, charger) in chargers.enumerate() {
            let port = options.first_charger_port.map_or(0, |first_port| usize::from(first_port) + rank);
            let port = port.try_into().with_context(|| format!("charger={charger} would need port={port}"))?;
            let is_honest = !scenario.is_tampered(charger);
            let machine = Machine::new(ChargerOptions {
                run_id: self.connector.run_id,
                seed: setup.seed,
                network: self.world.office_identity.network,
                genesis_path: options.data_directory.join(GENESIS_FILE),
                charger,
                is_honest,
                observation_scope: self.outline.observation_scope.clone(),
                policy: setup.build_policy(charger),
                faults: if is_honest { Vec::new() } else { scenario.faults.clone() },
                directory: options.data_directory.join("chargers").join(charger.to_string()),
                listen_address: SocketAddr::new(options.bind_address, port),
                contact_timeout: options.timeouts.contact,
                max_overlap_s: options.timeouts.max_overlap_s,
                first_event: progress.first_events[charger],
            });
            self.machines.insert(charger, machine.into());
        }
        for step in self.share.steps.iter() {
            if let EventKind::Site { charger, event } = step.kind
                && step.event < progress.first_events[charger]
            {
                self.machines[&charger].lock().count_outage(event);
            }
        }
        self.machines.par_iter().filter(|_| !progress.is_finished).try_for_each(|(_, machine)| {
            let mut machine = machine.lock();
            if progress.start_count == 0 {
                machine.install(&self.world)?;
            }
            machine.update_process(&self.supervisor)
        })
    }

    /// Runs an event whose client is on this host, and journals it. `office_address` is `None` while it is unreachable.
    pub fn run_task(&self, task: Task, office_address: Option<SocketAddr>) -> anyhow::Result<()> {
        let Step { time, kind, client: party, .. } = self.share.steps[task.event];
        let (mut metrics, mut plug_in) = (Metrics::default(), None);
        match kind {
            EventKind::Site { charger, event } => {
                let mut machine = self.machines[&charger].lock();
                machine.options.first_event = task.event;
                machine.apply_event(event, &self.supervisor)?;
                // Durable before the next contact, or a restart would apply a disk fault again to newer data.
                return self.journal.commit(&Entry::Completed { party, event: task.event, plug_in });
            }
            EventKind::BackUpOffice(fault_index) => self.lock_office().back_up_office(fault_index)?,
            EventKind::RestoreOffice(fault_index) => {
                self.lock_office().restore_office(&self.world, fault_index, time)?
            }
            EventKind::ResumeOffice => {
                self.use_clerk(|clerk| RecordRecovery::new(&mut clerk.office).accept_records(time))?
            }
            EventKind::Accomplice { charger, visit } => {
                let preamble = Schedule::build_accomplice_preamble(self.scenario, charger, visit, time);
                self.visit_charger(task, (charger, preamble), false, &mut Metrics::default(), |radio, _| {
                    self.accomplice.lock().visit_charger(
                        visit,
                        (charger, time),
                        &self.world.office_identity.network,
                        radio,
                    )
                });
            }
            EventKind::OfficeRound => {
                let preamble = Preamble::new(self.scenario, ChargerId(0), time, OfficeClerk::WINDOW_BYTES);
                let visit =
                    |radio: Option<&mut dyn Radio>, _: &mut _| self.use_clerk(|clerk| clerk.run_round(time, radio));
                let start = Instant::now();
                self.visit_charger(task, (ChargerId(0), preamble), false, &mut Metrics::default(), visit)?;
                metrics.add("wall_us.office_rounds", start.elapsed().as_micros() as u64);
            }
            _ => plug_in = self.run_driver_event(task, office_address, &mut metrics)?,
        }
        self.journal.append(&Entry::Completed { party, event: task.event, plug_in });
        self.metrics.lock().merge(&metrics);
        Ok(())
    }

    fn use_clerk<T>(&self, call: impl FnOnce(&mut OfficeClerk) -> T) -> T {
        self.lock_office().use_clerk(call)
    }

    fn lock_office(&self) -> MutexGuard<'_, JournaledOffice> {
        self.collector.as_ref().expect("the office is on the first host").office.lock()
    }

    fn run_driver_event(
        &self,
        task: Task,
        office_address: Option<SocketAddr>,
        metrics: &mut Metrics,
    ) -> anyhow::Result<Option<audit::PlugIn>> {
        let Step { time, kind, client, .. } = self.share.steps[task.event];
        let index = client - self.scenario.chargers.len();
        let mut hosted = self.drivers[&(index as u32)].lock();
        // A power loss can keep an event's snapshot and drop its completion.
        let is_repeated = hosted.first_event > task.event;
        hosted.first_event = task.event + 1;
        match kind {
            _ if is_repeated => {}
            EventKind::TopUp(index) => hosted.pending_requests.push_back(PendingRequest::TopUp(index)),
            EventKind::ReplacePhone { .. } => hosted.pending_requests.push_back(PendingRequest::ReplacePhone),
            EventKind::LosePhone { .. } => hosted.lose_phone(),
            _ => {}
        }
        let is_snapshot_due = !hosted.pending_requests.is_empty() || matches!(kind, EventKind::LosePhone { .. });
        if let Some(address) = office_address {
            let call_office = |request| self.connector.call(address, &Request::Office(request));
            hosted.send_pending_requests((&self.world, self.share), time, call_office)?;
        }
        if is_snapshot_due {
            self.journal.append(&hosted.create_snapshot());
        }
        match kind {
            EventKind::TripPlan(index) => hosted.driver.plan_stop(&self.share.plans[&index])?,
            EventKind::OnlineContact(index) => {
                hosted.driver.sync_account(time, metrics, &mut |request, plan| {
                    let request = OfficeRequest::SyncAccount { request: request.clone(), plan: plan.cloned(), time };
                    let call_office = |address| self.connector.call(address, &Request::Office(request)).ok();
                    Ok(office_address.and_then(call_office).flatten())
                })?;
                let request = Request::OnlineContact { driver: self.share.online_contacts[&index].driver, time };
                let connect = |address| self.connector.connect(address, &request).ok();
                if let Some(mut radio) = office_address.and_then(connect).map(FramedRadio) {
                    hosted.driver.contact_office(&self.share.online_contacts[&index], &mut radio, metrics)?;
                    radio.close();
                }
            }
            EventKind::Contact { index, is_fatal } => {
                let (contact, start) = (self.share.get_contact(index), Instant::now());
                if contact.requested_wh > 0 && task.server_port.is_some() {
                    self.journal.commit(&Entry::SaleBegun { event: task.event })?;
                    metrics.add("wall_us.journal", start.elapsed().as_micros() as u64);
                }
                let charger = (contact.charger, self.share.build_preamble(self.scenario, index));
                let visit = |radio: Option<&mut dyn Radio>, metrics: &mut _| {
                    hosted.driver.plug_in(contact, charger.1.connector, radio, metrics)
                };
                let row = self.visit_charger(task, charger, is_fatal, metrics, visit)?;
                metrics.add("wall_us.contact", start.elapsed().as_micros() as u64);
                let is_remote = self.outline.party_hosts[contact.charger] != self.options.host_index;
                metrics.add("cluster.cross_host_contacts", is_remote.into());
                self.note_sample(index, &row);
                (self.options.report_progress)();
                return Ok(Some(row));
            }
            _ => {}
        }
        Ok(None)
    }

    /// Runs `visit` with a link to the charger, or with `None` if it is down.
    fn visit_charger<T>(
        &self,
        task: Task,
        (charger, preamble): (ChargerId, Preamble),
        is_fatal: bool,
        metrics: &mut Metrics,
        visit: impl FnOnce(Option<&mut dyn Radio>, &mut Metrics) -> T,
    ) -> T {
        let Some(port) = task.server_port else { return visit(None, metrics) };
        let address = SocketAddr::new(self.options.hosts[self.outline.party_hosts[charger]].ip(), port);
        // In a sale, the second message identifies the driver, the third pays, and the fourth begins the gossip.
        let fatal_message_count = is_fatal.then_some(2 + task.event % 3);
        let is_stream = match self.share.steps[task.event].kind {
            EventKind::Contact { index, .. } => {
                !is_fatal && !self.scenario.is_cheating(self.share.get_contact(index).driver)
            }
            kind => kind == EventKind::OfficeRound,
        };
        let is_framed = !is_stream || self.scenario.is_tampered(charger);
        let header = ContactHeader {
            event: task.event,
            preamble,
            is_framed,
            fatal_message_count,
            samples: self.samples.list_samples(),
        };
        let mut radio = TcpRadio::new(self.connector, address, header);
        let result = visit(Some(&mut radio), metrics);
        radio.close();
        metrics.add("wall_us.socket", radio.wait_duration.as_micros() as u64);
        result
    }

    fn note_sample(&self, contact_index: usize, row: &audit::PlugIn) {
        if let Some(sample) = Sample::from_plug_in(row) {
            self.samples.note_receipt(contact_index, sample);
        }
    }

    pub fn journal_metrics(&self) {
        self.journal.append(&Entry::Metrics(std::mem::take(&mut self.metrics.lock())));
    }

    /// Kills every charger, reads its final ledger from its own disks, and ends the journal.
    pub fn finish(&self, stop_time: Option<i64>) -> anyhow::Result<()> {
        let mut state = FinalState { unix_time_ms: get_unix_time_ms(), ..FinalState::default() };
        let usage = ProcessUsage::measure()?;
        self.metrics.lock().add("cpu_us.hosts", usage.cpu_us);
        self.machines.par_iter().for_each(|(_, machine)| machine.lock().kill_process());
        let (survivors, samples) = (self.scenario.list_surviving_honest_chargers(), self.samples.list_samples());
        // A host cannot tell how far the first charger has come, so it reports each entry of a tampered log, once.
        let (end_time, reported_entries) = (stop_time.unwrap_or(self.outline.end_time), Mutex::new(HashSet::new()));
        let claim_entry = |log, sequence| reported_entries.lock().insert((log, sequence));
        let survivors = self.machines.par_iter().filter(|(charger, _)| survivors.contains(charger));
        let read_replica = |(&charger, machine): (&ChargerId, &Mutex<Machine>)| {
            let options = &machine.lock().options;
            let firmware = options.open_firmware((&self.world).into())?;
            // A power loss may have taken the observations after the charger's last contact.
            let observation = options.observe(&mut Observer::default(), firmware.get_node(), &samples, end_time);
            self.supervisor.recorder.record_observation(observation);
            Ok(ReplicaReport::new(charger, firmware.get_node().get_replica(), &options.observation_scope, claim_entry))
        };
        state.replicas = Some(Packed::new(&survivors.map(read_replica).collect::<anyhow::Result<_>>()?)?);
        if self.collector.is_some() {
            anyhow::ensure!(
                !self.scenario.is_destroyed(ChargerId(0)),
                "the first charger is destroyed, so there is no ledger"
            );
            let firmware = self.machines[&ChargerId(0)].lock().options.open_firmware((&self.world).into())?;
            self.use_clerk(|clerk| {
                let replica = firmware.get_node().get_replica();
                (state.ledger_ends, state.driver_indexes) = (list_log_ends(replica), clerk.driver_indexes.clone());
                state.ledger = read_ledger(replica, &clerk.driver_indexes, &mut self.metrics.lock())?;
                state.abandoned_logs =
                    read_abandoned_logs(firmware.get_node(), &clerk.driver_indexes, &mut state.ledger);
                state.office_ledger = clerk.read_differing_ledger(replica)?;
                clerk.list_balances().map(|balances| state.balances = balances)
            })?;
        }
        self.journal_metrics();
        self.journal.commit(&Entry::Finished(state))
    }
}
