//! A member's shared balance, and the grants that phones draw from it.
//!
//! A draw names no payment, and states its own value. The balance is therefore the same in whichever order a restore
//! brings draws and payments back. A payment joins the balance only when a draw needs it, and can be voided until then.

use cowbridge_office::IssuedGrant;
use cowbridge_protocol::{DriverId, MAX_AMOUNT_WH};
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;
use ts_rs::TS;

use super::shares::{Recipient, divide_funds};
use crate::accounting::payments::{PaymentKind, compute_energy_wh};
use crate::recovery::missing_credit::MISSING_RECORD;
use crate::{
    Account, BalanceIndex, Grants, HeldPayments, Journal, Payment, PhoneInvitationRow, PhoneInvitations, PhoneRow,
    PhoneState, Phones, Prices, RestoreHold, RestorePhase, Result, Treasury,
};

/// Stands for the grant of a payment that has joined a shared balance. No record has this number.
const BALANCE_RECORD: u64 = MISSING_RECORD - 1;
/// A smaller share waits for more money.
const MIN_DRAW_WH: i64 = 1_000;

#[derive(Clone, Copy, Debug, Deserialize, Eq, IntoStaticStr, PartialEq)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(super) enum EntryKind {
    Payment,
    Draw,
    /// The refund of a phone's account.
    Return,
    /// Repays a receivable.
    Debt,
    /// What a closed phone has used beyond its credit.
    Overdraft,
    Refund,
    Forfeit,
    Loss,
}

/// What a phone can draw.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub value_minor: i64,
    pub amount_wh: i64,
}

#[derive(Debug, Deserialize, Serialize, TS)]
pub struct SharedAccount {
    /// With the payments that no draw has needed yet, and less all debts in money.
    pub balance_minor: i64,
    pub phones: Vec<PhoneRow>,
    pub invitations: Vec<PhoneInvitationRow>,
}

fn is_shared_payment(payment: &Payment) -> bool {
    payment.kind == PaymentKind::Bank && payment.member_id.is_some()
}

#[derive(Clone, Copy)]
pub struct SharedBalances<'a> {
    treasury: &'a Treasury,
}

