//! A server's TLS handshake, whose ALPN name selects the protocol and whether a client certificate is needed.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_protocol::device::{FrameEncoder, Overload, OverloadCause, Response};
use futures::FutureExt;
use rustls::{ServerConfig, ServerConnection};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use crate::connection::HANDSHAKE_TIMEOUT;
use crate::native::admission::Resource;
use crate::native::channel::{Socket, buffer_socket};
use crate::native::link::{LINK_PROTOCOL, PREVIOUS_LINK_PROTOCOL};
use crate::native::outdated::OUTDATED_DEVICE_PROTOCOL;
use crate::native::proxy_header::read_client_budget;
use crate::native::tunnel::TUNNEL_PROTOCOL;
use crate::tls::{DEVICE_PROTOCOL, PREVIOUS_DEVICE_PROTOCOL, RECEIPT_HINT, parse_binding};
use crate::{
    CallerClass, ConnectionBudget, ConnectionHandler, LinkStream, Permit, Source, Stream, TlsIdentity, TunnelRequest,
};

/// The ALPN names of devices, in the server's order of preference.
pub(crate) const DEVICE_PROTOCOLS: [&[u8]; 3] = [DEVICE_PROTOCOL, PREVIOUS_DEVICE_PROTOCOL, OUTDATED_DEVICE_PROTOCOL];
/// The estimated CPU time of accepting and closing one connection.
const HANDSHAKE_COST: Duration = Duration::from_micros(200);
/// The TLS record of the fatal alert `access_denied` (RFC 8446, section 6), which a device takes for overload.
const OVERLOAD_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 49];
/// How much of a refused device's input is read, so that closing the socket does not discard the refusal.
const MAX_DISCARDED_BYTES: u64 = 64 << 10;

type HandshakeResult = Result<Accepted, Box<dyn Error + Send + Sync>>;

/// Each `permit` counts the connection.
pub(crate) enum Accepted {
    Link(Box<LinkStream>),
    Tunnel(TunnelRequest),
    /// It needs [`Acceptor::finish_device`].
    Device {
        start: Box<StartHandshake<TcpStream>>,
        delay: Duration,
        permit: Permit,
    },
    Http2 {
        stream: Box<TlsStream<Socket>>,
        caller: Option<PublicKey>,
        permit: Permit,
    },
}

pub(crate) struct Acceptor<H> {
    network: NetworkId,
    device_config: Arc<ServerConfig>,
    default_config: Arc<ServerConfig>,
    handler: Arc<H>,
}

impl<H: ConnectionHandler> Acceptor<H> {
    pub fn new(identity: &TlsIdentity, handler: Arc<H>) -> Self {
        Self {
            network: identity.network(),
            device_config: Arc::new(identity.build_device_server_config()),
            default_config: Arc::new(identity.build_server_config()),
            handler,
        }
    }

    /// Charges the handshake to `budget`, which is that of the caller's address, and returns it.
    pub fn start_handshake(
        self: Arc<Self>,
        mut stream: TcpStream,
        budget: ConnectionBudget,
    ) -> Result<impl Future<Output = HandshakeResult>, Overload> {
        let permit = budget.reserve_resource(Resource::Handshakes, 1)?;
        let is_proxy = budget.is_trusted_proxy();
        let delay = if is_proxy { Duration::ZERO } else { budget.schedule_work(HANDSHAKE_COST)? };
        let handshake = async move {
            wait_unless_zero(delay).await;
            let (mut permit, budget) = (permit, read_client_budget(&mut stream, budget).await?);
            if is_proxy {
                drop(permit);
                permit = budget.reserve_resource(Resource::Handshakes, 1)?;
                budget.admit_work(HANDSHAKE_COST).await?;
            }
            self.complete_handshake(stream, permit.budget()).await
        };
        Ok(async { timeout(HANDSHAKE_TIMEOUT, handshake).await? })
    }

    async fn complete_handshake(&self, stream: TcpStream, budget: &ConnectionBudget) -> HandshakeResult {
        // The large values are boxed, or each refusal would copy them several times as part of its task.
        let mut start = Box::new(Box::pin(LazyConfigAcceptor::new(rustls::server::Acceptor::default(), stream)).await?);
        if !DEVICE_PROTOCOLS.iter().any(|protocol| offers_protocol(&start, protocol)) {
            return Box::pin(self.accept_other_protocol(*start, budget)).await;
        }
        let has_receipt = offers_protocol(&start, RECEIPT_HINT);
        let delay = if has_receipt { Some(Duration::ZERO) } else { self.handler.try_admit_device(budget.source()) };
        let Some(delay) = delay else {
            let overload = budget.admission().record_refusal(OverloadCause::NewDevices, Duration::ZERO);
            start.io.write_all(&OVERLOAD_ALERT).await?;
            return Err(overload.into());
        };
        start.io.set_nodelay(true)?;
        Box::pin(self.accept_device(start, delay, budget)).await
    }

