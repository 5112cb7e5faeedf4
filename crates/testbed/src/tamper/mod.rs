//! Chooses a charger's firmware.

mod firmware;

use cowbridge_charger::Charger;
use cowbridge_fba::QuorumSet;
use cowbridge_node::Disks;
use cowbridge_scenario::{Fault, FaultKind};
use cowbridge_storage::Disk;

use self::firmware::TamperedFirmware;
use crate::{Firmware, HonestFirmware, World};

/// Starts a charger from its disks. `faults` are all of the scenario's: only tampered firmware reads them, to know its
/// own part and its accomplices.
pub fn open_firmware(
    world: &World,
    (charger, quorum_set): (u32, &QuorumSet),
    faults: &[Fault],
    (disks, meter_disk): (Disks, Box<dyn Disk>),
) -> anyhow::Result<Box<dyn Firmware>> {
    let honest = HonestFirmware::new(Charger::open(world.network.clone(), quorum_set.clone(), disks)?, meter_disk)?;
    Ok(match faults.iter().find(|fault| fault.target == charger && fault.kind.is_tampering()) {
        Some(Fault { kind: FaultKind::Equivocate { .. }, .. }) => {
            Box::new(TamperedFirmware::new(world, faults, honest))
        }
        Some(fault) => anyhow::bail!("fault kind {} is not implemented", fault.kind.get_name()),
        None => Box::new(honest),
    })
}
