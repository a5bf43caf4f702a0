//! The queued edits. They belong to one owner's buckets on one network, so they survive an import.
//!
//! The store has one value per editor, with its latest edit, until that is saved. Replay ignores a repeated edit, so
//! processes flush the queue without a lock. Values of version 4 have no [`EditorState`], and a prefix of their own.

mod editors;
mod late_writes;
#[cfg(not(target_family = "wasm"))]
mod migration;

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, NetworkId, decode, encode};
use bucketlog_runtime::run_blocking;
use bucketlog_state::{Durability, ReadResult, StateError, StateStore};
use bytes::Bytes;
use tokio::sync::watch;

pub(super) use self::editors::{EditorState, Move};
pub use self::late_writes::LateWrite;
pub(super) use self::late_writes::{MAX_OWN_WRITE_COUNT, OwnWrite, OwnWriteKind};
use super::contents::compute_content_id;
use super::error::{FileError, Result};
use super::namespace::WeakNamespace;
use super::record::hash_chunk;
use super::vault::Shared;
use super::{Attachment, ContentId, EditId, Namespace, Timestamp, VaultOptions, VaultPath};
use crate::{BlobCipher, BucketAccess, ENVELOPE_OVERHEAD_BYTES, Keys, MAX_PLAINTEXT_BYTES};

const FORMAT_VERSION: u8 = 5;
const EARLIER_FORMAT_VERSION: u8 = 4;
/// Exceeds every [`QueuedEdit::depth`] of version 2.
const FIRST_DEPTH: u64 = 1 << 32;

#[derive(Clone)]
pub(super) struct Queue {
    store: Arc<dyn StateStore>,
    /// The part of each key that identifies the owner and the network.
    name: String,
    prefix: String,
    earlier_prefix: String,
    /// `None` if this handle saves the edits of the user's vault.
    pub scope: Option<ShareScope>,
    /// Changes whenever a flush of this process has assigned an edit to another bucket.
    pub reassignments: watch::Sender<()>,
    /// Grows whenever the catalog of the vault or of a shared folder has changed in this process.
    pub replay_count: Arc<AtomicU64>,
    /// See [`Namespace::keep_late_writes`].
    pub keeps_late_writes: Arc<AtomicBool>,
    has_removed_expired: Arc<AtomicBool>,
    cipher: Arc<BlobCipher>,
    #[cfg(not(target_family = "wasm"))]
    migration: Option<Arc<migration::Migration>>,
}

/// The shared folder whose edits a handle saves.
#[derive(Clone)]
pub(super) struct ShareScope {
    pub id: BucketId,
    pub path: VaultPath,
    /// The vault that has the attachment.
    pub parent: Weak<Shared>,
    /// True if the user owns the folder.
    pub is_own: bool,
    pub namespace: WeakNamespace,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct QueuedEdit {
    pub id: EditId,
    /// The path in the namespace at which the editor opened the file. `state` says where that is now.
    pub path: VaultPath,
    /// The contents that the editor opened. Unlike a version number, they have the same meaning after an import.
    pub base: Option<ContentId>,
    /// Exceeds that of the edit whose contents the editor opened, and of each queued one with the same `path`.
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
    /// True if the value is of version 4.
    #[borsh(skip)]
    pub has_earlier_format: bool,
    /// `None` in version 4, and if the editor's process had no catalog. It follows the other fields in a value.
    #[borsh(skip)]
    pub state: Option<EditorState>,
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
        let name = format!("{name:.32}");
        let earlier_prefix = format!("queue/{name}/");
        Some(Self {
            store: options.get_queue_store()?,
            cipher: Arc::new(keys.create_local_cipher()),
            #[cfg(not(target_family = "wasm"))]
            migration: migration::Migration::new(options, access, &earlier_prefix).map(Arc::new),
            prefix: format!("queue/{name}-{FORMAT_VERSION}/"),
            earlier_prefix,
            name,
            scope: None,
            reassignments: watch::Sender::default(),
            replay_count: Arc::default(),
            keeps_late_writes: Arc::default(),
            has_removed_expired: Arc::default(),
        })
    }

