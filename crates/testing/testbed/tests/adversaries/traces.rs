//! Scenarios written stop by stop.

use std::ops::Range;

use cowbridge_fba::QuorumSet;
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{
    Charger, Contact, DAY_S, DEFAULT_WINDOW_BYTES, Fault, FaultKind, Scenario, Topup, TripPlan, Visit,
};

use crate::replay::Replay;

/// Chargers 0 to 6 are the backbone, of which any 5 are a quorum.
pub const BACKBONE: [ChargerId; 7] =
    [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), ChargerId(4), ChargerId(5), ChargerId(6)];
pub const CHARGER_COUNT: u32 = 12;
/// Chargers from this index on, and drivers of odd index, belong to the valley `REMOTE_VALLEY`.
const FIRST_REMOTE_CHARGER: ChargerId = ChargerId(11);
pub const REMOTE_VALLEY: &str = "remote";
const DRIVER_COUNT: u32 = 4;
const STOP_INTERVAL_S: i64 = 1_800;

/// Every driver has credit at every charger.
pub struct Trace(Scenario);

impl Trace {
    pub fn new() -> Self {
        let describe_charger = |index| Charger {
            id: format!("C{index}"),
            valley: if index < FIRST_REMOTE_CHARGER.0 { "main" } else { REMOTE_VALLEY }.into(),
            latitude: None,
            longitude: None,
        };
        let mut scenario =
            Scenario { chargers: (0..CHARGER_COUNT).map(describe_charger).collect(), ..Scenario::default() };
        for driver in 0..DRIVER_COUNT {
            scenario.driver_ids.push(format!("D{driver}"));
            scenario.topups.push(Topup { time: 0, driver, amount_wh: 2_000_000 });
            scenario.plans.extend(ChargerId::range(0..CHARGER_COUNT).map(|charger| TripPlan {
                time: 0,
                driver,
                charger,
                amount_wh: 50_000,
            }));
            // Enough visits at home that no later trip changes the driver's valley.
            let charger = if driver % 2 == 1 { FIRST_REMOTE_CHARGER } else { ChargerId(0) };
            let visit_home = |index| Visit { time: index * STOP_INTERVAL_S, driver, charger, delivered_wh: 1_000 };
            scenario.history.extend((-500..0).map(visit_home));
        }
        Self(scenario)
    }

    /// On each of `days`, `driver` stops at `chargers` in order, and requests `requested_wh` at each.
    pub fn add_tours(&mut self, driver: u32, days: Range<i64>, chargers: &[ChargerId], requested_wh: u32) -> &mut Self {
        for day in days {
            for (index, &charger) in (0..).zip(chargers) {
                let time = day * DAY_S + index * STOP_INTERVAL_S + 1 + i64::from(driver);
                let (delivered_wh, window_bytes) = (requested_wh, DEFAULT_WINDOW_BYTES);
                self.0.contacts.push(Contact { time, driver, charger, requested_wh, delivered_wh, window_bytes });
            }
        }
        self
    }

    /// Driver 0 visits every charger on each of `days`, and buys nothing.
    pub fn add_drain(&mut self, days: Range<i64>) -> &mut Self {
        self.add_tours(0, days, &Vec::from_iter(ChargerId::range(0..CHARGER_COUNT)), 0)
    }

    pub fn add_fault(&mut self, kind: FaultKind, target: u32, days: Range<i64>) -> &mut Self {
        self.0.faults.push(Fault { time: days.start * DAY_S, until: Some(days.end * DAY_S), target, kind });
        self
    }

    pub fn build_replay(&self) -> Replay {
        let mut scenario = self.0.clone();
        scenario.sort_by_time();
        let quorum_set = QuorumSet { threshold: 5, validators: BACKBONE.into(), inner_sets: Vec::new() };
        let replay = Replay {
            scenario,
            quorum_sets: vec![quorum_set; CHARGER_COUNT as usize].into(),
            seed: 1,
            allowance: Default::default(),
            twin_charger: None,
            office_commands: Vec::new(),
            tuning: Default::default(),
            adjust_node: None,
        };
        assert!(replay.assess_faults().is_tolerated());
        replay
    }
}

/// Gives the drivers of the remote valley the second history.
pub fn equivocate_to_remote_valley() -> FaultKind {
    FaultKind::Equivocate { valley: Some(REMOTE_VALLEY.into()) }
}
