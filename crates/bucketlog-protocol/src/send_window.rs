//! Limits the entry bytes that wait for a link to what it carries in about a second. None of this affects safety.
//!
//! All shards of a provider share one link to a peer, and so one window. `journal/send-windows.md` has the alternatives.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};

use bucketlog_proof::ProviderId;
use bucketlog_proof::limits::{MAX_BLOB_BYTES, MAX_ROUND_BYTES};
use foldhash::HashMap;

use crate::DiskSpace;
use crate::link_frames::MessageClass;
use crate::timing::MAX_BACKOFF_US;

/// A window holds the bytes that its link carries in this time.
pub(crate) const TARGET_DELAY_US: u64 = 1_000_000;
const MIN_WINDOW_BYTES: usize = 64 << 10;
const INITIAL_WINDOW_BYTES: usize = 1 << 20;
const MAX_WINDOW_BYTES: usize = 2 * MAX_ROUND_BYTES;
/// A rate sample spans this many bytes, or `MIN_WINDOW_BYTES` and this much time. Socket buffers distort a shorter one.
const SAMPLE_BYTES: usize = 512 << 10;
const SAMPLE_US: u64 = 250_000;
/// The age at which a rate sample, the growth of a window and a slow transfer expire.
const MEASUREMENT_LIFETIME_US: u64 = 30_000_000;
/// A proxy's buffer can hide a slow link, so a message is not repeated before it has had this time per byte.
const MIN_REPEAT_US_PER_BYTE: u64 = 6;
/// A link with a longer backlog is congested.
const MAX_UNCONGESTED_BYTES: usize = 32 << 10;
const LOCK_ERROR: &str = "no holder of the lock panics";

/// One provider's windows, by peer. Clones share them.
#[derive(Clone, Default)]
pub struct SendWindows(Arc<Mutex<HashMap<ProviderId, Arc<SendWindow>>>>);

impl SendWindows {
    pub(crate) fn get_window(&self, peer: ProviderId) -> Arc<SendWindow> {
        let create_window = || Arc::new(SendWindow { size_bytes: INITIAL_WINDOW_BYTES.into(), ..Default::default() });
        self.0.lock().expect(LOCK_ERROR).entry(peer).or_insert_with(create_window).clone()
    }

    /// Records that [`crate::link_frames::LinkDecoder::detect_congestion`] has returned true for the link from `peer`.
    pub fn record_inbound_congestion(&self, peer: ProviderId, now_us: u64) {
        self.get_window(peer).record_congestion(now_us);
    }

    /// Records what `peer` has announced on its current link.
    pub fn record_disk_space(&self, peer: ProviderId, space: DiskSpace) {
        self.get_window(peer).disk_space.store(space as u8, Relaxed);
    }
}

#[derive(Debug, Default)]
pub(crate) struct SendWindow {
    /// The bytes of all existing [`Transmission`]s.
    backlog_bytes: AtomicUsize,
    size_bytes: AtomicUsize,
    size_expiry_us: AtomicU64,
    bytes_per_second: AtomicU64,
    rate_expiry_us: AtomicU64,
    /// When the latest slow transfer in either direction expires.
    congestion_expiry_us: AtomicU64,
    /// The peer's [`DiskSpace`].
    disk_space: AtomicU8,
    /// For small and for bulk messages. A sample needs messages that end in the order of their starts.
    samples: Mutex<[RateSample; 2]>,
}

/// A period in which a queue of the link was never empty.
#[derive(Debug, Default)]
struct RateSample {
    start_us: u64,
    end_us: u64,
    byte_count: usize,
}

impl SendWindow {
    pub fn get_backlog_bytes(&self) -> usize {
        self.backlog_bytes.load(Relaxed)
    }

    pub fn get_disk_space(&self) -> DiskSpace {
        [DiskSpace::Free, DiskSpace::Low, DiskSpace::Full][usize::from(self.disk_space.load(Relaxed))]
    }

    pub fn get_capacity(&self, now_us: u64) -> LinkCapacity {
        let (size_bytes, backlog_bytes) = (self.get_size_bytes(now_us), self.get_backlog_bytes());
        LinkCapacity {
            bulk_bytes: size_bytes.saturating_sub(backlog_bytes),
            total_bytes: (2 * size_bytes + MAX_BLOB_BYTES).saturating_sub(backlog_bytes),
        }
    }

    /// Returns the time that the backlog and `byte_count` further bytes take, or 0 if the rate is unknown.
    pub fn estimate_delay_us(&self, byte_count: usize, now_us: u64) -> u64 {
        if now_us >= self.rate_expiry_us.load(Relaxed) {
            return 0;
        }
        let total_bytes = (self.get_backlog_bytes() + byte_count) as u64;
        (total_bytes * 1_000_000).checked_div(self.bytes_per_second.load(Relaxed)).unwrap_or(0)
    }

