//! The operating system's part of an installation: paths, owners, the access point and services.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use cowbridge_runtime::{RuntimeError, write_atomically};
use cowbridge_storage::{sync_file, sync_parent_directory};

use super::file_system::{UNFIT_FOR_SERVICE, UNFIT_FOR_TRIALS};
use super::{CONFIG_FILE, GENESIS_FILE, Installer};

/// Where the app expects a charger on its Wi-Fi.
pub const ACCESS_POINT_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::new(10, 74, 20, 1), 7420));

/// The charger cannot listen until the access point has its address.
const NETWORK_START_DELAY: Duration = Duration::from_secs(10);
const USER_NAME: &str = "cowbridge";
const CHARGER_UNIT: &str = "cowbridge-charger.service";
const OFFICE_UNIT: &str = "cowbridge-office.service";
const ACCESS_POINT_UNITS: [&str; 2] = ["hostapd.service", "systemd-networkd.service"];
const UNIT_DIRECTORIES: [&str; 3] = ["etc/systemd/system", "usr/lib/systemd/system", "lib/systemd/system"];
const CONFIG_DIRECTORY: &str = "etc/cowbridge";
const DATA_DIRECTORY: &str = "var/lib/cowbridge";
const SECURE_DIRECTORY: &str = "var/lib/cowbridge-secure";
const HARDWARE_ID_FILES: [&str; 2] = ["sys/class/dmi/id/product_uuid", "sys/firmware/devicetree/base/serial-number"];
const HOSTAPD_TEMPLATE: &str = include_str!("../../../../../packaging/access-point/hostapd.conf");
const NETWORK_TEMPLATE: &str = include_str!("../../../../../packaging/access-point/50-cowbridge.network");

/// Returns whether `config_path` is the configuration that this machine's service runs with.
pub(crate) fn is_service_config(config_path: &Path) -> bool {
    let service_path = Path::new("/").join(CONFIG_DIRECTORY).join(CONFIG_FILE).canonicalize();
    service_path.is_ok_and(|service_path| config_path.canonicalize().is_ok_and(|path| path == service_path))
}

pub struct AccessPoint {
    pub interface: String,
    /// ISO 3166-1 alpha-2.
    pub country_code: String,
    pub channel: u8,
}

/// The file system of a charger, with the paths of the Debian package.
pub struct System {
    root: PathBuf,
}

impl System {
    pub fn new(root: &Path) -> Result<Self, RuntimeError> {
        Ok(Self { root: path::absolute(root).map_err(RuntimeError::from_io(root))? })
    }

    pub(super) fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn create_installer(&self) -> Installer {
        let hardware_ids = HARDWARE_ID_FILES.iter().filter_map(|file| fs::read(self.root.join(file)).ok());
        Installer {
            config_directory: self.root.join(CONFIG_DIRECTORY),
            data_directory: self.root.join(DATA_DIRECTORY),
            secure_directory: self.root.join(SECURE_DIRECTORY),
            hardware_id: hardware_ids.flatten().collect(),
            unfit_file_systems: if self.is_running() { UNFIT_FOR_SERVICE } else { UNFIT_FOR_TRIALS },
        }
    }

    /// Returns whether the package is installed. Without it there is no user and no service to set up.
    pub fn has_package(&self) -> bool {
        self.has_unit(CHARGER_UNIT)
    }

    /// Returns whether this is the running system, and not a mounted disk or a test's directory.
    pub fn is_running(&self) -> bool {
        self.root == Path::new("/") && self.root.join("run/systemd/system").is_dir()
    }

    fn has_unit(&self, unit: &str) -> bool {
        UNIT_DIRECTORIES.iter().any(|directory| self.root.join(directory).join(unit).is_file())
    }

    /// Fails if the services could not run `access_point`.
    pub fn check_access_point(&self, access_point: &AccessPoint) -> Result<(), RuntimeError> {
        if let Some(unit) = ACCESS_POINT_UNITS.iter().find(|unit| self.has_package() && !self.has_unit(unit)) {
            let reason = format!("the access point needs {unit}; install its package, or pass --listen");
            return Err(RuntimeError::reject_file(&self.root, reason));
        }
        let path = self.root.join("sys/class/net").join(&access_point.interface);
        if self.is_running() && !path.join("phy80211").exists() {
            return Err(RuntimeError::reject_file(&path, "this is no Wi-Fi adapter; pass --wifi-interface"));
        }
        Ok(())
    }

    pub fn write_access_point(&self, access_point: &AccessPoint) -> Result<(), RuntimeError> {
        let AccessPoint { interface, country_code, channel } = access_point;
        let settings = [("interface", interface), ("country_code", country_code), ("channel", &channel.to_string())];
        self.write_public_file("etc/hostapd/hostapd.conf", &replace_settings(HOSTAPD_TEMPLATE, &settings))?;
        let network = replace_settings(NETWORK_TEMPLATE, &[("Name", interface)]);
        self.write_public_file("etc/systemd/network/50-cowbridge.network", &network)
    }

    fn write_public_file(&self, file: &str, text: &str) -> Result<(), RuntimeError> {
        let path = self.root.join(file);
        fs::create_dir_all(path.parent().unwrap_or(&path)).map_err(RuntimeError::from_io(&path))?;
        write_atomically(&path, |output| output.write_all(text.as_bytes()))?;
        set_access(&path, None, 0o644)
    }

