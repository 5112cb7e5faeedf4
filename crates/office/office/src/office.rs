//! The office's state, its chargers and its grants.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_fba::QuorumPolicy;
use cowbridge_node::{Disks, Identity, Network, Node, NodeError};
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    ChargerId, ChargerInfo, DriverId, FOUNDING_NUMBERS, Genesis, Grant, GrantKind, GrantValue, KeyId, LedgerKey,
    MAX_AMOUNT_WH, MAX_GRANT_PART_COUNT, Openings, PrivateRecord, RESERVE, RecordMetadata, SecretKey, TopUpRequest,
    WalletUpdate,
};
use cowbridge_sync::Peer;

use crate::account_index::AccountIndex;
use crate::books::Books;
use crate::guard::RecordGuard;
use crate::planning::Planning;
use crate::signing::SigningState;
use crate::{
    AccountReader, ChargerOutages, FinalityMonitor, IssuedGrant, OfficeError, RecordRecovery, RecordStatus, Registry,
    Settlements, normalize_identifier,
};

pub struct Office {
    pub(crate) node: Node,
    pub(crate) monitor: FinalityMonitor,
    pub(crate) openings: Arc<Openings>,
    pub(crate) registry: Registry,
    pub(crate) books: Books,
    pub(crate) account_index: RefCell<AccountIndex>,
    pub(crate) guard: RecordGuard,
    pub(crate) signing: SigningState,
    pub(crate) last_fitting_time: Option<i64>,
    pub(crate) last_outage_review_time: Option<i64>,
    pub(crate) planning: Planning,
    /// For each log, a length and the key that it had selected by then. A restored ledger may be shorter.
    pub(crate) restored_selections: BTreeMap<ChargerId, (u32, KeyId)>,
    read_runner: Box<dyn Fn(&Office) + Send>,
}

/// Founds a cooperative. Returns the genesis file, and the identity for the office's secure directory.
pub fn create_genesis(
    secret_key: SecretKey,
    start_time: i64,
    chargers: Vec<ChargerInfo>,
    openings: &Openings,
) -> (Genesis, Identity) {
    let ledger_key = LedgerKey(secret_key.derive("ledger key", &()));
    let genesis = Genesis::new(secret_key.get_public_key(), start_time, chargers, openings, &ledger_key);
    let network = genesis.roster.compute_network_id();
    (genesis, Identity { network, peer: Peer::Office, secret_key, ledger_key, enrollment: None })
}

fn require_valid_parts(parts_wh: &[(ChargerId, u32)]) -> Result<(), OfficeError> {
    let is_valid = (1..=MAX_GRANT_PART_COUNT).contains(&parts_wh.len()) && parts_wh.iter().all(|part| part.1 > 0);
    is_valid.then_some(()).ok_or(OfficeError::InvalidGrant("it must have 1 to 64 parts, none of them empty"))
}

impl Office {
    pub fn open(
        network: Network,
        policy: impl Into<QuorumPolicy>,
        disks: Disks,
        time: i64,
    ) -> Result<Self, OfficeError> {
        let openings = network.openings.clone();
        let mut node = Node::open(network, policy, disks)?;
        if node.get_identity().peer != Peer::Office {
            return Err(OfficeError::NotOffice);
        }
        let mut guard = match node.get_guarded_data() {
            // A new secure directory, perhaps beside a restored data directory.
            [] => RecordGuard { known: node.get_replica().get_held_records().clone(), ..RecordGuard::default() },
            bytes => RecordGuard::decode(bytes).map_err(NodeError::GuardedData)?,
        };
        // Release 0.3.0 took them from any visitor.
        guard.known.remove(FOUNDING_NUMBERS);
        node.set_guarded_data(guard.encode());
        let mut monitor = FinalityMonitor::open(node.get_data_disk()).map_err(NodeError::from)?;
        monitor.resume(node.get_replica(), time);
        let (registry, books) = (Registry::new(&openings), Books::default());
        let mut office = Self {
            node,
            monitor,
            openings,
            registry,
            books,
            account_index: RefCell::default(),
            guard,
            signing: SigningState::default(),
            last_fitting_time: None,
            last_outage_review_time: None,
            planning: Planning::default(),
            restored_selections: BTreeMap::new(),
            read_runner: Box::new(|_| {}),
        };
        if !RecordRecovery::new(&mut office).catch_up_registry() {
            // The guard's records replace only those that are known to be lost.
            office.node.scrub_whole_archive();
        }
        for record in &office.guard.tail {
            office
                .node
                .receive_record(record.clone(), time)
                .map_err(|_| NodeError::ForeignNetwork("rollback guard"))?;
        }
        RecordRecovery::new(&mut office).catch_up_registry();
        Ok(office)
    }

    pub fn get_node(&self) -> &Node {
        &self.node
    }

    pub fn get_node_mut(&mut self) -> &mut Node {
        self.account_index.get_mut().invalidate();
        self.books.is_current = false;
        &mut self.node
    }

    /// Sets what [`Self::run_waiting_reads`] calls.
    pub fn set_read_runner(&mut self, run_reads: impl Fn(&Office) + Send + 'static) {
        self.read_runner = Box::new(run_reads);
    }

