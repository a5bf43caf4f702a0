use bucketlog_proof::{
    BucketId, Digest, Entry, EntryKind, NetworkId, PublicKey, SigningKey, VerifyError, WriteId, encode,
};

use super::*;
use crate::SendWindows;

const BUCKET: BucketId = BucketId([1; 32]);

fn build_forward(blob_lengths: &[usize]) -> Message {
    let key = SigningKey::generate();
    let build_entry = |length: &usize| {
        let blob = Vec::from_iter((0..*length).map(|index| ((index + length) % 251) as u8));
        Entry::new(BUCKET, EntryKind::Blob, WriteId([0; 16]), key.public_key(), blob.into()).unwrap()
    };
    let entries = SignedEntry::sign_entries(blob_lengths.iter().map(build_entry).collect(), &key, &NetworkId([0; 32]));
    Message::Forward { bucket: BUCKET, entries, authenticators: Vec::new() }
}

fn build_grant(nonce: u64) -> Message {
    Message::Grant { bucket: BUCKET, nonce }
}

fn take_batch(encoder: &mut LinkEncoder, max_entry_bytes: usize) -> Vec<u8> {
    let mut batch = FrameBatch::default();
    encoder.fill_batch(&mut batch, max_entry_bytes);
    batch.take_parts().as_slice().concat()
}

fn decode_events(decoder: &mut LinkDecoder, mut input: &[u8]) -> Result<Vec<LinkEvent>, VerifyError> {
    std::iter::from_fn(|| decoder.decode_next(&mut input).transpose()).collect()
}

#[test]
fn messages_survive_any_batch_and_read_length() {
    let messages = [
        build_grant(1),
        build_forward(&[0, 5000]),
        build_forward(&[17_000]),
        build_forward(&[100, 70_000, 0, 1024, 1023, 140_000]),
        build_forward(&[500; 200]),
        Message::Resolved { bucket: BUCKET, ids: vec![Digest([2; 32]); 4096] },
    ];
    let notices = [Vec::new(), vec![7; MAX_PAYLOAD_BYTES]];
    for (batch_length, read_length) in [(1, 4096), (1000, 1), (4096, 7), (usize::MAX, usize::MAX)] {
        let (mut encoder, mut decoder, mut bytes) = (LinkEncoder::default(), LinkDecoder::default(), Vec::new());
        assert!(notices.iter().all(|notice| encoder.push_notice(notice)));
        assert!(messages.iter().all(|message| encoder.push_message(message, None, 0)));
        while !encoder.is_empty() {
            bytes.extend(take_batch(&mut encoder, batch_length));
        }
        let actual = bytes.chunks(read_length).flat_map(|input| decode_events(&mut decoder, input).unwrap());
        let expected =
            notices.clone().map(LinkEvent::Notice).into_iter().chain(messages.clone().map(LinkEvent::Message));
        assert!(actual.eq(expected), "batch_length {batch_length}, read_length {read_length}");
    }
}

#[test]
fn control_message_overtakes_all_entries_and_small_messages_share_the_link_with_a_blob() {
    let (mut encoder, mut decoder) = (LinkEncoder::default(), LinkDecoder::default());
    let mut send_batch = |encoder: &mut LinkEncoder| decode_events(&mut decoder, &take_batch(encoder, 16_000)).unwrap();
    let (bulk, small) = (build_forward(&[100_000]), build_forward(&[3900]));
    encoder.push_message(&bulk, None, 0);
    assert_eq!(send_batch(&mut encoder), []);
    (0..1000).for_each(|_| _ = encoder.push_message(&small, None, 0));
    encoder.push_message(&build_grant(1), None, 0);
    assert!(
        send_batch(&mut encoder)
            == [&build_grant(1), &small, &small, &small].map(|item| LinkEvent::Message(item.clone()))
    );
    // The blob gets 4,000 bytes of each batch, and 80,000 are left.
    let bulk = LinkEvent::Message(bulk);
    assert_eq!((0..100).position(|_| send_batch(&mut encoder).contains(&bulk)), Some(20));
}

