//! BLAKE3 of inputs that fit one block, which nearly all of this protocol's do.
//!
//! The library compresses a block in vector registers, whose latency makes that slower than scalar code, and it cannot
//! hash separate inputs in parallel. [`compress_block`] is straight-line code, so the compiler vectorizes a loop around
//! it. See `journal/decisions/charger/charger-cpu-and-memory.md`.

use crate::Hash;

const BLOCK_BYTES: usize = 64;
/// Also the key of the unkeyed hash.
const IV: [u32; 8] =
    [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a, 0x510e_527f, 0x9b05_688c, 0x1f83_d9ab, 0x5be0_cd19];
/// `CHUNK_START | CHUNK_END | ROOT`: the block is the whole input.
const ONLY_BLOCK_FLAGS: u32 = 1 | 2 | 8;
const KEYED_HASH_FLAG: u32 = 16;

/// Half of the specification's function G.
#[inline(always)]
fn mix_word(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], word: u32, rotations: [u32; 2]) {
    state[a] = state[a].wrapping_add(word).wrapping_add(state[b]);
    state[d] = (state[d] ^ state[a]).rotate_right(rotations[0]);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(rotations[1]);
}

/// Runs one round, and permutes `block` for the next.
#[inline(always)]
fn run_round(state: &mut [u32; 16], block: &mut [u32; 16]) {
    let words = *block;
    macro_rules! mix_pairs {
        ($($offset:literal: $indexes:expr),*) => {$(
            mix_word(state, $indexes, words[$offset], [16, 12]);
            mix_word(state, $indexes, words[$offset + 1], [8, 7]);
        )*};
    }
    mix_pairs!(0: [0, 4, 8, 12], 2: [1, 5, 9, 13], 4: [2, 6, 10, 14], 6: [3, 7, 11, 15]);
    mix_pairs!(8: [0, 5, 10, 15], 10: [1, 6, 11, 12], 12: [2, 7, 8, 13], 14: [3, 4, 9, 14]);
    const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    for index in 0..block.len() {
        block[index] = words[PERMUTATION[index]];
    }
}

/// Returns the hash of the first `byte_count` bytes of `block`, whose other bytes must be zero. Words are
/// little-endian.
#[inline(always)]
pub(crate) fn compress_block(key: Option<[u32; 8]>, mut block: [u32; 16], byte_count: usize) -> [u32; 8] {
    let flags = if key.is_some() { ONLY_BLOCK_FLAGS | KEYED_HASH_FLAG } else { ONLY_BLOCK_FLAGS };
    let mut state = [0; 16];
    state[..8].copy_from_slice(&key.unwrap_or(IV));
    state[8..].copy_from_slice(&[IV[0], IV[1], IV[2], IV[3], 0, 0, byte_count as u32, flags]);
    // The compiler would not unroll a loop of this size.
    run_round(&mut state, &mut block);
    run_round(&mut state, &mut block);
    run_round(&mut state, &mut block);
    run_round(&mut state, &mut block);
    run_round(&mut state, &mut block);
    run_round(&mut state, &mut block);
    run_round(&mut state, &mut block);
    std::array::from_fn(|index| state[index] ^ state[index + 8])
}

#[inline(always)]
pub(crate) fn read_words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]))
}

#[inline(always)]
pub(crate) fn write_words<const N: usize>(words: &[u32]) -> [u8; N] {
    let mut bytes = [0; N];
    bytes.as_chunks_mut().0.iter_mut().zip(words).for_each(|(chunk, word)| *chunk = word.to_le_bytes());
    bytes
}

/// Returns the BLAKE3 hash of the concatenated `parts`, of any length. It is inlined, so that constant lengths fold.
#[inline(always)]
pub(crate) fn hash_parts(key: Option<&Hash>, parts: &[&[u8]]) -> Hash {
    let byte_count = parts.iter().map(|part| part.len()).sum();
    if byte_count > BLOCK_BYTES {
        let input = parts.concat();
        return key.map_or_else(|| blake3::hash(&input), |key| blake3::keyed_hash(key, &input)).into();
    }
    write_words(&compress_block(key.map(|key| read_words(key)), read_words(&pad_block(parts)), byte_count))
}

/// Returns the concatenated `parts`, which must fit a block, followed by zeros.
#[inline(always)]
pub(crate) fn pad_block(parts: &[&[u8]]) -> [u8; BLOCK_BYTES] {
    let (mut block, mut offset) = ([0; BLOCK_BYTES], 0);
    for part in parts {
        block[offset..][..part.len()].copy_from_slice(part);
        offset += part.len();
    }
    block
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equals_the_library_at_every_length_and_split() {
        let mut bytes = [0; 32 + 2 * BLOCK_BYTES];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let (key, bytes) = bytes.split_first_chunk().unwrap();
        for input in (0..=bytes.len()).map(|length| &bytes[..length]) {
            for parts in (0..=input.len()).map(|offset| <[_; 2]>::from(input.split_at(offset))) {
                assert_eq!(blake3::hash(input), hash_parts(None, &parts), "parts={parts:?}");
                assert_eq!(blake3::keyed_hash(key, input), hash_parts(Some(key), &parts), "parts={parts:?}");
            }
        }
    }
}
