//! One partition's connections, and the causes for which a step visits them.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;
use tokio::time::Instant;

use super::inbox::{ConnectionEvent, Inbox};
use super::router::InputBuffer;
use super::writers::WriterCounter;
use super::{Connection, ConnectionContext, ReadState};

/// From the highest bit, a connection's ID has this flag, a generation, the partition's index and the slot's index.
const CONNECTION_FLAG: u64 = 1 << 63;
const PARTITION_BITS: u32 = 8;
const SLOT_BITS: u32 = 24;

pub(super) fn get_partition_index(connection_id: u64) -> Option<usize> {
    (connection_id & CONNECTION_FLAG != 0).then_some((connection_id >> SLOT_BITS) as usize % (1 << PARTITION_BITS))
}

struct Slot {
    connection: Box<dyn Connection>,
    id: u64,
    waker: Waker,
    is_readable: bool,
    /// No further event follows the one that reports this, so the socket stays readable.
    is_read_closed: bool,
    is_paused: bool,
    is_in_read_queue: bool,
    is_in_write_queue: bool,
    /// The key in [`ConnectionTable::timers`]. It may be earlier than the connection's deadline.
    timer: Option<Instant>,
    reply_period: Option<u32>,
}

struct ConnectionWaker {
    inbox: Arc<Inbox>,
    connection_id: u64,
}

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.inbox.add_event(ConnectionEvent::Woken { connection_id: self.connection_id });
    }
}

pub(super) struct ConnectionTable {
    poll: Poll,
    inbox: Arc<Inbox>,
    partition_index: usize,
    slots: Slab<Slot>,
    generation: u32,
    /// The queues hold connection IDs. That of devices has index 0, and that of links 1.
    read_queues: [VecDeque<u64>; 2],
    write_queue: Vec<u64>,
    timers: BTreeSet<(Instant, u64)>,
    spare_events: Vec<ConnectionEvent>,
}

