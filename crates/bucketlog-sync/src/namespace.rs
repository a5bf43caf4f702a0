//! `put`, `get` and `sync` through shared folders.

mod report;
mod transfer;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::path::{Path, PathBuf};

use bucketlog_files::internal::{Result, ShareHost};
use bucketlog_files::{Mount, VaultPath};
use parking_lot::Mutex;

use self::transfer::{NamespaceTransfer, WatchedRemovals};
use crate::{GetReport, PutReport, SyncReport, SyncSession, Transfer, Vault};

/// A vault with its shared folders, and their transfer to and from local directories. Clones share their state.
///
/// It has all methods of [`bucketlog_files::Namespace`].
#[derive(Clone)]
pub struct Namespace(bucketlog_files::Namespace);

/// Like [`SyncSession`], for a [`Namespace`].
pub struct NamespaceSyncSession {
    namespace: Namespace,
    directory: PathBuf,
    remote: VaultPath,
    is_continuous: bool,
    /// By the root of their bucket.
    sessions: Mutex<BTreeMap<VaultPath, SyncSession>>,
    removals: WatchedRemovals,
}

impl Namespace {
    /// Calls [`bucketlog_files::Namespace::new`].
    pub fn new(vault: Vault, client: bucketlog_client::Client, keys: bucketlog_vault_core::Keys) -> Self {
        Self(bucketlog_files::Namespace::new(vault.0.files, client, keys))
    }

    /// Calls [`bucketlog_files::Namespace::from_archive`].
    pub fn from_archive(vault: Vault, archive: bucketlog_client::Archive, keys: bucketlog_vault_core::Keys) -> Self {
        Self(bucketlog_files::Namespace::from_archive(vault.0.files, archive, keys))
    }

    /// Calls [`bucketlog_files::Namespace::with_host`].
    #[doc(hidden)]
    pub fn with_host(vault: Vault, host: impl ShareHost, keys: bucketlog_vault_core::Keys) -> Self {
        Self(bucketlog_files::Namespace::with_host(vault.0.files, host, keys))
    }

    /// Calls [`bucketlog_files::Namespace::close`].
    pub async fn close(self) {
        self.0.close().await;
    }

    /// Like [`Vault::run_put`]. It leaves a shared folder as it is if `local` lacks its directory.
    pub async fn run_put(&self, local: &Path, remote: &VaultPath) -> Result<Transfer<PutReport>> {
        let put_tree =
            |vault: Vault, _, local: PathBuf, remote: VaultPath| async move { vault.run_put(&local, &remote).await };
        NamespaceTransfer::new(self, local, remote, None, false, put_tree).run_buckets(None).await
    }

    /// Like [`Vault::run_get`]. With a `version`, each shared folder below `remote` that was attached by then fails.
    pub async fn run_get(&self, remote: &VaultPath, local: &Path, version: Option<u64>) -> Result<Transfer<GetReport>> {
        let get_tree = |vault: Vault, mount: Mount, local: PathBuf, remote: VaultPath| async move {
            vault.run_get(&remote, &local, version.map(|number| mount.to_inner_number(number))).await
        };
        NamespaceTransfer::new(self, local, remote, version, true, get_tree).run_buckets(None).await
    }
}

impl Deref for Namespace {
    type Target = bucketlog_files::Namespace;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl NamespaceSyncSession {
    /// Like [`SyncSession::new`].
    pub fn new(namespace: &Namespace, directory: &Path, remote: &VaultPath, is_continuous: bool) -> Self {
        let (namespace, directory, remote) = (namespace.clone(), directory.into(), remote.clone());
        Self {
            namespace,
            directory,
            remote,
            is_continuous,
            sessions: Mutex::default(),
            removals: WatchedRemovals::default(),
        }
    }

    /// Like [`SyncSession::run_sync`]. A shared folder whose directory is missing is downloaded again, and loses nothing.
    pub async fn run_sync(&mut self) -> Result<Transfer<SyncReport>> {
        let Self { namespace, directory, remote, is_continuous, sessions, removals } = self;
        let (sessions, is_continuous) = (&*sessions, *is_continuous);
        let sync_directory = |vault: Vault, mount: Mount, local: PathBuf, remote: VaultPath| async move {
            let mut session = SyncSession::new(&vault, &local, &remote, is_continuous);
            if let Some(previous) = sessions.lock().remove(&mount.get_root()) {
                session.continue_session(previous);
            }
            let result = session.run_sync().await;
            sessions.lock().insert(mount.get_root(), session);
            result
        };
        let transfer = NamespaceTransfer::new(namespace, directory, remote, None, true, sync_directory);
        transfer.run_buckets(is_continuous.then_some(removals)).await
    }
}
