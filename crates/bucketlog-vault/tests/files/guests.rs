//! Incorrect entries of a granted writer must not make the owner's `gc` delete anything.

use bucketlog_proof::{Policy, encode};
use bucketlog_vault::files::{EntryLog, GarbageOptions, Timestamp, VaultPath};
use bucketlog_vault::{Keys, RecoveryPhrase};
use bucketlog_vault_core::envelope::{BodyKind, Link, compress_bytes};
use bucketlog_vault_core::keyring::Keyring;
use bucketlog_vault_core::record::{Compaction, Operation, PageReference, Record, RecordOutline, Snapshot, hash_chunk};

use crate::support::{TestBucket, generate_bytes, parse_path};

#[tokio::test]
async fn collection_keeps_every_version_whatever_a_guest_appends() {
    for case in ["discard", "close", "false location", "false pack", "false page", "link", "snapshot", "compaction"] {
        let (bucket, guest, path) = (TestBucket::new(), Keys::derive(&RecoveryPhrase::generate()), parse_path("file"));
        bucket.set_policy(&Policy { writers: vec![guest.signing_key().public_key()], ..Policy::default() });
        let (owner, texts) = (bucket.open_device().await, [100_000, 100_001].map(generate_bytes));
        let first = owner.vault.write_file(&path, texts[0].clone(), None).await.unwrap().version;
        let second = owner.vault.write_file(&path, texts[1].clone(), Some(first)).await.unwrap().version;
        let blob = owner.log.append_blob("appended".into()).await.unwrap();

        let mut keyring = Keyring::new(&guest, &bucket.get_access());
        bucket.entries.lock().iter().for_each(|entry| keyring.apply_entry(entry));
        let append_entry = async |link, body_kind, body: &[u8]| {
            owner.log.append_blob(keyring.encrypt_entry(link, body_kind, &compress_bytes(body)).unwrap()).await.unwrap()
        };
        let pack = append_entry(Link::default(), BodyKind::Pack, &[0; 100_000]).await;
        let (chunks, record) = (vec![(hash_chunk(&texts[0]), 100_000)], pack + 1);
        let everything = Vec::from_iter(Some(0..record));
        let compaction =
            Compaction { history_pages: Vec::new(), obsolete_records: everything.clone(), obsolete_pages: Vec::new() };
        let snapshot = Snapshot {
            log_size: record,
            key_entries: keyring.list_key_entries(),
            pages: Vec::from_iter(
                (case == "false page").then_some(PageReference { sequence: blob, hash: chunks[0].0 }),
            ),
            byte_count: 0,
            previous_compaction: None,
            outlines: vec![RecordOutline { sequence: second, chunk: chunks[0], record: Vec::new() }],
            earlier_records: Vec::new(),
            compaction: (case == "compaction").then_some(compaction),
        };
        let pointer = Some(snapshot.to_pointer(record));
        let false_link =
            Link { range: 0..record + 1, runs: Vec::from_iter(Some(record..record + 1)), ..Link::default() };
        let (operation, link) = match case {
            "discard" => (
                Operation::DiscardVersions { path: VaultPath::default(), log_size: record, keep_count: 0 },
                Link::default(),
            ),
            "close" => (Operation::CloseEntries { ranges: everything }, Link::default()),
            "false location" => (Operation::IndexPack { sequence: pack, chunks }, Link::default()),
            "false pack" => (Operation::IndexPack { sequence: blob, chunks: Vec::new() }, Link::default()),
            "link" => (Operation::AddReserve { sequence: blob }, false_link),
            _ => (
                Operation::Snapshot(snapshot.into()),
                Link { snapshot: pointer.clone(), compaction: pointer, ..false_link },
            ),
        };
        for (operations, link) in [(vec![operation], Link::default()), (Vec::new(), link)] {
            let mut record = Record { device: 1, time: Timestamp::default(), operations };
            record.sign_if_privileged(guest.signing_key());
            append_entry(link, BodyKind::Record { parts: Vec::new() }, &encode(&record)).await;
        }

        let options = GarbageOptions { includes_unfinished: true, ..GarbageOptions::default() };
        bucket.open_device().await.vault.collect_garbage(&options).await.unwrap();
        assert_eq!(bucket.entries.lock()[blob as usize].blob, "appended", "{case}");
        let device = bucket.open_device().await;
        for (version, text) in [first, second].into_iter().zip(texts) {
            assert!(device.vault.read_file(&path, Some(version)).await.is_ok_and(|actual| actual == text), "{case}");
        }
    }
}

