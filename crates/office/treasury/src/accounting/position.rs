//! A member's position: their credit, their receivable and their refunds.
//!
//! [`compute_position`] is a pure function of records, final entries and decisions, in canonical order. Credit is one
//! sequence of lots, in the order of its inflows, and the energy that sessions have used is a prefix of it.

use cowbridge_balance::{Lot, Lots};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq)]
#[serde(rename_all = "snake_case")]
pub(crate) enum AccountState {
    #[default]
    Open,
    /// The treasurer has not decided on its credit yet.
    Closed,
    Refunded,
    Forfeited,
}

/// All credit that a driver has ever had, spent or not.
#[derive(Default)]
pub(crate) struct Supply {
    /// The opening balance, the inflows in their order, the credit whose record is lost, and last the surplus credit.
    pub lots: Lots,
    /// `lots` without the make-goods that return the member's own credit. Refunds pay what these were bought for.
    pub original_lots: Lots,
    /// The value of the credit that the member has got twice, and owes.
    pub surplus_minor: i64,
    /// The value of the credit whose record is lost.
    pub missing_minor: i64,
}

/// A dispute whose make-good is paid in money.
pub(crate) struct RefundedDispute {
    pub energy_wh: i64,
    /// The part of the used energy that belongs to sessions after the decision.
    pub later_wh: i64,
    pub paid_minor: i64,
}

#[derive(Default)]
pub(crate) struct PositionInputs {
    pub state: AccountState,
    pub supply: Supply,
    pub delivered_wh: i64,
    /// What was forgiven before the sessions of the open period.
    pub closed_forgiven_wh: i64,
    /// `delivered_wh`, less all that is forgiven.
    pub used_wh: i64,
    /// What the books have billed for `used_wh`. Closed periods never change their part.
    pub billed_minor: i64,
    /// The part of `used_wh` beyond the supply, at the prices of the newest sessions.
    pub overdraft: Lots,
    pub in_doubt_wh: i64,
    /// What disputes give back as credit.
    pub returned_wh: i64,
    /// In the order of their decisions.
    pub refunded_disputes: Vec<RefundedDispute>,
    /// Reversed payments and surplus grants, less what payments have repaid. It can be negative.
    pub debt_minor: i64,
    /// What has gone to the bank as a refund of overpaid debt, and of the closed account.
    pub paid_overpayment_minor: i64,
    pub paid_account_minor: i64,
    /// Whether the driver is one of several phones, whose debt outlasts its account.
    pub has_shared_balance: bool,
}

/// Running totals. The journal gets the change of each.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(default)]
pub(crate) struct Terms {
    pub surplus_minor: i64,
    pub missing_minor: i64,
    /// Used beyond all credit that is not in doubt.
    pub overdrawn_minor: i64,
    /// The part of `overdrawn_minor` that a closed account cannot repay.
    pub lost_overdraft_minor: i64,
    /// In doubt, or left at the closure.
    pub written_off_wh: i64,
    pub written_off_minor: i64,
    /// The part of `written_off_wh` that the treasurer has decided on, and its value, split by whether it was bought.
    pub settled_wh: i64,
    pub bought_minor: i64,
    pub lapsed_minor: i64,
    /// What the member has paid for the energy of their refunded disputes.
    pub disputed_minor: i64,
    pub forfeited_minor: i64,
    pub lost_debt_minor: i64,
    /// What was billed beyond the value of the used energy, because a closed period has fixed a cost.
    pub adjustment_minor: i64,
}

#[derive(Debug, Default)]
pub(crate) struct Position {
    /// A member has either lots or an overdraft.
    pub lots: Lots,
    pub overdraft: Lots,
    pub receivable_minor: i64,
    /// Paid or not: the refund of each dispute, then that of overpaid debt, and last that of the closed account.
    pub refunds_minor: Vec<i64>,
    pub terms: Terms,
}

fn sum_bought_minor(lots: &Lots) -> i64 {
    lots.0.iter().filter(|lot| !lot.is_gift).map(|lot| lot.value_minor).sum()
}

/// Returns what the member has paid for the energy of each refunded dispute, and for the credit that is left.
///
/// Without a disputed session, the credit that was spent last before the decision would be left, so that is refunded,
/// and only once. Gifts and overdrafts were never bought.
fn value_refunds(inputs: &PositionInputs) -> (Vec<i64>, i64) {
    let (lots, used_wh) = (&inputs.supply.original_lots, inputs.used_wh - inputs.returned_wh);
    let mut used = lots.slice(0..used_wh);
    used.append([Lot::new(used_wh - used.sum_energy_wh(), 0, true)]);
    let take_dispute = |dispute: &RefundedDispute| {
        let later = used.take_newest(dispute.later_wh);
        let disputed = used.take_newest(dispute.energy_wh);
        used.append(later.0);
        sum_bought_minor(&disputed)
    };
    let disputes_minor = inputs.refunded_disputes.iter().map(take_dispute).collect();
    (disputes_minor, sum_bought_minor(&lots.slice(used_wh.max(0)..i64::MAX)))
}

