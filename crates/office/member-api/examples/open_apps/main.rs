//! Measures `office serve` with open apps and contacts, also while it books a day's sessions, and while a payment for
//! every open app is imported and delivered. It runs on a copy of an office that the office service's example `full_year` has generated.

mod apps;
mod chargers;
mod contacts;
mod link;
mod measurements;
#[path = "../../../office-service/examples/full_year/parties.rs"]
mod parties;
mod server;

use std::path::PathBuf;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::{ImportPayments, InputFile};
use cowbridge_office_service::reports::Reconcile;
use cowbridge_office_service::{Actor, Execute, OfficeClient};
use cowbridge_protocol::DriverId;

use self::apps::{App, POLL_INTERVAL};
use self::chargers::Chargers;
use self::measurements::Measurements;
use self::server::Server;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One app in this many has a payment to collect while the office books the sessions.
const EARLY_PAYMENT_STRIDE: usize = 10;

#[derive(Parser)]
struct Arguments {
    /// The generated office. It is not changed
    directory: PathBuf,
    #[arg(long, default_value = "target/release/cowbridge")]
    executable: PathBuf,
    #[arg(long, default_value_t = 40_000)]
    app_count: u32,
    #[arg(long, default_value_t = 200)]
    contact_count: u32,
    /// The payments in each imported file. Contacts wait for the import of a file
    #[arg(long, default_value_t = 40_000)]
    file_row_count: usize,
    /// After this many seconds of the delivery, print the results and fail
    #[arg(long, default_value_t = 600)]
    delivery_timeout_s: u64,
    /// Fetch the whole account in every poll, as the app of release 0.2.0 does
    #[arg(long)]
    no_revisions: bool,
}

fn leak_value<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}

fn build_payments<'a>(prefix: &str, drivers: impl Iterator<Item = &'a DriverId>) -> ImportPayments {
    let rows = String::from_iter(drivers.map(|driver| format!("{prefix}-{driver},M{driver},50.00\n")));
    let bytes = format!("reference,member_id,amount\n{rows}").into();
    ImportPayments(InputFile { name: "bank.csv".into(), canonical_path: None, modification_time: None, bytes })
}

fn main() -> Result<()> {
    let Arguments { directory, executable, app_count, contact_count, file_row_count, delivery_timeout_s, no_revisions } =
        Arguments::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let chargers_directory = server::copy_office(&directory, &["genesis", "secure", "data"])?;
    let chargers = leak_value(Chargers::open(chargers_directory.path())?);
    ensure!(app_count <= chargers.member_count, "app_count={app_count} exceeds member_count={}", chargers.member_count);
    let drivers = Vec::from_iter((0..app_count).map(|index| DriverId(index * (chargers.member_count / app_count))));
    let early_payments = build_payments("EARLY", drivers.iter().step_by(EARLY_PAYMENT_STRIDE));
    let (server, connector) = Server::start(&executable, &directory, early_payments)?;
    let (connector, measurements) = (leak_value(connector), leak_value(Measurements::default()));
    let runtime = tokio::runtime::Runtime::new()?;
    let begin_phase = |name| {
        measurements.begin_phase(name);
        Instant::now() + POLL_INTERVAL
    };
    let sleep_until = |end: Instant| std::thread::sleep(end.saturating_duration_since(Instant::now()));

    let (start, end) = (Instant::now(), begin_phase("booking"));
    for (index, &driver) in (0..).zip(&drivers) {
        let start = Instant::now() + POLL_INTERVAL * index / app_count;
        runtime.spawn(App::new(driver, chargers, !no_revisions).run(start, connector, measurements));
    }
    for index in 0..contact_count {
        let delay = Duration::from_secs(10) * index / contact_count;
        runtime.spawn(contacts::repeat_contacts(delay, chargers, connector, measurements));
    }
    server.client.call(Actor::Shell, RunDuties)?;
    let booking_duration = start.elapsed();
    sleep_until(end);
    sleep_until(begin_phase("steady") - POLL_INTERVAL / 2);

    begin_phase("import");
    let start = Instant::now();
    for drivers in drivers.chunks(file_row_count) {
        server.client.call(Actor::Shell, build_payments("LOAD", drivers.iter()))?;
    }
    let (import_duration, end) = (start.elapsed(), begin_phase("delivery"));
    let (client, (sender, delivery)) = (OfficeClient { directory: server.client.directory.clone() }, channel());
    std::thread::spawn(move || sender.send(client.call(Actor::Shell, DeliverPayments)));
    let delivery = delivery.recv_timeout(Duration::from_secs(delivery_timeout_s));
    let delivery_duration = start.elapsed() - import_duration;
    sleep_until(end);

    let failure_count = measurements.print_results();
    runtime.shutdown_background();
    println!("booking: {booking_duration:.1?}; import: {import_duration:.1?}; delivery: {delivery_duration:.1?}");
    println!("peak memory of the office: {}", server.read_peak_memory()?);
    println!("delivered {} payments that no app had collected", delivery.context("no end of delivery")??.payment_count);
    let discrepancies = server.client.call(Actor::Shell, Reconcile { period: None })?.discrepancies;
    ensure!(failure_count == 0 && discrepancies.is_empty(), "failure_count={failure_count}, {discrepancies:?}");
    Ok(())
}
