//! Sales under tariffs: what the phone accepts, what the charger delivers, and what its log says.

use cowbridge_harness::{Cooperative, Exchange, OPENING_WH, ScriptedCharger, run_contact, run_prepared_contact};
use cowbridge_node::RateReader;
use cowbridge_office::{
    AllowanceIssuer, Balances, ConnectorTariffs, PriceBasis, TariffChange, TariffDrafts, TariffSigner,
    draft_assignments,
};
use cowbridge_phone::{BackupFile, Outcome, PhoneContact, PlugIn, PortableFile, PriceLimit};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, DriverId, NamedTariff, Operation, Rate, RateId, Receipt, TariffPrices, TariffVersion,
    TimeWindow,
};
use cowbridge_sync::{Message, Offer, Quote, Refusal};

pub const DRIVER: DriverId = DriverId(0);
pub const CHARGER: ChargerId = ChargerId(3);
pub const HOUR_S: i64 = 3_600;

pub fn build_rate(price_minor_per_kwh: u32) -> Option<Rate> {
    Some(Rate { price_minor_per_kwh, base_minor_per_kwh: 40 })
}

/// The night is from 22:00 to 06:00 in `time_zone`, and the base price is 40.
fn draft_tariff(cooperative: &Cooperative, name: &str, prices: [u32; 2], time_zone: &str, time: i64) -> NamedTariff {
    let [standard_prices, prices] =
        prices.map(|price_minor_per_kwh| TariffPrices { price_minor_per_kwh, payout_minor_per_kwh: 10 });
    let windows = vec![TimeWindow { start_minute: 1_320, end_minute: 360, prices }];
    let (version, time_zone) = (TariffVersion { start_time: time, standard_prices, windows }, Some(time_zone.into()));
    let basis = PriceBasis { currency: "CHF".into(), decimal_places: 2, base_prices: vec![(0, 40)] };
    let change = TariffChange { name: name.into(), version, time_zone, allows_loss: false };
    TariffDrafts::new(&cooperative.office).draft_change(change, &basis, time).unwrap()
}

pub fn set_tariff(cooperative: &mut Cooperative, name: &str, prices: [u32; 2]) {
    let tariff = draft_tariff(cooperative, name, prices, "UTC", cooperative.time);
    TariffSigner::new(&mut cooperative.office).sign_tariff(tariff, cooperative.time).unwrap();
}

pub fn assign_tariff(cooperative: &mut Cooperative, name: &str, connector: u16) {
    let (changes, time) =
        ([(CHARGER, ConnectorTariffs::from([(connector, Some(name.into()))]))].into(), cooperative.time);
    TariffSigner::new(&mut cooperative.office).sign_records(draft_assignments(&changes, time, time), time).unwrap();
}

pub fn inform_charger(cooperative: &mut Cooperative) {
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(CHARGER);
}

pub fn inform_phone(cooperative: &mut Cooperative) {
    cooperative.top_up(DRIVER, 1_000);
}

/// At noon, `CHARGER` costs 60 by day and 30 by night. Only the office knows that.
pub fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative { time: 12 * HOUR_S, ..Cooperative::default() };
    set_tariff(&mut cooperative, "fast", [60, 30]);
    assign_tariff(&mut cooperative, "fast", 0);
    cooperative
}

fn run_purchase(cooperative: &mut Cooperative, plug_in: PlugIn, prepare: fn(&mut PhoneContact)) -> Outcome {
    let (phone, charger) = (&mut cooperative.phones[DRIVER], &mut cooperative.machines[CHARGER].charger);
    let Exchange { outcome, error, .. } = run_prepared_contact(phone, charger, plug_in, usize::MAX, prepare);
    assert!(error.is_none(), "{error:?}");
    outcome
}

/// Returns the payment or the refusal, and the rate.
fn summarize_sale(outcome: &Outcome) -> (Result<u32, Refusal>, Option<Rate>) {
    (outcome.sale.clone().unwrap().map(|receipt| receipt.terms.paid_wh), outcome.rate)
}

pub fn buy_energy(
    cooperative: &mut Cooperative,
    requested_wh: u32,
    connector: u16,
) -> (Result<u32, Refusal>, Option<Rate>) {
    let plug_in = PlugIn { connector, ..cooperative.plan_plug_in(requested_wh) };
    let outcome = run_purchase(cooperative, plug_in, |_| ());
    cooperative.machines[CHARGER].close_sessions(cooperative.time);
    summarize_sale(&outcome)
}

