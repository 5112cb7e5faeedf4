//! Copies of the office, and records that return to one.

use std::mem::swap;

use cowbridge_office::{
    AccountKeys, Balances, ChargerLifecycle, Conflict, CreditPositions, Destinations, HostEvent, HostEventKind,
    MemoryLease, Office, OfficeError, RecordRecovery, RecordStatus,
};
use cowbridge_protocol::{ChargerId, ChargerInfo, DriverId, GrantValue, Operation, TopUpRequest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cooperative::{ALL_CHARGERS, Cooperative, VOTERS};

/// Returns a copy of the office on another machine, which draws `random` for its epochs.
fn copy_office(cooperative: &Cooperative, random: u32) -> Office {
    let mut office = cooperative.open_office_copy();
    office.lease_epoch_from(MemoryLease::new(random));
    office
}

#[test]
fn grant_of_a_stale_copy_adds_to_the_lost_one_that_the_wallet_sends_along() {
    let mut cooperative = Cooperative::new();
    let mut phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    let copy = copy_office(&cooperative, 1);
    cooperative.top_up(&mut phone, &[(ChargerId(4), 35_000)]);
    cooperative.office = copy;
    let request = TopUpRequest { parts_wh: vec![(ChargerId(4), 8_000)], ..phone.request_top_up(0, 0) };
    phone.apply_update(&cooperative.office.top_up(&request, "new", cooperative.time).unwrap()).unwrap();
    assert_eq!(RecordStatus::new(&cooperative.office).list_foreign_records(), [2]);
    cooperative.charge(&phone, 4, 53_000, 53_000);
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.get_terms_wh(), [53_000, 53_000, 0, 0, 0]);
    assert_eq!(
        (
            RecordRecovery::new(&mut cooperative.office).sign_corrections(0).unwrap(),
            RecordStatus::new(&cooperative.office).find_conflict()
        ),
        (0, None)
    );
}

#[test]
fn grant_value_and_payee_return_to_a_stale_copy_through_chargers_that_cannot_read_the_payee() {
    let mut cooperative = Cooperative::new();
    let mut phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    let copy = copy_office(&cooperative, 1);
    let request = TopUpRequest { parts_wh: vec![(ChargerId(4), 8_000)], ..phone.request_top_up(0, 0) };
    let value = Some(GrantValue { value_minor: 320, repaid_minor: 1_680 });
    cooperative.office.sign_top_up(&request, "lost", value, 60).unwrap();
    let events = [HostEvent { time: 60, kind: HostEventKind::Handover { payee: "Hotel Post".into(), held_length: 7 } }];
    cooperative.office.sign_host_events(ChargerId(4), &events, 60).unwrap();
    cooperative.visit_office(&mut phone);
    cooperative.visit_charger(&mut phone, 4, 0);

    cooperative.office = copy;
    let mut courier = cooperative.create_phone();
    cooperative.visit_charger(&mut courier, 4, 0);
    cooperative.visit_office(&mut courier);
    let office = &cooperative.office;
    assert_eq!(office.find_top_up("lost").unwrap().unwrap().1.value, value);
    let (number, charger) = office.list_host_records()[0];
    assert_eq!((charger, office.read_host_events(number)), (ChargerId(4), events.into()));

    let replica = cooperative.chargers[4].get_node().get_replica();
    let (record, network) = (replica.read_record(number).unwrap(), replica.get_directory().get_network());
    let data = record.value.read_with_metadata(network, replica.get_ledger_keys()).unwrap().1.unwrap().office_data;
    assert!(!data.is_empty() && !data.windows(5).any(|bytes| bytes == b"Hotel"), "data={data:?}");
}

#[test]
fn correction_states_the_sum_of_two_grants_from_one_base() {
    let mut cooperative = Cooperative::new();
    let mut phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    let copy = copy_office(&cooperative, 1);
    cooperative.top_up(&mut phone, &[(ChargerId(4), 35_000)]);
    cooperative.charge(&phone, 4, 45_000, 45_000);
    cooperative.office = copy;
    cooperative.top_up(&mut phone, &[(ChargerId(4), 8_000)]);
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.get_terms_wh(), [53_000, 45_000, 8_000, 0, 0]);
    assert_eq!(
        [(); 2].map(|()| RecordRecovery::new(&mut cooperative.office).sign_corrections(cooperative.time).unwrap()),
        [1, 0]
    );
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.pay(&phone, 4, 20_000).unwrap().terms.paid_wh, 8_000);
}

