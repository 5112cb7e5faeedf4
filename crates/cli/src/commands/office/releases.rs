//! `cowbridge office publish-release`, `withdraw-release` and `release-status`.

use std::path::PathBuf;

use cowbridge_office_service::imports::InputFile;
use cowbridge_office_service::releases::{
    GetPublication, PublicationReport, PublishRelease, PublishedFileRow, WithdrawRelease,
};

use super::Client;
use super::output::{Output, Table};
use crate::commands::release::DEFAULT_KEYS_PATH;
use crate::units::format_time;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Let phones carry signed release files to the chargers, instead of those published before
    PublishRelease {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// The release keys that the chargers have
        #[arg(long, value_name = "FILE", default_value = DEFAULT_KEYS_PATH)]
        keys: PathBuf,
        /// The files are withdrawn after this many days
        #[arg(long, value_name = "N", default_value_t = 60)]
        days: u32,
    },
    /// Make phones and chargers delete the published release files. A charger keeps what it has installed
    WithdrawRelease,
    /// List the published release files, and count the chargers that do not run the release yet
    ReleaseStatus,
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    let report = match command {
        Command::PublishRelease { files, keys, days } => {
            let files = files.iter().map(|path| InputFile::read(path)).collect::<anyhow::Result<_>>()?;
            client.call(PublishRelease { files, keys: InputFile::read(&keys)?, day_count: days })?
        }
        Command::WithdrawRelease => client.call(WithdrawRelease)?,
        Command::ReleaseStatus => client.call(GetPublication)?,
    };
    Ok(Output::new(&report, format_report(&report)))
}

fn format_report(report: &PublicationReport) -> String {
    if report.files.is_empty() {
        return "No release is published.".into();
    }
    let format_row = |row: &PublishedFileRow| {
        let base = row.base_sha256.as_ref().map_or("none", |hash| &hash[..16]);
        vec![row.version.clone(), row.target.clone(), base.into(), row.size_bytes.to_string()]
    };
    let rows = report.files.iter().map(format_row).collect();
    let advice = match report.files.iter().any(|row| row.is_missing) {
        true => "\nThe office lacks files of this release, as after a restore. Run `office publish-release` again.",
        false => "",
    };
    format!(
        "{}\nPublished until {}. Chargers that have not reported this release: {}; see `office fleet`.{advice}",
        Table { columns: &["Release", "Target", "Base SHA-256", "Bytes"], rows }.format_text(),
        format_time(report.end_time),
        report.outdated_chargers.len(),
    )
}
