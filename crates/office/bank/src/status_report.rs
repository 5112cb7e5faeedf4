//! ISO 20022 pain.002: the bank's answer to a payment file.

use roxmltree::Node;
use serde::Deserialize;
use strum::IntoStaticStr;

use crate::BankFile;
use crate::xml::{find_children, find_element, find_text, join_texts};

#[derive(Debug, Eq, PartialEq)]
pub struct StatusReport {
    /// The report's message ID and creation time.
    pub id: String,
    pub statuses: Vec<OrderStatus>,
}

/// What a report says about a payment file, or about one transfer of it.
#[derive(Debug, Eq, PartialEq)]
pub struct OrderStatus {
    /// The file's message ID, or the transfer's end-to-end ID.
    pub order_id: String,
    pub kind: StatusKind,
    pub reason: String,
}

/// A report does not say which upload of a file it answers, so the kinds differ in what they prove about the first one.
#[derive(Clone, Copy, Debug, Deserialize, Eq, IntoStaticStr, PartialEq)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum StatusKind {
    Pending,
    /// The bank may still reject it, as it does for lack of funds.
    Accepted,
    Settled,
    /// Cancelled, rejected with a specific ISO reason, or rejected while the bank accepts other parts of the file.
    Rejected,
    RejectedWithoutReason,
    /// Rejected with only a text or a proprietary code, which may mean a repeated upload.
    RejectedInWords,
    /// Rejected as a repeated upload.
    Duplicate,
}

impl StatusKind {
    pub fn is_rejection(self) -> bool {
        !matches!(self, Self::Pending | Self::Accepted | Self::Settled)
    }

    /// Returns whether `kinds`, the statuses of one transfer in any order, prove that the bank will not execute it.
    pub fn prove_rejection(kinds: &[Self]) -> bool {
        !kinds.contains(&Self::Settled)
            && (kinds.contains(&Self::Rejected)
                || kinds.contains(&Self::RejectedWithoutReason) && !kinds.contains(&Self::Accepted))
    }
}

/// The ISO status reasons for a message, block or transfer that the bank has received before.
const DUPLICATE_CODES: [&str; 8] = ["AM05", "DU01", "DU02", "DU03", "DU04", "DU05", "DUPL", "RF01"];
/// The ISO reasons "narrative", "not specified" and "invalid file", any of which a bank may give to a repeated upload.
const UNSPECIFIC_CODES: [&str; 3] = ["NARR", "MS03", "FF01"];

/// The elements with the status and the ID, for a message, a payment information block and a transfer.
const LEVELS: [(&str, &str, &[&str]); 3] = [
    ("OrgnlGrpInfAndSts", "GrpSts", &["OrgnlMsgId"]),
    ("OrgnlPmtInfAndSts", "PmtInfSts", &["OrgnlPmtInfId"]),
    ("TxInfAndSts", "TxSts", &["OrgnlEndToEndId", "OrgnlInstrId"]),
];

/// What a report says about a message, a block or a transfer.
#[derive(Clone, Copy)]
struct Status<'a, 'input> {
    node: Node<'a, 'input>,
    code: Option<&'a str>,
    order_id: &'a str,
}

impl<'a, 'input> Status<'a, 'input> {
    fn read(node: Node<'a, 'input>) -> Option<Self> {
        let (_, status_name, id_names) = LEVELS.iter().find(|(name, ..)| *name == node.tag_name().name())?;
        let order_id = id_names.iter().find_map(|name| find_text(node, name)).unwrap_or_default();
        Some(Self { node, code: find_text(node, status_name), order_id })
    }

    fn is_rejection(self) -> bool {
        matches!(self.code, Some("RJCT" | "CANC"))
    }

    fn is_transfer(self) -> bool {
        self.node.tag_name().name() == "TxInfAndSts"
    }

    /// Some banks put an ISO code, two letters and two digits, into the element for a proprietary one.
    fn list_reason_codes(self) -> impl Iterator<Item = &'a str> {
        let is_iso_code = |code: &&str| {
            DUPLICATE_CODES.contains(code)
                || matches!(code.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9'])
        };
        find_children(self.node, "StsRsnInf").filter_map(move |reason| {
            find_text(reason, "Rsn/Cd").or(find_text(reason, "Rsn/Prtry").filter(is_iso_code))
        })
    }

    fn has_reason_text(self) -> bool {
        find_children(self.node, "StsRsnInf").any(|reason| {
            ["Rsn/Prtry", "AddtlInf"].iter().any(|path| find_text(reason, path).is_some())
                || find_text(reason, "Rsn/Cd") == Some("NARR")
        })
    }

    fn has_duplicate_code(self) -> bool {
        self.list_reason_codes().any(|code| DUPLICATE_CODES.contains(&code))
    }

