//! A swarm of rare events in combination: plans, closures, retirements, abandonments, transfers, replacement grants, lost data
//! directories, office restores, enrolments, installations, partitions and lying validators. It runs on the in-memory cooperative, where
//! updates move only as a script says. `COWBRIDGE_SWARM_SEEDS` selects the seeds.

mod actions;
mod execution;
mod stalls;

use std::panic::catch_unwind;

use cowbridge_audit::Metrics;
use rayon::prelude::*;

use self::actions::{Script, Theme, draw_script};
use self::execution::{run_script, run_script_with_backups};
use crate::swarm::read_seeds;

/// Shrinking a script costs about one run per action.
const MAX_SHRUNK_COUNT: usize = 4;

fn run_without_panic(script: &Script) -> anyhow::Result<Metrics> {
    catch_unwind(|| run_script(script)).unwrap_or_else(|_| Err(anyhow::anyhow!("panicked")))
}

/// Removes each action without which the script of `seed` still fails, and describes the rest.
fn shrink_failure(seed: u64, theme: Theme) -> String {
    let mut script = draw_script(seed, theme);
    for index in (0..script.actions.len()).rev() {
        let action = script.actions.remove(index);
        if run_without_panic(&script).is_ok() {
            script.actions.insert(index, action);
        }
    }
    let error = run_without_panic(&script).expect_err("a run is deterministic");
    let actions = String::from_iter(script.actions.drain(..).map(|action| format!("\n  {action:?}")));
    format!("shrunk seed={seed}: {error:#}\n  {script:?}{actions}")
}

/// Returns the counts of what took effect.
fn check_seeds(seeds: &[u64], theme: Theme) -> Metrics {
    let results: Vec<_> =
        seeds.par_iter().with_max_len(1).map(|&seed| run_without_panic(&draw_script(seed, theme))).collect();
    let (mut totals, mut failed_seeds) = (Metrics::default(), Vec::new());
    for (&seed, result) in seeds.iter().zip(results) {
        match result {
            Ok(metrics) => totals.merge(&metrics),
            Err(error) => {
                println!("seed={seed}: {error:#}");
                failed_seeds.push(seed);
            }
        }
    }
    println!("{} seeds, {} failed; {:?}", seeds.len(), failed_seeds.len(), totals.counters);
    failed_seeds.par_iter().take(MAX_SHRUNK_COUNT).for_each(|&seed| println!("{}", shrink_failure(seed, theme)));
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
    totals
}

/// Requires that each of `counter_names` has taken effect in the runs.
fn check_swarm(default_seeds: std::ops::Range<u64>, theme: Theme, counter_names: &[&str]) {
    let seeds = Vec::from_iter(read_seeds(default_seeds));
    let totals = check_seeds(&seeds, theme);
    for &name in counter_names {
        let count = totals.counters.get(name).copied().unwrap_or(0);
        assert!(count >= seeds.len() as u64 / 50, "{name} took effect only {count} times");
    }
}

#[test]
fn honest_logs_converge_after_any_combination_of_rare_events() {
    let counter_names =
        ["sales", "forced_closures", "forged_quorums", "replacements", "enrolments", "convictions", "key_changes"];
    check_swarm(0..256, Theme::Operation, &counter_names);
}

#[test]
fn honest_logs_converge_after_rare_events_during_a_rollout() {
    check_swarm(0..96, Theme::Rollout, &["sales", "forced_starts", "convictions"]);
}

/// An open bug, not traced.
#[test]
#[should_panic(expected = "log=4 stalls with own_length=Ok(69)")]
fn last_entries_of_an_honest_log_become_final_during_a_rollout() {
    run_script(&draw_script(95_030, Theme::Rollout)).unwrap();
}

#[test]
fn honest_chargers_continue_after_rare_events_around_abandonments() {
    let counter_names =
        ["abandonments", "abandonment_plans", "reserved_successors", "replacements", "convictions", "moved_chargers"];
    check_swarm(0..96, Theme::Abandonment, &counter_names);
}

#[test]
fn honest_logs_converge_after_rare_events_on_a_pruned_ledger() {
    check_swarm(0..64, Theme::Aging, &["chargers_without_history", "forced_closures", "abandonments", "convictions"]);
}

/// In the two named seeds, the stored statements no longer prove that the source of an applied transfer is final.
#[test]
fn office_that_is_restored_without_its_ballots_completes_its_ledger() {
    for seed in [820_090, 820_176] {
        let script = draw_script(seed, Theme::Abandonment);
        run_script(&script).expect("with its ballots, no duty refuses the ledger");
        assert!(run_script_with_backups(&script, false).unwrap().counters.contains_key("incomplete_ledgers"));
    }
    let has_restore = |script: &Script| script.actions.iter().any(|it| matches!(it, actions::Action::RestoreOffice));
    Vec::from_iter(read_seeds(0..32)).into_par_iter().for_each(|seed| {
        let scripts = [Theme::Operation, Theme::Rollout, Theme::Abandonment].map(|theme| draw_script(seed, theme));
        for script in scripts.into_iter().filter(has_restore) {
            run_script_with_backups(&script, false).unwrap_or_else(|error| panic!("seed={seed}: {error:#}"));
        }
    });
}

/// The set of the new charger's valley has one retired and one convicted member of four.
#[test]
fn enrolment_under_lost_validators_is_refused() {
    assert_eq!(run_script(&draw_script(83_150, Theme::Abandonment)).unwrap().counters["refused_enrolments"], 1);
}

/// Charger 5 is retired before the previous key change has reached it.
#[test]
fn retired_charger_gets_each_key_that_does_not_exclude_it() {
    run_script(&draw_script(91_200, Theme::Operation)).unwrap();
}

#[test]
fn validators_that_lose_their_data_fetch_the_certified_branch_of_a_forked_log() {
    stalls::assert_forked_log_survives_lost_quorum(true);
}
