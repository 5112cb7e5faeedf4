//! Which office directory may write to a mirror, and whether the mirror is still in use.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use cowbridge_protocol::Hash;
use cowbridge_runtime::{FileFormat, PortableFile};
use cowbridge_storage::sync_parent_directory;
use cowbridge_treasury::{DatabaseCopy, SessionIndex, Treasury, TreasuryError};
use serde::{Deserialize, Serialize};

use crate::backup::{MANIFEST_FILE, Manifest, get_database_file, hash_file};
use crate::directory::{SECURE_DIRECTORY, TREASURY_DIRECTORY};
use crate::mirror_ledger::MirrorLedger;
use crate::{Bookkeeper, OfficeDirectory};

/// The name of the manifest in a mirror that has been stopped. A rename needs no free space.
pub(crate) const STOPPED_MANIFEST_FILE: &str = "stopped-manifest";
/// The name of the manifest in a new mirror, until the office has stored its location.
pub(crate) const PENDING_MANIFEST_FILE: &str = "pending-manifest";
/// With the hash of its database appended, the name of an empty file in a stopped mirror. It needs no data block.
const HASH_FILE_PREFIX: &str = "treasury-hash-";
const LOCATION_FILE: &str = "mirror-location";
/// In the mirror, and with the same contents in the office, where a copy of the directory inherits it.
const OWNER_FILE: &str = "mirror-owner";

#[derive(Deserialize, Serialize)]
struct MirrorLocation(Option<PathBuf>);

impl PortableFile for MirrorLocation {
    const KIND: &'static str = "mirror";
    const VERSION: u16 = 1;
}

/// An office directory, as distinct from its copies and restores.
#[derive(Deserialize, PartialEq, Serialize)]
struct MirrorOwner {
    path: PathBuf,
    /// The inode and the creation time of the secure directory.
    id: (u64, Option<SystemTime>),
}

impl PortableFile for MirrorOwner {
    const KIND: &'static str = "owner";
    const VERSION: u16 = 1;
}

impl MirrorOwner {
    fn identify_directory(path: &Path) -> std::io::Result<Self> {
        let metadata = path.join(SECURE_DIRECTORY).metadata()?;
        Ok(Self { path: path.canonicalize()?, id: (metadata.ino(), metadata.created().ok()) })
    }

    /// Releases up to 0.3.0 did not write the file.
    fn read_from(directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = directory.join(OWNER_FILE);
        Ok(path.try_exists()?.then(|| Self::read(&path)).transpose()?)
    }

    /// A block-level copy of the owner's disk has its `id` too.
    fn has_id_of(&self, path: &Path) -> bool {
        Self::identify_directory(path).is_ok_and(|directory| directory.id == self.id)
    }

    /// Returns whether the stored path leads to the directory at `path`. Device numbers can change at a reboot, so only
    /// current ones are compared.
    fn has_path_of(&self, path: &Path) -> bool {
        let find_file_id = |path: &Path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
        find_file_id(path).is_some_and(|id| Some(id) == find_file_id(&self.path))
    }
}

/// Returns the database hash of the stopped mirror at `path`. A stop by an interrupted process may have stored none.
pub(crate) fn read_stopped_hash(path: &Path) -> anyhow::Result<Option<Hash>> {
    for entry in fs::read_dir(path)? {
        if let Some(text) = entry?.file_name().to_string_lossy().strip_prefix(HASH_FILE_PREFIX) {
            return Ok(Some(blake3::Hash::from_hex(text)?.into()));
        }
    }
    Ok(None)
}

/// A mirror as one office directory sees it.
#[derive(Clone, PartialEq)]
pub(crate) struct Mirror {
    pub office_path: PathBuf,
    pub path: PathBuf,
}

impl Mirror {
    /// Returns whether this office directory is the last one that has attached the mirror.
    fn is_owned(&self) -> bool {
        let Ok(Some(owner)) = MirrorOwner::read_from(&self.path) else { return false };
        let has_moved = || {
            !owner.has_id_of(&owner.path)
                && matches!(MirrorOwner::read_from(&self.office_path), Ok(Some(stored)) if stored == owner)
        };
        owner.has_id_of(&self.office_path) && (owner.has_path_of(&self.office_path) || has_moved())
    }

