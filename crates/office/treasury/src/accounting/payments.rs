//! Everything that entitles a member to credit: bank payments, payments at the desk, and make-goods.

use cowbridge_office::normalize_identifier;
use cowbridge_protocol::{DriverId, GrantValue, MAX_AMOUNT_WH, RecordNumber};
use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone};
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::reports::cdr::format_time;
use crate::{
    Account, Compensations, DAY_S, Journal, LostTransfers, MakeGoodOutcome, MemberRow, Members, Positions, Prices,
    RestoreHold, Result, Treasury, TreasuryError,
};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, IntoStaticStr, PartialEq)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(crate) enum PaymentKind {
    #[default]
    Bank,
    Desk,
    MakeGood,
    /// A top-up from before the journal.
    Opening,
}

impl PaymentKind {
    pub fn get_source(self) -> Account {
        match self {
            Self::Bank => Account::Bank,
            Self::Desk => Account::Cash,
            Self::MakeGood => Account::MakeGoods,
            Self::Opening => Account::OpeningBalance,
        }
    }
}

/// A row of the table `payments`.
#[derive(Debug, Default, Deserialize)]
pub struct Payment {
    pub id: i64,
    pub(crate) kind: PaymentKind,
    pub reference: String,
    pub match_key: String,
    pub text: Option<String>,
    pub member_id: Option<String>,
    pub driver: Option<DriverId>,
    /// If `is_dated`, the `booking_time` of [`NewPayment`]. Otherwise the Unix time at which it was recorded.
    pub time: i64,
    pub is_dated: bool,
    pub amount_minor: i64,
    pub value_minor: i64,
    pub amount_wh: i64,
    pub reason: Option<String>,
    pub record: Option<RecordNumber>,
    pub void_kind: Option<String>,
}

impl Payment {
    pub(crate) fn new(kind: PaymentKind, reference: &str, owner: &MemberRow, time: i64) -> Self {
        let (member_id, driver) = (owner.member_id.clone(), owner.driver.filter(|_| owner.member_id.is_none()));
        let (match_key, reference) = (compute_match_key(reference), normalize_identifier(reference));
        Self { kind, reference, match_key, member_id, driver, time, ..Self::default() }
    }

    /// Returns what `Members::get_member` takes.
    pub fn format_owner(&self) -> String {
        self.member_id.clone().unwrap_or_else(|| format!("#{}", self.driver.unwrap_or_default()))
    }

    pub fn is_uncollected(&self) -> bool {
        self.record.is_none() && self.void_kind.is_none() && self.amount_wh > 0
    }

    pub fn belongs_to(&self, owner: &MemberRow) -> bool {
        if self.member_id.is_some() { self.member_id == owner.member_id } else { self.driver == owner.driver }
    }

    /// Returns the part that has repaid a chargeback instead of buying energy.
    pub fn compute_repaid_minor(&self) -> i64 {
        if self.kind == PaymentKind::Bank { self.amount_minor - self.value_minor } else { 0 }
    }

    /// Returns what its grant states. A payment from before the first price has no value yet.
    pub fn get_grant_value(&self) -> Option<GrantValue> {
        let value = GrantValue { value_minor: self.value_minor, repaid_minor: self.compute_repaid_minor() };
        (self.value_minor > 0).then_some(value)
    }

    pub fn require_money(self) -> Result<Self> {
        match self.kind {
            PaymentKind::Bank | PaymentKind::Desk => Ok(self),
            PaymentKind::MakeGood | PaymentKind::Opening => Err(TreasuryError::UnknownPayment(self.reference)),
        }
    }

    /// Returns the cooperative's day of the booking or else of the recording, counted from 1970.
    pub(crate) fn get_day(&self) -> i64 {
        if self.is_dated { self.time.div_euclid(DAY_S) } else { convert_to_local_day(self.time) }
    }

    /// Returns whether `new`, a payment of `owner`, agrees with this one in all but the identifier. A row that adds a
    /// date to a void payment corrects it.
    pub(crate) fn matches_payment(&self, new: &NewPayment, owner: &MemberRow) -> bool {
        let matches_date = |time: i64| match self.is_dated {
            true => time.div_euclid(DAY_S) == self.get_day() || new.utc_time == Some(self.time),
            false => time <= self.time + MAX_BOOKING_DELAY_S && self.void_kind.as_deref() != Some("void"),
        };
        self.belongs_to(owner) && self.amount_minor == new.amount_minor && new.booking_time.is_none_or(matches_date)
    }
}

