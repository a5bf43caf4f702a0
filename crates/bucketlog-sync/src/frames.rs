//! Append-only files of state, which processes share.
//!
//! A frame is `length || BLAKE3 hash || value`. A damaged frame ends the file.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_fs::PRIVATE_MODE;
use bucketlog_proof::{decode, encode};

/// Opens or creates a file, and waits for its exclusive lock.
pub(super) fn open_locked(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).append(true).create(true).mode(PRIVATE_MODE).open(path)?;
    file.lock()?;
    Ok(file)
}

/// Returns the values from `offset` on, and advances it. A damaged frame is removed with all later ones.
pub(super) fn read_frames<T: BorshDeserialize>(file: &mut File, offset: &mut u64) -> io::Result<Vec<T>> {
    let mut bytes = Vec::new();
    *offset = file.metadata()?.len().min(*offset);
    file.seek(SeekFrom::Start(*offset))?;
    file.read_to_end(&mut bytes)?;
    let (mut values, mut rest) = (Vec::new(), &bytes[..]);
    while let Some((value, next)) = parse_frame(rest) {
        values.push(value);
        rest = next;
    }
    *offset += (bytes.len() - rest.len()) as u64;
    if !rest.is_empty() {
        file.set_len(*offset)?;
    }
    Ok(values)
}

pub(super) fn append_frame(file: &mut File, value: &impl BorshSerialize) -> io::Result<()> {
    file.write_all(&encode_frame(value))
}

pub(super) fn encode_frame(value: &impl BorshSerialize) -> Vec<u8> {
    let payload = encode(value);
    [&(payload.len() as u64).to_le_bytes()[..], blake3::hash(&payload).as_bytes(), &payload].concat()
}

pub(super) fn parse_frame<T: BorshDeserialize>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (hash, bytes) = bytes.split_first_chunk::<32>()?;
    let (payload, rest) = bytes.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    (blake3::hash(payload) == *hash).then(|| decode(payload).ok()).flatten().map(|value| (value, rest))
}
