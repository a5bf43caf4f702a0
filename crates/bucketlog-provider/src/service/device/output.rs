//! A device connection's unsent responses.

use std::io::{self, IoSlice};

use bucketlog_protocol::device::{FrameEncoder, MAX_WHOLE_MESSAGE_BYTES, Response};
use bucketlog_rpc::{Permit, TlsSocket};
use foldhash::HashMap;
use tokio::time::Instant;

/// With this many bytes of small responses unsent, the connection produces no further one.
const MAX_SMALL_BYTES: usize = 32 << 10;
/// The chunk bytes of one write. They double while the socket accepts them, so a slow link has few bytes that a small
/// response cannot overtake, and a fast one needs few system calls.
const MIN_WRITE_BYTES: usize = 8 << 10;
const MAX_WRITE_BYTES: usize = 256 << 10;
/// These writes have about 2 MiB, so a fast download delays its worker's step by about a millisecond.
const MAX_WRITE_COUNT: usize = 12;

pub(super) struct OutputQueue {
    is_version_2: bool,
    encoder: FrameEncoder,
    small_byte_count: usize,
    /// The memory of the read responses in `encoder`, by request ID.
    small_permits: Vec<(u64, Permit)>,
    chunked_permits: HashMap<u64, Permit>,
    is_blocked: bool,
    progress_time: Instant,
}

impl OutputQueue {
    pub fn new(is_version_2: bool, now: Instant) -> Self {
        Self {
            is_version_2,
            encoder: FrameEncoder::default(),
            small_byte_count: 0,
            small_permits: Vec::new(),
            chunked_permits: HashMap::default(),
            is_blocked: false,
            progress_time: now,
        }
    }

    pub fn is_full(&self) -> bool {
        self.small_byte_count >= MAX_SMALL_BYTES
    }

    /// Returns true if the socket has not accepted all of the latest write.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Returns true if [`Self::write_responses`] has more to do without an event of the socket.
    pub fn is_writable(&self) -> bool {
        !self.is_blocked && !self.encoder.is_empty()
    }

    /// Returns the time of the latest write.
    pub fn progress_time(&self) -> Instant {
        self.progress_time
    }

    /// Returns true if a chunked response to request `id` is unsent.
    pub fn has_chunks(&self, id: u64) -> bool {
        self.chunked_permits.contains_key(&id)
    }

    /// Returns the refusal that replaces `response` if the device's release cannot decode it.
    pub fn find_replacement(&self, response: &Response) -> Option<Response> {
        self.is_version_2.then(|| response.convert_to_version_2())?
    }

    /// Queues a response of a few kilobytes at most.
    pub fn queue_response(&mut self, id: u64, response: &Response) {
        let replacement = self.find_replacement(response);
        self.small_byte_count += self.push_message(id, replacement.as_ref().unwrap_or(response));
    }

    /// Queues a response, and keeps `permit` until it is written.
    pub fn queue_read(&mut self, id: u64, response: &Response, permit: Permit) {
        let old_byte_count = self.encoder.count_unsent_bytes();
        if self.encoder.push_message(id, response) > MAX_WHOLE_MESSAGE_BYTES {
            self.chunked_permits.insert(id, permit);
        } else {
            self.small_byte_count += self.encoder.count_unsent_bytes() - old_byte_count;
            self.small_permits.push((id, permit));
        }
    }

    /// Drops the unsent chunks of a response.
    pub fn cancel_read(&mut self, id: u64) {
        if self.chunked_permits.remove(&id).is_some() {
            self.encoder.cancel_message(id);
        }
    }

    /// Writes a bounded number of bytes. Returns the IDs of the [`Self::queue_read`]s written.
    pub fn write_responses(&mut self, socket: &mut TlsSocket, now: Instant) -> io::Result<Vec<u64>> {
        let (mut sent_ids, mut write_bytes) = (Vec::new(), MIN_WRITE_BYTES);
        self.is_blocked = !socket.flush()?;
        for _ in 0..MAX_WRITE_COUNT {
            if !self.is_writable() {
                break;
            }
            let mut frames = Vec::new();
            for id in self.encoder.write_frames(&mut frames, write_bytes) {
                sent_ids.extend(self.chunked_permits.remove(&id).map(|_| id));
            }
            sent_ids.extend(std::mem::take(&mut self.small_permits).into_iter().map(|(id, _)| id));
            socket.write_plaintext(&[IoSlice::new(&frames)])?;
            (self.is_blocked, self.small_byte_count, self.progress_time) = (!socket.flush()?, 0, now);
            write_bytes = MAX_WRITE_BYTES.min(2 * write_bytes);
        }
        Ok(sent_ids)
    }

    /// Returns the length of the message's frames.
    fn push_message(&mut self, id: u64, response: &Response) -> usize {
        let old_byte_count = self.encoder.count_unsent_bytes();
        self.encoder.push_message(id, response);
        self.encoder.count_unsent_bytes() - old_byte_count
    }
}
