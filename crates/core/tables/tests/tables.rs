use cowbridge_tables::{Cell, Table, TableError, TableWriter};

fn read_pairs(bytes: &[u8]) -> Result<Vec<(String, i64)>, TableError> {
    Table::decode("input.csv".as_ref(), bytes, &["driver_id", "amount_wh"])?.map_rows(|row| {
        Ok((row.get_cell("driver_id").require_text()?.to_owned(), row.get_cell("amount_wh").parse_integer()?))
    })
}

/// Parses `cells` as one column of a semicolon-separated file.
fn parse_column<T>(cells: &[&str], parse: fn(Cell) -> Result<T, TableError>) -> Result<Vec<T>, String> {
    let text = format!("value;other\n{}", cells.join("\n"));
    let table = Table::decode("input.csv".as_ref(), text.as_bytes(), &["value"]).unwrap();
    table.map_rows(|row| parse(row.get_cell("value"))).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_rejected<T: std::fmt::Debug>(result: Result<T, impl ToString>, expected: &str) {
    let message = result.map_err(|error| error.to_string()).unwrap_err();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn reads_every_ordinary_variant_alike() {
    let expected = [("Zoë".to_owned(), 2_500), ("b".to_owned(), -7)];
    for text in [
        "driver_id,amount_wh\nZoë,2500\nb,-7\n",
        "\u{feff}driver_id;amount_wh\r\nZoë;2500,0\r\nb;-7",
        "Amount (Wh)\tnote\t Driver ID \r2 500\tx\tZoë\r\u{2212}7\t\t b \r",
        "sep=;\nTop-ups, March;;\n\ndriverId;AMOUNT_WH;\n;;\n\"Zoë\";2'500;\n\nb;-7;\n;;\n",
        "driver_id,amount_wh,amount_wh\nZoë,\"2,500.00\",\"2,500.00\"\nb,-7,-7\n",
    ] {
        assert_eq!(read_pairs(text.as_bytes()).unwrap(), expected, "{text:?}");
        let units = format!("\u{feff}{}", text.trim_start_matches('\u{feff}'));
        let utf16: Vec<u8> = units.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_pairs(&utf16).unwrap(), expected, "{text:?}");
    }
}

#[test]
fn numbers_rows_as_the_lines_of_the_file() {
    for terminator in ["\n", "\r\n", "\r"] {
        let text = ["title", "", "driver_id,amount_wh,note", "a,1,\"two", "lines\"", "", "b,x"].join(terminator);
        assert_rejected(read_pairs(text.as_bytes()), "input.csv: row 7, column amount_wh: value \"x\" is not a number");
    }
}

#[test]
fn rejects_files_that_would_be_misread() {
    assert_rejected(read_pairs(b""), "missing: driver_id, amount_wh");
    assert_rejected(read_pairs(b"driver_id;amount\na;1"), "missing: amount_wh");
    assert_rejected(read_pairs(b"driver_id,amount_wh\nZo\xeb,1"), "row 2 is not valid UTF-8");
    assert_rejected(read_pairs(b"driver_id,amount_wh\na,2,500"), "row 2: value \"500\" lies beyond");
    assert_rejected(read_pairs(b"driver_id,amount_wh,Amount Wh\na,1,2"), "second column of the same name");
    assert_rejected(read_pairs(b"amount_wh,driver_id\n1,\"a\n2,b\n"), "unclosed quote");
    assert_rejected(read_pairs(b"driver_id,amount_wh\na,2.000"), "is ambiguous");
}

#[test]
fn resolves_an_ambiguous_number_only_from_its_column() {
    let parse: fn(Cell) -> _ = |cell| cell.parse_fixed_point::<i64>(3);
    assert_eq!(parse_column(&["1,250", "0,5"], parse).unwrap(), [1_250, 500]);
    assert_eq!(parse_column(&["1,250", "0.5"], parse).unwrap(), [1_250_000, 500]);
    assert_eq!(parse_column(&["1.250", "1.000.000"], parse).unwrap(), [1_250_000, 1_000_000_000]);
    assert_rejected(parse_column(&["1,250", "3"], parse), "is ambiguous");
    assert_rejected(parse_column(&["1,250", "0,5", "0.5"], parse), "is ambiguous");
}

#[test]
fn parses_numbers_exactly_or_not_at_all() {
    assert_eq!(
        parse_column(&["0.125", "-0.125", "1.24E-01"], |cell| cell.parse_rounded::<i64>(2)).unwrap(),
        [13, -13, 12]
    );
    assert_rejected(parse_column(&["0.125"], |cell| cell.parse_fixed_point::<i64>(2)), "more than 2 decimal places");
    for (text, expected) in [
        ("2.5", "not a whole number"),
        ("-1", "out of range for u32"),
        ("1.23E+06", "may have lost digits"),
        ("one", "not a number"),
        ("1,23,4", "not a number"),
        ("-", "not a number"),
    ] {
        assert_rejected(parse_column(&[text], |cell| cell.parse_integer::<u32>()), expected);
    }
    assert_rejected(parse_column(&["NaN"], |cell| cell.parse_float()), "not a number");
}

#[test]
fn parses_date_spellings_alike() {
    // 2026-03-31 14:05:00 UTC.
    let expected = 1_774_965_900;
    for text in [
        "2026-03-31T16:05:00+02:00",
        "2026-03-31 14:05",
        "2026/3/31 14:05:00",
        "31.03.2026 14:05",
        "31/03/2026 14:05",
        "3/31/2026 2:05 PM",
        "31 Mar 2026 14:05",
        "March 31, 2026, 2:05:00 pm",
    ] {
        assert_eq!(parse_column(&[text], |cell| cell.parse_date_time()).unwrap(), [expected], "{text}");
    }
}

#[test]
fn resolves_an_ambiguous_date_only_from_its_column() {
    let parse: fn(Cell) -> _ = |cell| cell.parse_date_time();
    assert_eq!(parse_column(&["02/01/1970", "13/01/1970"], parse).unwrap()[0], 86_400);
    assert_eq!(parse_column(&["02/01/1970", "01/13/1970"], parse).unwrap()[0], 31 * 86_400);
    assert_rejected(parse_column(&["02/01/1970"], parse), "is ambiguous");
    assert_rejected(parse_column(&["13.01.26"], parse), "four-digit year");
}

#[test]
fn writes_formulas_as_text_and_reads_them_back() {
    let values = ["=1+1", "+x", "-x", "@x", "'=x", "'x", "-5", "a,\"b\""];
    let mut writer = TableWriter::new(Vec::new(), &["driver_id", "amount_wh"]).unwrap();
    values.iter().for_each(|value| writer.write_row(&[value, &-1]).unwrap());
    let text = String::from_utf8(writer.finish().unwrap()).unwrap();
    assert!(
        text.starts_with("driver_id,amount_wh\n'=1+1,-1\n'+x,-1\n'-x,-1\n'@x,-1\n''=x,-1\n'x,-1\n-5,-1\n"),
        "{text}"
    );
    assert_eq!(read_pairs(text.as_bytes()).unwrap(), values.map(|value| (value.to_owned(), -1)));
}

fn read_amounts(text: &str) -> Result<Vec<i64>, TableError> {
    Table::decode("input.csv".as_ref(), text.as_bytes(), &["id", "amount"])?
        .map_rows(|row| row.get_cell("amount").parse_amount(2, "CHF"))
}

#[test]
fn rejects_stray_quotes_in_ignored_columns() {
    for (text, expected) in [
        ("id,amount,note\na,1.00,x\nb,2.00,\"y\nc,3.00,z\n", "row 3: has an unclosed quote"),
        ("id,amount,note\na,1.00,\"x\nb,2.00,y\nc,3.00,\"z\"\n", "row 2: has text after a closing quote"),
        ("id,amount,note\r\na,1.00,\"x\r\nb,2.00,y\r\nc,3.00,z\"\r\n", "row 2: has a quoted value that spans 3"),
        ("id,amount,\"note\na,1.00,x\n", "row 1: has an unclosed quote"),
    ] {
        assert_rejected(read_amounts(text), expected);
    }
    let text = "id,amount,note\na,1.00,5\" pipe\nb,2.00,\"a \"\"b\"\",\nc\"\n";
    assert_eq!(read_amounts(text).unwrap(), [100, 200]);
}

#[test]
fn rejects_numbers_that_the_separator_has_split() {
    for text in [
        "id,amount,note\na,1,200.50\n",
        "id,amount,note\na,1,200.50,\n",
        "id,amount,\na,CHF 1,200.50\n",
        "id,amount,note\na,5.00,x\nb,12,50\n",
        "amount,id,note\n5.00,a\n1,200.50,b\n",
    ] {
        assert_rejected(read_amounts(text), "may be one number that the separator has split");
    }
    assert_rejected(read_amounts("amount,id,note\n5.00,a,\n6.00,Muller, Hans,\n"), "row 3: has 4 fields");
    for text in [
        "id,amount,balance\na,50,950.50\nb,60,1010.50\n",
        "amount,id\n50,101\n60,102\n",
        "id,amount,x\na,\"50\",100\nb,\"60\",12\n",
    ] {
        assert_eq!(read_amounts(text).unwrap(), [5_000, 6_000], "{text:?}");
    }
}

#[test]
fn parses_amounts_with_currency_and_sign_notations() {
    let parse: fn(Cell) -> _ = |cell| cell.parse_amount(2, "CHF");
    for text in ["CHF 50.00", "50,00 chf", "50.-", "Fr. 50.–", "Fr.50.--", "+50", "50,- CHF"] {
        assert_eq!(parse_column(&[text], parse).unwrap(), [5_000], "{text}");
    }
    for text in ["-0.50", "0.50-", "(CHF 0.50)", "CHF -.50", "-CHF 0,50"] {
        assert_eq!(parse_column(&[text], parse).unwrap(), [-50], "{text}");
    }
    assert_eq!(parse_column(&["CHF 1,200", "CHF 0.50"], parse).unwrap(), [120_000, 50]);
    assert_rejected(parse_column(&["€ 50"], parse), "has the unit \"€\", but the currency is CHF");
    assert_rejected(parse_column(&["50.00 DR"], parse), "has the unit \"DR\"");
    assert_rejected(parse_column(&["-50-"], parse), "is not an amount");
}

#[test]
fn lists_every_invalid_row() {
    let message = read_amounts("id,amount\na,x\nb,1.00\nc,EUR 2.00\nd,1.00,extra\n").unwrap_err().to_string();
    let rows = Vec::from_iter(message.lines().skip(1).map(|line| &line[..16]));
    assert_eq!(rows, ["input.csv: row 2", "input.csv: row 4", "input.csv: row 5"], "{message}");
    assert_rejected(read_pairs(b"driver_id,amount_wh\nZo\xeb,1\na,1\nM\xfcller,1"), "row 4 is not valid UTF-8");
}

#[test]
fn reports_row_count_and_ignored_columns() {
    let text = b"id,Booking Text,note,\na,x,y,\n\nid,Booking Text,note,\nb,x,y,\n";
    let table = Table::decode("input.csv".as_ref(), text, &["id"]).unwrap();
    let report = table.visit_all_rows(|row| row.get_cell("note").get_text().map(drop)).unwrap();
    assert_eq!((report.row_count, report.ignored_columns), (2, vec!["Booking Text".to_owned()]));
}

#[test]
fn reads_each_spelling_of_a_utc_offset() {
    let parse_time = |text: &str| {
        let table = Table::decode("input.csv".as_ref(), format!("time;id\n{text};a\n").as_bytes(), &["time", "id"])?;
        table.map_rows(|row| row.get_cell("time").parse_date_time())
    };
    let expected = parse_time("2026-03-22T06:40:12Z").unwrap();
    for text in [
        "2026-03-22 07:40:12.250 +0100",
        "2026-03-22 07:40:12 +01:00",
        "2026-03-22T07:40:12+01",
        "2026-03-22 06:40:12 UTC",
        "22.03.2026 12:10:12 +0530",
        "22-03-2026 07:40:12 GMT+1",
        "03/21/2026 10:40:12 PM -0800",
    ] {
        assert_eq!(parse_time(text).unwrap(), expected, "text={text}");
    }
    for text in ["2026-03-22 07:40:12 +0175", "2026-03-22 07:40 +99", "2026-03-22 07:40 CET", "2026-03-22 07:40 -"] {
        assert_rejected(parse_time(text), "UTC offset");
    }
}

#[test]
fn reads_a_line_break_in_a_name_as_a_space() {
    let pairs = read_pairs(b"driver_id,amount_wh\r\n\"Anna \r\nAlder\",5\r\nBob,6\r\n").unwrap();
    assert_eq!(pairs, [("Anna Alder".to_owned(), 5), ("Bob".to_owned(), 6)]);
}

#[test]
fn names_a_total_row_as_the_cause_of_its_error() {
    for (row, expected) in [("Total:,", "row 3: is a total row"), (",5", "row 3: has only the number")] {
        assert_rejected(read_pairs(format!("driver_id,amount_wh\na,5\n{row}\n").as_bytes()), expected);
    }
}
