//! Builds and signs statements.

use std::sync::Arc;

use cowbridge_fba::QuorumSet;

use super::header::{read_quorum_set, write_logs, write_quorum_set};
use super::section::{Digest, Masks, VotePhases, compute_digest};
use super::{
    MAX_SECTION_COUNT, MAX_SECTION_LOG_COUNT, MAX_STATEMENT_BYTES, Preamble, SHORT_SALT_BYTES, SIGNATURE_BYTES,
    VERSION_3_FLAG, allows_implied_lead, compute_body_digest,
};
use crate::codec::{Reader, encode};
use crate::{
    ChargerId, Claim, Claims, DecodeError, Directory, Extensions, Hash, Scope, SecretKey, Statement, VotePhase,
};

/// The most entries by which a signer lets an echo lead an implied vote. It leaves 15 kB for the statement itself.
const MAX_IMPLIED_LEAD: u32 = 384;

/// A signer's position on one log.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogClaims {
    pub log: ChargerId,
    pub claims: Claims,
    /// See [`Statement::has_stopped`].
    pub is_stopped: bool,
    /// See [`Statement::has_sealed`].
    pub is_sealed: bool,
    /// The log stays outside the digests. It must, if its vote and its echo lie on different branches.
    pub is_explicit: bool,
}

impl LogClaims {
    /// Leaves out an empty prefix, and a tentative claim that does not exceed the accepted length.
    fn get_claim(&self, phase: VotePhase) -> Option<Claim> {
        let floor = if phase == VotePhase::Accepted { 0 } else { self.get_length(VotePhase::Accepted) };
        self.claims[phase as usize].filter(|claim| claim.length > floor)
    }

