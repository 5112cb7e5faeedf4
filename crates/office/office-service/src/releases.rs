//! The publication of release files.

use anyhow::{Context as _, ensure};
use cowbridge_office::{ReleaseContents, ReleasePublisher};
use cowbridge_release::{ReleaseFile, ReleaseKeys};
use serde::{Deserialize, Serialize};

use crate::imports::InputFile;
use crate::{Command, Context};

const MAX_DAY_COUNT: u32 = 365;

#[derive(Debug, Deserialize, Serialize)]
pub struct PublicationReport {
    /// Empty if no release is published.
    pub files: Vec<PublishedFileRow>,
    pub end_time: i64,
    /// Those that have not reported the newest published version.
    pub outdated_chargers: Vec<String>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PublishedFileRow {
    pub version: String,
    pub target: String,
    pub base_sha256: Option<String>,
    pub size_bytes: u32,
    /// The office lacks the file, as after a restore, so no phone can take it.
    pub is_missing: bool,
}

#[derive(Deserialize, Serialize)]
pub struct GetPublication;

impl Command for GetPublication {
    type Output = PublicationReport;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<PublicationReport> {
        let publisher = ReleasePublisher::new(&mut context.books.office);
        let (publication, outdated) = (publisher.get_publication(), publisher.list_outdated_chargers());
        let files = publication.files.into_iter().map(|file| PublishedFileRow {
            is_missing: context.books.office.get_node_mut().read_release_file(&file.root).is_none(),
            version: file.version.to_string(),
            target: file.target,
            base_sha256: file.base_hash.map(hex::encode),
            size_bytes: file.size,
        });
        let (files, directory) = (files.collect(), context.books.office.get_node().get_replica().get_directory());
        Ok(PublicationReport {
            files,
            end_time: publication.end_time,
            outdated_chargers: outdated.into_iter().map(|charger| directory.format_charger(charger)).collect(),
        })
    }
}

#[derive(Deserialize, Serialize)]
pub struct PublishRelease {
    pub files: Vec<InputFile>,
    /// The release keys. Chargers verify against their own; this check spares phones a file that all would refuse.
    pub keys: InputFile,
    pub day_count: u32,
}

fn verify_file(InputFile { name, bytes, .. }: InputFile, keys: &ReleaseKeys) -> anyhow::Result<ReleaseContents> {
    let release = ReleaseFile::decode(&bytes).and_then(|file| file.verify(keys));
    let release = release.with_context(|| format!("cannot publish {}", name.display()))?;
    let (manifest, base_hash) = (release.get_manifest(), release.get_file().get_base_hash());
    Ok(ReleaseContents { version: manifest.version, target: manifest.target.clone(), base_hash, bytes })
}

impl Command for PublishRelease {
    type Output = PublicationReport;

    fn run(self, context: &mut Context) -> anyhow::Result<PublicationReport> {
        let Self { files, keys, day_count } = self;
        ensure!((1..=MAX_DAY_COUNT).contains(&day_count), "days={day_count} is outside the range 1..={MAX_DAY_COUNT}");
        let keys = String::from_utf8_lossy(&keys.bytes).parse().with_context(|| keys.name.display().to_string())?;
        let files = files.into_iter().map(|file| verify_file(file, &keys)).collect::<anyhow::Result<Vec<_>>>()?;
        let end_time = context.time + 86_400 * i64::from(day_count);
        ReleasePublisher::new(&mut context.books.office).publish_files(&files, end_time, context.time)?;
        GetPublication.run(context)
    }
}

#[derive(Deserialize, Serialize)]
pub struct WithdrawRelease;

impl Command for WithdrawRelease {
    type Output = PublicationReport;

    fn run(self, context: &mut Context) -> anyhow::Result<PublicationReport> {
        // It always signs: a restored office may lack the publication that chargers hold.
        ReleasePublisher::new(&mut context.books.office).publish_files(&[], context.time, context.time)?;
        GetPublication.run(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::founding::{Founding, found_office};
    use crate::{Actor, Execute, OfficeDirectory, OfficeService};

    #[test]
    fn publication_shows_that_its_file_is_lost() {
        let root = tempfile::tempdir().unwrap();
        let (directory, roster) = (
            OfficeDirectory {
                path: root.path().join("office"),
                machine: crate::Machine::simulate(0, root.path().into()),
            },
            root.path().join("roster.csv"),
        );
        std::fs::write(&roster, "charger_id,valley\nA,V\nB,V\nC,V\nD,V\n").unwrap();
        found_office(&directory, Founding { roster, ..Founding::default() }, 0).unwrap();
        let is_missing =
            |service: &OfficeService| service.call(Actor::Shell, GetPublication).unwrap().files[0].is_missing;
        let service = OfficeService::open(directory.clone()).unwrap();
        let version = "0.3.1".parse().unwrap();
        let file = ReleaseContents { version, target: "target".into(), base_hash: None, bytes: vec![1; 100] };
        ReleasePublisher::new(&mut service.lock_books().office).publish_files(&[file], i64::MAX, 0).unwrap();
        assert!(!is_missing(&service));
        drop(service);
        std::fs::remove_dir_all(directory.path.join("data")).unwrap();
        assert!(is_missing(&OfficeService::open(directory).unwrap()));
    }
}
