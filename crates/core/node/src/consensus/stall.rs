//! Decides whether to follow oversized quorum sets.
//!
//! One Byzantine node's quorum set can name a thousand chargers, whose statements would fill windows and memory. So a
//! node ignores such non-core members until it has *stalled*: for days, its core members have backed entries that wait
//! only for the slices of oversized sets. It follows them until the core alone has caught up. Ignoring a member can
//! only hide a quorum, so a wrong clock or a lost checkpoint costs time or bytes, and never safety.

use cowbridge_protocol::{ChargerId, VotePhase};
use cowbridge_storage::{Disk, StorageError, load_migrated, save_value};
use serde::{Deserialize, Serialize};

use super::{Committee, ConsensusContext};
use crate::NodeError;
use crate::replica::{LANE_COUNT, Lanes, Log, combine_lanes};

const CHECKPOINT_FILE: &str = "stall-checkpoint";
const CHECKPOINT_VERSION: u16 = 2;
pub(super) const CHECK_INTERVAL_S: u64 = 24 * 3_600;
/// The members of a quorum usually answer within two days of each other.
const STALL_CHECK_COUNT: u32 = 5;

/// What the core members alone have yet to reach. It is stored, so that restarts do not postpone a stall.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct StallCheckpoint {
    targets: Vec<Target>,
    check_time: i64,
    /// Counts checks rather than time, so that a clock step or a month without visitors is worth one day.
    failed_check_count: u32,
}

/// A length that a quorum would have backed if every oversized set were satisfied.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Target {
    log: ChargerId,
    phase: VotePhase,
    length: u32,
}

#[derive(Deserialize)]
struct StallCheckpointV1 {
    /// Per group of 32 consecutive logs.
    targets: Vec<(u32, VotePhase, [u32; 32])>,
    check_time: i64,
    failed_check_count: u32,
}

impl From<StallCheckpointV1> for StallCheckpoint {
    fn from(StallCheckpointV1 { targets, check_time, failed_check_count }: StallCheckpointV1) -> Self {
        let list_targets = |(group, phase, lengths)| {
            (group * 32..).zip(lengths).map(move |(log, length)| Target { log: ChargerId(log), phase, length })
        };
        Self { targets: targets.into_iter().flat_map(list_targets).collect(), check_time, failed_check_count }
    }
}

impl StallCheckpoint {
    pub fn load(disk: &dyn Disk) -> Result<Self, StorageError> {
        match load_migrated::<Self, StallCheckpointV1>(disk, CHECKPOINT_FILE) {
            Err(StorageError::Corrupt { .. }) => Ok(Self::default()),
            result => result.map(Option::unwrap_or_default),
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.failed_check_count >= STALL_CHECK_COUNT
    }
}

impl ConsensusContext<'_> {
    /// Checks the targets once a day, and sets new ones when the core has reached them all.
    pub fn update_stall_checkpoint(&mut self, time: i64) -> Result<(), NodeError> {
        let old = &self.consensus.stall_checkpoint;
        if time.abs_diff(old.check_time) < CHECK_INTERVAL_S {
            return Ok(());
        }
        let is_missed = |target: &Target| self.is_missed_by_core(target);
        let (targets, failed_check_count) = if old.targets.iter().any(is_missed) {
            let has_failed =
                old.targets.iter().any(|target| is_missed(target) && !self.is_lagging_in_valley(target.log));
            (old.targets.clone(), old.failed_check_count + u32::from(has_failed))
        } else {
            (self.list_stall_targets(), 0)
        };
        if targets.is_empty() && old.targets.is_empty() {
            return Ok(());
        }
        self.consensus.stall_checkpoint = StallCheckpoint { targets, check_time: time, failed_check_count };
        self.consensus.committees.follow_oversized_sets(self.consensus.stall_checkpoint.is_stalled(), self.replica);
        let (disk, checkpoint) = (self.replica.get_data_disk_mut(), &self.consensus.stall_checkpoint);
        self.store.write_durably(|_| Ok(save_value(disk, CHECKPOINT_FILE, CHECKPOINT_VERSION, checkpoint)?))
    }

