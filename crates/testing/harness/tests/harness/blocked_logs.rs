//! The alarm for logs that do not become final without the treasurer.

use cowbridge_fba::QuorumSet;
use cowbridge_harness::Cooperative;
use cowbridge_office::{AlarmKind, AlarmMonitor, BlockCause, BlockedLogs, Replacements};
use cowbridge_protocol::ChargerId;

use crate::automatic_plans::{ONE_VALLEY, create_cooperative, run_days, sell_daily, set_min_tolerances};

fn create_running_cooperative() -> Cooperative {
    let mut cooperative = create_cooperative(&ONE_VALLEY, QuorumSet::new_flat(3, ChargerId::range(3..7)));
    sell_daily(&mut cooperative, 1, 0..7);
    cooperative
}

/// Requires the logs below `log_count` to be blocked by `cause`, and one alarm with `expected_text` and the remedy.
#[track_caller]
fn assert_blocked(cooperative: &Cooperative, log_count: u32, cause: BlockCause, expected_text: &str) {
    let logs = BlockedLogs::new(&cooperative.office).list_blocked_logs(cooperative.time);
    let logs = Vec::from_iter(logs.into_iter().map(|blocked| (blocked.log, blocked.cause)));
    assert_eq!(logs, Vec::from_iter(ChargerId::range(0..log_count).map(|log| (log, cause.clone()))));
    let [message] = &list_messages(cooperative)[..] else { panic!("expected one alarm") };
    assert!(message.contains(expected_text) && message.ends_with("`office abandon-log --blocked`"), "{message}");
}

fn list_messages(cooperative: &Cooperative) -> Vec<String> {
    let alarms = AlarmMonitor::new(&cooperative.office).list_alarms(cooperative.time).into_iter();
    alarms.filter(|alarm| alarm.kind == AlarmKind::LogBlocked).map(|alarm| alarm.message).collect()
}

#[test]
fn reported_destruction_of_a_blocking_set_raises_the_alarm_at_once() {
    let (mut cooperative, destroyed) = (create_running_cooperative(), vec![ChargerId(5), ChargerId(6)]);
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(destroyed[..1].into());
    assert_eq!(list_messages(&cooperative), [""; 0]);
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(destroyed.clone());
    assert_blocked(&cooperative, 5, BlockCause::LostValidators(destroyed), "charger-5, charger-6 are lost");
}

#[test]
fn unexplained_silence_raises_the_alarm_after_two_weeks_and_ends_with_a_return() {
    let mut cooperative = create_running_cooperative();
    sell_daily(&mut cooperative, 14, 0..5);
    assert_eq!(list_messages(&cooperative), [""; 0]);
    sell_daily(&mut cooperative, 2, 0..5);
    let cause = BlockCause::AbsentValidators(vec![ChargerId(5), ChargerId(6)]);
    assert_blocked(&cooperative, 5, cause, "charger-5, charger-6 do not vote");
    sell_daily(&mut cooperative, 1, 0..6);
    assert_eq!(list_messages(&cooperative), [""; 0]);
}

/// Chargers 0 to 2 are no validators, so only the plan makes them declare their owners' settings.
#[test]
fn plan_that_its_new_validators_refuse_raises_the_alarm_and_goes_on_with_their_consent() {
    let mut cooperative = create_running_cooperative();
    set_min_tolerances(&mut cooperative, 3);
    run_days(&mut cooperative, 20, 0..7);
    let cause = BlockCause::RefusedPlan(ChargerId::range(0..3).collect());
    assert_blocked(&cooperative, 7, cause, "the owners of charger-0, charger-1, charger-2 refuse");
    set_min_tolerances(&mut cooperative, 2);
    run_days(&mut cooperative, 2, 0..7);
    assert_eq!(cooperative.machines[6].list_final_payments(ChargerId(6)).len(), 23);
    assert_eq!(list_messages(&cooperative), [""; 0]);
}
