//! Records when this node last heard from a leader.

use std::time::Instant;

use parking_lot::Mutex;

/// When a leader last sent entries, a heartbeat or a part of a snapshot.
pub struct LeaderContact(Mutex<ContactState>);

impl LeaderContact {
    pub fn new() -> Self {
        Self(Mutex::new(ContactState { time: Instant::now(), active_request_count: 0 }))
    }

    pub fn get_time(&self) -> Instant {
        let state = self.0.lock();
        if state.active_request_count > 0 { Instant::now() } else { state.time }
    }

    pub fn start_request(&self) -> LeaderRequest<'_> {
        self.0.lock().active_request_count += 1;
        LeaderRequest(self)
    }
}

struct ContactState {
    /// Initially the time of the start.
    time: Instant,
    active_request_count: usize,
}

/// Counts as contact until it is dropped, because the leader sends nothing while it waits for this node's disk.
pub struct LeaderRequest<'a>(&'a LeaderContact);

impl Drop for LeaderRequest<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        *state = ContactState { time: Instant::now(), active_request_count: state.active_request_count - 1 };
    }
}
