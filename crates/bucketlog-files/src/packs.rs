//! Uploads and downloads packs of chunks.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bucketlog_proof::{Digest, Policy};
use bucketlog_runtime::join_task;
use bucketlog_runtime::time::Instant;
use futures::FutureExt;
use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::catalog::ChunkLocation;
use super::contents::MAX_INLINE_BYTES;
use super::envelope::{PACK_BYTES, compress_bytes, compress_stream_chunk, decompress_bytes};
use super::error::{FileError, Result};
use super::log::read_entry;
use super::record::Operation;
pub(super) use super::record::hash_chunk;
use super::replica::decode_pack;
use super::vault::Shared;
use super::window::MAX_WINDOW;
use super::{StoredEntry, Vault, pack_cipher};

/// An upload indexes its saved packs after this many, or after [`INDEX_INTERVAL`]. A later upload reuses those.
const MAX_UNINDEXED_PACKS: usize = 64;
const INDEX_INTERVAL: Duration = Duration::from_secs(2);
/// The free space comes from the ledger, and an upload does not wait for a ledger outage.
const FREE_SPACE_TIMEOUT: Duration = Duration::from_secs(3);
/// The most packs with small files that one upload of a guest keeps in the cache, for [`Vault::copy_late_changes`].
const MAX_CACHED_PACKS: usize = 8;
/// The most chunks in a pack, which bounds the size of its index.
pub(super) const MAX_PACK_CHUNKS: usize = 4096;

/// The chunks of one pack, before compression.
#[derive(Default)]
#[doc(hidden)]
pub struct PackBuilder {
    bytes: Vec<u8>,
    chunks: Vec<(Digest, u32)>,
}

impl PackBuilder {
    pub fn push_chunk(&mut self, hash: Digest, chunk: &[u8]) {
        self.bytes.reserve_exact(PACK_BYTES - self.bytes.len());
        self.bytes.extend_from_slice(chunk);
        self.chunks.push((hash, chunk.len() as u32));
    }
}

/// The decrypted chunks of one pack.
#[doc(hidden)]
pub struct Pack(Vec<u8>);

impl Pack {
    /// Returns the chunk at `location` after checking it against `hash`.
    pub fn get_chunk(&self, hash: &Digest, location: ChunkLocation) -> Result<&[u8]> {
        let chunk = self.0.get(location.offset as usize..).and_then(|rest| rest.get(..location.length as usize));
        chunk.filter(|chunk| hash_chunk(chunk) == *hash).ok_or_else(|| FileError::Malformed {
            sequence: location.pack,
            reason: format!("the chunk at offset {} does not have hash {hash}", location.offset),
        })
    }
}

/// The chunks that one upload has taken into its packs, or reuses.
#[derive(Clone, Default)]
#[doc(hidden)]
pub struct ClaimedChunks(pub(super) Arc<Mutex<HashSet<Digest>>>);

impl ClaimedChunks {
    /// Returns the hash of `chunk`, after adding it to `pack` unless it is stored or claimed.
    pub fn add_chunk(&self, shared: &Shared, pack: &mut PackBuilder, chunk: &[u8]) -> Digest {
        let hash = hash_chunk(chunk);
        let is_new = self.0.lock().insert(hash);
        if is_new && !shared.state.read().catalog.chunks.is_reusable(&hash) {
            pack.push_chunk(hash, chunk);
        }
        hash
    }
}

#[doc(hidden)]
pub struct Upload<T> {
    /// One per job, in order.
    pub outputs: Vec<T>,
    /// The index of the last packs, which the caller must append.
    pub operations: Vec<Operation>,
    /// The compressed length of all packs.
    pub byte_count: u64,
    /// The first refusal of a pack. The writes that need such a pack fail, and no others.
    pub refusal: Option<Arc<FileError>>,
}

