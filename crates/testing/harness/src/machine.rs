//! A charger with its two disks.

use cowbridge_charger::Charger;
use cowbridge_fba::QuorumPolicy;
use cowbridge_ledger::{LogState, Posting, PostingKind};
use cowbridge_node::{Disks, Identity, Network, Node, NodeError, provision_identity};
use cowbridge_protocol::{ChargerId, Claim, DriverId};
use cowbridge_storage::{FaultPlan, MemoryDisk};

pub struct Machine {
    pub charger: Charger,
    pub data: MemoryDisk,
    pub secure: MemoryDisk,
    /// Shared by both disks.
    pub fault_plan: FaultPlan,
    /// Takes effect at the next restart.
    pub policy: QuorumPolicy,
    network: Network,
}

impl Machine {
    pub fn provision(network: &Network, identity: &Identity, policy: impl Into<QuorumPolicy>) -> Self {
        let mut secure = MemoryDisk::new();
        provision_identity(&mut secure, identity).unwrap();
        Self::open(network, policy, MemoryDisk::new(), secure).unwrap()
    }

    pub fn open(
        network: &Network,
        policy: impl Into<QuorumPolicy>,
        data: MemoryDisk,
        secure: MemoryDisk,
    ) -> Result<Self, NodeError> {
        let (policy, fault_plan) = (policy.into(), FaultPlan::new());
        [&data, &secure].iter().for_each(|disk| disk.set_fault_plan(&fault_plan));
        let disks = Disks { data: Box::new(data.clone()), secure: Box::new(secure.clone()) };
        let charger = Charger::open(network.clone(), policy.clone(), disks)?;
        Ok(Self { charger, data, secure, fault_plan, policy, network: network.clone() })
    }

    /// Starts a second machine from copies of both disks.
    pub fn duplicate(&self) -> Result<Self, NodeError> {
        Self::open(&self.network, self.policy.clone(), self.data.copy_contents(), self.secure.copy_contents())
    }

    /// Cuts the power, and starts again without any injected fault. `seed` decides which unsynced bytes survive.
    pub fn restart(&mut self, seed: u64) {
        [&self.data, &self.secure].iter().for_each(|disk| disk.lose_unsynced(seed));
        *self = self.duplicate().unwrap();
    }

    pub fn replace_data_disk(&mut self, data: MemoryDisk) {
        self.data = data;
        self.restart(0);
    }

    pub fn get_node(&self) -> &Node {
        self.charger.get_node()
    }

    /// Returns the final prefix of every log.
    pub fn list_final_claims(&self) -> Vec<Claim> {
        let replica = self.get_node().get_replica();
        replica.list_log_ids().map(|log| replica.get_final_claim(log).unwrap()).collect()
    }

    /// Returns the (sequence number, driver, amount in Wh) of every final payment in `log`.
    pub fn list_final_payments(&self, log: ChargerId) -> Vec<(u32, DriverId, u32)> {
        let mut payments = Vec::new();
        let is_complete = self.get_node().get_replica().replay_final_entries(&mut LogState::new(log), |entry| {
            for Posting { driver, kind } in entry.postings {
                if let &PostingKind::Payment { amount_wh } = kind {
                    payments.push((entry.sequence, *driver, amount_wh));
                }
            }
        });
        assert!(is_complete, "the archive lacks final entries of log={log}");
        payments
    }

    /// Stops the meter of every open session after it has delivered what was paid.
    pub fn close_sessions(&mut self, time: i64) {
        for session in Vec::from_iter(self.charger.list_open_sessions().copied()) {
            self.charger.close_session(session.sequence, session.get_limit_wh(), time).unwrap();
        }
    }
}
