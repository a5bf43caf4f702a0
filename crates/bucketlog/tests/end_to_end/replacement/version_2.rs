//! Buckets that release 0.1 or 0.2 has replaced, without a successor on the ledger. The SDK writes what they stored.

use bucketlog_client::{Archive, Bucket, Client, Error, ExportOptions, ImportOptions, UnavailableCause};
use bucketlog_proof::policy::Successor;
use bucketlog_proof::{Entry, EntryKind, Policy, Primaries, SignedEntry, SigningKey, WriteId};
use bucketlog_vault::RecoveryPhrase;

use crate::harness::{Owner, TestCluster, User, block_on};
use crate::migration_sdk::create_client;

/// Appends the first and last entry of an import by an earlier release, which left no trace on the ledger.
pub async fn append_imported_entry(bucket: &Bucket, owner: &SigningKey) {
    let write_id = WriteId(*b"impt\x01\x01\x01\x01\x01\x01\0\0\0\0\0\0");
    let entry = Entry::new(bucket.id(), EntryKind::Blob, write_id, owner.public_key(), "blob".into()).unwrap();
    bucket.submit_batch(SignedEntry::sign_entries(vec![entry], owner, bucket.client().network_id())).await.unwrap();
}

/// Creates the first two buckets of `owner` as an earlier release did, with no recorded lineage. The ledger records one
/// if bucket 1 is created after bucket 0.
async fn create_unrecorded_buckets(
    client: &Client,
    owner: &SigningKey,
    primaries: [Option<Primaries>; 2],
) -> Vec<Bucket> {
    let second = client.create_bucket(owner, 1, primaries[1]).await.unwrap();
    vec![client.create_bucket(owner, 0, primaries[0]).await.unwrap(), second]
}

/// Returns an owner with no recorded lineage, and an empty bucket 1 on the last three providers. Bucket 0 has the first three.
pub fn create_unrecorded_owner(cluster: &TestCluster) -> Owner {
    let phrase = RecoveryPhrase::generate().expose_words().to_string();
    let primaries = block_on(async {
        let client = create_client(cluster);
        let providers =
            Vec::from_iter(client.list_providers().await.unwrap().iter().map(|entry| entry.record.provider));
        let primaries = [providers.first_chunk(), providers.last_chunk()].map(|chunk| chunk.copied().map(Primaries));
        create_unrecorded_buckets(&client, &super::derive_key(&phrase), primaries).await[0].record().primaries
    });
    Owner { user: cluster.recover_user(&phrase), phrase, primaries: primaries.0.map(|provider| provider.to_string()) }
}

/// Returns a new owner with one bucket for each of `successor_indexes`.
async fn create_buckets(client: &Client, successor_indexes: &[Option<u32>]) -> (SigningKey, Vec<Bucket>) {
    let (owner, mut buckets) = (SigningKey::generate(), Vec::new());
    create_unrecorded_buckets(client, &owner, [None; 2]).await;
    for (index, successor_index) in (0..).zip(successor_indexes) {
        let bucket = client.create_bucket(&owner, index, None).await.unwrap();
        append_imported_entry(&bucket, &owner).await;
        if let &Some(bucket_index) = successor_index {
            let successor = Some(Successor { replaced_bucket: bucket.id(), bucket_index }.into());
            bucket.set_policy(&Policy { successor, ..Policy::default() }).await.unwrap();
        }
        buckets.push(bucket);
    }
    (owner, buckets)
}

