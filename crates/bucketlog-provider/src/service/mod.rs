//! The service for clients.

mod append;
mod clients;
mod overload;
mod read;
mod subscribe;

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::BucketId;
use bucketlog_protocol::LogReader;
use bucketlog_protocol::api::Refusal;
use bucketlog_rpc::proto::provider_server::{Provider, ProviderServer};
use bucketlog_rpc::provider::{MAX_APPEND_BATCH_BYTES, encode_refusal};
use bucketlog_rpc::{ConnectionBudget, ResponsePermits, Wire, get_caller, proto, take_append_batches};
use futures::stream::{BoxStream, StreamExt};
use tokio::time::timeout;
use tonic::{Request, Response, Status, Streaming};

pub(crate) use self::clients::{Clients, settle_bucket};
use self::read::ReadCall;
use crate::session::Session;

/// How long a request for an unknown bucket waits for the ledger's feed to announce it.
const NEW_BUCKET_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn create_server(session: &Arc<Session>) -> ProviderServer<ClientService> {
    ProviderServer::new(ClientService(session.clone())).max_decoding_message_size(MAX_APPEND_BATCH_BYTES)
}

pub(crate) struct ClientService(Arc<Session>);

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Provider for ClientService {
    type AppendStream = BoxStream<'static, Result<proto::AppendReplyBatch, Status>>;
    type SubscribeStream = BoxStream<'static, Result<proto::ReadResponse, Status>>;

    async fn append(&self, request: Request<Streaming<proto::AppendBatch>>) -> Reply<Self::AppendStream> {
        let budget = ConnectionBudget::from_request(&request)?;
        Ok(Response::new(append::serve_appends(self.0.clone(), budget, take_append_batches(&request)?).boxed()))
    }

    async fn read(&self, request: Request<proto::ReadRequest>) -> Reply<proto::ReadResponse> {
        let (call, request) = self.start_read(request)?;
        let response = call.read_log(request).await.map_err(encode_refusal)?;
        Ok(call.permits.build_response(response.into_proto()))
    }

    async fn prove(&self, request: Request<proto::ProveRequest>) -> Reply<proto::ProveResponse> {
        let (call, request) = self.start_read(request)?;
        let response = call.prove_entry(request).await.map_err(encode_refusal)?;
        Ok(call.permits.build_response(response.into_proto()))
    }

    async fn get_policy(&self, request: Request<proto::PolicyRequest>) -> Reply<proto::PolicyResponse> {
        let (call, request) = self.start_read(request)?;
        let (policy, version) = call.read_policy(request).await.map_err(encode_refusal)?;
        Ok(call.permits.build_response(proto::PolicyResponse { policy, version }))
    }

    async fn sample(&self, request: Request<proto::SampleRequest>) -> Reply<proto::SampleResponse> {
        let (call, request) = self.start_read(request)?;
        let answer = call.sample_bucket(request).await.map_err(encode_refusal)?;
        Ok(call.permits.build_response(proto::SampleResponse { answer: bucketlog_rpc::encode_bytes(&answer) }))
    }

    async fn subscribe(&self, request: Request<proto::ReadRequest>) -> Reply<Self::SubscribeStream> {
        let (call, request) = self.start_read(request)?;
        let permits = call.permits.clone();
        let responses = subscribe::stream_responses(call, request);
        Ok(permits.build_response(responses.map(|result| result.map(Wire::into_proto).map_err(encode_refusal)).boxed()))
    }
}

impl ClientService {
    fn start_read<T: Wire>(&self, request: Request<T::Proto>) -> Result<(ReadCall, T), Status> {
        let call = ReadCall {
            session: self.0.clone(),
            session_key: get_caller(&request)?,
            budget: ConnectionBudget::from_request(&request)?,
            permits: ResponsePermits::default(),
        };
        let request = T::from_proto(request.into_inner());
        Ok((call, request.map_err(|error| encode_refusal(Refusal::Invalid(error.to_string())))?))
    }
}

/// Waits for a bucket that may have been created a moment ago.
async fn wait_for_bucket(session: &Session, bucket: &BucketId) -> Result<(), Refusal> {
    let mut progress = session.feed.subscribe_progress();
    let wait = async {
        while !matches!(session.store.load_bucket(bucket), Ok(Some(_))) {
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
