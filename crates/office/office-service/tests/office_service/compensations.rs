//! Each kWh in doubt or in dispute is compensated once, by a make-good, a replacement or a refund.

use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::disputes::{FindDispute, OpenDispute, ResolveDispute};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::lookup::{FindSession, GetCharger};
use cowbridge_office_service::money::{ChargeBack, MakeGood, MarkPaid, RefundAccount, RefundPayment, VoidPayment};
use cowbridge_office_service::reports::{ListMakeGoods, ListPayables};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{Account, Correction, Disputes, SessionKey, Treasury, format_doubt_reference};

use crate::cooperative::{Cooperative, build_price};
use crate::disputed_advances::{create_lending_cooperative, dispute_two_sessions};

fn build_make_good(amount_wh: u32, reference: &str) -> MakeGood {
    let correction = Correction { reference: reference.into(), reason: "in doubt".into() };
    MakeGood { member: "M0".into(), amount_wh, correction }
}

pub fn build_refund() -> RefundAccount {
    RefundAccount { member: "M0".into(), is_forfeited: false }
}

fn build_key(sequence: u32) -> SessionKey {
    SessionKey { charger: "C5".into(), sequence }
}

pub fn open_dispute(cooperative: &Cooperative, sequence: u32) {
    cooperative.call(OpenDispute { session: build_key(sequence), complaint: "no energy".into() });
}

pub fn build_decision(sequence: u32, made_good_wh: u32) -> ResolveDispute {
    ResolveDispute { session: build_key(sequence), made_good_wh, resolution: "true".into() }
}

pub fn close_account(cooperative: &Cooperative) {
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
}

/// Refunds the closed account, and returns all that is payable.
pub fn refund_account(cooperative: &Cooperative) -> i64 {
    (0..2).for_each(|_| _ = cooperative.call(build_refund()));
    let payable_minor: i64 = cooperative.call(ListPayables).iter().map(|row| row.amount_minor).sum();
    let accounts = [Account::RefundsOwed, Account::WrittenOffCredit, Account::UncollectedCredit];
    assert_eq!(cooperative.get_balances_minor(accounts), [-payable_minor, 0, 0]);
    payable_minor
}

/// M0 has bought 50 kWh at C5 for 20.00.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(3);
    cooperative.buy_credit(0, ChargerId(5), "A", "20.00");
    cooperative.buy_credit(1, ChargerId(5), "B", "20.00");
    cooperative
}

#[test]
fn compensated_credit_in_doubt_is_refunded_only_if_the_compensation_is_unspent() {
    for (given_wh, used_wh) in [(25_000, 45_000), (25_000, 30_000), (25_000, 0), (10_000, 30_000), (30_000, 0)] {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.start_session(0, 5, 30_000);
        cooperative.close_session(5, sequence, 5_000);
        cooperative.try_top_up(0, &[(ChargerId(0), 1_000)], "C").unwrap();
        cooperative.spread_updates();
        cooperative.fork_log(1, 5);
        cooperative.spread_updates();
        assert_eq!(cooperative.get_statement(0, None).balance.written_off_wh, 25_000);
        cooperative.call(build_price(90, 30));
        cooperative.call(build_make_good(given_wh, "G"));
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.spread_updates();
        if used_wh > 0 {
            cooperative.charge_car(0, 0, used_wh);
            cooperative.spread_updates();
        }
        close_account(&cooperative);
        assert_eq!(refund_account(&cooperative), i64::from(46_000 - used_wh) * 40 / 1_000, "given_wh={given_wh}");
    }
}

#[test]
fn leaver_is_refunded_a_dispute_whenever_it_is_decided() {
    for step in ["collected", "uncollected", "closed"] {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.start_session(0, 5, 10_000);
        cooperative.close_session(5, sequence, 10_000);
        cooperative.spread_updates();
        cooperative.call(build_price(90, 30));
        open_dispute(&cooperative, sequence);
        if step == "closed" {
            close_account(&cooperative);
        }
        cooperative.call(build_decision(sequence, 10_000));
        match step {
            "collected" => _ = cooperative.try_collect(0, ChargerId(5)).unwrap(),
            "uncollected" => _ = cooperative.call(RefundPayment { reference: format!("dispute C5, entry {sequence}") }),
            _ => {}
        }
        if step != "closed" {
            close_account(&cooperative);
        }
        cooperative.assert_refusal(build_decision(sequence, 10_000), "no open dispute");
        assert_eq!(refund_account(&cooperative), 2_000, "step={step}");
    }
}

