//! The office on the first host. Every request is idempotent, so a phone may repeat one whose answer it missed.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use cowbridge_audit as audit;
use cowbridge_node::{Disks, provision_identity};
use cowbridge_protocol::{PublicKey, TopUpRequest, WalletUpdate};
use cowbridge_scenario::Scenario;
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

use super::Setup;
use super::charger_process::{DATA_DIRECTORY, SECURE_DIRECTORY, remove_directory};
use super::journal::{Entry, Journal};
use crate::{OfficeClerk, World};

#[derive(Clone, Deserialize, Serialize)]
pub(super) enum OfficeRequest {
    TopUp { driver: u32, request: TopUpRequest, topup_index: usize, time: i64 },
    ReplacePhone { driver: u32, key: PublicKey, time: i64 },
}

/// What the clerk has added to its lists, which only the journal keeps across a restart.
#[derive(Deserialize, Serialize)]
pub(super) struct OfficeChange {
    pub grants: Vec<audit::Grant>,
    pub driver_indexes: Vec<u32>,
    topup_index: Option<usize>,
}

pub(super) struct JournaledOffice {
    clerk: OfficeClerk,
    /// How many of `clerk.driver_indexes` the journal has. `clerk.grants` has only those that it lacks.
    journaled_driver_count: usize,
    journaled_topups: HashSet<usize>,
    journal: Arc<Journal>,
}

impl JournaledOffice {
    /// Installs the office if `entries` is empty.
    pub fn open(
        directory: &Path,
        (world, scenario, setup): (&World, &Scenario, &Setup),
        journal: Arc<Journal>,
        entries: &[Entry],
    ) -> anyhow::Result<Self> {
        if entries.is_empty() {
            remove_directory(directory)?;
            provision_identity(&mut FileDisk::open(&directory.join(SECURE_DIRECTORY))?, &world.office_identity)?;
        }
        let open_disk = |name| FileDisk::open(&directory.join(name)).map(Box::new);
        let disks = Disks { data: open_disk(DATA_DIRECTORY)?, secure: open_disk(SECURE_DIRECTORY)? };
        let clerk = OfficeClerk::open(world, scenario, setup.build_policy(World::OFFICE_CHARGER), disks)?;
        let mut office = Self { clerk, journaled_driver_count: 0, journaled_topups: HashSet::new(), journal };
        let mut interrupted_request = None;
        for entry in entries {
            match entry {
                Entry::OfficeBegun(request) => interrupted_request = Some(request),
                Entry::OfficeChanged(change) => {
                    // The first change repeats the founding members and the opening balances.
                    office.clerk.grants.clear();
                    office.clerk.driver_indexes.truncate(office.journaled_driver_count);
                    office.clerk.driver_indexes.extend(&change.driver_indexes);
                    office.journaled_driver_count = office.clerk.driver_indexes.len();
                    office.journaled_topups.extend(change.topup_index);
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
        self.journal.commit(&Entry::OfficeBegun(request.clone()))?;
        match *request {
            OfficeRequest::TopUp { driver, ref request, topup_index, time } => {
                let update = self.clerk.top_up(driver, request, topup_index, time)?;
                if !self.journaled_topups.insert(topup_index) {
                    self.clerk.grants.clear();
                }
                self.journal_change(Some(topup_index));
                Ok(Some(update))
            }
            OfficeRequest::ReplacePhone { driver, key, time } => {
                self.use_clerk(|clerk| clerk.replace_phone(driver, key, time))
            }
        }
    }

    pub fn use_clerk<T>(&mut self, call: impl FnOnce(&mut OfficeClerk) -> T) -> T {
        let result = call(&mut self.clerk);
        self.journal_change(None);
        result
    }

    fn journal_change(&mut self, topup_index: Option<usize>) {
        let grants = std::mem::take(&mut self.clerk.grants);
        let driver_indexes = self.clerk.driver_indexes[self.journaled_driver_count..].to_vec();
        self.journaled_driver_count = self.clerk.driver_indexes.len();
        self.journal.append(&Entry::OfficeChanged(OfficeChange { grants, driver_indexes, topup_index }));
        if let Some(rows) = self.clerk.take_allowance_rows() {
            self.journal.append(&Entry::Allowances(rows));
        }
    }
}
