//! Usage: PROGRAM NETWORK_FILE ID0,...,ID5 delete|append
//!
//! One bucket gets 2,500 blobs a second. After a random lifetime, each is deleted, or is followed by another blob. The bucket
//! then moves from the first three providers to the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::{Bucket, Client, ClientConfig, Error, MemoryStore};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{Primaries, ProviderId, SigningKey};
use tokio::time::{interval, sleep, timeout};

const APPEND_INTERVAL: Duration = Duration::from_micros(400);
const BLOB_BYTES: usize = 512;
const MAX_LIFETIME: Duration = Duration::from_secs(15);
const WARM_UP_DURATION: Duration = Duration::from_secs(55);
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(60);

async fn write_entries(bucket: Bucket, is_deleting: bool) -> Result<(), Error> {
    let sequence = bucket.append(vec![7; BLOB_BYTES]).await?.sequence;
    sleep(MAX_LIFETIME * u16::from_le_bytes(generate_bytes()).into() / (1 << 16)).await;
    match is_deleting {
        true => bucket.delete([sequence..sequence + 1]).await.map(drop),
        false => bucket.append(vec![7; 16]).await.map(drop),
    }
}

async fn run_load(bucket: Bucket, is_deleting: bool) {
    let mut ticker = interval(APPEND_INTERVAL);
    loop {
        ticker.tick().await;
        tokio::spawn(write_entries(bucket.clone(), is_deleting));
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let ids: Vec<ProviderId> = arguments[1].split(',').map(str::parse).collect::<Result<_, _>>()?;
    let genesis = serde_json::from_slice(&std::fs::read(&arguments[0])?)?;
    let config = ClientConfig { migration_timeout: 2 * MIGRATION_TIMEOUT, ..ClientConfig::default() };
    let client = Client::new(genesis, config, Arc::new(MemoryStore::default()))?;
    let owner = SigningKey::from_seed(&generate_bytes());
    let record = client.create_bucket(&owner, 0, Some(Primaries([ids[0], ids[1], ids[2]]))).await?.record();
    let bucket = client.attach_bucket(record, owner, None);
    tokio::spawn(run_load(bucket.clone(), arguments[2] == "delete"));
    sleep(WARM_UP_DURATION).await;

    let (start_time, start_size, mut copied_size) = (Instant::now(), bucket.get_known_checkpoint().size, 0);
    let migration =
        bucket.migrate(Primaries([ids[3], ids[4], ids[5]]), |progress| copied_size = progress.size.max(copied_size));
    let is_moved = timeout(MIGRATION_TIMEOUT, migration).await.ok().transpose()?.is_some();
    let (duration, missing_count) = (start_time.elapsed(), bucket.get_known_checkpoint().size - copied_size);
    match is_moved {
        true => println!("moved {start_size} entries in {duration:.1?}"),
        false => {
            println!("the copies lacked {start_size} entries at the request, and {missing_count} after {duration:.0?}")
        }
    }
    std::process::exit(0)
}
