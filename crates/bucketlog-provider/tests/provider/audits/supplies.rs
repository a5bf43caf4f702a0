//! Audits of a primary that fetches blobs on demand, and of its honest peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketlog_client::{AuditOutcome, AuditScope};
use bucketlog_proof::audit::{AuditOperation, ChallengeRequest};
use bucketlog_proof::{BucketId, Checkpoint, Operation, PublicKey, SigningKey, Transaction};
use bucketlog_protocol::{Input, LogReader, Output};
use bucketlog_provider::{BlobHook, RepairMode, ShardHook};
use futures::{StreamExt, stream};

use crate::audits::{Adversary, OLD_ENTRY_AGE, start_with_adversary, start_without_audits};
use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};
use crate::sdk::create_client;

/// Once armed, keeps entry 0 only for a second after each fetch.
#[derive(Debug, Default)]
struct Outsourcer {
    is_armed: AtomicBool,
    fetch_time: parking_lot::Mutex<Option<std::time::Instant>>,
}

impl BlobHook for Outsourcer {
    fn is_blob_available(&self, _: &Checkpoint, sequence: u64) -> bool {
        let is_cached = self.fetch_time.lock().is_some_and(|time| time.elapsed() < Duration::from_secs(1));
        sequence > 0 || !self.is_armed.load(Ordering::Relaxed) || is_cached
    }

    fn get_repair_mode(&self) -> RepairMode {
        RepairMode::FetchOnly
    }

    fn handle_repair(&self, _: &BucketId, _: u64) {
        *self.fetch_time.lock() = Some(std::time::Instant::now());
    }
}

async fn declare_lag(cluster: &Cluster) {
    let operation = Operation::Audit(AuditOperation::DeclareLag);
    cluster.ledger.submit(&Transaction::sign(operation, &cluster.keys[0], &cluster.identity.network())).await.unwrap();
}

/// Runs `future` while provider 0 is in a lag period, which it ends by itself every few seconds.
async fn run_during_lag<T>(cluster: &Cluster, future: impl Future<Output = T>) -> T {
    declare_lag(cluster).await;
    let renew_lag = async {
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            declare_lag(cluster).await;
        }
    };
    tokio::select! { output = future => output, never = renew_lag => never }
}

