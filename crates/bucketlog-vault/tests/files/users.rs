//! Several users with vaults and shared folders in memory.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use bucketlog_proof::{BucketId, EntryKind, Policy, PublicKey, encode};
use bucketlog_vault::files::internal::ShareHost;
use bucketlog_vault::files::{
    Attachment, Author, EntryLog, FileError, FileVersion, Mount, MoveReport, Namespace, Share, StoredEntry,
};
use bucketlog_vault::{BucketAccess, DeviceCredential, Keys, RecoveryPhrase};
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::support::{Device, MemoryLog, TestBucket, parse_path, push_entry};

/// The buckets of all users' shared folders.
#[derive(Clone, Default)]
pub struct TestNetwork(Arc<Mutex<BTreeMap<BucketId, ShareBucket>>>);

#[derive(Default)]
struct ShareBucket {
    entries: Arc<Mutex<Vec<StoredEntry>>>,
    policy: Policy,
    is_deleted: bool,
    /// The ID of its log after an import.
    imported_id: Option<BucketId>,
}

pub struct User {
    pub bucket: TestBucket,
    pub network: TestNetwork,
}

/// One process of one device. It has all methods of [`Namespace`].
pub struct UserDevice {
    pub namespace: Namespace,
    /// The control of its `log` applies to the vault and to all shared folders, and counts the appends of all.
    pub device: Device,
    host: Host,
}

#[derive(Clone)]
struct Host {
    network: TestNetwork,
    identity: PublicKey,
    log: MemoryLog,
    /// The connections that do not follow the control of `log`.
    separate_logs: Arc<Mutex<BTreeMap<BucketId, MemoryLog>>>,
}

impl TestNetwork {
    pub fn create_user(&self) -> User {
        User { bucket: TestBucket::new(), network: self.clone() }
    }

    /// Adds the bucket of a shared folder without members.
    pub fn insert_bucket(&self, id: BucketId, entries: Vec<StoredEntry>) {
        self.0.lock().insert(id, ShareBucket { entries: Arc::new(entries.into()), ..ShareBucket::default() });
    }

    pub fn read_entries(&self, attachment: &Attachment) -> Vec<StoredEntry> {
        self.0.lock()[&attachment.share.get_id()].entries.lock().clone()
    }

    /// Gives the folder another log with `entries`, for the processes that open it afterwards.
    pub fn import_entries(&self, attachment: &Attachment, entries: Vec<StoredEntry>) {
        let (mut buckets, access) = (self.0.lock(), &attachment.share.access);
        let bucket = buckets.get_mut(&attachment.share.get_id()).unwrap();
        bucket.entries = Arc::new(entries.into());
        bucket.imported_id = Some(BucketId::derive(&access.owner, access.bucket_index + 1));
    }

    fn update_policy(&self, share: &Share, update: impl FnOnce(&mut Policy)) {
        let mut buckets = self.0.lock();
        let bucket = buckets.get_mut(&share.get_id()).unwrap();
        update(&mut bucket.policy);
        push_entry(&mut bucket.entries.lock(), EntryKind::Policy, encode(&bucket.policy).into(), Author::Owner);
    }
}

impl User {
    pub async fn open_device(&self) -> UserDevice {
        self.open_device_with(&self.bucket.phrase, tempfile::tempdir().unwrap()).await
    }

    /// Opens the profile in `home`, as a new process does. Another user's `phrase` opens the vault as a guest.
    pub async fn open_device_with(&self, phrase: &RecoveryPhrase, home: TempDir) -> UserDevice {
        let (device, keys) = (self.bucket.open_device_with(phrase, home).await, Keys::derive(phrase));
        let (network, log) = (self.network.clone(), device.log.clone());
        let host = Host { network, identity: keys.owner_key(), log, separate_logs: Arc::default() };
        UserDevice { namespace: Namespace::with_host(device.vault.clone(), host.clone(), keys), device, host }
    }

    /// Opens the profile in `home` after a new enrollment, so that the process signs the vault's records with a new key.
    pub async fn enroll_device(&self, home: TempDir) -> UserDevice {
        let UserDevice { device, host, .. } = self.open_device_with(&self.bucket.phrase, home).await;
        let keys = Keys::derive(&self.bucket.phrase);
        let secrets = keys.derive_device_secrets(self.bucket.network, 0, Vec::new(), keys.generate_group(None));
        let device_keys = DeviceCredential { seed: rand::random(), secrets }.to_keys();
        let (access, options) = (self.bucket.get_access(), device.vault.0.options.clone());
        let vault = bucketlog_vault::files::Vault::open(device.log.clone(), &device_keys, &access, options).await;
        let device = Device { vault: vault.unwrap(), ..device };
        UserDevice { namespace: Namespace::with_host(device.vault.clone(), host.clone(), keys), device, host }
    }
}

impl Deref for UserDevice {
    type Target = Namespace;

    fn deref(&self) -> &Namespace {
        &self.namespace
    }
}

