//! A voter's signed position on the logs that it validates.
//!
//! A statement consists of sections, each with the signer's quorum set for up to [`MAX_SECTION_LOG_COUNT`] logs of one
//! valley and a length per log and phase. One digest per phase binds a section's lengths to content, so a receiver can
//! count them once it holds those logs that far. Logs that would hold their section back are listed singly, with full
//! hashes.

mod dictionary_flight;
mod draft;
mod flight;
mod flight_decoder;
mod flight_memo;
mod header;
mod known_statements;
mod rice;
mod section;
mod v1;
mod verification;

use std::sync::Arc;

pub use cowbridge_fba::VotePhase;
use serde::{Deserialize, Serialize};

pub use self::dictionary_flight::{DictionaryEncoder, FindStatement, MAX_FLIGHT_REFERENCE_COUNT};
pub use self::draft::{LogClaims, SectionDraft, StatementDraft};
pub use self::flight::{StatementDecoder, StatementEncoder};
pub(crate) use self::flight_memo::FlightMemo;
pub use self::flight_memo::{FlightDecoder, FlightRecorder};
pub use self::section::Section;
use self::section::SectionLayout;
pub use self::verification::{ReceivedStatement, StatementBatch};
use crate::codec::{Reader, require_range};
use crate::stream_item::MAX_ITEM_BYTES;
use crate::{ChargerId, DecodeError, Directory, Extensions, Hash, Signable, Signature, prefetch_slice};

pub const MAX_SECTION_LOG_COUNT: usize = 64;
const MAX_SECTION_COUNT: usize = 2_048;
/// Enough for about 6,000 logs; see [`Statement::sign`]. Two statements fit into the message of one proof. A proof
/// opens an implied vote with the entries up to its echo, so the longest such path counts towards this limit.
const MAX_STATEMENT_BYTES: usize = 112 * 1_024;
const SIGNATURE_BYTES: usize = 64;
/// A search for a collision is then useful with a probability of 2^-64 per statement.
const SHORT_SALT_BYTES: usize = 8;
const VERSION_3_FLAG: u8 = 2;

/// Which valleys a statement covers. A statement replaces the signer's previous one of the same scope.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Scope {
    /// The valleys for which the signer's own quorum sets name it, or all valleys if they never do.
    #[default]
    Primary = 0,
    /// The other valleys. Only an owner who trusts a validator beyond its own valleys requests these.
    Secondary = 1,
}

impl Scope {
    pub const BOTH: [Self; 2] = [Self::Primary, Self::Secondary];
}

/// A prefix of a log, named by its hash.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Claim {
    pub length: u32,
    pub hash: Hash,
}

/// Indexed by [`VotePhase`].
pub type Claims = [Option<Claim>; VotePhase::COUNT];

/// A log that is outside its section's digests.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct ExplicitClaim {
    pub log: ChargerId,
    pub claims: Claims,
}

/// The fields before the sections.
#[derive(Deserialize, Serialize)]
struct Preamble {
    signer: ChargerId,
    counter: u32,
    salt: [u8; 16],
    /// The scope, plus [`VERSION_3_FLAG`].
    flags: u8,
    extensions: Extensions,
    section_count: u32,
}

impl Preamble {
    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        let preamble: Self = reader.read_value()?;
        require_range(preamble.flags < 2 * VERSION_3_FLAG, "statement_flags", preamble.flags)?;
        let count = preamble.section_count;
        require_range(count as usize <= MAX_SECTION_COUNT, "section_count", count).map(|()| preamble)
    }

    fn is_version_3(&self) -> bool {
        self.flags & VERSION_3_FLAG != 0
    }
}

