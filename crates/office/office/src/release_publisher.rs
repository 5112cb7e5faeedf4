//! Publishes release files for phones to carry, and withdraws them at the publication's end.

use cowbridge_protocol::{ChargerId, Hash, PieceTree, PublicRecord, Publication, PublishedFile, SoftwareVersion};

use crate::{Fleet, Office, OfficeError, PendingLogs};

/// An encoded release file, and what its manifest says.
pub struct ReleaseContents {
    pub version: SoftwareVersion,
    pub target: String,
    pub base_hash: Option<Hash>,
    pub bytes: Vec<u8>,
}

pub struct ReleasePublisher<'a> {
    office: &'a mut Office,
}

impl<'a> ReleasePublisher<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// Returns an empty publication if there is none.
    pub fn get_publication(&self) -> Publication {
        let publication = self.office.get_node().get_replica().get_directory().get_publication();
        publication.map(|publication| Publication::clone(publication)).unwrap_or_default()
    }

    /// Replaces the publication. Smaller files travel first.
    pub fn publish_files(&mut self, files: &[ReleaseContents], end_time: i64, time: i64) -> Result<(), OfficeError> {
        let trees = Vec::from_iter(files.iter().map(|file| PieceTree::new(&file.bytes)));
        let mut files = Vec::from_iter(files.iter().zip(&trees).map(|(file, tree)| PublishedFile {
            version: file.version,
            target: file.target.clone(),
            base_hash: file.base_hash,
            size: file.bytes.len().try_into().unwrap_or(u32::MAX),
            root: tree.get_root(),
        }));
        files.sort_by_key(|file| (file.size, file.root));
        files.dedup();
        let publication = Publication { end_time, files };
        if !publication.is_within_limits() {
            let (file_count, byte_count) = (publication.files.len(), publication.sum_bytes());
            return Err(OfficeError::PublicationTooLarge { file_count, byte_count });
        }
        trees.iter().try_for_each(|tree| self.office.node.write_release_file(&publication, tree))?;
        self.office.sign_public(&PublicRecord::PublishRelease(publication), time).map(drop)
    }

    /// Lists the issued, active chargers that have not reported the newest published version.
    pub fn list_outdated_chargers(&self) -> Vec<ChargerId> {
        let Some(version) = self.get_publication().files.iter().map(|file| file.version).max() else {
            return Vec::new();
        };
        let is_outdated = |&charger: &ChargerId| {
            !PendingLogs::new(self.office).is_unissued(charger)
                && Fleet::new(self.office)
                    .find_charger_report(charger)
                    .is_none_or(|(report, _)| report.software_version < version)
        };
        self.office.list_active_chargers().filter(is_outdated).collect()
    }

    /// The chargers' reports end no publication: a charger that has lost its build may be unable to write a report.
    pub(crate) fn withdraw_expired_files(&mut self, time: i64) -> Result<(), OfficeError> {
        let Publication { end_time, files } = self.get_publication();
        if time < end_time || files.is_empty() { Ok(()) } else { self.publish_files(&[], time, time) }
    }
}
