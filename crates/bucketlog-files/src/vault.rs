//! The handle of a vault, and the state that its clones share.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bucketlog_proof::random::generate_u64;
use bucketlog_proof::{BucketId, Digest, SigningKey, decode, encode};
use bucketlog_runtime::time::{Instant, sleep_until};
use bucketlog_state::{Durability, StateError, StateStore};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use super::cache::Cache;
use super::catalog::{Attachment, Catalog, History, RecordOutcome, ShareChanges};
use super::devices::get_device_prefix;
use super::discovery::ReplayDepth;
use super::document::EditPaths;
use super::error::{FileError, Result};
use super::internal::RemovalHooks;
use super::keyring::Keyring;
use super::queue::Queue;
use super::replica::Replica;
use super::request::SharedRequest;
use super::writer::{KeyConfirmation, OwnEntries};
use super::{EditId, EntryLog, Item, StoredEntry, VaultOptions, VaultPath, Version, VersionState};
use crate::cache::ImportedPacks;
use crate::{BlobCipher, BucketAccess, Keys};

/// A successor on the ledger adds no entry to the log, so an idle device asks for a fresh head this often.
const SUCCESSOR_CHECK_INTERVAL: Duration = Duration::from_secs(300);
const DEVICE_KEY: &str = "device";

/// The files of one bucket. Clones share their state. Natively it needs a tokio runtime.
///
/// A read starts from a fresh checkpoint, so it reflects all changes that any device saw saved. The exceptions are
/// [`Self::open_document`] and [`Self::list_documents`], which use the cache.
#[derive(Clone)]
pub struct Vault(#[doc(hidden)] pub Arc<Shared>);

/// The file bytes that a [`Vault`] has processed and planned since it was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Bytes that are uploaded, downloaded or found unchanged.
    pub completed_bytes: u64,
    /// The same with the remaining bytes of running operations.
    pub total_bytes: u64,
}

