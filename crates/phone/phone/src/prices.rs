//! The prices that the wallet shows, accepts and remembers.

use std::collections::HashMap;

use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{
    ChargerId, EntryId, LedgerFormat, NamedTariff, Rate, RateId, Receipt, RecordRun, SalePricing,
};
use cowbridge_sync::{
    ContactError, Link, MAX_REISSUED_RECEIPT_COUNT, MAX_TARIFF_RECORD_COUNT, Message, Quote, Refusal,
};

use crate::{Phone, PhoneError, PlugIn};

const RATE_VERSION: u16 = 1;
/// The rate of each receipt that does not have the base price.
const RATES_FILE: &str = "rates";
/// A purchase hands over the tariff records that are younger. Older ones have reached the charger with other updates.
const HANDOVER_AGE_S: i64 = 7 * 86_400;
/// The wallet signs the charger's time if its own is this close. The charger reports a greater error to the office.
const CLOCK_TOLERANCE_S: u64 = 15 * 60;
/// Where no record depends on the time of day, the wallet signs a date only if the charger's is further off.
const DATE_TOLERANCE_S: u64 = 86_400;

/// The most that the driver has agreed to pay.
#[derive(Clone, Copy, Debug)]
pub enum PriceLimit {
    /// No more credit per kWh than at this rate.
    Rate(Rate),
    MinorPerKwh(u32),
}

/// The price check of one purchase.
pub(crate) struct PriceCheck {
    charger: ChargerId,
    plug_in: PlugIn,
    /// By the phone's own clock and records, before the charger has said anything.
    pub expected_rate: Rate,
    limit: PriceLimit,
    quoted_id: Option<RateId>,
    receipt_rates: Vec<(u32, Rate)>,
}

/// The charger asks for more than the limit.
pub(crate) struct ExcessivePrice {
    /// The rate that the driver may accept. `None` if the office has not signed it for this connector.
    pub signed_rate: Option<Rate>,
}

/// Returns `rate` with the price that its debit has at `base_rate`, rounded up, if that is higher. A record has rates for
/// past and scheduled base prices too, and the same price under a lower one takes more credit.
fn restate_rate(rate: Rate, Rate { base_minor_per_kwh, .. }: Rate) -> Rate {
    if rate.base_minor_per_kwh >= base_minor_per_kwh {
        return rate;
    }
    let price = (u64::from(rate.price_minor_per_kwh.max(1)) * u64::from(base_minor_per_kwh))
        .div_ceil(rate.base_minor_per_kwh.max(1).into());
    Rate { price_minor_per_kwh: price.try_into().unwrap_or(u32::MAX), base_minor_per_kwh }
}

impl PriceCheck {
    /// Without `limit`, the limit is the price by the phone's own clock.
    pub fn new(phone: &Phone, charger: ChargerId, plug_in: PlugIn, limit: Option<PriceLimit>) -> Self {
        let expected_rate = phone.find_rate(charger, plug_in.connector, plug_in.time).unwrap_or_default();
        let limit = limit.unwrap_or(PriceLimit::Rate(expected_rate));
        Self { charger, plug_in, expected_rate, limit, quoted_id: None, receipt_rates: Vec::new() }
    }

    /// Tells the charger which records the phone relies on, and hands over the recent ones.
    pub fn send_records(&self, phone: &Phone, link: &mut Link) -> Result<(), ContactError> {
        let (directory, PlugIn { connector, time, .. }) = (phone.get_directory(), self.plug_in);
        let records = directory.get_charger_tariffs(self.charger).list_deciding_records(connector, time);
        if records.is_empty() {
            return Ok(());
        }
        let recent = records.iter().filter(|&&(_, signing_time)| time.saturating_sub(signing_time) < HANDOVER_AGE_S);
        let recent = recent.filter_map(|&(number, _)| directory.get_public_record(number));
        let runs = Vec::from_iter(recent.map(|record| RecordRun::from_record(record)));
        if !runs.is_empty() {
            link.try_send(&Message::Records(runs), link.count_remaining_bytes() / 2);
        }
        link.send(&Message::KnownTariffs(records.into_iter().map(|(number, _)| number).collect()))
    }

    pub fn receive_quote(&mut self, phone: &mut Phone, quote: Quote) -> Result<(), ContactError> {
        if quote.records.len() > MAX_TARIFF_RECORD_COUNT || quote.receipt_rates.len() > MAX_REISSUED_RECEIPT_COUNT {
            return Err(ContactError::Protocol("the quote has too many records or rates"));
        }
        (self.quoted_id, self.receipt_rates) = (quote.rate, quote.receipt_rates);
        let record_count = phone.get_directory().list_public_records().count();
        phone.receive_records(quote.records)?;
        // The driver may accept the price in another contact, after a restart.
        if phone.get_directory().list_public_records().count() > record_count {
            phone.save_public_records().map_err(PhoneError::from)?;
        }
        Ok(())
    }

