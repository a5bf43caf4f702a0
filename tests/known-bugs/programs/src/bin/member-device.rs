//! Acts in another user's shared folder with only the secrets that a device's profile stores.
//! `read` prints whether the primaries serve the last entry. `replace` makes the device's own key the member's delegate.
//! Usage: member-device NETWORK_FILE PROFILE_DIRECTORY BUCKET read|replace

use std::sync::Arc;

use anyhow::{Context, Result};
use bucketlog_client::{Client, ClientConfig, Error, MemoryStore};
use bucketlog_proof::{Entry, EntryKind, Genesis, SignedEntry, WriteId, encode};
use bucketlog_vault::Profile;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let (network, bucket_id) = (client.network_id(), arguments[3].parse()?);
    let keys = Profile::new(arguments[2].clone().into())
        .load_device(network)?
        .context("the profile has no device key")?
        .to_keys();
    let group_key = keys.to_member_keys(None).signing_key().clone();
    if arguments[4] == "replace" {
        let bucket = client.open_bucket(bucket_id, &group_key).await?;
        let mut version = 0;
        for sequence in 0..bucket.head().await?.checkpoint.size {
            let header = bucket.read(sequence).await?.header;
            version = if header.kind == EntryKind::Policy { header.get_policy_version() } else { version };
        }
        let policy = bucket.get_policy().await?.replace_delegate(&group_key.public_key(), keys.device_key());
        let blob = encode(&policy.context("the group key is not a delegate")?).into();
        let write_id = WriteId::from_time(version + 1, [0; _]);
        let entry = Entry::new(bucket_id, EntryKind::Policy, write_id, group_key.public_key(), blob)?;
        match bucket.submit_batch(SignedEntry::sign_entries(vec![entry], &group_key, network)).await {
            Ok(_) | Err(Error::Refused { .. }) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
    }
    let mut has_access = false;
    for key in [&group_key, keys.signing_key()] {
        let bucket = client.open_bucket(bucket_id, key).await?;
        match async { bucket.read(bucket.head().await?.checkpoint.size - 1).await }.await {
            Err(Error::Refused { .. }) => {}
            result => has_access = result.map(|_| true)?,
        }
    }
    println!("{has_access}");
    Ok(())
}
