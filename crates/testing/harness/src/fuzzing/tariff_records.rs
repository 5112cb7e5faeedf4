//! A real charger and a real phone under tariffs that the office has signed without any check.

use arbitrary::{Result, Unstructured};
use cowbridge_node::RateReader;
use cowbridge_office::{ConnectorTariffs, TariffSigner, draft_assignments, draft_default_tariff, draft_host_payouts};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{
    ChargerId, ChargerList, DriverId, NamedTariff, Rate, TariffPrices, TariffVersion, TimeWindow, UtcOffsets,
    compute_host_earnings,
};

use super::values::{generate_bytes, generate_list, generate_number};
use crate::{Cooperative, run_contact};

const CHARGER: ChargerId = ChargerId(3);
const DRIVER: DriverId = DriverId(0);
const NAMES: [&str; 3] = ["fast", "", "none"];

/// No sale debits more than the phone has shown, and the log states the rate of each receipt.
pub fn fuzz_tariff_records(bytes: &[u8]) {
    let (mut cooperative, mut input) = (Cooperative::default(), Unstructured::new(bytes));
    TariffSigner::new(&mut cooperative.office)
        .sign_records([draft_default_tariff(Some(NAMES[0].into()), 0, 0)], 0)
        .unwrap();
    _ = (0..4).try_for_each(|_| {
        sign_records(&mut cooperative, &mut input)?;
        buy_energy(&mut cooperative, &mut input)
    });
    cooperative.send_courier_to_office();
    cooperative.converge();
    let replica = cooperative.machines[0].get_node().get_replica();
    let (directory, mut reader) = (replica.get_directory(), RateReader::new(replica, CHARGER));
    let tariffs = directory.get_charger_tariffs(CHARGER);
    for stored in cooperative.phones[DRIVER].list_receipts().unwrap() {
        let id = reader.read_rate_id(stored.receipt.terms.sequence).unwrap();
        let terms = tariffs.resolve_terms()(id, stored.time);
        assert_eq!(terms.rate, stored.rate);
        assert!(tariffs.is_plausible_selection(id, stored.time, false) || has_odd_signing_time(&cooperative));
        assert!(compute_host_earnings(stored.receipt.terms.paid_wh, &terms, u32::MAX).payout_thousandths >= 0);
    }
}

/// A signing time far in the past makes the charger's earlier record look outdated.
fn has_odd_signing_time(cooperative: &Cooperative) -> bool {
    let directory = cooperative.office.get_node().get_replica().get_directory();
    let mut definitions =
        directory.list_public_records().filter_map(|it| directory.get_tariffs().get_definition(it.value.number));
    definitions.any(|tariff| tariff.signing_time < 0)
}

fn generate_time(input: &mut Unstructured) -> Result<i64> {
    Ok(match input.int_in_range(0..=7)? {
        0..=5 => generate_number(input)?.into(),
        _ => *input.choose(&[i64::MIN, -1, i64::MAX])?,
    })
}

fn generate_prices(input: &mut Unstructured) -> Result<TariffPrices> {
    Ok(TariffPrices { price_minor_per_kwh: generate_number(input)?, payout_minor_per_kwh: generate_number(input)? })
}

fn generate_version(input: &mut Unstructured) -> Result<TariffVersion> {
    let generate_window = |input: &mut Unstructured| {
        let (start_minute, end_minute) = (generate_number(input)? as u16, generate_number(input)? as u16);
        Ok(TimeWindow { start_minute, end_minute, prices: generate_prices(input)? })
    };
    let (start_time, standard_prices) = (generate_time(input)?, generate_prices(input)?);
    Ok(TariffVersion { start_time, standard_prices, windows: generate_list(input, 3, generate_window)? })
}

fn sign_records(cooperative: &mut Cooperative, input: &mut Unstructured) -> Result<()> {
    let tariff = NamedTariff {
        name: (*input.choose(&NAMES)?).into(),
        signing_time: generate_time(input)?,
        base_prices: generate_list(input, 3, |input| Ok((generate_time(input)?, generate_number(input)?)))?,
        versions: generate_list(input, 3, generate_version)?,
        currency: input.choose(&["CHF", "", "\u{202e}"])?.to_string(),
        decimal_places: input.arbitrary()?,
        time_zone: String::new(),
        utc_offsets: UtcOffsets {
            first_offset_minutes: input.arbitrary()?,
            transitions: generate_list(input, 3, |input| input.arbitrary())?,
        },
    };
    assert!(tariff.versions.iter().all(|version| tariff.format_prices(version).contains(" per kWh")));
    let (mut signer, time) = (TariffSigner::new(&mut cooperative.office), cooperative.time);
    signer.sign_tariff(tariff, time).unwrap();
    if input.arbitrary()? {
        let name = input.arbitrary::<bool>()?.then_some((*input.choose(&NAMES)?).to_owned());
        let changes = [(CHARGER, ConnectorTariffs::from([(generate_number(input)? as u16, name)]))].into();
        signer.sign_records(draft_assignments(&changes, generate_time(input)?, time), time).unwrap();
        let rate = input.arbitrary::<bool>()?.then_some(generate_number(input)?);
        signer.sign_records(draft_host_payouts([(generate_time(input)?, rate, CHARGER)]), time).unwrap();
    }
    Ok(())
}

fn buy_energy(cooperative: &mut Cooperative, input: &mut Unstructured) -> Result<()> {
    if input.arbitrary()? {
        cooperative.top_up(DRIVER, 1_000);
    }
    if input.arbitrary()? {
        cooperative.send_courier_to_office();
        cooperative.run_relay_contact(CHARGER);
    }
    let (connector, requested_wh) = (input.int_in_range(0..=2)?, generate_number(input)? % 20_000 + 1);
    let plug_in = PlugIn { connector, ..cooperative.plan_plug_in(requested_wh) };
    let (phone, machine) = (&mut cooperative.phones[DRIVER], &mut cooperative.machines[CHARGER]);
    let shown_rate = phone.find_rate(CHARGER, connector, plug_in.time).unwrap_or_default();
    assert!(phone.compute_needed_credit_wh(CHARGER, requested_wh, plug_in.time) > 0);
    let outcome = run_contact(phone, &mut machine.charger, plug_in, usize::MAX).outcome;
    if let Some(Ok(receipt)) = outcome.sale {
        let Rate { price_minor_per_kwh, base_minor_per_kwh } = shown_rate;
        let max_debit_wh = u64::from(requested_wh) * u64::from(price_minor_per_kwh.max(1));
        assert!(u64::from(receipt.terms.paid_wh) <= max_debit_wh / u64::from(base_minor_per_kwh.max(1)));
        assert!(machine.charger.list_open_sessions().all(|session| session.get_limit_wh() <= requested_wh));
    }
    machine.close_sessions(plug_in.time);
    let runs = generate_list(input, 3, |input| Ok((generate_number(input)?, generate_number(input)?)))?;
    for list in [ChargerList::Runs(runs), ChargerList::Bitmap(generate_bytes(input)?.into())] {
        list.contains(ChargerId(generate_number(input)?));
    }
    Ok(())
}