#[test]
fn stale_copy_gives_a_new_driver_no_lost_number() {
    let mut cooperative = Cooperative::new();
    let copy = copy_office(&cooperative, 1);
    let lost_phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    cooperative.office = copy;
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 3_000)]);
    let paid_wh = [&phone, &lost_phone].map(|phone| cooperative.pay(phone, 4, 20_000).unwrap().terms.paid_wh);
    assert_eq!(paid_wh, [3_000, 10_000]);
    cooperative.spread_updates(&ALL_CHARGERS);
    let balances = Balances::new(&mut cooperative.office).list_balances().unwrap();
    assert_eq!(Vec::from_iter(balances.iter().map(|balance| balance.spent_wh)), [10_000, 3_000]);
}

#[test]
fn grant_that_returns_alone_is_booked_with_its_own_amount() {
    let mut cooperative = Cooperative::new();
    let mut phone = cooperative.enroll_phone(&[(ChargerId(4), 1_000)]);
    let mut copy = copy_office(&cooperative, 1);
    [2_000, 4_000].into_iter().for_each(|amount_wh| cooperative.top_up(&mut phone, &[(ChargerId(4), amount_wh)]));
    for (number, amount_wh, missing_wh) in [(3, 4_000, 2_000), (2, 2_000, 0)] {
        RecordRecovery::new(&mut copy)
            .restore_records(cooperative.office.read_signed_record(number).into_iter(), 0)
            .unwrap();
        assert_eq!(copy.get_registry().unwrap().find_grant(number).unwrap().1.sum_amount_wh(), amount_wh);
        assert_eq!(
            (
                copy.get_member(DriverId(0)).unwrap().sum_missing_wh(),
                CreditPositions::new(&copy).sum_granted_wh(DriverId(0))
            ),
            (missing_wh, 7_000)
        );
        assert_eq!(RecordStatus::new(&copy).count_missing_records(), number - 2);
    }
}

#[test]
fn both_of_two_live_offices_report_the_other() {
    let mut cooperative = Cooperative::new();
    let mut phone = cooperative.enroll_phone(&[(ChargerId(4), 1_000)]);
    let mut other = copy_office(&cooperative, 1);
    for _ in 0..4 {
        cooperative.top_up(&mut phone, &[(ChargerId(4), 1_000)]);
        cooperative.spread_updates(&VOTERS);
        swap(&mut cooperative.office, &mut other);
    }
    for office in [&mut cooperative.office, &mut other] {
        assert!(matches!(RecordStatus::new(office).find_conflict(), Some(Conflict::SecondOffice { .. })));
        RecordRecovery::new(office).accept_records(cooperative.time).unwrap();
        assert_eq!(
            (RecordStatus::new(office).find_conflict(), RecordStatus::new(office).list_foreign_records()),
            (None, Vec::new())
        );
    }
}

#[test]
fn lost_key_that_overrides_a_later_block_is_reported() {
    let mut cooperative = Cooperative::new();
    cooperative.enroll_phone(&[(ChargerId(4), 1_000)]);
    let restored = copy_office(&cooperative, 1);
    cooperative.office = copy_office(&cooperative, 2);
    let key = cooperative.create_phone().get_public_key();
    AccountKeys::new(&mut cooperative.office).replace_key(DriverId(0), key, 0).unwrap();
    cooperative.spread_updates(&VOTERS);
    cooperative.office = restored;
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(0), 1).unwrap();
    cooperative.spread_updates(&VOTERS);
    assert_eq!(
        RecordStatus::new(&cooperative.office).find_conflict(),
        Some(Conflict::OverriddenKey { driver: DriverId(0) })
    );
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(0), 2).unwrap();
    assert_eq!(cooperative.office.get_member(DriverId(0)).unwrap().key, None);
}

#[test]
fn key_that_two_copies_enroll_keeps_its_channel() {
    let mut cooperative = Cooperative::new();
    cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    let (copy, mut phone) = (copy_office(&cooperative, 1), cooperative.create_phone());
    phone
        .apply_update(
            &AccountKeys::new(&mut cooperative.office).replace_key(DriverId(0), phone.get_public_key(), 0).unwrap(),
        )
        .unwrap();
    cooperative.charge(&phone, 4, 1_000, 1_000);
    cooperative.office = copy;
    let record = AccountKeys::new(&mut cooperative.office)
        .replace_key(DriverId(0), phone.get_public_key(), 0)
        .unwrap()
        .key_record
        .unwrap()
        .value
        .number;
    cooperative.spread_updates(&ALL_CHARGERS);
    cooperative.charge(&phone, 4, 1_000, 1_000);
    // Binding it again would let the charger replay the channel's opening and links.
    let node = cooperative.chargers[4].get_node_mut();
    let error = node.append_entry(vec![Operation::BindKey { account: 0, record }], &[], 0).unwrap_err();
    assert!(error.to_string().contains("adds nothing"), "{error}");
}

fn enroll_charger(office: &mut Office, name: u8) -> u32 {
    let key = cowbridge_protocol::SecretKey::from([name; 32]).get_public_key();
    let info =
        ChargerInfo { name: format!("added-{name}"), key, valley: "V".into(), position: None, daily_sessions: 0.0 };
    ChargerLifecycle::new(office).enroll_charger(info, 0).unwrap().0.0
}

