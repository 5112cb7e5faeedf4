//! The validators that a log still needs, in retirements, key changes, first plans, the slack and alarms.

use std::ops::Range;
use std::sync::LazyLock;

use cowbridge_fba::{PlanConsent, QuorumSet};
use cowbridge_harness::{Cooperative, Founding};
use cowbridge_office::{
    AlarmMonitor, ChargerLifecycle, DutyKind, Installation, LedgerKeyChanger, LedgerKeyStatus, LogStarter,
    PlanPublisher, Replacements, ValidatorPlanner, ValidatorSets, ValleyValidators, list_duties,
};
use cowbridge_protocol::{ChargerId, ChargerReport, DriverId, LedgerFormat, Operation, SoftwareVersion, TransferOrder};
use cowbridge_storage::MemoryDisk;

use crate::automatic_plans::{DAY_S, create_cooperative, plan_validators};
use crate::liveness::{create_small_set, open_office, restart_office};

/// Each day sells at the first of `reachable`, lets them gossip, and runs the office's duties except planning.
pub fn run_days(cooperative: &mut Cooperative, day_count: usize, reachable: &[u32]) {
    let chargers = Vec::from_iter(reachable.iter().copied().map(ChargerId));
    for _ in 0..day_count {
        cooperative.time += DAY_S;
        cooperative.buy_energy(DriverId(0), chargers[0], 100).unwrap();
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&chargers);
        cooperative.send_courier_to_office();
        for duty in list_duties(false) {
            if let DutyKind::Ledger(duty) = duty.kind {
                cooperative.office.run_duty(duty, cooperative.time).unwrap();
            }
        }
    }
}

pub fn publish_plan(cooperative: &mut Cooperative, valley: &str, threshold: u32, validators: &[u32]) {
    let set = QuorumSet::new_flat(threshold, validators.iter().copied().map(ChargerId));
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&[(valley, &set)].into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
}

fn set_retiring_chargers(cooperative: &mut Cooperative, chargers: Range<u32>) {
    Replacements::new(&mut cooperative.office).set_retiring_chargers(ChargerId::range(chargers).collect());
}

pub fn retire_charger(cooperative: &mut Cooperative, charger: u32) {
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(charger), cooperative.time).unwrap();
}

fn is_needed(cooperative: &mut Cooperative, charger: u32) -> bool {
    !ValidatorPlanner::new(&mut cooperative.office).list_dependent_valleys(ChargerId(charger)).is_empty()
}

fn get_validators(cooperative: &Cooperative) -> ValleyValidators {
    ValidatorSets::new(&cooperative.office).list_validators().remove(0)
}

fn list_excluded_chargers(cooperative: &Cooperative) -> Vec<String> {
    LedgerKeyStatus::read(&cooperative.office).map(|status| status.excluded_chargers).unwrap_or_default()
}

#[test]
fn retirement_waits_for_the_log_of_a_charger_behind_a_closed_road() {
    let (mut cooperative, data) = create_small_set();
    run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
    run_days(&mut cooperative, 9, &[0, 1, 2, 4, 5, 6]);
    plan_validators(&mut cooperative);
    publish_plan(&mut cooperative, "valley", 3, &[0, 4, 5, 6]);
    set_retiring_chargers(&mut cooperative, 2..3);
    run_days(&mut cooperative, 12, &[0, 1, 2, 4, 5, 6]);
    assert!(is_needed(&mut cooperative, 2));
    assert_eq!(get_validators(&cooperative).remaining_slack, Some(0));
    restart_office(&mut cooperative, &data);
    assert!(is_needed(&mut cooperative, 2), "a restart changes nothing");
    run_days(&mut cooperative, 2, &[0, 1, 2, 3, 4, 5, 6]);
    assert!(!is_needed(&mut cooperative, 2));
    assert_eq!(get_validators(&cooperative).remaining_slack, Some(1));
}

