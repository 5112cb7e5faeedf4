//! What verified evidence shows, in words for an operator or a treasurer.

use crate::{Accusation, Attestation, ChargerId, Directory, Evidence, Proof, VotePhase};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Offence {
    /// Two heads that disagree at or before `sequence`.
    ForkedLog {
        sequence: u32,
    },
    /// A fork of which one branch is named by the receipt for `sequence`.
    ContradictedReceipt {
        sequence: u32,
    },
    DoubleVote {
        log: ChargerId,
    },
    DoubleAccept {
        log: ChargerId,
    },
    ReusedCounter,
    InvalidEntry {
        sequence: u32,
    },
    FalseReceipt,
}

impl Offence {
    /// Verifies nothing: the result is meaningful only if `evidence` has been verified.
    pub fn from_evidence(evidence: &Evidence) -> Self {
        match evidence {
            Evidence::Proof(Proof::Conflict { shorter, longer, .. })
            | Evidence::Accusation(Accusation::DoubleVote { shorter, longer }) => match (&**shorter, &**longer) {
                (
                    &(Attestation::Statement { log, phase: VotePhase::Accepted, .. }
                    | Attestation::Checkpoint { log, .. }),
                    _,
                ) => Self::DoubleAccept { log },
                (
                    &(Attestation::Statement { log, .. }
                    | Attestation::ImpliedVote { log, .. }
                    | Attestation::ImpliedEcho { log, .. }),
                    _,
                ) => Self::DoubleVote { log },
                (Attestation::Receipt(receipt), _) | (_, Attestation::Receipt(receipt)) => {
                    Self::ContradictedReceipt { sequence: receipt.value.sequence }
                }
                (Attestation::Head(head), _) => Self::ForkedLog { sequence: head.value.length.saturating_sub(1) },
            },
            Evidence::Proof(Proof::ReusedCounter(..)) => Self::ReusedCounter,
            &Evidence::Accusation(Accusation::InvalidEntry { sequence, .. }) => Self::InvalidEntry { sequence },
            Evidence::Accusation(Accusation::FalseReceipt { .. }) => Self::FalseReceipt,
        }
    }

    /// Returns the `kind` in the JSON of `cowbridge proof`.
    pub fn get_kind(self) -> &'static str {
        match self {
            Self::ForkedLog { .. } | Self::ContradictedReceipt { .. } => "forked_log",
            Self::DoubleVote { .. } => "double_vote",
            Self::DoubleAccept { .. } => "double_accept",
            Self::ReusedCounter => "reused_counter",
            Self::InvalidEntry { .. } => "invalid_entry",
            Self::FalseReceipt => "false_receipt",
        }
    }

    /// Returns sentences that begin with `subject`: the offender's name, or a pronoun.
    pub fn format_explanation(self, subject: &str, directory: &Directory) -> String {
        let describe_claims = |verb: &str, log| {
            let log = directory.format_charger(log);
            format!(
                "{verb} two histories of charger {log} that contradict each other. An honest charger backs only one"
            )
        };
        let predicate = match self {
            Self::ForkedLog { sequence } => format!(
                "signed two histories of its own log, which disagree at or before entry {sequence}. That is an attempt \
                 to use the same credit twice, or its key is on two machines"
            ),
            Self::ContradictedReceipt { sequence } => format!(
                "signed two histories of its own log: it gave a driver a receipt for entry {sequence}, and also signed \
                 a history that contradicts that receipt"
            ),
            Self::DoubleVote { log } => describe_claims("voted for", log),
            Self::DoubleAccept { log } => describe_claims("accepted", log),
            Self::ReusedCounter => "signed two different statements of its votes with the same counter".into(),
            Self::InvalidEntry { sequence } => format!(
                "signed entry {sequence}, which breaks the ledger's rules, for example by taking a payment that the \
                 driver did not authorize"
            ),
            Self::FalseReceipt => {
                "gave a driver a receipt whose amount or driver differs from the entry that the receipt names".into()
            }
        };
        format!("{subject} {predicate}.")
    }
}
