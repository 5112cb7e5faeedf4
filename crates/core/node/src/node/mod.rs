//! [`Node`]: owns the parts, and orders the steps that span several of them.

mod checkpoints;
mod clock;
mod contact;
mod facade;
mod key_exchange;
mod meter_checkpoint;
mod missing_data;
mod outbox;
mod own_log;
mod pruning;
mod rates;
mod release_files;
mod reporting;
mod status;
mod stop_requests;
mod successor_log;
#[cfg(feature = "tamper")]
mod tamper;
mod valley_selection;
mod valley_snapshots;
mod valley_status;
mod void_requests;

use cowbridge_fba::QuorumPolicy;
use cowbridge_ledger::Founders;
use cowbridge_protocol::Statement;
use cowbridge_storage::Disk;
use cowbridge_sync::{Salt, Summary};

use self::clock::{COMMIT_SAVE_INTERVAL_S, Clock};
pub use self::contact::{Contact, Event};
pub use self::key_exchange::KeyAbsence;
pub use self::missing_data::IncompleteLog;
pub use self::outbox::{Durable, Outbox};
pub use self::rates::{RateReader, UnreadableBlock};
use self::reporting::Reporting;
pub use self::status::{LogStatus, MemberStatus, NodeStatus};
use self::valley_selection::ValleySelector;
pub use self::valley_selection::{DEFAULT_MAX_APPLIED_LOG_COUNT, DEFAULT_MIN_FOLLOWED_LOG_COUNT};
pub use self::valley_status::{MissingEntryCause, ValleyStatus};
pub use self::void_requests::{RequestCutoff, VoidRequests};
use crate::checkpoints::Checkpoints;
use crate::consensus::{Consensus, ConsensusContext};
use crate::evidence::EvidenceStore;
use crate::gossip::{Gossip, GossipView};
use crate::releases::ReleaseStore;
use crate::store::Store;
use crate::{Identity, Network, NodeError, Replica, load_identity};

pub struct Disks {
    /// May be lost, damaged or rolled back.
    pub data: Box<dyn Disk>,
    pub secure: Box<dyn Disk>,
}

pub struct Node {
    identity: Identity,
    replica: Replica,
    store: Store,
    evidence: EvidenceStore,
    consensus: Consensus,
    checkpoints: Checkpoints,
    gossip: Gossip,
    releases: ReleaseStore,
    reporting: Reporting,
    clock: Clock,
    valley_selector: ValleySelector,
    /// A valley's snapshot has changed the replica since the last commit.
    has_uncommitted_installation: bool,
    commit_count: u64,
}

impl Node {
    /// Starts a node from whatever its data directory holds. Where that is behind the guard, the node recovers log by
    /// log from phones. It writes nothing before the first commit, so read-only disks do for inspection.
    pub fn open(
        network: impl Into<Network<dyn Founders>>,
        policy: impl Into<QuorumPolicy>,
        disks: Disks,
    ) -> Result<Self, NodeError> {
        let (network, identity, policy) = (network.into(), load_identity(&*disks.secure)?, policy.into());
        if identity.network != *network.directory.get_network() {
            return Err(NodeError::ForeignNetwork("secure directory"));
        }
        for rule in policy.list_rules() {
            Statement::check_quorum_set(&rule.quorum_set).map_err(NodeError::QuorumSet)?;
        }
        let mut store = Store::open(identity.network, disks.secure)?;
        let mut replica = Replica::new(network, &identity, store.load_key_guard()?, disks.data);
        replica.extend_logs(replica.get_directory().count_logs().max(store.count_guarded_logs()));
        if let Some(enrollment) = &identity.enrollment {
            replica.apply_public_record(enrollment);
        }
        for change in store.list_log_changes() {
            replica.apply_public_record(&change.record);
            replica.set_own_log(change.successor);
        }
        let evidence = EvidenceStore::open(store.load_data(&mut replica)?, &replica, &identity)?;
        successor_log::resume_successor_log(&mut store, &mut replica)?;
        if identity.get_voter().is_some() {
            replica.hold_installed_records();
            store.restore_cited_records(&mut replica);
            store.restore_closures(&mut replica);
        }
        replica.update_keyring(|keyring, directory| keyring.apply_changes(directory, &identity));
        store.open_revocation_guard(&replica)?;
        let consensus = Consensus::open(policy, &mut replica)?;
        store.restore_ballots(&mut replica);
        let checkpoints = Checkpoints::open(&*store.secure_disk, &mut replica, &identity)?;
        let (gossip, reporting) = (Gossip::open(&replica)?, Reporting::default());
        let releases = ReleaseStore::open(replica.get_data_disk());
        let (clock, valley_selector) = (Clock::load(replica.get_data_disk())?, ValleySelector::default());
        let mut node = Self {
            identity,
            replica,
            store,
            evidence,
            consensus,
            checkpoints,
            gossip,
            releases,
            reporting,
            clock,
            valley_selector,
            has_uncommitted_installation: false,
            commit_count: 0,
        };
        node.select_valley_states(None);
        node.begin_consensus().run_voting_rules();
        // The journal's entries may cite distant logs, whose totals were restored after the last snapshot.
        while node.replica.restore_needed_totals() {
            node.begin_consensus().run_voting_rules();
        }
        node.replica.mark_all_dirty();
        node.gossip.resume_own_log(&node.replica);
        Ok(node)
    }

