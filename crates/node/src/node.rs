//! The node's state, how it starts, and how it makes its conclusions durable.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_fba::{Federation, QuorumSet};
use cowbridge_protocol::{ChargerId, Claim, Directory, Evidence, Openings, Statement, StatementDraft};
use cowbridge_storage::Disk;
use cowbridge_sync::{Board, Peer};

use crate::archive::{Archive, Damage};
use crate::arrivals::Arrivals;
use crate::detached::DetachedBlocks;
use crate::fork::Fork;
use crate::guard::{BlockGuard, GuardFile, GuardedBallot, MAX_GUARDED_VOTE_COUNT, OwnGuard, VoteGuard};
use crate::log::Log;
use crate::peers::{Peers, collect_lanes};
use crate::stall::StallCheckpoint;
use crate::store::Store;
use crate::unmatched_receipts::UnmatchedReceipts;
use crate::{Identity, NodeError, Replica, Unavailable};

/// A log with this many entries voted but not accepted is listed singly in statements, so that a flood or an unusually
/// busy charger does not delay the other logs of its group.
const SINGLE_VOTE_LEAD: u32 = 512;

const TYPICAL_GUARDED_BALLOT_BYTES: u64 = 19;
const FLASH_PAGE_BYTES: u64 = 4_096;
const MAX_COMMIT_DELAY_S: u64 = 20 * 60;

/// What the genesis file says. Cheap to clone.
#[derive(Clone)]
pub struct Network {
    pub directory: Directory,
    pub openings: Arc<Openings>,
}

pub struct Disks {
    /// May be lost, damaged or rolled back.
    pub data: Box<dyn Disk>,
    pub secure: Box<dyn Disk>,
}

/// Counters since the node was opened.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Statistics {
    pub contact_count: u64,
    /// Wire bytes of the segments, records and statements that were news.
    pub learned_segment_bytes: u64,
    pub learned_record_bytes: u64,
    pub learned_statement_bytes: u64,
    pub written_bytes: u64,
}

impl Statistics {
    pub fn sum_learned_bytes(&self) -> u64 {
        self.learned_segment_bytes + self.learned_record_bytes + self.learned_statement_bytes
    }
}

pub struct Node {
    pub(crate) identity: Identity,
    pub(crate) replica: Replica,
    pub(crate) federation: Federation,
    /// Whether the own quorum set names this node, as that of a backbone member does.
    pub(crate) is_self_named: bool,
    pub(crate) board: Board,
    pub(crate) peers: Peers,
    pub(crate) forks: BTreeMap<ChargerId, Fork>,
    pub(crate) evidence: BTreeMap<ChargerId, Arc<Evidence>>,
    /// Per accused charger, the first download since the start of this node at which it held the accusation.
    pub(crate) accusation_times: BTreeMap<ChargerId, i64>,
    pub(crate) unmatched_receipts: UnmatchedReceipts,
    pub(crate) detached_blocks: DetachedBlocks,
    pub(crate) stall_checkpoint: StallCheckpoint,
    pub(crate) arrivals: Arrivals,
    pub(crate) store: Store,
    pub(crate) is_compaction_deferred: bool,
    pub(crate) secure_disk: Box<dyn Disk>,
    pub(crate) own_guard: OwnGuard,
    pub(crate) is_own_guard_dirty: bool,
    pub(crate) block_guard: BlockGuard,
    pub(crate) is_block_guard_dirty: bool,
    pub(crate) vote_guard: VoteGuard,
    is_vote_guard_dirty: bool,
    /// What this node claims has changed since its last statement.
    pub(crate) is_statement_stale: bool,
    /// Phones have reported holding the own entries below this length.
    pub(crate) taken_length: u32,
    pub(crate) has_failed: bool,
    /// The time of the last commit, and the bytes learned until then.
    pub(crate) last_commit: Option<(i64, u64)>,
    pub(crate) is_one_exchange: bool,
    pub(crate) statistics: Statistics,
    #[cfg(feature = "tamper")]
    pub(crate) collusion: crate::tamper::Collusion,
}

