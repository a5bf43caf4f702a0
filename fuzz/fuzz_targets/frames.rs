//! The device protocol's messages must not depend on where the byte stream is cut.

#![no_main]

use bucketlog_proof::VerifyError;
use bucketlog_protocol::device::{Decoded, FrameDecoder, MAX_REQUEST_BYTES, Request, Response};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((read_length, bytes)) = bytes.split_first() else { return };
    let read_length = usize::from(*read_length) + 1;
    let requests = list_messages::<Request>(bytes, usize::MAX, FrameDecoder::decode_next);
    assert_eq!(list_messages(bytes, read_length, FrameDecoder::decode_request), requests);
    let responses = list_messages::<Response>(bytes, usize::MAX, FrameDecoder::decode_next);
    assert_eq!(list_messages(bytes, read_length, FrameDecoder::decode_next), responses);
});

type DecodeFunction<T> = fn(&mut FrameDecoder, &mut &[u8]) -> Result<Option<Decoded<T>>, VerifyError>;

/// Returns the messages before the first error.
fn list_messages<T>(bytes: &[u8], read_length: usize, decode: DecodeFunction<T>) -> Vec<(u64, T)> {
    let (mut decoder, mut messages) = (FrameDecoder::new(MAX_REQUEST_BYTES), Vec::new());
    for mut input in bytes.chunks(read_length) {
        while let Some(result) = decode(&mut decoder, &mut input).transpose() {
            match result {
                Ok(Decoded::Message { id, message }) => messages.push((id, message)),
                Ok(_) => {}
                Err(_) => return messages,
            }
        }
    }
    messages
}
