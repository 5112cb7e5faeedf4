//! Decides which stored transaction, if any, each report of a statement describes. It performs no I/O.
//!
//! No reference is an identity: each is optional, may repeat, and may differ between formats and files. Two facts always
//! hold: a statement lists no transaction twice, and one source does not change a transaction's date.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use super::overlap::Overlap;
use super::reports::{LIST_SOURCE, Report, ReportKind};
use super::transfers::FILE_ID_PREFIX;

/// How many candidates a clerk is shown. One more is stored if there are further ones.
pub(super) const MAX_CANDIDATE_COUNT: usize = 50;

/// How many digits of a number a spreadsheet keeps.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
const NUMBER_SEPARATORS: [char; 4] = ['.', ',', '\'', '’'];

#[derive(Clone, Debug, Eq, PartialEq)]
pub(super) enum Identity {
    New,
    Known(String),
    /// The candidates, likeliest first.
    Doubtful(Vec<String>),
    /// The same source has reported it with another amount.
    Changed {
        id: String,
        amount_minor: i64,
    },
}

/// What two reports of one amount are to each other, from the strongest evidence that they are one transaction.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Verdict {
    SameTransactionReference,
    /// They agree in the date, and in the entry's reference or the payer's end-to-end ID.
    SameSharedReference,
    Likely,
    /// They agree in the payer, but not in the date.
    Similar,
    Possible,
    Different,
}

/// Returns `None` if either is missing.
pub(super) fn compare_texts(left: &str, right: &str) -> Option<bool> {
    (!left.is_empty() && !right.is_empty()).then(|| left == right)
}

/// Returns whether `text` is `prefix`, or continues it after `separator`.
fn extends_text(text: &str, prefix: &str, separator: char) -> bool {
    text.strip_prefix(prefix).is_some_and(|suffix| suffix.is_empty() || suffix.starts_with(separator))
}

/// Schema version 2 stored only the part of a source before the dot.
fn have_same_source(new: &Report, stored: &Report) -> bool {
    extends_text(&new.source, &stored.source, '.')
}

/// Returns the numbers that `text` may be, with any separators of thousands and a fraction of zeros.
fn list_number_values(text: &str) -> Vec<f64> {
    if text.contains('E') {
        return Vec::from_iter(text.replace(',', ".").parse().ok());
    }
    let integer_part = text.trim_end_matches('0').strip_suffix(['.', ',']);
    [text].into_iter().chain(integer_part).filter_map(|text| text.replace(NUMBER_SEPARATORS, "").parse().ok()).collect()
}

/// Returns whether a spreadsheet may have made `text` of the number `original`, by rounding or by a number format.
fn is_rounded_number(text: &str, original: &str) -> bool {
    let digits = text.replace(NUMBER_SEPARATORS, "");
    let has_separator = digits.len() < text.len();
    let tolerance = if text.contains("E+") || text.contains('E') && has_separator {
        1e-2
    } else if (has_separator || digits.len() > SPREADSHEET_DIGIT_COUNT)
        && digits.trim_end_matches('0').len() <= SPREADSHEET_DIGIT_COUNT
    {
        1e-13
    } else {
        return false;
    };
    let is_near =
        |left: f64| list_number_values(original).into_iter().any(|right| (left - right).abs() <= tolerance * right);
    list_number_values(text).into_iter().any(is_near)
}

/// Compares what the payer has supplied. Returns `None` if no field is in both.
pub(super) fn compare_payers(new: &Report, stored: &Report) -> Option<bool> {
    let shares_member = || new.members.lines().any(|member| stored.members.lines().any(|other| other == member));
    let members = compare_texts(&new.members, &stored.members).filter(|&is_equal| is_equal || !shares_member());
    // An export's reference column may hold anything, so only equality counts across sources.
    let is_rounded =
        || is_rounded_number(&new.reference, &stored.reference) || is_rounded_number(&stored.reference, &new.reference);
    let reference = compare_texts(&new.reference, &stored.reference)
        .filter(|&is_equal| is_equal || have_same_source(new, stored) && !is_rounded());
    [members.or(reference), compare_texts(&new.iban, &stored.iban)].into_iter().flatten().min()
}

/// Returns whether it is about one of the cooperative's own transfers.
fn quotes_order(report: &Report) -> bool {
    report.end_to_end_id.starts_with(FILE_ID_PREFIX)
}

fn compare_end_to_end_ids(new: &Report, stored: &Report) -> Option<bool> {
    let (left, right) = (&new.end_to_end_id, &stored.end_to_end_id);
    // One report of an outgoing transfer may quote only its file.
    let is_same_order = || quotes_order(new) && (extends_text(left, right, '-') || extends_text(right, left, '-'));
    compare_texts(left, right).map(|is_equal| is_equal || is_same_order())
}

