//! A client of many buckets on virtual time, whose providers are all unreachable.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_client_core::*;
use bucketlog_proof::{
    BucketId, BucketRecord, CachingVerifier, Checkpoint, Entry, EntryKind, Genesis, Primaries, PublicKey, ReadNonce,
    SignedEntry, SigningKey, WriteId,
};

const CONFIG: CoreConfig = CoreConfig {
    append_timeout: Duration::from_secs(15),
    read_timeout: Duration::from_secs(10),
    min_failover_timeout: Duration::from_millis(180),
    subscription_check_interval: Duration::from_secs(60),
    max_resubscribe_delay: Duration::from_secs(15),
    is_following_leader: false,
};

/// The buckets may have moved, so the throttle of an outage must not keep them from the ledger.
#[test]
fn outage_causes_few_connections_and_a_lookup_of_every_bucket() {
    const BUCKET_COUNT: u64 = 500;
    let genesis = Genesis::default();
    let (key, network) = (SigningKey::from_seed(&[1; 32]), genesis.network_id());
    let (owner, primaries) = (key.public_key(), Primaries([0, 1, 2].map(|index| PublicKey([index; 32]))));
    let mut core = ClientCore::new(genesis.into(), CONFIG, Arc::new(CachingVerifier::new(16)), || ReadNonce([0; 16]));
    let (mut now, mut connect_count, mut looked_up) = (Now::default(), 0, BTreeSet::new());
    for time_ms in 1..=4000 {
        now.elapsed = Duration::from_millis(time_ms);
        if time_ms <= BUCKET_COUNT {
            let record = BucketRecord { bucket: BucketId::derive(&owner, time_ms as u32), owner, epoch: 0, primaries };
            let bucket =
                BucketState::new(record, KnownCheckpoints::new(Checkpoint::initial(record.bucket)), None, false);
            let entry = Entry::new(record.bucket, EntryKind::Blob, WriteId([1; 16]), owner, vec![0].into()).unwrap();
            let entry = SignedEntry::sign_entries(vec![entry], &key, &network).remove(0);
            let (bucket, key, task) = (bucket.into(), key.clone(), Task::Append { entry, predecessor: None });
            let operation = Operation { bucket, key, target: Target::Primaries, task, is_uncached: false };
            core.start_operation(OperationId(time_ms), operation, now);
        }
        core.handle_timeout(now);
        while let Some(output) = core.poll_output() {
            match output {
                Output::Connect { connection, .. } => {
                    connect_count += 1;
                    core.handle_closed(connection, "connection refused".to_owned(), now);
                }
                Output::LookUpBucket { bucket } => {
                    looked_up.insert(bucket.id());
                    core.handle_ledger_lookup(&bucket, None, now);
                }
                _ => {}
            }
        }
    }
    assert_eq!(looked_up.len() as u64, BUCKET_COUNT);
    assert!(connect_count < BUCKET_COUNT, "{connect_count} connections");
}
