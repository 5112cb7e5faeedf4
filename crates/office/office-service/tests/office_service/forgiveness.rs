//! What a thief's advances cost the member. Member 0 starts with 100 kWh at charger 0, at 0.40 a kWh.

use cowbridge_office_service::accounts::{Block, CloseAccount, ReplacePhone};
use cowbridge_office_service::allowance::{ListAllowances, SignAllowances};
use cowbridge_office_service::disputes::{OpenDispute, ResolveDispute};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::money::{MakeGood, RefundAccount, RefundPayment};
use cowbridge_office_service::reports::ListPayables;
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::retirement::{DecideLateSales, ListLateSales};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::{Correction, DAY_S, SessionKey};

use crate::cooperative::Cooperative;
use crate::recovery_codes::authorize_rotation;
use crate::retirements::schedule_retirement;

pub const DRIVER_LIMIT_WH: u32 = 30_000;
const CAP_WH: u32 = 500_000;

fn sign_allowances(cooperative: &Cooperative, driver_limit_wh: u32) {
    let driver_limit_wh = Some(driver_limit_wh);
    cooperative.call(SignAllowances { cap_wh: CAP_WH, driver_limit_wh, reserve_percent: None, chargers: Vec::new() });
}

/// Returns the cooperative after an advance of each of `amounts_wh`, from charger 1 on. None is final yet.
pub fn create_cooperative(amounts_wh: &[u32]) -> Cooperative {
    let mut cooperative = Cooperative::new(3);
    sign_allowances(&cooperative, DRIVER_LIMIT_WH);
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.spread_updates();
    (1..).zip(amounts_wh).for_each(|(charger, &amount_wh)| cooperative.charge_car(0, charger, amount_wh));
    cooperative
}

/// Gives member 0 the unenrolled phone `spare`, or with 0 confirms their current one.
pub fn replace_phone(cooperative: &mut Cooperative, spare: usize) {
    cooperative.phones.swap(0, spare);
    let request = cooperative.build_request(0, &[(ChargerId(0), 1)]);
    let answer = cooperative.call(ReplacePhone { member: "M0".into(), request });
    cooperative.phones[0].apply_update(&answer.update).unwrap();
}

/// Like [`replace_phone`], without a clerk.
fn rotate_key(cooperative: &mut Cooperative, spare: usize) {
    let [old_key, new_key] = [0, spare].map(|index| cooperative.phones[index].get_public_key());
    cooperative.call(authorize_rotation(cooperative, old_key, new_key));
    cooperative.phones.swap(0, spare);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
}

pub fn run_days(cooperative: &mut Cooperative, day_count: u32) {
    for _ in 0..day_count {
        cooperative.advance_time(DAY_S);
        cooperative.spread_updates();
    }
}

/// Asserts that the wallet and the books agree, and returns the balance and what has been forgiven.
#[track_caller]
pub fn read_balance_wh(cooperative: &mut Cooperative) -> [i64; 2] {
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let statement = cooperative.get_statement(0, None);
    let wallet_wh = cooperative.phones[0].get_balance(cooperative.advance_time(0)).get_total_wh();
    assert_eq!((wallet_wh, wallet_wh * 40 / 1_000), (statement.closing.credit_wh, statement.closing.credit_minor));
    assert_eq!(cooperative.get_balances_minor([Losses]), [statement.forgiven_wh * 40 / 1_000]);
    [wallet_wh, statement.forgiven_wh]
}

/// Returns the statement's credit and what has been forgiven, once the duties have followed the block.
fn block_member(cooperative: &mut Cooperative) -> [i64; 2] {
    cooperative.call(Block { member: "M0".into() });
    run_days(cooperative, 3);
    let statement = cooperative.get_statement(0, None);
    [statement.closing.credit_wh, statement.forgiven_wh]
}

#[test]
fn top_up_before_the_advances_are_final_pays_one_driver_limit() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 3]);
    replace_phone(&mut cooperative, 1);
    cooperative.try_top_up(0, &[1, 2, 3].map(|charger| (ChargerId(charger), 50_000)), "B").unwrap();
    for _ in 0..2 {
        run_days(&mut cooperative, 2);
        assert_eq!(read_balance_wh(&mut cooperative), [220_000, 60_000]);
        assert_eq!(cooperative.get_statement(0, None).owed_wh, 0);
        cooperative.restart_office();
    }
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
    assert_eq!(cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false }).amount_minor, 220 * 40);
}

