//! Confidentiality and authorization.

use std::fs;

use bucketlog::cluster::ClusterOptions;
use bucketlog_client::{Error, Refusal};
use bucketlog_proof::{Entry, EntryKind, Policy, SignedEntry, SigningKey, WriteId, encode};
use bucketlog_vault::files::{Author, EntryLog, FileError, Vault};
use bucketlog_vault::{Keys, Profile, RecoveryPhrase};
use futures::TryStreamExt;
use futures::future::join_all;

use crate::harness::{Owner, TestCluster, User, block_on, generate_bytes, list_files};
use crate::migration::list_other_providers;
use crate::migration_sdk::create_client;

#[test]
fn nodes_hold_no_plaintext_or_client_secret() {
    let cluster = TestCluster::start();
    let Owner { user, phrase, .. } = cluster.create_owner();
    let plaintext = "confidential plaintext marker ".repeat(100);
    user.append_blob(plaintext.as_bytes());
    let [directory_name, file_name, link_target] = ["secret-directory", "secret-file-name", "secret-link-target"];
    // Random contents do not compress, so compression alone would not hide them.
    let contents = generate_bytes(100_000);
    fs::create_dir(user.get_path(directory_name)).unwrap();
    fs::write(user.get_path(directory_name).join(file_name), &contents).unwrap();
    std::os::unix::fs::symlink(link_target, user.get_path(directory_name).join("link")).unwrap();
    user.get_json(&["put", directory_name]);
    let device = cluster.recover_user(&phrase);
    assert_eq!(device.read_blob(0), plaintext.as_bytes());
    assert!(device.get_stdout(&["get", &format!("{directory_name}/{file_name}"), "-"], b"") == contents);
    cluster.kill_all();

    let access = Keys::derive(&phrase.parse().unwrap()).derive_owner_access();
    let data_key = serde_json::to_value(&access).unwrap()["data_key"].as_str().unwrap().to_owned();
    let first_words = phrase.split(' ').take(4).collect::<Vec<_>>().join(" ");
    let seed = Keys::derive(&phrase.parse().unwrap()).derive_signing_seed();
    assert_eq!(SigningKey::from_seed(&seed).public_key(), access.owner);
    let secrets = [
        &plaintext.as_bytes()[..16],
        first_words.as_bytes(),
        &hex::decode(&data_key).unwrap(),
        &seed,
        directory_name.as_bytes(),
        file_name.as_bytes(),
        link_target.as_bytes(),
        user.home.path().as_os_str().as_encoded_bytes(),
        &contents[..32],
    ]
    .map(<[u8]>::to_vec);
    let mut has_found_bucket = false;
    for path in list_files(cluster.cluster.directory()) {
        let bytes = match fs::read(&path) {
            // A ledger node keeps creating and renaming this file.
            Err(_) if path.ends_with("raft/log/timestamp.temporary") => continue,
            result => result.unwrap(),
        };
        let contains = |needle: &[u8]| memchr::memmem::find(&bytes, needle).is_some();
        for secret in &secrets {
            assert!(!contains(secret) && !contains(hex::encode(secret).as_bytes()), "{}", path.display());
        }
        has_found_bucket |= contains(&access.bucket().0);
    }
    assert!(has_found_bucket, "the search must cover the files that store the bucket");
}

#[test]
fn client_without_a_grant_can_neither_append_nor_read() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    owner.user.append_blob(b"note");

    // Even the data key gives no access without the owner's grant.
    let user = cluster.create_user();
    let profile = Profile::new(user.get_path(".local/share/bucketlog/profile"));
    profile.load_or_create_phrase().unwrap();
    let access = Keys::derive(&owner.phrase.parse().unwrap()).derive_owner_access();
    profile.save_access(&cluster.cluster.genesis().network_id(), &access).unwrap();
    assert_no_access(&user, &owner);
    assert_eq!(owner.user.get_json(&["head"])["size"], 1);
}

