//! Creating and opening buckets.

use std::sync::Arc;

use bucketlog_client_core::{KnownCheckpoint, KnownCheckpoints};
use bucketlog_proof::limits::MAX_BUCKETS_PER_TRANSACTION;
use bucketlog_proof::{BucketId, BucketRecord, BucketRequest, Checkpoint, Operation, Primaries, SigningKey};
use futures::stream::{self, StreamExt, TryStreamExt};

use crate::client::Shared;
use crate::directory::report_statuses;
use crate::disputes::watch_receipt;
use crate::state::stored::StoredBucket;
use crate::state::{BucketState, HeldReceipt};
use crate::{Bucket, Client, Error, InputError};

/// The number of bucket creation transactions in flight.
const CREATION_PIPELINE_DEPTH: usize = 4;

impl Bucket {
    /// Returns this bucket and the owner's others of which the store has receipts, such as those that it has replaced.
    ///
    /// The client resumes watching their receipts. It needs no network.
    pub async fn open_buckets_with_receipts(&self) -> Result<Vec<Bucket>, Error> {
        let (owner, mut buckets) = (self.record().owner, vec![self.clone()]);
        for id in self.client.shared().persistence.list_buckets().await? {
            if id != self.id() && self.client.has_receipts(id, &owner).await? {
                buckets.push(self.client.open_bucket(id, &self.key).await?);
            }
        }
        Ok(buckets)
    }
}

impl Client {
    /// Creates `owner`'s bucket number `bucket_index`, or opens it if it exists.
    ///
    /// Without `primaries`, it uses [`Self::select_primaries`]. With them, an existing bucket must have that set.
    pub async fn create_bucket(
        &self,
        owner: &SigningKey,
        bucket_index: u32,
        primaries: Option<Primaries>,
    ) -> Result<Bucket, Error> {
        let id = BucketId::derive(&owner.account_key(), bucket_index);
        if self.ledger().get_bucket(id).await?.is_none() {
            let primaries = match primaries {
                Some(primaries) => primaries,
                None => self.select_primaries().await?,
            };
            let request = BucketRequest::sign(owner, self.network_id(), bucket_index, primaries);
            let rejection = self.create_buckets(owner, vec![request]).await?.into_iter().find_map(Result::err);
            // Another device may have created the bucket meanwhile, with its own selection of primaries.
            if let Some(rejection) = rejection
                && self.ledger().get_bucket(id).await?.is_none()
            {
                return Err(rejection);
            }
        }
        let bucket = self.open_bucket(id, owner).await?;
        let existing = bucket.record().primaries.0;
        if primaries.is_some_and(|primaries| !existing.iter().all(|provider| primaries.0.contains(provider))) {
            return Err(InputError::BucketExists { bucket: id, primaries: Primaries(existing).into() }.into());
        }
        Ok(bucket)
    }

    /// Creates the buckets of any number of `requests`, paid by `payer`, and returns each one's result in order.
    ///
    /// It is idempotent, so it can be repeated after an error.
    pub async fn create_buckets(
        &self,
        payer: &SigningKey,
        requests: Vec<BucketRequest>,
    ) -> Result<Vec<Result<BucketRecord, Error>>, Error> {
        self.submit_creations(payer, requests, Operation::CreateBuckets).await
    }

    pub(crate) async fn submit_creations(
        &self,
        payer: &SigningKey,
        requests: Vec<BucketRequest>,
        build_operation: impl Fn(Vec<BucketRequest>) -> Operation,
    ) -> Result<Vec<Result<BucketRecord, Error>>, Error> {
        let submit_chunk = |first_index: usize| {
            let chunk = &requests[first_index..requests.len().min(first_index + MAX_BUCKETS_PER_TRANSACTION)];
            self.submit_bucket_operation(build_operation(chunk.to_vec()), chunk.len(), payer)
        };
        let first_indexes = stream::iter((0..requests.len()).step_by(MAX_BUCKETS_PER_TRANSACTION));
        first_indexes.map(submit_chunk).buffered(CREATION_PIPELINE_DEPTH).try_concat().await
    }

    /// Opens `owner`'s bucket number `bucket_index`, as [`Self::open_bucket`] does.
    pub async fn open_owned_bucket(&self, owner: &SigningKey, bucket_index: u32) -> Result<Bucket, Error> {
        self.open_bucket(BucketId::derive(&owner.account_key(), bucket_index), owner).await
    }

