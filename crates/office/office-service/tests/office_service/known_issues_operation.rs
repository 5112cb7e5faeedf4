//! Open bugs of the office in operation. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use cowbridge_office_service::accounts::RotateKey;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::reports::ListPayables;
use cowbridge_protocol::{ChargerId, SecretKey};

use crate::cooperative::{Cooperative, build_file};

/// A backup holds the same key as the owner's phone.
#[test]
#[should_panic(expected = "the owner can still pay")]
fn holder_of_a_backup_cannot_lock_the_owner_out() {
    let [control, is_sold] = [false, true].map(|is_key_rotated| {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
        if is_key_rotated {
            let new_key = SecretKey::from([99; 32]).get_public_key();
            _ = cooperative.try_call(RotateKey { old_key: cooperative.phones[0].get_public_key(), new_key });
        }
        cooperative.spread_updates();
        cooperative.plug_in(0, 0, 1_000).is_some()
    });
    assert!(control, "control");
    assert!(is_sold, "the owner can still pay");
}

/// The host changes at second 5 of a minute, and the sale becomes final an hour later.
#[test]
#[should_panic(expected = "the new host is paid")]
fn sale_in_the_minute_of_a_host_change_is_paid_to_the_host_at_its_start() {
    let [control, payees] = [100, 40].map(|delay_s| {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(5), "A", "4.00");
        cooperative.advance_time(3_605 - cooperative.advance_time(0) % 60);
        cooperative.call(ImportChargers(build_file("charger_id,payee\nC5,Inn")));
        // `charge_car` advances the time by 60 s before the sale.
        cooperative.advance_time(delay_s - 60);
        cooperative.charge_car(0, 5, 10_000);
        cooperative.advance_time(3_600);
        cooperative.spread_updates();
        cooperative.call(ClosePeriod::default());
        Vec::from_iter(cooperative.call(ListPayables).into_iter().filter_map(|row| row.payee))
    });
    assert_eq!(control, ["Inn"], "control");
    assert_eq!(payees, ["Inn"], "the new host is paid");
}
