//! Audits one provider across an account's buckets, with ledger challenges, which need no access to the entries.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use bucketlog_proof::audit::{ByteRange, MAX_SAMPLE_COUNT};
use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::market::BucketFilter;
use bucketlog_proof::random::create_generator;
use bucketlog_proof::{BucketId, BucketRecord, ProviderId, SignedCheckpoint, SigningKey};
use futures::{StreamExt, future, stream};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;

use crate::{Bucket, Client, Error};

/// The most buckets whose sizes one audit reads.
const MAX_BUCKET_COUNT: usize = 16_384;
/// An audit reads the sizes of this many buckets per sample, so that it seldom overlooks the large ones.
const BUCKETS_PER_SAMPLE: usize = 4;
const MAX_CONCURRENT_READS: usize = 64;
/// The challenges that the ledger runs at once against one provider. An audit also ends after this many that the
/// provider has not passed, because each takes 30 s or more.
const MAX_CONCURRENT_CHALLENGES: usize = 16;

/// The result of [`Client::audit_provider`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SampledAudit {
    /// The account's buckets on the provider.
    pub bucket_count: usize,
    /// The samples of the challenges that the provider passed.
    pub passed_sample_count: u64,
    /// The verified evidence of each challenge that it failed.
    pub evidence: Vec<(BucketId, EvidenceFile)>,
    /// The buckets that could not be audited.
    pub errors: Vec<(BucketId, Error)>,
}

impl Client {
    /// Challenges `provider` for `sample_count` random bytes of the buckets that `account` pays for or manages.
    ///
    /// It misses a loss of the fraction `f` that is spread over the buckets with probability `(1 - f)^sample_count`.
    /// `account` pays 0.001 credits for each passed sample. `report_progress` gets each ended challenge's sample count.
    pub async fn audit_provider(
        &self,
        account: &SigningKey,
        provider: ProviderId,
        sample_count: usize,
        mut report_progress: impl FnMut(u8),
    ) -> Result<SampledAudit, Error> {
        let filter = BucketFilter { provider: Some(provider), ..BucketFilter::new(account.public_key()) };
        let mut buckets = self.list_bucket_ids(filter).await?;
        let mut audit = SampledAudit { bucket_count: buckets.len(), ..SampledAudit::default() };
        buckets.shuffle(&mut create_generator());
        buckets.truncate(sample_count.saturating_mul(BUCKETS_PER_SAMPLE).min(MAX_BUCKET_COUNT));
        let heads = self.read_heads(account, &buckets, &mut audit.errors).await?;

        let unpassed_count = AtomicUsize::new(0);
        let may_continue = |_: &_| future::ready(unpassed_count.load(Ordering::Relaxed) < MAX_CONCURRENT_CHALLENGES);
        let run_challenge = async |(index, sample_count): (usize, u8)| {
            let (bucket, signed) = &heads[index];
            let ranges = [(ByteRange::from_checkpoint(&signed.checkpoint), sample_count)];
            (bucket.id(), sample_count, bucket.run_challenges(provider, signed, &ranges).await)
        };
        let challenges = stream::iter(distribute_samples(&heads, sample_count)).take_while(may_continue);
        let mut results = Box::pin(challenges.map(run_challenge).buffer_unordered(MAX_CONCURRENT_CHALLENGES));
        while let Some((bucket, sample_count, result)) = results.next().await {
            unpassed_count.fetch_add(usize::from(result != Ok(None)), Ordering::Relaxed);
            match result {
                Ok(None) => audit.passed_sample_count += u64::from(sample_count),
                Ok(Some(evidence)) => audit.evidence.push((bucket, evidence)),
                Err(error) => audit.errors.push((bucket, error)),
            }
            report_progress(sample_count);
        }
        Ok(audit)
    }

    /// Returns the checkpoint of each of `buckets` that its primaries must keep, unless it is empty.
    async fn read_heads(
        &self,
        account: &SigningKey,
        buckets: &[BucketId],
        errors: &mut Vec<(BucketId, Error)>,
    ) -> Result<Vec<(Bucket, SignedCheckpoint)>, Error> {
        let summaries = self.get_bucket_statuses(buckets).await?.into_iter().flatten().map(|status| status.summary);
        let records: Vec<_> = summaries.filter(|item| item.agreement.is_kept()).map(|item| item.record).collect();
        let read_head = async |record: BucketRecord| {
            let bucket = self.attach_bucket(record, account.clone(), None);
            (bucket.head().await, bucket)
        };
        let mut heads = Vec::new();
        for (head, bucket) in
            stream::iter(records).map(read_head).buffer_unordered(MAX_CONCURRENT_READS).collect::<Vec<_>>().await
        {
            match head {
                Ok(head) => heads.extend(head.signed.map(|signed| (bucket, signed))),
                Err(error) => errors.push((bucket.id(), error)),
            }
        }
        Ok(heads)
    }
}

/// Draws buckets in proportion to their live bytes. Returns each challenge's index in `heads` and its sample count.
fn distribute_samples(heads: &[(Bucket, SignedCheckpoint)], sample_count: usize) -> Vec<(usize, u8)> {
    let weights = heads.iter().map(|(_, signed)| signed.checkpoint.live_byte_count as f64);
    let Ok(distribution) = WeightedIndex::new(weights) else { return Vec::new() };
    let mut counts = BTreeMap::<usize, usize>::new();
    distribution
        .sample_iter(create_generator())
        .take(sample_count)
        .for_each(|index| *counts.entry(index).or_default() += 1);
    let max_count = usize::from(MAX_SAMPLE_COUNT);
    let split_count = |(index, count): (usize, usize)| {
        (0..count).step_by(max_count).map(move |first| (index, (count - first).min(max_count) as u8))
    };
    counts.into_iter().flat_map(split_count).collect()
}
