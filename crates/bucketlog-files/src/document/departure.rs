//! Decides whether an edit may be saved in a shared folder that its file may have left.
//!
//! A move out of the folder is a removal there. `sync` may store no copy that shows the move, so each removal counts as one
//! unless the log proves that another user has appended it.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;

use futures::stream::{self, StreamExt, TryStreamExt};

use super::resolution::{REFUSED_REMOVAL, UNKNOWN_REMOVAL, UNKNOWN_VERSION, create_removal};
use crate::catalog::{Overwrite, PathRemoval};
use crate::error::{FileError, Result};
use crate::log::read_entry;
use crate::queue::{EditorState, QueuedEdit, ShareScope};
use crate::{Author, Presence, Timestamp, Vault, VaultPath};

/// The most entries that are read at once for their authors.
const ENTRY_READ_CONCURRENCY: usize = 32;

/// The user who has appended an entry of a shared folder.
#[derive(Clone, Copy, PartialEq, Eq)]
enum EntryUser {
    Own,
    Other,
    /// The key has no access any more, or an import or the collapse of a deleted entry has dropped it.
    Unknown,
}

impl Vault {
    /// Returns true if the user may have taken the file of `state` out of this shared folder, at `removal` or later, and has not
    /// written it back since.
    pub(super) async fn is_possible_departure(&self, state: &EditorState, removal: &PathRemoval) -> Result<bool> {
        let scope = self.0.get_queue()?.scope.as_ref();
        let Some(scope) = scope.filter(|scope| Some(scope.id) == removal.location.share) else { return Ok(false) };
        if [UNKNOWN_REMOVAL, REFUSED_REMOVAL].contains(&removal.number) {
            return Ok(removal.number == UNKNOWN_REMOVAL);
        }
        self.refresh_history().await?;
        let (mut numbers, restoration) = {
            let catalog = &self.0.state.read().catalog;
            let numbers = [&state.location.path, &removal.root].map(|path| catalog.list_removals(path, removal.number));
            (&numbers[0] | &numbers[1], catalog.find_restoration(removal))
        };
        if removal.location.version == UNKNOWN_VERSION && self.precedes_time(removal.number, state.open_time).await? {
            numbers.remove(&removal.number);
        }
        if let Some(number) = restoration
            && self.fetch_entry_user(number, scope.is_own).await? == EntryUser::Own
        {
            numbers = numbers.split_off(&number);
        } else if !numbers.is_empty() {
            // The removal may be a rename whose link is dropped or was never logged, so the file may have had any path since.
            numbers.extend(self.0.state.read().catalog.list_unlinked_removals(removal.number));
        }
        self.may_have_own_entry(numbers, scope).await
    }

    /// Returns true if the file of `state` was renamed in this shared folder, and the user may have taken out one that got
    /// any of its former paths.
    pub(super) async fn is_possible_successor_departure(&self, state: &EditorState) -> Result<bool> {
        let (scope, start) = (self.0.get_queue()?.scope.as_ref(), state.get_own_location());
        let is_renamed = start.presence == Presence::Stored && start.path != state.location.path;
        let Some(scope) = scope.filter(|_| is_renamed) else { return Ok(false) };
        self.refresh_history().await?;
        let numbers = self.0.state.read().catalog.list_successor_removals(start);
        self.may_have_own_entry(numbers, scope).await
    }

    /// Returns false if the log proves that other users have appended all entries `numbers`.
    async fn may_have_own_entry(&self, numbers: BTreeSet<u64>, scope: &ShareScope) -> Result<bool> {
        let users = stream::iter(numbers).map(|number| self.fetch_entry_user(number, scope.is_own));
        users.buffered(ENTRY_READ_CONCURRENCY).boxed().try_any(|user| ready(user != EntryUser::Other)).await
    }

