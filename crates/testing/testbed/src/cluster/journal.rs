//! A host's append-only record of its progress and of what its parties saw. A restart and the merge both read it.

use std::path::{Path, PathBuf};

use anyhow::Context;
use cowbridge_audit::{self as audit, Metrics};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_storage::frames::{encode_frame, read_frames};
use cowbridge_storage::{Disk, FileDisk};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::charger_process::ProcessUsage;
use super::office::{OfficeChange, OfficeRequest};
use super::packed::Packed;
use super::phones::DriverSnapshot;
use super::setup::RunId;
use crate::{LogEnd, Observation, ReplicaReport, Sample};

const JOURNAL_FILE: &str = "journal";

#[derive(Deserialize, Serialize)]
pub(super) enum Entry {
    /// The host's disks are installed, and it has begun or resumed the replay.
    Started {
        run_id: RunId,
        host: usize,
        host_count: usize,
        unix_time_ms: u64,
    },
    /// Durable before the phone connects, so that a restart never repeats the sale.
    SaleBegun {
        event: u32,
    },
    /// `party` is done with `event`. One entry holds both the progress and the result, so neither survives alone.
    Completed {
        party: usize,
        event: u32,
        plug_in: Option<audit::PlugIn>,
    },
    /// Replaces the earlier snapshots of `driver`.
    Snapshot {
        driver: u32,
        snapshot: DriverSnapshot,
    },
    /// The entry of the sampled contact at `position` in the finality sample.
    Sampled {
        position: usize,
        sample: Sample,
    },
    Observed(Observation),
    /// Amounts to add to the run's counters.
    Metrics(Metrics),
    /// Durable before the office acts, so that a restart can finish the request.
    OfficeBegun(OfficeRequest),
    /// The office has moved to the directory of the fault with this index.
    OfficeRestored(usize),
    OfficeChanged(OfficeChange),
    Allowances(Vec<audit::Allowance>),
    /// A process of `charger` has ended.
    ProcessEnded {
        charger: ChargerId,
        usage: ProcessUsage,
    },
    /// The first host ends the replay with the events up to this trace time.
    Stopped(i64),
    Finished(FinalState),
}

/// What the host's disks hold after its last event. Only the first host has a ledger and balances.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct FinalState {
    /// When the last event ended.
    pub unix_time_ms: u64,
    pub replicas: Option<Packed<Vec<ReplicaReport>>>,
    pub ledger: Vec<audit::LedgerRow>,
    pub office_ledger: Option<Vec<audit::LedgerRow>>,
    pub abandoned_logs: Vec<audit::AbandonedLog>,
    pub ledger_ends: Vec<LogEnd>,
    /// By driver number.
    pub driver_indexes: std::collections::BTreeMap<DriverId, u32>,
    pub balances: Vec<audit::Balance>,
}

pub(super) fn get_unix_time_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Entries gather in memory, and one fsync commits those of all threads.
pub(super) struct HostJournal {
    pending_bytes: Mutex<Vec<u8>>,
    /// Whenever this lock is free, the whole file is durable.
    disk: Mutex<FileDisk>,
}

impl HostJournal {
    /// Locks the journal of `host`, and removes a torn end.
    pub fn open(data_directory: &Path, host: usize) -> anyhow::Result<Self> {
        Ok(Self { pending_bytes: Mutex::default(), disk: open_journal_disk(data_directory, host)?.into() })
    }

    pub fn clear(&self) -> std::io::Result<()> {
        self.disk.lock().truncate(JOURNAL_FILE, 0)
    }

    pub fn append(&self, entry: &Entry) {
        let frame = encode_frame(&encode(entry));
        self.pending_bytes.lock().extend(frame);
    }

    /// Makes every earlier entry durable.
    pub fn sync(&self) -> anyhow::Result<()> {
        let mut disk = self.disk.lock();
        let bytes = std::mem::take(&mut *self.pending_bytes.lock());
        if !bytes.is_empty() {
            disk.append(JOURNAL_FILE, &bytes)
                .and_then(|_| disk.sync(JOURNAL_FILE))
                .context("cannot write the journal")?;
        }
        Ok(())
    }

    pub fn commit(&self, entry: &Entry) -> anyhow::Result<()> {
        self.append(entry);
        self.sync()
    }

    /// Returns up to `max_bytes` durable bytes from `offset`, and the journal's size.
    pub fn read_bytes(&self, offset: u64, max_bytes: u64) -> anyhow::Result<(Vec<u8>, u64)> {
        let disk = self.disk.lock();
        let size = disk.get_size(JOURNAL_FILE)?;
        let length = size.checked_sub(offset).with_context(|| {
            format!(
                "the first host holds {offset} bytes of this host's journal, which has only {size}: a host cannot \
                 rejoin with another data directory"
            )
        })?;
        Ok((disk.read_at(JOURNAL_FILE, offset, length.min(max_bytes) as usize)?, size))
    }
}

/// The first host's copy of another host's journal. It is always a prefix of the original.
pub(super) struct JournalCopy(FileDisk);

impl JournalCopy {
    pub fn open(data_directory: &Path, host: usize) -> anyhow::Result<Self> {
        open_journal_disk(data_directory, host).map(Self)
    }

    /// Appends `bytes` if `offset` is the end of the copy. Returns the copy's size.
    pub fn extend(&mut self, offset: u64, bytes: &[u8]) -> std::io::Result<u64> {
        if self.0.get_size(JOURNAL_FILE)? == offset {
            self.0.append(JOURNAL_FILE, bytes)?;
        }
        self.0.get_size(JOURNAL_FILE)
    }

    pub fn sync(&mut self) -> std::io::Result<()> {
        self.0.sync(JOURNAL_FILE)
    }
}

pub(super) fn get_journal_directory(data_directory: &Path, host: usize) -> PathBuf {
    data_directory.join("journals").join(host.to_string())
}

fn open_journal_disk(data_directory: &Path, host: usize) -> anyhow::Result<FileDisk> {
    let mut disk = FileDisk::open(&get_journal_directory(data_directory, host))?;
    let (_, valid_bytes) = read_frames(&disk.read(JOURNAL_FILE)?);
    disk.truncate(JOURNAL_FILE, valid_bytes as u64)?;
    Ok(disk)
}

/// Returns the complete entries of the journal of `host`.
pub(super) fn read_entries(data_directory: &Path, host: usize) -> anyhow::Result<Vec<Entry>> {
    let directory = get_journal_directory(data_directory, host);
    let bytes = FileDisk::open_read_only(&directory)?.read(JOURNAL_FILE)?;
    let entries = read_frames(&bytes).0.into_iter().map(decode).collect::<Result<_, _>>();
    entries.with_context(|| format!("the journal in {} was written by another build", directory.display()))
}
