//! Backups, and the mirror: a backup whose treasury database stays current.
//!
//! A backup holds no rollback guard.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use cowbridge_protocol::Hash;
use cowbridge_runtime::{FileFormat, PortableFile, create_empty_directory, write_atomically};
use cowbridge_storage::FileDisk;
use serde::{Deserialize, Serialize};

use crate::directory::{DATA_DIRECTORY, DATABASE_FILE, GENESIS_FILE, ROSTER_FILE, TREASURY_DIRECTORY};
use crate::key_backup::encrypt_keys;
use crate::{Command, Context, OfficeDirectory};

pub(crate) const MANIFEST_FILE: &str = "manifest";
pub(crate) const KEY_FILE: &str = "key.age";
const MIRROR_FILE: &str = "mirror-location";
const MIN_PASSPHRASE_LENGTH: usize = 12;

/// Written last, so an interrupted backup has none.
#[derive(Deserialize, Serialize)]
pub(crate) struct Manifest {
    pub network: Hash,
    pub time: i64,
    /// Paths relative to the backup, with the hashes of their contents. A mirror's database is not among them.
    pub files: Vec<(PathBuf, Hash)>,
}

impl PortableFile for Manifest {
    const KIND: &'static str = "backup";
    const VERSION: u16 = 1;
}

#[derive(Deserialize, Serialize)]
struct MirrorLocation(Option<PathBuf>);

impl PortableFile for MirrorLocation {
    const KIND: &'static str = "mirror";
    const VERSION: u16 = 1;
}

impl OfficeDirectory {
    pub fn read_mirror_directory(&self) -> anyhow::Result<Option<PathBuf>> {
        let path = self.path.join(MIRROR_FILE);
        Ok(if path.try_exists()? { MirrorLocation::read(&path)?.0 } else { None })
    }

    pub(crate) fn read_mirror_database_path(&self) -> anyhow::Result<Option<PathBuf>> {
        Ok(self.read_mirror_directory()?.map(|directory| directory.join(get_database_file())))
    }

    pub(crate) fn write_mirror_directory(&self, directory: Option<&Path>) -> anyhow::Result<()> {
        Ok(MirrorLocation(directory.map(std::path::absolute).transpose()?).write(&self.path.join(MIRROR_FILE))?)
    }
}

/// Returns the database's path relative to an office or a backup.
pub(crate) fn get_database_file() -> PathBuf {
    Path::new(TREASURY_DIRECTORY).join(DATABASE_FILE)
}

pub(crate) fn hash_file(path: &Path) -> anyhow::Result<Hash> {
    let hash = File::open(path).and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
    Ok(hash.with_context(|| format!("cannot read {}", path.display()))?.into())
}

/// The target appears whole and durably, or not at all.
pub(crate) fn copy_file(source: &Path, target: &Path) -> anyhow::Result<()> {
    let result = write_atomically(target, |output| std::io::copy(&mut File::open(source)?, output));
    result.map(drop).with_context(|| format!("cannot copy {}", source.display()))
}

#[derive(Deserialize, Serialize)]
pub struct BackUp {
    /// It must be empty or absent.
    pub output_directory: PathBuf,
    /// Encrypts the key. The default is the office's own passphrase.
    pub passphrase: Option<String>,
}

impl BackUp {
    fn write_backup(self, context: &Context, is_mirror: bool) -> anyhow::Result<()> {
        let (source, target) = (&context.directory.path, &self.output_directory);
        let is_long = self.passphrase.as_ref().is_none_or(|text| text.chars().count() >= MIN_PASSPHRASE_LENGTH);
        ensure!(is_long, "the passphrase has fewer than {MIN_PASSPHRASE_LENGTH} characters");
        let _lock = create_empty_directory(target)?;
        let mut files = Vec::from([GENESIS_FILE, ROSTER_FILE].map(PathBuf::from));
        for entry in fs::read_dir(source)? {
            let file = PathBuf::from(entry?.file_name());
            files.extend(file.extension().is_some_and(|suffix| suffix == "toml" || suffix == "json").then_some(file));
        }
        for entry in fs::read_dir(source.join(DATA_DIRECTORY))? {
            files.push(Path::new(DATA_DIRECTORY).join(entry?.file_name()));
        }
        [DATA_DIRECTORY, TREASURY_DIRECTORY]
            .iter()
            .try_for_each(|name| FileDisk::open(&target.join(name)).map(drop))?;
        files.iter().try_for_each(|file| copy_file(&source.join(file), &target.join(file)))?;
        // The command's own connection is inside a transaction.
        context.directory.open_treasury()?.copy_to(&target.join(get_database_file()))?;
        // Opening a directory syncs its files.
        FileDisk::open(&target.join(TREASURY_DIRECTORY))?;
        let identity = context.books.office.get_node().get_identity();
        let unissued_keys = context.directory.read_unissued_keys(&context.books.office)?;
        let key = encrypt_keys(identity, &unissued_keys, self.passphrase)?;
        write_atomically(&target.join(KEY_FILE), |output| output.write_all(&key))?;
        let files = files.into_iter().chain([KEY_FILE.into()]).chain((!is_mirror).then(get_database_file));
        let files =
            files.map(|file| hash_file(&target.join(&file)).map(|hash| (file, hash))).collect::<Result<_, _>>()?;
        Ok(Manifest { network: identity.network, time: context.time, files }.write(&target.join(MANIFEST_FILE))?)
    }
}

impl Command for BackUp {
    type Output = ();

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        self.write_backup(context, false)
    }
}

/// Writes a backup and keeps its database current, or with `None` stops. It works while the present mirror fails.
#[derive(Deserialize, Serialize)]
pub struct SetMirror(pub Option<BackUp>);

impl Command for SetMirror {
    type Output = ();
    const NEEDS_MIRROR: bool = false;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let (previous, next) =
            (context.directory.read_mirror_directory()?, self.0.as_ref().map(|backup| backup.output_directory.clone()));
        // The previous mirror may be unreachable, and then has not shown that this office is current.
        if !context.books.get_mirror_path().is_some_and(|path| context.books.treasury.is_mirrored_to(&path)) {
            context.books.office.note_missing_mirror()?;
        }
        self.0.map(|backup| backup.write_backup(context, true)).transpose()?;
        if let Some(Err(error)) = previous.as_deref().map(convert_to_backup) {
            tracing::warn!(%error, "the previous mirror is unreachable; delete it if it comes back");
        }
        context.directory.write_mirror_directory(next.as_deref())
    }
}

/// Makes a mirror that is no longer kept current an ordinary backup, so that a restore does not take it for complete.
fn convert_to_backup(directory: &Path) -> anyhow::Result<()> {
    let mut manifest = Manifest::read(&directory.join(MANIFEST_FILE))?;
    manifest.files.push((get_database_file(), hash_file(&directory.join(get_database_file()))?));
    Ok(manifest.write(&directory.join(MANIFEST_FILE))?)
}
