//! A closure of release 0.2.0, in a cooperative that has activated no format.

use std::sync::{Arc, LazyLock};

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding};
use cowbridge_protocol::{
    ChargerId, Directory, DriverId, Epoch, LedgerFormat, PublicRecord, Record, RecordContent, Scope, ValidatorPlan,
};

/// Without the founding record, format 3 is not active.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
    let mut founding = Founding::from_valley_sizes(&[8, 1]);
    founding.network.directory = Directory::new(founding.get_directory().get_roster().clone());
    founding
});
const OLD: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)];
const NEW: [ChargerId; 4] = [ChargerId(4), ChargerId(5), ChargerId(6), ChargerId(7)];
const ORIGIN: ChargerId = ChargerId(8);

#[test]
fn quorum_of_the_new_validators_ratifies_before_any_activation() {
    let (mut cooperative, office) = (Cooperative::new(&FOUNDING), &FOUNDING.office_identity);
    let plan = ValidatorPlan {
        valley: "valley-1".into(),
        founding_set_hash: ValidatorPlan::hash_quorum_set(&QuorumSet::new_flat(3, OLD)),
        is_regional: false,
        threshold: 3,
        validators: NEW.into(),
    };
    let numbers = [1, 2].map(|index| Epoch::new(index, index).get_first_number());
    let records = [PublicRecord::PlanValidators(plan), PublicRecord::CloseEarlierPlans { plan: numbers[0] }];
    for (number, record) in numbers.into_iter().zip(records) {
        let record =
            Arc::new(Record::sign(RecordContent::new_public(number, &record), &office.network, &office.secret_key));
        for machine in &mut cooperative.machines {
            machine.charger.get_node_mut().receive_record(record.clone(), 0).unwrap();
        }
    }
    cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
    for (running_count, expected_payment_count) in [(2, 0), (3, 1)] {
        (0..2).for_each(|_| cooperative.gossip_among(&[&[ORIGIN], &OLD[..], &NEW[..running_count]].concat()));
        let machine = &cooperative.machines[NEW[0]];
        let statement = machine.get_node().get_statements().get_statement(NEW[0], Scope::Primary).unwrap();
        assert_eq!(machine.get_node().get_replica().get_directory().get_active_format(), LedgerFormat::BASE);
        assert_eq!(
            (statement.is_version_3, machine.list_final_payments(ORIGIN).len()),
            (true, expected_payment_count),
            "running_count={running_count}"
        );
    }
}
