//! Asks one primary for samples or for every entry, without the ledger.

use std::time::Duration;

use bucketlog_client_core::timing::get_backoff;
use bucketlog_client_core::{Answer, Failure, Query, Task};
use bucketlog_proof::audit::{ByteRange, Challenge, ChallengeRequest, MAX_SAMPLE_COUNT};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{Digest, Primaries, ProviderId, SignedCheckpoint};
use bucketlog_protocol::api::MAX_RANGE_ENTRIES;
use bucketlog_runtime::time::{Instant, sleep};
use futures::{StreamExt, stream};

use super::AuditScope;
use crate::Bucket;

/// How long a request is repeated before the primary has failed. It covers a restart.
const RETRY_PERIOD: Duration = Duration::from_secs(4);
/// Positions are drawn from deleted bytes too. After this many times the usual requests, every entry is read instead.
const MAX_REQUEST_FACTOR: u32 = 8;
/// The positions of a failed request are challenged in groups of the size that the ledger runs at once.
const STAGE_LENGTH: usize = 16;

/// The progress of one primary's check.
pub(super) struct DirectCheck<'a> {
    pub provider: ProviderId,
    pub verified_count: u64,
    bucket: &'a Bucket,
    primaries: Primaries,
    checkpoint: &'a SignedCheckpoint,
    scope: AuditScope,
    request_count: u32,
    /// The seed of the next request for samples. It changes only after an answer, so a primary cannot skip positions.
    seed: Digest,
    /// The end of the entries that a full check has verified.
    byte_offset: u64,
}

pub(super) struct CheckFailure {
    pub cause: Failure,
    /// The ranges and sample counts to challenge. Each stage starts once the previous one has passed.
    pub stages: Vec<Vec<(ByteRange, u8)>>,
}

impl<'a> DirectCheck<'a> {
    pub fn new(
        bucket: &'a Bucket,
        primaries: Primaries,
        provider: ProviderId,
        checkpoint: &'a SignedCheckpoint,
        scope: AuditScope,
    ) -> Self {
        Self {
            provider,
            verified_count: 0,
            bucket,
            primaries,
            checkpoint,
            scope,
            request_count: 0,
            seed: Digest(generate_bytes()),
            byte_offset: 0,
        }
    }

    /// After a failure, a further call continues where this one stopped.
    pub async fn run_to_end(&mut self) -> Result<(), CheckFailure> {
        if let AuditScope::Samples { count } = self.scope {
            let max_request_count = count.div_ceil(MAX_SAMPLE_COUNT.into()).saturating_mul(MAX_REQUEST_FACTOR);
            while self.verified_count < count.into() && self.request_count < max_request_count {
                self.verified_count += self.check_samples().await?;
                (self.request_count, self.seed) = (self.request_count + 1, Digest(generate_bytes()));
            }
            if self.verified_count >= count.into() {
                return Ok(());
            }
            (self.scope, self.verified_count) = (AuditScope::Full, 0);
        }
        while self.verified_count < self.checkpoint.checkpoint.size {
            self.check_next_entries().await?;
        }
        Ok(())
    }

    async fn check_samples(&self) -> Result<u64, CheckFailure> {
        let bytes = ByteRange::from_checkpoint(&self.checkpoint.checkpoint);
        let request_samples = || self.request_samples(bytes, MAX_SAMPLE_COUNT);
        let cause = match retry_request(self.bucket, request_samples).await {
            Ok(count) => return Ok(count),
            Err(cause) => cause,
        };
        // Fresh positions would probably miss a small loss, so the ledger is asked for these.
        let challenge = self.create_challenge(bytes, MAX_SAMPLE_COUNT);
        let ranges: Vec<_> = challenge.list_positions().map(|start| (ByteRange { start, end: start + 1 }, 1)).collect();
        // Each challenge that fails takes one of the primary's slots for 30 s, and one verdict suffices.
        let first_range = match cause {
            Failure::Unreachable(_) => Some((bytes, MAX_SAMPLE_COUNT)),
            _ => self.find_failed_range(&ranges).await,
        };
        let stages = ranges.chunks(STAGE_LENGTH).map(<[_]>::to_vec);
        Err(CheckFailure { cause, stages: first_range.map(|range| vec![range]).into_iter().chain(stages).collect() })
    }

