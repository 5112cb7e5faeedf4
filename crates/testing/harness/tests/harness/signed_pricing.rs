//! The driver's signature of the rate and the date of a sale.

use std::sync::LazyLock;

use cowbridge_charger::BlockingContact;
use cowbridge_harness::{Cooperative, Founding, Machine, OPENING_WH, ScriptedCharger, derive_key};
use cowbridge_ledger::{Authorizations, Citations, LogState, Violation};
use cowbridge_node::RateReader;
use cowbridge_office::FormatActivation;
use cowbridge_phone::{PhoneContact, PriceLimit, Region};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChannelId, ChargerId, Directory, DriverId, Entry, LedgerFormat, Operation, PricedPayment, RateId,
    RateSelection, Release, SalePricing,
};
use cowbridge_sync::{ChannelOffer, Message, Offer, Quote, Refusal};

use crate::tariffs::{
    CHARGER, DRIVER, HOUR_S, assign_tariff, build_rate, buy_energy, buy_with_clocks, create_cooperative,
    inform_charger, inform_phone, set_tariff,
};

const DAY_S: i64 = 24 * HOUR_S;

fn get_state(cooperative: &Cooperative, reader: ChargerId) -> &LogState {
    cooperative.machines[reader].get_node().get_replica().get_checked_state(CHARGER).unwrap()
}

fn is_last_payment_priced(cooperative: &Cooperative) -> bool {
    get_state(cooperative, CHARGER).get_block_rates().is_some_and(|rates| rates.get_minute_offset().is_some())
}

/// Returns the directory of a party that runs release 0.5.0.
fn build_old_directory(founding: &Founding) -> Directory {
    let mut directory = founding.get_directory().clone();
    directory.set_release(Release { format: LedgerFormat::VERSION_4, ..Release::get_current() });
    directory
}

fn install_old_wallet(cooperative: &mut Cooperative, driver: DriverId) {
    let Founding { network, office_identity, .. } = cooperative.founding;
    let region = Region::new(build_old_directory(cooperative.founding));
    let founding = Founding { network: network.clone(), region, office_identity: office_identity.clone() };
    cooperative.phones[driver] = founding.create_phone(driver, &Default::default());
}

fn install_old_charger(cooperative: &mut Cooperative) {
    let (founding, policy) = (cooperative.founding, cooperative.machines[CHARGER].policy.clone());
    let mut network = founding.network.clone();
    network.directory = build_old_directory(founding);
    cooperative.machines[CHARGER] = Machine::provision(&network, &founding.derive_identity(CHARGER), policy);
}

/// Returns the last message of a wallet to a scripted charger that quotes `rate`.
fn take_payment(cooperative: &mut Cooperative, driver: DriverId, rate: Option<RateId>) -> Message {
    let (plug_in, phone) = (cooperative.plan_plug_in(10_000), &mut cooperative.phones[driver]);
    let prepare = |contact: &mut PhoneContact| contact.limit_price(PriceLimit::MinorPerKwh(60));
    let (mut charger, _) =
        ScriptedCharger::connect_prepared(cooperative.founding, CHARGER, phone, plug_in, prepare).unwrap();
    let channel = Some(ChannelOffer { number: 1, position: 0, link: None });
    let offer = Message::Offer(Offer { escrow_wh: OPENING_WH, channel, ..Offer::default() });
    charger.exchange(phone, &[Message::Quote(Quote { rate, ..Quote::default() }), offer]).unwrap().pop().unwrap()
}

#[test]
fn charger_that_logs_another_rate_or_date_than_the_signed_one_is_convicted() {
    for (logged_index, error_minutes, is_convicted) in
        [(Some(0), 0, false), (Some(1), 0, true), (None, 0, true), (Some(0), 1, true), (Some(1), 600, true)]
    {
        let mut cooperative = create_cooperative();
        inform_phone(&mut cooperative);
        inform_charger(&mut cooperative);
        let record = cooperative.phones[DRIVER].get_directory().get_tariffs().find_tariff("fast").unwrap().0;
        let Message::PricedPayment(payment) = take_payment(&mut cooperative, DRIVER, Some(RateId { record, index: 0 }))
        else {
            panic!("the wallet has revealed a link");
        };
        let PricedPayment { amount_wh, pricing, .. } = payment.value;
        assert_eq!((amount_wh, i64::from(pricing.minute)), (15_000, cooperative.time / 60));
        let selection =
            logged_index.map_or(RateSelection::Base, |index| RateSelection::Cited(RateId { record, index }));
        let minute_offset = (pricing.minute - get_state(&cooperative, CHARGER).get_minute()) as i32 + error_minutes;
        let operations = vec![
            Operation::OpenAccount { driver: DRIVER },
            Operation::Payment { account: 0, amount_wh },
            Operation::SelectSigning { minute_offset: Some(minute_offset) },
            Operation::SelectRate(selection),
        ];
        let node = cooperative.machines[CHARGER].charger.get_node_mut();
        node.append_unchecked_entry(operations, payment.signature.as_bytes()).unwrap();
        cooperative.run_relay_contact(CHARGER);
        cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..CHARGER.0)));
        let validator = &cooperative.machines[0];
        assert_eq!(
            (validator.get_node().find_conviction(CHARGER).is_some(), validator.list_final_payments(CHARGER).len()),
            (is_convicted, usize::from(!is_convicted)),
            "logged_index={logged_index:?}, error_minutes={error_minutes}"
        );
    }
}

