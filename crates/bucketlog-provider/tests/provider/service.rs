//! The client service of healthy providers.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier};

use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::{Canonical, DirectVerifier, EntryKind, Policy, ReadGrant, Record, SigningKey, encode};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::{Input, LogReader, Output};
use bucketlog_provider::ShardHook;
use bucketlog_rpc::ProviderError;
use bucketlog_rpc::provider::{EntryKey, ProveRequest, ReadRequest};
use futures::{StreamExt, TryStreamExt};

use crate::audits::start_without_audits;
use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};
use crate::collusion::PausedRead;

#[tokio::test]
async fn every_primary_saves_and_serves_blobs_of_all_sizes() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let blobs = [vec![], vec![1; 256 << 10], vec![2; MAX_BLOB_BYTES]];
    for (index, blob) in blobs.iter().enumerate() {
        assert_eq!(bucket.append_blob(&cluster.connect_provider(index), blob.clone()).await, index as u64);
    }
    for index in 0..3 {
        assert_eq!(bucket.read_blobs(&cluster.connect_provider(index), 3).await, blobs);
    }
}

#[tokio::test]
async fn entry_sent_to_all_primaries_is_saved_once() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let (clients, entry) = ([0, 1, 2].map(|index| cluster.connect_provider(index)), bucket.sign_blob("once"));
    let sequences = futures::future::join_all(clients.iter().map(|client| bucket.append_entry(client, &entry))).await;
    assert_eq!(sequences, [0; 3]);
    assert_eq!(bucket.append_blob(&clients[0], "next").await, 1);
}

#[tokio::test]
async fn read_waits_for_min_round_and_proves_consistency() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let client = cluster.connect_provider(0);
    let read_head = ReadRequest { grant: None, max_count: 0, is_fresh: true, ..bucket.build_read(0) };
    assert_eq!(client.read(read_head.clone()).await.unwrap().checkpoint, None);
    bucket.append_blob(&client, "0").await;
    let first = client.read(read_head.clone()).await.unwrap().checkpoint.unwrap().checkpoint;
    for blob in ["1", "2"] {
        bucket.append_blob(&client, blob).await;
    }

    let request = ReadRequest { min_round: 3, is_fresh: false, known_sizes: vec![0, 1, 4], ..read_head };
    for client in [1, 2].map(|index| cluster.connect_provider(index)) {
        let response = wait_until("round 3 is readable", async || client.read(request.clone()).await.ok()).await;
        let checkpoint = bucket.verify_checkpoint(response.checkpoint.unwrap());
        assert_eq!((checkpoint.checkpoint().size, response.range), (3, None));
        checkpoint.verify_extension(first.size, &first.root, &response.consistency_paths[1]).unwrap();
        assert_eq!(response.consistency_paths.iter().map(Vec::len).collect::<Vec<_>>(), [0, 2, 0]);
    }
    let result = client.read(ReadRequest { min_round: 4, ..request }).await;
    assert_eq!(result, Err(Refusal::CatchingUp.into()));
}

#[tokio::test]
async fn proof_leads_to_an_anchor_on_the_ledger() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let client = cluster.connect_provider(1);
    for blob in ["0", "1"] {
        bucket.append_blob(&client, blob).await;
    }
    let grant = bucket.sign_grant(&bucket.owner);
    let request =
        ProveRequest { bucket: bucket.id, grant, entry: EntryKey::Sequence(0), is_earliest: true, min_round: 0 };
    let prove =
        async || Some(client.prove(request.clone()).await.unwrap()).filter(|response| response.anchor.is_some());
    let response = wait_until("the checkpoint is in an anchor", prove).await;
    assert_eq!(response.checkpoint.checkpoint.size, 1);
    response.proof.verify(&response.header, &bucket.verify_checkpoint(response.checkpoint.clone())).unwrap();
    let anchor = response.anchor.unwrap();
    assert_eq!(anchor.inclusion.compute_root(hash_leaf(&response.checkpoint.digest().0)), Ok(anchor.root));

    let find_anchor = async || cluster.ledger.prove_anchor(cluster.keys[1].public_key(), anchor.root).await.unwrap();
    let proof = wait_until("the anchor is on the ledger", find_anchor).await;
    let record = proof.verify(&cluster.genesis, &DirectVerifier).unwrap();
    assert!(matches!(record, Record::Anchor(record) if record.root == anchor.root));

    let error = client.prove(ProveRequest { entry: EntryKey::Sequence(2), ..request }).await.unwrap_err();
    assert_eq!(error, Refusal::Invalid("sequence 2 is out of range for size 2".into()).into());
}

