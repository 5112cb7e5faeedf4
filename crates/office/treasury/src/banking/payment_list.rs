//! Payments whose member the treasurer names. They are bank transactions too, so a bank file does not repeat them.

use super::TransactionState::{Credited, Doubtful, Refunded, Reversed, Unmatched, Void};
use super::bookings::Bookings;
use super::identity::{Identity, identify_reports};
use super::reports::{LIST_SOURCE, Report, ReportKind, Reports};
use super::standing_orders::{DuplicateMatch, ListFile, StandingOrders};
use super::transactions::convert_to_booking_time;
use super::{BankTransactionRow, BankTransactions};
use crate::accounting::payments::{compute_match_key, convert_to_local_day};
use crate::{DAY_S, Members, NewPayment, Payments, Prices, Result, Treasury, TreasuryError};

/// The payments of one list, identified against the stored transactions.
pub struct PaymentList<'a> {
    treasury: &'a Treasury,
    digest: String,
    identities: std::collections::HashMap<String, Identity>,
    standing_orders: StandingOrders<'a>,
    has_transaction_ids: bool,
    time: i64,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum PaymentOutcome {
    Credited,
    Unchanged,
    /// It is new in lists, but may be a stored transaction, and waits for a clerk.
    Doubtful,
    /// Its payment is stored and unchanged. A clerk decides whether the row is a further one.
    PossibleStandingOrder,
}

pub(super) fn convert_payment(payment: &NewPayment, digest: &str, time: i64) -> (BankTransactionRow, Report) {
    let id = compute_match_key(&payment.id);
    let day = payment.booking_time.map_or_else(|| convert_to_local_day(time), |time| time.div_euclid(DAY_S));
    let row = BankTransactionRow {
        entry_id: id.clone(),
        id,
        source: LIST_SOURCE.into(),
        booking_time: convert_to_booking_time(day),
        amount_minor: payment.amount_minor,
        text: payment.text.clone().unwrap_or_else(|| payment.id.clone()),
        referenced_members: payment.member_id.clone(),
        ..BankTransactionRow::default()
    };
    let report = Report {
        is_dated: payment.booking_time.is_some(),
        bank_reference: row.id.clone(),
        ..Report::new(&row, digest, ReportKind::Entry)
    };
    (row, report)
}

impl<'a> PaymentList<'a> {
    /// `file_without_ids` is `None` if the list has transaction IDs.
    pub fn new(
        treasury: &'a Treasury,
        payments: &[NewPayment],
        file_without_ids: Option<ListFile>,
        time: i64,
    ) -> Result<Self> {
        let rows =
            String::from_iter(payments.iter().flat_map(|payment| [&*payment.id, "\0", &payment.member_id, "\0"]));
        let digest = cowbridge_bank::compute_digest(rows.as_bytes());
        let reports = Vec::from_iter(payments.iter().map(|payment| convert_payment(payment, &digest, time).1));
        let identities = identify_reports(&reports, &Reports::new(treasury).list_nearby(&reports)?);
        let standing_orders = StandingOrders::add_list(treasury, payments, file_without_ids, time)?;
        Ok(Self {
            treasury,
            standing_orders,
            has_transaction_ids: file_without_ids.is_none(),
            digest,
            identities: reports.into_iter().map(|report| report.origin_id).zip(identities).collect(),
            time,
        })
    }

    /// `payment` is one of the list. Every refusal comes before the first write.
    pub fn record_payment(&self, payment: &NewPayment) -> Result<PaymentOutcome> {
        let (row, report) = convert_payment(payment, &self.digest, self.time);
        let may_be_next_payment =
            !self.has_transaction_ids && !report.is_dated && self.standing_orders.may_be_next_payment(&report)?;
        let outcome = match Payments::new(self.treasury).is_payment_recorded(payment)? {
            true => PaymentOutcome::Unchanged,
            false => self.record_row(payment, row.clone(), &report)?,
        };
        if outcome == PaymentOutcome::Unchanged && may_be_next_payment {
            return self.add_possible_standing_order(row, report).map(|()| PaymentOutcome::PossibleStandingOrder);
        }
        Ok(outcome)
    }

    fn add_possible_standing_order(&self, mut row: BankTransactionRow, report: Report) -> Result<()> {
        let (transactions, reports) = (BankTransactions::new(self.treasury), Reports::new(self.treasury));
        let listed_id = reports.find_listed_transaction(&report)?.map(|(id, _)| id);
        let original = listed_id.map(|id| transactions.get_original(&id)).transpose()?;
        let candidate_ids = Vec::from_iter(original.filter(|row| row.state != Void).map(|row| row.id));
        transactions.make_id_unique(&mut row)?;
        let note = "An earlier list had this reference. Separate it if it is a further payment of a standing order.";
        row.candidate_ids = candidate_ids.join(" ");
        Bookings::new(self.treasury, self.time).set_state(&mut row, Doubtful, Some(note.into()))?;
        // Two equal lists are two statements here, or else the rows could not be merged.
        let digest = format!("{}/{}/{}", self.digest, self.time, self.standing_orders.get_file_version());
        reports.add_report(&row.id, &Report { digest, ..report }).map(drop)
    }

