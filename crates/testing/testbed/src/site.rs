//! A charger's machine in the simulator: its disks, its power, and the process that runs on it.

use std::collections::HashMap;

use cowbridge_audit::Metrics;
use cowbridge_charger::Tuning;
use cowbridge_fba::QuorumPolicy;
use cowbridge_node::{ARCHIVE_FILE, Disks, WRITE_ONLY_FILES, provision_identity};
use cowbridge_protocol::{ChargerId, RESERVE};
use cowbridge_scenario::Fault;
use cowbridge_storage::{FaultKind, FaultPlan, FaultTiming, MemoryDisk};

use crate::{
    DataDirectory, Firmware, FirmwareOpener, Interleaving, Observer, Preamble, Radio, SiteEvent, Visitor, World,
};

const WRITES_PER_CONTACT: u64 = 10;

pub(crate) struct Site<'a> {
    world: &'a World,
    charger: ChargerId,
    policy: &'a QuorumPolicy,
    faults: &'a [Fault],
    open_firmware: &'a FirmwareOpener<'a>,
    data_disk: MemoryDisk,
    secure_disk: MemoryDisk,
    meter_disk: MemoryDisk,
    fault_plan: FaultPlan,
    copies: HashMap<usize, MemoryDisk>,
    /// `None` while the process is not running.
    pub firmware: Option<Box<dyn Firmware>>,
    stop_count: u32,
    pause_count: u32,
    /// Whether the disks keep what a restart would read.
    pub is_restartable: bool,
    pub observer: Observer,
    pub metrics: Metrics,
}

/// A link to a charger in this process. Each send runs the charger until it has answered.
pub(crate) struct SiteRadio<'a> {
    firmware: &'a mut dyn Firmware,
    reply: Option<Vec<u8>>,
    /// The charger dies after handling this many more sends, before its answer to the last one leaves.
    remaining_send_count: u64,
}

impl Radio for SiteRadio<'_> {
    fn send(&mut self, bytes: &[u8]) -> bool {
        self.remaining_send_count -= 1;
        self.reply = self.firmware.receive(bytes).ok().filter(|_| self.remaining_send_count > 0);
        self.reply.is_some()
    }

    fn receive(&mut self) -> Option<Vec<u8>> {
        self.reply.take()
    }
}

impl<'a> Site<'a> {
    pub fn new(
        world: &'a World,
        charger: ChargerId,
        policy: &'a QuorumPolicy,
        faults: &'a [Fault],
        is_restartable: bool,
        open_firmware: &'a FirmwareOpener<'a>,
    ) -> anyhow::Result<Self> {
        let mut secure_disk = MemoryDisk::new();
        provision_identity(&mut secure_disk, &world.derive_charger_identity(charger))?;
        let mut site = Self {
            world,
            charger,
            policy,
            faults,
            open_firmware,
            data_disk: MemoryDisk::new(),
            secure_disk,
            meter_disk: MemoryDisk::new(),
            fault_plan: FaultPlan::new(),
            copies: HashMap::new(),
            firmware: None,
            stop_count: 0,
            pause_count: 0,
            is_restartable,
            observer: Observer::default(),
            metrics: Metrics::default(),
        };
        if charger != RESERVE {
            site.start_process()?;
        }
        if !is_restartable {
            WRITE_ONLY_FILES.iter().for_each(|file| site.data_disk.discard_file(file));
        }
        Ok(site)
    }

    pub fn start_process(&mut self) -> anyhow::Result<()> {
        self.fault_plan.clear();
        self.data_disk.share_frames(ARCHIVE_FILE, &self.world.archive_pool);
        [&self.data_disk, &self.secure_disk].iter().for_each(|disk| disk.set_fault_plan(&self.fault_plan));
        let disks = Disks { data: Box::new(self.data_disk.clone()), secure: Box::new(self.secure_disk.clone()) };
        let disks = (disks, Box::new(self.meter_disk.clone()) as _);
        // A compaction in steps copies the end of the journal, which only a restartable site keeps.
        let world = World {
            tuning: Tuning { has_short_steps: self.is_restartable, ..self.world.tuning },
            ..self.world.clone()
        };
        self.firmware = Some((self.open_firmware)(&world, (self.charger, self.policy), self.faults, disks)?);
        Ok(())
    }

