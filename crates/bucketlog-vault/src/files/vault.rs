//! The handle of a vault, and the replay of its log.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_proof::deletion::Deletion;
use bucketlog_proof::{EntryKind, Policy, decode, encode};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio_util::task::AbortOnDropHandle;

use super::cache::{Segment, append_segment, load_segment};
use super::catalog::Catalog;
use super::discovery::{MetadataEntry, find_metadata};
use super::envelope::{
    BodyKind, Header, Link, MAX_LINK_LENGTH, MAX_RECORD_BYTES, PACK_BYTES, compress_bytes, decompress_bytes,
    open_header, seal_entry,
};
use super::error::{FileError, IoContext, Result};
use super::keyring::Keyring;
use super::record::{Operation, Record};
use super::seen::SeenVersions;
use super::tree::StateStore;
use super::{Conflict, EntryLog, Item, Timestamp, VaultPath, Version};
use crate::atomic_file::create_private_directory;
use crate::{BlobCipher, BucketAccess, Keys};

const CACHE_FILE_NAME: &str = "metadata";

/// The files of one bucket. Clones share their state. It needs a tokio runtime.
///
/// Every operation starts from a fresh checkpoint, so it reflects all changes that any device saw saved.
#[derive(Clone)]
pub struct Vault(pub(super) Arc<Shared>);

/// Where a [`Vault`] keeps local state.
#[derive(Clone, Debug, Default)]
pub struct VaultOptions {
    /// The directory for the metadata cache and the state of `put` and `sync`. Without it, `sync` is unavailable, and
    /// each [`Vault`] downloads all metadata and counts as a new device.
    pub state_directory: Option<PathBuf>,
    /// A directory that `put` and `sync` skip, such as the profile with its recovery phrase.
    pub excluded_directory: Option<PathBuf>,
    /// The directory for the state of `put`, `get` and `sync`, by default in `state_directory`. A bucket and its imports
    /// should share it, so that local directories continue without conflicts.
    pub tree_state_directory: Option<PathBuf>,
}

/// The file bytes that a [`Vault`] has processed and planned since it was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Bytes that are uploaded, downloaded or found unchanged.
    pub completed_bytes: u64,
    /// The same with the remaining bytes of running operations.
    pub total_bytes: u64,
}

pub(super) struct Shared {
    pub log: Box<dyn EntryLog>,
    pub options: VaultOptions,
    pub tree_states: StateStore,
    pub header_cipher: BlobCipher,
    pub state: RwLock<State>,
    pub completed_bytes: AtomicU64,
    pub total_bytes: AtomicU64,
    /// Held while the reserve is stored, so that parallel uploads store one.
    pub reserve_lock: tokio::sync::Mutex<()>,
    /// Locked before `state`.
    seen: Mutex<SeenVersions>,
    /// Packs and parts that this handle appended beyond [`State::log_size`].
    own_data_entries: Mutex<BTreeSet<u64>>,
    /// Held while [`State::log_size`] advances.
    replay_lock: tokio::sync::Mutex<()>,
}

pub(super) struct State {
    /// All entries below it are applied.
    pub log_size: u64,
    pub catalog: Catalog,
    pub keyring: Keyring,
    /// Ascending.
    pub metadata_sequences: Vec<u64>,
    pub unreadable_sequences: Vec<u64>,
}

impl State {
    pub fn list_tree(&self, path: &VaultPath, version: Option<u64>) -> Result<Vec<Item>> {
        match version.filter(|version| *version >= self.log_size) {
            Some(version) => Err(FileError::InvalidInput(format!(
                "version {version} does not exist yet; `bucketlog history` lists the versions"
            ))),
            None => self.catalog.list_tree(path, version),
        }
    }
}

