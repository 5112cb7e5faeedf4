//! Verifies many Ed25519 signatures at once, under the rules of ZIP 215.
//!
//! `ed25519_zebra` has the same equation, but decompresses each key in every batch, which is a quarter of its cost.

use std::sync::atomic::{AtomicUsize, Ordering};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use dashmap::DashMap;
use rand_core::{OsRng, RngCore};
use sha2::{Digest, Sha512};

use crate::{Hash, PublicKey, Signature};

/// Hashes the encodings as they were received, so two encodings of one point give different challenges.
fn compute_challenge(commitment: &[u8; 32], key: &PublicKey, digest: &Hash) -> Scalar {
    let hash = Sha512::new().chain_update(commitment).chain_update(key.0).chain_update(digest).finalize();
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

/// They take 1.6 MB. The keys that sign most often tend to come first.
const MAX_CACHED_KEY_COUNT: usize = 5_000;

/// Keeps the first keys that it has decompressed, so pass it only the keys of chargers and of the office.
#[derive(Default)]
pub struct BatchVerifier {
    points: DashMap<PublicKey, EdwardsPoint, foldhash::fast::RandomState>,
    point_count: AtomicUsize,
}

impl BatchVerifier {
    /// Returns whether every signature of its digest is valid, at under a third of the cost of verifying each. Under
    /// ZIP 215 the result is the same. Consecutive items with one key cost less still.
    pub fn verify_batch<'a>(&self, items: impl Iterator<Item = (&'a PublicKey, Hash, Signature)>) -> bool {
        match Vec::from_iter(items).as_slice() {
            [] => true,
            [(key, digest, signature)] => key.verify_digest(digest, signature),
            items => self.sum_residuals(items).is_some_and(|sum| sum.is_small_order()),
        }
    }

    /// Returns the sum of `z (R + k A - s B)` over `items`, each with a random weight `z` of 128 bits. Returns `None` if
    /// `A` or `R` is no point, or if `s` is not reduced.
    fn sum_residuals(&self, items: &[(&PublicKey, Hash, Signature)]) -> Option<EdwardsPoint> {
        let mut weights = vec![[0; 16]; items.len()];
        OsRng.fill_bytes(weights.as_flattened_mut());
        let mut weights = weights.into_iter().map(|bytes| Scalar::from(u128::from_le_bytes(bytes)));
        let (mut terms, mut base_scalar) = (Vec::with_capacity(2 * items.len() + 1), Scalar::ZERO);
        for group in items.chunk_by(|left, right| left.0 == right.0) {
            let mut key_scalar = Scalar::ZERO;
            for ((key, digest, signature), weight) in group.iter().zip(&mut weights) {
                let [commitment, response] = signature.0;
                key_scalar += weight * compute_challenge(&commitment, key, digest);
                base_scalar -= weight * Scalar::from_canonical_bytes(response).into_option()?;
                terms.push((weight, CompressedEdwardsY(commitment).decompress()?));
            }
            terms.push((key_scalar, self.decompress_key(group[0].0)?));
        }
        terms.push((base_scalar, ED25519_BASEPOINT_POINT));
        Some(EdwardsPoint::vartime_multiscalar_mul(terms.iter().map(|term| &term.0), terms.iter().map(|term| &term.1)))
    }

    fn decompress_key(&self, key: &PublicKey) -> Option<EdwardsPoint> {
        let cached = self.points.get(key).map(|point| *point);
        let cache_point = |&point: &EdwardsPoint| {
            if self.point_count.load(Ordering::Relaxed) < MAX_CACHED_KEY_COUNT {
                self.point_count.fetch_add(self.points.insert(*key, point).is_none().into(), Ordering::Relaxed);
            }
        };
        cached.or_else(|| CompressedEdwardsY(key.0).decompress().inspect(cache_point))
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::SecretKey;

    type Item = (PublicKey, Hash, Signature);

    /// Two consecutive indexes share a key.
    fn sign_index(index: u8) -> Item {
        let key = SecretKey::from([index / 2; 32]);
        (key.get_public_key(), [index; 32], key.sign_digest(&[index; 32]))
    }

    /// Asserts that the batch agrees with single verification, and returns the result.
    fn verify_both_ways(verifier: &BatchVerifier, items: &[Item]) -> bool {
        let is_valid = verifier.verify_batch(items.iter().map(|(key, digest, signature)| (key, *digest, *signature)));
        assert_eq!(is_valid, items.iter().all(|(key, digest, signature)| key.verify_digest(digest, signature)));
        is_valid
    }

    #[test]
    fn accepts_valid_batches_and_rejects_any_changed_byte() {
        let (verifier, items) = (BatchVerifier::default(), Vec::from_iter((0..200).map(sign_index)));
        assert!([0, 1, 2, 3, 200].iter().all(|&count| verify_both_ways(&verifier, &items[..count])));
        for offset in 0..128 {
            let mut items = items[..5].to_vec();
            let (key, digest, Signature([commitment, response])) = &mut items[offset % 5];
            [&mut key.0, digest, commitment, response][offset / 32][offset % 32] ^= 1 << (offset % 8);
            assert!(!verify_both_ways(&verifier, &items), "offset={offset}");
        }
    }

    #[test]
    fn rejects_errors_that_cancel_under_equal_weights() {
        for second_index in [1, 2] {
            let mut items = [0, second_index].map(sign_index);
            for ((_, _, Signature([_, response])), error) in items.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
                *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
            }
            assert!(!verify_both_ways(&BatchVerifier::default(), &items));
        }
    }

    /// Signs with the key `secret B + key_torsion` and the commitment `nonce B + commitment_torsion`.
    fn sign_with_torsion(index: u8, key_torsion: EdwardsPoint, commitment_torsion: EdwardsPoint) -> Item {
        let [secret, nonce] = [index / 2, !index].map(|byte| Scalar::from_bytes_mod_order([byte | 0x40; 32]));
        let [key, commitment] = [(secret, key_torsion), (nonce, commitment_torsion)]
            .map(|(scalar, torsion)| (EdwardsPoint::mul_base(&scalar) + torsion).compress().0);
        let response = nonce + compute_challenge(&commitment, &PublicKey(key), &[index; 32]) * secret;
        (PublicKey(key), [index; 32], Signature([commitment, response.to_bytes()]))
    }

    /// Without the cofactor, the verdict on these would depend on the weights. The library changes its algorithm at 190
    /// points.
    #[test]
    fn accepts_mixed_order_points_in_batches_of_any_size() {
        let sign = |index: u8| {
            let [key_torsion, commitment_torsion] = [index / 8 % 8, index % 8].map(|it| EIGHT_TORSION[usize::from(it)]);
            sign_with_torsion(index, key_torsion, commitment_torsion)
        };
        let (verifier, mut items) = (BatchVerifier::default(), Vec::from_iter((0..192).map(sign)));
        assert!([1, 2, 3, 64, 192].iter().all(|&size| items.chunks(size).all(|it| verify_both_ways(&verifier, it))));
        items[77].1[0] ^= 1;
        assert!([&items[77..78], &items[76..78], &items].iter().all(|items| !verify_both_ways(&verifier, items)));
    }

    #[test]
    fn rejects_unreduced_responses_and_encodings_of_no_point() {
        let (key, digest, Signature([commitment, response])) = sign_index(2);
        let (mut unreduced, mut carry) = (response, 1);
        for (byte, addend) in unreduced.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
        }
        assert_eq!(Scalar::from_bytes_mod_order(unreduced).to_bytes(), response);
        let no_point = Scalar::from(2_u8).to_bytes();
        assert!(CompressedEdwardsY(no_point).decompress().is_none());
        for (key, halves) in
            [(key, [commitment, unreduced]), (key, [no_point, [0; 32]]), (PublicKey(no_point), [commitment, response])]
        {
            assert!(!verify_both_ways(&BatchVerifier::default(), &[sign_index(0), (key, digest, Signature(halves))]));
        }
    }

    #[test]
    fn follows_zip_215_on_small_orders_and_noncanonical_encodings() {
        // The coordinates 0 and 1, plus the field's modulus.
        let unreduced = [0xed, 0xee].map(|low_byte| {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low_byte, 0x7f);
            bytes
        });
        let mut points = Vec::from_iter(EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced));
        points.extend_from_within(..);
        points[10..].iter_mut().for_each(|bytes| bytes[31] ^= 0x80);
        let (verifier, mut group_order) = (BatchVerifier::default(), (-Scalar::ONE).to_bytes());
        group_order[0] += 1;
        for (&key, &commitment) in points.iter().flat_map(|key| points.iter().map(move |other| (key, other))) {
            for (response, expected) in [([0; 32], true), (group_order, false)] {
                let item = (PublicKey(key), [7; 32], Signature([commitment, response]));
                assert_eq!(verify_both_ways(&verifier, &[sign_index(0), item]), expected);
            }
        }
    }
}