#[test]
fn later_close_lowers_what_is_returned() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH]);
    let sequence = cooperative.start_session(0, 2, DRIVER_LIMIT_WH);
    replace_phone(&mut cooperative, 1);
    cooperative.try_top_up(0, &[1, 2].map(|charger| (ChargerId(charger), 50_000)), "B").unwrap();
    run_days(&mut cooperative, 2);
    cooperative.close_session(2, sequence, 10_000);
    run_days(&mut cooperative, 2);
    assert_eq!(read_balance_wh(&mut cooperative), [170_000, 10_000]);
}

#[test]
fn forgiven_advance_survives_another_phone_and_a_higher_limit() {
    for raises_limit in [false, true] {
        let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH, 20_000]);
        replace_phone(&mut cooperative, 1);
        run_days(&mut cooperative, 1);
        cooperative.try_top_up(0, &[(ChargerId(0), 50_000)], "B").unwrap();
        cooperative.spread_updates_among([0, 1, 3, 4, 5].into_iter());
        if raises_limit {
            sign_allowances(&cooperative, 150_000);
        }
        run_days(&mut cooperative, 1);
        cooperative.charge_car(0, 2, 5_000);
        run_days(&mut cooperative, 1);
        cooperative.try_top_up(0, &[(ChargerId(0), 50_000)], "C").unwrap();
        if !raises_limit {
            replace_phone(&mut cooperative, 2);
        }
        run_days(&mut cooperative, 3);
        assert_eq!(read_balance_wh(&mut cooperative), [165_000, 20_000], "raises_limit={raises_limit}");
    }
}

#[test]
fn own_advance_is_not_forgiven_with_the_thiefs() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH, 20_000]);
    replace_phone(&mut cooperative, 1);
    cooperative.try_top_up(0, &[(ChargerId(1), 30_000)], "B").unwrap();
    run_days(&mut cooperative, 1);
    cooperative.spread_updates_among([2].into_iter());
    cooperative.charge_car(0, 2, 5_000);
    run_days(&mut cooperative, 3);
    assert_eq!(read_balance_wh(&mut cooperative), [95_000, 20_000]);
    assert_eq!(cooperative.get_statement(0, None).owed_wh, 5_000);
}

#[test]
fn member_charges_again_where_an_advance_is_forgiven() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 2]);
    replace_phone(&mut cooperative, 1);
    run_days(&mut cooperative, 1);
    cooperative.try_top_up(0, &[(ChargerId(0), 50_000)], "B").unwrap();
    run_days(&mut cooperative, 2);
    assert_eq!(read_balance_wh(&mut cooperative), [120_000, 30_000]);
    assert_eq!(cooperative.plug_in(0, 2, 5_000).map(|terms| terms.advanced_wh), Some(5_000));
    cooperative.try_top_up(0, &[(ChargerId(2), 60_000)], "C").unwrap();
    assert_eq!(cooperative.plug_in(0, 2, 40_000).map(|terms| (terms.paid_wh, terms.advanced_wh)), Some((40_000, 0)));
    run_days(&mut cooperative, 2);
    assert_eq!(read_balance_wh(&mut cooperative), [180_000 - 45_000, 30_000]);
    // The loss still counts against what the treasurer has signed.
    let report = cooperative.call(ListAllowances);
    assert_eq!(report.chargers[2].1.cap_wh, CAP_WH - 30_000);
    assert_eq!(report.signed_bound_wh, u64::from(CAP_WH) * report.chargers.len() as u64);
}

#[test]
fn charger_offers_no_advance_beyond_the_limit_that_a_write_off_occupies() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH, 20_000]);
    replace_phone(&mut cooperative, 1);
    cooperative.try_top_up(0, &[(ChargerId(1), 30_000)], "B").unwrap();
    run_days(&mut cooperative, 1);
    cooperative.spread_updates_among([2].into_iter());
    assert_eq!(cooperative.plug_in(0, 2, 25_000).map(|terms| terms.advanced_wh), Some(10_000));
}

