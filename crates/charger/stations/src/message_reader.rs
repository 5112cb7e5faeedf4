//! Decodes a station's WebSocket frames while they arrive. `tungstenite::WebSocket::read` would hold each one whole.

use std::io::Cursor;

use tungstenite::error::{CapacityError, ProtocolError};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use tungstenite::{Error, Message};

use crate::message_buffer::MessageBuffer;

/// A stop may carry every sample of its transaction, and is sent until it is answered. This holds 12 days of four
/// measurands at the default `sample_interval_s`.
const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// RFC 6455, section 5.5.
const MAX_CONTROL_BYTES: u64 = 125;

#[derive(Default)]
pub struct MessageReader {
    /// The received part of the next frame's header.
    header_bytes: Vec<u8>,
    frame: Option<PartialFrame>,
    /// A data message, whose fragments may alternate with control frames.
    message: Option<PartialMessage>,
}

struct PartialFrame {
    header: FrameHeader,
    mask: [u8; 4],
    length: usize,
    received_length: usize,
    control_payload: Vec<u8>,
}

struct PartialMessage {
    is_text: bool,
    length: usize,
    buffer: MessageBuffer,
}

impl MessageReader {
    /// Returns the messages that `bytes` complete. A binary message and a close have no payload.
    pub fn decode_bytes(&mut self, mut bytes: &[u8]) -> Result<Vec<Message>, Error> {
        let mut messages = Vec::new();
        while !bytes.is_empty() {
            if let Some(frame) = &mut self.frame {
                let payload;
                (payload, bytes) = bytes.split_at(bytes.len().min(frame.length - frame.received_length));
                let mask = frame.mask.into_iter().cycle().skip(frame.received_length % frame.mask.len());
                let unmasked = payload.iter().zip(mask).map(|(byte, mask_byte)| byte ^ mask_byte);
                match (frame.header.opcode, &mut self.message) {
                    (OpCode::Data(_), Some(message)) => unmasked.for_each(|byte| message.buffer.push_byte(byte)),
                    _ => frame.control_payload.extend(unmasked),
                }
                frame.received_length += payload.len();
            } else {
                self.header_bytes.extend(bytes.split_off_first());
                if let Some((header, length)) = FrameHeader::parse(&mut Cursor::new(&self.header_bytes))? {
                    self.header_bytes.clear();
                    self.begin_frame(header, length)?;
                }
            }
            if let Some(frame) = self.frame.take_if(|frame| frame.received_length == frame.length) {
                messages.extend(self.finish_frame(frame));
            }
        }
        Ok(messages)
    }

    fn begin_frame(&mut self, header: FrameHeader, length: u64) -> Result<(), Error> {
        let mask = header.mask.ok_or(ProtocolError::UnmaskedFrameFromClient)?;
        let error = match (header.opcode, &self.message) {
            _ if header.rsv1 || header.rsv2 || header.rsv3 => Some(ProtocolError::NonZeroReservedBits),
            (OpCode::Control(_), _) if !header.is_final => Some(ProtocolError::FragmentedControlFrame),
            (OpCode::Control(_), _) if length > MAX_CONTROL_BYTES => Some(ProtocolError::ControlFrameTooBig),
            (OpCode::Data(Data::Continue), None) => Some(ProtocolError::UnexpectedContinueFrame),
            (OpCode::Data(kind), Some(_)) if kind != Data::Continue => Some(ProtocolError::ExpectedFragment(kind)),
            _ => None,
        };
        error.map_or(Ok(()), Err)?;
        let length = usize::try_from(length).unwrap_or(usize::MAX);
        if let OpCode::Data(kind) = header.opcode {
            let first = PartialMessage { is_text: kind == Data::Text, length: 0, buffer: MessageBuffer::default() };
            let message = self.message.get_or_insert(first);
            message.length = message.length.saturating_add(length);
            if message.length > MAX_MESSAGE_BYTES {
                let (size, max_size) = (message.length, MAX_MESSAGE_BYTES);
                return Err(CapacityError::MessageTooLong { size, max_size }.into());
            }
        }
        self.frame = Some(PartialFrame { header, mask, length, received_length: 0, control_payload: Vec::new() });
        Ok(())
    }

    fn finish_frame(&mut self, frame: PartialFrame) -> Option<Message> {
        Some(match frame.header.opcode {
            OpCode::Control(Control::Ping) => Message::Ping(frame.control_payload.into()),
            OpCode::Control(Control::Pong) => Message::Pong(frame.control_payload.into()),
            // `FrameHeader::parse` rejects the reserved opcodes.
            OpCode::Control(_) => Message::Close(None),
            OpCode::Data(_) => match self.message.take_if(|_| frame.header.is_final)? {
                PartialMessage { is_text: true, buffer, .. } => Message::text(buffer.into_text()),
                _ => Message::binary(Vec::new()),
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use tungstenite::protocol::frame::Frame;

    use super::*;

    fn encode_frames(frames: &[(u8, bool, &[u8])]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for &(opcode, is_final, payload) in frames {
            let mask = Some([1, 22, 133, 244]);
            let header = FrameHeader { is_final, opcode: opcode.into(), mask, ..FrameHeader::default() };
            Frame::from_payload(header, payload.to_vec().into()).format(&mut bytes).unwrap();
        }
        bytes
    }

    #[test]
    fn messages_do_not_depend_on_the_split_into_reads() {
        let text = "é".repeat(40_000);
        let (first, second) = text.as_bytes().split_at(201);
        let fragments: [(_, _, &[u8]); 4] = [(1, false, first), (9, true, b"a"), (0, false, second), (0, true, b"")];
        let others = encode_frames(&[(2, true, b"b"), (10, true, b""), (1, true, b"[]"), (8, true, b"\x03\xe8")]);
        let bytes = [encode_frames(&fragments), others].concat();
        let expected = [
            Message::Ping("a".into()),
            Message::text(text.as_str()),
            Message::binary(Vec::new()),
            Message::Pong("".into()),
            Message::text("[]"),
            Message::Close(None),
        ];
        for read_length in [1, 3, 7, 1_000, bytes.len()] {
            let mut reader = MessageReader::default();
            let messages = bytes.chunks(read_length).flat_map(|chunk| reader.decode_bytes(chunk).unwrap());
            assert_eq!(Vec::from_iter(messages), expected, "read_length={read_length}");
        }
    }

    #[test]
    fn protocol_violations_are_errors() {
        let largest_header = [&[0x80, 0xff][..], &(MAX_MESSAGE_BYTES as u64).to_be_bytes(), &[0; 4]].concat();
        for (bytes, expected) in [
            (vec![0x81, 0], "UnmaskedFrameFromClient"),
            (vec![0xc1, 0x80, 0, 0, 0, 0], "NonZeroReservedBits"),
            (encode_frames(&[(3, true, b"")]), "InvalidOpcode(3)"),
            (encode_frames(&[(11, true, b"")]), "InvalidOpcode(11)"),
            (encode_frames(&[(9, false, b"")]), "FragmentedControlFrame"),
            (encode_frames(&[(9, true, &[0; 126])]), "ControlFrameTooBig"),
            (encode_frames(&[(0, true, b"")]), "UnexpectedContinueFrame"),
            (encode_frames(&[(1, false, b""), (1, true, b"")]), "ExpectedFragment"),
            ([encode_frames(&[(1, false, b"[")]), largest_header].concat(), "MessageTooLong"),
        ] {
            let error = format!("{:?}", MessageReader::default().decode_bytes(&bytes).err());
            assert!(error.contains(expected), "bytes={bytes:?}: {error}");
        }
    }
}
