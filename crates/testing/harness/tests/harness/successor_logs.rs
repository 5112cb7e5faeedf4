//! Abandoned logs: their chargers' move to a successor log, and the credit that the office reissues.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use cowbridge_fba::{PlanId, QuorumSet};
use cowbridge_harness::{Cooperative, Founding, Machine, OPENING_WH};
use cowbridge_node::NodeError;
use cowbridge_office::{
    AbandonedLogs, AccountKeys, Balances, ChargerLifecycle, CreditPositions, DutyKind, LateSales, LedgerKeyChanger,
    LogAbandoner, LogEnding, OfficeError, PlanPublisher, Replacements, ValidatorPlanner, ValidatorSets, list_duties,
};
use cowbridge_protocol::{ChargerId, DriverId, LedgerFormat, Operation, Scope, TransferOrder};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};
use cowbridge_sync::{ReceiptStatus, Refusal};

use crate::automatic_plans::DAY_S;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(8));
pub const DRIVER: DriverId = DriverId(0);
pub const SELLER: ChargerId = ChargerId(4);
/// Two of the four founding validators are missing.
const SURVIVORS: [u32; 6] = [2, 3, 4, 5, 6, 7];
pub const ALL: [u32; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

/// Each day lets `chargers` gossip with the office, which runs its duties.
pub fn run_days(cooperative: &mut Cooperative, day_count: usize, chargers: &[u32]) {
    for _ in 0..day_count {
        cooperative.time += DAY_S;
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&Vec::from_iter(chargers.iter().copied().map(ChargerId)));
        cooperative.send_courier_to_office();
        for duty in list_duties(false) {
            if let DutyKind::Ledger(duty) = duty.kind {
                cooperative.office.run_duty(duty, cooperative.time).unwrap();
            }
        }
    }
}

/// Returns the successor of the last of `logs`, or that log if it gets none.
pub fn abandon_logs(cooperative: &mut Cooperative, logs: impl IntoIterator<Item = ChargerId>) -> ChargerId {
    let (logs, mut abandoner) = (BTreeSet::from_iter(logs), LogAbandoner::new(&mut cooperative.office));
    let draft = abandoner.draft_abandonment(&logs, cooperative.time).unwrap();
    assert_eq!(abandoner.sign_abandonment(draft, true, cooperative.time).unwrap(), [].into());
    cooperative.office.get_node().get_replica().get_directory().find_current_log(*logs.last().unwrap())
}

/// The driver has bought 3 kWh at the seller after the loss of validators 0 and 1, which are reported destroyed.
fn create_blocked_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for charger in ALL.map(ChargerId) {
        cooperative.buy_energy(DriverId(1), charger, 100).unwrap();
    }
    run_days(&mut cooperative, 1, &ALL);
    cooperative.buy_energy(DRIVER, SELLER, 3_000).unwrap();
    Replacements::new(&mut cooperative.office).set_retiring_chargers(vec![ChargerId(0), ChargerId(1)]);
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(vec![ChargerId(0), ChargerId(1)]);
    run_days(&mut cooperative, 1, &SURVIVORS);
    cooperative
}

pub fn get_reissued_wh(cooperative: &Cooperative, log: ChargerId) -> i64 {
    cooperative.office.get_member(DRIVER).unwrap().replaced_wh.get(&log).copied().unwrap_or(0)
}

/// Returns the driver's waiting credit and credit in doubt at `log`.
fn assess_credit_wh(cooperative: &mut Cooperative, log: ChargerId) -> (i64, i64) {
    let credits = Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap();
    let credit = credits.iter().find(|credit| (credit.driver, credit.charger) == (DRIVER, log));
    credit.map_or((0, 0), |credit| (credit.waiting_wh, credit.in_doubt_wh))
}

