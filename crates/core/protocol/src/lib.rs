//! The signed types of cowbridge and their encoding. `docs/reference/protocol.md` specifies the bytes.
//!
//! Every decoder here is bounded by the length of its input and returns an error on anything malformed.

mod abandonment;
mod account_report;
mod ans;
mod backup_watermark;
mod bits;
mod block_hash;
mod cache;
mod certificate;
mod channel;
mod checkpoint;
pub mod codec;
pub mod columns;
mod compact_lengths;
mod crypto;
mod directory;
mod enrollments;
mod entry_wire;
mod epoch;
mod extensions;
mod fault_report;
mod genesis;
mod key_change;
mod ledger_keys;
mod link_batch;
mod marked_stream;
#[cfg(feature = "tamper")]
mod next_release;
mod offence;
mod openings_index;
mod operation;
mod operations_reader;
mod outages;
mod packed_top_up;
mod packed_totals;
mod plan_consent;
mod prefetch;
mod proof;
mod publication;
mod receipt;
mod record;
mod record_map;
mod record_metadata;
mod record_run;
mod release;
mod reservations;
mod road;
mod sealed_key;
mod segment;
mod segment_wire;
mod signature_batch;
mod signature_index;
mod signature_memo;
mod signing_key;
mod statement;
mod stream_item;
mod tariff;
mod top_up;
mod transfer_list;
mod validator_plan;
mod valley_snapshot;
mod valleys;
mod value_pool;
mod voucher;
mod voucher_code;

pub use abandonment::{Abandonment, SuccessorLog};
pub use account_report::{
    AccountRow, AccountRows, EntryId, GrantList, GrantTotals, IncomingTransfer, MAX_LISTED_GRANT_COUNT,
};
pub use backup_watermark::BackupWatermark;
pub use cache::SharedCache;
pub use certificate::{Certificate, CheckpointSignature, WireCertificate};
pub use channel::{
    CHANNEL_STEP_COUNT, ChannelId, ChannelLink, ChannelOpening, LinkCache, PricedPayment, STEP_WH, SalePricing,
    SingleUsePayment, count_steps,
};
pub use checkpoint::{
    Checkpoint, CheckpointHead, CheckpointRank, Commitment, CommitmentTag, MAX_CHECKPOINT_LOG_COUNT, ROUND_MINUTES,
};
pub use codec::DecodeError;
pub use compact_lengths::CompactLengths;
pub use cowbridge_ids::{ChargerId, DAY_S, DriverId, HOUR_S, RESERVE};
pub use crypto::{Hash, LedgerKey, PublicKey, SecretKey, Signable, Signature, Signed, Stream};
pub use directory::{Directory, VerifyError, is_same_name};
pub use epoch::{Epoch, RecordNumber};
pub use extensions::{Extensions, MAX_EXTENSION_BYTES};
pub use fault_report::{DatedFault, Fault, FaultCause, FaultReport, MAX_FAULT_REPORT_BYTES, ObservedFault, VendorCode};
pub use genesis::{ChargerInfo, DriverHabits, Genesis, Opening, OpeningMember, Openings, Roster};
pub use key_change::{KeyChange, KeyChanges};
pub use ledger_keys::{KeyId, LedgerKeys};
pub use link_batch::{LinkBatch, LinkRewind};
pub use offence::Offence;
pub use openings_index::OpeningsIndex;
pub use operation::{Entry, MAX_ENTRY_BYTES, OPENED_ACCOUNT, Operation, TransferOrder};
pub use operations_reader::OperationsReader;
pub use outages::{Outage, OutageCause, OutageRecall, Outages};
pub use prefetch::{PrefetchDepth, prefetch_slice, prefetch_value};
pub use proof::{Accusation, Attestation, ClaimPair, Evidence, MAX_PROOF_BYTES, Path, Proof, Role};
pub use publication::{FileDigest, PieceTree, Publication, PublishedFile, RELEASE_PIECE_BYTES, ReleasePiece};
pub use receipt::{Receipt, ReceiptCommitment, ReceiptTerms};
pub use record::{
    Allowance, AllowanceBudget, AllowanceTerms, FOUNDING_NUMBERS, Grant, GrantKind, PrivateRecord, PublicRecord,
    RECORD_CHAIN_LENGTH, Recall, Record, RecordContent, RecordHash,
};
pub use record_map::RecordMap;
pub use record_metadata::{GrantValue, RecordMetadata};
pub use record_run::{RecordRun, RunEnd};
pub use release::{ChargerReport, LedgerFormat, Release, Resources, SoftwareVersion};
pub use reservations::{Acknowledgement, Reservation};
pub use road::RoadDeclaration;
pub use sealed_key::{KeyPage, MAX_KEY_PAGE_LENGTH, SealedKey};
pub use segment::{AuthorizationHash, BLOCK_LENGTH, Head, Segment};
pub use segment_wire::{SegmentReader, SegmentWriter, WireSegment};
pub use signature_batch::BatchVerifier;
pub use statement::{
    Claim, Claims, DictionaryEncoder, ExplicitClaim, FindStatement, FlightDecoder, FlightRecorder, LogClaims,
    MAX_FLIGHT_REFERENCE_COUNT, MAX_SECTION_LOG_COUNT, ReceivedStatement, Scope, Section, SectionDraft, Statement,
    StatementBatch, StatementDecoder, StatementDraft, StatementEncoder, VotePhase,
};
pub use stream_item::estimate_authorizations_item;
pub use tariff::{
    BlockRates, ChargerList, ChargerTariffs, HostEarnings, HostPayouts, MAX_TARIFF_DELAY_S, NamedTariff, Rate, RateId,
    RateSelection, SaleTerms, SigningPeriod, TariffAssignment, TariffPrices, TariffVersion, Tariffs, TimeWindow,
    UtcOffsets, compute_host_earnings,
};
pub use top_up::{
    AllowanceNotification, GrantNotification, MAX_GRANT_PART_COUNT, RecordSummary, TopUpRequest, UnavailableChargers,
    WalletUpdate, merge_parts,
};
pub use transfer_list::{ListedItem, ListedKind, TransferList, decode_listed_items};
pub use validator_plan::{PlanClosure, ValidatorPlan, ValidatorPlans, ValidatorPolicy, ValidatorPolicyChange};
pub use valley_snapshot::{MAX_VALLEY_SNAPSHOT_BYTES, SnapshotDescriptor, SnapshotScope};
pub use valleys::{Valley, ValleyIndex, Valleys};
pub use value_pool::PoolSlot;
pub use voucher::{
    Redemption, VOUCHER_PAGE_LENGTH, VoucherBlock, VoucherClaim, VoucherHash, VoucherPage, derive_guest, is_guest,
};
pub use voucher_code::{CODE_ALPHABET, VoucherCode, VoucherCodeError, VoucherTicket};

/// Every charger's index is below this. Allocations and scans are bounded by [`Directory::count_logs`] instead.
pub const MAX_CHARGER_COUNT: usize = 1 << 18;
/// Releases up to 0.4.0 reject higher indexes, so the office allocates those only once ledger format 4 is active.
pub const MAX_FORMAT_3_CHARGER_COUNT: usize = 8_192;

/// The greatest energy of any single amount, escrow or running total, in watt-hours.
pub const MAX_AMOUNT_WH: u32 = u32::MAX / 2;
