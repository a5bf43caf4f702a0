//! The sending end of a link.

use std::collections::VecDeque;
use std::io;

use borsh::BorshSerialize;
use bucketlog_proof::encode;
use bytes::{Bytes, BytesMut};

use super::{
    BulkLayout, DetachedBlob, FrameKind, HEADER_BYTES, MAX_DETACHED_BLOBS, MAX_PAYLOAD_BYTES, MessageClass,
    get_entries_mut,
};
use crate::{Message, Transmission};

/// A queue drops further messages while it has this many bytes. The protocol repeats what matters.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// A shorter blob costs less to copy than to pass separately.
const MIN_DETACHED_BYTES: usize = 1 << 10;

/// A message's [`Transmission`], and the time at which the message was queued.
type TimedTransmission = (Transmission, u64);

/// Queues messages, and turns them into frames as the transport has room.
#[derive(Default)]
pub struct LinkEncoder {
    control_frames: BytesMut,
    small_frames: BytesMut,
    /// The length and the transmission of each of `small_frames`.
    small_messages: VecDeque<(usize, Option<TimedTransmission>)>,
    bulk_messages: VecDeque<BulkMessage>,
    bulk_byte_count: usize,
}

struct BulkMessage {
    /// `None` once it is sent.
    layout: Option<BulkLayout>,
    unsent_parts: VecDeque<Bytes>,
    unsent_byte_count: usize,
    is_proposal: bool,
    transmission: Option<TimedTransmission>,
}

/// The frames of one write.
#[derive(Default)]
pub struct FrameBatch {
    parts: Vec<Bytes>,
    /// Those of the messages that end in this batch.
    transmissions: Vec<TimedTransmission>,
}

impl LinkEncoder {
    /// Returns false, and drops `transmission`, if the message's queue is full.
    pub fn push_message(&mut self, message: &Message, transmission: Option<Transmission>, now_us: u64) -> bool {
        let transmission = transmission.map(|transmission| (transmission, now_us));
        let class = MessageClass::from_entry_bytes(message.count_entry_bytes());
        let frames = match class {
            MessageClass::Control => &mut self.control_frames,
            MessageClass::Small => &mut self.small_frames,
            MessageClass::Bulk => return self.push_bulk_message(message, transmission),
        };
        if frames.len() >= MAX_QUEUED_BYTES {
            return false;
        }
        let Some(length) = write_frame(frames, FrameKind::Message, message) else {
            return self.push_bulk_message(message, transmission);
        };
        if class == MessageClass::Small {
            self.small_messages.push_back((length, transmission));
        }
        true
    }

    /// Returns false if the control queue is full, or if `notice` exceeds [`MAX_PAYLOAD_BYTES`].
    pub fn push_notice(&mut self, notice: &[u8]) -> bool {
        let has_space = self.control_frames.len() < MAX_QUEUED_BYTES && notice.len() <= MAX_PAYLOAD_BYTES;
        if has_space {
            self.control_frames.extend_from_slice(&encode_header(FrameKind::Notice, notice.len()));
            self.control_frames.extend_from_slice(notice);
        }
        has_space
    }

    pub fn is_empty(&self) -> bool {
        self.count_unsent_bytes() == 0
    }

    /// The headers of future chunks are not counted.
    pub fn count_unsent_bytes(&self) -> usize {
        self.control_frames.len() + self.small_frames.len() + self.bulk_byte_count
    }

    /// Moves every control frame to `batch`, and then about `max_entry_bytes` of the other queues.
    ///
    /// Small messages get three quarters of those bytes while a bulk message waits, so neither class starves.
    pub fn fill_batch(&mut self, batch: &mut FrameBatch, max_entry_bytes: usize) {
        self.drop_obsolete_proposals();
        let reserved_bytes = if self.bulk_messages.is_empty() { 0 } else { max_entry_bytes / 4 };
        let mut small_bytes = 0;
        while small_bytes < max_entry_bytes - reserved_bytes
            && let Some((length, transmission)) = self.small_messages.pop_front()
        {
            small_bytes += length;
            batch.transmissions.extend(transmission);
        }
        for (frames, length) in [(&mut self.control_frames, usize::MAX), (&mut self.small_frames, small_bytes)] {
            let length = length.min(frames.len());
            batch.parts.extend((length > 0).then(|| frames.split_to(length).freeze()));
        }
        self.write_chunks(batch, max_entry_bytes.saturating_sub(small_bytes).max(reserved_bytes));
    }

    /// Frees the buffers that a burst has left, unless a message waits.
    pub fn release_buffers(&mut self) {
        if self.is_empty() {
            *self = Self::default();
        }
    }

