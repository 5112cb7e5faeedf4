//! Makes the books follow the members' positions. Only changed members are computed again, and each difference is
//! posted in the open period.
//!
//! An event posts only the value that it brings: a grant to `PrepaidCredit`, and a reversal or a repayment to
//! `Chargebacks`. Nothing here is a remainder, so an input that changes without its entry fails the reconciliation.

use cowbridge_balance::Lots;
use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use crate::accounting::payouts::Repayment;
use crate::accounting::position::{AccountState, Position, PositionInputs, Terms, compute_position};
use crate::accounting::position_inputs::{BookedRefund, InputReader};
use crate::accounting::sales::{Batch, SupplyDigest};
use crate::{Account, Journal, MemberRow, Members, Result, Treasury};

/// The column `state` of the table `credit`.
#[derive(Default, Deserialize, Serialize)]
pub(crate) struct StoredPosition {
    pub lots: Lots,
    pub overdraft: Lots,
    #[serde(default)]
    pub terms: Terms,
    /// Of the credit from which the sessions of the open period are valued.
    #[serde(default)]
    pub digest: Option<SupplyDigest>,
}

/// The kind, the debited and the credited account, the amount and the energy.
type Posting = (&'static str, Account, Account, i64, i64);

fn list_postings(terms: &Terms, is_closed: bool) -> [Posting; 11] {
    use Account::*;
    let write_off_kind = if is_closed { "closure" } else { "write-off" };
    [
        ("surplus credit", Chargebacks, PrepaidCredit, terms.surplus_minor, 0),
        ("missing credit", MakeGoods, PrepaidCredit, terms.missing_minor, 0),
        ("adjustment", Losses, PrepaidCredit, terms.adjustment_minor, 0),
        ("overdraft", Overdrafts, PrepaidCredit, terms.overdrawn_minor, 0),
        (write_off_kind, PrepaidCredit, WrittenOffCredit, terms.written_off_minor, terms.written_off_wh),
        ("debt written off", Losses, Overdrafts, terms.lost_overdraft_minor, 0),
        ("refund", WrittenOffCredit, MakeGoods, terms.lapsed_minor, 0),
        ("refund", WrittenOffCredit, RefundsOwed, terms.bought_minor, terms.settled_wh),
        ("refund", MakeGoods, RefundsOwed, terms.disputed_minor, 0),
        ("forfeit", RefundsOwed, ForfeitedCredit, terms.forfeited_minor, 0),
        ("debt written off", Losses, Chargebacks, terms.lost_debt_minor, 0),
    ]
}

/// Returns what `terms` make payable before any debt is set against it.
fn sum_claims_minor(terms: &Terms) -> i64 {
    terms.bought_minor + terms.disputed_minor - terms.forfeited_minor
}

/// Returns the value of the credit that is written off and not decided on.
pub(crate) fn compute_unsettled_minor(terms: &Terms) -> i64 {
    terms.written_off_minor - terms.bought_minor - terms.lapsed_minor
}

#[derive(Clone, Copy)]
pub struct Positions<'a> {
    treasury: &'a Treasury,
}

