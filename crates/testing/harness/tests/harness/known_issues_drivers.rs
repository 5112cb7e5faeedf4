//! Open bugs of sales and wallets. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use cowbridge_harness::{Cooperative, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_office::AccountKeys;
use cowbridge_protocol::{ChannelId, ChannelOpening, ChargerId, DriverId};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Payment};

use crate::known_issues_storage::{deliver_office_records, top_up_at};

const SELLER: ChargerId = ChargerId(0);

/// Pays 1 Wh through a new channel, and takes no energy. Returns whether the seller has admitted the payment.
fn run_empty_session(cooperative: &mut Cooperative, driver: DriverId) -> bool {
    let (founding, charger) = (cooperative.founding, &mut cooperative.machines[SELLER].charger);
    let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let mut answer = phone.exchange(charger, &[phone.build_customer(driver, false)]).unwrap().pop();
    if let Some(Message::Offer(offer)) = &answer {
        let (number, key) = (offer.channel.map_or(0, |channel| channel.number) + 1, derive_key("driver", driver.0));
        let channel = ChannelId { driver, charger: SELLER, number };
        let link = channel.compute_link(&key, 1);
        let root = channel.rewind_link(link, 1, 0);
        let opening = Some(key.sign(founding.get_network(), ChannelOpening { channel, root }));
        let payment = Payment { amount_wh: 1, opening, channel_number: number, position: 1, link };
        answer = phone.exchange(charger, &[Message::Payment(payment)]).unwrap().pop();
    }
    phone.disconnect(charger);
    let Some(Message::Receipt(receipt)) = answer else { return false };
    charger.close_session(receipt.terms.sequence, 0, cooperative.time).unwrap();
    true
}

#[test]
#[should_panic(expected = "an honest driver can buy")]
fn colluding_accounts_cannot_exhaust_the_write_budget() {
    let [control, sale] = [10, 600].map(|account_count| {
        let (mut cooperative, drivers) = (Cooperative::default(), DriverId::range(3..3 + account_count));
        for driver in drivers.clone() {
            let key = derive_key("driver", driver.0).get_public_key();
            AccountKeys::new(&mut cooperative.office).enroll_driver(key, 0).unwrap();
            top_up_at(&mut cooperative, driver, SELLER);
        }
        deliver_office_records(&mut cooperative, SELLER);
        assert!(run_empty_session(&mut cooperative, DriverId(3)));
        for driver in drivers {
            while run_empty_session(&mut cooperative, driver) {}
        }
        cooperative.buy_energy(DriverId(0), SELLER, 500).map(drop)
    });
    assert_eq!(control, Ok(()), "control");
    assert_eq!(sale, Ok(()), "an honest driver can buy");
}