    /// Returns the statuses of the block and the message that contain it, in that order.
    fn list_parents(self) -> impl Iterator<Item = Self> {
        // The status of the message precedes the blocks instead of containing them.
        let nodes = self.node.ancestors().skip(1).map(|node| find_element(node, "OrgnlGrpInfAndSts").unwrap_or(node));
        nodes.filter(move |&node| node != self.node).filter_map(Self::read)
    }

    fn list_parts(self) -> impl Iterator<Item = Self> {
        let root = self.node.parent().filter(|_| self.node.tag_name().name() == "OrgnlGrpInfAndSts");
        root.unwrap_or(self.node).descendants().filter(move |&node| node != self.node).filter_map(Self::read)
    }

    /// A transfer without a status has that of its block or message.
    fn is_rejected(self) -> bool {
        let parent = self.list_parents().find(|parent| self.is_transfer() && parent.code.is_some());
        if self.code.is_some() { self.is_rejection() } else { parent.is_some_and(Self::is_rejection) }
    }

    /// A bank may repeat the status at each level, and give the reason at only one.
    fn is_repeated_upload(self) -> bool {
        let has_reason = self.list_reason_codes().next().is_some();
        let is_inherited = |parent: Self| (parent.is_rejection() || !has_reason) && parent.has_duplicate_code();
        self.has_duplicate_code()
            || self.list_parents().any(is_inherited)
            || self.list_parts().any(Self::has_duplicate_code)
    }

    fn classify_rejection(self) -> StatusKind {
        let levels = || [self].into_iter().chain(self.list_parents().filter(|parent| parent.is_rejection()));
        let is_specific = |status: Self| {
            status.code == Some("CANC") || status.list_reason_codes().any(|code| !UNSPECIFIC_CODES.contains(&code))
        };
        if self.is_repeated_upload() {
            StatusKind::Duplicate
        } else if levels().any(is_specific) {
            StatusKind::Rejected
        } else if levels().any(Self::has_reason_text) {
            StatusKind::RejectedInWords
        } else if self.list_parents().any(|parent| parent.code == Some("PART")) {
            StatusKind::Rejected
        } else {
            StatusKind::RejectedWithoutReason
        }
    }

    /// Returns `None` if the status of its block, or of its file, stands for it.
    fn classify_acceptance(self) -> Option<StatusKind> {
        let is_overridden = self.list_parts().any(|part| !part.is_transfer() && part.code.is_some());
        let kind = match self.code.filter(|_| !is_overridden)? {
            "ACSC" | "ACCC" => StatusKind::Settled,
            code if code == "PART" || code.starts_with("AC") => StatusKind::Accepted,
            _ => StatusKind::Pending,
        };
        Some(kind)
    }
}

/// If a rejected message or block lists transfers, only those count: a missed rejection merely delays a payment.
pub(crate) fn read_status_report(report: Node) -> BankFile {
    let id = ["GrpHdr/MsgId", "GrpHdr/CreDtTm"].map(|path| find_text(report, path).unwrap_or_default()).join(" ");
    let (mut file, mut statuses) = (BankFile::default(), Vec::<OrderStatus>::new());
    for status in report.descendants().filter_map(Status::read) {
        let (order_id, transfer_count) =
            (status.order_id, status.list_parts().filter(|part| part.is_transfer()).count());
        let kind = match status.is_rejected() {
            true => (transfer_count == 0).then(|| status.classify_rejection()),
            false => status.classify_acceptance(),
        };
        if let Some(kind) = kind {
            let reasons = find_children(status.node, "StsRsnInf").flat_map(|reason| reason.descendants());
            let reason = join_texts(reasons.filter(Node::is_text));
            // A file and its one block have the same ID. The block's kind accounts for the reasons of both.
            let file_status = statuses.pop_if(|last| last.order_id == order_id && !status.is_transfer());
            let reason = file_status.filter(|_| reason.is_empty()).map_or(reason, |file_status| file_status.reason);
            statuses.push(OrderStatus { order_id: order_id.into(), kind, reason });
        }
        let is_complete =
            transfer_count == 0 || find_text(status.node, "OrgnlNbOfTxs") == Some(&transfer_count.to_string());
        if status.is_rejected() && !is_complete {
            file.warnings.push(format!(
                "the report rejects {order_id} and lists {transfer_count} of its transfers, which alone count; \
                 reject the order yourself if the bank executes none of the others"
            ));
        } else if status.code == Some("PART") && !status.list_parts().any(Status::is_rejected) {
            file.warnings.push(format!(
                "the bank has accepted only a part of {order_id}, and names no rejected transfer; ask the bank, and \
                 reject those yourself"
            ));
        }
    }
    file.warnings.dedup();
    file.status_reports.push(StatusReport { id, statuses });
    file
}
