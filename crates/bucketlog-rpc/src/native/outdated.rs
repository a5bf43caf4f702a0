//! Refuses the programs of releases before 0.4, in the form that each of them shows to its user without retrying.
//!
//! They are recognized by the versions in their ALPN names and gRPC paths. See `journal/release-refusal.md`.

use std::io;
use std::time::Duration;

use borsh::BorshDeserialize;
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::device::{Decoded, FrameDecoder, FrameEncoder, MAX_REQUEST_BYTES, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;
use tonic::Status;

use crate::provider::encode_refusal;

pub(crate) const OUTDATED_DEVICE_PROTOCOL: &[u8] = b"bucketlog-device/1";
const OUTDATED_PATH_PREFIX: &str = "/bucketlog.v1.";
const MESSAGE: &str = "this program is too old for the network; upgrade it to Bucketlog 0.4 or later";
/// How long an outdated device's connection stays open. The device needs a second to accept two primaries' refusals.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// One TLS record. It bounds the refusals that wait for a device which does not read.
const MAX_READ_BYTES: usize = 16 << 10;

/// Fails if `path` names a gRPC method of an earlier release.
pub(crate) fn check_call_path(path: &str) -> Result<(), Status> {
    match path.starts_with(OUTDATED_PATH_PREFIX) {
        true => Err(encode_refusal(Refusal::Invalid(MESSAGE.into()))),
        false => Ok(()),
    }
}

/// Refuses every request of a device, until it closes the connection or [`CONNECTION_TIMEOUT`] has passed.
pub(crate) async fn refuse_device(stream: TlsStream<TcpStream>) {
    let result = timeout(CONNECTION_TIMEOUT, refuse_requests(stream)).await;
    tracing::debug!(?result, "refused a device of an earlier release");
}

async fn refuse_requests(mut stream: TlsStream<TcpStream>) -> io::Result<()> {
    let mut decoder = FrameDecoder::new(MAX_REQUEST_BYTES);
    loop {
        let mut bytes = Vec::with_capacity(MAX_READ_BYTES);
        if stream.read_buf(&mut bytes).await? == 0 {
            return Ok(());
        }
        let (mut encoder, mut frames) = (FrameEncoder::default(), Vec::new());
        let mut input = &bytes[..];
        while let Some(decoded) = decoder.decode_next::<AnyRequest>(&mut input).map_err(io::Error::other)? {
            if let Decoded::Message { id, .. } | Decoded::Started { id, .. } = decoded {
                decoder.discard_message(id);
                encoder.push_message(id, &Response::Refused(Refusal::Invalid(MESSAGE.into())));
            }
        }
        encoder.write_frames(&mut frames, 0);
        stream.write_all(&frames).await?;
        stream.flush().await?;
    }
}

/// Decodes from any bytes, so the refusal does not depend on today's requests.
struct AnyRequest;

impl BorshDeserialize for AnyRequest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        io::copy(reader, &mut io::sink()).map(|_| Self)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bucketlog_proof::NetworkId;
    use tokio_rustls::TlsAcceptor;
    use tonic::Code;
    use tonic::body::Body;
    use tower::ServiceExt;

    use super::*;
    use crate::tls::connect_tls;
    use crate::{
        DeviceConnector, LedgerError, ProviderError, RaftClient, Routes, TlsIdentity, bind_listener, connect,
        describe_status, serve,
    };

    /// Returns the address and the identity of a node without gRPC services.
    fn start_node() -> (String, TlsIdentity) {
        let identity = TlsIdentity::generate(NetworkId([1; 32]));
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let node = (listener.local_addr().unwrap().to_string(), identity.clone());
        tokio::spawn(async move { serve(&listener, &identity, Routes::default()).await });
        node
    }

    fn encode_frame(kind: u8, id: u64, payload: &[u8]) -> Vec<u8> {
        [&[kind][..], &(payload.len() as u16).to_le_bytes(), &id.to_le_bytes(), payload].concat()
    }

    /// The bytes are literal, because they must stay those of releases 0.2 and 0.3.
    #[tokio::test]
    async fn each_request_of_an_outdated_device_is_refused() {
        let (address, node) = start_node();
        let config =
            TlsIdentity::anonymous(node.network()).build_client_config(node.public_key(), b"bucketlog-device/1");
        let mut stream = connect_tls(config.into(), TcpStream::connect(address).await.unwrap()).await.unwrap();
        let whole_request = encode_frame(0, 7, &[1; 90]);
        let unfinished_upload = [encode_frame(1, 8, &1_000_000u32.to_le_bytes()), encode_frame(2, 8, &[0; 60_000])];
        stream
            .write_all(&[whole_request, unfinished_upload.concat(), encode_frame(0, 9, &[2])].concat())
            .await
            .unwrap();
        stream.flush().await.unwrap();

        let refusal = [&[8, 2][..], &(MESSAGE.len() as u32).to_le_bytes(), MESSAGE.as_bytes()].concat();
        let expected = [7, 8, 9].map(|id| encode_frame(0, id, &refusal)).concat();
        let mut actual = vec![0; expected.len()];
        stream.read_exact(&mut actual).await.unwrap();
        assert_eq!(actual, expected);
    }

    #[tokio::test]
    async fn outdated_calls_get_a_final_refusal_before_their_request_is_read() {
        let (address, node) = start_node();
        for method in ["Ledger/Submit", "Ledger/Follow", "Provider/Append", "Replication/Fetch", "Raft/Exchange"] {
            let request = hyper::Request::post(format!("/bucketlog.v1.{method}")).body(Body::empty()).unwrap();
            let response = connect(&node, &address, node.public_key()).oneshot(request).await.unwrap();
            let status = Status::from_header_map(response.headers()).unwrap();
            assert_eq!(status.code(), Code::InvalidArgument);
            assert!(matches!(status.clone().into(), LedgerError::Rejected(reason) if reason.ends_with(MESSAGE)));
            assert_eq!(ProviderError::from(status), Refusal::Invalid(MESSAGE.into()).into());
        }
    }

    #[tokio::test]
    async fn outdated_links_and_tunnels_fail_their_handshake() {
        let (address, node) = start_node();
        for protocol in ["bucketlog-link/1", "bucketlog-tunnel/1"] {
            let config = node.build_client_config(node.public_key(), protocol.as_bytes());
            let error = connect_tls(config.into(), TcpStream::connect(&address).await.unwrap()).await.unwrap_err();
            assert!(error.to_string().contains("another protocol version"), "{error}");
        }
    }

    #[tokio::test]
    async fn errors_say_that_an_outdated_node_needs_an_upgrade() {
        let (address, node) = start_node();
        let status = RaftClient::new(connect(&node, &address, node.public_key())).exchange([].as_slice().into()).await;
        assert!(describe_status(&status.unwrap_err()).ends_with("its operator must upgrade it"));

        let mut config = node.build_device_server_config();
        config.alpn_protocols = vec![OUTDATED_DEVICE_PROTOCOL.to_vec()];
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let connector = DeviceConnector::new(node.network());
        let (result, _) = tokio::join!(
            connector.connect(client_stream, node.public_key()),
            TlsAcceptor::from(Arc::new(config)).accept(server_stream)
        );
        assert!(result.unwrap_err().to_string().ends_with("its operator must upgrade it"));
    }
}
