//! The log of who changed what.

use serde::{Deserialize, Serialize};

use crate::{Result, Treasury};

#[derive(Debug, Deserialize, Serialize)]
pub struct AuditRecord {
    pub time: i64,
    /// A login, or a name in parentheses for an actor that is no console account.
    pub actor: String,
    pub action: String,
    /// JSON.
    pub parameters: String,
    /// JSON.
    pub result: String,
}

#[derive(Clone, Copy)]
pub struct AuditLog<'a> {
    treasury: &'a Treasury,
}

impl<'a> AuditLog<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn append_audit_record(
        self,
        AuditRecord { time, actor, action, parameters, result }: &AuditRecord,
    ) -> Result<()> {
        self.treasury
            .execute("INSERT INTO audit_log VALUES (NULL, ?, ?, ?, ?, ?)", (time, actor, action, parameters, result))
            .map(drop)
    }

    /// Returns which of `BackUp`, `GetPassphrase` and `SetMirror` have run.
    pub fn list_backup_actions(self) -> Result<Vec<String>> {
        let sql = "SELECT DISTINCT action FROM audit_log
            WHERE action IN ('BackUp', 'GetPassphrase', 'SetMirror')";
        self.treasury.query_rows(sql, [])
    }

    /// Reads the records as they are needed, newest first.
    pub fn iterate_audit_records(self) -> impl Iterator<Item = Result<AuditRecord>> {
        let sql =
            "SELECT id, time, actor, action, parameters, result FROM audit_log WHERE id < ? ORDER BY id DESC LIMIT 1";
        let mut last_id = i64::MAX;
        std::iter::from_fn(move || {
            let row = self.treasury.find_row(sql, [last_id]).transpose()?;
            Some(row.map(|(id, time, actor, action, parameters, result)| {
                last_id = id;
                AuditRecord { time, actor, action, parameters, result }
            }))
        })
    }
}
