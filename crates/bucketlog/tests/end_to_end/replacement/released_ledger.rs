//! Leaving a network whose ledger runs the second release.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};

use bucketlog_client::{Client, ClientConfig, ExportOptions, MemoryStore};
use bucketlog_rpc::{Channel, Routes, TlsIdentity, bind_listener, connect, serve};
use futures::future::BoxFuture;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::server::NamedService;
use tower::{Service, ServiceExt};

use crate::harness::{Owner, TestCluster, block_on};

/// Forwards each request to a ledger node, but knows none of the market queries that a salvage sends.
#[derive(Clone)]
struct ReleasedLedger(Channel);

impl NamedService for ReleasedLedger {
    const NAME: &str = "bucketlog.v1.Ledger";
}

impl Service<Request<Body>> for ReleasedLedger {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let channel = self.0.clone();
        Box::pin(async move {
            Ok(match request.uri().path().ends_with("/QueryMarket") {
                true => Status::invalid_argument("Unexpected variant tag").into_http(),
                false => channel.oneshot(request).await.unwrap().map(Body::new),
            })
        })
    }
}

#[test]
fn ledger_without_the_query_for_posted_checkpoints_permits_a_salvage() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, .. } = cluster.create_owner();
    user.append_blob(b"saved");
    let key_file = cluster.cluster.get_node("ledger-0").unwrap().config_file().with_file_name("node.key");
    block_on(async {
        let mut genesis = cluster.cluster.genesis().clone();
        let identity = TlsIdentity::new(&bucketlog::files::load_key(&key_file).unwrap(), genesis.network_id());
        let (listener, node) = (bind_listener(([127, 0, 0, 1], 0).into()).unwrap(), &mut genesis.ledger_nodes[0]);
        let service = ReleasedLedger(connect(&TlsIdentity::generate(identity.network()), &node.address, node.key));
        node.address = listener.local_addr().unwrap().to_string();
        let client = Client::new(genesis, ClientConfig::default(), Arc::new(MemoryStore::default())).unwrap();
        let salvage = async {
            let bucket = client.open_owned_bucket(&super::derive_key(&phrase), 0).await?;
            let options = ExportOptions { is_salvage: true, ..Default::default() };
            bucket.export_archive(&user.get_path("archive"), options, |_| ()).await
        };
        tokio::select! {
            never = serve(&listener, &identity, Routes::new(service)) => match never {},
            result = salvage => assert_eq!(result.unwrap().checkpoint.size, 1),
        }
    });
}
