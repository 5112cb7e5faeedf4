//! What a member's app reads from the office.

use cowbridge_protocol::{DriverId, TopUpRequest, WalletUpdate};
use cowbridge_treasury::{MemberAccount, Treasury};
use serde::{Deserialize, Serialize};

use crate::{Actor, Command, Context, Execute, OfficeService, Query};

#[derive(Deserialize, Serialize)]
pub struct GetMemberAccount {
    pub driver: DriverId,
}

impl Query for GetMemberAccount {
    type Output = MemberAccount;

    fn run(self, treasury: &Treasury, time: i64) -> anyhow::Result<MemberAccount> {
        Ok(treasury.build_member_account(self.driver, time)?)
    }
}

/// Takes back the records that a wallet holds and the office has lost.
#[derive(Deserialize, Serialize)]
pub struct ReceiveRecords(TopUpRequest);

impl Command for ReceiveRecords {
    type Output = ();

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        Ok(context.books.receive_request(&self.0, context.time)?)
    }
}

impl OfficeService {
    /// Returns the records that the wallet lacks, or `None` if its key is not a driver's current one. Every start of
    /// every app asks for this, so it is not a command, which would write to the treasury.
    pub fn find_wallet_update(&self, request: &TopUpRequest) -> anyhow::Result<Option<WalletUpdate>> {
        let read_record = |number| self.lock_books().office.get_node().get_replica().read_record(number);
        if request.records.iter().any(|sent| read_record(sent.value.number).is_none_or(|held| held.value != sent.value))
        {
            self.call(Actor::Wallet(request.key), ReceiveRecords(request.clone()))?;
        }
        let office = &mut self.lock_books().office;
        let driver = office.get_registry()?.find_driver(&request.key);
        Ok(driver.map(|_| office.build_update(request.key, request.last_record)).transpose()?)
    }
}
