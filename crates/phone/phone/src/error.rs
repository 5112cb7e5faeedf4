use cowbridge_protocol::{ChargerId, Outage, VerifyError};
use cowbridge_storage::StorageError;
use cowbridge_sync::ContactError;

#[derive(Debug, thiserror::Error)]
pub enum PhoneError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("there is no wallet here")]
    NoWallet,
    #[error("there is a wallet here already; refusing to overwrite its key")]
    WalletExists,
    #[error("the wallet belongs to another cooperative than the roster")]
    ForeignNetwork,
    #[error("the office's answer is for another wallet")]
    ForeignUpdate,
    #[error(
        "the wallet has presented a voucher as a guest, so it cannot become a member's; create another wallet, and if the \
         office has enrolled this one, have it run `replace-phone`"
    )]
    GuestWallet,
    #[error("the office's answer is invalid: {0}")]
    InvalidUpdate(#[from] VerifyError),
    #[error("charger={0} is unknown, retired or convicted")]
    UnusableCharger(ChargerId),
    #[error("charger={charger} is unavailable from start_time={} until end_time={}", outage.start_time, outage.end_time.unwrap_or(i64::MAX))]
    UnavailableCharger { charger: ChargerId, outage: Outage },
    #[error("the wallet cannot guess where to place credit among charger_count={0}; name the usual chargers first")]
    NoUsualChargers(usize),
    #[error("stop_time={stop_time} is a day or more before time={time}")]
    PastStop { stop_time: i64, time: i64 },
    #[error("the voucher is from another cooperative, or its link is damaged")]
    ForeignVoucher,
    #[error("the wallet already has {0} vouchers that are not redeemed; redeem or remove one first")]
    TooManyVouchers(usize),
    #[error("the wallet already has {0} planned stops; cancel one first")]
    TooManyPlans(usize),
}

impl From<PhoneError> for ContactError {
    fn from(error: PhoneError) -> Self {
        Self::Storage(error.to_string())
    }
}
