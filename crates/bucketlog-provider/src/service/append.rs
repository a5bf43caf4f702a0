//! One append stream. It runs inside its response stream, so a client that reads no replies is not read from either.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use bucketlog_proof::error::check_limit;
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_proof::{SignedEntry, VerifyError};
use bucketlog_protocol::api::{AppendReply, Refusal};
use bucketlog_protocol::{Input, RequestToken};
use bucketlog_rpc::provider::{APPEND_OVERHEAD_BYTES, AppendRequest, AppendResponse, encode_refusal};
use bucketlog_rpc::{AppendBatches, ConnectionBudget, Permit, Wire, proto};
use foldhash::HashMap;
use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered, Stream, StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tonic::Status;

use super::clients::Registration;
use super::overload::AppendSlot;
use super::wait_for_bucket;
use crate::session::Session;

/// A reply batch takes no further step's replies once it has this many.
const FULL_BATCH_LENGTH: usize = 1024;

/// A request that has no final reply yet.
struct PendingAppend {
    /// Kept so that the request can be repeated once the feed has announced its bucket.
    entry: SignedEntry,
    is_takeover: bool,
    is_waiting_for_bucket: bool,
    slot: AppendSlot,
    _permit: Permit,
}

struct AppendStream {
    session: Arc<Session>,
    budget: ConnectionBudget,
    registration: Registration<mpsc::UnboundedSender<Vec<AppendResponse>>>,
    /// `None` once the client has closed its half.
    requests: Option<AppendBatches>,
    shard_responses: mpsc::UnboundedReceiver<Vec<AppendResponse>>,
    pending: HashMap<u64, PendingAppend>,
    bucket_waits: FuturesUnordered<BoxFuture<'static, (u64, Result<(), Refusal>)>>,
    outgoing: Vec<proto::AppendResponse>,
}

pub(super) fn serve_appends(
    session: Arc<Session>,
    budget: ConnectionBudget,
    requests: AppendBatches,
) -> impl Stream<Item = Result<proto::AppendReplyBatch, Status>> {
    let (sender, shard_responses) = mpsc::unbounded_channel();
    let stream = Box::new(AppendStream {
        registration: session.clients.append_streams.register_value(sender),
        session,
        budget,
        requests: Some(requests),
        shard_responses,
        pending: HashMap::default(),
        bucket_waits: FuturesUnordered::new(),
        outgoing: Vec::new(),
    });
    stream::try_unfold(
        stream,
        |mut stream| async move { Ok(stream.wait_for_replies().await?.map(|batch| (batch, stream))) },
    )
}

impl AppendStream {
    /// Handles requests until there are replies to send. Returns `None` after the last final reply.
    async fn wait_for_replies(&mut self) -> Result<Option<proto::AppendReplyBatch>, Status> {
        while self.outgoing.is_empty() {
            if self.requests.is_none() && self.pending.is_empty() {
                return Ok(None);
            }
            tokio::select! {
                biased;
                Some(responses) = self.shard_responses.recv() => {
                    self.handle_responses(responses);
                    while self.outgoing.len() < FULL_BATCH_LENGTH && let Ok(responses) = self.shard_responses.try_recv() {
                        self.handle_responses(responses);
                    }
                }
                Some((request_id, result)) = self.bucket_waits.next() => self.handle_bucket_wait(request_id, result).await,
                batch = receive_batch(&mut self.requests) => match batch? {
                    Some(batch) => self.handle_batch(batch).await?,
                    None => self.requests = None,
                },
            }
        }
        Ok(Some(proto::AppendReplyBatch { responses: std::mem::take(&mut self.outgoing) }))
    }

