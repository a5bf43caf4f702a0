//! A shard's replies to appends, grouped by stream.
//!
//! A receipt waits briefly for a final reply, so that a prompt write costs one wake-up, packet and acknowledgement
//! instead of two. See journal/transport-cost.md.

use std::collections::VecDeque;
use std::time::Duration;

use bucketlog_protocol::RequestToken;
use bucketlog_protocol::api::AppendReply;
use bucketlog_rpc::provider::AppendResponse;
use foldhash::HashMap;
use tokio::time::Instant;

/// It is well below the 180 ms after which the SDK tries another primary.
const MAX_RECEIPT_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct ReplyQueue {
    /// The deadline and the unsent replies of each stream.
    streams: HashMap<u64, (Instant, Vec<AppendResponse>)>,
    /// The stream of each unsent final reply.
    due_stream_ids: Vec<u64>,
    /// The deadlines of `streams` in order, and some of those whose replies have been sent.
    deadlines: VecDeque<(Instant, u64)>,
}

impl ReplyQueue {
    pub fn add_reply(&mut self, token: RequestToken, reply: AppendReply, now: Instant) {
        let RequestToken { connection_id: stream_id, request_id } = token;
        if ({ static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("RECEIPT").map_or(1, |v| v.parse().unwrap())); *V }) == 0 || !matches!(reply, AppendReply::Acknowledged(_)) {
            self.due_stream_ids.push(stream_id);
        }
        let (_, responses) = self.streams.entry(stream_id).or_insert_with(|| {
            self.deadlines.push_back((now + MAX_RECEIPT_DELAY, stream_id));
            (now + MAX_RECEIPT_DELAY, Vec::with_capacity(2))
        });
        responses.push(AppendResponse { request_id, reply });
    }

    /// Passes all replies of each stream that has a final reply or has reached its deadline to `send`.
    pub fn send_due_replies(&mut self, now: Instant, mut send: impl FnMut(u64, Vec<AppendResponse>)) {
        for stream_id in self.due_stream_ids.drain(..) {
            self.streams.remove(&stream_id).into_iter().for_each(|(_, responses)| send(stream_id, responses));
        }
        while let Some(&(deadline, stream_id)) = self.deadlines.front() {
            if self.streams.get(&stream_id).is_some_and(|stream| stream.0 == deadline) {
                if deadline > now {
                    break;
                }
                self.streams.remove(&stream_id).into_iter().for_each(|(_, responses)| send(stream_id, responses));
            }
            self.deadlines.pop_front();
        }
    }

    /// Returns the time at which [`Self::send_due_replies`] must next be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadlines.front().map(|(deadline, _)| *deadline)
    }
}
