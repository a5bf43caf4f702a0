//! Finds the file of a queued edit that another device has moved out of a shared folder.

use bucketlog_proof::BucketId;

use super::{Mount, Namespace};
use crate::catalog::{CopyRange, PathRemoval, RemovedTree, TreeCopy};
use crate::devices::get_device_prefix;
use crate::error::{FileError, Result};
use crate::queue::{EditorState, Move};
use crate::{Location, Timestamp, VaultPath};

/// Where a file is that a shared folder no longer has.
pub(crate) enum Departure {
    /// The user's vault has it.
    Private(Move),
    /// Another shared folder has it, or the vault had it and has deleted it.
    Elsewhere,
}

impl Namespace {
    /// Returns `None` if the `removal` in the shared folder `id`, which took `tree` and the file of `state`, was no move.
    ///
    /// A move's copy precedes its removal, so the fresh catalogs of the other buckets have it.
    pub(crate) async fn find_departure(
        &self,
        id: BucketId,
        state: &EditorState,
        removal: &PathRemoval,
        tree: &RemovedTree,
    ) -> Result<Option<Departure>> {
        self.vault().refresh_history().await?;
        let (copy, is_own_device) = {
            let replica = self.vault().0.state.read();
            let attachment_number = replica.catalog.attachments.get_share(&id).and_then(|attachment| attachment.number);
            let min_number = attachment_number.unwrap_or(0).max(state.departure_size);
            let is_own_device = |device: u64| {
                let mut keys = replica.policy().devices.iter().flat_map(|devices| &devices.keys);
                keys.any(|key| u64::from(get_device_prefix(key)) == device >> u32::BITS)
                    || replica.catalog.has_writer(device)
            };
            let copy = replica.catalog.find_copy(tree, CopyRange { min_number, known_size: state.vault_size });
            (copy, tree.get_device().is_some_and(is_own_device))
        };
        match copy {
            Some(TreeCopy::Stored { path, number }) => {
                let (root, version) = (removal.root.clone(), removal.number - 1);
                let source = Location { path: root, version, ..removal.location.clone() };
                let destination = Location { share: None, path, version: number, ..removal.location.clone() };
                Ok(Some(Departure::Private(Move { source, destination, time: Timestamp::now() })))
            }
            Some(TreeCopy::Deleted) => Ok(Some(Departure::Elsewhere)),
            None if is_own_device => Ok(self.has_shared_copy(id, tree).await?.then_some(Departure::Elsewhere)),
            None => Ok(None),
        }
    }

    /// Returns true if a shared folder other than `id` has a copy of `tree`.
    async fn has_shared_copy(&self, id: BucketId, tree: &RemovedTree) -> Result<bool> {
        let mut attachments = self.list_attachments(&VaultPath::default());
        attachments.retain(|attachment| attachment.share.get_id() != id);
        let has_copy = |mount: Mount| async move {
            mount.vault.refresh_history().await?;
            let range = CopyRange { min_number: 0, known_size: u64::MAX };
            Ok(mount.vault.0.state.read().catalog.find_copy(tree, range).is_some())
        };
        let copies = self.run_in_shares(attachments, has_copy).await;
        if copies.value.contains(&true) {
            return Ok(true);
        }
        copies.into_result().map(|_| false).map_err(|error| match error {
            // The caller would take another folder's refusal or import for that of the folder `id`.
            FileError::Client(_) if !error.is_unauthorized() => error,
            error => FileError::InvalidInput(format!("cannot search the other shared folders for the file: {error}")),
        })
    }
}
