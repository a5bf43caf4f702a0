//! Any sequence of a writer's records, edited or not, must leave a tree that restores inside its target.

#![no_main]

use bucketlog_fuzz::{Edit, apply_edits};
use bucketlog_vault::files::fuzzing::{encode_record, replay_records};

libfuzzer_sys::fuzz_target!(|records: Vec<([u8; 4], Vec<Edit>)>| {
    replay_records(records.into_iter().map(|(choices, edits)| {
        let mut bytes = encode_record(choices);
        apply_edits(&mut bytes, &edits);
        bytes
    }));
});
