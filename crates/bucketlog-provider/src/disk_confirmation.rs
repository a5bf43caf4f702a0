//! What the ledger and the peers have confirmed about the disk of a serving provider.
//!
//! Every round that it took part in was seen by both other primaries of the bucket, or by one of them and the ledger.
//! So a bucket needs the confirmations of one of those pairs. A peer's is the rollback check in its link's handshake,
//! which precedes any of its messages.

use bucketlog_proof::{BatchPosition, Primaries};
use bucketlog_protocol::Storage;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::error::SessionError;
use crate::session::Session;

/// A reading of the ledger's clock, which the monotonic clock continues.
#[derive(Clone, Copy)]
pub(crate) struct LedgerTime {
    time_ms: u64,
    read_time: Instant,
}

impl LedgerTime {
    pub fn new(time_ms: u64) -> Self {
        Self { time_ms, read_time: Instant::now() }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.time_ms.saturating_add(self.read_time.elapsed().as_millis() as u64)
    }
}

pub(crate) struct LedgerConfirmation {
    /// False if witnesses have replaced the ledger at startup.
    is_confirmed_at_startup: bool,
    /// True once this session has compared the ledger's record with the disk, and has updated that record.
    is_registration_current: watch::Sender<bool>,
    pub time: Mutex<LedgerTime>,
    /// False if the first `time` is from witnesses that contradict the local clock.
    pub is_initial_time_confirmed: bool,
}

impl LedgerConfirmation {
    pub fn new(is_confirmed_at_startup: bool, time: LedgerTime, is_initial_time_confirmed: bool) -> Self {
        Self {
            is_confirmed_at_startup,
            is_registration_current: watch::Sender::new(false),
            time: time.into(),
            is_initial_time_confirmed,
        }
    }

    pub fn record_registration(&self) {
        self.is_registration_current.send_replace(true);
    }

    pub async fn wait_for_registration(&self) {
        self.is_registration_current.subscribe().wait_for(|is_current| *is_current).await.ok();
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed_at_startup || *self.is_registration_current.borrow()
    }
}

impl Session {
    /// Returns true if the provider may answer for a bucket of `primaries`. A shard applies the same rule to its votes.
    pub fn is_disk_confirmed(&self, primaries: &Primaries) -> bool {
        self.ledger_confirmation.is_confirmed()
            || primaries.0.iter().all(|primary| *primary == self.id() || self.peers.has_confirmed_disk(primary))
    }

    /// Returns the durable end of the journal.
    pub fn get_position(&self) -> BatchPosition {
        let (incarnation, boot_id) = (self.identity.incarnation, self.identity.boot_id);
        BatchPosition { incarnation, boot_id, journal_sequence: self.store.get_durable_sequence() }
    }

    /// Checks that this disk holds everything that it held when the provider signed at `position`.
    pub fn check_position(&self, position: &BatchPosition, observer: &str) -> Result<(), SessionError> {
        if !self.identity.losses.must_cover(position) || self.store.covers_position(position) {
            return Ok(());
        }
        let reason = format!("the disk lacks a position that {observer} has seen: {position:?}");
        if position.incarnation <= self.identity.incarnation && self.ledger_confirmation.is_confirmed() {
            Err(SessionError::RolledBack(reason))
        } else {
            Err(SessionError::Unconfirmed(reason))
        }
    }
}
