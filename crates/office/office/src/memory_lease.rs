//! An [`EpochLease`] for simulated machines.

use cowbridge_protocol::{ChargerId, Epoch, RecordNumber};

use crate::EpochLease;

/// The lease of a machine that has just booted, and on which no other copy of the office runs.
pub struct MemoryLease {
    random: u32,
    epoch: Option<Epoch>,
}

impl MemoryLease {
    /// `random` goes into each new epoch, so it must differ between machines.
    pub fn new(random: u32) -> Self {
        Self { random, epoch: None }
    }
}

impl EpochLease for MemoryLease {
    fn can_claim_number(&self, number: RecordNumber) -> bool {
        self.epoch == Some(Epoch::from_record(number))
    }

    fn claim_number(&mut self, number: RecordNumber) -> bool {
        self.can_claim_number(number)
    }

    fn claim_charger_index(&mut self, _: ChargerId) -> bool {
        true
    }

    fn begin_epoch(&mut self, generation: u32) -> Epoch {
        *self.epoch.insert(Epoch::new(generation, self.random))
    }

    /// Only another copy of the office on this machine would read the confirmation.
    fn confirm_numbers(&mut self, _: RecordNumber) {}

    fn find_confirmed_end(&self, _: Epoch) -> Option<RecordNumber> {
        None
    }
}