pub fn list_late_payments_wh(cooperative: &mut Cooperative, log: ChargerId) -> Vec<u32> {
    let sales = LateSales::new(&mut cooperative.office).list_late_entries().unwrap().sales;
    sales.iter().filter(|sale| sale.charger == log).map(|sale| sale.session.paid_wh).collect()
}

#[track_caller]
pub fn assert_cap_holds(cooperative: &mut Cooperative) {
    let balance = Balances::new(&mut cooperative.office).list_balances().unwrap()[DRIVER];
    assert!(balance.is_balanced() && balance.granted_wh == 8 * i64::from(OPENING_WH), "{balance:?}");
}

/// Sells at the seller's machine, and asserts that the sale becomes final in `log` at all of `chargers`.
#[track_caller]
fn assert_sale_becomes_final(cooperative: &mut Cooperative, log: ChargerId, chargers: &[u32]) {
    let receipt = cooperative.buy_energy(DRIVER, SELLER, 700).unwrap().terms;
    assert_eq!(receipt.charger, log);
    run_days(cooperative, 1, chargers);
    for machine in chargers.iter().map(|&charger| &cooperative.machines[ChargerId(charger)]) {
        assert_eq!(machine.list_final_payments(log).last(), Some(&(receipt.sequence, DRIVER, 700)));
        assert_eq!(machine.get_node().get_status().convicted, []);
    }
}

const REST_WH: i64 = OPENING_WH as i64 - 3_000;

#[test]
fn charger_continues_under_its_name_and_its_credit_is_reissued_once() {
    let mut cooperative = create_blocked_cooperative();
    let logs = LogAbandoner::new(&mut cooperative.office).list_blocked_logs(cooperative.time).unwrap();
    assert_eq!(logs, ALL.map(ChargerId).into());
    abandon_logs(&mut cooperative, logs);
    run_days(&mut cooperative, 2, &SURVIVORS);

    let directory = cooperative.machines[5].get_node().get_replica().get_directory();
    let successor = directory.find_charger("charger-4").unwrap();
    assert_eq!((cooperative.machines[SELLER].charger.get_id(), directory.get_voter(successor)), (successor, SELLER));
    assert_eq!(directory.get_key(successor), directory.get_key(SELLER));
    assert_eq!(directory.format_charger(SELLER), "charger-4#4");
    assert!(directory.get_plans().find_first_open_plan("valley") > PlanId::Founding, "the lost plan is closed");
    assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH);
    assert_eq!(list_late_payments_wh(&mut cooperative, SELLER), [3_000]);
    assert_eq!(assess_credit_wh(&mut cooperative, ChargerId(0)), (0, OPENING_WH.into()), "it has no terminal entry");
    assert_eq!(LogAbandoner::new(&mut cooperative.office).list_blocked_logs(cooperative.time).unwrap(), [].into());
    assert_sale_becomes_final(&mut cooperative, successor, &SURVIVORS);
    cooperative.plug_in(DRIVER, ChargerId(5), 0, usize::MAX);
    let usable_wh = Balances::new(&mut cooperative.office).sum_usable_wh(DRIVER).unwrap();
    assert_eq!(usable_wh, 6 * i64::from(OPENING_WH) - 3_700);
    assert_eq!(cooperative.phones[DRIVER].get_balance(cooperative.time).get_total_wh(), usable_wh);

    // The old quorum returns.
    cooperative.replace_courier();
    run_days(&mut cooperative, 3, &ALL);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH);
    assert_cap_holds(&mut cooperative);
}

