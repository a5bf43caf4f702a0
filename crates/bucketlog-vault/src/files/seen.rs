//! Which versions this profile has written or downloaded. `put` replaces only those without keeping a conflict copy.
//!
//! Losing this state causes extra conflict copies and nothing else.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use super::error::{IoContext, Result};
use super::frames::{append_frame, open_locked, read_frames};
use super::{VaultPath, Version};

pub(super) struct SeenVersions {
    /// This profile's [`Version::device`].
    pub device: u64,
    /// For each downloaded tree, the log's size at that time.
    log_sizes: BTreeMap<VaultPath, u64>,
    /// The file that the profile's processes share, and the length of it that is loaded.
    path: Option<PathBuf>,
    offset: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Frame {
    Device(u64),
    Tree(VaultPath, u64),
}

impl SeenVersions {
    pub fn new(path: Option<PathBuf>) -> Self {
        Self { device: rand::random_range(1..=u64::MAX), log_sizes: BTreeMap::new(), path, offset: 0 }
    }

    pub fn contains(&self, path: &VaultPath, version: &Version) -> bool {
        let is_downloaded = |tree| self.log_sizes.get(&tree).is_some_and(|log_size| version.number < *log_size);
        version.device == self.device || path.list_ancestors().any(is_downloaded)
    }

    /// Loads what other processes have added.
    pub fn reload(&mut self) -> Result<()> {
        self.path.clone().map_or(Ok(()), |path| self.load_frames(&path).with_path(&path))
    }

    pub fn insert_tree(&mut self, root: VaultPath, log_size: u64) -> Result<()> {
        let frame = Frame::Tree(root, log_size);
        if let Some(path) = &self.path {
            open_locked(path).and_then(|mut file| append_frame(&mut file, &frame)).with_path(path)?;
        }
        self.apply_frame(frame);
        Ok(())
    }

    fn load_frames(&mut self, path: &Path) -> io::Result<()> {
        let mut file = open_locked(path)?;
        read_frames(&mut file, &mut self.offset)?.into_iter().for_each(|frame| self.apply_frame(frame));
        if self.offset == 0 { append_frame(&mut file, &Frame::Device(self.device)) } else { Ok(()) }
    }

    fn apply_frame(&mut self, frame: Frame) {
        match frame {
            Frame::Device(device) => self.device = device,
            Frame::Tree(root, log_size) => {
                let stored = self.log_sizes.entry(root).or_default();
                *stored = log_size.max(*stored);
            }
        }
    }
}
