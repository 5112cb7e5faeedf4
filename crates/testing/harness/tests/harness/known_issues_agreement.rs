//! Open bugs of voting, plans and proofs. Each test first runs a control without the trigger, and expects only its last
//! assertion to fail. Remove `should_panic` together with the bug.

use std::sync::LazyLock;

use cowbridge_harness::{Cooperative, Founding, ScriptedPhone};
use cowbridge_protocol::{ChargerId, Scope};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, StatementPosition, Summary};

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
