//! The expected figures are computed by hand from the fixture.

use std::fs;

use cowbridge_audit::{Finality, Progress, Report, RunRecord, Update, UpdateKind, write_report};
use cowbridge_fba::QuorumSet;
use cowbridge_ids::ChargerId;

use crate::fixture::*;

fn build_report() -> Report {
    let (scenario, record) = build_run();
    Report::new(&scenario, &record, &build_quorum_sets())
}

#[test]
fn counts_a_pair_that_never_becomes_final_as_infinite() {
    let finality = build_report().time_to_finality;
    // Delays: 20, 22, 24 and 21, 23, 30 hours, and three pairs for the destroyed charger's session.
    let hours = &finality.measured_hours;
    assert_eq!((hours.count, hours.infinite_count, hours.p50, hours.p99), (9, 3, 24.0, f64::INFINITY));
    assert_eq!(finality.limit_hours.count, 9);
    assert_eq!(finality.p50_ratio_to_limit, Some(24.0 / finality.limit_hours.p50));
    assert_eq!(finality.p99_ratio_to_limit, None);
    assert_eq!((finality.to_first_charger_hours.p50, finality.to_last_charger_hours.p50), (21.0, 30.0));
}

#[test]
fn reports_finality_per_charger_and_application_separately() {
    let (scenario, mut record) = build_run();
    record.applied = record.finality.iter().map(|&row| Finality { time: row.time + HOUR_S, ..row }).collect();
    let finality = Report::new(&scenario, &record, &build_quorum_sets()).time_to_finality;
    assert_eq!(finality.applied_hours.unwrap().p50, 25.0);
    let chargers = finality.chargers.iter().map(|charger| (charger.visits_per_day, charger.measured_hours.p50));
    assert_eq!(Vec::from_iter(chargers), [(1.0, 21.0), (1.0, 23.0), (1.0, 30.0)]);
}

#[test]
fn counts_outstanding_entries_only_during_sales() {
    let (directory, (scenario, mut record)) = (tempfile::tempdir().unwrap(), build_run());
    // Receipts show 2 honest entries at hour 0, 3 at hour 1 and 4 at hour 4. Sales end at hour 5.
    record.progress = Vec::from([(1, 0), (5, 3), (40, 4)].map(|(hour, final_entry_count)| Progress {
        time: hour * HOUR_S,
        observer: ChargerId(1),
        held_entry_count: 4,
        final_entry_count,
    }));
    record.write(directory.path(), &scenario).unwrap();
    let record = RunRecord::load(directory.path(), &scenario).unwrap();
    let backlog = Report::new(&scenario, &record, &build_quorum_sets()).backlog;
    assert_eq!((backlog.last_entry_count.max, backlog.weekly_entry_counts["C1"][&1]), (1.0, 2));
}

#[test]
fn counts_updates_that_arrive_at_most_one_visit_late() {
    let (directory, (mut scenario, mut record)) = (tempfile::tempdir().unwrap(), build_run());
    scenario.faults.clear();
    record.convictions.clear();
    for contact in &mut scenario.contacts {
        (contact.time, contact.requested_wh) = (24 * contact.time, 1);
    }
    // The phone at C0 on day 6 reaches C2 on day 8. The next visits there are on days 11 and 14.
    record.updates = Vec::from([(1, 0, 6), (2, 0, 6), (1, 2, 11), (2, 2, 14)].map(|(number, observer, day)| Update {
        time: day * 24 * HOUR_S,
        observer: ChargerId(observer),
        kind: UpdateKind::Revocation,
        peer: None,
        number,
    }));
    record.write(directory.path(), &scenario).unwrap();
    let record = RunRecord::load(directory.path(), &scenario).unwrap();
    let report = Report::new(&scenario, &record, &build_quorum_sets());
    let timeliness = report.urgent_updates["C2"]["revocations"];
    assert_eq!((timeliness.count, timeliness.timely_count), (2, 1));
    assert!(report.to_string().contains("revocations 3 of 6"), "{report}");
}

#[test]
fn splits_the_served_share_by_kind_of_stop() {
    let served = build_report().served_share;
    let shares = [served.overall, served.familiar, served.planned, served.unplanned].map(|service| service.share);
    assert_eq!(shares, [0.5, 1.0, 0.5, 0.2].map(Some));
    assert_eq!((served.refused_wh, served.partial_sale_wh, served.failed_contact_wh), (4_000, 1_000, 0));
}

