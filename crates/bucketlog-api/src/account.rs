//! A user's keys on one network, and the bucket of one owner that this device uses with them.

use std::sync::Arc;

use bucketlog_client::{Bucket, Client};
use bucketlog_files::{FileError, Namespace, Vault, VaultOptions};
use bucketlog_proof::devices::DeviceSet;
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{decode, encode};
use bucketlog_state::{Durability, StateError, StateStore};
use bucketlog_vault_core::{BucketAccess, Keys};

/// Separates an invitation from the hex digits of the file keys, if the log could not take them.
pub(crate) const FILE_KEYS_SEPARATOR: char = '.';

pub(crate) struct Account {
    pub client: Client,
    pub keys: Keys,
    /// The keys' own first bucket, or that of an invitation.
    pub access: BucketAccess,
    /// See [`VaultOptions::file_keys`].
    pub file_keys: Option<Vec<u8>>,
    pub store: Arc<dyn StateStore>,
}

#[derive(Clone)]
pub(crate) struct OpenBucket {
    pub bucket_index: u32,
    pub bucket: Bucket,
    pub vault: Vault,
    /// `vault` with its shared folders.
    pub namespace: Namespace,
}

impl Account {
    /// Returns `None` unless this device has signed in before. The ledger also has the index, so damage is no error.
    pub async fn load_bucket_index(&self) -> Result<Option<u32>, StateError> {
        match self.store.read_value(&self.get_key()).await {
            Err(StateError::Damaged { .. }) => Ok(None),
            result => Ok(result?.and_then(|value| decode(&value).ok())),
        }
    }

    /// Asks the ledger. Returns `None` if the keys own no bucket and have no invitation.
    pub async fn find_bucket_index(&self) -> Result<Option<u32>, bucketlog_client::Error> {
        match self.access.owner == self.keys.owner_key() {
            true => self.client.find_current_bucket_index(self.keys.signing_key()).await,
            false => Ok(Some(self.access.bucket_index)),
        }
    }

    /// Opens a bucket from the store. It needs the network only if this device has not opened it before.
    pub async fn open_bucket(&self, bucket_index: u32) -> Result<OpenBucket, FileError> {
        let access = BucketAccess { bucket_index, ..self.access.clone() };
        let bucket = self.client.open_bucket(access.bucket(), self.keys.signing_key()).await?;
        let options = self.build_options();
        let vault = Vault::open(bucket.clone(), &self.keys, &access, options).await?;
        let namespace = Namespace::new(vault.clone(), self.client.clone(), self.keys.clone());
        namespace.keep_late_writes();
        Ok(OpenBucket { vault, namespace, bucket_index, bucket })
    }

    /// Opens the last successor of a bucket, and selects it for later sessions once its listing works offline.
    ///
    /// It first copies what this device has saved in the `replaced` vault since the import.
    pub async fn select_bucket(&self, bucket_index: u32, replaced: Option<&Vault>) -> Result<OpenBucket, FileError> {
        let bucket_index =
            self.client.follow_successors(&self.access.owner, bucket_index, self.keys.signing_key()).await?;
        let opened = self.open_bucket(bucket_index).await?;
        opened.vault.refresh().await?;
        if let Some(replaced) = replaced {
            // The cache has the changes of other tabs and processes too.
            replaced.update_catalog().await.ok();
            Box::pin(opened.vault.copy_late_changes(&opened.bucket, replaced)).await?;
        }
        let set_index = |_| Ok::<_, StateError>(Some(encode(&bucket_index).into()));
        self.store.update_value(&self.get_key(), Durability::Strict, set_index).await?;
        Ok(opened)
    }

    /// Returns true if the ledger answers, and does not list this device.
    pub async fn is_revoked(&self) -> bool {
        let lacks_device =
            |set: Option<DeviceSet>| set.is_none_or(|set| set.find_device(&self.keys.device_key()).is_none());
        self.keys.is_device() && self.client.get_device_set(self.keys.owner_key()).await.is_ok_and(lacks_device)
    }

    pub fn build_options(&self) -> VaultOptions {
        VaultOptions { store: Some(self.store.clone()), file_keys: self.file_keys.clone(), ..VaultOptions::default() }
    }

    fn get_key(&self) -> String {
        let identity = (self.client.network_id(), self.keys.owner_key(), self.access.owner);
        format!("account-{:.32}", hash_tagged("bucketlog/account/4", &identity))
    }
}
