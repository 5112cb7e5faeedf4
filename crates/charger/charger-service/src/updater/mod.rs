//! Installs the releases that phones bring. `docs/reference/releases.md` has the owner's view.
//!
//! | Step | Runs in | Module |
//! | --- | --- | --- |
//! | Verify the release, and write its build, the *candidate*, to the spare slot | The old build, while it sells |
//! `installer`, `release_keys`, `slots` | | Wait for the validators that go first | Likewise | `waves` | | Let the
//! candidate sell and vote in a temporary cooperative | Likewise | `self_test` | | Run the candidate as the real
//! charger: its *trial* | A child of the old build | `candidate` | | Approve each of its writes, and judge the trial |
//! The old build | `supervisor`, `write_check`, `verdict` | | Start the newest build that has passed | The packaged
//! build | `launcher`, `passed_builds`, `crash_loop`, `newer_data` |
//!
//! No file says that a trial is running, and no step restores a file. After a power loss the old build starts on
//! whatever the candidate wrote, all of which it has read before it was written.

mod candidate;
mod checked_disk;
mod crash_loop;
mod installer;
mod launcher;
mod newer_data;
mod passed_builds;
mod release_keys;
mod restart;
mod self_test;
mod slots;
mod supervisor;
mod trial_link;
mod verdict;
mod waves;
mod write_check;

use std::convert::Infallible;

use cowbridge_charger::Charger;
use cowbridge_protocol::{PublishedFile, Release, SoftwareVersion};
use cowbridge_release::TARGET;
use cowbridge_runtime::{RuntimeError, allocate_for_other_threads, exit_with_parent};
use serde::{Deserialize, Serialize};

use self::installer::Installer;
use self::launcher::Role;
pub use self::launcher::launch_installed_build;
use self::passed_builds::PassedBuilds;
use self::slots::Build;
pub(crate) use self::trial_link::{StoreDirectory, TrialLink};
use crate::{ChargerConfig, ChargerService};

/// A release that the charger holds and has not finished installing.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct UpdateStatus {
    pub version: String,
    /// Text, because the `charger status` of another build may print it.
    pub state: String,
}

/// Returns the release of this executable.
pub(crate) fn get_own_release() -> Release {
    #[cfg(feature = "version-override")]
    if let Ok(version) = std::env::var("COWBRIDGE_VERSION_OVERRIDE") {
        let software_version = version.parse().expect("COWBRIDGE_VERSION_OVERRIDE is MAJOR.MINOR.PATCH");
        return Release { software_version, ..Release::get_current() };
    }
    Release::get_current()
}

/// Lists the published files of `version` for this architecture.
fn list_published_files(charger: &Charger, version: SoftwareVersion) -> Vec<PublishedFile> {
    let publication = charger.get_node().get_replica().get_directory().get_publication();
    let files = publication.into_iter().flat_map(|publication| &publication.files);
    files.filter(|file| file.version == version && file.target == TARGET).cloned().collect()
}

/// The supervisor of release 0.3.0 records a pass only in the slot, so the build that it has installed lists itself.
fn record_running_build(config: &ChargerConfig) -> Result<(), RuntimeError> {
    if Build::find_running(config).is_none()
        && let Some(build) = Build::find_running_with(config, |_| true)
    {
        PassedBuilds::read(&config.secure_directory).with_build(build.get_id()).write(&config.secure_directory)?;
    }
    Ok(())
}

/// Serves until a write fails or a thread panics. The caller must then exit the process. To install a release, the
/// process executes other builds with its own arguments.
pub fn run_charger(config: &ChargerConfig) -> Result<Infallible, RuntimeError> {
    match Role::read_from_environment() {
        Some(Role::Candidate { parent_id, fallback_version, fallback_format, has_passed_before }) => {
            exit_with_parent(parent_id);
            return candidate::run_trial(
                config,
                Release { software_version: fallback_version, format: fallback_format },
                has_passed_before,
            );
        }
        Some(Role::SelfTest { parent_id }) => exit_with_parent(parent_id),
        Some(Role::Supervisor { build }) => {
            let Err(error) = supervisor::supervise_trial(config, &build);
            tracing::error!(error = format!("{error:#}"), "the trial has failed; continuing with this build");
        }
        Some(Role::Installed) => {
            if let Err(error) = record_running_build(config) {
                tracing::error!(%error, "cannot record the installed build");
            }
            if let Err(error) = release_keys::adopt_next_keys(config) {
                tracing::error!(error = format!("{error:#}"), "cannot adopt the release's next keys");
            }
        }
        None => {}
    }
    let Err(error) = serve_and_install(config);
    crash_loop::reset_count_after_bind_error(&config.data_directory, &error);
    if let Err(error) = newer_data::move_newer_data(config, &error) {
        tracing::error!(%error, "cannot move the files of a newer build");
    }
    Err(error)
}

fn serve_and_install(config: &ChargerConfig) -> Result<Infallible, RuntimeError> {
    let (charger, installer_config) = (allocate_for_other_threads(|| config.open_charger())?, config.clone());
    ChargerService::run(config, charger, move |service| Installer::new(installer_config, service).run())
}
