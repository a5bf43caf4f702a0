//! What the device stores to name the writes that it has saved in a bucket after an import had replaced that.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::random::generate_u64;
use bucketlog_proof::{BucketId, Digest};
use bucketlog_state::Durability;

use super::Queue;
use crate::error::{FileError, Result};
use crate::{Timestamp, VaultPath};

/// The number of [`OwnWrite`]s of each kind that are kept for one bucket.
pub(crate) const MAX_OWN_WRITE_COUNT: usize = 256;
/// This many paths of the greatest length fit into one value.
const MAX_PATHS_PER_VALUE: usize = 128;

/// A change that this device has saved in a replaced bucket, and that the current bucket lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[doc(hidden)]
pub struct LateWrite {
    pub path: VaultPath,
    pub is_removal: bool,
    /// Why it was not copied.
    pub cause: String,
    pub report_time: Timestamp,
}

/// A saved entry of this device that leaves no version in the catalog.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct OwnWrite {
    pub sequence: u64,
    pub time: Timestamp,
    /// For a deletion, the hash of its path, whose name must not stay on the device.
    pub path_hash: Option<Digest>,
}

#[derive(Clone, Copy)]
pub(crate) enum OwnWriteKind {
    Blob,
    Deletion,
}

impl LateWrite {
    /// Returns the error that names this change.
    pub fn to_error(&self) -> FileError {
        FileError::from_late_writes(std::slice::from_ref(self))
    }
}

impl OwnWrite {
    pub fn hash_path(path: &VaultPath) -> Digest {
        hash_tagged("bucketlog/deleted-path/1", path)
    }

    /// Like [`Self::hash_path`], for the `path` that a deleted file had before a rename.
    pub fn hash_former_path(path: &VaultPath) -> Digest {
        hash_tagged("bucketlog/deleted-former-path/1", path)
    }
}

impl Queue {
    /// On return, `writes` survive a power loss.
    pub async fn add_late_writes(&self, writes: &[LateWrite]) -> Result<()> {
        for batch in writes.chunks(MAX_PATHS_PER_VALUE) {
            let (key, value) =
                (format!("{}{:016x}", self.get_late_prefix(), generate_u64()), self.encrypt_value(&batch)?);
            self.store.update_value(&key, Durability::Strict, |_| Ok::<_, FileError>(Some(value.clone()))).await?;
        }
        Ok(())
    }

    /// Removes the late writes for which `is_kept` is false, and returns the others. A damaged value has the root's path.
    pub async fn retain_late_writes(
        &self,
        is_kept: impl Fn(&LateWrite) -> bool + Send + Sync,
    ) -> Result<Vec<LateWrite>> {
        let decode_writes = |value| -> Result<Vec<LateWrite>> {
            let is_missing = matches!(value, Ok(None));
            Ok(match self.decrypt_value(value)? {
                Some((_, writes)) => writes,
                None if is_missing => Vec::new(),
                None => vec![LateWrite {
                    path: VaultPath::default(),
                    is_removal: false,
                    cause: "the stored list of the paths is damaged".into(),
                    report_time: Timestamp::now(),
                }],
            })
        };
        let mut kept = Vec::new();
        for (key, value) in self.store.read_values(&self.get_late_prefix()).await? {
            let writes = decode_writes(value.map(Some))?;
            if !writes.iter().all(&is_kept) {
                let remove_writes = |value| {
                    let writes = Vec::from_iter(decode_writes(value)?.into_iter().filter(&is_kept));
                    (!writes.is_empty()).then(|| self.encrypt_value(&writes)).transpose()
                };
                self.store.update_value(&key, Durability::Strict, remove_writes).await?;
            }
            kept.extend(writes.into_iter().filter(&is_kept));
        }
        Ok(kept)
    }

    /// Returns the last [`MAX_OWN_WRITE_COUNT`] writes of `kind` in `bucket`, oldest first.
    pub async fn load_own_writes(&self, bucket: &BucketId, kind: OwnWriteKind) -> Result<Vec<OwnWrite>> {
        let value = self.store.read_value(&self.get_own_write_key(bucket, kind)).await;
        Ok(self.decrypt_value(value)?.map(|(_, writes)| writes).unwrap_or_default())
    }

    /// The `added` writes belong to one entry. That is saved already, so an error is only logged.
    pub async fn add_own_writes(&self, bucket: &BucketId, kind: OwnWriteKind, added: &[OwnWrite]) {
        let Some(write) = added.first() else { return };
        let add_write = |value| {
            let mut writes: Vec<OwnWrite> = self.decrypt_value(value)?.map(|(_, writes)| writes).unwrap_or_default();
            writes.retain(|other| other.sequence != write.sequence);
            writes.extend_from_slice(added);
            self.encrypt_value(&&writes[writes.len().saturating_sub(MAX_OWN_WRITE_COUNT)..]).map(Some)
        };
        let key = self.get_own_write_key(bucket, kind);
        if let Err(error) = self.store.update_value(&key, Durability::Relaxed, add_write).await {
            tracing::warn!(%error, sequence = write.sequence, "cannot record a saved entry");
        }
    }

    pub async fn remove_own_writes(&self, bucket: &BucketId, kind: OwnWriteKind) -> Result<()> {
        self.remove_value(&self.get_own_write_key(bucket, kind)).await
    }

    fn get_late_prefix(&self) -> String {
        format!("late-writes/{}/", self.name)
    }

    fn get_own_write_key(&self, bucket: &BucketId, kind: OwnWriteKind) -> String {
        let kind = match kind {
            OwnWriteKind::Blob => "blobs",
            OwnWriteKind::Deletion => "deletions",
        };
        format!("own-{kind}-{:.32}", hash_tagged("bucketlog/own-writes/1", &(&self.name, bucket)))
    }
}
