//! A proxy in front of the ledger, which can delay or reject requests.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};

use bucketlog_proof::Genesis;
use bucketlog_rpc::{Channel, Routes, TlsIdentity, bind_listener, connect, serve};
use futures::future::BoxFuture;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::server::NamedService;
use tower::{Service, ServiceExt};

use crate::harness::TestCluster;

/// Gets the path of a request, which is forwarded once the result is `Ok`.
type Interceptor = Arc<dyn Fn(&str) -> BoxFuture<'static, Result<(), Status>> + Send + Sync>;

#[derive(Clone)]
struct LedgerProxy(Channel, Interceptor);

impl NamedService for LedgerProxy {
    const NAME: &str = "bucketlog.v2.Ledger";
}

impl Service<Request<Body>> for LedgerProxy {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let (channel, interception) = (self.0.clone(), self.1(request.uri().path()));
        Box::pin(async move {
            Ok(match interception.await {
                Err(status) => status.into_http(),
                Ok(()) => channel.oneshot(request).await.unwrap().map(Body::new),
            })
        })
    }
}

/// Starts a proxy for the only ledger node of `cluster` on the current runtime, and returns a genesis with its address.
pub fn spawn_ledger_proxy(cluster: &TestCluster, interceptor: Interceptor) -> Genesis {
    let key_file = cluster.cluster.get_node("ledger-0").unwrap().config_file().with_file_name("node.key");
    let mut genesis = cluster.cluster.genesis().clone();
    let identity = TlsIdentity::new(&bucketlog::files::load_key(&key_file).unwrap(), genesis.network_id());
    let (listener, node) = (bind_listener(([127, 0, 0, 1], 0).into()).unwrap(), &mut genesis.ledger_nodes[0]);
    let channel = connect(&TlsIdentity::generate(identity.network()), &node.address, node.key);
    node.address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move { serve(&listener, &identity, Routes::new(LedgerProxy(channel, interceptor))).await });
    genesis
}
