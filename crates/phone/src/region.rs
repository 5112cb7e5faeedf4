//! The public figures from which wallets forecast.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_placement::{Atlas, Forecast, LogNormal, Population, Site};
use cowbridge_protocol::{ChargerId, ChargerInfo, Directory, DriverHabits};

/// What is public about the cooperative. Cheap to clone.
#[derive(Clone)]
pub struct Region {
    pub(crate) directory: Directory,
    pub(crate) atlas: Arc<Atlas>,
    pub(crate) valleys: Arc<BTreeMap<String, u32>>,
}

impl Region {
    pub fn new(directory: Directory) -> Self {
        let (atlas, valleys) =
            build_atlas((0..directory.count_logs() as ChargerId).map(|charger| directory.get_charger(charger)));
        let population = directory.get_roster().habits.map(|habits| Population {
            exploration_ratio: LogNormal {
                median: habits.exploration_ratio_median.into(),
                spread: habits.exploration_ratio_spread.into(),
            },
            habit_count: LogNormal {
                median: habits.habit_count_median.into(),
                spread: habits.habit_count_spread.into(),
            },
            unranked_share: habits.unranked_share.into(),
        });
        Self { directory, atlas: atlas.with_population(population.unwrap_or_default()).into(), valleys: valleys.into() }
    }
}

/// Fits a roster's `habits` to past `(driver, charger)` visits in time order. Returns `None` for fewer than 20 drivers.
pub fn fit_driver_habits(
    chargers: &[ChargerInfo],
    visits: impl IntoIterator<Item = (u32, ChargerId)>,
) -> Option<DriverHabits> {
    let mut forecasts: BTreeMap<u32, Forecast> = BTreeMap::new();
    for (driver, charger) in visits {
        forecasts.entry(driver).or_default().record_visit(0, charger, 0);
    }
    let (atlas, _) = build_atlas(chargers.iter().map(Some));
    let population = Population::fit_histories(&atlas, &Vec::from_iter(forecasts.into_values()))?;
    Some(DriverHabits {
        exploration_ratio_median: population.exploration_ratio.median as f32,
        exploration_ratio_spread: population.exploration_ratio.spread as f32,
        habit_count_median: population.habit_count.median as f32,
        habit_count_spread: population.habit_count.spread as f32,
        unranked_share: population.unranked_share as f32,
    })
}

/// Returns the atlas, and the index of each valley's name. `None` is a charger whose enrolment has not arrived.
fn build_atlas<'a>(chargers: impl Iterator<Item = Option<&'a ChargerInfo>>) -> (Atlas, BTreeMap<String, u32>) {
    let mut valleys = BTreeMap::new();
    let describe_site = |info: Option<&ChargerInfo>| {
        let next_index = valleys.len() as u32;
        Site {
            valley: *valleys.entry(info.map(|info| info.valley.clone()).unwrap_or_default()).or_insert(next_index),
            position: info.and_then(|info| info.position),
            daily_sessions: info.map_or(0.0, |info| info.daily_sessions),
        }
    };
    (Atlas::new(chargers.map(describe_site).collect()), valleys)
}
