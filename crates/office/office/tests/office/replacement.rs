use cowbridge_office::{ChargerLifecycle, Replacements};
use cowbridge_protocol::ChargerId;
use cowbridge_storage::MemoryDisk;

use crate::cooperative::{ALL_CHARGERS, Cooperative, VOTERS};

#[test]
fn replaces_each_unit_once_and_only_after_a_quorum_has_stopped() {
    let mut cooperative = Cooperative::new();
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000), (ChargerId(5), 1_000)]);
    cooperative.charge(&phone, 4, 3_000, 3_000);
    cooperative.spread_updates(&ALL_CHARGERS);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(4), cooperative.time).unwrap();
    cooperative.spread_updates(&[0, 1]);
    assert_eq!(cooperative.replace_stranded_credit(), 0);
    assert_eq!(Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap()[0].waiting_wh, 7_000);
    cooperative.spread_updates(&[0, 1, 2]);
    assert_eq!(cooperative.replace_stranded_credit(), 7_000);
    assert_eq!(cooperative.replace_stranded_credit(), 0);
    cooperative.restart_office(MemoryDisk::new());
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.replace_stranded_credit(), 0);
    assert_eq!(cooperative.get_terms_wh(), [11_000, 3_000, 8_000, 0, 0]);
    assert_eq!(cooperative.pay(&phone, 5, 20_000).unwrap().terms.paid_wh, 8_000);
}

#[test]
fn replaces_grants_and_transfers_that_arrive_later() {
    let mut cooperative = Cooperative::new();
    let mut phone = cooperative.enroll_phone(&[(ChargerId(5), 10_000)]);
    cooperative.charge(&phone, 5, 1_000, 1_000);
    cooperative.transfer(ChargerId(5), ChargerId(4), 2_500);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(4), cooperative.time).unwrap();
    cooperative.spread_updates(&VOTERS);
    assert_eq!(cooperative.replace_stranded_credit(), 0);
    cooperative.top_up(&mut phone, &[(ChargerId(4), 700)]);
    assert_eq!(cooperative.replace_stranded_credit(), 700);
    cooperative.spread_updates(&ALL_CHARGERS);
    assert_eq!(cooperative.replace_stranded_credit(), 2_500);
    assert_eq!(cooperative.get_terms_wh(), [10_700, 1_000, 9_700, 0, 0]);
}

#[test]
fn leaves_in_doubt_what_a_backed_prefix_has_spent() {
    let mut cooperative = Cooperative::new();
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000), (ChargerId(5), 1_000)]);
    cooperative.charge(&phone, 4, 6_000, 1_000);
    cooperative.spread_updates(&[4, 0, 1]);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(4), cooperative.time).unwrap();
    cooperative.spread_updates(&[2, 3]);
    cooperative.spread_updates(&VOTERS);
    assert_eq!(cooperative.replace_stranded_credit(), 4_000);
    assert_eq!(cooperative.get_terms_wh(), [11_000, 0, 5_000, 0, 6_000]);
}

#[test]
fn leaves_the_last_refund_in_doubt_because_a_lagging_charger_may_lack_the_close() {
    let mut cooperative = Cooperative::new();
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000), (ChargerId(5), 1_000)]);
    cooperative.charge(&phone, 4, 6_000, 1_000);
    cooperative.spread_updates(&ALL_CHARGERS);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(4), cooperative.time).unwrap();
    cooperative.spread_updates(&VOTERS);
    assert_eq!(cooperative.replace_stranded_credit(), 4_000);
    assert_eq!(cooperative.get_terms_wh(), [11_000, 1_000, 5_000, 0, 5_000]);
}

#[test]
fn replaces_the_lowest_escrow_over_both_branches_of_a_fork() {
    for [first_wh, second_wh] in [[2_000, 7_000], [7_000, 2_000]] {
        let mut cooperative = Cooperative::new();
        let phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000), (ChargerId(5), 1_000)]);
        let twin = cooperative.install_charger(ChargerId(4));
        cooperative.charge(&phone, 4, first_wh, first_wh);
        cooperative.charge(&phone, twin, second_wh, second_wh);
        cooperative.spread_partitioned_updates(&[twin, 2, 3]);
        cooperative.spread_updates(&[4, 0, 1]);
        cooperative.spread_updates(&VOTERS);
        assert!(!cooperative.office.get_node().is_active(ChargerId(4)));
        assert_eq!(cooperative.replace_stranded_credit(), 3_000);
        assert_eq!(cooperative.get_terms_wh(), [11_000, 0, 4_000, 0, 7_000]);
    }
}

#[test]
fn ignores_a_branch_that_conflicts_with_the_final_one() {
    let mut cooperative = Cooperative::new();
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000), (ChargerId(5), 1_000)]);
    let twin = cooperative.install_charger(ChargerId(4));
    cooperative.charge(&phone, 4, 2_000, 2_000);
    cooperative.charge(&phone, twin, 7_000, 7_000);
    cooperative.spread_partitioned_updates(&[twin, 3]);
    cooperative.spread_updates(&[4, 0, 1, 2]);
    cooperative.spread_updates(&VOTERS);
    assert_eq!(cooperative.replace_stranded_credit(), 8_000);
    assert_eq!(cooperative.get_terms_wh(), [11_000, 2_000, 9_000, 0, 0]);
}

#[test]
fn lists_a_payment_without_a_close() {
    let mut cooperative = Cooperative::new();
    let phone = cooperative.enroll_phone(&[(ChargerId(4), 10_000)]);
    cooperative.pay(&phone, 4, 4_000).unwrap();
    cooperative.spread_updates(&ALL_CHARGERS);
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(4), cooperative.time).unwrap();
    cooperative.spread_updates(&VOTERS);
    assert_eq!(cooperative.replace_stranded_credit(), 6_000);
    let stranded = Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap();
    assert_eq!(Vec::from_iter(stranded.iter().map(|credit| (credit.in_doubt_wh, credit.unclosed_wh))), [(0, 4_000)]);
}