/// The plan drops charger 3 before it is silent.
#[test]
fn retirement_waits_until_the_log_of_a_destroyed_charger_is_sealed() {
    let (mut cooperative, _) = create_small_set();
    let running = [0, 1, 2, 4, 5, 6];
    run_days(&mut cooperative, 1, &[3, 0, 1, 2]);
    set_retiring_chargers(&mut cooperative, 2..4);
    publish_plan(&mut cooperative, "valley", 3, &[0, 4, 5, 6]);
    run_days(&mut cooperative, 9, &running);
    let planner = ValidatorPlanner::new(&mut cooperative.office);
    assert_eq!([2, 3].map(|charger| planner.must_delay_retirement(ChargerId(charger))), [true, false]);
    assert!(is_needed(&mut cooperative, 3), "the notice of a silent validator warns too");
    retire_charger(&mut cooperative, 3);
    assert!(is_needed(&mut cooperative, 2));
    run_days(&mut cooperative, 4, &running);
    assert!(!is_needed(&mut cooperative, 2));
    assert_eq!(Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap(), []);
}

/// In this cooperative, as in one of release 0.2.0, every log of the roster begins under the founding set.
#[test]
fn retirement_waits_for_an_unissued_log_under_the_founding_set() {
    let (mut cooperative, _) = create_small_set();
    ValidatorPlanner::new(&mut cooperative.office)
        .set_installation(Installation { unissued_chargers: [ChargerId(6)].into(), has_planned_sets: true });
    publish_plan(&mut cooperative, "valley", 3, &[0, 1, 4, 5]);
    set_retiring_chargers(&mut cooperative, 2..4);
    run_days(&mut cooperative, 3, &[0, 1, 2, 3, 4, 5]);
    assert!(is_needed(&mut cooperative, 3));
}

#[test]
fn last_chargers_of_a_cooperative_can_be_retired() {
    let mut cooperative = Cooperative::default();
    run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
    set_retiring_chargers(&mut cooperative, 0..4);
    assert!(!is_needed(&mut cooperative, 3));
}

#[test]
fn key_change_spares_a_retired_validator_while_a_log_needs_it() {
    for has_theft in [false, true] {
        let (mut cooperative, _) = create_small_set();
        run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
        publish_plan(&mut cooperative, "valley", 3, &[0, 1, 4, 5]);
        retire_charger(&mut cooperative, 3);
        if has_theft {
            LedgerKeyChanger::new(&mut cooperative.office).report_theft(ChargerId(6), cooperative.time).unwrap();
        }
        // Charger 2 is cut off with its log, and charger 1 is destroyed afterwards.
        run_days(&mut cooperative, 10, &[0, 1, 3, 4, 5]);
        assert_eq!(list_excluded_chargers(&cooperative), has_theft.then_some("charger-6").as_slice());
        run_days(&mut cooperative, 3, &[2, 0, 3, 4, 5]);
        assert_eq!(cooperative.machines[0].list_final_payments(ChargerId(2)).len(), 3, "has_theft={has_theft}");
        if !has_theft {
            run_days(&mut cooperative, 1, &[6]);
        }
        retire_charger(&mut cooperative, 6);
        run_days(&mut cooperative, 12, &[0, 2, 3, 4, 5]);
        assert!(list_excluded_chargers(&cooperative).contains(&"charger-3".into()), "has_theft={has_theft}");
    }
}

#[test]
fn spared_validator_delays_the_exclusion_of_another_charger_only_before_format_4() {
    for (format, expected_names) in [(LedgerFormat::VERSION_3, &[][..]), (LedgerFormat::VERSION_4, &["charger-6"])] {
        let founding = Box::leak(Founding::new(7).with_format(format).into());
        let mut cooperative = create_cooperative(founding, QuorumSet::new_flat(3, ChargerId::range(0..4)));
        run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
        publish_plan(&mut cooperative, "valley", 3, &[0, 1, 4, 5]);
        [3, 6].into_iter().for_each(|charger| retire_charger(&mut cooperative, charger));
        run_days(&mut cooperative, 10, &[0, 1, 3, 4, 5]);
        assert_eq!(list_excluded_chargers(&cooperative), expected_names, "format={format}");
        run_days(&mut cooperative, 3, &[2, 0, 3, 4, 5]);
        assert_eq!(cooperative.machines[0].list_final_payments(ChargerId(2)).len(), 3, "format={format}");
    }
}

#[test]
fn key_change_excludes_a_retired_validator_once_it_is_silent() {
    let mut cooperative = Cooperative::default();
    retire_charger(&mut cooperative, 3);
    run_days(&mut cooperative, 9, &[0, 1, 2]);
    assert_eq!(list_excluded_chargers(&cooperative), ["charger-3"]);
}

