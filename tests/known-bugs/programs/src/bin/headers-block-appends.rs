//! Appends ENTRY_COUNT blobs one at a time, reads each header, and then appends again, also from a new client.

#![allow(clippy::drop_non_drop)]

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::{Client, ClientConfig, DiskStore};
use bucketlog_proof::{Genesis, SigningKey};

const ENTRY_COUNT: u64 = 1100;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let key = SigningKey::from_seed(&[7; 32]);
    let create_client =
        || Client::new(genesis.clone(), ClientConfig::default(), Arc::new(DiskStore::open(&arguments[2])?));
    let mut bucket = create_client()?.create_bucket(&key, 0, None).await?;
    for index in 0..ENTRY_COUNT {
        bucket.append(index.to_le_bytes().to_vec()).await?;
    }
    println!("appended {ENTRY_COUNT} entries");
    for sequence in 0..ENTRY_COUNT {
        match std::env::var("CONTROL").as_deref() {
            Ok("1") => drop(bucket.read(sequence).await?),
            _ => drop(bucket.read_header(sequence).await?),
        }
    }
    let mut failure_count = 0;
    for attempt in 0..6 {
        if attempt == 3 {
            println!("restarting the client");
            bucket = create_client()?.open_owned_bucket(&key, 0).await?;
        }
        let result = bucket.append(vec![1]).await;
        failure_count += usize::from(result.is_err());
        println!("append: {:?}", result.map(|saved| saved.sequence).map_err(|error| error.to_string()));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    println!("failure_count {failure_count}");
    Ok(())
}
