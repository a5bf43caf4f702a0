//! Any sequence of a writer's records, and any snapshot, must leave a tree that restores inside its target.

#![no_main]

use bucketlog_fuzz::{Edit, apply_edits};
use bucketlog_vault::files::fuzzing::{decode_snapshot, encode_record, replay_entries, replay_records};

/// The choices of an operation, and the edits of its encoding.
type EditedRecord = ([u8; 4], Vec<Edit>);
/// The choice of a body kind, a link and a body.
type RawEntry = (u8, Vec<u8>, Vec<u8>);

libfuzzer_sys::fuzz_target!(|input: (Vec<EditedRecord>, Vec<Edit>, Vec<u8>, Vec<RawEntry>)| {
    let (records, page_edits, sync_state, entries) = input;
    replay_entries(entries);
    bucketlog_vault::files::decode_sync_state(&sync_state);
    let mut pages = replay_records(records.into_iter().map(|(choices, edits)| {
        let mut bytes = encode_record(choices);
        apply_edits(&mut bytes, &edits);
        bytes
    }));
    apply_edits(&mut pages, &page_edits);
    decode_snapshot(&pages);
});
