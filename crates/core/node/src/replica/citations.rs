//! What the transition function may look up while it applies an entry.

use cowbridge_fba::PlanId;
use cowbridge_ledger::{Citations, Founders, PageReference, Transfer};
use cowbridge_protocol::{ChannelLink, ChargerId, EntryId, Hash, KeyId, LinkRewind, PrivateRecord, RecordNumber};

use super::Replica;

impl Citations for Replica {
    fn get_network(&self) -> &Hash {
        self.directory.get_network()
    }

    fn get_founders(&self) -> &dyn Founders {
        &*self.founders
    }

    fn get_record(&self, number: RecordNumber) -> Option<PrivateRecord> {
        self.read_private_record(number)
    }

    fn is_plan_for(&self, log: ChargerId, record: RecordNumber) -> bool {
        // A switch of a contested log may have become final under the valley and first plan of another enrolment.
        match self.directory.is_contested(log) {
            true => self.directory.get_plans().find_plan(PlanId::Published(record)).is_some(),
            false => self.directory.list_later_plans(log).any(|plan| plan == record),
        }
    }

    fn is_tariff(&self, record: RecordNumber) -> bool {
        self.directory.get_tariffs().get_definition(record).is_some()
    }

    fn has_ledger_key(&self, id: KeyId) -> bool {
        self.get_ledger_keys().has_key(id)
    }

    fn rewind_link(&self, rewind: &LinkRewind) -> ChannelLink {
        self.precomputed_links.find_result(rewind)
    }

    fn read_account_page(&self, log: ChargerId, page: PageReference) -> Option<Vec<u8>> {
        self.read_evicted_accounts(log, page)
    }

    fn get_final_transfer(&self, source: ChargerId, sequence: u32) -> Option<Transfer> {
        self.read_final_transfer(EntryId { log: source, sequence })
    }
}
