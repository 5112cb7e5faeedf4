//! The background work on snapshots, one valley at a time and in steps between which the node sells and gossips.

use std::collections::VecDeque;

use cowbridge_protocol::{LedgerFormat, ReleasePiece, SnapshotDescriptor, ValleyIndex};
use cowbridge_storage::StorageError;

use super::builder::{BuildFailure, BuildProgress, SnapshotBuilder};
use super::installation::Installation;
use super::proposals::PROPOSAL_INTERVAL_ROUNDS;
use crate::piece_file::SLOTS_PER_SYNC;
use crate::{Replica, ValleyState};

pub(super) enum Job {
    /// With the snapshot that a proposal or a certificate names.
    Build(Box<SnapshotBuilder>, Option<SnapshotDescriptor>),
    Write(ValleyIndex, SnapshotDescriptor, VecDeque<ReleasePiece>),
    /// With the round of the base, and the index of its next section.
    InstallRecords(ValleyIndex, u32, usize),
}

pub(crate) enum SnapshotStep {
    Idle,
    Progress,
    Installed(Installation),
}

impl Replica {
    /// Runs one step. The node builds the next snapshot of each valley for which `is_validated` holds.
    /// `find_interval` returns the rounds between two proposals for a valley, or `None` if none is to come.
    pub(crate) fn run_snapshot_step(
        &mut self,
        is_validated: impl Fn(&Self, ValleyIndex) -> bool,
        find_interval: impl Fn(&Self, ValleyIndex) -> Option<u32>,
        time: i64,
    ) -> Result<SnapshotStep, StorageError> {
        if self.own_log.is_none() || !self.directory.can_write_format(LedgerFormat::VERSION_4) {
            return Ok(SnapshotStep::Idle);
        }
        self.save_examined_records()?;
        let round = self.directory.get_roster().compute_round(time);
        if let Some(job) = self.valley_snapshots.job.take() {
            return self.advance_job(job, round);
        }
        // The own valley goes first, because the charger may be unable to sell without it.
        let own_valley = self.own_log.and_then(|log| self.directory.get_valleys().find_valley(log));
        let mut valleys = Vec::from_iter(self.list_catalogs().map(|(valley, _)| valley));
        valleys.sort_by_key(|&valley| Some(valley) != own_valley);
        for valley in valleys {
            let (name, needs_records) =
                (&self.directory.get_valleys().get_valley(valley).name, self.needs_records(valley));
            self.valley_snapshots.catalog.remove_superseded(name, needs_records, &mut *self.archive.disk)?;
            if let Some(step) = self.use_base(valley, round) {
                return Ok(step);
            }
        }
        self.save_valley_snapshots()?;
        let valleys = self.directory.get_valleys().list_valleys().map(|(valley, _)| valley);
        for valley in Vec::from_iter(valleys.filter(|&valley| self.get_valley_state(valley) == ValleyState::Applied)) {
            if let Some(job) = self.find_build(valley, is_validated(self, valley), &find_interval, round) {
                self.valley_snapshots.job = Some(job);
                return Ok(SnapshotStep::Progress);
            }
        }
        Ok(SnapshotStep::Idle)
    }

    /// Takes from the base of `valley` the next thing that the node lacks: first the records, then log by log.
    fn use_base(&mut self, valley: ValleyIndex, round: u32) -> Option<SnapshotStep> {
        let catalog = self.find_catalog(valley).filter(|catalog| catalog.failed_round != Some(round))?;
        let base = self.find_base_snapshot(valley)?;
        if self.needs_records(valley) && catalog.installed_round != Some(base.scope.round) {
            self.valley_snapshots.job = Some(Job::InstallRecords(valley, base.scope.round, 0));
            return Some(SnapshotStep::Progress);
        }
        if catalog.get_newest() == Some(base) && catalog.is_base_missing.take() {
            self.retry_replays(valley);
        }
        let (id, change) = self.find_log_change(self.find_base_snapshot(valley)?, round)?;
        let installation = self.change_log(valley, id, change);
        self.open_catalog(valley).failed_round = installation.is_none().then_some(round);
        installation.map(SnapshotStep::Installed)
    }

