//! Carries checkpoints. A phone verifies every signature, but knows no charger's quorum set.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{
    Certificate, ChargerId, Checkpoint, DecodeError, Directory, ListedItem, TransferList, ValleyIndex, VerifyError,
    WireCertificate, decode_listed_items,
};
use cowbridge_sync::policy::{LIMITS, SIZES, Share};
use cowbridge_sync::{
    CheckpointCache, CheckpointPosition, CheckpointQueue, CheckpointUpdate, HeldCheckpoint, Message,
    ReceivedCheckpoint, Salt, Sender,
};
use serde_bytes::ByteBuf;

use crate::Phone;
use crate::upload_plan::Recipient;

/// A phone collects whole quorums for this long after it has met a charger that needs them.
const QUORUM_INTEREST_S: u64 = 30 * 86_400;
/// Per checkpoint, beyond the planned validators. A stricter owner may require such chargers.
const MAX_UNPLANNED_SIGNER_COUNT: usize = 16;
/// Per checkpoint, where the public records do not name the validators.
const MAX_UNKNOWN_SIGNER_COUNT: usize = 256;

type StoredChanges = (Vec<(bool, WireCertificate)>, Vec<(Arc<Checkpoint>, ByteBuf)>);

#[derive(Default)]
pub(crate) struct CheckpointRelay {
    pub cache: CheckpointCache,
    /// Per valley, when a charger last needed a whole quorum.
    quorum_times: BTreeMap<ValleyIndex, i64>,
}

impl CheckpointRelay {
    /// Sends the phone's positions, and `share` of the window of the checkpoints that the charger lacks. Returns the others.
    pub fn begin_exchange(
        &mut self,
        sender: &mut Sender,
        directory: &Directory,
        Recipient { summary, salt, .. }: Recipient,
        share: Share,
        time: i64,
    ) -> CheckpointQueue {
        let Some(positions) = &summary.checkpoints else { return CheckpointQueue::default() };
        let (valleys, mut own_positions, mut peer_positions) = (directory.get_valleys(), Vec::new(), Vec::new());
        self.quorum_times.retain(|_, last_time| time.abs_diff(*last_time) < QUORUM_INTEREST_S);
        for (valley, peer) in CheckpointPosition::index_by_valley(positions, valleys) {
            let omitted = || valleys.get_valley(valley).logs.first().copied().map(CheckpointPosition::new_empty);
            let Some(peer) = peer.cloned().or_else(omitted) else { continue };
            self.quorum_times.extend(peer.needs_quorum.then_some((valley, time)));
            own_positions.extend(self.describe_valley(valley, &peer, directory, salt));
            peer_positions.push(peer);
        }
        if !own_positions.is_empty() {
            let message = Message::CheckpointPositions(own_positions);
            sender.limit_bytes(sender.allot_bytes(LIMITS.history_requests), |sender| sender.send_message(&message));
        }
        let mut queue = CheckpointQueue::new(&self.cache, &peer_positions, directory, salt);
        let budget_bytes = share.scale_bytes(sender.get_window_bytes());
        let holds_entries = |log, length| !summary.get_log(log).is_skipped && length <= summary.get_log(log).end;
        queue.send_checkpoints(sender, budget_bytes, true, holds_entries);
        queue
    }

    /// Estimates the bytes of [`Self::encode_changes`] for the whole cache.
    pub fn measure_bytes(&self) -> usize {
        let measure = |it: &Certificate| {
            size_of_val(it.list_signatures()) + it.get_checkpoint().heads.len() * SIZES.certified_head_bytes
        };
        let lists = self.cache.list_valleys().filter_map(|(_, held)| held.transfers.get_list());
        let list_bytes = lists.map(|list| list.as_bytes().len());
        self.cache.list_valleys().flat_map(|(_, held)| held.list_all()).map(measure).chain(list_bytes).sum()
    }

    /// Encodes each checkpoint that differs from its copy in `saved`, with whether it is the valley's certificate, and then
    /// the checkpoint and the new items of each changed transfer list.
    pub fn encode_changes(&self, saved: &CheckpointCache) -> Option<Vec<u8>> {
        let (mut changes, mut list_changes) = (Vec::new(), Vec::new());
        for (valley, held) in self.cache.list_valleys() {
            let saved_list = saved.get_valley(valley).transfers.get_list();
            if let Some(list) = held.transfers.get_list().filter(|&list| Some(list) != saved_list) {
                let saved_items = saved_list.map(TransferList::list_items).unwrap_or_default();
                let items = list.list_items().into_iter().filter(|item| saved_items.binary_search(item).is_err());
                list_changes.push((list.get_checkpoint(), ByteBuf::from(ListedItem::encode_all(items))));
            }
            let certificate =
                held.get_certificate().filter(|&it| Some(it) != saved.get_valley(valley).get_certificate());
            changes.extend(certificate.map(|certificate| (true, certificate.to_wire(|_, _| true))));
            let proposals =
                held.list_proposals().iter().filter(|it| !saved.get_valley(valley).list_proposals().contains(it));
            changes.extend(proposals.map(|proposal| (false, proposal.to_wire(|_, _| false))));
        }
        (changes.len() + list_changes.len() > 0).then(|| encode(&(changes, list_changes)))
    }

