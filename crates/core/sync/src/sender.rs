//! Packs updates into messages until the budget is used up.

use std::borrow::Borrow;
use std::collections::HashSet;
use std::sync::Arc;

use cowbridge_ledger::Chain;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    ChargerId, Directory, Evidence, ReceiptCommitment, Record, RecordNumber, RecordRun, Segment, SegmentWriter,
    Signature, Signed, WireSegment,
};

use crate::evidence::COMMITMENT_WIRE_VERSION;
use crate::flight_writer::StatementCoding;
use crate::policy::Share;
use crate::{
    DEFAULT_WINDOW_BYTES, Link, MAX_RELAYED_COMMITMENT_COUNT, Message, Piece, RecordSet, Salt, list_public_numbers,
    pack_records,
};

/// Large enough for batched signature checks, small enough that a cut loses little and no lock is held for long.
const BATCH_BYTES: usize = 32 * 1_024;
/// Upper bound on a message's length prefix, tag and item count.
const ENVELOPE_BYTES: usize = 8;
/// The shorter codings of statements cost CPU time, so they apply only to a contact that may fill its window: one whose
/// window is short, or that has used a quarter of the default one.
const MAX_DENSE_REMAINING_BYTES: usize = crate::DEFAULT_WINDOW_BYTES as usize / 4 * 3;
/// The first wire version with the dictionary coding of statements.
const DICTIONARY_WIRE_VERSION: u32 = 5;

/// One end's turn to send updates. Call [`Sender::finish`] at its end.
pub struct Sender<'a> {
    link: &'a mut Link,
    /// What must be left of the window after this turn.
    reserved_bytes: usize,
    segments: SegmentWriter,
    sent_branch_heads: HashSet<Signature>,
}

impl<'a> Sender<'a> {
    pub fn new(link: &'a mut Link, reserved_bytes: usize) -> Self {
        let segments = SegmentWriter::reuse_buffer(Vec::with_capacity(BATCH_BYTES + BATCH_BYTES / 4));
        Self { link, reserved_bytes, segments, sent_branch_heads: HashSet::new() }
    }

    pub fn get_window_bytes(&self) -> usize {
        self.link.get_window_bytes()
    }

    pub fn get_wire_version(&self) -> Option<u32> {
        self.link.get_wire_version()
    }

    pub fn count_remaining_bytes(&self) -> usize {
        let claimed_bytes = self.reserved_bytes + self.segments.count_bytes() + ENVELOPE_BYTES;
        self.link.count_remaining_bytes().saturating_sub(claimed_bytes)
    }

    /// Sends `message` if it fits.
    pub fn send_message(&mut self, message: &Message) -> bool {
        self.flush_segments();
        self.link.try_send(message, self.reserved_bytes)
    }

    /// Returns `share` of the bytes that are left.
    pub fn allot_bytes(&self, share: Share) -> usize {
        share.scale_bytes(self.count_remaining_bytes())
    }

    /// Runs `send` with at most `budget_bytes` available to it.
    pub fn limit_bytes<T>(&mut self, budget_bytes: usize, send: impl FnOnce(&mut Self) -> T) -> T {
        let withheld_bytes = self.count_remaining_bytes().saturating_sub(budget_bytes);
        self.reserved_bytes += withheld_bytes;
        let result = send(self);
        self.reserved_bytes -= withheld_bytes;
        result
    }

    /// Sends those of `items` that fit into `budget_bytes`, and removes them and those that the peer cannot decode.
    pub fn send_evidence(&mut self, items: &mut Vec<(ChargerId, Arc<Evidence>)>, mut budget_bytes: usize) {
        items.retain(|(accused, evidence)| {
            // A release raises the wire version together with the ledger format.
            if self.link.get_wire_version() < Some(evidence.get_required_format().0) {
                return false;
            }
            let Some(rest_bytes) = budget_bytes.checked_sub(encode(evidence).len()) else { return true };
            budget_bytes = rest_bytes;
            !self.send_message(&Message::Evidence(*accused, evidence.clone()))
        });
    }

    /// Sends a rotating part of `commitments`, and returns it. A shorter window takes fewer in proportion, but at least one
    /// if that is within a sixteenth of the remaining bytes.
    pub fn send_commitments(
        &mut self,
        mut commitments: Vec<&Signed<ReceiptCommitment>>,
        salt: &Salt,
    ) -> Vec<Signed<ReceiptCommitment>> {
        salt.rotate_items(&mut commitments);
        let fitting_count = self.count_remaining_bytes() / 16 / size_of::<Signed<ReceiptCommitment>>();
        let scaled_count = self.get_window_bytes() / (DEFAULT_WINDOW_BYTES as usize / MAX_RELAYED_COMMITMENT_COUNT);
        let count = scaled_count.clamp(1, MAX_RELAYED_COMMITMENT_COUNT).min(fitting_count);
        let selected = Vec::from_iter(commitments.into_iter().take(count).cloned());
        let is_sent = !selected.is_empty()
            && self.link.get_wire_version() >= Some(COMMITMENT_WIRE_VERSION)
            && self.send_message(&Message::ReceiptCommitments(selected.clone()));
        if is_sent { selected } else { Vec::new() }
    }

