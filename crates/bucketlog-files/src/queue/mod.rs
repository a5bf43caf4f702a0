//! The queued edits. They belong to one owner's buckets on one network, so they survive an import.
//!
//! The store has one value per editor, with its latest edit, until that is saved. Replay ignores a repeated edit, so
//! processes flush the queue without a lock.

#[cfg(not(target_family = "wasm"))]
mod migration;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, NetworkId, decode, encode};
use bucketlog_runtime::run_blocking;
use bucketlog_state::{Durability, ReadResult, StateError, StateStore};
use bytes::Bytes;

use super::contents::compute_content_id;
use super::error::{FileError, Result};
use super::record::hash_chunk;
use super::{ContentId, EditId, Timestamp, VaultOptions, VaultPath};
use crate::{BlobCipher, BucketAccess, ENVELOPE_OVERHEAD_BYTES, Keys, MAX_PLAINTEXT_BYTES};

const FORMAT_VERSION: u8 = 4;
/// Exceeds every [`QueuedEdit::depth`] of version 2.
const FIRST_DEPTH: u64 = 1 << 32;

pub(super) struct Queue {
    store: Arc<dyn StateStore>,
    prefix: String,
    /// This handle has only the edits below this path, and their paths are relative to it.
    root: VaultPath,
    cipher: Arc<BlobCipher>,
    #[cfg(not(target_family = "wasm"))]
    migration: Option<migration::Migration>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct QueuedEdit {
    pub id: EditId,
    pub path: VaultPath,
    /// The contents that the editor opened. Unlike a version number, they have the same meaning after an import.
    pub base: Option<ContentId>,
    /// Exceeds that of each other editor's edit of `path` that was in the queue when this one was added.
    pub depth: u64,
    pub modified: Timestamp,
    /// `None` if the file is missing or removed.
    pub contents: Option<Bytes>,
    /// A bucket, and a size of its log that precedes the editor's first edit. Version 2 has none.
    pub origin: Option<(BucketId, u64)>,
    /// For a removal, the last contents that the editor had. Version 2 has none.
    pub removed: Option<ContentId>,
    /// A copy of [`Header::has_version_2_attempt`].
    #[borsh(skip)]
    pub has_version_2_attempt: bool,
}

/// The start of a value. The encrypted [`QueuedEdit`] follows it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    version: u8,
    /// [`EditId::index`].
    index: u64,
    /// [`QueuedEdit::depth`], or 0 for an edit of version 2.
    depth: u64,
    /// True if a program of version 2 has begun to save the edit.
    has_version_2_attempt: bool,
}

impl Queue {
    /// Returns `None` if `options` have no store and no directory.
    pub fn new(options: &VaultOptions, keys: &Keys, access: &BucketAccess, network: Option<NetworkId>) -> Option<Self> {
        let key = keys.owner_key();
        // A directory belongs to one profile, but several keys may share a store, and cannot decrypt each other's edits.
        let name = match options.store.is_some() && key != access.owner {
            true => hash_tagged("bucketlog/guest-queue/4", &(network, access.owner, key)),
            false => hash_tagged("bucketlog/queue/3", &(network, access.owner)),
        };
        let prefix = format!("queue/{name:.32}/");
        Some(Self {
            store: options.get_queue_store()?,
            cipher: Arc::new(keys.create_local_cipher()),
            #[cfg(not(target_family = "wasm"))]
            migration: migration::Migration::new(options, access, &prefix),
            prefix,
            root: VaultPath::default(),
        })
    }

    /// Returns the queue of the shared folder `root`, which is a part of this one.
    pub fn select_subtree(&self, root: &VaultPath) -> Self {
        Self {
            store: self.store.clone(),
            prefix: self.prefix.clone(),
            root: root.clone(),
            cipher: self.cipher.clone(),
            #[cfg(not(target_family = "wasm"))]
            migration: None,
        }
    }

    /// Adds `edit` durably after all queued edits of its path, in place of the earlier one of its editor.
    pub async fn store_edit(&self, mut edit: QueuedEdit) -> Result<QueuedEdit> {
        let key = self.get_key(&edit);
        edit.depth = FIRST_DEPTH;
        for other_key in self.list_keys(Some(&edit.path)).await?.into_iter().filter(|other_key| *other_key != key) {
            let header = self.read_header(&other_key).await?;
            edit.depth = header.map_or(0, |header| header.depth.saturating_add(1)).max(edit.depth);
        }
        let cipher = self.cipher.clone();
        let stored = QueuedEdit { path: edit.path.add_prefix(&self.root), ..edit.clone() };
        let value = run_blocking(move || encrypt_edit(&cipher, &stored)).await?;
        self.insert_value(&key, edit.id.index, value).await.map(|()| edit)
    }

    /// Returns the edit of each editor of `path`, or of all paths. Those of one path are in the order of queueing.
    pub async fn load_edits(&self, path: Option<&VaultPath>) -> Result<Vec<Result<QueuedEdit>>> {
        self.migrate_edits().await?;
        let values = self.store.read_values(&self.get_prefix(path)).await?;
        if values.is_empty() {
            return Ok(Vec::new());
        }
        let (cipher, root) = (self.cipher.clone(), self.root.clone());
        let decode_value = move |value| decode_edit(&cipher, &root, value).transpose();
        let mut edits = run_blocking(move || Vec::from_iter(values.into_iter().filter_map(decode_value))).await;
        edits.sort_by_key(|edit| edit.as_ref().ok().map(|edit| (edit.depth, edit.modified)));
        Ok(edits)
    }

