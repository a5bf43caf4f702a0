//! Entry points for the fuzz targets of this crate's private formats.

use bucketlog_proof::{DirectVerifier, NetworkId, ProviderId, SignatureVerifier, decode, encode};
use bucketlog_protocol::rollback::LastBatch;
use bucketlog_store::Store;

use crate::metadata;
use crate::peer::audits::AuditFrame;
use crate::peer::witness::Hello;

/// Decodes `bytes` as a link's handshake, an audit and a message from `peer`. No batch in them may verify as `peer`'s.
pub fn check_link_frame(bytes: &[u8], network: &NetworkId, peer: ProviderId) {
    let mut last_batch = LastBatch::new(None);
    if let Ok(hello @ Hello { last_batch: batch, .. }) = decode(bytes) {
        assert_eq!(encode(&hello), bytes);
        last_batch = LastBatch::new(batch);
    }
    if let Ok(message) = decode(bytes) {
        last_batch.observe_message(&peer, &message);
    }
    if let Ok(frame) = decode::<AuditFrame>(bytes) {
        assert_eq!(encode(&frame), bytes);
    }
    if let Some(batch) = last_batch.get_batch() {
        assert!(DirectVerifier.verify_signature(&batch.to_signed_digest(network, peer)).is_err());
    }
}

/// Stores `value` under each key that a session loads at startup. Each must load it unchanged or report damage.
pub fn check_metadata(store: &Store, value: &[u8], peer: ProviderId) {
    let keys = [
        metadata::INCARNATION_KEY.to_owned(),
        metadata::FEED_CURSOR_KEY.to_owned(),
        format!("{}{peer}", metadata::PROVIDER_PREFIX),
        format!("{}{peer}", metadata::LAST_BATCH_PREFIX),
    ];
    store.write_metadata(&keys.each_ref().map(|key| (key.as_str(), Some(value)))).expect("the value is small");
    let results = [
        metadata::load_incarnation(store).map(|incarnation| incarnation.as_ref().map(encode)),
        metadata::load_feed_cursor(store).map(|cursor| Some(encode(&cursor))),
        metadata::load_providers(store).map(|records| records.first().map(encode)),
        metadata::load_last_batch(store, &peer).map(|batch| batch.as_ref().map(encode)),
    ];
    results.into_iter().flatten().for_each(|loaded| assert_eq!(loaded.as_deref(), Some(value)));
}
