//! `export`, `verify` of an archive, reading it offline, and `import`.

use std::fs;

use bucketlog::cluster::{ClusterOptions, Signal};
use bucketlog_client::{Archive, CopyProgress, EntryStream, ExportOptions, ImportOptions, LogEntry};
use bucketlog_proof::market::{Allocation, MarketConfig, Plan, Purchase};
use bucketlog_proof::{Credits, EntryKind, Policy, SigningKey, encode};
use bucketlog_vault::{BlobCipher, Keys};
use bucketlog_vault_core::keyring::Keyring;
use futures::TryStreamExt;

use crate::harness::{Owner, TestCluster, User, block_on, generate_bytes, wait_until};
use crate::migration::list_other_providers;
use crate::migration_sdk::create_client;

const SHORT_TIMEOUT: [&str; 2] = ["--timeout", "3s"];

fn append_blobs(user: &User, lengths: &[usize]) -> Vec<Vec<u8>> {
    let blobs: Vec<_> = lengths.iter().copied().map(generate_bytes).collect();
    blobs.iter().for_each(|blob| _ = user.append_blob(blob));
    blobs
}

#[test]
fn archive_and_phrase_restore_the_data_offline_and_on_another_network() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let path = user.get_path("bucket.archive");
    let file = path.to_str().unwrap();
    assert_eq!(user.get_json(&["export", file])["size"], 0);
    let blobs = append_blobs(&user, &[0, 10, 1 << 20, 1 << 20, 1 << 20, 5]);
    let (exported, head) = (user.get_json(&["export", file]), user.get_json(&["head"]));
    assert_eq!((&exported["root"], &exported["is_fresh"]), (&head["root"], &true.into()));
    cluster.kill_all();

    let verifier = cluster.create_user();
    assert_eq!(verifier.get_json(&["verify", file])["root"], head["root"]);
    let mut bytes = fs::read(&path).unwrap();
    verifier.assert_failure(
        &["verify", "-"],
        &bytes[..bytes.len() - 1],
        3,
        "entry 6: malformed archive: it is truncated",
    );
    bytes[3 << 19] ^= 1;
    verifier.assert_failure(&["verify", "-"], &bytes, 3, "entry 3: blob hash mismatch");

    let offline = User::new(None);
    for (sequence, blob) in blobs.iter().enumerate() {
        assert_eq!(&offline.get_stdout(&["read", &sequence.to_string(), "--archive", file], phrase.as_bytes()), blob);
    }
    offline.assert_failure(&["read", "6", "--archive", file], phrase.as_bytes(), 1, "entry 6 does not exist");
    fs::write(offline.get_path("damaged"), bytes).unwrap();
    offline.assert_failure(&["read", "3", "--archive", "damaged"], phrase.as_bytes(), 3, "blob hash mismatch");
    assert_eq!(offline.get_stdout(&["read", "4", "--archive", "damaged"], phrase.as_bytes()), blobs[4]);

    let other_cluster = TestCluster::start_minimal();
    other_cluster.create_owner().user.assert_failure(
        &["import", file],
        b"",
        1,
        "a profile that has a key ignores stdin",
    );
    let importer = other_cluster.create_user();
    importer.get_stdout(&["import", file], phrase.as_bytes());
    assert_eq!(importer.get_json(&["import", file])["resumed_count"], 6);
    assert!((0..).zip(&blobs).all(|(sequence, blob)| importer.read_blob(sequence) == *blob));
    // Two policy entries and a key entry replace the owner key, which a grant on the first network may have revealed.
    // A third policy entry lists the device.
    assert_eq!(importer.append_blob(b"next"), 10);
    let keys = Keys::derive(&phrase.parse().unwrap());
    let (access, client) = (keys.derive_owner_access(), || create_client(&other_cluster));
    let [archived_key, later_key] = [4, 10].map(|sequence| {
        let read_entry = async { client().open_owned_bucket(keys.signing_key(), 0).await?.read(sequence).await };
        let blob = block_on(read_entry).unwrap().blob;
        assert!(BlobCipher::new(&access).decrypt_blob(&blob).is_err());
        Keyring::new(&keys, &access).open_header(&blob).unwrap().key
    });
    assert_ne!(archived_key, later_key);
    assert_eq!(importer.read_blob(10), b"next");
}