#[test]
fn successors_that_only_logs_name_are_followed_past_deleted_buckets_and_cycles() {
    let (cluster, directory) = (TestCluster::start_minimal(), tempfile::tempdir().unwrap());
    block_on(async {
        let (client, path) = (create_client(&cluster), directory.path().join("archive"));
        let (owner, buckets) = create_buckets(&client, &[Some(1), None, Some(1)]).await;
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));
        buckets[1].export_archive(&path, ExportOptions::default(), |_| ()).await.unwrap();
        // Like that program's deletion, this one records no successor.
        client.delete_unchanged_bucket(&owner, buckets[0].id(), 0).await.unwrap();
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));
        let archive = Archive::open(&path).unwrap();
        let imported = client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await.unwrap();
        assert_eq!((imported.replaced_index, client.find_current_bucket_index(&owner).await), (Some(1), Ok(Some(3))));

        let (owner, buckets) = create_buckets(&client, &[Some(1), None, None]).await;
        client.delete_unchanged_bucket(&owner, buckets[0].id(), 0).await.unwrap();
        let cause = UnavailableCause::AmbiguousSuccessor { bucket_index: 0, candidate_indexes: vec![1, 2] };
        assert_eq!(client.find_current_bucket_index(&owner).await, Err(Error::Unavailable(cause)));
        client.switch_bucket(&owner, 1).await.unwrap();
        assert_eq!(client.follow_successors(&owner.public_key(), 2, &owner).await, Ok(1));
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));

        for bucket_index in [0, 1] {
            let (owner, buckets) = create_buckets(&client, &[Some(1), Some(0)]).await;
            client.switch_bucket(&owner, bucket_index).await.unwrap();
            assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(bucket_index)));
            buckets[bucket_index as usize].append("later").await.unwrap();
        }
    });
}

#[test]
fn import_that_devices_use_is_current_although_the_replaced_bucket_is_lost() {
    let cluster = super::start_large_cluster();
    let Owner { user, phrase, primaries } = create_unrecorded_owner(&cluster);
    let (owner, manager) = (super::derive_key(&phrase), SigningKey::generate().public_key());
    user.get_json(&["manager", "set", &manager.to_string()]);
    primaries.iter().for_each(|primary| cluster.kill_node(primary));
    block_on(async {
        let client = create_client(&cluster);
        let bucket = client.open_owned_bucket(&owner, 1).await.unwrap();
        append_imported_entry(&bucket, &owner).await;
        bucket.append("later").await.unwrap();
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));
        assert!(client.switch_bucket(&owner, 1).await.unwrap().has_grants);
        assert_eq!(client.get_bucket_status(bucket.id()).await.unwrap().delegation, None);
    });
}

#[test]
fn last_import_of_the_first_release_is_current_although_no_log_names_it() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = create_unrecorded_owner(&cluster);
    user.append_blob(b"archived");
    let owner = super::derive_key(&phrase);
    let bucket = block_on(async {
        let client = create_client(&cluster);
        for index in [1, 2] {
            append_imported_entry(&client.create_bucket(&owner, index, None).await.unwrap(), &owner).await;
        }
        client.open_owned_bucket(&owner, 2).await.unwrap().id()
    });
    let device = cluster.recover_user(&phrase);
    assert_eq!(device.get_json(&["status"])["bucket"], bucket.to_string());
    device.append_blob(b"later");
    // A device that has not switched must not make the earlier bucket current again.
    (0..3).for_each(|_| _ = user.append_blob(b"stranded"));
    assert_eq!(device.get_json(&["switch"])["bucket_index"], 2);
    assert_eq!(user.get_json(&["status"])["bucket"], bucket.to_string());
    let follow = async { create_client(&cluster).follow_successors(&owner.public_key(), 1, &owner).await };
    assert_eq!(block_on(follow), Ok(2));
}

#[test]
fn restore_of_a_deleted_bucket_leaves_an_independent_one_alone() {
    let (cluster, directory) = (TestCluster::start_minimal(), tempfile::tempdir().unwrap());
    block_on(async {
        let (client, path, owner) = (create_client(&cluster), directory.path().join("archive"), SigningKey::generate());
        create_unrecorded_buckets(&client, &owner, [None; 2]).await;
        let mut buckets = Vec::new();
        for index in [0, 1] {
            buckets.push_mut(client.create_bucket(&owner, index, None).await.unwrap()).append("blob").await.unwrap();
        }
        buckets[0].export_archive(&path, ExportOptions::default(), |_| ()).await.unwrap();
        client.delete_bucket(&owner, buckets[0].id()).await.unwrap();
        let archive = Archive::open(&path).unwrap();
        let imported = client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await.unwrap();
        assert_eq!((imported.replaced_index, imported.bucket_index), (Some(0), 2));
        buckets[1].append("later").await.unwrap();
    });
}

