//! The snapshot: the accounts and the unarchived entries of every log, and the indexes of the archive.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cowbridge_ledger::LogState;
use cowbridge_protocol::codec::{Reader, decode, encode};
use cowbridge_protocol::{ChargerId, Evidence, Hash, LedgerFormat, Record, RecordNumber, SegmentReader};
use cowbridge_storage::StorageError;
use cowbridge_storage::frames::{encode_frame, read_next_frame, skip_frame};
use serde::{Deserialize, Serialize};

use super::guard_files::GuardFile;
use super::store_version::{PLAINTEXT_STORE_VERSION, decode_frame_payload, read_version, select_store_version};
use super::{Convictions, Store};
use crate::replica::{
    ArchivedBlocks, FollowedLog, KeyGuard, LogContent, LogStart, Notices, RecordIndex, RecordRetention, StoreCipher,
    encode_chain,
};
use crate::{Identity, NodeError, Notice, Replica};

pub(super) const LOGS_PER_FRAME: usize = 32;
pub const SNAPSHOT_FILE: &str = "snapshot";
/// The next snapshot, until it is complete.
pub(super) const STAGED_SNAPSHOT_FILE: &str = "snapshot.new";

/// What the first frame of a snapshot starts with, in plaintext. From version 4 on, the encrypted header follows.
#[derive(Deserialize, Serialize)]
struct SnapshotLabel {
    version: u16,
    network: Hash,
    /// Notices and the grant index are specific to one charger.
    owner: Option<ChargerId>,
}

/// The rest of the first frame. One frame per group of logs follows, so that a snapshot is never in memory as a
/// whole.
#[derive(Deserialize, Serialize)]
struct SnapshotHeader<'a> {
    public_records: Vec<Arc<Record>>,
    held_records: Vec<Range<RecordNumber>>,
    record_index: Cow<'a, RecordIndex>,
    evidence: Cow<'a, BTreeMap<ChargerId, Arc<Evidence>>>,
    log_count: usize,
}

/// A later frame of a snapshot up to version 3. It has the version of the first.
#[derive(Deserialize)]
struct LogGroup<Content>(Vec<LogSnapshot<Content>>);

#[derive(Deserialize, Serialize)]
struct LogSnapshot<Content> {
    archived: ArchivedBlocks,
    content: Content,
    #[serde(with = "serde_bytes")]
    chain: Vec<u8>,
}

/// From version 4 on, a later frame is a list of these.
type StartedLog = (Option<LogStart>, LogSnapshot<StoredContent<'static>>);

/// The content of every log up to version 3.
type StoredAccounts<'a> = (Cow<'a, LogState>, Cow<'a, Notices>);

fn create_empty_accounts<'a>(log: ChargerId) -> StoredAccounts<'a> {
    (Cow::Owned(LogState::new(log)), Cow::default())
}

#[derive(Deserialize, Serialize)]
enum StoredContent<'a> {
    Applied(Box<StoredAccounts<'a>>),
    Followed(Cow<'a, FollowedLog>),
}

impl<'a> StoredContent<'a> {
    /// A state that the release of store `version` cannot deserialize is stored as the empty one, so a restart replays
    /// its log. That happens during a trial, and if entries of a format arrive before its activation.
    fn new(content: &'a LogContent, version: u16) -> Self {
        match content {
            LogContent::Applied(accounts)
                if accounts.get_state().compute_stored_format() > LedgerFormat(version.into()) =>
            {
                Self::Applied(create_empty_accounts(accounts.get_state().get_log()).into())
            }
            LogContent::Applied(accounts) => {
                Self::Applied((Cow::Borrowed(accounts.get_state()), Cow::Borrowed(accounts.get_notices())).into())
            }
            LogContent::Followed(followed) => Self::Followed(Cow::Borrowed(followed)),
        }
    }

    /// Version 3 has no followed log, so a restart replays that from its first entry.
    fn into_accounts(self) -> StoredAccounts<'a> {
        match self {
            Self::Applied(accounts) => *accounts,
            Self::Followed(followed) => create_empty_accounts(followed.get_decoder().get_log()),
        }
    }

    fn into_content(self) -> LogContent {
        match self {
            Self::Applied(accounts) => LogContent::from_state(accounts.0.into_owned(), accounts.1.into_owned()),
            Self::Followed(followed) => LogContent::Followed(followed.into_owned()),
        }
    }
}

impl<Content> LogSnapshot<Content> {
    fn map_content<T>(self, convert: impl Fn(Content) -> T) -> LogSnapshot<T> {
        LogSnapshot { archived: self.archived, content: convert(self.content), chain: self.chain }
    }
}

/// A [`LogGroup`] as release 0.1.0 wrote it.
#[derive(Deserialize)]
struct LogGroupV1(Vec<(ArchivedBlocks, cowbridge_ledger::v1::LogState, Vec<Notice>, serde_bytes::ByteBuf)>);

impl From<LogGroupV1> for LogGroup<StoredAccounts<'_>> {
    fn from(LogGroupV1(logs): LogGroupV1) -> Self {
        Self(Vec::from_iter(logs.into_iter().map(|(archived, state, notices, chain)| LogSnapshot {
            archived,
            content: (Cow::Owned(state.into()), Cow::Owned(notices.into())),
            chain: chain.into_vec(),
        })))
    }
}

