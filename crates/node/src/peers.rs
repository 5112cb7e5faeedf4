//! What the members of this node's possible quorums have backed on the branches that it follows.
//!
//! A statement counts for a group only once its digest has been recomputed from the replica. Statements travel ahead of
//! their entries, so a few older ones are kept until a newer one can be verified.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cowbridge_fba::Federation;
use cowbridge_protocol::{ChargerId, Claim, GROUP_SIZE, Hash, Lanes, Side, Statement};
use cowbridge_sync::Board;

use crate::Replica;
use crate::log::Log;

const MAX_PENDING_COUNT: usize = 6;
/// The oldest and the newest.
const MAX_PERIPHERAL_PENDING_COUNT: usize = 2;

/// A statement, and the parts of it that are not yet verified.
struct Pending {
    statement: Arc<Statement>,
    /// Indexed by side.
    groups: [Vec<u16>; 2],
    singles: Vec<(ChargerId, Side, Claim)>,
    is_fresh: bool,
}

impl Pending {
    fn new(statement: &Arc<Statement>) -> Self {
        let singles = statement.singles.iter().flat_map(|single| {
            Side::BOTH.into_iter().filter_map(|side| Some((single.log, side, single.claims[side as usize]?)))
        });
        Self {
            groups: Side::BOTH.map(|_| (0..statement.count_groups() as u16).collect()),
            singles: singles.collect(),
            statement: statement.clone(),
            is_fresh: true,
        }
    }
}

/// Verified lengths of one member on one side. They only grow, because a vote or an accept is never taken back.
#[derive(Default)]
struct Backing {
    lengths: Vec<Lanes>,
    /// The last statement verified for each group and each single, as evidence in case the member backs another branch.
    group_witnesses: Vec<Option<Arc<Statement>>>,
    single_witnesses: BTreeMap<ChargerId, Arc<Statement>>,
}

#[derive(Default)]
struct Member {
    /// See [`Federation::is_peripheral`]. Such a member gets no witnesses for its groups, which could each pin a
    /// statement.
    is_peripheral: bool,
    latest: Option<Arc<Statement>>,
    /// Newest first.
    pending: Vec<Pending>,
    backing: [Backing; 2],
}

/// A claim in a member's latest statement that is not on the followed branch, or not yet.
pub(crate) struct ForeignClaim {
    pub statement: Arc<Statement>,
    pub side: Side,
    pub claim: Claim,
}

#[derive(Default)]
pub(crate) struct Peers {
    /// Indexed by charger.
    members: Vec<Option<Box<Member>>>,
    member_ids: Vec<ChargerId>,
    /// A statement has arrived since the settled lengths were last computed.
    pub has_new_claims: bool,
    counts_votes: bool,
}

/// Returns the hashes under a digest with `lengths`, if the replica holds them all.
pub(crate) fn collect_hashes(replica: &Replica, group: usize, lengths: &Lanes) -> Option<Vec<Hash>> {
    let mut hashes = Vec::with_capacity(GROUP_SIZE);
    for (hash, _) in replica.get_group_hashes(group, lengths).iter().zip(lengths).filter(|(_, length)| **length > 0) {
        hashes.push((*hash)?);
    }
    Some(hashes)
}

pub(crate) fn collect_lanes(replica: &Replica, group: usize, get_length: impl Fn(&Log) -> u32) -> Lanes {
    let mut lanes = Lanes::default();
    lanes.iter_mut().zip(replica.logs.iter().skip(group * GROUP_SIZE)).for_each(|(lane, log)| *lane = get_length(log));
    lanes
}

fn exceeds_anywhere(lengths: &Lanes, bounds: &Lanes) -> bool {
    lengths.iter().zip(bounds).fold(false, |exceeds, (length, bound)| exceeds | (length > bound))
}

