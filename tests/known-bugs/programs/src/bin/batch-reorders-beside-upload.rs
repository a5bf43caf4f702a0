//! One device appends batches of a 64 KiB blob and a 10-byte blob while it also uploads other blobs.
//! Usage: batch-reorders-beside-upload NETWORK_FILE UPLOAD_COUNT. Exits 1 if a batch is saved out of order.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bucketlog_client::{Client, ClientConfig, MemoryStore};
use bucketlog_proof::{Genesis, SigningKey};

const MAX_DURATION: Duration = Duration::from_secs(30);

async fn run_test() -> Result<i32> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let upload_count: usize = arguments[2].parse()?;
    // The long failover timeout rules out a retry on a slow test machine.
    let config = ClientConfig { min_failover_timeout: Duration::from_secs(10), ..ClientConfig::default() };
    let client = Client::new(genesis, config, Arc::new(MemoryStore::default()))?;
    let bucket = client.create_bucket(&SigningKey::from_seed(&[1; 32]), 0, None).await?;
    // With 32 requests in flight, the client also connects to each new leader.
    for _ in 0..upload_count {
        let bucket = bucket.clone();
        tokio::spawn(async move { while bucket.append(vec![1; 64 << 10]).await.is_ok() {} });
    }
    let (start_time, mut batch_count) = (Instant::now(), 0);
    while start_time.elapsed() < MAX_DURATION {
        let saved = bucket.append_batch(vec![vec![2; 64 << 10].into(), vec![3; 10].into()]).await?;
        batch_count += 1;
        if saved[0].sequence > saved[1].sequence {
            let retry_count = client.get_statistics().retry_count;
            ensure!(retry_count == 0, "the client retried {retry_count} appends, which may reorder a batch");
            println!(
                "batch {batch_count} got sequence numbers {} and {}, with no retry",
                saved[0].sequence, saved[1].sequence
            );
            return Ok(1);
        }
    }
    println!("all {batch_count} batches were saved in order");
    Ok(0)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    std::process::exit(run_test().await.unwrap_or_else(|error| {
        println!("{error:#}");
        2
    }))
}