    /// Completes the handshake of a link, a tunnel or HTTP/2.
    async fn accept_other_protocol(
        &self,
        start: StartHandshake<TcpStream>,
        budget: &ConnectionBudget,
    ) -> HandshakeResult {
        start.io.set_nodelay(true)?;
        if offers_protocol(&start, LINK_PROTOCOL) || offers_protocol(&start, PREVIOUS_LINK_PROTOCOL) {
            let start = StartHandshake::from_parts(start.accepted, Stream::from(start.io));
            let stream = start.into_stream(self.default_config.clone()).await?;
            let peer = self.get_caller(stream.get_ref().1)?.ok_or("a link needs a client certificate")?;
            return Ok(Accepted::Link(LinkStream::new(stream.into(), peer)?.into()));
        }
        if offers_protocol(&start, TUNNEL_PROTOCOL) {
            let stream = start.into_stream(self.default_config.clone()).await?;
            let peer = self.get_caller(stream.get_ref().1)?.ok_or("a tunnel needs a client certificate")?;
            return Ok(Accepted::Tunnel(TunnelRequest { peer, stream: stream.into() }));
        }
        let start = StartHandshake::from_parts(start.accepted, buffer_socket(start.io));
        let stream = start.into_stream(self.default_config.clone()).await?;
        let caller = self.get_caller(stream.get_ref().1)?;
        let permit = match caller.and_then(|caller| get_node_source(&*self.handler, caller)) {
            Some(source) => budget.admission().create_budget(source).reserve_connection()?,
            None => budget.reserve_connection()?,
        };
        Ok(Accepted::Http2 { stream: stream.into(), caller, permit })
    }

    /// Returns the identity in the client's certificate, which the handshake has verified.
    fn get_caller(&self, tls: &ServerConnection) -> Result<Option<PublicKey>, rustls::Error> {
        let certificate = tls.peer_certificates().and_then(<[_]>::first);
        certificate.map(|certificate| Ok(parse_binding(certificate, &self.network)?.signer)).transpose()
    }

    async fn accept_device(
        &self,
        start: Box<StartHandshake<TcpStream>>,
        delay: Duration,
        budget: &ConnectionBudget,
    ) -> HandshakeResult {
        let overload = match budget.reserve_connection() {
            Ok(permit) => return Ok(Accepted::Device { start, delay, permit }),
            Err(overload) => overload,
        };
        // Telling the device the cause takes a handshake, which must not delay those of admitted devices.
        if !delay.is_zero() {
            self.handler.cancel_device();
            return Err(overload.into());
        }
        let mut stream = start.into_stream(self.device_config.clone()).await?;
        let (mut encoder, mut frame) = (FrameEncoder::default(), Vec::new());
        encoder.push_message(0, &Response::Overloaded(overload));
        encoder.write_frames(&mut frame, 0);
        stream.write_all(&frame).await?;
        stream.shutdown().await?;
        let mut input = tokio::io::AsyncReadExt::take(stream.into_inner().0, MAX_DISCARDED_BYTES);
        tokio::io::copy(&mut input, &mut tokio::io::sink()).await?;
        Err(overload.into())
    }

    /// Completes the handshake of an [`Accepted::Device`] after its `delay`.
    ///
    /// The device waits as a connection. Among the unfinished handshakes, whose oldest is closed for a new one, a backlog
    /// would always close the device that is next.
    pub async fn finish_device(
        &self,
        start: Box<StartHandshake<TcpStream>>,
        delay: Duration,
    ) -> Result<TlsStream<TcpStream>, Box<dyn Error + Send + Sync>> {
        wait_unless_zero(delay).await;
        if !delay.is_zero() && matches!(start.io.peek(&mut [0]).now_or_never(), Some(Ok(0) | Err(_))) {
            self.handler.cancel_device();
            return Err("the device closed the connection while it waited".into());
        }
        // A small response can overtake only those bytes of a download that are not yet in the kernel.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&start.io).set_tcp_notsent_lowat(16 << 10)?;
        Ok(timeout(HANDSHAKE_TIMEOUT, start.into_stream(self.device_config.clone())).await??)
    }
}

pub(crate) fn offers_protocol(start: &StartHandshake<TcpStream>, protocol: &[u8]) -> bool {
    start.client_hello().alpn().is_some_and(|mut names| names.any(|name| name == protocol))
}

/// A zero sleep would still wait for the timer's next tick.
pub async fn wait_unless_zero(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay).await;
    }
}

/// Returns the source of a `caller` that is a provider or a ledger node.
pub(crate) fn get_node_source(handler: &impl ConnectionHandler, caller: PublicKey) -> Option<Source> {
    match handler.classify_caller(&caller) {
        CallerClass::Client => None,
        CallerClass::Provider => Some(Source::Provider(caller)),
        CallerClass::LedgerNode => Some(Source::LedgerNode(caller)),
    }
}
