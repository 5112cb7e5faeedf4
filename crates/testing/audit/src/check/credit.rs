//! Promise 4, and the conservation of credit.

use std::collections::{BTreeMap, HashMap};

use cowbridge_ids::ChargerId;

use super::Findings;
use super::tariffs::{PriceBounds, PriceFloors, check_prices};
use crate::record::{ADVANCE_OPERATION, Balance, GrantKind, LedgerRow, PAYMENT_OPERATION, REPAYMENT_OPERATION};
use crate::run::{Run, sum_debits};

/// A wallet may round a request up to one step of its hash chain.
const PAYMENT_STEP_WH: u64 = 100;

pub fn check_caps(run: &Run, findings: &mut Findings) {
    let mut bought_wh = vec![0; run.caps_wh.len()];
    for topup in &run.scenario.topups {
        bought_wh[topup.driver as usize] += i64::from(topup.amount_wh);
    }
    let late_debits_wh = sum_debits(&run.record.late_ledger, run.caps_wh.len());
    for (driver, id) in run.scenario.driver_ids.iter().enumerate() {
        // The cap holds both without the late entries and with them.
        let spent_wh = run.spent_wh[driver] + late_debits_wh[driver].max(0);
        let (cap_wh, bought_wh) = (run.caps_wh[driver], bought_wh[driver]);
        findings
            .require(spent_wh <= cap_wh, || format!("driver_id={id} has spent_wh={spent_wh} above cap_wh={cap_wh}"));
        findings
            .require(cap_wh <= bought_wh, || format!("driver_id={id} has cap_wh={cap_wh} above bought_wh={bought_wh}"));
    }
    check_log_prefixes(run, findings);
    check_deliveries(run, findings);
}

/// Every prefix of a log was final at some time, so a later close does not excuse an earlier overspend.
fn check_log_prefixes(run: &Run, findings: &mut Findings) {
    for log in &run.extended_logs {
        let mut totals_wh: HashMap<u32, i64> = HashMap::new();
        // An advance forms one step with the payment after it, and a repayment with the operation before it.
        let is_one_step = |first: &&LedgerRow, second: &&LedgerRow| {
            (first.sequence, first.driver) == (second.sequence, second.driver)
                && (first.operation == ADVANCE_OPERATION || second.operation == REPAYMENT_OPERATION)
        };
        for step in log.chunk_by(is_one_step) {
            let (row, debit_wh) = (step[0], step.iter().map(|row| row.debit_wh).sum::<i64>());
            let Some(driver) = row.driver.filter(|_| debit_wh != 0) else { continue };
            let (total_wh, cap_wh) = (totals_wh.entry(driver).or_default(), run.caps_wh[driver as usize]);
            *total_wh += debit_wh;
            findings.require((0..=cap_wh).contains(total_wh), || {
                let (id, entry) = (run.get_driver_id(driver), run.describe_entry(row.charger, row.sequence));
                format!("driver_id={id} has spent {total_wh} Wh in the log up to {entry}, outside 0 to cap_wh={cap_wh}")
            });
        }
    }
}

/// "A charger refuses rather than risk going over": energy that left surviving honest chargers was paid for, once,
/// from credit that existed at the time or from a rescue allowance. Other chargers are exempt, because credit spent
/// there may be replaced.
fn check_deliveries(run: &Run, findings: &mut Findings) {
    let mut topups: Vec<_> = run.record.grants.iter().filter(|grant| grant.kind != GrantKind::Replacement).collect();
    topups.sort_by_key(|grant| grant.time);
    let mut topups = topups.into_iter().peekable();
    let mut remaining_wh = vec![0; run.caps_wh.len()];
    let mut floors = PriceFloors::new(run);
    let mut delivered_by_payment: HashMap<(ChargerId, u64, u32), i64> = HashMap::new();
    for plug_in in &run.record.plug_ins {
        while let Some(grant) = topups.next_if(|grant| grant.time <= plug_in.time) {
            remaining_wh[grant.driver as usize] += grant.amount_wh as i64;
        }
        let debit_wh = floors.compute_min_debit_wh(plug_in);
        if plug_in.delivered_wh == 0 || !run.is_survivor[plug_in.charger] {
            continue;
        }
        let remaining_wh = &mut remaining_wh[plug_in.driver as usize];
        let entry = plug_in.get_receipt().map_or(&[][..], |receipt| run.find_entry(plug_in.charger, receipt.sequence));
        let advances =
            entry.iter().filter(|row| row.operation == ADVANCE_OPERATION && row.driver == Some(plug_in.driver));
        let advanced_wh: i64 = advances.map(|row| row.get_debt_change_wh()).sum();
        *remaining_wh -= (debit_wh - advanced_wh).max(0);
        findings.require(*remaining_wh >= 0, || {
            format!("{} delivers {} Wh more than was granted so far", run.describe_plug_in(plug_in), -*remaining_wh)
        });
        let Some(receipt) = plug_in.get_receipt() else { continue };
        // A replayed request returns the same receipt, and must not start a second delivery.
        let delivered_wh = delivered_by_payment.entry((plug_in.charger, receipt.sequence, plug_in.driver)).or_default();
        *delivered_wh += debit_wh;
        let paid_wh = (entry.iter())
            .filter(|row| row.operation == PAYMENT_OPERATION && row.driver == Some(plug_in.driver))
            .map(|row| row.debit_wh)
            .sum::<i64>()
            .max(receipt.paid_wh.into());
        findings.require(*delivered_wh <= paid_wh, || {
            let contact = run.describe_plug_in(plug_in);
            format!("{contact} brings delivered_wh to {delivered_wh} on a receipt for paid_wh={paid_wh}")
        });
    }
}

