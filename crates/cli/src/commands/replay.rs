//! What `sim` and `cluster` share: their arguments, and what happens before and after the replay.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use cowbridge_audit::{Report, RunKind, RunOrigin, RunRecord, write_report};
use cowbridge_office::DEFAULT_DRIVER_LIMIT_WH;
use cowbridge_scenario::Scenario;
use cowbridge_slices::{QuorumPlan, TrafficHistory, plan_default, read_slices, write_slices, write_valley_sets};
use cowbridge_testbed::{AllowanceOptions, OfficeCommand, OfficeCommandKind, find_allowance_plan};

use super::office_events::OfficeEventArguments;
use super::progress::{Progress, run_step};
use super::voting_rules::VotingRuleArguments;

// clap derives no group members for a struct that flattens another, and `cluster` would never see it as present.
#[derive(clap::Args)]
#[group(args = ["scenario"])]
pub struct ReplayArguments {
    /// Scenario directory
    pub scenario: PathBuf,
    /// Directory for the run record and the report
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
    /// Quorum sets in the form of slices.json or plan.json, which the office never replaces by itself [default: those of `slices plan`]
    #[arg(long, value_name = "FILE")]
    pub slices: Option<PathBuf>,
    #[command(flatten)]
    pub office: OfficeEventArguments,
    /// Seed of all keys and random choices
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Rescue allowance that the office signs at the start: the most that drivers may owe each charger
    #[arg(long, value_name = "WH", default_value_t = 0)]
    pub allowance_wh: u32,
    /// Rescue allowance as `office allowance plan` signs it: the largest possible loss, in days of the sales in history.csv
    #[arg(long, value_name = "N", value_parser = crate::units::parse_day_count, conflicts_with = "allowance_wh")]
    pub allowance_days: Option<f64>,
    /// In place of --allowance-days: the smallest such allowance that is expected to serve this share of the demand
    #[arg(long, value_name = "PERCENT", value_parser = crate::units::parse_percent, conflicts_with_all = ["allowance_wh", "allowance_days"])]
    pub allowance_served_percent: Option<f64>,
    /// The most that one driver may owe under the rescue allowance
    #[arg(long, value_name = "WH", default_value_t = DEFAULT_DRIVER_LIMIT_WH)]
    pub driver_limit_wh: u32,
    /// Share of each top-up that the office keeps to repay advances; with 0, the next top-up repays them
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    pub reserve_percent: u8,
    #[command(flatten)]
    pub voting: VotingRuleArguments,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
}

impl ReplayArguments {
    pub fn plan_allowance(&self, scenario: &Scenario) -> anyhow::Result<AllowanceOptions> {
        let mut day_count = self.allowance_days;
        if let Some(percent) = self.allowance_served_percent {
            let plan = find_allowance_plan(scenario, percent / 100.0, self.driver_limit_wh)?;
            eprintln!(
                "Allowance: {} days of sales, expected to serve {:.1}%",
                plan.day_count,
                100.0 * plan.served_share
            );
            day_count = Some(plan.day_count);
        }
        let Self { allowance_wh: cap_wh, driver_limit_wh, reserve_percent, .. } = *self;
        Ok(AllowanceOptions { cap_wh, day_count, driver_limit_wh, reserve_percent })
    }

    /// The office plans by itself unless a file gives the sets.
    pub fn read_office_commands(&self, scenario: &Scenario) -> anyhow::Result<Vec<OfficeCommand>> {
        let mut commands = self.office.read_commands(scenario)?;
        let is_plan = |command: &OfficeCommand| matches!(command.kind, OfficeCommandKind::PublishPlan { .. });
        if self.slices.is_none() && !commands.iter().any(is_plan) {
            commands.push(OfficeCommand { time: 0, kind: OfficeCommandKind::DeclarePlannedSets });
        }
        if !scenario.roads.is_empty() {
            commands.push(OfficeCommand { time: 0, kind: OfficeCommandKind::DeclareRoads(scenario.roads.clone()) });
        }
        Ok(commands)
    }

    /// Loads the scenario, chooses the quorum sets, and writes them into the output directory.
    pub fn prepare_replay(&self) -> anyhow::Result<(Scenario, QuorumPlan)> {
        let mut scenario = load_scenario(&self.scenario)?;
        scenario.faults.extend(self.office.list_restores());
        anyhow::ensure!(
            self.allowance_days.or(self.allowance_served_percent).is_none()
                || scenario.history.iter().any(|visit| visit.delivered_wh > 0),
            "--allowance-days and --allowance-served-percent need past sales in history.csv; use --allowance-wh for a scenario without them"
        );
        let plan = match &self.slices {
            Some(path) => read_slices(path, &scenario.chargers)?,
            None => run_step("Planning the validators", || plan_default(&TrafficHistory::from_scenario(&scenario))),
        };
        save_quorum_sets(&scenario, &plan, &self.output_directory)?;
        Ok((scenario, plan))
    }
}

/// Creates `directory`, and writes `slices.json` into it. A regional `plan` also gets a `plan.json`.
pub fn save_quorum_sets(scenario: &Scenario, plan: &QuorumPlan, directory: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let plan_path = directory.join("plan.json");
    if !plan.valley_sets.is_empty() {
        write_valley_sets(&plan_path, &scenario.chargers, &plan.valley_sets)?;
    } else if plan_path.exists() {
        std::fs::remove_file(&plan_path).with_context(|| format!("cannot remove {}", plan_path.display()))?;
    }
    Ok(write_slices(&directory.join("slices.json"), &scenario.chargers, plan)?)
}

/// Writes the record, and checks what was written.
pub fn save_record(scenario: &Scenario, record: RunRecord, kind: RunKind, directory: &Path) -> anyhow::Result<Report> {
    run_step("Writing the run record", || record.write(directory, scenario))?;
    RunOrigin::write(kind, directory)?;
    drop(record);
    report_on_record(scenario, directory)
}

pub fn load_scenario(directory: &Path) -> anyhow::Result<Scenario> {
    Ok(run_step("Reading the scenario", || Scenario::load(directory))?)
}

pub fn load_record(scenario: &Scenario, directory: &Path) -> anyhow::Result<RunRecord> {
    Ok(run_step("Reading the run record", || RunRecord::load(directory, scenario))?)
}

/// Checks the record in `directory`, and writes its report there.
pub fn report_on_record(scenario: &Scenario, directory: &Path) -> anyhow::Result<Report> {
    let record = load_record(scenario, directory)?;
    Ok(run_step("Checking the run record, and computing the limit", || write_report(scenario, &record, directory))?)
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

pub fn start_replay_progress(scenario: &Scenario) -> Progress {
    Progress::with_count("Replaying contacts", scenario.contacts.len())
}