/// Returns the owner of a bucket with a guest, and the ID of an unused import that is shorter than that bucket.
fn create_ambiguous_import(cluster: &TestCluster) -> (User, String) {
    let Owner { user, phrase, .. } = create_unrecorded_owner(cluster);
    super::invite_guest(cluster, &user);
    user.append_blob(b"later");
    let owner = super::derive_key(&phrase);
    let bucket = block_on(async {
        let bucket = create_client(cluster).create_bucket(&owner, 1, None).await.unwrap();
        append_imported_entry(&bucket, &owner).await;
        bucket.id().to_string()
    });
    (user, bucket)
}

#[test]
fn rollback_takes_no_grants_from_a_bucket_that_may_be_replaced() {
    let cluster = TestCluster::start_minimal();
    let (user, _) = create_ambiguous_import(&cluster);
    user.get_json(&["export", "archive"]);
    user.assert_failure(&["import", "archive", "--roll-back"], b"", 4, "switch --bucket-index");
    assert_ne!(user.get_json(&["grants"])["writers"], serde_json::json!([]));
    user.get_json(&["switch", "--bucket-index", "0"]);
    user.get_json(&["import", "archive", "--roll-back"]);
    assert_eq!(user.get_json(&["grants"])["writers"], serde_json::json!([]));
}

#[test]
fn unused_import_that_is_shorter_than_its_source_needs_a_choice_and_is_then_protected() {
    let cluster = TestCluster::start_minimal();
    let (user, bucket) = create_ambiguous_import(&cluster);
    // The first release would have restored it, and the second may have been interrupted before it switched.
    user.assert_failure(&["switch"], b"", 4, "--bucket-index");
    user.assert_failure(&["delete-bucket", &bucket], b"", 4, "--current");
    user.get_json(&["switch", "--bucket-index", "1"]);
    assert_eq!(user.get_json(&["grants"])["writers"], serde_json::json!([]));
}

#[test]
fn current_bucket_that_an_earlier_release_imported_is_protected() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = create_unrecorded_owner(&cluster);
    let owner = super::derive_key(&phrase);
    let [replaced, current] = block_on(async {
        let client = create_client(&cluster);
        let (replaced, current) =
            (client.open_owned_bucket(&owner, 0).await.unwrap(), client.create_bucket(&owner, 1, None).await.unwrap());
        append_imported_entry(&current, &owner).await;
        let successor = Some(Successor { replaced_bucket: replaced.id(), bucket_index: 1 }.into());
        replaced.set_policy(&Policy { successor, ..Policy::default() }).await.unwrap();
        [replaced, current].map(|bucket| bucket.id().to_string())
    });
    user.assert_failure(&["delete-bucket", &current], b"", 1, "--current");
    user.get_json(&["delete-bucket", &replaced]);
}

#[test]
fn import_of_one_bucket_leaves_bucket_0_alone_whatever_its_first_entry_is() {
    let (cluster, directory) = (TestCluster::start_minimal(), tempfile::tempdir().unwrap());
    block_on(async {
        let (client, path) = (create_client(&cluster), directory.path().join("archive"));
        // A collapsed first entry cannot be told from an imported one either.
        let (owner, buckets) = create_buckets(&client, &[None, None]).await;
        buckets[1].export_archive(&path, ExportOptions::default(), |_| ()).await.unwrap();
        let archive = Archive::open(&path).unwrap();
        let imported = client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await.unwrap();
        assert_eq!(imported.replaced_index, Some(1));
        assert_eq!(client.follow_successors(&owner.public_key(), 0, &owner).await, Ok(0));
    });
}

