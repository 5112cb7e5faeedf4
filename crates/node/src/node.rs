//! The node's state, how it starts, and how it makes its conclusions durable.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_fba::{QuorumPolicy, Succession};
use cowbridge_protocol::{ChargerId, Directory, Evidence, Openings, Scope, Statement};
use cowbridge_storage::Disk;
use cowbridge_sync::{Peer, StatementCache};

use crate::archive::{Archive, Damage};
use crate::arrivals::Arrivals;
use crate::consensus::Committees;
use crate::fork::Fork;
use crate::guard::{BlockGuard, GuardFile, GuardedBallot, MAX_GUARDED_VOTE_COUNT, OwnGuard, VoteGuard};
use crate::log::Log;
use crate::out_of_order::OutOfOrderBlocks;
use crate::stall::StallCheckpoint;
use crate::store::Store;
use crate::unmatched_receipts::UnmatchedReceipts;
use crate::{Identity, NodeError, Replica, Unavailable};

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
    pub(crate) reporting: crate::reporting::Reporting,
    pub(crate) committees: Committees,
    pub(crate) forks: BTreeMap<ChargerId, Fork>,
    pub(crate) evidence: BTreeMap<ChargerId, Arc<Evidence>>,
    /// Per accused charger, the first commit at which this node held the accusation.
    pub(crate) accusation_times: BTreeMap<ChargerId, i64>,
    pub(crate) unmatched_receipts: UnmatchedReceipts,
    pub(crate) out_of_order_blocks: OutOfOrderBlocks,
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
    /// Per scope: what this node claims has changed since its last statement.
    pub(crate) is_statement_stale: [bool; 2],
    /// Phones have reported holding the own entries below this length.
    pub(crate) taken_length: u32,
    pub(crate) has_failed: bool,
    /// The time of the last commit, and the bytes learned until then.
    pub(crate) last_commit: Option<(i64, u64)>,
    pub(crate) statistics: Statistics,
    #[cfg(feature = "tamper")]
    pub(crate) collusion: crate::tamper::Collusion,
}

impl Node {
    /// Starts a node from whatever its data directory holds. Where that is behind the guard, the node recovers log by
    /// log from phones. It writes nothing before the first commit, so read-only disks do for inspection.
    pub fn open(network: Network, policy: impl Into<QuorumPolicy>, disks: Disks) -> Result<Self, NodeError> {
        let identity = Identity::load(&*disks.secure)?;
        if identity.network != *network.directory.get_network() {
            return Err(NodeError::ForeignNetwork("secure directory"));
        }
        let policy = policy.into();
        policy
            .list_rules()
            .try_for_each(|rule| Statement::check_quorum_set(&rule.quorum_set))
            .map_err(NodeError::QuorumSet)?;
        let accusation_times = crate::accused_prefixes::load_accusation_times(&*disks.data)?;
        let own_log = match identity.peer {
            Peer::Charger(charger) => Some(charger),
            Peer::Office => None,
        };
        let stall_checkpoint = StallCheckpoint::load(&*disks.data)?;
        let mut node = Self {
            reporting: Default::default(),
            replica: Replica {
                directory: network.directory,
                openings: network.openings,
                ledger_key: identity.ledger_key.clone(),
                own_log,
                logs: Vec::new(),
                records: Default::default(),
                archive: Archive::new(disks.data),
                account_budget: Default::default(),
                dirty_valleys: Vec::new(),
            },
            identity,
            committees: Committees::new(policy, stall_checkpoint.is_stalled()),
            forks: BTreeMap::new(),
            evidence: BTreeMap::new(),
            accusation_times,
            unmatched_receipts: UnmatchedReceipts::default(),
            out_of_order_blocks: OutOfOrderBlocks::default(),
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
            is_statement_stale: [true; 2],
            taken_length: 0,
            has_failed: false,
            last_commit: None,
            statistics: Statistics::default(),
            #[cfg(feature = "tamper")]
            collusion: Default::default(),
        };
        node.replica.extend_logs(node.replica.directory.count_logs().max(node.vote_guard.ballots.len()));
        if let Some(enrolment) = node.identity.enrolment.clone() {
            node.replica.apply_public_record(&enrolment);
        }
        node.load_store()?;
        node.committees.update_roster(&mut node.replica);
        for (log, guarded) in node.replica.logs.iter_mut().zip(&node.vote_guard.ballots) {
            begin_recovery(log, guarded);
        }
        node.settle();
        node.replica.mark_all_dirty();
        node.taken_length = own_log.map_or(0, |log| node.replica.logs[log as usize].get_accepted());
        Ok(node)
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    pub fn get_policy(&self) -> &QuorumPolicy {
        self.committees.get_policy()
    }

    /// Returns the quorum rules for `log`, if it is enrolled.
    pub fn find_succession(&self, log: ChargerId) -> Option<&Succession> {
        Some(self.committees.find_committee(log, &self.replica)?.get_succession())
    }

    /// Returns the other chargers whose statements can matter here, for any log.
    pub fn collect_members(&self) -> std::collections::BTreeSet<ChargerId> {
        self.committees
            .list_committees()
            .iter()
            .flat_map(|committee| committee.list_members())
            .map(|(id, _)| id)
            .collect()
    }

    pub fn get_statements(&self) -> &StatementCache {
        self.committees.get_statements()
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
        let counters = Scope::BOTH.map(|scope| {
            let is_cached =
                self.replica.own_log.is_some_and(|id| self.get_statements().get_statement(id, scope).is_some());
            (self.is_publishing(scope) && (self.is_statement_stale[scope as usize] || !is_cached)).then(|| {
                let minute = self.replica.directory.get_roster().count_minutes(time);
                self.vote_guard.statement_counter = minute.max(self.vote_guard.statement_counter + 1);
                self.is_vote_guard_dirty = true;
                (scope, self.vote_guard.statement_counter)
            })
        });
        self.update_vote_guard();
        self.write_durably(|node| {
            node.write_own_guard()?;
            node.write_journal()?;
            if std::mem::take(&mut node.is_vote_guard_dirty) {
                node.vote_guard.save(&mut *node.secure_disk)?;
            }
            node.update_stall_checkpoint(time)?;
            node.save_accusation_times(time)?;
            node.compact_store(time)
        })?;
        for (scope, counter) in counters.into_iter().flatten() {
            if let Some(statement) = self.sign_statement(scope, counter) {
                self.committees.insert_statement(&statement, &mut self.replica, time);
                self.is_statement_stale[scope as usize] = false;
            }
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

    /// Forgets whatever the archive could not return, so that the summary asks phones for it.
    pub(crate) fn repair_damage(&mut self) {
        for damage in self.replica.archive.damage.take() {
            tracing::warn!(?damage, "the archive is damaged; fetching this again from phones");
            self.store.is_snapshot_due = true;
            match damage {
                Damage::Record(number) => self.replica.records.forget(number),
                Damage::Accounts(id) => self.replica.discard_state(id),
                Damage::Log(id) => {
                    self.update_vote_guard();
                    // Phones bring final entries stripped, and the node takes those only while they are settled.
                    let mut log = Log { settled: self.replica.logs[id as usize].settled, ..Log::new(id) };
                    begin_recovery(&mut log, &self.vote_guard.ballots[id as usize]);
                    self.replica.logs[id as usize] = log;
                    self.committees.truncate_backing(id, 0, &self.replica);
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