impl Vault {
    /// Opens the files in `log`, which is a `Bucket` or an `Archive` of the SDK. It reads only the local cache.
    pub async fn open(log: impl EntryLog, keys: &Keys, access: &BucketAccess, options: VaultOptions) -> Result<Self> {
        let keyring = Keyring::new(keys, access);
        let vault = Self(Arc::new(Shared {
            log: Box::new(log),
            tree_states: StateStore::new(&options),
            header_cipher: keyring.create_header_cipher(),
            seen: Mutex::new(SeenVersions::new(
                options.state_directory.as_ref().map(|directory| directory.join("read-versions")),
            )),
            state: RwLock::new(State {
                log_size: 0,
                catalog: Catalog::default(),
                keyring,
                metadata_sequences: Vec::new(),
                unreadable_sequences: Vec::new(),
            }),
            options,
            completed_bytes: AtomicU64::new(0),
            total_bytes: AtomicU64::new(0),
            own_data_entries: Mutex::default(),
            reserve_lock: tokio::sync::Mutex::default(),
            replay_lock: tokio::sync::Mutex::default(),
        }));
        let load_cache = |shared: &Shared| {
            let Some(directory) = &shared.options.state_directory else { return Ok(()) };
            create_private_directory(directory).with_path(directory)?;
            let path = directory.join(CACHE_FILE_NAME);
            shared.apply_segment(&load_segment(&path).with_path(&path)?)
        };
        vault.run_blocking(load_cache).await?;
        Ok(vault)
    }

    /// Lists `path` and everything below it, parents first, as of the version number `version` or now.
    pub async fn list_tree(&self, path: &VaultPath, version: Option<u64>) -> Result<Vec<Item>> {
        self.refresh().await?;
        self.0.state.read().list_tree(path, version)
    }

    /// Lists the versions of `path` and of everything that was ever below it, oldest first.
    pub async fn list_history(&self, path: &VaultPath) -> Result<Vec<(VaultPath, Version)>> {
        self.refresh_history().await?;
        let mut history = Vec::new();
        for (path, versions) in self.0.state.read().catalog.walk_tree(path) {
            history.extend(versions.iter().map(|version| (path.clone(), version.clone())));
        }
        if history.is_empty() && !path.is_root() {
            return Err(FileError::NotFound { path: path.clone() });
        }
        history.sort_by_key(|(_, version)| version.number);
        Ok(history)
    }

    /// Returns once the log has an entry that no operation of this handle has reflected yet.
    pub async fn wait_for_change(&self) -> Result<()> {
        let log_size = self.0.state.read().log_size;
        Ok(self.0.log.wait_for_entry(log_size).await?)
    }

    /// Lets newly granted keys decrypt the files. Call it after a grant; otherwise the next write does it.
    ///
    /// It appends nothing until the file key has been replaced, because an invitation carries the first one.
    pub async fn share_file_key(&self) -> Result<()> {
        self.refresh().await?;
        if self.0.state.read().keyring.has_rotated() { self.share_keys().await } else { Ok(()) }
    }

    /// Returns the progress of all transfers.
    pub fn get_progress(&self) -> Progress {
        let [completed_bytes, total_bytes] =
            [&self.0.completed_bytes, &self.0.total_bytes].map(|counter| counter.load(Ordering::Relaxed));
        Progress { completed_bytes, total_bytes }
    }

    /// Lists the metadata entries that a writer deleted or wrote incorrectly. Their changes are missing.
    pub fn list_unreadable_entries(&self) -> Vec<u64> {
        self.0.state.read().unreadable_sequences.clone()
    }

