//! Vouchers in the books.

use cowbridge_office::PhoneTerms;
use cowbridge_office_service::accounts::{self, CloseAccount};
use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::money::{ClosePeriod, MakeGood, RefundAccount};
use cowbridge_office_service::phones::{AddPhone, FindSharedAccount, RemovePhone};
use cowbridge_office_service::reports::GetStatement;
use cowbridge_office_service::retirement::{AcceptAuthorizedSales, ListLateSales};
use cowbridge_office_service::tariffs::{AssignTariff, SetTariff};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_office_service::vouchers::{
    DecideVouchers, IssueVouchers, ListVoucherBatches, ListVoucherSellers, ListVouchers, PrintVouchers, SettleVouchers,
};
use cowbridge_protocol::{ChargerId, TariffPrices, is_guest};
use cowbridge_treasury::Account::*;
use cowbridge_treasury::VoucherDecision::{Block, Refund, Sell, Unsell, WriteOff};
use cowbridge_treasury::{Caveat, Correction, DAY_S, VoucherDecision};

use crate::abandonments;
use crate::cooperative::{CHARGER_COUNT, Cooperative, build_price};
use crate::lost_decisions::finish_restore;
use crate::retirements::{run_days, schedule_retirement};

const SELLER: &str = "Village Shop";
/// Its phone is never enrolled.
const GUEST: usize = 1;
const SURVIVORS: std::ops::Range<usize> = 4..6;

fn build_order(voucher_count: u16) -> IssueVouchers {
    let (charger, seller) = ("C5".into(), SELLER.into());
    IssueVouchers { charger, seller, voucher_count, value_minor: 2_000, commission_basis_points: 500 }
}

fn create_cooperative() -> Cooperative {
    let cooperative = Cooperative::new(2);
    let config = "url = \"https://app.example.org\"\nlisten = \"127.0.0.1:0\"";
    std::fs::write(cooperative.get_path("office/app.toml"), config).unwrap();
    cooperative
}

fn print_links(cooperative: &Cooperative, batch: &str) -> Vec<String> {
    let sheet = cooperative.call(PrintVouchers { batch: batch.into(), numbers: None });
    sheet.vouchers.into_iter().map(|voucher| voucher.url).collect()
}

/// Each voucher has 50 kWh for 20.00, of which the seller keeps 1.00. Returns the batch and its links.
fn issue_batch(cooperative: &Cooperative, voucher_count: u16) -> (String, Vec<String>) {
    let batch = cooperative.call(build_order(voucher_count)).batch.unwrap();
    let links = print_links(cooperative, &batch);
    (batch, links)
}

fn redeem_voucher(cooperative: &mut Cooperative, phone: usize, link: &str) {
    cooperative.phones[phone].add_voucher(link.parse().unwrap()).unwrap();
    cooperative.plug_in(phone, 5, 0);
}

fn build_decision(batch: &str, numbers: &str, decision: VoucherDecision) -> DecideVouchers {
    DecideVouchers { batch: batch.into(), numbers: (!numbers.is_empty()).then(|| numbers.into()), decision }
}

fn list_states(cooperative: &Cooperative, batch: &str) -> Vec<&'static str> {
    cooperative.call(ListVouchers { batch: batch.to_lowercase() }).iter().map(|row| row.state.get_name()).collect()
}

#[test]
fn books_follow_a_voucher_from_the_stock_to_the_payout_of_the_host() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(5), "A", "4.00");
    let (batch, links) = issue_batch(&cooperative, 4);
    cooperative.call(build_price(50, 30));
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([OwedBySellers, SoldVouchers]), [0, 0]);
    cooperative.call(build_decision(&batch, "1-2", Sell));
    assert_eq!(cooperative.get_balances_minor([OwedBySellers, SoldVouchers, VoucherCommissions]), [3_800, -4_000, 200]);

    redeem_voucher(&mut cooperative, 0, &links[0]);
    redeem_voucher(&mut cooperative, GUEST, &links[2]);
    cooperative.charge_car(0, 5, 20_000);
    cooperative.charge_car(GUEST, 5, 10_000);
    assert_eq!(cooperative.spread_updates().failures, []);
    assert_eq!(list_states(&cooperative, &batch), ["redeemed", "sold", "redeemed", "unsold"]);
    let accounts = [OwedBySellers, SoldVouchers, PrepaidCredit, OwedToHosts];
    assert_eq!(cooperative.get_balances_minor(accounts), [5_700, -2_000, -3_200, -900]);
    let statement = cooperative.get_statement(0, None);
    let line = &statement.account_lines[0];
    assert_eq!((&*line.text, line.energy_wh, line.amount_minor), ("Voucher redeemed", 50_000, 2_000));
    assert_eq!((statement.closing.credit_wh, statement.closing.credit_minor), (40_000, 1_600));

    let build_settlement =
        |amount_minor| SettleVouchers { seller: "village  shop".into(), amount_minor, reference: "R1".into() };
    (0..2).for_each(|_| assert_eq!(cooperative.call(build_settlement(5_000)).owed_minor, 700));
    cooperative.assert_refusal(build_settlement(700), "has already settled amount_minor=5000");
    assert_eq!(cooperative.get_balances_minor([OwedBySellers, Cash]), [700, 5_000]);
    cooperative.call(ClosePeriod { allows_stale_ledger: false, expected_period: None });
    cooperative.restart_office();
    cooperative.charge_car(GUEST, 5, 40_000);
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit]), [-1_600]);
}

