//! One run of a provider process: a real [`ShardGroup`], and the driver that its interface requires.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bucketlog_proof::lookup::ProgressQuery;
use bucketlog_proof::{BatchPosition, BucketId, ProviderId};
use bucketlog_protocol::admission::{AdmissionController, Ticket, Work};
use bucketlog_protocol::api::{AppendReply, FetchRequest, FetchResponse, Refusal, authorize_fetch, read_range};
use bucketlog_protocol::feed::{FeedStep, plan_steps};
use bucketlog_protocol::relay::{RelayInput, RelayOutput};
use bucketlog_protocol::storage::JournalSequence;
use bucketlog_protocol::{
    DiskSpace, Identity, Input, Now, Output, RequestToken, SendWindows, Shard, ShardConfig, ShardGroup, Storage,
    StragglerDetector, UnconfirmedRefusal,
};

use crate::disk::{JournalRecord, SharedDisk};
use crate::downlink::Downlink;
use crate::environment::{Environment, Event, ProviderEvent};
use crate::ledger::LedgerNode;
use crate::packet::{Envelope, Node, Outgoing, Packet};
use crate::provider::MachineConditions;
use crate::read_service::ReadService;
use crate::topology::derive_link_secret;

/// The delay from which a provider knows that its feed lacks records.
const FEED_TIMEOUT_MS: u64 = 450;

const FEED_CONFIRMATION_TIMEOUT_US: u64 = 3_000_000;
const FETCH_TIMEOUT_US: u64 = 2_000_000;
const STORAGE_ERROR: &str = "the simulated disk returns no error";

/// An [`Output::ConfirmFeed`] that has no answer yet.
struct FeedConfirmation {
    refusal: Box<UnconfirmedRefusal>,
    /// `None` until the process has reached the ledger.
    history_size: Option<u64>,
    deadline_us: u64,
}

struct Fetch {
    peer: ProviderId,
    request: FetchRequest,
    deadline_us: u64,
}

pub struct Process {
    pub shard: ShardGroup<SharedDisk>,
    pub boot_id: u32,
    /// Without one, each fetch is sent at once and its response needs no bandwidth.
    pub downlink: Option<Downlink>,
    pub(crate) received: Vec<Envelope>,
    pub(crate) windows: SendWindows,
    pub(crate) is_syncing: bool,
    /// True once the feed has shown a later incarnation of this provider, or a witness a position that the disk lacks.
    pub(crate) has_lost_state: bool,
    index: usize,
    incarnation: u32,
    identity: Identity,
    max_queued_entries: usize,
    disk: SharedDisk,
    pub(crate) inputs: Vec<Input>,
    connected_nodes: BTreeSet<Node>,
    fetches: BTreeMap<u64, Fetch>,
    fetch_count: u64,
    reads: ReadService,
    /// Each client is one source.
    pub(crate) admission: AdmissionController<usize>,
    /// Those of the appends that have no final reply yet.
    tickets: BTreeMap<RequestToken, Ticket<usize>>,
    /// By bucket and read ID. The answer to a call of an earlier process does not reach this one.
    ledger_calls: BTreeMap<(BucketId, u64), ProgressQuery>,
    feed_cursor: u64,
    feed_steps: VecDeque<FeedStep>,
    /// The journal record of the latest `FeedStep::Save`.
    feed_sequence: JournalSequence,
    is_feed_late: bool,
    feed_confirmations: Vec<FeedConfirmation>,
    /// The end of the journal when the process started.
    start_sequence: JournalSequence,
    /// The durable sequence number at the shard's latest step.
    stepped_sequence: JournalSequence,
}

