//! Edits of valid inputs. An exhausted `input` edits nothing.

use arbitrary::{Result, Unstructured};

const MAX_EDIT_COUNT: usize = 6;
const MAX_EDIT_BYTES: usize = 12;
/// Separators, limits of numbers and dates, and characters whose length changes with their case.
const TOKENS: &str = "\n ; , \" ' . - + { } $ < > & = \\ / 0 -1 1e99 4294967296 9223372036854775807 9999-12-31 0000-01-01 \
                      29.02. T24:00 +25:00 EUR ß İ ǆ \u{feff} \u{202e} \0";

/// Replaces ranges of `bytes` by tokens, by other ranges of it, and by arbitrary bytes.
pub fn splice_bytes(input: &mut Unstructured, bytes: &[u8]) -> Result<Vec<u8>> {
    let (tokens, mut edited) = (Vec::from_iter(TOKENS.split(' ')), bytes.to_vec());
    for _ in 0..input.int_in_range(0..=MAX_EDIT_COUNT)? {
        let start = input.int_in_range(0..=edited.len())?;
        let end = edited.len().min(start + input.int_in_range(0..=MAX_EDIT_BYTES)?);
        let replacement = match input.int_in_range(0..=2)? {
            0 => input.choose(&tokens)?.as_bytes(),
            1 => {
                let rest = &bytes[input.int_in_range(0..=bytes.len())?..];
                &rest[..input.int_in_range(0..=rest.len())?]
            }
            _ => {
                let length = input.int_in_range(0..=MAX_EDIT_BYTES)?.min(input.len());
                input.bytes(length)?
            }
        };
        edited.splice(start..end, replacement.iter().copied());
    }
    Ok(edited)
}

pub fn splice_text(input: &mut Unstructured, text: &str) -> Result<String> {
    Ok(String::from_utf8_lossy(&splice_bytes(input, text.as_bytes())?).into_owned())
}

/// Keeps the length of `bytes`. Under a stream cipher, it inverts the same bits of the plaintext.
pub fn invert_bits(input: &mut Unstructured, bytes: &mut [u8]) -> Result<()> {
    for _ in 0..input.int_in_range(0..=MAX_EDIT_COUNT)? {
        bytes[input.choose_index(bytes.len())?] ^= input.arbitrary::<u8>()?;
    }
    Ok(())
}
