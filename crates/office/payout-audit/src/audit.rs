//! Checks the chain of closes, and collects the results of the logs.

use std::collections::{BTreeMap, HashSet};

use cowbridge_protocol::{Directory, Hash, Signable};

use crate::log_check::LogCheck;
use crate::{
    AuditReport, BaseRate, Books, ClosedPeriod, Item, ItemKind, LogBooks, LogScan, PeriodClose, PeriodSummary,
};

pub struct Audit<'a> {
    pub(crate) directory: &'a Directory,
    pub(crate) books: &'a Books,
    /// Those with a valid signature, by period.
    pub(crate) closes: BTreeMap<u32, &'a PeriodClose>,
    /// The hashes of the shares whose Merkle path is valid, by period.
    pub(crate) share_hashes: BTreeMap<u32, HashSet<Hash>>,
    pub(crate) report: AuditReport,
}

fn verify_close<'a>(directory: &Directory, period: &'a ClosedPeriod) -> Option<&'a PeriodClose> {
    let close = period.close.as_ref().filter(|close| close.value.period == period.period)?;
    let is_valid = directory.get_roster().office_key.verify(directory.get_network(), &close.value, &close.signature);
    is_valid.then_some(&close.value)
}

/// Returns a rate of `earlier` that `later` lacks, or has with another amount or date. Rates can only be added or cancelled.
fn find_changed_rate(earlier: &[BaseRate], later: &[BaseRate]) -> Option<u32> {
    let get_terms = |rate: &BaseRate| (rate.id, rate.payout_minor_per_kwh, rate.effective_time);
    let mut later = later.iter().map(get_terms);
    earlier.iter().find(|rate| later.next() != Some(get_terms(rate))).map(|rate| rate.id)
}

impl<'a> Audit<'a> {
    /// `directory` supplies the office's key, so it must not come from the same source as `books`.
    pub fn new(directory: &'a Directory, books: &'a Books) -> Self {
        let (closes, share_hashes, report) = Default::default();
        let mut audit = Self { directory, books, closes, share_hashes, report };
        (audit.report.currency_code, audit.report.decimal_places) = (books.currency_code.clone(), books.decimal_places);
        audit.report.base_rates = books.base_rates.clone();
        let mut previous_digest = None;
        for (expected_period, period) in (1..).zip(&books.periods) {
            previous_digest = audit.check_period(period, expected_period, previous_digest);
        }
        audit.check_base_rates(&books.base_rates);
        audit
    }

    /// Compares `later_rates` with those of the last close so far.
    fn check_base_rates(&mut self, later_rates: &[BaseRate]) {
        if let Some((&period, close)) = self.closes.last_key_value()
            && let Some(id) = find_changed_rate(&close.base_rates, later_rates)
        {
            self.add_item(ItemKind::WrongRate, period, &format!("base price {id} was changed after this close"));
        }
    }

    fn add_item(&mut self, kind: ItemKind, period: u32, detail: &str) {
        self.report.push_item(Item::new(kind, Some(period), detail.into()));
    }

    /// Returns the digest of the period's close.
    fn check_period(
        &mut self,
        closed: &'a ClosedPeriod,
        expected_period: u32,
        previous_digest: Option<Hash>,
    ) -> Option<Hash> {
        let (period, close) = (closed.period, verify_close(self.directory, closed));
        let currency = (&self.books.currency_code, self.books.decimal_places);
        let problem = match close {
            _ if period != expected_period => Some("the period before it is missing"),
            None if closed.close.is_some() => Some("the office's signature of the close is invalid"),
            None if !self.closes.is_empty() => Some("it has no signed close, but an earlier period has one"),
            Some(close) if close.previous_digest != previous_digest => Some("it cites another previous close"),
            Some(close) if (&close.currency_code, close.decimal_places) != currency => {
                Some("the treasury's currency is not the signed one")
            }
            _ => None,
        };
        if let Some(problem) = problem {
            self.add_item(ItemKind::InvalidClose, period, problem);
        } else if close.is_none() {
            let detail = "an earlier release has closed it, so its base rates and its end in each log are not signed";
            self.add_item(ItemKind::UnsignedPeriod, period, detail);
        }
        let digest = close.map(|close| close.compute_digest(self.directory.get_network()));
        let close_time = close.map_or(closed.close_time, |close| close.close_time);
        self.report.periods.push(PeriodSummary { period, close_time, fingerprint: digest.map(hex::encode) });
        if let Some(close) = close {
            self.check_base_rates(&close.base_rates);
            self.report.base_rates = close.base_rates.clone();
            self.closes.insert(period, close);
        }
        digest
    }

    /// Compares the closes with those that the office has given to another party, or at another time.
    pub fn compare_closes(&mut self, other_books: &Books) {
        let network = self.directory.get_network();
        for period in &other_books.periods {
            let Some(other) = verify_close(self.directory, period) else {
                if period.close.is_some() {
                    self.add_item(ItemKind::InvalidClose, period.period, "the compared file has an invalid signature");
                }
                continue;
            };
            let digest = other.compute_digest(network);
            let is_conflict = match self.closes.get(&other.period) {
                Some(close) => close.compute_digest(network) != digest,
                None => self.books.periods.iter().any(|own| own.period == other.period),
            };
            if is_conflict {
                let detail = format!("the office has signed another close, with fingerprint={}", hex::encode(digest));
                self.add_item(ItemKind::ConflictingClose, other.period, &detail);
            }
        }
    }

    /// Without a `scan`, it computes the totals from the treasury's sessions, and reports those as unverified.
    pub fn check_log(&mut self, log: &LogBooks, scan: Option<&LogScan>) {
        LogCheck::new(self, log, scan).run_checks();
    }

    pub fn finish_report(mut self) -> AuditReport {
        for (&period, close) in self.closes.iter().filter(|_| self.books.payee.is_none()) {
            let (share_count, signed_count) =
                (self.share_hashes.get(&period).map_or(0, HashSet::len), close.share_count);
            if share_count != signed_count as usize {
                let detail = format!("the treasury has {share_count} of the {signed_count} signed shares");
                self.report.push_item(Item::new(ItemKind::InvalidClose, Some(period), detail));
            }
        }
        self.report.payouts.sort_by_key(|payout| payout.period);
        for items in [&mut self.report.discrepancies, &mut self.report.assertions] {
            items.sort_by_key(|item| (item.kind, item.period));
        }
        self.report
    }
}
