//! Disputed sessions. A final session never changes, so a justified complaint ends in a make-good.

use serde::{Deserialize, Serialize};

use crate::{Correction, Paged, Result, SessionRow, Treasury};

/// What a receipt shows.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SessionKey {
    pub charger: String,
    pub sequence: u32,
}

impl std::fmt::Display for SessionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}, entry {}", self.charger, self.sequence)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DisputeError {
    #[error("{0} is not a final session")]
    UnknownSession(SessionKey),
    #[error("{0} already has a dispute")]
    AlreadyDisputed(SessionKey),
    #[error("{0} has no open dispute")]
    NotOpen(SessionKey),
    #[error("made_good_wh={made_good_wh} exceeds the session's spent_wh={spent_wh}")]
    ExcessiveMakeGood { made_good_wh: u32, spent_wh: i64 },
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Dispute {
    pub charger: String,
    pub sequence: u32,
    pub member: String,
    pub name: Option<String>,
    pub time: i64,
    pub complaint: String,
    /// `None` while it is open.
    pub resolution: Option<String>,
    pub made_good_wh: u32,
}

const DISPUTES_SQL: &str =
    "SELECT *, coalesce(member_id, '#' || driver) AS member FROM disputes LEFT JOIN members USING (driver)";

impl Treasury {
    pub fn find_dispute(&self, key: &SessionKey) -> Result<Option<Dispute>> {
        self.find_row(&format!("{DISPUTES_SQL} WHERE charger = ? AND sequence = ?"), (&key.charger, key.sequence))
    }

    /// Returns open disputes first, then the newest.
    pub fn list_disputes(&self, page_index: u32) -> Result<Paged<Dispute>> {
        self.query_page(&format!("{DISPUTES_SQL} ORDER BY resolution IS NOT NULL, time DESC"), [], page_index)
    }

    fn get_disputed_session(&self, key: &SessionKey) -> Result<SessionRow> {
        Ok(self.find_session(&key.charger, key.sequence)?.ok_or_else(|| DisputeError::UnknownSession(key.clone()))?)
    }

    pub fn open_dispute(&self, key: &SessionKey, complaint: &str, time: i64) -> Result<()> {
        let row = (&key.charger, key.sequence, self.get_disputed_session(key)?.driver, time, complaint);
        match self.execute("INSERT OR IGNORE INTO disputes VALUES (?, ?, ?, ?, ?, NULL, 0)", row)? {
            0 => Err(DisputeError::AlreadyDisputed(key.clone()).into()),
            _ => Ok(()),
        }
    }

    /// Gives the member `made_good_wh`, which is 0 for a rejected complaint. Returns the cost in minor units.
    pub fn resolve_dispute(&self, key: &SessionKey, made_good_wh: u32, resolution: &str, time: i64) -> Result<i64> {
        let dispute = self.find_dispute(key)?.filter(|dispute| dispute.resolution.is_none());
        let (dispute, spent_wh) =
            (dispute.ok_or_else(|| DisputeError::NotOpen(key.clone()))?, self.get_disputed_session(key)?.spent_wh);
        if i64::from(made_good_wh) > spent_wh {
            return Err(DisputeError::ExcessiveMakeGood { made_good_wh, spent_wh }.into());
        }
        let sql = "UPDATE disputes SET resolution = ?, made_good_wh = ? WHERE charger = ? AND sequence = ?";
        self.execute(sql, (resolution, made_good_wh, &key.charger, key.sequence))?;
        let correction = Correction { reference: format!("dispute {key}"), reason: resolution.into() };
        if made_good_wh == 0 { Ok(0) } else { self.make_good(&dispute.member, made_good_wh, &correction, time) }
    }
}