    /// Returns `None` if the charger with the position `peer` can have nothing new.
    fn describe_valley(
        &self,
        valley: ValleyIndex,
        peer: &CheckpointPosition,
        directory: &Directory,
        salt: &Salt,
    ) -> Option<CheckpointPosition> {
        let (held, needs_quorum) = (self.cache.get_valley(valley), self.quorum_times.contains_key(&valley));
        // A certificate that the phone has taken on trust may be forged, so it must not keep out one of a lower rank.
        let is_trusted = || held.get_certificate().is_some_and(|it| it.reaches_planned_threshold(directory).is_none());
        let rank = if peer.rank? < held.get_rank() && is_trusted() { Default::default() } else { held.get_rank() };
        let offers_list = peer.transfer_lag == Some(0) && held.lacks_transfer_list();
        (peer.rank? > rank || offers_list || needs_quorum || peer.collects_proposals || !peer.held.is_empty()).then(
            || {
                let open = held.get_certificate().filter(|_| needs_quorum).into_iter().chain(held.list_proposals());
                CheckpointPosition {
                    log: peer.log,
                    rank: Some(rank),
                    transfer_lag: held.get_transfer_lag(),
                    collects_proposals: true,
                    needs_quorum,
                    held: open.map(|certificate| HeldCheckpoint::new(certificate, salt)).collect(),
                }
            },
        )
    }
}

impl Phone {
    pub(crate) fn receive_checkpoint(
        &mut self,
        update: CheckpointUpdate,
        salt: &Salt,
        time: i64,
    ) -> Result<(), VerifyError> {
        let is_whole = update.is_whole;
        let wire = self.relay.checkpoints.cache.expand_update(update, &self.region.directory, salt);
        wire.map_or(Ok(()), |wire| self.keep_checkpoint(wire, is_whole, time))
    }

    /// Replays `frames` of [`CheckpointRelay::encode_changes`]. It takes the newest checkpoints first, so that it
    /// verifies nothing obsolete.
    pub(crate) fn restore_checkpoints(&mut self, frames: &[&[u8]], time: i64) -> Result<(), DecodeError> {
        let frames = frames.iter().map(|frame| decode(frame)).collect::<Result<Vec<StoredChanges>, _>>()?;
        for (checkpoint, items) in frames.iter().flat_map(|(_, list_changes)| list_changes) {
            if let Some(valley) = self.region.directory.get_valleys().find_named_valley(&checkpoint.valley) {
                let transfers = &mut self.relay.checkpoints.cache.get_valley_mut(valley).transfers;
                transfers.advance_list(checkpoint, decode_listed_items(items)?, &self.region.directory);
            }
        }
        for (changes, _) in frames.into_iter().rev() {
            for (is_whole, wire) in changes {
                let valley = self.region.directory.get_valleys().find_named_valley(&wire.checkpoint.valley);
                let held = valley.map(|valley| self.relay.checkpoints.cache.get_valley(valley));
                if held.is_some_and(|held| {
                    wire.checkpoint.compute_rank() > held.get_rank() && (!is_whole || held.get_certificate().is_none())
                }) {
                    _ = self.keep_checkpoint(wire, is_whole, time);
                }
            }
        }
        Ok(())
    }

    /// `is_whole` is a charger's word that the signatures are a certificate.
    fn keep_checkpoint(&mut self, wire: WireCertificate, is_whole: bool, time: i64) -> Result<(), VerifyError> {
        let (directory, relay) = (&self.region.directory, &mut self.relay);
        let find_hash = |log: ChargerId, length| relay.get_chain(log).get_hash(length).copied().filter(|_| is_whole);
        let Some(ReceivedCheckpoint { valley, mut certificate, is_held }) =
            relay.checkpoints.cache.verify_certificate(wire, directory, find_hash)?
        else {
            return Ok(());
        };
        let (checkpoint, current_round) =
            (certificate.get_checkpoint().clone(), directory.get_roster().compute_round(time));
        let validators =
            directory.find_planned_signers(&checkpoint.valley, checkpoint.plan).map(|(validators, _)| validators);
        if validators.is_none() && checkpoint.plan != Default::default() {
            return Ok(());
        }
        let (mut other_count, max_count) =
            (0, validators.map_or(MAX_UNKNOWN_SIGNER_COUNT, |_| MAX_UNPLANNED_SIGNER_COUNT));
        certificate.retain_signers(|signer| {
            validators.is_some_and(|validators| validators.contains(&signer)) || {
                other_count += 1;
                other_count <= max_count
            }
        });
        let (held, reaches_threshold) =
            (relay.checkpoints.cache.get_valley_mut(valley), certificate.reaches_planned_threshold(directory));
        let is_newer = checkpoint.compute_rank() > held.get_rank();
        let is_proposed = || {
            certificate.has_signer(checkpoint.proposer)
                && held.is_timely(checkpoint.round, current_round)
                && validators.is_none_or(|validators| checkpoint.is_scheduled(validators.iter().copied()))
        };
        // A certificate on a charger's word replaces only another such one.
        let is_held_verified =
            held.get_certificate().is_some_and(|it| it.reaches_planned_threshold(directory).is_some());
        let is_replacement = reaches_threshold.map_or(!is_held_verified, |reaches| reaches && is_newer);
        if is_whole && certificate.get_hashes().is_some() && is_replacement {
            held.replace_certificate(certificate, current_round);
        } else if is_held || reaches_threshold.unwrap_or(is_whole) || is_proposed() {
            held.insert_proposal(certificate, directory);
        }
        Ok(())
    }
}
