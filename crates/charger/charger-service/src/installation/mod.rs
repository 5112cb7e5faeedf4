//! The machine's side of an installation. Every step can be interrupted and repeated.

mod board;
mod file_system;
mod site;
mod system;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cowbridge_node::{NodeError, load_identity, provision_identity};
use cowbridge_protocol::Directory;
use cowbridge_runtime::installation::{InstallationFile, InstallationRequest, MachineSecret};
use cowbridge_runtime::{
    FileFormat, PortableFile, QuorumConfig, RuntimeError, create_empty_directory, record_quorum_sets,
    restore_recorded_sets, write_atomically,
};
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

pub use self::board::{BoardCheck, check_board};
use self::file_system::{FileSystems, UNFIT_FOR_SERVICE, UNFIT_FOR_TRIALS, check_file_system};
pub use self::site::{Site, Station, StationNetwork};
pub(crate) use self::system::is_service_config;
pub use self::system::{ACCESS_POINT_ADDRESS, AccessPoint, System};
use crate::ChargerConfig;
use crate::binding::{Binding, Stage, read_binding, write_binding};

const APP_URL_FILE: &str = "app-url";
const CONFIG_FILE: &str = "charger.toml";
const GENESIS_FILE: &str = "genesis";
const REQUEST_FILE: &str = "installation-request";
const SECRET_FILE: &str = "installation-secret";

#[derive(Deserialize, Serialize)]
struct SecretFile {
    secret: MachineSecret,
    /// Tells apart machines that were cloned from one disk image.
    hardware_id: Vec<u8>,
}

impl PortableFile for SecretFile {
    const KIND: &'static str = "installation-secret";
    const VERSION: u16 = 1;
}

/// Gives a machine its identity, genesis file and configuration.
pub struct Installer {
    config_directory: PathBuf,
    /// This and `secure_directory` are as in `charger.toml`: absolute, or relative to `config_directory`.
    data_directory: PathBuf,
    secure_directory: PathBuf,
    hardware_id: Vec<u8>,
    unfit_file_systems: FileSystems,
}

impl Installer {
    /// Installs all files below `directory`, which must be absent, empty, or hold an unfinished installation.
    pub fn for_directory(directory: &Path) -> Result<Self, RuntimeError> {
        let (config_directory, data_directory, secure_directory) = (directory.into(), "data".into(), "secure".into());
        let (hardware_id, unfit_file_systems) = (Vec::new(), UNFIT_FOR_TRIALS);
        let installer = Self { config_directory, data_directory, secure_directory, hardware_id, unfit_file_systems };
        if !installer.get_secure_directory().exists() || installer.has_identity()? {
            create_empty_directory(directory)?;
        }
        Ok(installer)
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.config_directory.join(CONFIG_FILE)
    }

    /// Returns the URL for the labels, if the installation file had one.
    pub fn find_app_url(&self) -> Option<String> {
        fs::read_to_string(self.config_directory.join(APP_URL_FILE)).ok().filter(|url| !url.is_empty())
    }

    fn get_secure_directory(&self) -> PathBuf {
        self.config_directory.join(&self.secure_directory)
    }

    /// Returns whether the machine has an identity, and the files to run it.
    pub fn is_installed(&self) -> Result<bool, RuntimeError> {
        let has_file = |file| self.config_directory.join(file).exists();
        Ok(self.has_identity()? && has_file(CONFIG_FILE) && has_file(GENESIS_FILE))
    }

    /// Fails if the identity is damaged, or a copy.
    fn has_identity(&self) -> Result<bool, RuntimeError> {
        let path = self.get_secure_directory();
        if !path.try_exists().map_err(RuntimeError::from_io(&path))? {
            return Ok(false);
        }
        match load_identity(&FileDisk::open_read_only(&path)?) {
            Err(NodeError::NotProvisioned(_)) => Ok(false),
            Err(error) => Err(error.into()),
            Ok(_) => require_original(&path).map(|_| true),
        }
    }

