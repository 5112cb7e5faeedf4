//! Passes each coded statement to the decoder of its coding.

use super::dictionary_flight::{DictionaryDecoder, FindStatement, FlightStart, is_dictionary_coding};
use crate::codec::Reader;
use crate::{DecodeError, ReceivedStatement, StatementDecoder};

/// Returns the references of `coding`, if it starts a flight in the dictionary coding, and what follows them.
pub(super) fn read_start<'a>(
    coding: &'a [u8],
    find_statement: FindStatement,
) -> Result<(Option<FlightStart>, Reader<'a>), DecodeError> {
    let mut reader = Reader::new(coding);
    let start = if is_dictionary_coding(coding) { FlightStart::read(&mut reader, find_statement)? } else { None };
    Ok((start, reader))
}

#[derive(Default)]
pub(super) struct Decoders {
    differences: StatementDecoder,
    /// `None` unless the references of the current flight are resolved.
    dictionary: Option<DictionaryDecoder>,
}

impl Decoders {
    /// `start` and `reader` are the result of [`read_start`].
    pub fn decode_statement(
        &mut self,
        coding: &[u8],
        start: Option<FlightStart>,
        reader: Reader,
    ) -> Result<Option<ReceivedStatement>, DecodeError> {
        if !is_dictionary_coding(coding) {
            return self.differences.decode_statement(coding).map(|bytes| Some(ReceivedStatement::Bytes(bytes)));
        }
        if let Some(start) = start {
            self.dictionary = start.references.as_deref().map(DictionaryDecoder::new);
        }
        let statement = self.dictionary.as_mut().map(|decoder| decoder.decode_statement(coding, reader)).transpose()?;
        Ok(statement.map(|statement| ReceivedStatement::Bytes(statement.as_bytes().to_vec())))
    }
}
