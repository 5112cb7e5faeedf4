//! What a wallet forecasts from, besides its own visits: the public figures.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use cowbridge_placement::{ChargerMap, Site};
use cowbridge_protocol::{ChargerId, ChargerInfo, Directory};

/// It takes time and memory in proportion to the roster.
struct Geography {
    /// The chargers that differ from the roster's. Together with the network they determine the other fields.
    enrolled: Vec<(ChargerId, ChargerInfo)>,
    charger_map: ChargerMap,
    /// The index of each valley's name.
    valleys: BTreeMap<String, u32>,
}

type GeographyBuilder = Box<dyn FnOnce() -> Arc<Geography> + Send>;

/// What is public about the cooperative. Cheap to create and to clone.
#[derive(Clone)]
pub struct Region {
    pub(crate) directory: Directory,
    geography: Arc<LazyLock<Arc<Geography>, GeographyBuilder>>,
}

impl Region {
    pub fn new(directory: Directory) -> Self {
        let source = directory.clone();
        Self { directory, geography: Arc::new(LazyLock::new(Box::new(move || Geography::find_or_build(&source)))) }
    }

    pub fn get_charger_map(&self) -> &ChargerMap {
        &self.geography.charger_map
    }

    /// Returns the index by which the charger map knows the valley `name`.
    pub(crate) fn find_valley_index(&self, name: &str) -> Option<u32> {
        self.geography.valleys.get(name).copied()
    }
}

impl Geography {
    /// The phones of one process that know the same enrolments share the result.
    fn find_or_build(directory: &Directory) -> Arc<Self> {
        let roster = directory.get_roster();
        let is_enrolled = |&(id, info): &(ChargerId, &ChargerInfo)| {
            roster.get_charger(id).is_none_or(|founding| !std::ptr::eq(founding, info))
        };
        let enrolled = Vec::from_iter(directory.list_chargers().filter(is_enrolled).map(|(id, it)| (id, it.clone())));
        let slot = directory.find_pool_slot(("geography", Vec::from_iter(enrolled.iter().map(|&(id, _)| id))));
        let shared = slot.as_ref().and_then(|slot| slot.get_candidate::<Self>());
        shared.filter(|shared| shared.enrolled == enrolled).unwrap_or_else(|| {
            let geography = Arc::new(Self::new(directory, enrolled));
            slot.inspect(|slot| slot.offer_value(&geography));
            geography
        })
    }

    fn new(directory: &Directory, enrolled: Vec<(ChargerId, ChargerInfo)>) -> Self {
        let mut valleys = BTreeMap::new();
        let mut describe_site = |info: &ChargerInfo| {
            let valley = valleys.get(&info.valley).copied().unwrap_or_else(|| {
                valleys.insert(info.valley.clone(), valleys.len() as u32);
                valleys.len() as u32 - 1
            });
            Site { valley, position: info.position, daily_sessions: info.daily_sessions }
        };
        let chargers = ChargerId::range(0..directory.count_logs() as u32).map(|id| directory.get_charger(id));
        let charger_map = ChargerMap::with_gaps(chargers.map(|info| info.map(&mut describe_site)).collect());
        Self { enrolled, charger_map, valleys }
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::{PublicKey, PublicRecord, Record, RecordContent, Roster, SecretKey};

    use super::*;

    #[test]
    fn phones_of_one_process_share_the_map_and_the_valleys_after_an_enrollment() {
        let describe_charger = |index: u8| ChargerInfo {
            name: format!("charger-{index}"),
            key: PublicKey([index; _]),
            valley: "north".into(),
            position: None,
            daily_sessions: 1.0,
        };
        let (office_key, chargers) = (SecretKey::from([1; 32]), vec![describe_charger(0)]);
        let roster = Roster {
            office_key: office_key.get_public_key(),
            start_time: 0,
            chargers,
            habits: None,
            openings_hash: [0; _],
        };
        let directory = Directory::new(roster).with_cache(Arc::default());
        let [first, second, other] = [1, 1, 2].map(|index| {
            let enrollment = PublicRecord::EnrollCharger { charger: ChargerId(1), info: describe_charger(index) };
            let record = Record::sign(RecordContent::new_public(0, &enrollment), directory.get_network(), &office_key);
            let mut directory = directory.clone();
            directory.apply_record(&record.into());
            Region::new(directory)
        });
        assert!(first.get_charger_map().get_site(ChargerId(1)).is_some());
        assert!(std::ptr::eq(first.get_charger_map(), second.get_charger_map()));
        assert!(!std::ptr::eq(first.get_charger_map(), other.get_charger_map()));
        assert!(Arc::ptr_eq(first.directory.get_valleys(), second.directory.get_valleys()));
    }
}
