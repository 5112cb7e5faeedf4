//! The mirror's copy of the office's data directory, and of the ballots that say which of its entries are final.
//!
//! An index names the stored copy of each file, and its length. An update appends to a copy beyond that length, or writes
//! a new copy, and then replaces the index. So an interrupted update leaves the previous state of all files.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cowbridge_node::ARCHIVE_FILE;
use cowbridge_protocol::Hash;
use cowbridge_runtime::{FileFormat, PortableFile};
use cowbridge_storage::{Disk, FileDisk, sync_parent_directory};
use serde::{Deserialize, Serialize};

use crate::backup::is_descendant;
use crate::directory::{DATA_DIRECTORY, SECURE_DIRECTORY};

pub(crate) const LEDGER_DIRECTORY: &str = "ledger";
const INDEX_FILE: &str = "index";
/// The node's register of ballots, in the secure directory. The office casts no votes, so an earlier value is safe.
pub(crate) const VOTE_GUARD_REGISTER: &str = "vote-guard";
const CHUNK_BYTES: u64 = 1 << 20;
/// The archive only grows, so an update compares only this many of its last chunks.
const COMPARED_ARCHIVE_CHUNK_COUNT: usize = 2;

#[derive(Default, Deserialize, Serialize)]
struct LedgerIndex {
    /// That of the last update that has changed anything.
    time: i64,
    /// By their names in the data directory.
    files: BTreeMap<String, StoredFile>,
    #[serde(with = "serde_bytes")]
    vote_guard: Vec<u8>,
}

impl PortableFile for LedgerIndex {
    const KIND: &'static str = "mirror-ledger";
    const VERSION: u16 = 1;
}

#[derive(Clone, Deserialize, PartialEq, Serialize)]
struct StoredFile {
    /// Random, and the suffix of the copy's name.
    id: u64,
    length: u64,
    chunk_hashes: Vec<Hash>,
    /// The source's inode and change time, if it has several chunks. A smaller file is always compared.
    source_version: Option<(u64, i64, i64)>,
}

fn format_copy_name(name: &str, id: u64) -> String {
    format!("{name}-{id:016x}")
}

/// Hashes `file` from the start of chunk `first_index` up to `length`.
fn hash_chunks(file: &File, first_index: usize, length: u64) -> io::Result<Vec<Hash>> {
    let hash_chunk = |offset: u64| {
        let mut bytes = vec![0; CHUNK_BYTES.min(length - offset) as usize];
        file.read_exact_at(&mut bytes, offset).map(|()| blake3::hash(&bytes).into())
    };
    (first_index as u64 * CHUNK_BYTES..length).step_by(CHUNK_BYTES as usize).map(hash_chunk).collect()
}

/// Copies the bytes of `source` from `start` up to `length` to the same offsets of the file at `target_path`.
fn copy_range(mut source: &File, target_path: &Path, start: u64, length: u64) -> io::Result<File> {
    let mut target = File::options().write(true).create(true).truncate(false).mode(0o600).open(target_path)?;
    source.seek(SeekFrom::Start(start))?;
    target.seek(SeekFrom::Start(start))?;
    io::copy(&mut source.take(length - start), &mut target).map(|_| target)
}

pub(crate) struct MirrorLedger {
    directory: PathBuf,
}

pub(crate) fn read_vote_guard(office_path: &Path) -> anyhow::Result<Vec<u8>> {
    Ok(FileDisk::open_read_only(&office_path.join(SECURE_DIRECTORY))?.read_register(VOTE_GUARD_REGISTER)?)
}

impl MirrorLedger {
    pub fn new(mirror_path: &Path) -> Self {
        Self { directory: mirror_path.join(LEDGER_DIRECTORY) }
    }

    /// A mirror of release 0.4.0 or earlier has no ledger directory until its first update.
    pub fn exists(&self) -> bool {
        self.directory.exists()
    }

