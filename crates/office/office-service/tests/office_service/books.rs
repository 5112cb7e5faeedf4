//! The books in money.

use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::bank::{CreatePaymentFile, PlanTransfers, SetBankAccount};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::{ImportChargers, ImportPayments};
use cowbridge_office_service::money::*;
use cowbridge_office_service::prices::SetPrice;
use cowbridge_office_service::reports::{ListPayables, ListPayouts};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::banking::{AccountHolder, BankAccount};
use cowbridge_treasury::{Correction, DAY_S, HostStatements, NetworkReports, Organization, Treasury, VatLine};

use crate::cooperative::{Cooperative, build_file, build_price};
use crate::simulated_bank::format_iban;

#[test]
fn energy_keeps_its_price_and_a_sale_keeps_the_payout_rate_of_its_time() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative.charge_car(0, 0, 20_000);
    cooperative.call(build_price(60, 45));
    cooperative.buy_credit(0, ChargerId(0), "B", "6.00");
    [100_000, 100_000, 35_000].into_iter().for_each(|energy_wh| cooperative.charge_car(0, 0, energy_wh));
    cooperative.spread_updates();
    let costs_minor =
        Vec::from_iter(cooperative.get_statement(0, None).sessions.iter().map(|session| session.cost_minor));
    assert_eq!(costs_minor, [800, 4_000, 4_000, 1_200 + 300]);
    let balances_minor = cooperative.get_balances_minor([Bank, PrepaidCredit, Revenue, Vat, OwedToHosts]);
    assert_eq!(balances_minor, [10_600, -300, -9_528, -772, -(20 * 30 + 235 * 45)]);
}

#[test]
fn payment_is_priced_at_its_booking_date() {
    let cooperative = Cooperative::new(1);
    cooperative.call(SetPrice { effective_time: Some(cooperative.advance_time(0) + 3 * DAY_S), ..build_price(50, 30) });
    cooperative.import_payments("A,M0,10");
    cooperative.advance_time(6 * DAY_S);
    cooperative
        .call(ImportPayments(build_file("reference,member_id,amount,date\nB,M0,10,2027-01-02\nC,M0,10,2027-01-05")));
    let payments = cooperative.get_statement(0, None).payments;
    assert_eq!(Vec::from_iter(payments.iter().map(|payment| payment.amount_wh)), [25_000, 25_000, 20_000]);
}

#[test]
fn payout_above_the_price_needs_confirmation() {
    let cooperative = Cooperative::new(1);
    cooperative.assert_refusal(build_price(4, 300), "3.00 CHF for a kWh that costs 0.04 CHF");
    cooperative.call(SetPrice { allows_loss: true, ..build_price(4, 300) });
}

#[test]
fn closed_period_survives_a_late_close_new_names_and_a_conviction() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(5), "A", "20.00");
    cooperative.charge_car(0, 5, 5_000);
    let sequence = cooperative.start_session(0, 5, 10_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    let expected = cooperative.export_period(1);

    cooperative.close_session(5, sequence, 4_000);
    cooperative.charge_car(0, 5, 16_000);
    cooperative.spread_updates();
    cooperative.import_names("Renamed");
    cooperative.call(SetOrganization {
        organization: Organization { name: "N".into(), address: "A".into(), vat_number: None },
    });
    cooperative.fork_log(0, 5);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    assert_eq!(cooperative.export_period(1), expected);
    let [first, second] = [1, 2].map(|period| cooperative.get_statement(0, Some(period)));
    assert_eq!(
        [first.closing.credit_minor, second.opening.credit_minor, second.closing.credit_minor],
        [1_400, 1_400, 1_000]
    );
    assert_eq!([first, second].map(|statement| statement.vat_lines[0].gross_minor), [600, 640 - 240]);
    assert_eq!(cooperative.get_balances_minor([OwedToHosts, WithheldPayouts]), [0, -450 - 300]);

    let build_release = || ReleasePayout { charger: "C5".into(), is_forfeited: false };
    assert_eq!(cooperative.call(build_release()), 750);
    cooperative.assert_refusal(build_release(), "no closed period withholds");
    assert_eq!(cooperative.call(ListPayouts { period: None }).1[0].payable_minor, 750);
    cooperative.call(ClosePeriod::default());
    cooperative.call(RunDuties);
    let ids = Vec::from_iter(cooperative.call(ListPayables).iter().map(|payable| payable.id));
    assert_eq!(cooperative.call(MarkPaid { ids: ids.clone(), reference: "ORDER".into() }), 750);
    cooperative.assert_refusal(MarkPaid { ids, reference: "AGAIN".into() }, "already paid");
    assert_eq!(cooperative.get_balances_minor([Bank, OwedToHosts, WithheldPayouts]), [1_250, 0, 0]);
}

