//! Grants and revocations, which are entries of the bucket's own log.

use std::ops::Range;

use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::{Checkpoint, EntryKind, Policy, ProviderId, PublicKey, encode};
use bucketlog_rpc::provider::PolicyRequest;
use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use tokio::time::timeout;

use crate::{Bucket, Error, Saved, generate_write_id};

/// How often a change is applied again because another device changed the policy concurrently.
const MAX_CHANGE_ATTEMPTS: usize = 8;
/// The length of the first range that is searched for a policy. Each further range is twice as long.
const FIRST_SEARCH_LENGTH: u64 = 64;

impl Bucket {
    /// Returns the current policy.
    pub async fn get_policy(&self) -> Result<Policy, Error> {
        Ok(self.fetch_policy().await?.0)
    }

    /// Replaces the policy. Only the owner may.
    pub async fn set_policy(&self, policy: &Policy) -> Result<Saved, Error> {
        let blob = encode(policy);
        Policy::from_blob(&blob).map_err(Error::from_input)?;
        self.submit(self.sign_entry(EntryKind::Policy, generate_write_id(), blob.into())?).await?.await
    }

    /// Lets `key` append and read.
    pub async fn grant_writer(&self, key: PublicKey) -> Result<Saved, Error> {
        self.set_access(key, Some(KeyAccess::Write)).await
    }

    /// Lets `key` read, but not append.
    pub async fn grant_reader(&self, key: PublicKey) -> Result<Saved, Error> {
        self.set_access(key, Some(KeyAccess::Read)).await
    }

    /// Removes all access of `key`.
    pub async fn revoke_key(&self, key: PublicKey) -> Result<Saved, Error> {
        self.set_access(key, None).await
    }

    /// Replaces the access of `key`, and keeps that of all others. `None` revokes it.
    pub async fn set_access(&self, key: PublicKey, access: Option<KeyAccess>) -> Result<Saved, Error> {
        let (mut policy, mut searched_size) = self.fetch_policy().await?;
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            policy.set_access(key, access);
            let saved = self.set_policy(&policy).await?;
            let Some(overwritten) = self.find_policy(searched_size..saved.sequence).await? else { return Ok(saved) };
            (policy, searched_size) = (overwritten, saved.sequence + 1);
        }
        Err(Error::Unavailable { reason: format!("the policy changed concurrently {MAX_CHANGE_ATTEMPTS} times") })
    }

    /// Returns a fresh log size, and the policy at that size or a later one.
    async fn fetch_policy(&self) -> Result<(Policy, u64), Error> {
        let Checkpoint { size, round, .. } = self.head().await?.checkpoint;
        let policy = match timeout(self.shared().config.read_timeout, self.query_policy(round)).await {
            Ok(Some(policy)) => policy,
            _ => self.find_policy(0..size).await?.unwrap_or_default(),
        };
        Ok((policy, size))
    }

    /// Returns the policy that two primaries report at `min_round` or later. One of the two is honest.
    async fn query_policy(&self, min_round: u64) -> Option<Policy> {
        let shared = self.shared();
        let query_primary = |provider: ProviderId| async move {
            let connections = shared.directory.get_provider(&provider).get_connections(shared).await.ok()?;
            let request = PolicyRequest { bucket: self.id(), grant: self.get_read_grant(), min_round };
            connections.read.get_policy(request).await.ok()
        };
        let mut answers = FuturesUnordered::from_iter(self.record().primaries.0.map(query_primary));
        let mut policies = Vec::new();
        while let Some(answer) = answers.next().await {
            if answer.as_ref().is_some_and(|policy| policies.contains(policy)) {
                return answer;
            }
            policies.extend(answer);
        }
        None
    }

    /// Returns the last policy in `range`.
    async fn find_policy(&self, mut range: Range<u64>) -> Result<Option<Policy>, Error> {
        let mut length = FIRST_SEARCH_LENGTH;
        while !range.is_empty() {
            let start = range.end.saturating_sub(length).max(range.start);
            let mut entries = self.read_range(start..range.end);
            let mut policy_blob = None;
            while let Some(entry) = entries.try_next().await? {
                if entry.header.kind == EntryKind::Policy {
                    policy_blob = Some(entry.blob);
                }
            }
            if let Some(blob) = policy_blob {
                let policy = Policy::from_blob(&blob);
                return policy.map(Some).map_err(|error| Error::Verification { reason: error.to_string() });
            }
            (range.end, length) = (start, length.saturating_mul(2));
        }
        Ok(None)
    }
}