#[test]
fn stolen_and_retiring_validators_are_no_slack() {
    for is_stolen in [false, true] {
        let mut cooperative = Cooperative::default();
        match is_stolen {
            true => LedgerKeyChanger::new(&mut cooperative.office).report_theft(ChargerId(3), 0).unwrap(),
            false => set_retiring_chargers(&mut cooperative, 3..4),
        }
        assert_eq!(get_validators(&cooperative).remaining_slack, Some(0), "is_stolen={is_stolen}");
    }
}

#[test]
fn credit_is_replaced_after_as_many_losses_as_the_slack_shows() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(9));
    for excess_count in [0, 1] {
        let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, ChargerId::range(0..4)));
        let chargers = Vec::from_iter(0..9);
        publish_plan(&mut cooperative, "valley", 6, &chargers);
        run_days(&mut cooperative, 3, &chargers);
        let row = get_validators(&cooperative);
        assert_eq!(row.byzantine_tolerance, 2);
        let (running, destroyed) = chargers.split_at(9 - row.remaining_slack.unwrap() - excess_count);
        destroyed.iter().for_each(|&charger| retire_charger(&mut cooperative, charger));
        run_days(&mut cooperative, 9, running);
        let credits = Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap();
        let alarms = AlarmMonitor::new(&cooperative.office).list_alarms(cooperative.time);
        let has_alarm = alarms.iter().any(|alarm| alarm.message.contains("The credit at charger-8 cannot be replaced"));
        assert_eq!((credits.is_empty(), has_alarm), (excess_count == 0, excess_count > 0), "{alarms:?}");
    }
}

/// Charger 0 is the only validator of the pilot valley. The founding validators 2 and 3 are never installed.
#[test]
fn new_log_does_not_start_under_destroyed_validators() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[6, 2]).defer_first_plans());
    // Charger 4 joins the pilot valley, and 6 is the first of its own.
    for charger in [4, 6] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        cooperative.hold_all_keys();
        ChargerId::range(0..2).for_each(|charger| cooperative.issue_key(charger));
        publish_plan(&mut cooperative, "valley-0", 1, &[0]);
        run_days(&mut cooperative, 1, &[0, 1]);
        run_days(&mut cooperative, 10, &[1]);
        set_retiring_chargers(&mut cooperative, 0..1);
        cooperative.issue_key(ChargerId(charger));
        for _ in 0..5 {
            run_days(&mut cooperative, 1, &[charger, 1]);
            plan_validators(&mut cooperative);
        }
        let payments = cooperative.machines[ChargerId(charger)].list_final_payments(ChargerId(charger));
        assert_eq!(payments.len(), 5, "charger={charger}");
    }
}

#[test]
fn stall_under_a_closed_plan_names_the_validators_that_are_down() {
    let (mut cooperative, _) = create_small_set();
    run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
    publish_plan(&mut cooperative, "valley", 3, &[0, 4, 5, 6]);
    run_days(&mut cooperative, 2, &[0, 1, 2, 4, 5, 6]);
    assert_eq!(PlanPublisher::new(&mut cooperative.office).close_plans(true, cooperative.time).unwrap(), ["valley"]);
    for (reachable, expected_names) in [
        (&[3, 0, 4, 5, 6][..], &["charger-1", "charger-2"][..]),
        (&[3, 0, 1], &["charger-4", "charger-5", "charger-6"]),
    ] {
        run_days(&mut cooperative, 1, reachable);
        let entry = AlarmMonitor::new(&cooperative.office).list_finality(cooperative.time).remove(0).oldest_entry;
        assert_eq!(entry.unwrap().awaited_validators, expected_names);
    }
}

#[test]
fn key_change_spares_a_retired_validator_behind_a_closed_road_that_a_log_cannot_do_without() {
    let (mut cooperative, _) = create_small_set();
    run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
    publish_plan(&mut cooperative, "valley", 3, &[0, 1, 4, 5]);
    run_days(&mut cooperative, 2, &[0, 1, 2, 3, 4, 5]);
    retire_charger(&mut cooperative, 3);
    LedgerKeyChanger::new(&mut cooperative.office).report_theft(ChargerId(2), cooperative.time).unwrap();
    run_days(&mut cooperative, 12, &[0, 1, 4, 5]);
    run_days(&mut cooperative, 3, &[6, 0, 1, 3, 4, 5]);
    assert_eq!(cooperative.machines[0].list_final_payments(ChargerId(6)).len(), 3);
}

