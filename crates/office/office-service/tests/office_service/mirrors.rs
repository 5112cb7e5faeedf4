//! Mirrors that are replaced, moved, stopped, abandoned or shared with a copy of the office.

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use age::scrypt;
use cowbridge_office_service::RetirementCause;
use cowbridge_office_service::backup::{BackUp, SetMirror};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::health::GetHealth;
use cowbridge_office_service::key_backup::GetPassphrase;
use cowbridge_office_service::money::VoidPayment;
use cowbridge_office_service::restore::{
    ConfirmPayouts, GetPayoutHold, Restore, RestoreReport, Resume, restore_office,
};
use cowbridge_office_service::retirement::ScheduleRetirement;
use cowbridge_protocol::{ChargerId, Hash};
use cowbridge_runtime::{FileFormat, PortableFile};
use cowbridge_treasury::Account::{Bank, Cash, PrepaidCredit};
use serde::{Deserialize, Serialize};

use crate::cooperative::{Cooperative, copy_directory};
use crate::recovery::execute_on_mirror;

/// Returns a cooperative with a backup, and a mirror that has the later payment A of 1.00.
pub fn create_cooperative() -> Cooperative {
    let cooperative = Cooperative::new(1);
    cooperative.back_up_office();
    cooperative.start_mirror();
    cooperative.import_payments("A,M0,1.00");
    cooperative
}

pub fn rename_directory(cooperative: &Cooperative, source: &str, target: &str) {
    fs::rename(cooperative.get_path(source), cooperative.get_path(target)).unwrap();
}

/// Stops the office, and restores `sources` into the directory `name`.
pub fn restore_into(cooperative: &mut Cooperative, name: &str, sources: &[&str]) -> anyhow::Result<RestoreReport> {
    let (passphrase, sources) =
        (Some(cooperative.call(GetPassphrase)), sources.iter().map(|name| cooperative.get_path(name)).collect());
    cooperative.service = None;
    restore_office(&cooperative.get_named_directory(name), &Restore { sources, passphrase, ..Restore::default() })
}

/// Restores a lost office from a mirror that lacks the ledger, as a damaged one or one of release 0.4.0 does.
pub fn restore_without_ledger(cooperative: &mut Cooperative) {
    fs::remove_dir_all(cooperative.get_path("mirror/ledger")).unwrap();
    cooperative.restore_office("office", &["mirror"]);
}

/// Leaves the mirror `abandoned` with many commits, and an office from the backup with the payment NEW of 500.00.
fn abandon_mirror(cooperative: &mut Cooperative) {
    (0..30).for_each(|index| _ = cooperative.import_payments(&format!("P{index},M0,1.00")));
    cooperative.restore_office("office", &["backup"]);
    rename_directory(cooperative, "mirror", "abandoned");
    cooperative.call(Resume::default());
    cooperative.call(ConfirmPayouts);
    cooperative.import_payments("NEW,M0,500.00");
}

#[test]
fn mirror_at_the_path_of_a_lost_one_is_restorable() {
    let mut cooperative = create_cooperative();
    fs::remove_dir_all(cooperative.get_path("mirror")).unwrap();
    cooperative.start_mirror();
    cooperative.import_payments("B,M0,2.00");
    assert!(!cooperative.restore_office("office", &["mirror"]).is_held);
    assert_eq!(cooperative.get_balances_minor([Bank]), [300]);
}

#[test]
fn mirror_that_is_moved_under_a_running_office_stays_current() {
    let mut cooperative = create_cooperative();
    copy_directory(&cooperative.get_path("mirror"), &cooperative.get_path("new-disk"));
    rename_directory(&cooperative, "mirror", "old-disk");
    rename_directory(&cooperative, "new-disk", "mirror");
    cooperative.import_payments("B,M0,2.00");
    cooperative.restore_office("office", &["mirror"]);
    assert_eq!(cooperative.get_balances_minor([Bank]), [300]);
}

#[test]
fn abandoned_mirror_does_not_overwrite_the_treasury() {
    let mut cooperative = create_cooperative();
    abandon_mirror(&mut cooperative);
    cooperative.start_mirror();
    rename_directory(&cooperative, "mirror", "spare-disk");
    rename_directory(&cooperative, "abandoned", "mirror");
    cooperative.restart_office();
    cooperative.assert_refusal(VoidPayment { reference: "NEW".into() }, "another history");
    cooperative.call(SetMirror(None));
    assert_eq!(cooperative.get_balances_minor([Bank]), [50_000]);
}

