//! A tunnel: a TCP connection to a ledger node through a provider.
//!
//! The caller and the provider use TLS only for one byte each: the node's index, and the consent. Each waits for the
//! other's byte, so neither reads ahead. The socket then carries the caller's own TLS connection to the node.

use std::io;

use bucketlog_proof::PublicKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;

use crate::connection::open_tls_stream;
use crate::{Stream, SystemConnector, TlsIdentity};

/// The ALPN name that selects a tunnel.
pub(crate) const TUNNEL_PROTOCOL: &[u8] = b"bucketlog-tunnel/2";

/// Connects to ledger node `node_index` through the provider at `address`, which must prove the identity `peer`.
pub async fn open_tunnel(identity: &TlsIdentity, address: &str, peer: PublicKey, node_index: u8) -> io::Result<Stream> {
    let config = identity.build_client_config(peer, TUNNEL_PROTOCOL);
    let mut stream = open_tls_stream(&SystemConnector, config.into(), address, |socket| socket).await?;
    stream.write_u8(node_index).await?;
    stream.flush().await?;
    stream.read_u8().await?;
    Ok(stream.into_inner().0)
}

/// Dropping it refuses the tunnel.
pub struct TunnelRequest {
    /// The identity that the caller proved.
    pub peer: PublicKey,
    pub(crate) stream: Box<TlsStream<TcpStream>>,
}

impl TunnelRequest {
    pub async fn read_node_index(&mut self) -> io::Result<u8> {
        self.stream.read_u8().await
    }

    /// Returns the caller's socket. It must follow [`Self::read_node_index`].
    pub async fn accept_tunnel(mut self) -> io::Result<TcpStream> {
        self.stream.write_u8(0).await?;
        self.stream.flush().await?;
        Ok(self.stream.into_inner().0)
    }
}
