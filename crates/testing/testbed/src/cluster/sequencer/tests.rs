use std::collections::BTreeMap;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::EventKind;
use crate::cluster::Timeouts;

const CUT_OFF_HOST: usize = 2;

/// Random steps, over a network that loses, duplicates and reorders datagrams. A round lasts one heartbeat interval.
struct Replay {
    seed: u64,
    host_count: usize,
    /// The first third are servers.
    party_count: usize,
    step_count: u32,
    step_interval_s: i64,
    max_overlap_s: i64,
    /// The rounds in which `CUT_OFF_HOST` is cut off.
    partition: Range<u64>,
}

#[derive(Default)]
struct Outcome {
    /// In order of completion, each with its round.
    served: Vec<(Step, u64)>,
    failed: Vec<Step>,
    max_datagram_count_per_round: usize,
}

impl Replay {
    fn new(seed: u64) -> Self {
        Self {
            seed,
            host_count: 3,
            party_count: 12,
            step_count: 300,
            step_interval_s: 1_000,
            max_overlap_s: 0,
            partition: 0..0,
        }
    }

    fn run_steps(&self) -> Outcome {
        let Self { seed, host_count, party_count, max_overlap_s, .. } = *self;
        let (mut random, server_count) = (ChaCha8Rng::seed_from_u64(seed), party_count / 3);
        let [peer, host_loss, join] = [10, 180, 100_000].map(Duration::from_secs);
        let timeouts = Timeouts { peer, host_loss, join, max_overlap_s, ..Timeouts::default() };
        let steps = Vec::from_iter((0..self.step_count).map(|event| Step {
            event,
            time: i64::from(event) * self.step_interval_s,
            kind: EventKind::OfficeRound,
            client: random.random_range(server_count..party_count),
            server: Some(random.random_range(0..server_count)),
            max_turn_length: if event % 10 > 0 { 8 } else { 1 },
        }));
        let party_hosts = Vec::from_iter((0..party_count).map(|party| party % host_count));
        let shares =
            Vec::from_iter((0..host_count).map(|host| Steps::select(steps.iter().copied(), &party_hosts, host)));
        let mut hosts = Vec::from_iter(shares.iter().enumerate().map(|(host, share)| {
            Sequencer::new(share, &party_hosts, host, &vec![0; party_count], Peers::new(host, host_count, timeouts))
        }));
        (0..server_count).for_each(|server| hosts[party_hosts[server]].set_port(server, Some(1)));
        let (mut in_flight, mut ended_events, mut outcome) = (Vec::new(), BTreeSet::new(), Outcome::default());
        for round in 0.. {
            assert!(round < 10_000, "seed={seed} did not finish");
            let mut datagrams = BTreeMap::<_, Vec<Notice>>::new();
            for (source, host) in hosts.iter_mut().enumerate() {
                host.handle_tick(timeouts.get_heartbeat_interval());
                for action in std::mem::take(&mut host.actions) {
                    match action {
                        Action::Run(Task { event, server_port }) => {
                            // At the end of a partition, the server may time out while the client connects.
                            match server_port.filter(|_| !ended_events.contains(&event)) {
                                Some(_) => outcome.served.push((steps[event as usize], round)),
                                None => outcome.failed.push(steps[event as usize]),
                            }
                            host.complete_task(event);
                        }
                        Action::Send { host, notice } => datagrams.entry((source, host)).or_default().push(notice),
                        Action::Journal { event, .. } => _ = ended_events.insert(event),
                    }
                }
            }
            if hosts.iter().all(|host| host.peers.get_frontier_time() == i64::MAX) {
                break;
            }
            outcome.max_datagram_count_per_round = outcome.max_datagram_count_per_round.max(datagrams.len());
            in_flight.extend(datagrams.into_iter().map(|((source, destination), notices)| {
                (source, destination, round, hosts[source].peers.build_header(destination), notices)
            }));
            in_flight.retain(|&(source, destination, counter, ref header, ref notices)| {
                let is_cut = self.partition.contains(&round) && [source, destination].contains(&CUT_OFF_HOST);
                if !is_cut && random.random_bool(0.7) {
                    hosts[destination].peers.note_header(source, header.clone());
                    notices.iter().for_each(|&notice| hosts[destination].handle_notice(source, (0, counter), notice));
                }
                random.random_bool(0.5)
            });
        }
        assert_eq!(outcome.served.len() + outcome.failed.len(), steps.len(), "seed={seed}");
        (0..party_count).for_each(|party| self.assert_order(party, &outcome.list_served_steps(party)));
        outcome
    }

