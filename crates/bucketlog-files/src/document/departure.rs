//! Decides whether an edit may restore a file in a shared folder.
//!
//! A move out of the folder is a removal there. `sync` may store no copy that shows the move, so each removal counts as one
//! unless the log proves that another user has appended it.

use crate::catalog::PathRemoval;
use crate::error::Result;
use crate::log::read_entry;
use crate::{Author, Vault, VaultPath};

/// The user who has appended an entry of a shared folder.
#[derive(Clone, Copy, PartialEq, Eq)]
enum EntryUser {
    Own,
    Other,
    /// The key has no access any more, or an import or the collapse of a deleted entry has dropped it.
    Unknown,
}

impl Vault {
    /// Returns true if the user may have taken the file `path` out of this shared folder, at `removal` or later, and has not
    /// written it back since.
    pub(super) async fn is_possible_departure(&self, path: &VaultPath, removal: &PathRemoval) -> Result<bool> {
        let scope = self.0.get_queue()?.scope.as_ref();
        let Some(scope) = scope.filter(|scope| Some(scope.id) == removal.location.share) else { return Ok(false) };
        self.refresh_history().await?;
        let (mut numbers, restoration) = {
            let catalog = &self.0.state.read().catalog;
            let numbers = [path, &removal.root].map(|path| catalog.list_removals(path, removal.number));
            (&numbers[0] | &numbers[1], catalog.find_restoration(removal))
        };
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