    /// Returns the request of a machine that is not installed. One that has an identity repeats its first request.
    pub fn prepare_request(&self) -> Result<InstallationRequest, RuntimeError> {
        let directory = self.get_secure_directory();
        let _lock = self.lock_uninstalled_directory()?;
        if self.has_identity()? {
            let (path, reason) = (directory.join(REQUEST_FILE), "copy charger.toml and genesis from another charger");
            return match path.exists() {
                true => InstallationRequest::read(&path),
                false => Err(RuntimeError::reject_file(&self.config_directory, reason)),
            };
        }
        check_file_system(&directory, self.unfit_file_systems)?;
        if let Some(secret) = self.find_secret()? {
            return Ok(secret.get_request());
        }
        // In this order, a copied secret never has a valid binding.
        erase_secret(&directory)?;
        write_binding(&directory, Stage::Installation)?;
        let file = SecretFile { secret: MachineSecret::generate(), hardware_id: self.hardware_id.clone() };
        file.write(&directory.join(SECRET_FILE))?;
        Ok(file.secret.get_request())
    }

    fn lock_uninstalled_directory(&self) -> Result<FileDisk, RuntimeError> {
        let disk = FileDisk::open(&self.get_secure_directory())?;
        if self.is_installed()? { Err(NodeError::AlreadyProvisioned.into()) } else { Ok(disk) }
    }

    /// Returns the secret only if it was drawn in this directory, on this machine.
    fn find_secret(&self) -> Result<Option<MachineSecret>, RuntimeError> {
        let directory = self.get_secure_directory();
        if !directory.join(SECRET_FILE).exists() || read_binding(&directory)? != Binding::Original {
            return Ok(None);
        }
        let file = SecretFile::read(&directory.join(SECRET_FILE))?;
        Ok((file.hardware_id == self.hardware_id).then_some(file.secret))
    }

    /// Installs the office's answer to [`Self::prepare_request`]. The identity is written last. A machine that has one
    /// gets only the files that it has lost.
    pub fn install_charger(&self, file: &InstallationFile, site: &Site) -> Result<(), RuntimeError> {
        let (mut secure_disk, directory) = (self.lock_uninstalled_directory()?, self.get_secure_directory());
        let has_identity = self.has_identity()?;
        let identity = match has_identity {
            true => Some(load_identity(&secure_disk)?).filter(|identity| file.is_from_office_of(identity)),
            false => self.find_secret()?.and_then(|secret| secret.unseal_identity(file)),
        };
        let (identity, content) = (identity.ok_or(RuntimeError::ForeignInstallationFile)?, &file.0.value);
        let network = content.genesis.unseal_network(&identity)?;
        let _data_lock = FileDisk::open(&self.config_directory.join(&self.data_directory))?;
        if !has_identity {
            move_data_aside(&self.config_directory.join(&self.data_directory), &[])?;
        }
        fs::create_dir_all(&self.config_directory).map_err(RuntimeError::from_io(&self.config_directory))?;
        content.genesis.write(&self.config_directory.join(GENESIS_FILE))?;
        let app_url = content.app_url.as_deref().unwrap_or_default();
        write_atomically(&self.config_directory.join(APP_URL_FILE), |output| output.write_all(app_url.as_bytes()))?;
        let config_path = self.get_config_path();
        if !has_identity || !config_path.exists() {
            let shared_config = match has_identity {
                true => restore_quorum_config(&content.shared_config, &secure_disk, &network.directory, &config_path)?,
                false => content.shared_config.clone(),
            };
            let config = self.format_config(site, &shared_config);
            write_atomically(&config_path, |output| output.write_all(config.as_bytes()))?;
        }
        if !has_identity {
            let policy = ChargerConfig::read(&config_path)?.quorum.resolve_policy(&network.directory, &config_path)?;
            record_quorum_sets(&mut secure_disk, &policy)?;
            write_atomically(&directory.join(REQUEST_FILE), |output| writeln!(output, "{}", content.request))?;
            provision_identity(&mut secure_disk, &identity)?;
            claim_secure_directory(&directory, Stage::Installation)?;
        }
        Ok(())
    }

    fn format_config(&self, site: &Site, shared_config: &str) -> String {
        let [data_directory, secure_directory] =
            [&self.data_directory, &self.secure_directory].map(|path| toml::Value::from(&*path.to_string_lossy()));
        let (meter, ocpp) = match &site.stations {
            Some(stations) => ("", stations.format_section(ChargerConfig::read(&self.get_config_path()).ok())),
            None => (
                "# Every session closes with the paid amount. With stations, replace this line by an [ocpp] section at the end.\n\
                 meter = \"full\"\n",
                String::new(),
            ),
        };
        format!(
            r#"# Relative paths start at this file's directory.
genesis = "{GENESIS_FILE}"
data_directory = {data_directory}
# A copy or a backup of this directory does not start. Never clone or restore the disk that holds it.
secure_directory = {secure_directory}
listen = "{}"
{meter}
{shared_config}{ocpp}"#,
            site.listen
        )
    }
}

