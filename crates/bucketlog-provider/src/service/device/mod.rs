//! One device's connection. It reads requests only while it can send their responses and its address is within its rate.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bucketlog_protocol::Input;
use bucketlog_protocol::api::{AppendReply, Refusal};
use bucketlog_protocol::device::{
    Decoded, FrameDecoder, IDLE_TIMEOUT_MS, MAX_REQUEST_BYTES, MAX_WHOLE_MESSAGE_BYTES, OverloadCause, Request,
    Response,
};
use bucketlog_rpc::provider::AppendRequest;
use bucketlog_rpc::{ConnectionBudget, Permit, SOCKET_BYTE_COST, SOCKET_READ_COST, TlsSocket};
use bytes::BytesMut;
use tokio::time::{Instant, Sleep, sleep};

use self::calls::Calls;
use self::output::OutputQueue;
use super::RequestError;
use super::append::{AppendResult, Appends};
use super::costs::{self, CONTROL_COST, READ_COST, REPLICATED_COST};
use super::read::ReadCall;
use crate::session::Session;

mod calls;
mod output;

/// Bounds the input that a paused connection holds.
const MAX_READ_BYTES: usize = 64 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_millis(IDLE_TIMEOUT_MS);
/// A connection that accepts no byte for this long is closed if other requests need the memory of its responses.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn serve_connection(
    session: Arc<Session>,
    stream: TlsSocket,
    budget: ConnectionBudget,
) -> impl Future<Output = ()> {
    let now = Instant::now();
    // Boxed, because the task would otherwise hold one copy for each level of futures that it is moved through.
    let mut connection = Box::new(Connection {
        stream,
        decoder: FrameDecoder::new(MAX_REQUEST_BYTES),
        input: BytesMut::new(),
        resume_time: None,
        activity_time: now,
        uploads: Vec::new(),
        appends: None,
        checkpoints: Vec::new(),
        calls: Calls::default(),
        output: OutputQueue::new(now),
        call: ReadCall { session, session_key: None, budget },
    });
    async move {
        let Err(error) = connection.serve_requests().await;
        tracing::trace!(%error, "a device's connection ended");
    }
}

struct Connection {
    call: ReadCall,
    stream: TlsSocket,
    decoder: FrameDecoder,
    /// The plaintext that was not decoded before the connection paused.
    input: BytesMut,
    /// The time until which no request is decoded, because the address is above its rate.
    resume_time: Option<Instant>,
    /// The time of the latest input.
    activity_time: Instant,
    /// The IDs and memory of the chunked requests that are arriving.
    uploads: Vec<(u64, Permit)>,
    /// `None` before the first append, and again after an idle period.
    appends: Option<Box<Appends>>,
    /// Supplied checkpoints that the shards do not have yet.
    checkpoints: Vec<Input>,
    calls: Calls,
    output: OutputQueue,
}

impl Connection {
    async fn serve_requests(&mut self) -> io::Result<std::convert::Infallible> {
        let mut timer = pin!(sleep(IDLE_TIMEOUT));
        loop {
            poll_fn(|context| self.poll_input(context, timer.as_mut())).await?;
            self.decode_requests()?;
            if let Some(appends) = &mut self.appends {
                appends.send_inputs().await;
            }
            self.call.session.shards.send_inputs(std::mem::take(&mut self.checkpoints), 0).await;
        }
    }

