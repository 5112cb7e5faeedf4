//! Open bugs of restores. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use cowbridge_node::load_identity;
use cowbridge_office_service::accounts::Block;
use cowbridge_office_service::backup::SetMirror;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::key_backup::GetPassphrase;
use cowbridge_office_service::restore::{ReleasePayments, Restore, Resume, restore_office};
use cowbridge_protocol::ChargerId;
use cowbridge_storage::FileDisk;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, build_price};
use crate::lost_decisions::collect_by_phone;

/// Backs up, and delivers M0's payment A of 4.00. Its grant reaches the chargers, and not M0's phone.
fn deliver_after_backup() -> Cooperative {
    let mut cooperative = Cooperative::new(1);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.back_up_office();
    cooperative.import_dated_payment("A,M0,4.00");
    assert_eq!(cooperative.call(DeliverPayments).payment_count, 1);
    cooperative.spread_updates();
    cooperative
}

#[test]
#[should_panic(expected = "the payment is not credited again")]
fn grant_that_returns_after_eight_days_is_not_signed_twice() {
    let [control, granted_wh] = [6, 8].map(|delay_days| {
        let mut cooperative = deliver_after_backup();
        cooperative.restore_office("office", &["backup"]);
        cooperative.import_payments("A,M0,4.00");
        cooperative.call(Resume::default());
        cooperative.advance_time(delay_days * DAY_S);
        collect_by_phone(&mut cooperative, 0);
        cooperative.spread_updates();
        cooperative.get_statement(0, None).balance.granted_wh
    });
    assert_eq!(control, 10_000, "control");
    assert_eq!(granted_wh, 10_000, "the payment is not credited again");
}

#[test]
#[should_panic(expected = "the blocked phone cannot pay")]
fn block_that_no_phone_has_carried_survives_a_restore() {
    let [control, is_sold] = [true, false].map(|is_block_carried| {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
        cooperative.spread_updates();
        cooperative.back_up_office();
        cooperative.call(Block { member: "M0".into() });
        if is_block_carried {
            cooperative.spread_updates();
        }
        cooperative.restore_office("office", &["backup"]);
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        cooperative.spread_updates();
        cooperative.plug_in(0, 0, 1_000).is_some()
    });
    assert!(!control, "control");
    assert!(!is_sold, "the blocked phone cannot pay");
}

#[test]
#[should_panic(expected = "the restored books have the payment")]
fn payment_after_the_stop_of_an_unreachable_mirror_survives_a_restore() {
    let [control, payment_count] = [false, true].map(|is_mirror_stopped| {
        let mut cooperative = Cooperative::new(1);
        cooperative.back_up_office();
        cooperative.start_mirror();
        if is_mirror_stopped {
            let [mounted_path, unmounted_path] = ["mirror", "unmounted"].map(|name| cooperative.get_path(name));
            fs::rename(&mounted_path, &unmounted_path).unwrap();
            cooperative.call(SetMirror(None));
            fs::rename(&unmounted_path, &mounted_path).unwrap();
        }
        cooperative.import_payments("A,M0,4.00");
        cooperative.restore_office("office", &["backup", "mirror"]);
        cooperative.get_statement(0, None).payments.len()
    });
    assert_eq!(control, 1, "control");
    assert_eq!(payment_count, 1, "the restored books have the payment");
}

/// The first machine's lease shows no missing record, and cannot know of the second machine.
#[test]
#[should_panic(expected = "the payment is not credited again")]
fn restore_on_a_former_machine_within_an_hour_credits_no_payment_twice() {
    let [control, granted_wh] = [7_200, 600].map(|absence_s| {
        let mut cooperative = Cooperative::new(1);
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.import_payments("A,M0,4.00");
        cooperative.back_up_office();
        let (passphrase, sources) = (Some(cooperative.call(GetPassphrase)), vec![cooperative.get_path("backup")]);
        let secure_disk = FileDisk::open_read_only(&cooperative.get_path("office/secure")).unwrap();
        let secret_key = load_identity(&secure_disk).unwrap().secret_key;
        let get_path = |prefix, context| {
            PathBuf::from(format!("/dev/shm/cowbridge-{prefix}-{}", hex::encode(secret_key.derive::<16>(context, &()))))
        };
        let lease_paths = [
            cooperative.get_founding_lease_path(),
            get_path("last-epoch", "last epoch name"),
            get_path("activity", "activity name"),
        ];
        let first_machine_files = lease_paths.map(|path| (fs::read(&path).ok(), path));

        first_machine_files.iter().for_each(|(_, path)| _ = fs::remove_file(path));
        cooperative.restore_office("office", &["backup"]);
        cooperative.call(Resume::default());
        cooperative.call(ReleasePayments { references: vec!["A".into()] });
        assert_eq!(cooperative.call(DeliverPayments).payment_count, 1);
        cooperative.spread_updates();
        cooperative.advance_time(absence_s);

        cooperative.service = None;
        fs::remove_dir_all(cooperative.get_path("office")).unwrap();
        for (bytes, path) in first_machine_files {
            _ = fs::remove_file(&path);
            let Some(bytes) = bytes else { continue };
            let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path).unwrap();
            file.write_all(&bytes).unwrap();
        }
        restore_office(&cooperative.get_directory(), &Restore { sources, passphrase, ..Restore::default() }).unwrap();
        cooperative.restart_office();
        cooperative.call(Resume::default());
        collect_by_phone(&mut cooperative, 0);
        cooperative.spread_updates();
        cooperative.get_statement(0, None).balance.granted_wh
    });
    assert_eq!(control, 10_000, "control");
    assert_eq!(granted_wh, 10_000, "the payment is not credited again");
}

/// An unmatched grant has the price of the day on which it returns, until its payment is matched.
#[test]
fn session_that_is_booked_before_its_payment_is_matched_costs_the_purchase_price() {
    let [control, cost_minor] = [true, false].map(|is_imported_first| {
        let mut cooperative = Cooperative::new(1);
        cooperative.try_collect(0, ChargerId(0)).unwrap();
        cooperative.back_up_office();
        cooperative.advance_time(DAY_S);
        let row = cooperative.format_dated_payment("A,M0,4.00");
        cooperative.import_dated_payments(&row);
        collect_by_phone(&mut cooperative, 0);
        cooperative.charge_car(0, 0, 10_000);
        cooperative.spread_updates();
        cooperative.advance_time(2 * DAY_S);
        cooperative.restore_office("office", &["backup"]);
        cooperative.call(build_price(60, 30));
        is_imported_first.then(|| cooperative.import_dated_payments(&row));
        cooperative.spread_updates();
        cooperative.import_dated_payments(&row);
        cooperative.call(Resume::default());
        cooperative.get_statement(0, None).sessions[0].cost_minor
    });
    assert_eq!(control, 400, "control");
    assert_eq!(cost_minor, 400, "the session costs the purchase price");
}
