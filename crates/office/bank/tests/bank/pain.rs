use cowbridge_bank::{Bic, CreditTransfer, CurrencyUnit, Iban, Party, PaymentOrder, PostalAddress};

use crate::CHF;

#[test]
fn writes_totals_and_restricts_names() {
    let create_party = |name: &str| Party {
        name: name.into(),
        iban: "ch93 0076 2011 6238 5295 7".parse().unwrap(),
        address: Some(PostalAddress { town: "Vaduz".into(), country: "LI".into() }),
    };
    let create_transfer = |(name, amount_minor)| CreditTransfer {
        end_to_end_id: format!("F1-{amount_minor}"),
        creditor: create_party(name),
        amount_minor,
        text: "Payout".into(),
    };
    let order = PaymentOrder {
        message_id: "F1".into(),
        creation_time: jiff::Timestamp::UNIX_EPOCH,
        execution_date: jiff::civil::date(2027, 2, 1),
        debtor: create_party("Cooperative"),
        debtor_bic: None,
        transfers: [("Müller & <Иван>\u{7}", 5), (&*"x".repeat(200), 120_000)].map(create_transfer).into(),
    };
    let xml = order.format_xml(CHF);
    let document = roxmltree::Document::parse(&xml).unwrap();
    let list_texts = |name: &str| {
        Vec::from_iter(
            document.descendants().filter(|node| node.tag_name().name() == name).filter_map(|node| node.text()),
        )
    };
    assert_eq!(list_texts("CtrlSum"), ["1200.05"; 2]);
    assert_eq!(list_texts("InstdAmt"), ["0.05", "1200.00"]);
    assert_eq!(list_texts("Nm")[2..], ["Müller & <Ivan>", &"x".repeat(70)]);
    assert_eq!(list_texts("IBAN"), ["CH9300762011623852957"; 3]);
    assert_eq!(list_texts("Ctry"), ["LI"; 3]);
    assert!(order.format_xml(CurrencyUnit { code: "EUR", ..CHF }).contains("<Nm>Muller + (Ivan)</Nm>"));
}

#[test]
fn validates_account_identifiers() {
    let error = "CH9300762011623852958".parse::<Iban>().map(drop).unwrap_err().to_string();
    assert!(error.contains("wrong check digit"), "{error}");
    assert!("CH4431999123000889012".parse::<Iban>().unwrap().is_qr_iban());
    assert_eq!(["pofichbexxx", "POFI12BE", "POFICHB"].map(|text| text.parse::<Bic>().is_ok()), [true, false, false]);
}