impl UserDevice {
    /// Shares the directory `path` with the user of `member`, who may write, and accepts it there at `member_path`.
    pub async fn share_with(&self, path: &str, member: &Self, member_path: &str) -> Attachment {
        let attachment = self.create_share(&parse_path(path)).await.unwrap();
        self.add_member(&attachment, member).await;
        member.vault().refresh().await.unwrap();
        member.attach_empty_directory(&attachment.share, &parse_path(member_path), true).await.unwrap();
        attachment
    }

    pub async fn add_member(&self, attachment: &Attachment, member: &Self) {
        self.host.network.update_policy(&attachment.share, |policy| {
            policy.writers.push(member.get_identity());
            policy.writers.sort();
        });
        self.run_in_share(attachment, |mount: Mount| async move { mount.vault.share_file_key().await }).await.unwrap();
    }

    pub fn remove_members(&self, attachment: &Attachment) {
        self.host.network.update_policy(&attachment.share, |policy| policy.writers.clear());
    }

    /// Lets all members of the folder delete.
    pub fn allow_deletion(&self, attachment: &Attachment) {
        self.host.network.update_policy(&attachment.share, |policy| policy.deleters = policy.writers.clone());
    }

    /// Returns the length of the blobs in the folder's bucket, or `None` if that is deleted.
    pub fn count_share_bytes(&self, attachment: &Attachment) -> Option<usize> {
        let buckets = self.host.network.0.lock();
        let bucket = buckets.get(&attachment.share.get_id()).filter(|bucket| !bucket.is_deleted)?;
        Some(bucket.entries.lock().iter().map(|entry| entry.blob.len()).sum())
    }

    /// Returns a connection to one folder with a control of its own. This process must not have opened the folder yet.
    pub fn separate_share_log(&self, attachment: &Attachment) -> MemoryLog {
        let mut log = self.host.connect_bucket(&attachment.share.access).unwrap();
        log.control = Default::default();
        self.host.separate_logs.lock().insert(attachment.share.get_id(), log.clone());
        log
    }

    /// Replaces the current version of `path`, and returns the new version's number.
    pub async fn write_text(&self, path: &str, text: &str) -> u64 {
        let path = parse_path(path);
        self.refresh_path(&path).await.unwrap();
        let base = self.get_item(&path).as_ref().map(FileVersion::from);
        self.write_file(&path, text.to_owned(), base).await.unwrap().version.number
    }

    pub async fn read_text(&self, path: &str, version: Option<u64>) -> Result<String, FileError> {
        Ok(String::from_utf8(self.read_versioned_file(&parse_path(path), version).await?.0).unwrap())
    }

    pub async fn rename_path(&self, source: &str, destination: &str) -> MoveReport {
        self.rename_tree(&parse_path(source), &parse_path(destination)).await.unwrap()
    }

    /// Returns `path=text` for each current file.
    pub async fn read_files(&self) -> Vec<String> {
        let mut files = Vec::new();
        let items = self.list_tree(&parse_path("/"), None).await.unwrap().into_result().unwrap();
        for item in items.iter().filter(|item| !item.node.is_directory()) {
            files.push(format!("{}={}", item.path, self.read_text(&item.path.to_string(), None).await.unwrap()));
        }
        files
    }
}

impl Host {
    fn connect_bucket(&self, access: &BucketAccess) -> Option<MemoryLog> {
        let (id, buckets, is_own) = (access.bucket(), self.network.0.lock(), access.owner == self.identity);
        let has_access = |bucket: &&ShareBucket| is_own || bucket.policy.get_access(&self.identity).is_some();
        let bucket = buckets.get(&id).filter(|bucket| !bucket.is_deleted).filter(has_access)?;
        let author = if is_own { Author::Owner } else { Author::Granted(self.identity) };
        let log = self.separate_logs.lock().get(&id).cloned();
        Some(log.unwrap_or_else(|| {
            self.log.connect_bucket(bucket.imported_id.unwrap_or(id), bucket.entries.clone(), author)
        }))
    }
}

impl ShareHost for Host {
    fn has_bucket(&self, access: &BucketAccess) -> bool {
        self.network.0.lock().contains_key(&access.bucket())
    }

    fn create_bucket(&self, access: &BucketAccess) -> BoxFuture<'_, Result<(), FileError>> {
        let share = Share { access: access.clone(), file_keys: Vec::new() };
        let create_bucket = async move {
            self.log.admit_append().await?;
            if !self.has_bucket(&share.access) {
                self.network.0.lock().insert(share.get_id(), ShareBucket::default());
                self.network.update_policy(&share, |_| {});
            }
            Ok(())
        };
        create_bucket.boxed()
    }

    fn delete_bucket(&self, access: &BucketAccess) -> BoxFuture<'_, Result<(), FileError>> {
        let id = access.bucket();
        let delete_bucket = async move {
            self.log.admit_append().await?;
            self.network.0.lock().entry(id).and_modify(|bucket| bucket.is_deleted = true);
            Ok(())
        };
        delete_bucket.boxed()
    }

    fn open_log(&self, access: &BucketAccess) -> Option<Box<dyn EntryLog>> {
        Some(Box::new(self.connect_bucket(access)?))
    }
}
