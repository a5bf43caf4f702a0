//! Tells whether a staged file was installed by a hard link, even if the user has deleted that link since.
//!
//! Only the file's change time shows that. A *marker*, which is an empty file that is created beside it just before the
//! link, gives the time to compare with. It also shows if a recursive `chmod`, `touch` or copy has changed both times.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use super::{Fingerprint, is_temporary_name, open_path};

/// Precedes a link to `source`. Does nothing unless that is in a subdirectory of a staging directory.
pub(super) fn create_link_marker(source: &Path) {
    if source.ancestors().nth(2).and_then(Path::file_name).is_some_and(is_temporary_name)
        && let Some(path) = get_marker_path(source)
    {
        open_path(&path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL).ok();
    }
}

/// Returns true if the staged file `source` has had another name.
pub(super) fn was_linked(source: &Path) -> bool {
    let marker = get_marker_path(source).and_then(|path| path.symlink_metadata().ok());
    let (Ok(file), Some(marker)) = (source.symlink_metadata(), marker) else { return false };
    let (marker_time, get_modified) = (get_change_time(&marker), |item: &Metadata| (item.mtime(), item.mtime_nsec()));
    // A `touch` of both leaves the marker's two times equal, and gives the file a modification time that is no earlier.
    let was_unlinked = get_modified(&file) < marker_time && marker_time < get_change_time(&file);
    get_modified(&marker) == marker_time && (file.nlink() > marker.nlink() || was_unlinked)
}

/// Returns `None` if `source` is absent or a directory.
pub(super) fn get_marker_path(source: &Path) -> Option<PathBuf> {
    let metadata = source.symlink_metadata().ok().filter(|metadata| !metadata.is_dir())?;
    Some(source.with_extension(format!("link-{}", Fingerprint::new(&metadata).inode)))
}

fn get_change_time(metadata: &Metadata) -> (i64, i64) {
    #[cfg(test)]
    if let Some(machine) = crate::tree::simulation::get_machine() {
        return machine.get_change_time(metadata);
    }
    (metadata.ctime(), metadata.ctime_nsec())
}
