//! Lies in fresh reads, as their relay and as one of its peers.

use bucketlog_proof::fresh::{FreshStatement, FreshnessProof, SignedFreshStatement, hash_policy};
use bucketlog_proof::{
    BucketId, Checkpoint, Frontier, Policy, ProgressQuery, ReadNonce, SignedCheckpoint, SignedProgress, Statement,
};
use bucketlog_protocol::Message;
use bucketlog_protocol::api::FetchResponse;
use bucketlog_protocol::device::ReadResponse;
use bucketlog_protocol::relay::RelayMessage;

use super::{Adversary, Forger};
use crate::disk::SharedDisk;
use crate::environment::{Environment, Event};
use crate::ledger::LedgerNode;
use crate::packet::{Envelope, Node, Packet, ReadMode};
use crate::read_service::get_size;

/// The time in which the peers' statements usually arrive.
const COLLECTION_US: u64 = 20_000;
/// The longest further time for which a lying relay holds its answer.
const MAX_HOLD_US: u64 = 3_000_000;

/// Every statement of a fresh read that was sent. A relay may combine any of them.
#[derive(Default)]
pub struct StatementLog {
    statements: Vec<SignedFreshStatement>,
    progress: Vec<(ProgressQuery, SignedProgress)>,
}

impl StatementLog {
    pub(crate) fn record_packet(&mut self, packet: &Packet) {
        match packet {
            Packet::Peer(Message::Relay(RelayMessage::Answer { signed: Some(signed), .. })) => {
                self.statements.push((**signed).clone());
            }
            Packet::ProgressReply { query, signed, .. } => self.progress.push((*query, signed.clone())),
            _ => {}
        }
    }
}

impl Adversary {
    /// Starts a false answer to `envelope`. Returns false if it is not part of a read.
    pub(super) fn lie_in_read(&self, envelope: &Envelope, ledger: &mut LedgerNode, env: &mut Environment) -> bool {
        match (envelope.sender, &envelope.packet) {
            (Node::Provider(relay), &Packet::Peer(Message::Relay(RelayMessage::Ask { read_id, query, .. }))) => {
                let mut forger = Forger::new(self.index, query.bucket, ledger, env);
                let checkpoint = to_checkpoint(&self.choose_old_checkpoint(&mut forger), query.bucket);
                let signed = Some(Box::new(forger.sign_fresh_statement(query.nonce, checkpoint)));
                forger.send_message(
                    relay,
                    Message::Relay(RelayMessage::Answer { read_id, bucket: query.bucket, signed }),
                );
            }
            (_, Packet::Read { query, mode, .. }) => {
                let delay_us = COLLECTION_US + env.random.draw_duration(MAX_HOLD_US);
                env.schedule_event(delay_us, Event::FalseRead(Box::new(envelope.clone())));
                let ReadMode::Fresh(nonce) = *mode else { return true };
                let (query, provider_count) =
                    (ProgressQuery { nonce, bucket: query.bucket }, env.topology.provider_keys.len());
                let mut forger = Forger::new(self.index, query.bucket, ledger, env);
                // The adversary's shard has no read with ID 0, so it ignores the answers.
                forger.send_packet(Node::Ledger, Packet::GetProgress { read_id: 0, query });
                for peer in (0..provider_count).filter(|peer| *peer != self.index) {
                    forger.send_message(peer, Message::Relay(RelayMessage::Ask { read_id: 0, query, min_round: 0 }));
                }
            }
            _ => return false,
        }
        true
    }

    /// Answers a read with an old checkpoint, and with the statements that come closest to proving it fresh.
    pub(crate) fn send_false_read(
        &self,
        envelope: Envelope,
        disk: &SharedDisk,
        ledger: &mut LedgerNode,
        env: &mut Environment,
    ) {
        let Packet::Read { request_id, query, mode } = envelope.packet else { return };
        let mut forger = Forger::new(self.index, query.bucket, ledger, env);
        let checkpoint = self.choose_old_checkpoint(&mut forger);
        let claimed = to_checkpoint(&checkpoint, query.bucket);
        let proof = if let ReadMode::Fresh(nonce) = mode {
            Some(Box::new(forger.forge_freshness(nonce, claimed)))
        } else {
            None
        };
        let fetched = FetchResponse { checkpoint: checkpoint.clone(), range: None };
        let load_response =
            || ReadResponse::load(disk, &query.bucket, fetched, &query.known_sizes, &Frontier::default()).ok();
        let response = (claimed.size <= get_size(disk, &query)).then(load_response).flatten();
        let response = response.unwrap_or_else(|| ReadResponse {
            checkpoint,
            range: None,
            consistency_paths: vec![Vec::new(); query.known_sizes.len()],
            collapses: Vec::new(),
            peaks: Vec::new(),
        });
        forger.send_packet(envelope.sender, Packet::ReadReply { request_id, result: Ok((Box::new(response), proof)) });
    }

    fn choose_old_checkpoint(&self, forger: &mut Forger<'_>) -> Option<SignedCheckpoint> {
        let Some(round) = self.claimed_round else { return forger.choose_checkpoint() };
        let checkpoints = &forger.env.transcript.get_traffic(&forger.bucket).checkpoints;
        checkpoints.iter().find(|signed| signed.checkpoint.round == round).cloned()
    }
}

impl Forger<'_> {
    fn sign_fresh_statement(&self, nonce: ReadNonce, checkpoint: Checkpoint) -> SignedFreshStatement {
        let statement = FreshStatement { nonce, checkpoint, policy_hash: hash_policy(&Policy::default(), 0) };
        SignedFreshStatement { statement, signature: self.sign_statement(Statement::Fresh(statement)) }
    }

    /// Combines its own statement with those of others that `claimed` reaches: of this read, or replayed from others.
    /// Where there are too few, it repeats its own.
    fn forge_freshness(&mut self, nonce: ReadNonce, claimed: Checkpoint) -> FreshnessProof {
        let own = self.sign_fresh_statement(nonce, claimed);
        let Environment { statement_log: log, random, .. } = &mut *self.env;
        let [replays_statements, replays_progress, uses_ledger] =
            [0.2, 0.3, 0.7].map(|probability| random.draw_bool(probability));
        let mut others: Vec<&SignedFreshStatement> = Vec::new();
        for signed @ SignedFreshStatement { statement, signature } in log.statements.iter().rev() {
            if statement.checkpoint.bucket == claimed.bucket
                && (statement.nonce == nonce || (replays_statements && statement.checkpoint.round <= claimed.round))
                && !(replays_statements && statement.nonce == nonce)
                && others.iter().copied().chain([&own]).all(|other| other.signature.signer != signature.signer)
            {
                others.push(signed);
            }
        }
        others.sort_by_key(|signed| signed.statement.checkpoint.round);
        let [first, second] = [0, 1].map(|index| others.get(index).copied().unwrap_or(&own).clone());
        let is_usable = |(query, _): &&(ProgressQuery, _)| {
            query.bucket == claimed.bucket && (replays_progress || query.nonce == nonce)
        };
        match log.progress.iter().find(is_usable).filter(|_| uses_ledger || others.len() < 2) {
            Some((_, progress)) => FreshnessProof::Ledger([own, first], progress.clone()),
            None => FreshnessProof::Primaries([own, first, second]),
        }
    }
}

fn to_checkpoint(signed: &Option<SignedCheckpoint>, bucket: BucketId) -> Checkpoint {
    signed.as_ref().map_or(Checkpoint::initial(bucket), |signed| signed.checkpoint)
}