#[test]
fn own_key_change_forgives_nothing_until_a_clerk_confirms_it() {
    for spare in [0, 2] {
        let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 3]);
        rotate_key(&mut cooperative, 1);
        run_days(&mut cooperative, 2);
        assert_eq!(read_balance_wh(&mut cooperative), [10_000, 0]);
        cooperative.try_top_up(0, &[(ChargerId(0), 100_000)], "B").unwrap();
        run_days(&mut cooperative, 2);
        assert_eq!(read_balance_wh(&mut cooperative), [110_000, 0]);
        // The second command repeats the first.
        for index in [spare, 0] {
            replace_phone(&mut cooperative, index);
            run_days(&mut cooperative, 2);
            assert_eq!(read_balance_wh(&mut cooperative), [170_000, 60_000], "spare={spare}");
        }
    }
}

#[test]
fn thiefs_key_changes_share_one_driver_limit() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH]);
    rotate_key(&mut cooperative, 1);
    cooperative.charge_car(0, 2, DRIVER_LIMIT_WH);
    replace_phone(&mut cooperative, 2);
    run_days(&mut cooperative, 3);
    assert_eq!(read_balance_wh(&mut cooperative), [70_000, 30_000]);
}

#[test]
fn top_up_at_a_restored_office_repays_no_forgiven_advance() {
    let mut cooperative = Cooperative::new(3);
    cooperative.start_mirror();
    sign_allowances(&cooperative, DRIVER_LIMIT_WH);
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.spread_updates();
    (1..3).for_each(|charger| cooperative.charge_car(0, charger, DRIVER_LIMIT_WH));
    replace_phone(&mut cooperative, 1);
    run_days(&mut cooperative, 1);
    // This repays the member's share, at charger 1.
    cooperative.try_top_up(0, &[(ChargerId(0), 50_000)], "B").unwrap();
    cooperative.restore_office("office", &["mirror"]);
    cooperative.try_top_up(0, &[(ChargerId(2), 50_000)], "C").unwrap();
    run_days(&mut cooperative, 4);
    assert_eq!(read_balance_wh(&mut cooperative), [170_000, 30_000]);
}

#[test]
fn block_returns_no_advances_that_were_repaid_between_key_changes() {
    let mut cooperative = create_cooperative(&[]);
    for (spare, reference) in [(1, "B"), (2, "C")] {
        cooperative.charge_car(0, 1, DRIVER_LIMIT_WH);
        rotate_key(&mut cooperative, spare);
        cooperative.try_top_up(0, &[(ChargerId(1), DRIVER_LIMIT_WH)], reference).unwrap();
        run_days(&mut cooperative, 2);
    }
    assert_eq!(block_member(&mut cooperative), [100_000, 0]);
}

#[test]
fn decision_confirms_no_old_key_change_unless_it_names_that_key() {
    for is_confirmed in [false, true] {
        let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 2]);
        rotate_key(&mut cooperative, 1);
        cooperative.try_top_up(0, &[1, 2].map(|charger| (ChargerId(charger), DRIVER_LIMIT_WH)), "B").unwrap();
        run_days(&mut cooperative, 2);
        cooperative.advance_time(30 * DAY_S);
        if is_confirmed {
            replace_phone(&mut cooperative, 0);
        }
        let forgiven_wh = if is_confirmed { 30_000 } else { 0 };
        assert_eq!(block_member(&mut cooperative), [100_000 + forgiven_wh, forgiven_wh]);
    }
}

#[test]
fn write_off_for_an_undelivered_session_covers_no_own_advance() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH]);
    let sequence = cooperative.start_session(0, 2, DRIVER_LIMIT_WH);
    replace_phone(&mut cooperative, 1);
    cooperative.try_top_up(0, &[(ChargerId(1), 30_000)], "B").unwrap();
    run_days(&mut cooperative, 2);
    assert_eq!(read_balance_wh(&mut cooperative), [100_000, 30_000]);
    cooperative.close_session(2, sequence, 0);
    cooperative.charge_car(0, 2, 20_000);
    run_days(&mut cooperative, 3);
    assert_eq!(read_balance_wh(&mut cooperative), [80_000, 0]);
}

