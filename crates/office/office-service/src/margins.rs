//! Finds the changes after which a host's own rate exceeds a price, now or at any scheduled time.

use std::collections::BTreeSet;

use anyhow::bail;
use cowbridge_office::{TariffDrafts, TariffError, TariffSigner};
use cowbridge_protocol::{ChargerId, ChargerTariffs, Directory, PublicRecord, TariffPrices};
use cowbridge_treasury::Prices;

use crate::Context;
use crate::tariffs::load_price_basis;

/// All prices and hosts' rates, before or after a change.
pub(crate) struct PriceList {
    directory: Directory,
    /// Each with its start time, in ascending order. It is empty before the first price.
    base_prices: Vec<(i64, u32)>,
}

/// A host's rate above the lowest price of one of their chargers.
pub(crate) struct Loss {
    pub charger_name: String,
    pub payout: String,
    pub price: String,
}

impl PriceList {
    /// Returns the list as it would be with `records`, which it does not sign.
    pub fn load(context: &Context, records: &[PublicRecord]) -> anyhow::Result<Self> {
        let base_prices = match Prices::new(&context.books.treasury).find_currency()? {
            Some(_) => load_price_basis(&context.books.treasury, context.time)?.base_prices,
            None => Vec::new(),
        };
        Ok(Self { directory: TariffDrafts::new(&context.books.office).preview_records(records), base_prices })
    }

    /// Lists the start times of all that can change a price or a host's rate, except assignments.
    fn list_start_times(&self) -> impl Iterator<Item = i64> {
        let tariffs = self.directory.get_tariffs();
        let versions = tariffs.list_tariffs().flat_map(|(_, tariff)| &tariff.versions).map(|it| it.start_time);
        let payouts = tariffs.list_host_payouts().map(|(_, payouts)| payouts.start_time);
        versions.chain(payouts).chain(self.base_prices.iter().map(|&(start_time, _)| start_time))
    }

    /// Returns the host's rate with the lowest price of any connector and time of day, if the rate is higher.
    fn find_loss(&self, tariffs: &ChargerTariffs, time: i64) -> Option<TariffPrices> {
        let payout_minor_per_kwh = tariffs.resolve_terms()(None, time).host_payout_minor_per_kwh?;
        let find_lowest_price = |connector| {
            let version = tariffs.find_tariff(connector, time).and_then(|(_, tariff)| tariff.find_version(time));
            let price = version.and_then(|it| it.list_prices().map(|prices| prices.price_minor_per_kwh).min());
            price.or_else(|| Some(self.base_prices.iter().rfind(|&&(start_time, _)| start_time <= time)?.1))
        };
        let price_minor_per_kwh = tariffs.list_connectors().into_iter().filter_map(find_lowest_price).min()?;
        (payout_minor_per_kwh > price_minor_per_kwh)
            .then_some(TariffPrices { price_minor_per_kwh, payout_minor_per_kwh })
    }

    /// Returns a loss of `changed` that this list does not have, and that the treasurer has therefore not confirmed.
    /// Each item of `chargers` is a charger of `changed`, and the one of this list that it is compared with.
    pub fn find_new_loss(
        &self,
        context: &Context,
        changed: &Self,
        chargers: impl IntoIterator<Item = (ChargerId, ChargerId)>,
    ) -> anyhow::Result<Option<Loss>> {
        if changed.directory.get_tariffs().list_host_payouts().next().is_none() {
            return Ok(None);
        }
        let start_times = self.list_start_times().chain(changed.list_start_times());
        let start_times = BTreeSet::from_iter(start_times.chain([context.time]).map(|time| time.max(context.time)));
        let compute_amount = |loss: TariffPrices| loss.payout_minor_per_kwh - loss.price_minor_per_kwh;
        for (charger, reference) in chargers.into_iter().filter(|it| !changed.directory.is_retired(it.0)) {
            let tariffs =
                [self.directory.get_charger_tariffs(reference), changed.directory.get_charger_tariffs(charger)];
            let assignment_times = tariffs.iter().flat_map(|tariffs| tariffs.list_change_times(context.time));
            for time in start_times.iter().copied().chain(assignment_times) {
                let Some(loss) = changed.find_loss(&tariffs[1], time) else { continue };
                if compute_amount(loss) > self.find_loss(&tariffs[0], time).map_or(0, compute_amount) {
                    let currency = Prices::new(&context.books.treasury).get_currency()?;
                    let [payout, price] = [loss.payout_minor_per_kwh, loss.price_minor_per_kwh]
                        .map(|minor| currency.format_amount(minor.into()));
                    return Ok(Some(Loss { charger_name: changed.directory.format_charger(charger), payout, price }));
                }
            }
        }
        Ok(None)
    }

    /// Fails if `records`, or the changes of the base price since this list was loaded, cause or raise a loss.
    pub fn require_margins(
        &self,
        context: &Context,
        records: &[PublicRecord],
        allows_loss: bool,
    ) -> anyhow::Result<()> {
        let chargers = self.directory.list_chargers().map(|(charger, _)| (charger, charger));
        if !allows_loss
            && let Some(Loss { charger_name, payout, price }) =
                self.find_new_loss(context, &Self::load(context, records)?, chargers)?
        {
            bail!("at {charger_name}, {}", TariffError::Loss { payout, price });
        }
        Ok(())
    }
}

/// Checks `records` with [`PriceList::require_margins`], and signs them unless this is a dry run.
pub(crate) fn sign_price_records(
    context: &mut Context,
    records: Vec<PublicRecord>,
    allows_loss: bool,
) -> anyhow::Result<()> {
    PriceList::load(context, &[])?.require_margins(context, &records, allows_loss)?;
    if !context.is_dry_run {
        TariffSigner::new(&mut context.books.office).sign_records(records, context.time)?;
    }
    Ok(())
}
