//! One direction of a link between providers whose bandwidth is limited. It runs the real framing.

use bucketlog_protocol::link_frames::{FrameBatch, LinkDecoder, LinkEncoder, LinkEvent};
use bucketlog_protocol::{Message, Transmission};

/// The entry bytes that a control message cannot overtake. On a real link they are in the socket's buffer.
const BATCH_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Link {
    encoder: LinkEncoder,
    decoder: LinkDecoder,
    /// The batch in transit, and its bytes.
    batch: Option<(FrameBatch, Vec<u8>)>,
    batch_end_us: u64,
    /// The rate of the latest batch.
    bytes_per_second: u64,
}

impl Link {
    pub fn is_busy(&self) -> bool {
        self.batch.is_some()
    }

    pub fn queue_message(&mut self, message: &Message, transmission: Option<Transmission>, now_us: u64) {
        self.encoder.push_message(message, transmission, now_us);
    }

    /// Starts the next batch of an idle link, and returns its duration. Without `bytes_per_second` the rate stays.
    pub fn start_batch(&mut self, bytes_per_second: Option<u64>, now_us: u64) -> Option<u64> {
        if self.is_busy() || self.encoder.is_empty() {
            return None;
        }
        self.bytes_per_second = bytes_per_second.unwrap_or(self.bytes_per_second);
        let mut batch = FrameBatch::default();
        self.encoder.fill_batch(&mut batch, BATCH_BYTES);
        let bytes = batch.take_parts().as_slice().concat();
        self.batch_end_us = now_us + bytes.len() as u64 * 1_000_000 / self.bytes_per_second;
        self.batch = Some((batch, bytes));
        Some(self.batch_end_us - now_us)
    }

    /// Returns the messages that end in the batch in transit.
    pub fn finish_batch(&mut self, now_us: u64) -> Vec<Message> {
        let (mut batch, bytes) = self.batch.take().expect("a batch is in transit");
        batch.record_end(|| now_us);
        let mut input = &bytes[..];
        let events = std::iter::from_fn(|| self.decoder.decode_next(&mut input).expect("the frames are valid"));
        events.filter_map(|event| if let LinkEvent::Message(message) = event { Some(message) } else { None }).collect()
    }

    pub fn detect_congestion(&mut self, now_us: u64) -> bool {
        self.decoder.detect_congestion(now_us)
    }

    /// Returns the time at which the queued messages have left.
    pub fn get_idle_time_us(&self) -> u64 {
        self.batch_end_us + self.encoder.count_unsent_bytes() as u64 * 1_000_000 / self.bytes_per_second.max(1)
    }
}
