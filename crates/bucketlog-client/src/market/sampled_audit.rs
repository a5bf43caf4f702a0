//! Audits one provider across an account's buckets, with ledger challenges, which need no access to the entries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{ByteRange, ChallengeRequest, MAX_POSITIONS_PER_SAMPLE, MAX_SAMPLE_COUNT};
use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::market::BucketFilter;
use bucketlog_proof::random::create_generator;
use bucketlog_proof::{BucketId, BucketRecord, ProviderId, SignedCheckpoint, SigningKey};
use bucketlog_protocol::audit::supply::SupplyObservation;
use futures::{StreamExt, future, stream};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;

use crate::audit::ledger::create_challenge_request;
use crate::audit::supply::{observe_supply, observe_supply_under_claims};
use crate::{Bucket, Client, Error, Source, UnavailableCause};

/// The most buckets whose sizes one audit reads.
const MAX_BUCKET_COUNT: usize = 16_384;
/// An audit reads the sizes of this many buckets per sample, so that it seldom overlooks the large ones.
const BUCKETS_PER_SAMPLE: usize = 4;
const MAX_CONCURRENT_READS: usize = 64;
/// The challenges that the ledger runs at once against one provider. An audit also ends after this many that the
/// provider has not passed, because each takes 30 s or more.
const MAX_CONCURRENT_CHALLENGES: usize = 16;
/// Positions are drawn from deleted bytes too, so an audit asks for up to this many times the live samples that it needs.
const MAX_OVERSAMPLING_FACTOR: usize = 4;

/// The result of [`Client::plan_audit`]. Store it to resume its execution after an interruption.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditPlan {
    bucket_count: usize,
    requests: Vec<ChallengeRequest>,
    /// The challenged buckets, and the observation of each before the first challenge.
    records: Vec<BucketRecord>,
    observations: Vec<SupplyObservation>,
    /// The buckets that cannot be audited, each with the reason.
    unread_buckets: Vec<(BucketId, String)>,
}

/// The result of [`Client::audit_provider`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SampledAudit {
    /// The account's buckets on the provider.
    pub bucket_count: usize,
    /// The live samples of the challenges that the provider passed. With deleted bytes, it is their expected number.
    pub passed_sample_count: u64,
    /// The verified evidence of each challenge that it failed.
    pub evidence: Vec<(BucketId, EvidenceFile)>,
    /// The buckets that could not be audited, or whose blobs the provider may have fetched from its peers.
    pub errors: Vec<(BucketId, Error)>,
}

impl AuditPlan {
    /// Returns the samples that its execution pays for at most.
    pub fn count_samples(&self) -> u64 {
        self.requests.iter().map(|request| u64::from(request.sample_count)).sum()
    }
}

impl SampledAudit {
    /// Returns true if the result of a challenge is unknown. Another execution of the same plan then gets it for free.
    pub fn is_interrupted(&self) -> bool {
        self.errors.iter().any(|(_, error)| {
            matches!(error, Error::Unavailable(UnavailableCause::ChallengeOpen { .. } | UnavailableCause::Ledger(_)))
        })
    }
}

impl Client {
    /// Challenges `provider` for `sample_count` random bytes of the buckets that `account` pays for or manages.
    ///
    /// It misses a loss of the fraction `f` that is spread over the buckets with probability `(1 - f)^sample_count`.
    /// `account` pays 0.001 credits for each passed sample. `report_progress` gets each ended challenge's sample count.
    /// Deleted bytes take up to 4 times as many samples. A bucket that would take more is reported in `errors`.
    pub async fn audit_provider(
        &self,
        account: &SigningKey,
        provider: ProviderId,
        sample_count: usize,
        report_progress: impl FnMut(u8),
    ) -> Result<SampledAudit, Error> {
        let plan = self.plan_audit(account, provider, sample_count).await?;
        Ok(self.execute_audit(account, &plan, report_progress).await)
    }

