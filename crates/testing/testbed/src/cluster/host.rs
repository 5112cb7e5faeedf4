//! A host's threads, and the loop that connects its sequencer to the workers and to the other hosts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_runtime::{ConnectionLimits, accept_connections, bind_listener, disable_huge_pages};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::collector::Uploader;
use super::journal::{Entry, get_journal_directory};
use super::layout::FIRST_HOST;
use super::peers::{PeerHeader, Peers};
use super::samples::SampleMask;
use super::sequencer::{Action, Notice, Sequencer, Stamp, Task};
use super::setup::RunId;
use super::tasks::Parties;
use super::{HostInput, Timeouts};
use crate::{EventKind, Sample};

/// How often the journal is synced, and the resolution of the sequencer's timers.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A longer gap between two ticks means that this host was paused, which says nothing about the others.
const MAX_TICK_GAP: Duration = Duration::from_millis(200);
/// Journal syncs between two entries of metrics, and between two purges of the phones' shared cache.
const HOUSEKEEPING_INTERVAL: u64 = 200;
/// Heartbeat intervals for which the first host keeps telling the others that the replay is complete.
const LINGER_INTERVAL_COUNT: u32 = 3;
const MAX_COLLECTOR_CONNECTION_COUNT: usize = 4_096;
/// Each upload costs the first host a connection and a thread.
const MAX_UPLOAD_COUNT_PER_HEARTBEAT: usize = 200;
/// An empty file in the first host's data directory. See [`request_stop`].
const STOP_FILE: &str = "stop";

pub struct HostOptions<'a> {
    /// Where each host receives datagrams. The first also accepts TCP connections there. A lone host may give port 0.
    pub hosts: Vec<SocketAddr>,
    pub host_index: usize,
    pub bind_address: IpAddr,
    /// This host's chargers listen on consecutive ports from here, or with `None` on ports that the system chooses.
    pub first_charger_port: Option<u16>,
    pub data_directory: PathBuf,
    /// Events that this host runs at once.
    pub worker_count: usize,
    pub timeouts: Timeouts,
    /// Returns a command that calls [`super::run_charger_process`].
    pub create_charger_command: fn() -> std::io::Result<Command>,
    /// Called after each contact of a phone on this host.
    pub report_progress: &'a (dyn Fn() + Sync),
    /// Called many times a second.
    pub report_status: &'a (dyn Fn(HostStatus) + Sync),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct HostStatus {
    /// The whole trace hours before this host's earliest unfinished event; `None` after its last event.
    pub trace_hour: Option<i64>,
    pub unreachable_hosts: Vec<usize>,
    pub lost_hosts: Vec<usize>,
}

/// Everything that passes between two hosts, apart from contacts, office requests and journals.
#[derive(Deserialize, Serialize)]
pub(super) struct Datagram {
    run_id: RunId,
    host: usize,
    stamp: Stamp,
    header: PeerHeader,
    sample_mask: SampleMask,
    samples: Vec<(usize, Sample)>,
    notices: Vec<Notice>,
}

pub(super) enum Input {
    Datagram(Datagram),
    /// A charger on this host has served this event. The phone may still be verifying its download.
    ContactEnded(u32),
    TaskDone(u32),
    /// The journal has its last entry.
    Finished,
    Failure(anyhow::Error),
}

enum Job {
    Task { task: Task, office_address: Option<SocketAddr> },
    Finish { stop_time: Option<i64> },
}

/// Makes the first host, whose data directory this is, end the replay at the latest trace time that any host may have
/// reached. All hosts then finish as usual.
pub fn request_stop(data_directory: &Path) -> anyhow::Result<()> {
    let is_first_host = get_journal_directory(data_directory, FIRST_HOST).exists();
    anyhow::ensure!(is_first_host, "{} is not the data directory of the first host", data_directory.display());
    let path = data_directory.join(STOP_FILE);
    std::fs::write(&path, []).with_context(|| format!("cannot write {}", path.display()))
}

