//! Links between providers: length-prefixed frames on a TLS connection of their own.
//!
//! A network has thousands of lightly loaded links, so the cost per frame matters, and HTTP/2 adds nothing to them.

use std::io;

use bucketlog_proof::PublicKey;
use bytes::Buf;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio_rustls::TlsStream;

use crate::connection::{MAX_MESSAGE_BYTES, Socket, open_tls_stream};
use crate::tls::TlsIdentity;

/// The ALPN name that selects a link instead of HTTP/2.
pub(crate) const LINK_PROTOCOL: &[u8] = b"bucketlog-link/1";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-bucketlog-link/1";

pub struct LinkStream {
    /// The identity that the other end proved.
    pub peer: PublicKey,
    /// A secret of this connection that only its two ends know (RFC 8446 section 7.5).
    pub shared_secret: [u8; 32],
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

pub struct FrameReader(ReadHalf<TlsStream<Socket>>);
pub struct FrameWriter(WriteHalf<TlsStream<Socket>>);

impl LinkStream {
    /// Opens a link to the provider at `address` (`host:port`), which must prove the identity `peer`.
    pub async fn connect(identity: &TlsIdentity, address: &str, peer: PublicKey) -> io::Result<Self> {
        let config = identity.build_client_config(peer, LINK_PROTOCOL);
        Self::new(open_tls_stream(&crate::DirectConnector, config.into(), address).await?.into(), peer)
    }

    pub(crate) fn new(stream: TlsStream<Socket>, peer: PublicKey) -> io::Result<Self> {
        let shared_secret = match &stream {
            TlsStream::Client(stream) => stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None),
            TlsStream::Server(stream) => stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None),
        };
        let shared_secret = shared_secret.map_err(io::Error::other)?;
        let (reader, writer) = tokio::io::split(stream);
        Ok(Self { peer, shared_secret, reader: FrameReader(reader), writer: FrameWriter(writer) })
    }
}

impl FrameReader {
    /// Returns the next frame. The link is unusable after an error or a cancellation.
    pub async fn read_frame(&mut self) -> io::Result<Vec<u8>> {
        self.read_limited_frame(MAX_MESSAGE_BYTES).await
    }

    /// Like [`Self::read_frame`], but refuses a frame of more than `max_bytes` before it allocates.
    pub async fn read_limited_frame(&mut self, max_bytes: usize) -> io::Result<Vec<u8>> {
        let length = self.0.read_u32_le().await? as usize;
        if length > max_bytes {
            let reason = format!("the frame has {length} bytes, expected at most {max_bytes}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        read_bytes(&mut self.0, length).await
    }
}

/// Like `read_exact`, without filling the buffer with zeros first.
pub(crate) async fn read_bytes(reader: impl AsyncRead + Unpin, length: usize) -> io::Result<Vec<u8>> {
    let (mut bytes, mut reader) = (Vec::with_capacity(length), reader.take(length as u64));
    while bytes.len() < length {
        if reader.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes)
}

impl FrameWriter {
    /// Sends `frame`. The link is unusable after an error or a cancellation.
    pub async fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let prefix = u32::try_from(frame.len()).map_err(io::Error::other)?.to_le_bytes();
        self.0.write_all_buf(&mut Buf::chain(&prefix[..], frame)).await?;
        self.0.flush().await
    }
}
