//! Unused invitations for further phones. Only the hash of a code is stored.

use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::registry::is_same_name;
use crate::{Result, Treasury};

#[derive(Debug, Deserialize, Serialize, TS)]
pub struct PhoneInvitationRow {
    pub member_id: String,
    pub name: String,
    pub monthly_limit_minor: Option<i64>,
    pub expiry_time: i64,
}

#[derive(Clone, Copy)]
pub struct PhoneInvitations<'a> {
    treasury: &'a Treasury,
}

impl<'a> PhoneInvitations<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn insert_invitation(self, code_hash: &str, row: &PhoneInvitationRow) -> Result<()> {
        let row = (code_hash, &row.member_id, &row.name, row.monthly_limit_minor, row.expiry_time);
        self.treasury.execute("INSERT INTO phone_invitations VALUES (?, ?, ?, ?, ?)", row).map(drop)
    }

    pub fn list_invitations(self, member_id: &str, time: i64) -> Result<Vec<PhoneInvitationRow>> {
        let sql = "SELECT * FROM phone_invitations WHERE member_id = ? AND expiry_time > ? ORDER BY name";
        self.treasury.query_rows(sql, (member_id, time))
    }

    /// Deletes the invitation with this code and returns it, unless it has expired.
    pub fn take_invitation(self, code_hash: &str, time: i64) -> Result<Option<PhoneInvitationRow>> {
        let sql = "DELETE FROM phone_invitations WHERE code_hash = ? AND expiry_time > ? RETURNING *";
        self.treasury.find_row(sql, (code_hash, time))
    }

    /// Deletes the member's invitation with `name`, or else all of theirs. Returns whether there was any.
    pub fn delete_invitations(self, member_id: &str, name: Option<&str>) -> Result<bool> {
        let mut rows = self.list_invitations(member_id, i64::MIN)?;
        rows.retain(|row| name.is_none_or(|name| is_same_name(name, &row.name)));
        for row in &rows {
            self.treasury
                .execute("DELETE FROM phone_invitations WHERE member_id = ? AND name = ?", (member_id, &row.name))?;
        }
        Ok(!rows.is_empty())
    }
}
