//! Codes the statements of one flight in the coding that the link selects.

use std::cmp::Reverse;
use std::sync::Arc;

use cowbridge_protocol::{DictionaryEncoder, FlightRecorder, MAX_FLIGHT_REFERENCE_COUNT, Statement, StatementEncoder};

use crate::{Message, Sender};

/// Each reference takes a byte, and both ends have to index it.
const MAX_REFERENCES_PER_STATEMENT: usize = 8;

/// From the fastest to the shortest.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum StatementCoding {
    Plain,
    Dense,
    Dictionary,
}

#[derive(Default)]
pub(crate) struct FlightWriter<'s> {
    encoder: StatementEncoder<'s>,
    /// Created for the first dictionary coding.
    dictionary_encoder: Option<DictionaryEncoder>,
    /// The statements that the peer holds too, each with the age of the interest in it. That encoder takes them.
    common: Vec<(u16, &'s Arc<Statement>)>,
    /// `None` rules out the dictionary coding.
    max_reference_count: Option<usize>,
    pub recorder: FlightRecorder<'s>,
}

/// Returns at most `max_count` of `common`, in the order of their signers: those that the charger of the contact requests
/// itself, and of those the newest, because they resemble the flight.
fn select_references(mut common: Vec<(u16, &Arc<Statement>)>, max_count: usize) -> Vec<Arc<Statement>> {
    common.sort_by_key(|&(age_hours, statement)| (age_hours, Reverse(statement.counter)));
    common.truncate(max_count);
    common.sort_by_key(|(_, statement)| (statement.signer, statement.scope));
    common.into_iter().map(|(_, statement)| statement.clone()).collect()
}

impl<'s> FlightWriter<'s> {
    pub fn offer_references(&mut self, common: Vec<(u16, &'s Arc<Statement>)>, flight_length: usize) {
        self.common = common;
        self.max_reference_count = Some(MAX_FLIGHT_REFERENCE_COUNT.min(flight_length * MAX_REFERENCES_PER_STATEMENT));
    }

    /// Returns false if `statement` does not fit.
    pub fn send_statement(&mut self, sender: &mut Sender, statement: &'s Arc<Statement>) -> bool {
        let statement_coding = sender.select_statement_coding();
        if statement_coding == StatementCoding::Dictionary
            && statement.is_version_3
            && let Some(max_count) = self.max_reference_count
        {
            let encoder = self.dictionary_encoder.get_or_insert_with(|| {
                DictionaryEncoder::new(select_references(std::mem::take(&mut self.common), max_count))
            });
            let is_sent = send_coding(sender, &mut self.recorder, statement, encoder.encode_statement(statement));
            if is_sent {
                self.recorder.record_references(encoder.confirm_statement(statement));
            }
            return is_sent;
        }
        let coding = self.encoder.encode_with_density(statement, statement_coding != StatementCoding::Plain);
        let is_sent = send_coding(sender, &mut self.recorder, statement, coding);
        if !is_sent {
            // Later codings must not refer to this one. The peer's decoder serves new encoders too.
            (self.encoder, self.dictionary_encoder) = Default::default();
            self.recorder.end_flight();
        }
        is_sent
    }
}

/// Sends and records `coding`, or sends `statement` as it is if it has none. Returns false if that does not fit.
fn send_coding(
    sender: &mut Sender,
    recorder: &mut FlightRecorder,
    statement: &Arc<Statement>,
    coding: Option<Vec<u8>>,
) -> bool {
    let message = coding.map_or_else(|| Message::Statement(statement.as_bytes().to_vec()), Message::CodedStatement);
    let is_sent = sender.send_message(&message);
    if is_sent && let Message::CodedStatement(coding) = &message {
        recorder.record_coding(statement, coding);
    }
    is_sent
}
