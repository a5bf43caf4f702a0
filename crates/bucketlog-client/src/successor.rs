//! Finds the bucket that has replaced another. The ledger names it, and [`crate::replacement`] commits it there.
//!
//! The replaced bucket's last policy repeats that, for devices that cannot reach the ledger. [`crate::lineage`] follows both.

use std::time::Duration;

use bucketlog_proof::fresh::{REPLACED_POLICY_HASH, hash_policy};
use bucketlog_proof::market::{Agreement, MarketAnswer, MarketQuery, ReplacementState};
use bucketlog_proof::{BucketId, PublicKey, SigningKey};
use bucketlog_runtime::time::{Instant, sleep};

use crate::import_detection::is_unfinished_import;
use crate::optional_requests::{OPTIONAL_REQUEST_TIMEOUT, try_within};
use crate::transaction::report_mismatch;
use crate::{Bucket, Client, Error, ErrorKind, InputError, Refusal, UnavailableCause, VerifiedHead};

const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A request waits for this many times `read_timeout` until a fence is committed or removed.
const FENCE_TIMEOUT_FACTOR: u32 = 3;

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
            let is_logged = matches!(&result, Ok((_, Some(index))) if is_other_bucket(index));
            let mut is_fenced = match &result {
                // The ledger overrides the log, which the owner may have chosen or restored while it was unreachable.
                _ if is_logged => false,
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
            is_fenced |= is_logged && is_awaiting_reopening(&state, &agreement);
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
            if self.key.account_key() == self.record().owner {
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
            Err(Error::BucketNotFound { bucket }) if bucket == BucketId::derive(&owner.account_key(), 0) => {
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

    /// Returns the index of `bucket` among those of `owner`'s vault and shared folders.
    pub(crate) async fn find_bucket_index(&self, owner: &PublicKey, bucket: BucketId) -> Result<Option<u32>, Error> {
        match self.find_vault_index(owner, bucket).await? {
            None => self.find_share_index(owner, bucket).await,
            index => Ok(index),
        }
    }

    /// Returns the index of `bucket` among the consecutive buckets of `owner`.
    pub(crate) async fn find_vault_index(&self, owner: &PublicKey, bucket: BucketId) -> Result<Option<u32>, Error> {
        Ok((0..self.find_unused_bucket_index(owner).await?).find(|index| BucketId::derive(owner, *index) == bucket))
    }
}

/// For a bucket that the ledger has not replaced, returns true if the owner has chosen it among several and has not
/// written to its log since. The choice voids a successor that the log names.
pub(crate) fn is_awaiting_reopening(state: &ReplacementState, agreement: &Agreement) -> bool {
    state.has_outdated_grants && agreement.successor_index.is_some()
}