/// A statement whose signature has been verified.
#[derive(Debug)]
pub struct Statement {
    pub signer: ChargerId,
    pub scope: Scope,
    /// Rises with each statement of either scope. It follows the signer's clock in minutes where it can, so that a
    /// difference tells how stale a copy is.
    pub counter: u32,
    pub extensions: Extensions,
    /// Only such a statement can hold votes, ratifications and seals, and its signer follows echo rules. A peer of wire
    /// version 2 cannot read it.
    pub is_version_3: bool,
    /// Unknown to origins until after the voter has chosen its branches, so they cannot search for colliding digests.
    /// In version 3, a signer leaves zeros after [`SHORT_SALT_BYTES`].
    salt: [u8; 16],
    signature: Signature,
    /// It has been offered to a shared cache as verified.
    is_interned: bool,
    estimated_bytes: usize,
    /// The body, followed by the signature.
    bytes: Box<[u8]>,
    /// What the signer signed, if `bytes` is a translation from version 1.
    v1_bytes: Option<Box<[u8]>>,
    preamble_length: usize,
    sections: Box<[SectionLayout]>,
    /// Those of all sections, in their order. No log occurs twice.
    logs: Box<[ChargerId]>,
    explicit_claims: Box<[ExplicitClaim]>,
}

#[derive(Serialize)]
struct Body<'a, const IS_VERSION_3: bool>(#[serde(with = "serde_bytes")] &'a [u8]);

impl<const IS_VERSION_3: bool> Signable for Body<'_, IS_VERSION_3> {
    const DOMAIN: &'static str = if IS_VERSION_3 { "cowbridge statement v3" } else { "cowbridge statement v2" };
}

/// Returns the digest to sign, in the domain of the version that `body` declares.
fn compute_body_digest(body: &[u8], network: &crate::Hash) -> crate::Hash {
    match Statement::has_version_3_flag(body) {
        true => Body::<true>(body).compute_digest(network),
        false => Body::<false>(body).compute_digest(network),
    }
}

/// Returns whether a statement of `byte_count` may have an implied vote that its echo leads by `lead` entries.
fn allows_implied_lead(byte_count: usize, lead: u32) -> bool {
    lead as usize <= MAX_STATEMENT_BYTES.saturating_sub(byte_count) / MAX_ITEM_BYTES
}

impl Statement {
    fn has_version_3_flag(bytes: &[u8]) -> bool {
        Preamble::read(&mut Reader::new(bytes)).is_ok_and(|preamble| preamble.is_version_3())
    }

    fn intern(self, directory: &Directory) -> Arc<Self> {
        let cache = directory.cache.as_ref().filter(|_| self.bytes.len() <= MAX_STATEMENT_BYTES);
        let statement = Arc::new(Self { is_interned: cache.is_some(), ..self });
        if let Some(cache) = cache {
            cache.statements.insert(statement.signer, &statement.signature, &statement);
        }
        statement
    }

