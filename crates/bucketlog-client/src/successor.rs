//! Finds the bucket that has replaced another. The ledger names it, and [`crate::replacement`] commits it there.
//!
//! Programs of format version 2 name a successor only in the replaced bucket's policy, so that is followed too. Those of
//! version 1 name none: their last complete import is the current bucket.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketlog_proof::fresh::{REPLACED_POLICY_HASH, hash_policy};
use bucketlog_proof::market::{Agreement, MarketAnswer, MarketQuery, ReplacementState};
use bucketlog_proof::{BucketId, PublicKey, SigningKey};
use bucketlog_runtime::time::{Instant, sleep, timeout};

use crate::import_detection::{
    ends_with_device_write, is_unfinished_import, may_be_reused_target, may_start_with_import,
};
use crate::transaction::report_mismatch;
use crate::{Bucket, Client, Error, ErrorKind, InputError, Refusal, UnavailableCause, VerifiedHead};

/// How long an import waits for the bucket that it replaces, which is often lost.
pub(crate) const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a request without whose answer the caller can continue.
const OPTIONAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A request waits for this many times `read_timeout` until a fence is committed or removed.
const FENCE_TIMEOUT_FACTOR: u32 = 3;

/// The end of a chain of successors.
#[derive(Default)]
pub(crate) struct Lineage {
    pub current_index: u32,
    /// The buckets of the chain whose successors the ledger does not name. It has `current_index` if they form a cycle.
    pub unrecorded_indexes: Vec<u32>,
    /// Complete imports that may have replaced `current_index`, whose log does not say so or cannot be read.
    pub candidate_indexes: Vec<u32>,
    /// The first lost or deleted bucket of the chain whose successor is only inferred.
    pub unreadable_index: Option<u32>,
}

impl Lineage {
    pub fn get_unambiguous_index(&self) -> Result<u32, Error> {
        let (bucket_index, candidate_indexes) = (self.current_index, self.candidate_indexes.clone());
        match candidate_indexes.is_empty() {
            true => Ok(bucket_index),
            false => Err(UnavailableCause::AmbiguousSuccessor { bucket_index, candidate_indexes }.into()),
        }
    }
}

impl Bucket {
    /// Returns the index of the owner's bucket that has replaced this one, even if this one is lost or deleted.
    pub async fn get_successor_index(&self) -> Result<Option<u32>, Error> {
        match self.fetch_head_and_successor().await {
            Err(Error::InvalidInput(InputError::BucketReplaced { bucket_index })) => Ok(Some(bucket_index)),
            result => Ok(result?.1),
        }
    }

    /// Returns a fresh head and the successor's index. If a replaced bucket has no head, the error is
    /// [`InputError::BucketReplaced`].
    ///
    /// It waits while an import fences the bucket. With the owner's key, it removes a fence that has expired.
    pub async fn fetch_head_and_successor(&self) -> Result<(VerifiedHead, Option<u32>), Error> {
        let deadline = Instant::now() + FENCE_TIMEOUT_FACTOR * self.shared().config.read_timeout;
        let is_other_bucket = |index: &u32| BucketId::derive(&self.record().owner, *index) != self.id();
        let mut previous_state = ReplacementState::default();
        loop {
            let result = self.fetch_logged_successor().await;
            let is_refused = matches!(result, Err(Error::Refused { refusal: Refusal::Unauthorized, .. }));
            let is_fenced = match &result {
                Ok((_, Some(index))) if is_other_bucket(index) => return result,
                Ok((_, Some(_)) | (VerifiedHead { policy_hash: Some(REPLACED_POLICY_HASH), .. }, _)) => true,
                // Only some primaries may know of the ledger's fence, or one of them lies.
                Ok((VerifiedHead { policy_hash: None, .. }, _)) => false,
                Err(error) if is_refused || error.kind() == ErrorKind::Unavailable => false,
                _ => return result,
            };
            // Only the ledger tells a fence's refusal from that of a key without access.
            let request = Box::pin(self.client.get_replacement_state(self.id()));
            let answer = if is_fenced || is_refused {
                Some(request.await?)
            } else {
                try_within(OPTIONAL_REQUEST_TIMEOUT, request).await
            };
            let Some((state, agreement)) = answer else { return result };
            if let Some(bucket_index) = agreement.successor_index.filter(is_other_bucket) {
                let (head, _) = result.map_err(|_| InputError::BucketReplaced { bucket_index })?;
                return Ok((head, Some(bucket_index)));
            }
            // A fence refuses every key but the owner's, and may have been removed since the refusal.
            let may_be_fenced = state.fence_expiry_ms.is_some() || state != previous_state;
            if !(is_fenced || is_refused && may_be_fenced) {
                return result;
            }
            if is_fenced && state.is_unfinished_import {
                return Err(InputError::UnfinishedImport { bucket: self.id() }.into());
            }
            if Instant::now() >= deadline {
                return Err(UnavailableCause::BucketFenced { bucket: self.id() }.into());
            }
            if self.key.public_key() == self.record().owner {
                Box::pin(self.remove_expired_fence()).await?;
            }
            previous_state = state;
            sleep(FENCE_POLL_INTERVAL).await;
        }
    }

