//! Grants and revocations, which are entries of the bucket's own log.

use std::ops::Range;

use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::{EntryKind, Policy, PublicKey, encode};
use futures::TryStreamExt;

use crate::{Bucket, Error, Saved, generate_write_id};

/// How often a change is applied again because another device changed the policy concurrently.
const MAX_CHANGE_ATTEMPTS: usize = 8;
/// The length of the first range that is searched for a policy. Each further range is twice as long.
const FIRST_SEARCH_LENGTH: u64 = 64;

impl Bucket {
    /// Returns the current policy. It reads the log from its end back to the last policy entry.
    pub async fn get_policy(&self) -> Result<Policy, Error> {
        let size = self.head().await?.checkpoint.size;
        Ok(self.find_policy(0..size).await?.unwrap_or_default())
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

    /// Sets the access of `key`, given the `policy` at the log size `searched_size`. It reads only later entries.
    pub async fn change_access(
        &self,
        key: PublicKey,
        access: Option<KeyAccess>,
        mut policy: Policy,
        mut searched_size: u64,
    ) -> Result<Saved, Error> {
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            policy.set_access(key, access);
            let saved = self.set_policy(&policy).await?;
            let Some(overwritten) = self.find_policy(searched_size..saved.sequence).await? else { return Ok(saved) };
            (policy, searched_size) = (overwritten, saved.sequence + 1);
        }
        Err(Error::Unavailable { reason: format!("the policy changed concurrently {MAX_CHANGE_ATTEMPTS} times") })
    }

    async fn set_access(&self, key: PublicKey, access: Option<KeyAccess>) -> Result<Saved, Error> {
        let log_size = self.head().await?.checkpoint.size;
        let policy = self.find_policy(0..log_size).await?.unwrap_or_default();
        self.change_access(key, access, policy, log_size).await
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
