//! The standing alarm of an office that one failed disk could take changes from.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cowbridge_office::{Alarm, AlarmKind};
use nix::sys::stat::{major, minor};

use crate::Context;
use crate::backup::get_database_file;

/// Has a symbolic link `MAJOR:MINOR` to the sysfs directory of each block device.
const BLOCK_DEVICES_DIRECTORY: &str = "/sys/dev/block";

/// Returns the whole disks below the sysfs directory `device`, through partitions, volumes and arrays. A device that sysfs
/// lacks, such as that of a network file system, is its own disk.
fn list_disks(device: &Path) -> BTreeSet<PathBuf> {
    let Ok(device) = device.canonicalize() else { return [device.into()].into() };
    if device.join("partition").exists() {
        return list_disks(&device.join(".."));
    }
    let members = device.join("slaves").read_dir().into_iter().flatten().flatten();
    let disks = BTreeSet::from_iter(members.flat_map(|member| list_disks(&member.path())));
    if disks.is_empty() { [device].into() } else { disks }
}

fn list_database_disks(directory: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let device_id = directory.join(get_database_file()).metadata()?.dev();
    Ok(list_disks(&Path::new(BLOCK_DEVICES_DIRECTORY).join(format!("{}:{}", major(device_id), minor(device_id)))))
}

pub(crate) fn find_mirror_alarm(context: &Context) -> anyhow::Result<Option<Alarm>> {
    let problem = match &context.books.mirror {
        None => "The office has no mirror".into(),
        Some(mirror) => match list_database_disks(&mirror.path) {
            Ok(disks) if disks.is_disjoint(&list_database_disks(&mirror.office_path)?) => return Ok(None),
            Ok(_) => format!("The mirror {} is on the office's own disk", mirror.path.display()),
            Err(_) => format!("The mirror {} is unreachable", mirror.path.display()),
        },
    };
    let message =
        format!("{problem}, so one disk failure can lose payments and blocks. Keep `office mirror` on another disk");
    Ok(Some(Alarm { kind: AlarmKind::NoMirror, subject: "office".into(), message }))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn partitions_and_volumes_resolve_to_their_disks() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        for name in ["sda/sda1", "sda/sda2", "sdb/slaves", "md0/slaves", "dm-0/slaves"] {
            fs::create_dir_all(root.join(name)).unwrap();
        }
        for name in ["sda/sda1/partition", "sda/sda2/partition"] {
            fs::write(root.join(name), "").unwrap();
        }
        for (target, link) in [("sda/sda2", "md0/slaves/sda2"), ("sdb", "md0/slaves/sdb"), ("md0", "dm-0/slaves/md0")] {
            symlink(root.join(target), root.join(link)).unwrap();
        }
        for (device, expected) in
            [("sda/sda1", &["sda"][..]), ("sdb", &["sdb"]), ("dm-0", &["sda", "sdb"]), ("0:41", &["0:41"])]
        {
            let expected = BTreeSet::from_iter(expected.iter().map(|name| root.join(name)));
            assert_eq!(list_disks(&root.join(device)), expected, "device={device}");
        }
    }
}
