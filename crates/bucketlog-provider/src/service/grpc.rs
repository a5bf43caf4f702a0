//! The gRPC transport.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::VerifyError;
use bucketlog_proof::error::check_limit;
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_protocol::api::Refusal;
use bucketlog_rpc::proto::provider_server::{Provider, ProviderServer};
use bucketlog_rpc::provider::{
    APPEND_OVERHEAD_BYTES, AppendRequest, AppendResponse, MAX_APPEND_BATCH_BYTES, encode_refusal,
};
use bucketlog_rpc::{
    AppendBatches, ConnectionBudget, ResponsePermits, Wire, encode_bytes, encode_overload, encode_stream, get_caller,
    proto, take_append_batches,
};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tonic::{Request, Response, Status, Streaming};

use super::RequestError;
use super::append::{AppendResult, Appends};
use super::clients::{Registration, ResponseSender};
use super::costs::{self, READ_COST};
use super::read::{ReadCall, ReadResult};
use super::subscribe::Subscriber;
use crate::session::Session;

/// A reply batch takes no further step's replies once it has this many.
const FULL_BATCH_LENGTH: usize = 1024;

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
        let (sender, shard_responses) = mpsc::unbounded_channel();
        let registration = self.0.clients.append_streams.register_value(sender);
        let stream = Box::new(AppendStream {
            session: self.0.clone(),
            appends: Appends::new(self.0.clone(), budget.clone(), registration.id, false),
            _registration: registration,
            shard_responses,
            budget,
            batches: Some(take_append_batches(&request)?),
            paused_batch: None,
            outgoing: Vec::new(),
        });
        let send_batch =
            async |mut stream: Box<AppendStream>| Ok(stream.wait_for_replies().await?.map(|batch| (batch, stream)));
        Ok(encode_stream(Response::new(stream::try_unfold(stream, send_batch).boxed())))
    }

    async fn read(&self, request: Request<proto::ReadRequest>) -> Reply<proto::ReadResponse> {
        let (call, request) = self.start_read(request, |_| READ_COST).await?;
        build_response(call.read_log(request, usize::MAX).await, Wire::into_proto)
    }

    async fn prove(&self, request: Request<proto::ProveRequest>) -> Reply<proto::ProveResponse> {
        let (call, request) = self.start_read(request, |_| READ_COST).await?;
        build_response(call.prove_entry(request).await, Wire::into_proto)
    }

    async fn get_policy(&self, request: Request<proto::PolicyRequest>) -> Reply<proto::PolicyResponse> {
        let (call, request) = self.start_read(request, |_| READ_COST).await?;
        let encode = |(policy, version)| proto::PolicyResponse { policy: encode_bytes(&policy), version };
        build_response(call.read_policy(request).await, encode)
    }

    async fn sample(&self, request: Request<proto::SampleRequest>) -> Reply<proto::SampleResponse> {
        let (call, request) = self.start_read(request, costs::get_sample_cost).await?;
        build_response(call.sample_bucket(request).await, |answer| proto::SampleResponse {
            answer: encode_bytes(&answer),
        })
    }

    async fn subscribe(&self, request: Request<proto::ReadRequest>) -> Reply<Self::SubscribeStream> {
        let (call, request) = self.start_read(request, |_| READ_COST).await?;
        let permits = ResponsePermits::default();
        let send_next = async |(mut subscriber, permits): (Subscriber, ResponsePermits)| {
            let (response, permit) = subscriber.read_next().await?;
            permits.add_permit(permit);
            Ok(Some((response.into_proto(), (subscriber, permits))))
        };
        let responses = stream::try_unfold((Subscriber::new(call, request, usize::MAX), permits.clone()), send_next);
        Ok(encode_stream(permits.build_response(responses.boxed())))
    }
}

impl ClientService {
    async fn start_read<T: Wire>(
        &self,
        request: Request<T::Proto>,
        get_cost: fn(&T) -> Duration,
    ) -> Result<(ReadCall, T), Status> {
        let (session_key, budget) = (get_caller(&request).ok(), ConnectionBudget::from_request(&request)?);
        let request = T::from_proto(request.into_inner()).map_err(report_invalid)?;
        budget.admit_work(get_cost(&request)).await.map_err(encode_overload)?;
        Ok((ReadCall { session: self.0.clone(), session_key, budget }, request))
    }
}

fn build_response<T, M>(result: ReadResult<T>, encode: impl FnOnce(T) -> M) -> Reply<M> {
    let ((value, permit), permits) = (result?, ResponsePermits::default());
    permits.add_permit(permit);
    Ok(permits.build_response(encode(value)))
}

impl From<RequestError> for Status {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Refused(refusal) => encode_refusal(refusal),
            RequestError::Overloaded(overload) => encode_overload(overload),
        }
    }
}

