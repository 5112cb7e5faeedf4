//! What the node tells a phone, and what it gives it.

mod accused_prefixes;
mod arrivals;
mod contact_rate;
mod destination;
mod download;
mod download_plan;
mod ledger_growth;
mod local_records;
mod missing_data;
mod overdue;
mod priority;
mod scope;
mod summary;
mod valley_centres;
mod window_load;

use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, DecodeError, RecordNumber, SegmentWriter, VotePhase};
use cowbridge_storage::{StorageError, load_or_default, save_value};
use cowbridge_sync::policy::SIZES;
use cowbridge_sync::{CheckpointCache, MissingDataReport, Salt, Summary};

pub(crate) use self::accused_prefixes::MissingEvidence;
use self::arrivals::Arrivals;
use self::contact_rate::ContactRate;
pub(crate) use self::download::RequestedRecords;
use self::ledger_growth::{LedgerGrowth, estimate_listed_bytes};
use self::local_records::LocalRecords;
use self::missing_data::MissingDataReports;
use self::overdue::OverdueCheckpoint;
pub(crate) use self::scope::ScopeSelector;
use self::valley_centres::ValleyCentres;
use self::window_load::{BacklogSample, WindowLoad};
use crate::Replica;
use crate::consensus::Consensus;
use crate::evidence::EvidenceStore;
use crate::replica::{LANE_COUNT, Log};

/// With one more block, a list of segments still fits into a message.
const MAX_LIST_BYTES: usize = 64 * 1_024;
/// One of this many contacts exchanges checkpoints in any case.
const CHECKPOINT_CONTACT_COUNT: usize = 4;
/// It holds the [`ContactRate`] and the [`WindowLoad`].
const LOAD_FILE: &str = "window-load";
const LOAD_VERSION: u16 = 1;

pub(crate) struct Gossip {
    arrivals: Arrivals,
    contact_rate: ContactRate,
    window_load: WindowLoad,
    ledger_growth: LedgerGrowth,
    /// The ledger is large, and the node holds the distant valleys as certified. So do the chargers around it.
    pub has_distant_valleys: bool,
    pub valley_centres: ValleyCentres,
    local_records: LocalRecords,
    /// Phones have reported holding the own entries below this length.
    taken_length: u32,
    /// Where the window of the last download has cut the own log, unless that download started at this cursor.
    pub own_cursor: Option<u32>,
    contact_count: u64,
    missing_data: MissingDataReports,
    pub overdue: OverdueCheckpoint,
    pub key_pages: cowbridge_sync::KeyPageCache,
}

/// Borrows the parts that a summary or a download reads. Gossip can therefore change no conclusion.
pub(crate) struct GossipView<'a> {
    pub replica: &'a Replica,
    pub evidence: &'a EvidenceStore,
    pub consensus: &'a Consensus,
    pub checkpoints: &'a CheckpointCache,
    pub gossip: &'a Gossip,
}

impl Gossip {
    /// Forgets the positions in the own log, which is a new one.
    pub fn reset_own_log(&mut self) {
        (self.taken_length, self.own_cursor) = (0, None);
    }

    pub fn open(replica: &Replica) -> Result<Self, StorageError> {
        let (contact_rate, window_load) = load_or_default(replica.get_data_disk(), LOAD_FILE, LOAD_VERSION)?;
        Ok(Self {
            arrivals: Arrivals::default(),
            contact_rate,
            taken_length: 0,
            window_load,
            ledger_growth: LedgerGrowth::default(),
            has_distant_valleys: false,
            valley_centres: ValleyCentres::default(),
            local_records: LocalRecords::default(),
            own_cursor: None,
            contact_count: 0,
            missing_data: MissingDataReports::default(),
            overdue: OverdueCheckpoint::load(replica.get_data_disk())?,
            key_pages: Default::default(),
        })
    }

    /// Starts from what the own log shows. It must follow the first run of the voting rules.
    pub fn resume_own_log(&mut self, replica: &Replica) {
        self.taken_length = replica.get_own_log().map_or(0, |log| replica.get_log(log).get_accepted());
        self.contact_rate.resume_from_own_log(replica);
    }

    pub fn get_contact_count(&self) -> u64 {
        self.contact_count
    }

    pub fn is_low_traffic(&self) -> bool {
        self.contact_rate.is_low()
    }

    pub fn count_contact(&mut self, time: i64) {
        self.contact_rate.record_contact(time);
        self.contact_count += 1;
    }

    pub fn record_window(&mut self, window_bytes: usize) {
        self.ledger_growth.record_window(window_bytes);
        self.window_load.record_window(window_bytes);
    }

    /// Compares the backlog with the windows. A busy node that keeps up stores the result about twice a day.
    pub fn update_and_save_load(&mut self, replica: &mut Replica, time: i64) -> Result<(), StorageError> {
        let is_low_traffic = self.is_low_traffic();
        let sum_logs = |count: fn(&Log) -> u32| replica.list_logs().iter().map(|log| u64::from(count(log))).sum();
        let take_sample = || BacklogSample {
            known_entry_count: sum_logs(Log::get_claimed_accepted),
            missing_entry_count: sum_logs(Log::count_missing_entries),
            is_low_traffic,
        };
        // The office has no windows of its own to divide.
        let is_charger = replica.get_own_log().is_some();
        if is_charger && (self.window_load.record_backlog(take_sample, time) | self.contact_rate.take_long_interval()) {
            save_value(replica.get_data_disk_mut(), LOAD_FILE, LOAD_VERSION, &(&self.contact_rate, &self.window_load))?;
        }
        Ok(())
    }

