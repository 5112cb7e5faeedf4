//! Reads a new backup back, and lets chargers prune what an earlier one holds too.

use std::path::Path;

use anyhow::{Context as _, ensure};
use cowbridge_node::{Disks, Node, provision_identity};
use cowbridge_office::{WATERMARK_DELAY_S, Watermarks};
use cowbridge_protocol::{BackupWatermark, Hash};
use cowbridge_runtime::{FileFormat, GenesisFile, PortableFile};
use cowbridge_storage::{FileDisk, MemoryDisk};
use serde::{Deserialize, Serialize};

use crate::Context;
use crate::backup::hash_file;
use crate::directory::{DATA_DIRECTORY, GENESIS_FILE};
use crate::key_backup::FileCipher;

/// In the office's directory, and in no backup: a restored office begins with two new backups.
const CANDIDATE_FILE: &str = "next-watermark";

/// The backup that gets the next watermark. Every later one includes it.
#[derive(Deserialize, Serialize)]
struct Candidate {
    network: Hash,
    contents: BackupWatermark,
}

impl PortableFile for Candidate {
    const KIND: &'static str = "watermark";
    const VERSION: u16 = 1;
}

/// Checks that the encrypted file `copy` opens to the bytes of `source`.
pub(crate) fn verify_copy(cipher: &FileCipher, source: &Path, copy: &Path) -> anyhow::Result<()> {
    let mut hasher = blake3::Hasher::new();
    cipher.decrypt_file(copy, &mut hasher).with_context(|| format!("cannot read {} back", copy.display()))?;
    ensure!(hasher.finalize() == hash_file(source)?, "{} differs from {}", copy.display(), source.display());
    Ok(())
}

/// Returns what a restore would find in a copy of the data directory. It reads every block and record.
fn inspect_ledger(context: &Context) -> anyhow::Result<BackupWatermark> {
    let (office, path, mut secure) = (&context.books.office, &context.directory.path, MemoryDisk::new());
    let identity = office.get_node().get_identity();
    provision_identity(&mut secure, identity)?;
    let disks =
        Disks { data: Box::new(FileDisk::open_read_only(&path.join(DATA_DIRECTORY))?), secure: Box::new(secure) };
    let network = GenesisFile::read(&path.join(GENESIS_FILE))?.unseal_network(identity)?;
    let mut node = Node::open(network, office.get_node().get_policy().clone(), disks)?;
    node.scrub_whole_archive();
    Ok(office.describe_backup(node.get_replica(), context.time))
}

/// Call it once a backup is complete, and its files are verified copies of the data directory as it still is.
pub(crate) fn advance_watermark(context: &mut Context) -> anyhow::Result<()> {
    let (path, network) =
        (context.directory.path.join(CANDIDATE_FILE), context.books.office.get_node().get_identity().network);
    if !context.books.office.has_prunable_entries() && !path.exists() {
        return Ok(());
    }
    let contents = inspect_ledger(context)?;
    let candidate = Candidate::read(&path).ok().filter(|it| it.network == network && contents.includes(&it.contents));
    if candidate.as_ref().is_some_and(|it| it.contents.backup_time.abs_diff(context.time) < WATERMARK_DELAY_S) {
        return Ok(());
    }
    Candidate { network, contents }.write(&path)?;
    if let Some(candidate) = candidate {
        Watermarks::new(&mut context.books.office).publish_watermark(candidate.contents, context.time)?;
    }
    Ok(())
}
