//! The transport between ledger nodes. The ledger defines the payloads.

use std::sync::Arc;

use bucketlog_proof::PublicKey;
use bytes::Bytes;
use tonic::transport::Channel;
use tonic::{Request, Response, Status};

use crate::proto::raft_server::{Raft, RaftServer};
use crate::proto::{self, Payload};
use crate::{MAX_MESSAGE_BYTES, get_caller};

pub trait RaftService: Send + Sync + 'static {
    /// Answers `request`. The implementation must check that `caller` is a ledger node.
    fn exchange(&self, caller: PublicKey, request: Bytes) -> impl Future<Output = Result<Bytes, Status>> + Send;
}

/// Returns the gRPC service for [`crate::Routes`].
pub fn create_raft_server(service: Arc<impl RaftService>) -> RaftServer<impl Raft> {
    RaftServer::new(Adapter(service)).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

#[derive(Clone, Debug)]
pub struct RaftClient(proto::raft_client::RaftClient<Channel>);

impl RaftClient {
    pub fn new(channel: Channel) -> Self {
        Self(proto::raft_client::RaftClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    /// Sends `request`, which must be below [`MAX_MESSAGE_BYTES`].
    pub async fn exchange(&self, request: Bytes) -> Result<Bytes, Status> {
        Ok(self.0.clone().exchange(Payload { data: request }).await?.into_inner().data)
    }
}

struct Adapter<S>(Arc<S>);

#[tonic::async_trait]
impl<S: RaftService> Raft for Adapter<S> {
    async fn exchange(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let data = self.0.exchange(get_caller(&request)?, request.into_inner().data).await?;
        Ok(Response::new(Payload { data }))
    }
}
