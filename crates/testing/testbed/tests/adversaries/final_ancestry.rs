//! The hash chains of all prefixes that honest chargers have finalized, on any branch. They show whether a prefix extends
//! another one after a charger has pruned or skipped the entries between them.

use std::collections::HashMap;

use cowbridge_protocol::{Claim, Hash};

#[derive(Default)]
pub struct FinalAncestry {
    /// The hash before each entry, by the hash after it. A log's initial hash depends on the log, so logs share none.
    parent_hashes: HashMap<Hash, Hash>,
}

impl FinalAncestry {
    /// Records the entries of the final prefix `claim`, if `get_hash(length)` reaches back to a recorded one or to 0.
    pub fn record_prefix(&mut self, claim: Claim, get_hash: impl Fn(u32) -> Option<Hash>) {
        let (mut links, Claim { mut length, mut hash }) = (Vec::new(), claim);
        while length > 0 && !self.parent_hashes.contains_key(&hash) {
            let Some(parent_hash) = get_hash(length - 1) else { return };
            links.push((hash, parent_hash));
            (length, hash) = (length - 1, parent_hash);
        }
        self.parent_hashes.extend(links);
    }

    /// Returns the hash at `length` of the prefix `claim`, or `None` if an entry between them has not been recorded.
    pub fn find_hash(&self, claim: Claim, length: u32) -> Option<Hash> {
        (length..claim.length).try_fold(claim.hash, |hash, _| self.parent_hashes.get(&hash).copied())
    }
}

#[test]
fn prefix_without_its_first_entries_has_only_the_ancestors_of_its_own_branch() {
    // The branches differ from length 3 on.
    let compute_hash = |branch: u8, length: u32| [if length < 3 { 0 } else { 100 * branch } + length as u8; _];
    let get_claim = |branch, length| Claim { length, hash: compute_hash(branch, length) };
    let mut ancestry = FinalAncestry::default();
    ancestry.record_prefix(get_claim(0, 4), |length| Some(compute_hash(0, length)));
    let get_late_hash = |length| (length >= 6).then(|| compute_hash(1, length));
    ancestry.record_prefix(get_claim(1, 9), get_late_hash);
    assert_eq!(ancestry.find_hash(get_claim(1, 9), 4), None);

    ancestry.record_prefix(get_claim(1, 6), |length| Some(compute_hash(1, length)));
    ancestry.record_prefix(get_claim(1, 9), get_late_hash);
    assert_eq!(ancestry.find_hash(get_claim(1, 9), 4), Some(compute_hash(1, 4)));
    assert_eq!(ancestry.find_hash(get_claim(1, 9), 2), Some(compute_hash(0, 2)));
}
