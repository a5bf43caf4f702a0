//! Frames, which let a small message overtake a large one. Neither end holds a buffer while it is idle.
//!
//! A frame is a kind (1 byte), a payload length (2 bytes), a request ID (8 bytes) and the payload. Integers are
//! little-endian. Messages of one size class keep their order; messages of different classes do not.

use std::collections::VecDeque;
use std::io::Read;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::{EntryHeader, VerifyError, decode};
use bytes::Bytes;

use super::Request;
use crate::value_buffer::ValueBuffer;

/// The largest message that travels in one frame.
pub const MAX_WHOLE_MESSAGE_BYTES: usize = 8 << 10;
/// The largest payload of a chunk.
pub const MAX_CHUNK_BYTES: usize = u16::MAX as usize;
/// Chunked messages up to this length have their own queue, so a long note does not wait for a photo.
const MAX_MEDIUM_MESSAGE_BYTES: usize = 128 << 10;
/// The number of queues of chunked messages, and so of messages that may be incomplete at once.
const QUEUE_COUNT: usize = 2;
const HEADER_BYTES: usize = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum FrameKind {
    /// The payload is a message.
    Whole,
    /// The payload is the length of a message, as a `u32`.
    Start,
    /// The payload continues the started message that has this ID.
    Chunk,
    /// Discards the started message that has this ID. The payload is empty.
    Abort,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct FrameHeader {
    kind: FrameKind,
    length: u16,
    id: u64,
}

/// Queues messages, and turns them into frames as the transport has room.
#[derive(Debug, Default)]
pub struct FrameEncoder {
    whole_frames: Vec<u8>,
    queues: [VecDeque<ChunkedMessage>; QUEUE_COUNT],
    /// The bytes of `queues` that are not yet in a frame.
    unsent_chunk_bytes: usize,
    sent_chunk_bytes: u64,
}

#[derive(Debug)]
struct ChunkedMessage {
    id: u64,
    bytes: Vec<u8>,
    sent_length: usize,
}

impl FrameEncoder {
    /// Queues `message`, and returns its encoded length.
    pub fn push_message(&mut self, id: u64, message: &impl BorshSerialize) -> usize {
        let length = borsh::object_length(message).expect("counting bytes cannot fail");
        if length <= MAX_WHOLE_MESSAGE_BYTES {
            self.whole_frames.reserve(HEADER_BYTES + length);
            write_header(&mut self.whole_frames, FrameKind::Whole, length, id);
            write_value(&mut self.whole_frames, message);
        } else {
            self.push_chunked_message(id, message);
        }
        length
    }

    /// Queues `message` in chunks, even if it fits in one frame.
    pub fn push_chunked_message(&mut self, id: u64, message: &impl BorshSerialize) {
        let length = borsh::object_length(message).expect("counting bytes cannot fail");
        let mut bytes = Vec::with_capacity(length);
        write_value(&mut bytes, message);
        let queue = &mut self.queues[usize::from(length > MAX_MEDIUM_MESSAGE_BYTES)];
        queue.push_back(ChunkedMessage { id, bytes, sent_length: 0 });
        self.unsent_chunk_bytes += length;
    }

    /// Drops the chunked message that has `id`. Returns false if there is none, so the other end may receive it.
    pub fn cancel_message(&mut self, id: u64) -> bool {
        let remove = |queue: &mut VecDeque<ChunkedMessage>| queue.remove(queue.iter().position(|item| item.id == id)?);
        let Some(message) = self.queues.iter_mut().find_map(remove) else { return false };
        self.unsent_chunk_bytes -= message.bytes.len() - message.sent_length;
        if message.sent_length > 0 {
            write_header(&mut self.whole_frames, FrameKind::Abort, 0, id);
        }
        true
    }

    /// Appends every whole message to `output`, and then chunks of at most `max_chunk_bytes` bytes in total.
    ///
    /// The medium queue gets up to three quarters of those bytes while the other has any, so neither starves.
    /// Returns the IDs of the chunked messages that it completed.
    pub fn write_frames(&mut self, output: &mut Vec<u8>, max_chunk_bytes: usize) -> Vec<u64> {
        let whole_frames = std::mem::take(&mut self.whole_frames);
        if output.capacity() == 0 {
            *output = whole_frames;
        } else {
            output.extend(whole_frames);
        }
        let reserved_bytes = if self.queues[1].is_empty() { 0 } else { max_chunk_bytes / 4 };
        let mut ids = Vec::new();
        let mut sent_bytes = write_chunks(&mut self.queues[0], output, max_chunk_bytes - reserved_bytes, &mut ids);
        sent_bytes += write_chunks(&mut self.queues[1], output, max_chunk_bytes - sent_bytes, &mut ids);
        self.unsent_chunk_bytes -= sent_bytes;
        self.sent_chunk_bytes += sent_bytes as u64;
        ids
    }

    pub fn is_empty(&self) -> bool {
        self.count_unsent_bytes() == 0
    }

    /// Returns true if `write_frames` has output even if `max_chunk_bytes` is 0.
    pub fn has_whole_frames(&self) -> bool {
        !self.whole_frames.is_empty()
    }

    /// Returns true if any part of a chunked message that has `id` is unsent.
    pub fn has_chunks(&self, id: u64) -> bool {
        self.queues.iter().flatten().rev().any(|message| message.id == id)
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.whole_frames.len() + self.unsent_chunk_bytes
    }

    /// Returns the total that the other end's [`FrameDecoder::count_chunk_bytes`] will reach.
    pub fn count_sent_chunk_bytes(&self) -> u64 {
        self.sent_chunk_bytes
    }
}

/// Returns the number of message bytes written.
fn write_chunks(
    queue: &mut VecDeque<ChunkedMessage>,
    output: &mut Vec<u8>,
    max_bytes: usize,
    completed_ids: &mut Vec<u64>,
) -> usize {
    let mut written_bytes = 0;
    while let Some(message) = queue.front_mut().filter(|_| written_bytes < max_bytes) {
        if message.sent_length == 0 {
            write_header(output, FrameKind::Start, size_of::<u32>(), message.id);
            write_value(output, &(message.bytes.len() as u32));
        }
        let unsent = &message.bytes[message.sent_length..];
        let length = unsent.len().min(max_bytes - written_bytes).min(MAX_CHUNK_BYTES);
        write_header(output, FrameKind::Chunk, length, message.id);
        output.extend_from_slice(&unsent[..length]);
        message.sent_length += length;
        written_bytes += length;
        if message.sent_length == message.bytes.len() {
            completed_ids.push(message.id);
            queue.pop_front();
        }
    }
    if queue.is_empty() {
        queue.shrink_to_fit();
    }
    written_bytes
}

fn write_header(output: &mut Vec<u8>, kind: FrameKind, length: usize, id: u64) {
    write_value(output, &FrameHeader { kind, length: length as u16, id });
}

fn write_value(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(output).expect("writing to a Vec cannot fail");
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decoded<T> {
    Message {
        id: u64,
        message: T,
    },
    /// A chunked message of `length` bytes begins. [`FrameDecoder::discard_message`] avoids buffering it.
    Started {
        id: u64,
        length: usize,
    },
    /// `byte_count` more bytes of a started message have arrived.
    Progress {
        id: u64,
        byte_count: usize,
    },
    /// The sender has cancelled a started message.
    Aborted {
        id: u64,
    },
}

/// Reassembles messages from a byte stream that is cut at arbitrary positions.
#[derive(Debug)]
pub struct FrameDecoder {
    max_message_bytes: usize,
    /// The frame whose payload is next. A chunk's `length` counts what is still to come.
    header: Option<FrameHeader>,
    /// The beginning of a header, or of a payload other than a chunk.
    buffer: ValueBuffer,
    incomplete: Vec<IncompleteMessage>,
    chunk_byte_count: u64,
}

#[derive(Debug)]
struct IncompleteMessage {
    id: u64,
    missing_bytes: usize,
    /// `None` once the message is discarded.
    bytes: Option<Vec<u8>>,
}

impl FrameDecoder {
    /// `max_message_bytes` is [`super::MAX_REQUEST_BYTES`] or [`super::MAX_RESPONSE_BYTES`].
    pub fn new(max_message_bytes: usize) -> Self {
        Self {
            max_message_bytes,
            header: None,
            buffer: ValueBuffer::default(),
            incomplete: Vec::new(),
            chunk_byte_count: 0,
        }
    }

    /// Consumes `input` up to the next event. Returns `None` once `input` is empty. An error ends the connection.
    pub fn decode_next<T: BorshDeserialize>(&mut self, input: &mut &[u8]) -> Result<Option<Decoded<T>>, VerifyError> {
        self.decode_frame(input, |bytes| decode(&bytes))
    }

    /// Like [`Self::decode_next`]. The blob of a chunked append stays in the buffer in which it has arrived.
    pub fn decode_request(&mut self, input: &mut &[u8]) -> Result<Option<Decoded<Request>>, VerifyError> {
        self.decode_frame(input, |bytes| {
            let bytes = Bytes::from(bytes);
            decode_append(&bytes).map_or_else(|| decode(&bytes), Ok)
        })
    }

    fn decode_frame<T: BorshDeserialize>(
        &mut self,
        input: &mut &[u8],
        decode_chunked: fn(Vec<u8>) -> Result<T, VerifyError>,
    ) -> Result<Option<Decoded<T>>, VerifyError> {
        if self.header.is_none() {
            self.header = self.buffer.take_value(input, HEADER_BYTES)?;
        }
        let Some(FrameHeader { kind, length, id }) = self.header else { return Ok(None) };
        let length = usize::from(length);
        let decoded = match kind {
            FrameKind::Whole => {
                check_limit("frame length", length, MAX_WHOLE_MESSAGE_BYTES)?;
                self.buffer.take_value(input, length)?.map(|message| Decoded::Message { id, message })
            }
            FrameKind::Start => {
                check_field("frame length", size_of::<u32>(), length)?;
                let message_length: Option<u32> = self.buffer.take_value(input, length)?;
                message_length.map(|length| self.start_message(id, length as usize)).transpose()?
            }
            FrameKind::Chunk => return self.decode_chunk(input, id, length, decode_chunked),
            FrameKind::Abort => {
                check_field("frame length", 0, length)?;
                self.incomplete.remove(self.find_message(id)?);
                Some(Decoded::Aborted { id })
            }
        };
        self.header.take_if(|_| decoded.is_some());
        Ok(decoded)
    }

    /// Skips the rest of the started message that has `id`. Its chunks still yield [`Decoded::Progress`].
    pub fn discard_message(&mut self, id: u64) {
        if let Ok(index) = self.find_message(id) {
            self.incomplete[index].bytes = None;
        }
    }

    /// Lists the messages that are started and not yet complete.
    pub fn list_incomplete_ids(&self) -> impl Iterator<Item = u64> {
        self.incomplete.iter().map(|message| message.id)
    }

    /// Returns the total length of the chunks received.
    pub fn count_chunk_bytes(&self) -> u64 {
        self.chunk_byte_count
    }

    fn start_message<T>(&mut self, id: u64, length: usize) -> Result<Decoded<T>, VerifyError> {
        check_limit("message length", length, self.max_message_bytes)?;
        check_limit("incomplete message count", self.incomplete.len() + 1, QUEUE_COUNT)?;
        if self.incomplete.iter().any(|message| message.id == id) {
            return Err(VerifyError::Malformed { format: "frame", reason: format!("message {id} is already started") });
        }
        self.incomplete.push(IncompleteMessage { id, missing_bytes: length, bytes: Some(Vec::new()) });
        Ok(Decoded::Started { id, length })
    }

    fn decode_chunk<T>(
        &mut self,
        input: &mut &[u8],
        id: u64,
        length: usize,
        decode_chunked: fn(Vec<u8>) -> Result<T, VerifyError>,
    ) -> Result<Option<Decoded<T>>, VerifyError> {
        let index = self.find_message(id)?;
        let message = &mut self.incomplete[index];
        check_limit("chunk length", length, message.missing_bytes)?;
        if input.is_empty() && length > 0 {
            return Ok(None);
        }
        let byte_count = length.min(input.len());
        let chunk = input.split_off(..byte_count).unwrap_or_default();
        if let Some(bytes) = &mut message.bytes {
            bytes.reserve_exact(message.missing_bytes);
            bytes.extend_from_slice(chunk);
        }
        message.missing_bytes -= byte_count;
        self.chunk_byte_count += byte_count as u64;
        let length = (length - byte_count) as u16;
        self.header = (length > 0).then_some(FrameHeader { kind: FrameKind::Chunk, length, id });
        let complete_bytes = if message.missing_bytes == 0 { self.incomplete.remove(index).bytes } else { None };
        Ok(Some(match complete_bytes {
            Some(bytes) => Decoded::Message { id, message: decode_chunked(bytes)? },
            None => Decoded::Progress { id, byte_count },
        }))
    }

    fn find_message(&self, id: u64) -> Result<usize, VerifyError> {
        let index = self.incomplete.iter().position(|message| message.id == id);
        index.ok_or_else(|| VerifyError::Malformed { format: "frame", reason: format!("message {id} is not started") })
    }
}

/// Decodes a [`Request::Append`] whose blob is a slice of `bytes`. Returns `None` for any other bytes.
fn decode_append(bytes: &Bytes) -> Option<Request> {
    let mut rest = &bytes[..];
    let (_variant, _header, blob_length) = <(u8, EntryHeader, u32)>::deserialize(&mut rest).ok()?;
    let prefix = &bytes[..bytes.len() - rest.len() - size_of::<u32>()];
    let (blob, suffix) = rest.split_at_checked(blob_length as usize)?;
    let mut request = borsh::from_reader(&mut prefix.chain(&[0; size_of::<u32>()][..]).chain(suffix)).ok()?;
    let Request::Append(signed, ..) = &mut request else { return None };
    signed.entry.blob = bytes.slice_ref(blob);
    Some(request)
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BucketId, Entry, EntryKind, NetworkId, SignedEntry, SigningKey, WriteId};

    use super::*;

    fn decode_events(decoder: &mut FrameDecoder, mut input: &[u8]) -> Result<Vec<Decoded<Vec<u8>>>, VerifyError> {
        std::iter::from_fn(|| decoder.decode_next(&mut input).transpose()).collect()
    }

    fn list_messages(bytes: &[u8], read_length: usize) -> Vec<(u64, Vec<u8>)> {
        let mut decoder = FrameDecoder::new(1 << 20);
        let events = bytes.chunks(read_length).flat_map(|input| decode_events(&mut decoder, input).unwrap());
        let get_message = |event| if let Decoded::Message { id, message } = event { Some((id, message)) } else { None };
        events.filter_map(get_message).collect()
    }

    fn build_message(length: usize) -> Vec<u8> {
        (0..length).map(|index| (index % 251) as u8).collect()
    }

    #[test]
    fn messages_survive_any_chunk_and_read_length() {
        let lengths = [0, 1, MAX_WHOLE_MESSAGE_BYTES - 4, MAX_WHOLE_MESSAGE_BYTES - 3, 70_000, 200_000, 140_000];
        let expected: Vec<_> = (0..).zip(lengths.map(build_message)).collect();
        for (chunk_length, read_length) in [(1, 4096), (1000, 1), (4096, 7), (usize::MAX, usize::MAX)] {
            let (mut encoder, mut bytes) = (FrameEncoder::default(), Vec::new());
            expected.iter().for_each(|(id, message)| _ = encoder.push_message(*id, message));
            while !encoder.is_empty() {
                encoder.write_frames(&mut bytes, chunk_length);
            }
            let mut actual = list_messages(&bytes, read_length);
            actual.sort();
            assert!(actual == expected, "chunk_length {chunk_length}, read_length {read_length}");
        }
    }

    #[test]
    fn smaller_messages_overtake_a_started_one_and_a_cancelled_one_never_arrives() {
        let (mut encoder, mut bytes) = (FrameEncoder::default(), Vec::new());
        for (id, length) in [(1, 900_000), (2, 200_000), (3, 60_000), (4, 100)] {
            encoder.push_message(id, &build_message(length));
            encoder.write_frames(&mut bytes, 4096);
        }
        assert!(encoder.cancel_message(1) && !encoder.cancel_message(4));
        while !encoder.is_empty() {
            encoder.write_frames(&mut bytes, 4096);
        }
        assert_eq!(Vec::from_iter(list_messages(&bytes, 1500).into_iter().map(|(id, _)| id)), [4, 3, 2]);
    }

    #[test]
    fn discarded_message_is_counted_but_not_buffered() {
        let (mut encoder, mut decoder) = (FrameEncoder::default(), FrameDecoder::new(1 << 20));
        encoder.push_message(1, &build_message(20_000));
        let mut bytes = Vec::new();
        encoder.write_frames(&mut bytes, usize::MAX);
        let mut input = &bytes[..];
        assert_eq!(decoder.decode_next::<Vec<u8>>(&mut input), Ok(Some(Decoded::Started { id: 1, length: 20_004 })));
        decoder.discard_message(1);
        assert_eq!(decode_events(&mut decoder, input).unwrap(), [Decoded::Progress { id: 1, byte_count: 20_004 }]);
        assert_eq!(decoder.count_chunk_bytes(), encoder.count_sent_chunk_bytes());
    }

    #[test]
    fn chunked_append_keeps_its_blob_in_the_buffer_of_the_message() {
        let (key, blob) = (SigningKey::generate(), build_message(20_000).into());
        let entry = Entry::new(BucketId([1; 32]), EntryKind::Blob, WriteId([2; 16]), key.public_key(), blob).unwrap();
        let expected = Request::Append(
            SignedEntry::sign_entries(vec![entry], &key, &NetworkId([0; 32])).remove(0),
            Default::default(),
        );
        let bytes = Bytes::from(bucketlog_proof::encode(&expected));
        let actual = decode_append(&bytes).unwrap();
        assert_eq!(actual, expected);
        assert!(
            matches!(actual, Request::Append(signed, ..) if bytes.as_ptr_range().contains(&signed.entry.blob.as_ptr()))
        );
        for length in (0..300).chain(bytes.len() - 300..bytes.len()) {
            assert_eq!(decode_append(&bytes.slice(..length)), None, "length {length}");
        }
        assert_eq!(decode_append(&[&bytes[..], &[0]].concat().into()), None);
    }

    #[test]
    fn frames_beyond_the_limits_are_errors() {
        let start = |id: u64, length: u32| bucketlog_proof::encode(&(FrameKind::Start, 4u16, id, length));
        let header = |kind: FrameKind, length: u16| bucketlog_proof::encode(&(kind, length, 1u64));
        for bytes in [
            start(1, 1001),
            [start(1, 10), start(1, 10)].concat(),
            [start(1, 10), start(2, 10), start(3, 10)].concat(),
            [start(1, 10), header(FrameKind::Chunk, 11)].concat(),
            header(FrameKind::Chunk, 1),
            header(FrameKind::Abort, 0),
            header(FrameKind::Whole, u16::MAX),
            vec![9; HEADER_BYTES],
        ] {
            assert!(decode_events(&mut FrameDecoder::new(1000), &bytes).is_err(), "{bytes:?}");
        }
    }
}