/// The own lengths of one group that decide whether a digest can be verified, and whether that is of any use.
struct GroupBounds {
    held: Lanes,
    /// Indexed by side: accepts are of no use below the final length, nor votes below the accepted one, unless they
    /// can complete a fast quorum.
    useful_above: [Lanes; 2],
}

impl Peers {
    pub fn update_members(&mut self, federation: &Federation, board: &Board, own_log: Option<ChargerId>) {
        let member_ids = Vec::from_iter(federation.get_members().iter().copied().filter(|&id| Some(id) != own_log));
        let mut old_members = std::mem::take(&mut self.members);
        self.members.resize_with(member_ids.last().map_or(0, |&id| id as usize + 1), || None);
        for &id in &member_ids {
            let is_new = old_members.get(id as usize).is_none_or(Option::is_none);
            let member = old_members.get_mut(id as usize).and_then(Option::take);
            self.members[id as usize].insert(member.unwrap_or_default()).is_peripheral = federation.is_peripheral(id);
            if let Some(statement) = board.get_statement(id).filter(|_| is_new) {
                self.add_statement(statement);
            }
        }
        self.member_ids = member_ids;
    }

    pub fn add_statement(&mut self, statement: &Arc<Statement>) {
        let Some(Some(member)) = self.members.get_mut(statement.signer as usize) else { return };
        if member.latest.as_ref().is_some_and(|latest| Arc::ptr_eq(latest, statement)) {
            return;
        }
        let max_count = if member.is_peripheral { MAX_PERIPHERAL_PENDING_COUNT } else { MAX_PENDING_COUNT };
        while member.pending.len() >= max_count {
            // The oldest stays, because entries catch up with it first. Of the others, evict the one whose neighbours
            // are closest in time, so that verified lengths advance in even steps.
            let counters = Vec::from_iter(member.pending.iter().map(|pending| pending.statement.counter));
            let counters = [&[statement.counter][..], &counters].concat();
            let gaps = counters.windows(3).map(|window| window[0].abs_diff(window[2]));
            member.pending.remove(gaps.zip(0..).min().map_or(0, |(_, index)| index));
        }
        member.pending.insert(0, Pending::new(statement));
        (member.latest, self.has_new_claims) = (Some(statement.clone()), true);
    }

    fn get_member(&self, id: ChargerId) -> Option<&Member> {
        self.members.get(id as usize)?.as_deref()
    }

    pub fn get_latest(&self, id: ChargerId) -> Option<&Arc<Statement>> {
        self.get_member(id)?.latest.as_ref()
    }

    pub fn list_latest(&self) -> impl Iterator<Item = &Arc<Statement>> {
        self.member_ids.iter().filter_map(|&id| self.get_latest(id))
    }

    #[inline]
    pub fn get_backed_lengths(&self, id: ChargerId, side: Side, group: usize) -> Lanes {
        self.get_member(id)
            .and_then(|member| member.backing[side as usize].lengths.get(group).copied())
            .unwrap_or_default()
    }

    pub fn get_backed_length(&self, id: ChargerId, side: Side, log: ChargerId) -> u32 {
        self.get_backed_lengths(id, side, log as usize / GROUP_SIZE)[log as usize % GROUP_SIZE]
    }

    /// Returns statements in which the member backed the followed branch of `log`.
    pub fn list_witnesses(&self, id: ChargerId, side: Side, log: ChargerId) -> impl Iterator<Item = &Arc<Statement>> {
        self.get_member(id).into_iter().flat_map(move |member| {
            let backing = &member.backing[side as usize];
            let group_witness = backing.group_witnesses.get(log as usize / GROUP_SIZE).and_then(Option::as_ref);
            let group_witness = group_witness.filter(|statement| statement.find_single(log).is_none());
            group_witness.into_iter().chain(backing.single_witnesses.get(&log))
        })
    }

    /// Counts a claim on another branch for the prefix that it shares with the followed one.
    pub fn raise_backing(&mut self, id: ChargerId, side: Side, log: ChargerId, length: u32) -> bool {
        let Some(Some(member)) = self.members.get_mut(id as usize) else { return false };
        member.backing[side as usize].raise(log, length)
    }

