//! `cowbridge slices plan`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use cowbridge_scenario::{ROAD_COLUMNS, Scenario, load_roster, load_traffic, parse_roads};
use cowbridge_slices::{
    DEFAULT_VALLEY_TOLERANCE, EXTRA_BYZANTINE_TOLERANCE, MAX_VALLEY_TOLERANCE, PlanSummary,
    REGIONAL_BYZANTINE_TOLERANCE, RoadConstraint, TrafficHistory, plan_backbone, plan_diverse, plan_regional,
    plan_search, write_slices,
};
use cowbridge_tables::Table;
use indicatif::ProgressBar;

use crate::commands::planner_inputs::PlannerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// Roster with the columns charger_id and valley, or a scenario directory
    roster: PathBuf,
    /// Past plug-ins with the columns time, driver_id and charger_id
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    planner: PlannerArguments,
    /// How to choose the quorum sets
    #[arg(long, value_enum, default_value_t = Style::Regional)]
    style: Style,
    /// With `--style regional`: the whole valleys that every set tolerates, with four more Byzantine nodes. Each
    /// further valley costs time [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=MAX_VALLEY_TOLERANCE as i64))]
    valley_tolerance: Option<u8>,
    /// Where to write the quorum sets
    #[arg(long, value_name = "FILE", default_value = "slices.json")]
    output: PathBuf,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Style {
    /// One set for the logs of each valley, of chargers in and near that valley
    Regional,
    /// One shared backbone, searched for the earliest finality on past traffic
    Search,
    /// One shared backbone: the chargers with the most cross-valley visits
    Backbone,
    /// Sets that differ from charger to charger, with no common backbone
    Diverse,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let is_regional = matches!(arguments.style, Style::Regional);
    anyhow::ensure!(is_regional || arguments.valley_tolerance.is_none(), "--valley-tolerance needs --style regional");
    let valley_tolerance = arguments.valley_tolerance.map_or(DEFAULT_VALLEY_TOLERANCE, usize::from);
    let progress = ProgressBar::new_spinner().with_message("planning quorum sets");
    progress.enable_steady_tick(Duration::from_millis(100));
    let has_file = |name| arguments.roster.join(name).exists();
    let scenario = (has_file("roads.csv") || has_file("online.csv")).then(|| Scenario::load(&arguments.roster));
    let defaults = scenario.transpose()?.as_ref().map(TrafficHistory::from_scenario).unwrap_or_default();
    let (roster_path, scenario_history) = match arguments.roster.is_dir() {
        true => (arguments.roster.join("chargers.csv"), Some(arguments.roster.join("history.csv"))),
        false => (arguments.roster, None),
    };
    let chargers = load_roster(&roster_path)?;
    let visits = match arguments.history.or(scenario_history.filter(|path| path.exists())) {
        Some(path) => load_traffic(&path, &chargers)?.visits,
        None => Vec::new(),
    };
    let roads = match &arguments.planner.roads {
        Some(path) => {
            RoadConstraint::select_roads(&parse_roads(&Table::open(path, &ROAD_COLUMNS)?, &chargers)?, 0..i64::MAX)
        }
        None => defaults.roads,
    };
    let online_interval_s = arguments.planner.get_online_interval_s().or(defaults.online_interval_s);
    let traffic = TrafficHistory { roads, online_interval_s, ..TrafficHistory::new(&chargers, &visits) };
    let plan = match arguments.style {
        Style::Regional => plan_regional(&traffic, valley_tolerance),
        Style::Search => plan_search(&traffic).into(),
        Style::Backbone => plan_backbone(&traffic).into(),
        Style::Diverse => plan_diverse(&traffic).into(),
    };
    let summary = PlanSummary::new(&plan, &traffic).context("cannot prove quorum intersection; no plan was written")?;
    write_slices(&arguments.output, &chargers, &plan)?;
    progress.finish_and_clear();

    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&summary)?);
    } else {
        let (path, charger_count, visit_count) = (arguments.output.display(), chargers.len(), visits.len());
        println!("Wrote {path} for {charger_count} chargers, from {visit_count} past plug-ins\n{summary}");
    }
    let meets_target = summary.byzantine_tolerance.splitting >= REGIONAL_BYZANTINE_TOLERANCE
        && summary.byzantine_tolerance_beside_valleys.get(valley_tolerance - 1) >= Some(&EXTRA_BYZANTINE_TOLERANCE)
        && summary.tolerates_busiest_chargers != Some(false);
    let is_lowered = summary.roads.iter().any(|impact| !impact.reduced_tolerances.is_empty());
    if is_regional && !meets_target && !is_lowered {
        eprintln!(
            "warning: the roster has too few valleys or regularly visited chargers to tolerate {REGIONAL_BYZANTINE_TOLERANCE} \
             liars, the busiest 5%, and {EXTRA_BYZANTINE_TOLERANCE} liars in addition to any {valley_tolerance} of the \
             valleys; the plan comes as near as the roster allows"
        );
    }
    Ok(ExitCode::SUCCESS)
}
