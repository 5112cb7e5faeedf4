//! Choosing the first validators, and replacing them.

use std::fs;
use std::ops::Range;

use cowbridge_fba::PlanId;
use cowbridge_office::AlarmKind;
use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::backup::{BackUp, SetMirror};
use cowbridge_office_service::duties::{DutyReport, RunDuties};
use cowbridge_office_service::health::GetHealth;
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::retirement::ScheduleRetirement;
use cowbridge_office_service::validators::{
    ForceStart, ListValidators, PlanReason, PublishPlan, SetAutomaticPlans, ValleyValidators,
};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{CHARGER_COUNT, Cooperative, copy_directory};
use crate::retirements::list_alarms;

const ALL_CHARGERS: Range<usize> = 0..CHARGER_COUNT;

fn visit_chargers(cooperative: &mut Cooperative, running: Range<usize>) {
    running.for_each(|charger| _ = cooperative.plug_in(1, charger, 0));
    cooperative.visit_office(1);
}

/// Sends the courier to the `running` chargers and the office, with the duties after each round.
fn run_rounds(cooperative: &mut Cooperative, running: Range<usize>) -> Vec<DutyReport> {
    let run_round = |_| {
        visit_chargers(cooperative, running.clone());
        let report = cooperative.call(RunDuties);
        assert_eq!(report.failures, []);
        report
    };
    (0..14).map(run_round).collect()
}

fn list_reasons(reports: &[DutyReport]) -> Vec<PlanReason> {
    reports.iter().flat_map(|report| &report.published_plans).map(|plan| plan.reason).collect()
}

/// Sells at charger 0, and requires that to become final. Returns the reasons for the plans that came meanwhile.
#[track_caller]
fn finalize_sale(cooperative: &mut Cooperative, running: Range<usize>) -> Vec<PlanReason> {
    cooperative.charge_car(0, 0, 1_000);
    let reports = run_rounds(cooperative, running.clone());
    let expected_length = cooperative.chargers[0].get_node().get_replica().get_held_length(ChargerId(0));
    for charger in &cooperative.chargers[running] {
        assert_eq!(charger.get_node().get_replica().get_final_length(ChargerId(0)), expected_length);
    }
    list_reasons(&reports)
}

fn create_cooperative(installed_count: usize) -> Cooperative {
    let mut cooperative = Cooperative::with_installed_chargers(1, installed_count);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative
}

fn get_validators(cooperative: &Cooperative) -> ValleyValidators {
    cooperative.call(ListValidators).remove(0)
}

#[test]
fn sales_become_final_from_the_first_charger_on() {
    let mut cooperative = create_cooperative(1);
    assert!(get_validators(&cooperative).is_awaiting_first_plan);
    assert_eq!(finalize_sale(&mut cooperative, 0..1), [PlanReason::FirstPlan]);
    for count in 2..=CHARGER_COUNT {
        let alarms = Vec::from_iter(list_alarms(&cooperative).into_iter().map(|alarm| alarm.message));
        assert_eq!(alarms, (count <= 4).then_some("The validators of V tolerate no liar").as_slice());
        cooperative.issue_next_charger();
        cooperative.restart_office();
        let expected_reason = matches!(count, 3 | 4).then_some(PlanReason::MoreTolerance);
        assert_eq!(finalize_sale(&mut cooperative, 0..count), expected_reason.as_slice());
    }
    for charger in &cooperative.chargers {
        assert_eq!(
            charger.get_node().find_succession(ChargerId(0)).unwrap().list_plans().len(),
            1,
            "earlier plans are dropped"
        );
    }
}

#[test]
fn first_plan_leaves_out_an_issued_charger_that_never_runs() {
    let mut cooperative = create_cooperative(3);
    cooperative.charge_car(0, 0, 1_000);
    assert_eq!(list_reasons(&run_rounds(&mut cooperative, 0..1)), []);
    cooperative.advance_time(2 * DAY_S);
    assert_eq!(finalize_sale(&mut cooperative, 0..1), [PlanReason::FirstPlan]);
}

#[test]
fn without_automatic_plans_the_treasurer_publishes_the_first_plan() {
    let mut cooperative = create_cooperative(3);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.charge_car(0, 0, 1_000);
    cooperative.advance_time(30 * DAY_S);
    assert_eq!(list_reasons(&run_rounds(&mut cooperative, 0..3)), []);
    assert_eq!(cooperative.call(PublishPlan::default()).changed_valleys, ["V"]);
    assert_eq!(finalize_sale(&mut cooperative, 0..3), []);
}