#[doc(hidden)]
pub struct Shared {
    pub log: Box<dyn EntryLog>,
    pub options: VaultOptions,
    pub removal_hooks: OnceLock<Box<dyn RemovalHooks>>,
    pub(crate) signing_key: SigningKey,
    /// This profile's [`Version::device`].
    pub device: u64,
    /// The cipher of [`BucketAccess::data_key`].
    pub(crate) data_cipher: BlobCipher,
    pub bucket: BucketId,
    pub(crate) queue: Option<Queue>,
    pub(crate) edit_paths: Mutex<EditPaths>,
    /// The last ID that this handle has used for each path, outside documents.
    pub(crate) editors: Mutex<BTreeMap<VaultPath, Arc<tokio::sync::Mutex<EditId>>>>,
    /// Each append of a pack or record shares it, and the repeat of a conditional commit holds it exclusively.
    pub(crate) append_lock: tokio::sync::RwLock<()>,
    /// Held during the conditional commit of a queued edit in a shared folder.
    pub(crate) shared_edit_lock: tokio::sync::Mutex<()>,
    /// The trees that this handle is moving to another bucket. Their edits wait, and then follow.
    pub(crate) suspended_roots: Mutex<Vec<VaultPath>>,
    /// Each attempt to save an edit shares it, so that a move can wait for those that are running.
    pub(crate) flush_lock: tokio::sync::RwLock<()>,
    /// The queued edits that this handle is saving. An entry is true once a primary has acknowledged its record.
    pub(crate) flushed_edits: tokio::sync::watch::Sender<BTreeMap<EditId, bool>>,
    /// The keyring of an empty log.
    pub(crate) initial_keyring: Keyring,
    /// True if a metadata entry of the log is known to have the owner key.
    pub(crate) has_owner_key: AtomicBool,
    /// A size up to which a fresh head has shown that the log has no policy entry.
    pub(crate) unshared_size: AtomicU64,
    pub cache: Cache,
    pub(crate) version_2_cache: Cache,
    /// True once `state` is from a replay or from the cache. Until then, its empty catalog says nothing about the bucket.
    pub(crate) has_catalog: AtomicBool,
    /// True once this handle has removed what earlier releases cached and the index has replaced.
    pub(crate) is_cache_migrated: AtomicBool,
    /// It outlasts a call of [`Vault::wait_for_change`], so that restarts do not delay the check.
    pub(crate) successor_check_time: Mutex<Instant>,
    /// The earliest time at which a slow append asks for a fresh head.
    pub(crate) append_check_time: Mutex<Instant>,
    /// Changes whenever an operation of this handle has found that the bucket has a successor.
    pub(crate) replacement_notices: tokio::sync::watch::Sender<()>,
    /// True while `state` is from `version_2_cache`. It serves offline reads, and the next replay starts anew.
    pub(crate) is_unverified: AtomicBool,
    /// The record of the latest snapshot whose entries are known to be cached.
    pub(crate) cached_snapshot: Mutex<Option<u64>>,
    pub state: RwLock<Replica>,
    /// A [`crate::Namespace`] loads these from its own shared folders before it uses their files' earlier versions.
    pub(crate) share_changes: Mutex<Arc<BTreeMap<BucketId, ShareChanges>>>,
    /// See [`Vault::allow_lost_entries`].
    pub(crate) allows_lost_entries: AtomicBool,
    /// True if the bucket is replaced, so that any pack is read from the cache if that has it.
    pub(crate) prefers_cached_packs: AtomicBool,
    /// True if the key is not the owner's, and so cannot read the bucket once an import has replaced it.
    pub(crate) is_guest: bool,
    pub(crate) imported_packs: tokio::sync::Mutex<Option<ImportedPacks>>,
    pub(crate) depth: Mutex<ReplayDepth>,
    pub(crate) key_confirmation: Mutex<Option<KeyConfirmation>>,
    pub(crate) own_entries: Mutex<OwnEntries>,
    /// The outcomes of this device's records, by sequence number.
    pub(crate) outcomes: Mutex<BTreeMap<u64, RecordOutcome>>,
    /// While it is positive, another device seems to be uploading, so a scan asks for lengths before blobs.
    pub(crate) length_request_credit: AtomicI64,
    /// The [`EntryLog::get_known_byte_count`] of a log size that the replica has reached.
    pub(crate) replayed_byte_count: AtomicU64,
    pub completed_bytes: AtomicU64,
    pub total_bytes: AtomicU64,
    /// Held while [`Replica::log_size`] advances.
    pub(crate) replay_lock: tokio::sync::Mutex<()>,
    /// These four make parallel operations share one key request, reserve, snapshot or collection.
    pub(crate) key_lock: SharedRequest,
    pub(crate) reserve_lock: SharedRequest,
    pub(crate) snapshot_lock: tokio::sync::Mutex<()>,
    pub(crate) collection_lock: tokio::sync::Mutex<()>,
    /// The chunks that each running stream has uploaded or reuses.
    pub(crate) running_streams: Mutex<Vec<Weak<Mutex<HashSet<Digest>>>>>,
    /// The result of [`Vault::fetch_accepted_loss_size`].
    pub(crate) accepted_loss_size: OnceLock<u64>,
    /// Each running deletion holds a clone.
    pub(crate) deletion_token: Arc<()>,
}

impl Vault {
    /// Opens the files in `log`, which is a `Bucket` or an `Archive` of the SDK. It reads only the local cache.
    pub async fn open(log: impl EntryLog, keys: &Keys, access: &BucketAccess, options: VaultOptions) -> Result<Self> {
        let queue = Queue::new(&options, keys, access, log.get_network_id()).filter(|_| !log.is_archive());
        Self::open_with_queue(Box::new(log), keys, access, options, queue).await
    }

