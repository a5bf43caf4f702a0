//! Deletes the records that are older than the retention period and that nothing needs any more.
//!
//! A cursor examines each record once. Behind it, a feed holds only what describes its provider's current buckets, and a
//! provider that reads that part asks for [the records that it has missed](super::View::list_missed_records). See
//! journal/ledger-growth.md.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::AuditRecord;
use bucketlog_proof::dispute::{DISPUTE_WINDOW_MS, DisputeRecord};
use bucketlog_proof::{BucketId, BucketRecord, MigrationRecord, Primaries, ProviderId, Record};

use super::deadlines::Deadline;
use super::feeds::{FEEDS, FeedId};
use super::history::get_record;
use super::migration::MEMBERSHIPS;
use super::store::{Table, TableId};
use super::{FeedRecord, Ledger, Outcome, RulesVersion, Store, StoreError};

pub const DEFAULT_RETENTION_MS: u64 = 7 * DISPUTE_WINDOW_MS;
/// A provider answers a dispute with an anchor from the time of the receipt. Only a test network may keep less.
pub const MIN_RETENTION_MS: u64 = 2 * DISPUTE_WINDOW_MS;

/// The most records that one command examines. With `BACKLOG_INTERVAL_MS`, that is up to 25,600 a second.
const BATCH_LENGTH: u64 = 512;
const BACKLOG_INTERVAL_MS: u64 = 20;
const IDLE_INTERVAL_MS: u64 = 1000;
/// A step ends once it has this many feed entries behind the cursor to remove. Each is in another row, and takes a scan.
const MAX_OLD_ENTRY_COUNT: usize = 128;
/// The scans that pruning may make in a second. One takes about 0.1 ms, in which the ledger applies no command.
const SCANS_PER_SECOND: u64 = 2000;

const PRUNING: Table<(), Pruning> = Table::new(TableId::Pruning);
/// The last record of each subject that the cursor has passed and kept, with the feeds that include it. A permanent
/// record is listed without feeds.
const LATEST_RECORDS: Table<Subject, (u64, Vec<FeedId>)> = Table::new(TableId::LatestRecords);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pruning {
    /// Counted in uptime, so that neither an outage nor a jump of the clocks prunes anything.
    pub retention_ms: u64,
    /// No record from this index on is pruned.
    pub next_index: u64,
    next_uptime_ms: u64,
}

/// What a record describes, if a later record replaces it.
#[derive(Clone, Copy, BorshSerialize)]
enum Subject {
    Decision(BucketId),
    Agreement(BucketId),
    /// The first record of an incarnation is permanent, because a provider recovers the buckets that precede it.
    Incarnation(ProviderId, u32),
    OpenMigration(BucketId),
    Devices(BucketId),
    Revocation(BucketId),
}

enum Retention {
    Expired,
    UntilReplaced(Subject),
    Permanent,
    /// An activation is permanent, and stays in the feeds of these primaries until their epoch ends.
    Activation(Primaries),
}

/// What one step of the cursor deletes.
#[derive(Default)]
struct Deletions {
    records: Vec<FeedRecord>,
    feed_indexes: BTreeMap<FeedId, Vec<u64>>,
    /// The index at which the step began, and the count of `feed_indexes` below it.
    first_index: u64,
    old_entry_count: usize,
}

impl Deletions {
    fn add_feed_entries(&mut self, index: u64, feeds: impl IntoIterator<Item = FeedId>) {
        for feed in feeds {
            self.feed_indexes.entry(feed).or_default().push(index);
            self.old_entry_count += usize::from(index < self.first_index);
        }
    }

    fn add_record(&mut self, item: FeedRecord, feeds: Vec<FeedId>) {
        self.add_feed_entries(item.index, feeds);
        self.records.push(item);
    }
}

impl Default for Pruning {
    fn default() -> Self {
        Self { retention_ms: DEFAULT_RETENTION_MS, next_index: 0, next_uptime_ms: 0 }
    }
}

