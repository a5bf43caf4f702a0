//! A provider with a selectable fault.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_client::Refusal;
use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::{Canonical, EntryKind, InclusionPath, Policy};
use bucketlog_protocol::api::AppendReply;
use bucketlog_rpc::provider::{
    AnchorPath, AppendRequest, AppendResponse, EntryKey, ProveRequest, ProveResponse, ReadRequest, ReadResponse,
    encode_refusal,
};
use bucketlog_rpc::{Status, Wire, encode_bytes, proto, take_append_batches};
use futures::stream::{self, BoxStream, StreamExt};
use tonic::{Request, Response, Streaming};

use super::World;
use super::log::sign_receipt;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Behavior {
    #[default]
    Honest,
    /// Fails every call.
    Down,
    /// Accepts calls and never answers.
    Paused,
    Refusing(Refusal),
    /// Changes blobs and proofs, and claims that unsaved entries are saved.
    Corrupting,
    /// Answers reads from a log of this size.
    RolledBack(u64),
    /// Issues receipts and never saves.
    Withholding,
    /// Issues receipts and saves, but never sends the saved reply.
    LosingReplies,
}

pub struct MockProvider {
    pub world: Arc<World>,
    pub index: usize,
}

type Reply<T> = Result<Response<T>, Status>;

impl World {
    fn handle_append(&self, index: usize, request: AppendRequest) -> Vec<AppendReply> {
        self.append_requests.lock().push((index, request.is_takeover));
        let entry = request.entry.entry;
        let receipt = AppendReply::Acknowledged(sign_receipt(&entry.header, &self.provider_keys[index], &self.network));
        let append_to = |log: &mut super::Log| {
            let sequence = log.append_entry(entry.clone(), self.get_signers(), &self.network);
            log.prove_entry(sequence, log.size())
        };
        match self.get_behavior(index) {
            Behavior::Down | Behavior::Paused => vec![],
            Behavior::Refusing(refusal) => vec![AppendReply::Refused(refusal)],
            Behavior::Withholding => vec![receipt],
            Behavior::LosingReplies => {
                append_to(&mut self.log.lock());
                vec![receipt]
            }
            Behavior::Corrupting => {
                let (mut checkpoint, proof) = append_to(&mut self.log.lock().clone());
                checkpoint.signatures[1].signature.0[0] ^= 1;
                vec![AppendReply::Saved { checkpoint, proof }]
            }
            Behavior::Honest | Behavior::RolledBack(_) => {
                let mut log = self.log.lock();
                let policy = log.entries.iter().rfind(|stored| stored.header.kind == EntryKind::Policy);
                let version = policy.map_or(0, |policy| policy.header.get_policy_version());
                if entry.header.is_outdated_policy(version) && !log.entries.contains(&entry) {
                    return vec![AppendReply::Refused(Refusal::Unauthorized)];
                }
                let (checkpoint, proof) = append_to(&mut log);
                vec![receipt, AppendReply::Saved { checkpoint, proof }]
            }
        }
    }

    /// Applies the faults that all reads share, and returns the size of the provider's log.
    async fn admit_read(&self, index: usize) -> Result<u64, Status> {
        match self.get_behavior(index) {
            Behavior::Down => Err(Status::unavailable("down")),
            Behavior::Paused => std::future::pending().await,
            Behavior::Refusing(refusal) => Err(encode_refusal(refusal)),
            Behavior::RolledBack(size) => Ok(size),
            _ => Ok(self.log.lock().size()),
        }
    }

    async fn handle_read(&self, index: usize, request: &ReadRequest) -> Result<ReadResponse, Status> {
        self.append_entries(self.is_growing_on_read.load(Ordering::SeqCst).into());
        let size = self.admit_read(index).await?;
        let mut response = self.log.lock().read_range(request, size);
        if let (Behavior::Corrupting, Some(range)) = (self.get_behavior(index), &mut response.range) {
            range.entries[0].blob = vec![0xff; range.entries[0].blob.len()].into();
        }
        Ok(response)
    }
}

#[tonic::async_trait]
impl proto::provider_server::Provider for MockProvider {
    type AppendStream = BoxStream<'static, Result<proto::AppendReplyBatch, Status>>;
    type SubscribeStream = BoxStream<'static, Result<proto::ReadResponse, Status>>;

