//! Stands for all chargers: a second replica of the generated ledger, in which every log goes on growing.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cowbridge_node::{Disks, load_identity};
use cowbridge_office::{Office, OfficeContact};
use cowbridge_phone::{Phone, Region};
use cowbridge_protocol::{Claim, DriverId, Entry, Hash, LedgerFormat, Operation, STEP_WH, Segment, SegmentWriter};
use cowbridge_runtime::{FileFormat, GenesisFile, get_unix_time};
use cowbridge_storage::{FileDisk, MemoryDisk};
use cowbridge_sync::DEFAULT_WINDOW_BYTES;
use cowbridge_treasury::DAY_S;
use parking_lot::Mutex;

use crate::contacts::begin_contact;
use crate::parties::{accept_claims, build_quorum_set, derive_key};

/// Every log gets a session this often, which is 260 times the real rate.
const SESSION_INTERVAL: Duration = Duration::from_secs(5);

struct Ledger {
    replica: Office,
    next_session: Instant,
    /// Rises by ten minutes with each session, as the counters of statements must. It stays behind the clock.
    statement_time: i64,
}

impl Ledger {
    fn append_sessions(&mut self) -> Result<()> {
        let (node, mut writer, mut claims) = (self.replica.get_node_mut(), SegmentWriter::default(), Vec::new());
        let replica = node.get_replica();
        claims.resize(replica.count_logs() as usize, None);
        for (log, _) in replica.get_directory().list_chargers() {
            let length = replica.get_held_length(log);
            ensure!(
                replica.get_final_length(log) == length,
                "log={log} is not final: {:?}",
                node.find_conviction(log).map(|evidence| cowbridge_protocol::Offence::from_evidence(evidence))
            );
            let (tip, state) =
                replica.read_segment(log, length - 1).zip(replica.get_checked_state(log)).context("a log is empty")?;
            let operations = vec![
                Operation::Close { session_index: 0, returned_wh: 0, duration_minutes: 1 },
                Operation::Payment { account: length % state.count_accounts(), amount_wh: STEP_WH },
            ];
            let (entry, key) =
                (Entry { elapsed_minutes: 0, operations }.encode(LedgerFormat::BASE), derive_key("charger", log.0));
            let keys = (&key, replica.get_ledger_keys().get_founding_key());
            let segment = Segment::append_entry(replica.get_directory(), keys, log, Some(&tip), [&entry, &[]]);
            writer.write(&segment, length, u32::MAX, true);
            claims[log.to_index()] = Some(Claim { length: length + 1, hash: segment.get_head().value.hash });
        }
        (self.statement_time, self.next_session) = (self.statement_time + 600, Instant::now() + SESSION_INTERVAL);
        accept_claims(node, &claims, self.statement_time)?;
        ensure!(node.receive_segments(&writer.take_bytes())? == 0, "the replica rejects a segment");
        Ok(node.commit(get_unix_time())?)
    }
}

pub struct Chargers {
    region: Region,
    pub network: Hash,
    pub charger_count: u32,
    pub member_count: u32,
    ledger: Mutex<Ledger>,
}

impl Chargers {
    pub fn open(directory: &Path) -> Result<Self> {
        let (secure, data) = (FileDisk::open(&directory.join("secure"))?, FileDisk::open(&directory.join("data"))?);
        let network = GenesisFile::read(&directory.join("genesis"))?.unseal_network(&load_identity(&secure)?)?;
        let (roster, time) = (network.directory.clone(), get_unix_time());
        let mut replica =
            Office::open(network, build_quorum_set(), Disks { data: Box::new(data), secure: Box::new(secure) }, time)?;
        replica.commit_ledger(time)?;
        let charger_count = replica.list_active_chargers().count() as u32;
        let member_count = replica.get_registry()?.list_members().len() as u32;
        let ledger = Mutex::new(Ledger { replica, next_session: Instant::now(), statement_time: time - DAY_S });
        // Real phones have their own processors. These share one machine with the office, so they verify each signature
        // once.
        Ok(Self {
            network: *roster.get_network(),
            charger_count,
            member_count,
            region: Region::new(roster.with_cache(Default::default())),
            ledger,
        })
    }

    pub fn create_phone(&self, driver: DriverId, visits_charger: bool) -> Result<Phone> {
        let mut phone =
            Phone::create(self.region.clone(), derive_key("driver", driver.0), Box::new(MemoryDisk::new()))?;
        if !visits_charger {
            return Ok(phone);
        }
        let (mut contact, mut upload) = begin_contact(&mut phone)?;
        let mut responder = {
            let mut ledger = self.ledger.lock();
            if Instant::now() >= ledger.next_session {
                ledger.append_sessions()?;
            }
            OfficeContact::new(&mut ledger.replica, DEFAULT_WINDOW_BYTES, get_unix_time())?
        };
        while !upload.is_empty() {
            let download = responder.receive(self.ledger.lock().replica.commit()?, &upload, get_unix_time())?;
            upload = contact.receive(&mut phone, &download)?;
        }
        Ok(phone)
    }
}
