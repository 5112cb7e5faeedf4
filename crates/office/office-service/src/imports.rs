//! CSV imports. A file is imported entirely or not at all.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context as _, bail, ensure};
use cowbridge_protocol::{ChargerId, PublicRecord};
use cowbridge_treasury::banking::ListFile;
use cowbridge_treasury::{CsvImporter, ImportSummary, PaymentImporter, SaleTermIndex, compute_host_key};
use serde::{Deserialize, Serialize};

use crate::host_rate_records::{draft_publication, sign_publication, update_host_rates};
use crate::languages::parse_setting;
use crate::margins::{Loss, PriceList};
use crate::{Command, Context};

/// A year of payments of 40,000 members takes about 100 MB.
pub const MAX_IMPORT_BYTES: u64 = 256 << 20;

/// A file's contents, so that an upload and a local file take the same path through the code.
#[derive(Clone, Deserialize, Serialize)]
pub struct InputFile {
    /// Labels errors.
    pub name: PathBuf,
    /// With `modification_time`, it tells a repeated import from another file with equal contents. `name` does that for
    /// an upload or a pipe.
    #[serde(default)]
    pub canonical_path: Option<PathBuf>,
    #[serde(default)]
    pub modification_time: Option<SystemTime>,
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
}

impl InputFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let mut bytes = Vec::new();
        let byte_count = File::open(path)
            .and_then(|file| file.take(MAX_IMPORT_BYTES + 1).read_to_end(&mut bytes))
            .with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(byte_count as u64 <= MAX_IMPORT_BYTES, "{} exceeds {MAX_IMPORT_BYTES} bytes", path.display());
        // JSON cannot hold a path that is not UTF-8.
        let convert_to_utf8 = |path: &Path| PathBuf::from(&*path.to_string_lossy());
        Ok(Self {
            name: convert_to_utf8(path),
            canonical_path: path.canonicalize().ok().as_deref().map(convert_to_utf8),
            modification_time: Some(path.metadata()?.modified()?),
            bytes,
        })
    }
}

#[derive(Deserialize, Serialize)]
pub struct ImportMembers(pub InputFile);

impl Command for ImportMembers {
    type Output = ImportSummary;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<ImportSummary> {
        // A file without languages is imported also while a message file is invalid.
        let catalog = LazyCell::new(|| context.directory.read_catalog());
        let parse_language = |text: &str| match &*catalog {
            Ok(catalog) => parse_setting(catalog, text).map_err(|error| error.to_string()),
            Err(error) => Err(format!("cannot be checked: {error:#}")),
        };
        Ok(CsvImporter::new(&context.books.treasury)
            .with_languages(&parse_language)
            .import_members(&self.0.name, &self.0.bytes)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ImportChargers(pub InputFile);

impl Command for ImportChargers {
    type Output = ImportSummary;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<ImportSummary> {
        // The names are checked against the database's copy of the roster.
        context.books.refresh_chargers(context.time)?;
        update_host_rates(context)?;
        let (Self(file), time, treasury) = (self, context.time, &context.books.treasury);
        let former_hosts = SaleTermIndex::new(treasury).list_hosts_by_start()?;
        let mut summary = CsvImporter::new(treasury).import_sites(&file.name, &file.bytes, time)?;
        // A refusal must precede the first signature.
        let rate_records = draft_publication(context)?;
        require_host_margins(context, &former_hosts, &summary, &rate_records)?;
        for (charger, events) in std::mem::take(&mut summary.host_events).iter().filter(|_| !context.is_dry_run) {
            context.books.office.sign_host_events(*charger, events, time)?;
        }
        sign_publication(context, rate_records).map(|()| summary)
    }
}

/// Fails if `records` make a host's rate cause a greater loss at their new charger than at the one that they have had
/// longest. `former_hosts` are from before the import, in the order in which they got their chargers.
fn require_host_margins(
    context: &Context,
    former_hosts: &[(ChargerId, String)],
    summary: &ImportSummary,
    records: &[PublicRecord],
) -> anyhow::Result<()> {
    if records.is_empty() {
        return Ok(());
    }
    let references = former_hosts.iter().rev().map(|(charger, payee)| (compute_host_key(payee), *charger));
    let (references, former_hosts) =
        (HashMap::<_, _>::from_iter(references), HashMap::<_, _>::from_iter(former_hosts.iter().cloned()));
    let hosts = SaleTermIndex::new(&context.books.treasury).list_hosts()?.into_iter();
    let chargers = hosts
        .filter(|(charger, payee)| former_hosts.get(charger) != Some(payee) && !summary.renamed_payees.contains(payee))
        .map(|(charger, payee)| (charger, *references.get(&compute_host_key(&payee)).unwrap_or(&charger)));
    let [prices, changed_prices] = [PriceList::load(context, &[])?, PriceList::load(context, records)?];
    if let Some(Loss { charger_name, payout, price }) = prices.find_new_loss(context, &changed_prices, chargers)? {
        bail!(
            "at {charger_name}, the new host's own rate is {payout} for a kWh that costs {price}; change the tariff \
             or the rate first. If the loss is intended, set the rate again after the import, with --allow-loss"
        );
    }
    Ok(())
}

#[derive(Deserialize, Serialize)]
pub struct ImportPayments(pub InputFile);

impl Command for ImportPayments {
    type Output = ImportSummary;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<ImportSummary> {
        let (path, canonical_path) = (&self.0.name, self.0.canonical_path.as_ref().unwrap_or(&self.0.name));
        let (file, time) =
            (ListFile { path, canonical_path, modification_time: self.0.modification_time }, context.time);
        context.run_on_treasury(|treasury, _| PaymentImporter::new(treasury).import_payments(file, &self.0.bytes, time))
    }
}