    /// Sends responses until `input` can be decoded.
    fn poll_input(&mut self, context: &mut Context<'_>, mut timer: Pin<&mut Sleep>) -> Poll<io::Result<()>> {
        loop {
            self.send_responses(context)?;
            if self.resume_time.is_none() && !self.output.is_full() {
                if !self.input.is_empty() {
                    return Poll::Ready(Ok(()));
                }
                if self.stream.poll_read(context, &mut self.input, MAX_READ_BYTES)?.is_ready() {
                    self.activity_time = Instant::now();
                    self.add_pause(
                        self.call.budget.charge_work(SOCKET_READ_COST + SOCKET_BYTE_COST * self.input.len() as u32),
                    );
                    return Poll::Ready(Ok(()));
                }
            }
            // A timer that is too early stays set, which costs less than moving it after each request.
            let stall_check_time = self.output.is_blocked().then(|| Instant::now() + STALL_TIMEOUT);
            let deadline = self.resume_time.into_iter().chain(stall_check_time).min();
            if let Some(deadline) = deadline.filter(|deadline| *deadline < timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            ready!(timer.as_mut().poll(context));
            timer.as_mut().reset(self.handle_timer()?);
        }
    }

    /// Queues and sends the responses that are ready, until none is or the socket is full.
    fn send_responses(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        loop {
            while !self.output.is_full()
                && let Some(Poll::Ready(results)) = self.appends.as_mut().map(|appends| appends.poll_results(context))
            {
                results.into_iter().for_each(|result| self.queue_append_result(result));
            }
            while !self.output.is_full() && self.calls.poll_response(context, &mut self.output).is_ready() {}
            let was_full = self.output.is_full();
            let sent_ids = self.output.write_responses(context, &mut self.stream)?;
            let is_resumed = self.calls.resume_subscriptions(&sent_ids);
            if !is_resumed && was_full == self.output.is_full() {
                return Ok(());
            }
        }
    }

    /// Returns the time at which the connection becomes idle.
    fn handle_timer(&mut self) -> io::Result<Instant> {
        let (now, write_time) = (Instant::now(), self.output.progress_time());
        self.resume_time.take_if(|time| *time <= now);
        self.appends.take_if(|appends| appends.is_empty());
        let is_stalled = self.output.is_blocked() && now >= write_time + STALL_TIMEOUT;
        let idle_time = self.activity_time.max(write_time) + IDLE_TIMEOUT;
        if now >= idle_time || (is_stalled && self.call.budget.is_response_space_scarce()) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(idle_time)
    }

    /// Decodes `input` until the connection pauses. The first request is always handled, so that an occasional one
    /// does not wait for other connections of its address.
    fn decode_requests(&mut self) -> io::Result<()> {
        let (input, old_byte_count) = (std::mem::take(&mut self.input), self.decoder.count_chunk_bytes());
        let (mut remaining, now) = (&input[..], Instant::now());
        while let Some(decoded) = self.decoder.decode_next(&mut remaining).map_err(io::Error::other)? {
            match decoded {
                Decoded::Message { id, message } => self.handle_request(id, message, now)?,
                Decoded::Started { id, length } => self.start_upload(id, length, now),
                Decoded::Progress { .. } => continue,
                Decoded::Aborted { id } => self.uploads.retain(|(upload_id, _)| *upload_id != id),
            }
            if self.resume_time.is_some() {
                break;
            }
        }
        self.input = remaining.into();
        let chunk_byte_count = self.decoder.count_chunk_bytes();
        if chunk_byte_count > old_byte_count {
            self.output.queue_response(0, &Response::Received { chunk_byte_count });
        }
        Ok(())
    }

    fn start_upload(&mut self, id: u64, length: usize, now: Instant) {
        self.add_pause(self.call.budget.charge_work(CONTROL_COST));
        let ReadCall { session, budget, .. } = &self.call;
        let result = match session.clients.append_limiter.check_upload(budget.source(), length, now) {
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

    fn handle_request(&mut self, id: u64, request: Request, now: Instant) -> io::Result<()> {
        let is_chunked = self.uploads.extract_if(.., |(upload_id, _)| *upload_id == id).count() > 0;
        if is_chunked && !matches!(request, Request::Append(_)) {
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
            Request::Append(entry) => {
                return self.start_append(AppendRequest { request_id: id, entry, is_takeover: false }, now);
            }
            Request::Checkpoint(signed) => self.checkpoints.push(Input::Checkpoint(signed)),
            Request::Ping => self.output.queue_response(id, &Response::Pong),
            request => return self.calls.handle_request(&self.call, id, request, &mut self.output),
        }
        Ok(())
    }

    fn start_append(&mut self, request: AppendRequest, now: Instant) -> io::Result<()> {
        let ReadCall { session, budget, .. } = &self.call;
        let appends = self.appends.get_or_insert_with(|| Box::new(Appends::new(session.clone(), budget.clone())));
        let request_id = request.request_id;
        if appends.has_conflict(&request) {
            return Err(io::Error::other(format!("request ID {request_id} is in use")));
        }
        if let Err(error) = appends.admit_append(request, now) {
            self.queue_append_result((request_id, Err(error)));
        }
        Ok(())
    }

    fn queue_append_result(&mut self, (id, result): AppendResult) {
        let response = match result {
            Ok(AppendReply::Acknowledged(receipt)) => Response::Acknowledged(receipt),
            Ok(AppendReply::Saved { checkpoint, proof, later_peaks }) => {
                Response::Saved { checkpoint, proof, later_peaks }
            }
            Ok(AppendReply::Refused(refusal)) => Response::Refused(refusal),
            Err(error) => error.into(),
        };
        self.output.queue_response(id, &response);
    }

    fn add_pause(&mut self, delay: Duration) {
        if !delay.is_zero() {
            self.resume_time = self.resume_time.max(Some(Instant::now() + delay));
        }
    }
}

fn get_cost(request: &Request) -> Duration {
    match request {
        Request::Append(signed) => costs::get_append_cost(signed.entry.blob.len()),
        Request::FreshRead { .. }
        | Request::Locate { .. }
        | Request::Checkpoint(_)
        | Request::ClaimPossession { .. } => REPLICATED_COST,
        Request::Read { .. } | Request::Subscribe { .. } | Request::Prove(_) | Request::GetPolicy(_) => READ_COST,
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
