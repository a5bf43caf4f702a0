//! Restores the state at startup from the index's snapshot and the journal's tail.

use std::borrow::Cow;
use std::ops::Range;

use bucketlog_proof::{Checkpoint, LogPosition};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::BucketInfo;

use crate::StoreConfig;
use crate::anchor::hash_checkpoint;
use crate::directory::{Directory, DiskIdentity, Marker};
use crate::index::{EntryRow, Head, HeadPrefix, Key, KeyHasher, Table, Tree, decode_row};
use crate::journal::frame::{Location, RecordKind};
use crate::journal::scan::{ScanItem, scan_journal, sync_tail};
use crate::journal::segments::Segments;
use crate::journal::verify_record;
use crate::progress::is_data_unreadable;
use crate::record::{RepairRecord, UpdateRecord};
use crate::state::{SnapshotId, State, Summary};

pub(crate) struct Recovery {
    pub state: State,
    pub tree: Tree,
    /// The position at which the journal continues.
    pub end: u64,
    hasher: KeyHasher,
}

/// Replays the journal, and drops its torn tail. Rebuilds the index if it is damaged or does not fit the journal.
pub(crate) fn recover_state(
    config: &StoreConfig,
    directory: &Directory,
    segments: &Segments,
    identity: &DiskIdentity,
) -> Result<Recovery, StorageError> {
    sync_tail(segments)?;
    if directory.has_marker(Marker::RebuildIndex)? {
        directory.remove_index()?;
    }
    let recovery = match replay_journal(config, directory, segments, identity) {
        Err(StorageError::Damaged(reason)) => {
            tracing::warn!(reason, "rebuilding the index from the journal");
            directory.remove_index()?;
            replay_journal(config, directory, segments, identity)?
        }
        result => result?,
    };
    let gaps = &recovery.state.summary.unreported_gaps;
    if let Some(first_gap) = gaps.first() {
        tracing::error!(gap_count = gaps.len(), ?first_gap, "durable journal records are damaged or missing");
        directory.set_marker(Marker::LostState)?;
    }
    segments.truncate(recovery.end)?;
    Ok(recovery)
}

/// Returns [`StorageError::Damaged`] only if the index must be discarded.
fn replay_journal(
    config: &StoreConfig,
    directory: &Directory,
    segments: &Segments,
    identity: &DiskIdentity,
) -> Result<Recovery, StorageError> {
    let (seed, hasher) = (identity.get_frame_seed(), KeyHasher(identity.secret));
    let tree = Tree::open(&directory.get_index_path(), config.get_block_cache_bytes())?;
    let (start, summary) = match tree.get_value(&Key::for_table(Table::Snapshot))? {
        Some(row) => {
            let (id, summary): (SnapshotId, Summary) = decode_row(&row)?;
            if !contains_snapshot_record(segments, seed, id)? {
                // The record was durable before the index was flushed.
                directory.set_marker(Marker::LostState)?;
                return Err(StorageError::Damaged("the journal lacks the record at which the index ends".into()));
            }
            (id.location.get_end(), summary)
        }
        None if tree.get_disk_bytes() > 0 => return Err(StorageError::Damaged("the index has no snapshot".into())),
        None => (0, Summary::default()),
    };
    let mut recovery = Recovery { state: State::new(summary, start, hasher), tree, end: start, hasher };
    recovery.end = scan_journal(segments, seed, start, |item| {
        match item {
            ScanItem::Record { kind, location, body } if recovery.replay_record(kind, location, body)? => (),
            ScanItem::Record { location, .. } => recovery.add_gap(location.position..location.get_end()),
            ScanItem::Gap(range) => recovery.add_gap(range),
        }
        Ok(())
    })?;
    Ok(recovery)
}

fn contains_snapshot_record(segments: &Segments, seed: u64, id: SnapshotId) -> Result<bool, StorageError> {
    let bytes = match segments.read_bytes(id.location) {
        Err(error) if is_data_unreadable(&error) => return Ok(false),
        result => result?,
    };
    Ok(verify_record(&bytes, seed, id.location.position, RecordKind::IndexSnapshot) == Some(&id.nonce.to_le_bytes()))
}