    /// Cuts what was verified for `log` back to `length`, after the followed branch has changed there.
    pub fn truncate_backing(&mut self, log: ChargerId, length: u32) {
        for member in self.members.iter_mut().flatten() {
            for backing in &mut member.backing {
                if let Some(lane) = backing.lengths.as_flattened_mut().get_mut(log as usize) {
                    *lane = length.min(*lane);
                }
                backing.single_witnesses.remove(&log);
            }
            if let Some(latest) = &member.latest {
                member.pending.retain(|pending| !Arc::ptr_eq(&pending.statement, latest));
                member.pending.insert(0, Pending::new(latest));
            }
        }
    }

    /// Returns, per log, the singles in latest statements that the replica could not confirm.
    pub fn collect_foreign_claims(&self) -> BTreeMap<ChargerId, Vec<ForeignClaim>> {
        let mut claims: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for member in self.member_ids.iter().filter_map(|&id| self.get_member(id)) {
            let is_latest = |pending: &&Pending| {
                member.latest.as_ref().is_some_and(|latest| Arc::ptr_eq(latest, &pending.statement))
            };
            let Some(pending) = member.pending.first().filter(is_latest) else { continue };
            for &(log, side, claim) in &pending.singles {
                claims.entry(log).or_default().push(ForeignClaim { statement: pending.statement.clone(), side, claim });
            }
        }
        claims
    }

    /// Verifies what the replica now allows, and marks the groups whose backing grew as dirty.
    ///
    /// Votes under digests matter only to a node whose own accept helps others, or that finalizes on fast quorums. Any
    /// other node can wait for the accepts that it needs for finality anyway, which halves its hashing.
    pub fn verify_pending(&mut self, replica: &mut Replica, is_voter: bool, is_one_exchange: bool) {
        self.verify_members(0..self.count_members(), replica, is_voter, is_one_exchange);
    }

    pub fn count_members(&self) -> usize {
        self.member_ids.len()
    }

    /// Does the part of [`Self::verify_pending`] that concerns the members at `indexes`, in ascending order of id.
    pub fn verify_members(
        &mut self,
        indexes: Range<usize>,
        replica: &mut Replica,
        is_voter: bool,
        is_one_exchange: bool,
    ) {
        let counts_votes = is_voter || is_one_exchange;
        if std::mem::replace(&mut self.counts_votes, counts_votes) != counts_votes {
            replica.dirty_groups.fill(true);
        }
        let mut bounds: Vec<Option<GroupBounds>> = Vec::from_iter(replica.dirty_groups.iter().map(|_| None));
        let mut dirty_groups = replica.dirty_groups.clone();
        for &id in &self.member_ids[indexes] {
            let member = self.members[id as usize].as_mut().expect("member_ids lists the members");
            for side in Side::BOTH.into_iter().filter(|&side| counts_votes || side == Side::Accepted) {
                member.verify_groups(replica, side, is_one_exchange, &mut bounds, &mut dirty_groups);
            }
            member.verify_singles(replica, &mut dirty_groups);
            let mut is_newest = true;
            member.pending.retain_mut(|pending| {
                pending.is_fresh = false;
                let keeps_votes = std::mem::take(&mut is_newest) || counts_votes;
                !(pending.groups[Side::Accepted as usize].is_empty() && pending.singles.is_empty())
                    || (keeps_votes && !pending.groups[Side::Voted as usize].is_empty())
            });
        }
        replica.dirty_groups = dirty_groups;
    }
}

impl Backing {
    fn raise(&mut self, log: ChargerId, length: u32) -> bool {
        self.extend_to(log as usize / GROUP_SIZE);
        let lane = &mut self.lengths.as_flattened_mut()[log as usize];
        length > std::mem::replace(lane, length.max(*lane))
    }

