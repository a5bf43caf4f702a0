//! The part of a link that all threads share: its queues and its socket.
//!
//! A thread that flushes also encrypts and writes, unless another has the socket. That one then does it, so no sender waits.

use std::io::{self, IoSlice};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::task::Waker;

use bucketlog_protocol::link_frames::{FrameBatch, LinkEncoder};
use bucketlog_protocol::{Message, Transmission};
use bucketlog_rpc::{LinkStream, TlsSocket};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tokio::time::Instant;

/// The entry bytes of one write. They double while the socket accepts them, so a slow link has few bytes that a vote cannot
/// overtake, and a fast one needs few system calls.
const MIN_WRITE_BYTES: usize = 16 << 10;
const MAX_WRITE_BYTES: usize = 256 << 10;

pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    /// `None` once the link's connection has ended. Its lock precedes that of `queue`.
    socket: Mutex<Option<Socket>>,
    /// Tells the thread that has `socket` to write after releasing it.
    needs_write: AtomicBool,
    is_closed: AtomicBool,
    /// See [`bucketlog_rpc::LinkStream::has_previous_version`].
    has_previous_version: bool,
    /// That of the link's connection.
    waker: OnceLock<Waker>,
    clock_origin: Instant,
}

#[derive(Default)]
struct Queue {
    encoder: LinkEncoder,
    /// True from a flush until the socket has accepted every frame.
    is_sending: bool,
    /// True if a frame was flushed, or a message queued, since the last [`Outbox::take_activity`].
    has_flushed: bool,
    has_message: bool,
}

struct Socket {
    tls: TlsSocket,
    /// The latest batch, until the kernel has all of it.
    batch: FrameBatch,
    write_bytes: usize,
}

impl Outbox {
    pub fn new(stream: LinkStream) -> io::Result<Self> {
        let (has_previous_version, tls) = (stream.has_previous_version(), stream.into_socket()?);
        Ok(Self {
            has_previous_version,
            queue: Mutex::default(),
            socket: Mutex::new(Some(Socket { tls, batch: FrameBatch::default(), write_bytes: MIN_WRITE_BYTES })),
            needs_write: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
            waker: OnceLock::new(),
            clock_origin: Instant::now(),
        })
    }