impl Process {
    pub(crate) fn start(index: usize, boot_id: u32, config: ShardConfig, disk: SharedDisk, env: &Environment) -> Self {
        let image = &disk.0.borrow().current;
        let incarnation = image.incarnation;
        let key = env.topology.provider_keys[index].clone();
        let identity =
            Identity { key, network: env.topology.network, incarnation, boot_id, losses: image.losses.clone().into() };
        let unfinished_buckets = image
            .buckets
            .iter()
            .filter(|(_, stored)| stored.state.pending.is_some() || stored.state.info.incarnation < incarnation);
        let provider_inputs = image.providers.values().cloned().map(Input::Provider);
        // Providers differ in their shard counts, and a restart changes them.
        let shard_count = 1 + (index + boot_id as usize) % env.topology.max_shard_count;
        let (windows, stragglers) = (SendWindows::default(), StragglerDetector::default());
        let create_shard = |_| {
            Shard::with_shared_state(
                config.clone(),
                identity.clone(),
                disk.clone(),
                env.verifier.clone(),
                windows.clone(),
                stragglers.clone(),
            )
        };
        Self {
            max_queued_entries: config.max_queued_entries,
            shard: ShardGroup::new((0..shard_count).map(create_shard).collect()),
            boot_id,
            identity,
            downlink: None,
            received: Vec::new(),
            windows,
            is_syncing: false,
            has_lost_state: false,
            index,
            incarnation,
            disk: disk.clone(),
            inputs: provider_inputs.chain(unfinished_buckets.map(|(bucket, _)| Input::Resume(*bucket))).collect(),
            connected_nodes: BTreeSet::new(),
            fetches: BTreeMap::new(),
            fetch_count: u64::from(boot_id) << 32,
            reads: ReadService::default(),
            admission: AdmissionController::new(1, env.now_us),
            tickets: BTreeMap::new(),
            ledger_calls: BTreeMap::new(),
            feed_cursor: image.feed_cursor,
            feed_steps: VecDeque::new(),
            feed_sequence: 0,
            is_feed_late: false,
            feed_confirmations: Vec::new(),
            start_sequence: image.sequence,
            stepped_sequence: 0,
        }
    }

    /// Returns the number of admitted appends that have no final reply yet.
    pub fn count_pending_appends(&self) -> usize {
        self.tickets.len()
    }

    pub(crate) fn get_position(&self) -> BatchPosition {
        let journal_sequence = self.disk.get_durable_sequence();
        BatchPosition { incarnation: self.incarnation, boot_id: self.boot_id, journal_sequence }
    }

    pub(crate) fn is_feed_current(&self, ledger: &LedgerNode) -> bool {
        self.feed_steps.is_empty() && self.feed_cursor == ledger.get_history_size()
    }

    /// Reports changed links and expired fetches to the shard.
    pub(crate) fn poll_links(
        &mut self,
        disk_spaces: &[Option<DiskSpace>],
        can_reach_ledger: bool,
        env: &mut Environment,
    ) {
        let own_index = self.index;
        for peer_index in (0..disk_spaces.len()).filter(|peer_index| *peer_index != own_index) {
            let peer_node = Node::Provider(peer_index);
            let own_node = Node::Provider(own_index);
            let disk_space = disk_spaces[peer_index].filter(|_| env.network.is_connected(own_node, peer_node));
            let is_connected = disk_space.is_some();
            if let Some(space) = disk_space {
                self.windows.record_disk_space(env.topology.get_provider_id(peer_index), space);
            }
            if self.update_link(peer_node, is_connected) {
                let peer = env.topology.get_provider_id(peer_index);
                let last_batch = env.last_batches.get_mut(&(own_index, peer_index)).filter(|_| is_connected);
                if let Some(batch) = last_batch.and_then(|last_batch| last_batch.get_batch()) {
                    let is_covered = batch.position.boot_id == self.boot_id
                        || (batch.position.incarnation, batch.position.journal_sequence)
                            <= (self.incarnation, self.start_sequence);
                    self.has_lost_state |= self.identity.losses.must_cover(&batch.position) && !is_covered;
                }
                self.inputs.push(Input::PeerLink { peer, is_connected });
                self.inputs.push(Input::LinkSecret {
                    peer,
                    secret: derive_link_secret(env.topology.get_provider_id(own_index), peer),
                });
            }
        }
        if self.update_link(Node::Ledger, can_reach_ledger) {
            self.inputs.push(Input::LedgerLink { is_connected: can_reach_ledger });
            self.inputs.extend(can_reach_ledger.then(|| Input::LedgerTime { time_ms: env.get_unix_ms(0) }));
        }
        let expired = self.feed_confirmations.extract_if(.., |item| item.deadline_us <= env.now_us);
        self.inputs.extend(expired.map(|item| Input::FeedConfirmed { refusal: item.refusal, is_confirmed: false }));
        self.inputs.extend(self.downlink.iter_mut().flat_map(|downlink| downlink.poll_inputs(env.now_us)));
        let expired = self.fetches.extract_if(.., |_, fetch| fetch.deadline_us <= env.now_us);
        self.inputs.extend(expired.map(|(_, Fetch { peer, request, .. })| Input::Fetched {
            peer,
            request,
            response: None,
        }));
    }

