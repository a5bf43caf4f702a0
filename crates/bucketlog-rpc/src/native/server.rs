//! A node's listener: admission and a TLS handshake, and then HTTP/2, a link or a device's frames.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::PublicKey;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::sleep;
use tokio_rustls::StartHandshake;
use tokio_rustls::server::TlsStream;
use tonic::Status;
use tonic::service::Routes;

use super::handshake::get_node_source;
use crate::connection::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES};
use crate::native::admission::Resource;
use crate::native::call::serve_call;
use crate::native::channel::{KEEPALIVE_TIMEOUT, Socket};
use crate::native::handshake::{Accepted, Acceptor, offers_protocol};
use crate::native::outdated::refuse_device;
use crate::native::paced_stream::PacedStream;
use crate::tls::{DEVICE_PROTOCOL, PREVIOUS_DEVICE_PROTOCOL, RECEIPT_HINT};
use crate::{Admission, AdmissionConfig, CallerClass, LinkStream, Permit, Source, TlsIdentity, TlsSocket};

const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A client's answer to a ping may wait behind megabytes on a slow link.
const CLIENT_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(75);

/// A device's established connection.
pub struct DeviceSocket {
    pub socket: TlsSocket,
    /// Counts the connection, and has its budget.
    pub permit: Permit,
    /// Completes when the connection must close for one of another address.
    pub eviction: BoxFuture<'static, ()>,
    /// True if the device claims to have an overdue receipt. Nothing verifies that.
    pub has_receipt: bool,
    /// True if the device runs release 0.4, and so needs [`bucketlog_protocol::device::Response::convert_to_version_2`].
    pub is_version_2: bool,
}

/// The parts of a listener that differ between nodes. The defaults serve only gRPC, and only to clients.
pub trait ConnectionHandler: Send + Sync + 'static {
    /// Runs after each handshake with a client certificate, and at each call for as long as it returns `Client`.
    fn classify_caller(&self, _caller: &PublicKey) -> CallerClass {
        CallerClass::Client
    }

    /// Returns how long the handshake of a new device must wait, or `None` to refuse the device without one.
    ///
    /// It does not run for a device that claims to have an overdue receipt.
    fn try_admit_device(&self, _source: Source) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    /// Runs if an admitted device has left while it waited.
    fn cancel_device(&self) {}

    fn accept_link(self: Arc<Self>, _link: LinkStream) {}

    fn accept_tunnel(self: Arc<Self>, _request: crate::TunnelRequest) {}

    fn accept_device(self: Arc<Self>, _device: DeviceSocket) {}
}

impl ConnectionHandler for () {}

/// Binds `address` with `SO_REUSEADDR`, so that a restarted node gets its port back at once.
///
/// `[::]` accepts both address families, whatever the system's default is, and only IPv4 on a kernel without IPv6.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let (socket, address) = create_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|error| {
        let next_step = "check that the node is not already running, or change the address in its configuration file";
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}; {next_step}"))
    })
}

/// Returns a socket for `address`, and the address to bind it to.
fn create_socket(address: SocketAddr) -> io::Result<(TcpSocket, SocketAddr)> {
    if address.is_ipv4() {
        return Ok((TcpSocket::new_v4()?, address));
    }
    match TcpSocket::new_v6() {
        Ok(socket) => socket2::SockRef::from(&socket).set_only_v6(false).map(|()| (socket, address)),
        Err(_) if address.ip().is_unspecified() => create_socket((Ipv4Addr::UNSPECIFIED, address.port()).into()),
        Err(error) => Err(error),
    }
}

/// Like [`serve_callers`], with the default limits. Every caller counts as a client.
pub async fn serve(listener: &TcpListener, identity: &TlsIdentity, routes: Routes) -> Infallible {
    serve_callers(listener, identity, routes, Admission::new(&AdmissionConfig::default(), 1), Arc::new(())).await
}

