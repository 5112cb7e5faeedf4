//! `report.json`, `report.html` and the summary for a terminal.

mod format;
mod html;
mod plot;
mod summary;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use cowbridge_scenario::{DAY_S, Scenario};
use cowbridge_slices::QuorumPlan;
use serde::Serialize;

use crate::check::{Verdicts, check_run};
use crate::error::{AuditError, write_file, write_json};
use crate::figures::{
    self, AllowanceUse, Backlog, ChargerCosts, Cost, Distribution, FaultActivity, NEAREST_VALLEY_COUNT, ServedShare,
    TimeToCertification, TimeToFinality, TimeToProof, Timeliness, Tolerance, UrgentUpdates,
};
use crate::record::{RunOrigin, RunRecord};
use crate::run::Run;
use format::{format_number, format_optional, format_set_size, format_share};

/// The verdicts and figures of one run. `Display` gives the summary for a terminal.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Omitted from `report.json`, so that equal runs give equal figures. `run.json` has it.
    #[serde(skip)]
    pub origin: Option<RunOrigin>,
    pub charger_count: usize,
    pub surviving_honest_charger_count: usize,
    pub driver_count: usize,
    pub contact_count: usize,
    pub day_count: i64,
    pub final_entry_count: u64,
    pub verdicts: Verdicts,
    /// Conditions that make the run weaker evidence than its verdicts suggest, or that can explain a failure.
    pub warnings: Vec<String>,
    pub time_to_finality: TimeToFinality,
    pub time_to_certification: Option<TimeToCertification>,
    pub backlog: Backlog,
    pub urgent_updates: UrgentUpdates,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub release_spread_hours: Option<Distribution>,
    pub served_share: ServedShare,
    /// `None` for a run without rescue allowances.
    pub allowances: Option<AllowanceUse>,
    pub receipt_latency_ms: Distribution,
    #[serde(rename = "liars_tolerated")]
    pub byzantine_tolerance: Tolerance,
    pub time_to_proof: TimeToProof,
    pub faults: Vec<FaultActivity>,
    pub cost: Cost,
    pub charger_costs: Option<ChargerCosts>,
}

/// Reads `slices.json` in `directory`, whose run record is `record`, and writes `report.json` and `report.html` there. A
/// broken promise is no error: it clears `Report::verdicts.passed`.
pub fn write_report(scenario: &Scenario, record: &RunRecord, directory: &Path) -> Result<Report, AuditError> {
    let plan = cowbridge_slices::read_slices(&directory.join("slices.json"), &scenario.chargers)?;
    let report = Report { origin: RunOrigin::load(directory)?, ..Report::new(scenario, record, &plan) };
    write_json(&directory.join("report.json"), &report)?;
    write_file(&directory.join("report.html"), &html::render_page(&report).into_string())?;
    Ok(report)
}

impl Report {
    /// `plan` is validated.
    pub fn new(scenario: &Scenario, record: &RunRecord, plan: &QuorumPlan) -> Self {
        let run = &Run::new(scenario, record);
        let ((verdicts, time_to_finality), (byzantine_tolerance, served_share)) = rayon::join(
            || (check_run(run), figures::measure_finality(run, plan)),
            || (figures::measure_tolerance(run, plan), figures::measure_service(run)),
        );
        let (urgent_updates, (time_to_proof, cost)) = rayon::join(
            || figures::measure_urgent_updates(run, plan),
            || (figures::measure_proofs(run, plan), figures::measure_cost(run)),
        );
        let faults = figures::list_fault_activity(run);
        let warnings = list_warnings(&byzantine_tolerance, &faults, &time_to_finality.limit_hours);
        Self {
            origin: None,
            charger_count: scenario.list_chargers().count(),
            surviving_honest_charger_count: run.survivors.len(),
            driver_count: scenario.driver_ids.len(),
            contact_count: scenario.contacts.len(),
            day_count: scenario.get_end_time() / DAY_S + 1,
            final_entry_count: run.count_final_entries(),
            verdicts,
            warnings,
            time_to_certification: figures::measure_certification(run, &time_to_finality),
            time_to_finality,
            backlog: figures::measure_backlog(run),
            urgent_updates,
            release_spread_hours: figures::measure_release_spread(run),
            served_share,
            allowances: figures::measure_allowances(run),
            receipt_latency_ms: figures::measure_receipt_latency(run),
            byzantine_tolerance,
            time_to_proof,
            faults,
            cost,
            charger_costs: figures::measure_charger_costs(run),
        }
    }