    /// Chooses the challenges of [`Self::audit_provider`]. It costs nothing, and waits about 7 s for the provider's
    /// possession claims.
    pub async fn plan_audit(
        &self,
        account: &SigningKey,
        provider: ProviderId,
        sample_count: usize,
    ) -> Result<AuditPlan, Error> {
        let filter = BucketFilter { provider: Some(provider), ..BucketFilter::new(account.account_key()) };
        let mut buckets = self.list_bucket_ids(filter).await?;
        let (bucket_count, mut unread_buckets) = (buckets.len(), Vec::new());
        buckets.shuffle(&mut create_generator());
        buckets.truncate(sample_count.saturating_mul(BUCKETS_PER_SAMPLE).min(MAX_BUCKET_COUNT));
        let summaries = self.get_bucket_statuses(&buckets).await?.into_iter().flatten().map(|status| status.summary);
        let mut records: Vec<_> = summaries.filter(|item| !item.agreement.is_closed).map(|item| item.record).collect();
        let heads = self.read_heads(account, records.clone(), &mut unread_buckets).await;
        let requests =
            distribute_samples(&heads, sample_count, &mut unread_buckets).into_iter().map(|(index, count)| {
                create_challenge_request(
                    provider,
                    &heads[index],
                    ByteRange::from_checkpoint(&heads[index].checkpoint),
                    count,
                )
            });
        let requests: Vec<_> = requests.collect();
        let challenged: BTreeMap<_, _> =
            requests.iter().map(|item| (item.bucket(), item.checkpoint.checkpoint)).collect();
        records.retain(|record| challenged.contains_key(&record.bucket));
        let checkpoints = Vec::from_iter(records.iter().map(|record| challenged[&record.bucket]));
        // A peer's false report would show only after the challenges are paid for, so the claims come first.
        let buckets = self.attach_buckets(account, &records);
        let observations = observe_supply_under_claims(provider, &buckets, &checkpoints).await;
        Ok(AuditPlan { bucket_count, requests, records, observations, unread_buckets })
    }

    /// Runs the challenges of `plan`. A repeated call pays only for those that were not opened, and returns all results.
    pub async fn execute_audit(
        &self,
        account: &SigningKey,
        plan: &AuditPlan,
        mut report_progress: impl FnMut(u8),
    ) -> SampledAudit {
        let to_error = |(bucket, text)| (bucket, UnavailableCause::Application(Source::new(text)).into());
        let errors = plan.unread_buckets.iter().cloned().map(to_error).collect();
        let mut audit = SampledAudit { bucket_count: plan.bucket_count, errors, ..SampledAudit::default() };
        let unpassed_count = AtomicUsize::new(0);
        let may_continue = |_: &_| future::ready(unpassed_count.load(Ordering::Relaxed) < MAX_CONCURRENT_CHALLENGES);
        let run_challenge = async |request: ChallengeRequest| {
            let live_count = f64::from(request.sample_count) * get_live_probability(&request.checkpoint);
            (request.bucket(), request.sample_count, live_count, self.run_challenges(account, vec![request]).await)
        };
        let challenges = stream::iter(plan.requests.iter().cloned()).take_while(may_continue);
        let mut results = Box::pin(challenges.map(run_challenge).buffer_unordered(MAX_CONCURRENT_CHALLENGES));
        let (mut passed_count, mut passed_buckets) = (0.0, BTreeSet::new());
        while let Some((bucket, sample_count, live_count, result)) = results.next().await {
            unpassed_count.fetch_add(usize::from(result != Ok(None)), Ordering::Relaxed);
            match result {
                Ok(None) => {
                    passed_count += live_count;
                    passed_buckets.insert(bucket);
                }
                Ok(Some(evidence)) => audit.evidence.push((bucket, evidence)),
                Err(error) => audit.errors.push((bucket, error)),
            }
            report_progress(sample_count);
        }
        if let Some(&ChallengeRequest { provider, .. }) = plan.requests.first() {
            let end_observations = observe_supply(provider, &self.attach_buckets(account, &plan.records)).await;
            for (record, (start, end)) in plan.records.iter().zip(plan.observations.iter().zip(end_observations)) {
                let supply = start.check_no_supply(&end).err().filter(|_| passed_buckets.contains(&record.bucket));
                audit.errors.extend(supply.map(|supply| to_error((record.bucket, supply.to_string()))));
            }
        }
        SampledAudit { passed_sample_count: passed_count.round() as u64, ..audit }
    }

