//! The signers whose statements some charger requests, as frames of those whose interest has been renewed.

use std::collections::BTreeMap;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, DecodeError, HOUR_S, Scope};
use cowbridge_sync::{Salt, StatementCache, StatementPosition};

/// Of an encoded position.
const POSITION_BYTES: usize = 8;

/// Per signer, the time of the interest that replaying the file would yield.
#[derive(Default)]
pub(super) struct SavedInterest(BTreeMap<(ChargerId, Scope), i64>);

impl SavedInterest {
    pub fn estimate_bytes(&self) -> usize {
        self.0.len() * POSITION_BYTES
    }

    /// Returns whether `position` at `time` is new, or at least an hour later than the saved one.
    fn renew_position(&mut self, position: &StatementPosition, time: i64) -> bool {
        let (key, time) = ((position.signer, position.scope), time - i64::from(position.interest_age_hours) * HOUR_S);
        let is_renewed = self.0.get(&key).is_none_or(|&saved_time| time >= saved_time + HOUR_S);
        self.0.extend(is_renewed.then_some((key, time)));
        is_renewed
    }

    /// Returns the payload of the next frame, or `None` if nothing has changed.
    pub fn take_changes(&mut self, statements: &StatementCache, time: i64) -> Option<Vec<u8>> {
        let mut positions = statements.list_positions(time, &Salt::default());
        positions.retain(|position| self.renew_position(position, time));
        positions.iter_mut().for_each(|position| (position.counter, position.fingerprint) = (0, 0));
        (!positions.is_empty()).then(|| encode(&(time, positions)))
    }

    pub fn replay_frame(&mut self, frame: &[u8], statements: &mut StatementCache) -> Result<(), DecodeError> {
        let (time, positions): (i64, Vec<StatementPosition>) = decode(frame)?;
        positions.iter().for_each(|position| _ = self.renew_position(position, time));
        statements.merge_interest(&positions, time);
        Ok(())
    }
}