    /// Selects what to build: the newest certified snapshot, else a proposed one, else the node's own proposal.
    fn find_build(
        &mut self,
        valley: ValleyIndex,
        is_validated: bool,
        find_interval: impl Fn(&Self, ValleyIndex) -> Option<u32>,
        round: u32,
    ) -> Option<Job> {
        // A signer notes proposals in the catalog.
        if is_validated || self.find_catalog(valley).is_some() {
            let requires_complete = is_validated && self.expects_complete_snapshot(valley, round);
            let catalog = self.open_catalog(valley);
            (catalog.is_validated, catalog.requires_complete) = (is_validated, requires_complete);
        }
        let catalog = self.find_catalog(valley).filter(|catalog| catalog.failed_round != Some(round))?;
        let unbuilt = catalog.get_newest().filter(|&newest| self.find_base_snapshot(valley) != Some(newest));
        let proposed = catalog.proposed.take().filter(|proposed| catalog.find_uncertified() != Some(proposed));
        let expected = unbuilt.cloned().or(proposed);
        // Validators that have never signed it would not sign it later either. Without a proposal, none has been asked.
        let is_outdated = |built: &SnapshotDescriptor| {
            let age_rounds = built.scope.round.abs_diff(round);
            age_rounds > MAX_PROPOSAL_AGE_ROUNDS
                && find_interval(self, valley).is_some_and(|it| age_rounds > it * PROPOSAL_INTERVAL_ROUNDS)
        };
        let scope = match &expected {
            Some(descriptor) => descriptor.scope.clone(),
            None if is_validated && catalog.find_uncertified().is_none_or(is_outdated) => {
                self.draft_snapshot_scope(valley, round)?
            }
            None => return None,
        };
        Some(Job::Build(SnapshotBuilder::new(valley, &scope, self)?.into(), expected))
    }

    fn advance_job(&mut self, job: Job, round: u32) -> Result<SnapshotStep, StorageError> {
        self.valley_snapshots.job = match job {
            Job::Build(builder, expected) => self.advance_build(builder, expected, round),
            Job::Write(valley, descriptor, mut pieces) => {
                for piece in pieces.drain(..pieces.len().min(SLOTS_PER_SYNC as usize)) {
                    self.write_snapshot_piece(valley, &descriptor, &piece)?;
                }
                (!pieces.is_empty()).then_some(Job::Write(valley, descriptor, pieces))
            }
            Job::InstallRecords(valley, base_round, _)
                if self.find_base_snapshot(valley).is_none_or(|base| base.scope.round != base_round) =>
            {
                None
            }
            Job::InstallRecords(valley, base_round, section) => {
                let Some((records, has_more)) = self.install_records(valley, section) else {
                    self.open_catalog(valley).failed_round = Some(round);
                    return Ok(SnapshotStep::Progress);
                };
                self.valley_snapshots.job = has_more.then_some(Job::InstallRecords(valley, base_round, section + 1));
                self.open_catalog(valley).installed_round = (!has_more).then_some(base_round);
                return Ok(SnapshotStep::Installed(Installation::Records(records)));
            }
        };
        Ok(SnapshotStep::Progress)
    }

    fn advance_build(
        &mut self,
        builder: Box<SnapshotBuilder>,
        expected: Option<SnapshotDescriptor>,
        round: u32,
    ) -> Option<Job> {
        let valley = builder.valley;
        match builder.run_step(self) {
            Ok(BuildProgress::Incomplete(builder)) => return Some(Job::Build(builder, expected)),
            Ok(BuildProgress::Complete(descriptor, pieces)) if expected.is_none_or(|it| it == descriptor) => {
                self.open_catalog(valley).failed_round = None;
                return Some(Job::Write(valley, descriptor, pieces.into()));
            }
            Ok(BuildProgress::Complete(..)) => {
                tracing::warn!(
                    valley = self.get_valley_name(valley),
                    "a checkpoint names another snapshot than the ledger gives"
                );
            }
            Err(failure) => {
                tracing::debug!(valley = self.get_valley_name(valley), ?failure, "cannot build the valley's snapshot");
                if let BuildFailure::MissingRecord(number) = failure {
                    self.request_pruned_record(number);
                }
            }
        }
        self.open_catalog(valley).failed_round = Some(round);
        None
    }
}

/// A week, in which three or four validators have proposed it.
const MAX_PROPOSAL_AGE_ROUNDS: u32 = 14;
