//! The first plan of a log, in a cooperative whose founding validators are installed late or never.

use std::borrow::Cow;
use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, UniformDraft};
use cowbridge_node::{Disks, provision_identity};
use cowbridge_office::{
    AlarmMonitor, ChargerLifecycle, Fleet, LedgerDuty, LogStarter, MemoryLease, Office, PlanPublisher, RecordRecovery,
    ValidatorPlanner, ValidatorSets,
};
use cowbridge_protocol::{ChargerId, Claim, DriverId, LedgerFormat, Operation, Scope, SegmentWriter, ValidatorPolicy};
use cowbridge_storage::MemoryDisk;

use crate::automatic_plans::{DAY_S, plan_validators, sell_daily};

/// Chargers 0 to 3 are the founding validators. Every set is 3 of 4, and so tolerates one Byzantine validator.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(12).defer_first_plans());
/// Chargers 8 and 9 are in valley-1, and 10 and 11 in valley-2.
static THREE_VALLEYS: LazyLock<Founding> =
    LazyLock::new(|| Founding::from_valley_sizes(&[8, 2, 2]).defer_first_plans());
/// The only Byzantine charger.
const TAMPERED: ChargerId = ChargerId(3);

/// Issues the keys of `chargers`, and lets the office see a sale at the first of them and react to it.
fn create_pilot(chargers: &[ChargerId]) -> Cooperative {
    create_pilot_of(&FOUNDING, chargers)
}

fn create_pilot_of(founding: &'static Founding, chargers: &[ChargerId]) -> Cooperative {
    let mut cooperative = Cooperative::new(founding);
    cooperative.hold_all_keys();
    chargers.iter().for_each(|&charger| cooperative.issue_key(charger));
    cooperative.buy_energy(DriverId(0), chargers[0], 1_000).unwrap();
    cooperative.run_relay_contact(chargers[0]);
    cooperative.send_courier_to_office();
    cooperative.office.run_duty(LedgerDuty::Validators, cooperative.time).unwrap();
    cooperative
}

fn publish_plan(cooperative: &mut Cooperative, validators: [ChargerId; 4]) {
    publish_valley_plan(cooperative, "valley", validators);
}

fn publish_valley_plan(cooperative: &mut Cooperative, valley: &str, validators: [ChargerId; 4]) {
    let plans = ValidatorSets::new(&cooperative.office)
        .draft_plans(&[(valley, &QuorumSet::new_flat(3, validators))].into(), true);
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans.unwrap(), cooperative.time).unwrap();
}

/// Lets `chargers`, which hear of nobody else but the office, vote on a branch of the tampered log.
fn show_branch(cooperative: &mut Cooperative, variant: u8, chargers: &[ChargerId], hears_office: bool) -> Branch {
    let mut branch = Branch::new(&FOUNDING, TAMPERED);
    branch.append_filler(1, variant);
    cooperative.replace_courier();
    if hears_office {
        cooperative.send_courier_to_office();
    }
    let (mut claims, quorum_set) = ([[None; 2]; 12], &QuorumSet::new_flat(3, ChargerId::range(0..4)));
    claims[TAMPERED] = [Some(branch.get_claim(1)); 2];
    let draft =
        UniformDraft { signer: TAMPERED, counter: variant.into(), quorum_set, claims: &claims, explicit_logs: &[] };
    for &charger in chargers {
        let node = cooperative.machines[charger].charger.get_node_mut();
        node.receive_segments(&branch.encode()).unwrap();
        node.receive_statement(FOUNDING.sign_statement(&draft).as_bytes(), cooperative.time).unwrap();
    }
    cooperative.gossip_among(chargers);
    branch
}

/// Returns the distinct, non-empty final prefixes of the tampered log.
fn list_final_branches(cooperative: &Cooperative) -> Vec<Claim> {
    let mut claims = Vec::new();
    for machine in &cooperative.machines {
        let claim = machine.list_final_claims()[TAMPERED];
        claims.extend((claim.length > 0 && !claims.contains(&claim)).then_some(claim));
    }
    claims
}

