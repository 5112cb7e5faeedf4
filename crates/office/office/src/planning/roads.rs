//! The roads that the treasurer has declared, and what they demand of plans. See
//! `journal/decisions/validators/closed-roads.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cowbridge_fba::QuorumSet;
use cowbridge_protocol::{ChargerId, LedgerFormat, PrivateRecord, RoadDeclaration};
use cowbridge_scenario::{Road, Season};
use cowbridge_slices::RoadConstraint;

use crate::{Office, OfficeError};

#[derive(Clone, Copy)]
pub struct Roads<'a> {
    office: &'a Office,
}

impl<'a> Roads<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// In order of name.
    pub fn list_roads(self) -> Vec<Road> {
        let declarations = self.office.registry.roads.values().filter(|(_, road)| !road.valleys.is_empty());
        let convert_declaration = |(_, road): &(_, RoadDeclaration)| Road {
            name: road.name.clone(),
            valleys: road.valleys.iter().cloned().collect(),
            season: road.season.map(|(closing_time, opening_time, is_yearly)| Season {
                closing_time,
                opening_time,
                is_yearly,
            }),
            min_tolerance: road.min_tolerance,
        };
        declarations.map(convert_declaration).collect()
    }

    /// Returns the roads that a plan of `time` is to respect: those that can close before a later one could take
    /// effect.
    pub fn list_constraints(self, time: i64) -> Vec<RoadConstraint> {
        RoadConstraint::select_roads(
            &self.list_roads(),
            time..time + self.office.monitor.get_typical_timeouts().get_settling_s(),
        )
    }

    /// Lists the roads that are closed by their dates, or will be before a later plan could take effect.
    pub(crate) fn list_closing_roads(self, time: i64) -> Vec<Road> {
        self.list_constraints(time).into_iter().map(|it| it.road).filter(|road| road.season.is_some()).collect()
    }

    pub(super) fn has_closure_during(self, times: Range<i64>) -> bool {
        self.list_roads().iter().filter_map(|road| road.season).any(|season| season.overlaps(times.clone()))
    }

    pub(crate) fn is_beyond_any(self, roads: &[Road], valley: &str, charger: ChargerId) -> bool {
        let info = self.office.node.get_replica().get_directory().get_charger(charger);
        info.is_some_and(|info| roads.iter().any(|road| road.separates_valleys(valley, &info.valley)))
    }

    /// Returns the names of those `roads` beyond which `set` has a validator, as seen from `valley`.
    pub(crate) fn collect_crossed_roads(self, roads: &[Road], valley: &str, set: &QuorumSet) -> BTreeSet<String> {
        let members = set.collect_nodes();
        let crossed = roads.chunks(1).filter(|road| members.iter().any(|&id| self.is_beyond_any(road, valley, id)));
        crossed.map(|road| road[0].name.clone()).collect()
    }

    /// Returns the lowest tolerance that the treasurer accepts for `valley` because of a road that can close about
    /// `time`.
    pub(crate) fn find_accepted_tolerance(self, valley: &str, time: i64) -> Option<usize> {
        let settling_s = self.office.monitor.get_typical_timeouts().get_settling_s();
        let roads = RoadConstraint::select_roads(&self.list_roads(), time - settling_s..time + settling_s);
        roads.iter().filter_map(|road| road.min_tolerances.get(valley).copied()).min()
    }

    /// Returns the roads that can be closed and of which the office hears most chargers on one side only, each with the
    /// valleys on the other. `signer_counts` has, per valley, the chargers that are heard and all that have ever been.
    pub(super) fn find_unheard_sides<'v>(
        self,
        signer_counts: &BTreeMap<&'v str, (usize, usize)>,
    ) -> Vec<(String, BTreeSet<&'v str>)> {
        let Some(time) = self.office.monitor.get_last_contact_time() else { return Vec::new() };
        let start_time = time - self.office.monitor.get_typical_timeouts().get_silence_s();
        let find_side = |road: Road| {
            let list_side = |is_behind| {
                signer_counts.iter().filter(|it| road.valleys.contains(*it.0) == is_behind).collect::<Vec<_>>()
            };
            let is_heard = |side: &[(_, &(usize, usize))]| {
                2 * side.iter().map(|it| it.1.0).sum::<usize>() >= side.iter().map(|it| it.1.1).sum()
            };
            let mut sides = Vec::from([true, false].map(list_side));
            sides.retain(|side| !is_heard(side));
            (sides.len() == 1).then(|| (road.name.clone(), sides[0].iter().map(|it| *it.0).collect()))
        };
        let roads = self.list_roads().into_iter().filter(|road| road.may_close_during(start_time..time + 1));
        roads.filter_map(find_side).collect()
    }
}

impl Office {
    /// Each of `roads` replaces the road of its name, and one without valleys withdraws it. If the office
    /// `may_lack_records`, it also signs those that look unchanged, which overrides lost records.
    pub fn declare_roads(&mut self, roads: &[Road], may_lack_records: bool, time: i64) -> Result<(), OfficeError> {
        if !self.node.get_replica().get_directory().can_write_format(LedgerFormat::VERSION_4) {
            return Err(OfficeError::RoadsNeedFormat);
        }
        let old_roads = Roads::new(self).list_roads();
        // Another spelling would remain as a second road.
        let withdrawn =
            old_roads.iter().filter(|old| roads.iter().any(|it| it.has_name(&old.name) && it.name != old.name));
        let withdrawn = withdrawn.map(|old| Road { valleys: BTreeSet::new(), ..old.clone() });
        let changed = roads.iter().filter(|road| may_lack_records || !old_roads.contains(road)).cloned();
        self.sign_batch(|office| {
            for Road { name, valleys, season, min_tolerance } in changed.chain(withdrawn) {
                let season = season.map(|it| (it.closing_time, it.opening_time, it.is_yearly));
                let road = RoadDeclaration { name, valleys: Vec::from_iter(valleys), season, min_tolerance };
                office.sign_private(&PrivateRecord::DeclareRoad(road), time)?;
            }
            Ok(())
        })
    }
}