    /// Passes on the feed's records that are at least `lag_ms` old.
    pub(crate) fn read_feed(&mut self, ledger: &LedgerNode, lag_ms: u64, env: &mut Environment) {
        let own_id = env.topology.get_provider_id(self.index);
        if self.feed_steps.is_empty() && self.feed_cursor < ledger.get_history_size() {
            let page = ledger.read_feed(&own_id, self.feed_cursor);
            let due = page.records.iter().take_while(|item| item.time_ms + lag_ms <= env.get_unix_ms(0));
            let records: Vec<_> = due.map(|item| (item.index, &item.record)).collect();
            self.feed_cursor = page.records.get(records.len()).map_or(page.next_index, |item| item.index);
            self.feed_steps = plan_steps(&records).into();
            let is_late = page
                .records
                .get(records.len())
                .is_some_and(|item| item.time_ms + FEED_TIMEOUT_MS <= env.get_unix_ms(0));
            if std::mem::replace(&mut self.is_feed_late, is_late) != is_late {
                self.shard.set_feed_behind(is_late);
            }
        }
        while let Some(step) = self.feed_steps.pop_front() {
            match step {
                FeedStep::Apply(inputs) => {
                    // The caller steps the shard next.
                    self.inputs.extend(inputs);
                    return env.schedule_event(1, Event::Provider(self.index, ProviderEvent::Feed));
                }
                FeedStep::Save { next_index, providers } => {
                    if providers.iter().any(|record| record.provider == own_id && record.incarnation > self.incarnation)
                    {
                        self.has_lost_state = true;
                        return;
                    }
                    let mut disk = self.disk.0.borrow_mut();
                    providers.into_iter().for_each(|record| _ = disk.append_record(JournalRecord::Provider(record)));
                    self.feed_sequence = disk.append_record(JournalRecord::FeedCursor(next_index));
                }
                FeedStep::Sync if self.disk.get_durable_sequence() < self.feed_sequence => {
                    self.disk.request_sync(self.feed_sequence);
                    return self.feed_steps.push_front(step);
                }
                FeedStep::Sync => {}
            }
        }
        let confirmed = self
            .feed_confirmations
            .extract_if(.., |item| *item.history_size.get_or_insert(ledger.get_history_size()) <= self.feed_cursor);
        self.inputs.extend(confirmed.map(|item| Input::FeedConfirmed { refusal: item.refusal, is_confirmed: true }));
    }

    /// Steps the shard if its interface calls for that, and returns the packets to send.
    pub(crate) fn run_step(&mut self, conditions: MachineConditions, env: &mut Environment) -> Vec<Outgoing> {
        let (sender, mut packets) = (Node::Provider(self.index), Vec::new());
        let build_outgoing = |(recipient, packet, hold_us)| Outgoing {
            envelope: Envelope { sender, recipient, packet },
            hold_us,
            transmission: None,
        };
        for envelope in std::mem::take(&mut self.received) {
            packets.extend(self.receive_envelope(envelope, env).map(build_outgoing));
        }
        self.inputs.extend(self.reads.start_pushes(&self.disk));
        let durable_sequence = self.disk.get_durable_sequence();
        let is_synced = self.shard.is_waiting_for_sync() && durable_sequence > self.stepped_sequence;
        let is_due = self.shard.get_deadline_us().is_some_and(|deadline_us| deadline_us <= env.now_us);
        if is_synced || is_due || !self.inputs.is_empty() {
            self.stepped_sequence = durable_sequence;
            let now = Now { monotonic_us: env.now_us, unix_ms: env.get_unix_ms(conditions.clock_offset_ms) };
            self.shard.step(&mut self.inputs, now).expect(STORAGE_ERROR);
            for mut output in self.shard.drain_outputs().collect::<Vec<_>>() {
                let transmission =
                    if let Output::Send { transmission, .. } = &mut output { transmission.take() } else { None };
                let packet = self.convert_output(output, env);
                packets.extend(packet.map(|packet| Outgoing { transmission, ..build_outgoing(packet) }));
            }
            // A restart puts the entries of each bucket's own proposal back, whatever the limit.
            let max_count = self.max_queued_entries * (1 + env.topology.buckets.len());
            for queued_count in self.shard.shards.iter().map(|shard| shard.get_statistics().queued_entry_count) {
                assert!(queued_count <= max_count, "unbounded state: {queued_count} queued entries");
            }
        }
        while let Some(downlink) = &mut self.downlink
            && let Some((peer, packet)) = downlink.start_call(self.fetch_count + 1, env.now_us)
        {
            self.fetch_count += 1;
            packets.push(build_outgoing((Node::Provider(env.topology.get_provider_index(&peer)), packet, 0)));
        }
        self.update_journal(conditions, env);
        packets
    }

