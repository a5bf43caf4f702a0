//! An edited archive must be invalid, or prove the same checkpoint and claims as the original.

#![no_main]

use std::io::Cursor;
use std::sync::LazyLock;

use bucketlog_fuzz::{Edit, apply_edits};
use bucketlog_proof::file::archive::*;
use bucketlog_proof::*;

const GENESIS: &str = include_str!("../../crates/bucketlog-proof/tests/data/network.json");
const PROOF: &str = include_str!("../../crates/bucketlog-proof/tests/data/proof.json");
const MAGIC_BYTES: usize = 20;

/// The archive of the bucket in the stored proof file.
static ORIGINAL: LazyLock<(Genesis, Vec<u8>, ArchiveSummary)> = LazyLock::new(|| {
    let genesis: Genesis = serde_json::from_str(GENESIS).unwrap();
    let ProofFile { network, size, entry, checkpoint, bucket_record, .. } = serde_json::from_str(PROOF).unwrap();
    let mut writer = ArchiveWriter::new(Vec::new(), genesis.clone(), entry.bucket).unwrap();
    for index in 0..size as u8 {
        let blob = vec![index; index.into()].into();
        let Entry { header, blob } =
            Entry::new(entry.bucket, entry.kind, WriteId([index; 16]), entry.writer, blob).unwrap();
        writer.write_entry(header, &blob, None).unwrap();
    }
    let claims =
        ArchiveClaims { checkpoint: Some(checkpoint), bucket_record, is_fresh: true, unavailable_size: 0, time_ms: 0 };
    let (bytes, summary) =
        writer.finish(ArchiveTrailer::sign(claims, &SigningKey::from_seed(&[1; 32]), &network)).unwrap();
    (genesis, bytes, summary)
});

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Edit>)| {
    let ((genesis, original, expected), (repairs_checksums, edits)) = (&*ORIGINAL, input);
    let mut bytes = original.clone();
    apply_edits(&mut bytes, &edits);
    if repairs_checksums {
        repair_checksums(&mut bytes);
    }
    match verify_archive(&*bytes, genesis) {
        Ok(summary) => assert_eq!(summary, *expected),
        Err(error) => assert!(!error.to_string().contains(char::is_control), "{error:?}"),
    }
    PartTable::read(Cursor::new(&bytes), true).into_iter().for_each(|table| assert!(table.list_parts().count() > 0));
    if let Ok(mut scanner) = ArchiveScanner::new(Cursor::new(bytes)) {
        while let Ok(None) = scanner.skip_next() {}
    }
});

/// Assumes that the blob of entry `n` still has `n` bytes.
fn repair_checksums(bytes: &mut [u8]) -> Option<()> {
    let mut offset = MAGIC_BYTES;
    for frame_index in 0usize.. {
        let end = offset + 4 + u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize;
        let checksum = crc32fast::hash(bytes.get(offset..end)?);
        bytes.get_mut(end..end + 4)?.copy_from_slice(&checksum.to_le_bytes());
        offset = end + 4 + frame_index.saturating_sub(1);
    }
    None
}
