//! Stopped nodes and damaged disks.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bucketlog_proof::{Checkpoint, Digest, RoundValue};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::{Input, LogReader, Output};
use bucketlog_provider::ShardHook;
use bucketlog_rpc::ProviderError;
use bucketlog_rpc::provider::{EntryKey, ProveRequest, ReadRequest};
use futures::future::join_all;

use crate::bucket::Bucket;
use crate::cluster::{Cluster, copy_directory, wait_until};
use crate::startup::{OBSERVATION_TIME, create_snapshot, swap_snapshot};

/// Checks that provider `index` votes, by saving a write while another provider is down.
async fn assert_provider_votes(cluster: &mut Cluster, index: usize, bucket: &Bucket, expected_sequence: u64) {
    cluster.wait_for_metric(index, "lagging_buckets", 0).await;
    cluster.stop_provider((index + 1) % 3);
    assert_eq!(bucket.append_blob(&cluster.connect_provider(index), "vote").await, expected_sequence);
}

/// Overwrites byte 500 of `blob` on the disk of provider `index`.
pub async fn damage_blob(cluster: &Cluster, index: usize, blob: &[u8]) {
    cluster.wait_for_metric(index, "journal_unsynced_bytes", 0).await;
    for segment in fs::read_dir(cluster.configs[index].data_directory.join("journal")).unwrap() {
        let path = segment.unwrap().path();
        let (bytes, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
        for (offset, _) in bytes.windows(blob.len()).enumerate().filter(|(_, window)| *window == blob) {
            std::os::unix::fs::FileExt::write_all_at(&file, &[0xff], offset as u64 + 500).unwrap();
        }
    }
}

/// Saves "old", copies provider 0's disk, saves "new", and restores the copy. Provider 0 is stopped on return.
async fn roll_back_disk(cluster: &mut Cluster) -> Bucket {
    let bucket = Bucket::create(cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "old").await;
    cluster.stop_provider(0);
    let directory = cluster.configs[0].data_directory.clone();
    copy_directory(&directory, &directory.with_extension("copy"));
    cluster.start_provider(0).await;
    bucket.append_blob(&cluster.connect_provider(0), "new").await;
    let get_position = async || Some(cluster.ledger.get_provider(cluster.keys[0].public_key()).await.ok()??.position?);
    let request = ReadRequest { min_round: 2, ..bucket.build_read(0) };
    let checkpoint = cluster.connect_provider(0).read(request).await.unwrap().checkpoint.unwrap();
    let own = checkpoint.signatures.iter().find(|signature| signature.signer == cluster.keys[0].public_key()).unwrap();
    let is_anchored = async || get_position().await.filter(|position| position.boot_id == own.position.boot_id);
    wait_until("the ledger has seen the second boot", is_anchored).await;
    cluster.stop_provider(0);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(directory.with_extension("copy"), directory).unwrap();
    cluster.waive_disk_consent(0);
    bucket
}

#[tokio::test]
async fn writes_need_two_primaries_and_a_restarted_one_catches_up() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let client = cluster.connect_provider(0);
    cluster.stop_provider(2);
    assert_eq!(bucket.append_blob(&client, "degraded").await, 0);
    assert!(cluster.ledger.get_bucket(bucket.id).await.unwrap().unwrap().decision.is_some());

    cluster.stop_provider(1);
    cluster.wait_for_metric(0, "connected_peers", 0).await;
    assert_eq!(bucket.try_append(&client, &bucket.sign_blob("alone")).await, Err(Refusal::NoQuorum.into()));

    cluster.start_provider(2).await;
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(2), 1).await, ["degraded"]);
    assert_eq!(cluster.get_metric(2, "incarnation").await, Some(1));
}

