//! Purchases whose receipt the driver has not seen, and contacts of one driver that overlap.

use cowbridge_charger::BlockingContact;
use cowbridge_harness::{Cooperative, run_contact};
use cowbridge_phone::{Phone, PhoneContact, PlugIn};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::Disk;
use cowbridge_sync::{Refusal, StopRequest};

const AMOUNT_WH: u32 = 20_000;

/// A contact with charger 0 whose flights the test delivers one by one. Nothing shows its outcome to the driver.
struct SteppedContact {
    phone_index: usize,
    phone_end: PhoneContact,
    charger_end: BlockingContact,
    /// The undelivered flight.
    bytes: Vec<u8>,
    is_upload: bool,
}

/// The numbers of delivered flights after which the named message is in flight.
const OFFER_FLIGHT: usize = 3;
const PAYMENT_FLIGHT: usize = 4;
const RECEIPT_FLIGHT: usize = 5;

impl SteppedContact {
    fn begin(cooperative: &mut Cooperative, phone_index: usize, requested_wh: u32, connector: u16) -> Self {
        let plug_in = PlugIn { connector, ..cooperative.plan_plug_in(requested_wh) };
        let charger = &mut cooperative.machines[0].charger;
        let charger_end = BlockingContact::connect(charger, plug_in.window_bytes, plug_in.time).unwrap();
        let (phone_end, bytes) = PhoneContact::begin(&mut cooperative.phones[phone_index], plug_in).unwrap();
        Self { phone_index, phone_end, charger_end, bytes, is_upload: true }
    }

    fn deliver_flights(mut self, cooperative: &mut Cooperative, flight_count: usize) -> Self {
        for _ in 0..flight_count {
            self.bytes = match self.is_upload {
                true => self.charger_end.receive(&mut cooperative.machines[0].charger, &self.bytes, cooperative.time),
                false => self.phone_end.receive(&mut cooperative.phones[self.phone_index], &self.bytes),
            }
            .unwrap();
            self.is_upload = !self.is_upload;
        }
        self
    }
}

fn begin_purchase(cooperative: &mut Cooperative, flight_count: usize) -> SteppedContact {
    SteppedContact::begin(cooperative, 0, AMOUNT_WH, 0).deliver_flights(cooperative, flight_count)
}

fn reopen_phone(cooperative: &mut Cooperative) {
    let disk = cooperative.phone_disks[0].copy_contents();
    cooperative.phones[0] = Phone::open(cooperative.founding.region.clone(), Box::new(disk.clone())).unwrap();
    cooperative.phone_disks[0] = disk;
}

fn visit_charger(cooperative: &mut Cooperative, requested_wh: u32) {
    let outcome = cooperative.plug_in(DriverId(0), ChargerId(0), requested_wh, usize::MAX).outcome;
    assert!(outcome.has_report && outcome.sale.is_none_or(|sale| sale.is_ok()));
}

fn count_sessions(cooperative: &Cooperative) -> usize {
    cooperative.machines[0].charger.list_open_sessions().count()
}

#[test]
fn purchase_is_repeated_until_its_receipt_has_been_shown() {
    for flight_count in RECEIPT_FLIGHT..=RECEIPT_FLIGHT + 3 {
        for poll_count in 0..3 {
            let (mut cooperative, case) = (Cooperative::default(), format!("{flight_count}, {poll_count}"));
            begin_purchase(&mut cooperative, flight_count);
            reopen_phone(&mut cooperative);
            (0..poll_count).for_each(|_| visit_charger(&mut cooperative, 0));
            visit_charger(&mut cooperative, AMOUNT_WH);
            assert_eq!(count_sessions(&cooperative), 1, "{case}");
            assert_eq!(cooperative.phones[0].list_receipts().unwrap().len(), 1, "{case}");
            assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 180_000, "{case}");
            reopen_phone(&mut cooperative);
            visit_charger(&mut cooperative, AMOUNT_WH);
            assert_eq!(count_sessions(&cooperative), 2, "{case}");
        }
    }
}

#[test]
fn offer_that_predates_a_payment_does_not_answer_it() {
    for requested_wh in [0, AMOUNT_WH] {
        let mut cooperative = Cooperative::default();
        let other = SteppedContact::begin(&mut cooperative, 0, requested_wh, 0);
        let other = other.deliver_flights(&mut cooperative, OFFER_FLIGHT);
        begin_purchase(&mut cooperative, RECEIPT_FLIGHT);
        other.deliver_flights(&mut cooperative, 3);
        visit_charger(&mut cooperative, AMOUNT_WH);
        assert_eq!(count_sessions(&cooperative), 1, "requested_wh={requested_wh}");
    }
}

