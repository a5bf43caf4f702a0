//! Restores the state at startup from the index's snapshot and the journal's tail.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bucketlog_proof::{BucketId, Checkpoint, LogPosition};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::BucketInfo;

use crate::StoreConfig;
use crate::damage::check::contains_gap;
use crate::directory::{DataDirectory, Marker};
use crate::footers::summary::{get_copied_body, has_signatures};
use crate::identity::DiskIdentity;
use crate::index::{Head, HeadPrefix, IndexedEntry, Key, KeyHasher, MergeScope, Tree, decode_row, is_old_index};
use crate::journal::frame::{Location, RecordKind};
use crate::journal::restoration::{decode_or_restore, scan_history};
use crate::journal::scan::{ScanItem, sync_tail};
use crate::journal::segments::Segments;
use crate::loss::DamagedRecord;
use crate::pack::{Pack, PackRecord, PackReference};
use crate::progress::{is_data_unreadable, is_disk_full};
use crate::record::{RepairRecord, UpdateRecord};
use crate::replay_analysis::ReplayAnalysis;
use crate::runs::RunRecord;
use crate::state::{Snapshot, SnapshotId, State};
use crate::update::PreparedUpdate;

/// A replay writes to the index only once its rows exceed `memtable_bytes` by this factor.
const REPLAY_MEMORY_FACTOR: usize = 8;

pub(crate) struct Recovery<'a> {
    pub state: State,
    pub tree: Tree,
    /// The position at which the journal continues.
    pub end: u64,
    pub hasher: KeyHasher,
    pub seed: u64,
    pub analysis: ReplayAnalysis,
    /// The buckets whose logs end before some of their records, because an earlier one is lost, and their former sizes.
    pub truncated_buckets: Vec<(BucketId, u64)>,
    /// The same for the buckets that have lost the record of their creation.
    pub unknown_buckets: Vec<(BucketId, u64)>,
    /// The gaps in the replayed part of the journal, reported or not.
    pub gaps: Vec<Range<u64>>,
    /// The other parts of the journal that are damaged or missing. They have cost no state.
    pub damaged_ranges: Vec<Range<u64>>,
    /// The buckets whose latest replayed checkpoint came without signatures.
    pub unsigned_buckets: BTreeSet<BucketId>,
    pub segments: &'a Segments,
    pub config: &'a StoreConfig,
}

/// Replays the journal. Rebuilds the index if it is damaged or does not fit the journal. Also returns whether it has used
/// the stored index.
pub(crate) fn recover_state<'a>(
    config: &'a StoreConfig,
    directory: &Arc<DataDirectory>,
    segments: &'a Segments,
    identity: &DiskIdentity,
) -> Result<(Recovery<'a>, bool), StorageError> {
    sync_tail(segments)?;
    let cache_bytes = config.get_block_cache_bytes();
    let create_tree = || {
        let parent = Arc::clone(directory);
        Tree::new(Box::new(move || parent.create_index()), cache_bytes)
    };
    if let Some(index) = directory.open_index()? {
        let is_old = is_old_index(&*index)?;
        let tree = if is_old {
            directory.set_marker(Marker::RebuildIndex)?;
            let tree = create_tree();
            tree.import_old_index(&*index).map(|()| tree)
        } else {
            Tree::open(index, cache_bytes)
        };
        match tree.and_then(|tree| replay_journal(config, directory, segments, identity, tree, &mut Vec::new())) {
            Err(StorageError::Damaged(reason)) => tracing::warn!(reason, "rebuilding the index from the journal"),
            result => return Ok((result?, !is_old)),
        }
        directory.set_marker(Marker::RebuildIndex)?;
    }
    let mut truncations = Vec::new();
    loop {
        let counts = (truncations.len(), segments.footers.count_files());
        match replay_journal(config, directory, segments, identity, create_tree(), &mut truncations) {
            Err(StorageError::Damaged(reason)) if counts != (truncations.len(), segments.footers.count_files()) => {
                tracing::warn!(reason, "repeating the rebuild of the index");
            }
            Err(StorageError::Io(error)) if is_disk_full(&error) && directory.remove_discarded_index()? => {
                tracing::warn!(%error, "repeating the rebuild of the index in the space of the discarded one");
            }
            result => return Ok((result?, false)),
        }
    }
}

