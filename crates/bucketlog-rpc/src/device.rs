//! The TLS connections of [`bucketlog_protocol::device`]: resumable, without a client certificate.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io::{self, BufRead, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bucketlog_proof::{NetworkId, ProviderId};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConnection};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::TlsIdentity;
use crate::tls::SERVER_NAME;

/// The ALPN name that selects device frames instead of HTTP/2.
pub(crate) const DEVICE_PROTOCOL: &[u8] = b"bucketlog-device/1";
const READ_BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    /// Shared by all connections of a thread, so that an idle one has none.
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_BUFFER_BYTES].into());
}

/// Opens a device's TLS sessions, and keeps each provider's tickets in memory. Clones share the tickets.
#[derive(Clone, Debug)]
pub struct DeviceConnector {
    identity: TlsIdentity,
    /// A configuration verifies one provider and holds only its tickets, so a ticket never goes to another.
    configs: Arc<Mutex<HashMap<ProviderId, Arc<ClientConfig>>>>,
}

impl DeviceConnector {
    pub fn new(network: NetworkId) -> Self {
        Self { identity: TlsIdentity::anonymous(network), configs: Arc::default() }
    }

    /// Performs the handshake on `stream`, whose other end must prove the identity `provider`. It has no timeout.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        provider: ProviderId,
    ) -> io::Result<client::TlsStream<S>> {
        let build_config = || Arc::new(self.identity.build_client_config(provider, DEVICE_PROTOCOL));
        let config = self.configs.lock().entry(provider).or_insert_with(build_config).clone();
        TlsConnector::from(config).connect(ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?, stream).await
    }
}

/// Performs a provider's side of [`DeviceConnector::connect`], without admission. It is meant for test doubles.
pub async fn accept_device<S: AsyncRead + AsyncWrite + Unpin>(
    identity: &TlsIdentity,
    stream: S,
) -> io::Result<server::TlsStream<S>> {
    TlsAcceptor::from(Arc::new(identity.build_device_server_config())).accept(stream).await
}

/// A provider's end of a device's connection. It holds buffers only for the bytes in transit.
pub struct DeviceStream {
    socket: TcpStream,
    tls: Box<ServerConnection>,
}

impl DeviceStream {
    pub(crate) fn new(stream: server::TlsStream<TcpStream>) -> io::Result<Self> {
        let (socket, mut tls) = stream.into_inner();
        // The caller writes again only after a flush, which bounds the buffer.
        tls.set_buffer_limit(None);
        // A small response can overtake only those bytes of a download that are not yet in the kernel.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(16 << 10)?;
        Ok(Self { socket, tls: Box::new(tls) })
    }

    /// Reads from the socket at most once, and returns the plaintext that is complete, which may be none.
    /// The end of the stream is an error.
    pub fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        let mut plaintext = Vec::new();
        // The handshake's last read may have included the first request.
        self.take_plaintext(&mut plaintext)?;
        if !plaintext.is_empty() {
            return Poll::Ready(Ok(plaintext));
        }
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            let mut ciphertext = buffer.filled();
            plaintext.reserve(ciphertext.len());
            loop {
                let is_at_end = self.tls.read_tls(&mut ciphertext)? == 0;
                self.tls.process_new_packets().map_err(io::Error::other)?;
                self.take_plaintext(&mut plaintext)?;
                if is_at_end || ciphertext.is_empty() {
                    return Poll::Ready(Ok(plaintext));
                }
            }
        })
    }

    /// Encrypts `plaintext` for the next [`Self::poll_flush`].
    pub fn write_plaintext(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(plaintext)
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.tls.wants_write() {
            ready!(self.socket.poll_write_ready(context))?;
            match self.tls.write_tls(&mut SocketWriter(&self.socket)) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Poll::Ready(Err(error)),
                _ => {}
            }
        }
        Poll::Ready(Ok(()))
    }

    fn take_plaintext(&mut self, plaintext: &mut Vec<u8>) -> io::Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let length = match reader.fill_buf() {
                Ok([]) if plaintext.is_empty() => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok([]) => return Ok(()),
                Ok(bytes) => plaintext.write(bytes)?,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            reader.consume(length);
        }
    }
}

struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
