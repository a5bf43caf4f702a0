//! Buckets that one earlier release has continued after another one was interrupted. The SDK writes what they stored.

use bucketlog_client::{Archive, Bucket, Client, Error, ImportOptions, InputError, UnavailableCause};
use bucketlog_proof::market::{MarketAction, Replacement, ReplacementStep};
use bucketlog_proof::policy::Successor;
use bucketlog_proof::{BucketId, Policy, Primaries, SigningKey};
use serde_json::json;

use super::interruptions::{get_stated_successor, poll_until};
use super::version_2::{append_imported_entry, create_unrecorded_owner};
use super::{derive_key, get_file, invite_guest, put_file, start_large_cluster};
use crate::harness::{Owner, TestCluster, block_on};
use crate::migration::list_other_providers;
use crate::migration_sdk::create_client;

#[test]
fn keys_that_are_granted_after_an_inactive_policy_have_access() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let writer = SigningKey::generate();
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&derive_key(&phrase), 0).await.unwrap();
        // The second release's import was killed before its final policy, and its `grant` keeps the marker.
        let mut policy =
            Policy { readers: vec![SigningKey::generate().public_key()], ..Policy::default() }.to_inactive();
        policy.writers.push(writer.public_key());
        bucket.set_policy(&policy).await.unwrap();
        create_client(&cluster).open_bucket(bucket.id(), &writer).await.unwrap().append("blob").await.unwrap();
    });
    user.get_json(&["revoke", &writer.public_key().to_string()]);
    let (guest, _) = invite_guest(&cluster, &user);
    put_file(&user, "note", "text");
    assert_eq!(get_file(&guest, "note"), "text");
}

/// Returns an owner whose import by release 0.3 has stopped before it copied an entry to bucket 1.
fn create_owner_with_empty_target(cluster: &TestCluster) -> Owner {
    let owner = create_unrecorded_owner(cluster);
    owner.user.append_blob(b"archived");
    owner.user.get_json(&["export", "archive"]);
    // These steps leave the state of that release's first step, which named no source.
    let steps = [ReplacementStep::MarkGrants { is_outdated: false }, ReplacementStep::BeginImport { target_index: 1 }];
    block_on(async {
        let (client, key) = (create_client(cluster), derive_key(&owner.phrase));
        for (bucket_index, step) in (0..).zip(steps) {
            let bucket = BucketId::derive(&key.public_key(), bucket_index);
            let action = MarketAction::Replace(Replacement { bucket, bucket_index, generation: 0, step });
            client.execute_action(&key, action).await.unwrap();
        }
    });
    owner
}

#[test]
fn empty_target_that_an_earlier_release_has_filled_is_the_current_bucket() {
    let cluster = TestCluster::start_minimal();
    for is_source_deleted in [false, true] {
        let Owner { user, phrase, .. } = create_owner_with_empty_target(&cluster);
        let bucket = block_on(async {
            let (client, owner) = (create_client(&cluster), derive_key(&phrase));
            let (source, target) =
                futures::try_join!(client.open_owned_bucket(&owner, 0), client.open_owned_bucket(&owner, 1)).unwrap();
            append_imported_entry(&target, &owner).await;
            let successor = Some(Successor { replaced_bucket: source.id(), bucket_index: 1 }.into());
            source.set_policy(&Policy { successor, ..Policy::default() }).await.unwrap();
            if is_source_deleted {
                let generation = client.get_replacement_state(source.id()).await.unwrap().0.generation;
                client.delete_unchanged_bucket(&owner, source.id(), generation).await.unwrap();
            }
            target.id().to_string()
        });
        user.assert_failure(&["delete-bucket", &bucket], b"", 1, "--current");
        let device = cluster.recover_user(&phrase);
        let sequence = device.append_blob(b"saved");
        assert_eq!(device.get_json(&["export", "archive"])["bucket"], bucket);
        device.get_json(&["import", "archive"]);
        assert_eq!(cluster.recover_user(&phrase).read_blob(sequence), b"saved");
    }
}

#[test]
fn target_of_a_failed_import_is_a_candidate_without_a_majority_only_if_it_has_entries() {
    let cluster = TestCluster::start_minimal();
    let owners = [(); 2].map(|()| create_owner_with_empty_target(&cluster));
    let ([empty_key, filled_key], primaries) =
        (owners.each_ref().map(|owner| derive_key(&owner.phrase)), &owners[0].primaries);
    block_on(async {
        let target = create_client(&cluster).open_owned_bucket(&filled_key, 1).await.unwrap();
        append_imported_entry(&target, &filled_key).await;
        target.pin_provider(primaries[0].parse().unwrap()).unwrap().read(0).await.unwrap();
    });
    primaries[1..].iter().for_each(|primary| cluster.kill_node(primary));
    block_on(async {
        let client = create_client(&cluster);
        let (empty_result, filled_result) =
            futures::join!(client.find_current_bucket_index(&empty_key), client.find_current_bucket_index(&filled_key));
        assert_eq!(empty_result, Ok(Some(0)));
        let cause = UnavailableCause::AmbiguousSuccessor { bucket_index: 0, candidate_indexes: vec![1] };
        assert_eq!(filled_result, Err(cause.into()));
    });
}