#[test]
fn first_bucket_that_an_earlier_release_imported_is_protected() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let owner = super::derive_key(&phrase);
    let bucket = block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&owner, 0).await.unwrap();
        append_imported_entry(&bucket, &owner).await;
        bucket.id().to_string()
    });
    user.assert_failure(&["delete-bucket", &bucket], b"", 1, "--current");
}

#[test]
fn uncommitted_import_with_a_write_of_an_earlier_release_is_protected() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    user.append_blob(b"later");
    super::devices::interrupt_import(&cluster, &user, &phrase);
    let bucket = block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&super::derive_key(&phrase), 1).await.unwrap();
        bucket.append("saved").await.unwrap();
        bucket.id().to_string()
    });
    user.assert_failure(&["import", "archive"], b"", 1, "that the archive lacks");
    user.assert_failure(&["delete-bucket", &bucket], b"", 1, "--current");
}

#[test]
fn import_keeps_recovery_on_the_lineage_of_the_first_release() {
    let (cluster, directory) = (TestCluster::start_minimal(), tempfile::tempdir().unwrap());
    block_on(async {
        let (client, mut results) = (create_client(&cluster), Vec::new());
        for index in [0, 1] {
            let ((owner, buckets), path) =
                (create_buckets(&client, &[None, None]).await, directory.path().join(index.to_string()));
            buckets[1].append("later").await.unwrap();
            buckets[index].export_archive(&path, ExportOptions::default(), |_| ()).await.unwrap();
            let archive = Archive::open(&path).unwrap();
            let imported = client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await.unwrap();
            client.delete_bucket(&owner, buckets[1].id()).await.unwrap();
            let has_later_blob = imported.bucket.read(1).await.unwrap().blob == "later";
            results.push((client.find_current_bucket_index(&owner).await, has_later_blob));
        }
        assert_eq!(results, [(Ok(Some(2)), true), (Ok(Some(2)), true)]);
    });
}

#[test]
fn deleted_bucket_leads_to_the_current_one_after_successors_are_recorded() {
    let cluster = TestCluster::start_minimal();
    block_on(async {
        let (client, mut indexes) = (create_client(&cluster), Vec::new());
        // No log names the successor of a bucket that an earlier release has deleted. The second owner undid its import.
        for successor_indexes in [&[Some(2), None, None][..], &[None, Some(0)]] {
            let (owner, buckets) = create_buckets(&client, successor_indexes).await;
            client.delete_unchanged_bucket(&owner, buckets[1].id(), 0).await.unwrap();
            client.record_successors(&owner).await.unwrap();
            if successor_indexes[0].is_none() {
                let empty = client.create_bucket(&owner, 2, None).await.unwrap();
                client.switch_bucket(&owner, 2).await.unwrap();
                empty.append("later").await.unwrap();
            }
            indexes.push(client.follow_successors(&owner.public_key(), 1, &owner).await);
        }
        assert_eq!(indexes, [Ok(2), Ok(2)]);
    });
}

#[test]
fn choice_of_a_bucket_that_may_be_replaced_removes_its_grants_and_manager() {
    let cluster = TestCluster::start_minimal();
    let (user, _) = create_ambiguous_import(&cluster);
    user.get_json(&["manager", "set", &SigningKey::generate().public_key().to_string()]);
    user.get_json(&["switch", "--bucket-index", "0"]);
    assert_eq!(user.get_json(&["grants"])["writers"], serde_json::json!([]));
    assert!(user.get_json(&["manager"])["delegation"].is_null());
    assert_eq!(user.read_blob(user.append_blob(b"next")), b"next");
}

#[test]
fn incomplete_copy_with_a_write_of_an_earlier_release_is_protected() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    (0..3).for_each(|_| _ = user.append_blob(b"archived"));
    user.get_json(&["export", "archive"]);
    user.assert_failure(&["import", "archive", "--term", "300d", "--max-cost", "10"], b"", 1, "cost");
    let bucket = block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(&super::derive_key(&phrase), 1).await.unwrap();
        bucket.append("saved").await.unwrap();
        bucket.id().to_string()
    });
    user.assert_failure(&["import", "archive"], b"", 1, "that the archive lacks");
    user.assert_failure(&["delete-bucket", &bucket], b"", 1, "--current");
}

