//! The validity rules: one entry applied to a log's state, entirely or not at all.

mod advance;
mod escrow;
mod recall;
mod voucher;

use std::num::NonZeroU32;
use std::sync::Arc;

use cowbridge_fba::{PlanId, PlanSwitch};
use cowbridge_protocol::codec::Reader;
use cowbridge_protocol::{
    AllowanceTerms, BlockRates, CHANNEL_STEP_COUNT, ChannelId, ChannelOpening, ChargerId, ChargerReport, DriverId,
    Entry, Epoch, FaultReport, KeyId, LinkRewind, OPENED_ACCOUNT, Operation, PricedPayment, PrivateRecord, PublicKey,
    RateSelection, RecordNumber, SalePricing, Signable, Signature, Signed, SingleUsePayment, TransferOrder,
    count_steps,
};

use crate::{
    Account, Authorizations, Channel, Citations, DatedReport, Dependency, LogState, OpenSession, Posting, PostingKind,
    Recalled, Rejection, Violation,
};

pub const MAX_OPEN_SESSION_COUNT: usize = 1_024;

/// A log pays for its operations, roughly by the byte, from a budget that only delivered energy and deposits refill. A
/// flood therefore ends by itself, costs real credit, or convicts its origin, and no rule needs a clock. See
/// `journal/decisions/agreement/write-budget.md`.
pub const WRITE_BUDGET_CAPACITY: u32 = 64 * 1_024;
const DELIVERED_WH_PER_BUDGET_UNIT: u32 = 4;
/// Pays for the costliest honest session: a new account, a channel, the payment and about two orders. A larger session
/// takes no more bytes, so anything above this would only fund a flood.
const MAX_SESSION_EARNINGS: u32 = 320;
const ALLOWANCE_CITATION_COST: u32 = 8;
const ACCOUNT_COST: u32 = 8;
const EPOCH_SELECTION_COST: u32 = 8;
/// Of a rate, or of what authorizes payments.
const SELECTION_COST: u32 = 4;
const REPORT_COST: u32 = 16;
const PAYMENT_COST: u32 = 32;
const SIGNED_OPERATION_COST: u32 = 96;
/// Beyond `PAYMENT_COST`.
const PAYMENT_SIGNATURE_COST: u32 = 48;

fn compute_session_earnings(delivered_wh: u32) -> u32 {
    (delivered_wh / DELIVERED_WH_PER_BUDGET_UNIT).min(MAX_SESSION_EARNINGS)
}

impl PostingKind {
    /// Returns what the operation adds to a write budget that is below its capacity.
    pub fn get_budget_change(&self) -> i32 {
        match *self {
            Self::OpenAccount { .. } => -(ACCOUNT_COST as i32),
            Self::SignPayment => -(PAYMENT_SIGNATURE_COST as i32),
            Self::Payment { .. } => -(PAYMENT_COST as i32),
            Self::OpenChannel { .. }
            | Self::TransferOut { .. }
            | Self::TransferRequest(_)
            | Self::ExpiringRequest(_) => -(SIGNED_OPERATION_COST as i32),
            Self::Deposit { .. } => SIGNED_OPERATION_COST as i32,
            Self::Close { paid_wh, returned_wh, .. } => compute_session_earnings(paid_wh - returned_wh) as i32,
            _ => 0,
        }
    }
}

enum Undo {
    SwitchPlan,
    SelectKey,
    OpenAccount,
    ChangeAccount(usize, Account),
    OpenSession,
    CloseSession(usize, OpenSession),
    TakeTransfer(ChargerId, Option<u32>),
    CiteAllowance(Option<(RecordNumber, AllowanceTerms)>),
    ChangeDebt(DriverId, u32),
    Recall(DriverId, Option<Recalled>),
    RedeemVoucher(Box<voucher::RedemptionUndo>),
}