#[test]
fn restored_office_gives_no_log_a_second_first_plan() {
    let mut cooperative =
        create_pilot(&[ChargerId(4), ChargerId(5), ChargerId(6), ChargerId(7), ChargerId(8), ChargerId(9), TAMPERED]);
    let backup = cooperative.list_office_records();
    publish_plan(&mut cooperative, [TAMPERED, ChargerId(4), ChargerId(5), ChargerId(6)]);
    let branch = show_branch(&mut cooperative, 1, &[4, 5, 6].map(ChargerId), true);

    cooperative.restore_office();
    cooperative.hold_all_keys();
    RecordRecovery::new(&mut cooperative.office).restore_records(backup.into_iter(), cooperative.time).unwrap();
    cooperative.issue_key(ChargerId(10));
    publish_plan(&mut cooperative, [TAMPERED, ChargerId(7), ChargerId(8), ChargerId(9)]);
    cooperative.office.run_duty(LedgerDuty::Validators, cooperative.time).unwrap();
    cooperative.buy_energy(DriverId(1), ChargerId(10), 1_000).unwrap();
    show_branch(&mut cooperative, 2, &[7, 8, 9, 10].map(ChargerId), true);
    assert_eq!(list_final_branches(&cooperative), [branch.get_claim(1)]);
    assert_eq!(
        cooperative.machines[7].list_final_payments(ChargerId(10)).len(),
        1,
        "it starts the log whose key it has issued"
    );

    cooperative.buy_energy(DriverId(2), ChargerId(7), 1_000).unwrap();
    let honest = [4, 5, 6, 7, 8, 9, 10].map(ChargerId);
    (0..3).for_each(|_| cooperative.gossip_among(&honest));
    for machine in honest.map(|charger| &cooperative.machines[charger]) {
        assert_eq!(machine.list_final_claims()[TAMPERED], branch.get_claim(1));
        assert_eq!([4, 7, 10].map(ChargerId).map(|log| machine.list_final_payments(log).len()), [1; 3]);
    }
}

/// Two founding validators and a Byzantine one are a quorum, as 27 and 16 are in a set of 43 of 69.
#[test]
fn byzantine_validator_that_is_installed_late_completes_no_founding_quorum() {
    let mut cooperative = create_pilot(&[0, 1, 4, 5, 6, 7].map(ChargerId));
    publish_plan(&mut cooperative, [4, 5, 6, 7].map(ChargerId));
    cooperative.issue_key(TAMPERED);
    let branch = show_branch(&mut cooperative, 1, &[4, 5, 6, 7].map(ChargerId), true);
    show_branch(&mut cooperative, 2, &[ChargerId(0), ChargerId(1)], false);
    assert_eq!(list_final_branches(&cooperative), [branch.get_claim(1)]);
}

/// A statement does not say under which plan its signer has voted.
#[test]
fn honest_validators_that_are_installed_late_complete_no_founding_quorum() {
    let mut cooperative = create_pilot(&[0, 4, 5, 6, 7].map(ChargerId));
    publish_plan(&mut cooperative, [4, 5, 6, 7].map(ChargerId));
    [ChargerId(1), ChargerId(2), TAMPERED].into_iter().for_each(|charger| cooperative.issue_key(charger));
    let branch = show_branch(&mut cooperative, 1, &[4, 5, 6, 7].map(ChargerId), true);
    show_branch(&mut cooperative, 2, &[ChargerId(1), ChargerId(2)], true);
    for signer in [1, 2].map(ChargerId) {
        let source = cooperative.machines[signer].get_node();
        let statement = source.get_statements().get_statement(signer, Scope::Primary).unwrap().clone();
        let replica = source.get_replica();
        let segments =
            ChargerId::range(0..12).flat_map(|log| replica.read_segments(log, 0, replica.get_held_length(log)));
        let segment_bytes = SegmentWriter::encode_all(&Vec::from_iter(segments.map(Cow::into_owned)));
        let node = cooperative.machines[0].charger.get_node_mut();
        node.receive_segments(&segment_bytes).unwrap();
        node.receive_statement(statement.as_bytes(), cooperative.time).unwrap();
    }
    show_branch(&mut cooperative, 2, &[ChargerId(0)], false);
    assert_eq!(list_final_branches(&cooperative), [branch.get_claim(1)]);
}