#[test]
fn stolen_voucher_that_is_redeemed_waits_for_a_decision_in_either_order_of_events() {
    for is_block_first in [true, false] {
        let mut cooperative = create_cooperative();
        let (batch, links) = issue_batch(&cooperative, 5);
        cooperative.call(build_decision(&batch, "1", Sell));
        links[1..3].iter().for_each(|link| redeem_voucher(&mut cooperative, GUEST, link));
        if !is_block_first {
            cooperative.spread_updates();
        }
        assert_eq!(cooperative.call(build_decision(&batch, "", Block)).len(), 4);
        cooperative.spread_updates();
        [0, 3].iter().for_each(|&index| redeem_voucher(&mut cooperative, GUEST, &links[index]));
        cooperative.spread_updates();
        assert_eq!(list_states(&cooperative, &batch), ["redeemed", "in doubt", "in doubt", "blocked", "blocked"]);
        let books = cooperative.reconcile_books();
        assert_eq!((books.discrepancies, books.caveats), (vec![], vec![Caveat::VouchersInDoubt { voucher_count: 2 }]));
        cooperative.call(build_decision(&batch, "2", Sell));
        cooperative.call(build_decision(&batch, "", WriteOff));
        let accounts = [OwedBySellers, VouchersInDoubt, SoldVouchers, Losses, PrepaidCredit];
        assert_eq!(cooperative.get_balances_minor(accounts), [3_800, 0, 0, 2_000, -6_000]);
    }
}

#[test]
fn refund_needs_a_block_and_a_later_redemption_is_a_loss() {
    let mut cooperative = create_cooperative();
    let (batch, links) = issue_batch(&cooperative, 3);
    cooperative.call(build_decision(&batch, "", Sell));
    cooperative.call(build_decision(&batch, "3", Unsell));
    cooperative.assert_refusal(build_decision(&batch, "1", Refund), "is sold, and cannot be refunded");
    cooperative.call(build_decision(&batch, "1,2", Block));
    cooperative.call(build_decision(&batch, "", Refund));
    redeem_voucher(&mut cooperative, GUEST, &links[0]);
    cooperative.spread_updates();
    assert_eq!(list_states(&cooperative, &batch), ["redeemed", "refunded", "unsold"]);
    assert_eq!(cooperative.get_balances_minor([OwedBySellers, Cash, SoldVouchers, Losses]), [3_800, -4_000, 0, 2_000]);
}

#[test]
fn retired_charger_strands_its_vouchers_and_the_rest_of_a_guest_is_replaced() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "1.20");
    let (_, links) = issue_batch(&cooperative, 3);
    redeem_voucher(&mut cooperative, GUEST, &links[0]);
    cooperative.spread_updates();
    schedule_retirement(&cooperative, "C5", 0);
    assert_eq!(run_days(&mut cooperative, 3, 1, 0..CHARGER_COUNT), ["C5"]);
    assert_eq!(cooperative.call(ListVoucherBatches)[0].stranded_count, 2);
    cooperative.assert_refusal(build_order(1), "cannot issue vouchers for charger \"C5\"");
    cooperative.plug_in(GUEST, 4, 0);
    cooperative.charge_car(GUEST, 4, 50_000);
    cooperative.spread_updates_among(0..5);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, OwedToHosts]), [0, -1_590]);
}

