//! A local copy of the metadata entries, still encrypted, so that a command downloads only new ones.
//!
//! The file is a list of frames: `length || BLAKE3 hash || segment`. It is never synced. Loading truncates it at the
//! first damaged frame, and the missing entries are downloaded again.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{decode, encode};

use super::discovery::MetadataEntry;
use crate::atomic_file::PRIVATE_MODE;

/// All metadata entries of a range of the log.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Segment {
    pub range: Range<u64>,
    pub entries: Vec<MetadataEntry>,
}

/// Returns the longest stored segment that starts at 0. Frames of concurrent processes may overlap.
pub(super) fn load_segment(path: &Path) -> io::Result<Segment> {
    let mut file = open_locked(path)?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let (mut merged, mut rest) = (Segment::default(), &bytes[..]);
    while let Some((segment, next)) = parse_frame(rest) {
        if segment.range.contains(&merged.range.end) {
            merged.entries.extend(segment.entries.into_iter().filter(|item| item.entry.sequence >= merged.range.end));
            merged.range.end = segment.range.end;
        }
        rest = next;
    }
    if !rest.is_empty() {
        file.set_len((bytes.len() - rest.len()) as u64)?;
    }
    Ok(merged)
}

pub(super) fn append_segment(path: &Path, segment: &Segment) -> io::Result<()> {
    let payload = encode(segment);
    let frame = [&(payload.len() as u64).to_le_bytes()[..], blake3::hash(&payload).as_bytes(), &payload].concat();
    open_locked(path)?.write_all(&frame)
}

/// Opens or creates a file, and waits for its exclusive lock.
pub(super) fn open_locked(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).append(true).create(true).mode(PRIVATE_MODE).open(path)?;
    file.lock()?;
    Ok(file)
}

fn parse_frame(bytes: &[u8]) -> Option<(Segment, &[u8])> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (hash, bytes) = bytes.split_first_chunk::<32>()?;
    let (payload, rest) = bytes.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    (blake3::hash(payload) == *hash).then(|| decode(payload).ok()).flatten().map(|segment| (segment, rest))
}
