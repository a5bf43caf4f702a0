//! Export archives: writing one from a bucket, reading one offline, and copying one into a new bucket.
//!
#![cfg_attr(doc, doc = include_str!("README.md"))]

mod export;
mod export_shares;
mod import;
mod import_check;
mod import_copy;
mod import_lineage;
mod import_tail;
mod partial;
mod reader;
mod repaired_file;
mod salvage;

use std::io;
use std::path::Path;

use bucketlog_proof::file::archive::ArchiveError;

pub use self::export::ExportOptions;
pub use self::export_shares::Exported;
pub use self::import::{ImportOptions, ImportPlan, Imported};
pub use self::import_copy::ImportSource;
pub use self::reader::Archive;
use crate::{CopyProgress, DamagedEntry, Error, Source, VerificationCause};

/// The buffer of sequential reads and writes. Longer blobs bypass it.
const BUFFER_BYTES: usize = 128 << 10;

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
