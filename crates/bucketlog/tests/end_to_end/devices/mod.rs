//! Device keys on the command line: enrollment, pairing, revocation, and the migration of a profile that stores the phrase.

mod delegated_access;
mod members;
mod model;
mod upgrade;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command};
use std::sync::Arc;

use bucketlog_api::{ClientConfig, MemoryStore, Network, SaveState};
use bucketlog_client::Bucket;
use bucketlog_proof::devices::PolicyDevices;
use bucketlog_proof::policy::Successor;
use bucketlog_proof::{Entry, EntryKind, Policy, SignedEntry, SigningKey, WriteId, encode};
use bucketlog_vault::files::{Vault, VaultOptions};
use bucketlog_vault::{Keys, Profile};
use serde_json::Value;

use crate::audits::create_client;
use crate::harness::{TestCluster, User, assert_failure, block_on, generate_bytes, list_files, wait_until};

const PROFILE: &str = ".local/share/bucketlog/profile";

/// Returns the user and the recovery phrase.
fn create_named_owner(cluster: &TestCluster, name: &str) -> (User, String) {
    let user = cluster.create_user();
    let phrase = user.get_json(&["init", "--device-name", name])["recovery_phrase"].as_str().unwrap().to_owned();
    (user, phrase)
}

/// Returns the running `devices pair` and its code.
fn start_pairing(user: &User) -> (Child, String) {
    let mut child = user.build_command(&["devices", "pair"]).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(child.stderr.as_mut().unwrap()).read_line(&mut line).unwrap();
    (child, line.strip_prefix("Pairing code: ").unwrap_or_else(|| panic!("{line}")).trim().to_owned())
}

pub fn pair_device(cluster: &TestCluster, user: &User, name: &str) -> User {
    let ((child, code), device) = (start_pairing(user), cluster.create_user());
    assert_eq!(device.get_json(&["init", "--pair", &code.to_lowercase(), "--device-name", name])["device_name"], name);
    assert!(child.wait_with_output().unwrap().status.success());
    device
}

/// Appends `policy` unchanged, as a modified program can.
async fn submit_policy(
    bucket: &Bucket,
    key: &SigningKey,
    policy: &Policy,
    version: u64,
) -> Result<(), bucketlog_client::Error> {
    let write_id = WriteId::from_time(version, bucketlog_proof::random::generate_bytes());
    let entry = Entry::new(bucket.id(), EntryKind::Policy, write_id, key.public_key(), encode(policy).into()).unwrap();
    let signed = SignedEntry::sign_entries(vec![entry], key, bucket.client().network_id()).remove(0);
    bucket.submit(signed).await?.await.map(drop)
}

/// Returns the version of the last policy entry.
async fn read_policy_version(bucket: &Bucket) -> Result<u64, bucketlog_client::Error> {
    for sequence in (0..bucket.head().await?.checkpoint.size).rev() {
        let header = bucket.read(sequence).await?.header;
        if header.kind == EntryKind::Policy {
            return Ok(header.get_policy_version());
        }
    }
    Ok(0)
}

fn copy_user(cluster: &TestCluster, user: &User) -> User {
    let copy = cluster.create_user();
    assert!(Command::new("cp").arg("-a").arg(user.get_path(".")).arg(copy.home.path()).status().unwrap().success());
    copy
}

fn put_file(user: &User, name: &str) {
    fs::write(user.get_path(name), name).unwrap();
    user.get_stdout(&["put", name], b"");
}

#[track_caller]
fn assert_files(user: &User, names: &[&str]) {
    for name in names {
        assert_eq!(user.get_stdout(&["get", name, "-"], b""), name.as_bytes());
    }
}

fn list_values(json: &Value, key: &str) -> Vec<String> {
    json.as_array().unwrap().iter().map(|item| item[key].as_str().unwrap().to_owned()).collect()
}

fn list_names(user: &User) -> Vec<String> {
    list_values(&user.get_json(&["devices"])["devices"], "name")
}

