//! Decides whether this release could continue from what another release is about to write.

use cowbridge_protocol::{Directory, Segment, SegmentReader, VotePhase};
use cowbridge_storage::frames::read_next_frame;
use cowbridge_storage::{Disk, StorageError};

use super::guard_files::{BLOCK_GUARD_FILE, BlockGuard, GuardFile, OWN_GUARD_FILE, OwnGuard};
use super::journal::{JOURNAL_FILE, decode_journal_chains};
use super::snapshot::{SNAPSHOT_FILE, decode_snapshot_chains};
use super::successor_guard::SuccessorGuard;
use super::vote_guard_file::{GuardedBallot, VoteGuard};
use crate::{Identity, NodeError};

#[derive(Debug, thiserror::Error)]
pub enum StoreCheckError {
    #[error(transparent)]
    Unreadable(#[from] NodeError),
    #[error("the new guard retracts {0}")]
    Retraction(&'static str),
}

pub struct StoreCheck<'a> {
    directory: &'a Directory,
    identity: &'a Identity,
}

impl<'a> StoreCheck<'a> {
    pub fn new(directory: &'a Directory, identity: &'a Identity) -> Self {
        Self { directory, identity }
    }

    /// Checks that the guard on `new` is readable, and still covers all that the guard on `old` has permitted to sign.
    pub fn check_guard(&self, old: &dyn Disk, new: &dyn Disk) -> Result<(), StoreCheckError> {
        let require = |is_kept: bool, subject| is_kept.then_some(()).ok_or(StoreCheckError::Retraction(subject));
        let log = SuccessorGuard::load(old)?.find_successor_log();
        let (old_own, new_own) = (OwnGuard::load(old, log)?, OwnGuard::load(new, log)?);
        self.decode_segments(BLOCK_GUARD_FILE, &BlockGuard::load(new, log)?.blocks)?;
        let tail = self.decode_segments(OWN_GUARD_FILE, &new_own.tail)?;
        let find_hash = |length| tail.iter().find_map(|segment| segment.get_hash(length));
        require(new_own.head.is_none_or(|head| find_hash(head.length) == Some(&head.hash)), "the last own entry")?;
        if let Some(head) = old_own.head {
            require(new_own.head.is_some_and(|new_head| new_head.length >= head.length), "own entries")?;
            require(find_hash(head.length).is_none_or(|hash| *hash == head.hash), "own entries")?;
        }
        require(new_own.is_halted >= old_own.is_halted, "the halt")?;
        let (old_votes, new_votes) = (VoteGuard::load(old)?, VoteGuard::load(new)?);
        require(new_votes.statement_counter >= old_votes.statement_counter, "statements")?;
        require(new_votes.ballots.len() >= old_votes.ballots.len(), "ballots")?;
        require(
            old_votes.ballots.iter().zip(&new_votes.ballots).all(|(old, new)| extends_ballot(old, new)),
            "a ballot",
        )?;
        let is_closure_kept = |(valley, plan)| new_votes.first_open_plans.get(valley) >= Some(plan);
        require(old_votes.first_open_plans.iter().all(is_closure_kept), "a closure")
    }

    /// Checks all of `source` on `disk` as the data directory's `file`, or as frames that are appended to it.
    pub fn check_file(&self, file: &str, disk: &dyn Disk, source: &str) -> Result<(), NodeError> {
        if ![JOURNAL_FILE, SNAPSHOT_FILE].contains(&file) {
            return Ok(());
        }
        let size = disk.get_size(source).map_err(|error| StorageError::from_io(source, error))?;
        let (mut offset, mut snapshot_codec) = (0, None);
        while offset < size {
            let payload = read_next_frame(disk, source, &mut offset)?;
            let payload = payload.ok_or_else(|| StorageError::Corrupt { file: file.into() })?;
            let chains = match file {
                JOURNAL_FILE => decode_journal_chains(&payload)?,
                _ => decode_snapshot_chains(&payload, self.identity, &mut snapshot_codec)?,
            };
            chains.iter().try_for_each(|chain| self.decode_segments(file, chain).map(drop))?;
        }
        Ok(())
    }

    fn decode_segments(&self, file: &str, bytes: &[u8]) -> Result<Vec<Segment>, NodeError> {
        let segments = SegmentReader::new(self.directory).read_stored(bytes, |_, _| None);
        Ok(segments.map_err(|_| StorageError::Corrupt { file: file.into() })?)
    }
}

/// An accept supersedes a tentative claim, and only a stopped ballot can release one.
fn extends_ballot(old: &GuardedBallot, new: &GuardedBallot) -> bool {
    let (old, new) = (old.ballot, new.ballot);
    let is_kept = |phase| {
        new.get_length(phase).max(new.get_accepted()) >= old.get_length(phase)
            || (phase != VotePhase::Accepted && new.is_stopped())
    };
    VotePhase::ALL.into_iter().all(is_kept)
        && new.get_finalized() >= old.get_finalized()
        && new.is_stopped() >= old.is_stopped()
        && new.is_sealed() >= old.is_sealed()
}