    /// Queues `messages` for the next flush, and returns how many were dropped.
    pub fn queue_messages<'a>(&self, messages: impl Iterator<Item = (&'a Message, Option<Transmission>)>) -> usize {
        let (now_us, mut queue) = (self.get_time_us(), self.queue.lock());
        let is_open = !self.is_closed();
        queue.has_message = true;
        let push = |(message, transmission)| is_open && queue.encoder.push_message(message, transmission, now_us);
        let is_supported = |(message, _): &(&Message, _)| {
            !self.has_previous_version
                || !matches!(
                    message,
                    Message::ReportStraggler { .. }
                        | Message::Defer { .. }
                        | Message::ReportInactive { .. }
                        | Message::ConfirmForwards { .. }
                )
        };
        messages.filter(is_supported).map(push).filter(|is_queued| !is_queued).count()
    }

    /// Sends `notice`, which has at most 64 KiB, ahead of all entries. It is dropped if the link's queue is full.
    pub fn send_frame(&self, notice: Vec<u8>) {
        self.queue.lock().encoder.push_notice(&notice);
        self.flush();
    }

    /// Sends the `notices` of a tick, which do not count as activity.
    pub fn send_keepalive(&self, notices: impl Iterator<Item = Vec<u8>>) {
        let mut queue = self.queue.lock();
        notices.for_each(|notice| _ = queue.encoder.push_notice(&notice));
        self.start_sending(queue);
    }

    pub fn flush(&self) {
        let mut queue = self.queue.lock();
        queue.has_flushed = true;
        self.start_sending(queue);
    }

    fn start_sending(&self, mut queue: MutexGuard<'_, Queue>) {
        queue.is_sending = true;
        drop(queue);
        self.needs_write.store(true, Ordering::Relaxed);
        self.write_batches();
    }

    /// Continues a flush that a full socket has interrupted.
    pub fn resume_flush(&self) {
        if self.queue.lock().is_sending {
            self.needs_write.store(true, Ordering::Relaxed);
            self.write_batches();
        }
    }

    /// Like [`TlsSocket::read_plaintext`].
    pub fn read_plaintext(&self, max_bytes: usize, consume: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<bool> {
        let result = self.socket.lock().as_mut().map(|socket| socket.tls.read_plaintext(max_bytes, consume));
        self.write_batches();
        result.unwrap_or(Ok(false))
    }

    /// Returns whether any frame, and whether a protocol message, was sent since the previous call.
    pub fn take_activity(&self) -> (bool, bool) {
        let queue = &mut *self.queue.lock();
        (std::mem::take(&mut queue.has_flushed), std::mem::take(&mut queue.has_message))
    }

    pub fn release_buffers(&self) {
        self.queue.lock().encoder.release_buffers();
    }

    /// Fails if the outbox is closed. Otherwise [`Self::close`] will wake `waker`.
    pub fn check_open(&self, waker: &Waker) -> io::Result<()> {
        if self.waker.get().is_none() {
            // The lock orders this with `close`.
            let _queue = self.queue.lock();
            self.waker.get_or_init(|| waker.clone());
        }
        if self.is_closed() { Err(io::Error::other("the link was replaced, or a write failed")) } else { Ok(()) }
    }

    /// Discards the queued messages, and makes the link's connection end.
    pub fn close(&self) {
        let mut queue = self.queue.lock();
        self.is_closed.store(true, Ordering::Relaxed);
        queue.encoder = LinkEncoder::default();
        drop(queue);
        self.waker.get().into_iter().for_each(Waker::wake_by_ref);
    }

    /// Closes the socket, although other threads may still have this outbox.
    pub fn close_socket(&self) {
        self.close();
        self.socket.lock().take();
    }

    fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    fn get_time_us(&self) -> u64 {
        self.clock_origin.elapsed().as_micros() as u64
    }

    /// Writes while that is needed and no other thread has the socket. Each batch releases it, so that reads get their turn.
    fn write_batches(&self) {
        loop {
            // A thread that finds the socket locked has set `needs_write` before the holder examines it.
            fence(Ordering::SeqCst);
            if !self.needs_write.load(Ordering::Relaxed) {
                return;
            }
            let Some(mut guard) = self.socket.try_lock() else { return };
            let Some(socket) = guard.as_mut() else { return };
            self.needs_write.swap(false, Ordering::SeqCst);
            match self.write_batch(socket) {
                Ok(true) => self.needs_write.store(true, Ordering::Relaxed),
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%error, "cannot write to a link");
                    return self.close();
                }
            }
        }
    }

    /// Returns true if frames are left and the socket may accept them.
    fn write_batch(&self, socket: &mut Socket) -> io::Result<bool> {
        if !self.finish_batch(socket)? {
            return Ok(false);
        }
        self.queue.lock().encoder.fill_batch(&mut socket.batch, socket.write_bytes);
        let parts = socket.batch.take_parts();
        socket
            .tls
            .write_plaintext(&SmallVec::<[_; 32]>::from_iter(parts.as_slice().iter().map(|part| IoSlice::new(part))))?;
        drop(parts);
        if !self.finish_batch(socket)? {
            return Ok(false);
        }
        let mut queue = self.queue.lock();
        queue.is_sending = !queue.encoder.is_empty();
        if queue.is_sending {
            socket.write_bytes = MAX_WRITE_BYTES.min(2 * socket.write_bytes);
        }
        Ok(queue.is_sending)
    }

    /// Returns true once the kernel has the latest batch.
    fn finish_batch(&self, socket: &mut Socket) -> io::Result<bool> {
        let is_flushed = socket.tls.flush()?;
        match is_flushed {
            true => socket.batch.record_end(|| self.get_time_us()),
            false => socket.write_bytes = MIN_WRITE_BYTES,
        }
        Ok(is_flushed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use bucketlog_proof::{BucketId, Digest, NetworkId};
    use bucketlog_protocol::link_frames::{LinkDecoder, LinkEvent};
    use bucketlog_rpc::{
        Admission, AdmissionConfig, ConnectionHandler, LinkStream, Routes, TlsIdentity, bind_listener, serve_callers,
    };
    use tokio::sync::mpsc;

    use super::*;

    const BUCKET: BucketId = BucketId([0; 32]);

    struct LinkCollector(mpsc::UnboundedSender<LinkStream>);

    impl ConnectionHandler for LinkCollector {
        fn accept_link(self: Arc<Self>, link: LinkStream) {
            self.0.send(link).ok();
        }
    }

    /// Returns the two ends of a link.
    async fn create_link() -> [Outbox; 2] {
        let identity = TlsIdentity::generate(NetworkId([0; 32]));
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, (sender, mut receiver)) = (listener.local_addr().unwrap().to_string(), mpsc::unbounded_channel());
        let (admission, handler) = (Admission::new(&AdmissionConfig::default(), 1), Arc::new(LinkCollector(sender)));
        let connect =
            async { tokio::join!(LinkStream::connect(&identity, &address, identity.public_key()), receiver.recv()) };
        tokio::select! {
            (dialed, accepted) = connect => [dialed.ok(), accepted].map(|link| Outbox::new(link.unwrap()).unwrap()),
            never = serve_callers(&listener, &identity, Routes::default(), admission, handler) => match never {},
        }
    }

    /// Reads `count` messages, and calls `on_empty_socket` between attempts.
    fn receive_messages(receiver: &Outbox, count: usize, on_empty_socket: impl Fn()) -> Vec<Message> {
        let (mut decoder, mut messages, deadline) =
            (LinkDecoder::default(), Vec::new(), Instant::now() + Duration::from_secs(60));
        while messages.len() < count {
            assert!(Instant::now() < deadline, "{} of {count} messages have arrived", messages.len());
            let has_more = receiver.read_plaintext(1 << 20, |mut bytes| {
                while let Some(LinkEvent::Message(message)) = decoder.decode_next(&mut bytes).unwrap() {
                    messages.push(message);
                }
                Ok(())
            });
            if !has_more.unwrap() {
                on_empty_socket();
            }
        }
        messages
    }

    #[tokio::test]
    async fn queued_message_waits_for_the_next_flush() {
        let [sender, receiver] = create_link().await;
        let messages = [1, 2, 3].map(|nonce| Message::Grant { bucket: BUCKET, nonce });
        sender.queue_messages(messages[..2].iter().map(|message| (message, None)));
        sender.resume_flush();
        assert!(!sender.queue.lock().encoder.is_empty());
        sender.queue_messages([(&messages[2], None)].into_iter());
        sender.flush();
        assert_eq!(receive_messages(&receiver, 3, std::thread::yield_now), messages);
    }

    #[tokio::test]
    async fn flush_beside_a_read_is_left_to_the_reader() {
        let [first, second] = create_link().await;
        let message = Message::Grant { bucket: BUCKET, nonce: 1 };
        second.send_frame(Vec::new());
        let flush_message = |_: &[u8]| {
            first.queue_messages([(&message, None)].into_iter());
            first.flush();
            Ok(())
        };
        while !first.take_activity().0 {
            first.read_plaintext(1000, flush_message).unwrap();
        }
        assert_eq!(receive_messages(&second, 1, std::thread::yield_now), [message]);
    }

    #[tokio::test]
    async fn threads_that_fill_the_socket_lose_and_reorder_no_message() {
        const MESSAGE_COUNT: u8 = 30;
        let [sender, receiver] = create_link().await;
        let build_message = |thread_index, index| Message::Resolved {
            bucket: BucketId([thread_index; 32]),
            ids: vec![Digest([index; 32]); 4096],
        };
        std::thread::scope(|scope| {
            for thread_index in 0..4 {
                let sender = &sender;
                scope.spawn(move || {
                    for index in 0..MESSAGE_COUNT {
                        assert_eq!(sender.queue_messages([(&build_message(thread_index, index), None)].into_iter()), 0);
                        sender.flush();
                    }
                });
            }
        });
        let mut actual = receive_messages(&receiver, 4 * usize::from(MESSAGE_COUNT), || sender.resume_flush());
        actual.sort_by_key(Message::bucket);
        let expected =
            (0..4).flat_map(|thread_index| (0..MESSAGE_COUNT).map(move |index| build_message(thread_index, index)));
        assert!(actual.into_iter().eq(expected));
    }
}