#[test]
fn signature_is_valid_once_and_only_under_the_selections_of_its_block() {
    let (founding, mut state) = (Founding::get_default(), LogState::new(CHARGER));
    let apply_entry = |state: &mut LogState, operations: &[Operation], authorizations: &[u8]| {
        let (before, entry) = (state.clone(), Entry { elapsed_minutes: 0, operations: operations.into() });
        let result = state.apply(&entry, Authorizations::Verify(authorizations), founding, &mut Vec::new());
        assert!(result.is_ok() || *state == before);
        assert_eq!(decode::<LogState>(&encode(state)).as_ref(), Ok(&*state));
        let restored = LogState::decode_canonical(&state.encode_canonical(founding).unwrap()).unwrap();
        assert_eq!(restored.get_block_rates(), state.get_block_rates());
        result
    };
    let sign_payment = |number, minute| {
        let (channel, pricing) =
            (ChannelId { driver: DRIVER, charger: CHARGER, number }, SalePricing { rate: None, minute });
        let payment = PricedPayment { channel, amount_wh: 100, pricing };
        derive_key("driver", DRIVER.0).sign(founding.get_network(), payment).signature.as_bytes().to_vec()
    };
    let select_signing = |minute_offset| Operation::SelectSigning { minute_offset };
    let payment = [Operation::Payment { account: 0, amount_wh: 100 }];
    let unauthorized = Err(Violation::Unauthorized(DRIVER).into());
    apply_entry(&mut state, &[Operation::OpenAccount { driver: DRIVER }], &[]).unwrap();
    assert_eq!(state.get_block_rates(), None);
    apply_entry(&mut state, &[select_signing(Some(9))], &[]).unwrap();
    assert_eq!(apply_entry(&mut state, &payment, &Founding::compute_link(DRIVER, CHARGER, 1)), unauthorized);
    let signature = sign_payment(2, 9);
    let unsigned = Operation::ExtendedPayment { account: 0, amount_wh: 100, advanced_wh: 0, is_signed: true };
    assert_eq!(apply_entry(&mut state, &[unsigned, select_signing(None)], &signature), unauthorized);
    assert_eq!(apply_entry(&mut state, &[payment[0].clone(), select_signing(Some(8))], &signature), unauthorized);
    apply_entry(&mut state, &payment, &signature).unwrap();
    assert_eq!(apply_entry(&mut state, &payment, &signature), unauthorized);
    for number in 3..BLOCK_LENGTH {
        apply_entry(&mut state, &payment, &sign_payment(number, 9)).unwrap();
    }
    assert_eq!((state.get_length(), state.get_sale_minute(), state.get_block_rates()), (BLOCK_LENGTH, 9, None));
    assert!(apply_entry(&mut state, &payment, &sign_payment(BLOCK_LENGTH, 9)).is_err());
}

#[test]
fn wallet_that_knows_a_tariff_reveals_no_link_to_any_charger() {
    let mut cooperative = create_cooperative();
    inform_phone(&mut cooperative);
    assert!(matches!(take_payment(&mut cooperative, DRIVER, None), Message::PricedPayment(_)), "without a quote");
    install_old_charger(&mut cooperative);
    assert_eq!(buy_energy(&mut cooperative, 2_000, 0).0, Err(Refusal::OutOfService));
    assert_eq!(cooperative.machines[CHARGER].charger.get_sale_count(), 0);
}

#[test]
fn guest_reveals_no_link_to_a_charger_that_hides_its_tariff() {
    let mut cooperative = create_cooperative();
    let (ticket, guest) = (cooperative.issue_vouchers(CHARGER, 1).remove(0), cooperative.add_phone());
    cooperative.phones[guest].add_voucher(ticket).unwrap();
    assert!(matches!(take_payment(&mut cooperative, guest, None), Message::PricedPayment(_)));
}

