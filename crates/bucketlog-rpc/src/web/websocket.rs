//! A byte stream over a WebSocket. `websocket.js` wraps the browser's object.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bucketlog_runtime::time::timeout;
use bucketlog_runtime::{JoinHandle, free_buffer, spawn};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use js_sys::{Promise, Uint8Array};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

use crate::Connector;
use crate::relay_order::RelayOrder;
use crate::wire::sanitize_text;

/// The URL of [`SystemConnector`]'s relay.
const DEFAULT_RELAY_URL: &str = "/relay";
/// A WebSocket takes three round trips to open.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The longest message that a device sends.
const MAX_MESSAGE_BYTES: usize = 256 << 10;

#[wasm_bindgen(module = "/src/web/websocket.js")]
extern "C" {
    #[derive(Debug)]
    type RelaySocket;
    #[wasm_bindgen(constructor, catch)]
    fn new(relay_url: &str, address: &str) -> Result<RelaySocket, js_sys::Error>;
    #[wasm_bindgen(method, getter, js_name = isOpen)]
    fn is_open(this: &RelaySocket) -> bool;
    #[wasm_bindgen(method, getter, js_name = closeReason)]
    fn get_close_reason(this: &RelaySocket) -> Option<String>;
    #[wasm_bindgen(method, js_name = takeMessage)]
    fn take_message(this: &RelaySocket) -> Option<Uint8Array>;
    #[wasm_bindgen(method, js_name = trySend)]
    fn try_send(this: &RelaySocket, bytes: &[u8]) -> bool;
    #[wasm_bindgen(method, js_name = waitForEvent)]
    fn wait_for_event(this: &RelaySocket) -> Promise;
    #[wasm_bindgen(method, js_name = waitForRoom)]
    fn wait_for_room(this: &RelaySocket) -> Promise;
    #[wasm_bindgen(method)]
    fn close(this: &RelaySocket, reason: &str);
}

/// Connects through the relay at the path `/relay` of the page's origin.
#[derive(Debug)]
pub struct SystemConnector;

/// Connects through one of several relays, with a WebSocket to `RELAY_URL?address=HOST:PORT` that carries binary messages.
#[derive(Debug)]
pub struct WebSocketConnector {
    relay_urls: Vec<String>,
    order: Arc<Mutex<RelayOrder>>,
}

/// One connection through a relay. Dropping it closes the WebSocket.
#[derive(Debug)]
pub struct WebSocketStream {
    socket: RelaySocket,
    /// The rest of the message that the last read has begun.
    unread: Bytes,
    read_wait: Wait,
    write_wait: Wait,
    order: Arc<Mutex<RelayOrder>>,
    relay_index: usize,
    address: String,
    has_answer: bool,
    /// True if no message has arrived since the last one was sent.
    is_waiting: bool,
}

/// The promise that a read or a write is waiting for. Unlike the future of a promise, the handle of a task is `Send`.
#[derive(Debug, Default)]
struct Wait(Option<JoinHandle<Result<JsValue, JsValue>>>);

impl Connector for SystemConnector {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<WebSocketStream>> {
        Box::pin(async move { WebSocketConnector::new([DEFAULT_RELAY_URL]).open_stream(address).await })
    }
}

impl WebSocketConnector {
    /// Each URL has the scheme `ws`, `wss`, `http` or `https`, or is relative to the page. The first one is preferred.
    pub fn new(relay_urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let relay_urls = Vec::from_iter(relay_urls.into_iter().map(Into::into));
        Self { order: Arc::new(Mutex::new(RelayOrder::new(relay_urls.len()))), relay_urls }
    }

