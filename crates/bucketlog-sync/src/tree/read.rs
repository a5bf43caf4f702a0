//! Cuts local files into chunks, and uploads those that the vault lacks.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_files::internal::{ClaimedChunks, PackBuilder, Result, Upload, group_chunks};
use bucketlog_files::{Content, VaultPath};
use bucketlog_proof::Digest;
use bucketlog_vault_core::envelope::{PACK_BYTES, compress_bytes};
use bucketlog_vault_core::record::hash_chunk;

use super::Command;
use super::pass::{Pass, Trees};
use crate::SkipReason;
use crate::local::{Fingerprint, LocalItem, wait_for_writes};
use crate::vault::Shared;

/// A single file up to this length is part of its record, which saves a round trip. Every device downloads the record.
const MAX_INLINE_FILE_BYTES: u64 = 16 << 10;

/// What [`Pass::read_files`] does with the chunks that the vault lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadMode {
    Hash,
    /// Adds up their compressed lengths.
    Measure,
    /// A single small file goes into the record.
    Upload,
}

struct SourceFile {
    local_path: PathBuf,
    fingerprint: Fingerprint,
    /// Empty if the file is unread.
    chunks: Vec<Digest>,
}

/// One chunk of a local file.
struct FileSlice {
    file_index: usize,
    chunk_index: usize,
    length: usize,
}

/// The index of the slice's file, and the slice's hash and measured length.
type SliceResult = (usize, Result<(Digest, u64), SkipReason>);

impl Pass {
    /// Sets the chunk list of each regular file in `paths`, or skips the file if it is unreadable or changes.
    ///
    /// The outputs are the measured length of each file.
    pub async fn read_files(&self, paths: Vec<VaultPath>, mode: ReadMode) -> Result<Upload<u64>> {
        let files: Arc<[SourceFile]> = {
            let local = &self.trees.lock().local;
            let to_source = |path| {
                let LocalItem { node, fingerprint, .. } = &local.items[path];
                SourceFile {
                    local_path: local.mapping.to_local(path),
                    fingerprint: *fingerprint,
                    chunks: node.chunks().to_vec(),
                }
            };
            paths.iter().map(to_source).collect()
        };
        self.vault.0.total_bytes.fetch_add(files.iter().map(|file| file.fingerprint.size).sum(), Ordering::Relaxed);
        let claimed = ClaimedChunks::default();
        let slices = files.iter().enumerate().flat_map(|(index, file)| list_slices(index, file.fingerprint.size));
        let jobs =
            group_chunks(slices, |slice| slice.length).map(|slices| {
                let (vault, files, claimed) = (self.vault.clone(), files.clone(), claimed.clone());
                async move {
                    Ok(vault.run_blocking(move |shared| read_slices(shared, &files, &slices, &claimed, mode)).await)
                }
            });
        let mut jobs: Box<dyn Iterator<Item = _> + Send> = Box::new(jobs);
        let is_inline = matches!(&files[..], [file] if file.fingerprint.size <= MAX_INLINE_FILE_BYTES);
        let Upload { outputs, operations, byte_count, refusal } = match is_inline.then(|| jobs.next()).flatten() {
            Some(job) => self.vault.upload_inline(job.await?).await?,
            None => self.vault.upload_packs(jobs).await?,
        };
        let outputs = self.run_step(move |trees, _| trees.set_chunks(&paths, outputs)).await;
        Ok(Upload { outputs, operations, byte_count, refusal })
    }
}

impl Trees {
    fn set_chunks(&mut self, paths: &[VaultPath], outputs: Vec<Vec<SliceResult>>) -> Vec<u64> {
        let mut measured_lengths = vec![0; paths.len()];
        for results in outputs.concat().chunk_by(|left, right| left.0 == right.0) {
            let (file_index, path) = (results[0].0, &paths[results[0].0]);
            let Some(item) = self.local.items.get_mut(path) else { continue };
            let mut cache = None;
            match results.iter().map(|(_, result)| result.clone()).collect::<Result<(Vec<_>, Vec<_>), _>>() {
                Ok((chunks, lengths)) => {
                    measured_lengths[file_index] = lengths.iter().sum();
                    item.node.content = Content::File { size: item.node.size(), chunks };
                    cache = item.is_cacheable.then(|| (item.fingerprint, item.node.content.clone()));
                }
                Err(reason) => self.local.skip_path(path.clone(), reason),
            }
            if self.command == Command::Sync {
                self.state.tree.set_cache(path, cache);
            }
        }
        measured_lengths
    }
}

fn list_slices(file_index: usize, size: u64) -> impl Iterator<Item = FileSlice> {
    let offsets = (0..size).step_by(PACK_BYTES).enumerate();
    offsets.map(move |(chunk_index, offset)| FileSlice {
        file_index,
        chunk_index,
        length: (size - offset).min(PACK_BYTES as u64) as usize,
    })
}

fn read_slices(
    shared: &Shared,
    files: &[SourceFile],
    slices: &[FileSlice],
    claimed: &ClaimedChunks,
    mode: ReadMode,
) -> (Vec<SliceResult>, PackBuilder, usize) {
    let (mut pack, mut buffer) = (PackBuilder::default(), Vec::new());
    let is_stored = |hash: &Digest| shared.state.read().catalog.chunks.is_reusable(hash);
    let mut read_slice = |slice: &FileSlice| {
        let file = &files[slice.file_index];
        let expected_hash = file.chunks.get(slice.chunk_index).copied();
        if let Some(hash) = expected_hash.filter(is_stored) {
            return Ok((hash, 0));
        }
        buffer.resize(slice.length, 0);
        read_chunk(file, slice.chunk_index as u64 * PACK_BYTES as u64, &mut buffer)?;
        let hash = if matches!(mode, ReadMode::Upload) {
            claimed.add_chunk(shared, &mut pack, &buffer)
        } else {
            hash_chunk(&buffer)
        };
        if expected_hash.is_some_and(|expected| expected != hash) {
            return Err(SkipReason::Changing);
        }
        Ok((
            hash,
            if mode == ReadMode::Measure && !is_stored(&hash) { compress_bytes(&buffer).len() as u64 } else { 0 },
        ))
    };
    let results = slices.iter().map(|slice| (slice.file_index, read_slice(slice))).collect();
    (results, pack, slices.iter().map(|slice| slice.length).sum())
}

/// Fills `chunk` from a file that must have its fingerprint afterwards, so that all chunks belong to one state.
fn read_chunk(source: &SourceFile, offset: u64, chunk: &mut [u8]) -> Result<(), SkipReason> {
    let file = LocalItem::open(&source.local_path)?;
    wait_for_writes(&file);
    let result = file.read_exact_at(chunk, offset);
    if Fingerprint::new(&file.metadata()?) != source.fingerprint {
        return Err(SkipReason::Changing);
    }
    Ok(result?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_includes_a_write_that_started_before_the_scan() {
        const FILE_BYTES: usize = 64 << 20;
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().write_all_at(&vec![1; FILE_BYTES], 0).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| file.as_file().write_all_at(&vec![2; FILE_BYTES], 0).unwrap());
            let (local_path, mut chunk) = (file.path().canonicalize().unwrap(), [1]);
            while chunk == [1] {
                file.as_file().read_exact_at(&mut chunk, 0).unwrap();
            }
            let fingerprint = Fingerprint::new(&local_path.metadata().unwrap());
            let source = SourceFile { local_path, fingerprint, chunks: Vec::new() };
            read_chunk(&source, FILE_BYTES as u64 - 1, &mut chunk).unwrap();
            assert_eq!(chunk, [2]);
        });
    }
}
