//! What all simulated nodes share: the clock, the event queue, the network and the checker.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bucketlog_proof::CachingVerifier;
use bucketlog_protocol::ShardConfig;

use crate::adversary::StatementLog;
use crate::checker::Checker;
use crate::network::Network;
use crate::packet::{Envelope, Node, Outgoing, Packet};
use crate::random::Random;
use crate::topology::Topology;
use crate::transcript::Transcript;

/// The correct wall-clock time at the start of a simulation.
pub(crate) const START_UNIX_MS: u64 = 1_800_000_000_000;

#[derive(Debug)]
pub(crate) enum Event {
    Deliver(Box<Envelope>),
    /// A message enters the queues of the limited link with this sender and recipient.
    LinkMessage((usize, usize), Box<Outgoing>),
    /// That link's batch has left.
    LinkBatch((usize, usize)),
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
    /// True if a provider resets the connections of its earlier processes. Otherwise they lose their pending requests silently.
    pub has_connection_resets: bool,
    /// The boot ID of each running provider, by its index.
    pub(crate) boot_ids: BTreeMap<usize, u32>,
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
            has_connection_resets: false,
            boot_ids: BTreeMap::new(),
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
        self.record_packet(&envelope.packet);
        self.schedule_deliveries(envelope, hold_us);
    }

    /// Like [`Self::send_envelope`], but a message between providers uses the bandwidth of their link.
    pub(crate) fn send_outgoing(&mut self, outgoing: Outgoing) {
        if let Envelope {
            sender: Node::Provider(sender),
            recipient: Node::Provider(recipient),
            packet: Packet::Peer(_),
        } = outgoing.envelope
            && self.network.get_link_rate((sender, recipient)).is_some()
        {
            self.record_packet(&outgoing.envelope.packet);
            return self.schedule_event(outgoing.hold_us, Event::LinkMessage((sender, recipient), Box::new(outgoing)));
        }
        outgoing.transmission.into_iter().for_each(|transmission| transmission.record_end(0));
        self.send_envelope(outgoing.envelope, outgoing.hold_us);
    }

    pub(crate) fn queue_link_message(&mut self, key: (usize, usize), outgoing: Outgoing) {
        match &outgoing.envelope.packet {
            Packet::Peer(message) if self.network.get_link_rate(key).is_some() => {
                self.trace_event(|| format!("queue {}", outgoing.envelope));
                self.network.links.entry(key).or_default().queue_message(message, outgoing.transmission, self.now_us);
                self.start_link_batch(key);
            }
            _ => self.schedule_deliveries(outgoing.envelope, 0),
        }
    }

    pub(crate) fn finish_link_batch(&mut self, key: (usize, usize)) {
        let (sender, recipient) = (Node::Provider(key.0), Node::Provider(key.1));
        for message in self.network.links.entry(key).or_default().finish_batch(self.now_us) {
            self.schedule_deliveries(Envelope { sender, recipient, packet: Packet::Peer(message) }, 0);
        }
        self.start_link_batch(key);
    }

    fn start_link_batch(&mut self, key: (usize, usize)) {
        let bytes_per_second = self.network.get_link_rate(key);
        if let Some(duration_us) = self.network.links.entry(key).or_default().start_batch(bytes_per_second, self.now_us)
        {
            self.schedule_event(duration_us, Event::LinkBatch(key));
        }
    }

    fn record_packet(&mut self, packet: &Packet) {
        self.transcript.record_packet(packet);
        self.statement_log.record_packet(packet);
    }

    fn schedule_deliveries(&mut self, envelope: Envelope, hold_us: u64) {
        let delays = self.network.draw_delays(&envelope, &mut self.random);
        self.trace_event(|| format!("send x{} {envelope}", delays.len()));
        for delay_us in delays {
            self.schedule_event(hold_us + delay_us, Event::Deliver(Box::new(envelope.clone())));
        }
    }
}
