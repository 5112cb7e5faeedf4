//! The records that a wallet lacks.

use std::sync::Arc;

use cowbridge_office::{AccountReader, Office, OfficeError};
use cowbridge_protocol::{DriverId, Record, TopUpRequest, WalletUpdate};
use serde::{Deserialize, Serialize};

use crate::{Actor, Command, Context, Execute, OfficeService};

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
        let (key, last_record) = (request.key, request.last_record);
        self.read_for_wallet(request, move |office| {
            let driver = office.get_registry()?.find_driver(&key);
            driver.map(|_| AccountReader::new(office).build_update(key, last_record)).transpose()
        })
    }

    /// Returns `None` if the wallet's key is not a driver's current one.
    pub fn find_wallet_driver(&self, request: &TopUpRequest) -> anyhow::Result<Option<DriverId>> {
        let key = request.key;
        self.read_for_wallet(request, move |office| Ok(office.get_registry()?.find_driver(&key)))
    }

    /// Runs `read` once the office holds the records of `request`.
    fn read_for_wallet<T: Send + 'static>(
        &self,
        request: &TopUpRequest,
        read: impl Copy + FnOnce(&Office) -> Result<T, OfficeError> + Send + 'static,
    ) -> anyhow::Result<T> {
        let records = request.records.clone();
        let result = self.read_office(move |office| {
            let replica = office.get_node().get_replica();
            let is_held = |sent: &Arc<Record>| {
                sent.is_founding()
                    || replica.read_record(sent.value.number).is_some_and(|held| held.value == sent.value)
            };
            records.iter().all(is_held).then(|| read(office))
        })?;
        if let Some(result) = result {
            return Ok(result?);
        }
        self.call(Actor::Wallet(request.key), ReceiveRecords(request.clone()))?;
        Ok(self.read_office(read)??)
    }
}