impl<'a> SharedBalances<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub(super) fn insert_entry(
        self,
        member_id: Option<&str>,
        driver: Option<DriverId>,
        kind: EntryKind,
        amount_minor: i64,
        time: i64,
    ) -> Result<()> {
        let sql = "INSERT INTO balance_entries SELECT ?, ?, ?, period, ?, ? FROM open_period";
        self.treasury.execute(sql, (member_id, driver, <&str>::from(kind), time, amount_minor)).map(drop)
    }

    pub(super) fn sum_entries_minor(self, member_id: &str) -> Result<i64> {
        self.treasury
            .query_row("SELECT coalesce(sum(amount_minor), 0) FROM balance_entries WHERE member_id = ?", [member_id])
    }

    /// Returns the member's own receivable, and those of their further phones.
    pub(super) fn list_receivables_minor(self, member_id: &str) -> Result<Vec<(Option<DriverId>, i64)>> {
        let sql = "SELECT NULL, amount_minor FROM receivables WHERE member = ?1
                   UNION ALL SELECT driver, amount_minor FROM phones CROSS JOIN receivables ON member = '#' || driver
                   WHERE member_id = ?1";
        self.treasury.query_rows(sql, [member_id])
    }

    fn sum_net_balance_minor(self, member_id: &str) -> Result<i64> {
        let debt_minor: i64 = self.list_receivables_minor(member_id)?.iter().map(|row| row.1).sum();
        Ok(self.sum_entries_minor(member_id)? - debt_minor)
    }

    fn list_shared_payments(self, member_id: &str) -> Result<Vec<Payment>> {
        let mut payments = HeldPayments::new(self.treasury).list_collectable_of_member(member_id)?;
        payments.retain(is_shared_payment);
        Ok(payments)
    }

    /// Removes those of the driver's `payments` that fund a shared balance. The rest, such as make-goods, are its own.
    pub fn remove_shared_payments(self, driver: DriverId, payments: &mut Vec<Payment>) -> Result<()> {
        if !payments.is_empty() && Phones::new(self.treasury).find_member_id(driver)?.is_some() {
            payments.retain(|payment| !is_shared_payment(payment));
        }
        Ok(())
    }

    /// Returns `None` unless the member has a shared balance, or an invitation for a further phone.
    pub fn find_account(self, member_id: &str, time: i64) -> Result<Option<SharedAccount>> {
        let phones = Phones::new(self.treasury).list_phones(member_id, time)?;
        let invitations = PhoneInvitations::new(self.treasury).list_invitations(member_id, time)?;
        if phones.is_empty() && invitations.is_empty() {
            return Ok(None);
        }
        let paid_minor: i64 = self.list_shared_payments(member_id)?.iter().map(|payment| payment.value_minor).sum();
        Ok(Some(SharedAccount {
            balance_minor: self.sum_net_balance_minor(member_id)? + paid_minor,
            phones,
            invitations,
        }))
    }

    /// Returns the shares that are due. An invited phone's is kept for it.
    ///
    /// There are none while records may be lost, or before the treasurer has released the payments after a restore: a
    /// lost draw may have used the same money, or the same month's limit.
    fn list_shares(self, member_id: &str, time: i64) -> Result<Vec<(DriverId, Share)>> {
        let account = self.find_account(member_id, time)?.filter(|account| account.balance_minor > 0);
        let Some(SharedAccount { balance_minor, mut phones, invitations }) = account else { return Ok(Vec::new()) };
        let phase = RestoreHold::new(self.treasury).load_payment_hold()?.phase;
        if matches!(phase, RestorePhase::Held | RestorePhase::Resumed)
            || self.treasury.query_row("SELECT record_problem IS NOT NULL FROM status", [])?
        {
            return Ok(Vec::new());
        }
        phones.retain(|phone| phone.state == PhoneState::Active);
        let describe_phone = |&PhoneRow { credit_minor, drawn_minor, monthly_limit_minor, .. }: &PhoneRow| Recipient {
            credit_minor,
            drawn_minor,
            monthly_limit_minor,
        };
        let invited = invitations
            .iter()
            .map(|row| Recipient { monthly_limit_minor: row.monthly_limit_minor, ..Default::default() });
        let shares_minor =
            divide_funds(balance_minor, &Vec::from_iter(phones.iter().map(describe_phone).chain(invited)));
        let price_minor_per_kwh: i64 = Prices::new(self.treasury).get_tariff_at(time)?.price_minor_per_kwh.into();
        let build_share = |(phone, value_minor): (&PhoneRow, i64)| {
            // The value beyond the largest grant stays in the balance.
            let value_minor = value_minor.min(i64::from(MAX_AMOUNT_WH).saturating_mul(price_minor_per_kwh) / 1_000);
            (phone.driver, Share { value_minor, amount_wh: compute_energy_wh(value_minor, price_minor_per_kwh) })
        };
        Ok(phones
            .iter()
            .zip(shares_minor)
            .map(build_share)
            .filter(|(_, share)| share.amount_wh >= MIN_DRAW_WH)
            .collect())
    }

    /// No share is due while a backlog is booked, because the rest of it can change the phones' credit and debts.
    pub fn find_share(self, driver: DriverId, time: i64) -> Result<Option<Share>> {
        let Some(member_id) = Phones::new(self.treasury).find_member_id(driver)? else { return Ok(None) };
        if BalanceIndex::new(self.treasury).is_refresh_partial()? {
            return Ok(None);
        }
        Ok(self.list_shares(&member_id, time)?.into_iter().find(|row| row.0 == driver).map(|row| row.1))
    }

    /// Sums the driver's own payments that are not held, and its share.
    pub fn sum_collectable_wh(self, driver: DriverId, time: i64) -> Result<i64> {
        let mut payments = HeldPayments::new(self.treasury).list_collectable(driver)?;
        self.remove_shared_payments(driver, &mut payments)?;
        let share_wh = self.find_share(driver, time)?.map_or(0, |share| share.amount_wh);
        Ok(payments.iter().map(|payment| payment.amount_wh).sum::<i64>() + share_wh)
    }

    /// Notes which phones have a share at `time`, and returns those that have had one since `waiting_time`.
    pub(crate) fn list_waiting_drivers(self, waiting_time: i64, time: i64) -> Result<Vec<DriverId>> {
        let sql = "SELECT member_id FROM phones WHERE waiting_time IS NOT NULL
                   UNION SELECT member_id FROM balance_entries GROUP BY member_id HAVING sum(amount_minor) > 0 AND member_id NOT NULL
                   UNION SELECT member_id FROM phones WHERE EXISTS (SELECT 1 FROM uncollected_payments WHERE member_id = phones.member_id)";
        for member_id in self.treasury.query_rows::<String>(sql, [])? {
            let drivers = Vec::from_iter(self.list_shares(&member_id, time)?.into_iter().map(|row| row.0));
            let sql = "UPDATE phones SET waiting_time = iif(waiting_time IS NULL, ?3, NULL)
                       WHERE member_id = ?1 AND (waiting_time IS NULL) = (driver IN (SELECT value FROM json_each(?2)))";
            self.treasury.execute(sql, (&member_id, serde_json::to_string(&drivers)?, time))?;
        }
        self.treasury.query_rows("SELECT driver FROM phones WHERE waiting_time <= ?", [waiting_time])
    }

    pub(crate) fn book_draw(self, driver: DriverId, grant: &IssuedGrant, time: i64) -> Result<()> {
        let (value_minor, reference) =
            (grant.value.map_or(0, |value| value.value_minor), format!("record {}", grant.record));
        let entry = Journal::new(self.treasury).begin_entry("top-up", time).with_driver(driver)?;
        let entry = entry.with_reference(&reference).with_energy(grant.sum_amount_wh() as i64);
        entry.post(Account::UncollectedCredit, Account::PrepaidCredit, value_minor)?;
        let member_id = Phones::new(self.treasury).find_owner_id(driver)?;
        self.insert_entry(
            member_id.as_deref(),
            Some(driver),
            EntryKind::Draw,
            -value_minor,
            grant.time.unwrap_or(time),
        )?;
        let Some(member_id) = member_id else { return Ok(()) };
        // A restore may have lost that the member has a shared balance.
        Phones::new(self.treasury).insert_first_phone(&member_id)?;
        self.treasury.execute("UPDATE phones SET waiting_time = NULL WHERE driver = ?", [driver])?;
        self.add_payments(&member_id, time)
    }

    /// Adds the member's oldest payments to the balance, until it covers its draws and all debts.
    pub(super) fn add_payments(self, member_id: &str, time: i64) -> Result<()> {
        let mut balance_minor = self.sum_net_balance_minor(member_id)?;
        for payment in self.list_shared_payments(member_id)? {
            if balance_minor >= 0 {
                break;
            }
            Grants::new(self.treasury).mark_collected(&payment, BALANCE_RECORD)?;
            self.insert_entry(Some(member_id), None, EntryKind::Payment, payment.value_minor, time)?;
            balance_minor += payment.value_minor;
        }
        Ok(())
    }
}