    /// Cuts the power.
    pub fn kill_process(&mut self, seed: u64) {
        if let Some(firmware) = self.firmware.take() {
            firmware.report_metrics(&mut self.metrics);
            [&self.data_disk, &self.secure_disk].iter().for_each(|disk| disk.lose_unsynced(seed));
        }
    }

    pub fn apply_event(&mut self, event: SiteEvent, seed: u64) -> anyhow::Result<()> {
        match event {
            SiteEvent::CopyData(fault_index) => _ = self.copies.insert(fault_index, self.data_disk.copy_contents()),
            SiteEvent::Stop | SiteEvent::Destroy => {
                self.stop_count += 1;
                self.kill_process(seed);
            }
            SiteEvent::Start(data) => {
                match data {
                    DataDirectory::Kept => {}
                    DataDirectory::Copy(fault_index) => {
                        self.data_disk = self.copies.remove(&fault_index).unwrap_or_default()
                    }
                    DataDirectory::Empty => self.data_disk = MemoryDisk::new(),
                }
                self.stop_count -= 1;
                if self.stop_count == 0 {
                    self.start_process()?;
                }
            }
            SiteEvent::Pause => self.pause_count += 1,
            SiteEvent::Resume => self.pause_count -= 1,
        }
        Ok(())
    }

    /// Runs `visit` with a link to the charger, or with `None` if it is down. With a `crash_seed`, the power fails at a
    /// random write or between two messages.
    pub fn host_contact<T>(
        &mut self,
        preamble: &Preamble,
        crash_seed: Option<u64>,
        visit: impl FnOnce(Option<&mut dyn Radio>) -> T,
    ) -> T {
        let Some(firmware) = self.firmware.as_deref_mut().filter(|_| self.pause_count == 0) else { return visit(None) };
        if let Some(seed) = crash_seed {
            plan_failed_write(&self.fault_plan, seed, WRITES_PER_CONTACT);
        }
        let remaining_send_count = crash_seed.map_or(u64::MAX, |seed| 2 + seed / 30 % 5);
        // After a failure the firmware refuses the phone's first message.
        _ = firmware.begin_contact(preamble);
        let mut radio = SiteRadio { firmware, reply: None, remaining_send_count };
        let result = visit(Some(&mut radio));
        match crash_seed {
            Some(seed) => self.kill_process(seed),
            // A failure here is a storage failure, after which the node refuses every contact by itself.
            None => _ = radio.firmware.end_contact(),
        }
        result
    }

    /// An injected fault also kills the process, so a failed write in a running one is a bug of the simulator.
    pub fn check_storage(&self) -> anyhow::Result<()> {
        let is_intact = self.firmware.as_ref().is_none_or(|firmware| firmware.get_node().require_storage().is_ok());
        anyhow::ensure!(is_intact, "a write of charger={} failed without an injected fault", self.charger);
        Ok(())
    }

    /// Serves phones that arrive together, unless the charger is down.
    pub fn host_visitors(&mut self, visitors: Vec<Visitor>, interleaving: Interleaving) {
        let Some(firmware) = self.firmware.as_deref_mut().filter(|_| self.pause_count == 0) else { return };
        if interleaving.is_fatal {
            // Mostly beyond the last write, so that the power fails between two steps instead.
            plan_failed_write(&self.fault_plan, interleaving.seed, 4 * WRITES_PER_CONTACT * visitors.len() as u64);
        }
        firmware.serve_visitors(visitors, interleaving);
        if interleaving.is_fatal {
            self.kill_process(interleaving.seed);
        }
    }
}

/// Fails one of the next `write_count` writes.
fn plan_failed_write(fault_plan: &FaultPlan, seed: u64, write_count: u64) {
    fault_plan.fail_after(seed / 3 % write_count, FaultTiming::ALL[(seed % 3) as usize], FaultKind::SyncFailed);
}