    pub(crate) fn select_statement_coding(&self) -> StatementCoding {
        if self.link.count_remaining_bytes() >= MAX_DENSE_REMAINING_BYTES {
            return StatementCoding::Plain;
        }
        // Held statements are decoded again at this end, which cannot resolve references.
        #[cfg(feature = "tamper")]
        if self.link.is_output_held() {
            return StatementCoding::Dense;
        }
        if self.get_wire_version() >= Some(DICTIONARY_WIRE_VERSION) {
            StatementCoding::Dictionary
        } else {
            StatementCoding::Dense
        }
    }

    /// Sends `piece` from `chain` until it ends, has a gap, no longer fits or has taken `max_bytes`. Returns the length
    /// reached.
    pub fn send_piece(&mut self, chain: &Chain, piece: &Piece, max_bytes: usize) -> u32 {
        let (floor_bytes, mut length) = (self.count_remaining_bytes().saturating_sub(max_bytes), piece.entries.start);
        while length < piece.entries.end
            && self.count_remaining_bytes() > floor_bytes
            && let Some(segment) = chain.select_segment(length, piece.authorized_start)
            && self.send_segment(
                segment,
                length,
                piece.authorized_start,
                piece.has_start_hash && length == piece.entries.start,
            )
        {
            length = segment.get_end();
        }
        length
    }

    /// Sends what [`pack_records`] selects, and adds it to `peer_records`.
    pub fn send_records<R: Borrow<Arc<Record>>>(
        &mut self,
        numbers: impl IntoIterator<Item = RecordNumber>,
        read_record: impl Fn(RecordNumber) -> Option<R>,
        peer_records: &mut RecordSet,
        budget_bytes: usize,
    ) {
        let runs = pack_records(numbers, read_record, peer_records, budget_bytes.min(self.count_remaining_bytes()));
        let mut runs = runs.into_iter().peekable();
        while runs.peek().is_some() {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while let Some(run) = runs.next_if(|_| batch_bytes < BATCH_BYTES) {
                batch_bytes += size_of::<RecordRun>() + run.bodies.iter().map(|body| body.len()).sum::<usize>();
                batch.push(run);
            }
            let sent = Vec::from_iter(batch.iter().map(RecordRun::list_numbers));
            if self.send_message(&Message::Records(batch)) {
                peer_records.extend(sent);
            }
        }
    }

    /// Sends the public records of `directory` that are not in `peer_records`, up to `budget_bytes`, and adds them to it.
    pub fn send_public_records(&mut self, directory: &Directory, peer_records: &mut RecordSet, budget_bytes: usize) {
        let numbers = Vec::from_iter(list_public_numbers(directory).filter(|number| !peer_records.contains(number)));
        // A phone may have applied a record that it no longer caches, so no run relies on another record.
        let mut sent = RecordSet::new();
        self.send_records(numbers, |number| directory.get_public_record(number), &mut sent, budget_bytes);
        peer_records.extend(sent);
    }

    /// Sends `segment.narrow(start, authorized_start)` if it fits.
    pub fn send_segment(&mut self, segment: &Segment, start: u32, authorized_start: u32, has_start_hash: bool) -> bool {
        let byte_count = SegmentWriter::measure(segment, start, authorized_start, has_start_hash);
        self.queue_segment(byte_count, |writer| writer.write(segment, start, authorized_start, has_start_hash))
    }

    /// Sends a segment that this end verified before it stored it, if it fits.
    pub fn send_stored_segment(&mut self, wire: &WireSegment) -> bool {
        self.queue_segment(wire.measure_bytes(), |writer| writer.write_wire(wire))
    }

    fn queue_segment(&mut self, byte_count: usize, write: impl FnOnce(&mut SegmentWriter)) -> bool {
        if byte_count > self.count_remaining_bytes() {
            return false;
        }
        write(&mut self.segments);
        if self.segments.count_bytes() >= BATCH_BYTES {
            self.flush_segments();
        }
        true
    }

    /// Sends the whole blocks of a requested branch, each once per contact, as long as `floor_bytes` stay available.
    pub fn send_branch<'s>(&mut self, segments: impl IntoIterator<Item = &'s Segment>, floor_bytes: usize) {
        for segment in segments {
            if self.count_remaining_bytes() > floor_bytes && self.sent_branch_heads.insert(segment.get_head().signature)
            {
                self.send_message(&Message::Branches(SegmentWriter::encode_all([segment])));
            }
        }
    }

    fn flush_segments(&mut self) {
        if self.segments.count_bytes() > 0 {
            let message = Message::Segments(self.segments.take_bytes());
            let is_sent = self.link.try_send(&message, self.reserved_bytes);
            debug_assert!(is_sent, "send_segment measured these bytes");
            if let Message::Segments(buffer) = message {
                self.segments = SegmentWriter::reuse_buffer(buffer);
            }
        }
    }

    pub fn finish(mut self) {
        self.flush_segments();
    }
}