    /// Waits until all clones are dropped and the tasks of failed or cancelled operations have removed their
    /// temporary files. Call it before the process exits.
    pub async fn close(self) {
        while Arc::strong_count(&self.0) > 1 {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }

    /// Replays the log up to a fresh checkpoint, and returns the size that the state has reached.
    pub(super) async fn refresh(&self) -> Result<u64> {
        self.replay_log(self.0.log.fetch_size().await?).await
    }

    /// Like [`Self::refresh`], after which the catalog may lack old versions and removals. This also loads those.
    pub(super) async fn refresh_history(&self) -> Result<u64> {
        self.refresh().await
    }

    /// Replaces the file key if the policy has changed.
    pub(super) async fn share_keys(&self) -> Result<()> {
        let Some(share) = self.0.state.read().keyring.prepare_share()? else { return Ok(()) };
        let sequence = self.append_entry(BodyKind::Keys, encode(&share)).await?;
        self.replay_log(sequence + 1).await.map(drop)
    }

    /// Appends and replays a record, and returns its sequence number and the conflicts that it caused.
    pub(super) async fn append_record(&self, operations: Vec<Operation>) -> Result<(u64, Vec<Conflict>)> {
        self.share_keys().await?;
        let compress_record = |shared: &Shared| {
            let device = shared.load_seen_versions()?.device;
            let bytes = encode(&Record { device, time: Timestamp::now(), operations });
            if bytes.len() > MAX_RECORD_BYTES {
                return Err(FileError::InvalidInput(format!(
                    "the change has {} bytes of metadata, over the limit of {MAX_RECORD_BYTES}; store fewer files at once",
                    bytes.len()
                )));
            }
            Ok(compress_bytes(&bytes))
        };
        let frame = self.run_blocking(compress_record).await?;
        let mut pieces = frame.chunks(PACK_BYTES).map(<[u8]>::to_vec);
        let last_piece = pieces.next_back().expect("a compression frame is not empty");
        let mut parts = Vec::new();
        for piece in pieces {
            parts.push(self.append_entry(BodyKind::Part, piece).await?);
        }
        let sequence = self.append_entry(BodyKind::Record { parts }, last_piece).await?;
        self.replay_log(sequence + 1).await?;
        let catalog = &self.0.state.read().catalog;
        if catalog.is_rejected(sequence) {
            return Err(FileError::ConcurrentCollection);
        }
        Ok((sequence, catalog.get_conflicts(sequence).to_vec()))
    }

    pub(super) async fn append_entry(&self, body_kind: BodyKind, body: Vec<u8>) -> Result<u64> {
        let is_metadata = body_kind.is_metadata();
        let (header, cipher) = self.0.build_header(body_kind)?;
        let blob = seal_entry(&self.0.header_cipher, &header, &cipher, &body);
        drop(body);
        let sequence = self.0.log.append_blob(blob).await?;
        if !is_metadata {
            self.0.own_data_entries.lock().insert(sequence);
        }
        Ok(sequence)
    }

    pub(super) async fn run_blocking<T: Send + 'static>(&self, task: impl FnOnce(&Shared) -> T + Send + 'static) -> T {
        let shared = self.0.clone();
        join_task(tokio::task::spawn_blocking(move || task(&shared))).await
    }

    async fn replay_log(&self, log_size: u64) -> Result<u64> {
        let _guard = self.0.replay_lock.lock().await;
        let range = self.0.state.read().log_size..log_size;
        if !range.is_empty() {
            let data_entries = self.0.own_data_entries.lock().clone();
            let entries = find_metadata(&*self.0.log, &self.0.header_cipher, range.clone(), &data_entries).await?;
            self.run_blocking(|shared| shared.apply_and_cache(&Segment { range, entries })).await?;
        }
        Ok(self.0.state.read().log_size)
    }
}

