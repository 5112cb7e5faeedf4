//! Adds colluding chargers to an existing scenario.

use crate::{Fault, FaultKind, Scenario};

impl Scenario {
    /// In each run of `group_size` chargers of a valley, gives a fault of `kind` from `time` on to the least visited charger of even
    /// index and to that of odd index. It skips the first charger and those that have a fault.
    pub fn add_colluding_pairs(&mut self, kind: &FaultKind, time: i64, group_size: usize) {
        let mut contact_counts = vec![0; self.chargers.len()];
        self.contacts.iter().for_each(|contact| contact_counts[contact.charger] += 1);
        let mut valleys = std::collections::BTreeMap::<_, Vec<u32>>::new();
        self.list_chargers().for_each(|id| valleys.entry(&self.chargers[id].valley).or_default().push(id.0));
        for group in valleys.values().flat_map(|chargers| chargers.chunks(group_size)) {
            for parity in [0, 1] {
                let has_fault =
                    |charger| self.faults.iter().any(|fault| fault.target == charger && !fault.kind.targets_driver());
                let candidates =
                    group.iter().filter(|&&charger| charger % 2 == parity && charger > 0 && !has_fault(charger));
                let target = candidates.min_by_key(|&&charger| contact_counts[charger as usize]).copied();
                self.faults.extend(target.map(|target| Fault { time, until: None, target, kind: kind.clone() }));
            }
        }
        self.sort_by_time();
    }
}
