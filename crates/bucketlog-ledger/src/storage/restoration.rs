//! Detects a restored log by the creation times of its files, which no program can set, and which `chown` does not change.
//!
//! These checks cover what the attributes in the [commit file](super::commit_file) cannot: a restoration over the existing
//! files, and a backup from before that file existed. See `journal/bugs/ledger-disk-restored-in-place-loses-records.md`.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use super::files::{allow_missing, append_frame, list_numbered_files, read_frame};
use super::segments::MARKER_NAME;

/// A file that holds its own creation time. A voter keeps recreating it, so a backup has other contents. It may be absent.
const TIMESTAMP_NAME: &str = "timestamp";

/// The directory of a log.
#[derive(Clone)]
pub struct LogDirectory(pub PathBuf);

impl LogDirectory {
    /// Blocks. The file needs no sync, because an earlier, torn or absent one only detects less.
    pub fn renew_timestamp(&self) -> io::Result<()> {
        // The rename keeps the file in every snapshot of the volume.
        let path = self.0.join(TIMESTAMP_NAME);
        let temporary_path = path.with_extension("temporary");
        let (mut file, mut frame) = (recreate_file(&temporary_path)?, Vec::new());
        append_frame(&mut frame, &get_creation_time(&file.metadata()?).map(|time| time.as_nanos()));
        file.write_all(&frame)?;
        fs::rename(temporary_path, path)
    }

    /// Returns true if the timestamp file or the marker was overwritten.
    pub fn has_rewritten_file(&self) -> io::Result<bool> {
        Ok(self.has_foreign_timestamp()? || self.has_restored_times()?)
    }

    fn has_foreign_timestamp(&self) -> io::Result<bool> {
        let path = self.0.join(TIMESTAMP_NAME);
        let Some(bytes) = allow_missing(fs::read(&path))? else { return Ok(false) };
        let stored_ns = read_frame::<Option<u128>>(&bytes).and_then(|(time_ns, _)| time_ns);
        let current_time = get_creation_time(&fs::metadata(path)?);
        Ok(stored_ns.zip(current_time).is_some_and(|(stored_ns, time)| stored_ns != time.as_nanos()))
    }

    /// A restoration sets a modification time either to the present, or to that of the file in the backup. The node only
    /// creates the marker, so both show there. The timestamp file, whose contents a snapshot may lack, shows the second.
    fn has_restored_times(&self) -> io::Result<bool> {
        let read_metadata = |name: &str| allow_missing(fs::metadata(self.0.join(name)));
        let is_marker_rewritten = read_metadata(MARKER_NAME)?.is_some_and(|metadata| is_rewritten(&metadata));
        if !is_marker_rewritten && !read_metadata(TIMESTAMP_NAME)?.is_some_and(|metadata| is_backdated(&metadata)) {
            return Ok(false);
        }
        // Some file systems store the two times with different precisions.
        let probe_path = self.0.join("probe");
        let probe = recreate_file(&probe_path)?.metadata()?;
        fs::remove_file(probe_path).map(|()| !is_rewritten(&probe))
    }

    /// Returns true if even the oldest segment was created after `time_ms`.
    pub fn is_created_after(&self, time_ms: u64) -> io::Result<bool> {
        let Some(number) = list_numbered_files(&self.0)?.into_iter().next() else { return Ok(false) };
        Ok(get_creation_time(&fs::metadata(self.0.join(number.to_string()))?) > Some(Duration::from_millis(time_ms)))
    }
}

fn recreate_file(path: &Path) -> io::Result<File> {
    allow_missing(fs::remove_file(path))?;
    File::create_new(path)
}

/// Returns the time since the Unix epoch. A file system without creation times may report 0.
fn get_creation_time(metadata: &Metadata) -> Option<Duration> {
    metadata.created().ok()?.duration_since(UNIX_EPOCH).ok().filter(|time| !time.is_zero())
}

fn is_rewritten(metadata: &Metadata) -> bool {
    metadata.len() == 0
        && get_creation_time(metadata).is_some_and(|time| Some(UNIX_EPOCH + time) != metadata.modified().ok())
}

fn is_backdated(metadata: &Metadata) -> bool {
    get_creation_time(metadata)
        .zip(metadata.modified().ok())
        .is_some_and(|(time, modified)| modified < UNIX_EPOCH + time)
}
