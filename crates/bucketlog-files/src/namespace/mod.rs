//! A vault together with its shared folders, as one tree of paths. `docs/reference/access.md` describes the behavior.
//!
//! [`Namespace::route`] is the only code that selects the bucket of a path. An operation on a tree runs once in the bucket
//! of its root, and once in each shared folder below that.

mod changes;
mod copy;
mod creation;
mod documents;
mod host;
mod keys;
mod locations;
mod lost_shares;
mod mount;
mod opening;
mod reads;
mod removal;
mod renames;
mod sharing;
mod staging;
mod writes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bucketlog_client::Client;
use bucketlog_proof::BucketId;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;

pub use self::host::ShareHost;
pub use self::keys::derive_bucket_access;
pub use self::mount::Mount;
use self::opening::{ShareSlot, ShareSource};
pub use self::sharing::{Member, OwnShare, ShareRevocation, ShareStatus};
use crate::catalog::RENUMBERING_STEP;
use crate::error::{FileError, Result};
use crate::{Attachment, Item, Keys, Progress, Vault, VaultPath};

/// The most shared folders that one operation uses at once.
const SHARE_CONCURRENCY: usize = 16;
/// The timeout of a ledger request without whose answer the caller can continue.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);

/// The files of a [`Vault`] and of the shared folders that are attached to it. Clones share their state.
///
/// Its methods are those of a vault. In the user's own shared folder, version numbers continue those that the folder had
/// in the vault.
#[derive(Clone)]
pub struct Namespace(Arc<Inner>);

/// A reference that does not keep a [`Namespace`] open.
#[derive(Clone)]
pub(crate) struct WeakNamespace(Weak<Inner>);

/// The numbers of the vault's versions at a path whose shared folder has had the same numbers before a move renumbered it.
const DISPLACED_NUMBERS: Range<u64> = 2 * RENUMBERING_STEP..3 * RENUMBERING_STEP;

struct Inner {
    vault: Vault,
    keys: Keys,
    source: ShareSource,
    slots: Mutex<BTreeMap<BucketId, Arc<ShareSlot>>>,
}

/// The result of an operation on a tree, of which a shared folder may have failed.
#[derive(Debug)]
#[must_use]
pub struct Partial<T> {
    /// The result for the rest of the tree.
    pub value: T,
    /// The path of each shared folder that has failed, and the cause.
    pub failures: Vec<(VaultPath, FileError)>,
}

impl WeakNamespace {
    pub fn upgrade(&self) -> Option<Namespace> {
        self.0.upgrade().map(Namespace)
    }
}

impl<T> Partial<T> {
    /// Returns the value, unless a shared folder has failed to which the user still has access.
    pub fn into_result(self) -> Result<T> {
        let mut errors = self.failures.into_iter().map(|(_, error)| error);
        errors.find(|error| !matches!(error, FileError::ShareEnded { .. })).map_or(Ok(self.value), Err)
    }
}

impl Namespace {
    /// `keys` are those with which `vault` was opened. A shared folder is opened at its first use, with the vault's options.
    pub fn new(vault: Vault, client: Client, keys: Keys) -> Self {
        Self::with_source(vault, keys, ShareSource::Network(client))
    }

    /// For a `vault` that reads `archive`, which has the user's own shared folders and no others.
    #[cfg(not(target_family = "wasm"))]
    pub fn from_archive(vault: Vault, archive: bucketlog_client::Archive, keys: Keys) -> Self {
        Self::with_source(vault, keys, ShareSource::Archive(archive))
    }

    fn with_source(vault: Vault, keys: Keys, source: ShareSource) -> Self {
        Self(Arc::new(Inner { vault, keys, source, slots: Mutex::default() }))
    }

    /// Returns the user's own vault, in which each shared folder is an empty directory.
    pub fn vault(&self) -> &Vault {
        &self.0.vault
    }

