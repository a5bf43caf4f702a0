//! Incorrect entries of a granted writer must hide nothing from other devices, and make their `gc` delete nothing.

use bucketlog_proof::{Policy, encode};
use bucketlog_vault::files::{Author, Content, EditId, EntryLog, GarbageOptions, Node, Timestamp, VaultPath};
use bucketlog_vault::{Keys, RecoveryPhrase};
use bucketlog_vault_core::catalog::ChunkLocation;
use bucketlog_vault_core::envelope::{BodyKind, Link, PACK_BYTES, compress_bytes};
use bucketlog_vault_core::keyring::Keyring;
use bucketlog_vault_core::record::{
    Compaction, OWN_RECORD, Operation, OutlinePage, PageReference, Record, RecordOutline, Snapshot, hash_chunk,
};

use crate::documents::{flush_queue, open_note, read_texts};
use crate::queue::save_note;
use crate::support::{Device, MIB, TestBucket, generate_bytes, parse_path};

/// A granted key whose software appends arbitrary entries.
struct Guest {
    keys: Keys,
    device: Device,
}

impl Guest {
    /// Returns `COUNT` guests, after granting them and no other key the default access.
    async fn invite<const COUNT: usize>(bucket: &TestBucket) -> [Self; COUNT] {
        let mut guests = Vec::new();
        for phrase in (0..COUNT).map(|_| RecoveryPhrase::generate()) {
            let device = bucket.open_device_with(&phrase, tempfile::tempdir().unwrap()).await;
            guests.push(Self { keys: Keys::derive(&phrase), device });
        }
        let writers = guests.iter().map(|guest| guest.keys.signing_key().public_key()).collect();
        bucket.set_policy(&Policy { writers, ..Policy::default() });
        guests.try_into().ok().unwrap()
    }

    fn load_keyring(&self, bucket: &TestBucket) -> Keyring {
        let mut keyring = Keyring::new(&self.keys, &bucket.get_access());
        bucket.entries.lock().iter().for_each(|entry| keyring.apply_entry(entry));
        keyring
    }

    async fn append_entry(&self, keyring: &Keyring, link: Link, body_kind: BodyKind, body: &[u8]) -> u64 {
        self.device.log.append_blob(keyring.encrypt_entry(link, body_kind, body).unwrap()).await.unwrap()
    }

    async fn append_record(&self, keyring: &Keyring, link: Link, operations: Vec<Operation>) {
        let mut record = Record { device: 1, time: Timestamp::default(), operations };
        record.sign_if_privileged(self.keys.signing_key());
        self.append_entry(keyring, link, BodyKind::Record { parts: Vec::new() }, &compress_bytes(&encode(&record)))
            .await;
    }

    /// A snapshot without the edit table, as release d96856e writes it, drops the table on all devices.
    async fn drop_edit_table(&self, bucket: &TestBucket) {
        let snapshot = Snapshot {
            log_size: bucket.entries.lock().len() as u64,
            key_entries: Vec::new(),
            pages: Vec::new(),
            byte_count: 0,
            previous_compaction: None,
            outline_pages: Vec::new(),
            compaction: None,
        };
        let operations = vec![Operation::Snapshot(Box::new(snapshot))];
        self.append_record(&self.load_keyring(bucket), Link::default(), operations).await;
    }
}

/// Saves two versions of `file`, and returns their numbers and contents.
async fn save_two_versions(device: &Device) -> Vec<(u64, Vec<u8>)> {
    let (mut versions, mut base) = (Vec::new(), None);
    for text in [100_000, 100_001].map(generate_bytes) {
        let version = device.vault.write_file(&parse_path("file"), text.clone(), base).await.unwrap().version;
        base = Some(version);
        versions.push((version.number, text));
    }
    versions
}

async fn assert_versions(device: &Device, versions: &[(u64, Vec<u8>)], case: &str) {
    let path = parse_path("file");
    assert!(device.vault.read_file(&path, None).await.is_ok_and(|actual| actual == versions[1].1), "{case}");
    for (version, text) in versions {
        assert!(device.vault.read_file(&path, Some(*version)).await.is_ok_and(|actual| actual == *text), "{case}");
    }
}