#[tokio::test]
async fn access_needs_an_authorized_key_and_a_grant_for_this_session() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let client = cluster.connect_provider(0);
    bucket.append_blob(&client, "secret").await;
    let unauthorized_key = SigningKey::generate();
    let other_session =
        ReadGrant::sign(&bucket.owner, &cluster.identity.network(), &bucket.id, &unauthorized_key.public_key());
    let unauthorized = ProviderError::Refused(Refusal::Unauthorized);

    for grant in [None, Some(bucket.sign_grant(&unauthorized_key)), Some(other_session.clone())] {
        assert_eq!(client.read(ReadRequest { grant, ..bucket.build_read(0) }).await.unwrap_err(), unauthorized);
    }
    let request = ProveRequest {
        bucket: bucket.id,
        grant: other_session,
        entry: EntryKey::Sequence(0),
        is_earliest: false,
        min_round: 0,
    };
    assert_eq!(client.prove(request).await.unwrap_err(), unauthorized);
    let entry = bucket.sign_entry(&unauthorized_key, EntryKind::Blob, "intrusion");
    let append = async || {
        Some(bucket.try_append(&client, &entry).await).filter(|result| *result != Err(Refusal::CatchingUp.into()))
    };
    assert_eq!(wait_until("the append has a final reply", append).await, Err(unauthorized));
}

#[tokio::test]
async fn refusal_of_an_unknown_reader_is_not_final_without_the_ledger() {
    let mut cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    bucket.append_blob(&client, "secret").await;
    cluster.stop_ledger();
    let request = ReadRequest { grant: Some(bucket.sign_grant(&SigningKey::generate())), ..bucket.build_read(0) };
    cluster.wait_for_metric(0, "ledger_feed_current", 0).await;
    assert_eq!(client.read(request.clone()).await.unwrap_err(), Refusal::CatchingUp.into());

    cluster.start_ledger();
    let is_refused =
        async || (client.read(request.clone()).await.unwrap_err() == Refusal::Unauthorized.into()).then_some(());
    wait_until("the reader is refused", is_refused).await;
}

#[tokio::test]
async fn subscription_delivers_entries_in_order_until_its_reader_is_revoked() {
    let cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    let (client, reader) = (cluster.connect_provider(2), SigningKey::generate());
    let set_readers = async |readers| {
        let policy = encode(&Policy { writers: Vec::new(), readers, ..Policy::default() });
        bucket.append_entry(&client, &bucket.sign_entry(&bucket.owner, EntryKind::Policy, policy)).await
    };
    set_readers(vec![reader.public_key()]).await;
    let request = ReadRequest { grant: Some(bucket.sign_grant(&reader)), ..bucket.build_read(1) };
    let mut responses = client.subscribe(request).await.unwrap();
    let mut previous = responses.try_next().await.unwrap().unwrap().checkpoint.unwrap().checkpoint;

    for sequence in 1..10 {
        bucket.append_blob(&cluster.connect_provider(0), vec![sequence as u8]).await;
        let response = responses.try_next().await.unwrap().unwrap();
        let (checkpoint, range) = (bucket.verify_checkpoint(response.checkpoint.unwrap()), response.range.unwrap());
        range.verify(&checkpoint, sequence).unwrap();
        checkpoint.verify_extension(previous.size, &previous.root, &response.consistency_paths[0]).unwrap();
        assert_eq!(range.entries[0].blob, vec![sequence as u8]);
        previous = *checkpoint.checkpoint();
    }
    set_readers(Vec::new()).await;
    assert_eq!(responses.next().await, Some(Err(Refusal::Unauthorized.into())));
}

/// Drops the peers' messages and ranges while `is_enabled` holds.
#[derive(Clone, Default)]
struct PeerFilter {
    is_enabled: Arc<AtomicBool>,
    has_decision: bool,
    has_stored_decision: Arc<AtomicBool>,
}

impl ShardHook for PeerFilter {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        if self.is_enabled.load(Ordering::SeqCst) {
            inputs.retain(|input| !matches!(input, Input::Message { .. } | Input::Fetched { .. }));
            self.has_decision |= inputs.iter().any(|input| matches!(input, Input::Decision(value) if value.round > 1));
        }
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {
        self.has_stored_decision.store(self.has_decision, Ordering::SeqCst);
    }
}

