//! `setup.bin`: everything that the hosts and the merge read, the scenario included.

use std::path::Path;

use anyhow::Context;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_scenario::{Contact, Scenario, Visit};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Setup;
use super::packed::Packed;
use super::setup::FoundingRecords;

/// Chunks are compressed and decompressed in parallel.
const CHUNK_ROW_COUNT: usize = 1 << 19;

#[derive(Deserialize, Serialize)]
pub struct SetupFile {
    pub setup: Setup,
    pub(super) founding_records: FoundingRecords,
    /// `None` allows any number.
    pub(super) host_count: Option<usize>,
    /// Without its contacts and its history.
    scenario: Scenario,
    contacts: Vec<Packed<Vec<Contact>>>,
    history: Vec<Packed<Vec<Visit>>>,
}

impl SetupFile {
    pub fn new(mut scenario: Scenario, setup: Setup, host_count: Option<usize>) -> anyhow::Result<Self> {
        Ok(Self {
            founding_records: setup.derive_founding_records(&scenario)?,
            setup,
            host_count,
            contacts: pack_rows(std::mem::take(&mut scenario.contacts), |row| &mut row.time)?,
            history: pack_rows(std::mem::take(&mut scenario.history), |row| &mut row.time)?,
            scenario,
        })
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, encode(self)).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the file and its scenario.
    pub fn load(path: &Path) -> anyhow::Result<(Self, Scenario)> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let unpack = || {
            let mut file: Self = decode(&bytes)?;
            let scenario = Scenario {
                contacts: unpack_rows(std::mem::take(&mut file.contacts), |row| &mut row.time)?,
                history: unpack_rows(std::mem::take(&mut file.history), |row| &mut row.time)?,
                ..std::mem::take(&mut file.scenario)
            };
            anyhow::Ok((file, scenario))
        };
        unpack().with_context(|| format!("{} is not a setup file of this build", path.display()))
    }
}

/// Within a chunk, each time is stored as the difference from the previous one.
fn pack_rows<T: Clone + DeserializeOwned + Serialize + Sync>(
    rows: Vec<T>,
    get_time: fn(&mut T) -> &mut i64,
) -> anyhow::Result<Vec<Packed<Vec<T>>>> {
    let pack_chunk = |chunk: &[T]| {
        let (mut chunk, mut previous_time) = (chunk.to_vec(), 0);
        for time in chunk.iter_mut().map(get_time) {
            *time -= std::mem::replace(&mut previous_time, *time);
        }
        Packed::new(&chunk)
    };
    rows.par_chunks(CHUNK_ROW_COUNT).map(pack_chunk).collect()
}

fn unpack_rows<T: Clone + DeserializeOwned + Send + Serialize>(
    chunks: Vec<Packed<Vec<T>>>,
    get_time: fn(&mut T) -> &mut i64,
) -> anyhow::Result<Vec<T>> {
    let unpack_chunk = |chunk: Packed<Vec<T>>| {
        let (mut chunk, mut previous_time) = (chunk.unpack()?, 0_i64);
        for time in chunk.iter_mut().map(get_time) {
            previous_time = previous_time.wrapping_add(*time);
            *time = previous_time;
        }
        Ok(chunk)
    };
    Ok(chunks.into_par_iter().map(unpack_chunk).collect::<anyhow::Result<Vec<_>>>()?.concat())
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::ChargerId;

    use super::*;

    #[test]
    fn rows_of_several_chunks_survive_packing() {
        let create_visit = |index: u32| Visit {
            time: i64::from(index / 3) - 1_000_000,
            driver: index % 1_000,
            charger: ChargerId(index % 7),
            delivered_wh: 5,
        };
        let visits = Vec::from_iter((0..2 * CHUNK_ROW_COUNT as u32 + 1).map(create_visit));
        let chunks = pack_rows(visits.clone(), |row| &mut row.time).unwrap();
        assert!(chunks.len() == 3 && encode(&chunks).len() < visits.len());
        assert!(unpack_rows(chunks, |row| &mut row.time).unwrap() == visits);
    }
}