/// Returns a copy of `bucket` as an import makes it.
fn import_bucket(bucket: &TestBucket) -> TestBucket {
    let copy = TestBucket { phrase: bucket.phrase.clone(), ..TestBucket::new() };
    *copy.entries.lock() = bucket.entries.lock().clone();
    for entry in copy.entries.lock().iter_mut().filter(|entry| entry.author != Author::Owner) {
        entry.author = Author::Unknown;
    }
    copy
}

#[tokio::test]
async fn devices_see_and_collection_keeps_every_version_whatever_a_guest_appends() {
    for case in ["discard", "close", "false location", "false pack", "false page", "link", "snapshot", "compaction"] {
        let bucket = TestBucket::new();
        let ([guest, other_guest], owner) = (Guest::invite(&bucket).await, bucket.open_device().await);
        other_guest.device.vault.write_file(&parse_path("early"), "text", None).await.unwrap();
        let versions = save_two_versions(&owner).await;
        let blob = owner.log.append_blob("appended".into()).await.unwrap();

        let (keyring, chunks) = (guest.load_keyring(&bucket), vec![(hash_chunk(&versions[0].1), 100_000)]);
        let outlines = vec![RecordOutline { sequence: versions[1].0, chunk: chunks[0], record: Vec::new() }];
        let page = compress_bytes(&encode(&OutlinePage { earlier_pages: Vec::new(), link: Link::default(), outlines }));
        let outline_page = guest.append_entry(&keyring, Link::default(), BodyKind::Page, &page).await;
        let pack = guest.append_entry(&keyring, Link::default(), BodyKind::Pack, &compress_bytes(&[0; 100_000])).await;
        let record = pack + 1;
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
            outline_pages: vec![outline_page],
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
        guest.append_record(&keyring, Link::default(), vec![operation]).await;
        guest.append_record(&keyring, link, Vec::new()).await;

        for device in [other_guest.device, bucket.open_device().await, import_bucket(&bucket).open_device().await] {
            assert_versions(&device, &versions, case).await;
        }
        let options = GarbageOptions { includes_unfinished: true, ..GarbageOptions::default() };
        bucket.open_device().await.vault.collect_garbage(&options).await.unwrap();
        assert_eq!(bucket.entries.lock()[blob as usize].blob, "appended", "{case}");
        assert_versions(&bucket.open_device().await, &versions, case).await;
    }
}

#[tokio::test]
async fn devices_see_and_collection_keeps_every_version_whatever_a_former_deleter_signs() {
    let cases = ["compaction after the revocation", "compaction before the revocation", "false packs"];
    for (case, reports_policy_hash) in itertools::iproduct!(cases, [false, true]) {
        let bucket = TestBucket::new();
        let [guest] = Guest::invite(&bucket).await;
        let writers = vec![guest.keys.signing_key().public_key()];
        bucket.set_policy(&Policy { writers: writers.clone(), deleters: writers.clone(), ..Policy::default() });
        let versions = save_two_versions(&bucket.open_device().await).await;
        let keyring = guest.load_keyring(&bucket);
        bucket.set_policy(&Policy { writers, ..Policy::default() });

        let record = bucket.entries.lock().len() as u64;
        let log_size = if case == "compaction before the revocation" { record - 1 } else { record };
        let obsolete_records = Vec::from_iter(Some(versions[0].0..versions[1].0 + 1));
        let snapshot = Snapshot {
            log_size,
            key_entries: keyring.list_key_entries(),
            pages: Vec::new(),
            byte_count: 0,
            previous_compaction: None,
            outline_pages: Vec::new(),
            compaction: Some(Compaction { history_pages: Vec::new(), obsolete_records, obsolete_pages: Vec::new() }),
        };
        // The link lists the grant, its key entry and the false record, and omits the revocation.
        let mut link = Link { range: 0..record + 1, runs: vec![0..3, record..record + 1], ..Link::default() };
        let operations = if case == "false packs" {
            (3..record).map(|sequence| Operation::IndexPack { sequence, chunks: Vec::new() }).collect()
        } else {
            link.compaction = Some(snapshot.to_pointer(record));
            vec![Operation::Snapshot(snapshot.into())]
        };
        guest.append_record(&keyring, Link::default(), operations).await;
        guest.append_record(&keyring, link, Vec::new()).await;

        let [reader, collector] = [bucket.open_device().await, bucket.open_device().await];
        for device in [&reader, &collector] {
            device.log.control.send_modify(|control| control.reports_policy_hash = reports_policy_hash);
        }
        assert_versions(&reader, &versions, case).await;
        collector.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
        assert_versions(&bucket.open_device().await, &versions, case).await;
    }
}