#[track_caller]
fn assert_no_owner_secret(user: &User, phrase: &str) {
    let seed = Keys::derive(&phrase.parse().unwrap()).derive_signing_seed();
    let entropy = bip39::Mnemonic::parse(phrase).unwrap().to_entropy();
    let secrets = [phrase.into(), seed.into(), hex::encode(seed).into(), hex::encode(&entropy).into(), entropy];
    for path in list_files(&user.get_path(PROFILE)) {
        let contents = fs::read(&path).unwrap();
        assert!(secrets.iter().all(|secret: &Vec<u8>| memchr::memmem::find(&contents, secret).is_none()), "{path:?}");
    }
}

#[test]
fn devices_without_the_phrase_share_the_bucket_and_the_account() {
    let cluster = TestCluster::start();
    let (laptop, phrase) = create_named_owner(&cluster, "laptop");
    assert_eq!(laptop.append_blob(b"first"), 0);
    put_file(&laptop, "a");
    let (size, phone, tablet) =
        (laptop.get_json(&["head"])["size"].clone(), pair_device(&cluster, &laptop, "phone"), cluster.create_user());
    tablet.assert_failure(
        &["init", "--recover", "--device-name", "Phone"],
        phrase.as_bytes(),
        1,
        "another device is named",
    );
    tablet.get_stdout(&["init", "--recover", "--device-name", "tablet"], phrase.as_bytes());
    assert_eq!(tablet.get_json(&["head"])["size"], size);
    put_file(&phone, "b");
    put_file(&tablet, "c");
    assert_eq!(list_names(&phone), ["laptop", "phone", "tablet"]);
    assert_eq!(list_values(&laptop.get_json(&["history"])["versions"], "device_name"), ["laptop", "phone", "tablet"]);

    let guest = cluster.create_user();
    let guest_key = guest.join_bucket(&phone, &[]);
    put_file(&guest, "d");
    assert_eq!(list_values(&phone.get_json(&["history", "d"])["versions"], "device_name"), [&guest_key[..8]]);
    assert_eq!(phone.get_json(&["account"])["account"], laptop.get_key().as_str());
    let primaries = phone.get_json(&["head"])["providers"].clone();
    let providers = list_values(&phone.get_json(&["providers"])["providers"], "id");
    let others =
        Vec::from_iter(providers.into_iter().filter(|id| !primaries.as_array().unwrap().contains(&id.as_str().into())));
    let commands: [&[&str]; 7] = [
        &["fund", "--term", "90d"],
        &["migrate", "--to", &others.join(",")],
        &["audit"],
        &["rm", "b"],
        &["export", "archive"],
        &["import", "archive"],
        &["gc"],
    ];
    commands.into_iter().for_each(|arguments| drop(phone.get_json(arguments)));
    for user in [&laptop, &phone, &tablet, &guest, &cluster.recover_user(&phrase)] {
        assert_files(user, &["a", "c", "d"]);
        assert_eq!(user.read_blob(0), b"first");
        assert_eq!(user.get_json(&["ls"])["files"].as_array().unwrap().len(), 3);
        assert_no_owner_secret(user, &phrase);
    }
    phone.assert_failure(&["account", "name-successor", "next.key"], b"", 1, "needs the recovery phrase");
    phone.get_stdout(&["account", "name-successor", "next.key", "--use-phrase"], phrase.as_bytes());

    let invitation =
        create_named_owner(&cluster, "other").0.get_json(&["grant", &laptop.get_key()])["invitation"].clone();
    laptop.assert_failure(&["join", invitation.as_str().unwrap()], b"", 1, "a profile has one bucket on each network");
}

