//! Quorums that need the members behind a wide quorum set.

use std::sync::LazyLock;

use cowbridge_fba::{QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Cooperative, Founding, ScriptedPhone, UniformDraft};
use cowbridge_protocol::{ChargerId, Claim, DriverId};
use cowbridge_sync::Message;

use crate::automatic_plans::DAY_S;

/// Four inner chargers, and more outer ones than a phone keeps relayed statements of.
pub const CHARGER_COUNT: u32 = 4 + 140;
pub const SILENT: ChargerId = ChargerId(2);

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(CHARGER_COUNT));

/// Charger 3 has the wide set, so the outer chargers are peripheral to the others. One sale is pending at charger 0.
pub fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for (id, machine) in ChargerId::enumerate(&mut cooperative.machines) {
        machine.policy = match id {
            ChargerId(0..3) => QuorumSet::new_flat(3, ChargerId::range(0..4)),
            ChargerId(3) => QuorumSet::new_flat(CHARGER_COUNT - 3, ChargerId::range(3..CHARGER_COUNT)),
            _ => QuorumSet::new_flat(4, ChargerId::range(0..4).chain([id])),
        }
        .into();
        machine.restart(0);
    }
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    cooperative
}

/// Advances a day, visits every charger but `silent`, and returns how many sales are final at all of those.
pub fn run_day(cooperative: &mut Cooperative, silent: Option<ChargerId>) -> usize {
    cooperative.time += 86_400;
    let visited = ChargerId::range(0..CHARGER_COUNT).filter(|&id| Some(id) != silent);
    visited.clone().for_each(|id| assert!(cooperative.run_relay_contact(id).outcome.is_synced));
    visited.map(|id| cooperative.machines[id].list_final_payments(ChargerId(0)).len()).min().unwrap()
}

pub fn count_members(cooperative: &Cooperative) -> usize {
    cooperative.machines[0]
        .get_node()
        .find_succession(ChargerId(0))
        .unwrap()
        .get_newest()
        .federation
        .get_members()
        .len()
}

#[test]
fn finality_resumes_through_peripheral_members_when_another_member_stays_silent() {
    let mut cooperative = create_cooperative();
    assert!((0..16).any(|_| run_day(&mut cooperative, Some(SILENT)) > 0));
}

#[test]
fn charger_finalizes_although_it_needs_more_signers_than_others_relay() {
    let mut cooperative = create_cooperative();
    assert!((0..16).any(|_| run_day(&mut cooperative, None) > 0));
    assert_eq!(count_members(&cooperative), 4);
}

#[test]
fn restarts_do_not_postpone_a_stall() {
    let mut cooperative = create_cooperative();
    assert!((0..16).any(|day| {
        if day % 4 == 0 {
            cooperative.machines.iter_mut().for_each(|machine| machine.restart(day));
        }
        run_day(&mut cooperative, Some(SILENT)) > 0
    }));
}

#[test]
fn peripheral_members_are_followed_exactly_while_the_core_has_no_quorum() {
    let mut cooperative = create_cooperative();
    let mut sale_count = 1;
    let mut count_pending_after_day = |cooperative: &mut Cooperative, silent| {
        cooperative.buy_energy(DriverId(0), ChargerId(0), 100).unwrap();
        sale_count += 1;
        run_day(cooperative, silent);
        sale_count - cooperative.machines[0].list_final_payments(ChargerId(0)).len()
    };
    for _ in 0..7 {
        assert!(count_pending_after_day(&mut cooperative, None) <= 4);
        assert_eq!(count_members(&cooperative), 4);
    }
    let pending_counts = Vec::from_iter((0..16).map(|_| count_pending_after_day(&mut cooperative, Some(SILENT))));
    assert!(pending_counts[10..].iter().all(|&count| count <= 4), "pending_counts={pending_counts:?}");
    assert_eq!(count_members(&cooperative), CHARGER_COUNT as usize);
    (0..3).for_each(|_| _ = count_pending_after_day(&mut cooperative, None));
    assert_eq!(count_members(&cooperative), 4);
}

