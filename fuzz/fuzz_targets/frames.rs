//! The device protocol's messages must not depend on where the byte stream is cut.

#![no_main]

use borsh::BorshDeserialize;
use bucketlog_protocol::device::{Decoded, FrameDecoder, MAX_REQUEST_BYTES, Request, Response};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((read_length, bytes)) = bytes.split_first() else { return };
    let read_length = usize::from(*read_length) + 1;
    assert_eq!(list_messages::<Request>(bytes, read_length), list_messages(bytes, usize::MAX));
    assert_eq!(list_messages::<Response>(bytes, read_length), list_messages(bytes, usize::MAX));
});

/// Returns the messages before the first error.
fn list_messages<T: BorshDeserialize>(bytes: &[u8], read_length: usize) -> Vec<(u64, T)> {
    let (mut decoder, mut messages) = (FrameDecoder::new(MAX_REQUEST_BYTES), Vec::new());
    for mut input in bytes.chunks(read_length) {
        while let Some(result) = decoder.decode_next(&mut input).transpose() {
            match result {
                Ok(Decoded::Message { id, message }) => messages.push((id, message)),
                Ok(_) => {}
                Err(_) => return messages,
            }
        }
    }
    messages
}