#[test]
fn batches_blocks_and_redemptions_return_after_a_restore_and_a_mirror_keeps_the_rest() {
    for has_mirror in [false, true] {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        if has_mirror {
            cooperative.start_mirror();
        }
        let (batch, links) = issue_batch(&cooperative, 12);
        cooperative.call(build_decision(&batch, "1-2", Sell));
        cooperative.call(build_decision(&batch, "3", Block));
        redeem_voucher(&mut cooperative, GUEST, &links[0]);
        cooperative.charge_car(GUEST, 5, 10_000);
        cooperative.spread_updates();
        if has_mirror {
            cooperative.restore_office("office", &["backup", "mirror"]);
        } else {
            cooperative.restore_on_new_machine();
            cooperative.assert_refusal(build_order(1), "office resume");
            (0..2).for_each(|_| _ = cooperative.spread_updates());
            finish_restore(&cooperative);
            assert_eq!(list_states(&cooperative, &batch)[..3], ["redeemed", "unsold", "blocked"]);
            cooperative.call(build_decision(&batch, "1-2", Sell));
        }
        assert_eq!(cooperative.spread_updates().failures, []);
        assert_eq!(print_links(&cooperative, &batch), links[3..]);
        assert_eq!(cooperative.call(ListVoucherSellers)[0].owed_minor, 3_800);
        assert_eq!(cooperative.get_balances_minor([SoldVouchers, PrepaidCredit]), [-2_000, -1_600]);
    }
}

#[test]
fn batch_outlasts_a_crash_before_the_commit() {
    let mut cooperative = create_cooperative();
    cooperative.lose_commits(|cooperative| _ = issue_batch(cooperative, 11));
    cooperative.spread_updates();
    assert_eq!(cooperative.call(ListVoucherBatches)[0].unsold_count, 11);
}

#[test]
fn invalid_requests_name_their_field_and_sign_nothing() {
    let cooperative = create_cooperative();
    cooperative.assert_refusal(build_order(0), "count=0 must be from 1 to 500");
    cooperative.assert_refusal(IssueVouchers { value_minor: 0, ..build_order(1) }, "value_minor=0");
    cooperative.assert_refusal(IssueVouchers { seller: " ".into(), ..build_order(1) }, "seller=\"\"");
    cooperative.assert_refusal(IssueVouchers { commission_basis_points: 10_000, ..build_order(1) }, "commission");
    assert!(cooperative.call(ListVoucherBatches).is_empty());
    let (batch, _) = issue_batch(&cooperative, 2);
    cooperative.assert_refusal(build_decision("V000000", "", Block), "there is no voucher batch=\"V000000\"");
    cooperative.assert_refusal(build_decision(&batch, "1-3", Block), "has no voucher number=3");
    cooperative.assert_refusal(build_decision(&batch, "2-1", Block), "has the part \"2-1\"");
    cooperative.assert_refusal(build_decision(&batch, "1", WriteOff), "is unsold, and cannot be written off");
    let settlement = SettleVouchers { seller: "Inn".into(), amount_minor: 1, reference: "R".into() };
    cooperative.assert_refusal(settlement, "no voucher batch has seller=\"Inn\"");
    assert_eq!(list_states(&cooperative, &batch), ["unsold"; 2]);
}

fn get_guest_name(cooperative: &Cooperative) -> String {
    format!("#{}", cooperative.phones[GUEST].get_driver().unwrap().0)
}

fn pass_waiting_time(cooperative: &mut Cooperative) {
    cooperative.spread_updates();
    cooperative.advance_time(32 * DAY_S);
    (0..4).for_each(|_| assert_eq!(cooperative.spread_updates().failures, []));
}

#[test]
fn guest_pays_a_tariff_with_a_voucher_from_before_a_price_change() {
    let mut cooperative = create_cooperative();
    let (_, links) = issue_batch(&cooperative, 1);
    cooperative.call(build_price(50, 30));
    cooperative.call(SetTariff {
        name: "fast".into(),
        standard_prices: TariffPrices { price_minor_per_kwh: 75, payout_minor_per_kwh: 45 },
        windows: Vec::new(),
        effective_time: None,
        time_zone: Some("UTC".into()),
        allows_loss: false,
    });
    let chargers = Some(vec!["C5".into()]);
    cooperative.call(AssignTariff {
        name: "fast".into(),
        chargers,
        connector: 0,
        effective_time: None,
        allows_loss: false,
    });
    cooperative.spread_updates();
    redeem_voucher(&mut cooperative, GUEST, &links[0]);
    cooperative.visit_office(GUEST);
    let terms = cooperative.plug_in(GUEST, 5, 20_000).unwrap();
    assert_eq!(terms.paid_wh, 30_000);
    cooperative.close_session(5, terms.sequence, 10_000);
    assert_eq!(cooperative.spread_updates().failures, []);
    let statement = cooperative.call(GetStatement { member: get_guest_name(&cooperative), period: None });
    assert_eq!((statement.sessions[0].energy_wh, statement.sessions[0].cost_minor), (Some(10_000), 600));
    assert_eq!((statement.closing.credit_wh, statement.closing.credit_minor), (35_000, 1_400));
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, OwedToHosts]), [-1_400, -450]);
    cooperative.call(ClosePeriod::default());
}

