//! Replaces the process with another build. The process ID stays, so systemd sees one service throughout.
//!
//! The package's launcher starts every later build, and each build starts the next. So [`Role`] may only grow.

use std::env;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use cowbridge_protocol::{LedgerFormat, SoftwareVersion};
use cowbridge_runtime::{extend_watchdog_for_start, read_toml};
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

use super::crash_loop::break_crash_loop;
use super::get_own_release;
use super::passed_builds::{BuildId, PassedBuilds};
use super::slots::{Build, get_slots_directory};
use crate::binding::{Binding, read_binding};
use crate::installation::is_service_config;

const ROLE_VARIABLE: &str = "COWBRIDGE_ROLE";
const PACKAGE_VARIABLE: &str = "COWBRIDGE_PACKAGED_BUILD";
/// The launcher of release 0.3.0 does not set [`PACKAGE_VARIABLE`].
const PACKAGE_PATH: &str = "/usr/bin/cowbridge";

/// What another build has started this process for.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case", tag = "role")]
pub(super) enum Role {
    Installed,
    SelfTest {
        parent_id: u32,
    },
    Supervisor {
        build: BuildId,
    },
    Candidate {
        parent_id: u32,
        fallback_version: SoftwareVersion,
        fallback_format: LedgerFormat,
        #[serde(default)]
        has_passed_before: bool,
    },
}

impl Role {
    pub fn read_from_environment() -> Option<Self> {
        serde_json::from_str(&env::var(ROLE_VARIABLE).ok()?).ok()
    }

    pub fn build_command(&self, executable: &Path) -> Command {
        let mut command = Command::new(executable);
        command.env(ROLE_VARIABLE, serde_json::json!(self).to_string());
        command.envs(find_packaged_build().map(|path| (PACKAGE_VARIABLE, path)));
        command
    }

    /// Returns this process's `charger run` for `executable`. Consent to an unsafe quorum set holds for one start only.
    pub fn build_run_command(&self, executable: &Path) -> Command {
        let mut command = self.build_command(executable);
        command.args(env::args_os().skip(1).filter(|argument| argument != "--force-quorum-set"));
        command
    }

    /// Starts `charger run` anew in this process. That closes every file and socket, and is the same as a crash.
    pub fn restart_process(&self, executable: &Path) -> io::Error {
        extend_watchdog_for_start();
        self.build_run_command(executable).exec()
    }
}

/// Returns the executable that the service starts, and that remains if the slots are lost.
pub(super) fn find_packaged_build() -> Option<PathBuf> {
    if env::var_os(ROLE_VARIABLE).is_none() {
        return env::current_exe().ok();
    }
    Some(PathBuf::from(env::var_os(PACKAGE_VARIABLE).unwrap_or(PACKAGE_PATH.into()))).filter(|path| path.is_file())
}

/// The only keys that the launcher reads. A later build's configuration may have keys that this one refuses.
#[derive(Deserialize)]
struct LauncherConfig {
    data_directory: PathBuf,
    secure_directory: PathBuf,
}

/// Hands this process's arguments to the build that the charger of `config_path` has installed. Returns if that is no
/// newer than this executable, or cannot be started. `is_service` says whether the command is `charger run`.
pub fn launch_installed_build(config_path: &Path, is_service: bool) {
    if env::var_os(ROLE_VARIABLE).is_none()
        && let Some(mut command) = build_launch_command(config_path, is_service)
    {
        let error = command.exec();
        eprintln!("warning: cannot start the installed build {}: {error}", command.get_program().display());
    }
}

fn build_launch_command(config_path: &Path, is_service: bool) -> Option<Command> {
    let (config, base_directory) = (read_toml::<LauncherConfig>(config_path).ok()?, config_path.parent()?);
    let [data_directory, secure_directory] =
        [config.data_directory, config.secure_directory].map(|path| base_directory.join(path));
    // Whoever has tampered with a charger has also chosen the passed builds in a copy of its files.
    if !is_service && !is_service_config(config_path) && read_binding(&secure_directory).ok()? != Binding::Original {
        return None;
    }
    let passed = PassedBuilds::read(&secure_directory);
    let slots = FileDisk::open_read_only(&get_slots_directory(&data_directory)).ok()?;
    let find_build = || Build::find_installed(&slots, get_own_release().software_version, &passed);
    let (mut build, owner) = (find_build()?, data_directory.metadata().ok()?);
    let is_owner = owner.uid() == nix::unistd::geteuid().as_raw();
    if is_service && is_owner {
        if let Err(error) = break_crash_loop(config_path, &data_directory, &passed) {
            eprintln!("warning: cannot check the installed build for a crash loop: {error}");
        }
        build = find_build()?;
    }
    let mut command = Role::Installed.build_command(&build.get_path(&data_directory));
    // The service can write the slots, so they must not run with the rights of root or of any other user.
    if !is_owner {
        command.uid(owner.uid()).gid(owner.gid());
    }
    command.args(env::args_os().skip(1));
    Some(command)
}
