//! Each kind of decision that a clerk makes after the last backup, followed by the loss of the office's disk.

use cowbridge_office_service::accounts::{Block, CloseAccount, Collect, ReplacePhone};
use cowbridge_office_service::allowance::{ListAllowances, RevokeAllowances, SignAllowances};
use cowbridge_office_service::bank::{CreatePaymentFile, ImportBankFile, SetBankAccount};
use cowbridge_office_service::charger_replacement::ReplaceCharger;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::{ImportChargers, ImportMembers};
use cowbridge_office_service::invitations::{CreateInvitation, ListInvitations, RedeemInvitation, RevokeInvitation};
use cowbridge_office_service::money::{ClosePeriod, MakeGood, RefundPayment, SetOrganization, VoidPayment};
use cowbridge_office_service::reports::{GetMember, ListMakeGoods, ListUnmatchedGrants};
use cowbridge_office_service::restore::{
    ConfirmDecisions, ConfirmPayouts, MatchGrant, RecordLostTransfer, ReleaseAllPayments, Resume,
};
use cowbridge_office_service::retirement::CancelRetirement;
use cowbridge_office_service::validators::{GetValidatorPolicy, PublishPlan, SetAutomaticPlans};
use cowbridge_office_service::{Actor, Collection, ErrorKind, Execute};
use cowbridge_protocol::{ChargerId, PublicKey, SecretKey};
use cowbridge_treasury::Account::*;
use cowbridge_treasury::banking::{AccountHolder, BankAccount};
use cowbridge_treasury::{Correction, DAY_S, DecisionKind, Organization, Role, StaffAccount, StaffAccounts, Treasury};
use serde_json::json;

use crate::cooperative::{Cooperative, build_file, build_price, copy_directory};
use crate::recovery_codes::authorize_rotation;

pub const IBAN: &str = "CH9300762011623852957";

pub fn get_host() -> AccountHolder {
    AccountHolder::Host("Member host 0".into())
}

/// Returns a cooperative that can invite its members, and pay M0 and the host of C0.
pub fn create_cooperative() -> Cooperative {
    let cooperative = Cooperative::new(2);
    let config = "url = \"http://127.0.0.1\"\nlisten = \"127.0.0.1:0\"\napp_directory = \"app\"";
    std::fs::write(cooperative.get_path("office/app.toml"), config).unwrap();
    let organization = Organization { name: "Cooperative".into(), address: "Street 1".into(), vat_number: None };
    cooperative.call(SetOrganization { organization });
    for holder in [AccountHolder::Cooperative, get_host(), AccountHolder::Member("M0".into())] {
        let account: BankAccount = serde_json::from_value(json!({ "iban": IBAN, "town": "Town" })).unwrap();
        cooperative.call(SetBankAccount { holder, account });
    }
    cooperative
}

pub fn build_payment_request() -> CreatePaymentFile {
    serde_json::from_value(json!({})).unwrap()
}

/// Collects as the app does, with no clerk to name the member.
pub fn collect_by_phone(cooperative: &mut Cooperative, phone: usize) -> Collection {
    let answer =
        cooperative.call(Collect { request: cooperative.build_request(phone, &[(ChargerId(0), 1)]), member: None });
    cooperative.phones[phone].apply_update(&answer.update).unwrap();
    answer.summary
}

/// Confirms every kind of decision, and releases the held payments in bulk. Returns their number.
#[track_caller]
pub fn release_all_payments(cooperative: &Cooperative) -> usize {
    cooperative.call(ConfirmDecisions { kinds: DecisionKind::ALL.into() });
    cooperative.call(ReleaseAllPayments { ignores_missing_records: true }).payment_count
}

/// Resumes, and releases the held payments. Returns their number.
#[track_caller]
pub fn finish_restore(cooperative: &Cooperative) -> usize {
    cooperative.call(Resume::default());
    release_all_payments(cooperative)
}

fn invite_member(cooperative: &Cooperative, member: &str) -> String {
    cooperative.call(CreateInvitation { member: member.into(), replaces_phone: true }).code
}

