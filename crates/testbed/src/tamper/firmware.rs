//! A tampered charger: one production charger per signed history, and the choice of which one a visitor meets.

use std::collections::BTreeSet;

use cowbridge_audit::Metrics;
use cowbridge_charger::Charger;
use cowbridge_node::Node;
use cowbridge_scenario::{Fault, FaultKind, Identifiers};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::ContactError;

use crate::{Firmware, HonestFirmware, Preamble, World};

pub(super) struct TamperedFirmware {
    world: World,
    own_faults: Vec<Fault>,
    accomplices: BTreeSet<u32>,
    /// The first runs on the machine's disks. The others are in memory, so a restart forks again.
    histories: Vec<HonestFirmware>,
    /// Index into `histories` for the current contact.
    history_index: usize,
    contact_count: usize,
    attempts: Metrics,
}

impl TamperedFirmware {
    pub fn new(world: &World, faults: &[Fault], mut first: HonestFirmware) -> Self {
        let tampering = faults.iter().filter(|fault| fault.kind.is_tampering());
        let accomplices = BTreeSet::from_iter(tampering.clone().map(|fault| fault.target));
        first.charger.get_node_mut().collude_with(accomplices.clone());
        Self {
            world: world.clone(),
            own_faults: tampering.filter(|fault| fault.target == first.charger.get_id()).cloned().collect(),
            accomplices,
            histories: vec![first],
            history_index: 0,
            contact_count: 0,
            attempts: Metrics::default(),
        }
    }

    fn fork_history(&mut self) -> Result<(), ContactError> {
        let node = self.histories[0].get_node();
        let disks = node.copy_disks().map_err(|error| ContactError::Storage(error.to_string()))?;
        let mut charger =
            Charger::open(self.world.network.clone(), node.get_federation().get_own_set().clone(), disks)?;
        charger.get_node_mut().collude_with(self.accomplices.clone());
        self.histories.push(HonestFirmware::new(charger, Box::new(MemoryDisk::new()))?);
        Ok(())
    }

    fn equivocate(&mut self, valley: Option<&str>, preamble: &Preamble) -> Result<(), ContactError> {
        let gets_second_history = valley.map_or(self.contact_count.is_multiple_of(2), |valley| {
            let mut valleys = Identifiers::default();
            self.world.network.directory.get_roster().chargers.iter().for_each(|info| _ = valleys.intern(&info.valley));
            preamble.visitor_valley == Some(valleys.intern(valley))
        });
        if gets_second_history && self.histories.len() == 1 && preamble.requested_wh > 0 {
            self.fork_history()?;
        }
        if gets_second_history && self.histories.len() > 1 {
            self.history_index = 1;
            self.attempts.add("attempts.equivocate", 1);
        }
        Ok(())
    }
}

impl Firmware for TamperedFirmware {
    fn begin_contact(&mut self, preamble: &Preamble) -> Result<(), ContactError> {
        (self.history_index, self.contact_count) = (0, self.contact_count + 1);
        for fault in self.own_faults.clone().iter().filter(|fault| fault.is_active_at(preamble.time)) {
            if let FaultKind::Equivocate { valley } = &fault.kind {
                self.equivocate(valley.as_deref(), preamble)?;
            }
        }
        self.histories[self.history_index].begin_contact(preamble)
    }

    fn receive(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ContactError> {
        self.histories[self.history_index].receive(bytes)
    }

    fn is_contact_done(&self) -> bool {
        self.histories[self.history_index].is_contact_done()
    }

    fn end_contact(&mut self) -> Result<(), ContactError> {
        self.histories[self.history_index].end_contact()
    }

    fn get_node(&self) -> &Node {
        self.histories[0].get_node()
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        self.histories.iter().for_each(|history| history.report_metrics(metrics));
        self.attempts.counters.iter().for_each(|(name, &amount)| metrics.add(name, amount));
    }
}
