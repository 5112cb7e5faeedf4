//! Goes back to the previous build if one that has passed its trial keeps crashing.

use std::error::Error;
use std::io::ErrorKind;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use std::{env, fs, io, iter};

use cowbridge_runtime::RuntimeError;
use cowbridge_storage::{Disk, FileDisk};
use nix::time::ClockId;

use super::get_own_release;
use super::launcher::Role;
use super::passed_builds::PassedBuilds;
use super::slots::{Build, get_slots_directory};

const STARTS_FILE: &str = "starts.json";
const MAX_START_COUNT: usize = 10;
/// Also covers a build that hangs, and that systemd ends after 15 minutes each time.
const WINDOW: Duration = Duration::from_secs(3 * 3_600);

/// Counts a start of the installed build. In a crash loop, makes that a candidate again if the previous build can open
/// the stores as they are.
pub(super) fn break_crash_loop(config_path: &Path, data_directory: &Path, passed: &PassedBuilds) -> io::Result<()> {
    let (mut slots, own_version) =
        (FileDisk::open(&get_slots_directory(data_directory))?, get_own_release().software_version);
    if record_start(&mut slots, ClockId::CLOCK_MONOTONIC.now()?.into())? <= MAX_START_COUNT {
        return Ok(());
    }
    slots.truncate(STARTS_FILE, 0)?;
    let Some(mut build) = Build::find_installed(&slots, own_version, passed) else { return Ok(()) };
    let previous = build.find_predecessor(&slots, own_version, passed);
    let previous_path = previous.map_or_else(env::current_exe, |previous| Ok(previous.get_path(data_directory)))?;
    let mut command = Role::Installed.build_command(&previous_path);
    if command.args(["charger", "status", "--config"]).arg(config_path).stdout(Stdio::null()).status()?.success() {
        let error = anyhow::anyhow!("it was restarted {MAX_START_COUNT} times in a row after its trial");
        build.record_failure(&mut slots, &error)?;
        eprintln!("warning: the previous build continues instead of release {}: {error}", build.get_version());
    }
    Ok(())
}

/// No build starts without its addresses, which can appear minutes after a boot. The build that fails resets the count
/// itself, so that this also holds under the launcher of release 0.3.0.
pub(super) fn reset_count_after_bind_error(data_directory: &Path, error: &RuntimeError) {
    let mut causes = iter::successors(error.source(), |&cause| cause.source());
    let kind = causes.find_map(<dyn Error>::downcast_ref::<io::Error>).map(io::Error::kind);
    if matches!(kind, Some(ErrorKind::AddrInUse | ErrorKind::AddrNotAvailable)) {
        // The packaged build has no such file.
        _ = fs::remove_file(get_slots_directory(data_directory).join(STARTS_FILE));
    }
}

/// Returns the number of starts in the window. `uptime` is the machine's, so a power loss starts the count anew.
fn record_start(disk: &mut dyn Disk, uptime: Duration) -> io::Result<usize> {
    let mut uptimes: Vec<Duration> = serde_json::from_slice(&disk.read(STARTS_FILE)?).unwrap_or_default();
    let is_same_boot = uptimes.last() < Some(&uptime);
    uptimes.retain(|&earlier| is_same_boot && uptime.saturating_sub(earlier) < WINDOW);
    uptimes.push(uptime);
    disk.replace(STARTS_FILE, &serde_json::to_vec(&uptimes)?)?;
    Ok(uptimes.len())
}

#[cfg(test)]
mod tests {
    use cowbridge_storage::MemoryDisk;

    use super::*;

    #[test]
    fn counts_only_recent_starts_of_one_boot() {
        let mut disk = MemoryDisk::new();
        let counts = [20, 22, 24, 21, 23, 10_822]
            .map(|uptime_s| record_start(&mut disk, Duration::from_secs(uptime_s)).unwrap());
        assert_eq!(counts, [1, 2, 3, 1, 2, 2]);
    }
}
