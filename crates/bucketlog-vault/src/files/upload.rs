//! Cuts files into chunks, and appends the chunks that the vault lacks as packs.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bucketlog_proof::Digest;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::envelope::{BodyKind, PACK_BYTES, compress_bytes};
use super::error::Result;
use super::local::{Fingerprint, LocalTree};
use super::record::Operation;
use super::vault::Shared;
use super::window::run_transfers;
use super::{Content, SkipReason, Vault, VaultPath};

/// An upload indexes its saved packs after this many, or after [`INDEX_INTERVAL`]. A later upload reuses those.
const MAX_UNINDEXED_PACKS: usize = 64;
const INDEX_INTERVAL: Duration = Duration::from_secs(2);
/// The most chunks in a pack, which bounds the size of its index.
pub(super) const MAX_PACK_CHUNKS: usize = 4096;

/// The chunks of one pack, before compression.
#[derive(Default)]
pub(super) struct PackBuilder {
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

/// What [`Vault::read_files`] does with the chunks that the vault lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadMode {
    Upload,
    HashOnly,
}

/// The chunks that the packs of one upload have taken.
#[derive(Clone, Default)]
pub(super) struct ClaimedChunks(Arc<Mutex<HashSet<Digest>>>);

impl ClaimedChunks {
    /// Returns the hash of `chunk`, after adding it to `pack` unless it is stored or claimed.
    pub fn add_chunk(&self, shared: &Shared, pack: &mut PackBuilder, chunk: &[u8]) -> Digest {
        let hash = hash_chunk(chunk);
        if shared.state.read().catalog.chunks.get_location(&hash).is_none() && self.0.lock().insert(hash) {
            pack.push_chunk(hash, chunk);
        }
        hash
    }
}

pub(super) fn hash_chunk(chunk: &[u8]) -> Digest {
    Digest(blake3::hash(chunk).into())
}

pub(super) struct Upload<T> {
    /// One per job, in order.
    pub outputs: Vec<T>,
    /// The index of the last packs, which the caller must append.
    pub operations: Vec<Operation>,
    /// The compressed length of all packs.
    pub byte_count: u64,
}

/// One chunk of a local file.
struct FileSlice {
    path_index: usize,
    local_path: PathBuf,
    fingerprint: Fingerprint,
    offset: u64,
    length: usize,
}

impl Vault {
    /// Sets the chunk list of each regular file in `paths`, or skips the file if it is unreadable or changes.
    pub(super) async fn read_files(
        &self,
        tree: &mut LocalTree,
        paths: &[VaultPath],
        mode: ReadMode,
    ) -> Result<Upload<()>> {
        self.0.total_bytes.fetch_add(paths.iter().map(|path| tree.items[path].node.size()).sum(), Ordering::Relaxed);
        let claimed = ClaimedChunks::default();
        let slices = paths.iter().enumerate().flat_map(|(path_index, path)| list_slices(tree, path_index, path));
        let jobs = group_chunks(slices, |slice| slice.length).map(|slices| {
            let (vault, claimed) = (self.clone(), claimed.clone());
            async move { Ok(vault.run_blocking(move |shared| read_slices(shared, &slices, &claimed, mode)).await) }
        });
        let jobs: Box<dyn Iterator<Item = _> + Send> = Box::new(jobs);
        let Upload { outputs, operations, byte_count } = self.upload_packs(jobs).await?;
        for path in paths {
            if let Some(Content::File { chunks, .. }) = tree.items.get_mut(path).map(|item| &mut item.node.content) {
                chunks.clear();
            }
        }
        for (path_index, result) in outputs.into_iter().flatten() {
            let path = &paths[path_index];
            match (result, tree.items.get_mut(path).map(|item| &mut item.node.content)) {
                (Ok(hash), Some(Content::File { chunks, .. })) => chunks.push(hash),
                (Err(reason), Some(_)) => tree.skip_path(path.clone(), reason),
                _ => {}
            }
        }
        Ok(Upload { outputs: Vec::new(), operations, byte_count })
    }