#[test]
fn copy_of_a_revoked_profile_can_do_nothing_new() {
    let cluster = TestCluster::start();
    let (laptop, phrase) = create_named_owner(&cluster, "laptop");
    put_file(&laptop, "earlier");
    laptop.get_json(&["export", "earlier.archive"]);
    let (phone, thief) = (pair_device(&cluster, &laptop, "phone"), copy_user(&cluster, &laptop));
    phone.assert_failure(&["devices", "revoke", "phone"], b"", 1, "is this device");
    phone.assert_failure(&["devices", "revoke", "desktop"], b"", 1, "is not the name of a device");
    phone.get_json(&["devices", "revoke", "LAPTOP"]);
    put_file(&phone, "later");
    let (sequence, head) = (phone.append_blob(b"later blob").to_string(), phone.get_json(&["head"]));
    let balance = phone.get_json(&["account"])["balance"].clone();

    let (bucket, key) = (head["bucket"].as_str().unwrap(), cluster.create_user().get_key());
    let providers = list_values(&phone.get_json(&["providers"])["providers"], "id");
    let others = Vec::from_iter(
        providers.into_iter().filter(|id| !head["providers"].as_array().unwrap().contains(&id.as_str().into())),
    );
    let commands: [&[&str]; 17] = [
        &["append", "earlier"],
        &["put", "earlier", "new"],
        &["get", "later", "-"],
        &["read", &sequence],
        &["rm", "earlier"],
        &["grant", &key],
        &["account", "transfer", &key, "1"],
        &["fund", "--term", "300d"],
        &["migrate", "--to", &others.join(",")],
        &["manager", "set", &key],
        &["delete-bucket", bucket, "--current"],
        &["import", "earlier.archive", "--roll-back"],
        &["export", "stolen.archive"],
        &["export", "stolen.archive", "--salvage"],
        &["devices", "revoke", "phone"],
        &["devices", "pair"],
        &["switch", "--bucket-index", "1"],
    ];
    for arguments in commands {
        let output = thief.run_command(arguments, b"");
        assert!(!output.status.success() && output.stdout.is_empty(), "{arguments:?}: {output:?}");
    }
    thief.assert_failure(&["put", "earlier", "new"], b"", 1, "this device is revoked");
    assert_eq!((phone.get_json(&["head"]), &phone.get_json(&["account"])["balance"]), (head, &balance));

    // A dishonest provider could give it the ciphertext.
    let archive = thief.get_path("later.archive").display().to_string();
    phone.get_json(&["export", &archive]);
    thief.assert_failure(&["--archive", &archive, "get", "later", "-"], b"", 1, "has no key");
    thief.assert_failure(&["--archive", &archive, "read", &sequence], b"", 1, "has no key");

    let earlier_key = thief.get_json(&["devices"])["devices"][0]["key"].clone();
    laptop.get_stdout(&["init", "--recover", "--device-name", "laptop"], phrase.as_bytes());
    assert_files(&laptop, &["earlier", "later"]);
    assert_eq!(list_names(&phone), ["phone", "laptop"]);
    assert_eq!(phone.get_json(&["devices"])["devices"][0]["key"], earlier_key);
    thief.assert_failure(&["get", "later", "-"], b"", 1, "this device is revoked");
}

#[test]
fn phrase_revokes_a_stolen_device_with_what_it_has_enrolled() {
    let cluster = TestCluster::start_minimal();
    let (laptop, phrase) = create_named_owner(&cluster, "laptop");
    put_file(&laptop, "earlier");
    let (phone, [friend, accomplice]) = (cluster.recover_user(&phrase), [(); 2].map(|()| cluster.create_user()));
    friend.join_bucket(&phone, &[]);
    let second = pair_device(&cluster, &laptop, "second");
    let third = pair_device(&cluster, &second, "third");
    let accomplice_key = accomplice.join_bucket(&third, &["--delete"]);
    third.get_json(&["devices", "revoke", "second"]);
    laptop.get_json(&["devices", "revoke", &list_names(&laptop)[1]]);
    let balance = laptop.get_json(&["account"])["balance"].clone();
    laptop.get_json(&["account", "transfer", &accomplice_key, balance.as_str().unwrap()]);

    let arguments = ["--json", "devices", "revoke", "laptop", "--with-enrolled", "--use-phrase"];
    let result: Value = serde_json::from_slice(&phone.get_stdout(&arguments, phrase.as_bytes())).unwrap();
    assert_eq!(list_values(&result["revoked"], "name"), ["laptop", "third", "second"]);
    assert_eq!(result["revoked_keys"], serde_json::json!([accomplice_key]));
    phone.get_stdout(&["init", "--recover", "--device-name", "phone"], phrase.as_bytes());
    put_file(&phone, "later");
    assert_eq!(list_names(&phone), ["phone"]);
    assert_files(&friend, &["earlier", "later"]);
    for user in [&laptop, &second, &third, &accomplice] {
        user.assert_failure(&["get", "later", "-"], b"", 1, "not authorized");
    }
}

