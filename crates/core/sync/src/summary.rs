//! What each end tells the other that it holds and lacks. Logs are gapless, so a length describes one.

use std::borrow::Cow;
use std::ops::Range;

use cowbridge_protocol::codec::require_range;
use cowbridge_protocol::{
    ChargerId, DecodeError, Directory, Extensions, Hash, KeyId, MAX_CHARGER_COUNT, RECORD_CHAIN_LENGTH, RecordNumber,
};
use serde::{Deserialize, Serialize};

use crate::dense_summary::{Reference, SummaryLists};
use crate::positions::{LogPosition, decode_logs, decode_statements, encode_logs, encode_statements};
use crate::{
    CheckpointPosition, KeyPosition, Listing, LogSet, MAX_REQUESTED_HEAD_COUNT, RequestedHead, StatementPosition,
};

pub type RecordSet = rangemap::RangeSet<RecordNumber>;

/// Each epoch of the office is a run. See [`limit_record_runs`].
pub(crate) const MAX_RECORD_RUN_COUNT: usize = 4_096;

/// A full window of entries without authorizations, and about 17 MB of memory.
pub const MAX_OUT_OF_ORDER_BLOCK_COUNT: usize = 4_096;
/// How far an out-of-order block may end beyond the claimed length. A bandwidth-limited charger's statements are up to
/// a week old, and a Byzantine node can fill only 16 slots with its own log.
pub const MAX_OUT_OF_ORDER_LEAD: u32 = 1_024;
pub const MAX_PRIORITY_LOG_COUNT: usize = 8;
/// They fit into the extensions.
pub const MAX_ACCUSED_LOG_COUNT: usize = 16;
/// Both plain summaries take about 10 bytes per position, so they then stay below 0.5% of the window.
const WINDOW_BYTES_PER_PLAIN_POSITION: usize = 2_048;
/// The bits of [`WireSummary::flags`]. Before wire version 5 that byte is a `bool`.
const IS_LOW_TRAFFIC: u8 = 1;
const IS_DENSE: u8 = 2;
/// The tag of [`Summary::defers_records`] among the extensions.
const DEFERS_RECORDS_TAG: u32 = 1;
/// The tag of [`Summary::public_digest`].
const PUBLIC_DIGEST_TAG: u32 = 2;
/// The tag of [`Summary::is_busy`].
const IS_BUSY_TAG: u32 = 3;
/// The tag of [`Summary::is_overloaded`].
const IS_OVERLOADED_TAG: u32 = 4;
/// The tag of [`Summary::accused_logs`].
const ACCUSED_LOGS_TAG: u32 = 5;
/// The tag of [`Summary::destination`].
const DESTINATION_TAG: u32 = 6;
/// The tag of [`Summary::trimmed_valleys`].
const TRIMMED_VALLEYS_TAG: u32 = 10;

/// Chosen by the charger for one contact.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Salt(pub [u8; 16]);

impl Salt {
    /// Returns one byte that tells two different hashes or signatures apart at 255 of 256 contacts. Safety never
    /// depends on it: a miss only delays the discovery of a fork until the next contact.
    #[inline]
    pub fn compute_fingerprint(&self, hash: &Hash) -> u8 {
        let (multiplier, (halves, _)) = (u128::from_le_bytes(self.0) | 1, hash.as_chunks());
        let mix =
            |state: u128, half: &[u8; 16]| state.wrapping_add(u128::from_le_bytes(*half)).wrapping_mul(multiplier);
        (halves.iter().fold(0, mix) >> 120) as u8
    }

    /// Returns a salt whose choices are independent of this one's.
    pub fn derive_salt(&self, purpose: &str) -> Self {
        let hash = blake3::Hasher::new().update(&self.0).update(purpose.as_bytes()).finalize();
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Makes a pseudorandom one of `items` the first.
    pub fn rotate_items<T>(&self, items: &mut [T]) {
        items.rotate_left(self.select_index(items.len()));
    }

    /// Returns a pseudorandom index below `count`, or 0.
    pub fn select_index(&self, count: usize) -> usize {
        ((u128::from_le_bytes(self.0) >> 64) as u64 % count.max(1) as u64) as usize
    }
}

/// Entries that a phone fetches for a charger that lagged at an earlier visit.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct EntryRequest {
    pub log: ChargerId,
    pub start: u32,
    pub entry_count: u32,
}