#[test]
fn charger_votes_and_gets_ledger_keys_under_its_first_index() {
    let mut cooperative = create_blocked_cooperative();
    let successor = abandon_logs(&mut cooperative, SURVIVORS.map(ChargerId));
    LedgerKeyChanger::new(&mut cooperative.office).report_theft(ChargerId(0), cooperative.time).unwrap();
    run_days(&mut cooperative, 9, &SURVIVORS);
    let roster = ValidatorPlanner::new(&mut cooperative.office).build_planner_roster(cooperative.time);
    assert_eq!(Vec::from_iter(ChargerId::range(0..20).filter(|&id| roster.is_candidate(id)).map(|id| id.0)), SURVIVORS);
    let node = cooperative.office.get_node();
    assert!(node.get_statements().get_statement(successor, Scope::Primary).is_none());
    let (changes, key) =
        (node.get_replica().get_directory().get_key_changes(), node.get_replica().get_selected_key(successor));
    assert!(key.is_some() && !SURVIVORS.map(ChargerId).into_iter().any(|voter| changes.is_excluded(voter)));

    LedgerKeyChanger::new(&mut cooperative.office).report_theft(successor, cooperative.time).unwrap();
    let changes = cooperative.office.get_node().get_replica().get_directory().get_key_changes();
    assert!(changes.is_excluded(ChargerId(7)), "a theft covers both logs");
}

#[test]
fn credit_is_not_reissued_while_a_cut_off_charger_can_sell_it() {
    for is_blocked in [true, false] {
        let mut cooperative = create_blocked_cooperative();
        if !is_blocked {
            Replacements::new(&mut cooperative.office).set_destroyed_chargers(Vec::new());
            run_days(&mut cooperative, 1, &ALL);
        }
        let others = if is_blocked { &[2, 3, 5, 6, 7][..] } else { &[0, 1, 2, 3, 5, 6, 7] };
        abandon_logs(&mut cooperative, [SELLER]);
        run_days(&mut cooperative, 12, others);
        assert_eq!(get_reissued_wh(&cooperative, SELLER), 0);
        assert_eq!(assess_credit_wh(&mut cooperative, SELLER).1, 0);
        assert_eq!(AbandonedLogs::new(&cooperative.office).list_awaited_logs().len(), 1);
        assert_eq!(cooperative.buy_energy(DRIVER, SELLER, 5_000).unwrap().terms.charger, SELLER);
        run_days(&mut cooperative, 2, &[others, &[SELLER.0]].concat());
        assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH - 5_000, "is_blocked={is_blocked}");
        assert_cap_holds(&mut cooperative);
    }
}

#[test]
fn running_session_is_stopped_and_its_unused_part_is_reissued() {
    let mut cooperative = create_blocked_cooperative();
    let receipt = cooperative.plug_in(DRIVER, SELLER, 10_000, usize::MAX).outcome.sale.unwrap().unwrap();
    abandon_logs(&mut cooperative, [SELLER]);
    run_days(&mut cooperative, 1, &SURVIVORS);
    let charger = &mut cooperative.machines[SELLER].charger;
    assert_eq!((charger.get_id(), charger.find_outage()), (SELLER, Some(Refusal::Recovering)));
    assert_eq!(charger.list_stop_requests().count(), 1);
    charger.close_session(receipt.terms.sequence, 4_000, cooperative.time).unwrap();
    run_days(&mut cooperative, 1, &SURVIVORS);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH - 4_000);
}

/// The decision arrives with grants for the successor log, and the power fails at each write of the move in turn.
#[test]
fn move_survives_a_power_loss_at_any_write_and_the_loss_of_the_data_directory() {
    for write_count in 0.. {
        let mut cooperative = create_blocked_cooperative();
        let successor = abandon_logs(&mut cooperative, [SELLER]);
        crate::known_issues_storage::top_up_at(&mut cooperative, DriverId(2), successor);
        cooperative.send_courier_to_office();
        cooperative.machines[SELLER].fault_plan.fail_after(
            write_count,
            FaultTiming::ALL[write_count as usize % 3],
            FaultKind::SyncFailed,
        );
        let is_complete = cooperative.run_relay_contact(SELLER).outcome.is_synced;
        cooperative.replace_courier();
        cooperative.machines[SELLER].restart(write_count);
        if write_count % 2 == 1 {
            cooperative.machines[SELLER].replace_data_disk(MemoryDisk::new());
        }
        run_days(&mut cooperative, 3, &SURVIVORS);
        assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH, "write_count={write_count}");
        cooperative.buy_energy(DriverId(2), SELLER, 1_000).unwrap();
        assert_sale_becomes_final(&mut cooperative, successor, &SURVIVORS);
        if is_complete {
            return assert!(write_count > 5);
        }
    }
}

