//! The client's own detection of conflicting signatures.

use std::sync::Arc;

use bucketlog_client::{Bucket, Client, ClientConfig, Error, MemoryStore, generate_write_id};
use bucketlog_proof::file::EvidenceFile;
use tokio::sync::mpsc;

use crate::mock::*;

fn collect_evidence(bucket: &Bucket) -> mpsc::UnboundedReceiver<EvidenceFile> {
    let (sender, receiver) = mpsc::unbounded_channel();
    bucket.client().set_evidence_handler(move |file| drop(sender.send(file)));
    receiver
}

#[tokio::test]
async fn two_roots_for_one_round_convict_a_signer() {
    let world = World::start();
    let bucket = world.open_bucket(LONG_TIMEOUT).await;
    let mut evidence = collect_evidence(&bucket);
    world.append_entries(1);
    bucket.head().await.unwrap();
    *world.log.lock() = Log::default();
    assert!(matches!(bucket.append(build_blob(7)).await, Err(Error::Fork { .. })));
    let summary = evidence.try_recv().unwrap().verify(&world.genesis).unwrap();
    assert!(
        world.primaries.0.contains(&summary.provider.unwrap()) && summary.to_string().contains("one history"),
        "{summary}"
    );
}

#[tokio::test]
async fn receipts_of_two_proposals_for_one_round_convict_their_signer() {
    let world = World::start();
    world.set_all_behaviors(Behavior::Withholding);
    let config = ClientConfig { min_failover_timeout: LONG_TIMEOUT, ..ClientConfig::default() };
    let client = Client::new(world.genesis.clone(), config, Arc::new(MemoryStore::default())).unwrap();
    let bucket = client.create_bucket(&world.owner, 0, Some(world.primaries)).await.unwrap();
    let mut evidence = collect_evidence(&bucket);
    let mut signers = Vec::new();
    for index in 0..2 {
        let mut pending =
            bucket.submit(bucket.sign_blob(generate_write_id(), build_blob(index)).unwrap()).await.unwrap();
        signers.push(pending.wait_for_receipt().await.unwrap().proposal.proposer);
    }
    let summary = evidence.try_recv().unwrap().verify(&world.genesis).unwrap();
    assert_eq!(signers, [summary.provider.unwrap(); 2]);
}

#[tokio::test]
async fn fork_after_a_restart_of_the_client_yields_evidence() {
    let (world, store) = (World::start(), Arc::new(MemoryStore::default()));
    let open_bucket = async || {
        let client = world.create_client(build_config(LONG_TIMEOUT), store.clone());
        client.create_bucket(&world.owner, 0, Some(world.primaries)).await.unwrap()
    };
    open_bucket().await.append(build_blob(0)).await.unwrap();
    *world.log.lock() = Log::default();
    let bucket = open_bucket().await;
    let mut evidence = collect_evidence(&bucket);
    assert!(matches!(bucket.append(build_blob(7)).await, Err(Error::Fork { .. })));
    assert!(evidence.try_recv().unwrap().verify(&world.genesis).unwrap().provider.is_some());
}