#[test]
fn delayed_payment_is_refused_once_the_wallet_has_checked_it() {
    let mut cooperative = Cooperative::default();
    let delayed = begin_purchase(&mut cooperative, PAYMENT_FLIGHT);
    visit_charger(&mut cooperative, 0);
    let delayed = delayed.deliver_flights(&mut cooperative, 1);
    assert_eq!(count_sessions(&cooperative), 0);
    // The delayed refusal does not answer the next payment.
    begin_purchase(&mut cooperative, RECEIPT_FLIGHT);
    delayed.deliver_flights(&mut cooperative, 1);
    visit_charger(&mut cooperative, AMOUNT_WH);
    assert_eq!(count_sessions(&cooperative), 1);
}

#[test]
fn receipt_that_two_contacts_deliver_is_counted_once() {
    let mut cooperative = Cooperative::default();
    let purchase = begin_purchase(&mut cooperative, RECEIPT_FLIGHT);
    SteppedContact::begin(&mut cooperative, 0, 0, 0).deliver_flights(&mut cooperative, OFFER_FLIGHT + 1);
    purchase.deliver_flights(&mut cooperative, 1);
    assert_eq!(cooperative.phones[0].list_receipts().unwrap().len(), 1);
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 180_000);
}

#[test]
fn equal_purchases_of_two_phones_do_not_share_a_receipt() {
    let mut cooperative = Cooperative::default();
    let backup = cooperative.phones[0].back_up_wallet();
    cooperative.phones[1].restore_wallet(&backup).unwrap();
    let contacts = [(0, 1), (1, 2)].map(|(phone_index, connector)| {
        SteppedContact::begin(&mut cooperative, phone_index, AMOUNT_WH, connector)
            .deliver_flights(&mut cooperative, PAYMENT_FLIGHT)
    });
    let refusals = contacts.map(|contact| {
        contact.deliver_flights(&mut cooperative, 2).phone_end.get_outcome().sale.clone().unwrap().err()
    });
    assert_eq!(refusals, [None, Some(Refusal::InvalidPayment)]);
}

fn begin_stop(cooperative: &mut Cooperative, flight_count: usize) {
    let mut contact = SteppedContact::begin(cooperative, 0, 0, 0);
    contact.phone_end.request_stop(StopRequest::All);
    contact.deliver_flights(cooperative, flight_count);
}

#[test]
fn acknowledged_stop_survives_a_restart_of_the_charger() {
    let mut cooperative = Cooperative::default();
    visit_charger(&mut cooperative, AMOUNT_WH);
    begin_stop(&mut cooperative, 6);
    cooperative.machines[0].restart(0);
    assert_eq!(cooperative.machines[0].charger.list_stop_requests().count(), 1);
    // If the charger loses the request, the wallet repeats it.
    cooperative.machines[0].data.write_register("stop-requests", b"damaged").unwrap();
    cooperative.machines[0].restart(0);
    assert_eq!(cooperative.machines[0].charger.list_stop_requests().count(), 0);
    visit_charger(&mut cooperative, 0);
    assert_eq!(cooperative.machines[0].charger.list_stop_requests().count(), 1);
}

#[test]
fn lost_stop_is_repeated_for_all_its_sessions_and_no_later_one() {
    for has_later_session in [false, true] {
        let mut cooperative = Cooperative::default();
        let backup = cooperative.phones[0].back_up_wallet();
        (0..2).for_each(|_| visit_charger(&mut cooperative, 1_000));
        begin_stop(&mut cooperative, 4);
        if has_later_session {
            let (plug_in, phone) = (cooperative.plan_plug_in(1_000), &mut cooperative.phones[1]);
            phone.restore_wallet(&backup).unwrap();
            run_contact(phone, &mut cooperative.machines[0].charger, plug_in, usize::MAX);
            visit_charger(&mut cooperative, 0);
        }
        visit_charger(&mut cooperative, 0);
        let stopped = cooperative.machines[0].charger.list_stop_requests().map(|session| session.sequence);
        assert_eq!(Vec::from_iter(stopped), [0, 1], "has_later_session={has_later_session}");
    }
}

#[test]
fn purchase_repeats_every_lost_stop() {
    let mut cooperative = Cooperative::default();
    (0..3).for_each(|_| visit_charger(&mut cooperative, 1_000));
    begin_stop(&mut cooperative, 4);
    visit_charger(&mut cooperative, 2_000);
    let charger = &cooperative.machines[0].charger;
    assert_eq!(Vec::from_iter(charger.list_stop_requests().map(|session| session.sequence)), [0, 1, 2]);
    assert_eq!(charger.list_open_sessions().count(), 4);
}
