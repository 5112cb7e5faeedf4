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
/// In the secure directory. It exists only once one of the lists has been damaged.
const CUTOFF_FILE: &str = "request-cutoff";
const VOID_REQUESTS_VERSION: u16 = 1;
/// Per list. The oldest are dropped.
const MAX_VOID_REQUEST_COUNT: usize = 1_024;

pub struct VoidRequests {
    /// The entries whose requests were declined. A replay of the journal creates their notices again.
    pub declined: VecDeque<EntryId>,
    /// Verified withdrawals. One may arrive before its request.
    pub withdrawals: VecDeque<TransferOrder>,
    pub cutoff: RequestCutoff,
}

/// Stands in for a damaged list, which may have named any earlier request.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum RequestCutoff {
    None,
    /// A file is damaged. Call [`Node::save_request_cutoff`] before executing a request or saving a list.
    Required,
    /// Requests that were written into a log up to this minute are void.
    Minute(u32),
}

/// Returns `None` for a missing file, and for a damaged one, which also sets `is_damaged`.
fn load_file<T: DeserializeOwned>(
    disk: &dyn Disk,
    file: &str,
    is_damaged: &mut bool,
) -> Result<Option<T>, StorageError> {
    match load_value(disk, file, VOID_REQUESTS_VERSION) {
        Err(StorageError::Corrupt { .. }) => {
            *is_damaged = true;
            Ok(None)
        }
        result => result,
    }
}

impl Node {
    pub fn load_void_requests(&self) -> Result<VoidRequests, NodeError> {
        let (secure_disk, mut is_damaged) = (&*self.store.secure_disk, false);
        let declined = load_file(secure_disk, DECLINED_REQUESTS_FILE, &mut is_damaged)?.unwrap_or_default();
        let withdrawals =
            load_file(self.replica.get_data_disk(), WITHDRAWALS_FILE, &mut is_damaged)?.unwrap_or_default();
        let cutoff =
            load_file(secure_disk, CUTOFF_FILE, &mut is_damaged)?.map_or(RequestCutoff::None, RequestCutoff::Minute);
        Ok(VoidRequests { declined, withdrawals, cutoff: if is_damaged { RequestCutoff::Required } else { cutoff } })
    }

    /// Voids all requests up to `minute`, and only then replaces the damaged files.
    pub fn save_request_cutoff(&mut self, requests: &mut VoidRequests, minute: u32) -> Result<(), NodeError> {
        self.store.write_durably(|store| {
            Ok(save_value(&mut *store.secure_disk, CUTOFF_FILE, VOID_REQUESTS_VERSION, &minute)?)
        })?;
        requests.cutoff = RequestCutoff::Minute(minute);
        self.save_declined_requests(&mut requests.declined)?;
        self.save_withdrawals(&mut requests.withdrawals)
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
