//! Requires the operator's consent before the provider continues on another disk than its last one.
//!
//! An unmounted volume exposes an empty or old directory, as a replaced disk does. Writes saved there would be hidden once
//! the volume returns. The consent is a file in the data directory, so it applies to no other disk.

use std::path::{Path, PathBuf};
use std::{fs, io};

use bucketlog_fs::{PUBLIC_MODE, replace_file, sync_directory};
use bucketlog_protocol::StorageError;

use crate::node::run_blocking;
use crate::{ProviderConfig, RunError};

const START_COUNT_FILE_NAME: &str = "start-count";

fn get_consent_file(config: &ProviderConfig) -> PathBuf {
    config.data_directory.join("accept-disk")
}

/// Fails unless the operator has accepted the disk.
pub(crate) fn check_consent(config: &ProviderConfig) -> Result<(), RunError> {
    let consent_file = get_consent_file(config);
    if config.accept_any_disk || consent_file.exists() {
        Ok(())
    } else {
        Err(RunError::UnacceptedDisk { consent_file })
    }
}

/// Durably accepts the disk.
pub(crate) async fn save_consent(config: &ProviderConfig) -> Result<(), StorageError> {
    if check_consent(config).is_ok() {
        return Ok(());
    }
    let consent_file = get_consent_file(config);
    Ok(run_blocking(move || replace_file(&consent_file, b"", PUBLIC_MODE)).await?)
}

/// Durably ends the consent, which would otherwise still hold when this disk or a copy of it has become old.
pub(crate) async fn remove_consent(config: &ProviderConfig) -> Result<(), StorageError> {
    let (consent_file, directory) = (get_consent_file(config), config.data_directory.clone());
    match run_blocking(move || fs::remove_file(consent_file).and_then(|()| sync_directory(&directory))).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => Ok(result?),
    }
}

/// Returns the number of this start. Requires consent if a file outside the data directory has counted more starts than it.
///
/// This needs no ledger, and precedes the store's opening, which writes to the extra directories. Blocks.
pub(crate) fn check_start_count(config: &ProviderConfig) -> Result<u64, RunError> {
    let own_count = read_count(&config.data_directory.join(START_COUNT_FILE_NAME));
    let max_count = list_outside_counts(config).map(|path| read_count(&path)).fold(own_count, u64::max);
    if own_count < max_count {
        check_consent(config)?;
    }
    Ok(max_count.saturating_add(1))
}

/// Writes the data directory's count first, so that it is never the lower one. Blocks.
///
/// A failure is no error, because a disk may be full, or the configuration's directory read-only.
pub(crate) fn save_start_count(config: &ProviderConfig, start_count: u64) {
    let write_count = |path: PathBuf| {
        replace_file(&path, start_count.to_string().as_bytes(), PUBLIC_MODE).inspect_err(|error| {
            tracing::warn!(%error, ?path, "cannot record the start, which reveals an old data_directory without the ledger");
        })
    };
    if write_count(config.data_directory.join(START_COUNT_FILE_NAME)).is_ok() {
        list_outside_counts(config).for_each(|path| _ = write_count(path));
    }
}

fn list_outside_counts(config: &ProviderConfig) -> impl Iterator<Item = PathBuf> {
    let extra_files = config.extra_data_directories.iter().map(|directory| directory.join(START_COUNT_FILE_NAME));
    extra_files.chain(config.start_count_file.clone())
}

/// A missing or damaged file counts as 0.
fn read_count(path: &Path) -> u64 {
    fs::read_to_string(path).ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0)
}
