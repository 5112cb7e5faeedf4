//! Open bugs of voting, plans and proofs. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, OPENING_WH, ScriptedPhone};
use cowbridge_office::RecordRecovery;
use cowbridge_protocol::{ChargerId, PublicRecord, Scope};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, StatementPosition, Summary};

use crate::successor_logs::{
    ALL, DRIVER, REACHABLE, SELLER, abandon_cut_off_quorum, append_transfer, create_running_cooperative,
    get_reissued_wh, run_days, sell_on_both_branches,
};
use crate::terminal_seals::{compute_excess_wh_after_return, converges_after_early_conviction, lose_validator_data};

static EIGHT_CHARGERS: LazyLock<Founding> = LazyLock::new(|| Founding::new(8));

#[test]
#[should_panic(expected = "a charger that no quorum set names publishes no statements")]
fn forged_interest_makes_no_charger_publish_statements() {
    let [control, is_voter] = [false, true].map(|is_forged| {
        let (mut cooperative, follower) = (Cooperative::new(&EIGHT_CHARGERS), ChargerId(7));
        let charger = &mut cooperative.machines[0].charger;
        let mut phone = ScriptedPhone::connect(&EIGHT_CHARGERS, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        let answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]);
        let Some(Message::Summary(wire)) = answers.unwrap().pop() else { panic!("the charger sent no summary") };
        let (signer, scope) = (follower, Scope::Primary);
        let interest = StatementPosition { signer, scope, counter: 0, fingerprint: 0, interest_age_hours: 1 };
        let summary = Summary { statements: Vec::from_iter(is_forged.then_some(interest)), ..Summary::default() };
        let wire = summary.encode(Some(&Summary::decode(*wire, None).unwrap()));
        phone.exchange(charger, &[Message::Summary(wire)]).unwrap();
        phone.disconnect(charger);
        cooperative.gossip_among(&[ChargerId(0), follower]);
        cooperative.machines[follower].get_node().get_status().is_voter
    });
    assert!(!control, "control");
    assert!(!is_voter, "a charger that no quorum set names publishes no statements");
}

#[test]
#[should_panic(expected = "the credit of a pending transfer is reissued")]
fn pending_transfer_of_an_abandoned_log_is_reissued() {
    let [control, reissued_wh] = [false, true].map(|has_transfer| {
        let mut cooperative = create_running_cooperative();
        cooperative.buy_energy(DRIVER, SELLER, 3_000).unwrap();
        if has_transfer {
            append_transfer(&mut cooperative);
        }
        abandon_cut_off_quorum(&mut cooperative);
        run_days(&mut cooperative, 3, &REACHABLE);
        get_reissued_wh(&cooperative, SELLER) + get_reissued_wh(&cooperative, ChargerId(5))
    });
    assert_eq!(control, 2 * i64::from(OPENING_WH) - 3_000, "control");
    assert_eq!(reissued_wh, control, "the credit of a pending transfer is reissued");
}

/// The control is a charger that has learnt of the decision first.
#[test]
#[should_panic(expected = "no charger holds a sale of reissued credit as final")]
fn cut_off_quorum_finalizes_no_sale_of_reissued_credit() {
    let mut cooperative = sell_on_both_branches(true);
    run_days(&mut cooperative, 3, &ALL);
    let [control, has_sale] = [5, 0]
        .map(|index| cooperative.machines[index].list_final_payments(SELLER).iter().any(|payment| payment.1 == DRIVER));
    assert!(!control, "control");
    assert!(!has_sale, "no charger holds a sale of reissued credit as final");
}

/// The restored office cannot know that the lost one has reissued nothing.
#[test]
#[should_panic(expected = "the other branch becomes final everywhere")]
fn other_branch_converges_after_a_restore_and_an_early_conviction() {
    assert!(converges_after_early_conviction(false), "control");
    assert!(converges_after_early_conviction(true), "the other branch becomes final everywhere");
}

/// The treasurer resumes although the seal has not come back. The control has it.
#[test]
#[should_panic(expected = "the office books no sale of reissued credit")]
fn restored_office_that_has_lost_the_seal_books_no_reissued_credit() {
    let [control, excess_wh] = [true, false].map(|has_seal| {
        let mut cooperative = sell_on_both_branches(true);
        lose_validator_data(&mut cooperative);
        let records = cooperative.list_office_records().into_iter();
        let records =
            records.filter(|it| has_seal || !matches!(it.value.read_public(), Some(PublicRecord::SealLog { .. })));
        cooperative.restore_office();
        RecordRecovery::new(&mut cooperative.office).restore_records(records, cooperative.time).unwrap();
        RecordRecovery::new(&mut cooperative.office).accept_records(cooperative.time).unwrap();
        cooperative.replace_courier();
        compute_excess_wh_after_return(&mut cooperative)
    });
    assert_eq!(control, 0, "control");
    assert_eq!(excess_wh, 0, "the office books no sale of reissued credit");
}
