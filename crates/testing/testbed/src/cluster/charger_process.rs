//! The child process that is one charger. It never opens a connection, and never sees the scenario.

use std::io::{self, stdin, stdout};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use cowbridge_audit::Metrics;
use cowbridge_fba::QuorumPolicy;
use cowbridge_node::{Disks, Node};
use cowbridge_protocol::{ChargerId, Hash};
use cowbridge_runtime::{allocate_for_other_threads, spawn_connections};
use cowbridge_scenario::Fault;
use cowbridge_storage::{Disk, FileDisk};
use nix::sys::signal::{Signal, raise};
use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::charger_server::ChargerServer;
use super::setup::RunId;
use super::wire::{Connector, ContactHeader, read_value, write_value};
use crate::tamper::open_charger_firmware;
use crate::{ChargerWorld, Firmware, HonestFirmware, Observation, ObservationScope, Observer, Sample};

pub(super) const DATA_DIRECTORY: &str = "data";
pub(super) const SECURE_DIRECTORY: &str = "secure";
const METER_DIRECTORY: &str = "meter";

/// The only frame on standard input.
#[derive(Clone, Deserialize, Serialize)]
pub(super) struct ChargerOptions {
    pub run_id: RunId,
    pub seed: u64,
    pub network: Hash,
    /// All chargers of a host read this one file.
    pub genesis_path: PathBuf,
    pub charger: ChargerId,
    pub is_honest: bool,
    pub observation_scope: ObservationScope,
    pub policy: QuorumPolicy,
    /// Empty for an honest charger.
    pub faults: Vec<Fault>,
    pub directory: PathBuf,
    pub listen_address: SocketAddr,
    pub contact_timeout: Duration,
    pub max_overlap_s: i64,
    /// Earlier events are over: a phone that arrives late for one gets no answer.
    pub first_event: u32,
}

/// A frame on standard output.
#[derive(Deserialize, Serialize)]
pub(super) enum ChargerReport {
    Listening {
        port: u16,
    },
    Observed {
        observation: Observation,
        time: i64,
    },
    /// The charger is idle again. `metrics` has the totals since the process started.
    ContactEnded {
        event: u32,
        metrics: Metrics,
        usage: ProcessUsage,
    },
    /// The process is about to be killed by a `crash` fault.
    Crashing,
}

#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub(super) struct ProcessUsage {
    pub cpu_us: u64,
    pub peak_memory_bytes: u64,
}

impl ProcessUsage {
    /// Measures this process. `getrusage` would include the peak memory of the parent before `exec`.
    pub fn measure() -> io::Result<Self> {
        let status = std::fs::read_to_string("/proc/self/status")?;
        let peak_kib =
            status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")?.trim().parse().ok());
        let peak_kib: u64 = peak_kib.ok_or_else(|| io::Error::other("/proc/self/status has no VmHWM"))?;
        let cpu_time = Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?);
        Ok(Self { cpu_us: cpu_time.as_micros() as u64, peak_memory_bytes: peak_kib * 1_024 })
    }
}

impl ChargerOptions {
    fn open_disks(&self) -> io::Result<(Disks, Box<dyn Disk>)> {
        Ok((open_disks(&self.directory)?, Box::new(FileDisk::open(&self.directory.join(METER_DIRECTORY))?)))
    }

    pub fn open_firmware(&self, world: ChargerWorld) -> anyhow::Result<Box<dyn Firmware>> {
        open_charger_firmware(world, (self.charger, &self.policy), &self.faults, self.open_disks()?)
    }

    fn start_server(&self, world: ChargerWorld) -> anyhow::Result<ChargerServer> {
        if !self.is_honest {
            return Ok(ChargerServer::Tampered(self.open_firmware(world)?.into()));
        }
        let (disks, meter_disk) = self.open_disks()?;
        Ok(ChargerServer::start_service(HonestFirmware::open(world, &self.policy, disks, meter_disk)?))
    }

