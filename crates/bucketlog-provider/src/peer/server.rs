//! The replication service, which only registered providers may call.

use std::sync::Arc;

use bucketlog_proof::{PackedRange, PublicKey, decode};
use bucketlog_protocol::api::{FetchRequest, Refusal, authorize_fetch, read_range};
use bucketlog_protocol::fetch_queue::{FULL_BATCH_BYTES, MAX_BATCH_LENGTH};
use bucketlog_rpc::proto::replication_server::{Replication, ReplicationServer};
use bucketlog_rpc::proto::{Payload, ProbeRequest, ProbeResponse};
use bucketlog_rpc::provider::encode_refusal;
use bucketlog_rpc::{ConnectionBudget, MAX_MESSAGE_BYTES, ResponsePermits, encode_bytes, get_caller};
use bytes::Bytes;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status};

use super::PeerTable;
use super::fetch::FetchCall;
use super::reachability::serve_probe;
use crate::audit;
use crate::reader::ReadError;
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
    async fn probe(&self, request: Request<ProbeRequest>) -> Result<Response<ProbeResponse>, Status> {
        serve_probe(&self.0, get_caller(&request)?, request.into_inner()).await.map(Response::new)
    }

    async fn fetch(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let call = decode(&request.get_ref().data).map_err(|error| Status::invalid_argument(error.to_string()))?;
        let (session, caller, permits) = (&self.0, get_caller(&request)?, ResponsePermits::default());
        permits.add_permit(ConnectionBudget::from_request(&request)?.reserve_response().await);
        let result = match call {
            FetchCall::Range(fetch) => serve_range(session, caller, fetch, true).await,
            FetchCall::Repair(fetch) => match serve_range(session, caller, fetch, false).await {
                Err(ReadError::Refused(Refusal::Unauthorized)) => audit::serve_deletion(session, caller, fetch).await,
                result => result,
            },
            FetchCall::Batch(requests) => Ok(serve_batch(session, caller, requests).await),
            FetchCall::Witness { recipient, bucket } => {
                audit::witness_supply(session, recipient, bucket).await.map(|()| Bytes::new())
            }
        };
        Ok(permits.build_response(Payload { data: result.map_err(|error| encode_refusal(error.into()))? }))
    }
}

/// Answers a prefix of `requests`: the first in full, and then those that need no ledger query or repair.
async fn serve_batch(session: &Arc<Session>, caller: PublicKey, mut requests: Vec<FetchRequest>) -> Bytes {
    requests.truncate(MAX_BATCH_LENGTH);
    let mut responses = Vec::new();
    if let Some(first) = requests.first() {
        responses.push(serve_range(session, caller, *first, true).await.ok());
    }
    let read_rest = move |session: &Session| {
        let mut byte_count: usize = responses.iter().flatten().map(Bytes::len).sum();
        for request in requests.into_iter().skip(1) {
            if byte_count >= FULL_BATCH_BYTES {
                break;
            }
            let Ok(Some(max_count)) = audit::limit_fetch_locally(session, caller, request) else { break };
            let response = match read_packed_range(session, caller, FetchRequest { max_count, ..request }) {
                Err(ReadError::Storage(_)) => break,
                result => result.ok(),
            };
            byte_count += response.as_ref().map_or(0, Bytes::len);
            responses.push(response);
        }
        encode_bytes(&responses)
    };
    session.reader.peer_threads.run_blob_read(session, read_rest).await
}

async fn serve_range(
    session: &Arc<Session>,
    caller: PublicKey,
    request: FetchRequest,
    may_repair: bool,
) -> Result<Bytes, ReadError> {
    let max_count = audit::limit_fetch(session, caller, request).await?;
    let read = move |session: &Session, _| read_packed_range(session, caller, FetchRequest { max_count, ..request });
    let threads = &session.reader.peer_threads;
    match may_repair {
        true => threads.read_with_repair(session, request.bucket, read).await,
        false => threads.read_blobs(session, request.bucket, read).await,
    }
}

/// Returns an encoded `FetchResponse<PackedRange>`. Blocks.
fn read_packed_range(session: &Session, caller: PublicKey, request: FetchRequest) -> Result<Bytes, ReadError> {
    let state = authorize_fetch(&session.store, &caller, &request)??;
    let max_count = audit::limit_read(session, &state.checkpoint, request.first_sequence, request.max_count)?;
    let mut response = read_range(&session.store, &request.bucket, request.first_sequence, max_count)?;
    if let Some((hook, range)) = session.node.config.blob_hook.as_ref().zip(response.range.as_mut()) {
        hook.intercept_range(range);
    }
    Ok(encode_bytes(&response.convert_range::<PackedRange>()))
}
