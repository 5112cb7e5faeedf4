//! CSV imports. A file is imported entirely or not at all.

use std::cell::LazyCell;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context as _, ensure};
use cowbridge_office::{HostEvent, HostEventKind};
use cowbridge_treasury::banking::ListFile;
use cowbridge_treasury::{CsvImporter, ImportSummary, PaymentImporter, Tenures};
use serde::{Deserialize, Serialize};

use crate::host_rate_moves::{HostSnapshot, apply_rate_changes};
use crate::languages::parse_setting;
use crate::{Bookkeeper, Command, Context};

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
        let (Self(file), time, Bookkeeper { office, treasury, .. }) = (self, context.time, &*context.books);
        Tenures::new(treasury).apply_records(office)?;
        let former_hosts = HostSnapshot::load(context)?;
        let mut summary = CsvImporter::new(treasury).import_sites(&file.name, &file.bytes, time)?;
        let host_events = std::mem::take(&mut summary.host_events);
        let is_reassignment = |event: &HostEvent| matches!(event.kind, HostEventKind::Reassignment { .. });
        let reassigned = host_events.iter().filter(|(_, events)| events.iter().any(is_reassignment));
        // A refusal must precede the first signature.
        let rate_records = former_hosts.draft_rate_changes(context, &reassigned.map(|(id, _)| *id).collect())?;
        if !context.is_dry_run {
            for (charger, events) in &host_events {
                context.books.office.sign_host_events(*charger, events, time)?;
            }
            apply_rate_changes(context, rate_records)?;
        }
        Ok(summary)
    }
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