    /// No payment has the row's identifier.
    fn record_row(&self, payment: &NewPayment, mut row: BankTransactionRow, report: &Report) -> Result<PaymentOutcome> {
        let (transactions, reports, bookings) = (
            BankTransactions::new(self.treasury),
            Reports::new(self.treasury),
            Bookings::new(self.treasury, self.time),
        );
        let (mut known_id, is_repeated) = reports.find_listed_transaction(report)?.unzip();
        let mut candidate_ids = None;
        match self.identities.get(&row.id) {
            Some(Identity::Known(id)) => known_id = known_id.or(Some(id.clone())),
            Some(Identity::Doubtful(ids)) => candidate_ids = Some(ids.clone()),
            _ => {}
        }
        let duplicate_match = match self.has_transaction_ids {
            _ if known_id.is_some() => DuplicateMatch::None,
            true => self.standing_orders.find_payment_without_id(payment, report)?,
            false => self.standing_orders.find_payments_with_id(report)?,
        };
        match duplicate_match {
            DuplicateMatch::None => {}
            DuplicateMatch::Known(id) => return reports.add_report(&id, report).map(|_| PaymentOutcome::Unchanged),
            DuplicateMatch::Doubtful(mut ids) => {
                let other_ids = Vec::from_iter(candidate_ids.into_iter().flatten().filter(|id| !ids.contains(id)));
                ids.extend(other_ids);
                candidate_ids = Some(ids);
            }
        }
        match known_id.map(|id| transactions.get_transaction(&id)).transpose()? {
            // A corrected row replaces the void one.
            Some(stored) if stored.state == Void => row.id = stored.id,
            // Nothing is booked for the earlier row, so a corrected member replaces it too.
            Some(stored) if is_repeated == Some(false) && stored.state == Doubtful && stored.source == LIST_SOURCE => {
                return self.correct_member(stored, payment, report);
            }
            Some(stored) => return self.confirm_payment(stored, payment, report, is_repeated == Some(true)),
            None => transactions.make_id_unique(&mut row)?,
        }
        let outcome = match candidate_ids {
            Some(ids) => bookings.mark_doubtful(&mut row, &ids).map(|()| PaymentOutcome::Doubtful)?,
            None => bookings.credit_payment(&mut row, payment).map(|()| PaymentOutcome::Credited)?,
        };
        reports.delete_reports(&row.id)?;
        reports.add_report(&row.id, report).map(|_| outcome)
    }

    /// `stored` is a doubtful row of an earlier list. It stays doubtful, and gains the new member's candidates.
    fn correct_member(
        &self,
        mut stored: BankTransactionRow,
        payment: &NewPayment,
        report: &Report,
    ) -> Result<PaymentOutcome> {
        self.check_payment(&stored, payment, report, false)?;
        let mut ids = match self.identities.get(&report.origin_id) {
            Some(Identity::Doubtful(ids)) => Vec::from_iter(ids.iter().filter(|&id| *id != stored.id).cloned()),
            _ => Vec::new(),
        };
        let earlier_ids = stored.candidate_ids.split_whitespace().filter(|&id| ids.iter().all(|other| other != id));
        ids.extend(Vec::from_iter(earlier_ids.map(str::to_owned)));
        stored.referenced_members.clone_from(&payment.member_id);
        Bookings::new(self.treasury, self.time).mark_doubtful(&mut stored, &ids)?;
        Reports::new(self.treasury).set_listed_member(&stored.id, report).map(|()| PaymentOutcome::Doubtful)
    }

    /// Fails if the row contradicts `stored`.
    fn check_payment(
        &self,
        stored: &BankTransactionRow,
        payment: &NewPayment,
        report: &Report,
        is_other_member: bool,
    ) -> Result<()> {
        let is_other_day = report.is_dated && stored.booking_time / DAY_S < report.get_earliest_day();
        if stored.amount_minor != payment.amount_minor || is_other_day || is_other_member {
            let amount = Prices::new(self.treasury).get_currency()?.format_amount(stored.amount_minor);
            let owner = stored.member_id.as_ref().map(|id| format!(" from member_id={id}")).unwrap_or_default();
            let recorded = format!("bank transaction {} of {amount}{owner}", stored.id);
            return Err(TreasuryError::PaymentConflict { reference: payment.id.clone(), recorded });
        }
        Ok(())
    }

    /// The list names the member of a transaction that is already stored.
    fn confirm_payment(
        &self,
        mut stored: BankTransactionRow,
        payment: &NewPayment,
        report: &Report,
        is_repeated: bool,
    ) -> Result<PaymentOutcome> {
        let is_other_member = match stored.state {
            // The bank has reversed it before anybody was credited.
            Reversed if stored.member_id.is_none() => false,
            Credited | Refunded | Reversed => {
                stored.member_id != Members::new(self.treasury).get_member(&payment.member_id)?.member_id
            }
            // A clerk who separates it credits the member whom it names.
            Doubtful => !["", &payment.member_id].contains(&&*stored.referenced_members),
            _ => false,
        };
        self.check_payment(&stored, payment, report, is_other_member && !is_repeated)?;
        let is_credited = stored.state == Unmatched && !is_repeated;
        if is_credited {
            Bookings::new(self.treasury, self.time).credit_member(&mut stored, &payment.member_id)?;
        }
        Reports::new(self.treasury).add_report(&stored.id, report)?;
        Ok(if is_credited { PaymentOutcome::Credited } else { PaymentOutcome::Unchanged })
    }
}