#[test]
fn grant_and_revoke_control_appends_and_reads() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    owner.user.append_blob(b"note");
    let device = cluster.create_user();
    let key = device.get_json(&["key"])["key"].as_str().unwrap().to_owned();

    let invitation = owner.user.get_json(&["grant", &key, "--read-only"])["invitation"].as_str().unwrap().to_owned();
    cluster.create_owner().user.assert_failure(&["join", &invitation], b"", 1, "is for key");
    let (granted, owner_key) = (cluster.create_owner().user.get_json(&["grant", &key]), owner.user.get_key());
    let other_invitation = granted["invitation"].as_str().unwrap();
    device.assert_failure(&["join", other_invitation], b"", 1, "pass that as --owner");
    device.assert_failure(&["join", other_invitation, "--owner", &owner_key], b"", 1, "the expected owner is");
    device.get_stdout(&["join", "-", "--owner", &owner_key], invitation.as_bytes());
    device.get_json(&["join", &invitation]);
    assert_eq!(device.get_json(&["grants"])["readers"][0], key.as_str());
    assert_eq!(device.read_blob(0), b"note");
    device.assert_failure(&["read", "1"], b"", 1, "change of access");
    device.assert_failure(&["append", "-"], b"denied", 1, "not authorized");

    owner.user.get_json(&["grant", &key]);
    // A key entry follows each grant.
    assert_eq!(device.append_blob(b"from the device"), 5);
    assert_eq!(owner.user.read_blob(5), b"from the device");
    device.assert_failure(&["revoke", &key], b"", 1, "only the bucket's owner");

    let sequence = owner.user.get_json(&["revoke", &key])["sequence"].as_u64().unwrap();
    // A revocation applies at each primary once that primary has the entry.
    for primary in &owner.primaries {
        owner.user.get_stdout(&["read", "0", "--provider", primary], b"");
    }
    assert_no_access(&device, &owner);
    assert_eq!(owner.user.get_json(&["head"])["size"], sequence + 1);
    owner.user.assert_failure(&["revoke", &key], b"", 1, "no access to revoke");
}

#[test]
fn writer_that_makes_the_files_unreadable_can_still_be_revoked() {
    let cluster = TestCluster::start_minimal();
    let (owner, writer) = (cluster.create_owner(), SigningKey::generate());
    let [writer_key, other_key] = [&writer, &SigningKey::generate()].map(|key| key.public_key().to_string());
    owner.user.get_json(&["grant", &writer_key, "--delete"]);
    for arguments in [["grant", &other_key], ["revoke", &other_key]] {
        owner.user.get_json(&arguments);
    }
    fs::write(owner.user.get_path("note"), "note").unwrap();
    owner.user.get_json(&["put", "note"]);
    // The entry after the three policies holds the key of all later ones.
    let bucket = Keys::derive(&owner.phrase.parse().unwrap()).derive_owner_access().bucket();
    block_on(async {
        let bucket = create_client(&cluster).open_bucket(bucket, &writer).await.unwrap();
        bucket.delete(std::iter::once(3..4)).await.unwrap();
    });

    let device = cluster.recover_user(&owner.phrase);
    assert!(String::from_utf8_lossy(&device.run_command(&["ls"], b"").stderr).contains("metadata in entries [3]"));
    device.assert_failure(&["gc"], b"", 1, "none is deleted");
    device.get_json(&["revoke", &writer_key]);
    assert_eq!(device.get_json(&["grants"])["writers"], serde_json::json!([]));
}