pub(crate) struct Transition<'a, C> {
    state: &'a mut LogState,
    citations: &'a C,
    authorizations: Option<Reader<'a>>,
    verifies_authorizations: bool,
    write_budget: u32,
    selected_epoch: Epoch,
    deposit_base: u32,
    format_3_start: Option<NonZeroU32>,
    report: Option<ChargerReport>,
    faults: Option<Box<FaultReport>>,
    /// What the entry's payment must have signed, if its block has selected that.
    pricing: Option<SalePricing>,
    has_payment: bool,
    has_transfer_out: bool,
    /// The index that [`OPENED_ACCOUNT`] stands for.
    opened_account: Option<u32>,
    undo_log: Vec<Undo>,
}

impl<'a, C: Citations> Transition<'a, C> {
    pub(crate) fn new(state: &'a mut LogState, authorizations: Authorizations<'a>, citations: &'a C) -> Self {
        Self {
            write_budget: state.write_budget,
            selected_epoch: state.selected_epoch,
            deposit_base: state.declarations.deposit_base,
            format_3_start: state.declarations.format_3_start,
            report: None,
            faults: None,
            state,
            citations,
            verifies_authorizations: matches!(authorizations, Authorizations::Verify(_)),
            authorizations: match authorizations {
                Authorizations::Verify(bytes) | Authorizations::Known(bytes) => Some(Reader::new(bytes)),
                Authorizations::Absent => None,
            },
            pricing: None,
            has_payment: false,
            has_transfer_out: false,
            opened_account: None,
            undo_log: Vec::new(),
        }
    }

    pub(crate) fn run(mut self, entry: &Entry, postings: &mut Vec<Posting>) -> Result<(), Rejection> {
        if self.state.is_ended() {
            return Err(Violation::EndedLog.into());
        }
        let (posting_count, block_rates) = (postings.len(), self.compute_block_rates(entry));
        let minute = self.state.minute.wrapping_add_signed(entry.elapsed_minutes);
        self.pricing = block_rates.as_ref().and_then(|rates| rates.find_signed_pricing(minute));
        let result = entry
            .operations
            .iter()
            .try_for_each(|operation| self.post_operation(operation, postings))
            .and_then(|()| Ok(self.authorizations.take().map_or(Ok(()), Reader::finish)?));
        if result.is_err() {
            postings.truncate(posting_count);
            self.roll_back();
            return result;
        }
        self.state.length += 1;
        self.state.minute = minute;
        self.state.declarations.block_rates = block_rates;
        self.state.write_budget = self.write_budget;
        self.state.selected_epoch = self.selected_epoch;
        self.state.declarations.deposit_base = self.deposit_base;
        self.state.declarations.format_3_start = self.format_3_start;
        if self.faults.is_some() {
            self.state.declarations.faults = self.faults;
        }
        if let Some(report) = self.report {
            self.state.declarations.last_report = Some(DatedReport { report, minute: self.state.minute });
        }
        Ok(())
    }

    /// Returns the block's selections after `entry`, or `None` if the block has no `SelectSigning` up to there.
    #[inline]
    fn compute_block_rates(&self, entry: &Entry) -> Option<Arc<BlockRates>> {
        let mut rates = self.state.get_block_rates().cloned();
        let changes_rates = |operation: &Operation| match operation {
            Operation::SelectSigning { .. } => true,
            Operation::SelectRate(_) => rates.is_some(),
            _ => false,
        };
        if entry.operations.iter().any(changes_rates) {
            Arc::make_mut(rates.get_or_insert_default()).push_entry(entry);
        }
        rates
    }

    fn roll_back(self) {
        let state = self.state;
        for undo in self.undo_log.into_iter().rev() {
            match undo {
                Undo::OpenAccount => state.accounts.pop(),
                Undo::SelectKey => _ = state.declarations.key_selections.pop(),
                Undo::SwitchPlan => _ = state.plan_switches.pop(),
                Undo::ChangeAccount(index, account) => state.accounts.set(index, account),
                Undo::OpenSession => _ = state.open_sessions.pop(),
                Undo::CloseSession(index, session) => state.open_sessions.insert(index, session),
                Undo::TakeTransfer(source, Some(end)) => _ = state.transfer_ends.insert(source, end),
                Undo::TakeTransfer(source, None) => _ = state.transfer_ends.remove(&source),
                Undo::CiteAllowance(allowance) => state.advances.allowance = allowance,
                Undo::Recall(driver, Some(recalled)) => _ = state.recalls.insert(driver, recalled),
                Undo::Recall(driver, None) => _ = state.recalls.remove(&driver),
                Undo::RedeemVoucher(undo) => undo.apply_to(state),
                Undo::ChangeDebt(driver, debt_wh) => _ = state.advances.set_debt(driver, debt_wh),
            }
        }
    }

