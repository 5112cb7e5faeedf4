//! The certified snapshots that a charger knows of, and the two files that it keeps per valley.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{MAX_VALLEY_SNAPSHOT_BYTES, ReleasePiece, SnapshotDescriptor, SnapshotScope};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use cowbridge_sync::RecordSet;
use serde::{Deserialize, Serialize};

use super::proposals::{MIN_MISDATING_ROUNDS, count_entries};
use crate::piece_file::PieceFile;
use crate::replica::StoreCipher;

pub const VALLEY_SNAPSHOT_FILE: &str = "valley-snapshots";
const CATALOG_VERSION: u16 = 1;
/// Two snapshots can be certified at about the same time, and proposers then repeat either for a while.
const KNOWN_SNAPSHOT_COUNT: usize = 2;

#[derive(Clone, Deserialize, Serialize)]
pub(super) struct StoredSnapshot {
    pub descriptor: SnapshotDescriptor,
    /// Otherwise this node has built it, for a proposal.
    pub is_certified: bool,
}

#[derive(Default, Deserialize, Serialize)]
struct CatalogEntry {
    /// The newest last.
    certified: Vec<SnapshotDescriptor>,
    /// What each of the valley's files is for.
    stored: [Option<StoredSnapshot>; 2],
}

/// What a node has of one valley's snapshots. Only `entry` and the files outlive a restart.
pub(super) struct ValleyCatalog {
    entry: CatalogEntry,
    files: [PieceFile; 2],
    /// The snapshot that a proposal names, and that the node is to recompute.
    pub proposed: RefCell<Option<SnapshotDescriptor>>,
    /// The node has needed a snapshot that it lacks, for a replay or for a transfer.
    pub is_base_missing: Cell<bool>,
    /// The round in which a build has last failed, or has given another snapshot than expected.
    pub failed_round: Option<u32>,
    /// The round of the snapshot whose records the node has taken in since its start.
    pub installed_round: Option<u32>,
    /// The gaps below the end of that snapshot's records.
    pub uncovered_records: RecordSet,
    /// The node builds the valley's next snapshot.
    pub is_validated: bool,
    /// It is validated, and its next snapshot is complete. See [`crate::Replica::expects_complete_snapshot`].
    pub requires_complete: bool,
    /// Until this time the node requests snapshots for other chargers.
    pub relay_end_time: i64,
    /// While the node waits to start from the newest snapshot: its contacts since the last piece.
    pub waiting_contact_count: Option<u32>,
}

/// Orders the snapshots of one valley. Validators draft theirs in the same round, so the last may have fewer entries. Of two
/// whose rounds are far apart, a later one that has no more than the earlier one is misdated.
pub(super) fn is_superseded(old: &SnapshotDescriptor, new: &SnapshotDescriptor) -> bool {
    if old.scope.round.abs_diff(new.scope.round) < MIN_MISDATING_ROUNDS {
        return (old.scope.round, old.file.root) < (new.scope.round, new.file.root);
    }
    let get_rank = |scope: &SnapshotScope| (count_entries(scope), scope.record_end, Reverse(scope.round));
    get_rank(&old.scope) < get_rank(&new.scope)
}

impl ValleyCatalog {
    fn open(valley: &str, mut entry: CatalogEntry, disk: &dyn Disk) -> Self {
        // Release 0.5.0 stored a misdated snapshot as the newest, even after its replacement had arrived.
        if matches!(&entry.certified[..], [first, second] if is_superseded(second, first)) {
            entry.certified.reverse();
        }
        let valley_hash = blake3::hash(valley.as_bytes()).to_hex();
        let format_name = |index| format!("{VALLEY_SNAPSHOT_FILE}-{}-{index}", &valley_hash[..16]);
        Self {
            entry,
            files: [0, 1].map(|index| PieceFile::open(disk, format_name(index), MAX_VALLEY_SNAPSHOT_BYTES)),
            proposed: RefCell::default(),
            is_base_missing: Cell::default(),
            failed_round: None,
            installed_round: None,
            uncovered_records: RecordSet::new(),
            is_validated: false,
            requires_complete: false,
            relay_end_time: i64::MIN,
            waiting_contact_count: None,
        }
    }

    /// Returns the last few certified snapshots, the newest last.
    pub fn list_certified(&self) -> &[SnapshotDescriptor] {
        &self.entry.certified
    }

