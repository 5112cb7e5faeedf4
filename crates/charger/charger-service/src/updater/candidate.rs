//! The new build's side of its trial.

use std::convert::Infallible;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};
use std::{fs, io, process, thread};

use cowbridge_charger::Charger;
use cowbridge_protocol::{PublishedFile, Release};
use cowbridge_release::{ReleaseFile, hash_executable};
use cowbridge_runtime::{RuntimeError, allocate_for_other_threads};
use cowbridge_storage::FileDisk;

use super::restart::can_restart;
use super::slots::{Build, get_slots_directory};
use super::trial_link::{Request, TrialLink};
use super::verdict::ServiceCounts;
use super::{UpdateStatus, get_own_release, list_published_files};
use crate::{ChargerConfig, ChargerService};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Serves as the `fallback` release would: it writes no newer ledger format, and does not report itself to the office,
/// which might otherwise activate a format that the fallback cannot read.
pub(super) fn run_trial(
    config: &ChargerConfig,
    fallback: Release,
    has_passed_before: bool,
) -> Result<Infallible, RuntimeError> {
    let link = TrialLink::new(io::stdin().as_fd().try_clone_to_owned()?.into());
    let config = ChargerConfig { release: fallback, trial_link: Some(link.clone()), ..config.clone() };
    let mut charger = allocate_for_other_threads(|| config.open_charger())?;
    if has_passed_before && is_fallback_outdated(&charger) {
        drop(charger);
        return confirm_earlier_pass(&link);
    }
    let own_files = list_own_files(&config, &mut charger)?;
    // A build that was installed before needs no publication, but yields to another file of its version.
    let is_published = move |files: &[PublishedFile]| match own_files.is_empty() {
        true => has_passed_before && files.is_empty(),
        false => own_files.iter().any(|file| files.contains(file)),
    };
    ChargerService::run(&config, charger, move |service| send_heartbeats(&service, &link, is_published))
}

/// Returns whether the office has activated a format that the fallback lacks. Phones may then refuse what a trial offers.
fn is_fallback_outdated(charger: &Charger) -> bool {
    let directory = charger.get_node().get_replica().get_directory();
    !directory.can_write_format(directory.get_active_format())
}

/// Reports the service of this build's earlier trial, and writes nothing. A second trial could not pass: the stores hold
/// operations that the fallback cannot read, and it refuses every write that contains them.
fn confirm_earlier_pass(link: &TrialLink) -> Result<Infallible, RuntimeError> {
    while !link.send_request(&Request::Heartbeat(ServiceCounts::PASSING), &[])?.has_passed {
        thread::sleep(HEARTBEAT_INTERVAL);
    }
    process::exit(0)
}

/// Lists the published files that yield this build. The supervisor of release 0.3.0 does not say which it has unpacked.
fn list_own_files(config: &ChargerConfig, charger: &mut Charger) -> io::Result<Vec<PublishedFile>> {
    let version = get_own_release().software_version;
    let slots = FileDisk::open_read_only(&get_slots_directory(&config.data_directory))?;
    let Some(build) = Build::find_on_trial(&slots, version) else { return Ok(Vec::new()) };
    let executable_hash = hash_executable(&fs::read(build.get_path(&config.data_directory))?);
    let (mut files, next_keys) = (list_published_files(charger, version), build.into_next_keys());
    files.retain(|file| {
        let bytes = charger.get_node_mut().read_release_file(&file.root);
        bytes.and_then(|bytes| ReleaseFile::decode(&bytes).ok()).is_some_and(|release| {
            let manifest = release.get_manifest();
            manifest.executable_hash == executable_hash
                && manifest.next_keys.as_ref().map(ToString::to_string) == next_keys
        })
    });
    Ok(files)
}

fn send_heartbeats(
    service: &ChargerService,
    link: &TrialLink,
    is_published: impl Fn(&[PublishedFile]) -> bool,
) -> Result<Infallible, RuntimeError> {
    let (version, mut has_been_selling) = (get_own_release().software_version, false);
    // The last time at which the trial had neither passed nor been withdrawn.
    let mut wait_start = Instant::now();
    loop {
        service.wait_for_step();
        has_been_selling |= service.can_sell();
        let (contact_count, complete_contact_count) = service.count_contacts();
        let (sale_count, is_sale_waived) = service
            .access_charger(|charger| (charger.get_sale_count(), has_been_selling && is_fallback_outdated(charger)));
        let judged_sale_count = sale_count.max(is_sale_waived.into());
        let counts = service.access_charger(|charger| ServiceCounts {
            contact_count,
            complete_contact_count: if judged_sale_count > 0 { complete_contact_count } else { 0 },
            sale_count: judged_sale_count,
            has_been_selling,
            is_withdrawn: !is_published(&list_published_files(charger, version)),
            is_idle: can_restart(charger, wait_start.elapsed()),
        });
        let has_passed = link.send_request(&Request::Heartbeat(counts), &[])?.has_passed;
        let state = match has_passed {
            true => "passed its trial, and restarts once the charger is idle".into(),
            false => format!("on trial, with {sale_count} sales in {contact_count} contacts"),
        };
        service.set_update_status(Some(UpdateStatus { version: version.to_string(), state }));
        if has_passed {
            service.access_charger(|charger| can_restart(charger, wait_start.elapsed()).then(|| process::exit(0)));
        } else if !counts.is_withdrawn {
            wait_start = Instant::now();
        }
        thread::sleep(HEARTBEAT_INTERVAL);
    }
}
