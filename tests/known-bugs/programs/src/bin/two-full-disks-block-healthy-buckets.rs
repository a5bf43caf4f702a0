//! Usage: PROGRAM NETWORK_FILE ID0,...,ID4 delete|idle
//!
//! Writes to buckets that have providers 0 and 1 as primaries. After those writes have ended, it counts the failed writes to
//! buckets on providers 2 to 4. With `delete`, other buckets of provider 0 get delete entries meanwhile.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::{Bucket, Client, ClientConfig, Error, MemoryStore};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{Genesis, Primaries, ProviderId, SigningKey};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

const LOAD_BUCKET_COUNT: usize = 1200;
const LOAD_INTERVAL: Duration = Duration::from_millis(25);
const LOAD_BLOB_BYTES: usize = 256 << 10;
const DELETING_BUCKET_COUNT: usize = 30;
const DELETION_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_BUCKET_COUNT: usize = 10;
/// An entry that is in no proposal leaves a queue after 15 s.
const PROBE_DELAY: Duration = Duration::from_secs(17);

/// Appends one blob from a new device, which has the bucket's record in `store`.
async fn append_blob(
    genesis: &Genesis,
    store: &Arc<MemoryStore>,
    owner: &SigningKey,
    length: usize,
) -> Result<(), Error> {
    let client = Client::new(genesis.clone(), ClientConfig::default(), store.clone())?;
    client.open_owned_bucket(owner, 0).await?.append(vec![7; length]).await.map(drop)
}

async fn repeat_deletion(bucket: Bucket) {
    loop {
        bucket.delete([0..1]).await.ok();
        sleep(DELETION_INTERVAL).await;
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[0])?)?;
    let ids: Vec<ProviderId> = arguments[1].split(',').map(str::parse).collect::<Result<_, _>>()?;
    let store = Arc::new(MemoryStore::default());
    let client = Client::new(genesis.clone(), ClientConfig::default(), store.clone())?;
    let create_buckets = async |count: usize, select_indexes: fn(usize) -> [usize; 3]| {
        let create_bucket = async |index: usize| {
            let (owner, primaries) =
                (SigningKey::from_seed(&generate_bytes()), select_indexes(index).map(|index| ids[index]));
            client.create_bucket(&owner, 0, Some(Primaries(primaries))).await.map(|_| owner)
        };
        stream::iter(0..count).map(create_bucket).buffered(32).try_collect::<Vec<_>>().await
    };
    let load_owners = create_buckets(LOAD_BUCKET_COUNT, |index| [0, 1, 2 + index % 3]).await?;
    let deleting_owners =
        create_buckets(DELETING_BUCKET_COUNT, |index| [0, 2 + index % 3, 2 + (index + 1) % 3]).await?;
    let probe_owners = create_buckets(PROBE_BUCKET_COUNT, |_| [2, 3, 4]).await?;
    for owner in deleting_owners.iter().chain(&probe_owners) {
        append_blob(&genesis, &store, owner, 100).await?;
    }
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;

    for owner in deleting_owners.iter().filter(|_| arguments[2] == "delete") {
        tokio::spawn(repeat_deletion(client.open_owned_bucket(owner, 0).await?));
    }
    let run_load = async |(index, owner): (u32, _)| {
        sleep(LOAD_INTERVAL * index).await;
        append_blob(&genesis, &store, owner, LOAD_BLOB_BYTES).await
    };
    join_all((0..).zip(&load_owners).map(run_load)).await;
    sleep(PROBE_DELAY).await;
    let results = join_all(probe_owners.iter().map(|owner| append_blob(&genesis, &store, owner, 100))).await;
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    errors.iter().take(1).for_each(|error| println!("first error: {error}"));
    println!("failed {} of {PROBE_BUCKET_COUNT}", errors.len());
    std::process::exit(0)
}
