//! What granted and revoked devices can decrypt, even with every entry of the log.

use std::time::Duration;

use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::{EntryKind, NetworkId, Policy, PublicKey};
use bucketlog_vault::files::{EntryLog, FileError, VaultPath};
use bucketlog_vault::{BlobCipher, Keys, RecoveryPhrase};
use bucketlog_vault_core::envelope::{BodyKind, Link};
use bucketlog_vault_core::keyring::Keyring;

use crate::support::{Device, MIB, TestBucket, generate_bytes, parse_path};

fn get_public_key(phrase: &RecoveryPhrase) -> PublicKey {
    Keys::derive(phrase).signing_key().public_key()
}

#[tokio::test(start_paused = true)]
async fn revoked_device_cannot_decrypt_later_files() {
    let bucket = TestBucket::new();
    let phrases = [(); 3].map(|()| RecoveryPhrase::generate());
    let [writer_key, revoked_key, late_key] = phrases.each_ref().map(get_public_key);
    let open_device = async |index: usize| bucket.open_device_with(&phrases[index], tempfile::tempdir().unwrap()).await;
    let (writer, revoked) = (open_device(0).await, open_device(1).await);
    bucket.set_policy(&Policy { writers: vec![writer_key], readers: vec![revoked_key], ..Policy::default() });
    writer.vault.write_file(&parse_path("before"), "before", None).await.unwrap();
    assert_eq!(revoked.read_remote("before").await, b"before");

    // The owner only changes the policy. The next writer replaces the key.
    bucket.set_policy(&Policy { writers: vec![writer_key], readers: vec![PublicKey([0; 32])], ..Policy::default() });
    tokio::time::sleep(Duration::from_millis(2001)).await;
    writer.vault.write_file(&parse_path("after"), "after", None).await.unwrap();
    let result = revoked.vault.list_tree(&VaultPath::default(), None).await;
    assert!(matches!(result, Err(FileError::MissingKey { .. })), "{result:?}");

    bucket.set_policy(&Policy::default());
    let owner = bucket.open_device().await;
    owner.vault.write_file(&parse_path("last"), "last", None).await.unwrap();
    assert!(matches!(writer.vault.list_tree(&VaultPath::default(), None).await, Err(FileError::MissingKey { .. })));

    bucket.set_policy(&Policy { writers: Vec::new(), readers: vec![late_key], ..Policy::default() });
    owner.vault.share_file_key().await.unwrap();
    let entry_count = bucket.entries.lock().len();
    owner.vault.share_file_key().await.unwrap();
    assert_eq!(bucket.entries.lock().len(), entry_count);
    for device in [open_device(2).await, bucket.open_device().await] {
        for name in ["before", "after", "last"] {
            assert_eq!(device.read_remote(name).await, name.as_bytes());
        }
    }
}

/// Any writer can forge a link that omits its own grant, so a new device sees the revocation as no change.
#[tokio::test]
async fn revocation_replaces_the_key_even_if_the_grant_is_hidden() {
    let (bucket, phrase) = (TestBucket::new(), RecoveryPhrase::generate());
    bucket.set_policy(&Policy { writers: vec![get_public_key(&phrase)], readers: Vec::new(), ..Policy::default() });
    let revoked = bucket.open_device_with(&phrase, tempfile::tempdir().unwrap()).await;
    revoked.vault.list_tree(&VaultPath::default(), None).await.unwrap();
    bucket.entries.lock()[0].kind = EntryKind::Blob;

    bucket.set_policy(&Policy::default());
    bucket.open_device().await.vault.write_file(&parse_path("after"), "after", None).await.unwrap();
    let result = revoked.vault.list_tree(&VaultPath::default(), None).await;
    assert!(matches!(result, Err(FileError::MissingKey { .. })), "{result:?}");
}

#[tokio::test]
async fn blob_of_a_device_that_cannot_read_the_policy_excludes_every_other_key() {
    let (bucket, phrases) = (TestBucket::new(), [(); 3].map(|()| RecoveryPhrase::generate()));
    let keys = phrases.each_ref().map(get_public_key);
    let open_device = async |index: usize| bucket.open_device_with(&phrases[index], tempfile::tempdir().unwrap()).await;
    let (writer, member, revoked) = (open_device(0).await, open_device(1).await, open_device(2).await);
    bucket.set_policy(&Policy { writers: keys.into(), ..Policy::default() });
    // The longest link, with both pointers, must fit beside the longest plaintext.
    writer.vault.write_file(&parse_path("note"), "text", None).await.unwrap();
    bucket.open_device().await.vault.collect_garbage(&Default::default()).await.unwrap();
    for index in 0..20 {
        writer.vault.write_file(&parse_path(&index.to_string()), generate_bytes(100_000), None).await.unwrap();
    }
    bucket.set_policy(&Policy { writers: keys[..2].into(), ..Policy::default() });
    writer.log.set_offline(true);
    let plaintext = generate_bytes(MIB);
    let blob = writer.vault.encrypt_blob(&plaintext).await.unwrap().blob;
    writer.log.set_offline(false);
    let sequence = writer.log.append_blob(blob.clone()).await.unwrap();
    assert!(bucket.open_device().await.vault.decrypt_blob(sequence, &blob).await.unwrap() == plaintext);
    writer.vault.share_blob_keys().await.unwrap();
    assert!(member.vault.decrypt_blob(sequence, &blob).await.unwrap() == plaintext);
    assert!(matches!(revoked.vault.decrypt_blob(sequence, &blob).await, Err(FileError::MissingKey { .. })));
}

