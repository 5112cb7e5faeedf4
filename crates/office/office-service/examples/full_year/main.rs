//! Times the office on the ledger of a full-size cooperative: `full_year DIRECTORY [MONTH_COUNT]`.
//!
//! If `DIRECTORY` does not exist, it is generated first. The timed import and close are rolled back unless the
//! environment variable `COMMIT` is set, so that a run can be repeated.

mod generator;
mod parties;

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::{ImportPayments, InputFile};
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::reports::{ExportStatements, GetStatement, Reconcile};
use cowbridge_office_service::{Action, Actor, Execute, OfficeDirectory, OfficeService, Request};

const DAILY_PAYMENT_COUNT: u32 = 4_000;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn measure_step<T>(name: &str, run: impl FnOnce() -> T) -> T {
    let (start, value) = (Instant::now(), run());
    println!("{name}: {:.3} s", start.elapsed().as_secs_f64());
    value
}

fn main() -> Result<()> {
    let directory =
        OfficeDirectory { path: std::env::args().nth(1).context("usage: full_year DIRECTORY [MONTH_COUNT]")?.into() };
    if !directory.path.exists() {
        generator::generate_office(&directory, std::env::args().nth(2).map_or(Ok(12), |text| text.parse())?)?;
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
    let rows = String::from_iter(
        (0..DAILY_PAYMENT_COUNT).map(|index| format!("{:X},M{},50.00\n", rand::random::<u128>(), 10 * index)),
    );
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
