//! ISO 20022 camt.052 reports, camt.053 statements and camt.054 notifications, from version 02 on.

use jiff::civil::{Date, DateTime};
use roxmltree::{Document, Node};

use crate::account::normalize_code;
use crate::statement::{IdAllocator, MAX_AMOUNT_MINOR, compute_digest, normalize_bank_reference};
use crate::status_report::read_status_report;
use crate::xml::{decode_document, find_children, find_element, find_text, join_texts};
use crate::{Balances, BankEntry, BankError, BankFile, BankStatement, BankTransaction, CurrencyUnit, Page};

/// The `source` of an end-of-day statement, whose booking dates agree with its balances.
pub const STATEMENT_SOURCE: &str = "camt.053";
const SOURCES: [(&str, &str); 3] = [("Rpt", "camt.052"), ("Stmt", STATEMENT_SOURCE), ("Ntfctn", "camt.054")];
/// Bank transaction sub-families that undo an earlier payment: returns, recalls and unpaid direct debits.
const REVERSAL_CODES: [&str; 4] = ["RRTN", "RPCR", "UPDD", "PRDD"];
const PLACEHOLDER_REFERENCES: [&str; 5] = ["NOTPROVIDED", "NONREF", "NOREF", "N/A", "-"];
const UNIX_EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

/// The reason why an element is invalid.
type Parsed<T> = Result<T, String>;

/// Returns whether the file starts like an XML document.
pub fn is_xml(bytes: &[u8]) -> bool {
    encoding_rs::UTF_8.decode(&bytes[..bytes.len().min(256)]).0.trim_start().starts_with('<')
}

/// Reads all statements of a camt file, or the statuses of a pain.002 file. The error lists every invalid entry.
pub fn parse_xml(file_name: &str, bytes: &[u8], currency: CurrencyUnit) -> Result<BankFile, BankError> {
    let reject = |reason: String| BankError::reject_file(file_name, reason);
    let text = decode_document(file_name, bytes)?;
    let document = Document::parse(text.trim_start())
        .map_err(|error| reject(format!("is not complete, well-formed XML: {error}")))?;
    if let Some(report) = find_element(document.root_element(), "CstmrPmtStsRpt") {
        return Ok(read_status_report(report));
    }
    let (mut file, mut reasons, file_digest) = (BankFile::default(), Vec::new(), compute_digest(bytes));
    for node in document.descendants() {
        let Some(&(_, source)) = SOURCES.iter().find(|(name, _)| *name == node.tag_name().name()) else { continue };
        let mut reader = StatementReader { currency, ids: IdAllocator::default() };
        let statement = reader.read_statement(node, &mut file.warnings, &mut reasons);
        let digest = format!("{file_digest}/{}", file.statements.len());
        let page = read_page(node, &statement, file.statements.is_empty());
        file.statements.push(BankStatement { source: source.into(), digest, page, ..statement });
    }
    if file.statements.is_empty() {
        return Err(reject("has neither a camt.053 statement, a camt.054 notification nor a pain.002 report".into()));
    }
    if reasons.is_empty() { Ok(file) } else { Err(BankError::Entries { file_name: file_name.into(), reasons }) }
}

/// Returns `None` for the only page. Only the first statement of a message carries that message's page.
fn read_page(node: Node, statement: &BankStatement, is_first: bool) -> Option<Page> {
    let header = node.parent().and_then(|message| find_element(message, "GrpHdr"));
    let read_position = |pagination: Node| {
        let number = u32::from(find_text(pagination, "PgNb")?.parse::<u16>().ok()?);
        let is_last = matches!(find_text(pagination, "LastPgInd")?, "true" | "1");
        (number > 1 || !is_last).then_some((number, is_last))
    };
    let own_position =
        ["StmtPgntn", "RptPgntn", "NtfctnPgntn"].iter().find_map(|name| read_position(find_element(node, name)?));
    let (number, is_last) =
        own_position.or_else(|| read_position(find_element(header.filter(|_| is_first)?, "MsgPgntn")?))?;
    let find_header_text = |name| header.and_then(|header| find_text(header, name)).unwrap_or_default();
    let creation_time: DateTime = find_header_text("CreDtTm").trim_end_matches('Z').parse().unwrap_or(UNIX_EPOCH);
    Some(Page {
        series_id: find_text(node, "Id").unwrap_or_default().into(),
        message_id: find_header_text("MsgId").into(),
        creation_time: creation_time.duration_since(UNIX_EPOCH).as_secs(),
        date: statement.entries.iter().map(|entry| entry.total.booking_date).max().unwrap_or(creation_time.date()),
        number,
        is_last,
        is_of_message: own_position.is_none(),
    })
}

