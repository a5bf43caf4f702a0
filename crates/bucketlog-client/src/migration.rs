//! Moving a bucket to other primaries. The providers do the work, so the owner may go offline after its request.

use std::time::Duration;

use bucketlog_client_core::{Answer, Failure, KnownCheckpoint, Peaks, Query, Task};
use bucketlog_proof::file::{ContinuityFile, EpochCheckpoint};
use bucketlog_proof::migration::{
    AbortReason, MAX_MIGRATIONS_PER_TRANSACTION, MigrationOperation, MigrationRecord, MigrationRequest,
};
use bucketlog_proof::{BucketRecord, Checkpoint, Operation, Primaries, ProviderId, Record, SigningKey};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_rpc::ledger::BucketEntry;
use bucketlog_runtime::time::{Instant, sleep, timeout};
use futures::future::join_all;
use futures::stream::{self, StreamExt};

use crate::{
    Bucket, Client, CopyProgress, Error, ErrorKind, InputError, MigrationStall, UnavailableCause, VerificationCause,
};

/// The most buckets of a batch whose ledger entries are read at a time.
const MAX_CONCURRENT_BUCKETS: usize = 128;
/// From the longest interval on, each poll also asks the new primaries for their progress.
const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(25), Duration::from_millis(400));
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a migration is requested again because its cutover timed out.
const MAX_RETRY_COUNT: usize = 2;

/// A bucket whose requested primaries have become active.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Migrated {
    /// The record of the epoch on the requested primaries.
    pub record: BucketRecord,
    /// The verified proof that this epoch continues the previous one. It is `None` for epoch 0.
    pub continuity: Option<ContinuityFile>,
}

impl Client {
    /// Asks for each bucket to move to its primaries, with one transaction of `sender` per 1,024, and returns each
    /// one's new epoch in order. Each handle must have its owner's key.
    ///
    /// It is idempotent: a bucket that has those primaries, or is moving to them, returns that epoch.
    pub async fn request_migrations(
        &self,
        sender: &SigningKey,
        moves: &[(Bucket, Primaries)],
    ) -> Vec<Result<u32, Error>> {
        let mut results = Vec::with_capacity(moves.len());
        for chunk in moves.chunks(MAX_MIGRATIONS_PER_TRANSACTION) {
            let plan_move = |index: usize| chunk[index].0.plan_migration(chunk[index].1);
            let plans: Vec<_> =
                stream::iter(0..chunk.len()).map(plan_move).buffered(MAX_CONCURRENT_BUCKETS).collect().await;
            let requests = plans.iter().flatten().filter_map(|(_, request)| request.clone()).collect();
            let mut outcomes = self.submit_migration_requests(sender, requests).await.into_iter();
            results.extend(plans.into_iter().map(|plan| match plan? {
                (epoch, None) => Ok(epoch),
                (epoch, Some(_)) => outcomes.next().expect("each request has an outcome").map(|_| epoch),
            }));
        }
        results
    }

    /// Does what [`Bucket::migrate`] does for any number of buckets, with the requests of
    /// [`Self::request_migrations`], and returns each one's result in order.
    pub async fn migrate_buckets(
        &self,
        sender: &SigningKey,
        moves: &[(Bucket, Primaries)],
    ) -> Vec<Result<Migrated, Error>> {
        let epochs = self.request_migrations(sender, moves).await;
        let finish_move = |(index, epoch): (usize, Result<u32, Error>)| async move {
            let (bucket, primaries) = &moves[index];
            bucket.finish_migration(epoch?, *primaries, |_| ()).await
        };
        stream::iter(epochs).enumerate().map(finish_move).buffered(MAX_CONCURRENT_BUCKETS).collect().await
    }

    async fn submit_migration_requests(
        &self,
        sender: &SigningKey,
        requests: Vec<MigrationRequest>,
    ) -> Vec<Result<BucketRecord, Error>> {
        let request_count = requests.len();
        if request_count == 0 {
            return Vec::new();
        }
        let operation = Operation::Migration(MigrationOperation::Request(requests));
        let results = self.submit_bucket_operation(operation, request_count, sender).await;
        results.unwrap_or_else(|error| vec![Err(error); request_count])
    }
}

impl Bucket {
    /// Moves the bucket to `primaries`, and returns once their epoch is active and verified. Only the owner may.
    ///
    /// Appends and reads continue meanwhile. The migration also continues if this call is dropped or ends with
    /// [`Error::Unavailable`], as it does after `migration_timeout` without progress; call it again to keep waiting.
    pub async fn migrate(
        &self,
        primaries: Primaries,
        report_progress: impl FnMut(CopyProgress),
    ) -> Result<Migrated, Error> {
        self.finish_migration(self.request_migration(primaries).await?, primaries, report_progress).await
    }

