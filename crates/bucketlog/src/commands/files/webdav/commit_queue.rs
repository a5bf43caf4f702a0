//! Orders the requests that change or lock overlapping trees, so that none commits between another's checks and commit.

use std::collections::BTreeMap;

use bucketlog_vault::files::VaultPath;
use tokio::sync::watch;

/// The trees of each running or waiting request, in the order of arrival.
#[derive(Clone, Default)]
pub struct CommitQueue(watch::Sender<BTreeMap<u64, Vec<VaultPath>>>);

/// Excludes the other requests from its trees until it is dropped.
pub struct CommitGuard {
    queue: CommitQueue,
    index: u64,
}

impl CommitQueue {
    /// Waits for each earlier request with a tree that contains one of `roots`, or is within one.
    pub async fn acquire_trees(&self, roots: &[&VaultPath]) -> CommitGuard {
        let mut index = 0;
        self.0.send_if_modified(|requests| {
            index = requests.last_key_value().map_or(0, |(last_index, _)| last_index + 1);
            requests.insert(index, roots.iter().copied().cloned().collect());
            false
        });
        let guard = CommitGuard { queue: self.clone(), index };
        let overlaps = |other: &VaultPath| roots.iter().any(|root| root.is_within(other) || other.is_within(root));
        let mut receiver = self.0.subscribe();
        _ = receiver.wait_for(|requests| !requests.range(..index).flat_map(|(_, roots)| roots).any(overlaps)).await;
        guard
    }
}

impl Drop for CommitGuard {
    fn drop(&mut self) {
        self.queue.0.send_modify(|requests| drop(requests.remove(&self.index)));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn overlapping_requests_run_in_the_order_of_arrival() {
        let queue = CommitQueue::default();
        let [file, directory, sibling, other] = ["d/a", "d", "d/b", "dd"].map(|path| VaultPath::parse(path).unwrap());
        let first = queue.acquire_trees(&[&file]).now_or_never().unwrap();
        let roots = [&directory];
        let mut second = Box::pin(queue.acquire_trees(&roots));
        assert!(second.as_mut().now_or_never().is_none());
        assert!(queue.acquire_trees(&[&sibling]).now_or_never().is_none());
        assert!(queue.acquire_trees(&[&other]).now_or_never().is_some());
        drop(first);
        assert!(second.now_or_never().is_some());
        assert!(queue.0.borrow().is_empty());
    }
}
