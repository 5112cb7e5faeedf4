//! Every set of pain.002 reports has one result, in whichever order it is imported.

use cowbridge_office_service::bank::*;
use cowbridge_office_service::bank_decisions::RejectOrder;
use cowbridge_office_service::money::{ClosePeriod, CorrectPayout, SetOrganization};
use cowbridge_treasury::banking::{AccountHolder, BankAccount, TransferState};
use cowbridge_treasury::{Correction, Organization};

use crate::cooperative::{Cooperative, build_file};
use crate::simulated_bank::format_iban;

/// A status code, and the contents of its `StsRsnInf`.
type Status = (&'static str, &'static str);

const SETTLED: [Status; 2] = [("ACSC", ""), ("ACCC", "")];
const ACCEPTED: [Status; 4] = [("ACTC", ""), ("ACCP", ""), ("ACSP", ""), ("ACWC", "")];
const SPECIFIC: [Status; 3] =
    [("RJCT", "<Rsn><Cd>AM04</Cd></Rsn>"), ("RJCT", "<Rsn><Prtry>AC04</Prtry></Rsn>"), ("CANC", "")];
const UNSPECIFIC: [Status; 2] = [("RJCT", ""), ("RJCT", "<Rsn><Cd>FF01</Cd></Rsn>")];
const INCONCLUSIVE: [Status; 6] = [
    ("PDNG", ""),
    ("RJCT", "<Rsn><Cd>DU01</Cd></Rsn>"),
    ("RJCT", "<Rsn><Prtry>DU01</Prtry></Rsn>"),
    ("RJCT", "<Rsn><Prtry>9021</Prtry></Rsn>"),
    ("RJCT", "<Rsn><Cd>NARR</Cd></Rsn><AddtlInf>Duplicate message</AddtlInf>"),
    ("RJCT", "<AddtlInf>Bereits eingeliefert</AddtlInf>"),
];

fn create_cooperative_with_payout() -> Cooperative {
    let cooperative = Cooperative::new(1);
    let organization = Organization { name: "Cooperative".into(), address: "Road".into(), vat_number: None };
    cooperative.call(SetOrganization { organization });
    for (number, holder) in [(1, AccountHolder::Cooperative), (2, AccountHolder::Host("Member host 0".into()))] {
        cooperative
            .call(SetBankAccount { holder, account: BankAccount { iban: format_iban(number), ..Default::default() } });
    }
    let correction = Correction { reference: "R1".into(), reason: "rent".into() };
    cooperative.call(CorrectPayout { charger: "C0".into(), amount_minor: 900, correction });
    cooperative.call(ClosePeriod { allows_stale_ledger: true, ..Default::default() });
    cooperative
}

/// `level` is 0 for a status of the message, 1 for one of its block, and 2 for one of its transfer. Returns the warnings.
fn import_status(cooperative: &Cooperative, file_id: &str, number: usize, level: usize, status: Status) -> Vec<String> {
    let (code, reason) = (status.0, format!("<StsRsnInf>{}</StsRsnInf>", status.1));
    let body = match level {
        0 => format!(
            "<OrgnlGrpInfAndSts><OrgnlMsgId>{file_id}</OrgnlMsgId><GrpSts>{code}</GrpSts>{reason}</OrgnlGrpInfAndSts>"
        ),
        1 => format!(
            "<OrgnlPmtInfAndSts><OrgnlPmtInfId>{file_id}</OrgnlPmtInfId><PmtInfSts>{code}</PmtInfSts>{reason}</OrgnlPmtInfAndSts>"
        ),
        _ => format!(
            "<TxInfAndSts><OrgnlEndToEndId>{file_id}-1</OrgnlEndToEndId><TxSts>{code}</TxSts>{reason}</TxInfAndSts>"
        ),
    };
    let text =
        format!("<Document><CstmrPmtStsRpt><GrpHdr><MsgId>{number}</MsgId></GrpHdr>{body}</CstmrPmtStsRpt></Document>");
    cooperative.call(ImportBankFile { file: build_file(&text), mapping: None }).warnings
}

#[test]
fn order_of_the_reports_does_not_decide_whether_a_transfer_is_payable_again() {
    let cooperative = create_cooperative_with_payout();
    let groups = [&SETTLED[..], &ACCEPTED, &SPECIFIC, &UNSPECIFIC, &INCONCLUSIVE];
    let statuses = groups.concat();
    let pairs = statuses.iter().flat_map(|&first| statuses.iter().map(move |&second| vec![first, second]));
    // Each base-5 digit selects a group, so these are all orders of all triples of groups.
    let triples = (0..125).map(|number: usize| {
        let select_status = |divisor: usize| groups[number / divisor % 5][number % groups[number / divisor % 5].len()];
        Vec::from([1, 5, 25].map(select_status))
    });
    for (index, reports) in pairs.chain(triples).enumerate() {
        let file_id = cooperative.call(CreatePaymentFile { execution_date: None }).file_id;
        for (number, &status) in reports.iter().enumerate() {
            import_status(&cooperative, &file_id, number, index / (1 + 2 * number) % 3, status);
        }
        let has_status = |group: &[Status]| reports.iter().any(|status| group.contains(status));
        let is_payable =
            !has_status(&SETTLED) && (has_status(&SPECIFIC) || has_status(&UNSPECIFIC) && !has_status(&ACCEPTED));
        let owed_minor: i64 = cooperative.call(PlanTransfers).iter().map(|transfer| transfer.amount_minor).sum();
        let state = cooperative.call(ListTransfers { order_id: file_id.clone() })[0].state;
        let expected = if is_payable { (TransferState::Rejected, 900) } else { (TransferState::Written, 0) };
        assert_eq!((state, owed_minor), expected, "reports={reports:?}");
        if !is_payable {
            cooperative.call(RejectOrder { order_id: file_id, reason: "withdrawn".into() });
        }
    }
    cooperative.reconcile_books();
}

#[test]
fn settlement_of_a_transfer_that_has_been_paid_again_is_reported() {
    let cooperative = create_cooperative_with_payout();
    let file_id = cooperative.call(CreatePaymentFile { execution_date: None }).file_id;
    import_status(&cooperative, &file_id, 1, 0, UNSPECIFIC[0]);
    cooperative.call(CreatePaymentFile { execution_date: None });
    let warnings = import_status(&cooperative, &file_id, 2, 0, SETTLED[0]);
    assert!(warnings[0].contains("stop the second payment"), "{warnings:?}");
}
