use std::fs;

use cowbridge_messages::{Catalog, check_messages, get_template};

fn read_catalog(name: &str, contents: &[u8]) -> Result<Catalog, String> {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join(name), contents).unwrap();
    Catalog::read(directory.path()).map_err(|error| format!("{error:#}"))
}

#[test]
fn every_message_has_every_translation_with_the_same_variables() {
    let catalog = read_catalog("README", b"").unwrap();
    let expected = check_messages(get_template("en").unwrap()).unwrap();
    for tag in catalog.list_languages() {
        let ids = check_messages(get_template(tag).unwrap()).unwrap_or_else(|error| panic!("{tag}: {error}"));
        let missing = Vec::from_iter(expected.difference(&ids));
        assert!(tag.contains('-') || missing.is_empty(), "{tag} lacks {missing:?}");
    }
}

#[test]
fn formats_numbers_by_language_and_region() {
    let catalog = read_catalog("README", b"").unwrap();
    let numbers =
        ["en", "de", "de-CH", "fr", "it", "it-CH"].map(|tag| catalog.build_translator(tag).format_number("-123456.50"));
    assert_eq!(
        numbers,
        ["-123\u{202f}456.50", "-123.456,50", "-123’456.50", "-123\u{202f}456,50", "-123.456,50", "-123’456.50"]
    );
    let tags = ["DE", "de_ch", " français ", "de-AT"].map(|text| catalog.parse_language(text).unwrap());
    assert_eq!(tags, ["de", "de-CH", "fr", "de-AT"]);
    let error = catalog.parse_language("rm").map(drop).unwrap_err().to_string();
    assert!(error.contains("is not one of the languages"), "{error}");
}

#[test]
fn language_name_matches_with_composed_and_combining_accents() {
    let catalog = read_catalog("es.ftl", "language-name = Espan\u{303}ol".as_bytes()).unwrap();
    let names = ["Franc\u{327}ais", "FRANC\u{327}AIS", "Espa\u{f1}ol"];
    assert_eq!(names.map(|name| catalog.parse_language(name).unwrap()), ["fr", "fr", "es"]);
}

#[test]
fn a_file_overrides_messages_and_falls_back_for_the_others() {
    let catalog = read_catalog("DE.ftl", "\u{feff}column-date = Tag\r\n".as_bytes()).unwrap();
    let translator = catalog.build_translator("de-CH");
    assert_eq!(["column-date", "column-amount"].map(|id| translator.get_text(id)), ["Tag", "Betrag"]);
    let translator = read_catalog("rm.ftl", b"column-date = Data").unwrap().build_translator("rm");
    assert_eq!(["column-date", "column-amount"].map(|id| translator.get_text(id)), ["Data", "Amount"]);
}

#[test]
fn an_error_names_the_file_the_line_and_the_message() {
    let nested = format!("column-amount = {}", "{".repeat(100_000));
    let cases: [(&[u8], &str); 9] = [
        (b"column-amount = { $amount\ncolumn-net = Net", "line 2, message column-amount: "),
        (
            b"column-amount = { $amount }",
            "line 2, message column-amount: it has the variables [$amount], and must have []",
        ),
        (
            b"statement-title = Quint",
            "line 2, message statement-title: it has the variables [], and must have [$number]",
        ),
        (b"column-amuont = Import", "line 2, message column-amuont: it is not in"),
        (b"column-date = Di", "line 2, message column-date: it is defined twice"),
        (b"column-amount = { column-amount }", "line 2, message column-amount: braces may hold"),
        (b"column-amount = \xe8", "line 2 is not UTF-8"),
        (nested.as_bytes(), "line 2, message column-amount: over 32 brackets"),
        (r#"column-amount = { "\u0è" }"#.as_bytes(), r"line 2, message column-amount: \u needs 4 hexadecimal digits"),
    ];
    for (line, expected) in cases {
        let error = read_catalog("rm.ftl", &[b"column-date = Data\n", line].concat()).err().unwrap();
        assert!(error.contains(&format!("rm.ftl: {expected}")), "{error}");
    }
    assert!(read_catalog("romansh.ftl", b"").err().unwrap().contains("must be a language tag"));
}
