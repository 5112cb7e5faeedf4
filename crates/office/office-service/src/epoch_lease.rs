//! An [`EpochLease`] in shared memory. It outlives a process, so that a series of commands uses one epoch, and it does
//! not outlive a reboot or follow a copy to another machine. A snapshot of a virtual machine's memory includes it, so it
//! also ends when the clock is stepped, as after such a snapshot is resumed.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use cowbridge_office::EpochLease;
use cowbridge_protocol::{ChargerId, Epoch, RecordNumber, SecretKey};

use crate::Machine;

const CONFIRMED_END_OFFSET: u64 = size_of::<Token>() as u64;
const BOOT_TIME_OFFSET: u64 = CONFIRMED_END_OFFSET + size_of::<RecordNumber>() as u64;
/// The boot time is rounded to seconds, and a leap second moves it.
const MAX_CLOCK_STEP_S: u64 = 2;

/// A keyed hash of the next unclaimed number. Another user of the machine can neither read nor compute it.
type Token = [u8; 16];

/// Fails if the clock has been stepped since the last call for `file`, and then deletes it at `path`, because the step
/// may be reverted.
fn update_boot_time(machine: &Machine, file: &File, path: &Path) -> io::Result<()> {
    let (boot_time, mut bytes) = (machine.read_boot_time()?, [0; _]);
    // A new file has none, and neither has one of release 0.3.0.
    let stored_time = file.read_exact_at(&mut bytes, BOOT_TIME_OFFSET).ok().map(|()| i64::from_le_bytes(bytes));
    if stored_time.is_some_and(|time| time.abs_diff(boot_time) > MAX_CLOCK_STEP_S) {
        fs::remove_file(path)?;
        return Err(io::Error::other("the clock has been stepped"));
    }
    file.write_all_at(&boot_time.to_le_bytes(), BOOT_TIME_OFFSET)
}

/// One file per epoch, which holds a [`Token`], the confirmed end and the boot time, and an empty one per claimed
/// charger index.
pub(crate) struct SharedMemoryLease {
    office_key: SecretKey,
    machine: Machine,
    /// The next number of an epoch whose file could not be created, and which only this process can continue.
    private_number: Option<RecordNumber>,
}

impl SharedMemoryLease {
    pub fn new(office_key: SecretKey, machine: Machine) -> Self {
        Self { office_key, machine, private_number: None }
    }

    /// Call it only where the key is generated, when no copy can exist.
    pub fn begin_founding_epoch(&mut self) {
        self.offer_number(Epoch::FOUNDING.get_first_number());
    }

    fn get_path(&self, epoch: Epoch) -> PathBuf {
        let name = hex::encode(self.office_key.derive::<16>("epoch lease name", &epoch));
        self.machine.get_lease_directory().join(format!("cowbridge-epoch-{name}"))
    }

    fn compute_token(&self, number: RecordNumber) -> Token {
        self.office_key.derive("epoch lease token", &number)
    }

    /// Creates the file of an epoch whose next unclaimed number is `number`.
    fn offer_number(&mut self, number: RecordNumber) {
        let path = self.get_path(Epoch::from_record(number));
        let file = OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(&path);
        let write_file = |file: File| {
            update_boot_time(&self.machine, &file, &path)
                .and_then(|()| file.write_all_at(&self.compute_token(number), 0))
        };
        if let Err(error) = file.and_then(write_file) {
            tracing::warn!(%error, ?path, "cannot share the epoch; each start of the office will begin a new one");
            self.private_number = Some(number);
        }
    }

    fn lock_file(&self, epoch: Epoch) -> io::Result<File> {
        let path = self.get_path(epoch);
        let file = OpenOptions::new().read(true).write(true).open(&path)?;
        file.try_lock()?;
        update_boot_time(&self.machine, &file, &path)?;
        Ok(file)
    }

    /// Returns the locked file of the epoch, if `number` is its next unclaimed one.
    fn lock_number(&self, number: RecordNumber) -> Option<File> {
        let (file, mut token) = (self.lock_file(Epoch::from_record(number)).ok()?, Token::default());
        file.read_exact_at(&mut token, 0).ok()?;
        (token == self.compute_token(number)).then_some(file)
    }
}

impl EpochLease for SharedMemoryLease {
    fn can_claim_number(&self, number: RecordNumber) -> bool {
        self.private_number == Some(number) || self.lock_number(number).is_some()
    }

    fn claim_number(&mut self, number: RecordNumber) -> bool {
        if self.private_number == Some(number) {
            self.private_number = Some(number + 1);
            return true;
        }
        self.lock_number(number).is_some_and(|file| file.write_all_at(&self.compute_token(number + 1), 0).is_ok())
    }

    fn claim_charger_index(&mut self, index: ChargerId) -> bool {
        let name = hex::encode(self.office_key.derive::<16>("charger index lease name", &index));
        let result = File::create_new(self.machine.get_lease_directory().join(format!("cowbridge-index-{name}")));
        !result.is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists)
    }

    fn begin_epoch(&mut self, generation: u32) -> Epoch {
        let epoch = Epoch::new(generation, self.machine.draw_random());
        self.offer_number(epoch.get_first_number() + 1);
        epoch
    }

    fn confirm_numbers(&mut self, end: RecordNumber) {
        // The confirmed end only lets a stale copy warn earlier.
        _ = self
            .lock_file(Epoch::from_record(end))
            .and_then(|file| file.write_all_at(&end.to_le_bytes(), CONFIRMED_END_OFFSET));
    }

    fn find_confirmed_end(&self, epoch: Epoch) -> Option<RecordNumber> {
        let mut bytes = [0; _];
        self.lock_file(epoch).ok()?.read_exact_at(&mut bytes, CONFIRMED_END_OFFSET).ok()?;
        Some(RecordNumber::from_le_bytes(bytes)).filter(|&end| end > 0 && Epoch::from_record(end) == epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_goes_to_one_copy_and_to_none_after_a_reboot() {
        let directory = tempfile::tempdir().unwrap();
        let machine = Machine::simulate(0, directory.path().into());
        let [mut original, mut copy] =
            [(); 2].map(|()| SharedMemoryLease::new(SecretKey::from([1; 32]), machine.clone()));
        let epoch = original.begin_epoch(1);
        let first = epoch.get_first_number();
        assert_eq!([first, first + 1].map(|number| copy.claim_number(number)), [false, true]);
        assert!(!original.claim_number(first + 1));
        assert_eq!(original.find_confirmed_end(epoch), None);
        copy.confirm_numbers(first + 2);
        assert_eq!(original.find_confirmed_end(epoch), Some(first + 2));
        fs::remove_file(copy.get_path(epoch)).unwrap();
        assert!(!copy.claim_number(first + 2));
    }
}
