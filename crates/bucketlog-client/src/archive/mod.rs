//! Export archives: writing one from a bucket, reading one offline, and copying one into a new bucket.

mod export;
mod import;
mod import_check;
mod import_copy;
mod partial;
mod reader;
mod repaired_file;
mod salvage;

use std::io;
use std::path::Path;

use bucketlog_proof::file::archive::ArchiveError;

pub use self::export::ExportOptions;
pub use self::import::{ImportOptions, ImportPlan, Imported};
pub use self::import_copy::{ImportSource, is_import_of_granted_entry};
pub(crate) use self::import_copy::{
    ends_with_device_write, is_unfinished_import, may_be_reused_target, may_start_with_import,
};
pub use self::reader::{Archive, DamagedEntry};
use crate::{Bucket, Error, Source, VerificationCause};

/// The buffer of sequential reads and writes. Longer blobs bypass it.
const BUFFER_BYTES: usize = 128 << 10;

/// How much of a bucket an export, import or migration has copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyProgress {
    /// The number of entries copied, including those of an earlier attempt.
    pub size: u64,
    /// The total length of their blobs.
    pub byte_count: u64,
    /// The number of entries to copy, which can grow.
    pub total_size: u64,
    /// The total length of their blobs.
    pub total_byte_count: u64,
}

impl Bucket {
    /// Returns false if the bucket, which is not empty, has no imported entry.
    pub async fn may_start_with_import(&self) -> Result<bool, Error> {
        may_start_with_import(self).await
    }
}

/// Runs file I/O on a thread that may block.
async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(function).await.map_err(|_| Error::from_shutdown())?
}

fn to_file_error(path: &Path, error: io::Error) -> Error {
    Error::File { path: path.into(), error: Source::new(error) }
}

fn to_archive_error(path: &Path, error: ArchiveError) -> Error {
    match error {
        ArchiveError::Io(error) => to_file_error(path, error),
        error => VerificationCause::Archive { path: path.into(), error: Source::new(error) }.into(),
    }
}
