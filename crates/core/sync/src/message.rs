//! Everything that crosses the link.

use std::sync::Arc;

use cowbridge_protocol::{
    ChargerId, DecodeError, Evidence, FlightDecoder, Hash, Receipt, ReceiptCommitment, Record, RecordRun, ReleasePiece,
    Signable, Signature, Signed, SingleUsePayment, TransferOrder,
};
use serde::{Deserialize, Serialize};

use crate::{
    AccountQuery, AccountReport, CheckpointPosition, CheckpointUpdate, Customer, EvidencePosition, Item, KeyDelivery,
    KeyPosition, MissingDataReport, Offer, OrderResult, Payment, RecordRequest, Refusal, ReleaseInventory, Salt,
    TransferUpdate, WireSummary,
};

pub const MAX_RECEIPT_QUERY_COUNT: usize = 32;

/// Who answers a phone.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Peer {
    Charger(ChargerId),
    Office,
}

/// Ties a key to one contact. `peer` keeps a driver's signature from being relayed to another charger.
#[derive(Serialize)]
pub struct LinkBinding {
    pub handshake_hash: Hash,
    pub peer: Peer,
}

impl Signable for LinkBinding {
    const DOMAIN: &'static str = "cowbridge link v1";
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Hello {
    pub peer: Peer,
    /// The enrolment of a charger that joined after genesis, for phones that have not heard of it.
    pub enrollment: Option<Arc<Record>>,
    pub signature: Signature,
    pub salt: Salt,
}

/// A charger's word on a receipt.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum ReceiptStatus {
    Pending,
    Final,
    /// The replica disagrees with the receipt, and the charger asks for it as evidence.
    Disputed,
    /// The issuer is retired, and the payment is not final, so the treasurer decides it. A phone concludes this from
    /// its records; no charger sends it.
    Late,
}

