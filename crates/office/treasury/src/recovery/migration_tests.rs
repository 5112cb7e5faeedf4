//! Databases of schema version 4 in each phase of a restore.

use crate::db::schema::{VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES};
use crate::{Account, Grants, HeldPayments, HoldReason, Journal, RestoreHold, RestorePhase, Treasury};

/// The restore was on day 100. OLD is in the backup, and the bank has booked NEW after that day. The grant of REPAID is
/// for 50 of the 150 kWh that it buys, and is matched.
const ROWS_SQL: &str = "
    INSERT INTO members (member_id, name, driver) VALUES ('M0', 'Name', 0), ('M1', 'Name', 1);
    INSERT INTO grants VALUES (9, 1, 50000, NULL, 'top-up', 1, 1, NULL);
    WITH rows (id, reference, member_id, day, is_dated, record) AS (VALUES
        (1, 'OLD', 'M0', 90, 0, NULL), (2, 'DATED', 'M0', 100, 1, NULL), (3, 'UNDATED', 'M0', 102, 0, NULL),
        (4, 'NEW', 'M0', 102, 1, NULL), (5, 'REPAID', 'M1', 99, 1, 9))
    INSERT INTO payments SELECT id, 'bank', reference, reference, NULL, member_id, NULL, day * 86400, is_dated, 6000, 6000,
        150000, NULL, 1, record, record / record, NULL, NULL, 0 FROM rows;
    INSERT INTO mismatched_payments VALUES (5);
    UPDATE status SET restore_time = 100 * 86400 + 43200, min_restore_time = 90 * 86400, backup_payment_id = 1;";

#[test]
fn unfinished_restore_of_version_4_holds_every_payment_in_doubt() {
    let held = [
        ("OLD", HoldReason::Restore),
        ("DATED", HoldReason::Restore),
        ("UNDATED", HoldReason::Restore),
        ("REPAID", HoldReason::UnmatchedGrant),
    ];
    let cases = [
        ("UPDATE status SET held_payment_id = 1, refresh_time = 200 * 86400", RestorePhase::Held, &held[..]),
        ("UPDATE status SET refresh_time = 106 * 86400", RestorePhase::Resumed, &held),
        (
            "INSERT INTO awaited_records VALUES (8); UPDATE status SET refresh_time = 200 * 86400",
            RestorePhase::Resumed,
            &held,
        ),
        ("UPDATE status SET refresh_time = 108 * 86400", RestorePhase::Released { last_payment_id: 5 }, &[]),
    ];
    for (status_sql, expected_phase, expected_payments) in cases {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("treasury");
        let schema = [VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES].concat().join("\n");
        let sql = format!("BEGIN; {schema} {ROWS_SQL} {status_sql}; PRAGMA user_version = 4; COMMIT");
        rusqlite::Connection::open(&path).unwrap().execute_batch(&sql).unwrap();

        let treasury = Treasury::open(&path).unwrap();
        assert_eq!(RestoreHold::new(&treasury).load_payment_hold().unwrap().phase, expected_phase, "{status_sql}");
        let payments = HeldPayments::new(&treasury).list_payments().unwrap();
        let payments = Vec::from_iter(payments.iter().map(|payment| (&*payment.reference, payment.reason)));
        assert_eq!(payments, expected_payments, "{status_sql}");
        let grants = Grants::new(&treasury).list_unmatched_grants().unwrap();
        let balances = Journal::new(&treasury).list_account_balances(1).unwrap();
        let unmatched_minor: i64 = grants.iter().filter_map(|grant| grant.unmatched_minor).sum();
        assert_eq!(unmatched_minor, if payments.is_empty() { 0 } else { 6_000 }, "{status_sql}");
        assert_eq!(balances[Account::UnmatchedGrants as usize].closing_minor, unmatched_minor, "{status_sql}");
    }
}
