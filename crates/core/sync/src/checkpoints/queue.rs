//! Sends a peer the checkpoints and signatures that it lacks.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use cowbridge_protocol::{Certificate, ChargerId, Directory, TransferList, ValleyIndex, WireCertificate};

use super::{
    CheckpointCache, CheckpointId, CheckpointPosition, CheckpointSubject, CheckpointUpdate, HeldCheckpoint,
    TransferUpdate, ValleyCheckpoints,
};
use crate::policy::{LIMITS, SIZES, Share};
use crate::{Message, Salt, Sender};

/// A certificate is *overdue* once the entries that it adds are this many times its size.
const OVERDUE_SIZE_RATIO: u64 = 8;

struct QueuedCheckpoint {
    /// With only the signatures that the peer lacks and can use.
    certificate: Certificate,
    is_whole: bool,
    subject: CheckpointSubject,
    /// Whether the peer's copy has the hashes, if it has a copy.
    has_hashes: Option<bool>,
}

/// What the peer lacks of one valley.
struct QueuedValley {
    valley: ValleyIndex,
    /// The entries that the certificate adds to the peer's.
    lead_entry_count: u64,
    /// A restart loses the peer's certificates, though not their heads.
    has_peer_certificate: bool,
    /// See [`ValleyCheckpoints::arrival_index`].
    arrival_index: u64,
    /// The certificate, if there is one, is the first.
    checkpoints: Vec<QueuedCheckpoint>,
    /// With any log of the valley, and the lag of the peer's list.
    transfers: Option<(TransferList, ChargerId, Option<u64>)>,
}

/// What one end has yet to send in its turn, most urgent first.
#[derive(Default)]
pub struct CheckpointQueue(Vec<QueuedValley>);

/// Drops the signatures that the peer has, and those beyond the planned threshold unless it needs a whole quorum.
fn select_signatures(
    certificate: &mut Certificate,
    held_signers: &[ChargerId],
    needs_quorum: bool,
    directory: &Directory,
) {
    let is_held = |signer: ChargerId| held_signers.binary_search(&signer).is_ok();
    let rule = directory.find_valley_rule(&certificate.get_checkpoint().valley, certificate.get_checkpoint().plan);
    let Some(rule) = rule.filter(|_| !needs_quorum) else {
        return certificate.retain_signers(|signer| !is_held(signer));
    };
    let is_planned = |signer: &ChargerId| rule.get_planned_set().validators.binary_search(signer).is_ok();
    let mut count = held_signers.iter().copied().filter(is_planned).count();
    certificate.retain_signers(|signer| {
        let is_needed = count < rule.get_certificate_threshold() && is_planned(&signer) && !is_held(signer);
        count += usize::from(is_needed);
        is_needed
    });
}

impl QueuedCheckpoint {
    /// Returns `None` if the peer at `position` gains nothing from `certificate`.
    fn new(
        (certificate, is_whole): (&Certificate, bool),
        position: &CheckpointPosition,
        directory: &Directory,
        salt: &Salt,
    ) -> Option<Self> {
        let (id, checkpoint) = (CheckpointId::new(certificate, salt), certificate.get_checkpoint());
        let (held, is_newer) =
            (position.held.iter().find(|held| held.id == id), checkpoint.compute_rank() > position.rank?);
        let has_variant =
            || position.held.iter().any(|held| (held.id.round, held.id.proposer) == (id.round, id.proposer));
        (held.is_some() || (is_newer && (is_whole || (position.collects_proposals && !has_variant())))).then_some(())?;
        let mut certificate = certificate.clone();
        let held_signers = held.map(HeldCheckpoint::list_signers).unwrap_or_default();
        select_signatures(&mut certificate, &held_signers, position.needs_quorum, directory);
        (!certificate.list_signatures().is_empty() || (is_whole && is_newer)).then(|| Self {
            certificate,
            is_whole,
            subject: held.map_or_else(
                || CheckpointSubject::New(checkpoint.clone()),
                |_| CheckpointSubject::Held { log: position.log, id },
            ),
            has_hashes: held.map(|held| held.has_hashes),
        })
    }

    /// Returns whether it has been sent. See [`CheckpointQueue::send_checkpoints`].
    fn send_update(
        &self,
        sender: &mut Sender,
        needs_entries: bool,
        holds_entries: impl Fn(ChargerId, u32) -> bool,
    ) -> bool {
        let Self { certificate, is_whole, subject, has_hashes } = self;
        let (mut heads, is_new_proposal) =
            (certificate.get_checkpoint().heads.iter(), !is_whole && has_hashes.is_none());
        if sender.count_remaining_bytes() < size_of_val(certificate.list_signatures())
            || (needs_entries && is_new_proposal && !heads.all(|it| holds_entries(it.log, it.prefix.length)))
        {
            return false;
        }
        // A peer whose copy lacks the hashes may hold another branch.
        let needs_hash = |log, length| *is_whole && !has_hashes.unwrap_or_else(|| holds_entries(log, length));
        let WireCertificate { hashes, signatures, .. } = certificate.to_wire(needs_hash);
        sender.send_message(&Message::Checkpoint(CheckpointUpdate {
            subject: subject.clone(),
            is_whole: *is_whole,
            hashes,
            signatures,
        }))
    }
}

