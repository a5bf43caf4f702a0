//! Imports and switches that stop between two of their steps.

use std::pin::{Pin, pin};

use bucketlog_client::{Archive, Bucket, Client, Error, ImportOptions, Refusal};
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::policy::Successor;
use bucketlog_proof::{BucketId, Entry, EntryKind, Policy, SignedEntry, SigningKey, WriteId, encode};

use super::{derive_key, invite_guest};
use crate::harness::{Owner, TestCluster, block_on};
use crate::migration_sdk::create_client;

/// Polls `operation`, which advances by at most one request each time, until `is_reached`.
async fn poll_until(mut operation: Pin<&mut impl Future>, is_reached: impl AsyncFn() -> bool) {
    while !is_reached().await {
        assert!(futures::poll!(operation.as_mut()).is_pending(), "the operation ended early");
    }
}

async fn is_fenced(bucket: &Bucket) -> bool {
    bucket.get_policy().await.unwrap().get_successor_index(&bucket.id()).is_some()
}

/// Returns the successor that a program of format version 2 follows from `owner`'s bucket `index`.
async fn get_stated_successor(client: &Client, owner: &SigningKey, index: u32) -> Option<u32> {
    client.get_agreement(BucketId::derive(&owner.public_key(), index)).await.unwrap().successor_index
}

#[test]
fn earlier_release_is_referred_from_an_uncommitted_import_to_its_source() {
    let cluster = TestCluster::start_minimal();
    for entry_count in [1, 3] {
        let Owner { user, phrase, .. } = cluster.create_owner();
        (0..entry_count).for_each(|_| _ = user.append_blob(b"archived"));
        user.get_json(&["export", "archive"]);
        block_on(async {
            let (client, owner) = (create_client(&cluster), derive_key(&phrase));
            let (archive, importer) = (Archive::open(&user.get_path("archive")).unwrap(), create_client(&cluster));
            let mut import = Box::pin(importer.import_archive(&archive, &owner, ImportOptions::default(), |_| ()));
            let is_copied = async || match client.open_owned_bucket(&owner, 1).await {
                Ok(target) => target.head().await.unwrap().checkpoint.size == entry_count,
                Err(_) => false,
            };
            poll_until(import.as_mut(), is_copied).await;
            assert_eq!(get_stated_successor(&client, &owner, 1).await, Some(0));
            let bucket = BucketId::derive(&owner.public_key(), 1);
            let selection = client.execute_action(&owner, MarketAction::SetSuccessor { bucket, successor_index: None });
            assert!(matches!(selection.await, Err(Error::LedgerRejected(_))));
            import.await.unwrap();
            assert_eq!(get_stated_successor(&client, &owner, 1).await, None);
        });
    }
}

#[test]
fn earlier_release_cannot_remove_a_fence() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    invite_guest(&cluster, &user);
    user.get_json(&["export", "archive"]);
    block_on(async {
        let (client, owner) = (create_client(&cluster), derive_key(&phrase));
        let archive = Archive::open(&user.get_path("archive")).unwrap();
        let source = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        let mut import = Box::pin(client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()));
        poll_until(import.as_mut(), async || is_fenced(&source).await).await;

        // Its `switch` keeps the keys as they are, and skips one version.
        let fence = source.read(source.head().await.unwrap().checkpoint.size - 1).await.unwrap();
        let blob = encode(&Policy { successor: None, ..Policy::from_blob(&fence.blob).unwrap() });
        let write_id = WriteId::from_time(fence.header.get_policy_version() + 2, [0; _]);
        let entry = Entry::new(source.id(), EntryKind::Policy, write_id, owner.public_key(), blob.into()).unwrap();
        for provider in source.record().primaries.0 {
            source.pin_provider(provider).unwrap().read(fence.sequence).await.unwrap();
        }
        let result = source.submit_batch(SignedEntry::sign_entries(vec![entry], &owner, client.network_id())).await;
        assert_eq!(result.err(), Some(Error::Refused { bucket: source.id(), refusal: Refusal::Unauthorized }));
    });
}

#[test]
fn superseded_switch_does_not_restore_a_revoked_manager() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    user.get_json(&["manager", "set", &SigningKey::generate().public_key().to_string()]);
    block_on(async {
        let (client, owner) = (create_client(&cluster), derive_key(&phrase));
        let target = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        let mut switch = pin!(client.switch_bucket(&owner, 0));
        let has_own_fence = async || target.get_policy().await.unwrap().get_successor_index(&target.id()) == Some(0);
        poll_until(switch.as_mut(), has_own_fence).await;
        let device = create_client(&cluster);
        device.switch_bucket(&owner, 0).await.unwrap();
        device.set_delegation(&owner, target.id(), None).await.unwrap();
        switch.await.unwrap_err();
        assert_eq!(device.get_bucket_status(target.id()).await.unwrap().delegation, None);
    });
}

#[test]
fn append_that_an_abandoned_fence_refuses_is_repeated() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    user.append_blob(b"first");
    // The retry of an unconfirmed write is submitted without a check for a fence, like a write that is in flight.
    primaries.iter().for_each(|primary| block_on(cluster.cluster.stop_node(primary)).unwrap());
    user.assert_failure(&["append", "-", "--timeout", "1s"], b"later", 4, "not confirmed");
    cluster.start_all();
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&derive_key(&phrase), 0).await.unwrap();
        let successor = Some(Successor { replaced_bucket: bucket.id(), bucket_index: 0 }.into());
        bucket.set_policy(&Policy { successor, ..Policy::default() }).await.unwrap();
    });
    assert_eq!(user.read_blob(user.append_blob(b"later")), b"later");
}
