//! `cowbridge check`: judges a run record against each promise.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use cowbridge_audit::{RunRecord, check_record, write_report};
use cowbridge_scenario::Scenario;
use indicatif::ProgressBar;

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
    let progress = ProgressBar::new_spinner().with_message("Checking the run record");
    progress.enable_steady_tick(Duration::from_millis(100));
    let scenario = Scenario::load(&arguments.scenario)?;
    let (passed, text, json) = if arguments.report {
        let report = write_report(&scenario, &arguments.record_directory)?;
        (report.verdicts.passed, report.to_string(), serde_json::to_string_pretty(&report)?)
    } else {
        let verdicts = check_record(&scenario, &RunRecord::load(&arguments.record_directory, &scenario)?);
        (verdicts.passed, verdicts.to_string(), serde_json::to_string_pretty(&verdicts)?)
    };
    progress.finish_and_clear();
    println!("{}", if arguments.json { json } else { text });
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