#[tokio::test]
async fn compaction_stays_valid_after_its_signer_is_revoked() {
    let (bucket, phrase) = (TestBucket::new(), RecoveryPhrase::generate());
    let writers = vec![Keys::derive(&phrase).signing_key().public_key()];
    bucket.set_policy(&Policy { writers: writers.clone(), deleters: writers, ..Policy::default() });
    let guest = bucket.open_device_with(&phrase, tempfile::tempdir().unwrap()).await;
    let record = guest.vault.write_file(&parse_path("file"), "text", None).await.unwrap().version.number;
    guest.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    assert!(bucket.entries.lock()[record as usize].blob.is_empty());
    bucket.set_policy(&Policy::default());

    let owner = bucket.open_device().await;
    owner.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    assert_eq!(owner.vault.list_history(&parse_path("file")).await.unwrap().len(), 1);
    assert_eq!(owner.read_remote("file").await, b"text");
}

#[tokio::test]
async fn key_that_a_guest_withholds_from_the_owner_is_not_used() {
    let bucket = TestBucket::new();
    let [guest, writer] = Guest::invite(&bucket).await;
    let first_keyring = Keyring::new(&guest.keys, &bucket.get_access());
    let blob = guest.load_keyring(&bucket).encrypt_share(Link::default()).unwrap().unwrap();
    let (mut share, owner) = (first_keyring.decrypt_entry(0, &blob).unwrap().1, bucket.get_access().owner);
    // The owner's sealed key follows its public key.
    let offset = share.windows(32).position(|window| window == owner.0).unwrap();
    share[offset + 100] ^= 1;
    let blob = first_keyring.encrypt_with_first_key(Link::default(), BodyKind::Keys, &share);
    guest.device.log.append_blob(blob).await.unwrap();

    let versions = save_two_versions(&writer.device).await;
    assert_versions(&bucket.open_device().await, &versions, "owner").await;
}

#[tokio::test]
async fn record_that_lists_other_entries_as_its_parts_gets_none_deleted() {
    let bucket = TestBucket::new();
    let [guest] = Guest::invite(&bucket).await;
    let (versions, key_entry) = (save_two_versions(&guest.device).await, 1);
    let keyring = guest.load_keyring(&bucket);
    let share_length = keyring.decrypt_entry(0, &bucket.entries.lock()[key_entry].blob).unwrap().1.len() as u32;
    let record = compress_bytes(&encode(&Record { device: 1, time: Timestamp::default(), operations: Vec::new() }));
    let skippable_frame_header = [0x184d_2a50, share_length].map(u32::to_le_bytes).concat();
    let part =
        guest.append_entry(&keyring, Link::default(), BodyKind::Part, &[record, skippable_frame_header].concat()).await;
    guest.append_entry(&keyring, Link::default(), BodyKind::Record { parts: vec![part, key_entry as u64] }, &[]).await;

    bucket.open_device().await.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
    assert_versions(&bucket.open_device().await, &versions, "after gc").await;
}

#[tokio::test]
async fn owners_record_that_a_guest_copies_into_an_import_is_not_privileged() {
    let bucket = TestBucket::new();
    let ([guest], owner) = (Guest::invite(&bucket).await, bucket.open_device().await);
    let versions = save_two_versions(&owner).await;
    let exported = bucket.entries.lock().clone();
    // It stops after the record that discards the versions, which a later step would delete.
    owner.log.fail_after(1);
    owner.vault.collect_garbage(&GarbageOptions { keep_count: Some(0), ..Default::default() }).await.unwrap_err();
    let discard = bucket.entries.lock()[exported.len()].blob.clone();
    *bucket.entries.lock() = exported;
    guest.device.log.append_blob(discard).await.unwrap();
    assert_versions(&bucket.open_device().await, &versions, "after the copy").await;
}

