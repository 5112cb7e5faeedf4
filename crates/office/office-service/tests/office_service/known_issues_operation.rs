//! Open bugs of the office in operation. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use cowbridge_office_service::accounts::RotateKey;
use cowbridge_protocol::{ChargerId, SecretKey};

use crate::cooperative::Cooperative;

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
