//! The self-contained page. `maud` escapes every interpolated value.

use std::collections::BTreeMap;

use cowbridge_scenario::DAY_S;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::Report;
use super::format::{format_count, format_number, format_optional, format_set_size, format_share};
use super::plot::{Plot, Style, render_bar};
use super::summary::{render_findings, render_glossary, render_introduction};
use crate::check::{Status, Verdicts};
use crate::figures::{
    ChargerDelays, Cost, Counter, DailyBytes, Distribution, ServedShare, SessionDelays, TimeToFinality,
};

pub fn render_page(report: &Report) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Cowbridge run report" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                h1 {
                    "Cowbridge run report: "
                    @if report.verdicts.passed { span.passed { "no check failed" } }
                    @else if report.verdicts.list_failed_checks().is_empty() { span.failed { "INCONCLUSIVE" } }
                    @else { span.failed { "FAILED" } }
                }
                (render_introduction(report))
                @for warning in &report.warnings { p.warning { (warning) } }
                (render_findings(report))
                (render_verdicts(&report.verdicts))
                h2 { "Technical figures" }
                (render_glossary())
                .cards {
                    @for (label, value, detail) in report.list_headlines() {
                        div { (label) strong { (value) } small { (detail) } }
                    }
                    div { "Final entries" strong { (format_count(report.final_entry_count)) } }
                }
                (render_finality(&report.time_to_finality))
                (render_low_traffic(report))
                (render_service(&report.served_share))
                (render_faults(report))
                (render_cost(&report.cost, &report.receipt_latency_ms))
            }
        }
    }
}

fn render_verdicts(verdicts: &Verdicts) -> Markup {
    html! {
        h2 { "Promises" }
        table {
            tr { th { "Check" } th { "Cases checked" } th { "Violations" } th { "Verdict" } }
            @for verdict in &verdicts.checks {
                tr {
                    td {
                        @if let Some(number) = verdict.promise { b { "Promise " (number) ". " } }
                        (verdict.statement)
                        @for example in &verdict.findings.examples { small.failed { (example) } }
                        @for reason in &verdict.findings.inconclusive_reasons { small.failed { (reason) } }
                        @for note in &verdict.findings.notes { small { (note) } }
                    }
                    td { (format_count(verdict.findings.checked_count)) }
                    td { (format_count(verdict.findings.violation_count)) }
                    td.status.passed[verdict.status == Status::Passed].failed[verdict.status.prevents_pass()] {
                        (verdict.status)
                    }
                }
            }
        }
    }
}

fn render_finality(finality: &TimeToFinality) -> Markup {
    let curves = [
        ("Measured", &finality.measured_hours),
        ("Limit", &finality.limit_hours),
        ("Floor (delivery only)", &finality.delivery_only_hours),
        ("Bound", &finality.bound_hours),
        ("Six exchanges", &finality.six_exchange_hours),
    ];
    let to_points = |hours: &Distribution| hours.percentiles.iter().copied().zip((0..).map(f64::from)).collect();
    let cumulative = Plot {
        title: "Share of (session, charger) pairs that are final",
        x_label: "hours since the receipt",
        y_label: "percent",
        style: Style::Lines,
        series: curves.iter().map(|&(label, hours)| (label, to_points(hours))).collect(),
    };
    let select_points = |get_hours: fn(&SessionDelays) -> f64| {
        finality.sessions.iter().map(|session| (session.time as f64 / DAY_S as f64, get_hours(session))).collect()
    };
    let by_session = Plot {
        title: "Hours until each sampled session is final",
        x_label: "day of the sale",
        y_label: "hours",
        style: Style::Scatter,
        series: vec![
            ("at the median charger", select_points(|session| session.median_hours)),
            ("at the last", select_points(|session| session.last_hours)),
            ("at the first", select_points(|session| session.first_hours)),
        ],
    };
    html! {
        h2 { "Time to finality" }
        p {
            (finality.session_count) " sampled sessions. The bounds assume unlimited bandwidth on the same trace and "
            "quorum sets. A pair that never becomes final is infinite, and is not plotted."
        }
        .grid {
            (cumulative.render_figure())
            (by_session.render_figure())
            (render_distributions("Hours, over pairs", &curves))
            (render_distributions("Where the hours go", &[
                ("Receipt to the first charger", &finality.to_first_charger_hours),
                ("Receipt to the median charger", &finality.to_median_charger_hours),
                ("Receipt to the last charger", &finality.to_last_charger_hours),
            ]))
            @if let Some(hours) = &finality.applied_hours {
                (render_distributions("Hours, over pairs", &[("Final and applied to the accounts", hours)]))
            }
        }
    }
}