/// Returns [`StorageError::Damaged`] only if `tree` must be discarded. `truncations` are the arguments of
/// [`ReplayAnalysis::truncate_log`], to which a failed replay can add.
fn replay_journal<'a>(
    config: &'a StoreConfig,
    directory: &DataDirectory,
    segments: &'a Segments,
    identity: &DiskIdentity,
    tree: Tree,
    truncations: &mut Vec<(BucketId, u64, u64)>,
) -> Result<Recovery<'a>, StorageError> {
    segments.footers.take_is_used();
    let (seed, hasher) = (identity.get_frame_seed(), KeyHasher(identity.secret));
    let snapshot = match tree.get_value(&Key::for_snapshot())? {
        Some(row) => {
            let snapshot: Snapshot = decode_row(&row)?;
            if !contains_snapshot_record(segments, seed, snapshot.id)? {
                // The record was durable before the index was flushed.
                directory.set_marker(Marker::LostState)?;
                return Err(StorageError::Damaged("the journal lacks the record at which the index ends".into()));
            }
            snapshot
        }
        None if tree.get_disk_bytes() > 0 => return Err(StorageError::Damaged("the index has no snapshot".into())),
        None => Snapshot::default(),
    };
    let start = snapshot.id.location.get_end();
    let mut recovery = Recovery {
        state: State::new(snapshot, hasher, config.get_head_cache_bytes()),
        tree,
        end: start,
        hasher,
        seed,
        analysis: ReplayAnalysis::scan_records(segments, seed, start)?,
        truncated_buckets: Vec::new(),
        unknown_buckets: Vec::new(),
        gaps: Vec::new(),
        damaged_ranges: Vec::new(),
        unsigned_buckets: Default::default(),
        segments,
        config,
    };
    recovery.state.global.get_mut().summary.load_rows(&recovery.tree)?;
    recovery.state.load_bulk_segments(&recovery.tree)?;
    truncations.iter().for_each(|&(bucket, position, size)| recovery.analysis.truncate_log(bucket, position, size));
    recovery.end = scan_history(
        segments,
        seed,
        start..u64::MAX,
        |_| start > 0,
        |item| {
            match item {
                ScanItem::Record { kind, location, body } if recovery.replay_record(kind, location, body)? => (),
                ScanItem::Record { location, .. } => recovery.add_gap(location.position..location.get_end()),
                ScanItem::Gap(range) => {
                    recovery.gaps.push(range.clone());
                    recovery.add_gap(range);
                }
                ScanItem::Unreadable { has_only_entries: false, error, .. } => return Err(error.into()),
                ScanItem::Unreadable { range, .. } | ScanItem::DamagedEntries { range, .. } => {
                    recovery.damaged_ranges.push(range)
                }
                ScanItem::Restored { range, .. } => {
                    recovery.state.global.get_mut().summary.has_gaps = true;
                    recovery.damaged_ranges.push(range);
                }
                ScanItem::Compacted => recovery.state.global.get_mut().summary.has_gaps = true,
            }
            Ok(())
        },
    )?;
    if recovery.discard_foreign_footers() {
        directory.set_marker(Marker::UncheckedJournal)?;
        if segments.footers.take_is_used() {
            if start > 0 && recovery.end == start {
                directory.set_marker(Marker::LostState)?;
            }
            return Err(StorageError::Damaged("a footer belongs to another history of the journal".into()));
        }
    }
    if start == 0 && recovery.find_unsigned_logs(truncations)? {
        return Err(StorageError::Damaged("a log ends with a checkpoint whose signatures are lost".into()));
    }
    let gaps = recovery.state.global.get_mut().summary.unreported_gaps.clone();
    if gaps.iter().any(|gap| gap.start < start) {
        // An interrupted rebuild flushed it, or an earlier release did so for a pack of a log that was deleted later.
        return Err(StorageError::Damaged("the index lists a gap that no start has reported".into()));
    }
    let known_gaps = recovery.state.load_known_gaps();
    for range in segments.list_missing_ranges()? {
        let is_covered = segments.footers.covers_range(&range);
        if range.start < start && !is_covered && !contains_gap(&known_gaps, &range) {
            return Err(StorageError::Damaged("a segment before the index's end is missing or truncated".into()));
        }
        recovery.damaged_ranges.extend(segments.footers.overlaps_range(&range).then_some(range));
    }
    let mut effect = recovery.attribute_gaps(&gaps)?;
    // If the lost update deleted a log, the index still has that log.
    let has_truncation = effect.buckets.iter().any(|bucket| recovery.analysis.has_truncation(bucket));
    recovery.find_truncated_buckets()?;
    effect.buckets.extend(recovery.truncated_buckets.iter().map(|(bucket, _)| bucket));
    effect.buckets.extend(truncations.iter().map(|(bucket, ..)| bucket));
    if let Some(first_gap) = gaps.first() {
        let (gap_count, buckets, is_attributed) = (gaps.len(), &effect.buckets, !effect.is_unknown);
        tracing::error!(gap_count, ?first_gap, ?buckets, is_attributed, "journal records are damaged or missing");
    }
    let markers = effect.buckets.into_iter().map(Marker::LostBucket);
    markers
        .chain(effect.is_unknown.then_some(Marker::LostState))
        .try_for_each(|marker| directory.set_marker(marker))?;
    let may_lack_replacement = effect.is_unknown || effect.has_replacement || !recovery.truncated_buckets.is_empty();
    if start > 0 && (has_truncation || (segments.has_compacted() && may_lack_replacement)) {
        // If a pack or a run is lost or abandoned, the flushed rows point to records that compaction has removed since.
        return Err(StorageError::Damaged("a record after the index's end is lost".into()));
    }
    let may_be_old =
        [Marker::LostState, Marker::UncheckedJournal].into_iter().any(|marker| directory.has_marker(marker));
    if start > 0 && may_be_old && segments.has_spilled() {
        // The flushed rows may point to records that a later history has removed.
        return Err(StorageError::Damaged("another history may have compacted the segments on the bulk disks".into()));
    }
    *recovery.state.unflushed_bytes.get_mut() = recovery.count_row_bytes();
    Ok(recovery)
}

