//! Links, receipts and statements get the verdict in a batch that each would get alone.

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, ScriptedCharger, ScriptedPhone, UniformDraft, derive_key};
use cowbridge_protocol::{ChargerId, DriverId, Receipt, ReceiptTerms};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, ReceiptStatus, StatementPosition, Summary};

/// The first three entries open the accounts, so the links of all later ones are hashed in vector lanes.
#[test]
fn checking_ahead_stops_exactly_at_a_forged_link() {
    const ENTRY_COUNT: u32 = 40;
    for forged_sequence in [3, 4, 20, 39, ENTRY_COUNT] {
        let mut cooperative = Cooperative::default();
        let mut branch = Branch::new(cooperative.founding, ChargerId(3));
        for sequence in 0..ENTRY_COUNT {
            let (driver, amount_wh) = (sequence % 3, 100 + sequence * 130 % 1_700);
            branch.append_payment(
                DriverId(driver),
                amount_wh,
                DriverId((driver + u32::from(sequence == forged_sequence)) % 3),
            );
        }
        let node = cooperative.machines[0].charger.get_node_mut();
        for length in [3, ENTRY_COUNT] {
            node.receive_segments(&branch.fork_at(length).encode()).unwrap();
            assert!(!node.check_received_entries(&mut ChargerId(0)));
        }
        assert_eq!(node.get_replica().get_checked_state(ChargerId(3)).unwrap().get_length(), forged_sequence);
        node.commit(0).unwrap();
        assert_eq!(node.get_status().convicted.is_empty(), forged_sequence == ENTRY_COUNT);
    }
}

#[test]
fn only_the_forged_receipts_of_a_query_stay_pending() {
    let mut cooperative = Cooperative::default();
    let genuine = [0, 1, 2].map(|index| cooperative.buy_energy(DriverId(index), ChargerId(index), 1_000).unwrap());
    cooperative.converge();
    let (founding, time, charger) = (cooperative.founding, cooperative.time, &mut cooperative.machines[3].charger);
    let forge_receipt = |terms| Receipt::sign(founding.get_directory().get_network(), &derive_key("courier", 0), terms);
    for forged_mask in 0..8 {
        // The charger skips the signature of a receipt whose entry it lacks.
        let mut cases =
            vec![(forge_receipt(ReceiptTerms { sequence: 99, ..genuine[0].terms }), ReceiptStatus::Pending)];
        cases.extend(genuine.iter().enumerate().map(|(index, receipt)| match forged_mask >> index & 1 {
            0 => (receipt.clone(), ReceiptStatus::Final),
            _ => (forge_receipt(receipt.terms), ReceiptStatus::Pending),
        }));
        let (receipts, expected): (_, Vec<_>) = cases.into_iter().unzip();
        let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, time).unwrap();
        let answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts }]).unwrap();
        assert!(matches!(&answers[0], Message::ReceiptStatuses(statuses) if *statuses == expected), "{answers:?}");
        phone.disconnect(charger);
    }
}

/// No message follows the statements, as when the link is cut.
#[test]
fn phone_relays_exactly_the_statements_before_a_forged_one() {
    for forged_signer in (0..=4).map(ChargerId) {
        let mut cooperative = Cooperative::default();
        let (founding, plug_in, quorum_set) =
            (cooperative.founding, cooperative.plan_plug_in(0), &QuorumSet::new_flat(3, ChargerId::range(0..4)));
        let sign_statement = |signer| {
            let draft = UniformDraft::<2> { signer, counter: 7, quorum_set, claims: &[], explicit_logs: &[] };
            let mut bytes = founding.sign_statement(&draft).as_bytes().to_vec();
            // The second byte is the counter.
            bytes[1] ^= u8::from(signer == forged_signer);
            Message::Statement(bytes)
        };
        let phone = &mut cooperative.courier;
        let summary = Summary {
            statements: ChargerId::range(0..4).map(StatementPosition::request_signer).collect(),
            ..Summary::default()
        };
        let (mut source, _) = ScriptedCharger::connect(founding, ChargerId(0), phone, plug_in).unwrap();
        source.exchange(phone, &[Message::Summary(summary.encode(None))]).unwrap();
        assert_eq!(
            source.exchange(phone, &[0, 1, 2, 3].map(ChargerId).map(sign_statement)).is_ok(),
            forged_signer == ChargerId(4)
        );

        let (mut destination, _) = ScriptedCharger::connect(founding, ChargerId(1), phone, plug_in).unwrap();
        let upload = destination.exchange(phone, &[Message::Summary(summary.encode(None))]).unwrap();
        let mut signers = Vec::from_iter(upload.iter().filter_map(|message| match message {
            Message::Statement(bytes) => Some(u32::from(bytes[0])),
            _ => None,
        }));
        signers.sort_unstable();
        assert_eq!(signers, Vec::from_iter(0..forged_signer.0));
    }
}
