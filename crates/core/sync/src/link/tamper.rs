//! Lets the testbed's tampered chargers and phones rewrite what an honest core is about to send. Compiled only with the
//! `tamper` feature.

use cowbridge_protocol::FlightDecoder;
use cowbridge_protocol::codec::decode;

use super::{Buffer, Link, MESSAGE_HEADER_BYTES};
use crate::Message;

impl Link {
    /// From now on, queued messages leave only through [`Self::release_output`].
    pub fn hold_output(&mut self) {
        self.is_output_held = true;
    }

    pub(crate) fn is_output_held(&self) -> bool {
        self.is_output_held
    }

    /// Removes and returns the queued messages, with statements uncoded so that each stands alone.
    pub fn take_held_messages(&mut self) -> Vec<Message> {
        let mut buffer = Buffer { bytes: std::mem::take(&mut self.unsealed_plaintext), offset: 0 };
        let (mut messages, mut decoder) = (Vec::new(), FlightDecoder::default());
        while let Ok(Some(bytes)) = buffer.take_item::<MESSAGE_HEADER_BYTES>() {
            let message: Message = decode(bytes).expect("try_send encoded these bytes");
            self.sent.0[message.get_item() as usize] -= (MESSAGE_HEADER_BYTES + bytes.len()) as u64;
            messages.extend(message.expand_statement(&mut decoder).expect("the flight started in this turn"));
        }
        messages
    }

    /// Frames each of `payloads` as a message, whatever its content and size, and returns the bytes for the peer. Drops
    /// those that the window has no room for; the last one, which ends the turn, takes precedence.
    pub fn release_output(&mut self, payloads: &[Vec<u8>]) -> Vec<u8> {
        let measure = |payload: &Vec<u8>| MESSAGE_HEADER_BYTES + payload.len();
        for (index, payload) in payloads.iter().enumerate() {
            let reserved_bytes = payloads[index + 1..].last().map_or(0, measure);
            if measure(payload) + reserved_bytes <= self.count_remaining_bytes() {
                self.unsealed_plaintext.extend_from_slice(&payload.len().to_le_bytes()[..MESSAGE_HEADER_BYTES]);
                self.unsealed_plaintext.extend_from_slice(payload);
                self.sent.add(
                    decode::<Message>(payload).map_or(crate::Item::Link, |sent| sent.get_item()),
                    measure(payload),
                );
            }
        }
        self.is_output_held = false;
        let output = self.take_output();
        self.is_output_held = true;
        output
    }
}
