//! Writes chunks into staged files, from local files or else from packs. Each pack is downloaded once per pass.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketlog_files::FileError;
use bucketlog_files::internal::{IoContext, MAX_ATTEMPTS, Pack, Result, group_chunks, run_transfers};
use bucketlog_proof::Digest;
use bucketlog_vault_core::catalog::ChunkLocation;
use bucketlog_vault_core::envelope::PACK_BYTES;
use futures::StreamExt;
use itertools::{Either, Itertools};
use tokio::sync::mpsc::UnboundedSender;

use super::plan::PlannedDownload;
use super::reuse::LocalChunk;
use crate::Vault;
use crate::local::StagedFile;
use crate::vault::Shared;

pub(super) struct Download {
    pub plan: PlannedDownload,
    pub file: StagedFile,
    pub subtree_index: Option<usize>,
}

/// A download that is completely staged, or has failed.
pub(super) type DownloadResult = (Arc<Download>, Result<()>);

struct ChunkWrite {
    download: Arc<Download>,
    file_offset: u64,
    hash: Digest,
    location: ChunkLocation,
}

impl ChunkWrite {
    fn write_chunk(
        &self,
        chunk: Result<&[u8]>,
        completed_bytes: &AtomicU64,
        results: &UnboundedSender<DownloadResult>,
    ) {
        let Download { plan, file, .. } = &*self.download;
        match chunk.and_then(|chunk| file.write_chunk(&plan.item.node, self.file_offset, chunk).with_path(&file.path)) {
            Ok(true) => drop(results.send((self.download.clone(), Ok(())))),
            Ok(false) => {}
            Err(error) => self.download.fail(results, error),
        }
        completed_bytes.fetch_add(self.location.length.into(), Ordering::Relaxed);
    }
}

impl Download {
    fn fail(self: &Arc<Self>, results: &UnboundedSender<DownloadResult>, error: FileError) {
        if self.file.discard() {
            results.send((self.clone(), Err(error))).ok();
        }
    }

    fn fail_as_deleted(self: &Arc<Self>, results: &UnboundedSender<DownloadResult>) {
        let item = &self.plan.item;
        self.fail(results, FileError::ContentDeleted { path: item.path.clone(), version: item.version });
    }
}

