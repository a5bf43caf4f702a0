//! Copies the state to a node whose missing entries are purged. Neither side holds more than two chunks in memory.
//!
//! Reading, sending and storing overlap, because the leader can keep the log that follows a snapshot only for so long.

use std::io;
use std::pin::Pin;
use std::time::{Duration, Instant};

use bucketlog_proof::random::generate_u64;
use bucketlog_proof::{decode, encode};
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::messages::{Request, SnapshotChunk};
use super::network::{Network, Peer};
use super::types::Vote;
use crate::storage::tree::{Row, RowCursor, TreeDirectory, TreeStore};

const CHUNK_BYTES: usize = 8 << 20;
/// Chunks start at this size, and grow up to `CHUNK_BYTES` while the link carries each within `CHUNK_UPLOAD_TIME`.
const MIN_CHUNK_BYTES: usize = 64 << 10;
/// Keeps a slow link's queue shorter than the connection's keepalive timeout.
const CHUNK_UPLOAD_TIME: Duration = Duration::from_secs(2);
const MAX_GROWTH_FACTOR: usize = 8;
const MAX_CHUNK_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Allows for the rows' length prefixes, and for the row that crosses `CHUNK_BYTES`.
const MAX_ENCODED_CHUNK_BYTES: usize = 4 * CHUNK_BYTES;
const COMPRESSION_LEVEL: i32 = 1;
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
        network.monitor.run_blocking(move || {
            let rows = cursor.read_rows(max_bytes)?;
            Ok((zstd::bulk::compress(&encode(&rows), COMPRESSION_LEVEL)?, rows.is_empty(), max_bytes, cursor))
        })
    };
    // The first chunk has one row, because the receiver may be down.
    let mut chunk = read_chunk(cursor, 1).await?;
    let (transfer_id, mut chunk_index, mut next_bytes) = (generate_u64(), 0, 1);
    loop {
        let (compressed_rows, is_last, byte_count, cursor) = chunk;
        let compressed_length = compressed_rows.len();
        let request = Request::Snapshot(SnapshotChunk { vote, transfer_id, chunk_index, compressed_rows });
        let attempt_count = if chunk_index == 0 { 1 } else { MAX_CHUNK_ATTEMPT_COUNT };
        let (peer_vote, upload_time);
        ((peer_vote, upload_time), chunk) =
            tokio::try_join!(send_chunk(peer, &request, attempt_count), read_chunk(cursor, next_bytes))?;
        // The next rows may not compress.
        let link_bytes = (compressed_length as f64 * CHUNK_UPLOAD_TIME.div_duration_f64(upload_time)) as usize;
        next_bytes = link_bytes.min(MAX_GROWTH_FACTOR * byte_count).clamp(MIN_CHUNK_BYTES, CHUNK_BYTES);
        *network.transfer_time.lock() = Some(Instant::now());
        if is_last || peer_vote > vote {
            return Ok(peer_vote);
        }
        chunk_index += 1;
    }
}