#[test]
fn unconfirmed_grant_cannot_be_appended_after_a_revocation() {
    let cluster = TestCluster::start_minimal();
    let (owner, key) = (cluster.create_owner(), SigningKey::generate().public_key());
    let keys = Keys::derive(&owner.phrase.parse().unwrap());
    let (owner_key, key_text) = (keys.signing_key(), key.to_string());
    // Replays the entry of a `grant` that timed out, which any primary may have kept.
    let replay_grant = |version| {
        block_on(async {
            let client = create_client(&cluster);
            let bucket = client.open_owned_bucket(owner_key, 0).await.unwrap();
            let blob = encode(&Policy { writers: vec![key], readers: Vec::new(), ..Policy::default() }).into();
            let write_id = WriteId::from_time(version, rand::random());
            let entry = Entry::new(bucket.id(), EntryKind::Policy, write_id, owner_key.public_key(), blob).unwrap();
            let signed = SignedEntry::sign_entries(vec![entry], owner_key, client.network_id()).remove(0);
            bucket.submit(signed).await.unwrap().await.map(drop)
        })
    };
    let assert_refused = |version| {
        let result = replay_grant(version);
        assert!(matches!(result, Err(Error::Refused { refusal: Refusal::Unauthorized, .. })), "{result:?}");
    };
    owner.user.assert_failure(&["revoke", &key_text], b"", 1, "no access to revoke");
    assert_refused(1);
    owner.user.get_json(&["grant", &key_text]);
    owner.user.get_json(&["revoke", &key_text]);
    cluster.kill_all();
    cluster.start_all();
    [2, 3].into_iter().for_each(assert_refused);
    assert_eq!(owner.user.get_json(&["grants"])["writers"], serde_json::json!([]));
    replay_grant(4).unwrap();
}

#[test]
fn concurrent_grants_of_several_devices_all_take_effect() {
    let cluster = TestCluster::start_minimal();
    let keys = Keys::derive(&cluster.create_owner().phrase.parse().unwrap());
    let open_device = async || create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
    let mut expected: Vec<_> = (0..20).map(|_| SigningKey::generate().public_key()).collect();
    let mut writers = block_on(async {
        for granted_keys in expected.chunks(4) {
            join_all(granted_keys.iter().map(async |key| open_device().await.grant_writer(*key).await.unwrap())).await;
        }
        open_device().await.get_policy().await.unwrap().writers
    });
    writers.sort();
    expected.sort();
    assert_eq!(writers, expected);
}

/// Returns a new user who has joined the owner's bucket, and its key.
pub fn invite_guest(cluster: &TestCluster, owner: &User) -> (User, String) {
    let guest = cluster.create_user();
    let key = guest.join_bucket(owner, &[]);
    (guest, key)
}

#[test]
fn revoked_key_cannot_decrypt_later_appends_from_an_archive() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner().user;
    let [(revoked, revoked_key), (member, _)] = [(); 2].map(|()| invite_guest(&cluster, &owner));
    let earlier = owner.append_blob(b"earlier").to_string();
    owner.get_json(&["revoke", &revoked_key]);
    let later = [member.append_blob(b"later"), owner.append_blob(b"later")];
    let (late_guest, _) = invite_guest(&cluster, &owner);
    let archive = owner.get_path("archive").display().to_string();
    owner.get_json(&["export", &archive]);
    assert_eq!(revoked.get_stdout(&["read", &earlier, "--archive", &archive], b""), b"earlier");
    for sequence in later {
        revoked.assert_failure(&["read", &sequence.to_string(), "--archive", &archive], b"", 1, "no key for entry");
        [&owner, &member, &late_guest].iter().for_each(|user| assert_eq!(user.read_blob(sequence), b"later"));
    }
}

#[test]
fn open_vault_uses_a_new_key_as_soon_as_a_revocation_has_returned() {
    let cluster = TestCluster::start_minimal();
    let [keys, revoked] = [(); 2].map(|()| Keys::derive(&RecoveryPhrase::generate()));
    let (access, revoked_key) = (keys.derive_owner_access(), revoked.signing_key().public_key());
    block_on(async {
        let open_bucket = async || create_client(&cluster).create_bucket(keys.signing_key(), 0, None).await.unwrap();
        let open_vault =
            async |keys| Vault::open(open_bucket().await, keys, &access, Default::default()).await.unwrap();
        let (bucket, writer) = (open_bucket().await, open_vault(&keys).await);
        bucket.grant_reader(revoked_key).await.unwrap();
        writer.write_file(&"before".parse().unwrap(), "text", None).await.unwrap();
        bucket.revoke_key(revoked_key).await.unwrap();
        writer.write_file(&"after".parse().unwrap(), "text", None).await.unwrap();
        // The owner's handle gives it the log, as a dishonest provider would.
        let result = open_vault(&revoked).await.read_file(&"after".parse().unwrap(), None).await;
        assert!(matches!(result, Err(FileError::MissingKey { .. })), "{result:?}");
    });
}

