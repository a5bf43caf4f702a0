//! One device's connection. It reads requests only while it can send their responses and its address is within its rate.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use bucketlog_protocol::device::{IDLE_TIMEOUT_MS, Response};
use bucketlog_rpc::provider::AppendResponse;
use bucketlog_rpc::{DeviceSocket, SOCKET_BYTE_COST, SOCKET_READ_COST};
use futures::FutureExt;
use tokio::time::Instant;

use self::requests::Requests;
use crate::session::Session;
use crate::worker::{Connection, ConnectionContext, ReadState};

mod calls;
mod output;
mod requests;

/// Bounds the input that a paused connection holds.
const MAX_READ_BYTES: usize = 64 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_millis(IDLE_TIMEOUT_MS);
/// A connection that accepts no byte for this long is closed if other requests need the memory of its responses.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct DeviceConnection {
    device: DeviceSocket,
    requests: Requests,
    /// The plaintext that was not decoded before the connection paused.
    input: Vec<u8>,
    /// True if the latest visit could not read.
    is_paused: bool,
    /// The time of the latest input.
    activity_time: Instant,
    /// The next examination of whether the connection is idle or stalled.
    check_time: Instant,
}

impl DeviceConnection {
    pub fn new(session: Arc<Session>, device: DeviceSocket) -> Self {
        let now = Instant::now();
        let requests = Requests::new(session, &device, now);
        Self {
            device,
            requests,
            input: Vec::new(),
            is_paused: false,
            activity_time: now,
            check_time: now + IDLE_TIMEOUT,
        }
    }

    /// Decodes the held input, or else reads the socket once. Returns true if the socket may have further bytes.
    fn read_requests(&mut self, context: &mut ConnectionContext<'_>) -> io::Result<bool> {
        let Self { device, requests, input, .. } = self;
        if !input.is_empty() {
            *input = requests.decode_requests(&std::mem::take(input), context)?.into();
            return Ok(context.is_readable);
        }
        if !context.is_readable {
            return Ok(false);
        }
        let mut byte_count = 0;
        let has_more = device.socket.read_plaintext(MAX_READ_BYTES, |plaintext| {
            byte_count += plaintext.len() as u32;
            let is_paused = requests.resume_time.is_some();
            input.extend_from_slice(if is_paused {
                plaintext
            } else {
                requests.decode_requests(plaintext, context)?
            });
            Ok(())
        })?;
        self.activity_time = context.now;
        requests.add_pause(requests.call.budget.charge_work(SOCKET_READ_COST + SOCKET_BYTE_COST * byte_count));
        Ok(has_more)
    }

    /// Queues and sends the responses that are ready, until none is or the socket is full.
    fn send_responses(&mut self, context: &ConnectionContext<'_>) -> io::Result<()> {
        let requests = &mut self.requests;
        loop {
            requests.poll_responses(context.waker, context.now);
            let was_full = requests.output.is_full();
            let sent_ids = requests.output.write_responses(&mut self.device.socket, context.now)?;
            let is_resumed = requests.calls.resume_subscriptions(&sent_ids);
            if requests.output.is_writable() || (!is_resumed && was_full == requests.output.is_full()) {
                return Ok(());
            }
        }
    }

    /// Fails if the connection is idle or stalled.
    fn check_progress(&mut self, now: Instant) -> io::Result<()> {
        self.requests.release_idle_appends();
        let Requests { call, output, .. } = &self.requests;
        let is_stalled = output.is_blocked() && now >= output.progress_time() + STALL_TIMEOUT;
        self.check_time = self.activity_time.max(output.progress_time()) + IDLE_TIMEOUT;
        if now >= self.check_time || (is_stalled && call.budget.is_response_space_scarce()) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(())
    }
}

impl Connection for DeviceConnection {
    fn get_socket(&self) -> RawFd {
        self.device.socket.get_socket().as_raw_fd()
    }

    fn is_link(&self) -> bool {
        false
    }

    fn read_inputs(&mut self, context: &mut ConnectionContext<'_>) -> io::Result<ReadState> {
        if self.device.eviction.poll_unpin(&mut Context::from_waker(context.waker)).is_ready() {
            return Err(io::Error::other("another address needs the connection"));
        }
        self.is_paused = !self.requests.can_read(context.now);
        if self.is_paused {
            return Ok(ReadState::Paused);
        }
        let old_byte_count = self.requests.decoder.count_chunk_bytes();
        let has_more = self.read_requests(context)?;
        let chunk_byte_count = self.requests.decoder.count_chunk_bytes();
        if chunk_byte_count > old_byte_count {
            self.requests.output.queue_response(0, &Response::Received { chunk_byte_count });
        }
        // A read that needs its shard then takes part in this step.
        self.requests.poll_responses(context.waker, context.now);
        Ok(if has_more || !self.input.is_empty() { ReadState::Readable } else { ReadState::Drained })
    }

    fn handle_replies(&mut self, replies: Vec<AppendResponse>, _: Instant) {
        self.requests.add_replies(replies);
    }

    fn write_outputs(&mut self, context: &mut ConnectionContext<'_>) -> io::Result<()> {
        self.send_responses(context)?;
        let can_resume = self.requests.can_read(context.now) && std::mem::take(&mut self.is_paused);
        if can_resume || self.requests.output.is_writable() {
            context.waker.wake_by_ref();
        }
        if context.now >= self.check_time {
            self.check_progress(context.now)?;
        }
        if self.requests.output.is_blocked() {
            self.check_time = self.check_time.min(context.now + STALL_TIMEOUT);
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Instant> {
        Some(self.requests.resume_time.map_or(self.check_time, |time| time.min(self.check_time)))
    }
}