#[test]
fn wallet_signs_its_own_time_unless_the_chargers_is_close_or_its_own_is_unset() {
    let time = 40 * DAY_S + 12 * HOUR_S;
    for (has_tariff, phone_time, charger_time, expected) in [
        (true, time, time + 600, (true, time + 600)),
        (true, time, time + HOUR_S, (true, time)),
        (true, time, -DAY_S, (true, time)),
        (true, -DAY_S, time, (true, time)),
        (false, time, time - HOUR_S, (false, time - HOUR_S)),
        (false, time, time - 30 * DAY_S, (true, time)),
        (false, -DAY_S, time, (false, time)),
    ] {
        let mut cooperative = Cooperative::default();
        if has_tariff {
            set_tariff(&mut cooperative, "flat", [40, 40]);
            assign_tariff(&mut cooperative, "flat", 0);
            inform_phone(&mut cooperative);
        }
        buy_with_clocks(&mut cooperative, phone_time, charger_time).0.unwrap();
        let sale_time = 60 * i64::from(get_state(&cooperative, CHARGER).get_sale_minute());
        assert_eq!((is_last_payment_priced(&cooperative), sale_time), expected, "{phone_time}, {charger_time}");
    }
}

#[test]
fn charger_of_the_earlier_release_sells_without_tariffs_whatever_its_clock() {
    let mut cooperative = Cooperative::default();
    install_old_charger(&mut cooperative);
    assert_eq!(buy_with_clocks(&mut cooperative, 40 * DAY_S, DAY_S), (Ok(2_000), None));
}

#[test]
fn old_and_new_wallets_share_blocks_across_the_activation_and_restarts() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(4).with_format(LedgerFormat::VERSION_4));
    const OLD_DRIVER: DriverId = DriverId(1);
    let mut cooperative = Cooperative { time: 21 * HOUR_S, ..Cooperative::new(&FOUNDING) };
    install_old_wallet(&mut cooperative, OLD_DRIVER);
    set_tariff(&mut cooperative, "fast", [60, 30]);
    assign_tariff(&mut cooperative, "fast", 0);
    cooperative.top_up(OLD_DRIVER, 1_000);
    inform_phone(&mut cooperative);
    assert_eq!(buy_energy(&mut cooperative, 200, 0), (Ok(300), build_rate(60)));
    assert_eq!(get_state(&cooperative, CHARGER).get_block_rates(), None, "the state has the bytes of format 4");

    assert!(FormatActivation::new(&mut cooperative.office).activate_format(true, cooperative.time).unwrap());
    // Only the office's answer tells the wallet, and only the wallet the charger.
    inform_phone(&mut cooperative);
    for index in 0..2 * BLOCK_LENGTH {
        let driver = if index % 5 < 3 { DRIVER } else { OLD_DRIVER };
        let sequence = cooperative.buy_energy(driver, CHARGER, 200).unwrap().terms.sequence;
        if !(sequence + 1).is_multiple_of(BLOCK_LENGTH) {
            assert_eq!(is_last_payment_priced(&cooperative), driver == DRIVER, "index={index}");
        }
        if index % 11 == 0 {
            cooperative.machines[CHARGER].restart(index.into());
        }
    }
    cooperative.converge();
    let replica = cooperative.machines[0].get_node().get_replica();
    let mut reader = RateReader::new(replica, CHARGER);
    let receipts = [DRIVER, OLD_DRIVER].map(|driver| cooperative.phones[driver].list_receipts().unwrap()).concat();
    assert!([60, 30].iter().all(|&price| receipts.iter().any(|stored| stored.rate == build_rate(price))));
    for stored in receipts {
        let id = reader.read_rate_id(stored.receipt.terms.sequence).unwrap();
        assert_eq!(replica.get_directory().get_tariffs().find_rate(id.unwrap()), stored.rate);
    }
    assert_eq!(cooperative.machines[0].list_final_payments(CHARGER).len(), 2 * BLOCK_LENGTH as usize + 1);
}

#[test]
fn entry_moves_by_at_most_a_minute_to_keep_the_selected_offset() {
    for (signed_minute, selected_offset, expected) in [
        (110, None, (10, Some(0))),
        (109, Some(0), (9, None)),
        (108, Some(0), (10, Some(-2))),
        (171, Some(60), (11, None)),
    ] {
        let operations = vec![Operation::SelectSigning { minute_offset: Some(signed_minute) }];
        let mut entry = Entry { elapsed_minutes: 10, operations };
        entry.abbreviate_signing(100, selected_offset);
        let operations = Vec::from_iter(expected.1.map(|it| Operation::SelectSigning { minute_offset: Some(it) }));
        assert_eq!(entry, Entry { elapsed_minutes: expected.0, operations });
    }
}

#[test]
fn misdated_sale_does_not_become_final() {
    // It validates nothing.
    const TAMPERED: ChargerId = ChargerId(4);
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(TAMPERED.0 + 1));
    let [control, backdated] = [0, 30 * DAY_S].map(|clock_offset_s| {
        let mut cooperative = Cooperative { time: 40 * DAY_S, ..Cooperative::new(&FOUNDING) };
        let plug_in = cooperative.plan_plug_in(1_000);
        let (phone, charger) = (&mut cooperative.phones[DRIVER], &mut cooperative.machines[TAMPERED].charger);
        let charger_time = plug_in.time - clock_offset_s;
        let mut charger_contact = BlockingContact::connect(charger, plug_in.window_bytes, charger_time).unwrap();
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
