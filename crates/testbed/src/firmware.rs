//! What runs on a charger's machine in a replay: the production charger, and a simulated station beside it.

use cowbridge_audit::Metrics;
use cowbridge_charger::{BlockingContact, Charger};
use cowbridge_node::{Node, NodeError};
use cowbridge_scenario::{FaultKind, Scenario};
use cowbridge_storage::{Disk, load_value, save_value};
use cowbridge_sync::{ContactError, Link};
use serde::{Deserialize, Serialize};

/// From a payment to the stop of its meter.
const SESSION_DURATION_S: i64 = 600;
const METER_FILE: &str = "meter";
const METER_VERSION: u16 = 1;

/// The physical side of one contact: the charger's clock, the radio's capacity and the car's appetite.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Preamble {
    /// Trace time.
    pub time: i64,
    /// What the charger's clock reads.
    pub clock_time: i64,
    pub window_bytes: u32,
    /// For the meter.
    pub delivered_wh: u32,
    /// Only tampered firmware reads this and the next field, to pick its moment and its victim.
    pub requested_wh: u32,
    /// An index in order of first appearance in the roster; `None` for the office's courier.
    pub visitor_valley: Option<u32>,
}

impl Preamble {
    /// Describes a contact without a sale.
    pub fn new(scenario: &Scenario, charger: u32, time: i64, window_bytes: u32) -> Self {
        let skews = scenario.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::ClockSkew { offset_s } if fault.target == charger && fault.is_active_at(time) => Some(offset_s),
            _ => None,
        });
        Self {
            time,
            clock_time: time + skews.sum::<i64>(),
            window_bytes,
            delivered_wh: 0,
            requested_wh: 0,
            visitor_valley: None,
        }
    }
}

/// A charger's program, honest or not. A replay gives it one contact at a time.
pub trait Firmware: Send {
    fn begin_contact(&mut self, preamble: &Preamble) -> Result<(), ContactError>;

    /// Takes bytes from the phone, and returns the bytes to send back.
    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError>;

    fn is_contact_done(&self) -> bool;

    /// Called however the contact ended, unless the machine died.
    fn end_contact(&mut self) -> Result<(), ContactError>;

    fn get_node(&self) -> &Node;

    /// Adds the counters since the firmware was opened, `attempts.<fault kind>` among them.
    fn report_metrics(&self, metrics: &mut Metrics);
}

/// What the station will report for a session that starts in a contact.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Reading {
    /// The length of the charger's log before that contact.
    first_sequence: u32,
    stop_time: i64,
    delivered_wh: u32,
}

pub struct HonestFirmware {
    pub charger: Charger,
    contact: Option<(BlockingContact, i64)>,
    /// The station has its own storage, so it still reports its readings after the charger restarts.
    meter_disk: Box<dyn Disk>,
    readings: Vec<Reading>,
}

impl HonestFirmware {
    pub fn new(charger: Charger, meter_disk: Box<dyn Disk>) -> Result<Self, NodeError> {
        let readings = load_value(&*meter_disk, METER_FILE, METER_VERSION)?.unwrap_or_default();
        Ok(Self { charger, contact: None, meter_disk, readings })
    }

    pub(crate) fn get_link(&mut self) -> Option<&mut Link> {
        self.contact.as_ref().and_then(|(contact, _)| contact.get_link(&mut self.charger))
    }

    /// Reports the meters that have stopped by now, and notes what the arriving car will take.
    fn run_station(&mut self, preamble: &Preamble) -> Result<(), NodeError> {
        for session in Vec::from_iter(self.charger.list_open_sessions().copied()) {
            let reading = self.readings.iter().rfind(|reading| reading.first_sequence <= session.sequence);
            if reading.is_none_or(|reading| reading.stop_time <= preamble.time) {
                let delivered_wh = reading.map_or(0, |reading| reading.delivered_wh);
                self.charger.close_session(session.sequence, delivered_wh, session.start_time + SESSION_DURATION_S)?;
            }
        }
        self.readings.retain(|reading| reading.stop_time > preamble.time);
        if let Ok(state) = self.charger.get_node().get_own_state()
            && preamble.requested_wh > 0
        {
            let (stop_time, delivered_wh) = (preamble.time + SESSION_DURATION_S, preamble.delivered_wh);
            self.readings.push(Reading { first_sequence: state.get_length(), stop_time, delivered_wh });
            save_value(&mut *self.meter_disk, METER_FILE, METER_VERSION, &self.readings)?;
        }
        Ok(())
    }
}

impl Firmware for HonestFirmware {
    fn begin_contact(&mut self, preamble: &Preamble) -> Result<(), ContactError> {
        self.run_station(preamble)?;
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

    fn get_node(&self) -> &Node {
        self.charger.get_node()
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        let statistics = self.get_node().get_statistics();
        metrics.add("new_bytes.up.segments", statistics.learned_segment_bytes);
        metrics.add("new_bytes.up.records", statistics.learned_record_bytes);
        metrics.add("new_bytes.up.uncoded_statements", statistics.learned_statement_bytes);
        metrics.add("disk.written_bytes", statistics.written_bytes);
    }
}
