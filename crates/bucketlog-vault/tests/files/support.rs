//! An in-memory log, devices on it, and descriptions of local trees.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bucketlog_client::{Error, Refusal, Source, UnavailableCause};
use bucketlog_proof::deletion::Deletion;
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::fresh::hash_policy;
use bucketlog_proof::market::LimitError;
use bucketlog_proof::{BucketId, EntryKind, NetworkId, Policy, encode};
use bucketlog_vault::files::{
    Author, EntryLog, LogHead, PutReport, StoredEntry, SyncReport, Vault, VaultOptions, VaultPath,
};
use bucketlog_vault::{BucketAccess, Keys, RecoveryPhrase};
use bytes::Bytes;
use futures::future::{self, BoxFuture, FutureExt};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::watch;

pub const MIB: usize = 1 << 20;
pub const RESERVE_BYTES: usize = 64 << 10;
/// The key entry, the reserve and its record come first.
pub const FIRST_PACK: u64 = 3;

/// One bucket and its owner's keys.
pub struct TestBucket {
    pub entries: Arc<Mutex<Vec<StoredEntry>>>,
    pub phrase: RecoveryPhrase,
    pub network: NetworkId,
    pub bucket_index: u32,
    /// The number of entries that [`Self::copy_bucket`] has copied.
    pub archive_size: Option<u64>,
}

/// One device's connection to a [`TestBucket`].
#[derive(Clone)]
pub struct MemoryLog {
    entries: Arc<Mutex<Vec<StoredEntry>>>,
    author: Author,
    network: NetworkId,
    /// `None` for an archive.
    pub bucket: Option<BucketId>,
    archive_size: Option<u64>,
    /// The blobs of the appends that failed with an outage.
    failed_blobs: Arc<Mutex<Vec<Bytes>>>,
    pub control: watch::Sender<Control>,
}

#[derive(Clone, Copy, Default)]
pub struct Control {
    pub read_bytes: usize,
    pub request_count: usize,
    pub is_offline: bool,
    /// A read that includes this entry fails.
    pub unreadable_entry: Option<u64>,
    /// The number of further appends and deletions that succeed, or `None` for all.
    pub allowed_append_count: Option<usize>,
    /// True if the others wait instead of failing.
    pub is_pausing: bool,
    /// Its increment ends the wait of the appends that are paused.
    pub release_count: usize,
    pub has_paused_append: bool,
    /// The bucket that replaces this one at the first append beyond `allowed_append_count`, which is refused.
    pub successor_index: Option<u32>,
    /// The successor that a request for the head reports as its error, as it does without a majority.
    pub salvaged_index: Option<u32>,
    /// True if a saved append waits before it returns.
    pub delays_replies: bool,
    pub quota_bytes: Option<usize>,
    /// True if one primary does not answer an append that exceeds the quota.
    pub has_silent_primary: bool,
    pub reports_policy_hash: bool,
    pub reports_quota: bool,
    /// True if a request for the head lets other tasks run before it returns.
    pub delays_heads: bool,
    /// True if a request for the head waits before it returns.
    pub holds_heads: bool,
}

pub struct Device {
    pub vault: Vault,
    pub log: MemoryLog,
    pub home: TempDir,
}

impl TestBucket {
    pub fn new() -> Self {
        Self {
            entries: Arc::default(),
            phrase: RecoveryPhrase::generate(),
            network: NetworkId([1; 32]),
            bucket_index: 0,
            archive_size: None,
        }
    }

    /// Returns the owner's next bucket with a copy of the entries, as an import creates it.
    pub fn copy_bucket(&self) -> Self {
        let entries = Arc::new(Mutex::new(self.entries.lock().clone()));
        let (phrase, archive_size) = (self.phrase.clone(), Some(entries.lock().len() as u64));
        Self { entries, phrase, network: self.network, bucket_index: self.bucket_index + 1, archive_size }
    }

    pub fn get_access(&self) -> BucketAccess {
        BucketAccess { bucket_index: self.bucket_index, ..Keys::derive(&self.phrase).derive_owner_access() }
    }

    pub async fn open_device(&self) -> Device {
        self.open_device_with(&self.phrase, tempfile::tempdir().unwrap()).await
    }

