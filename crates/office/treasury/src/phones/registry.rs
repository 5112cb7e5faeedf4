//! The phones of each member, with their names and limits.

use cowbridge_office::{PhoneTerms, normalize_text};
use cowbridge_protocol::DriverId;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::{Members, PhoneError, PhoneInvitations, Positions, Result, Treasury, TreasuryError};

const FIRST_PHONE_NAME: &str = "First phone";
const MAX_NAME_LENGTH: usize = 40;
const MAX_LIMIT_MINOR: i64 = 1_000_000_000;

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, TS, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PhoneState {
    Active,
    Blocked,
    /// Blocked, and its credit will return to the member.
    Removed,
    Closed,
}

#[derive(Clone, Debug, Deserialize, Serialize, TS)]
pub struct PhoneRow {
    #[ts(type = "number")]
    pub driver: DriverId,
    pub name: String,
    pub state: PhoneState,
    pub block_time: Option<i64>,
    pub monthly_limit_minor: Option<i64>,
    /// What it has got from the shared balance in the current calendar month.
    pub drawn_minor: i64,
    /// The value of its credit less any overdraft, according to the final ledger. For a closed phone, what has not
    /// returned to the member yet.
    pub credit_minor: i64,
}

impl PhoneRow {
    /// Returns what `Members::get_member` takes for this phone alone.
    pub fn format_key(&self) -> String {
        format!("#{}", self.driver)
    }
}

/// Returns the start and the end of the office's calendar month at `time`.
fn find_month(time: i64) -> (i64, i64) {
    let date = Timestamp::from_second(time).unwrap_or_default().to_zoned(TimeZone::system()).date();
    let convert_date = |date: jiff::civil::Date| date.to_zoned(TimeZone::system()).map(|it| it.timestamp().as_second());
    let end = date.last_of_month().tomorrow().and_then(convert_date);
    (convert_date(date.first_of_month()).unwrap_or(i64::MIN), end.unwrap_or(i64::MAX))
}

pub(super) fn is_same_name(left: &str, right: &str) -> bool {
    normalize_text(left).to_lowercase() == normalize_text(right).to_lowercase()
}

#[derive(Clone, Copy)]
pub struct Phones<'a> {
    treasury: &'a Treasury,
}

