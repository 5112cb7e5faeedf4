//! Writes a log with a charger's key, without the checks of a real charger.

use cowbridge_ledger::{Account, Authorizations, LogState};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, Claim, DriverId, Entry, LedgerFormat, Operation, SecretKey, Segment, SegmentWriter,
    TransferOrder, count_steps,
};

use crate::{DRIVER_COUNT, Founding, derive_key};

/// One history of one log. Cloning and truncating it gives a fork.
#[derive(Clone)]
pub struct Branch {
    founding: &'static Founding,
    pub log: ChargerId,
    key: SecretKey,
    /// After each entry: the signed tip, and the state of the operations that were valid.
    prefixes: Vec<(Segment, LogState)>,
}

impl Branch {
    pub fn new(founding: &'static Founding, log: ChargerId) -> Self {
        Self { founding, log, key: derive_key("charger", log.0), prefixes: Vec::new() }
    }

    pub fn get_length(&self) -> u32 {
        self.prefixes.len() as u32
    }

    /// Returns the segment that was the tip at `length`, which is at least 1.
    pub fn get_tip_at(&self, length: u32) -> &Segment {
        &self.prefixes[length as usize - 1].0
    }

    /// Returns the prefix of `length`, which is at least 1.
    pub fn get_claim(&self, length: u32) -> Claim {
        Claim { length, hash: self.get_tip_at(length).get_head().value.hash }
    }

    /// Returns one segment per block.
    pub fn list_blocks(&self) -> impl Iterator<Item = &Segment> {
        self.prefixes.chunks(BLOCK_LENGTH as usize).map(|block| &block[block.len() - 1].0)
    }

    pub fn encode(&self) -> Vec<u8> {
        SegmentWriter::encode_all(self.list_blocks())
    }

    pub fn fork_at(&self, length: u32) -> Self {
        let mut fork = self.clone();
        fork.prefixes.truncate(length as usize);
        fork
    }

    fn copy_state(&self) -> LogState {
        self.prefixes.last().map_or_else(|| LogState::new(self.log), |(_, state)| state.clone())
    }

    /// Returns the format of the next entry.
    pub fn get_format(&self) -> LedgerFormat {
        self.prefixes.last().map_or(LedgerFormat::BASE, |(_, state)| state.get_format(self.get_length()))
    }

    /// Signs any two plaintexts of at most 255 bytes.
    pub fn append_bytes(&mut self, operations: &[u8], authorizations: &[u8]) {
        let (mut state, mut entry) = (self.copy_state(), Entry::default());
        if entry.decode_from(operations, self.get_format()).is_ok() {
            _ = state.apply(&entry, Authorizations::Absent, self.founding, &mut Vec::new());
        }
        let office = &self.founding.office_identity;
        let ledger_key = state
            .get_key_id(self.get_length())
            .map_or(office.ledger_key.clone(), |id| id.derive_key(&office.secret_key));
        let (directory, keys) = (self.founding.get_directory(), (&self.key, &ledger_key));
        let tip = self.prefixes.last().map(|(tip, _)| tip);
        self.prefixes
            .push((Segment::append_entry(directory, keys, self.log, tip, [operations, authorizations]), state));
    }

    pub fn append_operations(&mut self, operations: Vec<Operation>, authorizations: &[u8]) {
        self.append_bytes(&Entry { elapsed_minutes: 1, operations }.encode(self.get_format()), authorizations);
    }

    /// Appends valid entries that move no credit. Branches with different `variant`s conflict.
    pub fn append_filler(&mut self, entry_count: u32, variant: u8) {
        for _ in 0..entry_count {
            let driver = DriverId(DRIVER_COUNT + (self.get_length() << 8 | u32::from(variant)));
            self.append_operations(vec![Operation::OpenAccount { driver }], &[]);
        }
    }

    /// Returns the operations that open the driver's account if need be, its index, and the account.
    fn resolve_account(&self, driver: DriverId) -> (Vec<Operation>, u32, Account) {
        let state = self.copy_state();
        match state.find_account(driver) {
            Some(index) => (Vec::new(), index, state.get_resident_account(index).unwrap()),
            None => {
                let account = Account::open(driver, self.log, &*self.founding.network.openings).unwrap();
                (vec![Operation::OpenAccount { driver }], state.count_accounts(), account)
            }
        }
    }

    /// Appends a payment with the link of `signer`. It is authorized if that is the driver.
    pub fn append_payment(&mut self, driver: DriverId, amount_wh: u32, signer: DriverId) {
        let (mut operations, index, account) = self.resolve_account(driver);
        let position = u32::from(account.channel.position) + count_steps(amount_wh);
        operations.push(Operation::Payment { account: index, amount_wh });
        self.append_operations(operations, &Founding::compute_link(signer, self.log, position));
    }

    /// Appends a transfer out that the driver has signed.
    pub fn append_transfer(&mut self, driver: DriverId, destination: ChargerId, amount_wh: u32) {
        let (mut operations, index, account) = self.resolve_account(driver);
        let (limit_wh, nonce) = (amount_wh, account.order_nonce.saturating_add(1));
        let order = self.founding.sign_order(TransferOrder { driver, source: self.log, destination, limit_wh, nonce });
        operations.push(Operation::TransferOut { account: index, destination, amount_wh, limit_wh, nonce });
        self.append_operations(operations, order.signature.as_bytes());
    }
}