/// An earlier release knows neither the successor log nor its guard files.
#[test]
fn charger_without_the_guard_of_its_successor_does_not_extend_the_abandoned_log() {
    let mut cooperative = create_blocked_cooperative();
    abandon_logs(&mut cooperative, [SELLER]);
    run_days(&mut cooperative, 1, &SURVIVORS);
    let machine = &cooperative.machines[SELLER];
    let mut secure = machine.secure.copy_contents();
    for file in ["successor-logs", "successor-logs.0", "successor-logs.1"] {
        _ = secure.rename(file, &format!("unknown-{file}"));
    }
    let mut old =
        Machine::open(&FOUNDING.network, machine.policy.clone(), machine.data.copy_contents(), secure).unwrap();
    let result = old.charger.get_node_mut().append_entry(vec![Operation::OpenAccount { driver: DriverId(9) }], &[], 0);
    assert_eq!(old.charger.get_id(), SELLER);
    assert!(matches!(result, Err(NodeError::Rejected(_))), "{result:?}");
}

#[test]
fn successor_is_abandoned_in_turn_before_its_first_entry_is_final() {
    let mut cooperative = create_blocked_cooperative();
    let first = abandon_logs(&mut cooperative, [SELLER]);
    let second = abandon_logs(&mut cooperative, [first]);
    run_days(&mut cooperative, 2, &SURVIVORS);
    assert_eq!(cooperative.office.get_node().get_replica().get_final_length(first), 0);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH);
    assert_sale_becomes_final(&mut cooperative, second, &SURVIVORS);
    let third = abandon_logs(&mut cooperative, [second]);
    run_days(&mut cooperative, 2, &SURVIVORS);
    assert_eq!(get_reissued_wh(&cooperative, second), REST_WH - 700);
    assert_sale_becomes_final(&mut cooperative, third, &SURVIVORS);
    assert_cap_holds(&mut cooperative);
}

#[test]
fn charger_that_has_lost_its_entries_moves_on_at_the_second_decision() {
    let mut cooperative = create_blocked_cooperative();
    for index in 0..2_000 {
        let (node, driver) = (cooperative.machines[SELLER].charger.get_node_mut(), DriverId(100 + index));
        node.append_entry(vec![Operation::OpenAccount { driver }], &[], cooperative.time).unwrap();
        node.persist_own_log().unwrap();
    }
    cooperative.machines[SELLER].replace_data_disk(MemoryDisk::new());
    let first = abandon_logs(&mut cooperative, [SELLER]);
    run_days(&mut cooperative, 1, &SURVIVORS);
    assert_eq!(cooperative.machines[SELLER].charger.get_id(), SELLER);
    let second = abandon_logs(&mut cooperative, [first]);
    crate::known_issues_storage::top_up_at(&mut cooperative, DRIVER, second);
    run_days(&mut cooperative, 2, &SURVIVORS);
    assert_eq!(assess_credit_wh(&mut cooperative, SELLER), (0, OPENING_WH.into()));
    assert_eq!(list_late_payments_wh(&mut cooperative, SELLER), [3_000]);
    assert_sale_becomes_final(&mut cooperative, second, &SURVIVORS);
}

