//! `cowbridge slices plan`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use cowbridge_scenario::{load_roster, load_traffic};
use cowbridge_slices::{
    DEFAULT_FAST_MARGIN, FastPath, TrafficHistory, compute_tolerance, plan_backbone, plan_diverse, plan_one_exchange,
    plan_search, write_slices,
};
use indicatif::ProgressBar;
use serde_json::json;

#[derive(clap::Args)]
pub struct Arguments {
    /// Roster with the columns charger_id and valley, or a scenario directory (its chargers.csv and history.csv)
    roster: PathBuf,
    /// Past plug-ins with the columns time, driver_id and charger_id
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// How to choose the quorum sets
    #[arg(long, value_enum, default_value_t = Style::Search)]
    style: Style,
    /// With `--style one-exchange`: the chargers' `fast_margin` [default: 9]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    fast_margin: Option<u32>,
    /// Where to write the quorum sets
    #[arg(long, value_name = "FILE", default_value = "slices.json")]
    output: PathBuf,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Style {
    /// One shared backbone, searched for the earliest finality on past traffic
    Search,
    /// The same search, for chargers with a `fast_margin`
    OneExchange,
    /// One shared backbone: the chargers with the most cross-valley visits
    Backbone,
    /// Sets that differ from charger to charger, with no common backbone
    Diverse,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let is_one_exchange = matches!(arguments.style, Style::OneExchange);
    anyhow::ensure!(is_one_exchange || arguments.fast_margin.is_none(), "--fast-margin needs --style one-exchange");
    let fast_margin = arguments.fast_margin.unwrap_or(DEFAULT_FAST_MARGIN);
    let progress = ProgressBar::new_spinner().with_message("planning quorum sets");
    progress.enable_steady_tick(Duration::from_millis(100));
    let (roster_path, scenario_history) = match arguments.roster.is_dir() {
        true => (arguments.roster.join("chargers.csv"), Some(arguments.roster.join("history.csv"))),
        false => (arguments.roster, None),
    };
    let chargers = load_roster(&roster_path)?;
    let visits = match arguments.history.or(scenario_history.filter(|path| path.exists())) {
        Some(path) => load_traffic(&path, &chargers)?.visits,
        None => Vec::new(),
    };
    let traffic = TrafficHistory::new(&chargers, &visits);
    let quorum_sets = match arguments.style {
        Style::Search => plan_search(&traffic),
        Style::OneExchange => plan_one_exchange(&traffic, fast_margin),
        Style::Backbone => plan_backbone(&traffic),
        Style::Diverse => plan_diverse(&traffic),
    };
    let fast_path = is_one_exchange.then(|| FastPath::new(&quorum_sets, fast_margin));
    let fast_path = fast_path.transpose().context("this roster allows no one-exchange plan")?;
    let prove_tolerance = |domains: &[u32]| {
        compute_tolerance(&quorum_sets, domains).context("cannot prove quorum intersection; no plan was written")
    };
    let charger_domains = Vec::from_iter(0..chargers.len() as u32);
    let (liars, valleys) = (prove_tolerance(&charger_domains)?, prove_tolerance(&traffic.valleys)?);
    let fast_tolerance = fast_path.as_ref().map(|fast_path| {
        let liars = fast_path.derive_tolerance(liars, &charger_domains);
        (fast_path.get_fast_set(), liars, fast_path.derive_tolerance(valleys, &traffic.valleys))
    });
    let charger_ids: Vec<&str> = chargers.iter().map(|charger| charger.id.as_str()).collect();
    write_slices(&arguments.output, &charger_ids, &quorum_sets)?;
    progress.finish_and_clear();

    let validators: BTreeSet<u32> = quorum_sets.iter().flat_map(|set| set.collect_nodes()).collect();
    let valley_count = validators.iter().map(|&node| traffic.valleys[node as usize]).collect::<BTreeSet<_>>().len();
    if arguments.json {
        let report = json!({
            "charger_count": chargers.len(),
            "visit_count": visits.len(),
            "validator_count": validators.len(),
            "validator_valley_count": valley_count,
            "tolerated_liars": liars,
            "tolerated_valleys": valleys,
            "fast_path": fast_tolerance.map(|(fast_set, liars, valleys)| json!({
                "fast_margin": fast_margin,
                "threshold": fast_set.threshold,
                "tolerated_liars": liars,
                "tolerated_valleys": valleys,
            })),
        });
        println!("{report:#}");
    } else {
        println!(
            "Wrote {} for {} chargers, from {} past plug-ins",
            arguments.output.display(),
            chargers.len(),
            visits.len()
        );
        println!("Validators: {} in {valley_count} valleys", validators.len());
        println!("Liars tolerated: {} against splitting, {} against blocking", liars.splitting, liars.blocking);
        println!(
            "Whole valleys tolerated: {} against splitting, {} against blocking",
            valleys.splitting, valleys.blocking
        );
        if let Some((fast_set, liars, valleys)) = fast_tolerance {
            println!(
                "With fast_margin = {fast_margin}, a fast quorum is {} of {}",
                fast_set.threshold,
                fast_set.count_members()
            );
            println!("  Liars tolerated: {} for safety, {} for convergence", liars.safety, liars.convergence);
            println!(
                "  Whole valleys tolerated: {} for safety, {} for convergence",
                valleys.safety, valleys.convergence
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}
