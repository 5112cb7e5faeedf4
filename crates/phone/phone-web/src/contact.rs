//! The one contact that a wallet can have at a time.

use cowbridge_phone::{PhoneContact, PlugIn, PriceLimit};
use cowbridge_protocol::ChargerId;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Peer, StopRequest};
use serde::Deserialize;
use ts_rs::TS;
use wasm_bindgen::prelude::*;

use crate::Wallet;
use crate::error::ErrorCode::{ContactFailed, WalletDamaged, WrongCharger};
use crate::error::WithCode;
use crate::prices::TariffRate;
use crate::views::{convert_value, describe_outcome};

const NO_CONTACT: &str = "no contact has begun";

#[derive(Default, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Purchase {
    amount_wh: u32,
    connector: u16,
    /// What the screen has shown. The wallet pays no more credit per kWh.
    #[ts(optional)]
    rate: Option<TariffRate>,
}

#[derive(Default, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
#[ts(optional_fields)]
pub(crate) struct ContactRequest {
    /// Ends the contact before the wallet identifies itself, if another charger answers.
    expected_charger: Option<ChargerId>,
    purchase: Option<Purchase>,
    stop_sequence: Option<u32>,
    /// Asks for the credit at this charger even where the wallet would stay anonymous. It implies `omitsOrders`.
    requests_balance: Option<bool>,
    /// Moves no credit.
    omits_orders: Option<bool>,
    /// Sends nothing that must be stored first: no payment and no order.
    is_volatile: Option<bool>,
}

pub(crate) struct Contact {
    contact: PhoneContact,
    expected_peer: Option<Peer>,
    has_gossiped: bool,
}

#[wasm_bindgen]
impl Wallet {
    /// Returns the first bytes to send.
    #[wasm_bindgen(js_name = beginContact)]
    pub fn begin_contact(&mut self, request: JsValue, time: f64) -> Result<Vec<u8>, JsValue> {
        let request: ContactRequest = serde_wasm_bindgen::from_value(request)?;
        let is_volatile = request.is_volatile == Some(true);
        let Purchase { amount_wh: requested_wh, connector, rate } =
            request.purchase.filter(|_| !is_volatile).unwrap_or_default();
        let plug_in = PlugIn { time: time as i64, requested_wh, connector, window_bytes: DEFAULT_WINDOW_BYTES };
        let (mut contact, output) = PhoneContact::begin(&mut self.phone, plug_in).with_code(ContactFailed)?;
        if let Some(rate) = rate {
            contact.limit_price(PriceLimit::Rate(rate.into()));
        }
        if request.requests_balance == Some(true) {
            contact.request_report();
        }
        if is_volatile || request.omits_orders == Some(true) {
            contact.omit_orders();
        }
        if let Some(sequence) = request.stop_sequence {
            contact.request_stop(StopRequest::Session { sequence });
        }
        let expected_peer = request.expected_charger.map(Peer::Charger);
        self.contact = Some(Contact { contact, expected_peer, has_gossiped: false });
        Ok(output)
    }

    /// Returns the bytes to send. A call stops at the end of the sale. The whole relay cache must be loaded before the
    /// next one.
    #[wasm_bindgen(js_name = receiveBytes)]
    pub fn receive_bytes(&mut self, bytes: &[u8]) -> Result<Vec<u8>, JsValue> {
        let Contact { contact, expected_peer, has_gossiped } =
            self.contact.as_mut().ok_or(NO_CONTACT).with_code(ContactFailed)?;
        *has_gossiped = contact.get_outcome().is_sale_done;
        let receive = if *has_gossiped { PhoneContact::receive } else { PhoneContact::receive_sale };
        let output = receive(contact, &mut self.phone, bytes).with_code(ContactFailed)?;
        // The app tracks which receipts have been on screen, and shows the others instead of the payment form.
        self.phone.mark_receipts_seen(|_| true).with_code(WalletDamaged)?;
        // A label outlasts the charger's move to a successor log.
        let find_voter = |peer| match peer {
            Peer::Charger(log) => Some(self.phone.get_directory().get_voter(log)),
            Peer::Office => None,
        };
        match contact.get_outcome().peer.zip(*expected_peer) {
            Some((peer, expected)) if find_voter(peer) != find_voter(expected) => {
                Err(WrongCharger.build_error(format!("peer={peer:?} is not expected_peer={expected:?}")))
            }
            _ => Ok(output),
        }
    }

    #[wasm_bindgen(js_name = getOutcome)]
    pub fn get_outcome(&self, time: f64) -> Result<JsValue, JsValue> {
        let Contact { contact, .. } = self.contact.as_ref().ok_or(NO_CONTACT).with_code(ContactFailed)?;
        convert_value(&describe_outcome(&self.phone, contact.get_outcome(), time as i64))
    }

    /// Ends the contact, complete or not, and saves the updates that it has brought.
    #[wasm_bindgen(js_name = endContact)]
    pub fn end_contact(&mut self, time: f64) -> Result<(), JsValue> {
        match self.contact.take() {
            Some(Contact { has_gossiped: true, .. }) => self.phone.save_relay(time as i64).with_code(WalletDamaged),
            _ => Ok(()),
        }
    }
}
