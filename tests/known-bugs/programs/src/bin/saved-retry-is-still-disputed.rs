//! An append times out with a receipt, and its retry is saved 4 s later. All primaries then stop.
//! Usage: saved-retry-is-still-disputed CLUSTER_DIRECTORY APPEND_TIMEOUT_MS. Exits 1 if the SDK delivers evidence.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bucketlog_client::{Client, ClientConfig, MemoryStore, generate_write_id};
use bucketlog_proof::{Genesis, SigningKey};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

fn send_signal(directory: &Path, signal: &str, name: &str) -> Result<()> {
    let text = std::fs::read_to_string(directory.join("nodes").join(name).join("node.pid"))?;
    let pid: u32 = text.split_whitespace().next().context("node.pid is empty")?.parse()?;
    ensure!(
        Command::new("sh").args(["-c", &format!("kill -{signal} {pid}")]).status()?.success(),
        "cannot signal {name}"
    );
    Ok(())
}

async fn run_test() -> Result<i32> {
    let arguments: Vec<String> = std::env::args().collect();
    let (directory, append_timeout) = (PathBuf::from(&arguments[1]), Duration::from_millis(arguments[2].parse()?));
    let genesis: Genesis = serde_json::from_slice(&std::fs::read(directory.join("network.json"))?)?;
    let nodes: Vec<Value> = serde_json::from_slice(&std::fs::read(directory.join("cluster.json"))?)?;
    let config = ClientConfig { append_timeout, ..ClientConfig::default() };
    let client = Client::new(genesis, config, Arc::new(MemoryStore::default()))?;
    let (sender, mut evidence_files) = tokio::sync::mpsc::unbounded_channel();
    client.set_evidence_handler(move |file| _ = sender.send(file));
    let bucket = client.create_bucket(&SigningKey::from_seed(&[1; 32]), 0, None).await?;
    let mut pending = bucket.submit(bucket.sign_blob(generate_write_id(), vec![0; 16].into())?).await?;
    let leader_id = pending.wait_for_receipt().await.context("the first append has no receipt")?.proposal.proposer;
    pending.await?;
    let signal_providers = |signal, includes_leader: bool| {
        let mut providers = nodes
            .iter()
            .filter(|node| node["role"] == "provider" && (includes_leader || node["id"] != json!(leader_id)));
        providers.try_for_each(|node| send_signal(&directory, signal, node["name"].as_str().unwrap_or_default()))
    };
    sleep(Duration::from_secs(1)).await;

    signal_providers("STOP", false)?;
    let (entry, start_time) = (bucket.sign_blob(generate_write_id(), vec![1; 16].into())?, Instant::now());
    let pending = bucket.submit(entry.clone()).await;
    sleep(Duration::from_secs(4)).await;
    signal_providers("CONT", false)?;
    let mut pending = pending?;
    pending.wait_for_receipt().await.context("the leader issued no receipt")?;
    if pending.await.is_err() {
        sleep(Duration::from_secs(1)).await;
        bucket.submit(entry).await?.await?;
    }
    let summary = format!("the client saw the entry saved after {:.0?}", start_time.elapsed());
    ensure!(bucket.list_receipts().await?.is_empty(), "the store still has a receipt");
    // The primaries anchor the checkpoint within about 1 s.
    sleep(Duration::from_secs(5)).await;
    signal_providers("KILL", true)?;
    let Ok(Some(file)) = timeout(Duration::from_secs(45), evidence_files.recv()).await else {
        println!("{summary}, and did not dispute it");
        return Ok(0);
    };
    let text = serde_json::to_string(&file)?;
    let exemption = text.split("\"exemption\":").nth(1).and_then(|rest| rest.split([',', '}']).next());
    println!("{summary}, but delivered lapsed-receipt evidence with exemption {}", exemption.unwrap_or("null"));
    Ok(1)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    std::process::exit(run_test().await.unwrap_or_else(|error| {
        println!("{error:#}");
        2
    }))
}
