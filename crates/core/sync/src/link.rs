//! An encrypted message stream with a byte budget. It performs no I/O: bytes go in and bytes come out.
//!
//! The Noise handshake is anonymous, so that a relaying phone reveals no identity. The charger, and a paying driver,
//! then sign the handshake hash.

#[cfg(feature = "aws-lc")]
mod key_exchange;
#[cfg(feature = "tamper")]
mod next_release;
#[cfg(feature = "tamper")]
mod tamper;

use cowbridge_protocol::codec::{Reader, append_encoding, encode};
use cowbridge_protocol::{DecodeError, FlightDecoder, Hash, VerifyError};

use crate::dense_summary::DENSE_SUMMARY_WIRE_VERSION;
use crate::{Greeting, Item, Message, Traffic, VersionMismatch, WireVersions};

pub const DEFAULT_WINDOW_BYTES: u32 = 2_000_000;

const NOISE_PROTOCOL: &str = "Noise_NN_25519_AESGCM_SHA256";
/// A cut loses at most the incomplete frame and the incomplete message.
const FRAME_PLAINTEXT_BYTES: usize = 4 * 1_024;
/// An output of this size usually goes on to fill the window.
const LARGE_OUTPUT_BYTES: usize = 128 * 1_024;
const TAG_BYTES: usize = 16;
const FRAME_OVERHEAD: usize = 2 + TAG_BYTES;
const MESSAGE_HEADER_BYTES: usize = 3;
const MAX_MESSAGE_BYTES: usize = 256 * 1_024;
const _: () = assert!(cowbridge_protocol::MAX_PROOF_BYTES + 16 <= MAX_MESSAGE_BYTES);

/// Ends a contact. What was received and verified before it stays.
#[derive(Debug, thiserror::Error)]
pub enum ContactError {
    #[error("the peer failed the handshake or sent a corrupt frame; it may belong to another cooperative: {0}")]
    Noise(#[from] snow::Error),
    #[error(transparent)]
    Version(VersionMismatch),
    #[error("the contact needs more than window_bytes={0}")]
    WindowExhausted(usize),
    #[error("the peer sent a malformed message: {0}")]
    Decode(#[from] DecodeError),
    #[error("the peer sent invalid data: {0}")]
    Verify(#[from] VerifyError),
    #[error("the peer broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("the peer broke the protocol: message={message} is out of order or oversized in phase={phase}")]
    UnexpectedMessage { phase: &'static str, message: &'static str },
    #[error("local storage failed: {0}")]
    Storage(String),
}

impl ContactError {
    /// Returns the bytes to send to the peer before closing the connection, so that it can report the cause too.
    pub fn get_reply(&self) -> &[u8] {
        match self {
            Self::Version(mismatch) => &mismatch.reply,
            _ => &[],
        }
    }
}

enum Cipher {
    Handshake(Box<snow::HandshakeState>),
    Transport(Box<snow::TransportState>),
    Failed,
}

pub struct Link {
    cipher: Cipher,
    handshake_hash: Hash,
    own: Greeting,
    peer: Option<Greeting>,
    /// Both directions together, framing included.
    window_bytes: usize,
    /// Bytes pushed, and bytes of sealed frames.
    used_bytes: usize,
    received_frames: Buffer,
    received_plaintext: Buffer,
    unsealed_plaintext: Vec<u8>,
    output: Vec<u8>,
    statement_decoder: FlightDecoder,
    pub sent: Traffic,
    pub received: Traffic,
    #[cfg(feature = "tamper")]
    is_output_held: bool,
}

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    offset: usize,
}

impl Buffer {
    /// Removes the next item with a little-endian length prefix of `N` bytes, if it is complete.
    fn take_item<const N: usize>(&mut self) -> Result<Option<&[u8]>, ContactError> {
        let Some((prefix, rest)) = self.bytes[self.offset..].split_first_chunk::<N>() else { return Ok(None) };
        let length = prefix.iter().rev().fold(0, |length, &byte| length << 8 | usize::from(byte));
        if length > MAX_MESSAGE_BYTES {
            return Err(ContactError::Protocol("a message exceeds 256 KiB"));
        }
        Ok(rest.get(..length).inspect(|_| self.offset += N + length))
    }

    fn compact(&mut self) -> &mut Vec<u8> {
        self.bytes.drain(..std::mem::take(&mut self.offset));
        &mut self.bytes
    }
}

impl Link {
    /// The phone's end. Its output starts with the first handshake message.
    pub fn initiate(network: &Hash, window_bytes: u32) -> Result<Self, ContactError> {
        Self::initiate_with(WireVersions::SUPPORTED.into(), network, window_bytes)
    }

    /// Like [`Self::initiate`], with `own` in the handshake.
    pub fn initiate_with(own: Greeting, network: &Hash, window_bytes: u32) -> Result<Self, ContactError> {
        let mut link = Self::new(Self::configure_noise(network)?.build_initiator()?, own, window_bytes);
        link.write_handshake()?;
        Ok(link)
    }

    /// The charger's end.
    pub fn respond(network: &Hash, window_bytes: u32) -> Result<Self, ContactError> {
        Self::respond_with(WireVersions::SUPPORTED.into(), network, window_bytes)
    }

    /// Like [`Self::respond`], with `own` in the handshake.
    pub fn respond_with(own: Greeting, network: &Hash, window_bytes: u32) -> Result<Self, ContactError> {
        Ok(Self::new(Self::configure_noise(network)?.build_responder()?, own, window_bytes))
    }

    fn configure_noise(network: &Hash) -> Result<snow::Builder<'_>, snow::Error> {
        #[cfg(not(feature = "aws-lc"))]
        let builder = snow::Builder::new(NOISE_PROTOCOL.parse()?);
        #[cfg(feature = "aws-lc")]
        let builder = snow::Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(key_exchange::EphemeralResolver));
        builder.prologue(network)
    }