    /// Starts a requested sync.
    fn update_journal(&mut self, conditions: MachineConditions, env: &mut Environment) {
        let disk = self.disk.0.borrow();
        if !self.is_syncing && disk.requested_sequence > disk.durable.sequence {
            self.is_syncing = true;
            let event = ProviderEvent::SyncCompleted { boot_id: self.boot_id, sequence: disk.requested_sequence };
            let delay_us = 1 + env.random.draw_below(conditions.max_sync_delay_us);
            env.schedule_event(delay_us, Event::Provider(self.index, event));
        }
    }

    /// Returns true if the link's state changed.
    fn update_link(&mut self, node: Node, is_connected: bool) -> bool {
        if is_connected { self.connected_nodes.insert(node) } else { self.connected_nodes.remove(&node) }
    }

    /// Turns `envelope` into an input, or answers it from storage.
    fn receive_envelope(&mut self, envelope: Envelope, env: &Environment) -> Option<(Node, Packet, u64)> {
        let input = match (envelope.sender, envelope.packet) {
            (Node::Provider(sender), Packet::Peer(message)) => {
                Input::Message { sender: env.topology.get_provider_id(sender), message }
            }
            (_, Packet::FetchRefusal { request_id }) => self.receive_fetched(request_id, None)?,
            (sender @ Node::Provider(index), Packet::Fetch { request_id, request }) => {
                if authorize_fetch(&self.disk, &env.topology.get_provider_id(index), &request)
                    .expect(STORAGE_ERROR)
                    .is_err()
                {
                    return Some((sender, Packet::FetchRefusal { request_id }, 0));
                }
                let response = read_range(&self.disk, &request.bucket, request.first_sequence, request.max_count);
                let response = Box::new(response.expect(STORAGE_ERROR));
                return Some((sender, Packet::FetchReply { request_id, response }, 0));
            }
            (_, Packet::FetchReply { request_id, response }) => self.receive_fetched(request_id, Some(response))?,
            (Node::Client(client), Packet::Append { request_id, entry, authenticators, is_takeover }) => {
                let token = RequestToken { connection_id: client as u64, request_id };
                if !self.admit_append(token, entry.entry.blob.len(), env.now_us) {
                    let reply = AppendReply::Refused(Refusal::Overloaded);
                    return Some((Node::Client(client), Packet::AppendReply { request_id, reply }, 0));
                }
                if is_takeover {
                    self.inputs.push(build_delegation(env.topology.get_provider_id(self.index), &entry));
                }
                Input::Append { token, entry, authenticators }
            }
            (sender @ Node::Client(client), Packet::Read { request_id, query, mode }) => {
                if !self.admission.try_admit_read(Work::from_read(client, false), env.now_us) {
                    return Some((sender, Packet::ReadReply { request_id, result: Err(Refusal::Overloaded) }, 0));
                }
                self.reads.start_read(RequestToken { connection_id: client as u64, request_id }, query, mode)?
            }
            (sender @ Node::Client(client), Packet::Ping { request_id, is_handshake, has_receipt }) => {
                let is_gated = is_handshake && !has_receipt;
                return Some(
                    match if is_gated { self.admission.try_admit_device(client, env.now_us) } else { Some(0) } {
                        Some(wait_us) => (sender, Packet::Pong { request_id, is_handshake }, wait_us),
                        None => (sender, Packet::HandshakeRefusal { request_id }, 0),
                    },
                );
            }
            (_, Packet::Checkpoint(signed)) => Input::Checkpoint(signed),
            (_, Packet::ProgressReply { read_id, query, signed }) => {
                self.ledger_calls.get(&(query.bucket, read_id)).filter(|expected| **expected == query)?;
                Input::Relay(RelayInput::LedgerAnswer { read_id, bucket: query.bucket, answer: Some(signed) })
            }
            (_, Packet::ClaimReply { incarnation, claim }) => {
                (incarnation == self.incarnation).then_some(Input::Claimed(claim))?
            }
            (_, Packet::LocateReply(record, target)) => Input::Located(record, target),
            (_, Packet::SubmitReply(value)) => Input::Decision(value),
            (_, packet) => unreachable!("a provider does not serve {packet:?}"),
        };
        self.inputs.push(input);
        None
    }

