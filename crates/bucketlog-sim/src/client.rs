//! Clients that write and read as the SDK does: they verify every answer, and retry at the next primary.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::{
    BucketId, BucketRecord, Checkpoint, ProviderId, SignedCheckpoint, SignedEntry, VerifiedCheckpoint,
};
use bucketlog_protocol::api::{AppendReply, Refusal};
use bucketlog_protocol::leader::rank_primaries;

use crate::environment::{Environment, Event};
use crate::packet::{Envelope, Node, Packet};

const ATTEMPT_TIMEOUT_US: u64 = 1_000_000;
/// A request ID holds the request's index in its low bits, and the attempt above them.
const INDEX_BITS: u32 = 20;

pub struct Request {
    pub client: usize,
    pub bucket: BucketId,
    pub operation: Operation,
    pub outcome: Option<Outcome>,
    attempt: u64,
    /// The epoch whose primaries get the current attempt.
    record: BucketRecord,
}

pub enum Operation {
    Write(Box<Write>),
    Read(Read),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Saved {
        sequence: u64,
    },
    /// The client stopped retrying when it got a receipt.
    Acknowledged,
    /// Two primaries refused the writer's key.
    Unauthorized,
    /// Two primaries refused the entry because of the bucket's paid limits.
    OverLimit,
    Read {
        size: u64,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions {
    pub client: usize,
    /// The provider that gets the first attempt, as a takeover. The default is the leader.
    pub first_provider: Option<usize>,
    /// Stops retrying at the first receipt, which leaves the entry to the receipt's signer.
    pub is_receipt_final: bool,
    pub clock_offset_ms: i64,
}

pub struct Write {
    pub entry: SignedEntry,
    /// The signer, incarnation and boot ID of each verified receipt.
    pub receipts: BTreeSet<(ProviderId, u32, u32)>,
    options: WriteOptions,
    refusing_providers: BTreeSet<usize>,
}

pub struct Read {
    /// The bucket's saved size when the read began, which only the checker uses.
    saved_size: u64,
    is_ledger_allowed: bool,
    /// The answers to the current attempt, by provider.
    answers: BTreeMap<usize, Checkpoint>,
}

#[derive(Default)]
pub struct Clients {
    pub requests: Vec<Request>,
    /// The epoch in which each client last finished a request of each bucket. Its next request starts there.
    known_epochs: BTreeMap<(usize, BucketId), u32>,
}

impl Clients {
    pub(crate) fn start_write(&mut self, entry: SignedEntry, options: WriteOptions, env: &mut Environment) -> usize {
        let bucket = entry.entry.header.bucket;
        let write = Write { entry, receipts: BTreeSet::new(), options, refusing_providers: BTreeSet::new() };
        self.start_request(options.client, bucket, Operation::Write(Box::new(write)), env)
    }

    pub(crate) fn start_read(
        &mut self,
        client: usize,
        bucket: BucketId,
        is_ledger_allowed: bool,
        env: &mut Environment,
    ) -> usize {
        let saved_size = env.checker.get_history(&bucket).saved_size;
        let read = Read { saved_size, is_ledger_allowed, answers: BTreeMap::new() };
        self.start_request(client, bucket, Operation::Read(read), env)
    }

    pub(crate) fn handle_timeout(&mut self, request_index: usize, attempt: u64, env: &mut Environment) {
        let request = &mut self.requests[request_index];
        if request.outcome.is_none() && request.attempt == attempt {
            request.attempt += 1;
            request.record = *env.checker.get_history(&request.bucket).get_active();
            if let Operation::Read(read) = &mut request.operation {
                read.is_ledger_allowed = true;
            }
            request.send_attempt(request_index, env);
        }
    }

    pub(crate) fn handle_envelope(&mut self, envelope: Envelope, is_sender_honest: bool, env: &mut Environment) {
        let (Packet::AppendReply { request_id, .. }
        | Packet::ReadReply { request_id, .. }
        | Packet::GetRoundReply { request_id, .. }) = envelope.packet
        else {
            unreachable!("clients get only replies")
        };
        let request = &mut self.requests[(request_id % (1 << INDEX_BITS)) as usize];
        let is_current = request_id >> INDEX_BITS == request.attempt && request.outcome.is_none();
        match (envelope.sender, envelope.packet) {
            (Node::Provider(sender), Packet::AppendReply { reply, .. }) => {
                let is_valid = request.handle_append_reply(sender, &reply, env).is_some();
                assert!(is_valid || !is_sender_honest, "invalid reply: provider {sender} sent {reply:?}");
            }
            (Node::Provider(sender), Packet::ReadReply { result: Ok(signed), .. }) if is_current => {
                let is_valid = request.handle_read_reply(sender, signed, env).is_some();
                assert!(is_valid || !is_sender_honest, "invalid reply: provider {sender} sent an invalid checkpoint");
            }
            (_, Packet::GetRoundReply { round, record, .. }) if is_current => {
                request.record = record;
                request.send_reads(request_id, round, env);
            }
            _ => {}
        }
        if request.outcome.is_some() {
            self.known_epochs.insert((request.client, request.bucket), request.record.epoch);
        }
    }

    fn start_request(&mut self, client: usize, bucket: BucketId, operation: Operation, env: &mut Environment) -> usize {
        let request_index = self.requests.len();
        let record = env.checker.get_history(&bucket).epochs[self.known_epochs.get(&(client, bucket)).unwrap_or(&0)];
        let mut request = Request { client, bucket, operation, outcome: None, attempt: 0, record };
        request.send_attempt(request_index, env);
        self.requests.push(request);
        request_index
    }
}

impl Request {
    /// Returns the entry of a write.
    pub fn get_entry(&self) -> Option<&SignedEntry> {
        match &self.operation {
            Operation::Write(write) => Some(&write.entry),
            Operation::Read(_) => None,
        }
    }

    fn send_attempt(&mut self, request_index: usize, env: &mut Environment) {
        let (bucket, attempt) = (self.bucket, self.attempt);
        let request_id = attempt << INDEX_BITS | request_index as u64;
        env.schedule_event(ATTEMPT_TIMEOUT_US, Event::Retry { request_index, attempt });
        match &mut self.operation {
            Operation::Write(write) => {
                let topology = &env.topology;
                let unix_ms = env.get_unix_ms(write.options.clock_offset_ms);
                let primaries = &self.record.primaries;
                let ranking = rank_primaries(&topology.genesis.window, &bucket, primaries, unix_ms);
                let first_provider = write.options.first_provider.filter(|_| attempt == 0);
                let provider = first_provider.unwrap_or(topology.get_provider_index(&ranking[attempt as usize % 3]));
                let is_takeover = attempt > 0 || first_provider.is_some();
                let packet = Packet::Append { request_id, entry: write.entry.clone(), is_takeover };
                self.send_packet(Node::Provider(provider), packet, env);
            }
            Operation::Read(read) => {
                read.answers.clear();
                match read.is_ledger_allowed {
                    true => self.send_packet(Node::Ledger, Packet::GetRound { request_id, bucket }, env),
                    false => self.send_reads(request_id, 0, env),
                }
            }
        }
    }

    fn send_reads(&self, request_id: u64, min_round: u64, env: &mut Environment) {
        for provider in self.record.primaries.0.map(|provider| env.topology.get_provider_index(&provider)) {
            let packet = Packet::Read { request_id, bucket: self.bucket, min_round };
            self.send_packet(Node::Provider(provider), packet, env);
        }
    }

    fn send_packet(&self, recipient: Node, packet: Packet, env: &mut Environment) {
        env.send_envelope(Envelope { sender: Node::Client(self.client), recipient, packet }, 0);
    }

    /// Returns `None` if an honest provider may not send `reply`.
    fn handle_append_reply(&mut self, sender: usize, reply: &AppendReply, env: &mut Environment) -> Option<()> {
        let Operation::Write(write) = &mut self.operation else { return None };
        let (topology, entry) = (&env.topology, &write.entry.entry);
        match reply {
            AppendReply::Acknowledged(receipt) => {
                let primaries = &env.checker.get_history(&self.bucket).epochs.get(&receipt.proposal.epoch)?.primaries;
                receipt.verify(&entry.header, &topology.network, primaries, &*env.verifier).ok()?;
                let position = receipt.signature.position;
                write.receipts.insert((receipt.signature.signer, position.incarnation, position.boot_id));
                if write.options.is_receipt_final {
                    self.outcome.get_or_insert(Outcome::Acknowledged);
                }
            }
            AppendReply::Saved { checkpoint, proof } => {
                proof.verify(&entry.header, &verify_checkpoint(checkpoint.clone(), &self.bucket, env)?).ok()?;
                env.checker.check_saved_write(entry, proof.sequence, &checkpoint.checkpoint);
                self.outcome = Some(Outcome::Saved { sequence: proof.sequence });
            }
            AppendReply::Refused(Refusal::Unauthorized) if entry.header.writer != topology.owner_key.public_key() => {
                write.refusing_providers.insert(sender);
                if write.refusing_providers.len() == 2 {
                    self.outcome.get_or_insert(Outcome::Unauthorized);
                }
            }
            AppendReply::Refused(Refusal::Limit(_)) => {
                write.refusing_providers.insert(sender);
                if write.refusing_providers.len() == 2 {
                    self.outcome.get_or_insert(Outcome::OverLimit);
                }
            }
            AppendReply::Refused(Refusal::Unauthorized | Refusal::Invalid(_)) => return None,
            AppendReply::Refused(_) => {}
        }
        Some(())
    }

    /// Returns `None` if `signed` is invalid.
    fn handle_read_reply(&mut self, sender: usize, signed: Option<SignedCheckpoint>, env: &Environment) -> Option<()> {
        let Operation::Read(read) = &mut self.operation else { return None };
        let checkpoint = match signed {
            Some(signed) => *verify_checkpoint(signed, &self.bucket, env)?.checkpoint(),
            None => Checkpoint::initial(self.bucket),
        };
        if !read.is_ledger_allowed && (checkpoint.is_sealed || checkpoint.epoch != self.record.epoch) {
            // Only the ledger knows which primaries are active now, and the next attempt asks it.
            return Some(());
        }
        read.answers.insert(sender, checkpoint);
        if read.answers.len() == if read.is_ledger_allowed { 2 } else { 3 } {
            let highest = read.answers.values().max_by_key(|checkpoint| checkpoint.round)?;
            env.checker.check_fresh_read(highest, read.saved_size);
            self.outcome = Some(Outcome::Read { size: highest.size });
        }
        Some(())
    }
}

/// Returns `None` unless two primaries of an activated epoch have signed.
fn verify_checkpoint(signed: SignedCheckpoint, bucket: &BucketId, env: &Environment) -> Option<VerifiedCheckpoint> {
    let primaries = &env.checker.get_history(bucket).epochs.get(&signed.checkpoint.epoch)?.primaries;
    signed.verify(&env.topology.network, bucket, primaries, &*env.verifier).ok()
}
