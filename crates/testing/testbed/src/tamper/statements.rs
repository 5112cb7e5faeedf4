//! Statements that only a tampered charger signs.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_fba::QuorumSet;
use cowbridge_node::Node;
use cowbridge_protocol::{ChargerId, Claim, Evidence, Proof, Statement};
use rand::Rng;
use rand::seq::IndexedRandom;

type FalseClaims = BTreeMap<ChargerId, [Option<Claim>; 2]>;

/// Returns, per forked log, the heads in the proof against it and those that other voters back.
fn collect_conflicting_heads(node: &Node) -> BTreeMap<ChargerId, Vec<Claim>> {
    let mut heads: BTreeMap<ChargerId, Vec<Claim>> = BTreeMap::new();
    for (_, evidence) in node.list_seen_evidence() {
        if let Evidence::Proof(Proof::Conflict { shorter, longer, .. }) = evidence {
            let verified = [shorter, longer].map(|attestation| attestation.verify(node.get_replica().get_directory()));
            verified.into_iter().flatten().for_each(|(_, _, log, claim)| heads.entry(log).or_default().push(claim));
        }
    }
    for (&log, claims) in &mut heads {
        let explicit_claims =
            node.get_statements().list_statements().filter_map(|statement| statement.find_explicit_claim(log));
        claims.extend(explicit_claims.flat_map(|explicit| explicit.claims).flatten());
        claims.sort_unstable();
        claims.dedup();
    }
    heads
}

/// Backs a random branch of each forked log, under a fresh counter. A charger that can expect no fork shows different
/// statements under `previous_counter` instead.
pub(super) fn sign_double_vote(
    node: &mut Node,
    expects_fork: bool,
    previous_counter: Option<u32>,
    rng: &mut impl Rng,
) -> Option<Arc<Statement>> {
    if !expects_fork {
        let omitted_log = rng.random_range(0..node.get_replica().count_logs());
        return node.sign_false_statement(
            &FalseClaims::from([(ChargerId(omitted_log), [None; 2])]),
            None,
            previous_counter,
        );
    }
    let back_branch = |(log, heads): (ChargerId, Vec<Claim>)| {
        let head = heads.choose(rng).copied();
        // An accept counts as a vote too, and also towards blocking sets.
        (log, if rng.random_ratio(1, 4) { [head, None] } else { [None, head] })
    };
    let false_claims = FalseClaims::from_iter(collect_conflicting_heads(node).into_iter().map(back_branch));
    if false_claims.is_empty() { None } else { node.sign_false_statement(&false_claims, None, None) }
}

/// Claims to have accepted heads of random logs that nobody signed, at times with a quorum set of one random charger.
pub(super) fn sign_fabricated_statement(node: &mut Node, rng: &mut impl Rng) -> Option<Arc<Statement>> {
    let replica = node.get_replica();
    let fabricate_claim = |_| {
        let log = ChargerId(rng.random_range(0..replica.count_logs()));
        let held = replica.get_held_length(log);
        let length = *[1, held / 2, held, held + 1, held + 5_000, 1 << 29].choose(rng).expect("the array is not empty");
        (log, [None, Some(Claim { length, hash: rng.random() })])
    };
    let false_claims = (0..replica.count_logs().div_ceil(4)).map(fabricate_claim).collect();
    let quorum_set = rng
        .random::<bool>()
        .then(|| QuorumSet::new_flat(1, [ChargerId(rng.random_range(0..replica.count_logs() + 2))]));
    node.sign_false_statement(&false_claims, quorum_set.as_ref(), None)
}

/// Declares a quorum set of as many chargers as a statement can name, so that every charger that trusts this one asks
/// for all of their statements.
pub(super) fn sign_statement_naming_everyone(node: &mut Node) -> Option<Arc<Statement>> {
    let validators = Vec::from_iter(ChargerId::range(0..node.get_replica().count_logs().min(1_024)));
    node.sign_false_statement(&FalseClaims::new(), Some(&QuorumSet::new_flat(1, validators)), None)
}
