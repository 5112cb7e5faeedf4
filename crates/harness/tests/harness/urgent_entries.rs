//! What a commuter's phone takes when its download cannot hold all of a charger's arrivals.

use std::ops::Range;
use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, Founding, ScriptedPhone, run_contact};
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_protocol::{ChargerId, ChargerInfo};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Summary};

/// Backbone members in the valleys "home" and "work".
const SOURCE: ChargerId = 0;
const DESTINATION: ChargerId = 2;
/// Without urgent entries, a short download would take the logs in this order.
const BEYOND_DESTINATION: Range<ChargerId> = 4..20;
const BEHIND_SOURCE: Range<ChargerId> = 20..22;
const LOCAL: Range<ChargerId> = 22..24;
const ENTRY_COUNT: u32 = 60;
/// Holds the entries of less than half of the logs.
const SHORT_WINDOW_BYTES: u32 = 14_000;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| create_founding(true));
static FOUNDING_WITHOUT_POSITIONS: LazyLock<Founding> = LazyLock::new(|| create_founding(false));

fn create_founding(has_positions: bool) -> Founding {
    let describe_charger = |charger| {
        let (valley, longitude) = match charger {
            _ if BEHIND_SOURCE.contains(&charger) => ("west", 7.0),
            _ if charger < DESTINATION || LOCAL.contains(&charger) => ("home", 8.0),
            _ if BEYOND_DESTINATION.contains(&charger) => ("east", 10.0),
            _ => ("work", 9.0),
        };
        let position = has_positions.then_some((47.0, longitude));
        ChargerInfo { valley: valley.into(), position, ..Founding::describe_charger(charger) }
    };
    Founding::from_chargers((0..LOCAL.end).map(describe_charger).collect())
}

/// Advances the clock by 6 h, and gives `charger` the entries of `logs`.
fn deliver_logs(cooperative: &mut Cooperative, charger: ChargerId, logs: Range<ChargerId>) {
    cooperative.time += 6 * 3_600;
    let (founding, charger) = (cooperative.founding, &mut cooperative.machines[charger as usize].charger);
    let encode_log = |log| {
        let mut branch = Branch::new(founding, log);
        (0..ENTRY_COUNT).for_each(|_| branch.append_payment(0, 100, 0));
        Message::Segments(branch.encode())
    };
    let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    let summary = Message::Summary(Summary::default().encode(Some(&Summary::default())));
    phone.exchange(charger, &Vec::from_iter(logs.map(encode_log).chain([summary]))).unwrap();
}

fn visit_charger(cooperative: &mut Cooperative, phone: &mut Phone, charger: ChargerId, window_bytes: u32) {
    let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
    let exchange = run_contact(phone, &mut cooperative.machines[charger as usize].charger, plug_in, usize::MAX);
    assert!(exchange.outcome.is_synced, "{exchange:?}");
}

/// Runs `deliver_entries`, and returns the logs that a phone then carries out of `SOURCE` in a short window. A commuter's
/// phone has visited `DESTINATION` before.
fn list_carried_logs(
    founding: &'static Founding,
    (is_commuter, window_bytes): (bool, u32),
    deliver_entries: impl FnOnce(&mut Cooperative),
) -> Vec<ChargerId> {
    let (mut cooperative, mut phone) = (Cooperative::new(founding), founding.create_phone(0, &MemoryDisk::new()));
    cooperative.gossip_among(&[SOURCE, DESTINATION]);
    if is_commuter {
        visit_charger(&mut cooperative, &mut phone, DESTINATION, DEFAULT_WINDOW_BYTES);
    }
    deliver_entries(&mut cooperative);
    visit_charger(&mut cooperative, &mut phone, SOURCE, window_bytes);
    let empty_charger = DESTINATION + 1;
    visit_charger(&mut cooperative, &mut phone, empty_charger, DEFAULT_WINDOW_BYTES);
    let replica = cooperative.machines[empty_charger as usize].get_node().get_replica();
    let logs = Vec::from_iter((0..LOCAL.end).filter(|&log| replica.get_held_length(log) == ENTRY_COUNT));
    assert!(logs.len() < BEYOND_DESTINATION.len(), "window_bytes={window_bytes} holds too many logs: {logs:?}");
    logs
}

fn contains_all(carried_logs: &[ChargerId], mut expected_logs: Range<ChargerId>) -> bool {
    expected_logs.all(|log| carried_logs.contains(&log))
}

#[test]
fn any_phone_takes_the_logs_of_the_chargers_valley_first() {
    let logs = list_carried_logs(&FOUNDING, (false, SHORT_WINDOW_BYTES), |cooperative| {
        deliver_logs(cooperative, SOURCE, BEYOND_DESTINATION.start..LOCAL.end);
    });
    assert!(contains_all(&logs, LOCAL) && !logs.contains(&BEHIND_SOURCE.start), "{logs:?}");
}

#[test]
fn congested_charger_fills_the_phones_stripe_instead() {
    let logs = list_carried_logs(&FOUNDING, (true, SHORT_WINDOW_BYTES / 2), |cooperative| {
        deliver_logs(cooperative, SOURCE, BEYOND_DESTINATION.start..LOCAL.end);
    });
    assert!(!logs.is_empty() && logs.iter().all(|log| BEYOND_DESTINATION.contains(log)), "{logs:?}");
}

#[test]
fn commuter_takes_first_what_its_other_valley_has_not_claimed() {
    let deliver_entries = |cooperative: &mut Cooperative| {
        deliver_logs(cooperative, DESTINATION, BEYOND_DESTINATION);
        deliver_logs(cooperative, SOURCE, BEYOND_DESTINATION.start..BEHIND_SOURCE.end);
        cooperative.send_courier(DESTINATION);
        cooperative.send_courier(SOURCE);
    };
    let logs = list_carried_logs(&FOUNDING_WITHOUT_POSITIONS, (true, SHORT_WINDOW_BYTES), deliver_entries);
    assert!(contains_all(&logs, BEHIND_SOURCE), "{logs:?}");
    let logs = list_carried_logs(&FOUNDING_WITHOUT_POSITIONS, (false, SHORT_WINDOW_BYTES), deliver_entries);
    assert!(!logs.contains(&BEHIND_SOURCE.start), "{logs:?}");
}

#[test]
fn commuter_prefers_the_logs_on_which_the_charger_has_led_for_longest() {
    let logs = list_carried_logs(&FOUNDING_WITHOUT_POSITIONS, (true, SHORT_WINDOW_BYTES), |cooperative| {
        deliver_logs(cooperative, SOURCE, BEHIND_SOURCE);
        deliver_logs(cooperative, SOURCE, BEYOND_DESTINATION);
    });
    assert!(contains_all(&logs, BEHIND_SOURCE), "{logs:?}");
}

#[test]
fn commuter_prefers_the_logs_that_originate_behind_the_charger() {
    let deliver_entries = |cooperative: &mut Cooperative| {
        deliver_logs(cooperative, SOURCE, BEYOND_DESTINATION.start..BEHIND_SOURCE.end);
    };
    let logs = list_carried_logs(&FOUNDING, (true, SHORT_WINDOW_BYTES), deliver_entries);
    assert!(contains_all(&logs, BEHIND_SOURCE), "{logs:?}");
    let logs = list_carried_logs(&FOUNDING_WITHOUT_POSITIONS, (true, SHORT_WINDOW_BYTES), deliver_entries);
    assert!(!logs.contains(&BEHIND_SOURCE.start), "{logs:?}");
}
