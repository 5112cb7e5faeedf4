//! Judges a run record against each promise. It uses the scenario and the record only, and no production code.

mod agreement;
mod allowances;
mod certified_heads;
mod completeness;
mod convergence;
mod credit;
mod drain;
mod proofs;
mod receipts;
mod tariffs;
mod vouchers;

use std::collections::BTreeSet;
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
const CHECKS: [Check; 16] = [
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
    Check { name: "certified_heads_everywhere", promise: Some(6), evaluate: certified_heads::check_certified_heads,
        statement: "Every surviving honest charger knows the final head of every log." },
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
    /// No check failed or was inconclusive.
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
    /// Chargers differ, but the drain was too short to require their equality. It is no pass.
    Inconclusive,
    /// The record has nothing that this check applies to.
    NotExercised,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub checked_count: u64,
    pub violation_count: u64,
    /// The first few violations.
    pub examples: Vec<String>,
    /// For each charger that differs after a short drain, why its drain was too short.
    pub inconclusive_reasons: BTreeSet<String>,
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

    /// Like [`Self::require`], but with a `short_drain_reason` a false condition is inconclusive.
    fn require_after_drain(
        &mut self,
        short_drain_reason: Option<&str>,
        holds: bool,
        describe_violation: impl FnOnce() -> String,
    ) {
        let new_reason = short_drain_reason.filter(|&reason| !holds && !self.inconclusive_reasons.contains(reason));
        self.inconclusive_reasons.extend(new_reason.map(str::to_owned));
        self.require(holds || short_drain_reason.is_some(), describe_violation);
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
                (_, 0) if findings.inconclusive_reasons.is_empty() => Status::Passed,
                (_, 0) => Status::Inconclusive,
                _ => Status::Failed,
            };
            Verdict { name: check.name, promise: check.promise, statement: check.statement, status, findings }
        })
        .collect();
    Verdicts { passed: checks.iter().all(|verdict| !verdict.status.prevents_pass()), checks }
}

impl Verdicts {
    /// Returns the names of the checks that failed.
    pub fn list_failed_checks(&self) -> Vec<&'static str> {
        self.list_checks(Status::Failed)
    }

    pub fn list_checks(&self, status: Status) -> Vec<&'static str> {
        self.checks.iter().filter(|verdict| verdict.status == status).map(|verdict| verdict.name).collect()
    }
}

impl Status {
    pub fn prevents_pass(self) -> bool {
        matches!(self, Self::Failed | Self::Inconclusive)
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::Passed => "passed",
            Self::Failed => "FAILED",
            Self::Inconclusive => "INCONCLUSIVE",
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
            for line in findings.examples.iter().chain(&findings.inconclusive_reasons).chain(&findings.notes) {
                writeln!(formatter, "{:16}{line}", "")?;
            }
        }
        if self.passed {
            return write!(formatter, "No check failed.");
        }
        let lists = [("Failed", Status::Failed), ("Inconclusive", Status::Inconclusive)].into_iter().filter_map(
            |(label, status)| {
                let names = self.list_checks(status);
                (!names.is_empty()).then(|| format!("{label} checks: {}.", names.join(", ")))
            },
        );
        write!(formatter, "{}", Vec::from_iter(lists).join(" "))
    }
}
