//! Small new subtrees are built in the staging directory and installed by one rename, because the kernel runs the
//! renames between directories one at a time.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use bucketlog_files::VaultPath;

use super::download::DownloadResult;
use super::plan::PlannedDownload;

/// An interrupted download repeats its incomplete subtrees.
const MAX_SUBTREE_BYTES: u64 = 16 << 20;
/// A longer path is in no subtree, because its staged path might exceed `PATH_MAX`.
const MAX_SUBTREE_PATH_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Subtrees {
    /// The total length of the files below each new directory.
    byte_counts: HashMap<VaultPath, u64>,
    /// The subtree's index and the staged path of each directory in a subtree.
    directories: HashMap<VaultPath, (usize, PathBuf)>,
    subtrees: Vec<Subtree>,
}

struct Subtree {
    staged_path: PathBuf,
    item_count: usize,
    results: Vec<DownloadResult>,
}

impl Subtrees {
    /// `downloads` lists children before their parents.
    pub fn new(downloads: &[PlannedDownload]) -> Self {
        let mut byte_counts = HashMap::<VaultPath, u64>::new();
        for PlannedDownload { item, .. } in downloads {
            let byte_count = match item.node.is_directory() {
                true => *byte_counts.entry(item.path.clone()).or_default(),
                false => item.node.size(),
            };
            let byte_count = if item.path.as_bytes().len() > MAX_SUBTREE_PATH_BYTES { u64::MAX } else { byte_count };
            let total = byte_counts.entry(item.path.parent().unwrap_or_default()).or_default();
            *total = total.saturating_add(byte_count);
        }
        Self { byte_counts, ..Self::default() }
    }

    /// Adds `path` to the subtree of its parent, if that has one. Returns the subtree's index and the staged path.
    pub fn add_child(&mut self, path: &VaultPath) -> Option<(usize, PathBuf)> {
        let (index, parent) = self.directories.get(&path.parent()?)?;
        let staged_path = parent.join(path.name());
        self.subtrees[*index].item_count += 1;
        Some((*index, staged_path))
    }

    /// Records that the directory `path` exists at `staged_path`, in the subtree `index`. Without an `index`, it starts
    /// a subtree if it is small. Returns the directory's subtree.
    pub fn add_directory(&mut self, path: &VaultPath, staged_path: &Path, mut index: Option<usize>) -> Option<usize> {
        if index.is_none() && self.byte_counts[path] <= MAX_SUBTREE_BYTES {
            index = Some(self.subtrees.len());
            self.subtrees.push(Subtree { staged_path: staged_path.into(), item_count: 1, results: Vec::new() });
        }
        self.directories.insert(path.clone(), (index?, staged_path.into()));
        index
    }

    pub fn get_staged_path(&self, index: usize) -> &Path {
        &self.subtrees[index].staged_path
    }

    /// Keeps the results of incomplete subtrees, and returns all others. Each download must have exactly one.
    pub fn add_results(&mut self, batch: Vec<DownloadResult>) -> Vec<DownloadResult> {
        let mut complete = Vec::new();
        for result in batch {
            let Some(subtree) = result.0.subtree_index.map(|index| &mut self.subtrees[index]) else {
                complete.push(result);
                continue;
            };
            subtree.results.push(result);
            if subtree.results.len() == subtree.item_count {
                complete.extend(std::mem::take(&mut subtree.results));
            }
        }
        complete
    }
}
