//! Reads a candidate's writes with this build's own code, before they reach the disk.
//!
//! | Write | Check |
//! | --- | --- |
//! | A register | This build opens a charger on copies of all registers, and the guard retracts nothing |
//! | The journal, a snapshot | This build decodes every frame |
//! | The archive | None. The snapshot has its version, and an unreadable part is fetched again like a damaged one |
//! | Any other file | None, because this build does not depend on it |

use std::fs;
use std::path::Path;

use cowbridge_charger::Charger;
use cowbridge_fba::QuorumPolicy;
use cowbridge_ledger::Founders;
use cowbridge_node::{Disks, Identity, Network, StoreCheck, load_identity};
use cowbridge_runtime::check_quorum_change;
use cowbridge_storage::{Disk, FileDisk, MemoryDisk};

use super::trial_link::{Operation, StoreDirectory, WriteRequest};
use crate::{ChargerConfig, Meter};

pub(super) struct WriteCheck {
    network: Network<dyn Founders>,
    identity: Identity,
    policy: QuorumPolicy,
    meter: Meter,
    /// The registers of the secure directory, after all approved writes.
    secure: MemoryDisk,
    /// The real data directory.
    data: Box<dyn Disk>,
}

impl WriteCheck {
    pub fn open(config: &ChargerConfig) -> anyhow::Result<Self> {
        let (network, policy) = config.load_network()?;
        let (disk, mut secure) = (FileDisk::open_read_only(&config.secure_directory)?, MemoryDisk::new());
        for entry in fs::read_dir(&config.secure_directory)? {
            if let Some(register) = entry?.file_name().to_str().and_then(|file| file.strip_suffix(".0")) {
                secure.write_register(register, &disk.read_register(register)?)?;
            }
        }
        let data = Box::new(FileDisk::open_read_only(&config.data_directory)?);
        Ok(Self { network, identity: load_identity(&secure)?, policy, meter: config.meter.clone(), secure, data })
    }

    pub fn check_write(&mut self, write: &WriteRequest, bytes: &[u8]) -> anyhow::Result<()> {
        let (file, store_check) = (&*write.file, StoreCheck::new(&self.network.directory, &self.identity));
        let mut written = match write.directory {
            StoreDirectory::Secure => self.secure.copy_contents(),
            StoreDirectory::Data | StoreDirectory::Stations => MemoryDisk::new(),
        };
        written.replace(file, bytes)?;
        match (write.directory, &write.operation) {
            (StoreDirectory::Secure, Operation::WriteRegister) => {
                store_check.check_guard(&self.secure, &written)?;
                check_quorum_change(&mut written.copy_contents(), &self.policy, Path::new(file))?;
                self.open_charger(MemoryDisk::new(), &written)?;
                self.secure = written;
            }
            (StoreDirectory::Data, Operation::WriteRegister) => self.open_charger(written, &self.secure)?,
            (StoreDirectory::Data, Operation::Append | Operation::Replace) => {
                store_check.check_file(file, &written, file)?
            }
            (StoreDirectory::Data, Operation::Rename { source }) => {
                store_check.check_file(file, &*self.data, source)?
            }
            (StoreDirectory::Stations, Operation::WriteRegister) => {
                if let Meter::Ocpp(ocpp) = &self.meter {
                    cowbridge_stations::State::load_intact(&written, ocpp, 0)?;
                }
            }
            (directory, _) => anyhow::bail!("directory={directory:?} holds only registers"),
        }
        Ok(())
    }

    fn open_charger(&self, data: MemoryDisk, secure: &MemoryDisk) -> anyhow::Result<()> {
        let disks = Disks { data: Box::new(data), secure: Box::new(secure.copy_contents()) };
        Charger::open(self.network.clone(), self.policy.clone(), disks)?;
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests;
