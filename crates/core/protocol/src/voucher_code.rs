//! What is printed on a voucher: a typeable code, and a link that also carries the office's record.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::{ChargerId, Hash, Record, SecretKey};

/// Crockford's base 32.
pub const CODE_ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
/// 95 secret bits, and a check digit.
const DIGIT_COUNT: usize = 20;
const GROUP_LENGTH: usize = 4;
const LINK_MARKER: &str = "/#/voucher?code=";
const PAGE_MARKER: &str = "&page=";
/// Several times the length of a link with a full page.
const MAX_TICKET_BYTES: usize = 4_096;

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum VoucherCodeError {
    #[error("the voucher code has character={0:?}, which no code contains")]
    Character(char),
    #[error("the voucher code has character_count={0}; expected {DIGIT_COUNT}")]
    Length(usize),
    #[error("the voucher code does not match its check digit; one of its characters is mistyped")]
    CheckDigit,
    #[error("the parameter page of the voucher link is damaged; type the code instead")]
    Page,
    #[error("the voucher text has byte_count={0}; the limit is {MAX_TICKET_BYTES}")]
    Oversized(usize),
}

/// The secret of one voucher, as digits below 32. It never leaves the phone.
#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub struct VoucherCode([u8; DIGIT_COUNT]);

/// Evaluates `digits` as a polynomial at the generator of GF(32), modulo x^5 + x^2 + 1. The result changes with any one
/// digit, and with any transposition of two digits.
fn compute_checksum(digits: &[u8]) -> u8 {
    digits.iter().fold(0, |sum, digit| (sum << 1 ^ if sum & 16 == 0 { 0 } else { 0b10_0101 }) ^ digit)
}

impl VoucherCode {
    /// Takes the low 5 bits of each byte of `secret`.
    pub fn from_secret(secret: [u8; DIGIT_COUNT - 1]) -> Self {
        let mut digits = std::array::from_fn(|index| secret.get(index).map_or(0, |byte| byte % 32));
        digits[DIGIT_COUNT - 1] = compute_checksum(&digits);
        Self(digits)
    }

    pub fn derive_key(&self, network: &Hash) -> SecretKey {
        blake3::derive_key("cowbridge voucher key v1", &encode(&(network, self.0))).into()
    }
}

/// Keeps the secret out of logs.
impl fmt::Debug for VoucherCode {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("VoucherCode")
    }
}

impl fmt::Display for VoucherCode {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_digit = |&digit: &u8| char::from(CODE_ALPHABET[usize::from(digit % 32)]);
        let groups = self.0.chunks(GROUP_LENGTH).map(|group| String::from_iter(group.iter().map(format_digit)));
        formatter.write_str(&Vec::from_iter(groups).join("-"))
    }
}

impl FromStr for VoucherCode {
    type Err = VoucherCodeError;

    /// Ignores case and separators, and reads the letters that look like digits as those digits.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_digit = |character: char| {
            let canonical = match character.to_ascii_uppercase() {
                'O' => '0',
                'I' | 'L' => '1',
                other => other,
            };
            let index = CODE_ALPHABET.iter().position(|&symbol| char::from(symbol) == canonical);
            index.map(|index| index as u8).ok_or(VoucherCodeError::Character(character))
        };
        let digits: Vec<u8> =
            text.chars().filter(|it| it.is_alphanumeric()).map(parse_digit).collect::<Result<_, _>>()?;
        let digits: [u8; DIGIT_COUNT] = digits.try_into().map_err(|it: Vec<u8>| VoucherCodeError::Length(it.len()))?;
        if compute_checksum(&digits) == 0 { Ok(Self(digits)) } else { Err(VoucherCodeError::CheckDigit) }
    }
}

/// A typed code, or a scanned link.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct VoucherTicket {
    pub code: VoucherCode,
    /// The voucher's charger, and the signed record of its page. The charger thus needs no earlier delivery of that record.
    pub page: Option<(ChargerId, Arc<Record>)>,
}

impl VoucherTicket {
    /// The secret is in the fragment, which a browser sends to no server.
    pub fn format_link(&self, app_url: &str) -> String {
        let page = self.page.as_ref().map(|page| format!("{PAGE_MARKER}{}", URL_SAFE_NO_PAD.encode(encode(page))));
        format!("{app_url}{LINK_MARKER}{}{}", self.code, page.unwrap_or_default())
    }
}

impl FromStr for VoucherTicket {
    type Err = VoucherCodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.len() > MAX_TICKET_BYTES {
            return Err(VoucherCodeError::Oversized(text.len()));
        }
        let query = text.split_once(LINK_MARKER).map_or(text, |(_, query)| query).trim();
        let (code, page) = query.split_once(PAGE_MARKER).map_or((query, None), |(code, page)| (code, Some(page)));
        let decode_page = |page| decode(&URL_SAFE_NO_PAD.decode(page).ok()?).ok();
        Ok(Self {
            code: code.parse()?,
            page: page.map(|page| decode_page(page).ok_or(VoucherCodeError::Page)).transpose()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_code(seed: u8) -> VoucherCode {
        VoucherCode::from_secret(SecretKey::from([seed; 32]).derive("test", &()))
    }

    #[test]
    fn check_digit_detects_every_substitution_and_transposition() {
        for code in (0..8).map(build_code) {
            assert!(code.to_string().parse() == Ok(code));
            for index in 0..DIGIT_COUNT {
                let substitute_digit = |digit| {
                    let mut digits = code.0;
                    digits[index] = digit;
                    digits
                };
                let swap_digits = |other_index| {
                    let mut digits = code.0;
                    digits.swap(index, other_index);
                    digits
                };
                let variants = (0..32).map(substitute_digit).chain((0..DIGIT_COUNT).map(swap_digits));
                for digits in variants.filter(|&digits| digits != code.0) {
                    let text = VoucherCode(digits).to_string();
                    assert_eq!(text.parse::<VoucherCode>().err(), Some(VoucherCodeError::CheckDigit), "text={text}");
                }
            }
        }
    }

    #[test]
    fn parser_accepts_variant_spellings_and_names_each_error() {
        let code = VoucherCode::from_secret(std::array::from_fn(|index| index as u8));
        let text = code.to_string().to_lowercase().replace('0', "o").replace('1', "l").replace('-', " – ");
        assert!(text.parse::<VoucherTicket>().unwrap().code == code);
        let link = VoucherTicket { code, page: None }.format_link("https://app.example.org");
        assert!(link.parse::<VoucherTicket>().unwrap().code == code);
        for (text, expected) in [
            ("0123-4567".into(), VoucherCodeError::Length(8)),
            ("U123".into(), VoucherCodeError::Character('U')),
            (format!("{link}&page=AAAA"), VoucherCodeError::Page),
            ("0".repeat(5_000), VoucherCodeError::Oversized(5_000)),
        ] {
            assert_eq!(text.parse::<VoucherTicket>().err(), Some(expected));
        }
    }
}
