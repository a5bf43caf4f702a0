//! File operations that the log and the state share.

use std::fs;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::decode;

const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 12;

/// Appends `value` to `buffer` as a frame: its length, a checksum and its encoding.
pub fn append_frame(buffer: &mut Vec<u8>, value: &impl BorshSerialize) {
    let start = buffer.len();
    buffer.resize(start + LENGTH_BYTES + CHECKSUM_BYTES, 0);
    value.serialize(buffer).expect("writing to a Vec cannot fail");
    let (prefix, payload) = buffer[start..].split_at_mut(LENGTH_BYTES + CHECKSUM_BYTES);
    prefix[..LENGTH_BYTES].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    prefix[LENGTH_BYTES..].copy_from_slice(&blake3::hash(payload).as_bytes()[..CHECKSUM_BYTES]);
}

/// Returns the value and length of the frame at the start of `bytes`, or `None` if there is no valid one.
pub fn read_frame<T: BorshDeserialize>(bytes: &[u8]) -> Option<(T, usize)> {
    let (length, rest) = bytes.split_first_chunk::<LENGTH_BYTES>()?;
    let (checksum, rest) = rest.split_first_chunk::<CHECKSUM_BYTES>()?;
    let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
    if !blake3::hash(payload).as_bytes().starts_with(checksum) {
        return None;
    }
    Some((decode(payload).ok()?, LENGTH_BYTES + CHECKSUM_BYTES + payload.len()))
}

/// Lists, in order, the names in `directory` that are decimal numbers.
pub fn list_numbered_files(directory: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory)? {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Turns the error for a missing file into `None`.
pub fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
