//! Replays a scenario on the production cores. Firmware builds leave this crate out.
//!
//! The parties are actors that exchange wire bytes: [`Firmware`] for a charger, [`Driver`] and [`OfficeClerk`]. A
//! [`Schedule`] orders their events. The simulator runs them on threads and simulated disks; the cluster runs the same
//! actors as processes. An actor learns of a scenario's row only at that row's time.

mod allowance;
mod backups;
mod clerk;
pub mod cluster;
mod contact_groups;
mod driver;
mod executor;
mod firmware;
mod interleaving;
mod meter;
mod observer;
mod office_restore;
mod radio;
mod schedule;
mod short_contacts;
mod sim;
mod site;
mod successor_logs;
mod tamper;
mod tariffs;
mod treasurer;
mod update_observer;
mod vouchers;
mod wallet_comparison;
mod world;

pub use allowance::{AllowanceOptions, find_allowance_plan};
pub use clerk::OfficeClerk;
pub use driver::Driver;
pub use executor::execute_in_order;
pub use firmware::{Firmware, HonestFirmware, Preamble};
pub use interleaving::{Interleaving, Visitor};
pub use meter::MAX_OVERLAP_S;
pub use observer::{
    LogEnd, Observation, ObservationScope, Observer, ReplicaReport, Sample, list_log_ends, read_ledger,
};
pub use radio::{Exchange, Radio, run_contact};
pub use schedule::{DataDirectory, Event, EventKind, Schedule, SiteEvent};
pub use short_contacts::Shortening;
pub use sim::{Party, SimOptions, simulate, simulate_with_firmware, simulate_with_hook};
pub use tamper::{AccompliceVisit, FirmwareOpener, open_firmware};
pub use treasurer::{OfficeCommand, OfficeCommandKind};
pub use world::{ChargerWorld, Histories, World};
