//! What the phone's usual chargers lacked when it last left them. This is all that it knows about its next stop.

use cowbridge_protocol::{ChargerId, Directory};
use cowbridge_sync::{RecordSet, Salt};
use serde::{Deserialize, Serialize};

const MAX_VISIT_COUNT: usize = 8;

#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Visit {
    /// `None` for the office.
    pub charger: Option<ChargerId>,
    /// The length of each log there, after the upload.
    pub lengths: Box<[u32]>,
    pub records: RecordSet,
    /// Entries that it lacked although its quorum had accepted them.
    pub lag_entry_count: u32,
    /// Per log, the first entry that it has not taken from this phone, which holds it without authorizations.
    pub refused_entries: Vec<(ChargerId, u32)>,
    /// Recent visits, decayed: 256 each.
    weight: u32,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Visits(Vec<Visit>);

impl Visit {
    pub fn get_length(&self, log: ChargerId) -> u32 {
        self.lengths.get(log as usize).copied().unwrap_or(0)
    }
}

impl Visits {
    pub fn record(
        &mut self,
        charger: Option<ChargerId>,
        lengths: Box<[u32]>,
        records: RecordSet,
        lag_entry_count: u32,
        refused_entries: Vec<(ChargerId, u32)>,
    ) {
        self.0.iter_mut().for_each(|visit| visit.weight -= visit.weight / 16);
        let old_weight = self.0.extract_if(.., |visit| visit.charger == charger).next().map_or(0, |visit| visit.weight);
        self.0.sort_by_key(|visit| std::cmp::Reverse(visit.weight));
        self.0.truncate(MAX_VISIT_COUNT - 1);
        self.0.push(Visit { charger, lengths, records, lag_entry_count, refused_entries, weight: old_weight + 256 });
    }

    pub fn find_visit(&self, charger: Option<ChargerId>) -> Option<&Visit> {
        self.0.iter().find(|visit| visit.charger == charger)
    }

    pub fn list_others(&self, current: Option<ChargerId>) -> impl Iterator<Item = &Visit> + Clone {
        self.0.iter().filter(move |visit| visit.charger != current)
    }

    /// Returns the valley of the most visited charger outside the valley of `current`.
    pub fn find_other_valley(&self, current: Option<ChargerId>, directory: &Directory) -> Option<String> {
        let get_valley = |charger: Option<ChargerId>| Some(&directory.get_charger(charger?)?.valley);
        let valleys = self.0.iter().filter_map(|visit| Some((visit.weight, get_valley(visit.charger)?)));
        let (_, valley) = valleys.filter(|&(_, valley)| Some(valley) != get_valley(current)).max()?;
        Some(valley.clone())
    }

    /// Draws one of the lagging chargers, the more often visited the likelier.
    pub fn select_lagging(&self, current: Option<ChargerId>, salt: &Salt) -> Option<&Visit> {
        let mut lagging = self.list_others(current).filter(|visit| visit.lag_entry_count > 0);
        let mut draw = salt.select_index(lagging.clone().map(|visit| visit.weight as usize).sum());
        lagging.find(|visit| draw.checked_sub(visit.weight as usize).map(|rest| draw = rest).is_none())
    }

    pub fn find_lagging_length(&self, log: ChargerId) -> Option<u32> {
        self.0.iter().filter(|visit| visit.lag_entry_count > 0).map(|visit| visit.get_length(log)).min()
    }
}
