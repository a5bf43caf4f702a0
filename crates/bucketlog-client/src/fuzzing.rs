//! Entry points for the fuzz targets of this crate's private formats.

use bucketlog_proof::{BucketRecord, Checkpoint, RecordProof, SigningKey};

use crate::state::stored::{Addresses, StoredBucket, StoredValue};

/// Lets `edit_body` damage a bucket's stored state, repairs its checksum, and uses what then decodes.
pub fn check_stored_state(
    record: BucketRecord,
    record_proof: RecordProof,
    key: SigningKey,
    edit_body: impl FnOnce(&mut Vec<u8>),
) {
    let initial = Checkpoint::initial(record.bucket);
    let mut body = StoredBucket::new(record, record_proof).encode_value().split_off(blake3::OUT_LEN);
    edit_body(&mut body);
    let value = [blake3::hash(&body).as_bytes(), &body[..]].concat();
    if let Ok(addresses) = Addresses::decode_value("providers", &value) {
        assert_eq!(Addresses::decode_value("providers", &addresses.encode_value()).unwrap().0, addresses.0);
    }
    if let Ok(mut stored) = StoredBucket::decode_value("bucket", &value) {
        for round in [1, 3, 2] {
            stored.known.insert_checkpoint(Checkpoint { round, size: round, ..initial }.into(), &[]).ok();
        }
        assert!(StoredBucket::decode_value("bucket", &stored.encode_value()).is_ok());
        stored.into_state(key).ok();
    }
}