    pub async fn open_device_with(&self, phrase: &RecoveryPhrase, home: TempDir) -> Device {
        let key = Keys::derive(phrase).signing_key().public_key();
        let author = if *phrase == self.phrase { Author::Owner } else { Author::Granted(key) };
        let (network, bucket) = (self.network, Some(self.get_access().bucket()));
        let log = MemoryLog {
            entries: self.entries.clone(),
            author,
            network,
            bucket,
            archive_size: self.archive_size,
            failed_blobs: Arc::default(),
            control: watch::Sender::default(),
        };
        let profile = home.path().join("profile");
        let options = VaultOptions {
            state_directory: Some(profile.clone()),
            excluded_directory: Some(profile),
            ..Default::default()
        };
        let vault = Vault::open(log.clone(), &Keys::derive(phrase), &self.get_access(), options).await.unwrap();
        Device { vault, log, home }
    }

    /// Returns `device` as a new process would open it.
    pub async fn reopen_device(&self, device: Device) -> Device {
        self.open_device_with(&self.phrase, device.home).await
    }

    pub fn get_cache_directory(&self, device: &Device) -> PathBuf {
        let hash = hash_tagged("bucketlog/cache/3", &(Some(self.network), self.get_access().bucket()));
        device.get_path(&format!("profile/cache-{hash:.32}"))
    }

    pub fn set_policy(&self, policy: &Policy) {
        push_entry(&mut self.entries.lock(), EntryKind::Policy, encode(policy).into(), Author::Owner);
    }

    pub fn count_stored_bytes(&self) -> usize {
        self.entries.lock().iter().map(|entry| entry.blob.len()).sum()
    }
}

fn create_outage_error() -> Error {
    UnavailableCause::Application(Source::new("injected failure")).into()
}

fn is_loss_marker(entry: &StoredEntry) -> bool {
    entry.kind == EntryKind::Delete && Deletion::from_blob(&entry.blob).is_ok_and(|item| item.contains(entry.sequence))
}

pub fn push_entry(entries: &mut Vec<StoredEntry>, kind: EntryKind, blob: Bytes, author: Author) -> u64 {
    let sequence = entries.len() as u64;
    entries.push(StoredEntry { sequence, kind, blob, author });
    sequence
}

impl MemoryLog {
    /// Returns the same device's connection to the `entries` of `bucket`. It shares the `control`.
    pub fn connect_bucket(&self, bucket: BucketId, entries: Arc<Mutex<Vec<StoredEntry>>>, author: Author) -> Self {
        Self { entries, author, bucket: Some(bucket), archive_size: None, failed_blobs: Arc::default(), ..self.clone() }
    }

    pub fn fail_after(&self, append_count: usize) {
        self.control.send_replace(Control { allowed_append_count: Some(append_count), ..Control::default() });
    }

    pub fn pause_after(&self, append_count: usize) {
        let (allowed_append_count, release_count) = (Some(append_count), self.control.borrow().release_count);
        self.control.send_replace(Control {
            allowed_append_count,
            is_pausing: true,
            release_count,
            ..Control::default()
        });
    }

    pub fn release_paused_appends(&self) {
        self.control.send_modify(|control| control.release_count += 1);
    }

    pub async fn wait_until_paused(&self) {
        self.control.subscribe().wait_for(|control| control.has_paused_append).await.unwrap();
    }

    pub fn resume(&self) {
        self.control.send_replace(Control::default());
    }

    pub fn has_failed_blobs(&self) -> bool {
        !self.failed_blobs.lock().is_empty()
    }

    /// Saves the appends that have failed, as a primary does that returns after an outage.
    pub fn save_failed_blobs(&self) {
        let blobs = std::mem::take(&mut *self.failed_blobs.lock());
        assert!(!blobs.is_empty(), "no append has failed");
        for blob in blobs {
            push_entry(&mut self.entries.lock(), EntryKind::Blob, blob, self.author);
        }
    }

    pub fn set_offline(&self, is_offline: bool) {
        self.control.send_modify(|control| control.is_offline = is_offline);
    }

    fn admit_request(&self) -> Result<(), Error> {
        self.control.send_modify(|control| control.request_count += 1);
        if self.control.borrow().is_offline { Err(create_outage_error()) } else { Ok(()) }
    }

    pub async fn admit_append(&self) -> Result<(), Error> {
        self.admit_request()?;
        let (mut is_allowed, mut is_pausing, release_count) = (true, false, self.control.borrow().release_count);
        self.control.send_modify(|control| {
            (is_allowed, is_pausing) = (control.allowed_append_count != Some(0), control.is_pausing);
            control.allowed_append_count = control.allowed_append_count.map(|count| count.saturating_sub(1));
            control.has_paused_append |= !is_allowed;
        });
        if !is_allowed && self.control.borrow().successor_index.is_some() {
            return Err(Error::Refused { bucket: BucketId([0; 32]), refusal: Refusal::Unauthorized });
        }
        if !is_allowed && !is_pausing {
            return Err(create_outage_error());
        }
        let is_released = |control: &Control| !control.is_pausing || control.release_count != release_count;
        self.control.subscribe().wait_for(|control| is_allowed || is_released(control)).await.unwrap();
        Ok(())
    }
}