    fn list_stall_targets(&self) -> Vec<Target> {
        let (valleys, mut targets) = (self.replica.get_directory().get_valleys(), Vec::new());
        for committee in self
            .consensus
            .committees
            .list_committees()
            .iter()
            .filter(|committee| committee.get_federation().has_non_core_members())
        {
            for (batch, logs) in valleys.get_valley(committee.get_valley()).logs.chunks(LANE_COUNT).enumerate() {
                for phase in [committee.get_federation().get_vote_phase(), VotePhase::Accepted] {
                    let (federation, get_lengths) =
                        (committee.get_federation(), self.read_core_lengths(committee, batch, phase));
                    let lengths = federation
                        .find_provisional_lengths(&get_lengths)
                        .into_iter()
                        .zip(federation.find_quorum_lengths(&get_lengths));
                    let missed = logs.iter().zip(lengths).filter(|&(&log, (length, core_length))| {
                        length > core_length && self.is_awaiting_quorum(log, phase)
                    });
                    targets.extend(missed.map(|(&log, (length, _))| Target { log, phase, length }));
                }
            }
        }
        targets
    }

    /// A node that lacks entries of the valley of `log` cannot verify statements on it, so it cannot tell who is late.
    pub(super) fn is_lagging_in_valley(&self, log: ChargerId) -> bool {
        let valleys = self.replica.get_directory().get_valleys();
        self.consensus.committees.find_committee(log, self.replica).is_some_and(|committee| {
            let logs = &valleys.get_valley(committee.get_valley()).logs;
            logs.iter().any(|&id| self.replica.get_log(id).count_lagging_entries() > 0)
        })
    }

    /// The votes on a stopped log may never complete a quorum.
    fn is_awaiting_quorum(&self, log: ChargerId, phase: VotePhase) -> bool {
        phase == VotePhase::Accepted || !self.replica.get_log(log).get_ballot().is_stopped()
    }

    fn is_missed_by_core(&self, &Target { log, phase, length }: &Target) -> bool {
        self.consensus.committees.find_committee(log, self.replica).is_some_and(|committee| {
            let index = committee.get_log_index(log, self.replica.get_directory().get_valleys());
            let core_lengths = committee.get_federation().find_quorum_lengths(self.read_core_lengths(
                committee,
                index / LANE_COUNT,
                phase,
            ));
            self.is_awaiting_quorum(log, phase) && length > core_lengths[index % LANE_COUNT]
        })
    }

    /// Returns a function that gives what a member has backed, or 0 for a non-core one. An accept counts as a vote too.
    fn read_core_lengths(&self, committee: &Committee, batch: usize, phase: VotePhase) -> impl Fn(ChargerId) -> Lanes {
        let voted = self.replica.collect_lanes(committee.get_valley(), batch, |log| log.get_length(phase));
        let [accepted, finalized] = [Log::get_accepted, Log::get_confirmed]
            .map(|get_length| self.replica.collect_lanes(committee.get_valley(), batch, get_length));
        move |id| {
            // Claims that the own ballot has passed are not verified, so those count unverified.
            let get_backed = |phase, own_lengths: Lanes, passed_lengths: Lanes| -> Lanes {
                let claimed = committee.get_claimed_lengths(id, phase, batch, self.replica);
                let verified = committee.get_backed_lengths(id, phase, batch, &own_lengths);
                std::array::from_fn(|lane| verified[lane].max(claimed[lane].min(passed_lengths[lane])))
            };
            match phase {
                _ if committee.get_federation().is_non_core(id) => Lanes::default(),
                VotePhase::Accepted => get_backed(phase, accepted, finalized),
                _ => combine_lanes(
                    &get_backed(phase, voted, accepted),
                    &get_backed(VotePhase::Accepted, accepted, finalized),
                    u32::max,
                ),
            }
        }
    }
}
