//! A device connection's requests, from their first byte to their last response.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bucketlog_proof::authenticator::SessionBinding;
use bucketlog_protocol::Input;
use bucketlog_protocol::api::{AppendReply, Refusal};
use bucketlog_protocol::device::{
    Decoded, FrameDecoder, MAX_REQUEST_BYTES, MAX_WHOLE_MESSAGE_BYTES, OverloadCause, Request, Response,
};
use bucketlog_rpc::provider::{AppendRequest, AppendResponse};
use bucketlog_rpc::{DeviceSocket, Permit};
use tokio::time::Instant;

use super::calls::Calls;
use super::output::OutputQueue;
use crate::service::RequestError;
use crate::service::append::{AppendResult, Appends};
use crate::service::costs::{self, CONTROL_COST, READ_COST, REPLICATED_COST};
use crate::service::read::ReadCall;
use crate::session::Session;
use crate::worker::ConnectionContext;

pub(super) struct Requests {
    pub call: ReadCall,
    pub decoder: FrameDecoder,
    session_binding: SessionBinding,
    has_receipt: bool,
    /// The time until which no request is decoded, because the address is above its rate.
    pub resume_time: Option<Instant>,
    /// The IDs and memory of the chunked requests that are arriving.
    uploads: Vec<(u64, Permit)>,
    /// `None` before the first append, and again after an idle period.
    appends: Option<Box<Appends>>,
    /// The shards' replies that wait for space in `output`. Their appends keep their memory meanwhile.
    replies: VecDeque<Vec<AppendResponse>>,
    pub calls: Calls,
    pub output: OutputQueue,
}

impl Requests {
    pub fn new(session: Arc<Session>, device: &DeviceSocket, now: Instant) -> Self {
        Self {
            call: ReadCall { session, session_key: None, budget: device.permit.budget().clone() },
            decoder: FrameDecoder::new(MAX_REQUEST_BYTES),
            session_binding: device.socket.export_session_binding(),
            has_receipt: device.has_receipt,
            resume_time: None,
            uploads: Vec::new(),
            appends: None,
            replies: VecDeque::new(),
            calls: Calls::default(),
            output: OutputQueue::new(device.is_version_2, now),
        }
    }

    /// Ends a pause that has elapsed. Returns false during one, and while too many responses are unsent.
    pub fn can_read(&mut self, now: Instant) -> bool {
        self.resume_time.take_if(|time| *time <= now);
        self.resume_time.is_none() && !self.output.is_full()
    }

    pub fn add_replies(&mut self, replies: Vec<AppendResponse>) {
        self.replies.push_back(replies);
    }

    /// Frees what only appends need, unless one is pending.
    pub fn release_idle_appends(&mut self) {
        self.appends.take_if(|appends| appends.is_empty());
        self.replies.shrink_to_fit();
    }

    /// Queues the responses that are ready, until the output is full. `waker` learns of further ones.
    pub fn poll_responses(&mut self, waker: &Waker, now: Instant) {
        let (context, output) = (&mut Context::from_waker(waker), &mut self.output);
        while let Some(replies) = self.replies.pop_front_if(|_| !output.is_full()) {
            let results = replies.into_iter().filter_map(|reply| self.appends.as_mut()?.handle_response(reply, now));
            results.for_each(|result| queue_append_result(output, result));
        }
        while !output.is_full()
            && let Some(Poll::Ready(results)) = self.appends.as_mut().map(|appends| appends.poll_held_requests(context))
        {
            results.into_iter().for_each(|result| queue_append_result(output, result));
        }
        while !output.is_full() && self.calls.poll_response(context, output).is_ready() {}
    }

