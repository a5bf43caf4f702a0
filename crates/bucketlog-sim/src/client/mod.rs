//! Applications that write, read and subscribe through the SDK's real core, and retry whatever times out.
//!
//! The checker sees each of the core's results, and separately every append reply that reaches a client.

mod device;

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_client_core::{
    Answer, BucketState, Event, KnownCheckpoints, LogEntry, OperationError, OperationId, Query, Target, Task,
};
use bucketlog_proof::{BucketId, Checkpoint, Entry, ProviderId, SignedCheckpoint, SignedEntry, VerifiedCheckpoint};
use bucketlog_protocol::api::{AppendReply, Refusal};

use self::device::{COUNTER_BITS, Device, get_now};
use crate::environment::Environment;
use crate::packet::{Envelope, Packet};

pub struct Request {
    pub client: usize,
    pub bucket: BucketId,
    pub operation: Operation,
    pub outcome: Option<Outcome>,
    /// True if `outcome` is a refusal after which a primary may still save the entry.
    pub is_refusal_unconfirmed: bool,
    device_index: usize,
    /// Its latest operation in the core.
    operation_id: OperationId,
}

pub enum Operation {
    Write(Box<Write>),
    Read(Read),
    /// It has delivered the entries below `next_sequence`, and ends at `end_sequence`.
    Subscription {
        next_sequence: u64,
        end_sequence: Option<u64>,
    },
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
    /// Two primaries refused the entry because of the ledger's fence alone.
    Fenced,
    /// Two primaries refused the entry because of the bucket's paid limits.
    OverLimit,
    /// Two primaries refused the entry because the horizon covers it.
    Expired,
    /// Two primaries refused the entry because the log has its withdrawal.
    Withdrawn,
    Read {
        size: u64,
    },
    /// A subscription delivered this many entries.
    Subscribed {
        size: u64,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions {
    pub client: usize,
    /// The provider that gets the first attempt, as a takeover from a new device. By default, the core selects it.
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
}

pub struct Read {
    /// The bucket's saved size when the read began, which only the checker uses.
    saved_size: u64,
}

#[derive(Default)]
pub struct Clients {
    pub requests: Vec<Request>,
    /// The answers that a core found invalid.
    pub rejected_answer_count: u64,
    pub retry_count: u64,
    /// The operations that ended without an outcome, and that the application started again.
    pub restart_count: u64,
    devices: Vec<Device>,
    /// The index of each client's long-lived device.
    device_indexes: BTreeMap<usize, usize>,
    /// The request index of each operation, at its ID minus 1.
    operation_requests: Vec<usize>,
    /// The epoch in which each client last finished a request of each bucket. Its new devices start there.
    known_epochs: BTreeMap<(usize, BucketId), u32>,
}

impl Clients {
    pub(crate) fn start_write(&mut self, entry: SignedEntry, options: WriteOptions, env: &mut Environment) -> usize {
        let bucket = entry.entry.header.bucket;
        let operation = Operation::Write(Box::new(Write { entry, receipts: BTreeSet::new(), options }));
        self.start_request((options.client, options.first_provider.is_some()), bucket, operation, env)
    }

    pub(crate) fn start_read(
        &mut self,
        client: usize,
        bucket: BucketId,
        is_new_device: bool,
        env: &mut Environment,
    ) -> usize {
        let read = Read { saved_size: env.checker.get_history(&bucket).saved_size };
        self.start_request((client, is_new_device), bucket, Operation::Read(read), env)
    }

    pub(crate) fn start_subscription(&mut self, client: usize, bucket: BucketId, env: &mut Environment) -> usize {
        self.start_request(
            (client, false),
            bucket,
            Operation::Subscription { next_sequence: 0, end_sequence: None },
            env,
        )
    }

    /// Makes the subscriptions of `buckets` end once they have delivered every write that is saved by now.
    pub(crate) fn finish_subscriptions(&mut self, buckets: &[BucketId], env: &Environment) {
        for request in self.requests.iter_mut().filter(|request| buckets.contains(&request.bucket)) {
            if let Operation::Subscription { end_sequence, .. } = &mut request.operation {
                end_sequence.get_or_insert(env.checker.get_history(&request.bucket).saved_size);
                request.handle_entries(&[], env);
                if request.outcome.is_some() {
                    self.devices[request.device_index].core.cancel_operation(request.operation_id);
                }
            }
        }
    }

    pub(crate) fn handle_envelope(&mut self, envelope: Envelope, is_sender_honest: bool, env: &mut Environment) {
        let Envelope { sender, packet, .. } = envelope;
        let (Packet::AppendReply { request_id, .. }
        | Packet::ReadReply { request_id, .. }
        | Packet::LookupReply { request_id, .. }
        | Packet::HandshakeRefusal { request_id }
        | Packet::Pong { request_id, .. }) = packet
        else {
            unreachable!("clients get only replies")
        };
        let device_index = (request_id >> COUNTER_BITS) as usize;
        let device = &mut self.devices[device_index];
        if let Packet::AppendReply { reply, .. } = &packet {
            let header = device.sent_headers.get(&request_id);
            let is_sender = |request: &&mut Request| {
                request.device_index == device_index && request.get_entry().map(|signed| &signed.entry.header) == header
            };
            for request in self.requests.iter_mut().filter(is_sender) {
                let is_valid = request.check_append_reply(reply, env).is_some();
                assert!(is_valid || !is_sender_honest, "invalid reply: {sender:?} sent {reply:?}");
            }
        }
        device.receive_packet(request_id, packet, env);
        self.run_device(device_index, env);
        let statistics = self.devices[device_index].core.take_statistics();
        self.retry_count += statistics.retry_count;
        let invalid_count = statistics.invalid_reply_count;
        assert!(invalid_count == 0 || !is_sender_honest, "invalid reply: the core rejects an answer of {sender:?}");
        self.rejected_answer_count += invalid_count;
    }

    /// Runs a device until its core has no further event.
    pub(crate) fn run_device(&mut self, device_index: usize, env: &mut Environment) {
        loop {
            let events = self.devices[device_index].run_step(env);
            if events.is_empty() {
                return;
            }
            events.into_iter().for_each(|(id, event)| self.handle_event(id, event, env));
        }
    }

    fn handle_event(&mut self, id: OperationId, event: Event, env: &mut Environment) {
        let request_index = self.operation_requests[id.0 as usize - 1];
        let request = &mut self.requests[request_index];
        let device = &mut self.devices[request.device_index];
        match (event, &request.operation) {
            (Event::Acknowledged(_), Operation::Write(write)) if write.options.is_receipt_final => {
                request.outcome = Some(Outcome::Acknowledged);
            }
            (Event::Entries(entries), _) => {
                request.handle_entries(&entries, env);
                device.core.release_entries(id, get_now(env, 0));
            }
            (Event::Finished(result), _) => {
                env.trace_event(|| format!("request {request_index} ends with error {:?}", result.as_ref().err()));
                request.is_refusal_unconfirmed = matches!(result, Err(OperationError::UnconfirmedRefusal { .. }));
                request.outcome = request.convert_result(result, env);
                if request.outcome.is_none() {
                    self.restart_count += 1;
                    return self.start_operation(request_index, Target::Primaries, env);
                }
            }
            (Event::Acknowledged(_) | Event::Slow, _) => {}
        }
        if request.outcome.is_some() {
            device.core.cancel_operation(id);
            self.known_epochs
                .insert((device.client, request.bucket), device.buckets[&request.bucket].get_record().epoch);
        }
    }

    /// A new device knows its client's epoch of the bucket, but no checkpoint, and has no connection.
    fn start_request(
        &mut self,
        (client, is_new_device): (usize, bool),
        bucket: BucketId,
        operation: Operation,
        env: &mut Environment,
    ) -> usize {
        let (request_index, new_index) = (self.requests.len(), self.devices.len());
        let device_index =
            if is_new_device { new_index } else { *self.device_indexes.entry(client).or_insert(new_index) };
        if device_index == new_index {
            self.devices.push(Device::new(new_index, client, env));
        }
        let first_provider = if let Operation::Write(write) = &operation { write.options.first_provider } else { None };
        let first_provider = first_provider.map(|index| env.topology.get_provider_id(index));
        let (epochs, epoch) =
            (&env.checker.get_history(&bucket).epochs, self.known_epochs.get(&(client, bucket)).unwrap_or(&0));
        // The core uses only primaries, so the device starts in the nearest epoch that has `first_provider`.
        let mut records = epochs.range(..=epoch).rev().chain(epochs.range(epoch..)).map(|(_, record)| *record);
        let record = records.find(|record| first_provider.is_none_or(|id| record.primaries.0.contains(&id)));
        let record = record.unwrap_or(epochs[epoch]);
        let create_state = || {
            let state = BucketState::new(record, KnownCheckpoints::new(Checkpoint::initial(bucket)), None, false);
            let topology = &env.topology;
            // Each device lacks the writer keys of another quarter of the providers.
            for index in (0..topology.provider_keys.len()).filter(|index| (index + device_index) % 4 != 3) {
                for writer in [&topology.owner_key, &topology.guest_key].map(|key| key.public_key()) {
                    let key = topology.derive_writer_key(index, &writer);
                    state.insert_writer_key(writer, topology.get_provider_id(index), key);
                }
            }
            state.into()
        };
        let device = &mut self.devices[device_index];
        device.buckets.entry(bucket).or_insert_with(create_state);
        device.is_takeover = first_provider.is_some();
        let target = first_provider.map_or(Target::Primaries, Target::StartingAt);
        self.requests.push(Request {
            client,
            bucket,
            operation,
            outcome: None,
            is_refusal_unconfirmed: false,
            device_index,
            operation_id: OperationId(0),
        });
        self.start_operation(request_index, target, env);
        self.run_device(device_index, env);
        request_index
    }

    fn start_operation(&mut self, request_index: usize, target: Target, env: &Environment) {
        let request = &mut self.requests[request_index];
        self.operation_requests.push(request_index);
        request.operation_id = OperationId(self.operation_requests.len() as u64);
        let (task, clock_offset_ms) = match request.operation {
            Operation::Write(ref write) => {
                (Task::Append { entry: write.entry.clone(), predecessor: None }, write.options.clock_offset_ms)
            }
            Operation::Read(_) => (Task::FreshRead(Query::default()), 0),
            Operation::Subscription { next_sequence, .. } => (Task::Subscribe { next_sequence }, 0),
        };
        let device = &mut self.devices[request.device_index];
        let (bucket, key) = (device.buckets[&request.bucket].clone(), env.topology.owner_key.clone());
        let operation = bucketlog_client_core::Operation { bucket, key, target, task, is_uncached: false };
        device.core.start_operation(request.operation_id, operation, get_now(env, clock_offset_ms));
    }
}

impl Request {
    /// Returns the entry of a write.
    pub fn get_entry(&self) -> Option<&SignedEntry> {
        match &self.operation {
            Operation::Write(write) => Some(&write.entry),
            Operation::Read(_) | Operation::Subscription { .. } => None,
        }
    }

    /// Checks the result of an operation. Returns `None` if the application would retry.
    fn convert_result(&self, result: Result<Answer, OperationError>, env: &mut Environment) -> Option<Outcome> {
        // An adversary may never answer, so the application gives up too. The refusal must be as true as a confirmed one.
        let result = result.map_err(|error| match error {
            OperationError::UnconfirmedRefusal { refusal, .. } => OperationError::Refused(refusal),
            error => error,
        });
        match (result, &self.operation) {
            (Ok(Answer::Saved(saved)), Operation::Write(write)) => {
                env.checker.check_saved_write(&write.entry.entry, saved.sequence, saved.checkpoint.checkpoint());
                Some(Outcome::Saved { sequence: saved.sequence })
            }
            (Ok(Answer::Read(head, _)), Operation::Read(read)) => {
                env.checker.check_fresh_read(&head.checkpoint, read.saved_size);
                Some(Outcome::Read { size: head.checkpoint.size })
            }
            (Err(OperationError::Refused(Refusal::Unauthorized)), Operation::Write(write)) => {
                let (history, header) = (env.checker.get_history(&self.bucket), &write.entry.entry.header);
                assert!(!history.is_current_device_blob(header), "false refusal: {header:?} is authorized");
                Some(Outcome::Unauthorized)
            }
            (Err(OperationError::Refused(Refusal::Fenced)), Operation::Write(_)) => Some(Outcome::Fenced),
            (Err(OperationError::Refused(Refusal::Limit(_))), Operation::Write(_)) => Some(Outcome::OverLimit),
            (Err(OperationError::Refused(Refusal::Expired { .. })), Operation::Write(write))
                if is_expired(&write.entry.entry, env) =>
            {
                Some(Outcome::Expired)
            }
            (Err(OperationError::Refused(Refusal::Withdrawn)), Operation::Write(write))
                if is_withdrawn(&write.entry.entry, env) =>
            {
                Some(Outcome::Withdrawn)
            }
            (Err(OperationError::Timeout(_) | OperationError::Refused(Refusal::UnknownBucket)), _) => None,
            (result, _) => panic!("invalid reply: one faulty primary caused the result {result:?}"),
        }
    }

    /// Checks that a subscription continues with the entries of the bucket's one history.
    fn handle_entries(&mut self, entries: &[LogEntry], env: &Environment) {
        let Operation::Subscription { next_sequence, end_sequence } = &mut self.operation else {
            unreachable!("only a subscription yields entries")
        };
        for entry in entries {
            let (history, index) = (env.checker.get_history(&self.bucket), *next_sequence as usize);
            let expected = &history.entries[index];
            let is_intact = match entry.collapsed_run {
                Some(_) => history.is_collapsed(index),
                None => entry.header == expected.header && (entry.deleted_by.is_some() || entry.blob == expected.blob),
            };
            assert!(entry.sequence == *next_sequence && is_intact, "stale read: entry {next_sequence} is {entry:?}");
            *next_sequence += 1;
        }
        if end_sequence.is_some_and(|end_sequence| *next_sequence >= end_sequence) {
            self.outcome = Some(Outcome::Subscribed { size: *next_sequence });
        }
    }

    /// Returns `None` if an honest provider may not send `reply`.
    fn check_append_reply(&mut self, reply: &AppendReply, env: &mut Environment) -> Option<()> {
        let Operation::Write(write) = &mut self.operation else { return None };
        let (topology, entry) = (&env.topology, &write.entry.entry);
        match reply {
            AppendReply::Acknowledged(receipt) => {
                let primaries = &env.checker.get_history(&self.bucket).epochs.get(&receipt.proposal.epoch)?.primaries;
                receipt.verify(&entry.header, &topology.network, primaries, &*env.verifier).ok()?;
                let position = receipt.signature.position;
                write.receipts.insert((receipt.signature.signer, position.incarnation, position.boot_id));
            }
            AppendReply::Saved { checkpoint, proof, .. } => {
                proof.verify(&entry.header, &verify_checkpoint(checkpoint.clone(), &self.bucket, env)?).ok()?;
                env.checker.check_saved_write(entry, proof.sequence, &checkpoint.checkpoint);
            }
            AppendReply::Refused(Refusal::Unauthorized) if entry.header.writer != topology.owner_key.public_key() => {}
            AppendReply::Refused(Refusal::Unauthorized | Refusal::Invalid(_)) => return None,
            AppendReply::Refused(Refusal::Expired { .. }) if !is_expired(entry, env) => return None,
            AppendReply::Refused(Refusal::Withdrawn) if !is_withdrawn(entry, env) => return None,
            AppendReply::Refused(_) => {}
        }
        Some(())
    }
}

/// Returns true if `entry` can no longer be appended, and the log does not hold it.
fn is_expired(entry: &Entry, env: &Environment) -> bool {
    let history = env.checker.get_history(&entry.header.bucket);
    history.is_expired(&entry.header) && history.find_entry(entry).is_none_or(|index| history.is_collapsed(index))
}

/// Returns true if the log has the withdrawal of `entry`, and does not hold `entry`.
fn is_withdrawn(entry: &Entry, env: &Environment) -> bool {
    let history = env.checker.get_history(&entry.header.bucket);
    history.find_withdrawal(&entry.header).is_some()
        && history.find_entry(entry).is_none_or(|index| history.is_collapsed(index))
}

/// Returns `None` unless two primaries of an activated epoch have signed.
fn verify_checkpoint(signed: SignedCheckpoint, bucket: &BucketId, env: &Environment) -> Option<VerifiedCheckpoint> {
    let primaries = &env.checker.get_history(bucket).epochs.get(&signed.checkpoint.epoch)?.primaries;
    signed.verify(&env.topology.network, bucket, primaries, &*env.verifier).ok()
}