fn create_key(seed: u8) -> PublicKey {
    SecretKey::from([seed; 32]).get_public_key()
}

#[test]
fn refunded_payment_is_not_also_credited() {
    let mut cooperative = create_cooperative();
    cooperative.import_payments("A,M0,40.00");
    cooperative.back_up_office();
    cooperative.call(RefundPayment { reference: "A".into() });
    let file_id = cooperative.call(build_payment_request()).file_id;
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(RecordLostTransfer { file_id, holder: AccountHolder::Member("M0".into()), amount_minor: 4_000 });
    cooperative.import_payments("B,M0,4.00\nC,M1,4.00");
    assert_eq!(finish_restore(&cooperative), 1);
    assert_eq!([0, 1].map(|member| cooperative.try_collect(member, ChargerId(0)).unwrap().amount_wh), [0, 10_000]);
    cooperative.call(RefundPayment { reference: "A".into() });
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 10_000);
    assert_eq!(cooperative.get_balances_minor([Bank, RefundsOwed]), [800, 0]);
}

#[test]
fn grant_of_a_moved_payment_waits_for_the_repeated_move_and_links_no_phone() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    cooperative.import_payments("A,M0,40.00");
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.buy_credit(1, ChargerId(0), "A", "40.00");
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_payments("A,M0,40.00");
    assert_eq!(collect_by_phone(&mut cooperative, 1).member_id.as_deref(), Some("M1"));
    cooperative.assert_refusal(Resume::default(), "1 grants have no payment");
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().held_payment_count, 1);
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.import_payments("A,M1,40.00");
    assert_eq!(finish_restore(&cooperative), 0);
    cooperative.import_payments("B,M0,4.00");
    assert_eq!(collect_by_phone(&mut cooperative, 1).amount_wh, 0);
    assert_eq!(cooperative.try_collect(0, ChargerId(0)).unwrap().amount_wh, 10_000);
    assert_eq!([0, 1].map(|member| cooperative.get_statement(member, None).payments.len()), [2, 1]);
    assert_eq!(cooperative.get_balances_minor([Bank, PrepaidCredit, MakeGoods]), [4_400, -4_400, 0]);
}

#[test]
fn repeated_payments_and_make_goods_wait_for_their_grants() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    let enter_payments = |cooperative: &Cooperative| {
        cooperative.import_payments("UNDATED,M0,4.00");
        cooperative.import_dated_payment("DATED,M0,4.00");
        let correction = Correction { reference: "GIFT".into(), reason: "outage".into() };
        cooperative.call(MakeGood { member: "M0".into(), amount_wh: 10_000, correction });
    };
    enter_payments(&cooperative);
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 3);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    enter_payments(&cooperative);
    assert_eq!(collect_by_phone(&mut cooperative, 0).held_payment_count, 3);
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 0);
    cooperative.advance_time(2 * DAY_S);
    cooperative.import_dated_payment("NEW,M0,4.00");
    cooperative.advance_time(DAY_S);
    assert_eq!(cooperative.call(RunDuties).delivery.payment_count, 1);
    (0..2).for_each(|_| _ = cooperative.spread_updates());
    assert_eq!(finish_restore(&cooperative), 0);
    assert_eq!(cooperative.get_balances_minor([Bank, MakeGoods, PrepaidCredit]), [1_200, 400, -1_600]);
}

#[test]
fn phone_without_a_payment_returns_to_a_member_who_is_imported_later() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    let import_member =
        |cooperative: &Cooperative| cooperative.call(ImportMembers(build_file("member_id,name\nM2,New")));
    import_member(&cooperative);
    let driver = cooperative.try_collect(2, ChargerId(0)).unwrap().driver;
    cooperative.restore_office("office", &["backup"]);
    assert_eq!(collect_by_phone(&mut cooperative, 2).member_id, None);
    import_member(&cooperative);
    assert_eq!(cooperative.call(GetMember { member: "M2".into() }).driver, Some(driver));
}