/// Plays this host's share from where its journal ends, and returns once the first host has the
/// journals.
///
/// Its listeners stay open until the process exits, so a process can call this once.
pub fn run_host(input: &HostInput, options: &HostOptions) -> anyhow::Result<()> {
    let (host, host_count) = (options.host_index, options.hosts.len());
    anyhow::ensure!(host < host_count, "host_index={host} is not below the number of hosts, {host_count}");
    // The charger processes inherit this.
    disable_huge_pages();
    // Each phone holds its directory open.
    let (_, max_file_count) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, max_file_count, max_file_count)?;
    let address = SocketAddr::new(options.bind_address, options.hosts[host].port());
    let socket = UdpSocket::bind(address).with_context(|| format!("cannot listen on UDP {address}"))?;

    let (input_sender, inputs) = channel();
    let (parties, progress) = Parties::open(input, options, input_sender.clone())?;
    let mut peers = Peers::new(host, host_count, options.timeouts);
    progress.stop_time.into_iter().for_each(|time| peers.stop_replay(time));
    let mut sequencer =
        Sequencer::new(&parties.share.steps, &parties.outline.party_hosts, host, &progress.first_events, peers);
    let mut office_address = options.hosts[FIRST_HOST];
    for (&charger, machine) in &parties.machines {
        sequencer.set_port(charger.to_index(), machine.lock().get_port());
    }
    if let Some(collector) = parties.collector.clone() {
        let listener = bind_listener(address).with_context(|| format!("cannot listen on TCP {address}"))?;
        office_address.set_port(listener.local_addr()?.port());
        let (connector, failure_sender) = (parties.connector, input_sender.clone());
        thread::spawn(move || {
            let (max_count, max_established_count) =
                (2 * MAX_COLLECTOR_CONNECTION_COUNT, Some(MAX_COLLECTOR_CONNECTION_COUNT));
            let limits = ConnectionLimits { max_count, max_opening_count: max_count, max_established_count };
            accept_connections(&listener, limits, |connection| {
                connection.mark_established();
                report_outcome(&failure_sender, || collector.serve_connection(&connection.stream, connector))
            })
        });
    }
    let (receiving_socket, datagram_sender) = (socket.try_clone()?, input_sender.clone());
    thread::spawn(move || receive_datagrams(&receiving_socket, &datagram_sender));

    let (job_sender, jobs) = channel();
    let (jobs, is_finished, is_stopped) =
        (Mutex::new(jobs), AtomicBool::new(progress.is_finished), AtomicBool::new(false));
    let event_loop = EventLoop {
        parties: &parties,
        sequencer,
        socket,
        office_address,
        job_sender,
        ready_tasks: BinaryHeap::new(),
        running_count: 0,
        latest_time: progress.latest_time,
        stamp: (progress.start_count, 0),
        sample_masks: vec![SampleMask::new(); host_count],
        has_begun_finishing: progress.is_finished,
        is_finished: &is_finished,
        completion_instant: None,
    };
    thread::scope(|scope| {
        let (parties, inputs_sender) = (&parties, &input_sender);
        for _ in 0..options.worker_count {
            scope.spawn(|| report_outcome(inputs_sender, || run_worker(parties, &jobs, inputs_sender)));
        }
        scope.spawn(|| report_outcome(inputs_sender, || maintain_journal(parties, &is_stopped)));
        if host != FIRST_HOST {
            scope.spawn(|| report_outcome(inputs_sender, || upload_journal(parties, &is_finished, &is_stopped)));
        }
        let result = event_loop.run(&inputs);
        is_stopped.store(true, Ordering::SeqCst);
        result
    })
}

/// Turns a thread's error or panic into an input, so that the event loop does not wait for it.
fn report_outcome(inputs: &Sender<Input>, run: impl FnOnce() -> anyhow::Result<()>) {
    let result =
        std::panic::catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| Err(anyhow::anyhow!("a thread panicked")));
    if let Err(error) = result {
        _ = inputs.send(Input::Failure(error));
    }
}

fn receive_datagrams(socket: &UdpSocket, inputs: &Sender<Input>) {
    let mut buffer = vec![0; usize::from(u16::MAX)];
    loop {
        if let Some(datagram) = socket.recv(&mut buffer).ok().and_then(|length| decode(&buffer[..length]).ok())
            && inputs.send(Input::Datagram(datagram)).is_err()
        {
            return;
        }
    }
}

fn run_worker(parties: &Parties, jobs: &Mutex<Receiver<Job>>, inputs: &Sender<Input>) -> anyhow::Result<()> {
    loop {
        let Ok(job) = jobs.lock().recv() else { return Ok(()) };
        _ = inputs.send(match job {
            Job::Task { task, office_address } => {
                let event = parties.share.steps[task.event];
                parties.run_task(task, office_address).with_context(|| format!("{event:?}"))?;
                Input::TaskDone(task.event)
            }
            Job::Finish { stop_time } => parties.finish(stop_time).map(|()| Input::Finished)?,
        });
    }
}

