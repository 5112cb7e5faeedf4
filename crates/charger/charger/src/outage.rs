//! What a charger does about the outages that the office has announced for it.

use cowbridge_protocol::{Operation, Outage, OutageCause};

use crate::Charger;

impl Charger {
    fn list_own_outages(&self) -> &[Outage] {
        self.node.get_replica().get_directory().get_outages().list_outages(self.id)
    }

    /// Returns whether recalls wait at `time`. The office signs those for an outage early, and drivers need their credit
    /// until shortly before it.
    pub(crate) fn defers_recalls(&self, time: i64) -> bool {
        let mut recalls = self.list_own_outages().iter().filter_map(|outage| outage.recall);
        recalls.any(|recall| (recall.signing_time..recall.execution_time).contains(&time))
            && !self.is_recalling_credit(time)
    }

    /// Returns whether all credit is to leave, so that a recall of any age is due at any contact.
    pub(crate) fn is_recalling_credit(&self, time: i64) -> bool {
        self.list_own_outages().iter().any(|outage| outage.recalls_credit(time))
    }

    /// Repeats the last report if the office takes this charger for silent. It gets no credit meanwhile, so it might never
    /// write a sale that shows that it runs.
    pub(crate) fn end_silence(&mut self, time: i64) {
        let Some(outage) = self.list_own_outages().iter().find(|outage| outage.cause == OutageCause::Silent) else {
            return;
        };
        let silent_minute = self.node.get_replica().get_directory().get_roster().count_minutes(outage.start_time);
        if self.node.get_replica().get_directory().get_roster().count_minutes(time) > silent_minute
            && let Some(state) = self.node.get_own_state().ok().filter(|state| state.get_minute() <= silent_minute)
            && let Some(report) = state.get_last_report().map(|dated| Operation::Report(dated.report))
            && self.find_outage().is_none()
            && let Err(error) = self.append_operations(Vec::new(), vec![report], &[], time)
        {
            tracing::error!(%error, "cannot repeat the charger's report");
        }
    }
}
