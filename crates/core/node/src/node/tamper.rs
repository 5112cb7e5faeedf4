//! What a tampered charger in the testbed does and an honest one never would. Compiled only with the `tamper` feature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_fba::QuorumSet;
use cowbridge_protocol::{ChargerId, Claim, Entry, Evidence, Operation, Scope, Statement, VotePhase};
use cowbridge_storage::{Disk, MemoryDisk};

use crate::{Disks, Node, NodeError, WRITE_ONLY_FILES};

fn copy_disk(source: &dyn Disk, files: &[&str], registers: &[&str]) -> std::io::Result<Box<dyn Disk>> {
    let mut copy = MemoryDisk::new();
    files.iter().try_for_each(|file| copy.replace(file, &source.read(file)?))?;
    registers.iter().try_for_each(|register| copy.write_register(register, &source.read_register(register)?))?;
    Ok(Box::new(copy))
}

impl Node {
    /// From now on the node convicts no accomplice, never halts, and ignores other histories of its own log.
    pub fn collude_with(&mut self, accomplices: BTreeSet<ChargerId>) {
        self.evidence.collude_with(accomplices);
    }

    /// Returns the evidence that the node has seen, suppressed or not.
    pub fn list_seen_evidence(&self) -> impl Iterator<Item = (ChargerId, &Evidence)> {
        self.evidence.list_seen_evidence()
    }

    /// Copies both directories into memory, the rollback guard included.
    pub fn copy_disks(&self) -> std::io::Result<Disks> {
        let (secure_disk, registers) = self.store.expose_secure_disk();
        let archive_files = self.replica.list_archive_file_names();
        let files =
            Vec::from_iter(archive_files.iter().map(String::as_str).chain([WRITE_ONLY_FILES[0], WRITE_ONLY_FILES[1]]));
        Ok(Disks {
            data: copy_disk(self.replica.get_data_disk(), &files, &[])?,
            secure: copy_disk(secure_disk, &[], &registers)?,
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
        let id = self.replica.get_own_log().ok_or(crate::Unavailable::NoLog)?;
        let entry = Entry { elapsed_minutes: 0, operations };
        let state = self.replica.get_log(id).expect_accounts().get_state();
        let format = state.get_format(self.replica.get_held_length(id));
        if state.get_length() == self.replica.get_held_length(id) {
            self.replica.apply_unchecked_entry(id, &entry);
        }
        Ok(self.sign_entry(id, [&entry.encode(format), authorizations]))
    }

    /// Signs the node's true position, except that each log in `false_claims` is listed singly, with the first claim on
    /// every tentative phase and the second as accepted, and that it declares `quorum_set` if there is one.
    pub fn sign_false_statement(
        &mut self,
        false_claims: &BTreeMap<ChargerId, [Option<Claim>; 2]>,
        quorum_set: Option<&QuorumSet>,
        reused_counter: Option<u32>,
    ) -> Option<Arc<Statement>> {
        let counter = self.store.take_unguarded_counter();
        let context = self.begin_consensus();
        let (mut draft, _) = context.draft_statement(Scope::Primary, reused_counter.unwrap_or(counter))?;
        for section in &mut draft.sections {
            section.quorum_set = quorum_set.unwrap_or(section.quorum_set);
            for log in &mut section.logs {
                (log.is_stopped, log.is_sealed, log.is_explicit) = (false, false, false_claims.contains_key(&log.log));
                if let Some(&[tentative, accepted]) = false_claims.get(&log.log) {
                    let succession = context.consensus.find_succession(log.log, context.replica)?;
                    log.claims = VotePhase::ALL.map(|phase| tentative.filter(|_| succession.uses_phase(phase)));
                    log.claims[VotePhase::Accepted as usize] = accepted;
                }
            }
        }
        Some(Statement::sign(context.replica.get_directory(), &context.identity.secret_key, &draft))
    }
}