fn maintain_journal(parties: &Parties, is_stopped: &AtomicBool) -> anyhow::Result<()> {
    for sync_count in (1_u64..).take_while(|_| !is_stopped.load(Ordering::SeqCst)) {
        thread::sleep(TICK_INTERVAL);
        if sync_count.is_multiple_of(HOUSEKEEPING_INTERVAL) {
            parties.journal_metrics();
            parties.cache.purge();
        }
        parties.journal.sync()?;
    }
    Ok(())
}

fn upload_journal(parties: &Parties, is_finished: &AtomicBool, is_stopped: &AtomicBool) -> anyhow::Result<()> {
    let options = parties.options;
    let mut uploader = Uploader {
        host: options.host_index,
        journal: &parties.journal,
        connector: parties.connector,
        collector_address: options.hosts[FIRST_HOST],
        copied_bytes: 0,
    };
    let heartbeat_count = options.hosts.len().div_ceil(MAX_UPLOAD_COUNT_PER_HEARTBEAT);
    // The host's index spreads the uploads evenly.
    for heartbeat_index in (options.host_index..).take_while(|_| !is_stopped.load(Ordering::SeqCst)) {
        if heartbeat_index.is_multiple_of(heartbeat_count) {
            uploader.upload_journal(is_finished.load(Ordering::SeqCst))?;
        }
        thread::sleep(options.timeouts.get_heartbeat_interval());
    }
    Ok(())
}

struct EventLoop<'a> {
    parties: &'a Parties<'a>,
    sequencer: Sequencer<'a>,
    socket: UdpSocket,
    office_address: SocketAddr,
    job_sender: Sender<Job>,
    /// The earliest first, which keeps the critical path moving.
    ready_tasks: BinaryHeap<Reverse<Task>>,
    running_count: usize,
    /// Of any event that this host has begun.
    latest_time: i64,
    stamp: Stamp,
    /// By host, as of its last datagram.
    sample_masks: Vec<SampleMask>,
    has_begun_finishing: bool,
    is_finished: &'a AtomicBool,
    /// When the first host had every journal.
    completion_instant: Option<Instant>,
}

