//! Audits whose challenges share one provider's queue.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_client::{AuditOutcome, AuditScope};
use bucketlog_proof::SigningKey;
use bucketlog_provider::RepairMode;
use futures::future::join_all;

use crate::audits::Adversary;
use crate::cluster::{Cluster, wait_until};
use crate::sdk::create_client;

/// The provider runs 16 challenges at once, and each fails after 30 s. So the last audit waits for 120 s.
#[tokio::test(flavor = "multi_thread")]
async fn each_of_50_concurrent_audits_of_a_dropped_blob_yields_evidence_with_one_verdict() {
    let adversary =
        Arc::new(Adversary { repair_mode: RepairMode::None, is_armed: false.into(), repair_count: 0.into() });
    let mut cluster = Cluster::new();
    cluster.configs.iter_mut().for_each(|config| config.audit_samples_per_second = 0);
    cluster.configs[0].blob_hook = Some(adversary.clone());
    cluster.start_all().await;
    let (client, owner, primaries) = (create_client(&cluster), SigningKey::generate(), cluster.get_primaries());
    let fill_bucket = async |index| {
        let bucket = client.create_bucket(&owner, index, Some(primaries)).await.unwrap();
        // The adversary drops the first blob, which has a tenth of the bytes.
        for length in [1000, 9000] {
            bucket.append(vec![1; length]).await.unwrap();
        }
        let pinned = bucket.pin_provider(primaries.0[0]).unwrap();
        wait_until("the primary has the entries", async || pinned.read(1).await.ok()).await;
        bucket
    };
    let buckets = join_all((0..50).map(fill_bucket)).await;
    adversary.is_armed.store(true, Ordering::Relaxed);
    for report in join_all(buckets.iter().map(|bucket| bucket.audit(AuditScope::default()))).await {
        let outcomes = Vec::from_iter(report.unwrap().providers.into_iter().map(|audit| audit.outcome));
        let is_expected =
            matches!(outcomes[..], [AuditOutcome::Failed { .. }, AuditOutcome::Passed, AuditOutcome::Passed]);
        assert!(is_expected, "{outcomes:?}");
    }
    let status = cluster.ledger.get_audit_status(primaries.0[0], None).await.unwrap();
    assert_eq!((cluster.ledger.list_verdicts(0).await.unwrap().len(), status.queued_count), (50, 0));
}
