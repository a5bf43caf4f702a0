//! A live stream of a bucket's entries.

use bucketlog_client_core::Task;
use futures::{TryFutureExt, stream};
use tokio::sync::mpsc;

use super::EntryStream;
use super::range::flatten_pages;
use crate::operations::{Handler, OperationGuard};
use crate::{Bucket, Error, LogEntry};

impl Bucket {
    /// Returns every entry from `first_sequence` on, exactly once and in order. One primary pushes the new ones.
    ///
    /// It fails over and follows migrations. A primary that withholds entries is replaced within
    /// [`crate::ClientConfig::subscription_check_interval`]. The stream ends with [`Error::Unavailable`] if no primary
    /// answers for `read_timeout`; subscribe again at the next sequence number to continue.
    pub fn subscribe(&self, first_sequence: u64) -> EntryStream {
        let bucket = self.clone();
        let start_subscription = async move {
            bucket.shared().merge_stored_state(&bucket.state).await?;
            let (sender, receiver) = mpsc::unbounded_channel();
            let (task, handler) = (
                Task::Subscribe { next_sequence: first_sequence },
                Handler::Subscription(bucket.state.clone(), sender),
            );
            let guard = bucket.start_task(task, bucket.get_read_target(), handler);
            Ok(stream::try_unfold(Subscription { bucket, guard, receiver }, Subscription::receive_entries))
        };
        flatten_pages(start_subscription.try_flatten_stream())
    }
}

struct Subscription {
    bucket: Bucket,
    guard: OperationGuard,
    receiver: mpsc::UnboundedReceiver<Result<Vec<LogEntry>, Error>>,
}

impl Subscription {
    async fn receive_entries(mut self) -> Result<Option<(Vec<LogEntry>, Self)>, Error> {
        let (entries, id) = (self.receiver.recv().await.ok_or_else(Error::from_shutdown)??, self.guard.id);
        self.bucket
            .shared()
            .get_core(&self.bucket.id())
            .send_input(move |task, now| task.core.release_entries(id, now));
        Ok(Some((entries, self)))
    }
}
