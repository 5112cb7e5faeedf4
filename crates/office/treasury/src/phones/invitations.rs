//! Unused invitations for further phones. Only the hash of a code is stored.

use cowbridge_protocol::DriverId;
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

    /// `inviter` is the phone that has requested it, or `None` for a clerk.
    pub fn insert_invitation(self, code_hash: &str, row: &PhoneInvitationRow, inviter: Option<DriverId>) -> Result<()> {
        let sql = "INSERT INTO phone_invitations
                   VALUES (?1, ?2, ?3, ?4, ?5, ?6, (SELECT key_record FROM balances WHERE driver = ?6))";
        let row = (code_hash, &row.member_id, &row.name, row.monthly_limit_minor, row.expiry_time, inviter);
        self.treasury.execute(sql, row).map(drop)
    }

    pub fn list_invitations(self, member_id: &str, time: i64) -> Result<Vec<PhoneInvitationRow>> {
        let sql = "SELECT * FROM authorized_phone_invitations WHERE member_id = ? AND expiry_time > ? ORDER BY name";
        self.treasury.query_rows(sql, (member_id, time))
    }

    /// Deletes the invitation with this code and returns it, unless it has expired or is void.
    pub fn take_invitation(self, code_hash: &str, time: i64) -> Result<Option<PhoneInvitationRow>> {
        let sql = "DELETE FROM phone_invitations WHERE code_hash IN (
                       SELECT code_hash FROM authorized_phone_invitations WHERE code_hash = ? AND expiry_time > ?)
                   RETURNING *";
        self.treasury.find_row(sql, (code_hash, time))
    }

    /// Deletes the member's invitation with `name`, or else all of theirs. Returns whether there was any.
    pub fn delete_invitations(self, member_id: &str, name: Option<&str>) -> Result<bool> {
        let sql = "SELECT * FROM phone_invitations WHERE member_id = ?";
        let mut rows: Vec<PhoneInvitationRow> = self.treasury.query_rows(sql, [member_id])?;
        rows.retain(|row| name.is_none_or(|name| is_same_name(name, &row.name)));
        for row in &rows {
            self.treasury
                .execute("DELETE FROM phone_invitations WHERE member_id = ? AND name = ?", (member_id, &row.name))?;
        }
        Ok(!rows.is_empty())
    }
}
