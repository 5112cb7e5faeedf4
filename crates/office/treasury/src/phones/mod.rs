//! Members with several phones, or with a monthly limit.
//!
//! Each phone is a driver, with its own key, credit and position. The member's bank payments fund a shared balance in
//! money, from which the office grants each phone its share. Chargers know nothing of this.

pub(crate) mod balance;
pub(crate) mod invitations;
pub(crate) mod registry;
pub(crate) mod settlement;
mod shares;
pub(crate) mod statement;

#[derive(Debug, thiserror::Error)]
pub enum PhoneError {
    #[error("phone_name={0:?} must have 1 to 40 characters, and no slash")]
    InvalidName(String),
    #[error("monthly_limit_minor={0} must be from 0 to 1,000,000,000")]
    InvalidLimit(i64),
    #[error("member={member:?} already has a phone or an invitation with phone_name={name:?}")]
    NameInUse { member: String, name: String },
    #[error("member={member:?} already has phone_count={phone_count}, open invitations included, and can have no more")]
    TooManyPhones { member: String, phone_count: usize },
    #[error("member={0:?} has several phones; name one as MEMBER/PHONE, see `office phones list`")]
    SeveralPhones(String),
    #[error("this wallet is enrolled already; a further phone needs a new one")]
    WalletEnrolled,
    #[error(
        "the credit of phone={0:?} has not returned to its member yet, because chargers have not confirmed that it is unspent"
    )]
    CreditNotReturned(String),
}