    fn post_operation(&mut self, operation: &Operation, postings: &mut Vec<Posting>) -> Result<(), Rejection> {
        match *operation {
            Operation::SelectEpoch(epoch) => {
                (self.selected_epoch, self.deposit_base) = (epoch, 0);
                return Ok(self.spend_budget(EPOCH_SELECTION_COST)?);
            }
            // It costs no write budget, because it can occur only once.
            Operation::SelectFormat => {
                let previous_start = self.format_3_start.replace(NonZeroU32::MIN.saturating_add(self.state.length));
                return previous_start.map_or(Ok(()), |_| Err(Violation::RepeatedFormatSelection.into()));
            }
            Operation::SelectKey(id) => return self.select_key(id),
            Operation::SwitchPlan { record } => return self.switch_plan(self.resolve_record(record)),
            Operation::SelectRate(selection) => return self.select_rate(selection),
            Operation::SelectSigning { .. } => return Ok(self.spend_budget(SELECTION_COST)?),
            Operation::EndLog => return Ok(self.end_log()?),
            Operation::ContinueLog(_) if self.state.length == 0 => return Ok(()),
            Operation::ContinueLog(_) => return Err(Violation::MisplacedContinuation.into()),
            Operation::Report(report) => {
                self.report = Some(report);
                return Ok(self.spend_budget(REPORT_COST)?);
            }
            Operation::FaultReport(ref report) => {
                self.faults = Some(report.clone());
                return Ok(self.spend_budget(REPORT_COST + report.count_bytes() as u32)?);
            }
            Operation::CiteAllowance { record } => {
                self.spend_budget(ALLOWANCE_CITATION_COST)?;
                return self.cite_allowance(self.resolve_record(record));
            }
            Operation::AdvancedPayment { account, amount_wh, advanced_wh, record } => {
                self.cite_allowance(self.resolve_record(record))?;
                postings.push(self.advance_shortfall(account, (amount_wh, advanced_wh))?);
            }
            Operation::ExtendedPayment { account, amount_wh, advanced_wh: advanced_wh @ 1.., .. } => {
                postings.push(self.advance_shortfall(account, (amount_wh, advanced_wh))?);
            }
            _ => {}
        }
        let posting = self.apply_operation(operation)?;
        let driver = posting.driver;
        postings.push(posting);
        postings.extend(self.repay_debt(driver));
        if matches!(operation, Operation::ExtendedPayment { is_signed: true, .. })
            || self.pricing.is_some() && operation.is_payment()
        {
            postings.push(Posting { driver, kind: PostingKind::SignPayment });
        }
        Ok(())
    }