#[test]
fn restore_of_a_deleted_bucket_leaves_an_import_of_other_contents_alone() {
    let (cluster, directory) = (TestCluster::start_minimal(), tempfile::tempdir().unwrap());
    block_on(async {
        let (client, path, owner) = (create_client(&cluster), directory.path().join("archive"), SigningKey::generate());
        create_unrecorded_buckets(&client, &owner, [None; 2]).await;
        let deleted = client.create_bucket(&owner, 0, None).await.unwrap();
        deleted.append("archived").await.unwrap();
        deleted.export_archive(&path, ExportOptions::default(), |_| ()).await.unwrap();
        let independent = client.create_bucket(&owner, 1, None).await.unwrap();
        append_imported_entry(&independent, &owner).await;
        client.delete_bucket(&owner, deleted.id()).await.unwrap();
        let (archive, options) =
            (Archive::open(&path).unwrap(), ImportOptions { is_rollback: true, ..Default::default() });
        assert_eq!(client.import_archive(&archive, &owner, options, |_| ()).await.unwrap().replaced_index, Some(0));
        independent.append("later").await.unwrap();
    });
}

#[test]
fn nothing_is_inferred_from_the_contents_of_a_bucket_once_the_lineage_is_recorded() {
    let cluster = TestCluster::start_minimal();
    block_on(async {
        let (client, mut indexes) = (create_client(&cluster), Vec::new());
        for is_earlier_owner in [false, true] {
            let owner = SigningKey::generate();
            if is_earlier_owner {
                create_unrecorded_buckets(&client, &owner, [None; 2]).await;
                client.record_successors(&owner).await.unwrap();
            }
            let first = client.create_bucket(&owner, 0, None).await.unwrap();
            // An application's independent bucket looks like this once its first entry is collapsed.
            append_imported_entry(&client.create_bucket(&owner, 1, None).await.unwrap(), &owner).await;
            indexes.push(client.find_current_bucket_index(&owner).await.map(Option::unwrap));
            client.delete_bucket(&owner, first.id()).await.unwrap();
            indexes.push(client.follow_successors(&owner.public_key(), 0, &owner).await);
        }
        assert_eq!(indexes, [Ok(0), Ok(0), Ok(0), Ok(0)]);
    });
}

#[test]
fn successor_whose_commit_the_ledger_has_lost_stays_current() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    user.assert_failure(&["import", "archive", "--term", "300d", "--max-cost", "10"], b"", 1, "cost");
    let owner = super::derive_key(&phrase);
    block_on(async {
        let client = create_client(&cluster);
        let (source, target) =
            futures::try_join!(client.open_owned_bucket(&owner, 0), client.open_owned_bucket(&owner, 1)).unwrap();
        append_imported_entry(&target, &owner).await;
        let successor = Some(Successor { replaced_bucket: source.id(), bucket_index: 1 }.into());
        source.set_policy(&Policy { successor, ..Policy::default() }).await.unwrap();
    });
    let sequence = user.append_blob(b"saved");
    let device = cluster.recover_user(&phrase);
    assert_eq!(device.get_json(&["switch"])["bucket_index"], 1);
    device.get_json(&["export", "archive"]);
    assert_eq!(device.get_json(&["import", "archive"])["replaced_bucket_index"], 1);
    assert_eq!(user.read_blob(sequence), b"saved");
}

