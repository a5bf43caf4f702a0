//! Grants and revocations, which are entries of the bucket's own log.

use std::time::Duration;

use bucketlog_client_core::{Answer, Target, Task};
use bucketlog_proof::fresh::hash_policy;
use bucketlog_proof::policy::{GrantOrigin, KeyAccess};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{EntryKind, Policy, PublicKey, WriteId, encode};
use bucketlog_protocol::api::Refusal;
use futures::future;
use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};

use crate::optional_requests::{OPTIONAL_REQUEST_TIMEOUT, try_within};
use crate::{Bucket, Error, InputError, Saved, UnavailableCause, VerificationCause, VerifiedHead};

/// For how long after requesting a fresh policy a device may encrypt for its members. A revocation outlasts it.
pub const POLICY_LEASE: Duration = Duration::from_secs(2);
/// Allows for a device whose clock is 5% slow.
const LEASE_MARGIN: Duration = Duration::from_millis(100);
/// How often a change is applied again because another device changed the policy concurrently.
pub(crate) const MAX_CHANGE_ATTEMPTS: usize = 8;
/// The length of the first range that is searched for a policy. Each further range is twice as long.
const FIRST_SEARCH_LENGTH: u64 = 64;

impl Bucket {
    /// Returns the current policy.
    pub async fn get_policy(&self) -> Result<Policy, Error> {
        Ok(self.fetch_policy().await?.0)
    }

    /// Replaces the policy. Only the owner and its devices may. It keeps [`Policy::devices`], and sets
    /// [`Policy::origins`].
    pub async fn set_policy(&self, policy: &Policy) -> Result<Saved, Error> {
        self.update_policy(|current| *current = policy.clone()).await
    }

    /// Lets `key` append and read.
    pub async fn grant_writer(&self, key: PublicKey) -> Result<Saved, Error> {
        self.set_access(key, Some(KeyAccess::Write)).await
    }

    /// Lets `key` append, read and permanently delete.
    pub async fn grant_deleter(&self, key: PublicKey) -> Result<Saved, Error> {
        self.set_access(key, Some(KeyAccess::Delete)).await
    }

    /// Lets `key` read, but not append.
    pub async fn grant_reader(&self, key: PublicKey) -> Result<Saved, Error> {
        self.set_access(key, Some(KeyAccess::Read)).await
    }

    /// Removes all access of `key`. Like any change that removes a key, it returns only after [`POLICY_LEASE`].
    pub async fn revoke_key(&self, key: PublicKey) -> Result<Saved, Error> {
        self.set_access(key, None).await
    }

    /// Replaces the access of `key`, and keeps that of all others. `None` revokes it.
    pub async fn set_access(&self, key: PublicKey, access: Option<KeyAccess>) -> Result<Saved, Error> {
        let set_access = |policy: &mut Policy| {
            policy.set_access(key, access);
            if access.is_some() && policy.find_member(&key).is_none() {
                policy.set_origin(GrantOrigin { key, authors: vec![self.key.public_key()], delegate_version: 0 });
            }
        };
        self.update_policy(set_access).await
    }

    pub(crate) async fn update_policy(&self, update: impl Fn(&mut Policy)) -> Result<Saved, Error> {
        let change = |mut policy: Policy, _| {
            let devices = policy.devices.take();
            update(&mut policy);
            future::ok(Some(Policy { devices, ..policy }))
        };
        Ok(self.change_policy(change).await?.expect("the change is unconditional"))
    }