    fn get_length(&self, phase: VotePhase) -> u32 {
        self.claims[phase as usize].map_or(0, |claim| claim.length)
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

fn find_claimed_phases(logs: &[LogClaims]) -> VotePhases {
    let phases = VotePhase::ALL.into_iter().filter(|&phase| logs.iter().any(|log| log.get_claim(phase).is_some()));
    phases.fold(VotePhases::REQUIRED, VotePhases::with_phase)
}

/// Returns whether there are votes outside the explicit claims, and an echo leads each by at most `max_lead` entries.
fn can_imply_votes(logs: &[LogClaims], max_lead: u32) -> bool {
    let mut votes = logs.iter().filter(|log| !log.is_explicit && log.get_claim(VotePhase::Voted).is_some()).peekable();
    let find_lead = |log: &LogClaims| log.get_length(VotePhase::Echoed).checked_sub(log.get_length(VotePhase::Voted));
    votes.peek().is_some() && votes.all(|log| find_lead(log).is_some_and(|lead| lead <= max_lead))
}

/// Appends one section. `get_digest` is called for each phase that has claims outside the explicit claims. Only the
/// conversion of version 1 statements clears `is_version_3`.
pub(super) fn write_section(
    output: &mut Vec<u8>,
    quorum_set: &QuorumSet,
    logs: &[LogClaims],
    is_version_3: bool,
    max_implied_lead: u32,
    mut get_digest: impl FnMut(VotePhase, &[Hash]) -> Digest,
) {
    let mut header = Vec::new();
    write_logs(&mut header, &Vec::from_iter(logs.iter().map(|claims| claims.log)));
    write_quorum_set(&mut header, quorum_set);
    output.extend((header.len() as u16).to_le_bytes());
    output.extend(header);
    let phases = find_claimed_phases(logs);
    let phases = if can_imply_votes(logs, max_implied_lead) { phases.with_implied_votes() } else { phases };
    output.extend(is_version_3.then_some(phases.get_optional_flags()));
    for phase in phases.list_phases() {
        let lengths = logs.iter().map(|log| log.get_length(VotePhase::Accepted).max(log.get_length(phase)));
        output.extend(lengths.flat_map(u32::to_le_bytes));
    }
    let build_mask =
        |is_set: fn(&LogClaims) -> bool| logs.iter().rfold(0, |mask, log| mask << 1 | u64::from(is_set(log)));
    let (stopped, explicit) = (build_mask(|log| log.is_stopped), build_mask(|log| log.is_explicit));
    Masks { stopped, explicit, sealed: build_mask(|log| log.is_sealed) }.write(output, is_version_3);
    for log in logs.iter().filter(|log| log.is_explicit) {
        VotePhase::ALL.iter().filter_map(|&phase| log.get_claim(phase)).for_each(|claim| output.extend(claim.hash));
    }
    for phase in VotePhase::ALL.into_iter().filter(|&phase| phases.find_binding_phase(phase) == phase) {
        let mut hashes = Vec::with_capacity(logs.len());
        hashes.extend(logs.iter().filter(|log| !log.is_explicit).filter_map(|log| Some(log.get_claim(phase)?.hash)));
        if !hashes.is_empty() {
            output.extend(get_digest(phase, &hashes));
        }
    }
}

/// Returns the body with the longest prefix of `sections` that fits into a statement, and sets the count in `preamble`.
fn encode_body(preamble: &mut Preamble, sections: &[(&QuorumSet, &[LogClaims])], max_implied_lead: u32) -> Vec<u8> {
    let sections = &sections[..sections.len().min(MAX_SECTION_COUNT)];
    preamble.section_count = sections.len() as u32;
    let (mut output, max_bytes) = (Vec::new(), MAX_STATEMENT_BYTES - SIGNATURE_BYTES - encode(preamble).len());
    for (index, (quorum_set, logs)) in sections.iter().enumerate() {
        let (old_length, salt) = (output.len(), &preamble.salt);
        let get_digest = |phase, hashes: &[Hash]| compute_digest(salt, index, phase, hashes);
        write_section(&mut output, quorum_set, logs, true, max_implied_lead, get_digest);
        if output.len() > max_bytes {
            output.truncate(old_length);
            preamble.section_count = index as u32;
            break;
        }
    }
    [encode(preamble), output].concat()
}

impl Statement {
    /// Fails if `quorum_set` cannot be put into a statement.
    pub fn check_quorum_set(quorum_set: &QuorumSet) -> Result<(), DecodeError> {
        let mut bytes = Vec::new();
        write_quorum_set(&mut bytes, quorum_set);
        read_quorum_set(&mut Reader::new(&bytes)).map(drop)
    }

    /// If `draft` exceeds the limits of a statement, this covers as many consecutive sections as fit, from one that the
    /// counter selects at random. Receivers keep the claims of earlier statements on the other sections.
    pub fn sign(directory: &Directory, key: &SecretKey, draft: &StatementDraft) -> Arc<Self> {
        let &StatementDraft { signer, scope, counter, .. } = draft;
        let (mut salt, extensions) = (key.derive::<16>("statement salt", &counter), draft.extensions.clone());
        #[cfg(feature = "tamper")]
        let extensions = if directory.has_next_release() { extensions.with_next_release_field() } else { extensions };
        let mut sections = Vec::from_iter(
            draft
                .sections
                .iter()
                .flat_map(|section| section.logs.chunks(MAX_SECTION_LOG_COUNT).map(|logs| (section.quorum_set, logs))),
        );
        salt[SHORT_SALT_BYTES..].fill(0);
        let flags = scope as u8 | VERSION_3_FLAG;
        let preamble = &mut Preamble { signer, counter, salt, flags, extensions, section_count: 0 };
        let mut output = encode_body(preamble, &sections, MAX_IMPLIED_LEAD);
        let is_complete = |preamble: &Preamble| preamble.section_count as usize == sections.len();
        // A large statement has no room for the path of an implied vote.
        if !is_complete(preamble) || !allows_implied_lead(output.len() + SIGNATURE_BYTES, MAX_IMPLIED_LEAD) {
            output = encode_body(preamble, &sections, 0);
        }
        if !is_complete(preamble) {
            let first_index = u32::from_le_bytes(key.derive("statement section", &counter)) as usize % sections.len();
            sections.rotate_left(first_index);
            output = encode_body(preamble, &sections, 0);
        }
        let signature = key.sign_digest(&compute_body_digest(&output, directory.get_network()));
        output.extend(signature.as_bytes());
        Self::decode(&output).expect("a signed draft decodes").intern(directory)
    }
}