#[test]
fn late_payment_cancels_the_write_off_of_its_grant() {
    let mut cooperative = create_cooperative();
    (0..2).for_each(|member| _ = cooperative.try_collect(member, ChargerId(0)).unwrap());
    cooperative.back_up_office();
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.try_top_up(0, &[(ChargerId(0), 10_000)], "DESK").unwrap();
    cooperative.restore_office("office", &["backup"]);
    collect_by_phone(&mut cooperative, 0);
    assert_eq!(cooperative.call(Resume { writes_off_unmatched: true }).written_off_count, 2);
    cooperative.import_payments("A,M0,40.00\nB,M0,8.00\nC,M1,8.00");
    assert!(cooperative.try_top_up(0, &[(ChargerId(0), 10_000)], "DESK").unwrap().is_repeated);
    assert_eq!(release_all_payments(&cooperative), 2);
    assert_eq!(cooperative.call(DeliverPayments).amount_wh, 40_000);
    assert!(cooperative.call(ListMakeGoods).is_empty());
    assert_eq!(cooperative.get_balances_minor([Bank, Cash, MakeGoods, PrepaidCredit]), [5_600, 400, 0, -6_000]);
}

#[test]
fn treasurer_matches_a_grant_whose_payment_has_another_reference() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.restore_office("office", &["backup"]);
    cooperative.import_payments("RENAMED,M0,40.00\nOTHER,M1,40.00");
    collect_by_phone(&mut cooperative, 0);
    let record = cooperative.call(ListUnmatchedGrants)[0].record;
    cooperative.assert_refusal(MatchGrant { record, reference: "OTHER".into(), repaid_minor: None }, "has no payment");
    cooperative.call(MatchGrant { record, reference: "RENAMED".into(), repaid_minor: None });
    assert_eq!(finish_restore(&cooperative), 1);
    assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 0);
}

#[test]
fn refused_grant_stops_no_other_delivery() {
    let mut cooperative = create_cooperative();
    cooperative.buy_credit(0, ChargerId(0), "A", "800000.00");
    cooperative.try_collect(1, ChargerId(0)).unwrap();
    cooperative.import_payments("B,M0,800000.00\nC,M1,4.00");
    let delivery = cooperative.call(DeliverPayments);
    assert_eq!((delivery.amount_wh, delivery.failures.len()), (10_000, 1));
}

#[test]
fn payment_without_a_usable_destination_is_delivered_or_reported() {
    let mut cooperative = Cooperative::new(2);
    cooperative.try_collect(0, ChargerId(5)).unwrap();
    cooperative.call(Collect { request: cooperative.build_request(1, &[]), member: Some("M1".into()) });
    crate::retirements::schedule_retirement(&cooperative, "C5", 30);
    cooperative.import_payments("A,M0,4.00\nB,M1,8.00");
    let delivery = cooperative.call(DeliverPayments);
    assert_eq!((delivery.amount_wh, delivery.failures.len()), (10_000, 1));
}

#[test]
fn restore_revives_no_invitation_and_no_console_account() {
    let mut cooperative = create_cooperative();
    let codes = ["M0", "M1"].map(|member| invite_member(&cooperative, member));
    let clerk = StaffAccount { login: "clerk".into(), name: "Clerk".into(), role: Some(Role::Desk) };
    StaffAccounts::new(&Treasury::open(&cooperative.get_directory().get_database_path()).unwrap())
        .save_staff_account(&clerk, "")
        .unwrap();
    cooperative.back_up_office();
    cooperative.call(RedeemInvitation::new(&codes[0], create_key(1)));
    cooperative.call(RevokeInvitation { member: "M1".into() });
    let revoked = cooperative.restore_office("office", &["backup"]).revoked_access;
    assert_eq!((revoked.invitation_count, revoked.staff.len()), (2, 1));
    cooperative.call(Resume::default());
    codes.iter().for_each(|code| cooperative.assert_refusal(RedeemInvitation::new(code, create_key(2)), "wrong, used"));
    let request = CreateInvitation { member: "M0".into(), replaces_phone: true };
    let result = cooperative.service.as_ref().unwrap().call(Actor::Staff(clerk.login), request);
    assert_eq!(result.unwrap_err().kind, ErrorKind::Forbidden);
}