impl EventLoop<'_> {
    fn run(mut self, inputs: &Receiver<Input>) -> anyhow::Result<()> {
        let mut last_tick = Instant::now() - TICK_INTERVAL;
        loop {
            let elapsed = last_tick.elapsed();
            if elapsed >= TICK_INTERVAL {
                last_tick += elapsed;
                self.handle_stop_request()?;
                self.handle_tick(elapsed.min(MAX_TICK_GAP));
                if self.is_replay_over()? {
                    return Ok(());
                }
            }
            self.perform_actions();
            match inputs.recv_timeout(TICK_INTERVAL.saturating_sub(last_tick.elapsed())) {
                Ok(Input::Datagram(datagram)) => self.handle_datagram(datagram),
                Ok(Input::ContactEnded(event)) => self.handle_contact_end(event),
                Ok(Input::TaskDone(event)) => {
                    if let EventKind::Site { charger, .. } = self.parties.share.steps[event].kind {
                        self.sequencer.set_port(charger.to_index(), self.parties.machines[&charger].lock().get_port());
                    }
                    self.running_count -= 1;
                    self.sequencer.complete_task(event);
                }
                Ok(Input::Finished) => self.is_finished.store(true, Ordering::SeqCst),
                Ok(Input::Failure(error)) => return Err(error),
                Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => {}
            }
        }
    }

    fn handle_datagram(&mut self, datagram: Datagram) {
        let Datagram { run_id, host, stamp, header, sample_mask, samples, notices } = datagram;
        if run_id != self.parties.connector.run_id || host >= self.sample_masks.len() {
            return;
        }
        self.sequencer.peers.note_header(host, header);
        self.sample_masks[host] = sample_mask;
        samples.into_iter().for_each(|(position, sample)| self.parties.samples.insert(position, sample));
        notices.into_iter().for_each(|notice| self.sequencer.handle_notice(host, stamp, notice));
    }

    /// Lets the charger's next visitor begin. After a sampled contact the turn lasts until the phone releases it,
    /// because the release carries the sample.
    fn handle_contact_end(&mut self, event: u32) {
        if let EventKind::Contact { index, .. } = self.parties.share.steps[event].kind
            && !self.parties.samples.is_sampled(index)
        {
            self.sequencer.release_turn(event);
        }
    }

    fn handle_stop_request(&mut self) -> anyhow::Result<()> {
        let (options, peers) = (self.parties.options, &self.sequencer.peers);
        let is_running = peers.get_stop_time().is_none() && peers.get_horizon() > i64::MIN;
        if options.host_index != FIRST_HOST || !is_running || !options.data_directory.join(STOP_FILE).exists() {
            return Ok(());
        }
        self.perform_actions();
        // A lone host has no horizon.
        let time = if options.hosts.len() == 1 { self.latest_time } else { self.sequencer.peers.get_horizon() };
        if time < self.parties.outline.end_time {
            self.parties.journal.commit(&Entry::Stopped(time))?;
            self.sequencer.peers.stop_replay(time);
        }
        Ok(())
    }

    fn handle_tick(&mut self, elapsed: Duration) {
        self.sequencer.handle_tick(elapsed);
        let frontier_time = self.sequencer.peers.get_frontier_time();
        if frontier_time == i64::MAX && !std::mem::replace(&mut self.has_begun_finishing, true) {
            // The actions still queued include the servers' last journal entries, which precede the final one.
            self.perform_actions();
            _ = self.job_sender.send(Job::Finish { stop_time: self.sequencer.peers.get_stop_time() });
        }
        let peers = &self.sequencer.peers;
        (self.parties.options.report_status)(HostStatus {
            trace_hour: (frontier_time < i64::MAX).then_some(frontier_time / 3_600),
            unreachable_hosts: peers.list_hosts().filter(|&host| !peers.is_reachable(host)).collect(),
            lost_hosts: peers.list_hosts().filter(|&host| peers.is_lost(host)).collect(),
        });
    }

    /// A finished host keeps answering, because the others still ask it about their earlier events.
    fn is_replay_over(&mut self) -> anyhow::Result<bool> {
        let peers = &mut self.sequencer.peers;
        if !self.is_finished.load(Ordering::SeqCst) {
            anyhow::ensure!(
                !peers.is_replay_complete(),
                "the first host has ended the replay, and counts this host as lost"
            );
            return Ok(false);
        }
        let Some(collector) = &self.parties.collector else {
            anyhow::ensure!(
                !peers.is_absent(FIRST_HOST),
                "the first host is lost; start this host again when it is back"
            );
            return Ok(peers.is_replay_complete());
        };
        if peers.list_hosts().all(|host| collector.has_whole_journal(host) || peers.is_absent(host)) {
            peers.complete_replay();
            self.completion_instant.get_or_insert_with(Instant::now);
        }
        let interval_count = if peers.list_hosts().next().is_some() { LINGER_INTERVAL_COUNT } else { 0 };
        let linger_duration = self.parties.options.timeouts.get_heartbeat_interval() * interval_count;
        Ok(self.completion_instant.is_some_and(|instant| instant.elapsed() >= linger_duration))
    }

    fn perform_actions(&mut self) {
        let mut notices = BTreeMap::<usize, Vec<Notice>>::new();
        for action in self.sequencer.actions.drain(..) {
            match action {
                Action::Run(task) => {
                    self.latest_time = self.latest_time.max(self.parties.share.steps[task.event].time);
                    self.ready_tasks.push(Reverse(task))
                }
                Action::Journal { server, event } => {
                    self.parties.journal.append(&Entry::Completed { party: server, event, plug_in: None })
                }
                Action::Send { host, notice } => notices.entry(host).or_default().push(notice),
            }
        }
        if !notices.is_empty() {
            self.parties.metrics.lock().add("cluster.datagrams", notices.len() as u64);
        }
        notices.into_iter().for_each(|(host, notices)| self.send_datagram(host, notices));
        while self.running_count < self.parties.options.worker_count
            && let Some(Reverse(mut task)) = self.ready_tasks.pop()
        {
            // A task that has queued through an outage must not hold a worker for the whole contact timeout.
            let (peers, server) = (&self.sequencer.peers, self.parties.share.steps[task.event].server);
            task.server_port.take_if(|_| {
                server.is_some_and(|server| !peers.is_reachable(self.parties.outline.party_hosts[server]))
            });
            let office_address = peers.is_reachable(FIRST_HOST).then_some(self.office_address);
            self.running_count += 1;
            _ = self.job_sender.send(Job::Task { task, office_address });
        }
    }

    fn send_datagram(&mut self, host: usize, notices: Vec<Notice>) {
        self.stamp.1 += 1;
        let (sample_mask, samples) = self.parties.samples.compare_with(&self.sample_masks[host]);
        let datagram = Datagram {
            run_id: self.parties.connector.run_id,
            host: self.parties.options.host_index,
            stamp: self.stamp,
            header: self.sequencer.peers.build_header(host),
            sample_mask,
            samples,
            notices,
        };
        // A datagram that cannot be sent is one more lost datagram.
        _ = self.socket.send_to(&encode(&datagram), self.parties.options.hosts[host]);
    }
}
