//! What the office takes from the machine that it runs on, besides its directory and its clock.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const SIMULATED_BOOT_TIME: i64 = 1_700_000_000;

/// The default is the real machine. Clones share a simulated one.
#[derive(Clone, Default)]
pub struct Machine(Option<Arc<SimulatedMachine>>);

struct SimulatedMachine {
    lease_directory: PathBuf,
    rng: Mutex<StdRng>,
}

impl Machine {
    /// For tests only: `seed` determines every key and epoch.
    pub fn simulate(seed: u64, lease_directory: PathBuf) -> Self {
        Self(Some(Arc::new(SimulatedMachine { lease_directory, rng: StdRng::seed_from_u64(seed).into() })))
    }

    /// Returns a directory that a reboot empties.
    pub fn get_lease_directory(&self) -> &Path {
        self.0.as_ref().map_or(Path::new(SHARED_MEMORY_DIRECTORY), |machine| &machine.lease_directory)
    }

    /// Returns the kernel's wall clock less its uptime. Only a step of the clock changes it; slewing and suspending do
    /// not.
    pub(crate) fn read_boot_time(&self) -> io::Result<i64> {
        if self.0.is_some() {
            return Ok(SIMULATED_BOOT_TIME);
        }
        let text = fs::read_to_string("/proc/stat")?;
        let boot_time = text.lines().find_map(|line| line.strip_prefix("btime ")?.parse().ok());
        boot_time.ok_or_else(|| io::Error::other("/proc/stat has no btime"))
    }

    pub(crate) fn draw_random<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.0.as_ref().map_or_else(rand::random, |machine| machine.rng.lock().random())
    }
}
