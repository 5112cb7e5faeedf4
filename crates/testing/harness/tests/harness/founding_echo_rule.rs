//! A cooperative whose genesis file gives its configured set an echo rule.

use std::sync::LazyLock;

use cowbridge_fba::{EchoRule, QuorumSet};
use cowbridge_harness::{Cooperative, DRIVER_COUNT, Founding, OPENING_WH, open_empty_office};
use cowbridge_office::{ChargerLifecycle, Replacements};
use cowbridge_protocol::{ChargerId, DriverId};

/// Owners who trust only each other.
const OUTSIDERS: [ChargerId; 2] = [ChargerId(9), ChargerId(10)];

fn create_cooperative() -> Cooperative {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
        let mut founding = Founding::new(11);
        let rules = [("valley".into(), EchoRule::new(QuorumSet::new_flat(6, ChargerId::range(0..9)), 2).unwrap())];
        founding.network.directory =
            founding.network.directory.with_founding_records(&founding.office_identity.secret_key, &rules);
        founding
    });
    let mut cooperative = Cooperative::new(&FOUNDING);
    for (charger, machine) in ChargerId::enumerate(&mut cooperative.machines) {
        machine.policy = match OUTSIDERS.contains(&charger) {
            true => QuorumSet::new_flat(2, OUTSIDERS).into(),
            false => QuorumSet::new_flat(6, ChargerId::range(0..9).rev()).into(),
        };
        machine.restart(0);
    }
    cooperative
}

#[test]
fn honest_validators_alone_are_a_fast_quorum() {
    let mut cooperative = create_cooperative();
    cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..7)));
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    for charger in ChargerId::range(0..7) {
        cooperative.run_relay_contact(charger);
        let payment_count = cooperative.machines[charger].list_final_payments(ChargerId(0)).len();
        assert_eq!(payment_count, usize::from(charger == ChargerId(6)), "charger={charger}");
    }
}

#[test]
fn replacement_waits_for_the_stop_threshold() {
    let mut cooperative = create_cooperative();
    cooperative.office =
        open_empty_office(cooperative.founding, QuorumSet::new_flat(6, ChargerId::range(0..9)).into(), 0);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(OUTSIDERS[0], cooperative.time).unwrap();
    for (validator_count, expected_wh) in [(6, 0), (7, u64::from(DRIVER_COUNT * OPENING_WH))] {
        let mut replaced_wh = 0;
        for _ in 0..3 {
            cooperative.send_courier_to_office();
            cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..validator_count)));
            cooperative.send_courier_to_office();
            let replacements =
                Replacements::new(&mut cooperative.office).replace_stranded_credit(cooperative.time).unwrap();
            replaced_wh += replacements.iter().map(|replacement| replacement.amount_wh).sum::<u64>();
        }
        assert_eq!(replaced_wh, expected_wh, "validator_count={validator_count}");
    }
}

#[test]
fn owners_who_trust_only_each_other_still_finalize() {
    let mut cooperative = create_cooperative();
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    for (charger_count, expected_count) in [(10, 0), (11, 1)] {
        cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..charger_count)));
        assert_eq!(cooperative.machines[OUTSIDERS[0]].list_final_payments(ChargerId(0)).len(), expected_count);
    }
}
