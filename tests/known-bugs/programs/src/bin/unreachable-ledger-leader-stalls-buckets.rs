//! Connects DEVICE_COUNT devices to each of BUCKET_COUNT buckets in different leader windows, prints "ready" and waits
//! for a line on stdin. Each device then appends for LOAD_DURATION. Exits 1 if a bucket saved nothing for STALL_LIMIT.
//! Usage: unreachable-ledger-leader-stalls-buckets NETWORK_FILE

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use bucketlog_client::{Bucket, Client, ClientConfig, MemoryStore};
use bucketlog_proof::{Genesis, SigningKey};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

const BUCKET_COUNT: usize = 4;
const DEVICE_COUNT: usize = 4;
const WINDOW_LENGTH: Duration = Duration::from_secs(2);
const LOAD_DURATION: Duration = Duration::from_secs(30);
const STALL_LIMIT: Duration = Duration::from_secs(15);

/// Returns the number of saved appends, and the time from the last one to the end of the load.
async fn run_load(devices: &[Bucket]) -> (usize, Duration) {
    let progress = Mutex::new((0, Instant::now()));
    let run_device = async |bucket: &Bucket| {
        loop {
            if bucket.append(vec![1; 100]).await.is_ok() {
                let mut progress = progress.lock().unwrap();
                *progress = (progress.0 + 1, Instant::now());
            }
            sleep(Duration::from_millis(rand::random_range(0..100))).await;
        }
    };
    _ = timeout(LOAD_DURATION, join_all(devices.iter().map(run_device))).await;
    let (saved_count, save_time) = *progress.lock().unwrap();
    (saved_count, save_time.elapsed())
}

async fn run_test() -> Result<i32> {
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(std::env::args().nth(1).unwrap_or_default())?)?;
    let mut buckets = vec![Vec::new(); BUCKET_COUNT];
    for _ in 0..DEVICE_COUNT {
        for (index, devices) in buckets.iter_mut().enumerate() {
            let client = Client::new(genesis.clone(), ClientConfig::default(), Arc::new(MemoryStore::default()))?;
            let bucket = client.create_bucket(&SigningKey::from_seed(&[index as u8 + 1; 32]), 0, None).await?;
            bucket.append(vec![0; 100]).await?;
            devices.push(bucket);
        }
        sleep(WINDOW_LENGTH).await;
    }
    println!("ready");
    tokio::task::spawn_blocking(|| std::io::stdin().read_line(&mut String::new())).await??;
    let results = join_all(buckets.iter().map(|devices| run_load(devices))).await;
    let stalled_count = results.iter().filter(|(_, stall)| *stall >= STALL_LIMIT).count();
    println!(
        "{stalled_count} of {BUCKET_COUNT} buckets stalled; (saved count, time since the last save): {results:.0?}"
    );
    Ok((stalled_count > 0).into())
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    std::process::exit(run_test().await.unwrap_or_else(|error| {
        println!("{error:#}");
        2
    }))
}