#[test]
fn office_that_hears_only_its_own_valley_blames_and_retires_no_validator() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[2, 2, 2]));
    let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(4, ChargerId::range(0..6)));
    run_days(&mut cooperative, 1, &[0, 1, 2, 3, 4, 5]);
    set_retiring_chargers(&mut cooperative, 3..4);
    run_days(&mut cooperative, 10, &[0, 1]);
    let alarms = AlarmMonitor::new(&cooperative.office).list_alarms(cooperative.time);
    assert!(alarms.iter().all(|alarm| !alarm.message.contains("silent")), "{alarms:?}");
    assert!(alarms.iter().any(|alarm| alarm.message.contains("updates only from valley-0")), "{alarms:?}");
    assert_eq!(get_validators(&cooperative).remaining_slack, None);
    assert!(ValidatorPlanner::new(&mut cooperative.office).must_delay_retirement(ChargerId(3)));
}

/// Charger 7 is alone in its valley, which has no new entries, so no validator lags there.
fn create_quiet_valley() -> Cooperative {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[7, 1]));
    let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    run_days(&mut cooperative, 1, &[0, 1, 2, 3, 4, 5, 6, 7]);
    for valley in ["valley-0", "valley-1"] {
        publish_plan(&mut cooperative, valley, 3, &[0, 4, 5, 6]);
    }
    run_days(&mut cooperative, 3, &[0, 1, 2, 3, 4, 5, 6]);
    cooperative
}

#[test]
fn unheard_validator_justifies_no_retirement_in_a_quiet_valley() {
    let mut cooperative = create_quiet_valley();
    run_days(&mut cooperative, 9, &[0, 1, 2, 4, 5, 6]);
    assert_eq!(ValidatorSets::new(&cooperative.office).list_validators()[1].remaining_slack, Some(0));
    set_retiring_chargers(&mut cooperative, 2..3);
    assert!(ValidatorPlanner::new(&mut cooperative.office).must_delay_retirement(ChargerId(2)));
    run_days(&mut cooperative, 2, &[0, 1, 2, 3, 4, 5, 6]);
    assert!(!is_needed(&mut cooperative, 2));
}

#[test]
fn quiet_valley_delays_the_retirement_of_an_unheard_validator_for_a_week_only() {
    let mut cooperative = create_quiet_valley();
    set_retiring_chargers(&mut cooperative, 2..4);
    for is_delayed in [true, false] {
        run_days(&mut cooperative, 5, &[0, 1, 2, 4, 5, 6]);
        let planner = ValidatorPlanner::new(&mut cooperative.office);
        assert_eq!([2, 3].map(|charger| planner.must_delay_retirement(ChargerId(charger))), [true, is_delayed]);
    }
}

#[test]
fn key_change_spares_an_unheard_retired_validator_if_another_one_is_missing_too() {
    let mut cooperative = create_quiet_valley();
    retire_charger(&mut cooperative, 2);
    run_days(&mut cooperative, 12, &[0, 1, 4, 5, 6]);
    assert_eq!(list_excluded_chargers(&cooperative), [""; 0]);
    run_days(&mut cooperative, 4, &[7, 0, 1, 2, 4, 5, 6]);
    assert_eq!(cooperative.machines[0].list_final_payments(ChargerId(7)).len(), 4);
}

#[test]
fn validator_that_has_never_signed_justifies_no_retirement() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[7, 1]));
    let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    publish_plan(&mut cooperative, "valley-0", 3, &[0, 4, 5, 6]);
    run_days(&mut cooperative, 12, &[0, 1, 2, 4, 5, 6]);
    assert_eq!(ValidatorSets::new(&cooperative.office).list_validators()[1].remaining_slack, Some(0));
    set_retiring_chargers(&mut cooperative, 2..3);
    let valleys = ValidatorPlanner::new(&mut cooperative.office).list_dependent_valleys(ChargerId(2));
    assert!(valleys.contains(&"valley-1".into()), "{valleys:?}");
}