/// Returns the office's `shared_config` with the sets that the charger last ran with. The office's may have changed since
/// the installation, or the owner may have chosen others, and a start refuses an unsafe change.
fn restore_quorum_config(
    shared_config: &str,
    secure_disk: &FileDisk,
    directory: &Directory,
    config_path: &Path,
) -> Result<String, RuntimeError> {
    let config: QuorumConfig =
        toml::from_str(shared_config).map_err(|error| RuntimeError::reject_file(config_path, error.to_string()))?;
    let policy = restore_recorded_sets(secure_disk, config.resolve_policy(directory, config_path)?)?;
    let QuorumConfig { quorum_set, valley_quorum_sets, .. } =
        QuorumConfig::from_sets(&policy, &|charger| directory.format_charger(charger));
    Ok(toml::to_string(&QuorumConfig { quorum_set, valley_quorum_sets, ..config })
        .expect("TOML can express a quorum set"))
}

/// Moves what an earlier identity or a newer build has left in the data `directory` into a subdirectory, except for
/// `kept_names`. It may hold a log's last entries.
pub(crate) fn move_data_aside(directory: &Path, kept_names: &[&str]) -> Result<(), RuntimeError> {
    let move_entries = || -> io::Result<()> {
        let target = directory.join(format!("replaced-{:08x}", rand::random::<u32>()));
        for entry in directory.read_dir()?.collect::<Result<Vec<_>, _>>()? {
            let name = entry.file_name();
            let is_kept = name == "lost+found" || kept_names.iter().any(|&kept| name == kept);
            if !is_kept && !name.to_string_lossy().starts_with("replaced-") {
                fs::create_dir_all(&target)?;
                fs::rename(entry.path(), target.join(name))?;
            }
        }
        File::open(directory)?.sync_all()
    };
    move_entries().map_err(RuntimeError::from_io(directory))
}

/// Fails if the locked `directory` is a copy. Afterwards neither the installation file nor an earlier copy of the
/// directory can give a machine its identity, so call it before that identity signs anything.
pub(crate) fn claim_secure_directory(directory: &Path, stage: Stage) -> Result<(), RuntimeError> {
    match require_original(directory)? {
        Binding::Original => erase_secret(directory).and_then(|()| write_binding(directory, stage)),
        _ => Ok(()),
    }
}

fn require_original(directory: &Path) -> Result<Binding, RuntimeError> {
    match read_binding(directory)? {
        Binding::Copy(Stage::Installation) => Err(RuntimeError::CopiedInstallation { path: directory.into() }),
        Binding::Copy(Stage::Service) => Err(RuntimeError::CopiedSecureDirectory { path: directory.into() }),
        binding => Ok(binding),
    }
}

/// Acts on the technician's word that the secure directory was moved after the charger's last stop, and that the original
/// is gone. Returns false if it needs no confirmation.
pub fn confirm_move(config: &ChargerConfig) -> Result<bool, RuntimeError> {
    let (directory, charger) = (&config.secure_directory, config.inspect_charger()?);
    let _lock = FileDisk::open(directory)?;
    if read_binding(directory)? != Binding::Copy(Stage::Service) {
        return require_original(directory).map(|_| false);
    }
    if charger.get_node().is_guard_outdated() {
        let reason = "it is older than the data directory; empty it and use `office replace-charger`";
        return Err(RuntimeError::reject_file(directory, reason));
    }
    // A trial may keep all of its files on one volatile file system.
    let read_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
    let is_trial = !is_service_config(&config.path)
        && [&config.data_directory, &config.path].iter().all(|path| read_device(path) == read_device(directory));
    check_file_system(directory, if is_trial { UNFIT_FOR_TRIALS } else { UNFIT_FOR_SERVICE })?;
    write_binding(directory, Stage::Service).map(|()| true)
}

fn erase_secret(secure_directory: &Path) -> Result<(), RuntimeError> {
    let path = secure_directory.join(SECRET_FILE);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| File::open(secure_directory)?.sync_all()).map_err(RuntimeError::from_io(&path)),
    }
}
