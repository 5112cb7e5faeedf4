//! Feeds one production charger with the updates of a full-size cooperative, and reports what that costs.
//! `docs/charger-cost.md` has the method and the figures.

mod app_fixture;
mod clocks;
mod contact;
mod distant;
mod guests;
mod origin;
mod recovery;
mod roofline;
mod service;
mod snapshots;
mod validators;
mod worker;
mod world;

use std::path::PathBuf;
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use cowbridge_charger_service::ChargerConfig;
use cowbridge_node::{DEFAULT_MAX_RESIDENT_ACCOUNT_COUNT, JOURNAL_FILE, SNAPSHOT_FILE, compute_max_journal_bytes};
use cowbridge_runtime::get_unix_time;
use cowbridge_storage::{Disk, FileDisk, MemoryDisk};
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use cpu_time::ThreadTime;
use indicatif::ProgressIterator;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::contact::{SESSION_WH, Sample, measure_contact};
use crate::origin::DAY_S;
use crate::roofline::UnitCosts;
use crate::service::Service;
use crate::validators::LOG_COUNT;
use crate::worker::{Request, Worker};
use crate::world::{HOUR_S, VISITOR_COUNT, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A typical phone is ahead of the charger on one of this many parts of the logs, and behind on the others.
const PART_COUNT: u32 = 5;
/// The updates of this long fill a window.
const FULL_WINDOW_S: i64 = 9 * HOUR_S;
const FULL_WINDOW_SESSION_COUNT: usize = 45_000;
const FULL_CONTACT_COUNT: usize = 5;
const CONCURRENT_PHONE_COUNT: usize = 8;
/// Phones arrive within this time of each other, so that payments coincide with the other phones' syncs.
const ARRIVAL_SPREAD_MS: u64 = 500;

/// Measures one charger of a synthetic cooperative.
#[derive(Parser)]
struct Arguments {
    /// A multiple of 1,800. Each 1,800 chargers have 40,000 drivers.
    #[arg(long, default_value_t = LOG_COUNT, value_parser = clap::value_parser!(u32).range(1..=180_000))]
    chargers: u32,
    /// Days of final history to import first, without authorizations.
    #[arg(long, default_value_t = 4)]
    history_days: i64,
    /// Days of contacts after the history.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,
    /// Contacts a day. The average charger has 67.
    #[arg(long, default_value_t = 67, value_parser = clap::value_parser!(u32).range(i64::from(VISITOR_COUNT)..=86_400))]
    daily_contacts: u32,
    /// Make the charger a validator.
    #[arg(long)]
    voter: bool,
    /// Give a quarter of the sessions to drivers outside their habits, so that new accounts never stop.
    #[arg(long)]
    roaming: bool,
    /// Rounds of eight concurrent phones against the service.
    #[arg(long, default_value_t = 25)]
    latency_rounds: u32,
    /// Add transfers to the history. At the end, delete the data directory and import a bundle. Needs 30 days of history
    /// and a latency round.
    #[arg(long)]
    recovery: bool,
    /// Replaces the charger's default disk budget.
    #[arg(long)]
    disk_budget_bytes: Option<u64>,
    /// The program that runs the service.
    #[arg(long, default_value = "target/release/cowbridge")]
    cowbridge: PathBuf,
    /// Measure nothing. Leave the charger, and a phone with a full relay cache, in this directory.
    #[arg(long, value_name = "DIR")]
    app_fixture: Option<PathBuf>,
    /// Runs the contacts' charger in place of this program. `scripts/count-arm-instructions` passes an emulated build
    #[arg(long, value_name = "PROGRAM")]
    worker_program: Option<PathBuf>,
    /// Run as the measured charger, with this configuration.
    #[arg(long, hide = true)]
    worker: Option<PathBuf>,
}

struct Benchmark {
    arguments: Arguments,
    config_path: PathBuf,
    costs: UnitCosts,
    world: World,
    phone_disks: Vec<MemoryDisk>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(config_path) = &arguments.worker {
        return worker::serve_requests(config_path);
    }
    ensure!(
        arguments.chargers.is_multiple_of(LOG_COUNT),
        "chargers={} is no multiple of {LOG_COUNT}",
        arguments.chargers
    );
    let directory = tempfile::tempdir()?;
    let start_time = get_unix_time() - (arguments.history_days + i64::from(arguments.days) + 2) * DAY_S;
    let costs = UnitCosts::measure_primitives(directory.path())?;
    println!(
        "unit costs: signature_us={:.1} batched_us={:.1} record_us={:.1} hash_ns={:.0} link_byte_ns={:.2} \
         fsync_us={:.0}",
        costs.single_signature_s * 1e6,
        costs.batched_signature_s * 1e6,
        costs.record_signature_s * 1e6,
        costs.hash_s * 1e9,
        costs.link_byte_s * 1e9,
        costs.fsync_s * 1e6,
    );
    let mut world = World::new(start_time, arguments.history_days * DAY_S, arguments.voter, arguments.chargers);
    if arguments.recovery {
        world.add_transfers();
    }
    if arguments.roaming {
        world.admit_guests();
    }
    let phone_disks = (0..VISITOR_COUNT).map(|visitor| world.create_phone_disk(visitor)).collect();
    let config_path = world.install_charger(arguments.app_fixture.as_deref().unwrap_or(directory.path()))?;
    if let Some(byte_count) = arguments.disk_budget_bytes {
        let config = std::fs::read_to_string(&config_path)?;
        std::fs::write(&config_path, format!("disk_budget_bytes = {byte_count}\n{config}"))?;
    }
    let mut benchmark = Benchmark { arguments, config_path, costs, world, phone_disks };
    benchmark.import_history()?;
    let mut worker = match &benchmark.arguments.worker_program {
        Some(program) => Worker::spawn(program, &benchmark.config_path)?,
        None => benchmark.spawn_worker()?,
    };
    if let Some(directory) = &benchmark.arguments.app_fixture {
        return benchmark.write_app_fixture(&mut worker, &directory.join("phone"));
    }
    benchmark.measure_typical_contacts(&mut worker)?;
    benchmark.measure_full_contacts(worker)?;
    let service = benchmark.measure_service()?;
    match benchmark.arguments.recovery {
        true => recovery::measure_recovery(&benchmark.arguments.cowbridge, &benchmark.config_path, service),
        false => Ok(()),
    }
}

fn compute_mean(samples: &[Sample], get_value: impl Fn(&Sample) -> f64) -> f64 {
    samples.iter().map(get_value).sum::<f64>() / samples.len() as f64
}

impl Benchmark {
    fn spawn_worker(&self) -> Result<Worker> {
        Worker::spawn(&std::env::current_exe()?, &self.config_path)
    }

    fn import_history(&mut self) -> Result<()> {
        let mut worker = self.spawn_worker()?;
        let ((sender, receiver), day_count) = (sync_channel(1), self.arguments.history_days as u64);
        let world = &mut self.world;
        // The world generates the next days while the charger imports one.
        thread::scope(|scope| {
            scope.spawn(move || (0..day_count).all(|_| sender.send(world.generate_history_day()).is_ok()));
            let mut days = receiver.into_iter().progress_count(day_count);
            days.try_for_each(|(time, messages, distant_updates)| {
                for updates in distant_updates {
                    worker.send_request(time, Request::Deliver(updates))?;
                    worker.send_request(time, Request::Commit)?;
                }
                worker.send_request(time, Request::Import(messages)).map(drop)
            })
        })?;
        let inspection = worker.inspect_charger()?;
        self.world.note_delivery(&inspection.held_lengths, inspection.record_count);
        let missing_count = self.world.count_undelivered_entries();
        ensure!(missing_count == 0, "the charger lacks {missing_count} entries of the history");
        println!(
            "history: logs={} accounts={} resident={} peak_memory_mb={:.0}",
            inspection.held_lengths.len(),
            inspection.account_count,
            inspection.resident_account_count,
            worker.process.read_peak_memory_mb()?,
        );
        let compute_mean_mb = |get_bytes: fn(&(u32, u32)) -> u32| {
            let sizes = &inspection.snapshot_sizes;
            sizes.iter().map(|size| f64::from(get_bytes(size))).sum::<f64>() / sizes.len().max(1) as f64 / 1e6
        };
        println!(
            "pruning: peak_data_mb={:.0} pruned_entries={} snapshots={} mean_logs_mb={:.1} mean_mb={:.1}",
            inspection.peak_data_bytes as f64 / 1e6,
            inspection.pruned_entry_count,
            inspection.snapshot_sizes.len(),
            compute_mean_mb(|size| size.0),
            compute_mean_mb(|size| size.1),
        );
        Ok(())
    }

    /// `phone_samples` are those of `samples` in which the phone had no shared cache.
    fn print_contacts(&self, name: &str, samples: &[Sample], phone_samples: &[Sample]) {
        let costs = &self.costs;
        println!(
            "{name}: up_kb={:.0} down_kb={:.0} charger_ms={:.1} (roofline {:.1}) phone_ms={:.1} (roofline {:.1}) \
             longest_step_ms={}",
            compute_mean(samples, |sample| sample.upload.byte_count / 1e3),
            compute_mean(samples, |sample| sample.download.byte_count / 1e3),
            1e3 * compute_mean(samples, |sample| sample.charger_cpu_time.as_secs_f64()),
            1e3 * compute_mean(samples, |sample| costs.compute_charger_roofline_s(&sample.upload, &sample.download)),
            1e3 * compute_mean(phone_samples, |sample| sample.phone_cpu_time.as_secs_f64()),
            1e3 * compute_mean(phone_samples, |sample| costs
                .compute_phone_roofline_s(&sample.download, &sample.upload)),
            samples.iter().map(|sample| sample.longest_step.as_millis()).max().unwrap_or(0),
        );
    }

    /// The visitors take turns. The first one's phone is measured.
    fn measure_typical_contacts(&mut self, worker: &mut Worker) -> Result<()> {
        let open_phone = |(index, disk)| self.world.open_phone(disk, index == 0);
        let mut phones = self.phone_disks.iter().enumerate().map(open_phone).collect::<Result<Vec<_>>>()?;
        let (mut samples, mut phone_samples, mut distant_cpu_time) = (Vec::new(), Vec::new(), Duration::ZERO);
        for index in (0..self.arguments.days * self.arguments.daily_contacts).progress() {
            self.world.advance_time(DAY_S / i64::from(self.arguments.daily_contacts));
            let request = Request::Deliver(self.world.collect_distant_updates());
            distant_cpu_time += worker.send_request(self.world.get_time(), request)?.cpu_time;
            let phone = &mut phones[(index % VISITOR_COUNT) as usize];
            self.world.load_phone(phone, &self.world.collect_updates(index, PART_COUNT))?;
            let sample = measure_contact(&mut self.world, phone, worker)?;
            phone_samples.extend((index % VISITOR_COUNT == 0).then(|| sample.clone()));
            samples.push(sample);
        }
        self.print_contacts("typical", &samples, &phone_samples);
        let contact_s = compute_mean(&samples, |sample| sample.charger_cpu_time.as_secs_f64());
        let distant_s = distant_cpu_time.as_secs_f64() / f64::from(self.arguments.days);
        println!(
            "day: charger_cpu_s={:.2} (receiving distant valleys {distant_s:.2}) peak_memory_mb={:.0}",
            contact_s * f64::from(self.arguments.daily_contacts) + distant_s,
            worker.process.read_peak_memory_mb()?,
        );
        let inspection = worker.inspect_charger()?;
        let held_entry_count: u64 = inspection.held_lengths.iter().copied().map(u64::from).sum();
        println!(
            "store: entries={held_entry_count} final={} data_mb={:.0} written_over_learned={:.2} (without statements \
             {:.2})",
            inspection.final_entry_count,
            inspection.data_bytes as f64 / 1e6,
            inspection.written_bytes as f64 / inspection.learned_bytes as f64,
            inspection.written_bytes as f64 / (inspection.learned_bytes - inspection.learned_statement_bytes) as f64,
        );
        // Later phones must open with an empty cache, so this disk is not used again.
        let disk = self.phone_disks.remove(0);
        let written_bytes = disk.get_written_bytes();
        let start = ThreadTime::now();
        phones[0].save_relay(self.world.get_time())?;
        let saved_mb = (disk.get_written_bytes() - written_bytes) as f64 / 1e6;
        println!("save_relay: cpu_ms={} written_mb={saved_mb:.1}", start.elapsed().as_millis());
        Ok(())
    }

    fn measure_full_contacts(&mut self, mut worker: Worker) -> Result<()> {
        let (mut uploads, mut downloads) = (Vec::new(), Vec::new());
        for _ in 0..FULL_CONTACT_COUNT {
            uploads.push(self.measure_full_upload(&mut worker, true)?);
            let mut phone = self.world.open_phone(&self.phone_disks[0], true)?;
            downloads.push(measure_contact(&mut self.world, &mut phone, &mut worker)?);
        }
        self.print_contacts("full upload", &uploads, &uploads);
        self.print_contacts("full download", &downloads, &downloads);
        if self.arguments.worker_program.is_none() {
            self.fill_journal(&mut worker)?;
        }
        println!("worker: peak_memory_mb={:.0}", worker.process.read_peak_memory_mb()?);
        Ok(())
    }

    fn measure_full_upload(&mut self, worker: &mut Worker, is_phone_measured: bool) -> Result<Sample> {
        self.world.advance_time(FULL_WINDOW_S);
        let mut phone = self.world.open_phone(&self.phone_disks[0], is_phone_measured)?;
        self.world.load_phone(&mut phone, &self.world.collect_updates(0, 1))?;
        measure_contact(&mut self.world, &mut phone, worker)
    }

    /// Uploads updates until a snapshot is almost due. The restart is then the slowest that occurs, and the service
    /// writes a snapshot under load.
    fn fill_journal(&mut self, worker: &mut Worker) -> Result<()> {
        let disk = FileDisk::open_read_only(&ChargerConfig::read(&self.config_path)?.data_directory)?;
        loop {
            let (journal_bytes, snapshot_bytes) = (disk.get_size(JOURNAL_FILE)?, disk.get_size(SNAPSHOT_FILE)?);
            let resident_count = worker.inspect_charger()?.resident_account_count;
            if resident_count + FULL_WINDOW_SESSION_COUNT > DEFAULT_MAX_RESIDENT_ACCOUNT_COUNT
                || journal_bytes + 2 * u64::from(DEFAULT_WINDOW_BYTES) >= compute_max_journal_bytes(snapshot_bytes)
            {
                println!("files: journal_mb={} snapshot_mb={}", journal_bytes / 1_000_000, snapshot_bytes / 1_000_000);
                return Ok(());
            }
            self.measure_full_upload(worker, false)?;
        }
    }

    /// In each round half of the phones bring a window of updates, and the others take one.
    fn measure_service(&mut self) -> Result<Service> {
        let service = Service::start(&self.arguments.cowbridge, &self.config_path)?;
        let (start_s, start_mb) = (service.start_duration.as_secs_f64(), service.process.read_peak_memory_mb()?);
        println!("restart: duration_s={start_s:.2} peak_memory_mb={start_mb:.0}");
        let (mut random, mut visits) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
        for _ in (0..self.arguments.latency_rounds).progress() {
            self.world.advance_time(FULL_WINDOW_S);
            let (updates, plug_in) = (self.world.collect_updates(0, 1), self.world.plan_plug_in(SESSION_WH));
            let mut phones = Vec::new();
            for (index, disk) in self.phone_disks.iter().take(CONCURRENT_PHONE_COUNT).enumerate() {
                let mut phone = self.world.open_phone(disk, false)?;
                self.world.load_phone(&mut phone, if index % 2 == 0 { &updates } else { &[] })?;
                phones.push((phone, Duration::from_millis(random.random_range(0..ARRIVAL_SPREAD_MS))));
            }
            let service = &service;
            thread::scope(|scope| {
                let threads = Vec::from_iter(phones.iter_mut().map(|(phone, delay)| {
                    scope.spawn(move || {
                        thread::sleep(*delay);
                        service.visit_charger(phone, plug_in)
                    })
                }));
                threads
                    .into_iter()
                    .try_for_each(|thread| thread.join().expect("no panic").map(|visit| visits.push(visit)))
            })?;
            let (held_lengths, record_count) = service.query_holdings(self.world.get_founding())?;
            self.world.note_delivery(&held_lengths, record_count);
        }
        if visits.is_empty() {
            return Ok(service);
        }
        visits.sort_by_key(|visit| visit.receipt_latency);
        let [p50, p99, max] = [50, 99, 100].map(|rank| visits[(visits.len() * rank).div_ceil(100) - 1].receipt_latency);
        println!(
            "service: contacts={} mean_kb={} receipt_p50_ms={} p99_ms={} max_ms={} round_trips={} peak_memory_mb={:.0}",
            visits.len(),
            visits.iter().map(|visit| visit.byte_count).sum::<u64>() / visits.len() as u64 / 1_000,
            p50.as_millis(),
            p99.as_millis(),
            max.as_millis(),
            visits.iter().map(|visit| visit.round_trip_count).max().unwrap_or(0),
            service.process.read_peak_memory_mb()?,
        );
        println!("backlog: entries={}", self.world.count_undelivered_entries());
        Ok(service)
    }
}
