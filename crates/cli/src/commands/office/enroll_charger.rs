//! `cowbridge office enroll-charger`.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use cowbridge_node::{Identity, provision_identity};
use cowbridge_office::Office;
use cowbridge_protocol::{ChargerId, ChargerInfo};
use cowbridge_runtime::{
    DEFAULT_LISTEN_ADDRESS, FileFormat, GenesisFile, get_unix_time, record_quorum_set, write_atomically,
};
use cowbridge_storage::FileDisk;
use cowbridge_sync::Peer;
use serde_json::json;

use super::directory::{GENESIS_FILE, OfficeDirectory, UNISSUED_DIRECTORY, UnissuedKey};
use crate::files::create_empty_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// A charger_id of the roster, or with --valley the name of a new charger
    name: String,
    /// Where to write charger.toml, the genesis file and the secure directory. It must be empty or absent
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// The address on which the charger listens for phones
    #[arg(long, value_name = "ADDRESS", default_value_t = DEFAULT_LISTEN_ADDRESS)]
    listen: SocketAddr,
    /// Write the paths that the Debian package and its systemd unit use into charger.toml
    #[arg(long)]
    system: bool,
    /// The valley of a new charger
    #[arg(long)]
    valley: Option<String>,
    /// The latitude of a new charger, in degrees
    #[arg(long, requires_all = ["longitude", "valley"], allow_negative_numbers = true)]
    latitude: Option<f32>,
    /// The longitude of a new charger, in degrees
    #[arg(long, requires = "latitude", allow_negative_numbers = true)]
    longitude: Option<f32>,
    #[arg(from_global)]
    json: bool,
}

/// Moves the charger's key from the office into a new secure directory. An interrupted run can be repeated.
pub fn run_command(directory: &OfficeDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (name, output_directory) = (&arguments.name, &arguments.output_directory);
    let mut office = directory.open_office()?;
    // An office that lacks some of its records would publish an incomplete roster.
    office.get_registry()?;
    let _lock = create_empty_directory(output_directory)?;
    let charger = match office.get_node().get_replica().get_directory().find_charger(name) {
        Some(charger) => charger,
        None => enroll_new_charger(directory, &mut office, &arguments)?,
    };
    let roster = office.get_node().get_replica().get_directory();
    let key_path = directory.get_key_path(roster.get_key(charger)?);
    ensure!(
        key_path.exists(),
        "the key of charger {name:?} has already been issued; enrol a replacement machine under a new name"
    );
    let mut genesis = GenesisFile::read(&directory.path.join(GENESIS_FILE))?;
    genesis.enrolments =
        (0..roster.count_logs() as ChargerId).filter_map(|id| roster.get_enrolment(id)).cloned().collect();
    directory.publish_genesis(&genesis)?;
    genesis.write(&output_directory.join(GENESIS_FILE))?;
    let (config_path, config) = (output_directory.join("charger.toml"), format_config(directory, &arguments)?);
    write_atomically(&config_path, |output| output.write_all(config.as_bytes()))?;
    let identity = Identity {
        peer: Peer::Charger(charger),
        secret_key: UnissuedKey::read(&key_path)?.0,
        enrolment: roster.get_enrolment(charger).cloned(),
        ..office.get_node().get_identity().clone()
    };
    let mut secure_disk = FileDisk::open(&output_directory.join("secure"))?;
    record_quorum_set(&mut secure_disk, office.get_node().get_federation().get_own_set())?;
    provision_identity(&mut secure_disk, &identity)?;
    fs::remove_file(&key_path)
        .and_then(|()| File::open(directory.path.join(UNISSUED_DIRECTORY))?.sync_all())
        .with_context(|| format!("cannot remove {}", key_path.display()))?;

    if arguments.json {
        println!("{:#}", json!({ "charger": name, "index": charger, "config": config_path }));
    } else {
        println!("Issued charger {name}: {}", config_path.display());
    }
    Ok(ExitCode::SUCCESS)
}

fn enroll_new_charger(
    directory: &OfficeDirectory,
    office: &mut Office,
    arguments: &Arguments,
) -> anyhow::Result<ChargerId> {
    let (name, position) = (arguments.name.clone(), arguments.latitude.zip(arguments.longitude));
    let valley = arguments.valley.clone();
    let valley = valley.with_context(|| format!("charger {name:?} is not in the roster; pass --valley to enrol it"))?;
    for (field, text) in [("name", &name), ("valley", &valley)] {
        let is_valid = (1..=128).contains(&text.len()) && text.trim() == text && !text.contains(char::is_control);
        ensure!(is_valid, "{field}={text:?} must have 1 to 128 bytes, no control character and no outer space");
    }
    if let Some((latitude, longitude)) = position {
        let is_valid = latitude.abs() <= 90.0 && longitude.abs() <= 180.0;
        ensure!(is_valid, "latitude={latitude} and longitude={longitude} must be within 90 and 180 degrees of 0");
    }
    let info = ChargerInfo { name, key: directory.create_charger_key()?, valley, position, daily_sessions: 0.0 };
    Ok(office.enroll_charger(info, get_unix_time())?.0)
}

fn format_config(directory: &OfficeDirectory, arguments: &Arguments) -> anyhow::Result<String> {
    let (data_directory, secure_directory) =
        if arguments.system { ("/var/lib/cowbridge", "/var/lib/cowbridge-secure") } else { ("data", "secure") };
    Ok(format!(
        r#"# Relative paths start at this file's directory.
genesis = "{GENESIS_FILE}"
data_directory = "{data_directory}"
# Never copy this directory to a second machine, and never restore it from a backup.
secure_directory = "{secure_directory}"
listen = "{}"
# Every session closes with the paid amount. With stations, replace this line by an [ocpp] section at the end.
meter = "full"

{}"#,
        arguments.listen,
        toml::to_string(&directory.read_config()?)?
    ))
}