    /// Runs `jobs` in parallel and appends the pack of each. A job also returns the file bytes that it covers.
    pub(super) async fn upload_packs<T: Send + 'static, Job>(
        &self,
        jobs: impl Iterator<Item = Job>,
    ) -> Result<Upload<T>>
    where
        Job: Future<Output = Result<(T, PackBuilder, usize)>> + Send + 'static,
    {
        let mut results = run_transfers(jobs.map(|job| self.clone().save_pack(job)));
        let mut upload = Upload { outputs: Vec::new(), operations: Vec::new(), byte_count: 0 };
        let mut index_time = Instant::now();
        // An index record waits behind the packs in flight, so further packs start meanwhile.
        let mut index_appends = FuturesUnordered::new();
        loop {
            let (output, saved) = tokio::select! {
                Some(result) = results.next() => result?,
                Some(result) = index_appends.next() => {
                    result?;
                    continue;
                }
                else => return Ok(upload),
            };
            upload.outputs.push(output);
            let Some((operation, byte_count)) = saved else { continue };
            upload.operations.push(operation);
            upload.byte_count += byte_count;
            let is_index_due = upload.operations.len() >= MAX_UNINDEXED_PACKS || index_time.elapsed() >= INDEX_INTERVAL;
            if is_index_due && index_appends.is_empty() {
                index_appends.push(self.append_record(std::mem::take(&mut upload.operations)));
                index_time = Instant::now();
            }
        }
    }

    /// Returns the job's output, and the index and compressed length of its pack unless that is empty.
    async fn save_pack<T>(
        self,
        job: impl Future<Output = Result<(T, PackBuilder, usize)>>,
    ) -> Result<(T, Option<(Operation, u64)>)> {
        let (output, PackBuilder { bytes, chunks }, covered_bytes) = job.await?;
        let mut saved = None;
        if !chunks.is_empty() {
            let body = self.run_blocking(move |_| compress_bytes(&bytes)).await;
            let byte_count = body.len() as u64;
            let sequence = self.append_entry(BodyKind::Pack, body).await?;
            saved = Some((Operation::IndexPack { sequence, chunks }, byte_count));
        }
        self.0.completed_bytes.fetch_add(covered_bytes as u64, Ordering::Relaxed);
        Ok((output, saved))
    }
}

/// Groups consecutive `chunks` so that each group fits in one pack.
pub(super) fn group_chunks<T>(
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

fn list_slices(tree: &LocalTree, path_index: usize, path: &VaultPath) -> impl Iterator<Item = FileSlice> + use<> {
    let item = &tree.items[path];
    let (size, fingerprint, local_path) = (item.node.size(), item.fingerprint, tree.mapping.to_local(path));
    (0..size).step_by(PACK_BYTES).map(move |offset| {
        let length = (size - offset).min(PACK_BYTES as u64) as usize;
        FileSlice { path_index, local_path: local_path.clone(), fingerprint, offset, length }
    })
}

/// The index of the slice's path, and the slice's hash.
type SliceResult = (usize, Result<Digest, SkipReason>);

fn read_slices(
    shared: &Shared,
    slices: &[FileSlice],
    claimed: &ClaimedChunks,
    mode: ReadMode,
) -> (Vec<SliceResult>, PackBuilder, usize) {
    let mut pack = PackBuilder::default();
    let mut buffer = vec![0; slices.iter().map(|slice| slice.length).max().unwrap_or(0)];
    let read_slice = |slice: &FileSlice| {
        let chunk = &mut buffer[..slice.length];
        let hash = read_chunk(&slice.local_path, slice.fingerprint, slice.offset, chunk).map(|()| match mode {
            ReadMode::Upload => claimed.add_chunk(shared, &mut pack, chunk),
            ReadMode::HashOnly => hash_chunk(chunk),
        });
        (slice.path_index, hash)
    };
    let results = slices.iter().map(read_slice).collect();
    (results, pack, slices.iter().map(|slice| slice.length).sum())
}

/// Fills `chunk` from a file that must have `fingerprint` afterwards, so that all chunks belong to one state.
fn read_chunk(path: &Path, fingerprint: Fingerprint, offset: u64, chunk: &mut [u8]) -> Result<(), SkipReason> {
    let to_reason = |error: std::io::Error| match error.kind() {
        std::io::ErrorKind::NotFound => SkipReason::Changing,
        _ => SkipReason::Unreadable(error.to_string()),
    };
    // The path may have become a link or a pipe since the scan.
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    let file = File::options().read(true).custom_flags(flags.bits() as i32).open(path).map_err(to_reason)?;
    let result = file.read_exact_at(chunk, offset);
    if Fingerprint::new(&file.metadata().map_err(to_reason)?) != fingerprint {
        return Err(SkipReason::Changing);
    }
    result.map_err(to_reason)
}
