//! Rewrites journal segments without deleted blobs, deleted logs, superseded votes and padding.
//!
//! A record keeps its position, so the index does not change, and replaying the remaining records gives the same
//! state. A record is removed only after the record that supersedes it is durable.

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshDeserialize;
use bucketlog_proof::{BucketId, EntryHeader};
use bucketlog_protocol::StorageError;
use parking_lot::Mutex;

use crate::Store;
use crate::index::{BlobState, HeadPrefix};
use crate::journal::compacted::CompactedWriter;
use crate::journal::frame::{HEADER_BYTES, Header, Location, RecordKind};
use crate::journal::scan::{ScanItem, scan_segment};
use crate::maintenance::Signal;
use crate::progress::{is_data_unreadable, is_disk_full};
use crate::record::{EMPTY_ENTRY_RECORD_BYTES, UpdateRecord};
use crate::store::Shared;

#[derive(Default)]
pub(crate) struct JournalCompactor {
    pub signal: Signal,
    /// Held during each step.
    pub lock: Mutex<()>,
    pub written_bytes: AtomicU64,
}

/// What compaction keeps of a record.
enum Retention {
    Nothing,
    Everything,
    /// An entry of the log, without the writer's signature and, if it is deleted, without the blob.
    Entry(BlobState),
}

impl Store {
    /// Compacts the journal until no compaction is due, as the store otherwise does in the background. Blocks.
    pub fn compact_journal(&self) -> Result<(), StorageError> {
        while self.shared.run_compaction_step()? {}
        Ok(())
    }
}

impl Shared {
    pub fn run_journal_compactions(&self) {
        let signal = &self.journal_compactor.signal;
        // The pause lets a burst of deletions finish, and paces the retries after a full disk.
        while signal.wait_for_work() && signal.wait_before_retry() {
            let result = std::iter::repeat_with(|| self.run_compaction_step()).find(|step| !matches!(step, Ok(true)));
            if let Some(Err(error)) = result.filter(|_| self.journal.progress.check_failure().is_ok()) {
                tracing::warn!(%error, "cannot compact the journal");
                if matches!(&error, StorageError::Io(error) if is_disk_full(error)) {
                    signal.request_work();
                }
            }
        }
    }

    /// Returns false if there was nothing to do.
    fn run_compaction_step(&self) -> Result<bool, StorageError> {
        let _lock = self.journal_compactor.lock.lock();
        let journal = &self.journal;
        journal.progress.check_failure()?;
        // Removing rows faster than they are flushed would stop writes. The flush signals its end.
        if !self.is_flush_due() && self.remove_deleted_rows()? {
            return Ok(true);
        }
        let sizes = journal.segments.list_sizes(journal.get_end());
        let Some(positions) = self.state.global.read().summary.usage.select_segment(&self.config, &sizes) else {
            self.flush_tombstones();
            return Ok(false);
        };
        let start = positions.start;
        // Recovery looks for a torn write only in the last file, so a later one must exist.
        match journal.segments.find_next_start(start) {
            Some(next_start) => journal.block_until_durable(next_start + 1)?,
            None => journal.end_segment()?,
        }
        let earlier_usage = self.state.global.read().summary.usage.get_usage(start);
        let file_bytes = match self.compact_segment(start) {
            Ok(file_bytes) => file_bytes,
            Err(StorageError::Io(error)) if is_data_unreadable(&error) => {
                tracing::error!(start, %error, "a journal segment is unreadable, and is not compacted");
                positions.end - start
            }
            Err(error) => return Err(error),
        };
        self.state.global.write().summary.usage.record_compaction(start, earlier_usage, file_bytes);
        Ok(true)
    }

    /// Replaces the segment at `start`, and returns the length of its new file.
    fn compact_segment(&self, start: u64) -> Result<u64, StorageError> {
        let (journal, path) = (&self.journal, self.journal.segments.get_temporary_path(start));
        let writer = CompactedWriter::new(self.config.file_layer.create_segment(&path)?);
        let result = self.copy_needed_records(start, writer).and_then(|file_bytes| {
            // The deletions and checkpoints that made records unnecessary must survive a power loss.
            journal.block_until_durable(journal.get_end())?;
            journal.segments.install_compacted(start, file_bytes)?;
            self.journal_compactor.written_bytes.fetch_add(file_bytes, Ordering::Relaxed);
            Ok(file_bytes)
        });
        // If this fails too, the next start removes the file.
        result.inspect_err(|_| _ = fs::remove_file(&path))
    }

