//! Decodes a store's records and rows for bulk disks, and a bulk segment whose checksums are valid. It must not panic.

#![no_main]

use std::os::unix::fs::FileExt;

use bucketlog_fuzz::{Edit, apply_edits};
use bucketlog_proof::encode;
use bucketlog_store::fuzzing::decode_bulk;

const BLOCK_BYTES: u32 = 4096;

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit>, &[u8])| {
    let (summary_edits, footer) = input;
    let mut summary = encode(&(footer.len() as u32 + 4, [BLOCK_BYTES; 2]));
    apply_edits(&mut summary, &summary_edits);
    let file = tempfile::tempfile().unwrap();
    for (offset, value) in [(0, &summary[..]), (BLOCK_BYTES, footer)] {
        file.write_all_at(&[value, &crc32fast::hash(value).to_le_bytes()].concat(), offset.into()).unwrap();
    }
    decode_bulk(footer, &file);
});
