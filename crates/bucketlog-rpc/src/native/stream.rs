//! The byte stream that a [`crate::Connector`] returns.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use rustls::ClientConnection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

/// The bytes of one TCP connection, which may run inside TLS to a proxy. Written bytes may be buffered until a flush.
#[derive(Debug)]
pub struct Stream(Transport);

#[derive(Debug)]
enum Transport {
    Tcp(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

impl From<TcpStream> for Stream {
    fn from(socket: TcpStream) -> Self {
        Self(Transport::Tcp(socket))
    }
}

impl Stream {
    pub(crate) fn from_tls(stream: TlsStream<TcpStream>) -> Self {
        Self(Transport::Tls(Box::new(stream)))
    }

    /// Returns the underlying socket, for its options and addresses. Reading or writing it corrupts the stream.
    pub fn get_socket(&self) -> &TcpStream {
        match &self.0 {
            Transport::Tcp(socket) => socket,
            Transport::Tls(stream) => stream.get_ref().0,
        }
    }

    /// Returns the socket, and the TLS connection to the proxy if there is one.
    pub(crate) fn into_parts(self) -> (TcpStream, Option<Box<ClientConnection>>) {
        match self.0 {
            Transport::Tcp(socket) => (socket, None),
            Transport::Tls(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, Some(tls.into()))
            }
        }
    }
}

macro_rules! delegate_call {
    ($stream:ident.$method:ident($($argument:ident),*)) => {
        match &mut $stream.get_mut().0 {
            Transport::Tcp(socket) => Pin::new(socket).$method($($argument),*),
            Transport::Tls(stream) => Pin::new(stream).$method($($argument),*),
        }
    };
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        delegate_call!(self.poll_read(context, buffer))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        delegate_call!(self.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        delegate_call!(self.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate_call!(self.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate_call!(self.poll_shutdown(context))
    }
}