/// Returns the task's output. Dropping the future aborts the task.
pub(super) fn join_task<T>(task: tokio::task::JoinHandle<T>) -> impl Future<Output = T> {
    let task = AbortOnDropHandle::new(task);
    async {
        match task.await.map_err(tokio::task::JoinError::try_into_panic) {
            Ok(output) => output,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and drops the caller next.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}

impl Shared {
    pub fn load_seen_versions(&self) -> Result<MutexGuard<'_, SeenVersions>> {
        let mut seen = self.seen.lock();
        seen.reload().map(|()| seen)
    }

    fn build_header(&self, body_kind: BodyKind) -> Result<(Header, BlobCipher)> {
        let State { log_size, keyring, metadata_sequences, .. } = &*self.state.read();
        let (omitted, sequences) =
            metadata_sequences.split_at(metadata_sequences.len().saturating_sub(MAX_LINK_LENGTH));
        let mut range = omitted.last().map_or(0, |sequence| sequence + 1)..*log_size;
        let data_entries = self.own_data_entries.lock();
        while data_entries.contains(&range.end) {
            range.end += 1;
        }
        let key = if body_kind == BodyKind::Keys { keyring.get_first_key() } else { keyring.get_current_key() };
        let header = Header { link: Link { range, sequences: sequences.to_vec() }, key, body_kind };
        Ok((header, keyring.get_cipher(&key, *log_size)?))
    }

    fn apply_and_cache(&self, segment: &Segment) -> Result<()> {
        self.apply_segment(segment)?;
        self.own_data_entries.lock().retain(|sequence| *sequence >= segment.range.end);
        if let Some(directory) = &self.options.state_directory
            && let Err(error) = append_segment(&directory.join(CACHE_FILE_NAME), segment)
        {
            tracing::warn!(%error, directory = %directory.display(), "cannot cache file metadata");
        }
        Ok(())
    }

    /// Applies the whole segment, or none of it if a key is missing.
    fn apply_segment(&self, segment: &Segment) -> Result<()> {
        let mut state = self.state.write();
        // A cancelled replay may have applied the first entries since `segment` was requested.
        let entries = &segment.entries[segment.entries.partition_point(|item| item.entry.sequence < state.log_size)..];
        // Keys come first, because a new device receives its keys after the records that need them.
        let mut keyring = state.keyring.clone();
        let is_key_change: Vec<bool> = entries.iter().map(|item| self.apply_key_change(&mut keyring, item)).collect();
        let mut records = Vec::with_capacity(entries.len());
        for (item, is_key_change) in entries.iter().zip(is_key_change) {
            let is_record = item.entry.kind == EntryKind::Blob && !is_key_change;
            match is_record.then(|| self.decode_record(&keyring, item)) {
                Some(Err(error @ FileError::MissingKey { .. })) => return Err(error),
                record => records.push((&item.entry, record)),
            }
        }
        for (entry, record) in records {
            state.metadata_sequences.push(entry.sequence);
            match record {
                Some(Ok(record)) => state.catalog.apply_record(entry.sequence, record),
                Some(Err(_)) => state.unreadable_sequences.push(entry.sequence),
                None if entry.kind == EntryKind::Delete => {
                    let deletion = Deletion::from_blob(&entry.blob);
                    let ranges = deletion.iter().flat_map(|deletion| deletion.list_ranges_below(entry.sequence));
                    ranges.flatten().for_each(|sequence| state.catalog.chunks.release_entry(sequence));
                }
                None => {}
            }
        }
        (state.keyring, state.log_size) = (keyring, segment.range.end.max(state.log_size));
        Ok(())
    }

    /// Returns true if `item` is a valid policy or key share.
    fn apply_key_change(&self, keyring: &mut Keyring, item: &MetadataEntry) -> bool {
        let entry = &item.entry;
        if entry.kind == EntryKind::Policy {
            return Policy::from_blob(&entry.blob).map(|policy| keyring.apply_policy(policy)).is_ok();
        }
        let opened = open_header(&self.header_cipher, &entry.blob).filter(|item| item.0.body_kind == BodyKind::Keys);
        let body = opened.and_then(|(header, body)| keyring.decrypt_body(entry.sequence, &header, body).ok());
        body.and_then(|body| decode(&body).ok()).map(|share| keyring.apply_share(&share)).is_some()
    }

    fn decode_record(&self, keyring: &Keyring, item: &MetadataEntry) -> Result<Record> {
        let sequence = item.entry.sequence;
        let mut frame = Vec::new();
        for blob in item.parts.iter().chain([&item.entry.blob]) {
            frame.extend(self.decrypt_entry(keyring, sequence, blob)?);
        }
        let record = decode(&decompress_bytes(sequence, &frame, MAX_RECORD_BYTES)?);
        record.map_err(|error| FileError::Malformed { sequence, reason: error.to_string() })
    }

    pub fn decrypt_entry(&self, keyring: &Keyring, sequence: u64, blob: &[u8]) -> Result<Vec<u8>> {
        let to_error = || FileError::Malformed { sequence, reason: "its header does not decrypt".to_owned() };
        let (header, body) = open_header(&self.header_cipher, blob).ok_or_else(to_error)?;
        keyring.decrypt_body(sequence, &header, body)
    }
}
