//! `sync`, `put` and `get`. Each compares three trees: the *remote* tree in the catalog, the *local* tree on disk, and
//! the *synced* tree, which holds the version that each local path derives from.
//!
//! A pass scans the disk, corrects the synced tree (`correction`), decides (`plan`), and executes (`push`, `pull`). It stores
//! an intent before each change, so it can stop anywhere. See `journal/sync-three-trees.md`.

mod attached;
mod bases;
mod copies;
mod correction;
mod disks;
mod download;
mod folder_root;
mod get;
mod lineage;
mod lost;
mod migration;
mod moved;
mod nested;
mod pass;
mod plan;
mod postponement;
mod pull;
mod push;
mod put;
mod read;
mod relocation;
mod removal;
mod renames;
mod reuse;
mod rules;
#[cfg(test)]
pub(super) mod simulation;
mod state;
mod store;
mod subtree;
mod sync;
mod synced;

use bucketlog_files::FileError;
use bucketlog_files::internal::Result;

pub use self::get::GetReport;
#[cfg(feature = "fuzzing")]
pub use self::migration::decode_sync_state;
pub(super) use self::postponement::RemovalFilter;
pub use self::put::PutReport;
pub(super) use self::store::StateStore;
pub use self::sync::{SyncReport, SyncSession};
pub use super::local::LocalCopy;

/// How often a command starts over while either side keeps changing.
const MAX_PASS_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Command {
    Sync,
    Put,
    /// Of the current versions, which become the bases.
    Get,
    /// Of earlier versions, which count as local edits afterwards.
    GetVersion,
}

/// The result of a transfer that ran to its end. The report lists every path that failed.
#[derive(Clone, Debug)]
#[must_use]
pub struct Transfer<Report> {
    /// What was done and what was skipped.
    pub report: Report,
    /// The first error of an upload or download.
    pub error: Option<FileError>,
}

impl<Report> Transfer<Report> {
    /// Returns the report if no upload or download failed.
    pub fn into_result(self) -> Result<Report> {
        self.error.map_or(Ok(self.report), Err)
    }
}
