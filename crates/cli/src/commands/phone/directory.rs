//! The phone's directory: the roster file, and the files of [`Phone`].

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cowbridge_phone::{Phone, Region};
use cowbridge_protocol::ChargerId;
use cowbridge_runtime::{FileFormat, RosterFile};
use cowbridge_storage::FileDisk;

pub const ROSTER_FILE: &str = "roster";

#[derive(clap::Args)]
pub struct PhoneDirectory {
    /// The phone's directory
    #[arg(long = "directory", short = 'd', global = true, value_name = "DIR", default_value = "phone")]
    pub path: PathBuf,
}

impl PhoneDirectory {
    pub fn get_roster_path(&self) -> PathBuf {
        self.path.join(ROSTER_FILE)
    }

    /// Opens the phone, and locks its directory until it is dropped.
    pub fn open_phone(&self) -> anyhow::Result<Phone> {
        self.open_disk(FileDisk::open)
    }

    /// Opens the phone read-only, which works during a plug-in too.
    pub fn inspect_phone(&self) -> anyhow::Result<Phone> {
        self.open_disk(FileDisk::open_read_only)
    }

    fn open_disk(&self, open_disk: fn(&Path) -> io::Result<FileDisk>) -> anyhow::Result<Phone> {
        let roster_path = self.get_roster_path();
        ensure!(roster_path.exists(), "{} holds no wallet; pass --directory, or run `phone init`", self.path.display());
        let region = Region::new(RosterFile::read(&roster_path)?.build_directory()?);
        Phone::open(region, Box::new(open_disk(&self.path)?))
            .with_context(|| format!("cannot open the wallet in {}", self.path.display()))
    }
}

/// Returns the charger named `name`, if credit can be placed there.
pub fn find_usable_charger(phone: &Phone, name: &str) -> anyhow::Result<ChargerId> {
    let charger = phone.get_directory().find_charger(name).with_context(|| {
        format!("charger {name:?} is not in this phone's roster; one that joined lately appears after a plug-in")
    })?;
    ensure!(phone.is_usable(charger), "charger {name:?} is retired or convicted");
    Ok(charger)
}

/// Like [`find_usable_charger`], for comma-separated `lists`. A name may contain commas, so the longest match counts.
pub fn find_usable_chargers(phone: &Phone, lists: &[String]) -> anyhow::Result<Vec<ChargerId>> {
    let mut chargers = Vec::new();
    for list in lists {
        let mut parts = &Vec::from_iter(list.split(','))[..];
        while !parts.is_empty() {
            let is_name =
                |&count: &usize| phone.get_directory().find_charger(parts[..count].join(",").trim()).is_some();
            let (name, rest) = parts.split_at((1..=parts.len()).rfind(is_name).unwrap_or(1));
            chargers.push(find_usable_charger(phone, name.join(",").trim())?);
            parts = rest;
        }
    }
    Ok(chargers)
}