    /// Returns the handle with which the shared folder `attachment` of `namespace` uses this queue.
    pub fn select_share(&self, namespace: &Namespace, attachment: &Attachment) -> Self {
        let (id, path) = (attachment.share.get_id(), attachment.path.clone());
        let (parent, is_own) = (Arc::downgrade(&namespace.vault().0), namespace.is_own(attachment));
        Self { scope: Some(ShareScope { id, path, parent, is_own, namespace: namespace.downgrade() }), ..self.clone() }
    }

    /// Adds `edit` durably after all queued edits of its path, in place of the earlier one of its editor.
    pub async fn store_edit(&self, mut edit: QueuedEdit) -> Result<QueuedEdit> {
        let key = self.get_key(&edit);
        // The time orders the editors that opened one file under different paths.
        let time_ms = edit.modified.seconds.saturating_mul(1000) + i64::from(edit.modified.nanoseconds / 1_000_000);
        edit.depth = edit.depth.max(FIRST_DEPTH).max(time_ms.try_into().unwrap_or(0));
        for other_key in self.list_keys(Some(&edit.path)).await?.into_iter().filter(|other_key| *other_key != key) {
            let header = self.read_header(&other_key).await?;
            edit.depth = header.map_or(0, |header| header.depth.saturating_add(1)).max(edit.depth);
        }
        let (cipher, stored) = (self.cipher.clone(), edit.clone());
        let value = run_blocking(move || encrypt_edit(&cipher, &stored)).await?;
        self.insert_value(&key, edit.id.index, value).await.map(|()| edit)
    }

    /// Returns the key and the edit of each editor, with its latest state, in the order of queueing.
    pub async fn load_edits(&self) -> Result<Vec<(String, Result<QueuedEdit>)>> {
        self.migrate_edits().await?;
        let (earlier, mut values) =
            tokio::try_join!(self.store.read_values(&self.earlier_prefix), self.store.read_values(&self.prefix))?;
        values.extend(earlier);
        self.decode_edits(values).await
    }

    /// Like [`Self::load_edits`], for the editors of `edits`.
    pub async fn reload_edits(&self, edits: &[QueuedEdit]) -> Result<Vec<QueuedEdit>> {
        let keys = edits.iter().map(|edit| self.get_key(edit)).collect();
        self.load_selected_edits(keys).await?.into_iter().map(|(_, edit)| edit).collect()
    }