    fn copy_needed_records(&self, start: u64, mut writer: CompactedWriter) -> Result<u64, StorageError> {
        let seed = self.journal.seed;
        let end = scan_segment(&self.journal.segments, seed, start, &mut |item| {
            self.journal.progress.check_failure()?;
            let (kind, location, body) = match item {
                ScanItem::Record { kind, location, body } => (kind, location, body),
                // An invalid byte makes a later replay find the gap too.
                ScanItem::Gap(range) => return Ok(writer.append_bytes(range.start - start, &[0xff])?),
                ScanItem::Compacted => return Ok(()),
            };
            let mut header_only_body = [0; EMPTY_ENTRY_RECORD_BYTES as usize - HEADER_BYTES];
            let body = match self.decide_retention(kind, location, body)? {
                Retention::Nothing => return Ok(()),
                Retention::Entry(blob) if blob.deleted_by.is_some() => {
                    // The last 4 bytes are the blob's length.
                    let header_length = header_only_body.len() - 4;
                    header_only_body[..header_length].copy_from_slice(&body[..header_length]);
                    &header_only_body
                }
                Retention::Entry(blob) => body.get(..blob.get_record_length() as usize - HEADER_BYTES).unwrap_or(body),
                Retention::Everything => body,
            };
            let offset = location.position - start;
            writer.append_bytes(offset, &Header::new(kind, body).to_bytes(seed, location.position))?;
            Ok(writer.append_bytes(offset + HEADER_BYTES as u64, body)?)
        })?;
        Ok(writer.finish(end - start)?)
    }

    fn decide_retention(&self, kind: RecordKind, location: Location, body: &[u8]) -> Result<Retention, StorageError> {
        match kind {
            RecordKind::Identity | RecordKind::Commit => Ok(Retention::Nothing),
            RecordKind::Entry => match EntryHeader::deserialize(&mut { body }) {
                Ok(header) => self.decide_entry_retention(&header, location.position),
                Err(_) => Ok(Retention::Everything),
            },
            RecordKind::Update => {
                let Ok(record) = borsh::from_slice::<UpdateRecord>(body) else { return Ok(Retention::Everything) };
                let prefix = self.get_prefix(&record.bucket)?;
                // Each update replaces the pending votes, so a later checkpoint supersedes an update of those alone.
                let needed_from =
                    if record.is_pending_only() { prefix.get_round_start() } else { prefix.log_start.unwrap_or(0) };
                Ok(if location.position < needed_from { Retention::Nothing } else { Retention::Everything })
            }
            _ => Ok(Retention::Everything),
        }
    }

    fn decide_entry_retention(&self, header: &EntryHeader, position: u64) -> Result<Retention, StorageError> {
        let bucket_key = self.hasher.hash_bucket(&header.bucket);
        // A staged entry moves from the current round to the pending votes to the log, so this order cannot miss it.
        let round_start = self.get_prefix(&header.bucket)?.get_round_start();
        let pending = self.state.get_stripe(bucket_key).read().get_pending(&header.bucket)?;
        let mut staged_ids = pending.iter().flat_map(|pending| pending.list_staged());
        if staged_ids.any(|staged| (staged.position..staged.position + u64::from(staged.length)).contains(&position)) {
            return Ok(Retention::Everything);
        }
        // A repair journals the new copy before it changes the row.
        let _row_lock = self.state.lock_rows(bucket_key);
        Ok(match self.find_entry_row(bucket_key, &self.get_prefix(&header.bucket)?, &header.id())? {
            Some((_, row)) if row.location.position == position => Retention::Entry(row.blob),
            _ if position < round_start => Retention::Nothing,
            _ => Retention::Everything,
        })
    }

    fn get_prefix(&self, bucket: &BucketId) -> Result<HeadPrefix, StorageError> {
        Ok(self.get_head_prefix(self.hasher.hash_bucket(bucket))?.unwrap_or_default())
    }
}