fn report_corruption() -> StorageError {
    StorageError::Corrupt { file: SNAPSHOT_FILE.into() }
}

/// Encodes or decodes the frames of one snapshot, which all have the version of the first.
pub(super) struct SnapshotCodec {
    pub version: u16,
    cipher: Option<StoreCipher>,
}

impl SnapshotCodec {
    fn new(version: u16, cipher: &StoreCipher) -> Self {
        Self { version, cipher: (version > PLAINTEXT_STORE_VERSION).then(|| cipher.clone()) }
    }

    fn encode_value(&self, value: &impl Serialize) -> Vec<u8> {
        let plaintext = encode(value);
        self.cipher.as_ref().map(|cipher| cipher.encrypt(&plaintext)).unwrap_or(plaintext)
    }

    fn decrypt<'a>(&self, bytes: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        self.cipher.as_ref().map_or(Some(Cow::Borrowed(bytes)), |cipher| cipher.decrypt(bytes).map(Cow::Owned))
    }

    /// Begins a snapshot, and returns its first frame. All held records must be archived.
    pub fn encode_header(replica: &Replica, convictions: &Convictions) -> (Self, Vec<u8>) {
        let (codec, directory) =
            (Self::new(select_store_version(replica), replica.get_store_cipher()), replica.get_directory());
        let label =
            SnapshotLabel { version: codec.version, network: *directory.get_network(), owner: replica.get_voter() };
        let header = SnapshotHeader {
            public_records: directory.list_public_records().cloned().collect(),
            held_records: replica.get_held_records().iter().cloned().collect(),
            record_index: Cow::Borrowed(replica.get_record_index()),
            evidence: Cow::Borrowed(convictions),
            log_count: replica.list_logs().len(),
        };
        let header = match codec.version > PLAINTEXT_STORE_VERSION {
            true => codec.encode_value(&(header, replica.describe_record_retention())),
            false => codec.encode_value(&header),
        };
        (codec, encode_frame(&[encode(&label), header].concat()))
    }

    /// Returns the frame that holds the logs `ids`.
    pub fn encode_group(&self, replica: &Replica, ids: Range<usize>) -> Vec<u8> {
        let starts = replica.list_logs()[ids.clone()].iter().map(|log| log.get_entries().get_start());
        let logs = replica.list_logs()[ids].iter().map(|log| LogSnapshot {
            archived: log.get_entries().get_archived().clone(),
            content: StoredContent::new(log.get_content(), self.version),
            chain: encode_chain(log.get_chain().list_segments(), log.get_finalized()),
        });
        encode_frame(&match self.version > PLAINTEXT_STORE_VERSION {
            true => self.encode_value(&Vec::from_iter(starts.zip(logs))),
            false => self.encode_value(&Vec::from_iter(logs.map(|log| log.map_content(StoredContent::into_accounts)))),
        })
    }

    fn decode_header(
        payload: &[u8],
        network: &Hash,
        owner: Option<ChargerId>,
        cipher: &StoreCipher,
    ) -> Result<(Self, (SnapshotHeader<'static>, RecordRetention)), NodeError> {
        let (codec, mut reader) = (Self::new(read_version(SNAPSHOT_FILE, payload)?, cipher), Reader::new(payload));
        let label: SnapshotLabel = reader.read_value().map_err(|_| report_corruption())?;
        if label.network != *network {
            return Err(NodeError::ForeignNetwork("data directory"));
        }
        let header = codec.decrypt(reader.get_rest()).filter(|_| label.owner == owner);
        let header = header.ok_or(NodeError::ForeignDataDirectory)?;
        if codec.version > PLAINTEXT_STORE_VERSION {
            return Ok((codec, decode(&header).map_err(|_| report_corruption())?));
        }
        let header = decode_frame_payload::<SnapshotHeader, SnapshotHeader>(SNAPSHOT_FILE, codec.version, &header)?;
        Ok((codec, (header, RecordRetention::default())))
    }

    fn decode_group(&self, payload: &[u8]) -> Result<Vec<StartedLog>, StorageError> {
        let payload = self.decrypt(payload).ok_or_else(report_corruption)?;
        if self.version > PLAINTEXT_STORE_VERSION {
            return decode(&payload).map_err(|_| report_corruption());
        }
        let LogGroup(logs) =
            decode_frame_payload::<LogGroup<StoredAccounts>, LogGroupV1>(SNAPSHOT_FILE, self.version, &payload)?;
        Ok(logs.into_iter().map(|log| (None, log.map_content(|it| StoredContent::Applied(it.into())))).collect())
    }
}