impl ConnectionTable {
    pub fn new(partition_index: usize, inbox: Arc<Inbox>) -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            inbox,
            partition_index,
            slots: Slab::new(),
            generation: 0,
            read_queues: Default::default(),
            write_queue: Vec::new(),
            timers: BTreeSet::new(),
            spare_events: Vec::new(),
        })
    }

    /// Returns a descriptor that becomes readable when [`Self::poll_sockets`] has something to do.
    pub fn get_poll_descriptor(&self) -> RawFd {
        self.poll.as_raw_fd()
    }

    /// Schedules the connections whose sockets have events. `events` is a buffer.
    pub fn poll_sockets(&mut self, events: &mut Events) -> io::Result<()> {
        loop {
            match self.poll.poll(events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in events.iter() {
                let Some(slot) = self.slots.get_mut(event.token().0) else { continue };
                slot.is_read_closed |= event.is_read_closed() || event.is_error();
                slot.is_readable |= event.is_readable() || slot.is_read_closed;
                let connection_id = slot.id;
                self.schedule_visit(connection_id);
            }
            // The worker's own poll is edge-triggered, so it would not report the events that did not fit.
            if events.iter().count() < events.capacity() {
                return Ok(());
            }
        }
    }

    /// Schedules the connections that the inbox names, and those whose deadlines have passed.
    pub fn collect_events(&mut self, writers: &WriterCounter, now: Instant) {
        let mut events = std::mem::take(&mut self.spare_events);
        self.inbox.take_events(&mut events);
        for event in events.drain(..) {
            match event {
                ConnectionEvent::Added(connection) => self.add_connection(connection),
                ConnectionEvent::Woken { connection_id } => self.schedule_visit(connection_id),
                ConnectionEvent::Replies { connection_id, replies } => {
                    let Some(slot) = get_slot(&mut self.slots, connection_id) else { continue };
                    writers.record_reply(&mut slot.reply_period, now);
                    slot.connection.handle_replies(replies, now);
                    if slot.is_paused { self.schedule_visit(connection_id) } else { self.schedule_write(connection_id) }
                }
            }
        }
        self.spare_events = events;
        while let Some(&(_, connection_id)) = self.timers.first().filter(|(timer, _)| *timer <= now) {
            self.timers.pop_first();
            get_slot(&mut self.slots, connection_id).expect("a closed connection has no timer").timer = None;
            self.schedule_visit(connection_id);
        }
    }

    /// Reads each scheduled link, or each scheduled device, once. Stops when `inputs` has reached `max_bytes`.
    pub fn read_connections(&mut self, is_link: bool, inputs: &mut InputBuffer, max_bytes: usize, now: Instant) {
        for _ in 0..self.read_queues[usize::from(is_link)].len() {
            let queue = &mut self.read_queues[usize::from(is_link)];
            let Some(connection_id) = queue.pop_front_if(|_| inputs.byte_count < max_bytes) else { return };
            let Some(slot) = get_slot(&mut self.slots, connection_id) else { continue };
            let Slot { connection, waker, is_readable, .. } = slot;
            let mut context = ConnectionContext { now, connection_id, is_readable: *is_readable, waker, inputs };
            match connection.read_inputs(&mut context) {
                Ok(state) => {
                    slot.is_readable &= state != ReadState::Drained || slot.is_read_closed;
                    slot.is_paused = state == ReadState::Paused;
                    // A short read may precede the end of the stream.
                    slot.is_in_read_queue = state == ReadState::Readable || (slot.is_readable && !slot.is_paused);
                    queue.extend(slot.is_in_read_queue.then_some(connection_id));
                    self.schedule_write(connection_id);
                }
                Err(error) => self.close_connection(connection_id, &error),
            }
        }
    }

    /// Ends the step's visits.
    pub fn write_connections(&mut self, inputs: &mut InputBuffer, now: Instant) {
        let mut queue = std::mem::take(&mut self.write_queue);
        for connection_id in queue.drain(..) {
            let Some(slot) = get_slot(&mut self.slots, connection_id) else { continue };
            slot.is_in_write_queue = false;
            let Slot { connection, waker, is_readable, timer, .. } = slot;
            let mut context = ConnectionContext { now, connection_id, is_readable: *is_readable, waker, inputs };
            if let Err(error) = connection.write_outputs(&mut context) {
                self.close_connection(connection_id, &error);
                continue;
            }
            // A timer that is too early stays set: a spare visit costs less than moving the timer at every visit.
            if let Some(deadline) = connection.get_deadline().filter(|time| timer.is_none_or(|timer| *time < timer)) {
                timer.replace(deadline).inspect(|old_timer| _ = self.timers.remove(&(*old_timer, connection_id)));
                self.timers.insert((deadline, connection_id));
            }
        }
        self.write_queue = queue;
    }

    pub fn has_unread_connections(&self) -> bool {
        self.read_queues.iter().any(|queue| !queue.is_empty())
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|(timer, _)| *timer)
    }

    fn add_connection(&mut self, connection: Box<dyn Connection>) {
        let (entry, interest) = (self.slots.vacant_entry(), Interest::READABLE | Interest::WRITABLE);
        let slot_index = entry.key();
        if slot_index >> SLOT_BITS != 0 {
            return tracing::warn!("dropping a connection, because its partition has 2^{SLOT_BITS}");
        }
        let socket = connection.get_socket();
        if let Err(error) = self.poll.registry().register(&mut SourceFd(&socket), Token(slot_index), interest) {
            return tracing::warn!(%error, "cannot register a connection");
        }
        self.generation = self.generation.wrapping_add(1);
        let prefix = u64::from(self.generation) << PARTITION_BITS | self.partition_index as u64;
        let id = CONNECTION_FLAG | prefix << SLOT_BITS | slot_index as u64;
        entry.insert(Slot {
            connection,
            id,
            waker: Arc::new(ConnectionWaker { inbox: self.inbox.clone(), connection_id: id }).into(),
            is_readable: true,
            is_read_closed: false,
            is_paused: false,
            is_in_read_queue: false,
            is_in_write_queue: false,
            timer: None,
            reply_period: None,
        });
        self.schedule_visit(id);
    }

    fn schedule_visit(&mut self, connection_id: u64) {
        let Some(slot) = get_slot(&mut self.slots, connection_id) else { return };
        if !std::mem::replace(&mut slot.is_in_read_queue, true) {
            self.read_queues[usize::from(slot.connection.is_link())].push_back(connection_id);
        }
        self.schedule_write(connection_id);
    }

    fn schedule_write(&mut self, connection_id: u64) {
        let Some(slot) = get_slot(&mut self.slots, connection_id) else { return };
        if !std::mem::replace(&mut slot.is_in_write_queue, true) {
            self.write_queue.push(connection_id);
        }
    }

    fn close_connection(&mut self, connection_id: u64, error: &io::Error) {
        tracing::trace!(%error, "a connection ended");
        let slot = self.slots.remove(get_slot_index(connection_id));
        slot.timer.inspect(|timer| _ = self.timers.remove(&(*timer, connection_id)));
        // Other workers may still hold a link's socket.
        self.poll.registry().deregister(&mut SourceFd(&slot.connection.get_socket())).ok();
    }
}

fn get_slot_index(connection_id: u64) -> usize {
    (connection_id % (1 << SLOT_BITS)) as usize
}

