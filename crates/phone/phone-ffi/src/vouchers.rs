//! The wallet's vouchers.

use cowbridge_phone::{HeldVoucher, Phone};
use cowbridge_protocol::{VoucherCode, VoucherTicket};
use cowbridge_sync::{Refusal, VoucherResult};

use crate::error::WalletError;
use crate::wallet::Wallet;

#[derive(uniffi::Enum)]
pub enum VoucherState {
    /// No charger has answered.
    Waiting,
    /// The last charger is not the voucher's, or lacks its record. The wallet presents it again.
    Unknown,
    /// The voucher is unchanged, and the wallet presents it again.
    Refused {
        refusal: Refusal,
    },
    Redeemed {
        amount_wh: u32,
        value_minor: u32,
    },
    /// Another driver has the credit.
    AlreadyUsed,
    Blocked,
}

#[derive(uniffi::Record)]
pub struct Voucher {
    pub code: String,
    /// Unset for a typed code that no charger has recognized.
    pub charger: Option<String>,
    pub state: VoucherState,
}

pub(crate) fn describe_vouchers(phone: &Phone, vouchers: &[HeldVoucher]) -> Vec<Voucher> {
    let describe_voucher = |held: &HeldVoucher| Voucher {
        code: held.ticket.code.to_string(),
        charger: held.find_charger().map(|charger| phone.get_directory().format_charger(charger)),
        state: held.answer.map_or(VoucherState::Waiting, |answer| match answer.result {
            VoucherResult::Unknown => VoucherState::Unknown,
            VoucherResult::Refused(refusal) => VoucherState::Refused { refusal },
            VoucherResult::Redeemed { amount_wh, value_minor } => VoucherState::Redeemed { amount_wh, value_minor },
            VoucherResult::AlreadyUsed => VoucherState::AlreadyUsed,
            VoucherResult::Blocked => VoucherState::Blocked,
        }),
    };
    vouchers.iter().map(describe_voucher).collect()
}

#[uniffi::export]
impl Wallet {
    /// Stores a typed code, or the link in a QR code, which the next contact with its charger redeems. A wallet that is not
    /// enrolled becomes a guest's.
    pub fn add_voucher(&self, text: String) -> Result<(), WalletError> {
        Ok(self.phone.lock().add_voucher(text.parse::<VoucherTicket>().map_err(WalletError::reject_input)?)?)
    }

    /// Forgets a voucher. Credit that it has brought stays.
    pub fn remove_voucher(&self, code: String) -> Result<(), WalletError> {
        Ok(self.phone.lock().remove_voucher(code.parse::<VoucherCode>().map_err(WalletError::reject_input)?)?)
    }

    /// Returns them in the order of their addition.
    pub fn list_vouchers(&self) -> Vec<Voucher> {
        let phone = self.phone.lock();
        describe_vouchers(&phone, phone.list_vouchers())
    }

    /// Returns whether the wallet belongs to no member. Its credit then exists only here and in its backups.
    pub fn is_guest(&self) -> bool {
        self.phone.lock().is_guest()
    }
}
