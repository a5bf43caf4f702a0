//! A provider's link handshake and stored metadata.

#![no_main]

use std::sync::Mutex;

use bucketlog_fuzz::{NETWORK, RECORD};
use bucketlog_provider::fuzzing::{check_link_frame, check_metadata};
use bucketlog_store::{Store, StoreConfig};
use tempfile::TempDir;

/// A store serves this many inputs, which bounds its journal.
const INPUTS_PER_STORE: u32 = 10_000;

static STORE: Mutex<Option<(Store, TempDir, u32)>> = Mutex::new(None);

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let [own_id, peer, _] = RECORD.primaries.0;
    check_link_frame(bytes, &NETWORK, peer);

    let mut current = STORE.lock().unwrap();
    if let Some((store, ..)) = &current.take_if(|(_, _, input_count)| *input_count == INPUTS_PER_STORE) {
        store.close();
    }
    let (store, _, input_count) = current.get_or_insert_with(|| {
        let directory = tempfile::tempdir().unwrap();
        (Store::open(StoreConfig::new(directory.path(), NETWORK, own_id)).unwrap(), directory, 0)
    });
    *input_count += 1;
    check_metadata(store, &bytes[..bytes.len().min(1024)], peer);
});
