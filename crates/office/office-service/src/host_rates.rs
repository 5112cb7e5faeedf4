//! Hosts' own payout rates.

use std::collections::HashMap;

use anyhow::{bail, ensure};
use cowbridge_office::{HostEventKind, NO_TARIFF_NAME, TariffDrafts};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::{HostRates, ImportSummary, Prices, SaleTermIndex, compute_host_key};
use serde::{Deserialize, Serialize};

use crate::host_rate_records::{draft_publication, sign_publication, update_host_rates};
use crate::imports::InputFile;
use crate::margins::PriceList;
use crate::prices::MAX_PRICE_MINOR;
use crate::tariffs::{begin_change, count_changes, read_import_rows};
use crate::{Command, Context};

/// Returns the date of an entry that is written at `time`, which has whole minutes.
pub(crate) fn round_to_entry_time(context: &Context, time: i64) -> i64 {
    let roster = TariffDrafts::new(&context.books.office).get_directory().get_roster();
    time.min(roster.start_time + 60 * i64::from(roster.count_minutes(time)))
}

/// The chargers of each host, by [`compute_host_key`].
fn load_host_chargers(context: &Context) -> anyhow::Result<HashMap<String, Vec<ChargerId>>> {
    update_host_rates(context)?;
    let mut chargers = HashMap::<_, Vec<_>>::new();
    for (charger, payee) in SaleTermIndex::new(&context.books.treasury).list_hosts()? {
        chargers.entry(compute_host_key(&payee)).or_default().push(charger);
    }
    Ok(chargers)
}

/// Signs each rate that its host does not have from `start_time` on, and returns how many those are.
fn change_rates(
    context: &mut Context,
    rates: Vec<(String, Option<u32>)>,
    start_time: i64,
    allows_loss: bool,
) -> anyhow::Result<usize> {
    let (start_time, host_rates) = (round_to_entry_time(context, start_time), HostRates::new(&context.books.treasury));
    let mut changed_count = 0;
    for (payee, rate) in rates {
        if host_rates.list_current_rates(&payee, start_time)? == [(start_time, rate)] {
            continue;
        }
        if let Some(rate) = rate {
            ensure!(rate <= MAX_PRICE_MINOR, "payout_minor_per_kwh={rate} exceeds {MAX_PRICE_MINOR}");
            // A rate cannot be checked before the first price.
            Prices::new(&context.books.treasury).get_currency()?;
        }
        host_rates.append_event(HostEventKind::Rate { payee, start_time, rate }, context.time)?;
        changed_count += 1;
    }
    let records = draft_publication(context)?;
    PriceList::load(context, &[])?.require_margins(context, &records, allows_loss)?;
    sign_publication(context, records).map(|()| changed_count)
}

/// Replaces the host's earlier rates, scheduled ones included.
#[derive(Deserialize, Serialize)]
pub struct SetHostRate {
    pub payee: String,
    /// `None` returns to the payouts of the tariffs.
    pub payout_minor_per_kwh: Option<u32>,
    /// `None` for now.
    pub effective_time: Option<i64>,
    /// Confirms a payout rate above a price.
    pub allows_loss: bool,
}

impl Command for SetHostRate {
    /// The number of the host's chargers.
    type Output = usize;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<usize> {
        let start_time = begin_change(context, self.effective_time)?;
        let chargers = load_host_chargers(context)?.remove(&compute_host_key(&self.payee));
        // A former host keeps their rate, which applies again if they return.
        let has_rates = !HostRates::new(&context.books.treasury).load_schedule(&self.payee)?.is_empty();
        let Some(chargers) = chargers.or(has_rates.then(Vec::new)) else {
            bail!("payee={:?} is the host of no charger; `office import-chargers` names the hosts", self.payee)
        };
        change_rates(context, vec![(self.payee, self.payout_minor_per_kwh)], start_time, self.allows_loss)?;
        Ok(chargers.len())
    }
}

/// Like [`SetHostRate`], from a file with the columns `payee` and `payout_per_kwh`.
#[derive(Deserialize, Serialize)]
pub struct ImportHostRates {
    pub file: InputFile,
    pub effective_time: Option<i64>,
    pub allows_loss: bool,
}

impl Command for ImportHostRates {
    type Output = ImportSummary;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<ImportSummary> {
        let (start_time, hosts) = (begin_change(context, self.effective_time)?, load_host_chargers(context)?);
        let currency = Prices::new(&context.books.treasury).get_currency()?;
        let columns = ["payee", "payout_per_kwh"];
        let (rates, summary) = read_import_rows(&self.file, columns, "", |row, [payee_cell, rate_cell]| {
            let key = compute_host_key(payee_cell.require_text()?);
            hosts.get(&key).ok_or_else(|| payee_cell.reject("is the host of no charger"))?;
            let mut rate = None;
            if !rate_cell.require_text()?.eq_ignore_ascii_case(NO_TARIFF_NAME) {
                row.require_all_decimals("payout_per_kwh")?;
                let amount_minor = rate_cell.parse_amount(currency.decimal_places, &currency.code)?;
                rate = Some(u32::try_from(amount_minor).map_err(|_| rate_cell.reject("is negative or too large"))?);
            }
            Ok((key, rate))
        })?;
        let changed_count = change_rates(context, rates.into_iter().collect(), start_time, self.allows_loss)?;
        Ok(count_changes(summary, changed_count))
    }
}

#[derive(Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct HostRateRow {
    /// The charger's name, if the treasury has no host for it.
    pub payee: String,
    /// `None` if it is in force.
    pub start_time: Option<i64>,
    /// `None` where a scheduled change ends the rate.
    pub payout_minor_per_kwh: Option<u32>,
}

#[derive(Deserialize, Serialize)]
pub struct ListHostRates;

impl Command for ListHostRates {
    type Output = Vec<HostRateRow>;
    const SUPPORTS_DRY_RUN: bool = true;
    const NEEDS_MIRROR: bool = false;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let (drafts, time, mut rows) = (TariffDrafts::new(&context.books.office), context.time, Vec::new());
        let (directory, hosts) = (drafts.get_directory(), SaleTermIndex::new(&context.books.treasury).list_hosts()?);
        for (charger, info) in directory.list_chargers().filter(|&(charger, _)| !directory.is_retired(charger)) {
            for (start_time, payout_minor_per_kwh) in drafts.list_payout_schedule(charger, time) {
                let start_time = Some(start_time).filter(|&start_time| start_time > time);
                if start_time.is_some() || payout_minor_per_kwh.is_some() {
                    let payee = hosts.get(&charger).unwrap_or(&info.name).clone();
                    rows.push(HostRateRow { payee, start_time, payout_minor_per_kwh });
                }
            }
        }
        rows.sort();
        rows.dedup();
        Ok(rows)
    }
}