#[derive(Clone, Debug, Deserialize, Serialize, strum::IntoStaticStr)]
pub enum Message {
    Hello(Hello),
    Customer(Customer),
    Offer(Offer),
    Payment(Payment),
    Receipt(Receipt),
    Refusal(Refusal),
    Orders(Vec<Signed<TransferOrder>>),
    OrderResults(Vec<OrderResult>),
    /// Starts the gossip. `accused` lists the evidence that the phone holds.
    Begin {
        accused: Vec<EvidencePosition>,
        receipts: Vec<Receipt>,
    },
    ReceiptStatuses(Vec<ReceiptStatus>),
    Receipts(Vec<Receipt>),
    Evidence(ChargerId, Arc<Evidence>),
    Summary(Box<WireSummary>),
    Statement(#[serde(with = "serde_bytes")] Vec<u8>),
    Records(Vec<RecordRun>),
    /// Segments of the branch that the sender follows.
    Segments(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Segments that answer a [`RequestedHead`](crate::RequestedHead).
    Branches(#[serde(with = "serde_bytes")] Vec<u8>),
    End,
    /// In place of `Payment`, where a channel would probably be used only once.
    SignedPayment(Signed<SingleUsePayment>),
    AccountQuery(Box<AccountQuery>),
    AccountReport(Box<AccountReport>),
    /// A statement coded against the earlier ones of its flight. [`Link::receive`](crate::Link::receive) returns it as
    /// a `Statement`.
    CodedStatement(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Precedes the summary, unless it would be empty. See [`Summary::keys`](crate::Summary::keys).
    KeyPositions(Vec<KeyPosition>),
    KeyDelivery(KeyDelivery),
    /// A charger sends it instead of `End` to exchange release pieces. The phone's ends its upload of them.
    ReleaseInventory(ReleaseInventory),
    ReleasePiece(Arc<ReleasePiece>),
    /// Precedes the summary of either end, unless it would be empty.
    MissingDataReport(MissingDataReport),
    /// Precedes the phone's summary, unless it would be empty.
    RecordRequest(RecordRequest),
    /// Like the `Segments` before a receipt, for a lost one. It precedes the `Offer` or `Receipt` that holds it.
    ReissuedSegments(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The sequence numbers of sessions to stop besides [`AccountQuery::stop`]. It precedes that query, and has no
    /// answer.
    Stops(Vec<u32>),
    /// From a phone, in place of the `MissingDataReport` of a [busy](crate::Summary::is_busy) charger.
    TransientMissingDataReport(MissingDataReport),
    /// Precedes the summary of a charger that writes format 4, and then that of the phone, unless it would be empty.
    CheckpointPositions(Vec<CheckpointPosition>),
    Checkpoint(CheckpointUpdate),
    /// Follows the certificate that commits to the list, unless the receiver holds that.
    TransferUpdate(TransferUpdate),
    /// Precedes the summary of either end, unless it would be empty.
    SnapshotRequests(Vec<crate::SnapshotRequest>),
    SnapshotPiece(Arc<ReleasePiece>),
    /// Precedes the summary of a charger. See [`Summary::followed_logs`](crate::Summary::followed_logs).
    FollowedValleys(Vec<ChargerId>),
    /// Precedes the `Customer` of a purchase: the records from which the phone has its price, unless there are none.
    KnownTariffs(Vec<cowbridge_protocol::RecordNumber>),
    Quote(crate::Quote),
    /// Precedes `Begin`. The charger then answers that with `GroupDigests` instead of its summary.
    DigestRequest,
    GroupDigests(crate::GroupDigests),
    DigestReport(Box<crate::DigestReport>),
    /// Starts the charger's answer to a `DigestReport`, which ends with its summary.
    SummaryScope(Box<crate::SummaryScope>),
    /// Precedes `Customer`, unless it would be empty.
    Vouchers(Vec<crate::VoucherRequest>),
    /// One for each request.
    VoucherResults(Vec<crate::VoucherResult>),
    /// Asks for the driver's signed meter values after this one, or for all. It precedes the `AccountQuery`.
    MeterValueQuery(Option<crate::MeterValueId>),
    /// Its answer, unless that would be empty.
    MeterValues(Vec<crate::MeterValue>),
    /// From a charger, in place of longer `KeyPositions`: per key, the recipients that it offers and requests.
    SparseKeyPositions(Vec<(cowbridge_protocol::KeyId, crate::LogSet, crate::LogSet)>),
    /// Receipts of others, whose entries a node has awaited in vain. At most one such message goes each way.
    ReceiptCommitments(Vec<Signed<ReceiptCommitment>>),
    /// In place of `Payment`, from wire version 5 on, where the rate or the date decides the payout.
    PricedPayment(Signed<cowbridge_protocol::PricedPayment>),
    /// From a phone that carries decision proofs. It precedes `Begin`.
    DecisionOffer(crate::DecisionOffer),
    /// The offered logs whose proofs the charger needs. It precedes its summary, unless it would be empty.
    DecisionRequest(std::collections::BTreeSet<ChargerId>),
    DecisionProof(Arc<crate::DecisionProof>),
    /// The hashes of the uploaded decision proofs that prove none of their lengths. It begins the download.
    DecisionRejection(Vec<cowbridge_protocol::Hash>),
    /// Any kind of a later release. The link skips it. New kinds go directly above this variant.
    #[serde(other)]
    Unknown,
}

impl Message {
    /// Returns the name of the variant.
    pub fn get_name(&self) -> &'static str {
        self.into()
    }

    /// Turns a `CodedStatement` into the `Statement` that it stands for, unless its flight has references.
    pub(crate) fn expand_statement(self, decoder: &mut FlightDecoder) -> Result<Option<Self>, DecodeError> {
        let Self::CodedStatement(coding) = self else { return Ok(Some(self)) };
        let statement = decoder.decode_statement(&coding, &|_, _| None)?;
        Ok(statement.map(|statement| Self::Statement(statement.as_bytes().to_vec())))
    }

    /// Returns whether a phone sends this message during the sale.
    pub fn is_sale_request(&self) -> bool {
        matches!(
            self,
            Self::Customer(_)
                | Self::Payment(_)
                | Self::SignedPayment(_)
                | Self::PricedPayment(_)
                | Self::Orders(_)
                | Self::Stops(_)
                | Self::Vouchers(_)
                | Self::KnownTariffs(_)
                | Self::MeterValueQuery(_)
                | Self::AccountQuery(_)
        )
    }

    pub fn get_item(&self) -> Item {
        match self {
            Self::Hello(_) | Self::End | Self::Unknown => Item::Link,
            Self::Customer(_)
            | Self::Offer(_)
            | Self::Payment(_)
            | Self::SignedPayment(_)
            | Self::PricedPayment(_)
            | Self::Receipt(_)
            | Self::Refusal(_)
            | Self::AccountReport(_)
            | Self::AccountQuery(_)
            | Self::Orders(_)
            | Self::Stops(_)
            | Self::KnownTariffs(_)
            | Self::Quote(_)
            | Self::Vouchers(_)
            | Self::VoucherResults(_)
            | Self::MeterValueQuery(_)
            | Self::MeterValues(_)
            | Self::OrderResults(_) => Item::Sale,
            Self::Receipts(_) | Self::ReceiptCommitments(_) | Self::Evidence(..) | Self::Branches(_) => Item::Evidence,
            Self::Begin { .. }
            | Self::ReceiptStatuses(_)
            | Self::Summary(_)
            | Self::DigestRequest
            | Self::GroupDigests(_)
            | Self::DigestReport(_)
            | Self::SummaryScope(_)
            | Self::KeyPositions(_)
            | Self::SparseKeyPositions(_)
            | Self::FollowedValleys(_)
            | Self::MissingDataReport(_)
            | Self::TransientMissingDataReport(_)
            | Self::SnapshotRequests(_)
            | Self::RecordRequest(_) => Item::Summary,
            Self::Statement(_)
            | Self::CodedStatement(_)
            | Self::DecisionOffer(_)
            | Self::DecisionRequest(_)
            | Self::DecisionRejection(_)
            | Self::DecisionProof(_) => Item::Statements,
            Self::CheckpointPositions(_) | Self::Checkpoint(_) | Self::TransferUpdate(_) => Item::Checkpoints,
            Self::Records(_) | Self::KeyDelivery(_) => Item::Records,
            Self::Segments(_) | Self::ReissuedSegments(_) => Item::Segments,
            Self::ReleaseInventory(_) | Self::ReleasePiece(_) | Self::SnapshotPiece(_) => Item::Releases,
        }
    }
}
