//! The wallet's vouchers, as the app adds and shows them.

use cowbridge_phone::{HeldVoucher, Phone, PhoneError};
use cowbridge_protocol::{ChargerId, VoucherHash, VoucherTicket};
use cowbridge_sync::VoucherResult;
use serde::Serialize;
use ts_rs::TS;
use wasm_bindgen::prelude::*;

use crate::Wallet;
use crate::error::ErrorCode::{ForeignVoucher, InvalidVoucher, TooManyVouchers, WalletDamaged};
use crate::error::WithCode;

#[derive(Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub(crate) enum VoucherState {
    /// No charger has answered.
    Waiting,
    Unknown,
    Refused,
    Redeemed,
    AlreadyUsed,
    Blocked,
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Voucher {
    code: String,
    state: VoucherState,
    is_pending: bool,
    /// `null` for a typed code that no charger has recognized.
    charger: Option<ChargerId>,
    /// The charger that has answered last, and when.
    answer: Option<(ChargerId, i64)>,
    /// Both are 0 until it is redeemed.
    amount_wh: u32,
    value_minor: u32,
    /// In hexadecimal, once it is redeemed. The office lists the hashes that it has booked.
    hash: Option<String>,
}

pub(crate) fn describe_vouchers(phone: &Phone) -> Vec<Voucher> {
    let network = phone.get_directory().get_network();
    let describe_voucher = |held: &HeldVoucher| {
        let (state, amount_wh, value_minor) = match held.answer.map(|answer| answer.result) {
            None => (VoucherState::Waiting, 0, 0),
            Some(VoucherResult::Unknown) => (VoucherState::Unknown, 0, 0),
            Some(VoucherResult::Refused(_)) => (VoucherState::Refused, 0, 0),
            Some(VoucherResult::Redeemed { amount_wh, value_minor }) => {
                (VoucherState::Redeemed, amount_wh, value_minor)
            }
            Some(VoucherResult::AlreadyUsed) => (VoucherState::AlreadyUsed, 0, 0),
            Some(VoucherResult::Blocked) => (VoucherState::Blocked, 0, 0),
        };
        let compute_hash = |charger| {
            hex::encode(
                VoucherHash::compute(network, charger, &held.ticket.code.derive_key(network).get_public_key()).0,
            )
        };
        Voucher {
            code: held.ticket.code.to_string(),
            state,
            is_pending: held.is_pending(),
            charger: held.find_charger(),
            answer: held.answer.map(|answer| (answer.charger, answer.time)),
            amount_wh,
            value_minor,
            hash: held.find_charger().filter(|_| amount_wh > 0).map(compute_hash),
        }
    };
    phone.list_vouchers().iter().map(describe_voucher).collect()
}

#[wasm_bindgen]
impl Wallet {
    /// `text` is a code, or the link in a voucher's QR code.
    #[wasm_bindgen(js_name = addVoucher)]
    pub fn add_voucher(&mut self, text: &str) -> Result<(), JsValue> {
        match self.phone.add_voucher(text.parse::<VoucherTicket>().with_code(InvalidVoucher)?) {
            Err(error @ PhoneError::ForeignVoucher) => Err(error).with_code(ForeignVoucher),
            Err(error @ PhoneError::TooManyVouchers(_)) => Err(error).with_code(TooManyVouchers),
            result => result.with_code(WalletDamaged),
        }
    }

    #[wasm_bindgen(js_name = removeVoucher)]
    pub fn remove_voucher(&mut self, code: &str) -> Result<(), JsValue> {
        self.phone.remove_voucher(code.parse().with_code(InvalidVoucher)?).with_code(WalletDamaged)
    }
}
