//! Copies the state to a node whose missing entries are purged. Neither side holds more than two chunks in memory.

use std::io;
use std::time::{Duration, Instant};

use super::messages::{Request, SnapshotChunk};
use super::network::{Network, Peer};
use super::types::Vote;
use crate::storage::tree::{RowCursor, TreeDirectory, TreeStore};

const CHUNK_BYTES: usize = 4 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);

pub enum SnapshotData {
    /// This node's state.
    Local(RowCursor),
    /// A complete copy of the leader's state, which is not yet in use.
    Received(TreeStore),
}

/// Sends `snapshot` and returns the receiver's vote, which differs from `vote` if it follows a later leader.
pub async fn send_snapshot(network: &Network, peer: &Peer, vote: Vote, snapshot: SnapshotData) -> io::Result<Vote> {
    let cursor = match snapshot {
        SnapshotData::Local(cursor) => cursor,
        SnapshotData::Received(store) => store.create_cursor(),
    };
    let read_chunk = |mut cursor: RowCursor, max_bytes| {
        network.monitor.run_blocking(move || Ok((cursor.read_rows(max_bytes)?, cursor)))
    };
    // The first chunk has one row, because the receiver may be down.
    let (mut rows, mut cursor) = read_chunk(cursor, 1).await?;
    let (transfer_id, mut chunk_index) = (rand::random(), 0);
    loop {
        let is_last = rows.is_empty();
        let request = Request::Snapshot(SnapshotChunk { vote, transfer_id, chunk_index, rows });
        let send_chunk = peer.send_data::<Vote>(&request, CHUNK_TIMEOUT);
        let next_bytes = if chunk_index == 0 { 1 } else { CHUNK_BYTES };
        let peer_vote;
        (peer_vote, (rows, cursor)) = tokio::try_join!(send_chunk, read_chunk(cursor, next_bytes))?;
        *network.transfer_time.lock() = Some(Instant::now());
        if is_last || peer_vote > vote {
            return Ok(peer_vote);
        }
        chunk_index += 1;
    }
}

/// Assembles the snapshot that is being received. A new transfer replaces an unfinished one.
pub struct SnapshotReceiver {
    trees: TreeDirectory,
    /// The transfer's ID, its next chunk index, and the rows so far.
    transfer: tokio::sync::Mutex<Option<(u64, u64, TreeStore)>>,
}

impl SnapshotReceiver {
    pub fn new(trees: TreeDirectory) -> Self {
        Self { trees, transfer: None.into() }
    }

    /// Durably stores `chunk`. Returns the complete tree after the last one.
    pub async fn receive_chunk(&self, chunk: SnapshotChunk) -> io::Result<Option<TreeStore>> {
        let SnapshotChunk { transfer_id, chunk_index, rows, .. } = chunk;
        let mut transfer = self.transfer.lock().await;
        let store = transfer
            .take_if(|(id, next_index, _)| chunk_index == 0 || (*id, *next_index) == (transfer_id, chunk_index));
        if store.is_none() && chunk_index > 0 || !rows.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(io::Error::other(format!("snapshot chunk {chunk_index} is out of order")));
        }
        let (trees, is_last) = (self.trees.clone(), rows.is_empty());
        let ingest_rows = move || {
            let store =
                store.filter(|_| chunk_index > 0).map_or_else(|| trees.create_tree(), |(_, _, store)| Ok(store))?;
            store.ingest_rows(rows)?;
            Ok(store)
        };
        let store = self.trees.monitor.run_blocking(ingest_rows).await?;
        if is_last {
            return Ok(Some(store));
        }
        *transfer = Some((transfer_id, chunk_index + 1, store));
        Ok(None)
    }
}
