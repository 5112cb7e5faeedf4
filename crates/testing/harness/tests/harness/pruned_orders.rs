//! Transfer orders at a source that lacks the first entries of its own log.

use cowbridge_harness::{Cooperative, ScriptedPhone, derive_key};
use cowbridge_office::AccountKeys;
use cowbridge_protocol::{BLOCK_LENGTH, DriverId, TransferOrder};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, OrderResult};

use crate::valley_snapshots::{
    REMOTE, RUNNING, SELLER, catch_up, certify_snapshot, create_history, empty_data_directory, get_replica,
    run_trips_without_entries, sell_sessions,
};

const DRIVER: DriverId = DriverId(2);
const NEW_KEY_INDEX: u32 = 100;

/// Hands the remote charger an order that is dated `time`, and signed with the key of `key_index`.
fn submit_order(cooperative: &mut Cooperative, key_index: u32, time: i64) -> OrderResult {
    let (founding, charger) = (cooperative.founding, &mut cooperative.machines[REMOTE].charger);
    let nonce = founding.get_directory().get_roster().count_minutes(time);
    let order = TransferOrder { driver: DRIVER, source: REMOTE, destination: SELLER, limit_wh: 1_000, nonce };
    let order = founding.get_directory().sign_value(&derive_key("driver", key_index), order);
    let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let Message::Customer(mut customer) = phone.build_customer(DriverId(key_index), false) else { unreachable!() };
    customer.driver = DRIVER;
    let answers = phone.exchange(charger, &[Message::Customer(customer), Message::Orders(vec![order])]).unwrap();
    phone.disconnect(charger);
    let [.., Message::OrderResults(results)] = &answers[..] else { panic!("{answers:?}") };
    results[0]
}

#[test]
fn order_from_before_the_start_is_not_executed_again_after_a_change_of_key() {
    let mut cooperative = create_history();
    let order_time = cooperative.time;
    let OrderResult::Executed { sequence, .. } = submit_order(&mut cooperative, DRIVER.0, order_time) else {
        panic!("the first order is declined");
    };
    sell_sessions(&mut cooperative, REMOTE, 2 * BLOCK_LENGTH);
    cooperative.gossip_among(&RUNNING);
    certify_snapshot(&mut cooperative, REMOTE);
    empty_data_directory(&mut cooperative.machines[REMOTE]);
    run_trips_without_entries(&mut cooperative, &RUNNING, REMOTE, 3);
    catch_up(&mut cooperative, REMOTE);
    assert!(get_replica(&cooperative, REMOTE).get_start_length(REMOTE) > sequence);

    let key = derive_key("driver", NEW_KEY_INDEX).get_public_key();
    AccountKeys::new(&mut cooperative.office).replace_key(DRIVER, key, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(REMOTE);
    assert_eq!(submit_order(&mut cooperative, NEW_KEY_INDEX, order_time), OrderResult::Declined);
    let time = cooperative.time;
    assert!(matches!(submit_order(&mut cooperative, NEW_KEY_INDEX, time), OrderResult::Executed { .. }));
}