#[test]
fn sale_on_another_branch_convicts_both_logs_and_leaves_the_credit_in_doubt() {
    let mut cooperative = create_blocked_cooperative();
    let mut twin = cooperative.machines[SELLER].duplicate().unwrap();
    let successor = abandon_logs(&mut cooperative, [SELLER]);
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(SELLER);
    std::mem::swap(&mut twin, &mut cooperative.machines[SELLER]);
    cooperative.buy_energy(DRIVER, SELLER, 9_000).unwrap();
    cooperative.plug_in(DRIVER, ChargerId(5), 0, usize::MAX);
    run_days(&mut cooperative, 2, &[5, 2, 3, 6, 7]);
    assert!(!cooperative.office.get_node().is_active(successor));
    assert_eq!(AbandonedLogs::new(&cooperative.office).find_ending(SELLER), Some(LogEnding::Unknown));
    assert_eq!((get_reissued_wh(&cooperative, SELLER), assess_credit_wh(&mut cooperative, SELLER).0), (0, 0));
}

#[test]
fn two_copies_of_the_office_agree_on_the_successor_that_the_charger_writes() {
    let mut cooperative = create_blocked_cooperative();
    let first = abandon_logs(&mut cooperative, [SELLER]);
    let (records, courier) =
        (cooperative.list_office_records(), FOUNDING.create_phone(DriverId(9), &MemoryDisk::new()));
    let old_courier = std::mem::replace(&mut cooperative.courier, courier);
    cooperative.restore_office();
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(vec![ChargerId(0), ChargerId(1)]);
    Replacements::new(&mut cooperative.office).set_retiring_chargers(vec![ChargerId(0), ChargerId(1)]);
    cooperative.courier = old_courier;
    run_days(&mut cooperative, 1, &SURVIVORS);
    let second = abandon_logs(&mut cooperative, [SELLER]);
    assert_ne!(first, second);
    let node = cooperative.machines[SELLER].charger.get_node_mut();
    records.into_iter().for_each(|record| node.receive_record(record, cooperative.time).unwrap());
    cooperative.plug_in(DriverId(2), SELLER, 0, usize::MAX);
    run_days(&mut cooperative, 3, &SURVIVORS);
    assert_eq!(cooperative.machines[5].get_node().get_replica().get_directory().find_charger("charger-4"), Some(first));
    assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH);
    assert_sale_becomes_final(&mut cooperative, first, &SURVIVORS);
}

#[test]
fn restored_office_abandons_a_log_once_the_validators_have_accepted_the_index() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.restore_office();
    for expected_logs in [&[SELLER][..], &[]] {
        run_days(&mut cooperative, 1, &ALL);
        let mut abandoner = LogAbandoner::new(&mut cooperative.office);
        let draft = abandoner.draft_abandonment(&[SELLER].into(), 0).unwrap();
        assert!(abandoner.sign_abandonment(draft, false, cooperative.time).unwrap().iter().eq(expected_logs));
    }
    run_days(&mut cooperative, 2, &ALL);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), i64::from(OPENING_WH));
}

/// The old quorum may still make it final, and the destination would then sell it too.
#[test]
fn pending_transfer_is_not_reissued() {
    let mut cooperative = create_blocked_cooperative();
    append_transfer(&mut cooperative);
    cooperative.gossip_among(&SURVIVORS.map(ChargerId));
    let courier = std::mem::replace(&mut cooperative.courier, FOUNDING.create_phone(DriverId(9), &MemoryDisk::new()));
    abandon_logs(&mut cooperative, [SELLER]);
    run_days(&mut cooperative, 2, &SURVIVORS);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH - 2_000);
    assert_eq!(assess_credit_wh(&mut cooperative, SELLER), (0, 5_000));

    cooperative.courier = courier;
    cooperative.gossip_among(&[0, 1].map(ChargerId));
    run_days(&mut cooperative, 3, &ALL);
    assert_eq!(
        cooperative.office.get_node().get_replica().get_final_length(SELLER),
        cooperative.machines[0].list_final_claims()[SELLER].length
    );
    assert_eq!(get_reissued_wh(&cooperative, SELLER), REST_WH - 2_000);
    assert_cap_holds(&mut cooperative);
}

