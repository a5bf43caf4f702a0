//! Carries out a step's outputs, with one flush per peer and per append stream.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_protocol::Output;
use tokio::time::Instant;

use crate::peer::{self, Outbox, QueueResult};
use crate::service::ReplyQueue;
use crate::session::Session;

/// How long a message that is not urgent waits for other traffic to its peer.
const LAZY_DELAY: Duration = Duration::from_millis(25);
/// A step also flushes the messages that are due this soon, which saves a wake-up.
const LAZY_SLACK: Duration = Duration::from_millis(5);

/// A flush that is unnecessary if `outbox` is flushed for another reason first.
struct LazyFlush {
    deadline: Instant,
    outbox: Arc<Outbox>,
    flush_count: u64,
}

pub(super) struct Dispatcher {
    session: Arc<Session>,
    /// In deadline order.
    lazy_flushes: VecDeque<LazyFlush>,
    replies: ReplyQueue,
}

impl Dispatcher {
    pub fn new(session: Arc<Session>) -> Self {
        Self { session, lazy_flushes: VecDeque::new(), replies: ReplyQueue::default() }
    }

    pub fn dispatch_outputs(&mut self, outputs: &mut Vec<Output>, now: Instant) {
        self.send_messages(outputs, now);
        for output in outputs.drain(..) {
            match output {
                Output::Reply { token, reply } => self.replies.add_reply(token, reply, now),
                Output::RoundReached { token, result } => self.session.clients.finish_round_wait(token, result),
                Output::Relay(output) => self.session.clients.handle_relay_output(output),
                Output::Send { .. } => {}
                Output::Fetch { peer, request, missing_bytes } => {
                    peer::start_fetch(&self.session, peer, request, missing_bytes)
                }
                Output::CancelFetch { peer, request } => peer::cancel_fetch(&self.session, &peer, &request),
                Output::Submit(submission) => self.session.submissions.add_submission(*submission),
                Output::Migrate(step) => drop(self.session.migration_steps.try_send(step)),
                Output::Claim(claim) => drop(self.session.claims.try_send(claim)),
                Output::Locate(bucket) => crate::ledger::locate_bucket(&self.session, bucket),
                Output::Committed { bucket } => self.session.clients.subscriptions.notify_subscribers(&bucket),
            }
        }
        while let Some(lazy) = self.lazy_flushes.front() {
            if lazy.outbox.get_flush_count() == lazy.flush_count {
                if lazy.deadline > now + LAZY_SLACK {
                    break;
                }
                lazy.outbox.flush();
            }
            self.lazy_flushes.pop_front();
        }
        self.replies
            .send_due_replies(now, |stream_id, responses| self.session.clients.send_responses(stream_id, responses));
    }

    /// Returns the time at which `dispatch_outputs` must next be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.lazy_flushes.front().map(|lazy| lazy.deadline).into_iter().chain(self.replies.get_deadline()).min()
    }

    fn send_messages(&mut self, outputs: &mut [Output], now: Instant) {
        let mut sends = Vec::with_capacity(outputs.len());
        sends.extend(outputs.iter_mut().filter_map(|output| match output {
            Output::Send { peer, message, is_urgent, transmission } => {
                Some((&*peer, &*message, transmission, *is_urgent))
            }
            _ => None,
        }));
        // The sort is stable, so each peer's messages keep their order.
        sends.sort_by_key(|(peer, ..)| *peer);
        for group in sends.chunk_by_mut(|left, right| left.0 == right.0) {
            let is_urgent = group.iter().any(|(.., is_urgent)| *is_urgent);
            let Some(outbox) = self.session.peers.get_outbox(group[0].0) else {
                self.session.counters.dropped_messages.add(group.len());
                continue;
            };
            let mut messages =
                Vec::from_iter(group.iter_mut().map(|(_, message, transmission, _)| (*message, transmission.take())));
            match outbox.queue_messages(&mut messages, is_urgent) {
                QueueResult::Dropped { message_count } => {
                    self.session.counters.dropped_messages.add(message_count);
                    outbox.flush();
                }
                QueueResult::Queued => {}
                QueueResult::NeedsFlush => outbox.flush(),
                QueueResult::NeedsLazyFlush { flush_count } => {
                    self.lazy_flushes.push_back(LazyFlush { deadline: now + LAZY_DELAY, outbox, flush_count });
                }
            }
        }
    }
}
