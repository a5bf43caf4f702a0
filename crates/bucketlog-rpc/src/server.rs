//! A node's listener: TLS handshakes, and then HTTP/2 or a link.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tonic::Status;
use tonic::service::Routes;

use crate::budget::{ConnectionBudget, Permit, ServerBudget, Source};
use crate::call::serve_call;
use crate::connection::{
    CONNECTION_WINDOW_BYTES, HANDSHAKE_TIMEOUT, KEEPALIVE_TIMEOUT, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES, Socket,
    prepare_socket,
};
use crate::link::{LINK_PROTOCOL, LinkStream};
use crate::tls::{TlsIdentity, parse_binding};

const MAX_HANDSHAKES: usize = 4096;
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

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

/// Serves `routes` until the future is dropped, which closes every connection. Every caller counts as a client.
pub async fn serve(listener: &TcpListener, identity: &TlsIdentity, routes: Routes) -> Infallible {
    serve_with_peers(listener, identity, routes, |_| false, drop).await
}

/// Like [`serve`], with a separate budget for the callers that satisfy `is_peer`. Passes each link that is opened on
/// the same port to `accept_link`.
pub async fn serve_with_peers(
    listener: &TcpListener,
    identity: &TlsIdentity,
    routes: Routes,
    is_peer: impl Fn(&PublicKey) -> bool,
    accept_link: impl Fn(LinkStream),
) -> Infallible {
    let acceptor = TlsAcceptor::from(Arc::new(identity.build_server_config()));
    let routes = routes.prepare();
    let (mut handshakes, mut connections) = (RecentTasks::new(MAX_HANDSHAKES), JoinSet::new());
    let mut budgets = ServerBudget::new();
    loop {
        tokio::select! {
            (stream, address) = accept_stream(listener) => {
                let handshake = complete_handshake(stream, acceptor.clone(), identity.network());
                handshakes.spawn_task(handshake.map(move |result| (address, result)));
            }
            Some((address, result)) = handshakes.join_next() => match result {
                Ok(Accepted::Link(link)) => accept_link(link),
                Ok(Accepted::Http2 { stream, caller }) => {
                    let source = if is_peer(&caller) { Source::Peer(caller) } else { Source::from_address(address.ip()) };
                    match budgets.admit_connection(source) {
                        Some(admission) => _ = connections.spawn(serve_calls(stream, caller, routes.clone(), admission)),
                        None => tracing::debug!(%address, "refused a connection, because too many are open"),
                    }
                }
                Err(error) => tracing::debug!(%address, %error, "a handshake failed"),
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

/// Waits out errors such as a lack of file descriptors.
pub(crate) async fn accept_stream(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// Tasks of anonymous callers. Each is aborted once `max_count` later ones have started, so callers that send nothing
/// cannot keep others out.
pub(crate) struct RecentTasks<T> {
    tasks: JoinSet<T>,
    handles: VecDeque<AbortHandle>,
    max_count: usize,
}

impl<T: Send + 'static> RecentTasks<T> {
    pub fn new(max_count: usize) -> Self {
        Self { tasks: JoinSet::new(), handles: VecDeque::new(), max_count }
    }

    pub fn spawn_task(&mut self, task: impl Future<Output = T> + Send + 'static) {
        // A handle keeps its task's allocation.
        while self.handles.pop_front_if(|handle| handle.is_finished()).is_some() {}
        if self.handles.len() == self.max_count {
            self.handles.pop_front().inspect(AbortHandle::abort);
        }
        self.handles.push_back(self.tasks.spawn(task));
    }

    /// Returns the output of the next task that was not aborted, or `None` if no task is left.
    pub async fn join_next(&mut self) -> Option<T> {
        loop {
            if let Ok(output) = self.tasks.join_next().await? {
                return Some(output);
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Caller(PublicKey);

enum Accepted {
    Link(LinkStream),
    Http2 { stream: Box<TlsStream<Socket>>, caller: PublicKey },
}

async fn complete_handshake(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    network: NetworkId,
) -> Result<Accepted, Box<dyn Error + Send + Sync>> {
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(prepare_socket(stream)?)).await??;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).ok_or("no client certificate")?;
    // The handshake has verified the binding.
    let caller = parse_binding(certificate, &network)?.signer;
    Ok(match stream.get_ref().1.alpn_protocol() {
        Some(LINK_PROTOCOL) => Accepted::Link(LinkStream::new(stream.into(), caller)?),
        _ => Accepted::Http2 { stream: stream.into(), caller },
    })
}

async fn serve_calls(
    stream: Box<TlsStream<Socket>>,
    caller: PublicKey,
    routes: Routes,
    (budget, _permit): (ConnectionBudget, Permit),
) {
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(Caller(caller));
        let call = serve_call(routes.clone(), budget.clone(), request);
        call.map(|result| Ok::<_, Infallible>(result.unwrap_or_else(Status::into_http)))
    });
    let result = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        // Clients cancel calls in bulk when they fail over, which must not close the connection.
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service)
        .await;
    if let Err(error) = result {
        tracing::debug!(%caller, %error, "a connection failed");
    }
}
