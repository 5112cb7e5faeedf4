//! What a wallet gives away to, and believes from, a tampered charger; and backups.

use cowbridge_harness::{Cooperative, Founding, ScriptedCharger};
use cowbridge_protocol::{Accusation, CHANNEL_STEP_COUNT, ChargerId, DriverId, Evidence, count_steps};
use cowbridge_sync::{ChannelOffer, Message, Offer, ReceiptStatus, Summary};

#[test]
fn lying_offer_cannot_make_the_wallet_authorize_more_than_the_request() {
    let foreign_link = Some(Founding::compute_link(DriverId(0), ChargerId(2), 900));
    let root = Some(Founding::compute_link(DriverId(0), ChargerId(3), 0));
    for (number, position, link) in
        [(1, 900, None), (1, 900, foreign_link), (1, 900, root), (1, 1, None), (7, 900, root), (1, u32::MAX, root)]
    {
        let mut cooperative = Cooperative::default();
        let (plug_in, phone) = (cooperative.plan_plug_in(1_000), &mut cooperative.phones[0]);
        let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, ChargerId(3), phone, plug_in).unwrap();
        let channel = Some(ChannelOffer { number, position, link });
        let offer = Offer { escrow_wh: CHANNEL_STEP_COUNT * 100, channel, ..Offer::default() };
        let answers = charger.exchange(phone, &[Message::Offer(offer)]).unwrap();
        let [Message::Payment(payment)] = &answers[..] else { panic!("{answers:?}") };
        assert_eq!((payment.amount_wh, payment.position), (1_000, count_steps(1_000)), "{channel:?}");
    }
}

#[test]
fn restored_wallet_goes_on_paying() {
    let mut cooperative = Cooperative::default();
    let backup = cooperative.phones[0].back_up_wallet();
    // After a restart the charger can no longer show the last link, so the wallet opens a new channel.
    for restarts_charger in [false, false, true, false] {
        if restarts_charger {
            cooperative.machines[0].restart(0);
        }
        cooperative.phones[0].restore_wallet(&backup).unwrap();
        assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap().terms.paid_wh, 1_000);
    }
    cooperative.converge();
    assert_eq!(cooperative.machines[1].list_final_payments(ChargerId(0)).len(), 4);
}

#[test]
fn receipt_is_pending_until_it_is_final_even_across_a_restore() {
    let mut cooperative = Cooperative::default();
    let backup = cooperative.phones[0].back_up_wallet();
    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    cooperative.phones[0].restore_wallet(&backup).unwrap();
    for expected in [ReceiptStatus::Pending, ReceiptStatus::Final] {
        cooperative.plug_in(DriverId(0), ChargerId(1), 0, usize::MAX);
        assert_eq!(cooperative.phones[0].list_receipts().unwrap()[0].status, expected);
        cooperative.converge();
    }
}

#[test]
fn false_accusations_cannot_crowd_updates_out_of_an_upload() {
    static FOUNDING: std::sync::LazyLock<Founding> = std::sync::LazyLock::new(|| Founding::new(60));
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut charger, _) = ScriptedCharger::connect(&FOUNDING, ChargerId(3), phone, plug_in).unwrap();
    charger.exchange(phone, &[Message::Summary(Summary::default().encode(None))]).unwrap();
    let accusation = Evidence::Accusation(Accusation::InvalidEntry { sequence: 0, segment: vec![0; 30_000] });
    let messages =
        Vec::from_iter(ChargerId::range(0..60).map(|accused| Message::Evidence(accused, accusation.clone().into())));
    charger.exchange(phone, &messages).unwrap();
    let byte_count = cooperative.run_relay_contact(ChargerId(0)).byte_count;
    assert!(byte_count < plug_in.window_bytes as usize / 8, "byte_count={byte_count}");
}

#[test]
fn damaged_receipt_hides_no_other() {
    let mut cooperative = Cooperative::default();
    let mut receipts = Vec::from_iter(
        ChargerId::range(0..3).map(|charger| cooperative.buy_energy(DriverId(0), charger, 1_000).unwrap()),
    );
    cooperative.phone_disks[0].flip_bit("receipts", 3);
    receipts.push(cooperative.buy_energy(DriverId(0), ChargerId(3), 1_000).unwrap());
    let stored = cooperative.phones[0].list_receipts().unwrap();
    assert_eq!(Vec::from_iter(stored.into_iter().map(|stored| stored.receipt)), receipts[1..]);
}
