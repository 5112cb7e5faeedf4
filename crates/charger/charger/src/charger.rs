//! The charger's state, and its sessions between payment and close.

use std::collections::{HashMap, HashSet};

use cowbridge_fba::QuorumPolicy;
use cowbridge_ledger::Founders;
use cowbridge_node::{Disks, Network, Node, NodeError, Unavailable, VoidRequests};
use cowbridge_protocol::codec::{Reader, append_encoding, encode};
use cowbridge_protocol::{ChargerId, DecodeError, DriverId, Rate, RecordNumber};
use cowbridge_sync::{Refusal, SessionProgress};
use serde::{Deserialize, Serialize};

use crate::Tuning;
use crate::health::Health;
use crate::machine::Scheduler;
use crate::report::ReceiptScan;
use crate::write_limit::WriteDeficits;

/// A payment whose close is not in the log yet.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Session {
    /// The payment's entry.
    pub sequence: u32,
    /// 0 if the driver named none.
    pub connector: u16,
    /// Credit, which buys [`Self::get_limit_wh`] of energy.
    pub paid_wh: u32,
    pub start_time: i64,
    /// The debit and the duration in minutes, once the meter has stopped. The close then waits in the guard for the
    /// next entry: no phone could take it any earlier, and sharing an entry saves every charger its bytes.
    pub(crate) stop: Option<(u32, u32)>,
    #[serde(skip)]
    pub(crate) progress: SessionProgress,
    #[serde(skip)]
    pub(crate) is_stop_requested: bool,
    #[serde(skip)]
    pub(crate) rate: Rate,
}

impl Session {
    /// Returns the energy at which the station must stop.
    pub fn get_limit_wh(&self) -> u32 {
        self.rate.compute_energy_wh(self.paid_wh)
    }
}

/// The rates follow the sessions, unless all have the base price. Release 0.4.0 can then still read the guard.
fn encode_sessions(sessions: &[Session]) -> Vec<u8> {
    let mut bytes = encode(sessions);
    if sessions.iter().any(|session| session.rate != Rate::default()) {
        sessions.iter().for_each(|session| append_encoding(&mut bytes, &session.rate));
    }
    bytes
}

fn decode_sessions(bytes: &[u8]) -> Result<Vec<Session>, DecodeError> {
    let mut reader = Reader::new(bytes);
    let mut sessions: Vec<Session> = reader.read_value()?;
    if !reader.is_empty() {
        sessions.iter_mut().try_for_each(|session| reader.read_value().map(|rate| session.rate = rate))?;
    }
    reader.finish().map(|()| sessions)
}

pub struct Charger {
    pub(crate) node: Node,
    pub(crate) id: ChargerId,
    pub(crate) sessions: Vec<Session>,
    pub(crate) sale_count: u64,
    /// How often each driver has asked for a lost receipt since the charger was opened.
    pub(crate) receipt_request_counts: HashMap<DriverId, u64>,
    pub(crate) scheduler: Scheduler,
    pub(crate) health: Health,
    pub tuning: Tuning,
    /// Computed once the write budget is low.
    pub(crate) write_deficits: Option<WriteDeficits>,
    /// The debtors' latest grants that are known to be deposited. This spares each purchase from reading them.
    pub(crate) deposited_grants: HashSet<RecordNumber>,
    /// Likewise, the recalls that are known to be executed or void.
    pub(crate) handled_recalls: HashSet<RecordNumber>,
    pub(crate) void_requests: VoidRequests,
    /// Least recently used first.
    pub(crate) receipt_scans: Vec<ReceiptScan>,
    /// `None` at a site without stations.
    pub(crate) meter_values: Option<crate::MeterValueStore>,
}

impl Charger {
    pub fn open(
        network: impl Into<Network<dyn Founders>>,
        policy: impl Into<QuorumPolicy>,
        disks: Disks,
    ) -> Result<Self, NodeError> {
        let node = Node::open(network, policy, disks)?;
        let id = node.get_replica().get_own_log().ok_or(Unavailable::NoLog)?;
        let mut sessions: Vec<Session> = match node.get_guarded_data() {
            [] => Vec::new(),
            bytes => decode_sessions(bytes).map_err(NodeError::GuardedData)?,
        };
        let stop_requests = node.load_stop_requests()?;
        sessions.iter_mut().for_each(|session| session.is_stop_requested = stop_requests.contains(&session.sequence));
        Ok(Self {
            void_requests: node.load_void_requests()?,
            receipt_scans: Vec::new(),
            meter_values: None,
            node,
            id,
            sessions,
            sale_count: 0,
            receipt_request_counts: HashMap::new(),
            scheduler: Scheduler::default(),
            health: Health::default(),
            tuning: Tuning::default(),
            write_deficits: None,
            deposited_grants: HashSet::new(),
            handled_recalls: HashSet::new(),
        })
    }

    /// Drops what concerns the abandoned log.
    pub(crate) fn reset_log_state(&mut self, successor: ChargerId) {
        (self.id, self.write_deficits) = (successor, None);
        (self.sessions, self.deposited_grants, self.handled_recalls, self.receipt_scans) = Default::default();
    }

    /// Returns the log that the charger writes.
    pub fn get_id(&self) -> ChargerId {
        self.id
    }

    pub fn get_node(&self) -> &Node {
        &self.node
    }

    pub fn get_node_mut(&mut self) -> &mut Node {
        &mut self.node
    }

    /// Returns the number of payments since the charger was opened.
    pub fn get_sale_count(&self) -> u64 {
        self.sale_count
    }

    /// Returns the sessions whose meter has not stopped.
    pub fn list_open_sessions(&self) -> impl Iterator<Item = &Session> {
        self.sessions.iter().filter(|session| session.stop.is_none())
    }

    /// Durably records that the meter has stopped. The first stop of a session stands; the debit for `delivered_wh` is
    /// clamped to the payment, and the rest returns to the driver's escrow.
    pub fn close_session(&mut self, sequence: u32, delivered_wh: u32, time: i64) -> Result<(), NodeError> {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.sequence == sequence) {
            let duration_minutes = (time.saturating_sub(session.start_time) / 60).clamp(0, u32::MAX.into()) as u32;
            session
                .stop
                .get_or_insert((session.rate.compute_debit_wh(delivered_wh, session.paid_wh), duration_minutes));
        }
        self.guard_sessions();
        self.node.persist_own_log()
    }

    /// Returns why the charger sells to nobody, if it does not.
    pub fn find_outage(&self) -> Option<Refusal> {
        match self.node.get_own_state() {
            Err(Unavailable::Recovering) => Some(Refusal::Recovering),
            Err(_) => Some(Refusal::OutOfService),
            Ok(_) if self.node.find_due_successor_log().is_some() => Some(Refusal::Recovering),
            Ok(_) => (!self.node.is_active(self.id)).then_some(Refusal::Untrusted),
        }
    }

    /// Puts the sessions into the guard, where the next write stores them atomically with the head of the log.
    pub(crate) fn guard_sessions(&mut self) {
        if let Ok(state) = self.node.get_own_state() {
            let open_sessions = state.list_open_sessions();
            self.sessions.retain(|session| open_sessions.iter().any(|open| open.sequence == session.sequence));
        }
        self.node.set_guarded_data(encode_sessions(&self.sessions));
    }
}
