//! The transitions of one ballot.

use cowbridge_fba::{Ballot, VotePhase};

fn create_ballot(voted: u32, accepted: u32) -> Ballot {
    let mut ballot = Ballot::default();
    ballot.extend_claim(VotePhase::Echoed, voted);
    ballot.extend_claim(VotePhase::Accepted, accepted);
    ballot
}

#[test]
fn stopped_ballot_accepts_and_finalizes_but_does_not_vote() {
    let mut ballot = create_ballot(2, 0);
    ballot.stop();
    ballot.extend_claim(VotePhase::Echoed, 9);
    ballot.extend_claim(VotePhase::Accepted, 4);
    ballot.finalize(9);
    assert_eq!((ballot.get_length(VotePhase::Echoed), ballot.get_backed(), ballot.get_finalized()), (2, 4, 4));
}

#[test]
fn switch_cuts_the_vote_to_the_fork_and_stops_voting() {
    let mut ballot = create_ballot(5, 2);
    assert!(!ballot.can_switch_branch(1, 9) && !ballot.can_switch_branch(3, 3));
    ballot.switch_branch(3, 4, [VotePhase::Echoed]);
    assert_eq!((ballot.get_length(VotePhase::Echoed), ballot.get_accepted(), ballot.is_stopped()), (3, 4, true));
}

#[test]
#[should_panic(expected = "cannot fork at 1")]
fn switch_below_the_accepted_length_panics() {
    create_ballot(5, 2).switch_branch(1, 9, [VotePhase::Echoed]);
}
