//! Keys and the genesis file.

use std::sync::LazyLock;

use cowbridge_ledger::{Citations, Founders, Transfer};
use cowbridge_node::{Identity, Network};
use cowbridge_office::create_genesis;
use cowbridge_phone::{Phone, Region};
use cowbridge_protocol::{
    ChannelId, ChannelLink, ChargerId, ChargerInfo, Directory, DriverId, Hash, LedgerFormat, Opening, OpeningMember,
    Openings, PrivateRecord, PublicRecord, Record, RecordContent, RecordNumber, SecretKey, Signed, TransferOrder,
};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::Peer;

pub const DRIVER_COUNT: u32 = 3;
/// Each founding member's escrow at each charger.
pub const OPENING_WH: u32 = 50_000;

pub struct Founding {
    pub network: Network,
    pub region: Region,
    pub office_identity: Identity,
}

pub fn derive_key(party: &str, index: u32) -> SecretKey {
    SecretKey::from([0; 32]).derive::<32>(party, &index).into()
}

impl Founding {
    /// Returns the founding of four chargers that most tests share.
    pub fn get_default() -> &'static Self {
        static DEFAULT: LazyLock<Founding> = LazyLock::new(|| Founding::new(4));
        &DEFAULT
    }

    pub fn new(charger_count: u32) -> Self {
        Self::from_chargers(ChargerId::range(0..charger_count).map(Self::describe_charger).collect())
    }

    /// Returns the cooperative as a release with `format` would have founded it.
    pub fn with_format(mut self, format: LedgerFormat) -> Self {
        let (mut directory, office) =
            (Directory::new(self.get_directory().get_roster().clone()), &self.office_identity);
        let activation = RecordContent::new_public(u32::MAX.into(), &PublicRecord::ActivateFormat { format });
        directory.apply_record(&Record::sign(activation, &office.network, &office.secret_key).into());
        (self.region, self.network.directory) = (Region::new(directory.clone()), directory);
        self
    }

    /// The valleys are named `valley-0`, `valley-1` and so on.
    pub fn from_valley_sizes(sizes: &[usize]) -> Self {
        let valleys =
            sizes.iter().enumerate().flat_map(|(index, &size)| std::iter::repeat_n(format!("valley-{index}"), size));
        Self::from_chargers(
            ChargerId::enumerate(valleys)
                .map(|(charger, valley)| ChargerInfo { valley, ..Self::describe_charger(charger) })
                .collect(),
        )
    }

    pub fn from_chargers(chargers: Vec<ChargerInfo>) -> Self {
        let funded_chargers = ChargerId::range(0..chargers.len() as u32);
        Self::from_chargers_with_openings(chargers, funded_chargers)
    }

    /// Each driver has an opening balance at each of `funded_chargers`.
    pub fn from_chargers_with_openings(
        chargers: Vec<ChargerInfo>,
        funded_chargers: impl Iterator<Item = ChargerId> + Clone,
    ) -> Self {
        let open_accounts = |driver| {
            let open =
                |charger| Opening { charger, amount_wh: OPENING_WH, root: Self::compute_link(driver, charger, 0) };
            let key = derive_key("driver", driver.0).get_public_key();
            OpeningMember { key, openings: funded_chargers.clone().map(open).collect() }
        };
        Self::from_openings(chargers, Openings(DriverId::range(0..DRIVER_COUNT).map(open_accounts).collect()))
    }

    /// Nobody has an opening balance, so drivers must enrol at the office.
    pub fn without_members(chargers: Vec<ChargerInfo>) -> Self {
        Self::from_openings(chargers, Openings::default())
    }

    fn from_openings(chargers: Vec<ChargerInfo>, openings: Openings) -> Self {
        let (genesis, office_identity) = create_genesis(derive_key("office", 0), 0, chargers, &openings);
        let directory = Directory::new(genesis.roster).with_founding_records(&office_identity.secret_key, &[]);
        Self {
            region: Region::new(directory.clone()),
            network: Network { directory, openings: openings.into() },
            office_identity,
        }
    }

    /// Adds the founding record with which `office init` leaves every log without a plan.
    pub fn defer_first_plans(mut self) -> Self {
        let deferral = Record::sign_deferral(self.get_network(), &self.office_identity.secret_key);
        self.network.directory.apply_record(&deferral);
        self
    }

    pub fn describe_charger(charger: ChargerId) -> ChargerInfo {
        ChargerInfo {
            name: format!("charger-{charger}"),
            key: derive_key("charger", charger.0).get_public_key(),
            valley: "valley".into(),
            position: None,
            daily_sessions: 1.0,
        }
    }

    /// Returns a link of the channel that the genesis file opens.
    pub fn compute_link(driver: DriverId, charger: ChargerId, position: u32) -> ChannelLink {
        ChannelId { driver, charger, number: 1 }.compute_link(&derive_key("driver", driver.0), position)
    }

    pub fn get_directory(&self) -> &Directory {
        &self.network.directory
    }

    pub fn derive_identity(&self, charger: ChargerId) -> Identity {
        let secret_key = derive_key("charger", charger.0);
        Identity { peer: Peer::Charger(charger), secret_key, ..self.office_identity.clone() }
    }

    /// Creates the phone of a founding member or, for any other `driver`, one that is not enrolled.
    pub fn create_phone(&self, driver: DriverId, disk: &MemoryDisk) -> Phone {
        let mut phone =
            Phone::create(self.region.clone(), derive_key("driver", driver.0), Box::new(disk.clone())).unwrap();
        if let Some(member) = self.network.openings.get_member(driver) {
            phone.adopt_genesis(self.region.clone(), driver, member).unwrap();
        }
        phone
    }

    pub fn sign_order(&self, order: TransferOrder) -> Signed<TransferOrder> {
        derive_key("driver", order.driver.0).sign(self.get_network(), order)
    }
}

/// The genesis file and all ledger keys: no record and no transfer is known.
impl Citations for Founding {
    fn get_network(&self) -> &Hash {
        self.network.directory.get_network()
    }

    fn get_founders(&self) -> &dyn Founders {
        &*self.network.openings
    }

    fn get_record(&self, _: RecordNumber) -> Option<PrivateRecord> {
        None
    }

    fn has_ledger_key(&self, _: cowbridge_protocol::KeyId) -> bool {
        true
    }

    fn get_final_transfer(&self, _: ChargerId, _: u32) -> Option<Transfer> {
        None
    }
}