#[test]
fn receipt_is_final_on_the_word_of_a_sole_validator_that_writes_a_successor_log() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let sets = [("valley", &QuorumSet::new_flat(1, [SELLER]))];
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&sets.into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, 0).unwrap();
    run_days(&mut cooperative, 1, &ALL);
    let successor = abandon_logs(&mut cooperative, [SELLER]);
    run_days(&mut cooperative, 3, &ALL);
    assert_eq!(cooperative.buy_energy(DRIVER, SELLER, 1_000).unwrap().terms.charger, successor);
    cooperative.plug_in(DRIVER, SELLER, 0, usize::MAX);
    let receipts = cooperative.phones[DRIVER.to_index()].list_receipts().unwrap();
    assert_eq!(receipts[0].status, ReceiptStatus::Final);
}

#[test]
fn silent_validator_blocks_a_log_once_another_is_reported_destroyed() {
    let mut cooperative = create_blocked_cooperative();
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(Vec::new());
    run_days(&mut cooperative, 10, &SURVIVORS);
    for (destroyed_chargers, is_blocked) in [(vec![], false), (vec![ChargerId(0)], true)] {
        Replacements::new(&mut cooperative.office).set_destroyed_chargers(destroyed_chargers);
        let logs = LogAbandoner::new(&mut cooperative.office).list_blocked_logs(cooperative.time).unwrap();
        assert_eq!(logs.contains(&SELLER), is_blocked);
    }
}

#[test]
fn decision_is_refused_twice_and_before_format_4() {
    static OLD_FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(8).with_format(LedgerFormat::VERSION_3));
    let draft_abandonment =
        |it: &mut Cooperative| LogAbandoner::new(&mut it.office).draft_abandonment(&[SELLER].into(), 0).err();
    assert!(matches!(draft_abandonment(&mut Cooperative::new(&OLD_FOUNDING)), Some(OfficeError::InactiveFormat(_))));
    let mut cooperative = Cooperative::new(&FOUNDING);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(SELLER, 0).unwrap();
    assert_eq!(abandon_logs(&mut cooperative, [SELLER]), SELLER, "a retired charger gets no successor");
    assert!(matches!(draft_abandonment(&mut cooperative), Some(OfficeError::NotAbandonable { .. })));
}

/// The seller sells 5 kWh after the validators have stopped its log, and moves. It and the `holders` that get those
/// entries then lose their data directories. Returns the seller's.
fn lose_last_entries(cooperative: &mut Cooperative, holders: &[u32]) -> MemoryDisk {
    run_days(cooperative, 1, &ALL);
    abandon_logs(cooperative, [SELLER]);
    run_days(cooperative, 1, &[0, 1, 2, 3]);
    cooperative.buy_energy(DRIVER, SELLER, 5_000).unwrap();
    for index in 0..2_000 {
        let (node, driver) = (cooperative.machines[SELLER].charger.get_node_mut(), DriverId(100 + index));
        node.append_entry(vec![Operation::OpenAccount { driver }], &[], cooperative.time).unwrap();
        node.persist_own_log().unwrap();
    }
    cooperative.run_relay_contact(SELLER);
    cooperative.replace_courier();
    let (data, losers) = (cooperative.machines[SELLER].data.copy_contents(), [&[SELLER.0], holders].concat());
    gossip_separately(cooperative, &losers);
    losers.iter().for_each(|&charger| cooperative.machines[ChargerId(charger)].replace_data_disk(MemoryDisk::new()));
    run_days(cooperative, 2, &ALL);
    data
}