    fn apply_operation(&mut self, operation: &Operation) -> Result<Posting, Rejection> {
        match *operation {
            Operation::SelectEpoch(_)
            | Operation::SelectFormat
            | Operation::SelectKey(_)
            | Operation::SelectRate(_)
            | Operation::SelectSigning { .. }
            | Operation::EndLog
            | Operation::ContinueLog(_)
            | Operation::Report(_)
            | Operation::FaultReport(_)
            | Operation::SwitchPlan { .. }
            | Operation::CiteAllowance { .. } => {
                unreachable!("post_operation handles these")
            }
            Operation::OpenAccount { driver } => self.open_account(driver),
            Operation::BindKey { account, record } => self.change_account(account, |this, account| {
                let (record, guest_key) = (this.resolve_record(record), this.find_guest_key(account));
                match this.citations.get_record(record) {
                    // The key stays, and so must everything that makes its authorizations single-use.
                    Some(PrivateRecord::DriverKey { driver, key: key @ Some(_) })
                        if (driver, key) == (account.driver, guest_key) =>
                    {
                        account.key_record_end = (record + 1).into();
                        return Ok(PostingKind::BindKey { record });
                    }
                    Some(PrivateRecord::DriverKey { driver, key }) if driver == account.driver => {
                        // A restored office can enrol the same key again. A partial state may lack the earlier record.
                        if key.is_some() && this.state.unknown_escrows.is_none() && this.find_key(account)? == key {
                            return Err(Violation::StaleRecord(record).into());
                        }
                    }
                    // The record's content matters only to `find_key`, which reads it again.
                    None if this.state.unknown_escrows.is_some() => {}
                    _ => return Err(Dependency::Record(record).into()),
                }
                if Some(record) <= account.get_key_record() {
                    return Err(Violation::StaleRecord(record).into());
                }
                // The key changes, so nothing signed under an earlier key can be replayed.
                (account.order_nonce, account.channel) = (0, Channel::default());
                account.key_record_end = (record + 1).into();
                Ok(PostingKind::BindKey { record })
            }),
            Operation::Deposit { account, record } => self.deposit_grant(account, self.resolve_record(record)),
            Operation::RelativeDeposit { account, distance } => {
                let offset = self.deposit_base.wrapping_add_signed(distance);
                self.deposit_base = self.deposit_base.max(offset);
                self.deposit_grant(account, self.resolve_record(offset.into()))
            }
            Operation::OpenChannel { account, number, root } => self.change_account(account, |this, account| {
                this.spend_budget(SIGNED_OPERATION_COST)?;
                if number <= account.channel.number {
                    return Err(Violation::ChannelReused { number, previous_number: account.channel.number }.into());
                }
                account.channel = Channel::new(number, root);
                this.check_signature(account, &ChannelOpening { channel: this.get_channel_id(account), root })?;
                Ok(PostingKind::OpenChannel { number })
            }),
            Operation::Payment { account: index, amount_wh }
            | Operation::AdvancedPayment { account: index, amount_wh, .. } => self
                .change_account(index, |this, account| {
                    this.pay(this.resolve_account(index), account, amount_wh, false)
                }),
            Operation::ExtendedPayment { account: index, amount_wh, is_signed, .. } => self
                .change_account(index, |this, account| {
                    this.pay(this.resolve_account(index), account, amount_wh, is_signed)
                }),
            Operation::Recall { account, record, amount_wh } => self.change_account(account, |this, account| {
                this.recall_escrow(account, this.resolve_record(record), amount_wh)
            }),
            Operation::RedeemVoucher { account, record, ref redemption } => self
                .change_account(account, |this, account| {
                    this.redeem_voucher(account, this.resolve_record(record), redemption)
                }),
            Operation::Close { session_index, returned_wh, duration_minutes } => {
                let session = self.state.open_sessions.get(session_index as usize).copied();
                let session = session.filter(|session| returned_wh <= session.paid_wh);
                let session = session.ok_or(Violation::MalformedClose { session_index, returned_wh })?;
                self.state.open_sessions.remove(session_index as usize);
                self.undo_log.push(Undo::CloseSession(session_index as usize, session));
                let OpenSession { sequence: payment_sequence, account, paid_wh } = session;
                self.earn_budget(compute_session_earnings(paid_wh - returned_wh));
                self.change_account(account, |_, account| {
                    // This cannot fail: an honest charger must always be able to close.
                    account.escrow_wh = account.escrow_wh.saturating_add(returned_wh);
                    Ok(PostingKind::Close { payment_sequence, paid_wh, returned_wh, duration_minutes })
                })
            }
            Operation::TransferOut { account, destination, amount_wh, limit_wh, nonce } => {
                self.change_account(account, |this, account| {
                    let (driver, source) = (account.driver, this.state.log);
                    this.transfer_out(
                        account,
                        TransferOrder { driver, source, destination, limit_wh, nonce },
                        amount_wh,
                    )
                })
            }
            Operation::TransferIn { account, source, sequence } => {
                self.change_account(account, |this, account| this.transfer_in(account, source, sequence))
            }
            Operation::TransferRequest(ref order) => {
                // The source checks the signature, because it alone acts on the order.
                self.spend_budget(SIGNED_OPERATION_COST)?;
                Ok(Posting { driver: order.value.driver, kind: PostingKind::TransferRequest(order.clone()) })
            }
            Operation::ExpiringRequest(value) => {
                self.spend_budget(SIGNED_OPERATION_COST)?;
                let order = self.read_signature(value.driver)?.map(|signature| Box::new(Signed { value, signature }));
                Ok(Posting { driver: value.driver, kind: PostingKind::ExpiringRequest(order) })
            }
        }
    }