/// The Unix time to show for a row of `payments`, which for a dated one is on its date in the cooperative's time zone.
pub(crate) const INSTANT_SQL: &str = "iif(is_dated, unixepoch(time, 'unixepoch', 'utc'), time)";

/// A bank may book a payment on the next working day after it was recorded without a date.
const MAX_BOOKING_DELAY_S: i64 = 5 * DAY_S;

/// Money that has arrived at the bank for a member.
#[derive(Clone, Debug)]
pub struct NewPayment {
    /// Identifies the payment: the bank's transaction ID, or else a unique reference.
    pub id: String,
    pub member_id: String,
    pub amount_minor: i64,
    /// The cooperative's local date and time, in seconds as if they were UTC. Selects the price. Without it, the price
    /// at the time of recording applies.
    pub booking_time: Option<i64>,
    /// The Unix time of a listed date, which release 0.3.0 has stored instead of `booking_time`.
    pub utc_time: Option<i64>,
    /// The payer's own reference, if `id` is a transaction ID.
    pub text: Option<String>,
}

/// Converts the `booking_time` of a payment or a bank transaction into Unix time.
pub fn localize_date(time: i64) -> i64 {
    let convert = || Offset::UTC.to_datetime(Timestamp::from_second(time)?).to_zoned(TimeZone::system());
    convert().map_or(time, |zoned| zoned.timestamp().as_second())
}

/// Returns the cooperative's day at the Unix time `time`, counted from 1970.
pub(crate) fn convert_to_local_day(time: i64) -> i64 {
    let offset = TimeZone::system().to_offset(Timestamp::from_second(time).unwrap_or_default());
    (time + i64::from(offset.seconds())).div_euclid(DAY_S)
}

/// Formats a day that is counted from 1970 as an ISO date.
pub fn format_day(day: i64) -> String {
    format_time(day * DAY_S)[..10].into()
}

/// Returns what `value_minor` buys, rounded down. Any money buys at least 1 Wh.
pub fn compute_energy_wh(value_minor: i64, price_minor_per_kwh: i64) -> i64 {
    (value_minor * 1_000 / price_minor_per_kwh).clamp(value_minor.signum(), MAX_AMOUNT_WH.into())
}

/// Returns what identifies a payment, and what its grant holds a hash of. Banks print references in groups.
pub fn compute_match_key(reference: &str) -> String {
    normalize_identifier(&String::from_iter(reference.split_whitespace()))
}

#[derive(Clone, Copy)]
pub struct Payments<'a> {
    treasury: &'a Treasury,
}

