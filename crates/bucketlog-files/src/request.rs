//! A request that concurrent callers share, so that each of them waits for at most one timeout.

use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{Mutex, MutexGuard};

use super::error::{FileError, Result};

#[derive(Default)]
pub(super) struct SharedRequest {
    last_error: Mutex<Option<FileError>>,
    completed_count: AtomicU64,
}

impl SharedRequest {
    /// Runs `request` if it `is_needed`. A caller that waits for another one's request gets that result instead.
    pub async fn run_request(
        &self,
        is_needed: impl Fn() -> bool,
        request: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let completed_count = self.completed_count.load(Ordering::Relaxed);
        let mut last_error = self.last_error.lock().await;
        if !is_needed() {
            return Ok(());
        }
        if self.completed_count.load(Ordering::Relaxed) == completed_count {
            *last_error = request.await.err();
            self.completed_count.fetch_add(1, Ordering::Relaxed);
        }
        last_error.clone().map_or(Ok(()), Err)
    }

    /// Holds back all requests while the guard exists.
    pub async fn lock(&self) -> MutexGuard<'_, impl Sized> {
        self.last_error.lock().await
    }
}