    /// It costs no write budget: a log switches at most once per plan, and must always be able to.
    fn switch_plan(&mut self, record: RecordNumber) -> Result<(), Rejection> {
        let plan = PlanId::Published(record);
        if self.state.plan_switches.last().is_some_and(|last| last.plan >= plan) {
            return Err(Violation::StaleRecord(record).into());
        }
        if !self.citations.is_plan_for(self.state.log, record) && self.state.unknown_escrows.is_none() {
            return Err(Dependency::Record(record).into());
        }
        self.state.plan_switches.push(PlanSwitch { plan, length: self.state.length + 1 });
        self.undo_log.push(Undo::SwitchPlan);
        Ok(())
    }

    /// The terminal entry switches to the plan that nobody follows. It costs no write budget, which may be used up.
    fn end_log(&mut self) -> Result<(), Violation> {
        if self.state.is_ended() {
            return Err(Violation::EndedLog);
        }
        self.state.plan_switches.push(PlanSwitch { plan: PlanId::PENDING, length: self.state.length + 1 });
        self.undo_log.push(Undo::SwitchPlan);
        Ok(())
    }

    /// It costs no write budget, like a switch. A partial state waits for the key too: under any other, the next entry
    /// would be garbage that convicts its origin.
    fn select_key(&mut self, id: KeyId) -> Result<(), Rejection> {
        let selections = &mut self.state.declarations.key_selections;
        if selections.iter().any(|&(selected, _)| selected == id) {
            return Err(Violation::RepeatedKeySelection(id).into());
        }
        if !self.citations.has_ledger_key(id) {
            return Err(Dependency::Key(id).into());
        }
        selections.push((id, self.state.length + 1));
        self.undo_log.push(Undo::SelectKey);
        Ok(())
    }

    /// No amount depends on the rate, so voters require only that its record exists: whoever books the final entry can
    /// then read the price. The office checks that the rate applied to this charger.
    fn select_rate(&mut self, selection: RateSelection) -> Result<(), Rejection> {
        if let RateSelection::Cited(id) = selection
            && !self.citations.is_tariff(id.record)
            && self.state.unknown_escrows.is_none()
        {
            return Err(Dependency::Record(id.record).into());
        }
        Ok(self.spend_budget(SELECTION_COST)?)
    }

    fn resolve_record(&self, offset: RecordNumber) -> RecordNumber {
        self.selected_epoch.get_first_number() + offset
    }

    fn resolve_account(&self, index: u32) -> u32 {
        self.opened_account.filter(|_| index == OPENED_ACCOUNT).unwrap_or(index)
    }

    fn change_account(
        &mut self,
        index: u32,
        change: impl FnOnce(&mut Self, &mut Account) -> Result<PostingKind, Rejection>,
    ) -> Result<Posting, Rejection> {
        let index = self.resolve_account(index);
        let previous = self.state.read_account(index, self.citations)?;
        let mut account = previous;
        let kind = change(self, &mut account)?;
        self.state.accounts.set(index as usize, account);
        self.undo_log.push(Undo::ChangeAccount(index as usize, previous));
        Ok(Posting { driver: account.driver, kind })
    }

