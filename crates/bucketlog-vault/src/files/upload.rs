//! Cuts files into chunks, and appends the chunks that the vault lacks as packs.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use bucketlog_proof::Digest;
use rustix::fs::OFlags;

use super::envelope::PACK_BYTES;
use super::error::Result;
use super::local::{Fingerprint, LocalTree};
use super::packs::{ClaimedChunks, PackBuilder, Upload, group_chunks, hash_chunk};
use super::vault::Shared;
use super::{Content, SkipReason, Vault, VaultPath};

/// What [`Vault::read_files`] does with the chunks that the vault lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadMode {
    Upload,
    HashOnly,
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
        let Upload { outputs, operations, byte_count, refusal } = self.upload_packs(jobs).await?;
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
        Ok(Upload { outputs: Vec::new(), operations, byte_count, refusal })
    }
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