#[test]
fn phrase_reopens_a_bucket_whose_policy_a_stolen_device_has_broken() {
    let cluster = TestCluster::start_minimal();
    let (laptop, phrase) = create_named_owner(&cluster, "laptop");
    put_file(&laptop, "earlier");
    let (phone, keys) = (pair_device(&cluster, &laptop, "phone"), laptop.load_keys(&cluster));
    block_on(async {
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        let devices = PolicyDevices { version: u32::MAX, group_key: keys.device_key(), keys: vec![keys.device_key()] };
        let successor = Successor { replaced_bucket: bucket.id(), bucket_index: 999 };
        let policy = Policy { devices: Some(devices.into()), successor: Some(successor.into()), ..Policy::default() };
        // No version follows this one.
        let write_id = WriteId::from_time((1 << 52) - 1, [0; 5]);
        let entry = Entry::new(bucket.id(), EntryKind::Policy, write_id, keys.device_key(), encode(&policy).into());
        let signed = SignedEntry::sign_entries(vec![entry.unwrap()], keys.signing_key(), bucket.client().network_id());
        bucket.submit_batch(signed).await.unwrap();
    });
    let revoke = ["devices", "revoke", "laptop", "--use-phrase"];
    phone.assert_failure(&revoke, phrase.as_bytes(), 4, "switch --bucket-index");
    phone.get_stdout(&["switch", "--bucket-index", "0", "--use-phrase"], phrase.as_bytes());
    phone.get_stdout(&revoke, phrase.as_bytes());
    put_file(&phone, "later");
    assert_files(&cluster.recover_user(&phrase), &["earlier", "later"]);
    laptop.assert_failure(&["get", "later", "-"], b"", 1, "this device is revoked");
}

#[test]
fn queued_edits_outlast_the_replacement_of_the_phrase_and_a_revocation() {
    let cluster = TestCluster::start_minimal();
    let (laptop, phrase) = create_named_owner(&cluster, "laptop");
    let (genesis, store) =
        (fs::read_to_string(cluster.cluster.network_file()).unwrap(), Arc::new(MemoryStore::default()));
    let network = Network::new(&genesis, ClientConfig::default(), store).unwrap();
    // A closed session queues edits and does not send them.
    let queue_edit = async |secret: &str, path: &str| {
        let session = network.sign_in(secret).await.unwrap();
        session.close();
        session.create_document(path).unwrap().set_contents(path.into()).await.unwrap();
    };
    block_on(queue_edit(&phrase, "first"));
    let device_key = block_on(network.enroll_device(&phrase, "laptop")).unwrap();
    assert_eq!(list_names(&laptop), ["laptop", "laptop-2"]);
    laptop.get_json(&["devices", "revoke", "laptop-2"]);
    block_on(async {
        queue_edit(&device_key, "second").await;
        let session = network.sign_in(&device_key).await.unwrap();
        let mut status = session.get_status();
        while status.error.is_none() {
            status = session.wait_for_status(status.revision).await;
        }
        assert!(status.error.unwrap().message.contains("this device is revoked"));
    });

    let (child, code) = start_pairing(&laptop);
    block_on(async {
        let session = network.sign_in(&network.pair_device(&code, "browser").await.unwrap()).await.unwrap();
        let mut status = session.get_status();
        while session.list_documents("/").await.unwrap().iter().any(|document| document.state != SaveState::Saved) {
            status = session.wait_for_status(status.revision).await;
        }
        assert_eq!(session.list_history("second").await.unwrap()[0].device_name, "browser");
    });
    assert!(child.wait_with_output().unwrap().status.success());
    assert_files(&laptop, &["first", "second"]);
}

