//! What `sim` and `cluster` share: their arguments, and what happens before and after the replay.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use cowbridge_audit::{Report, RunKind, RunOrigin, RunRecord, write_report};
use cowbridge_fba::QuorumSet;
use cowbridge_office::DEFAULT_DRIVER_LIMIT_WH;
use cowbridge_scenario::Scenario;
use cowbridge_slices::{TrafficHistory, plan_default, plan_one_exchange, read_slices, write_slices};
use cowbridge_testbed::AllowanceOptions;
use indicatif::{ProgressBar, ProgressStyle};

use super::one_exchange::OneExchangeArguments;

// clap derives no group members for a struct that flattens another, and `cluster` would never see it as present.
#[derive(clap::Args)]
#[group(args = ["scenario"])]
pub struct ReplayArguments {
    /// Scenario directory
    pub scenario: PathBuf,
    /// Directory for the run record and the report
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
    /// Quorum sets in the form of slices.json [default: those of `slices plan`]
    #[arg(long, value_name = "FILE")]
    pub slices: Option<PathBuf>,
    /// Seed of all keys and random choices
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Rescue allowance that the office signs at the start: the most that drivers may owe each charger
    #[arg(long, value_name = "WH", default_value_t = 0)]
    pub allowance_wh: u32,
    /// The most that one driver may owe under the rescue allowance
    #[arg(long, value_name = "WH", default_value_t = DEFAULT_DRIVER_LIMIT_WH)]
    pub driver_limit_wh: u32,
    #[command(flatten)]
    pub one_exchange: OneExchangeArguments,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
}

impl ReplayArguments {
    pub fn get_allowance(&self) -> AllowanceOptions {
        AllowanceOptions { cap_wh: self.allowance_wh, driver_limit_wh: self.driver_limit_wh }
    }

    /// Loads the scenario, chooses the quorum sets, and writes them into the output directory.
    pub fn prepare_replay(&self) -> anyhow::Result<(Scenario, Vec<QuorumSet>)> {
        let scenario = Scenario::load(&self.scenario)?;
        let fast_margin = self.one_exchange.get_fast_margin();
        let quorum_sets = match (&self.slices, fast_margin) {
            (Some(path), _) => read_slices(path, &list_charger_ids(&scenario))?,
            (None, Some(fast_margin)) => plan_one_exchange(&TrafficHistory::from_scenario(&scenario), fast_margin),
            (None, None) => plan_default(&TrafficHistory::from_scenario(&scenario)),
        };
        if fast_margin.is_some() {
            cowbridge_fba::check_one_exchange(&quorum_sets).context("these quorum sets do not allow --one-exchange")?;
        }
        save_quorum_sets(&scenario, &quorum_sets, &self.output_directory)?;
        Ok((scenario, quorum_sets))
    }
}

/// Creates `directory`, and writes `slices.json` into it.
pub fn save_quorum_sets(scenario: &Scenario, quorum_sets: &[QuorumSet], directory: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    Ok(write_slices(&directory.join("slices.json"), &list_charger_ids(scenario), quorum_sets)?)
}

fn list_charger_ids(scenario: &Scenario) -> Vec<&str> {
    scenario.chargers.iter().map(|charger| charger.id.as_str()).collect()
}

/// Writes the record, and checks what was written.
pub fn save_record(scenario: &Scenario, record: RunRecord, kind: RunKind, directory: &Path) -> anyhow::Result<Report> {
    record.write(directory, scenario)?;
    RunOrigin::write(kind, directory)?;
    drop(record);
    Ok(write_report(scenario, directory)?)
}

/// Returns a failure code if a promise is broken.
pub fn print_report(report: &Report, directory: &Path, as_json: bool) -> anyhow::Result<ExitCode> {
    if as_json {
        println!("{}", serde_json::to_string_pretty(report)?);
    } else {
        println!("{report}\nReport: {}", directory.join("report.html").display());
    }
    Ok(if report.verdicts.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

pub fn create_progress_bar(scenario: &Scenario) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} contacts, {eta} left")?;
    Ok(ProgressBar::new(scenario.contacts.len() as u64).with_style(style))
}
