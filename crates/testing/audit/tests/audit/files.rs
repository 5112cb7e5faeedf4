use std::fs;

use cowbridge_audit::RunRecord;

use crate::fixture::build_run;

#[test]
fn loads_what_it_wrote_and_removes_stale_optional_files() {
    let (directory, (scenario, mut record)) = (tempfile::tempdir().unwrap(), build_run());
    (record.tampered_finality, record.late_ledger) = (record.finality.clone(), record.ledger.clone());
    for _ in 0..2 {
        record.write(directory.path(), &scenario).unwrap();
        assert_eq!(RunRecord::load(directory.path(), &scenario).unwrap(), record);
        (record.balances, record.metrics) = (None, None);
        (record.log_ends, record.tampered_finality, record.late_ledger) = Default::default();
    }
}

/// An open bug: `123,123` is taken for one number. Remove `should_panic` together with it.
#[test]
#[should_panic(expected = "three-digit lengths are loaded")]
fn loads_log_ends_whose_lengths_all_have_three_digits() {
    let [control, error] = [12, 123].map(|length| {
        let (directory, (scenario, mut record)) = (tempfile::tempdir().unwrap(), build_run());
        for end in &mut record.log_ends {
            [end.final_length, end.held_length, end.applied_length, end.certified_length] = [length; 4];
            end.final_hash = Some([0xab; 32]);
        }
        record.write(directory.path(), &scenario).unwrap();
        RunRecord::load(directory.path(), &scenario).err().map(|error| error.to_string())
    });
    assert_eq!(control, None, "control");
    assert_eq!(error, None, "three-digit lengths are loaded");
}

#[test]
fn writes_the_documented_columns() {
    let (directory, (scenario, record)) = (tempfile::tempdir().unwrap(), build_run());
    record.write(directory.path(), &scenario).unwrap();
    let plug_in_header = "time,driver_id,charger_id,outcome,sequence,entry_hash,paid_wh,delivered_wh,bytes_up,\
                          bytes_down,round_trips,receipt_ms,is_cut";
    for (name, header, first_row) in [
        ("plug_ins.csv", plug_in_header, format!("0,D0,C0,receipt,1,{},4000,3000,400,600,4,12.500,0", "02".repeat(32))),
        ("grants.csv", "time,driver_id,amount_wh,kind", "0,D0,5000,topup".into()),
        (
            "ledger.csv",
            "charger_id,sequence,entry_hash,operation,driver_id,debit_wh",
            format!("C0,0,{},deposit,D0,0", "01".repeat(32)),
        ),
        (
            "replicas.csv",
            "charger_id,final_entry_count,ledger_digest,honest_digest,certified_digest",
            format!("C0,4,{0},{1},{1}", "09".repeat(32), "08".repeat(32)),
        ),
        (
            "log_ends.csv",
            "observer_id,charger_id,final_length,final_hash,held_length,unapplied_count,applied_length,certified_length",
            "C0,C3,0,,0,0,0,0".into(),
        ),
        (
            "finality.csv",
            "time,observer_id,charger_id,sequence,entry_hash",
            format!("72000,C0,C0,1,{}", "02".repeat(32)),
        ),
        ("convictions.csv", "time,observer_id,charger_id", "21600,C0,C3".into()),
    ] {
        let text = fs::read_to_string(directory.path().join(name)).unwrap();
        assert_eq!(text.lines().take(2).collect::<Vec<_>>(), [header, &first_row]);
    }
}

#[test]
fn rejects_a_record_of_another_scenario() {
    let (directory, (mut scenario, record)) = (tempfile::tempdir().unwrap(), build_run());
    record.write(directory.path(), &scenario).unwrap();
    scenario.chargers[1].id = "other".into();
    let message = RunRecord::load(directory.path(), &scenario).unwrap_err().to_string();
    assert!(message.contains("row 3, column charger_id: value \"C1\" is not in the scenario's chargers"), "{message}");
}

#[test]
fn loads_replicas_without_an_honest_digest() {
    let (directory, (scenario, record)) = (tempfile::tempdir().unwrap(), build_run());
    record.write(directory.path(), &scenario).unwrap();
    let text = format!("charger_id,final_entry_count,ledger_digest\nC0,4,{}\n", "09".repeat(32));
    fs::write(directory.path().join("replicas.csv"), text).unwrap();
    assert_eq!(RunRecord::load(directory.path(), &scenario).unwrap().replicas[0].honest_digest, None);
}
