//! `cowbridge limit`.

use std::path::PathBuf;
use std::process::ExitCode;

use cowbridge_scenario::Scenario;
use cowbridge_slices::{
    FINALITY_EXCHANGE_COUNT, RoadSides, SCP_EXCHANGE_COUNT, Stage, TrafficHistory, compute_limit, plan_backbone,
    read_slices,
};
use serde_json::json;

use super::progress::Progress;
use super::voting_rules::VotingRuleArguments;

/// Each reported stage, with its JSON key and its label.
const ROWS: [(Stage, &str, &str); 6] = [
    (Stage::Exchanges(0), "delivery_only", "delivery (the floor)"),
    (Stage::Bound, "bound", "the bound"),
    (Stage::Exchanges(1), "one_exchange", "one exchange"),
    (Stage::Exchanges(FINALITY_EXCHANGE_COUNT), "two_exchanges", "two exchanges"),
    (Stage::Exchanges(SCP_EXCHANGE_COUNT), "six_exchanges", "six exchanges"),
    (Stage::Finality, "fast_path", "finality (the limit)"),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Scenario directory
    scenario: PathBuf,
    /// Quorum sets in the form of slices.json or plan.json [default: the reference plan, `slices plan --style backbone`]
    #[arg(long, value_name = "FILE")]
    slices: Option<PathBuf>,
    #[command(flatten)]
    voting: VotingRuleArguments,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let progress = Progress::start("Computing the limit");
    let scenario = Scenario::load(&arguments.scenario)?;
    let plan = match &arguments.slices {
        Some(path) => read_slices(path, &scenario.chargers)?,
        None => plan_backbone(&TrafficHistory::from_scenario(&scenario)).into(),
    };
    let sessions = scenario.select_sampled_contacts();
    let limit = compute_limit(&scenario, &plan, arguments.voting.get_rules(), &sessions, SCP_EXCHANGE_COUNT);
    let mut rows = Vec::from(ROWS.map(|(stage, key, label)| (key, label, limit.summarize_delays(stage))));
    let is_neighbor = |session: usize, observer| scenario.are_neighbors(scenario.contacts[session].charger, observer);
    rows.push(("transfer", "transfer within a valley", limit.summarize_pairs(Stage::Finality, is_neighbor)));
    let summarize_sides = |road| {
        let sides = RoadSides::new(&scenario, road);
        [true, false]
            .map(|is_larger| limit.summarize_pairs(Stage::Finality, |it, id| sides.has_pair(is_larger, it, id)))
    };
    let roads = Vec::from_iter(scenario.roads.iter().map(|road| (&road.name, summarize_sides(road))));
    drop(progress);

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
        for (name, [larger_side, smaller_side]) in roads {
            report["roads"][name] = json!({ "larger_side": larger_side, "smaller_side": smaller_side });
        }
        println!("{report:#}");
    } else {
        println!("Hours from receipt, over {session_count} sessions and {observer_count} observers");
        println!("{:<26} {:>9} {:>9} {:>12}", "", "p50", "p99", "pairs never");
        let side_rows = roads.into_iter().flat_map(|(name, [larger, smaller])| {
            [(format!("larger side of {name}"), larger), (format!("smaller side of {name}"), smaller)]
        });
        for (label, summary) in rows.into_iter().map(|(_, label, summary)| (label.into(), summary)).chain(side_rows) {
            let [p50, p99] = summary.format_hours();
            println!("{label:<26} {p50:>9} {p99:>9} {:>12}", summary.never_count);
        }
    }
    Ok(ExitCode::SUCCESS)
}
