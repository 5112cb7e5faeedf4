//! Stores the sessions whose payer has asked for a stop, until the meter has stopped them.

use cowbridge_storage::{StorageError, load_value, save_value};

use crate::{Node, NodeError};

const STOP_REQUESTS_FILE: &str = "stop-requests";
const STOP_REQUESTS_VERSION: u16 = 1;

impl Node {
    /// Returns the sequence numbers of their payments. A damaged file counts as empty, because wallets repeat a stop.
    pub fn load_stop_requests(&self) -> Result<Vec<u32>, NodeError> {
        match load_value(self.replica.get_data_disk(), STOP_REQUESTS_FILE, STOP_REQUESTS_VERSION) {
            Err(StorageError::Corrupt { .. }) => Ok(Vec::new()),
            result => Ok(result?.unwrap_or_default()),
        }
    }

    pub fn save_stop_requests(&mut self, sequences: &[u32]) -> Result<(), NodeError> {
        let disk = self.replica.get_data_disk_mut();
        self.store.write_durably(|_| Ok(save_value(disk, STOP_REQUESTS_FILE, STOP_REQUESTS_VERSION, &sequences)?))
    }
}
