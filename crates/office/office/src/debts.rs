//! What each driver owes according to the final ledger, and how much of it is theirs to repay.
//!
//! A clerk's block or replacement of a key is a *decision*. Of the advances under the keys since the previous decision
//! that no credit covered, the member bears one driver limit, and the rest is forgiven. They are summed at the decision
//! and at each key change within [`REPORT_TIMEOUT_S`] before it, and the highest sum counts. That amount depends on no
//! later record. It is the sum of the write-offs, which stay on the chargers' caps, and of the grants with
//! [`FORGIVENESS_GRANT`], which repay a write-off or return what the member has repaid.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use cowbridge_ledger::{LogState, PostingKind};
use cowbridge_node::RecordLookup;
use cowbridge_protocol::{ChargerId, DriverId, GrantKind, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::{AccountReader, CreditPositions, Member, Office};

/// The kind of the grants that the cooperative pays for forgiven advances. Any other reference is a keyed hash.
pub const FORGIVENESS_GRANT: GrantKind = GrantKind::TopUp { reference: *b"forgiven" };
/// How long after a wallet's own key change a decision still counts as the report of a theft before that change.
const REPORT_TIMEOUT_S: u64 = 30 * 86_400;

/// The advances of one account while it was bound to one key.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
struct KeyPeriod {
    key_record: Option<RecordNumber>,
    advanced_wh: i64,
    /// What closes have subtracted from `required_total_wh`.
    returned_wh: i64,
    /// The vouchers that were redeemed in the period, since the account's first advance.
    redeemed_wh: i64,
    /// The length of the log after the last advance.
    log_length: u32,
    /// The running total of grants, transfers and vouchers that repays the last advance, less what closes have returned since.
    required_total_wh: i64,
    /// [`Loan::taken_in_wh`] at the end of the period.
    taken_in_wh: i64,
}

/// The advances of one driver at one charger.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Loan {
    /// The first period with an advance, and every later one with an advance, a transfer or a voucher.
    periods: Vec<KeyPeriod>,
    /// The transfers and vouchers into the account since its first advance.
    taken_in_wh: i64,
    /// The time of the last advance, by the charger's clock.
    minute: u32,
}

/// By driver, and then by charger.
pub(crate) type Loans = HashMap<DriverId, BTreeMap<ChargerId, Loan>>;

/// `state` is the one after the entry with the posting.
pub(crate) fn track_loan(loans: &mut Loans, state: &LogState, driver: DriverId, kind: &PostingKind) {
    let loan = match kind {
        PostingKind::Advance { .. } => Some(loans.entry(driver).or_default().entry(state.get_log()).or_default()),
        PostingKind::Close { .. } | PostingKind::TransferIn { .. } | PostingKind::RedeemVoucher { .. } => {
            loans.get_mut(&driver).and_then(|loans| loans.get_mut(&state.get_log()))
        }
        // Openings and grants count by their records, whenever they are deposited. The others add no credit.
        PostingKind::OpenAccount { .. }
        | PostingKind::Deposit { .. }
        | PostingKind::BindKey { .. }
        | PostingKind::OpenChannel { .. }
        | PostingKind::Payment { .. }
        | PostingKind::TransferOut { .. }
        | PostingKind::TransferRequest(_)
        | PostingKind::ExpiringRequest(_)
        | PostingKind::Repayment { .. }
        | PostingKind::SignPayment
        | PostingKind::Recall { .. } => None,
    };
    let Some((loan, index)) = loan.and_then(|loan| Some((loan, state.find_account(driver)?))) else { return };
    let account = state.get_resident_account(index).expect("the books evict no account");
    let is_current = |period: &mut KeyPeriod| period.key_record == account.get_key_record();
    match *kind {
        PostingKind::Advance { amount_wh } => {
            let earlier = loan.periods.pop_if(is_current).unwrap_or_default();
            let net_debt_wh = i64::from(state.get_advances().get_debt_wh(driver)) - i64::from(account.escrow_wh);
            loan.periods.push(KeyPeriod {
                key_record: account.get_key_record(),
                advanced_wh: earlier.advanced_wh + i64::from(amount_wh),
                returned_wh: earlier.returned_wh,
                redeemed_wh: earlier.redeemed_wh,
                log_length: state.get_length(),
                required_total_wh: i64::from(account.deposited_wh) + loan.taken_in_wh + net_debt_wh,
                taken_in_wh: loan.taken_in_wh,
            });
            loan.minute = state.get_minute();
        }
        PostingKind::Close { payment_sequence, returned_wh, .. } => {
            for period in &mut loan.periods {
                if (payment_sequence + 1..state.get_length()).contains(&period.log_length) {
                    period.required_total_wh -= i64::from(returned_wh);
                    period.returned_wh = (period.returned_wh + i64::from(returned_wh)).min(period.advanced_wh);
                }
            }
        }
        PostingKind::TransferIn { amount_wh, .. } | PostingKind::RedeemVoucher { amount_wh, .. } => {
            loan.taken_in_wh += i64::from(amount_wh);
            if let Some(&last) = loan.periods.last().filter(|period| period.key_record != account.get_key_record()) {
                let key_record = account.get_key_record();
                loan.periods.push(KeyPeriod { key_record, advanced_wh: 0, returned_wh: 0, redeemed_wh: 0, ..last });
            }
            if let Some(period) = loan.periods.last_mut()
                && is_current(period)
                && period.log_length < state.get_length()
            {
                period.taken_in_wh = loan.taken_in_wh;
                period.redeemed_wh += if kind.is_redemption() { i64::from(amount_wh) } else { 0 };
            }
        }
        _ => {}
    }
}

