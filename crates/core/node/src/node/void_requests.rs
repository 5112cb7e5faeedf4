//! Stores the transfer requests that this charger must not execute, although its log has not used their nonces.

use std::collections::VecDeque;

use cowbridge_protocol::{EntryId, TransferOrder};
use cowbridge_storage::{StorageError, load_value, save_value};
use serde::{Deserialize, Serialize};

use crate::{Node, NodeError};

const VOID_REQUESTS_FILE: &str = "void-requests";
const VOID_REQUESTS_VERSION: u16 = 1;
/// Per list. The oldest are dropped.
const MAX_VOID_REQUEST_COUNT: usize = 1_024;

#[derive(Default, Deserialize, Serialize)]
pub struct VoidRequests {
    /// The entries whose requests were declined. A replay of the journal creates their notices again.
    pub declined: VecDeque<EntryId>,
    /// Verified withdrawals. One may arrive before its request.
    pub withdrawals: VecDeque<TransferOrder>,
}

impl Node {
    /// A damaged file counts as empty: every request in it is an order that its driver has signed.
    pub fn load_void_requests(&self) -> Result<VoidRequests, NodeError> {
        match load_value(self.replica.get_data_disk(), VOID_REQUESTS_FILE, VOID_REQUESTS_VERSION) {
            Err(StorageError::Corrupt { .. }) => Ok(VoidRequests::default()),
            result => Ok(result?.unwrap_or_default()),
        }
    }

    pub fn save_void_requests(&mut self, requests: &mut VoidRequests) -> Result<(), NodeError> {
        requests.declined.drain(..requests.declined.len().saturating_sub(MAX_VOID_REQUEST_COUNT));
        requests.withdrawals.drain(..requests.withdrawals.len().saturating_sub(MAX_VOID_REQUEST_COUNT));
        let disk = self.replica.get_data_disk_mut();
        self.store.write_durably(|_| Ok(save_value(disk, VOID_REQUESTS_FILE, VOID_REQUESTS_VERSION, &*requests)?))
    }
}