#[tokio::test(start_paused = true)]
async fn packs_that_wait_on_a_slow_link_are_encrypted_again_after_a_revocation() {
    let (bucket, phrase) = (TestBucket::new(), RecoveryPhrase::generate());
    bucket.set_policy(&Policy { readers: vec![get_public_key(&phrase)], ..Policy::default() });
    let (owner, path, contents) = (bucket.open_device().await, parse_path("video"), generate_bytes(4 * MIB));
    owner.vault.write_file(&parse_path("note"), "text", None).await.unwrap();
    owner.log.pause_after(0);
    let revoke_key = async {
        owner.log.wait_until_paused().await;
        bucket.set_policy(&Policy::default());
        tokio::time::sleep(Duration::from_secs(5)).await;
        owner.log.resume();
        bucket.entries.lock().len()
    };
    let (result, entry_count) = tokio::join!(owner.vault.write_file(&path, contents.clone(), None), revoke_key);
    result.unwrap();
    assert!(bucket.open_device().await.read_remote("video").await == contents);
    let keyring = bucketlog_vault_core::keyring::Keyring::new(&Keys::derive(&phrase), &bucket.get_access());
    let entries = bucket.entries.lock();
    let packs: Vec<_> = entries[entry_count..].iter().filter(|entry| entry.blob.len() > MIB / 2).collect();
    assert_eq!(packs.len(), 4);
    assert!(packs.iter().all(|pack| keyring.decrypt_entry(pack.sequence, &pack.blob).is_err()));
    assert!(keyring.decrypt_entry(1, &entries[1].blob).is_ok());
}

#[tokio::test]
async fn devices_that_replace_the_key_concurrently_each_do_so_once() {
    let (bucket, mut devices) = (TestBucket::new(), Vec::new());
    bucket.set_policy(&Policy::default());
    let mut keyring = Keyring::new(&Keys::derive(&bucket.phrase), &bucket.get_access());
    keyring.apply_entry(&bucket.entries.lock()[0]);
    for index in 0..10 {
        let device = bucket.open_device().await;
        // No share has the key of another, and each file is under its own.
        device.log.append_blob(keyring.encrypt_share(Link::default()).unwrap().unwrap()).await.unwrap();
        device.vault.write_file(&parse_path(&index.to_string()), vec![index; 100_000], None).await.unwrap();
        devices.push(device);
    }
    let is_share = |blob| keyring.open_header(blob).is_some_and(|header| matches!(header.body_kind, BodyKind::Keys));
    let entries = bucket.entries.lock().clone();
    assert_eq!(entries.iter().filter(|entry| is_share(&entry.blob)).count(), 10);

    devices[0].vault.collect_garbage(&Default::default()).await.unwrap();
    let device = bucket.open_device().await;
    for index in 0..10 {
        assert!(device.read_remote(&index.to_string()).await == vec![index; 100_000]);
    }
}

/// Appends `plaintext` as `bucketlog append` does, and returns its sequence number.
async fn append_plaintext(device: &Device, plaintext: &[u8]) -> u64 {
    device.log.control.send_modify(|control| control.reports_policy_hash = true);
    device.log.append_blob(device.vault.encrypt_blob(plaintext).await.unwrap().blob).await.unwrap()
}

async fn read_plaintext(bucket: &TestBucket, phrase: &RecoveryPhrase, sequence: u64) -> Vec<u8> {
    let device = bucket.open_device_with(phrase, tempfile::tempdir().unwrap()).await;
    let blob = bucket.entries.lock()[sequence as usize].blob.clone();
    device.vault.decrypt_blob(sequence, &blob).await.unwrap()
}