#[test]
fn restore_prefers_no_abandoned_mirror_to_the_treasury_or_a_later_backup() {
    for lost_path in ["office/data", "office"] {
        let mut cooperative = create_cooperative();
        abandon_mirror(&mut cooperative);
        cooperative.back_up_office();
        cooperative.restore_office(lost_path, &["backup", "abandoned"]);
        cooperative.call(Resume::default());
        assert_eq!(cooperative.get_balances_minor([Bank]), [50_000], "lost_path={lost_path}");
    }
}

#[test]
fn restore_refuses_to_choose_between_a_trial_and_the_office_that_went_on() {
    let mut cooperative = create_cooperative();
    restore_into(&mut cooperative, "trial", &["backup"]).unwrap();
    cooperative.service = Some(cooperative.open_service("trial"));
    cooperative.import_payments("TRIAL,M0,9.00");
    cooperative.back_up_office();
    cooperative.restart_office();
    cooperative.import_payments("B,M0,2.00");
    let error = restore_into(&mut cooperative, "new", &["backup", "mirror"]).unwrap_err();
    assert!(error.to_string().contains("different histories"), "{error}");
}

#[test]
fn restore_from_a_mirror_that_was_stopped_while_unreachable_holds_payment_files() {
    let mut cooperative = create_cooperative();
    rename_directory(&cooperative, "mirror", "unplugged");
    cooperative.call(SetMirror(None));
    cooperative.import_payments("B,M0,2.00");
    rename_directory(&cooperative, "unplugged", "mirror");
    cooperative.restore_office("office", &["backup", "mirror"]);
    cooperative.call(RunDuties);
    assert!(cooperative.call(GetPayoutHold));
}

#[test]
fn office_that_has_stopped_its_unreachable_mirror_restores_it_as_a_backup() {
    let mut cooperative = create_cooperative();
    rename_directory(&cooperative, "mirror", "unplugged");
    assert_eq!(cooperative.call(SetMirror(None)).unmarked_mirror, Some(cooperative.get_path("mirror")));
    assert!(cooperative.restore_office("office/treasury", &["unplugged"]).is_held);
}

#[test]
fn stop_needs_no_free_space_in_the_mirror() {
    let mut cooperative = create_cooperative();
    let measure_files = |cooperative: &Cooperative| {
        let entries =
            cooperative.get_path("mirror").read_dir().unwrap().map(|entry| entry.unwrap().metadata().unwrap());
        entries.filter(|metadata| metadata.is_file()).map(|metadata| metadata.len()).sum::<u64>()
    };
    let byte_count = measure_files(&cooperative);
    cooperative.call(SetMirror(None));
    assert_eq!(measure_files(&cooperative), byte_count);
    assert!(cooperative.restore_office("office", &["mirror"]).is_held);
}

