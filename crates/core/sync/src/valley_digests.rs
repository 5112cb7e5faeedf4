//! Finds the valleys in which the two ends differ, so that their summaries can omit the others. The charger sends one
//! digest per group of valleys, and the phone answers with one per valley of the groups that differ.
//!
//! A digest is a sum of terms that the contact's salt keys, so a third party cannot choose a collision. One by chance
//! only delays a difference until the next contact. See `journal/decisions/gossip/valley-digests.md`.

use cowbridge_protocol::codec::{append_encoding, require_range};
use cowbridge_protocol::{ChargerId, DecodeError, ValleyIndex, Valleys};
use serde::{Deserialize, Serialize};

use crate::statement_cache::pack_key;
use crate::{CheckpointPosition, LogPosition, LogSet, Salt, StatementPosition};

/// The first wire version with digests.
pub const DIGEST_WIRE_VERSION: u32 = 4;
/// The summaries of at most this many logs are hardly longer than the digests, and need one round trip less.
pub const MAX_UNDIGESTED_LOG_COUNT: usize = 32;
const MAX_GROUP_COUNT: usize = 64;

/// From a charger.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct GroupDigests {
    /// The ends exchange checkpoints in this contact, so the digests cover them.
    pub has_checkpoints: bool,
    pub digests: Vec<[u8; 4]>,
}

/// What a phone holds of one valley.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ValleyDigest {
    /// The sum of the lengths of the logs.
    pub entry_count: u64,
    pub logs: [u8; 2],
    pub statements: [u8; 2],
    pub certificate: [u8; 2],
}

/// The phone's answer to [`GroupDigests`]. Each valley is named by one of its logs.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct DigestReport {
    /// Bit `n` is set if group `n` differs.
    pub differing_groups: u64,
    /// The valleys of those groups of which the phone holds anything.
    pub valleys: LogSet,
    /// One for each of `valleys`.
    pub digests: Vec<ValleyDigest>,
    /// For each valley of which the phone holds proposals, in any group.
    pub proposal_digests: Vec<(ChargerId, [u8; 2])>,
    /// The phone needs the charger's positions of these logs, and of their valleys if those differ.
    pub requested_logs: LogSet,
    /// See [`Summary::partition`](crate::Summary::partition).
    pub partition: u8,
}

/// How the two ends compare in one valley.
#[derive(Clone, Copy, Debug, Default)]
pub struct ValleyDifference {
    /// The group of the valley differs, so the phone waits for the charger's verdict on it.
    pub is_reported: bool,
    pub has_other_logs: bool,
    pub has_other_statements: bool,
    pub has_other_certificate: bool,
    pub has_other_proposals: bool,
    pub own_entry_count: u64,
    pub phone_entry_count: u64,
}

#[derive(Clone, Copy, Default)]
struct ValleySums {
    name_hash: u64,
    entry_count: u64,
    logs: u64,
    statements: u64,
    certificate: u64,
    proposals: u64,
}

/// One end's digests for one contact.
pub struct ValleyDigests {
    keys: [u128; 2],
    /// Indexed by valley.
    sums: Vec<ValleySums>,
}

fn truncate_sum<const N: usize>(sum: u64) -> [u8; N] {
    *sum.to_be_bytes().first_chunk().expect("N is at most 8")
}

impl ValleySums {
    fn compute_digest(&self) -> ValleyDigest {
        let [logs, statements, certificate] = [self.logs, self.statements, self.certificate].map(truncate_sum);
        ValleyDigest { entry_count: self.entry_count, logs, statements, certificate }
    }

    /// The name decides, because the ends may have learned of the valleys and of their logs in different orders.
    fn find_group(&self, group_count: usize) -> usize {
        (self.name_hash % group_count as u64) as usize
    }
}

impl ValleyDigests {
    /// Of a log's position only the end and the fingerprint count. An empty log counts for nothing, so the ends need
    /// not know the same chargers.
    pub fn new(
        valleys: &Valleys,
        salt: &Salt,
        get_log: impl Fn(ChargerId) -> LogPosition,
        statements: &[StatementPosition],
        checkpoints: &[CheckpointPosition],
    ) -> Self {
        let keys = ["digest addend", "digest multiplier"].map(|it| u128::from_le_bytes(salt.derive_salt(it).0) | 1);
        let mut digests = Self { keys, sums: Vec::with_capacity(valleys.list_valleys().len()) };
        for (_, valley) in valleys.list_valleys() {
            let mut sums = ValleySums { name_hash: digests.hash_bytes(valley.name.as_bytes()), ..Default::default() };
            for &log in &valley.logs {
                let LogPosition { end, fingerprint, .. } = get_log(log);
                if end > 0 {
                    sums.entry_count += u64::from(end);
                    sums.logs = sums.logs.wrapping_add(digests.hash_fields([0, log.0, end, fingerprint.into()]));
                }
            }
            digests.sums.push(sums);
        }
        for &StatementPosition { signer, scope, counter, fingerprint, .. } in statements {
            if let Some(valley) = valleys.find_valley(signer) {
                let term = digests.hash_fields([1, pack_key(signer, scope), counter, fingerprint.into()]);
                let sum = &mut digests.sums[usize::from(valley)].statements;
                *sum = sum.wrapping_add(term);
            }
        }
        for position in checkpoints {
            if let Some(valley) = valleys.find_valley(position.log) {
                digests.digest_checkpoint(valley, position);
            }
        }
        digests
    }

