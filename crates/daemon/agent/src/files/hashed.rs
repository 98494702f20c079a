//! Files in `data` that begin with a hash of the rest, so that damage cannot change what they say.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use cordon_ledger::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    [blake3::hash(&body).as_bytes(), &body[..]].concat()
}

/// Returns `None` if the file is missing, damaged or too long.
pub(crate) fn read<T: Serialize + DeserializeOwned>(file: &Path, bytes_max: u64) -> Option<T> {
    let mut bytes = Vec::new();
    File::open(file).ok()?.take(bytes_max).read_to_end(&mut bytes).ok()?;
    let (hash, body) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    (blake3::hash(body) == *hash).then(|| decode(body))?
}