    /// Asks for each of `ranges` separately, and returns the first that fails.
    async fn find_failed_range(&self, ranges: &[(ByteRange, u8)]) -> Option<(ByteRange, u8)> {
        let check_range = |&(bytes, count): &(ByteRange, u8)| async move {
            self.request_samples(bytes, count).await.err().map(|_| (bytes, count))
        };
        let checks = stream::iter(Vec::from_iter(ranges.iter().map(check_range))).buffer_unordered(STAGE_LENGTH);
        checks.filter_map(std::future::ready).next().await
    }

    fn create_challenge(&self, bytes: ByteRange, sample_count: u8) -> Challenge {
        let (provider, checkpoint) = (self.provider, self.checkpoint.clone());
        let request = ChallengeRequest { provider, checkpoint, bytes, sample_count, nonce: 0, vote: None };
        Challenge { request, primaries: self.primaries, seed: self.seed }
    }

    async fn request_samples(&self, bytes: ByteRange, sample_count: u8) -> Result<u64, Failure> {
        let task = Task::Sample(Box::new(self.create_challenge(bytes, sample_count)));
        let answer = self.bucket.run_task_once(task, self.provider).await?;
        let Answer::Samples(count) = answer else { unreachable!("the task asks for samples") };
        Ok(count)
    }

    async fn check_next_entries(&mut self) -> Result<(), CheckFailure> {
        let (first_sequence, checkpoint) = (self.verified_count, &self.checkpoint.checkpoint);
        let (bucket, provider) = (self.bucket, self.provider);
        let read_entries = |max_count| async move {
            let task = Task::Read(Query { first_sequence, max_count, min_round: checkpoint.round });
            let answer = bucket.run_task_once(task, provider).await?;
            let Answer::Read(_, entries) = answer else { unreachable!("the task is a read") };
            Ok(entries)
        };
        let max_count = MAX_RANGE_ENTRIES.min(checkpoint.size - first_sequence);
        // A primary may refuse a whole page for one entry, which single reads then find.
        let result = match read_entries(max_count).await {
            Err(_) => retry_request(self.bucket, || read_entries(1)).await,
            result => result,
        };
        let cause = match result {
            Ok(entries) => {
                self.verified_count += entries.len() as u64;
                self.byte_offset = entries.iter().fold(self.byte_offset, |offset, entry| match &entry.collapsed_run {
                    Some(run) => run.bounds.bytes.end,
                    None => offset + u64::from(entry.header.blob_length),
                });
                return Ok(());
            }
            Err(cause) => cause,
        };
        let blob_length = self.bucket.read(first_sequence).await.map_or(1, |entry| entry.header.blob_length.max(1));
        let start = self.byte_offset.min(checkpoint.byte_count - 1);
        let bytes = ByteRange { start, end: checkpoint.byte_count.min(start + u64::from(blob_length)) };
        Err(CheckFailure { cause, stages: vec![vec![(bytes, MAX_SAMPLE_COUNT)]] })
    }
}

pub(super) async fn retry_request<T, F: Future<Output = Result<T, Failure>>>(
    bucket: &Bucket,
    request: impl Fn() -> F,
) -> Result<T, Failure> {
    let (deadline, mut retry_index) = (Instant::now() + RETRY_PERIOD, 0);
    loop {
        match request().await {
            Err(_) if Instant::now() < deadline => sleep(get_backoff(retry_index, &bucket.id())).await,
            result => return result,
        }
        retry_index += 1;
    }
}
