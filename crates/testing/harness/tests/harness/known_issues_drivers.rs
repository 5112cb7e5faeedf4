//! Open bugs of sales and wallets. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, OPENING_WH, ScriptedCharger, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_office::AccountKeys;
use cowbridge_protocol::{
    ChannelId, ChannelOpening, ChargerId, DriverId, Operation, Receipt, ReceiptTerms, TopUpRequest,
};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{AccountReport, DEFAULT_WINDOW_BYTES, Message, Offer, Payment, ReceiptStatus};

use crate::automatic_plans::DAY_S;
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

/// Another phone with the same key moves credit to a charger at which the driver has had no account.
#[test]
#[should_panic(expected = "the balance includes the other phone's transfer")]
fn wallet_finds_the_account_of_an_order_that_precedes_its_own() {
    static FOUNDING: LazyLock<Founding> =
        LazyLock::new(|| Founding::without_members(ChargerId::range(0..5).map(Founding::describe_charger).collect()));
    let [control, total_wh] = [false, true].map(|has_own_order| {
        let (mut cooperative, driver) = (Cooperative::new(&FOUNDING), DriverId(0));
        let visit_validators = |cooperative: &mut Cooperative| {
            cooperative.converge();
            ChargerId::range(0..4).for_each(|charger| _ = cooperative.plug_in(driver, charger, 0, usize::MAX));
        };
        let key = cooperative.phones[0].get_public_key();
        AccountKeys::new(&mut cooperative.office).enroll_driver(key, 0).unwrap();
        let update = top_up_at(&mut cooperative, driver, SELLER);
        cooperative.phones[0].apply_update(&update).unwrap();
        cooperative.send_courier_to_office();
        visit_validators(&mut cooperative);
        cooperative.time += 30 * DAY_S;
        visit_validators(&mut cooperative);
        let backup = cooperative.phones[0].back_up_wallet();
        cooperative.phones[1].restore_wallet(&backup).unwrap();
        // Charger 1 forwards the second order, and has not heard of the first.
        let orders = [(1, ChargerId(4), SELLER), (0, ChargerId(1), ChargerId(1))];
        for (phone_index, destination, visited) in orders.into_iter().take(1 + usize::from(has_own_order)) {
            cooperative.phones[phone_index].plan_stop(destination, 300, None, cooperative.time).unwrap();
            cooperative.plug_in(DriverId::from_index(phone_index), visited, 0, usize::MAX);
        }
        cooperative.converge();
        assert_eq!(cooperative.buy_energy(DriverId(1), ChargerId(4), 100).unwrap().terms.paid_wh, 100);
        (0..2).for_each(|_| visit_validators(&mut cooperative));
        cooperative.phones[0].get_balance(cooperative.time).get_total_wh()
    });
    assert_eq!(control, 900, "control");
    assert_eq!(total_wh, 900, "the balance includes the other phone's transfer");
}

#[test]
#[should_panic(expected = "a restored phone gets its receipt back")]
fn restored_phone_gets_a_receipt_from_before_the_last_65536_entries() {
    /// A deposit earns the write budget of this many new accounts.
    const ACCOUNTS_PER_DEPOSIT: u32 = 12;
    let [control, receipt_count] = [10, 5_050].map(|deposit_count| {
        let mut cooperative = Cooperative::default();
        let backup = cooperative.phones[0].back_up_wallet();
        [0, 1].map(DriverId).into_iter().for_each(|driver| _ = cooperative.buy_energy(driver, SELLER, 1_000).unwrap());
        let key = cooperative.phones[1].get_public_key();
        for index in 0..deposit_count {
            let last_record = (index > 0).then(|| cooperative.office.get_next_record_number() - 1);
            let request = TopUpRequest { key, parts_wh: vec![(SELLER, 1)], last_record, records: Vec::new() };
            let update = cooperative.office.top_up(&request, &index.to_string(), 0).unwrap();
            let grant = update.grants.last().unwrap().record.clone();
            let (node, deposit) = (
                cooperative.machines[SELLER].charger.get_node_mut(),
                Operation::Deposit { account: 1, record: grant.value.number },
            );
            node.receive_record(grant, 0).unwrap();
            let drivers = DriverId::range(3 + ACCOUNTS_PER_DEPOSIT * index..3 + ACCOUNTS_PER_DEPOSIT * (index + 1));
            for operation in drivers.map(|driver| Operation::OpenAccount { driver }).chain([deposit]) {
                node.append_entry(vec![operation], &[], cooperative.time).unwrap();
            }
        }
        cooperative.phones[0] = cooperative.founding.create_phone(DriverId(99), &MemoryDisk::new());
        cooperative.phones[0].restore_wallet(&backup).unwrap();
        (0..4).for_each(|_| assert!(cooperative.plug_in(DriverId(0), SELLER, 0, usize::MAX).outcome.has_report));
        cooperative.phones[0].list_receipts().unwrap().len()
    });
    assert_eq!(control, 1, "control");
    assert_eq!(receipt_count, 1, "a restored phone gets its receipt back");
}
