//! A binary Merkle tree. The last node of a level with an odd width is paired with zeros.

use cowbridge_protocol::Hash;
use serde::{Deserialize, Serialize};

const PADDING: Hash = [0; 32];

fn hash_pair(left: &Hash, right: &Hash) -> Hash {
    blake3::derive_key("cowbridge period share node v1", [*left, *right].as_flattened())
}

pub struct MerkleTree {
    /// From the leaves to the root.
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(level.chunks(2).map(|pair| hash_pair(&pair[0], pair.get(1).unwrap_or(&PADDING))).collect());
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Hash {
        *self.levels.last().and_then(|level| level.first()).unwrap_or(&PADDING)
    }

    pub fn build_path(&self, leaf_index: usize) -> MerklePath {
        let levels = self.levels[..self.levels.len() - 1].iter().enumerate();
        let siblings = levels.map(|(height, level)| *level.get((leaf_index >> height) ^ 1).unwrap_or(&PADDING));
        MerklePath { leaf_index, siblings: siblings.collect() }
    }
}

#[derive(Clone, Deserialize, Serialize)]
pub struct MerklePath {
    leaf_index: usize,
    siblings: Vec<Hash>,
}

impl MerklePath {
    pub(crate) fn compute_root(&self, leaf: Hash) -> Hash {
        let hash_parent = |(hash, index): (Hash, usize), sibling| {
            (if index % 2 == 0 { hash_pair(&hash, sibling) } else { hash_pair(sibling, &hash) }, index / 2)
        };
        self.siblings.iter().fold((leaf, self.leaf_index), hash_parent).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_leads_to_the_root_only_from_its_own_leaf() {
        for leaf_count in 1..=9 {
            let leaves = Vec::from_iter((1..=leaf_count).map(|byte| [byte; 32]));
            let tree = MerkleTree::new(leaves.clone());
            for path_index in 0..leaves.len() {
                for (leaf_index, &leaf) in leaves.iter().enumerate() {
                    let is_valid = tree.build_path(path_index).compute_root(leaf) == tree.get_root();
                    assert_eq!(is_valid, path_index == leaf_index, "leaf_count={leaf_count}");
                }
            }
        }
    }
}