    /// Returns true if the link has a backlog, or if a recent transfer in either direction took over [`TARGET_DELAY_US`].
    pub fn is_congested(&self, now_us: u64) -> bool {
        self.get_backlog_bytes() > MAX_UNCONGESTED_BYTES || now_us < self.congestion_expiry_us.load(Relaxed)
    }

    /// Adds `byte_count` to the backlog, whatever the capacity.
    pub fn reserve_bytes(self: &Arc<Self>, byte_count: usize) -> Transmission {
        self.backlog_bytes.fetch_add(byte_count, Relaxed);
        Transmission { window: self.clone(), byte_count, answer_us: 0, status: Default::default() }
    }

    fn get_size_bytes(&self, now_us: u64) -> usize {
        let size_bytes = self.size_bytes.load(Relaxed);
        if now_us < self.size_expiry_us.load(Relaxed) { size_bytes } else { INITIAL_WINDOW_BYTES }
    }

    fn record_congestion(&self, now_us: u64) {
        self.congestion_expiry_us.fetch_max(now_us + MEASUREMENT_LIFETIME_US, Relaxed);
    }

    /// Doubles a window that is in use with each window of timely bytes, up to the measured rate.
    fn record_transmission(&self, byte_count: usize, start_us: u64, end_us: u64) {
        if end_us - start_us > TARGET_DELAY_US {
            self.record_congestion(end_us);
        }
        let is_bulk = MessageClass::from_entry_bytes(byte_count) == MessageClass::Bulk;
        let sample = &mut self.samples.lock().expect(LOCK_ERROR)[usize::from(is_bulk)];
        let old_size_bytes = self.get_size_bytes(end_us);
        let is_in_use = 2 * self.get_backlog_bytes() >= old_size_bytes;
        let is_growing = is_in_use && end_us - start_us < TARGET_DELAY_US;
        let mut size_bytes = old_size_bytes + if is_growing { byte_count } else { 0 };
        if start_us > sample.end_us {
            (sample.start_us, sample.byte_count) = (start_us, 0);
        }
        (sample.end_us, sample.byte_count) = (sample.end_us.max(end_us), sample.byte_count + byte_count);
        let duration_us = sample.end_us - sample.start_us;
        if sample.byte_count >= if duration_us >= SAMPLE_US { MIN_WINDOW_BYTES } else { SAMPLE_BYTES } {
            let bytes_per_second = sample.byte_count as u64 * 1_000_000 / duration_us.max(1);
            self.bytes_per_second.store(bytes_per_second, Relaxed);
            self.rate_expiry_us.store(end_us + MEASUREMENT_LIFETIME_US, Relaxed);
            size_bytes = (size_bytes as u64).min(bytes_per_second.saturating_mul(TARGET_DELAY_US) / 1_000_000) as usize;
            (sample.start_us, sample.byte_count) = (sample.end_us, 0);
        }
        if is_in_use || size_bytes < old_size_bytes {
            self.size_bytes.store(size_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES), Relaxed);
            self.size_expiry_us.store(end_us + MEASUREMENT_LIFETIME_US, Relaxed);
        }
    }
}

/// The bytes that a link accepts now. The last entry may exceed them, so an idle link accepts any entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkCapacity {
    pub bulk_bytes: usize,
    /// Includes a margin for small entries, so that uploads cannot starve them.
    pub total_bytes: usize,
}

/// The entries of one message, which count toward their link's backlog until this is finished or dropped.
#[derive(Debug)]
pub struct Transmission {
    window: Arc<SendWindow>,
    byte_count: usize,
    answer_us: u64,
    status: TransmissionStatus,
}

impl Transmission {
    /// Records that the message is passed to the driver at `now_us`.
    pub(crate) fn record_start(&mut self, now_us: u64) -> TransmissionStatus {
        let min_repeat_us = now_us + (self.byte_count as u64 * MIN_REPEAT_US_PER_BYTE).min(MAX_BACKOFF_US);
        self.status =
            TransmissionStatus { start_us: now_us, min_repeat_us, answer_us: Some(Arc::new(u64::MAX.into())) };
        self.status.clone()
    }

    /// Returns true once the shard has dropped the status that [`Self::record_start`] returned.
    pub(crate) fn is_abandoned(&self) -> bool {
        self.status.answer_us.as_ref().is_some_and(|answer_us| Arc::strong_count(answer_us) == 1)
    }

    /// Records that the message has left for the network, `elapsed_us` after the driver got it.
    pub fn record_end(mut self, elapsed_us: u64) {
        let end_us = self.status.start_us + elapsed_us;
        self.window.record_transmission(self.byte_count, self.status.start_us, end_us);
        // The last bytes are still in network buffers, and the answer may wait behind as many in the other direction.
        self.answer_us = end_us + (2 * elapsed_us).min(MAX_BACKOFF_US);
    }
}