/// Lets M0 use 25 kWh at C5, and opens a dispute of that session. Returns its sequence number.
fn dispute_new_session(cooperative: &mut Cooperative) -> u32 {
    let sequence = cooperative.start_session(0, 5, 25_000);
    cooperative.close_session(5, sequence, 25_000);
    cooperative.spread_updates();
    open_dispute(cooperative, sequence);
    sequence
}

#[test]
fn disputed_gift_is_never_refunded() {
    for step in ["collected", "uncollected", "closed", "refunded"] {
        let mut cooperative = create_cooperative();
        cooperative.call(build_make_good(40_000, "G"));
        cooperative.try_collect(0, ChargerId(5)).unwrap();
        cooperative.spread_updates();
        let sequences = [(); 3].map(|()| dispute_new_session(&mut cooperative));
        let is_closed_first = ["closed", "refunded"].contains(&step);
        if is_closed_first {
            close_account(&cooperative);
        }
        if step == "refunded" {
            assert_eq!(refund_account(&cooperative), 0);
        }
        for sequence in sequences {
            cooperative.call(build_decision(sequence, 25_000));
            let refund = || cooperative.call(RefundPayment { reference: format!("dispute C5, entry {sequence}") });
            match step {
                "collected" => _ = cooperative.try_collect(0, ChargerId(5)).unwrap(),
                "uncollected" => assert_eq!(refund().amount_minor, refund().amount_minor),
                _ => {}
            }
        }
        if !is_closed_first {
            close_account(&cooperative);
        }
        assert_eq!(refund_account(&cooperative), 2_000, "step={step}");
    }
}

#[test]
fn dispute_of_a_leaver_first_repays_a_chargeback() {
    for is_refunded_first in [false, true] {
        let mut cooperative = create_cooperative();
        let sequence = dispute_new_session(&mut cooperative);
        cooperative.call(ChargeBack { reference: "A".into() });
        close_account(&cooperative);
        if is_refunded_first {
            assert_eq!(refund_account(&cooperative), 0);
        }
        cooperative.call(build_decision(sequence, 25_000));
        assert_eq!(refund_account(&cooperative), 0, "is_refunded_first={is_refunded_first}");
        assert_eq!(cooperative.get_balances_minor([Account::Chargebacks, Account::Losses]), [0, 0]);
    }
}

#[test]
fn refund_waits_for_a_pending_session() {
    let mut cooperative = create_cooperative();
    cooperative.start_session(0, 5, 30_000);
    cooperative.plug_in(2, 5, 0);
    cooperative.visit_office(2);
    close_account(&cooperative);
    cooperative.assert_refusal(build_refund(), "not final");
    cooperative.spread_updates();
    assert_eq!(refund_account(&cooperative), 800);
}

#[test]
fn make_good_can_reuse_a_void_reference() {
    let cooperative = create_cooperative();
    for amount_wh in [10_000, 10_000, 7_000] {
        (0..2).for_each(|_| _ = cooperative.call(build_make_good(amount_wh, "G")));
        let amounts_wh = Vec::from_iter(cooperative.call(ListMakeGoods).iter().map(|row| row.amount_wh));
        assert_eq!(amounts_wh, [i64::from(amount_wh)]);
        cooperative.call(VoidPayment { reference: "G".into() });
    }
}

fn carry_updates(cooperative: &mut Cooperative, phone: usize, chargers: &[usize]) {
    chargers.iter().for_each(|&charger| _ = cooperative.plug_in(phone, charger, 0));
}

/// Has C5 convicted while only `voters` have seen its last entries.
fn convict_charger(cooperative: &mut Cooperative, voters: &[usize]) {
    carry_updates(cooperative, 2, &[&[5], voters].concat());
    cooperative.fork_log(1, 5);
    cooperative.visit_office(1);
    cooperative.call(RunDuties);
}

/// Returns the credit of M0 that is in doubt at C5, and what has been given for it.
fn get_doubt_wh(cooperative: &Cooperative) -> [i64; 2] {
    let drivers = cooperative.call(GetCharger { name: "C5".into() }).affected_drivers;
    let driver = drivers.iter().find(|driver| driver.member == "M0").unwrap();
    [driver.in_doubt_wh, driver.compensated_wh]
}

fn collect_credit_wh(cooperative: &mut Cooperative) -> i64 {
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.call(RunDuties);
    assert!(cooperative.reconcile_books().is_balanced);
    cooperative.get_statement(0, None).closing.credit_wh
}