#[test]
fn founding_set_whose_keys_are_issued_is_annulled_only_by_the_treasurer() {
    let mut cooperative = create_cooperative(CHARGER_COUNT);
    cooperative.charge_car(0, 0, 1_000);
    for _ in 0..2 {
        assert_eq!(list_reasons(&run_rounds(&mut cooperative, 0..2)), [], "the other four may be deciding");
        cooperative.advance_time(30 * DAY_S);
    }
    assert_eq!(cooperative.call(ForceStart).annulled_valleys, ["V"]);
    assert_eq!(finalize_sale(&mut cooperative, 0..2), [PlanReason::FirstPlan]);
}

/// Returns a cooperative whose office has heard of all three running chargers, and has no plan for them yet.
fn create_waiting_pilot() -> Cooperative {
    let mut cooperative = create_cooperative(3);
    cooperative.charge_car(0, 0, 1_000);
    visit_chargers(&mut cooperative, 0..3);
    cooperative
}

/// Requires that the office gives the three chargers no plan, and says why.
#[track_caller]
fn assert_unstarted(cooperative: &mut Cooperative) {
    run_rounds(cooperative, 0..3);
    for charger in &cooperative.chargers {
        let directory = charger.get_node().get_replica().get_directory();
        assert_eq!([0, 1, 2].map(ChargerId).map(|log| directory.get_first_plan(log)), [PlanId::PENDING; 3]);
    }
    let alarms = cooperative.call(GetHealth).alarms;
    assert!(alarms.iter().any(|alarm| alarm.message.contains("C0, C1, C2 wait for a first plan")), "{alarms:?}");
}

#[test]
fn restored_office_waits_for_the_first_plan_that_the_lost_one_has_signed() {
    let mut cooperative = create_waiting_pilot();
    cooperative.back_up_office();
    assert_eq!(list_reasons(&[cooperative.call(RunDuties)]), [PlanReason::FirstPlan]);
    let lost_plan = get_validators(&cooperative).plan.unwrap();
    // Only this phone has the records, and it returns late.
    cooperative.visit_office(0);
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(Resume::default());
    assert_unstarted(&mut cooperative);

    cooperative.plug_in(0, 1, 0);
    finalize_sale(&mut cooperative, 0..3);
    for charger in &cooperative.chargers {
        let directory = charger.get_node().get_replica().get_directory();
        assert_eq!(
            [0, 1, 2].map(ChargerId).map(|log| directory.get_first_plan(log)),
            [PlanId::Published(lost_plan); 3]
        );
    }
    assert_eq!(get_validators(&cooperative).unstarted, [""; 0]);
}

#[test]
fn restored_or_copied_office_starts_the_logs_of_the_lost_one_on_the_word_of_the_treasurer() {
    for is_plain_copy in [false, true] {
        let mut cooperative = create_waiting_pilot();
        if is_plain_copy {
            cooperative.service = None;
            fs::rename(cooperative.get_path("office"), cooperative.get_path("original")).unwrap();
            copy_directory(&cooperative.get_path("original"), &cooperative.get_path("office"));
            cooperative.restart_office();
        } else {
            cooperative.back_up_office();
            cooperative.restore_office("office", &["backup"]);
            cooperative.call(Resume::default());
        }
        assert_unstarted(&mut cooperative);
        assert_eq!(cooperative.call(ForceStart).adopted_chargers, ["C0", "C1", "C2"]);
        finalize_sale(&mut cooperative, 0..3);
    }
}

#[test]
fn log_that_is_retired_unissued_starts_unless_a_lost_office_may_have_issued_it() {
    for is_restored in [false, true] {
        let mut cooperative = create_cooperative(CHARGER_COUNT - 1);
        if is_restored {
            cooperative.back_up_office();
            cooperative.restore_office("office", &["backup"]);
            cooperative.call(Resume::default());
        }
        cooperative.call(ScheduleRetirement { charger: "C5".into(), cause: RetirementCause::Destroyed, grace_days: 0 });
        finalize_sale(&mut cooperative, 0..CHARGER_COUNT - 1);
        let directory = cooperative.chargers[0].get_node().get_replica().get_directory();
        assert_eq!(
            (directory.is_retired(ChargerId(5)), directory.get_first_plan(ChargerId(5)) == PlanId::PENDING),
            (true, is_restored)
        );
        assert_eq!(get_validators(&cooperative).unstarted, is_restored.then_some("C5").as_slice());
    }
}