    fn new(handshake: snow::HandshakeState, own: Greeting, window_bytes: u32) -> Self {
        Self {
            cipher: Cipher::Handshake(handshake.into()),
            handshake_hash: [0; 32],
            own,
            peer: None,
            window_bytes: window_bytes as usize,
            used_bytes: 0,
            received_frames: Buffer::default(),
            received_plaintext: Buffer::default(),
            unsealed_plaintext: Vec::with_capacity(2 * FRAME_PLAINTEXT_BYTES),
            output: Vec::new(),
            statement_decoder: FlightDecoder::default(),
            sent: Traffic::default(),
            received: Traffic::default(),
            #[cfg(feature = "tamper")]
            is_output_held: false,
        }
    }

    /// Returns the hash that identifies this contact, once the handshake is complete.
    pub fn get_handshake_hash(&self) -> Option<&Hash> {
        matches!(self.cipher, Cipher::Transport(_)).then_some(&self.handshake_hash)
    }

    /// Returns the newest version that both ends speak, once the handshake is complete.
    pub fn get_wire_version(&self) -> Option<u32> {
        self.own.versions.find_common(self.peer?.versions)
    }

    /// Returns whether this end may send a [dense](crate::Summary::is_dense) summary.
    pub fn allows_dense_summary(&self) -> bool {
        // A tampered party rewrites single fields of its summary.
        #[cfg(feature = "tamper")]
        if self.is_output_held {
            return false;
        }
        self.get_wire_version() >= Some(DENSE_SUMMARY_WIRE_VERSION)
    }

    pub fn get_peer_greeting(&self) -> Option<Greeting> {
        self.peer
    }

    /// Returns the smaller of the two ends' windows.
    pub fn get_window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// Returns how many more bytes of messages fit into the window.
    pub fn count_remaining_bytes(&self) -> usize {
        let link_bytes = self.window_bytes.saturating_sub(self.used_bytes);
        let overhead = link_bytes.div_ceil(FRAME_PLAINTEXT_BYTES) * FRAME_OVERHEAD;
        link_bytes.saturating_sub(overhead + self.unsealed_plaintext.len())
    }