fn contains_snapshot_record(segments: &Segments, seed: u64, id: SnapshotId) -> Result<bool, StorageError> {
    let positions = id.location.position..id.location.get_end();
    let record = match DamagedRecord::read(segments, seed, positions.clone()) {
        Ok(None) | Err(_) if segments.restore_blocks(positions.clone())? => {
            DamagedRecord::read(segments, seed, positions)?
        }
        result => result?,
    };
    // A flipped bit leaves the header or the nonce, and either shows that the journal was not replaced.
    if let Some(record) = record {
        return Ok(record.kind == RecordKind::IndexSnapshot
            && (!record.is_body_intact || record.body == id.nonce.to_le_bytes()));
    }
    let item = segments.footers.find_item(RecordKind::IndexSnapshot, id.location.position)?;
    Ok(item.is_some_and(|item| get_copied_body(&item.summary) == Some(&id.nonce.to_le_bytes())))
}

/// Returns `None` if the record is damaged or gone.
pub(crate) fn read_record<T: BorshDeserialize>(
    segments: &Segments,
    seed: u64,
    kind: RecordKind,
    location: Location,
) -> Result<Option<T>, StorageError> {
    let read_result = match segments.read_bytes(location) {
        Err(error) if is_data_unreadable(&error) => Ok(None),
        result => result.map(Some),
    };
    Ok(decode_or_restore(segments, seed, kind, location, read_result)?)
}