/// Runs a purchase of 2 kWh in which the charger's clock reads `charger_time`.
pub fn buy_with_clocks(
    cooperative: &mut Cooperative,
    phone_time: i64,
    charger_time: i64,
) -> (Result<u32, Refusal>, Option<Rate>) {
    let plug_in = PlugIn { time: phone_time, ..cooperative.plan_plug_in(2_000) };
    let (phone, charger) = (&mut cooperative.phones[DRIVER], &mut cooperative.machines[CHARGER].charger);
    let mut link = cowbridge_charger::BlockingContact::connect(charger, plug_in.window_bytes, charger_time).unwrap();
    let (mut contact, mut bytes) = PhoneContact::begin(phone, plug_in).unwrap();
    while !contact.is_done() {
        bytes = contact.receive(phone, &link.receive(charger, &bytes, charger_time).unwrap()).unwrap();
    }
    link.disconnect(charger, charger_time).unwrap();
    phone.mark_outcome_seen(contact.get_outcome()).unwrap();
    cooperative.machines[CHARGER].close_sessions(charger_time);
    summarize_sale(contact.get_outcome())
}

fn read_logged_rate(cooperative: &Cooperative, reader: ChargerId, sequence: u32) -> Option<Rate> {
    let replica = cooperative.machines[reader].get_node().get_replica();
    let id = RateReader::new(replica, CHARGER).read_rate_id(sequence).unwrap()?;
    replica.get_directory().get_tariffs().find_rate(id)
}

#[test]
fn session_keeps_the_rate_of_its_start_across_the_evening_and_a_restart() {
    let mut cooperative = create_cooperative();
    inform_phone(&mut cooperative);
    let balance_wh = cooperative.phones[DRIVER].get_balance(cooperative.time).get_total_wh();
    cooperative.time = 22 * HOUR_S - 120;
    let plug_in = cooperative.plan_plug_in(4_000);
    let outcome = run_purchase(&mut cooperative, plug_in, |_| ());
    assert_eq!(summarize_sale(&outcome), (Ok(6_000), build_rate(60)), "the phone has brought the tariff");
    assert_eq!(outcome.sessions[0].paid_wh, 4_000);

    cooperative.machines[CHARGER].restart(1);
    cooperative.time += HOUR_S;
    let charger = &mut cooperative.machines[CHARGER].charger;
    let session = *charger.list_open_sessions().next().unwrap();
    assert_eq!(session.get_limit_wh(), 4_000);
    charger.close_session(session.sequence, 1_001, cooperative.time).unwrap();
    assert_eq!(buy_energy(&mut cooperative, 4_000, 0), (Ok(3_000), build_rate(30)));
    cooperative.converge();
    cooperative.plug_in(DRIVER, CHARGER, 0, usize::MAX);

    let phone = &cooperative.phones[DRIVER];
    let receipts = phone.list_receipts().unwrap().into_iter().map(|it| (it.delivery.unwrap().delivered_wh, it.rate));
    assert_eq!(Vec::from_iter(receipts), [(1_502, build_rate(60)), (3_000, build_rate(30))]);
    assert_eq!(phone.get_balance(cooperative.time).get_total_wh(), balance_wh - 4_502);
    assert_eq!(read_logged_rate(&cooperative, ChargerId(0), session.sequence), build_rate(60));
}

#[test]
fn phone_that_has_not_heard_pays_no_more_than_it_has_shown() {
    let mut cooperative = create_cooperative();
    inform_charger(&mut cooperative);
    assert_eq!(buy_energy(&mut cooperative, 2_000, 0), (Err(Refusal::PriceExceeded), build_rate(60)));
    assert_eq!(cooperative.machines[CHARGER].charger.get_sale_count(), 0);
    assert_eq!(buy_energy(&mut cooperative, 2_000, 0), (Ok(3_000), build_rate(60)));

    for (price, expected) in [(80, Err(Refusal::PriceExceeded)), (50, Ok(2_500))] {
        set_tariff(&mut cooperative, "fast", [price, 30]);
        inform_charger(&mut cooperative);
        assert_eq!(buy_energy(&mut cooperative, 2_000, 0), (expected, build_rate(price)));
    }
}

