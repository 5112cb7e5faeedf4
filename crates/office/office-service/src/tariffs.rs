//! Named tariffs, and the chargers that have them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, bail, ensure};
pub use cowbridge_office::NO_TARIFF_NAME;
use cowbridge_office::{
    ConnectorTariffs, PriceBasis, TariffChange, TariffDrafts, TariffSigner, draft_assignments, draft_default_tariff,
};
use cowbridge_protocol::{ChargerId, NamedTariff, PublicRecord, TariffPrices, TariffVersion, TimeWindow};
use cowbridge_tables::{Cell, Row, Table, TableError};
use cowbridge_treasury::{ChargerIndex, DAY_S, ImportSummary, Prices, TariffState, Treasury, TreasuryError};
use serde::{Deserialize, Serialize};

use crate::imports::InputFile;
use crate::margins::sign_price_records;
use crate::{Command, Context};

pub(crate) fn load_price_basis(treasury: &Treasury, time: i64) -> anyhow::Result<PriceBasis> {
    let currency = Prices::new(treasury).get_currency()?;
    let mut rows = Prices::new(treasury).list_tariffs(time)?;
    rows.retain(|row| matches!(row.state, TariffState::InForce | TariffState::Scheduled));
    let base_prices = rows.iter().map(|row| {
        (if row.state == TariffState::InForce { 0 } else { row.tariff.effective_time }, row.tariff.price_minor_per_kwh)
    });
    Ok(PriceBasis {
        currency: currency.code,
        decimal_places: currency.decimal_places as u8,
        base_prices: base_prices.collect(),
    })
}

/// Fails unless the office may sign a change that takes effect at `effective_time`, and returns when it does. Drivers
/// have seen the earlier prices, so a date can be today at the earliest.
pub(crate) fn begin_change(context: &mut Context, effective_time: Option<i64>) -> anyhow::Result<i64> {
    let effective_time = effective_time.unwrap_or(context.time);
    ensure!(
        effective_time > context.time - DAY_S,
        "the date is in the past, and cannot change sales that have been made"
    );
    TariffDrafts::new(&context.books.office).require_format()?;
    // A lost record may have changed the same tariff or charger.
    context.books.require_all_records()?;
    context.books.refresh_chargers(context.time)?;
    Ok(effective_time.max(context.time))
}

/// Fails if `row` is a scheduled change in an exported list. An import has one start, so it would apply too early.
fn require_unscheduled_row(row: &Row) -> Result<(), TableError> {
    let cell = row.get_cell("from");
    match cell.parse_optional(|cell| cell.require_text())? {
        Some(text) if !text.eq_ignore_ascii_case("now") => {
            Err(cell
                .reject("is a start for one row. Import such rows in a separate file without it, and state the date"))
        }
        _ => Ok(()),
    }
}