    /// Draws all conclusions from what has been received, makes them durable, and signs a statement if they changed.
    pub fn commit(&mut self, time: i64) -> Result<(), NodeError> {
        self.guard_keys();
        self.store.begin_commit(time)?;
        self.begin_consensus().repair_damage();
        self.evidence.check_matched_receipts(&mut self.replica, &mut self.store, time);
        self.update_valley_states(time);
        self.begin_consensus().restore_counted_statements(time);
        let certificates = self.begin_certification(time).take_new_certificates();
        self.begin_certification(time).read_transfer_lists();
        self.begin_consensus().run_voting_rules();
        while self.finalize_office_heads(time) {
            self.begin_consensus().run_voting_rules();
        }
        let scopes = self.begin_consensus().list_due_scopes(time);
        self.gossip.record_arrivals(&self.replica, time);
        self.begin_consensus().save_counted_signatures(&certificates)?;
        let permits = self.store.save_ballots(&scopes, &mut self.replica, &self.identity, time)?;
        self.begin_certification(time).guard_heads()?;
        self.begin_consensus().update_stall_checkpoint(time)?;
        self.begin_consensus().update_awaited_votes(time)?;
        self.store.write_durably(|_| Ok(self.gossip.overdue.update_and_save(&mut self.replica, time)?))?;
        self.store.write_durably(|_| Ok(self.gossip.update_and_save_load(&mut self.replica, time)?))?;
        self.store.write_durably(|_| Ok(self.evidence.save_accusations(self.replica.get_data_disk_mut(), time)?))?;
        self.save_clock(COMMIT_SAVE_INTERVAL_S, time)?;
        self.store.compact_if_due(&mut self.replica, self.evidence.get_convictions(), time)?;
        permits.into_iter().for_each(|permit| self.begin_consensus().publish_statement(permit, time));
        self.begin_consensus().update_decision_proofs(time);
        self.begin_certification(time).sign_checkpoints();
        self.begin_certification(time).compute_transfer_lists();
        self.commit_count += 1;
        Ok(())
    }

    /// Returns how many calls of [`Self::commit`] have succeeded since the start.
    pub fn get_commit_count(&self) -> u64 {
        self.commit_count
    }

    /// Commits, or makes only the journal and the own log durable if the last commit is recent.
    fn commit_if_due(&mut self, time: i64) -> Result<(), NodeError> {
        let valleys = self.replica.get_directory().get_valleys().list_valleys();
        // The ballots of a distant valley are empty.
        let log_counts = valleys.filter(|&(valley, _)| !self.replica.is_distant(valley)).map(|(_, it)| it.logs.len());
        if self.store.is_commit_due(log_counts.sum::<usize>() as u32, time) {
            return self.commit(time);
        }
        self.gossip.record_arrivals(&self.replica, time);
        self.persist_own_log()
    }

    fn summarize(&mut self, salt: &Salt, time: i64) -> Summary {
        self.consensus.request_statements(&self.replica, time);
        self.request_distant_statements(time);
        // A tip also moves by branches and by the guard's tail, and phones skip the blocks that the summary lists.
        for run in self.replica.get_out_of_order_blocks().list_runs() {
            self.begin_consensus().attach_blocks(run.log);
        }
        let summary = self.get_gossip_view().summarize_replica(salt);
        Summary { statements: self.consensus.summarize_statements(&self.replica, time, salt), ..summary }
    }

    fn begin_consensus(&mut self) -> ConsensusContext<'_> {
        let Self { identity, replica, store, evidence, consensus, .. } = self;
        ConsensusContext { identity, replica, store, evidence, consensus }
    }

    fn get_gossip_view(&self) -> GossipView<'_> {
        let Self { replica, evidence, consensus, checkpoints, gossip, .. } = self;
        GossipView { replica, evidence, consensus, checkpoints: checkpoints.get_cache(), gossip }
    }
}