impl QueuedValley {
    fn new(
        valley: ValleyIndex,
        held: &ValleyCheckpoints,
        position: &CheckpointPosition,
        directory: &Directory,
        salt: &Salt,
    ) -> Self {
        let proposals = held.list_proposals().iter().map(|proposal| (proposal, false));
        let may_lack_certificate = !position.held.is_empty() || position.rank < Some(held.get_rank());
        let items = held
            .get_certificate()
            .filter(|_| may_lack_certificate)
            .map(|certificate| (certificate, true))
            .into_iter()
            .chain(proposals);
        let select_list = || {
            let (list, rank, peer_rank) = (held.transfers.get_list()?, held.get_rank(), position.rank?);
            let is_lacking = peer_rank < rank || (peer_rank == rank && position.transfer_lag != Some(0));
            let lag_count = position
                .transfer_lag
                .map(|lag| lag.saturating_add(rank.entry_count.saturating_sub(peer_rank.entry_count)));
            (is_lacking && held.get_transfer_lag() == Some(0)).then(|| (list.clone(), position.log, lag_count))
        };
        Self {
            checkpoints: items.filter_map(|item| QueuedCheckpoint::new(item, position, directory, salt)).collect(),
            transfers: select_list(),
            valley,
            arrival_index: held.arrival_index,
            has_peer_certificate: position.rank > Some(Default::default()),
            lead_entry_count: held.get_rank().entry_count.saturating_sub(position.rank.unwrap_or_default().entry_count),
        }
    }

    /// Returns `None` without an unsent certificate.
    fn estimate_certificate_bytes(&self) -> Option<usize> {
        let QueuedCheckpoint { certificate, .. } = self.checkpoints.first().filter(|unsent| unsent.is_whole)?;
        let head_bytes = certificate.get_checkpoint().heads.len() * SIZES.certified_head_bytes;
        Some(size_of_val(certificate.list_signatures()) + head_bytes)
    }

    /// Returns `entry_bytes` divided by the size of the unsent certificate, or 0 without one.
    fn compute_size_ratio(&self, entry_bytes: u64) -> u64 {
        self.estimate_certificate_bytes().map_or(0, |byte_count| entry_bytes / byte_count.max(1) as u64)
    }

    fn compute_lead_ratio(&self) -> u64 {
        self.compute_size_ratio(self.lead_entry_count.saturating_mul(SIZES.operations_bytes as u64))
    }

    fn send_certificate(&mut self, sender: &mut Sender, holds_entries: impl Fn(ChargerId, u32) -> bool) {
        self.checkpoints.retain(|unsent| !(unsent.is_whole && unsent.send_update(sender, true, &holds_entries)));
    }

    /// The list follows its certificate.
    fn send_transfers(&mut self, sender: &mut Sender) {
        if self.checkpoints.first().is_none_or(|unsent| !unsent.is_whole) {
            self.transfers.take_if(|(list, log, lag_count)| {
                (lag_count.is_some() || list.as_bytes().len() <= sender.count_remaining_bytes())
                    && sender.send_message(&Message::TransferUpdate(TransferUpdate::new(list, *log, *lag_count)))
            });
        }
    }
}

impl CheckpointQueue {
    /// Puts the valleys whose signatures the peer collects first. `salt` rotates each group, so that short turns differ.
    pub fn new(cache: &CheckpointCache, positions: &[CheckpointPosition], directory: &Directory, salt: &Salt) -> Self {
        let mut positions = CheckpointPosition::index_by_valley(positions, directory.get_valleys());
        salt.derive_salt("checkpoints").rotate_items(&mut positions);
        positions.sort_by_key(|(_, position)| position.is_none_or(|position| !position.collects_proposals));
        let queue_valley = |(valley, position): (_, Option<_>)| {
            Some(QueuedValley::new(valley, cache.get_valley(valley), position?, directory, salt))
        };
        Self(positions.into_iter().filter_map(queue_valley).collect())
    }

    /// Returns whether the unsent certificate of `valley` is overdue for a peer that lacks `entry_bytes` under it.
    pub fn is_overdue(&self, valley: ValleyIndex, entry_bytes: usize) -> bool {
        let queued = self.0.iter().find(|queued| queued.valley == valley);
        queued.is_some_and(|queued| queued.compute_size_ratio(entry_bytes as u64) >= OVERDUE_SIZE_RATIO)
    }

