//! The receiving end of a link.

use bucketlog_proof::error::check_limit;
use bucketlog_proof::{VerifyError, decode};

use super::{BulkLayout, FrameKind, HEADER_BYTES, MAX_DETACHED_BLOBS, MAX_MESSAGE_BYTES, get_entries_mut};
use crate::Message;
use crate::send_window::TARGET_DELAY_US;
use crate::value_buffer::ValueBuffer;

#[derive(Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum LinkEvent {
    Message(Message),
    Notice(Vec<u8>),
}

/// Reassembles messages from a byte stream that is cut at arbitrary positions.
#[derive(Default)]
pub struct LinkDecoder {
    /// The kind and the payload length of the frame whose payload is next. A chunk's length counts what is still to come.
    header: Option<(FrameKind, u16)>,
    buffer: ValueBuffer,
    bulk_message: Option<IncompleteMessage>,
    /// The time since which every read has ended within a bulk message.
    backlog_start_us: Option<u64>,
}

struct IncompleteMessage {
    layout: BulkLayout,
    missing_byte_count: usize,
    /// The encoding and then the blobs, as far as they have begun. Each is allocated once, with its final length.
    parts: Vec<Vec<u8>>,
    /// The bytes that the last of `parts` lacks.
    missing_part_bytes: usize,
}

impl LinkDecoder {
    /// Must be called after each read. Returns true once for each second in which blobs have arrived without a pause.
    pub fn detect_congestion(&mut self, now_us: u64) -> bool {
        self.backlog_start_us = self.bulk_message.as_ref().map(|_| self.backlog_start_us.unwrap_or(now_us));
        self.backlog_start_us.take_if(|start_us| now_us > *start_us + TARGET_DELAY_US).is_some()
    }

    /// Consumes `input` up to the next event. Returns `None` once `input` is empty. An error ends the link.
    pub fn decode_next(&mut self, input: &mut &[u8]) -> Result<Option<LinkEvent>, VerifyError> {
        loop {
            if self.header.is_none() {
                self.header = self.buffer.take_value(input, HEADER_BYTES)?;
            }
            let Some((kind, length)) = self.header else { return Ok(None) };
            let length = usize::from(length);
            let event = match kind {
                FrameKind::Message => self.buffer.take_value(input, length)?.map(LinkEvent::Message),
                FrameKind::Notice => self.buffer.take_bytes(input, length).map(|bytes| LinkEvent::Notice(bytes.into())),
                FrameKind::Start => {
                    let Some(layout) = self.buffer.take_value(input, length)? else { return Ok(None) };
                    if self.bulk_message.replace(IncompleteMessage::new(layout)?).is_some() {
                        return Err(report_malformed("a bulk message starts before the previous one is complete"));
                    }
                    self.header = None;
                    continue;
                }
                FrameKind::Chunk => {
                    let message = self.bulk_message.as_mut();
                    let message = message.ok_or_else(|| report_malformed("a chunk precedes its message's start"))?;
                    check_limit("chunk length", length, message.missing_byte_count)?;
                    let chunk = input.split_off(..length.min(input.len())).unwrap_or_default();
                    message.add_chunk(chunk);
                    if chunk.len() < length {
                        self.header = Some((kind, (length - chunk.len()) as u16));
                        return Ok(None);
                    }
                    self.header = None;
                    let Some(message) = self.bulk_message.take_if(|message| message.missing_byte_count == 0) else {
                        continue;
                    };
                    Some(LinkEvent::Message(message.into_message()?))
                }
            };
            self.header.take_if(|_| event.is_some());
            return Ok(event);
        }
    }
}

impl IncompleteMessage {
    fn new(layout: BulkLayout) -> Result<Self, VerifyError> {
        check_limit("detached blob count", layout.blobs.len(), MAX_DETACHED_BLOBS)?;
        let lengths = layout.blobs.iter().map(|blob| blob.length).chain([layout.encoding_length]);
        let missing_byte_count = lengths.clone().fold(0, u32::saturating_add) as usize;
        check_limit("message length", missing_byte_count, MAX_MESSAGE_BYTES)?;
        if lengths.min() == Some(0) {
            return Err(report_malformed("a bulk message has an empty part"));
        }
        let parts = Vec::with_capacity(1 + layout.blobs.len());
        Ok(Self { layout, missing_byte_count, parts, missing_part_bytes: 0 })
    }

    /// `chunk` has at most `missing_byte_count` bytes.
    fn add_chunk(&mut self, mut chunk: &[u8]) {
        self.missing_byte_count -= chunk.len();
        while !chunk.is_empty() {
            if self.missing_part_bytes == 0 {
                let blob = self.parts.len().checked_sub(1).map(|index| self.layout.blobs[index]);
                self.missing_part_bytes = blob.map_or(self.layout.encoding_length, |blob| blob.length) as usize;
                self.parts.push(Vec::with_capacity(self.missing_part_bytes));
            }
            let bytes = chunk.split_off(..chunk.len().min(self.missing_part_bytes)).unwrap_or_default();
            self.parts.last_mut().expect("a part has begun").extend_from_slice(bytes);
            self.missing_part_bytes -= bytes.len();
        }
    }

    fn into_message(self) -> Result<Message, VerifyError> {
        let mut parts = self.parts.into_iter();
        let mut message = decode(&parts.next().unwrap_or_default())?;
        let entries = get_entries_mut(&mut message);
        for (blob, bytes) in self.layout.blobs.iter().zip(parts) {
            let signed = entries.get_mut(blob.entry_index as usize).filter(|signed| signed.entry.blob.is_empty());
            let report_error = || report_malformed(&format!("entry {} takes no detached blob", blob.entry_index));
            signed.ok_or_else(report_error)?.entry.blob = bytes.into();
        }
        Ok(message)
    }
}

fn report_malformed(reason: &str) -> VerifyError {
    VerifyError::Malformed { format: "link frame", reason: reason.into() }
}