#[tokio::test]
async fn primary_that_knows_of_a_missing_round_serves_only_the_owner() {
    let (mut cluster, filter) = (Cluster::new(), PeerFilter::default());
    let hook = filter.clone();
    cluster.hooks[0] = Some(Arc::new(move |_| Box::new(hook.clone())));
    cluster.start_all().await;
    let (bucket, reader) = (Bucket::create(&cluster).await, SigningKey::generate());
    let [lagging, current] = [0, 1].map(|index| cluster.connect_provider(index));
    let set_readers = async |readers| {
        let policy = encode(&Policy { writers: Vec::new(), readers, ..Policy::default() });
        bucket.append_entry(&current, &bucket.sign_entry(&bucket.owner, EntryKind::Policy, policy)).await
    };
    set_readers(vec![reader.public_key()]).await;
    let request = ReadRequest { grant: Some(bucket.sign_grant(&reader)), ..bucket.build_read(0) };
    wait_until("the reader is served", async || lagging.read(request.clone()).await.ok()).await;
    filter.is_enabled.store(true, Ordering::SeqCst);
    set_readers(Vec::new()).await;
    let has_decision = async || filter.has_stored_decision.load(Ordering::SeqCst).then_some(());
    wait_until("the ledger's decision is stored", has_decision).await;
    assert_eq!(lagging.read(request).await.err(), Some(Refusal::CatchingUp.into()));
    lagging.read(bucket.build_read(0)).await.unwrap();
}

#[tokio::test]
async fn provider_without_the_feed_does_not_call_a_bucket_unknown() {
    let mut cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::new(&cluster), cluster.connect_provider(0));
    let entry = bucket.sign_blob("early");
    cluster.wait_for_metric(0, "ledger_feed_current", 1).await;
    assert_eq!(bucket.try_append(&client, &entry).await, Err(Refusal::UnknownBucket.into()));
    assert_eq!(client.read(bucket.build_read(0)).await, Err(Refusal::UnknownBucket.into()));

    cluster.stop_ledger();
    cluster.wait_for_metric(0, "ledger_feed_current", 0).await;
    assert_eq!(bucket.try_append(&client, &entry).await, Err(Refusal::CatchingUp.into()));
    assert_eq!(client.read(bucket.build_read(0)).await, Err(Refusal::CatchingUp.into()));
}

#[tokio::test]
async fn read_that_starts_before_a_revocation_returns_no_later_blob() {
    let hook = Arc::new(PausedRead { is_first: false.into(), barrier: Barrier::new(2) });
    let cluster = start_without_audits(|cluster| cluster.configs[0].blob_hook = Some(hook.clone())).await;
    let (bucket, client, reader) =
        (Bucket::create(&cluster).await, cluster.connect_provider(0), SigningKey::generate());
    let set_readers = async |readers| {
        let policy = encode(&Policy { readers, ..Policy::default() });
        bucket.append_entry(&client, &bucket.sign_entry(&bucket.owner, EntryKind::Policy, policy)).await
    };
    let wait_at_barrier = async || {
        let hook = hook.clone();
        tokio::task::spawn_blocking(move || _ = hook.barrier.wait()).await.unwrap();
    };
    set_readers(vec![reader.public_key()]).await;
    // No peer's fetch may take the barrier.
    for index in 1..3 {
        bucket.read_blobs(&cluster.connect_provider(index), 1).await;
    }
    hook.is_first.store(true, Ordering::Relaxed);
    let revoke_during_read = async {
        wait_at_barrier().await;
        set_readers(Vec::new()).await;
        bucket.append_blob(&client, "secret").await;
        wait_at_barrier().await;
    };
    let request = ReadRequest { grant: Some(bucket.sign_grant(&reader)), ..bucket.build_read(0) };
    assert_eq!(tokio::join!(client.read(request), revoke_during_read).0.err(), Some(Refusal::Unauthorized.into()));
}

#[tokio::test]
async fn copy_of_a_saved_header_with_another_blob_or_signature_is_invalid() {
    let cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    let [saved, other] = ["blob", "bolb"].map(|blob| bucket.sign_blob(blob));
    bucket.append_entry(&client, &saved).await;
    let mut forgeries = [saved.clone(), other.clone()];
    (forgeries[0].entry.blob, forgeries[1].entry) = (other.entry.blob, saved.entry.clone());
    for forgery in &forgeries {
        let result = bucket.try_append(&client, forgery).await;
        assert!(matches!(result, Err(ProviderError::Refused(Refusal::Invalid(_)))), "{result:?}");
    }
    assert_eq!(bucket.try_append(&client, &saved).await, Ok(0));
}
