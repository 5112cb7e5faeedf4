//! One plug-in.

use std::sync::Arc;

use cowbridge_phone::{OrderedTransfer, PhoneContact, PlugIn};
use cowbridge_sync::Peer;
use parking_lot::Mutex;

use crate::error::WalletError;
use crate::types::{Outcome, Receipt, StopRequest, Transit, name_credits};
use crate::wallet::Wallet;

/// The phone's end of a contact. The app moves its bytes over any reliable, ordered stream.
#[derive(uniffi::Object)]
pub struct Contact {
    wallet: Arc<Wallet>,
    time: i64,
    /// Always locked before the wallet.
    state: Mutex<State>,
}

struct State {
    contact: PhoneContact,
    output: Vec<u8>,
    /// After an error or `finish`. The core must get no input after an error.
    has_ended: bool,
}

impl Contact {
    pub(crate) fn begin(wallet: Arc<Wallet>, plug_in: PlugIn) -> Result<Self, WalletError> {
        let (contact, output) = PhoneContact::begin(&mut wallet.phone.lock(), plug_in)?;
        Ok(Self { wallet, time: plug_in.time, state: State { contact, output, has_ended: false }.into() })
    }
}

#[uniffi::export]
impl Contact {
    /// Asks for a report even at a charger where the phone would stay anonymous. Without a purchase, the contact then
    /// moves no credit. Call it before `receive_bytes`.
    pub fn request_report(&self) {
        self.state.lock().contact.request_report();
    }

    /// Asks the charger to stop sessions that this driver has paid for. It implies `request_report`. Call it before `receive_bytes`.
    pub fn request_stop(&self, stop: StopRequest) {
        self.state.lock().contact.request_stop(stop);
    }

    /// Sets the rate that the driver has seen. By default it is that of `Wallet.find_rate`. Call it before `receive_bytes`.
    pub fn limit_price(&self, rate: cowbridge_protocol::Rate) {
        self.state.lock().contact.limit_price(cowbridge_phone::PriceLimit::Rate(rate));
    }

    /// Removes and returns the bytes to send, which may be none.
    pub fn take_output(&self) -> Vec<u8> {
        std::mem::take(&mut self.state.lock().output)
    }

    /// Takes bytes from the charger, in any fragmentation. An error ends the contact.
    pub fn receive_bytes(&self, input: Vec<u8>) -> Result<(), WalletError> {
        let mut state = self.state.lock();
        if state.has_ended {
            return Err(WalletError::Contact { reason: "the contact has ended".into() });
        }
        let result = state.contact.receive(&mut self.wallet.phone.lock(), &input);
        state.has_ended = result.is_err();
        state.output.extend(result?);
        Ok(())
    }

    /// Returns whether the contact needs no more input.
    pub fn is_done(&self) -> bool {
        let state = self.state.lock();
        state.has_ended || state.contact.is_done()
    }

    /// Call it at any time: the receipt arrives long before the updates. Until it has returned a receipt, repeating the
    /// purchase does not pay again.
    pub fn get_outcome(&self) -> Outcome {
        let state = self.state.lock();
        let (outcome, mut phone) = (state.contact.get_outcome(), self.wallet.phone.lock());
        // The receipt stands if this write fails, and the next save of the wallet repeats it.
        _ = phone.mark_outcome_seen(outcome);
        let charger = match outcome.peer {
            Some(Peer::Charger(charger)) => Some(charger),
            _ => None,
        };
        let nearest_credit = charger.map(|charger| phone.find_nearest_credit(charger, self.time)).unwrap_or_default();
        let name_transfer = |transfer: &OrderedTransfer| Transit {
            destination: phone.get_directory().format_charger(transfer.destination),
            amount_wh: transfer.amount_wh,
            arrival_time: transfer.arrival_time,
        };
        Outcome {
            charger: charger.map(|charger| phone.get_directory().format_charger(charger)),
            receipt: outcome.sale.as_ref().and_then(|sale| Some(Receipt::new(&phone, sale.as_ref().ok()?))),
            refusal: outcome.sale.as_ref().and_then(|sale| sale.as_ref().err().copied()),
            rate: outcome.rate,
            nearest_credit: name_credits(&phone, &nearest_credit),
            has_report: outcome.has_report,
            sessions: outcome.sessions.clone(),
            transfers: outcome.transfers.iter().map(name_transfer).collect(),
            vouchers: crate::vouchers::describe_vouchers(&phone, &outcome.vouchers),
            is_synced: outcome.is_synced,
        }
    }

    /// Ends the contact, complete or not, and saves the updates that it brought. A receipt is on disk without it.
    pub fn finish(&self) -> Result<(), WalletError> {
        self.state.lock().has_ended = true;
        Ok(self.wallet.phone.lock().save_relay(self.time)?)
    }
}