/// Sets the debt against the refunds that are not paid yet. Each of `claims_minor` is what is due and what is paid.
/// Returns the refunds, paid or not, and the debt that is left, which includes what was paid beyond a claim.
fn offset_debt(claims_minor: &[(i64, i64)], debt_minor: i64) -> (Vec<i64>, i64) {
    let overpaid_minor: i64 = claims_minor.iter().map(|(due_minor, paid_minor)| (paid_minor - due_minor).max(0)).sum();
    let mut rest_minor = debt_minor + overpaid_minor;
    let offset_claim = |&(due_minor, paid_minor): &(i64, i64)| {
        let offset_minor = (due_minor - paid_minor).clamp(0, rest_minor);
        rest_minor -= offset_minor;
        due_minor.max(paid_minor) - offset_minor
    };
    (claims_minor.iter().map(offset_claim).collect(), rest_minor)
}

pub(crate) fn compute_position(inputs: &PositionInputs) -> Position {
    let PositionInputs { state, ref supply, used_wh, .. } = *inputs;
    let (supply_wh, is_open) = (supply.lots.sum_energy_wh(), state == AccountState::Open);
    // The credit in doubt is the newest, so that it changes the cost of no session.
    let usable_wh = if is_open { (supply_wh - inputs.in_doubt_wh).max(0) } else { used_wh.clamp(0, supply_wh) };
    let written_off = supply.lots.slice(usable_wh..supply_wh);
    let mut overdraft = supply.lots.slice(usable_wh..used_wh);
    overdraft.append(inputs.overdraft.0.iter().copied());
    let used_minor = supply.lots.slice(0..used_wh).sum_value_minor() + inputs.overdraft.sum_value_minor();
    let (disputes_minor, bought_minor) = value_refunds(inputs);
    let mut terms = Terms {
        surplus_minor: supply.surplus_minor,
        missing_minor: supply.missing_minor,
        overdrawn_minor: overdraft.sum_value_minor(),
        written_off_wh: written_off.sum_energy_wh(),
        written_off_minor: written_off.sum_value_minor(),
        disputed_minor: disputes_minor.iter().sum(),
        adjustment_minor: inputs.billed_minor - used_minor,
        ..Terms::default()
    };
    if !is_open {
        terms.lost_overdraft_minor = std::mem::take(&mut overdraft).sum_value_minor();
    }
    let is_settled = matches!(state, AccountState::Refunded | AccountState::Forfeited);
    if is_settled {
        (terms.settled_wh, terms.bought_minor) = (terms.written_off_wh, bought_minor);
        terms.lapsed_minor = terms.written_off_minor - bought_minor;
    }

    let debt_minor = inputs.debt_minor + supply.surplus_minor;
    let paid_disputes_minor = inputs.refunded_disputes.iter().map(|dispute| dispute.paid_minor);
    let mut claims_minor = Vec::from_iter(disputes_minor.into_iter().zip(paid_disputes_minor));
    claims_minor.push(((-debt_minor).max(0), inputs.paid_overpayment_minor));
    claims_minor.push((terms.bought_minor, inputs.paid_account_minor));
    let (mut refunds_minor, mut receivable_minor) = offset_debt(&claims_minor, debt_minor.max(0));
    if let (AccountState::Forfeited, Some(refund_minor)) = (state, refunds_minor.last_mut()) {
        terms.forfeited_minor = std::mem::replace(refund_minor, inputs.paid_account_minor) - inputs.paid_account_minor;
    }
    if is_settled && !inputs.has_shared_balance {
        // A leaver still owes the money that both a refund and a reversal have returned.
        let paid_minor: i64 = claims_minor.iter().map(|claim| claim.1).sum();
        terms.lost_debt_minor = (receivable_minor - paid_minor.min(debt_minor).max(0)).max(0);
        receivable_minor -= terms.lost_debt_minor;
    }
    Position { lots: supply.lots.slice(used_wh..usable_wh), overdraft, receivable_minor, refunds_minor, terms }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 50 kWh for 20.00, and then a gift of 10 kWh.
    fn build_inputs(state: AccountState, used_wh: i64) -> PositionInputs {
        let lots = Lots(vec![Lot::new(50_000, 2_000, false), Lot::new(10_000, 900, true)]);
        let supply = Supply { lots: lots.clone(), original_lots: lots, ..Supply::default() };
        PositionInputs { state, supply, used_wh, ..PositionInputs::default() }
    }

    /// Credit is in doubt while validators back a payment at a stopped log, until that payment becomes final.
    #[test]
    fn write_off_is_released_even_if_its_value_rounds_to_zero() {
        for in_doubt_wh in [7_000, 7, 0] {
            let position = compute_position(&PositionInputs { in_doubt_wh, ..build_inputs(AccountState::Open, 0) });
            assert_eq!(position.lots.sum_energy_wh(), 60_000 - in_doubt_wh);
        }
    }

    #[test]
    fn debt_lowers_an_unpaid_refund_and_is_owed_as_far_as_that_is_paid() {
        for (paid_account_minor, expected_minor) in [(0, [0, 0, 400]), (1_600, [1_600, 1_600, 400])] {
            let inputs = build_inputs(AccountState::Refunded, 10_000);
            let Position { refunds_minor, receivable_minor, terms, .. } =
                compute_position(&PositionInputs { debt_minor: 2_000, paid_account_minor, ..inputs });
            assert_eq!([refunds_minor[1], receivable_minor, terms.lost_debt_minor], expected_minor);
        }
    }

    #[test]
    fn overpaid_debt_is_refunded() {
        let position = compute_position(&PositionInputs { debt_minor: -300, ..build_inputs(AccountState::Open, 0) });
        assert_eq!((position.refunds_minor, position.receivable_minor), (vec![300, 0], 0));
    }
}
