//! Log entries that have left memory and the segments, and that another node may still need.
//!
//! The snapshot covers them, so they need not survive a restart. Their files have no name and are never synced.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::files::{append_frame, read_frame};
use crate::raft::types::Entry;

/// The name that a file has while it is written.
const TEMPORARY_NAME: &str = "archive";

pub struct Archive {
    temporary_path: PathBuf,
    /// In order of index.
    blocks: Mutex<VecDeque<Block>>,
}

/// Consecutive entries in one frame. A file is deleted with its last block.
#[derive(Clone)]
struct Block {
    file: Arc<File>,
    offset: u64,
    length: usize,
    last_index: u64,
}

impl Archive {
    pub fn new(directory: &Path) -> Self {
        Self { temporary_path: directory.join(TEMPORARY_NAME), blocks: Mutex::default() }
    }

    /// Adds `groups` of consecutive entries, each of which is later read as a whole. Blocks, and needs a single caller.
    pub fn add_groups(&self, groups: impl Iterator<Item = Vec<Entry>>) -> io::Result<()> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&self.temporary_path)?;
        let (file, mut blocks, mut offset) = (Arc::new(file), Vec::new(), 0);
        let write_group = |entries: Vec<Entry>| {
            let (mut frame, last_index) = (Vec::new(), entries.last().map_or(0, |entry| entry.id.index));
            append_frame(&mut frame, &entries);
            blocks.push(Block { file: file.clone(), offset, length: frame.len(), last_index });
            offset += frame.len() as u64;
            (&*file).write_all(&frame)
        };
        let result = { groups }.try_for_each(write_group);
        fs::remove_file(&self.temporary_path).and(result)?;
        self.blocks.lock().extend(blocks);
        Ok(())
    }

    /// Returns the entries of one group from `first_index` on, or none if that entry is not archived. Blocks.
    pub fn read_group(&self, first_index: u64) -> io::Result<Vec<Entry>> {
        let block = self.blocks.lock().iter().find(|block| block.last_index >= first_index).cloned();
        let Some(Block { file, offset, length, .. }) = block else { return Ok(Vec::new()) };
        let mut frame = vec![0; length];
        file.read_exact_at(&mut frame, offset)?;
        let (entries, _) = read_frame::<Vec<Entry>>(&frame)
            .ok_or_else(|| io::Error::other(format!("the archived copy of entry {first_index} is damaged")))?;
        Ok(entries.into_iter().skip_while(|entry| entry.id.index != first_index).collect())
    }

    /// Removes the groups that end at or before `index`.
    pub fn remove_groups(&self, index: u64) {
        self.blocks.lock().retain(|block| block.last_index > index);
    }

    /// Returns the index up to which entries must be removed to leave at most `byte_count` bytes.
    pub fn find_purge_index(&self, byte_count: u64) -> u64 {
        let mut kept_bytes = 0;
        let is_excess = |block: &&Block| {
            kept_bytes += block.length as u64;
            kept_bytes > byte_count
        };
        self.blocks.lock().iter().rev().find(is_excess).map_or(0, |block| block.last_index)
    }
}