    /// Sends the certificates of `valleys` ahead of entries, those that add most per byte first, and then their transfer lists.
    pub fn send_certificates(
        &mut self,
        sender: &mut Sender,
        valleys: &BTreeSet<ValleyIndex>,
        holds_entries: impl Fn(ChargerId, u32) -> bool,
    ) {
        let mut selected = Vec::from_iter(self.0.iter_mut().filter(|queued| valleys.contains(&queued.valley)));
        selected.sort_by_key(|queued| Reverse(queued.compute_lead_ratio()));
        sender.limit_bytes(sender.allot_bytes(LIMITS.overdue_certificates), |sender| {
            let overdue = selected.iter_mut().filter(|queued| queued.compute_lead_ratio() >= OVERDUE_SIZE_RATIO);
            overdue.for_each(|queued| queued.send_certificate(sender, &holds_entries));
        });
        sender.limit_bytes(LIMITS.certificates.scale_bytes(sender.get_window_bytes()), |sender| {
            selected.iter_mut().for_each(|queued| queued.send_certificate(sender, &holds_entries));
            selected.iter_mut().for_each(|queued| queued.send_transfers(sender));
        });
    }

    /// Returns whether the unsent certificates show that the ledger has grown by more than `window_bytes` since the peer's,
    /// and all fit into [`Limits::outdated_certificates`](crate::policy::Limits::outdated_certificates).
    pub fn is_peer_outdated(&self, window_bytes: usize) -> bool {
        // A first certificate says nothing about the growth.
        let replacements = self.0.iter().filter(|queued| queued.has_peer_certificate);
        let lead_count = replacements.map(|queued| queued.lead_entry_count).fold(0, u64::saturating_add);
        let byte_count: usize = self.0.iter().filter_map(QueuedValley::estimate_certificate_bytes).sum();
        lead_count > (window_bytes / SIZES.operations_bytes) as u64
            && byte_count <= LIMITS.outdated_certificates.scale_bytes(window_bytes)
    }

    /// Sends an overloaded charger every certificate, and then the transfer lists. `priority_valleys` lead, then those
    /// of which it has none, from a random one on, and then those that add most per byte.
    pub fn send_all_certificates(
        &mut self,
        sender: &mut Sender,
        priority_valleys: &[ValleyIndex],
        holds_entries: impl Fn(ChargerId, u32) -> bool,
    ) {
        self.0.sort_by_cached_key(|queued| {
            let rank = queued.has_peer_certificate.then(|| Reverse(queued.compute_lead_ratio()));
            (!priority_valleys.contains(&queued.valley), rank)
        });
        sender.limit_bytes(sender.allot_bytes(LIMITS.overloaded_certificates), |sender| {
            self.0.iter_mut().for_each(|queued| queued.send_certificate(sender, &holds_entries));
        });
        sender.limit_bytes(sender.allot_bytes(LIMITS.overloaded_transfer_lists), |sender| {
            self.0.iter_mut().for_each(|queued| queued.send_transfers(sender));
        });
    }

    /// Sends the valleys with proposals, and then the certificates that arrived last, which the next charger is likeliest to
    /// lack, within `share` of the window. A whole transfer list is far larger than its certificate, so the lists follow all.
    pub fn send_latest(&mut self, sender: &mut Sender, share: Share, holds_entries: impl Fn(ChargerId, u32) -> bool) {
        self.0.sort_by_key(|queued| (queued.checkpoints.iter().all(|it| it.is_whole), Reverse(queued.arrival_index)));
        sender.limit_bytes(share.scale_bytes(sender.get_window_bytes()), |sender| {
            for valley in &mut self.0 {
                valley.checkpoints.retain(|checkpoint| !checkpoint.send_update(sender, false, &holds_entries));
            }
        });
        sender.limit_bytes(LIMITS.transfer_lists.scale_bytes(sender.get_window_bytes()), |sender| {
            self.0.iter_mut().for_each(|valley| valley.send_transfers(sender));
        });
    }

    /// Sends what fits into `budget_bytes`. `holds_entries(log, length)` tells whether the peer can compute that hash
    /// itself. With `needs_entries`, a new proposal waits until it can compute all.
    pub fn send_checkpoints(
        &mut self,
        sender: &mut Sender,
        budget_bytes: usize,
        needs_entries: bool,
        holds_entries: impl Fn(ChargerId, u32) -> bool,
    ) {
        sender.limit_bytes(budget_bytes, |sender| {
            for valley in &mut self.0 {
                valley.checkpoints.retain(|checkpoint| !checkpoint.send_update(sender, needs_entries, &holds_entries));
                valley.send_transfers(sender);
            }
        });
    }
}