    /// Returns a fresh head, and the successor's index in its policy, which for a fence is the bucket's own.
    pub(crate) async fn fetch_logged_successor(&self) -> Result<(VerifiedHead, Option<u32>), Error> {
        let head = self.head().await?;
        if head.policy_hash.is_some() && head.policy_hash == *self.state.unfenced_policy_hash.lock() {
            return Ok((head, None));
        }
        let (policy, version) = self.fetch_policy_at(&head).await?;
        let successor_index = policy.get_successor_index(&self.id());
        if successor_index.is_none() {
            *self.state.unfenced_policy_hash.lock() = Some(hash_policy(&policy, version));
        }
        Ok((head, successor_index))
    }
}

impl Client {
    /// Returns the index of the last successor of `owner`'s bucket 0, or `None` if it has no bucket.
    ///
    /// It fails if the owner has only an unfinished import.
    pub async fn find_current_bucket_index(&self, owner: &SigningKey) -> Result<Option<u32>, Error> {
        let bucket_index = match self.resolve_owner_lineage(owner).await {
            Err(Error::BucketNotFound { bucket }) if bucket == BucketId::derive(&owner.public_key(), 0) => {
                return Ok(None);
            }
            result => result?.get_unambiguous_index()?,
        };
        let bucket = self.open_owned_bucket(owner, bucket_index).await?;
        let (state, agreement) = self.get_replacement_state(bucket.id()).await?;
        if !agreement.is_closed && (state.is_unfinished_import || state.generation == 0) {
            let is_unfinished = try_within(OPTIONAL_REQUEST_TIMEOUT, is_unfinished_import(&bucket, &state)).await;
            if is_unfinished.unwrap_or(state.is_unfinished_import) {
                return Err(InputError::UnfinishedImport { bucket: bucket.id() }.into());
            }
        }
        Ok(Some(bucket_index))
    }

    /// Returns the index of the last successor of `owner`'s bucket `bucket_index`. It needs only the ledger.
    pub async fn follow_successors(
        &self,
        owner: &PublicKey,
        bucket_index: u32,
        reader: &SigningKey,
    ) -> Result<u32, Error> {
        self.resolve_lineage(owner, bucket_index, reader).await?.get_unambiguous_index()
    }

