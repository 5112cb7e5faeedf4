//! Checkpoints of any claims, and positions with any contents.

use std::sync::Arc;

use arbitrary::{Result, Unstructured};
use cowbridge_fba::PlanId;
use cowbridge_protocol::{Certificate, ChargerId, CheckpointRank, Claim, Commitment, CommitmentTag, WireCertificate};
use cowbridge_sync::{
    CheckpointId, CheckpointPosition, CheckpointSubject, CheckpointUpdate, DecisionProof, HeldCheckpoint, Message,
    MissingPieces, Salt, SnapshotRequest, TransferUpdate,
};

use super::values::{generate_bytes, generate_list, generate_number};
use crate::Founding;

fn generate_plan(input: &mut Unstructured) -> Result<PlanId> {
    input
        .choose(&[PlanId::Founding, PlanId::Founding, PlanId::Founding, PlanId::Published(1), PlanId::PENDING])
        .copied()
}

/// Returns a checkpoint of `claims`, which is not empty, that one or all of `signers` have signed.
pub fn generate_certificate(
    input: &mut Unstructured,
    mut claims: Vec<(ChargerId, Claim)>,
    signers: &[ChargerId],
) -> Result<WireCertificate> {
    claims.sort_unstable();
    claims.dedup_by_key(|(log, _)| *log);
    let mut draft = Founding::get_default().draft_certificate(generate_plan(input)?, *input.choose(signers)?, &claims);
    let checkpoint = Arc::make_mut(&mut draft.checkpoint);
    (checkpoint.round, checkpoint.heads[0].prefix.next_plan) = (generate_number(input)?, generate_plan(input)?);
    if input.ratio(1, 4)? {
        let (tag, parameters) = (CommitmentTag(input.int_in_range(0..=4)?), generate_bytes(input)?.to_vec());
        checkpoint.commitments.push(Commitment { tag, parameters, hash: [0; _] });
    }
    Ok(Founding::get_default().sign_certificate(&draft, signers[input.choose_index(signers.len())?..].iter().copied()))
}

pub fn generate_update(input: &mut Unstructured, certificate: WireCertificate) -> Result<Message> {
    let WireCertificate { checkpoint, mut hashes, mut signatures } = certificate;
    if input.ratio(1, 8)? {
        let (log, entry_count) = (checkpoint.heads[0].log, checkpoint.compute_rank().entry_count);
        return Ok(Message::TransferUpdate(TransferUpdate {
            log,
            entry_count,
            items: generate_bytes(input)?.to_vec(),
        }));
    }
    let id = CheckpointId { round: checkpoint.round, proposer: checkpoint.proposer, fingerprint: input.arbitrary()? };
    let mut subject = CheckpointSubject::New(checkpoint);
    match input.int_in_range(0..=7)? {
        4 => hashes.clear(),
        5 => hashes.insert(0, None),
        6 => signatures[0].signer = ChargerId(generate_number(input)?),
        7 => subject = CheckpointSubject::Held { log: ChargerId(generate_number(input)?), id },
        _ => {}
    }
    Ok(Message::Checkpoint(CheckpointUpdate { subject, is_whole: input.arbitrary()?, hashes, signatures }))
}

/// Each position may list `certificate`.
pub fn generate_positions(input: &mut Unstructured, certificate: WireCertificate) -> Result<Message> {
    let certificate = Certificate::verify(certificate, Founding::get_default().get_directory(), |_, _| None);
    let held = Vec::from_iter(certificate.map(|certificate| HeldCheckpoint::new(&certificate, &Salt::default())));
    let generate_position = |input: &mut Unstructured| {
        let (entry_count, commitment_count) = (generate_number(input)?.into(), input.arbitrary()?);
        let rank = CheckpointRank { plan: generate_plan(input)?, entry_count, commitment_count };
        Ok(CheckpointPosition {
            log: ChargerId(generate_number(input)?),
            rank: (!input.ratio(1, 8)?).then_some(rank),
            transfer_lag: input.arbitrary()?,
            collects_proposals: input.arbitrary()?,
            needs_quorum: input.arbitrary()?,
            held: held[..input.int_in_range(0..=held.len())?].to_vec(),
        })
    };
    generate_list(input, 2, generate_position).map(Message::CheckpointPositions)
}

/// Returns requests for snapshots that no checkpoint names.
pub fn generate_snapshot_requests(input: &mut Unstructured) -> Result<Message> {
    let generate_request = |input: &mut Unstructured| {
        let missing = MissingPieces { root: [0; _], bitmap: generate_bytes(input)?.to_vec() };
        Ok(SnapshotRequest { missing, relay_days: input.int_in_range(0..=SnapshotRequest::MAX_RELAY_DAYS)? })
    };
    generate_list(input, 2, generate_request).map(Message::SnapshotRequests)
}

/// The logs may repeat, or be unknown.
pub fn generate_followed_valleys(input: &mut Unstructured) -> Result<Message> {
    generate_list(input, 3, |input| generate_number(input).map(ChargerId)).map(Message::FollowedValleys)
}

/// Returns a proof of any lengths, with one certificate and no statement.
pub fn generate_decision_proof(input: &mut Unstructured) -> Result<DecisionProof> {
    let generate_claim = |input: &mut Unstructured| {
        Ok((ChargerId(generate_number(input)?), Claim { length: generate_number(input)?, hash: [0; _] }))
    };
    let openings = generate_list(input, 3, generate_claim)?;
    let claims = vec![(ChargerId(0), Claim { length: 1, hash: [0; _] })];
    Ok(DecisionProof {
        lengths: openings.iter().map(|&(log, claim)| (log, claim.length)).collect(),
        openings,
        certificates: vec![generate_certificate(input, claims, &[ChargerId(1)])?],
        ..DecisionProof::default()
    })
}
