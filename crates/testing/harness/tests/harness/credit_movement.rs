//! Credit moves only when and where the driver can expect it, and is counted once.

use cowbridge_harness::{Cooperative, OPENING_WH, ScriptedCharger, run_prepared_contact};
use cowbridge_phone::{Outcome, PhoneContact};
use cowbridge_protocol::{AccountRow, ChargerId, DriverId, EntryId, Grant, GrantKind, GrantList, IncomingTransfer};
use cowbridge_sync::{AccountReport, Message, Offer, Refusal, StopRequest};

use crate::trips::{buy_energy_wh, create_commuter, deliver_transfers, plan_stop, sum_in_transit_wh, visit_charger};

const HOME: ChargerId = ChargerId(0);
const DESTINATION: ChargerId = ChargerId(2);

/// The wallet is to send the credit at `HOME` to `DESTINATION`, for a planned stop or else as a usual charger.
fn create_departing_commuter(has_plan: bool) -> Cooperative {
    let mut cooperative = create_commuter();
    match has_plan {
        true => _ = plan_stop(&mut cooperative, DESTINATION, 80_000, 13),
        false => cooperative.phones[0].set_usual_chargers(&[DESTINATION]).unwrap(),
    }
    cooperative
}

fn visit_home(cooperative: &mut Cooperative, requested_wh: u32, prepare: fn(&mut PhoneContact)) -> Outcome {
    let (plug_in, charger) = (cooperative.plan_plug_in(requested_wh), &mut cooperative.machines[HOME].charger);
    run_prepared_contact(&mut cooperative.phones[0], charger, plug_in, usize::MAX, prepare).outcome
}

#[test]
fn report_or_stop_moves_no_credit_and_a_purchase_precedes_the_transfers() {
    for has_plan in [false, true] {
        let mut cooperative = create_departing_commuter(has_plan);
        for prepare in [PhoneContact::request_report, |it: &mut PhoneContact| it.request_stop(StopRequest::All)] {
            assert!(visit_home(&mut cooperative, 0, prepare).has_report);
            assert_eq!(sum_in_transit_wh(&cooperative, DESTINATION), 0, "has_plan={has_plan}");
        }
        let outcome = visit_home(&mut cooperative, 20_000, PhoneContact::request_report);
        assert_eq!(outcome.sale.unwrap().unwrap().terms.paid_wh, 20_000, "has_plan={has_plan}");
        let mut transfers =
            Vec::from_iter(outcome.transfers.iter().map(|it| (it.source, it.destination, it.amount_wh)));
        transfers.sort();
        assert_eq!(
            transfers,
            [(HOME, DESTINATION, 30_000), (ChargerId(1), DESTINATION, 50_000)],
            "has_plan={has_plan}"
        );
    }
}

#[test]
fn refused_payment_leaves_the_credit_for_a_second_attempt() {
    let mut cooperative = create_departing_commuter(false);
    let (plug_in, phone) = (cooperative.plan_plug_in(20_000), &mut cooperative.phones[0]);
    let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, HOME, phone, plug_in).unwrap();
    charger.exchange(phone, &[Message::Offer(Offer { escrow_wh: OPENING_WH, ..Offer::default() })]).unwrap();
    let answers = charger.exchange(phone, &[Message::Refusal(Refusal::ConnectorUnavailable)]).unwrap();
    assert!(
        matches!(answers[..], [Message::MeterValueQuery(_), Message::AccountQuery(_), Message::Begin { .. }]),
        "{answers:?}"
    );
    assert_eq!(sum_in_transit_wh(&cooperative, DESTINATION), 0);
}

#[test]
fn refusal_without_credit_leaves_the_credit_at_other_chargers() {
    for (has_plan, charger) in [(false, DESTINATION), (false, ChargerId(3)), (true, DESTINATION), (true, ChargerId(3))]
    {
        let mut cooperative = create_departing_commuter(has_plan);
        assert_eq!(buy_energy_wh(&mut cooperative, charger, 20_000), 0);
        cooperative.converge();
        assert_eq!(buy_energy_wh(&mut cooperative, HOME, 20_000), 20_000, "has_plan={has_plan}, charger={charger}");
        assert!(sum_in_transit_wh(&cooperative, DESTINATION) > 0, "has_plan={has_plan}, charger={charger}");
    }
}

#[test]
fn credit_in_transit_returns_after_the_usual_chargers_are_changed_back() {
    let mut cooperative = create_commuter();
    buy_energy_wh(&mut cooperative, ChargerId(1), OPENING_WH);
    cooperative.phones[0].set_usual_chargers(&[DESTINATION]).unwrap();
    visit_charger(&mut cooperative, HOME);
    let (time, phone) = (cooperative.time, &mut cooperative.phones[0]);
    phone.set_usual_chargers(&[HOME]).unwrap();
    let awaited = Vec::from_iter(phone.list_awaited_relocations(time).iter().map(|it| (it.destination, it.amount_wh)));
    assert_eq!((phone.list_relocations(time), awaited), (Vec::new(), vec![(DESTINATION, OPENING_WH)]));
    cooperative.converge();
    visit_charger(&mut cooperative, HOME);
    let [relocation] = cooperative.phones[0].list_relocations(cooperative.time)[..] else { panic!("one relocation") };
    assert_eq!((relocation.amount_wh, relocation.unconfirmed_wh), (OPENING_WH, 0));
    visit_charger(&mut cooperative, HOME);
    assert_eq!(sum_in_transit_wh(&cooperative, HOME), OPENING_WH);
    deliver_transfers(&mut cooperative);
    assert_eq!(buy_energy_wh(&mut cooperative, HOME, OPENING_WH), OPENING_WH);
}

