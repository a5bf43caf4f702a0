//! Imports ARCHIVE with the SDK's default options, and prints the new bucket's index and the current one.

use std::sync::Arc;

use anyhow::Context;
use bucketlog_client::{Archive, Client, ClientConfig, DiskStore, ImportOptions};
use bucketlog_proof::Genesis;
use bucketlog_vault::{Keys, Profile};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [network_file, profile_directory, archive_file] = &arguments[..] else {
        anyhow::bail!("usage: sdk-import-is-forgotten NETWORK_FILE PROFILE_DIRECTORY ARCHIVE");
    };
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(network_file)?)?;
    let profile = Profile::new(profile_directory.into());
    let keys = Keys::derive(&profile.load_phrase()?.context("PROFILE_DIRECTORY has no phrase")?);
    let store = DiskStore::open(profile.create_state_directory(&genesis.network_id())?)?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(store))?;
    let archive = Archive::open(archive_file.as_ref())?;
    let imported = client.import_archive(&archive, keys.signing_key(), ImportOptions::default(), |_| ()).await?;
    let current_index = client.find_current_bucket_index(keys.signing_key()).await?;
    println!("{}", serde_json::json!({ "imported_index": imported.bucket_index, "current_index": current_index }));
    Ok(())
}
