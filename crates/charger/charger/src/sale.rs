//! Offers, payments and receipts.

use cowbridge_ledger::{Account, Rejection, Violation};
use cowbridge_node::NodeError;
use cowbridge_protocol::{CHANNEL_STEP_COUNT, DriverId, LedgerFormat, PublicKey, Receipt, ReceiptTerms};
use cowbridge_sync::{ChannelOffer, Customer, Offer, Refusal};

use crate::authorization::Authorization;
use crate::pricing::QuotedPrice;
use crate::write_limit::WriteKind;
use crate::{Charger, Session};

impl Charger {
    pub(crate) fn make_offer(&self, customer: &Customer) -> Result<Offer, Refusal> {
        let Customer { driver, purchase, lacks_receipt, .. } = *customer;
        let draft = self.draft_account(driver)?;
        let channel = Some(draft.account.channel).filter(|channel| channel.number > 0).map(|channel| ChannelOffer {
            number: channel.number,
            position: if channel.has_current_link() { channel.position.into() } else { CHANNEL_STEP_COUNT },
            link: channel.has_current_link().then_some(channel.verified_link),
        });
        let last_receipt = lacks_receipt.then(|| self.reissue_receipt(&draft.account)).flatten().map(|receipt| {
            let is_running = self.list_open_sessions().any(|session| {
                session.sequence == receipt.terms.sequence
                    && purchase.is_some_and(|it| it.connector == session.connector)
            });
            (receipt, is_running)
        });
        let Account { escrow_wh, order_nonce, .. } = draft.account;
        let requested_wh = purchase.map_or(0, |purchase| purchase.requested_wh);
        let limit_wh = if requested_wh > 0 { self.limit_sale_wh(&draft, requested_wh) } else { 0 };
        Ok(Offer {
            escrow_wh,
            incoming_wh: draft.incoming_wh,
            advance_limit_wh: limit_wh.saturating_sub(escrow_wh),
            withheld_wh: if limit_wh < requested_wh { escrow_wh.saturating_sub(limit_wh) } else { 0 },
            order_nonce,
            payment_end: draft.account.get_last_payment().map_or(0, |sequence| sequence + 1),
            channel,
            last_receipt,
        })
    }

    /// Returns the last receipt of an account that is bound to the customer's key, even if that key is revoked or this
    /// charger is retired: every debit has a receipt that its payer can obtain.
    pub(crate) fn reissue_refused_customers_receipt(
        &self,
        customer: &Customer,
        is_signer: impl Fn(PublicKey) -> bool,
    ) -> Option<Receipt> {
        let state = self.node.get_own_state().ok()?;
        let account = &state.get_resident_account(state.find_account(customer.driver)?)?;
        let key = self.read_driver_key(customer.driver, account.get_key_record()).ok()?;
        is_signer(key).then(|| self.reissue_receipt(account))?
    }

    /// Returns the receipt of the account's last payment again.
    fn reissue_receipt(&self, account: &Account) -> Option<Receipt> {
        let (replica, sequence) = (self.node.get_replica(), account.get_last_payment()?);
        let (driver, paid_wh, advanced_wh) =
            self.node.get_own_state().ok()?.find_payment(&replica.read_entry(self.id, sequence)?)?;
        let entry_hash = replica.get_hash(self.id, sequence + 1)?;
        Some(self.sign_receipt(ReceiptTerms { charger: self.id, sequence, entry_hash, driver, paid_wh, advanced_wh }))
    }

    pub(crate) fn sign_receipt(&self, terms: ReceiptTerms) -> Receipt {
        Receipt::sign_memoized(self.node.get_replica().get_directory(), &self.node.get_identity().secret_key, terms)
    }

    /// Writes the payment durably and returns its receipt. A repeated payment gets the same receipt and no new session.
    pub(crate) fn take_payment(
        &mut self,
        (driver, connector): (DriverId, u16),
        (payment, price): (Authorization, &QuotedPrice),
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<Result<Receipt, Refusal>, NodeError> {
        let draft = match self.draft_account(driver) {
            Ok(draft) => draft,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if payment.is_repeated(&draft.account.channel) {
            return Ok(self.reissue_receipt(&draft.account).ok_or(Refusal::InvalidPayment));
        }
        let (amount_wh, escrow_wh) = (payment.get_amount_wh(), draft.account.escrow_wh);
        let advanced_wh = amount_wh.saturating_sub(escrow_wh);
        let can_log_pricing = self.node.get_replica().get_directory().can_write_format(LedgerFormat::VERSION_5);
        let admission = if matches!(payment, Authorization::Priced(_)) && !can_log_pricing {
            Err(Refusal::OutOfService)
        } else if !payment.continues_channel(&draft.account.channel) || !self.is_quote_valid(price, connector, time) {
            Err(Refusal::InvalidPayment)
        } else if amount_wh > self.limit_sale_wh(&draft, amount_wh) {
            Err(Refusal::NoEscrow)
        } else {
            // A deposit earns write budget, and costs its driver a top-up.
            self.check_connector(connector, is_connector_available)
                .and_then(|()| if draft.has_deposit() { Ok(()) } else { self.admit_write(driver, WriteKind::Payment) })
        };
        if let Err(refusal) = admission {
            return Ok(Err(refusal));
        }
        let mut operations = Vec::from_iter(self.draft_allowance_citation(advanced_wh > 0));
        let authorizations = payment.append_operations(draft.account_index, advanced_wh, &mut operations);
        operations.extend(self.draft_rate_selection(price));
        let claim = match self.append_draft(draft, operations, &authorizations, time) {
            Ok(claim) => claim,
            Err(NodeError::Rejected(rejection)) => return Ok(Err(explain_rejection(&rejection))),
            Err(error) => return Err(error),
        };
        let sequence = claim.length - 1;
        self.sessions.push(Session {
            sequence,
            connector,
            paid_wh: amount_wh,
            start_time: time,
            stop: None,
            progress: Default::default(),
            is_stop_requested: false,
            rate: price.rate,
        });
        self.guard_sessions();
        self.node.persist_own_log()?;
        self.sale_count += 1;
        tracing::info!(sequence, connector, paid_wh = amount_wh, "sold");
        Ok(Ok(self.sign_receipt(ReceiptTerms {
            charger: self.id,
            sequence,
            entry_hash: claim.hash,
            driver,
            paid_wh: amount_wh,
            advanced_wh,
        })))
    }

    pub(crate) fn check_connector(&self, connector: u16, is_available: &dyn Fn(u16) -> bool) -> Result<(), Refusal> {
        let is_in_use = connector != 0 && self.list_open_sessions().any(|session| session.connector == connector);
        if is_in_use || !is_available(connector) { Err(Refusal::ConnectorUnavailable) } else { Ok(()) }
    }
}

pub(crate) fn explain_rejection(rejection: &Rejection) -> Refusal {
    tracing::warn!(%rejection, "refusing a payment");
    match rejection {
        Rejection::Pending(_) => Refusal::Recovering,
        Rejection::Invalid(Violation::WriteBudgetExhausted | Violation::TooManyOpenSessions) => Refusal::OutOfService,
        Rejection::Invalid(_) => Refusal::InvalidPayment,
    }
}
