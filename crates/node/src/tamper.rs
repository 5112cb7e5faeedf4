//! What a tampered charger in the testbed does and an honest one never would. Compiled only with the `tamper` feature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_fba::QuorumSet;
use cowbridge_ledger::{Authorizations, LogState};
use cowbridge_protocol::{ChargerId, Claim, Entry, Evidence, Operation, Scope, Statement};
use cowbridge_storage::{Disk, MemoryDisk};

use crate::archive::ARCHIVE_FILE;
use crate::guard::{BlockGuard, GuardFile, OwnGuard, VoteGuard};
use crate::{Disks, Identity, Node, NodeError, WRITE_ONLY_FILES};

/// Empty in an honest node.
#[derive(Default)]
pub(crate) struct Collusion {
    /// Evidence against these chargers is suppressed. Includes the node's own charger, which then never halts.
    accomplices: BTreeSet<ChargerId>,
    suppressed_evidence: BTreeMap<ChargerId, Evidence>,
}

impl Collusion {
    pub fn is_active(&self) -> bool {
        !self.accomplices.is_empty()
    }

    /// Returns whether `charger` is an accomplice, and if so keeps `evidence` out of the node's conclusions.
    pub fn suppress_evidence(&mut self, charger: ChargerId, evidence: &Evidence) -> bool {
        let is_accomplice = self.accomplices.contains(&charger);
        if is_accomplice {
            self.suppressed_evidence.entry(charger).or_insert_with(|| evidence.clone());
        }
        is_accomplice
    }
}

fn copy_disk(source: &dyn Disk, files: &[&str], registers: &[&str]) -> std::io::Result<Box<dyn Disk>> {
    let mut copy = MemoryDisk::new();
    files.iter().try_for_each(|file| copy.replace(file, &source.read(file)?))?;
    registers.iter().try_for_each(|register| copy.write_register(register, &source.read_register(register)?))?;
    Ok(Box::new(copy))
}

impl Node {
    /// From now on the node convicts no accomplice, never halts, and ignores other histories of its own log.
    pub fn collude_with(&mut self, accomplices: BTreeSet<ChargerId>) {
        self.collusion.accomplices = accomplices;
    }

    /// Returns the evidence that the node has seen, suppressed or not.
    pub fn list_seen_evidence(&self) -> impl Iterator<Item = (ChargerId, &Evidence)> {
        let suppressed = self.collusion.suppressed_evidence.iter().map(|(&id, evidence)| (id, evidence));
        suppressed.chain(self.evidence.iter().map(|(&id, evidence)| (id, &**evidence)))
    }

    /// Copies both directories into memory, the rollback guard included.
    pub fn copy_disks(&self) -> std::io::Result<Disks> {
        Ok(Disks {
            data: copy_disk(
                &*self.replica.archive.disk,
                &[WRITE_ONLY_FILES[0], WRITE_ONLY_FILES[1], ARCHIVE_FILE],
                &[],
            )?,
            secure: copy_disk(
                &*self.secure_disk,
                &[],
                &[Identity::FILE, BlockGuard::FILE, OwnGuard::FILE, VoteGuard::FILE],
            )?,
        })
    }

    /// Durably signs an entry, valid or not.
    pub fn append_unchecked_entry(
        &mut self,
        operations: Vec<Operation>,
        authorizations: &[u8],
    ) -> Result<Claim, NodeError> {
        let claim = self.sign_unchecked_entry(operations, authorizations)?;
        self.persist_own_log().map(|()| claim)
    }

    /// Signs an entry that is not durable before [`Self::persist_own_log`]. The own state takes it if only its
    /// authorizations are wrong.
    pub fn sign_unchecked_entry(
        &mut self,
        operations: Vec<Operation>,
        authorizations: &[u8],
    ) -> Result<Claim, NodeError> {
        let id = self.replica.own_log.ok_or(crate::Unavailable::NoLog)?;
        let entry = Entry { elapsed_minutes: 0, operations };
        let mut state = std::mem::replace(&mut self.replica.logs[id as usize].state, LogState::new(id));
        if state.get_length() == self.replica.get_held_length(id) {
            _ = state.apply(&entry, Authorizations::Absent, &self.replica, &mut Vec::new());
        }
        self.replica.logs[id as usize].state = state;
        Ok(self.sign_entry(id, [&entry.encode(), authorizations]))
    }

    /// Signs the node's true position, except that each log in `false_claims` is listed singly with those claims, and
    /// that it declares `quorum_set` if there is one.
    pub fn sign_false_statement(
        &mut self,
        false_claims: &BTreeMap<ChargerId, [Option<Claim>; 2]>,
        quorum_set: Option<&QuorumSet>,
        reused_counter: Option<u32>,
    ) -> Option<Arc<Statement>> {
        self.vote_guard.statement_counter += 1;
        let mut draft =
            self.draft_statement(Scope::Primary, reused_counter.unwrap_or(self.vote_guard.statement_counter))?;
        for section in &mut draft.sections {
            section.quorum_set = quorum_set.unwrap_or(section.quorum_set);
            for log in &mut section.logs {
                (log.is_stopped, log.is_single) = (false, false_claims.contains_key(&log.log));
                log.claims = false_claims.get(&log.log).copied().unwrap_or(log.claims);
            }
        }
        Some(Statement::sign(&self.replica.directory, &self.identity.secret_key, &draft))
    }
}