impl Recovery<'_> {
    /// Discards the footers that were written at a position that the journal lacks. Returns false if there is none.
    fn discard_foreign_footers(&mut self) -> bool {
        let boots = self.state.global.get_mut().summary.boots.iter();
        let ends = foldhash::HashMap::from_iter(boots.map(|boot| (boot.boot_id, boot.end.unwrap_or(self.end))));
        self.segments.footers.discard_files(|file| ends.get(&file.name.boot_id) < Some(&file.name.journal_end))
    }

    /// Adds the logs whose latest checkpoint has lost its signatures to `truncations`. Returns false if there is no new one.
    ///
    /// That takes two faults: a footer omits signatures only once a later checkpoint is durable.
    fn find_unsigned_logs(&self, truncations: &mut Vec<(BucketId, u64, u64)>) -> Result<bool, StorageError> {
        let (previous_count, Self { segments, seed, state, tree, .. }) = (truncations.len(), self);
        // Returns the size of the checkpoint in the update or pack at `location`, if it has signatures.
        let read_signed_size = |location| {
            let signed = match read_record::<UpdateRecord>(segments, *seed, RecordKind::Update, location)? {
                Some(record) => record.checkpoint.map(Cow::into_owned),
                None => read_record::<PackRecord>(segments, *seed, RecordKind::Pack, location)?
                    .and_then(|pack| pack.get_last_checkpoint().cloned()),
            };
            Ok::<_, StorageError>(signed.filter(has_signatures).map(|signed| signed.checkpoint.size))
        };
        let known_buckets = foldhash::HashSet::from_iter(truncations.iter().map(|(bucket, ..)| *bucket));
        for bucket in self.unsigned_buckets.iter().filter(|bucket| !known_buckets.contains(bucket)) {
            let bucket_key = self.hasher.hash_bucket(bucket);
            let Some(head) = state.load_head(tree, bucket_key, *bucket)? else { continue };
            if head.prefix.checkpoint_location.map_or(Ok(Some(0)), read_signed_size)?.is_some() {
                continue;
            }
            let (mut signed_end, mut previous_location) = ((head.prefix.log_start.unwrap_or(0), 0), None);
            for sequence in (0..head.end.frontier.size()).rev() {
                let row = state.get_entry_row(tree, head.prefix.get_log_key(bucket_key), sequence)?;
                if let Some(IndexedEntry::Row(row)) = row
                    && previous_location.replace(row.update) != Some(row.update)
                    && let Some(size) = read_signed_size(row.update)?
                {
                    signed_end = (row.update.position, size);
                    break;
                }
            }
            truncations.push((*bucket, signed_end.0, signed_end.1));
        }
        Ok(truncations.len() > previous_count)
    }

    fn find_truncated_buckets(&mut self) -> Result<(), StorageError> {
        for (bucket, expected_size) in self.analysis.list_sizes() {
            let head = self.state.load_head(&self.tree, self.hasher.hash_bucket(&bucket), bucket)?;
            let size = head.as_ref().map_or(0, |head| head.end.frontier.size());
            if size < expected_size {
                tracing::error!(%bucket, size, expected_size, "a lost journal record has truncated a log");
                let buckets = if head.is_some() { &mut self.truncated_buckets } else { &mut self.unknown_buckets };
                buckets.push((bucket, expected_size));
            }
        }
        Ok(())
    }

    /// Returns false if the record's effect is lost.
    pub fn replay_record(&mut self, kind: RecordKind, location: Location, body: &[u8]) -> Result<bool, StorageError> {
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
            // After a gap, updates that do not fit are expected, and that gap has reported the loss. So are the
            // updates of a deleted log whose earlier updates compaction has removed.
            RecordKind::Update => {
                return Ok(
                    self.replay_update(decode_body!(), location)? || self.state.global.get_mut().summary.has_gaps
                );
            }
            RecordKind::Pack => self.replay_pack(&decode_body!(), location)?,
            RecordKind::PackReference => self.replay_pack_reference(decode_body!(), location.position)?,
            RecordKind::Run => {
                let record: RunRecord = decode_body!();
                if !self.analysis.is_abandoned(&record.bucket, location.position, record.get_sequences().end) {
                    self.skip_runs(record.bucket, record.get_sequences().start)?;
                    self.replay_run(record, location)?;
                }
            }
            RecordKind::Bulk => {
                self.state.replay_bulk_record((&self.tree, self.segments), &decode_body!(), location)?
            }
            RecordKind::Repair => self.replay_repair(decode_body!())?,
            RecordKind::Metadata => self.state.global.get_mut().apply_metadata(decode_body!()),
            RecordKind::Boot => self.state.global.get_mut().apply_boot(&decode_body!()),
            RecordKind::AnchorChunk => self.state.global.get_mut().apply_anchor_chunk(decode_body!(), location),
            RecordKind::Anchor => _ = self.state.global.get_mut().apply_anchor(&decode_body!(), location),
            RecordKind::AnchorConfirmation => self.state.global.get_mut().apply_anchor_confirmation(&decode_body!()),
            RecordKind::IndexSnapshot => {
                let id = SnapshotId { location, nonce: decode_body!() };
                if self.count_row_bytes() / REPLAY_MEMORY_FACTOR >= self.config.memtable_bytes {
                    self.flush_rows(id)?;
                }
            }
        }
        Ok(true)
    }

    pub fn count_row_bytes(&self) -> usize {
        self.state.stripes.iter().map(|stripe| stripe.read().memtables.active.get_byte_count()).sum()
    }

    pub fn flush_rows(&mut self, id: SnapshotId) -> Result<(), StorageError> {
        self.tree.ingest_rows(&self.state.start_flush(|| Ok(id))?, id.location.get_end())?;
        self.state.finish_flush();
        let root = &self.segments.disks()[0].root;
        let get_limits = || root.get_available_bytes().map(|bytes| self.config.get_merge_limits(bytes));
        if self.tree.get_backlog(get_limits()?).is_first_tier_overfull {
            let run_step = |scope| self.tree.run_merge_step(scope, get_limits()?, None);
            while run_step(MergeScope::FirstTier)? || run_step(MergeScope::LaterTiers)? {}
        }
        Ok(())
    }

    /// Applies `record` if it continues the bucket's state. Returns false if it neither does nor is abandoned.
    pub fn replay_update(&mut self, mut record: UpdateRecord<'_>, location: Location) -> Result<bool, StorageError> {
        if self.analysis.is_abandoned(&record.bucket, location.position, record.get_end_size())
            || (record.checkpoint.is_some() && self.analysis.is_after_signed_end(&record.bucket, location.position))
        {
            return Ok(true);
        }
        let bucket_key = self.hasher.hash_bucket(&record.bucket);
        let required_size = if record.is_log_deleted { 0 } else { record.previous_size };
        let stored_head = self.skip_runs(record.bucket, required_size)?;
        let stripe = self.state.get_stripe(bucket_key);
        let is_new = stored_head.is_none();
        let build_head = |info: &BucketInfo| Head {
            prefix: HeadPrefix::default(),
            info: Cow::Owned(info.clone()),
            end: LogPosition::default(),
            checkpoint: Checkpoint::initial(record.bucket),
        };
        let Some(head) = stored_head.or_else(|| record.info.as_deref().map(build_head)) else { return Ok(false) };
        if !record.is_log_deleted {
            if !head.is_followed_by(record.previous_size, record.previous_round) {
                return Ok(false);
            }
            record.skip_entries_below(head.end.frontier.size());
        }
        if record.is_pending_only() {
            stripe.write().apply_pending(record.bucket, record.pending);
            return Ok(true);
        }
        match record.checkpoint.as_deref().map(has_signatures) {
            Some(true) => _ = self.unsigned_buckets.remove(&record.bucket),
            Some(false) => _ = self.unsigned_buckets.insert(record.bucket),
            None => (),
        }
        let update = PreparedUpdate::new(&self.state, &self.tree, bucket_key, record, head, is_new)?;
        self.state.global.write().add_update(self.segments, &update, location);
        self.state.apply_update(self.segments, &mut stripe.write(), update, location);
        Ok(true)
    }

    /// Applies `record` unless the log lacks its entries, for which an earlier gap or a deleted log is the reason.
    fn replay_pack(&mut self, record: &PackRecord, location: Location) -> Result<(), StorageError> {
        let (bucket_key, sequences) = (self.hasher.hash_bucket(&record.bucket), record.get_sequences());
        let head = self.state.load_head(&self.tree, bucket_key, record.bucket)?;
        if head.is_some_and(|head| head.prefix.log_start == record.log_start)
            && !self.analysis.is_abandoned(&record.bucket, location.position, sequences.end)
            // A run may have replaced the pack's last updates, and so its reference.
            && let Some(head) = self.skip_runs(record.bucket, sequences.end)?
            && head.end.frontier.size() >= sequences.end
        {
            let log_key = head.prefix.get_log_key(bucket_key);
            let mut rows = self.state.read_entry_rows(&self.tree, log_key, sequences)?;
            self.state.get_stripe(log_key).write().apply_pack(log_key, record, location, &rows);
            rows.retain(|row| *row != IndexedEntry::Packed(location));
            self.state.global.get_mut().add_pack(self.segments, log_key, record, location, &rows);
        }
        Ok(())
    }

    /// Appends the entries of `pack`, which is at `location`, that follow `head`.
    pub fn append_pack(&mut self, head: Head<'_>, pack: &Pack, location: Location) -> Result<(), StorageError> {
        // Compaction may have packed updates that it had restored from a footer.
        if pack.record.get_last_checkpoint().is_some_and(|signed| !has_signatures(signed)) {
            self.unsigned_buckets.insert(pack.record.bucket);
        }
        let bucket_key = self.hasher.hash_bucket(&pack.record.bucket);
        self.state.append_pack((&self.tree, self.segments), bucket_key, head, pack, location)
    }

    /// Appends the rest of a pack, if `reference`, which is at `position`, continues the bucket's state.
    pub fn replay_pack_reference(&mut self, reference: PackReference, position: u64) -> Result<(), StorageError> {
        let PackReference { bucket, previous_size, previous_round, pack: location } = reference;
        if self.analysis.is_abandoned(&bucket, position, previous_size.0.saturating_add(1)) {
            return Ok(());
        }
        let head = self.skip_runs(bucket, previous_size.0)?;
        let Some(head) = head.filter(|head| head.is_followed_by(previous_size.0, previous_round.0)) else {
            return Ok(());
        };
        let size = head.end.frontier.size();
        if let Some(record) = read_record::<PackRecord>(self.segments, self.seed, RecordKind::Pack, location)?
            && (record.bucket, record.log_start) == (bucket, head.prefix.log_start)
            && record.get_sequences().contains(&size)
            && let Some(pack) = record.unpack(location)
        {
            return self.append_pack(head, &pack, location);
        }
        // A run may have replaced the pack.
        let head = self.skip_runs(bucket, previous_size.0.saturating_add(1))?;
        if head.is_some_and(|head| head.end.frontier.size() > previous_size.0) {
            return Ok(());
        }
        // Compaction removes a deleted log's packs and references in any order.
        if !self.analysis.is_log_deleted_after(&bucket, position) {
            self.state.global.get_mut().summary.unreported_gaps.push(position..position + 1);
        }
        Ok(())
    }

    fn replay_repair(&mut self, record: RepairRecord) -> Result<(), StorageError> {
        let bucket_key = self.hasher.hash_bucket(&record.bucket);
        let Some(prefix) = self.state.get_head_prefix(&self.tree, bucket_key)? else { return Ok(()) };
        let log_key = prefix.get_log_key(bucket_key);
        let key = Key::for_entry(log_key, record.sequence);
        let row = self.state.get_entry_row(&self.tree, log_key, record.sequence)?;
        if let Some(IndexedEntry::Row(row)) = row
            && row.id == record.id
        {
            let mut stripe = self.state.get_stripe(log_key).write();
            self.state.move_entry(self.segments, &mut stripe, key, row, record.location);
        }
        Ok(())
    }

    fn add_gap(&mut self, range: Range<u64>) {
        let summary = &mut self.state.global.get_mut().summary;
        summary.has_gaps = true;
        match summary.unreported_gaps.last_mut() {
            Some(last_gap) if last_gap.end == range.start => last_gap.end = range.end,
            _ => summary.unreported_gaps.push(range),
        }
    }
}
