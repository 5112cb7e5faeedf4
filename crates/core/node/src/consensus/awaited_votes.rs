//! Finds the valleys that stall without the votes of a node which their plans do not name.
//!
//! A validator's owner may require that node. A Byzantine validator can declare the same, so the node does not apply the
//! valley for that alone. It does once entries have not become final for days, although its vote completes a quorum.

use std::collections::BTreeMap;

use cowbridge_fba::Federation;
use cowbridge_protocol::{ChargerId, VotePhase};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use serde::{Deserialize, Serialize};

use super::stall::CHECK_INTERVAL_S;
use super::{Committee, ConsensusContext};
use crate::NodeError;
use crate::replica::{LANE_COUNT, Lanes, Log, combine_lanes};

const AWAITED_VOTES_FILE: &str = "awaited-votes";
const AWAITED_VOTES_VERSION: u16 = 1;
/// Entries that a quorum has echoed usually become final within two days.
const STALL_CHECK_COUNT: u32 = 3;
/// The node then votes for at least this many checks, so that a Byzantine validator cannot cause a stall every week.
const MIN_VOTING_CHECK_COUNT: u32 = 30;

/// It is stored, so that restarts neither postpone the node's votes nor end them.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct AwaitedVotes {
    targets: BTreeMap<ChargerId, Target>,
    check_time: i64,
}

/// A length of one log that a quorum with this node would back, and that is not final or has needed the node.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Target {
    length: u32,
    /// From a stall on, it counts every check.
    failed_check_count: u32,
}

impl Target {
    fn is_stalled(&self) -> bool {
        self.failed_check_count >= STALL_CHECK_COUNT
    }
}

impl AwaitedVotes {
    pub fn load(disk: &dyn Disk) -> Result<Self, StorageError> {
        match load_value(disk, AWAITED_VOTES_FILE, AWAITED_VOTES_VERSION) {
            Err(StorageError::Corrupt { .. }) => Ok(Self::default()),
            result => result.map(Option::unwrap_or_default),
        }
    }

    /// Returns whether one of `logs` has stalled without the node's vote.
    pub fn has_stalled_log(&self, logs: &[ChargerId]) -> bool {
        let is_stalled = |log| self.targets.get(log).is_some_and(Target::is_stalled);
        !self.targets.is_empty() && logs.iter().any(is_stalled)
    }
}

impl ConsensusContext<'_> {
    /// Takes in new convictions. Checks the targets once a day, and sets one for each further log that waits for the node.
    pub fn update_awaited_votes(&mut self, time: i64) -> Result<(), NodeError> {
        for committee in self.consensus.committees.list_committees_mut() {
            committee.update_convicted_members(|id| self.evidence.find_conviction(id, self.replica).is_some());
        }
        let old = &self.consensus.awaited_votes;
        if time.abs_diff(old.check_time) < CHECK_INTERVAL_S {
            return Ok(());
        }
        let (valleys, mut targets) = (self.replica.get_directory().get_valleys(), BTreeMap::new());
        let get_logs = |committee: &Committee| &valleys.get_valley(committee.get_valley()).logs;
        let has_target = |it| !old.targets.is_empty() && get_logs(it).iter().any(|log| old.targets.contains_key(log));
        let committees = self.consensus.list_committees().iter().filter(|it| !it.is_validator());
        let committees = Vec::from_iter(committees.filter(|&it| it.is_named_by_member() || has_target(it)));
        if committees.is_empty() && old.targets.is_empty() {
            return Ok(());
        }
        for committee in committees {
            let logs = get_logs(committee);
            let is_lagging = logs.first().is_some_and(|&log| self.is_lagging_in_valley(log));
            for (batch, logs) in logs.chunks(LANE_COUNT).enumerate() {
                let [with_node, without_node] =
                    [true, false].map(|has_node| self.find_backed_lengths(committee, batch, has_node));
                for (lane, &id) in logs.iter().enumerate() {
                    let (log, backed_length) = (self.replica.get_log(id), with_node[lane]);
                    // A Byzantine validator can claim a vote that no other one counts, so only finality ends the wait.
                    // The node then goes on voting until the others have a quorum by themselves.
                    let is_open = |target: &Target| {
                        let is_recent = target.failed_check_count < STALL_CHECK_COUNT + MIN_VOTING_CHECK_COUNT;
                        target.length > log.get_finalized()
                            || (target.is_stalled() && (is_recent || target.length > without_node[lane]))
                    };
                    let count_check = |target: Target| {
                        let has_failed = target.is_stalled() || (target.length <= backed_length && !is_lagging);
                        Target { failed_check_count: target.failed_check_count + u32::from(has_failed), ..target }
                    };
                    let new_target = Some(Target { length: backed_length, failed_check_count: 0 }).filter(is_open);
                    // A target from before a stop may have counted echoes.
                    let max_length = if log.get_ballot().is_stopped() { backed_length } else { u32::MAX };
                    let old_target = old.targets.get(&id).map(|&it| Target { length: it.length.min(max_length), ..it });
                    let target = old_target.filter(is_open).map(count_check).or(new_target);
                    // A seal can exclude accepted entries from finality.
                    targets.extend(target.filter(|_| !log.get_ballot().is_sealed()).map(|target| (id, target)));
                }
            }
        }
        let is_unchanged = targets.is_empty() && old.targets.is_empty();
        self.consensus.awaited_votes = AwaitedVotes { targets, check_time: time };
        if is_unchanged {
            return Ok(());
        }
        let (disk, votes) = (self.replica.get_data_disk_mut(), &self.consensus.awaited_votes);
        self.store.write_durably(|_| Ok(save_value(disk, AWAITED_VOTES_FILE, AWAITED_VOTES_VERSION, votes)?))
    }

    /// Returns the lengths that a quorum of any plan claims to have echoed or accepted. With `has_node`, this node backs
    /// all that it holds. So does each other member whose own set does not name it, because it may be waiting too.
    ///
    /// On a stopped log, votes count in place of echoes: the node cannot echo it, and its echoes may lie on two branches.
    fn find_backed_lengths(&self, committee: &Committee, batch: usize, has_node: bool) -> Lanes {
        let get_claimed = |id, phase| committee.get_claimed_lengths(id, phase, batch, self.replica);
        let held_lengths = self.replica.collect_lanes(committee.get_valley(), batch, Log::get_held);
        let stop_flags =
            self.replica.collect_lanes(committee.get_valley(), batch, |log| log.get_ballot().is_stopped().into());
        let get_backed = |id| -> Lanes {
            let [echoed, voted, accepted] =
                [VotePhase::Echoed, VotePhase::Voted, VotePhase::Accepted].map(|phase| get_claimed(id, phase));
            std::array::from_fn(|lane| {
                accepted[lane].max(if stop_flags[lane] == 0 { echoed[lane] } else { voted[lane] })
            })
        };
        let find_lengths = |federation: &Federation| {
            let may_wait = |id| federation.get_declared_set(id).is_some_and(|set| !set.collect_nodes().contains(&id));
            federation.find_slice_lengths(|id| if has_node && may_wait(id) { held_lengths } else { get_backed(id) })
        };
        let lengths = committee.get_succession().list_federations().map(find_lengths);
        lengths.fold(Lanes::default(), |longest, lengths| combine_lanes(&longest, &lengths, u32::max))
    }
}
