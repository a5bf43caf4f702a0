//! Appends ENTRY_COUNT entries in separate rounds, reads HEADER_COUNT of their headers, and then retries one append.
//! Usage: read-header-blocks-appends NETWORK_FILE STATE_DIRECTORY HEADER_COUNT. Exits 1 if no retry is saved.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::{Client, ClientConfig, DiskStore, MemoryStore};
use bucketlog_proof::{Genesis, SigningKey};

const ENTRY_COUNT: u64 = 1_100;
const ATTEMPT_COUNT: usize = 10;

async fn run_test() -> Result<i32> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let (owner, header_count) = (SigningKey::from_seed(&[7; 32]), arguments[3].parse::<u64>()?);
    let writer = Client::new(genesis.clone(), ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let writer_bucket = writer.create_bucket(&owner, 0, None).await?;
    for _ in 0..ENTRY_COUNT {
        writer_bucket.append(vec![1; 16]).await?;
    }
    let open_bucket = async || {
        let client = Client::new(genesis.clone(), ClientConfig::default(), Arc::new(DiskStore::open(&arguments[2])?))?;
        anyhow::Ok(client.open_owned_bucket(&owner, 0).await?)
    };
    let mut bucket = open_bucket().await?;
    for sequence in 0..header_count {
        bucket.read_header(sequence).await?;
    }
    let mut last_error = String::new();
    for attempt_index in 0..ATTEMPT_COUNT {
        if attempt_index == ATTEMPT_COUNT / 2 {
            bucket = open_bucket().await?;
        }
        match bucket.append(vec![2; 16]).await {
            Ok(saved) => {
                println!(
                    "attempt {attempt_index} saved entry {} after {header_count} read_header calls",
                    saved.sequence
                );
                return Ok(0);
            }
            Err(error) => last_error = error.to_string(),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    // The bucket has a quorum, because another client can append.
    writer_bucket.append(vec![3; 16]).await?;
    println!(
        "after {header_count} read_header calls, {ATTEMPT_COUNT} appends failed across a client restart: {last_error}"
    );
    Ok(1)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    std::process::exit(run_test().await.unwrap_or_else(|error| {
        println!("{error:#}");
        2
    }))
}
