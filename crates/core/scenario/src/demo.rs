//! The scenario of `cowbridge demo`.

use cowbridge_ids::{ChargerId, HOUR_S};

use crate::{Contact, DAY_S, Fault, FaultKind, GeneratorOptions, Scenario, Topup, Visit, generate_scenario};

const EQUIVOCATING_CHARGER: ChargerId = ChargerId(7);
const CRASHING_CHARGER: ChargerId = ChargerId(8);
/// Chargers 0 to 5, which are honest and stay up.
const CLONE_CHARGER_COUNT: u32 = 6;
const CLONE_CREDIT_WH: u32 = 200_000;

/// Returns 12 chargers in three valleys, with three days of sales and three faults: one charger equivocates, one
/// crashes, and a cloned wallet asks six chargers in one day for its whole credit of 200 kWh.
pub fn build_demo_scenario() -> Scenario {
    let options = GeneratorOptions {
        charger_count: 12,
        valley_count: 3,
        driver_count: 48,
        day_count: 3,
        drain_day_count: 9,
        ..GeneratorOptions::default()
    };
    let mut scenario = generate_scenario(&options).expect("the options are constant and valid");
    let driver = scenario.driver_ids.len() as u32;
    scenario.driver_ids.push(format!("D{driver:03}"));
    scenario.topups.push(Topup { time: 0, driver, amount_wh: CLONE_CREDIT_WH });
    for charger in ChargerId::range(0..CLONE_CHARGER_COUNT) {
        let time = (8 + 2 * i64::from(charger.0)) * HOUR_S;
        // With equal history at all six, the wallet places credit at each.
        for day in 1..=5 {
            scenario.history.push(Visit { time: time - day * DAY_S, driver, charger, delivered_wh: 8_000 });
        }
        let (requested_wh, delivered_wh, window_bytes) = (CLONE_CREDIT_WH, CLONE_CREDIT_WH, options.window_bytes);
        scenario.contacts.push(Contact { time, driver, charger, requested_wh, delivered_wh, window_bytes });
    }
    scenario.faults = vec![
        Fault { time: 0, until: None, target: driver, kind: FaultKind::CloneWallet },
        Fault {
            time: 12 * HOUR_S,
            until: None,
            target: EQUIVOCATING_CHARGER.0,
            kind: FaultKind::Equivocate { valley: None },
        },
        Fault { time: 30 * HOUR_S, until: Some(42 * HOUR_S), target: CRASHING_CHARGER.0, kind: FaultKind::Crash },
    ];
    scenario.sort_by_time();
    scenario
}
