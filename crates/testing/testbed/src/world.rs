//! The cooperative at time 0: keys, genesis file and founding wallets, all derived from one seed.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use cowbridge_charger::Tuning;
use cowbridge_fba::EchoRule;
use cowbridge_ledger::Founders;
use cowbridge_node::{Identity, Network};
use cowbridge_office::create_genesis;
use cowbridge_phone::{Phone, Region};
use cowbridge_protocol::{
    AllowanceNotification, ChargerId, ChargerInfo, Directory, DriverId, Genesis, Hash, Openings, Record, SecretKey,
    SharedCache,
};
use cowbridge_runtime::{FileFormat, GenesisFile, StoredOpenings};
use cowbridge_scenario::{DAY_S, Identifiers, Scenario, Visit};
use cowbridge_storage::{Disk, FramePool, MemoryDisk};
use cowbridge_sync::Peer;
use rayon::prelude::*;

/// What every process of a replay starts from. Cheap to clone.
#[derive(Clone)]
pub struct World {
    pub seed: u64,
    pub tuning: Tuning,
    pub network: Network,
    pub region: Region,
    pub office_identity: Identity,
    pub founding_allowances: Vec<AllowanceNotification>,
    /// Holds the frames of the simulated chargers' archives.
    pub archive_pool: FramePool,
}

/// The part of a [`World`] that a charger needs. Cheap to clone.
#[derive(Clone)]
pub struct ChargerWorld {
    seed: u64,
    pub(crate) tuning: Tuning,
    pub(crate) network: Network<dyn Founders>,
}

impl From<&World> for ChargerWorld {
    fn from(world: &World) -> Self {
        Self { seed: world.seed, tuning: world.tuning, network: world.network.clone().into() }
    }
}

impl ChargerWorld {
    /// Reads the file of [`World::write_genesis_file`]. As in `charger run`, the opening balances stay in that file.
    pub(crate) fn open(genesis_path: &Path, seed: u64, network: Hash) -> anyhow::Result<Self> {
        let network = StoredOpenings::open_network(genesis_path, &derive_office_identity(seed, network))?;
        Ok(Self { seed, tuning: Tuning::default(), network: network.into() })
    }

    pub(crate) fn derive_first_phone_key(&self, driver: DriverId) -> SecretKey {
        derive_key(self.seed, "phone", driver.0, 0)
    }
}

fn derive_office_identity(seed: u64, network: Hash) -> Identity {
    Identity { network, ..create_genesis(derive_key(seed, "office", 0, 0), 0, Vec::new(), &Openings::default()).1 }
}

/// What each driver did before the replay, for their own wallet only.
pub struct Histories(Vec<Vec<Visit>>);

impl Histories {
    pub fn new(scenario: &Scenario) -> Self {
        let mut visits = vec![Vec::new(); scenario.driver_ids.len()];
        scenario.history.iter().for_each(|visit| visits[visit.driver as usize].push(*visit));
        Self(visits)
    }

    pub fn list_visits(&self, driver: u32) -> impl Iterator<Item = (i64, ChargerId, u32)> {
        self.0[driver as usize].iter().map(|visit| (visit.time, visit.charger, visit.delivered_wh))
    }
}

pub(crate) fn derive_key(seed: u64, party: &str, index: u32, generation: u32) -> SecretKey {
    let root = SecretKey::from(*blake3::hash(&seed.to_le_bytes()).as_bytes());
    root.derive::<32>(party, &(index, generation)).into()
}

fn describe_chargers(scenario: &Scenario, seed: u64) -> Vec<ChargerInfo> {
    let mut session_counts = vec![0_u32; scenario.chargers.len()];
    scenario.history.iter().for_each(|visit| session_counts[visit.charger] += 1);
    let day_count = (scenario.history.first().map_or(0, |first| -first.time) as f32 / DAY_S as f32).max(1.0);
    let describe = |(index, charger): (ChargerId, &cowbridge_scenario::Charger)| ChargerInfo {
        name: charger.id.clone(),
        key: derive_key(seed, "charger", index.0, 0).get_public_key(),
        valley: charger.valley.clone(),
        position: charger
            .latitude
            .zip(charger.longitude)
            .map(|(latitude, longitude)| (latitude as f32, longitude as f32)),
        daily_sessions: session_counts[index] as f32 / day_count,
    };
    ChargerId::enumerate(&scenario.chargers).map(describe).collect()
}

/// Returns the chargers as a wallet knows them before the genesis file has any opening balance.
pub(crate) fn create_draft_region(scenario: &Scenario, seed: u64) -> Region {
    let (draft, _) =
        create_genesis(derive_key(seed, "office", 0, 0), 0, describe_chargers(scenario, seed), &Openings::default());
    Region::new(Directory::new(draft.roster))
}

