//! The three primaries of one bucket, and the packets in flight between them.

use std::collections::VecDeque;

use bucketlog_proof::{ProviderId, ProviderRecord, ProviderStatus, RoundValue};
use bucketlog_protocol::api::{FetchRequest, FetchResponse, read_range};
use bucketlog_protocol::{
    Identity, Input, Message, Now, Output, RequestToken, Shard, ShardConfig, ShardGroup, Storage, StorageError,
};

use crate::{NETWORK, PROVIDERS, RECORD, sign_entry};

#[derive(Clone)]
pub struct Packet {
    pub sender: usize,
    pub recipient: usize,
    pub payload: Payload,
}

#[derive(Clone)]
pub enum Payload {
    Message(Box<Message>),
    Fetched(FetchRequest, Option<Box<FetchResponse>>),
    Decision(RoundValue),
}

pub struct Replicas<S> {
    pub shards: [ShardGroup<S>; 3],
    pub packets: VecDeque<Packet>,
    pub now: Now,
    /// The ledger's latest decision.
    decision: Option<RoundValue>,
    sync_storage: fn(&S),
}

impl<S: Storage> Replicas<S> {
    pub fn new(storages: [S; 3], sync_storage: fn(&S)) -> Result<Self, StorageError> {
        let mut keys = PROVIDERS.iter().cloned();
        let shards = storages.map(|storage| {
            let identity = Identity {
                key: keys.next().unwrap(),
                network: NETWORK,
                incarnation: 1,
                boot_id: 1,
                losses: Default::default(),
            };
            Shard::new(ShardConfig::default(), identity, storage).into()
        });
        let now = Now { monotonic_us: 0, unix_ms: 0 };
        let mut replicas = Self { shards, packets: VecDeque::new(), now, decision: None, sync_storage };
        let mut inputs = vec![Input::LedgerLink { is_connected: true }];
        for provider in RECORD.primaries.0 {
            let (address, status) = (String::new(), ProviderStatus::Active);
            inputs.push(Input::Provider(ProviderRecord {
                provider,
                operator: provider,
                address,
                incarnation: 1,
                status,
            }));
            inputs.push(Input::PeerLink { peer: provider, is_connected: true });
        }
        inputs.extend([Input::Bucket(*RECORD), Input::Resume(RECORD.bucket)]);
        (0..3).try_for_each(|index| replicas.step_shard(index, inputs.clone()))?;
        Ok(replicas)
    }

    pub fn append_entry(&mut self, index: usize, id: u8, is_takeover: bool) -> Result<(), StorageError> {
        let token = RequestToken { connection_id: 0, request_id: id.into() };
        let message =
            Message::Forward { bucket: RECORD.bucket, entries: vec![sign_entry(id)], authenticators: Vec::new() };
        let delegation = is_takeover.then_some(Input::Message { sender: RECORD.primaries.0[(index + 1) % 3], message });
        self.step_shard(
            index,
            delegation
                .into_iter()
                .chain([Input::Append { token, entry: sign_entry(id), authenticators: Default::default() }])
                .collect(),
        )
    }

    pub fn deliver_packet(&mut self, Packet { sender, recipient, payload }: Packet) -> Result<(), StorageError> {
        let sender = RECORD.primaries.0[sender];
        let input = match payload {
            Payload::Message(message) => Input::Message { sender, message: *message },
            Payload::Fetched(request, response) => {
                Input::Fetched { peer: sender, request, response: response.map(|item| item.convert_range().into()) }
            }
            Payload::Decision(value) => Input::Decision(value),
        };
        self.step_shard(recipient, vec![input])
    }

    /// Delivers up to `max_count` packets in order, including those that the deliveries cause.
    pub fn deliver_packets(&mut self, max_count: usize) -> Result<(), StorageError> {
        for _ in 0..max_count {
            let Some(packet) = self.packets.pop_front() else { break };
            self.deliver_packet(packet)?;
        }
        Ok(())
    }

    /// Runs a shard until it waits for no sync, and queues its outputs.
    pub fn step_shard(&mut self, index: usize, mut inputs: Vec<Input>) -> Result<(), StorageError> {
        let shard = &mut self.shards[index];
        shard.step(&mut inputs, self.now)?;
        while shard.is_waiting_for_sync() {
            (self.sync_storage)(shard.shards[0].storage());
            shard.step(&mut inputs, self.now)?;
        }
        let outputs: Vec<Output> = shard.drain_outputs().collect();
        outputs.into_iter().try_for_each(|output| self.queue_output(index, output))
    }

    fn queue_output(&mut self, index: usize, output: Output) -> Result<(), StorageError> {
        let get_index = |peer: ProviderId| RECORD.primaries.get_index(&peer).ok();
        match output {
            Output::Send { peer, message, .. } => {
                let payload = Payload::Message(message.into());
                self.packets.extend(get_index(peer).map(|recipient| Packet { sender: index, recipient, payload }));
            }
            Output::Fetch { peer, request, .. } => {
                let Some(sender) = get_index(peer) else { return Ok(()) };
                let storage = self.shards[sender].shards[0].storage();
                let response = read_range(storage, &request.bucket, request.first_sequence, request.max_count)?;
                self.packets.push_back(Packet {
                    sender,
                    recipient: index,
                    payload: Payload::Fetched(request, Some(response.into())),
                });
            }
            Output::Submit(submission) => {
                let latest = self.decision.filter(|latest| latest.round >= submission.value.round);
                let payload = Payload::Decision(*self.decision.insert(latest.unwrap_or(submission.value)));
                self.packets.extend((0..3).map(|recipient| Packet {
                    sender: index,
                    recipient,
                    payload: payload.clone(),
                }));
            }
            Output::Reply { .. }
            | Output::CancelFetch { .. }
            | Output::Relay(_)
            | Output::RoundReached { .. }
            | Output::Locate(_)
            | Output::Migrate(_)
            | Output::Claim(_)
            | Output::ConfirmFeed(_)
            | Output::Committed { .. } => {}
        }
        Ok(())
    }
}