/// Consecutive whole blocks of one log.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct BlockRun {
    pub log: ChargerId,
    pub first_index: u32,
    pub block_count: u32,
}

#[derive(Clone, Debug, Default)]
pub struct Summary {
    pub logs: Vec<LogPosition>,
    pub records: RecordSet,
    pub statements: Vec<StatementPosition>,
    pub requested_heads: Vec<RequestedHead>,
    /// From a charger: those against which it has evidence.
    pub convicted: Vec<ChargerId>,
    /// From a charger: the logs whose entries it needs to check an accusation.
    pub accused_logs: Vec<ChargerId>,
    /// From a charger: entries that its quorum has accepted and that it lacks. This is its request for old entries.
    /// From a phone: the same figure for the charger on whose behalf it asks, or 0 if its requests are not urgent.
    pub lag_entry_count: u32,
    /// From a charger that lags: one log of each valley that its own drivers wait for, most urgent first.
    pub priority_logs: Vec<ChargerId>,
    /// From a charger: the blocks that it holds beyond a gap, in ascending order.
    pub out_of_order_blocks: Vec<BlockRun>,
    /// From a charger: it validates nothing, and has too few visitors to matter as a relay.
    pub is_low_traffic: bool,
    /// From a low-traffic charger: it finalizes entries without the records that they cite, and its own log waits for
    /// none. Entries are then worth more to it than records that are not urgent.
    pub defers_records: bool,
    /// From a charger: it has a visitor every few hours, so a report of its missing data is soon repeated or obsolete.
    pub is_busy: bool,
    /// From a charger: its windows do not carry the ledger's growth, so all certificates precede the entries.
    pub is_overloaded: bool,
    /// From a charger. See [`compute_public_digest`](crate::compute_public_digest).
    pub public_digest: Option<[u8; 8]>,
    /// From a phone: where, in 256ths of all valleys, those start that it prefers when it cannot carry all.
    pub partition: u8,
    /// From a charger whose window is short: one log of each valley of which the download may omit authorizations. It
    /// is the request for `destination`. A decoded summary of a phone has a copy.
    pub trimmed_valleys: LogSet,
    /// From a phone whose driver has authenticated: the first log of the other valley that they visit regularly, or else
    /// of the charger's own. It reveals a commute, so the charger must not store or log it.
    pub destination: Option<ChargerId>,
    /// From a phone, most urgent first.
    pub entry_requests: Vec<EntryRequest>,
    /// From a phone.
    pub needed_records: RecordSet,
    /// It travels in a message of its own, because it exceeds the limit of the extensions.
    pub keys: Vec<KeyPosition>,
    /// Likewise. `None` if the peer has not sent that message.
    pub checkpoints: Option<Vec<CheckpointPosition>>,
    /// Likewise in a message of its own.
    pub snapshot_requests: Vec<crate::SnapshotRequest>,
    /// Likewise, from a phone.
    pub decision_offer: crate::DecisionOffer,
    /// Likewise, from a charger.
    pub requested_decisions: std::collections::BTreeSet<ChargerId>,
    /// Likewise, from a charger: one log of each valley that it applies or follows, nearest first. Of the others it
    /// requests the certificates, and entries only with spare bytes. With `None` it follows all.
    pub followed_logs: Option<Vec<ChargerId>>,
    /// After an exchange of digests: what the two summaries list on the wire. With `None` they list all.
    pub listing: Option<Listing>,
    /// From a charger: its long lists cross the link in the dense coding, and so do those of the phone's answer.
    pub is_dense: bool,
    pub extensions: Extensions,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct WireSummary {
    /// In the dense coding it also holds `records`, `statements`, `entry_requests` and `needed_records`.
    #[serde(with = "serde_bytes")]
    pub logs: Vec<u8>,
    /// (gap, length) per run.
    pub records: Vec<(u64, u64)>,
    #[serde(with = "serde_bytes")]
    pub statements: Vec<u8>,
    pub requested_heads: Vec<RequestedHead>,
    pub convicted: Vec<ChargerId>,
    pub lag_entry_count: u32,
    pub priority_logs: Vec<ChargerId>,
    pub out_of_order_blocks: Vec<BlockRun>,
    pub flags: u8,
    pub partition: u8,
    pub entry_requests: Vec<EntryRequest>,
    pub needed_records: Vec<(u64, u64)>,
    pub extensions: Extensions,
}

/// Returns the `held` records as a summary lists them. If they have too many runs, it fills all gaps but the newest
/// ones and a range of older ones that `salt` selects, so that each missing record is requested at some contacts.
/// Omitting runs instead would make peers send those again at every contact, ahead of all later records.
pub fn limit_record_runs(mut held: RecordSet, salt: &Salt) -> RecordSet {
    if let Some(excess_count @ 1..) = held.len().checked_sub(MAX_RECORD_RUN_COUNT) {
        let gaps = held.iter().zip(held.iter().skip(1)).map(|(run, next)| run.end..next.start);
        let mut old_gaps = Vec::from_iter(gaps.take(held.len() - MAX_RECORD_RUN_COUNT / 2));
        salt.derive_salt("record gaps").rotate_items(&mut old_gaps);
        held.extend(old_gaps.drain(..excess_count));
    }
    held
}

pub(crate) fn encode_runs(set: &RecordSet) -> Vec<(u64, u64)> {
    let mut end = 0;
    let encode_run = |run: &Range<u64>| (run.start - std::mem::replace(&mut end, run.end), run.end - run.start);
    set.iter().take(MAX_RECORD_RUN_COUNT).map(encode_run).collect()
}

pub(crate) fn decode_runs(runs: &[(u64, u64)]) -> Result<RecordSet, DecodeError> {
    require_range(runs.len() <= MAX_RECORD_RUN_COUNT, "record_run_count", runs.len())?;
    let (mut set, mut end) = (RecordSet::new(), 0_u64);
    for &(gap, length) in runs {
        let start = end.saturating_add(gap);
        end = start.saturating_add(length);
        require_range(start < end, "record_run_length", length)?;
        set.insert(start..end);
    }
    Ok(set)
}

impl Summary {
    /// Returns whether the charger lags by more than one window could make up.
    pub fn is_far_behind(&self, window_bytes: usize) -> bool {
        self.lag_entry_count as usize > window_bytes / crate::policy::SIZES.operations_bytes
    }