#[test]
fn neither_clock_can_choose_the_price_alone() {
    let mut cooperative = create_cooperative();
    inform_phone(&mut cooperative);
    let (day, night) = (13 * HOUR_S, 23 * HOUR_S);
    // Enough visitors to move the charger's estimate of its clock.
    for _ in 0..10 {
        assert_eq!(buy_with_clocks(&mut cooperative, night, day), (Err(Refusal::PriceExceeded), build_rate(60)));
    }
    assert_eq!(buy_with_clocks(&mut cooperative, day, night), (Ok(1_500), build_rate(30)));
    assert_eq!(buy_with_clocks(&mut cooperative, day, -HOUR_S), (Ok(3_000), build_rate(60)), "before the founding");

    let plug_in = cooperative.plan_plug_in(2_000);
    let outcome = run_purchase(&mut cooperative, plug_in, |it| it.limit_price(PriceLimit::MinorPerKwh(59)));
    assert_eq!(summarize_sale(&outcome), (Err(Refusal::PriceExceeded), build_rate(60)));
}

#[test]
fn high_limit_admits_no_superseded_foreign_or_invented_tariff() {
    let mut cooperative = create_cooperative();
    set_tariff(&mut cooperative, "other", [90, 90]);
    inform_phone(&mut cooperative);
    let find_record = |cooperative: &Cooperative, name| {
        cooperative.phones[DRIVER].get_directory().get_tariffs().find_tariff(name).unwrap().0
    };
    let (superseded, foreign) = (find_record(&cooperative, "fast"), find_record(&cooperative, "other"));
    set_tariff(&mut cooperative, "fast", [50, 30]);
    inform_phone(&mut cooperative);
    let current = find_record(&cooperative, "fast");
    for (record, index, is_paid) in
        [(superseded, 0, false), (foreign, 0, false), (999, 0, false), (current, 2, false), (current, 0, true)]
    {
        let (plug_in, phone) = (cooperative.plan_plug_in(1_000), &mut cooperative.phones[DRIVER]);
        let prepare = |contact: &mut PhoneContact| contact.limit_price(PriceLimit::MinorPerKwh(1_000));
        let (mut charger, _) =
            ScriptedCharger::connect_prepared(cooperative.founding, CHARGER, phone, plug_in, prepare).unwrap();
        let quote = Message::Quote(Quote { rate: Some(RateId { record, index }), ..Quote::default() });
        let offer = Message::Offer(Offer { escrow_wh: OPENING_WH, ..Offer::default() });
        let answers = charger.exchange(phone, &[quote, offer]).unwrap();
        let has_payment = answers
            .iter()
            .any(|it| matches!(it, Message::Payment(_) | Message::SignedPayment(_) | Message::PricedPayment(_)));
        assert_eq!(has_payment, is_paid, "record={record}, index={index}");
    }
}

#[test]
fn price_limit_admits_no_larger_debit_under_another_base_price() {
    let mut cooperative = create_cooperative();
    let (time, change_time) = (cooperative.time, 36 * HOUR_S);
    let base_prices = vec![(0, 40), (change_time, 20)];
    let tariff = NamedTariff { base_prices, ..draft_tariff(&cooperative, "fast", [60, 30], "UTC", time) };
    TariffSigner::new(&mut cooperative.office).sign_tariff(tariff, time).unwrap();
    inform_phone(&mut cooperative);
    assert_eq!(buy_with_clocks(&mut cooperative, time, change_time), (Err(Refusal::PriceExceeded), build_rate(120)));

    let record = cooperative.phones[DRIVER].get_directory().get_tariffs().find_tariff("fast").unwrap().0;
    let (plug_in, phone) = (cooperative.plan_plug_in(1_000), &mut cooperative.phones[DRIVER]);
    let prepare = |contact: &mut PhoneContact| contact.limit_price(PriceLimit::MinorPerKwh(119));
    let (mut charger, _) =
        ScriptedCharger::connect_prepared(cooperative.founding, CHARGER, phone, plug_in, prepare).unwrap();
    let quote = Message::Quote(Quote { rate: Some(RateId { record, index: 2 }), ..Quote::default() });
    charger.exchange(phone, &[quote, Message::Offer(Offer { escrow_wh: OPENING_WH, ..Offer::default() })]).unwrap();
    assert_eq!(summarize_sale(charger.contact.get_outcome()), (Err(Refusal::PriceExceeded), build_rate(120)));
}

#[test]
fn standard_price_within_a_window_is_plausible_only_with_an_unset_clock() {
    let cooperative = create_cooperative();
    let tariffs = TariffDrafts::new(&cooperative.office).get_directory().get_charger_tariffs(CHARGER);
    let day_rate = tariffs.find_rate_id(0, 13 * HOUR_S);
    assert_eq!([false, true].map(|it| tariffs.is_plausible_selection(day_rate, 23 * HOUR_S, it)), [false, true]);
}

