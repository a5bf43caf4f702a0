//! gRPC channels over TCP.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_proof::PublicKey;
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;
use tonic::transport::{Channel, Endpoint};

use crate::connection::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES, open_tls_stream};
use crate::tls::{HTTP2_PROTOCOL, TlsIdentity};
use crate::{Connector, Stream, SystemConnector};

const READ_BUFFER_BYTES: usize = 32 << 10;
/// A client pings after this much silence, and closes the connection after `KEEPALIVE_TIMEOUT` more.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
pub(crate) const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);

/// Buffered, because rustls reads at most 4 KiB per call.
pub(crate) type Socket = BufReader<TcpStream>;

pub(crate) fn buffer_socket<S: AsyncRead>(stream: S) -> BufReader<S> {
    BufReader::with_capacity(READ_BUFFER_BYTES, stream)
}

/// Returns a channel to the node at `address` (`host:port`), which must prove the identity `server`.
///
/// The channel has one connection, which it opens on first use and again after a failure. Calls have no timeout of
/// their own, but fail within 8 s once the server is silent. Requires a tokio runtime.
pub fn connect(identity: &TlsIdentity, address: &str, server: PublicKey) -> Channel {
    connect_through(Arc::new(SystemConnector), identity, address, server)
}

/// Like [`connect`], with the TCP connections of `connector`.
pub fn connect_through(
    connector: Arc<dyn Connector>,
    identity: &TlsIdentity,
    address: &str,
    server: PublicKey,
) -> Channel {
    let endpoint = build_endpoint().http2_keep_alive_interval(KEEPALIVE_INTERVAL).keep_alive_timeout(KEEPALIVE_TIMEOUT);
    open_channel(endpoint, connector, identity.build_client_config(server, HTTP2_PROTOCOL), address, buffer_socket)
}

/// Like [`connect`], but without pings, whose answers would wait behind long responses on a slow link. The caller
/// detects a silent server by `received_bytes`, which counts what the socket reads.
pub fn connect_metered(
    identity: &TlsIdentity,
    address: &str,
    server: PublicKey,
    received_bytes: Arc<AtomicU64>,
) -> Channel {
    let count_bytes = move |bytes: &[u8]| _ = received_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
    let wrap_socket = move |socket| InspectReader::new(buffer_socket(socket), count_bytes);
    let config = identity.build_client_config(server, HTTP2_PROTOCOL);
    open_channel(build_endpoint(), Arc::new(SystemConnector), config, address, wrap_socket)
}

/// Checks that the node at `address` accepts a connection and proves the identity `server`.
pub async fn probe_node(identity: &TlsIdentity, address: &str, server: PublicKey) -> io::Result<()> {
    let config = identity.build_client_config(server, HTTP2_PROTOCOL);
    open_tls_stream(&SystemConnector, config.into(), address, |socket| socket).await.map(drop)
}

fn build_endpoint() -> Endpoint {
    // The connector performs TLS, so tonic sees a plaintext endpoint.
    Endpoint::from_static("http://bucketlog")
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
}

fn open_channel<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
    endpoint: Endpoint,
    connector: Arc<dyn Connector>,
    config: ClientConfig,
    address: &str,
    wrap_socket: impl FnOnce(Stream) -> S + Clone + Send + 'static,
) -> Channel {
    let (config, address) = (Arc::new(config), Arc::<str>::from(address));
    let open_stream = move |_| {
        let (connector, config, address) = (connector.clone(), config.clone(), address.clone());
        let wrap_socket = wrap_socket.clone();
        async move { open_tls_stream(&*connector, config, &address, wrap_socket).await.map(TokioIo::new) }
    };
    endpoint.connect_with_connector_lazy(tower::service_fn(open_stream))
}
