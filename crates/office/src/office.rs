//! Signs records, each number once, and each linked to the one before it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cowbridge_fba::QuorumSet;
use cowbridge_ledger::Citations;
use cowbridge_node::{Disks, Identity, Network, Node, NodeError};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{
    ChargerId, ChargerInfo, DriverHabits, DriverId, Genesis, Grant, GrantKind, LedgerKey, MAX_AMOUNT_WH,
    MAX_CHARGER_COUNT, MAX_GRANT_PART_COUNT, Openings, PrivateRecord, PublicRecord, Record, RecordContent,
    RecordNumber, SecretKey, TopUpRequest, WalletUpdate,
};
use cowbridge_sync::Peer;
use serde::{Deserialize, Serialize};

use crate::books::Books;
use crate::{IssuedGrant, OfficeError, Registry, normalize_identifier};

/// The guard keeps the last records, up to this size, because one that never left the office cannot be fetched back.
const MAX_TAIL_BYTES: usize = 64 * 1_024;

#[derive(Default, Deserialize, Serialize)]
struct RecordGuard {
    signed_count: u64,
    /// Ends with the last signed record, whose hash the next one names whatever the data directory holds.
    tail: VecDeque<Arc<Record>>,
}

pub struct Office {
    pub(crate) node: Node,
    pub(crate) registry: Registry,
    pub(crate) books: Books,
    guard: RecordGuard,
    /// During a batch, the size of the records signed since the last write.
    unsaved_bytes: Option<usize>,
}

/// Founds a cooperative. Returns the genesis file, and the identity for the office's secure directory.
pub fn create_genesis(
    secret_key: SecretKey,
    start_time: i64,
    chargers: Vec<ChargerInfo>,
    habits: Option<DriverHabits>,
    openings: &Openings,
) -> (Genesis, Identity) {
    let ledger_key = LedgerKey(secret_key.derive("ledger key", &()));
    let genesis = Genesis::new(secret_key.get_public_key(), start_time, chargers, habits, openings, &ledger_key);
    let network = genesis.roster.compute_network_id();
    (genesis, Identity { network, peer: Peer::Office, secret_key, ledger_key, enrolment: None })
}

impl Office {
    pub fn open(network: Network, quorum_set: QuorumSet, disks: Disks, time: i64) -> Result<Self, OfficeError> {
        let mut node = Node::open(network, quorum_set, disks)?;
        if node.get_identity().peer != Peer::Office {
            return Err(OfficeError::NotOffice);
        }
        let guard: RecordGuard = match node.get_guarded_data() {
            [] => RecordGuard::default(),
            bytes => decode(bytes).map_err(NodeError::GuardedData)?,
        };
        // The guard's records replace only those that are known to be lost.
        node.scrub_whole_archive();
        for record in &guard.tail {
            node.receive_record(record.clone(), time).map_err(|_| NodeError::ForeignNetwork("rollback guard"))?;
        }
        let registry = Registry::new(node.get_replica().get_openings());
        let mut office = Self { node, registry, books: Books::default(), guard, unsaved_bytes: None };
        office.catch_up_registry();
        Ok(office)
    }

    pub fn get_node(&self) -> &Node {
        &self.node
    }

    pub fn get_node_mut(&mut self) -> &mut Node {
        &mut self.node
    }

    /// Returns the registry, if it includes every record that the office has signed.
    pub fn get_registry(&self) -> Result<&Registry, OfficeError> {
        self.node.require_storage().map_err(NodeError::from)?;
        let (held_count, signed_count) = (self.registry.record_count, self.guard.signed_count);
        if self.node.get_replica().get_held_records().last().is_some_and(|run| run.end > signed_count) {
            return Err(OfficeError::Halted);
        }
        if held_count < signed_count {
            Err(OfficeError::Recovering { held_count, signed_count })
        } else {
            Ok(&self.registry)
        }
    }