/// Counts the entries from `start` on, other than key shares, that `phrase` decrypts with the data key and the log.
fn count_decryptable_entries(bucket: &TestBucket, phrase: &RecoveryPhrase, start: usize) -> usize {
    let (mut keyring, entries) = (Keyring::new(&Keys::derive(phrase), &bucket.get_access()), bucket.entries.lock());
    entries.iter().for_each(|entry| keyring.apply_entry(entry));
    let is_decryptable = |blob: &[u8]| {
        BlobCipher::new(&bucket.get_access()).decrypt_blob(blob).is_ok()
            || keyring.decrypt_entry(0, blob).is_ok_and(|(header, _)| !matches!(header.body_kind, BodyKind::Keys))
    };
    entries[start..].iter().filter(|entry| is_decryptable(&entry.blob)).count()
}

#[tokio::test]
async fn data_key_decrypts_nothing_in_a_bucket_that_never_granted_its_holder() {
    // After the import of an old archive, the log may have only grants although the holder was revoked.
    for has_grant in [false, true] {
        let (bucket, holder) = (TestBucket::new(), RecoveryPhrase::generate());
        if has_grant {
            bucket.set_policy(&Policy {
                readers: vec![get_public_key(&RecoveryPhrase::generate())],
                ..Policy::default()
            });
        }
        let owner = bucket.open_device().await;
        let sequence = append_plaintext(&owner, b"blob").await;
        owner.vault.write_file(&parse_path("note"), "text", None).await.unwrap();
        assert_eq!(count_decryptable_entries(&bucket, &holder, 0), 0, "has_grant {has_grant}");
        assert_eq!(read_plaintext(&bucket, &bucket.phrase, sequence).await, b"blob");
    }
}

#[tokio::test]
async fn auditor_with_the_data_key_decrypts_nothing_later() {
    let (bucket, phrase, mut policy) = (TestBucket::new(), RecoveryPhrase::generate(), Policy::default());
    for access in [KeyAccess::Read, KeyAccess::Audit] {
        policy.set_access(get_public_key(&phrase), Some(access));
        bucket.set_policy(&policy);
        let (owner, start) = (bucket.open_device().await, bucket.entries.lock().len());
        append_plaintext(&owner, b"blob").await;
        owner.vault.write_file(&parse_path("note"), format!("{access:?}"), None).await.unwrap();
        assert_eq!(count_decryptable_entries(&bucket, &phrase, start) > 0, access == KeyAccess::Read);
    }
}

#[tokio::test]
async fn guest_decrypts_the_blobs_from_before_an_import_to_another_network() {
    let (source, phrase) = (TestBucket::new(), RecoveryPhrase::generate());
    for index in 0..3 {
        assert_eq!(append_plaintext(&source.open_device().await, &[index]).await, u64::from(index));
    }
    let bucket = TestBucket { network: NetworkId([2; 32]), ..source.copy_bucket() };
    bucket.set_policy(&Policy { readers: vec![get_public_key(&phrase)], ..Policy::default() });
    bucket.open_device().await.vault.share_file_key().await.unwrap();
    for index in 0..3 {
        assert_eq!(read_plaintext(&bucket, &phrase, index.into()).await, [index]);
    }
}

#[tokio::test]
async fn owner_reads_an_unshared_bucket_whose_key_entry_is_lost() {
    let bucket = TestBucket::new();
    bucket.open_device().await.vault.write_file(&parse_path("note"), "text", None).await.unwrap();
    bucket.entries.lock()[0].blob.clear();
    assert_eq!(bucket.copy_bucket().open_device().await.read_remote("note").await, b"text");
}

#[tokio::test]
async fn next_blob_shares_the_key_of_a_private_one() {
    let (bucket, phrase) = (TestBucket::new(), RecoveryPhrase::generate());
    bucket.set_policy(&Policy { readers: vec![get_public_key(&phrase)], ..Policy::default() });
    let owner = bucket.open_device().await;
    owner.log.set_offline(true);
    let blob = owner.vault.encrypt_blob(b"private").await.unwrap().blob;
    owner.log.set_offline(false);
    let sequence = owner.log.append_blob(blob).await.unwrap();
    append_plaintext(&owner, b"next").await;
    assert_eq!(read_plaintext(&bucket, &phrase, sequence).await, b"private");
}

#[tokio::test]
async fn link_of_a_blob_from_another_log_hides_no_file() {
    let bucket = TestBucket::new();
    let owner = bucket.open_device().await;
    owner.vault.write_file(&parse_path("note"), "text", None).await.unwrap();
    let mut keyring = Keyring::new(&Keys::derive(&bucket.phrase), &bucket.get_access());
    keyring.apply_entry(&bucket.entries.lock()[0]);
    // Version 2 gave blobs a link. This one says that the log has no metadata.
    let link = Link { range: 0..bucket.entries.lock().len() as u64, ..Link::default() };
    let blob = keyring.encrypt_entry(link, BodyKind::Blob { recipients: Vec::new(), is_private: true }, b"blob");
    owner.log.append_blob(blob.unwrap()).await.unwrap();
    assert_eq!(bucket.open_device().await.list_remote().await, ["note"]);
}
