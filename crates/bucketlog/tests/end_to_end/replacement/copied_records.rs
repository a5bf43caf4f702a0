//! An import makes no record privileged that a guest has copied from another guest.

use bucketlog_proof::encode;
use bucketlog_vault::files::{EntryLog, Timestamp};
use bucketlog_vault::{Keys, RecoveryPhrase};
use bucketlog_vault_core::envelope::{BodyKind, Link, compress_bytes};
use bucketlog_vault_core::keyring::Keyring;
use bucketlog_vault_core::record::{Operation, Record};
use bucketlog_vault_core::replica::StoredEntry;
use futures::TryStreamExt;

use super::put_file;
use crate::audits::create_client;
use crate::harness::{Owner, TestCluster, User, block_on};

const REFUSAL: &str = "may have another key's signature";

/// Returns the owner and the number of an old version of `note`, which a writer's copy of a deleter's record discards.
/// The archives `before` and `after` surround that copy. With `hides_key`, the writer has not shared its file key yet.
fn append_copied_record(cluster: &TestCluster, hides_key: bool) -> (User, String) {
    let Owner { user, phrase, .. } = cluster.create_owner();
    let [deleter, writer] = [(); 2].map(|()| Keys::derive(&RecoveryPhrase::generate()));
    user.get_json(&["grant", &deleter.signing_key().public_key().to_string(), "--delete"]);
    user.get_json(&["grant", &writer.signing_key().public_key().to_string()]);
    put_file(&user, "note", "first");
    let version = user.get_json(&["export", "before"])["size"].as_u64().unwrap() - 1;
    put_file(&user, "note", "second");
    let log_size = user.get_json(&["export", "before"])["size"].as_u64().unwrap();
    block_on(async {
        let access = Keys::derive(&phrase.parse().unwrap()).derive_owner_access();
        let bucket = create_client(cluster).open_bucket(access.bucket(), writer.signing_key()).await.unwrap();
        let entries: Vec<_> = bucket.read_entries(0..log_size).try_collect().await.unwrap();
        let mut keyring = Keyring::new(&writer, &access);
        entries.iter().for_each(|entry| keyring.apply_entry(entry));
        if hides_key {
            let blob = keyring.encrypt_full_share(Link::default()).unwrap();
            keyring.apply_entry(&StoredEntry { blob, ..entries.last().unwrap().clone() });
        }
        let operations = vec![Operation::DiscardVersions { path: "note".parse().unwrap(), log_size, keep_count: 0 }];
        let mut record = Record { device: 1, time: Timestamp::default(), operations };
        record.sign_if_privileged(deleter.signing_key());
        let (kind, body) = (BodyKind::Record { parts: Vec::new() }, compress_bytes(&encode(&record)));
        bucket.append(keyring.encrypt_entry(Link::default(), kind, &body).unwrap()).await.unwrap();
    });
    user.get_json(&["export", "after"]);
    (user, version.to_string())
}

#[test]
fn import_refuses_a_copied_record_until_a_collection_has_replaced_it() {
    let cluster = TestCluster::start_minimal();
    for hides_key in [false, true] {
        let (user, version) = append_copied_record(&cluster, hides_key);
        user.assert_failure(&["import", "after"], b"", 1, REFUSAL);
        user.assert_failure(&["import", "before"], b"", 1, REFUSAL);
        user.get_json(&["gc"]);
        user.get_json(&["export", "collected"]);
        user.get_json(&["import", "collected"]);
        assert_eq!(user.get_stdout(&["get", "note", "-", "--version", &version], b""), b"first");
    }
}

#[test]
fn import_of_a_deleted_bucket_can_omit_a_copied_record() {
    let cluster = TestCluster::start_minimal();
    let (user, version) = append_copied_record(&cluster, false);
    user.get_json(&["delete-bucket", user.get_json(&["export", "after"])["bucket"].as_str().unwrap(), "--current"]);
    user.assert_failure(&["import", "after"], b"", 1, REFUSAL);
    user.get_json(&["import", "after", "--allow-missing"]);
    assert_eq!(user.get_stdout(&["get", "note", "-", "--version", &version], b""), b"first");
}
