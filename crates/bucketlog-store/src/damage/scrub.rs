//! Reads the disks in physical order and in steps, to find damage before a reader or a challenge does.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, decode, encode};
use bucketlog_protocol::StorageError;

use crate::Store;

const BLOB_CURSOR_PREFIX: &str = "store/scrubbed-blobs/";
/// The most bytes that one step reads.
const MAX_STEP_BYTES: u64 = 64 << 20;

/// Where the next step of a scrub begins. It stays valid across restarts. The default is the start of a pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScrubCursor {
    journal_position: u64,
    /// A pass leaves what is written after its start to the next one, so that it ends under any load.
    journal_end: u64,
    /// The index tables that remain.
    table_ids: [u64; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScrubStep {
    /// The bucket and sequence number of each damaged or missing entry, for [`Store::repair_entry`].
    pub damaged: Vec<(BucketId, u64)>,
    /// The length of their records.
    pub missing_bytes: u64,
    /// True if they are only a part of what a disk has lost.
    pub is_disk_lost: bool,
    /// The length of the records that were verified.
    pub byte_count: u64,
    /// That of the index's tables. A step verifies whole ones.
    pub index_bytes: u64,
    /// True if the step reached the end. The cursor is then at the start again.
    pub is_pass_complete: bool,
}

impl ScrubStep {
    fn add_step(&mut self, other: Self) {
        self.damaged.extend(other.damaged);
        self.missing_bytes += other.missing_bytes;
        self.byte_count += other.byte_count;
    }
}

impl Store {
    /// Verifies about `max_bytes` of the journal and then of the index. [`Self::check_damage`] follows up on what it finds,
    /// and [`Self::update_footers`] verifies the footers that it has passed. Blocks.
    pub fn scrub_entries(&self, cursor: &mut ScrubCursor, max_bytes: u64) -> Result<ScrubStep, StorageError> {
        let (shared, mut step) = (&*self.shared, ScrubStep::default());
        let (footers, durable_end) = (&shared.journal.segments.footers, shared.journal.progress.get_durable_sequence());
        if *cursor == ScrubCursor::default() {
            (cursor.journal_end, cursor.table_ids) = (durable_end, [0, shared.tree.get_next_table_id()]);
        }
        let end = cursor.journal_end.min(durable_end);
        while cursor.journal_position < end {
            if step.byte_count >= max_bytes.max(1) {
                return Ok(step);
            }
            let (start, max_bytes) = (cursor.journal_position, (max_bytes - step.byte_count).min(MAX_STEP_BYTES));
            let sampling_factor = shared.tree.get_disk_bytes() / shared.config.scrub_lookup_bytes.max(1) + 1;
            let is_sampled =
                sampling_factor == 1 || shared.config.platform.generate_u64().is_multiple_of(sampling_factor);
            let check = self.check_and_record(start..end, max_bytes, is_sampled, None)?;
            step.add_step(check.step);
            cursor.journal_position = check.end;
            // Each footer is requested once, by the step that reaches its end.
            let passed = start..footers.find_file(check.end).map_or(check.end, |file| file.name.start);
            if !passed.is_empty() {
                shared.footer_writer.request_shrink(passed, durable_end);
            }
        }
        while let Some((id, file_bytes)) = shared.tree.find_table(cursor.table_ids[0]..cursor.table_ids[1]) {
            if step.byte_count + step.index_bytes >= max_bytes.max(1) {
                return Ok(step);
            }
            shared.journal_compactor.budget.run(|| shared.tree.scrub_table(id));
            (cursor.table_ids[0], step.index_bytes) = (id + 1, step.index_bytes + file_bytes);
        }
        *cursor = ScrubCursor::default();
        Ok(ScrubStep { is_pass_complete: true, ..step })
    }

    /// Verifies the next bulk segment of the extra directory with `disk_index`. Its place in the pass is stored. Blocks.
    pub fn scrub_blobs(&self, disk_index: usize) -> Result<ScrubStep, StorageError> {
        let shared = &*self.shared;
        shared.journal.check_active()?;
        let disk_id = shared.bulk.disks[disk_index].get_id().expect("an active store's disks have IDs");
        let key = format!("{BLOB_CURSOR_PREFIX}{disk_id:016x}");
        let first_id: u64 = self.get_metadata(&key).and_then(|value| decode(&value).ok()).unwrap_or(0);
        let id = shared
            .state
            .bulk
            .read()
            .segments
            .range(first_id..)
            .find(|(_, row)| row.disk_id == disk_id)
            .map(|row| *row.0);
        let step =
            id.map_or(Ok(ScrubStep { is_pass_complete: true, ..Default::default() }), |id| shared.scrub_segment(id))?;
        let next_id = id.map_or(0, |id| id.wrapping_add(1));
        if next_id != first_id {
            self.write_metadata(&[(&key, Some(&encode(&next_id)))])?;
        }
        Ok(step)
    }

    /// Returns an upper bound of the bytes that [`Self::scrub_entries`] counts in one pass.
    pub fn count_scrub_bytes(&self) -> u64 {
        self.shared.journal.segments.count_bytes(self.shared.journal.get_end()) + self.shared.tree.get_disk_bytes()
    }
}
