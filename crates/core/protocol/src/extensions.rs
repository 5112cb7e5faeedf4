//! Optional fields that a later release adds to a type, and that an earlier one skips.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::DecodeError;
use crate::codec::{decode, encode, require_range};

/// Bounds the padding that a signer can make others store and relay.
pub const MAX_EXTENSION_BYTES: usize = 127;

/// A byte string: empty, or a map from tags to encoded values. It takes one byte while empty.
///
/// The bytes are kept as received, so a signature over them survives a relay by a release that knows none of the tags.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(try_from = "ByteBuf")]
pub struct Extensions(ByteBuf);

impl TryFrom<ByteBuf> for Extensions {
    type Error = DecodeError;

    fn try_from(bytes: ByteBuf) -> Result<Self, DecodeError> {
        require_range(bytes.len() <= MAX_EXTENSION_BYTES, "extension_bytes", bytes.len()).map(|()| Self(bytes))
    }
}

impl Extensions {
    /// Returns `None` if the field `tag` is absent or malformed.
    pub fn read_field<T: DeserializeOwned>(&self, tag: u32) -> Option<T> {
        decode(self.decode_fields().get(&tag)?).ok()
    }

    /// Sets the field `tag`. Fails if all fields together would exceed [`MAX_EXTENSION_BYTES`].
    pub fn with_field(&self, tag: u32, value: &impl Serialize) -> Result<Self, DecodeError> {
        let mut fields = self.decode_fields();
        fields.insert(tag, encode(value).into());
        ByteBuf::from(encode(&fields)).try_into()
    }

    fn decode_fields(&self) -> BTreeMap<u32, ByteBuf> {
        decode(&self.0).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn known_field_is_read_beside_an_unknown_one() {
        assert_eq!(encode(&Extensions::default()), [0]);
        let sent = Extensions::default().with_field(9, &"unknown").unwrap().with_field(1, &300_u32).unwrap();
        let received: Extensions = decode(&encode(&sent)).unwrap();
        assert_eq!((received.read_field(1), received.read_field::<u32>(2)), (Some(300_u32), None));
        assert_eq!(encode(&received), encode(&sent));
    }

    #[test]
    fn rejects_padding() {
        assert!(decode::<Extensions>(&encode(&vec![0_u8; MAX_EXTENSION_BYTES])).is_ok());
        let error = decode::<Extensions>(&encode(&vec![0_u8; MAX_EXTENSION_BYTES + 1])).err();
        assert!(matches!(error, Some(crate::DecodeError::Malformed(_))), "{error:?}");
    }
}