    /// A backup at the mirror's path is not the mirror, and must not be marked in its place.
    pub fn is_reachable(&self) -> bool {
        self.path.join(TREASURY_DIRECTORY).exists()
            && !Manifest::read(&self.path.join(MANIFEST_FILE)).is_ok_and(|manifest| manifest.has_database())
    }

    fn has_no_owner(&self) -> bool {
        matches!(MirrorOwner::read_from(&self.path), Ok(None))
    }

    /// Returns whether the office's database file was created before the last write to the mirror's `file`.
    fn is_office_older_than(&self, file: &Path) -> bool {
        let compare_times = || {
            let creation_time = self.office_path.join(get_database_file()).metadata()?.created()?;
            std::io::Result::Ok(creation_time < self.path.join(file).metadata()?.modified()?)
        };
        compare_times().unwrap_or(false)
    }

    /// Returns whether this directory, and not the original of which it is a copy, has set up the mirror.
    fn has_office_set_up(&self) -> bool {
        self.is_office_older_than(Path::new(MANIFEST_FILE))
    }

    /// For a restore, whose directory is newer than the mirror, and so could not take one without an owner.
    pub fn claim_if_unowned(&self) -> anyhow::Result<()> {
        if self.has_no_owner() { self.write_owner() } else { Ok(()) }
    }

    /// Returns the owner's path, if that is another office directory and still exists on this machine.
    pub fn find_other_owner(&self) -> Option<PathBuf> {
        let owner = MirrorOwner::read_from(&self.path).ok()??;
        (!owner.has_path_of(&self.office_path) && owner.has_id_of(&owner.path)).then_some(owner.path)
    }

    pub fn write_owner(&self) -> anyhow::Result<()> {
        let owner = MirrorOwner::identify_directory(&self.office_path)?;
        for directory in [&self.path, &self.office_path] {
            if !matches!(MirrorOwner::read_from(directory), Ok(Some(stored)) if stored == owner) {
                owner.write(&directory.join(OWNER_FILE))?;
            }
        }
        Ok(())
    }

    fn get_office_directory(&self) -> OfficeDirectory {
        OfficeDirectory::new(self.office_path.clone())
    }

    fn rename_manifest(&self, source: &str, target: &str) -> std::io::Result<()> {
        fs::rename(self.path.join(source), self.path.join(target))?;
        sync_parent_directory(&self.path.join(target))
    }

    /// Lets a new mirror pass as current. Call it only once the office's location of the mirror is durable.
    pub fn activate_mirror(&self) -> anyhow::Result<()> {
        self.rename_manifest(PENDING_MANIFEST_FILE, MANIFEST_FILE).context("cannot activate the new mirror")
    }

    /// Completes an `office mirror` that has failed or was killed after writing the location.
    fn complete_activation(&self) -> anyhow::Result<()> {
        if self.path.join(PENDING_MANIFEST_FILE).exists() && self.is_owned() {
            // Its fsync may have failed.
            self.get_office_directory().write_mirror_directory(Some(&self.path))?;
            self.activate_mirror()?;
        }
        Ok(())
    }

    /// Fails unless `restore` would take the directory for a mirror in use, and no other office on this machine owns
    /// it.
    fn require_availability(&self) -> anyhow::Result<()> {
        let is_stopped = self.path.join(STOPPED_MANIFEST_FILE).exists()
            || Manifest::read(&self.path.join(MANIFEST_FILE))?.has_database();
        ensure!(!is_stopped, "it has been stopped, so it needs `office mirror` with an empty directory");
        match self.find_other_owner() {
            Some(path) => bail!("it belongs to the office in {}, and this one is a copy", path.display()),
            None => Ok(()),
        }
    }

