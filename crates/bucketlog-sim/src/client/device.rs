//! The driver of one real [`ClientCore`]. It turns the core's frames into packets, and packets into frames.
//!
//! Each message is its own packet, which the network may lose, repeat or reorder. To the core, that is a provider that
//! withholds or delays single responses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_client_core::{BucketState, ClientCore, ConnectionId, CoreConfig, Event, Now, OperationId, Output};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, EntryHeader, ReadNonce};
use bucketlog_protocol::api::{AppendReply, Refusal};
use bucketlog_protocol::device::{
    Decoded, FrameDecoder, FrameEncoder, MAX_REQUEST_BYTES, Overload, OverloadCause, ReadRequest, Request, Response,
};

use crate::environment::{self, Environment};
use crate::packet::{Envelope, Node, Packet, ReadMode};

const CONFIG: CoreConfig = CoreConfig {
    append_timeout: Duration::from_secs(15),
    read_timeout: Duration::from_secs(10),
    min_failover_timeout: Duration::from_millis(180),
    subscription_check_interval: Duration::from_secs(4),
    max_resubscribe_delay: Duration::from_secs(1),
    is_following_leader: false,
};
const HANDSHAKE_TIMEOUT_US: u64 = 5_000_000;
/// TCP repeats a lost packet of a handshake after this long.
const HANDSHAKE_RETRY_US: u64 = 1_000_000;
/// A packet's request ID is its device's index followed by this many bits of a counter.
pub(super) const COUNTER_BITS: u32 = 32;

pub(super) struct Device {
    pub client: usize,
    pub core: ClientCore,
    pub buckets: BTreeMap<BucketId, Arc<BucketState>>,
    /// Has the recipient of the next append propose it, whether or not it leads.
    pub is_takeover: bool,
    /// The entry of each append packet, by its request ID.
    pub sent_headers: BTreeMap<u64, EntryHeader>,
    index: usize,
    links: BTreeMap<ConnectionId, Link>,
    /// What each packet's request ID stands for.
    calls: BTreeMap<u64, Call>,
    call_count: u64,
    timer_us: Option<u64>,
}

struct Link {
    provider: usize,
    decoder: FrameDecoder,
    /// While the handshake lasts: the time of its next packet, and its deadline.
    handshake_us: Option<(u64, u64)>,
    has_receipt: bool,
    /// That of the provider's process at the end of the handshake.
    boot_id: Option<u32>,
    /// By the core's request ID. Each push is the reply to its own packet, so pushes keep their order.
    subscriptions: BTreeMap<u64, Subscription>,
}

struct Subscription {
    query: ReadRequest,
    credit: u16,
}

#[derive(Clone)]
enum Call {
    Handshake(ConnectionId),
    Request(ConnectionId, u64),
    LedgerLookup(Arc<BucketState>, u64),
}

pub(super) fn get_now(env: &Environment, clock_offset_ms: i64) -> Now {
    Now { elapsed: Duration::from_micros(env.now_us), unix_ms: env.get_unix_ms(clock_offset_ms) }
}

impl Device {
    pub fn new(index: usize, client: usize, env: &Environment) -> Self {
        let mut nonce_count = 0u64;
        let generate_nonce = move || {
            nonce_count += 1;
            let digest = hash_tagged("simulated nonce", &(index as u64, nonce_count));
            ReadNonce(std::array::from_fn(|index| digest.0[index]))
        };
        let config = CoreConfig { is_following_leader: client % 2 == 1, ..CONFIG };
        let core =
            ClientCore::new(Arc::new(env.topology.genesis.clone()), config, env.verifier.clone(), generate_nonce);
        let (buckets, sent_headers, links, calls) = Default::default();
        Self {
            client,
            core,
            buckets,
            is_takeover: false,
            sent_headers,
            index,
            links,
            calls,
            call_count: 0,
            timer_us: None,
        }
    }