    pub(super) async fn open_with_queue(
        log: Box<dyn EntryLog>,
        keys: &Keys,
        access: &BucketAccess,
        options: VaultOptions,
        queue: Option<Queue>,
    ) -> Result<Self> {
        let bucket = log.get_bucket_id().unwrap_or(access.bucket());
        let mut keyring = match log.get_network_id() {
            Some(network) => Keyring::for_bucket(keys, access, &network, bucket),
            None => Keyring::new(keys, access),
        };
        if let Some(blob) = options.file_keys.clone() {
            keyring.add_shared_keys(blob.into());
        }
        let store = if log.is_archive() { None } else { options.open_cache_store().await? };
        let cache = Cache::new(store.clone(), log.get_network_id(), &bucket);
        let version_2_cache = Cache::new_version_2(store.clone(), &bucket);
        let (device, has_owner_key) = tokio::join!(load_device(store.as_deref(), keys), cache.has_owner_key());
        let vault = Self(Arc::new(Shared {
            removal_hooks: OnceLock::new(),
            log,
            bucket,
            queue,
            edit_paths: Mutex::default(),
            editors: Mutex::default(),
            append_lock: Default::default(),
            shared_edit_lock: Default::default(),
            suspended_roots: Mutex::default(),
            flush_lock: Default::default(),
            flushed_edits: Default::default(),
            options,
            signing_key: keys.signing_key().clone(),
            device,
            data_cipher: BlobCipher::new(access),
            state: RwLock::new(Replica::new(keyring.clone())),
            share_changes: Mutex::default(),
            initial_keyring: keyring,
            has_owner_key: has_owner_key.into(),
            unshared_size: AtomicU64::new(0),
            cache,
            version_2_cache,
            has_catalog: AtomicBool::new(false),
            is_cache_migrated: AtomicBool::new(false),
            successor_check_time: Mutex::new(Instant::now() + SUCCESSOR_CHECK_INTERVAL),
            append_check_time: Mutex::new(Instant::now()),
            replacement_notices: Default::default(),
            is_unverified: AtomicBool::new(false),
            cached_snapshot: Mutex::default(),
            allows_lost_entries: AtomicBool::new(false),
            prefers_cached_packs: AtomicBool::new(false),
            is_guest: keys.owner_key() != access.owner,
            imported_packs: tokio::sync::Mutex::default(),
            depth: Mutex::new(ReplayDepth::Current),
            key_confirmation: Mutex::default(),
            own_entries: Mutex::default(),
            outcomes: Mutex::default(),
            length_request_credit: AtomicI64::new(0),
            replayed_byte_count: AtomicU64::new(0),
            completed_bytes: AtomicU64::new(0),
            total_bytes: AtomicU64::new(0),
            replay_lock: tokio::sync::Mutex::default(),
            key_lock: SharedRequest::default(),
            reserve_lock: SharedRequest::default(),
            snapshot_lock: tokio::sync::Mutex::default(),
            collection_lock: tokio::sync::Mutex::default(),
            running_streams: Mutex::default(),
            accepted_loss_size: OnceLock::new(),
            deletion_token: Arc::default(),
        }));
        // The next refresh repairs a damaged cache. Until then, the reads that depend on it fail.
        vault.load_cache().await.ok();
        Ok(vault)
    }

    /// Lists `path` and everything below it, parents first, as of the version number `version` or now.
    pub async fn list_tree(&self, path: &VaultPath, version: Option<u64>) -> Result<Vec<Item>> {
        self.refresh().await?;
        let is_selected = |item: Item| !item.node.is_directory() && Some(item.version) <= version;
        if let Some(version) = version.filter(|_| !self.get_item(path).is_some_and(is_selected)) {
            self.refresh_history().await?;
            if let Some(path) = self.0.state.read().catalog.list_incomplete_directories(path, version).pop() {
                return Err(FileError::ContentDeleted { path, version });
            }
        }
        self.0.list_replayed_tree(path, version)
    }

