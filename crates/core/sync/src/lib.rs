//! One contact between a phone and a charger: the link, its messages, and the parts of the gossip that both ends share.
//!
//! The ends take turns. After the handshake:
//!
//! | Phone | Charger |
//! | --- | --- |
//! | `Records`, `Vouchers`, `Customer` | `VoucherResults`, then `Offer` or `Refusal` |
//! | `Payment` | `Segments` and `Receipt`, or `Refusal` |
//! | `Orders`, `AccountQuery`, `Begin` | `OrderResults`, `AccountReport`, `Evidence`, `ReceiptStatuses`, `GroupDigests` |
//! | `DigestReport` | `SummaryScope`, `Summary` |
//! | `Evidence`, `Receipts`, `Records`, `Statement`, `Branches`, `Segments`, `Summary` | the same, then `End` or `ReleaseInventory` |
//! | `ReleasePiece`, `ReleaseInventory` | `ReleasePiece`, `End` |
//!
//! A phone that has no business at the charger starts at `Begin`. Without a `DigestRequest` before that, the charger
//! sends its whole `Summary` in place of `GroupDigests`.

mod account;
mod branch;
mod charger_set;
mod checkpoints;
mod decision_proofs;
mod dense_summary;
mod evidence;
mod flight_writer;
mod history;
mod key_pages;
mod link;
mod log_set;
mod message;
mod meter_values;
mod piece;
pub mod policy;
mod positions;
mod quote;
mod record_packer;
mod release_exchange;
mod sale;
mod sender;
mod session;
mod snapshot_exchange;
mod statement_cache;
mod statement_queue;
mod summary;
mod summary_scope;
mod tolerance;
mod traffic;
mod valley_digests;
mod voucher;
mod wire_version;

pub use account::{
    AccountQuery, AccountReport, MAX_QUERIED_ENTRY_COUNT, MAX_REISSUED_RECEIPT_COUNT, ReissuedReceipts, ReportedClose,
};
pub use branch::{MAX_BRANCH_BLOCK_COUNT, MAX_REQUESTED_HEAD_COUNT, RequestedHead, trace_branch};
pub use charger_set::ChargerSet;
pub use checkpoints::{
    CertifiedValleys, CheckpointCache, CheckpointId, CheckpointPosition, CheckpointQueue, CheckpointSubject,
    CheckpointUpdate, HeldCheckpoint, HeldTransfers, ReceivedCheckpoint, TransferUpdate, ValleyCheckpoints,
};
pub use decision_proofs::{
    DecisionCache, DecisionOffer, DecisionProof, MAX_DECISION_PROOF_COUNT, StatementFlight, ignores_unconfirmed_lengths,
};
pub use evidence::{AccusationClass, EvidencePosition, MAX_ACCUSATION_BYTES_PER_CONTACT, MAX_RELAYED_COMMITMENT_COUNT};
pub use history::{
    MAX_MISSING_LOG_COUNT, MAX_MISSING_RUN_COUNT, MissingDataReport, RecordRanges, RecordRequest,
    compute_public_digest, list_public_numbers,
};
pub use key_pages::{
    KeyDelivery, KeyPageCache, KeyPageOrder, KeyPosition, MAX_KEY_POSITION_COUNT, SignedKeyPage, measure_key_page,
};
pub use link::{ContactError, DEFAULT_WINDOW_BYTES, Link};
pub use log_set::LogSet;
pub use message::{Hello, LinkBinding, MAX_RECEIPT_QUERY_COUNT, Message, Peer, ReceiptStatus};
pub use meter_values::{MAX_METER_VALUE_BATCH_BYTES, METER_VALUE_WIRE_VERSION, MeterValue, MeterValueId};
pub use piece::{NO_AUTHORIZATIONS, Piece};
pub use positions::LogPosition;
pub use quote::{MAX_TARIFF_RECORD_COUNT, Quote};
pub use record_packer::pack_records;
pub use release_exchange::{MissingPieces, ReleaseInventory, verify_release_piece};
pub use sale::{ChannelOffer, Customer, Offer, OrderResult, Payment, Purchase, Refusal};
pub use sender::Sender;
pub use session::{SessionPhase, SessionProgress, SessionStatus, StopRequest};
pub use snapshot_exchange::{
    MAX_SNAPSHOT_REQUEST_COUNT, SNAPSHOT_WIRE_VERSION, SnapshotRequest, verify_snapshot_piece,
};
pub use statement_cache::{Insertion, StatementCache, StatementPosition};
pub use statement_queue::StatementQueue;
pub use summary::{
    BlockRun, EntryRequest, MAX_ACCUSED_LOG_COUNT, MAX_OUT_OF_ORDER_BLOCK_COUNT, MAX_OUT_OF_ORDER_LEAD,
    MAX_PRIORITY_LOG_COUNT, RecordSet, Salt, Summary, WireSummary, limit_record_runs,
};
pub use summary_scope::{Listing, SummaryScope};
pub use tolerance::{check_invalid_signature_count, tolerate_unknown_charger, verify_statements};
pub use traffic::{Item, Traffic};
pub use valley_digests::{
    DIGEST_WIRE_VERSION, DigestReport, GroupDigests, MAX_UNDIGESTED_LOG_COUNT, ValleyDifference, ValleyDigest,
    ValleyDigests,
};
pub use voucher::{MAX_VOUCHER_REQUEST_COUNT, VoucherRequest, VoucherResult};
pub use wire_version::{Greeting, VersionMismatch, WireVersions};
