//! Usage: PROGRAM NETWORK_FILE ROUND_COUNT. Saves `ROUND_COUNT` rounds of one blob in each of 64 buckets.

use std::sync::Arc;

use anyhow::Result;
use bucketlog_client::{Client, ClientConfig, MemoryStore};
use bucketlog_proof::SigningKey;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let client = &Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let round_count: u64 = arguments[2].parse()?;
    let append_blobs = |seed: u8| async move {
        let bucket = client.create_bucket(&SigningKey::from_seed(&[seed; 32]), 0, None).await?;
        for _ in 0..round_count {
            bucket.append_batch(vec![bytes::Bytes::from_static(b"blob")]).await?;
        }
        anyhow::Ok(())
    };
    futures::future::try_join_all((0..64).map(append_blobs)).await.map(drop)
}
