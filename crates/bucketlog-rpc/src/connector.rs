//! How a caller opens its TCP connections.

use std::{fmt, io};

use futures::future::BoxFuture;
use tokio::net::TcpStream;

/// Opens TCP connections, for example from a chosen source address or through a proxy. TLS runs on top of them.
pub trait Connector: fmt::Debug + Send + Sync + 'static {
    /// Connects to `address`, which is `host:port`.
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<TcpStream>>;
}

/// Connects with the operating system's defaults.
#[derive(Debug)]
pub struct DirectConnector;

impl Connector for DirectConnector {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<TcpStream>> {
        Box::pin(TcpStream::connect(address))
    }
}