    /// Returns the rate of the purchase, or `None` for the base price.
    ///
    /// A rate above the expected one must also be in the connector's current tariff, so that a high limit does not admit
    /// a superseded tariff, or that of another charger.
    pub fn accept_quote(&self, phone: &Phone) -> Result<Option<Rate>, ExcessivePrice> {
        let (directory, PlugIn { connector, time, .. }) = (phone.get_directory(), self.plug_in);
        let verify_rate = |id: RateId| {
            let is_current = directory.get_charger_tariffs(self.charger).is_current_record(id.record, connector, time);
            let rate = directory.get_tariffs().find_rate(id);
            rate.filter(|rate| is_current || !rate.exceeds(self.expected_rate))
                .ok_or(ExcessivePrice { signed_rate: None })
        };
        let quoted_rate = self.quoted_id.map(verify_rate).transpose()?;
        let base_rate = phone.find_base_rate(time);
        let signed_rate = quoted_rate.map(|rate| base_rate.map_or(rate, |base| restate_rate(rate, base))).or(base_rate);
        let is_excessive = match self.limit {
            PriceLimit::Rate(limit) => quoted_rate.unwrap_or_default().exceeds(limit),
            PriceLimit::MinorPerKwh(limit) => signed_rate.is_some_and(|rate| rate.price_minor_per_kwh > limit),
        };
        if is_excessive { Err(ExcessivePrice { signed_rate }) } else { Ok(quoted_rate) }
    }

    /// Returns the rate and the date that the payment signs, or `None` if a link suffices.
    ///
    /// A link lets the charger log any rate and any date. So nothing that a charger says makes a wallet reveal one once
    /// it knows a tariff or a host's rate, or in a signing period. A guest may have heard from no other party, and always
    /// signs.
    pub fn select_signed_pricing(&self, phone: &Phone, link: &Link) -> Result<Option<SalePricing>, Refusal> {
        let (directory, own_time) = (phone.get_directory(), self.plug_in.time);
        if !directory.can_write_format(LedgerFormat::VERSION_5) {
            return Ok(None);
        }
        let charger_minute = link.get_peer_greeting().and_then(|greeting| greeting.unix_minute).map(i64::from);
        let charger_time = charger_minute.map_or(own_time, |minute| own_time.clamp(60 * minute, 60 * minute + 59));
        // A clock that is before the founding is certainly wrong.
        let is_clock_set = own_time >= directory.get_roster().start_time;
        let clock_error_s = if is_clock_set { own_time.abs_diff(charger_time) } else { 0 };
        let time = if clock_error_s <= CLOCK_TOLERANCE_S { charger_time } else { own_time };
        let pricing = SalePricing { rate: self.quoted_id, minute: directory.get_roster().count_minutes(time) };
        let is_required = directory.get_tariffs().requires_signing(own_time) || phone.is_guest();
        match link.get_wire_version() >= Some(LedgerFormat::VERSION_5.0) {
            true => Ok((is_required || clock_error_s > DATE_TOLERANCE_S).then_some(pricing)),
            false if is_required => Err(Refusal::OutOfService),
            false => Ok(None),
        }
    }

    /// Returns the rate of a receipt that the charger has issued again, on its word.
    pub fn find_receipt_rate(&self, receipt: &Receipt) -> Option<Rate> {
        self.receipt_rates.iter().find(|&&(sequence, _)| sequence == receipt.terms.sequence).map(|&(_, rate)| rate)
    }
}

impl Phone {
    /// Returns the tariff of a connector, as far as the phone has heard.
    pub fn find_tariff(&self, charger: ChargerId, connector: u16, time: i64) -> Option<&NamedTariff> {
        self.get_directory().get_charger_tariffs(charger).find_tariff(connector, time).map(|(_, tariff)| tariff)
    }

    /// Returns the rate of a session that starts at `time`, or `None` for the base price.
    pub fn find_rate(&self, charger: ChargerId, connector: u16, time: i64) -> Option<Rate> {
        self.get_directory().get_charger_tariffs(charger).find_rate(connector, time)
    }

    /// Returns the credit that buys `energy_wh` at `charger` on the day of `time`, at any connector and time of day.
    pub fn compute_needed_credit_wh(&self, charger: ChargerId, energy_wh: u32, time: i64) -> u32 {
        let tariffs = self.get_directory().get_charger_tariffs(charger);
        let find_highest_rate = |connector| {
            let (_, tariff) = tariffs.find_tariff(connector, time)?;
            let price_minor_per_kwh =
                tariff.find_version(time)?.list_prices().map(|it| it.price_minor_per_kwh).max()?;
            Some(Rate { price_minor_per_kwh, base_minor_per_kwh: tariff.find_base_price(time)? })
        };
        let rates = tariffs.list_connectors().into_iter().map(|it| find_highest_rate(it).unwrap_or_default());
        rates.map(|rate| rate.compute_authorization_wh(energy_wh).max(1)).max().unwrap_or(energy_wh)
    }

    /// Returns `None` in a cooperative without tariffs, whose base price is in no record.
    pub fn find_base_rate(&self, time: i64) -> Option<Rate> {
        self.get_directory().get_tariffs().find_newest_tariff()?.find_base_price(time).map(Rate::from_base_price)
    }

    /// Returns the rate of each payment that has one. The first that was stored stands.
    pub(crate) fn load_rates(&self) -> Result<HashMap<EntryId, Rate>, PhoneError> {
        Ok(self.read_frames(RATES_FILE, |_, bytes| decode::<(EntryId, Rate)>(bytes))?.into_iter().rev().collect())
    }

    /// With `may_be_stored`, it skips the payments that have a rate already.
    pub(crate) fn store_rates(
        &mut self,
        rates: impl IntoIterator<Item = (EntryId, Rate)>,
        may_be_stored: bool,
    ) -> Result<(), PhoneError> {
        let mut rates = Vec::from_iter(rates);
        if may_be_stored && !rates.is_empty() {
            let stored = self.load_rates()?;
            rates.retain(|(payment, _)| !stored.contains_key(payment));
        }
        if rates.is_empty() { Ok(()) } else { Ok(self.append_frames(RATES_FILE, RATE_VERSION, &rates)?) }
    }
}
