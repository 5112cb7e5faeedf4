//! What the audit log shows, also of commands that are interrupted.

use cowbridge_office_service::audit_view::ListAuditRecords;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::money::VoidPayment;
use cowbridge_office_service::{Actor, Call, Execute};
use cowbridge_protocol::{ChargerId, SecretKey};
use cowbridge_treasury::DAY_S;

use crate::cooperative::Cooperative;
use crate::recovery_codes::authorize_rotation;

/// One more than a batch of the delivery.
const MEMBER_COUNT: usize = 33;

fn create_waiting_members(member_count: usize) -> Cooperative {
    let mut cooperative = Cooperative::new(member_count);
    (0..member_count).for_each(|member| _ = cooperative.try_collect(member, ChargerId(0)).unwrap());
    cooperative.import_payments(&String::from_iter((0..member_count).map(|index| format!("P{index},M{index},4.00\n"))));
    cooperative.advance_time(2 * DAY_S);
    cooperative
}

fn list_results(cooperative: &Cooperative, action: &str) -> Vec<String> {
    let page = cooperative.call(ListAuditRecords { text: action.into(), page_index: 0 });
    page.rows.into_iter().map(|entry| entry.result_text).collect()
}

fn assert_first_batch_is_audited(procedure: impl Call, action: &str) {
    let cooperative = create_waiting_members(MEMBER_COUNT);
    let sql = format!(
        "CREATE TRIGGER fail_commit BEFORE UPDATE OF total_commit_count ON status
         WHEN (SELECT count(*) FROM grants) = {MEMBER_COUNT} BEGIN SELECT raise(ABORT, 'disk I/O error'); END"
    );
    rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap().execute_batch(&sql).unwrap();
    cooperative.assert_refusal(procedure, "disk I/O error");
    let results = list_results(&cooperative, action);
    assert!(matches!(&results[..], [result] if result.contains("payment count: 32")), "{results:?}");
}

#[test]
fn interrupted_delivery_has_audited_its_committed_batches() {
    assert_first_batch_is_audited(DeliverPayments, "DeliverPayments");
    assert_first_batch_is_audited(RunDuties, "RunDuties");
}

#[test]
fn delivery_audits_each_payment_once() {
    let cooperative = create_waiting_members(MEMBER_COUNT);
    cooperative.call(DeliverPayments);
    let results = list_results(&cooperative, "DeliverPayments");
    let counts = Vec::from_iter(
        results.iter().filter_map(|result| result.split(" · ").find_map(|it| it.strip_prefix("payment count: "))),
    );
    assert_eq!(counts, ["1", "32"]);
    assert_eq!(list_results(&cooperative, "StoreRecords"), [""; 0]);
}

#[test]
fn grant_of_a_killed_command_is_audited_when_it_is_booked() {
    let mut cooperative = create_waiting_members(1);
    cooperative.lose_commits(|cooperative| _ = cooperative.call(DeliverPayments));
    cooperative.call(RunDuties);
    let results = list_results(&cooperative, "StoreRecords");
    assert!(matches!(&results[..], [result] if result.contains("grant count: 1")), "{results:?}");
}

#[test]
fn entries_name_the_member_of_a_payment_and_of_a_wallet() {
    let cooperative = create_waiting_members(2);
    cooperative.call(VoidPayment { reference: "P1".into() });
    let (old_key, new_key) = (cooperative.phones[0].get_public_key(), SecretKey::from([9; 32]).get_public_key());
    let rotation = authorize_rotation(&cooperative, old_key, new_key);
    cooperative.service.as_ref().unwrap().call(Actor::Wallet(old_key), rotation).unwrap();
    let entries = cooperative.call(ListAuditRecords { text: String::new(), page_index: 0 }).rows;
    let texts = Vec::from_iter(entries[..2].iter().map(|entry| (&*entry.title, &*entry.parameters_text)));
    assert_eq!(
        texts,
        [("Change wallet key", "member: Member 0 (M0)"), ("Void payment", "member: Member 1 (M1) · reference: P1")]
    );
}
