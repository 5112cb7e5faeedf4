//! `cowbridge limit`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use cowbridge_scenario::Scenario;
use cowbridge_slices::{
    FINALITY_EXCHANGE_COUNT, SCP_EXCHANGE_COUNT, TrafficHistory, compute_limit, plan_backbone, read_slices,
};
use indicatif::ProgressBar;
use serde_json::json;

use super::one_exchange::OneExchangeArguments;

/// Each reported exchange count, with its JSON key and its label.
const ROWS: [(usize, &str, &str); 4] = [
    (0, "delivery_only", "delivery only"),
    (1, "one_exchange", "one exchange"),
    (FINALITY_EXCHANGE_COUNT, "two_exchanges", "two exchanges (the limit)"),
    (SCP_EXCHANGE_COUNT, "six_exchanges", "six exchanges"),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Scenario directory
    scenario: PathBuf,
    /// Quorum sets in the form of slices.json [default: the reference plan, `slices plan --style backbone`]
    #[arg(long, value_name = "FILE")]
    slices: Option<PathBuf>,
    #[command(flatten)]
    one_exchange: OneExchangeArguments,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let progress = ProgressBar::new_spinner().with_message("computing the limit");
    progress.enable_steady_tick(Duration::from_millis(100));
    let scenario = Scenario::load(&arguments.scenario)?;
    let charger_ids: Vec<&str> = scenario.chargers.iter().map(|charger| charger.id.as_str()).collect();
    let quorum_sets = match &arguments.slices {
        Some(path) => read_slices(path, &charger_ids)?,
        None => plan_backbone(&TrafficHistory::from_scenario(&scenario)),
    };
    let sessions = scenario.select_sampled_contacts();
    let limit = compute_limit(&scenario, &quorum_sets, None, &sessions, SCP_EXCHANGE_COUNT);
    let mut rows =
        Vec::from(ROWS.map(|(exchange_count, key, label)| (key, label, limit.summarize_delays(exchange_count))));
    if let fast_margin @ Some(_) = arguments.one_exchange.get_fast_margin() {
        cowbridge_fba::check_one_exchange(&quorum_sets).context("these quorum sets do not allow --one-exchange")?;
        let fast_limit = compute_limit(&scenario, &quorum_sets, fast_margin, &sessions, FINALITY_EXCHANGE_COUNT);
        rows.push(("fast_path", "with fast quorums", fast_limit.summarize_delays(FINALITY_EXCHANGE_COUNT)));
    }
    progress.finish_and_clear();

    let (session_count, observer_count) = (limit.get_sessions().len(), limit.get_observers().len());
    anyhow::ensure!(
        session_count > 0 && observer_count > 0,
        "{} has session_count={session_count} and observer_count={observer_count}; the limit needs a sale at an honest \
         charger and a surviving honest observer",
        arguments.scenario.display()
    );
    if arguments.json {
        let mut report = json!({ "session_count": session_count, "observer_count": observer_count });
        for (key, _, summary) in rows {
            report[key] = json!(summary);
        }
        println!("{report:#}");
    } else {
        println!("Hours from receipt, over {session_count} sessions and {observer_count} observers");
        println!("{:<26} {:>9} {:>9} {:>12}", "", "p50", "p99", "pairs never");
        let format_hours = |hours: Option<f64>| hours.map_or("never".to_owned(), |hours| format!("{hours:.1}"));
        for (_, label, summary) in rows {
            let (p50, p99) = (format_hours(summary.p50_hours), format_hours(summary.p99_hours));
            println!("{label:<26} {p50:>9} {p99:>9} {:>12}", summary.never_count);
        }
    }
    Ok(ExitCode::SUCCESS)
}
