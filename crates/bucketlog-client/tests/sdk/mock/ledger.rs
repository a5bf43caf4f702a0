//! A ledger of one node that holds one bucket.

use std::sync::atomic::Ordering;

use bucketlog_proof::market::{Listing, MarketAnswer, MarketConfig, MarketQuery, Offer};
use bucketlog_proof::*;
use bucketlog_rpc::ledger::{BucketEntry, FeedBatch, LedgerStatus, Outcome, ProviderEntry};
use bucketlog_rpc::{LedgerError, LedgerService};
use futures::stream::{self, BoxStream, StreamExt};

use super::World;
use super::log::POSITION;

impl World {
    /// Returns `value`, or never returns if the ledger is paused.
    async fn answer_call<T>(&self, value: T) -> Result<T, LedgerError> {
        self.ledger_call_count.fetch_add(1, Ordering::SeqCst);
        if self.is_ledger_paused.load(Ordering::SeqCst) {
            std::future::pending::<()>().await;
        }
        Ok(value)
    }

    fn find_bucket(&self, bucket: BucketId) -> Option<BucketRecord> {
        self.record.lock().filter(|record| record.bucket == bucket)
    }

    fn sign_provider_record(&self, provider: ProviderId) -> Option<RecordProof> {
        let record = self.provider_records.iter().find(|record| record.provider == provider)?;
        Some(self.sign_record(Record::Provider(record.clone())))
    }

    pub(super) fn build_lookup(&self, bucket: BucketId) -> Option<BucketLookup> {
        self.find_bucket(bucket).map(|record| BucketLookup {
            bucket: self.sign_record(Record::Bucket(record)),
            providers: record.primaries.0.map(|provider| self.sign_provider_record(provider).unwrap()),
        })
    }

    fn sign_record(&self, record: Record) -> RecordProof {
        let head = LedgerHead { size: 1, root: record.hash_leaf(0) };
        let signature = head.sign_as_only_node(&self.ledger_key, &self.network);
        RecordProof { record, time_ms: 0, index: 0, path: Vec::new(), head, signature }
    }
}

fn reject_call<T>() -> Result<T, LedgerError> {
    Err(LedgerError::Rejected("the SDK does not make this call".to_owned()))
}

impl LedgerService for World {
    async fn submit(&self, transaction: Transaction) -> Result<Outcome, LedgerError> {
        let Operation::CreateBuckets(requests) = transaction.operation else { return reject_call() };
        let create_bucket = |request: &BucketRequest| {
            let record =
                BucketRecord { bucket: request.bucket(), owner: request.owner, epoch: 0, primaries: request.primaries };
            self.record.lock().get_or_insert(record);
            self.find_bucket(record.bucket).ok_or_else(|| format!("bucket index {}", request.bucket_index))
        };
        self.answer_call(Outcome::Buckets(requests.iter().map(create_bucket).collect())).await
    }

    async fn get_bucket(&self, bucket: BucketId) -> Result<Option<BucketEntry>, LedgerError> {
        let round = self.decided_round.load(Ordering::SeqCst);
        let decision = (round > 0).then_some(RoundValue { bucket, epoch: 0, round, proposal: Digest([0; 32]) });
        self.answer_call(self.find_bucket(bucket).map(|record| BucketEntry {
            record,
            record_index: 0,
            decision,
            migration: *self.migration.lock(),
        }))
        .await
    }

    async fn list_providers(&self) -> Result<Vec<ProviderRecord>, LedgerError> {
        self.answer_call(self.provider_records.clone()).await
    }

    async fn prove_bucket(&self, bucket: BucketId) -> Result<Option<RecordProof>, LedgerError> {
        self.answer_call(self.find_bucket(bucket).map(|record| self.sign_record(Record::Bucket(record)))).await
    }

    async fn lookup_bucket(&self, bucket: BucketId) -> Result<Option<BucketLookup>, LedgerError> {
        self.answer_call(self.build_lookup(bucket)).await
    }

    async fn prove_provider(&self, provider: ProviderId) -> Result<Option<RecordProof>, LedgerError> {
        self.answer_call(self.sign_provider_record(provider)).await
    }

    async fn prove_progress(&self, _: Vec<ProgressQuery>) -> Result<Vec<Option<SignedProgress>>, LedgerError> {
        reject_call()
    }

    async fn get_audit_status(
        &self,
        _: ProviderId,
        _: Option<BucketId>,
    ) -> Result<bucketlog_rpc::ledger::AuditStatus, LedgerError> {
        reject_call()
    }

    async fn prove_case(&self, _: Digest) -> Result<Option<RecordProof>, LedgerError> {
        reject_call()
    }

    async fn query_market(&self, query: MarketQuery) -> Result<MarketAnswer, LedgerError> {
        let MarketQuery::Listings = query else { return reject_call() };
        let build_listing = |record: &ProviderRecord| {
            let offer = Offer { prices: Default::default(), capacity_bytes: u64::MAX, region: String::new() };
            let mut listing = Listing { offer: Some(offer), ..Listing::new(record.clone()) };
            listing.finances.stake = MarketConfig::for_test_network().min_stake;
            listing
        };
        self.answer_call(MarketAnswer::Listings(self.provider_records.iter().map(build_listing).collect())).await
    }

    async fn list_verdicts(&self, _: u64) -> Result<Vec<bucketlog_rpc::ledger::FeedRecord>, LedgerError> {
        reject_call()
    }

    async fn prove_epoch(&self, bucket: BucketId, epoch: u32) -> Result<Option<RecordProof>, LedgerError> {
        if epoch == 0 { self.prove_bucket(bucket).await } else { self.answer_call(None).await }
    }

    async fn prove_anchor(&self, provider: ProviderId, root: Digest) -> Result<Option<RecordProof>, LedgerError> {
        let anchor = AnchorRecord { provider, position: POSITION, checkpoint_count: 1, root };
        self.answer_call(Some(self.sign_record(Record::Anchor(anchor)))).await
    }

    async fn get_provider(&self, _: ProviderId) -> Result<Option<ProviderEntry>, LedgerError> {
        reject_call()
    }

    async fn prove_record(&self, _: u64) -> Result<Option<RecordProof>, LedgerError> {
        reject_call()
    }

    fn follow(&self, _: ProviderId, _: u64) -> BoxStream<'static, Result<FeedBatch, LedgerError>> {
        stream::iter([reject_call()]).boxed()
    }

    async fn get_status(&self) -> Result<LedgerStatus, LedgerError> {
        reject_call()
    }
}
