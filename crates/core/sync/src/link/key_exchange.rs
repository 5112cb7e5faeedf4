//! X25519 from AWS-LC, whose assembly is faster than snow's portable code.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};

const KEY_BYTES: usize = 32;

/// Supports only patterns such as NN, in which each end generates one key.
pub(super) struct EphemeralResolver;

impl CryptoResolver for EphemeralResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        RingResolver.resolve_rng()
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519).then(|| Box::new(EphemeralKeyPair::default()) as _)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

#[derive(Default)]
struct EphemeralKeyPair {
    private_key: Option<PrivateKey>,
    public_key: [u8; KEY_BYTES],
}

impl Dh for EphemeralKeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, _private_key: &[u8]) {
        unreachable!("the handshake has no static keys")
    }

    fn privkey(&self) -> &[u8] {
        unreachable!("the handshake exports no private key")
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), snow::Error> {
        let mut bytes = [0; KEY_BYTES];
        random.try_fill_bytes(&mut bytes)?;
        let private_key = PrivateKey::from_private_key(&X25519, &bytes).map_err(|_| snow::Error::Dh)?;
        self.public_key.copy_from_slice(private_key.compute_public_key().map_err(|_| snow::Error::Dh)?.as_ref());
        self.private_key = Some(private_key);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_key
    }

    fn dh(&self, peer_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let private_key = self.private_key.as_ref().ok_or(snow::Error::Dh)?;
        let peer_key = UnparsedPublicKey::new(&X25519, &peer_key[..KEY_BYTES]);
        agree(private_key, peer_key, snow::Error::Dh, |secret| {
            output[..KEY_BYTES].copy_from_slice(secret);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Link, NOISE_PROTOCOL};
    use crate::{Message, WireVersions};

    /// Phones use snow's own X25519.
    #[test]
    fn agrees_with_the_default_resolver_in_both_roles() {
        let (network, window_bytes) = ([7; 32], 1_000);
        let configure_default = || snow::Builder::new(NOISE_PROTOCOL.parse().unwrap()).prologue(&network).unwrap();
        let create_link = |handshake| Link::new(handshake, WireVersions::SUPPORTED.into(), window_bytes);
        let mut default_initiator = create_link(configure_default().build_initiator().unwrap());
        default_initiator.write_handshake().unwrap();
        for (mut initiator, mut responder) in [
            (default_initiator, Link::respond(&network, window_bytes).unwrap()),
            (
                Link::initiate(&network, window_bytes).unwrap(),
                create_link(configure_default().build_responder().unwrap()),
            ),
        ] {
            responder.push(&initiator.take_output()).unwrap();
            responder.send(&Message::End).unwrap();
            initiator.push(&responder.take_output()).unwrap();
            assert!(matches!(initiator.receive(), Ok(Some(Message::End))));
        }
    }
}
