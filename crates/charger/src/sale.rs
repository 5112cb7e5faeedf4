//! Offers, payments and receipts.

use cowbridge_ledger::{Account, Rejection, Violation};
use cowbridge_node::NodeError;
use cowbridge_protocol::{
    CHANNEL_STEP_COUNT, DriverId, Operation, Receipt, ReceiptTerms, Signed, TransferOrder, count_steps,
};
use cowbridge_sync::{ChannelOffer, Offer, Payment, Refusal};

use crate::{Charger, Session};

impl Charger {
    pub(crate) fn make_offer(&self, driver: DriverId, lacks_receipt: bool) -> Result<Offer, Refusal> {
        let draft = self.draft_account(driver)?;
        let channel = Some(draft.account.channel).filter(|channel| channel.number > 0).map(|channel| ChannelOffer {
            number: channel.number,
            position: if channel.has_current_link() { channel.position.into() } else { CHANNEL_STEP_COUNT },
            link: channel.has_current_link().then_some(channel.verified_link),
        });
        let last_receipt = lacks_receipt.then(|| self.reissue_receipt(&draft.account)).flatten().map(|receipt| {
            let is_running = self.list_open_sessions().any(|session| session.sequence == receipt.terms.sequence);
            (receipt, is_running)
        });
        Ok(Offer { escrow_wh: draft.account.escrow_wh, incoming_wh: draft.incoming_wh, channel, last_receipt })
    }

    /// Returns the receipt of the account's last payment again.
    fn reissue_receipt(&self, account: &Account) -> Option<Receipt> {
        let (replica, sequence) = (self.node.get_replica(), account.get_last_payment()?);
        let (driver, paid_wh, advanced_wh) =
            self.node.get_own_state().ok()?.find_payment(&replica.read_entry(self.id, sequence)?)?;
        let entry_hash = replica.get_hash(self.id, sequence + 1)?;
        Some(self.sign_receipt(ReceiptTerms { charger: self.id, sequence, entry_hash, driver, paid_wh, advanced_wh }))
    }

    fn sign_receipt(&self, terms: ReceiptTerms) -> Receipt {
        let identity = self.node.get_identity();
        Receipt::sign(&identity.network, &identity.secret_key, terms)
    }

    /// Writes the payment durably and returns its receipt. A repeated payment gets the same receipt and no new session.
    pub(crate) fn take_payment(
        &mut self,
        (driver, connector): (DriverId, u16),
        (payment, repayment_orders): (&Payment, &[Signed<TransferOrder>]),
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<Result<Receipt, Refusal>, NodeError> {
        let draft = match self.draft_account(driver) {
            Ok(draft) => draft,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let channel = draft.account.channel;
        if (channel.number, u32::from(channel.position)) == (payment.channel_number, payment.position)
            && payment.position > 0
        {
            return Ok(self.reissue_receipt(&draft.account).ok_or(Refusal::InvalidPayment));
        }
        let (number, position) = payment
            .opening
            .as_ref()
            .map_or((channel.number, channel.position), |opening| (opening.value.channel.number, 0));
        let admission = if (number, u32::from(position) + count_steps(payment.amount_wh))
            != (payment.channel_number, payment.position)
            || !(payment.opening.is_some() || channel.has_current_link())
        {
            Err(Refusal::InvalidPayment)
        } else if payment.amount_wh > draft.account.escrow_wh && repayment_orders.is_empty() {
            Err(Refusal::NoEscrow)
        } else {
            self.check_connector(connector, is_connector_available).and_then(|()| self.admit_write(driver, time))
        };
        let (account, amount_wh) = (draft.account_index, payment.amount_wh);
        let advanced_wh = amount_wh.saturating_sub(draft.account.escrow_wh);
        let payment_operation = match admission.and_then(|()| match advanced_wh {
            0 => Ok(Operation::Payment { account, amount_wh }),
            _ => self.admit_advance((driver, account), (amount_wh, advanced_wh), repayment_orders, time),
        }) {
            Ok(operation) => operation,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let (mut operations, mut authorizations) = (Vec::new(), Vec::new());
        if let Some(opening) = &payment.opening {
            operations.push(Operation::OpenChannel { account, number, root: opening.value.root });
            authorizations.extend(opening.signature.as_bytes());
        }
        operations.push(payment_operation);
        authorizations.extend(payment.link);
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
        });
        self.guard_sessions();
        self.node.persist_own_log()?;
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

fn explain_rejection(rejection: &Rejection) -> Refusal {
    tracing::warn!(%rejection, "refusing a payment");
    match rejection {
        Rejection::Pending(_) => Refusal::Recovering,
        Rejection::Invalid(Violation::WriteBudgetExhausted | Violation::TooManyOpenSessions) => Refusal::OutOfService,
        Rejection::Invalid(_) => Refusal::InvalidPayment,
    }
}