#[test]
fn destroyed_validator_that_is_alone_in_its_valley_delays_its_retirement_for_a_week_only() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[6, 1, 1]));
    let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, [0, 1, 2, 6].map(ChargerId)));
    run_days(&mut cooperative, 1, &[0, 1, 2, 3, 4, 5, 6, 7]);
    for valley in ["valley-0", "valley-1", "valley-2"] {
        publish_plan(&mut cooperative, valley, 3, &[0, 3, 4, 5]);
    }
    run_days(&mut cooperative, 3, &[0, 1, 2, 3, 4, 5, 6]);
    set_retiring_chargers(&mut cooperative, 6..7);
    for is_delayed in [true, false] {
        run_days(&mut cooperative, 5, &[0, 1, 3, 4, 5]);
        let planner = ValidatorPlanner::new(&mut cooperative.office);
        assert!(planner.must_delay_retirement(ChargerId(6)), "a closed road may explain the silence");
        assert_eq!(planner.must_delay_destroyed_charger(ChargerId(6)), is_delayed);
    }
}

/// As in a cooperative of release 0.2.0, no log can wait for its first plan.
#[test]
fn enrollment_that_cannot_wait_is_refused_until_a_plan_replaces_destroyed_validators() {
    let (mut cooperative, _) = create_small_set();
    run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
    set_retiring_chargers(&mut cooperative, 2..4);
    let enroll_charger = |cooperative: &mut Cooperative| {
        let info = Founding::describe_charger(ChargerId(7));
        ChargerLifecycle::new(&mut cooperative.office).enroll_charger(info, cooperative.time).map(|(log, _)| log)
    };
    let error = enroll_charger(&mut cooperative).unwrap_err();
    assert!(error.to_string().contains("office validators publish"), "{error}");
    let preview_error = LogStarter::new(&mut cooperative.office).require_available_validators("valley").unwrap_err();
    assert_eq!(preview_error.to_string(), error.to_string());
    publish_plan(&mut cooperative, "valley", 3, &[0, 1, 4, 5]);
    LogStarter::new(&mut cooperative.office).require_available_validators("valley").unwrap();
    let log = enroll_charger(&mut cooperative).unwrap();
    let directory = cooperative.office.get_node().get_replica().get_directory();
    let plan = directory.get_plans().find_plan(directory.get_first_plan(log)).unwrap();
    assert_eq!(plan.validators, [0, 1, 4, 5].map(ChargerId));
}

/// No node stores statements, so the new validators can learn the old ones' decisions only while those run.
#[test]
fn retirement_waits_until_the_new_validators_have_accepted_the_switches() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(8));
    let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, ChargerId::range(0..4)));
    run_days(&mut cooperative, 1, &[0, 1, 2, 3, 4, 5, 6, 7]);
    set_retiring_chargers(&mut cooperative, 0..4);
    publish_plan(&mut cooperative, "valley", 3, &[4, 5, 6, 7]);
    cooperative.send_courier_to_office();
    for charger in ChargerId::range(4..8).chain(ChargerId::range(4..8)) {
        cooperative.run_relay_contact(charger);
    }
    run_days(&mut cooperative, 1, &[0, 1, 2, 3]);
    assert_eq!(get_validators(&cooperative).unswitched, [""; 0]);
    assert!(ValidatorPlanner::new(&mut cooperative.office).must_delay_retirement(ChargerId(0)));
    run_days(&mut cooperative, 1, &[4, 5, 6, 7]);
    assert!(!is_needed(&mut cooperative, 0));
}

#[test]
fn validator_that_refuses_a_plan_is_no_slack_in_it() {
    for (is_pinned, min_fault_tolerance, expected_slack) in [(false, 1, 1), (false, 2, 0), (true, 0, 0)] {
        let (mut cooperative, _) = create_small_set();
        cooperative.machines[2].policy.plan_consent = PlanConsent { is_pinned, min_fault_tolerance };
        cooperative.machines[2].restart(0);
        run_days(&mut cooperative, 1, &[0, 1, 2, 3, 4, 5, 6]);
        assert_eq!(get_validators(&cooperative).remaining_slack, Some(1), "nobody refuses the founding set");
        publish_plan(&mut cooperative, "valley", 3, &[0, 1, 2, 4]);
        run_days(&mut cooperative, 2, &[0, 1, 2, 3, 4, 5, 6]);
        assert_eq!(get_validators(&cooperative).remaining_slack, Some(expected_slack));
        assert_eq!(is_needed(&mut cooperative, 1), expected_slack == 0);
    }
}

