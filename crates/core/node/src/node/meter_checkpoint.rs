//! Stores what the meter needs to bill the open sessions after the loss of the data directory.

use cowbridge_storage::{load_value, save_value};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Node, NodeError};

const METER_CHECKPOINT_FILE: &str = "meter-checkpoint";
const METER_CHECKPOINT_VERSION: u16 = 1;

impl Node {
    pub fn load_meter_checkpoint<T: DeserializeOwned>(&self) -> Result<Option<T>, NodeError> {
        Ok(load_value(&*self.store.secure_disk, METER_CHECKPOINT_FILE, METER_CHECKPOINT_VERSION)?)
    }

    pub fn save_meter_checkpoint(&mut self, checkpoint: &impl Serialize) -> Result<(), NodeError> {
        self.store.write_durably(|store| {
            Ok(save_value(&mut *store.secure_disk, METER_CHECKPOINT_FILE, METER_CHECKPOINT_VERSION, checkpoint)?)
        })
    }
}
