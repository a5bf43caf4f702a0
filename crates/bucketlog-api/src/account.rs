//! An owner's keys on one network, and the bucket that this device uses for them.

use std::sync::Arc;

use bucketlog_client::{Bucket, Client};
use bucketlog_files::{FileError, Vault, VaultOptions};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{decode, encode};
use bucketlog_state::{Durability, StateError, StateStore};
use bucketlog_vault_core::{BucketAccess, Keys};

pub(crate) struct Account {
    pub client: Client,
    pub keys: Keys,
    pub store: Arc<dyn StateStore>,
}

#[derive(Clone)]
pub(crate) struct OpenBucket {
    pub bucket: Bucket,
    pub vault: Vault,
}

impl Account {
    /// Returns `None` unless this device has signed in before. The ledger also has the index, so damage is no error.
    pub async fn load_bucket_index(&self) -> Result<Option<u32>, StateError> {
        match self.store.read_value(&self.get_key()).await {
            Err(StateError::Damaged { .. }) => Ok(None),
            result => Ok(result?.and_then(|value| decode(&value).ok())),
        }
    }

    /// Opens a bucket from the store. It needs the network only if this device has not opened it before.
    pub async fn open_bucket(&self, bucket_index: u32) -> Result<OpenBucket, FileError> {
        let access = BucketAccess { bucket_index, ..self.keys.derive_owner_access() };
        let bucket = self.client.open_bucket(access.bucket(), self.keys.signing_key()).await?;
        let options = VaultOptions { store: Some(self.store.clone()), ..VaultOptions::default() };
        Ok(OpenBucket { vault: Vault::open(bucket.clone(), &self.keys, &access, options).await?, bucket })
    }

    /// Opens the last successor of a bucket, and selects it for later sessions once its listing works offline.
    pub async fn select_bucket(&self, bucket_index: u32) -> Result<OpenBucket, FileError> {
        let owner = self.keys.signing_key();
        let bucket_index = self.client.follow_successors(&owner.public_key(), bucket_index, owner).await?;
        let opened = self.open_bucket(bucket_index).await?;
        opened.vault.refresh().await?;
        let set_index = |_| Ok::<_, StateError>(Some(encode(&bucket_index).into()));
        self.store.update_value(&self.get_key(), Durability::Strict, set_index).await?;
        Ok(opened)
    }

    fn get_key(&self) -> String {
        let identity = (self.client.network_id(), self.keys.signing_key().public_key());
        format!("account-{:.32}", hash_tagged("bucketlog/account/4", &identity))
    }
}