    pub(crate) fn catch_up_registry(&mut self) {
        let replica = self.node.get_replica();
        while replica.read_record(self.registry.record_count).is_some() {
            self.registry.apply(replica.read_private_record(self.registry.record_count));
        }
    }

    /// Runs `sign`, and makes all the records that it signs durable together. A conviction brings a replacement grant
    /// for each of the charger's drivers, and three syncs apiece would occupy the office for minutes.
    pub(crate) fn sign_batch<T>(
        &mut self,
        sign: impl FnOnce(&mut Self) -> Result<T, OfficeError>,
    ) -> Result<T, OfficeError> {
        self.unsaved_bytes = Some(0);
        let result = sign(self);
        self.unsaved_bytes = None;
        self.save_records().and(result)
    }

    fn save_records(&mut self) -> Result<(), OfficeError> {
        self.node.set_guarded_data(encode(&self.guard));
        Ok(self.node.persist_own_log()?)
    }

    /// Signs the next record. Outside a batch, it returns once the guard and the journal hold it.
    fn sign_record(
        &mut self,
        build: impl FnOnce(RecordNumber, &Identity) -> RecordContent,
        time: i64,
    ) -> Result<Arc<Record>, OfficeError> {
        self.get_registry()?;
        let identity = self.node.get_identity();
        let previous = self.guard.tail.back().map(|record| &record.value);
        let content = build(self.guard.signed_count, identity).link_to(previous, &identity.network);
        let record = Arc::new(Record::sign(content, &identity.network, &identity.secret_key));
        self.guard.signed_count += 1;
        self.guard.tail.push_back(record.clone());
        let mut tail_bytes: usize = self.guard.tail.iter().map(|record| record.value.measure_stored_bytes()).sum();
        while tail_bytes > MAX_TAIL_BYTES && self.guard.tail.len() > 1 {
            tail_bytes -= self.guard.tail.pop_front().map_or(0, |record| record.value.measure_stored_bytes());
        }
        self.node.receive_record(record.clone(), time).expect("the office's own signature is valid");
        // The guard is written before the journal, so its tail must hold every record that the journal lacks.
        match self.unsaved_bytes.map(|bytes| bytes + record.value.measure_stored_bytes()) {
            Some(bytes) if bytes < MAX_TAIL_BYTES / 2 => self.unsaved_bytes = Some(bytes),
            unsaved_bytes => {
                self.unsaved_bytes = unsaved_bytes.and(Some(0));
                self.save_records()?;
            }
        }
        self.catch_up_registry();
        Ok(record)
    }

    /// Returns a record with its signature, which one that came back from a charger in a run lacks. Ed25519 is
    /// deterministic, so signing the same content again gives the original signature.
    pub(crate) fn read_signed_record(&self, number: RecordNumber) -> Option<Arc<Record>> {
        let (record, identity) = (self.node.get_replica().read_record(number)?, self.node.get_identity());
        let sign_again = || Record::sign(record.value.clone(), &identity.network, &identity.secret_key).into();
        Some(if record.signature.is_some() { record } else { sign_again() })
    }

    pub(crate) fn sign_public(&mut self, record: &PublicRecord, time: i64) -> Result<Arc<Record>, OfficeError> {
        self.sign_record(|number, _| RecordContent::new_public(number, record), time)
    }

    pub(crate) fn sign_private(&mut self, record: &PrivateRecord, time: i64) -> Result<Arc<Record>, OfficeError> {
        self.sign_record(
            |number, identity| RecordContent::new_private(number, record, &identity.network, &identity.ledger_key),
            time,
        )
    }

    /// Enrols a charger after genesis. Returns its index and the record for its identity.
    pub fn enroll_charger(&mut self, info: ChargerInfo, time: i64) -> Result<(ChargerId, Arc<Record>), OfficeError> {
        let directory = self.node.get_replica().get_directory();
        if directory.find_charger(&info.name).is_some() {
            return Err(OfficeError::DuplicateCharger(info.name));
        }
        if directory.count_logs() >= MAX_CHARGER_COUNT {
            return Err(OfficeError::RosterFull);
        }
        let charger = directory.count_logs() as ChargerId;
        Ok((charger, self.sign_public(&PublicRecord::EnrolCharger { charger, info }, time)?))
    }