/// Charger 6 is alone in its valley, and is switched off after a notice without a warning.
#[test]
fn unheard_validator_is_retired_before_a_running_one_that_can_take_its_part() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[6, 1]));
    let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, [0, 1, 2, 6].map(ChargerId)));
    let running = [0, 1, 2, 3, 4, 5];
    run_days(&mut cooperative, 1, &[6, 0, 1, 2, 3, 4, 5]);
    assert!(!is_needed(&mut cooperative, 6));
    Replacements::new(&mut cooperative.office).set_retiring_chargers([2, 6].map(ChargerId).into());
    for valley in ["valley-0", "valley-1"] {
        publish_plan(&mut cooperative, valley, 3, &[0, 3, 4, 5]);
    }
    for is_delayed in [true, false] {
        run_days(&mut cooperative, 5, &running);
        let planner = ValidatorPlanner::new(&mut cooperative.office);
        assert_eq!([2, 6].map(|charger| planner.must_delay_retirement(ChargerId(charger))), [true, is_delayed]);
    }
    for (destroyed_chargers, is_delayed) in [(vec![ChargerId(2)], true), (Vec::new(), false)] {
        Replacements::new(&mut cooperative.office).set_destroyed_chargers(destroyed_chargers);
        assert_eq!(ValidatorPlanner::new(&mut cooperative.office).must_delay_retirement(ChargerId(6)), is_delayed);
    }
    retire_charger(&mut cooperative, 6);
    assert!(is_needed(&mut cooperative, 2));
    run_days(&mut cooperative, 4, &running);
    assert!(!is_needed(&mut cooperative, 2));
    assert_eq!(Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap(), []);
}

/// Charger 9 transfers credit to charger 8, and is cut off until two plans after the seal of that log.
#[test]
fn credit_that_reaches_a_sealed_log_is_replaced_or_in_doubt_after_its_ratifiers_are_retired() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[9, 1]));
    let credits_wh = [&[0, 1, 2, 3, 4, 5, 6, 7][..], &[0, 1, 2, 3, 6, 7]].map(|remaining| {
        let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, ChargerId::range(0..4)));
        let data = MemoryDisk::new();
        open_office(&mut cooperative, &data);
        let (driver, source, destination, limit_wh) = (DriverId(0), ChargerId(9), ChargerId(8), 1_000);
        run_days(&mut cooperative, 1, &[9, 0, 1, 2, 3, 4, 5, 6, 7, 8]);
        let node = cooperative.machines[source].charger.get_node_mut();
        let state = node.get_own_state().unwrap();
        let account = state.find_account(driver).unwrap();
        let nonce = state.get_resident_account(account).unwrap().order_nonce + 1;
        let order = FOUNDING.sign_order(TransferOrder { driver, source, destination, limit_wh, nonce });
        let transfer = Operation::TransferOut { account, destination, amount_wh: limit_wh, limit_wh, nonce };
        node.append_entry(vec![transfer], order.signature.as_bytes(), cooperative.time).unwrap();
        node.persist_own_log().unwrap();
        retire_charger(&mut cooperative, 8);
        for validators in [[4, 5, 6, 7], [0, 1, 2, 3]] {
            publish_plan(&mut cooperative, "valley-0", 3, &validators);
            run_days(&mut cooperative, 4, &[0, 1, 2, 3, 4, 5, 6, 7]);
        }
        for charger in (4..8).filter(|charger| !remaining.contains(charger)) {
            assert!(!is_needed(&mut cooperative, charger));
            retire_charger(&mut cooperative, charger);
        }
        cooperative.machines.iter_mut().for_each(|machine| machine.restart(0));
        cooperative.replace_courier();
        let mut phone = FOUNDING.create_phone(driver, &MemoryDisk::new());
        phone.restore_wallet(&cooperative.phones[driver].back_up_wallet()).unwrap();
        cooperative.phones[driver] = phone;
        restart_office(&mut cooperative, &data);
        run_days(&mut cooperative, 4, &[remaining, &[9]].concat());
        let logs =
            cowbridge_office::LogAbandoner::new(&mut cooperative.office).list_blocked_logs(cooperative.time).unwrap();
        if logs.contains(&destination) {
            crate::successor_logs::abandon_logs(&mut cooperative, [destination]);
        }
        let credits = Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap();
        Vec::from_iter(credits.iter().map(|credit| (credit.waiting_wh, credit.in_doubt_wh)))
    });
    assert_eq!(credits_wh, [vec![], vec![(0, 1_000)]]);
}