/// Flips a bit of the header's application ID, which SQLite's structural check ignores.
fn flip_database_bit(cooperative: &Cooperative, source: &str) {
    let path = cooperative.get_path(source).join("treasury/treasury.sqlite");
    let mut bytes = fs::read(&path).unwrap();
    bytes[71] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn assert_damage_is_detected(cooperative: &mut Cooperative, source: &str) {
    for name in ["first", "second"] {
        assert!(restore_into(cooperative, name, &[source]).unwrap().is_held);
        cooperative.restart_office();
    }
    flip_database_bit(cooperative, source);
    let error = restore_into(cooperative, "third", &[source]).unwrap_err();
    assert!(error.to_string().contains("treasury.sqlite is damaged"), "{error}");
}

#[test]
fn restore_refuses_a_stopped_mirror_with_a_flipped_bit() {
    for next_name in [None, Some("next")] {
        let mut cooperative = create_cooperative();
        let next = next_name.map(|name| BackUp { output_directory: cooperative.get_path(name), passphrase: None });
        cooperative.call(SetMirror(next));
        assert_damage_is_detected(&mut cooperative, "mirror");
    }
}

#[derive(Deserialize, Serialize)]
struct Manifest {
    network: Hash,
    time: i64,
    files: Vec<(PathBuf, Hash)>,
}

impl PortableFile for Manifest {
    const KIND: &'static str = "backup";
    const VERSION: u16 = 1;
}

/// Replaces `backup` by an unencrypted one, as of release 0.4.0 or earlier.
fn write_plain_backup(cooperative: &Cooperative) {
    cooperative.back_up_office();
    let (key, root) = (scrypt::Identity::new(cooperative.call(GetPassphrase).into()), cooperative.get_path("backup"));
    let mut manifest = Manifest::read(&root.join("manifest")).unwrap();
    for (file, hash) in manifest.files.iter_mut().filter(|(file, _)| !file.ends_with("key.age")) {
        let bytes = age::decrypt(&key, &fs::read(root.join(&file)).unwrap()).unwrap();
        fs::remove_file(root.join(&file)).unwrap();
        (*file, *hash) = (file.with_extension(""), blake3::hash(&bytes).into());
        fs::write(root.join(file), bytes).unwrap();
    }
    manifest.write(&root.join("manifest")).unwrap();
}

#[test]
fn restore_refuses_a_mirror_stopped_by_0_3_0_with_a_flipped_bit() {
    let mut cooperative = create_cooperative();
    write_plain_backup(&cooperative);
    // Such a mirror is a backup with an empty rollback journal.
    fs::write(cooperative.get_path("backup/treasury/treasury.sqlite-journal"), "").unwrap();
    assert_damage_is_detected(&mut cooperative, "backup");
}

#[test]
fn restore_accepts_a_mirror_that_0_3_0_has_hashed_and_kept_in_use() {
    let mut cooperative = create_cooperative();
    write_plain_backup(&cooperative);
    fs::File::open(cooperative.get_path("backup/manifest")).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    let sql = "PRAGMA journal_mode = truncate; UPDATE status SET total_commit_count = total_commit_count + 1";
    let database_path = cooperative.get_path("backup/treasury/treasury.sqlite");
    rusqlite::Connection::open(database_path).unwrap().execute_batch(sql).unwrap();
    assert!(cooperative.restore_office("office", &["backup"]).is_held);
    cooperative.call(Resume::default());
    assert_eq!(cooperative.get_balances_minor([Bank]), [100]);
}

#[test]
fn trial_restore_leaves_the_mirror_to_its_office() {
    let mut cooperative = create_cooperative();
    restore_into(&mut cooperative, "trial", &["mirror"]).unwrap();
    cooperative.service = Some(cooperative.open_service("trial"));
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.restart_office();
    cooperative.import_payments("B,M0,2.00");
    assert_eq!(cooperative.get_balances_minor([Bank]), [300]);
}

#[test]
fn office_takes_no_changes_from_a_restore_on_another_machine() {
    let mut cooperative = create_cooperative();
    let passphrase = Some(cooperative.call(GetPassphrase));
    cooperative.service = None;
    rename_directory(&cooperative, "office", "hidden");
    let request = Restore { sources: vec![cooperative.get_path("mirror")], passphrase, ..Restore::default() };
    restore_office(&cooperative.get_directory(), &request).unwrap();
    cooperative.restart_office();
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.service = None;
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    rename_directory(&cooperative, "hidden", "office");
    cooperative.restart_office();
    cooperative.assert_refusal(ConfirmPayouts, "another office has taken it over");
    cooperative.call(SetMirror(None));
    assert_eq!(cooperative.get_balances_minor([Bank]), [100]);
}

#[test]
fn copy_of_the_office_neither_writes_nor_stops_the_mirror() {
    let mut cooperative = create_cooperative();
    cooperative.service = None;
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("copy"));
    cooperative.service = Some(cooperative.open_service("copy"));
    cooperative.assert_refusal(VoidPayment { reference: "A".into() }, "this one is a copy");
    cooperative.call(SetMirror(None));
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.restart_office();
    cooperative.import_payments("B,M0,2.00");
    assert!(!cooperative.restore_office("office", &["mirror"]).is_held);
    assert_eq!(cooperative.get_balances_minor([Bank]), [300]);
}

/// Runs the copy of the office in directory `name`, and then restores the original from its mirror.
pub fn assert_copy_leaves_mirror_alone(cooperative: &mut Cooperative, name: &str) {
    cooperative.service = Some(cooperative.open_service(name));
    cooperative.assert_refusal(VoidPayment { reference: "A".into() }, "this one is a copy");
    cooperative.call(SetMirror(None));
    cooperative.call(VoidPayment { reference: "A".into() });
    cooperative.restart_office();
    cooperative.import_payments("B,M0,2.00");
    assert!(!cooperative.restore_office("office", &["mirror"]).is_held);
    assert_eq!(cooperative.get_balances_minor([Bank]), [300]);
}

