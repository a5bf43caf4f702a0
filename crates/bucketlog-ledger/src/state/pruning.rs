//! Deletes the records that are older than the retention period and that nothing needs any more.
//!
//! A cursor examines each record once. A feed stays complete enough that a provider can replay it from any index: it
//! loses only closed cases, and records that a later one in the same feed replaces. See journal/ledger-growth.md.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::AuditRecord;
use bucketlog_proof::dispute::{DISPUTE_WINDOW_MS, DisputeRecord};
use bucketlog_proof::{BucketId, ProviderId, Record};

use super::deadlines::Deadline;
use super::feeds::FeedId;
use super::history::get_record;
use super::store::{Table, TableId};
use super::{FeedRecord, Ledger, Outcome, RulesVersion, Store, StoreError};

pub const DEFAULT_RETENTION_MS: u64 = 7 * DISPUTE_WINDOW_MS;
/// A provider answers a dispute with an anchor from the time of the receipt. Only a test network may keep less.
pub const MIN_RETENTION_MS: u64 = 2 * DISPUTE_WINDOW_MS;

/// The most records that one command examines. With `BACKLOG_INTERVAL_MS`, that is up to 25,600 a second.
const BATCH_LENGTH: u64 = 512;
const BACKLOG_INTERVAL_MS: u64 = 20;
const IDLE_INTERVAL_MS: u64 = 1000;

const PRUNING: Table<(), Pruning> = Table::new(TableId::Pruning);
/// The last record of each subject that the cursor has passed and kept, with the feeds that include it.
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
}

enum Retention {
    Expired,
    UntilReplaced(Subject),
    Permanent,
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
        let interval_ms = if records.len() as u64 == BATCH_LENGTH { BACKLOG_INTERVAL_MS } else { IDLE_INTERVAL_MS };
        self.summary.pruning.next_index += records.len() as u64;
        self.summary.pruning.next_uptime_ms = clock.uptime_ms + interval_ms;
        PRUNING.put(&mut self.store, &(), &self.summary.pruning);

        let has_only_anchors = records.iter().all(|item| matches!(item.record, Record::Anchor(_)));
        let mut feeds = if has_only_anchors {
            BTreeMap::new()
        } else {
            self.find_feeds(next_index..self.summary.pruning.next_index)?
        };
        let (mut expired, mut expired_by_feed) = (Vec::new(), BTreeMap::<FeedId, Vec<u64>>::new());
        for item in records {
            let feeds = feeds.remove(&item.index).unwrap_or_default();
            match self.expire_rows(&item)? {
                Retention::Expired => {
                    feeds.into_iter().for_each(|feed| expired_by_feed.entry(feed).or_default().push(item.index));
                    expired.push(item);
                }
                Retention::UntilReplaced(subject) => expired.extend(self.replace_record(subject, item.index, feeds)?),
                Retention::Permanent => {}
            }
        }
        expired_by_feed.into_iter().try_for_each(|(feed, indexes)| self.remove_from_feed(feed, &indexes))?;
        self.remove_records(&expired)
    }

    /// Deletes the rows that are needed only during the retention period of `item`, and returns what becomes of it.
    fn expire_rows(&mut self, FeedRecord { index, time_ms, record }: &FeedRecord) -> Result<Retention, StoreError> {
        match record {
            Record::Bucket(_) | Record::Migration(_) => return Ok(Retention::Permanent),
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
            Record::Decision(value) => {
                if self
                    .view()
                    .get_bucket_progress(&value.bucket)?
                    .is_some_and(|progress| progress.decided_round == value.round)
                {
                    return Ok(Retention::UntilReplaced(Subject::Decision(value.bucket)));
                }
            }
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

    /// Makes record `index` the latest of `subject`. Returns the previous one if each of its feeds has the new one.
    fn replace_record(
        &mut self,
        subject: Subject,
        index: u64,
        mut feeds: Vec<FeedId>,
    ) -> Result<Option<FeedRecord>, StoreError> {
        let previous = LATEST_RECORDS.get(&self.store, &subject)?;
        if previous.is_none() && matches!(subject, Subject::Incarnation(..)) {
            // A row without feeds stands for a permanent record.
            feeds.clear();
        }
        let row = (index, feeds);
        LATEST_RECORDS.put(&mut self.store, &subject, &row);
        let is_replaced =
            |(_, feeds): &(u64, Vec<FeedId>)| !feeds.is_empty() && feeds.iter().all(|feed| row.1.contains(feed));
        let Some((index, feeds)) = previous.filter(is_replaced) else { return Ok(None) };
        feeds.into_iter().try_for_each(|feed| self.remove_from_feed(feed, &[index]))?;
        get_record(&self.store, index).map(Some)
    }
}
