use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use cowbridge_storage::frames::{FRAME_OVERHEAD, encode_frame, read_frames};
use cowbridge_storage::{
    Disk, FaultKind, FaultPlan, FaultTiming, FileDisk, FramePool, MemoryDisk, StorageError, load_value, save_value,
};

fn check_disk_contract(disk: &mut dyn Disk) {
    assert_eq!(disk.read("log").unwrap(), b"");
    assert_eq!(disk.read_at("log", 0, 0).unwrap(), b"");
    assert_eq!(disk.append("log", b"abc").unwrap(), 0);
    assert_eq!(disk.append("log", b"def").unwrap(), 3);
    disk.sync("log").unwrap();
    assert_eq!(disk.read_at("log", 2, 4).unwrap(), b"cdef");
    assert_eq!(disk.read_at("log", 2, usize::MAX).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    disk.truncate("log", 2).unwrap();
    disk.truncate("log", 9).unwrap();
    assert_eq!(disk.get_size("log").unwrap(), 2);
    disk.replace("log", b"x").unwrap();
    assert_eq!(disk.append("log", b"y").unwrap(), 1);
    assert_eq!(disk.read("log").unwrap(), b"xy");
    assert_eq!(disk.get_written_bytes(), 8);
    disk.replace("other", b"z").unwrap();
    disk.rename("other", "log").unwrap();
    assert_eq!([disk.read("log").unwrap(), disk.read("other").unwrap()], [&b"z"[..], b""]);
    assert_eq!(disk.rename("other", "log").unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.read_register("register").unwrap(), b"");
    for (byte, length) in (0..).zip([10, 5_000, 3, 0, 2_000_000, 7, 9]) {
        disk.write_register("register", &vec![byte; length]).unwrap();
        assert!(disk.read_register("register").unwrap() == vec![byte; length], "length={length}");
    }
}

#[test]
fn both_disks_meet_the_contract() {
    check_disk_contract(&mut MemoryDisk::new());
    check_disk_contract(&mut FileDisk::open(tempfile::tempdir().unwrap().path()).unwrap());
}

#[test]
fn reader_of_a_growing_file_returns_its_bytes_for_interleaved_streams() {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let mut disk = FileDisk::open(directory.path()).unwrap();
    disk.sync("log").unwrap();
    let (read, mut expected, mut offsets) = (disk.open_reader("log").unwrap(), Vec::new(), [0; 20]);
    for step in 0..20_000 {
        if step % 100 == 0 {
            let bytes = Vec::from_iter((0..2_000).map(|_| random.random::<u8>()));
            disk.append("log", &bytes).unwrap();
            expected.extend(bytes);
        }
        let offset = &mut offsets[random.random_range(0..20)];
        let length = random.random_range(1..if step % 50 == 0 { 40_000 } else { 900 });
        let result = read(*offset as u64, length).map_err(|error| error.kind());
        assert!(
            result.as_deref() == expected.get(*offset..*offset + length).ok_or(&ErrorKind::UnexpectedEof),
            "step={step}"
        );
        *offset = if result.is_ok() {
            *offset + length + random.random_range(0..2) * 3_000
        } else {
            random.random_range(0..expected.len())
        };
    }
}

#[test]
fn pooled_file_behaves_like_an_owned_one() {
    let (mut random, mut disks) = (ChaCha8Rng::seed_from_u64(1), [MemoryDisk::new(), MemoryDisk::new()]);
    disks.iter_mut().for_each(|disk| _ = disk.append("log", b"earlier bytes").unwrap());
    disks[1].share_frames("log", &FramePool::default());
    for step in 0..2_000 {
        let size = disks[0].get_size("log").unwrap();
        let (operation, offset) = (random.random_range(0..10), random.random_range(0..=size));
        let frames = [encode_frame(&vec![7; random.random_range(0..4)]), encode_frame(&[step as u8; 20])].concat();
        for disk in &mut disks {
            match operation {
                0 => disk.truncate("log", offset).unwrap(),
                1 => disk.lose_unsynced(step),
                2 if offset < size => disk.flip_bit("log", offset * 8),
                3 => _ = disk.append("log", &frames[..offset as usize % frames.len()]).unwrap(),
                4 => disk.sync("log").unwrap(),
                _ => _ = disk.append("log", &frames).unwrap(),
            }
        }
        let [expected, actual] =
            disks.each_ref().map(|disk| (disk.read("log").ok(), disk.read_at("log", offset, 30).ok()));
        assert_eq!(actual, expected, "step={step}");
    }
}

#[test]
fn pool_holds_equal_frames_once() {
    let (pool, first, second) = (FramePool::default(), encode_frame(b"first"), encode_frame(b"second"));
    for bytes in [[&first[..], &second].concat(), [&second[..], &first].concat()] {
        let mut disk = MemoryDisk::new();
        disk.share_frames("log", &pool);
        disk.append("log", &bytes).unwrap();
        assert_eq!(disk.read("log").unwrap(), bytes);
    }
    assert_eq!(pool.count_bytes(), first.len() + second.len());
}

#[test]
fn file_disk_is_private_and_has_one_writer() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("nested/data");
    assert_eq!(FileDisk::open_read_only(&path).unwrap_err().kind(), ErrorKind::NotFound);
    let mut writer = FileDisk::open(&path).unwrap();
    writer.replace("key", b"secret").unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    assert_eq!(path.join("key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(FileDisk::open(&path).unwrap_err().to_string().contains("in use by another process"));

    let mut reader = FileDisk::open_read_only(&path).unwrap();
    assert_eq!(reader.replace("key", b"").unwrap_err().kind(), ErrorKind::PermissionDenied);
    assert_eq!(reader.read("key").unwrap(), b"secret");
    drop(writer);
    assert_eq!(FileDisk::open(&path).unwrap().read("key").unwrap(), b"secret");
}

#[test]
fn power_loss_damages_only_unsynced_bytes() {
    let mut disk = MemoryDisk::new();
    disk.append("log", b"a").unwrap();
    disk.sync("log").unwrap();
    disk.append("log", b"bc").unwrap();
    let outcomes: BTreeSet<Vec<u8>> = (0..200)
        .map(|seed| {
            let copy = disk.copy_contents();
            copy.lose_unsynced(seed);
            copy.read("log").unwrap()
        })
        .collect();
    assert_eq!(outcomes, ["a", "a\0", "a\0\0", "ab", "ab\0", "abc"].map(Vec::from).into());
}

#[test]
fn discarded_file_keeps_only_its_size() {
    let mut disk = MemoryDisk::new();
    disk.append("log", b"ab").unwrap();
    disk.discard_file("log");
    assert_eq!(disk.append("log", b"c").unwrap(), 2);
    assert_eq!(disk.get_size("log").unwrap(), 3);
    assert_eq!(disk.read("log").unwrap(), [0; 3]);
    assert_eq!(disk.list_files(), ["log"]);
}

#[test]
fn fault_plan_spans_disks_until_cleared() {
    for (timing, expected) in FaultTiming::ALL.into_iter().zip(["", "abcd", "ab"]) {
        let (plan, mut data, mut guard) = (FaultPlan::new(), MemoryDisk::new(), MemoryDisk::new());
        data.set_fault_plan(&plan);
        guard.set_fault_plan(&plan);
        plan.fail_after(1, timing, FaultKind::DiskFull);
        guard.replace("guard", b"old").unwrap();
        assert!(!plan.has_fired());
        assert_eq!(data.append("log", b"abcd").unwrap_err().kind(), ErrorKind::StorageFull);
        assert!(plan.has_fired());
        assert_eq!(guard.replace("guard", b"new").unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!(data.read("log").unwrap(), expected.as_bytes());
        assert_eq!(guard.read("guard").unwrap(), b"old");
        plan.clear();
        data.sync("log").unwrap();
        assert_eq!(plan.get_operation_count(), 4);
    }
}

#[test]
fn reading_frames_stops_at_a_torn_or_zeroed_tail() {
    let bytes = [encode_frame(b"first"), encode_frame(b"second")].concat();
    let first_end = FRAME_OVERHEAD + 5;
    assert_eq!(read_frames(&bytes), (vec![&b"first"[..], b"second"], bytes.len()));
    for end in first_end..bytes.len() {
        assert_eq!(read_frames(&bytes[..end]).1, first_end);
        assert_eq!(read_frames(&[&bytes[..end], &[0; 32]].concat()).1, first_end);
    }
}

#[test]
fn loading_detects_every_flipped_bit_and_another_version() {
    let mut disk = MemoryDisk::new();
    assert_eq!(load_value::<String>(&disk, "value", 1).unwrap(), None);
    save_value(&mut disk, "value", 1, &"text").unwrap();
    assert_eq!(load_value::<String>(&disk, "value", 1).unwrap().unwrap(), "text");
    let error = load_value::<String>(&disk, "value", 2).unwrap_err();
    assert!(matches!(error, StorageError::UnsupportedVersion { found: 1, supported: 2, .. }));
    for bit in 0..disk.get_size("value").unwrap() * 8 {
        let copy = disk.copy_contents();
        copy.flip_bit("value", bit);
        assert!(matches!(load_value::<String>(&copy, "value", 1), Err(StorageError::Corrupt { .. })), "bit={bit}");
    }
}

/// Returns a directory whose register `guard` has been 1 and is now 2, in its second slot.
fn create_register() -> (tempfile::TempDir, FileDisk) {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::open(directory.path()).unwrap();
    (1..=2_u32).for_each(|value| save_value(&mut disk, "guard", 1, &value).unwrap());
    (directory, disk)
}

/// Returns the bytes with each one of the first `length * 8` bits flipped, and each shorter prefix.
fn list_damaged_versions(intact: &[u8], length: usize) -> Vec<Vec<u8>> {
    let flip_bit = |bit: usize| {
        let mut bytes = intact.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    };
    (0..length * 8).map(flip_bit).chain((0..length).map(|end| intact[..end].to_vec())).collect()
}

#[test]
fn damage_never_rolls_a_register_back() {
    let (directory, mut disk) = create_register();
    let [pointer, slot] = ["guard", "guard.1"].map(|file| disk.read(file).unwrap());
    let value_length = disk.read_register("guard").unwrap().len();
    let load_damaged = |pointer: &[u8], slot: &[u8]| {
        fs::write(directory.path().join("guard"), pointer).unwrap();
        fs::write(directory.path().join("guard.1"), slot).unwrap();
        load_value::<u32>(&disk, "guard", 1)
    };
    for damaged_pointer in list_damaged_versions(&pointer, pointer.len()) {
        assert_eq!(load_damaged(&damaged_pointer, &slot).unwrap(), Some(2));
    }
    for damaged_slot in list_damaged_versions(&slot, value_length) {
        for pointer in [&pointer[..], &[0; 17]] {
            let result = load_damaged(pointer, &damaged_slot);
            assert!(matches!(result, Err(StorageError::Corrupt { .. })), "{result:?}");
        }
    }
    // Release 0.3.0 writes no generation after the value.
    assert!(matches!(load_damaged(&[0; 17], &slot[..value_length]), Err(StorageError::Corrupt { .. })));
    fs::write(directory.path().join("guard.1"), &slot).unwrap();
    fs::write(directory.path().join("guard.0"), []).unwrap();
    save_value(&mut disk, "guard", 1, &3_u32).unwrap();
    assert_eq!(load_value(&disk, "guard", 1).unwrap(), Some(3_u32));
    // The second slot is from before the register started anew.
    fs::write(directory.path().join("guard"), [0; 17]).unwrap();
    assert!(matches!(load_value::<u32>(&disk, "guard", 1), Err(StorageError::Corrupt { .. })));
}

/// An open bug. Remove `should_panic` together with it.
#[test]
#[should_panic(expected = "a register survives one flipped bit")]
fn register_keeps_its_value_after_one_flipped_bit() {
    let (directory, disk) = create_register();
    assert_eq!(load_value::<u32>(&disk, "guard", 1).unwrap(), Some(2), "control");
    let mut slot = disk.read("guard.1").unwrap();
    slot[disk.read_register("guard").unwrap().len() - 1] ^= 1;
    fs::write(directory.path().join("guard.1"), slot).unwrap();
    assert_eq!(load_value::<u32>(&disk, "guard", 1).ok(), Some(Some(2)), "a register survives one flipped bit");
}

#[test]
fn torn_pointer_is_replaced_by_the_new_one() {
    let (directory, mut disk) = create_register();
    for (tear_offset, length) in (1..17).zip([300, 5_000, 7].into_iter().cycle()) {
        let (old_pointer, value) = (disk.read("guard").unwrap(), vec![tear_offset as u8; length]);
        disk.write_register("guard", &value).unwrap();
        let new_pointer = disk.read("guard").unwrap();
        let torn_pointer = [&new_pointer[..tear_offset], &old_pointer[tear_offset..]].concat();
        drop(disk);
        if torn_pointer != old_pointer {
            fs::write(directory.path().join("guard"), torn_pointer).unwrap();
        }
        disk = FileDisk::open(directory.path()).unwrap();
        assert_eq!((disk.read("guard").unwrap(), disk.read_register("guard").unwrap()), (new_pointer, value));
    }
}

#[test]
fn interrupted_write_leaves_a_register_unchanged() {
    let (directory, mut disk) = create_register();
    let (pointer, current_slot) = (disk.read("guard").unwrap(), disk.read("guard.1").unwrap());
    save_value(&mut disk, "guard", 1, &3_u32).unwrap();
    assert_eq!(disk.read("guard.1").unwrap(), current_slot);
    // The power failed before the pointer was written, after all, some or none of the slot.
    fs::write(directory.path().join("guard"), pointer).unwrap();
    for slot in [disk.read("guard.0").unwrap(), vec![0xff; 5], Vec::new()] {
        fs::write(directory.path().join("guard.0"), slot).unwrap();
        assert_eq!(load_value(&disk, "guard", 1).unwrap(), Some(2_u32));
    }
}

#[test]
fn concurrent_reader_sees_whole_register_values_in_order() {
    let (directory, mut writer) = create_register();
    let reader = FileDisk::open_read_only(directory.path()).unwrap();
    let writing =
        std::thread::spawn(move || (3..200_u32).try_for_each(|value| save_value(&mut writer, "guard", 1, &value)));
    let mut previous = 2_u32;
    while !writing.is_finished() {
        let value = load_value(&reader, "guard", 1).unwrap().unwrap();
        assert!(std::mem::replace(&mut previous, value) <= value);
    }
    writing.join().unwrap().unwrap();
}

#[test]
fn large_register_keeps_one_copy() {
    let (_directory, mut disk) = create_register();
    (0..2).for_each(|byte| disk.write_register("guard", &vec![byte; 2 << 20]).unwrap());
    assert_eq!(["guard.0", "guard.1"].map(|file| disk.get_size(file).unwrap()), [0, 2 << 20]);
}

/// A child holds copies of all descriptors until it executes its program.
#[test]
fn file_disk_can_be_reopened_while_another_thread_spawns_processes() {
    let directory = tempfile::tempdir().unwrap();
    std::thread::scope(|scope| {
        let spawner = scope.spawn(|| (0..2_000).for_each(|_| _ = std::process::Command::new("true").status().unwrap()));
        while !spawner.is_finished() {
            FileDisk::open(directory.path()).unwrap();
        }
    });
}
