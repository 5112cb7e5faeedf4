//! Times the office on the ledger of a generated cooperative.
//!
//! The timed import and close are rolled back unless the environment variable `COMMIT` is set, so that a run can be
//! repeated.

mod generator;
mod parties;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::{ImportPayments, InputFile};
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::reports::{ExportStatements, GetStatement, Reconcile};
use cowbridge_office_service::{Action, Actor, Execute, OfficeDirectory, OfficeService, Request};

/// One member in this many pays on a day.
const PAYMENT_STRIDE: usize = 10;

#[derive(Parser)]
struct Arguments {
    /// If it does not exist, it is generated first
    directory: PathBuf,
    #[arg(long, default_value_t = 1_800)]
    charger_count: u32,
    #[arg(long, default_value_t = 40_000)]
    member_count: u32,
    #[arg(long, default_value_t = 360)]
    day_count: u32,
    /// Only generate the office, and leave its last day final but not booked, for the example `open_apps`
    #[arg(long)]
    generate_only: bool,
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn measure_step<T>(name: &str, run: impl FnOnce() -> T) -> T {
    let (start, value) = (Instant::now(), run());
    println!("{name}: {:.3} s", start.elapsed().as_secs_f64());
    value
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = OfficeDirectory::new(arguments.directory.clone());
    if !directory.path.exists() {
        generator::generate_office(&directory, &arguments)?;
    }
    if arguments.generate_only {
        return Ok(());
    }
    let service = measure_step("start", || OfficeService::open(directory.clone()))?;
    let failures = measure_step("first round of duties", || service.call(Actor::Shell, RunDuties))?.failures;
    ensure!(failures.is_empty(), "{failures:?}");
    let books = measure_step("reconcile", || service.call(Actor::Shell, Reconcile { period: None }))?;
    ensure!(books.discrepancies.is_empty(), "{:?}", books.discrepancies);
    let is_dry_run = std::env::var_os("COMMIT").is_none();
    let measure_action = |name, action: Action| {
        measure_step(name, || service.execute(Request { actor: Actor::Shell, is_dry_run, action }))
    };
    measure_action("one statement of all periods", GetStatement { member: "M7".into(), period: None }.into())?;
    let payers = (0..arguments.member_count).step_by(PAYMENT_STRIDE);
    let rows = String::from_iter(payers.map(|index| format!("{:X},M{index},50.00\n", rand::random::<u128>())));
    let file = InputFile {
        name: "bank.csv".into(),
        canonical_path: None,
        modification_time: None,
        bytes: format!("reference,member_id,amount\n{rows}").into(),
    };
    measure_action("import of a day's payments", ImportPayments(file).into())?;
    measure_action("close of the month", ClosePeriod { allows_stale_ledger: true, ..Default::default() }.into())?;
    if !is_dry_run {
        measure_action("grants for a day's payments", DeliverPayments.into())?;
        let output = directory.path.join("statements.jsonl");
        measure_action(
            "export of all statements",
            ExportStatements { period: books.period, output: output.clone() }.into(),
        )?;
        std::fs::remove_file(output)?;
    }
    Ok(())
}
