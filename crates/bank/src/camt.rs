//! ISO 20022 camt.053 statements and camt.054 notifications, from version 02 on.

use jiff::civil::Date;
use quick_xml::events::Event;
use roxmltree::{Document, Node};

use crate::account::normalize_code;
use crate::statement::{IdAllocator, check_file_size, decode_text};
use crate::{BankEntry, BankError, BankFile, BankTransaction, CurrencyUnit};

/// The schemas nest about 15 elements. The limit bounds the recursion of the tree parser.
const MAX_NESTING_DEPTH: usize = 64;
/// Bank transaction sub-families that undo an earlier payment: returns, recalls and unpaid direct debits.
const REVERSAL_CODES: [&str; 4] = ["RRTN", "RPCR", "UPDD", "PRDD"];
const PLACEHOLDER_REFERENCES: [&str; 2] = ["NOTPROVIDED", "NONREF"];

/// The reason why an element is invalid.
type Parsed<T> = Result<T, String>;

/// Returns whether the file starts like an XML document.
pub fn is_xml(bytes: &[u8]) -> bool {
    encoding_rs::UTF_8.decode(&bytes[..bytes.len().min(256)]).0.trim_start().starts_with('<')
}

/// Reads all statements or notifications of a file. The error lists every invalid entry.
pub fn parse_camt(file_name: &str, bytes: &[u8], currency: CurrencyUnit) -> Result<BankFile, BankError> {
    check_file_size(file_name, bytes)?;
    let reject = |reason: String| BankError::reject_file(file_name, reason);
    let text = decode_text(file_name, bytes, find_declared_encoding(bytes).as_deref().unwrap_or("utf-8"))?;
    check_nesting_depth(&text).map_err(reject)?;
    let document = Document::parse(text.trim_start())
        .map_err(|error| reject(format!("is not complete, well-formed XML: {error}")))?;
    let is_statement = |node: &Node| ["Stmt", "Ntfctn"].contains(&node.tag_name().name());
    let statements = Vec::from_iter(document.descendants().filter(is_statement));
    if statements.is_empty() {
        return Err(reject("has neither a camt.053 statement nor a camt.054 notification".into()));
    }
    let (mut file, mut reasons) = (BankFile::default(), Vec::new());
    for statement in statements {
        let mut reader =
            StatementReader { currency, entry_ids: IdAllocator::default(), transaction_ids: IdAllocator::default() };
        reader.read_statement(statement, &mut file, &mut reasons);
    }
    if reasons.is_empty() { Ok(file) } else { Err(BankError::Entries { file_name: file_name.into(), reasons }) }
}

fn find_declared_encoding(bytes: &[u8]) -> Option<String> {
    let Ok(Event::Decl(declaration)) = quick_xml::Reader::from_reader(bytes).read_event() else { return None };
    Some(declaration.encoding()?.ok()?.into_owned())
}

fn check_nesting_depth(text: &str) -> Parsed<()> {
    let (mut reader, mut depth) = (quick_xml::Reader::from_str(text), 0usize);
    while depth <= MAX_NESTING_DEPTH {
        match reader.read_event().map_err(|error| format!("is not complete, well-formed XML: {error}"))? {
            Event::Start(_) => depth += 1,
            Event::End(_) => depth = depth.saturating_sub(1),
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
    Err(format!("nests more than {MAX_NESTING_DEPTH} elements"))
}

struct StatementReader<'a> {
    currency: CurrencyUnit<'a>,
    entry_ids: IdAllocator,
    transaction_ids: IdAllocator,
}

impl StatementReader<'_> {
    fn read_statement(&mut self, statement: Node, file: &mut BankFile, reasons: &mut Vec<String>) {
        let statement_id = find_text(statement, "Id").unwrap_or_default();
        let mut net_minor = 0i128;
        for (number, entry) in (1..).zip(find_children(statement, "Ntry")) {
            let location = format!("statement {statement_id}, entry {number}");
            if let Some(reason) = self.find_skip_reason(entry) {
                file.warnings.push(format!("{location} is skipped: {reason}"));
                continue;
            }
            match self.read_entry(entry) {
                Ok(entry) => {
                    net_minor += sum_amounts(&entry.transactions);
                    file.entries.push(entry);
                }
                Err(reason) => reasons.push(format!("{location}: {reason}")),
            }
        }
        let balances = self.find_balance(statement, &["OPBD", "PRCD"]).zip(self.find_balance(statement, &["CLBD"]));
        if balances.is_some_and(|(opening, closing)| i128::from(opening) + net_minor != closing.into()) {
            file.warnings.push(format!(
                "statement {statement_id}: the opening balance and the entries do not add up to the closing balance"
            ));
        }
    }

    fn find_balance(&self, statement: Node, codes: &[&str]) -> Option<i64> {
        let has_code =
            |balance: &Node| find_text(*balance, "Tp/CdOrPrtry/Cd").is_some_and(|code| codes.contains(&code));
        let balance = find_children(statement, "Bal").find(has_code)?;
        let amount = find_element(balance, "Amt").filter(|amount| self.has_book_currency(amount))?;
        Some(parse_sign(balance).ok()? * self.parse_amount(amount).ok()?)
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
        let sign = parse_sign(entry)?;
        let total = BankTransaction {
            booking_date: parse_booking_date(entry)?,
            amount_minor: sign * self.parse_amount(find_element(entry, "Amt").ok_or("Amt is missing")?)?,
            is_reversal: is_reversal(entry),
            end_to_end_id: find_reference(entry, "NtryDtls/Btch/PmtInfId").unwrap_or_default().into(),
            text: join_texts(find_children(entry, "AddtlNtryInf")),
            ..BankTransaction::default()
        };
        let entry_reference = find_reference(entry, "AcctSvcrRef");
        let details = Vec::from_iter(find_children(entry, "NtryDtls").flat_map(|node| find_children(node, "TxDtls")));
        let amounts_minor = match details.len() {
            // The entry has the amount after charges and conversion.
            1 => Some(vec![total.amount_minor]),
            _ => details.iter().map(|&node| self.find_detail_amount(node, sign)).collect::<Parsed<Option<Vec<_>>>>()?,
        };
        let mut parts = Vec::new();
        for (&node, amount_minor) in details.iter().zip(amounts_minor.unwrap_or_default()) {
            let bank_reference = find_reference(node, "Refs/AcctSvcrRef").or(entry_reference);
            let bank_reference = bank_reference.or_else(|| find_reference(node, "Refs/UETR"));
            parts.push((bank_reference, read_details(node, amount_minor, &total)));
        }
        let remainder = i128::from(total.amount_minor) - sum_amounts(parts.iter().map(|(_, transaction)| transaction));
        if remainder * i128::from(sign) < 0 && !entry.descendants().any(|node| node.tag_name().name() == "Chrgs") {
            return Err(format!("its {} transactions add up to more than its Amt", parts.len()));
        }
        if remainder != 0 || parts.is_empty() {
            let amount_minor = remainder.try_into().map_err(|_| "the sum of its transactions is out of range")?;
            parts.push((entry_reference, BankTransaction { amount_minor, ..total.clone() }));
        }
        if parts.len() > 1 {
            // Reserves the ID that the batch has in a file without its transactions.
            self.transaction_ids.allocate_id(entry_reference, &total);
        }
        let transactions = Vec::from_iter(parts.into_iter().map(|(bank_reference, transaction)| BankTransaction {
            id: self.transaction_ids.allocate_id(bank_reference, &transaction),
            ..transaction
        }));
        let id = match entry_reference {
            None if transactions.len() == 1 => transactions[0].id.clone(),
            _ => self.entry_ids.allocate_id(entry_reference, &total),
        };
        Ok(BankEntry { id, transactions })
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
            .filter(|_| !text.is_empty() && fraction.len() <= width)
            .ok_or_else(|| format!("Amt={text:?} is not a non-negative number with at most {width} decimal places"))
    }
}

