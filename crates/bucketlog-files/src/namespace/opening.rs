//! Opens the bucket of a shared folder, and opens it again after an import or a change of the user's key.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_client::{Bucket, Client, Error, ErrorKind};
use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::market::Agreement;
use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::{BucketId, Policy, PublicKey};
use bucketlog_runtime::time::{sleep, timeout};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use parking_lot::Mutex;

use super::{LEDGER_TIMEOUT, Mount, Namespace, ShareHost};
use crate::catalog::AttachmentChange;
use crate::error::{FileError, Result};
use crate::{Attachment, BucketAccess, Share, Vault, VaultOptions, VaultPath};

/// How often an operation in a shared folder runs, if the bucket or the key keeps changing.
const MAX_RUN_COUNT: usize = 3;
/// No primary answers for a deleted bucket, so after this time the ledger is asked too.
const DELETION_CHECK_DELAY: Duration = Duration::from_millis(500);

pub(super) enum ShareSource {
    Network(Client),
    Host(Box<dyn ShareHost>),
    #[cfg(not(target_family = "wasm"))]
    Archive(bucketlog_client::Archive),
}

/// The state of one shared folder in this process.
#[derive(Default)]
pub(super) struct ShareSlot {
    mount: Mutex<Option<Mount>>,
    /// Held while the bucket is opened.
    opening_lock: tokio::sync::Mutex<()>,
}

impl Namespace {
    /// Runs `operation` in the shared folder `attachment`, as [`Self::route`] does.
    pub async fn run_in_share<T, Operation: Future<Output = Result<T>>>(
        &self,
        attachment: &Attachment,
        operation: impl Fn(Mount) -> Operation,
    ) -> Result<T> {
        let mut mount = self.open_share(attachment).await?;
        for _ in 1..MAX_RUN_COUNT {
            let result = tokio::select! {
                biased;
                result = operation(mount.clone()) => result,
                error = detect_deletion(&mount).boxed() => Err(error),
            };
            match result {
                Err(error) => {
                    let result = self.recover_share(attachment, mount.clone(), error).await;
                    mount = result.map_err(|error| mount.convert_replacement(error))?;
                }
                result => return result,
            }
        }
        operation(mount.clone()).await.map_err(|error| mount.to_outer_error(error))
    }

    /// Returns the user's identity, which other users need to share a folder.
    pub fn get_identity(&self) -> PublicKey {
        self.0.keys.owner_key()
    }

    /// Returns the buckets of the cached vault's shared folders that can be opened, such as for their receipts.
    pub async fn open_share_buckets(&self) -> Vec<Bucket> {
        let attachments = self.list_attachments(&VaultPath::default());
        let open_share = |attachment| async move {
            match self.find_open_share(attachment) {
                Some(mount) => Ok(mount),
                None if self.vault().get_late_write_queue().is_some() => self.open_share(attachment).await,
                // The copy of late writes names those that it omits only once, and this call drops errors.
                None => self.create_mount(attachment, attachment.share.access.bucket_index).boxed().await,
            }
        };
        let mounts =
            join_all(attachments.iter().map(|attachment| timeout(LEDGER_TIMEOUT, open_share(attachment)))).await;
        mounts.into_iter().flatten().flatten().filter_map(|mount| mount.bucket).collect()
    }

    /// Returns the vault's `bucket`, the shared folders that can be opened, and their owners' other buckets that have receipts.
    pub async fn open_buckets_with_receipts(&self, bucket: &Bucket) -> Result<Vec<Bucket>> {
        let mut buckets = bucket.open_buckets_with_receipts().await?;
        let mut owners = BTreeSet::from([bucket.record().owner]);
        for share in self.open_share_buckets().await {
            let is_new_owner = owners.insert(share.record().owner);
            buckets.extend(if is_new_owner { share.open_buckets_with_receipts().await? } else { vec![share] });
        }
        Ok(buckets.into_iter().unique_by(Bucket::id).collect())
    }

    pub(super) fn get_client(&self) -> Result<&Client> {
        match &self.0.source {
            ShareSource::Network(client) => Ok(client),
            ShareSource::Host(_) => Err(FileError::InvalidInput("this namespace has no network".into())),
            #[cfg(not(target_family = "wasm"))]
            ShareSource::Archive(_) => Err(FileError::InvalidInput("an archive cannot be changed".into())),
        }
    }

    pub(crate) fn list_open_shares(&self) -> Vec<Mount> {
        self.0.slots.lock().values().filter_map(|slot| slot.mount.lock().clone()).collect()
    }