    async fn append(&self, request: Request<Streaming<proto::AppendBatch>>) -> Reply<Self::AppendStream> {
        let (world, index) = (self.world.clone(), self.index);
        let handle_batch = move |batch: Result<proto::AppendBatch, Status>| {
            if world.get_behavior(index) == Behavior::Down {
                return Err(Status::unavailable("down"));
            }
            let mut responses = Vec::new();
            for request in batch?.requests {
                let request_id = request.request_id;
                let replies = world.handle_append(index, Wire::from_proto(request).unwrap());
                responses.extend(replies.into_iter().map(|reply| AppendResponse { request_id, reply }.into_proto()));
            }
            Ok(proto::AppendReplyBatch { responses })
        };
        Ok(Response::new(take_append_batches(&request)?.map(handle_batch).boxed()))
    }

    async fn read(&self, request: Request<proto::ReadRequest>) -> Reply<proto::ReadResponse> {
        let Ok(request) = Wire::from_proto(request.into_inner()) else {
            self.world.admit_read(self.index).await?;
            return Err(encode_refusal(Refusal::Invalid("the request names no bucket".to_owned())));
        };
        Ok(Response::new(self.world.handle_read(self.index, &request).await?.into_proto()))
    }

    /// A corrupting provider reports the first policy instead of the last.
    async fn get_policy(&self, _: Request<proto::PolicyRequest>) -> Reply<proto::PolicyResponse> {
        self.world.admit_read(self.index).await?;
        let is_corrupting = self.world.get_behavior(self.index) == Behavior::Corrupting;
        let log = self.world.log.lock();
        let mut policies = log.entries.iter().filter(|entry| entry.header.kind == EntryKind::Policy);
        let entry = if is_corrupting { policies.next() } else { policies.next_back() };
        let policy = entry.map_or_else(|| encode_bytes(&Policy::default()), |entry| entry.blob.clone());
        let version = entry.map_or(0, |entry| entry.header.get_policy_version());
        Ok(Response::new(proto::PolicyResponse { policy, version }))
    }

    async fn sample(&self, _: Request<proto::SampleRequest>) -> Result<Response<proto::SampleResponse>, Status> {
        Err(Status::unimplemented("audits are tested against real providers"))
    }

    async fn prove(&self, request: Request<proto::ProveRequest>) -> Reply<proto::ProveResponse> {
        let ProveRequest { entry, .. } = Wire::from_proto(request.into_inner()).unwrap();
        self.world.admit_read(self.index).await?;
        let find_entry = |id| self.world.log.lock().entries.iter().position(|entry| entry.header.id() == id);
        let mut sequence = match entry {
            EntryKey::Sequence(sequence) => sequence,
            EntryKey::Id(id) => {
                find_entry(id).ok_or_else(|| encode_refusal(Refusal::Invalid("no such entry".into())))? as u64
            }
        };
        if self.world.get_behavior(self.index) == Behavior::Corrupting {
            sequence ^= 1;
        }
        let log = self.world.log.lock();
        let (checkpoint, proof) = log.prove_entry(sequence, sequence + 1);
        let inclusion = InclusionPath { index: 0, size: 1, path: [].into() };
        let anchor = Some(AnchorPath { root: hash_leaf(&checkpoint.digest().0), inclusion });
        let header = log.entries[sequence as usize].header.clone();
        Ok(Response::new(ProveResponse { header, proof, checkpoint, anchor }.into_proto()))
    }

    async fn subscribe(&self, request: Request<proto::ReadRequest>) -> Reply<Self::SubscribeStream> {
        let (world, index) = (self.world.clone(), self.index);
        world.subscription_indexes.lock().push(index);
        let request: ReadRequest = Wire::from_proto(request.into_inner()).unwrap();
        let responses = stream::try_unfold((world, request), move |(world, mut request)| async move {
            tokio::time::sleep(Duration::from_millis(10)).await;
            let response = world.handle_read(index, &request).await?;
            request.first_sequence += response.range.as_ref().map_or(0, |range| range.entries.len() as u64);
            request.known_sizes = vec![response.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size)];
            Ok(Some((response.into_proto(), (world, request))))
        });
        Ok(Response::new(responses.boxed()))
    }
}
