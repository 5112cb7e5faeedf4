//! The mirror holds every entry that the office has booked.

use std::fs;

use cowbridge_office_service::accounts::Block;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::reports::GetMember;
use cowbridge_protocol::ChargerId;

use crate::cooperative::Cooperative;
use crate::mirrors::create_cooperative;

/// Returns a cooperative that has booked two sales of 1 kWh since it has set up its mirror.
fn book_sales_after_mirror_setup() -> Cooperative {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    for _ in 0..2 {
        cooperative.charge_car(0, 0, 1_000);
        cooperative.spread_updates();
    }
    cooperative
}

/// Asserts that the office books and signs on its own ledger, without any contact.
#[track_caller]
fn assert_ledger_is_complete(cooperative: &Cooperative) {
    assert_eq!(cooperative.call(RunDuties).failures, []);
    assert!(cooperative.reconcile_books().is_balanced);
    assert_eq!(cooperative.get_statement(0, None).balance.spent_wh, 2_000);
}

#[test]
fn mirror_has_the_booked_ledger() {
    let mut cooperative = book_sales_after_mirror_setup();
    for lost_path in ["office", "office/data", "office/secure"] {
        cooperative.restore_office(lost_path, &["backup", "mirror"]);
        assert_ledger_is_complete(&cooperative);
    }
}

#[test]
fn office_that_has_lost_its_ledger_leaves_that_of_the_mirror() {
    let mut cooperative = book_sales_after_mirror_setup();
    cooperative.service = None;
    fs::remove_dir_all(cooperative.get_path("office/data")).unwrap();
    cooperative.restart_office();
    assert_ne!(cooperative.call(RunDuties).failures, []);
    cooperative.restore_office("office", &["mirror"]);
    assert_ledger_is_complete(&cooperative);
}

#[test]
fn mirror_without_a_ledger_directory_gets_one() {
    let mut cooperative = book_sales_after_mirror_setup();
    fs::remove_dir_all(cooperative.get_path("mirror/ledger")).unwrap();
    cooperative.call(RunDuties);
    cooperative.restore_office("office", &["mirror"]);
    assert_ledger_is_complete(&cooperative);
}

#[test]
fn sale_is_not_booked_before_the_mirror_has_its_entry() {
    let mut cooperative = create_cooperative();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.charge_car(0, 0, 2_000);
    fs::remove_dir_all(cooperative.get_path("mirror/ledger")).unwrap();
    fs::write(cooperative.get_path("mirror/ledger"), "no directory").unwrap();
    assert!(cooperative.spread_updates().failures.iter().any(|failure| failure.message.contains("mirror")));
    assert_eq!(cooperative.get_statement(0, None).balance.spent_wh, 0);
    fs::remove_file(cooperative.get_path("mirror/ledger")).unwrap();
    assert_ledger_is_complete(&cooperative);
}

#[test]
fn mirror_has_a_block_that_no_phone_has_carried() {
    let mut cooperative = book_sales_after_mirror_setup();
    cooperative.call(Block { member: "M0".into() });
    cooperative.restore_office("office", &["mirror"]);
    assert!(cooperative.call(GetMember { member: "M0".into() }).block_time.is_some());
    cooperative.spread_updates();
    assert!(cooperative.plug_in(0, 0, 100).is_none());
}
