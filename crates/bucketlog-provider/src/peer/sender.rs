//! Sends a step's messages, with one flush per peer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_protocol::Output;
use tokio::time::Instant;

use super::Outbox;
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

pub(crate) struct MessageSender {
    session: Arc<Session>,
    /// In deadline order.
    lazy_flushes: VecDeque<LazyFlush>,
}

impl MessageSender {
    pub fn new(session: Arc<Session>) -> Self {
        Self { session, lazy_flushes: VecDeque::new() }
    }

    /// Sends the messages among `outputs`, and the earlier ones that are due.
    pub fn send_messages<'a>(&mut self, outputs: impl Iterator<Item = &'a mut Output>, now: Instant) {
        self.queue_messages(outputs, now);
        while let Some(lazy) = self.lazy_flushes.front() {
            if lazy.outbox.get_flush_count() == lazy.flush_count {
                if lazy.deadline > now + LAZY_SLACK {
                    break;
                }
                lazy.outbox.flush();
            }
            self.lazy_flushes.pop_front();
        }
    }

    /// Returns the time at which `send_messages` must next be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.lazy_flushes.front().map(|lazy| lazy.deadline)
    }

    fn queue_messages<'a>(&mut self, outputs: impl Iterator<Item = &'a mut Output>, now: Instant) {
        let mut sends = Vec::from_iter(outputs.filter_map(|output| match output {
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
            let messages = group.iter_mut().map(|(_, message, transmission, _)| (*message, transmission.take()));
            if let dropped_count @ 1.. = outbox.queue_messages(messages) {
                self.session.counters.dropped_messages.add(dropped_count);
            }
            if is_urgent {
                outbox.flush();
            } else if let Some(flush_count) = outbox.schedule_lazy_flush() {
                self.lazy_flushes.push_back(LazyFlush { deadline: now + LAZY_DELAY, outbox, flush_count });
            }
        }
    }
}