    /// Makes the copy equal to the ledger of the office at `office_path`, durably. Nothing may change that meanwhile.
    pub fn update_from_office(&self, office_path: &Path, time: i64) -> anyhow::Result<()> {
        self.update_from(&office_path.join(DATA_DIRECTORY), read_vote_guard(office_path)?, time)
    }

    fn update_from(&self, data_directory: &Path, vote_guard: Vec<u8>, time: i64) -> anyhow::Result<()> {
        if !self.exists() {
            FileDisk::open(&self.directory)?;
        }
        let index_path = self.directory.join(INDEX_FILE);
        // Without an intact index, every file is copied again.
        let (previous, mut files) = (LedgerIndex::read(&index_path).unwrap_or_default(), BTreeMap::new());
        self.remove_failed_copies(&previous)?;
        for entry in fs::read_dir(data_directory)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let file = self.update_file(&entry.path(), &name, previous.files.get(&name));
            files.insert(name, file.with_context(|| format!("cannot copy {}", entry.path().display()))?);
        }
        if files == previous.files && vote_guard == previous.vote_guard && index_path.exists() {
            return Ok(());
        }
        sync_parent_directory(&index_path)?;
        let index = LedgerIndex { time, files, vote_guard };
        index.write(&index_path)?;
        Ok(self.list_unused_files(&index)?.iter().try_for_each(fs::remove_file)?)
    }

    /// Frees the space that a failed update has taken, without which the next one could fail too.
    fn remove_failed_copies(&self, index: &LedgerIndex) -> anyhow::Result<()> {
        let unused_files = self.list_unused_files(index)?;
        if !unused_files.is_empty() {
            // If the sync of `index` has failed, the durable index names other files.
            sync_parent_directory(&self.directory.join(INDEX_FILE))?;
        }
        Ok(unused_files.iter().try_for_each(fs::remove_file)?)
    }

    fn list_unused_files(&self, index: &LedgerIndex) -> io::Result<Vec<PathBuf>> {
        let used_names = index.files.iter().map(|(name, file)| format_copy_name(name, file.id));
        let used_paths = Vec::from_iter(used_names.chain([INDEX_FILE.into()]).map(|name| self.directory.join(name)));
        let paths = fs::read_dir(&self.directory)?.map(|entry| Ok(entry?.path()));
        paths.filter(|path| !path.as_ref().is_ok_and(|path| used_paths.contains(path))).collect()
    }

    fn update_file(&self, source_path: &Path, name: &str, stored: Option<&StoredFile>) -> io::Result<StoredFile> {
        let source = File::open(source_path)?;
        let metadata = source.metadata()?;
        let length = metadata.len();
        let source_version = (length > CHUNK_BYTES).then(|| (metadata.ino(), metadata.ctime(), metadata.ctime_nsec()));
        let is_prefix = |stored: &StoredFile| {
            let copy = self.directory.join(format_copy_name(name, stored.id)).metadata();
            if stored.length > length || !copy.is_ok_and(|copy| copy.len() >= stored.length) {
                return io::Result::Ok(false);
            }
            let first_index = match name {
                ARCHIVE_FILE => stored.chunk_hashes.len().saturating_sub(COMPARED_ARCHIVE_CHUNK_COUNT),
                _ => 0,
            };
            Ok(source_version.is_some() && stored.source_version == source_version
                || hash_chunks(&source, first_index, stored.length)? == stored.chunk_hashes[first_index..])
        };
        let mut file = match stored {
            Some(stored) if is_prefix(stored)? => StoredFile { source_version, ..stored.clone() },
            _ => StoredFile { id: rand::random(), length: 0, chunk_hashes: Vec::new(), source_version },
        };
        if file.length < length || file.length == 0 && stored != Some(&file) {
            copy_range(&source, &self.directory.join(format_copy_name(name, file.id)), file.length, length)?
                .sync_data()?;
            file.chunk_hashes.truncate((file.length / CHUNK_BYTES) as usize);
            file.chunk_hashes.extend(hash_chunks(&source, file.chunk_hashes.len(), length)?);
            file.length = length;
        }
        Ok(file)
    }

    /// Writes the files into the existing `data_directory`, and returns the time of their last update and the vote
    /// guard. Fails if one is damaged.
    pub fn extract_to(&self, data_directory: &Path) -> anyhow::Result<(i64, Vec<u8>)> {
        let index = LedgerIndex::read(&self.directory.join(INDEX_FILE))?;
        for (name, file) in &index.files {
            let path = self.directory.join(format_copy_name(name, file.id));
            let copy = File::open(&path)?;
            let is_intact = is_descendant(Path::new(name)) && hash_chunks(&copy, 0, file.length)? == file.chunk_hashes;
            ensure!(is_intact, "{} is damaged", path.display());
            copy_range(&copy, &data_directory.join(name), 0, file.length)?;
        }
        Ok((index.time, index.vote_guard))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
        let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
        entries.map(|entry| (entry.file_name().into(), fs::read(entry.path()).unwrap())).collect()
    }

    fn extract_files(ledger: &MirrorLedger) -> anyhow::Result<BTreeMap<PathBuf, Vec<u8>>> {
        let directory = tempfile::tempdir()?;
        ledger.extract_to(directory.path()).map(|_| read_files(directory.path()))
    }

    #[test]
    fn copy_follows_random_changes_and_a_failed_update_keeps_the_previous_state() {
        let [data, mirror] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (ledger, mut rng) = (MirrorLedger::new(mirror.path()), ChaCha8Rng::seed_from_u64(1));
        ledger.update_from(data.path(), Vec::new(), 0).unwrap();
        for step in 0..40_u8 {
            let previous_files = read_files(data.path());
            for path in [ARCHIVE_FILE, "journal", "snapshot"].map(|name| data.path().join(name)) {
                let mut bytes = fs::read(&path).unwrap_or_default();
                let added_length = [0, 1, CHUNK_BYTES as usize / 2][rng.random_range(0..3)];
                match rng.random_range(0..8) {
                    0 => bytes = vec![step; bytes.len() + 1],
                    1 => bytes.truncate(added_length),
                    2 => {
                        _ = fs::remove_file(path);
                        continue;
                    }
                    _ => bytes.resize(bytes.len() + added_length, step),
                }
                fs::write(path, bytes).unwrap();
            }
            // A directory cannot be copied, which interrupts the update.
            fs::create_dir(data.path().join("unreadable")).unwrap();
            fs::write(data.path().join("unreadable/entry"), "").unwrap();
            ledger.update_from(data.path(), Vec::new(), 0).unwrap_err();
            assert!(extract_files(&ledger).unwrap() == previous_files, "step={step}");
            fs::remove_dir_all(data.path().join("unreadable")).unwrap();
            ledger.update_from(data.path(), Vec::new(), 0).unwrap();
            let files = read_files(data.path());
            assert!(extract_files(&ledger).unwrap() == files, "step={step}");
            assert_eq!(ledger.directory.read_dir().unwrap().count(), files.len() + 1, "step={step}");
        }
    }

    #[test]
    fn update_writes_only_appended_bytes_and_extraction_detects_damage() {
        let [data, mirror] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let ledger = MirrorLedger::new(mirror.path());
        fs::write(data.path().join("journal"), "first").unwrap();
        ledger.update_from(data.path(), Vec::new(), 0).unwrap();
        let [path] = &ledger.list_unused_files(&LedgerIndex::default()).unwrap()[..] else { panic!("one copy exists") };
        fs::write(path, "FIRST").unwrap();
        fs::write(data.path().join("journal"), "first second").unwrap();
        ledger.update_from(data.path(), Vec::new(), 0).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "FIRST second");
        assert!(extract_files(&ledger).unwrap_err().to_string().contains("is damaged"));
    }
}
