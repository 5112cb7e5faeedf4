//! Encrypts the balances and driver numbers that a node derives from the ledger, before they reach its data directory.
//!
//! The key derives from the signing key, so it is only in the secure directory. The nonce is a keyed hash of the
//! plaintext: the node has no source of randomness, and a counter would repeat after a rollback of the data directory.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce};

use crate::Identity;

const NONCE_BYTES: usize = 24;

#[derive(Clone)]
pub(crate) struct StoreCipher {
    cipher: XChaCha20Poly1305,
    nonce_key: [u8; 32],
}

impl StoreCipher {
    pub fn new(identity: &Identity) -> Self {
        let derive_key = |purpose| identity.secret_key.derive::<32>(purpose, &identity.network);
        Self { cipher: XChaCha20Poly1305::new(&derive_key("store key").into()), nonce_key: derive_key("store nonce") }
    }

    /// Returns the ciphertext, its tag and the nonce.
    pub fn encrypt(&self, plaintext: &[u8]) -> Vec<u8> {
        let hash = blake3::keyed_hash(&self.nonce_key, plaintext);
        let nonce: [u8; NONCE_BYTES] = *hash.as_bytes().first_chunk().expect("a hash is longer than a nonce");
        let mut bytes = self.cipher.encrypt(&nonce.into(), plaintext).expect("a frame is shorter than 256 GiB");
        bytes.extend(nonce);
        bytes
    }

    /// Returns `None` unless this node has encrypted `bytes`.
    pub fn decrypt(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, nonce) = bytes.split_last_chunk::<NONCE_BYTES>()?;
        self.cipher.decrypt(&XNonce::from(*nonce), ciphertext).ok()
    }
}