impl EntryLog for MemoryLog {
    fn is_archive(&self) -> bool {
        self.bucket.is_none()
    }

    fn get_bucket_id(&self) -> Option<BucketId> {
        self.bucket
    }

    fn get_network_id(&self) -> Option<NetworkId> {
        Some(self.network)
    }

    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>> {
        future::ready(self.admit_request().map(|()| self.entries.lock().len() as u64)).boxed()
    }

    fn fetch_head(&self) -> BoxFuture<'_, Result<LogHead, Error>> {
        if let Some(bucket_index) = self.control.borrow().salvaged_index {
            return future::err(bucketlog_client::InputError::BucketReplaced { bucket_index }.into()).boxed();
        }
        let head = self.admit_request().map(|()| {
            let (reports_policy_hash, entries) = ({ self.control.borrow().reports_policy_hash }, self.entries.lock());
            let policy_hash = reports_policy_hash.then(|| {
                let policies: Vec<_> = entries.iter().filter(|entry| entry.kind == EntryKind::Policy).collect();
                let policy = policies.last().map(|entry| Policy::from_blob(&entry.blob).unwrap());
                hash_policy(&policy.unwrap_or_default(), policies.len() as u64)
            });
            let Control { successor_index, has_paused_append, .. } = *self.control.borrow();
            let successor_index = successor_index.filter(|_| has_paused_append);
            LogHead { size: entries.len() as u64, policy_hash, successor_index }
        });
        if self.control.borrow().delays_heads {
            tokio::task::yield_now().map(|()| head).boxed()
        } else {
            async { self.control.subscribe().wait_for(|control| !control.holds_heads).await.map(|_| head).unwrap() }
                .boxed()
        }
    }

    fn fetch_free_bytes(&self) -> BoxFuture<'_, Result<u64, Error>> {
        let Control { quota_bytes, reports_quota, .. } = *self.control.borrow();
        let stored_bytes = self.entries.lock().iter().map(|entry| entry.blob.len()).sum();
        let free_bytes = quota_bytes.filter(|_| reports_quota).map(|quota| quota.saturating_sub(stored_bytes) as u64);
        future::ok(free_bytes.unwrap_or(u64::MAX)).boxed()
    }

    fn fetch_policy(&self) -> BoxFuture<'_, Result<Option<Policy>, Error>> {
        let entry = self.entries.lock().iter().rfind(|entry| entry.kind == EntryKind::Policy).cloned();
        let policy = entry.map(|entry| Policy::from_blob(&entry.blob).unwrap()).unwrap_or_default();
        future::ready(self.admit_request().map(|()| self.control.borrow().reports_policy_hash.then_some(policy)))
            .boxed()
    }

    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>> {
        if let Err(error) = self.admit_request() {
            return stream::iter([Err(error)]).boxed();
        }
        if self.control.borrow().unreadable_entry.is_some_and(|sequence| range.contains(&sequence)) {
            return stream::iter([Err(create_outage_error())]).boxed();
        }
        let entries = self.entries.lock()[range.start as usize..range.end as usize].to_vec();
        self.control
            .send_modify(|control| control.read_bytes += entries.iter().map(|entry| entry.blob.len()).sum::<usize>());
        stream::iter(entries).map(Ok).boxed()
    }

    fn fetch_blob_length(&self, sequence: u64) -> BoxFuture<'_, Result<Option<usize>, Error>> {
        let entry = self.entries.lock()[sequence as usize].clone();
        future::ready(self.admit_request().map(|()| (entry.kind == EntryKind::Blob).then_some(entry.blob.len())))
            .boxed()
    }

    fn fetch_imported_range(&self) -> BoxFuture<'_, Result<Option<Range<u64>>, Error>> {
        let is_import = self.entries.lock().iter().any(is_loss_marker);
        future::ok(is_import.then(|| 0..self.entries.lock().len() as u64)).boxed()
    }

    fn fetch_archive_size(&self) -> BoxFuture<'_, Result<Option<u64>, Error>> {
        future::ok(self.archive_size.map(|size| size.min(self.entries.lock().len() as u64))).boxed()
    }

    fn wait_for_entry(&self, sequence: u64) -> BoxFuture<'_, Result<(), Error>> {
        async move {
            while self.fetch_size().await? <= sequence {
                tokio::task::yield_now().await;
            }
            Ok(())
        }
        .boxed()
    }

    fn append_blob(&self, blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        assert!(blob.len() <= bucketlog_proof::limits::MAX_BLOB_BYTES);
        let append = async {
            self.admit_append().await.inspect_err(|_| self.failed_blobs.lock().push(blob.clone()))?;
            let mut entries = self.entries.lock();
            let blobs = entries.iter().filter(|entry| entry.kind == EntryKind::Blob);
            let live_bytes = blob.len() + blobs.map(|entry| entry.blob.len()).sum::<usize>();
            if let Some(quota_bytes) = self.control.borrow().quota_bytes.filter(|quota| live_bytes > *quota) {
                let refusal = Refusal::Limit(LimitError::QuotaExceeded { quota_bytes: quota_bytes as u64 });
                if self.control.borrow().has_silent_primary {
                    let provider = bucketlog_proof::PublicKey([0; 32]);
                    return Err(bucketlog_client::UnavailableCause::UnconfirmedRefusal { refusal, provider }.into());
                }
                return Err(Error::Refused { bucket: BucketId([0; 32]), refusal });
            }
            Ok(push_entry(&mut entries, EntryKind::Blob, blob, self.author))
        };
        async {
            let result = append.await;
            self.control.subscribe().wait_for(|control| !control.delays_replies).await.unwrap();
            result
        }
        .boxed()
    }

    fn delete_entries(&self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>> {
        async {
            self.admit_append().await?;
            let mut entries = self.entries.lock();
            ranges.iter().cloned().flatten().for_each(|sequence| entries[sequence as usize].blob = Bytes::new());
            for deletion in Deletion::split_ranges(ranges) {
                push_entry(&mut entries, EntryKind::Delete, deletion.to_blob(), self.author);
            }
            Ok(())
        }
        .boxed()
    }
}

