//! What a charger gets first when its windows are too few for all the news.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, ScriptedPhone, run_contact};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::ChargerId;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Payment};

/// Four groups of logs. The last one holds `LAGGING` and `NEIGHBOR`.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(100));
const LAGGING: ChargerId = 99;
const NEIGHBOR: ChargerId = 98;
const DISTANT: [ChargerId; 9] = [5, 6, 7, 40, 41, 42, 70, 71, 72];
const SESSION_COUNT: u32 = 130;

/// Sells through a scripted phone, which carries no news and moves no credit.
fn sell_sessions(cooperative: &mut Cooperative, charger: ChargerId) {
    let machine = &mut cooperative.machines[charger as usize];
    for position in 1..=SESSION_COUNT {
        let link = Founding::compute_link(0, charger, position);
        let payment = Payment { amount_wh: 100, opening: None, channel_number: 1, position, link };
        let mut phone = ScriptedPhone::connect(&FOUNDING, &mut machine.charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        phone.exchange(&mut machine.charger, &[phone.build_customer(0, false), Message::Payment(payment)]).unwrap();
        machine.close_sessions(0);
    }
}

#[test]
fn lagging_charger_finalizes_its_own_drivers_receipts_first() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    // Its own group is the one in which it lags least, so only the priority can put that group first.
    for charger in DISTANT.into_iter().chain([NEIGHBOR, LAGGING]) {
        sell_sessions(&mut cooperative, charger);
    }
    cooperative.send_courier(LAGGING);
    cooperative.gossip_among(&Vec::from_iter((0..4).chain(DISTANT).chain([NEIGHBOR])));
    let get_final_length = |cooperative: &Cooperative, log| {
        cooperative.machines[LAGGING as usize].get_node().get_replica().get_final_length(log)
    };
    for _ in 0..4 {
        let plug_in = PlugIn { window_bytes: 3_000, ..cooperative.plan_plug_in(0) };
        let charger = &mut cooperative.machines[LAGGING as usize].charger;
        let exchange = run_contact(&mut cooperative.courier, charger, plug_in, usize::MAX);
        assert!(exchange.outcome.is_synced, "{exchange:?}");
    }
    assert!(get_final_length(&cooperative, LAGGING) >= SESSION_COUNT);
    assert!(cooperative.machines[LAGGING as usize].get_node().get_status().missing_entry_count > SESSION_COUNT);
    cooperative.send_courier(LAGGING);
    assert!(DISTANT.iter().all(|&log| get_final_length(&cooperative, log) >= SESSION_COUNT));
}