#[tokio::test]
async fn collection_keeps_every_version_whatever_a_former_deleter_signs() {
    let cases = ["compaction after the revocation", "compaction before the revocation", "false packs"];
    for (case, reports_policy_hash) in itertools::iproduct!(cases, [false, true]) {
        let (bucket, guest, path) = (TestBucket::new(), Keys::derive(&RecoveryPhrase::generate()), parse_path("file"));
        let writers = vec![guest.signing_key().public_key()];
        bucket.set_policy(&Policy { writers: writers.clone(), deleters: writers.clone(), ..Policy::default() });
        let (owner, texts) = (bucket.open_device().await, [100_000, 100_001].map(generate_bytes));
        let first = owner.vault.write_file(&path, texts[0].clone(), None).await.unwrap().version;
        let second = owner.vault.write_file(&path, texts[1].clone(), Some(first)).await.unwrap().version;
        let mut keyring = Keyring::new(&guest, &bucket.get_access());
        bucket.entries.lock().iter().for_each(|entry| keyring.apply_entry(entry));
        bucket.set_policy(&Policy { writers, ..Policy::default() });

        let record = bucket.entries.lock().len() as u64;
        let log_size = if case == "compaction before the revocation" { record - 1 } else { record };
        let obsolete_records = Vec::from_iter(Some(first..second + 1));
        let snapshot = Snapshot {
            log_size,
            key_entries: keyring.list_key_entries(),
            pages: Vec::new(),
            byte_count: 0,
            previous_compaction: None,
            outlines: Vec::new(),
            earlier_records: Vec::new(),
            compaction: Some(Compaction { history_pages: Vec::new(), obsolete_records, obsolete_pages: Vec::new() }),
        };
        // The link lists the grant, its key entry and the false record, and omits the revocation.
        let mut link = Link { range: 0..record + 1, runs: vec![0..2, record..record + 1], ..Link::default() };
        let operations = if case == "false packs" {
            (2..record).map(|sequence| Operation::IndexPack { sequence, chunks: Vec::new() }).collect()
        } else {
            link.compaction = Some(snapshot.to_pointer(record));
            vec![Operation::Snapshot(snapshot.into())]
        };
        for (operations, link) in [(operations, Link::default()), (Vec::new(), link)] {
            let mut record = Record { device: 1, time: Timestamp::default(), operations };
            record.sign_if_privileged(guest.signing_key());
            let body = compress_bytes(&encode(&record));
            let blob = keyring.encrypt_entry(link, BodyKind::Record { parts: Vec::new() }, &body).unwrap();
            owner.log.append_blob(blob).await.unwrap();
        }

        let collector = bucket.open_device().await;
        collector.log.control.send_modify(|control| control.reports_policy_hash = reports_policy_hash);
        collector.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
        let device = bucket.open_device().await;
        for (version, text) in [first, second].into_iter().zip(texts) {
            assert!(device.vault.read_file(&path, Some(version)).await.is_ok_and(|actual| actual == text), "{case}");
        }
    }
}

#[tokio::test]
async fn compaction_stays_valid_after_its_signer_is_revoked() {
    let (bucket, phrase) = (TestBucket::new(), RecoveryPhrase::generate());
    let writers = vec![Keys::derive(&phrase).signing_key().public_key()];
    bucket.set_policy(&Policy { writers: writers.clone(), deleters: writers, ..Policy::default() });
    let guest = bucket.open_device_with(&phrase, tempfile::tempdir().unwrap()).await;
    let record = guest.vault.write_file(&parse_path("file"), "text", None).await.unwrap().version;
    guest.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    assert!(bucket.entries.lock()[record as usize].blob.is_empty());
    bucket.set_policy(&Policy::default());

    let owner = bucket.open_device().await;
    owner.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    assert_eq!(owner.vault.list_history(&parse_path("file")).await.unwrap().len(), 1);
    assert_eq!(owner.read_remote("file").await, b"text");
}