#[test]
fn close_at_another_charger_lowers_a_signed_write_off() {
    let mut cooperative = create_cooperative(&[]);
    let sequence = cooperative.start_session(0, 1, DRIVER_LIMIT_WH);
    cooperative.charge_car(0, 2, DRIVER_LIMIT_WH);
    replace_phone(&mut cooperative, 1);
    run_days(&mut cooperative, 2);
    assert_eq!(read_balance_wh(&mut cooperative), [70_000, 30_000]);
    cooperative.close_session(1, sequence, 10_000);
    run_days(&mut cooperative, 3);
    assert_eq!(read_balance_wh(&mut cooperative), [70_000, 10_000]);
}

#[test]
fn lock_out_that_only_the_wallet_brings_back_after_a_restore_forgives_nothing() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 3]);
    cooperative.back_up_office();
    rotate_key(&mut cooperative, 1);
    cooperative.restore_on_new_machine();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.call(Resume::default());
    run_days(&mut cooperative, 3);
    assert_eq!(cooperative.get_statement(0, None).forgiven_wh, 0);
}

#[test]
fn withdrawn_forgiveness_leaves_a_gift_a_gift() {
    for (chargers, is_batched) in [([1, 2], false), ([2, 1], false), ([1, 2], true)] {
        let mut cooperative = Cooperative::new(3);
        sign_allowances(&cooperative, DRIVER_LIMIT_WH);
        let correction = Correction { reference: "G".into(), reason: "gift".into() };
        cooperative.call(MakeGood { member: "M0".into(), amount_wh: 30_000, correction });
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
        cooperative.spread_updates();
        let sequences = [1, 2].map(|charger| cooperative.start_session(0, charger, DRIVER_LIMIT_WH));
        replace_phone(&mut cooperative, 1);
        cooperative.spread_updates();
        assert_eq!(cooperative.get_statement(0, None).forgiven_wh, 30_000);
        for charger in chargers {
            cooperative.close_session(charger, sequences[charger - 1], 0);
            if !is_batched {
                cooperative.spread_updates();
            }
        }
        assert_eq!(block_member(&mut cooperative), [130_000, 0]);
        cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
        let refund = cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
        assert_eq!(refund.amount_minor, 4_000, "chargers={chargers:?} is_batched={is_batched}");
    }
}

/// Opens a dispute about member 0's session `index` at `charger`, counted from the oldest, and returns its decision.
fn open_dispute(cooperative: &Cooperative, charger: &str, index: usize, made_good_wh: u32) -> ResolveDispute {
    let sessions = cooperative.get_statement(0, None).sessions.into_iter().filter(|row| row.charger == charger);
    let mut sequences = Vec::from_iter(sessions.map(|row| row.sequence));
    sequences.sort_unstable();
    let session = SessionKey { charger: charger.into(), sequence: sequences[index] };
    cooperative.call(OpenDispute { session: session.clone(), complaint: "stolen phone".into() });
    ResolveDispute { session, made_good_wh, resolution: "granted".into() }
}

#[test]
fn disputes_of_a_thiefs_sessions_return_at_most_what_the_member_bears() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 3]);
    replace_phone(&mut cooperative, 1);
    cooperative.try_top_up(0, &[1, 2, 3].map(|charger| (ChargerId(charger), 50_000)), "B").unwrap();
    run_days(&mut cooperative, 2);
    cooperative.charge_car(0, 2, 15_000);
    run_days(&mut cooperative, 2);
    assert_eq!(read_balance_wh(&mut cooperative), [205_000, 60_000]);
    cooperative.call(open_dispute(&cooperative, "C3", 0, 20_000));
    // The member's own session does not count against the limit.
    cooperative.call(open_dispute(&cooperative, "C2", 1, 15_000));
    let decision = open_dispute(&cooperative, "C2", 0, 10_001);
    let session = decision.session.clone();
    cooperative.assert_refusal(decision, "spent_wh=10000");
    cooperative.call(ResolveDispute { session, made_good_wh: 10_000, resolution: "granted".into() });
    cooperative.assert_refusal(open_dispute(&cooperative, "C1", 0, 1), "spent_wh=0");
}