struct StatementReader<'a> {
    currency: CurrencyUnit<'a>,
    ids: IdAllocator,
}

impl StatementReader<'_> {
    fn read_statement(
        &mut self,
        statement: Node,
        warnings: &mut Vec<String>,
        reasons: &mut Vec<String>,
    ) -> BankStatement {
        let (statement_id, mut entries) = (find_text(statement, "Id").unwrap_or_default(), Vec::new());
        for (number, entry) in (1..).zip(find_children(statement, "Ntry")) {
            let location = format!("statement {statement_id}, entry {number}");
            if let Some(reason) = self.find_skip_reason(entry) {
                warnings.push(format!("{location} is skipped: {reason}"));
                continue;
            }
            match self.read_entry(entry) {
                Ok(entry) => entries.push(entry),
                Err(reason) => reasons.push(format!("{location}: {reason}")),
            }
        }
        let balances = self.read_balances(statement, &entries);
        let net_minor = sum_amounts(entries.iter().map(|entry| &entry.total));
        if balances
            .is_some_and(|balances| i128::from(balances.opening_minor) + net_minor != balances.closing_minor.into())
        {
            warnings.push(format!(
                "statement {statement_id}: the opening balance and the entries do not add up to the closing balance"
            ));
        }
        let account = find_text(statement, "Acct/Id/IBAN").or_else(|| find_reference(statement, "Acct/Id/Othr/Id"));
        BankStatement {
            // Each intraday report may repeat the day's earlier entries.
            id: if statement.tag_name().name() == "Rpt" { String::new() } else { statement_id.into() },
            account: normalize_code(account.unwrap_or_default()),
            balances,
            entries,
            ..BankStatement::default()
        }
    }

    /// A page of a statement may have interim balances, or only one balance, from which the other follows. An intraday
    /// report need not have all entries since its opening balance.
    fn read_balances(&self, statement: Node, entries: &[BankEntry]) -> Option<Balances> {
        let mut opening = self.list_balances(statement, &["OPBD", "PRCD"]).into_iter().next();
        let mut closing = self.list_balances(statement, &["CLBD"]).into_iter().next();
        if statement.tag_name().name() == "Stmt" {
            let mut interims = self.list_balances(statement, &["ITBD"]).into_iter();
            closing = closing.or_else(|| interims.next_back());
            opening = opening.or_else(|| interims.next());
            let net_minor = i64::try_from(sum_amounts(entries.iter().map(|entry| &entry.total))).ok()?;
            opening = opening.or(closing.map(|(closing_minor, _)| (closing_minor - net_minor, None)));
            closing = closing.or(opening.map(|(opening_minor, _)| (opening_minor + net_minor, None)));
        }
        let ((opening_minor, _), (closing_minor, closing_date)) = opening.zip(closing)?;
        let dates = entries.iter().map(|entry| entry.total.booking_date).chain(closing_date);
        Some(Balances { opening_minor, closing_minor, first_date: dates.clone().min()?, last_date: dates.max()? })
    }

    fn list_balances(&self, statement: Node, codes: &[&str]) -> Vec<(i64, Option<Date>)> {
        let has_code =
            |balance: &Node| find_text(*balance, "Tp/CdOrPrtry/Cd").is_some_and(|code| codes.contains(&code));
        let read_balance = |balance| {
            let amount = find_element(balance, "Amt").filter(|amount| self.has_book_currency(amount))?;
            let date = find_date_text(balance, "Dt").and_then(parse_date);
            Some((parse_sign(balance).ok()? * self.parse_amount(amount).ok()?, date))
        };
        find_children(statement, "Bal").filter(has_code).filter_map(read_balance).collect()
    }

    fn find_skip_reason(&self, entry: Node) -> Option<String> {
        let status = ["Sts/Cd", "Sts/Prtry", "Sts"].into_iter().find_map(|path| find_text(entry, path));
        if status != Some("BOOK") {
            return Some(format!("its status is {}, not BOOK", status.unwrap_or("missing")));
        }
        let code = find_element(entry, "Amt")?.attribute("Ccy").unwrap_or("missing");
        (code != self.currency.code).then(|| format!("its currency is {code}, not {}", self.currency.code))
    }

    fn read_entry(&mut self, entry: Node) -> Parsed<BankEntry> {
        let (sign, entry_reference) = (parse_sign(entry)?, find_reference(entry, "AcctSvcrRef"));
        let find_in_details = |name| find_children(entry, "NtryDtls").flat_map(move |node| find_children(node, name));
        let mut total = BankTransaction {
            booking_date: parse_booking_date(entry)?,
            is_dated: find_date_text(entry, "BookgDt").is_some(),
            amount_minor: sign * self.parse_amount(find_element(entry, "Amt").ok_or("Amt is missing")?)?,
            is_reversal: is_reversal(entry),
            entry_reference: normalize_bank_reference(entry_reference.unwrap_or_default()),
            order_ids: list_order_ids(find_in_details("Btch")),
            text: join_texts(find_children(entry, "AddtlNtryInf")),
            ..BankTransaction::default()
        };
        let details = Vec::from_iter(find_in_details("TxDtls"));
        let declared_count: u64 = find_in_details("Btch")
            .filter_map(|batch| find_text(batch, "NbOfTxs")?.parse::<u32>().ok())
            .map(u64::from)
            .sum();
        if let [node] = details[..]
            && declared_count <= 1
            && let Some(transaction) = self.read_single_transaction(entry, node, &total)?
        {
            let total = self.assign_id(node, entry_reference, transaction);
            return Ok(BankEntry { total, items: None });
        }
        let (id, mut items) = (self.ids.allocate_id(entry_reference, &total), Vec::new());
        let (is_batch, mut descriptions) = (declared_count > 1 || !details.is_empty(), String::new());
        for &node in &details {
            let is_summary = |amount_minor: &i64| details.len() == 1 && *amount_minor == total.amount_minor;
            if let Some(amount_minor) = self.find_detail_amount(node, sign)?.filter(|amount| !is_summary(amount)) {
                items.push(self.assign_id(node, entry_reference, read_details(node, amount_minor, &total)));
                continue;
            }
            // Its amount stays in the total, whose text tells a clerk who has paid.
            let BankTransaction { counterparty_name, reference, text, .. } = read_details(node, 0, &total);
            let amount =
                find_element(node, "Amt").into_iter().flat_map(|amount| [amount.text(), amount.attribute("Ccy")]);
            let words = [&*counterparty_name, &reference, &text].into_iter().chain(amount.flatten());
            descriptions.extend(words.filter(|word| !word.is_empty()).flat_map(|word| [" ", word]));
        }
        let remainder = i128::from(total.amount_minor) - sum_amounts(&items);
        if remainder * i128::from(sign) < 0 && !entry.descendants().any(|node| node.tag_name().name() == "Chrgs") {
            return Err(format!("its {} transactions add up to more than its Amt", items.len()));
        }
        if items.is_empty() {
            total.order_ids.extend(list_order_ids(details.iter().filter_map(|&node| find_element(node, "Refs"))));
        }
        let text = (total.text + &descriptions).trim().into();
        Ok(BankEntry { total: BankTransaction { id, text, ..total }, items: is_batch.then_some(items) })
    }

    /// The entry has the amount after charges and conversion. Returns `None` if `details` covers only part of a credit
    /// or of a reversal.
    fn read_single_transaction(
        &self,
        entry: Node,
        details: Node,
        total: &BankTransaction,
    ) -> Parsed<Option<BankTransaction>> {
        let sign = total.amount_minor.signum();
        let detail_minor = self.find_detail_amount(details, sign)?.map(i64::abs);
        if detail_minor.is_some_and(|detail_minor| (1..total.amount_minor).contains(&detail_minor)) {
            return Ok(None);
        }
        let remainder_minor = detail_minor.map_or(0, |detail_minor| -total.amount_minor - detail_minor);
        if (total.is_reversal || is_reversal(details)) && i128::from(remainder_minor) > self.sum_charges(entry) {
            return Ok(None);
        }
        let instructed = find_element(details, "AmtDtls/InstdAmt/Amt").filter(|amount| self.has_book_currency(amount));
        let original_minor = instructed.map(|amount| self.parse_amount(amount)).transpose()?.or(detail_minor);
        let charges_minor = original_minor.map_or(0, |original_minor| sign * original_minor - total.amount_minor);
        Ok(Some(BankTransaction { charges_minor, ..read_details(details, total.amount_minor, total) }))
    }

    /// An upper bound, because an entry may state one charge at several levels.
    fn sum_charges(&self, entry: Node) -> i128 {
        let is_charge = |node: &Node| node.ancestors().any(|ancestor| ancestor.tag_name().name() == "Chrgs");
        let amounts = entry.descendants().filter(|node| self.has_book_currency(node)).filter(is_charge);
        amounts.filter_map(|amount| self.parse_amount(amount).ok()).map(i128::from).sum()
    }

    fn assign_id(
        &mut self,
        details: Node,
        entry_reference: Option<&str>,
        transaction: BankTransaction,
    ) -> BankTransaction {
        let reference = find_reference(details, "Refs/AcctSvcrRef").or(entry_reference);
        let id = self.ids.allocate_id(reference.or_else(|| find_reference(details, "Refs/UETR")), &transaction);
        BankTransaction { id, ..transaction }
    }

    /// Returns `None` if the transaction has no amount in the currency of the books.
    fn find_detail_amount(&self, details: Node, entry_sign: i64) -> Parsed<Option<i64>> {
        let paths = ["Amt", "AmtDtls/TxAmt/Amt", "AmtDtls/CntrValAmt/Amt", "AmtDtls/InstdAmt/Amt"];
        let amount =
            paths.into_iter().filter_map(|path| find_element(details, path)).find(|node| self.has_book_currency(node));
        let sign = if find_element(details, "CdtDbtInd").is_some() { parse_sign(details)? } else { entry_sign };
        amount.map(|amount| Ok(sign * self.parse_amount(amount)?)).transpose()
    }

    fn has_book_currency(&self, amount: &Node) -> bool {
        amount.attribute("Ccy") == Some(self.currency.code)
    }

    /// Parses a non-negative `xs:decimal` exactly.
    fn parse_amount(&self, amount: Node) -> Parsed<i64> {
        let (text, width) = (amount.text().unwrap_or_default().trim(), self.currency.decimal_places as usize);
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let fraction = fraction.trim_end_matches('0');
        (format!("0{}{fraction:0<width$}", whole.trim_start_matches('+')).parse().ok())
            .filter(|amount_minor| !text.is_empty() && fraction.len() <= width && *amount_minor < MAX_AMOUNT_MINOR)
            .ok_or_else(|| {
                format!("Amt={text:?} is not an unsigned number of at most 12 digits, {width} of them decimal")
            })
    }
}