#[test]
fn relocation_names_the_credit_that_only_its_source_can_send() {
    let mut cooperative = create_commuter();
    let mut request = cooperative.phones[0].request_top_up(1, cooperative.time);
    request.parts_wh = vec![(ChargerId(1), 10_000)];
    // The wallet hears of this grant only from `HOME`.
    cooperative.office.top_up(&request, "delivered", cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
    visit_charger(&mut cooperative, HOME);
    cooperative.phones[0].set_usual_chargers(&[HOME]).unwrap();
    for (charger, expected_wh) in [(HOME, (60_000, 10_000)), (ChargerId(1), (10_000, 10_000))] {
        let relocations = cooperative.phones[0].list_relocations(cooperative.time);
        assert_eq!(Vec::from_iter(relocations.iter().map(|it| (it.amount_wh, it.unconfirmed_wh))), [expected_wh]);
        visit_charger(&mut cooperative, charger);
    }
    assert_eq!(cooperative.phones[0].list_relocations(cooperative.time), []);
}

#[test]
fn purchases_at_the_only_usual_charger_send_no_credit_to_an_unfamiliar_one() {
    let mut cooperative = Cooperative::default();
    let (phone, driver) = (&mut cooperative.phones[0], DriverId(0));
    phone.set_usual_chargers(&[HOME]).unwrap();
    let mut request = phone.request_top_up(1, 0);
    request.parts_wh = vec![(HOME, 2_000_000)];
    phone.apply_update(&cooperative.office.top_up(&request, "large", 0).unwrap()).unwrap();
    for _ in 0..3 {
        cooperative.buy_energy(driver, HOME, 500).unwrap();
        assert_eq!(cooperative.phones[0].get_balance(cooperative.time).in_transit, []);
    }
}

fn receive_report(cooperative: &mut Cooperative, witness: ChargerId, report: AccountReport) {
    let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.phones[0]);
    let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, witness, phone, plug_in).unwrap();
    charger.exchange(phone, &[Message::Offer(Offer::default()), Message::AccountReport(report.into())]).unwrap();
}

#[test]
fn no_report_adds_a_void_transfer_to_the_credit_that_has_replaced_it() {
    const STOPPED: ChargerId = ChargerId(3);
    let row = AccountRow { escrow_wh: OPENING_WH, deposited_wh: OPENING_WH, ..AccountRow::default() };
    let totals_wh = vec![(ChargerId(1), 2 * OPENING_WH)];
    let grant = Grant { driver: DriverId(0), kind: GrantKind::Replacement { stranded_at: STOPPED }, totals_wh };
    for witness in [STOPPED, ChargerId(1)] {
        for (is_final, is_stopped) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut cooperative = Cooperative::default();
            let rows = [(STOPPED, AccountRow { is_stopped: true, ..row.clone() })].into();
            let grants = GrantList { grants: [(0, grant.clone())].into(), record_end: 1, is_exhaustive: true };
            receive_report(&mut cooperative, HOME, AccountReport { rows, grants, ..AccountReport::default() });
            let source = EntryId { log: STOPPED, sequence: 0 };
            let incoming = vec![IncomingTransfer { source, amount_wh: 30_000, is_final }];
            let rows = [
                (DESTINATION, AccountRow { incoming, ..row.clone() }),
                (STOPPED, AccountRow { log_length: 1, escrow_wh: 20_000, is_stopped, ..row.clone() }),
            ];
            receive_report(&mut cooperative, witness, AccountReport { rows: rows.into(), ..AccountReport::default() });
            let balance = cooperative.phones[0].get_balance(cooperative.time);
            let context = format!("witness={witness}, is_final={is_final}, is_stopped={is_stopped}");
            assert_eq!(
                (balance.get_total_wh(), balance.stranded),
                (4 * i64::from(OPENING_WH), Vec::new()),
                "{context}"
            );
        }
    }
}

#[test]
fn replaced_transfer_to_a_stopped_charger_voids_no_final_transfer_from_it() {
    const STOPPED: ChargerId = ChargerId(3);
    let (incoming_wh, outgoing_wh) = (10_000, 30_000);
    let build_row = |sent_wh, transfer: Option<(ChargerId, u32)>| AccountRow {
        log_length: 1,
        escrow_wh: OPENING_WH - sent_wh,
        deposited_wh: OPENING_WH,
        incoming: Vec::from_iter(transfer.map(|(log, amount_wh)| IncomingTransfer {
            source: EntryId { log, sequence: 0 },
            amount_wh,
            is_final: true,
        })),
        ..AccountRow::default()
    };
    let rows = [
        (HOME, build_row(incoming_wh, None)),
        (STOPPED, AccountRow { is_stopped: true, ..build_row(outgoing_wh, Some((HOME, incoming_wh))) }),
        (DESTINATION, build_row(0, Some((STOPPED, outgoing_wh)))),
    ];
    let totals_wh = vec![(ChargerId(1), 2 * OPENING_WH + incoming_wh - outgoing_wh)];
    let grant = Grant { driver: DriverId(0), kind: GrantKind::Replacement { stranded_at: STOPPED }, totals_wh };
    let grants = GrantList { grants: [(0, grant)].into(), record_end: 1, is_exhaustive: true };
    let mut cooperative = Cooperative::default();
    receive_report(&mut cooperative, HOME, AccountReport { rows: rows.into(), grants, ..AccountReport::default() });
    let balance = cooperative.phones[0].get_balance(cooperative.time);
    assert_eq!((balance.get_total_wh(), balance.stranded), (4 * i64::from(OPENING_WH), Vec::new()));
}
