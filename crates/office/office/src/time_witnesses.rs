//! The validators whose clocks show how current the office's view is.

use std::collections::BTreeSet;

use cowbridge_protocol::ChargerId;

use crate::{Office, PendingLogs};

impl Office {
    /// Returns the installed validators in the newest plans of the valleys that have a charger in service. Those that
    /// are being retired count only if there are no others.
    ///
    /// Silent ones count, because to an office that is cut off most validators are silent.
    pub fn list_time_witnesses(&self) -> BTreeSet<ChargerId> {
        let is_in_service =
            |&charger: &ChargerId| self.node.is_charger_active(charger) && !PendingLogs::new(self).is_unissued(charger);
        let chargers = self.node.get_replica().get_directory().list_chargers();
        let valleys = BTreeSet::from_iter(chargers.filter(|(id, _)| is_in_service(id)).map(|(_, info)| &*info.valley));
        let statuses = self.list_plan_statuses().filter(|status| valleys.contains(&*status.valley));
        let validators = statuses.flat_map(|status| status.quorum_set.collect_nodes()).filter(is_in_service);
        let (retiring, staying): (BTreeSet<_>, _) =
            validators.partition(|id| self.books.retiring_chargers.contains(id));
        if staying.is_empty() { retiring } else { staying }
    }
}
