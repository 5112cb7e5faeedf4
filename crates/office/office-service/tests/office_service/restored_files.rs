//! What a restore keeps of the office's own files, and what it replaces.

use std::fs;

use cowbridge_office_service::accounts::Block;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::key_backup::GetPassphrase;
use cowbridge_office_service::reports::{GetMember, ListUnmatchedGrants};
use cowbridge_office_service::restore::{Restore, restore_office};
use cowbridge_protocol::ChargerId;
use cowbridge_storage::{Disk, FileDisk};
use cowbridge_treasury::Account::PrepaidCredit;

use crate::cooperative::{Cooperative, copy_directory};
use crate::mirrors::restore_into;

#[test]
fn restore_keeps_the_records_of_the_own_ledger() {
    const GRANT_COUNT: usize = 900;
    for has_fewer_entries in [false, true] {
        let mut cooperative = Cooperative::new(2);
        cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
        cooperative.try_collect(1, ChargerId(0)).unwrap();
        copy_directory(&cooperative.get_path("office/data"), &cooperative.get_path("old-data"));
        cooperative.charge_car(0, 0, 1_000);
        cooperative.spread_updates();
        cooperative.back_up_office();
        cooperative.call(Block { member: "M0".into() });
        cooperative.import_payments(&String::from_iter((0..GRANT_COUNT).map(|index| format!("X{index},M1,1.00\n"))));
        cooperative.call(DeliverPayments);
        if has_fewer_entries {
            cooperative.service = None;
            fs::remove_dir_all(cooperative.get_path("office/data")).unwrap();
            fs::rename(cooperative.get_path("old-data"), cooperative.get_path("office/data")).unwrap();
            // The treasury gives the records back.
            cooperative.restart_office();
        }
        cooperative.restore_office("office/treasury", &["backup"]);
        cooperative.call(RunDuties);
        assert!(cooperative.call(GetMember { member: "M0".into() }).block_time.is_some());
        assert_eq!(cooperative.call(ListUnmatchedGrants).len(), GRANT_COUNT);
        assert_eq!(cooperative.get_statement(0, None).status.problem, None);
    }
}

#[test]
fn restore_replaces_a_damaged_guard_or_settings_file() {
    for prefix in ["secure/own-guard", "genesis", "office.toml"] {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
        cooperative.back_up_office();
        assert!(!restore_into(&mut cooperative, "office", &["backup"]).unwrap().is_key_restored);
        let paths = ["", ".0", ".1"].map(|suffix| cooperative.get_path(&format!("office/{prefix}{suffix}")));
        for path in paths.iter().filter(|path| path.exists()) {
            fs::write(path, Vec::from_iter(fs::read(path).unwrap().iter().map(|byte| byte ^ 0x55))).unwrap();
        }
        let request = Restore { sources: vec![cooperative.get_path("backup")], ..Restore::default() };
        let report = restore_office(&cooperative.get_directory(), &request).unwrap();
        assert_eq!(report.is_key_restored, prefix.starts_with("secure"));
        cooperative.restart_office();
        cooperative.buy_credit(0, ChargerId(0), "B", "4.00");
        assert_eq!(cooperative.get_balances_minor([PrepaidCredit]), [-800], "prefix={prefix}");
    }
}

#[test]
fn certificate_of_the_app_is_backed_up_encrypted() {
    let mut cooperative = Cooperative::new(1);
    let config =
        "url = 'https://a.example'\nlisten = '127.0.0.1:0'\ncertificate_file = 'chain.pem'\nkey_file = 'tls/key.pem'";
    let files = [("app.toml", config), ("chain.pem", "certificate"), ("tls/key.pem", "private key")];
    fs::create_dir(cooperative.get_path("office/tls")).unwrap();
    files.iter().for_each(|(name, text)| fs::write(cooperative.get_path("office").join(name), text).unwrap());
    cooperative.back_up_office();
    assert!(!cooperative.get_path("backup/tls").exists());
    cooperative.restore_office("office", &["backup"]);
    for (name, text) in files {
        assert_eq!(fs::read_to_string(cooperative.get_path("office").join(name)).unwrap(), text);
    }
}

#[test]
fn backup_keeps_the_ballots_that_record_what_is_final() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.charge_car(0, 0, 1_000);
    let read_ballots = |cooperative: &Cooperative| {
        FileDisk::open_read_only(&cooperative.get_path("office/secure")).unwrap().read_register("vote-guard").unwrap()
    };
    let earlier_ballots = read_ballots(&cooperative);
    cooperative.spread_updates();
    cooperative.back_up_office();
    let ballots = read_ballots(&cooperative);
    assert_ne!(ballots, earlier_ballots);
    let (passphrase, sources) = (Some(cooperative.call(GetPassphrase)), vec![cooperative.get_path("backup")]);
    cooperative.service = None;
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    restore_office(&cooperative.get_directory(), &Restore { sources, passphrase, replaces_damaged_treasury: false })
        .unwrap();
    assert_eq!(read_ballots(&cooperative), ballots);
    assert!(!cooperative.get_path("office/vote-guard").exists());
}
