//! Tells an import of a log from an unrelated log of the same owner. Only an import inherits the log's bases.
//!
//! An import copies each blob to the same sequence number, also across networks, and every blob of a vault has a random
//! nonce. The hash of a log's first blob therefore identifies its lineage.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_files::internal::{IoContext, Result, read_entry};
use bucketlog_fs::{PRIVATE_MODE, create_private_directory, replace_file};
use bucketlog_proof::{Digest, EntryKind};
use bucketlog_vault_core::record::hash_chunk;

use crate::Vault;
use crate::frames::{encode_frame, parse_frame};

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Lineage {
    /// The log had no entry besides policies.
    Empty,
    /// The first blob is deleted or lost.
    Unknown,
    FirstBlob(Digest),
    /// No pass of release 0.4 or later has read the first blob on this device.
    Unread,
    /// An application has appended the first blob without the vault. It may append the same bytes to other logs.
    ForeignBlob(Digest),
}

impl Lineage {
    /// Returns the lineage that [`Vault::record_lineage`] has stored at `path`.
    pub fn load(path: &Path) -> Option<Self> {
        Some(parse_frame(&std::fs::read(path).ok()?)?.0)
    }

    /// Returns whether one log is an import of the other one or of a common source, if that is known.
    pub fn is_related(self, other: Self) -> Option<bool> {
        match (self, other) {
            (Self::Empty, _) | (_, Self::Empty) => Some(false),
            (Self::FirstBlob(left), Self::FirstBlob(right)) => Some(left == right),
            (Self::FirstBlob(left) | Self::ForeignBlob(left), Self::FirstBlob(right) | Self::ForeignBlob(right)) => {
                (left != right).then_some(false)
            }
            _ => None,
        }
    }
}

/// Returns the file of the log whose states in `store_directory` have `extension`.
pub(super) fn get_lineage_path(store_directory: &Path, extension: &str) -> PathBuf {
    store_directory.join("lineages").join(extension)
}

impl Vault {
    /// Stores the lineage of the replayed log. Once that has a blob, a profile does not read it again.
    pub(crate) async fn record_lineage(&self) -> Result<()> {
        let path = self.0.tree_states.get_lineage_path().filter(|_| self.0.log.get_bucket_id().is_some());
        let Some(path) = path else { return Ok(()) };
        let (stored, path) = self.run_blocking(|_| (Lineage::load(&path), path)).await;
        if stored.is_some_and(|stored| !matches!(stored, Lineage::Empty | Lineage::Unread)) {
            return Ok(());
        }
        let lineage = self.fetch_lineage().await?;
        let store_lineage = move |_: &_| {
            let directory = path.parent().expect("the path is inside the store's directory");
            create_private_directory(directory)
                .and_then(|()| replace_file(&path, &encode_frame(&lineage), PRIVATE_MODE))
                .with_path(&path)
        };
        if stored == Some(lineage) { Ok(()) } else { self.run_blocking(store_lineage).await }
    }

    async fn fetch_lineage(&self) -> Result<Lineage> {
        let log_size = self.0.state.read().log_size;
        for sequence in 0..log_size {
            let result = match self.0.cache.load_entry(sequence).await {
                Some(entry) => Ok(entry),
                None => read_entry(&*self.0.log, sequence).await,
            };
            // One unreadable entry must stop no transfer.
            let Ok(entry) = result else { return Ok(self.0.log.fetch_size().await.map(|_| Lineage::Unread)?) };
            match entry.kind {
                // An import rewrites these.
                EntryKind::Policy => {}
                EntryKind::Blob if !entry.blob.is_empty() => {
                    let (header, hash) =
                        (self.0.state.read().keyring.open_header(&entry.blob), hash_chunk(&entry.blob));
                    return Ok(header.map_or(Lineage::ForeignBlob(hash), |_| Lineage::FirstBlob(hash)));
                }
                _ => return Ok(Lineage::Unknown),
            }
        }
        Ok(Lineage::Empty)
    }
}
