//! Finds the reports of a statement that an earlier statement of the same source has, equal in every field.
//!
//! An equal report is either an overlap of two files or a second, equal movement. It is known only if something proves
//! the overlap: the same file, a unique reference, the balances, or the days that the files cover.

use std::collections::{HashMap, HashSet};

use super::identity::{compare_payers, compare_texts, group_reports};
use super::reports::{LIST_SOURCE, Report, ReportKind};

/// Equal if one source says the same twice.
fn get_content(report: &Report) -> (i64, i64, ReportKind, [&str; 9]) {
    let Report {
        source, bank_reference, entry_reference, uetr, end_to_end_id, iban, reference, name, text_digest, ..
    } = report;
    let texts = [source, bank_reference, entry_reference, uetr, end_to_end_id, iban, reference, name, text_digest];
    (report.day, report.amount_minor, report.kind, texts.map(String::as_str))
}

/// Equal for two entries with the same references. A reversal may repeat the reference of its payment.
fn get_reference_key(report: &Report) -> (i64, bool, &str, &str) {
    (report.day, report.amount_minor < 0, &report.bank_reference, &report.entry_reference)
}

pub(super) struct Overlap<'a> {
    reports: &'a [Report],
    /// For each of `reports`, a stored one of equal content. No two have the same transaction.
    matches: Vec<Option<&'a Report>>,
    /// The first and the last day of each statement, by its digest.
    day_ranges: HashMap<&'a str, (i64, i64)>,
    /// The days for which each side has reports that the other lacks.
    diverging_days: HashSet<i64>,
    /// The days on which the source has, or may have, given one reference to different entries.
    ambiguous_days: HashSet<i64>,
}

impl<'a> Overlap<'a> {
    pub fn new(reports: &'a [Report], stored: &'a [Report]) -> Self {
        let (source, digest) = reports.first().map(|first| (&first.source, &first.digest)).unzip();
        let mut stored = Vec::from_iter(stored.iter().rev().filter(|report| Some(&report.source) == source));
        // Reports of the same file are paired first.
        stored.sort_by_key(|report| Some(&report.digest) == digest);
        let (mut by_content, mut claimed_ids) = (group_reports(&stored, get_content), HashSet::new());
        let matches = Vec::from_iter(reports.iter().map(|report| {
            let group = by_content.entry(get_content(report)).or_default();
            std::iter::from_fn(|| group.pop()).find(|stored| claimed_ids.insert(&stored.transaction_id))
        }));
        let mut day_ranges = HashMap::new();
        for report in stored.iter().copied().chain(reports) {
            let range = day_ranges.entry(&*report.digest).or_insert((report.day, report.day));
            *range = (report.day.min(range.0), report.day.max(range.1));
        }
        stored.retain(|report| !claimed_ids.contains(&report.transaction_id));
        let omitted_days: HashSet<_> = stored.iter().map(|report| report.day).collect();
        let new_days =
            reports.iter().zip(&matches).filter(|(_, stored)| stored.is_none()).map(|(report, _)| report.day);
        let diverging_days = new_days.filter(|day| omitted_days.contains(day)).collect();
        stored.retain(|report| report.kind == ReportKind::Entry && report.has_bank_reference());
        let by_reference = group_reports(&stored, get_reference_key);
        let reuses_reference = |new: &&Report| {
            let is_other =
                |old: &&Report| old.amount_minor != new.amount_minor || compare_payers(new, old) == Some(false);
            new.kind == ReportKind::Entry
                && by_reference.get(&get_reference_key(new)).is_some_and(|group| group.iter().any(is_other))
        };
        let ambiguous_days = reports.iter().filter(reuses_reference).map(|report| report.day).collect();
        let mut overlap = Self { reports, matches, day_ranges, diverging_days, ambiguous_days };
        let (is_single_entry, has_shared_days) = (overlap.count_shared_entries() <= 1, overlap.has_shared_days());
        for (new, &equal) in reports.iter().zip(&overlap.matches) {
            let is_weak = |stored: &Report| {
                let is_other_statement = compare_texts(&new.statement_id, &stored.statement_id) == Some(false);
                new.digest != stored.digest
                    && (overlap.is_entry_number(new) || is_other_statement && is_single_entry)
                    && !(has_shared_days || overlap.has_range_evidence(new, stored))
            };
            let similar = by_reference.get(&get_reference_key(new)).filter(|_| equal.is_none());
            if new.has_bank_reference()
                && equal.iter().chain(similar.into_iter().flatten()).any(|stored| is_weak(stored))
            {
                overlap.ambiguous_days.insert(new.day);
            }
        }
        overlap
    }

    fn count_shared_entries(&self) -> usize {
        self.matches.iter().flatten().filter(|stored| stored.kind != ReportKind::Item).count()
    }

    /// Two files that follow each other share at most one day.
    fn has_shared_days(&self) -> bool {
        let mut days = self.matches.iter().flatten().map(|stored| stored.day);
        days.next().is_some_and(|first_day| days.any(|day| day != first_day))
    }

    /// Returns whether one of the two statements has the whole day, or both have balances. If equal movements are merged
    /// although both files have balances, the balances show a difference.
    fn has_range_evidence(&self, new: &Report, stored: &Report) -> bool {
        self.covers_day(new) || self.covers_day(stored) || new.opening_minor.is_some() && stored.opening_minor.is_some()
    }

    /// Returns whether the references of `report` may only count the entries of its file.
    pub fn is_entry_number(&self, report: &Report) -> bool {
        let is_number =
            |text: &str| text.is_empty() || text.parse().is_ok_and(|number: usize| number <= self.reports.len());
        report.source != LIST_SOURCE
            && report.has_bank_reference()
            && is_number(&report.bank_reference)
            && is_number(&report.entry_reference)
    }

    /// Returns whether the bank's references prove nothing about `report`.
    pub fn has_reused_references(&self, report: &Report) -> bool {
        report.uetr.is_empty() && self.ambiguous_days.contains(&report.day)
    }

    /// Returns whether the report's statement has earlier and later days, and so all of the report's day.
    fn covers_day(&self, report: &Report) -> bool {
        let (first_day, last_day) = self.day_ranges[&*report.digest];
        first_day < report.day && report.day < last_day
    }

    /// Returns the transaction of each report that is proven to repeat one.
    pub fn list_known_ids(&self) -> Vec<Option<&'a str>> {
        let has_shared_days = self.has_shared_days();
        let is_proven = |new: &Report, stored: &Report| {
            let has_reference = (new.has_bank_reference() || !new.uetr.is_empty()) && !self.has_reused_references(new);
            let is_covered = has_shared_days || self.has_range_evidence(new, stored);
            new.digest == stored.digest
                || !new.is_consecutive_with(stored)
                    && (has_reference || is_covered && !self.diverging_days.contains(&new.day))
        };
        let pairs = self.reports.iter().zip(&self.matches);
        pairs.map(|(new, stored)| Some(&*stored.filter(|stored| is_proven(new, stored))?.transaction_id)).collect()
    }
}