#[test]
fn log_states_each_connectors_rate_in_every_block() {
    let mut cooperative = Cooperative { time: 7 * HOUR_S, ..Cooperative::default() };
    assert_eq!(buy_energy(&mut cooperative, 100, 1), (Ok(100), None));
    let has_selection = |cooperative: &Cooperative, sequence| {
        let entry = cooperative.machines[CHARGER].get_node().get_replica().read_entry(CHARGER, sequence).unwrap();
        entry.operations.iter().any(|operation| matches!(operation, Operation::SelectRate(_)))
    };
    assert!(!has_selection(&cooperative, 0));
    // The records of a restored office are in another epoch than the grants.
    cooperative.restore_office();
    for (name, price, connector) in [("fast", 80, 2), ("slow", 20, 3)] {
        set_tariff(&mut cooperative, name, [price; 2]);
        assign_tariff(&mut cooperative, name, connector);
    }
    inform_charger(&mut cooperative);
    cooperative.plug_in(DRIVER, CHARGER, 0, usize::MAX);
    let rates = [None, build_rate(80), build_rate(20)];
    let indexes = Vec::from_iter([0, 1, 2, 1, 0, 2].into_iter().chain([1; BLOCK_LENGTH as usize]));
    for &index in &indexes {
        assert_eq!(buy_energy(&mut cooperative, 200, index as u16 + 1), (Ok([200, 400, 100][index]), rates[index]));
    }
    cooperative.converge();
    let receipts = cooperative.phones[DRIVER].list_receipts().unwrap();
    for stored in &receipts {
        assert_eq!(read_logged_rate(&cooperative, ChargerId(1), stored.receipt.terms.sequence), stored.rate);
    }
    let selection_count = receipts.iter().filter(|it| has_selection(&cooperative, it.receipt.terms.sequence)).count();
    assert_eq!(selection_count, 7, "six changes, and the start of the second block");
}

#[test]
fn receipt_keeps_its_rate_after_a_cut_a_backup_and_a_reissue() {
    let list_rates = |cooperative: &Cooperative| {
        Vec::from_iter(cooperative.phones[DRIVER].list_receipts().unwrap().into_iter().map(|stored| stored.rate))
    };
    let mut cut_count = 0;
    for byte_limit in (600..2_400).step_by(100) {
        let mut cooperative = create_cooperative();
        inform_phone(&mut cooperative);
        let early_backup = cooperative.phones[DRIVER].back_up_wallet();
        let exchange = cooperative.plug_in(DRIVER, CHARGER, 2_000, byte_limit);
        if exchange.outcome.sale.is_some() || cooperative.machines[CHARGER].charger.get_sale_count() == 0 {
            continue;
        }
        cut_count += 1;
        // The retry comes at the night rate, and gets the receipt of the day.
        cooperative.time = 23 * HOUR_S;
        assert_eq!(buy_energy(&mut cooperative, 2_000, 0), (Ok(3_000), build_rate(60)), "byte_limit={byte_limit}");
        assert_eq!(list_rates(&cooperative), [build_rate(60)]);

        let backup = BackupFile::decode_file(&BackupFile::new(&cooperative.phones[DRIVER]).encode_file()).unwrap();
        cooperative.phones[DRIVER] = cooperative.founding.create_phone(DRIVER, &Default::default());
        cooperative.phones[DRIVER].restore_backup(&backup).unwrap();
        assert_eq!(list_rates(&cooperative), [build_rate(60)]);

        cooperative.phones[DRIVER] = cooperative.founding.create_phone(DRIVER, &Default::default());
        cooperative.phones[DRIVER].restore_wallet(&early_backup).unwrap();
        cooperative.plug_in(DRIVER, CHARGER, 0, usize::MAX);
        assert_eq!(list_rates(&cooperative), [build_rate(60)]);
    }
    assert!(cut_count > 0);
}