    /// Starts a migration to `primaries` without waiting for it, and returns its epoch.
    pub async fn request_migration(&self, primaries: Primaries) -> Result<u32, Error> {
        self.client.request_migrations(&self.key, &[(self.clone(), primaries)]).await.swap_remove(0)
    }

    /// Aborts the open migration, and returns its epoch. Returns `None` if there is none.
    pub async fn cancel_migration(&self) -> Result<Option<u32>, Error> {
        let Some(target) = self.fetch_owned_entry().await?.migration.target else { return Ok(None) };
        let request = MigrationRequest::sign(&self.key, self.client.network_id(), self.id(), target.epoch, None);
        self.client.submit_migration_requests(&self.key, vec![request]).await.swap_remove(0)?;
        Ok(Some(target.epoch))
    }

    /// Returns a verified, self-contained proof that `epoch` started exactly where the epoch before it ended.
    pub async fn prove_continuity(&self, epoch: u32) -> Result<ContinuityFile, Error> {
        if epoch == 0 {
            return Err(InputError::FirstEpoch.into());
        }
        let known_proof = self.get_record_proof(epoch).await?;
        // An activation that was restored after an accepted loss has another index than its stored proof.
        let current_proof = self.client.ledger().prove_epoch(self.id(), epoch).await?;
        let target_proof = current_proof.filter(|proof| proof.record == known_proof.record).unwrap_or(known_proof);
        let activation = self.client.ledger().prove_record(target_proof.index + 1).await?.map(|proof| proof.record);
        let Some(Record::Migration(MigrationRecord::Activated { seal, first_checkpoint, .. })) = activation else {
            return Err(VerificationCause::ActivationMissing { epoch }.into());
        };
        let seal =
            EpochCheckpoint { bucket_record: self.get_record_proof(seal.checkpoint.epoch).await?, checkpoint: *seal };
        let first = EpochCheckpoint { bucket_record: target_proof, checkpoint: *first_checkpoint };
        let file = ContinuityFile::new(*self.client.network_id(), seal, first);
        file.verify(self.client.genesis()).map_err(Error::from_ledger_proof)?;
        Ok(file)
    }

    async fn fetch_owned_entry(&self) -> Result<BucketEntry, Error> {
        if self.key.account_key() != self.record().owner {
            return Err(InputError::NotOwner { bucket: self.id() }.into());
        }
        self.shared().fetch_bucket_entry(&self.state).await
    }

    /// Returns the epoch in which the bucket has `primaries`, and the request that opens it unless it exists.
    async fn plan_migration(&self, primaries: Primaries) -> Result<(u32, Option<MigrationRequest>), Error> {
        let mut entry = self.fetch_owned_entry().await?;
        // After a failed cutover, the ledger rejects requests until it has activated another epoch on the old primaries.
        if let Some(target) = entry.migration.target.filter(|target| target.primaries == entry.record.primaries) {
            entry = self.wait_for_epoch(target.epoch, &mut |_| ()).await?;
        }
        let BucketEntry { record, migration, .. } = entry;
        let latest = migration.target.unwrap_or(record);
        if latest.primaries.0.iter().all(|provider| primaries.0.contains(provider)) {
            return Ok((latest.epoch, None));
        }
        let epoch = migration.latest_epoch.saturating_add(1);
        Ok((
            epoch,
            Some(MigrationRequest::sign(&self.key, self.client.network_id(), self.id(), epoch, Some(primaries))),
        ))
    }

    async fn finish_migration(
        &self,
        mut epoch: u32,
        primaries: Primaries,
        mut report_progress: impl FnMut(CopyProgress),
    ) -> Result<Migrated, Error> {
        for retry_count in 0.. {
            let entry = self.wait_for_epoch(epoch, &mut report_progress).await?;
            if entry.record.epoch >= epoch && self.shared().learn_epoch(&self.state, epoch).await? {
                break;
            }
            let reason = entry.migration.last_abort.filter(|(aborted, _)| *aborted == epoch).map(|(_, reason)| reason);
            if reason != Some(AbortReason::SealTimeout) || retry_count == MAX_RETRY_COUNT {
                return Err(Error::MigrationAborted { epoch, reason });
            }
            epoch = self.request_migration(primaries).await?;
        }
        if epoch == 0 {
            return Ok(Migrated { record: self.record(), continuity: None });
        }
        let continuity = self.prove_continuity(epoch).await?;
        let record = self.shared().verify_bucket_record(self.id(), &continuity.first.bucket_record)?;
        // A new primary proves that its log extends the first checkpoint and all that this handle saw before.
        let checkpoint = continuity.first.checkpoint.checkpoint;
        self.record_checkpoint(KnownCheckpoint { checkpoint, peaks: Peaks::Unavailable }).await?;
        Self { pinned_provider: None, ..self.clone() }.read_any_head().await?;
        Ok(Migrated { record, continuity: Some(continuity) })
    }

