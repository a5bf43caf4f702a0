//! Decides whether an edit may be saved in a shared folder that its file may have left.
//!
//! A move out of the folder is a removal there. `sync` may store no copy that shows the move, so each removal counts as one
//! unless the log proves that another user has appended it.

use std::collections::BTreeMap;

use super::resolution::{UNKNOWN_REMOVAL, UNKNOWN_VERSION};
use crate::catalog::{Overwrite, PathRemoval};
use crate::error::{FileError, Result};
use crate::log::read_entry;
use crate::queue::{EditorState, ShareScope};
use crate::{Author, Presence, Timestamp, Vault, VaultPath};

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
        self.refresh_history().await?;
        if removal.number == UNKNOWN_REMOVAL && self.get_item(&removal.root).is_none() {
            return Ok(true);
        }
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
        }
        for number in numbers {
            if self.fetch_entry_user(number, scope.is_own).await? != EntryUser::Other {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns true if the user may have taken the file of `state` out of this shared folder, and given its path to another.
    pub(super) async fn is_possible_substitution(&self, state: &EditorState) -> Result<bool> {
        let (scope, start) =
            (self.0.get_queue()?.scope.as_ref(), state.own_location.as_ref().unwrap_or(&state.location));
        let is_stored = |scope: &&ShareScope| start.share == Some(scope.id) && start.presence == Presence::Stored;
        let Some(scope) = scope.filter(is_stored) else { return Ok(false) };
        self.refresh_history().await?;
        let mut file = self.0.state.read().catalog.list_file_versions(start);
        let overwrites = &mut file.overwrites;
        let get_device = |overwrite: &Overwrite| overwrite.writer.map(|(device, _)| device);
        // One entry of each device shows its user.
        for (device, number) in BTreeMap::from_iter(overwrites.iter().map(|item| (get_device(item), item.number))) {
            if self.fetch_entry_user(number, scope.is_own).await? == EntryUser::Other {
                overwrites.retain(|overwrite| get_device(overwrite) != device);
            }
        }
        if overwrites.is_empty() {
            return Ok(false);
        }
        let report_closure =
            || FileError::InvalidInput(format!("the namespace of the shared folder {} is closed", scope.path));
        let namespace = scope.namespace.upgrade().ok_or_else(report_closure)?;
        namespace.has_possible_copy(scope.id, &file).await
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
