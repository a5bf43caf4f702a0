//! The calling side of a connection, and the settings that both sides share.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_proof::PublicKey;
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tokio_util::io::InspectReader;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};

use crate::tls::{HTTP2_PROTOCOL, TlsIdentity, connect_tls};
use crate::wire::sanitize_text;
use crate::{Connector, SystemConnector, open_socket};

/// The largest gRPC message. It holds a full round with its signatures.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

const READ_BUFFER_BYTES: usize = 32 << 10;
pub(crate) const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Several stream windows, so that one stream whose reader is slow does not block the others.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
pub(crate) const MAX_FRAME_BYTES: u32 = 256 << 10;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A client pings after this much silence, and closes the connection after `KEEPALIVE_TIMEOUT` more.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
pub(crate) const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);

/// Buffered, because rustls reads at most 4 KiB per call.
pub(crate) type Socket = BufReader<TcpStream>;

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
    wrap_socket: impl FnOnce(TcpStream) -> S + Clone + Send + 'static,
) -> Channel {
    let (config, address) = (Arc::new(config), Arc::<str>::from(address));
    let open_stream = move |_| {
        let (connector, config, address) = (connector.clone(), config.clone(), address.clone());
        let wrap_socket = wrap_socket.clone();
        async move { open_tls_stream(&*connector, config, &address, wrap_socket).await.map(TokioIo::new) }
    };
    endpoint.connect_with_connector_lazy(tower::service_fn(open_stream))
}

pub(crate) async fn open_tls_stream<S: AsyncRead + AsyncWrite + Unpin>(
    connector: &dyn Connector,
    config: Arc<ClientConfig>,
    address: &str,
    wrap_socket: impl FnOnce(TcpStream) -> S,
) -> io::Result<TlsStream<S>> {
    let connect = async {
        let socket = wrap_socket(open_socket(connector, address).await?);
        timeout(HANDSHAKE_TIMEOUT, connect_tls(config, socket)).await?
    };
    connect.await.map_err(|error| io::Error::other(format!("cannot connect to {address}: {error}")))
}

pub(crate) fn buffer_socket(stream: TcpStream) -> Socket {
    BufReader::with_capacity(READ_BUFFER_BYTES, stream)
}

/// Returns a failed call's message and root cause as one printable line.
pub fn describe_status(status: &Status) -> String {
    let root_cause = std::iter::successors(status.source(), |&error| error.source()).last();
    sanitize_text(&match root_cause.map(ToString::to_string) {
        // Only release 0.1 sends this TLS alert, which the HTTP/2 library keeps as text.
        Some(cause) if cause.ends_with("CertificateRequired") => {
            "the node runs release 0.1, and its operator must upgrade it".into()
        }
        Some(cause) if !status.message().contains(&cause) => format!("{}: {cause}", status.message()),
        _ if status.message().is_empty() && status.code() == Code::Unimplemented => {
            "the node does not implement the call; if it runs a release before 0.4, its operator must upgrade it".into()
        }
        _ if status.message().is_empty() => status.code().to_string(),
        _ => status.message().to_owned(),
    })
}