fn get_slot(slots: &mut Slab<Slot>, connection_id: u64) -> Option<&mut Slot> {
    slots.get_mut(get_slot_index(connection_id)).filter(|slot| slot.id == connection_id)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;

    use bucketlog_protocol::api::{AppendReply, Refusal};
    use bucketlog_rpc::provider::AppendResponse;
    use parking_lot::Mutex;

    use super::*;

    #[derive(Default)]
    struct Observations {
        id: u64,
        waker: Option<Waker>,
        bytes: Vec<u8>,
        write_count: usize,
        reply_count: usize,
        is_paused: bool,
        deadline: Option<Instant>,
    }

    /// Reads two bytes at a time.
    struct TestConnection(UnixStream, Arc<Mutex<Observations>>);

    impl Connection for TestConnection {
        fn get_socket(&self) -> RawFd {
            self.0.as_raw_fd()
        }

        fn is_link(&self) -> bool {
            false
        }

        fn read_inputs(&mut self, context: &mut ConnectionContext<'_>) -> io::Result<ReadState> {
            let (mut observations, mut buffer) = (self.1.lock(), [0; 2]);
            (observations.id, observations.waker) = (context.connection_id, Some(context.waker.clone()));
            if observations.is_paused {
                return Ok(ReadState::Paused);
            }
            let length = match context.is_readable.then(|| self.0.read(&mut buffer)) {
                Some(Ok(0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Some(Ok(length)) => length,
                _ => 0,
            };
            observations.bytes.extend(&buffer[..length]);
            Ok(if length == buffer.len() { ReadState::Readable } else { ReadState::Drained })
        }

        fn handle_replies(&mut self, replies: Vec<AppendResponse>, _: Instant) {
            self.1.lock().reply_count += replies.len();
        }

        fn write_outputs(&mut self, _: &mut ConnectionContext<'_>) -> io::Result<()> {
            self.1.lock().write_count += 1;
            Ok(())
        }

        fn get_deadline(&self) -> Option<Instant> {
            self.1.lock().deadline.take()
        }
    }

    fn add_connection(table: &mut ConnectionTable) -> (UnixStream, Arc<Mutex<Observations>>) {
        let ((socket, other_end), observations) = (UnixStream::pair().unwrap(), Arc::<Mutex<_>>::default());
        socket.set_nonblocking(true).unwrap();
        table.inbox.add_event(ConnectionEvent::Added(Box::new(TestConnection(socket, observations.clone()))));
        run_steps(table, Instant::now());
        run_steps(table, Instant::now());
        (other_end, observations)
    }

    fn run_steps(table: &mut ConnectionTable, now: Instant) {
        let mut inputs = InputBuffer::new(1);
        table.poll_sockets(&mut Events::with_capacity(1)).unwrap();
        table.collect_events(&WriterCounter::new(now), now);
        while table.has_unread_connections() {
            table.read_connections(false, &mut inputs, 1, now);
        }
        table.write_connections(&mut inputs, now);
    }

    fn send_reply(table: &mut ConnectionTable, connection_id: u64) {
        let replies = vec![AppendResponse { request_id: 1, reply: AppendReply::Refused(Refusal::Overloaded) }];
        table.inbox.add_event(ConnectionEvent::Replies { connection_id, replies });
        run_steps(table, Instant::now());
    }

    #[test]
    fn one_event_of_each_socket_suffices_for_all_bytes_and_the_end() {
        let mut table = ConnectionTable::new(0, Arc::default()).unwrap();
        let observations = [(); 3].map(|()| add_connection(&mut table)).map(|(mut socket, observations)| {
            socket.write_all(b"12345").unwrap();
            socket.shutdown(std::net::Shutdown::Write).unwrap();
            observations
        });
        run_steps(&mut table, Instant::now());
        assert!(observations.iter().all(|observations| observations.lock().bytes == b"12345"));
        assert!(table.slots.is_empty());
    }

    #[test]
    fn paused_connection_resumes_on_a_reply_a_wake_up_or_its_deadline() {
        let mut table = ConnectionTable::new(0, Arc::default()).unwrap();
        let ((mut socket, observations), deadline) =
            (add_connection(&mut table), Instant::now() + Duration::from_hours(1));
        let (id, waker) = observations.lock().waker.clone().map(|waker| (table.slots[0].id, waker)).unwrap();
        for cause in 0..3 {
            *observations.lock() = Observations { is_paused: true, deadline: Some(deadline), ..Default::default() };
            socket.write_all(&[cause]).unwrap();
            run_steps(&mut table, Instant::now());
            observations.lock().is_paused = false;
            run_steps(&mut table, Instant::now());
            assert_eq!(observations.lock().write_count, 1);
            match cause {
                0 => send_reply(&mut table, id),
                1 => waker.wake_by_ref(),
                _ => run_steps(&mut table, deadline),
            }
            run_steps(&mut table, Instant::now());
            assert_eq!(observations.lock().bytes, [cause]);
        }
        assert_eq!(table.get_deadline(), None);
    }

    #[test]
    fn reply_to_a_closed_connection_does_not_reach_the_next_one_in_its_slot() {
        let mut table = ConnectionTable::new(255, Arc::default()).unwrap();
        let (socket, observations) = add_connection(&mut table);
        socket.shutdown(std::net::Shutdown::Write).unwrap();
        run_steps(&mut table, Instant::now());
        let (_socket, new_observations) = add_connection(&mut table);
        let ids = [&observations, &new_observations].map(|observations| observations.lock().id);
        assert_eq!(ids.map(|id| (get_partition_index(id), get_slot_index(id))), [(Some(255), 0); 2]);
        for (id, expected_count) in ids.into_iter().zip([0, 1]) {
            send_reply(&mut table, id);
            assert_eq!(new_observations.lock().reply_count, expected_count);
        }
    }
}