#[test]
fn key_change_excludes_an_unheard_retired_validator_that_was_alone_in_its_valley() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[6, 1]));
    for (running, expected_names) in [(&[0, 1, 2, 3][..], &["charger-6"][..]), (&[0, 1, 3], &[])] {
        let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, [0, 1, 2, 6].map(ChargerId)));
        run_days(&mut cooperative, 1, &[0, 1, 2, 3, 4, 5, 6]);
        retire_charger(&mut cooperative, 6);
        run_days(&mut cooperative, 12, running);
        assert_eq!(list_excluded_chargers(&cooperative), expected_names, "running={running:?}");
    }
}

/// A validator of release 0.3.0 signs nothing while it is idle, so it can be unheard although it runs.
#[test]
fn unheard_validator_of_an_earlier_release_is_not_retired_first() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[6, 1]));
    for (minor_version, is_delayed) in [(4, false), (3, true)] {
        let mut cooperative = create_cooperative(&FOUNDING, QuorumSet::new_flat(3, [0, 1, 2, 6].map(ChargerId)));
        run_days(&mut cooperative, 1, &[6, 0, 1, 2, 3, 4, 5]);
        report_release(&mut cooperative, ChargerId(6), minor_version);
        cooperative.gossip_among(&[6, 0, 1, 2].map(ChargerId));
        cooperative.send_courier_to_office();
        Replacements::new(&mut cooperative.office).set_retiring_chargers([2, 6].map(ChargerId).into());
        for valley in ["valley-0", "valley-1"] {
            publish_plan(&mut cooperative, valley, 3, &[0, 3, 4, 5]);
        }
        run_days(&mut cooperative, 10, &[0, 1, 2, 3, 4, 5]);
        let planner = ValidatorPlanner::new(&mut cooperative.office);
        assert_eq!(planner.must_delay_retirement(ChargerId(6)), is_delayed, "minor_version={minor_version}");
    }
}

/// Validators of release 0.3.0 sign nothing while there are no entries, so no new log may wait for their signatures.
#[test]
fn new_log_starts_at_once_under_idle_validators_of_an_earlier_release() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(5).defer_first_plans());
    for (minor_version, is_started) in [(4, false), (3, true)] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        cooperative.hold_all_keys();
        ChargerId::range(0..4).for_each(|charger| cooperative.issue_key(charger));
        run_days(&mut cooperative, 2, &[0, 1, 2, 3]);
        (0..3).for_each(|charger| report_release(&mut cooperative, ChargerId(charger), minor_version));
        cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
        cooperative.send_courier_to_office();
        Replacements::new(&mut cooperative.office).set_destroyed_chargers(vec![ChargerId(3)]);
        cooperative.issue_key(ChargerId(4));
        let plan = cooperative.office.get_node().get_replica().get_directory().get_first_plan(ChargerId(4));
        assert_eq!(plan != cowbridge_fba::PlanId::PENDING, is_started, "minor_version={minor_version}");
    }
}

fn report_release(cooperative: &mut Cooperative, charger: ChargerId, minor_version: u32) {
    let report = ChargerReport {
        software_version: SoftwareVersion([0, minor_version, 0]),
        format: cooperative.founding.get_directory().get_release().format,
        clock_offset_minutes: 0,
        // A fault starts the interval in which the charger writes no other report.
        station_fault_count: 1,
        resources: Default::default(),
    };
    let node = cooperative.machines[charger].charger.get_node_mut();
    node.set_report(report);
    node.append_entry(vec![Operation::Report(report)], &[], cooperative.time).unwrap();
    node.persist_own_log().unwrap();
}