    pub fn get_newest(&self) -> Option<&SnapshotDescriptor> {
        self.entry.certified.last()
    }

    /// Lists the files that have any piece.
    pub fn list_stored(&self) -> impl Iterator<Item = (&StoredSnapshot, &PieceFile)> {
        let slots =
            self.entry.stored.iter().zip(&self.files).filter_map(|(stored, file)| Some((stored.as_ref()?, file)));
        slots.filter(|(stored, file)| file.get_root() == Some(&stored.descriptor.file.root))
    }

    pub fn find_file(&self, descriptor: &SnapshotDescriptor) -> Option<&PieceFile> {
        self.list_stored().find(|(stored, _)| stored.descriptor == *descriptor).map(|(_, file)| file)
    }

    /// Returns the newest certified snapshot of which the node has all logs, and if `needs_records` all the rest too.
    pub fn find_base(&self, needs_records: bool) -> Option<(&SnapshotDescriptor, &PieceFile)> {
        let certified = self.list_stored().filter(|(stored, _)| stored.is_certified);
        let complete = certified.map(|(stored, file)| (&stored.descriptor, file)).filter(|&(descriptor, file)| {
            file.has_prefix(if needs_records { descriptor.file.count_pieces() } else { descriptor.count_log_pieces() })
        });
        complete.reduce(|first, second| if is_superseded(second.0, first.0) { first } else { second })
    }

    /// Returns the snapshot that this node has built, and that is not certified yet.
    pub fn find_uncertified(&self) -> Option<&SnapshotDescriptor> {
        let is_built = |(stored, file): &(&StoredSnapshot, &PieceFile)| {
            !stored.is_certified && file.has_prefix(stored.descriptor.file.count_pieces())
        };
        self.list_stored().find(is_built).map(|(stored, _)| &stored.descriptor)
    }
}

/// By the name of the valley.
#[derive(Default)]
pub(super) struct Catalog {
    valleys: BTreeMap<String, ValleyCatalog>,
    is_dirty: bool,
}

fn name_file(file: &PieceFile, result: io::Result<()>) -> Result<(), StorageError> {
    result.map_err(|error| StorageError::from_io(file.get_name(), error))
}

impl Catalog {
    /// A damaged register reads as empty, because every certificate names its valley's snapshot again. It is authenticated
    /// like the node's own snapshot: a root in it vouches for balances.
    pub fn load(disk: &dyn Disk, cipher: &StoreCipher) -> Result<Self, StorageError> {
        let bytes = match load_value::<Vec<u8>>(disk, VALLEY_SNAPSHOT_FILE, CATALOG_VERSION) {
            Err(StorageError::Corrupt { .. }) => None,
            result => result?,
        };
        let entries = bytes.and_then(|bytes| decode::<Vec<(String, CatalogEntry)>>(&cipher.decrypt(&bytes)?).ok());
        let open_valley = |(name, entry): (String, _)| (name.clone(), ValleyCatalog::open(&name, entry, disk));
        Ok(Self { valleys: entries.into_iter().flatten().map(open_valley).collect(), is_dirty: false })
    }

    pub fn save_changes(&mut self, disk: &mut dyn Disk, cipher: &StoreCipher) -> Result<(), StorageError> {
        if !std::mem::take(&mut self.is_dirty) {
            return Ok(());
        }
        let entries = Vec::from_iter(self.valleys.iter().map(|(name, valley)| (name, &valley.entry)));
        save_value(disk, VALLEY_SNAPSHOT_FILE, CATALOG_VERSION, &cipher.encrypt(&encode(&entries)))
    }

    pub fn get_valley(&self, name: &str) -> Option<&ValleyCatalog> {
        self.valleys.get(name)
    }

    pub fn list_valleys(&self) -> impl Iterator<Item = (&str, &ValleyCatalog)> {
        self.valleys.iter().map(|(name, valley)| (name.as_str(), valley))
    }

    pub fn list_valleys_mut(&mut self) -> impl Iterator<Item = &mut ValleyCatalog> {
        self.valleys.values_mut()
    }

    pub fn open_valley(&mut self, name: &str, disk: &dyn Disk) -> &mut ValleyCatalog {
        self.valleys.entry(name.into()).or_insert_with(|| ValleyCatalog::open(name, CatalogEntry::default(), disk))
    }