    /// Decodes `bytes` without checking the signature.
    #[doc(hidden)]
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let preamble = Preamble::read(&mut reader)?;
        let (is_version_3, scope) = (preamble.is_version_3(), Scope::BOTH[usize::from(preamble.flags & 1)]);
        let Preamble { signer, counter, salt, extensions, section_count, .. } = preamble;
        let preamble_length = bytes.len() - reader.get_rest().len();
        let (mut logs, mut explicit_claims) = (Vec::new(), Vec::new());
        let read_section =
            |_| SectionLayout::read(&mut reader, bytes.len(), is_version_3, &mut logs, &mut explicit_claims);
        let sections: Box<[_]> = (0..section_count).map(read_section).collect::<Result<_, _>>()?;
        let signature = Signature::from_bytes(reader.read_array()?);
        reader.finish()?;
        let lead = sections.iter().map(|section| section.implied_lead.into()).fold(0, u32::max);
        require_range(allows_implied_lead(bytes.len(), lead), "implied_vote_lead", lead)?;
        if !logs.is_sorted_by(|log, next| log < next) {
            let mut sorted_logs = logs.clone();
            sorted_logs.sort();
            sorted_logs.windows(2).try_for_each(|pair| require_range(pair[0] != pair[1], "repeated_log", pair[0].0))?;
        }
        Ok(Self {
            signer,
            scope,
            counter,
            extensions,
            is_version_3,
            salt,
            signature,
            is_interned: false,
            estimated_bytes: bytes.len()
                - sections.iter().map(|section| usize::from(section.saved_bytes)).sum::<usize>(),
            bytes: bytes.into(),
            v1_bytes: None,
            preamble_length,
            sections,
            logs: logs.into(),
            explicit_claims: explicit_claims.into(),
        })
    }

    /// Starts to load the sections into the CPU cache.
    #[inline]
    pub fn prefetch_sections(&self) {
        prefetch_slice(&self.sections);
        prefetch_slice(&self.logs);
        prefetch_slice(&self.bytes);
        prefetch_slice(&self.explicit_claims);
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.v1_bytes.as_ref().unwrap_or(&self.bytes)
    }

    /// Returns the signed bytes. Two signatures of one body are the same statement.
    pub fn get_body(&self) -> &[u8] {
        &self.as_bytes()[..self.as_bytes().len() - SIGNATURE_BYTES]
    }

    pub fn get_signature(&self) -> &Signature {
        &self.signature
    }

    /// Estimates the bytes that the statement takes as the first of a flight.
    pub fn estimate_coded_bytes(&self) -> usize {
        self.estimated_bytes
    }

    /// Lists the sections whose first log is of `valley`.
    pub fn list_valley_sections(
        &self,
        valleys: &crate::Valleys,
        valley: crate::ValleyIndex,
    ) -> impl Iterator<Item = Section<'_>> {
        self.list_sections()
            .filter(move |section| section.list_logs().next().and_then(|log| valleys.find_valley(log)) == Some(valley))
    }

    pub fn get_section(&self, index: usize) -> Section<'_> {
        Section::new(self, index)
    }

    pub fn list_sections(&self) -> impl Iterator<Item = Section<'_>> {
        (0..self.sections.len()).map(|index| self.get_section(index))
    }

    /// Returns the section that covers `log`, and the log's index in it.
    pub fn find_section(&self, log: ChargerId) -> Option<(Section<'_>, usize)> {
        self.list_sections().find_map(|section| Some((section, section.find_index(log)?)))
    }

    /// Returns the claimed length of a log, or 0.
    pub fn get_length(&self, log: ChargerId, phase: VotePhase) -> u32 {
        self.find_section(log).map_or(0, |(section, index)| section.get_length(index, phase))
    }

    /// Returns the greatest [`Self::get_length`] of `log` in any phase.
    pub fn get_greatest_length(&self, log: ChargerId) -> u32 {
        self.find_section(log).map_or(0, |(section, index)| {
            VotePhase::ALL.into_iter().map(|phase| section.get_length(index, phase)).fold(0, u32::max)
        })
    }

    /// Returns whether both statements have the same sections, lengths and explicit claims.
    pub fn has_same_claims(&self, other: &Self) -> bool {
        self.sections.len() == other.sections.len()
            && self.list_sections().zip(other.list_sections()).all(|(left, right)| left.has_same_lengths(right))
            && self.explicit_claims == other.explicit_claims
    }

    /// Returns whether the signer will never again echo an entry of `log`. The echo in this statement is then its last
    /// one.
    pub fn has_stopped(&self, log: ChargerId) -> bool {
        self.find_section(log).is_some_and(|(section, index)| section.is_stopped(index))
    }

    /// Returns whether the accept on `log` is one of [`Section::list_implied_echoes`], in a statement of version 3.
    pub fn implies_echo(&self, log: ChargerId) -> bool {
        let is_listed = |(section, _): (Section, _)| section.list_implied_echoes().any(|(other, _)| other == log);
        self.is_version_3 && self.find_section(log).is_some_and(is_listed)
    }

    /// Returns whether the signer will ratify no more of `log` than this statement claims and the office's seal allows.
    pub fn has_sealed(&self, log: ChargerId) -> bool {
        self.find_section(log).is_some_and(|(section, index)| section.get_masks().sealed >> index & 1 == 1)
    }

    pub fn list_explicit_claims(&self) -> &[ExplicitClaim] {
        &self.explicit_claims
    }

    pub fn find_explicit_claim(&self, log: ChargerId) -> Option<&ExplicitClaim> {
        self.explicit_claims.iter().find(|explicit| explicit.log == log)
    }

    /// Returns the signer's claim on `log`. A log that is not listed singly needs the `opening` of its section's
    /// digest.
    pub fn open_claim(&self, log: ChargerId, phase: VotePhase, opening: &[Hash]) -> Option<Claim> {
        if let Some(explicit) = self.find_explicit_claim(log) {
            return explicit.claims[phase as usize];
        }
        let (section, _) = self.find_section(log)?;
        let ((_, length), &hash) = section.list_digested(phase).zip(opening).find(|((other, _), _)| *other == log)?;
        section.matches_digest(phase, opening).then_some(Claim { length, hash })
    }
}
