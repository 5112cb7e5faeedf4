//! Hashes, signatures and the length-preserving cipher. BLAKE3 and Ed25519 (ZIP 215 rules) throughout.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::block_hash::{hash_parts, pad_block};
use crate::codec::append_encoding;
use crate::signing_key::SigningKey;

pub type Hash = [u8; 32];

#[derive(Clone, Copy, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Signature(pub(crate) [[u8; 32]; 2]);

impl Signature {
    pub fn from_bytes(bytes: [u8; 64]) -> Self {
        let (halves, _) = bytes.as_chunks();
        Self([halves[0], halves[1]])
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    fn to_ed25519(self) -> ed25519_zebra::Signature {
        ed25519_zebra::Signature::from_components(self.0[0], self.0[1])
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Signature({})", hex::encode(&self.0[0][..8]))
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    pub(crate) fn verify_digest(&self, digest: &Hash, signature: &Signature) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.0)
            .is_ok_and(|key| key.verify(&signature.to_ed25519(), digest).is_ok())
    }

    pub fn verify<T: Signable>(&self, network: &Hash, value: &T, signature: &Signature) -> bool {
        self.verify_digest(&value.compute_digest(network), signature)
    }
}

/// The root secret of one party. Its signing key and all of its other secrets derive from it.
#[derive(Clone, Deserialize, Serialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub struct SecretKey {
    seed: [u8; 32],
    signing_key: SigningKey,
}

fn derive_signing_seed(seed: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("cowbridge signing key v1", seed)
}

impl From<[u8; 32]> for SecretKey {
    fn from(seed: [u8; 32]) -> Self {
        Self { seed, signing_key: SigningKey::from_seed(derive_signing_seed(&seed)) }
    }
}

impl From<SecretKey> for [u8; 32] {
    fn from(key: SecretKey) -> Self {
        key.seed
    }
}

impl SecretKey {
    pub fn get_public_key(&self) -> PublicKey {
        self.signing_key.get_public_key()
    }

    /// Returns the signing key's scalar before clamping (RFC 8032, section 5.1.5), which is its X25519 form.
    pub(crate) fn convert_to_x25519(&self) -> [u8; 32] {
        *Sha512::digest(derive_signing_seed(&self.seed)).first_chunk().expect("the digest has 64 bytes")
    }

    pub(crate) fn sign_digest(&self, digest: &Hash) -> Signature {
        self.signing_key.sign_digest(digest)
    }

    pub fn sign<T: Signable>(&self, network: &Hash, value: T) -> Signed<T> {
        Signed { signature: self.sign_digest(&value.compute_digest(network)), value }
    }

    /// A pseudorandom function of `purpose` and `input`, of at most 32 bytes. The cores take all randomness from here,
    /// so that a replay is deterministic.
    pub fn derive<const N: usize>(&self, purpose: &str, input: &impl Serialize) -> [u8; N] {
        truncate_hash(hash_parts(Some(&self.seed), &[&encode_hash_input(&(purpose, input))]))
    }
}

/// Most inputs fit the initial capacity, which spares them four reallocations.
fn encode_hash_input(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(192);
    append_encoding(&mut bytes, value);
    bytes
}

#[inline]
pub(crate) fn truncate_hash<const N: usize>(hash: impl Into<Hash>) -> [u8; N] {
    *hash.into().first_chunk().expect("N is at most 32")
}

/// A type with its own signature domain. The domain carries the version of the type.
pub trait Signable: Serialize {
    const DOMAIN: &'static str;

    /// Returns what is signed: a hash of the domain, the cooperative's network identifier and the value.
    fn compute_digest(&self, network: &Hash) -> Hash {
        blake3::hash(&encode_hash_input(&(Self::DOMAIN, network, self))).into()
    }
}

/// A value and a signature. Holding one says nothing about whether the signature is valid.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Signed<T> {
    pub value: T,
    pub signature: Signature,
}

/// Separates the keystreams of [`LedgerKey`].
#[derive(Clone, Copy)]
pub enum Stream {
    Operations = 0,
    Authorizations = 1,
    Record = 2,
    Openings = 3,
    Accusation = 4,
    ReplacedKey = 5,
    Snapshot = 6,
    TransferList = 7,
}

pub(crate) const KEYSTREAM_INPUT_BYTES: usize = 45;

/// Returns the [`KEYSTREAM_INPUT_BYTES`] whose keyed hash is chunk `counter` of a keystream, padded to a block.
#[inline(always)]
pub(crate) fn encode_keystream_input(
    stream: Stream,
    scope: u32,
    number: u32,
    context: &Hash,
    counter: u32,
) -> [u8; 64] {
    let [scope, number, counter] = [scope, number, counter].map(u32::to_le_bytes);
    pad_block(&[&[stream as u8], &scope, &number, context, &counter])
}

/// The key that hides drivers' movements from phones. Only chargers and the office hold it.
#[derive(Clone, Deserialize, Serialize)]
pub struct LedgerKey(pub [u8; 32]);

pub(crate) const KEYSTREAM_BLOCK_BYTES: usize = 32;

impl LedgerKey {
    /// Encrypts or decrypts `bytes` in place. `(stream, scope, number, context)` is the nonce, and must name one
    /// plaintext. Integrity comes from the signature over the ciphertext.
    pub fn apply_keystream(&self, stream: Stream, scope: u32, number: u32, context: &Hash, bytes: &mut [u8]) {
        self.apply_keystream_from(0, (stream, scope, number), context, bytes);
    }

    /// Like [`Self::apply_keystream`], for bytes that start at the block `first_block` of the keystream.
    #[inline]
    pub(crate) fn apply_keystream_from(
        &self,
        first_block: u32,
        (stream, scope, number): (Stream, u32, u32),
        context: &Hash,
        bytes: &mut [u8],
    ) {
        for (counter, chunk) in (first_block..).zip(bytes.chunks_mut(KEYSTREAM_BLOCK_BYTES)) {
            let input = encode_keystream_input(stream, scope, number, context, counter);
            let keystream = hash_parts(Some(&self.0), &[&input[..KEYSTREAM_INPUT_BYTES]]);
            chunk.iter_mut().zip(keystream).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}