impl<'a> Payments<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the payments with `reference`: any void ones, and last the one that counts.
    pub fn list_payments(self, reference: &str) -> Result<Vec<Payment>> {
        // A migrated key keeps the leading zeros of a number that is printed in groups.
        let keys = (compute_match_key(reference), normalize_identifier(reference).replace(' ', ""));
        self.treasury
            .query_rows("SELECT * FROM payments WHERE match_key IN (?, ?) ORDER BY void_kind IS NULL, id", keys)
    }

    pub(crate) fn get_payment(self, id: i64) -> Result<Payment> {
        self.treasury.query_row("SELECT * FROM payments WHERE id = ?", [id])
    }

    /// Fails for a driver without a member.
    pub fn get_member_id(self, key: &str) -> Result<String> {
        Members::new(self.treasury).get_payer(key)?.member_id.ok_or_else(|| TreasuryError::UnknownMember(key.into()))
    }

    /// Returns the account that gets a make-good. A member with several phones must name one.
    pub(crate) fn get_open_member(self, key: &str) -> Result<MemberRow> {
        let member = Members::new(self.treasury).get_member(key)?;
        match member {
            MemberRow { is_closed: true, .. } => Err(TreasuryError::AccountClosed(key.into())),
            MemberRow { phone_count: 1.., .. } => {
                Members::new(self.treasury).get_owner(Members::new(self.treasury).get_driver(key)?)
            }
            _ => Ok(member),
        }
    }

    /// Like [`Self::get_open_member`], but a closed account takes a payment that a restore shows to be missing: that of
    /// an unpaid grant, or during the hold an old one, while the member has a debt or an unexplained lost refund.
    fn get_paying_member(self, new: &NewPayment, time: i64) -> Result<MemberRow> {
        let member = Members::new(self.treasury).get_member(&new.member_id)?;
        let sql = "SELECT EXISTS (SELECT 1 FROM unpaid_grants WHERE driver = ? AND NOT is_written_off)";
        if !member.is_closed || self.treasury.query_row(sql, [member.driver])? {
            return Ok(member);
        }
        let hold = RestoreHold::new(self.treasury).load_payment_hold()?;
        let is_new = new.booking_time.zip(hold.restore_day).is_some_and(|(time, day)| time.div_euclid(DAY_S) > day);
        let is_missing = hold.is_active()
            && !is_new
            && (Positions::new(self.treasury).compute_receivable_minor(&member, time)? > 0
                || LostTransfers::new(self.treasury).has_unexplained_refund(&member.format_key())?);
        if is_missing { Ok(member) } else { Err(TreasuryError::AccountClosed(new.member_id.clone())) }
    }

    /// Returns whether this payment has been recorded, even if it is void by now. Fails if another one has its ID.
    pub(crate) fn is_payment_recorded(self, new: &NewPayment) -> Result<bool> {
        let (owner, stored) = (Members::new(self.treasury).get_member(&new.member_id)?, self.list_payments(&new.id)?);
        if stored.iter().any(|stored| stored.matches_payment(new, &owner)) {
            return Ok(true);
        }
        if let Some(stored) = stored.last().filter(|payment| payment.void_kind.as_deref() != Some("void")) {
            return Err(self.describe_conflict(stored)?);
        }
        Ok(false)
    }

    fn get_booking_price(self, booking_time: Option<i64>, time: i64) -> Result<i64> {
        Ok(Prices::new(self.treasury)
            .get_tariff_at(booking_time.map_or(time, localize_date))?
            .price_minor_per_kwh
            .into())
    }

    pub(crate) fn get_payment_price(self, payment: &Payment, time: i64) -> Result<i64> {
        match payment.is_dated {
            true => self.get_booking_price(Some(payment.time), time),
            false => self.get_booking_price(None, payment.time),
        }
    }

    /// Converts the uncollected bank payments that were imported during the hold again, because a lost price may have
    /// been entered after them.
    pub(crate) fn reprice_held_payments(self, time: i64) -> Result<()> {
        let sql =
            "SELECT * FROM uncollected_payments WHERE kind = 'bank' AND id > (SELECT held_payment_id FROM status)";
        for payment in self.treasury.query_rows::<Payment>(sql, [])? {
            self.reprice_payment(&payment, time)?;
        }
        Ok(())
    }

    /// Sets the energy of an uncollected bank payment to what its `value_minor` buys.
    pub(crate) fn reprice_payment(self, payment: &Payment, time: i64) -> Result<()> {
        let amount_wh = compute_energy_wh(payment.value_minor, self.get_payment_price(payment, time)?);
        if amount_wh == payment.amount_wh {
            return Ok(());
        }
        self.treasury.execute(
            "UPDATE payments SET amount_wh = ?1, copied_amount_wh = ?1 WHERE id = ?2",
            (amount_wh, payment.id),
        )?;
        let entry =
            Journal::new(self.treasury).begin_entry("payment repriced", time).with_party(&payment.format_owner());
        let entry = entry.with_reference(&payment.reference).with_energy(amount_wh - payment.amount_wh);
        entry.post(Account::UncollectedCredit, Account::UncollectedCredit, 0)
    }

    /// Sets what the energy of an uncollected payment is worth. The rest of a bank payment repays its member's
    /// debt, a make-good costs the cooperative the difference, and cash keeps its value.
    pub(crate) fn set_value(self, payment: Payment, value_minor: i64, time: i64) -> Result<Payment> {
        let change_minor = value_minor - payment.value_minor;
        if change_minor == 0 || matches!(payment.kind, PaymentKind::Desk | PaymentKind::Opening) {
            return Ok(payment);
        }
        self.treasury.execute("UPDATE payments SET value_minor = ? WHERE id = ?", (value_minor, payment.id))?;
        let entry =
            Journal::new(self.treasury).begin_entry("value corrected", time).with_party(&payment.format_owner());
        let entry = entry.with_reference(&payment.reference);
        let account = if payment.kind == PaymentKind::Bank { Account::Chargebacks } else { Account::MakeGoods };
        entry.post(account, Account::UncollectedCredit, change_minor)?;
        Ok(Payment { value_minor, ..payment })
    }

    /// Converts a bank payment into energy, rounding down. Every refusal comes before the first write, so a caller may go
    /// on in the same transaction.
    pub(crate) fn book_bank_payment(self, source: Account, new: &NewPayment, time: i64) -> Result<Payment> {
        let (&NewPayment { amount_minor, booking_time, .. }, owner) = (new, self.get_paying_member(new, time)?);
        let price = self.get_booking_price(booking_time, time)?;
        if !(1..=MAX_AMOUNT_WH.into()).contains(&(amount_minor.saturating_mul(1_000) / price)) {
            return Err(TreasuryError::AmountOutOfRange { amount_minor });
        }
        let debt_minor = Positions::new(self.treasury).compute_receivable_minor(&owner, time)?;
        let remainder_minor = amount_minor - debt_minor.clamp(0, amount_minor);
        let amount_wh = remainder_minor * 1_000 / price;
        let payment = Payment {
            text: new.text.clone(),
            is_dated: booking_time.is_some(),
            amount_minor,
            value_minor: if amount_wh > 0 { remainder_minor } else { 0 },
            amount_wh,
            ..Payment::new(PaymentKind::Bank, &new.id, &owner, booking_time.unwrap_or(time))
        };
        self.insert_payment(payment, source, time)
    }

    pub fn describe_conflict(self, stored: &Payment) -> Result<TreasuryError> {
        let amount = Prices::new(self.treasury)
            .find_currency()?
            .map(|currency| currency.format_amount(stored.amount_minor) + " for ");
        let (energy_kwh, owner) = (stored.amount_wh as f64 / 1e3, stored.format_owner());
        let date = format_day(stored.get_day());
        let recorded = format!("{}{energy_kwh} kWh from member_id={owner} on {date}", amount.unwrap_or_default());
        Ok(TreasuryError::PaymentConflict { reference: stored.reference.clone(), recorded })
    }

    /// Notes that a grant for `reference` that is signed at `time` is paid in cash. It replaces the previous intent.
    pub fn store_top_up_intent(self, reference: &str, time: i64) -> Result<()> {
        self.treasury.execute("INSERT OR REPLACE INTO top_up_intent VALUES (1, ?, ?)", (reference, time)).map(drop)
    }

    /// Deletes the intent, and returns its reference and time.
    pub fn take_top_up_intent(self) -> Result<Option<(String, i64)>> {
        self.treasury.find_row("DELETE FROM top_up_intent RETURNING reference, time", [])
    }

    /// Returns `stated_minor`, or else the cost of `amount_wh` at `time`. Before the first price it is 0, because that
    /// price opens the books and posts every value.
    pub(crate) fn choose_value_minor(self, amount_wh: i64, stated_minor: Option<i64>, time: i64) -> Result<i64> {
        let prices = Prices::new(self.treasury);
        match stated_minor {
            Some(stated_minor) if prices.find_currency()?.is_some() => Ok(stated_minor),
            _ => Ok(prices.load_tariffs()?.get_at(time).compute_value_minor(amount_wh)),
        }
    }

    /// Records cash for `amount_wh`: `value_minor` if a grant states that, or else its cost at the price of `time`.
    pub fn insert_desk_payment(
        self,
        reference: &str,
        owner: &MemberRow,
        amount_wh: u32,
        value_minor: Option<i64>,
        time: i64,
    ) -> Result<Payment> {
        let value_minor = self.choose_value_minor(amount_wh.into(), value_minor, time)?;
        let payment = Payment::new(PaymentKind::Desk, reference, owner, time);
        let payment = Payment { amount_minor: value_minor, value_minor, amount_wh: amount_wh.into(), ..payment };
        self.insert_payment(payment, Account::Cash, time)
    }

    /// Returns the payment with its ID.
    pub(crate) fn insert_payment(self, payment: Payment, source: Account, time: i64) -> Result<Payment> {
        let Payment {
            reference, text, member_id, driver, is_dated, amount_minor, value_minor, amount_wh, reason, ..
        } = &payment;
        let (kind, match_key) = (<&str>::from(payment.kind), &payment.match_key);
        self.treasury.execute(
            "INSERT INTO payments
             VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, (SELECT period FROM open_period), NULL, NULL, NULL, NULL, ?, ?11)",
            (kind, reference, match_key, text, member_id, driver, payment.time, is_dated, amount_minor, value_minor, amount_wh, reason, time),
        )?;
        let payment = Payment { id: self.treasury.get_last_row_id(), ..payment };
        self.post_payment(&payment, source, time).map(|()| payment)
    }

    pub(crate) fn post_payment(self, payment: &Payment, source: Account, time: i64) -> Result<()> {
        let kind = if payment.kind == PaymentKind::MakeGood { "make-good" } else { "payment" };
        let entry = Journal::new(self.treasury)
            .begin_entry(kind, time)
            .with_party(&payment.format_owner())
            .with_reference(&payment.reference);
        entry.post(source, Account::Chargebacks, payment.compute_repaid_minor())?;
        entry.with_energy(payment.amount_wh).post(source, Account::UncollectedCredit, payment.value_minor)
    }

    /// Records credit at the cooperative's cost, once per `reference` unless that is void. It first compensates the
    /// member's credit in doubt. The phone collects it like a payment.
    pub fn make_good(
        self,
        member: &str,
        amount_wh: u32,
        correction: &Correction,
        time: i64,
    ) -> Result<MakeGoodOutcome> {
        let (owner, amount_wh) = (self.get_open_member(member)?, i64::from(amount_wh));
        let (stored, compensations) =
            (self.list_payments(&correction.reference)?.pop(), Compensations::new(self.treasury));
        let payment = match stored.filter(|stored| stored.void_kind.as_deref() != Some("void")) {
            None => {
                let payment = self.insert_make_good(&owner, amount_wh, correction, time)?;
                compensations.compensate_doubts(&payment, owner.driver).map(|()| payment)?
            }
            Some(stored)
                if stored.belongs_to(&owner)
                    && (stored.kind, stored.amount_wh) == (PaymentKind::MakeGood, amount_wh) =>
            {
                stored
            }
            Some(_) => return Err(TreasuryError::ReferenceReused(correction.reference.clone())),
        };
        compensations.describe_make_good(&payment)
    }

    pub(crate) fn insert_make_good(
        self,
        owner: &MemberRow,
        amount_wh: i64,
        correction: &Correction,
        time: i64,
    ) -> Result<Payment> {
        let payment = Payment {
            value_minor: Prices::new(self.treasury).load_tariffs()?.get_at(time).compute_value_minor(amount_wh),
            amount_wh,
            reason: Some(correction.reason.clone()),
            ..Payment::new(PaymentKind::MakeGood, &correction.reference, owner, time)
        };
        self.insert_payment(payment, Account::MakeGoods, time)
    }

    /// Returns all credit given at the cooperative's cost, oldest first.
    pub fn list_make_goods(self) -> Result<Vec<MakeGoodRow>> {
        let sql = "SELECT *, coalesce(member_id, '#' || driver) AS member FROM payments
                   WHERE kind = 'make_good' AND void_period IS NULL ORDER BY id";
        self.treasury.query_rows(sql, [])
    }
}

/// What identifies and explains an entry that the treasurer makes by hand.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Correction {
    /// Unique. Repeating an entry changes nothing.
    pub reference: String,
    pub reason: String,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct MakeGoodRow {
    pub member: String,
    pub reference: String,
    pub time: i64,
    pub amount_wh: i64,
    pub value_minor: i64,
    pub reason: String,
}
