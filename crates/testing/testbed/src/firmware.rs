//! What runs on a charger's machine in a replay: the production charger, and a simulated station beside it.

use cowbridge_audit::Metrics;
use cowbridge_charger::{BlockingContact, Charger};
use cowbridge_fba::QuorumPolicy;
use cowbridge_node::{Disks, Node, NodeError, ValleyState};
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{FaultKind, Scenario};
use cowbridge_storage::Disk;
use cowbridge_sync::{ContactError, Link};
use serde::{Deserialize, Serialize};

use crate::interleaving::interleave_contacts;
use crate::meter::Meter;
use crate::{ChargerWorld, Interleaving, Visitor};

/// The physical side of one contact: the charger's clock, the radio's capacity and the car's appetite.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Preamble {
    /// Trace time.
    pub time: i64,
    /// What the charger's clock reads.
    pub clock_time: i64,
    pub window_bytes: u32,
    /// This and the next field are for the meter.
    pub connector: u16,
    pub delivered_wh: u32,
    /// Only tampered firmware reads this and the next field, to pick its moment and its victim.
    pub requested_wh: u32,
    /// An index in order of first appearance in the roster; `None` for the office's courier.
    pub visitor_valley: Option<u32>,
    /// Whether the visitor has come to collect a tampered charger's entries.
    pub is_accomplice: bool,
}

impl Preamble {
    /// Describes a contact without a sale.
    pub fn new(scenario: &Scenario, charger: ChargerId, time: i64, window_bytes: u32) -> Self {
        let skews = scenario.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::ClockSkew { offset_s } if fault.target == charger.0 && fault.is_active_at(time) => {
                Some(offset_s)
            }
            _ => None,
        });
        Self {
            time,
            clock_time: time + skews.sum::<i64>(),
            window_bytes,
            connector: 0,
            delivered_wh: 0,
            requested_wh: 0,
            visitor_valley: None,
            is_accomplice: false,
        }
    }
}

/// A charger's program, honest or not.
pub trait Firmware: Send {
    fn begin_contact(&mut self, preamble: &Preamble) -> Result<(), ContactError>;

    /// Takes bytes from the phone, and returns the bytes to send back.
    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError>;

    fn is_contact_done(&self) -> bool;

    /// Called however the contact ended, unless the machine died.
    fn end_contact(&mut self) -> Result<(), ContactError>;

    /// Serves phones that arrive in the same second. Tampered firmware takes them one at a time.
    fn serve_visitors(&mut self, visitors: Vec<Visitor>, _: Interleaving) {
        for visitor in visitors {
            let mut is_up = self.begin_contact(&visitor.preamble).is_ok();
            while is_up && let Ok(upload) = visitor.uploads.recv() {
                is_up = self.receive(&upload).is_ok_and(|download| visitor.downloads.send(download).is_ok());
            }
            // A failure here is a storage failure, after which the node refuses every contact by itself.
            _ = self.end_contact();
        }
    }

    fn get_node(&self) -> &Node;

    /// Adds the counters since the firmware was opened, `attempts.<fault kind>` among them.
    fn report_metrics(&self, metrics: &mut Metrics);
}

pub struct HonestFirmware {
    pub charger: Charger,
    contact: Option<(BlockingContact, i64)>,
    pub(crate) meter: Meter,
}

/// The run record has the first charger's ledger. So that one applies every valley, and skips no entry with a snapshot.
fn keep_whole_ledger(charger: &mut Charger) {
    (charger.tuning.max_applied_log_count, charger.tuning.min_skipped_entry_count) = (usize::MAX, u64::MAX);
    let node = charger.get_node_mut();
    node.set_max_applied_log_count(usize::MAX);
    node.set_min_skipped_entry_count(u64::MAX);
    for (_, valley) in node.get_replica().get_directory().get_valleys().clone().list_valleys() {
        node.force_valley_state(&valley.name, Some(ValleyState::Applied));
    }
    while node.run_conversion_step() {}
}

impl HonestFirmware {
    pub fn open(
        world: impl Into<ChargerWorld>,
        policy: &QuorumPolicy,
        disks: Disks,
        meter_disk: Box<dyn Disk>,
    ) -> Result<Self, NodeError> {
        let world = world.into();
        let mut charger = Charger::open(world.network, policy.clone(), disks)?;
        charger.tuning = world.tuning;
        if charger.get_node().get_replica().get_voter() == Some(ChargerId(0)) {
            keep_whole_ledger(&mut charger);
        }
        Self::new(charger, meter_disk)
    }

    pub fn new(charger: Charger, meter_disk: Box<dyn Disk>) -> Result<Self, NodeError> {
        Ok(Self { charger, contact: None, meter: Meter::open(meter_disk)? })
    }

    pub(crate) fn get_link(&mut self) -> Option<&mut Link> {
        self.contact.as_ref().and_then(|(contact, _)| contact.get_link(&mut self.charger))
    }
}

impl Firmware for HonestFirmware {
    fn begin_contact(&mut self, preamble: &Preamble) -> Result<(), ContactError> {
        self.meter.handle_arrival(&mut self.charger, preamble)?;
        let contact = BlockingContact::connect(&mut self.charger, preamble.window_bytes, preamble.clock_time)?;
        self.contact = Some((contact, preamble.clock_time));
        Ok(())
    }

    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        let (contact, time) = self.contact.as_mut().ok_or(ContactError::Protocol("no contact has begun"))?;
        contact.receive(&mut self.charger, bytes, *time)
    }

    fn is_contact_done(&self) -> bool {
        self.contact.as_ref().is_none_or(|(contact, _)| contact.is_closed())
    }

    fn end_contact(&mut self) -> Result<(), ContactError> {
        self.contact.take().map_or(Ok(()), |(contact, time)| contact.disconnect(&mut self.charger, time))
    }

    fn serve_visitors(&mut self, visitors: Vec<Visitor>, interleaving: Interleaving) {
        let time = visitors[0].preamble.clock_time;
        if visitors.iter().all(|visitor| self.meter.handle_arrival(&mut self.charger, &visitor.preamble).is_ok()) {
            interleave_contacts(&mut self.charger, visitors, interleaving, time);
        }
    }

    fn get_node(&self) -> &Node {
        self.charger.get_node()
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        report_node_metrics(self.get_node(), metrics);
    }
}

pub(crate) fn report_node_metrics(node: &Node, metrics: &mut Metrics) {
    let statistics = node.get_statistics();
    metrics.add("new_bytes.up.segments", statistics.learned_segment_bytes);
    metrics.add("new_bytes.up.records", statistics.learned_record_bytes);
    metrics.add("new_bytes.up.uncoded_statements", statistics.learned_statement_bytes);
    metrics.add("disk.written_bytes", statistics.written_bytes);
}
