//! What a node knows to be committed, and which committed entries the other nodes have synced.
//!
//! The file is synced only after a roster. Each version of it stays true, so an old or invalid one only detects less.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::files::{append_frame, read_frame};
use crate::raft::types::{LogId, NodeIndex};

const FILE_NAME: &str = "committed";

pub struct CommitFile {
    /// The lock orders the writes. `commits` has its own, so that a hung disk blocks no reader.
    file: Mutex<File>,
    commits: Mutex<Commits>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Commits {
    /// The latest entry that this node has applied.
    pub own_id: LogId,
    /// The latest committed entry that each other node has reported as synced.
    pub peer_ids: BTreeMap<NodeIndex, LogId>,
}

impl CommitFile {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::options().create(true).truncate(false).write(true).open(&path)?;
        let commits = read_frame(&fs::read(path)?).map_or_else(Commits::default, |(commits, _)| commits);
        Ok(Self { file: Mutex::new(file), commits: Mutex::new(commits) })
    }

    pub fn get_commits(&self) -> Commits {
        self.commits.lock().clone()
    }

    pub fn get_own_id(&self) -> LogId {
        self.commits.lock().own_id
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