#[test]
fn dispute_returns_an_own_session_after_a_thiefs_written_off_advance() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 2]);
    replace_phone(&mut cooperative, 1);
    run_days(&mut cooperative, 1);
    cooperative.try_top_up(0, &[(ChargerId(0), 50_000)], "B").unwrap();
    run_days(&mut cooperative, 2);
    cooperative.charge_car(0, 2, 5_000);
    cooperative.spread_updates();
    cooperative.call(open_dispute(&cooperative, "C2", 1, 5_000));
    assert_eq!(read_balance_wh(&mut cooperative), [120_000, 30_000]);
    run_days(&mut cooperative, 2);
    assert_eq!(cooperative.get_balances_minor([Chargebacks]), [0]);
}

#[test]
fn decision_forgives_no_session_that_a_dispute_has_returned() {
    let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 2]);
    run_days(&mut cooperative, 1);
    for charger in ["C1", "C2"] {
        cooperative.call(open_dispute(&cooperative, charger, 0, DRIVER_LIMIT_WH));
    }
    replace_phone(&mut cooperative, 1);
    run_days(&mut cooperative, 1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    run_days(&mut cooperative, 2);
    let net_minor: i64 = cooperative.get_balances_minor([PrepaidCredit, Chargebacks]).iter().sum();
    assert_eq!(net_minor, -4_000, "the member gets each session back once");
}

#[test]
fn member_owes_only_what_a_dispute_and_a_decision_have_both_returned() {
    for (made_good_wh, owed_wh) in [(0, 0), (10_000, 10_000), (30_000, 30_000)] {
        let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 3]);
        run_days(&mut cooperative, 1);
        cooperative.call(open_dispute(&cooperative, "C3", 0, DRIVER_LIMIT_WH));
        let decision = open_dispute(&cooperative, "C2", 0, made_good_wh);
        cooperative.call(decision);
        replace_phone(&mut cooperative, 1);
        run_days(&mut cooperative, 1);
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        for _ in 0..2 {
            run_days(&mut cooperative, 2);
            assert_eq!(read_balance_wh(&mut cooperative), [100_000 + owed_wh, 60_000 - owed_wh]);
            assert_eq!(cooperative.get_balances_minor([Chargebacks]), [owed_wh * 40 / 1_000]);
            assert!(cooperative.reconcile_books().is_balanced);
            cooperative.restart_office();
        }
        block_member(&mut cooperative);
        cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
        assert_eq!(cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false }).amount_minor, 4_000);
    }
}

#[test]
fn refund_of_a_thiefs_disputed_and_forgiven_advances_leaves_no_debt() {
    for made_good_wh in [10_000, DRIVER_LIMIT_WH] {
        let mut cooperative = create_cooperative(&[DRIVER_LIMIT_WH; 2]);
        run_days(&mut cooperative, 1);
        cooperative.call(open_dispute(&cooperative, "C1", 0, DRIVER_LIMIT_WH));
        cooperative.call(open_dispute(&cooperative, "C2", 0, made_good_wh));
        block_member(&mut cooperative);
        for charger in ["C1", "C2"] {
            cooperative.call(RefundPayment { reference: format!("dispute {charger}, entry 0") });
        }
        cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
        cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
        let refund_minor: i64 = cooperative.call(ListPayables).iter().map(|row| row.amount_minor).sum();
        assert_eq!(refund_minor, 4_000, "made_good_wh={made_good_wh}");
        assert!(cooperative.reconcile_books().is_balanced);
    }
}

/// Member 0 pays 80.00, and a thief's two sessions are still open when 30 kWh are granted for them.
pub fn grant_forgiveness_before_closes(cooperative: &mut Cooperative) -> [u32; 2] {
    let sequences = [1, 2].map(|charger| cooperative.start_session(0, charger, DRIVER_LIMIT_WH));
    replace_phone(cooperative, 1);
    cooperative.try_top_up(0, &[1, 2].map(|charger| (ChargerId(charger), 50_000)), "B").unwrap();
    for _ in 0..2 {
        cooperative.spread_updates_among([0, 1, 2, 4, 5].into_iter());
        cooperative.advance_time(11 * DAY_S);
    }
    assert_eq!(cooperative.get_statement(0, None).forgiven_wh, 30_000);
    sequences
}

