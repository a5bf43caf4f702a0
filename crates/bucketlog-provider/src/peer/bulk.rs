//! The connection for fetches from one peer. A call on it lasts for as long as bytes arrive.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_protocol::fetch_queue::{IDLE_TIMEOUT_US, PROGRESS_INTERVAL_US};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::replication_client::ReplicationClient;
use bucketlog_rpc::{Channel, DescriptorPermit, MAX_MESSAGE_BYTES, connect_metered, describe_status, encode_bytes};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Peer;
use super::fetch::FetchCall;
use crate::session::Session;

const POLL_INTERVAL: Duration = Duration::from_micros(PROGRESS_INTERVAL_US);
const IDLE_TIMEOUT: Duration = Duration::from_micros(IDLE_TIMEOUT_US);
/// More than the pings and the responses to keepalive calls of one `IDLE_TIMEOUT`.
const MIN_PROGRESS_BYTES: u64 = 2 << 10;
/// Frees the call of a peer that sends bytes and never a response. It allows the longest range about 1 KB/s.
const MAX_CALL_DURATION: Duration = Duration::from_hours(1);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEPALIVE_CALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct BulkClient {
    connection: Mutex<Option<Arc<Connection>>>,
    received_bytes: Arc<AtomicU64>,
}

struct Connection {
    address: String,
    client: ReplicationClient<Channel>,
    last_call_time: Mutex<Instant>,
    _descriptor: DescriptorPermit,
}

impl BulkClient {
    /// Completes once the peer has sent almost nothing for `idle_timeout`, and calls `report_progress` until then.
    pub async fn wait_until_idle(&self, idle_timeout: Duration, report_progress: impl Fn()) {
        let (mut byte_count, mut idle_duration) = (self.received_bytes.load(Ordering::Relaxed), Duration::ZERO);
        while idle_duration < idle_timeout {
            sleep(POLL_INTERVAL).await;
            idle_duration += POLL_INTERVAL;
            let latest_count = self.received_bytes.load(Ordering::Relaxed);
            if latest_count >= byte_count + MIN_PROGRESS_BYTES {
                (byte_count, idle_duration) = (latest_count, Duration::ZERO);
                report_progress();
            }
        }
    }
}

/// Returns the response to `call`, or the reason for its failure.
pub(super) async fn send_call(
    session: &Session,
    peer: &Peer,
    call: &FetchCall,
    report_progress: impl Fn(),
) -> Result<Bytes, String> {
    let connection = get_connection(session, peer);
    tokio::select! {
        biased;
        result = connection.send_call(call) => result,
        _ = timeout(MAX_CALL_DURATION, peer.bulk.wait_until_idle(IDLE_TIMEOUT, report_progress)) => {
            peer.bulk.connection.lock().take_if(|current| Arc::ptr_eq(current, &connection));
            Err("the peer has stopped sending".into())
        }
        never = connection.send_keepalives(session) => match never {},
    }
}

impl Connection {
    async fn send_call(&self, call: &FetchCall) -> Result<Bytes, String> {
        *self.last_call_time.lock() = Instant::now();
        let result = self.client.clone().fetch(Payload { data: encode_bytes(call) }).await;
        result.map(|response| response.into_inner().data).map_err(|status| describe_status(&status))
    }

    /// Sends empty calls. A server that gets no call for 5 s sends a ping, and closes the connection if that waits
    /// for 5 s behind a response.
    async fn send_keepalives(self: &Arc<Self>, session: &Session) -> std::convert::Infallible {
        loop {
            sleep(POLL_INTERVAL).await;
            let mut last_call_time = self.last_call_time.lock();
            if last_call_time.elapsed() >= KEEPALIVE_INTERVAL {
                *last_call_time = Instant::now();
                let connection = self.clone();
                session.spawn_task("keepalive call", async move {
                    timeout(KEEPALIVE_CALL_TIMEOUT, connection.send_call(&FetchCall::Batch(Vec::new()))).await.ok();
                    Ok(())
                });
            }
        }
    }
}

fn get_connection(session: &Session, peer: &Peer) -> Arc<Connection> {
    let (mut current, address) = (peer.bulk.connection.lock(), peer.address.borrow().clone());
    current.take_if(|connection| connection.address != address);
    let open_connection = || {
        let channel = connect_metered(&session.node.tls, &address, peer.id, peer.bulk.received_bytes.clone());
        let client = ReplicationClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let _descriptor = session.node.admission.reserve_descriptors(1);
        Arc::new(Connection { address, client, last_call_time: Mutex::new(Instant::now()), _descriptor })
    };
    current.get_or_insert_with(open_connection).clone()
}