/// Runs inside its response stream, so a client that reads no replies is not read from either.
struct AppendStream {
    session: Arc<Session>,
    appends: Appends,
    _registration: Registration<ResponseSender>,
    shard_responses: mpsc::UnboundedReceiver<Vec<AppendResponse>>,
    budget: ConnectionBudget,
    /// `None` once the client has closed its half.
    batches: Option<AppendBatches>,
    paused_batch: Option<PausedBatch>,
    outgoing: Vec<proto::AppendResponse>,
}

/// The requests that wait for their address's rate.
struct PausedBatch {
    requests: std::vec::IntoIter<proto::AppendRequest>,
    resume_time: Instant,
}

impl AppendStream {
    /// Handles requests until there are replies to send. Returns `None` after the last final reply.
    async fn wait_for_replies(&mut self) -> Result<Option<proto::AppendReplyBatch>, Status> {
        while self.outgoing.is_empty() {
            if self.batches.is_none() && self.appends.is_empty() {
                return Ok(None);
            }
            let resume_time = self.paused_batch.as_ref().map(|batch| batch.resume_time);
            tokio::select! {
                biased;
                results = poll_fn(|context| self.appends.poll_held_requests(context)) => {
                    self.outgoing.extend(results.into_iter().map(encode_result));
                }
                Some(responses) = self.shard_responses.recv() => {
                    self.handle_responses(responses);
                    while self.outgoing.len() < FULL_BATCH_LENGTH
                        && let Ok(responses) = self.shard_responses.try_recv()
                    {
                        self.handle_responses(responses);
                    }
                }
                () = sleep_until(resume_time.unwrap_or_else(Instant::now)), if resume_time.is_some() => {
                    let batch = self.paused_batch.take().expect("resume_time is that of the batch");
                    self.handle_requests(batch.requests).await?;
                }
                batch = receive_batch(&mut self.batches), if resume_time.is_none() => match batch? {
                    Some(batch) => self.handle_requests(batch.requests.into_iter()).await?,
                    None => self.batches = None,
                },
            }
        }
        Ok(Some(proto::AppendReplyBatch { responses: std::mem::take(&mut self.outgoing) }))
    }

    fn handle_responses(&mut self, responses: Vec<AppendResponse>) {
        let now = Instant::now();
        let results = responses.into_iter().filter_map(|response| self.appends.handle_response(response, now));
        self.outgoing.extend(results.map(encode_result));
    }

    async fn handle_requests(&mut self, mut requests: std::vec::IntoIter<proto::AppendRequest>) -> Result<(), Status> {
        let (now, mut inputs, mut byte_count) = (Instant::now(), Vec::new(), 0);
        while let Some(message) = requests.next() {
            let request_id = message.request_id;
            let delay = self.budget.charge_work(costs::get_append_cost(message.blob.len()));
            byte_count += message.blob.len();
            let result = match decode_request(message) {
                Ok(request) if self.appends.has_conflict(&request) => {
                    let reason = format!("request_id {request_id} is in use for another entry");
                    return Err(encode_refusal(Refusal::Invalid(reason)));
                }
                Ok(request) => self.appends.admit_append(request, now).map(|input| inputs.extend(input)),
                Err(error) => Err(report_invalid(error)),
            };
            self.outgoing.extend(result.err().map(|error| encode_result((request_id, Err(error)))));
            if !delay.is_zero() {
                self.paused_batch = Some(PausedBatch { requests, resume_time: now + delay });
                break;
            }
        }
        self.session.shards.send_inputs(inputs, byte_count).await;
        Ok(())
    }
}

async fn receive_batch(batches: &mut Option<AppendBatches>) -> Result<Option<proto::AppendBatch>, Status> {
    match batches {
        Some(batches) => batches.try_next().await,
        None => std::future::pending().await,
    }
}

fn decode_request(message: proto::AppendRequest) -> Result<AppendRequest, VerifyError> {
    check_limit("blob length", message.blob.len(), MAX_BLOB_BYTES)?;
    check_limit("signature length", message.signature.len(), APPEND_OVERHEAD_BYTES)?;
    AppendRequest::from_proto(message)
}

fn encode_result((request_id, result): AppendResult) -> proto::AppendResponse {
    let refusal = match result {
        Ok(reply) => return AppendResponse { request_id, reply }.into_proto(),
        Err(RequestError::Refused(refusal)) => refusal.into_proto(),
        Err(RequestError::Overloaded(overload)) => overload.into(),
    };
    proto::AppendResponse { request_id, reply: Some(proto::append_response::Reply::Refusal(refusal)) }
}

fn report_invalid(error: VerifyError) -> RequestError {
    Refusal::Invalid(error.to_string()).into()
}
