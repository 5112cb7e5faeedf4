//! The language of each member's statements, and the cooperative's default.

use crate::{Result, Treasury};

#[derive(Clone, Copy)]
pub struct Languages<'a> {
    treasury: &'a Treasury,
}

impl<'a> Languages<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Without `member_id`, this is the default. Without `tag`, it removes the setting. Returns whether it changed.
    pub fn set_language(self, member_id: Option<&str>, tag: Option<&str>) -> Result<bool> {
        let member_id = member_id.unwrap_or_default();
        let sql = "INSERT INTO languages VALUES (?1, ?2) ON CONFLICT DO UPDATE SET tag = ?2 WHERE tag != ?2";
        let change_count = match tag {
            Some(tag) => self.treasury.execute(sql, [member_id, tag])?,
            None => self.treasury.execute("DELETE FROM languages WHERE member_id = ?", [member_id])?,
        };
        Ok(change_count > 0)
    }

    /// Returns the member's language, or else the default.
    pub fn get_language(self, member_id: Option<&str>) -> Result<String> {
        let sql = "SELECT tag FROM languages WHERE member_id IN (?, '') ORDER BY member_id DESC LIMIT 1";
        Ok(self.treasury.find_row(sql, [member_id])?.unwrap_or_else(|| "en".to_owned()))
    }
}
