//! Reads and writes a run record's directory.

use std::fs;
use std::path::Path;

use cowbridge_scenario::Scenario;
use cowbridge_slices::VotingRules;
use cowbridge_tables::TableError;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::chunks::{load_file, write_file};
use super::rows::{RecordRow, Resolver};
use super::{Balance, RunRecord};
use crate::error::{AuditError, ignore_missing, write_json};

const VOTING_RULES_FILE: &str = "voting_rules.json";
/// Release 0.2.0 wrote this instead, for a run with fast quorums.
const FAST_MARGIN_FILE: &str = "fast_margin.json";
const APPLIED_FILE: &str = "applied.csv";
const CERTIFIED_FILE: &str = "certified.csv";
const LATE_LEDGER_FILE: &str = "late_ledger.csv";
const OFFICE_LEDGER_FILE: &str = "office_ledger.csv";
const TAMPERED_FINALITY_FILE: &str = "tampered_finality.csv";
const METRICS_FILE: &str = "metrics.json";
const SAMPLED_CONTACTS_FILE: &str = "sampled_contacts.json";

impl RunRecord {
    /// Creates `directory` and writes the record. Optional files of an earlier run are removed.
    pub fn write(&self, directory: &Path, scenario: &Scenario) -> Result<(), AuditError> {
        fs::create_dir_all(directory).map_err(|error| AuditError::Io { path: directory.into(), error })?;
        let (plug_ins, ledger) = rayon::join(
            || write_rows(directory, scenario, &self.plug_ins),
            || write_rows(directory, scenario, &self.ledger),
        );
        plug_ins.and(ledger)?;
        write_rows(directory, scenario, &self.grants)?;
        write_rows(directory, scenario, &self.replicas)?;
        write_rows(directory, scenario, &self.finality)?;
        write_rows(directory, scenario, &self.convictions)?;
        write_optional_rows(directory, scenario, &self.differences)?;
        write_optional_rows(directory, scenario, &self.log_ends)?;
        write_optional_rows(directory, scenario, &self.abandoned_logs)?;
        write_optional_file(&directory.join(TAMPERED_FINALITY_FILE), scenario, &self.tampered_finality)?;
        write_optional_file(&directory.join(LATE_LEDGER_FILE), scenario, &self.late_ledger)?;
        write_optional_rows(directory, scenario, &self.late_lengths)?;
        match &self.office_ledger {
            Some(rows) => write_file(&directory.join(OFFICE_LEDGER_FILE), scenario, rows)?,
            None => remove_file(&directory.join(OFFICE_LEDGER_FILE))?,
        }
        write_optional_file(&directory.join(APPLIED_FILE), scenario, &self.applied)?;
        write_optional_file(&directory.join(CERTIFIED_FILE), scenario, &self.certified)?;
        write_optional_rows(directory, scenario, &self.progress)?;
        write_optional_rows(directory, scenario, &self.updates)?;
        write_optional_rows(directory, scenario, &self.allowances)?;
        match &self.balances {
            Some(balances) => write_rows(directory, scenario, balances)?,
            None => remove_file(&directory.join(Balance::FILE_NAME))?,
        }
        write_optional_rows(directory, scenario, &self.charger_costs)?;
        write_optional_json(&directory.join(SAMPLED_CONTACTS_FILE), self.sampled_contacts.as_ref())?;
        write_json(&directory.join(VOTING_RULES_FILE), &self.voting_rules)?;
        write_optional_json(&directory.join(METRICS_FILE), self.metrics.as_ref())
    }