    /// Decodes `input` until the connection pauses, and returns the rest. The first request is always handled, so that an
    /// occasional one does not wait for other connections of its address.
    pub fn decode_requests<'a>(
        &mut self,
        mut input: &'a [u8],
        context: &mut ConnectionContext<'_>,
    ) -> io::Result<&'a [u8]> {
        while let Some(decoded) = self.decoder.decode_request(&mut input).map_err(io::Error::other)? {
            match decoded {
                Decoded::Message { id, message } => self.handle_request(id, message, context)?,
                Decoded::Started { id, length } => self.start_upload(id, length, context.now),
                Decoded::Progress { .. } => continue,
                Decoded::Aborted { id } => self.uploads.retain(|(upload_id, _)| *upload_id != id),
            }
            if self.resume_time.is_some() {
                break;
            }
        }
        Ok(input)
    }

    fn start_upload(&mut self, id: u64, length: usize, now: Instant) {
        self.add_pause(self.call.budget.charge_work(CONTROL_COST));
        let ReadCall { session, budget, .. } = &self.call;
        let result = match session.clients.admission.check_upload(budget.source(), length, now) {
            true => budget.reserve_append(length).map_err(RequestError::from),
            false => Err(costs::record_refusal(session, budget, Refusal::Overloaded, OverloadCause::AppendQueue)),
        };
        match result {
            Ok(permit) => self.uploads.push((id, permit)),
            Err(error) => {
                self.decoder.discard_message(id);
                self.output.queue_response(id, &error.into());
            }
        }
    }

    fn handle_request(&mut self, id: u64, request: Request, context: &mut ConnectionContext<'_>) -> io::Result<()> {
        let is_chunked = self.uploads.extract_if(.., |(upload_id, _)| *upload_id == id).count() > 0;
        if is_chunked && !matches!(request, Request::Append(..)) {
            return Err(io::Error::other(format!("only an append may exceed {MAX_WHOLE_MESSAGE_BYTES} bytes")));
        }
        let cost = get_cost(&request);
        // A refusal would waste a finished upload, and the requests without a response cannot get one.
        let delay = match request {
            Request::Credit(_) | Request::Checkpoint(_) | Request::Cancel => Ok(self.call.budget.charge_work(cost)),
            _ if is_chunked => Ok(self.call.budget.charge_work(cost)),
            _ => self.call.budget.schedule_work(cost),
        };
        self.add_pause(delay.unwrap_or_else(|overload| Duration::from_millis(overload.retry_after_ms.into())));
        if let Err(overload) = delay {
            self.output.queue_response(id, &Response::Overloaded(overload));
            return Ok(());
        }
        match request {
            Request::Append(entry, authenticators) => {
                return self.start_append(
                    AppendRequest { request_id: id, entry, is_takeover: false, authenticators },
                    context,
                );
            }
            Request::Checkpoint(signed) => context.push_input(Input::Checkpoint(signed), 0),
            Request::GetWriterKey(request) => {
                let identity = &self.call.session.identity;
                let response = match request.issue_key(&identity.key, &identity.network, &self.session_binding) {
                    Ok(key) => Response::WriterKey(key),
                    Err(error) => Response::Refused(Refusal::Invalid(error.to_string())),
                };
                self.output.queue_response(id, &response);
            }
            Request::Ping => self.output.queue_response(id, &Response::Pong),
            request => return self.calls.handle_request(&self.call, id, request, &mut self.output),
        }
        Ok(())
    }

    fn start_append(&mut self, request: AppendRequest, context: &mut ConnectionContext<'_>) -> io::Result<()> {
        let ReadCall { session, budget, .. } = &self.call;
        let create_appends =
            || Box::new(Appends::new(session.clone(), budget.clone(), context.connection_id, self.has_receipt));
        let appends = self.appends.get_or_insert_with(create_appends);
        let (request_id, blob_length) = (request.request_id, request.entry.entry.blob.len());
        if appends.has_conflict(&request) {
            return Err(io::Error::other(format!("request ID {request_id} is in use")));
        }
        match appends.admit_append(request, context.now) {
            Ok(Some(input)) => context.push_input(input, blob_length),
            Ok(None) => {}
            Err(error) => self.output.queue_response(request_id, &error.into()),
        }
        Ok(())
    }

    pub fn add_pause(&mut self, delay: Duration) {
        if !delay.is_zero() {
            self.resume_time = self.resume_time.max(Some(Instant::now() + delay));
        }
    }
}

fn queue_append_result(output: &mut OutputQueue, (id, result): AppendResult) {
    let response = match result {
        Ok(AppendReply::Acknowledged(receipt)) => Response::Acknowledged(receipt),
        Ok(AppendReply::Saved { checkpoint, proof, later_peaks }) => Response::Saved { checkpoint, proof, later_peaks },
        Ok(AppendReply::Refused(refusal)) => Response::Refused(refusal),
        Err(error) => error.into(),
    };
    output.queue_response(id, &response);
}

fn get_cost(request: &Request) -> Duration {
    match request {
        Request::Append(signed, _) => costs::get_append_cost(signed.entry.blob.len()),
        Request::FreshRead { .. }
        | Request::Locate { .. }
        | Request::Checkpoint(_)
        | Request::ClaimPossession { .. } => REPLICATED_COST,
        Request::Read { .. }
        | Request::Subscribe { .. }
        | Request::Prove(_)
        | Request::GetPolicy(_)
        | Request::GetWriterKey(_) => READ_COST,
        Request::Sample(request) => costs::get_sample_cost(request),
        Request::Credit(_) | Request::Cancel | Request::Ping | Request::GetFetchCounters { .. } => CONTROL_COST,
    }
}

impl From<RequestError> for Response {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Refused(refusal) => Self::Refused(refusal),
            RequestError::Overloaded(overload) => Self::Overloaded(overload),
        }
    }
}
