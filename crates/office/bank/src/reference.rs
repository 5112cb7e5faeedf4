//! Structured payment references. Each depends only on the member ID, so a restored office derives the same ones.

use std::collections::HashMap;

use crate::account::normalize_code;

const MAX_CREDITOR_PAYLOAD_LENGTH: usize = 21;
const QR_REFERENCE_LENGTH: usize = 27;
/// The carry table of the recursive modulo 10 check digit.
const MODULO_10_CARRIES: [u8; 10] = [0, 9, 4, 6, 8, 2, 7, 1, 3, 5];

fn hash_member_id(member_id: &str) -> u128 {
    let hash = blake3::derive_key("cowbridge payment reference", member_id.as_bytes());
    u128::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

/// Returns the member's ISO 11649 reference, without spaces. It contains the member ID if the standard allows that ID.
pub fn format_creditor_reference(member_id: &str) -> String {
    let is_valid_payload = (1..=MAX_CREDITOR_PAYLOAD_LENGTH).contains(&member_id.len())
        && member_id.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
    let payload =
        if is_valid_payload { member_id.into() } else { format!("{:016X}", hash_member_id(member_id) as u64) };
    let append_value = |remainder: u32, value: u32| (remainder * if value < 10 { 10 } else { 100 } + value) % 97;
    let remainder =
        format!("{payload}RF00").chars().filter_map(|character| character.to_digit(36)).fold(0, append_value);
    format!("RF{:02}{payload}", 98 - remainder)
}

/// Returns the member's Swiss QR reference, without spaces. Payments to a QR-IBAN need it.
pub fn format_qr_reference(member_id: &str) -> String {
    append_qr_check_digit(format!("{:026}", hash_member_id(member_id) % 10u128.pow(20)))
}

fn append_qr_check_digit(digits: String) -> String {
    let carry = digits.bytes().fold(0, |carry, digit| MODULO_10_CARRIES[usize::from((carry + digit - b'0') % 10)]);
    format!("{digits}{}", (10 - carry) % 10)
}

/// Finds members by either of their references.
pub struct ReferenceIndex<'a>(HashMap<String, &'a str>);

impl<'a> ReferenceIndex<'a> {
    pub fn new(member_ids: impl IntoIterator<Item = &'a str>) -> Self {
        let list_entries = |id| [(format_creditor_reference(id), id), (format_qr_reference(id), id)];
        Self(member_ids.into_iter().flat_map(list_entries).collect())
    }

    /// Returns the distinct members whose reference occurs in `text` as whole words, in any case and grouping.
    ///
    /// One reference may start with another. The longer one alone counts if it is in groups of four and ends the text,
    /// because otherwise its last group may belong to the next words, as in `RF13 1002 3 months`.
    pub fn find_members(&self, text: &str) -> Vec<&'a str> {
        let words = text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
        let (words, mut member_ids) = (Vec::from_iter(words.map(normalize_code)), Vec::new());
        for start in 0..words.len() {
            let (mut candidate, previous_count) = (String::new(), member_ids.len());
            for (index, word) in words.iter().enumerate().skip(start) {
                candidate += word;
                if candidate.len() > QR_REFERENCE_LENGTH {
                    break;
                }
                let Some(member_id) = self.0.get(&candidate) else { continue };
                if index + 1 == words.len() && words[start..index].iter().all(|group| group.len() == 4) {
                    member_ids.truncate(previous_count);
                }
                member_ids.push(*member_id);
            }
        }
        member_ids.sort_unstable();
        member_ids.dedup();
        member_ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn computes_published_check_digits() {
        assert_eq!(format_creditor_reference("539007547034"), "RF18539007547034");
        assert_eq!(append_qr_check_digit("21000000000313947143000901".into()), "210000000003139471430009017");
    }

    #[test]
    fn finds_references_only_as_whole_words() {
        let index = ReferenceIndex::new(["M1", "M-1", "539007547034"]);
        assert_eq!(index.find_members("Top-up, ref: rf18 5390 0754 7034. Thanks"), ["539007547034"]);
        assert_eq!(index.find_members(&format_qr_reference("M1")), ["M1"]);
        assert_eq!(index.find_members(&format_creditor_reference("M-1")), ["M-1"]);
        for text in ["RF185390075470341", "RF19539007547034", "M1"] {
            assert!(index.find_members(text).is_empty(), "{text}");
        }
    }
}