#[test]
fn statements_are_numbered_without_gaps_and_show_vat() {
    let mut cooperative = Cooperative::new(2);
    cooperative.call(ImportChargers(build_file("charger_id,payee,vat_number\nC0,Dairy,CHE-1\nC1,Dairy,")));
    for index in 0..2 {
        cooperative.buy_credit(index, ChargerId::from_index(index), &format!("P{index}"), "40.00");
        cooperative.charge_car(index, index, 50_000);
    }
    cooperative.spread_updates();
    (0..2).for_each(|_| _ = cooperative.call(ClosePeriod::default()));
    let treasury = Treasury::open(&cooperative.get_directory().get_database_path()).unwrap();
    let summaries = [1, 2].map(|period| HostStatements::new(&treasury).list_statements(period, |_| true, 10).unwrap());
    let rows = Vec::from_iter(summaries.iter().flatten().map(|row| (row.number, row.gross_minor, row.vat_minor)));
    assert_eq!(rows, [(1, 2_000, 150), (2, 2_000, 150), (3, 3_000, 225), (4, 0, 0), (5, 0, 0)]);
    let summary = HostStatements::new(&treasury)
        .list_statements(1, |_| true, usize::MAX)
        .unwrap()
        .into_iter()
        .find(|row| row.name.as_deref() == Some("Dairy"));
    let statement = HostStatements::new(&treasury).build_host_statement(summary.unwrap().number).unwrap();
    assert_eq!(
        statement.total,
        VatLine { vat_basis_points: 810, net_minor: 2_775, vat_minor: 225, gross_minor: 3_000 }
    );
    assert_eq!(cooperative.get_balances_minor([Vat, HostCosts]), [225 - 300, 2_775]);
}

#[test]
fn desk_top_up_is_a_payment_and_cannot_take_the_reference_of_another() {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.import_payments("A,M0,80.00");
    assert!(
        cooperative.try_top_up(0, &[(ChargerId(0), 5_000)], "a").unwrap_err().message.contains("80.00 CHF for 200 kWh")
    );
    assert_eq!(
        [(); 2].map(|()| cooperative.try_top_up(0, &[(ChargerId(0), 5_000)], "B").unwrap().is_repeated),
        [false, true]
    );
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 200_000);
    assert_eq!(cooperative.get_statement(0, None).payments[1].kind, "desk");
    assert_eq!(cooperative.get_balances_minor([Bank, Cash, PrepaidCredit]), [8_000, 200, -8_200]);
}

#[test]
fn restart_after_a_conviction_changes_no_figure() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(5), "A", "20.00");
    let sequence = cooperative.start_session(0, 5, 30_000);
    cooperative.close_session(5, sequence, 5_000);
    cooperative.spread_updates();
    cooperative.fork_log(0, 5);
    cooperative.spread_updates();
    let treasury = Treasury::open(&cooperative.get_directory().get_database_path()).unwrap();
    let read_figures = |cooperative: &Cooperative| {
        format!(
            "{:?}",
            (
                cooperative.reconcile_books(),
                NetworkReports::new(&treasury).list_chargers(),
                NetworkReports::new(&treasury).list_stranded_credit()
            )
        )
    };
    let expected = read_figures(&cooperative);
    cooperative.restart_office();
    cooperative.call(RunDuties);
    assert_eq!(read_figures(&cooperative), expected);
    assert_eq!(cooperative.call(ClosePeriod::default()).closing.written_off_wh, 25_000);
    assert_eq!(cooperative.get_balances_minor([WrittenOffCredit]), [-1_000]);
}

#[test]
fn next_payments_repay_a_chargeback_of_collected_credit() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    assert_eq!([(); 2].map(|()| cooperative.call(ChargeBack { reference: "A".into() }).debt_minor), [2_000; 2]);
    assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks]), [0, 2_000]);
    cooperative.import_payments("B,M0,15.00\nC,M0,15.00");
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 25_000);
    assert_eq!(cooperative.get_balances_minor([Bank, Chargebacks, PrepaidCredit]), [3_000, 0, -3_000]);
}