    pub async fn contains_edit(&self, edit: &QueuedEdit) -> Result<bool> {
        Ok(self.read_header(&self.get_key(edit)).await?.is_some_and(|header| header.index == edit.id.index))
    }

    /// Durably removes `edit`, unless a later edit of its editor has replaced it.
    pub async fn remove_edit(&self, edit: &QueuedEdit) -> Result<()> {
        let is_later = |value: &Bytes| split_value(value).is_none_or(|(header, _)| header.index > edit.id.index);
        let keep_later = |value: Result<Option<Bytes>, StateError>| Ok(value?.filter(is_later));
        self.store.update_value(&self.get_key(edit), Durability::Strict, keep_later).await.map(drop)
    }

    /// Durably removes all edits of `path`, also damaged ones.
    pub async fn remove_edits(&self, path: &VaultPath) -> Result<()> {
        for key in self.list_keys(Some(path)).await? {
            self.store.update_value(&key, Durability::Strict, |_| Ok::<_, FileError>(None)).await?;
        }
        Ok(())
    }

    /// Fails if an earlier release has queued an edit that cannot be adopted.
    pub async fn check_earlier_edits(&self) -> Result<()> {
        #[cfg(not(target_family = "wasm"))]
        if let Some(migration) = &self.migration {
            return migration.check_version_2_edits().await;
        }
        Ok(())
    }

    /// Stores `value`, which has the edit `index`, unless `key` has a later edit.
    async fn insert_value(&self, key: &str, index: u64, value: Bytes) -> Result<()> {
        let is_later = |stored: &Bytes| split_value(stored).is_some_and(|(header, _)| header.index > index);
        let select_later = |stored: Result<Option<Bytes>, _>| {
            Ok(Some(stored.ok().flatten().filter(is_later).unwrap_or_else(|| value.clone())))
        };
        self.store.update_value(key, Durability::Strict, select_later).await.map(drop)
    }

    async fn migrate_edits(&self) -> Result<()> {
        #[cfg(not(target_family = "wasm"))]
        if let Some(migration) = &self.migration {
            migration.move_edits(self).await?;
        }
        Ok(())
    }

    async fn list_keys(&self, path: Option<&VaultPath>) -> Result<Vec<String>> {
        self.migrate_edits().await?;
        Ok(self.store.list_keys(&self.get_prefix(path)).await?)
    }

    /// Returns `None` if the value is missing or damaged.
    async fn read_header(&self, key: &str) -> Result<Option<Header>> {
        match self.store.read_value(key).await {
            Err(StateError::Damaged { .. }) => Ok(None),
            result => Ok(result?.and_then(|value| split_value(&value).map(|(header, _)| header))),
        }
    }

    fn get_prefix(&self, path: Option<&VaultPath>) -> String {
        path.map_or(self.prefix.clone(), |path| {
            format!("{}{:.16}-", self.prefix, hash_chunk(path.add_prefix(&self.root).as_bytes()))
        })
    }

    fn get_key(&self, edit: &QueuedEdit) -> String {
        format!("{}{:016x}", self.get_prefix(Some(&edit.path)), edit.id.editor)
    }
}

impl QueuedEdit {
    pub fn get_content_id(&self) -> Option<ContentId> {
        self.contents.as_ref().map(compute_content_id)
    }
}

fn encrypt_edit(cipher: &BlobCipher, edit: &QueuedEdit) -> Result<Bytes> {
    let (index, depth) = (edit.id.index, edit.depth);
    let mut value = encode(&Header { version: FORMAT_VERSION, index, depth, has_version_2_attempt: false });
    for piece in encode(edit).chunks(MAX_PLAINTEXT_BYTES) {
        value.extend(cipher.encrypt_blob(piece)?);
    }
    Ok(value.into())
}

/// Returns `None` unless the edit is in the tree `root`, to which its path is then relative.
fn decode_edit(cipher: &BlobCipher, root: &VaultPath, (key, value): ReadResult) -> Result<Option<QueuedEdit>> {
    let edit = split_value(&value?).and_then(|(Header { has_version_2_attempt, .. }, ciphertext)| {
        decrypt_edit(cipher, ciphertext).map(|edit| QueuedEdit { has_version_2_attempt, ..edit })
    });
    match edit {
        Some(edit) if edit.path.is_within(root) => Ok(Some(QueuedEdit { path: edit.path.strip_prefix(root), ..edit })),
        None if root.is_root() => Err(StateError::Damaged { location: key }.into()),
        _ => Ok(None),
    }
}

/// Returns the header and the ciphertext.
fn split_value(mut value: &[u8]) -> Option<(Header, &[u8])> {
    Header::deserialize(&mut value).ok().filter(|header| header.version == FORMAT_VERSION).map(|header| (header, value))
}

fn decrypt_edit(cipher: &BlobCipher, ciphertext: &[u8]) -> Option<QueuedEdit> {
    let mut bytes = Vec::new();
    for blob in ciphertext.chunks(MAX_PLAINTEXT_BYTES + ENVELOPE_OVERHEAD_BYTES) {
        bytes.extend(cipher.decrypt_blob(blob).ok()?);
    }
    // Version 2 ends before `origin` and `removed`, whose `None` is the byte 0.
    decode(&bytes).or_else(|_| decode(&[&bytes[..], &[0, 0]].concat())).ok()
}
