//! Saves 100 entries, and prints the result of a retry of the first. With `delete`, they are collapsed before that.
//! Usage: collapsed-retry-has-no-position NETWORK_FILE delete|keep

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::{Client, ClientConfig, MemoryStore, generate_write_id};
use bucketlog_proof::{Genesis, SigningKey, WriteId};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(&arguments[1])?)?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default()))?;
    let bucket = client.create_bucket(&SigningKey::generate(), 0, None).await?;
    let time_us = generate_write_id().get_time_us();
    let sign_blob = |index| bucket.sign_blob(WriteId::from_time(time_us, [index; _]), vec![index; 500].into());
    for index in 0..100 {
        bucket.submit(sign_blob(index)?).await?.await?;
    }
    if arguments[2] == "delete" {
        bucket.delete([0..100]).await?;
        // A primary that has not applied the collapse yet would still return the position.
        for primary in bucket.record().primaries.0 {
            while bucket.pin_provider(primary)?.read(0).await?.collapsed_run.is_none() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
    println!("{:?}", bucket.submit(sign_blob(0)?).await?.await.map(|saved| saved.sequence));
    Ok(())
}