    /// Returns what `observer` has not seen before.
    pub fn observe(&self, observer: &mut Observer, node: &Node, samples: &[Sample], time: i64) -> Observation {
        observer.observe((self.charger, node), &self.observation_scope, samples.iter().copied(), time);
        observer.take_observation()
    }
}

struct ChargerProcess {
    options: ChargerOptions,
    server: ChargerServer,
    observer: Mutex<Observer>,
    /// The trace time of the latest contact that has begun.
    latest_time: AtomicI64,
}

/// Serves contacts until the parent kills this process or closes its standard input.
pub fn run_charger_process() -> anyhow::Result<()> {
    // A stopped process cannot notice that its standard input has closed.
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    // A panic on a connection's thread must fail the replay, not only one contact.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
    let options: ChargerOptions = read_value(stdin()).context("cannot read the options from standard input")?;
    let open_world = || ChargerWorld::open(&options.genesis_path, options.seed, options.network);
    let server = allocate_for_other_threads(|| options.start_server(open_world()?))?;
    let address = options.listen_address;
    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    write_value(stdout(), &ChargerReport::Listening { port: listener.local_addr()?.port() })?;

    let connector = Connector { run_id: options.run_id, timeout: options.contact_timeout };
    let process = ChargerProcess { options, server, observer: Mutex::default(), latest_time: 0.into() };
    std::thread::spawn(move || {
        let (process, mut previous_stream) = (&process, Weak::<TcpStream>::new());
        spawn_connections(&listener, |stream| {
            // At tampered firmware phones take turns, so the previous phone's host has been given up on.
            let previous_stream = std::mem::replace(&mut previous_stream, Arc::downgrade(&stream)).upgrade();
            _ = previous_stream.filter(|_| !process.options.is_honest).map(|stream| stream.shutdown(Shutdown::Both));
            // A report fails only if the parent has died, and then this process ends too.
            move || _ = connector.read_request(&stream).and_then(|header| process.serve_contact(&stream, &header))
        })
    });
    io::copy(&mut stdin(), &mut io::sink())?;
    Ok(())
}

fn crash_process() -> ! {
    _ = write_value(stdout().lock(), &ChargerReport::Crashing);
    _ = raise(Signal::SIGKILL);
    unreachable!("SIGKILL cannot be handled")
}

impl ChargerProcess {
    fn serve_contact(&self, stream: &Arc<TcpStream>, header: &ContactHeader) -> io::Result<()> {
        let delay_s = self.latest_time.fetch_max(header.preamble.time, Ordering::SeqCst) - header.preamble.time;
        if header.event < self.options.first_event || delay_s > self.options.max_overlap_s {
            return Ok(());
        }
        // The phone sees the failure. If it is one of storage, the service also ends the process.
        _ = self.server.serve_contact(stream, header, self.options.contact_timeout, crash_process);
        // Held until the last report, so that the parent gets the totals in order.
        let (mut observer, mut observation) = (self.observer.lock(), Observation::default());
        let mut time = 0;
        let mut metrics = self.server.inspect_charger(|node| {
            // A later contact may have brought what this one sees.
            time = self.latest_time.load(Ordering::SeqCst);
            observation = self.options.observe(&mut observer, node, &header.samples, time);
        });
        if observation != Observation::default() {
            write_value(stdout().lock(), &ChargerReport::Observed { observation, time })?;
        }
        let usage = ProcessUsage::measure()?;
        metrics.add("cpu_us.chargers", usage.cpu_us);
        write_value(stdout().lock(), &ChargerReport::ContactEnded { event: header.event, metrics, usage })
    }
}

pub(super) fn open_disks(directory: &Path) -> io::Result<Disks> {
    let open_disk = |name| FileDisk::open(&directory.join(name)).map(Box::new);
    Ok(Disks { data: open_disk(DATA_DIRECTORY)?, secure: open_disk(SECURE_DIRECTORY)? })
}

/// Removes `path` with its contents, if it exists.
pub(super) fn remove_directory(path: &Path) -> anyhow::Result<()> {
    if path.exists() {
        std::fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
