//! Timeouts for requests to a bucket that may be lost, without whose answer the caller can continue.

use std::time::Duration;

use bucketlog_runtime::time::timeout;

use crate::Error;

/// How long an import waits for the bucket that it replaces, which is often lost.
pub(crate) const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a request without whose answer the caller can continue.
pub(crate) const OPTIONAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `None` if `request` fails or takes longer than `duration`.
pub(crate) async fn try_within<T>(duration: Duration, request: impl Future<Output = Result<T, Error>>) -> Option<T> {
    timeout(duration, request).await.ok()?.ok()
}
