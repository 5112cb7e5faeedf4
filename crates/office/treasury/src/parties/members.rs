//! Finding members.

use std::collections::BTreeSet;

use cowbridge_office::{normalize_identifier, normalize_text};
use cowbridge_protocol::DriverId;
use serde::{Deserialize, Serialize};

use crate::{Invitations, PhoneError, PhoneState, Phones, Result, Treasury, TreasuryError};

/// A member may have no phone yet, and a driver may have been enrolled without a name.
#[derive(Debug, Deserialize, Serialize)]
pub struct MemberRow {
    pub member_id: Option<String>,
    pub name: Option<String>,
    pub driver: Option<DriverId>,
    pub block_time: Option<i64>,
    pub is_closed: bool,
    /// Closed ones included. It is 0 unless the row stands for a member with a shared balance, who is blocked if all of
    /// their phones are. The row of one phone has that phone's own state.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub phone_count: usize,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl MemberRow {
    /// Returns what `Members::get_member` takes.
    pub fn format_key(&self) -> String {
        self.member_id.clone().unwrap_or_else(|| format!("#{}", self.driver.unwrap_or_default()))
    }

    pub fn has_phone(&self) -> bool {
        self.driver.is_some() || self.phone_count > 0
    }

    /// A closed member can no longer enroll a phone. `key` is the text that has named the member.
    pub fn build_no_phone_error(&self, key: &str) -> TreasuryError {
        if self.is_closed { TreasuryError::AccountClosed(key.into()) } else { TreasuryError::NoPhone(key.into()) }
    }

    /// Ignores case, punctuation and the order of the words.
    pub fn has_name(&self, name: &str) -> bool {
        let split_words = |name| -> BTreeSet<String> {
            let name = normalize_text(name).to_lowercase().replace(|letter: char| !letter.is_alphanumeric(), " ");
            name.split_whitespace().map(String::from).collect()
        };
        self.name.as_deref().is_some_and(|own_name| split_words(own_name) == split_words(name))
    }

    pub fn format_state(&self) -> &'static str {
        match self {
            Self { is_closed: true, .. } => "closed",
            Self { block_time: Some(_), .. } => "blocked",
            Self { driver: None, phone_count: 0, .. } => "no phone yet",
            _ => "active",
        }
    }
}

const MEMBERS_SQL: &str = "SELECT member_id, name, driver, block_time,
    (SELECT count(*) FROM phones WHERE member_id = members.member_id) AS phone_count,
    coalesce(is_closed, member_id IN closed_members) AS is_closed FROM members LEFT JOIN balances USING (driver)";

#[derive(Clone, Copy)]
pub struct Members<'a> {
    treasury: &'a Treasury,
}

impl<'a> Members<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// `key` is a member ID, `#` and a driver number, or a member ID, a slash and the name of a phone.
    pub fn find_member(self, key: &str) -> Result<Option<MemberRow>> {
        let driver = match key.trim().strip_prefix('#') {
            Some(driver) => driver.parse::<DriverId>().ok(),
            None => match self
                .treasury
                .find_row(&format!("{MEMBERS_SQL} WHERE member_id = ?"), [normalize_identifier(key)])?
            {
                Some(row @ MemberRow { phone_count: 1.., .. }) => return self.combine_phones(row).map(Some),
                Some(row) => return Ok(Some(row)),
                None => Phones::new(self.treasury).find_named_driver(key)?,
            },
        };
        let sql = "SELECT member_id, driver, block_time, is_closed, coalesce(
                       (SELECT members.name || ', ' || phones.name FROM phones JOIN members USING (member_id)
                        WHERE phones.driver = ?1), name) AS name
                   FROM balances LEFT JOIN members USING (driver) WHERE driver = ?1";
        self.treasury.find_row(sql, [driver])
    }

    fn combine_phones(self, row: MemberRow) -> Result<MemberRow> {
        let sql = "SELECT iif(count(block_time) = count(*), max(block_time), NULL), ?1 IN closed_members
                   FROM phones LEFT JOIN balances USING (driver) WHERE member_id = ?1";
        let (block_time, is_closed) = self.treasury.query_row(sql, [&row.member_id])?;
        Ok(MemberRow { block_time, is_closed, ..row })
    }

    /// Like [`Self::get_member`], but one of several phones stands for its member.
    pub fn get_payer(self, key: &str) -> Result<MemberRow> {
        let row = self.get_member(key)?;
        let member_id = row.driver.map_or(Ok(None), |driver| Phones::new(self.treasury).find_member_id(driver))?;
        member_id.map_or(Ok(row), |member_id| self.get_member(&member_id))
    }

    /// Returns the member's drivers, or the one that `key` names.
    pub fn list_drivers(self, key: &str) -> Result<Vec<DriverId>> {
        match self.get_member(key)? {
            MemberRow { phone_count: 0, driver, .. } => Ok(Vec::from_iter(driver)),
            row => self.treasury.query_rows("SELECT driver FROM phones WHERE member_id = ?", [row.member_id]),
        }
    }

    pub fn get_member(self, key: &str) -> Result<MemberRow> {
        self.find_member(key)?.ok_or_else(|| TreasuryError::UnknownMember(key.into()))
    }

    /// Fails for a member with several phones that are not closed.
    pub fn get_driver(self, member: &str) -> Result<DriverId> {
        let row = self.get_member(member)?;
        if row.phone_count == 0 {
            return row.driver.ok_or_else(|| row.build_no_phone_error(member));
        }
        let mut phones = Phones::new(self.treasury).list_phones(&row.format_key(), 0)?;
        phones.retain(|phone| phone.state != PhoneState::Closed);
        match &phones[..] {
            [] if row.is_closed => Err(TreasuryError::AccountClosed(member.into())),
            [phone] => Ok(phone.driver),
            _ => Err(PhoneError::SeveralPhones(member.into()).into()),
        }
    }

    pub fn get_owner(self, driver: DriverId) -> Result<MemberRow> {
        self.get_member(&format!("#{driver}"))
    }

    pub fn find_member_id(self, driver: DriverId) -> Result<Option<String>> {
        self.treasury.find_row("SELECT member_id FROM members WHERE driver = ?", [driver])
    }

    /// Closes the membership of one who has never had a phone, or has a shared balance. No charger knows of either, so
    /// nothing is signed.
    pub fn close_membership(self, member: &str) -> Result<()> {
        let member_id = self.get_member(member)?.format_key();
        if self
            .treasury
            .query_row("SELECT EXISTS (SELECT 1 FROM uncollected_payments WHERE member_id = ?)", [&member_id])?
        {
            return Err(TreasuryError::UncollectedPayments(member_id));
        }
        Invitations::new(self.treasury).delete_invitation(&member_id)?;
        crate::PhoneInvitations::new(self.treasury).delete_invitations(&member_id, None)?;
        self.treasury.execute("INSERT OR IGNORE INTO closed_members VALUES (?)", [&member_id]).map(drop)
    }
}