#[test]
fn revocation_that_an_outage_interrupts_is_completed_by_a_repeat() {
    let cluster = TestCluster::start_minimal();
    let (laptop, _) = create_named_owner(&cluster, "laptop");
    put_file(&laptop, "earlier");
    let (phone, revoke) = (pair_device(&cluster, &laptop, "phone"), ["devices", "revoke", "laptop", "--timeout", "2s"]);
    cluster.kill_node("ledger-0");
    put_file(&phone, "without-ledger");
    phone.assert_failure(&revoke, b"", 4, "ledger");
    cluster.start_all();
    ["provider-0", "provider-1"].into_iter().for_each(|name| cluster.kill_node(name));
    phone.assert_failure(&revoke, b"", 4, "the ledger has revoked laptop");
    laptop.assert_failure(&["fund", "--term", "300d"], b"", 1, "this device is revoked");

    cluster.start_all();
    phone.get_json(&revoke[..3]);
    put_file(&phone, "later");
    let archive = laptop.get_path("archive").display().to_string();
    phone.get_json(&["export", &archive]);
    laptop.assert_failure(&["--archive", &archive, "get", "later", "-"], b"", 1, "has no key");
    assert_files(&phone, &["earlier", "without-ledger", "later"]);
}

#[test]
fn device_decrypts_a_blob_that_a_guest_encrypted_during_an_outage() {
    let cluster = TestCluster::start_minimal();
    let ((laptop, _), guest) = (create_named_owner(&cluster, "laptop"), cluster.create_user());
    guest.join_bucket(&laptop, &[]);
    let (keys, network) = (guest.load_keys(&cluster), cluster.cluster.genesis().network_id());
    let access = Profile::new(guest.get_path(PROFILE)).load_access(&network).unwrap().unwrap();
    let sequence = block_on(async {
        let bucket = create_client(&cluster).open_bucket(access.bucket(), keys.signing_key()).await.unwrap();
        let vault = Vault::open(bucket.clone(), &keys, &access, VaultOptions::default()).await.unwrap();
        for name in ["provider-0", "provider-1"] {
            cluster.cluster.stop_node(name).await.unwrap();
        }
        let encrypted = vault.encrypt_blob(b"report").await.unwrap();
        assert!(encrypted.is_private);
        for name in ["provider-0", "provider-1"] {
            cluster.cluster.start_node(name).await.unwrap();
        }
        bucket.append(encrypted.blob).await.unwrap().sequence
    });
    assert_eq!(laptop.read_blob(sequence), b"report");
}

#[test]
fn full_bucket_enrolls_and_revokes_devices() {
    let cluster = TestCluster::start_minimal();
    let (laptop, phrase) = create_named_owner(&cluster, "laptop");
    let guest = cluster.create_user();
    guest.join_bucket(&laptop, &[]);
    put_file(&laptop, "earlier");
    fs::write(laptop.get_path("large"), generate_bytes(2 << 20)).unwrap();
    laptop.get_json(&["put", "large"]);
    let quota = laptop.get_json(&["head"])["live_byte_count"].to_string();
    laptop.get_json(&["fund", "--lower", "--quota", &quota, "--writes", "1GiB"]);
    wait_until("the bucket is full", || (!laptop.run_command(&["append", "-"], b"x").status.success()).then_some(()));

    let phone = pair_device(&cluster, &laptop, "phone");
    phone.get_json(&["devices", "revoke", "laptop"]);
    for user in [&phone, &pair_device(&cluster, &phone, "tablet"), &cluster.recover_user(&phrase)] {
        assert_files(user, &["earlier"]);
    }
    laptop.assert_failure(&["get", "earlier", "-"], b"", 1, "this device is revoked");
    phone.get_json(&["rm", "large"]);
    put_file(&phone, "later");
}

#[test]
fn wrong_pairing_code_enrolls_nothing_and_ends_the_pairing() {
    let cluster = TestCluster::start_minimal();
    let ((laptop, _), phone) = (create_named_owner(&cluster, "laptop"), cluster.create_user());
    let (child, code) = start_pairing(&laptop);
    let wrong_code = format!("{}{}", &code[..13], if code.ends_with('0') { '1' } else { '0' });
    phone.assert_failure(&["init", "--pair", &code[..13]], b"", 2, "12 letters and digits");
    phone.assert_failure(&["init", "--pair", &wrong_code], b"", 1, "different pairing codes");
    assert_failure(&child.wait_with_output().unwrap(), 1, "different pairing codes");
    phone.assert_failure(&["init", "--pair", &code], b"", 1, "already used");
    laptop.assert_failure(&["init", "--pair", &code], b"", 1, "already has bucket");
    assert_eq!(list_names(&laptop), ["laptop"]);
}