    /// Returns true if the user may have taken the file of `state` out of this shared folder, and given its path to another.
    /// It searches the other buckets for a copy only if the edit `has_conflict`.
    pub(super) async fn is_possible_substitution(&self, state: &EditorState, has_conflict: bool) -> Result<bool> {
        let (scope, start) = (self.0.get_queue()?.scope.as_ref(), state.get_own_location());
        let is_stored = |scope: &&ShareScope| start.share == Some(scope.id) && start.presence == Presence::Stored;
        let Some(scope) = scope.filter(is_stored) else { return Ok(false) };
        self.refresh_history().await?;
        let mut file = self.0.state.read().catalog.list_file_versions(start);
        let overwrites = &mut file.overwrites;
        overwrites.retain(|overwrite| has_conflict || overwrite.is_possible_substitution);
        let get_device = |overwrite: &Overwrite| overwrite.writer.map(|(device, _)| device);
        // One entry of each known device shows its user.
        let get_writer = |overwrite: &Overwrite| get_device(overwrite).ok_or(overwrite.number);
        let numbers = BTreeMap::from_iter(overwrites.iter().map(|item| (get_writer(item), item.number)));
        let fetch_user = |(writer, number)| async move {
            self.fetch_entry_user(number, scope.is_own).await.map(|user| (writer, user))
        };
        let users = stream::iter(numbers).map(fetch_user).buffer_unordered(ENTRY_READ_CONCURRENCY);
        let users: BTreeMap<_, _> = users.boxed().try_collect().await?;
        overwrites.retain(|overwrite| users[&get_writer(overwrite)] != EntryUser::Other);
        if overwrites.is_empty() {
            return Ok(false);
        } else if overwrites.iter().any(|overwrite| overwrite.is_possible_substitution) {
            return Ok(true);
        }
        let report_closure =
            || FileError::InvalidInput(format!("the namespace of the shared folder {} is closed", scope.path));
        let namespace = scope.namespace.upgrade().ok_or_else(report_closure)?;
        namespace.has_possible_copy(scope.id, &file).await
    }

    /// Stores whether the flush of `edit` has found a possible departure from this shared folder, because a rollback may drop
    /// the records that show it. The stored location stays, so that a later flush can still follow this device's move.
    pub(super) async fn record_refusal(&self, edit: &QueuedEdit, is_refused: bool) -> Result<()> {
        let (queue, mut edit) = (self.0.get_queue()?, edit.clone());
        while let Some(share) = self.0.get_share() {
            queue.update_state(&mut edit).await?;
            let Some(mut state) = edit.state.clone().filter(|state| state.location.share == Some(share)) else { break };
            match (state.removal.as_ref().map(|removal| removal.number), is_refused) {
                (Some(REFUSED_REMOVAL), false) => state.removal = None,
                (number, true) if number.is_none() || state.anchor.is_none() => {
                    state.removal.get_or_insert_with(|| create_removal(&state.location, REFUSED_REMOVAL));
                    let find_anchor = || self.0.state.read().catalog.find_anchor(&state.location);
                    state.anchor.get_or_insert_with(|| (self.0.bucket, find_anchor()));
                }
                _ => break,
            }
            if queue.store_state(edit.id.editor, &mut state).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns true if the record `number`, or a later one, is dated before `time`. It needs the history.
    async fn precedes_time(&self, number: u64, time: Timestamp) -> Result<bool> {
        let has_later_version = {
            let catalog = &self.0.state.read().catalog;
            let mut versions = catalog.walk_tree(&VaultPath::default()).flat_map(|(_, versions)| versions);
            versions.any(|version| version.number >= number && version.time < time)
        };
        Ok(has_later_version || self.0.log.fetch_write_time(number).await?.is_some_and(|written| written < time))
    }

    /// `is_owner` is true if the user owns the folder.
    async fn fetch_entry_user(&self, sequence: u64, is_owner: bool) -> Result<EntryUser> {
        let author = read_entry(&*self.0.log, sequence).await?.author;
        let (state, own_key) = (self.0.state.read(), self.0.signing_key.public_key());
        let (policy, owner) = (state.policy(), if is_owner { EntryUser::Own } else { EntryUser::Other });
        let own_keys = policy.find_member(&own_key).map_or([own_key; 2], |member| [member.identity, member.delegate]);
        Ok(match author {
            Author::Owner => owner,
            Author::Granted(key) if own_keys.contains(&key) => EntryUser::Own,
            Author::Granted(key) if policy.has_device(&key) => owner,
            Author::Granted(key) if policy.get_access(&key).is_some() => EntryUser::Other,
            _ => EntryUser::Unknown,
        })
    }
}