#[test]
fn voucher_of_a_second_phone_is_on_the_statement_and_returns_to_the_member_with_its_removal() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let terms = PhoneTerms { name: "Van".into(), monthly_limit_minor: Some(1_000) };
    let request = cooperative.build_request(1, &[(ChargerId(5), 1)]);
    let answer = cooperative.call(AddPhone { member: "M0".into(), terms, request });
    cooperative.phones[1].apply_update(&answer.update).unwrap();
    let (batch, links) = issue_batch(&cooperative, 1);
    redeem_voucher(&mut cooperative, 1, &links[0]);
    redeem_voucher(&mut cooperative, 0, &links[0]);
    cooperative.charge_car(1, 5, 10_000);
    assert_eq!(cooperative.spread_updates().failures, []);
    let statement = cooperative.get_statement(0, None);
    let lines = Vec::from_iter(statement.account_lines.iter().map(|line| (&*line.text, line.amount_minor)));
    assert_eq!((lines, statement.closing.credit_minor), (vec![("Voucher redeemed", 2_000)], 1_600));
    assert_eq!(cooperative.call(ListVouchers { batch })[0].redeemer.as_deref(), Some("M0"));
    cooperative.call(RemovePhone { phone: "M0/Van".into() });
    pass_waiting_time(&mut cooperative);
    assert_eq!(cooperative.call(FindSharedAccount { member: "M0".into() }).unwrap().balance_minor, 1_600);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, UncollectedCredit, Losses]), [0, -1_600, 0]);
}

#[test]
fn member_who_leaves_is_refunded_the_rest_of_a_voucher() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let (_, links) = issue_batch(&cooperative, 1);
    redeem_voucher(&mut cooperative, 0, &links[0]);
    cooperative.charge_car(0, 5, 10_000);
    cooperative.call(accounts::Block { member: "M0".into() });
    pass_waiting_time(&mut cooperative);
    assert_eq!(cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 30 }).refund_minor, 1_600);
    (0..3).for_each(|_| _ = cooperative.spread_updates());
    assert_eq!(cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false }).amount_minor, 1_600);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, SoldVouchers, Losses]), [0, 0, 0]);
}

#[test]
fn member_who_enrolls_after_a_key_record_of_a_guest_gets_no_guest_number() {
    let mut cooperative = create_cooperative();
    let (_, links) = issue_batch(&cooperative, 1);
    redeem_voucher(&mut cooperative, GUEST, &links[0]);
    cooperative.spread_updates();
    cooperative.call(accounts::Block { member: get_guest_name(&cooperative) });
    cooperative.spread_updates();
    cooperative.restart_office();
    cooperative.buy_credit(0, ChargerId(5), "A", "4.00");
    assert!(!is_guest(cooperative.phones[0].get_driver().unwrap()));
    assert_eq!(cooperative.plug_in(GUEST, 5, 1_000), None);
    assert_eq!(cooperative.spread_updates().failures, []);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit]), [-2_400]);
}

/// Member 0 and the guest each take 20 kWh from a voucher at C5, whose validators are destroyed. Returns the batch and its
/// links, once the log is abandoned.
fn redeem_in_blocked_log() -> (Cooperative, String, Vec<String>) {
    let mut cooperative = create_cooperative();
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.try_collect(0, ChargerId(5)).unwrap();
    let (batch, links) = issue_batch(&cooperative, 3);
    cooperative.spread_updates();
    for phone in [0, GUEST] {
        redeem_voucher(&mut cooperative, phone, &links[phone]);
        cooperative.charge_car(phone, 5, 20_000);
    }
    cooperative.spread_updates_among(SURVIVORS);
    ["C0", "C1", "C2", "C3"].into_iter().for_each(|name| schedule_retirement(&cooperative, name, 30));
    cooperative.call(abandonments::build_decision(None));
    (cooperative, batch, links)
}

