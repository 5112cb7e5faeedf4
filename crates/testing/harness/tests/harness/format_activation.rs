//! What a charger that has run release 0.4.0 stores before and after the activation of ledger format 4.

use std::sync::{Arc, LazyLock};

use cowbridge_harness::{Branch, Cooperative, Founding, Machine, derive_key};
use cowbridge_node::SNAPSHOT_FILE;
use cowbridge_office::FormatActivation;
use cowbridge_protocol::codec::{Reader, encode};
use cowbridge_protocol::{Accusation, Attestation, ChargerId, Hash, LedgerFormat, PublicRecord, Record, RecordContent};
use cowbridge_storage::Disk;
use cowbridge_storage::frames::{encode_frame, read_next_frame};

use crate::disks::sign_filler_records;

/// Returns a cooperative that release 0.4.0 has founded.
pub fn found_at_format_3() -> Cooperative {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(4).with_format(LedgerFormat::VERSION_3));
    Cooperative::new(&FOUNDING)
}

pub fn activate_format(cooperative: &mut Cooperative) {
    assert!(FormatActivation::new(&mut cooperative.office).activate_format(true, 0).unwrap());
    cooperative.send_courier_to_office();
    cooperative.converge();
}

/// Rewrites the snapshot as a release would have written it that cannot decode `record`.
fn remove_public_record(machine: &mut Machine, record: &Arc<Record>) {
    let mut header_end = 0;
    let header = read_next_frame(&machine.data, SNAPSHOT_FILE, &mut header_end).unwrap().unwrap();
    let mut reader = Reader::new(&header);
    let (label, mut records): ((u16, Hash, Option<ChargerId>), Vec<Arc<Record>>) = reader.read_value().unwrap();
    assert_eq!(records.extract_if(.., |held| held.value.number == record.value.number).count(), 1);
    let header = encode_frame(&[&encode(&(label, records)), reader.get_rest()].concat());
    let snapshot = machine.data.read(SNAPSHOT_FILE).unwrap();
    machine.data.replace(SNAPSHOT_FILE, &[&header, &snapshot[header_end as usize..]].concat()).unwrap();
}

#[test]
fn activation_applies_the_records_that_the_old_release_has_archived() {
    const RETIRING: ChargerId = ChargerId(3);
    for step_bytes in [None, Some(1)] {
        let mut cooperative = found_at_format_3();
        let body = encode(&PublicRecord::AnnounceRetirement { charger: RETIRING, is_retiring: true });
        let content = RecordContent { number: 2_000, previous_hash: [0; _], is_sealed: false, body };
        let record = Arc::new(Record::sign(
            content,
            cooperative.founding.get_directory().get_network(),
            &derive_key("office", 0),
        ));
        let machine = &mut cooperative.machines[1];
        let node = machine.charger.get_node_mut();
        node.receive_record(record.clone(), 0).unwrap();
        node.receive_records(sign_filler_records(cooperative.founding), 0).unwrap();
        node.commit(0).unwrap();
        remove_public_record(machine, &record);
        machine.restart(0);
        let is_retiring = |machine: &Machine| machine.get_node().get_replica().get_directory().is_retiring(RETIRING);
        assert!(!is_retiring(machine));

        step_bytes.inspect(|_| machine.charger.get_node_mut().defer_compaction());
        activate_format(&mut cooperative);
        let machine = &mut cooperative.machines[1];
        while step_bytes.is_some_and(|bytes| machine.charger.get_node_mut().run_compaction_step(bytes, 0).unwrap()) {}
        assert!(is_retiring(machine), "step_bytes={step_bytes:?}");
        machine.restart(0);
        assert!(is_retiring(machine), "after a restart: step_bytes={step_bytes:?}");
    }
}

/// Release 0.4.0 does not start on a journal of its own version that it cannot decode.
#[test]
fn evidence_of_format_4_is_stored_only_after_the_activation() {
    const ACCUSED: ChargerId = ChargerId(3);
    let mut cooperative = found_at_format_3();
    let [shorter, longer] = [0, 1].map(|variant| {
        let mut branch = Branch::new(cooperative.founding, ACCUSED);
        branch.append_filler(1, variant);
        Box::new(Attestation::Head(branch.get_tip_at(1).get_head().clone()))
    });
    let accusation = Accusation::DoubleVote { shorter, longer };
    let deliver_accusation = |cooperative: &mut Cooperative| {
        let node = cooperative.machines[1].charger.get_node_mut();
        node.receive_accusation(&accusation, &mut 1).unwrap();
        node.get_evidence().contains_key(&ACCUSED)
    };
    assert!(!deliver_accusation(&mut cooperative));
    activate_format(&mut cooperative);
    assert!(deliver_accusation(&mut cooperative));
}
