//! The messages that wait to be sent on one link.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};

use bucketlog_protocol::{Message, Transmission};
use bucketlog_rpc::FrameWriter;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::messages::{MAX_FRAME_MESSAGES, encode_message};

/// Further messages are dropped while this many bytes wait. The protocol repeats what matters.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// A frame takes no further message once it has this many bytes or `MAX_FRAME_MESSAGES` messages.
const FULL_FRAME_BYTES: usize = 256 << 10;
/// A frame of at most this many bytes is copied into the previous one, which costs less than a write of its own.
const MAX_MERGED_BYTES: usize = 32 << 10;
/// A longer write takes more time than waking the link's task, which another thread can then run.
const MAX_DIRECT_BYTES: usize = 32 << 10;
/// Enough for the header and statements of a frequent message.
const STATEMENT_BYTES: usize = 1 << 10;

/// What the caller of [`Outbox::queue_messages`] must do for the messages to be sent.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum QueueResult {
    /// The last `message_count` messages did not fit. The others need a flush.
    Dropped {
        message_count: usize,
    },
    /// A flush that is already scheduled covers the messages.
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
struct Frame {
    bytes: Vec<u8>,
    /// Those of its messages, each with the time at which it was queued.
    transmissions: Vec<(Transmission, Instant)>,
}

#[derive(Default)]
struct State {
    frames: VecDeque<Frame>,
    /// The transmissions of the frame that is being written.
    current_transmissions: Vec<(Transmission, Instant)>,
    last_frame_message_count: usize,
    byte_count: usize,
    schedule: Schedule,
    flush_count: u64,
    is_closed: bool,
    waker: Option<Waker>,
    /// The link's task owns it, so that the socket closes with that task.
    writer: Weak<Mutex<FrameWriter>>,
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
    /// Encodes `messages` outside the lock, which all shards share.
    pub fn queue_messages(
        &self,
        mut messages: &mut [(&Message, Option<Transmission>)],
        is_urgent: bool,
    ) -> QueueResult {
        while !messages.is_empty() {
            let (frame, message_count) = encode_frame(messages);
            messages = &mut messages[message_count..];
            if !self.0.lock().add_frame(frame, message_count) {
                return QueueResult::Dropped { message_count: message_count + messages.len() };
            }
        }
        let state = &mut *self.0.lock();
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
        // It counts as full, because no message may be added to it.
        if self.0.lock().add_frame(Frame { bytes: frame, transmissions: Vec::new() }, MAX_FRAME_MESSAGES) {
            self.flush();
        }
    }

    /// Sends the queued frames. If they are short and the link is idle, the caller writes them instead of waking its task.
    pub fn flush(&self) {
        let mut state = self.0.lock();
        (state.schedule, state.flush_count) = (Schedule::Sending, state.flush_count + 1);
        // Without a waker, another thread is sending or the socket is full, and the frames follow the earlier ones.
        let Some(waker) = state.waker.take() else { return };
        let writer = state.writer.upgrade().filter(|_| state.byte_count <= MAX_DIRECT_BYTES);
        drop(state);
        let is_handled = writer
            .as_ref()
            .and_then(|writer| writer.try_lock())
            .is_some_and(|mut writer| self.poll_send(&mut writer, &mut Context::from_waker(&waker)).is_pending());
        if !is_handled {
            waker.wake();
        }
    }

    /// Flushes, with an empty frame if nothing is queued.
    pub fn send_keepalive(&self) {
        self.wake_stream(|state| {
            if state.frames.is_empty() {
                state.frames.push_back(Frame::default());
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
            state.current_transmissions.clear();
        });
    }

    /// Sends the frames that [`Self::flush`] has left. It completes once the outbox is closed or the link has failed.
    pub async fn send_frames(&self, writer: FrameWriter) -> io::Result<()> {
        let writer = Arc::new(Mutex::new(writer));
        self.0.lock().writer = Arc::downgrade(&writer);
        poll_fn(|context| self.poll_send(&mut writer.lock(), context)).await
    }

    fn poll_send(&self, writer: &mut FrameWriter, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(writer.poll_flush(context))?;
            let Some(frame) = ready!(self.poll_frame(context)) else { return Poll::Ready(Ok(())) };
            writer.queue_frame(&frame)?;
        }
    }