/// The first entry cites the plan under which the log has started, and so begins no term.
#[test]
fn charger_leaves_a_losing_branch_that_forks_after_the_citation_of_the_first_plan() {
    let mut cooperative =
        create_pilot(&[ChargerId(0), ChargerId(4), ChargerId(5), ChargerId(6), ChargerId(7), TAMPERED]);
    publish_plan(&mut cooperative, [4, 5, 6, 7].map(ChargerId));
    let directory = cooperative.office.get_node().get_replica().get_directory();
    let record = directory.list_later_plans(TAMPERED).last().unwrap();
    let mut prefix = Branch::new(&FOUNDING, TAMPERED);
    prefix.append_operations(vec![Operation::SwitchPlan { record }], &[]);
    cooperative.send_courier_to_office();
    for (variant, chargers) in [(1, &[4, 5, 6, 7].map(ChargerId)[..]), (2, &[0].map(ChargerId))] {
        let mut branch = prefix.clone();
        branch.append_filler(1, variant);
        cooperative.machines[chargers[0]].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
        cooperative.gossip_among(chargers);
    }
    cooperative.gossip_among(&[0, 4, 5, 6, 7].map(ChargerId));
    assert_eq!(Vec::from_iter(list_final_branches(&cooperative).iter().map(|claim| claim.length)), [2]);
    assert_eq!(cooperative.machines[0].get_node().get_replica().get_final_length(TAMPERED), 2);
}

/// An echo crosses the citation of the first plan, as it never crosses a switch entry.
#[test]
fn validator_that_loses_its_data_goes_on_echoing_a_log_that_cites_its_first_plan() {
    let mut cooperative = create_pilot(&[0, 4, 5, 6, 7].map(ChargerId));
    publish_plan(&mut cooperative, [4, 5, 6, 7].map(ChargerId));
    cooperative.send_courier_to_office();
    cooperative.run_relay_contact(ChargerId(0));
    cooperative.run_relay_contact(ChargerId(0));
    cooperative.run_relay_contact(ChargerId(4));
    // Only the driver's phone has this sale, so the validator accepts the citation before its echo is back.
    cooperative.buy_energy(DriverId(1), ChargerId(0), 1_000).unwrap();
    cooperative.plug_in(DriverId(1), ChargerId(4), 0, usize::MAX);
    cooperative.machines[4].replace_data_disk(MemoryDisk::new());
    cooperative.gossip_among(&[4, 5, 6, 7].map(ChargerId));

    cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).unwrap();
    cooperative.gossip_among(&[0, 4, 5, 6].map(ChargerId));
    assert_eq!(cooperative.machines[0].list_final_payments(ChargerId(0)).len(), 3);
}

#[test]
fn founding_validators_start_without_a_contact_with_the_office() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.hold_all_keys();
    let chargers = [4, 0, 1, 2, 5].map(ChargerId);
    chargers.into_iter().for_each(|charger| cooperative.issue_key(charger));
    chargers.into_iter().for_each(|charger| _ = cooperative.buy_energy(DriverId(0), charger, 1_000).unwrap());
    cooperative.gossip_among(&chargers);
    for machine in chargers.map(|charger| &cooperative.machines[charger]) {
        assert_eq!(chargers.map(|log| machine.list_final_payments(log).len()), [1; 5]);
    }
}

/// Installs `charger`, and requires that its first sale becomes final among the `running` chargers.
#[track_caller]
fn assert_new_log_progresses(cooperative: &mut Cooperative, charger: ChargerId, running: &[ChargerId]) {
    cooperative.issue_key(charger);
    cooperative.buy_energy(DriverId(1), charger, 1_000).unwrap();
    cooperative.send_courier_to_office();
    cooperative.gossip_among(&[running, &[charger]].concat());
    assert_eq!(cooperative.machines[running[0]].list_final_payments(charger).len(), 1);
}

/// Returns a pilot in which all of valley-0 but charger 3 runs, under validators 4 to 7.
fn create_running_valley() -> Cooperative {
    let mut cooperative = create_pilot_of(&THREE_VALLEYS, &[4, 5, 6, 7].map(ChargerId));
    publish_valley_plan(&mut cooperative, "valley-0", [4, 5, 6, 7].map(ChargerId));
    ChargerId::range(0..3).for_each(|charger| cooperative.issue_key(charger));
    cooperative.send_courier_to_office();
    sell_daily(&mut cooperative, 1, 0..3);
    sell_daily(&mut cooperative, 1, 4..8);
    cooperative
}

