//! Passes bytes between a WebSocket and a node. A direction reads again only after it has written, which bounds its memory.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bucketlog_rpc::{ConnectionBudget, wait_unless_zero};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::time::sleep;
use tokio_websockets::{Config, Error, Limits, Message, ServerBuilder, WebSocketStream};

use crate::Refusal;

/// The longest message in either direction.
const MAX_MESSAGE_BYTES: usize = 256 << 10;
/// A connection that passes no bytes in one such interval is closed. Nodes close idle ones after 150 s.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(180);
/// Estimates of the node's CPU time, as its own admission has them. A message usually holds one request.
const MESSAGE_COST: Duration = Duration::from_micros(100);
const UPLOAD_BYTE_COST: Duration = Duration::from_nanos(10);
const DOWNLOAD_BYTE_COST: Duration = Duration::from_nanos(3);

thread_local! {
    /// Shared by the connections of a thread, so that an idle one has no buffer for the node's bytes.
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; MAX_MESSAGE_BYTES].into());
}

pub(crate) type WebSocket = WebSocketStream<TcpStream>;

struct Forwarder<'a> {
    /// Both directions run in one task, so the lock is never contended.
    websocket: Mutex<&'a mut WebSocket>,
    budget: &'a ConnectionBudget,
    total_bytes: &'a AtomicU64,
    has_activity: AtomicBool,
}

pub(crate) fn create_websocket(socket: TcpStream) -> WebSocket {
    let limits = Limits::default().max_payload_len(Some(MAX_MESSAGE_BYTES));
    ServerBuilder::new().limits(limits).config(Config::default().frame_size(MAX_MESSAGE_BYTES)).serve(socket)
}

/// Returns when either side has closed or failed, or the connection is idle. It adds the bytes to `total_bytes`.
pub(crate) async fn forward_bytes(
    websocket: &mut WebSocket,
    mut node: TcpStream,
    budget: &ConnectionBudget,
    total_bytes: &AtomicU64,
) -> Result<(), Refusal> {
    let forwarder = Forwarder { websocket: Mutex::new(websocket), budget, total_bytes, has_activity: false.into() };
    let (reader, writer) = node.split();
    let wait_until_idle = async {
        sleep(IDLE_CHECK_INTERVAL).await;
        while forwarder.has_activity.swap(false, Ordering::Relaxed) {
            sleep(IDLE_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        result = forwarder.forward_requests(writer) => result.ok().flatten().map_or(Ok(()), Err),
        _ = forwarder.forward_responses(reader) => Ok(()),
        () = wait_until_idle => Ok(()),
    }
}

impl Forwarder<'_> {
    async fn forward_requests(&self, mut node: WriteHalf<'_>) -> Result<Option<Refusal>, Error> {
        while let Some(message) = poll_fn(|context| self.websocket.lock().poll_next_unpin(context)).await.transpose()? {
            let byte_count = message.as_payload().len();
            wait_unless_zero(self.budget.charge_work(MESSAGE_COST + UPLOAD_BYTE_COST * byte_count as u32)).await;
            if message.is_text() {
                return Ok(Some(Refusal::TextMessage));
            } else if message.is_binary() {
                node.write_all(message.as_payload()).await?;
                self.record_bytes(byte_count);
            } else {
                // The library queues its answers to control frames without a limit.
                self.flush_websocket().await?;
            }
        }
        Ok(None)
    }

    async fn forward_responses(&self, mut node: ReadHalf<'_>) -> Result<(), Error> {
        loop {
            let bytes = poll_fn(|context| poll_bytes(&mut node, context)).await?;
            if bytes.is_empty() {
                return Ok(());
            }
            let guard = match self.budget.is_above_response_rate() {
                true => Some(Box::pin(self.budget.wait_for_response_rate()).await),
                false => None,
            };
            self.budget.charge_response(DOWNLOAD_BYTE_COST * bytes.len() as u32);
            drop(guard);
            self.record_bytes(bytes.len());
            self.websocket.lock().start_send_unpin(Message::binary(bytes))?;
            self.flush_websocket().await?;
        }
    }

    async fn flush_websocket(&self) -> Result<(), Error> {
        poll_fn(|context| self.websocket.lock().poll_flush_unpin(context)).await
    }

    fn record_bytes(&self, byte_count: usize) {
        self.total_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        self.has_activity.fetch_or(byte_count > 0, Ordering::Relaxed);
    }
}

/// Returns no bytes at the end of the stream.
fn poll_bytes(node: &mut ReadHalf<'_>, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
    READ_BUFFER.with_borrow_mut(|buffer| {
        let mut buffer = ReadBuf::new(buffer);
        ready!(Pin::new(node).poll_read(context, &mut buffer))?;
        Poll::Ready(Ok(Bytes::copy_from_slice(buffer.filled())))
    })
}