    /// Returns the state of the replacement of `bucket`, and its agreement at the same instant.
    pub async fn get_replacement_state(&self, bucket: BucketId) -> Result<(ReplacementState, Agreement), Error> {
        match self.ledger().query_market(&MarketQuery::Replacement(bucket)).await? {
            MarketAnswer::Replacement(answer) => Ok(*answer.ok_or(Error::BucketNotFound { bucket })?),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the index of `bucket` among the consecutive buckets of `owner`.
    pub(crate) async fn find_bucket_index(&self, owner: &PublicKey, bucket: BucketId) -> Result<Option<u32>, Error> {
        Ok((0..self.find_unused_bucket_index(owner).await?).find(|index| BucketId::derive(owner, *index) == bucket))
    }

    /// Returns the chain from bucket 0 to the bucket that `owner`'s phrase recovers.
    pub(crate) async fn resolve_owner_lineage(&self, owner: &SigningKey) -> Result<Lineage, Error> {
        let key = owner.public_key();
        let mut lineage = self.resolve_lineage(&key, 0, owner).await?;
        let current = self.open_owned_bucket(owner, lineage.current_index).await?;
        if !lineage.candidate_indexes.is_empty() || self.get_replacement_state(current.id()).await?.0.generation > 0 {
            return Ok(lineage);
        }
        let mut indexes = Vec::new();
        for index in lineage.current_index + 1..self.find_unused_bucket_index(&key).await? {
            if !lineage.unrecorded_indexes.contains(&index) && self.may_be_unrecorded_import(&key, index, owner).await?
            {
                indexes.push(index);
            }
        }
        let Some(&last_index) = indexes.last() else { return Ok(lineage) };
        let is_used =
            async { self.is_import_in_use(&key, last_index, current.head().await?.checkpoint.size, owner).await };
        match try_within(REPLACEMENT_TIMEOUT, is_used).await {
            Some(true) => {
                lineage.unrecorded_indexes.push(std::mem::replace(&mut lineage.current_index, last_index));
                lineage.unrecorded_indexes.extend(indexes.into_iter().filter(|index| *index != last_index));
            }
            // A restore of an older archive by version 1 equals an import that version 2 abandoned before its last step.
            _ => lineage.candidate_indexes = indexes,
        }
        Ok(lineage)
    }

    pub(crate) async fn resolve_lineage(
        &self,
        owner: &PublicKey,
        mut current_index: u32,
        reader: &SigningKey,
    ) -> Result<Lineage, Error> {
        let (mut visited_indexes, mut unrecorded_indexes) = (BTreeSet::new(), Vec::new());
        let mut unreadable_index = None;
        loop {
            if !visited_indexes.insert(current_index) {
                // Only a bucket without a successor on the ledger can be replaced.
                current_index = unrecorded_indexes.last().copied().unwrap_or(current_index);
                break;
            }
            let (state, agreement) = self.get_replacement_state(BucketId::derive(owner, current_index)).await?;
            if let Some(successor_index) = agreement.successor_index.filter(|index| *index != current_index) {
                current_index = successor_index;
                continue;
            }
            let bucket = self.open_bucket(BucketId::derive(owner, current_index), reader).await?;
            let read_successor = async |duration| match agreement.is_closed {
                true => None,
                false => try_within(duration, bucket.fetch_logged_successor()).await.map(|(_, index)| index),
            };
            let mut successor_index = read_successor(OPTIONAL_REQUEST_TIMEOUT).await;
            if successor_index.is_none() {
                let first_index = if state.generation == 0 { 0 } else { current_index };
                let mut candidate_indexes = Vec::new();
                for index in first_index..self.find_unused_bucket_index(owner).await? {
                    if !visited_indexes.contains(&index) && self.may_be_unrecorded_import(owner, index, reader).await? {
                        candidate_indexes.push(index);
                    }
                }
                successor_index = match candidate_indexes[..] {
                    [] => Some(None),
                    [index] if agreement.is_closed => {
                        unreadable_index.get_or_insert(current_index);
                        Some(Some(index))
                    }
                    _ => read_successor(REPLACEMENT_TIMEOUT).await,
                };
                if successor_index.is_none()
                    && let [index] = candidate_indexes[..]
                {
                    let is_used =
                        try_within(REPLACEMENT_TIMEOUT, self.is_import_in_use(owner, index, u64::MAX, reader));
                    successor_index = (is_used.await == Some(true)).then_some(Some(index));
                    unreadable_index = unreadable_index.or(successor_index.and(Some(current_index)));
                }
                if successor_index.is_none() {
                    return Ok(Lineage { current_index, unrecorded_indexes, candidate_indexes, unreadable_index });
                }
            }
            let Some(successor_index) = successor_index.flatten().filter(|index| *index != current_index) else {
                break;
            };
            unrecorded_indexes.push(std::mem::replace(&mut current_index, successor_index));
        }
        Ok(Lineage { current_index, unrecorded_indexes, candidate_indexes: Vec::new(), unreadable_index })
    }

    /// Returns true if the owner has written to or selected the complete import `index`, or it has at least `min_size` entries.
    async fn is_import_in_use(
        &self,
        owner: &PublicKey,
        index: u32,
        min_size: u64,
        reader: &SigningKey,
    ) -> Result<bool, Error> {
        let bucket = self.open_bucket(BucketId::derive(owner, index), reader).await?;
        let size = bucket.head().await?.checkpoint.size;
        let (state, _) = self.get_replacement_state(bucket.id()).await?;
        Ok(state.continues_unrecorded_import || size >= min_size || ends_with_device_write(&bucket, size).await?)
    }

    /// Returns false unless the bucket may be, or continues, a complete import by an earlier release, and has no successor.
    pub(crate) async fn may_be_unrecorded_import(
        &self,
        owner: &PublicKey,
        index: u32,
        reader: &SigningKey,
    ) -> Result<bool, Error> {
        let (state, agreement) = self.get_replacement_state(BucketId::derive(owner, index)).await?;
        let is_marked = state.continues_unrecorded_import;
        let is_last = |successor_index: Option<u32>| successor_index.is_none_or(|successor| successor == index);
        if agreement.is_closed || !is_last(agreement.successor_index) {
            return Ok(false);
        }
        let bucket = self.open_bucket(BucketId::derive(owner, index), reader).await?;
        if state.generation > 0 && !is_marked && !may_be_reused_target(&bucket, &state) {
            return Ok(false);
        }
        let inspect_bucket = async {
            let (head, successor_index) = bucket.fetch_logged_successor().await?;
            Ok(head.checkpoint.size > 0
                && is_last(successor_index)
                && (is_marked
                    || may_start_with_import(&bucket).await? && !is_unfinished_import(&bucket, &state).await?))
        };
        Ok(match timeout(REPLACEMENT_TIMEOUT, inspect_bucket).await {
            Ok(Ok(may_be_import)) => may_be_import,
            Ok(Err(Error::Refused { refusal: Refusal::Unauthorized, .. })) => false,
            _ => !(may_be_reused_target(&bucket, &state) && Box::pin(bucket.is_known_empty()).await),
        })
    }
}

/// Returns `None` if `request` fails or takes longer than `duration`.
pub(crate) async fn try_within<T>(duration: Duration, request: impl Future<Output = Result<T, Error>>) -> Option<T> {
    timeout(duration, request).await.ok()?.ok()
}