/// Stops the office, and leaves its mirror as release 0.3.0 does.
fn remove_owner_files(cooperative: &mut Cooperative) {
    cooperative.service = None;
    for name in ["office", "mirror"] {
        fs::remove_file(cooperative.get_path(name).join("mirror-owner")).unwrap();
    }
}

#[test]
fn copy_of_an_office_of_0_3_0_neither_writes_nor_stops_the_mirror() {
    for is_copy_behind in [false, true] {
        let mut cooperative = create_cooperative();
        remove_owner_files(&mut cooperative);
        copy_directory(&cooperative.get_path("office"), &cooperative.get_path("copy"));
        if is_copy_behind {
            cooperative.restart_office();
            cooperative.import_names("Renamed");
            remove_owner_files(&mut cooperative);
        }
        assert_copy_leaves_mirror_alone(&mut cooperative, "copy");
    }
}

#[test]
fn moved_office_of_0_3_0_reports_the_mirror_that_it_leaves_unmarked() {
    let mut cooperative = create_cooperative();
    remove_owner_files(&mut cooperative);
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("moved"));
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    cooperative.service = Some(cooperative.open_service("moved"));
    assert_eq!(cooperative.call(SetMirror(None)).unmarked_mirror, Some(cooperative.get_path("mirror")));
}

#[test]
fn restored_office_keeps_a_mirror_of_0_3_0_before_and_after_its_upgrade() {
    let mut cooperative = create_cooperative();
    fs::remove_file(cooperative.get_path("mirror/mirror-owner")).unwrap();
    cooperative.restore_office("office", &["mirror"]);
    cooperative.import_payments("B,M0,2.00");
    remove_owner_files(&mut cooperative);
    // The file system's clock can be too coarse to order the restore and that commit.
    let database = fs::File::open(cooperative.get_path("mirror/treasury/treasury.sqlite")).unwrap();
    database.set_modified(SystemTime::now()).unwrap();
    cooperative.restart_office();
    cooperative.import_payments("C,M0,4.00");
    assert!(!cooperative.restore_office("office", &["mirror"]).is_held);
    assert_eq!(cooperative.get_balances_minor([Bank]), [700]);
}

#[test]
fn mirror_whose_location_was_never_stored_restores_as_a_backup() {
    let mut cooperative = Cooperative::new(1);
    // A mirror at the path of the location file fails only the command's write of that file.
    let backup = BackUp { output_directory: cooperative.get_path("office/mirror-location"), passphrase: None };
    cooperative.assert_refusal(SetMirror(Some(backup)), "mirror-location");
    rename_directory(&cooperative, "office/mirror-location", "mirror");
    cooperative.import_payments("A,M0,1.00");
    assert!(cooperative.restore_office("office", &["mirror"]).is_held);
}

#[test]
fn office_that_is_killed_after_storing_the_location_activates_its_mirror() {
    let mut cooperative = create_cooperative();
    cooperative.service = None;
    rename_directory(&cooperative, "mirror/manifest", "mirror/pending-manifest");
    cooperative.restart_office();
    cooperative.import_payments("B,M0,2.00");
    assert!(!cooperative.restore_office("office", &["mirror"]).is_held);
    assert_eq!(cooperative.get_balances_minor([Bank]), [300]);
}

#[test]
fn mirror_repairs_an_office_that_is_replaced_by_its_earlier_copy() {
    let mut cooperative = create_cooperative();
    cooperative.service = None;
    copy_directory(&cooperative.get_path("office"), &cooperative.get_path("copy"));
    cooperative.restart_office();
    cooperative.import_payments("B,M0,2.00");
    cooperative.service = None;
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    rename_directory(&cooperative, "copy", "office");
    cooperative.restart_office();
    cooperative.call(SetMirror(Some(BackUp { output_directory: cooperative.get_path("second"), passphrase: None })));
    assert_eq!(cooperative.get_balances_minor([Bank]), [300]);
}

