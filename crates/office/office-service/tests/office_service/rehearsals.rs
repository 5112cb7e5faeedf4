//! A restore prefers the office that went on to a rehearsal, and to a copy on which only the server has run.

use std::fs;

use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::restore::{ConfirmPayouts, Resume};
use cowbridge_office_service::{Actor, Execute};
use cowbridge_treasury::Account::Bank;
use cowbridge_treasury::DAY_S;

use crate::cooperative::{Cooperative, copy_directory};
use crate::mirrors::{create_cooperative, rename_directory, restore_into};

/// Replaces the office by the directory `name`, and lets the server run its duties on that.
fn start_server_on(cooperative: &mut Cooperative, name: &str) {
    cooperative.service = None;
    fs::remove_dir_all(cooperative.get_path("office")).unwrap();
    rename_directory(cooperative, name, "office");
    cooperative.advance_time(DAY_S);
    cooperative.restart_office();
    cooperative.service.as_ref().unwrap().call(Actor::Daemon, RunDuties).unwrap();
}

#[test]
fn treasury_of_a_rehearsal_does_not_supersede_the_office_that_went_on() {
    for has_later_command in [false, true] {
        let mut cooperative = create_cooperative();
        restore_into(&mut cooperative, "spare", &["backup"]).unwrap();
        cooperative.service = Some(cooperative.open_service("spare"));
        cooperative.call(Resume::default());
        cooperative.restart_office();
        cooperative.import_payments("B,M0,2.00");
        start_server_on(&mut cooperative, "spare");
        if has_later_command {
            cooperative.call(ConfirmPayouts);
        }
        let error = restore_into(&mut cooperative, "office", &["mirror"]).unwrap_err();
        assert!(error.to_string().contains("different histories"), "{error}");
    }
}

/// Restores the backup on a spare machine, resumes it and runs `rehearse`. Returns whether a restore from the mirror
/// then keeps that treasury, which lacks payment A.
fn is_rehearsal_kept(rehearse: impl FnOnce(&Cooperative)) -> bool {
    let mut cooperative = create_cooperative();
    restore_into(&mut cooperative, "spare", &["backup"]).unwrap();
    start_server_on(&mut cooperative, "spare");
    cooperative.call(Resume::default());
    rehearse(&cooperative);
    match restore_into(&mut cooperative, "office", &["mirror"]) {
        Ok(report) => !report.is_treasury_restored,
        Err(error) => {
            assert!(error.to_string().contains("different histories"), "{error}");
            false
        }
    }
}

#[test]
fn resumed_rehearsal_does_not_supersede_an_idle_office() {
    assert!(!is_rehearsal_kept(|_| {}));
    assert!(!is_rehearsal_kept(|cooperative| cooperative.call(ConfirmPayouts)));
}

#[test]
fn rehearsal_does_not_supersede_an_office_whose_server_went_on() {
    for has_command in [false, true] {
        let mut cooperative = create_cooperative();
        cooperative.back_up_office();
        restore_into(&mut cooperative, "spare", &["backup"]).unwrap();
        cooperative.service = Some(cooperative.open_service("spare"));
        cooperative.call(RunDuties);
        if has_command {
            cooperative.import_payments("B,M0,2.00");
        }
        cooperative.advance_time(DAY_S);
        cooperative.restart_office();
        cooperative.service.as_ref().unwrap().call(Actor::Daemon, RunDuties).unwrap();
        let error = restore_into(&mut cooperative, "spare", &["backup", "mirror"]).unwrap_err();
        assert!(error.to_string().contains("different histories"), "{error}");
    }
}

#[test]
fn rehearsal_with_an_import_does_not_supersede_an_idle_office() {
    assert!(
        !is_rehearsal_kept(|cooperative| _ = cooperative.import_payments("B,M0,2.00")),
        "the rehearsal is not kept"
    );
}

#[test]
fn snapshot_on_which_the_server_has_started_does_not_supersede_a_newer_backup() {
    for has_later_command in [false, true] {
        let mut cooperative = Cooperative::new(1);
        copy_directory(&cooperative.get_path("office"), &cooperative.get_path("snapshot"));
        cooperative.import_payments("A,M0,1.00");
        cooperative.back_up_office();
        start_server_on(&mut cooperative, "snapshot");
        if has_later_command {
            cooperative.import_payments("B,M0,2.00");
            let error = restore_into(&mut cooperative, "office", &["backup"]).unwrap_err();
            assert!(error.to_string().contains("different histories"), "{error}");
        } else {
            let report = restore_into(&mut cooperative, "office", &["backup"]).unwrap();
            assert!(report.is_treasury_restored && report.is_held);
            cooperative.restart_office();
            assert_eq!(cooperative.get_statement(0, None).payments.len(), 1);
        }
    }
}

#[test]
fn mirror_replaces_a_restored_backup_on_which_only_the_server_has_run() {
    let mut cooperative = create_cooperative();
    restore_into(&mut cooperative, "restored", &["backup"]).unwrap();
    start_server_on(&mut cooperative, "restored");
    assert!(restore_into(&mut cooperative, "office", &["mirror"]).unwrap().is_treasury_restored);
    cooperative.restart_office();
    assert_eq!(cooperative.get_balances_minor([Bank]), [100]);
}