fn render_low_traffic(report: &Report) -> Markup {
    let select_chargers = |get_hours: fn(&ChargerDelays) -> f64| {
        report.time_to_finality.chargers.iter().map(|charger| (charger.visits_per_day, get_hours(charger))).collect()
    };
    let by_visits = Plot {
        title: "Hours until sessions are final at each charger",
        x_label: "visits per day",
        y_label: "hours",
        style: Style::LogarithmicScatter,
        series: vec![
            ("p50", select_chargers(|charger| charger.measured_hours.p50)),
            ("p99", select_chargers(|charger| charger.measured_hours.p99)),
            ("p50 of the limit", select_chargers(|charger| charger.limit_hours.p50)),
        ],
    };
    let select_days = |get_count: fn(&Distribution) -> f64| {
        report.backlog.daily_entry_counts.iter().map(|(&day, counts)| (day as f64, get_count(counts))).collect()
    };
    let backlog = Plot {
        title: "Entries outstanding after a charger's first contact of the day",
        x_label: "day of sales",
        y_label: "entries",
        style: Style::Lines,
        series: vec![
            ("median charger", select_days(|counts| counts.p50)),
            ("worst charger", select_days(|counts| counts.max)),
        ],
    };
    html! {
        h2 { "Rarely visited chargers" }
        .grid {
            (by_visits.render_figure())
            (backlog.render_figure())
            @if !report.urgent_updates.is_empty() {
                table {
                    tr { th { "Charger" } th.text { "Updates" } th { "Count" } th { "At most one visit late" } }
                    @for (charger_id, kinds) in &report.urgent_updates {
                        @for (kind, timeliness) in kinds {
                            tr {
                                td { (charger_id) } td.text { (kind.replace('_', " ")) }
                                td { (timeliness.count) } td { (timeliness.timely_count) }
                            }
                        }
                    }
                }
            }
        }
    }
}

fn render_distributions(title: &str, rows: &[(&str, &Distribution)]) -> Markup {
    let has_infinite = rows.iter().any(|(_, values)| values.infinite_count > 0);
    html! {
        table {
            tr { th { (title) } th { "p50" } th { "p99" } th { "max" } @if has_infinite { th { "never" } } }
            @for (label, values) in rows {
                tr {
                    td { (label) }
                    @for value in [values.p50, values.p99, values.max] { td { (format_number(value)) } }
                    @if has_infinite { td { (format_count(values.infinite_count as u64)) } }
                }
            }
        }
    }
}

fn render_service(served: &ServedShare) -> Markup {
    let rows = [
        ("All", &served.overall),
        ("Familiar", &served.familiar),
        ("Planned", &served.planned),
        ("Planned five days ahead", &served.planned_five_days_ahead),
        ("Unplanned", &served.unplanned),
    ];
    let format_kwh = |energy_wh: u64| format_number(energy_wh as f64 / 1_000.0);
    html! {
        h2 { "Served share" }
        p {
            "Honest drivers at honest chargers. Undelivered: " (format_kwh(served.refused_wh)) " kWh refused, "
            (format_kwh(served.partial_sale_wh)) " kWh in partial sales, "
            (format_kwh(served.failed_contact_wh)) " kWh in failed contacts."
        }
        table {
            tr { th { "Stops" } th { "Count" } th { "Served in full" } th { "Demand, kWh" } th { "Delivered" } th {} }
            @for (label, service) in rows {
                tr {
                    td { (label) }
                    td { (format_count(service.stop_count)) }
                    td { (format_count(service.fully_served_stop_count)) }
                    td { (format_kwh(service.demand_wh)) }
                    td { (format_share(service.share)) }
                    td { (render_bar(service.share.unwrap_or(0.0))) }
                }
            }
        }
    }
}

