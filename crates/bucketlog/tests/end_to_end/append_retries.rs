//! An `append` of the same bytes as an earlier one that is not confirmed.

use bucketlog::cluster::ClusterOptions;
use bucketlog_client::{Error, Refusal, generate_write_id};
use bucketlog_proof::WriteId;
use bucketlog_vault::files::{Vault, VaultOptions};
use bucketlog_vault::{BlobCipher, Keys, Profile, UnconfirmedWrite};
use bucketlog_vault_core::keyring::Keyring;
use rustix::process::{Pid, Signal, kill_process};

use crate::collapse::add_collapsed_run;
use crate::harness::{Owner, TestCluster, block_on, generate_bytes, list_files, wait_until};
use crate::migration::list_other_providers;
use crate::migration_sdk::create_client;

/// Leaves the profile and bucket 0 as an `append` of `plaintext` does that is killed before it prints its result.
fn store_unconfirmed_write(cluster: &TestCluster, owner: &Owner, plaintext: &[u8], write_id: WriteId, is_saved: bool) {
    let keys = owner.user.load_keys(cluster);
    let (access, network) = (keys.derive_owner_access(), cluster.cluster.genesis().network_id());
    let cipher = BlobCipher::new(&access);
    let blob = cipher.encrypt_blob(plaintext).unwrap();
    let write = UnconfirmedWrite { write_id, blob: blob.clone(), origin: Some((access.bucket(), 0)), members: None };
    let profile = Profile::new(owner.user.get_path(".local/share/bucketlog/profile"));
    profile.store_unconfirmed_write(&network, &cipher.compute_fingerprint(plaintext), write).unwrap();
    if is_saved {
        block_on(async {
            let bucket = create_client(cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
            bucket.submit(bucket.sign_blob(write_id, blob.into()).unwrap()).await.unwrap().await.unwrap();
        });
    }
}

#[test]
fn retry_after_an_import_is_stored_exactly_once() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    store_unconfirmed_write(&cluster, &owner, b"saved", generate_write_id(), true);
    store_unconfirmed_write(&cluster, &owner, b"unsent", generate_write_id(), false);
    owner.user.get_json(&["export", "archive"]);
    owner.user.get_json(&["import", "archive"]);
    let size = owner.user.get_json(&["head"])["size"].as_u64().unwrap();
    assert_eq!(owner.user.append_blob(b"saved"), 0);
    assert_eq!(owner.user.get_json(&["head"])["size"], size);
    assert_eq!(owner.user.read_blob(owner.user.append_blob(b"unsent")), b"unsent");
}

#[test]
fn refused_append_that_the_successor_holds_is_stored_exactly_once() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let (device, keys) = (cluster.recover_user(&phrase), Keys::derive(&phrase.parse().unwrap()));
    device.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    primaries[1..].iter().for_each(|primary| block_on(cluster.cluster.stop_node(primary)).unwrap());
    std::fs::write(device.get_path("blob"), "later").unwrap();
    let append = device.build_command(&["append", "blob", "--json", "--timeout", "5m"]).spawn().unwrap();
    let fingerprint = BlobCipher::new(&keys.derive_owner_access()).compute_fingerprint(b"later").to_string();
    let path = wait_until("the write is stored", || {
        list_files(&device.get_path("")).into_iter().find(|path| path.to_string_lossy().contains(&fingerprint))
    });
    kill_process(Pid::from_child(&append), Signal::STOP).unwrap();
    // Only this primary may hold the entry, so bucket 0 never saves it.
    cluster.kill_node(&primaries[0]);
    primaries[1..].iter().for_each(|primary| block_on(cluster.cluster.start_node(primary)).unwrap());
    user.get_json(&["import", "archive", "--providers", &list_other_providers(&user, &primaries).join(",")]);
    // A salvage copies a proposed entry like this, under a new write ID.
    let (_, write): ([u8; 32], UnconfirmedWrite) = bucketlog_proof::decode(&std::fs::read(path).unwrap()).unwrap();
    let sequence = block_on(async {
        let successor = create_client(&cluster).open_owned_bucket(keys.signing_key(), 1).await.unwrap();
        successor.append(write.blob).await.unwrap().sequence
    });
    kill_process(Pid::from_child(&append), Signal::CONT).unwrap();
    let output = append.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["sequence"], sequence);
    assert_eq!(user.get_json(&["head"])["size"], sequence + 1);
}