#[test]
fn detached_blob_is_sent_from_its_own_buffer() {
    let (mut message, mut encoder, mut batch) =
        (build_forward(&[50_000]), LinkEncoder::default(), FrameBatch::default());
    encoder.push_message(&message, None, 0);
    encoder.fill_batch(&mut batch, usize::MAX);
    let blob = &get_entries_mut(&mut message)[0].entry.blob;
    assert!(batch.take_parts().any(|part| part.as_ptr_range() == blob.as_ptr_range()));
}

#[test]
fn transmission_lasts_until_the_batch_with_its_last_byte_has_left() {
    let (window, mut encoder) = (SendWindows::default().get_window(PublicKey([0; 32])), LinkEncoder::default());
    encoder.push_message(&build_forward(&[30_000]), Some(window.reserve_bytes(30_000)), 0);
    let mut batch = FrameBatch::default();
    for expected_bytes in [30_000, 0] {
        encoder.fill_batch(&mut batch, 20_000);
        assert_eq!(window.get_backlog_bytes(), 30_000);
        batch.record_end(|| 1);
        assert_eq!(window.get_backlog_bytes(), expected_bytes);
    }
}

#[test]
fn full_queue_drops_only_its_own_class_until_it_drains() {
    let mut encoder = LinkEncoder::default();
    for message in [build_forward(&[1 << 20]), build_forward(&[10_000]), build_grant(1)] {
        let old_byte_count = encoder.count_unsent_bytes();
        assert!(encoder.push_message(&message, None, 0));
        let message_bytes = encoder.count_unsent_bytes() - old_byte_count;
        let accepted_count = 1 + (0..).take_while(|_| encoder.push_message(&message, None, 0)).count();
        assert_eq!(accepted_count, (16usize << 20).div_ceil(message_bytes));
    }
    assert!(!encoder.push_notice(&[]));
    take_batch(&mut encoder, 1);
    assert!(encoder.push_message(&build_grant(1), None, 0) && !encoder.push_notice(&[0; MAX_PAYLOAD_BYTES + 1]));
}

#[test]
fn frames_beyond_the_limits_are_errors() {
    let frame = |kind: FrameKind, payload: &[u8]| [&encode(&(kind, payload.len() as u16)), payload].concat();
    let start = |encoding_length: usize, blobs: &[(u32, u32)]| {
        frame(FrameKind::Start, &encode(&(encoding_length as u32, blobs)))
    };
    let attach_blob = |blob_length: usize, entry_index: u32| {
        let encoding = encode(&build_forward(&[blob_length]));
        [start(encoding.len(), &[(entry_index, 1)]), frame(FrameKind::Chunk, &[&encoding[..], &[9]].concat())].concat()
    };
    assert_eq!(decode_events(&mut LinkDecoder::default(), &attach_blob(0, 0)).unwrap().len(), 1);
    let cases = [
        attach_blob(0, 1),
        attach_blob(1, 0),
        start(0, &[]),
        start(1, &[(0, 0)]),
        start(MAX_MESSAGE_BYTES, &[(0, 1)]),
        start(2, &[(0, u32::MAX)]),
        start(1, &[(0, 1); MAX_DETACHED_BLOBS + 1]),
        [start(10, &[]), start(10, &[])].concat(),
        [start(10, &[]), frame(FrameKind::Chunk, &[0; 11])].concat(),
        frame(FrameKind::Chunk, &[]),
        frame(FrameKind::Message, &[]),
        frame(FrameKind::Message, &encode(&(build_grant(1), 0u8))),
        vec![9; HEADER_BYTES],
    ];
    for (index, bytes) in cases.iter().enumerate() {
        assert!(decode_events(&mut LinkDecoder::default(), bytes).is_err(), "case {index}");
    }
}
