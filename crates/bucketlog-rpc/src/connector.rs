//! How a caller opens its TCP connections.

use std::time::Duration;
use std::{fmt, io};

use bucketlog_runtime::time::timeout;
use futures::future::BoxFuture;

#[cfg(not(target_family = "wasm"))]
pub use crate::native::stream::Stream;

/// It leaves 3 s after the 5 s in which a resolver, here or at a proxy, moves on from a silent name server.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);

/// The bytes of one TCP connection, which a relay has opened.
#[cfg(target_family = "wasm")]
pub type Stream = crate::WebSocketStream;

/// Opens TCP connections, for example from a chosen source address. TLS runs on top of them.
///
/// The default is [`crate::SystemConnector`].
pub trait Connector: fmt::Debug + Send + Sync + 'static {
    /// Connects to `address`, which is `host:port`. The caller cancels it after 8 s.
    ///
    /// A `tokio::net::TcpStream` converts to the result with `into`.
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;
}

/// Connects to `address` with `connector`, within the timeout and without Nagle's algorithm.
pub async fn open_socket(connector: &dyn Connector, address: &str) -> io::Result<Stream> {
    let socket = timeout(CONNECT_TIMEOUT, connector.open_stream(address)).await.map_err(|_| {
        let reason = format!("its name's resolver, its proxy or its host did not answer within {CONNECT_TIMEOUT:?}");
        io::Error::new(io::ErrorKind::TimedOut, reason)
    })??;
    #[cfg(not(target_family = "wasm"))]
    socket.get_socket().set_nodelay(true)?;
    Ok(socket)
}
