//! Checks a granted key's permission to delete without links or snapshots, in which that key could omit its revocation.

use bucketlog_proof::{EntryKind, Policy, PublicKey};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::error::Result;
use super::keyring::Keyring;
use super::{StoredEntry, Vault};

const READ_CONCURRENCY: usize = 64;

impl Vault {
    /// Returns the latest policy that this handle has replayed, without a request.
    pub fn get_known_policy(&self) -> Policy {
        self.0.state.read().keyring.policy().clone()
    }

    /// Returns a keyring that has a fresh policy, or the initial one if the log states none.
    pub(super) async fn fetch_grants(&self) -> Result<Keyring> {
        let policy = self.0.log.fetch_policy().await?;
        let is_initial = policy == Some(Policy::default()) && self.0.log.fetch_head().await?.has_initial_policy();
        Ok(self.0.initial_keyring.with_policy(policy.unwrap_or_default(), is_initial))
    }

    /// Returns true if `signer` may delete now, or was allowed to at the entry `record`.
    pub(super) async fn verify_deleter(&self, signer: &PublicKey, record: u64) -> Result<bool> {
        let mut keyring = self.fetch_grants().await?;
        if !keyring.may_delete(signer) {
            keyring = self.0.initial_keyring.clone();
            self.find_last_policy(record).await?.inspect(|policy| keyring.apply_entry(policy));
        }
        Ok(keyring.may_delete(signer))
    }

    /// Returns the last policy entry below `end`. It reads entry headers backwards, so that it downloads no pack.
    async fn find_last_policy(&self, end: u64) -> Result<Option<StoredEntry>> {
        let log = &*self.0.log;
        let read_policy = |sequence| async move {
            // After an error, the entry is read in full.
            if let Ok(Some(_)) = log.fetch_blob_length(sequence).await {
                return Ok(None);
            }
            match log.scan_entries(sequence..sequence + 1).try_next().await? {
                Some(Ok(entry)) => Ok((entry.kind == EntryKind::Policy).then_some(entry)),
                Some(Err(damaged)) if damaged.kind.is_some_and(|kind| kind != EntryKind::Policy) => Ok(None),
                Some(Err(damaged)) => log.skip_damaged_metadata(damaged).map(|()| None),
                None => Err(bucketlog_client::Error::EntryNotFound { sequence, size: sequence }),
            }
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
