//! Requires the operator's consent before the provider continues on another disk than its last one.
//!
//! An unmounted volume exposes an empty or old directory, as a replaced disk does. Writes saved there would be hidden once
//! the volume returns. The consent is a file in the data directory, so it applies to no other disk.

use std::path::{Path, PathBuf};
use std::{fs, io};

use bucketlog_fs::{PUBLIC_MODE, replace_file, sync_directory};
use bucketlog_protocol::StorageError;
use bucketlog_store::Store;
use parking_lot::Mutex;

use crate::node::run_blocking;
use crate::{ProviderConfig, RunError};

const START_COUNT_FILE_NAME: &str = "start-count";
/// A start or a clean shutdown adds this in steps of 1, each of which needs every directory to have the previous count. So a
/// crash or a failed write leaves an extra directory only 1 behind.
const COUNT_INCREMENT: u64 = 2;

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

/// Requires consent if a file outside the data directory has counted more starts than it, or an extra directory has missed
/// one. Needs no ledger. Blocks.
///
/// Returns false if the directory has neither a count nor consent, so that only the ledger can tell whether it is old.
pub(crate) fn check_start_count(config: &ProviderConfig) -> Result<bool, RunError> {
    let Err(refusal) = check_consent(config) else { return Ok(true) };
    let (own_count, max_count) = (read_own_count(config), read_max_count(config));
    if own_count.is_some_and(|count| count < max_count) {
        return Err(refusal);
    }
    match config.extra_data_directories.iter().find(|directory| has_missed_start(directory, max_count)).cloned() {
        Some(directory) => Err(RunError::OldExtraDirectory { directory, consent_file: get_consent_file(config) }),
        None => Ok(own_count.is_some_and(|count| count > 0)),
    }
}

fn has_missed_start(extra_directory: &Path, max_count: u64) -> bool {
    Store::is_extra_directory(extra_directory)
        && read_count(&extra_directory.join(START_COUNT_FILE_NAME))
            .is_some_and(|count| max_count.saturating_sub(count) >= COUNT_INCREMENT)
}

/// Gives each new extra directory the latest count before the store takes it into use, so that it never looks old. Blocks.
pub(crate) fn initialize_start_counts(config: &ProviderConfig) {
    let count = read_max_count(config).to_string();
    for directory in config.extra_data_directories.iter().filter(|directory| !Store::is_extra_directory(directory)) {
        // The store reports a directory that is missing or not writable.
        _ = replace_file(&directory.join(START_COUNT_FILE_NAME), count.as_bytes(), PUBLIC_MODE);
    }
}

/// Returns the previous count. Blocks.
pub(crate) fn increment_start_count(config: &ProviderConfig) -> u64 {
    // A shutdown can interrupt a session whose own increment is still running.
    static LOCK: Mutex<()> = Mutex::new(());
    let _guard = LOCK.lock();
    let previous_count = read_max_count(config);
    for count in previous_count..=previous_count.saturating_add(COUNT_INCREMENT) {
        if !save_start_count(config, count) {
            break;
        }
    }
    previous_count
}

/// Writes the data directory's count first, so that it is never the lower one. Returns true if that and every extra
/// directory have `start_count`. Blocks.
///
/// A failure is no error, because a disk may be full, or the configuration's directory read-only.
pub(crate) fn save_start_count(config: &ProviderConfig, start_count: u64) -> bool {
    let write_count = |path: PathBuf| {
        if read_count(&path) == Some(start_count) {
            return Ok(());
        }
        replace_file(&path, start_count.to_string().as_bytes(), PUBLIC_MODE).inspect_err(|error| {
            tracing::warn!(%error, ?path, "cannot record the start, which reveals an old data_directory without the ledger");
        })
    };
    if write_count(config.data_directory.join(START_COUNT_FILE_NAME)).is_err() {
        return false;
    }
    let failed_paths = list_outside_counts(config).filter(|path| write_count(path.clone()).is_err());
    failed_paths.filter(|path| Some(path) != config.start_count_file.as_ref()).count() == 0
}

fn list_outside_counts(config: &ProviderConfig) -> impl Iterator<Item = PathBuf> {
    let extra_files = config.extra_data_directories.iter().map(|directory| directory.join(START_COUNT_FILE_NAME));
    extra_files.chain(config.start_count_file.clone())
}

fn read_own_count(config: &ProviderConfig) -> Option<u64> {
    read_count(&config.data_directory.join(START_COUNT_FILE_NAME))
}

fn read_max_count(config: &ProviderConfig) -> u64 {
    list_outside_counts(config).filter_map(|path| read_count(&path)).chain(read_own_count(config)).max().unwrap_or(0)
}

/// Returns 0 for a missing file, and `None` for an unreadable or damaged one.
fn read_count(path: &Path) -> Option<u64> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Some(0),
        result => result.ok()?.trim().parse().ok(),
    }
}
