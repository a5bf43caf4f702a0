//! An import replaces a bucket. The old one's policy then names the new one, so no device goes on using it.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketlog_proof::fresh::hash_policy;
use bucketlog_proof::policy::Successor;
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, EntryKind, Policy, PublicKey, SigningKey, WriteId, encode};

use crate::{Archive, Bucket, Client, Error};

/// How long an import waits for the bucket that it replaces, which is often lost.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);

impl Bucket {
    /// Returns the index of the owner's bucket that has replaced this one, according to a fresh policy.
    pub async fn get_successor_index(&self) -> Result<Option<u32>, Error> {
        if self.head().await?.policy_hash == Some(hash_policy(&Policy::default(), 0)) {
            return Ok(None);
        }
        Ok(self.get_policy().await?.get_successor_index(&self.id()))
    }

    /// Makes the primaries refuse further blobs, and refers devices to the owner's bucket `bucket_index`.
    pub async fn set_successor_index(&self, bucket_index: u32) -> Result<(), Error> {
        let successor = Successor { replaced_bucket: self.id(), bucket_index };
        self.update_policy(|policy| policy.successor = Some(successor.into())).await.map(drop)
    }

    /// Takes the current grants of `previous`, and accepts blobs again if this bucket was replaced.
    pub async fn copy_access(&self, previous: &Bucket) -> Result<(), Error> {
        let (policy, (_, version)) = (previous.get_policy().await?, self.fetch_policy().await?);
        // The skipped version tells a vault that this log lacks policy entries, which may have been revocations.
        let write_id = WriteId::from_time(version.saturating_add(2), generate_bytes());
        let blob = encode(&Policy { successor: None, ..policy });
        self.submit(self.sign_entry(EntryKind::Policy, write_id, blob.into())?).await?.await.map(drop)
    }
}

impl Client {
    /// Returns the index of the last successor of `owner`'s bucket `bucket_index`, which `reader` may read.
    pub async fn follow_successors(
        &self,
        owner: &PublicKey,
        mut bucket_index: u32,
        reader: &SigningKey,
    ) -> Result<u32, Error> {
        let mut visited = BTreeSet::new();
        while visited.insert(bucket_index) {
            let bucket = self.open_bucket(BucketId::derive(owner, bucket_index), reader).await?;
            bucket_index = bucket.get_successor_index().await?.unwrap_or(bucket_index);
        }
        Ok(bucket_index)
    }

    /// Makes `imported`, which has `bucket_index`, the successor of the archive's bucket or of its last successor.
    /// Returns false if that is unavailable.
    pub(crate) async fn replace_source(
        &self,
        archive: &Archive,
        imported: &Bucket,
        bucket_index: u32,
    ) -> Result<bool, Error> {
        let (owner, owner_key) = (imported.key.public_key(), &imported.key);
        let is_source = |index: &u32| BucketId::derive(&owner, *index) == archive.id();
        let Some(source_index) = (0..bucket_index).find(is_source) else { return Ok(true) };
        let search = tokio::time::timeout(REPLACEMENT_TIMEOUT, self.follow_successors(&owner, source_index, owner_key));
        let Ok(Ok(current_index)) = search.await else { return Ok(false) };
        if current_index == bucket_index {
            return Ok(true);
        }
        let current = self.open_owned_bucket(owner_key, current_index).await?;
        let archived_version =
            if current_index == source_index { get_archived_version(archive, imported).await? } else { 0 };
        // Otherwise the archive would give access back to a key that was revoked after the export.
        if archive.summary().network == *self.network_id() && current.fetch_policy().await?.1 != archived_version {
            imported.copy_access(&current).await?;
        }
        Ok(current.set_successor_index(bucket_index).await.is_ok())
    }
}

/// Returns the version of the last policy entry in `archive`. In `imported`, its version is its sequence number.
async fn get_archived_version(archive: &Archive, imported: &Bucket) -> Result<u64, Error> {
    let (_, sequence) = imported.fetch_policy().await?;
    let header = archive.read(sequence).await.ok().map(|entry| entry.header);
    Ok(header.filter(|header| header.kind == EntryKind::Policy).map_or(0, |header| header.get_policy_version()))
}