#[test]
fn new_valley_does_not_start_under_a_founding_set_without_slack() {
    for is_retired in [false, true] {
        let mut cooperative = create_running_valley();
        if is_retired {
            ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(0), cooperative.time).unwrap();
        }
        assert_new_log_progresses(&mut cooperative, ChargerId(8), &[1, 2, 4, 5, 6, 7].map(ChargerId));
    }
}

/// `validators publish` also gives a plan to the valleys that have no charger yet, and nothing keeps those plans fit.
#[test]
fn new_valley_does_not_start_under_an_old_plan_whose_validators_are_gone() {
    for is_automatic in [false, true] {
        let mut cooperative = create_running_valley();
        let policy = ValidatorPolicy { is_automatic, valley_tolerance: 1 };
        ValidatorPlanner::new(&mut cooperative.office).set_validator_policy(policy, cooperative.time).unwrap();
        publish_valley_plan(&mut cooperative, "valley-1", [0, 1, 2, 4].map(ChargerId));
        if is_automatic {
            sell_daily(&mut cooperative, 6, 4..8);
        } else {
            ChargerId::range(0..2).for_each(|charger| {
                ChargerLifecycle::new(&mut cooperative.office).retire_charger(charger, cooperative.time).unwrap()
            });
        }
        assert_new_log_progresses(&mut cooperative, ChargerId(8), &[4, 5, 6, 7].map(ChargerId));
    }
}

#[test]
fn new_charger_does_not_start_under_a_plan_that_retirements_have_blocked() {
    // Charger 9 joins the valley of the blocked plan, and 10 is the first of its own.
    for charger in [9, 10] {
        let mut cooperative = create_running_valley();
        publish_valley_plan(&mut cooperative, "valley-1", [0, 1, 2, 4].map(ChargerId));
        assert_new_log_progresses(&mut cooperative, ChargerId(8), &[0, 1, 2, 4].map(ChargerId));
        ChargerId::range(0..2).for_each(|charger| {
            ChargerLifecycle::new(&mut cooperative.office).retire_charger(charger, cooperative.time).unwrap()
        });
        assert_new_log_progresses(&mut cooperative, ChargerId(charger), &[4, 5, 6, 7].map(ChargerId));
    }
}

#[test]
fn retired_key_completes_no_founding_quorum() {
    let mut cooperative = create_pilot(&[4, 0, 1].map(ChargerId));
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(ChargerId(0), cooperative.time).unwrap();
    cooperative.issue_key(ChargerId(2));
    cooperative.send_courier_to_office();
    [1, 2]
        .map(ChargerId)
        .into_iter()
        .for_each(|charger| _ = cooperative.buy_energy(DriverId(0), charger, 100).unwrap());
    cooperative.gossip_among(&[1, 2, 4].map(ChargerId));
    cooperative.send_courier_to_office();
    plan_validators(&mut cooperative);
    cooperative.gossip_among(&[1, 2, 4].map(ChargerId));
    assert_eq!(cooperative.machines[1].list_final_payments(ChargerId(4)).len(), 1);
}

#[test]
fn timeout_of_a_first_plan_starts_when_the_office_sees_the_first_entry() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    cooperative.hold_all_keys();
    ChargerId::range(4..7).for_each(|charger| cooperative.issue_key(charger));
    cooperative.time += 30 * DAY_S;
    for expected_count in [0, 0, 1] {
        sell_daily(&mut cooperative, 1, 4..5);
        cooperative.office.run_duty(LedgerDuty::Validators, cooperative.time).unwrap();
        assert_eq!(plan_validators(&mut cooperative).len(), expected_count, "time={}", cooperative.time);
    }
}

/// The tampered charger would decide all seven logs alone, and could refuse to hand them over.
#[test]
fn first_plan_waits_while_only_one_of_many_issued_chargers_reaches_the_office() {
    for (day_count, expected_count) in [(3, 0), (14, 1)] {
        let mut cooperative = create_pilot(&[
            TAMPERED,
            ChargerId(4),
            ChargerId(5),
            ChargerId(6),
            ChargerId(7),
            ChargerId(8),
            ChargerId(9),
        ]);
        cooperative.time += day_count * DAY_S;
        assert_eq!(plan_validators(&mut cooperative).len(), expected_count, "day_count={day_count}");
    }
}