/// Formats abbreviate and reorder names, so one common word counts as agreement.
fn compare_names(left: &str, right: &str) -> Option<bool> {
    compare_texts(left, right)
        .map(|is_equal| is_equal || left.split(' ').any(|word| word.len() > 2 && right.contains(word)))
}

/// Compares the most reliable detail that both have. Formats word their texts differently, so only equal ones count.
fn compare_details(new: &Report, stored: &Report) -> Option<bool> {
    let text = compare_texts(&new.text_digest, &stored.text_digest).filter(|&is_equal| is_equal);
    let names = || compare_names(&new.name, &stored.name);
    compare_payers(new, stored).or(compare_end_to_end_ids(new, stored)).or(text).or_else(names)
}

/// Returns `None` if the bank's references decide nothing.
fn compare_bank_references(new: &Report, stored: &Report, has_conflict: bool, is_same_day: bool) -> Option<Verdict> {
    let transaction = compare_texts(&new.bank_reference, &stored.bank_reference);
    let entry = compare_texts(&new.entry_reference, &stored.entry_reference);
    // A file with one reference does not say which of the two it is.
    let crossed = compare_texts(&new.bank_reference, &stored.entry_reference)
        .max(compare_texts(&new.entry_reference, &stored.bank_reference));
    let is_same_source = have_same_source(new, stored);
    if transaction.max(entry).max(crossed) != Some(true) {
        // A bank may number the entries of each file anew, so other references alone prove nothing. A list has
        // the treasurer's own references, unless a dated row repeats the payer's.
        let is_distinct = match &*new.source {
            LIST_SOURCE => !(new.is_dated && stored.is_dated && new.text_digest == stored.text_digest),
            _ => new.is_consecutive_with(stored) || quotes_order(new) != quotes_order(stored),
        };
        return (is_same_source && transaction.or(entry).is_some() && is_distinct).then_some(Verdict::Different);
    }
    let is_batch_reference = transaction != Some(true) && [new.kind, stored.kind].contains(&ReportKind::Item);
    Some(match (transaction, entry) {
        _ if has_conflict && (is_same_source || is_batch_reference || !is_same_day) => Verdict::Different,
        _ if has_conflict || !is_same_day || new.is_consecutive_with(stored) => Verdict::Likely,
        (Some(false), Some(_)) => Verdict::Likely,
        (Some(true), Some(false)) if is_same_source => Verdict::Likely,
        (Some(true), _) => Verdict::SameTransactionReference,
        // All items of a batch share its reference.
        _ if is_batch_reference && compare_details(new, stored) != Some(true) => Verdict::Likely,
        _ => Verdict::SameSharedReference,
    })
}

fn compare_reports(new: &Report, stored: &Report) -> Verdict {
    let is_booked_to_member =
        stored.booked_member.as_ref().is_some_and(|member| ["", &new.members].contains(&&**member));
    if stored.is_reassigned() && is_booked_to_member && new.members != stored.members && !have_same_source(new, stored)
    {
        // A clerk has overruled the payer's reference, so it is no evidence either way.
        return compare_reports(new, &Report { members: String::new(), ..stored.clone() }).max(Verdict::Likely);
    }
    let are_dated = new.is_dated && stored.is_dated;
    let is_same_day = new.day == stored.day || stored.has_utc_date && new.utc_day == Some(stored.day);
    if stored.is_remainder && new.kind != ReportKind::Entry
        || new.day < stored.get_earliest_day()
        || stored.day < new.get_earliest_day()
        || are_dated && !is_same_day && have_same_source(new, stored)
    {
        return Verdict::Different;
    }
    if let Some(is_equal) = compare_texts(&new.uetr, &stored.uetr) {
        return if is_equal { Verdict::SameTransactionReference } else { Verdict::Different };
    }
    let (payer, end_to_end) = (compare_payers(new, stored), compare_end_to_end_ids(new, stored));
    let is_batch_and_payment = [(new, stored), (stored, new)].iter().any(|(batch, other)| {
        let has_payer = !other.members.is_empty() || !other.iban.is_empty();
        batch.kind == ReportKind::Batch
            && (other.kind == ReportKind::Item || other.kind == ReportKind::Entry && has_payer)
    });
    let has_conflict = payer == Some(false) || end_to_end == Some(false) || is_batch_and_payment;
    if stored.digest.is_empty() && stored.origin_id == new.origin_id && !has_conflict {
        return Verdict::SameTransactionReference;
    }
    if let Some(verdict) = compare_bank_references(
        new,
        stored,
        has_conflict,
        is_same_day || !are_dated && stored.day.abs_diff(new.day) <= 1,
    ) {
        return verdict;
    }
    if has_conflict {
        return Verdict::Different;
    }
    // A payer may repeat an end-to-end ID, so two files of one source prove nothing by it.
    if is_same_day
        && end_to_end == Some(true)
        && !(new.has_bank_reference() && stored.has_bank_reference())
        && !have_same_source(new, stored)
    {
        return Verdict::SameSharedReference;
    }
    match compare_details(new, stored) {
        Some(true) if is_same_day => Verdict::Likely,
        Some(true) => Verdict::Similar,
        Some(false) => Verdict::Different,
        _ => Verdict::Possible,
    }
}

