//! Decides whether to follow wide quorum sets.
//!
//! One liar's quorum set can name a thousand chargers, whose statements would fill windows and memory. So a node
//! ignores such peripheral members until it has *stalled*: for days, its core members have backed entries that wait
//! only for the slices of wide sets. It follows them until the core alone has caught up. Ignoring a member can only
//! hide a quorum, so a wrong clock or a lost checkpoint costs time or bytes, and never safety.

use cowbridge_protocol::{ChargerId, GROUP_SIZE, Lanes, Side};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::peers::collect_lanes;
use crate::{Node, NodeError};

const CHECKPOINT_FILE: &str = "stall-checkpoint";
const CHECKPOINT_VERSION: u16 = 1;
const CHECK_INTERVAL_S: u64 = 24 * 3_600;
/// The members of a quorum usually answer within two days of each other.
const STALL_CHECK_COUNT: u32 = 5;

/// What the core members alone have yet to reach. It is stored, so that restarts do not postpone a stall.
#[derive(Default, Deserialize, Serialize)]
pub(crate) struct StallCheckpoint {
    /// The group, the side, and the lengths that a quorum would have backed if every wide set were satisfied.
    targets: Vec<(usize, Side, Lanes)>,
    check_time: i64,
    /// Counts checks rather than time, so that a clock step or a month without visitors is worth one day.
    failed_check_count: u32,
}

impl StallCheckpoint {
    pub fn load(disk: &dyn Disk) -> Result<Self, StorageError> {
        match load_value(disk, CHECKPOINT_FILE, CHECKPOINT_VERSION) {
            Err(StorageError::Corrupt { .. }) => Ok(Self::default()),
            result => result.map(Option::unwrap_or_default),
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.failed_check_count >= STALL_CHECK_COUNT
    }
}

impl Node {
    /// Checks the targets once a day, and sets new ones when the core has reached them all.
    pub(crate) fn update_stall_checkpoint(&mut self, time: i64) -> Result<(), NodeError> {
        let old = &self.stall_checkpoint;
        if time.abs_diff(old.check_time) < CHECK_INTERVAL_S {
            return Ok(());
        }
        let is_missed = |(group, side, lengths): &(usize, Side, Lanes)| self.exceeds_core(*group, *side, lengths);
        let (targets, failed_check_count) = if old.targets.iter().any(is_missed) {
            // A node that lacks entries cannot verify statements, so it cannot tell who is late.
            (old.targets.clone(), old.failed_check_count + u32::from(self.count_lag_entries() == 0))
        } else {
            (self.list_stall_targets(), 0)
        };
        if targets.is_empty() && old.targets.is_empty() {
            return Ok(());
        }
        self.stall_checkpoint = StallCheckpoint { targets, check_time: time, failed_check_count };
        if self.federation.follow_wide_sets(self.stall_checkpoint.is_stalled()) {
            tracing::warn!(
                is_stalled = self.stall_checkpoint.is_stalled(),
                "the need for wide quorum sets has changed"
            );
            self.update_members();
        }
        Ok(save_value(&mut *self.replica.archive.disk, CHECKPOINT_FILE, CHECKPOINT_VERSION, &self.stall_checkpoint)?)
    }

    fn list_stall_targets(&self) -> Vec<(usize, Side, Lanes)> {
        let group_count = if self.federation.has_peripheral_members() { self.replica.dirty_groups.len() } else { 0 };
        let find_target = |group, side| {
            let lengths = self.federation.find_provisional_lengths(|id| self.get_core_lengths(id, group, side));
            self.exceeds_core(group, side, &lengths).then_some((group, side, lengths))
        };
        (0..group_count).flat_map(|group| Side::BOTH.map(|side| find_target(group, side))).flatten().collect()
    }

    /// Returns whether a log of `group` is still waiting for a quorum of core members to reach `lengths`.
    fn exceeds_core(&self, group: usize, side: Side, lengths: &Lanes) -> bool {
        let core_lengths = self.federation.find_quorum_lengths(|id| self.get_core_lengths(id, group, side));
        let logs = self.replica.logs.iter().skip(group * GROUP_SIZE);
        // The votes on a stopped log may never complete a quorum.
        let is_open = |log: &Log| side == Side::Accepted || !log.ballot.is_stopped();
        logs.zip(lengths).zip(core_lengths).any(|((log, &length), core_length)| is_open(log) && length > core_length)
    }

    /// Returns what `id` has backed, or 0 for a peripheral member. An accept counts as a vote too.
    fn get_core_lengths(&self, id: ChargerId, group: usize, side: Side) -> Lanes {
        if self.federation.is_peripheral(id) {
            return Lanes::default();
        }
        let [voted, accepted, finalized] = [Log::get_voted, Log::get_accepted, Log::get_finalized]
            .map(|get_length| collect_lanes(&self.replica, group, get_length));
        // `Peers` does not verify claims that the own ballot has passed, so those count unverified.
        let get_backed = |side, own_lengths: Lanes, passed_lengths: Lanes| -> Lanes {
            let claimed = self.peers.get_latest(id).map_or(Lanes::default(), |latest| latest.get_lengths(group, side));
            let verified = self.get_backed_lengths(id, side, group, &own_lengths);
            std::array::from_fn(|lane| verified[lane].max(claimed[lane].min(passed_lengths[lane])))
        };
        let backed_accepts = get_backed(Side::Accepted, accepted, finalized);
        if side == Side::Accepted {
            return backed_accepts;
        }
        let backed_votes = get_backed(Side::Voted, voted, accepted);
        std::array::from_fn(|lane| backed_votes[lane].max(backed_accepts[lane]))
    }
}