#[test]
fn damaged_file_of_a_mirror_leaves_its_treasury_restorable() {
    for (file, sources) in
        [("genesis", &["backup", "mirror"][..]), ("roster", &["mirror"]), ("ledger/index", &["mirror"])]
    {
        let mut cooperative = create_cooperative();
        let original = fs::read(cooperative.get_path("office/roster")).unwrap();
        fs::write(cooperative.get_path("mirror").join(file), "damaged").unwrap();
        assert!(!cooperative.restore_office("office", sources).is_held, "file={file}");
        assert_eq!(cooperative.get_balances_minor([Bank]), [100], "file={file}");
        let restored = fs::read(cooperative.get_path("office/roster")).unwrap();
        assert_eq!(restored, original, "file={file}");
    }
}

#[test]
fn top_up_that_fails_after_its_signature_says_so_and_can_be_repeated() {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let sql = "CREATE TRIGGER fail_grant BEFORE INSERT ON grants BEGIN SELECT raise(ABORT, 'the disk is full'); END";
    execute_on_mirror(&mut cooperative, sql);
    let message = cooperative.try_top_up(0, &[(ChargerId(0), 5_000)], "DESK").unwrap_err().message;
    assert!(message.contains("take effect although it has failed"), "{message}");
    execute_on_mirror(&mut cooperative, "DROP TRIGGER fail_grant");
    assert!(cooperative.try_top_up(0, &[(ChargerId(0), 5_000)], "DESK").unwrap().is_repeated);
    assert_eq!(cooperative.get_balances_minor([Cash, PrepaidCredit]), [200, -200]);
}

#[test]
fn top_up_whose_mirror_commit_fails_leaves_no_grant_without_a_payment() {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    let sql =
        "CREATE TRIGGER fail_commit BEFORE UPDATE OF total_commit_count ON status WHEN EXISTS (SELECT 1 FROM grants)
               BEGIN SELECT raise(ABORT, 'disk I/O error'); END";
    execute_on_mirror(&mut cooperative, sql);
    let message = cooperative.try_top_up(0, &[(ChargerId(0), 5_000)], "DESK").unwrap_err().message;
    assert!(message.contains("disk I/O error"), "{message}");
    execute_on_mirror(&mut cooperative, "DROP TRIGGER fail_commit");
    cooperative.call(RunDuties);
    let statement = cooperative.get_statement(0, None);
    assert_eq!(
        statement.balance.granted_wh > 0,
        !statement.payments.is_empty(),
        "the failed top-up has left a grant without a payment"
    );
    assert!(cooperative.try_top_up(0, &[(ChargerId(0), 5_000)], "DESK").unwrap().is_repeated);
    assert_eq!(cooperative.get_balances_minor([Cash, PrepaidCredit]), [200, -200]);
}

#[test]
fn refused_top_up_books_no_cash_for_a_later_grant_with_its_reference() {
    let mut cooperative = Cooperative::new(2);
    cooperative.try_collect(0, ChargerId(0)).unwrap();
    cooperative.try_top_up(1, &[(ChargerId(0), 10_000)], "A").unwrap_err();
    cooperative.lose_commits(|cooperative| cooperative.buy_credit(0, ChargerId(0), "A", "4.00"));
    cooperative.import_payments("A,M0,4.00");
    assert_eq!(cooperative.get_balances_minor([Cash, Bank]), [0, 400]);
}

#[test]
fn office_restored_from_the_mirror_places_no_credit_at_a_convicted_charger() {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    cooperative.buy_credit(0, ChargerId(5), "A", "4.00");
    cooperative.charge_car(0, 5, 1_000);
    cooperative.fork_log(0, 5);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["mirror"]);
    cooperative.call(RunDuties);
    let sum_credit_at_convicted_charger = |cooperative: &Cooperative| {
        let balance = cooperative.phones[0].get_balance(cooperative.advance_time(0));
        let credits = balance.available.iter().chain(&balance.stranded).filter(|credit| credit.charger == ChargerId(5));
        credits.map(|credit| credit.amount_wh).sum::<u32>()
    };
    cooperative.try_top_up(0, &[(ChargerId(5), 50_000)], "DESK").unwrap();
    assert!(sum_credit_at_convicted_charger(&cooperative) < 50_000);
}