    fn open_account(&mut self, driver: DriverId) -> Result<Posting, Rejection> {
        self.spend_budget(ACCOUNT_COST)?;
        if self.state.find_account(driver).is_some() {
            return Err(Violation::DuplicateAccount(driver).into());
        }
        let account = Account::open(driver, self.state.log, self.citations.get_founders())?;
        self.state.accounts.push(account);
        self.opened_account = Some(self.state.accounts.len() as u32 - 1);
        self.undo_log.push(Undo::OpenAccount);
        Ok(Posting { driver, kind: PostingKind::OpenAccount { opening_wh: account.escrow_wh } })
    }

    fn deposit_grant(&mut self, index: u32, record: RecordNumber) -> Result<Posting, Rejection> {
        self.change_account(index, |this, account| {
            if this.find_guest_key(account).is_some() {
                return Err(Violation::Unauthorized(account.driver).into());
            }
            let total_wh = match this.citations.get_record(record) {
                Some(PrivateRecord::Grant(grant)) if grant.driver == account.driver => grant.find_total(this.state.log),
                _ => None,
            };
            let total_wh = this.resolve_citation(account.driver, total_wh, Dependency::Record(record))?;
            let amount_wh = total_wh.unwrap_or(0).saturating_sub(account.deposited_wh);
            if amount_wh == 0 && total_wh.is_some() {
                return Err(Violation::StaleRecord(record).into());
            }
            account.deposited_wh += amount_wh;
            this.credit_account(account, amount_wh)?;
            this.earn_budget(SIGNED_OPERATION_COST);
            Ok(PostingKind::Deposit { record, amount_wh })
        })
    }

    fn pay(
        &mut self,
        index: u32,
        account: &mut Account,
        amount_wh: u32,
        is_signed: bool,
    ) -> Result<PostingKind, Rejection> {
        if std::mem::replace(&mut self.has_payment, true) {
            return Err(Violation::RepeatedOperation.into());
        }
        if self.state.open_sessions.len() >= MAX_OPEN_SESSION_COUNT {
            return Err(Violation::TooManyOpenSessions.into());
        }
        self.spend_budget(PAYMENT_COST)?;
        self.debit_account(account, amount_wh)?;
        if is_signed || self.pricing.is_some() {
            self.spend_channel_number(account, amount_wh)?
        } else {
            self.spend_links(account, amount_wh)?
        }
        account.payment_end = self.state.length + 1;
        self.state.open_sessions.push(OpenSession { sequence: self.state.length, account: index, paid_wh: amount_wh });
        self.undo_log.push(Undo::OpenSession);
        Ok(PostingKind::Payment { amount_wh })
    }

    fn spend_links(&mut self, account: &mut Account, amount_wh: u32) -> Result<(), Rejection> {
        let position = u32::from(account.channel.position) + count_steps(amount_wh);
        if account.channel.number == 0 || position > CHANNEL_STEP_COUNT {
            return Err(Violation::ChannelExhausted(account.driver).into());
        }
        let (channel_id, channel) = (self.get_channel_id(account), &mut account.channel);
        channel.position = position as u16;
        if let Some(reader) = &mut self.authorizations {
            let link = reader.read_array().map_err(|_| Violation::Unauthorized(account.driver))?;
            let step_count = position.saturating_sub(channel.verified_position.into());
            let rewind = LinkRewind { step_count, channel: channel_id, position, link };
            if self.verifies_authorizations && self.citations.rewind_link(&rewind) != channel.verified_link {
                return Err(Violation::Unauthorized(account.driver).into());
            }
            (channel.verified_position, channel.verified_link) = (channel.position, link);
        }
        Ok(())
    }

    /// Leaves the account with its next channel, used up.
    fn spend_channel_number(&mut self, account: &mut Account, amount_wh: u32) -> Result<(), Rejection> {
        self.spend_budget(PAYMENT_SIGNATURE_COST)?;
        let number = account.channel.number.checked_add(1).ok_or(Violation::ChannelExhausted(account.driver))?;
        account.channel = Channel { number, position: CHANNEL_STEP_COUNT as u16, ..Channel::default() };
        let channel = self.get_channel_id(account);
        match self.pricing {
            Some(pricing) => self.check_signature(account, &PricedPayment { channel, amount_wh, pricing }),
            None => self.check_signature(account, &SingleUsePayment { channel, amount_wh }),
        }
    }

