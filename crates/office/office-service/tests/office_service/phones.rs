//! A bakery, member M0, with three vans: `phones[0]` to `phones[2]`.

use cowbridge_office::PhoneTerms;
use cowbridge_office_service::accounts::{Block, CloseAccount, Collect, ReplacePhone, RotateKey};
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::invitations::{CreateInvitation, RedeemInvitation, hash_code};
use cowbridge_office_service::lookup::{GetBacklog, ListStatements};
use cowbridge_office_service::member_account::GetMemberAccount;
use cowbridge_office_service::money::{ChargeBack, ClosePeriod, MakeGood, MarkPaid, RefundAccount, VoidPayment};
use cowbridge_office_service::phones::{
    AddPhone, ChangePhone, FindSharedAccount, InviteOwnPhone, InvitePhone, MonthlyLimit, RemovePhone,
};
use cowbridge_office_service::reports::{GetStatement, ListPayables};
use cowbridge_office_service::restore::{ConfirmDecisions, RecordLostTransfer, ReleaseAllPayments, Resume};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::{
    Bank, Chargebacks, ForfeitedCredit, Losses, PrepaidCredit, RefundsOwed, UncollectedCredit, WrittenOffCredit,
};
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{Correction, DAY_S, DecisionKind, PhoneState, SharedAccount};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cooperative::{CHARGER_COUNT, Cooperative};
use crate::lost_decisions::finish_restore;

const VAN_COUNT: usize = 3;
const SPARE_PHONE: usize = 3;
const RECOVERY_CODE: &str = "ABCD-EFGH-JKMN-0123";

fn build_terms(van: usize, monthly_limit_minor: Option<i64>) -> PhoneTerms {
    PhoneTerms { name: format!("Van {van}"), monthly_limit_minor }
}

fn format_key(van: usize) -> String {
    format!("M0/van {van}")
}

fn add_van(cooperative: &mut Cooperative, van: usize, monthly_limit_minor: Option<i64>) {
    let request = cooperative.build_request(van, &[(ChargerId(van as u32), 1)]);
    let answer =
        cooperative.call(AddPhone { member: "M0".into(), terms: build_terms(van, monthly_limit_minor), request });
    cooperative.phones[van].apply_update(&answer.update).unwrap();
}

pub fn set_limit(cooperative: &Cooperative, van: usize, amount_minor: Option<i64>) {
    cooperative.call(ChangePhone { phone: format_key(van), name: None, limit: Some(MonthlyLimit { amount_minor }) });
}

fn add_vans(cooperative: &mut Cooperative, limits_minor: [Option<i64>; VAN_COUNT]) {
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let limit = Some(MonthlyLimit { amount_minor: limits_minor[0] });
    cooperative.call(ChangePhone { phone: "M0".into(), name: Some("Van 0".into()), limit });
    (1..VAN_COUNT).for_each(|van| add_van(cooperative, van, limits_minor[van]));
}

pub fn create_bakery(limits_minor: [Option<i64>; VAN_COUNT]) -> Cooperative {
    let mut cooperative = Cooperative::new(VAN_COUNT + 1);
    add_vans(&mut cooperative, limits_minor);
    cooperative
}

/// Each van has a charger of its own. Returns what the phone has collected.
#[track_caller]
pub fn collect_wh(cooperative: &mut Cooperative, van: usize) -> u64 {
    let request = cooperative.build_request(van, &[(ChargerId(van as u32), 1)]);
    let answer = cooperative.call(Collect { request, member: None });
    cooperative.phones[van].apply_update(&answer.update).unwrap();
    answer.summary.amount_wh
}

#[track_caller]
fn collect_all_wh(cooperative: &mut Cooperative) -> [u64; VAN_COUNT] {
    std::array::from_fn(|van| collect_wh(cooperative, van))
}

pub fn get_account(cooperative: &Cooperative) -> SharedAccount {
    cooperative.call(FindSharedAccount { member: "M0".into() }).unwrap()
}

fn list_states(cooperative: &Cooperative) -> Vec<PhoneState> {
    get_account(cooperative).phones.iter().map(|phone| phone.state).collect()
}

