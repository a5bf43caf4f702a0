//! An established TLS connection of a device or a link. It holds buffers only for the bytes in transit.

use std::cell::RefCell;
use std::io::{self, BufRead, IoSlice, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use rustls::Connection;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::Stream;

const READ_BUFFER_BYTES: usize = 256 << 10;

thread_local! {
    /// Shared by all connections of a thread, so that an idle one has none and the buffer stays in the CPU's cache.
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_BUFFER_BYTES].into());
}

pub struct TlsSocket {
    socket: Stream,
    tls: Box<Connection>,
}

impl TlsSocket {
    pub(crate) fn new((socket, tls): (impl Into<Stream>, impl Into<Connection>)) -> Self {
        let mut tls = Box::new(tls.into());
        // The caller writes again only after a flush, which bounds the buffer.
        tls.set_buffer_limit(None);
        Self { socket: socket.into(), tls }
    }

    /// Reads up to `max_bytes` from the socket at most once, and appends the plaintext that is complete, which may be
    /// none. The end of the stream is an error.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        plaintext: &mut BytesMut,
        max_bytes: usize,
    ) -> Poll<io::Result<()>> {
        let old_length = plaintext.len();
        // The handshake's last read may have included the first request.
        self.take_plaintext(plaintext, old_length)?;
        if plaintext.len() > old_length {
            return Poll::Ready(Ok(()));
        }
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(&mut buffer[..max_bytes.min(READ_BUFFER_BYTES)]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            let mut ciphertext = buffer.filled();
            plaintext.reserve(ciphertext.len());
            loop {
                let is_at_end = self.tls.read_tls(&mut ciphertext)? == 0;
                self.tls.process_new_packets().map_err(io::Error::other)?;
                self.take_plaintext(plaintext, old_length)?;
                if is_at_end || ciphertext.is_empty() {
                    return Poll::Ready(Ok(()));
                }
            }
        })
    }

    /// Encrypts the concatenation of `parts` for the next [`Self::poll_flush`].
    pub fn write_plaintext<const N: usize>(&mut self, parts: [&[u8]; N]) -> io::Result<()> {
        let length = self.tls.writer().write_vectored(&parts.map(IoSlice::new))?;
        if length == parts.map(<[u8]>::len).iter().sum::<usize>() {
            Ok(())
        } else {
            Err(io::ErrorKind::WriteZero.into())
        }
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut SocketWriter(&mut self.socket, context)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
                result => _ = result?,
            }
        }
        Pin::new(&mut self.socket).poll_flush(context)
    }

    /// The end of the stream is an error only if `plaintext` still has `old_length` bytes.
    fn take_plaintext(&mut self, plaintext: &mut BytesMut, old_length: usize) -> io::Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let bytes = match reader.fill_buf() {
                Ok([]) if plaintext.len() == old_length => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok([]) => return Ok(()),
                Ok(bytes) => bytes,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            let length = bytes.len();
            plaintext.extend_from_slice(bytes);
            reader.consume(length);
        }
    }
}

/// `WouldBlock` means that the context's task will be woken.
struct SocketWriter<'a, 'b>(&'a mut Stream, &'a mut Context<'b>);

impl Write for SocketWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match self.0.poll_send(self.1, slices) {
            Poll::Ready(result) => result,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