    /// Returns `path` as of the last [`Self::refresh`] or write. It sends no request, and the root is no item.
    pub fn get_item(&self, path: &VaultPath) -> Option<Item> {
        let state = self.0.state.read();
        let (version, node) = state.catalog.get_current(path)?;
        Some(Item { path: path.clone(), version: version.number, node: node.clone() })
    }

    /// Like [`Self::get_item`], for each child of `directory`.
    pub fn list_children(&self, directory: &VaultPath) -> Vec<Item> {
        let state = self.0.state.read();
        let children = state.catalog.walk_tree(directory).filter(|(path, _)| path.parent().as_ref() == Some(directory));
        let to_item = |(path, versions): (&VaultPath, &Vec<Version>)| {
            let version = versions.last()?;
            Some(Item { path: path.clone(), version: version.number, node: version.node()?.clone() })
        };
        children.filter_map(to_item).collect()
    }

    /// Lists the versions of `path` and of everything that was ever below it, also under earlier names, oldest first.
    pub async fn list_history(&self, path: &VaultPath) -> Result<Vec<(VaultPath, Version)>> {
        self.refresh_history().await?;
        let (mut history, share_changes) = (Vec::new(), self.0.get_share_changes());
        let catalog = &self.0.state.read().catalog;
        for (path, version) in self.0.get_history(catalog, &share_changes).list_versions(path) {
            // A delete entry is valid even if the record that discarded these versions is not.
            let is_deleted = version.node().is_some_and(|node| !catalog.chunks.has_content(node))
                && catalog.get_versions(path).last() != Some(version);
            let state = if is_deleted { VersionState::Discarded } else { version.state.clone() };
            history.push((path.clone(), Version { state, ..version.clone() }));
        }
        if history.is_empty() && !path.is_root() {
            return Err(FileError::NotFound { path: path.clone() });
        }
        Ok(history)
    }

    /// Returns once the log has an entry that no operation of this handle has reflected yet, or the ledger names a
    /// successor of the bucket.
    pub async fn wait_for_change(&self) -> Result<()> {
        let (log, log_size) = (&self.0.log, self.0.state.read().log_size);
        let wait_for_successor = async {
            let mut notices = self.0.replacement_notices.subscribe();
            loop {
                let check_time = *self.0.successor_check_time.lock();
                tokio::select! {
                    () = sleep_until(check_time) => {}
                    _ = notices.changed() => {}
                }
                let head = log.fetch_head().await;
                *self.0.successor_check_time.lock() = Instant::now() + SUCCESSOR_CHECK_INTERVAL;
                // Without a majority of the primaries, the successor is reported as an error.
                let successor_index = head.map(|head| head.successor_index).map_err(FileError::from);
                if matches!(successor_index, Ok(Some(_)) | Err(FileError::BucketReplaced { .. })) {
                    return None;
                }
            }
        };
        let entry = tokio::select! {
            biased;
            entry = log.receive_entry(log_size) => entry?,
            entry = wait_for_successor => entry,
        };
        if let Some(entry) = entry {
            self.cache_entry(entry).await;
        }
        Ok(())
    }

    /// Lists the shared folders as of the last [`Self::refresh`], also those that are not attached yet.
    pub fn list_shares(&self) -> Vec<Attachment> {
        self.0.state.read().catalog.attachments.list_shares().cloned().collect()
    }

    /// Fails with [`FileError::Attached`] if `path` is in a shared folder, as of the last replay.
    #[doc(hidden)]
    pub fn check_detached(&self, path: &VaultPath) -> Result<()> {
        let state = self.0.state.read();
        let attachment = state.catalog.attachments.find_enclosing(path);
        attachment.map_or(Ok(()), |attachment| Err(FileError::Attached { path: attachment.path.clone() }))
    }

    /// Returns the progress of all transfers.
    pub fn get_progress(&self) -> Progress {
        let [completed_bytes, total_bytes] =
            [&self.0.completed_bytes, &self.0.total_bytes].map(|counter| counter.load(Ordering::Relaxed));
        Progress { completed_bytes, total_bytes }
    }