#[test]
fn validators_and_the_reissue_wait_for_the_terminal_entry() {
    for holders in [&[][..], &[0, 1, 2, 3]] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let data = lose_last_entries(&mut cooperative, holders);
        let successor = cooperative.machines[SELLER].charger.get_id();
        let is_final = cooperative.office.get_node().get_replica().get_final_length(successor) > 0;
        assert!(successor != SELLER);
        assert_eq!(is_final, !holders.is_empty(), "validators echo the first entry only if they hold the cited head");
        assert_eq!(get_reissued_wh(&cooperative, SELLER), 0);
        assert_eq!(assess_credit_wh(&mut cooperative, SELLER), (OPENING_WH.into(), 0));
        cooperative.machines[SELLER].replace_data_disk(data);
        run_days(&mut cooperative, 2, &ALL);
        assert_eq!(get_reissued_wh(&cooperative, SELLER), i64::from(OPENING_WH) - 5_000);
        assert_eq!(list_late_payments_wh(&mut cooperative, SELLER), [5_000]);
    }
}

#[test]
fn second_decision_ends_the_wait_for_a_terminal_entry_that_is_lost() {
    for holders in [&[][..], &[0, 1, 2, 3]] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        lose_last_entries(&mut cooperative, holders);
        assert_eq!(AbandonedLogs::new(&cooperative.office).list_awaited_logs().len(), 1);
        let first = cooperative.machines[SELLER].charger.get_id();
        let second = abandon_logs(&mut cooperative, [first]);
        run_days(&mut cooperative, 2, &ALL);
        assert_eq!(AbandonedLogs::new(&cooperative.office).list_awaited_logs(), []);
        assert_sale_becomes_final(&mut cooperative, second, &ALL);
    }
}

#[test]
fn closed_account_awaits_its_credit_while_the_charger_can_sell_it_in_the_abandoned_log() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    AccountKeys::new(&mut cooperative.office).block_account(DRIVER, cooperative.time).unwrap();
    AccountKeys::new(&mut cooperative.office).close_account(DRIVER, cooperative.time).unwrap();
    abandon_logs(&mut cooperative, [SELLER]);
    let others = [0, 1, 2, 3, 5, 6, 7];
    for (chargers, expected_credits) in [(&others[..], vec![(DRIVER, i64::from(OPENING_WH))]), (&ALL, vec![])] {
        run_days(&mut cooperative, 4, chargers);
        assert_eq!(CreditPositions::new(&cooperative.office).list_unrecalled_credit(), expected_credits);
    }
}

/// Three of the four founding validators are reported destroyed, and are only cut off.
pub const CUT_OFF: [u32; 3] = [0, 1, 2];
pub const REACHABLE: [u32; 5] = [3, 4, 5, 6, 7];

/// Reports them, and abandons every log.
pub fn abandon_cut_off_quorum(cooperative: &mut Cooperative) {
    Replacements::new(&mut cooperative.office).set_retiring_chargers(CUT_OFF.map(ChargerId).into());
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(CUT_OFF.map(ChargerId).into());
    abandon_logs(cooperative, ALL.map(ChargerId));
}

/// The cut-off quorum is only silent, and the treasurer names the seller.
pub fn abandon_seller_after_silence(cooperative: &mut Cooperative) {
    for _ in 0..9 {
        REACHABLE
            .into_iter()
            .filter(|&index| index != SELLER.0)
            .for_each(|index| _ = cooperative.buy_energy(DriverId(2), ChargerId(index), 100).unwrap());
        run_days(cooperative, 1, &REACHABLE);
    }
    assert_eq!(LogAbandoner::new(&mut cooperative.office).list_blocked_logs(cooperative.time).unwrap(), [].into());
    abandon_logs(cooperative, [SELLER]);
}

/// Every charger has sold, so the office knows that it runs.
pub fn create_running_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    ALL.into_iter().for_each(|charger| _ = cooperative.buy_energy(DriverId(1), ChargerId(charger), 100).unwrap());
    run_days(&mut cooperative, 1, &ALL);
    cooperative
}

/// Lets a phone of its own visit `chargers`.
pub fn gossip_separately(cooperative: &mut Cooperative, chargers: &[u32]) {
    let courier = std::mem::replace(&mut cooperative.courier, FOUNDING.create_phone(DriverId(9), &MemoryDisk::new()));
    cooperative.gossip_among(&Vec::from_iter(chargers.iter().copied().map(ChargerId)));
    cooperative.courier = courier;
}

