//! Tells an unmounted data volume from a replaced disk.
//!
//! Both leave an empty data directory, but only the former leaves it on the file system that contains the mount point.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bucketlog_fs::{PUBLIC_MODE, replace_file};

use crate::RunError;

/// A mount point that the mount file does not name yet.
pub(crate) struct NewVolume {
    mount_file: PathBuf,
    mount_point: PathBuf,
}

impl NewVolume {
    /// A failure is no error, because the directory of the configuration may be read-only.
    pub fn save_mount_point(self) {
        let Self { mount_file, mount_point } = self;
        if let Err(error) = replace_file(&mount_file, mount_point.as_os_str().as_bytes(), PUBLIC_MODE) {
            tracing::warn!(%error, ?mount_file, ?mount_point, "cannot write mount_file, so a start without the volume is not refused");
        }
    }
}

/// Fails if `data_directory` lacks the volume that `mount_file` names. Changes nothing.
pub(crate) fn check_volume(data_directory: &Path, mount_file: &Path) -> Result<Option<NewVolume>, RunError> {
    let describe =
        |path: &Path, error: io::Error| io::Error::new(error.kind(), format!("cannot read {path:?}: {error}"));
    let expected = read_mount_point(mount_file).map_err(|error| describe(mount_file, error))?;
    let actual = find_mount_point(data_directory, mount_file).map_err(|error| describe(data_directory, error))?;
    let mount_file = mount_file.to_owned();
    match (expected, actual) {
        (expected, actual) if expected == actual => Ok(None),
        (Some(mount_point), actual) if actual.as_ref().is_none_or(|actual| mount_point.starts_with(actual)) => {
            Err(RunError::MissingVolume { mount_point, mount_file })
        }
        (_, actual) => Ok(actual.map(|mount_point| NewVolume { mount_file, mount_point })),
    }
}

fn read_mount_point(mount_file: &Path) -> io::Result<Option<PathBuf>> {
    let bytes = match fs::read(mount_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    Ok(Some(OsString::from_vec(bytes.trim_ascii().to_vec()).into()))
}

/// Returns the mount point above `data_directory`, which need not exist. Returns `None` for the root file system and that of
/// `mount_file`, without which the provider cannot start.
///
/// It compares devices, because systemd and containers bind-mount a directory whether or not its volume is mounted.
fn find_mount_point(data_directory: &Path, mount_file: &Path) -> io::Result<Option<PathBuf>> {
    let get_device = |path: &Path| fs::metadata(path).map(|metadata| metadata.dev());
    let directory = resolve_existing_ancestor(data_directory)?;
    let device = get_device(&directory)?;
    if device == get_device(&mount_file.with_file_name("."))? {
        return Ok(None);
    }
    for (path, parent) in directory.ancestors().zip(directory.ancestors().skip(1)) {
        if get_device(parent)? != device {
            return Ok(Some(path.to_owned()));
        }
    }
    Ok(None)
}

fn resolve_existing_ancestor(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    fs::canonicalize(path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(&path))
}
