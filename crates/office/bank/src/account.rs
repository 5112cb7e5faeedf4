//! Validated account and bank identifiers.

use std::str::FromStr;

use iban::IbanLike;

use crate::BankError;

/// Removes white space and converts to upper case, which gives the electronic form of an IBAN, BIC or reference.
pub(crate) fn normalize_code(text: &str) -> String {
    text.split_whitespace().collect::<String>().to_uppercase()
}

/// An ISO 13616 account number with a valid checksum and national format.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Iban(iban::Iban);

impl Iban {
    /// Returns the form without spaces.
    pub fn as_str(&self) -> &str {
        self.0.electronic_str()
    }

    pub fn get_country_code(&self) -> &str {
        self.0.country_code()
    }

    /// Returns the institution ID of an account in Switzerland or Liechtenstein.
    pub(crate) fn get_swiss_institution_id(&self) -> Option<&str> {
        ["CH", "LI"].contains(&self.get_country_code()).then(|| &self.as_str()[4..9])
    }

    /// A QR-IBAN only receives payments, and only those with a QR reference.
    pub fn is_qr_iban(&self) -> bool {
        self.get_swiss_institution_id().is_some_and(|id| ("30000"..="31999").contains(&id))
    }
}

impl FromStr for Iban {
    type Err = BankError;

    fn from_str(text: &str) -> Result<Self, BankError> {
        let reject = |_| BankError::reject_field("iban", text, "has a wrong check digit, length or country code");
        normalize_code(text).parse().map(Self).map_err(reject)
    }
}

/// An ISO 9362 business identifier code.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Bic(String);

impl Bic {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Bic {
    type Err = BankError;

    fn from_str(text: &str) -> Result<Self, BankError> {
        let code = normalize_code(text);
        let is_valid = matches!(code.len(), 8 | 11)
            && code.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && code.as_bytes()[4..6].iter().all(u8::is_ascii_alphabetic);
        let reason = "must have 8 or 11 letters and digits, with a country code at positions 5 and 6";
        if is_valid { Ok(Self(code)) } else { Err(BankError::reject_field("bic", text, reason)) }
    }
}

/// Any IBAN may contain a shorter number by chance.
const MIN_ACCOUNT_DIGIT_COUNT: usize = 4;

/// `account` is an IBAN, a national account number or empty. An IBAN contains the digit groups of its national number
/// in order, with padding between them.
pub fn is_same_account(iban: &str, account: &str) -> bool {
    if account.parse::<Iban>().is_ok() {
        return iban == account;
    }
    if !account.is_empty() && account.matches(char::is_numeric).count() < MIN_ACCOUNT_DIGIT_COUNT {
        return false;
    }
    let mut groups = account.trim_start_matches('0').split(|character: char| !character.is_ascii_digit());
    groups.try_fold(iban, |rest, group| Some(rest.split_once(group)?.1)).is_some()
}
