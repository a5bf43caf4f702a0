//! Imports and switches that stop between two of their steps.

use std::pin::{Pin, pin};
use std::process::Child;

use bucketlog_client::{Archive, Bucket, Client, CopyProgress, Error, ImportOptions, InputError, Refusal};
use bucketlog_proof::policy::Successor;
use bucketlog_proof::{BucketId, Policy, SigningKey};
use rustix::process::{Pid, Signal, kill_process};

use super::{derive_key, invite_guest};
use crate::harness::{Owner, TestCluster, User, block_on, generate_bytes, wait_until};
use crate::migration_sdk::create_client;

/// Polls `operation`, which advances by at most one request each time, until `is_reached`.
pub async fn poll_until(mut operation: Pin<&mut impl Future>, is_reached: impl AsyncFn() -> bool) {
    while !is_reached().await {
        assert!(futures::poll!(operation.as_mut()).is_pending(), "the operation ended early");
    }
}

pub async fn is_fenced(bucket: &Bucket) -> bool {
    bucket.get_policy().await.unwrap().get_successor_index(&bucket.id()).is_some()
}

/// Returns the successor that the ledger names for `owner`'s bucket `index`.
pub async fn get_stated_successor(client: &Client, owner: &SigningKey, index: u32) -> Option<u32> {
    client.get_agreement(BucketId::derive(&owner.public_key(), index)).await.unwrap().successor_index
}

#[test]
fn complete_import_is_not_selected_before_its_commit() {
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
            assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(0)));
            let bucket = BucketId::derive(&owner.public_key(), 1);
            assert_eq!(
                client.switch_bucket(&owner, 1).await.err(),
                Some(InputError::UnfinishedImport { bucket }.into())
            );
            import.await.unwrap();
            assert_eq!(client.find_current_bucket_index(&owner).await, Ok(Some(1)));
        });
    }
}

#[test]
fn rollback_supersedes_an_import_that_has_fenced_the_bucket() {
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
        let options = ImportOptions { is_rollback: true, ..Default::default() };
        assert_eq!(
            create_client(&cluster).import_archive(&archive, &owner, options, |_| ()).await.unwrap().bucket_index,
            2
        );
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

#[test]
fn imported_entry_is_refused_once_its_sequence_number_is_taken() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    (0..2).for_each(|_| _ = user.append_blob(b"archived"));
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    user.get_json(&["audit", "--full"]);
    block_on(async {
        let (client, owner) = (create_client(&cluster), derive_key(&phrase));
        let bucket = client.open_owned_bucket(&owner, 1).await.unwrap();
        for sequence in 0..2 {
            let write_id = bucket.read(sequence).await.unwrap().header.write_id;
            let result = bucket.submit_batch(vec![bucket.sign_blob(write_id, "superseded".into()).unwrap()]).await;
            assert_eq!(result.err(), Some(Error::Refused { bucket: bucket.id(), refusal: Refusal::Unauthorized }));
        }
    });
}

/// Exports three entries to `archive`, and returns its bytes with a damaged last blob.
fn export_with_damage(user: &User) -> Vec<u8> {
    [10, 10, 200_000].into_iter().for_each(|length| _ = user.append_blob(&generate_bytes(length)));
    user.get_json(&["export", "archive"]);
    let mut bytes = std::fs::read(user.get_path("archive")).unwrap();
    bytes[100_000] ^= 1;
    bytes
}

#[test]
fn import_of_an_intact_copy_shares_no_bucket_with_that_of_a_damaged_one() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    std::fs::write(user.get_path("damaged"), export_with_damage(&user)).unwrap();
    block_on(async {
        let (client, importer, owner) = (create_client(&cluster), create_client(&cluster), derive_key(&phrase));
        let [damaged, intact] =
            ["damaged", "archive"].map(|name| Archive::open(&user.get_path(name)).unwrap().allow_damage());
        let options = ImportOptions { is_rollback: true, ..Default::default() };
        let mut import = Box::pin(importer.import_archive(&damaged, &owner, options, |_| ()));
        let has_two_entries = async || match client.open_owned_bucket(&owner, 1).await {
            Ok(target) => target.head().await.unwrap().checkpoint.size >= 2,
            Err(_) => false,
        };
        poll_until(import.as_mut(), has_two_entries).await;
        let imported = client.import_archive(&intact, &owner, options, |_| ()).await.unwrap();
        import.await.unwrap_err();
        assert_eq!((imported.bucket.read(2).await.unwrap().deleted_by, imported.bucket_index), (None, 2));
    });
}

