//! The checks of collapse entries, which follow the definitions in `crates/bucketlog-protocol/src/collapse.md` over the whole history.

use std::ops::Range;

use bucketlog_proof::{Entry, EntryHeader, EntryKind};

use super::History;
use super::history::is_deleted;
use crate::environment::START_UNIX_MS;

/// No run lasts a day, and no clock is that far ahead.
pub(crate) const MAX_HORIZON_US: u64 = (START_UNIX_MS + 86_400_000) * 1000;

impl History {
    pub fn list_collapses(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.header.kind == EntryKind::Collapse)
    }

    /// Returns true if a saved collapse entry lists entry `index`.
    pub fn is_collapsed(&self, index: usize) -> bool {
        self.collapsed_indexes.contains(&index)
    }

    /// Returns true if the latest horizon forbids appending `header`.
    pub fn is_expired(&self, header: &EntryHeader) -> bool {
        let horizon_us = self.list_collapses().last().map_or(0, |entry| entry.header.write_id.get_time_us());
        matches!(header.kind, EntryKind::Blob | EntryKind::Delete)
            && (1..=horizon_us).contains(&header.write_id.get_time_us())
    }

    /// Checks that `entry`, which is about to be appended, hides only dead entries, and leaves a proof for each.
    pub(super) fn record_collapse(&mut self, entry: &Entry) {
        let (header, horizon_us) = (&entry.header, entry.header.write_id.get_time_us());
        assert!(
            self.get_active().primaries.0.contains(&header.writer),
            "invalid collapse: no primary wrote {header:?}"
        );
        let previous_us = self.list_collapses().last().map_or(1, |entry| entry.header.write_id.get_time_us());
        assert!((previous_us..MAX_HORIZON_US).contains(&horizon_us), "invalid collapse: horizon {horizon_us}");
        let (log, previous_count) = (Vec::from_iter(self.entries.iter().chain([entry])), self.collapsed_indexes.len());
        for (indexes, bytes) in list_runs(entry) {
            assert!(indexes.end < log.len(), "invalid collapse: {indexes:?} exceeds the log");
            let get_offset = |end: usize| log[..end].iter().map(|entry| entry.blob.len()).sum::<usize>();
            let expected = get_offset(indexes.start)..get_offset(indexes.end);
            assert!(bytes == expected, "invalid collapse: bytes {bytes:?}, expected {expected:?}");
            for index in indexes {
                let EntryHeader { kind, write_id, .. } = log[index].header;
                let is_dead = matches!(kind, EntryKind::Delete | EntryKind::Collapse) || is_deleted(&log, index);
                assert!(is_dead, "lost write: the live {kind:?} at {index} is collapsed");
                let is_covered = (1..=horizon_us).contains(&write_id.get_time_us());
                assert!(is_covered, "invalid collapse: the horizon allows a replay of entry {index}");
                self.collapsed_indexes.insert(index);
            }
        }
        assert!(self.collapsed_indexes.len() > previous_count + 1, "invalid collapse: the log does not shrink");
        let remaining = Vec::from_iter((0..log.len()).filter(|index| !self.is_collapsed(*index)));
        let listed = Vec::from_iter(remaining.iter().flat_map(|index| list_runs(log[*index])).map(|run| run.0));
        for (run, _) in log.iter().flat_map(|entry| list_runs(entry)) {
            let is_listed = listed.iter().any(|other| other.start <= run.start && run.end <= other.end);
            assert!(is_listed, "invalid collapse: no remaining entry lists {run:?}");
        }
        // The collapse entry deletes nothing, so it can stand for each removed entry.
        let visible =
            Vec::from_iter((0..log.len()).map(|index| if self.is_collapsed(index) { entry } else { log[index] }));
        for index in remaining {
            let is_proven = is_deleted(&visible, index) || !is_deleted(&log, index);
            assert!(is_proven, "invalid collapse: the deleted blob at {index} loses its delete entry");
        }
    }
}

/// Lists the entry indexes and byte offsets of each run, if `entry` is a collapse entry.
fn list_runs(entry: &Entry) -> Vec<(Range<usize>, Range<usize>)> {
    let decode_runs = || borsh::from_slice(&entry.blob).expect("invalid collapse: malformed runs");
    (entry.header.kind == EntryKind::Collapse).then(decode_runs).unwrap_or_default()
}
