//! Keeps the next blob of a guest's bucket, and appends it to the owner's bucket 1 once stdin ends.

use std::sync::Arc;

use anyhow::Context;
use bucketlog_client::{Client, ClientConfig, MemoryStore};
use bucketlog_proof::{BucketId, Genesis};
use bucketlog_vault::{Keys, Profile};
use futures::TryStreamExt;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [_, network_file, _, profile_directory] = &arguments[..] else {
        anyhow::bail!("usage: import-authorizes-copied-record --network FILE --profile DIRECTORY");
    };
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(network_file)?)?;
    let profile = Profile::new(profile_directory.into());
    let keys = Keys::derive(&profile.load_phrase()?.context("DIRECTORY has no phrase")?);
    let access = profile.load_access(&genesis.network_id())?.context("DIRECTORY has no bucket")?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let bucket = client.open_bucket(access.bucket(), keys.signing_key()).await?;
    let mut entries = bucket.subscribe(bucket.head().await?.checkpoint.size - 1);
    entries.try_next().await?;
    println!("subscribed");
    let blob = entries.try_next().await?.context("the subscription ended")?.blob;
    anyhow::ensure!(!blob.is_empty(), "the blob was deleted before it was delivered");
    println!("copied");
    std::io::read_to_string(std::io::stdin())?;
    client.open_bucket(BucketId::derive(&access.owner, 1), keys.signing_key()).await?.append(blob).await?;
    Ok(())
}