impl Vault {
    /// Stages `downloads`, which are regular files with contents, and sends the result of each.
    ///
    /// A pack that cannot be read fails only its files. It returns an error if the bucket is unavailable.
    pub(super) async fn download_files(
        &self,
        downloads: Vec<Arc<Download>>,
        local_chunks: HashMap<Digest, LocalChunk>,
        results: UnboundedSender<DownloadResult>,
    ) -> Result<()> {
        let sender = results.clone();
        let writes = self.run_blocking(move |shared| list_writes(shared, &downloads, &sender)).await;
        let mut writes = self.copy_local_chunks(writes, local_chunks, &results).await;
        for attempt in 1..=MAX_ATTEMPTS {
            let write_pack = |writes| self.clone().write_pack(writes, results.clone());
            let run_packs = |packs: Vec<_>| run_transfers(packs.into_iter().map(write_pack));
            let [small_packs, large_packs] = group_writes(std::mem::take(&mut writes));
            let mut failures = run_packs(small_packs).chain(run_packs(large_packs));
            while let Some(result) = failures.next().await {
                let Err((error, failed_writes)) = result else { continue };
                self.refresh().await?;
                for write in failed_writes.iter() {
                    let location = self.0.state.read().catalog.chunks.get_location(&write.hash);
                    match (&error, location.filter(|location| location.length == write.location.length)) {
                        (FileError::ConcurrentCollection, None) => write.download.fail_as_deleted(&results),
                        (FileError::ConcurrentCollection, Some(location)) if attempt < MAX_ATTEMPTS => {
                            writes.push(ChunkWrite { download: write.download.clone(), location, ..*write });
                        }
                        _ => write.download.fail(&results, error.clone()),
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the `writes` whose chunks no local file has.
    async fn copy_local_chunks(
        &self,
        writes: Vec<ChunkWrite>,
        local_chunks: HashMap<Digest, LocalChunk>,
        results: &UnboundedSender<DownloadResult>,
    ) -> Vec<ChunkWrite> {
        let (copies, mut remaining): (Vec<_>, Vec<_>) =
            writes.into_iter().partition_map(|write| match local_chunks.get(&write.hash) {
                Some(source) => Either::Left((write, source.clone())),
                None => Either::Right(write),
            });
        drop(local_chunks);
        let copy_group = |group: Vec<(ChunkWrite, LocalChunk)>| {
            let (vault, results) = (self.clone(), results.clone());
            let copy_chunks = move |shared: &Shared| {
                let copy_chunk = |(write, source): (ChunkWrite, LocalChunk)| {
                    let Some(chunk) = source.read_chunk(&write.hash, write.location.length) else { return Some(write) };
                    write.write_chunk(Ok(&chunk), &shared.completed_bytes, &results);
                    None
                };
                Vec::from_iter(group.into_iter().filter_map(copy_chunk))
            };
            async move { vault.run_blocking(copy_chunks).await }
        };
        let groups = group_chunks(copies.into_iter(), |(write, _)| write.location.length as usize);
        remaining.extend(run_transfers(groups.map(copy_group)).concat().await);
        remaining
    }

    /// Returns `writes` with the error if their pack cannot be read.
    async fn write_pack(
        self,
        writes: Arc<[ChunkWrite]>,
        results: UnboundedSender<DownloadResult>,
    ) -> Result<(), (FileError, Arc<[ChunkWrite]>)> {
        if writes.iter().all(|write| write.download.file.is_discarded()) {
            return Ok(());
        }
        let pack_writes = writes.clone();
        let write_chunks = move |shared: &bucketlog_files::internal::Shared, pack: Pack| {
            for equal_writes in pack_writes.chunk_by(|left, right| left.hash == right.hash) {
                let chunk = pack.get_chunk(&equal_writes[0].hash, equal_writes[0].location);
                equal_writes
                    .iter()
                    .for_each(|write| write.write_chunk(chunk.clone(), &shared.completed_bytes, &results));
            }
            Ok(())
        };
        self.0.files.read_pack(writes[0].location.pack, write_chunks).await.map_err(|error| (error, writes))
    }
}

fn list_writes(
    shared: &Shared,
    downloads: &[Arc<Download>],
    results: &UnboundedSender<DownloadResult>,
) -> Vec<ChunkWrite> {
    let (index, mut writes) = (&shared.state.read().catalog.chunks, Vec::new());
    for download in downloads {
        let node = &download.plan.item.node;
        if !index.has_content(node) {
            download.fail_as_deleted(results);
            continue;
        }
        let mut file_offset = 0;
        for &hash in node.chunks() {
            let Some(location) = index.get_location(&hash).filter(|location| location.length > 0) else { continue };
            writes.push(ChunkWrite { download: download.clone(), file_offset, hash, location });
            file_offset += u64::from(location.length);
        }
        shared.total_bytes.fetch_add(file_offset, Ordering::Relaxed);
    }
    writes
}

/// Groups `writes` by pack. The packs of the largest files come last, so that those cannot fill the disk before the
/// others are written. The first list has the packs with a small file, and must end before the second starts.
fn group_writes(writes: Vec<ChunkWrite>) -> [Vec<Arc<[ChunkWrite]>>; 2] {
    let mut packs = BTreeMap::<u64, Vec<ChunkWrite>>::new();
    writes.into_iter().for_each(|write| packs.entry(write.location.pack).or_default().push(write));
    let mut packs: Vec<Arc<[ChunkWrite]>> = packs.into_values().map(Arc::from).collect();
    let get_size = |write: &ChunkWrite| write.download.plan.item.node.size().max(PACK_BYTES as u64);
    packs.sort_by_cached_key(|writes| writes.iter().map(get_size).min());
    let has_small_file = |writes: &Arc<[ChunkWrite]>| writes.iter().any(|write| get_size(write) == PACK_BYTES as u64);
    let large_packs = packs.split_off(packs.partition_point(has_small_file));
    [packs, large_packs]
}