    /// Opens `bucket` for `key`, with its state in the client's store. Only the first opening needs the ledger.
    ///
    /// The client resumes watching the bucket's stored receipts, and `key` pays the deposits of their disputes.
    pub async fn open_bucket(&self, bucket: BucketId, key: &SigningKey) -> Result<Bucket, Error> {
        let shared = self.shared();
        if let Some(state) = shared.open_buckets.get_state(&bucket) {
            return Ok(self.build_handle(state, key.clone()));
        }
        let stored = match shared.persistence.load_bucket(bucket).await? {
            Some(stored) => stored,
            // Boxed, because the future of a ledger call is large and most openings make none.
            None => Box::pin(self.look_up_bucket(bucket)).await?,
        };
        let receipts: Vec<_> = stored.receipts.values().flat_map(|by_proposer| by_proposer.values()).cloned().collect();
        let state = shared.open_buckets.insert_state(stored.into_state(key.clone())?);
        receipts.into_iter().for_each(|kept| watch_receipt(shared, &state, &Arc::new(HeldReceipt::from_store(kept))));
        let bucket = self.build_handle(state, key.clone());
        bucket.insert_writer_keys(shared.persistence.load_writer_keys(key, &bucket.record().primaries).await);
        Ok(bucket)
    }

    /// Returns true if the store has receipts of `bucket`, and that belongs to `owner`. It sends no request.
    async fn has_receipts(&self, bucket: BucketId, owner: &bucketlog_proof::PublicKey) -> Result<bool, Error> {
        let is_match = |stored: StoredBucket| {
            !stored.receipts.is_empty() && stored.epochs.values().any(|(record, _)| record.owner == *owner)
        };
        Ok(self.shared().persistence.load_bucket(bucket).await?.is_some_and(is_match))
    }

    /// Builds a handle from trusted state, without I/O. It never uses the store, and leaves nothing in the client.
    ///
    /// `known` is an earlier handle's [`Bucket::get_known_checkpoint`]. Each attached handle acts as its own device.
    /// Reads fail if `known` ends inside a collapsed run, so pass a stored checkpoint to [`Self::resume_bucket`].
    pub fn attach_bucket(&self, record: BucketRecord, key: SigningKey, known: Option<Checkpoint>) -> Bucket {
        self.resume_bucket(record, key, known.unwrap_or_else(|| Checkpoint::initial(record.bucket)).into())
    }

    /// Like [`Self::attach_bucket`], from an earlier handle's [`Bucket::get_checkpoint_with_peaks`] of any age.
    pub fn resume_bucket(&self, record: BucketRecord, key: SigningKey, known: KnownCheckpoint) -> Bucket {
        let verified = bucketlog_client_core::BucketState::new(record, KnownCheckpoints::new(known), None, false);
        self.build_handle(Arc::new(BucketState::new(verified, key.clone(), None)), key)
    }

    /// Gets the records of `bucket` and of its primaries with one call to the ledger, and stores them.
    async fn look_up_bucket(&self, bucket: BucketId) -> Result<StoredBucket, Error> {
        let shared = self.shared();
        let lookup =
            shared.get_transient_ledger().lookup_bucket(bucket).await?.ok_or(Error::BucketNotFound { bucket })?;
        let (record, providers) =
            lookup.verify(&bucket, &shared.genesis, &*shared.signature_cache).map_err(Error::from_ledger_proof)?;
        report_statuses(shared.get_core(&bucket), &providers);
        // The addresses are stored first, so a stored bucket is always usable without the ledger.
        shared.persistence.apply_changes(bucket, Vec::from_iter(shared.directory.apply_lookup(&lookup))).await?;
        shared.persistence.insert_bucket(record, lookup.bucket).await
    }

    /// Returns a handle for one of the client's own tasks.
    pub(crate) fn create_background_handle(shared: &Arc<Shared>, state: &Arc<BucketState>) -> Bucket {
        Self::for_task(shared).build_handle(state.clone(), state.key.clone())
    }

    fn build_handle(&self, state: Arc<BucketState>, key: SigningKey) -> Bucket {
        Bucket { client: self.clone(), key, state, pinned_provider: None }
    }
}