#[test]
fn charger_index_that_two_copies_enroll_is_retired_and_reported_until_the_office_resumes() {
    let mut cooperative = Cooperative::new();
    let mut offices = std::collections::BTreeMap::new();
    let find_collision = |name| {
        let mut office = copy_office(&cooperative, u32::from(name));
        let charger = enroll_charger(&mut office, name);
        Some((charger, offices.insert(charger, office)?))
    };
    let (charger, first_office) = (0..=u8::MAX).find_map(find_collision).unwrap();
    let charger = ChargerId(charger);
    for office in [first_office, offices.remove(&charger.0).unwrap()] {
        cooperative.office = office;
        cooperative.spread_updates(&VOTERS);
    }
    assert_eq!(RecordStatus::new(&cooperative.office).find_conflict(), Some(Conflict::ReusedChargerIndex { charger }));
    assert!(!Destinations::new(&cooperative.office).can_hold_credit(charger));
    RecordRecovery::new(&mut cooperative.office).accept_records(0).unwrap();
    assert_eq!(cooperative.open_office_copy().find_hold(false), None);
}

#[test]
fn request_with_a_damaged_record_is_refused_and_raises_no_conflict() {
    let mut cooperative = Cooperative::new();
    let mut request = cooperative.enroll_phone(&[(ChargerId(4), 1_000)]).request_top_up(0, 0);
    std::sync::Arc::make_mut(&mut request.records[0]).value.body[0] ^= 1;
    assert!(matches!(
        RecordRecovery::new(&mut cooperative.office).receive_request(&request, 0),
        Err(OfficeError::InvalidRecord(0))
    ));
    assert_eq!(RecordStatus::new(&cooperative.office).find_conflict(), None);
}

#[test]
fn record_signed_before_a_restart_leaves_with_the_first_phone() {
    let mut cooperative = Cooperative::new();
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 1_000)]);
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(0), cooperative.time).unwrap();
    cooperative.restart_office(cooperative.office_data_disk.clone());
    let mut courier = cooperative.create_phone();
    cooperative.visit_office(&mut courier);
    cooperative.visit_charger(&mut courier, 4, 0);
    assert_eq!(cooperative.pay(&phone, 4, 1_000), Err(cowbridge_sync::Refusal::AccountBlocked));
}

#[test]
fn random_copies_grant_exactly_what_was_bought() {
    for seed in 0..10 {
        let (mut random, mut cooperative) = (ChaCha8Rng::seed_from_u64(seed), Cooperative::new());
        let (mut phone, mut bought_wh) =
            (cooperative.enroll_phone(&[(ChargerId(4), 100), (ChargerId(5), 100)]), [100; 2]);
        let mut others = vec![copy_office(&cooperative, random.random())];
        for _ in 0..40 {
            let index = random.random_range(0..others.len());
            match random.random_range(0..8) {
                0 => others.push(copy_office(&cooperative, random.random())),
                1 | 2 => swap(&mut cooperative.office, &mut others[index]),
                3 => {
                    let numbers = others[index].get_registry().unwrap().list_applied_records().iter();
                    let records =
                        numbers.filter(|_| random.random()).map(|&number| others[index].read_signed_record(number));
                    RecordRecovery::new(&mut cooperative.office).restore_records(records.flatten(), 0).unwrap();
                }
                4 => _ = RecordRecovery::new(&mut cooperative.office).sign_corrections(cooperative.time).unwrap(),
                _ => {
                    let (index, amount_wh) = (random.random_range(0..2), random.random_range(1..5_000));
                    cooperative.top_up(&mut phone, &[(ChargerId(4 + index), amount_wh)]);
                    bought_wh[index as usize] += amount_wh;
                }
            }
            let totals_wh = cooperative.office.get_member(DriverId(0)).unwrap().totals_wh.values();
            assert!(totals_wh.zip(&bought_wh).all(|(total_wh, bought_wh)| total_wh <= bought_wh), "seed={seed}");
        }
        for other in others {
            cooperative.spread_updates(&[0]);
            cooperative.office = other;
        }
        cooperative.spread_updates(&[0]);
        RecordRecovery::new(&mut cooperative.office).sign_corrections(cooperative.time).unwrap();
        cooperative.spread_updates(&[4, 5]);
        let paid_wh = [4, 5].map(|charger| cooperative.pay(&phone, charger, 400_000).unwrap().terms.paid_wh);
        assert_eq!(paid_wh, bought_wh, "seed={seed}");
        cooperative.spread_updates(&ALL_CHARGERS);
        let sum_wh = i64::from(bought_wh[0] + bought_wh[1]);
        assert_eq!(cooperative.get_terms_wh(), [sum_wh, sum_wh, 0, 0, 0], "seed={seed}");
    }
}
