//! An import replaces a bucket. The old one's policy then names the new one, so no device goes on using it.
//!
//! If the old bucket has no majority, the ledger names the new one. Primaries that return learn that from their feeds.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketlog_proof::fresh::{REPLACED_POLICY_HASH, hash_policy};
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::policy::Successor;
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, EntryKind, Policy, PublicKey, SigningKey, WriteId, encode};
use tokio::time::timeout;

use crate::{Archive, Bucket, Client, Error, Imported, VerifiedHead};

/// How long an import waits for the bucket that it replaces, which is often lost.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a read waits for the ledger if only some primaries may have stated a successor. One of them may lie.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(2);

impl Bucket {
    /// Returns the index of the owner's bucket that has replaced this one, according to a fresh policy or the ledger.
    pub async fn get_successor_index(&self) -> Result<Option<u32>, Error> {
        let head = self.head().await?;
        if head.policy_hash == Some(hash_policy(&Policy::default(), 0)) {
            return Ok(None);
        }
        match self.find_ledger_successor(&head).await? {
            None => Ok(self.get_policy().await?.get_successor_index(&self.id())),
            successor_index => Ok(successor_index),
        }
    }

    /// Returns the successor's index if the ledger names one. It sends a request only if the fresh `head` suggests that.
    pub async fn find_ledger_successor(&self, head: &VerifiedHead) -> Result<Option<u32>, Error> {
        let request = self.client.get_agreement(self.id());
        Ok(match head.policy_hash {
            Some(REPLACED_POLICY_HASH) => request.await?.successor_index,
            Some(_) => None,
            None => timeout(LEDGER_TIMEOUT, request).await.ok().and_then(|result| result.ok()?.successor_index),
        })
    }

    /// Makes the primaries refuse further blobs, and refers devices to the owner's bucket `bucket_index`.
    pub async fn set_successor_index(&self, bucket_index: u32) -> Result<(), Error> {
        let successor = Successor { replaced_bucket: self.id(), bucket_index };
        self.update_policy(|policy| policy.successor = Some(successor.into())).await.map(drop)
    }

    /// Takes the current grants of `previous`, and accepts blobs again if this bucket was replaced.
    pub async fn copy_access(&self, previous: &Bucket) -> Result<(), Error> {
        self.replace_policy(previous.get_policy().await?).await?;
        if self.client.get_agreement(self.id()).await?.successor_index.is_some() {
            let action = MarketAction::SetSuccessor { bucket: self.id(), successor_index: None };
            self.client.execute_action(&self.key, action).await?;
        }
        Ok(())
    }

    async fn replace_policy(&self, policy: Policy) -> Result<(), Error> {
        // The skipped version tells a vault that this log lacks policy entries, which may have been revocations.
        let write_id = WriteId::from_time(self.fetch_policy().await?.1.saturating_add(2), generate_bytes());
        let blob = encode(&Policy { successor: None, ..policy });
        self.submit(self.sign_entry(EntryKind::Policy, write_id, blob.into())?).await?.await.map(drop)
    }
}

/// The bucket that an import replaces: the archive's, or its last successor.
pub(crate) struct Predecessor {
    bucket_index: u32,
    /// Its fresh policy and the version of that. `None` if it is unavailable, or the archive is of another network.
    pub policy: Option<(Policy, u64)>,
}

impl Client {
    /// Returns the index of the last successor of `owner`'s bucket `bucket_index`, which `reader` may read.
    pub async fn follow_successors(
        &self,
        owner: &PublicKey,
        mut bucket_index: u32,
        reader: &SigningKey,
    ) -> Result<u32, Error> {
        self.advance_to_successor(owner, &mut bucket_index, reader).await.map(|()| bucket_index)
    }

