//! What other threads, and other partitions of the same worker, pass to a partition.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;

use bucketlog_protocol::{Input, ShardStatistics};
use bucketlog_rpc::provider::AppendResponse;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::Connection;

/// Ends a worker's wait for events.
pub(super) struct Signal {
    waker: mio::Waker,
    is_waiting: AtomicBool,
}

impl Signal {
    pub fn new(poll: &mio::Poll, token: mio::Token) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { waker: mio::Waker::new(poll.registry(), token)?, is_waiting: AtomicBool::new(false) }))
    }

    /// While it is set, an inbox wakes the worker. The worker examines its inboxes after setting it.
    pub fn set_waiting(&self, is_waiting: bool) {
        self.is_waiting.store(is_waiting, Ordering::SeqCst);
    }
}

/// Ends the current or the next wait.
impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if let Err(error) = self.waker.wake() {
            tracing::error!(%error, "cannot wake a worker");
        }
    }
}

/// The input of one shard's step.
#[derive(Default)]
pub(super) struct Delivery {
    pub inputs: Vec<Input>,
    /// What the inputs from connections count as.
    pub connection_bytes: usize,
    pub permits: Vec<Arc<OwnedSemaphorePermit>>,
    pub barriers: Vec<oneshot::Sender<()>>,
}

pub(super) enum ConnectionEvent {
    Added(Box<dyn Connection>),
    Woken { connection_id: u64 },
    Replies { connection_id: u64, replies: Vec<AppendResponse> },
}

#[derive(Default)]
pub(super) struct Inbox {
    state: Mutex<State>,
    /// These change only under the lock, and spare a worker the lock of an empty inbox.
    has_delivery: AtomicBool,
    has_events: AtomicBool,
    pub statistics: Mutex<ShardStatistics>,
}

#[derive(Default)]
struct State {
    delivery: Delivery,
    events: Vec<ConnectionEvent>,
    /// That of the partition's worker.
    signal: Option<Arc<Signal>>,
    is_closed: bool,
}

impl Inbox {
    pub fn update_delivery(&self, update: impl FnOnce(&mut Delivery)) {
        self.update_state(&self.has_delivery, |state| update(&mut state.delivery));
    }

    pub fn add_event(&self, event: ConnectionEvent) {
        self.update_state(&self.has_events, |state| state.events.push(event));
    }

    pub fn has_delivery(&self) -> bool {
        self.has_delivery.load(Ordering::SeqCst)
    }

    pub fn has_events(&self) -> bool {
        self.has_events.load(Ordering::SeqCst)
    }

    /// Exchanges the queued delivery for `empty`, whose buffers are reused.
    pub fn take_delivery(&self, empty: &mut Delivery) {
        if self.has_delivery() {
            let mut state = self.state.lock();
            std::mem::swap(&mut state.delivery, empty);
            self.has_delivery.store(false, Ordering::SeqCst);
        }
    }

    /// Like [`Self::take_delivery`].
    pub fn take_events(&self, empty: &mut Vec<ConnectionEvent>) {
        if self.has_events() {
            let mut state = self.state.lock();
            std::mem::swap(&mut state.events, empty);
            self.has_events.store(false, Ordering::SeqCst);
        }
    }

    pub fn set_signal(&self, signal: Arc<Signal>) {
        self.state.lock().signal = Some(signal);
    }

    /// Drops the contents and everything that is added later. A connection would otherwise keep its session alive.
    pub fn close(&self) {
        let old_state = std::mem::replace(&mut *self.state.lock(), State { is_closed: true, ..State::default() });
        // A connection's destructor may use this inbox, so the lock must be free.
        drop(old_state);
    }

    fn update_state(&self, flag: &AtomicBool, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        if state.is_closed {
            return drop(state);
        }
        update(&mut state);
        flag.store(true, Ordering::SeqCst);
        let is_waiting = |signal: &&Arc<Signal>| {
            signal.is_waiting.load(Ordering::SeqCst) && signal.is_waiting.swap(false, Ordering::SeqCst)
        };
        let signal = state.signal.as_ref().filter(is_waiting).cloned();
        drop(state);
        signal.into_iter().for_each(Wake::wake);
    }
}
