//! Imports a bucket with files. An import drops the entries' writers, so it must copy no record that only its writer
//! keeps from being privileged.

use bucketlog_client::{Archive, Client, CopyProgress, Error, ImportOptions, ImportSource, Imported};
use bucketlog_proof::bucket_index::get_first_index;
use tokio::sync::OnceCell;

use super::discovery::ReplayDepth;
use super::error::{FileError, Result};
use super::{Vault, VaultOptions};
use crate::{Keys, derive_bucket_access};

/// Like [`Client::import_archive`], but fails with [`bucketlog_client::InputError::ForgedEntry`] if a guest has appended another guest's
/// record. After [`Archive::allow_damage`], it omits such a record of the archive. `keys` are the owner's.
pub async fn import_files(
    client: &Client,
    archive: &Archive,
    keys: &Keys,
    options: ImportOptions,
    report_progress: impl FnMut(CopyProgress),
) -> Result<Imported, Error> {
    let (access, extended_vault) =
        (&derive_bucket_access(keys, get_first_index(options.replaced_index.unwrap_or(0))), &OnceCell::new());
    let list_forged_records = |source: ImportSource| async move {
        let is_extended = source.get_extension().is_some();
        let open_vault = || Vault::open(source, keys, access, VaultOptions::default());
        match is_extended {
            true => extended_vault.get_or_try_init(open_vault).await?.list_forged_records().await,
            false => open_vault().await?.list_forged_records().await,
        }
    };
    let list_entries = |source| async move { list_forged_records(source).await.map_err(FileError::into_client_error) };
    client.import_with_check(archive, keys.signing_key(), options, list_entries, report_progress).await
}

impl Vault {
    async fn list_forged_records(&self) -> Result<Vec<u64>> {
        self.0.raise_depth(ReplayDepth::History);
        self.replay_log(self.0.log.fetch_size().await?).await?;
        // The loss of a key entry also makes correct records undecryptable.
        let has_all_keys = self.list_unreadable_entries().is_empty();
        let state = self.0.state.read();
        let undecryptable_records = state.undecryptable_records.iter().filter(|_| has_all_keys);
        Ok(state.copied_records.iter().chain(undecryptable_records).copied().collect())
    }
}
