//! Hosts' own payout rates. Their records name chargers and no host, so this keeps them in step with the hosts.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{bail, ensure};
use cowbridge_office::{NO_TARIFF_NAME, TariffDrafts, TariffError, TariffSigner, normalize_text};
use cowbridge_protocol::ChargerId;
use cowbridge_tables::Table;
use cowbridge_treasury::{ImportSummary, Prices, SaleTermIndex, TreasuryError};
use serde::{Deserialize, Serialize};

use crate::imports::InputFile;
use crate::prices::MAX_PRICE_MINOR;
use crate::tariffs::{begin_change, require_unscheduled_row};
use crate::{Command, Context};

/// Returns the date of an entry that is written at `time`, which has whole minutes.
fn round_to_entry_time(context: &Context, time: i64) -> i64 {
    let roster = TariffDrafts::new(&context.books.office).get_directory().get_roster();
    time.min(roster.start_time + 60 * i64::from(roster.count_minutes(time)))
}

fn compute_match_key(payee: &str) -> String {
    normalize_text(payee).to_lowercase()
}

/// The chargers of each host, by [`compute_match_key`].
fn load_host_chargers(context: &Context) -> anyhow::Result<HashMap<String, Vec<ChargerId>>> {
    let mut chargers = HashMap::<_, Vec<_>>::new();
    for (charger, payee) in SaleTermIndex::new(&context.books.treasury).list_hosts()? {
        chargers.entry(compute_match_key(&payee)).or_default().push(charger);
    }
    Ok(chargers)
}

/// Fails if `payout_minor_per_kwh` is above the lowest price of any of `chargers` at `time`.
fn require_margin(
    context: &Context,
    chargers: &[ChargerId],
    payout_minor_per_kwh: u32,
    time: i64,
) -> anyhow::Result<()> {
    let prices = Prices::new(&context.books.treasury);
    let (directory, mut base_price) = (TariffDrafts::new(&context.books.office).get_directory(), None);
    for &charger in chargers {
        let tariffs = directory.get_charger_tariffs(charger);
        for connector in tariffs.list_connectors() {
            let version = tariffs.find_tariff(connector, time).and_then(|(_, tariff)| tariff.find_version(time));
            let lowest_price = version.and_then(|it| it.list_prices().map(|prices| prices.price_minor_per_kwh).min());
            let price = match lowest_price.or(base_price) {
                Some(price) => price,
                None => *base_price.insert(prices.get_tariff_at(time)?.price_minor_per_kwh),
            };
            if payout_minor_per_kwh > price {
                let currency = prices.get_currency()?;
                let [payout, price] = [payout_minor_per_kwh, price].map(|minor| currency.format_amount(minor.into()));
                bail!("at {}, {}", directory.format_charger(charger), TariffError::Loss { payout, price });
            }
        }
    }
    Ok(())
}

/// Signs each rate that its chargers do not have from `start_time` on, and returns how many those are.
fn change_rates(
    context: &mut Context,
    mut rates: Vec<(&[ChargerId], Option<u32>)>,
    start_time: i64,
    allows_loss: bool,
) -> anyhow::Result<usize> {
    let (start_time, drafts) = (round_to_entry_time(context, start_time), TariffDrafts::new(&context.books.office));
    rates.retain(|&(chargers, rate)| {
        chargers.iter().any(|&charger| drafts.list_payout_schedule(charger, start_time) != [(start_time, rate)])
    });
    for (chargers, rate) in rates.iter().filter_map(|&(chargers, rate)| Some((chargers, rate?))) {
        ensure!(rate <= MAX_PRICE_MINOR, "payout_minor_per_kwh={rate} exceeds {MAX_PRICE_MINOR}");
        if !allows_loss {
            require_margin(context, chargers, rate, start_time.max(context.time))?;
        }
    }
    if !context.is_dry_run {
        let changes = rates.iter().flat_map(|&(chargers, rate)| chargers.iter().map(move |&id| (start_time, rate, id)));
        TariffSigner::new(&mut context.books.office).sign_host_payouts(changes, context.time)?;
    }
    Ok(rates.len())
}

