//! How a caller opens its TCP connections.

use std::time::Duration;
use std::{fmt, io};

use futures::future::BoxFuture;
use tokio::net::TcpStream;
use tokio::time::timeout;

/// It leaves 3 s after the 5 s in which a resolver, here or at a proxy, moves on from a silent name server.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);

/// Opens TCP connections, for example from a chosen source address. TLS runs on top of them.
///
/// The default is [`crate::SystemConnector`].
pub trait Connector: fmt::Debug + Send + Sync + 'static {
    /// Connects to `address`, which is `host:port`. The caller cancels it after 8 s.
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<TcpStream>>;
}

/// Connects to `address` with `connector`, within the timeout and without Nagle's algorithm.
pub async fn open_socket(connector: &dyn Connector, address: &str) -> io::Result<TcpStream> {
    let socket = timeout(CONNECT_TIMEOUT, connector.open_stream(address)).await.map_err(|_| {
        let reason = format!("its name's resolver, its proxy or its host did not answer within {CONNECT_TIMEOUT:?}");
        io::Error::new(io::ErrorKind::TimedOut, reason)
    })??;
    socket.set_nodelay(true)?;
    Ok(socket)
}