#[test]
fn blob_that_becomes_unreadable_during_the_copy_fails_the_import() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let (mut damaged_bytes, path) = (Some(export_with_damage(&user)), user.get_path("archive"));
    let archive = Archive::open(&path).unwrap().allow_damage();
    let damage_archive = |_: CopyProgress| {
        if let Some(bytes) = damaged_bytes.take() {
            std::io::Write::write_all(&mut std::fs::File::options().write(true).open(&path).unwrap(), &bytes).unwrap();
        }
    };
    block_on(async {
        let (client, owner) = (create_client(&cluster), derive_key(&phrase));
        let result = client.import_archive(&archive, &owner, ImportOptions::default(), damage_archive).await;
        assert!(matches!(result, Err(Error::Verification(_))));
    });
    assert_eq!(user.read_blob(2).len(), 200_000);
}

#[test]
fn inverse_of_a_granted_key_has_no_access_during_an_import() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    block_on(async {
        let (client, owner, stranger) = (create_client(&cluster), derive_key(&phrase), SigningKey::generate());
        let source = client.open_owned_bucket(&owner, 0).await.unwrap();
        source.grant_writer(bucketlog_proof::PublicKey(stranger.public_key().0.map(|byte| !byte))).await.unwrap();
        source.export_archive(&user.get_path("archive"), Default::default(), |_| ()).await.unwrap();
        let (archive, importer) = (Archive::open(&user.get_path("archive")).unwrap(), create_client(&cluster));
        let mut import = Box::pin(importer.import_archive(&archive, &owner, ImportOptions::default(), |_| ()));
        poll_until(import.as_mut(), async || is_fenced(&source).await).await;
        for index in [1, 0] {
            let bucket = client.open_bucket(BucketId::derive(&owner.public_key(), index), &stranger).await.unwrap();
            let refusal = Some(Error::Refused { bucket: bucket.id(), refusal: Refusal::Unauthorized });
            assert_eq!([bucket.read(0).await.err(), bucket.append("blob").await.err()], [refusal.clone(), refusal]);
        }
    });
}

#[test]
fn manager_that_is_revoked_just_before_the_commit_stays_revoked() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.get_json(&["manager", "set", &SigningKey::generate().public_key().to_string()]);
    user.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    let revocation = block_on(async {
        let (client, owner) = (create_client(&cluster), derive_key(&phrase));
        let (archive, importer) = (Archive::open(&user.get_path("archive")).unwrap(), create_client(&cluster));
        let has_manager = async |index| {
            let status = client.get_bucket_status(BucketId::derive(&owner.public_key(), index)).await;
            status.is_ok_and(|status| status.delegation.is_some())
        };
        let mut import = Box::pin(importer.import_archive(&archive, &owner, ImportOptions::default(), |_| ()));
        poll_until(import.as_mut(), async || has_manager(1).await).await;
        let mut revocation = user.build_command(&["manager", "revoke"]).spawn().unwrap();
        while has_manager(0).await && revocation.try_wait().unwrap().is_none() {}
        import.await.unwrap();
        revocation
    });
    let output = revocation.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(user.get_json(&["manager"])["delegation"].is_null());
}

#[test]
fn running_export_of_a_guest_continues_in_the_successor() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    let (guest, _) = invite_guest(&cluster, &user);
    user.get_json(&["export", "archive"]);
    // An export has at most 36 MiB in flight.
    std::fs::write(user.get_path("file"), generate_bytes(64 << 20)).unwrap();
    user.get_json(&["put", "file"]);
    let send_signal = |child: &Child, signal| kill_process(Pid::from_child(child), signal).unwrap();
    let read_length = || std::fs::metadata(guest.get_path("archive.partial")).map_or(0, |metadata| metadata.len());
    let export = wait_until("an export is paused near its start", || {
        _ = std::fs::remove_file(guest.get_path("archive"));
        let mut export = guest.build_command(&["export", "archive", "--json"]).spawn().unwrap();
        while read_length() == 0 {
            export.try_wait().unwrap().is_none().then_some(())?;
        }
        send_signal(&export, Signal::STOP);
        if (1..16 << 20).contains(&read_length()) {
            return Some(export);
        }
        send_signal(&export, Signal::CONT);
        export.wait().unwrap();
        None
    });
    let imported = user.run_command(&["import", "archive", "--roll-back", "--json"], b"");
    send_signal(&export, Signal::CONT);
    let [imported, exported] = [imported, export.wait_with_output().unwrap()].map(|output| {
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["bucket"].take()
    });
    assert_eq!(exported, imported);
}
