//! The ledger's Raft messages and log segments.

#![no_main]

use bucketlog_fuzz::{Edit, apply_edits};
use bucketlog_ledger::fuzzing::{check_raft_log, check_raft_message};

libfuzzer_sys::fuzz_target!(|input: (Vec<Vec<u8>>, Vec<Edit>)| {
    let (values, edits) = input;
    values.iter().for_each(|bytes| check_raft_message(bytes));
    check_raft_log(tempfile::tempdir().unwrap().path(), &values, |segment| apply_edits(segment, &edits));
});