    /// Returns whether this contact exchanges checkpoints. While a day's arrivals exceed the window, their bytes delay
    /// finality, so a busy node that keeps up and follows all valleys spares most contacts. See
    /// `journal/decisions/gossip/lagging-chargers.md`.
    pub fn exchanges_checkpoints(&self, window_bytes: usize, replica: &Replica, salt: &Salt) -> bool {
        let max_entry_count = window_bytes / SIZES.operations_bytes;
        self.is_low_traffic()
            || self.window_load.is_overloaded()
            || self.has_distant_valleys
            || self.arrivals.estimate_daily_count() <= max_entry_count
            || replica.count_lag_entries() as usize > max_entry_count
            || salt.derive_salt("checkpoint contact").select_index(CHECKPOINT_CONTACT_COUNT) == 0
    }

    /// Returns how many logs the node's windows keep current.
    pub fn find_max_followed_count(&self, replica: &Replica) -> usize {
        self.window_load.find_max_followed_count(replica.list_logs().len()).unwrap_or(usize::MAX)
    }

    pub fn record_arrivals(&mut self, replica: &Replica, time: i64) {
        self.arrivals.record(replica, time);
    }

    pub fn measure_ledger_growth(&mut self, consensus: &Consensus, replica: &Replica, time: i64) {
        self.ledger_growth.measure_arrivals(&self.arrivals, consensus.get_statements(), replica, time);
    }

    /// It must follow every change of the roster.
    pub fn update_roster(&mut self, replica: &Replica) {
        self.ledger_growth.set_listed_bytes(estimate_listed_bytes(replica.get_directory()));
        self.valley_centres = ValleyCentres::new(replica.get_directory());
    }

    pub fn assume_large_ledger(&mut self) {
        self.ledger_growth.assume_large();
    }

    /// Returns whether a day's entries exceed what a phone carries.
    pub fn is_ledger_large(&self) -> bool {
        self.ledger_growth.is_large()
    }

    /// Call it once the replica holds the record `number`.
    pub fn note_record(&mut self, number: RecordNumber, consensus: &Consensus, replica: &Replica, time: i64) {
        self.local_records.note_arrival(number, consensus, replica, time);
    }

    pub fn receive_missing_data(
        &mut self,
        report: MissingDataReport,
        is_transient: bool,
        replica: &Replica,
        time: i64,
    ) -> Result<(), DecodeError> {
        self.missing_data.insert_report(report, is_transient, replica, &self.arrivals, time)
    }

    /// Returns what to ask the visitor to fetch for another charger.
    pub fn select_missing_data(&mut self, salt: &Salt, time: i64) -> Option<MissingDataReport> {
        self.missing_data.select_missing_data(salt, time).cloned()
    }

    fn find_first_untaken(&self, id: ChargerId, replica: &Replica) -> u32 {
        self.taken_length.max(replica.get_held_length(id).saturating_sub(2 * BLOCK_LENGTH))
    }

    /// Counts the own entries in a phone's summary as taken. Sending them is not enough: the link may have been cut.
    pub fn note_taken_entries(&mut self, phone: &Summary, replica: &Replica) {
        if let Some(id) =
            replica.get_own_log().filter(|&id| phone.get_log(id).start <= self.find_first_untaken(id, replica))
        {
            self.taken_length = self.taken_length.max(phone.get_log(id).end.min(replica.get_held_length(id)));
        }
    }

    /// See [`Node::encode_untaken_entries`](crate::Node::encode_untaken_entries).
    pub fn encode_untaken_entries(&self, replica: &Replica) -> Vec<u8> {
        let mut writer = SegmentWriter::default();
        if let Some(id) = replica.get_own_log() {
            let start = self.find_first_untaken(id, replica);
            for (index, segment) in replica.read_segments(id, start, u32::MAX).enumerate() {
                writer.write(&segment, start, 0, index == 0);
            }
        }
        writer.take_bytes()
    }
}

impl GossipView<'_> {
    /// Returns the length of the log `id` that a blocking set has echoed or accepted, so that an honest charger holds
    /// it.
    pub fn find_replicated_length(&self, id: ChargerId) -> u32 {
        let echoed_length = self.consensus.find_committee(id, self.replica).map_or(0, |committee| {
            let index = committee.get_log_index(id, self.replica.get_directory().get_valleys());
            let terms = self.replica.collect_terms(committee.get_valley(), index / LANE_COUNT);
            let get_echoed =
                |member| committee.get_claimed_lengths(member, VotePhase::Echoed, index / LANE_COUNT, self.replica);
            committee.get_succession().find_blocking_lengths(&terms, get_echoed)[index % LANE_COUNT]
        });
        echoed_length.max(self.replica.get_log(id).get_claimed_accepted())
    }

    /// See [`Node::encode_unreplicated_entries`](crate::Node::encode_unreplicated_entries).
    pub fn encode_unreplicated_entries(&self, max_bytes: usize) -> Vec<Vec<u8>> {
        let Some(id) = self.replica.get_own_log() else { return Vec::new() };
        let start = self.find_replicated_length(id).min(self.gossip.find_first_untaken(id, self.replica));
        let (mut lists, mut writer, mut byte_count) = (Vec::new(), SegmentWriter::default(), 0);
        for segment in self.replica.read_segments(id, start, u32::MAX) {
            if writer.count_bytes() >= MAX_LIST_BYTES {
                byte_count += writer.count_bytes();
                lists.push(writer.take_bytes());
            }
            writer.write(&segment, start, 0, writer.count_bytes() == 0);
            if byte_count + writer.count_bytes() > max_bytes {
                return vec![self.gossip.encode_untaken_entries(self.replica)];
            }
        }
        lists.push(writer.take_bytes());
        lists
    }
}
