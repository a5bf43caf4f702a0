//! `https://` proxies on loopback. The client is a child process, because it reads its settings from the environment.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::NetworkId;
use rcgen::{CertifiedKey, KeyPair, generate_simple_self_signed};
use rustls::version::{TLS12, TLS13};
use rustls::{ServerConfig, SupportedProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::native::link::tests::{check_echo, run_echo_node};
use crate::tls::CRYPTO;
use crate::{LinkStream, TlsIdentity};

const NETWORK: NetworkId = NetworkId([0; 32]);
/// It holds the node's key, and makes the test act as the client.
const KEY_VARIABLE: &str = "BUCKETLOG_TEST_NODE_KEY";
const TEST_NAME: &str = "native::system_connector::tls_tests::https_proxy_is_used_only_with_a_trusted_certificate";
const REQUEST: &[u8] = b"CONNECT node.test:7 HTTP/1.1\r\nHost: node.test:7\r\nProxy-Authorization: Basic dTpw\r\n\r\n";

/// Sends more bytes than the sockets' buffers hold, and expects their echoes.
async fn run_client(node_key: &str) {
    let (identity, node_key) = (TlsIdentity::generate(NETWORK), node_key.parse().unwrap());
    let mut socket = LinkStream::connect(&identity, "node.test:7", node_key).await.unwrap().into_socket().unwrap();
    // Some of these lengths end while the socket is full, so their last bytes need a flush of the proxy's TLS.
    for length in (1..600_000).step_by(20_000) {
        check_echo(&mut socket, length).await;
    }
}

async fn run_proxy(listener: TcpListener, config: ServerConfig, node_address: SocketAddr) {
    let socket = listener.accept().await.unwrap().0;
    let Ok(mut stream) = TlsAcceptor::from(Arc::new(config)).accept(socket).await else { return };
    let mut request = [0; REQUEST.len()];
    stream.read_exact(&mut request).await.unwrap();
    assert_eq!(request, REQUEST);
    stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
    stream.flush().await.unwrap();
    copy_bidirectional(&mut stream, &mut TcpStream::connect(node_address).await.unwrap()).await.ok();
}

/// Runs a client whose `SSL_CERT_FILE` holds `roots`, or is unset. The error is the output of a client that failed.
async fn connect_through_proxy(
    proxy: &CertifiedKey<KeyPair>,
    version: &'static SupportedProtocolVersion,
    roots: Option<&str>,
) -> Result<(), String> {
    let bind_loopback = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy_listener, node_listener) = (bind_loopback().await, bind_loopback().await);
    socket2::SockRef::from(&proxy_listener).set_recv_buffer_size(64 << 10).unwrap();
    let (identity, roots_file) = (TlsIdentity::generate(NETWORK), tempfile::NamedTempFile::new().unwrap());
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", TEST_NAME]).env_clear().env(KEY_VARIABLE, identity.public_key().to_string());
    command.env("HTTPS_PROXY", format!("https://u:p@{}", proxy_listener.local_addr().unwrap()));
    if let Some(roots) = roots {
        std::fs::write(&roots_file, roots).unwrap();
        command.env("SSL_CERT_FILE", roots_file.path());
    }

    let builder = ServerConfig::builder_with_provider(CRYPTO.clone()).with_protocol_versions(&[version]).unwrap();
    let key = proxy.signing_key.serialize_der().try_into().unwrap();
    let config = builder.with_no_client_auth().with_single_cert(vec![proxy.cert.der().clone()], key).unwrap();
    let proxy_task = tokio::spawn(run_proxy(proxy_listener, config, node_listener.local_addr().unwrap()));
    let node_task = tokio::spawn(run_echo_node(node_listener, identity, u64::MAX));
    let output = spawn_blocking(move || command.output()).await.unwrap().unwrap();
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stdout).into());
    }
    let result = timeout(Duration::from_secs(60), async { tokio::try_join!(proxy_task, node_task) }).await;
    result.expect("the client did not use the proxy").unwrap();
    Ok(())
}

#[tokio::test]
async fn https_proxy_is_used_only_with_a_trusted_certificate() {
    if let Ok(node_key) = std::env::var(KEY_VARIABLE) {
        return timeout(Duration::from_secs(60), run_client(&node_key)).await.unwrap();
    }
    let create_certificate = |host: &str| {
        let certificate = generate_simple_self_signed([host.to_owned()]).unwrap();
        let body = data_encoding::BASE64.encode(certificate.cert.der());
        (certificate, format!("-----BEGIN CERTIFICATE-----\n{body}\n-----END CERTIFICATE-----\n"))
    };
    let [(proxy, proxy_root), (_, other_root), (misnamed, misnamed_root)] =
        ["127.0.0.1", "127.0.0.1", "proxy.test"].map(create_certificate);
    for version in [&TLS13, &TLS12] {
        assert_eq!(connect_through_proxy(&proxy, version, Some(&proxy_root)).await, Ok(()), "{version:?}");
    }
    for (certificate, roots, expected) in [
        (&proxy, Some(&*other_root), "invalid peer certificate"),
        (&misnamed, Some(&*misnamed_root), "certificate not valid for name"),
        (&proxy, Some("no certificate"), "found no root certificate in SSL_CERT_FILE"),
        // The system's store lacks the proxy's certificate, and may be empty.
        (&proxy, None, " certificate"),
    ] {
        let output = connect_through_proxy(certificate, &TLS13, roots).await.unwrap_err();
        assert!(output.contains("proxy 127.0.0.1:") && output.contains(expected), "expected {expected:?}: {output}");
    }
}
