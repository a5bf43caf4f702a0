//! An `attach_bucket` handle whose checkpoint ends inside a collapsed run resubmits a live entry.
//! Usage: attached-retry-reports-fork NETWORK_FILE DELETE_START. Exits 1 if the result is `Error::Fork`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bucketlog_client::{Client, ClientConfig, Error, MemoryStore, generate_write_id};
use bucketlog_proof::{Genesis, SigningKey};

async fn run_test() -> Result<i32> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let key = SigningKey::from_seed(&[1; 32]);
    let bucket = client.create_bucket(&key, 0, None).await?;
    let entry = bucket.sign_blob(generate_write_id(), vec![0; 16].into())?;
    bucket.submit(entry.clone()).await?.await?;
    bucket.append_batch(vec![vec![1; 16].into(); 40]).await?;
    let checkpoint = bucket.get_known_checkpoint();
    bucket.append_batch(vec![vec![2; 16].into(); 60]).await?;
    bucket.delete([arguments[2].parse()?..101]).await?;
    let deadline = Instant::now() + Duration::from_secs(30);
    while bucket.read(100).await?.collapsed_run.is_none() {
        ensure!(Instant::now() < deadline, "the deleted blobs were not collapsed within 30 s");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let attached = client.attach_bucket(bucket.record(), key, Some(checkpoint));
    let retry = attached.submit(entry).await?.await.map(|saved| saved.sequence);
    let read_exit_code = attached.read(0).await.map_or_else(|error| error.exit_code(), |_| 0);
    println!(
        "the retry returned {:?}, and read(0) has exit code {read_exit_code}",
        retry.as_ref().map_err(Error::to_string)
    );
    Ok(matches!(retry, Err(Error::Fork { .. })).into())
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    std::process::exit(run_test().await.unwrap_or_else(|error| {
        println!("{error:#}");
        2
    }))
}
