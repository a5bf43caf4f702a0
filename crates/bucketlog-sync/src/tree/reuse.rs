//! Finds the chunks of a download in local files, as after a rename or a small edit on another device.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bucketlog_files::VaultPath;
use bucketlog_proof::Digest;
use bucketlog_vault_core::envelope::PACK_BYTES;
use bucketlog_vault_core::record::hash_chunk;

use super::pass::Trees;
use super::plan::PlannedDownload;
use crate::local::LocalItem;

/// Where a chunk was when the pass scanned its file.
#[derive(Clone)]
pub(super) struct LocalChunk {
    file: Arc<SourceFile>,
    offset: u64,
}

struct SourceFile {
    path: PathBuf,
    /// True for a hard link in the staging directory to a file that the pass removes. It is removed after its last use, so
    /// that the rename of a directory needs free space for only a few of its files.
    is_link: bool,
}

impl Drop for SourceFile {
    fn drop(&mut self) {
        if self.is_link {
            fs::remove_file(&self.path).ok();
        }
    }
}

impl LocalChunk {
    pub fn is_linked(&self) -> bool {
        self.file.is_link
    }

    /// Returns `None` unless the file still has `length` bytes with `hash` there.
    pub fn read_chunk(&self, hash: &Digest, length: u32) -> Option<Vec<u8>> {
        let mut chunk = vec![0; (length as usize).min(PACK_BYTES)];
        let file = LocalItem::open(&self.file.path).ok()?;
        file.read_exact_at(&mut chunk, self.offset).ok()?;
        (chunk.len() == length as usize && hash_chunk(&chunk) == *hash).then_some(chunk)
    }
}

impl Trees {
    /// Returns the chunks of `downloads` that a hashed file has. It must run before `removals` are executed.
    pub fn locate_local_chunks(
        &mut self,
        downloads: &[PlannedDownload],
        removals: &[VaultPath],
    ) -> HashMap<Digest, LocalChunk> {
        let mut missing: HashSet<_> = downloads.iter().flat_map(|download| download.item.node.chunks()).collect();
        let (mut sources, mut chunks) = (Vec::new(), HashMap::new());
        // A small conflict copy is downloaded with its original, so that one batch installs both.
        let replaced: HashSet<_> = downloads.iter().map(|download| &download.item.path).collect();
        let is_source =
            |(path, item): &(&VaultPath, &LocalItem)| item.node.chunks().len() > 1 || !replaced.contains(path);
        for (path, item) in self.local.items.iter().filter(is_source) {
            if missing.is_empty() {
                break;
            }
            let hashes = item.node.chunks().iter().copied().zip((0..).step_by(PACK_BYTES));
            let found = Vec::from_iter(hashes.filter(|(hash, _)| missing.remove(hash)));
            sources.extend((!found.is_empty()).then(|| (path.clone(), found)));
        }
        let removals: HashSet<_> = removals.iter().collect();
        for (path, found) in sources {
            let mut file = SourceFile { path: self.local.mapping.to_local(&path), is_link: false };
            if removals.contains(&path) {
                let create_link = |link: PathBuf| fs::hard_link(&file.path, &link).map(|()| link);
                let Ok(link) = self.allocate_staged_path(&path).and_then(create_link) else { continue };
                (file.path, file.is_link) = (link, true);
            }
            let file = Arc::new(file);
            chunks.extend(found.into_iter().map(|(hash, offset)| (hash, LocalChunk { file: file.clone(), offset })));
        }
        chunks
    }
}