pub(super) fn group_reports<'a, K: Eq + std::hash::Hash>(
    reports: &[&'a Report],
    get_key: impl Fn(&'a Report) -> K,
) -> HashMap<K, Vec<&'a Report>> {
    let mut groups: HashMap<K, Vec<_>> = HashMap::new();
    reports.iter().for_each(|&report| groups.entry(get_key(report)).or_default().push(report));
    groups
}

/// Two reports can be known as one transaction only if they share one of these.
fn list_references(report: &Report) -> impl Iterator<Item = &str> {
    let end_to_end_id = match report.end_to_end_id.split_once('-') {
        Some((file_number, _)) if file_number.starts_with(FILE_ID_PREFIX) => file_number,
        _ => &report.end_to_end_id,
    };
    [&*report.bank_reference, &report.entry_reference, &report.uetr, &report.origin_id, end_to_end_id]
        .into_iter()
        .filter(|text| !text.is_empty())
}

/// Returns the one member whom another report of the transaction can name, or an empty text if it can name others.
fn get_certain_member(report: &Report) -> &str {
    if report.is_reassigned() || report.members.contains('\n') { "" } else { &report.members }
}

/// Counts the words of each payer's name that are in the other report's message.
fn count_quoted_names(new: &Report, stored: &Report) -> usize {
    let count_words = |name: &str, text: &str| {
        name.split(' ').filter(|&word| word.len() > 2 && text.split(' ').any(|other| other == word)).count()
    };
    count_words(&stored.name, &new.text) + count_words(&new.name, &stored.text)
}

