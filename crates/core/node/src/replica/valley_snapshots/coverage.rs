//! Which office records a valley's snapshot accounts for. Only those may be missing where the valley is applied.
//!
//! A snapshot is *complete* if it covers the activation of ledger format 5. Release 0.5.0 may have built any other one, or
//! its predecessor, from pruned records, and so may have omitted live ones. The first complete snapshot selects them anew.

use std::ops::Range;

use cowbridge_protocol::{ChargerId, FOUNDING_NUMBERS, LedgerFormat, ROUND_MINUTES, RecordNumber, ValleyIndex};
use cowbridge_sync::RecordSet;

use super::SNAPSHOT_INTERVAL_ROUNDS;
use crate::Replica;
use crate::store::Convictions;

const COMPLETE_FORMAT: LedgerFormat = LedgerFormat::VERSION_5;

pub(in crate::replica) fn collect_runs(runs: impl IntoIterator<Item = Range<RecordNumber>>) -> RecordSet {
    runs.into_iter().filter(|run| !run.is_empty()).collect()
}

pub(in crate::replica) fn subtract_records(numbers: &RecordSet, excluded: &RecordSet) -> RecordSet {
    numbers.iter().flat_map(|run| excluded.gaps(run)).collect()
}

impl Replica {
    /// Returns whether a snapshot that covers the records `covered` is complete.
    pub(super) fn is_complete_coverage(&self, covered: &RecordSet) -> bool {
        let is_covered = |number| FOUNDING_NUMBERS.contains(&number) || covered.contains(&number);
        self.directory.list_activations(COMPLETE_FORMAT).any(is_covered)
    }

    /// Returns a number below which no record names `log`.
    pub(in crate::replica) fn find_enrollment_number(&self, log: ChargerId) -> RecordNumber {
        self.directory.get_enrollment(log).map_or(0, |record| record.value.number)
    }

    /// Returns a number below which no record names a log of `valley`.
    pub(super) fn find_first_valley_record(&self, valley: ValleyIndex) -> RecordNumber {
        let logs = self.directory.get_valleys().get_valley(valley).logs.iter();
        logs.map(|&log| self.find_enrollment_number(log)).min().unwrap_or(RecordNumber::MAX)
    }

    /// Returns the records that the base of `valley` covers, or else its newest snapshot.
    fn find_covered_records(&self, valley: ValleyIndex) -> Option<RecordSet> {
        let catalog = self.find_catalog(valley)?;
        let descriptor = catalog.find_base(true).map(|(base, _)| base).or(catalog.get_newest())?;
        let covered = collect_runs(std::iter::once(0..descriptor.scope.record_end));
        Some(subtract_records(&covered, &catalog.uncovered_records))
    }

    pub(super) fn has_complete_snapshot(&self, valley: ValleyIndex) -> bool {
        self.find_covered_records(valley).is_some_and(|covered| self.is_complete_coverage(&covered))
    }

    /// Returns the records that are dead in `valley` unless a snapshot lists them. With `requires_complete`, only a complete
    /// snapshot counts.
    pub(in crate::replica) fn collect_accounted_records(
        &self,
        valley: ValleyIndex,
        requires_complete: bool,
    ) -> RecordSet {
        let covered = self.find_covered_records(valley);
        covered
            .filter(|covered| !requires_complete || self.is_complete_coverage(covered))
            .unwrap_or_else(|| collect_runs(std::iter::once(0..self.find_first_valley_record(valley))))
    }

    /// Returns whether the node has installed the records of the base of `valley` since its start and its last pruning.
    pub(in crate::replica) fn has_installed_records(&self, valley: ValleyIndex) -> bool {
        self.find_catalog(valley).is_some_and(|catalog| catalog.installed_round.is_some())
    }

    /// Returns whether the node applies `valley`, and that has entries and can get more. Any other valley limits no pruning:
    /// the node fetches its records again once it does.
    fn is_active_valley(&self, valley: ValleyIndex, convictions: &Convictions) -> bool {
        let logs = &self.directory.get_valleys().get_valley(valley).logs;
        self.needs_records(valley)
            && logs.iter().any(|&log| !self.directory.is_retired(log) && !convictions.contains_key(&log))
            && (self.find_certified_snapshot(valley).is_some() || logs.iter().any(|&log| self.get_held_length(log) > 0))
    }

    /// Returns whether the next snapshot of `valley` is complete, and can be certified. Only a checkpoint with new entries
    /// names a new snapshot, so a valley without an entry within an interval of `round` keeps the one that it has.
    pub(crate) fn expects_complete_snapshot(&self, valley: ValleyIndex, round: u32) -> bool {
        let logs = self.directory.get_valleys().get_valley(valley).logs.iter();
        let mut entry_rounds = logs.filter_map(|&log| Some(self.get_checked_state(log)?.get_minute() / ROUND_MINUTES));
        self.directory.list_activations(COMPLETE_FORMAT).next().is_some()
            && entry_rounds.any(|entry_round| round.abs_diff(entry_round) < SNAPSHOT_INTERVAL_ROUNDS)
    }

    /// Returns the sparse records that every active valley accounts for. Only its validators need the records for a valley's
    /// first snapshot, or for its first complete one.
    pub(in crate::replica) fn collect_waived_records(&self, convictions: &Convictions) -> RecordSet {
        let mut waived = self.records.sparse.clone();
        for (valley, catalog) in self.list_catalogs().filter(|&(valley, _)| self.is_active_valley(valley, convictions))
        {
            if catalog.is_validated || catalog.get_newest().is_some() {
                waived = &waived & &self.collect_accounted_records(valley, catalog.requires_complete);
            }
        }
        waived
    }

    /// Returns the records below `end` from which the node can build a snapshot of `valley`.
    pub(super) fn collect_buildable_records(&self, valley: ValleyIndex, end: RecordNumber) -> RecordSet {
        let indexed = &self.records.collect_indexed_numbers() & &collect_runs(std::iter::once(0..end));
        let accounted = self.collect_accounted_records(valley, self.is_complete_coverage(&indexed));
        &indexed & &(&self.records.held | &accounted)
    }

    /// Returns the number from which `valley` may need any record that the node has, or `None` if it is not active. A record
    /// that has arrived in a gap of its base is not among the live ones of that, and may still be live.
    pub(crate) fn find_prunable_record_end(
        &self,
        valley: ValleyIndex,
        requires_complete: bool,
        convictions: &Convictions,
    ) -> Option<RecordNumber> {
        self.is_active_valley(valley, convictions).then_some(())?;
        let find_end = || {
            let base = self.open_base(valley)?;
            let covered = collect_runs(base.header.covered_records);
            (!requires_complete || self.is_complete_coverage(&covered)).then_some(())?;
            let uncovered = subtract_records(&self.records.collect_indexed_numbers(), &covered);
            Some(uncovered.first().map_or(RecordNumber::MAX, |run| run.start).min(base.descriptor.scope.record_end))
        };
        let first_record = || self.find_first_valley_record(valley);
        Some(find_end().unwrap_or_else(first_record))
    }
}