    /// Returns the open bucket of `attachment`, without a request.
    pub(super) fn find_open_share(&self, attachment: &Attachment) -> Option<Mount> {
        let mount = self.get_slot(attachment).mount.lock().clone();
        // The vault records a new bucket index only after the mount has it.
        let is_current = |mount: &Mount| {
            mount.attachment.as_ref().is_some_and(|opened| {
                (&opened.path, opened.number, &opened.share.file_keys)
                    == (&attachment.path, attachment.number, &attachment.share.file_keys)
            })
        };
        mount.filter(is_current).filter(|mount| mount.version_offset == self.get_version_offset(attachment))
    }

    /// It needs the network only if this device has not opened the bucket before.
    fn open_share<'a>(&'a self, attachment: &'a Attachment) -> BoxFuture<'a, Result<Mount>> {
        let open_mount = async {
            let slot = self.get_slot(attachment);
            let _guard = slot.opening_lock.lock().await;
            match self.find_open_share(attachment) {
                Some(mount) => Ok(mount),
                None => self.reopen_share(attachment, attachment.share.access.bucket_index).await,
            }
        };
        open_mount.boxed()
    }

    /// Returns the bucket of `attachment` if its files can be listed without a request.
    pub(crate) async fn open_cached_share(&self, attachment: &Attachment) -> Option<Mount> {
        let mount = timeout(LEDGER_TIMEOUT, self.open_share(attachment)).await.ok()?.ok()?;
        mount.vault.load_cache().await.ok()?;
        mount.vault.0.has_catalog.load(Ordering::Relaxed).then_some(mount)
    }

    fn get_slot(&self, attachment: &Attachment) -> Arc<ShareSlot> {
        self.0.slots.lock().entry(attachment.share.get_id()).or_default().clone()
    }