/// The reports of the unclaimed transactions. Each group is sorted by day.
struct Candidates<'a> {
    by_amount: HashMap<i64, Vec<&'a Report>>,
    by_member: HashMap<(i64, &'a str), Vec<&'a Report>>,
    by_iban: HashMap<(i64, &'a str), Vec<&'a Report>>,
    by_reference: HashMap<(i64, &'a str), Vec<&'a Report>>,
    by_transaction: HashMap<&'a str, Vec<&'a Report>>,
    /// How many days after a report its candidates can be dated.
    max_delay_days: i64,
    /// Transactions that the statement is known to list already.
    claimed_ids: HashSet<&'a str>,
}

impl<'a> Candidates<'a> {
    fn new(stored: &'a [Report], claimed_ids: HashSet<&'a str>) -> Self {
        let mut reports = Vec::from_iter(stored.iter().filter(|report| !claimed_ids.contains(&*report.transaction_id)));
        reports.sort_by_key(|report| report.day);
        let mut by_reference: HashMap<_, Vec<_>> = HashMap::new();
        for &report in &reports {
            list_references(report)
                .for_each(|text| by_reference.entry((report.amount_minor, text)).or_default().push(report));
        }
        Self {
            by_amount: group_reports(&reports, |report| report.amount_minor),
            by_member: group_reports(&reports, |report| (report.amount_minor, get_certain_member(report))),
            by_iban: group_reports(&reports, |report| (report.amount_minor, &*report.iban)),
            by_reference,
            by_transaction: group_reports(&reports, |report| &*report.transaction_id),
            max_delay_days: reports.iter().map(|report| report.day - report.get_earliest_day()).max().unwrap_or(0),
            claimed_ids,
        }
    }

    /// Returns the best `count` unclaimed transactions with a verdict of `weakest` or stronger. One report that differs
    /// excludes its transaction.
    fn list_matches(&self, new: &'a Report, weakest: Verdict, count: usize) -> Vec<&'a str> {
        // Each selection contains every match without an equal reference, so the smallest suffices.
        let mut selections = vec![Vec::from_iter(self.by_amount.get(&new.amount_minor))];
        for (index, text) in [(&self.by_member, get_certain_member(new)), (&self.by_iban, &*new.iban)] {
            if !text.is_empty() {
                selections
                    .push([text, ""].into_iter().filter_map(|text| index.get(&(new.amount_minor, text))).collect());
            }
        }
        if weakest < Verdict::Likely {
            selections.push(
                list_references(new).filter_map(|text| self.by_reference.get(&(new.amount_minor, text))).collect(),
            );
        }
        let count_reports = |groups: &Vec<&Vec<_>>| groups.iter().map(|group| group.len()).sum::<usize>();
        let mut groups = selections.into_iter().min_by_key(count_reports).unwrap_or_default();
        // An equal reference raises doubt even if the payers differ, unless a whole batch shares it.
        let entry_reference = if new.kind == ReportKind::Item { "" } else { &new.entry_reference };
        let references = [&*new.bank_reference, entry_reference, &new.uetr];
        let sharing_groups = references.into_iter().filter_map(|text| self.by_reference.get(&(new.amount_minor, text)));
        groups.extend(sharing_groups.filter(|group| group.len() <= MAX_CANDIDATE_COUNT));
        let select_days = |group: &'_ Vec<&'a Report>| {
            let find_index = |day| group.partition_point(|report| report.day < day);
            find_index(new.get_earliest_day())..find_index(new.day + self.max_delay_days + 1)
        };
        let mut matches = Vec::from_iter(
            (groups.into_iter().flat_map(|group| &group[select_days(group)]))
                .map(|&stored| (compare_reports(new, stored), stored))
                .filter(|(verdict, _)| *verdict <= weakest)
                .map(|(verdict, stored)| {
                    let rank = (verdict, Reverse(count_quoted_names(new, stored)), stored.day.abs_diff(new.day));
                    (rank, &*stored.transaction_id)
                }),
        );
        matches.sort_by_key(|&(rank, _)| rank);
        let is_compatible = |id| {
            let mut reports = self.by_transaction[id].iter().filter(|stored| stored.amount_minor == new.amount_minor);
            reports.all(|stored| compare_reports(new, stored) != Verdict::Different)
        };
        let mut seen_ids = HashSet::new();
        (matches.into_iter().map(|(.., id)| id))
            .filter(|&id| !self.claimed_ids.contains(id) && seen_ids.insert(id) && is_compatible(id))
            .take(count)
            .collect()
    }

    fn find_changed_report(&self, new: &Report) -> Option<&'a Report> {
        let is_changed = |stored: &&Report| {
            stored.amount_minor != new.amount_minor
                && have_same_source(new, stored)
                && [new.kind, stored.kind] == [ReportKind::Entry; 2]
                && compare_payers(new, stored) == Some(true)
                && compare_end_to_end_ids(new, stored) != Some(false)
                && new.text_digest == stored.text_digest
        };
        let reports =
            self.by_transaction.get(&*new.origin_id).filter(|_| !self.claimed_ids.contains(&*new.origin_id))?;
        reports.iter().copied().find(is_changed)
    }
}

/// Returns the identity of each report of one statement. No two are known as the same transaction.
pub(super) fn identify_reports(reports: &[Report], stored: &[Report]) -> Vec<Identity> {
    let overlap = Overlap::new(reports, stored);
    let mut known_ids = overlap.list_known_ids();
    let mut candidates = Candidates::new(stored, known_ids.iter().flatten().copied().collect());
    for weakest in [Verdict::SameTransactionReference, Verdict::SameSharedReference] {
        for (report, known_id) in reports
            .iter()
            .zip(&mut known_ids)
            .filter(|(report, id)| id.is_none() && !overlap.has_reused_references(report))
        {
            *known_id = candidates.list_matches(report, weakest, 1).pop();
            candidates.claimed_ids.extend(*known_id);
        }
        candidates = Candidates::new(stored, candidates.claimed_ids);
    }
    let identify_report = |(report, known_id): (_, Option<&str>)| {
        if let Some(id) = known_id {
            return Identity::Known(id.into());
        }
        let mut changed_id = None;
        if let Some(stored) = candidates.find_changed_report(report) {
            // The reference may be a number within its file, and a transaction that no member has can yet be corrected.
            let is_booked = stored.booked_member.as_ref().is_some_and(|id| !id.is_empty());
            if report.source == LIST_SOURCE || is_booked && !overlap.is_entry_number(report) {
                return Identity::Changed { id: stored.transaction_id.clone(), amount_minor: stored.amount_minor };
            }
            changed_id = Some(&*stored.transaction_id);
        }
        let ids = candidates.list_matches(report, Verdict::Possible, MAX_CANDIDATE_COUNT + 1);
        match Vec::from_iter(ids.into_iter().chain(changed_id).map(str::to_owned)) {
            ids if ids.is_empty() => Identity::New,
            ids => Identity::Doubtful(ids),
        }
    };
    reports.iter().zip(known_ids).map(identify_report).collect()
}