#[test]
fn choice_of_a_bucket_that_is_no_candidate_replaces_all_candidates_and_takes_no_access() {
    let cluster = TestCluster::start_minimal();
    block_on(async {
        let (client, guest) = (create_client(&cluster), SigningKey::generate().public_key());
        let (owner, buckets) = create_buckets(&client, &[None, None]).await;
        buckets[0].grant_writer(guest).await.unwrap();
        let target = client.create_bucket(&owner, 2, None).await.unwrap();
        assert!(client.record_successors(&owner).await.is_err());
        assert!(!client.switch_bucket(&owner, 2).await.unwrap().has_grants);
        for index in 0..3 {
            assert_eq!(client.follow_successors(&owner.public_key(), index, &owner).await, Ok(2));
        }
        assert_eq!(target.get_grants().await.unwrap(), Policy::default());
        target.append("later").await.unwrap();
    });
}

#[test]
fn concurrent_choices_leave_one_writable_bucket() {
    let cluster = TestCluster::start_minimal();
    block_on(async {
        let clients = [(); 2].map(|()| create_client(&cluster));
        let (owner, buckets) = create_buckets(&clients[0], &[None, None]).await;
        buckets[0].append("later").await.unwrap();
        let results = futures::join!(clients[0].switch_bucket(&owner, 0), clients[1].switch_bucket(&owner, 1));
        let is_conflict = |result: &Result<_, Error>| matches!(result, Err(Error::Unavailable(_)));
        assert!(
            matches!(&results, (Ok(_), other) | (other, Ok(_)) if other.is_ok() || is_conflict(other)),
            "{results:?}"
        );
        let index = clients[0].find_current_bucket_index(&owner).await.unwrap().unwrap();
        assert_eq!(clients[0].follow_successors(&owner.public_key(), 1 - index, &owner).await, Ok(index));
        assert_eq!(buckets[index as usize].get_successor_index().await, Ok(None));
        buckets[index as usize].append("current").await.unwrap();
    });
}

/// Release 0.2 names bucket 1 in the log of bucket 0. The owner chooses bucket 0 while that is unreachable, and runs
/// `arguments_during_outage` and `arguments_after_outage`. Every device must then use the bucket `expected_index`.
fn check_choice_of_unreachable_bucket(
    arguments_during_outage: Option<&[&str]>,
    arguments_after_outage: Option<&[&str]>,
    expected_index: u32,
) {
    let cluster = super::start_large_cluster();
    let Owner { user, phrase, primaries } = create_unrecorded_owner(&cluster);
    let (owner, device) = (super::derive_key(&phrase), cluster.recover_user(&phrase));
    user.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    block_on(async {
        let client = create_client(&cluster);
        let (replaced, imported) =
            futures::try_join!(client.open_owned_bucket(&owner, 0), client.open_owned_bucket(&owner, 1)).unwrap();
        append_imported_entry(&imported, &owner).await;
        let successor = Some(Successor { replaced_bucket: replaced.id(), bucket_index: 1 }.into());
        replaced.set_policy(&Policy { successor, ..Policy::default() }).await.unwrap();
    });
    let destination = crate::migration::list_other_providers(&user, &primaries).join(",");
    let run_import = |arguments: &[&str]| user.get_json(&[arguments, &["--providers", &destination]].concat());
    primaries.iter().for_each(|primary| block_on(cluster.cluster.stop_node(primary)).unwrap());
    user.get_json(&["switch", "--bucket-index", "0", "--timeout", "3s"]);
    arguments_during_outage.map(run_import);
    cluster.start_all();
    arguments_after_outage.map(run_import);
    assert_eq!(user.read_blob(device.append_blob(b"later")), b"later");
    assert_eq!(device.read_blob(0), b"archived");
    assert_eq!(device.get_json(&["switch"])["bucket_index"], expected_index);
}

#[test]
fn chosen_bucket_is_reopened_although_its_log_names_a_successor() {
    check_choice_of_unreachable_bucket(None, None, 0);
}

#[test]
fn restore_of_a_chosen_bucket_stays_current_although_its_log_names_another_successor() {
    check_choice_of_unreachable_bucket(Some(&["import", "archive", "--roll-back"]), None, 2);
}

#[test]
fn chosen_bucket_can_be_replaced_although_its_log_names_a_successor() {
    check_choice_of_unreachable_bucket(None, Some(&["import", "archive", "--roll-back"]), 2);
}