#[test]
fn whole_escrow_buys_the_energy_of_its_rate() {
    let mut cooperative = create_cooperative();
    inform_charger(&mut cooperative);
    cooperative.plug_in(DRIVER, CHARGER, 0, usize::MAX);
    let plug_in = cooperative.plan_plug_in(400_000);
    let (phone, charger) = (&mut cooperative.phones[DRIVER], &mut cooperative.machines[CHARGER].charger);
    let Receipt { terms, .. } = run_contact(phone, charger, plug_in, usize::MAX).outcome.sale.unwrap().unwrap();
    let limit_wh = charger.list_open_sessions().next().unwrap().get_limit_wh();
    assert_eq!(limit_wh, (f64::from(terms.paid_wh) / 1.5).round() as u32);
    charger.close_session(terms.sequence, limit_wh + 150, cooperative.time).unwrap();
    assert_eq!(buy_energy(&mut cooperative, 100, 0).0, Err(Refusal::NoEscrow));
    cooperative.converge();
}

#[test]
fn advance_is_limited_in_credit_and_buys_the_energy_of_its_rate() {
    let mut cooperative = create_cooperative();
    let (caps_wh, time) = ([(CHARGER, 30_000)].into(), cooperative.time);
    AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, 10_000, time).unwrap();
    inform_charger(&mut cooperative);
    cooperative.converge();
    let plug_in = cooperative.plan_plug_in(100_000);
    let outcome = run_purchase(&mut cooperative, plug_in, |contact| contact.limit_price(PriceLimit::MinorPerKwh(60)));
    let terms = outcome.sale.unwrap().unwrap().terms;
    assert_eq!((terms.paid_wh, terms.advanced_wh), (OPENING_WH + 10_000, 10_000));
    let charger = &mut cooperative.machines[CHARGER].charger;
    assert_eq!(charger.list_open_sessions().next().unwrap().get_limit_wh(), 40_000);
    charger.close_session(terms.sequence, 36_000, cooperative.time).unwrap();
    cooperative.converge();
    cooperative.send_courier_to_office();
    let rows = AllowanceIssuer::new(&mut cooperative.office).list_allowance_balances().unwrap();
    assert_eq!(rows.iter().map(|row| row.outstanding_wh).sum::<u32>(), 4_000);
    let balances = Balances::new(&mut cooperative.office).list_balances().unwrap();
    assert_eq!((balances[0].spent_wh, balances[0].debt_wh, balances[0].is_balanced()), (50_000, 4_000, true));
}

#[test]
fn guest_learns_the_tariff_from_the_charger_and_pays_it_with_a_voucher() {
    let mut cooperative = create_cooperative();
    let ticket = cooperative.issue_vouchers(CHARGER, 1).remove(0);
    inform_charger(&mut cooperative);
    let guest = cooperative.add_phone();
    cooperative.phones[guest].add_voucher(ticket).unwrap();
    assert_eq!(cooperative.buy_energy(guest, CHARGER, 4_000), Err(Refusal::PriceExceeded));
    assert_eq!(cooperative.buy_energy(guest, CHARGER, 4_000).unwrap().terms.paid_wh, 6_000);
}

#[test]
fn later_copy_of_the_office_sets_the_price_and_earlier_sessions_keep_theirs() {
    let mut cooperative = create_cooperative();
    inform_phone(&mut cooperative);
    let first_sequence = cooperative.buy_energy(DRIVER, CHARGER, 2_000).unwrap().terms.sequence;
    cooperative.restore_office();
    cooperative.replace_courier();
    set_tariff(&mut cooperative, "fast", [50, 30]);
    assign_tariff(&mut cooperative, "fast", 0);
    inform_charger(&mut cooperative);
    let terms = cooperative.buy_energy(DRIVER, CHARGER, 2_000).unwrap().terms;
    assert_eq!(terms.paid_wh, 2_500);
    cooperative.converge();
    let rates = [first_sequence, terms.sequence].map(|sequence| read_logged_rate(&cooperative, ChargerId(0), sequence));
    assert_eq!(rates, [build_rate(60), build_rate(50)]);
}

#[test]
fn night_follows_daylight_saving_time() {
    // 2027-01-01. Summer time starts on day 86, and ends on day 303. Day 3,469 is in July 2036.
    const START_TIME: i64 = 1_798_761_600;
    let tariff = draft_tariff(&Cooperative::default(), "night", [40, 30], "Europe/Zurich", START_TIME);
    for (day, utc_hour, starts_night) in
        [(85, 21, true), (86, 4, false), (86, 20, true), (302, 20, true), (303, 5, false), (3_469, 20, true)]
    {
        let time = START_TIME + (24 * day + utc_hour) * HOUR_S;
        let indexes = [time - 1, time].map(|time| tariff.find_rate_index(time).unwrap());
        assert_eq!(indexes, if starts_night { [0, 1] } else { [1, 0] }, "day={day}, utc_hour={utc_hour}");
    }
}