    /// Commits that only the mirror has are this office's own if it has made them, or is a copy of the one that has.
    fn take_ownership(&self, has_newer_commits: bool) -> anyhow::Result<()> {
        if self.has_no_owner() {
            // A copy is either newer than the original's last commit, or lacks it.
            ensure!(
                self.has_office_set_up() || !has_newer_commits && self.is_office_older_than(&get_database_file()),
                "it is from release 0.3.0 or earlier, which another office directory has used last, so this one is a \
                 copy. If that office is gone, run `office restore` with the mirror"
            );
        } else if has_newer_commits && !self.is_owned() {
            ensure!(
                MirrorOwner::read_from(&self.path)? == MirrorOwner::read_from(&self.office_path)?,
                "another office has taken it over and changed it. If that one is in use, never start this one again. \
                 `office restore` with the mirror takes its changes, and `office mirror` with an empty directory does not"
            );
        }
        self.write_owner()
    }

    /// Makes the writes of `treasury` reach the mirror. Returns whether the mirror's database has replaced it.
    pub fn attach_to(&self, treasury: &mut Treasury) -> Result<bool, TreasuryError> {
        let path = self.path.join(get_database_file());
        if treasury.is_mirrored_to(&path) {
            return Ok(false);
        }
        treasury.detach_mirror();
        let convert_error =
            |error: anyhow::Error| TreasuryError::Mirror { path: path.clone(), reason: format!("{error:#}") };
        self.complete_activation().and_then(|()| self.require_availability()).map_err(convert_error)?;
        treasury
            .attach_mirror(&path, &|has_newer_commits| self.take_ownership(has_newer_commits).map_err(convert_error))
    }

    /// Call it only once no office can commit to the mirror any more. It keeps an existing hash.
    fn write_stopped_hash(&self) -> anyhow::Result<()> {
        if read_stopped_hash(&self.path)?.is_some() {
            return Ok(());
        }
        let database_path = self.path.join(get_database_file());
        // Opening rolls back the hot journal of a failed commit, which changes the file.
        DatabaseCopy::open(&database_path)?;
        let hash = blake3::Hash::from_bytes(hash_file(&database_path)?);
        let path = self.path.join(format!("{HASH_FILE_PREFIX}{hash}"));
        fs::File::create(&path)?;
        Ok(sync_parent_directory(&path)?)
    }

