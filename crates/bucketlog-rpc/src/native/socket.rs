//! An established TLS connection of a device or a link, which needs no runtime and never blocks.
//!
//! It holds buffers only for the bytes in transit.

use std::cell::RefCell;
use std::io::{self, BufRead, IoSlice, Read, Write};
use std::net::TcpStream;

use bucketlog_proof::authenticator::{SESSION_BINDING_LABEL, SessionBinding};
use rustls::{ClientConnection, Connection};

use crate::Stream;

const READ_BUFFER_BYTES: usize = 256 << 10;

thread_local! {
    /// Shared by all connections of a thread, so that an idle one has none and the buffer stays in the CPU's cache.
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_BUFFER_BYTES].into());
}

pub struct TlsSocket {
    transport: Transport,
    tls: Box<Connection>,
    /// True once the other end's `close_notify` has arrived.
    is_closed: bool,
}

/// The non-blocking counterpart of a [`Stream`].
struct Transport {
    socket: TcpStream,
    proxy_tls: Option<Box<ClientConnection>>,
}

impl TlsSocket {
    /// Takes the socket out of its runtime.
    pub(crate) fn new((stream, tls): (impl Into<Stream>, impl Into<Connection>)) -> io::Result<Self> {
        let ((socket, proxy_tls), mut tls) = (stream.into().into_parts(), Box::new(tls.into()));
        // The caller writes again only after a flush, which bounds the buffer.
        tls.set_buffer_limit(None);
        let is_closed = tls.process_new_packets().map_err(io::Error::other)?.peer_has_closed();
        Ok(Self { transport: Transport { socket: socket.into_std()?, proxy_tls }, tls, is_closed })
    }

    pub fn export_session_binding(&self) -> SessionBinding {
        self.tls.export_keying_material([0; _], SESSION_BINDING_LABEL, None).expect("the handshake has ended")
    }

    /// Returns the socket, for a poll. Reading or writing it corrupts the connection.
    pub fn get_socket(&self) -> &TcpStream {
        &self.transport.socket
    }

    /// Reads up to `max_bytes` from the socket once, and passes each record's plaintext to `consume`.
    ///
    /// Returns false if the socket has no further bytes. The end of the stream is an error of a call that reads nothing else.
    pub fn read_plaintext(
        &mut self,
        max_bytes: usize,
        mut consume: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        // The handshake's last read may have included the first request.
        if self.take_plaintext(&mut consume)? {
            return Ok(true);
        }
        if self.is_closed {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        READ_BUFFER.with_borrow_mut(|buffer| {
            let buffer = &mut buffer[..max_bytes.min(READ_BUFFER_BYTES)];
            let length = match self.transport.read(buffer) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
            let mut ciphertext = &buffer[..length];
            while !ciphertext.is_empty() {
                self.tls.read_tls(&mut ciphertext)?;
                self.is_closed = self.tls.process_new_packets().map_err(io::Error::other)?.peer_has_closed();
                self.take_plaintext(&mut consume)?;
                if self.is_closed {
                    return Ok(true);
                }
            }
            Ok(length == buffer.len() || self.transport.proxy_tls.is_some())
        })
    }

    /// Encrypts the concatenation of `parts` for the next [`Self::flush`].
    pub fn write_plaintext(&mut self, parts: &[IoSlice<'_>]) -> io::Result<()> {
        let is_complete =
            self.tls.writer().write_vectored(parts)? == parts.iter().map(|part| part.len()).sum::<usize>();
        if is_complete { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    /// Returns false if the socket is full. Its next event for writing calls for another flush.
    pub fn flush(&mut self) -> io::Result<bool> {
        let mut write_records = || {
            while self.tls.wants_write() {
                self.tls.write_tls(&mut self.transport)?;
            }
            self.transport.flush().map(|()| true)
        };
        write_records().or_else(|error| if error.kind() == io::ErrorKind::WouldBlock { Ok(false) } else { Err(error) })
    }

    /// Returns true if there was any plaintext.
    fn take_plaintext(&mut self, consume: &mut impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<bool> {
        let (mut reader, mut has_plaintext) = (self.tls.reader(), false);
        loop {
            let bytes = match reader.fill_buf() {
                Ok([]) => return Ok(has_plaintext),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(has_plaintext),
                result => result?,
            };
            let length = bytes.len();
            consume(bytes)?;
            reader.consume(length);
            has_plaintext = true;
        }
    }
}

// `rustls::Stream` does not read while it cannot write, so two ends that both write would wait for each other.
impl Read for Transport {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.proxy_tls else { return self.socket.read(buffer) };
        while tls.wants_read() && tls.read_tls(&mut self.socket)? > 0 {
            tls.process_new_packets().map_err(io::Error::other)?;
        }
        tls.reader().read(buffer)
    }
}

impl Write for Transport {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.flush()?;
        match (&mut self.proxy_tls, slices) {
            (Some(tls), _) => tls.writer().write_vectored(slices),
            // `send` skips the file layer that `writev` passes through.
            (None, [slice]) => self.socket.write(slice),
            (None, _) => self.socket.write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.proxy_tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}
