//! The SDK's audits against a primary that drops a blob, and its sign-ups.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_client::{AuditOutcome, AuditScope, Client, ClientConfig, MemoryStore};
use bucketlog_proof::market::{Delegation, GIB, SignUpRequest};
use bucketlog_proof::{BucketId, Checkpoint, Primaries, PublicKey, SigningKey};
use bucketlog_provider::{BlobHook, RepairMode};

use crate::audits::{Adversary, OLD_ENTRY_AGE, start_with_adversary, start_without_audits};
use crate::cluster::{Cluster, wait_until};

/// Lacks the entry with this sequence number.
#[derive(Debug)]
struct DroppedEntry(AtomicU64);

impl BlobHook for DroppedEntry {
    fn is_blob_available(&self, _: &Checkpoint, sequence: u64) -> bool {
        sequence != self.0.load(Ordering::Relaxed)
    }

    fn get_repair_mode(&self) -> RepairMode {
        RepairMode::None
    }

    fn handle_repair(&self, _: &BucketId, _: u64) {}
}

pub fn create_client(cluster: &Cluster) -> Client {
    let timeout = Duration::from_secs(60);
    let config = ClientConfig { append_timeout: timeout, read_timeout: timeout, ..ClientConfig::default() };
    Client::new(cluster.genesis.clone(), config, Arc::new(MemoryStore::default())).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn audits_do_not_pass_a_dropped_blob_behind_collapsed_bytes() {
    let hook = Arc::new(DroppedEntry(u64::MAX.into()));
    let cluster = start_without_audits(|cluster| {
        cluster.configs[0].blob_hook = Some(hook.clone());
        cluster.configs.iter_mut().for_each(|config| config.dispute_retention = Duration::from_secs(2));
    });
    let cluster = cluster.await;
    let (client, owner, primaries) = (create_client(&cluster), SigningKey::generate(), cluster.get_primaries());
    let bucket = client.create_bucket(&owner, 0, Some(primaries)).await.unwrap();
    bucket.append_batch(vec![vec![1; 200_000].into(); 100]).await.unwrap();
    bucket.delete(Some(0..100)).await.unwrap();
    wait_until("the entries are collapsed", async || bucket.read(99).await.unwrap().collapsed_run).await;
    let sequence = bucket.append(vec![1]).await.unwrap().sequence;
    bucket.pin_provider(primaries.0[0]).unwrap().read(sequence).await.unwrap();
    hook.0.store(sequence, Ordering::Relaxed);

    let audit = client.audit_provider(&owner, primaries.0[0], 16, |_| ()).await.unwrap();
    assert_eq!((audit.passed_sample_count, audit.errors.len()), (0, 1));
    let report = bucket.audit(AuditScope::default()).await.unwrap();
    let outcomes: Vec<_> = report.providers.iter().map(|audit| &audit.outcome).collect();
    assert!(
        matches!(outcomes[..], [AuditOutcome::Failed { .. }, AuditOutcome::Passed, AuditOutcome::Passed]),
        "{outcomes:?}"
    );
}

#[tokio::test]
async fn invalid_sign_up_fails_alone_and_a_repeated_one_is_free() {
    let cluster =
        start_without_audits(|cluster| cluster.genesis.market.billing_period_ms = 100.try_into().unwrap()).await;
    let (client, payer) = (create_client(&cluster), SigningKey::generate());
    let requests = [257, 1].map(|operator_count| {
        let operators = Some((0..operator_count).map(|_| PublicKey(rand::random())).collect());
        let delegation = Some(Delegation { manager: payer.public_key(), operators });
        let request =
            SignUpRequest::sign(&SigningKey::generate(), client.network_id(), 0, cluster.get_primaries(), delegation);
        SignUpRequest { quota_bytes: 200 * GIB, ..request }
    });
    let sign_up_users = async || {
        let results = client.sign_up_users(&payer, &requests, u64::MAX).await.unwrap();
        assert!(results[0].is_err() && results[1].is_ok(), "{results:?}");
        client.get_account(payer.public_key()).await.unwrap().balance
    };
    let balance = sign_up_users().await;
    let next_time_ms = client.get_ledger_time_ms().await.unwrap() + 300;
    let has_passed = async || client.get_ledger_time_ms().await.ok().filter(|time_ms| *time_ms > next_time_ms);
    wait_until("three billing periods have passed", has_passed).await;
    assert_eq!(sign_up_users().await, balance);
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_is_inconclusive_after_a_fetch_in_a_short_ledger_outage() {
    let (mut cluster, bucket, adversary) = start_with_adversary(RepairMode::FetchOnly, [0, 0]).await;
    let client = create_client(&cluster);
    let plan = client.plan_audit(&bucket.owner, cluster.keys[0].public_key(), 16).await.unwrap();
    cluster.stop_ledger();
    bucket.read_blobs(&cluster.connect_provider(0), 4).await;
    assert_eq!(adversary.repair_count.load(Ordering::Relaxed), 1);
    cluster.start_ledger();
    let audit = client.execute_audit(&bucket.owner, &plan, |_| ()).await;
    assert_eq!((audit.passed_sample_count, audit.errors.len()), (16, 1), "{audit:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_is_inconclusive_only_if_both_peers_restart_or_do_not_answer() {
    let mut cluster = start_without_audits(|_| ()).await;
    let (client, owner, primaries) = (create_client(&cluster), SigningKey::generate(), cluster.get_primaries());
    client.create_bucket(&owner, 0, Some(primaries)).await.unwrap().append(vec![1]).await.unwrap();
    let plan = client.plan_audit(&owner, primaries.0[0], 16).await.unwrap();
    let count_errors = async || client.execute_audit(&owner, &plan, |_| ()).await.errors.len();
    assert_eq!(count_errors().await, 0);
    cluster.stop_provider(1);
    assert_eq!(count_errors().await, 0);
    cluster.start_provider(1).await;
    assert_eq!(count_errors().await, 0);
    cluster.stop_provider(2);
    assert_eq!(count_errors().await, 1);
    cluster.start_provider(2).await;
    assert_eq!(count_errors().await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_right_after_a_migration_passes_no_primary_that_fetches_on_demand() {
    let adversaries = [(); 2].map(|()| {
        Arc::new(Adversary { repair_mode: RepairMode::FetchOnly, is_armed: false.into(), repair_count: 0.into() })
    });
    let cluster = start_without_audits(|cluster| cluster.configs[0].blob_hook = Some(adversaries[0].clone())).await;
    let (joining, _thread) = cluster.start_spare_provider(Some(adversaries[1].clone())).await;
    let (client, owner, mut primaries) = (create_client(&cluster), SigningKey::generate(), cluster.get_primaries());
    let bucket = client.create_bucket(&owner, 0, Some(primaries)).await.unwrap();
    let append_to_all = async |primaries: Primaries, length: usize| {
        let sequence = bucket.append(vec![1; length]).await.unwrap().sequence;
        for provider in primaries.0 {
            let read_entry = async || bucket.pin_provider(provider).unwrap().read(sequence).await.ok();
            wait_until("the primary has the entry", read_entry).await;
        }
    };
    // An entry that reaches a source only during the copy would be recent.
    append_to_all(primaries, 3000).await;
    primaries.0[1] = joining;
    bucket.migrate(primaries, |_| ()).await.unwrap();
    append_to_all(primaries, 1).await;
    for (provider, adversary) in primaries.0.into_iter().zip(adversaries) {
        let plan = client.plan_audit(&owner, provider, 16).await.unwrap();
        adversary.is_armed.store(true, Ordering::Relaxed);
        let audit = client.execute_audit(&owner, &plan, |_| ()).await;
        // A permitted fetch makes the audit inconclusive, and a refused one yields evidence.
        assert!(audit.errors.len() + audit.evidence.len() > 0, "{audit:?}");
        adversary.is_armed.store(false, Ordering::Relaxed);
    }
}

/// Once armed, discards entry 0 after each read.
#[derive(Debug, Default)]
struct OnDemandFetcher {
    is_armed: AtomicBool,
    has_entry: AtomicBool,
}

impl BlobHook for OnDemandFetcher {
    fn is_blob_available(&self, _: &Checkpoint, sequence: u64) -> bool {
        sequence > 0 || !self.is_armed.load(Ordering::Relaxed) || self.has_entry.swap(false, Ordering::Relaxed)
    }

    fn get_repair_mode(&self) -> RepairMode {
        RepairMode::DeclareAndFetch
    }

    fn handle_repair(&self, _: &BucketId, _: u64) {
        self.has_entry.store(true, Ordering::Relaxed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_is_inconclusive_for_a_primary_that_declares_and_fetches_each_requested_blob() {
    let hook = Arc::new(OnDemandFetcher::default());
    let cluster = start_without_audits(|cluster| cluster.configs[0].blob_hook = Some(hook.clone())).await;
    let client = create_client(&cluster);
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(cluster.get_primaries())).await.unwrap();
    bucket.append(vec![1; 3000]).await.unwrap();
    tokio::time::sleep(OLD_ENTRY_AGE).await;
    hook.is_armed.store(true, Ordering::Relaxed);
    let pinned_bucket = bucket.pin_provider(cluster.keys[0].public_key()).unwrap();
    let count_losses = async || {
        pinned_bucket.read(0).await.ok()?;
        cluster.get_metric(0, "declared_losses_total").await.filter(|count| *count > 0)
    };
    wait_until("both peers treat the entry as old", count_losses).await;
    let report = bucket.audit(AuditScope::Full).await.unwrap();
    let outcomes: Vec<_> = report.providers.iter().map(|audit| &audit.outcome).collect();
    assert!(
        matches!(outcomes[..], [AuditOutcome::Inconclusive { .. }, AuditOutcome::Passed, AuditOutcome::Passed]),
        "{outcomes:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_entries_with_wide_ranges_are_collapsed() {
    let cluster = start_without_audits(|cluster| {
        cluster.configs.iter_mut().for_each(|config| config.dispute_retention = Duration::from_secs(2));
    });
    let cluster = cluster.await;
    let (client, primaries) = (create_client(&cluster), cluster.get_primaries());
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(primaries)).await.unwrap();
    bucket.append_batch(vec![vec![1].into(); 2000]).await.unwrap();
    for _ in 0..60 {
        bucket.delete(Some(0..bucket.append(vec![1]).await.unwrap().sequence)).await.unwrap();
    }
    let is_collapsed = async |sequence| bucket.read(sequence).await.unwrap().collapsed_run;
    for sequence in 2000..2080 {
        wait_until("the entry is collapsed", || is_collapsed(sequence)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_doubles_the_samples_of_a_primary_that_has_fetched_a_blob() {
    let repair_mode = RepairMode::DeclareAndFetch;
    let hook = Arc::new(Adversary { repair_mode, is_armed: false.into(), repair_count: 0.into() });
    let cluster = start_without_audits(|cluster| cluster.configs[0].blob_hook = Some(hook.clone())).await;
    let client = create_client(&cluster);
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(cluster.get_primaries())).await.unwrap();
    bucket.append(vec![1; 3000]).await.unwrap();
    tokio::time::sleep(OLD_ENTRY_AGE).await;
    hook.is_armed.store(true, Ordering::Relaxed);
    let pinned_bucket = bucket.pin_provider(cluster.keys[0].public_key()).unwrap();
    let count_losses = async || {
        pinned_bucket.read(0).await.ok()?;
        hook.repair_count.store(0, Ordering::Relaxed);
        cluster.get_metric(0, "declared_losses_total").await.filter(|count| *count > 0)
    };
    wait_until("both peers treat the entry as old", count_losses).await;
    let audit = bucket.audit(AuditScope::Samples { count: 64 }).await.unwrap().providers.remove(0);
    assert!(audit.outcome == AuditOutcome::Passed && audit.verified_count >= 128, "{audit:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_audit_finds_a_loss_in_a_bucket_whose_bytes_are_nearly_all_deleted() {
    let hook = Arc::new(Adversary { repair_mode: RepairMode::None, is_armed: false.into(), repair_count: 0.into() });
    let cluster = start_without_audits(|cluster| {
        cluster.configs[0].blob_hook = Some(hook.clone());
        cluster.configs[1].audit_samples_per_second = 4;
    });
    let cluster = cluster.await;
    let client = create_client(&cluster);
    let bucket = client.create_bucket(&SigningKey::generate(), 0, Some(cluster.get_primaries())).await.unwrap();
    for length in [1, 1 << 20, 1 << 20] {
        bucket.append(vec![1; length]).await.unwrap();
    }
    // The last of these stays live.
    bucket.append_batch(vec![vec![1].into(); 4000]).await.unwrap();
    bucket.delete(Some(1..4002)).await.unwrap();
    hook.is_armed.store(true, Ordering::Relaxed);
    let count_failures = async || cluster.get_metric(1, "audit_failures_total").await.filter(|count| *count > 0);
    wait_until("a peer audit has failed", count_failures).await;
}