/// Receipts are no bound here: a contact can fail after its authorization was sent.
pub fn check_authorizations(run: &Run, findings: &mut Findings) {
    let bounds = PriceBounds::new(run.scenario);
    check_prices(run, &bounds, findings);
    let mut requested_wh = vec![HashMap::<u32, u64>::new(); run.logs.len()];
    for contact in run.scenario.contacts.iter().filter(|contact| contact.requested_wh > 0) {
        *requested_wh[contact.charger].entry(contact.driver).or_default() +=
            bounds.compute_max_debit_wh(contact).next_multiple_of(PAYMENT_STEP_WH);
    }
    for (charger, log) in run.extended_logs.iter().enumerate() {
        let mut debits_wh: BTreeMap<u32, u64> = BTreeMap::new();
        // A repayment is part of an earlier payment: the allowance check bounds it by that payment's advance.
        for row in log.iter().filter(|row| row.debit_wh > 0 && row.operation != REPAYMENT_OPERATION) {
            if let Some(driver) = row.driver.filter(|&driver| !run.is_cheating[driver as usize]) {
                *debits_wh.entry(driver).or_default() += row.debit_wh as u64;
            }
        }
        for (driver, debit_wh) in debits_wh {
            let requested_wh = requested_wh[charger].get(&driver).copied().unwrap_or(0);
            findings.require(debit_wh <= requested_wh, || {
                let (driver, charger) = (run.get_driver_id(driver), run.get_charger_id(ChargerId::from_index(charger)));
                format!("charger_id={charger} debits driver_id={driver} {debit_wh} Wh for requested_wh={requested_wh}")
            });
        }
    }
}

pub fn check_conservation(run: &Run, findings: &mut Findings) {
    let Some(rows) = &run.record.balances else {
        return findings.notes.push("the record has no balances.csv".into());
    };
    let ledger_file = if run.record.office_ledger.is_some() { "office_ledger.csv" } else { "ledger.csv" };
    let office_rows = run.record.office_ledger.as_deref().unwrap_or_default();
    for entry in office_rows.chunk_by(|a, b| (a.charger, a.sequence) == (b.charger, b.sequence)) {
        let expected_rows = run.find_entry(entry[0].charger, entry[0].sequence);
        findings.require(expected_rows.is_empty() || entry.iter().eq(expected_rows.iter().copied()), || {
            format!("office_ledger.csv has other rows for {}", run.describe_entry(entry[0].charger, entry[0].sequence))
        });
    }
    let unredeemed_wh = super::vouchers::list_unredeemed_wh(run);
    let mut balances = vec![None; run.caps_wh.len()];
    for row in rows {
        findings.require(balances[row.driver as usize].replace(*row).is_none(), || {
            format!("driver_id={} appears twice in balances.csv", run.get_driver_id(row.driver))
        });
    }
    for (driver, id) in run.scenario.driver_ids.iter().enumerate() {
        let Balance { granted_wh, spent_wh, escrow_wh, in_transit_wh, written_off_wh, .. } =
            balances[driver].unwrap_or_default();
        let cap_wh = run.caps_wh[driver] - unredeemed_wh.get(&(driver as u32)).unwrap_or(&0);
        let debit_wh = run.office_spent_wh[driver];
        findings.require(granted_wh == cap_wh, || {
            format!("driver_id={id} has granted_wh={granted_wh} in balances.csv and {cap_wh} in grants.csv")
        });
        findings.require(spent_wh == debit_wh, || {
            format!("driver_id={id} has spent_wh={spent_wh} in balances.csv and {debit_wh} in {ledger_file}")
        });
        let parts_wh = [spent_wh, escrow_wh, in_transit_wh, written_off_wh];
        findings.require(
            parts_wh.iter().all(|&part_wh| part_wh >= 0) && parts_wh.iter().sum::<i64>() == granted_wh,
            || {
                format!(
                    "driver_id={id}: granted_wh={granted_wh} is not the sum of non-negative spent_wh={spent_wh}, \
                 escrow_wh={escrow_wh}, in_transit_wh={in_transit_wh} and written_off_wh={written_off_wh}"
                )
            },
        );
    }
}
