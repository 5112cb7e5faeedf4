//! Open bugs with a tampered charger. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use std::sync::LazyLock;

use cowbridge_charger::BlockingContact;
use cowbridge_harness::{Cooperative, Founding, OPENING_WH, ScriptedCharger, complete_contact, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_phone::PhoneContact;
use cowbridge_protocol::{ChargerId, DriverId, Receipt, ReceiptTerms};
use cowbridge_sync::{AccountReport, Message, ReceiptStatus};

use crate::ledger_keys::can_decrypt;
use crate::misled_wallets::{build_offer, visit_tampered_charger};

const DAY_S: i64 = 86_400;
const DRIVER: DriverId = DriverId(0);
/// It validates nothing.
const TAMPERED: ChargerId = ChargerId(4);
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(TAMPERED.0 + 1));

#[test]
#[should_panic(expected = "a final sale has the date of its payment")]
fn sale_without_tariffs_that_is_misdated_behind_a_true_handshake_does_not_become_final() {
    let [control, backdated] = [0, 30 * DAY_S].map(|clock_offset_s| {
        let mut cooperative = Cooperative { time: 40 * DAY_S, ..Cooperative::new(&FOUNDING) };
        let plug_in = cooperative.plan_plug_in(1_000);
        let (phone, charger) = (&mut cooperative.phones[DRIVER], &mut cooperative.machines[TAMPERED].charger);
        let charger_time = plug_in.time - clock_offset_s;
        let mut charger_contact = BlockingContact::connect(charger, plug_in.window_bytes, plug_in.time).unwrap();
        let (mut phone_contact, mut bytes) = PhoneContact::begin(phone, plug_in).unwrap();
        while !bytes.is_empty() {
            let answer = charger_contact.receive(charger, &bytes, charger_time).unwrap();
            bytes = phone_contact.receive(phone, &answer).unwrap();
        }
        charger_contact.disconnect(charger, charger_time).unwrap();
        cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..TAMPERED.0 + 1)));
        let validator = &cooperative.machines[0];
        let minute = validator.get_node().get_replica().get_checked_state(TAMPERED).unwrap().get_sale_minute();
        let error_days = (plug_in.time - 60 * i64::from(minute)) / DAY_S;
        (!validator.list_final_payments(TAMPERED).is_empty()).then_some(error_days)
    });
    assert_eq!(control, Some(0), "control");
    assert_eq!(backdated.unwrap_or(0), 0, "a final sale has the date of its payment");
}

#[test]
#[should_panic(expected = "the wallet counts only written payments")]
fn wallet_does_not_count_a_payment_that_was_never_written() {
    let [control, difference_wh] = [true, false].map(|is_written| {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let mut twin = cooperative.machines[TAMPERED].duplicate().unwrap();
        let seller = if is_written { &mut cooperative.machines[TAMPERED] } else { &mut twin };
        // The seller signs a receipt, and sends no entry with it.
        let (founding, phone) = (cooperative.founding, &mut cooperative.phones[DRIVER]);
        complete_contact(phone, &mut seller.charger, 60, 1_000).sale.unwrap().unwrap();
        let mut restored_phone = founding.create_phone(DRIVER, &cowbridge_storage::MemoryDisk::new());
        restored_phone.restore_wallet(&phone.back_up_wallet()).unwrap();
        *phone = restored_phone;
        for _ in 0..9 {
            cooperative.time += 10 * DAY_S;
            cooperative.converge();
            assert!(cooperative.plug_in(DRIVER, ChargerId(0), 0, usize::MAX).outcome.is_synced);
        }
        let payments = cooperative.machines[0].list_final_payments(TAMPERED);
        let paid_wh: u32 = payments.iter().map(|&(.., amount_wh)| amount_wh).sum();
        let balance_wh = cooperative.phones[DRIVER].get_balance(cooperative.time).get_total_wh();
        balance_wh - i64::from((TAMPERED.0 + 1) * OPENING_WH - paid_wh)
    });
    assert_eq!(control, 0, "control");
    assert_eq!(difference_wh, 0, "the wallet counts only written payments");
}

/// Only entry 0 of log 3 exists, and it is the sale of another driver.
#[test]
#[should_panic(expected = "a false receipt is not final")]
fn false_receipt_with_the_number_of_a_final_entry_is_not_shown_as_final() {
    let [control, status] = [1_000, 0].map(|sequence| {
        let (mut cooperative, charger) = (Cooperative::default(), ChargerId(3));
        cooperative.buy_energy(DriverId(1), charger, 1_000).unwrap();
        cooperative.converge();
        cooperative.plug_in(DRIVER, ChargerId(0), 0, usize::MAX);
        let terms =
            ReceiptTerms { charger, sequence, entry_hash: [1; 32], driver: DRIVER, paid_wh: 1_000, advanced_wh: 0 };
        let receipt = Receipt::sign(cooperative.founding.get_network(), &derive_key("charger", charger.0), terms);
        visit_tampered_charger(&mut cooperative, 1_000, &[Message::Offer(build_offer()), Message::Receipt(receipt)]);
        let report = Message::AccountReport(AccountReport::default().into());
        let statuses = Message::ReceiptStatuses(vec![ReceiptStatus::Final]);
        let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.phones[DRIVER]);
        let (mut liar, _) = ScriptedCharger::connect(cooperative.founding, charger, phone, plug_in).unwrap();
        liar.exchange(phone, &[Message::Offer(build_offer()), report, statuses]).unwrap();
        liar.skip_ledger(phone);
        phone.list_receipts().unwrap()[0].status
    });
    assert_eq!(control, ReceiptStatus::Pending, "control");
    assert_ne!(status, ReceiptStatus::Final, "a false receipt is not final");
}

#[test]
#[should_panic(expected = "the key of a charger opens no unrelated valley")]
fn charger_cannot_decrypt_the_sales_of_a_valley_that_it_does_not_validate() {
    static TWO_VALLEYS: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 1]));
    let mut cooperative = Cooperative::new(&TWO_VALLEYS);
    let receipt = cooperative.buy_energy(DRIVER, ChargerId(0), 1_000).unwrap();
    let [control, is_readable] = [ChargerId(1), TAMPERED].map(|reader| can_decrypt(&cooperative, reader, &receipt));
    assert!(control, "control");
    assert!(!is_readable, "the key of a charger opens no unrelated valley");
}