    fn describe_release_spread(&self) -> Option<(&'static str, String, String)> {
        let &Distribution { count, infinite_count, p50, p99, .. } = self.release_spread_hours.as_ref()?;
        Some((
            "Release spread, p50 / p99",
            format!("{} / {} h", format_number(p50), format_number(p99)),
            format!("complete at {} of {count} chargers", count - infinite_count),
        ))
    }

    fn describe_urgent_updates(&self) -> (&'static str, String, String) {
        let mut totals = BTreeMap::<_, Timeliness>::new();
        for (&kind, &timeliness) in self.urgent_updates.values().flatten() {
            *totals.entry(kind).or_default() += timeliness;
        }
        let mut total = Timeliness::default();
        let mut details = vec!["at most one visit late".to_owned()];
        for (kind, timeliness @ Timeliness { count, timely_count }) in totals {
            total += timeliness;
            details.push(format!("{} {timely_count} of {count}", kind.replace('_', " ")));
        }
        let share = (total.count > 0).then(|| total.timely_count as f64 / total.count as f64);
        ("Updates at quiet chargers", format_share(share), details.join("; "))
    }

    /// Returns (label, value, detail) for the figures that lead both the page and the terminal summary.
    fn list_headlines(&self) -> Vec<(&'static str, String, String)> {
        let (finality, served, cost) = (&self.time_to_finality, &self.served_share, &self.cost);
        let (tolerance, backlog) = (&self.byzantine_tolerance, &self.backlog.last_entry_count);
        let format_hours =
            |hours: &Distribution| format!("{} / {} h", format_number(hours.p50), format_number(hours.p99));
        let format_ratios = |p50, p99| format!("{} / {}", format_optional(p50), format_optional(p99));
        let mut headlines = vec![
            (
                "Time to finality, p50 / p99",
                format_hours(&finality.measured_hours),
                format!(
                    "limit {}; ratio {}",
                    format_hours(&finality.limit_hours),
                    format_ratios(finality.p50_ratio_to_limit, finality.p99_ratio_to_limit)
                ),
            ),
            (
                "Bound, p50 / p99",
                format_hours(&finality.bound_hours),
                format!("floor {}", format_hours(&finality.delivery_only_hours)),
            ),
            (
                "Transfers, p50 / p99",
                format_hours(&finality.transfer_hours),
                "until spendable in the same valley".into(),
            ),
            (
                "Served share",
                format_share(served.overall.share),
                format!(
                    "familiar {}, planned {}, unplanned {}",
                    format_share(served.familiar.share),
                    format_share(served.planned.share),
                    format_share(served.unplanned.share)
                ),
            ),
            (
                "Receipt latency, p99",
                format!("{} ms", format_number(self.receipt_latency_ms.p99)),
                format!("p50 {} ms", format_number(self.receipt_latency_ms.p50)),
            ),
            (
                "Splitting / blocking set",
                [tolerance.smallest_splitting_set, tolerance.smallest_blocking_set].map(format_set_size).join(" / "),
                format!(
                    "{} validators; in the worst set of {}, {} tampered with and {} destroyed",
                    tolerance.validator_count,
                    tolerance.backbone_size,
                    tolerance.tampered_backbone_count,
                    tolerance.destroyed_backbone_count
                ),
            ),
            (
                "Time to proof, slowest",
                format!("{} h", format_number(self.time_to_proof.total_hours.max)),
                format!("chargers convicted: {}", self.time_to_proof.proofs.len()),
            ),
            (
                "Backlog, p50 / max",
                format_ratios(Some(backlog.p50), Some(backlog.max)),
                "entries outstanding per charger at the end of sales".into(),
            ),
            self.describe_urgent_updates(),
            (
                "Bytes per session",
                format!("{} until final", format_ledger_bytes(cost, "operations")),
                format!(
                    "{} of records until applied; {} of authorizations at validators",
                    format_ledger_bytes(cost, "records"),
                    format_ledger_bytes(cost, "authorizations")
                ),
            ),
            (
                "Bytes per contact, up / down",
                format_ratios(cost.mean_bytes_up, cost.mean_bytes_down),
                format!("{} of the windows", format_share(cost.window_utilization)),
            ),
        ];
        if let Some(certification) = &self.time_to_certification {
            let ratios = format_ratios(certification.p50_ratio_to_limit, certification.p99_ratio_to_limit);
            let mut detail = format!("ratio {ratios}");
            if certification.head_age_hours.count > 0 {
                detail +=
                    &format!("; age of the heads at quiet chargers {}", format_hours(&certification.head_age_hours));
            }
            headlines.insert(1, ("Certification, p50 / p99", format_hours(&certification.measured_hours), detail));
        }
        headlines.extend(finality.roads.iter().map(|it| {
            let detail = format!("of {}; smaller side {}", it.road, format_hours(&it.smaller_side_hours));
            ("Larger side, p50 / p99", format_hours(&it.larger_side_hours), detail)
        }));
        for by_distance in finality.by_distance.iter() {
            let nearest_text = format!("the nearest {NEAREST_VALLEY_COUNT} valleys");
            for (label, text, group) in [
                ("Near valleys, p50 / p99", &*nearest_text, &by_distance.nearest),
                ("Other valleys, p50 / p99", "the rest", &by_distance.others),
            ] {
                let ratios = format_ratios(group.p50_ratio_to_limit, group.p99_ratio_to_limit);
                let [limit, certified] = [&group.limit_hours, &group.certified_hours].map(format_hours);
                let detail = format!("{text}; limit {limit}; ratio {ratios}; certification {certified}");
                headlines.push((label, format_hours(&group.measured_hours), detail));
            }
        }
        headlines.extend(self.describe_release_spread());
        headlines.extend(self.charger_costs.iter().flat_map(describe_charger_costs));
        headlines
    }
}

