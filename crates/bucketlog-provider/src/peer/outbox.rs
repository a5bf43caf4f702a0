//! The messages that wait to be sent on one link.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use borsh::BorshSerialize;
use bucketlog_protocol::Message;

use futures::{Stream, stream};
use parking_lot::Mutex;

/// Further messages are dropped while this many bytes wait. The protocol repeats what matters.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// A frame takes no further message once it has this many bytes or `MAX_FRAME_MESSAGES` messages.
const FULL_FRAME_BYTES: usize = 256 << 10;
pub(super) const MAX_FRAME_MESSAGES: usize = 1024;
/// Enough for the statements of any message.
const STATEMENT_BYTES: usize = 2 << 10;

/// What the caller of [`Outbox::queue_message`] must do for the message to be sent.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum QueueResult {
    Dropped,
    /// A flush that is already scheduled covers the message.
    Queued,
    NeedsFlush,
    /// A flush is needed later, unless the flush count has changed by then.
    NeedsLazyFlush {
        flush_count: u64,
    },
}

#[derive(Default)]
pub(crate) struct Outbox(Mutex<State>);

#[derive(Default)]
struct State {
    frames: VecDeque<Vec<u8>>,
    last_frame_message_count: usize,
    /// The length of the frame that was sent last, from which the next one's is estimated.
    sent_frame_bytes: usize,
    byte_count: usize,
    schedule: Schedule,
    flush_count: u64,
    is_closed: bool,
    waker: Option<Waker>,
}

/// What will send the queued frames.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Schedule {
    #[default]
    None,
    LazyFlush,
    Flush,
    /// The stream takes frames until none is left.
    Sending,
}

impl Outbox {
    pub fn queue_message(&self, message: &Message, is_urgent: bool) -> QueueResult {
        let state = &mut *self.0.lock();
        if state.is_closed || state.byte_count >= MAX_QUEUED_BYTES {
            return QueueResult::Dropped;
        }
        let is_frame_open = state.frames.back().is_some_and(|frame| frame.len() < FULL_FRAME_BYTES);
        if !is_frame_open || state.last_frame_message_count == MAX_FRAME_MESSAGES {
            state
                .frames
                .push_back(Vec::with_capacity(state.sent_frame_bytes.min(FULL_FRAME_BYTES) * 3 / 2 + STATEMENT_BYTES));
            state.last_frame_message_count = 0;
        }
        let frame = state.frames.back_mut().expect("a frame is open");
        let previous_length = frame.len();
        if let Message::Propose(offer) = message {
            // Growing by doubling would copy a large round twice.
            frame.reserve(offer.count_bytes() + STATEMENT_BYTES);
        }
        message.serialize(frame).expect("writing to a Vec cannot fail");
        state.byte_count += frame.len() - previous_length;
        state.last_frame_message_count += 1;
        match state.schedule {
            Schedule::None | Schedule::LazyFlush if is_urgent => {
                state.schedule = Schedule::Flush;
                QueueResult::NeedsFlush
            }
            Schedule::None => {
                state.schedule = Schedule::LazyFlush;
                QueueResult::NeedsLazyFlush { flush_count: state.flush_count }
            }
            _ => QueueResult::Queued,
        }
    }

    /// Flushes, with `frame` after the queued messages. It is dropped if the outbox is full.
    pub fn send_frame(&self, frame: Vec<u8>) {
        {
            let state = &mut *self.0.lock();
            if state.is_closed || state.byte_count >= MAX_QUEUED_BYTES {
                return;
            }
            state.byte_count += frame.len();
            state.frames.push_back(frame);
            // No message may be added to it.
            state.last_frame_message_count = MAX_FRAME_MESSAGES;
        }
        self.flush();
    }

    pub fn flush(&self) {
        self.wake_stream(|state| {
            state.schedule = Schedule::Sending;
            state.flush_count += 1;
        });
    }

    /// Flushes, with an empty frame if nothing is queued.
    pub fn send_keepalive(&self) {
        self.wake_stream(|state| {
            if state.frames.is_empty() {
                state.frames.push_back(Vec::new());
                state.last_frame_message_count = 0;
            }
            state.schedule = Schedule::Sending;
        });
    }

    pub fn get_flush_count(&self) -> u64 {
        self.0.lock().flush_count
    }

    pub fn is_closed(&self) -> bool {
        self.0.lock().is_closed
    }

    /// Discards the queued messages and ends the stream.
    pub fn close(&self) {
        self.wake_stream(|state| {
            state.is_closed = true;
            state.frames.clear();
        });
    }

    pub fn stream_frames(self: Arc<Self>) -> impl Stream<Item = Vec<u8>> {
        stream::poll_fn(move |context| self.poll_frame(context))
    }

    fn poll_frame(&self, context: &mut Context<'_>) -> Poll<Option<Vec<u8>>> {
        let state = &mut *self.0.lock();
        if state.is_closed {
            return Poll::Ready(None);
        }
        if state.schedule == Schedule::Sending {
            if let Some(frame) = state.frames.pop_front() {
                state.byte_count -= frame.len();
                state.sent_frame_bytes = frame.len();
                return Poll::Ready(Some(frame));
            }
            state.schedule = Schedule::None;
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn wake_stream(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.0.lock();
        update(&mut state);
        let waker = state.waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BucketId, encode};
    use futures::{FutureExt, StreamExt};

    use super::*;

    fn build_message(incarnation: u32) -> Message {
        Message::Recover { bucket: BucketId([0; 32]), incarnation }
    }

    #[test]
    fn lazy_message_travels_in_order_with_next_urgent_one() {
        let outbox = Arc::new(Outbox::default());
        let mut frames = outbox.clone().stream_frames();
        assert_eq!(outbox.queue_message(&build_message(1), false), QueueResult::NeedsLazyFlush { flush_count: 0 });
        assert_eq!(frames.next().now_or_never(), None);

        assert_eq!(outbox.queue_message(&build_message(2), true), QueueResult::NeedsFlush);
        assert_eq!(outbox.queue_message(&build_message(3), true), QueueResult::Queued);
        outbox.flush();
        assert_eq!(frames.next().now_or_never().unwrap().unwrap(), encode(&[1, 2, 3].map(build_message)));
        assert_eq!(frames.next().now_or_never(), None);
        assert_eq!(outbox.queue_message(&build_message(4), false), QueueResult::NeedsLazyFlush { flush_count: 1 });
    }

    #[test]
    fn separate_frame_takes_no_message() {
        let outbox = Arc::new(Outbox::default());
        outbox.queue_message(&build_message(1), false);
        outbox.send_frame(vec![7]);
        outbox.queue_message(&build_message(2), false);
        let frames: Vec<_> = outbox.stream_frames().take(3).collect().now_or_never().unwrap();
        assert_eq!(frames, [encode(&build_message(1)), vec![7], encode(&build_message(2))]);
    }

    #[test]
    fn full_outbox_drops_messages_until_it_drains() {
        let outbox = Arc::new(Outbox::default());
        let message = build_message(1);
        let message_bytes = encode(&message).len();
        let accepted_count = (0..).take_while(|_| outbox.queue_message(&message, true) != QueueResult::Dropped).count();
        assert_eq!(accepted_count, MAX_QUEUED_BYTES.div_ceil(message_bytes));

        outbox.flush();
        let frame = outbox.clone().stream_frames().next().now_or_never().unwrap().unwrap();
        assert_eq!(frame.len(), MAX_FRAME_MESSAGES * message_bytes);
        assert_eq!(outbox.queue_message(&message, true), QueueResult::Queued);
    }
}