    /// Appends what `change` returns for the current grants and their policy's version, unless the bucket is replaced.
    ///
    /// `change` gets neither a marker nor a hidden key, which a stolen device or an interrupted import may have left.
    pub(crate) async fn change_policy<Change: Future<Output = Result<Option<Policy>, Error>>>(
        &self,
        change: impl Fn(Policy, u64) -> Change,
    ) -> Result<Option<Saved>, Error> {
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            let (current, version) = self.fetch_current_policy().await?;
            let owner = self.record().owner;
            let members = Vec::from_iter(current.list_recipients().filter(|key| !current.is_auditor(&owner, key)));
            let previous =
                Policy { devices: current.devices.clone(), ..current.extract_grants(&owner) }.to_consistent();
            let Some(mut policy) = change(previous.clone(), version).await? else { return Ok(None) };
            policy.members.iter_mut().for_each(|member| member.change_count = 0);
            match policy.has_inverted_keys(&owner) {
                true => policy.origins.clear(),
                false => policy.record_authors(&previous, self.key.public_key()),
            }
            let Some(saved) = self.append_policy(&policy, version).await? else { continue };
            if !(previous.members.is_empty() && policy.members.is_empty()) {
                // It removes former members, and adds those of release 0.4. A revocation must not depend on the ledger.
                let registration = Box::pin(self.register_members(&policy, version.saturating_add(1)));
                try_within(OPTIONAL_REQUEST_TIMEOUT, registration).await;
            }
            if members.iter().any(|key| !policy.may_decrypt(&owner, key)) {
                wait_for_policy_lease().await;
            }
            return Ok(Some(saved));
        }
        Err(UnavailableCause::PolicyContention { attempt_count: MAX_CHANGE_ATTEMPTS }.into())
    }

    /// Like [`Self::fetch_policy`], but waits for the end of a fence, and fails if the bucket is replaced.
    pub(crate) async fn fetch_current_policy(&self) -> Result<(Policy, u64), Error> {
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            let (head, successor_index) = self.fetch_head_and_successor().await?;
            if let Some(bucket_index) = successor_index {
                return Err(InputError::BucketReplaced { bucket_index }.into());
            }
            let (policy, version) = self.fetch_policy_at(&head).await?;
            if policy.get_successor_index(&self.id()).is_none() {
                return Ok((policy, version));
            }
        }
        Err(UnavailableCause::PolicyContention { attempt_count: MAX_CHANGE_ATTEMPTS }.into())
    }

    /// Appends `policy`, with the owner's devices, as the version after `version`. Returns `None` if another device has
    /// appended that version.
    pub(crate) async fn append_policy(&self, policy: &Policy, version: u64) -> Result<Option<Saved>, Error> {
        let mut policy = policy.clone();
        Box::pin(self.add_devices(&mut policy)).await?;
        self.append_exact_policy(&policy, version).await
    }

    pub(crate) async fn append_exact_policy(&self, policy: &Policy, version: u64) -> Result<Option<Saved>, Error> {
        let (blob, write_id) = (encode(policy), WriteId::from_time(version.saturating_add(1), generate_bytes()));
        Policy::from_blob(&blob).map_err(Error::from_input)?;
        let is_owner = self.key.public_key() == self.record().owner;
        match self.submit(self.sign_entry(EntryKind::Policy, write_id, blob.into())?).await?.await {
            // Any other key may have been refused for its lack of access.
            Err(Error::Refused { refusal: Refusal::Unauthorized, .. })
                if is_owner || Box::pin(self.fetch_policy()).await?.1 != version =>
            {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Returns a fresh policy and its version.
    pub(crate) async fn fetch_policy(&self) -> Result<(Policy, u64), Error> {
        self.fetch_policy_at(&self.head().await?).await
    }

    /// Returns the policy at the fresh `head` or later, and its version.
    pub(crate) async fn fetch_policy_at(&self, head: &VerifiedHead) -> Result<(Policy, u64), Error> {
        let &VerifiedHead { checkpoint, policy_hash, .. } = head;
        let is_current = |(policy, version): &(Policy, u64)| policy_hash == Some(hash_policy(policy, *version));
        let mut current = Some((Policy::default(), 0)).filter(is_current);
        if current.is_none() && policy_hash.is_some() {
            current = self.request_policy(checkpoint.round, Target::Primaries).await.ok().filter(is_current);
        }
        if current.is_none() {
            current = self.query_policy(checkpoint.round).await;
        }
        match current {
            Some(policy) => Ok(policy),
            None => self.find_policy(checkpoint.size).await,
        }
    }

    /// Returns one primary's unverified policy at `min_round` or later.
    pub(crate) async fn request_policy(&self, min_round: u64, target: Target) -> Result<(Policy, u64), Error> {
        let answer = self.run_task(Task::GetPolicy { min_round }, target).await?;
        let Answer::Policy(policy, version) = answer else { unreachable!("the task asks for a policy") };
        Ok((policy, version))
    }

    /// Returns the policy that two primaries report at `min_round` or later. One of the two is honest.
    async fn query_policy(&self, min_round: u64) -> Option<(Policy, u64)> {
        let query_primary = |provider| self.request_policy(min_round, Target::Once(provider));
        let mut answers = FuturesUnordered::from_iter(self.record().primaries.0.map(query_primary));
        let mut policies = Vec::new();
        while let Some(answer) = answers.next().await.map(Result::ok) {
            if answer.as_ref().is_some_and(|policy| policies.contains(policy)) {
                return answer;
            }
            policies.extend(answer);
        }
        None
    }

    /// Returns the last policy below the sequence number `end`, and its version.
    async fn find_policy(&self, mut end: u64) -> Result<(Policy, u64), Error> {
        let mut length = FIRST_SEARCH_LENGTH;
        while end > 0 {
            let start = end.saturating_sub(length);
            let mut entries = self.read_range(start..end);
            let mut policy_entry = None;
            while let Some(entry) = entries.try_next().await? {
                if entry.header.kind == EntryKind::Policy {
                    policy_entry = Some(entry);
                }
            }
            if let Some(entry) = policy_entry {
                let policy = Policy::from_blob(&entry.blob)
                    .map_err(|error| VerificationCause::Entry { sequence: entry.sequence, error })?;
                return Ok((policy, entry.header.get_policy_version()));
            }
            (end, length) = (start, length.saturating_mul(2));
        }
        Ok((Policy::default(), 0))
    }
}

/// Returns once every device has read the policy again before its next write.
pub(crate) async fn wait_for_policy_lease() {
    bucketlog_runtime::time::sleep(POLICY_LEASE + LEASE_MARGIN).await;
}
