//! Links between providers: length-prefixed frames on a TLS connection of their own.
//!
//! A network has thousands of lightly loaded links, so the cost per frame matters, and HTTP/2 adds nothing to them.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use bucketlog_proof::PublicKey;
use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use rustls::Connection;

use crate::connection::{MAX_MESSAGE_BYTES, open_tls_stream};
use crate::tls::TlsIdentity;
use crate::{Stream, SystemConnector, TlsSocket};

/// The ALPN name that selects a link instead of HTTP/2.
pub(crate) const LINK_PROTOCOL: &[u8] = b"bucketlog-link/2";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-bucketlog-link/1";
const MAX_READ_BYTES: usize = 256 << 10;

pub struct LinkStream {
    /// The identity that the other end proved.
    pub peer: PublicKey,
    /// A secret of this connection that only its two ends know (RFC 8446 section 7.5).
    pub shared_secret: [u8; 32],
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

pub struct FrameReader {
    socket: Arc<Mutex<TlsSocket>>,
    /// The bytes after the last returned frame.
    plaintext: BytesMut,
    has_received_bytes: Arc<AtomicBool>,
}

pub struct FrameWriter(Arc<Mutex<TlsSocket>>);

impl LinkStream {
    /// Opens a link to the provider at `address` (`host:port`), which must prove the identity `peer`.
    pub async fn connect(identity: &TlsIdentity, address: &str, peer: PublicKey) -> io::Result<Self> {
        let config = identity.build_client_config(peer, LINK_PROTOCOL);
        Self::new(open_tls_stream(&SystemConnector, config.into(), address, |socket| socket).await?.into_inner(), peer)
    }

    pub(crate) fn new((socket, tls): (impl Into<Stream>, impl Into<Connection>), peer: PublicKey) -> io::Result<Self> {
        let socket: Stream = socket.into();
        // A send window measures a link by its writes, so the kernel must not hide a backlog.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(socket.get_socket()).set_tcp_notsent_lowat(128 << 10)?;
        let tls: Connection = tls.into();
        let shared_secret = tls.export_keying_material([0; 32], EXPORTER_LABEL, None).map_err(io::Error::other)?;
        let socket = Arc::new(Mutex::new(TlsSocket::new((socket, tls))));
        let reader =
            FrameReader { socket: socket.clone(), plaintext: BytesMut::new(), has_received_bytes: Arc::default() };
        Ok(Self { peer, shared_secret, reader, writer: FrameWriter(socket) })
    }
}

impl FrameReader {
    /// Returns a flag that each read from the socket sets, also within a frame. The caller resets it.
    pub fn get_activity_flag(&self) -> Arc<AtomicBool> {
        self.has_received_bytes.clone()
    }

    /// Returns the next frame. The link is unusable after an error or a cancellation.
    pub async fn read_frame(&mut self) -> io::Result<Bytes> {
        self.read_limited_frame(MAX_MESSAGE_BYTES).await
    }

    /// Like [`Self::read_frame`], but refuses a frame of more than `max_bytes` before it allocates.
    pub async fn read_limited_frame(&mut self, max_bytes: usize) -> io::Result<Bytes> {
        self.fill_plaintext(size_of::<u32>()).await?;
        let length = self.plaintext.get_u32_le() as usize;
        if length > max_bytes {
            let reason = format!("the frame has {length} bytes, expected at most {max_bytes}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        if let Some(missing_bytes @ 1..) = length.checked_sub(self.plaintext.len()) {
            // The last read may pass the frame's end, and growing the buffer then would copy the frame.
            self.plaintext.reserve(missing_bytes + length.min(MAX_READ_BYTES));
            self.fill_plaintext(length).await?;
        }
        let is_last = self.plaintext.len() == length;
        Ok(if is_last { std::mem::take(&mut self.plaintext) } else { self.plaintext.split_to(length) }.freeze())
    }

    async fn fill_plaintext(&mut self, min_length: usize) -> io::Result<()> {
        while self.plaintext.len() < min_length {
            poll_fn(|context| self.socket.lock().poll_read(context, &mut self.plaintext, MAX_READ_BYTES)).await?;
            self.has_received_bytes.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}

impl FrameWriter {
    /// Sends `frame`. The link is unusable after an error.
    pub async fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.queue_frame(frame)?;
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Encrypts `frame`. The caller completes [`Self::poll_flush`] before the next one, which bounds the buffer.
    pub fn queue_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let prefix = u32::try_from(frame.len()).map_err(io::Error::other)?.to_le_bytes();
        self.0.lock().write_plaintext([&prefix, frame])
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().poll_flush(context)
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::NetworkId;
    use tokio::net::TcpListener;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    #[tokio::test]
    async fn frames_keep_their_bounds_across_records_and_reads() {
        const LENGTHS: [usize; 9] = [0, 1, 0, 16_380, 16_381, 3, MAX_READ_BYTES, 5 << 20, 2];
        let identity = TlsIdentity::generate(NetworkId([0; 32]));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, key) = (listener.local_addr().unwrap().to_string(), identity.public_key());
        let build_frame = |length: usize| Vec::from_iter((0..length).map(|index| ((index + length) % 251) as u8));
        let send = async {
            let mut link = LinkStream::connect(&identity, &address, key).await.unwrap();
            for length in LENGTHS {
                link.writer.write_frame(&build_frame(length)).await.unwrap();
            }
        };
        let receive = async {
            let acceptor = TlsAcceptor::from(Arc::new(identity.build_server_config()));
            let stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
            let mut link = LinkStream::new(stream.into_inner(), key).unwrap();
            for length in LENGTHS {
                assert!(link.reader.read_frame().await.unwrap() == build_frame(length), "length {length}");
            }
            assert_eq!(link.reader.read_frame().await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        };
        tokio::join!(send, receive);
    }
}
