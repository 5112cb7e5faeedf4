//! The opening balances of a charger, which stay in its genesis file.

use std::borrow::Cow;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use cowbridge_files::RosterFile;
use cowbridge_ledger::{Dependency, Founders};
use cowbridge_node::{Identity, Network};
use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{DecodeError, DriverId, Genesis, OpeningMember, OpeningsIndex, VerifyError};

use crate::files::{build_own_directory, report_corruption};
use crate::{FrameReader, GenesisFile, PortableFile, RuntimeError};

/// The file is read in pieces of this size, because 400,000 members take up to 170 MB.
const CHUNK_BYTES: u64 = 64 * 1_024;

/// Reads a founding member from the genesis file each time. In memory they would take 330 bytes each.
pub struct StoredOpenings {
    /// It stays readable if the path is replaced.
    file: File,
    /// Of the sealed opening balances in `file`.
    offset: u64,
    index: OpeningsIndex,
}

impl StoredOpenings {
    /// Like [`GenesisFile::unseal_network`], for the genesis file at `path`.
    pub fn open_network(path: &Path, identity: &Identity) -> Result<Network<Self>, RuntimeError> {
        let (file, payload) = FrameReader::open(path, GenesisFile::KIND, GenesisFile::VERSION)?.locate_payload()?;
        let read_bytes = |start: u64, max_bytes: u64| {
            let byte_count = usize::try_from(max_bytes.min(payload.end.saturating_sub(start)));
            let mut bytes = vec![0; byte_count.expect("the length of a frame has 32 bits")];
            file.read_exact_at(&mut bytes, start).map(|()| bytes).map_err(RuntimeError::from_io(path))
        };
        let reject = |error: DecodeError| report_corruption(path, payload.start, &error);
        // The roster has no length of its own.
        let mut prefix_bytes = CHUNK_BYTES;
        let (roster, openings) = loop {
            match Genesis::decode_roster(&read_bytes(payload.start, prefix_bytes)?) {
                Err(_) if payload.start + prefix_bytes < payload.end => prefix_bytes *= 2,
                result => break result.map_err(reject)?,
            }
        };
        let (offset, end) = (payload.start + openings.start, payload.start + openings.end);
        let enrollments = decode(&read_bytes(end, u64::MAX)?).map_err(reject)?;
        let directory = build_own_directory(&RosterFile { roster, enrollments }, identity)?;
        let mut read_result = Ok(());
        let chunks = (offset..end).step_by(CHUNK_BYTES as usize).map_while(|start| {
            read_bytes(start, CHUNK_BYTES.min(end - start)).map_err(|error| read_result = Err(error)).ok()
        });
        let index = OpeningsIndex::new(chunks, &identity.ledger_key, directory.get_roster().openings_hash);
        let index = read_result.map(|()| index)?.map_err(VerifyError::from)?;
        Ok(Network { directory, openings: Self { file, offset, index }.into() })
    }
}

impl Founders for StoredOpenings {
    fn read_founder(&self, driver: DriverId) -> Result<Option<Cow<'_, OpeningMember>>, Dependency> {
        let Some(range) = self.index.find_range(driver) else { return Ok(None) };
        let mut bytes = vec![0; range.len()];
        let result = self.file.read_exact_at(&mut bytes, self.offset + range.start as u64);
        let Some(member) = result.ok().and_then(|()| self.index.unseal_member(driver, bytes)) else {
            tracing::error!(driver = driver.0, "the genesis file is damaged; restore it, and restart the charger");
            return Err(Dependency::Founder(driver));
        };
        Ok(Some(Cow::Owned(member)))
    }
}

#[cfg(test)]
mod tests {
    use cowbridge_protocol::{ChargerId, ChargerInfo, LedgerKey, Opening, Openings, SecretKey};
    use cowbridge_sync::Peer;

    use super::*;
    use crate::FileFormat;

    #[test]
    fn reads_every_founder_after_the_file_is_replaced_and_reports_damage_as_pending() {
        let (secret_key, ledger_key) = (SecretKey::from([1; 32]), LedgerKey([2; 32]));
        let key = secret_key.get_public_key();
        let create_opening = |index: u32| Opening { charger: ChargerId(0), amount_wh: 1 << index, root: [7; 16] };
        let create_member = |index: u32| OpeningMember { key, openings: (0..index % 20).map(create_opening).collect() };
        let openings = Openings((0..2_001).map(create_member).collect());
        let charger = ChargerInfo { name: "C".into(), key, valley: "V".into(), position: None, daily_sessions: 0.0 };
        let genesis = Genesis::new(key, 0, vec![charger; 2_000], &openings, &ledger_key);
        let genesis_file = GenesisFile { genesis, enrollments: Vec::new() };
        let network = *genesis_file.extract_roster().build_directory().unwrap().get_network();
        let identity =
            Identity { network, peer: Peer::Charger(ChargerId(0)), secret_key, ledger_key, enrollment: None };
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("genesis");
        genesis_file.write(&path).unwrap();
        let stored = StoredOpenings::open_network(&path, &identity).unwrap().openings;
        let file = File::options().write(true).open(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        for driver in DriverId::range(0..2_003).chain([DriverId::MAX]) {
            assert_eq!(stored.read_founder(driver), openings.read_founder(driver), "driver={driver}");
        }
        let end = stored.offset + stored.index.find_range(DriverId(9)).unwrap().end as u64;
        file.write_all_at(&[0; 4], end - 4).unwrap();
        assert_eq!(stored.read_founder(DriverId(9)), Err(Dependency::Founder(DriverId(9))));
    }
}
