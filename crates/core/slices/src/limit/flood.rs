//! Earliest arrival of updates over a contact trace with unlimited bandwidth, for 64 items at once.

use cowbridge_fba::NodeIndex;

use crate::traffic::{PlugIn, count_drivers};

/// Items per pass: one bit each in the state of a phone or a charger.
pub(crate) const LANE_COUNT: usize = 64;

/// The step of an event that does not happen.
pub(crate) const NEVER: u32 = u32::MAX;

/// For each item, the step at which something happens. A step is an index into the trace, so contacts in the same
/// second keep their order.
pub(crate) type Steps = [u32; LANE_COUNT];

pub(crate) struct Trace<'a> {
    visits: &'a [PlugIn],
    driver_count: usize,
    /// The last step of each charger, or `NEVER` if it has no visit.
    last_steps: Vec<u32>,
}

impl<'a> Trace<'a> {
    pub fn new(visits: &'a [PlugIn], charger_count: usize) -> Self {
        let mut last_steps = vec![NEVER; charger_count];
        for (step, visit) in (0..).zip(visits) {
            last_steps[visit.charger] = step;
        }
        Self { visits, driver_count: count_drivers(visits), last_steps }
    }

    /// Returns when each of `targets`, which must be distinct, first holds each item. Item `lane` appears at charger
    /// `sources[lane]` during step `starts[lane]`, in time for the phone of that step to take it.
    pub fn find_arrivals(
        &self,
        sources: &[NodeIndex; LANE_COUNT],
        starts: &Steps,
        targets: &[NodeIndex],
    ) -> Vec<Steps> {
        let mut arrivals = vec![[NEVER; LANE_COUNT]; targets.len()];
        let mut lanes: Vec<usize> = (0..LANE_COUNT).filter(|&lane| starts[lane] != NEVER).collect();
        lanes.sort_by_key(|&lane| starts[lane]);
        let Some(first_step) = lanes.first().map(|&lane| starts[lane]) else { return arrivals };
        let all_items = lanes.iter().fold(0u64, |items, lane| items | 1 << lane);

        // A target is pending until it holds every item or has had its last visit. The pass ends when none is.
        let mut pending_indexes = vec![None; self.last_steps.len()];
        for (index, &target) in (0u32..).zip(targets) {
            if (first_step..NEVER).contains(&self.last_steps[target]) {
                pending_indexes[target] = Some(index);
            }
        }
        let mut pending_count = pending_indexes.iter().flatten().count();
        let mut phone_items = vec![0u64; self.driver_count];
        let mut charger_items = vec![0u64; self.last_steps.len()];
        // Items that have appeared at each charger. They count as held from its next visit on.
        let mut created_items = vec![0u64; self.last_steps.len()];
        let mut lanes = lanes.into_iter().peekable();

        for (step, visit) in (first_step..).zip(&self.visits[first_step as usize..]) {
            if pending_count == 0 {
                break;
            }
            while let Some(lane) = lanes.next_if(|&lane| starts[lane] == step) {
                created_items[sources[lane]] |= 1 << lane;
            }
            let charger = visit.charger.to_index();
            let items = charger_items[charger] | created_items[charger] | phone_items[visit.driver as usize];
            let mut new_items = items & !charger_items[charger];
            (charger_items[charger], phone_items[visit.driver as usize]) = (items, items);
            if let Some(index) = pending_indexes[charger] {
                while new_items != 0 {
                    arrivals[index as usize][new_items.trailing_zeros() as usize] = step;
                    new_items &= new_items - 1;
                }
                if items == all_items || step == self.last_steps[charger] {
                    pending_indexes[charger] = None;
                    pending_count -= 1;
                }
            }
        }
        arrivals
    }

    /// Walks the trace backwards. At each of the ascending `start_steps`, last first, it calls `visit` with its index
    /// and, for each charger, when each of `targets` first holds an item that appears there during that step.
    ///
    /// One pass thus serves all sources and times, where [`Self::find_arrivals`] would need one for every 64.
    pub fn visit_arrivals_from_all(
        &self,
        targets: &[NodeIndex],
        start_steps: &[usize],
        mut visit: impl FnMut(usize, &[Steps]),
    ) {
        let mut target_lanes = vec![0u64; self.last_steps.len()];
        targets.iter().enumerate().for_each(|(lane, &target)| target_lanes[target] |= 1 << lane);
        let mut phones = vec![[NEVER; LANE_COUNT]; self.driver_count];
        let mut chargers = vec![[NEVER; LANE_COUNT]; self.last_steps.len()];
        let mut end_step = self.visits.len();
        for (index, &start_step) in start_steps.iter().enumerate().rev() {
            for step in (start_step..end_step).rev() {
                let PlugIn { driver, charger, .. } = self.visits[step];
                let (phone, mut lanes) = (&mut phones[driver as usize], target_lanes[charger]);
                while lanes != 0 {
                    phone[lanes.trailing_zeros() as usize] = step as u32;
                    lanes &= lanes - 1;
                }
                exchange_minimums(phone, &mut chargers[charger]);
            }
            end_step = start_step;
            visit(index, &chargers);
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn exchange_minimums(left: &mut Steps, right: &mut Steps) {
    for (left, right) in left.iter_mut().zip(right) {
        *left = (*left).min(*right);
        *right = *left;
    }
}

/// Converts between steps and the lengths of `cowbridge_fba`. Complementing reverses the order and maps `NEVER` to 0,
/// so "the greatest length that a quorum reaches" becomes "the earliest step by which a quorum is heard".
pub(crate) fn reverse_order(steps: Steps) -> Steps {
    steps.map(|step| !step)
}