impl<'a> Phones<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns `None` unless the driver's member has a shared balance.
    pub fn find_member_id(self, driver: DriverId) -> Result<Option<String>> {
        self.treasury.find_row("SELECT member_id FROM phones WHERE driver = ?", [driver])
    }

    /// Returns the member of a first or a further phone.
    pub fn find_owner_id(self, driver: DriverId) -> Result<Option<String>> {
        self.find_member_id(driver)?
            .map_or_else(|| Members::new(self.treasury).find_member_id(driver), |id| Ok(Some(id)))
    }

    /// Is empty unless the member has a shared balance.
    pub fn list_phones(self, member_id: &str, time: i64) -> Result<Vec<PhoneRow>> {
        let (start_time, end_time) = find_month(time);
        self.treasury.query_rows(
            "SELECT driver, name, block_time, monthly_limit_minor,
                    CASE WHEN is_closed THEN 'closed' WHEN block_time IS NULL THEN 'active'
                         WHEN is_removed THEN 'removed' ELSE 'blocked' END AS state,
                    (SELECT -coalesce(sum(amount_minor), 0) FROM balance_entries
                     WHERE driver = phones.driver AND kind = 'draw' AND time >= ?2 AND time < ?3) AS drawn_minor,
                    coalesce(credit_minor - overdraft_minor + iif(is_closed, written_off_minor, 0), 0) AS credit_minor
             FROM phones LEFT JOIN balances USING (driver) LEFT JOIN credit USING (driver)
             WHERE member_id = ?1 ORDER BY driver",
            (member_id, start_time, end_time),
        )
    }

    /// `key` is a member ID, a slash and the name of a phone. A closed phone's name may be in use again.
    pub(crate) fn find_named_driver(self, key: &str) -> Result<Option<DriverId>> {
        let Some((member, name)) = key.rsplit_once('/') else { return Ok(None) };
        let mut phones = self.list_phones(&cowbridge_office::normalize_identifier(member), 0)?;
        phones.retain(|phone| is_same_name(&phone.name, name));
        if phones.len() > 1 {
            phones.retain(|phone| phone.state != PhoneState::Closed);
        }
        Ok(phones.pop().filter(|_| phones.is_empty()).map(|phone| phone.driver))
    }

    /// Gives the member a shared balance, if they have a first phone.
    pub(crate) fn insert_first_phone(self, member_id: &str) -> Result<()> {
        let driver = self
            .treasury
            .find_row::<(Option<DriverId>,)>("SELECT driver FROM members WHERE member_id = ?", [member_id])?;
        let terms = PhoneTerms { name: FIRST_PHONE_NAME.into(), monthly_limit_minor: None };
        driver.and_then(|row| row.0).map_or(Ok(()), |driver| self.insert_row(driver, member_id, &terms))
    }

    /// Call it when the member gets a first phone. Further phones, their invitations or its own draws may precede that.
    pub(crate) fn link_first_phone(self, driver: DriverId, member_id: &str) -> Result<()> {
        let sql = "SELECT EXISTS (SELECT 1 FROM phones WHERE member_id = ?1) OR EXISTS (SELECT 1 FROM balance_entries WHERE driver = ?2)
                          OR EXISTS (SELECT 1 FROM phone_invitations WHERE member_id = ?1)";
        if self.treasury.query_row(sql, (member_id, driver))? { self.insert_first_phone(member_id) } else { Ok(()) }
    }

    pub fn insert_further_phone(self, driver: DriverId, member_id: &str, terms: &PhoneTerms) -> Result<()> {
        self.insert_first_phone(member_id)?;
        self.insert_row(driver, member_id, terms)
    }

    fn insert_row(self, driver: DriverId, member_id: &str, terms: &PhoneTerms) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO phones (driver, member_id, name, monthly_limit_minor) VALUES (?, ?, ?, ?)";
        if self.treasury.execute(sql, (driver, member_id, &terms.name, terms.monthly_limit_minor))? > 0 {
            self.treasury.execute("UPDATE balance_entries SET member_id = ? WHERE driver = ?", (member_id, driver))?;
            self.treasury.execute("DELETE FROM unlinked_drivers WHERE driver = ?", [driver])?;
            Positions::new(self.treasury).mark_driver(driver)?;
        }
        Ok(())
    }

    /// Returns `terms` with a normalized name, if they are valid for the phone `driver` or for a new phone of the member.
    pub fn check_terms(
        self,
        member_id: &str,
        driver: Option<DriverId>,
        terms: &PhoneTerms,
        time: i64,
    ) -> Result<PhoneTerms> {
        let (name, monthly_limit_minor) = (normalize_text(&terms.name), terms.monthly_limit_minor);
        if !(1..=MAX_NAME_LENGTH).contains(&name.chars().count())
            || name.contains(|it: char| it == '/' || it.is_control())
        {
            return Err(PhoneError::InvalidName(terms.name.clone()).into());
        }
        if let Some(limit_minor) =
            monthly_limit_minor.filter(|limit_minor| !(0..=MAX_LIMIT_MINOR).contains(limit_minor))
        {
            return Err(PhoneError::InvalidLimit(limit_minor).into());
        }
        let phones = self.list_phones(member_id, time)?.into_iter();
        let phones = phones.filter(|phone| Some(phone.driver) != driver && phone.state != PhoneState::Closed);
        let invitations = PhoneInvitations::new(self.treasury).list_invitations(member_id, time)?.into_iter();
        if phones.map(|it| it.name).chain(invitations.map(|it| it.name)).any(|other| is_same_name(&other, &name)) {
            return Err(PhoneError::NameInUse { member: member_id.into(), name }.into());
        }
        Ok(PhoneTerms { name, monthly_limit_minor })
    }

    /// Like [`Self::check_terms`], for one more phone of a member who may have `max_count`.
    pub fn admit_phone(self, member_id: &str, terms: &PhoneTerms, max_count: usize, time: i64) -> Result<PhoneTerms> {
        self.insert_first_phone(member_id)?;
        let phones = self.list_phones(member_id, time)?;
        let phone_count = phones.iter().filter(|phone| phone.state != PhoneState::Closed).count()
            + PhoneInvitations::new(self.treasury).list_invitations(member_id, time)?.len();
        if phone_count >= max_count {
            return Err(PhoneError::TooManyPhones { member: member_id.into(), phone_count }.into());
        }
        self.check_terms(member_id, None, terms, time)
    }

    /// Returns the phone with its member's ID. A member's only phone gets a shared balance.
    pub fn open_phone(self, driver: DriverId, time: i64) -> Result<(String, PhoneRow)> {
        let reject = || TreasuryError::UnknownMember(format!("#{driver}"));
        let member_id = self.find_owner_id(driver)?.ok_or_else(reject)?;
        self.insert_first_phone(&member_id)?;
        let phone = self.list_phones(&member_id, time)?.into_iter().find(|phone| phone.driver == driver);
        Ok((member_id, phone.ok_or_else(reject)?))
    }

    pub fn store_terms(self, driver: DriverId, terms: &PhoneTerms) -> Result<()> {
        let sql = "UPDATE phones SET (name, monthly_limit_minor) = (?, ?) WHERE driver = ?";
        self.treasury.execute(sql, (&terms.name, terms.monthly_limit_minor, driver)).map(drop)
    }

    pub fn set_removed(self, driver: DriverId, is_removed: bool) -> Result<()> {
        self.treasury.execute("UPDATE phones SET is_removed = ? WHERE driver = ?", (is_removed, driver)).map(drop)
    }

    /// Returns the removed phones that are not closed, and were blocked by `block_time`.
    pub fn list_removed_drivers(self, block_time: i64) -> Result<Vec<DriverId>> {
        let sql = "SELECT driver FROM phones CROSS JOIN balances USING (driver)
                   WHERE is_removed AND NOT is_closed AND block_time <= ?";
        self.treasury.query_rows(sql, [block_time])
    }
}
