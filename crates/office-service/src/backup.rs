//! Backup and restore.
//!
//! A backup holds no key and no rollback guard. The guard that stayed in place tells that a restored ledger is old, and
//! the office then signs and reports nothing new until phones have brought the rest.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use cowbridge_node::load_identity;
use cowbridge_protocol::Hash;
use cowbridge_runtime::{FileFormat, PortableFile, create_empty_directory};
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

use crate::directory::{
    CONFIG_FILE, DATA_DIRECTORY, DATABASE_FILE, GENESIS_FILE, OfficeDirectory, ROSTER_FILE, TREASURY_DIRECTORY,
};
use crate::{Command, Context};

const MANIFEST_FILE: &str = "manifest";
const PLAIN_FILES: [&str; 3] = [CONFIG_FILE, GENESIS_FILE, ROSTER_FILE];

#[derive(Deserialize, Serialize)]
pub struct BackUp {
    /// It must be empty or absent.
    pub output_directory: PathBuf,
}

#[derive(Serialize)]
pub struct RestoreReport {
    pub time: i64,
    pub is_treasury_restored: bool,
    pub replaced_directory: PathBuf,
}

/// Written last, so an interrupted backup has none.
#[derive(Deserialize, Serialize)]
struct Manifest {
    network: Hash,
    time: i64,
    /// Paths relative to the backup, with the hashes of their contents.
    files: Vec<(PathBuf, Hash)>,
}

impl PortableFile for Manifest {
    const KIND: &'static str = "backup";
    const VERSION: u16 = 1;
}

fn hash_file(path: &Path) -> anyhow::Result<Hash> {
    let hash = File::open(path).and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
    Ok(hash.with_context(|| format!("cannot read {}", path.display()))?.into())
}

/// Copies `files`, which are relative paths, durably. Each appears whole or not at all.
fn copy_files<'a>(source: &Path, target: &Path, files: impl IntoIterator<Item = &'a PathBuf>) -> anyhow::Result<()> {
    for file in files {
        let copy = |output: &mut dyn std::io::Write| std::io::copy(&mut File::open(source.join(file))?, output);
        cowbridge_runtime::write_atomically(&target.join(file), copy)
            .with_context(|| format!("cannot copy {}", file.display()))?;
    }
    Ok(())
}

impl Command for BackUp {
    type Output = ();

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let (target, directory, books) = (&self.output_directory, context.directory, &context.books);
        let _lock = create_empty_directory(target)?;
        let mut files = Vec::from(PLAIN_FILES.map(PathBuf::from));
        for entry in fs::read_dir(directory.path.join(DATA_DIRECTORY))? {
            files.push(Path::new(DATA_DIRECTORY).join(entry?.file_name()));
        }
        FileDisk::open(&target.join(DATA_DIRECTORY))?;
        copy_files(&directory.path, target, &files)?;
        let database = Path::new(TREASURY_DIRECTORY).join(DATABASE_FILE);
        FileDisk::open(&target.join(TREASURY_DIRECTORY))?;
        directory.open_treasury()?.copy_to(&target.join(&database))?;
        // Opening a directory syncs its files.
        FileDisk::open(&target.join(TREASURY_DIRECTORY))?;
        files.push(database);
        let files = files.into_iter().map(|file| hash_file(&target.join(&file)).map(|hash| (file, hash)));
        let network = books.office.get_node().get_identity().network;
        Manifest { network, time: context.time, files: files.collect::<Result<_, _>>()? }
            .write(&target.join(MANIFEST_FILE))?;
        Ok(())
    }
}

/// Deletes nothing: what it replaces moves to a new directory.
pub fn restore_office(
    directory: &OfficeDirectory,
    source: &Path,
    replace_treasury: bool,
) -> anyhow::Result<RestoreReport> {
    let target = &directory.path;
    let manifest = Manifest::read(&source.join(MANIFEST_FILE)).context("this is not a complete backup")?;
    let secure_disk = directory.lock_secure_directory()?;
    ensure!(
        manifest.network == load_identity(&secure_disk)?.network,
        "{} is from another cooperative",
        source.display()
    );
    for (file, hash) in &manifest.files {
        ensure!(
            hash_file(&source.join(file))? == *hash,
            "{} is damaged; nothing was restored",
            source.join(file).display()
        );
    }
    let restores_treasury = replace_treasury || !target.join(TREASURY_DIRECTORY).join(DATABASE_FILE).exists();
    let replaced_directory = tempfile::Builder::new().prefix("replaced-").tempdir_in(target)?.keep();
    for name in [DATA_DIRECTORY].into_iter().chain(restores_treasury.then_some(TREASURY_DIRECTORY)) {
        if target.join(name).exists() {
            fs::rename(target.join(name), replaced_directory.join(name))?;
        }
        FileDisk::open(&target.join(name))?;
    }
    let files = manifest.files.iter().map(|(file, _)| file);
    copy_files(source, target, files.filter(|file| !target.join(file).exists()))?;
    Ok(RestoreReport { time: manifest.time, is_treasury_restored: restores_treasury, replaced_directory })
}
