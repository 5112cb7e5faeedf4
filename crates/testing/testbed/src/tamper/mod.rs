//! Misbehaving chargers and phones. `journal/decisions/testing/adversaries.md` lists what each attempts.
//!
//! Each one wraps the production core, and rewrites what it signs and sends. They use only the keys of tampered
//! chargers and cheating drivers. They sign new lies only at contacts that request energy, so that a proof has the
//! drain to spread.

mod accomplice;
mod checkpoints;
mod entries;
mod firmware;
mod garbage;
mod padding;
mod statements;

use std::collections::BTreeSet;

use cowbridge_fba::QuorumPolicy;
use cowbridge_node::Disks;
use cowbridge_protocol::{ChargerId, DriverId, SecretKey};
use cowbridge_scenario::{Fault, FaultKind};
use cowbridge_storage::Disk;

pub(crate) use self::accomplice::Accomplice;
pub use self::accomplice::AccompliceVisit;
use self::firmware::TamperedFirmware;
pub(crate) use self::garbage::Garbler;
use crate::{ChargerWorld, Firmware, HonestFirmware, World};

/// A function with the signature of [`open_firmware`].
pub type FirmwareOpener<'a> = dyn Fn(&World, (ChargerId, &QuorumPolicy), &[Fault], (Disks, Box<dyn Disk>)) -> anyhow::Result<Box<dyn Firmware>>
    + Sync
    + 'a;

/// Starts a charger from its disks. `faults` are all of the scenario's: only tampered firmware reads them, to know its
/// own part and its accomplices.
pub fn open_firmware(
    world: &World,
    charger: (ChargerId, &QuorumPolicy),
    faults: &[Fault],
    disks: (Disks, Box<dyn Disk>),
) -> anyhow::Result<Box<dyn Firmware>> {
    open_charger_firmware(world.into(), charger, faults, disks)
}

pub(crate) fn open_charger_firmware(
    world: ChargerWorld,
    (charger, policy): (ChargerId, &QuorumPolicy),
    faults: &[Fault],
    (disks, meter_disk): (Disks, Box<dyn Disk>),
) -> anyhow::Result<Box<dyn Firmware>> {
    let honest = HonestFirmware::open(world.clone(), policy, disks, meter_disk)?;
    let own_faults =
        Vec::from_iter(faults.iter().filter(|fault| fault.target == charger.0 && fault.kind.is_tampering()).cloned());
    Ok(match own_faults.is_empty() {
        true => Box::new(honest),
        false => Box::new(TamperedFirmware::new(&world, own_faults, Accomplices::new(&world, faults), honest)),
    })
}

/// What the tampered chargers and the cheating drivers share.
struct Accomplices {
    chargers: BTreeSet<ChargerId>,
    /// The founding members who cheat, with their wallet keys.
    drivers: Vec<(DriverId, SecretKey)>,
    /// Whether one of `chargers` signs two histories at some time.
    has_forker: bool,
}

impl Accomplices {
    fn new(world: &ChargerWorld, faults: &[Fault]) -> Self {
        let list_targets = |select: fn(&FaultKind) -> bool| {
            BTreeSet::from_iter(faults.iter().filter(|fault| select(&fault.kind)).map(|fault| fault.target))
        };
        let is_founder = |&driver: &DriverId| matches!(world.network.openings.read_founder(driver), Ok(Some(_)));
        let founders = list_targets(FaultKind::is_cheating).into_iter().map(DriverId).filter(is_founder);
        Self {
            chargers: list_targets(FaultKind::is_tampering).into_iter().map(ChargerId).collect(),
            drivers: founders.map(|driver| (driver, world.derive_first_phone_key(driver))).collect(),
            has_forker: !list_targets(|kind| matches!(kind, FaultKind::Equivocate { .. } | FaultKind::DoubleTransfer))
                .is_empty(),
        }
    }
}