#[test]
fn abandoned_pairing_ends_at_the_timeout_and_status_names_a_revocation() {
    let cluster = TestCluster::start_minimal();
    let (laptop, _) = create_named_owner(&cluster, "laptop");
    let (mut child, code) = start_pairing(&laptop);
    child.kill().and_then(|()| child.wait()).unwrap();
    let output = cluster.create_user().run_command(&["init", "--pair", &code, "--timeout", "5s"], b"");
    assert_failure(&output, 4, "has not answered within 5 s");
    assert_failure(&output, 4, "Waiting for the other device");

    let phone = pair_device(&cluster, &laptop, "phone");
    laptop.get_json(&["devices", "revoke", "phone"]);
    let has_warning = |user: &User| {
        String::from_utf8_lossy(&user.run_command(&["status"], b"").stderr).contains("this device is revoked")
    };
    assert_eq!([&laptop, &phone].map(has_warning), [false, true]);
}

#[test]
fn recovery_key_needs_its_password() {
    let cluster = TestCluster::start_minimal();
    let [laptop, phone] = [(); 2].map(|()| cluster.create_user());
    for (name, password) in
        [("short", "too short"), ("right", "correct horse battery\n"), ("wrong", "wrong horse battery")]
    {
        [&laptop, &phone].into_iter().for_each(|user| fs::write(user.get_path(name), password).unwrap());
    }
    laptop.assert_failure(&["init", "--password-file", "short"], b"", 1, "has 9 characters");
    let result = laptop.get_json(&["init", "--password-file", "right"]);
    put_file(&laptop, "a");
    let (key, phrase) = (result["recovery_key"].as_str().unwrap(), result["recovery_phrase"].as_str().unwrap());
    phone.assert_failure(&["init", "--recover", "--password-file", "wrong"], key.as_bytes(), 1, "password is not that");
    phone.get_stdout(&["init", "--recover", "--password-file", "right"], key.as_bytes());
    let other_key = phone.get_stdout(&["recovery-key", "--password-file", "wrong"], phrase.as_bytes());
    phone.get_stdout(&["init", "--recover", "--password-file", "wrong"], &other_key);
    assert_files(&phone, &["a"]);
    assert_eq!(list_names(&phone).len(), 2);
    assert_no_owner_secret(&phone, phrase);
}

#[test]
fn profile_gives_up_its_phrase_only_once_the_user_has_typed_it() {
    let cluster = TestCluster::start_minimal();
    let [laptop, desktop, guest] = [(); 3].map(|()| cluster.create_user());
    let phrase = laptop.get_json(&["init", "--keep-phrase"])["recovery_phrase"].as_str().unwrap().to_owned();
    desktop.get_stdout(&["init", "--recover", "--keep-phrase"], phrase.as_bytes());
    put_file(&laptop, "a");
    let guest_key = guest.join_bucket(&laptop, &[]);
    put_file(&guest, "b");
    laptop.get_json(&["revoke", &guest_key]);
    put_file(&laptop, "c");
    laptop.get_json(&["export", "archive"]);
    assert!(String::from_utf8(laptop.run_command(&["devices"], b"").stderr).unwrap().contains("init --recover"));

    let other_phrase = create_named_owner(&cluster, "other").1;
    laptop.assert_failure(&["init", "--recover"], b"", 1, "has 0 words");
    laptop.assert_failure(&["init", "--recover"], other_phrase.as_bytes(), 1, "different keys");
    assert!(laptop.get_path(PROFILE).join("recovery-phrase").exists());
    laptop.get_stdout(&["init", "--recover", "--device-name", "laptop"], phrase.as_bytes());
    assert_no_owner_secret(&laptop, &phrase);
    assert_eq!(laptop.get_stdout(&["--archive", "archive", "get", "c", "-"], b""), b"c");

    let phone = pair_device(&cluster, &laptop, "phone");
    assert_files(&phone, &["a", "b", "c"]);
    put_file(&desktop, "d");
    put_file(&phone, "e");
    [&laptop, &desktop, &phone].into_iter().for_each(|user| assert_files(user, &["a", "b", "c", "d", "e"]));
}
