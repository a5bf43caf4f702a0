//! The service for clients. `device` and `grpc` are its two transports, and share everything else.

mod admission;
mod append;
mod clients;
mod costs;
mod device;
mod grpc;
mod read;
mod read_queue;
mod relay;
mod replies;
mod source_queue;
mod subscribe;

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::{BucketId, PublicKey};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::device::Overload;
use bucketlog_rpc::{CallerClass, ConnectionHandler, DeviceSocket, LinkStream, Source};
use tokio::time::timeout;

pub(crate) use self::clients::{Clients, wait_for_round};
pub(crate) use self::grpc::create_server;
pub(crate) use self::relay::fetch_ledger_statements;
pub(crate) use self::replies::ReplyQueue;
use crate::session::Session;

/// How long a request for an unknown bucket waits for the ledger's feed to announce it.
const NEW_BUCKET_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a request was not served.
#[derive(Clone, Debug, thiserror::Error)]
enum RequestError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Overloaded(#[from] Overload),
}

impl ConnectionHandler for Session {
    fn classify_caller(&self, caller: &PublicKey) -> CallerClass {
        if self.peers.is_registered(caller) { CallerClass::Provider } else { CallerClass::Client }
    }

    fn try_admit_device(&self, source: Source) -> Option<Duration> {
        self.clients.admission.try_admit_device(source)
    }

    fn cancel_device(&self) {
        self.clients.admission.cancel_device();
    }

    fn accept_link(self: Arc<Self>, link: LinkStream) {
        crate::peer::accept_link(self, link);
    }

    fn accept_tunnel(self: Arc<Self>, request: bucketlog_rpc::TunnelRequest) {
        crate::peer::accept_tunnel(self, request);
    }

    fn accept_device(self: Arc<Self>, device: DeviceSocket) {
        self.shards.add_connection(Box::new(device::DeviceConnection::new(self.clone(), device)));
    }
}

/// Waits for a bucket that may have been created a moment ago.
async fn wait_for_bucket(session: &Session, bucket: &BucketId) -> Result<(), Refusal> {
    let mut progress = session.feed.subscribe_progress();
    let wait = async {
        while !matches!(session.store.has_bucket(bucket), Ok(true)) {
            progress.changed().await.ok();
        }
    };
    if timeout(NEW_BUCKET_TIMEOUT, wait).await.is_ok() {
        return Ok(());
    }
    Err(if is_bucket_absent(session, bucket).await { Refusal::UnknownBucket } else { Refusal::CatchingUp })
}

/// Returns true if the ledger confirms that the provider does not hold `bucket`. A feed that looks live may be stale.
async fn is_bucket_absent(session: &Session, bucket: &BucketId) -> bool {
    let permit = session.clients.bucket_lookups.try_acquire();
    if permit.is_err() || !session.feed.is_current() {
        return false;
    }
    let result = session.node.ledger.with_timeout(NEW_BUCKET_TIMEOUT).get_bucket(*bucket).await;
    result.is_ok_and(|entry| entry.is_none_or(|entry| !entry.record.primaries.0.contains(&session.id())))
}