    /// Lists the metadata entries that an import omitted or an application deleted. Their changes may be missing.
    pub fn list_unreadable_entries(&self) -> Vec<u64> {
        let state = self.0.state.read();
        let chunks = &state.catalog.chunks;
        let may_be_metadata =
            |item: &u64| !chunks.closed.contains(item) && chunks.list_packs(&(*item..item + 1)).is_empty();
        state.lost_entries.iter().copied().filter(may_be_metadata).collect()
    }

    /// Waits until all clones are dropped and the tasks of failed or cancelled operations have removed their
    /// temporary files, and a snapshot in progress is stored. Call it before the process exits.
    pub async fn close(self) {
        while Arc::strong_count(&self.0) > 1 {
            bucketlog_runtime::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub(super) async fn run_blocking<T: Send + 'static>(&self, task: impl FnOnce(&Shared) -> T + Send + 'static) -> T {
        let shared = self.0.clone();
        bucketlog_runtime::run_blocking(move || task(&shared)).await
    }
}

impl Shared {
    /// Like [`Vault::list_tree`], as of the last replay. A `version` needs the history.
    pub fn list_replayed_tree(&self, path: &VaultPath, version: Option<u64>) -> Result<Vec<Item>> {
        let (share_changes, state) = (self.get_share_changes(), self.state.read());
        match version {
            Some(version) if version < state.log_size => {
                Ok(self.get_history(&state.catalog, &share_changes).list_tree(path, version)?)
            }
            Some(version) => Err(FileError::InvalidInput(format!(
                "version {version} does not exist yet; `bucketlog history` lists the versions"
            ))),
            None => Ok(state.catalog.list_tree(path, None)?),
        }
    }

    pub fn get_share_changes(&self) -> Arc<BTreeMap<BucketId, ShareChanges>> {
        self.share_changes.lock().clone()
    }

    /// `catalog` is this bucket's, and `share_changes` the result of [`Self::get_share_changes`].
    pub fn get_history<'a, 'b>(
        &self,
        catalog: &'a Catalog,
        share_changes: &'b BTreeMap<BucketId, ShareChanges>,
    ) -> History<'a, 'b> {
        catalog.get_history(|share| self.initial_keyring.is_owner(&share.access.owner), share_changes)
    }

    pub async fn load_cached_pack(&self, sequence: u64) -> Option<StoredEntry> {
        match self.cache.load_entry(sequence).await {
            None if self.is_unverified.load(Ordering::Relaxed) => self.version_2_cache.load_entry(sequence).await,
            entry => entry,
        }
    }

    pub fn may_delete(&self) -> bool {
        let keyring = &self.state.read().keyring;
        keyring.may_delete(&self.signing_key.public_key()) || keyring.is_unlisted_device()
    }
}

/// Returns the stored device ID, or else a new one. The ID is for display only, so it is not synced, and an error of the
/// store is ignored.
///
/// Its high half starts the device's key, by which a user recognizes it. Several stores may have one key.
async fn load_device(store: Option<&dyn StateStore>, keys: &Keys) -> u64 {
    let prefix = u64::from(get_device_prefix(&keys.device_key())) << u32::BITS;
    let add_prefix = |device: u64| (prefix | device & u64::from(u32::MAX)).max(1);
    let decode_device = |value: Result<Option<Bytes>, StateError>| {
        decode(&value.ok()??).ok().map(|device| if keys.is_device() { add_prefix(device) } else { device })
    };
    let new_device = add_prefix(generate_u64());
    let Some(store) = store else { return new_device };
    if let Some(device) = decode_device(store.read_value(DEVICE_KEY).await) {
        return device;
    }
    let keep_stored = |value| Ok(Some(encode(&decode_device(value).unwrap_or(new_device)).into()));
    decode_device(store.update_value(DEVICE_KEY, Durability::Relaxed, keep_stored).await).unwrap_or(new_device)
}