/// Returns the encoded segments in the next frame of the snapshot of `identity`. The first frame sets `codec`.
pub(super) fn decode_snapshot_chains(
    payload: &[u8],
    identity: &Identity,
    codec: &mut Option<SnapshotCodec>,
) -> Result<Vec<Vec<u8>>, NodeError> {
    let Some(codec) = codec else {
        let cipher = StoreCipher::new(identity);
        *codec = Some(SnapshotCodec::decode_header(payload, &identity.network, identity.get_voter(), &cipher)?.0);
        return Ok(Vec::new());
    };
    Ok(codec.decode_group(payload)?.into_iter().map(|(_, log)| log.chain).collect())
}

impl Store {
    /// Restores the intact frames, and advances `offset` past those before the first damaged one. Returns their version.
    pub(super) fn restore_snapshot(
        &mut self,
        offset: &mut u64,
        replica: &mut Replica,
        convictions: &mut Convictions,
    ) -> Result<Option<u16>, NodeError> {
        let Some(payload) = read_next_frame(replica.get_data_disk(), SNAPSHOT_FILE, offset)? else { return Ok(None) };
        let (codec, (snapshot, retention)) =
            SnapshotCodec::decode_header(&payload, &self.network, replica.get_voter(), replica.get_store_cipher())?;
        snapshot.public_records.iter().for_each(|record| replica.apply_public_record(record));
        replica.restore_records(snapshot.record_index.into_owned(), snapshot.held_records, retention);
        *convictions = snapshot.evidence.into_owned();
        replica.extend_logs(snapshot.log_count);
        let mut next_offset = *offset;
        for first_id in (0..snapshot.log_count).step_by(LOGS_PER_FRAME) {
            let is_prefix_intact = next_offset == *offset;
            let Some(payload) = read_next_frame(replica.get_data_disk(), SNAPSHOT_FILE, &mut next_offset)? else {
                skip_frame(replica.get_data_disk(), SNAPSHOT_FILE, &mut next_offset)?;
                continue;
            };
            if is_prefix_intact {
                *offset = next_offset;
            }
            for (id, (start, stored)) in (first_id..snapshot.log_count).zip(codec.decode_group(&payload)?) {
                let stored = stored.map_content(StoredContent::into_content);
                let prefix = stored.content.get_prefix();
                // A damaged length can skip more than one frame.
                if prefix.get_log() != ChargerId::from_index(id) {
                    break;
                }
                // A snapshot is written in steps, so its header may predate the key change.
                replica.update_keyring(|keyring, _| {
                    prefix.get_declarations().list_key_ids().for_each(|id| keyring.derive_key(id))
                });
                if !prefix.get_declarations().list_key_ids().all(|key_id| replica.get_ledger_keys().has_key(key_id)) {
                    return Err(NodeError::NotProvisioned(KeyGuard::FILE));
                }
                let segments = SegmentReader::new(replica.get_directory()).read_stored(&stored.chain, |_, _| None);
                replica.restore_log(ChargerId::from_index(id), (start, stored.archived), stored.content);
                segments
                    .map_err(|_| report_corruption())?
                    .into_iter()
                    .for_each(|segment| replica.extend_chain(segment));
                replica.drop_distant_hashes(ChargerId::from_index(id));
            }
        }
        Ok(Some(codec.version))
    }
}