#[test]
fn member_owes_the_forgiveness_grant_that_later_closes_make_unnecessary() {
    for (delivered_wh, forgiven_wh, refund_minor) in [(0, 0, 8_000), (20_000, 10_000, 6_800), (30_000, 30_000, 6_800)] {
        let mut cooperative = create_cooperative(&[]);
        let sequences = grant_forgiveness_before_closes(&mut cooperative);
        (1..).zip(sequences).for_each(|(charger, sequence)| cooperative.close_session(charger, sequence, delivered_wh));
        for _ in 0..2 {
            run_days(&mut cooperative, 2);
            let expected_minor = [30_000 - forgiven_wh, forgiven_wh].map(|energy_wh| energy_wh * 40 / 1_000);
            assert_eq!(cooperative.get_balances_minor([Chargebacks, Losses]), expected_minor);
            assert_eq!(cooperative.get_statement(0, None).forgiven_wh, forgiven_wh);
            cooperative.restart_office();
        }
        block_member(&mut cooperative);
        cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
        let refund = cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
        assert_eq!(refund.amount_minor, refund_minor, "delivered_wh={delivered_wh}");
    }
}

#[test]
fn thiefs_advance_that_arrives_later_cancels_the_debt_for_a_forgiveness_grant() {
    let mut cooperative = create_cooperative(&[]);
    cooperative.charge_car(0, 3, DRIVER_LIMIT_WH);
    let sequences = grant_forgiveness_before_closes(&mut cooperative);
    cooperative.close_session(2, sequences[1], 0);
    cooperative.spread_updates_among([0, 1, 2, 4, 5].into_iter());
    assert_eq!(cooperative.get_balances_minor([Chargebacks, Losses]), [1_200, 0]);
    run_days(&mut cooperative, 3);
    assert_eq!(cooperative.get_balances_minor([Chargebacks, RefundsOwed]), [0, 0]);
    assert_eq!(read_balance_wh(&mut cooperative), [170_000, 30_000]);
}

/// Member 0 repays an advance of 30 kWh at C5 by a deposit that its retirement overtakes. Returns what is forgiven.
fn repay_advance_late(mut cooperative: Cooperative, requested_wh: u32) -> i64 {
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.charge_car(0, 5, DRIVER_LIMIT_WH);
    cooperative.spread_updates();
    cooperative.try_top_up(0, &[(ChargerId(5), 100_000)], "LATE").unwrap();
    cooperative.plug_in(0, 5, requested_wh);
    schedule_retirement(&cooperative, "C5", 0);
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.plug_in(0, 0, 0);
    cooperative.spread_updates_among(0..5);
    if !cooperative.call(ListLateSales).is_empty() {
        cooperative.call(DecideLateSales { charger: "C5".into(), sequence: None, is_accepted: true });
    }
    assert!(cooperative.reconcile_books().is_balanced);
    cooperative.get_statement(0, None).forgiven_wh
}

#[test]
fn late_deposit_repays_an_own_advance_after_a_theft() {
    let mut cooperative = create_cooperative(&[20_000]);
    replace_phone(&mut cooperative, 1);
    cooperative.try_top_up(0, &[(ChargerId(1), 20_000)], "B").unwrap();
    run_days(&mut cooperative, 2);
    assert_eq!(repay_advance_late(cooperative, 5_000), 0);
}

#[test]
fn late_deposit_without_a_sale_repays_an_advance() {
    let [control, forgiven_wh] = [5_000, 0].map(|paid_wh| repay_advance_late(create_cooperative(&[]), paid_wh));
    assert_eq!(control, 0, "control");
    assert_eq!(forgiven_wh, 0, "the deposit repays the advance");
}

/// Member 0 owes 30 kWh at C5 and tops up 100 kWh there. The office gets the deposit before or after it has replaced that
/// credit, and it is final only if `is_final`. Returns the member's credit less any debt, and what is forgiven.
fn deposit_before_retirement(is_stolen: bool, is_final: bool, is_replaced_first: bool) -> [i64; 2] {
    let mut cooperative = create_cooperative(&[]);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.charge_car(0, 5, DRIVER_LIMIT_WH);
    cooperative.spread_updates();
    if is_stolen {
        replace_phone(&mut cooperative, 1);
    }
    cooperative.try_top_up(0, &[(ChargerId(5), 100_000)], "LATE").unwrap();
    cooperative.plug_in(0, 5, 0);
    if is_final {
        cooperative.spread_updates();
    }
    schedule_retirement(&cooperative, "C5", 0);
    if !is_replaced_first {
        cooperative.spread_updates_among(0..5);
        cooperative.visit_office(0);
    }
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.plug_in(0, 0, 0);
    cooperative.spread_updates_among(0..5);
    cooperative.restart_office();
    assert!(cooperative.reconcile_books().is_balanced);
    let [_, forgiven_wh] = read_balance_wh(&mut cooperative);
    [-cooperative.get_balances_minor([PrepaidCredit, Chargebacks]).iter().sum::<i64>() * 1_000 / 40, forgiven_wh]
}

