//! What a node knows to be committed, which committed entries the other nodes have synced, and whether the files are a copy.
//!
//! The file is synced only after a roster, and when a copy is found or has caught up. Each version of it stays true, so an old or invalid one only detects less.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::files::{append_frame, read_frame};
use crate::raft::rejoin::FileOrigin;
use crate::raft::types::{LogId, NodeIndex};

const FILE_NAME: &str = "committed";

pub struct CommitFile {
    /// The lock orders the writes. `commits` has its own, so that a hung disk blocks no reader.
    file: Mutex<File>,
    commits: Mutex<Commits>,
    /// True if the file was absent or empty.
    pub is_new: bool,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Commits {
    /// The latest entry that this node has applied.
    pub own_id: LogId,
    /// The latest committed entry that each other node has reported as synced.
    pub peer_ids: BTreeMap<NodeIndex, LogId>,
    /// What any start has found since the node last caught up.
    pub origin: FileOrigin,
    /// The attributes of this file when it was last opened.
    attributes: FileAttributes,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct FileAttributes {
    /// `None` if the file system has none. Unlike an inode number, it is stable wherever it exists.
    creation_time_ns: Option<u128>,
    /// The mode, the user and the group.
    permissions: [u32; 3],
}

impl FileAttributes {
    fn from_metadata(metadata: &fs::Metadata) -> Self {
        let age = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let permissions = [metadata.mode(), metadata.uid(), metadata.gid()];
        Self { creation_time_ns: age.map(|age| age.as_nanos()), permissions }
    }

    /// `metadata` is that of the file which contains these attributes.
    fn detect_origin(&self, metadata: &fs::Metadata) -> FileOrigin {
        let current = Self::from_metadata(metadata);
        // A write sets both times, and a restoration sets the modification time back.
        let is_written = (metadata.ctime(), metadata.ctime_nsec()) == (metadata.mtime(), metadata.mtime_nsec());
        match self.creation_time_ns.zip(current.creation_time_ns) {
            Some((stored_ns, current_ns)) if stored_ns != current_ns => FileOrigin::Copied,
            _ if !is_written && self.permissions == current.permissions => FileOrigin::Modified,
            _ => FileOrigin::Original,
        }
    }
}

impl CommitFile {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::options().create(true).truncate(false).write(true).open(&path)?;
        let (metadata, stored) =
            (file.metadata()?, read_frame::<Commits>(&fs::read(path)?).map(|(commits, _)| commits));
        let origin = stored.as_ref().map(|stored| stored.origin.max(stored.attributes.detect_origin(&metadata)));
        let (origin, attributes) = (origin.unwrap_or_default(), FileAttributes::from_metadata(&metadata));
        let commits = Commits { origin, attributes, ..stored.unwrap_or_default() };
        Ok(Self { file: Mutex::new(file), commits: Mutex::new(commits), is_new: metadata.len() == 0 })
    }

    pub fn get_commits(&self) -> Commits {
        self.commits.lock().clone()
    }

    pub fn get_own_id(&self) -> LogId {
        self.commits.lock().own_id
    }

    /// Durably records that the files are a copy. Blocks.
    pub fn mark_copied(&self) -> io::Result<()> {
        self.update_commits(|commits| commits.origin = FileOrigin::Copied).and_then(|()| self.sync_commits())
    }

    /// Durably records that the node has caught up with these files. Blocks.
    pub fn reset_origin(&self) -> io::Result<()> {
        if self.commits.lock().origin == FileOrigin::Original {
            return Ok(());
        }
        self.update_commits(|commits| commits.origin = FileOrigin::Original).and_then(|()| self.sync_commits())
    }

    /// Blocks.
    pub fn sync_commits(&self) -> io::Result<()> {
        self.file.lock().sync_data()
    }

    /// Blocks.
    pub fn update_commits(&self, update: impl FnOnce(&mut Commits)) -> io::Result<()> {
        let (file, mut frame) = (self.file.lock(), Vec::new());
        {
            let mut commits = self.commits.lock();
            update(&mut commits);
            append_frame(&mut frame, &*commits);
        }
        file.write_all_at(&frame, 0)
    }
}