fn read_details(details: Node, amount_minor: i64, total: &BankTransaction) -> BankTransaction {
    let is_reversal = total.is_reversal || is_reversal(details);
    // A reversal keeps the roles of the payment that it undoes.
    let role = if (amount_minor >= 0) != is_reversal { "Dbtr" } else { "Cdtr" };
    let find_party_text = |path: &str| find_text(details, &format!("RltdPties/{role}{path}"));
    let find_remittances = |name| find_children(details, "RmtInf").flat_map(move |node| find_children(node, name));
    let mut references = find_remittances("Strd").filter_map(|node| find_element(node, "CdtrRefInf/Ref"));
    let reference = normalize_code(references.next().and_then(|node| node.text()).unwrap_or_default());
    let additional_texts = find_remittances("Strd").flat_map(|node| find_children(node, "AddtlRmtInf"));
    let texts = find_remittances("Ustrd").chain(references).chain(additional_texts);
    let text = join_texts(texts.chain(find_children(details, "AddtlTxInf")));
    BankTransaction {
        id: String::new(),
        booking_date: total.booking_date,
        amount_minor,
        is_reversal,
        counterparty_name: find_party_text("/Nm").or_else(|| find_party_text("/Pty/Nm")).unwrap_or_default().into(),
        counterparty_iban: normalize_code(find_party_text("Acct/Id/IBAN").unwrap_or_default()),
        reference,
        end_to_end_id: find_reference(details, "Refs/EndToEndId").unwrap_or_default().into(),
        // The text of a batch describes none of its transactions.
        text: if text.is_empty() && amount_minor == total.amount_minor { total.text.clone() } else { text },
    }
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
    let paths = ["BookgDt/Dt", "BookgDt/DtTm", "ValDt/Dt", "ValDt/DtTm"];
    // Both dates are optional in the schema. The creation time of the message is not.
    let find_creation_time = || entry.ancestors().find_map(|node| find_text(node, "GrpHdr/CreDtTm"));
    let text = paths
        .into_iter()
        .find_map(|path| find_text(entry, path))
        .or_else(find_creation_time)
        .ok_or("BookgDt is missing")?;
    text.get(.."2026-03-31".len())
        .and_then(|date| date.parse().ok())
        .ok_or_else(|| format!("BookgDt={text:?} is not a date"))
}

/// Matches local names, because the namespace differs between versions.
fn find_children<'a, 'input>(parent: Node<'a, 'input>, name: &str) -> impl Iterator<Item = Node<'a, 'input>> {
    parent.children().filter(move |child| child.tag_name().name() == name)
}

fn find_element<'a, 'input>(root: Node<'a, 'input>, path: &str) -> Option<Node<'a, 'input>> {
    path.split('/').try_fold(root, |parent, name| find_children(parent, name).next())
}

fn find_text<'a>(root: Node<'a, '_>, path: &str) -> Option<&'a str> {
    Some(find_element(root, path)?.text()?.trim()).filter(|text| !text.is_empty())
}

fn find_reference<'a>(root: Node<'a, '_>, path: &str) -> Option<&'a str> {
    find_text(root, path).filter(|text| !PLACEHOLDER_REFERENCES.contains(text))
}

fn join_texts<'a, 'input: 'a>(nodes: impl Iterator<Item = Node<'a, 'input>>) -> String {
    Vec::from_iter(nodes.filter_map(|node| node.text()).flat_map(str::split_whitespace)).join(" ")
}
