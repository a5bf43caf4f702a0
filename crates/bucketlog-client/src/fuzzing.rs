//! Entry points for the fuzz targets of this crate's private formats.

use bucketlog_proof::{BucketRecord, Checkpoint, ProviderRecord, RecordProof, SigningKey};

use crate::state::stored::{StoredBucket, decode_value, encode_value};
use crate::state::{Change, KnownCheckpoints};

/// Lets `edit_body` damage a bucket's stored state, repairs its checksum, and uses what then decodes.
pub fn check_stored_state(
    record: BucketRecord,
    record_proof: RecordProof,
    key: SigningKey,
    edit_body: impl FnOnce(&mut Vec<u8>),
) {
    let initial = Checkpoint::initial(record.bucket);
    let known = KnownCheckpoints::new(initial);
    let epochs = [(record.epoch, (record, record_proof))].into();
    let stored = StoredBucket { epochs, known, receipts: Default::default() };
    let mut body = encode_value(&stored).split_off(blake3::OUT_LEN);
    edit_body(&mut body);
    let value = [blake3::hash(&body).as_bytes(), &body[..]].concat();
    if let Ok(records) = decode_value::<Vec<ProviderRecord>>("providers", &value) {
        assert_eq!(encode_value(&records), value);
    }
    if let Ok(mut stored) = decode_value::<StoredBucket>("bucket", &value) {
        for round in [1, 3, 2] {
            let change = Change::InsertCheckpoint(Checkpoint { round, size: round, ..initial }, Vec::new());
            stored.apply_change(&change).ok();
        }
        assert!(decode_value::<StoredBucket>("bucket", &encode_value(&stored)).is_ok());
        stored.into_state(key).ok();
    }
}
