//! The published release files. A node stores and relays all of them, whichever it can install. They are disposable:
//! phones bring back what is lost.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;

use cowbridge_protocol::{Directory, Hash, PieceTree, Publication, PublishedFile, ReleasePiece, SoftwareVersion};
use cowbridge_storage::Disk;
use cowbridge_sync::{MissingPieces, ReleaseInventory};

use crate::piece_file::PieceFile;

/// With less free space no piece is stored, because a failed write of the journal stops the sales. A whole publication
/// between two measurements takes only a quarter of it.
const MIN_FREE_BYTES: u64 = 4 * Publication::MAX_BYTES;

/// The executable that a charger runs.
#[derive(Clone, Debug)]
pub struct InstalledBuild {
    pub version: SoftwareVersion,
    pub target: String,
    pub executable_hash: Hash,
}

pub(crate) struct ReleaseStore {
    files: [PieceFile; Publication::MAX_FILE_COUNT],
    installed_build: Option<InstalledBuild>,
    /// The disk may be full, and the ledger needs what is left of it. No more pieces are taken until a restart.
    has_write_failed: bool,
    is_disk_low: bool,
}

impl ReleaseStore {
    pub fn open(disk: &dyn Disk) -> Self {
        let open_file = |index| PieceFile::open(disk, format!("release-{index}"), Publication::MAX_BYTES as u32);
        let files = std::array::from_fn(open_file);
        Self { files, installed_build: None, has_write_failed: false, is_disk_low: false }
    }

    pub fn set_free_disk_bytes(&mut self, byte_count: u64) {
        self.is_disk_low = byte_count < MIN_FREE_BYTES;
    }

    fn can_store_pieces(&self) -> bool {
        !self.has_write_failed && !self.is_disk_low
    }

    pub fn set_installed_build(&mut self, build: InstalledBuild) {
        self.installed_build = Some(build);
    }

    fn is_installable(&self, file: &PublishedFile) -> bool {
        self.installed_build.as_ref().is_some_and(|build| {
            file.version > build.version
                && file.target == build.target
                && file.base_hash.is_none_or(|hash| hash == build.executable_hash)
        })
    }

    fn find_file_index(&self, root: Option<&Hash>) -> Option<usize> {
        self.files.iter().position(|stored| stored.get_root() == root)
    }

    pub fn find_missing_pieces(&self, file: &PublishedFile) -> Option<MissingPieces> {
        let stored = self.find_file_index(Some(&file.root)).map(|index| &self.files[index]);
        MissingPieces::new(file, |index| stored.is_some_and(|stored| stored.has_piece(index)))
    }

    /// Lists the complete files that can replace the installed build, newest first.
    pub fn list_installable_files(&self, publication: &Publication) -> Vec<PublishedFile> {
        let mut files = publication.files.clone();
        files.retain(|file| self.is_installable(file) && self.find_missing_pieces(file).is_none());
        files.sort_by_key(|file| Reverse(file.version));
        files
    }

    /// Returns `None` if no file is published. The files that this node can install come first.
    pub fn take_inventory(&self, directory: &Directory) -> Option<ReleaseInventory> {
        let publication = directory.get_publication().filter(|publication| !publication.files.is_empty())?;
        let mut files = Vec::from_iter(publication.files.iter().filter(|_| self.can_store_pieces()));
        files.sort_by_key(|file| !self.is_installable(file));
        Some(ReleaseInventory {
            publication: directory.get_publication_record().cloned(),
            files: files.into_iter().filter_map(|file| self.find_missing_pieces(file)).collect(),
        })
    }

    pub fn read_piece(&mut self, disk: &dyn Disk, file: &PublishedFile, index: u32) -> Option<Arc<ReleasePiece>> {
        self.files[self.find_file_index(Some(&file.root))?].read_piece(disk, file.get_digest(), index).map(Arc::new)
    }

    pub fn read_file(&mut self, disk: &dyn Disk, file: &PublishedFile) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(file.size as usize);
        // It continues after a damaged piece, so that one pass finds them all.
        for piece in (0..file.count_pieces()).filter_map(|index| self.read_piece(disk, file, index)) {
            bytes.extend_from_slice(&piece.bytes);
        }
        (bytes.len() == file.size as usize).then_some(bytes)
    }

    /// Deletes the files that `publication` does not list.
    pub fn remove_withdrawn_files(&mut self, disk: &mut dyn Disk, publication: &Publication) {
        for stored in &mut self.files {
            if stored.get_root().is_some_and(|root| publication.find_file(root).is_none())
                && let Err(error) = stored.clear_pieces(disk)
            {
                tracing::warn!(%error, "cannot delete a release file");
            }
        }
    }

    /// Stores a verified piece from a phone. A failed write frees the space of all files, and does not stop the node.
    pub fn receive_piece(&mut self, disk: &mut dyn Disk, publication: &Publication, piece: &ReleasePiece) {
        if self.can_store_pieces()
            && let Err(error) = self.write_piece(disk, publication, piece)
        {
            tracing::error!(%error, "cannot store a release piece; no release is stored until the next start");
            self.has_write_failed = true;
            self.remove_withdrawn_files(disk, &Publication::default());
        }
    }

    /// Stores a whole file of `publication`, and replaces its damaged pieces.
    pub fn write_file(&mut self, disk: &mut dyn Disk, publication: &Publication, tree: &PieceTree) -> io::Result<()> {
        if publication.find_file(&tree.get_root()).and_then(|file| self.read_file(disk, file)).is_some() {
            return Ok(());
        }
        tree.list_pieces().try_for_each(|piece| self.write_piece(disk, publication, &piece))
    }

    fn write_piece(&mut self, disk: &mut dyn Disk, publication: &Publication, piece: &ReleasePiece) -> io::Result<()> {
        self.remove_withdrawn_files(disk, publication);
        let index = self.find_file_index(Some(&piece.root)).or_else(|| self.find_file_index(None));
        match index.zip(publication.find_file(&piece.root)) {
            Some((index, file)) if !self.files[index].has_piece(piece.index) => {
                self.files[index].append_piece(disk, file.get_digest(), piece)
            }
            _ => Ok(()),
        }
    }
}
