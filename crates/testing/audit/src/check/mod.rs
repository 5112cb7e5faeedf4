//! Judges a run record against each promise. It uses the scenario and the record only, and no production code.

mod agreement;
mod allowances;
mod completeness;
mod convergence;
mod credit;
mod proofs;
mod receipts;
mod tariffs;
mod vouchers;

use std::fmt;

use cowbridge_scenario::Scenario;
use rayon::prelude::*;
use serde::Serialize;

use crate::record::RunRecord;
use crate::run::Run;

const MAX_EXAMPLES: usize = 5;

struct Check {
    name: &'static str,
    promise: Option<u8>,
    statement: &'static str,
    evaluate: fn(&Run, &mut Findings),
}

#[rustfmt::skip]
const CHECKS: [Check; 15] = [
    Check { name: "receipts_durable", promise: Some(1), evaluate: receipts::check_durability,
        statement: "Every receipt of an honest charger is in the final ledger, unless all copies were lost." },
    Check { name: "no_conflicting_finality", promise: Some(2), evaluate: agreement::check_conflicts,
        statement: "Honest chargers never finalize conflicting entries." },
    Check { name: "conflicts_proven", promise: Some(3), evaluate: proofs::check_conflicts_proven,
        statement: "Conflicting signatures of one charger become a proof." },
    Check { name: "proofs_everywhere", promise: Some(3), evaluate: proofs::check_spread,
        statement: "Every proof reaches every surviving honest charger." },
    Check { name: "spending_within_cap", promise: Some(4), evaluate: credit::check_caps,
        statement: "No driver spends more than the signed cap." },
    Check { name: "gapless_sequences", promise: Some(5), evaluate: agreement::check_sequences,
        statement: "Each log is numbered from 0 without gaps." },
    Check { name: "equal_ledgers", promise: Some(6), evaluate: convergence::check_convergence,
        statement: "An entry that is final at one honest charger becomes final at all." },
    Check { name: "finality_never_reversed", promise: Some(7), evaluate: agreement::check_reversals,
        statement: "An entry that was final anywhere stays final." },
    Check { name: "no_honest_conviction", promise: None, evaluate: proofs::check_innocence,
        statement: "No honest charger is convicted." },
    Check { name: "debits_authorized", promise: None, evaluate: credit::check_authorizations,
        statement: "No honest driver is debited more than the driver requested." },
    Check { name: "credit_conserved", promise: None, evaluate: credit::check_conservation,
        statement: "For each driver, granted = spent + in escrow + in transit + written off." },
    Check { name: "allowances_respected", promise: None, evaluate: allowances::check_limits,
        statement: "No charger advances more than its signed rescue allowance, in all or to one driver." },
    Check { name: "vouchers_single_use", promise: None, evaluate: vouchers::check_redemptions,
        statement: "No voucher is redeemed twice." },
    Check { name: "window_respected", promise: None, evaluate: completeness::check_windows,
        statement: "No contact exceeds its window." },
    Check { name: "record_complete", promise: None, evaluate: completeness::check_completeness,
        statement: "The record covers the scenario and agrees with it." },
];

#[derive(Clone, Debug, Serialize)]
pub struct Verdicts {
    /// No check failed.
    pub passed: bool,
    pub checks: Vec<Verdict>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub name: &'static str,
    /// The number of the promise that this check covers, if it covers one.
    pub promise: Option<u8>,
    pub statement: &'static str,
    pub status: Status,
    #[serde(flatten)]
    pub findings: Findings,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Passed,
    Failed,
    /// The record has nothing that this check applies to.
    NotExercised,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub checked_count: u64,
    pub violation_count: u64,
    /// The first few violations.
    pub examples: Vec<String>,
    /// Facts that do not fail the check.
    pub notes: Vec<String>,
}

impl Findings {
    /// Counts one evaluated condition, and a violation unless `holds`.
    fn require(&mut self, holds: bool, describe_violation: impl FnOnce() -> String) {
        self.checked_count += 1;
        if !holds {
            self.violation_count += 1;
            if self.examples.len() < MAX_EXAMPLES {
                self.examples.push(describe_violation());
            }
        }
    }
}

/// Evaluates every check. All indexes in `record` must be valid in `scenario`, as `RunRecord::load` guarantees.
pub fn check_record(scenario: &Scenario, record: &RunRecord) -> Verdicts {
    check_run(&Run::new(scenario, record))
}

pub(crate) fn check_run(run: &Run) -> Verdicts {
    let checks: Vec<Verdict> = (CHECKS.par_iter())
        .map(|check| {
            let mut findings = Findings::default();
            (check.evaluate)(run, &mut findings);
            let status = match (findings.checked_count, findings.violation_count) {
                (0, _) => Status::NotExercised,
                (_, 0) => Status::Passed,
                _ => Status::Failed,
            };
            Verdict { name: check.name, promise: check.promise, statement: check.statement, status, findings }
        })
        .collect();
    Verdicts { passed: checks.iter().all(|verdict| verdict.status != Status::Failed), checks }
}

impl Verdicts {
    /// Returns the names of the checks that failed.
    pub fn list_failed_checks(&self) -> Vec<&'static str> {
        self.checks.iter().filter(|verdict| verdict.status == Status::Failed).map(|verdict| verdict.name).collect()
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::Passed => "passed",
            Self::Failed => "FAILED",
            Self::NotExercised => "not exercised",
        })
    }
}

impl fmt::Display for Verdicts {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for Verdict { promise, statement, status, findings, .. } in &self.checks {
            let prefix = promise.map_or(String::new(), |number| format!("Promise {number}: "));
            writeln!(formatter, "{status:<14}{prefix}{statement}")?;
            if findings.violation_count > 0 {
                writeln!(
                    formatter,
                    "{:16}{} of {} conditions violated:",
                    "", findings.violation_count, findings.checked_count
                )?;
            }
            for line in findings.examples.iter().chain(&findings.notes) {
                writeln!(formatter, "{:16}{line}", "")?;
            }
        }
        match self.list_failed_checks().as_slice() {
            [] => write!(formatter, "No check failed."),
            names => write!(formatter, "Failed checks: {}.", names.join(", ")),
        }
    }
}
