use std::error::Error;
use std::fs;

use cowbridge_fba::{NodeIndex, QuorumSet};
use cowbridge_scenario::Charger;
use cowbridge_slices::{
    NamedQuorumSet, QuorumPlan, ValleySets, analyze_quorum_sets, read_slices, read_slices_for_analysis, write_slices,
    write_valley_sets,
};
use tempfile::NamedTempFile;

const CHARGER_IDS: [&str; 3] = ["A", "B", "C"];

/// Each charger is in a valley of its own, named by its identifier in lower case.
fn build_roster(ids: [&str; 3]) -> [Charger; 3] {
    ids.map(|id| Charger { id: id.into(), valley: id.to_lowercase(), latitude: None, longitude: None })
}

fn build_nested_set() -> QuorumSet {
    QuorumSet {
        threshold: 2,
        validators: vec![NodeIndex(2)],
        inner_sets: vec![QuorumSet::new_flat(1, [0, 1].map(NodeIndex))],
    }
}

fn write_temporary_file(contents: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    fs::write(file.path(), contents).unwrap();
    file
}

#[test]
fn written_file_is_read_back_by_name_in_any_roster_order() {
    let file = NamedTempFile::new().unwrap();
    let sets =
        vec![build_nested_set(), QuorumSet::new_flat(1, [NodeIndex(0)]), QuorumSet::new_flat(1, [NodeIndex(1)])].into();
    write_slices(file.path(), &build_roster(CHARGER_IDS), &sets).unwrap();
    assert!(
        fs::read_to_string(file.path())
            .unwrap()
            .contains(r#"{"publicKey":"B","quorumSet":{"threshold":1,"validators":["A"],"innerQuorumSets":[]}}"#)
    );
    assert_eq!(read_slices(file.path(), &build_roster(CHARGER_IDS)).unwrap(), sets);
    assert_eq!(
        read_slices(file.path(), &build_roster(["B", "C", "A"])).unwrap().default_sets[0],
        QuorumSet::new_flat(1, [NodeIndex(2)])
    );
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
        (valid.replace("}}", r#"},"valleyQuorumSetsOf":"B"}"#), r#"valleyQuorumSetsOf names "B""#),
        ("{}".to_owned(), "missing field `publicKey` at line 1"),
    ] {
        let error =
            read_slices(write_temporary_file(&format!("[{nodes}]")).path(), &build_roster(CHARGER_IDS)).unwrap_err();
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
    assert_eq!(analyze_quorum_sets(&configurations[0].default_sets).nodes_without_quorum, [1, 2, 3].map(NodeIndex));
}

#[test]
fn named_set_round_trips_through_toml_and_refuses_unknown_keys() {
    let named = NamedQuorumSet::from_indexed(&build_nested_set(), &|node| CHARGER_IDS[node].to_owned());
    let text = toml::to_string(&named).unwrap();
    let find_index = |name: &str| CHARGER_IDS.iter().position(|&id| id == name).map(NodeIndex::from_index);
    assert_eq!(toml::from_str::<NamedQuorumSet>(&text).unwrap().resolve_names(&find_index), Ok(build_nested_set()));
    let error =
        toml::from_str::<NamedQuorumSet>(&text.replace("inner_sets", "inner_set")).map(drop).unwrap_err().to_string();
    assert!(error.contains("unknown field `inner_set`"), "{error}");
}

#[test]
fn regional_plan_round_trips_through_both_files() {
    let (file, roster) = (NamedTempFile::new().unwrap(), build_roster(CHARGER_IDS));
    let build_entry =
        |(valley, node): (&str, u32)| (valley.to_owned(), QuorumSet::new_flat(1, [NodeIndex(node)]).into());
    let plan = QuorumPlan {
        default_sets: vec![build_nested_set(); 3],
        valley_sets: [("a", 0), ("b", 1), ("c", 2)].map(build_entry).into(),
        owner_valley_sets: [(NodeIndex(0), ValleySets::from([build_entry(("b", 2))]))].into(),
    };
    write_slices(file.path(), &roster, &plan).unwrap();
    assert_eq!(read_slices(file.path(), &roster).unwrap(), plan);
    assert_eq!(plan.list_sets(Some("a"))[..2], [build_nested_set(), QuorumSet::new_flat(1, [NodeIndex(0)])]);
    write_valley_sets(file.path(), &roster, &plan.valley_sets).unwrap();
    assert_eq!(read_slices(file.path(), &roster).unwrap().valley_sets, plan.valley_sets);
}

#[test]
fn invalid_plan_files_name_the_valley() {
    for (valley, validator, expected) in [
        ("z", "A", r#"valley "z" is not in the roster"#),
        ("a", "A", r#"valley "b" has no quorum set"#),
        ("a", "Z", r#"invalid quorum set for valley "a""#),
    ] {
        let file = write_temporary_file(&format!(r#"{{"{valley}":{{"threshold":1,"validators":["{validator}"]}}}}"#));
        let message = read_slices(file.path(), &build_roster(CHARGER_IDS)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn repeated_valley_is_an_error() {
    let entry = r#""a":{"threshold":1,"validators":["A"]}"#;
    let error = read_slices_for_analysis(&[write_temporary_file(&format!("{{{entry},{entry}}}")).path()]).unwrap_err();
    assert!(error.source().unwrap().to_string().contains(r#""a" appears twice"#), "{error:?}");
}
