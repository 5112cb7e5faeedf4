//! What every process of a cluster starts from.

use cowbridge_fba::{EchoRule, QuorumPolicy};
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{AllowanceNotification, ChargerId, Genesis};
use cowbridge_scenario::Scenario;
use cowbridge_slices::{QuorumPlan, TrafficHistory, VotingRules};
use serde::{Deserialize, Serialize};

use crate::{AllowanceOptions, Histories, OfficeCommand, World};

/// Tells the traffic and the journals of different replays apart.
pub(super) type RunId = [u8; 8];

/// It takes minutes to compute at full size, so one machine does that for all hosts.
#[derive(Clone, Deserialize, Serialize)]
pub struct Setup {
    pub quorum_sets: QuorumPlan,
    pub(super) seed: u64,
    pub voting_rules: VotingRules,
    pub office_commands: Vec<OfficeCommand>,
    pub(super) allowance: AllowanceOptions,
    pub(super) genesis: Genesis,
}

/// What the office signs at time 0.
#[derive(Deserialize, Serialize)]
pub(super) struct FoundingRecords {
    pub echo_rules: Vec<(String, EchoRule)>,
    pub allowances: Vec<AllowanceNotification>,
}

impl Setup {
    pub fn new(
        scenario: &Scenario,
        quorum_sets: QuorumPlan,
        seed: u64,
        allowance: AllowanceOptions,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            quorum_sets,
            seed,
            voting_rules: VotingRules::default(),
            office_commands: Vec::new(),
            allowance,
            genesis: World::create_genesis(scenario, &Histories::new(scenario), seed)?,
        })
    }

    pub(super) fn build_policy(&self, charger: ChargerId) -> QuorumPolicy {
        self.quorum_sets.build_policy(charger).with_fast_path(self.voting_rules.get_fast_path())
    }

    pub(super) fn derive_founding_records(&self, scenario: &Scenario) -> anyhow::Result<FoundingRecords> {
        let echo_rules =
            self.quorum_sets.list_echo_rules(&TrafficHistory::new(&scenario.chargers, &[]), self.voting_rules);
        let world = World::new(&self.genesis, &echo_rules, self.seed, None)?;
        let allowances = world.with_founding_allowances(scenario, self.allowance)?.founding_allowances;
        Ok(FoundingRecords { echo_rules, allowances })
    }

    pub(super) fn compute_run_id(&self, scenario: &Scenario, host_count: usize) -> RunId {
        let network = self.genesis.roster.compute_network_id();
        let sizes = (scenario.contacts.len(), scenario.topups.len(), scenario.plans.len(), host_count);
        let hash = blake3::hash(&encode(&(
            network,
            &self.quorum_sets,
            &self.office_commands,
            self.allowance,
            self.voting_rules,
            &scenario.faults,
            sizes,
        )));
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}