#[test]
fn export_resumes_and_replaces_only_its_own_archive() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    append_blobs(&user, &[1000; 5]);
    user.get_json(&["export", "first"]);
    let mut bytes = fs::read(user.get_path("first")).unwrap();
    user.append_blob(b"later");
    bytes[3000] ^= 1;
    for length in [0, 7, 2500, bytes.len()] {
        fs::write(user.get_path("second.partial"), &bytes[..length]).unwrap();
        assert_eq!(user.get_json(&["export", "second"])["size"], 6);
        assert_eq!(user.get_json(&["verify", "second"])["size"], 6);
        assert!(!user.get_path("second.partial").exists());
    }

    fs::write(user.get_path("notes"), "text").unwrap();
    user.assert_failure(&["export", "notes"], b"", 1, "exists and is not an archive");
    let other_path = user.get_path("first");
    cluster.create_owner().user.assert_failure(&["export", other_path.to_str().unwrap()], b"", 1, "holds bucket");
}

#[test]
fn last_primary_restores_into_a_new_bucket_and_the_missing_entries_are_named() {
    let cluster = TestCluster::start();
    let Owner { user, phrase, primaries: [survivor, first, second] } = cluster.create_owner();
    let blobs = append_blobs(&user, &[100; 3]);
    user.get_stdout(&["read", "2", "--provider", &survivor], b"");
    // After SIGKILL, the survivor could lack the second signature of its last checkpoint.
    block_on(cluster.cluster.stop_node(&survivor)).unwrap();
    user.append_blob(b"lost");
    user.get_json(&["export", "complete"]);
    [&first, &second].into_iter().for_each(|provider| cluster.kill_node(provider));
    block_on(cluster.cluster.start_node(&survivor)).unwrap();

    let export =
        |arguments: &[&str]| user.run_command(&[&["export", "--salvage"], arguments, &SHORT_TIMEOUT].concat(), b"");
    let wait_for_message = |arguments: &[&str], expected_code: i32, expected: &str| {
        wait_until(expected, || {
            let output = export(arguments);
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            text.contains(expected).then(|| assert_eq!(output.status.code(), Some(expected_code), "{text}"))
        })
    };
    wait_for_message(&["rest"], 4, "entries 3 to 3 are saved, but no reachable primary has them");
    assert!(!user.get_path("rest").exists());
    wait_for_message(&["complete", "--allow-missing"], 1, "may hold entries that the reachable primaries lack");
    wait_for_message(&["rest", "--allow-missing"], 0, "Freshness is NOT confirmed");
    let summary = user.get_json(&["verify", "rest"]);
    assert_eq!(
        (&summary["size"], &summary["missing_count"], &summary["is_fresh"]),
        (&3.into(), &1.into(), &false.into())
    );

    let destination = list_other_providers(&user, &[survivor, first, second]);
    let arguments = ["import", "rest", "--providers", &destination.join(","), "--roll-back"];
    user.assert_failure(&arguments[..4], b"", 1, "may have saved entries from 3 on");
    assert_eq!(user.get_json(&arguments)["bucket_index"], 1);
    // Two policy entries and a key entry come first, because the lost entries may have included a revocation.
    assert_eq!(user.append_blob(b"next"), 6);
    let device = cluster.recover_user(&phrase);
    assert_eq!((device.read_blob(2), device.read_blob(6)), (blobs[2].clone(), b"next".to_vec()));
}

/// Returns each entry's kind and blob, and whether it is deleted.
async fn collect_entries(entries: EntryStream) -> Vec<(EntryKind, Vec<u8>, bool)> {
    let describe = |entry: LogEntry| (entry.header.kind, entry.blob.to_vec(), entry.deleted_by.is_some());
    entries.map_ok(describe).try_collect().await.unwrap()
}