    /// Handles whatever is due, executes the core's outputs, and returns its events.
    pub fn run_step(&mut self, env: &mut Environment) -> Vec<(OperationId, Event)> {
        let (now, mut events) = (get_now(env, 0), Vec::new());
        for (connection, link) in &self.links {
            if link.handshake_us.is_some_and(|(_, deadline_us)| deadline_us <= env.now_us) {
                self.core.handle_closed(*connection, "the handshake timed out".to_owned(), now);
            }
        }
        for (_, call) in self
            .calls
            .extract_if(.., |_, call| matches!(call, Call::LedgerLookup(_, deadline_us) if *deadline_us <= env.now_us))
        {
            let Call::LedgerLookup(bucket, _) = call else { continue };
            self.core.handle_ledger_lookup(&bucket, None, now);
        }
        self.core.handle_timeout(now);
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Connect { connection, provider, has_receipt } => {
                    let (provider, decoder) =
                        (env.topology.get_provider_index(&provider), FrameDecoder::new(MAX_REQUEST_BYTES));
                    let handshake_us = Some((env.now_us, env.now_us + HANDSHAKE_TIMEOUT_US));
                    self.links.insert(
                        connection,
                        Link {
                            provider,
                            decoder,
                            handshake_us,
                            has_receipt,
                            boot_id: None,
                            subscriptions: BTreeMap::new(),
                        },
                    );
                }
                Output::Transmit { connection, .. } if self.is_reset(connection, env) => {
                    self.core.handle_closed(connection, "the connection was reset".to_owned(), now);
                }
                Output::Transmit { connection, bytes } => self.send_frames(connection, &bytes, env),
                Output::Close { connection } => drop(self.links.remove(&connection)),
                Output::LookUpBucket { bucket: state } => {
                    let bucket = state.id();
                    let request_id = self.add_call(Call::LedgerLookup(state, env.now_us + HANDSHAKE_RETRY_US));
                    self.send_packet(Node::Ledger, Packet::Lookup { request_id, bucket, epoch: None }, env);
                }
                Output::Event { operation, event, .. } => events.push((operation, event)),
                Output::Located { .. } | Output::Checkpoint { .. } | Output::WriterKey { .. } => {}
            }
        }
        self.send_handshakes(env);
        let handshake_times = self.links.values().filter_map(|link| Some(link.handshake_us?.0));
        let next_us =
            handshake_times.chain(self.core.get_next_timeout().map(|time| time.as_nanos().div_ceil(1000) as u64)).min();
        self.timer_us.take_if(|timer_us| *timer_us <= env.now_us);
        if let Some(next_us) = next_us.filter(|next_us| self.timer_us.is_none_or(|timer_us| *next_us < timer_us)) {
            assert!(next_us > env.now_us, "unbounded state: a client's timeout is due again at once");
            env.schedule_event(*self.timer_us.insert(next_us) - env.now_us, environment::Event::Device(self.index));
        }
        events
    }

    /// Passes the reply to packet `request_id` to the core.
    pub fn receive_packet(&mut self, request_id: u64, packet: Packet, env: &mut Environment) {
        let now = get_now(env, 0);
        let is_receipt = matches!(packet, Packet::AppendReply { reply: AppendReply::Acknowledged(_), .. });
        let call = if is_receipt { self.calls.get(&request_id).cloned() } else { self.calls.remove(&request_id) };
        match (call, packet) {
            (Some(Call::Handshake(connection)), packet) => {
                let link = self.links.get_mut(&connection).filter(|link| link.handshake_us.is_some());
                let handshake = link.and_then(|link| {
                    link.boot_id = env.boot_ids.get(&link.provider).copied();
                    link.handshake_us.take()
                });
                match packet {
                    _ if handshake.is_none() => {}
                    Packet::HandshakeRefusal { .. } => self.core.handle_refused(connection, now),
                    _ => self.core.handle_opened(connection, [0; _], now),
                }
            }
            (Some(Call::LedgerLookup(bucket, _)), Packet::LookupReply { lookup, .. }) => {
                self.core.handle_ledger_lookup(&bucket, lookup, now);
            }
            (Some(Call::Request(connection, id)), packet) => {
                let response = convert_reply(packet);
                self.pass_response(connection, id, &response, env);
                self.continue_subscription((connection, id), &response, env);
            }
            _ => {}
        }
    }

    /// Returns true if a packet on `connection` would reach a later process than its handshake did.
    fn is_reset(&self, connection: ConnectionId, env: &Environment) -> bool {
        let link = &self.links[&connection];
        env.has_connection_resets
            && env.boot_ids.get(&link.provider).is_some_and(|boot_id| link.boot_id != Some(*boot_id))
            && env.network.is_connected(Node::Client(self.client), Node::Provider(link.provider))
    }

    fn pass_response(&mut self, connection: ConnectionId, id: u64, response: &Response, env: &Environment) {
        let (mut encoder, mut bytes) = (FrameEncoder::default(), Vec::new());
        encoder.push_message(id, response);
        encoder.write_frames(&mut bytes, usize::MAX);
        self.core.handle_bytes(connection, &bytes, get_now(env, 0));
    }

    fn send_frames(&mut self, connection: ConnectionId, mut bytes: &[u8], env: &mut Environment) {
        let initial = Response::Received { chunk_byte_count: self.links[&connection].decoder.count_chunk_bytes() };
        loop {
            let link = self.links.get_mut(&connection).expect("the core writes only to open connections");
            let (id, request) = match link.decoder.decode_next(&mut bytes).expect("the core writes valid frames") {
                Some(Decoded::Message { id, message }) => (id, message),
                Some(_) => continue,
                None => {
                    // A link has no bandwidth limit, so chunks are acknowledged at once.
                    let response = Response::Received { chunk_byte_count: link.decoder.count_chunk_bytes() };
                    if response != initial {
                        self.pass_response(connection, 0, &response, env);
                    }
                    return;
                }
            };
            let (recipient, request_id) = (Node::Provider(link.provider), self.add_call(Call::Request(connection, id)));
            let subscriptions = &mut self.links.get_mut(&connection).expect("the link exists").subscriptions;
            let build_read = |query, mode| Packet::Read { request_id, query: Box::new(query), mode };
            let packet = match request {
                Request::Append(entry, authenticators) => {
                    self.sent_headers.insert(request_id, entry.entry.header.clone());
                    Packet::Append {
                        request_id,
                        entry,
                        authenticators,
                        is_takeover: std::mem::take(&mut self.is_takeover),
                    }
                }
                Request::Read { query, .. } => build_read(query, ReadMode::Plain),
                Request::FreshRead { query, nonce, .. } => build_read(query, ReadMode::Fresh(nonce)),
                Request::Subscribe { query, credit, .. } => {
                    subscriptions.insert(id, Subscription { query: query.clone(), credit });
                    build_read(query, ReadMode::Plain)
                }
                Request::Credit(count) => {
                    let Some(subscription) = subscriptions.get_mut(&id) else { continue };
                    subscription.credit += count;
                    if subscription.credit > count {
                        continue;
                    }
                    build_read(subscription.query.clone(), ReadMode::Push)
                }
                Request::Cancel => {
                    subscriptions.remove(&id);
                    continue;
                }
                Request::Locate { bucket, epoch } => Packet::Lookup { request_id, bucket, epoch },
                Request::Checkpoint(signed) => Packet::Checkpoint(signed),
                Request::Ping => Packet::Ping { request_id, is_handshake: false, has_receipt: false },
                request => unreachable!("no simulated operation sends {request:?}"),
            };
            self.send_packet(recipient, packet, env);
        }
    }

    /// Asks for the push after `response`, if request `id` is a subscription that has credit.
    fn continue_subscription(
        &mut self,
        (connection, id): (ConnectionId, u64),
        response: &Response,
        env: &mut Environment,
    ) {
        let (Some(link), Response::Read(response)) = (self.links.get_mut(&connection), response) else { return };
        let Some(Subscription { query, credit }) = link.subscriptions.get_mut(&id) else { return };
        let sequences = query.first_sequence..query.first_sequence + query.max_count;
        query.first_sequence += response.range.as_ref().map_or(0, |range| range.count_entries(sequences));
        query.known_sizes = vec![response.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size)];
        query.min_round = response.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.round);
        *credit -= 1;
        if *credit > 0 {
            let (recipient, query) = (Node::Provider(link.provider), Box::new(query.clone()));
            let request_id = self.add_call(Call::Request(connection, id));
            self.send_packet(recipient, Packet::Read { request_id, query, mode: ReadMode::Push }, env);
        }
    }

    fn send_handshakes(&mut self, env: &mut Environment) {
        let mut due = Vec::new();
        for (connection, link) in &mut self.links {
            if let Some((send_us, _)) = link.handshake_us.as_mut().filter(|(send_us, _)| *send_us <= env.now_us) {
                *send_us += HANDSHAKE_RETRY_US;
                due.push((*connection, Node::Provider(link.provider), link.has_receipt));
            }
        }
        for (connection, recipient, has_receipt) in due {
            let request_id = self.add_call(Call::Handshake(connection));
            self.send_packet(recipient, Packet::Ping { request_id, is_handshake: true, has_receipt }, env);
        }
    }

    fn add_call(&mut self, call: Call) -> u64 {
        self.call_count += 1;
        let request_id = (self.index as u64) << COUNTER_BITS | self.call_count;
        self.calls.insert(request_id, call);
        request_id
    }

    fn send_packet(&self, recipient: Node, packet: Packet, env: &mut Environment) {
        env.send_envelope(Envelope { sender: Node::Client(self.client), recipient, packet }, 0);
    }
}

fn convert_reply(packet: Packet) -> Response {
    let refusal = match packet {
        Packet::AppendReply { reply: AppendReply::Acknowledged(receipt), .. } => {
            return Response::Acknowledged(receipt);
        }
        Packet::AppendReply { reply: AppendReply::Saved { checkpoint, proof, later_peaks }, .. } => {
            return Response::Saved { checkpoint, proof, later_peaks };
        }
        Packet::ReadReply { result: Ok((response, None)), .. } => return Response::Read(response),
        Packet::ReadReply { result: Ok((response, Some(proof))), .. } => {
            return Response::FreshRead { response, proof };
        }
        Packet::LookupReply { lookup, .. } => return Response::Location(lookup),
        Packet::Pong { .. } => return Response::Pong,
        Packet::AppendReply { reply: AppendReply::Refused(refusal), .. }
        | Packet::ReadReply { result: Err(refusal), .. } => refusal,
        packet => unreachable!("a client does not get {packet:?}"),
    };
    match refusal {
        Refusal::Overloaded => {
            Response::Overloaded(Overload { cause: OverloadCause::AppendQueue, retry_after_ms: 100 })
        }
        refusal => Response::Refused(refusal),
    }
}