impl Node {
    /// Starts a node from whatever its data directory holds. Where that is behind the guard, the node recovers log by
    /// log from phones. It writes nothing before the first commit, so read-only disks do for inspection.
    pub fn open(network: Network, quorum_set: QuorumSet, disks: Disks) -> Result<Self, NodeError> {
        let identity = Identity::load(&*disks.secure)?;
        if identity.network != *network.directory.get_network() {
            return Err(NodeError::ForeignNetwork("secure directory"));
        }
        Statement::check_quorum_set(&quorum_set).map_err(NodeError::QuorumSet)?;
        let own_log = match identity.peer {
            Peer::Charger(charger) => Some(charger),
            Peer::Office => None,
        };
        let stall_checkpoint = StallCheckpoint::load(&*disks.data)?;
        let mut node = Self {
            replica: Replica {
                directory: network.directory,
                openings: network.openings,
                ledger_key: identity.ledger_key.clone(),
                own_log,
                logs: Vec::new(),
                records: Default::default(),
                archive: Archive::new(disks.data),
                dirty_groups: Vec::new(),
            },
            identity,
            is_self_named: own_log.is_some_and(|log| quorum_set.collect_nodes().contains(&log)),
            federation: Federation::new(own_log, quorum_set),
            board: Board::default(),
            peers: Peers::default(),
            forks: BTreeMap::new(),
            evidence: BTreeMap::new(),
            accusation_times: BTreeMap::new(),
            unmatched_receipts: UnmatchedReceipts::default(),
            detached_blocks: DetachedBlocks::default(),
            stall_checkpoint,
            arrivals: Arrivals::default(),
            store: Store::default(),
            is_compaction_deferred: false,
            own_guard: OwnGuard::load(&*disks.secure)?,
            is_own_guard_dirty: false,
            block_guard: BlockGuard::load(&*disks.secure)?,
            is_block_guard_dirty: false,
            vote_guard: VoteGuard::load(&*disks.secure)?,
            is_vote_guard_dirty: false,
            secure_disk: disks.secure,
            is_statement_stale: true,
            taken_length: 0,
            has_failed: false,
            last_commit: None,
            is_one_exchange: false,
            statistics: Statistics::default(),
            #[cfg(feature = "tamper")]
            collusion: Default::default(),
        };
        node.replica.extend_logs(node.replica.directory.count_logs().max(node.vote_guard.ballots.len()));
        if let Some(enrolment) = node.identity.enrolment.clone() {
            node.replica.apply_public_record(&enrolment);
        }
        node.federation.follow_wide_sets(node.stall_checkpoint.is_stalled());
        node.update_members();
        node.load_store()?;
        for (log, guarded) in node.replica.logs.iter_mut().zip(&node.vote_guard.ballots) {
            begin_recovery(log, guarded);
        }
        node.settle();
        node.replica.dirty_groups.fill(true);
        node.taken_length = own_log.map_or(0, |log| node.replica.logs[log as usize].get_accepted());
        Ok(node)
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    pub fn get_federation(&self) -> &Federation {
        &self.federation
    }

    pub fn get_board(&self) -> &Board {
        &self.board
    }

    /// Returns the checked evidence against each convicted charger.
    pub fn get_evidence(&self) -> &BTreeMap<ChargerId, Arc<Evidence>> {
        &self.evidence
    }

    /// Returns whether `charger` is neither convicted nor retired. The guard remembers either after the data directory
    /// has lost the evidence or the record: a vote stops only for those reasons, or on a fork.
    pub fn is_in_good_standing(&self, charger: ChargerId) -> bool {
        let is_stopped = self.replica.logs.get(charger as usize).is_some_and(|log| log.ballot.is_stopped());
        !is_stopped && !self.evidence.contains_key(&charger) && !self.replica.directory.is_retired(charger)
    }

    pub fn get_statistics(&self) -> Statistics {
        let written_bytes = self.replica.archive.disk.get_written_bytes() + self.secure_disk.get_written_bytes();
        Statistics { written_bytes, ..self.statistics }
    }

    /// Fails for good once a write has failed. What is in memory may then be ahead of the disk, so it must not be used.
    pub fn require_storage(&self) -> Result<(), Unavailable> {
        if self.has_failed { Err(Unavailable::StorageFailed) } else { Ok(()) }
    }

    /// Finalizes on a fast quorum of votes too. See [`Federation::enable_one_exchange`] for when that is safe.
    pub fn enable_one_exchange(&mut self, fast_margin: u32) {
        self.federation.enable_one_exchange(fast_margin);
        self.is_one_exchange = true;
    }

    /// Commits, unless the node has just done so and has learned less since than the guard would take to rewrite. At a
    /// busy charger the guard would otherwise be most of what wears the flash.
    pub(crate) fn commit_if_due(&mut self, time: i64) -> Result<(), NodeError> {
        let guard_bytes = self.replica.logs.len() as u64 * TYPICAL_GUARDED_BALLOT_BYTES;
        let is_recent = |(commit_time, learned_bytes): (i64, u64)| {
            time.abs_diff(commit_time) < MAX_COMMIT_DELAY_S
                && self.statistics.sum_learned_bytes() - learned_bytes < guard_bytes
        };
        if guard_bytes <= FLASH_PAGE_BYTES || !self.last_commit.is_some_and(is_recent) {
            return self.commit(time);
        }
        self.arrivals.record(&self.replica, time);
        self.persist_own_log()
    }

    /// Draws all conclusions from what has been received, makes them durable, and signs a statement if they changed.
    pub fn commit(&mut self, time: i64) -> Result<(), NodeError> {
        self.require_storage()?;
        self.last_commit = Some((time, self.statistics.sum_learned_bytes()));
        self.repair_damage();
        self.settle();
        self.unmatched_receipts.remove_held(&self.replica);
        self.arrivals.record(&self.replica, time);
        let signer = self
            .replica
            .own_log
            .filter(|&log| self.is_voter() && (self.is_statement_stale || self.board.get_statement(log).is_none()));
        if signer.is_some() {
            let minute = self.replica.directory.get_roster().count_minutes(time);
            self.vote_guard.statement_counter = minute.max(self.vote_guard.statement_counter + 1);
            self.is_vote_guard_dirty = true;
        }
        self.update_vote_guard();
        self.write_durably(|node| {
            node.write_own_guard()?;
            node.write_journal()?;
            if std::mem::take(&mut node.is_vote_guard_dirty) {
                node.vote_guard.save(&mut *node.secure_disk)?;
            }
            node.update_stall_checkpoint(time)?;
            node.compact_store(time)
        })?;
        if let Some(signer) = signer {
            self.sign_statement(signer);
        }
        Ok(())
    }

    /// Runs `write`, and takes the node out of service if it fails: after a failed fsync nothing is known about the
    /// file.
    pub(crate) fn write_durably(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<(), NodeError>,
    ) -> Result<(), NodeError> {
        self.require_storage()?;
        write(self).inspect_err(|error| {
            tracing::error!(%error, "storage failed; refusing all contacts until restarted");
            self.has_failed = true;
        })
    }

    /// Returns whether some charger's quorums can contain this one.
    pub(crate) fn is_voter(&self) -> bool {
        !self.own_guard.is_halted && self.replica.own_log.is_some_and(|log| self.board.is_wanted(log))
    }

    /// Copies changed ballots into the in-memory guard.
    fn update_vote_guard(&mut self) {
        self.vote_guard.ballots.resize(self.replica.logs.len(), GuardedBallot::default());
        for id in 0..self.replica.count_logs() {
            let guarded = self.vote_guard.ballots[id as usize];
            if guarded.ballot != self.replica.logs[id as usize].ballot && self.guard_ballot(id, guarded).is_none() {
                // The next commit repairs the damage. Until then the node claims no more than the guard holds.
                begin_recovery(&mut self.replica.logs[id as usize], &guarded);
            }
        }
    }

    /// Replaces `old` with the ballot of log `id`. Returns `None`, and changes nothing, if the archive has lost a hash.
    fn guard_ballot(&mut self, id: ChargerId, old: GuardedBallot) -> Option<()> {
        let (replica, log) = (&self.replica, &self.replica.logs[id as usize]);
        let compute_fingerprint = |length| Some(self.identity.compute_fingerprint(&replica.get_hash(id, length)?));
        let (ballot, mut guarded) = (log.ballot, GuardedBallot { ballot: log.ballot, ..old });
        if ballot.get_accepted() != old.ballot.get_accepted() {
            guarded.accepted = compute_fingerprint(ballot.get_accepted())?;
        }
        if ballot.get_voted() <= ballot.get_accepted() {
            guarded.voted = None;
        } else if ballot.get_voted() != old.ballot.get_voted() {
            guarded.voted = Some(compute_fingerprint(ballot.get_voted())?);
        }
        if guarded.voted.is_none() || log.can_claim_vote() {
            let vote_hashes = &mut self.vote_guard.vote_hashes;
            // The archive may have lost the block of an unchanged vote.
            let old_hash = vote_hashes.remove(&id).filter(|_| ballot.get_voted() == old.ballot.get_voted());
            let is_eligible = ballot.is_stopped() || replica.logs.len() <= MAX_GUARDED_VOTE_COUNT;
            if guarded.voted.is_some() && is_eligible && vote_hashes.len() < MAX_GUARDED_VOTE_COUNT {
                vote_hashes
                    .extend(old_hash.or_else(|| replica.get_hash(id, ballot.get_voted())).map(|hash| (id, hash)));
            }
        }
        (self.vote_guard.ballots[id as usize], self.is_vote_guard_dirty) = (guarded, true);
        Some(())
    }

    /// Returns the last vote on a stopped log, if only the guard still knows it.
    fn find_lost_vote(&self, id: ChargerId) -> Option<Claim> {
        let log = &self.replica.logs[id as usize];
        let is_lost = log.ballot.is_stopped() && log.unrecovered_accept.is_none() && log.unrecovered_vote.is_some();
        let &hash = is_lost.then(|| self.vote_guard.vote_hashes.get(&id))??;
        Some(Claim { length: log.ballot.get_voted(), hash })
    }

    fn sign_statement(&mut self, signer: ChargerId) {
        let (mut claims, mut singles) = (Vec::with_capacity(self.replica.logs.len()), Vec::new());
        let group_claims = (0..self.replica.dirty_groups.len()).flat_map(|group| {
            let [voted, accepted] = [Log::get_voted, Log::get_accepted].map(|get_length| {
                let lengths = collect_lanes(&self.replica, group, get_length);
                let hashes = self.replica.get_group_hashes(group, &lengths);
                hashes.into_iter().zip(lengths).map(|(hash, length)| Some(Claim { length, hash: hash? }))
            });
            voted.zip(accepted)
        });
        for ((id, log), (voted, accepted)) in (0..).zip(&self.replica.logs).zip(group_claims) {
            let lost_vote = self.find_lost_vote(id);
            claims.push([voted.or(lost_vote), accepted]);
            if log.ballot.is_stopped() || log.get_voted() > log.get_accepted() + SINGLE_VOTE_LEAD {
                // "Stopped" tells the office that the vote in this statement is the last one, so it needs that vote.
                singles.push((id, log.ballot.is_stopped() && (log.can_claim_vote() || lost_vote.is_some())));
            }
        }
        // A hash that the archive has lost would make a last vote look shorter than it was.
        if !self.replica.archive.damage.borrow().is_empty() {
            return;
        }
        let (counter, quorum_set) = (self.vote_guard.statement_counter, self.federation.get_own_set());
        let draft = StatementDraft { signer, counter, quorum_set, claims: &claims, singles: &singles };
        self.board.insert(&Statement::sign(&self.replica.directory, &self.identity.secret_key, &draft));
        self.is_statement_stale = false;
    }

    /// Forgets whatever the archive could not return, so that the summary asks phones for it.
    pub(crate) fn repair_damage(&mut self) {
        for damage in self.replica.archive.damage.take() {
            tracing::warn!(?damage, "the archive is damaged; fetching this again from phones");
            self.store.is_snapshot_due = true;
            match damage {
                Damage::Record(number) => self.replica.records.forget(number),
                Damage::Log(id) => {
                    self.update_vote_guard();
                    // Phones bring final entries stripped, and the node takes those only while they are settled.
                    let mut log = Log { settled: self.replica.logs[id as usize].settled, ..Log::new(id) };
                    begin_recovery(&mut log, &self.vote_guard.ballots[id as usize]);
                    self.replica.logs[id as usize] = log;
                    self.peers.truncate_backing(id, 0);
                    self.replica.mark_dirty(id);
                }
            }
        }
    }
}

fn begin_recovery(log: &mut Log, guarded: &GuardedBallot) {
    log.ballot = guarded.ballot;
    log.unrecovered_accept = Some(guarded.accepted).filter(|_| guarded.ballot.get_accepted() > 0);
    log.unrecovered_vote = guarded.voted;
}
