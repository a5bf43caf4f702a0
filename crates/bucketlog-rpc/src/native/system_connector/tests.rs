//! Every resolver and proxy here is the test's own, and every socket is on loopback.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::mpsc;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::timeout;

use super::*;
use crate::bind_listener;

fn build_dialer(resolver: Resolver, variables: &[(&str, &str)]) -> Dialer {
    let get_variable = |name: &str| variables.iter().find(|pair| pair.0 == name).map(|pair| pair.1.to_owned());
    Dialer { resolver, proxies: ProxySettings::from_variables(get_variable) }
}

fn build_failing_resolver() -> Resolver {
    Resolver::new(|_| Err(io::Error::other("no such name")))
}

fn bind_loopback() -> (TcpListener, SocketAddr) {
    let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// Returns sockets that make the kernel drop each further SYN to `address`, because its accept queue is full.
async fn drop_packets(address: SocketAddr) -> io::Result<(TcpListener, TcpStream)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.bind(address)?;
    Ok((socket.listen(0)?, TcpStream::connect(address).await?))
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn silent_addresses_of_either_family_are_skipped() {
    let (_listener, address) = bind_loopback();
    let silent_hosts = [Ipv6Addr::LOCALHOST.into(), [127, 0, 0, 2].into(), [127, 0, 0, 3].into()];
    let (mut addresses, mut sockets) = (Vec::new(), Vec::new());
    for host in silent_hosts {
        // A machine without IPv6 refuses that address at once.
        sockets.push(drop_packets(*addresses.push_mut(SocketAddr::new(host, address.port()))).await);
    }
    addresses.push(address);
    let dialer = build_dialer(Resolver::new(move |_| Ok(addresses.clone())), &[]);
    // Tried in turn, each silent address would take the kernel's two minutes.
    let name = format!("node.test:{}", address.port());
    let socket = timeout(Duration::from_secs(60), dialer.connect(&name)).await.unwrap().unwrap();
    assert_eq!(socket.get_socket().peer_addr().unwrap(), address);
}

#[tokio::test]
async fn slow_lookup_serves_later_attempts_and_is_replaced_by_the_next_answer() {
    let ((_listener, address), (answers, receiver)) = (bind_loopback(), mpsc::channel());
    let receiver = Mutex::new(receiver);
    let dialer = build_dialer(Resolver::new(move |_| receiver.lock().recv().map_err(io::Error::other)?), &[]);
    let name = format!("node.test:{}", address.port());
    let connect = async |timeout_ms| timeout(Duration::from_millis(timeout_ms), dialer.connect(&name)).await;
    for _ in 0..3 {
        assert!(connect(10).await.is_err());
    }

    // The attempts have shared one lookup, which takes this answer. The next lookup hangs.
    answers.send(Ok(vec![address])).unwrap();
    for _ in 0..3 {
        assert_eq!(connect(60_000).await.unwrap().unwrap().get_socket().peer_addr().unwrap(), address);
    }

    answers.send(Err(io::Error::other("no such name"))).unwrap();
    answers.send(Err(io::Error::other("no such name"))).unwrap();
    let error = loop {
        if let Err(error) = connect(60_000).await.unwrap() {
            break error;
        }
    };
    assert_eq!(error.to_string(), "cannot resolve node.test: no such name");
}

#[test]
fn variables_select_the_proxy_as_in_curl() {
    let find_proxy = |variables: &[(&str, &str)], address: &str| {
        let proxy = build_dialer(build_failing_resolver(), variables).proxies.find_proxy(&parse_address(address)?)?;
        io::Result::Ok(proxy.map_or("direct".to_owned(), |(address, _)| address))
    };
    for (variables, expected) in [
        (&[("HTTP_PROXY", "http://a:1")][..], "direct"),
        (&[("ALL_PROXY", "socks5h://a")], "a:1080"),
        (&[("ALL_PROXY", "https://a")], "a:443"),
        (&[("ALL_PROXY", "a:1"), ("HTTPS_PROXY", " http://user:secret@b:2/\r\n")], "b:2"),
        (&[("HTTPS_PROXY", "a:1"), ("https_proxy", "http://[::1]:2")], "[::1]:2"),
        (&[("HTTPS_PROXY", "a:1"), ("https_proxy", "")], "a:1"),
        (&[("HTTPS_PROXY", "a:1"), ("NO_PROXY", "other, .TEST")], "direct"),
        (&[("HTTPS_PROXY", "a:1"), ("no_proxy", "*")], "direct"),
        (&[("HTTPS_PROXY", "a:1"), ("no_proxy", "ode.test")], "a:1"),
    ] {
        assert_eq!(find_proxy(variables, "node.test:1").unwrap(), expected, "{variables:?}");
    }
    let malformed = [("HTTPS_PROXY", "ftp://user:secret@a:1")];
    let message = find_proxy(&malformed, "node.test:1").unwrap_err().to_string();
    assert!(message.starts_with("HTTPS_PROXY is malformed") && !message.contains("secret"), "{message}");
    for address in ["127.0.0.1:1", "127.9.9.9:1", "[::1]:1", "::1:1", "LocalHost:1", "a.localhost.:1"] {
        for variables in [malformed, [("HTTPS_PROXY", "a:1")]] {
            assert_eq!(find_proxy(&variables, address).unwrap(), "direct", "{address}");
        }
    }
    for address in ["", "node", "node:", "node:65536", "a b:1", "a/b:1", "a\r\nb:1"] {
        assert!(find_proxy(&[], address).is_err(), "{address:?}");
    }
}

/// Connects to `node.test:7` through a proxy that expects each request of `exchanges` and sends its response.
async fn connect_through_proxy(url_prefix: &str, exchanges: &[(&[u8], &[u8])]) -> Result<(), String> {
    let (listener, address) = bind_loopback();
    let dialer = build_dialer(build_failing_resolver(), &[("HTTPS_PROXY", &format!("{url_prefix}{address}"))]);
    let run_proxy = async {
        let mut socket = listener.accept().await.unwrap().0;
        for (expected, response) in exchanges {
            let mut actual = vec![0; expected.len()];
            socket.read_exact(&mut actual).await.unwrap();
            assert_eq!(actual.escape_ascii().to_string(), expected.escape_ascii().to_string());
            socket.write_all(response).await.unwrap();
        }
        socket
    };
    let (result, mut proxy_socket) = tokio::join!(dialer.connect("node.test:7"), run_proxy);
    let mut socket = result.map_err(|error| error.to_string().replace(&address.to_string(), "ADDRESS"))?;
    socket.write_u8(42).await.unwrap();
    assert_eq!(proxy_socket.read_u8().await.unwrap(), 42);
    Ok(())
}

#[tokio::test]
async fn http_proxy_gets_the_name_and_the_decoded_credentials() {
    let request = b"CONNECT node.test:7 HTTP/1.1\r\nHost: node.test:7\r\nProxy-Authorization: Basic dTpwQHM=\r\n\r\n";
    let connect = async |response: &[u8]| connect_through_proxy("http://u:p%40s@", &[(request, response)]).await;
    assert_eq!(connect(b"HTTP/1.0 200 OK\r\n\r\n").await, Ok(()));
    let expected = "proxy ADDRESS: tunnel error: proxy authorization required";
    assert_eq!(connect(b"HTTP/1.1 407 No\r\n\r\n").await.unwrap_err(), expected);
}

#[tokio::test]
async fn socks_proxies_get_the_name() {
    let exchanges: [(&[u8], &[u8]); 3] = [
        (b"\x05\x01\x02", b"\x05\x02"),
        (b"\x01\x01u\x03p@s", b"\x01\x00"),
        (b"\x05\x01\x00\x03\x09node.test\x00\x07", b"\x05\x00\x00\x01\0\0\0\0\0\0"),
    ];
    for url_prefix in ["socks5://u:p%40s@", "socks5h://u:p%40s@"] {
        assert_eq!(connect_through_proxy(url_prefix, &exchanges).await, Ok(()));
    }
    let request = b"\x04\x01\x00\x07\0\0\0\xff\0node.test\0";
    assert_eq!(connect_through_proxy("socks4a://", &[(request, b"\0\x5a\0\0\0\0\0\0")]).await, Ok(()));
}