#[test]
fn measures_proofs_from_the_fault_and_from_the_first_conviction() {
    let proof = &build_report().time_to_proof.proofs[0];
    // The phone at C0 at hour 6 reaches C2 at hour 8 and C1 at hour 10.
    assert_eq!((proof.total_hours, proof.spread_hours, proof.delivery_only_hours), (9.0, 4.0, 4.0));
}

#[test]
fn averages_totals_but_not_maxima() {
    let counters = build_report().cost.counters;
    assert_eq!(counters["bytes.up"]["ranges"].per_contact, Some(200.0));
    assert_eq!(counters["memory"]["peak_bytes"].per_contact, None);
}

#[test]
fn warns_of_a_scheduled_fault_kind_without_attempts() {
    let summary = build_report().to_string();
    assert!(summary.contains("never attempted: destroy."), "{summary}");
}

#[test]
fn warns_when_the_faults_block_a_quorum() {
    let (scenario, record) = build_run();
    assert_eq!(build_report().byzantine_tolerance.blocked_charger_count, 0);
    let report = Report::new(&scenario, &record, &vec![QuorumSet::new_flat(4, ChargerId::range(0..5)); 5].into());
    assert_eq!(report.byzantine_tolerance.blocked_charger_count, 3);
    assert!(report.to_string().contains("3 honest chargers have no quorum"), "{report}");
}

#[test]
fn warns_when_byzantine_nodes_can_split_the_network() {
    let tolerance = build_report().byzantine_tolerance;
    assert_eq!((tolerance.smallest_splitting_set.size, tolerance.smallest_blocking_set.size), (Some(2), Some(2)));
    assert_eq!((tolerance.tampered_backbone_count, tolerance.faults_can_split), (1, Some(false)));
    let (scenario, record) = build_run();
    let report = Report::new(
        &scenario,
        &record,
        &vec![QuorumSet::new_flat(2, [ChargerId(0), ChargerId(1), TAMPERED]); 5].into(),
    );
    assert!(report.to_string().contains("may finalize conflicting entries"), "{report}");
}

#[test]
fn record_keeps_its_voting_rules() {
    let (directory, (scenario, mut record)) = (tempfile::tempdir().unwrap(), build_run());
    assert_eq!(build_report().byzantine_tolerance.fast_threshold, None);
    record.voting_rules = cowbridge_slices::VotingRules::OnSight;
    record.write(directory.path(), &scenario).unwrap();
    let loaded = cowbridge_audit::RunRecord::load(directory.path(), &scenario).unwrap();
    assert_eq!(Report::new(&scenario, &loaded, &build_quorum_sets()).byzantine_tolerance.fast_threshold, Some(4));
}

#[test]
fn writes_both_files_and_keeps_identifiers_as_text() {
    let (directory, (mut scenario, record)) = (tempfile::tempdir().unwrap(), build_run());
    scenario.chargers[TAMPERED].id = "<script>".into();
    cowbridge_slices::write_slices(&directory.path().join("slices.json"), &scenario.chargers, &build_quorum_sets())
        .unwrap();
    record.write(directory.path(), &scenario).unwrap();
    assert!(write_report(&scenario, &record, directory.path()).unwrap().verdicts.passed);

    let read_file = |name| fs::read_to_string(directory.path().join(name)).unwrap();
    let json: serde_json::Value = serde_json::from_str(&read_file("report.json")).unwrap();
    assert_eq!(json["time_to_finality"]["measured_hours"]["p50"], 24.0);
    assert!(json["time_to_finality"]["measured_hours"]["p99"].is_null());
    let page = read_file("report.html");
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script") && !page.contains("NaN"));
}

#[test]
fn reports_on_an_empty_record() {
    let report = Report::new(&build_run().0, &Default::default(), &build_quorum_sets());
    assert!(!report.verdicts.passed && report.to_string().contains("n/a / n/a h"), "{report}");
}

