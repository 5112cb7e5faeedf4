//! `cowbridge slices check`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use cowbridge_slices::{
    Analysis, SmallestSet, analyze_quorum_sets, find_change_splitting_set, read_slices_for_analysis,
};
use indicatif::ProgressBar;
use serde_json::{Value, json};

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 unless quorum intersection, and the safety of a given change, are proven.")]
pub struct Arguments {
    /// Quorum sets in the form of slices.json
    file: PathBuf,
    /// The quorum sets now in use: also check that changing from them to FILE, one charger at a time, is safe
    #[arg(long, value_name = "OLD_FILE")]
    from: Option<PathBuf>,
    /// Also require what `fast_margin` needs: one backbone that every charger follows
    #[arg(long)]
    one_exchange: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

struct Report {
    names: Vec<String>,
    analysis: Analysis,
    change_splitting_set: Option<SmallestSet>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let progress = ProgressBar::new_spinner().with_message("analysing quorum sets");
    progress.enable_steady_tick(Duration::from_millis(100));
    let paths: Vec<&Path> = [arguments.file.as_path()].into_iter().chain(arguments.from.as_deref()).collect();
    let (names, configurations) = read_slices_for_analysis(&paths)?;
    if arguments.one_exchange {
        cowbridge_fba::check_one_exchange(&configurations[0])?;
    }
    let report = Report {
        names,
        analysis: analyze_quorum_sets(&configurations[0]),
        change_splitting_set: configurations.get(1).map(|old| find_change_splitting_set(old, &configurations[0])),
    };
    progress.finish_and_clear();

    if arguments.json {
        println!("{:#}", report.build_json());
    } else {
        report.print_text();
    }
    let is_safe = report.analysis.has_quorum_intersection == Some(true)
        && report.change_splitting_set.is_none_or(|set| set.is_nonempty() == Some(true));
    Ok(if is_safe { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Report {
    /// Returns each set with its JSON key and its label.
    fn list_sets(&self) -> impl Iterator<Item = (&'static str, &'static str, &SmallestSet)> {
        let change = self
            .change_splitting_set
            .iter()
            .map(|set| ("min_change_splitting_set", "splitting set during the change", set));
        [
            ("min_splitting_set", "splitting set of the core", &self.analysis.splitting_set),
            ("min_any_splitting_set", "splitting set of any two chargers", &self.analysis.splitting_set_of_any_nodes),
            ("min_blocking_set", "blocking set", &self.analysis.blocking_set),
        ]
        .into_iter()
        .chain(change)
    }

    fn get_names(&self, nodes: &[u32]) -> Vec<&str> {
        nodes.iter().map(|&node| self.names[node as usize].as_str()).collect()
    }

    fn build_json(&self) -> Value {
        let format_verdict = |verdict: Option<bool>| verdict.map_or(json!("unknown"), Value::Bool);
        let mut report = json!({
            "node_count": self.names.len(),
            "core_node_count": self.analysis.core.len(),
            "nodes_without_quorum": self.get_names(&self.analysis.nodes_without_quorum),
            "has_quorum_intersection": format_verdict(self.analysis.has_quorum_intersection),
        });
        for (key, _, set) in self.list_sets() {
            let is_exact = !matches!(set, SmallestSet::Bounded { .. });
            report[key] = json!(set.get_example().map(|nodes| self.get_names(nodes)));
            report[format!("{key}_size")] = if is_exact { json!(set.get_min_size()) } else { json!("unknown") };
            report[format!("{key}_bounds")] = json!([set.get_min_size(), set.get_example().map(<[u32]>::len)]);
        }
        if let Some(set) = &self.change_splitting_set {
            report["is_change_safe"] = format_verdict(set.is_nonempty());
        }
        report
    }

    fn print_text(&self) {
        let format_verdict =
            |verdict: Option<bool>| verdict.map_or("unknown", |is_true| if is_true { "yes" } else { "no" });
        let (core_count, stalled_count) = (self.analysis.core.len(), self.analysis.nodes_without_quorum.len());
        println!("Chargers: {} ({core_count} in the core, {stalled_count} without a quorum)", self.names.len());
        println!("Quorum intersection: {}", format_verdict(self.analysis.has_quorum_intersection));
        for (_, label, set) in self.list_sets() {
            let size = match set {
                SmallestSet::Impossible => "none exists".to_owned(),
                SmallestSet::Exact(nodes) => nodes.len().to_string(),
                SmallestSet::Bounded { min_size, example: Some(nodes) } => {
                    format!("unknown, {min_size} to {}", nodes.len())
                }
                SmallestSet::Bounded { min_size, example: None } => format!("unknown, at least {min_size}"),
            };
            let example = set.get_example().filter(|nodes| !nodes.is_empty());
            let names = example.map(|nodes| format!(" {:?}", self.get_names(nodes))).unwrap_or_default();
            println!("Smallest {label}: {size}{names}");
        }
        if let Some(set) = &self.change_splitting_set {
            println!("Change is safe: {}", format_verdict(set.is_nonempty()));
        }
    }
}
