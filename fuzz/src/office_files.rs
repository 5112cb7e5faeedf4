//! The files that staff import: bank exports, roads, and translations.

use std::path::Path;

use arbitrary::{Result, Unstructured};
use cowbridge_bank::{CsvMapping, CurrencyUnit, parse_xml, suggest_mapping};
use cowbridge_messages::{Catalog, check_messages, get_template};
use cowbridge_scenario::{Charger, ROAD_COLUMNS, parse_roads};
use cowbridge_tables::Table;

use crate::mutation::{splice_bytes, splice_text};

const CURRENCY: CurrencyUnit = CurrencyUnit { code: "CHF", decimal_places: 2 };
const OWN_IBAN: &str = "CH9300762011623852957";
const BANK_FILES: [&str; 5] = [
    "Date,Amount,Text,Balance\n2027-01-05,50.50,RF18 5390,150.50\n2027-01-06T10:00+01:00,-20,\"Fee\nJanuary\",130.50\n",
    "Konto;CH9300762011623852957\nWährung;CHF\n\nDatum;Gutschrift;Belastung;Status;Art;Text\n\
     25.01.2027;1'050,50;;gebucht;Einzahlung;M1\n26.01.2027;;3,00;vorgemerkt;Gebühr;M2\n",
    "reference,member_id,amount,currency,status\nP1,M1,12.00,CHF,booked\n",
    "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.053.001.04'><BkToCstmrStmt><GrpHdr><MsgId>M</MsgId><MsgPgntn>\
     <PgNb>1</PgNb><LastPgInd>true</LastPgInd></MsgPgntn></GrpHdr><Stmt><Id>S1</Id><Ntry><Amt Ccy='CHF'>50.5</Amt>\
     <CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts><BookgDt><Dt>2027-01-05</Dt></BookgDt><AcctSvcrRef>B1</AcctSvcrRef>\
     <NtryDtls><TxDtls><RmtInf><Ustrd>M1</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>",
    "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pain.002.001.10'><CstmrPmtStsRpt><GrpHdr><MsgId>R</MsgId></GrpHdr>\
     <OrgnlGrpInfAndSts><OrgnlMsgId>M</OrgnlMsgId><GrpSts>PART</GrpSts></OrgnlGrpInfAndSts><OrgnlPmtInfAndSts>\
     <TxInfAndSts><OrgnlEndToEndId>E1</OrgnlEndToEndId><TxSts>RJCT</TxSts></TxInfAndSts></OrgnlPmtInfAndSts>\
     </CstmrPmtStsRpt></Document>",
];
const ROAD_FILE: &str = "road,valley,closes,opens,tolerance\nOberalp,Upper,2027-11-01,2028-05-01,1\nGorge,Lower,,,\n";

/// A file that is read twice gives the same transactions. Otherwise a repeated import would book them again.
pub fn fuzz_bank_file(bytes: &[u8]) -> Result<()> {
    let input = &mut Unstructured::new(bytes);
    let template = input.choose(&BANK_FILES)?;
    let file = splice_bytes(input, template.as_bytes())?;
    assert_eq!(parse_xml("bank.xml", &file, CURRENCY).ok(), parse_xml("bank.xml", &file, CURRENCY).ok());
    for sample in [template.as_bytes(), &file] {
        let base = (None, CsvMapping::default());
        if let Ok(suggestion) = suggest_mapping("bank.csv", sample, base, Vec::new(), Some(OWN_IBAN), CURRENCY) {
            let parse_file = || suggestion.mapping.parse_file("bank.csv", &file, CURRENCY).ok();
            assert_eq!(parse_file(), parse_file());
        }
    }
    Ok(())
}

/// A season that is accepted has a closure that ends after any time.
pub fn fuzz_road_file(bytes: &[u8]) -> Result<()> {
    let input = &mut Unstructured::new(bytes);
    let create_charger = |name: &str| Charger { id: name.into(), valley: name.into(), latitude: None, longitude: None };
    let table = Table::decode(Path::new("roads.csv"), &splice_bytes(input, ROAD_FILE.as_bytes())?, &ROAD_COLUMNS);
    let roads = table.and_then(|table| parse_roads(&table, &["Upper", "Lower", "Town"].map(create_charger)));
    for road in roads.unwrap_or_default() {
        let time = input.arbitrary::<u32>()?.into();
        let closure = road.season.and_then(|season| season.find_closure(time));
        assert!(closure.as_ref().is_none_or(|it| it.end > time), "{}: {closure:?}", road.format_season());
    }
    Ok(())
}

/// Every message of a file that passes the check can be formatted with the variables of the English one.
pub fn fuzz_message_file(bytes: &[u8]) -> Result<()> {
    let (input, english) = (&mut Unstructured::new(bytes), get_template("en").unwrap());
    let paragraph = *input.choose(&Vec::from_iter(english.split("\n\n")))?;
    let text = splice_text(input, paragraph)?;
    let Ok(ids) = check_messages(&text) else { return Ok(()) };
    let catalog = Catalog::new(Path::new("languages"), &[("rm".into(), text.clone())].into()).unwrap();
    let (translator, value) = (catalog.build_translator("rm"), input.arbitrary()?);
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && !"_-".contains(character);
    let variables =
        Vec::from_iter(english.split('$').filter_map(|rest| Some((rest.split(is_separator).next()?, value))));
    ids.iter().for_each(|id| _ = translator.format_message(id, &variables));
    assert!(translator.format_number("-1234567.89").ends_with("89"));
    translator.format_zoned_time(input.arbitrary()?);
    Ok(())
}
