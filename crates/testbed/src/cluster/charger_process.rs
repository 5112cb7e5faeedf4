//! The child process that is one charger. It never opens a connection, and never sees the scenario.

use std::io::{self, stdin, stdout};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use cowbridge_audit::{self as audit, Metrics};
use cowbridge_fba::QuorumPolicy;
use cowbridge_node::Disks;
use cowbridge_runtime::accept_connections;
use cowbridge_scenario::Fault;
use cowbridge_storage::FileDisk;
use nix::sys::signal::{Signal, raise};
use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::setup::RunId;
use super::wire::{Connector, ContactHeader, read_frame, read_value, write_frame, write_value};
use crate::{Firmware, Observer, Sample, World, open_firmware};

pub(super) const DATA_DIRECTORY: &str = "data";
pub(super) const SECURE_DIRECTORY: &str = "secure";
const METER_DIRECTORY: &str = "meter";

/// The first frame on standard input. The second is the genesis file.
#[derive(Clone, Deserialize, Serialize)]
pub(super) struct ChargerOptions {
    pub run_id: RunId,
    pub seed: u64,
    pub charger: u32,
    pub is_honest: bool,
    pub policy: QuorumPolicy,
    pub faults: Vec<Fault>,
    pub directory: PathBuf,
    pub listen_address: SocketAddr,
    pub contact_timeout: Duration,
    /// Earlier events are over: a phone that arrives late for one gets no answer.
    pub first_event: u32,
}

/// A frame on standard output.
#[derive(Deserialize, Serialize)]
pub(super) enum ChargerReport {
    Listening {
        port: u16,
    },
    Observed(Observation),
    /// The charger is idle again. `metrics` has the totals since the process started.
    ContactEnded {
        event: u32,
        metrics: Metrics,
    },
    /// The process is about to be killed by a `crash` fault.
    Crashing,
}

#[derive(Default, Deserialize, Serialize)]
pub(super) struct Observation {
    pub finality: Vec<audit::Finality>,
    pub convictions: Vec<audit::Conviction>,
}

impl ChargerOptions {
    pub fn open_firmware(&self, world: &World) -> anyhow::Result<Box<dyn Firmware>> {
        let open_disk = |name| FileDisk::open(&self.directory.join(name)).map(Box::new);
        let disks = Disks { data: open_disk(DATA_DIRECTORY)?, secure: open_disk(SECURE_DIRECTORY)? };
        open_firmware(world, (self.charger, &self.policy), &self.faults, (disks, open_disk(METER_DIRECTORY)?))
    }

    /// Returns what `observer` has not seen before.
    pub fn observe(
        &self,
        observer: &mut Observer,
        firmware: &dyn Firmware,
        samples: &[Sample],
        time: i64,
    ) -> Observation {
        if self.is_honest {
            observer.observe((self.charger, firmware.get_node()), samples.iter().copied(), time);
        }
        let (finality, convictions) = (&mut observer.finality, &mut observer.convictions);
        Observation { finality: std::mem::take(finality), convictions: std::mem::take(convictions) }
    }
}

struct ChargerProcess {
    options: ChargerOptions,
    firmware: Box<dyn Firmware>,
    observer: Observer,
    busy_duration: Duration,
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
    let world = World::new(&read_value(stdin())?, options.seed, None)?;
    let firmware = options.open_firmware(&world)?;
    let address = options.listen_address;
    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    write_value(stdout(), &ChargerReport::Listening { port: listener.local_addr()?.port() })?;

    let connector = Connector { run_id: options.run_id, timeout: options.contact_timeout };
    let process =
        Mutex::new(ChargerProcess { options, firmware, observer: Observer::default(), busy_duration: Duration::ZERO });
    // Phones take turns, so a new connection means that the previous phone's host has been given up on.
    std::thread::spawn(move || {
        accept_connections(&listener, 1, |stream| {
            if let Ok(header) = connector.read_request(stream) {
                // This fails only if the parent has died, and then this process ends too.
                _ = process.lock().serve_contact(stream, &header);
            }
        })
    });
    io::copy(&mut stdin(), &mut io::sink())?;
    Ok(())
}

impl ChargerProcess {
    fn serve_contact(&mut self, stream: &TcpStream, header: &ContactHeader) -> io::Result<()> {
        if header.event < self.options.first_event {
            return Ok(());
        }
        self.options.first_event = header.event + 1;
        let mut is_up = self.call_firmware(|firmware| firmware.begin_contact(&header.preamble)).is_ok();
        let mut message_count = 0;
        while is_up && let Ok(message) = read_frame(stream) {
            let reply = self.call_firmware(|firmware| firmware.receive(&message));
            message_count += 1;
            if header.fatal_message_count == Some(message_count) {
                break;
            }
            is_up = reply.is_ok_and(|reply| write_frame(stream, &reply).is_ok()) && !self.firmware.is_contact_done();
        }
        if header.fatal_message_count.is_some() {
            write_value(stdout(), &ChargerReport::Crashing)?;
            raise(Signal::SIGKILL)?;
        }
        // A failure here is a storage failure, after which the node refuses every contact by itself.
        _ = self.call_firmware(|firmware| firmware.end_contact());
        let observation =
            self.options.observe(&mut self.observer, &*self.firmware, &header.samples, header.preamble.time);
        if !observation.finality.is_empty() || !observation.convictions.is_empty() {
            write_value(stdout(), &ChargerReport::Observed(observation))?;
        }
        let mut metrics = Metrics::default();
        self.firmware.report_metrics(&mut metrics);
        metrics.add("wall_us.charger", self.busy_duration.as_micros() as u64);
        metrics.add("cpu_us.chargers", measure_process_cpu_us()?);
        write_value(stdout(), &ChargerReport::ContactEnded { event: header.event, metrics })
    }

    fn call_firmware<T>(&mut self, call: impl FnOnce(&mut dyn Firmware) -> T) -> T {
        let start = Instant::now();
        let result = call(&mut *self.firmware);
        self.busy_duration += start.elapsed();
        result
    }
}

pub(super) fn measure_process_cpu_us() -> io::Result<u64> {
    Ok(Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?).as_micros() as u64)
}

/// Removes `path` with its contents, if it exists.
pub(super) fn remove_directory(path: &Path) -> anyhow::Result<()> {
    if path.exists() {
        std::fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