#[test]
fn unavailable_bucket_of_an_unfinished_first_import_is_replaced_only_by_a_rollback() {
    let (first_cluster, cluster) = (TestCluster::start_minimal(), start_large_cluster());
    let Owner { user, phrase, .. } = first_cluster.create_owner();
    (0..3).for_each(|_| _ = user.append_blob(b"archived"));
    user.get_json(&["export", "archive"]);
    super::devices::interrupt_import(&cluster, &user, &phrase);
    let owner = derive_key(&phrase);
    let primaries = block_on(async {
        // The second release's `init --recover` selects bucket 0 whatever it holds.
        let bucket = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        bucket.append("saved").await.unwrap();
        bucket.record().primaries.0
    });
    primaries[1..].iter().for_each(|primary| cluster.kill_node(&primary.to_string()));
    block_on(async {
        let (client, archive) = (create_client(&cluster), Archive::open(&user.get_path("archive")).unwrap());
        let primaries =
            Some(select_other_primaries(&client, &client.open_owned_bucket(&owner, 0).await.unwrap()).await);
        let import = async |is_rollback| {
            let options = ImportOptions { primaries, is_rollback, ..Default::default() };
            client.import_archive(&archive, &owner, options, |_| ()).await
        };
        assert!(matches!(import(false).await, Err(Error::InvalidInput(InputError::ImportConflict { .. }))));
        import(true).await.unwrap();
    });
}

async fn select_other_primaries(client: &Client, bucket: &Bucket) -> Primaries {
    let providers = client.list_providers().await.unwrap().into_iter().map(|entry| entry.record.provider);
    let others = Vec::from_iter(providers.filter(|provider| !bucket.record().primaries.0.contains(provider)));
    Primaries(others.try_into().unwrap())
}

#[test]
fn repeated_choice_of_a_bucket_that_may_be_replaced_keeps_no_grant_or_manager() {
    check_repeated_choice(0, false);
}

#[test]
fn repeated_choice_of_a_candidate_takes_no_grant_from_a_bucket_that_has_returned() {
    check_repeated_choice(1, true);
}

fn check_repeated_choice(bucket_index: u32, is_source_stopped: bool) {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = create_unrecorded_owner(&cluster);
    invite_guest(&cluster, &user);
    user.append_blob(b"later");
    user.get_json(&["manager", "set", &SigningKey::generate().public_key().to_string()]);
    for primary in primaries.iter().filter(|_| is_source_stopped) {
        block_on(cluster.cluster.stop_node(primary)).unwrap();
    }
    block_on(async {
        let (client, device, owner) = (create_client(&cluster), create_client(&cluster), derive_key(&phrase));
        append_imported_entry(&client.open_owned_bucket(&owner, 1).await.unwrap(), &owner).await;
        let mut switch = Box::pin(device.switch_bucket(&owner, bucket_index));
        let is_recorded = async || get_stated_successor(&client, &owner, 1 - bucket_index).await == Some(bucket_index);
        poll_until(switch.as_mut(), is_recorded).await;
    });
    cluster.start_all();
    user.get_json(&["head"]);
    let arguments = ["switch", "--bucket-index", &bucket_index.to_string()];
    user.get_json(&arguments);
    assert_eq!(user.get_json(&["grants"])["writers"], json!([]));
    assert!(user.get_json(&["manager"])["delegation"].is_null());
    let (_, key) = invite_guest(&cluster, &user);
    ["0", "1"].into_iter().for_each(|index| _ = user.get_json(&["switch", "--bucket-index", index]));
    assert_eq!(user.get_json(&["grants"])["writers"], json!([key]));
}

#[test]
fn choice_of_a_bucket_without_a_majority_removes_its_grants_before_the_next_write() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = create_unrecorded_owner(&cluster);
    let (guest, _) = invite_guest(&cluster, &user);
    user.get_json(&["manager", "set", &SigningKey::generate().public_key().to_string()]);
    let owner = derive_key(&phrase);
    block_on(async {
        let client = create_client(&cluster);
        append_imported_entry(&client.open_owned_bucket(&owner, 1).await.unwrap(), &owner).await;
        for primary in &primaries {
            cluster.cluster.stop_node(primary).await.unwrap();
        }
        assert!(!client.switch_bucket(&owner, 0).await.unwrap().has_grants);
        assert_eq!(client.get_bucket_status(BucketId::derive(&owner.public_key(), 0)).await.unwrap().delegation, None);
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(0)));
    });
    cluster.start_all();
    put_file(&user, "secret", "text");
    guest.assert_failure(&["get", "secret", "-"], b"", 1, "not authorized");
    assert!(user.get_json(&["manager"])["delegation"].is_null());
}

#[test]
fn owner_whose_candidates_are_all_lost_restores_an_archive_after_choosing_one() {
    let cluster = start_large_cluster();
    let Owner { user, primaries, .. } = create_owner_with_empty_target(&cluster);
    let others = list_other_providers(&user, &primaries);
    primaries[1..].iter().chain(&others).for_each(|provider| cluster.kill_node(provider));
    let arguments = ["import", "archive", "--roll-back"];
    user.assert_failure(&arguments, b"", 4, "switch --bucket-index");
    user.get_json(&["switch", "--bucket-index", "0", "--timeout", "2s"]);
    others.iter().for_each(|provider| block_on(cluster.cluster.start_node(provider)).unwrap());
    user.get_json(&["import", "archive", "--roll-back", "--providers", &others.join(",")]);
    assert_eq!(user.read_blob(0), b"archived");
}
