//! Raw bytes into each decoder, and whatever decodes into the code that reads it next.

use std::sync::Arc;

use cowbridge_ledger::{Authorizations, Chain, Citations, LogState};
use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{
    Certificate, ChargerId, Claim, DictionaryEncoder, Entry, Evidence, FileDigest, FlightDecoder, Genesis,
    LedgerFormat, LedgerKey, PrivateRecord, Proof, PublicRecord, SegmentReader, SegmentWriter, SnapshotDescriptor,
    Statement, StatementDecoder, StatementEncoder, TopUpRequest, TransferList, VotePhase, WalletUpdate,
    decode_listed_items,
};
use cowbridge_storage::frames::read_frames;
use cowbridge_sync::{
    CheckpointCache, DEFAULT_WINDOW_BYTES, KeyPageCache, KeyPosition, Link, Message, Salt, SnapshotRequest, Summary,
};

use crate::Founding;

/// Applies the entries between 0xff bytes to one log per format. A rejected entry must change nothing.
pub fn fuzz_entry(bytes: &[u8]) {
    for format in [LedgerFormat::BASE, LedgerFormat::VERSION_3, LedgerFormat::VERSION_4] {
        apply_entries(bytes, format);
    }
}

fn apply_entries(bytes: &[u8], format: LedgerFormat) {
    let (mut state, mut entry, mut decoded) = (LogState::new(ChargerId(0)), Entry::default(), Entry::default());
    for plaintext in bytes.split(|&byte| byte == 0xff) {
        if entry.decode_from(plaintext, format).is_err() {
            continue;
        }
        decoded.decode_from(&entry.encode(format), format).unwrap();
        assert_eq!(decoded, entry);
        let (before, mut postings) = (state.clone(), Vec::new());
        for authorizations in [Authorizations::Verify(plaintext), Authorizations::Absent] {
            if state.apply(&entry, authorizations, Founding::get_default(), &mut postings).is_ok() {
                break;
            }
            assert_eq!((&state, &postings), (&before, &Vec::new()));
        }
    }
    let canonical = state.encode_canonical(Founding::get_default()).unwrap();
    assert_eq!(
        LogState::decode_canonical(&canonical).unwrap().encode_canonical(Founding::get_default()),
        Ok(canonical)
    );
}

/// No signature may verify. Read without that check, the segments must survive merging and encoding.
pub fn fuzz_segments(bytes: &[u8]) {
    let reader = SegmentReader::new(Founding::get_default().get_directory());
    let Ok(segments) = reader.read_stored(bytes, |_, _| Some([0; 32])) else { return };
    assert!(reader.read_verified(bytes, |_, _| Some([0; 32])).unwrap().0.is_empty());
    let mut chain = Chain::default();
    for segment in segments.iter().filter(|segment| segment.get_log() == ChargerId(0)) {
        match chain.find_conflict(segment) {
            Some(held) => assert!(Proof::from_segments(held, segment).is_some()),
            None => chain.insert(segment.clone()),
        }
    }
    let decoded = reader.read_stored(&SegmentWriter::encode_all(chain.list_segments()), |_, _| None).unwrap();
    assert!(decoded.iter().map(|segment| segment.get_head()).eq(chain.list_segments().iter().map(|s| s.get_head())));
}

/// Skips the signature check, as a tampered charger can sign any bytes. Whatever decodes must survive relaying.
pub fn fuzz_statement(bytes: &[u8]) {
    assert!(Statement::verify(Founding::get_default().get_directory(), bytes).is_err());
    let mut decoder = StatementDecoder::default();
    _ = bytes.split(|&byte| byte == 0xff).try_for_each(|coding| decoder.decode_statement(coding).map(drop));
    let mut flight_decoder = FlightDecoder::default();
    // The first flag byte starts a flight in the dictionary coding, without references.
    _ = bytes.split(|&byte| byte == 0xff).enumerate().try_for_each(|(index, coding)| {
        let flags: &[u8] = if index == 0 { &[22, 0] } else { &[20] };
        flight_decoder.decode_statement(&[flags, coding].concat(), &|_, _| None).map(drop)
    });
    let Ok(statement) = Statement::decode(bytes).map(Arc::new) else { return };
    for references in [Vec::new(), vec![statement.clone()]] {
        if let Some(coding) = DictionaryEncoder::new(references).encode_statement(&statement) {
            let decoded = flight_decoder.decode_statement(&coding, &|_, _| Some(statement.clone())).unwrap();
            assert_eq!(decoded.as_ref().map(|decoded| decoded.as_bytes()), Some(bytes));
        }
    }
    let mut encoder = StatementEncoder::default();
    for is_dense in [true, false, true] {
        let coding = encoder.encode_with_density(&statement, is_dense).unwrap();
        assert_eq!(decoder.decode_statement(&coding).unwrap(), bytes);
    }
    for phase in VotePhase::ALL {
        for section in statement.list_sections() {
            section.decode_quorum_set().iter().for_each(|quorum_set| Statement::check_quorum_set(quorum_set).unwrap());
            assert!(section.list_digested(phase).all(|(log, length)| length == statement.get_length(log, phase)));
        }
        for log in ChargerId::range(0..40).chain([ChargerId::MAX]) {
            let claim = statement.open_claim(log, phase, &[[0; 32]]);
            assert!(claim.is_none_or(|claim| claim.length == statement.get_length(log, phase)));
        }
    }
}

