//! A vault together with the state of its local directories.

use std::ops::Deref;
use std::sync::Arc;

use bucketlog_files::internal::{Result, get_version_2_name};
use bucketlog_files::{Attachment, EntryLog, Mount, VaultOptions};
use bucketlog_proof::BucketId;
use bucketlog_vault_core::{BucketAccess, Keys};
use parking_lot::Mutex;

use crate::removal_hooks::Hooks;
use crate::tree::{RemovalFilter, StateStore};

/// The files of one bucket, and their transfer to and from local directories. Clones share their state.
///
/// It has all methods of [`bucketlog_files::Vault`], and needs a tokio runtime.
#[derive(Clone)]
pub struct Vault(pub(crate) Shared);

#[derive(Clone)]
pub(crate) struct Shared {
    pub files: bucketlog_files::Vault,
    pub tree_states: Arc<StateStore>,
    pub scope: Arc<Scope>,
}

/// The role of a bucket in a transfer of a [`crate::Namespace`]. It is empty otherwise.
#[derive(Default)]
pub(crate) struct Scope {
    pub namespace: Option<bucketlog_files::Namespace>,
    /// `None` for the user's vault.
    pub attachment: Option<Attachment>,
    pub removal_filter: Option<Arc<Mutex<RemovalFilter>>>,
}

impl Shared {
    /// Returns the ID of the shared folder, or `None` for the user's vault.
    pub fn get_share_id(&self) -> Option<BucketId> {
        self.scope.attachment.as_ref().map(|attachment| attachment.share.get_id())
    }

    /// Returns the vault to which this bucket is attached, or else this one.
    pub fn get_root_vault(&self) -> Vault {
        let namespace = self.scope.namespace.as_ref().filter(|_| self.scope.attachment.is_some());
        namespace.map_or_else(|| Vault(self.clone()), |namespace| Vault::from_files(namespace.vault().clone()))
    }
}

impl Vault {
    /// Opens the files in `log`, which is a `Bucket` or an `Archive` of the SDK. It reads only the local cache.
    pub async fn open(log: impl EntryLog, keys: &Keys, access: &BucketAccess, options: VaultOptions) -> Result<Self> {
        let files = bucketlog_files::Vault::open(log, keys, access, options).await?;
        let bucketlog_files::internal::Shared { log, options, bucket, removal_hooks, .. } = &*files.0;
        let state_directory = options.state_directory.as_deref().filter(|_| !log.is_archive());
        let is_owner = access.owner == keys.owner_key();
        let has_version_2_cache =
            state_directory.is_some_and(|directory| directory.join(get_version_2_name(bucket)).exists());
        let tree_states = Arc::new(StateStore::new(options, &**log, &access.owner, is_owner, has_version_2_cache));
        removal_hooks.get_or_init(|| Box::new(Hooks { store: tree_states.clone() }));
        Ok(Self::from_parts(files, tree_states))
    }

    /// Calls [`bucketlog_files::Vault::close`].
    pub async fn close(self) {
        self.0.files.close().await;
    }

    /// `files` must be from [`Self::open`], or a shared folder of such a vault.
    pub(crate) fn from_files(files: bucketlog_files::Vault) -> Self {
        let tree_states = Hooks::from_vault(&files).store.clone();
        Self::from_parts(files, tree_states)
    }

    pub(crate) fn from_mount(
        namespace: &bucketlog_files::Namespace,
        Mount { vault, attachment, .. }: Mount,
        removal_filter: Option<Arc<Mutex<RemovalFilter>>>,
    ) -> Self {
        let scope = Arc::new(Scope { namespace: Some(namespace.clone()), attachment, removal_filter });
        Self(Shared { scope, ..Self::from_files(vault).0 })
    }

    pub(crate) fn from_parts(files: bucketlog_files::Vault, tree_states: Arc<StateStore>) -> Self {
        Self(Shared { files, tree_states, scope: Arc::default() })
    }

    pub(crate) async fn run_blocking<T: Send + 'static>(&self, task: impl FnOnce(&Shared) -> T + Send + 'static) -> T {
        let shared = self.0.clone();
        bucketlog_runtime::run_blocking(move || task(&shared)).await
    }
}

impl Deref for Vault {
    type Target = bucketlog_files::Vault;

    fn deref(&self) -> &Self::Target {
        &self.0.files
    }
}

impl Deref for Shared {
    type Target = bucketlog_files::internal::Shared;

    fn deref(&self) -> &Self::Target {
        &self.files.0
    }
}
