//! Tests of federated voting. `MODEL_CHECK_LARGE=1` selects larger logs and more seeds
//! (`journal/decisions/agreement/model-checking.md`).

mod abandonments;
mod ballot;
mod certificates;
mod closures;
mod echo_rule;
mod first_plans;
mod generators;
mod lanes;
mod lost_validators;
mod model;
mod non_core;
mod one_exchange;
mod random_runs;
mod regions;
mod stricter_owners;
mod two_exchanges;

fn is_large_run() -> bool {
    std::env::var_os("MODEL_CHECK_LARGE").is_some()
}