#[test]
fn stale_copy_cancels_invitations_and_holds_payment_files() {
    let mut cooperative = create_cooperative();
    let code = invite_member(&cooperative, "M0");
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("copy"));
    cooperative.call(RevokeInvitation { member: "M0".into() });
    cooperative.try_collect(1, ChargerId(0)).unwrap();
    cooperative.service = Some(cooperative.open_service("copy"));
    collect_by_phone(&mut cooperative, 1);
    cooperative.call(Resume::default());
    cooperative.assert_refusal(RedeemInvitation::new(&code, create_key(1)), "wrong, used");
    cooperative.assert_refusal(build_payment_request(), "confirm-payouts");
}

#[test]
fn phone_whose_block_may_be_lost_cannot_replace_its_key() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    cooperative.call(Block { member: "M0".into() });
    let old_key = cooperative.phones[0].get_public_key();
    cooperative.assert_refusal(authorize_rotation(&cooperative, old_key, create_key(1)), "not enrolled");
    cooperative.restore_office("office", &["backup"]);
    cooperative.assert_refusal(authorize_rotation(&cooperative, old_key, create_key(1)), "office resume");
}

#[test]
fn only_valid_invitations_are_listed() {
    let mut cooperative = create_cooperative();
    let changes: [fn(&mut Cooperative); 3] = [
        |cooperative| _ = cooperative.try_collect(0, ChargerId(0)).unwrap(),
        |cooperative| _ = cooperative.call(Block { member: "M0".into() }),
        |cooperative| _ = cooperative.call(Block { member: "#0".into() }),
    ];
    for change_account in changes {
        let code = invite_member(&cooperative, "M0");
        change_account(&mut cooperative);
        assert!(cooperative.call(ListInvitations { member_id: None }).is_empty());
        cooperative.assert_refusal(RedeemInvitation::new(&code, create_key(1)), "wrong, used");
    }
}

#[test]
fn stolen_phone_cannot_cancel_its_replacement_code() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let code = invite_member(&cooperative, "M0");
    cooperative.call(authorize_rotation(&cooperative, cooperative.phones[0].get_public_key(), create_key(1)));
    assert_eq!(cooperative.call(RedeemInvitation::new(&code, create_key(2))), "M0");
    cooperative.assert_refusal(authorize_rotation(&cooperative, create_key(1), create_key(3)), "not enrolled");
}

#[test]
fn wallet_gets_ten_key_records_in_thirty_days() {
    let cooperative = create_cooperative();
    cooperative.call(RedeemInvitation::new(&invite_member(&cooperative, "M0"), create_key(0)));
    let build_rotation = |seed| authorize_rotation(&cooperative, create_key(seed), create_key(seed + 1));
    (0..9).for_each(|seed| _ = cooperative.call(build_rotation(seed)));
    cooperative.assert_refusal(build_rotation(9), "10 key records");
    cooperative.advance_time(30 * DAY_S);
    cooperative.call(build_rotation(9));
}

/// Imports a statement with one entry. `details` is the content of its `TxDtls`.
pub fn import_entry(cooperative: &Cooperative, id: &str, amount_minor: i64, details: &str) {
    let statement = format_entry(cooperative, id, amount_minor, details);
    cooperative.call(ImportBankFile { file: build_file(&statement), mapping: None });
}

