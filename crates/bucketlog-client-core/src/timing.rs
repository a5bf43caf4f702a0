//! The client's fixed times, and the relations among them. `journal/client-core.md` gives the reasons.

use std::time::Duration;

use bucketlog_proof::BucketId;
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_protocol::backoff::Backoff;
use bucketlog_protocol::device::{IDLE_TIMEOUT_MS, MAX_RETRY_AFTER_MS};

/// The most that measured latency raises an attempt's timeout, and the wait before a provider gets a request again.
pub(crate) const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
/// A transfer may stall for as long as it has run, up to this, before it is repeated elsewhere.
pub(crate) const MAX_TRANSFER_STALL: Duration = Duration::from_secs(4);
/// A transfer below this rate, which is 64 kbit/s, moves to another primary.
pub(crate) const MIN_BYTES_PER_SECOND: u64 = 8_000;
/// The rate, 256 kbit/s, at which the first bytes of a transfer are expected.
pub(crate) const SLOW_LINK_BYTES_PER_SECOND: u64 = 32_000;
/// A receiver sees no byte of a TLS record, which has up to this many, before it has all of them.
pub(crate) const TLS_RECORD_BYTES: u64 = 16 << 10;

/// An append that is not saved by then is reported as [`crate::Event::Slow`].
pub const SLOW_APPEND_DELAY: Duration = Duration::from_secs(3);
const _: () = assert!(2 * SLOW_APPEND_DELAY.as_millis() < RECEIPT_DEADLINE_MS as u128);

/// A connection that has been silent for this long after a request gets a ping, and is closed after twice as long.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection without requests is closed after this long, unless it is the one that was used last.
pub(crate) const SPARE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// The same for the one that was used last. It is also the longest interval between a subscription's checks.
pub const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);
const _: () = assert!(IDLE_CONNECTION_TIMEOUT.as_millis() < IDLE_TIMEOUT_MS as u128);

/// The least time between two ledger lookups for one bucket.
pub(crate) const LEDGER_LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two lookups of an unreachable provider's address.
pub(crate) const ADDRESS_LOOKUP_INTERVAL: Duration = Duration::from_secs(30);

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), MAX_BACKOFF);
pub(crate) const MAX_BACKOFF: Duration = Duration::from_millis(MAX_RETRY_AFTER_MS as u64);

/// Returns the pause before retry number `retry_index`.
pub fn get_backoff(retry_index: u32, bucket: &BucketId) -> Duration {
    add_jitter(RETRY_BACKOFF.get_delay(retry_index), bucket)
}

/// Returns from half of `delay` to all of it. The result depends on the bucket, whose operations so keep their order.
pub(crate) fn add_jitter(delay: Duration, bucket: &BucketId) -> Duration {
    delay / 2 + delay / 2 * u32::from(bucket.0[31]) / 255
}

pub(crate) fn get_transfer_time(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(byte_count.saturating_mul(1_000_000) / bytes_per_second)
}