    /// Reads the record in `directory`. An identifier that `scenario` lacks is an error.
    pub fn load(directory: &Path, scenario: &Scenario) -> Result<Self, AuditError> {
        let resolver = &Resolver::new(scenario);
        let (plug_ins, ledger) = rayon::join(|| load_rows(directory, resolver), || load_rows(directory, resolver));
        Ok(Self {
            plug_ins: plug_ins?,
            grants: load_rows(directory, resolver)?,
            ledger: ledger?,
            abandoned_logs: load_optional_rows(directory, resolver)?.unwrap_or_default(),
            late_ledger: load_optional_file(&directory.join(LATE_LEDGER_FILE), resolver)?.unwrap_or_default(),
            office_ledger: load_optional_file(&directory.join(OFFICE_LEDGER_FILE), resolver)?,
            late_lengths: load_optional_rows(directory, resolver)?.unwrap_or_default(),
            replicas: load_rows(directory, resolver)?,
            differences: load_optional_rows(directory, resolver)?.unwrap_or_default(),
            log_ends: load_optional_rows(directory, resolver)?.unwrap_or_default(),
            finality: load_rows(directory, resolver)?,
            applied: load_optional_file(&directory.join(APPLIED_FILE), resolver)?.unwrap_or_default(),
            certified: load_optional_file(&directory.join(CERTIFIED_FILE), resolver)?.unwrap_or_default(),
            progress: load_optional_rows(directory, resolver)?.unwrap_or_default(),
            updates: load_optional_rows(directory, resolver)?.unwrap_or_default(),
            tampered_finality: load_optional_file(&directory.join(TAMPERED_FINALITY_FILE), resolver)?
                .unwrap_or_default(),
            convictions: load_rows(directory, resolver)?,
            allowances: load_optional_rows(directory, resolver)?.unwrap_or_default(),
            charger_costs: load_optional_rows(directory, resolver)?.unwrap_or_default(),
            sampled_contacts: load_optional_json(&directory.join(SAMPLED_CONTACTS_FILE))?,
            balances: load_optional_rows(directory, resolver)?,
            voting_rules: load_optional_json(&directory.join(VOTING_RULES_FILE))?.unwrap_or(
                if directory.join(FAST_MARGIN_FILE).exists() {
                    VotingRules::OnSight
                } else {
                    VotingRules::TwoExchanges
                },
            ),
            metrics: load_optional_json(&directory.join(METRICS_FILE))?,
        })
    }
}

fn write_rows<T: RecordRow>(directory: &Path, scenario: &Scenario, rows: &[T]) -> Result<(), TableError> {
    write_file(&directory.join(T::FILE_NAME), scenario, rows)
}

fn write_optional_rows<T: RecordRow>(directory: &Path, scenario: &Scenario, rows: &[T]) -> Result<(), AuditError> {
    write_optional_file(&directory.join(T::FILE_NAME), scenario, rows)
}

fn write_optional_file<T: RecordRow>(path: &Path, scenario: &Scenario, rows: &[T]) -> Result<(), AuditError> {
    if rows.is_empty() { remove_file(path) } else { Ok(write_file(path, scenario, rows)?) }
}

fn load_rows<T: RecordRow>(directory: &Path, resolver: &Resolver) -> Result<Vec<T>, TableError> {
    load_file(&directory.join(T::FILE_NAME), resolver)
}

fn load_optional_rows<T: RecordRow>(directory: &Path, resolver: &Resolver) -> Result<Option<Vec<T>>, TableError> {
    load_optional_file(&directory.join(T::FILE_NAME), resolver)
}

fn load_optional_file<T: RecordRow>(path: &Path, resolver: &Resolver) -> Result<Option<Vec<T>>, TableError> {
    path.exists().then(|| load_file(path, resolver)).transpose()
}

fn write_optional_json(path: &Path, value: Option<&impl Serialize>) -> Result<(), AuditError> {
    value.map_or_else(|| remove_file(path), |value| write_json(path, value))
}

pub(super) fn load_optional_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, AuditError> {
    let json = ignore_missing(path, fs::read(path))?;
    json.map(|json| serde_json::from_slice(&json).map_err(|error| AuditError::Json { path: path.into(), error }))
        .transpose()
}

fn remove_file(path: &Path) -> Result<(), AuditError> {
    ignore_missing(path, fs::remove_file(path)).map(drop)
}