    /// Lets the owner answer wallets. Work that follows the size of the cooperative calls it between its steps.
    pub fn run_waiting_reads(&self) {
        (self.read_runner)(self)
    }

    /// Fails after a failed write, when the registry may include records that are not durable.
    pub fn get_registry(&self) -> Result<&Registry, OfficeError> {
        self.node.require_storage().map_err(NodeError::from)?;
        Ok(&self.registry)
    }

    /// Credits a payment once, however often it is repeated with the same `reference`.
    pub fn top_up(&mut self, request: &TopUpRequest, reference: &str, time: i64) -> Result<WalletUpdate, OfficeError> {
        self.sign_top_up(request, reference, None, time)?;
        AccountReader::new(self).build_update(request.key, request.last_record)
    }

    /// Like [`Self::top_up`], without the answer. The grant states `value` for a restored office.
    pub fn sign_top_up(
        &mut self,
        request: &TopUpRequest,
        reference: &str,
        value: Option<GrantValue>,
        time: i64,
    ) -> Result<(), OfficeError> {
        RecordRecovery::new(self).receive_request(request, time)?;
        let driver = self.get_registry()?.find_driver(&request.key).ok_or(OfficeError::UnknownKey)?;
        let reference_hash = self.hash_reference(reference);
        let requested_wh: u64 = request.parts_wh.iter().map(|&(_, amount_wh)| u64::from(amount_wh)).sum();
        match self.find_top_up(reference)? {
            None => {
                let parts_wh = ChargerOutages::new(self).redirect_parts(driver, &request.parts_wh, time);
                let parts_wh = Settlements::new(self).divide_top_up(driver, &parts_wh, request.last_record);
                require_valid_parts(&parts_wh)?;
                let has_reserve_part = request.parts_wh.iter().any(|&(charger, _)| charger == RESERVE);
                let terms = self.registry.members[&driver].describe_first_reserve().filter(|_| has_reserve_part);
                let metadata = RecordMetadata {
                    value,
                    office_data: terms.as_ref().map_or(Vec::new(), encode),
                    ..RecordMetadata::default()
                };
                self.sign_parts(driver, GrantKind::TopUp { reference: reference_hash }, &parts_wh, metadata, time)?;
            }
            Some((credited, grant)) => {
                let amount_wh = grant.sum_amount_wh();
                if (credited, amount_wh) != (driver, requested_wh) {
                    return Err(OfficeError::ReferenceReused {
                        reference: reference.into(),
                        driver: credited,
                        amount_wh,
                    });
                }
            }
        }
        Ok(())
    }

    /// Returns the grant that has credited the payment with `reference`, and its driver.
    pub fn find_top_up(&self, reference: &str) -> Result<Option<(DriverId, &IssuedGrant)>, OfficeError> {
        let registry = self.get_registry()?;
        Ok(registry.references.get(&self.hash_reference(reference)).and_then(|&number| registry.find_grant(number)))
    }

    pub fn hash_reference(&self, reference: &str) -> [u8; 8] {
        self.node.get_identity().secret_key.derive("payment reference", &normalize_identifier(reference))
    }

    pub(crate) fn sign_grant(
        &mut self,
        driver: DriverId,
        kind: GrantKind,
        parts_wh: &[(ChargerId, u32)],
        value: Option<GrantValue>,
        time: i64,
    ) -> Result<(), OfficeError> {
        require_valid_parts(parts_wh)?;
        self.sign_parts(driver, kind, parts_wh, RecordMetadata { value, ..RecordMetadata::default() }, time)
    }

    /// Like [`Self::sign_grant`], but a part may be empty. It adds the parts to `metadata`.
    pub(crate) fn sign_parts(
        &mut self,
        driver: DriverId,
        kind: GrantKind,
        parts_wh: &[(ChargerId, u32)],
        metadata: RecordMetadata,
        time: i64,
    ) -> Result<(), OfficeError> {
        if !matches!(kind, GrantKind::TopUp { .. }) {
            RecordStatus::new(self).require_all_records()?;
        }
        crate::VoucherIssuer::new(self).enroll_guest(driver, time)?;
        let (directory, member) = (self.node.get_replica().get_directory(), &self.registry.members[&driver]);
        let mut totals_wh = BTreeMap::new();
        for &(charger, amount_wh) in parts_wh {
            if charger != RESERVE && directory.get_charger(charger).is_none() {
                return Err(OfficeError::UnusableCharger(charger));
            }
            let total_wh = totals_wh.entry(charger).or_insert(member.totals_wh.get(&charger).copied().unwrap_or(0));
            let sum_wh = u32::checked_add(*total_wh, amount_wh).filter(|&sum_wh| sum_wh <= MAX_AMOUNT_WH);
            *total_wh =
                sum_wh.ok_or(OfficeError::InvalidGrant("the driver's total at one charger would exceed 2.1 GWh"))?;
        }
        let compute_part = |(charger, total_wh)| total_wh - member.totals_wh.get(charger).unwrap_or(&0);
        let parts_wh = totals_wh.iter().map(compute_part).collect();
        let grant = Grant { driver, kind, totals_wh: totals_wh.into_iter().collect() };
        self.sign_with_metadata(&PrivateRecord::Grant(grant), RecordMetadata { parts_wh, ..metadata }, time).map(drop)
    }
}