#[test]
fn compensated_credit_is_not_replaced_when_the_doubt_ends() {
    for given_wh in [30_000, 10_000] {
        let mut cooperative = create_cooperative();
        cooperative.charge_car(1, 5, 1_000);
        cooperative.spread_updates();
        cooperative.start_session(0, 5, 30_000);
        convict_charger(&mut cooperative, &[0]);
        cooperative.spread_updates_among([0, 2, 3, 4].into_iter());
        let summary = cooperative.call(cowbridge_office_service::money::MakeGoodAll { reason: "fraud".into() });
        assert_eq!((summary.compensated_wh, summary.skipped_wh), (0, 30_000), "the charger is convicted");
        assert_eq!(get_doubt_wh(&cooperative), [30_000, 0]);
        cooperative
            .assert_refusal(build_make_good(30_001, &format_doubt_reference("C5", "1")), "uncompensated_wh=30000");
        cooperative.call(build_make_good(given_wh, "G"));
        cooperative.restart_office();
        cooperative.spread_updates();
        assert_eq!(collect_credit_wh(&mut cooperative), 50_000);
        assert_eq!(get_doubt_wh(&cooperative), [i64::from(given_wh); 2]);
    }
}

#[test]
fn close_that_becomes_final_after_a_dispute_returns_no_credit_again() {
    // What the last close has returned is in doubt. What an earlier one has returned would be replaced.
    for has_later_session in [false, true] {
        let mut cooperative = create_cooperative();
        let sequence = cooperative.start_session(0, 5, 20_000);
        cooperative.spread_updates();
        cooperative.close_session(5, sequence, 2_000);
        if has_later_session {
            cooperative.charge_car(0, 5, 1_000);
        }
        convict_charger(&mut cooperative, &[0, 1, 2]);
        open_dispute(&cooperative, sequence);
        cooperative.call(build_decision(sequence, 20_000));
        cooperative.spread_updates();
        assert_eq!(cooperative.get_statement(0, None).sessions[0].spent_wh, 2_000);
        assert_eq!(get_doubt_wh(&cooperative), [18_000; 2]);
        let expected_wh = if has_later_session { 49_000 } else { 50_000 };
        assert_eq!(collect_credit_wh(&mut cooperative), expected_wh);
        close_account(&cooperative);
        assert_eq!(refund_account(&cooperative), expected_wh * 40 / 1_000);
    }
}

#[test]
fn dispute_stays_with_its_driver_if_another_branch_becomes_final() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.start_session(0, 5, 30_000);
    cooperative.close_session(5, sequence, 30_000);
    // M1 has complained of a pending session with the same number.
    let treasury = Treasury::open(&cooperative.get_directory().get_database_path()).unwrap();
    let driver = cooperative.get_statement(1, None).member.driver.unwrap();
    treasury
        .write_atomically(|| Disputes::new(&treasury).insert_dispute(&build_key(sequence), driver, "no", 0))
        .unwrap();
    cooperative.spread_updates();
    cooperative.assert_refusal(build_decision(sequence, 30_000), "spent_wh=0");
    open_dispute(&cooperative, sequence);
    cooperative.call(build_decision(sequence, 30_000));
    cooperative.assert_refusal(build_decision(sequence, 30_000), "no open dispute");
    assert_eq!(Vec::from_iter(cooperative.call(ListMakeGoods).into_iter().map(|row| row.member)), ["M0"]);
}

#[test]
fn chargeback_cancels_the_unpaid_refund_of_a_dispute() {
    let mut cooperative = create_cooperative();
    let sequence = dispute_new_session(&mut cooperative);
    close_account(&cooperative);
    cooperative.call(build_decision(sequence, 25_000));
    assert_eq!(refund_account(&cooperative), 2_000);
    cooperative.call(ChargeBack { reference: "A".into() });
    assert_eq!(refund_account(&cooperative), 0);
    assert_eq!(cooperative.get_balances_minor([Account::Chargebacks, Account::Losses]), [0, 0]);
}

/// M0 gets 25 kWh as a gift, buys 25 kWh for 7.50, and uses and disputes both.
#[test]
fn disputes_refund_exactly_what_was_paid() {
    for steps in [["closed", "rejected"], ["collected", "paid"], ["paid", "collected"], ["paid", "closed"], ["paid"; 2]]
    {
        let mut cooperative = Cooperative::new(1);
        cooperative.call(build_make_good(25_000, "G"));
        cooperative.try_collect(0, ChargerId(5)).unwrap();
        cooperative.call(build_price(30, 20));
        cooperative.buy_credit(0, ChargerId(5), "A", "7.50");
        let sequences = [(); 2].map(|()| dispute_new_session(&mut cooperative));
        let select = |step| sequences.into_iter().zip(steps).filter(move |it| it.1 == step).map(|it| it.0);
        for sequence in select("paid") {
            cooperative.call(build_decision(sequence, 25_000));
            cooperative.call(RefundPayment { reference: format!("dispute C5, entry {sequence}") });
        }
        for sequence in select("collected") {
            cooperative.call(build_decision(sequence, 25_000));
            cooperative.try_collect(0, ChargerId(5)).unwrap();
        }
        close_account(&cooperative);
        select("closed").for_each(|sequence| _ = cooperative.call(build_decision(sequence, 25_000)));
        assert_eq!(refund_account(&cooperative), 750, "steps={steps:?}");
    }
}

