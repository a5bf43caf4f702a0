//! The SDK's stored state, with a valid checksum.

#![no_main]

use bucketlog_fuzz::{Edit, OWNER, RECORD, apply_edits};
use bucketlog_proof::{Digest, LedgerHead, NetworkId, Record, RecordProof};

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let (root, record) = (Digest([1; 32]), Record::Bucket(*RECORD));
    let head = LedgerHead { size: 2, root };
    let signature = head.sign_as_only_node(&OWNER, &NetworkId([1; 32]));
    let proof = RecordProof { record, time_ms: 1, index: 0, path: vec![root], head, signature };
    bucketlog_client::fuzzing::check_stored_state(*RECORD, proof, OWNER.clone(), |body| apply_edits(body, &edits));
});