/// Gives each charger whose host differs from `former_hosts` the rates of that host's other chargers, or none.
///
/// A host is only renamed, and keeps their rates, if a new payee takes the earnings of `reassigned_chargers` and no
/// charger in service is left under the former name.
pub(crate) fn follow_hosts(
    context: &mut Context,
    former_hosts: &BTreeMap<ChargerId, String>,
    reassigned_chargers: &BTreeSet<ChargerId>,
) -> anyhow::Result<()> {
    let (drafts, start_time) = (TariffDrafts::new(&context.books.office), round_to_entry_time(context, context.time));
    if context.is_dry_run || drafts.get_directory().get_tariffs().list_host_payouts().next().is_none() {
        return Ok(());
    }
    let siblings = HashMap::<_, _>::from_iter(former_hosts.iter().map(|(&id, payee)| (compute_match_key(payee), id)));
    let (hosts, mut changes) = (SaleTermIndex::new(&context.books.treasury).list_hosts()?, Vec::new());
    let active_hosts = hosts.iter().filter(|&(&charger, _)| !drafts.get_directory().is_retired(charger));
    let active_keys = HashSet::<_>::from_iter(active_hosts.map(|(_, payee)| compute_match_key(payee)));
    for (charger, payee) in hosts {
        let (former_host, sibling) = (former_hosts.get(&charger), siblings.get(&compute_match_key(&payee)));
        // A restored office may learn of a host after the rate that it has signed for them.
        let is_same_host = former_host.is_none_or(|former_host| {
            reassigned_chargers.contains(&charger) && !active_keys.contains(&compute_match_key(former_host))
        });
        if former_host == Some(&payee) || is_same_host && sibling.is_none() {
            continue;
        }
        let schedule = sibling.map_or(vec![(start_time, None)], |&id| drafts.list_payout_schedule(id, start_time));
        if schedule != drafts.list_payout_schedule(charger, start_time) {
            changes.extend(schedule.into_iter().map(|(start_time, rate)| (start_time, rate, charger)));
        }
    }
    Ok(TariffSigner::new(&mut context.books.office).sign_host_payouts(changes, context.time)?)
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
        let Some(chargers) = load_host_chargers(context)?.remove(&compute_match_key(&self.payee)) else {
            bail!("payee={:?} is the host of no charger; `office import-chargers` names the hosts", self.payee)
        };
        change_rates(context, vec![(&chargers, self.payout_minor_per_kwh)], start_time, self.allows_loss)?;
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
        let table = Table::decode(&self.file.name, &self.file.bytes, &["payee", "payout_per_kwh"])?;
        let (mut rates, mut row_numbers) = (Vec::new(), HashMap::new());
        let report = table.visit_all_rows(|row| -> Result<(), TreasuryError> {
            let [payee_cell, rate_cell] = ["payee", "payout_per_kwh"].map(|column| row.get_cell(column));
            require_unscheduled_row(row)?;
            let key = compute_match_key(payee_cell.require_text()?);
            let chargers = hosts.get(&key).ok_or_else(|| payee_cell.reject("is the host of no charger"))?;
            if let Some(first) = row_numbers.insert(key, row.get_number()) {
                return Err(payee_cell.reject(format!("is in row {first} too")).into());
            }
            let mut rate = None;
            if !rate_cell.require_text()?.eq_ignore_ascii_case(NO_TARIFF_NAME) {
                row.require_all_decimals("payout_per_kwh")?;
                let amount_minor = rate_cell.parse_amount(currency.decimal_places, &currency.code)?;
                rate = Some(u32::try_from(amount_minor).map_err(|_| rate_cell.reject("is negative or too large"))?);
            }
            rates.push((chargers.as_slice(), rate));
            Ok(())
        })?;
        let changed_count = change_rates(context, rates, start_time, self.allows_loss)?;
        Ok(ImportSummary {
            row_count: report.row_count,
            changed_count,
            unchanged_count: row_numbers.len() - changed_count,
            ignored_columns: report.ignored_columns,
            ..ImportSummary::default()
        })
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