    /// Drops the bulk proposals that have not begun and whose round has ended. A peer that lacks one fetches its entries.
    fn drop_obsolete_proposals(&mut self) {
        self.bulk_messages.retain(|message| {
            let is_abandoned =
                message.transmission.as_ref().is_some_and(|(transmission, _)| transmission.is_abandoned());
            let is_obsolete = message.is_proposal && message.layout.is_some() && is_abandoned;
            self.bulk_byte_count -= if is_obsolete { message.unsent_byte_count } else { 0 };
            !is_obsolete
        });
    }

    fn push_bulk_message(&mut self, message: &Message, transmission: Option<TimedTransmission>) -> bool {
        if self.bulk_byte_count >= MAX_QUEUED_BYTES {
            return false;
        }
        let (mut message, mut blobs, mut unsent_parts) = (message.clone(), Vec::new(), VecDeque::new());
        let entries = (0..).zip(get_entries_mut(&mut message));
        for (entry_index, signed) in
            entries.filter(|(_, signed)| signed.entry.blob.len() >= MIN_DETACHED_BYTES).take(MAX_DETACHED_BLOBS)
        {
            blobs.push(DetachedBlob { entry_index, length: signed.entry.blob.len() as u32 });
            unsent_parts.push_back(std::mem::take(&mut signed.entry.blob));
        }
        let encoding = encode(&message);
        let layout = Some(BulkLayout { encoding_length: encoding.len() as u32, blobs });
        unsent_parts.push_front(encoding.into());
        let unsent_byte_count = unsent_parts.iter().map(Bytes::len).sum();
        self.bulk_byte_count += unsent_byte_count;
        let is_proposal = matches!(message, Message::Propose(_));
        self.bulk_messages.push_back(BulkMessage {
            layout,
            unsent_parts,
            unsent_byte_count,
            is_proposal,
            transmission,
        });
        true
    }

    fn write_chunks(&mut self, batch: &mut FrameBatch, mut max_bytes: usize) {
        // It is empty by now.
        let headers = &mut self.control_frames;
        while let Some(message) = self.bulk_messages.front_mut().filter(|_| max_bytes > 0) {
            if let Some(layout) = message.layout.take() {
                write_frame(headers, FrameKind::Start, &layout).expect("MAX_DETACHED_BLOBS fit in a frame");
            }
            let mut length = message.unsent_byte_count.min(max_bytes).min(MAX_PAYLOAD_BYTES);
            headers.extend_from_slice(&encode_header(FrameKind::Chunk, length));
            batch.parts.push(headers.split().freeze());
            message.unsent_byte_count -= length;
            self.bulk_byte_count -= length;
            max_bytes -= length;
            while let Some(part) = message.unsent_parts.pop_front_if(|part| part.len() <= length) {
                length -= part.len();
                batch.parts.push(part);
            }
            match message.unsent_parts.front_mut() {
                Some(part) => batch.parts.push(part.split_to(length)),
                None => batch.transmissions.extend(self.bulk_messages.pop_front().and_then(|sent| sent.transmission)),
            }
        }
    }
}

impl FrameBatch {
    /// Removes the bytes to send, in order.
    pub fn take_parts(&mut self) -> std::vec::Drain<'_, Bytes> {
        self.parts.drain(..)
    }

    /// Records that the bytes have left for the network. `get_time_us` reads the clock of [`LinkEncoder::push_message`].
    pub fn record_end(&mut self, get_time_us: impl FnOnce() -> u64) {
        let now_us = if self.transmissions.is_empty() { 0 } else { get_time_us() };
        for (transmission, start_us) in self.transmissions.drain(..) {
            transmission.record_end(now_us.saturating_sub(start_us));
        }
    }
}

fn encode_header(kind: FrameKind, payload_length: usize) -> [u8; HEADER_BYTES] {
    let [low, high] = (payload_length as u16).to_le_bytes();
    [kind as u8, low, high]
}

/// Appends a frame and returns its length, unless the encoding of `payload` exceeds [`MAX_PAYLOAD_BYTES`].
fn write_frame(frames: &mut BytesMut, kind: FrameKind, payload: &impl BorshSerialize) -> Option<usize> {
    let start = frames.len();
    frames.extend_from_slice(&[0; HEADER_BYTES]);
    payload.serialize(&mut BufferWriter(frames)).expect("writing to a buffer cannot fail");
    let payload_length = frames.len() - start - HEADER_BYTES;
    if payload_length > MAX_PAYLOAD_BYTES {
        frames.truncate(start);
        return None;
    }
    frames[start..][..HEADER_BYTES].copy_from_slice(&encode_header(kind, payload_length));
    Some(HEADER_BYTES + payload_length)
}

/// Unlike `BufMut::writer`, it inlines the copy of a field whose length is constant.
struct BufferWriter<'a>(&'a mut BytesMut);

impl io::Write for BufferWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