impl Recovery {
    /// Returns false if the record's effect is lost.
    fn replay_record(&mut self, kind: RecordKind, location: Location, body: &[u8]) -> Result<bool, StorageError> {
        macro_rules! decode_body {
            () => {
                match borsh::from_slice(body) {
                    Ok(record) => record,
                    Err(_) => return Ok(false),
                }
            };
        }
        match kind {
            RecordKind::Identity | RecordKind::Commit | RecordKind::Entry => (),
            // After a gap, updates that do not fit are expected, and that gap has reported the loss.
            RecordKind::Update => {
                return Ok(self.replay_update(decode_body!(), location)? || self.state.summary.has_gaps);
            }
            RecordKind::Repair => self.replay_repair(decode_body!())?,
            RecordKind::Metadata => self.state.apply_metadata(decode_body!()),
            RecordKind::Boot => self.state.apply_boot(&decode_body!()),
            RecordKind::AnchorChunk => self.state.apply_anchor_chunk(decode_body!(), location),
            RecordKind::Anchor => _ = self.state.apply_anchor(&decode_body!(), location),
            RecordKind::AnchorConfirmation => self.state.apply_anchor_confirmation(&decode_body!()),
            RecordKind::IndexSnapshot => {
                self.tree.ingest_rows(&self.state.take_memtable(SnapshotId { location, nonce: decode_body!() }))?;
                while self.tree.is_compaction_behind() && self.tree.compact_once()? {}
            }
        }
        Ok(true)
    }

    /// Applies `record` if it continues the bucket's state, and returns whether it does.
    fn replay_update(&mut self, record: UpdateRecord<'_>, location: Location) -> Result<bool, StorageError> {
        let decode_head = |row: &[u8]| self.state.summary.providers.decode_head(record.bucket, row);
        let stored_head = self.get_row(&Key::for_head(self.hasher.hash_bucket(&record.bucket)), decode_head)?;
        let is_new = stored_head.is_none();
        let build_head = |info: &BucketInfo| Head {
            prefix: HeadPrefix::default(),
            info: Cow::Owned(info.clone()),
            end: LogPosition::default(),
            checkpoint: Checkpoint::initial(record.bucket),
        };
        let Some(head) = stored_head.or_else(|| record.info.as_deref().map(build_head)) else { return Ok(false) };
        if (head.end.frontier.size(), head.checkpoint.round) != (record.previous_size, record.previous_round) {
            return Ok(false);
        }
        self.state.summary.bucket_count += u64::from(is_new);
        if record.is_pending_only() {
            self.state.apply_pending(record.bucket, record.pending);
        } else {
            let anchor_leaf = record.checkpoint.as_deref().map(hash_checkpoint);
            self.state.apply_update(record, location, head, anchor_leaf);
        }
        Ok(true)
    }

    fn replay_repair(&mut self, record: RepairRecord) -> Result<(), StorageError> {
        let key = Key::for_entry(self.hasher.hash_bucket(&record.bucket), record.sequence);
        if let Some(row) = self.get_row(&key, decode_row::<EntryRow>)?.filter(|row| row.id == record.id) {
            self.state.memtable.insert_row(key, &EntryRow { location: record.location, ..row });
        }
        Ok(())
    }

    fn add_gap(&mut self, range: Range<u64>) {
        self.state.summary.has_gaps = true;
        let gaps = &mut self.state.summary.unreported_gaps;
        match gaps.last_mut() {
            Some(last_gap) if last_gap.end == range.start => last_gap.end = range.end,
            _ => gaps.push(range),
        }
    }

    fn get_row<T>(
        &self,
        key: &Key,
        decode_value: impl Fn(&[u8]) -> Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        match self.state.get_unflushed_value(key) {
            Some(value) => decode_value(value).map(Some),
            None => self.tree.get_value(key)?.as_deref().map(decode_value).transpose(),
        }
    }
}