    /// Runs `operation` in the bucket that holds `path`, as of the version number `version` or now.
    ///
    /// It repeats a failed `operation` if the path has meanwhile moved into a shared folder, an import has replaced that
    /// folder's bucket, or the user's key for it has changed.
    pub async fn route<T, Operation: Future<Output = Result<T>>>(
        &self,
        path: &VaultPath,
        version: Option<u64>,
        operation: impl Fn(Mount) -> Operation,
    ) -> Result<T> {
        let is_displaced = version.is_some_and(|number| DISPLACED_NUMBERS.contains(&number));
        let find_attachment =
            || self.find_attachment(path).filter(|item| !is_displaced && self.is_share_version(item, version));
        if self.find_attachment(path).is_some() || version.is_some() {
            self.vault().refresh().await?;
        }
        if let Some(attachment) = find_attachment() {
            return self.run_in_share(&attachment, operation).await;
        } else if let Some(attachment) = self.find_attachment(path) {
            // Without the folder, the version is that of the file that had the path before `share`.
            self.load_share_changes(&attachment).await.ok();
            if let Some(number) = version.filter(|_| !is_displaced)
                && Box::pin(self.is_renumbered_version(&attachment, path, number)).await?
            {
                return self.run_in_share(&attachment, operation).await;
            }
        }
        let version_offset = if is_displaced { DISPLACED_NUMBERS.start } else { 0 };
        match (operation(Mount { version_offset, ..self.get_root_mount() }).await, find_attachment()) {
            (Err(_), Some(attachment)) => self.run_in_share(&attachment, operation).await,
            (result, _) => result,
        }
    }

    /// Returns the shared folder that holds `path`, as of the last refresh.
    pub fn find_attachment(&self, path: &VaultPath) -> Option<Attachment> {
        self.vault().0.state.read().catalog.attachments.find_enclosing(path).cloned()
    }

    /// Lists the shared folders at and below `root`, as of the last refresh.
    pub fn list_attachments(&self, root: &VaultPath) -> Vec<Attachment> {
        let mut attachments =
            Vec::from_iter(self.vault().0.state.read().catalog.attachments.list_within(root).cloned());
        attachments.sort_by(|left, right| left.path.cmp(&right.path));
        attachments
    }

    /// Returns true if the user owns the shared folder, and false if the user is a member.
    pub fn is_own(&self, attachment: &Attachment) -> bool {
        attachment.share.access.owner == self.get_identity()
    }

    /// Returns the sum of [`Vault::get_progress`] over the open buckets.
    pub fn get_progress(&self) -> Progress {
        let add_progress = |sum: Progress, Progress { completed_bytes, total_bytes }| Progress {
            completed_bytes: sum.completed_bytes + completed_bytes,
            total_bytes: sum.total_bytes + total_bytes,
        };
        self.list_open_shares()
            .iter()
            .map(|mount| mount.vault.get_progress())
            .fold(self.vault().get_progress(), add_progress)
    }

    /// Like [`Vault::allow_lost_entries`], also for the shared folders that are opened afterwards.
    pub fn allow_lost_entries(&self) {
        self.vault().allow_lost_entries();
    }

    /// Lists the [`Vault::list_unreadable_entries`] of the open buckets, as version numbers.
    pub fn list_unreadable_entries(&self) -> Vec<u64> {
        let mounts = [self.get_root_mount()].into_iter().chain(self.list_open_shares());
        mounts
            .flat_map(|mount| {
                mount.vault.list_unreadable_entries().into_iter().map(move |entry| mount.to_outer_number(entry))
            })
            .collect()
    }

    /// Calls [`Vault::close`] for each open bucket.
    pub async fn close(self) {
        let (vault, shares) = (self.vault().clone(), self.list_open_shares());
        drop(self);
        for mount in shares {
            mount.vault.close().await;
        }
        vault.close().await;
    }

    pub(crate) fn downgrade(&self) -> WeakNamespace {
        WeakNamespace(Arc::downgrade(&self.0))
    }

    fn get_root_mount(&self) -> Mount {
        Mount::for_vault(self.vault().clone())
    }

    /// Returns false for a version that the vault had at the folder's path, or that a file had before it was shared.
    fn is_share_version(&self, attachment: &Attachment, version: Option<u64>) -> bool {
        version.is_none_or(|version| version >= self.get_version_offset(attachment))
    }