#[test]
fn office_that_is_restored_from_its_mirror_starts_the_waiting_logs() {
    let mut cooperative = create_waiting_pilot();
    cooperative.call(SetMirror(Some(BackUp { output_directory: cooperative.get_path("mirror"), passphrase: None })));
    cooperative.restore_office("office", &["mirror"]);
    assert_eq!(finalize_sale(&mut cooperative, 0..3), [PlanReason::FirstPlan]);
}

#[test]
fn office_that_is_restored_before_the_first_installation_needs_no_command() {
    for installed_count in [2, CHARGER_COUNT] {
        let mut cooperative = create_cooperative(0);
        cooperative.back_up_office();
        cooperative.restore_office("office", &["backup"]);
        cooperative.call(Resume::default());
        (0..installed_count).for_each(|_| cooperative.issue_next_charger());
        finalize_sale(&mut cooperative, 0..installed_count);
    }
}

#[test]
fn silent_validators_are_replaced_beyond_the_founding_slack() {
    let mut cooperative = create_cooperative(CHARGER_COUNT);
    assert_eq!(finalize_sale(&mut cooperative, ALL_CHARGERS), []);
    assert_eq!(get_validators(&cooperative).planned_slack, 2);
    for running_count in (2..CHARGER_COUNT).rev() {
        for _ in 0..2 {
            assert_eq!(finalize_sale(&mut cooperative, 0..running_count), [], "a short silence changes nothing");
            cooperative.advance_time(4 * DAY_S);
        }
        finalize_sale(&mut cooperative, 0..running_count);
        let row = get_validators(&cooperative);
        assert_eq!((row.needs_new_plan, row.has_reduced_tolerance), (false, running_count < 4), "{row:?}");
    }
}

#[test]
fn validators_change_before_a_retirement_that_they_cannot_spare() {
    let mut cooperative = create_cooperative(CHARGER_COUNT);
    cooperative.buy_credit(0, ChargerId(3), "B", "10.00");
    cooperative.charge_car(0, 3, 1_000);
    finalize_sale(&mut cooperative, ALL_CHARGERS);
    let last_sequence = cooperative.chargers[3].get_node().get_replica().get_held_length(ChargerId(3)) - 1;
    let schedule = |name: &str, cause, grace_days| {
        cooperative.call(ScheduleRetirement { charger: name.into(), cause, grace_days }).dependent_valleys
    };
    assert!(["C5", "C4"].iter().all(|name| schedule(name, RetirementCause::Destroyed, 30).is_empty()));
    assert_eq!(schedule("C3", RetirementCause::LastEntry(last_sequence), 0), ["V"]);
    let first_report = cooperative.call(RunDuties);
    assert!(first_report.retired_chargers.is_empty());
    assert_eq!(list_reasons(&[first_report]), [PlanReason::LostSlack]);
    let reports = run_rounds(&mut cooperative, 0..4);
    assert!(reports.iter().all(|report| report.retired_chargers.is_empty()), "the logs of C4 and C5 need C3");
    let list_delayed = |cooperative: &Cooperative| {
        let alarms = cooperative.call(GetHealth).alarms.into_iter();
        Vec::from_iter(alarms.filter(|alarm| alarm.kind == AlarmKind::RetirementDelayed).map(|alarm| alarm.subject))
    };
    assert_eq!(list_delayed(&cooperative), ["C3"]);
    assert!(run_rounds(&mut cooperative, ALL_CHARGERS).iter().any(|report| report.retired_chargers == ["C3"]));
    assert_eq!(list_delayed(&cooperative), [""; 0]);
    assert_eq!(finalize_sale(&mut cooperative, 0..3), []);
}

#[test]
fn dependency_warning_does_not_advise_running_a_stolen_validator() {
    let mut cooperative = create_cooperative(CHARGER_COUNT);
    finalize_sale(&mut cooperative, ALL_CHARGERS);
    let schedule_retirement = |name: &str, cause| {
        cooperative.call(ScheduleRetirement { charger: name.into(), cause, grace_days: 30 }).format_dependency_warning()
    };
    assert_eq!(["C5", "C4"].map(|name| schedule_retirement(name, RetirementCause::Destroyed)), [None, None]);
    assert!(schedule_retirement("C3", RetirementCause::LastEntry(100)).unwrap().contains("Keep it running"));
    let warning = schedule_retirement("C3", RetirementCause::Stolen).unwrap();
    assert!(warning.contains("stolen") && !warning.contains("Keep it running"), "{warning}");
}

