//! A gRPC channel without tonic's transport, which needs tokio's sockets and timers.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bucketlog_proof::PublicKey;
use bucketlog_runtime::spawn;
use bucketlog_runtime::time::sleep;
use futures::future::{BoxFuture, FutureExt, Shared};
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper::rt::{Executor, Read, ReadBufCursor, Write};
use hyper::{Request, Response};
use parking_lot::Mutex;
use rustls::ClientConfig;
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tower::BoxError;

use crate::connection::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES, open_tls_stream};
use crate::tls::HTTP2_PROTOCOL;
use crate::{Connector, Stream, TlsIdentity};

/// A connection is closed if no byte arrives for this long after a call. hyper's pings need `std::time::Instant`, which
/// a browser does not have.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(8);

/// One connection to a node, which it opens on first use and again after a failure. Clones share it.
#[derive(Clone, Debug)]
pub struct Channel(Arc<Endpoint>);

/// A connection or its handshake, which continues for the next call if its callers give up.
type Attempt = Shared<BoxFuture<'static, Result<Connection, Arc<io::Error>>>>;

#[derive(Debug)]
struct Endpoint {
    connector: Arc<dyn Connector>,
    config: Arc<ClientConfig>,
    address: String,
    attempt: Mutex<Option<Attempt>>,
}

#[derive(Clone, Debug)]
struct Connection {
    sender: http2::SendRequest<Body>,
    read_count: Arc<AtomicU64>,
    tasks: Tasks,
}

/// Runs the tasks of one connection until it is cancelled.
#[derive(Clone, Debug, Default)]
struct Tasks(CancellationToken);

/// Adapts a stream to hyper's traits, and counts its reads.
struct HyperStream {
    stream: TlsStream<Stream>,
    read_count: Arc<AtomicU64>,
}

/// Returns a channel to the node at `address` (`host:port`), which must prove the identity `server`.
///
/// Calls have no timeout of their own, but fail if the server is silent for 8 s after their start.
pub fn connect_through(
    connector: Arc<dyn Connector>,
    identity: &TlsIdentity,
    address: &str,
    server: PublicKey,
) -> Channel {
    let config = Arc::new(identity.build_client_config(server, HTTP2_PROTOCOL));
    Channel(Arc::new(Endpoint { connector, config, address: address.to_owned(), attempt: Mutex::default() }))
}

impl tower::Service<Request<Body>> for Channel {
    type Response = Response<Incoming>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let attempt = self.0.get_or_start_attempt();
        Box::pin(async move {
            *request.uri_mut() = format!("http://bucketlog{}", request.uri().path()).parse()?;
            let mut connection = attempt.await?;
            connection.watch_silence();
            Ok(connection.sender.send_request(request).await?)
        })
    }
}

impl Endpoint {
    fn get_or_start_attempt(self: &Arc<Self>) -> Attempt {
        let mut slot = self.attempt.lock();
        let is_open = |result: &Result<Connection, _>| result.as_ref().is_ok_and(|open| !open.sender.is_closed());
        slot.take_if(|attempt| !attempt.peek().is_none_or(is_open));
        let start_attempt = || {
            let endpoint = self.clone();
            let attempt = async move { endpoint.open_connection().await.map_err(Arc::new) }.boxed().shared();
            spawn(attempt.clone());
            attempt
        };
        slot.get_or_insert_with(start_attempt).clone()
    }

    async fn open_connection(&self) -> io::Result<Connection> {
        let stream = open_tls_stream(&*self.connector, self.config.clone(), &self.address, |socket| socket).await?;
        let (read_count, tasks) = (Arc::<AtomicU64>::default(), Tasks::default());
        let (sender, driver) = http2::Builder::new(tasks.clone())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            // The h2 crate calls `std::time::Instant::now`, which would panic, for each cancelled call that it remembers.
            .max_concurrent_reset_streams(0)
            .handshake(HyperStream { stream, read_count: read_count.clone() })
            .await
            .map_err(io::Error::other)?;
        tasks.execute(driver);
        Ok(Connection { sender, read_count, tasks })
    }
}

impl Connection {
    /// Closes the connection unless it reads a byte within [`SILENCE_TIMEOUT`].
    fn watch_silence(&self) {
        let (read_count, token) = (self.read_count.clone(), self.tasks.0.clone());
        let initial_count = read_count.load(Ordering::Relaxed);
        self.tasks.execute(async move {
            sleep(SILENCE_TIMEOUT).await;
            if read_count.load(Ordering::Relaxed) == initial_count {
                token.cancel();
            }
        });
    }
}

impl<F: Future + 'static> Executor<F> for Tasks {
    fn execute(&self, future: F) {
        spawn(self.0.clone().run_until_cancelled_owned(future));
    }
}

impl Read for HyperStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        mut cursor: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, read_count } = self.get_mut();
        let bytes = ready!(Pin::new(&mut *stream).poll_fill_buf(context))?;
        let length = bytes.len().min(cursor.remaining());
        cursor.put_slice(&bytes[..length]);
        Pin::new(stream).consume(length);
        read_count.fetch_add(1, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl Write for HyperStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
