//! Packs news into messages until the budget is used up.

use std::collections::HashSet;
use std::sync::Arc;

use cowbridge_protocol::{
    ChargerId, Evidence, Record, RecordNumber, RecordRun, Segment, SegmentWriter, Signature, WireSegment,
};

use crate::{Board, Link, Message, RecordSet, Salt, StatementPosition, pack_records};

/// Large enough for batched signature checks, small enough that a cut loses little and no lock is held for long.
const BATCH_BYTES: usize = 32 * 1_024;
/// Upper bound on a message's length prefix, tag and item count.
const ENVELOPE_BYTES: usize = 8;

/// One end's turn to send news. Call [`Sender::finish`] at its end.
pub struct Sender<'a> {
    link: &'a mut Link,
    /// What must be left of the window after this turn.
    reserved_bytes: usize,
    segments: SegmentWriter,
    sent_branch_heads: HashSet<Signature>,
}

impl<'a> Sender<'a> {
    pub fn new(link: &'a mut Link, reserved_bytes: usize) -> Self {
        Self { link, reserved_bytes, segments: SegmentWriter::default(), sent_branch_heads: HashSet::new() }
    }

    pub fn get_window_bytes(&self) -> usize {
        self.link.get_window_bytes()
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

    pub fn send_evidence<'e>(&mut self, items: impl IntoIterator<Item = (ChargerId, &'e Arc<Evidence>)>) {
        for (accused, evidence) in items {
            self.send_message(&Message::Evidence(accused, evidence.clone()));
        }
    }

    /// Sends the statements that a peer with `positions` lacks, within `1 / divisor` of what is left.
    pub fn send_statements(&mut self, board: &Board, positions: &[StatementPosition], salt: &Salt, divisor: usize) {
        let budget_bytes = self.count_remaining_bytes() / divisor;
        board.send_statements(positions, salt, budget_bytes, |message| self.send_message(message));
    }

    /// Sends what [`pack_records`] selects, and adds it to `peer_records`.
    pub fn send_records(
        &mut self,
        numbers: impl IntoIterator<Item = RecordNumber>,
        read_record: impl Fn(RecordNumber) -> Option<Arc<Record>>,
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
            // The next batch is probably full too, and growing into it would copy it twice.
            self.segments = SegmentWriter::with_capacity(BATCH_BYTES + BATCH_BYTES / 4);
        }
        true
    }

    /// Sends the whole blocks of a wanted branch, each once per contact, as long as `floor_bytes` stay available.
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
            let is_sent = self.link.try_send(&Message::Segments(self.segments.take_bytes()), self.reserved_bytes);
            debug_assert!(is_sent, "send_segment measured these bytes");
        }
    }

    pub fn finish(mut self) {
        self.flush_segments();
    }
}