    fn extend_to(&mut self, group: usize) {
        if self.lengths.len() <= group {
            self.lengths.resize(group + 1, Lanes::default());
            self.group_witnesses.resize(group + 1, None);
        }
    }
}

impl Member {
    fn verify_groups(
        &mut self,
        replica: &Replica,
        side: Side,
        is_one_exchange: bool,
        bounds: &mut [Option<GroupBounds>],
        dirty_groups: &mut [bool],
    ) {
        let backing = &mut self.backing[side as usize];
        // Groups that a newer statement has verified in this pass.
        let mut superseded = vec![false; bounds.len()];
        for pending in &mut self.pending {
            let (statement, is_fresh) = (&pending.statement, pending.is_fresh);
            pending.groups[side as usize].retain(|&group| {
                let group = usize::from(group);
                if group >= bounds.len() || superseded[group] || !(is_fresh || replica.dirty_groups[group]) {
                    return !superseded.get(group).is_some_and(|&is_superseded| is_superseded);
                }
                let bounds = bounds[group].get_or_insert_with(|| GroupBounds {
                    held: collect_lanes(replica, group, |log| log.held),
                    useful_above: [Log::get_accepted, Log::get_finalized].map(|get| collect_lanes(replica, group, get)),
                });
                let lengths = statement.get_digested_lengths(group, side);
                if exceeds_anywhere(&lengths, &bounds.held) {
                    return true;
                }
                backing.extend_to(group);
                let useful_above = &bounds.useful_above[if is_one_exchange { Side::Accepted } else { side } as usize];
                let backed = &mut backing.lengths[group];
                if !exceeds_anywhere(&lengths, &std::array::from_fn(|lane| backed[lane].max(useful_above[lane]))) {
                    superseded[group] = lengths != Lanes::default();
                    return false;
                }
                // A mismatch means an undiscovered fork in this group. Later statements will list that log singly.
                if collect_hashes(replica, group, &lengths)
                    .is_some_and(|hashes| statement.matches_digest(group, side, &hashes))
                {
                    backed.iter_mut().zip(lengths).for_each(|(backed, length)| *backed = length.max(*backed));
                    backing.group_witnesses[group] = (!self.is_peripheral).then(|| statement.clone());
                    (superseded[group], dirty_groups[group]) = (true, true);
                }
                false
            });
        }
    }

    fn verify_singles(&mut self, replica: &Replica, dirty_groups: &mut [bool]) {
        for pending in &mut self.pending {
            let (statement, is_fresh) = (&pending.statement, pending.is_fresh);
            let is_latest = self.latest.as_ref().is_some_and(|latest| Arc::ptr_eq(latest, statement));
            pending.singles.retain(|&(id, side, claim)| {
                let group = id as usize / GROUP_SIZE;
                let Some(log) = replica.logs.get(id as usize) else { return is_latest };
                if !(is_fresh || replica.dirty_groups[group]) {
                    return true;
                }
                let backing = &mut self.backing[side as usize];
                if claim.length <= log.archived.final_length {
                    return false;
                }
                if !replica.holds_claim(id, &claim) {
                    dirty_groups[group] |= is_fresh;
                    return is_latest || (claim.length > log.held && !log.ballot.is_stopped());
                }
                let is_raised = backing.raise(id, claim.length);
                dirty_groups[group] |= is_raised;
                // A stopped log repeats its last claims. Moving their witnesses on lets the older statements go.
                if is_raised || (is_latest && backing.lengths.as_flattened()[id as usize] == claim.length) {
                    backing.single_witnesses.insert(id, statement.clone());
                }
                false
            });
        }
        // Every branch that can still matter contains the final prefix, so a claim within it conflicts with none.
        for (side, backing) in Side::BOTH.into_iter().zip(&mut self.backing) {
            let is_open =
                |id, witness: &Statement| witness.get_length(id, side) > replica.logs[id as usize].get_floor();
            backing.single_witnesses.retain(|&id, witness| is_open(id, witness));
        }
    }
}
