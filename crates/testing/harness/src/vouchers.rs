//! Vouchers in the in-memory cooperative.

use cowbridge_ledger::LogState;
use cowbridge_office::{BatchOrder, VoucherIssuer, Vouchers};
use cowbridge_phone::Phone;
use cowbridge_protocol::{ChargerId, DriverId, VoucherHash, VoucherTicket};
use cowbridge_storage::MemoryDisk;

use crate::{Cooperative, Founding, Machine};

pub const VOUCHER_WH: u32 = 20_000;

impl Founding {
    pub fn hash_voucher(&self, charger: ChargerId, ticket: &VoucherTicket) -> VoucherHash {
        let network = &self.office_identity.network;
        VoucherHash::compute(network, charger, &ticket.code.derive_key(network).get_public_key())
    }
}

impl Cooperative {
    /// Returns what the QR codes of a new batch hold.
    pub fn issue_vouchers(&mut self, charger: ChargerId, voucher_count: u16) -> Vec<VoucherTicket> {
        let (amount_wh, seller) = (VOUCHER_WH, "Village Shop".into());
        let order = BatchOrder { charger, voucher_count, amount_wh, value_minor: 800, seller, commission_minor: 40 };
        let batch = VoucherIssuer::new(&mut self.office).issue_batch(&order, self.time).unwrap();
        self.list_tickets(&batch)
    }

    /// Returns the tickets of each page of `batch` that the office holds.
    pub fn list_tickets(&self, batch: &str) -> Vec<VoucherTicket> {
        let (vouchers, mut tickets) = (Vouchers::new(&self.office), Vec::new());
        for &record in self.office.get_registry().unwrap().list_applied_records() {
            if let Some((_, terms)) = vouchers.read_page(record).filter(|(_, terms)| terms.batch == batch) {
                tickets.extend(terms.numbers.iter().map(|&number| vouchers.build_ticket(record, number).unwrap()));
            }
        }
        tickets
    }

    /// Adds a phone that is not enrolled. Returns its index in `phones`.
    pub fn add_phone(&mut self) -> DriverId {
        let (index, disk) = (DriverId::from_index(self.phones.len()), MemoryDisk::new());
        // The courier has the key that follows the founders'.
        self.phones.push(self.founding.create_phone(index.to_next(), &disk));
        self.phone_disks.push(disk);
        index
    }

    /// Adds a copy of `phones[source]`, as it is on disk. Returns its index.
    pub fn clone_phone(&mut self, source: DriverId) -> DriverId {
        let disk = self.phone_disks[source].copy_contents();
        self.phones.push(Phone::open(self.founding.region.clone(), Box::new(disk.clone())).unwrap());
        self.phone_disks.push(disk);
        DriverId::from_index(self.phones.len() - 1)
    }
}

impl Machine {
    /// Counts the final redemptions in `log` by their postings, and returns the vouchers that its final state lists.
    pub fn list_final_redemptions(&self, log: ChargerId) -> (usize, Vec<(VoucherHash, DriverId)>) {
        let (mut state, mut posting_count) = (LogState::new(log), 0);
        let is_complete = self.get_node().get_replica().replay_final_entries(&mut state, |entry| {
            posting_count += entry.postings.iter().filter(|posting| posting.kind.is_redemption()).count();
        });
        assert!(is_complete, "the archive lacks final entries of log={log}");
        (posting_count, state.get_vouchers().list_redemptions().collect())
    }
}
