//! Decodes a store's index rows and updates, and a compacted segment's table whose checksums are valid. It must not panic.

#![no_main]

use std::os::unix::fs::FileExt;

use bucketlog_fuzz::{Edit, RECORD, apply_edits};
use bucketlog_proof::encode;
use bucketlog_store::fuzzing::{decode_edited_head, decode_rows, decode_update, read_compacted};

const BLOCK_BYTES: u32 = 4096;

/// The offset in the segment, the offset in the file, and the length.
type Extent = (u64, u32, u32);
type Input<'a> = ([Vec<Edit>; 2], Vec<Extent>, [u16; 3], &'a [u8]);

libfuzzer_sys::fuzz_target!(|input: Input| {
    let ([head_edits, summary_edits], extents, [first_offset, read_offset, read_length], row) = input;
    decode_edited_head(*RECORD, |row| apply_edits(row, &head_edits));
    decode_rows(row);
    decode_update(row);

    let mut summary = encode(&(1u64 << 20, 1u32, [BLOCK_BYTES; 2]));
    apply_edits(&mut summary, &summary_edits);
    let file = tempfile::tempfile().unwrap();
    file.set_len((3 * BLOCK_BYTES).into()).unwrap();
    for (block_index, value) in (0..).zip([summary, encode(&extents), encode(&vec![u64::from(first_offset)])]) {
        let checked = [&value[..], &crc32fast::hash(&value).to_le_bytes()].concat();
        file.write_all_at(&checked, block_index * u64::from(BLOCK_BYTES)).unwrap();
    }
    read_compacted(&file, read_offset.into(), read_length.into());
});