    async fn handle_batch(&mut self, batch: proto::AppendBatch) -> Result<(), Status> {
        let mut inputs = Vec::new();
        let (mut byte_count, now) = (0, Instant::now());
        for message in batch.requests {
            let (request_id, blob_length) = (message.request_id, message.blob.len());
            let AppendRequest { entry, is_takeover, .. } = match decode_request(message) {
                Ok(request) => request,
                Err(error) => {
                    self.send_refusal(request_id, Refusal::Invalid(error.to_string()));
                    continue;
                }
            };
            let pending_count = self.pending.len();
            match self.pending.entry(request_id) {
                // A repeated request shares the replies of the first.
                Entry::Occupied(pending) if pending.get().entry.entry.header == entry.entry.header => {}
                Entry::Occupied(_) => {
                    let reason = format!("request_id {request_id} is in use for another entry");
                    return Err(encode_refusal(Refusal::Invalid(reason)));
                }
                Entry::Vacant(vacant) => {
                    let slot = self.session.clients.append_limiter.admit_append(pending_count, now);
                    let Some((slot, _permit)) =
                        slot.and_then(|slot| Some((slot, self.budget.reserve_request(blob_length)?)))
                    else {
                        self.send_refusal(request_id, Refusal::Overloaded);
                        continue;
                    };
                    vacant.insert(PendingAppend {
                        entry: entry.clone(),
                        is_takeover,
                        is_waiting_for_bucket: false,
                        slot,
                        _permit,
                    });
                }
            }
            byte_count += blob_length;
            inputs.push(Input::Append { token: self.get_token(request_id), entry, is_takeover });
        }
        self.session.shards.send_inputs(inputs, byte_count).await;
        Ok(())
    }

    fn handle_responses(&mut self, responses: Vec<AppendResponse>) {
        let now = Instant::now();
        for response in responses {
            let request_id = response.request_id;
            let Entry::Occupied(mut pending) = self.pending.entry(request_id) else { continue };
            match response.reply {
                AppendReply::Acknowledged(_) => {}
                AppendReply::Refused(Refusal::UnknownBucket) => {
                    if !std::mem::replace(&mut pending.get_mut().is_waiting_for_bucket, true) {
                        let (session, bucket) = (self.session.clone(), pending.get().entry.entry.header.bucket);
                        self.bucket_waits
                            .push(Box::pin(async move { (request_id, wait_for_bucket(&session, &bucket).await) }));
                    }
                    continue;
                }
                AppendReply::Saved { .. } => pending.remove().slot.record_saved(now),
                AppendReply::Refused(_) => drop(pending.remove()),
            }
            self.outgoing.push(response.into_proto());
        }
    }

    async fn handle_bucket_wait(&mut self, request_id: u64, result: Result<(), Refusal>) {
        let token = self.get_token(request_id);
        let Entry::Occupied(mut pending) = self.pending.entry(request_id) else { return };
        if let Err(refusal) = result {
            pending.remove();
            return self.send_refusal(request_id, refusal);
        }
        let pending = pending.get_mut();
        pending.is_waiting_for_bucket = false;
        let input = Input::Append { token, entry: pending.entry.clone(), is_takeover: pending.is_takeover };
        self.session.shards.send_inputs(vec![input], pending.entry.entry.blob.len()).await;
    }

    fn send_refusal(&mut self, request_id: u64, refusal: Refusal) {
        self.outgoing.push(AppendResponse { request_id, reply: AppendReply::Refused(refusal) }.into_proto());
    }

    fn get_token(&self, request_id: u64) -> RequestToken {
        RequestToken { connection_id: self.registration.id, request_id }
    }
}

async fn receive_batch(requests: &mut Option<AppendBatches>) -> Result<Option<proto::AppendBatch>, Status> {
    match requests {
        Some(requests) => requests.try_next().await,
        None => std::future::pending().await,
    }
}

fn decode_request(message: proto::AppendRequest) -> Result<AppendRequest, VerifyError> {
    check_limit("blob length", message.blob.len(), MAX_BLOB_BYTES)?;
    check_limit("signature length", message.signature.len(), APPEND_OVERHEAD_BYTES)?;
    AppendRequest::from_proto(message)
}