impl Pruning {
    pub(super) fn load(store: &impl Store) -> Result<Self, StoreError> {
        Ok(PRUNING.get(store, &())?.unwrap_or_default())
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn set_retention(&mut self, retention_ms: u64) -> Outcome {
        self.summary.pruning.retention_ms = retention_ms;
        PRUNING.put(&mut self.store, &(), &self.summary.pruning);
        Outcome::Applied
    }

    /// Deletes the row with the encoded `key` after the retention period.
    pub(super) fn schedule_row_deletion(&mut self, key: Vec<u8>) {
        if self.summary.rules >= RulesVersion::V2 {
            let uptime_ms = self.summary.clock.uptime_ms.saturating_add(self.summary.pruning.retention_ms);
            self.schedule_deadline(uptime_ms, Deadline::RowDeletion(key));
        }
    }

    pub(super) fn prune_history(&mut self) -> Result<(), StoreError> {
        let (Pruning { retention_ms, next_index, next_uptime_ms }, clock) = (self.summary.pruning, self.summary.clock);
        if self.summary.rules < RulesVersion::V2 || clock.uptime_ms < next_uptime_ms.max(retention_ms) {
            return Ok(());
        }
        let mut records = self.view().list_records(next_index..next_index + BATCH_LENGTH)?;
        let first_time_ms = records.first().map_or(clock.time_ms, |item| item.time_ms);
        let min_age_ms = retention_ms.saturating_add(self.view().count_downtime_ms(first_time_ms..clock.time_ms)?);
        records.retain(|item| clock.time_ms - item.time_ms >= min_age_ms);
        let (end_index, is_paced) = (next_index + records.len() as u64, self.summary.rules >= RulesVersion::V5);

        let has_only_anchors = records.iter().all(|item| matches!(item.record, Record::Anchor(_)));
        let mut feeds = if has_only_anchors { BTreeMap::new() } else { self.find_feeds(next_index..end_index)? };
        let mut deletions = Deletions { first_index: next_index, ..Deletions::default() };
        for item in records {
            if is_paced && deletions.old_entry_count >= MAX_OLD_ENTRY_COUNT {
                break;
            }
            self.summary.pruning.next_index += 1;
            let mut feeds = feeds.remove(&item.index).unwrap_or_default();
            match self.expire_rows(&item, &mut deletions)? {
                Retention::Expired => deletions.add_record(item, feeds),
                Retention::UntilReplaced(subject) => {
                    let is_first = !self.delete_latest_record(subject, &mut deletions)?;
                    if is_first && matches!(subject, Subject::Incarnation(..)) {
                        feeds.clear();
                    }
                    LATEST_RECORDS.put(&mut self.store, &subject, &(item.index, feeds));
                }
                Retention::Permanent => {}
                Retention::Activation(primaries) => {
                    feeds.retain(|feed| !primaries.0.map(Some).contains(feed));
                    deletions.add_feed_entries(item.index, feeds);
                }
            }
        }
        let has_backlog = end_index == next_index + BATCH_LENGTH || self.summary.pruning.next_index < end_index;
        let mut interval_ms = if has_backlog { BACKLOG_INTERVAL_MS } else { IDLE_INTERVAL_MS };
        if is_paced && !has_only_anchors {
            let scan_count = self.providers.keys().count() + deletions.old_entry_count;
            interval_ms = interval_ms.max(scan_count as u64 * 1000 / SCANS_PER_SECOND);
        }
        self.summary.pruning.next_uptime_ms = clock.uptime_ms + interval_ms;
        PRUNING.put(&mut self.store, &(), &self.summary.pruning);
        for (feed, mut indexes) in deletions.feed_indexes {
            indexes.sort_unstable();
            FEEDS.remove_indexes(&mut self.store, feed, &indexes)?;
        }
        self.remove_records(&deletions.records)
    }

    /// Deletes the rows that are needed only during the retention period of `item`, and returns what becomes of it.
    fn expire_rows(
        &mut self,
        FeedRecord { index, time_ms, record }: &FeedRecord,
        deletions: &mut Deletions,
    ) -> Result<Retention, StoreError> {
        match record {
            Record::Bucket(_) => return Ok(Retention::Permanent),
            Record::Migration(record) => return self.expire_migration_record(record, deletions),
            Record::Verdict(verdict) => {
                self.delete_closed_challenge(&verdict.provider, &verdict.case)?;
                return Ok(Retention::Permanent);
            }
            Record::Provider(record) => {
                return Ok(Retention::UntilReplaced(Subject::Incarnation(record.provider, record.incarnation)));
            }
            Record::Agreement(record) => {
                self.delete_former_limits(&record.bucket, *time_ms);
                return Ok(Retention::UntilReplaced(Subject::Agreement(record.bucket)));
            }
            Record::Devices(record) => return Ok(Retention::UntilReplaced(Subject::Devices(record.bucket))),
            Record::Decision(value) => {
                if self
                    .view()
                    .get_bucket_progress(&value.bucket)?
                    .is_some_and(|progress| progress.decided_round == value.round)
                {
                    return Ok(Retention::UntilReplaced(Subject::Decision(value.bucket)));
                }
            }
            Record::Revocation(record) => return Ok(Retention::UntilReplaced(Subject::Revocation(record.bucket))),
            Record::Anchor(anchor) => self.delete_anchor(anchor),
            Record::Checkpoint(checkpoint) => self.delete_posted_checkpoint(checkpoint),
            // A verdict names only its case, and this record says what was promised.
            Record::Dispute(DisputeRecord::Opened(promise)) => {
                if !self.delete_dismissed_dispute(promise)? {
                    return Ok(Retention::Permanent);
                }
                self.delete_receipt(&promise.id());
            }
            Record::Dispute(DisputeRecord::Dismissed { case, .. }) => self.delete_case(case, *index)?,
            Record::Audit(AuditRecord::ChallengeStarted { case, .. }) => {
                if self.view().find_case(case)? == Some(*index) {
                    return Ok(Retention::Permanent);
                }
            }
            Record::Audit(
                AuditRecord::ChallengePassed { case, provider, .. }
                | AuditRecord::ChallengeCancelled { case, provider, .. },
            ) => {
                self.delete_closed_challenge(provider, case)?;
                self.delete_case(case, *index)?;
            }
            Record::Audit(
                AuditRecord::LossDeclared { .. }
                | AuditRecord::RecoveryStarted { .. }
                | AuditRecord::UndeliveredReported { .. },
            ) => {}
        }
        Ok(Retention::Expired)
    }

    /// Only an activation is kept, because continuity proofs contain its checkpoints.
    fn expire_migration_record(
        &mut self,
        record: &MigrationRecord,
        deletions: &mut Deletions,
    ) -> Result<Retention, StoreError> {
        let bucket = record.bucket();
        match record {
            MigrationRecord::Opened { source, target } => {
                if self.view().get_migration_status(*source)?.target == Some(*target) {
                    return Ok(Retention::UntilReplaced(Subject::OpenMigration(bucket)));
                }
            }
            MigrationRecord::Aborted { .. } => {
                _ = self.delete_latest_record(Subject::OpenMigration(bucket), deletions)?
            }
            MigrationRecord::Activated { target, seal, .. } => {
                self.unindex_epoch(self.view().find_epoch(&bucket, seal.checkpoint.epoch)?, deletions)?;
                return Ok(Retention::Activation(target.primaries));
            }
            MigrationRecord::Closed { .. } => self.unindex_epoch(self.view().find_active_epoch(&bucket)?, deletions)?,
            MigrationRecord::Confirmed { .. } | MigrationRecord::Released { .. } => {}
        }
        Ok(Retention::Expired)
    }

    /// Removes an `epoch` that has ended, given with the index of its record, from its primaries' feeds and memberships.
    fn unindex_epoch(
        &mut self,
        epoch: Option<(BucketRecord, u64)>,
        deletions: &mut Deletions,
    ) -> Result<(), StoreError> {
        let (record, index) = epoch.ok_or_else(|| StoreError::Corrupt("an epoch that has ended has no row".into()))?;
        // A later epoch is in the feeds with its activation, which follows its record.
        deletions.add_feed_entries(index + u64::from(record.epoch > 0), record.primaries.0.map(Some));
        for provider in record.primaries.0 {
            MEMBERSHIPS.remove_indexes(&mut self.store, provider, &[index])?;
        }
        for to_subject in
            [Subject::OpenMigration, Subject::Agreement, Subject::Decision, Subject::Devices, Subject::Revocation]
        {
            self.delete_latest_record(to_subject(record.bucket), deletions)?;
        }
        Ok(())
    }

    /// Deletes the record that the cursor has kept for `subject`, unless it is permanent. Returns false if there is none.
    fn delete_latest_record(&mut self, subject: Subject, deletions: &mut Deletions) -> Result<bool, StoreError> {
        let Some((index, feeds)) = LATEST_RECORDS.get(&self.store, &subject)? else { return Ok(false) };
        LATEST_RECORDS.delete(&mut self.store, &subject);
        if !feeds.is_empty() {
            deletions.add_record(get_record(&self.store, index)?, feeds);
        }
        Ok(true)
    }
}
