//! Verifies evidence, and says what it shows.

use anyhow::{Context, ensure};
use cowbridge_node::Node;
use cowbridge_protocol::{
    Accusation, Attestation, ChargerId, ClaimPair, Directory, Evidence, Offence, Proof, SegmentReader,
};

use crate::units::format_kwh;

pub struct Verdict {
    pub charger: ChargerId,
    pub kind: &'static str,
    pub explanation: String,
}

/// Judges `evidence` by itself. It ignores whether `node` has already convicted the charger.
pub fn judge_evidence(evidence: &Evidence, directory: &Directory, node: Option<&Node>) -> anyhow::Result<Verdict> {
    let (charger, details) = match evidence {
        Evidence::Proof(proof) => verify_proof(proof, directory)?,
        Evidence::Accusation(accusation) => {
            verify_accusation(accusation, node.context("this evidence needs a charger's ledger; pass --config")?)?
        }
    };
    let offence = Offence::from_evidence(evidence);
    let summary = offence.format_explanation(&directory.format_charger(charger), directory);
    Ok(Verdict { charger, kind: offence.get_kind(), explanation: format!("{summary} {details}").trim_end().into() })
}

/// Returns the offender, and the values that conflict.
fn verify_proof(proof: &Proof, directory: &Directory) -> anyhow::Result<(ChargerId, String)> {
    let charger = proof.verify(directory)?;
    let Proof::Conflict { shorter, longer, path } = proof else { return Ok((charger, String::new())) };
    let (.., claim) = shorter.verify(directory)?;
    let describe = |attestation: &Attestation| match attestation {
        Attestation::Head(_) => "signed head",
        Attestation::Receipt(_) => "receipt",
        Attestation::Checkpoint { .. } => "checkpoint",
        Attestation::Statement { .. } | Attestation::ImpliedVote { .. } | Attestation::ImpliedEcho { .. } => {
            "statement"
        }
    };
    let details = format!(
        "At length {} the log's hash is\n  {} by one {}, and\n  {} by another {}.",
        claim.length,
        hex::encode(claim.hash),
        describe(shorter),
        hex::encode(path.start_hash),
        describe(longer)
    );
    Ok((charger, details))
}

/// Returns the offender, and what the ledger of `node` shows.
fn verify_accusation(accusation: &Accusation, node: &Node) -> anyhow::Result<(ChargerId, String)> {
    let (replica, directory) = (node.get_replica(), node.get_replica().get_directory());
    match accusation {
        Accusation::InvalidEntry { sequence, segment } => {
            let segment = SegmentReader::new(directory).read_single(segment)?;
            let violation = node.find_violation(&segment, *sequence, &mut 1);
            let violation = violation.context("the entry is valid, or this charger lacks the entries before it")?;
            Ok((segment.get_log(), format!("The violation: {violation}.")))
        }
        Accusation::DoubleVote { shorter, longer } => {
            let pair = ClaimPair::verify(shorter, longer, directory)?;
            let is_conflict = node.is_double_vote(pair).context("this charger lacks the entries between the claims")?;
            ensure!(is_conflict, "one prefix extends the other");
            Ok((
                pair.signer,
                format!("The claims have the lengths {} and {}.", pair.shorter.length, pair.longer.length),
            ))
        }
        Accusation::FalseReceipt { nonce, sealed_receipt } => {
            let receipt = Accusation::unseal_receipt(nonce, sealed_receipt, replica.get_ledger_keys())?;
            receipt.verify(directory)?;
            let terms = receipt.terms;
            ensure!(node.is_receipt_false(&terms), "the receipt matches its entry, or this charger lacks that entry");
            let details = format!(
                "It is a receipt for {} from driver {}, but entry {} holds no such payment.",
                format_kwh(terms.paid_wh),
                terms.driver,
                terms.sequence
            );
            Ok((terms.charger, details))
        }
    }
}
