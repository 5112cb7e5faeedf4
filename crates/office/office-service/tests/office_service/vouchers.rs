//! Vouchers in the books.

use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::vouchers::{
    DecideVouchers, IssueVouchers, ListVoucherBatches, ListVoucherSellers, ListVouchers, PrintVouchers, SettleVouchers,
};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::VoucherDecision::{Block, Refund, Sell, Unsell, WriteOff};
use cowbridge_treasury::{Caveat, VoucherDecision};

use crate::cooperative::{CHARGER_COUNT, Cooperative, build_price};
use crate::lost_decisions::finish_restore;
use crate::retirements::{run_days, schedule_retirement};

const SELLER: &str = "Village Shop";
/// Its phone is never enrolled.
const GUEST: usize = 1;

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