    /// Lets the service read its configuration, and nobody else read its passwords, keys or ledger.
    pub fn set_permissions(&self) -> Result<(), RuntimeError> {
        let owner = self.has_package().then(|| self.find_user()).transpose()?;
        // Only root can replace these directories, so a symbolic link to another disk is followed.
        let resolve_directory = |directory| {
            let path = self.root.join(directory);
            path.canonicalize().map_err(RuntimeError::from_io(&path))
        };
        let (config_directory, config_owner) =
            (resolve_directory(CONFIG_DIRECTORY)?, owner.map(|(_, group)| (0, group)));
        // An office on the same machine reads the release keys there.
        set_access(&config_directory, config_owner, if self.has_unit(OFFICE_UNIT) { 0o751 } else { 0o750 })?;
        for file in [CONFIG_FILE, GENESIS_FILE] {
            set_access(&config_directory.join(file), config_owner, 0o640)?;
        }
        let (secure_directory, data_directory) =
            (resolve_directory(SECURE_DIRECTORY)?, resolve_directory(DATA_DIRECTORY)?);
        if let Some((user, group)) = owner {
            let change_owner = |path: &Path| match lchown(path, Some(user), Some(group)).and_then(|()| sync_file(path))
            {
                // A running charger has renamed its counter file.
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                result => result,
            };
            secure_directory
                .read_dir()
                .and_then(|mut entries| entries.try_for_each(|entry| change_owner(&entry?.path())))
                .map_err(RuntimeError::from_io(&secure_directory))?;
            change_tree_owner(&data_directory, user, group)?;
        }
        set_access(&secure_directory, owner, 0o700)?;
        set_access(&data_directory, owner, 0o700)
    }

    /// Returns the IDs of the service's user and group. The C library would read those of the running system.
    fn find_user(&self) -> Result<(u32, u32), RuntimeError> {
        let path = self.root.join("etc/passwd");
        let parse_line = |line: &str| match Vec::from_iter(line.split(':'))[..] {
            [USER_NAME, _, user, group, ..] => user.parse().ok().zip(group.parse().ok()),
            _ => None,
        };
        let ids = fs::read_to_string(&path).map_err(RuntimeError::from_io(&path))?.lines().find_map(parse_line);
        ids.ok_or_else(|| {
            RuntimeError::reject_file(&path, format!("user={USER_NAME} is missing; reinstall the package"))
        })
    }

    /// Enables the services and, on the running system, restarts them.
    pub fn enable_services(&self, has_access_point: bool) -> Result<(), RuntimeError> {
        for unit in ACCESS_POINT_UNITS.into_iter().filter(|_| has_access_point).chain([CHARGER_UNIT]) {
            // Debian masks hostapd until it is configured.
            self.run_systemctl("unmask", unit)?;
            self.run_systemctl("enable", unit)?;
            if self.is_running() && self.run_systemctl("restart", unit).is_err() {
                thread::sleep(NETWORK_START_DELAY);
                self.run_systemctl("restart", unit)?;
            }
        }
        // `systemctl` syncs none of the links that it creates.
        let directory = self.root.join(UNIT_DIRECTORIES[0]);
        File::open(&directory)
            .and_then(|handle| Ok(nix::unistd::syncfs(&handle)?))
            .map_err(RuntimeError::from_io(&directory))
    }

    fn run_systemctl(&self, verb: &str, unit: &str) -> Result<(), RuntimeError> {
        let mut command = Command::new("systemctl");
        if !self.is_running() {
            command.arg("--root").arg(&self.root);
        }
        run_program(command.args([verb, unit]), &format!("systemctl {verb} {unit}"))
    }
}

fn run_program(command: &mut Command, description: &str) -> Result<(), RuntimeError> {
    let output = command.output().map_err(RuntimeError::from_io(Path::new(command.get_program())))?;
    if output.status.success() {
        return Ok(());
    }
    let message = String::from_utf8_lossy(&output.stderr);
    Err(io::Error::other(format!("`{description}` failed: {}", message.trim())).into())
}

/// A new system may have given the service's user another ID. The files of a running service are left alone.
fn change_tree_owner(directory: &Path, user: u32, group: u32) -> Result<(), RuntimeError> {
    let entries = directory.read_dir().map_err(RuntimeError::from_io(directory))?;
    if entries.filter_map(|entry| entry.ok()?.metadata().ok()).all(|metadata| metadata.uid() == user) {
        return Ok(());
    }
    // It follows no symbolic link, even one that replaces a directory meanwhile.
    let mut command = Command::new("chown");
    run_program(command.args(["-R", "-h", &format!("{user}:{group}")]).arg(directory), "chown -R")
}

fn set_access(path: &Path, owner: Option<(u32, u32)>, mode: u32) -> Result<(), RuntimeError> {
    let (user, group) = owner.unzip();
    lchown(path, user, group)
        .and_then(|()| fs::set_permissions(path, Permissions::from_mode(mode)))
        .and_then(|()| File::open(path)?.sync_all())
        .and_then(|()| sync_parent_directory(path))
        .map_err(RuntimeError::from_io(path))
}

/// Gives the lines `KEY=VALUE` of `template` the values of `settings`.
fn replace_settings(template: &str, settings: &[(&str, &String)]) -> String {
    let format_line = |line: &str| match settings.iter().find(|(key, _)| line.split('=').next() == Some(key)) {
        Some((key, value)) => format!("{key}={value}\n"),
        None => format!("{line}\n"),
    };
    template.lines().map(format_line).collect()
}
