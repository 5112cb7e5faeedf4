//! Checkpoints that only a tampered charger proposes or signs.

use cowbridge_node::Node;
use cowbridge_protocol::{Certificate, ChargerId, Checkpoint, Commitment, CommitmentTag, Hash, WireCertificate};
use cowbridge_sync::{CheckpointSubject, CheckpointUpdate, Message};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A tampered charger proposes again for its rounds among this many earlier ones.
const REUSED_ROUND_COUNT: u32 = 32;

fn sign_update(mut certificate: Certificate, is_whole: bool, signer: ChargerId, node: &Node) -> Message {
    certificate.sign(signer, &node.get_identity().secret_key, node.get_replica().get_directory());
    let WireCertificate { checkpoint, hashes, signatures } = certificate.to_wire(|_, _| true);
    Message::Checkpoint(CheckpointUpdate { subject: CheckpointSubject::New(checkpoint), is_whole, hashes, signatures })
}

/// Omits a log, or names entries that are not final or do not exist, another branch, or an unknown commitment. Returns the
/// hashes of the heads.
fn falsify_checkpoint(checkpoint: &mut Checkpoint, node: &Node, rng: &mut impl Rng) -> Vec<Hash> {
    let (replica, index, lie) =
        (node.get_replica(), rng.random_range(0..checkpoint.heads.len()), rng.random_range(0..6));
    let head = &mut checkpoint.heads[index];
    match lie {
        0 => _ = checkpoint.heads.remove(index),
        1 => head.prefix.length = replica.get_held_length(head.log),
        2 => head.prefix.length = u32::MAX,
        3 => checkpoint.commitments.push(Commitment {
            tag: CommitmentTag(u32::MAX),
            parameters: Vec::new(),
            hash: rng.random(),
        }),
        4 => checkpoint.commitments.iter_mut().for_each(|commitment| commitment.hash = rng.random()),
        _ => {}
    }
    let hashes = Vec::from_iter(checkpoint.heads.iter().enumerate().map(|(other_index, head)| {
        replica
            .get_hash(head.log, head.prefix.length)
            .filter(|_| (lie, other_index) != (5, index))
            .unwrap_or_else(|| rng.random())
    }));
    checkpoint.heads_digest = Checkpoint::digest_hashes(&hashes);
    hashes
}

/// Signs every held proposal unchecked. For one valley that it validates, it also shows each visitor another false
/// proposal, at times as a whole certificate.
pub(super) fn sign_false_checkpoints(node: &Node, id: ChargerId, time: i64) -> Vec<Message> {
    let mut rng = ChaCha8Rng::from_seed(node.get_identity().secret_key.derive("tampered checkpoints", &time));
    let (directory, valleys) = (node.get_replica().get_directory(), node.get_checkpoints().list_valleys());
    let unsigned = valleys.flat_map(|(_, held)| held.list_proposals()).filter(|proposal| !proposal.has_signer(id));
    let mut messages = Vec::from_iter(unsigned.map(|proposal| sign_update(proposal.clone(), false, id, node)));
    let validated = Vec::from_iter(directory.get_valleys().list_valleys().filter_map(|(index, valley)| {
        let validators =
            node.find_succession(*valley.logs.first()?)?.get_newest().federation.get_own_set().collect_nodes();
        validators.contains(&id).then_some((index, &valley.name, validators))
    }));
    let current_round = directory.get_roster().compute_round(time);
    let checkpoint = validated.choose(&mut rng).and_then(|(valley, name, validators)| {
        let mut rounds = current_round.saturating_sub(REUSED_ROUND_COUNT)..=current_round + 1;
        let own_round =
            rounds.rfind(|&round| Checkpoint::select_proposer(name, round, validators.iter().copied()) == Some(id));
        node.draft_checkpoint(*valley, own_round.unwrap_or(current_round))
    });
    if let Some(mut checkpoint) = checkpoint {
        let hashes = Vec::from_iter(falsify_checkpoint(&mut checkpoint, node, &mut rng).into_iter().map(Some));
        let mut certificate = Certificate::new(checkpoint.into(), directory);
        certificate.attach_hashes(&hashes, directory, |_, _| None);
        messages.push(sign_update(certificate, rng.random_ratio(1, 4), id, node));
    }
    messages
}
