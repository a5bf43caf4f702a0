//! The replication service, which only registered providers may call.

use std::sync::Arc;

use bucketlog_proof::{PublicKey, decode};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::replication_server::{Replication, ReplicationServer};
use bucketlog_rpc::provider::encode_refusal;
use bucketlog_rpc::{ConnectionBudget, MAX_MESSAGE_BYTES, ResponsePermits, get_caller};
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status};

use super::PeerTable;
use super::fetch::FetchCall;
use crate::reader;
use crate::session::Session;

pub(crate) fn create_server(session: &Arc<Session>) -> InterceptedService<ReplicationServer<PeerService>, PeerService> {
    let service = PeerService(session.clone());
    InterceptedService::new(
        ReplicationServer::new(service.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES),
        service,
    )
}

impl PeerTable {
    pub fn is_registered(&self, key: &PublicKey) -> bool {
        self.get_peer(key).is_some()
    }
}

#[derive(Clone)]
pub(crate) struct PeerService(Arc<Session>);

impl Interceptor for PeerService {
    fn call(&mut self, request: Request<()>) -> Result<Request<()>, Status> {
        let caller = get_caller(&request)?;
        if !self.0.peers.is_registered(&caller) {
            return Err(Status::permission_denied(format!("{caller} is not a registered provider")));
        }
        Ok(request)
    }
}

#[tonic::async_trait]
impl Replication for PeerService {
    async fn fetch(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let call = decode(&request.get_ref().data).map_err(|error| Status::invalid_argument(error.to_string()))?;
        let (fetch, max_count, may_repair) = match call {
            FetchCall::Range(fetch) => (fetch, fetch.max_count, true),
            FetchCall::Repair(fetch) => (fetch, 1, false),
        };
        let permits = ResponsePermits::default();
        permits.add_permit(ConnectionBudget::from_request(&request)?.reserve_response().await);
        let result = reader::read_for_peer(&self.0, get_caller(&request)?, fetch, max_count, may_repair).await;
        Ok(permits.build_response(Payload { data: result.map_err(encode_refusal)? }))
    }
}
