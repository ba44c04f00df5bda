//! The one encoding of records, commits and messages.

use bytes::Bytes;
use larch_tree::Hash;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("postcard encodes any sized value into a vector").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode_start(bytes).map(|(value, _)| value)
}

/// The value that `bytes` start with, and the bytes after it.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    postcard::take_from_bytes(bytes).map_err(|cause| {
        let name = std::any::type_name::<T>().rsplit("::").next().unwrap_or_default();
        Error::Malformed(format!("{}: {cause}", name.trim_end_matches('>')))
    })
}

/// The hash of `value`'s encoding. Hashes made for different purposes never coincide.
pub fn digest(purpose: &str, value: &impl Serialize) -> Hash {
    Hash(blake3::derive_key(purpose, &encode(value)))
}
