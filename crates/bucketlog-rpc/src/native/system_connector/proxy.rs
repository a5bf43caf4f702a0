//! The proxy variables, which mean what they mean to curl, and the handshakes with a proxy.

use std::future::ready;
use std::io;
use std::net::IpAddr;

use hyper::Uri;
use hyper_util::client::legacy::connect::proxy::{SocksV4, SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::task::coop::unconstrained;
use tower::{ServiceExt, service_fn};

use super::proxy_tls::connect_proxy_tls;
use super::to_root_cause;
use crate::Stream;

/// In order of precedence. An empty variable counts as unset.
const PROXY_VARIABLES: [&str; 4] = ["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"];
const EXCEPTION_VARIABLES: [&str; 2] = ["no_proxy", "NO_PROXY"];
const DEFAULT_PROXY_PORT: u16 = 1080;
const DEFAULT_HTTPS_PROXY_PORT: u16 = 443;

/// The error is the name of a malformed variable. Ignoring it would reveal the address that a proxy is meant to hide.
pub(super) struct ProxySettings(Result<Matcher, &'static str>);

impl ProxySettings {
    pub fn from_variables(get_variable: impl Fn(&str) -> Option<String>) -> Self {
        let find_variable = |names: &[&'static str]| {
            let mut values = names.iter().filter_map(|name| Some((*name, get_variable(name)?.trim().to_owned())));
            values.find(|(_, value)| !value.is_empty()).unwrap_or_default()
        };
        let ((name, url), (_, exceptions)) = (find_variable(&PROXY_VARIABLES), find_variable(&EXCEPTION_VARIABLES));
        Self(Matcher::builder().https(url).no(exceptions).build_strict().map_err(|_| name))
    }

    /// Returns the `host:port` and the settings of the proxy for `destination`, or `None` for a direct connection.
    pub fn find_proxy(&self, destination: &Uri) -> io::Result<Option<(String, Intercept)>> {
        if destination.host().is_some_and(is_loopback) {
            return Ok(None);
        }
        // The value may hold a password, so no message repeats it.
        let matcher = self.0.as_ref().map_err(|name| {
            io::Error::other(format!(
                "{name} is malformed, expected http://, https:// or socks5://[USER:PASSWORD@]HOST:PORT"
            ))
        })?;
        Ok(matcher.intercept(destination).map(|proxy| {
            let (host, port) = (proxy.uri().host().unwrap_or_default(), proxy.uri().port_u16());
            let default_port = if uses_tls(&proxy) { DEFAULT_HTTPS_PROXY_PORT } else { DEFAULT_PROXY_PORT };
            (format!("{host}:{}", port.unwrap_or(default_port)), proxy)
        }))
    }
}

fn uses_tls(proxy: &Intercept) -> bool {
    proxy.uri().scheme_str() == Some("https")
}

fn is_loopback(host: &str) -> bool {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => address.to_canonical().is_loopback(),
        Err(_) => {
            host.trim_end_matches('.').rsplit('.').next().is_some_and(|label| label.eq_ignore_ascii_case("localhost"))
        }
    }
}

/// Has the proxy at the other end of `socket` resolve `destination` and connect to it.
pub(super) async fn request_tunnel(socket: TcpStream, proxy: &Intercept, destination: Uri) -> io::Result<Stream> {
    let host = proxy.uri().host().unwrap_or_default();
    let socket = if uses_tls(proxy) { connect_proxy_tls(socket, host).await? } else { socket.into() };
    let (mut socket, uri) = (Some(TokioIo::new(socket)), proxy.uri().clone());
    let take_socket = service_fn(move |_| ready(socket.take().ok_or(io::Error::from(io::ErrorKind::NotConnected))));
    let result = match proxy.uri().scheme_str().unwrap_or_default() {
        "http" | "https" => {
            let mut tunnel = Tunnel::new(uri, take_socket);
            if let Some(credentials) = proxy.basic_auth() {
                tunnel = tunnel.with_auth(credentials.clone());
            }
            // `Tunnel` never flushes, so TLS would keep the request if the task's scheduling budget ended at that write.
            unconstrained(tunnel.oneshot(destination)).await.map_err(to_root_cause)
        }
        "socks5" | "socks5h" => {
            let mut socks = SocksV5::new(uri, take_socket);
            if let Some((user, password)) = proxy.raw_auth() {
                socks = socks.with_auth(user.into(), password.into());
            }
            socks.oneshot(destination).await.map_err(to_root_cause)
        }
        "socks4" | "socks4a" => SocksV4::new(uri, take_socket).oneshot(destination).await.map_err(to_root_cause),
        scheme => {
            Err(io::Error::other(format!("the scheme {scheme} is not supported, expected http, https or socks5")))
        }
    };
    result.map(TokioIo::into_inner)
}