#[test]
fn append_that_may_be_a_retry_is_never_merged_silently() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let old_write_id = WriteId::from_time(generate_write_id().get_time_us() - 30 * 86_400_000_000, rand::random());
    store_unconfirmed_write(&cluster, &owner, b"locked", old_write_id, true);
    store_unconfirmed_write(&cluster, &owner, b"unlocked", generate_write_id(), true);
    let result: serde_json::Value =
        serde_json::from_slice(&owner.user.get_stdout(&["--json", "append", "-"], b"unlocked")).unwrap();
    assert!(result["sequence"] == 1 && result["is_retry"] == true, "{result}");
    owner.user.assert_failure(&["append", "-"], b"locked", 1, "already saved as entry 0");
    assert_eq!(owner.user.append_blob(b"locked"), 2);
}

#[test]
fn expired_write_that_may_be_collapsed_is_appended_again_only_after_a_refusal() {
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..Default::default() };
    options.provider_settings.insert("dispute_retention".into(), "2s".into());
    let cluster = TestCluster::start_with(options);
    let owner = cluster.create_owner();
    store_unconfirmed_write(&cluster, &owner, b"unsent", generate_write_id(), false);
    let keys = Keys::derive(&owner.phrase.parse().unwrap());
    block_on(async {
        add_collapsed_run(&create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap()).await
    });
    owner.user.assert_failure(&["append", "-"], b"unsent", 1, "may have been saved and then deleted");
    assert_eq!(owner.user.read_blob(owner.user.append_blob(b"unsent")), b"unsent");
}

#[test]
fn retry_after_an_import_does_not_restore_a_deleted_entry() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    store_unconfirmed_write(&cluster, &owner, b"deleted", generate_write_id(), true);
    let keys = Keys::derive(&owner.phrase.parse().unwrap());
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        bucket.delete(std::iter::once(0..1)).await.unwrap();
    });
    owner.user.get_json(&["export", "archive"]);
    owner.user.get_json(&["import", "archive"]);
    owner.user.assert_failure(&["append", "-"], b"deleted", 1, "may have been saved and then deleted");
    assert_eq!(owner.user.read_blob(owner.user.append_blob(b"deleted")), b"deleted");
}

/// A primary that was down during the refusal may still save the first entry.
#[test]
fn append_after_a_refusal_submits_the_same_entry() {
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..Default::default() };
    options.market.initial_plan.quota_bytes = 1 << 20;
    let cluster = TestCluster::start_with(options);
    let (user, plaintext) = (cluster.create_owner().user, generate_bytes(700_000));
    user.append_blob(&generate_bytes(700_000));
    user.assert_failure(&["append", "-"], &plaintext, 1, "quota");
    user.get_json(&["fund", "--quota", "10MiB"]);
    let result: serde_json::Value =
        serde_json::from_slice(&user.get_stdout(&["--json", "append", "-"], &plaintext)).unwrap();
    assert_eq!(result["is_retry"], true);
    assert_eq!(user.read_blob(result["sequence"].as_u64().unwrap()), plaintext);
}

#[test]
fn refused_write_is_not_submitted_again_after_a_revocation() {
    check_revocation_after_refusal(true);
}

#[test]
fn refused_write_is_not_submitted_again_after_a_later_grant_is_revoked() {
    check_revocation_after_refusal(false);
}

fn check_revocation_after_refusal(is_granted_first: bool) {
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..Default::default() };
    options.market.initial_plan.quota_bytes = 1 << 20;
    let cluster = TestCluster::start_with(options);
    let (user, guest, plaintext) = (cluster.create_owner().user, cluster.create_user(), generate_bytes(700_000));
    let key = is_granted_first.then(|| guest.join_bucket(&user, &[]));
    user.append_blob(&generate_bytes(700_000));
    (0..2).for_each(|_| user.assert_failure(&["append", "-"], &plaintext, 1, "quota"));
    user.get_json(&["revoke", &key.unwrap_or_else(|| guest.join_bucket(&user, &[]))]);
    user.get_json(&["fund", "--quota", "10MiB"]);
    let sequence = user.append_blob(&plaintext).to_string();
    let path = guest.get_path("archive");
    user.get_json(&["export", path.to_str().unwrap()]);
    let output = guest.run_command(&["read", &sequence, "--archive", "archive"], b"");
    assert!(output.stdout.is_empty() && String::from_utf8_lossy(&output.stderr).contains("no key for entry"));
}

