//! Answers the connectivity checks of browsers that have no peer yet, so that a check alone takes no peer's slot.

use std::collections::HashMap;
use std::mem::take;
use std::net::SocketAddr;

use str0m::ice::StunMessage;

use crate::dtls::CRYPTO_PROVIDER;
use crate::peer::ICE_PASSWORD;

/// A browser starts DTLS one round trip after its check.
const GENERATION_REQUEST_COUNT: usize = 4_096;
/// A browser's request has about 100.
const MAX_REQUEST_BYTES: usize = 512;

pub(crate) struct BindingRequest {
    /// The sender's.
    pub username_fragment: String,
    pub bytes: Vec<u8>,
    is_nomination: bool,
}

impl BindingRequest {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        // RFC 7983: the first byte tells STUN from DTLS.
        bytes.first().filter(|&&byte| byte < 4 && bytes.len() <= MAX_REQUEST_BYTES)?;
        let message = StunMessage::parse(bytes).ok().filter(StunMessage::is_binding_request)?;
        let username_fragment = message.split_username()?.1.to_owned();
        Some(Self { username_fragment, bytes: bytes.to_vec(), is_nomination: message.use_candidate() })
    }

    /// Returns `None` unless the request is signed with the gateway's ICE password.
    pub fn encode_reply(&self, source: SocketAddr) -> Option<Vec<u8>> {
        let compute_hmac = |key: &[u8], parts: &[&[u8]]| CRYPTO_PROVIDER.sha1_hmac_provider.sha1_hmac(key, parts);
        let (password, mut reply) = (ICE_PASSWORD.as_bytes(), vec![0; MAX_REQUEST_BYTES]);
        let request = StunMessage::parse(&self.bytes).ok().filter(|request| request.verify(password, compute_hmac))?;
        let message = StunMessage::binding_reply(request.trans_id(), source);
        let byte_count = message.to_bytes(Some(password), &mut reply, compute_hmac).ok()?;
        reply.truncate(byte_count);
        Some(reply)
    }
}

/// The latest request of each recent source. A new peer receives it first.
#[derive(Default)]
pub(crate) struct AnsweredRequests {
    current: HashMap<SocketAddr, BindingRequest>,
    previous: HashMap<SocketAddr, BindingRequest>,
}

impl AnsweredRequests {
    pub fn insert(&mut self, source: SocketAddr, request: BindingRequest) {
        // A browser need not repeat its nomination.
        let nomination = self.remove(source).filter(|it| it.is_nomination);
        let request = nomination.filter(|it| it.username_fragment == request.username_fragment).unwrap_or(request);
        if self.current.len() >= GENERATION_REQUEST_COUNT {
            self.previous = take(&mut self.current);
        }
        self.current.insert(source, request);
    }

    pub fn remove(&mut self, source: SocketAddr) -> Option<BindingRequest> {
        self.current.remove(&source).or_else(|| self.previous.remove(&source))
    }
}