    pub fn insert_certified(&mut self, name: &str, descriptor: SnapshotDescriptor, disk: &dyn Disk) {
        let CatalogEntry { certified, stored } = &mut self.open_valley(name, disk).entry;
        let built = stored.iter_mut().flatten().find(|it| !it.is_certified && it.descriptor == descriptor);
        let is_built = built.map(|built| built.is_certified = true).is_some();
        let is_new = !certified.contains(&descriptor)
            && (certified.len() < KNOWN_SNAPSHOT_COUNT || is_superseded(&certified[0], &descriptor));
        if is_new {
            let index = certified.iter().take_while(|known| is_superseded(known, &descriptor)).count();
            certified.insert(index, descriptor);
            certified.drain(..certified.len().saturating_sub(KNOWN_SNAPSHOT_COUNT));
        }
        self.is_dirty |= is_built || is_new;
    }

    /// Stores a `piece` of `descriptor`. A new snapshot takes the file that does not hold the node's base, where
    /// `needs_records` is as in [`ValleyCatalog::find_base`].
    pub fn write_piece(
        &mut self,
        (name, descriptor): (&str, &SnapshotDescriptor),
        piece: &ReleasePiece,
        needs_records: bool,
        disk: &mut dyn Disk,
    ) -> Result<(), StorageError> {
        let valley = self.open_valley(name, disk);
        let find_index = |descriptor: &SnapshotDescriptor| {
            valley.entry.stored.iter().position(|it| it.as_ref().is_some_and(|it| it.descriptor == *descriptor))
        };
        let (stored_index, base) =
            (find_index(descriptor), valley.find_base(needs_records).or(valley.find_base(false)));
        let index = stored_index.unwrap_or(usize::from(base.and_then(|(base, _)| find_index(base)) == Some(0)));
        if stored_index.is_none() {
            let is_certified = valley.entry.certified.contains(descriptor);
            valley.entry.stored[index] = Some(StoredSnapshot { descriptor: descriptor.clone(), is_certified });
        }
        let file = &mut valley.files[index];
        let is_held = file.get_root() == Some(&descriptor.file.root) && file.has_piece(piece.index);
        let result = if is_held { Ok(()) } else { file.append_piece(disk, descriptor.file, piece) };
        let result = name_file(file, result);
        self.is_dirty |= stored_index.is_none();
        result
    }

    /// Deletes the file of `name` that is older than its base.
    pub fn remove_superseded(
        &mut self,
        name: &str,
        needs_records: bool,
        disk: &mut dyn Disk,
    ) -> Result<(), StorageError> {
        let Some(valley) = self.valleys.get_mut(name) else { return Ok(()) };
        let Some(base) = valley.find_base(needs_records).map(|(base, _)| base.clone()) else { return Ok(()) };
        for (stored, file) in valley.entry.stored.iter_mut().zip(&mut valley.files) {
            if stored.take_if(|stored| is_superseded(&stored.descriptor, &base)).is_some() {
                self.is_dirty = true;
                let result = file.clear_pieces(disk);
                name_file(file, result)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::{ChargerId, FileDigest};
    use cowbridge_storage::MemoryDisk;

    use super::*;

    fn build_descriptor(round: u32, length: u32) -> SnapshotDescriptor {
        let scope =
            SnapshotScope { round, lengths: vec![(ChargerId(0), length)], record_end: 0, records_digest: [0; 8] };
        SnapshotDescriptor { scope, log_bytes: 1, file: FileDigest { size: 1, root: [0; _] } }
    }

    #[test]
    fn catalog_that_is_ordered_by_round_opens_with_the_replacement_of_a_misdated_snapshot_as_the_newest() {
        for (second_round, second_length, expected_round) in [(7_300, 100, 80), (7_300, 900, 7_300), (81, 100, 81)] {
            let certified = vec![build_descriptor(80, 500), build_descriptor(second_round, second_length)];
            let entry = CatalogEntry { certified, ..CatalogEntry::default() };
            let catalog = ValleyCatalog::open("north", entry, &MemoryDisk::new());
            assert_eq!(catalog.get_newest().map(|newest| newest.scope.round), Some(expected_round));
        }
    }
}
