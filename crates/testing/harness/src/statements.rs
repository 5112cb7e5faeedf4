//! Signs any claims with a charger's key.

use std::sync::Arc;

use cowbridge_fba::QuorumSet;
use cowbridge_protocol::{ChargerId, Claim, LogClaims, SectionDraft, Statement, StatementDraft};

use crate::{Founding, derive_key};

/// A statement on the logs from 0 on, with one quorum set for all of them.
pub struct UniformDraft<'a, const SIDE_COUNT: usize> {
    pub signer: ChargerId,
    pub counter: u32,
    pub quorum_set: &'a QuorumSet,
    /// Per log, the claims of the first `SIDE_COUNT` sides: the echo, the accept, the vote and the ratification.
    pub claims: &'a [[Option<Claim>; SIDE_COUNT]],
    /// The logs to list singly, each with its `is_stopped`.
    pub explicit_logs: &'a [(ChargerId, bool)],
}

impl Founding {
    pub fn sign_statement<const SIDE_COUNT: usize>(&self, draft: &UniformDraft<SIDE_COUNT>) -> Arc<Statement> {
        let &UniformDraft { signer, counter, quorum_set, claims, explicit_logs } = draft;
        let mut logs = Vec::from_iter(ChargerId::enumerate(claims).map(|(log, claims)| LogClaims {
            log,
            claims: std::array::from_fn(|side| claims.get(side).copied().flatten()),
            ..LogClaims::default()
        }));
        for &(log, is_stopped) in explicit_logs {
            (logs[log].is_explicit, logs[log].is_stopped) = (true, is_stopped);
        }
        let find_valley = |claims: &LogClaims| self.get_directory().get_valleys().find_valley(claims.log);
        let valleys = logs.chunk_by(|claims, next| find_valley(claims) == find_valley(next));
        let sections = valleys.map(|logs| SectionDraft { quorum_set, logs: logs.to_vec() }).collect();
        let draft = StatementDraft { signer, counter, sections, ..StatementDraft::default() };
        Statement::sign(self.get_directory(), &derive_key("charger", signer.0), &draft)
    }
}