/// A final debt that no grant or transfer covers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Debt {
    pub charger: ChargerId,
    pub uncovered_wh: u32,
    /// The part of `uncovered_wh` that the driver has to repay.
    pub collectible_wh: u32,
    pub minute: u32,
}

impl Debt {
    pub fn compute_write_off_wh(&self) -> u32 {
        self.uncovered_wh - self.collectible_wh
    }
}

/// The advances at one charger under one key that no grant covered at its revocation, and that a decision limits.
struct RevokedAdvances {
    charger: ChargerId,
    decision: RecordNumber,
    amount_wh: i64,
    /// The length of the log after the last of them.
    log_length: u32,
    /// The part of `amount_wh` that was still uncovered at `decision`, and at each recent key change before it.
    uncovered_wh: Vec<(RecordNumber, i64)>,
    /// Of the allowance in force at `decision`.
    driver_limit_wh: i64,
    /// A close may still lower `amount_wh`.
    has_open_session: bool,
}

/// The advances of one driver that decisions limit.
#[derive(Debug, Default)]
pub struct LimitedAdvances {
    /// Per charger and key: the length of the log after the last advance, and the amount.
    pub amounts_wh: Vec<(ChargerId, u32, i64)>,
    /// The part of their sum that is not forgiven.
    pub unforgiven_wh: i64,
}

#[derive(Default)]
pub(crate) struct DebtAssessment {
    /// By ascending charger.
    pub debts: Vec<Debt>,
    /// Forgiven, but repaid by the member and not yet granted again.
    pub returnable_wh: u32,
    /// Granted as forgiven, although a close has returned it or a voucher has repaid it.
    pub excess_grant_wh: i64,
    /// The time of the last advance at a charger where a session under a revoked key is still open.
    pub open_session_minute: Option<u32>,
}

/// Returns the driver's running total of grants at `charger` before `record`.
fn sum_earlier_grants_wh(member: &Member, charger: ChargerId, record: RecordNumber) -> i64 {
    let later_grants = member.grants.iter().rev().take_while(|grant| grant.record > record);
    let later_parts = later_grants.flat_map(|grant| &grant.parts_wh).filter(|part| part.0 == charger);
    let later_wh: i64 = later_parts.map(|part| i64::from(part.1)).sum();
    member.totals_wh.get(&charger).map_or(0, |&total_wh| i64::from(total_wh)) - later_wh
}

/// Returns whether a late repayment at `charger` may be credit that the member has bought after a thief's advance there
/// under `key_record`. That needs a decision on the key, and a grant after its revocation or a voucher under a later key.
pub(crate) fn has_purchase_after_theft(
    member: &Member,
    charger: ChargerId,
    key_record: Option<RecordNumber>,
    has_later_voucher: bool,
) -> bool {
    let total_wh = member.totals_wh.get(&charger).map_or(0, |&total_wh| i64::from(total_wh));
    let is_followed_by_grant = |(revocation, _)| sum_earlier_grants_wh(member, charger, revocation) < total_wh;
    member.find_decision(key_record).is_some()
        && (has_later_voucher || member.list_revocations(key_record).next().is_some_and(is_followed_by_grant))
}

#[derive(Clone, Copy)]
pub(crate) struct Debts<'a> {
    office: &'a Office,
}

