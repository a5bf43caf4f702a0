//! The one way in which clients and nodes open a TCP connection. See `journal/connector.md`.

mod proxy;
mod proxy_tls;
mod resolver;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod tls_tests;

use std::error::Error;
use std::io;
use std::net::ToSocketAddrs;
use std::sync::LazyLock;
use std::time::Duration;

use futures::future::BoxFuture;
use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use tokio::net::TcpStream;
use tower::ServiceExt;

use self::proxy::{ProxySettings, request_tunnel};
use self::resolver::Resolver;
use crate::{Connector, Stream};

/// The delay before the next address of a name is tried too (RFC 8305).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const TCP_TIMEOUT: Duration = Duration::from_secs(5);

static DIALER: LazyLock<Dialer> = LazyLock::new(|| Dialer {
    resolver: Resolver::new(|name| Ok((name, 0).to_socket_addrs()?.collect())),
    proxies: ProxySettings::from_variables(|name| std::env::var(name).ok()),
});

/// Connects with the system's resolver to the first address that answers, in either address family.
///
/// It uses the proxy that `HTTPS_PROXY` or `ALL_PROXY` names, except for loopback and the hosts in `NO_PROXY`. It reads
/// these variables once. It verifies an `https://` proxy against the system's roots, or `SSL_CERT_FILE` and `SSL_CERT_DIR`.
#[derive(Debug)]
pub struct SystemConnector;

impl Connector for SystemConnector {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(DIALER.connect(address))
    }
}

struct Dialer {
    resolver: Resolver,
    proxies: ProxySettings,
}

impl Dialer {
    async fn connect(&self, address: &str) -> io::Result<Stream> {
        let destination = parse_address(address)?;
        let Some((proxy_address, proxy)) = self.proxies.find_proxy(&destination)? else {
            return self.connect_directly(destination).await.map(Stream::from);
        };
        let connect = async {
            let socket = self.connect_directly(parse_address(&proxy_address)?).await?;
            request_tunnel(socket, &proxy, destination).await
        };
        connect.await.map_err(|error| io::Error::new(error.kind(), format!("proxy {proxy_address}: {error}")))
    }

    async fn connect_directly(&self, destination: Uri) -> io::Result<TcpStream> {
        let mut connector = HttpConnector::new_with_resolver(self.resolver.clone());
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connection_attempt_delay(Some(ATTEMPT_DELAY));
        connector.set_connect_timeout(Some(TCP_TIMEOUT));
        Ok(connector.oneshot(destination).await.map_err(to_root_cause)?.into_inner())
    }
}

/// Returns `host:port` as the URI that the proxy variables for HTTPS apply to. An IPv6 host needs no brackets.
fn parse_address(address: &str) -> io::Result<Uri> {
    let parse = || {
        let (host, port) = address.rsplit_once(':')?;
        let host = if host.contains(':') && !host.starts_with('[') { &format!("[{host}]") } else { host };
        let authority = format!("{host}:{}", port.parse::<u16>().ok()?);
        Uri::builder().scheme("https").authority(authority).path_and_query("/").build().ok()
    };
    parse().ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "the address is not HOST:PORT"))
}

/// Returns the innermost cause of `error`, since hyper's own messages omit it.
fn to_root_cause(error: impl Error + 'static) -> io::Error {
    let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
    let cause = causes.last().unwrap_or(&error);
    io::Error::new(cause.downcast_ref().map_or(io::ErrorKind::Other, io::Error::kind), cause.to_string())
}
