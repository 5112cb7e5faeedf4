//! Measures whether a machine is fast and large enough for a charger. `docs/charger-cost.md` derives the limits.

use std::fs;
use std::hint::black_box;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use cowbridge_node::DEFAULT_DISK_BUDGET_BYTES;
use cowbridge_protocol::{ChargerId, DriverId, Resources, SecretKey, TransferOrder};
use serde::Serialize;

use super::file_system::check_file_system;
use super::{Installer, System};

/// The upload of a full window takes as long as this many signatures, verified singly.
const WINDOW_SIGNATURE_COUNT: u32 = 4_000;
/// Of a contact's 30 s. The Wi-Fi and the phone need the rest.
const MAX_WINDOW_DURATION_S: f64 = 20.0;
/// For the charger's 200 MB, a release's self-test, and the system. A board with 512 MiB shows about 490 MB.
const MIN_MEMORY_MB: f64 = 400.0;
/// A sale may wait for eight syncs.
const MAX_SYNC_DURATION_MS: f64 = 250.0;
const SAMPLE_COUNT: usize = 40;

#[derive(Debug, Serialize)]
pub struct BoardCheck {
    pub name: &'static str,
    pub is_passed: bool,
    /// The measured value and its limit.
    pub description: String,
}

impl BoardCheck {
    fn require_at_least(name: &'static str, value: f64, min_value: f64, unit: &str) -> Self {
        let description = format!("{value:.0} {unit}; needs at least {min_value:.0}");
        Self { name, is_passed: value >= min_value, description }
    }

    fn require_at_most(name: &'static str, value: f64, max_value: f64, unit: &str) -> Self {
        Self {
            name,
            is_passed: value <= max_value,
            description: format!("{value:.1} {unit}; allows at most {max_value}"),
        }
    }
}

/// Returns the durations of [`SAMPLE_COUNT`] calls, shortest first.
fn time_samples(mut run: impl FnMut() -> anyhow::Result<()>) -> anyhow::Result<Vec<Duration>> {
    let time_sample = |_| {
        let start = Instant::now();
        run().map(|()| start.elapsed())
    };
    let mut durations = (0..SAMPLE_COUNT).map(time_sample).collect::<anyhow::Result<Vec<_>>>()?;
    durations.sort();
    Ok(durations)
}

fn estimate_window_duration() -> anyhow::Result<Duration> {
    let (key, network, charger) = (SecretKey::from([1; 32]), [0; 32], ChargerId(0));
    let order = TransferOrder { driver: DriverId(0), source: charger, destination: charger, limit_wh: 0, nonce: 0 };
    let (public_key, signed) = (key.get_public_key(), key.sign(&network, order));
    let durations = time_samples(|| {
        anyhow::ensure!(public_key.verify(&network, black_box(&order), &signed.signature), "a valid signature fails");
        Ok(())
    })?;
    Ok(durations[SAMPLE_COUNT / 2] * WINDOW_SIGNATURE_COUNT)
}

fn read_memory_bytes(root: &Path) -> anyhow::Result<u64> {
    let path = root.join("proc/meminfo");
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let value =
        text.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB")?.trim().parse::<u64>().ok());
    Ok(1_024 * value.with_context(|| format!("{} has no MemTotal", path.display()))?)
}

/// Returns the 90th percentile for an append of 4 KiB. The file has no name, so nothing remains of it.
fn measure_sync_duration(directory: &Path) -> anyhow::Result<Duration> {
    let mut file =
        tempfile::tempfile_in(directory).with_context(|| format!("cannot write in {}", directory.display()))?;
    let durations = time_samples(|| Ok(file.write_all(&[1; 4_096]).and_then(|()| file.sync_data())?))?;
    Ok(durations[SAMPLE_COUNT * 9 / 10])
}

/// Includes the subdirectories, and 0 for what cannot be read.
fn measure_directory_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}

/// Changes nothing, and also works on an installed charger. A directory that does not exist yet counts as its parent.
pub fn check_board(system: &System) -> anyhow::Result<Vec<BoardCheck>> {
    let Installer { data_directory, secure_directory, unfit_file_systems, .. } = system.create_installer();
    let [data_path, secure_path] =
        [&data_directory, &secure_directory].map(|path| path.ancestors().find(|it| it.exists()).unwrap_or(path));
    let free_bytes = fs4::available_space(data_path).with_context(|| data_path.display().to_string())?;
    let disk_mb = (free_bytes + measure_directory_bytes(&data_directory)) as f64 / 1e6;
    let min_disk_mb = (DEFAULT_DISK_BUDGET_BYTES + (u64::from(Resources::LOW_DISK_MIB) << 20)) as f64 / 1e6;
    let window_s = estimate_window_duration()?.as_secs_f64();
    let mut checks = vec![
        BoardCheck::require_at_most("CPU", window_s, MAX_WINDOW_DURATION_S, "s for a full window"),
        BoardCheck::require_at_least("Memory", read_memory_bytes(system.get_root())? as f64 / 1e6, MIN_MEMORY_MB, "MB"),
        BoardCheck::require_at_least("Disk", disk_mb, min_disk_mb, "MB for the data directory"),
    ];
    for (name, path) in [("Data sync", data_path), ("Secure sync", secure_path)] {
        let duration_ms = 1e3 * measure_sync_duration(path)?.as_secs_f64();
        checks.push(BoardCheck::require_at_most(name, duration_ms, MAX_SYNC_DURATION_MS, "ms"));
    }
    let result = check_file_system(secure_path, unfit_file_systems);
    let description = result.as_ref().map_or_else(ToString::to_string, |()| "can hold the secure directory".into());
    checks.push(BoardCheck { name: "File system", is_passed: result.is_ok(), description });
    Ok(checks)
}