#[test]
fn retired_logs_keep_no_closed_plan_in_use_at_the_chargers() {
    let mut cooperative = create_cooperative(CHARGER_COUNT);
    finalize_sale(&mut cooperative, ALL_CHARGERS);
    for running_count in (3..CHARGER_COUNT).rev() {
        let charger = format!("C{running_count}");
        cooperative.call(ScheduleRetirement { charger, cause: RetirementCause::Destroyed, grace_days: 0 });
        finalize_sale(&mut cooperative, 0..running_count);
    }
    let node = cooperative.chargers[0].get_node();
    assert_eq!(node.find_succession(ChargerId(0)).unwrap().list_plans().len(), 1);
    let plans = Vec::from_iter(node.get_replica().get_directory().get_plans().list_plans("V"));
    assert_eq!((plans.len(), node.collect_members()), (2, [1, 2].map(ChargerId).into()), "{plans:?}");
}

#[test]
fn sets_that_were_written_by_hand_are_replaced_only_on_request() {
    let mut cooperative = create_cooperative(0);
    let config = "[quorum_set]\nthreshold = 2\nvalidators = [\"C0\", \"C1\"]\n";
    fs::write(cooperative.get_path("office/office.toml"), config).unwrap();
    cooperative.restart_office();
    ALL_CHARGERS.for_each(|_| cooperative.issue_next_charger());
    for charger in ALL_CHARGERS {
        cooperative.buy_credit(0, ChargerId::from_index(charger), &format!("B{charger}"), &format!("1{charger}.00"));
        cooperative.charge_car(0, charger, 1_000);
    }
    assert_eq!(finalize_sale(&mut cooperative, ALL_CHARGERS), []);
    cooperative.call(SetAutomaticPlans { is_automatic: true });
    assert_eq!(finalize_sale(&mut cooperative, ALL_CHARGERS), [PlanReason::MoreTolerance]);
}

#[test]
fn good_plan_is_left_alone_and_can_be_published_from_the_seventh_day_on() {
    let mut cooperative = create_cooperative(CHARGER_COUNT);
    for day in 1..=20 {
        assert_eq!(finalize_sale(&mut cooperative, ALL_CHARGERS), [], "day={day}");
        let result = cooperative.try_call(PublishPlan::default());
        assert_eq!(result.is_ok(), day >= 7, "day={day}: {result:?}");
        cooperative.advance_time(DAY_S);
    }
}

#[test]
fn without_automatic_plans_the_treasurer_drops_a_convicted_validator() {
    let mut cooperative = Cooperative::new(1);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.restart_office();
    cooperative.buy_credit(0, ChargerId(4), "A", "100.00");
    for _ in 0..12 {
        cooperative.charge_car(0, 4, 1_000);
        cooperative.advance_time(DAY_S);
    }
    assert!(cooperative.spread_updates().weakened_valleys.is_empty());
    cooperative.fork_log(0, 4);
    assert!(!cooperative.spread_updates().weakened_valleys.is_empty());
    assert_eq!(cooperative.call(PublishPlan::default()).summary.charger_count, CHARGER_COUNT);
    assert!(cooperative.spread_updates().weakened_valleys.is_empty());
    cooperative.spread_updates();
    for row in cooperative.call(ListValidators) {
        assert!(row.plan.is_some() && row.convicted.is_empty() && !row.has_earlier_open_plan, "{row:?}");
    }
}

#[test]
fn manual_plan_is_refused_if_its_validators_cannot_decide() {
    for (cause, expected_text) in [
        (None, "C4 (not installed), C5 (not installed)"),
        (Some(RetirementCause::Stolen), "C4 (stolen), C5 (stolen)"),
        (Some(RetirementCause::Destroyed), "C4 (retiring), C5 (retiring)"),
    ] {
        let installed_count = if cause.is_some() { CHARGER_COUNT } else { 4 };
        let mut cooperative = create_cooperative(installed_count);
        finalize_sale(&mut cooperative, 0..installed_count);
        for (charger, cause) in ["C4", "C5"].into_iter().filter_map(|name| Some((name.into(), cause?))) {
            cooperative.call(ScheduleRetirement { charger, cause, grace_days: 30 });
        }
        let build_request = |validators: [&str; 4]| {
            let path = cooperative.get_path("plan.json");
            let plan = serde_json::json!({ "V": { "threshold": 3, "validators": validators, "innerQuorumSets": [] } });
            fs::write(&path, plan.to_string()).unwrap();
            PublishPlan { slices: Some(path), ..PublishPlan::default() }
        };
        cooperative.assert_refusal(build_request(["C0", "C1", "C4", "C5"]), expected_text);
        cooperative.call(build_request(["C0", "C1", "C2", "C3"]));
        assert_eq!(get_validators(&cooperative).validator_count, 4);
        finalize_sale(&mut cooperative, 0..4);
    }
}