fn format_entry(cooperative: &Cooperative, id: &str, amount_minor: i64, details: &str) -> String {
    let (amount, direction) = (amount_minor.abs() as f64 / 100.0, if amount_minor < 0 { "DBIT" } else { "CRDT" });
    let date = &cooperative.format_dated_payment("")[1..];
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt>
        <GrpHdr><MsgId>{id}</MsgId><CreDtTm>{date}T00:00:00</CreDtTm></GrpHdr>
        <Stmt><Id>{id}</Id><Acct><Id><IBAN>{IBAN}</IBAN></Id></Acct><Ntry><Amt Ccy="CHF">{amount:.2}</Amt>
        <CdtDbtInd>{direction}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts><BookgDt><Dt>{date}</Dt></BookgDt>
        <AcctSvcrRef>{id}</AcctSvcrRef><NtryDtls><TxDtls>{details}</TxDtls></NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>"#
    )
}

#[test]
fn estimated_booking_date_shows_no_payment_to_be_new() {
    for (date_element, expected_wh) in [("BookgDt", 10_000), ("ValDt", 0)] {
        let mut cooperative = create_cooperative();
        cooperative.try_collect(1, ChargerId(0)).unwrap();
        cooperative.back_up_office();
        cooperative.restore_office("office", &["backup"]);
        collect_by_phone(&mut cooperative, 1);
        cooperative.advance_time(2 * DAY_S);
        let details = "<RmtInf><Strd><CdtrRefInf><Ref>RF51M1</Ref></CdtrRefInf></Strd></RmtInf>";
        let statement = format_entry(&cooperative, "B1", 400, details).replace("BookgDt", date_element);
        cooperative.call(ImportBankFile { file: build_file(&statement), mapping: None });
        assert_eq!(collect_by_phone(&mut cooperative, 1).amount_wh, expected_wh, "date_element={date_element}");
        finish_restore(&cooperative);
        assert_eq!(collect_by_phone(&mut cooperative, 1).amount_wh, 10_000 - expected_wh);
    }
}

#[test]
fn lost_refunds_to_the_accounts_of_payers_are_not_paid_again() {
    // Which of the payments of 40.00 and 30.00 the lost file has refunded, and what is left to pay.
    for (lost_minor, expected_minor) in [(4_000, Some(3_000)), (3_000, Some(4_000)), (7_000, None)] {
        let mut cooperative = create_cooperative();
        for (index, amount_minor) in [4_000, 3_000].into_iter().enumerate() {
            let details = format!(
                "<RltdPties><DbtrAcct><Id><IBAN>{}</IBAN></Id></DbtrAcct></RltdPties>\
                 <RmtInf><Strd><CdtrRefInf><Ref>RF51M1</Ref></CdtrRefInf></Strd></RmtInf>",
                crate::simulated_bank::format_iban(index + 10)
            );
            import_entry(&cooperative, &format!("B{index}"), amount_minor, &details);
        }
        cooperative.back_up_office();
        cooperative.restore_office("office", &["backup"]);
        let (file_id, holder) = ("LOST".into(), AccountHolder::Member("M1".into()));
        cooperative.call(RecordLostTransfer { file_id, holder, amount_minor: lost_minor });
        cooperative.call(Resume::default());
        for payment in cooperative.get_statement(1, None).payments {
            cooperative.call(RefundPayment { reference: payment.reference });
        }
        cooperative.call(ConfirmPayouts);
        assert_eq!(cooperative.try_call(build_payment_request()).ok().map(|file| file.total_minor), expected_minor);
    }
}

/// Blocks M0, backs up, and gives the account to the phone of M1.
fn replace_blocked_phone_after_backup(cooperative: &mut Cooperative) {
    cooperative.buy_credit(0, ChargerId(0), "A", "40.00");
    cooperative.call(Block { member: "M0".into() });
    cooperative.back_up_office();
    cooperative.advance_time(40 * DAY_S);
    let answer = cooperative.call(ReplacePhone { member: "M0".into(), request: cooperative.build_request(1, &[]) });
    cooperative.phones[1].apply_update(&answer.update).unwrap();
    cooperative.plug_in(1, 0, 0);
    cooperative.spread_updates();
}

#[test]
fn block_during_the_hold_overrides_a_lost_replacement_of_the_phone() {
    let mut cooperative = create_cooperative();
    replace_blocked_phone_after_backup(&mut cooperative);
    cooperative.advance_time(DAY_S);
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(Block { member: "M0".into() });
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert!(cooperative.plug_in(1, 0, 1_000).is_none());
}