/// The cut-off quorum finalizes a sale of 9 kWh by the seller's twin, also at the `witnesses`.
pub fn sell_on_other_branch(witnesses: &[u32]) -> Cooperative {
    let mut cooperative = create_running_cooperative();
    let mut twin = cooperative.machines[SELLER].duplicate().unwrap();
    std::mem::swap(&mut twin, &mut cooperative.machines[SELLER]);
    cooperative.buy_energy(DRIVER, SELLER, 9_000).unwrap();
    gossip_separately(&mut cooperative, &[&[SELLER.0][..], &CUT_OFF, witnesses].concat());
    std::mem::swap(&mut twin, &mut cooperative.machines[SELLER]);
    assert_eq!(cooperative.machines[0].list_final_payments(SELLER).len(), 2);
    cooperative
}

/// The office reissues all the credit after [`sell_on_other_branch`]. Its seal has reached nobody yet.
pub fn sell_on_both_branches(is_reported: bool) -> Cooperative {
    let mut cooperative = sell_on_other_branch(&[]);
    if is_reported {
        abandon_cut_off_quorum(&mut cooperative);
    } else {
        abandon_seller_after_silence(&mut cooperative);
    }
    run_days(&mut cooperative, 1, &REACHABLE);
    assert_eq!(get_reissued_wh(&cooperative, SELLER), i64::from(OPENING_WH));
    cooperative
}

/// Makes the seller, where the driver has an account, transfer 2 kWh to charger 5.
pub fn append_transfer(cooperative: &mut Cooperative) {
    let node = cooperative.machines[SELLER].charger.get_node_mut();
    let (account, destination) = (node.get_own_state().unwrap().find_account(DRIVER).unwrap(), ChargerId(5));
    let order = TransferOrder { driver: DRIVER, source: SELLER, destination, limit_wh: 2_000, nonce: u32::MAX };
    let transfer = Operation::TransferOut { account, destination, amount_wh: 2_000, limit_wh: 2_000, nonce: u32::MAX };
    node.append_entry(vec![transfer], FOUNDING.sign_order(order).signature.as_bytes(), cooperative.time).unwrap();
}

/// The cut-off quorum finalizes a transfer, and only its destination learns of that. It sells all that it then holds,
/// and may restart.
pub fn spend_transfer_of_lost_quorum(is_restarted: bool) -> Cooperative {
    let (mut cooperative, destination) = (create_running_cooperative(), ChargerId(5));
    cooperative.buy_energy(DRIVER, SELLER, 3_000).unwrap();
    append_transfer(&mut cooperative);
    let courier = std::mem::replace(&mut cooperative.courier, FOUNDING.create_phone(DriverId(9), &MemoryDisk::new()));
    cooperative.run_relay_contact(SELLER);
    cooperative.gossip_among(&[0, 1, 2, 5].map(ChargerId));
    cooperative.courier = courier;
    let paid_wh = OPENING_WH + 2_000;
    assert_eq!(cooperative.buy_energy(DRIVER, destination, paid_wh).unwrap().terms.paid_wh, paid_wh);
    if is_restarted {
        cooperative.machines[destination].restart(0);
    }
    abandon_cut_off_quorum(&mut cooperative);
    run_days(&mut cooperative, 3, &REACHABLE);
    cooperative
}

#[test]
fn sale_from_a_transfer_that_is_final_only_at_its_destination_reaches_the_treasurer() {
    let mut cooperative = spend_transfer_of_lost_quorum(true);
    assert_eq!(list_late_payments_wh(&mut cooperative, ChargerId(5)), [OPENING_WH + 2_000]);
    assert_eq!([SELLER, ChargerId(5)].map(|log| get_reissued_wh(&cooperative, log)), [REST_WH - 2_000, 0]);
    assert_cap_holds(&mut cooperative);
}