    /// The shift makes the term nonlinear. Linear terms would let the differences of several logs cancel under every
    /// salt.
    #[inline]
    fn hash_word(&self, word: u128) -> u64 {
        let [addend, multiplier] = self.keys;
        let product = word.wrapping_add(addend).wrapping_mul(multiplier);
        ((product ^ product >> 64).wrapping_mul(multiplier) >> 64) as u64
    }

    #[inline]
    fn hash_fields(&self, fields: [u32; 4]) -> u64 {
        self.hash_word(fields.iter().fold(0, |word, &field| word << 32 | u128::from(field)))
    }

    fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        bytes.chunks(8).fold(bytes.len() as u64, |state, chunk| {
            self.hash_word(chunk.iter().fold(state.into(), |word, &byte| word << 8 | u128::from(byte)))
        })
    }

    fn digest_checkpoint(&mut self, valley: ValleyIndex, position: &CheckpointPosition) {
        let (mut sums, mut bytes) = (self.sums[usize::from(valley)], Vec::with_capacity(64));
        if position.rank != Some(Default::default()) {
            append_encoding(&mut bytes, &(sums.name_hash, position.rank, position.transfer_lag));
            sums.certificate = self.hash_bytes(&bytes);
        }
        for held in &position.held {
            bytes.clear();
            append_encoding(&mut bytes, &(held.id, held.list_signers()));
            sums.proposals = sums.proposals.wrapping_add(self.hash_bytes(&bytes));
        }
        self.sums[usize::from(valley)] = sums;
    }

    fn sum_groups(&self, group_count: usize) -> Vec<[u8; 4]> {
        let mut totals = vec![0_u64; group_count];
        for sums in &self.sums {
            let total = &mut totals[sums.find_group(group_count)];
            *total = [sums.logs, sums.statements, sums.certificate].into_iter().fold(*total, u64::wrapping_add);
        }
        totals.into_iter().map(truncate_sum).collect()
    }

    fn count_groups(&self) -> usize {
        self.sums.len().clamp(1, MAX_GROUP_COUNT)
    }

    /// For a charger.
    pub fn digest_groups(&self, has_checkpoints: bool) -> GroupDigests {
        GroupDigests { has_checkpoints, digests: self.sum_groups(self.count_groups()) }
    }

    /// For a phone. Returns a report without requests, and per valley whether its group differs.
    pub fn compare_groups(
        &self,
        charger: &GroupDigests,
        valleys: &Valleys,
    ) -> Result<(DigestReport, Vec<bool>), DecodeError> {
        let group_count = charger.digests.len();
        require_range((1..=MAX_GROUP_COUNT).contains(&group_count), "group_count", group_count)?;
        let pairs = self.sum_groups(group_count).into_iter().zip(&charger.digests);
        let differing_groups = pairs.rfold(0, |mask, (own, other)| mask << 1 | u64::from(own != *other));
        let is_reported = |sums: &ValleySums| differing_groups >> sums.find_group(group_count) & 1 == 1;
        let named = valleys.list_valleys().zip(&self.sums);
        let mut named = Vec::from_iter(named.filter_map(|((_, valley), sums)| Some((*valley.logs.first()?, sums))));
        named.sort_unstable_by_key(|&(log, _)| log);
        let proposers = named.iter().filter(|(_, sums)| sums.proposals != 0);
        let proposal_digests = proposers.map(|&(log, sums)| (log, truncate_sum(sums.proposals))).collect();
        named.retain(|(_, sums)| is_reported(sums) && sums.compute_digest() != ValleyDigest::default());
        let report = DigestReport {
            differing_groups,
            valleys: named.iter().map(|&(log, _)| log).collect(),
            digests: named.iter().map(|(_, sums)| sums.compute_digest()).collect(),
            proposal_digests,
            ..DigestReport::default()
        };
        Ok((report, self.sums.iter().map(is_reported).collect()))
    }

    /// For a charger. The result is indexed by valley, and omits those that are newer than the digests.
    pub fn compare_valleys(&self, report: &DigestReport, valleys: &Valleys) -> Vec<ValleyDifference> {
        let mut phone = vec![(ValleyDigest::default(), [0; 2]); valleys.list_valleys().len()];
        for (&log, &digest) in report.valleys.list_logs().iter().zip(&report.digests) {
            valleys.find_valley(log).into_iter().for_each(|valley| phone[usize::from(valley)].0 = digest);
        }
        for &(log, digest) in &report.proposal_digests {
            valleys.find_valley(log).into_iter().for_each(|valley| phone[usize::from(valley)].1 = digest);
        }
        let compare_valley = |(sums, (phone, proposals)): (&ValleySums, (ValleyDigest, [u8; 2]))| {
            let is_reported = report.differing_groups >> sums.find_group(self.count_groups()) & 1 == 1;
            let own = sums.compute_digest();
            let phone = if is_reported { phone } else { own };
            ValleyDifference {
                is_reported,
                has_other_logs: (own.entry_count, own.logs) != (phone.entry_count, phone.logs),
                has_other_statements: own.statements != phone.statements,
                has_other_certificate: own.certificate != phone.certificate,
                has_other_proposals: truncate_sum(sums.proposals) != proposals,
                own_entry_count: own.entry_count,
                phone_entry_count: phone.entry_count,
            }
        };
        self.sums.iter().zip(phone).map(compare_valley).collect()
    }
}
