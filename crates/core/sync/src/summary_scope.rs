//! The part of a [`Summary`] that crosses the link after an exchange of [digests](crate::valley_digests). Each end fills in
//! the rest from its own positions, so the planners read whole summaries.

use cowbridge_protocol::codec::require_range;
use cowbridge_protocol::{ChargerId, DecodeError, MAX_CHARGER_COUNT, Valleys};
use serde::{Deserialize, Serialize};

use crate::{ChargerSet, CheckpointPosition, LogPosition, LogSet, Summary};

/// The charger's answer to a [`DigestReport`](crate::DigestReport). Each valley is named by one of its logs.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct SummaryScope {
    /// One more than the highest index of a log.
    pub log_count: u32,
    /// Both summaries have the positions of exactly these.
    pub logs: LogSet,
    /// Of the groups that differ, the valleys whose tips are equal.
    pub equal_valleys: LogSet,
    /// The valleys whose tips differ, but for which the window has no room.
    pub skipped_valleys: LogSet,
    /// Both summaries have the positions of the signers in these valleys, and of those that the charger's lists.
    pub statement_valleys: LogSet,
}

/// What both summaries list. See [`Summary::listing`].
#[derive(Clone, Debug, Default)]
pub struct Listing {
    pub logs: LogSet,
    /// Known only to the phone.
    pub signers: ChargerSet,
    /// Known only to the charger: the logs of the skipped valleys.
    pub skipped_logs: LogSet,
    /// Those of `skipped_logs` in whose valleys the phone holds nothing. The download may include them.
    pub absent_logs: LogSet,
}

impl LogPosition {
    /// Returns the position that a charger assumes for a phone that has the tip of `self`, and has not listed it.
    fn assume_tip(self) -> Self {
        let Self { end, fingerprint, .. } = self;
        Self { start: end.saturating_sub(1), end, fingerprint, authorized_end: end, ..Self::default() }
    }
}

impl Listing {
    /// Returns a phone's position of each log of the `charger`, given those of [`Self::logs`].
    pub(crate) fn expand_phone_logs(&self, listed: Vec<LogPosition>, charger: &Summary) -> Vec<LogPosition> {
        let mut positions = Vec::from_iter(charger.logs.iter().map(|position| position.assume_tip()));
        self.skipped_logs.list_logs().iter().for_each(|&log| positions[log].is_skipped = true);
        self.absent_logs.list_logs().iter().for_each(|&log| positions[log] = LogPosition::default());
        let listed = listed.into_iter().chain(std::iter::repeat(LogPosition::default()));
        self.logs.list_logs().iter().zip(listed).for_each(|(&log, position)| positions[log] = position);
        positions
    }
}

impl SummaryScope {
    /// For a phone: completes the `charger`'s summary, which has the listed positions only. `is_reported` is the result of
    /// [`compare_groups`](crate::ValleyDigests::compare_groups), and the others are what the digests have covered.
    pub fn expand_summary(
        self,
        mut charger: Summary,
        (valleys, is_reported): (&Valleys, &[bool]),
        get_own_log: impl Fn(ChargerId) -> LogPosition,
        own_checkpoints: &[CheckpointPosition],
    ) -> Result<Summary, DecodeError> {
        let (log_count, listed_logs) = (self.log_count as usize, self.logs.list_logs());
        require_range(log_count <= MAX_CHARGER_COUNT, "log_count", log_count)?;
        let listed_end = listed_logs.last().map_or(0, |log| log.0 + 1);
        require_range(listed_end <= self.log_count, "listed_log_end", listed_end)?;
        require_range(charger.logs.len() == listed_logs.len(), "listed_log_count", charger.logs.len())?;
        let [is_equal, is_skipped, has_statements] =
            [&self.equal_valleys, &self.skipped_valleys, &self.statement_valleys].map(|it| it.mark_valleys(valleys));
        let mut positions = vec![LogPosition::default(); log_count];
        let mut signers = ChargerSet::from_iter(charger.statements.iter().map(|position| position.signer));
        for (index, ((_, valley), &is_reported)) in valleys.list_valleys().zip(is_reported).enumerate() {
            if has_statements[index] {
                signers.extend(valley.logs.iter().copied());
            }
            let is_skipped = is_skipped[index];
            if is_skipped || is_equal[index] || !is_reported {
                for &log in valley.logs.iter().filter(|log| log.to_index() < log_count) {
                    let LogPosition { end, fingerprint, .. } = get_own_log(log);
                    let tip = LogPosition { end, fingerprint, claimed_length: end, ..LogPosition::default() };
                    positions[log] = LogPosition { is_closed: is_skipped, is_skipped, ..tip };
                }
            }
        }
        listed_logs.iter().zip(&charger.logs).for_each(|(&log, &position)| positions[log] = position);
        if let Some(checkpoints) = &mut charger.checkpoints {
            // The first position of a valley counts.
            let assume_equal = |own: &CheckpointPosition| CheckpointPosition { held: Vec::new(), ..own.clone() };
            checkpoints.extend(own_checkpoints.iter().map(assume_equal));
        }
        let listing = Listing { logs: self.logs, signers, ..Listing::default() };
        Ok(Summary { logs: positions, listing: Some(listing), ..charger })
    }
}
