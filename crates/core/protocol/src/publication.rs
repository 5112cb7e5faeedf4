//! The release files that the office has published, and the pieces in which they travel.
//!
//! The office's signature decides only what parties carry. What a charger installs depends on the signatures inside a
//! file, which `cowbridge-release` checks.

use serde::{Deserialize, Serialize};

use crate::{Hash, SoftwareVersion};

pub const RELEASE_PIECE_BYTES: usize = 16 * 1_024;

/// Replaces every publication with a lower record number. One without files withdraws them.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Publication {
    /// From this Unix time on phones drop the files, and the office withdraws them.
    pub end_time: i64,
    /// In descending order of priority.
    pub files: Vec<PublishedFile>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PublishedFile {
    pub version: SoftwareVersion,
    pub target: String,
    /// The executable that a delta applies to.
    pub base_hash: Option<Hash>,
    pub size: u32,
    /// Of the file's [`PieceTree`].
    pub root: Hash,
}

/// What a party needs to verify the pieces of a file: a release, or a valley's snapshot.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct FileDigest {
    pub size: u32,
    /// Of the file's [`PieceTree`].
    pub root: Hash,
}

/// The bytes of a file from `index * RELEASE_PIECE_BYTES` on, with a Merkle proof.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct ReleasePiece {
    pub root: Hash,
    pub index: u32,
    /// The sibling on each level, from the leaves up.
    pub proof: Vec<Hash>,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// The Merkle tree over a file's pieces. Leaves of zeros pad them to a power of two.
pub struct PieceTree<'a> {
    file: &'a [u8],
    /// From the leaves to the root.
    levels: Vec<Vec<Hash>>,
}

fn hash_leaf(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

/// A proof has a fixed length, so a parent cannot pass for a leaf.
fn hash_children(children: &[Hash]) -> Hash {
    blake3::hash(children.as_flattened()).into()
}

impl Publication {
    pub const MAX_FILE_COUNT: usize = 8;
    /// Of all files together. It bounds what the office can make a phone or a charger store.
    pub const MAX_BYTES: u64 = 32_000_000;

    pub fn sum_bytes(&self) -> u64 {
        self.files.iter().map(|file| u64::from(file.size)).sum()
    }

    pub fn is_within_limits(&self) -> bool {
        self.files.len() <= Self::MAX_FILE_COUNT && self.sum_bytes() <= Self::MAX_BYTES
    }

    pub fn find_file(&self, root: &Hash) -> Option<&PublishedFile> {
        self.files.iter().find(|file| file.root == *root)
    }
}

impl PublishedFile {
    pub fn get_digest(&self) -> FileDigest {
        FileDigest { size: self.size, root: self.root }
    }

    pub fn count_pieces(&self) -> u32 {
        self.get_digest().count_pieces()
    }
}

impl FileDigest {
    pub fn count_pieces(&self) -> u32 {
        self.size.div_ceil(RELEASE_PIECE_BYTES as u32)
    }

    pub fn count_proof_hashes(&self) -> usize {
        self.count_pieces().next_power_of_two().ilog2() as usize
    }

    pub fn contains_piece(&self, piece: &ReleasePiece) -> bool {
        let compute_parent = |child, (level, &sibling): (usize, &Hash)| {
            hash_children(&if piece.index >> level & 1 == 0 { [child, sibling] } else { [sibling, child] })
        };
        piece.root == self.root
            && piece.index < self.count_pieces()
            && piece.bytes.len()
                == RELEASE_PIECE_BYTES.min(self.size as usize - piece.index as usize * RELEASE_PIECE_BYTES)
            && piece.proof.len() == self.count_proof_hashes()
            && piece.proof.iter().enumerate().fold(hash_leaf(&piece.bytes), compute_parent) == self.root
    }
}

impl<'a> PieceTree<'a> {
    pub fn new(file: &'a [u8]) -> Self {
        let mut leaves = Vec::from_iter(file.chunks(RELEASE_PIECE_BYTES).map(hash_leaf));
        leaves.resize(leaves.len().next_power_of_two(), [0; _]);
        let hash_level = |level: &Vec<Hash>| (level.len() > 1).then(|| level.chunks(2).map(hash_children).collect());
        Self { file, levels: std::iter::successors(Some(leaves), hash_level).collect() }
    }

    pub fn get_root(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    pub fn list_pieces(&self) -> impl Iterator<Item = ReleasePiece> {
        self.file.chunks(RELEASE_PIECE_BYTES).enumerate().map(|(index, bytes)| ReleasePiece {
            root: self.get_root(),
            index: index as u32,
            proof: (0..self.levels.len() - 1).map(|level| self.levels[level][index >> level ^ 1]).collect(),
            bytes: bytes.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_contains_exactly_its_unchanged_pieces() {
        let changes: [fn(&mut ReleasePiece); 7] = [
            |piece| piece.root[0] ^= 1,
            |piece| piece.index ^= 1,
            |piece| piece.index += 1 << piece.proof.len(),
            |piece| piece.index = u32::MAX,
            |piece| piece.proof.extend([[0; 32]; 40]),
            |piece| piece.bytes[0] ^= 1,
            |piece| piece.bytes.push(0),
        ];
        for size in [1, RELEASE_PIECE_BYTES, RELEASE_PIECE_BYTES + 1, 5 * RELEASE_PIECE_BYTES - 7] {
            let bytes = Vec::from_iter((0..size).map(|offset| (offset % 251) as u8));
            let tree = PieceTree::new(&bytes);
            let file = FileDigest { size: size as u32, root: tree.get_root() };
            assert!(tree.list_pieces().flat_map(|piece| piece.bytes).eq(bytes.iter().copied()));
            for piece in tree.list_pieces() {
                assert!(file.contains_piece(&piece), "size={size}, index={}", piece.index);
                for (change_index, change) in changes.iter().enumerate() {
                    let mut changed = piece.clone();
                    change(&mut changed);
                    assert!(!file.contains_piece(&changed), "size={size}, change_index={change_index}");
                }
            }
        }
    }
}
