//! Reads a provider's feed from any current node.
//!
//! After an accepted loss the history reuses indexes, so an index alone is no cursor. Each stream therefore starts with
//! the last record that was received. If the history lacks it, the feed is read from the start, without the records that
//! are no later than that one in both index and time.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{ProviderId, PublicKey};
use bucketlog_runtime::time::{Instant, sleep, timeout};
use tonic::{Response, Status, Streaming};

use super::membership::NodeConnections;
use super::{FeedBatch, FeedRecord, LedgerError, report_malformed};
use crate::{Wire, encode_bytes, proto};

/// How long a feed may be silent before it moves to another node.
const FEED_TIMEOUT: Duration = Duration::from_millis(1500);
/// The pause after every node has failed once.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A current node that lacks a record for this long does not merely lag. A mistake costs only a second reading.
const MAX_NODE_LAG: Duration = Duration::from_secs(2);

/// Where a feed continues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FeedCursor {
    pub next_index: u64,
    /// The time of the feed's record at `next_index - 1`. Without it, a change of the history is not detected.
    pub last_time_ms: Option<u64>,
}

impl FeedCursor {
    pub fn from_record(record: &FeedRecord) -> Self {
        Self { next_index: record.index + 1, last_time_ms: Some(record.time_ms) }
    }

    /// Returns true if `record` precedes the cursor in the history that the cursor is from.
    fn covers_record(&self, record: &FeedRecord) -> bool {
        record.index < self.next_index && self.last_time_ms.is_none_or(|time_ms| record.time_ms <= time_ms)
    }
}

/// A change of a feed that its batches do not show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedEvent {
    /// The ledger has lost records before the cursor. The feed continues with those that replace them.
    RecordsLost,
    /// The stream from one node has failed. The feed continues at the next node that answers.
    StreamFailed,
}

pub(super) struct Feed {
    connections: Arc<NodeConnections>,
    node_position: usize,
    provider: ProviderId,
    /// Follows the last record that a node sent.
    cursor: FeedCursor,
    /// Follows the last record that was returned. It differs from `cursor` while the feed is read again.
    returned_cursor: FeedCursor,
    stream: Option<Stream>,
    report_event: Box<dyn Fn(FeedEvent) + Send>,
}

struct Stream {
    node_key: PublicKey,
    batches: Streaming<proto::FeedBatch>,
    /// When the stream started, until it has shown that the history has the record before the cursor.
    unverified_time: Option<Instant>,
}

impl Feed {
    pub fn new(
        connections: Arc<NodeConnections>,
        provider: ProviderId,
        cursor: FeedCursor,
        report_event: Box<dyn Fn(FeedEvent) + Send>,
    ) -> Self {
        // Providers start at different nodes, which spreads their feeds.
        Self {
            connections,
            node_position: usize::from(provider.0[0]),
            provider,
            cursor,
            returned_cursor: cursor,
            stream: None,
            report_event,
        }
    }

    pub async fn receive_batch(&mut self) -> FeedBatch {
        let mut failure_count = 0;
        self.connections.prepare_nodes().await;
        loop {
            match timeout(FEED_TIMEOUT, self.receive_from_node()).await {
                Ok(Ok(Some(batch))) => return batch,
                Ok(Ok(None)) => continue,
                Ok(Err(error)) => tracing::debug!(%error, "the ledger feed failed"),
                Err(_) => tracing::debug!("the ledger feed timed out"),
            }
            (self.report_event)(FeedEvent::StreamFailed);
            self.stream = None;
            self.node_position += 1;
            failure_count += 1;
            if failure_count % self.connections.get_nodes().nodes.len() == 0 {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns `None` for a message that shows nothing about the records after `returned_cursor`.
    async fn receive_from_node(&mut self) -> Result<Option<FeedBatch>, LedgerError> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let list = self.connections.get_nodes();
                let (member, node) = &list.nodes[self.node_position % list.nodes.len()];
                let unverified_time = self.cursor.last_time_ms.map(|_| Instant::now());
                let from_index = self.cursor.next_index.saturating_sub(unverified_time.is_some().into());
                let request = proto::FollowRequest { provider: encode_bytes(&self.provider), from_index };
                let result = node.clone().follow(request).await;
                if self
                    .connections
                    .is_change_announced(result.as_ref().map_or_else(Status::metadata, Response::metadata))
                {
                    self.connections.fetch_change(node.clone()).await;
                }
                self.stream.insert(Stream { node_key: member.key, batches: result?.into_inner(), unverified_time })
            }
        };
        let batch = stream.batches.message().await?.ok_or_else(|| LedgerError::Unavailable("the feed ended".into()))?;
        if self.connections.directory.get_membership().find_node(&stream.node_key).is_none() {
            return Err(LedgerError::Unavailable(format!("node {} has left the ledger", stream.node_key)));
        }
        let mut batch = FeedBatch::from_proto(batch).map_err(report_malformed)?;
        let is_node_behind = batch.next_index < self.cursor.next_index;
        if let Some(start_time) = stream.unverified_time {
            if batch.is_pruned || batch.records.first().map(FeedCursor::from_record) == Some(self.cursor) {
                stream.unverified_time = None;
            } else {
                if !is_node_behind || start_time.elapsed() > MAX_NODE_LAG {
                    tracing::warn!(cursor = ?self.cursor, "the ledger lacks the feed's last record; reading the feed again");
                    (self.cursor, self.stream) = (FeedCursor::default(), None);
                    (self.report_event)(FeedEvent::RecordsLost);
                }
                return Ok(None);
            }
        }
        batch.is_current &= !is_node_behind;
        batch.next_index = batch.next_index.max(self.cursor.next_index);
        self.cursor = batch.records.last().map_or(self.cursor, FeedCursor::from_record);
        batch.records.retain(|record| !self.returned_cursor.covers_record(record));
        self.returned_cursor = batch.records.last().map_or(self.returned_cursor, FeedCursor::from_record);
        Ok((batch.is_current || self.cursor == self.returned_cursor).then_some(batch))
    }
}
