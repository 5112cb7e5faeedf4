//! Open bugs of vouchers. Remove `should_panic` together with the bug.

use std::collections::HashMap;
use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, DRIVER_COUNT, Founding, derive_key};
use cowbridge_protocol::{ChargerId, DriverId, derive_guest};
use cowbridge_storage::MemoryDisk;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(4));

/// Returns the indexes of two phone keys with the same guest number. The search takes about 2^16 keys.
fn find_colliding_keys() -> [u32; 2] {
    let mut indexes = HashMap::new();
    let insert_key = |index| {
        let guest = derive_guest(&derive_key("driver", index).get_public_key());
        Some([indexes.insert(guest, index)?, index])
    };
    (DRIVER_COUNT + 1..).find_map(insert_key).unwrap()
}

#[test]
#[should_panic(expected = "each guest has an account of their own")]
fn guests_with_the_same_number_both_redeem_at_one_charger() {
    let (mut cooperative, charger) = (Cooperative::new(&FOUNDING), ChargerId(0));
    let mut tickets = cooperative.issue_vouchers(charger, 2);
    let [control, sale] = find_colliding_keys().map(|index| {
        let guest = cooperative.add_phone();
        cooperative.phones[guest] = FOUNDING.create_phone(DriverId(index), &MemoryDisk::new());
        cooperative.phones[guest].add_voucher(tickets.remove(0)).unwrap();
        cooperative.buy_energy(guest, charger, 1_000)
    });
    control.unwrap();
    sale.expect("each guest has an account of their own");
}
