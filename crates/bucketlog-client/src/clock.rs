//! The system clock.

use bucketlog_runtime::time::{SystemTime, UNIX_EPOCH};

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
