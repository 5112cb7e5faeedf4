//! Admits only the part of SCTP that the app uses: a few streams of short, ordered and reliable messages.
//!
//! `str0m` accepts 65,535 streams and a million fragments, and its work for each packet grows with both. The formats are
//! those of RFC 9260, section 3.

use std::collections::HashMap;

use crate::bridge::FLOW_WINDOW_BYTES;

/// The app opens at most 100 channels on a connection, with even stream IDs.
const STREAM_COUNT: usize = 256;
/// Beyond the last acknowledged TSN. The app's flow window is about 30 full chunks.
const MAX_UNACKNOWLEDGED_CHUNK_COUNT: u32 = 512;
/// Of the packets with such chunks. A closed channel and its successor can each have a flow window in flight.
const MAX_UNACKNOWLEDGED_BYTES: usize = 3 * FLOW_WINDOW_BYTES;
/// The longest message takes 8.
const MAX_FRAGMENT_COUNT: usize = 32;
/// Per stream. A full contact has about 250.
const MAX_MESSAGE_COUNT: u16 = 8_192;
/// Per connection, of the chunks that can leave state behind. Closing a channel takes two.
const MAX_CONTROL_CHUNK_COUNT: usize = 2_000;

const COMMON_HEADER_BYTES: usize = 12;
const DATA: u8 = 0;
const INIT: u8 = 1;
const SACK: u8 = 3;
const HEARTBEAT: u8 = 4;
const COOKIE_ACK: u8 = 11;
const SHUTDOWN_COMPLETE: u8 = 14;
const RE_CONFIG: u8 = 130;
/// RFC 4820. It enlarges a probe of the path MTU, and leaves no state behind.
const PAD: u8 = 132;
const ENDING_FLAG: u8 = 1;
const BEGINNING_FLAG: u8 = 2;
const UNORDERED_FLAG: u8 = 4;

/// What the peer has sent that the app never does.
pub(crate) type Violation = &'static str;

struct Chunk<'a> {
    kind: u8,
    flags: u8,
    value: &'a [u8],
}

impl Chunk<'_> {
    fn read_field<const N: usize>(&self, offset: usize) -> Result<[u8; N], Violation> {
        self.value.get(offset..).and_then(<[u8]>::first_chunk).copied().ok_or("a chunk is truncated")
    }
}

