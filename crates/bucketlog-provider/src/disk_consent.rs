//! Requires the operator's consent before the provider continues on another disk than its last one.
//!
//! An unmounted volume exposes an empty or old directory, as a replaced disk does. Writes saved there would be hidden once
//! the volume returns. The consent is a file in the data directory, so it applies to no other disk.

use std::path::PathBuf;
use std::{fs, io};

use bucketlog_fs::{PUBLIC_MODE, replace_file, sync_directory};
use bucketlog_protocol::StorageError;

use crate::node::run_blocking;
use crate::{ProviderConfig, RunError};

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