#[test]
fn returned_block_starts_the_waiting_time_of_a_closure_again() {
    let mut cooperative = create_cooperative();
    replace_blocked_phone_after_backup(&mut cooperative);
    cooperative.call(Block { member: "M0".into() });
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    let closure: CloseAccount = serde_json::from_value(json!({ "member": "M0", "waiting_days": 30 })).unwrap();
    cooperative.assert_refusal(closure, "30");
}

#[test]
fn revocation_during_the_hold_overrides_a_lost_allowance() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    cooperative.call(SignAllowances {
        cap_wh: 500_000,
        driver_limit_wh: None,
        reserve_percent: None,
        chargers: Vec::new(),
    });
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(RevokeAllowances { chargers: Vec::new() });
    cooperative.spread_updates();
    cooperative.call(Resume::default());
    assert_eq!(cooperative.call(ListAllowances).chargers.iter().map(|(_, balance)| balance.cap_wh).max(), Some(0));
}

#[test]
fn returned_withdrawal_of_a_replacement_cancels_the_retirement() {
    let mut cooperative = create_cooperative();
    let request = cooperative.build_enrollment("C5-2", "machine").request;
    cooperative.call(ReplaceCharger {
        charger: "C5".into(),
        successor: None,
        request,
        grace_days: 30,
        is_only_office: true,
    });
    cooperative.back_up_office();
    cooperative.call(CancelRetirement { charger: "C5".into() });
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    cooperative.assert_refusal(CancelRetirement { charger: "C5".into() }, "retirement");
}

#[test]
fn repeated_desk_top_up_has_the_price_of_its_grant() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    cooperative.try_top_up(0, &[(ChargerId(0), 100_000)], "DESK").unwrap();
    cooperative.advance_time(2 * DAY_S);
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(build_price(60, 30));
    assert!(cooperative.try_top_up(0, &[(ChargerId(0), 100_000)], "DESK").unwrap().is_repeated);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Cash, PrepaidCredit]), [4_000, -4_000]);
}

#[test]
fn repeated_desk_top_up_waits_for_a_grant_that_the_phone_no_longer_sends() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    let repeat_top_ups = |cooperative: &mut Cooperative| {
        ["D1", "D2", "D3", "D4"]
            .map(|reference| cooperative.try_top_up(0, &[(ChargerId(0), 10_000)], reference).is_ok())
    };
    assert_eq!(repeat_top_ups(&mut cooperative), [true; 4]);
    cooperative.plug_in(0, 0, 0);
    cooperative.restore_office("office", &["backup"]);
    assert_eq!(repeat_top_ups(&mut cooperative), [false, true, true, true]);
    cooperative.spread_updates();
    assert_eq!(repeat_top_ups(&mut cooperative), [true; 4]);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_statement(0, None).balance.granted_wh, 40_000);
    assert_eq!(cooperative.get_balances_minor([Cash, PrepaidCredit]), [1_600, -1_600]);
}

#[test]
fn returned_grant_of_a_moved_payment_changes_no_closed_statement() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(1, ChargerId(0)).unwrap();
    cooperative.import_payments("A,M0,40.00");
    cooperative.call(ClosePeriod::default());
    let list_payment_counts =
        |cooperative: &Cooperative| [0, 1].map(|member| cooperative.get_statement(member, Some(1)).payments.len());
    let expected = (list_payment_counts(&cooperative), cooperative.export_period(1));
    cooperative.back_up_office();
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.buy_credit(1, ChargerId(0), "A", "40.00");
    cooperative.restore_office("office", &["backup"]);
    collect_by_phone(&mut cooperative, 1);
    cooperative.call(Resume::default());
    assert_eq!((list_payment_counts(&cooperative), cooperative.export_period(1)), expected);
    assert_eq!(cooperative.get_balances_minor([Bank, UncollectedCredit, PrepaidCredit]), [4_000, 0, -4_000]);
}

