//! `cowbridge check`: judges a run record against each promise.

use std::path::PathBuf;
use std::process::ExitCode;

use cowbridge_audit::check_record;

use super::progress::run_step;
use super::replay::{load_record, load_scenario, report_on_record};

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of the scenario that was replayed
    scenario: PathBuf,
    /// Directory of the run record
    record_directory: PathBuf,
    /// Also compute the figures, and write report.json and report.html into the record's directory
    #[arg(long)]
    report: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = load_scenario(&arguments.scenario)?;
    let (passed, text, json) = if arguments.report {
        let report = report_on_record(&scenario, &arguments.record_directory)?;
        (report.verdicts.passed, report.to_string(), serde_json::to_string_pretty(&report)?)
    } else {
        let record = load_record(&scenario, &arguments.record_directory)?;
        let verdicts = run_step("Checking the run record", || check_record(&scenario, &record));
        (verdicts.passed, verdicts.to_string(), serde_json::to_string_pretty(&verdicts)?)
    };
    println!("{}", if arguments.json { json } else { text });
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