impl Vault {
    /// Downloads a pack and passes it to `consume` on a blocking thread.
    #[doc(hidden)]
    pub async fn read_pack<T: Send + 'static>(
        self,
        sequence: u64,
        consume: impl FnOnce(&Shared, Pack) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.load_pack(sequence, false, consume).await
    }

    /// With `uses_cache`, the pack comes from the cache, or else is added to it.
    #[doc(hidden)]
    pub async fn read_located_chunk(self, hash: Digest, location: ChunkLocation, uses_cache: bool) -> Result<Vec<u8>> {
        self.load_pack(location.pack, uses_cache, move |_, pack| pack.get_chunk(&hash, location).map(<[u8]>::to_vec))
            .await
    }

    /// No later write reuses a pack that fails here, until it has been read again.
    pub(super) async fn load_pack<T: Send + 'static>(
        &self,
        sequence: u64,
        uses_cache: bool,
        consume: impl FnOnce(&Shared, Pack) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let load = async {
            let mut entry = None;
            if uses_cache || self.0.prefers_cached_packs.load(Ordering::Relaxed) {
                entry = self.0.load_cached_pack(sequence).await;
            }
            let (entry, is_new) = match entry {
                Some(entry) => (entry, false),
                None => (read_entry(&*self.0.log, sequence).await?, true),
            };
            if entry.blob.is_empty() {
                self.refresh().await?;
                self.0.state.write().catalog.chunks.mark_deleted(sequence..sequence + 1);
                return Err(FileError::ConcurrentCollection);
            }
            let (header, mut parts) = (self.0.initial_keyring.open_header(&entry.blob), Vec::new());
            for part in header.map(|header| header.body_kind.list_parts(sequence)).unwrap_or_default() {
                parts.push(read_entry(&*self.0.log, part).await?.blob);
            }
            let new_entry = (uses_cache && is_new).then(|| entry.clone());
            let keyring = self.0.state.read().keyring.clone();
            let frame = pack_cipher::decrypt_in_browser(&keyring, &entry).await;
            let decode_and_consume = move |shared: &Shared| -> Result<_> {
                let pack = Pack(match frame {
                    Some(frame) => decompress_bytes(sequence, &frame, PACK_BYTES)?,
                    None => decode_pack(&keyring, &entry, parts)?,
                });
                drop(entry);
                if shared.remove_false_locations(sequence, &pack) {
                    // Callers handle this error by locating their chunks again.
                    return Ok(Err(FileError::ConcurrentCollection));
                }
                Ok(consume(shared, pack))
            };
            // Only an entry that decodes is cached.
            let result = self.run_blocking(decode_and_consume).await?;
            if let Some(entry) = new_entry {
                self.cache_entry(entry).await;
            }
            result
        };
        let result = load.await;
        let is_unreadable =
            matches!(result, Err(FileError::Client(_) | FileError::Malformed { .. } | FileError::MissingKey { .. }));
        if self.0.state.read().catalog.chunks.unreadable_packs.contains(&sequence) != is_unreadable {
            self.0.set_unreadable(sequence, is_unreadable);
            self.update_cache(false).await;
        }
        result
    }

    pub(super) async fn cache_entry(&self, entry: StoredEntry) {
        // About once per 16 MiB, also across short-lived processes.
        let evicts = rand::random_range(0..16 << 20) < entry.blob.len();
        self.0.cache.store_entries(&[entry]).await;
        if evicts {
            self.update_cache(true).await;
        }
    }

    /// Runs `jobs` in parallel and appends the pack of each. A job also returns the file bytes that it covers.
    #[doc(hidden)]
    pub async fn upload_packs<T: Send + 'static, Job>(&self, jobs: impl Iterator<Item = Job>) -> Result<Upload<T>>
    where
        Job: Future<Output = Result<(T, PackBuilder, usize)>> + Send + 'static,
    {
        self.upload_pack_stream(stream::iter(jobs), false).await
    }

    /// Like [`Self::upload_packs`]. With `is_stream`, each pack has one chunk that cannot be read again, and a refused pack
    /// is an error.
    pub(super) async fn upload_pack_stream<T: Send + 'static, Job>(
        &self,
        jobs: impl Stream<Item = Job>,
        is_stream: bool,
    ) -> Result<Upload<T>>
    where
        Job: Future<Output = Result<(T, PackBuilder, usize)>> + Send + 'static,
    {
        let (policy_sender, policy) = watch::channel(self.0.state.read().policy().clone());
        let mut watch_policy = Box::pin(self.watch_policy(policy_sender));
        let small_pack_count = Arc::new(AtomicUsize::new(0));
        // A connection that runs out of packs sends the next one as a burst, which overflows the link's queue.
        let spawn_job = |job| {
            join_task(bucketlog_runtime::spawn(self.clone().save_pack(
                job,
                policy.clone(),
                is_stream,
                small_pack_count.clone(),
            )))
        };
        let mut results = pin!(jobs.map(spawn_job).buffered(MAX_WINDOW).peekable());
        let mut upload = Upload { outputs: Vec::new(), operations: Vec::new(), byte_count: 0, refusal: None };
        let mut index_time = Instant::now();
        // An index record waits behind the packs in flight, so further packs start meanwhile.
        let mut index_appends = FuturesUnordered::new();
        loop {
            let (output, saved) = tokio::select! {
                biased;
                result = results.next() => match result {
                    Some(result) => result?,
                    None => break,
                },
                Some(result) = index_appends.next() => {
                    upload.operations.extend(result?);
                    continue;
                }
                never = &mut watch_policy => match never {},
            };
            upload.outputs.push(output);
            let (operation, byte_count) = match saved {
                None => continue,
                Some(Err(error)) if error.is_refused_by_majority() && !is_stream => {
                    upload.refusal.get_or_insert_with(|| Arc::new(error));
                    continue;
                }
                Some(saved) => saved?,
            };
            upload.operations.push(operation);
            upload.byte_count += byte_count;
            let is_index_due = upload.operations.len() >= MAX_UNINDEXED_PACKS || index_time.elapsed() >= INDEX_INTERVAL;
            // The index of the last packs is part of the caller's record.
            if is_index_due && index_appends.is_empty() && results.as_mut().peek().now_or_never().is_none() {
                index_appends.push(self.append_index(std::mem::take(&mut upload.operations)));
                index_time = Instant::now();
            }
        }
        // It may hold the key lock, which the index record needs.
        drop(watch_policy);
        upload.operations.extend(index_appends.next().await.transpose()?.into_iter().flatten());
        Ok(upload)
    }

    /// Like [`Self::upload_packs`] for the result of one job with at most one chunk, which the caller's record holds.
    #[doc(hidden)]
    pub async fn upload_inline<T>(&self, (output, pack, covered_bytes): (T, PackBuilder, usize)) -> Result<Upload<T>> {
        let mut upload = Upload { outputs: vec![output], operations: Vec::new(), byte_count: 0, refusal: None };
        if !pack.chunks.is_empty() {
            match self.store_reserve().await {
                Err(error) if error.is_refusal() => upload.refusal = Some(Arc::new(error)),
                result => {
                    result?;
                    upload.byte_count = compress_bytes(&pack.bytes).len() as u64;
                    upload.operations.push(Operation::InlineChunk(pack.bytes));
                }
            }
        }
        self.0.completed_bytes.fetch_add(covered_bytes as u64, Ordering::Relaxed);
        Ok(upload)
    }

    /// Returns `operations` if their record is refused.
    async fn append_index(&self, operations: Vec<Operation>) -> Result<Vec<Operation>> {
        match self.append_record(operations.clone()).await {
            Err(error) if error.is_refusal() => Ok(operations),
            result => result.map(|_| Vec::new()),
        }
    }

    /// Returns the job's output, and the index and compressed length of its pack unless that is empty.
    async fn save_pack<T>(
        self,
        job: impl Future<Output = Result<(T, PackBuilder, usize)>>,
        policy: watch::Receiver<Policy>,
        is_stream: bool,
        small_pack_count: Arc<AtomicUsize>,
    ) -> Result<(T, Option<Result<(Operation, u64)>>)> {
        let (output, PackBuilder { bytes, chunks }, covered_bytes) = job.await?;
        let mut saved = None;
        if !chunks.is_empty() {
            let compress_pack = if is_stream { compress_stream_chunk } else { compress_bytes };
            let body = self.run_blocking(move |_| compress_pack(&bytes)).await;
            let byte_count = body.len() as u64;
            let is_cached = self.0.is_guest
                && chunks.iter().any(|(_, length)| *length as usize <= MAX_INLINE_BYTES)
                && small_pack_count.fetch_add(1, Ordering::Relaxed) < MAX_CACHED_PACKS;
            let append = async {
                self.store_reserve().await?;
                self.append_pack(&body, policy, is_cached).await
            };
            saved = Some(append.await.map(|sequence| (Operation::IndexPack { sequence, chunks }, byte_count)));
        }
        self.0.completed_bytes.fetch_add(covered_bytes as u64, Ordering::Relaxed);
        Ok((output, saved))
    }
}