/// Lets closures be signed, their recalls become final, and the credit return.
fn pass_waiting_time(cooperative: &mut Cooperative) {
    cooperative.spread_updates();
    cooperative.advance_time(32 * DAY_S);
    (0..4).for_each(|_| assert_eq!(cooperative.spread_updates().failures, []));
}

pub fn enable_app(cooperative: &Cooperative) {
    let config = "url = \"http://127.0.0.1\"\nlisten = \"127.0.0.1:0\"\napp_directory = \"app\"";
    std::fs::write(cooperative.get_path("office/app.toml"), config).unwrap();
}

#[test]
fn one_payment_is_shared_and_one_statement_itemizes_the_phones() {
    let mut cooperative = create_bakery([None; VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00");
    assert_eq!(collect_all_wh(&mut cooperative), [250_000; VAN_COUNT]);
    cooperative.charge_car(1, 1, 50_000);
    cooperative.charge_car(2, 2, 10_000);
    cooperative.spread_updates();
    cooperative.import_payments("B,M0,20.00");
    assert_eq!(collect_all_wh(&mut cooperative), [0, 45_000, 5_000]);
    cooperative.call(ClosePeriod::default());
    let (statement, export) = (cooperative.get_statement(0, Some(1)), cooperative.export_period(1));
    let rows = statement.phones.iter().map(|it| (it.name.as_str(), it.drawn_minor, it.energy_wh, it.cost_minor));
    assert_eq!(
        Vec::from_iter(rows),
        [("Van 0", 10_000, 0, 0), ("Van 1", 11_800, 50_000, 2_000), ("Van 2", 10_200, 10_000, 400)]
    );
    assert_eq!((statement.closing.credit_minor, statement.sessions.len(), statement.payments.len()), (29_600, 2, 2));
    let summaries = cooperative.call(ListStatements { period: 1 });
    assert!(summaries.iter().map(|summary| summary.number).eq(1..=summaries.len() as u64));
    assert_eq!(
        (summaries.iter().filter(|summary| summary.member.is_some()).count(), summaries[0].gross_minor),
        (4, 2_400)
    );

    cooperative.call(ChangePhone { phone: format_key(1), name: Some("Truck".into()), limit: None });
    add_van(&mut cooperative, SPARE_PHONE, None);
    cooperative.call(Block { member: "M0".into() });
    cooperative.call(ClosePeriod::default());
    assert_eq!(cooperative.export_period(1), export);
    assert_eq!(cooperative.get_statement(0, Some(2)).opening, statement.closing);
    assert_eq!(cooperative.get_balances_minor([Bank, UncollectedCredit, PrepaidCredit]), [32_000, 0, -29_600]);
}

#[test]
fn statement_counts_the_credit_that_a_phone_has_collected_without_the_shared_balance() {
    let mut cooperative = Cooperative::new(VAN_COUNT + 1);
    cooperative.buy_credit(0, ChargerId(0), "A", "20.00");
    add_vans(&mut cooperative, [None; VAN_COUNT]);
    cooperative.import_payments("B,M0,70.00");
    assert_eq!(collect_all_wh(&mut cooperative), [25_000, 75_000, 75_000]);
    let correction = Correction { reference: "G".into(), reason: "outage".into() };
    cooperative.call(MakeGood { member: format_key(1), amount_wh: 10_000, correction });
    cooperative.call(ClosePeriod::default());
    assert_eq!(collect_wh(&mut cooperative, 1), 10_000);
    let list_drawn_minor =
        |period| Vec::from_iter(cooperative.get_statement(0, period).phones.iter().map(|phone| phone.drawn_minor));
    assert_eq!([Some(1), Some(2), None].map(list_drawn_minor), [[3_000; 3], [0, 400, 0], [3_000, 3_400, 3_000]]);
}

#[test]
fn limit_bounds_the_grants_of_a_month_and_the_credit_of_an_idle_phone() {
    let mut cooperative = create_bakery([Some(4_000), Some(4_000), Some(0)]);
    cooperative.import_payments("A,M0,300.00");
    assert_eq!(collect_all_wh(&mut cooperative), [100_000, 100_000, 0]);
    cooperative.charge_car(0, 0, 80_000);
    cooperative.spread_updates();
    assert_eq!(collect_all_wh(&mut cooperative), [0; VAN_COUNT]);
    assert_eq!(cooperative.get_statement(0, None).closing.uncollected_minor, 22_000);
    cooperative.advance_time(33 * DAY_S);
    assert_eq!(collect_all_wh(&mut cooperative), [80_000, 0, 0]);
    set_limit(&cooperative, 2, None);
    assert_eq!(collect_all_wh(&mut cooperative), [0, 0, 470_000]);
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([UncollectedCredit]), [0]);
}

#[test]
fn phone_that_stays_offline_gets_its_share_through_other_phones() {
    let mut cooperative = create_bakery([None; VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00");
    assert_eq!([0, 1].map(|van| collect_wh(&mut cooperative, van)), [250_000; 2]);
    assert_eq!(cooperative.spread_updates().delivery.amount_wh, 0);
    cooperative.advance_time(DAY_S);
    assert_eq!(cooperative.spread_updates().delivery.amount_wh, 250_000);
    cooperative.spread_updates();
    assert_eq!(cooperative.plug_in(2, 2, 50_000).unwrap().paid_wh, 50_000);
}

#[test]
fn blocked_phone_is_replaced_without_the_others() {
    let mut cooperative = create_bakery([None; VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00");
    collect_all_wh(&mut cooperative);
    assert_eq!(cooperative.call(RemovePhone { phone: format_key(0) }).credit_minor, 10_000);
    cooperative.spread_updates();
    assert!(cooperative.plug_in(0, 0, 1_000).is_none());
    cooperative.charge_car(1, 1, 10_000);
    let request = || cooperative.build_request(SPARE_PHONE, &[]);
    cooperative.assert_refusal(ReplacePhone { member: "M0".into(), request: request() }, "has several phones");
    let answer = cooperative.call(ReplacePhone { member: format_key(0), request: request() });
    cooperative.phones[SPARE_PHONE].apply_update(&answer.update).unwrap();
    cooperative.charge_car(SPARE_PHONE, 0, 10_000);
    cooperative.call(Block { member: format_key(0) });
    pass_waiting_time(&mut cooperative);
    assert_eq!(list_states(&cooperative), [PhoneState::Blocked, PhoneState::Active, PhoneState::Active]);
}

#[test]
fn credit_of_a_removed_phone_returns_to_the_member() {
    for (removed, others) in [(0, [1, 2]), (2, [0, 1])] {
        let mut cooperative = create_bakery([Some(10_000); VAN_COUNT]);
        cooperative.import_payments("A,M0,300.00");
        collect_all_wh(&mut cooperative);
        cooperative.charge_car(removed, removed, 50_000);
        cooperative.call(RemovePhone { phone: format_key(removed) });
        pass_waiting_time(&mut cooperative);
        assert_eq!(
            (list_states(&cooperative)[removed], get_account(&cooperative).balance_minor),
            (PhoneState::Closed, 8_000)
        );
        assert_eq!(cooperative.get_balances_minor([UncollectedCredit, RefundsOwed, WrittenOffCredit]), [-8_000, 0, 0]);
        let backlog = cooperative.call(GetBacklog);
        assert!(backlog.closable_members.is_empty() && backlog.unsettled_members.is_empty());
        cooperative.import_payments("B,M0,20.00");
        others.into_iter().for_each(|van| set_limit(&cooperative, van, None));
        assert_eq!(others.map(|van| collect_wh(&mut cooperative, van)), [125_000; 2]);
        assert_eq!(cooperative.get_statement(0, None).member.format_state(), "active");
        assert_eq!(cooperative.get_balances_minor([UncollectedCredit, PrepaidCredit]), [0, -30_000]);
    }
}

#[test]
fn chargeback_takes_the_shared_balance_and_the_next_payment_repays_the_rest() {
    let mut cooperative = create_bakery([Some(4_000); VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00\nWRONG,M0,5.00");
    collect_all_wh(&mut cooperative);
    cooperative.call(VoidPayment { reference: "WRONG".into() });
    cooperative.call(ChargeBack { reference: "A".into() });
    set_limit(&cooperative, 1, None);
    assert_eq!(collect_all_wh(&mut cooperative), [0; VAN_COUNT]);
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([UncollectedCredit, Chargebacks]), [0, 12_000]);
    cooperative.import_payments("B,M0,200.00");
    assert_eq!(collect_all_wh(&mut cooperative), [0, 200_000, 0]);
    assert_eq!(cooperative.get_balances_minor([Bank, UncollectedCredit, Chargebacks]), [20_000, 0, 0]);
}

#[test]
fn closed_membership_is_refunded_in_one_amount() {
    let mut cooperative = create_bakery([Some(4_000); VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00");
    let give_credit = |member: String| {
        let correction = Correction { reference: "GIFT".into(), reason: "Outage".into() };
        MakeGood { member, amount_wh: 10_000, correction }
    };
    collect_all_wh(&mut cooperative);
    cooperative.assert_refusal(give_credit("M0".into()), "has several phones");
    cooperative.call(give_credit(format_key(2)));
    assert_eq!(collect_all_wh(&mut cooperative), [0, 0, 10_000]);
    cooperative.charge_car(1, 1, 50_000);
    let close_account = || CloseAccount { member: "M0".into(), waiting_days: 30 };
    let refund_account = |is_forfeited| RefundAccount { member: "M0".into(), is_forfeited };
    (0..2).for_each(|van| _ = cooperative.call(Block { member: format_key(van) }));
    pass_waiting_time(&mut cooperative);
    cooperative.assert_refusal(close_account(), "block");
    assert_eq!(list_states(&cooperative), [PhoneState::Blocked, PhoneState::Blocked, PhoneState::Active]);
    cooperative.call(Block { member: "M0".into() });
    pass_waiting_time(&mut cooperative);
    assert_eq!(cooperative.call(GetBacklog).closable_members, ["M0"]);
    assert_eq!(cooperative.call(close_account()).refund_minor, 28_000);
    cooperative.assert_refusal(refund_account(false), "has not returned");
    (0..3).for_each(|_| _ = cooperative.spread_updates());
    assert_eq!(cooperative.call(GetBacklog).unsettled_members, ["M0"]);
    assert_eq!(cooperative.call(refund_account(true)).amount_minor, 28_000);
    assert_eq!(cooperative.get_balances_minor([RefundsOwed, ForfeitedCredit]), [0, -28_000]);
    assert_eq!(cooperative.call(refund_account(false)).amount_minor, 28_000);
    let payables = cooperative.call(ListPayables);
    assert_eq!(
        Vec::from_iter(payables.iter().map(|it| (it.member_id.as_deref(), it.amount_minor))),
        [(Some("M0"), 28_000)]
    );
    cooperative.call(MarkPaid { ids: vec![payables[0].id], reference: "ORDER".into() });
    assert_eq!(
        cooperative.get_balances_minor([Bank, UncollectedCredit, PrepaidCredit, ForfeitedCredit]),
        [2_000, 0, 0, 0]
    );
    assert!(cooperative.get_statement(0, None).member.is_closed);
    // The leaver has got this money twice.
    cooperative.call(ChargeBack { reference: "A".into() });
    cooperative.spread_updates();
    assert_eq!(cooperative.get_balances_minor([Chargebacks, Losses]), [30_000, 0]);
}

#[test]
fn invitations_keep_a_share_and_need_an_unlimited_phone_with_its_recovery_code() {
    let mut cooperative = Cooperative::new(VAN_COUNT + 1);
    enable_app(&cooperative);
    let keys = Vec::from_iter(cooperative.phones.iter().map(|phone| phone.get_public_key()));
    let redeem_code =
        |code: &str, van: usize| RedeemInvitation::new(code, keys[van]).with_recovery_code(Some(RECOVERY_CODE));
    let invite_from =
        |van: usize, code: &str, terms| InviteOwnPhone { key: keys[van], recovery_code_hash: hash_code(code), terms };
    let invitation = cooperative.call(InvitePhone { member: "M0".into(), terms: build_terms(0, None) });
    cooperative.call(redeem_code(&invitation.code, 0));
    cooperative.assert_refusal(redeem_code(&invitation.code, 1), "wrong, used or expired");
    cooperative.assert_refusal(invite_from(0, "0000", build_terms(1, None)), "recovery code");
    cooperative.assert_refusal(invite_from(0, RECOVERY_CODE, build_terms(0, None)), "already has a phone");
    cooperative.assert_refusal(invite_from(0, RECOVERY_CODE, build_terms(1, Some(-1))), "monthly_limit_minor=-1");
    let invitation = cooperative.call(invite_from(0, RECOVERY_CODE, build_terms(1, Some(4_000))));
    cooperative.import_payments("A,M0,300.00");
    assert_eq!(collect_wh(&mut cooperative, 0), 650_000);
    cooperative.call(redeem_code(&invitation.code, 1));
    let account = cooperative.call(GetMemberAccount { driver: get_account(&cooperative).phones[1].driver });
    assert_eq!((account.member_id.as_str(), account.uncollected_wh, account.payments.len()), ("M0", 100_000, 1));
    cooperative.assert_refusal(invite_from(1, RECOVERY_CODE, build_terms(2, None)), "has a monthly limit");

    let invitation = cooperative.call(CreateInvitation { member: format_key(1), replaces_phone: true });
    cooperative.call(redeem_code(&invitation.code, 2));
    assert_eq!(collect_wh(&mut cooperative, 2), 100_000);
    let invitations =
        Vec::from_iter((2..10).map(|van| cooperative.call(invite_from(0, RECOVERY_CODE, build_terms(van, None)))));
    cooperative.assert_refusal(invite_from(0, RECOVERY_CODE, build_terms(10, None)), "phone_count=10");
    cooperative.call(Block { member: "M0".into() });
    cooperative.assert_refusal(redeem_code(&invitations[0].code, SPARE_PHONE), "wrong, used or expired");
    assert_eq!(cooperative.get_balances_minor([UncollectedCredit, PrepaidCredit]), [0, -30_000]);
}

#[test]
fn invitation_is_void_once_its_inviter_is_blocked_limited_or_has_another_key() {
    type Event = fn(&Cooperative);
    let events: [(Event, bool); 6] = [
        (|_| {}, true),
        (|it| _ = it.call(Block { member: format_key(0) }), false),
        (|it| _ = it.call(RemovePhone { phone: format_key(0) }), false),
        (|it| _ = it.call(ReplacePhone { member: format_key(0), request: it.build_request(SPARE_PHONE, &[]) }), false),
        (|it| set_limit(it, 0, Some(4_000)), false),
        (
            |it| {
                let [old_key, new_key] = [0, SPARE_PHONE].map(|van| it.phones[van].get_public_key());
                it.call(RotateKey { old_key, new_key, recovery_code_hash: hash_code(RECOVERY_CODE) });
            },
            false,
        ),
    ];
    for (index, (apply_event, is_valid)) in events.into_iter().enumerate() {
        let mut cooperative = Cooperative::new(VAN_COUNT + 1);
        enable_app(&cooperative);
        let keys = Vec::from_iter(cooperative.phones.iter().map(|phone| phone.get_public_key()));
        let [first, second] =
            [0, 1].map(|van| cooperative.call(InvitePhone { member: "M0".into(), terms: build_terms(van, None) }));
        cooperative.call(RedeemInvitation::new(&first.code, keys[0]).with_recovery_code(Some(RECOVERY_CODE)));
        let (recovery_code_hash, terms) = (hash_code(RECOVERY_CODE), build_terms(2, None));
        let third = cooperative.call(InviteOwnPhone { key: keys[0], recovery_code_hash, terms });
        apply_event(&cooperative);
        assert_eq!(get_account(&cooperative).invitations.len(), 1 + usize::from(is_valid), "index={index}");
        let result = cooperative.try_call(RedeemInvitation::new(&third.code, keys[2]));
        assert_eq!(result.is_ok(), is_valid, "index={index}");
        cooperative.call(RedeemInvitation::new(&second.code, keys[1]));
        cooperative.import_payments("A,M0,30.00");
        assert!(collect_wh(&mut cooperative, 1) >= 25_000, "index={index}");
    }
}

#[test]
fn value_beyond_the_largest_grant_stays_in_the_balance() {
    let mut cooperative = create_bakery([None, Some(0), Some(0)]);
    cooperative.import_payments("A,M0,600000.00\nB,M0,600000.00");
    assert_eq!(collect_wh(&mut cooperative, 0), 2_147_483_625);
    assert_eq!(get_account(&cooperative).balance_minor, 120_000_000 - 85_899_345);
}

#[test]
fn backlog_of_over_a_thousand_entries_is_booked_once() {
    let (mut cooperative, mut session_count) = (create_bakery([None; VAN_COUNT]), 0);
    cooperative.import_payments("A,M0,3000.00");
    collect_all_wh(&mut cooperative);
    cooperative.spread_updates();
    for _ in 0..23 {
        for _ in 0..15 {
            (0..VAN_COUNT).for_each(|van| cooperative.charge_car(van, van, 1_000));
            session_count += VAN_COUNT;
        }
        (0..3 * CHARGER_COUNT).for_each(|index| _ = cooperative.plug_in(VAN_COUNT + 1, index % CHARGER_COUNT, 0));
    }
    let last_sequences = [0, 1, 2].map(|van| cooperative.start_session(van, van, 1_000));
    assert!(last_sequences.iter().sum::<u32>() > 1_000, "last_sequences={last_sequences:?}");
    assert_eq!(cooperative.spread_updates().failures, []);
    session_count += VAN_COUNT;
    assert_eq!(cooperative.get_statement(0, None).sessions.len(), session_count);
    assert_eq!(cooperative.get_balances_minor([PrepaidCredit]), [40 * session_count as i64 - 300_000]);
}

#[test]
fn shared_balance_that_a_lost_file_has_refunded_is_not_refunded_again() {
    let mut cooperative = create_bakery([Some(4_000); VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00");
    collect_all_wh(&mut cooperative);
    cooperative.call(Block { member: "M0".into() });
    pass_waiting_time(&mut cooperative);
    cooperative.back_up_office();
    cooperative.restore_office("office", &["backup"]);
    let (file_id, holder) = ("LOST".into(), AccountHolder::Member("M0".into()));
    cooperative.call(RecordLostTransfer { file_id, holder, amount_minor: 30_000 });
    finish_restore(&cooperative);
    cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 30 });
    (0..3).for_each(|_| _ = cooperative.spread_updates());
    cooperative.call(RefundAccount { member: "M0".into(), is_forfeited: false });
    assert_eq!(cooperative.call(ListPayables).iter().map(|payable| payable.amount_minor).sum::<i64>(), 0);
    assert_eq!(cooperative.get_balances_minor([Bank, UncollectedCredit, PrepaidCredit, RefundsOwed]), [0; 4]);
}

#[test]
fn mirror_restores_phones_limits_and_the_balance() {
    let mut cooperative = Cooperative::new(VAN_COUNT + 1);
    cooperative.start_mirror();
    add_vans(&mut cooperative, [Some(4_000); VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00");
    collect_all_wh(&mut cooperative);
    let expected = serde_json::to_value(get_account(&cooperative)).unwrap();
    cooperative.restore_office("office", &["mirror"]);
    assert_eq!(serde_json::to_value(get_account(&cooperative)).unwrap(), expected);
    set_limit(&cooperative, 1, None);
    assert_eq!(collect_all_wh(&mut cooperative), [0, 450_000, 0]);
}

#[test]
fn restore_without_a_mirror_learns_phones_and_draws_from_the_ledger() {
    for (is_payment_in_backup, vans) in [(false, [2, 1, 0]), (true, [0, 1, 2])] {
        let mut cooperative = Cooperative::new(VAN_COUNT + 1);
        if is_payment_in_backup {
            cooperative.import_payments("A,M0,300.00");
        }
        cooperative.back_up_office();
        add_van(&mut cooperative, 1, Some(4_000));
        add_van(&mut cooperative, 2, Some(6_000));
        cooperative.import_payments("A,M0,300.00");
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        collect_all_wh(&mut cooperative);
        (0..VAN_COUNT).for_each(|van| cooperative.charge_car(van, van, 10_000));
        cooperative.spread_updates();
        let expected = serde_json::to_value(get_account(&cooperative)).unwrap();

        cooperative.restore_on_new_machine();
        for van in vans {
            assert_eq!(collect_wh(&mut cooperative, van), 0);
        }
        cooperative.import_payments("A,M0,300.00");
        cooperative.spread_updates();
        cooperative.call(ConfirmDecisions { kinds: DecisionKind::ALL.into() });
        cooperative.call(Resume { writes_off_unmatched: false });
        cooperative.call(ReleaseAllPayments { ignores_missing_records: false });
        assert_eq!(cooperative.spread_updates().failures, []);
        assert_eq!(serde_json::to_value(get_account(&cooperative)).unwrap(), expected);
        assert_eq!(collect_all_wh(&mut cooperative), [0; VAN_COUNT]);
        assert_eq!(cooperative.get_balances_minor([Bank, UncollectedCredit, PrepaidCredit]), [30_000, 0, -28_800]);
    }
}

#[test]
fn restored_balance_waits_for_the_release_of_payments() {
    let mut cooperative = create_bakery([Some(4_000); VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00");
    collect_wh(&mut cooperative, 0);
    cooperative.back_up_office();
    cooperative.restore_on_new_machine();
    cooperative.spread_updates();
    cooperative.call(ConfirmDecisions { kinds: DecisionKind::ALL.into() });
    cooperative.call(Resume { writes_off_unmatched: false });
    assert_eq!(collect_all_wh(&mut cooperative), [0; VAN_COUNT]);
    cooperative.call(ReleaseAllPayments { ignores_missing_records: false });
    assert_eq!(collect_all_wh(&mut cooperative), [0, 100_000, 100_000]);
}

#[test]
fn crash_after_the_signature_of_a_draw_books_it_once() {
    let mut cooperative = create_bakery([None; VAN_COUNT]);
    cooperative.import_payments("A,M0,300.00");
    cooperative.lose_commits(|cooperative| assert_eq!(collect_wh(cooperative, 1), 250_000));
    assert_eq!(collect_all_wh(&mut cooperative), [250_000, 0, 250_000]);
    assert_eq!(cooperative.get_balances_minor([UncollectedCredit, PrepaidCredit]), [0, -30_000]);
}

#[test]
fn random_histories_keep_the_members_money_and_the_limits() {
    for seed in 0..6 {
        let (mut random, limits_minor) = (ChaCha8Rng::seed_from_u64(seed), [None, Some(3_000), Some(8_000)]);
        let (mut cooperative, mut references) = (create_bakery(limits_minor), Vec::new());
        for step in 0..40 {
            let van = random.random_range(0..VAN_COUNT);
            let is_active = list_states(&cooperative)[van] == PhoneState::Active;
            match random.random_range(0..20) {
                0..4 => {
                    _ = cooperative.import_payments(&format!(
                        "{},M0,{}.37",
                        references.push_mut(format!("R{step}")),
                        random.random_range(1..200)
                    ))
                }
                4 if !references.is_empty() => {
                    _ = cooperative.call(ChargeBack { reference: references.swap_remove(0) })
                }
                5 if is_active => _ = cooperative.call(RemovePhone { phone: format_key(van) }),
                6..9 => _ = cooperative.advance_time(random.random_range(1..25) * DAY_S),
                9 => _ = cooperative.call(DeliverPayments),
                10..14 if is_active => _ = collect_wh(&mut cooperative, van),
                14..18 if is_active => {
                    if let Some(terms) = cooperative.plug_in(van, van, random.random_range(1..60) * 1_000) {
                        cooperative.close_session(van, terms.sequence, terms.paid_wh / 2);
                    }
                }
                _ => {
                    assert_eq!(cooperative.spread_updates().failures, [], "seed={seed}");
                    cooperative.call(ClosePeriod { allows_stale_ledger: true, ..Default::default() });
                }
            }
            for (phone, limit_minor) in get_account(&cooperative).phones.iter().zip(limits_minor) {
                assert!(
                    limit_minor.is_none_or(|limit_minor| phone.drawn_minor <= limit_minor),
                    "seed={seed}, {phone:?}"
                );
            }
        }
        pass_waiting_time(&mut cooperative);
        let ([bank_minor, loss_minor], statement) = (
            cooperative.get_balances_minor([Bank, Losses]),
            cooperative.call(GetStatement { member: "M0".into(), period: None }),
        );
        let (closing, cost_minor) = (statement.closing, statement.phones.iter().map(|it| it.cost_minor).sum::<i64>());
        let held_minor =
            closing.credit_minor + closing.uncollected_minor + closing.written_off_minor - closing.debt_minor;
        assert_eq!(held_minor + cost_minor, bank_minor + loss_minor, "seed={seed}");
    }
}
