//! `put`, `get` and `sync` through shared folders.
//!
//! A transfer first runs in the bucket of its root. That pass reports each shared folder that no rule ignores as skipped, and
//! each of those then gets a transfer of its own.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::path::{Path, PathBuf};

use bucketlog_files::internal::{Result, ShareHost};
use bucketlog_files::{FileError, Mount, VaultPath};
use parking_lot::Mutex;

use crate::local::PathMapping;
use crate::{GetReport, PutReport, SkipReason, Skipped, SyncReport, SyncSession, Transfer, Vault};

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
}

/// The result of one kind of transfer.
trait Report: Sized {
    fn get_skipped(&mut self) -> &mut Vec<Skipped>;

    /// Makes the paths and versions those of the namespace.
    fn translate(self, mount: &Mount) -> Self;

    /// Adds the translated report of a shared folder.
    fn add_share(&mut self, other: Self);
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
        let put_tree = |mount: Mount, local: PathBuf, remote: VaultPath| async move {
            Vault::from_files(mount.vault).run_put(&local, &remote).await
        };
        self.run_transfer(local, remote, None, false, put_tree).await
    }

    /// Like [`Vault::run_get`]. With a `version`, each shared folder below `remote` that was attached by then fails.
    pub async fn run_get(&self, remote: &VaultPath, local: &Path, version: Option<u64>) -> Result<Transfer<GetReport>> {
        let get_tree = |mount: Mount, local: PathBuf, remote: VaultPath| async move {
            let version = version.map(|number| mount.to_inner_number(number));
            Vault::from_files(mount.vault).run_get(&remote, &local, version).await
        };
        self.run_transfer(local, remote, version, true, get_tree).await
    }

    /// `transfer` takes a local path and the corresponding path in the mount's bucket.
    async fn run_transfer<R: Report, Operation: Future<Output = Result<Transfer<R>>>>(
        &self,
        local: &Path,
        remote: &VaultPath,
        version: Option<u64>,
        is_download: bool,
        transfer: impl Fn(Mount, PathBuf, VaultPath) -> Operation,
    ) -> Result<Transfer<R>> {
        let transfer = &transfer;
        let run_mount = |mount: Mount, local: PathBuf, remote: VaultPath| async move {
            if mount.attachment.is_some() && is_download && remote == mount.get_root() {
                // A folder that is not accessible gets no directory.
                mount.vault.refresh().await?;
                let mode = self.vault().get_item(&remote).map(|item| item.node.mode);
                if !local.is_symlink() {
                    PathMapping::create_root(&local, &remote, mode)?;
                }
            }
            let Transfer { report, error } = transfer(mount.clone(), local, mount.to_inner_path(&remote)).await?;
            let error = match error {
                // The caller repeats the transfer in the new bucket.
                Some(error @ FileError::BucketReplaced { .. }) if mount.attachment.is_some() => return Err(error),
                error => error.map(|error| mount.to_outer_error(error)),
            };
            Ok(Transfer { report: report.translate(&mount), error })
        };
        let mut result = self.route(remote, version, |mount| run_mount(mount, local.into(), remote.clone())).await?;
        for Skipped { path: local, reason } in std::mem::take(result.report.get_skipped()) {
            let attachment =
                if let SkipReason::SharedFolder(path) = &reason { self.find_attachment(path) } else { None };
            let (SkipReason::SharedFolder(path), Some(attachment)) = (&reason, attachment) else {
                result.report.get_skipped().push(Skipped { path: local, reason });
                continue;
            };
            let share_result = match local.symlink_metadata() {
                _ if version.is_some() => Err(FileError::UnversionedShare { path: path.clone() }),
                // The root's folder was shared during the first pass. The root may be a file.
                _ if path == remote => {
                    self.run_in_share(&attachment, |mount| run_mount(mount, local.clone(), path.clone())).await
                }
                Err(_) if !is_download => continue,
                // The path is canonical below the transfer's root, so a link would lead out of that.
                metadata
                    if metadata.as_ref().is_ok_and(|item| !item.is_dir())
                        || local.ancestors().any(Path::is_symlink) =>
                {
                    Err(FileError::InvalidInput(format!("{path} is a shared folder, and this is not a directory")))
                }
                _ => self.run_in_share(&attachment, |mount| run_mount(mount, local.clone(), path.clone())).await,
            };
            match share_result {
                Ok(Transfer { mut report, error }) => {
                    result.report.get_skipped().append(report.get_skipped());
                    result.report.add_share(report);
                    result.error = result.error.or(error);
                }
                Err(FileError::ShareEnded { .. }) => {
                    result.report.get_skipped().push(Skipped { path: local, reason: SkipReason::ShareEnded });
                }
                Err(error) => {
                    result
                        .report
                        .get_skipped()
                        .push(Skipped { path: local, reason: SkipReason::Failed(error.to_string()) });
                    result.error.get_or_insert(error);
                }
            }
        }
        Ok(result)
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
        Self { namespace, directory, remote, is_continuous, sessions: Mutex::default() }
    }

    /// Like [`SyncSession::run_sync`]. A shared folder whose directory is missing is downloaded again, and loses nothing.
    pub async fn run_sync(&mut self) -> Result<Transfer<SyncReport>> {
        let Self { namespace, directory, remote, is_continuous, sessions } = &*self;
        let sync_directory = |mount: Mount, local: PathBuf, remote: VaultPath| async move {
            let mut session =
                SyncSession::new(&Vault::from_files(mount.vault.clone()), &local, &remote, *is_continuous);
            if let Some(previous) = sessions.lock().remove(&mount.get_root()) {
                session.continue_session(previous);
            }
            let result = session.run_sync().await;
            sessions.lock().insert(mount.get_root(), session);
            result
        };
        namespace.run_transfer(directory, remote, None, true, sync_directory).await
    }
}