    /// Returns the mount in which to repeat an operation that has failed with `error`, or else the error to report.
    fn recover_share<'a>(
        &'a self,
        attachment: &'a Attachment,
        mount: Mount,
        error: FileError,
    ) -> BoxFuture<'a, Result<Mount>> {
        let recover = async move {
            if matches!(&self.0.source, ShareSource::Host(host) if host.open_log(&attachment.share.access).is_none()) {
                return Err(FileError::ShareEnded { path: attachment.path.clone() });
            }
            let Some(bucket) = &mount.bucket else { return Err(mount.to_outer_error(error)) };
            // The index in `error` is another bucket's if the operation uses two.
            if let FileError::BucketReplaced { .. } = error {
                return self.follow_import(attachment, mount.bucket_index).await;
            }
            let lacks_access = error.is_unauthorized() || matches!(error, FileError::MissingKey { .. });
            if !lacks_access && !matches!(&error, FileError::Client(cause) if cause.kind() == ErrorKind::Unavailable) {
                return Err(mount.to_outer_error(error));
            }
            let (path, index) = (attachment.path.clone(), mount.bucket_index);
            // No primary answers for a deleted bucket.
            match timeout(LEDGER_TIMEOUT, bucket.client().get_agreement(bucket.id())).await {
                Ok(Ok(Agreement { successor_index: Some(successor), .. })) if successor != index => {
                    let result = self.follow_import(attachment, index).await;
                    // The import may have copied the operation's record.
                    return result.and_then(|mount| if error.is_unconfirmed_change() { Err(error) } else { Ok(mount) });
                }
                Ok(Ok(agreement)) if agreement.is_closed => return Err(FileError::ShareEnded { path }),
                _ if !lacks_access || self.is_own(attachment) => return Err(error),
                _ => {}
            }
            // One of the user's devices may have been revoked, by a command that has not reached this bucket.
            self.update_share_keys(attachment).await?;
            let previous_key = mount.vault.0.signing_key.public_key();
            let mount = self.reopen_share(attachment, index).await?;
            let key = mount.vault.0.signing_key.public_key();
            let policy = match mount.bucket.as_ref().unwrap_or(bucket).get_policy().await.map_err(FileError::from) {
                Err(cause) if cause.is_unauthorized() => Policy::default(),
                result => result?,
            };
            match policy.get_access(&key) {
                // An import may have ended since the first request to the ledger.
                None => match timeout(LEDGER_TIMEOUT, bucket.client().get_agreement(bucket.id())).await {
                    Ok(Ok(Agreement { successor_index: Some(successor), .. })) if successor != index => {
                        self.follow_import(attachment, index).await
                    }
                    _ => Err(FileError::ShareEnded { path }),
                },
                Some(KeyAccess::Read) if error.is_unauthorized() && key == previous_key => {
                    Err(FileError::ReadOnlyShare { path })
                }
                Some(_) => Ok(mount),
            }
        };
        recover.boxed()
    }

    /// Opens the last successor of the share's bucket `previous_index`, and records it in the vault if that is possible.
    async fn follow_import(&self, attachment: &Attachment, previous_index: u32) -> Result<Mount> {
        let access = &attachment.share.access;
        let key = self.load_share_keys(access, true).await?.signing_key().clone();
        let bucket_index = self.get_client()?.follow_successors(&access.owner, previous_index, &key).await?;
        if get_first_index(bucket_index) != get_first_index(previous_index) {
            return Err(FileError::ShareEnded { path: attachment.path.clone() });
        } else if bucket_index == previous_index {
            return Err(FileError::ShareReplaced { path: attachment.path.clone() });
        }
        let share = Share { access: BucketAccess { bucket_index, ..access.clone() }, ..attachment.share.clone() };
        let change = AttachmentChange::Add { share, path: attachment.path.clone() };
        if self.vault().list_shares().contains(attachment)
            && let Err(error) = self.change_attachments([change]).await
        {
            tracing::warn!(%error, "cannot record the new bucket of a shared folder");
        }
        self.reopen_share(attachment, bucket_index).await
    }

    async fn reopen_share(&self, attachment: &Attachment, bucket_index: u32) -> Result<Mount> {
        let mount = self.create_mount(attachment, bucket_index).await?;
        Box::pin(self.copy_late_folder_changes(&mount)).await?;
        *self.get_slot(attachment).mount.lock() = Some(mount.clone());
        Ok(mount)
    }

    async fn create_mount(&self, attachment: &Attachment, mut bucket_index: u32) -> Result<Mount> {
        let Share { access, file_keys } = &attachment.share;
        let file_keys = Some(file_keys.clone()).filter(|keys| !keys.is_empty());
        let allows_replaced_bucket = self.vault().0.options.allows_replaced_bucket && self.is_own(attachment);
        let options = VaultOptions { file_keys, allows_replaced_bucket, ..self.vault().0.options.clone() };
        let queue = self.vault().0.queue.as_ref().map(|queue| queue.select_share(self, attachment));
        let (vault, bucket) = match &self.0.source {
            ShareSource::Host(host) => {
                let log =
                    host.open_log(access).ok_or_else(|| FileError::ShareEnded { path: attachment.path.clone() })?;
                (Vault::open_with_queue(log, &self.0.keys, access, options, queue).await?, None)
            }
            ShareSource::Network(client) => {
                let keys = self.load_share_keys(access, false).await?;
                let open_bucket =
                    |index| client.open_bucket(BucketId::derive(&access.owner, index), keys.signing_key());
                let mut result = open_bucket(bucket_index).await;
                // An import has brought the vault from another network, where the share had more buckets.
                if matches!(result, Err(Error::BucketNotFound { .. })) {
                    bucket_index = get_first_index(bucket_index);
                    result = open_bucket(bucket_index).await;
                }
                let bucket = result.map_err(|error| match error {
                    Error::BucketNotFound { .. } => FileError::ShareEnded { path: attachment.path.clone() },
                    error => error.into(),
                })?;
                let access = BucketAccess { bucket_index, ..access.clone() };
                (Vault::open_with_queue(Box::new(bucket.clone()), &keys, &access, options, queue).await?, Some(bucket))
            }
            #[cfg(not(target_family = "wasm"))]
            ShareSource::Archive(archive) => {
                let path = attachment.path.clone();
                let is_share = |index: &u32| get_first_index(*index) == get_first_index(access.bucket_index);
                bucket_index = match archive.list_share_indexes().into_iter().find(is_share) {
                    _ if !self.is_own(attachment) => return Err(FileError::ShareEnded { path }),
                    None => return Err(FileError::InvalidInput(format!("the archive lacks the shared folder {path}"))),
                    Some(index) => index,
                };
                let access = BucketAccess { bucket_index, ..access.clone() };
                (Vault::open(archive.open_share(bucket_index)?, &self.0.keys, &access, options).await?, None)
            }
        };
        let version_offset = self.get_version_offset(attachment);
        let mount = Mount { vault, attachment: Some(attachment.clone()), bucket, bucket_index, version_offset };
        if self.vault().0.allows_lost_entries.load(Ordering::Relaxed) {
            mount.vault.allow_lost_entries();
        }
        if let Some(hooks) = self.vault().0.removal_hooks.get() {
            hooks.prepare_share(self.vault(), &mount.vault, attachment);
        }
        Ok(mount)
    }
}

/// Returns an error if the bucket has never answered this process and the ledger shows it deleted. Otherwise it never returns.
async fn detect_deletion(mount: &Mount) -> FileError {
    sleep(DELETION_CHECK_DELAY).await;
    let has_answered = mount.vault.0.key_confirmation.lock().is_some();
    if let Some(bucket) = mount.bucket.as_ref().filter(|_| !has_answered)
        && let Ok(agreement @ Agreement { is_closed: true, .. }) = bucket.client().get_agreement(bucket.id()).await
    {
        return match agreement.successor_index.filter(|index| *index != mount.bucket_index) {
            Some(bucket_index) => FileError::BucketReplaced { bucket_index },
            None => FileError::ShareEnded { path: mount.get_root() },
        };
    }
    std::future::pending().await
}
