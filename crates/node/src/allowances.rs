//! The office records that a charger needs to decide on an advance.

use std::collections::BTreeMap;

use cowbridge_protocol::{AllowanceTerms, ChargerId, DriverId, PrivateRecord, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::Replica;

/// Credit from older grants has mostly been deposited, which shows it in a log.
const MAX_RECENT_GRANT_COUNT: usize = 4;

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct AllowanceIndex {
    has_allowances: bool,
    own_allowance: Option<(RecordNumber, AllowanceTerms)>,
    /// In ascending order. Kept only from the first allowance on, so that it costs other cooperatives nothing.
    recent_grants: BTreeMap<DriverId, Vec<RecordNumber>>,
}

impl AllowanceIndex {
    pub fn insert_record(&mut self, number: RecordNumber, record: Option<&PrivateRecord>, own_log: Option<ChargerId>) {
        match record {
            Some(PrivateRecord::Allowance(allowance)) => {
                self.has_allowances = true;
                if self.own_allowance.is_none_or(|(latest, _)| latest < number)
                    && let Some(terms) = own_log.and_then(|log| allowance.find_terms(log))
                {
                    self.own_allowance = Some((number, terms));
                }
            }
            Some(PrivateRecord::Grant(grant)) if self.has_allowances => {
                let numbers = self.recent_grants.entry(grant.driver).or_default();
                if let Err(index) = numbers.binary_search(&number) {
                    numbers.insert(index, number);
                    numbers.drain(..numbers.len().saturating_sub(MAX_RECENT_GRANT_COUNT));
                }
            }
            _ => {}
        }
    }
}

impl Replica {
    /// Returns whether an allowance for any charger has arrived.
    pub fn knows_allowances(&self) -> bool {
        self.records.index.allowances.has_allowances
    }

    /// Returns the newest allowance that names this node's charger.
    pub fn find_allowance(&self) -> Option<(RecordNumber, AllowanceTerms)> {
        self.records.index.allowances.own_allowance
    }

    /// Returns the driver's last few grants that arrived after the first allowance, in ascending order.
    pub fn list_recent_grants(&self, driver: DriverId) -> &[RecordNumber] {
        self.records.index.allowances.recent_grants.get(&driver).map_or(&[], Vec::as_slice)
    }
}
