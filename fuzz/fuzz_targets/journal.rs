//! Opens a store whose journal was edited. It must not panic, and must return no entry that was not written.

#![no_main]

#[expect(dead_code, reason = "the target uses only the header's encoding")]
#[path = "../../crates/bucketlog-store/src/journal/frame.rs"]
mod frame;

use std::ffi::OsString;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;

use arbitrary::Arbitrary;
use bucketlog_fuzz::replicas::Replicas;
use bucketlog_fuzz::{Edit, NETWORK, RECORD, apply_edits, sign_entry};
use bucketlog_proof::Entry;
use bucketlog_protocol::api::{prove_entry, read_range};
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_store::{OpenError, Store, StoreConfig};
use frame::{HEADER_BYTES, Header};

const ENTRY_COUNT: u8 = 8;
const IDENTITY_PATH: &str = "identity";
const SEGMENT_PATH: &str = "journal/0000000000000000.segment";
/// The location of the disk's secret in the identity file.
const SECRET_RANGE: Range<usize> = 68..100;

/// Edits one record. With `is_checksum_valid`, the record keeps its length, and the edit reaches its decoder.
#[derive(Arbitrary, Debug)]
struct RecordEdit {
    record: u8,
    edits: Vec<Edit>,
    is_checksum_valid: bool,
}

struct Template {
    identity: Vec<u8>,
    segment: Vec<u8>,
    /// The same segment after compaction.
    compacted: Vec<u8>,
    compacted_name: OsString,
    seed: u64,
    /// The position and header of each record.
    records: Vec<(usize, Header)>,
    entries: Vec<Entry>,
}

static TEMPLATE: LazyLock<Template> = LazyLock::new(build_template);

libfuzzer_sys::fuzz_target!(|input: (u16, Vec<RecordEdit>, Option<Vec<Edit>>)| {
    let (truncated_bytes, record_edits, compacted_edits) = input;
    let Template { identity, segment, seed, records, .. } = &*TEMPLATE;
    let mut segment = segment.clone();
    for RecordEdit { record, edits, is_checksum_valid } in &record_edits {
        let (position, header) = records[usize::from(*record) % records.len()];
        let range = position..position + header.get_record_length();
        let mut bytes = segment[range.clone()].to_vec();
        apply_edits(&mut bytes, edits);
        bytes.resize(range.len(), 0);
        if *is_checksum_valid {
            let header = Header::new(header.kind, &bytes[HEADER_BYTES..]).to_bytes(*seed, position as u64);
            bytes[..HEADER_BYTES].copy_from_slice(&header);
        }
        segment[range].copy_from_slice(&bytes);
    }
    segment.truncate(segment.len().saturating_sub(truncated_bytes.into()));
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("journal")).unwrap();
    fs::write(directory.path().join(IDENTITY_PATH), identity).unwrap();
    fs::write(directory.path().join(SEGMENT_PATH), segment).unwrap();
    if let Some(edits) = &compacted_edits {
        // The compacted file takes the place of the original.
        let mut bytes = TEMPLATE.compacted.clone();
        apply_edits(&mut bytes, edits);
        fs::write(directory.path().join("journal").join(&TEMPLATE.compacted_name), bytes).unwrap();
    }

    let store = open_store(directory.path(), 0);
    if record_edits.iter().any(|edit| edit.is_checksum_valid) {
        // A record with a valid checksum may say anything, so any result but a panic is correct.
        let _ = store.map(|store| read_entries(&store));
    } else if let Ok(entries) = read_entries(&store.unwrap()) {
        assert!(TEMPLATE.entries.starts_with(&entries), "{entries:?}");
        let is_edited = truncated_bytes > 0 || !record_edits.is_empty() || compacted_edits.is_some();
        assert!(is_edited || entries == TEMPLATE.entries);
    }
});

fn open_store(directory: &Path, index: usize) -> Result<Store, OpenError> {
    let config = StoreConfig::new(directory, NETWORK, RECORD.primaries.0[index]);
    Store::open(StoreConfig { zero_fill_bytes: 0, min_free_bytes: 0, ..config })
}

fn read_entries(store: &Store) -> Result<Vec<Entry>, StorageError> {
    let Some(state) = store.load_bucket(&RECORD.bucket)? else { return Ok(Vec::new()) };
    for staged in state.pending.iter().flat_map(|pending| pending.list_staged().to_vec()) {
        store.read_staged(staged)?;
    }
    if let Some(last_sequence) = state.checkpoint.size.checked_sub(1) {
        prove_entry(store, &RECORD.bucket, last_sequence, state.checkpoint.size)?;
    }
    Ok(read_range(store, &RECORD.bucket, 0, u64::MAX)?.range.map_or_else(Vec::new, |range| range.entries))
}

/// Returns the journal of a primary that saved `ENTRY_COUNT` entries, sealed an anchor and proposed one more entry.
fn build_template() -> Template {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let stores = [0, 1, 2].map(|index| open_store(directories[index].path(), index).unwrap());
    let store = stores[0].clone();
    let mut replicas = Replicas::new(stores, |store| store.sync_journal().unwrap()).unwrap();
    for id in 0..ENTRY_COUNT {
        replicas.append_entry(0, id, true).unwrap();
        replicas.deliver_packets(usize::MAX).unwrap();
    }
    store.write_metadata(&[("key", Some(b"value"))]).unwrap();
    store.seal_anchor().unwrap();
    replicas.append_entry(0, ENTRY_COUNT, true).unwrap();
    store.sync_journal().unwrap();

    let [identity, segment] =
        [IDENTITY_PATH, SEGMENT_PATH].map(|path| fs::read(directories[0].path().join(path)).unwrap());
    let seed = xxhash_rust::xxh3::xxh3_64(&identity[SECRET_RANGE]);
    let parse_header = |position: usize| Some((position, Header::parse(&segment[position..], seed, position as u64)?));
    let records: Vec<_> = (0..segment.len()).filter_map(parse_header).collect();
    assert!(records.len() > 2 * usize::from(ENTRY_COUNT), "found only {} records", records.len());
    store.close();
    let config = StoreConfig::new(directories[0].path(), NETWORK, RECORD.primaries.0[0]);
    Store::open(StoreConfig { min_garbage_bytes: 1 << 14, ..config }).unwrap().compact_journal().unwrap();
    let paths = fs::read_dir(directories[0].path().join("journal")).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.filter(|path| path.extension() == Some("compacted".as_ref())).min().unwrap();
    let (compacted, compacted_name) = (fs::read(&path).unwrap(), path.file_name().unwrap().into());
    let entries = (0..ENTRY_COUNT).map(|id| sign_entry(id).entry).collect();
    Template { identity, segment, compacted, compacted_name, seed, records, entries }
}