fn describe_charger_costs(costs: &ChargerCosts) -> Vec<(&'static str, String, String)> {
    let shares = [costs.applied_share, costs.followed_share, costs.certified_share].map(Some).map(format_share);
    let mut headlines =
        vec![("Valley states", shares.join(" / "), "applied / followed / certified, at the end".into())];
    for (label, values, unit) in
        [("Charger memory, p50 / max", &costs.peak_memory_mb, "MB"), ("Charger CPU time, p50 / max", &costs.cpu_s, "s")]
    {
        let value = format!("{} / {} {unit}", format_number(values.p50), format_number(values.max));
        headlines.extend((values.count > 0).then(|| (label, value, format!("over {} honest chargers", values.count))));
    }
    headlines
}

fn format_ledger_bytes(cost: &Cost, part: &str) -> String {
    format_optional(cost.find_ledger_bytes_per_session(part))
}

fn list_warnings(tolerance: &Tolerance, faults: &[FaultActivity], limit_hours: &Distribution) -> Vec<String> {
    let mut warnings = Vec::new();
    match tolerance.faults_can_split {
        Some(false) => {}
        Some(true) => warnings.push(format!(
            "The quorum sets do not tolerate this scenario's {} liars in one set: honest chargers may finalize \
             conflicting entries.",
            tolerance.tampered_backbone_count
        )),
        None => {
            warnings.push("The solver could not decide whether this scenario's liars can split the network.".into())
        }
    }
    if tolerance.blocked_charger_count > 0 {
        warnings.push(format!(
            "The quorum sets do not tolerate this scenario's faults: {} honest chargers have no quorum without \
             tampered or destroyed chargers, so their finality is not guaranteed.",
            tolerance.blocked_charger_count
        ));
    }
    let idle_kinds: Vec<&str> =
        faults.iter().filter(|fault| fault.attempt_count == Some(0)).map(|fault| fault.kind).collect();
    if !idle_kinds.is_empty() {
        warnings.push(format!("Fault kinds that were scheduled but never attempted: {}.", idle_kinds.join(", ")));
    }
    if limit_hours.infinite_count > 0 {
        warnings.push(format!(
            "{} of {} sampled pairs cannot become final in this trace, even with unlimited bandwidth.",
            limit_hours.infinite_count, limit_hours.count
        ));
    }
    warnings
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (label, value, detail) in self.list_headlines() {
            writeln!(formatter, "{label:<30}{value} ({detail})")?;
        }
        for warning in &self.warnings {
            writeln!(formatter, "Warning: {warning}")?;
        }
        write!(formatter, "\n{}", self.verdicts)
    }
}
