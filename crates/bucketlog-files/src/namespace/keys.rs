//! The keys with which a device acts in a shared folder: its own in the user's folders, and the user's group key in others.

use bucketlog_proof::bucket_index::{get_first_index, is_share_index};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{decode, encode};
use bucketlog_state::{Durability, StateError};

use super::Namespace;
use crate::devices::load_group;
use crate::error::Result;
use crate::{BucketAccess, Keys};

/// Returns the access of the owner of `keys` to a bucket of its vault or of one of its shared folders.
pub fn derive_bucket_access(keys: &Keys, bucket_index: u32) -> BucketAccess {
    let first = match is_share_index(bucket_index) {
        true => keys.derive_shared_access(get_first_index(bucket_index)),
        false => keys.derive_owner_access(),
    };
    BucketAccess { bucket_index, ..first }
}

impl Namespace {
    /// Returns the keys for the bucket of `access`. Unless `is_fresh`, it asks the ledger only if this device never has.
    pub(super) async fn load_share_keys(&self, access: &BucketAccess, is_fresh: bool) -> Result<Keys> {
        match access.owner == self.get_identity() {
            true => Ok(self.0.keys.clone()),
            false => self.load_member_keys(is_fresh).await,
        }
    }

    /// The group secrets are cached, so that the documents of a shared folder open offline.
    pub(super) async fn load_member_keys(&self, is_fresh: bool) -> Result<Keys> {
        let (keys, client) = (&self.0.keys, self.get_client()?);
        let (store, cipher) = (self.vault().0.options.get_queue_store(), keys.create_local_cipher());
        let name = hash_tagged("bucketlog/group-secrets/4", &(client.network_id(), keys.signing_key().public_key()));
        let key = format!("group-{name:.32}");
        if let Some(store) = store.as_ref().filter(|_| !is_fresh)
            && let Ok(Some(value)) = store.read_value(&key).await
            && let Some(group) = cipher.decrypt_blob(&value).ok().and_then(|bytes| decode(&bytes).ok())
        {
            return Ok(keys.to_member_keys(Some(group)));
        }
        let group = load_group(client, keys).await?;
        let value = bytes::Bytes::from(cipher.encrypt_blob(&encode(&group))?);
        if let Some(store) = store {
            store.update_value(&key, Durability::Relaxed, |_| Ok::<_, StateError>(Some(value.clone()))).await.ok();
        }
        Ok(keys.to_member_keys(Some(group)))
    }
}
