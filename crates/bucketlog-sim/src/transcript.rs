//! Everything that was ever sent, delivered or not. The adversary reads all of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketlog_proof::{
    BucketId, Proposal, RoundValue, SignedCheckpoint, SignedEntry, Statement, StatementSignature, Support, SupportKind,
};
use bucketlog_protocol::Message;
use bucketlog_protocol::api::AppendReply;
use foldhash::HashMap;

use crate::packet::Packet;

/// A proposal and the entries that were sent with it.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub proposal: Proposal,
    pub entries: Arc<[SignedEntry]>,
}

/// One bucket's traffic, oldest first.
#[derive(Default)]
pub struct BucketTraffic {
    pub candidates: Vec<Candidate>,
    pub entries: Vec<SignedEntry>,
    pub messages: Vec<Message>,
    pub checkpoints: Vec<SignedCheckpoint>,
}

/// The hash maps are never iterated, so their order cannot affect a run.
#[derive(Default)]
pub struct Transcript {
    buckets: BTreeMap<BucketId, BucketTraffic>,
    proposals: HashMap<RoundValue, Proposal>,
    signatures: HashMap<Statement, Vec<StatementSignature>>,
}

impl Transcript {
    pub fn get_traffic(&mut self, bucket: &BucketId) -> &mut BucketTraffic {
        self.buckets.entry(*bucket).or_default()
    }

    pub fn get_proposal(&self, value: &RoundValue) -> Option<&Proposal> {
        self.proposals.get(value)
    }

    /// Lists one signature of `statement` for each signer and incarnation. A forged one may be invalid.
    pub fn list_signatures(&self, statement: &Statement) -> &[StatementSignature] {
        self.signatures.get(statement).map_or(&[], Vec::as_slice)
    }

    pub fn list_supports(&self, value: RoundValue) -> Vec<Support> {
        let list_kind = |kind: SupportKind| {
            let signatures = self.list_signatures(&kind.to_statement(value));
            signatures.iter().map(move |signature| Support { kind, signature: signature.clone() })
        };
        [SupportKind::Vote, SupportKind::Yield].into_iter().flat_map(list_kind).collect()
    }

    pub(crate) fn record_proposal(&mut self, packet: &Packet) {
        let proposal = match packet {
            Packet::Peer(Message::Propose(offer)) => offer.proposal,
            Packet::AppendReply { reply: AppendReply::Acknowledged(receipt), .. } => receipt.proposal,
            _ => return,
        };
        self.proposals.insert(proposal.to_value(), proposal);
    }

    pub(crate) fn record_packet(&mut self, packet: &Packet) {
        self.record_proposal(packet);
        for (statement, signature) in packet.list_signatures() {
            let known = self.signatures.entry(statement).or_default();
            let get_signer = |signature: &StatementSignature| (signature.signer, signature.position.incarnation);
            if known.iter().all(|other| get_signer(other) != get_signer(signature)) {
                known.push(signature.clone());
            }
        }
        if let Some(signed) = packet.get_checkpoint() {
            push_new(&mut self.get_traffic(&signed.checkpoint.bucket).checkpoints, signed);
        }
        match packet {
            Packet::Append { entry, .. } => push_new(&mut self.get_traffic(&entry.entry.header.bucket).entries, entry),
            Packet::Peer(message) => {
                let traffic = self.get_traffic(&message.bucket());
                traffic.messages.push(message.clone());
                if let Message::Propose(offer) = message
                    && traffic.candidates.iter().all(|known| known.proposal != offer.proposal)
                {
                    traffic.candidates.push(Candidate { proposal: offer.proposal, entries: offer.entries.clone() });
                }
            }
            _ => {}
        }
    }
}

fn push_new<T: Clone + PartialEq>(items: &mut Vec<T>, item: &T) {
    if !items.contains(item) {
        items.push(item.clone());
    }
}
