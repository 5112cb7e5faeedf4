//! `cowbridge phone init`, `phone backup` and `phone restore`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use cowbridge_phone::{BackupFile, Phone, Region};
use cowbridge_runtime::{FileFormat, PortableFile, RosterFile, create_directory_with_only};
use cowbridge_storage::{Disk, MemoryDisk};

use super::directory::{PhoneDirectory, ROSTER_FILE, find_usable_chargers};

/// What `install_wallet` writes before the pointer that makes the wallet exist.
const INTERRUPTED_INSTALLATION_FILES: [&str; 3] = [".staging", ROSTER_FILE, "wallet.0"];

#[derive(clap::Args)]
pub struct InitArguments {
    /// The cooperative's roster file, from the office
    roster: PathBuf,
    /// Where the driver expects to charge. It guides the first top-up, before the wallet has any history
    #[arg(long, value_name = "VALLEY")]
    home_valley: Option<String>,
    /// Where the driver usually charges, the most used first. A better guide than the valley alone
    #[arg(long, value_name = "CHARGER,...")]
    usual_chargers: Vec<String>,
}

#[derive(clap::Args)]
pub struct BackupArguments {
    /// Where to write the backup. Whoever holds it can spend the driver's credit
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The file written by `phone backup`
    backup: PathBuf,
}

pub fn create_wallet(directory: &PhoneDirectory, arguments: InitArguments) -> anyhow::Result<ExitCode> {
    install_wallet(directory, &RosterFile::read(&arguments.roster)?, |phone| {
        if let Some(valley) = &arguments.home_valley {
            ensure!(phone.set_home_valley(valley)?, "--home-valley={valley:?} is not in the roster");
        }
        let chargers = find_usable_chargers(phone, &arguments.usual_chargers).context("--usual-chargers is invalid")?;
        Ok(phone.set_usual_chargers(&chargers)?)
    })?;
    println!("Created a wallet in {}", directory.path.display());
    Ok(ExitCode::SUCCESS)
}

pub fn back_up_wallet(directory: &PhoneDirectory, arguments: BackupArguments) -> anyhow::Result<ExitCode> {
    let phone = directory.inspect_phone()?;
    ensure!(!arguments.output.exists(), "{} exists; refusing to overwrite it", arguments.output.display());
    BackupFile::new(&phone).write_output(&arguments.output)?;
    println!("Wrote {}. It holds the secret key and the receipts.", arguments.output.display());
    Ok(ExitCode::SUCCESS)
}

pub fn restore_wallet(directory: &PhoneDirectory, arguments: RestoreArguments) -> anyhow::Result<ExitCode> {
    let backup = BackupFile::read(&arguments.backup)?;
    install_wallet(directory, &backup.roster, |phone| {
        phone.restore_backup(&backup).with_context(|| format!("cannot restore {}", arguments.backup.display()))
    })?;
    println!(
        "Restored the wallet in {}. The next plug-in corrects its balance, and each charger issues its later receipts again.",
        directory.path.display()
    );
    Ok(ExitCode::SUCCESS)
}

/// Creates a wallet with a fresh key, and applies `configure` to it. It is built in memory, so that bad input leaves no
/// directory behind, and an interrupted run no wallet.
fn install_wallet(
    directory: &PhoneDirectory,
    roster: &RosterFile,
    configure: impl Fn(&mut Phone) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (region, seed) = (Region::new(roster.build_directory()?), rand::random::<[u8; 32]>());
    let mut phone = Phone::create(region, seed.into(), Box::new(MemoryDisk::default()))?;
    configure(&mut phone)?;
    let mut disk = create_directory_with_only(&directory.path, &INTERRUPTED_INSTALLATION_FILES)?;
    disk.replace(ROSTER_FILE, &roster.encode_file())?;
    Ok(phone.install_on(Box::new(disk)).map(drop)?)
}