/// Seven validators tolerate two Byzantine nodes, and six tolerate one.
#[test]
fn deliberate_retirement_leaves_no_permanent_alarm() {
    let mut cooperative = Cooperative::with_extra_roster_rows(1, CHARGER_COUNT + 1, "C6,V,46.86,9.3\n");
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    let run_days = |cooperative: &mut Cooperative, charger_count, day_count| {
        for _ in 0..day_count {
            cooperative.advance_time(DAY_S);
            cooperative.charge_car(0, 0, 1_000);
            cooperative.spread_updates_among(0..charger_count);
        }
        cooperative.call(RunDuties);
        let alarms = Vec::from_iter(list_alarms(cooperative).into_iter().map(|alarm| alarm.message));
        (cooperative.call(ListValidators)[0].byzantine_tolerance, alarms)
    };
    assert_eq!(run_days(&mut cooperative, CHARGER_COUNT + 1, 3), (2, vec![]), "control");
    cooperative.call(ScheduleRetirement { charger: "C6".into(), cause: RetirementCause::Destroyed, grace_days: 0 });
    let (byzantine_tolerance, alarms) = run_days(&mut cooperative, CHARGER_COUNT, 6);
    assert_eq!(byzantine_tolerance, 1);
    assert!(alarms.iter().all(|message| message.contains("tolerate")), "alarms={alarms:?}");
    assert!(alarms.is_empty(), "no alarm is active: alarms={alarms:?}");
}

#[test]
fn office_restored_from_the_mirror_publishes_no_plan_that_its_validators_refuse() {
    let mut cooperative = Cooperative::with_installed_chargers(1, CHARGER_COUNT - 1);
    cooperative.issue_charger("C5", "C5");
    let config_path = cooperative.get_path("C5/charger.toml");
    fs::write(&config_path, format!("min_plan_tolerance = 1\n{}", fs::read_to_string(&config_path).unwrap())).unwrap();
    cooperative.install_charger(5);
    cooperative.start_mirror();
    // A statement arrives, and no entry becomes final, so the restored ledger is not behind the books.
    visit_chargers(&mut cooperative, 5..6);
    cooperative.call(RunDuties);
    let path = cooperative.get_path("plan.json");
    fs::write(&path, r#"{"V": {"threshold": 3, "validators": ["C0", "C1", "C5"]}}"#).unwrap();
    for _ in 0..2 {
        let request = PublishPlan { slices: Some(path.clone()), ..PublishPlan::default() };
        cooperative.assert_refusal(request, "C5 (refuses this plan)");
        cooperative.restore_office("office", &["mirror"]);
    }
}

#[test]
fn status_shows_a_retirement_notice_at_once() {
    let cooperative = create_cooperative(CHARGER_COUNT);
    cooperative.call(ScheduleRetirement { charger: "C5".into(), cause: RetirementCause::Destroyed, grace_days: 30 });
    assert_eq!(get_validators(&cooperative).retiring, ["C5"]);
}

/// The first vote that the two owe is only an hour old, so they are not silent yet.
#[test]
fn validators_that_are_down_for_days_raise_an_alarm_before_they_are_silent() {
    let mut cooperative = create_cooperative(CHARGER_COUNT);
    finalize_sale(&mut cooperative, ALL_CHARGERS);
    let list_messages = |cooperative: &_| Vec::from_iter(list_alarms(cooperative).into_iter().map(|it| it.message));
    for (day_count, has_alarm) in [(3, false), (8, true)] {
        cooperative.advance_time(day_count * DAY_S);
        cooperative.charge_car(0, 0, 1_000);
        run_rounds(&mut cooperative, 0..4);
        let message = "2 of the 6 validators of V owe votes, and have not been heard for over 4 days: C4, C5";
        assert_eq!(list_messages(&cooperative), has_alarm.then_some(message).as_slice());
        run_rounds(&mut cooperative, ALL_CHARGERS);
        assert_eq!(list_messages(&cooperative), [""; 0]);
    }
}
