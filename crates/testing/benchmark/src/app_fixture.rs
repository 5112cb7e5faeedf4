//! A full-size charger and a phone with a full relay cache, for the benchmark of the driver's app.

use std::fs;
use std::path::Path;

use anyhow::Result;
use cowbridge_phone::{BackupFile, PortableFile};
use cowbridge_storage::Disk;
use indicatif::ProgressIterator;

use crate::contact::measure_contact;
use crate::origin::DAY_S;
use crate::worker::Worker;
use crate::{Benchmark, FULL_WINDOW_S};

/// The phone ends up this long ahead of the charger on half of the logs, and as far behind on the others.
const DIVERGENCE_S: i64 = 2 * DAY_S;

impl Benchmark {
    /// Writes the phone's files to `directory`, as the app stores them.
    pub fn write_app_fixture(&mut self, worker: &mut Worker, directory: &Path) -> Result<()> {
        let (world, disk) = (&mut self.world, &self.phone_disks[0]);
        let mut phone = world.open_phone(disk, false)?;
        for _ in (0..(i64::from(self.arguments.days) * DAY_S / FULL_WINDOW_S) as usize).progress() {
            world.advance_time(FULL_WINDOW_S);
            world.load_phone(&mut phone, &world.collect_updates(0, 1))?;
            measure_contact(world, &mut phone, worker)?;
            phone.save_relay(world.get_time())?;
        }
        world.advance_time(DIVERGENCE_S);
        world.load_phone(&mut phone, &world.collect_updates(0, 2))?;
        phone.save_relay(world.get_time())?;
        let mut courier = world.open_phone(&self.phone_disks[1], false)?;
        world.load_phone(&mut courier, &world.collect_updates(1, 2))?;
        for _ in 0..DIVERGENCE_S / FULL_WINDOW_S {
            measure_contact(world, &mut courier, worker)?;
        }

        fs::create_dir(directory)?;
        fs::write(directory.join("roster"), BackupFile::new(&phone).roster.encode_file())?;
        let mut files =
            Vec::from(["wallet", "receipts", "closes", "relay", "public-log-0", "public-log-1"].map(String::from));
        let mut reopened = world.open_phone(disk, false)?;
        while let Some(file) = reopened.get_next_relay_file() {
            files.push(file);
            reopened.load_relay_partition()?;
        }
        files.iter().try_for_each(|file| Ok(fs::write(directory.join(file), disk.read(file)?)?))
    }
}