/// Returns the receiver's vote, and the time that the link took for the request and its answer.
///
/// The peer's round trip is not subtracted, because it includes the time that requests wait behind the chunks.
async fn send_chunk(peer: &Peer, request: &Request, mut attempt_count: u32) -> io::Result<(Vote, Duration)> {
    loop {
        let start_time = Instant::now();
        attempt_count -= 1;
        match peer.send_data::<(Vote, u64)>(request, CHUNK_TIMEOUT).await {
            Ok((vote, handling_ms)) => {
                return Ok((vote, start_time.elapsed().saturating_sub(Duration::from_millis(handling_ms))));
            }
            Err(error) if attempt_count == 0 => return Err(error),
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

/// Assembles the snapshot that is being received. A new transfer replaces an unfinished one.
pub struct SnapshotReceiver {
    trees: TreeDirectory,
    transfer: tokio::sync::Mutex<Option<Transfer>>,
}

struct Transfer {
    id: u64,
    next_chunk_index: u64,
    /// Returns the tree once the earlier chunks are durable in it.
    ingestion: MaybeDone<BoxFuture<'static, io::Result<TreeStore>>>,
}

impl SnapshotReceiver {
    pub fn new(trees: TreeDirectory) -> Self {
        Self { trees, transfer: None.into() }
    }

    /// Starts to store `chunk`. Returns the complete, durable tree after the last one.
    pub async fn receive_chunk(&self, chunk: SnapshotChunk) -> io::Result<Option<TreeStore>> {
        let SnapshotChunk { transfer_id: id, chunk_index, compressed_rows, .. } = chunk;
        let rows = spawn_blocking(move || decode_rows(&compressed_rows)).await??;
        let (mut transfer, trees) = (self.transfer.lock().await, self.trees.clone());
        if let Some(transfer) = transfer.as_mut().filter(|transfer| transfer.id == id) {
            // The sender repeats a chunk whose answer it did not get, so a cancelled call must leave the transfer intact.
            if transfer.next_chunk_index > chunk_index {
                return Ok(None);
            }
            (&mut transfer.ingestion).await;
        }
        let is_continued = |transfer: &mut Transfer| (transfer.id, transfer.next_chunk_index) == (id, chunk_index);
        let store = match transfer.take_if(is_continued) {
            Some(mut transfer) => Pin::new(&mut transfer.ingestion).take_output().expect("it was awaited")?,
            None if chunk_index == 0 => self.trees.monitor.run_blocking(move || trees.create_tree()).await?,
            None => return Err(io::Error::other(format!("snapshot chunk {chunk_index} is out of order"))),
        };
        if rows.is_empty() {
            return Ok(Some(store));
        }
        let ingestion =
            maybe_done(self.trees.monitor.run_blocking(move || store.ingest_rows(rows).map(|()| store)).boxed());
        let replaced = transfer.replace(Transfer { id, next_chunk_index: chunk_index + 1, ingestion });
        // Dropping an unfinished tree deletes its files.
        spawn_blocking(move || drop(replaced));
        Ok(None)
    }
}

pub(crate) fn decode_rows(compressed_rows: &[u8]) -> io::Result<Vec<Row>> {
    let bytes = zstd::bulk::decompress(compressed_rows, MAX_ENCODED_CHUNK_BYTES)?;
    let rows: Vec<Row> = decode(&bytes).map_err(io::Error::other)?;
    if !rows.is_sorted_by(|left, right| left.0 < right.0) {
        return Err(io::Error::other("the keys of a snapshot chunk are not in ascending order"));
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bucketlog_proof::market::MarketConfig;
    use bucketlog_proof::{Genesis, LedgerNode, PublicKey, SigningKey};
    use bucketlog_rpc::{RaftService, Routes, Status, TlsIdentity, create_raft_server, encode_bytes, serve};
    use bytes::Bytes;

    use super::*;
    use crate::raft::clock::ClockReading;
    use crate::raft::peers::Peers;
    use crate::raft::rejoin::NodeReport;

    const LINK_DELAY: Duration = Duration::from_millis(500);

    /// Delays every answer by `LINK_DELAY`, like the queue of a saturated link.
    struct DelayedService;

    impl RaftService for DelayedService {
        async fn exchange(&self, _: PublicKey, request: Bytes) -> Result<Bytes, Status> {
            sleep(LINK_DELAY).await;
            Ok(match decode::<(u8, Request)>(&request).unwrap().1 {
                Request::Report => encode_bytes(&(ClockReading::read(), NodeReport::default())),
                _ => encode_bytes(&(ClockReading::read(), (Vote::default(), 0u64))),
            })
        }
    }

    #[tokio::test]
    async fn upload_time_includes_the_queueing_that_delays_reports() {
        let (listener, key) = (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), SigningKey::generate());
        let node = LedgerNode { key: key.public_key(), address: listener.local_addr().unwrap().to_string() };
        let genesis =
            Genesis { ledger_nodes: vec![node], market: MarketConfig::for_test_network(), ..Genesis::default() };
        let identity = TlsIdentity::new(&key, genesis.network_id());
        let node = genesis.list_initial_nodes().remove(0);
        let peer = Peers::new(identity.clone(), genesis.into(), Arc::new(|| None)).get_peer(&node);
        let routes = Routes::new(create_raft_server(Arc::new(DelayedService)));
        tokio::spawn(async move { serve(&listener, &identity, routes).await });
        let measure_round_trip = async { while peer.request_report().await.is_err() {} };
        tokio::time::timeout(Duration::from_secs(120), measure_round_trip).await.unwrap();

        let chunk = SnapshotChunk { vote: Vote::default(), transfer_id: 0, chunk_index: 0, compressed_rows: vec![] };
        let (_, upload_time) = send_chunk(&peer, &Request::Snapshot(chunk), MAX_CHUNK_ATTEMPT_COUNT).await.unwrap();
        assert!(upload_time >= LINK_DELAY, "upload_time is {upload_time:?}");
    }
}