#[test]
fn closed_account_is_refunded_once_at_its_purchase_price_and_takes_no_payment() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    let correction = Correction { reference: "G".into(), reason: "outage".into() };
    cooperative.call(MakeGood { member: "M0".into(), amount_wh: 7_000, correction });
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.call(build_price(90, 30));
    cooperative.charge_car(0, 0, 10_000);
    cooperative.spread_updates();
    cooperative.charge_car(0, 0, 1_000);
    let build_refund = || RefundAccount { member: "M0".into(), is_forfeited: false };
    cooperative.assert_refusal(build_refund(), "close the account first");
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
    assert_eq!([(); 2].map(|()| cooperative.call(build_refund()).amount_minor), [1_600, 0]);
    cooperative.assert_refusal(ImportPayments(build_file("reference,member_id,amount\nB,M0,5")), "closed account");
    let ids = cooperative.call(ListPayables).iter().map(|payable| payable.id).collect();
    assert_eq!(cooperative.call(MarkPaid { ids, reference: "ORDER".into() }), 1_600);
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([RefundsOwed, MakeGoods, Losses, PrepaidCredit]), [0, 0, 40, 0]);
}

#[test]
fn advance_beyond_all_credit_is_repaid_by_the_next_payment() {
    let mut cooperative = Cooperative::new(1);
    cooperative.call(SignAllowances {
        cap_wh: 100_000,
        driver_limit_wh: None,
        reserve_percent: None,
        chargers: Vec::new(),
    });
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.spread_updates();
    (0..2).for_each(|charger| cooperative.charge_car(0, charger, 8_000));
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([Overdrafts, PrepaidCredit, OwedToHosts]), [240, 0, -480]);
    cooperative.call(build_price(50, 30));
    cooperative.buy_credit(0, ChargerId(0), "B", "5.00");
    assert_eq!(cooperative.get_balances_minor([Overdrafts, PrepaidCredit, Losses]), [0, -200, 0]);
    // The 6 kWh cost what was paid for them, as if the payment had come first.
    assert_eq!(cooperative.get_statement(0, None).vat_lines[0].gross_minor, 400 + 300);
}

#[test]
fn refund_is_paid_only_once_its_recall_is_final() {
    let mut cooperative = Cooperative::new(1);
    let organization = Organization { name: "Cooperative".into(), address: "Road".into(), vat_number: None };
    cooperative.call(SetOrganization { organization });
    for (number, holder) in [AccountHolder::Cooperative, AccountHolder::Member("M0".into())].into_iter().enumerate() {
        let account = BankAccount { iban: format_iban(number), ..Default::default() };
        cooperative.call(SetBankAccount { holder, account });
    }
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.try_top_up(0, &[(ChargerId(0), 10_000), (ChargerId(5), 40_000)], "A").unwrap();
    cooperative.spread_updates();
    // C5 sells behind a closed road.
    cooperative.charge_car(0, 5, 30_000);
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
    cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
    let plan_refund = |cooperative: &Cooperative| {
        let transfer = cooperative.call(PlanTransfers).remove(0);
        (transfer.amount_minor, transfer.unrecalled_wh, transfer.is_payable())
    };
    assert_eq!(plan_refund(&cooperative), (2_000, Some(50_000), false));
    (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    assert_eq!(plan_refund(&cooperative), (2_000, Some(40_000), false));
    cooperative.assert_refusal(CreatePaymentFile { execution_date: None }, "no payee with a bank account is owed");
    (0..2).for_each(|_| _ = cooperative.spread_updates());
    assert_eq!(plan_refund(&cooperative), (800, None, true));
    assert_eq!(cooperative.call(CreatePaymentFile { execution_date: None }).total_minor, 800);
    assert_eq!(cooperative.get_balances_minor([RefundsOwed, Losses]), [0, 0]);
}

#[test]
fn statement_lists_an_adjustment_the_closure_and_the_refund() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    cooperative.call(build_price(60, 30));
    cooperative.buy_credit(0, ChargerId(0), "B", "30.00");
    let sequence = cooperative.start_session(0, 0, 50_000);
    cooperative.charge_car(0, 0, 10_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    // The closed period has billed the second session at 0.60, and the first gives back the credit at 0.40.
    cooperative.close_session(0, sequence, 0);
    cooperative.spread_updates();
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
    cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
    let refunds = cooperative.call(ListPayables).into_iter().filter(|payable| payable.member_id.is_some());
    cooperative.call(MarkPaid { ids: refunds.map(|payable| payable.id).collect(), reference: "ORDER".into() });
    cooperative.call(ClosePeriod::default());
    let [first, lines] = [1, 2].map(|period| cooperative.get_statement(0, Some(period)).account_lines);
    let expected = [
        ("Adjustment of the credit's value for earlier sessions", 0, 200),
        ("Account closed, with this credit left", 90_000, 4_600),
        ("Refund of the credit", 90_000, 4_600),
        ("Refund paid", 0, 4_600),
    ];
    assert!(first.is_empty());
    assert_eq!(
        Vec::from_iter(lines.iter().map(|line| (line.text.as_str(), line.energy_wh, line.amount_minor))),
        expected
    );
}