#[test]
fn destroying_history_takes_a_grant_that_says_so() {
    let cluster = TestCluster::start_minimal();
    let Owner { user: owner, phrase, .. } = cluster.create_owner();
    fs::write(owner.get_path("note"), "text").unwrap();
    let version = owner.get_json(&["put", "note"])["version"].to_string();
    let ((guest, guest_key), writer) = (invite_guest(&cluster, &owner), SigningKey::generate());
    guest.assert_failure(&["rm", "note"], b"", 1, "grant --delete");
    guest.get_json(&["rm", "note", "--keep-history"]);
    guest.assert_failure(&["gc", "--keep", "0"], b"", 1, "grant --delete");
    owner.get_json(&["grant", &writer.public_key().to_string()]);
    let bucket = Keys::derive(&phrase.parse().unwrap()).derive_owner_access().bucket();
    let result =
        block_on(async { create_client(&cluster).open_bucket(bucket, &writer).await?.delete(Some(0..4)).await });
    assert!(matches!(result, Err(Error::Refused { refusal: Refusal::Unauthorized, .. })), "{result:?}");
    owner.get_json(&["gc"]);
    assert_eq!(owner.get_stdout(&["get", "note", "-", "--version", &version], b""), b"text");

    owner.get_json(&["grant", &guest_key, "--delete"]);
    assert_eq!(owner.get_json(&["grants"])["deleters"][0], guest_key);
    assert_eq!(guest.get_json(&["rm", "note"])["deleted_pack_count"], 1);
    owner.assert_failure(&["history", "note"], b"", 1, "does not exist");
}

#[test]
fn import_moves_other_devices_to_the_new_bucket_and_keeps_revocations() {
    let cluster = TestCluster::start_minimal();
    let Owner { user: owner, phrase, .. } = cluster.create_owner();
    let device = cluster.recover_user(&phrase);
    let [(guest, _), (revoked, revoked_key)] = [(); 2].map(|()| invite_guest(&cluster, &owner));
    [&owner, &device, &guest].iter().for_each(|user| fs::write(user.get_path("note"), "text").unwrap());
    owner.get_json(&["put", "note", "exported"]);
    owner.get_json(&["export", "archive"]);
    owner.get_json(&["revoke", &revoked_key]);
    owner.get_json(&["put", "note", "later"]);
    owner.get_json(&["import", "archive"]);
    let sequence = owner.append_blob(b"new").to_string();
    let later_sequence = (0..8).map(|_| owner.append_blob(b"new")).max().unwrap().to_string();
    for arguments in [
        &["put", "note"][..],
        &["ls"],
        &["append", "-"],
        &["sync", "directory"],
        &["head"],
        &["grants"],
        &["read", &sequence],
        &["read", &later_sequence],
        &["switch"],
    ] {
        let profile = Profile::new(device.get_path(".local/share/bucketlog/profile"));
        let network = cluster.cluster.genesis().network_id();
        profile.save_access(&network, &Keys::derive(&phrase.parse().unwrap()).derive_owner_access()).unwrap();
        device.get_stdout(arguments, b"");
        assert_eq!(profile.load_access(&network).unwrap().unwrap().bucket_index, 1, "{arguments:?}");
    }
    let output = guest.run_command(&["put", "note", "guest"], b"");
    assert!(String::from_utf8_lossy(&output.stderr).contains("an import has replaced bucket 0"));
    assert_eq!(invite_guest(&cluster, &owner).0.get_stdout(&["get", "guest", "-"], b""), b"text");
    revoked.assert_failure(&["switch", "--bucket-index", "1"], b"", 1, "not authorized");
    let keys = Keys::derive(&phrase.parse().unwrap());
    let result =
        block_on(async { create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await?.append("raw").await });
    assert!(matches!(result, Err(Error::Refused { .. })), "{result:?}");

    device.get_stdout(&["init", "--recover", "--bucket-index", "0"], phrase.as_bytes());
    assert_eq!(device.get_stdout(&["get", "later", "-"], b""), b"text");
    owner.get_json(&["switch", "--bucket-index", "0"]);
    assert_eq!(guest.get_stdout(&["get", "later", "-"], b""), b"text");
    let sequence = device.append_blob(b"after the undo");
    assert_eq!(cluster.recover_user(&phrase).read_blob(sequence), b"after the undo");
}