impl Shared {
    /// Removes the false locations in `pack` that could precede a true one. Returns false if there are none.
    fn remove_false_locations(&self, sequence: u64, pack: &Pack) -> bool {
        let mut locations = self.state.read().catalog.chunks.list_redundant_locations(sequence);
        locations.retain(|(hash, location)| pack.get_chunk(hash, *location).is_err());
        for (hash, location) in &locations {
            self.state.write().catalog.chunks.remove_location(hash, *location);
        }
        !locations.is_empty()
    }

    fn set_unreadable(&self, sequence: u64, is_unreadable: bool) {
        let mut state = self.state.write();
        let packs = &mut state.catalog.chunks.unreadable_packs;
        _ = if is_unreadable { packs.insert(sequence) } else { packs.remove(&sequence) };
    }
}

/// Returns `u64::MAX` if the free space is unknown.
#[doc(hidden)]
pub async fn fetch_free_bytes(vault: Vault) -> u64 {
    let result = bucketlog_runtime::time::timeout(FREE_SPACE_TIMEOUT, vault.0.log.fetch_free_bytes()).await;
    result.ok().and_then(Result::ok).unwrap_or(u64::MAX)
}

/// Adds a bound on the metadata of packs with `byte_count` bytes, which is 4 KiB per MiB.
#[doc(hidden)]
pub fn add_pack_overhead(byte_count: u64) -> u64 {
    byte_count.saturating_add(byte_count / 256)
}

/// Groups consecutive `chunks` so that each group fits in one pack.
#[doc(hidden)]
pub fn group_chunks<T>(
    chunks: impl Iterator<Item = T>,
    get_length: impl Fn(&T) -> usize,
) -> impl Iterator<Item = Vec<T>> {
    let mut chunks = chunks.peekable();
    std::iter::from_fn(move || {
        let mut group = vec![chunks.next()?];
        let mut byte_count = get_length(&group[0]);
        while group.len() < MAX_PACK_CHUNKS
            && let Some(chunk) = chunks.next_if(|chunk| byte_count + get_length(chunk) <= PACK_BYTES)
        {
            byte_count += get_length(&chunk);
            group.push(chunk);
        }
        Some(group)
    })
}
