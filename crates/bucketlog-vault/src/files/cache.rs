//! A local copy of the metadata entries, still encrypted, so that a command downloads only new ones.

use std::io;
use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::discovery::MetadataEntry;
use super::frames::{append_frame, open_locked, read_frames};

/// All metadata entries of a range of the log.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Segment {
    pub range: Range<u64>,
    pub entries: Vec<MetadataEntry>,
}

/// Returns the longest stored segment that starts at 0. The segments of concurrent processes may overlap.
pub(super) fn load_segment(path: &Path) -> io::Result<Segment> {
    let mut merged = Segment::default();
    for segment in read_frames::<Segment>(&mut open_locked(path)?, &mut 0)? {
        if segment.range.contains(&merged.range.end) {
            merged.entries.extend(segment.entries.into_iter().filter(|item| item.entry.sequence >= merged.range.end));
            merged.range.end = segment.range.end;
        }
    }
    Ok(merged)
}

pub(super) fn append_segment(path: &Path, segment: &Segment) -> io::Result<()> {
    append_frame(&mut open_locked(path)?, segment)
}