/// Serves `routes` and `handler` until the future is dropped, which closes every connection that `handler` does not have.
pub async fn serve_callers(
    listener: &TcpListener,
    identity: &TlsIdentity,
    routes: Routes,
    admission: Arc<Admission>,
    handler: Arc<impl ConnectionHandler>,
) -> Infallible {
    let acceptor = Arc::new(Acceptor::new(identity, handler.clone()));
    let routes = routes.prepare();
    let mut handshakes = RecentTasks::new(admission.get_client_limit(Resource::Handshakes));
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            (stream, address) = accept_stream(listener) => {
                let budget = admission.create_budget(Source::from_address(address.ip()));
                match acceptor.clone().start_handshake(stream, budget) {
                    Ok(handshake) => handshakes.spawn_task(handshake.map(move |result| (address, result))).await,
                    Err(overload) => tracing::debug!(%address, %overload, "refused a connection"),
                }
            }
            Some((address, result)) = handshakes.join_next() => match result {
                Ok(Accepted::Link(link)) => handler.clone().accept_link(*link),
                Ok(Accepted::Tunnel(request)) => handler.clone().accept_tunnel(request),
                Ok(Accepted::Device { start, delay, permit }) => {
                    connections.spawn(accept_device(start, delay, permit, acceptor.clone(), handler.clone()));
                }
                Ok(Accepted::Http2 { stream, caller, permit }) => {
                    let eviction = watch_eviction(&permit);
                    let connection = serve_calls(stream, caller, permit, routes.clone(), handler.clone());
                    connections.spawn(select(connection.boxed(), eviction).map(drop));
                }
                Err(error) => tracing::debug!(%address, %error, "a handshake failed"),
            },
            Some(_) = connections.join_next() => {}
        }
    }
}

/// Completes a device's handshake, and passes its connection to `handler`.
async fn accept_device<H: ConnectionHandler>(
    start: Box<StartHandshake<TcpStream>>,
    delay: Duration,
    permit: Permit,
    acceptor: Arc<Acceptor<H>>,
    handler: Arc<H>,
) {
    let (is_version_2, has_receipt) =
        (!offers_protocol(&start, DEVICE_PROTOCOL), offers_protocol(&start, RECEIPT_HINT));
    let is_outdated = is_version_2 && !offers_protocol(&start, PREVIOUS_DEVICE_PROTOCOL);
    let handshake = pin!(async {
        let stream = acceptor.finish_device(start, delay).await?;
        if is_outdated {
            Box::pin(refuse_device(stream)).await;
            return Err("the device runs an earlier release".into());
        }
        Ok::<_, Box<dyn Error + Send + Sync>>(TlsSocket::new(stream.into_inner())?)
    });
    match select(watch_eviction(&permit), handshake).await {
        Either::Right((Ok(socket), eviction)) => {
            handler.accept_device(DeviceSocket { socket, permit, eviction, has_receipt, is_version_2 })
        }
        Either::Right((Err(error), _)) => tracing::debug!(%error, "a device's handshake failed"),
        Either::Left(_) => {}
    }
}

fn watch_eviction(permit: &Permit) -> BoxFuture<'static, ()> {
    let budget = permit.budget().clone();
    Box::pin(async move { budget.wait_for_eviction().await })
}

/// Returns the identity that the caller proved in the TLS handshake.
pub fn get_caller<T>(request: &tonic::Request<T>) -> Result<PublicKey, Status> {
    let caller = request.extensions().get::<Caller>();
    caller.map(|caller| caller.0).ok_or_else(|| Status::unauthenticated("the connection has no client certificate"))
}