fn render_faults(report: &Report) -> Markup {
    let tolerance = &report.byzantine_tolerance;
    let can_split = tolerance.faults_can_split.map_or("unknown", |can_split| if can_split { "yes" } else { "no" });
    let tolerance_rows = [
        ("Smallest splitting set", format_set_size(tolerance.smallest_splitting_set)),
        ("Smallest blocking set", format_set_size(tolerance.smallest_blocking_set)),
        ("This scenario's liars can split the network", can_split.to_owned()),
        ("Honest chargers left without an honest quorum", tolerance.blocked_charger_count.to_string()),
    ];
    html! {
        h2 { "Faults and tolerance" }
        .grid {
            (render_pairs("Quorum sets", &tolerance_rows))
            @if !report.faults.is_empty() {
                table {
                    tr { th { "Fault kind" } th { "Scheduled" } th { "Attempts" } }
                    @for fault in &report.faults {
                        tr.failed[fault.attempt_count == Some(0)] {
                            td { (fault.kind) }
                            td { (fault.scheduled_count) }
                            td { (fault.attempt_count.map_or("not recorded".into(), format_count)) }
                        }
                    }
                }
            }
        }
        @if !report.time_to_proof.proofs.is_empty() {
            p { "Hours until every surviving honest charger holds the proof:" }
            table {
                tr {
                    th { "Convicted charger" } th.text { "Faults" } th { "From the fault's start" }
                    th { "From the first conviction" } th { "The same, delivery only" }
                }
                @for proof in &report.time_to_proof.proofs {
                    tr {
                        td { (proof.charger_id) }
                        td.text { (proof.fault_kinds.join(", ")) }
                        @for hours in [proof.total_hours, proof.spread_hours, proof.delivery_only_hours] {
                            td { (format_number(hours)) }
                        }
                    }
                }
            }
        }
    }
}

fn render_cost(cost: &Cost, receipt_latency_ms: &Distribution) -> Markup {
    let select_points = |get_bytes: fn(&DailyBytes) -> f64| {
        cost.daily_bytes.iter().map(|day| (day.day as f64, get_bytes(day) / 1_000.0)).collect()
    };
    let daily_bytes = Plot {
        title: "Mean bytes per contact",
        x_label: "day",
        y_label: "kB",
        style: Style::Lines,
        series: vec![
            ("up, to the charger", select_points(|day| day.bytes_up)),
            ("down, to the phone", select_points(|day| day.bytes_down)),
        ],
    };
    let mut totals = vec![
        ("Link bytes per session".to_owned(), format_optional(cost.link_bytes_per_session)),
        ("Bytes up per session and charger".to_owned(), format_optional(cost.uploaded_bytes_per_session_and_charger)),
    ];
    totals.extend(cost.outcome_counts.iter().map(|(name, &count)| (format!("Outcome: {name}"), format_count(count))));
    html! {
        h2 { "Cost" }
        .grid {
            (daily_bytes.render_figure())
            div {
                (render_distributions("Per contact", &[
                    ("Bytes", &cost.bytes_per_contact),
                    ("Round trips", &cost.round_trips),
                    ("Receipt latency, ms", receipt_latency_ms),
                ]))
                (render_pairs("Whole run", &totals))
            }
        }
        details {
            summary { "Internal counters, for developers" }
            .grid { @for (group, counters) in &cost.counters { (render_counters(group, counters)) } }
        }
    }
}

fn render_counters(group: &str, counters: &BTreeMap<String, Counter>) -> Markup {
    let total: f64 = counters.values().map(|counter| counter.value as f64).sum();
    // Only these groups have counters of one unit that add up to a whole.
    let is_breakdown = matches!(group.split('.').next(), Some("bytes" | "new_bytes" | "refusals"));
    html! {
        table {
            tr { th { (group) } th { "Value" } th { "Per contact" } th { "Per session" } @if is_breakdown { th {} } }
            @for (name, counter) in counters {
                tr {
                    td { (name) }
                    td { (format_count(counter.value)) }
                    td { (format_optional(counter.per_contact)) }
                    td { (format_optional(counter.per_session)) }
                    @if is_breakdown { td { (render_bar(counter.value as f64 / total)) } }
                }
            }
        }
    }
}

fn render_pairs(title: &str, rows: &[(impl AsRef<str>, String)]) -> Markup {
    html! {
        table {
            tr { th colspan="2" { (title) } }
            @for (label, value) in rows { tr { td { (label.as_ref()) } td { (value) } } }
        }
    }
}