    /// Like [`Self::load_edits`], for those of `keys` that still have a value.
    pub async fn load_selected_edits(&self, keys: Vec<String>) -> Result<Vec<(String, Result<QueuedEdit>)>> {
        let mut values = Vec::new();
        for key in keys {
            values.extend(self.store.read_value(&key).await.transpose().map(|value| (key, value)));
        }
        self.decode_edits(values).await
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

    /// Durably removes the value of `key`, also if it is damaged.
    pub async fn remove_value(&self, key: &str) -> Result<()> {
        self.store.update_value(key, Durability::Strict, |_| Ok::<_, FileError>(None)).await.map(drop)
    }

    /// Returns true if `key` is of an editor that opened its file at `path`.
    pub fn is_key_of_path(&self, key: &str, path: &VaultPath) -> bool {
        self.get_prefixes(Some(path)).iter().any(|prefix| key.starts_with(prefix))
    }

    /// Removes and returns those of `keys` for which [`Self::is_key_of_path`] is true.
    pub fn take_keys_of_path(&self, keys: &mut Vec<String>, path: &VaultPath) -> Vec<String> {
        let prefixes = self.get_prefixes(Some(path));
        keys.extract_if(.., |key| prefixes.iter().any(|prefix| key.starts_with(prefix))).collect()
    }

    /// Lists the keys of the editors that opened their file at `path`, or of all.
    pub async fn list_keys(&self, path: Option<&VaultPath>) -> Result<Vec<String>> {
        self.migrate_edits().await?;
        let [prefix, earlier_prefix] = self.get_prefixes(path);
        let (keys, earlier) = tokio::try_join!(self.store.list_keys(&prefix), self.store.list_keys(&earlier_prefix))?;
        Ok([keys, earlier].concat())
    }

    /// Fails if an earlier release has queued an edit that cannot be adopted.
    pub async fn check_earlier_edits(&self) -> Result<()> {
        #[cfg(not(target_family = "wasm"))]
        if let Some(migration) = self.migration.as_ref().filter(|_| self.scope.is_none()) {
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

    async fn decode_edits(&self, values: Vec<ReadResult>) -> Result<Vec<(String, Result<QueuedEdit>)>> {
        if values.is_empty() {
            return Ok(Vec::new());
        }
        let cipher = self.cipher.clone();
        let decode_value = move |value: ReadResult| (value.0.clone(), decode_edit(&cipher, value));
        let mut edits = run_blocking(move || Vec::from_iter(values.into_iter().map(decode_value))).await;
        edits.sort_by_key(|(_, edit)| edit.as_ref().ok().map(|edit| (edit.depth, edit.modified)));
        for edit in edits.iter_mut().filter_map(|(_, edit)| edit.as_mut().ok()) {
            self.update_state(edit).await?;
        }
        Ok(edits)
    }

    /// Returns `None` if the value is missing or damaged.
    async fn read_header(&self, key: &str) -> Result<Option<Header>> {
        match self.store.read_value(key).await {
            Err(StateError::Damaged { .. }) => Ok(None),
            result => Ok(result?.and_then(|value| split_value(&value).map(|(header, _)| header))),
        }
    }

    /// Returns the current prefix, and that of version 4.
    fn get_prefixes(&self, path: Option<&VaultPath>) -> [String; 2] {
        let suffix = path.map(|path| format!("{:.16}-", hash_chunk(path.as_bytes()))).unwrap_or_default();
        [&self.prefix, &self.earlier_prefix].map(|prefix| format!("{prefix}{suffix}"))
    }

    fn get_key(&self, edit: &QueuedEdit) -> String {
        let prefix = &self.get_prefixes(Some(&edit.path))[usize::from(edit.has_earlier_format)];
        format!("{prefix}{:016x}", edit.id.editor)
    }
}

impl QueuedEdit {
    pub fn get_content_id(&self) -> Option<ContentId> {
        self.contents.as_ref().map(compute_content_id)
    }

    /// Returns the shared folder whose handle saves the edit, or `None` for the user's vault.
    pub fn get_share(&self) -> Option<BucketId> {
        self.state.as_ref()?.location.share
    }
}

fn encrypt_edit(cipher: &BlobCipher, edit: &QueuedEdit) -> Result<Bytes> {
    let (index, depth) = (edit.id.index, edit.depth);
    let mut value = encode(&Header { version: FORMAT_VERSION, index, depth, has_version_2_attempt: false });
    for piece in encode(&(edit, &edit.state)).chunks(MAX_PLAINTEXT_BYTES) {
        value.extend(cipher.encrypt_blob(piece)?);
    }
    Ok(value.into())
}

fn decode_edit(cipher: &BlobCipher, (key, value): ReadResult) -> Result<QueuedEdit> {
    let edit = split_value(&value?).and_then(|(Header { version, has_version_2_attempt, .. }, ciphertext)| {
        decrypt_edit(cipher, version, ciphertext).map(|edit| QueuedEdit { has_version_2_attempt, ..edit })
    });
    edit.ok_or_else(|| StateError::Damaged { location: key }.into())
}

/// Returns the header and the ciphertext.
fn split_value(mut value: &[u8]) -> Option<(Header, &[u8])> {
    let header = Header::deserialize(&mut value).ok()?;
    [EARLIER_FORMAT_VERSION, FORMAT_VERSION].contains(&header.version).then_some((header, value))
}

fn decrypt_edit(cipher: &BlobCipher, version: u8, ciphertext: &[u8]) -> Option<QueuedEdit> {
    let mut bytes = Vec::new();
    for blob in ciphertext.chunks(MAX_PLAINTEXT_BYTES + ENVELOPE_OVERHEAD_BYTES) {
        bytes.extend(cipher.decrypt_blob(blob).ok()?);
    }
    if version == FORMAT_VERSION {
        return decode(&bytes).ok().map(|(edit, state)| QueuedEdit { state, ..edit });
    }
    // Version 2 ends before `origin` and `removed`, whose `None` is the byte 0.
    let edit = decode(&bytes).or_else(|_| decode(&[&bytes[..], &[0, 0]].concat())).ok()?;
    Some(QueuedEdit { has_earlier_format: true, ..edit })
}