/// Waits out errors such as a lack of file descriptors.
pub async fn accept_stream(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// Tasks of anonymous callers. The oldest is aborted once `max_count` are running, so callers that send nothing cannot
/// keep others out.
pub struct RecentTasks<T> {
    tasks: JoinSet<T>,
    handles: VecDeque<AbortHandle>,
    max_count: usize,
}

impl<T: Send + 'static> RecentTasks<T> {
    pub fn new(max_count: usize) -> Self {
        Self { tasks: JoinSet::new(), handles: VecDeque::new(), max_count }
    }

    pub async fn spawn_task(&mut self, task: impl Future<Output = T> + Send + 'static) {
        // A handle keeps its task's allocation.
        while self.handles.pop_front_if(|handle| handle.is_finished()).is_some() {}
        if self.handles.len() >= self.max_count {
            self.handles.retain(|handle| !handle.is_finished());
        }
        if self.handles.len() >= self.max_count {
            self.handles.pop_front().inspect(AbortHandle::abort);
            // The aborted task closes its socket only when it next runs.
            yield_now().await;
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

async fn serve_calls(
    stream: Box<TlsStream<Socket>>,
    caller: Option<PublicKey>,
    permit: Permit,
    routes: Routes,
    handler: Arc<impl ConnectionHandler>,
) {
    let is_client = |permit: &Permit| permit.budget().source().class() == CallerClass::Client;
    let keepalive_timeout = if is_client(&permit) { CLIENT_KEEPALIVE_TIMEOUT } else { KEEPALIVE_TIMEOUT };
    let permit = Arc::new(Mutex::new(permit));
    let stream_permit = permit.clone();
    let stream = PacedStream::new(stream, move |cost| stream_permit.lock().budget().charge_work(cost));
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        let mut permit = permit.lock();
        if let Some(caller) = caller {
            request.extensions_mut().insert(Caller(caller));
            // A provider connects to the ledger before it has registered.
            if is_client(&permit)
                && let Some(source) = get_node_source(&*handler, caller)
                && let Ok(node_permit) = permit.budget().admission().create_budget(source).reserve_connection()
            {
                *permit = node_permit;
            }
        }
        let call = serve_call(routes.clone(), permit.budget().clone(), request);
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
        .keep_alive_interval(keepalive_timeout)
        .keep_alive_timeout(keepalive_timeout)
        .serve_connection(TokioIo::new(stream), service)
        .await;
    if let Err(error) = result {
        tracing::debug!(?caller, %error, "a connection failed");
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use bucketlog_proof::NetworkId;
    use bucketlog_protocol::admission::AdmissionController;
    use futures::future::try_join_all;

    use super::*;
    use crate::DeviceConnector;

    /// Has the controller of an idle provider with one thread.
    struct PacingHandler(Mutex<AdmissionController<Source>>, tokio::time::Instant);

    impl ConnectionHandler for PacingHandler {
        fn try_admit_device(&self, source: Source) -> Option<Duration> {
            self.0.lock().try_admit_device(source, self.1.elapsed().as_micros() as u64).map(Duration::from_micros)
        }
    }

    struct RefusingHandler;

    impl ConnectionHandler for RefusingHandler {
        fn try_admit_device(&self, _: Source) -> Option<Duration> {
            None
        }
    }

    #[tokio::test]
    async fn refused_device_learns_of_the_overload_and_a_receipt_or_a_link_is_still_accepted() {
        let (identity, listener) =
            (TlsIdentity::generate(NetworkId([1; 32])), bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        let (address, admission) = (listener.local_addr().unwrap(), Admission::new(&AdmissionConfig::default(), 1));
        let connect = async {
            let stream = TcpStream::connect(address).await.unwrap();
            let result = DeviceConnector::new(identity.network()).connect(stream, identity.public_key()).await;
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::ResourceBusy);
            assert_eq!(admission.list_recent_causes(), ["new_devices"]);
            let (connector, provider) = (DeviceConnector::new(identity.network()), identity.public_key());
            for has_receipt in [true, false] {
                let stream = TcpStream::connect(address).await.unwrap();
                assert_eq!(connector.connect_with_hint(stream, provider, has_receipt).await.is_ok(), has_receipt);
            }
            assert!(LinkStream::connect(&identity, &address.to_string(), identity.public_key()).await.is_ok());
        };
        let serve =
            serve_callers(&listener, &identity, Routes::default(), admission.clone(), Arc::new(RefusingHandler));
        tokio::select! {
            () = connect => {}
            never = serve => match never {},
        }
    }

    /// With 2,048 descriptors, 268 handshakes may be unfinished. Time stands still while 900 devices arrive, so 600
    /// wait for their turn.
    #[tokio::test(start_paused = true)]
    async fn every_device_of_a_reconnection_burst_is_served() {
        let (identity, listener) =
            (TlsIdentity::generate(NetworkId([1; 32])), bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        let (address, provider, network) = (listener.local_addr().unwrap(), identity.public_key(), identity.network());
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
        let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
        rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
        let admission = Admission::with_descriptor_limit(&AdmissionConfig::default(), 1, 2048);
        let handler = Arc::new(PacingHandler(AdmissionController::new(1, 0).into(), tokio::time::Instant::now()));
        tokio::spawn(async move { serve_callers(&listener, &identity, Routes::default(), admission, handler).await });
        // A paused clock advances only while no task is runnable.
        let busy_task = tokio::spawn(async {
            loop {
                yield_now().await
            }
        });
        let mut devices = Vec::new();
        for index in 0..900u16 {
            let (socket, [high, low]) = (TcpSocket::new_v4().unwrap(), index.to_be_bytes());
            socket.bind(([127, 2, high, low], 0).into()).unwrap();
            let stream = socket.connect(address).await.unwrap();
            devices.push(tokio::spawn(
                async move { DeviceConnector::new(network).connect(stream, provider).await.is_ok() },
            ));
        }
        tokio::time::resume();
        busy_task.abort();
        let results = try_join_all(devices).await.unwrap();
        assert_eq!(results.iter().filter(|is_served| !**is_served).count(), 0);
    }
}
