//! Every protobuf message that converts to a domain type must convert back without loss.

#![no_main]

use std::fmt::Debug;

use bucketlog_protocol::api::Refusal;
use bucketlog_rpc::Wire;
use bucketlog_rpc::codec::{MAX_FIELD_COUNT, decode_bounded};
use bucketlog_rpc::ledger::{BucketEntry, FeedBatch, Outcome, ProviderEntry};
use bucketlog_rpc::provider::{AppendRequest, AppendResponse, ProveRequest, ProveResponse, ReadRequest, ReadResponse};
use prost::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_round_trip::<AppendRequest>(bytes);
    check_round_trip::<AppendResponse>(bytes);
    check_round_trip::<ReadRequest>(bytes);
    check_round_trip::<ReadResponse>(bytes);
    check_round_trip::<ProveRequest>(bytes);
    check_round_trip::<ProveResponse>(bytes);
    check_round_trip::<Refusal>(bytes);
    check_round_trip::<Outcome>(bytes);
    check_round_trip::<BucketEntry>(bytes);
    check_round_trip::<ProviderEntry>(bytes);
    check_round_trip::<FeedBatch>(bytes);
    check_field_count(bytes);
});

/// Repeats `bytes` up to the length from which the codec counts fields, and compares it with the unbounded decoder.
fn check_field_count(bytes: &[u8]) {
    let message = bytes.repeat(2 * MAX_FIELD_COUNT / bytes.len().max(1) + 1);
    if let Ok(value) = decode_bounded::<<ReadResponse as Wire>::Proto>(message.clone().into()) {
        assert_eq!(Message::decode(&message[..]), Ok(value));
    }
}

fn check_round_trip<T: Wire<Proto: Message + Default> + Clone + Debug + PartialEq>(bytes: &[u8]) {
    let decode_value = |bytes: &[u8]| T::from_proto(T::Proto::decode(bytes).ok()?).ok();
    if let Some(value) = decode_value(bytes) {
        assert_eq!(decode_value(&value.clone().into_proto().encode_to_vec()), Some(value));
    }
}