#[test]
fn export_and_import_continue_through_a_deletion_a_crash_and_a_small_quota() {
    let initial_plan = Plan { quota_bytes: 1 << 20, monthly_write_bytes: 1 << 20 };
    // Each period's price is rounded up, so short periods would make both plans cost the same.
    let billing_period_ms = 86_400_000.try_into().unwrap();
    let market = MarketConfig { initial_plan, billing_period_ms, ..MarketConfig::for_test_network() };
    let cluster = TestCluster::start_with(ClusterOptions {
        provider_count: 3,
        ledger_node_count: 1,
        market,
        ..Default::default()
    });
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive");
    block_on(async {
        let (owner, client) = (SigningKey::generate(), create_client(&cluster));
        let bucket = client.create_bucket(&owner, 0, None).await.unwrap();
        let min_plan = Plan { quota_bytes: 1 << 30, monthly_write_bytes: 1 << 30 };
        let max_cost = Credits::from_whole(1000);
        let purchase = Purchase { buckets: vec![bucket.id()], min_plan, min_paid_until_ms: 0, max_cost };
        client.fund_buckets(&owner, &purchase).await.unwrap();
        bucket.append_batch((0..20_000).map(|_| generate_bytes(500).into()).collect()).await.unwrap();
        bucket.grant_reader(SigningKey::generate().public_key()).await.unwrap();
        bucket.delete([3..5000, 6000..6001]).await.unwrap();

        // The export has chosen its checkpoint when it first reports progress.
        let mut late_range = Some(19_000..19_500);
        let delete_once = |_| {
            let Some(range) = late_range.take() else { return };
            let delete = async {
                let other = create_client(&cluster).open_owned_bucket(&owner, 0).await?;
                other.delete([range]).await?;
                // A follower that lacks the checkpoint would still serve the blobs.
                let read_head = async |provider| other.pin_provider(provider)?.read_head().await;
                futures::future::try_join_all(other.record().primaries.0.map(read_head)).await
            };
            std::thread::scope(|scope| scope.spawn(|| block_on(delete)).join().unwrap().unwrap());
            cluster.pause_node("provider-0");
        };
        let summary = bucket.export_archive(&path, ExportOptions::default(), delete_once).await.unwrap();
        assert_eq!((summary.checkpoint, summary.deleted_count), (bucket.head().await.unwrap().checkpoint, 5498));
        cluster.cluster.signal_node("provider-0", Signal::CONT).unwrap();
        let archive = Archive::open(&path).unwrap();
        let expected = collect_entries(bucket.read_range(..)).await;
        assert!(collect_entries(archive.read_range(..)).await == expected);

        let options = ImportOptions {
            primaries: Some(bucket.record().primaries),
            max_cost: Some(Credits::ZERO),
            ..Default::default()
        };
        let error = client.import_archive(&archive, &owner, options, |_| ()).await.unwrap_err();
        assert!(error.to_string().contains("above the maximum"), "{error}");
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(0)));
        let crash_once = |progress: CopyProgress| {
            if progress.size == 8192 {
                cluster.cluster.signal_node("provider-1", Signal::KILL).unwrap();
            }
        };
        let options = ImportOptions { max_cost: None, ..options };
        let imported = client.import_archive(&archive, &owner, options, crash_once).await.unwrap();
        let mut actual = collect_entries(imported.bucket.read_range(..)).await;
        // The fence and the grants follow the archive's entries, whose policy is copied inactive.
        let added = actual.split_off(expected.len());
        assert!(added.len() == 2 && added[1] == expected[20_000]);
        let [copy, grants] = [&actual[20_000].1, &added[1].1].map(|blob| Policy::from_blob(blob).unwrap());
        assert_eq!(copy.origins, []);
        actual[20_000].1 = encode(&Policy { origins: grants.origins, ..copy.to_original() });
        assert!(imported.cost > Credits::ZERO && actual == expected);
        assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));
    });
}

#[test]
fn import_whose_last_entry_is_displaced_is_never_selected_and_retries_send_smaller_groups() {
    check_displaced_imports(false);
}

