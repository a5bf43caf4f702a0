//! Checks a granted key's permission to delete without links or snapshots, in which that key could omit its revocation.

use bucketlog_proof::fresh::hash_policy;
use bucketlog_proof::{EntryKind, PublicKey};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::error::Result;
use super::log::read_entry;
use super::{StoredEntry, Vault};

/// A [`StoredEntry`] has no policy version, so each one up to this is tried against the fresh policy hash.
const MAX_TRIED_POLICY_VERSION: u64 = 1024;
const READ_CONCURRENCY: usize = 64;

impl Vault {
    /// Returns true if `signer` may delete now, or was allowed to at the entry `record`.
    ///
    /// `known_policy` is the latest policy entry that the caller has found. If it is current, no scan is needed.
    pub(super) async fn verify_deleter(
        &self,
        signer: &PublicKey,
        record: u64,
        known_policy: Option<&StoredEntry>,
    ) -> Result<bool> {
        let load_keyring = |policy: Option<&StoredEntry>| {
            let mut keyring = self.0.initial_keyring.clone();
            policy.into_iter().for_each(|entry| keyring.apply_entry(entry));
            keyring
        };
        let (keyring, head) = (load_keyring(known_policy), self.0.log.fetch_head().await?);
        let is_current =
            |hash| (1..=MAX_TRIED_POLICY_VERSION).any(|version| hash_policy(keyring.policy(), version) == hash);
        if keyring.may_delete(signer) && head.policy_hash.is_some_and(is_current) {
            return Ok(true);
        }
        Ok(load_keyring(self.find_last_policy(record).await?.as_ref()).may_delete(signer))
    }

    /// Returns the last policy entry below `end`. It reads entry headers backwards, so that it downloads no pack.
    async fn find_last_policy(&self, end: u64) -> Result<Option<StoredEntry>> {
        let log = &*self.0.log;
        let read_policy = |sequence| async move {
            // After an error, the entry is read in full.
            if let Ok(Some(_)) = log.fetch_blob_length(sequence).await {
                return Ok(None);
            }
            read_entry(log, sequence).await.map(|entry| (entry.kind == EntryKind::Policy).then_some(entry))
        };
        let mut results = stream::iter((0..end).rev()).map(read_policy).buffered(READ_CONCURRENCY).boxed();
        while let Some(policy) = results.try_next().await? {
            if policy.is_some() {
                return Ok(policy);
            }
        }
        Ok(None)
    }
}
