//! Forms ledger transactions from a queue of items that the shards repeat until they take effect.

use std::time::Duration;

use tokio::sync::mpsc;

/// A transaction that takes this long shows an overloaded ledger. It exceeds the longest interval between repeats.
const SLOW_DURATION: Duration = Duration::from_secs(2);

pub(super) struct Batcher<T> {
    receiver: mpsc::Receiver<T>,
    max_length: usize,
}

impl<T> Batcher<T> {
    pub fn new(receiver: mpsc::Receiver<T>, max_length: usize) -> Self {
        Self { receiver, max_length }
    }

    /// Returns `None` once the queue is closed.
    pub async fn receive_batch(&mut self) -> Option<Vec<T>> {
        let mut batch = Vec::new();
        (self.receiver.recv_many(&mut batch, self.max_length).await > 0).then_some(batch)
    }

    /// After a slow transaction, keeps only the newest batch queued. The older items have been repeated since or have
    /// taken effect, and would keep the ledger overloaded. See journal/ledger-overload.md.
    pub fn record_duration(&mut self, duration: Duration) {
        if duration >= SLOW_DURATION {
            (self.max_length..self.receiver.len()).for_each(|_| drop(self.receiver.try_recv()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn slow_transaction_drops_all_but_the_newest_items_and_fast_ones_drop_nothing() {
        let (sender, receiver) = mpsc::channel(4096);
        let mut batcher = Batcher::new(receiver, 1024);
        (0..4096).for_each(|item| sender.try_send(item).unwrap());
        for (duration, expected) in
            [(Duration::ZERO, 0..1024), (Duration::ZERO, 1024..2048), (SLOW_DURATION, 3072..4096)]
        {
            batcher.record_duration(duration);
            assert_eq!(batcher.receive_batch().await, Some(expected.collect()));
        }
    }
}