#[test]
fn import_whose_last_entry_a_write_displaces_is_retried_only_as_a_rollback() {
    check_displaced_imports(true);
}

fn check_displaced_imports(is_displaced_by_write: bool) {
    let cluster = TestCluster::start_minimal();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("archive");
    block_on(async {
        let (owner, client) = (SigningKey::generate(), create_client(&cluster));
        let bucket = client.create_bucket(&owner, 0, None).await.unwrap();
        bucket.append_batch((0..50).map(|index| vec![index].into()).collect()).await.unwrap();
        bucket.export_archive(&path, ExportOptions::default(), |_| ()).await.unwrap();
        let archive = Archive::open(&path).unwrap();
        for (bucket_index, expected_sizes) in [(1, vec![0, 1, 49]), (2, vec![0, 1, 33, 49]), (3, (0..50).collect())] {
            let mut sizes = Vec::new();
            let displace_entry = |progress: CopyProgress| {
                sizes.push(progress.size);
                let append = async {
                    let target = create_client(&cluster).open_owned_bucket(&owner, bucket_index).await?;
                    match is_displaced_by_write {
                        true => target.append("other").await,
                        false => target.set_policy(&Default::default()).await,
                    }
                };
                if progress.size == 49 && bucket_index < 3 {
                    std::thread::scope(|scope| scope.spawn(|| block_on(append)).join().unwrap().unwrap());
                }
            };
            let options =
                ImportOptions { is_rollback: is_displaced_by_write && bucket_index > 1, ..Default::default() };
            if options.is_rollback {
                let result = client.import_archive(&archive, &owner, ImportOptions::default(), |_| ()).await;
                assert!(result.unwrap_err().to_string().contains("has an entry 49 that the archive lacks"));
            }
            let result = client.import_archive(&archive, &owner, options, displace_entry).await;
            assert_eq!((result.is_ok(), sizes), (bucket_index == 3, expected_sizes));
            let expected_index = if result.is_ok() { bucket_index } else { 0 };
            assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(expected_index)));
        }
    });
}

#[test]
fn export_keeps_an_unrelated_partial_file_and_follows_a_symbolic_link() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    fs::write(user.get_path("thesis.partial"), "draft").unwrap();
    user.assert_failure(&["export", "thesis"], b"", 1, "thesis.partial exists and is not an archive");
    assert_eq!(fs::read(user.get_path("thesis.partial")).unwrap(), b"draft");

    user.get_json(&["export", "target"]);
    std::os::unix::fs::symlink("target", user.get_path("link")).unwrap();
    user.append_blob(b"blob");
    user.get_json(&["export", "link"]);
    assert_eq!(user.get_json(&["verify", "target"])["size"], 1);
}

#[test]
fn archive_of_a_network_with_many_allocations_is_readable() {
    let create_allocation =
        |_| Allocation { account: SigningKey::generate().public_key(), credits: Credits::from_whole(1) };
    let market =
        MarketConfig { allocations: (0..2000).map(create_allocation).collect(), ..MarketConfig::for_test_network() };
    let cluster = TestCluster::start_with(ClusterOptions {
        provider_count: 3,
        ledger_node_count: 1,
        market,
        ..Default::default()
    });
    let user = cluster.create_owner().user;
    user.append_blob(b"blob");
    user.get_json(&["export", "archive"]);
    assert_eq!(user.get_json(&["verify", "archive"])["size"], 1);
    assert_eq!(user.get_stdout(&["read", "0", "--archive", "archive"], b""), b"blob");
}

#[test]
fn export_keeps_the_complete_archive_of_a_replaced_bucket_that_is_named_like_its_partial_file() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    user.append_blob(b"archived");
    let bucket = user.get_json(&["export", "backup.partial"])["bucket"].take();
    user.get_json(&["import", "backup.partial"]);
    user.assert_failure(&["export", "backup"], b"", 1, "backup.partial");
    assert_eq!(user.get_json(&["verify", "backup.partial"])["bucket"], bucket);
}