#[test]
fn booked_redemptions_of_an_abandoned_log_stay_after_its_conviction() {
    let (mut cooperative, batch, links) = redeem_in_blocked_log();
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(SURVIVORS));
    cooperative.install_charger(5);
    let (twin, finder) = (cooperative.chargers.len() - 1, cooperative.phones.len() - 1);
    cooperative.clear_relay_cache(finder);
    cooperative.phones[finder].add_voucher(links[2].parse().unwrap()).unwrap();
    cooperative.plug_in(finder, twin, 1_000).unwrap();
    cooperative.chargers.pop();
    cooperative.spread_updates_among(SURVIVORS);
    assert!(cooperative.chargers[4].get_node().get_evidence().contains_key(&ChargerId(5)));
    cooperative.restart_office();
    assert_eq!(cooperative.spread_updates_among(SURVIVORS).failures, []);
    assert_eq!(list_states(&cooperative, &batch), ["redeemed", "redeemed", "unsold"]);
    assert_eq!(cooperative.reconcile_books().discrepancies, []);
}

#[test]
fn redemptions_in_a_blocked_log_are_booked_when_it_is_abandoned() {
    let (mut cooperative, batch, links) = redeem_in_blocked_log();
    for _ in 0..2 {
        (0..3).for_each(|_| assert_eq!(cooperative.spread_updates_among(SURVIVORS).failures, []));
        assert_eq!(list_states(&cooperative, &batch), ["redeemed", "redeemed", "unsold"]);
        let accounts = [PrepaidCredit, OwedToHosts, Chargebacks, Losses];
        assert_eq!(cooperative.get_balances_minor(accounts), [-2_400, -1_200, 0, 0]);
        cooperative.restart_office();
    }
    // The successor log sells the rest of both vouchers, and redeems only the third.
    for (phone, link, expected_wh) in [(0, &links[GUEST], 30_000), (GUEST, &links[2], 80_000)] {
        cooperative.plug_in(phone, 5, 0);
        redeem_voucher(&mut cooperative, phone, link);
        assert_eq!(cooperative.plug_in(phone, 5, 100_000).unwrap().paid_wh, expected_wh, "phone={phone}");
    }
    (0..2).for_each(|_| assert_eq!(cooperative.spread_updates_among(SURVIVORS).failures, []));
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, SoldVouchers, Chargebacks, Losses]), [0; 4]);
}

/// The guest takes `energy_wh` from a voucher at C5, which has been retired behind a closed road. The office has not
/// heard of that yet. Returns the batch.
fn redeem_at_retired_charger(energy_wh: u32) -> (Cooperative, String) {
    let mut cooperative = create_cooperative();
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    let (batch, links) = issue_batch(&cooperative, 1);
    cooperative.call(build_decision(&batch, "", Sell));
    cooperative.spread_updates();
    redeem_voucher(&mut cooperative, GUEST, &links[0]);
    (energy_wh > 0).then(|| cooperative.charge_car(GUEST, 5, energy_wh));
    cooperative.plug_in(GUEST, 5, 0);
    schedule_retirement(&cooperative, "C5", 0);
    assert_eq!(cooperative.call(RunDuties).retired_chargers, ["C5"]);
    (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    (cooperative, batch)
}

fn carry_late_entries(cooperative: &mut Cooperative) {
    cooperative.plug_in(GUEST, 0, 0);
    (0..3).for_each(|_| assert_eq!(cooperative.spread_updates_among(0..5).failures, []));
}

/// Returns what the guest can buy at all chargers in service.
fn spend_remaining_credit(cooperative: &mut Cooperative) -> u32 {
    (0..5).filter_map(|charger| cooperative.plug_in(GUEST, charger, 100_000)).map(|terms| terms.paid_wh).sum()
}

#[test]
fn late_redemption_pays_for_its_accepted_sale_and_its_rest_is_replaced() {
    let (mut cooperative, batch) = redeem_at_retired_charger(20_000);
    carry_late_entries(&mut cooperative);
    assert_eq!(cooperative.call(ListLateSales).len(), 1);
    assert_eq!(list_states(&cooperative, &batch), ["sold"]);
    cooperative.call(AcceptAuthorizedSales);
    for _ in 0..2 {
        let accounts = [OwedToHosts, PrepaidCredit, SoldVouchers, Overdrafts, Chargebacks, Losses];
        assert_eq!(cooperative.get_balances_minor(accounts), [-600, -1_200, 0, 0, 0, 0]);
        cooperative.restart_office();
        assert_eq!(cooperative.spread_updates_among(0..5).failures, []);
    }
    assert_eq!(list_states(&cooperative, &batch), ["redeemed"]);
    assert_eq!(cooperative.call(ListVoucherBatches)[0].stranded_count, 0);
    assert_eq!(spend_remaining_credit(&mut cooperative), 30_000);
    assert_eq!(cooperative.spread_updates_among(0..5).failures, []);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit, Overdrafts, Chargebacks, Losses]), [0; 4]);
}