/// Gives charger 0 a statement in which the silent member backs all of log 1, and nothing else.
fn deliver_partial_statement(cooperative: &mut Cooperative, counter: u32) {
    let replica = cooperative.machines[1].get_node().get_replica();
    let length = replica.get_held_length(ChargerId(1));
    let claims = [[None; 2], [None, replica.get_hash(ChargerId(1), length).map(|hash| Claim { length, hash })]];
    let quorum_set = &QuorumSet::new_flat(3, ChargerId::range(0..4));
    let draft = UniformDraft { signer: SILENT, counter, quorum_set, claims: &claims, explicit_logs: &[] };
    let statement = FOUNDING.sign_statement(&draft);
    let charger = &mut cooperative.machines[0].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, 2_000_000, cooperative.time).unwrap();
    let begin = Message::Begin { accused: Vec::new(), receipts: Vec::new() };
    phone.exchange(charger, &[begin, Message::Statement(statement.as_bytes().to_vec())]).unwrap();
    phone.disconnect(charger);
}

#[test]
fn stall_of_one_log_is_noticed_while_another_advances() {
    let mut cooperative = create_cooperative();
    let final_day = (1..=16).find(|&day| {
        assert!(day != 5 || !cooperative.machines[0].list_final_payments(ChargerId(1)).is_empty());
        cooperative.buy_energy(DriverId(1), ChargerId(1), 100).unwrap();
        deliver_partial_statement(&mut cooperative, day);
        run_day(&mut cooperative, Some(SILENT)) > 0
    });
    assert!(final_day.is_some_and(|day| day > 5), "final_day={final_day:?}");
}

/// Validator 2 is silent, so the quorums of valley-0 need the non-core members behind the oversized set of charger 3.
/// Returns whether a sale becomes final at charger 0 within 16 days. If it `lags_daily`, the statements of valley-1
/// reach it each day before the entry that they accept.
fn is_final_through_non_core_members(lags_daily: bool) -> bool {
    const VALLEY_SIZE: u32 = 4 + 70;
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[VALLEY_SIZE as usize, 3]));
    let mut cooperative = Cooperative::new(&FOUNDING);
    let neighbours = Vec::from_iter(ChargerId::range(VALLEY_SIZE..VALLEY_SIZE + 3));
    for (id, machine) in ChargerId::enumerate(&mut cooperative.machines) {
        machine.policy = QuorumPolicy::from(match id {
            ChargerId(0..3) => QuorumSet::new_flat(3, ChargerId::range(0..4)),
            ChargerId(3) => QuorumSet::new_flat(VALLEY_SIZE - 3, ChargerId::range(3..VALLEY_SIZE)),
            _ => QuorumSet::new_flat(4, ChargerId::range(0..4).chain([id])),
        });
        let rule = QuorumRule::new(QuorumSet::new_flat(3, neighbours.clone()));
        machine.policy.valley_rules.insert("valley-1".into(), rule);
        machine.restart(0);
    }
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    (0..16).any(|day| {
        cooperative.time += DAY_S;
        cooperative.buy_energy(DriverId(1), neighbours[0], 100).unwrap();
        cooperative.gossip_among(&neighbours);
        if lags_daily {
            let board = cooperative.machines[neighbours[0]].get_node().get_statements();
            let statements = Vec::from_iter(board.list_statements().cloned());
            let node = cooperative.machines[0].charger.get_node_mut();
            for statement in statements.iter().filter(|statement| neighbours.contains(&statement.signer)) {
                node.receive_statement(statement.as_bytes(), cooperative.time).unwrap();
            }
            node.commit(cooperative.time).unwrap();
            assert!(node.get_status().missing_entry_count > 0, "day={day}");
        }
        for charger in ChargerId::range(0..VALLEY_SIZE).filter(|&id| id != ChargerId(2)) {
            assert!(cooperative.run_relay_contact(charger).outcome.is_synced);
        }
        assert_eq!(cooperative.machines[0].get_node().get_status().missing_entry_count, 0, "day={day}");
        !cooperative.machines[0].list_final_payments(ChargerId(0)).is_empty()
    })
}

#[test]
fn charger_that_lags_at_every_daily_check_follows_the_non_core_members() {
    assert!(is_final_through_non_core_members(false), "control");
    assert!(is_final_through_non_core_members(true), "a lag in another valley does not stop finality");
}
