//! Compares the books of one log with its signed shares and its signed entries.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{RateId, SaleTerms, compute_host_earnings};

use crate::scanner::Sale;
use crate::{Audit, BaseRate, BookedSession, Figures, Item, ItemKind, LogBooks, LogScan, Share, VerifiedPayout};

const UNVERIFIED_DETAIL: &str = "the audit was not given these entries of the log";

#[derive(Clone, Copy, Default)]
struct Total {
    session_count: i64,
    sold_wh: i128,
    thousandths: i128,
}

/// Rounds half away from zero.
fn round_to_minor(thousandths: i128) -> i128 {
    (thousandths + 500 * thousandths.signum()) / 1_000
}

fn find_payout_rate(rates: &[BaseRate], id: u32) -> Option<u32> {
    rates.iter().find(|rate| rate.id == id).map(|rate| rate.payout_minor_per_kwh)
}

/// The earliest rate also applies to the times before it.
fn find_scheduled_rate(rates: &[BaseRate], time: i64) -> u32 {
    let (schedule, get_key) = (rates.iter().filter(|it| !it.is_cancelled), |it: &&BaseRate| (it.effective_time, it.id));
    let started = schedule.clone().filter(|rate| rate.effective_time <= time).max_by_key(get_key);
    started.or_else(|| schedule.min_by_key(get_key)).map_or(0, |rate| rate.payout_minor_per_kwh)
}

/// Returns the fields in which `booked` differs from `expected`, or `None` if there are none.
fn describe_difference(source: &str, booked: &Figures, expected: &Figures) -> Option<String> {
    let fields = booked.list_fields().into_iter().zip(expected.list_fields()).filter(|(left, right)| left != right);
    let texts = Vec::from_iter(fields.map(|((name, value), (_, expected))| format!("{name}={value} for {expected}")));
    (!texts.is_empty()).then(|| format!("{source} has {}", texts.join(", ")))
}

fn describe_terms(terms: &SaleTerms) -> String {
    let format_rate = |rate: Option<u32>| rate.map_or("none".into(), |rate| rate.to_string());
    let price = terms.rate.map_or("base".into(), |it| format!("{}/{}", it.price_minor_per_kwh, it.base_minor_per_kwh));
    let [tariff, host] = [terms.tariff_payout_minor_per_kwh, terms.host_payout_minor_per_kwh].map(format_rate);
    format!("price={price}, tariff_payout={tariff}, host_payout={host}")
}

/// Share indexes refer to `log.shares`.
pub(crate) struct LogCheck<'c, 'a> {
    audit: &'c mut Audit<'a>,
    log: &'c LogBooks,
    scan: Option<&'c LogScan<'c>>,
    name: String,
    /// By share index. `None` unless a valid close covers the share.
    signed_shares: Vec<Option<&'c Share>>,
    totals: Vec<Total>,
    /// By kind and share index, each with its amount in thousandths.
    items: BTreeMap<(ItemKind, Option<usize>), (Item, Option<i128>)>,
}

impl<'c, 'a> LogCheck<'c, 'a> {
    pub fn new(audit: &'c mut Audit<'a>, log: &'c LogBooks, scan: Option<&'c LogScan<'c>>) -> Self {
        let name = scan.map_or(audit.directory, |scan| scan.directory).format_charger(log.charger);
        let totals = vec![Total::default(); log.shares.len()];
        Self { audit, log, scan, name, signed_shares: Vec::new(), totals, items: BTreeMap::new() }
    }

    pub fn run_checks(mut self) {
        let (log, scan) = (self.log, self.scan);
        (0..log.shares.len()).for_each(|index| self.verify_share(index));
        let resolve_terms = scan.map(|scan| scan.directory.get_charger_tariffs(log.charger).resolve_terms());
        let resolve_terms = |id, time| resolve_terms.as_ref().map(|resolve| resolve(id, time)).unwrap_or_default();
        let mut booked_sequences = BTreeSet::new();
        for session in &log.sessions {
            if booked_sequences.insert(session.sequence) {
                self.check_session(session, &resolve_terms);
            } else {
                self.add_entry(ItemKind::WrongSession, session.share_index, session.sequence, || {
                    "it is booked twice".into()
                });
            }
        }
        for (&sequence, sale) in scan.iter().flat_map(|scan| &scan.sales) {
            if !booked_sequences.contains(&sequence) {
                self.report_unbooked_sale(sequence, sale, &resolve_terms(sale.rate_id, sale.start_time));
            }
        }
        (0..log.shares.len()).for_each(|index| self.check_totals(index));
        self.check_rounding();
        for ((kind, index), (mut item, thousandths)) in std::mem::take(&mut self.items) {
            item.amount_minor = thousandths.map(round_to_minor);
            // The close has signed a total that these sessions' rates do not give.
            if matches!(kind, ItemKind::UnscheduledRate | ItemKind::HostRate | ItemKind::CorrectedRate)
                && index.is_some_and(|index| !self.has_expected_total(index))
            {
                item.kind = ItemKind::WrongRate;
            }
            self.audit.report.push_item(item);
        }
    }

