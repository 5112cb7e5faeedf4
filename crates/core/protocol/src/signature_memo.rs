//! Memoizes which signatures are valid. The nodes of one process mostly verify what another of them has just signed.

use crate::{Directory, Hash, PublicKey, SecretKey, Signable, Signature, Signed};

fn hash_arguments(key: &PublicKey, digest: &Hash, signature: &Signature) -> Hash {
    blake3::hash([key.0, *digest, signature.0[0], signature.0[1]].as_flattened()).into()
}

impl Directory {
    /// Like [`SecretKey::sign`]. Other users of the cache then need not verify the signature.
    pub fn sign_value<T: Signable>(&self, key: &SecretKey, value: T) -> Signed<T> {
        let digest = value.compute_digest(self.get_network());
        let signature = key.sign_digest(&digest);
        self.memoize_valid_signature(&key.get_public_key(), &digest, &signature);
        Signed { value, signature }
    }

    /// Returns what [`PublicKey::verify`] returns.
    pub fn verify_value(&self, key: &PublicKey, value: &impl Signable, signature: &Signature) -> bool {
        let digest = value.compute_digest(self.get_network());
        if self.is_memoized_as_valid(key, &digest, signature) {
            return true;
        }
        let is_valid = key.verify_digest(&digest, signature);
        if is_valid {
            self.memoize_valid_signature(key, &digest, signature);
        }
        is_valid
    }

    /// Returns whether all `signatures` of the checkpoint with `digest` are valid.
    pub(crate) fn verify_checkpoint_signatures(
        &self,
        digest: &Hash,
        mut signatures: Vec<(PublicKey, Signature)>,
    ) -> bool {
        if let Some(valid) = self.cache.as_ref().and_then(|cache| cache.checkpoint_signatures.get(digest)) {
            signatures.retain(|(key, signature)| !valid.iter().any(|it| it.0 == *key && it.1 == *signature));
        }
        let is_valid = self.verifier.verify_batch(signatures.iter().map(|(key, signature)| (key, *digest, *signature)));
        if is_valid {
            self.memoize_checkpoint_signatures(digest, &signatures);
        }
        is_valid
    }

    pub(crate) fn memoize_checkpoint_signatures(&self, digest: &Hash, signatures: &[(PublicKey, Signature)]) {
        if let Some(cache) = self.cache.as_ref().filter(|_| !signatures.is_empty()) {
            cache.checkpoint_signatures.entry(*digest).or_default().extend(signatures);
        }
    }

    pub(crate) fn is_memoized_as_valid(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.cache.as_ref().is_some_and(|cache| cache.signatures.contains(&hash_arguments(key, digest, signature)))
    }

    pub(crate) fn memoize_valid_signature(&self, key: &PublicKey, digest: &Hash, signature: &Signature) {
        if let Some(cache) = &self.cache {
            cache.signatures.insert(hash_arguments(key, digest, signature));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChannelId, ChargerId, DriverId, Roster, SingleUsePayment};

    #[test]
    fn memoized_signature_is_valid_only_for_its_key_and_value() {
        let [key, other_key] = [1, 2].map(|byte| SecretKey::from([byte; 32]));
        let office_key = key.get_public_key();
        let roster = Roster { office_key, start_time: 0, chargers: Vec::new(), habits: None, openings_hash: [0; _] };
        let directory = Directory::new(roster).with_cache(Default::default());
        let channel = ChannelId { driver: DriverId(3), charger: ChargerId(4), number: 5 };
        let [payment, other_payment] = [100, 200].map(|amount_wh| SingleUsePayment { channel, amount_wh });
        let Signed { signature, .. } = directory.sign_value(&key, payment.clone());
        assert_eq!(signature, key.sign(directory.get_network(), payment.clone()).signature);
        assert!(directory.is_memoized_as_valid(
            &office_key,
            &payment.compute_digest(directory.get_network()),
            &signature
        ));
        let other_signature = directory.sign_value(&other_key, payment.clone()).signature;
        // The second round would find a verdict that the first has wrongly memoized.
        for _ in 0..2 {
            assert!(directory.verify_value(&office_key, &payment, &signature));
            assert!(!directory.verify_value(&other_key.get_public_key(), &payment, &signature));
            assert!(!directory.verify_value(&office_key, &other_payment, &signature));
            assert!(!directory.verify_value(&office_key, &payment, &other_signature));
        }
    }
}
