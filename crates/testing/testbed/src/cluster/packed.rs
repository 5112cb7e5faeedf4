//! Values that are large and repetitive, compressed for a file or for the journal.

use std::marker::PhantomData;

use cowbridge_protocol::codec::{decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::CParameter;

const COMPRESSION_LEVEL: i32 = 3;

#[derive(Deserialize, Serialize)]
#[serde(bound = "")]
pub(super) struct Packed<T>(#[serde(with = "serde_bytes")] Vec<u8>, PhantomData<fn() -> T>);

impl<T: DeserializeOwned + Serialize> Packed<T> {
    pub fn new(value: &T) -> anyhow::Result<Self> {
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        // The reports of two chargers are nearly equal, but each is longer than the default search reaches.
        compressor.set_parameter(CParameter::EnableLongDistanceMatching(true))?;
        compressor.set_parameter(CParameter::ChecksumFlag(true))?;
        Ok(Self(compressor.compress(&encode(value))?, PhantomData))
    }

    pub fn unpack(&self) -> anyhow::Result<T> {
        Ok(decode(&zstd::decode_all(&*self.0)?)?)
    }
}
