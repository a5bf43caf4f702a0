//! Checks moves between buckets, so that the members of a shared folder do not get the edits of a file that has left it.

use bucketlog_proof::BucketId;

use super::{Mount, Namespace};
use crate::catalog::{CopyRange, RemovedTree};
use crate::devices::get_device_prefix;
use crate::error::{FileError, Result};
use crate::queue::EditorState;
use crate::{MoveReport, VaultPath};

impl Namespace {
    /// Fails if the rename of `report` was between two buckets and has kept a path of `source`, whose editors continue there.
    #[doc(hidden)]
    pub fn check_source_removed(&self, source: &VaultPath, destination: &VaultPath, report: &MoveReport) -> Result<()> {
        match report.kept.last().filter(|_| self.find_attachment(source) != self.find_attachment(destination)) {
            Some(path) => Err(FileError::InvalidInput(format!(
                "another device has changed {path} during the move, so it has not moved; {destination} has a copy of \
                 {source} from before that change"
            ))),
            None => Ok(()),
        }
    }

    /// Returns true if another bucket has had a possible copy of `tree`, which the shared folder `id` has removed with the
    /// file of `state`.
    ///
    /// A move's copy precedes its removal, so the fresh catalogs of the other buckets have it.
    pub(crate) async fn has_possible_copy(
        &self,
        id: BucketId,
        state: &EditorState,
        tree: &RemovedTree,
    ) -> Result<bool> {
        self.vault().refresh_history().await?;
        let (has_private_copy, is_own_device) = {
            let replica = self.vault().0.state.read();
            // The user may have left the folder and accepted it again since the move.
            let attachments =
                replica.catalog.attachments.list_former().chain(replica.catalog.attachments.get_share(&id));
            let numbers = attachments.filter(|item| item.share.get_id() == id).filter_map(|item| item.number);
            let min_number = numbers.min().unwrap_or(0).max(state.departure_size);
            let is_own_device = |device: u64| {
                let mut keys = replica.policy().devices.iter().flat_map(|devices| &devices.keys);
                keys.any(|key| u64::from(get_device_prefix(key)) == device >> u32::BITS)
                    || replica.catalog.has_writer(device)
            };
            let range = CopyRange { min_number, known_size: state.vault_size };
            (replica.catalog.has_possible_copy(tree, range), tree.get_device().is_some_and(is_own_device))
        };
        Ok(has_private_copy || is_own_device && self.has_shared_copy(id, tree).await?)
    }

    /// Returns true if a shared folder other than `id` has a copy of `tree`.
    async fn has_shared_copy(&self, id: BucketId, tree: &RemovedTree) -> Result<bool> {
        let mut attachments = self.list_attachments(&VaultPath::default());
        attachments.retain(|attachment| attachment.share.get_id() != id);
        let has_copy = |mount: Mount| async move {
            mount.vault.refresh_history().await?;
            let range = CopyRange { min_number: 0, known_size: u64::MAX };
            Ok(mount.vault.0.state.read().catalog.has_possible_copy(tree, range))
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