    fn attach_buckets(&self, account: &SigningKey, records: &[BucketRecord]) -> Vec<Bucket> {
        records.iter().map(|record| self.attach_bucket(*record, account.clone(), None)).collect()
    }

    /// Returns the checkpoint of the bucket of each of `records`, unless it is empty.
    async fn read_heads(
        &self,
        account: &SigningKey,
        records: Vec<BucketRecord>,
        errors: &mut Vec<(BucketId, String)>,
    ) -> Vec<SignedCheckpoint> {
        let read_head = async |record: BucketRecord| {
            let bucket = self.attach_bucket(record, account.clone(), None);
            (bucket.head().await, bucket)
        };
        let mut heads = Vec::new();
        for (head, bucket) in
            stream::iter(records).map(read_head).buffer_unordered(MAX_CONCURRENT_READS).collect::<Vec<_>>().await
        {
            match head {
                Ok(head) => heads.extend(head.signed),
                Err(error) => errors.push((bucket.id(), error.to_string())),
            }
        }
        heads
    }
}

/// Returns a lower bound of the probability that one sample of a challenge on `signed` reaches a live byte.
fn get_live_probability(signed: &SignedCheckpoint) -> f64 {
    let deleted_fraction = signed.checkpoint.count_dead_bytes() as f64 / signed.checkpoint.byte_count as f64;
    1.0 - deleted_fraction.powf(MAX_POSITIONS_PER_SAMPLE.into())
}

/// Draws buckets in proportion to their live bytes. Returns each challenge's index in `heads` and its sample count.
/// Adds to `errors` the buckets that get too few samples.
fn distribute_samples(
    heads: &[SignedCheckpoint],
    sample_count: usize,
    errors: &mut Vec<(BucketId, String)>,
) -> Vec<(usize, u8)> {
    let weights = heads.iter().map(|signed| signed.checkpoint.live_byte_count as f64);
    let Ok(distribution) = WeightedIndex::new(weights) else { return Vec::new() };
    let mut counts = BTreeMap::<usize, usize>::new();
    distribution
        .sample_iter(create_generator())
        .take(sample_count)
        .for_each(|index| *counts.entry(index).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by(|first, second| {
        get_live_probability(&heads[second.0]).total_cmp(&get_live_probability(&heads[first.0]))
    });
    let mut spare_count = sample_count.saturating_mul(MAX_OVERSAMPLING_FACTOR - 1);
    // The fraction of a live sample that rounding up has added so far.
    let mut surplus = 0.0;
    for (index, count) in &mut counts {
        let (head, probability) = (&heads[*index].checkpoint, get_live_probability(&heads[*index]));
        let required_count = (((*count as f64 - surplus) / probability).ceil() as usize).max(*count);
        if let Some(rest) = spare_count.checked_sub(required_count - *count) {
            surplus += required_count as f64 * probability - *count as f64;
            (spare_count, *count) = (rest, required_count);
        } else {
            let reason = format!(
                "only {} of its {} bytes are live, too few to sample; its owner's `bucketlog audit` checks them",
                head.live_byte_count, head.byte_count,
            );
            errors.push((head.bucket, reason));
        }
    }
    let max_count = usize::from(MAX_SAMPLE_COUNT);
    let split_count = |(index, count): (usize, usize)| {
        (0..count).step_by(max_count).map(move |first| (index, (count - first).min(max_count) as u8))
    };
    counts.into_iter().flat_map(split_count).collect()
}