fn visit_chunks(packet: &[u8], mut visit: impl FnMut(Chunk) -> Result<(), Violation>) -> Result<(), Violation> {
    let mut rest = packet.get(COMMON_HEADER_BYTES..).unwrap_or_default();
    while let Some(&[kind, flags, high, low]) = rest.first_chunk() {
        let length = usize::from(u16::from_be_bytes([high, low]));
        visit(Chunk { kind, flags, value: rest.get(4..length).ok_or("a chunk has an invalid length")? })?;
        rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Fragment {
    stream: u16,
    sequence_number: u16,
    is_first: bool,
    is_last: bool,
}

#[derive(Debug, Default)]
pub(crate) struct SctpLimits {
    /// The gateway's own acknowledgements advance it, so a packet that `str0m` discards cannot.
    acknowledged_tsn: Option<u32>,
    /// By TSN.
    unacknowledged: HashMap<u32, Fragment>,
    /// The size of each packet with a new chunk, by the latest such TSN. A buffered chunk can keep its whole packet alive.
    packet_bytes: HashMap<u32, usize>,
    /// The last acknowledged fragment and the count of its message's fragments, unless it ends that message.
    partial_message: Option<(Fragment, usize)>,
    next_sequence_numbers: HashMap<u16, u16>,
    control_chunk_count: usize,
}

impl SctpLimits {
    pub fn check_received_packet(&mut self, packet: &[u8]) -> Result<(), Violation> {
        let mut latest_offset = None;
        visit_chunks(packet, |chunk| match chunk.kind {
            DATA => self.check_data(&chunk).map(|offset| latest_offset = latest_offset.max(offset)),
            SACK | PAD => Ok(()),
            INIT | HEARTBEAT..=COOKIE_ACK | SHUTDOWN_COMPLETE | RE_CONFIG => {
                if chunk.kind == INIT {
                    self.acknowledged_tsn.get_or_insert(u32::from_be_bytes(chunk.read_field(12)?).wrapping_sub(1));
                }
                self.control_chunk_count += 1;
                (self.control_chunk_count <= MAX_CONTROL_CHUNK_COUNT).then_some(()).ok_or("too many control chunks")
            }
            _ => Err("a chunk has an unsupported type"),
        })?;
        if let Some((acknowledged_tsn, offset)) = self.acknowledged_tsn.zip(latest_offset) {
            self.packet_bytes.insert(acknowledged_tsn.wrapping_add(offset), packet.len());
        }
        let byte_count = self.packet_bytes.values().sum::<usize>();
        (byte_count <= MAX_UNACKNOWLEDGED_BYTES).then_some(()).ok_or("too many bytes are unacknowledged")
    }

    /// Checks that the fragments which `packet` acknowledges form whole messages, so that none stays buffered.
    pub fn check_sent_packet(&mut self, packet: &[u8]) -> Result<(), Violation> {
        visit_chunks(packet, |chunk| {
            while chunk.kind == SACK && self.acknowledged_tsn != Some(u32::from_be_bytes(chunk.read_field(0)?)) {
                let tsn = self.acknowledged_tsn.ok_or("SACK precedes INIT")?.wrapping_add(1);
                let fragment = self.unacknowledged.remove(&tsn).ok_or("SACK acknowledges an unknown TSN")?;
                self.acknowledged_tsn = Some(tsn);
                self.packet_bytes.remove(&tsn);
                self.check_order(fragment)?;
            }
            Ok(())
        })
    }

    /// Returns the chunk's offset from the last acknowledged TSN, unless the chunk is a repetition.
    fn check_data(&mut self, chunk: &Chunk) -> Result<Option<u32>, Violation> {
        let tsn = u32::from_be_bytes(chunk.read_field(0)?);
        let fragment = Fragment {
            stream: u16::from_be_bytes(chunk.read_field(4)?),
            sequence_number: u16::from_be_bytes(chunk.read_field(6)?),
            is_first: chunk.flags & BEGINNING_FLAG != 0,
            is_last: chunk.flags & ENDING_FLAG != 0,
        };
        if usize::from(fragment.stream) >= STREAM_COUNT || fragment.sequence_number >= MAX_MESSAGE_COUNT {
            return Err("a stream ID or a sequence number exceeds its limit");
        }
        if chunk.flags & UNORDERED_FLAG != 0 {
            return Err("a message is unordered");
        }
        let acknowledged_tsn = self.acknowledged_tsn.ok_or("DATA precedes INIT")?;
        if acknowledged_tsn.wrapping_sub(tsn) < 1 << 30 {
            return Ok(None);
        }
        let offset = tsn.wrapping_sub(acknowledged_tsn);
        if offset > MAX_UNACKNOWLEDGED_CHUNK_COUNT {
            return Err("too many chunks are unacknowledged");
        }
        match self.unacknowledged.insert(tsn, fragment) {
            None => Ok(Some(offset)),
            Some(earlier) => (earlier == fragment).then_some(None).ok_or("a TSN is reused"),
        }
    }

    fn check_order(&mut self, fragment: Fragment) -> Result<(), Violation> {
        let Fragment { stream, sequence_number, is_first, is_last } = fragment;
        let fragment_count = match self.partial_message {
            Some((last, count)) if !is_first && (last.stream, last.sequence_number) == (stream, sequence_number) => {
                count + 1
            }
            None if is_first => {
                let expected = self.next_sequence_numbers.insert(stream, sequence_number + 1);
                // A stream restarts at 0 after a reset.
                if sequence_number != 0 && Some(sequence_number) != expected {
                    return Err("a stream skips a sequence number");
                }
                1
            }
            _ => return Err("a message is incomplete"),
        };
        self.partial_message = (!is_last).then_some((fragment, fragment_count));
        (fragment_count <= MAX_FRAGMENT_COUNT).then_some(()).ok_or("a message has too many fragments")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The TSNs wrap around.
    const FIRST_TSN: u32 = u32::MAX - 1;
    const WHOLE: u8 = BEGINNING_FLAG | ENDING_FLAG;

    fn encode_packet(kind: u8, flags: u8, value: &[u8]) -> Vec<u8> {
        [&[0; COMMON_HEADER_BYTES][..], &[kind, flags], &(4 + value.len() as u16).to_be_bytes(), value].concat()
    }

    fn start_association() -> SctpLimits {
        let mut limits = SctpLimits::default();
        limits
            .check_received_packet(&encode_packet(INIT, 0, &[&[0; 12][..], &FIRST_TSN.to_be_bytes()].concat()))
            .unwrap();
        limits
    }

    /// Receives chunks of (TSN offset, stream, sequence number, flags), and then acknowledges them.
    fn receive_data(chunks: impl IntoIterator<Item = (u32, u16, u16, u8)>) -> Result<(), Violation> {
        let (mut limits, mut last_offset) = (start_association(), 0);
        for (offset, stream, sequence_number, flags) in chunks {
            let tsn = FIRST_TSN.wrapping_add(offset).to_be_bytes();
            let value = [&tsn[..], &stream.to_be_bytes(), &sequence_number.to_be_bytes(), &[0; 5]].concat();
            limits.check_received_packet(&encode_packet(DATA, flags, &value))?;
            last_offset = last_offset.max(offset);
        }
        limits.check_sent_packet(&encode_packet(SACK, 0, &FIRST_TSN.wrapping_add(last_offset).to_be_bytes()))
    }

    #[test]
    fn reordered_and_repeated_fragments_pass() {
        let (first, last) = ((1, 0, 1, BEGINNING_FLAG), (3, 0, 1, ENDING_FLAG));
        assert_eq!(receive_data([(0, 0, 0, WHOLE), last, first, last, (2, 0, 1, 0), (4, 198, 0, WHOLE)]), Ok(()));
    }

    #[test]
    fn data_that_would_stay_buffered_is_rejected() {
        let unfinished = (0..2).map(|index| (index, index as u16, 0, BEGINNING_FLAG));
        assert_eq!(receive_data(unfinished), Err("a message is incomplete"));
        let long = (0..33).map(|index| (index, 0, 0, if index == 0 { BEGINNING_FLAG } else { 0 }));
        assert_eq!(receive_data(long), Err("a message has too many fragments"));
        assert_eq!(receive_data([(0, 0, 1, WHOLE)]), Err("a stream skips a sequence number"));
        assert_eq!(receive_data([(512, 0, 0, WHOLE)]), Err("too many chunks are unacknowledged"));
        assert_eq!(receive_data([(0, 0, 0, WHOLE), (0, 0, 0, 0)]), Err("a TSN is reused"));
        assert_eq!(receive_data([(0, 256, 0, WHOLE)]), Err("a stream ID or a sequence number exceeds its limit"));
    }

    #[test]
    fn unacknowledged_bytes_are_bounded_and_repetitions_count_once() {
        let encode_data = |offset: u16| {
            let tsn = FIRST_TSN.wrapping_add(offset.into()).to_be_bytes();
            encode_packet(DATA, WHOLE, &[&tsn[..], &[0; 2], &offset.to_be_bytes(), &[0; 1_000]].concat())
        };
        let mut limits = start_association();
        for offset in 0..500 {
            limits.check_received_packet(&encode_data(offset)).unwrap();
            let tsn = FIRST_TSN.wrapping_add(offset.into()).to_be_bytes();
            limits.check_sent_packet(&encode_packet(SACK, 0, &tsn)).unwrap();
        }
        let is_accepted_twice =
            |offset: &u16| (0..2).all(|_| limits.check_received_packet(&encode_data(*offset)).is_ok());
        let accepted_count = (501..1_000).take_while(is_accepted_twice).count();
        assert_eq!(accepted_count, MAX_UNACKNOWLEDGED_BYTES / encode_data(0).len());
    }

    #[test]
    fn padded_heartbeat_passes() {
        let padding = encode_packet(PAD, 0, &[0; 1_100]);
        let probe = [&encode_packet(HEARTBEAT, 0, &[0; 8]), &padding[COMMON_HEADER_BYTES..]].concat();
        assert_eq!(start_association().check_received_packet(&probe), Ok(()));
    }

    #[test]
    fn forward_tsn_and_excess_control_chunks_are_rejected() {
        let mut limits = start_association();
        assert_eq!(
            limits.check_received_packet(&encode_packet(192, 0, &[0; 4])),
            Err("a chunk has an unsupported type")
        );
        let reset = encode_packet(RE_CONFIG, 0, &[]);
        let accepted_count = (0..3_000).take_while(|_| limits.check_received_packet(&reset).is_ok()).count();
        assert_eq!(accepted_count, MAX_CONTROL_CHUNK_COUNT - 1);
    }
}
