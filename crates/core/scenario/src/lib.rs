//! The input of a testbed run: who plugs in where and when, and what goes wrong. `docs/reference/scenarios.md` has the
//! format.
//!
//! In memory, `charger` is an index into `Scenario::chargers` and `driver` an index into `Scenario::driver_ids`.
//! `time` is seconds from the start of the replay. Every table is sorted by `time`.

mod collusion;
mod demo;
mod derive;
mod fault;
mod generate;
mod identifiers;
mod import;
mod load;
mod road;
mod tariff;
mod write;

use cowbridge_ids::{ChargerId, RESERVE};
pub use cowbridge_ids::{DAY_S, HOUR_S};
pub use cowbridge_tables::TableError;
pub use demo::build_demo_scenario;
pub use fault::{Fault, FaultKind};
pub use generate::{GeneratorError, GeneratorOptions, generate_scenario};
pub use identifiers::Identifiers;
pub use import::{ImportError, ImportOptions, import_session_log};
pub use load::{Traffic, load_roster, load_traffic, parse_seconds};
pub use road::{ROAD_COLUMNS, Road, Season, parse_roads};
use serde::{Deserialize, Serialize};
pub use tariff::{BASE_PRICE_PERCENT, ChargerTariff, NIGHT_MINUTES};

pub const DEFAULT_WINDOW_BYTES: u32 = 2_000_000;
/// The finality sample has between this many and twice this many sessions, unless the scenario has fewer.
const FINALITY_SAMPLE_SIZE: usize = 256;

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Scenario {
    /// The first charger is at the office. See [`insert_vacant_row`].
    pub chargers: Vec<Charger>,
    /// In order of first top-up, then of first appearance in contacts, history, plans and online contacts.
    pub driver_ids: Vec<String>,
    pub contacts: Vec<Contact>,
    pub topups: Vec<Topup>,
    /// Plug-ins before the start, with `time` < 0. Never replayed.
    pub history: Vec<Visit>,
    pub plans: Vec<TripPlan>,
    pub online_contacts: Vec<OnlineContact>,
    pub faults: Vec<Fault>,
    /// What the treasurer declares at the start. Only `contacts` decides what crosses a road.
    pub roads: Vec<Road>,
    /// A charger without one has the base price.
    pub tariffs: Vec<ChargerTariff>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Charger {
    pub id: String,
    pub valley: String,
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
}

impl Charger {
    /// See [`insert_vacant_row`].
    pub fn is_vacant(&self) -> bool {
        self.id.is_empty()
    }
}

/// No charger has the index [`RESERVE`], so a roster that reaches it gets a vacant row there. Each other row's position is
/// then its charger's index. No file names the vacant row, and it adds no valley.
pub fn insert_vacant_row(chargers: &mut Vec<Charger>) {
    if chargers.len() > RESERVE.to_index() {
        let valley = chargers[RESERVE.to_index() - 1].valley.clone();
        chargers.insert(RESERVE.to_index(), Charger { id: String::new(), valley, latitude: None, longitude: None });
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Contact {
    pub time: i64,
    pub driver: u32,
    pub charger: ChargerId,
    /// 0 means synchronization only.
    pub requested_wh: u32,
    /// What the car takes if the request is granted in full.
    pub delivered_wh: u32,
    /// The link budget, both directions added.
    pub window_bytes: u32,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Topup {
    pub time: i64,
    pub driver: u32,
    pub amount_wh: u32,
}

/// A past plug-in.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Visit {
    pub time: i64,
    pub driver: u32,
    pub charger: ChargerId,
    pub delivered_wh: u32,
}

/// At `time` the driver tells the wallet about an intended stop.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct TripPlan {
    pub time: i64,
    pub driver: u32,
    pub charger: ChargerId,
    pub amount_wh: u32,
}

/// The phone has internet, and makes one contact with the office.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OnlineContact {
    pub time: i64,
    pub driver: u32,
    pub window_bytes: u32,
}

/// The `is_*` predicates scan `faults`; tabulate their results before a loop over contacts.
impl Scenario {
    /// Returns whether `charger` is tampered with at any time.
    pub fn is_tampered(&self, charger: ChargerId) -> bool {
        self.faults.iter().any(|fault| fault.target == charger.0 && fault.kind.is_tampering())
    }

    /// Returns whether `charger` is destroyed at any time.
    pub fn is_destroyed(&self, charger: ChargerId) -> bool {
        self.faults.iter().any(|fault| fault.target == charger.0 && fault.kind == FaultKind::Destroy)
    }

    /// Returns whether `driver` cheats at any time.
    pub fn is_cheating(&self, driver: u32) -> bool {
        self.faults.iter().any(|fault| fault.target == driver && fault.kind.is_cheating())
    }

    /// Lists the indexes of all chargers, without that of the vacant row.
    pub fn list_chargers(&self) -> impl DoubleEndedIterator<Item = ChargerId> + Clone + use<> {
        ChargerId::range(0..self.chargers.len() as u32).filter(|&charger| charger != RESERVE)
    }

    /// Returns the chargers that are neither tampered with nor destroyed, in roster order.
    pub fn list_surviving_honest_chargers(&self) -> Vec<ChargerId> {
        let is_faulty = self.mark_chargers(|kind| kind.is_tampering() || *kind == FaultKind::Destroy);
        self.list_chargers().filter(|&charger| !is_faulty[charger]).collect()
    }

    /// Returns, by charger, whether it has a fault of a selected kind. `is_selected` must select no fault of a driver.
    pub fn mark_chargers(&self, is_selected: fn(&FaultKind) -> bool) -> Vec<bool> {
        let mut is_marked = vec![false; self.chargers.len()];
        self.faults.iter().filter(|fault| is_selected(&fault.kind)).for_each(|it| is_marked[it.target as usize] = true);
        is_marked
    }

    /// Returns the indexes into `contacts` of the finality sample, ascending: every k-th of the n contacts that
    /// request energy, with k = max(1, n / 256), less those at tampered chargers. A run observes those of them that
    /// give a receipt.
    pub fn select_sampled_contacts(&self) -> Vec<usize> {
        let sales = || self.contacts.iter().enumerate().filter(|(_, contact)| contact.requested_wh > 0);
        let stride = (sales().count() / FINALITY_SAMPLE_SIZE).max(1);
        sales().step_by(stride).filter(|(_, sale)| !self.is_tampered(sale.charger)).map(|(index, _)| index).collect()
    }

    /// Returns the time of the last contact, or 0 if there is none.
    pub fn get_end_time(&self) -> i64 {
        self.contacts.last().map_or(0, |contact| contact.time)
    }

    /// Returns the time halfway between the last contact that requests energy and the last contact.
    pub fn get_drain_midpoint_time(&self) -> i64 {
        self.get_last_sale_time().midpoint(self.get_end_time())
    }

    /// Returns the time of the last contact that requests energy, or 0.
    pub fn get_last_sale_time(&self) -> i64 {
        self.contacts.iter().rfind(|contact| contact.requested_wh > 0).map_or(0, |contact| contact.time)
    }

    /// Returns the mean time between two online contacts of one driver, or `None` if there are none.
    pub fn compute_online_interval_s(&self) -> Option<i64> {
        (self.get_end_time() * self.driver_ids.len() as i64).checked_div(self.online_contacts.len() as i64)
    }

    /// Returns whether these are two chargers of one valley.
    pub fn are_neighbors(&self, charger: ChargerId, other: ChargerId) -> bool {
        charger != other && self.chargers[charger].valley == self.chargers[other].valley
    }

    pub fn get_charger_id(&self, charger: ChargerId) -> &str {
        &self.chargers[charger].id
    }

    pub fn get_driver_id(&self, driver: u32) -> &str {
        &self.driver_ids[driver as usize]
    }
}
