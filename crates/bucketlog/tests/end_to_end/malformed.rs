//! Malformed gRPC messages, sent through authenticated connections to every method of every node.

use bucketlog::files::load_or_create_key;
use bucketlog::node::{KEY_FILE_NAME, Role};
use bucketlog_rpc::{Channel, TlsIdentity, connect};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use tonic::body::Body;
use tonic::codegen::http::Request;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::harness::{LONG_TIMEOUT, TestCluster, generate_bytes};

const PROTO_FILES: [&str; 3] = [
    include_str!("../../../bucketlog-rpc/proto/ledger.proto"),
    include_str!("../../../bucketlog-rpc/proto/provider.proto"),
    include_str!("../../../bucketlog-rpc/proto/internal.proto"),
];

/// Returns the HTTP path of each method.
fn list_method_paths() -> Vec<String> {
    let mut service = "";
    let mut paths = Vec::new();
    for line in PROTO_FILES.iter().flat_map(|file| file.lines()) {
        match line.split([' ', '(']).filter(|word| !word.is_empty()).collect::<Vec<_>>()[..] {
            ["service", name, ..] => service = name,
            ["rpc", method, ..] => paths.push(format!("/bucketlog.v2.{service}/{method}")),
            _ => {}
        }
    }
    paths
}

fn frame_message(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

/// Returns request bodies, each with whether every method must refuse it. A method may ignore an unknown field.
fn list_bodies() -> Vec<(Vec<u8>, bool)> {
    let field = [&[0x0a, 100][..], &generate_bytes(100)].concat();
    vec![
        (vec![0, 0xff, 0xff, 0xff, 0xff, 1], true),
        (vec![7, 0, 0, 0, 0], true),
        (frame_message(&[0xff; 64]), true),
        (frame_message(&[0x0a, 0xff, 0xff, 0xff, 0x7f]), true),
        // 2 million empty list elements.
        (frame_message(&[0x0a, 0].repeat(2 << 20)), true),
        (frame_message(&field)[..50].to_vec(), false),
        (frame_message(&field), false),
        (frame_message(&[]), false),
    ]
}

/// Returns the call's status code.
async fn send_body(channel: Channel, path: &str, body: &[u8]) -> Code {
    let request = Request::post(path).header("content-type", "application/grpc").header("te", "trailers");
    let request = request.body(Body::new(Full::new(Bytes::copy_from_slice(body)))).unwrap();
    let (head, body) = channel.oneshot(request).await.unwrap().into_parts();
    let trailers = body.collect().await.ok().and_then(|body| body.trailers().cloned());
    Status::from_header_map(&trailers.unwrap_or(head.headers)).map_or(Code::Unknown, |status| status.code())
}

#[test]
fn malformed_grpc_messages_are_refused_and_no_node_stops() {
    let cluster = TestCluster::start_minimal();
    let (nodes, network) = (cluster.cluster.nodes(), cluster.cluster.genesis().network_id());
    let list_pids =
        || nodes.iter().map(|node| cluster.cluster.get_pid(&node.name).unwrap().unwrap()).collect::<Vec<_>>();
    let initial_pids = list_pids();
    let send_all = async {
        // The keys of the cluster's own nodes reach the decoders behind the Raft and replication services.
        let load_identity = |role| {
            let directory = &cluster.cluster.get_nodes(role).last().unwrap().directory;
            TlsIdentity::new(&load_or_create_key(&directory.join(KEY_FILE_NAME)).unwrap(), network)
        };
        let bodies = list_bodies();
        for identity in [TlsIdentity::generate(network), load_identity(Role::Ledger), load_identity(Role::Provider)] {
            for node in &nodes[..2] {
                let channel = connect(&identity, &node.address.to_string(), node.id);
                for path in list_method_paths() {
                    for (index, (body, is_refused)) in bodies.iter().enumerate() {
                        let code = send_body(channel.clone(), &path, body).await;
                        assert!(code != Code::Ok || !is_refused, "{} accepted body {index} at {path}", node.name);
                    }
                }
            }
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { tokio::time::timeout(LONG_TIMEOUT, send_all).await }).unwrap();

    let owner = cluster.create_owner();
    assert_eq!(owner.user.append_blob(b"note"), 0);
    assert_eq!(owner.user.read_blob(0), b"note");
    assert_eq!(list_pids(), initial_pids);
    assert!(nodes.iter().all(|node| !std::fs::read_to_string(node.log_file()).unwrap().contains("panicked")));
}
