//! Finds the gaps that only a rebuild of the index would meet.
//!
//! Left until then, faults that the primaries of a bucket had at different times would take effect together. So a gap that
//! no replay has seen stops the store at once, and the next start reports its loss while the other primaries are intact.

use std::collections::BTreeSet;
use std::ops::Range;

use bucketlog_proof::{decode, encode};
use bucketlog_protocol::StorageError;

use crate::journal::frame::RecordKind;
use crate::journal::scan::{ScanItem, scan_journal};
use crate::record::MetadataRecord;
use crate::state::State;
use crate::store::Shared;

const KNOWN_GAPS_KEY: &str = "store/known-gaps";

#[derive(Default)]
pub(crate) struct SegmentChecks {
    /// The starts of the segments that wait for a check.
    requested_starts: BTreeSet<u64>,
    /// The index of the segment that the scrub requests next, and the bytes of its budget that it has saved for it.
    scrub_progress: Option<(usize, u64)>,
}

impl Shared {
    /// Makes the compaction thread check the segment that contains `position`.
    pub fn request_segment_check(&self, position: u64) {
        let start = self.journal.segments.find_start(position);
        self.journal_compactor.checks.lock().requested_starts.extend(start);
        self.journal_compactor.signal.request_work();
    }

    /// Requests checks of the segments in turn, at a mean of `byte_count` bytes for each call.
    pub fn scrub_segments(&self, byte_count: u64) {
        let sizes = self.journal.segments.list_sizes(self.journal.get_end());
        let SegmentChecks { requested_starts, scrub_progress } = &mut *self.journal_compactor.checks.lock();
        // The first segment is random, so that frequent restarts leave none unchecked.
        let (index, budget_bytes) =
            scrub_progress.get_or_insert_with(|| (self.config.platform.generate_u64() as usize % sizes.len(), 0));
        *budget_bytes = budget_bytes.saturating_add(byte_count).min(sizes.iter().map(|(_, bytes)| bytes).sum());
        for (positions, file_bytes) in sizes.iter().cycle().skip(*index).take(sizes.len()) {
            let Some(remaining_bytes) = budget_bytes.checked_sub(*file_bytes) else { break };
            (*index, *budget_bytes) = ((*index + 1) % sizes.len(), remaining_bytes);
            requested_starts.insert(positions.start);
            self.journal_compactor.signal.request_work();
        }
    }

    /// Checks one requested segment, and returns false if there is none. Only the holder of the compaction lock calls it.
    pub fn check_next_segment(&self) -> Result<bool, StorageError> {
        let (journal, segments) = (&self.journal, &self.journal.segments);
        let Some(position) = self.journal_compactor.checks.lock().requested_starts.pop_first() else {
            return Ok(false);
        };
        // Compaction may have merged the segment into an earlier one.
        let start = segments.find_start(position).unwrap_or(position);
        // A cached page would hide damage on the disk, from this check and from the scrub of the entries. The scan reports
        // a file that cannot be opened.
        if let Ok((reader, _)) = segments.open_reader(start) {
            reader.evict_pages()?;
        }
        let result = scan_journal(segments, journal.seed, start..journal.get_file_end(start), |item| match item {
            ScanItem::Gap(range) => self.check_gap(&range),
            _ => journal.progress.check_failure(),
        });
        match result {
            Err(StorageError::Io(error)) if journal.progress.check_failure().is_ok() => {
                tracing::error!(%error, start, "cannot check a journal segment");
                Ok(true)
            }
            result => result.map(|_| true),
        }
    }

    /// Stops the store unless a replay has seen `gap`.
    fn check_gap(&self, gap: &Range<u64>) -> Result<(), StorageError> {
        if contains_gap(&self.state.load_known_gaps(), gap) {
            return Ok(());
        }
        Err(self.handle_index_error(StorageError::Damaged(format!("records at journal positions {gap:?}"))))
    }

    /// Records the gaps that a replay has seen.
    pub fn add_known_gaps(&self, mut gaps: Vec<Range<u64>>) -> Result<(), StorageError> {
        let known_gaps = self.state.load_known_gaps();
        gaps.retain(|gap| !contains_gap(&known_gaps, gap));
        if !gaps.is_empty() {
            let record: MetadataRecord = vec![(KNOWN_GAPS_KEY.into(), Some(encode(&[known_gaps, gaps].concat())))];
            let mut state = self.state.global.write();
            self.journal.start_append()?.append_record(RecordKind::Metadata, &record);
            state.apply_metadata(record);
        }
        Ok(())
    }
}

impl State {
    pub fn load_known_gaps(&self) -> Vec<Range<u64>> {
        let state = self.global.read();
        state.summary.metadata.get(KNOWN_GAPS_KEY).and_then(|value| decode(value).ok()).unwrap_or_default()
    }
}

pub(crate) fn contains_gap(known_gaps: &[Range<u64>], gap: &Range<u64>) -> bool {
    [gap.start, gap.end.saturating_sub(1)]
        .iter()
        .all(|position| known_gaps.iter().any(|known| known.contains(position)))
}