    /// Ends voting on a charger's log wherever the record arrives.
    pub fn retire_charger(&mut self, charger: ChargerId, time: i64) -> Result<(), OfficeError> {
        let directory = self.node.get_replica().get_directory();
        directory.get_charger(charger).ok_or(OfficeError::UnusableCharger(charger))?;
        if directory.is_retired(charger) {
            Ok(())
        } else {
            self.sign_public(&PublicRecord::RetireCharger { charger }, time).map(drop)
        }
    }

    /// Credits a payment once, however often it is repeated with the same `reference`.
    pub fn top_up(&mut self, request: &TopUpRequest, reference: &str, time: i64) -> Result<WalletUpdate, OfficeError> {
        let registry = self.get_registry()?;
        let driver = registry.find_driver(&request.key).ok_or(OfficeError::UnknownKey)?;
        let reference_hash = self.hash_reference(reference);
        let requested_wh: u64 = request.parts_wh.iter().map(|&(_, amount_wh)| u64::from(amount_wh)).sum();
        match registry.references.get(&reference_hash) {
            None => self.sign_grant(driver, GrantKind::TopUp { reference: reference_hash }, &request.parts_wh, time)?,
            Some(&(credited, index)) => {
                let amount_wh = registry.members[&credited].grants[index].sum_amount_wh();
                if (credited, amount_wh) != (driver, requested_wh) {
                    return Err(OfficeError::ReferenceReused {
                        reference: reference.into(),
                        driver: credited,
                        amount_wh,
                    });
                }
            }
        }
        self.build_update(request.key, request.last_record)
    }

    /// Returns the grant that has credited the payment with `reference`, and its driver.
    pub fn find_top_up(&self, reference: &str) -> Result<Option<(DriverId, &IssuedGrant)>, OfficeError> {
        let registry = self.get_registry()?;
        let location = registry.references.get(&self.hash_reference(reference));
        Ok(location.map(|&(driver, index)| (driver, &registry.members[&driver].grants[index])))
    }

    fn hash_reference(&self, reference: &str) -> [u8; 8] {
        self.node.get_identity().secret_key.derive("payment reference", &normalize_identifier(reference))
    }

    pub(crate) fn sign_grant(
        &mut self,
        driver: DriverId,
        kind: GrantKind,
        parts_wh: &[(ChargerId, u32)],
        time: i64,
    ) -> Result<(), OfficeError> {
        if !(1..=MAX_GRANT_PART_COUNT).contains(&parts_wh.len())
            || parts_wh.iter().any(|&(_, amount_wh)| amount_wh == 0)
        {
            return Err(OfficeError::InvalidGrant("it must have 1 to 64 parts, none of them empty"));
        }
        let (directory, member) = (self.node.get_replica().get_directory(), &self.registry.members[&driver]);
        let mut totals_wh = BTreeMap::new();
        for &(charger, amount_wh) in parts_wh {
            directory.get_charger(charger).ok_or(OfficeError::UnusableCharger(charger))?;
            let total_wh = totals_wh.entry(charger).or_insert(member.totals_wh.get(&charger).copied().unwrap_or(0));
            let sum_wh = u32::checked_add(*total_wh, amount_wh).filter(|&sum_wh| sum_wh <= MAX_AMOUNT_WH);
            *total_wh =
                sum_wh.ok_or(OfficeError::InvalidGrant("the driver's total at one charger would exceed 2.1 GWh"))?;
        }
        self.sign_private(
            &PrivateRecord::Grant(Grant { driver, kind, totals_wh: totals_wh.into_iter().collect() }),
            time,
        )
        .map(drop)
    }
}