    fn is_host_audit(&self) -> bool {
        self.audit.books.payee.is_some()
    }

    fn add_item(
        &mut self,
        kind: ItemKind,
        index: Option<usize>,
        describe: impl FnOnce() -> String,
    ) -> &mut (Item, Option<i128>) {
        // A session of a damaged or forged file can name any index.
        let index = index.filter(|&index| index < self.log.shares.len());
        self.items.entry((kind, index)).or_insert_with(|| {
            let share = index.map(|index| &self.log.shares[index]);
            let host = share.or(self.log.shares.last()).and_then(|share| share.recipient.clone());
            let item = Item::new(kind, share.map(|share| share.period), describe());
            (Item { host, charger: Some(self.name.clone()), ..item }, None)
        })
    }

    /// Returns the item's amount.
    fn add_entry(
        &mut self,
        kind: ItemKind,
        index: Option<usize>,
        sequence: u32,
        describe: impl FnOnce() -> String,
    ) -> &mut Option<i128> {
        let (item, thousandths) = self.add_item(kind, index, describe);
        item.add_entry(sequence);
        thousandths
    }

    /// Appends the share to `signed_shares`.
    fn verify_share(&mut self, index: usize) {
        let (log, booked) = (self.log, &self.log.shares[index]);
        let close = self.audit.closes.get(&booked.period).copied();
        let signed = booked.signed.as_ref().zip(close).and_then(|((share, path), close)| {
            let is_valid = share.charger == log.charger
                && (share.payee.is_none() || share.payee == booked.recipient)
                && path.compute_root(share.compute_hash()) == close.share_root
                && self.audit.share_hashes.entry(booked.period).or_default().insert(share.compute_hash());
            is_valid.then_some(share)
        });
        let previous = log.shares.iter().zip(&self.signed_shares).rfind(|(other, _)| other.period < booked.period);
        let previous_length = previous.filter(|(it, _)| it.period + 1 == booked.period).and_then(|(_, it)| *it);
        let previous_length = previous_length.map(|share| share.length);
        self.signed_shares.push(signed);
        let Some(&Share { start_length, length, hash, .. }) = signed else {
            if close.is_some() || self.audit.books.periods.iter().all(|closed| closed.period != booked.period) {
                self.add_item(ItemKind::InvalidClose, Some(index), || "no signed close contains this payout".into());
            }
            return;
        };
        let scanned_hash = self.scan.and_then(|scan| scan.hashes.get(&length));
        let problem = if let Some(previous_length) = previous_length.filter(|&previous| previous != start_length) {
            format!("the period starts at entry {start_length}, but the previous one has length={previous_length}")
        } else if scanned_hash.is_some_and(|scanned| *scanned != hash) {
            format!("the log's hash at length={length} is not the signed one")
        } else if scanned_hash.is_none() && !self.is_host_audit() {
            let end = self.scan.map_or(0, |scan| scan.end);
            format!("the close signs length={length}, but the ledger file has only {end} valid entries")
        } else {
            if start_length < length && self.scan.is_none_or(|scan| scan.start > start_length || scan.end < length) {
                self.add_item(ItemKind::UnverifiedSessions, Some(index), || UNVERIFIED_DETAIL.into());
            }
            return;
        };
        self.add_item(ItemKind::WrongLog, Some(index), || problem);
    }