/// Returns the key and the value that `parse_row` gives each row, and a summary in which no row has changed. The error for
/// a repeated key names the first of `columns`, and ends with `repetition_suffix`.
pub(crate) fn read_import_rows<K: Ord, V>(
    file: &InputFile,
    columns: [&'static str; 2],
    repetition_suffix: &str,
    parse_row: impl Fn(&Row, [Cell; 2]) -> Result<(K, V), TreasuryError>,
) -> anyhow::Result<(BTreeMap<K, V>, ImportSummary)> {
    let (table, mut rows) = (Table::decode(&file.name, &file.bytes, &columns)?, BTreeMap::new());
    let report = table.visit_all_rows(|row| -> Result<(), TreasuryError> {
        require_unscheduled_row(row)?;
        let (key, value) = parse_row(row, columns.map(|column| row.get_cell(column)))?;
        let Some((first, _)) = rows.insert(key, (row.get_number(), value)) else { return Ok(()) };
        Err(row.get_cell(columns[0]).reject(format!("is in row {first} too{repetition_suffix}")).into())
    })?;
    let (row_count, ignored_columns) = (report.row_count, report.ignored_columns);
    let summary = ImportSummary { row_count, unchanged_count: rows.len(), ignored_columns, ..ImportSummary::default() };
    Ok((rows.into_iter().map(|(key, (_, value))| (key, value)).collect(), summary))
}

/// Completes the summary of [`read_import_rows`].
pub(crate) fn count_changes(summary: ImportSummary, changed_count: usize) -> ImportSummary {
    ImportSummary { changed_count, unchanged_count: summary.unchanged_count - changed_count, ..summary }
}

/// Fails if the base prices in the treasury have outdated a tariff that a hold keeps the office from signing again.
/// Drivers would buy credit at the new price, spend it at the old ratio, and pay more than the tariff's price.
pub(crate) fn require_renewable_tariffs(context: &Context) -> anyhow::Result<()> {
    let Err(hold) = context.books.require_all_records() else { return Ok(()) };
    let basis = load_price_basis(&context.books.treasury, context.time)?;
    let renewals = TariffDrafts::new(&context.books.office).draft_renewals(&basis, i64::MAX, context.time)?;
    let Some(NamedTariff { name, .. }) = renewals.first() else { return Ok(()) };
    bail!("tariff {name:?} depends on the base price: {hold}. To repeat a lost change, state its original date")
}

/// Signs the tariffs again whose records do not fit the base price or their time zone, of those that are `min_age_s` old.
/// During a hold it leaves that to the duty.
pub(crate) fn renew_tariffs(context: &mut Context, min_age_s: Option<i64>) -> anyhow::Result<()> {
    let (drafts, time) = (TariffDrafts::new(&context.books.office), context.time);
    if context.is_dry_run
        || !drafts.get_directory().get_tariffs().has_definitions()
        || context.books.require_all_records().is_err()
        || Prices::new(&context.books.treasury).find_currency()?.is_none()
    {
        return Ok(());
    }
    let max_signing_time = min_age_s.map_or(i64::MAX, |age_s| time - age_s);
    for tariff in drafts.draft_renewals(&load_price_basis(&context.books.treasury, time)?, max_signing_time, time)? {
        TariffSigner::new(&mut context.books.office).sign_tariff(tariff, time)?;
    }
    Ok(())
}

fn sign_tariff(context: &mut Context, tariff: NamedTariff, allows_loss: bool) -> anyhow::Result<NamedTariff> {
    sign_price_records(context, vec![PublicRecord::DefineTariff(tariff.clone())], allows_loss).map(|()| tariff)
}

/// Parses times such as `22:00-06:00`, and returns a window with `prices`.
pub fn parse_window(times: &str, prices: TariffPrices) -> anyhow::Result<TimeWindow> {
    let parse_minute = |text: &str| {
        let (hour, minute) = text.trim().split_once([':', '.']).unwrap_or((text.trim(), "0"));
        let (hour, minute) = (hour.parse::<u8>().ok()?, minute.parse::<u8>().ok().filter(|&minute| minute < 60)?);
        Some(60 * u16::from(hour) + u16::from(minute)).filter(|&minute| minute <= 1_440).map(|minute| minute % 1_440)
    };
    let minutes = times.split_once(['-', '–']).and_then(|(start, end)| parse_minute(start).zip(parse_minute(end)));
    let (start_minute, end_minute) = minutes.with_context(|| format!("{times:?} are not times such as 22:00-06:00"))?;
    Ok(TimeWindow { start_minute, end_minute, prices })
}

/// Defines a tariff, or changes its prices. Its scheduled versions with another start stay.
#[derive(Deserialize, Serialize)]
pub struct SetTariff {
    pub name: String,
    pub standard_prices: TariffPrices,
    pub windows: Vec<TimeWindow>,
    /// `None` for now.
    pub effective_time: Option<i64>,
    /// See [`TariffChange::time_zone`].
    pub time_zone: Option<String>,
    /// Confirms a price below its payout rate, or below a host's own.
    pub allows_loss: bool,
}

impl Command for SetTariff {
    type Output = NamedTariff;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<NamedTariff> {
        let Self { name, standard_prices, windows, effective_time, time_zone, allows_loss } = self;
        let version = TariffVersion { start_time: begin_change(context, effective_time)?, standard_prices, windows };
        let (basis, change) = (
            load_price_basis(&context.books.treasury, context.time)?,
            TariffChange { name, version, time_zone, allows_loss },
        );
        let tariff = TariffDrafts::new(&context.books.office).draft_change(change, &basis, context.time)?;
        sign_tariff(context, tariff, allows_loss)
    }
}

/// Cancels the scheduled versions of a tariff.
#[derive(Deserialize, Serialize)]
pub struct WithdrawTariff {
    pub name: String,
    /// Confirms a price below a host's own rate.
    pub allows_loss: bool,
}

impl Command for WithdrawTariff {
    type Output = NamedTariff;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<NamedTariff> {
        begin_change(context, None)?;
        let basis = load_price_basis(&context.books.treasury, context.time)?;
        let tariff = TariffDrafts::new(&context.books.office).draft_withdrawal(&self.name, &basis, context.time)?;
        sign_tariff(context, tariff, self.allows_loss)
    }
}

/// Signs the `changes` that differ from what their chargers have, and returns those chargers.
fn assign_tariffs(
    context: &mut Context,
    mut changes: BTreeMap<ChargerId, ConnectorTariffs>,
    start_time: i64,
    allows_loss: bool,
) -> anyhow::Result<BTreeSet<ChargerId>> {
    let drafts = TariffDrafts::new(&context.books.office);
    changes.retain(|&charger, tariffs| !drafts.has_assignments(charger, tariffs, start_time));
    sign_price_records(context, draft_assignments(&changes, start_time, context.time), allows_loss)?;
    Ok(changes.into_keys().collect())
}

/// Replaces the chargers' earlier assignments, scheduled ones and those of single connectors included.
#[derive(Deserialize, Serialize)]
pub struct AssignTariff {
    /// [`NO_TARIFF_NAME`] ends an assignment.
    pub name: String,
    /// `None` sets the default tariff.
    pub chargers: Option<Vec<String>>,
    /// 0 for all connectors.
    pub connector: u16,
    /// `None` for now.
    pub effective_time: Option<i64>,
    /// Confirms a price below a host's own rate.
    pub allows_loss: bool,
}

impl Command for AssignTariff {
    /// `None` for [`NO_TARIFF_NAME`].
    type Output = Option<NamedTariff>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let (start_time, drafts) =
            (begin_change(context, self.effective_time)?, TariffDrafts::new(&context.books.office));
        let (name, tariff) = (drafts.resolve_name(&self.name)?, drafts.find_tariff(&self.name).cloned());
        match self.chargers {
            Some(names) => {
                ensure!(!names.is_empty(), "no charger is named");
                let mut changes = BTreeMap::new();
                for charger_name in names {
                    let charger = ChargerIndex::new(&context.books.treasury).find_charger(&charger_name)?;
                    let (charger, _) = charger.ok_or(TreasuryError::UnknownCharger(charger_name))?;
                    changes.insert(charger, ConnectorTariffs::from([(self.connector, name.clone())]));
                }
                assign_tariffs(context, changes, start_time, self.allows_loss)?;
            }
            None => {
                ensure!(self.connector == 0, "the default tariff applies to all connectors, not to {}", self.connector);
                let record = draft_default_tariff(name, start_time, context.time);
                sign_price_records(context, vec![record], self.allows_loss)?;
            }
        }
        Ok(tariff)
    }
}

