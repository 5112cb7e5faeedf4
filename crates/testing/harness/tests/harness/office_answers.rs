//! What a wallet takes from the office's answers. Each driver starts with 50 kWh at each of 4 chargers.

use cowbridge_harness::{Cooperative, OPENING_WH};
use cowbridge_office::{
    AccountKeys, AccountReader, AllowanceIssuer, ChargerLifecycle, Installation, Replacements, ValidatorPlanner,
};
use cowbridge_phone::{PhoneError, PlanOutlook, PortableFile};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{
    AccountRows, ChargerId, DriverId, GrantNotification, PublicKey, Record, RecordSummary, TopUpRequest, VerifyError,
    WalletUpdate,
};
use cowbridge_storage::frames::{decode_frame, encode_frame};

const DRIVER: DriverId = DriverId(0);
const AVOIDED: ChargerId = ChargerId(3);
const HEADER: &[u8] = b"cowbridge answer 2\n";

type UnsignedAnswer =
    (DriverId, PublicKey, Option<Record>, bool, Vec<GrantNotification>, AccountRows, Option<RecordSummary>);

fn issue_answer(cooperative: &mut Cooperative) -> WalletUpdate {
    let request =
        TopUpRequest { parts_wh: vec![(ChargerId(0), 100_000)], ..cooperative.phones[0].request_top_up(1, 0) };
    cooperative.office.top_up(&request, "invoice", 0).unwrap()
}

#[test]
fn altered_answer_changes_nothing() {
    let mut cooperative = Cooperative::default();
    let genuine = issue_answer(&mut cooperative);
    let alterations: [fn(&mut WalletUpdate); 6] = [
        |update| _ = update.summary.as_mut().unwrap().totals.totals_wh.insert(ChargerId(0), 900_000),
        |update| update.summary.as_mut().unwrap().record_end = u64::MAX,
        |update| update.summary = None,
        |update| update.rows.entry(ChargerId(1)).or_default().escrow_wh = 900_000,
        |update| update.grants[0].parts_wh[0].0 = ChargerId(1),
        |update| update.is_replacement = true,
    ];
    let phone = &mut cooperative.phones[0];
    let backup = phone.back_up_wallet();
    for (index, alter_update) in alterations.into_iter().enumerate() {
        let mut update = genuine.clone();
        alter_update(&mut update);
        let error = phone.apply_update(&WalletUpdate::decode_file(&update.encode_file()).unwrap()).err();
        assert!(
            matches!(error, Some(PhoneError::InvalidUpdate(VerifyError::Signature("answer")))),
            "index={index}: {error:?}"
        );
        assert_eq!(phone.back_up_wallet(), backup, "index={index}");
    }
    phone.apply_update(&WalletUpdate::decode_file(&genuine.encode_file()).unwrap()).unwrap();
    assert_eq!(phone.get_balance(0).get_total_wh(), 4 * i64::from(OPENING_WH) + 100_000);
}

/// Returns `update` as release 0.3.0 reads and writes it.
fn strip_signature(update: &WalletUpdate) -> WalletUpdate {
    let file = update.encode_file();
    let (payload, _) = decode_frame(file.strip_prefix(HEADER).unwrap()).unwrap();
    let payload = encode(&decode::<UnsignedAnswer>(payload).unwrap());
    WalletUpdate::decode_file(&[HEADER, &encode_frame(&payload)].concat()).unwrap()
}