impl<'a> Positions<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the position as of the last [`Self::update_positions`].
    pub(crate) fn load_position(self, driver: Option<DriverId>) -> Result<StoredPosition> {
        let state: Option<String> = self.treasury.find_row("SELECT state FROM credit WHERE driver = ?", [driver])?;
        Ok(state.map(|state| serde_json::from_str(&state)).transpose()?.unwrap_or_default())
    }

    /// Returns the member's receivable as of the last [`Self::update_positions`].
    pub(crate) fn load_receivable_minor(self, owner: &MemberRow) -> Result<i64> {
        let sql = "SELECT coalesce(sum(amount_minor), 0) FROM receivables WHERE member IN (?1, '#' || ?2)";
        self.treasury.query_row(sql, (&owner.member_id, owner.driver))
    }

    /// Returns what the member owes now.
    pub(crate) fn compute_receivable_minor(self, owner: &MemberRow, time: i64) -> Result<i64> {
        let sql = "SELECT EXISTS (SELECT 1 FROM changed_members WHERE member IN (?1, '#' || ?2))";
        if self.treasury.query_row(sql, (&owner.member_id, owner.driver))? {
            self.update_members([owner.format_key()], time)?;
        }
        self.load_receivable_minor(owner)
    }

    /// For a change that no trigger sees.
    pub(crate) fn mark_driver(self, driver: DriverId) -> Result<()> {
        self.treasury.execute("INSERT INTO member_changes VALUES (NULL, ?)", [driver]).map(drop)
    }

    /// Books the differences of all changed members. Call it before each commit.
    pub fn update_positions(self, time: i64) -> Result<()> {
        let keys: Vec<String> = self.treasury.query_rows("SELECT member FROM changed_members", [])?;
        if keys.is_empty() {
            return Ok(());
        }
        self.update_members(self.treasury.progress.track("updating positions", keys), time)?;
        self.treasury.execute("DELETE FROM changed_members", []).map(drop)
    }

    fn update_members(self, keys: impl IntoIterator<Item = String>, time: i64) -> Result<()> {
        let reader = InputReader::new(self.treasury)?;
        let mut batch = Batch::new(self.treasury, &reader);
        for key in keys {
            let Some(owner) = Members::new(self.treasury).find_member(&key)? else { continue };
            self.reclaim_refunds(&owner, time)?;
            let (stored, (mut inputs, refunds)) = (self.load_position(owner.driver)?, reader.read_inputs(&owner)?);
            let digest = match owner.driver {
                Some(driver) => Some(batch.revalue_sessions(driver, &mut inputs, stored.digest)?),
                None => None,
            };
            let position = compute_position(&inputs);
            let entry = Journal::new(self.treasury).begin_entry("", time).with_party(&owner.format_key());
            let [old_postings, postings] =
                [stored.terms, position.terms].map(|it| list_postings(&it, inputs.state != AccountState::Open));
            for ((kind, debit, credit, amount_minor, energy_wh), old) in postings.into_iter().zip(old_postings) {
                let entry = entry.clone().with_kind(kind).with_energy((energy_wh - old.4).abs());
                entry.post(debit, credit, amount_minor - old.3)?;
            }
            let offset_minor = sum_claims_minor(&position.terms)
                - sum_claims_minor(&stored.terms)
                - self.store_refunds(&refunds, &position)?;
            entry.with_kind("debt offset").post(Account::RefundsOwed, Account::Chargebacks, offset_minor)?;
            self.store_position(&owner, &inputs, position, digest)?;
        }
        batch.post_totals(time)
    }

    /// A payment that was refunded and then charged back has a negative payable, which belongs in the receivable. It
    /// moves back if the bank rejects the refund's transfer, or if the reversal is undone. Returns what has moved.
    pub(super) fn reclaim_refunds(self, owner: &MemberRow, time: i64) -> Result<i64> {
        let mut moved_minor = 0;
        if !self
            .treasury
            .query_row::<bool>("SELECT EXISTS (SELECT 1 FROM payables WHERE member_id = ?)", [&owner.member_id])?
        {
            return Ok(0);
        }
        let sql = "SELECT member_id, reference, reclaimed_minor,
                          iif(amount_minor = reclaimed_minor, max(0, reclaimed_minor - unpaid_minor), 0)
                   FROM (SELECT member_id, reference, sum(amount_minor) AS amount_minor,
                                sum(amount_minor * (file_id IS NULL)) AS unpaid_minor,
                                coalesce((SELECT amount_minor FROM reclaimed_refunds
                                          WHERE member = member_id AND reference = payables.reference), 0) AS reclaimed_minor
                         FROM payables WHERE kind = 'refund' AND member_id = ?1 GROUP BY reference)
                   WHERE reference IN (SELECT reference FROM payments WHERE member_id = ?1 AND kind != 'make_good')";
        for (member, reference, old_minor, amount_minor) in
            self.treasury.query_rows::<(String, String, i64, i64)>(sql, [&owner.member_id])?
        {
            if amount_minor != old_minor {
                let row = (&member, &reference, amount_minor);
                self.treasury.execute("REPLACE INTO reclaimed_refunds VALUES (?, ?, ?)", row)?;
                let entry = Journal::new(self.treasury).begin_entry("refund reclaimed", time).with_party(&member);
                let change_minor = amount_minor - old_minor;
                entry.with_reference(&reference).post(Account::Chargebacks, Account::RefundsOwed, change_minor)?;
                Repayment::for_reference(member, reference).add_amount(self.treasury, change_minor)?;
                moved_minor += change_minor;
            }
        }
        Ok(moved_minor)
    }

    /// Returns the change of the payables.
    pub(super) fn store_refunds(self, refunds: &[BookedRefund], position: &Position) -> Result<i64> {
        let store_refund = |(refund, amount_minor): (&BookedRefund, &i64)| match amount_minor - refund.amount_minor {
            0 => Ok(0),
            change_minor => refund.repayment.add_amount(self.treasury, change_minor).map(|()| change_minor),
        };
        refunds.iter().zip(&position.refunds_minor).map(store_refund).sum()
    }

    pub(super) fn store_position(
        self,
        owner: &MemberRow,
        inputs: &PositionInputs,
        Position { lots, overdraft, receivable_minor, terms, .. }: Position,
        digest: Option<SupplyDigest>,
    ) -> Result<()> {
        for key in owner.member_id.clone().into_iter().chain(owner.driver.map(|driver| format!("#{driver}"))) {
            self.treasury.execute("DELETE FROM receivables WHERE member = ?", [key])?;
        }
        if receivable_minor != 0 {
            self.treasury.execute("INSERT INTO receivables VALUES (?, ?)", (owner.format_key(), receivable_minor))?;
        }
        let Some(driver) = owner.driver else { return Ok(()) };
        let row = (
            driver,
            lots.sum_energy_wh(),
            lots.sum_value_minor(),
            compute_unsettled_minor(&terms),
            overdraft.sum_energy_wh(),
            overdraft.sum_value_minor(),
            inputs.supply.lots.sum_energy_wh() - inputs.used_wh,
            serde_json::to_string(&StoredPosition { lots, overdraft, terms, digest })?,
        );
        self.treasury.execute("REPLACE INTO credit VALUES (?, ?, ?, ?, ?, ?, ?, ?)", row).map(drop)
    }

    /// Returns the driver's credit in Wh according to the final ledger, and what it was bought for, both less any debt.
    pub fn sum_unspent_credit(self, driver: DriverId) -> Result<(i64, i64)> {
        let (energy_wh, value_minor): (i64, i64) = self.treasury.query_row(
            "SELECT granted_wh - spent_wh - debt_wh + forgiven_wh, coalesce(credit_minor + written_off_minor - overdraft_minor, 0)
             FROM balances LEFT JOIN credit USING (driver) WHERE driver = ?",
            [driver],
        )?;
        Ok((energy_wh, value_minor - self.load_receivable_minor(&Members::new(self.treasury).get_owner(driver)?)?))
    }
}
