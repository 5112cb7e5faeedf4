//! Open bugs of sales and wallets. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use cowbridge_harness::{Cooperative, OPENING_WH, ScriptedCharger, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_office::AccountKeys;
use cowbridge_protocol::{ChannelId, ChannelOpening, ChargerId, DriverId, Receipt, ReceiptTerms};
use cowbridge_sync::{AccountReport, DEFAULT_WINDOW_BYTES, Message, Offer, Payment, ReceiptStatus};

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

/// The tampered charger signs a receipt for an entry that it never writes.
#[test]
#[should_panic(expected = "a receipt that is in no ledger is not final")]
fn tampered_charger_cannot_make_a_receipt_look_final() {
    const TAMPERED: ChargerId = ChargerId(3);
    let [control, status] = [ReceiptStatus::Pending, ReceiptStatus::Final].map(|claimed_status| {
        let (mut cooperative, driver) = (Cooperative::default(), DriverId(0));
        let (sequence, entry_hash) = (1_000_000, [1; 32]);
        let terms = ReceiptTerms { charger: TAMPERED, sequence, entry_hash, driver, paid_wh: 1_000, advanced_wh: 0 };
        let receipt = Receipt::sign(cooperative.founding.get_network(), &derive_key("charger", TAMPERED.0), terms);
        let offer = Message::Offer(Offer { escrow_wh: OPENING_WH, ..Offer::default() });
        let report = Message::AccountReport(AccountReport::default().into());
        for (requested_wh, messages) in [
            (1_000, vec![offer.clone(), Message::Receipt(receipt)]),
            (0, vec![offer, report, Message::ReceiptStatuses(vec![claimed_status])]),
        ] {
            let (plug_in, phone) = (cooperative.plan_plug_in(requested_wh), &mut cooperative.phones[driver]);
            let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, TAMPERED, phone, plug_in).unwrap();
            charger.exchange(phone, &messages).unwrap();
        }
        ChargerId::range(0..3).for_each(|charger| _ = cooperative.plug_in(driver, charger, 0, usize::MAX));
        cooperative.phones[driver].list_receipts().unwrap()[0].status
    });
    assert_eq!(control, ReceiptStatus::Pending, "control");
    assert_ne!(status, ReceiptStatus::Final, "a receipt that is in no ledger is not final");
}