#[test]
fn office_restored_from_the_mirror_writes_no_grant_that_a_stolen_charger_reads() {
    let mut cooperative = Cooperative::new(1);
    cooperative.start_mirror();
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.charge_car(0, 0, 1_000);
    cooperative.call(ScheduleRetirement { charger: "C5".into(), cause: RetirementCause::Stolen, grace_days: 30 });
    (0..2).for_each(|_| _ = cooperative.spread_updates());
    cooperative.restore_office("office", &["mirror"]);
    let count_records = |cooperative: &Cooperative| {
        [0, 5].map(|index| {
            cooperative.chargers[index].get_node().get_replica().get_held_records().iter().cloned().flatten().count()
        })
    };
    let [honest_count, stolen_count] = count_records(&cooperative);
    cooperative.buy_credit(0, ChargerId(0), "B", "4.00");
    [0, 5].into_iter().for_each(|charger| _ = cooperative.plug_in(0, charger, 0));
    assert_eq!(count_records(&cooperative), [honest_count + 1, stolen_count]);
}

#[test]
fn restored_office_answers_the_request_of_an_installed_machine_again() {
    for source in ["backup", "mirror"] {
        let mut cooperative = Cooperative::with_installed_chargers(1, 0);
        cooperative.start_mirror();
        let [first, second] = [(); 2].map(|()| cooperative.build_enrollment("late", "machine"));
        let index = cooperative.call(first).index;
        cooperative.back_up_office();
        cooperative.restore_office("office", &[source]);
        assert_eq!(cooperative.call(second).index, index, "source={source}");
    }
}

#[test]
fn office_has_an_alarm_unless_its_mirror_is_on_another_disk() {
    let cooperative = Cooperative::new(1);
    let assert_alarm = |expected_text| {
        let alarms = cooperative.call(GetHealth).alarms;
        assert!(matches!(&alarms[..], [alarm] if alarm.message.contains(expected_text)), "{alarms:?}");
    };
    cooperative.call(GetPassphrase);
    assert_alarm("has no mirror");
    cooperative.start_mirror();
    assert_alarm("is on the office's own disk");
    let other_disk = tempfile::tempdir_in("/dev/shm").unwrap();
    cooperative.call(SetMirror(Some(BackUp { output_directory: other_disk.path().into(), passphrase: None })));
    assert_eq!(cooperative.call(GetHealth).alarms, []);
    other_disk.close().unwrap();
    assert_alarm("is unreachable");
}

#[test]
fn restore_leaves_out_an_unusable_source_only_for_one_that_is_as_new() {
    for (damaged_file, sources, is_restored) in [
        ("backup/treasury/treasury.sqlite.age", ["backup", "mirror"], true),
        ("backup/manifest", ["backup", "mirror"], true),
        ("backup/treasury/treasury.sqlite.age", ["backup", "later"], true),
        ("later/treasury/treasury.sqlite.age", ["backup", "later"], false),
        ("later/manifest", ["backup", "later"], false),
        ("mirror/treasury/treasury.sqlite", ["later", "mirror"], false),
    ] {
        let mut cooperative = create_cooperative();
        cooperative.call(BackUp { output_directory: cooperative.get_path("later"), passphrase: None });
        let passphrase = Some(cooperative.call(GetPassphrase));
        cooperative.service = None;
        fs::write(cooperative.get_path(damaged_file), "damaged").unwrap();
        let sources = sources.map(|name| cooperative.get_path(name)).into();
        let directory = cooperative.get_named_directory("new");
        let damaged_source = cooperative.get_path(damaged_file.split('/').next().unwrap());
        match restore_office(&directory, &Restore { sources, passphrase, ..Restore::default() }) {
            Ok(report) => {
                assert!(is_restored, "damaged_file={damaged_file}");
                assert_eq!(Vec::from_iter(report.skipped_sources.into_iter().map(|it| it.path)), [damaged_source]);
            }
            Err(error) => {
                let expected_text = format!("{} may have changes", damaged_source.display());
                assert!(!is_restored && error.to_string().contains(&expected_text), "{error}");
            }
        }
        assert!(!directory.path.join("restore-copies").exists());
    }
}

#[test]
fn restore_refuses_a_mirror_that_an_office_has_attached() {
    let cooperative = create_cooperative();
    let (passphrase, sources) = (Some(cooperative.call(GetPassphrase)), vec![cooperative.get_path("mirror")]);
    let directory = cooperative.get_named_directory("new");
    let error = restore_office(&directory, &Restore { sources, passphrase, ..Restore::default() }).unwrap_err();
    assert!(error.to_string().contains("in use by a running office"), "{error}");
}
