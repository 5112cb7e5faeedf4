//! A voucher is redeemed at most once. A run sells each driver at most one, so the driver identifies it.

use std::collections::BTreeMap;

use super::Findings;
use crate::record::{GrantKind, LedgerRow};
use crate::run::Run;

const REDEMPTION_OPERATION: &str = "redeem_voucher";

fn count_redemptions<'a>(rows: impl Iterator<Item = &'a LedgerRow>) -> BTreeMap<Option<u32>, usize> {
    let mut counts = BTreeMap::new();
    rows.filter(|row| row.operation == REDEMPTION_OPERATION)
        .for_each(|row| *counts.entry(row.driver).or_default() += 1);
    counts
}

pub fn check_redemptions(run: &Run, findings: &mut Findings) {
    let mut voucher_counts = BTreeMap::<Option<u32>, usize>::new();
    for grant in run.record.grants.iter().filter(|grant| grant.kind == GrantKind::Voucher) {
        *voucher_counts.entry(Some(grant.driver)).or_default() += 1;
    }
    let redemptions = count_redemptions(run.record.ledger.iter().chain(&run.record.late_ledger));
    for (driver, redemption_count) in redemptions {
        let voucher_count = voucher_counts.get(&driver).copied().unwrap_or(0);
        findings.require(redemption_count <= voucher_count, || {
            let id = driver.map_or("(unknown)", |driver| run.get_driver_id(driver));
            format!("driver_id={id} has redemption_count={redemption_count} for voucher_count={voucher_count}")
        });
    }
}

/// Returns, by driver, the energy of the vouchers that the office's ledger does not redeem.
pub fn list_unredeemed_wh(run: &Run) -> BTreeMap<u32, i64> {
    let redemptions = count_redemptions(run.record.office_ledger.as_ref().unwrap_or(&run.record.ledger).iter());
    let vouchers = run.record.grants.iter().filter(|grant| grant.kind == GrantKind::Voucher);
    let unredeemed = vouchers.filter(|grant| !redemptions.contains_key(&Some(grant.driver)));
    unredeemed.map(|grant| (grant.driver, grant.amount_wh as i64)).collect()
}
