//! TLS identities on real loopback connections.

use std::sync::Arc;

use bucketlog_proof::{NetworkId, PublicKey};
use bucketlog_rpc::{
    DeviceConnector, MAX_MESSAGE_BYTES, RaftClient, RaftService, Routes, Status, TlsIdentity, bind_listener, connect,
    create_raft_server, describe_status, serve,
};
use bytes::Bytes;
use rustls::HandshakeKind;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

const NETWORK: NetworkId = NetworkId([1; 32]);

struct CallerEcho;

impl RaftService for CallerEcho {
    async fn exchange(&self, caller: PublicKey, _request: Bytes) -> Result<Bytes, Status> {
        Ok(Bytes::copy_from_slice(&caller.0))
    }
}

fn start_server() -> (String, PublicKey) {
    let identity = TlsIdentity::generate(NETWORK);
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = (listener.local_addr().unwrap().to_string(), identity.public_key());
    let routes = Routes::new(create_raft_server(Arc::new(CallerEcho)));
    tokio::spawn(async move { serve(&listener, &identity, routes).await });
    endpoint
}

#[tokio::test]
async fn server_sees_caller_identity() {
    let (address, server) = start_server();
    let identity = TlsIdentity::generate(NETWORK);
    let response = RaftClient::new(connect(&identity, &address, server)).exchange(Bytes::new()).await.unwrap();
    assert_eq!(response, &identity.public_key().0[..]);
}

#[tokio::test]
async fn client_rejects_unexpected_identity() {
    let (address, _) = start_server();
    let client = RaftClient::new(connect(&TlsIdentity::generate(NETWORK), &address, PublicKey([7; 32])));
    let message = describe_status(&client.exchange(Bytes::new()).await.unwrap_err());
    assert!(message.contains("identity mismatch"), "{message}");
}

#[tokio::test]
async fn client_rejects_other_network() {
    let (address, server) = start_server();
    let client = RaftClient::new(connect(&TlsIdentity::generate(NetworkId([2; 32])), &address, server));
    let message = describe_status(&client.exchange(Bytes::new()).await.unwrap_err());
    assert!(message.contains("not signed for network"), "{message}");
}

#[tokio::test]
async fn oversized_message_fails_only_its_call() {
    let (address, server) = start_server();
    let client = RaftClient::new(connect(&TlsIdentity::generate(NETWORK), &address, server));
    assert!(client.exchange(vec![0; MAX_MESSAGE_BYTES + 1].into()).await.is_err());
    assert!(client.exchange(vec![0; MAX_MESSAGE_BYTES - 16].into()).await.is_ok());
}

#[tokio::test]
async fn caller_without_a_certificate_has_no_identity() {
    let (address, server) = start_server();
    let client = RaftClient::new(connect(&TlsIdentity::anonymous(NETWORK), &address, server));
    assert_eq!(client.exchange(Bytes::new()).await.unwrap_err().code(), tonic::Code::Unauthenticated);
}

#[tokio::test]
async fn device_resumes_its_session_only_with_the_provider_that_it_verified() {
    let ((address, server), connector) = (start_server(), DeviceConnector::new(NETWORK));
    let connect_device = async |provider| {
        let mut stream = connector.connect(TcpStream::connect(&address).await?, provider).await?;
        // The ticket follows the handshake.
        stream.read_to_end(&mut Vec::new()).await.ok();
        std::io::Result::Ok(stream.get_ref().1.handshake_kind())
    };
    for expected in [HandshakeKind::Full, HandshakeKind::Resumed, HandshakeKind::Resumed] {
        assert_eq!(connect_device(server).await.unwrap(), Some(expected));
    }
    let error = connect_device(PublicKey([7; 32])).await.unwrap_err();
    assert!(error.to_string().contains("identity mismatch"), "{error}");
}