/// Returns the outcomes of an audit of one new entry, which provider 0 drops if `is_dropped`.
async fn audit_new_entry(is_dropped: bool, is_lagging: bool, is_third_stopped: bool) -> [&'static str; 3] {
    let hook = Arc::new(Outsourcer::default());
    let mut cluster = start_without_audits(|cluster| cluster.configs[0].blob_hook = Some(hook.clone())).await;
    let (client, primaries) = (create_client(&cluster), cluster.get_primaries());
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(primaries)).await.unwrap();
    bucket.append(vec![1; 3000]).await.unwrap();
    for provider in primaries.0 {
        wait_until("the primary has the entry", async || bucket.pin_provider(provider).unwrap().read(0).await.ok())
            .await;
    }
    if is_third_stopped {
        cluster.stop_provider(2);
    }
    hook.is_armed.store(is_dropped, Ordering::Relaxed);
    let audit = bucket.audit(AuditScope::default());
    let report = if is_lagging { run_during_lag(&cluster, audit).await } else { audit.await }.unwrap();
    println!("{:?}", report.providers);
    std::array::from_fn(|index| match report.providers[index].outcome {
        AuditOutcome::Passed => "passed",
        AuditOutcome::Failed { .. } => "failed",
        AuditOutcome::Inconclusive { .. } => "inconclusive",
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_primary_passes_beside_a_silent_one() {
    assert_eq!(audit_new_entry(false, true, true).await, ["passed", "passed", "failed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn primary_that_fetches_a_recent_blob_on_demand_fails() {
    assert_eq!(audit_new_entry(true, false, false).await, ["failed", "passed", "passed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_primary_that_fetches_on_demand_fails_beside_a_silent_one() {
    assert_eq!(audit_new_entry(true, true, true).await, ["failed", "passed", "failed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn supplier_that_stops_does_not_hide_a_fetch_in_a_ledger_outage() {
    let (mut cluster, bucket, adversary) = start_with_adversary(RepairMode::FetchOnly, [0, 0]).await;
    let client = create_client(&cluster);
    let plan = client.plan_audit(&bucket.owner, cluster.keys[0].public_key(), 16).await.unwrap();
    cluster.stop_ledger();
    bucket.read_blobs(&cluster.connect_provider(0), 4).await;
    assert_eq!(adversary.repair_count.load(Ordering::Relaxed), 1);
    cluster.start_ledger();
    cluster.stop_provider(1);
    let audit = client.execute_audit(&bucket.owner, &plan, |_| ()).await;
    let [(_, error)] = &audit.errors[..] else { panic!("expected one error: {audit:?}") };
    assert!(error.to_string().contains("during an outage of the ledger"), "{error}");
}

/// Makes provider 0 ask for entry 0 until provider 1 has answered, and checks that it has refused.
async fn assert_fetch_is_refused(cluster: &Cluster, adversary: &Adversary, read_entry: impl AsyncFn()) {
    adversary.is_armed.store(true, Ordering::Relaxed);
    let has_fetched = async || {
        tokio::time::timeout(Duration::from_secs(1), read_entry()).await.ok();
        let is_refused = cluster.get_metric(1, "refused_fetches_total").await > Some(0);
        (is_refused || adversary.repair_count.load(Ordering::Relaxed) > 0).then_some(())
    };
    wait_until("provider 1 has answered a fetch", has_fetched).await;
    assert_eq!(adversary.repair_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn primary_that_has_recovered_its_disk_refuses_the_entries_that_it_copied() {
    let (mut cluster, bucket, adversary) = start_with_adversary(RepairMode::FetchOnly, [0, 0]).await;
    adversary.is_armed.store(false, Ordering::Relaxed);
    cluster.stop_provider(1);
    std::fs::remove_dir_all(&cluster.configs[1].data_directory).unwrap();
    cluster.waive_disk_consent(1);
    cluster.start_provider(1).await;
    cluster.wait_for_metric(1, "entries", 4).await;
    let read_entry = async || drop(cluster.connect_provider(0).read(bucket.build_read(0)).await);
    assert_fetch_is_refused(&cluster, &adversary, read_entry).await;
}

async fn start_with_unarmed_adversary() -> (Cluster, Arc<Adversary>) {
    let adversary =
        Arc::new(Adversary { repair_mode: RepairMode::FetchOnly, is_armed: false.into(), repair_count: 0.into() });
    (start_without_audits(|cluster| cluster.configs[0].blob_hook = Some(adversary.clone())).await, adversary)
}

#[tokio::test(flavor = "multi_thread")]
async fn lag_does_not_permit_an_entry_that_precedes_a_cosigned_round() {
    let (mut cluster, adversary) = start_with_unarmed_adversary().await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(2);
    for byte in 0..2 {
        bucket.append_blob(&cluster.connect_provider(1), vec![byte; 3000]).await;
    }
    tokio::time::sleep(OLD_ENTRY_AGE).await;
    let read_entry = async || drop(cluster.connect_provider(0).read(bucket.build_read(0)).await);
    run_during_lag(&cluster, assert_fetch_is_refused(&cluster, &adversary, read_entry)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lag_does_not_permit_an_entry_of_a_confirmed_copy() {
    let (cluster, adversary) = start_with_unarmed_adversary().await;
    let (joining, _thread) = cluster.start_spare_provider(None).await;
    let (client, mut primaries) = (create_client(&cluster), cluster.get_primaries());
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(primaries)).await.unwrap();
    bucket.append(vec![1; 3000]).await.unwrap();
    primaries.0[2] = joining;
    bucket.migrate(primaries, |_| ()).await.unwrap();
    let get_migration = async || Some(cluster.ledger.get_bucket(bucket.id()).await.ok()??.migration);
    wait_until("all copies are confirmed", async || get_migration().await.filter(|item| item.confirmed_count == 3))
        .await;
    let read_entry = async || drop(bucket.pin_provider(primaries.0[0]).unwrap().read(0).await);
    run_during_lag(&cluster, assert_fetch_is_refused(&cluster, &adversary, read_entry)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_of_more_buckets_than_a_lease_lists_passes_beside_a_silent_peer() {
    let mut cluster = start_without_audits(|_| ()).await;
    let (client, owner, primaries) = (create_client(&cluster), SigningKey::generate(), cluster.get_primaries());
    let fill_bucket = async |index| {
        client.create_bucket(&owner, index, Some(primaries)).await.unwrap().append(vec![1; 100]).await.unwrap();
    };
    stream::iter(0..1500).for_each_concurrent(64, fill_bucket).await;
    cluster.stop_provider(2);
    // The samples reach about 1,200 buckets.
    let audit = client.audit_provider(&owner, primaries.0[0], 2500, |_| ()).await.unwrap();
    assert_eq!((audit.errors.len(), audit.passed_sample_count), (0, 2500), "{:?}", audit.errors.first());
}

#[tokio::test(flavor = "multi_thread")]
async fn account_audit_of_a_lagging_primary_that_fetches_on_demand_yields_evidence() {
    let hook = Arc::new(Outsourcer::default());
    let cluster = start_without_audits(|cluster| cluster.configs[0].blob_hook = Some(hook.clone())).await;
    let (client, owner, primaries) = (create_client(&cluster), SigningKey::generate(), cluster.get_primaries());
    let bucket = client.create_bucket(&owner, 0, Some(primaries)).await.unwrap();
    bucket.append(vec![1; 3000]).await.unwrap();
    let pinned = bucket.pin_provider(primaries.0[0]).unwrap();
    wait_until("the primary has the entry", async || pinned.read(0).await.ok()).await;
    hook.is_armed.store(true, Ordering::Relaxed);
    let audit = run_during_lag(&cluster, client.audit_provider(&owner, primaries.0[0], 8, |_| ())).await.unwrap();
    assert_eq!((audit.evidence.len(), audit.passed_sample_count), (1, 0), "{audit:?}");
}

/// Queues a shard's inputs while `is_paused` holds, and then delivers them in order.
struct InputDelay {
    is_paused: Arc<AtomicBool>,
    queue: Vec<Input>,
}

impl ShardHook for InputDelay {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        if self.is_paused.load(Ordering::Relaxed) {
            self.queue.append(inputs);
        } else {
            inputs.splice(..0, self.queue.drain(..));
        }
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn primary_that_fetches_from_a_delayed_peer_does_not_pass() {
    let (hook, is_paused) = (Arc::new(Outsourcer::default()), Arc::new(AtomicBool::new(false)));
    let cluster = start_without_audits(|cluster| {
        let is_paused = is_paused.clone();
        cluster.configs[0].blob_hook = Some(hook.clone());
        cluster.hooks[1] =
            Some(Arc::new(move |_| Box::new(InputDelay { is_paused: is_paused.clone(), queue: Vec::new() })));
    })
    .await;
    let (client, bucket) = (create_client(&cluster), Bucket::create(&cluster).await);
    cluster.wait_for_metric(1, "buckets", 1).await;
    is_paused.store(true, Ordering::Relaxed);
    bucket.append_blob(&cluster.connect_provider(2), vec![1; 3000]).await;
    bucket.read_blobs(&cluster.connect_provider(0), 1).await;
    // The plan waits until the possession claim binds the peers.
    let plan = client.plan_audit(&bucket.owner, cluster.keys[0].public_key(), 8).await.unwrap();
    assert_eq!(cluster.get_metric(1, "entries").await, Some(0));
    is_paused.store(false, Ordering::Relaxed);
    bucket.read_blobs(&cluster.connect_provider(1), 1).await;
    hook.is_armed.store(true, Ordering::Relaxed);
    let audit = client.execute_audit(&bucket.owner, &plan, |_| ()).await;
    assert!(audit.passed_sample_count == 0 || hook.fetch_time.lock().is_some(), "no fetch occurred: {audit:?}");
    assert_eq!(audit.passed_sample_count, 0, "the audit passed a primary that fetched the blob");
}

#[tokio::test(flavor = "multi_thread")]
async fn answer_that_was_fetched_in_a_ledger_outage_does_not_release_the_former_primary() {
    let adversary =
        Arc::new(Adversary { repair_mode: RepairMode::FetchOnly, is_armed: true.into(), repair_count: 0.into() });
    let mut cluster = start_without_audits(|_| ()).await;
    let (joining, _thread) = cluster.start_spare_provider(Some(adversary.clone())).await;
    let (client, mut primaries) = (create_client(&cluster), cluster.get_primaries());
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(primaries)).await.unwrap();
    bucket.append(vec![1; 3000]).await.unwrap();
    primaries.0[2] = joining;
    bucket.migrate(primaries, |_| ()).await.unwrap();
    let find_challenge = async || cluster.ledger.get_audit_status(joining, None).await.ok()?.challenges.pop();
    let request = wait_until("the release challenge runs", find_challenge).await.1.request;
    assert_eq!(adversary.repair_count.load(Ordering::Relaxed), 0);
    cluster.stop_ledger();
    let pinned = bucket.pin_provider(joining).unwrap();
    wait_until("a peer has supplied the blob", async || pinned.read(0).await.ok()).await;
    cluster.start_ledger();
    // The adversary keeps that blob, so it passes the second attempt.
    let get_migration = async || Some(cluster.ledger.get_bucket(bucket.id()).await.ok()??.migration);
    wait_until("the former primary is released", async || {
        get_migration().await.filter(|item| item.retained_count == 0)
    })
    .await;
    let next_case = ChallengeRequest { nonce: request.nonce + 1, ..request }.get_case(&PublicKey([0; 32]));
    assert!(cluster.ledger.prove_case(next_case).await.unwrap().is_some(), "the fetched answer has released the copy");
}