#[test]
fn session_that_arrives_after_the_refund_lowers_it_until_it_is_paid() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.start_session(0, 5, 30_000);
    cooperative.call(build_price(90, 30));
    close_account(&cooperative);
    assert_eq!(refund_account(&cooperative), 2_000);
    cooperative.spread_updates();
    assert_eq!(refund_account(&cooperative), 800);
    cooperative.close_session(5, sequence, 10_000);
    cooperative.spread_updates();
    assert_eq!(refund_account(&cooperative), 1_600);
    assert_eq!(cooperative.get_balances_minor([Account::Losses]), [0]);
}

#[test]
fn session_that_arrives_after_a_forfeit_lowers_it() {
    let mut cooperative = create_cooperative();
    let sequence = cooperative.start_session(0, 5, 30_000);
    close_account(&cooperative);
    cooperative.call(RefundAccount { is_forfeited: true, ..build_refund() });
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([Account::ForfeitedCredit, Account::Losses]), [-800, 0]);
    assert_eq!(refund_account(&cooperative), 800);
    cooperative.close_session(5, sequence, 10_000);
    cooperative.spread_updates();
    assert_eq!(refund_account(&cooperative), 1_600);
}

/// Returns the sequence number of the disputed session. With `is_late`, the office has not heard of the second one.
fn dispute_before_second_session(is_late: bool) -> (Cooperative, u32) {
    let mut cooperative = create_cooperative();
    cooperative.call(build_make_good(10_000, "G"));
    cooperative.try_collect(0, ChargerId(5)).unwrap();
    let sequence = cooperative.start_session(0, 5, 50_000);
    cooperative.close_session(5, sequence, 50_000);
    cooperative.spread_updates();
    open_dispute(&cooperative, sequence);
    cooperative.charge_car(0, 5, 10_000);
    if !is_late {
        cooperative.spread_updates();
    }
    (cooperative, sequence)
}

/// The session uses a gift, which is then the credit that was spent last.
#[test]
fn session_that_arrives_after_the_refund_of_a_dispute_lowers_it() {
    let [control, refund_minor] = [false, true].map(|is_late| {
        let (mut cooperative, sequence) = dispute_before_second_session(is_late);
        close_account(&cooperative);
        cooperative.call(build_decision(sequence, 10_000));
        refund_account(&cooperative);
        cooperative.spread_updates();
        refund_account(&cooperative)
    });
    assert_eq!(control, 0, "control");
    assert_eq!(refund_minor, 0, "the dispute refunds nothing");
}

/// As [`session_that_arrives_after_the_refund_of_a_dispute_lowers_it`]. The session has started before the decision.
#[test]
fn session_that_arrives_after_the_refund_of_an_open_accounts_dispute_lowers_it() {
    let [control, refund_minor] = [false, true].map(|is_late| {
        let (mut cooperative, sequence) = dispute_before_second_session(is_late);
        cooperative.call(build_decision(sequence, 10_000));
        cooperative.call(RefundPayment { reference: format!("dispute C5, entry {sequence}") });
        cooperative.spread_updates();
        -cooperative.get_balances_minor([Account::RefundsOwed])[0]
    });
    assert_eq!(control, 0, "control");
    assert_eq!(refund_minor, 0, "the dispute refunds nothing");
}

