//! The operator's consent to continue on another disk than the provider's last one.
//!
//! An unmounted volume exposes an empty or old directory, as a replaced disk does. Writes saved there would be hidden once
//! the volume returns. The consent is a file in the data directory, so it applies to no other disk.

use std::path::PathBuf;
use std::{fs, io};

use bucketlog_fs::{PUBLIC_MODE, replace_file, sync_directory};
use bucketlog_proof::{NetworkId, ProviderId};
use bucketlog_store::{RestoredJournal, Store};

use crate::blocking::run_blocking;
use crate::{ProviderConfig, RunError};

pub(crate) fn get_consent_file(config: &ProviderConfig) -> PathBuf {
    config.data_directory.join("accept-disk")
}

pub(crate) fn has_consent(config: &ProviderConfig) -> bool {
    config.accept_any_disk || get_consent_file(config).exists()
}

/// Runs [`bucketlog_store::restore_journal`], and accepts the result, which lacks the provider's last records. Blocks.
pub fn restore_journal(
    config: &ProviderConfig,
    network: NetworkId,
    provider: ProviderId,
) -> Result<RestoredJournal, RunError> {
    let restored = bucketlog_store::restore_journal(&config.to_store_config(network, provider))?;
    replace_file(&get_consent_file(config), b"", PUBLIC_MODE).map_err(|error| RunError::Storage(error.into()))?;
    Ok(restored)
}

/// Durably accepts the disk of `store`.
pub(crate) async fn save_consent(config: &ProviderConfig, store: &Store) -> Result<(), RunError> {
    if has_consent(config) {
        return Ok(());
    }
    let consent_file = get_consent_file(config);
    change_directory(store, move || replace_file(&consent_file, b"", PUBLIC_MODE)).await
}

/// Durably ends the consent, which would otherwise still hold when this disk or a copy of it has become old.
pub(crate) async fn remove_consent(config: &ProviderConfig, store: &Store) -> Result<(), RunError> {
    let (consent_file, directory) = (get_consent_file(config), config.data_directory.clone());
    change_directory(store, move || match fs::remove_file(consent_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| sync_directory(&directory)),
    })
    .await
}

/// Runs `change`, unless a volume has been mounted over a directory of `store`.
async fn change_directory(
    store: &Store,
    change: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> Result<(), RunError> {
    let store = store.clone();
    run_blocking(move || {
        store.check_directories()?;
        change().map_err(|error| RunError::Storage(error.into()))
    })
    .await
}
