//! The start of a link between providers: a TLS connection of its own, on which each side first sends a greeting.
//!
//! A network has thousands of lightly loaded links, so the cost per frame matters, and HTTP/2 adds nothing to them.

use std::io;

use bucketlog_proof::PublicKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsStream;

use crate::connection::open_tls_stream;
use crate::tls::TlsIdentity;
use crate::{Stream, SystemConnector, TlsSocket};

/// The ALPN name that selects a link instead of HTTP/2.
pub(crate) const LINK_PROTOCOL: &[u8] = b"bucketlog-link/3";
/// The version of release 0.4, which ends a link at a message about a straggler. Operators upgrade at different times.
pub(crate) const PREVIOUS_LINK_PROTOCOL: &[u8] = b"bucketlog-link/2";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-bucketlog-link/1";
const MAX_GREETING_BYTES: usize = 1024;
/// A send window measures a link by its writes, and a vote can overtake only the bytes that are not yet in the kernel.
#[cfg(target_os = "linux")]
const MAX_UNSENT_KERNEL_BYTES: u32 = 64 << 10;

pub struct LinkStream {
    /// The identity that the other end proved.
    pub peer: PublicKey,
    /// A secret of this connection that only its two ends know (RFC 8446 section 7.5).
    pub shared_secret: [u8; 32],
    pub stream: Box<TlsStream<Stream>>,
}

impl LinkStream {
    /// Opens a link to the provider at `address` (`host:port`), which must prove the identity `peer`.
    pub async fn connect(identity: &TlsIdentity, address: &str, peer: PublicKey) -> io::Result<Self> {
        let mut config = identity.build_client_config(peer, LINK_PROTOCOL);
        config.alpn_protocols.push(PREVIOUS_LINK_PROTOCOL.to_vec());
        Self::new(open_tls_stream(&SystemConnector, config.into(), address, |socket| socket).await?.into(), peer)
    }

    pub(crate) fn new(stream: TlsStream<Stream>, peer: PublicKey) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(stream.get_ref().0.get_socket()).set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
        let shared_secret = match &stream {
            TlsStream::Client(stream) => stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None),
            TlsStream::Server(stream) => stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None),
        };
        Ok(Self { peer, shared_secret: shared_secret.map_err(io::Error::other)?, stream: stream.into() })
    }

    /// Returns true if the peer has negotiated the version of release 0.4.
    pub fn has_previous_version(&self) -> bool {
        self.stream.get_ref().1.alpn_protocol() == Some(PREVIOUS_LINK_PROTOCOL)
    }

    /// Sends `greeting` after its length.
    pub async fn write_greeting(&mut self, greeting: &[u8]) -> io::Result<()> {
        self.stream.write_all(&bucketlog_proof::encode(greeting)).await?;
        self.stream.flush().await
    }

    /// The link is unusable after an error or a cancellation.
    pub async fn read_greeting(&mut self) -> io::Result<Vec<u8>> {
        let length = self.stream.read_u32_le().await? as usize;
        if length > MAX_GREETING_BYTES {
            let reason = format!("the greeting has {length} bytes, expected at most {MAX_GREETING_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        let mut greeting = vec![0; length];
        self.stream.read_exact(&mut greeting).await?;
        Ok(greeting)
    }

    /// Takes the connection out of its runtime. Bytes that have arrived after the greeting are kept.
    pub fn into_socket(self) -> io::Result<TlsSocket> {
        match *self.stream {
            TlsStream::Client(stream) => TlsSocket::new(stream.into_inner()),
            TlsStream::Server(stream) => TlsSocket::new(stream.into_inner()),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::io::IoSlice;
    use std::sync::Arc;
    use std::time::Duration;

    use bucketlog_proof::NetworkId;
    use tokio::net::TcpListener;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    /// Accepts one link, and returns every byte to its sender. Closes the link after `byte_count` bytes.
    pub async fn run_echo_node(listener: TcpListener, identity: TlsIdentity, byte_count: u64) {
        let acceptor = TlsAcceptor::from(Arc::new(identity.build_server_config()));
        let stream = acceptor.accept(Stream::from(listener.accept().await.unwrap().0)).await.unwrap();
        let (reader, mut writer) = tokio::io::split(stream);
        tokio::io::copy(&mut reader.take(byte_count), &mut writer).await.ok();
        writer.shutdown().await.ok();
    }

    /// Sends `length` bytes to an echo node, and expects them back.
    pub async fn check_echo(socket: &mut TlsSocket, length: usize) {
        let (expected, mut actual) = (Vec::from_iter((0..length).map(|index| (index % 251) as u8)), Vec::new());
        let (first, second) = expected.split_at(length / 3);
        socket.write_plaintext(&[first, second].map(IoSlice::new)).unwrap();
        while actual.len() < length {
            socket.flush().unwrap();
            if !socket.read_plaintext(100_000, |bytes| io::Write::write_all(&mut actual, bytes)).unwrap() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        assert!(actual == expected, "length {length}");
    }

    #[tokio::test]
    async fn socket_keeps_the_bytes_after_the_greeting_and_those_before_the_end() {
        const LENGTHS: [usize; 5] = [1, 16_384, 16_385, 20 << 20, 2];
        let identity = TlsIdentity::generate(NetworkId([0; 32]));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, first_record) = (listener.local_addr().unwrap().to_string(), b"\x02\0\0\0hirest");
        let byte_count = first_record.len() + LENGTHS.iter().sum::<usize>();
        tokio::spawn(run_echo_node(listener, identity.clone(), byte_count as u64));
        let mut link = LinkStream::connect(&identity, &address, identity.public_key()).await.unwrap();
        link.stream.write_all(first_record).await.unwrap();
        assert_eq!(link.read_greeting().await.unwrap(), b"hi");

        let (mut socket, mut rest) = (link.into_socket().unwrap(), Vec::new());
        socket.read_plaintext(1, |bytes| io::Write::write_all(&mut rest, bytes)).unwrap();
        assert_eq!(rest, b"rest");
        for length in LENGTHS {
            check_echo(&mut socket, length).await;
        }
        let error = loop {
            match socket.read_plaintext(1000, |_| unreachable!("all bytes have been read")) {
                Ok(_) => tokio::task::yield_now().await,
                Err(error) => break error,
            }
        };
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }
}