    /// Returns true if `number` is one that the folder had before a move renumbered it. It fails if that names a state of
    /// `path` in both the folder and the vault.
    async fn is_renumbered_version(&self, attachment: &Attachment, path: &VaultPath, number: u64) -> Result<bool> {
        if self.get_earlier_offset(attachment).is_none_or(|offset| number < offset) {
            return Ok(false);
        }
        // Since its last move, the vault has only the folder's empty directory.
        let move_number =
            self.vault().0.state.read().catalog.get_current(&attachment.path).map(|item| item.0.write_number);
        if move_number.is_some_and(|move_number| move_number <= number)
            || !has_file(self.vault().list_tree(path, Some(number)).await)?
        {
            return Ok(true);
        }
        let has_version = |mount: Mount| async move {
            let (path, number) = (mount.to_inner_path(path), mount.to_inner_number(number));
            Ok(number < mount.vault.refresh().await? && has_file(mount.vault.list_tree(&path, Some(number)).await)?)
        };
        match self.run_in_share(attachment, has_version).await {
            Ok(false) | Err(FileError::ShareEnded { .. }) => Ok(false),
            Ok(true) => Err(FileError::InvalidInput(format!(
                "version {number} of {path} is ambiguous since the shared folder {} has moved there; use {} for the \
                 folder's version, or {} for what had the path before",
                attachment.path,
                number + RENUMBERING_STEP,
                number + DISPLACED_NUMBERS.start
            ))),
            Err(error) => Err(error),
        }
    }

    /// Returns the version offset that `attachment` had before a move renumbered it, if one has.
    fn get_earlier_offset(&self, attachment: &Attachment) -> Option<u64> {
        self.get_version_offset(attachment).checked_sub(RENUMBERING_STEP)
    }

    fn get_version_offset(&self, attachment: &Attachment) -> u64 {
        self.vault().0.state.read().catalog.attachments.get_version_offset(attachment, self.is_own(attachment))
    }

    /// Tells the vault which paths its versions from before `share` have in the folder `attachment` now.
    fn load_share_changes<'a>(&'a self, attachment: &'a Attachment) -> BoxFuture<'a, Result<()>> {
        let load_changes = async {
            let (vault, id) = (self.vault(), attachment.share.get_id());
            if !self.is_own(attachment) {
                return Ok(());
            }
            vault.refresh_history().await?;
            let paths = &vault.0.get_history(&vault.0.state.read().catalog, &BTreeMap::new()).list_shared_paths(&id);
            let list_changes = |mount: Mount| async move {
                mount.vault.refresh_history().await?;
                Ok(mount.vault.0.state.read().catalog.list_share_changes(paths.clone()))
            };
            if paths.iter().any(|path| !path.is_root()) {
                let changes = self.run_in_share(attachment, list_changes).await?;
                Arc::make_mut(&mut vault.0.share_changes.lock()).insert(id, changes);
            }
            Ok(())
        };
        load_changes.boxed()
    }

    /// Runs `operation` in each of `attachments`.
    async fn run_in_shares<T: Send, Operation: Future<Output = Result<T>> + Send>(
        &self,
        attachments: Vec<Attachment>,
        operation: impl Fn(Mount) -> Operation + Sync,
    ) -> Partial<Vec<T>> {
        let operation = &operation;
        let run_operation = |attachment: Attachment| async move {
            self.run_in_share(&attachment, operation).await.map_err(|error| (attachment.path, error))
        };
        let results = stream::iter(attachments).map(run_operation).buffered(SHARE_CONCURRENCY).boxed();
        let (value, failures) = itertools::Itertools::partition_result(results.collect::<Vec<_>>().await.into_iter());
        Partial { value, failures }
    }
}

/// Returns true if the result of a listing has a file or link, or had one whose contents are deleted.
fn has_file(listing: Result<Vec<Item>>) -> Result<bool> {
    match listing {
        Err(FileError::NotFound { .. }) => Ok(false),
        Err(FileError::ContentDeleted { .. }) => Ok(true),
        listing => Ok(listing?.iter().any(|item| !item.node.is_directory())),
    }
}