#[tokio::test]
async fn provider_with_two_witnesses_restarts_and_saves_without_the_ledger_and_anchors_afterwards() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "before").await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "entries", 1).await;
    }
    cluster.stop_ledger();
    for blob in ["first restart", "second restart"] {
        cluster.stop_provider(0);
        cluster.start_provider(0).await;
        bucket.append_blob(&cluster.connect_provider(0), blob).await;
    }
    let client = cluster.connect_provider(0);
    assert_eq!(bucket.read_blobs(&client, 3).await, ["before", "first restart", "second restart"]);

    cluster.start_ledger();
    for sequence in 0..3 {
        let grant = bucket.sign_grant(&bucket.owner);
        let request = ProveRequest {
            bucket: bucket.id,
            grant,
            entry: EntryKey::Sequence(sequence),
            is_earliest: true,
            min_round: 0,
        };
        let find_anchor = async || {
            let anchor = client.prove(request.clone()).await.unwrap().anchor?;
            cluster.ledger.prove_anchor(cluster.keys[0].public_key(), anchor.root).await.unwrap()
        };
        wait_until("the checkpoint's anchor is on the ledger", find_anchor).await;
    }
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(1));
}

#[tokio::test]
async fn empty_disk_is_recovered_from_peers() {
    let mut cluster = Cluster::start().await;
    let buckets = Bucket::create_many(&cluster, 300).await;
    let client = cluster.connect_provider(0);
    join_all(buckets.iter().map(|bucket| bucket.append_blob(&client, bucket.id.0.to_vec()))).await;
    cluster.stop_provider(1);
    fs::remove_dir_all(&cluster.configs[1].data_directory).unwrap();
    cluster.waive_disk_consent(1);
    cluster.start_provider(1).await;

    assert_eq!(cluster.get_metric(1, "incarnation").await, Some(2));
    cluster.wait_for_metric(1, "entries", 300).await;
    let client = cluster.connect_provider(1);
    for bucket in &buckets {
        assert_eq!(bucket.read_blobs(&client, 1).await, [&bucket.id.0[..]]);
    }
    assert_provider_votes(&mut cluster, 1, &buckets[0], 1).await;
}

#[tokio::test]
async fn ledger_reveals_a_rollback_while_peers_are_down() {
    let mut cluster = Cluster::start().await;
    let bucket = roll_back_disk(&mut cluster).await;
    (1..3).for_each(|index| cluster.stop_provider(index));
    cluster.spawn_provider(0);
    cluster.wait_for_metric(0, "incarnation", 2).await;
    let result = cluster.connect_provider(0).read(bucket.build_read(0)).await;
    assert_eq!(result, Err(Refusal::CatchingUp.into()));

    (1..3).for_each(|index| cluster.spawn_provider(index));
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(0), 2).await, ["old", "new"]);
    assert_provider_votes(&mut cluster, 0, &bucket, 2).await;
}

#[tokio::test]
async fn restarted_peers_reveal_a_rollback_that_the_ledger_has_not_seen() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "old").await;
    join_all((0..3).map(|index| cluster.wait_for_metric(index, "entries", 1))).await;
    cluster.stop_ledger();
    create_snapshot(&cluster, 0, 1).await;
    bucket.append_blob(&cluster.connect_provider(0), "new").await;
    (0..3).for_each(|index| cluster.stop_provider(index));
    swap_snapshot(&cluster, 0);
    cluster.start_ledger();
    cluster.start_provider(0).await;
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(1));

    (1..3).for_each(|index| cluster.spawn_provider(index));
    cluster.wait_for_metric(0, "incarnation", 2).await;
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(0), 2).await, ["old", "new"]);
    assert_provider_votes(&mut cluster, 0, &bucket, 2).await;
}

#[tokio::test]
async fn provider_without_witnesses_answers_no_read() {
    let mut cluster = Cluster::start().await;
    let bucket = roll_back_disk(&mut cluster).await;
    cluster.stop_ledger();
    (1..3).for_each(|index| cluster.stop_provider(index));
    cluster.spawn_provider(0);
    cluster.wait_for_port(0).await;
    tokio::time::sleep(OBSERVATION_TIME).await;
    let client = cluster.connect_provider(0);
    assert!(matches!(client.read(bucket.build_read(0)).await, Err(ProviderError::Unavailable(_))));
    assert!(matches!(bucket.try_append(&client, &bucket.sign_blob("alone")).await, Err(ProviderError::Unavailable(_))));
}