impl<'a> Debts<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns the driver's debts by charger, as of the last [`Office::catch_up_books`].
    pub fn list_debts(self, driver: DriverId) -> Vec<Debt> {
        self.assess_debts(driver).debts
    }

    /// Returns whether the driver has ever borrowed under a key that a decision has revoked.
    pub fn has_revoked_loan(self, driver: DriverId, member: &Member) -> bool {
        let loans = self.office.books.loans.get(&driver).into_iter().flat_map(BTreeMap::values);
        let oldest_key_record = loans.filter_map(|loan| Some(loan.periods.first()?.key_record)).min();
        oldest_key_record.is_some_and(|key_record| member.find_decision(key_record).is_some())
    }

    /// Returns whether the final log of `charger` binds the account to a key that no decision has revoked. That log can
    /// then lend nothing more under a revoked key.
    pub fn has_valid_key_at(self, driver: DriverId, charger: ChargerId) -> bool {
        let (state, member) = (&self.office.books.states[charger], &self.office.registry.members[&driver]);
        let account = state.find_account(driver).and_then(|index| state.get_resident_account(index));
        member.key.is_some() && account.is_some_and(|account| member.find_decision(account.get_key_record()).is_none())
    }

    /// Returns whether any part of the driver's debt at `charger`, final or not, may be a thief's advance.
    pub fn may_owe_revoked_advance(self, driver: DriverId, member: &Member, charger: ChargerId) -> bool {
        self.has_revoked_loan(driver, member)
            && (!self.has_valid_key_at(driver, charger)
                || self.list_all_revoked_advances(driver).iter().any(|it| it.charger == charger))
    }

    /// Returns what decisions forgive of the driver's advances at all chargers.
    pub fn sum_forgiven_advances_wh(self, driver: DriverId) -> i64 {
        sum_forgiven_wh(&self.list_all_revoked_advances(driver))
    }

    pub fn list_limited_advances(self, driver: DriverId) -> LimitedAdvances {
        let revoked = self.list_all_revoked_advances(driver);
        LimitedAdvances {
            amounts_wh: revoked.iter().map(|it| (it.charger, it.log_length, it.amount_wh)).collect(),
            unforgiven_wh: revoked.iter().map(|it| it.amount_wh).sum::<i64>() - sum_forgiven_wh(&revoked),
        }
    }

    fn list_all_revoked_advances(self, driver: DriverId) -> Vec<RevokedAdvances> {
        let loans = self.office.books.loans.get(&driver).into_iter().flatten();
        loans.flat_map(|(&charger, loan)| self.list_revoked_advances(driver, charger, loan)).collect()
    }

    /// Returns whether `key_record` is `decision`, or precedes it by at most [`REPORT_TIMEOUT_S`].
    fn is_reported_by(self, key_record: RecordNumber, decision: RecordNumber) -> bool {
        let find_time = |record| AccountReader::new(self.office).find_signing_time(record);
        let find_age_s = || Some(find_time(decision)?.abs_diff(find_time(key_record)?));
        key_record == decision || key_record < decision && find_age_s().is_some_and(|age_s| age_s <= REPORT_TIMEOUT_S)
    }

    fn list_revoked_advances(self, driver: DriverId, charger: ChargerId, loan: &Loan) -> Vec<RevokedAdvances> {
        let (state, member) = (&self.office.books.states[charger], &self.office.registry.members[&driver]);
        let mut previous_total_wh = 0;
        let assess_period = |period: &KeyPeriod| {
            let counted_wh = std::mem::replace(&mut previous_total_wh, period.required_total_wh);
            let decision = member.find_decision(period.key_record)?;
            let (revocation, _) = member.list_revocations(period.key_record).next()?;
            let compute_uncovered_wh = |record: RecordNumber| {
                let last_period = loan.periods.iter().rfind(|it| it.key_record < Some(record)).unwrap_or(period);
                let credit_wh = sum_earlier_grants_wh(member, charger, record) + last_period.taken_in_wh;
                (period.required_total_wh - counted_wh.max(credit_wh)).clamp(0, period.advanced_wh)
            };
            let amount_wh = Some(compute_uncovered_wh(revocation)).filter(|&wh| wh > 0)?;
            let records = member.list_revocations(period.key_record).map(|(record, _)| record);
            let records = records.filter(|&record| self.is_reported_by(record, decision));
            let uncovered_wh = records.map(|record| (record, compute_uncovered_wh(record))).collect();
            let driver_limit_wh = self.office.registry.allowances.get(&charger)?.get_driver_limit_wh(decision).into();
            let has_open_session = state.list_open_sessions().iter().any(|session| {
                session.sequence < period.log_length && state.get_driver(session.account) == Some(driver)
            });
            let log_length = period.log_length;
            Some(RevokedAdvances {
                charger,
                decision,
                amount_wh,
                log_length,
                uncovered_wh,
                driver_limit_wh,
                has_open_session,
            })
        };
        loan.periods.iter().filter_map(assess_period).collect()
    }

    pub fn assess_debts(self, driver: DriverId) -> DebtAssessment {
        let Office { books, registry, node, .. } = self.office;
        let Some((loans, member)) = books.loans.get(&driver).zip(registry.members.get(&driver)) else {
            return DebtAssessment::default();
        };
        let revoked = self.list_all_revoked_advances(driver);
        let signed_wh = BTreeMap::from_iter(RecordLookup::new(node.get_replica()).list_write_offs(driver));
        let mut rest_wh = sum_forgiven_wh(&revoked) - member.forgiveness_wh;
        let sum_revoked_wh =
            |charger| revoked.iter().filter(|it| it.charger == charger).map(|it| it.amount_wh).sum::<i64>();
        let mut accounts = Vec::from_iter(loans.iter().filter_map(|(&charger, loan)| {
            let debt_wh =
                Some(i64::from(books.states[charger].get_advances().get_debt_wh(driver))).filter(|&wh| wh > 0)?;
            let credit_wh = CreditPositions::new(self.office).get_position(driver, charger).sum_credit_wh();
            let uncovered_wh = (debt_wh - credit_wh.max(0)).max(0);
            // A stopped log takes no repayment, so the credit there is replaced in full.
            let unpaid_wh = if node.is_active(charger) { uncovered_wh } else { debt_wh };
            let write_off_wh =
                unpaid_wh.min(signed_wh.get(&charger).copied().unwrap_or(0).into()).min(sum_revoked_wh(charger));
            rest_wh -= write_off_wh;
            Some((charger, loan.minute, uncovered_wh as u32, unpaid_wh, write_off_wh))
        }));
        accounts.sort_by_key(|&(charger, ..)| (node.is_active(charger), Reverse(charger)));
        // A signed write-off stands although a restored ledger lacks other advances. Only a close can lower it,
        // or a voucher, which release 0.5.0 did not count as a repayment.
        let periods = loans.values().flat_map(|loan| &loan.periods);
        let revoked_periods = periods.filter(|period| member.find_decision(period.key_record).is_some());
        let mut excess_wh = (-rest_wh).clamp(0, revoked_periods.map(|it| it.returned_wh + it.redeemed_wh).sum());
        for (.., write_off_wh) in accounts.iter_mut().rev() {
            let reduction_wh = excess_wh.min(*write_off_wh);
            *write_off_wh -= reduction_wh;
            excess_wh -= reduction_wh;
        }
        let mut debts = Vec::new();
        for (charger, minute, uncovered_wh, unpaid_wh, signed_wh) in accounts {
            let added_wh = (unpaid_wh.min(sum_revoked_wh(charger)) - signed_wh).min(rest_wh).max(0);
            rest_wh -= added_wh;
            let collectible_wh = if node.is_active(charger) { uncovered_wh - (signed_wh + added_wh) as u32 } else { 0 };
            debts.extend((uncovered_wh > 0).then_some(Debt { charger, uncovered_wh, collectible_wh, minute }));
        }
        debts.sort_by_key(|debt| debt.charger);
        // A tampered charger could otherwise hide an advance until each further top-up has repaid it, without bound.
        let limit_return = |it: &RevokedAdvances| {
            it.amount_wh.min(registry.allowances[&it.charger].get_highest_driver_limit_wh().into())
        };
        let max_return_wh = revoked.iter().map(limit_return).sum::<i64>() - member.forgiveness_wh;
        let open_advances = revoked.iter().filter(|it| it.has_open_session);
        DebtAssessment {
            debts,
            returnable_wh: rest_wh.min(max_return_wh).clamp(0, u32::MAX.into()) as u32,
            excess_grant_wh: excess_wh,
            open_session_minute: open_advances.map(|it| loans[&it.charger].minute).max(),
        }
    }
}

/// Sums what exceeds the driver limit of each decision. Where the creditors' limits differ, the lowest applies, so that
/// an advance that becomes final later cannot lower the sum.
fn sum_forgiven_wh(revoked: &[RevokedAdvances]) -> i64 {
    let mut decisions = BTreeMap::new();
    for advances in revoked {
        let (sums_wh, limit_wh) =
            decisions.entry(advances.decision).or_insert((BTreeMap::<_, i64>::new(), advances.driver_limit_wh));
        *limit_wh = advances.driver_limit_wh.min(*limit_wh);
        for &(record, uncovered_wh) in &advances.uncovered_wh {
            *sums_wh.entry(record).or_default() += uncovered_wh;
        }
    }
    let excesses_wh =
        decisions.into_values().map(|(sums_wh, limit_wh)| sums_wh.into_values().max().unwrap_or(0) - limit_wh);
    excesses_wh.map(|excess_wh| excess_wh.max(0)).sum()
}