#[test]
fn unsigned_answer_gives_its_records_and_no_amounts_until_the_office_has_signed_one() {
    let mut cooperative = Cooperative::default();
    let genuine = issue_answer(&mut cooperative);
    let mut unsigned = strip_signature(&genuine);
    unsigned.summary.as_mut().unwrap().totals.totals_wh.insert(ChargerId(0), 900_000);
    unsigned.rows.entry(ChargerId(1)).or_default().escrow_wh = 900_000;
    let get_total_wh = |cooperative: &Cooperative| cooperative.phones[0].get_balance(cooperative.time).get_total_wh();
    cooperative.phones[0].apply_update(&unsigned).unwrap();
    assert_eq!(get_total_wh(&cooperative), 200_000);
    assert_eq!(cooperative.buy_energy(DRIVER, ChargerId(0), 120_000).unwrap().terms.paid_wh, 120_000);
    assert_eq!(get_total_wh(&cooperative), 180_000);
    cooperative.phones[0].apply_update(&genuine).unwrap();
    assert_eq!(get_total_wh(&cooperative), 180_000);
    let error = cooperative.phones[0].apply_update(&unsigned).err();
    assert!(matches!(error, Some(PhoneError::InvalidUpdate(VerifyError::Signature("answer")))), "{error:?}");
}

#[test]
fn signed_answer_corrects_the_driver_number_of_an_unsigned_one() {
    let mut cooperative = Cooperative::default();
    let genuine =
        AccountKeys::new(&mut cooperative.office).enroll_driver(cooperative.courier.get_public_key(), 0).unwrap();
    cooperative.courier.apply_update(&WalletUpdate { driver: DRIVER, ..strip_signature(&genuine) }).unwrap();
    cooperative.courier.apply_update(&genuine).unwrap();
    assert_eq!(cooperative.courier.get_driver(), Some(genuine.driver));
}

fn is_in_next_top_up(cooperative: &Cooperative) -> bool {
    let parts_wh = cooperative.phones[0].request_top_up(900_000, cooperative.time).parts_wh;
    parts_wh.iter().any(|&(charger, _)| charger == AVOIDED)
}

#[test]
fn wallet_avoids_a_retiring_charger_until_a_later_answer_omits_it() {
    let mut cooperative = Cooperative::default();
    Replacements::new(&mut cooperative.office).set_retiring_chargers(vec![AVOIDED]);
    let first_answer = issue_answer(&mut cooperative);
    cooperative.phones[0].apply_update(&first_answer).unwrap();
    cooperative.buy_energy(DRIVER, AVOIDED, 1_000).unwrap();
    assert!(!is_in_next_top_up(&cooperative));
    assert_eq!(cooperative.phones[0].plan_stop(AVOIDED, 70_000, None, cooperative.time).unwrap(), PlanOutlook::Blocked);
    Replacements::new(&mut cooperative.office).set_retiring_chargers(Vec::new());
    cooperative.top_up(DRIVER, 1_000);
    cooperative.phones[0].apply_update(&first_answer).unwrap();
    assert!(is_in_next_top_up(&cooperative));
}

#[test]
fn stop_counts_on_no_credit_at_a_retiring_charger() {
    let mut cooperative = Cooperative::default();
    Replacements::new(&mut cooperative.office).set_retiring_chargers(vec![AVOIDED]);
    let answer = issue_answer(&mut cooperative);
    cooperative.phones[0].apply_update(&answer).unwrap();
    let outlook = cooperative.phones[0].plan_stop(ChargerId(1), 260_000, None, cooperative.time).unwrap();
    assert_eq!(outlook, PlanOutlook::Unfunded { shortfall_wh: 10_000 });
}

#[test]
fn wallet_avoids_a_charger_until_it_has_evidence_of_its_installation() {
    for is_visited in [false, true] {
        let mut cooperative = Cooperative::default();
        ValidatorPlanner::new(&mut cooperative.office)
            .set_installation(Installation { unissued_chargers: [AVOIDED].into(), has_planned_sets: true });
        let answer = issue_answer(&mut cooperative);
        cooperative.phones[0].apply_update(&answer).unwrap();
        cooperative.plug_in(DRIVER, ChargerId(0), 0, usize::MAX);
        assert!(!is_in_next_top_up(&cooperative));
        if !is_visited {
            cooperative.buy_energy(DriverId(1), AVOIDED, 1_000).unwrap();
            cooperative.converge();
        }
        cooperative.plug_in(DRIVER, if is_visited { AVOIDED } else { ChargerId(0) }, 0, usize::MAX);
        assert!(is_in_next_top_up(&cooperative), "is_visited={is_visited}");
    }
}