fn read_details(details: Node, amount_minor: i64, total: &BankTransaction) -> BankTransaction {
    let is_reversal = total.is_reversal || is_reversal(details);
    // A reversal keeps the roles of the payment that it undoes.
    let role = if (amount_minor >= 0) != is_reversal { "Dbtr" } else { "Cdtr" };
    let find_party_text = |path: &str| find_text(details, &format!("RltdPties/{role}{path}"));
    let get_party_field = |path: &str| {
        ["", "/Pty"]
            .iter()
            .find_map(|prefix| find_party_text(&format!("{prefix}/{path}")))
            .unwrap_or_default()
            .to_owned()
    };
    let batch = details
        .parent()
        .and_then(|parent| parent.first_element_child())
        .filter(|node| node.tag_name().name() == "Btch");
    let find_remittances = |name| find_children(details, "RmtInf").flat_map(move |node| find_children(node, name));
    let mut references = find_remittances("Strd").filter_map(|node| find_element(node, "CdtrRefInf/Ref"));
    let reference = normalize_code(references.next().and_then(|node| node.text()).unwrap_or_default());
    let additional_texts = find_remittances("Strd").flat_map(|node| find_children(node, "AddtlRmtInf"));
    let texts = find_remittances("Ustrd").chain(references).chain(additional_texts);
    let text = join_texts(texts.chain(find_children(details, "AddtlTxInf")));
    BankTransaction {
        detail_text: String::new(),
        id: String::new(),
        bank_reference: normalize_bank_reference(find_reference(details, "Refs/AcctSvcrRef").unwrap_or_default()),
        entry_reference: total.entry_reference.clone(),
        uetr: normalize_code(find_reference(details, "Refs/UETR").unwrap_or_default()),
        booking_date: total.booking_date,
        utc_date: None,
        is_dated: total.is_dated,
        charges_minor: 0,
        amount_minor,
        is_reversal,
        counterparty_name: get_party_field("Nm"),
        counterparty_town: get_party_field("PstlAdr/TwnNm"),
        counterparty_country: get_party_field("PstlAdr/Ctry"),
        order_ids: list_order_ids(find_children(details, "Refs").chain(batch)),
        counterparty_iban: normalize_code(find_party_text("Acct/Id/IBAN").unwrap_or_default()),
        reference,
        end_to_end_id: find_reference(details, "Refs/EndToEndId").unwrap_or_default().into(),
        // The text of a batch describes none of its transactions.
        text: if text.is_empty() && amount_minor == total.amount_minor { total.text.clone() } else { text },
    }
}