#[test]
fn retry_after_a_switch_and_its_reversal_is_stored_exactly_once() {
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..Default::default() };
    options.market.initial_plan.quota_bytes = 1 << 20;
    let cluster = TestCluster::start_with(options);
    let (owner, plaintext) = (cluster.create_owner(), generate_bytes(700_000));
    let user = &owner.user;
    user.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    store_unconfirmed_write(&cluster, &owner, &plaintext, generate_write_id(), true);
    user.get_json(&["import", "archive", "--roll-back"]);
    user.append_blob(&generate_bytes(700_000));
    user.assert_failure(&["append", "-"], &plaintext, 1, "quota");
    user.get_json(&["switch", "--bucket-index", "0"]);
    user.get_json(&["fund", "--quota", "10MiB"]);
    assert_eq!(user.append_blob(&plaintext), 1);
}

#[test]
fn first_append_after_an_import_ignores_earlier_deletions() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let device = cluster.recover_user(&phrase);
    device.append_blob(b"first");
    delete_new_blob(&cluster, &phrase);
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive", "--providers", &list_other_providers(&user, &primaries).join(",")]);
    primaries.iter().for_each(|primary| cluster.kill_node(primary));
    assert_eq!(user.read_blob(device.append_blob(b"new")), b"new");
}

#[test]
fn append_without_a_majority_ignores_earlier_deletions_after_a_restore() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let device = cluster.recover_user(&phrase);
    device.append_blob(b"first");
    delete_new_blob(&cluster, &phrase);
    let sequence = user.append_blob(b"last").to_string();
    user.get_stdout(&["read", &sequence, "--provider", &primaries[0]], b"");
    user.get_json(&["export", "archive"]);
    primaries[1..].iter().for_each(|primary| cluster.kill_node(primary));
    device.assert_failure(&["append", "-", "--timeout", "5s"], b"new", 4, "not confirmed");
    let destination = list_other_providers(&user, &primaries).join(",");
    user.get_json(&["import", "archive", "--roll-back", "--providers", &destination]);
    device.get_json(&["switch"]);
    assert_eq!(user.read_blob(device.append_blob(b"new")), b"new");
}

#[test]
fn append_that_reaches_no_primary_ignores_deletions_after_an_import() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let device = cluster.recover_user(&phrase);
    device.append_blob(b"first");
    delete_new_blob(&cluster, &phrase);
    primaries.iter().for_each(|primary| block_on(cluster.cluster.stop_node(primary)).unwrap());
    device.assert_failure(&["append", "-", "--timeout", "1s"], b"new", 4, "not confirmed");
    cluster.start_all();
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    assert_eq!(user.read_blob(device.append_blob(b"new")), b"new");
}

fn delete_new_blob(cluster: &TestCluster, phrase: &str) {
    let keys = Keys::derive(&phrase.parse().unwrap());
    block_on(async {
        let bucket = create_client(cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        let sequence = bucket.append("deleted").await.unwrap().sequence;
        bucket.delete(std::iter::once(sequence..sequence + 1)).await.unwrap();
    });
}

#[test]
fn interrupted_write_is_not_submitted_after_a_revocation() {
    // The quota keeps the write from being saved, however late the signal arrives.
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..Default::default() };
    options.market.initial_plan.quota_bytes = 1 << 20;
    let cluster = TestCluster::start_with(options);
    let (Owner { user, phrase, .. }, guest) = (cluster.create_owner(), cluster.create_user());
    let (key, plaintext) = (guest.join_bucket(&user, &[]), generate_bytes(700_000));
    user.append_blob(&generate_bytes(700_000));
    std::fs::write(user.get_path("blob"), &plaintext).unwrap();
    let access = Keys::derive(&phrase.parse().unwrap()).derive_owner_access();
    let fingerprint = BlobCipher::new(&access).compute_fingerprint(&plaintext).to_string();
    let network = cluster.cluster.genesis().network_id();
    let directory = user.get_path(&format!(".local/share/bucketlog/profile/networks/{network}/unconfirmed"));
    let is_stored = || list_files(&directory).iter().any(|path| path.to_string_lossy().contains(&fingerprint));
    let mut append = user.build_command(&["append", "blob"]).spawn().unwrap();
    while !is_stored() && append.try_wait().unwrap().is_none() {}
    append.kill().unwrap();
    append.wait().unwrap();
    user.get_json(&["revoke", &key]);
    user.get_json(&["fund", "--quota", "10MiB"]);
    let sequence = user.append_blob(&plaintext).to_string();
    user.get_json(&["export", guest.get_path("archive").to_str().unwrap()]);
    guest.assert_failure(&["read", &sequence, "--archive", "archive"], b"", 1, "no key for entry");
}