#[test]
fn starts_the_page_with_the_date_the_kind_of_run_and_plain_sentences() {
    let (directory, (scenario, record)) = (tempfile::tempdir().unwrap(), build_run());
    cowbridge_slices::write_slices(&directory.path().join("slices.json"), &scenario.chargers, &build_quorum_sets())
        .unwrap();
    record.write(directory.path(), &scenario).unwrap();
    fs::write(directory.path().join("run.json"), r#"{"kind": "simulation", "end_time": "2027-01-08T17:05:00Z"}"#)
        .unwrap();
    write_report(&scenario, &record, directory.path()).unwrap();

    let page = fs::read_to_string(directory.path().join("report.html")).unwrap();
    let (summary, _) = page.split_once("Technical figures").unwrap();
    for expected in ["Run on 8 January 2027", "a simulation", "final within 24 hours", "received 50.0%"] {
        assert!(summary.contains(expected), "{expected:?} is not in {summary}");
    }
    assert!(!summary.contains("p99"));
}

#[test]
fn reports_the_pairs_on_each_side_of_a_road_for_the_sessions_during_its_closure() {
    let (mut scenario, record) = build_run();
    scenario.chargers[1].valley = "upper".into();
    let season = Some(cowbridge_scenario::Season { closing_time: 0, opening_time: 2 * HOUR_S, is_yearly: false });
    let valleys = ["upper".into()].into();
    scenario.roads = vec![cowbridge_scenario::Road { name: "pass".into(), valleys, season, min_tolerance: None }];
    let road = Report::new(&scenario, &record, &build_quorum_sets()).time_to_finality.roads.remove(0);
    // The session at C0 reaches C0 and C2, and the one at C1 reaches C1. That of hour 4 follows the opening.
    assert_eq!((road.larger_side_hours.count, road.larger_side_hours.max), (2, 24.0));
    assert_eq!((road.smaller_side_hours.count, road.smaller_side_hours.max), (1, 23.0));
}

#[test]
fn reports_the_costs_of_all_chargers_but_the_first() {
    let costs = build_report().charger_costs.unwrap();
    assert_eq!([costs.applied_share, costs.followed_share, costs.certified_share], [0.25, 0.125, 0.625]);
    assert_eq!((costs.peak_memory_mb.p50, costs.peak_memory_mb.max), (40.0, 60.0));
    assert_eq!((costs.cpu_s.count, costs.cpu_s.max), (1, 14.0));
}

#[test]
fn splits_the_time_to_finality_by_distance_once_there_are_distant_valleys() {
    let (mut scenario, record) = build_run();
    assert!(build_report().time_to_finality.by_distance.is_none());
    // Forty valleys lie between the first charger and the others. Their chargers are destroyed, so they observe nothing.
    let template = scenario.chargers[0].clone();
    for index in scenario.chargers.len() as u32..45 {
        scenario.chargers.push(cowbridge_scenario::Charger { id: format!("C{index}"), ..template.clone() });
        let kind = cowbridge_scenario::FaultKind::Destroy;
        scenario.faults.push(cowbridge_scenario::Fault { time: 0, until: None, target: index, kind });
    }
    for (index, charger) in scenario.chargers.iter_mut().enumerate() {
        let longitude = [0.0, 2.0, 2.0, 2.0, 2.0].get(index).copied().unwrap_or(1.0);
        (charger.valley, charger.latitude, charger.longitude) = (format!("V{index}"), Some(46.0), Some(longitude));
    }
    let plan = vec![QuorumSet::new_flat(3, ChargerId::range(0..4)); 45].into();
    let report = Report::new(&scenario, &record, &plan);
    let groups = report.time_to_finality.by_distance.as_ref().unwrap();
    let is_at_first = |index: &usize| scenario.contacts[*index].charger == ChargerId(0);
    let sessions =
        scenario.select_sampled_contacts().into_iter().filter(|&it| record.plug_ins[it].get_receipt().is_some());
    let distant_count: usize = sessions.map(|index| if is_at_first(&index) { 2 } else { 1 }).sum();
    assert_eq!((groups.others.measured_hours.count, groups.others.limit_hours.count), (distant_count, distant_count));
    assert_eq!(groups.nearest.measured_hours.count, 9 - distant_count);
    assert!(report.to_string().contains("the nearest 40 valleys; limit "), "{report}");
}