fn list_order_ids<'a, 'input: 'a>(parents: impl Iterator<Item = Node<'a, 'input>>) -> Vec<String> {
    let list_ids = |parent| ["InstrId", "PmtInfId", "MsgId"].map(|name| find_reference(parent, name));
    parents.flat_map(list_ids).flatten().map(str::to_owned).collect()
}

fn sum_amounts<'a>(transactions: impl IntoIterator<Item = &'a BankTransaction>) -> i128 {
    transactions.into_iter().map(|transaction| i128::from(transaction.amount_minor)).sum()
}

fn is_reversal(node: Node) -> bool {
    matches!(find_text(node, "RvslInd"), Some("true" | "1"))
        || find_element(node, "RtrInf").is_some()
        || find_text(node, "BkTxCd/Domn/Fmly/SubFmlyCd").is_some_and(|code| REVERSAL_CODES.contains(&code))
}

fn parse_sign(node: Node) -> Parsed<i64> {
    match find_text(node, "CdtDbtInd").unwrap_or_default() {
        "CRDT" => Ok(1),
        "DBIT" => Ok(-1),
        text => Err(format!("CdtDbtInd={text:?} is neither CRDT nor DBIT")),
    }
}

fn parse_booking_date(entry: Node) -> Parsed<Date> {
    // Both dates are optional in the schema. The creation time of the message is not.
    let text = (find_date_text(entry, "BookgDt").or_else(|| find_date_text(entry, "ValDt")))
        .or_else(|| entry.ancestors().find_map(|node| find_text(node, "GrpHdr/CreDtTm")))
        .ok_or("BookgDt is missing")?;
    parse_date(text).ok_or_else(|| format!("BookgDt={text:?} is not a date"))
}

fn find_date_text<'a>(parent: Node<'a, '_>, name: &str) -> Option<&'a str> {
    find_element(parent, name).and_then(|node| find_text(node, "Dt").or_else(|| find_text(node, "DtTm")))
}

fn parse_date(text: &str) -> Option<Date> {
    text.get(.."2026-03-31".len())?.parse().ok()
}

fn find_reference<'a>(root: Node<'a, '_>, path: &str) -> Option<&'a str> {
    find_text(root, path).filter(|text| !PLACEHOLDER_REFERENCES.contains(&&*normalize_code(text)))
}