#[test]
fn late_redemption_without_a_sale_is_replaced_unless_its_voucher_is_refunded() {
    for (is_refunded, state, expected_wh) in [(false, "redeemed", 50_000), (true, "refunded", 0)] {
        let (mut cooperative, batch) = redeem_at_retired_charger(0);
        if is_refunded {
            [Block, Refund]
                .into_iter()
                .for_each(|decision| _ = cooperative.call(build_decision(&batch, "1", decision)));
        }
        carry_late_entries(&mut cooperative);
        assert_eq!(list_states(&cooperative, &batch), [state]);
        assert_eq!(spend_remaining_credit(&mut cooperative), expected_wh);
        assert_eq!(cooperative.get_balances_minor([SoldVouchers, Losses]), [0; 2]);
    }
}

#[test]
fn late_redemption_of_a_voucher_that_is_valid_at_a_successor_is_not_booked() {
    let mut cooperative = create_cooperative();
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    let (batch, links) = issue_batch(&cooperative, 1);
    cooperative.spread_updates();
    redeem_voucher(&mut cooperative, GUEST, &links[0]);
    cooperative.charge_car(GUEST, 5, 20_000);
    cooperative.plug_in(GUEST, 5, 0);
    let (charger, request) = ("C5".into(), cooperative.build_enrollment("C5-2", "C6").request);
    cooperative.call(ReplaceCharger { charger, successor: None, request, grace_days: 0, is_only_office: true });
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    assert_eq!(cooperative.call(ListVoucherBatches)[0].charger, "C5-2");
    carry_late_entries(&mut cooperative);
    cooperative.call(AcceptAuthorizedSales);
    assert_eq!(list_states(&cooperative, &batch), ["unsold"]);
    assert_eq!(cooperative.get_balances_minor([OwedToHosts, PrepaidCredit, Chargebacks]), [-600, 0, 800]);
}

#[test]
fn make_good_reaches_a_guest_who_is_never_online() {
    let mut cooperative = create_cooperative();
    let (_, links) = issue_batch(&cooperative, 1);
    redeem_voucher(&mut cooperative, GUEST, &links[0]);
    cooperative.charge_car(GUEST, 5, 50_000);
    cooperative.spread_updates();
    let correction = Correction { reference: "G".into(), reason: "Faulty meter".into() };
    cooperative.call(MakeGood { member: get_guest_name(&cooperative), amount_wh: 10_000, correction });
    pass_waiting_time(&mut cooperative);
    assert_eq!(cooperative.get_balances_minor([UncollectedCredit, PrepaidCredit]), [0, -400]);
    assert_eq!(cooperative.plug_in(GUEST, 5, 50_000).unwrap().paid_wh, 10_000);
}

/// An open bug. Remove `should_panic` together with it.
#[test]
#[should_panic(expected = "the stolen voucher buys nothing")]
fn batch_whose_record_a_restore_has_lost_can_be_blocked() {
    let [control, has_bought] = [true, false].map(|is_batch_carried| {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        let (batch, links) = issue_batch(&cooperative, 2);
        is_batch_carried.then(|| cooperative.spread_updates());
        cooperative.restore_on_new_machine();
        (0..2).for_each(|_| _ = cooperative.spread_updates());
        finish_restore(&cooperative);
        _ = cooperative.try_call(build_decision(&batch, "1-2", Block));
        cooperative.spread_updates();
        redeem_voucher(&mut cooperative, GUEST, &links[0]);
        cooperative.plug_in(GUEST, 5, 1_000).is_some()
    });
    assert!(!control, "control");
    assert!(!has_bought, "the stolen voucher buys nothing");
}