    /// Returns whether the plain summaries would take enough of `window_bytes` to justify the CPU time of the dense ones.
    pub fn needs_dense_coding(&self, window_bytes: usize) -> bool {
        let log_count = self.listing.as_ref().map_or(self.logs.len(), |listing| listing.logs.list_logs().len());
        log_count + self.statements.len() > window_bytes / WINDOW_BYTES_PER_PLAIN_POSITION
    }

    /// A phone lists all records of the chains up to its last eviction, cached or not. A record that it lists and needs
    /// too lies in those chains, so no run may rely on the phone holding a record of that chain or an earlier one.
    pub fn remove_evicted_records(&self, records: &mut RecordSet) {
        if let Some(evicted) = self.needed_records.intersection(&self.records).last() {
            records.remove(0..evicted.end.checked_next_multiple_of(RECORD_CHAIN_LENGTH).unwrap_or(RecordNumber::MAX));
        }
    }

    pub fn requests_key(&self, id: KeyId, recipient: ChargerId) -> bool {
        self.keys.iter().any(|position| position.id == id && position.requested.contains(recipient))
    }

    pub fn has_out_of_order_block(&self, log: ChargerId, block_index: u32) -> bool {
        let count = self.out_of_order_blocks.partition_point(|run| (run.log, run.first_index) <= (log, block_index));
        let contains_block =
            |run: &BlockRun| run.log == log && block_index.wrapping_sub(run.first_index) < run.block_count;
        self.out_of_order_blocks[..count].last().is_some_and(contains_block)
    }

    /// Returns the position of `log`. A party that has not heard of a charger holds nothing of its log.
    pub fn get_log(&self, log: ChargerId) -> LogPosition {
        self.logs.get(log.to_index()).copied().unwrap_or_default()
    }

    /// Drops the interest in signers that `directory` does not list. Interest spreads to every party and lasts for
    /// months, so one forged summary would otherwise enlarge all others.
    pub fn retain_known_signers(mut self, directory: &Directory) -> Self {
        self.statements.retain(|position| directory.get_charger(position.signer).is_some());
        self
    }