/// Like [`AssignTariff`], from a file with the columns `charger_id`, `tariff` and optionally `connector`.
#[derive(Deserialize, Serialize)]
pub struct ImportTariffs {
    pub file: InputFile,
    pub effective_time: Option<i64>,
    /// Confirms a price below a host's own rate.
    pub allows_loss: bool,
}

impl Command for ImportTariffs {
    type Output = ImportSummary;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<ImportSummary> {
        let (start_time, drafts) =
            (begin_change(context, self.effective_time)?, TariffDrafts::new(&context.books.office));
        let (columns, suffix) = (["charger_id", "tariff"], ", with the same connector");
        let (rows, summary) = read_import_rows(&self.file, columns, suffix, |row, [charger_cell, tariff_cell]| {
            let connector = row.get_cell("connector").parse_optional(|cell| cell.parse_integer())?.unwrap_or(0);
            let charger = ChargerIndex::new(&context.books.treasury).find_charger(charger_cell.require_text()?)?;
            let (charger, _) = charger.ok_or_else(|| charger_cell.reject("is not in the roster"))?;
            let name = drafts.resolve_name(tariff_cell.require_text()?);
            let name = name.map_err(|_| tariff_cell.reject(format!("is neither a tariff nor {NO_TARIFF_NAME}")))?;
            Ok(((charger, connector), name))
        })?;
        let mut changes = BTreeMap::<_, ConnectorTariffs>::new();
        for (&(charger, connector), name) in &rows {
            changes.entry(charger).or_default().insert(connector, name.clone());
        }
        let changed = assign_tariffs(context, changes, start_time, self.allows_loss)?;
        Ok(count_changes(summary, rows.keys().filter(|(charger, _)| changed.contains(charger)).count()))
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct AssignmentRow {
    /// `None` for the default tariff.
    pub charger: Option<String>,
    /// 0 for all connectors that have no row.
    pub connector: u16,
    /// `None` where a scheduled change ends an assignment, and for a connector that lacks its charger's.
    pub tariff: Option<String>,
    /// `None` if it is in force.
    pub start_time: Option<i64>,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct TariffOverview {
    /// Without the versions that have ended.
    pub tariffs: Vec<NamedTariff>,
    pub assignments: Vec<AssignmentRow>,
}

impl TariffOverview {
    /// Describes where the tariff `name` applies or will apply.
    pub fn format_usage(&self, name: &str, format_time: impl Fn(i64) -> String) -> String {
        const MAX_NAME_COUNT: usize = 5;
        let rows = Vec::from_iter(self.assignments.iter().filter(|row| row.tariff.as_deref() == Some(name)));
        let mut texts = Vec::from_iter(rows.iter().take(MAX_NAME_COUNT).map(|row| {
            let connector = if row.connector == 0 { String::new() } else { format!(" connector {}", row.connector) };
            let start = row.start_time.map(|time| format!(" from {}", format_time(time))).unwrap_or_default();
            format!("{}{connector}{start}", row.charger.as_deref().unwrap_or("all other chargers"))
        }));
        texts.extend((rows.len() > MAX_NAME_COUNT).then(|| format!("and {} more", rows.len() - MAX_NAME_COUNT)));
        if texts.is_empty() { "no charger".into() } else { texts.join(", ") }
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListNamedTariffs;

impl Command for ListNamedTariffs {
    type Output = TariffOverview;
    const SUPPORTS_DRY_RUN: bool = true;
    const NEEDS_MIRROR: bool = false;

    fn run(self, context: &mut Context) -> anyhow::Result<TariffOverview> {
        let (directory, time) = (TariffDrafts::new(&context.books.office).get_directory(), context.time);
        let mut overview = TariffOverview::default();
        for (_, tariff) in directory.get_tariffs().list_tariffs() {
            let mut tariff = tariff.clone();
            tariff.versions.drain(..tariff.versions.iter().rposition(|it| it.start_time <= time).unwrap_or(0));
            overview.tariffs.push(tariff);
        }
        if overview.tariffs.is_empty() {
            return Ok(overview);
        }
        let chargers = directory.list_chargers().filter(|&(charger, _)| !directory.is_retired(charger));
        // No assignment names `ChargerId::MAX`, so it has the default tariff.
        for (charger, name) in [(ChargerId::MAX, None)].into_iter().chain(chargers.map(|(id, it)| (id, Some(&it.name))))
        {
            let tariffs = directory.get_charger_tariffs(charger);
            let find_name = |connector, time| match name {
                Some(_) => tariffs.find_assigned_name(connector, time),
                None => tariffs.find_tariff(connector, time).map(|(_, tariff)| &*tariff.name),
            };
            let mut previous_names = BTreeMap::new();
            for start_time in [None].into_iter().chain(tariffs.list_change_times(time).into_iter().map(Some)) {
                let (time, mut has_charger_row) = (start_time.unwrap_or(time), false);
                for connector in tariffs.list_connectors() {
                    let tariff = find_name(connector, time);
                    let previous = previous_names.insert(connector, tariff).flatten();
                    if tariff != if has_charger_row { find_name(0, time) } else { previous } {
                        has_charger_row |= connector == 0;
                        let (charger, tariff) = (name.cloned(), tariff.map(Into::into));
                        overview.assignments.push(AssignmentRow { charger, connector, tariff, start_time });
                    }
                }
            }
        }
        Ok(overview)
    }
}
