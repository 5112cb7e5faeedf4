//! ISO 20022 pain.002: the bank's answer to a payment file.

use roxmltree::Node;

use crate::BankFile;
use crate::xml::{find_children, find_element, find_text, join_texts};

/// The bank will not execute a payment file, or one transfer of it.
#[derive(Debug, Eq, PartialEq)]
pub struct Rejection {
    /// The file's message ID, or the transfer's end-to-end ID.
    pub order_id: String,
    pub reason: String,
    /// The report's message ID and creation time.
    pub report_id: String,
    /// The bank refuses it as a repeated upload, and so says nothing about the first one.
    pub is_repeated_upload: bool,
}

/// The ISO status reasons for a message, block or transfer that the bank has received before.
const DUPLICATE_CODES: [&str; 8] = ["AM05", "DU01", "DU02", "DU03", "DU04", "DU05", "DUPL", "RF01"];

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

    fn list_reason_codes(self) -> impl Iterator<Item = &'a str> {
        find_children(self.node, "StsRsnInf").filter_map(|reason| find_text(reason, "Rsn/Cd"))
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
}

/// If a rejected message or block lists transfers, only those count: a missed rejection merely delays a payment.
pub(crate) fn read_status_report(report: Node) -> BankFile {
    let report_id =
        ["GrpHdr/MsgId", "GrpHdr/CreDtTm"].map(|path| find_text(report, path).unwrap_or_default()).join(" ");
    let mut file = BankFile::default();
    for status in report.descendants().filter_map(Status::read) {
        let (order_id, transfer_count) =
            (status.order_id, status.list_parts().filter(|part| part.is_transfer()).count());
        if status.is_rejected() && transfer_count == 0 {
            let reasons = find_children(status.node, "StsRsnInf").flat_map(|reason| reason.descendants());
            file.rejections.push(Rejection {
                order_id: order_id.into(),
                reason: join_texts(reasons.filter(Node::is_text)),
                report_id: report_id.clone(),
                is_repeated_upload: status.is_repeated_upload(),
            });
        } else if status.is_rejected() && find_text(status.node, "OrgnlNbOfTxs") != Some(&transfer_count.to_string()) {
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
    file
}
