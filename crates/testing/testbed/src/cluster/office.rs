//! The office on the first host. Every request is idempotent, so a phone may repeat one whose answer it missed.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cowbridge_audit as audit;
use cowbridge_node::provision_identity;
use cowbridge_phone::ReservePlan;
use cowbridge_protocol::{DriverId, PublicKey, TopUpRequest, WalletUpdate};
use cowbridge_scenario::Scenario;
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

use super::Setup;
use super::charger_process::{DATA_DIRECTORY, SECURE_DIRECTORY, open_disks, remove_directory};
use super::journal::{Entry, HostJournal};
use super::machine::copy_directory;
use crate::{OfficeClerk, World};

#[derive(Clone, Deserialize, Serialize)]
pub(super) enum OfficeRequest {
    TopUp { driver: u32, request: TopUpRequest, topup_index: usize, time: i64 },
    ReplacePhone { driver: u32, key: PublicKey, time: i64 },
    SyncAccount { request: TopUpRequest, plan: Option<ReservePlan>, time: i64 },
}

/// What the clerk has added to its lists, which only the journal keeps across a restart.
#[derive(Deserialize, Serialize)]
pub(super) struct OfficeChange {
    pub grants: Vec<audit::Grant>,
    enrollments: Vec<(DriverId, u32)>,
    topup_index: Option<usize>,
    /// All of them, not only the new ones.
    completed_commands: BTreeSet<usize>,
}

pub(super) struct JournaledOffice {
    clerk: OfficeClerk,
    /// The directory of the office's first computer. Those of later ones are beside it.
    directory: PathBuf,
    /// The index of the fault that has restored the office last.
    restoring_fault: Option<usize>,
    journaled_topups: HashSet<usize>,
    journal: Arc<HostJournal>,
}

impl JournaledOffice {
    /// Installs the office if `entries` is empty.
    pub fn open(
        directory: &Path,
        (world, scenario, setup): (&World, &Scenario, &Setup),
        journal: Arc<HostJournal>,
        entries: &[Entry],
    ) -> anyhow::Result<Self> {
        if entries.is_empty() {
            remove_directory(directory)?;
            provision_identity(&mut FileDisk::open(&directory.join(SECURE_DIRECTORY))?, &world.office_identity)?;
        }
        let restoring_fault = entries
            .iter()
            .rev()
            .find_map(|entry| if let Entry::OfficeRestored(index) = *entry { Some(index) } else { None });
        let disks = open_disks(&locate_computer(directory, restoring_fault))?;
        let policy = setup.build_policy(World::OFFICE_CHARGER);
        let clerk = OfficeClerk::open(world, scenario, &setup.office_commands, policy, disks)?;
        let mut office =
            Self { clerk, directory: directory.into(), restoring_fault, journaled_topups: HashSet::new(), journal };
        let mut interrupted_request = None;
        for entry in entries {
            match entry {
                Entry::OfficeBegun(request) => interrupted_request = Some(request),
                Entry::OfficeChanged(change) => {
                    // The first change repeats the opening balances.
                    office.clerk.grants.clear();
                    office.clerk.driver_indexes.extend(change.enrollments.iter().copied());
                    office.journaled_topups.extend(change.topup_index);
                    office.clerk.treasurer.completed_commands.extend(&change.completed_commands);
                    interrupted_request = None;
                }
                _ => {}
            }
        }
        if entries.is_empty() {
            office.use_clerk(|clerk| clerk.sign_allowances(setup.allowance))?;
        }
        if let Some(request) = interrupted_request {
            office.handle_request(request)?;
        }
        Ok(office)
    }

    pub fn handle_request(&mut self, request: &OfficeRequest) -> anyhow::Result<Option<WalletUpdate>> {
        // The clerk's lists have nothing of such a request, and the wallet makes a new one at its next contact.
        if !matches!(request, OfficeRequest::SyncAccount { .. }) {
            self.journal.commit(&Entry::OfficeBegun(request.clone()))?;
        }
        match *request {
            OfficeRequest::TopUp { driver, ref request, topup_index, time } => {
                let update = self.clerk.top_up(driver, request, topup_index, time)?;
                if !self.journaled_topups.insert(topup_index) {
                    self.clerk.grants.clear();
                }
                self.journal_change(Some(topup_index));
                Ok(Some(update))
            }
            OfficeRequest::SyncAccount { ref request, ref plan, time } => {
                self.clerk.answer_wallet(request, plan.as_ref(), time)
            }
            OfficeRequest::ReplacePhone { driver, key, time } => {
                self.use_clerk(|clerk| clerk.replace_phone(driver, key, time))
            }
        }
    }

    pub fn back_up_office(&self, fault_index: usize) -> anyhow::Result<()> {
        let source = locate_computer(&self.directory, self.restoring_fault).join(DATA_DIRECTORY);
        copy_directory(&source, &locate_computer(&self.directory, Some(fault_index)).join(DATA_DIRECTORY))
    }

    pub fn restore_office(&mut self, world: &World, fault_index: usize, time: i64) -> anyhow::Result<()> {
        // A power loss can keep the restoration and drop the event's completion.
        if self.restoring_fault.replace(fault_index) == Some(fault_index) {
            return Ok(());
        }
        let directory = locate_computer(&self.directory, self.restoring_fault);
        remove_directory(&directory.join(SECURE_DIRECTORY))?;
        self.clerk.restore_office(world, open_disks(&directory)?, time)?;
        self.journal.commit(&Entry::OfficeRestored(fault_index))
    }

    pub fn use_clerk<T>(&mut self, call: impl FnOnce(&mut OfficeClerk) -> T) -> T {
        let result = call(&mut self.clerk);
        self.journal_change(None);
        result
    }

    fn journal_change(&mut self, topup_index: Option<usize>) {
        let grants = std::mem::take(&mut self.clerk.grants);
        let enrollments = std::mem::take(&mut self.clerk.enrollments);
        let completed_commands = self.clerk.treasurer.completed_commands.clone();
        let change = OfficeChange { grants, enrollments, topup_index, completed_commands };
        self.journal.append(&Entry::OfficeChanged(change));
        if let Some(rows) = self.clerk.take_allowance_rows() {
            self.journal.append(&Entry::Allowances(rows));
        }
    }
}

fn locate_computer(first_directory: &Path, restoring_fault: Option<usize>) -> PathBuf {
    restoring_fault.map_or(first_directory.into(), |index| first_directory.with_extension(index.to_string()))
}