/// Counts the messages and submissions that the shard sends.
struct MessageCounter(Arc<AtomicUsize>);

impl ShardHook for MessageCounter {
    fn intercept_inputs(&mut self, _: &mut Vec<Input>, _: &dyn LogReader) {}

    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, _: &dyn LogReader) {
        let is_sent = |output: &&Output| matches!(output, Output::Send { .. } | Output::Submit(_));
        self.0.fetch_add(outputs.iter().filter(is_sent).count(), Ordering::Relaxed);
    }
}

/// Tells the shard that the ledger is up, so that it proposes with one peer.
struct FalseLedgerLink;

impl ShardHook for FalseLedgerLink {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        inputs.insert(0, Input::LedgerLink { is_connected: true });
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test]
async fn restarted_provider_votes_only_once_both_peers_have_confirmed_its_disk() {
    let mut cluster = Cluster::new();
    cluster.hooks[1] = Some(Arc::new(|_| Box::new(FalseLedgerLink)));
    cluster.start_all().await;
    // It is the second witness of the restart, but no primary.
    let _spare = cluster.start_spare_provider(None).await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(1), "first").await;
    for index in 0..3 {
        cluster.wait_for_metric(index, "connected_peers", 3).await;
        cluster.wait_for_metric(index, "entries", 1).await;
    }
    cluster.stop_ledger();
    [0, 2].into_iter().for_each(|index| cluster.stop_provider(index));
    let message_count = Arc::new(AtomicUsize::new(0));
    let counter = message_count.clone();
    cluster.hooks[0] = Some(Arc::new(move |_| Box::new(MessageCounter(counter.clone()))));
    cluster.start_provider(0).await;

    let (client, writer) = (cluster.connect_provider(1), bucket.clone());
    let write = tokio::spawn(async move { writer.append_blob(&client, "second").await });
    let count_frames = async || cluster.get_metric(0, "link_received_frames_total").await.filter(|count| *count >= 3);
    wait_until("the proposal has arrived three times", count_frames).await;
    assert_eq!(message_count.load(Ordering::Relaxed), 0);
    assert_eq!(cluster.get_metric(0, "signed_batches_total").await, Some(0));
    assert_eq!(cluster.connect_provider(0).read(bucket.build_read(0)).await, Err(Refusal::CatchingUp.into()));

    // Two primaries that the ledger has not confirmed do not confirm each other.
    cluster.start_provider(2).await;
    cluster.wait_for_metric(2, "connected_peers", 2).await;
    tokio::time::sleep(OBSERVATION_TIME).await;
    assert_eq!(cluster.get_metric(0, "connected_peers").await, Some(2));
    assert_eq!(cluster.get_metric(0, "signed_batches_total").await, Some(0));

    cluster.start_ledger();
    assert_eq!(write.await.unwrap(), 1);
    assert_provider_votes(&mut cluster, 0, &bucket, 2).await;
    assert!(message_count.load(Ordering::Relaxed) > 0);
}

#[tokio::test]
async fn damaged_entry_is_repaired_from_a_peer() {
    let cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    let blobs = [1, 2, 3].map(|byte| vec![byte; 1000]);
    for blob in &blobs {
        bucket.append_blob(&client, blob.clone()).await;
    }
    damage_blob(&cluster, 0, &blobs[1]).await;
    assert_eq!(bucket.read_blobs(&client, 3).await, blobs);
    assert_eq!(cluster.get_metric(0, "repaired_entries_total").await, Some(1));
    assert_eq!(cluster.get_metric(0, "incarnation").await, Some(1));
}

#[tokio::test]
async fn concurrent_repairs_of_one_entry_are_counted_once() {
    let cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    let blob = vec![1; 1000];
    bucket.append_blob(&client, blob.clone()).await;
    damage_blob(&cluster, 0, &blob).await;
    for blobs in futures::future::join_all((0..16).map(|_| bucket.read_blobs(&client, 1))).await {
        assert_eq!(blobs, [&blob[..]]);
    }
    assert_eq!(cluster.get_metric(0, "repaired_entries_total").await, Some(1));
}