    /// Makes `owner`'s bucket `successor_index` the successor of its bucket `bucket_index`, unless that has one or is
    /// deleted. It needs either a majority of that bucket's primaries or the ledger.
    pub async fn replace_bucket(
        &self,
        owner: &SigningKey,
        bucket_index: u32,
        successor_index: u32,
    ) -> Result<(), Error> {
        let id = BucketId::derive(&owner.public_key(), bucket_index);
        if self
            .get_agreement(id)
            .await
            .is_ok_and(|agreement| agreement.is_closed || agreement.successor_index.is_some())
        {
            return Ok(());
        }
        let update_policy = async {
            let bucket = self.open_bucket(id, owner).await?;
            match bucket.get_successor_index().await? {
                Some(_) => Ok(()),
                None => bucket.set_successor_index(successor_index).await,
            }
        };
        if let Ok(Ok(())) = timeout(REPLACEMENT_TIMEOUT, update_policy).await {
            return Ok(());
        }
        self.execute_action(owner, MarketAction::SetSuccessor { bucket: id, successor_index: Some(successor_index) })
            .await
    }

    /// After an error, `bucket_index` is that of the bucket that failed.
    async fn advance_to_successor(
        &self,
        owner: &PublicKey,
        bucket_index: &mut u32,
        reader: &SigningKey,
    ) -> Result<(), Error> {
        let mut visited = BTreeSet::new();
        while visited.insert(*bucket_index) {
            let id = BucketId::derive(owner, *bucket_index);
            *bucket_index = match self.get_agreement(id).await?.successor_index {
                Some(successor_index) => successor_index,
                None => self.open_bucket(id, reader).await?.get_successor_index().await?.unwrap_or(*bucket_index),
            };
        }
        Ok(())
    }

    /// Returns `None` if the owner has no bucket with the ID of `archive` before `imported`.
    pub(crate) async fn find_predecessor(&self, archive: &Archive, imported: &Imported) -> Option<Predecessor> {
        let (owner, owner_key) = (imported.bucket.key.public_key(), &imported.bucket.key);
        let mut bucket_index =
            (0..imported.bucket_index).find(|index| BucketId::derive(&owner, *index) == archive.id())?;
        let fetch_policy = async {
            self.advance_to_successor(&owner, &mut bucket_index, owner_key).await?;
            self.open_owned_bucket(owner_key, bucket_index).await?.fetch_policy().await
        };
        let policy = timeout(REPLACEMENT_TIMEOUT, fetch_policy).await.ok().and_then(Result::ok);
        Some(Predecessor { bucket_index, policy: policy.filter(|_| archive.summary().network == *self.network_id()) })
    }

    /// Gives the complete copy `imported` its predecessor's grants, or none if those are unknown, and replaces that bucket.
    pub(crate) async fn finish_import(
        &self,
        archive: &Archive,
        imported: &mut Imported,
        mut predecessor: Option<Predecessor>,
    ) -> Result<(), Error> {
        // Its policy may have changed during the copy.
        if predecessor.as_ref().is_some_and(|predecessor| predecessor.policy.is_some()) {
            predecessor = self.find_predecessor(archive, imported).await;
        }
        let bucket = &imported.bucket;
        if predecessor.as_ref().is_some_and(|predecessor| predecessor.bucket_index == imported.bucket_index) {
            return Ok(());
        }
        // The version of an imported policy is its sequence number.
        let (policy, sequence) = bucket.fetch_policy().await?;
        match &predecessor {
            Some(Predecessor { bucket_index, policy: Some((current_policy, version)) }) => {
                let is_source = BucketId::derive(&bucket.key.public_key(), *bucket_index) == archive.id();
                let archived_version = if is_source { get_archived_version(archive, sequence).await } else { 0 };
                if *version != archived_version || !policy.has_same_grants(current_policy) {
                    bucket.replace_policy(current_policy.clone()).await?;
                }
            }
            // An earlier attempt has added the entry below.
            _ if imported.resumed_count > archive.checkpoint().size => {}
            // Any key may have been granted and revoked after the export.
            _ => {
                bucket.replace_policy(Policy::default()).await?;
                let Policy { writers, readers, .. } = policy.to_original();
                imported.ungranted_keys = [writers, readers].concat();
            }
        }
        match predecessor {
            Some(predecessor) => {
                self.replace_bucket(&bucket.key, predecessor.bucket_index, imported.bucket_index).await
            }
            None => Ok(()),
        }
    }
}

/// Returns the version of the policy entry `sequence` of `archive`, or 0 if it is none.
async fn get_archived_version(archive: &Archive, sequence: u64) -> u64 {
    let header = archive.read(sequence).await.ok().map(|entry| entry.header);
    header.filter(|header| header.kind == EntryKind::Policy).map_or(0, |header| header.get_policy_version())
}