    fn transfer_out(
        &mut self,
        account: &mut Account,
        order: TransferOrder,
        amount_wh: u32,
    ) -> Result<PostingKind, Rejection> {
        if std::mem::replace(&mut self.has_transfer_out, true) {
            return Err(Violation::RepeatedOperation.into());
        }
        self.spend_budget(SIGNED_OPERATION_COST)?;
        if order.destination == order.source || amount_wh > order.limit_wh {
            return Err(Violation::MalformedTransfer.into());
        }
        if order.nonce <= account.order_nonce {
            return Err(Violation::OrderReused { nonce: order.nonce, previous_nonce: account.order_nonce }.into());
        }
        account.order_nonce = order.nonce;
        self.debit_account(account, amount_wh)?;
        self.check_signature(account, &order)?;
        Ok(PostingKind::TransferOut { destination: order.destination, amount_wh })
    }

    fn transfer_in(
        &mut self,
        account: &mut Account,
        source: ChargerId,
        sequence: u32,
    ) -> Result<PostingKind, Rejection> {
        if source == self.state.log {
            return Err(Violation::MalformedTransfer.into());
        }
        if self.state.has_passed_transfer(source, sequence) {
            return Err(Violation::TransferReused { log: source, sequence }.into());
        }
        let transfer = self
            .citations
            .get_final_transfer(source, sequence)
            .filter(|transfer| (transfer.driver, transfer.destination) == (account.driver, self.state.log));
        let transfer =
            self.resolve_citation(account.driver, transfer, Dependency::Transfer { log: source, sequence })?;
        let amount_wh = transfer.map_or(0, |transfer| transfer.amount_wh);
        self.credit_account(account, amount_wh)?;
        // A partial state takes any `sequence`, also `u32::MAX`.
        let previous_end = self.state.transfer_ends.insert(source, sequence.saturating_add(1));
        self.undo_log.push(Undo::TakeTransfer(source, previous_end));
        Ok(PostingKind::TransferIn { source, sequence, amount_wh })
    }

    fn get_channel_id(&self, account: &Account) -> ChannelId {
        ChannelId { driver: account.driver, charger: self.state.log, number: account.channel.number }
    }

    /// Consumes the next authorization as a signature of `driver`, unless the authorizations are absent.
    fn read_signature(&mut self, driver: DriverId) -> Result<Option<Signature>, Violation> {
        let bytes = self.authorizations.as_mut().map(Reader::read_array).transpose();
        Ok(bytes.map_err(|_| Violation::Unauthorized(driver))?.map(Signature::from_bytes))
    }

    /// Consumes the next authorization as the driver's signature of `value`.
    fn check_signature(&mut self, account: &Account, value: &impl Signable) -> Result<(), Rejection> {
        let Some(signature) = self.read_signature(account.driver)? else { return Ok(()) };
        let is_valid = !self.verifies_authorizations
            || self.find_key(account)?.is_some_and(|key| key.verify(self.citations.get_network(), value, &signature));
        if is_valid { Ok(()) } else { Err(Violation::Unauthorized(account.driver).into()) }
    }

    fn find_key(&self, account: &Account) -> Result<Option<PublicKey>, Dependency> {
        let Some(record) = account.get_key_record() else {
            let founder = self.citations.get_founders().read_founder(account.driver)?;
            return Ok(founder.map(|member| member.key).or_else(|| self.find_guest_key(account)));
        };
        match self.citations.get_record(record) {
            Some(PrivateRecord::DriverKey { key, .. }) => Ok(key),
            _ => Err(Dependency::Record(record)),
        }
    }

    fn spend_budget(&mut self, cost: u32) -> Result<(), Violation> {
        self.write_budget = self.write_budget.checked_sub(cost).ok_or(Violation::WriteBudgetExhausted)?;
        Ok(())
    }

    fn earn_budget(&mut self, amount: u32) {
        self.write_budget = (self.write_budget + amount).min(WRITE_BUDGET_CAPACITY);
    }
}