impl Report for PutReport {
    fn get_skipped(&mut self) -> &mut Vec<Skipped> {
        &mut self.skipped
    }

    fn translate(self, mount: &Mount) -> Self {
        let conflicts = self.conflicts.iter().map(|conflict| mount.to_outer_conflict(conflict)).collect();
        let version = self.version.map(|number| mount.to_outer_number(number));
        Self { path: mount.to_outer_path(&self.path), version, conflicts, ..self }
    }

    fn add_share(&mut self, other: Self) {
        self.version = self.version.or(other.version);
        self.file_count += other.file_count;
        self.byte_count += other.byte_count;
        self.uploaded_bytes += other.uploaded_bytes;
        self.changed_count += other.changed_count;
        self.removed_count += other.removed_count;
        self.unseen_count += other.unseen_count;
        self.conflicts.extend(other.conflicts);
    }
}

impl Report for GetReport {
    fn get_skipped(&mut self) -> &mut Vec<Skipped> {
        &mut self.skipped
    }

    fn translate(self, _: &Mount) -> Self {
        self
    }

    fn add_share(&mut self, other: Self) {
        self.file_count += other.file_count;
        self.byte_count += other.byte_count;
        self.copies.extend(other.copies);
        self.kept.extend(other.kept);
    }
}

impl Report for SyncReport {
    fn get_skipped(&mut self) -> &mut Vec<Skipped> {
        &mut self.skipped
    }

    fn translate(mut self, mount: &Mount) -> Self {
        let lists = [&mut self.uploaded, &mut self.removed_remotely, &mut self.downloaded, &mut self.removed_locally];
        lists.into_iter().flatten().for_each(|path| *path = mount.to_outer_path(path));
        self.conflicts.iter_mut().for_each(|conflict| *conflict = mount.to_outer_conflict(conflict));
        self
    }

    fn add_share(&mut self, other: Self) {
        self.uploaded.extend(other.uploaded);
        self.removed_remotely.extend(other.removed_remotely);
        self.downloaded.extend(other.downloaded);
        self.removed_locally.extend(other.removed_locally);
        self.conflicts.extend(other.conflicts);
        self.kept.extend(other.kept);
    }
}