/// Covers messages with the summaries and evidence inside them, office records and files, and the link's framing.
pub fn fuzz_message(bytes: &[u8]) {
    let (founding, Some((&selector, bytes))) = (Founding::get_default(), bytes.split_first()) else { return };
    match selector % 8 {
        0 => _ = (decode::<PublicRecord>(bytes), decode::<PrivateRecord>(bytes), LogState::decode_canonical(bytes)),
        1 => _ = (decode::<WalletUpdate>(bytes), decode::<TopUpRequest>(bytes), read_frames(bytes)),
        2 => _ = decode::<Genesis>(bytes).map(|genesis| genesis.unseal_openings(&LedgerKey([0; 32]))),
        3 => {
            let mut link = Link::respond(founding.get_network(), DEFAULT_WINDOW_BYTES).unwrap();
            for chunk in bytes.chunks(usize::from(selector)) {
                let Ok(message) = link.push(chunk).and_then(|()| link.receive()) else { return };
                assert!(message.is_none(), "a frame without the key has passed authentication");
            }
        }
        _ => match decode(bytes) {
            Ok(Message::Summary(wire)) => {
                let reference = Summary::decode((*wire).clone(), None).unwrap_or_default();
                // What either coding decodes survives the dense one.
                let reference = Summary { is_dense: true, ..reference };
                if let Ok(answer) = Summary::decode(*wire, Some(&reference)) {
                    let copy = Summary::decode(*answer.encode(Some(&reference)), Some(&reference)).unwrap();
                    assert_eq!((copy.logs, copy.entry_requests), (answer.logs, answer.entry_requests));
                    assert_eq!((copy.records, copy.needed_records), (answer.records, answer.needed_records));
                }
            }
            Ok(Message::KeyDelivery(delivery)) => assert!(delivery.verify(founding.get_directory()).is_err()),
            Ok(Message::KeyPositions(positions)) => {
                let positions = KeyPosition::check_limits(positions).unwrap_or_default();
                KeyPageCache::default().list_requests(&positions, founding.get_directory());
            }
            Ok(Message::SparseKeyPositions(positions)) => {
                let positions = KeyPosition::decode_sparse(&positions).unwrap_or_default();
                KeyPageCache::default().list_requests(&positions, founding.get_directory());
            }
            Ok(Message::DecisionProof(proof)) => _ = proof.statements.decode(usize::MAX),
            Ok(Message::CheckpointPositions(positions)) => {
                positions.iter().flat_map(|position| &position.held).for_each(|held| _ = held.list_signers())
            }
            Ok(Message::TransferUpdate(update)) => {
                let claims = [(ChargerId(0), Claim { length: update.entry_count as u32, hash: [0; _] })];
                let checkpoint = founding.draft_certificate(Default::default(), ChargerId(0), &claims).checkpoint;
                let items = decode_listed_items(&update.items).unwrap_or_default();
                let list = TransferList::from_items(checkpoint, items.clone(), founding.get_directory());
                assert!(list.iter().flat_map(TransferList::list_items).all(|item| items.contains(&item)));
            }
            Ok(Message::Checkpoint(update)) => {
                let (cache, directory) = (CheckpointCache::default(), founding.get_directory());
                let wire = cache.expand_update(update, directory, &Salt::default());
                wire.iter().for_each(|wire| _ = SnapshotDescriptor::from_checkpoint(&wire.checkpoint));
                let certificate = wire.and_then(|wire| Certificate::verify(wire, directory, |_, _| None).ok());
                assert!(certificate.is_none_or(|certificate| certificate.list_signatures().is_empty()));
            }
            Ok(Message::MissingDataReport(missing_data) | Message::TransientMissingDataReport(missing_data)) => {
                _ = missing_data.check_limits()
            }
            Ok(Message::SnapshotRequests(requests)) => {
                let requests = SnapshotRequest::check_limits(requests).unwrap_or_default();
                requests.iter().for_each(|request| _ = request.missing.list_indexes(100, &Salt::default()));
            }
            Ok(Message::SnapshotPiece(piece)) => {
                assert!(!FileDigest { size: 100_000, root: piece.root }.contains_piece(&piece))
            }
            Ok(Message::RecordRequest(request)) => _ = request.optional_records.decode_set(),
            Ok(Message::Records(runs)) => {
                let (records, _) = founding.get_directory().verify_record_runs(runs, |_| None).unwrap_or_default();
                assert_eq!(records, []);
            }
            Ok(Message::Evidence(_, evidence)) => {
                if let Evidence::Proof(proof) = &*evidence {
                    assert!(proof.verify(founding.get_directory()).is_err());
                }
            }
            _ => {}
        },
    }
}