#[test]
fn answer_ends_a_request_whose_destination_is_retired() {
    for is_executed in [false, true] {
        let mut cooperative = Cooperative::default();
        cooperative.phones[0].plan_stop(AVOIDED, 70_000, None, cooperative.time).unwrap();
        cooperative.plug_in(DRIVER, AVOIDED, 0, usize::MAX);
        assert_eq!(cooperative.phones[0].get_balance(cooperative.time).in_transit.len(), 1);
        if is_executed {
            cooperative.converge();
        }
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(AVOIDED, cooperative.time).unwrap();
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
        cooperative.send_courier_to_office();
        let answer = issue_answer(&mut cooperative);
        cooperative.phones[0].apply_update(&answer).unwrap();
        let balance = cooperative.phones[0].get_balance(cooperative.time);
        let stranded_wh = balance.stranded.iter().map(|credit| i64::from(credit.amount_wh)).sum::<i64>();
        let expected_wh = if is_executed { (230_000, 70_000) } else { (250_000, 50_000) };
        assert_eq!((balance.get_total_wh(), stranded_wh), expected_wh, "is_executed={is_executed}");
    }
}

#[test]
fn answer_without_a_grant_names_the_successor_of_a_replaced_charger() {
    let (mut cooperative, successor) = (Cooperative::default(), ChargerId(2));
    cooperative.phones[0].set_usual_chargers(&[AVOIDED]).unwrap();
    ChargerLifecycle::new(&mut cooperative.office).sign_succession(AVOIDED, successor, 0).unwrap();
    Replacements::new(&mut cooperative.office).set_retiring_chargers(vec![AVOIDED]);
    let answer = refresh_answer(&cooperative);
    cooperative.phones[0].apply_update(&WalletUpdate::decode_file(&answer.encode_file()).unwrap()).unwrap();
    assert_eq!(cooperative.phones[0].get_usual_chargers(), [successor]);
    assert!(!is_in_next_top_up(&cooperative));
}

#[test]
fn unsigned_top_up_backs_an_advance_and_repays_a_debt_once() {
    let mut cooperative = Cooperative::default();
    ChargerId::range(0..4).for_each(|charger| _ = cooperative.buy_energy(DRIVER, charger, OPENING_WH).unwrap());
    AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&[(AVOIDED, 500_000)].into(), 150_000, 0).unwrap();
    let answer = strip_signature(&issue_answer(&mut cooperative));
    cooperative.phones[0].apply_update(&answer).unwrap();
    assert_eq!(cooperative.buy_energy(DRIVER, AVOIDED, 20_000).unwrap().terms.advanced_wh, 20_000);
    let repayments_wh = ["first", "second"].map(|reference| {
        let request = cooperative.phones[0].request_top_up(20_000, cooperative.time);
        let answer = cooperative.office.top_up(&request, reference, cooperative.time).unwrap();
        cooperative.phones[0].apply_update(&strip_signature(&answer)).unwrap();
        request.parts_wh.iter().filter(|part| part.0 == AVOIDED).map(|part| part.1).sum::<u32>()
    });
    assert_eq!(repayments_wh, [20_000, 0]);
    assert_eq!(cooperative.buy_energy(DRIVER, AVOIDED, 140_000).unwrap().terms.paid_wh, 120_000);
}

/// Returns whether the wallet still avoids a retiring charger once `first_answer`, which precedes that, is applied
/// again.
fn is_avoided_after_replay(mut cooperative: Cooperative, first_answer: &WalletUpdate, revision: u64) -> bool {
    cooperative.phones[0].apply_update(first_answer).unwrap();
    Replacements::new(&mut cooperative.office).set_retiring_chargers(vec![AVOIDED]);
    Replacements::new(&mut cooperative.office).set_retirement_revision(revision, 0);
    let answer = refresh_answer(&cooperative);
    cooperative.phones[0].apply_update(&answer).unwrap();
    assert!(!is_in_next_top_up(&cooperative), "control");
    cooperative.phones[0].apply_update(first_answer).unwrap();
    !is_in_next_top_up(&cooperative)
}

