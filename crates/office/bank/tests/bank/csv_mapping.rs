use cowbridge_bank::{BankError, BankFile, CsvMapping, ValueClass};

use crate::{CHF, assert_rejected, list_amounts, list_transactions};

pub fn parse_csv(bytes: &[u8], configure: impl FnOnce(&mut CsvMapping)) -> Result<BankFile, BankError> {
    let mut mapping =
        CsvMapping { date_column: "Date".into(), amount_column: "Amount".into(), ..CsvMapping::default() };
    configure(&mut mapping);
    mapping.parse_file("bank.csv", bytes, CHF)
}

fn set_text_column(mapping: &mut CsvMapping) {
    mapping.text_column = Some("Text".into());
}

#[test]
fn reads_a_debit_column_with_the_mapped_encoding_and_date_format() {
    let bytes = b"Account 1;;;\nDate;Amount;Debit;Payer;Page\n05.01.27;1'200.50;;M\xfcller;1\n06.01.27;;20.-;Fee;2\n";
    let file = parse_csv(bytes, |mapping| {
        mapping.debit_column = Some("Debit".into());
        mapping.name_column = Some("Payer".into());
        mapping.date_format = Some("%d.%m.%y".into());
        mapping.encoding = Some("windows-1252".into());
        mapping.ignored_columns = vec!["Page".into()];
    })
    .unwrap();
    assert_eq!(list_amounts(&file), [120_050, -2_000]);
    assert_eq!(list_transactions(&file)[0].counterparty_name, "Müller");
    assert_eq!(file.ignored_columns, ["Page"]);
}

#[test]
fn never_credits_debits_failed_rows_or_other_currencies() {
    let bytes = b"Date,Amount,Type,Status,Ccy\n2027-01-05,1.00,CRDT,Booked,CHF\n2027-01-05,2.00,DBIT,Booked,CHF
                  2027-01-05,3.00,CRDT,Failed,CHF\n2027-01-05,4.00,CRDT,Booked,EUR";
    assert_rejected(parse_csv(bytes, |_| {}), &["row 3, column Type", "row 4, column Status", "row 5, column Ccy"]);
    let file = parse_csv(bytes, |mapping| {
        [mapping.direction_column, mapping.credit_value, mapping.debit_value] =
            ["Type", "CRDT", "DBIT"].map(|text| Some(text.into()));
        [mapping.status_column, mapping.booked_value, mapping.currency_column] =
            ["Status", "booked", "Ccy"].map(|text| Some(text.into()));
    })
    .unwrap();
    assert_eq!((list_amounts(&file), file.warnings.len()), (vec![100, -200], 2));
}

#[test]
fn distinguishes_repeated_payments_and_rejects_repeated_ids() {
    let bytes = b"Date,Amount,ID\n2027-01-05,1.00,7\n2027-02-05,1.00,7\n2027-02-05,1.00,007\n2027-02-05,1.00,1.2E+15\n";
    let file = parse_csv(bytes, |mapping| mapping.ignored_columns = vec!["ID".into()]).unwrap();
    assert_eq!(
        std::collections::HashSet::<&String>::from_iter(list_transactions(&file).iter().map(|row| &row.id)).len(),
        4
    );
    assert_rejected(
        parse_csv(bytes, |mapping| mapping.id_column = Some("ID".into())),
        &["2 rows are invalid", "row 4: has the same transaction ID and date as row 3", "scientific notation"],
    );
}

#[test]
fn accepts_empty_ids_and_one_id_for_the_rows_of_a_batch() {
    let bytes = b"Date,Amount,ID\n2027-01-05,1.00,7\n2027-01-05,2.00,7\n2027-01-05,-3.00,\n";
    assert_eq!(
        list_amounts(&parse_csv(bytes, |mapping| mapping.id_column = Some("ID".into())).unwrap()),
        [100, 200, -300]
    );
}