    /// Marks the mirror as stopped, and then calls `unlink_mirror`. The other order could leave a stale mirror that
    /// passes as current. Returns false if the mark is needed and could not be written.
    pub fn stop_mirror(&self, unlink_mirror: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<bool> {
        let is_foreign = match MirrorOwner::read_from(&self.path) {
            Ok(Some(_)) => !self.is_owned(),
            // The files' times do not tell a copy from an office that has moved, and whose mirror nobody else updates.
            Ok(None) if !self.has_office_set_up() => return unlink_mirror().map(|()| false),
            _ => false,
        };
        if is_foreign {
            return unlink_mirror().map(|()| true);
        }
        let is_marked = if self.path.join(STOPPED_MANIFEST_FILE).exists() {
            unlink_mirror().map(|()| true)?
        } else {
            self.mark_and_unlink(unlink_mirror)?
        };
        if is_marked && let Err(error) = self.write_stopped_hash() {
            tracing::warn!(%error, path = %self.path.display(), "cannot store the database hash of the stopped mirror");
        }
        Ok(is_marked)
    }

    fn mark_and_unlink(&self, unlink_mirror: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<bool> {
        let is_marked = self.rename_manifest(MANIFEST_FILE, STOPPED_MANIFEST_FILE).is_ok();
        // A write whose fsync has failed has still replaced the location. If the mark stays on a linked mirror, the
        // office refuses changes until the command is repeated.
        unlink_mirror().inspect_err(|_| {
            if self.get_office_directory().read_mirror().is_ok_and(|mirror| mirror.as_ref() == Some(self)) {
                _ = self.rename_manifest(STOPPED_MANIFEST_FILE, MANIFEST_FILE);
            }
        })?;
        Ok(is_marked)
    }
}

impl Bookkeeper {
    /// Copies the ledger to the mirror. Call it before the commit that books its entries.
    pub(crate) fn mirror_ledger(&mut self, time: i64) -> Result<(), TreasuryError> {
        let Self { mirror: Some(mirror), office, treasury, .. } = self else { return Ok(()) };
        // Only an attached mirror is known to be this office's. A ledger that lacks booked entries must not replace its
        // copy.
        if !treasury.is_mirrored_to(&mirror.path.join(get_database_file()))
            || SessionIndex::new(treasury).is_ahead_of(office.get_node().get_replica())?
        {
            return Ok(());
        }
        office
            .run_with_concurrent_reads(|| MirrorLedger::new(&mirror.path).update_from_office(&mirror.office_path, time))
            .map_err(|error| TreasuryError::Mirror { path: mirror.path.clone(), reason: format!("{error:#}") })
    }
}

impl OfficeDirectory {
    pub fn read_mirror_directory(&self) -> anyhow::Result<Option<PathBuf>> {
        let path = self.path.join(LOCATION_FILE);
        Ok(if path.try_exists()? { MirrorLocation::read(&path)?.0 } else { None })
    }

    /// Returns whether this office's last `office mirror` has ended its use of the mirror at `path`.
    pub(crate) fn has_left_mirror(&self, path: &Path) -> bool {
        match MirrorLocation::read(&self.path.join(LOCATION_FILE)) {
            Ok(MirrorLocation(None)) => true,
            // A location that does not exist may be the same disk at its earlier mount point.
            Ok(MirrorLocation(Some(location))) => {
                location.canonicalize().is_ok_and(|location| Some(location) != path.canonicalize().ok())
            }
            Err(_) => false,
        }
    }

    pub(crate) fn get_mirror_at(&self, path: &Path) -> Mirror {
        Mirror { office_path: self.path.clone(), path: path.into() }
    }

    pub(crate) fn read_mirror(&self) -> anyhow::Result<Option<Mirror>> {
        Ok(self.read_mirror_directory()?.map(|path| self.get_mirror_at(&path)))
    }

    pub(crate) fn write_mirror_directory(&self, directory: Option<&Path>) -> anyhow::Result<()> {
        let location = MirrorLocation(directory.map(std::path::absolute).transpose()?);
        location.write(&self.path.join(LOCATION_FILE)).context("cannot store the mirror's location")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_linked_mirror(root: &Path) -> Mirror {
        let mirror = Mirror { office_path: root.join("office"), path: root.into() };
        fs::create_dir_all(mirror.office_path.join(SECURE_DIRECTORY)).unwrap();
        fs::write(mirror.path.join(MANIFEST_FILE), "manifest").unwrap();
        mirror.write_owner().unwrap();
        mirror.get_office_directory().write_mirror_directory(Some(root)).unwrap();
        mirror
    }

    fn list_manifests(mirror: &Mirror) -> [bool; 2] {
        [MANIFEST_FILE, STOPPED_MANIFEST_FILE].map(|name| mirror.path.join(name).exists())
    }

    #[test]
    fn mirror_is_marked_while_it_is_unlinked_and_not_after_a_failure() {
        let directory = tempfile::tempdir().unwrap();
        let mirror = create_linked_mirror(directory.path());
        let result = mirror.stop_mirror(|| {
            assert_eq!(list_manifests(&mirror), [false, true]);
            bail!("the disk is full")
        });
        assert_eq!(result.unwrap_err().root_cause().to_string(), "the disk is full");
        assert_eq!(list_manifests(&mirror), [true, false]);
    }

    #[test]
    fn mirror_stays_marked_after_a_failure_that_has_replaced_the_location() {
        let directory = tempfile::tempdir().unwrap();
        let mirror = create_linked_mirror(directory.path());
        let result = mirror.stop_mirror(|| {
            mirror.get_office_directory().write_mirror_directory(None)?;
            bail!("the fsync of the directory has failed")
        });
        assert_eq!(result.unwrap_err().root_cause().to_string(), "the fsync of the directory has failed");
        assert_eq!(list_manifests(&mirror), [false, true]);
    }
}