#[test]
fn bucket_that_an_import_replaced_without_a_majority_refers_devices_to_the_new_one_when_it_returns() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..Default::default() });
    let Owner { user: owner, phrase, primaries } = cluster.create_owner();
    let devices = [(); 3].map(|()| cluster.recover_user(&phrase));
    let [(guest, guest_key), (revoked, revoked_key)] = [(); 2].map(|()| invite_guest(&cluster, &owner));
    fs::write(guest.get_path("note"), "text").unwrap();
    let guest_sequence = guest.get_json(&["put", "note"])["version"].as_u64().unwrap();
    owner.get_json(&["export", "archive"]);
    owner.get_json(&["revoke", &revoked_key]);
    primaries[..2].iter().for_each(|primary| cluster.kill_node(primary));
    let destination = list_other_providers(&owner, &primaries).join(",");
    let imported = owner.get_json(&["import", "archive", "--providers", &destination, "--roll-back"]);
    assert_eq!(imported["ungranted_keys"], serde_json::json!([guest_key, revoked_key]));
    owner.get_json(&["grant", &guest_key]);

    cluster.start_all();
    // An append that a primary admits before its feed has the fence is never confirmed, but cannot be refused either.
    for primary in &primaries {
        let is_current = || cluster.fetch_page(primary, "/metrics").contains("ledger_feed_current 1\n");
        crate::harness::wait_until("the primary has the fence", || is_current().then_some(()));
    }
    let keys = Keys::derive(&phrase.parse().unwrap());
    block_on(async {
        let client = create_client(&cluster);
        let result = client.open_owned_bucket(keys.signing_key(), 0).await.unwrap().append("raw").await;
        assert!(matches!(result, Err(Error::Refused { .. })), "{result:?}");
        let bucket = client.open_owned_bucket(keys.signing_key(), 1).await.unwrap();
        for sequence in [0, 1] {
            let policy = Policy::from_blob(&bucket.read(sequence).await.unwrap().blob).unwrap();
            assert!(policy.writers.iter().all(|key| ![&guest_key, &revoked_key].contains(&&key.to_string())));
        }
        let entries: Vec<_> = bucket.read_entries(0..guest_sequence + 1).try_collect().await.unwrap();
        assert_eq!([entries[1].author, entries[guest_sequence as usize].author], [Author::Owner, Author::Unknown]);
    });
    let commands = [&["ls"][..], &["append", "-"], &["head"], &["put", "note", "second"]];
    for (device, arguments) in devices.iter().chain([&guest]).zip(commands) {
        let output = device.run_command(arguments, b"");
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() && stderr.contains("an import has replaced bucket 0"),
            "{arguments:?}: {stderr}"
        );
    }
    revoked.assert_failure(&["switch"], b"", 1, "not authorized");
    assert_eq!(owner.get_stdout(&["get", "second", "-"], b""), b"text");

    owner.get_json(&["switch", "--bucket-index", "0"]);
    let sequence = devices[0].append_blob(b"after the undo");
    assert_eq!(owner.read_blob(sequence), b"after the undo");
}

fn assert_no_access(user: &User, owner: &Owner) {
    user.assert_failure(&["append", "-"], b"denied", 1, "not authorized");
    user.assert_failure(&["read", "0"], b"", 1, "not authorized");
    for primary in &owner.primaries {
        user.assert_failure(&["read", "0", "--provider", primary], b"", 1, "not authorized");
    }
}

#[test]
fn guest_that_is_invited_to_a_full_bucket_can_decrypt_it() {
    let mut options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..ClusterOptions::default() };
    options.market.initial_plan.quota_bytes = 4096;
    let cluster = TestCluster::start_with(options);
    let owner = cluster.create_owner().user;
    owner.append_blob(b"note");
    while owner.run_command(&["append", "-"], b"").status.success() {}
    owner.assert_failure(&["append", "-"], b"", 1, "quota");
    assert_eq!(invite_guest(&cluster, &owner).0.read_blob(0), b"note");
}