impl Device {
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    /// Writes a local file, after creating its ancestors.
    pub fn write_local(&self, name: &str, contents: impl AsRef<[u8]>) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }

    /// Stores the local path `name` under the same name.
    pub async fn put_path(&self, name: &str) -> PutReport {
        self.vault.put_tree(&self.get_path(name), &parse_path(name)).await.unwrap()
    }

    pub async fn get_path_as(&self, remote: &str, local: &str) -> PathBuf {
        self.vault.get_tree(&parse_path(remote), &self.get_path(local), None).await.unwrap();
        self.get_path(local)
    }

    pub async fn read_remote(&self, name: &str) -> Vec<u8> {
        self.vault.read_file(&parse_path(name), None).await.unwrap()
    }

    pub async fn list_remote(&self) -> Vec<String> {
        let items = self.vault.list_tree(&VaultPath::default(), None).await.unwrap();
        items.iter().map(|item| item.path.to_string()).collect()
    }

    /// Synchronizes the local directory `sync` with the root.
    pub async fn sync_root(&self) -> SyncReport {
        self.vault.sync_directory(&self.get_path("sync"), &VaultPath::default()).await.unwrap()
    }

    /// Returns the text of each regular file in the local directory `sync`.
    pub fn read_synced_files(&self) -> BTreeMap<String, String> {
        let root = self.get_path("sync");
        let files =
            describe_tree(&root).into_keys().filter(|path| root.join(path).symlink_metadata().unwrap().is_file());
        files.map(|path| (path.to_str().unwrap().to_owned(), fs::read_to_string(root.join(path)).unwrap())).collect()
    }
}

pub fn parse_path(text: &str) -> VaultPath {
    text.parse().unwrap()
}

pub fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// Returns the type, mode, time and contents of everything in `root`, by relative path.
pub fn describe_tree(root: &Path) -> BTreeMap<PathBuf, String> {
    let (mut descriptions, mut pending) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(path) = pending.pop() {
        let metadata = path.symlink_metadata().unwrap();
        let contents = if metadata.is_dir() {
            pending.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            String::new()
        } else if metadata.is_symlink() {
            format!("{:?}", path.read_link().unwrap())
        } else {
            blake3::hash(&fs::read(&path).unwrap()).to_string()
        };
        let description = format!("{:o} {}.{} {contents}", metadata.mode(), metadata.mtime(), metadata.mtime_nsec());
        descriptions.insert(path.strip_prefix(root).unwrap().to_owned(), description);
    }
    descriptions
}
