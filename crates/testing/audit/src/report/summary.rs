//! The start of the page, for readers who do not know the protocol.

use maud::{Markup, html};

use super::Report;
use super::format::{format_count, format_number, format_set_size, format_share};
use crate::check::Status;
use crate::record::RunKind;

#[rustfmt::skip]
const GLOSSARY: [(&str, &str); 9] = [
    ("Final", "Enough chargers have confirmed an entry that it can never change."),
    ("Certified", "A charger knows how far a log is final, although it may not hold the entries."),
    ("p50, p99", "Half of all cases are at or below p50, and 99 in 100 are at or below p99."),
    ("Pair", "One session, as seen from one charger."),
    ("Limit", "The shortest time that the cars' trips allow, if phones could carry unlimited data."),
    ("Exchange", "One round in which the confirming chargers hear from each other. Finality takes one or two."),
    ("Contact, window", "One plug-in, and the most data that a phone can transfer during it."),
    ("Splitting set", "The fewest tampered chargers that could make honest ones disagree."),
    ("Blocking set", "The fewest failed chargers that could stop confirmation. Sales continue even then."),
];

fn format_duration(hours: f64) -> String {
    if hours < 48.0 { format!("{} hours", format_number(hours.ceil())) } else { format!("{:.1} days", hours / 24.0) }
}

pub fn render_introduction(report: &Report) -> Markup {
    html! {
        p #origin {
            @match report.origin {
                Some(origin) => {
                    "Run on " (origin.end_time.strftime("%-d %B %Y at %H:%M UTC")) ". "
                    @match origin.kind {
                        RunKind::Cluster => "This was a test in which each charger ran as a separate program, ",
                        RunKind::Simulation => "This was a simulation of all chargers in one program, ",
                    }
                    "with replayed trips. No real charger, driver or money took part."
                }
                None => "The record does not say when or how this run was made.",
            }
        }
        p {
            "It covers " (report.day_count) " days, " (format_count(report.charger_count as u64)) " chargers, "
            (format_count(report.driver_count as u64)) " drivers and " (format_count(report.contact_count as u64))
            " plug-ins. "
            @match report.charger_count - report.surviving_honest_charger_count {
                0 => "No charger was tampered with or destroyed.",
                faulty_count => { "Chargers tampered with or destroyed on purpose: " (faulty_count) "." }
            }
        }
    }
}

pub fn render_findings(report: &Report) -> Markup {
    let count_checks = |status| report.verdicts.checks.iter().filter(|check| check.status == status).count();
    let hours = &report.time_to_finality.measured_hours;
    let (served, proofs, tolerance) = (&report.served_share, &report.time_to_proof, &report.byzantine_tolerance);
    html! {
        dl #findings {
            dt { "Were the promises kept?" }
            dd {
                @if report.verdicts.passed { "Yes. " } @else if count_checks(Status::Failed) == 0 {
                    b.failed { "Not shown: the drain was too short. Inconclusive checks: " (count_checks(Status::Inconclusive)) ". " }
                } @else {
                    b.failed { "No. Failed checks: " (count_checks(Status::Failed)) ". " }
                }
                (count_checks(Status::Passed)) " of " (report.verdicts.checks.len()) " checks passed, and "
                (count_checks(Status::NotExercised)) " had nothing to check in this run."
            }
            @if hours.count > 0 {
                dt { "How soon is a sale final?" }
                dd {
                    "The driver charges at once. "
                    @if hours.p50.is_finite() {
                        "In half of all cases, another charger had the sale as final within "
                        (format_duration(hours.p50))
                        @if hours.p99.is_finite() { ", and in 99 of 100 within " (format_duration(hours.p99)) } ". "
                    }
                    @if hours.infinite_count > 0 {
                        (format_share(Some(hours.infinite_count as f64 / hours.count as f64)))
                        " of the cases were not final when the run ended."
                    }
                }
            }
            @if served.overall.share.is_some() {
                dt { "Did drivers get their energy?" }
                dd {
                    "They received " (format_share(served.overall.share))
                    " of what they asked for. A charger sells less "
                    "when too little of the driver's credit is placed there."
                }
            }
            @if !proofs.proofs.is_empty() {
                dt { "Was cheating detected?" }
                dd {
                    "Chargers proven to have cheated: " (proofs.proofs.len()) ". "
                    @if proofs.total_hours.max.is_finite() {
                        "Every honest charger knew within " (format_duration(proofs.total_hours.max)) "."
                    } @else {
                        "Not every honest charger knew when the run ended."
                    }
                }
            }
            dt { "How many faults would it take?" }
            dd {
                "Tampered chargers needed to make honest ones disagree: "
                (format_set_size(tolerance.smallest_splitting_set))
                ". Failed chargers needed to stop confirmation: " (format_set_size(tolerance.smallest_blocking_set)) "."
            }
        }
    }
}

pub fn render_glossary() -> Markup {
    html! { dl.glossary { @for (term, meaning) in GLOSSARY { dt { (term) } dd { (meaning) } } } }
}
