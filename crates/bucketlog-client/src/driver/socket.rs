//! The task that opens one TLS connection and moves its bytes.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bucketlog_proof::ProviderId;
use bucketlog_proof::authenticator::{SESSION_BINDING_LABEL, SessionBinding};
use bucketlog_rpc::{Connector, DeviceConnector, open_socket};
use bucketlog_runtime::AbortOnDropHandle;
use bucketlog_runtime::time::timeout;
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncWrite, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// rustls reads at most 4 KiB per system call by itself.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// The core gets at most about this many bytes at a time, and has at most `MAX_QUEUED_READS` of them waiting. That
/// bounds the memory and the share of the core that one provider can take.
const MAX_READ_BYTES: usize = 256 << 10;
const MAX_QUEUED_READS: usize = 4;

/// What a socket needs from its client.
pub(crate) trait Dialer: Send + Sync + 'static {
    /// Returns `host:port`, or why it is unknown.
    fn find_address(&self, provider: &ProviderId) -> impl Future<Output = Result<String, String>> + Send;

    fn get_connectors(&self) -> (&dyn Connector, &DeviceConnector);
}

pub(super) enum SocketEvent {
    /// The TLS handshake has begun.
    Connected,
    Opened(SessionBinding),
    /// Dropping the permit allows a further read.
    Received(Vec<u8>, OwnedSemaphorePermit),
    /// The provider has refused the handshake because of overload.
    Refused,
    Closed(String),
}

/// Dropping it closes the connection.
pub(super) struct Socket {
    /// The core bounds the bytes of uploads by its window, and closes a connection that takes no bytes.
    sender: mpsc::UnboundedSender<Vec<u8>>,
    _task: AbortOnDropHandle<()>,
}

impl Socket {
    pub fn spawn(
        dialer: Arc<impl Dialer>,
        provider: ProviderId,
        has_receipt: bool,
        report_event: impl Fn(SocketEvent) + Send + Sync + 'static,
    ) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let task = bucketlog_runtime::spawn(async move {
            // Boxed, so that an open connection does not keep the memory of the handshake's future.
            let event = match Box::pin(open_stream(&*dialer, provider, has_receipt, &report_event)).await {
                Ok((stream, binding)) => {
                    report_event(SocketEvent::Opened(binding));
                    let Err(error) =
                        tokio::try_join!(write_bytes(&stream, receiver), read_bytes(&stream, &report_event));
                    SocketEvent::Closed(format!("the connection ended: {}", error.kind()))
                }
                Err(event) => event,
            };
            report_event(event);
        });
        Self { sender, _task: AbortOnDropHandle::new(task) }
    }

    pub fn queue_bytes(&self, bytes: Vec<u8>) {
        _ = self.sender.send(bytes);
    }
}

async fn open_stream<D: Dialer>(
    dialer: &D,
    provider: ProviderId,
    has_receipt: bool,
    report_event: &(dyn Fn(SocketEvent) + Sync),
) -> Result<(Box<Mutex<impl AsyncBufRead + AsyncWrite + Unpin + use<D>>>, SessionBinding), SocketEvent> {
    let address = dialer
        .find_address(&provider)
        .await
        .map_err(|reason| SocketEvent::Closed(format!("its address is unknown: {reason}")))?;
    let handshake = async {
        let (connector, tls) = dialer.get_connectors();
        let stream = open_socket(connector, &address).await?;
        report_event(SocketEvent::Connected);
        let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        let stream = timeout(HANDSHAKE_TIMEOUT, tls.connect_with_hint(stream, provider, has_receipt)).await??;
        let binding = stream.get_ref().1.export_keying_material([0; _], SESSION_BINDING_LABEL, None);
        io::Result::Ok((Box::new(Mutex::new(stream)), binding.map_err(io::Error::other)?))
    };
    handshake.await.map_err(|error| match error.kind() {
        io::ErrorKind::ResourceBusy => SocketEvent::Refused,
        _ => SocketEvent::Closed(format!("cannot connect to {address}: {error}")),
    })
}

async fn write_bytes(
    stream: &Mutex<impl AsyncWrite + Unpin>,
    mut receiver: mpsc::UnboundedReceiver<Vec<u8>>,
) -> io::Result<Infallible> {
    loop {
        let bytes = receiver.recv().await.ok_or(io::ErrorKind::ConnectionAborted)?;
        let mut unsent = &bytes[..];
        while !unsent.is_empty() {
            match poll_fn(|context| Pin::new(&mut *stream.lock()).poll_write(context, unsent)).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                length => unsent = &unsent[length..],
            }
        }
        poll_fn(|context| Pin::new(&mut *stream.lock()).poll_flush(context)).await?;
    }
}

async fn read_bytes(
    stream: &Mutex<impl AsyncBufRead + Unpin>,
    report_event: &(dyn Fn(SocketEvent) + Sync),
) -> io::Result<Infallible> {
    let permits = Arc::new(Semaphore::new(MAX_QUEUED_READS));
    loop {
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let bytes = poll_fn(|context| poll_available_bytes(Pin::new(&mut *stream.lock()), context)).await?;
        report_event(SocketEvent::Received(bytes, permit));
    }
}

/// Returns the bytes that `stream` has now. An error that follows some bytes is returned by the next call.
fn poll_available_bytes(
    mut stream: Pin<&mut impl AsyncBufRead>,
    context: &mut Context<'_>,
) -> Poll<io::Result<Vec<u8>>> {
    let mut bytes = Vec::new();
    while bytes.len() < MAX_READ_BYTES {
        match stream.as_mut().poll_fill_buf(context) {
            Poll::Ready(Ok(chunk @ [_, ..])) => {
                let length = chunk.len();
                bytes.extend_from_slice(chunk);
                stream.as_mut().consume(length);
            }
            _ if !bytes.is_empty() => break,
            poll => return poll.map(|result| result.and(Err(io::ErrorKind::UnexpectedEof.into()))),
        }
    }
    Poll::Ready(Ok(bytes))
}