    /// Takes bytes from the peer, in any fragmentation, and advances the handshake.
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), ContactError> {
        self.used_bytes += bytes.len();
        if self.used_bytes > self.window_bytes {
            return Err(ContactError::WindowExhausted(self.window_bytes));
        }
        self.received_frames.compact().extend_from_slice(bytes);
        let Cipher::Handshake(handshake) = &mut self.cipher else { return Ok(()) };
        let Some(frame) = self.received_frames.take_item::<2>()? else { return Ok(()) };
        self.received.add(Item::Link, 2 + frame.len());
        let mut payload = [0; 256];
        let payload_length = handshake.read_message(frame, &mut payload)?;
        // A later release may append fields.
        let mut reader = Reader::new(&payload[..payload_length]);
        let (peer_versions, window_bytes): (WireVersions, [u8; 4]) = reader.read_value()?;
        self.window_bytes = self.window_bytes.min(u32::from_le_bytes(window_bytes) as usize);
        if !handshake.is_handshake_finished() {
            self.write_handshake()?;
        }
        self.peer = Some(Greeting { versions: peer_versions, unix_minute: reader.read_value().unwrap_or_default() });
        if self.get_wire_version().is_none() {
            self.cipher = Cipher::Failed;
            let reply = std::mem::take(&mut self.output);
            return Err(ContactError::Version(VersionMismatch { own: self.own.versions, peer: peer_versions, reply }));
        }
        if let Cipher::Handshake(handshake) = std::mem::replace(&mut self.cipher, Cipher::Failed) {
            self.handshake_hash.copy_from_slice(handshake.get_handshake_hash());
            self.cipher = Cipher::Transport(handshake.into_transport_mode()?.into());
            #[cfg(feature = "tamper")]
            self.send_next_release_message();
        }
        Ok(())
    }

    fn write_handshake(&mut self) -> Result<(), ContactError> {
        let Cipher::Handshake(handshake) = &mut self.cipher else { unreachable!("called during the handshake") };
        let payload = encode(&(self.own.versions, (self.window_bytes as u32).to_le_bytes(), self.own.unix_minute));
        let mut frame = [0; 128];
        let length = handshake.write_message(&payload, &mut frame)?;
        if self.used_bytes + 2 + length > self.window_bytes {
            return Err(ContactError::WindowExhausted(self.window_bytes));
        }
        self.output.extend((length as u16).to_le_bytes().iter().chain(&frame[..length]));
        self.used_bytes += 2 + length;
        self.sent.add(Item::Link, 2 + length);
        Ok(())
    }

    /// Returns the next complete message. It skips what a later release has added: messages of an unknown kind, and
    /// bytes after the last known field. It also skips a flight with references, because a link holds no statements.
    pub fn receive(&mut self) -> Result<Option<Message>, ContactError> {
        while let Some(message) = self.receive_coded()? {
            if let Some(message) = message.expand_statement(&mut self.statement_decoder)? {
                return Ok(Some(message));
            }
        }
        Ok(None)
    }

    /// Like [`Self::receive`], but returns a coded statement as it was sent. A caller must use only one of the two.
    pub fn receive_coded(&mut self) -> Result<Option<Message>, ContactError> {
        let Cipher::Transport(transport) = &mut self.cipher else { return Ok(None) };
        loop {
            if let Some(bytes) = self.received_plaintext.take_item::<MESSAGE_HEADER_BYTES>()? {
                let message: Message = Reader::new(bytes).read_value()?;
                self.received.add(message.get_item(), MESSAGE_HEADER_BYTES + bytes.len());
                if matches!(message, Message::Unknown) {
                    continue;
                }
                return Ok(Some(message));
            }
            let Some(frame) = self.received_frames.take_item::<2>()? else { return Ok(None) };
            let plaintext = self.received_plaintext.compact();
            let offset = plaintext.len();
            plaintext.resize(offset + frame.len(), 0);
            let result = transport.read_message(frame, &mut plaintext[offset..]);
            plaintext.truncate(offset + result.as_ref().map_or(0, |&length| length));
            result?;
            self.received.add(Item::Link, FRAME_OVERHEAD);
        }
    }

    /// Queues a message that the contact cannot do without.
    pub fn send(&mut self, message: &Message) -> Result<(), ContactError> {
        self.try_send(message, 0).then_some(()).ok_or(ContactError::WindowExhausted(self.window_bytes))
    }

    /// Queues `message` if that leaves `reserved_bytes` of the window.
    pub fn try_send(&mut self, message: &Message, reserved_bytes: usize) -> bool {
        let (remaining_bytes, offset) = (self.count_remaining_bytes(), self.unsealed_plaintext.len());
        self.unsealed_plaintext.extend([0; MESSAGE_HEADER_BYTES]);
        append_encoding(&mut self.unsealed_plaintext, message);
        #[cfg(feature = "tamper")]
        self.append_next_release_field(message);
        let byte_count = self.unsealed_plaintext.len() - offset;
        let message_bytes = byte_count - MESSAGE_HEADER_BYTES;
        let fits = message_bytes <= MAX_MESSAGE_BYTES && byte_count + reserved_bytes <= remaining_bytes;
        if fits {
            let header = &mut self.unsealed_plaintext[offset..][..MESSAGE_HEADER_BYTES];
            header.copy_from_slice(&message_bytes.to_le_bytes()[..MESSAGE_HEADER_BYTES]);
            self.sent.add(message.get_item(), byte_count);
            // Sealing whole frames now keeps the plaintext small and in the cache.
            self.seal_frames(self.unsealed_plaintext.len() / FRAME_PLAINTEXT_BYTES * FRAME_PLAINTEXT_BYTES);
        } else {
            self.unsealed_plaintext.truncate(offset);
        }
        fits
    }

    /// Encrypts the queued messages, and returns the bytes for the peer.
    pub fn take_output(&mut self) -> Vec<u8> {
        self.seal_frames(self.unsealed_plaintext.len());
        std::mem::take(&mut self.output)
    }

    /// Moves the first `byte_count` bytes of the plaintext to the output, once the handshake is complete.
    fn seal_frames(&mut self, byte_count: usize) {
        #[cfg(feature = "tamper")]
        if self.is_output_held {
            return;
        }
        let Cipher::Transport(transport) = &mut self.cipher else { return };
        if byte_count > 0 && self.output.len() >= LARGE_OUTPUT_BYTES {
            // Growing by doubling would copy and page in a window's worth of bytes once more.
            let window_bytes = self.window_bytes.min(DEFAULT_WINDOW_BYTES as usize);
            self.output.reserve(window_bytes.saturating_sub(self.used_bytes));
        } else if byte_count >= FRAME_PLAINTEXT_BYTES {
            self.output.reserve(LARGE_OUTPUT_BYTES.saturating_sub(self.output.len()));
        }
        for plaintext in self.unsealed_plaintext[..byte_count].chunks(FRAME_PLAINTEXT_BYTES) {
            self.output.extend(((plaintext.len() + TAG_BYTES) as u16).to_le_bytes());
            let offset = self.output.len();
            self.output.resize(offset + plaintext.len() + TAG_BYTES, 0);
            transport.write_message(plaintext, &mut self.output[offset..]).expect("the frame has room for the tag");
            self.used_bytes += plaintext.len() + FRAME_OVERHEAD;
            self.sent.add(Item::Link, FRAME_OVERHEAD);
        }
        self.unsealed_plaintext.drain(..byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: Hash = [7; 32];

    /// Returns the results of the handshake at the initiator and at the responder.
    fn negotiate_version(initiator: [u32; 2], responder: [u32; 2]) -> [Result<u32, String>; 2] {
        let [initiator, responder] = [initiator, responder].map(|[oldest, newest]| WireVersions { oldest, newest });
        let mut initiator = Link::initiate_with(initiator.into(), &NETWORK, DEFAULT_WINDOW_BYTES).unwrap();
        let mut responder = Link::respond_with(responder.into(), &NETWORK, DEFAULT_WINDOW_BYTES).unwrap();
        let response = responder.push(&initiator.take_output());
        let reply = response.as_ref().map_or_else(|error| error.get_reply().to_vec(), |()| responder.take_output());
        [(initiator.push(&reply), initiator), (response, responder)]
            .map(|(result, link)| result.map(|()| link.get_wire_version().unwrap()).map_err(|error| error.to_string()))
    }

    #[test]
    fn both_ends_select_the_newest_common_version() {
        assert_eq!(negotiate_version([2, 3], [2, 2]), [Ok(2), Ok(2)]);
        assert_eq!(negotiate_version([2, 3], [3, 4]), [Ok(3), Ok(3)]);
    }

    #[test]
    fn both_ends_name_both_versions_and_the_end_to_upgrade() {
        let [old, new] = negotiate_version([1, 1], [2, 2]).map(Result::unwrap_err);
        assert!(old.starts_with("the peer speaks wire version 2") && old.contains("on this device"), "{old}");
        assert!(new.starts_with("the peer speaks wire version 1"), "{new}");
        assert!(new.contains("speaks wire version 2; install the current release on the peer"), "{new}");
    }

    #[test]
    fn release_0_4_0_is_accepted_and_release_0_2_0_is_refused_in_both_roles() {
        let supported = [WireVersions::SUPPORTED.oldest, WireVersions::SUPPORTED.newest];
        assert_eq!(negotiate_version(supported, [2, 3]), [Ok(3), Ok(3)]);
        assert_eq!(negotiate_version(supported, [3, 4]), [Ok(4), Ok(4)]);
        assert_eq!(negotiate_version([1, 3], supported), [Ok(3), Ok(3)]);
        let ([initiator, _], [_, responder]) =
            (negotiate_version(supported, [2, 2]), negotiate_version([1, 2], supported));
        for error in [initiator, responder].map(Result::unwrap_err) {
            assert!(error.contains("install the current release on the peer"), "{error}");
        }
    }
}