#[test]
fn late_deposit_leaves_the_member_as_much_as_a_final_one() {
    for (is_final, is_replaced_first) in [(true, true), (false, true), (false, false)] {
        let energies_wh = deposit_before_retirement(false, is_final, is_replaced_first);
        assert_eq!(energies_wh, [170_000, 0], "is_final={is_final} is_replaced_first={is_replaced_first}");
    }
}

#[test]
fn late_deposit_repays_the_members_share_of_a_thiefs_advance() {
    let [control, energies_wh] = [true, false].map(|is_final| deposit_before_retirement(true, is_final, true));
    assert_eq!(control, [170_000, 0], "control");
    assert_eq!(energies_wh, control, "the member bears one driver limit");
}

/// A late deposit repays 30 kWh at C5, and the member has borrowed `other_wh` at C1 too.
#[test]
fn block_undoes_only_the_forgiven_part_of_a_late_repayment() {
    for other_wh in [0, 10_000, DRIVER_LIMIT_WH] {
        let mut cooperative = create_cooperative(if other_wh > 0 { std::slice::from_ref(&other_wh) } else { &[] });
        cooperative.call(SetAutomaticPlans { is_automatic: false });
        cooperative.charge_car(0, 5, DRIVER_LIMIT_WH);
        cooperative.spread_updates();
        replace_phone(&mut cooperative, 1);
        cooperative.try_top_up(0, &[(ChargerId(5), 100_000)], "LATE").unwrap();
        cooperative.plug_in(0, 5, 0);
        schedule_retirement(&cooperative, "C5", 0);
        (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        cooperative.plug_in(0, 0, 0);
        cooperative.spread_updates_among(0..5);
        cooperative.call(Block { member: "M0".into() });
        (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        let net_minor: i64 = cooperative.get_balances_minor([PrepaidCredit, Chargebacks]).iter().sum();
        assert_eq!((net_minor, cooperative.get_statement(0, None).forgiven_wh), (-6_800, other_wh.into()));
        assert!(cooperative.reconcile_books().is_balanced);
    }
}

/// The retirement of C5 overtakes both the member's own
/// advance of 30 kWh and the deposit that repays it.
#[test]
fn late_deposit_repays_an_own_late_advance_after_a_replaced_phone() {
    let [control_wh, forgiven_wh] = [false, true].map(|is_phone_replaced| {
        let mut cooperative = create_cooperative(&[20_000]);
        cooperative.call(SetAutomaticPlans { is_automatic: false });
        if is_phone_replaced {
            replace_phone(&mut cooperative, 1);
        }
        cooperative.try_top_up(0, &[(ChargerId(1), 20_000)], "B").unwrap();
        run_days(&mut cooperative, 2);
        cooperative.charge_car(0, 5, DRIVER_LIMIT_WH);
        cooperative.try_top_up(0, &[(ChargerId(5), 100_000)], "LATE").unwrap();
        cooperative.plug_in(0, 5, 0);
        schedule_retirement(&cooperative, "C5", 0);
        cooperative.call(RunDuties);
        cooperative.visit_office(1);
        (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        cooperative.plug_in(0, 0, 0);
        cooperative.spread_updates_among(0..5);
        let decision = DecideLateSales { charger: "C5".into(), sequence: None, is_accepted: true };
        assert_eq!(cooperative.call(decision).len(), 1, "is_phone_replaced={is_phone_replaced}");
        assert!(cooperative.reconcile_books().is_balanced);
        cooperative.get_statement(0, None).forgiven_wh
    });
    assert_eq!(control_wh, 0, "control");
    assert_eq!(forgiven_wh, 0, "the deposit repays the advance");
}