#[test]
fn skips_balance_rows_with_a_warning() {
    let text = "Date;Text;Amount\n2027-01-04;Anfangssaldo;1.000,00\n2027-01-05;Top up my balance;40,00\n\
                ;Total;40,00\nClosing balance;;1.040,00\n";
    let file = parse_csv(text.as_bytes(), set_text_column).unwrap();
    assert_eq!((list_amounts(&file), file.warnings.len()), (vec![4_000], 3));
    let text = format!("{text};Umsatz per 31.01.2027;5,00");
    assert_rejected(parse_csv(text.as_bytes(), set_text_column), &["row 6, column Date", "summary_labels"]);
    let file = parse_csv(text.as_bytes(), |mapping| {
        set_text_column(mapping);
        mapping.summary_labels = vec!["Umsatz per".into()];
    });
    assert_eq!(list_amounts(&file.unwrap()), [4_000]);
}

#[test]
fn reads_balances_from_a_column_in_either_order_and_from_rows() {
    // Each case has the amounts 10 and 20, on one day.
    let cases = [
        ("10;110\n20;130", Some((100, 130)), ""),
        ("20;130\n10;110", Some((100, 130)), ""),
        ("20;130\n10;", Some((100, 130)), ""),
        ("10;\n20;130", Some((100, 130)), ""),
        ("10;110\n20;135", Some((100, 135)), "row 3: the balance does not follow"),
        ("10;n/a\n20;", None, "a balance is not checked"),
        ("10;\n20;\n;130;Schlusssaldo", Some((100, 130)), "marks a balance"),
        ("100;;Opening balance\n10;\n20;\n131;;Closing balance", Some((100, 131)), "do not add up"),
    ];
    for (rows, expected, expected_warning) in cases {
        let format_row = |row: &str| format!("2027-01-05;{row}{}\n", ";".repeat(2 - row.matches(';').count()));
        let text = format!("Date;Amount;Saldo in CHF;Text\n{}", String::from_iter(rows.lines().map(format_row)));
        let file = parse_csv(text.as_bytes(), set_text_column).unwrap();
        let balances =
            file.statements[0].balances.map(|values| (values.opening_minor / 100, values.closing_minor / 100));
        assert_eq!(balances, expected, "rows={rows:?}");
        let warning = file.warnings.last().map_or("", String::as_str);
        assert!(warning.contains(expected_warning) && warning.is_empty() == expected_warning.is_empty(), "{warning}");
    }
}

#[test]
fn accepts_any_payment_method_that_the_mapping_classifies() {
    let text = b"Date,Amount,Paid\n2027-01-05,1.00,x\n2027-01-05,2.00,PostFinance\n2027-01-05,3.00,open\n";
    let parse_with_classes = |class_count: usize| {
        let classes = [("X", ValueClass::Booked), ("open", ValueClass::Skipped), ("post finance", ValueClass::Booked)];
        let classes = classes[..class_count].iter().map(|&(value, class)| (value.into(), class)).collect();
        parse_csv(text, |mapping| mapping.values = [("paid".into(), classes)].into())
    };
    assert_rejected(parse_with_classes(2), &["row 3, column Paid: value \"PostFinance\" is not classified"]);
    assert_eq!(list_amounts(&parse_with_classes(3).unwrap()), [100, 200]);
}

#[test]
fn mapping_of_release_0_4_0_keeps_its_json() {
    let json = r#"{"date_column":"Date","amount_column":"Amount","id_column":null,"debit_column":null,
        "direction_column":null,"credit_value":null,"debit_value":null,"status_column":null,"booked_value":null,
        "currency_column":null,"balance_column":null,"reference_column":null,"iban_column":null,"name_column":null,
        "text_column":"Text","date_format":null,"encoding":null}"#;
    let mapping: CsvMapping = serde_json::from_str(json).unwrap();
    assert_eq!(serde_json::to_string(&mapping).unwrap(), String::from_iter(json.split_whitespace()));
}