#[test]
fn automatic_plans_that_are_turned_off_during_the_hold_stay_off() {
    let mut cooperative = create_cooperative();
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.back_up_office();
    cooperative.call(SetAutomaticPlans { is_automatic: true });
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.spread_updates();
    assert!(!cooperative.call(GetValidatorPolicy).is_automatic);
}

fn build_manual_plan(cooperative: &Cooperative) -> PublishPlan {
    let path = cooperative.get_path("plan.json");
    let plan = json!({ "V": { "threshold": 3, "validators": ["C0", "C1", "C2", "C3"], "innerQuorumSets": [] } });
    std::fs::write(&path, plan.to_string()).unwrap();
    PublishPlan { slices: Some(path), ..PublishPlan::default() }
}

#[test]
fn automatic_plans_that_are_turned_on_during_the_hold_keep_the_lost_valley_tolerance() {
    let mut cooperative = create_cooperative();
    cooperative.spread_updates();
    cooperative.back_up_office();
    cooperative.call(PublishPlan { valley_tolerance: Some(2), ..build_manual_plan(&cooperative) });
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(SetAutomaticPlans { is_automatic: true });
    cooperative.spread_updates();
    let policy = cooperative.call(GetValidatorPolicy);
    assert_eq!((policy.is_automatic, policy.valley_tolerance), (true, 2));
}

#[test]
fn manual_plan_after_an_early_resume_overrides_lost_automatic_plans() {
    let mut cooperative = create_cooperative();
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.spread_updates();
    cooperative.back_up_office();
    cooperative.call(SetAutomaticPlans { is_automatic: true });
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.call(Resume::default());
    cooperative.call(build_manual_plan(&cooperative));
    cooperative.spread_updates();
    assert!(!cooperative.call(GetValidatorPolicy).is_automatic);
}

#[test]
fn manual_plan_waits_for_the_ledger_after_a_restore_from_the_mirror() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "100.00");
    cooperative.start_mirror();
    cooperative.charge_car(0, 0, 1_000);
    cooperative.spread_updates();
    crate::mirrors::restore_without_ledger(&mut cooperative);
    let error = cooperative.try_call(build_manual_plan(&cooperative)).map(drop).unwrap_err();
    assert!(error.to_string().contains("cannot judge a plan"), "{error}");
    cooperative.spread_updates();
    cooperative.call(build_manual_plan(&cooperative));
}

#[test]
fn lost_desk_top_up_of_a_blocked_member_can_be_entered_again() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    cooperative.try_top_up(0, &[(ChargerId(0), 10_000)], "DESK").unwrap();
    cooperative.call(Block { member: "M0".into() });
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    cooperative.spread_updates();
    _ = cooperative.try_top_up(0, &[(ChargerId(0), 10_000)], "DESK");
    cooperative.call(Resume { writes_off_unmatched: true });
    assert_eq!(cooperative.get_balances_minor([Cash]), [400], "the cash of the blocked member is not booked");
}

#[test]
fn charger_whose_lost_enrollment_is_repeated_keeps_its_host() {
    let mut cooperative = create_cooperative();
    cooperative.back_up_office();
    let enroll_charger = |cooperative: &Cooperative, machine| {
        cooperative.issue_charger("late", machine);
        cooperative.call(ImportChargers(build_file("charger_id,payee\nlate,Host")));
    };
    enroll_charger(&cooperative, "first");
    cooperative.spread_updates();
    cooperative.restore_on_new_machine();
    enroll_charger(&cooperative, "second");
    cooperative.spread_updates();
    let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
    let sql = "SELECT count(*), count(payee) FROM chargers LEFT JOIN sites USING (name) WHERE name LIKE 'late%'";
    let (charger_count, host_count): (u32, u32) = database.query_row(sql, [], |row| row.try_into()).unwrap();
    assert_eq!(charger_count, 2);
    assert_eq!(host_count, 2, "the earlier charger has no host");
}
