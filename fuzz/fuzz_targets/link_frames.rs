//! A link's messages must not depend on where the byte stream is cut, and must survive another encoding.

#![no_main]

use bucketlog_protocol::link_frames::{FrameBatch, LinkDecoder, LinkEncoder, LinkEvent};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((read_length, bytes)) = bytes.split_first() else { return };
    let read_length = usize::from(*read_length) + 1;
    let events = list_events(bytes, usize::MAX);
    assert_eq!(list_events(bytes, read_length), events);
    for event in events {
        let (mut encoder, mut batch) = (LinkEncoder::default(), FrameBatch::default());
        assert!(match &event {
            LinkEvent::Message(message) => encoder.push_message(message, None, 0),
            LinkEvent::Notice(notice) => encoder.push_notice(notice),
        });
        while !encoder.is_empty() {
            encoder.fill_batch(&mut batch, read_length);
        }
        assert_eq!(list_events(&batch.take_parts().as_slice().concat(), usize::MAX), [event]);
    }
});

/// Returns the events before the first error.
fn list_events(bytes: &[u8], read_length: usize) -> Vec<LinkEvent> {
    let (mut decoder, mut events) = (LinkDecoder::default(), Vec::new());
    for mut input in bytes.chunks(read_length) {
        while let Some(result) = decoder.decode_next(&mut input).transpose() {
            let Ok(event) = result else { return events };
            events.push(event);
        }
    }
    events
}