#[tokio::test]
async fn edit_is_saved_after_a_guest_has_claimed_a_later_one_of_its_editor() {
    let (bucket, path) = (TestBucket::new(), parse_path("note"));
    let ([guest], owner) = (Guest::invite(&bucket).await, bucket.open_device().await);
    let mut note = owner.vault.create_document(&path);
    note.queue_contents("first").await.unwrap();
    owner.vault.flush_queue().await.unwrap();
    let edit = owner.vault.list_history(&path).await.unwrap()[0].1.edit.map(|edit| EditId { index: u64::MAX, ..edit });
    let node = Node { content: Content::File { size: 0, chunks: Vec::new() }, mode: 0, modified: Timestamp::default() };
    let write = Operation::Write { path, base: None, node, locations: Vec::new(), edit };
    guest.append_record(&guest.load_keyring(&bucket), Link::default(), vec![write]).await;

    note.queue_contents("second").await.unwrap();
    assert!(owner.vault.flush_queue().await.unwrap()[0].result.is_ok());
    assert_eq!(bucket.open_device().await.read_remote("note").await, b"second");
}

#[tokio::test]
async fn false_location_that_precedes_the_true_one_leaves_the_file_readable() {
    for is_in_same_pack in [false, true] {
        let (bucket, path, contents) = (TestBucket::new(), parse_path("file"), generate_bytes(100_000));
        let ([guest], owner) = (Guest::invite(&bucket).await, bucket.open_device().await);
        owner.vault.write_file(&parse_path("early"), "text", None).await.unwrap();
        let keyring = guest.load_keyring(&bucket);
        let index_last_entry = async || {
            let sequence = bucket.entries.lock().len() as u64 - 1;
            let chunks = vec![(hash_chunk(b"x"), 1), (hash_chunk(&contents), 100_000)];
            guest.append_record(&keyring, Link::default(), vec![Operation::IndexPack { sequence, chunks }]).await;
        };
        let write = owner.vault.write_file(&path, contents.clone(), None);
        if is_in_same_pack {
            owner.log.pause_after(1);
            let interleave = async {
                owner.log.wait_until_paused().await;
                index_last_entry().await;
                owner.log.resume();
            };
            tokio::join!(write, interleave).0.unwrap();
        } else {
            guest.append_entry(&keyring, Link::default(), BodyKind::Pack, &compress_bytes(&[0; 100_001])).await;
            index_last_entry().await;
            owner.vault.refresh().await.unwrap();
            write.await.unwrap();
        }
        for _ in 0..2 {
            let device = bucket.open_device().await;
            assert!(std::fs::read(device.get_path_as("file", "copy").await).unwrap() == contents, "{is_in_same_pack}");
            assert!(bucket.open_device().await.read_remote("file").await == contents, "{is_in_same_pack}");
            bucket.open_device().await.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn new_device_skips_a_guests_packs_and_uses_its_snapshots_once_it_may_delete() {
    let bucket = TestBucket::new();
    let ([guest], mut base) = (Guest::invite(&bucket).await, None);
    guest.device.vault.write_file(&parse_path("video"), generate_bytes(20 * MIB), None).await.unwrap();
    for _ in 0..500 {
        base =
            Some(guest.device.vault.write_file(&parse_path("note"), generate_bytes(4096), base).await.unwrap().version);
    }
    let count_listing_bytes = async || {
        let device = bucket.open_device().await;
        device.log.control.send_modify(|control| control.reports_policy_hash = true);
        assert_eq!(device.list_remote().await, ["note", "video"]);
        device.log.control.borrow().read_bytes
    };
    assert!((2 * MIB..3 * MIB).contains(&count_listing_bytes().await));
    let writers = vec![guest.keys.signing_key().public_key()];
    bucket.set_policy(&Policy { writers: writers.clone(), deleters: writers, ..Policy::default() });
    assert!(count_listing_bytes().await < MIB / 2);
}

#[tokio::test]
async fn editor_keeps_a_revert_after_the_edit_table_is_dropped() {
    for (first_edit, is_saved, keep_count) in [
        (Some("closed"), true, None),
        (Some("closed"), true, Some(0)),
        (None, true, None),
        (None, true, Some(0)),
        (Some("closed"), false, None),
    ] {
        let (bucket, path) = (TestBucket::new(), parse_path("note"));
        let ([guest], laptop) = (Guest::invite(&bucket).await, bucket.open_device().await);
        let phone = bucket.open_device().await;
        save_note(&laptop, "open").await;
        let mut note = open_note(&laptop).await;
        match first_edit {
            Some(text) => note.queue_contents(text).await.unwrap(),
            None => note.queue_removal().await.unwrap(),
        }
        if is_saved {
            flush_queue(&laptop).await;
        }
        for text in ["phone", "open"] {
            save_note(&phone, text).await;
        }
        phone.vault.collect_garbage(&GarbageOptions { path, keep_count, ..Default::default() }).await.unwrap();
        guest.drop_edit_table(&bucket).await;
        laptop.vault.refresh().await.unwrap();
        note.queue_contents("done").await.unwrap();
        flush_queue(&laptop).await;
        let expected = if is_saved { &["done", "open"][..] } else { &["done"] };
        assert_eq!(read_texts(&bucket).await, expected, "{first_edit:?}, keep_count {keep_count:?}");
    }
}

/// Release d96856e applies the first record. A repeated one would give the contents another version number.
#[tokio::test(start_paused = true)]
async fn edit_that_has_not_seen_the_edit_table_dropped_applies_in_its_first_record() {
    let bucket = TestBucket::new();
    let ([guest], laptop) = (Guest::invite(&bucket).await, bucket.open_device().await);
    save_note(&laptop, "first").await;
    open_note(&laptop).await.queue_contents("second").await.unwrap();
    guest.device.log.append_blob("appended".into()).await.unwrap();
    guest.drop_edit_table(&bucket).await;
    let sequence = bucket.entries.lock().len() as u64;
    flush_queue(&laptop).await;
    assert_eq!(laptop.vault.read_versioned_file(&parse_path("note"), None).await.unwrap().1.number, sequence);
}

#[tokio::test]
async fn collection_of_unfinished_uploads_deletes_an_unlisted_part_of_full_length() {
    let bucket = TestBucket::new();
    let ([guest], owner) = (Guest::invite(&bucket).await, bucket.open_device().await);
    save_note(&owner, "text").await;
    let (keyring, body) = (guest.load_keyring(&bucket), generate_bytes(PACK_BYTES));
    let part = guest.append_entry(&keyring, Link::default(), BodyKind::Part, &body).await;
    for includes_unfinished in [false, true] {
        owner.vault.collect_garbage(&GarbageOptions { includes_unfinished, ..Default::default() }).await.unwrap();
        assert_eq!(bucket.entries.lock()[part as usize].blob.is_empty(), includes_unfinished);
    }
}

/// Release d96856e writes such records.
#[tokio::test]
async fn inline_chunk_of_a_long_record_is_readable_and_survives_a_collection() {
    for padding in [vec![0; 2 * MIB], generate_bytes(2 * MIB)] {
        let bucket = TestBucket::new();
        let ([guest], owner) = (Guest::invite(&bucket).await, bucket.open_device().await);
        owner.vault.write_file(&parse_path("other"), "other", None).await.unwrap();
        let content = Content::File { size: 4, chunks: vec![hash_chunk(b"text")] };
        let node = Node { content, mode: 0o600, modified: Timestamp::default() };
        let locations = vec![ChunkLocation { pack: OWN_RECORD, offset: 0, length: 4 }];
        let write = Operation::Write { path: parse_path("plan"), base: None, node, locations, edit: None };
        let operations = vec![write, Operation::InlineChunk(b"text".into()), Operation::InlineChunk(padding)];
        let frame = compress_bytes(&encode(&Record { device: 1, time: Timestamp::default(), operations }));
        let (keyring, mut pieces, mut parts) = (guest.load_keyring(&bucket), frame.chunks(PACK_BYTES), Vec::new());
        let last_piece = pieces.next_back().unwrap();
        for piece in pieces {
            parts.push(guest.append_entry(&keyring, Link::default(), BodyKind::Part, piece).await);
        }
        guest.append_entry(&keyring, Link::default(), BodyKind::Record { parts }, last_piece).await;
        assert_eq!(owner.read_remote("plan").await, b"text");
        owner.vault.collect_garbage(&GarbageOptions::default()).await.unwrap();
        assert_eq!(bucket.open_device().await.read_remote("plan").await, b"text");
    }
}
