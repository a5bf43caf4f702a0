//! What the device stores about its editors besides their edits: where each one's file is, and the moves between buckets.

use std::collections::HashSet;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::random::generate_u64;
use bucketlog_proof::{BucketId, PublicKey, decode, encode};
use bucketlog_state::{Durability, StateError};
use bytes::Bytes;

use super::{Queue, QueuedEdit};
use crate::catalog::{Anchor, PathRemoval};
use crate::error::{FileError, Result};
use crate::{ContentId, Location, Timestamp};

/// The age at which a stored move, or the stored state of an editor without a queued edit, is removed.
const RETENTION_SECONDS: i64 = 90 * 86_400;

/// An editor's file at one point of its bucket's log. The editor's later commits are in that bucket's edit table.
///
/// Each edit has a copy. A flush that changes the path, the bucket or the keys stores a later one under a key of its own.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct EditorState {
    /// The number of times that a flush has stored it.
    pub revision: u64,
    pub location: Location,
    /// The bucket in whose log `location` was found, and its anchor there. An import may have rolled that version back.
    pub anchor: Option<(BucketId, Option<Anchor>)>,
    /// Where the editor last had its file, if `location` has followed later records. It counts only in the same bucket.
    pub own_location: Option<Location>,
    /// The contents that the editor opened or saved last.
    pub base: Option<ContentId>,
    /// True if `base` was only queued when the editor opened it, so the first version with those contents is its file.
    pub is_base_pending: bool,
    /// True if the edit had no state. Its earlier commits may then have other keys, and `base` may precede `location`.
    pub is_inferred: bool,
    /// The [`crate::EditId::index`] of the last commit that is known to be applied, or 0.
    pub saved_index: u64,
    /// The keys with which a flush may have signed a commit of the editor.
    pub signers: Vec<PublicKey>,
    /// The key of the queued edit that the editor opened. That one may still be assigned to another bucket.
    pub predecessor: Option<String>,
    /// When the editor, or its first predecessor, was opened. It stands in for an unknown [`Location::version`].
    pub open_time: Timestamp,
    /// Another editor's removal of the file from a shared folder, which may be the second step of a move. The editor's
    /// next write resets it. After an import, it counts as a move.
    pub removal: Option<PathRemoval>,
}

impl EditorState {
    /// Returns where the editor last had its file in the bucket of `location`.
    pub fn get_own_location(&self) -> &Location {
        self.own_location.as_ref().filter(|own| own.share == self.location.share).unwrap_or(&self.location)
    }
}

/// This device's rename of a tree into another bucket, which no log links. It counts once its record has removed the source.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Move {
    /// The tree's root, at the state that was copied.
    pub source: Location,
    pub destination: Location,
    /// The [`crate::Version::time`] of the removal, which identifies its record.
    pub time: Timestamp,
    /// True if the device has seen that record saved.
    pub is_saved: bool,
}

impl Queue {
    /// Replaces the state of `edit` by the stored one, unless that is missing or damaged.
    pub async fn update_state(&self, edit: &mut QueuedEdit) -> Result<()> {
        let value = self.store.read_value(&self.get_state_key(edit.id.editor)).await;
        let revision = edit.state.as_ref().map(|state| state.revision);
        let stored = self.decrypt_value::<EditorState>(value)?.map(|(_, state)| state);
        if let Some(stored) = stored.filter(|stored| Some(stored.revision) > revision) {
            edit.state = Some(stored);
        }
        Ok(())
    }

    /// Durably stores `state` as the next revision. Returns false if another flush has stored one first.
    pub async fn store_state(&self, editor: u64, state: &mut EditorState) -> Result<bool> {
        self.remove_expired_values().await?;
        state.revision += 1;
        let value = self.encrypt_value(state)?;
        let select_first = |stored: Result<Option<Bytes>, StateError>| {
            let decrypted = self.decrypt_value::<EditorState>(stored.clone())?;
            let is_outdated = decrypted.is_some_and(|(_, other)| other.revision >= state.revision);
            Ok::<_, FileError>(if is_outdated { stored? } else { Some(value.clone()) })
        };
        let stored = self.store.update_value(&self.get_state_key(editor), Durability::Strict, select_first).await?;
        Ok(stored == Some(value))
    }