/// M0 gets 50 kWh and then 10 kWh at C5, each for its price or as a gift, and disputes 10 kWh of a session of 50 kWh.
/// Another session pays 10 kWh at C5, and a third borrows 5 kWh at C4. Returns the refund after each of their steps.
fn list_refunds_minor(prices_minor: [Option<u32>; 2], is_late: bool, is_paid: bool) -> [i64; 2] {
    let mut cooperative = Cooperative::new(1);
    for (reference, amount_wh, price_minor) in [("A", 50_000, prices_minor[0]), ("B", 10_000, prices_minor[1])] {
        if let Some(price_minor) = price_minor {
            cooperative.call(build_price(price_minor, 20));
            cooperative.buy_credit(0, ChargerId(5), reference, &(amount_wh * price_minor / 100_000).to_string());
        } else {
            cooperative.call(build_make_good(amount_wh, reference));
            cooperative.try_collect(0, ChargerId(5)).unwrap();
        }
    }
    let chargers = Vec::new();
    cooperative.call(SignAllowances { cap_wh: 200_000, driver_limit_wh: None, reserve_percent: None, chargers });
    cooperative.spread_updates();
    let disputed = cooperative.start_session(0, 5, 50_000);
    cooperative.close_session(5, disputed, 50_000);
    cooperative.spread_updates();
    open_dispute(&cooperative, disputed);
    let sequences = [(5, 10_000), (4, 5_000)].map(|(charger, wh)| cooperative.start_session(0, charger, wh));
    if !is_late {
        cooperative.spread_updates();
    }
    close_account(&cooperative);
    cooperative.call(build_decision(disputed, 10_000));
    let refund_minor = refund_account(&cooperative);
    let paid_minor = if is_paid { refund_minor } else { 0 };
    if is_paid {
        let ids = cooperative.call(ListPayables).iter().map(|row| row.id).collect();
        cooperative.call(MarkPaid { ids, reference: "ORDER".into() });
    }
    cooperative.spread_updates();
    let open_minor = refund_account(&cooperative);
    cooperative.restart_office();
    cooperative.close_session(5, sequences[0], 2_000);
    cooperative.close_session(4, sequences[1], 0);
    cooperative.spread_updates();
    assert!(cooperative.reconcile_books().is_balanced);
    [open_minor, refund_account(&cooperative)].map(|payable_minor| paid_minor + payable_minor)
}

#[test]
fn unpaid_refund_of_a_dispute_follows_later_sessions_and_closes() {
    for (prices_minor, expected_minor) in
        [([Some(40), None], [0, 320]), ([None, Some(40)], [200, 400]), ([Some(40), Some(90)], [450, 1_220])]
    {
        for is_late in [false, true] {
            let refunds_minor = list_refunds_minor(prices_minor, is_late, false);
            assert_eq!(refunds_minor, expected_minor, "prices_minor={prices_minor:?} is_late={is_late}");
        }
    }
}

#[test]
fn paid_refund_of_a_dispute_is_neither_reclaimed_nor_repeated() {
    for (prices_minor, paid_minor) in [([Some(40), None], 400), ([None, Some(40)], 400), ([Some(40), Some(90)], 1_300)]
    {
        assert_eq!(list_refunds_minor(prices_minor, true, true), [paid_minor; 2], "prices_minor={prices_minor:?}");
    }
}

#[test]
fn dispute_of_an_overdrawn_member_repays_the_overdraft_and_does_not_lapse() {
    let mut cooperative = create_lending_cooperative();
    cooperative.charge_car(0, 0, 25_000);
    let [sequence, _] = dispute_two_sessions(&mut cooperative);
    cooperative.call(build_decision(sequence, 25_000));
    let refund = RefundPayment { reference: format!("dispute C5, entry {sequence}") };
    cooperative.assert_refusal(refund, "overdraft_wh=25000");
    assert_eq!(collect_credit_wh(&mut cooperative), 0);
}

#[test]
fn dispute_finds_a_charger_by_another_unicode_form_of_its_name() {
    let (roster_name, typed_name) = ("Bru\u{308}cke", "Br\u{fc}cke");
    let mut cooperative = Cooperative::with_extra_roster_rows(1, 6, &format!("{roster_name},V,46.86,9.3\n"));
    cooperative.issue_named_charger(roster_name);
    cooperative.buy_credit(0, ChargerId(6), "A", "20.00");
    let sequence = cooperative.start_session(0, 6, 10_000);
    cooperative.close_session(6, sequence, 10_000);
    cooperative.spread_updates_among(0..7);
    let [stored, session] = [roster_name, typed_name].map(|name| SessionKey { charger: name.into(), sequence });
    assert!(cooperative.call(FindSession(stored.clone())).is_some(), "control");
    assert!(cooperative.call(FindSession(session.clone())).is_some());
    cooperative.call(OpenDispute { session: session.clone(), complaint: "no energy".into() });
    cooperative.assert_refusal(OpenDispute { session: stored, complaint: "no energy".into() }, "already has a dispute");
    assert_eq!(cooperative.call(FindDispute(session.clone())).unwrap().charger, roster_name);
    assert_eq!(cooperative.call(ResolveDispute { session, made_good_wh: 10_000, resolution: "true".into() }), 400);
}