/// Stores an unsent write of `plaintext` without its members, as release 0.3 did unless the write was refused.
fn store_write_without_members(
    cluster: &TestCluster,
    owner: &Owner,
    plaintext: &[u8],
    is_private: bool,
) -> UnconfirmedWrite {
    let keys = owner.user.load_keys(cluster);
    let (access, network) = (keys.derive_owner_access(), cluster.cluster.genesis().network_id());
    let (blob, size) = block_on(async {
        let bucket = create_client(cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        let vault = Vault::open(bucket.clone(), &keys, &access, VaultOptions::default()).await.unwrap();
        let blob = loop {
            let encrypted = vault.encrypt_blob(plaintext).await.unwrap();
            if !encrypted.is_private {
                break encrypted.blob;
            }
        };
        (blob, bucket.head().await.unwrap().checkpoint.size)
    });
    let blob = if is_private { Keyring::new(&keys, &access).encrypt_private_blob(plaintext) } else { blob };
    let origin = Some((access.bucket(), size));
    let write = UnconfirmedWrite { write_id: generate_write_id(), blob: blob.into(), origin, members: None };
    let profile = Profile::new(owner.user.get_path(".local/share/bucketlog/profile"));
    let fingerprint = BlobCipher::new(&access).compute_fingerprint(plaintext);
    profile.store_unconfirmed_write(&network, &fingerprint, write.clone()).unwrap();
    write
}

#[test]
fn write_without_members_is_submitted_again_only_if_no_revoked_key_can_decrypt_it() {
    let cluster = TestCluster::start_minimal();
    let (owner, guest) = (cluster.create_owner(), cluster.create_user());
    let user = &owner.user;
    store_write_without_members(&cluster, &owner, b"before the grant", false);
    let key = guest.join_bucket(user, &[]);
    store_write_without_members(&cluster, &owner, b"after the grant", false);
    store_write_without_members(&cluster, &owner, b"private", true);
    user.get_json(&["revoke", &key]);
    store_write_without_members(&cluster, &owner, b"after the revocation", false);
    cluster.create_user().join_bucket(user, &[]);

    for plaintext in [&b"before the grant"[..], b"after the grant"] {
        let sequence = user.append_blob(plaintext).to_string();
        user.get_json(&["export", guest.get_path(&sequence).to_str().unwrap()]);
        guest.assert_failure(&["read", &sequence, "--archive", &sequence], b"", 1, "no key for entry");
    }
    for plaintext in [&b"private"[..], b"after the revocation"] {
        let result: serde_json::Value =
            serde_json::from_slice(&user.get_stdout(&["--json", "append", "-"], plaintext)).unwrap();
        assert_eq!(result["is_retry"], true);
    }
}

/// The submission of `first` stands for a primary that was unreachable with it.
#[test]
fn append_after_a_revocation_is_saved_once_although_the_first_entry_arrives_later() {
    let cluster = TestCluster::start_minimal();
    let (owner, guest) = (cluster.create_owner(), cluster.create_user());
    let (user, key) = (&owner.user, guest.join_bucket(&owner.user, &[]));
    let first = store_write_without_members(&cluster, &owner, b"note", false);
    user.get_json(&["revoke", &key]);
    let sequence = user.append_blob(b"note");

    let keys = user.load_keys(&cluster);
    let result = block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        bucket.submit(bucket.sign_blob(first.write_id, first.blob.into()).unwrap()).await.unwrap().await
    });
    assert!(matches!(result, Err(Error::Refused { refusal: Refusal::Withdrawn, .. })), "{result:?}");
    let has_note = |sequence: &u64| user.run_command(&["read", &sequence.to_string()], b"").stdout == b"note";
    let size = user.get_json(&["head"])["size"].as_u64().unwrap();
    assert_eq!(Vec::from_iter((0..size).filter(has_note)), [sequence]);
}

#[test]
fn unconfirmed_append_is_saved_once_although_a_device_key_replaces_the_phrase() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_user();
    let phrase = user.get_json(&["init", "--keep-phrase"])["recovery_phrase"].as_str().unwrap().to_owned();
    let (keys, owner) = (user.load_keys(&cluster), Owner { user, phrase, primaries: Default::default() });
    store_unconfirmed_write(&cluster, &owner, b"saved", generate_write_id(), true);
    let late = store_write_without_members(&cluster, &owner, b"late", false);
    owner.user.get_stdout(&["init", "--recover"], owner.phrase.as_bytes());
    assert_eq!(owner.user.append_blob(b"saved"), 0);
    assert_eq!(owner.user.read_blob(owner.user.append_blob(b"late")), b"late");

    let result = block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        bucket.submit(bucket.sign_blob(late.write_id, late.blob.into()).unwrap()).await.unwrap().await
    });
    assert!(matches!(result, Err(Error::Refused { refusal: Refusal::Withdrawn, .. })), "{result:?}");
}
