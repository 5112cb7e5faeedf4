//! Joins the release store with the publication in the directory and with the data disk.

use cowbridge_protocol::{Hash, PieceTree, Publication, PublishedFile, ReleasePiece};
use cowbridge_storage::StorageError;
use cowbridge_sync::{ContactError, Link, ReleaseInventory, Salt, verify_release_piece};

use crate::{InstalledBuild, Node, NodeError};

impl Node {
    /// The node then requests first the release files that can replace `build`.
    pub fn set_installed_build(&mut self, build: InstalledBuild) {
        self.releases.set_installed_build(build);
    }

    /// While little space is free in the data directory, the node neither requests nor stores release pieces.
    pub fn set_free_disk_bytes(&mut self, byte_count: u64) {
        self.releases.set_free_disk_bytes(byte_count);
        self.store.set_free_disk_bytes(byte_count);
    }

    /// Lists the complete release files that can replace the installed build, newest first. That is only the office's
    /// claim: the caller must verify a file's signatures, and rely on its manifest.
    pub fn list_complete_releases(&self) -> Vec<PublishedFile> {
        let publication = self.replica.get_directory().get_publication();
        publication.map_or(Vec::new(), |publication| self.releases.list_installable_files(publication))
    }

    /// Returns whether a release is published, and all of its files are complete here.
    pub fn holds_publication(&self) -> bool {
        let files = self.replica.get_directory().get_publication().map_or(&[][..], |publication| &publication.files);
        !files.is_empty() && files.iter().all(|file| self.releases.find_missing_pieces(file).is_none())
    }

    /// Returns `None` if a piece is missing or damaged. The node then requests that piece from phones.
    pub fn read_release_file(&mut self, root: &Hash) -> Option<Vec<u8>> {
        let file = self.replica.get_directory().get_publication()?.find_file(root)?;
        self.releases.read_file(self.replica.get_data_disk(), file)
    }

    /// Stores a file of the `publication` that the office is about to sign.
    pub fn write_release_file(&mut self, publication: &Publication, tree: &PieceTree) -> Result<(), NodeError> {
        let result = self.releases.write_file(self.replica.get_data_disk_mut(), publication, tree);
        Ok(result.map_err(|error| StorageError::from_io("release-*", error))?)
    }

    /// Returns whether the phone has been asked for pieces.
    pub(super) fn begin_release_exchange(&mut self, link: &mut Link) -> bool {
        let Some(publication) = self.replica.get_directory().get_publication().cloned() else { return false };
        self.releases.remove_withdrawn_files(self.replica.get_data_disk_mut(), &publication);
        self.releases
            .take_inventory(self.replica.get_directory())
            .is_some_and(|inventory| inventory.begin_exchange(link))
    }

    pub(super) fn receive_release_piece(&mut self, piece: &ReleasePiece) -> Result<(), ContactError> {
        if let Some(publication) = self.replica.get_directory().get_publication().cloned()
            && verify_release_piece(&publication, piece)?
        {
            self.releases.receive_piece(self.replica.get_data_disk_mut(), &publication, piece);
        }
        Ok(())
    }

    pub(super) fn send_release_pieces(&mut self, link: &mut Link, phone: &ReleaseInventory, salt: &Salt) {
        if let Some(publication) = self.replica.get_directory().get_publication() {
            let disk = self.replica.get_data_disk();
            phone.send_requested_pieces(link, publication, salt, |file, index| {
                self.releases.read_piece(disk, file, index)
            });
        }
    }
}