    fn assert_order(&self, party: usize, steps: &[Step]) {
        for (index, first) in steps.iter().enumerate() {
            for second in steps[index..].iter().filter(|second| second.time < first.time) {
                let may_overtake = first.server == Some(party) && first.max_turn_length.min(second.max_turn_length) > 1;
                assert!(
                    may_overtake && first.time - second.time < self.max_overlap_s,
                    "seed={} party={party}",
                    self.seed
                );
            }
        }
    }

    fn crosses_partition(&self, step: &Step) -> bool {
        step.list_parties().filter(|party| party % self.host_count == CUT_OFF_HOST).count() == 1
    }
}

impl Outcome {
    fn list_served_steps(&self, party: usize) -> Vec<Step> {
        let steps = self.served.iter().map(|&(step, _)| step);
        steps.filter(|step| step.list_parties().any(|other| other == party)).collect()
    }
}

#[test]
fn runs_every_event_in_order_over_a_lossy_network() {
    for seed in 0..10 {
        assert!(Replay::new(seed).run_steps().failed.is_empty(), "seed={seed}");
    }
}

#[test]
fn contacts_overtake_each_other_only_within_the_overlap() {
    for seed in 0..10 {
        let replay = Replay { max_overlap_s: 20_000, ..Replay::new(seed) };
        let outcome = replay.run_steps();
        assert!(outcome.failed.is_empty(), "seed={seed}");
        assert!(!outcome.list_served_steps(0).is_sorted_by_key(|step| step.event), "seed={seed}");
        let failed = Replay { partition: 50..200, ..replay }.run_steps().failed;
        assert!(!failed.is_empty() && failed.iter().all(|step| replay.crosses_partition(step)), "seed={seed}");
    }
}

#[test]
fn partition_fails_only_contacts_that_cross_it_within_the_drift() {
    for seed in 0..10 {
        let replay = Replay { partition: 50..200, ..Replay::new(seed) };
        let failed = replay.run_steps().failed;
        assert!(failed.iter().all(|step| replay.crosses_partition(step)), "seed={seed}");
        let times = Vec::from_iter(failed.iter().map(|step| step.time));
        let span_s = times.iter().max().unwrap() - times.iter().min().unwrap();
        assert!(span_s <= 2 * Timeouts::default().max_drift_s, "seed={seed}: span_s={span_s}");
    }
}

#[test]
fn others_finish_without_a_lost_host_and_it_catches_up_after_its_return() {
    for seed in 0..10 {
        let replay = Replay { partition: 50..2_000, ..Replay::new(seed) };
        let outcome = replay.run_steps();
        assert!(outcome.failed.iter().all(|step| replay.crosses_partition(step)), "seed={seed}");
        let mut late = outcome.served.iter().filter(|&&(_, round)| round >= replay.partition.end);
        assert!(late.all(|(step, _)| step.client % replay.host_count == CUT_OFF_HOST), "seed={seed}");
    }
}

#[test]
fn datagrams_per_host_do_not_grow_with_the_host_count() {
    let [few_hosts_count, many_hosts_count] = [50, 400].map(|host_count| {
        let (party_count, step_count) = (3 * host_count, 4 * host_count as u32);
        let replay = Replay { host_count, party_count, step_count, step_interval_s: 1, ..Replay::new(0) };
        replay.run_steps().max_datagram_count_per_round / host_count
    });
    assert!(4 * many_hosts_count < 5 * few_hosts_count, "{few_hosts_count} and {many_hosts_count} per host");
}