    /// For a phone that answers this summary: returns `describe_log` of each log whose position crosses the link,
    /// indexed by log.
    pub fn map_listed_logs(&self, describe_log: impl Fn((ChargerId, &LogPosition)) -> LogPosition) -> Vec<LogPosition> {
        let Some(listing) = &self.listing else { return ChargerId::enumerate(&self.logs).map(describe_log).collect() };
        let listed_logs = listing.logs.list_logs();
        let mut positions = vec![LogPosition::default(); listed_logs.last().map_or(0, |log| log.to_index() + 1)];
        listed_logs.iter().for_each(|&log| positions[log] = describe_log((log, &self.logs[log])));
        positions
    }

    /// Returns the positions that cross the link.
    fn select_logs(&self, listing: Option<&Listing>) -> Cow<'_, [LogPosition]> {
        let select_listed = |listing: &Listing| listing.logs.list_logs().iter().map(|&log| self.get_log(log)).collect();
        listing.map_or(Cow::Borrowed(&self.logs), select_listed)
    }

    /// Returns what the phone's answer to this summary is coded against.
    fn build_reference(&self) -> Reference<'_> {
        let listing = self.listing.as_ref();
        let listed_logs = listing.map(|listing| listing.logs.list_logs());
        Reference { logs: self.select_logs(listing), listed_logs, statements: &self.statements }
    }

    /// A phone's summary is coded against the `reference` that the charger has just sent; a charger's has none.
    pub fn encode(&self, reference: Option<&Summary>) -> Box<WireSummary> {
        let mut extensions = self.extensions.clone();
        for (tag, is_set) in [
            (DEFERS_RECORDS_TAG, self.defers_records),
            (IS_BUSY_TAG, self.is_busy),
            (IS_OVERLOADED_TAG, self.is_overloaded),
        ] {
            if is_set {
                extensions = extensions.with_field(tag, &()).expect("the own extensions are short");
            }
        }
        if let Some(digest) = &self.public_digest {
            extensions = extensions.with_field(PUBLIC_DIGEST_TAG, digest).expect("the own extensions are short");
        }
        if !self.accused_logs.is_empty() {
            extensions =
                extensions.with_field(ACCUSED_LOGS_TAG, &self.accused_logs).expect("the own extensions are short");
        }
        if let Some(log) = &self.destination {
            extensions = extensions.with_field(DESTINATION_TAG, log).expect("the own extensions are short");
        }
        // It goes last, because it is omitted if it does not fit. The phone then names no destination.
        if !self.trimmed_valleys.list_logs().is_empty() {
            extensions = extensions.with_field(TRIMMED_VALLEYS_TAG, &self.trimmed_valleys).unwrap_or(extensions);
        }
        let listing = reference.unwrap_or(self).listing.as_ref();
        let mut statements = Cow::Borrowed(&self.statements[..]);
        if let Some(listing) = listing.filter(|_| reference.is_some()) {
            statements = self.statements.iter().filter(|it| listing.signers.contains(it.signer)).copied().collect();
        }
        let mut lists = SummaryLists {
            logs: self.select_logs(listing),
            statements,
            entry_requests: Cow::Borrowed(&self.entry_requests),
            record_runs: [&self.records, &self.needed_records].map(encode_runs),
        };
        let (is_dense, reference) = (reference.unwrap_or(self).is_dense, reference.map(Self::build_reference));
        let logs = match is_dense {
            true => std::mem::take(&mut lists).encode_dense(reference.as_ref()),
            false => encode_logs(&lists.logs, reference.as_ref().map(|it| &*it.logs)),
        };
        let [records, needed_records] = lists.record_runs;
        Box::new(WireSummary {
            logs,
            records,
            statements: encode_statements(&lists.statements),
            requested_heads: self.requested_heads.clone(),
            convicted: self.convicted.clone(),
            lag_entry_count: self.lag_entry_count,
            priority_logs: self.priority_logs.clone(),
            out_of_order_blocks: self.out_of_order_blocks.clone(),
            flags: (u8::from(self.is_low_traffic) * IS_LOW_TRAFFIC) | (u8::from(is_dense) * IS_DENSE),
            partition: self.partition,
            extensions,
            entry_requests: lists.entry_requests.into_owned(),
            needed_records,
        })
    }

    pub fn decode(wire: WireSummary, reference: Option<&Summary>) -> Result<Self, DecodeError> {
        for (field, count, maximum) in [
            ("requested_head_count", wire.requested_heads.len(), MAX_REQUESTED_HEAD_COUNT),
            ("convicted_count", wire.convicted.len(), MAX_CHARGER_COUNT),
            ("priority_log_count", wire.priority_logs.len(), MAX_PRIORITY_LOG_COUNT),
            ("out_of_order_run_count", wire.out_of_order_blocks.len(), MAX_OUT_OF_ORDER_BLOCK_COUNT),
            ("entry_request_count", wire.entry_requests.len(), MAX_CHARGER_COUNT),
        ] {
            require_range(count <= maximum, field, count)?;
        }
        let listing = reference.and_then(|reference| reference.listing.as_ref());
        let (is_dense, reference_lists) = (wire.flags & IS_DENSE != 0, reference.map(Self::build_reference));
        let lists = match is_dense {
            true => SummaryLists::decode_dense(&wire.logs, reference_lists.as_ref())?,
            false => SummaryLists {
                logs: decode_logs(&wire.logs, reference_lists.as_ref().map(|it| &*it.logs))?.into(),
                statements: decode_statements(&wire.statements)?.into(),
                entry_requests: wire.entry_requests.into(),
                record_runs: [wire.records, wire.needed_records],
            },
        };
        let (mut logs, [records, needed_records]) = (lists.logs.into_owned(), lists.record_runs);
        if let Some((listing, reference)) = listing.zip(reference) {
            logs = listing.expand_phone_logs(logs, reference);
        }
        Ok(Self {
            logs,
            records: decode_runs(&records)?,
            statements: lists.statements.into_owned(),
            requested_heads: wire.requested_heads,
            convicted: wire.convicted,
            accused_logs: wire.extensions.read_field(ACCUSED_LOGS_TAG).unwrap_or_default(),
            lag_entry_count: wire.lag_entry_count,
            priority_logs: wire.priority_logs,
            out_of_order_blocks: wire.out_of_order_blocks,
            is_low_traffic: wire.flags & IS_LOW_TRAFFIC != 0,
            defers_records: wire.extensions.read_field::<()>(DEFERS_RECORDS_TAG).is_some(),
            is_busy: wire.extensions.read_field::<()>(IS_BUSY_TAG).is_some(),
            is_overloaded: wire.extensions.read_field::<()>(IS_OVERLOADED_TAG).is_some(),
            public_digest: wire.extensions.read_field(PUBLIC_DIGEST_TAG),
            partition: wire.partition,
            trimmed_valleys: match reference {
                Some(reference) => reference.trimmed_valleys.clone(),
                None => wire.extensions.read_field(TRIMMED_VALLEYS_TAG).unwrap_or_default(),
            },
            destination: wire.extensions.read_field(DESTINATION_TAG),
            extensions: wire.extensions,
            entry_requests: lists.entry_requests.into_owned(),
            needed_records: decode_runs(&needed_records)?,
            keys: Vec::new(),
            checkpoints: None,
            snapshot_requests: Vec::new(),
            decision_offer: Default::default(),
            requested_decisions: Default::default(),
            followed_logs: None,
            listing: listing.cloned(),
            is_dense,
        })
    }
}

#[cfg(feature = "tamper")]
impl WireSummary {
    /// Claims all that a low-traffic charger may ask for.
    pub fn claim_low_traffic(&mut self, priority_logs: Vec<ChargerId>) {
        (self.flags, self.priority_logs) = (self.flags | IS_LOW_TRAFFIC, priority_logs);
        self.extensions = Extensions::default().with_field(DEFERS_RECORDS_TAG, &()).expect("one empty field fits");
    }

    pub fn rewrite_statements(&mut self, rewrite: impl FnOnce(&mut Vec<StatementPosition>)) {
        let mut positions = decode_statements(&self.statements).unwrap_or_default();
        rewrite(&mut positions);
        positions.sort_by_key(|position| (position.signer, position.scope));
        positions.dedup_by_key(|position| (position.signer, position.scope));
        self.statements = encode_statements(&positions);
    }
}