#[tokio::test]
async fn provider_moves_to_a_new_address() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(0);
    let config = &mut cluster.configs[0];
    config.listen_address.set_port(11_100);
    config.advertised_address = config.listen_address.to_string();
    cluster.start_provider(0).await;
    let get_record = async || Some(cluster.ledger.get_provider(cluster.keys[0].public_key()).await.ok()??.record);
    let is_moved = async || get_record().await.filter(|record| record.address == cluster.configs[0].advertised_address);
    assert_eq!(wait_until("the ledger lists the new address", is_moved).await.incarnation, 1);

    cluster.stop_provider(2);
    bucket.append_blob(&cluster.connect_provider(0), "blob").await;
    cluster.stop_provider(1);
    cluster.start_provider(2).await;
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(2), 1).await, ["blob"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn saved_writes_survive_restarts_and_disk_loss_under_load() {
    let mut cluster = Cluster::start().await;
    let buckets = Bucket::create_many(&cluster, 16).await;
    let is_stopping = Arc::new(AtomicBool::new(false));
    let clients = [0, 1, 2].map(|index| cluster.connect_provider(index));
    let start_writer = |writer_index: usize| {
        let (bucket, client) = (buckets[writer_index % 16].clone(), clients[writer_index % 3].clone());
        let is_stopping = is_stopping.clone();
        tokio::spawn(async move {
            let mut saved = Vec::new();
            while !is_stopping.load(Ordering::Relaxed) {
                let blob = rand::random::<[u8; 32]>().to_vec();
                saved.push((bucket.append_blob(&client, blob.clone()).await, blob));
            }
            saved
        })
    };
    let writers: Vec<_> = (0..48).map(start_writer).collect();
    for (index, is_disk_lost) in [(0, false), (1, false), (2, false), (1, true)] {
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.stop_provider(index);
        if is_disk_lost {
            fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
            cluster.waive_disk_consent(index);
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.start_provider(index).await;
    }
    is_stopping.store(true, Ordering::Relaxed);
    let saved: Vec<_> = join_all(writers).await.into_iter().map(Result::unwrap).collect();

    for (bucket_index, bucket) in buckets.iter().enumerate() {
        let mut writes: Vec<_> = saved.iter().skip(bucket_index).step_by(16).flatten().cloned().collect();
        writes.sort();
        let (sequences, blobs): (Vec<_>, Vec<_>) = writes.into_iter().unzip();
        assert_eq!(sequences, (0..blobs.len() as u64).collect::<Vec<_>>());
        let mut heads: Vec<Checkpoint> = Vec::new();
        for client in &clients {
            assert_eq!(bucket.read_blobs(client, blobs.len()).await, blobs);
            heads.push(client.read(bucket.build_read(0)).await.unwrap().checkpoint.unwrap().checkpoint);
        }
        assert_eq!(heads, [heads[0]; 3]);
    }
}

/// Follows a bucket's creation with a decision of a proposal that no primary holds.
struct UnknownDecision;

impl ShardHook for UnknownDecision {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        let decision = inputs.iter().find_map(|input| match input {
            Input::Bucket(record) | Input::PaidBucket(record, _) => {
                Some(RoundValue { bucket: record.bucket, epoch: 0, round: 1, proposal: Digest([1; 32]) })
            }
            _ => None,
        });
        inputs.extend(decision.map(Input::Decision));
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test]
async fn bucket_whose_decided_proposal_no_peer_supplies_is_stuck() {
    let mut cluster = Cluster::new();
    cluster.hooks[0] = Some(Arc::new(|_| Box::new(UnknownDecision)));
    cluster.start_all().await;
    Bucket::create(&cluster).await;
    cluster.wait_for_metric(0, "stuck_buckets", 1).await;
    assert!(!cluster.is_ready(0).await);
}
