//! Turns untrusted bytes into statements.

use std::sync::Arc;

use super::{Body, FindStatement, FlightDecoder, MAX_STATEMENT_BYTES, compute_body_digest, v1};
use crate::codec::{Reader, require_range};
use crate::{ChargerId, DecodeError, Directory, PublicKey, Signature, Statement, VerifyError, prefetch_slice};

/// Enrolments travel ahead of statements, so more logs than this beyond the roster are padding.
const MAX_UNKNOWN_LOG_COUNT: usize = 512;

/// A longer batch is hardly cheaper per signature.
const MAX_BATCH_LENGTH: usize = 128;
/// A coded statement expands, so the size of the input does not bound a batch's memory.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// The untrusted encoding of a statement.
pub enum ReceivedStatement {
    Bytes(Vec<u8>),
    /// The bytes are known to equal those of this statement, which another node of the process holds.
    Shared(Arc<Statement>),
}

impl ReceivedStatement {
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::Shared(statement) => statement.as_bytes(),
        }
    }
}

/// The statements of one contact that wait for [`Statement::verify_all`].
#[derive(Default)]
pub struct StatementBatch {
    decoder: FlightDecoder,
    encodings: Vec<ReceivedStatement>,
    byte_count: usize,
}

impl StatementBatch {
    pub fn push(&mut self, bytes: Vec<u8>) {
        self.byte_count += bytes.len();
        self.encodings.push(ReceivedStatement::Bytes(bytes));
    }

    /// Takes the contact's next coded statement. See [`FlightDecoder::decode_statement`].
    pub fn push_coding(
        &mut self,
        coding: &[u8],
        directory: &Directory,
        find_statement: FindStatement,
    ) -> Result<(), DecodeError> {
        let memo = directory.cache.as_ref().map(|cache| &cache.flights);
        if let Some(encoding) = self.decoder.decode_with_memo(coding, find_statement, memo)? {
            self.byte_count += encoding.as_bytes().len();
            self.encodings.push(encoding);
        }
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_BATCH_BYTES || self.encodings.len() >= MAX_BATCH_LENGTH
    }

    pub fn take_encodings(&mut self) -> Vec<ReceivedStatement> {
        self.byte_count = 0;
        std::mem::take(&mut self.encodings)
    }
}

/// The encoding of a statement by a known signer, before its signature is checked.
struct Candidate<'a> {
    bytes: &'a [u8],
    body: &'a [u8],
    signer: ChargerId,
    key: &'a PublicKey,
    signature: Signature,
    /// The verified statement with the same bytes.
    cached: Option<Arc<Statement>>,
}

impl<'a> Candidate<'a> {
    fn read(directory: &'a Directory, bytes: &'a [u8]) -> Result<Self, VerifyError> {
        let (body, signature) = bytes.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let (signer, signature) = (ChargerId(Reader::new(body).read_varint()?), Signature::from_bytes(*signature));
        Ok(Self { bytes, body, signer, key: directory.get_key(signer)?, signature, cached: None })
    }
}

fn find_cached_statements(directory: &Directory, candidates: &mut [Result<Candidate, VerifyError>]) {
    let Some(cache) = &directory.cache else { return };
    let is_unknown = |candidate: &Candidate| candidate.cached.is_none();
    let keys = candidates
        .iter()
        .flatten()
        .filter(|it| is_unknown(it))
        .map(|candidate| (candidate.signer, &candidate.signature));
    let statements = cache.statements.find_values(keys);
    statements.iter().flatten().for_each(|statement| prefetch_slice(statement.as_bytes()));
    for (candidate, statement) in candidates.iter_mut().flatten().filter(|it| is_unknown(it)).zip(statements) {
        candidate.cached = statement.filter(|statement| statement.as_bytes() == candidate.bytes);
    }
}

impl Statement {
    /// Decodes `bytes` and verifies the signature. Proofs and bundles may hold statements of version 1.
    pub fn verify(directory: &Directory, bytes: &[u8]) -> Result<Arc<Self>, VerifyError> {
        let mut candidates = [Candidate::read(directory, bytes)];
        find_cached_statements(directory, &mut candidates);
        let [candidate] = candidates;
        Self::verify_candidate(directory, candidate?, false)
    }

    /// Returns what [`Self::verify`] returns for each of `encodings`, with one batch for all signatures. If that fails,
    /// each is verified singly when the iterator reaches it.
    pub fn verify_all<'a>(
        directory: &'a Directory,
        encodings: &'a [ReceivedStatement],
    ) -> impl Iterator<Item = Result<Arc<Self>, VerifyError>> {
        let read_candidate = |encoding: &'a ReceivedStatement| {
            let cached = match encoding {
                ReceivedStatement::Shared(statement) if statement.is_interned => Some(statement.clone()),
                _ => None,
            };
            Ok(Candidate { cached, ..Candidate::read(directory, encoding.as_bytes())? })
        };
        let mut candidates = Vec::from_iter(encodings.iter().map(read_candidate));
        find_cached_statements(directory, &mut candidates);
        let unverified = candidates.iter().flatten().filter(|candidate| candidate.cached.is_none());
        let is_valid = directory.verifier.verify_batch(unverified.map(|candidate| {
            (candidate.key, compute_body_digest(candidate.body, directory.get_network()), candidate.signature)
        }));
        candidates.into_iter().map(move |candidate| Self::verify_candidate(directory, candidate?, is_valid))
    }

    fn verify_candidate(
        directory: &Directory,
        candidate: Candidate,
        is_batch_valid: bool,
    ) -> Result<Arc<Self>, VerifyError> {
        let statement = Self::verify_signature(directory, candidate, is_batch_valid)?;
        match statement.logs.len() <= directory.count_logs() + MAX_UNKNOWN_LOG_COUNT {
            true => Ok(statement),
            false => Err(VerifyError::UnknownCharger(statement.logs.iter().copied().fold(ChargerId(0), Ord::max))),
        }
    }

    fn verify_signature(
        directory: &Directory,
        Candidate { bytes, body, signer, signature, cached, .. }: Candidate,
        is_batch_valid: bool,
    ) -> Result<Arc<Self>, VerifyError> {
        if let Some(cached) = cached {
            return Ok(cached);
        }
        let is_valid = is_batch_valid
            || match Self::has_version_3_flag(body) {
                true => directory.is_signed_by(signer, &Body::<true>(body), &signature)?,
                false => directory.is_signed_by(signer, &Body::<false>(body), &signature)?,
            };
        let statement = if is_valid {
            require_range(bytes.len() <= MAX_STATEMENT_BYTES, "statement_bytes", bytes.len())?;
            Self::decode(bytes)?
        } else if directory.is_signed_by(signer, &v1::Body(body), &signature)? {
            Self { v1_bytes: Some(bytes.into()), estimated_bytes: bytes.len(), ..Self::decode(&v1::translate(bytes)?)? }
        } else {
            return Err(VerifyError::Signature("statement"));
        };
        Ok(statement.intern(directory))
    }
}