/// Returns each driver's opening balance. The founding members come first in a scenario's drivers.
pub(crate) fn list_opening_balances(scenario: &Scenario) -> anyhow::Result<Vec<u32>> {
    let mut balances_wh: Vec<u32> = Vec::new();
    for topup in scenario.topups.iter().take_while(|topup| topup.time <= 0) {
        balances_wh.resize(balances_wh.len().max(topup.driver as usize + 1), 0);
        let balance_wh = &mut balances_wh[topup.driver as usize];
        *balance_wh = balance_wh.checked_add(topup.amount_wh).context("an opening balance exceeds 4 GWh")?;
    }
    Ok(balances_wh)
}

/// Returns the index of each charger's valley.
pub(crate) fn index_valleys(scenario: &Scenario) -> (Vec<u32>, Identifiers) {
    let mut valleys = Identifiers::default();
    (scenario.chargers.iter().map(|charger| valleys.intern(&charger.valley)).collect(), valleys)
}

impl World {
    /// Lets each founding member's wallet split its opening balance, and writes the result into a genesis file.
    pub fn create_genesis(scenario: &Scenario, histories: &Histories, seed: u64) -> anyhow::Result<Genesis> {
        let (office_key, chargers) = (derive_key(seed, "office", 0, 0), describe_chargers(scenario, seed));
        let region = create_draft_region(scenario, seed);
        let plan_openings = |(driver, balance_wh): (usize, u32)| {
            let driver = DriverId::from_index(driver);
            let mut phone =
                Phone::create(region.clone(), derive_key(seed, "phone", driver.0, 0), Box::new(MemoryDisk::new()))?;
            phone.learn_history(histories.list_visits(driver.0))?;
            for plan in scenario.plans.iter().take_while(|plan| plan.time <= 0).filter(|plan| plan.driver == driver.0) {
                phone.plan_stop(plan.charger, plan.amount_wh, None, plan.time)?;
            }
            Ok(phone.plan_openings(driver, balance_wh))
        };
        let members = list_opening_balances(scenario)?.into_par_iter().enumerate().map(plan_openings);
        Ok(create_genesis(office_key, 0, chargers, &Openings(members.collect::<anyhow::Result<_>>()?)).0)
    }

    /// A process with many parties passes a `cache`, and purges it.
    pub fn new(
        genesis: &Genesis,
        echo_rules: &[(String, EchoRule)],
        seed: u64,
        cache: Option<Arc<SharedCache>>,
    ) -> anyhow::Result<Self> {
        let office_identity = derive_office_identity(seed, genesis.roster.compute_network_id());
        let directory = Directory::new(genesis.roster.clone());
        let directory = cache.into_iter().fold(directory, Directory::with_cache);
        let openings = genesis.unseal_openings(&office_identity.ledger_key)?.into();
        Ok(Self {
            seed,
            tuning: Tuning::default(),
            // A wallet has the activation of the format from its roster file.
            region: Region::new(directory.clone().with_founding_records(&office_identity.secret_key, &[])),
            network: Network {
                directory: directory.with_founding_records(&office_identity.secret_key, echo_rules),
                openings,
            },
            office_identity,
            founding_allowances: Vec::new(),
            archive_pool: FramePool::default(),
        })
    }

    /// The arguments must be those of [`Self::new`].
    pub(crate) fn write_genesis_file(
        &self,
        genesis: &Genesis,
        echo_rules: &[(String, EchoRule)],
        path: &Path,
    ) -> anyhow::Result<()> {
        let Identity { network, secret_key, .. } = &self.office_identity;
        let enrollments = Record::sign_founding_records(network, secret_key, echo_rules);
        Ok(GenesisFile { genesis: genesis.clone(), enrollments }.write(path)?)
    }

    pub fn derive_charger_identity(&self, charger: ChargerId) -> Identity {
        let secret_key = derive_key(self.seed, "charger", charger.0, 0);
        Identity { peer: Peer::Charger(charger), secret_key, ..self.office_identity.clone() }
    }

    /// `generation` counts the phones that the driver has lost.
    pub fn derive_phone_key(&self, driver: u32, generation: u32) -> SecretKey {
        derive_key(self.seed, "phone", driver, generation)
    }

    /// Creates a driver's first phone, with the opening balance if they are a founding member.
    pub fn create_phone(&self, driver: u32, histories: &Histories, disk: Box<dyn Disk>) -> anyhow::Result<Phone> {
        let mut phone = Phone::create(self.region.clone(), self.derive_phone_key(driver, 0), disk)?;
        phone.learn_history(histories.list_visits(driver))?;
        if let Some(member) = self.network.openings.get_member(DriverId(driver)) {
            phone.adopt_genesis(self.region.clone(), DriverId(driver), member)?;
            // The records of tariffs must not stay among the wallet's allowances: a wallet with one moves no surplus.
            let (tariffs, allowances): (Vec<_>, Vec<_>) =
                self.founding_allowances.iter().cloned().partition(|notification| notification.chargers.is_empty());
            if !tariffs.is_empty() {
                phone.adopt_founding_allowances(&tariffs)?;
            }
            phone.adopt_founding_allowances(&allowances)?;
        }
        Ok(phone)
    }

    /// The office judges finality as the charger next to it does.
    pub const OFFICE_CHARGER: ChargerId = ChargerId(0);
}
