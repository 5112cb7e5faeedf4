//! Open bugs of CSV imports. Each test first runs a control without the trigger, and expects only its last assertion to
//! fail. Remove `should_panic` together with the bug.

use crate::csv_mapping::parse_csv;
use crate::list_amounts;

#[test]
#[should_panic(expected = "a refunded row is not credited")]
fn row_that_an_ignored_column_marks_as_refunded_is_not_credited() {
    let [control, amounts_minor] = ["", "Refunded"].map(|note| {
        let text = format!("Date,Amount,Note\n2027-01-05,1.00,\n2027-01-06,2.00,{note}\n");
        let result = parse_csv(text.as_bytes(), |mapping| mapping.ignored_columns = vec!["Note".into()]);
        result.map(|file| list_amounts(&file)).unwrap_or_default()
    });
    assert_eq!(control, [100, 200], "control");
    assert!(!amounts_minor.contains(&200), "a refunded row is not credited");
}

#[test]
#[should_panic(expected = "a truncated amount is not credited")]
fn row_that_is_truncated_in_its_last_column_is_not_credited() {
    let text = "Date,Amount\n2027-01-05,100\n2027-01-06,250\n";
    let [control, amounts_minor] = [text, &text[..text.len() - 2]]
        .map(|text| parse_csv(text.as_bytes(), |_| {}).map(|file| list_amounts(&file)).unwrap_or_default());
    assert_eq!(control, [10_000, 25_000], "control");
    assert!(!amounts_minor.contains(&2_500), "a truncated amount is not credited");
}