impl Drop for Transmission {
    fn drop(&mut self) {
        self.window.backlog_bytes.fetch_sub(self.byte_count, Relaxed);
        if let Some(answer_us) = &self.status.answer_us {
            answer_us.store(self.answer_us, Relaxed);
        }
    }
}

/// What a shard knows about a [`Transmission`]. The default is that of a message that was never sent.
#[derive(Clone, Debug, Default)]
pub(crate) struct TransmissionStatus {
    start_us: u64,
    min_repeat_us: u64,
    /// When the answer is due: never while the message waits for its link, and 0 if it was dropped.
    answer_us: Option<Arc<AtomicU64>>,
}

impl TransmissionStatus {
    /// Returns true if the message or its answer may still be on its way.
    pub fn is_in_transit(&self, now_us: u64) -> bool {
        self.answer_us.as_ref().is_some_and(|answer_us| now_us < answer_us.load(Relaxed))
    }

    /// Returns true until the last byte of the message has left for the network.
    pub fn is_queued(&self) -> bool {
        self.is_in_transit(u64::MAX - 1)
    }

    /// Returns true if the message is probably lost or discarded. The peer's link came up at `connected_us`.
    pub fn may_repeat(&self, connected_us: u64, now_us: u64) -> bool {
        !self.is_in_transit(now_us) && (now_us >= self.min_repeat_us || connected_us > self.start_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_window() -> Arc<SendWindow> {
        SendWindows::default().get_window(bucketlog_proof::PublicKey([0; 32]))
    }

    /// Sends a full window at `bytes_per_second`, and returns the next window's size.
    fn send_window(window: &Arc<SendWindow>, bytes_per_second: u64, now_us: &mut u64) -> usize {
        let byte_count = window.get_capacity(*now_us).bulk_bytes;
        let (mut transmission, elapsed_us) =
            (window.reserve_bytes(byte_count), byte_count as u64 * 1_000_000 / bytes_per_second);
        transmission.record_start(*now_us);
        transmission.record_end(elapsed_us);
        *now_us += elapsed_us + 1;
        window.get_capacity(*now_us).bulk_bytes
    }

    #[test]
    fn window_doubles_on_a_fast_link_shrinks_at_once_and_expires() {
        let (window, mut now_us) = (create_window(), 1);
        assert_eq!([(); 5].map(|()| send_window(&window, 1 << 30, &mut now_us) >> 20), [2, 4, 8, 16, 16]);
        assert_eq!(send_window(&window, 256 << 10, &mut now_us), 256 << 10);
        assert_eq!(window.estimate_delay_us(1 << 20, now_us), 4_000_000);
        now_us += MEASUREMENT_LIFETIME_US;
        assert_eq!(window.estimate_delay_us(1 << 20, now_us), 0);
        assert_eq!(window.get_capacity(now_us).bulk_bytes, INITIAL_WINDOW_BYTES);
    }

    #[test]
    fn small_message_that_overtakes_a_blob_does_not_inflate_the_rate() {
        let window = create_window();
        let [mut blob, mut note] = [1_000_000, 1000].map(|byte_count| window.reserve_bytes(byte_count));
        blob.record_start(1);
        note.record_start(19_000_000);
        note.record_end(100_000);
        blob.record_end(20_000_000);
        assert_eq!(window.estimate_delay_us(50_000, 20_000_001), 1_000_000);
    }

    #[test]
    fn link_is_congested_with_a_backlog_and_after_a_slow_transfer() {
        let (window, mut now_us) = (create_window(), 1);
        let backlog = window.reserve_bytes(MAX_UNCONGESTED_BYTES);
        assert!(!window.is_congested(now_us));
        let excess = window.reserve_bytes(1);
        assert!(window.is_congested(now_us));
        drop((backlog, excess));
        send_window(&window, 1 << 30, &mut now_us);
        assert!(!window.is_congested(now_us));
        send_window(&window, 1 << 20, &mut now_us);
        assert!(window.is_congested(now_us) && !window.is_congested(now_us + MEASUREMENT_LIFETIME_US));
    }

    #[test]
    fn dropped_message_releases_its_bytes_and_is_repeated_at_once_on_a_new_link() {
        let window = create_window();
        let mut transmission = window.reserve_bytes(MAX_BLOB_BYTES);
        let status = transmission.record_start(1);
        assert!(status.is_in_transit(u64::MAX - 1));
        assert_eq!(window.get_capacity(1), LinkCapacity { bulk_bytes: 0, total_bytes: 2 * INITIAL_WINDOW_BYTES });
        drop(transmission);
        assert!(status.may_repeat(2, 2) && !status.may_repeat(0, 2) && status.may_repeat(0, 1 + MAX_BACKOFF_US));
        assert_eq!(window.get_backlog_bytes(), 0);
    }
}
