use std::error::Error;
use std::fs;

use cowbridge_fba::QuorumSet;
use cowbridge_slices::{NamedQuorumSet, analyze_quorum_sets, read_slices, read_slices_for_analysis, write_slices};
use tempfile::NamedTempFile;

const CHARGER_IDS: [&str; 3] = ["A", "B", "C"];

fn build_nested_set() -> QuorumSet {
    QuorumSet { threshold: 2, validators: vec![2], inner_sets: vec![QuorumSet::new_flat(1, [0, 1])] }
}

fn write_temporary_file(contents: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    fs::write(file.path(), contents).unwrap();
    file
}

#[test]
fn written_file_is_read_back_by_name_in_any_roster_order() {
    let file = NamedTempFile::new().unwrap();
    let sets = vec![build_nested_set(), QuorumSet::new_flat(1, [0]), QuorumSet::new_flat(1, [1])];
    write_slices(file.path(), &CHARGER_IDS, &sets).unwrap();
    assert!(
        fs::read_to_string(file.path())
            .unwrap()
            .contains(r#"{"publicKey":"B","quorumSet":{"threshold":1,"validators":["A"],"innerQuorumSets":[]}}"#)
    );
    assert_eq!(read_slices(file.path(), &CHARGER_IDS).unwrap(), sets);
    assert_eq!(read_slices(file.path(), &["B", "C", "A"]).unwrap()[0], QuorumSet::new_flat(1, [2]));
}

#[test]
fn invalid_files_name_the_charger_and_the_value() {
    let format_node = |name: &str, threshold: u32, validators: &str| {
        format!(r#"{{"publicKey":"{name}","quorumSet":{{"threshold":{threshold},"validators":[{validators}]}}}}"#)
    };
    let valid = format_node("A", 1, r#""A""#);
    for (nodes, expected) in [
        (format!("{valid},{valid}"), r#"publicKey "A" appears twice"#),
        (format_node("Z", 1, r#""A""#), r#"publicKey "Z" is not in the roster"#),
        (valid.clone(), r#"charger "B" has no quorumSet"#),
        (format_node("B", 1, r#""Z""#), r#""B": validator "Z" is not in the roster"#),
        (format_node("B", 1, r#""A","A""#), r#""B": validator "A" appears twice"#),
        (format_node("B", 0, r#""A""#), r#""B": threshold=0"#),
        (format_node("B", 2, r#""A""#), r#""B": threshold=2"#),
        ("{}".to_owned(), "missing field `publicKey` at line 1"),
    ] {
        let error = read_slices(write_temporary_file(&format!("[{nodes}]")).path(), &CHARGER_IDS).unwrap_err();
        let message = format!("{error}: {}", error.source().map(ToString::to_string).unwrap_or_default());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn crawled_nodes_without_a_usable_set_are_in_no_quorum() {
    let file = write_temporary_file(
        r#"[{"publicKey": "A", "port": 1, "quorumSet": {"hashKey": "x", "threshold": 1, "validators": ["A", "D"]}},
            {"publicKey": "B", "quorumSet": {"threshold": 9007199254740991, "validators": []}},
            {"publicKey": "C"}]"#,
    );
    let (names, configurations) = read_slices_for_analysis(&[file.path()]).unwrap();
    assert_eq!(names, ["A", "B", "C", "D"]);
    assert_eq!(analyze_quorum_sets(&configurations[0]).nodes_without_quorum, [1, 2, 3]);
}

#[test]
fn named_set_round_trips_through_toml_and_refuses_unknown_keys() {
    let named = NamedQuorumSet::from_indexed(&build_nested_set(), &|node| CHARGER_IDS[node as usize].to_owned());
    let text = toml::to_string(&named).unwrap();
    let find_index = |name: &str| CHARGER_IDS.iter().position(|&id| id == name).map(|index| index as u32);
    assert_eq!(toml::from_str::<NamedQuorumSet>(&text).unwrap().resolve_names(&find_index), Ok(build_nested_set()));
    assert!(toml::from_str::<NamedQuorumSet>(&text.replace("inner_sets", "inner_set")).is_err());
}