    /// Returns the next frame. The socket must have accepted the previous one.
    fn poll_frame(&self, context: &mut Context<'_>) -> Poll<Option<Vec<u8>>> {
        let state = &mut *self.0.lock();
        for (transmission, start_time) in state.current_transmissions.drain(..) {
            transmission.record_end(start_time.elapsed().as_micros() as u64);
        }
        if state.is_closed {
            return Poll::Ready(None);
        }
        if state.schedule == Schedule::Sending {
            if let Some(frame) = state.frames.pop_front() {
                state.byte_count -= frame.bytes.len();
                state.current_transmissions = frame.transmissions;
                return Poll::Ready(Some(frame.bytes));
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

impl State {
    /// Returns false if the outbox is closed or full.
    fn add_frame(&mut self, frame: Frame, message_count: usize) -> bool {
        if self.is_closed || self.byte_count >= MAX_QUEUED_BYTES {
            return false;
        }
        self.byte_count += frame.bytes.len();
        self.last_frame_message_count += message_count;
        let is_mergeable = frame.bytes.len() <= MAX_MERGED_BYTES && self.last_frame_message_count <= MAX_FRAME_MESSAGES;
        if let Some(last_frame) =
            self.frames.back_mut().filter(|last| is_mergeable && last.bytes.len() < FULL_FRAME_BYTES)
        {
            last_frame.bytes.extend_from_slice(&frame.bytes);
            last_frame.transmissions.extend(frame.transmissions);
        } else {
            self.frames.push_back(frame);
            self.last_frame_message_count = message_count;
        }
        true
    }
}

/// Returns a frame with the first of `messages`, and their number.
fn encode_frame(messages: &mut [(&Message, Option<Transmission>)]) -> (Frame, usize) {
    let (mut capacity, mut message_count) = (0, 0);
    for (message, _) in messages.iter().take(MAX_FRAME_MESSAGES) {
        (capacity, message_count) = (capacity + STATEMENT_BYTES + message.count_entry_bytes(), message_count + 1);
        if capacity >= FULL_FRAME_BYTES {
            break;
        }
    }
    let (mut frame, now) = (Frame { bytes: Vec::with_capacity(capacity), transmissions: Vec::new() }, Instant::now());
    for (message, transmission) in &mut messages[..message_count] {
        encode_message(message, &mut frame.bytes);
        frame.transmissions.extend(transmission.take().map(|transmission| (transmission, now)));
    }
    (frame, message_count)
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::BucketId;
    use futures::{FutureExt, StreamExt};

    use super::*;

    impl Outbox {
        fn stream_frames(self: Arc<Self>) -> impl futures::Stream<Item = Vec<u8>> {
            futures::stream::poll_fn(move |context| self.poll_frame(context))
        }
    }

    fn build_message(incarnation: u32) -> Message {
        Message::Recover { bucket: BucketId([0; 32]), incarnation }
    }

    fn build_frame(incarnations: &[u32]) -> Vec<u8> {
        let mut frame = Vec::new();
        incarnations.iter().for_each(|incarnation| encode_message(&build_message(*incarnation), &mut frame));
        frame
    }

    #[test]
    fn long_list_is_divided_into_frames_in_order() {
        let (outbox, incarnations) = (Arc::new(Outbox::default()), Vec::from_iter(0..=MAX_FRAME_MESSAGES as u32));
        let messages = Vec::from_iter(incarnations.iter().copied().map(build_message));
        assert_eq!(
            outbox.queue_messages(&mut Vec::from_iter(messages.iter().map(|message| (message, None))), true),
            QueueResult::NeedsFlush
        );
        outbox.flush();
        let frames: Vec<_> = outbox.stream_frames().take(2).collect().now_or_never().unwrap();
        assert_eq!(frames, Vec::from_iter(incarnations.chunks(MAX_FRAME_MESSAGES).map(build_frame)));
    }

    #[test]
    fn lazy_message_travels_in_order_with_next_urgent_one() {
        let outbox = Arc::new(Outbox::default());
        let mut frames = outbox.clone().stream_frames();
        assert_eq!(
            outbox.queue_messages(&mut [(&build_message(1), None)], false),
            QueueResult::NeedsLazyFlush { flush_count: 0 }
        );
        assert_eq!(frames.next().now_or_never(), None);

        assert_eq!(outbox.queue_messages(&mut [(&build_message(2), None)], true), QueueResult::NeedsFlush);
        assert_eq!(outbox.queue_messages(&mut [(&build_message(3), None)], true), QueueResult::Queued);
        outbox.flush();
        assert_eq!(frames.next().now_or_never().unwrap().unwrap(), build_frame(&[1, 2, 3]));
        assert_eq!(frames.next().now_or_never(), None);
        assert_eq!(
            outbox.queue_messages(&mut [(&build_message(4), None)], false),
            QueueResult::NeedsLazyFlush { flush_count: 1 }
        );
    }

    #[test]
    fn separate_frame_takes_no_message() {
        let outbox = Arc::new(Outbox::default());
        outbox.queue_messages(&mut [(&build_message(1), None)], false);
        outbox.send_frame(vec![7]);
        outbox.queue_messages(&mut [(&build_message(2), None)], false);
        let frames: Vec<_> = outbox.stream_frames().take(3).collect().now_or_never().unwrap();
        assert_eq!(frames, [build_frame(&[1]), vec![7], build_frame(&[2])]);
    }

    #[test]
    fn full_outbox_drops_messages_until_it_drains() {
        let outbox = Arc::new(Outbox::default());
        let message = build_message(1);
        let message_bytes = build_frame(&[1]).len();
        let accepted_count = (0..)
            .take_while(|_| {
                outbox.queue_messages(&mut [(&message, None)], true) != QueueResult::Dropped { message_count: 1 }
            })
            .count();
        assert_eq!(accepted_count, MAX_QUEUED_BYTES.div_ceil(message_bytes));

        outbox.flush();
        let frame = outbox.clone().stream_frames().next().now_or_never().unwrap().unwrap();
        assert_eq!(frame.len(), MAX_FRAME_MESSAGES * message_bytes);
        assert_eq!(outbox.queue_messages(&mut [(&message, None)], true), QueueResult::Queued);
    }
}
