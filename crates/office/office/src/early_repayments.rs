//! Repays advances from their drivers' reserves before they are final, where a cap is nearly used up.
//!
//! The office has checked the driver's authorization of such an entry, so no charger can invent it. The repayment is a
//! running total of the driver's own escrow there: if the entry never becomes final, that credit stays the driver's.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, DriverId, GrantKind, MAX_GRANT_PART_COUNT, merge_parts};

use crate::settlement::sum_parts_wh;
use crate::{CreditPositions, Debts, Destinations, Member, Office, OfficeError, Reserves};

/// Returns what is free of the charger's cap according to its checked log, if one driver could use that up.
pub(crate) fn find_low_headroom_wh(office: &Office, charger: ChargerId) -> Option<u32> {
    let terms = office.registry.allowances.get(&charger)?.get_newest().1;
    let outstanding_wh = office.node.get_replica().get_checked_state(charger)?.get_advances().sum_outstanding_wh();
    let headroom_wh = terms.cap_wh.saturating_sub(outstanding_wh);
    (terms.cap_wh > 0 && headroom_wh < terms.driver_limit_wh).then_some(headroom_wh)
}

/// Returns the checked debt that no grant or final transfer covers. `None` if any of it may be a thief's, which only the
/// final ledger decides.
fn find_uncovered_wh(office: &Office, driver: DriverId, charger: ChargerId) -> Option<u32> {
    let (state, member) =
        (office.node.get_replica().get_checked_state(charger)?, office.registry.members.get(&driver)?);
    let account = state.get_resident_account(state.find_account(driver)?)?;
    let undeposited_wh =
        member.totals_wh.get(&charger).map_or(0, |total_wh| total_wh.saturating_sub(account.deposited_wh));
    let debt_wh =
        state.get_advances().get_debt_wh(driver).checked_sub(undeposited_wh).filter(|&debt_wh| debt_wh > 0)?;
    let is_own = member.key.is_some()
        && member.list_revocations(account.get_key_record()).next().is_none()
        && !Debts::new(office).has_revoked_loan(driver, member)
        && !may_owe_pending_theft(office, member, driver, charger);
    let in_transit_wh = CreditPositions::new(office).get_position(driver, charger).get_in_transit_wh();
    u32::try_from(i64::from(debt_wh) - in_transit_wh.max(0)).ok().filter(|_| is_own)
}

/// Returns whether the driver has had another key, and the final log does not yet bind the account to a valid one.
fn may_owe_pending_theft(office: &Office, member: &Member, driver: DriverId, charger: ChargerId) -> bool {
    let is_founder = office.openings.get_member(driver).is_some();
    let state = &office.books.states[charger];
    let final_account = state.find_account(driver).and_then(|index| state.get_resident_account(index));
    member.key_records.len() + usize::from(is_founder) > 1
        && final_account.is_none_or(|account| member.list_revocations(account.get_key_record()).next().is_some())
}

/// Returns the repaid energy. The books must be current.
pub(crate) fn repay_checked_advances(office: &mut Office, time: i64) -> Result<u64, OfficeError> {
    let mut debts_wh = BTreeMap::<_, Vec<_>>::new();
    let creditors = office.registry.allowances.keys().copied().filter(|&it| find_low_headroom_wh(office, it).is_some());
    for charger in creditors.filter(|&charger| Destinations::new(office).can_hold_credit(charger)) {
        let states = office.node.get_replica().get_checked_state(charger).into_iter();
        for (driver, _) in states.flat_map(|state| state.get_advances().list_debts()) {
            if let Some(debt_wh) = find_uncovered_wh(office, driver, charger) {
                debts_wh.entry(driver).or_default().push((charger, debt_wh));
            }
        }
    }
    let mut repaid_wh = 0;
    for (driver, debts_wh) in debts_wh {
        let mut rest_wh = Reserves::new(office).get_reserve_wh(driver);
        let parts_wh = merge_parts(debts_wh.into_iter().take(MAX_GRANT_PART_COUNT).map(|(charger, debt_wh)| {
            let part_wh = debt_wh.min(rest_wh);
            rest_wh -= part_wh;
            (charger, part_wh)
        }));
        if !parts_wh.is_empty() {
            office.sign_grant(driver, GrantKind::Settlement, &parts_wh, None, time)?;
            repaid_wh += sum_parts_wh(&parts_wh);
        }
    }
    Ok(repaid_wh)
}
