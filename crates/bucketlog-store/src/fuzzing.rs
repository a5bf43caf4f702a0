//! Entry points for the `index` target in `fuzz/`.

use std::fs::File;

use bucketlog_proof::{BucketRecord, Checkpoint, Digest, LogPosition, NodeId, encode};
use bucketlog_protocol::storage::BucketInfo;

use crate::bulk::segment::Footer;
use crate::bulk::{BulkRecord, ExtentRow, SegmentRow};
use crate::index::{EntryRow, HeadPrefix, IndexedEntry, ProviderTable, decode_row};
use crate::journal::compacted::ExtentTable;
use crate::platform::{FileReader, NativeFile};
use crate::record::UpdateRecord;
use crate::runs::RunRow;
use crate::state::Snapshot;
use crate::update_encoding::decode_pending;

/// Decodes the head row of a new bucket after `edit_row`, and appends to its log.
pub fn decode_edited_head(record: BucketRecord, edit_row: impl FnOnce(&mut Vec<u8>)) {
    let (mut providers, info) = (ProviderTable::default(), BucketInfo::new(record, 1));
    let checkpoint = Checkpoint::initial(record.bucket);
    let mut row = encode(&providers.build_row(HeadPrefix::default(), &info, LogPosition::default(), checkpoint));
    edit_row(&mut row);
    if let Ok(mut head) = providers.decode_head(record.bucket, &row) {
        assert!(HeadPrefix::from_row(&row).is_ok());
        EntryRow::append_leaf(&mut head.end, record.bucket, Digest([0; 32]), 1);
    }
}

/// Decodes `bytes` as each of the other rows, and as a block of rows. A run's row contains its journal record.
pub fn decode_rows(bytes: &[u8]) {
    let _ = (decode_row::<IndexedEntry>(bytes), decode_row::<Snapshot>(bytes));
    crate::index::BlockCursor::new(bytes.to_vec().into()).seek(&crate::index::Key::MAX);
    let _ = crate::index::pages::PageBuilder::from_page(bytes, 0, &(1..2));
    let _ = decode_row::<RunRow>(bytes).map(|row| row.record.find_node(NodeId { level: 0, index: 0 }));
}

/// Decodes `bytes` as an update with its pending votes, and checks that its own encoding is stable.
pub fn decode_update(bytes: &[u8]) {
    let Ok(record) = borsh::from_slice::<UpdateRecord>(bytes) else { return };
    let _ = record.pending.as_ref().map(|bytes| decode_pending(record.bucket, bytes));
    if record.checkpoint.as_ref().is_none_or(|signed| signed.checkpoint.bucket == record.bucket) {
        let bytes = encode(&record);
        assert_eq!(encode(&borsh::from_slice::<UpdateRecord>(&bytes).expect("an encoded update decodes")), bytes);
    }
}

/// Decodes `bytes` as each record and row for bulk disks, and reads the footer of the bulk segment `file`.
pub fn decode_bulk(bytes: &[u8], file: &File) {
    let _ = (borsh::from_slice::<BulkRecord>(bytes), decode_row::<SegmentRow>(bytes).map(|row| row.count_garbage()));
    let _ = decode_row::<ExtentRow>(bytes).map(|row| row.records.last().map(|last| row.find_record(last.position)));
    let footer = Footer::load(&NativeFile::from(file.try_clone().expect("a descriptor is available")));
    footer.iter().flat_map(|footer| &footer.extents).for_each(|extent| _ = extent.count_bytes());
}

/// Reads `length` bytes at `offset` through the table of the compacted `file`, in each version's format.
pub fn read_compacted(file: &File, offset: u64, length: usize) {
    let file = &NativeFile::from(file.try_clone().expect("a descriptor is available"));
    for table in [ExtentTable::load::<u32>(file), ExtentTable::load::<u64>(file)].into_iter().flatten() {
        let read_records = |bytes: &mut [u8], offset| file.read_exact_at(bytes, offset);
        let _ = (
            table.list_extents(file, offset).count(),
            table.read_exact_at(file, &mut vec![0; length], offset, read_records),
        );
    }
}