    /// Returns true if the edit that the editor of `edit` opened is still queued before it.
    pub async fn has_predecessor(&self, edit: &QueuedEdit, state: &EditorState) -> Result<bool> {
        let Some(key) = state.predecessor.as_ref().filter(|_| state.saved_index == 0) else { return Ok(false) };
        Ok(self.read_header(key).await?.is_some_and(|header| header.depth < edit.depth))
    }

    pub async fn store_move(&self, item: &Move) -> Result<()> {
        self.remove_expired_values().await?;
        let (key, value) = (format!("{}{:016x}", self.get_move_prefix(), generate_u64()), self.encrypt_value(item)?);
        self.store.update_value(&key, Durability::Strict, |_| Ok(Some(value.clone()))).await.map(drop)
    }

    /// Returns the intact moves. Those of one bucket are in the order of its log, and a repeated one follows its repeat.
    pub async fn load_moves(&self) -> Result<Vec<Move>> {
        let mut moves = Vec::new();
        for (_, value) in self.store.read_values(&self.get_move_prefix()).await? {
            moves.extend(self.decrypt_value::<Move>(value.map(Some))?.map(|(_, item)| item));
        }
        moves.sort_by_key(|item| (item.source.version, std::cmp::Reverse(item.time)));
        Ok(moves)
    }

    /// Removes and returns those of the edits' `keys` whose editor has a stored state.
    pub async fn take_keys_with_state(&self, keys: &mut Vec<String>) -> Result<Vec<String>> {
        let state_keys = self.store.list_keys(&self.get_state_prefix()).await?;
        let editors: HashSet<_> = state_keys.iter().filter_map(|key| key.rsplit('/').next()).collect();
        let has_state = |key: &mut String| key.rsplit('-').next().is_some_and(|editor| editors.contains(editor));
        Ok(keys.extract_if(.., has_state).collect())
    }

    /// Runs once per process.
    async fn remove_expired_values(&self) -> Result<()> {
        if self.has_removed_expired.swap(true, Ordering::Relaxed) {
            return Ok(());
        }
        let (edit_keys, min_seconds) = (self.list_keys(None).await?, Timestamp::now().seconds - RETENTION_SECONDS);
        let is_expired = |time: Timestamp| time.seconds < min_seconds;
        for (key, value) in self.store.read_values(&self.get_state_prefix()).await? {
            let editor = key.rsplit('/').next().unwrap_or_default();
            if self.decrypt_value::<EditorState>(value.map(Some))?.is_none_or(|(time, _)| is_expired(time))
                && !edit_keys.iter().any(|edit_key| edit_key.ends_with(editor))
            {
                self.remove_value(&key).await?;
            }
        }
        for (key, value) in self.store.read_values(&self.get_move_prefix()).await? {
            if self.decrypt_value::<Move>(value.map(Some))?.is_none_or(|(time, _)| is_expired(time)) {
                self.remove_value(&key).await?;
            }
        }
        Ok(())
    }

    pub(super) fn encrypt_value(&self, value: &impl BorshSerialize) -> Result<Bytes> {
        Ok(self.cipher.encrypt_blob(&encode(&(Timestamp::now(), value)))?.into())
    }

    /// Returns the time of the write and the value, or `None` if it is missing or damaged.
    pub(super) fn decrypt_value<T: BorshDeserialize>(
        &self,
        value: Result<Option<Bytes>, StateError>,
    ) -> Result<Option<(Timestamp, T)>> {
        match value {
            Err(StateError::Damaged { .. }) => Ok(None),
            value => Ok(value?.and_then(|value| decode(&self.cipher.decrypt_blob(&value).ok()?).ok())),
        }
    }

    fn get_state_key(&self, editor: u64) -> String {
        format!("{}{editor:016x}", self.get_state_prefix())
    }

    fn get_state_prefix(&self) -> String {
        format!("editors/{}/", self.name)
    }

    fn get_move_prefix(&self) -> String {
        format!("moves/{}/", self.name)
    }
}
