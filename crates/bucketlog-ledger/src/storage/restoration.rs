//! Detects a restored log by the creation times of its files, which no program can set, and which `chown` does not change.
//!
//! These checks cover what the attributes in the [commit file](super::commit_file) cannot: a restoration over the existing
//! files, and a backup from before that file existed. See `journal/bugs/ledger-disk-restored-in-place-loses-records.md`.

use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use super::files::{allow_missing, list_numbered_files};
use super::segments::MARKER_NAME;

/// An empty file that a voter keeps recreating, so that a backup of a running node has an earlier one. It may be absent.
const TIMESTAMP_NAME: &str = "timestamp";

/// The directory of a log.
#[derive(Clone)]
pub struct LogDirectory(pub PathBuf);

impl LogDirectory {
    /// Blocks. The file needs no sync, because an earlier or absent one only detects less.
    pub fn renew_timestamp(&self) -> io::Result<()> {
        recreate_file(&self.0.join(TIMESTAMP_NAME)).map(drop)
    }

    /// Returns true if a file that the node only creates has a modification time other than its creation time.
    ///
    /// A restoration sets it either to the present, or to the creation time of the file in the backup.
    pub fn has_rewritten_file(&self) -> io::Result<bool> {
        for name in [MARKER_NAME, TIMESTAMP_NAME] {
            if allow_missing(fs::metadata(self.0.join(name)))?.is_some_and(|metadata| is_rewritten(&metadata)) {
                // Some file systems store the two times with different precisions.
                let probe_path = self.0.join("probe");
                let probe = recreate_file(&probe_path)?.metadata()?;
                return fs::remove_file(probe_path).map(|()| !is_rewritten(&probe));
            }
        }
        Ok(false)
    }

    /// Returns true if even the oldest segment was created after `time_ms`.
    pub fn is_created_after(&self, time_ms: u64) -> io::Result<bool> {
        let Some(number) = list_numbered_files(&self.0)?.into_iter().next() else { return Ok(false) };
        let creation_time = fs::metadata(self.0.join(number.to_string()))?.created().ok();
        Ok(creation_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()) > Some(Duration::from_millis(time_ms)))
    }
}

fn recreate_file(path: &Path) -> io::Result<File> {
    allow_missing(fs::remove_file(path))?;
    File::create_new(path)
}

fn is_rewritten(metadata: &Metadata) -> bool {
    // A file system without creation times may report 0.
    let creation_time = metadata.created().ok().filter(|time| *time > UNIX_EPOCH);
    metadata.len() == 0 && creation_time.is_some() && creation_time != metadata.modified().ok()
}