    fn get_signed_share(&self, index: Option<usize>) -> Option<&'c Share> {
        *self.signed_shares.get(index?)?
    }

    /// Returns the index of a signed share whose range has the entry.
    fn find_covering_share(&self, sequence: u32) -> Option<usize> {
        let is_covering = |share: &Share| (share.start_length..share.length).contains(&sequence);
        self.signed_shares.iter().position(|share| share.is_some_and(is_covering))
    }

    /// Returns whether the scan has every later entry that the share can have booked. The office may have lost the late
    /// entries of a retired log, and another charger may never have had them.
    fn is_scan_complete(&self, index: Option<usize>) -> bool {
        self.scan.is_some_and(|scan| {
            let has_all_entries =
                scan.is_own_log || !self.is_host_audit() && !scan.directory.is_retired(self.log.charger);
            has_all_entries && self.get_signed_share(index).is_none_or(|share| share.length <= scan.end)
        })
    }

    /// Returns the base rates and the time of the close of a share's period.
    fn get_period_terms(&self, index: Option<usize>) -> (&'a [BaseRate], i64) {
        let period = index.and_then(|index| self.log.shares.get(index)).map(|share| share.period);
        let close = period.and_then(|period| self.audit.closes.get(&period).copied());
        close.map_or((&self.audit.books.base_rates, i64::MAX), |close| (&close.base_rates, close.close_time))
    }

    /// Returns the signed entry of the session, after reporting each difference from it. Its `start_time` is the booked
    /// one of its two dates.
    fn compare_with_log(&mut self, session: &BookedSession) -> Option<Sale> {
        let &BookedSession { sequence, start_time, paid_wh, share_index: index, close, .. } = session;
        let scan = self.scan.filter(|scan| scan.start <= sequence)?;
        let Some(mut sale) = scan.sales.get(&sequence).copied() else {
            if sequence < scan.end || self.is_scan_complete(index) {
                self.add_entry(ItemKind::WrongSession, index, sequence, || "the log has no such payment".into());
            }
            return None;
        };
        if start_time == sale.other_time {
            std::mem::swap(&mut sale.start_time, &mut sale.other_time);
        }
        let problem = match (close, sale.close) {
            _ if paid_wh != sale.paid_wh => {
                format!("it is booked with paid_wh={paid_wh}, but the log has {}", sale.paid_wh)
            }
            _ if start_time != sale.start_time => {
                format!("it is booked with start_time={start_time}, but the log has {}", sale.start_time)
            }
            (Some(close), Some((_, returned_wh))) if close.returned_wh != returned_wh => {
                format!("it is booked with returned_wh={}, but the log has {returned_wh}", close.returned_wh)
            }
            (Some(close), None) if self.is_scan_complete(close.share_index) => {
                format!("it is booked with returned_wh={}, but the log has no close", close.returned_wh)
            }
            (Some(_), None) => return None,
            (None, Some((close_sequence, _))) if self.find_covering_share(close_sequence).is_some() => {
                format!("its close in entry {close_sequence} is not booked")
            }
            _ => return Some(sale),
        };
        self.add_entry(ItemKind::WrongSession, index, sequence, || problem);
        Some(sale)
    }

    /// Returns the base payout rate of the session, as its period's close has signed it.
    fn check_base_rate(&mut self, session: &BookedSession) -> u32 {
        let (id, index) = (session.base_rate_id, session.share_index);
        let [signed, booked] =
            [self.get_period_terms(index).0, &self.audit.books.base_rates].map(|rates| find_payout_rate(rates, id));
        if signed != booked {
            let [signed, booked] = [signed, booked].map(|rate| rate.unwrap_or(0));
            self.add_entry(ItemKind::WrongRate, index, session.sequence, || {
                format!("base price {id} has payout_minor_per_kwh={booked}, but the close has signed {signed}")
            });
        }
        signed.unwrap_or(0)
    }

    /// Lists what the host's stated rate gives more than the published one, and what is booked more than at the stated
    /// one. The two add up to the whole difference from the signed records, whatever the office states.
    /// Returns whether the office has stated a rate that accounts for the booked one.
    fn check_stated_rate(&mut self, session: &BookedSession, signed_terms: SaleTerms, base_rate: u32) -> bool {
        let Some(&stated) = self.log.stated_rates.get(&session.sequence) else { return false };
        let apply_rate = |host_payout_minor_per_kwh| SaleTerms { host_payout_minor_per_kwh, ..signed_terms };
        let (booked_terms, stated_terms) = (session.terms, apply_rate(stated.payout_minor_per_kwh));
        if apply_rate(booked_terms.host_payout_minor_per_kwh) != booked_terms
            || !stated.is_corrected && stated_terms != booked_terms
        {
            return false;
        }
        let debit_wh = session.paid_wh.saturating_sub(session.close.map_or(0, |close| close.returned_wh));
        let comparisons = [
            (
                ItemKind::HostRate,
                [stated_terms, signed_terms],
                "its host has",
                "the records for its charger and date give",
            ),
            (ItemKind::CorrectedRate, [booked_terms, stated_terms], "it is booked with", "its host's rate gives"),
        ];
        for (kind, terms, subject, source) in comparisons.into_iter().filter(|(_, terms, ..)| terms[0] != terms[1]) {
            let [actual_thousandths, expected_thousandths] =
                terms.map(|terms| i128::from(compute_host_earnings(debit_wh, &terms, base_rate).payout_thousandths));
            let thousandths = self.add_entry(kind, session.share_index, session.sequence, || {
                let [actual, expected] = terms.each_ref().map(describe_terms);
                format!("{subject} {actual}, but {source} {expected}")
            });
            *thousandths.get_or_insert(0) += actual_thousandths - expected_thousandths;
        }
        true
    }

    /// Returns the terms that the office's signed records give the sale.
    fn check_terms(&mut self, session: &BookedSession, sale: &Sale, signed_terms: SaleTerms) -> SaleTerms {
        if session.terms == signed_terms {
            return signed_terms;
        }
        // A host's rate that was signed after the close can still apply to a sale that a wrong clock has dated later.
        let is_misdated = sale.start_time > self.get_period_terms(session.share_index).1
            && SaleTerms { host_payout_minor_per_kwh: session.terms.host_payout_minor_per_kwh, ..signed_terms }
                == session.terms;
        let kind = if is_misdated { ItemKind::UnscheduledRate } else { ItemKind::WrongRate };
        self.add_entry(kind, session.share_index, session.sequence, || {
            let [booked, signed] = [&session.terms, &signed_terms].map(describe_terms);
            format!("it is booked with {booked}, but the signed records give {signed}")
        });
        if is_misdated { session.terms } else { signed_terms }
    }

    fn check_session(&mut self, session: &BookedSession, resolve_terms: &impl Fn(Option<RateId>, i64) -> SaleTerms) {
        let &BookedSession { sequence, share_index: index, close, .. } = session;
        let (sale, base_rate) = (self.compare_with_log(session), self.check_base_rate(session));
        let terms = match &sale {
            Some(sale) => match resolve_terms(sale.rate_id, sale.start_time) {
                signed_terms if self.check_stated_rate(session, signed_terms, base_rate) => session.terms,
                signed_terms => self.check_terms(session, sale, signed_terms),
            },
            None => session.terms,
        };
        let (paid_wh, start_time) =
            sale.map_or((session.paid_wh, session.start_time), |it| (it.paid_wh, it.start_time));
        let logged_close = sale.and_then(|sale| sale.close);
        let returned_wh = close.map_or(0, |close| logged_close.map_or(close.returned_wh, |logged| logged.1));
        let debit_wh = paid_wh.saturating_sub(returned_wh);
        let [paid, kept] = [paid_wh, debit_wh].map(|debit_wh| compute_host_earnings(debit_wh, &terms, base_rate));
        self.add_posting(index, sequence, Some(sequence), [1, paid.energy_wh, paid.payout_thousandths]);
        if let Some(close) = close {
            let amounts = [0, kept.energy_wh - paid.energy_wh, kept.payout_thousandths - paid.payout_thousandths];
            self.add_posting(close.share_index, sequence, logged_close.map(|logged| logged.0), amounts);
        }
        let (rates, close_time) = self.get_period_terms(index);
        let scheduled_rate = find_scheduled_rate(rates, start_time.min(close_time));
        let excess =
            kept.payout_thousandths - compute_host_earnings(debit_wh, &terms, scheduled_rate).payout_thousandths;
        if excess != 0 {
            let describe =
                || format!("it is paid at the base rate {base_rate}, but the schedule gives {scheduled_rate}");
            *self.add_entry(ItemKind::UnscheduledRate, index, sequence, describe).get_or_insert(0) +=
                i128::from(excess);
        }
        if let Some(Sale { rate_id, other_time, .. }) = sale.filter(|sale| sale.other_time != start_time) {
            let [thousandths, other_thousandths] = [start_time, other_time].map(|time| {
                let base_rate = find_scheduled_rate(rates, time.min(close_time));
                i128::from(compute_host_earnings(debit_wh, &resolve_terms(rate_id, time), base_rate).payout_thousandths)
            });
            let describe = || {
                format!(
                    "the charger and the driver have signed start_time={start_time}, which is booked, and {other_time}"
                )
            };
            *self.add_entry(ItemKind::OtherDate, index, sequence, describe).get_or_insert(0) +=
                thousandths - other_thousandths;
        }
        if sale.is_some() {
            self.audit.report.verified_session_count += 1;
        } else {
            self.audit.report.unverified_session_count += 1;
            let describe = || UNVERIFIED_DETAIL.into();
            let thousandths = self.add_entry(ItemKind::UnverifiedSessions, index, sequence, describe);
            *thousandths.get_or_insert(0) += i128::from(kept.payout_thousandths);
        }
    }

    /// Adds a payment or a close of the session `sequence`, which is in the entry `entry_sequence`, to a share.
    fn add_posting(&mut self, index: Option<usize>, sequence: u32, entry_sequence: Option<u32>, amounts: [i64; 3]) {
        let [session_count, energy_wh, thousandths] = amounts;
        let Some(total) = index.and_then(|index| self.totals.get_mut(index)) else {
            return self.report_foreign_posting(sequence, entry_sequence.and_then(|it| self.find_covering_share(it)));
        };
        total.session_count += session_count;
        total.sold_wh += i128::from(energy_wh);
        total.thousandths += i128::from(thousandths);
        let Some((share, entry_sequence)) = self.get_signed_share(index).zip(entry_sequence) else { return };
        if entry_sequence >= share.length {
            let describe = || "the office has accepted a payment or a close that was not final".into();
            *self.add_entry(ItemKind::LateSale, index, sequence, describe).get_or_insert(0) += i128::from(thousandths);
        } else if entry_sequence < share.start_length {
            let describe = || format!("entry {entry_sequence} belongs to an earlier period");
            self.add_entry(ItemKind::WrongSession, index, sequence, describe);
        }
    }

    /// Reports an entry that none of the shares has booked. `covering_index` is the share whose range has it.
    fn report_foreign_posting(&mut self, sequence: u32, covering_index: Option<usize>) {
        if self.is_host_audit() && self.get_signed_share(covering_index).is_none_or(|share| share.host_count > 1) {
            let describe = || "the office attributes these sales to another host".into();
            self.add_entry(ItemKind::OtherHostSale, covering_index, sequence, describe);
        } else {
            self.add_entry(ItemKind::MissingSession, covering_index, sequence, || "no payout has this sale".into());
        }
    }

    fn report_unbooked_sale(&mut self, sequence: u32, sale: &Sale, terms: &SaleTerms) {
        let covering_index = self.find_covering_share(sequence);
        let has_later_share = self.signed_shares.iter().flatten().any(|share| share.start_length > sequence);
        if covering_index.is_some() || self.is_host_audit() && has_later_share {
            return self.report_foreign_posting(sequence, covering_index);
        }
        let is_own_log = self.scan.is_some_and(|scan| scan.is_own_log);
        let is_deferred = self.audit.report.periods.last().is_some_and(|last| sale.start_time < last.close_time);
        let (kind, detail) = match is_deferred {
            true if is_own_log || !self.is_host_audit() => {
                (ItemKind::DeferredSale, "these sales are dated before the last close, and no closed period has them")
            }
            false if is_own_log => (ItemKind::PendingSale, "these sales are dated after the last close"),
            _ => return,
        };
        let debit_wh = sale.paid_wh.saturating_sub(sale.close.map_or(0, |close| close.1));
        let earnings =
            compute_host_earnings(debit_wh, terms, find_scheduled_rate(&self.audit.report.base_rates, sale.start_time));
        *self.add_entry(kind, None, sequence, || detail.into()).get_or_insert(0) +=
            i128::from(earnings.payout_thousandths);
    }

    fn get_stated_figures(&self, index: usize) -> Figures {
        self.signed_shares[index].map_or(self.log.shares[index].figures, |share| share.figures)
    }

    fn count_hosts(&self, index: usize) -> u32 {
        self.signed_shares[index].map_or(self.log.shares[index].host_count, |share| share.host_count)
    }

    /// The books round once per log, and the last host's share is the remainder after the others' rounded ones.
    fn has_expected_total(&self, index: usize) -> bool {
        let (stated, total) = (self.get_stated_figures(index), self.totals[index]);
        let error_minor = stated.compute_sales_minor() - round_to_minor(total.thousandths);
        (stated.session_count, stated.sold_wh.into()) == (total.session_count, total.sold_wh)
            && error_minor.abs() <= (self.count_hosts(index) / 2).into()
    }

    fn check_totals(&mut self, index: usize) {
        let (booked, stated) = (&self.log.shares[index], self.get_stated_figures(index));
        self.totals[index].sold_wh += i128::from(booked.carried_wh);
        self.totals[index].thousandths += i128::from(booked.carried_thousandths);
        let Total { session_count, sold_wh, thousandths } = self.totals[index];
        let (sales_minor, is_signed) = (round_to_minor(thousandths), self.signed_shares[index].is_some());
        let payable_minor = booked.payable_minor.unwrap_or(if is_signed { 0 } else { stated.payable_minor });
        let mut problems = Vec::from_iter(describe_difference("the payout", &booked.figures, &stated));
        problems.extend(booked.statement_figures.and_then(|it| describe_difference("the statement", &it, &stated)));
        problems.extend(describe_difference("the payable", &Figures { payable_minor, ..stated }, &stated));
        let excess_minor = booked.statement_excess_minor;
        if excess_minor != 0 {
            problems.push(format!("the statement's total differs from its lines by excess_minor={excess_minor}"));
        }
        let mut release_1_minor = round_to_minor(booked.carried_thousandths.into());
        let mut periods = self.audit.books.periods.iter();
        if !is_signed && periods.any(|closed| closed.period == booked.period && closed.has_release_1_totals) {
            release_1_minor = stated.compute_sales_minor() - sales_minor;
        } else if !self.has_expected_total(index) {
            problems.push(format!(
                "the close has session_count={}, sold_wh={} and sales_minor={}, but the sessions give {session_count}, \
                 {sold_wh} and {sales_minor}",
                stated.session_count,
                stated.sold_wh,
                stated.compute_sales_minor(),
            ));
        }
        if !problems.is_empty() {
            self.add_item(ItemKind::WrongTotal, Some(index), || problems.join("; "));
        }
        // `later_withheld_minor` is not signed, so it must not hide what the close has withheld.
        let withheld_minor = i128::from(stated.withheld_minor) + i128::from(booked.later_withheld_minor.max(0));
        for (kind, amount_minor, detail) in [
            (ItemKind::Release1Advances, release_1_minor, "release 0.1.0 paid for an advance when it was repaid"),
            (ItemKind::Correction, stated.correction_minor.into(), "the treasurer has corrected the payout"),
            (ItemKind::Withheld, withheld_minor, "the office withholds it for a conviction or for implausible sales"),
            (ItemKind::Released, stated.released_minor.into(), "the treasurer has released withheld payouts"),
        ] {
            if amount_minor != 0 {
                self.add_item(kind, Some(index), || detail.into()).1 = Some(amount_minor * 1_000);
            }
        }
        if self.count_hosts(index) > 1 {
            self.add_item(ItemKind::Handover, Some(index), || {
                "the office divides the sales among several hosts".into()
            });
        }
        if stated != Figures::default() || session_count != 0 {
            self.audit.report.payouts.push(VerifiedPayout {
                period: booked.period,
                host: booked.recipient.clone(),
                charger: self.name.clone(),
                session_count,
                sold_wh,
                sales_minor,
                payable_minor: booked.figures.payable_minor,
            });
        }
    }

    /// With all shares of a period, the tolerance of [`Self::has_expected_total`] must cancel out.
    fn check_rounding(&mut self) {
        let (shares, indexes) = (&self.log.shares, Vec::from_iter(0..self.log.shares.len()));
        for indexes in indexes.chunk_by(|&left, &right| shares[left].period == shares[right].period) {
            let stated_minor: i128 = indexes.iter().map(|&it| self.get_stated_figures(it).compute_sales_minor()).sum();
            let sales_minor = round_to_minor(indexes.iter().map(|&index| self.totals[index].thousandths).sum());
            let is_checkable = indexes.len() > 1 && indexes.iter().all(|&index| self.has_expected_total(index));
            if is_checkable && !self.is_host_audit() && stated_minor != sales_minor {
                self.add_item(ItemKind::WrongTotal, Some(indexes[0]), || {
                    format!("the hosts' shares have sales_minor={stated_minor}, but the sessions give {sales_minor}")
                });
            }
        }
    }
}
