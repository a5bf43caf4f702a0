//! What all simulated nodes share: the clock, the event queue, the network and the checker.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bucketlog_proof::CachingVerifier;
use bucketlog_protocol::ShardConfig;

use crate::adversary::StatementLog;
use crate::checker::Checker;
use crate::network::Network;
use crate::packet::Envelope;
use crate::random::Random;
use crate::topology::Topology;
use crate::transcript::Transcript;

/// The correct wall-clock time at the start of a simulation.
pub(crate) const START_UNIX_MS: u64 = 1_800_000_000_000;

#[derive(Debug)]
pub(crate) enum Event {
    Deliver(Box<Envelope>),
    Provider(usize, ProviderEvent),
    /// The timeout of the client device with this index.
    Device(usize),
    /// The adversary answers this read.
    FalseRead(Box<Envelope>),
    LedgerTick,
    /// A periodic attack schedules the next one.
    Attack {
        is_periodic: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum ProviderEvent {
    Step,
    /// The periodic poll of links, fetch timeouts and background syncs.
    Tick,
    Feed,
    SyncCompleted {
        boot_id: u32,
        sequence: u64,
    },
}

pub struct Environment {
    pub now_us: u64,
    pub random: Random,
    pub network: Network,
    pub topology: Rc<Topology>,
    pub checker: Checker,
    pub transcript: Transcript,
    pub statement_log: StatementLog,
    /// Shared by all nodes, so that each signature is verified at most once.
    pub verifier: Arc<CachingVerifier>,
    pub is_tracing: bool,
    /// The providers' settings, in a run in which they collapse logs.
    pub(crate) collapse_config: Option<ShardConfig>,
    /// By the indexes of an honest signer and of its witness.
    pub(crate) last_batches: BTreeMap<(usize, usize), bucketlog_protocol::rollback::LastBatch>,
    /// Keyed by time and then by insertion order.
    events: BTreeMap<(u64, u64), Event>,
    scheduled_count: u64,
}

impl Environment {
    pub(crate) fn new(topology: Topology, random: Random) -> Self {
        let topology = Rc::new(topology);
        Self {
            now_us: 0,
            random,
            network: Network::default(),
            checker: Checker::new(topology.clone()),
            topology,
            transcript: Transcript::default(),
            statement_log: StatementLog::default(),
            verifier: Arc::new(CachingVerifier::new(1 << 16)),
            is_tracing: false,
            collapse_config: None,
            last_batches: BTreeMap::new(),
            events: BTreeMap::new(),
            scheduled_count: 0,
        }
    }

    /// Returns the time on a wall clock that is `offset_ms` ahead.
    pub fn get_unix_ms(&self, offset_ms: i64) -> u64 {
        (START_UNIX_MS + self.now_us / 1000).saturating_add_signed(offset_ms)
    }

    /// Returns the number of events scheduled so far, which differs between almost any two different runs.
    pub fn get_event_count(&self) -> u64 {
        self.scheduled_count
    }

    /// Prints the result of `describe` if tracing is on.
    pub fn trace_event(&self, describe: impl FnOnce() -> String) {
        if self.is_tracing {
            println!("{:>11.6} {}", self.now_us as f64 / 1e6, describe());
        }
    }

    pub(crate) fn schedule_event(&mut self, delay_us: u64, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((self.now_us + delay_us, self.scheduled_count), event);
    }

    /// Advances the clock to the next event and returns it, or to `end_us` if that is earlier.
    pub(crate) fn pop_event(&mut self, end_us: u64) -> Option<Event> {
        let Some(first) = self.events.first_entry().filter(|first| first.key().0 <= end_us) else {
            self.now_us = end_us;
            return None;
        };
        self.now_us = first.key().0;
        Some(first.remove())
    }

    /// Sends `envelope` after the sender has held it for `hold_us`.
    pub(crate) fn send_envelope(&mut self, envelope: Envelope, hold_us: u64) {
        self.transcript.record_packet(&envelope.packet);
        self.statement_log.record_packet(&envelope.packet);
        let delays = self.network.draw_delays(&envelope, &mut self.random);
        self.trace_event(|| format!("send x{} {envelope}", delays.len()));
        for delay_us in delays {
            self.schedule_event(hold_us + delay_us, Event::Deliver(Box::new(envelope.clone())));
        }
    }
}