    /// The network may repeat the packet of an append that is already admitted.
    fn admit_append(&mut self, token: RequestToken, blob_length: usize, now_us: u64) -> bool {
        let [first, last] = [0, u64::MAX].map(|request_id| RequestToken { request_id, ..token });
        let work =
            Work::from_append(token.connection_id as usize, blob_length, self.tickets.range(first..=last).count());
        if !self.tickets.contains_key(&token) {
            self.tickets.extend(self.admission.try_admit_append(work, now_us).map(|ticket| (token, ticket)));
        }
        self.tickets.contains_key(&token)
    }

    fn receive_fetched(&mut self, request_id: u64, response: Option<Box<FetchResponse>>) -> Option<Input> {
        let Some(Fetch { peer, request, .. }) = self.fetches.remove(&request_id) else {
            self.downlink.as_mut()?.receive_response(request_id, response);
            return None;
        };
        Some(Input::Fetched { peer, request, response: response.map(|response| Box::new(response.convert_range())) })
    }

    /// Returns the recipient, the packet and its hold time.
    fn convert_output(&mut self, output: Output, env: &mut Environment) -> Option<(Node, Packet, u64)> {
        let get_client = |token: RequestToken| Node::Client(token.connection_id as usize);
        match output {
            Output::Reply { token: crate::collapse::COLLAPSER_TOKEN, .. } => None,
            Output::Reply { token, reply } => {
                if !matches!(reply, AppendReply::Acknowledged(_))
                    && let Some(ticket) = self.tickets.remove(&token)
                {
                    self.admission
                        .finish_work(ticket, matches!(reply, AppendReply::Saved { .. }).then_some(env.now_us));
                }
                Some((get_client(token), Packet::AppendReply { request_id: token.request_id, reply }, 0))
            }
            Output::RoundReached { token, result } => {
                Some((get_client(token), self.reads.finish_read(token, result.map(|()| None), &self.disk)?, 0))
            }
            Output::Relay(RelayOutput::Finished { token, result }) => {
                Some((get_client(token), self.reads.finish_read(token, result.map(Some), &self.disk)?, 0))
            }
            Output::Relay(RelayOutput::AskLedger { read_id, query }) => {
                self.ledger_calls.insert((query.bucket, read_id), query);
                Some((Node::Ledger, Packet::GetProgress { read_id, query }, 0))
            }
            Output::Send { peer, message, .. } => {
                Some((Node::Provider(env.topology.get_provider_index(&peer)), Packet::Peer(message), 0))
            }
            Output::CancelFetch { peer, request } => {
                self.downlink.as_mut()?.get_queue(peer).cancel_fetch(&request);
                None
            }
            Output::Fetch { peer, request, missing_bytes } => {
                if let Some(downlink) = &mut self.downlink {
                    downlink.get_queue(peer).add_fetch(request, missing_bytes);
                    return None;
                }
                self.fetch_count += 1;
                let fetch = Fetch { peer, request, deadline_us: env.now_us + FETCH_TIMEOUT_US };
                self.fetches.insert(self.fetch_count, fetch);
                let packet = Packet::Fetch { request_id: self.fetch_count, request };
                Some((Node::Provider(env.topology.get_provider_index(&peer)), packet, 0))
            }
            Output::Submit(submission) => Some((Node::Ledger, Packet::Submit(submission), 0)),
            Output::Migrate(step) => Some((Node::Ledger, Packet::Migrate(step), 0)),
            Output::Claim(claim) => Some((Node::Ledger, Packet::Claim { incarnation: self.incarnation, claim }, 0)),
            Output::Locate(bucket) => Some((Node::Ledger, Packet::Locate(bucket), 0)),
            Output::ConfirmFeed(refusal) => {
                let deadline_us = env.now_us + FEED_CONFIRMATION_TIMEOUT_US;
                self.feed_confirmations.push(FeedConfirmation { refusal, history_size: None, deadline_us });
                env.schedule_event(1, Event::Provider(self.index, ProviderEvent::Feed));
                None
            }
            Output::Committed { .. } => None,
        }
    }
}

/// Returns the input that makes a primary propose `entry` at once, as if `sender` took it for the leader.
pub(crate) fn build_delegation(sender: ProviderId, entry: &bucketlog_proof::SignedEntry) -> Input {
    let message = bucketlog_protocol::Message::Forward {
        bucket: entry.entry.header.bucket,
        entries: vec![entry.clone()],
        authenticators: Vec::new(),
    };
    Input::Message { sender, message }
}