    /// Returns the ledger's entry once the migration to `epoch` is no longer open.
    async fn wait_for_epoch(
        &self,
        epoch: u32,
        report_progress: &mut impl FnMut(CopyProgress),
    ) -> Result<BucketEntry, Error> {
        let stall_timeout = self.shared().config.migration_timeout;
        let (mut deadline, mut backoff) = (Instant::now() + stall_timeout, POLL_BACKOFF);
        let mut lags = CopyLags::default();
        loop {
            let state = match self.shared().fetch_bucket_entry(&self.state).await {
                Ok(entry) => match entry.migration.target.filter(|target| target.epoch == epoch) {
                    None => return Ok(entry),
                    Some(_) if !backoff.is_at_max() => MigrationStall::Copying(lags.0),
                    Some(target) => {
                        let copies = join_all(target.primaries.0.map(|provider| self.fetch_copied_counts(provider)));
                        // Without an answer, the known checkpoint is the best estimate of the total.
                        let (copies, _) = tokio::join!(copies, timeout(PROGRESS_TIMEOUT, self.read_any_head()));
                        let Checkpoint { size: total_size, byte_count: total_byte_count, .. } =
                            self.get_known_checkpoint();
                        if lags.record_sizes(total_size, copies.iter().map(|copy| copy.map(|(size, _)| size))) {
                            deadline = Instant::now() + stall_timeout;
                        }
                        let (size, byte_count) = copies.into_iter().flatten().min().unwrap_or_default();
                        let (size, byte_count) = (size.min(total_size), byte_count.min(total_byte_count));
                        report_progress(CopyProgress { size, byte_count, total_size, total_byte_count });
                        MigrationStall::Copying(lags.0)
                    }
                },
                Err(error) if error.kind() == ErrorKind::Unavailable => MigrationStall::Ledger(error),
                Err(error) => return Err(error),
            };
            if Instant::now() >= deadline {
                let (timeout, state) = (stall_timeout, Box::new(state));
                return Err(UnavailableCause::MigrationStalled { epoch, timeout, state }.into());
            }
            sleep(backoff.take_delay()).await;
        }
    }

    /// Returns the numbers of entries and bytes that `provider` claims to hold, or `None` if it does not say.
    async fn fetch_copied_counts(&self, provider: ProviderId) -> Option<(u64, u64)> {
        match timeout(PROGRESS_TIMEOUT, self.run_task_once(Task::Read(Query::default()), provider)).await.ok()? {
            Ok(Answer::Read(head, _)) => Some((head.checkpoint.size, head.checkpoint.byte_count)),
            Err(Failure::Refused(Refusal::Copying { size, byte_count })) => Some((size, byte_count)),
            _ => None,
        }
    }
}

/// The fewest entries that each new primary has lacked so far, or `None` if it has never said.
///
/// Only a new minimum is progress. A copied size alone is not: a primary that follows the tail of a busy bucket would
/// hide another that never starts.
#[derive(Default)]
struct CopyLags([Option<u64>; 3]);

impl CopyLags {
    /// Returns true if a primary is closer to `total_size` than ever before.
    fn record_sizes(&mut self, total_size: u64, sizes: impl Iterator<Item = Option<u64>>) -> bool {
        let previous = self.0;
        for (min_lag, size) in self.0.iter_mut().zip(sizes) {
            *min_lag = size.map(|size| total_size.saturating_sub(size)).into_iter().chain(*min_lag).min();
        }
        self.0 != previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn catching_up_with_a_growing_log_is_progress_and_following_it_is_not() {
        let mut lags = CopyLags::default();
        let mut record = |total_size, size| lags.record_sizes(total_size, [Some(size), None, None].into_iter());
        assert!(record(100, 0) && record(130, 100) && record(140, 130) && record(150, 150));
        assert!(!record(160, 160) && !record(170, 165));
    }
}
