//! Stores the transfer requests that this charger must not execute, although its log has not used their nonces.

use std::collections::VecDeque;

use cowbridge_protocol::{EntryId, TransferOrder};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use serde::de::DeserializeOwned;

use crate::{Node, NodeError};

/// In the secure directory, because a charger that loses its data directory receives the requests again.
const DECLINED_REQUESTS_FILE: &str = "declined-requests";
/// In the data directory, because a driver can cause any number of writes.
const WITHDRAWALS_FILE: &str = "void-requests";
const VOID_REQUESTS_VERSION: u16 = 1;
/// Per list. The oldest are dropped.
const MAX_VOID_REQUEST_COUNT: usize = 1_024;

pub struct VoidRequests {
    /// The entries whose requests were declined. A replay of the journal creates their notices again.
    pub declined: VecDeque<EntryId>,
    /// Verified withdrawals. One may arrive before its request.
    pub withdrawals: VecDeque<TransferOrder>,
}

/// A damaged file counts as empty: every request in it is an order that its driver has signed.
fn load_list<T: DeserializeOwned>(disk: &dyn Disk, file: &str) -> Result<VecDeque<T>, StorageError> {
    match load_value(disk, file, VOID_REQUESTS_VERSION) {
        Err(StorageError::Corrupt { .. }) => Ok(VecDeque::new()),
        result => Ok(result?.unwrap_or_default()),
    }
}

impl Node {
    pub fn load_void_requests(&self) -> Result<VoidRequests, NodeError> {
        Ok(VoidRequests {
            declined: load_list(&*self.store.secure_disk, DECLINED_REQUESTS_FILE)?,
            withdrawals: load_list(self.replica.get_data_disk(), WITHDRAWALS_FILE)?,
        })
    }

    pub fn save_declined_requests(&mut self, entries: &mut VecDeque<EntryId>) -> Result<(), NodeError> {
        entries.drain(..entries.len().saturating_sub(MAX_VOID_REQUEST_COUNT));
        self.store.write_durably(|store| {
            Ok(save_value(&mut *store.secure_disk, DECLINED_REQUESTS_FILE, VOID_REQUESTS_VERSION, &*entries)?)
        })
    }

    pub fn save_withdrawals(&mut self, withdrawals: &mut VecDeque<TransferOrder>) -> Result<(), NodeError> {
        withdrawals.drain(..withdrawals.len().saturating_sub(MAX_VOID_REQUEST_COUNT));
        let disk = self.replica.get_data_disk_mut();
        self.store.write_durably(|_| Ok(save_value(disk, WITHDRAWALS_FILE, VOID_REQUESTS_VERSION, &*withdrawals)?))
    }
}
