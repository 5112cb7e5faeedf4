//! Unused invitations to the app, and the recovery codes of the wallets that have used one. Only the hash of a code is stored.

use cowbridge_protocol::{DriverId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{Result, Treasury};

#[derive(Debug, Deserialize, Serialize)]
pub struct InvitationRow {
    /// For the replacement of a further phone, `#` and its driver.
    pub member_id: String,
    pub expiry_time: i64,
    /// Identifies the phone or the block that the invitation replaces. `None` for a member's first phone.
    pub replaced_enrolment: Option<String>,
}

#[derive(Clone, Copy)]
pub struct Invitations<'a> {
    treasury: &'a Treasury,
}

impl<'a> Invitations<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Replaces the member's earlier invitation.
    pub fn insert_invitation(self, code_hash: &str, invitation: &InvitationRow) -> Result<()> {
        let row = (&invitation.member_id, code_hash, invitation.expiry_time, &invitation.replaced_enrolment);
        self.treasury.execute("REPLACE INTO invitations VALUES (?, ?, ?, ?)", row).map(drop)
    }

    pub fn find_invitation(self, code_hash: &str, time: i64) -> Result<Option<InvitationRow>> {
        self.treasury.find_row("SELECT * FROM invitations WHERE code_hash = ? AND expiry_time > ?", (code_hash, time))
    }

    /// Returns the invitation of the driver's member, expired or not, and the hash of its code.
    pub fn find_invitation_of(self, driver: DriverId) -> Result<Option<(String, InvitationRow)>> {
        let sql = "SELECT code_hash, member_id, expiry_time, replaced_enrolment
                   FROM invitations WHERE member_id = coalesce((SELECT member_id FROM members WHERE driver = ?1), '#' || ?1)";
        Ok(self.treasury.find_row(sql, [driver])?.map(|(code_hash, member_id, expiry_time, replaced_enrolment)| {
            (code_hash, InvitationRow { member_id, expiry_time, replaced_enrolment })
        }))
    }

    pub fn list_invitations(self, member_id: Option<&str>, time: i64) -> Result<Vec<InvitationRow>> {
        let condition = if member_id.is_some() { "member_id = ?1" } else { "?1 IS NULL" };
        let sql = format!("SELECT * FROM invitations WHERE {condition} AND expiry_time > ?2 ORDER BY member_id");
        self.treasury.query_rows(&sql, (member_id, time))
    }

    /// Returns whether the member had an invitation.
    pub fn delete_invitation(self, member_id: &str) -> Result<bool> {
        Ok(self.treasury.execute("DELETE FROM invitations WHERE member_id = ?", [member_id])? > 0)
    }

    pub fn insert_recovery_code(self, wallet_key: PublicKey, code_hash: &str) -> Result<()> {
        self.treasury.execute("REPLACE INTO recovery_codes VALUES (?, ?)", (wallet_key.0, code_hash)).map(drop)
    }

    pub fn find_recovery_code_hash(self, wallet_key: PublicKey) -> Result<Option<String>> {
        self.treasury.find_row("SELECT code_hash FROM recovery_codes WHERE wallet_key = ?", [wallet_key.0])
    }

    /// Lists the members who have neither a phone nor a valid invitation.
    pub fn list_uninvited_members(self, time: i64) -> Result<Vec<String>> {
        self.treasury.query_rows(
            "SELECT member_id FROM members LEFT JOIN invitations USING (member_id)
             WHERE driver IS NULL AND member_id NOT IN closed_members AND coalesce(expiry_time, ?1) <= ?1
             AND member_id NOT IN (SELECT member_id FROM phones UNION SELECT member_id FROM phone_invitations WHERE expiry_time > ?1)
             ORDER BY member_id",
            [time],
        )
    }
}
