//! The checks and figures of a run with rescue allowances.

use cowbridge_audit::*;
use cowbridge_ids::ChargerId;
use cowbridge_scenario::Scenario;

use crate::fixture::*;

/// Driver 1's payment of 1,000 Wh at charger 1 has an advance of 800 Wh, of which `repaid_wh` comes back.
fn build_run_with_advance(repaid_wh: i64) -> (Scenario, RunRecord) {
    let (scenario, mut record) = build_run();
    record.allowances = vec![Allowance { charger: ChargerId(1), cap_wh: 800, driver_limit_wh: 800 }];
    record.ledger.insert(4, build_row(ChargerId(1), 0, 4, "advance", 1, -800));
    record.ledger.extend([
        build_row(ChargerId(1), 1, 8, "transfer_in", 1, 0),
        build_row(ChargerId(1), 1, 8, "repayment", 1, repaid_wh),
    ]);
    record.replicas.iter_mut().for_each(|replica| replica.final_entry_count += 1);
    let balance = &mut record.balances.as_mut().unwrap()[1];
    (balance.spent_wh, balance.escrow_wh) = (balance.spent_wh - 800 + repaid_wh, balance.escrow_wh + 800 - repaid_wh);
    (scenario, record)
}

#[test]
fn passes_every_check_and_reports_what_is_outstanding() {
    let (scenario, mut record) = build_run_with_advance(500);
    add_redeemed_voucher(&mut record);
    let report = Report::new(&scenario, &record, &build_quorum_sets());
    assert!(report.verdicts.checks.iter().all(|verdict| verdict.status == Status::Passed), "{}", report.verdicts);
    let figures = report.allowances.unwrap();
    assert_eq!((figures.signed_bound_wh, figures.outstanding_wh, figures.uncovered_wh), (800, 300, 0));
}

#[test]
fn fails_beyond_the_cap_beyond_the_driver_limit_and_without_an_allowance() {
    let corruptions: [fn(&mut Vec<Allowance>); 3] =
        [|rows| rows[0].cap_wh = 799, |rows| rows[0].driver_limit_wh = 799, |rows| rows[0].charger = ChargerId(0)];
    for corrupt in corruptions {
        let (scenario, mut record) = build_run_with_advance(800);
        corrupt(&mut record.allowances);
        assert_eq!(check_record(&scenario, &record).list_failed_checks(), ["allowances_respected"]);
    }
}

#[test]
fn fails_on_a_repayment_beyond_the_advance() {
    let (scenario, record) = build_run_with_advance(801);
    assert_eq!(check_record(&scenario, &record).list_failed_checks(), ["allowances_respected"]);
}

#[test]
fn reads_back_the_allowances_that_it_wrote() {
    let ((scenario, record), directory) = (build_run_with_advance(800), tempfile::tempdir().unwrap());
    record.write(directory.path(), &scenario).unwrap();
    assert_eq!(RunRecord::load(directory.path(), &scenario).unwrap().allowances, record.allowances);
}
