//! Builds and signs statements.

use std::sync::Arc;

use cowbridge_fba::QuorumSet;

use super::header::{read_quorum_set, write_logs, write_quorum_set};
use super::section::{Digest, Masks, compute_digest};
use super::{Body, MAX_SECTION_LOG_COUNT, Preamble};
use crate::codec::{Reader, append_encoding, encode};
use crate::{ChargerId, Claim, DecodeError, Directory, Extensions, Hash, Scope, SecretKey, Side, Statement};

/// A signer's position on one log.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogClaims {
    pub log: ChargerId,
    /// Indexed by [`Side`].
    pub claims: [Option<Claim>; 2],
    /// The signer will never again vote for this log.
    pub is_stopped: bool,
    /// The log stays outside the digests.
    pub is_single: bool,
}

impl LogClaims {
    /// Leaves out an empty prefix, and a vote that does not exceed the accepted length.
    fn get_claim(&self, side: Side) -> Option<Claim> {
        let floor = if side == Side::Voted { self.get_length(Side::Accepted) } else { 0 };
        self.claims[side as usize].filter(|claim| claim.length > floor)
    }

    fn get_length(&self, side: Side) -> u32 {
        self.claims[side as usize].map_or(0, |claim| claim.length)
    }
}

/// Logs under one quorum set. More than [`MAX_SECTION_LOG_COUNT`] of them become several sections.
pub struct SectionDraft<'a> {
    /// Must have passed [`Statement::check_quorum_set`].
    pub quorum_set: &'a QuorumSet,
    /// In ascending order.
    pub logs: Vec<LogClaims>,
}

/// The input of [`Statement::sign`].
#[derive(Default)]
pub struct StatementDraft<'a> {
    pub signer: ChargerId,
    pub scope: Scope,
    pub counter: u32,
    pub extensions: Extensions,
    /// No log may occur twice.
    pub sections: Vec<SectionDraft<'a>>,
}

/// Appends one section. `get_digest` is called for each side that has claims outside the singles.
pub(super) fn write_section(
    output: &mut Vec<u8>,
    quorum_set: &QuorumSet,
    logs: &[LogClaims],
    mut get_digest: impl FnMut(Side, &[Hash]) -> Digest,
) {
    let mut header = Vec::new();
    write_logs(&mut header, &Vec::from_iter(logs.iter().map(|claims| claims.log)));
    write_quorum_set(&mut header, quorum_set);
    output.extend((header.len() as u16).to_le_bytes());
    output.extend(header);
    output.extend(logs.iter().flat_map(|log| log.get_length(Side::Accepted).to_le_bytes()));
    output.extend(
        logs.iter().flat_map(|log| log.get_length(Side::Accepted).max(log.get_length(Side::Voted)).to_le_bytes()),
    );
    let build_mask =
        |is_set: fn(&LogClaims) -> bool| logs.iter().rfold(0, |mask, log| mask << 1 | u64::from(is_set(log)));
    append_encoding(
        output,
        &Masks { stopped: build_mask(|log| log.is_stopped), single: build_mask(|log| log.is_single) },
    );
    for log in logs.iter().filter(|log| log.is_single) {
        Side::BOTH.iter().filter_map(|&side| log.get_claim(side)).for_each(|claim| output.extend(claim.hash));
    }
    for side in Side::BOTH {
        let mut hashes = Vec::with_capacity(logs.len());
        hashes.extend(logs.iter().filter(|log| !log.is_single).filter_map(|log| Some(log.get_claim(side)?.hash)));
        if !hashes.is_empty() {
            output.extend(get_digest(side, &hashes));
        }
    }
}

impl Statement {
    /// Fails if `quorum_set` cannot be put into a statement.
    pub fn check_quorum_set(quorum_set: &QuorumSet) -> Result<(), DecodeError> {
        let mut bytes = Vec::new();
        write_quorum_set(&mut bytes, quorum_set);
        read_quorum_set(&mut Reader::new(&bytes)).map(drop)
    }

    pub fn sign(directory: &Directory, key: &SecretKey, draft: &StatementDraft) -> Arc<Self> {
        let &StatementDraft { signer, scope, counter, .. } = draft;
        let (salt, extensions) = (key.derive("statement salt", &counter), draft.extensions.clone());
        #[cfg(feature = "tamper")]
        let extensions = if directory.has_next_release() { extensions.with_next_release_field() } else { extensions };
        let sections = draft
            .sections
            .iter()
            .flat_map(|section| section.logs.chunks(MAX_SECTION_LOG_COUNT).map(|logs| (section.quorum_set, logs)));
        let section_count = sections.clone().count() as u32;
        let mut output = encode(&Preamble { signer, counter, salt, scope, extensions, section_count });
        for (index, (quorum_set, logs)) in sections.enumerate() {
            write_section(&mut output, quorum_set, logs, |side, hashes| compute_digest(&salt, index, side, hashes));
        }
        let signature = key.sign(directory.get_network(), Body(&output)).signature;
        output.extend(signature.as_bytes());
        Self::decode(&output).expect("a signed draft decodes").intern(directory)
    }
}
