//! How often the validators of a sparse ledger propose. See `journal/decisions/agreement/sparse-ledgers.md`.
//!
//! Where signatures take months to meet, a proposal in every round gives no earlier certificate. So the validators of
//! a valley that has waited long propose only in the rounds that are multiples of an *interval*. The intervals are powers of
//! one base, so validators that have waited for different times share the rounds of the longer one.

use cowbridge_protocol::{ChargerId, ValleyIndex};

use super::rounds::MAX_LATE_ROUNDS;
use super::signer::outranks_with_commitments;
use super::{Certifier, Checkpoints};
use crate::Replica;
use crate::consensus::Committee;

/// A ledger is *sparse* if all its logs together have fewer entries per round since the founding. Two average chargers
/// make more.
const MAX_SPARSE_ENTRIES_PER_ROUND: u64 = 64;
/// Five weeks.
const MIN_PACED_WAIT_ROUNDS: u32 = 70;
/// They are odd, so that three in four proposals still name no new snapshot.
const INTERVALS: [u32; 3] = [27, 81, 243];
/// The interval is at most this fraction of the wait.
const WAIT_DIVISOR: u32 = 2;

/// How long a valley has waited for its certificate, at one node.
#[derive(Default)]
pub(super) struct CertificateWait {
    round_count: u32,
    update_round: Option<u32>,
    is_ledger_sparse: bool,
}

impl CertificateWait {
    /// A certificate of a checkpoint that is `age_rounds` old shows that signatures need no longer than that.
    pub fn record_certificate(&mut self, age_rounds: u32) {
        self.round_count = self.round_count.min(age_rounds);
    }

    /// Returns the rounds between two proposals.
    pub fn get_interval(&self) -> u32 {
        let is_paced = self.is_ledger_sparse && self.round_count >= MIN_PACED_WAIT_ROUNDS;
        INTERVALS.into_iter().rfind(|&interval| is_paced && interval <= self.round_count / WAIT_DIVISOR).unwrap_or(1)
    }
}

fn is_ledger_sparse(replica: &Replica, round: u32) -> bool {
    let count_entries = |log| u64::from(replica.get_held_length(log).max(replica.get_certified_length(log)));
    ChargerId::range(0..replica.count_logs()).map(count_entries).sum::<u64>()
        < MAX_SPARSE_ENTRIES_PER_ROUND * u64::from(round)
}

impl Checkpoints {
    /// Returns whether the valley of `committee` has entries, a plan or a first snapshot that its certificate lacks.
    fn awaits_certificate(&self, committee: &Committee, replica: &Replica) -> bool {
        let valley = committee.get_valley();
        let mut logs = replica.get_directory().get_valleys().get_valley(valley).logs.iter();
        let checkpoint = self.cache.get_valley(valley).get_certificate().map(|it| it.get_checkpoint());
        let has_new_entries = |&log: &ChargerId| {
            replica.get_log(log).get_checked() > checkpoint.map_or(0, |checkpoint| checkpoint.get_length(log))
        };
        logs.any(has_new_entries)
            || checkpoint.is_some_and(|checkpoint| {
                checkpoint.plan < committee.get_succession().get_newest().plan
                    || replica.find_certified_snapshot(valley).is_none()
            })
    }

    /// Returns the rounds between two proposals for the valley of `committee`, or `None` if none is to come.
    pub fn find_proposal_interval(&self, committee: &Committee, replica: &Replica) -> Option<u32> {
        let interval = self.progress.get(&committee.get_valley()).map_or(1, |progress| progress.wait.get_interval());
        self.awaits_certificate(committee, replica).then_some(interval)
    }
}

impl Certifier<'_> {
    /// Returns whether only signatures are missing for a new certificate of `valley`: `signer` has signed a proposal, or
    /// may sign further entries or a newer plan.
    fn awaits_signatures(&self, valley: ValleyIndex, signer: ChargerId) -> bool {
        let held = self.checkpoints.cache.get_valley(valley);
        held.list_proposals().iter().any(|proposal| proposal.has_signer(signer))
            || outranks_with_commitments(held.get_rank(), 0, valley, self.get_succession(valley), self.replica)
    }

    /// Counts the rounds since the last call as a wait of `valley`, and returns the rounds between two of its proposals.
    pub(super) fn update_wait(&mut self, valley: ValleyIndex, signer: ChargerId) -> u32 {
        let last_round = self.checkpoints.get_progress(valley).wait.update_round.replace(self.round);
        // A node without visitors has not waited for signatures. The limit also covers a step of the clock.
        let round_count = self.round.saturating_sub(last_round.unwrap_or(self.round)).min(MAX_LATE_ROUNDS);
        let is_waiting = round_count > 0 && self.awaits_signatures(valley, signer);
        let wait = &mut self.checkpoints.get_progress(valley).wait;
        if is_waiting {
            wait.round_count = wait.round_count.saturating_add(round_count);
            wait.is_ledger_sparse =
                wait.round_count >= MIN_PACED_WAIT_ROUNDS && is_ledger_sparse(self.replica, self.round);
        }
        wait.get_interval()
    }
}