    async fn open_websocket(&self, relay_index: usize, address: &str) -> Result<WebSocketStream, String> {
        let relay_url = &self.relay_urls[relay_index];
        let name_relay = |reason: String| format!("relay {relay_url}: {reason}");
        let stream = WebSocketStream {
            socket: RelaySocket::new(relay_url, address).map_err(|error| name_relay(error.message().into()))?,
            unread: Bytes::new(),
            read_wait: Wait::default(),
            write_wait: Wait::default(),
            order: self.order.clone(),
            relay_index,
            address: address.to_owned(),
            has_answer: false,
            is_waiting: false,
        };
        while !stream.socket.is_open() {
            stream.check_open().map_err(|error| name_relay(error.to_string()))?;
            let event = spawn(JsFuture::from(stream.socket.wait_for_event()));
            event.await.ok();
        }
        Ok(stream)
    }
}

impl Connector for WebSocketConnector {
    /// Returns the first WebSocket that opens. The next relay is tried after each failure, and after `HEDGE_DELAY`.
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<WebSocketStream>> {
        Box::pin(async move {
            let mut indexes = self.order.lock().list_indexes(address).into_iter();
            let (mut attempts, mut failures) = (FuturesUnordered::new(), Vec::new());
            loop {
                attempts.extend(indexes.next().map(|relay_index| self.open_websocket(relay_index, address)));
                match timeout(HEDGE_DELAY, attempts.next()).await {
                    Ok(Some(Ok(stream))) => return Ok(stream),
                    Ok(Some(Err(reason))) => failures.push(reason),
                    Ok(None) if failures.is_empty() => return Err(io::Error::other("relay_urls is empty")),
                    Ok(None) => return Err(io::Error::new(io::ErrorKind::ConnectionRefused, failures.join("; "))),
                    Err(_) => {}
                }
            }
        })
    }
}

impl WebSocketStream {
    /// Fails once the WebSocket has closed. TLS inside it tells a complete stream from a truncated one.
    fn check_open(&self) -> io::Result<()> {
        let to_error = |reason: String| io::Error::new(io::ErrorKind::ConnectionReset, sanitize_text(&reason));
        self.socket.get_close_reason().map(to_error).map_or(Ok(()), Err)
    }
}

impl Wait {
    /// Polls the pending promise, or else a new one from `create_promise`.
    fn poll_promise(&mut self, context: &mut Context<'_>, create_promise: impl FnOnce() -> Promise) -> Poll<()> {
        let task = self.0.get_or_insert_with(|| spawn(JsFuture::from(create_promise())));
        task.poll_unpin(context).map(|_| self.0 = None)
    }
}

impl AsyncRead for WebSocketStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        while stream.unread.is_empty() {
            match stream.socket.take_message() {
                Some(message) => {
                    if !stream.has_answer {
                        stream.order.lock().record_answer(&stream.address, stream.relay_index);
                    }
                    (stream.unread, stream.has_answer, stream.is_waiting) = (message.to_vec().into(), true, false);
                    free_buffer(&message);
                }
                None => {
                    stream.check_open()?;
                    ready!(stream.read_wait.poll_promise(context, || stream.socket.wait_for_event()));
                }
            }
        }
        buffer.put_slice(&stream.unread.split_to(stream.unread.len().min(buffer.remaining())));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WebSocketStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let (stream, message) = (self.get_mut(), &bytes[..bytes.len().min(MAX_MESSAGE_BYTES)]);
        while !stream.socket.try_send(message) {
            stream.check_open()?;
            ready!(stream.write_wait.poll_promise(context, || stream.socket.wait_for_room()));
        }
        stream.is_waiting = true;
        Poll::Ready(Ok(message.len()))
    }

    /// Sends the pending TLS records as one message.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_write(context, &Vec::from_iter(slices.iter().map(|slice| &**slice)).concat())
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// A WebSocket has no half-closed state, so this also ends the reads.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.close("the stream was shut down");
        Poll::Ready(Ok(()))
    }
}

impl Drop for WebSocketStream {
    fn drop(&mut self) {
        if self.is_waiting || self.socket.get_close_reason().is_some() {
            self.order.lock().record_failure(&self.address, self.relay_index);
        }
        self.socket.close("the stream was dropped");
    }
}