/// Release 0.2.0 has started every log under the founding set, so the office signs no first plan by itself.
#[test]
fn alarm_names_the_command_that_starts_a_pilot_of_an_earlier_release() {
    static UNDEFERRED: LazyLock<Founding> = LazyLock::new(|| Founding::new(12));
    for (founding, expects_command) in [(&*UNDEFERRED, true), (&*FOUNDING, false)] {
        let cooperative = create_pilot_of(founding, &[ChargerId(4), ChargerId(5)]);
        let alarms = AlarmMonitor::new(&cooperative.office).list_alarms(cooperative.time);
        assert_eq!(alarms[0].message.contains("office validators start"), expects_command, "{alarms:?}");
    }
}

#[test]
fn unissued_chargers_do_not_hold_up_an_activation() {
    let cooperative = create_pilot(&[ChargerId(4), ChargerId(5)]);
    let chargers = Fleet::new(&cooperative.office).list_chargers_without(LedgerFormat::VERSION_3);
    assert!(
        chargers.contains(&ChargerId(5)) && chargers.iter().all(|id| [4, 5].map(ChargerId).contains(id)),
        "{chargers:?}"
    );
}

/// Boots the office on `[data, secure]`, without a mirror. A file system snapshot preserves the directory's ID.
fn boot_office(cooperative: &mut Cooperative, [data, secure]: [MemoryDisk; 2], directory_id: u8, random: u32) {
    let (disks, policy) =
        (Disks { data: Box::new(data), secure: Box::new(secure) }, cooperative.office.get_node().get_policy().clone());
    cooperative.office = Office::open(cooperative.founding.network.clone(), policy, disks, cooperative.time).unwrap();
    cooperative.office.lease_epoch_from(MemoryLease::new(random));
    cooperative.hold_all_keys();
    LogStarter::new(&mut cooperative.office).bind_directory([directory_id; _], true);
    cooperative.office.note_missing_mirror().unwrap();
}

/// The office publishes a first plan, returns to its earlier disks, and publishes another. The tampered charger shows
/// each plan's validators one branch.
#[test]
fn rolled_back_office_gives_no_log_a_second_first_plan() {
    for keeps_directory_id in [false, true] {
        let (mut cooperative, mut disks) = (Cooperative::new(&FOUNDING), [MemoryDisk::new(), MemoryDisk::new()]);
        provision_identity(&mut disks[1], &FOUNDING.office_identity).unwrap();
        boot_office(&mut cooperative, disks.clone(), 0, 1);
        ChargerId::range(3..10).for_each(|charger| cooperative.issue_key(charger));
        let (snapshot, mut final_claims) = (disks.each_ref().map(MemoryDisk::copy_contents), Vec::new());
        for (variant, first_validator) in [(1, 4), (2, 7)] {
            let validators = Vec::from_iter(ChargerId::range(first_validator..first_validator + 3));
            publish_plan(&mut cooperative, [TAMPERED, validators[0], validators[1], validators[2]]);
            let mut branch = Branch::new(&FOUNDING, TAMPERED);
            branch.append_filler(1, variant);
            cooperative.replace_courier();
            cooperative.send_courier_to_office();
            let node = cooperative.machines[validators[0]].charger.get_node_mut();
            node.receive_segments(&branch.encode()).unwrap();
            node.commit(cooperative.time).unwrap();
            cooperative.gossip_among(&validators);
            final_claims.push(cooperative.machines[validators[0]].list_final_claims()[TAMPERED]);
            let disks = snapshot.each_ref().map(MemoryDisk::copy_contents);
            boot_office(&mut cooperative, disks, u8::from(!keeps_directory_id), 2);
        }
        final_claims.retain(|claim| claim.length > 0);
        final_claims.dedup();
        assert_eq!(final_claims.len(), 1, "keeps_directory_id={keeps_directory_id}");
        let unstarted = &ValidatorSets::new(&cooperative.office).list_validators()[0].unstarted;
        assert_eq!(unstarted.len(), 7, "keeps_directory_id={keeps_directory_id}");
    }
}
