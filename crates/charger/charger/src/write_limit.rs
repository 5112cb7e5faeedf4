//! Keeps customers from using up the log's write budget, without which the charger could sell to nobody.
//!
//! A driver's *deficit* is what their operations have cost beyond what they have earned since. It is a function of the
//! own log, so neither time nor a restart forgives it. It matters only while the budget is low.

use std::collections::HashMap;

use cowbridge_ledger::{LogState, WRITE_BUDGET_CAPACITY};
use cowbridge_protocol::{Claim, DriverId};
use cowbridge_sync::Refusal;

use crate::Charger;

/// While the budget is low, a driver may write only if their deficit is at most the budget divided by this.
const DEFICIT_DIVISOR: u32 = 128;
/// Keeps one driver from occupying all the open sessions that a log may have.
const MAX_DRIVER_SESSION_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub(crate) enum WriteKind {
    Order,
    Payment,
}

impl WriteKind {
    /// Orders are limited first, so that they cannot keep their own signer from paying.
    fn get_low_budget(self) -> u32 {
        match self {
            Self::Order => WRITE_BUDGET_CAPACITY / 8 * 5,
            Self::Payment => WRITE_BUDGET_CAPACITY / 2,
        }
    }
}

pub(crate) struct WriteDeficits {
    /// The state after the entries that `deficits` includes.
    state: LogState,
    deficits: HashMap<DriverId, u32>,
}

impl Charger {
    /// Decides whether `driver` may cause an entry.
    pub(crate) fn admit_write(&mut self, driver: DriverId, kind: WriteKind) -> Result<(), Refusal> {
        let state = self.node.get_own_state().map_err(|_| Refusal::OutOfService)?;
        let payers = state.list_open_sessions().iter().filter_map(|open| state.get_driver(open.account));
        if payers.filter(|&payer| payer == driver).count() >= MAX_DRIVER_SESSION_COUNT {
            return Err(Refusal::RateLimited);
        }
        if state.get_write_budget() >= kind.get_low_budget() {
            return Ok(());
        }
        let length = state.get_length();
        let hash = self.node.get_replica().get_hash(self.id, length).ok_or(Refusal::Recovering)?;
        let WriteDeficits { state: replayed, deficits } = self.write_deficits.get_or_insert_with(|| WriteDeficits {
            state: self.node.get_replica().find_replay_start(self.id),
            deficits: HashMap::new(),
        });
        // If the archive is damaged, the entries that cannot be replayed are skipped, and later ones still count.
        self.node.replay_claim(replayed, Claim { length, hash }, |entry| {
            for posting in entry.postings {
                let deficit = deficits.entry(posting.driver).or_default();
                *deficit = deficit.saturating_add_signed(-posting.kind.get_budget_change());
            }
        });
        replayed.clone_from(state);
        let deficit = deficits.get(&driver).copied().unwrap_or(0);
        if deficit <= state.get_write_budget() / DEFICIT_DIVISOR { Ok(()) } else { Err(Refusal::RateLimited) }
    }
}
