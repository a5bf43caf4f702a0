//! The HTTP request that opens a WebSocket.
//!
//! hyper parses it, because the WebSocket library's own handshake has no length limit and panics on some paths.

use std::convert::Infallible;
use std::error::Error;
use std::future::ready;
use std::net::IpAddr;

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE};
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;

/// The constant of RFC 6455, section 1.3.
const KEY_SUFFIX: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
/// It leaves room for the cookies of the app's origin.
const MAX_REQUEST_BYTES: usize = 32 << 10;
const USAGE: &str = "this is a Bucketlog relay; expected a WebSocket request with the query address=HOST:PORT\n";

pub(crate) struct RelayRequest {
    /// The node's `host:port`.
    pub node_address: String,
    /// The peer's address, or the one that a trusted proxy states.
    pub client_address: IpAddr,
}

/// Answers one request, and returns the socket if that has opened a WebSocket. It has no timeout.
pub(crate) async fn accept_websocket(
    socket: TcpStream,
    peer_address: IpAddr,
    trusted_proxies: &[IpAddr],
) -> Result<(TcpStream, RelayRequest), Box<dyn Error + Send + Sync>> {
    socket.set_nodelay(true)?;
    let accepted = Mutex::new(None);
    let answer_request = |request: Request<Incoming>| {
        let response = match parse_request(&request, peer_address, trusted_proxies) {
            Ok((relay_request, accept_key)) => {
                *accepted.lock() = Some(relay_request);
                let response = Response::builder().status(StatusCode::SWITCHING_PROTOCOLS);
                let response = response.header(CONNECTION, "upgrade").header(UPGRADE, "websocket");
                response.header(SEC_WEBSOCKET_ACCEPT, accept_key).body(String::new())
            }
            Err(reason) => {
                Response::builder().status(StatusCode::BAD_REQUEST).header(CONNECTION, "close").body(reason.to_owned())
            }
        };
        ready(Ok::<_, Infallible>(response.expect("the headers are valid")))
    };
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.max_buf_size(MAX_REQUEST_BYTES);
    let parts = builder.serve_connection(TokioIo::new(socket), service_fn(answer_request)).without_shutdown().await?;
    let request = accepted.lock().take().ok_or("the request is not for a WebSocket")?;
    if !parts.read_buf.is_empty() {
        return Err("the client sent a frame before the response".into());
    }
    Ok((parts.io.into_inner(), request))
}

/// Also returns the value of `Sec-WebSocket-Accept`.
fn parse_request<T>(
    request: &Request<T>,
    peer_address: IpAddr,
    trusted_proxies: &[IpAddr],
) -> Result<(RelayRequest, String), &'static str> {
    let headers = request.headers();
    let has_value =
        |name, expected: &[u8]| headers.get(name).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(expected));
    let is_websocket = has_value(UPGRADE, b"websocket") && has_value(SEC_WEBSOCKET_VERSION, b"13");
    let key = headers.get(SEC_WEBSOCKET_KEY).filter(|_| is_websocket).ok_or(USAGE)?;
    let mut parameters = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
    let (_, node_address) = parameters.find(|(name, _)| name == "address").ok_or(USAGE)?;

    // Each proxy appends its peer, so the values before the last untrusted address may be false.
    let lines = headers.get_all("x-forwarded-for").iter().rev();
    let mut claims = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
    let mut client_address = peer_address;
    while trusted_proxies.contains(&client_address.to_canonical())
        && let Some(claim) = claims.next()
    {
        let claim = str::from_utf8(claim).ok().and_then(|claim| claim.trim().parse().ok());
        client_address = claim.ok_or("X-Forwarded-For has a value that is not an IP address\n")?;
    }
    let accept_key = BASE64_STANDARD.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &[key.as_bytes(), KEY_SUFFIX].concat()));
    Ok((RelayRequest { node_address: node_address.into_owned(), client_address }, accept_key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarded_address_counts_only_from_a_trusted_proxy() {
        let trusted_proxies = ["10.0.0.1", "10.0.0.2"].map(|address| address.parse().unwrap());
        for (peer, forwarded, expected) in [
            ("192.0.2.9", "192.0.2.1", Some("192.0.2.9")),
            ("10.0.0.1", "192.0.2.7, 192.0.2.1", Some("192.0.2.1")),
            ("::ffff:10.0.0.1", "text, 2001:db8::1,10.0.0.2", Some("2001:db8::1")),
            ("10.0.0.1", "text", None),
        ] {
            let request = Request::get("/relay?x=1&address=%5B%3A%3A1%5D%3A7400").header(UPGRADE, "WebSocket");
            let request = request.header(SEC_WEBSOCKET_VERSION, "13").header("x-forwarded-for", forwarded);
            let request = request.header(SEC_WEBSOCKET_KEY, "dGhlIHNhbXBsZSBub25jZQ==").body(()).unwrap();
            let result = parse_request(&request, peer.parse().unwrap(), &trusted_proxies).ok();
            let actual = result.map(|(request, key)| (request.client_address.to_string(), request.node_address, key));
            // The key and its answer are the example of RFC 6455.
            let to_result = |client: &str| (client.into(), "[::1]:7400".into(), "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=".into());
            assert_eq!(actual, expected.map(to_result), "{peer}, {forwarded}");
        }
    }
}
