//! The SDK's audits against a primary that drops a blob, and its sign-ups.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_client::{AuditOutcome, AuditScope, Client, ClientConfig, MemoryStore};
use bucketlog_proof::market::{Delegation, GIB, SignUpRequest};
use bucketlog_proof::{BucketId, Checkpoint, PublicKey, SigningKey};
use bucketlog_provider::{BlobHook, RepairMode};

use crate::audits::start_without_audits;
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

fn create_client(cluster: &Cluster) -> Client {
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