fn refresh_answer(cooperative: &Cooperative) -> WalletUpdate {
    let TopUpRequest { key, last_record, .. } = cooperative.phones[0].request_top_up(0, cooperative.time);
    AccountReader::new(&cooperative.office).build_update(key, last_record).unwrap()
}

#[test]
fn replayed_answer_to_a_top_up_does_not_cancel_a_retirement() {
    let mut cooperative = Cooperative::default();
    let answer = issue_answer(&mut cooperative);
    assert!(is_avoided_after_replay(cooperative, &answer, 0));
}

#[test]
fn replayed_answer_without_a_grant_does_not_cancel_a_retirement() {
    let cooperative = Cooperative::default();
    let answer = refresh_answer(&cooperative);
    assert!(is_avoided_after_replay(cooperative, &answer, 1), "the wallet avoids the charger");
}

#[test]
fn answer_withdraws_a_replacement_that_an_earlier_one_has_named() {
    let mut cooperative = Cooperative::default();
    for (successor, retiring_chargers) in [(ChargerId(2), vec![AVOIDED]), (AVOIDED, Vec::new())] {
        ChargerLifecycle::new(&mut cooperative.office).sign_succession(AVOIDED, successor, 0).unwrap();
        Replacements::new(&mut cooperative.office).set_retiring_chargers(retiring_chargers);
        let answer = refresh_answer(&cooperative);
        cooperative.phones[0].apply_update(&WalletUpdate::decode_file(&answer.encode_file()).unwrap()).unwrap();
        assert_eq!(cooperative.phones[0].get_directory().is_replaced(AVOIDED), successor != AVOIDED);
    }
    assert_eq!(cooperative.phones[0].get_balance(cooperative.time).get_total_wh(), 4 * i64::from(OPENING_WH));
}

#[test]
fn wallet_follows_the_newer_of_an_answer_and_a_retirement_announcement_from_a_charger() {
    let mut cooperative = Cooperative::default();
    let steps = [(true, false), (false, false), (true, false), (false, true), (true, true), (false, false)];
    for (index, (is_retiring, has_answer)) in steps.into_iter().enumerate() {
        Replacements::new(&mut cooperative.office)
            .set_retiring_chargers(Vec::from_iter(is_retiring.then_some(AVOIDED)));
        ChargerLifecycle::new(&mut cooperative.office).announce_retirements(cooperative.time).unwrap();
        if has_answer {
            let answer = refresh_answer(&cooperative);
            cooperative.phones[0].apply_update(&answer).unwrap();
        } else {
            cooperative.send_courier_to_office();
            cooperative.converge();
            cooperative.buy_energy(DRIVER, ChargerId(0), 1_000).unwrap();
        }
        assert_eq!(is_in_next_top_up(&cooperative), !is_retiring, "index={index}");
    }
}

#[test]
fn top_up_falls_back_to_a_removed_usual_charger_if_the_only_usual_one_is_retiring() {
    let [control_wh, assigned_wh] = [false, true].map(|has_removed_chargers| {
        let mut cooperative = Cooperative::default();
        if has_removed_chargers {
            cooperative.phones[0].set_usual_chargers(&Vec::from_iter(ChargerId::range(0..4))).unwrap();
        }
        cooperative.phones[0].set_usual_chargers(&[AVOIDED]).unwrap();
        Replacements::new(&mut cooperative.office).set_retiring_chargers(vec![AVOIDED]);
        let answer = refresh_answer(&cooperative);
        cooperative.phones[0].apply_update(&answer).unwrap();
        assert!(!is_in_next_top_up(&cooperative), "has_removed_chargers={has_removed_chargers}");
        cooperative.phones[0].request_top_up(50_000, cooperative.time).parts_wh.iter().map(|part| part.1).sum::<u32>()
    });
    assert_eq!(control_wh, 50_000, "control");
    assert_eq!(assigned_wh, 50_000, "the top-up is assigned to a usable charger");
}
