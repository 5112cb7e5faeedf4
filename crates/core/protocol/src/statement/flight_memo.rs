//! Memoizes the decoding of flights. The nodes of one process only decode what another of them has just encoded.
//!
//! A coding refers only to earlier ones of its flight, and to the flight's references. So if a receiver holds those, and
//! gets the first codings of a flight, byte for byte and in order, they decode to the statements that the sender has
//! encoded. Any other coding goes through the decoder.

use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::Mutex;

use super::flight_decoder::{Decoders, read_start};
use crate::{DecodeError, Directory, FindStatement, ReceivedStatement, Statement};

const SLOT_COUNT: usize = 1_024;

/// All codings of one flight.
#[derive(Default)]
struct Transcript {
    references: Vec<Arc<Statement>>,
    codings: Vec<u8>,
    /// Each with the end of its coding in `codings`.
    statements: Vec<(Arc<Statement>, usize)>,
}

impl Transcript {
    fn get_coding(&self, index: usize) -> Option<&[u8]> {
        let end = self.statements.get(index)?.1;
        Some(&self.codings[index.checked_sub(1).map_or(0, |previous| self.statements[previous].1)..end])
    }

    /// Passes the first `coding_count` codings through `decoders`.
    fn replay_codings(&self, coding_count: usize, decoders: &mut Decoders) {
        let find_reference =
            |signer, scope| self.references.iter().find(|it| (it.signer, it.scope) == (signer, scope)).cloned();
        for (index, (statement, _)) in self.statements[..coding_count].iter().enumerate() {
            let decoded = self.get_coding(index).and_then(|coding| {
                let (start, reader) = read_start(coding, &find_reference).ok()?;
                decoders.decode_statement(coding, start, reader).ok()?
            });
            let bytes = decoded.as_ref().map(ReceivedStatement::as_bytes);
            assert!(bytes == Some(statement.as_bytes()), "the coding at index={index} does not round-trip");
        }
    }
}

/// Transcripts by their first coding. A collision replaces the older one, whose receiver then runs the decoder.
pub(crate) struct FlightMemo(Box<[Mutex<Option<Transcript>>]>);

impl Default for FlightMemo {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| Mutex::default()).collect())
    }
}

impl FlightMemo {
    fn find_slot(&self, first_coding: &[u8]) -> &Mutex<Option<Transcript>> {
        &self.0[foldhash::quality::FixedState::default().hash_one(first_coding) as usize % SLOT_COUNT]
    }

    fn take_transcript(&self, first_coding: &[u8]) -> Option<Transcript> {
        self.find_slot(first_coding).lock().take_if(|transcript| transcript.get_coding(0) == Some(first_coding))
    }
}

/// Offers a sender's flights to the other users of a shared cache. Without one it does nothing.
#[derive(Default)]
pub struct FlightRecorder<'a> {
    memo: Option<&'a FlightMemo>,
    transcript: Transcript,
}

impl<'a> FlightRecorder<'a> {
    /// `expected_bytes` affects only the speed.
    pub fn new(directory: &'a Directory, expected_bytes: usize) -> Self {
        let Some(cache) = &directory.cache else { return Self::default() };
        let transcript = Transcript { codings: Vec::with_capacity(expected_bytes), ..Transcript::default() };
        Self { memo: Some(&cache.flights), transcript }
    }

    /// Must get what [`DictionaryEncoder::confirm_statement`](crate::DictionaryEncoder::confirm_statement) returns.
    pub fn record_references(&mut self, references: Vec<Arc<Statement>>) {
        if self.memo.is_some() {
            self.transcript.references.extend(references);
        }
    }

    /// Must get every coding that is sent of one [`StatementEncoder`](crate::StatementEncoder) and one
    /// [`DictionaryEncoder`](crate::DictionaryEncoder), in order.
    pub fn record_coding(&mut self, statement: &Arc<Statement>, coding: &[u8]) {
        if self.memo.is_some() {
            self.transcript.codings.extend_from_slice(coding);
            self.transcript.statements.push((statement.clone(), self.transcript.codings.len()));
        }
    }

    /// The next codings must be those of new encoders. A drop ends the flight too.
    pub fn end_flight(&mut self) {
        let transcript = std::mem::take(&mut self.transcript);
        // So the decoder still reads every flight of every test.
        if cfg!(debug_assertions) {
            transcript.replay_codings(transcript.statements.len(), &mut Decoders::default());
        }
        if let Some(slot) = self.memo.zip(transcript.get_coding(0)).map(|(memo, coding)| memo.find_slot(coding)) {
            *slot.lock() = Some(transcript);
        }
    }
}

impl Drop for FlightRecorder<'_> {
    fn drop(&mut self) {
        self.end_flight();
    }
}

/// Decodes the coded statements of one contact, in all codings.
#[derive(Default)]
pub struct FlightDecoder {
    decoders: Decoders,
    reference_count: usize,
    /// The flights that `decoders` have not read, each with the number of its codings that have arrived.
    skipped_flights: Vec<(Transcript, usize)>,
}

impl FlightDecoder {
    /// Returns `None` for a statement of a flight whose references `find_statement` does not resolve. That is no fault
    /// of anybody: another contact may have replaced one since the summary. An error must end the contact.
    pub fn decode_statement(
        &mut self,
        coding: &[u8],
        find_statement: FindStatement,
    ) -> Result<Option<ReceivedStatement>, DecodeError> {
        self.decode_with_memo(coding, find_statement, None)
    }

    /// Returns what [`Self::decode_statement`] returns.
    pub(super) fn decode_with_memo(
        &mut self,
        coding: &[u8],
        find_statement: FindStatement,
        memo: Option<&FlightMemo>,
    ) -> Result<Option<ReceivedStatement>, DecodeError> {
        let (start, reader) = read_start(coding, find_statement)?;
        start.iter().try_for_each(|start| start.count_references(&mut self.reference_count))?;
        // A transcript holds the sender's references, so it applies only if the receiver has the same.
        let is_resolved = start.as_ref().is_none_or(|start| start.references.is_some());
        if let Some(statement) = memo.filter(|_| is_resolved).and_then(|memo| self.skip_coding(coding, memo)) {
            return Ok(Some(ReceivedStatement::Shared(statement)));
        }
        for (transcript, coding_count) in self.skipped_flights.drain(..) {
            transcript.replay_codings(coding_count, &mut self.decoders);
        }
        self.decoders.decode_statement(coding, start, reader)
    }

    fn skip_coding(&mut self, coding: &[u8], memo: &FlightMemo) -> Option<Arc<Statement>> {
        let is_next = |(transcript, index): &(Transcript, usize)| transcript.get_coding(*index) == Some(coding);
        if !self.skipped_flights.last().is_some_and(is_next) {
            self.skipped_flights.push((memo.take_transcript(coding)?, 0));
        }
        let (transcript, coding_count) = self.skipped_flights.last_mut().expect("a transcript has matched");
        *coding_count += 1;
        Some(transcript.statements[*coding_count - 1].0.clone())
    }
}
