//! Limits the rate of compaction, which otherwise saturates the disk and delays every sync on it.
//!
//! lsm-tree has no rate limit, so a compaction filter that keeps every row sleeps. See journal/ledger-compaction.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict};

/// A throttled compaction pauses after each `CHUNK_BYTES` of rows, which limits it to about 10 MB/s.
const CHUNK_BYTES: usize = 1 << 20;
const PAUSE: Duration = Duration::from_millis(100);

/// Clones share the setting.
#[derive(Clone, Default)]
pub struct CompactionThrottle(Arc<AtomicBool>);

/// Disables the throttle when dropped, so that a node that stops does not wait for a slow compaction.
pub struct ThrottleGuard(pub CompactionThrottle);

struct ThrottlingFilter {
    throttle: CompactionThrottle,
    /// The bytes since the last pause.
    byte_count: usize,
}

impl CompactionThrottle {
    /// Also applies to the compaction in progress.
    pub fn set_enabled(&self, is_enabled: bool) {
        self.0.store(is_enabled, Ordering::Relaxed);
    }

    pub fn is_enabled(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl Drop for ThrottleGuard {
    fn drop(&mut self) {
        self.0.set_enabled(false);
    }
}

impl Factory for CompactionThrottle {
    fn name(&self) -> &str {
        "throttle"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(ThrottlingFilter { throttle: self.clone(), byte_count: 0 })
    }
}

impl CompactionFilter for ThrottlingFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.byte_count += item.key().len() + item.value()?.len();
        if self.byte_count >= CHUNK_BYTES {
            self.byte_count = 0;
            if self.throttle.is_enabled() {
                std::thread::sleep(PAUSE);
            }
        }
        Ok(Verdict::Keep)
    }
}
