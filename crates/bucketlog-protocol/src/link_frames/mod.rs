//! The frames of a link between providers, which let votes and small proposals overtake a blob in transit.
//!
//! A frame is a kind (1 byte), a payload length (2 bytes, little-endian) and the payload. Each `MessageClass` keeps
//! its order. `journal/link-framing.md` has the alternatives.

mod decoder;
mod encoder;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::SignedEntry;
use bucketlog_proof::limits::{MAX_ROUND_BYTES, MAX_ROUND_ENTRIES};

pub use self::decoder::{LinkDecoder, LinkEvent};
pub use self::encoder::{FrameBatch, LinkEncoder};
use crate::Message;

/// The largest payload of a frame, and so the largest notice.
pub const MAX_PAYLOAD_BYTES: usize = u16::MAX as usize;
/// The largest bulk message. It holds a full round with its signatures.
const MAX_MESSAGE_BYTES: usize = 2 * MAX_ROUND_BYTES;
/// The most blobs that follow one bulk message.
const MAX_DETACHED_BLOBS: usize = MAX_ROUND_ENTRIES;
const MAX_SMALL_ENTRY_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 3;

/// The queues of a link, from the highest priority to the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MessageClass {
    /// Notices, and messages without entries.
    Control,
    Small,
    /// Messages that travel in chunks.
    Bulk,
}

impl MessageClass {
    /// `entry_bytes` is the result of [`Message::count_entry_bytes`].
    pub fn from_entry_bytes(entry_bytes: usize) -> Self {
        match entry_bytes {
            0 => Self::Control,
            1..=MAX_SMALL_ENTRY_BYTES => Self::Small,
            _ => Self::Bulk,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum FrameKind {
    /// The payload is a [`Message`].
    Message,
    /// The payload is for the driver. An empty one is a keepalive.
    Notice,
    /// The payload is a [`BulkLayout`]. The previous bulk message must be complete.
    Start,
    /// The payload continues the bulk message.
    Chunk,
}

/// The parts of a bulk message: its encoding, in which some blobs are empty, and then those blobs.
///
/// Neither end copies such a blob between the link's stream and the blob's own buffer more than once.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct BulkLayout {
    encoding_length: u32,
    blobs: Vec<DetachedBlob>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct DetachedBlob {
    entry_index: u32,
    length: u32,
}

/// Copies the list of entries if it is shared, but not their blobs.
fn get_entries_mut(message: &mut Message) -> &mut [SignedEntry] {
    match message {
        Message::Propose(message) => Arc::make_mut(&mut message.entries),
        Message::Forward { entries, .. } => entries,
        _ => &mut [],
    }
}
