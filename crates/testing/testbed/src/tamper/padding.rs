//! Well-formed statements and accusations that are far larger than any honest one.

use std::sync::Arc;

use cowbridge_node::{Node, NodeError};
use cowbridge_protocol::{
    Accusation, ChargerId, Claim, Evidence, LogClaims, Operation, SectionDraft, SegmentWriter, Statement,
    StatementDraft,
};
use cowbridge_sync::Message;

use super::entries::sign_next_entry;

/// Just below what a link takes in one message.
const MAX_PADDING_BYTES: usize = 245_000;
/// A log that a statement lists singly, with two full hashes.
const SINGLE_BYTES: usize = 70;

/// Leaves room in the window for the rest of the contact.
fn compute_padding_bytes(window_bytes: u32) -> usize {
    MAX_PADDING_BYTES.min(window_bytes as usize / 2)
}

/// Lists logs singly, most of which do not exist, with heads that nobody signed.
pub(super) fn sign_padded_statement(node: &Node, signer: ChargerId, window_bytes: u32, time: i64) -> Arc<Statement> {
    let (directory, explicit_claim_count) =
        (node.get_replica().get_directory(), compute_padding_bytes(window_bytes) / SINGLE_BYTES);
    let mut claims = vec![[2, 1].map(|length| Some(Claim { length, hash: [1; 32] })); explicit_claim_count];
    // A false head of its own log would convict the signer.
    claims.get_mut(signer.to_index()).into_iter().for_each(|own_claims| *own_claims = [None; 2]);
    let logs = ChargerId::enumerate(claims)
        .map(|(log, [echoed, accepted])| LogClaims {
            log,
            claims: [echoed, accepted, None, None],
            is_explicit: true,
            ..LogClaims::default()
        })
        .collect();
    let draft = StatementDraft {
        signer,
        counter: directory.get_roster().count_minutes(time),
        sections: vec![SectionDraft { quorum_set: &node.get_policy().default_rule.quorum_set, logs }],
        ..StatementDraft::default()
    };
    Statement::sign(directory, &node.get_identity().secret_key, &draft)
}

/// Signs an invalid entry, and returns a true accusation of it, padded with segments of a log that is not enrolled.
pub(super) fn accuse_self(node: &mut Node, log: ChargerId, window_bytes: u32) -> Result<Message, NodeError> {
    let sequence = node.get_replica().get_held_length(log);
    node.append_unchecked_entry(vec![Operation::Payment { account: 1 << 20, amount_wh: 100 }], &[0; 16])?;
    let replica = node.get_replica();
    let tip = replica.read_segment(log, sequence).expect("the entry was just appended");
    let padding = sign_next_entry(node, ChargerId(replica.count_logs() + 1), None, [&[0; 255]; 2]);
    let padding_count = compute_padding_bytes(window_bytes) / SegmentWriter::measure(&padding, 0, 0, true);
    let segment = SegmentWriter::encode_all([&*tip].into_iter().chain(std::iter::repeat_n(&padding, padding_count)));
    Ok(Message::Evidence(log, Evidence::Accusation(Accusation::InvalidEntry { sequence, segment }).into()))
}
