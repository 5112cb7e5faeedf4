//! `cowbridge sim`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use cowbridge_scenario::DAY_S;
use cowbridge_slices::read_slices;
use cowbridge_testbed::{PlanChange, SimOptions, simulate};

use super::replay::{ReplayArguments, create_progress_bar, print_report, save_record};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    replay: ReplayArguments,
    /// Number of threads; it does not affect the result [default: all cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Regional quorum sets, as slices.json or plan.json, that the office publishes during the run. The report's limit
    /// and tolerance remain those of the first sets
    #[arg(long, value_name = "FILE")]
    publish: Option<PathBuf>,
    /// The day of the scenario on which the office publishes them
    #[arg(long, value_name = "DAY", default_value_t = 2, requires = "publish")]
    publish_day: u16,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (scenario, quorum_sets) = arguments.replay.prepare_replay()?;
    let mut plan_changes = Vec::new();
    if let Some(path) = &arguments.publish {
        let sets = read_slices(path, &scenario.chargers)?.valley_sets;
        anyhow::ensure!(!sets.is_empty(), "{} has no quorum sets per valley", path.display());
        plan_changes.push(PlanChange { time: i64::from(arguments.publish_day) * DAY_S, sets, is_regional: true });
    }
    let thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let progress = create_progress_bar(&scenario)?;
    let (seed, allowance) = (arguments.replay.seed, arguments.replay.get_allowance());
    let options = SimOptions {
        seed,
        thread_count,
        allowance,
        fast_margin: arguments.replay.one_exchange.get_fast_margin(),
        plan_changes: &plan_changes,
        report_progress: &|| progress.inc(1),
    };
    let record = simulate(&scenario, &quorum_sets, &options)?;
    progress.finish_and_clear();
    let directory = &arguments.replay.output_directory;
    print_report(
        &save_record(&scenario, record, cowbridge_audit::RunKind::Simulation, directory)?,
        directory,
        arguments.replay.json,
    )
}
