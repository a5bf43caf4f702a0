//! Authenticated HTTP/2 connections.

use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tonic::Status;
use tonic::service::Routes;
use tonic::transport::{Channel, Endpoint};
use tower::ServiceExt;

use crate::budget::{ConnectionBudget, ServerBudget, attach_permits};
use crate::inbound::BudgetedBody;
use crate::link::{LINK_PROTOCOL, LinkStream};
use crate::tls::{HTTP2_PROTOCOL, SERVER_NAME, TlsIdentity, parse_binding};
use crate::wire::sanitize_text;

/// The largest gRPC message. It holds a full round with its signatures.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// The most open connections of one listener. Further ones wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 16_384;
const READ_BUFFER_BYTES: usize = 32 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
const LISTEN_BACKLOG: u32 = 4096;
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Several stream windows, so that one stream whose reader is slow does not block the others.
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const MAX_FRAME_BYTES: u32 = 256 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A client pings after this much silence, and closes the connection after `KEEPALIVE_TIMEOUT` more.
const CLIENT_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
const SERVER_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);

/// Buffered, because rustls reads at most 4 KiB per call.
pub(crate) type Socket = BufReader<TcpStream>;

/// Returns a channel to the node at `address` (`host:port`), which must prove the identity `server`.
///
/// The channel has one connection, which it opens on first use and again after a failure. Calls have no timeout of
/// their own, but fail within 8 s once the server is silent. Requires a tokio runtime.
pub fn connect(identity: &TlsIdentity, address: &str, server: PublicKey) -> Channel {
    let config = Arc::new(identity.build_client_config(server, HTTP2_PROTOCOL));
    let address: Arc<str> = address.into();
    let open_stream = move |_| {
        let (config, address) = (config.clone(), address.clone());
        async move { open_tls_stream(config, &address).await.map(TokioIo::new) }
    };
    // The connector performs TLS, so tonic sees a plaintext endpoint.
    Endpoint::from_static("http://bucketlog")
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .http2_keep_alive_interval(CLIENT_KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .connect_with_connector_lazy(tower::service_fn(open_stream))
}

pub(crate) async fn open_tls_stream(config: Arc<ClientConfig>, address: &str) -> io::Result<TlsStream<Socket>> {
    let handshake = async {
        let socket = prepare_socket(TcpStream::connect(address).await?)?;
        TlsConnector::from(config).connect(ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?, socket).await
    };
    let result = timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
    result.map_err(|error| io::Error::other(format!("cannot connect to {address}: {error}")))
}

fn prepare_socket(stream: TcpStream) -> io::Result<Socket> {
    stream.set_nodelay(true)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
}

/// Binds `address` with `SO_REUSEADDR`, so that a restarted node gets its port back at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|error| {
        let next_step = "check that the node is not already running, or change the address in its configuration file";
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}; {next_step}"))
    })
}

/// Serves `routes` until the future is dropped, which closes every connection.
pub async fn serve(listener: &TcpListener, identity: &TlsIdentity, routes: Routes) -> Infallible {
    serve_with_links(listener, identity, routes, drop).await
}

/// Like [`serve`], and passes each link that is opened on the same port to `accept_link`.
pub async fn serve_with_links(
    listener: &TcpListener,
    identity: &TlsIdentity,
    routes: Routes,
    accept_link: impl FnOnce(LinkStream) + Clone + Send + 'static,
) -> Infallible {
    let acceptor = TlsAcceptor::from(Arc::new(identity.build_server_config()));
    let routes = routes.prepare();
    let mut connections = JoinSet::new();
    let mut budgets = ServerBudget::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, address)) => {
                    let Some(budget) = budgets.admit_connection(address.ip()) else {
                        tracing::debug!(%address, "the host has too many connections");
                        continue;
                    };
                    let network = identity.network();
                    let connection =
                        serve_connection(stream, acceptor.clone(), network, routes.clone(), accept_link.clone(), budget);
                    connections.spawn(async move {
                        if let Err(error) = connection.await {
                            tracing::debug!(%address, %error, "connection failed");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(_) = connections.join_next() => {}
        }
    }
}

/// Returns the identity that the caller proved in the TLS handshake.
pub fn get_caller<T>(request: &tonic::Request<T>) -> Result<PublicKey, Status> {
    let caller = request.extensions().get::<Caller>();
    caller.map(|caller| caller.0).ok_or_else(|| Status::unauthenticated("the connection has no TLS identity"))
}

/// Returns a failed call's message and root cause as one printable line.
pub fn describe_status(status: &Status) -> String {
    let root_cause = std::iter::successors(status.source(), |&error| error.source()).last();
    sanitize_text(&match root_cause.map(ToString::to_string) {
        Some(cause) if !status.message().contains(&cause) => format!("{}: {cause}", status.message()),
        _ if status.message().is_empty() => status.code().to_string(),
        _ => status.message().to_owned(),
    })
}

#[derive(Clone, Copy)]
struct Caller(PublicKey);

async fn serve_connection(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    network: NetworkId,
    routes: Routes,
    accept_link: impl FnOnce(LinkStream),
    budget: ConnectionBudget,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(prepare_socket(stream)?)).await??;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).ok_or("no client certificate")?;
    // The handshake has verified the binding.
    let caller = Caller(parse_binding(certificate, &network)?.signer);
    if stream.get_ref().1.alpn_protocol() == Some(LINK_PROTOCOL) {
        accept_link(LinkStream::new(stream.into(), caller.0)?);
        return Ok(());
    }
    let service = ServiceExt::<hyper::Request<BudgetedBody>>::map_request(
        routes,
        move |mut request: hyper::Request<Incoming>| {
            request.extensions_mut().insert(caller);
            request.extensions_mut().insert(budget.clone());
            request.map(|body| BudgetedBody::new(body, budget.clone()))
        },
    )
    .map_response(attach_permits);
    hyper::server::conn::http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        // Clients cancel calls in bulk when they fail over, which must not close the connection.
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
        .keep_alive_interval(SERVER_KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(service))
        .await?;
    Ok(())
}
