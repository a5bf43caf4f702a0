//! A cluster of three providers and one bucket, with the steps that scripted tests share.
//!
//! The simulator's safety checks run throughout, so a test also fails at any fork that its steps cause.

use std::ops::{Deref, DerefMut};

use bucketlog_proof::{BucketId, RoundValue, SignedEntry, Statement, SupportKind, WindowConfig};
use bucketlog_protocol::ShardConfig;
use bucketlog_protocol::message::{Message, Report};
use bucketlog_sim::adversary::{Adversary, Forger};
use bucketlog_sim::checker::History;
use bucketlog_sim::client::{Outcome, WriteOptions};
use bucketlog_sim::disk::Image;
use bucketlog_sim::packet::{Envelope, Node, Packet};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;
use bucketlog_sim::transcript::Candidate;
use bucketlog_sim::{Cluster, PROGRESS_TIMEOUT_US};

/// The Byzantine primary, in tests that have one.
pub const X: usize = 0;
pub const A: usize = 1;
pub const B: usize = 2;
pub const SECOND_US: u64 = 1_000_000;
/// Long enough for several round trips and syncs, and shorter than every timeout.
pub const EXCHANGE_US: u64 = 20_000;

pub struct Script {
    cluster: Cluster,
    pub bucket: BucketId,
}

impl Deref for Script {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Script {
    pub fn start_honest() -> Self {
        Self::start_with_config(ShardConfig::default())
    }

    pub fn start_with_config(config: ShardConfig) -> Self {
        Self::start_with_providers(3, config)
    }

    /// The bucket starts on the first three of `provider_count` providers.
    pub fn start_with_providers(provider_count: usize, config: ShardConfig) -> Self {
        let topology = Topology::new(provider_count, &[[X, A, B]], WindowConfig::default());
        let mut cluster = Cluster::start(topology, config, Random::from_seed(0));
        // The test harness shows the trace if the test fails.
        cluster.env.is_tracing = true;
        Self { bucket: cluster.env.topology.buckets[0].id, cluster }
    }

    /// `X` stays connected and posts heartbeats, but sends only what the test forges.
    pub fn start_with_adversary() -> Self {
        let mut script = Self::start_honest();
        script.adversary = Some(Adversary { index: X, withhold_probability: 1.0, ..Adversary::default() });
        script
    }

    pub fn get_forger(&mut self) -> Forger<'_> {
        self.cluster.get_forger(self.bucket)
    }

    pub fn get_history(&self) -> &History {
        self.env.checker.get_history(&self.bucket)
    }

    pub fn get_decision(&self) -> Option<RoundValue> {
        self.ledger.get_decision(&self.bucket)
    }

    pub fn create_entry(&mut self) -> SignedEntry {
        self.cluster.create_entry(self.bucket)
    }

    /// Returns the position of `candidate`'s first entry in the co-signed history.
    pub fn find_candidate(&self, candidate: &Candidate) -> Option<usize> {
        self.get_history().find_entry(&candidate.entries[0].entry)
    }

    /// Drops the packets for which `is_dropped` returns true, in place of the previous rule.
    pub fn drop_packets(&mut self, mut is_dropped: impl FnMut(&Envelope) -> bool + 'static) {
        self.env.network.filter = Some(Box::new(move |envelope| !is_dropped(envelope)));
    }

    pub fn heal_network(&mut self) {
        self.env.network.filter = None;
        self.env.network.blocked_links.clear();
    }

    /// Heals the network and runs all progress checks.
    pub fn check_progress(&mut self) {
        self.heal_network();
        self.cluster.check_progress(&[self.bucket]);
    }

    /// Sends a new entry to `provider` as a takeover, and returns the request's index.
    pub fn start_write_at(&mut self, provider: usize, is_receipt_final: bool) -> usize {
        let entry = self.create_entry();
        self.start_write(entry, WriteOptions { first_provider: Some(provider), is_receipt_final, ..Default::default() })
    }

    pub fn wait_for_outcome(&mut self, request_index: usize) -> Outcome {
        assert!(self.run_until(PROGRESS_TIMEOUT_US, |cluster| cluster.get_outcome(request_index).is_some()));
        self.get_outcome(request_index).expect("the request has finished")
    }

    /// Saves a new entry through `provider`, and waits until no primary counts as the active leader.
    pub fn save_entry_at(&mut self, provider: usize) {
        let request_index = self.start_write_at(provider, false);
        assert!(matches!(self.wait_for_outcome(request_index), Outcome::Saved { .. }));
        self.run_for(2 * SECOND_US);
    }

    /// Has `provider` propose a new entry, whose client takes the receipt and does not retry.
    pub fn propose_at(&mut self, provider: usize) -> Candidate {
        let request_index = self.start_write_at(provider, true);
        self.run_for(EXCHANGE_US);
        assert!(self.get_outcome(request_index).is_some(), "provider {provider} issued no receipt");
        let (bucket, proposer) = (self.bucket, self.env.topology.get_provider_id(provider));
        let candidates = &self.env.transcript.get_traffic(&bucket).candidates;
        candidates.iter().rfind(|candidate| candidate.proposal.proposer == proposer).expect("it has proposed").clone()
    }

    /// Has the adversary offer a new proposal of its own for `round` to `recipients`.
    pub fn offer_competing_proposal(&mut self, round: u64, recipients: &[usize]) -> Candidate {
        let entry = self.create_entry();
        let candidate = self.get_forger().create_candidate_for_round(round, vec![entry]);
        recipients.iter().for_each(|index| self.get_forger().send_offer(*index, &candidate, SupportKind::Vote));
        self.run_for(EXCHANGE_US);
        candidate
    }

    /// Has the adversary submit `candidate` with every statement that exists for it. Returns true if it is decided.
    pub fn submit_as_adversary(&mut self, candidate: &Candidate) -> bool {
        let value = candidate.proposal.to_value();
        self.get_forger().submit_value(value);
        self.run_for(EXCHANGE_US);
        self.get_decision() == Some(value)
    }

    /// Has `proposer` decide a new entry directly with the adversary's vote, while the other honest primary gets only
    /// the proposal. Packets between the two, and their submissions, are dropped afterwards.
    pub fn decide_directly_at(&mut self, proposer: usize) -> Candidate {
        self.drop_packets(is_honest_submission);
        let candidate = self.propose_at(proposer);
        self.drop_packets(|envelope| is_honest_submission(envelope) || is_between_honest(envelope));
        self.get_forger().send_support(proposer, candidate.proposal.to_value(), SupportKind::Vote);
        self.run_for(EXCHANGE_US);
        assert!(self.find_candidate(&candidate).is_some(), "provider {proposer} has not co-signed");
        candidate
    }

    pub fn has_signed(&self, provider: usize, statement: Statement) -> bool {
        let signer = self.env.topology.get_provider_id(provider);
        self.env.transcript.list_signatures(&statement).iter().any(|signature| signature.signer == signer)
    }

    /// Restarts `provider` with `image` and a new incarnation.
    pub fn lose_disk(&mut self, provider: usize, image: Image) {
        self.replace_disk(provider, image, true);
        self.power_on(provider);
    }

    /// Returns true once `provider` votes again, or false after 5 s. The adversary reports that it knows nothing.
    pub fn run_recovery(&mut self, provider: usize) -> bool {
        let bucket = self.bucket;
        let incarnation = self.ledger.get_incarnation(&self.env.topology.get_provider_id(provider));
        (0..5 * SECOND_US / EXCHANGE_US).any(|_| {
            if self.adversary.is_some() {
                let report =
                    Report { bucket, epoch: 0, incarnation, checkpoint: None, vote: None, is_recovering: false };
                self.get_forger().send_message(provider, Message::Report(report));
            }
            self.run_for(EXCHANGE_US);
            let disk = self.providers[provider].disk.0.borrow();
            disk.current.buckets.get(&bucket).is_some_and(|stored| stored.state.info.incarnation == incarnation)
        })
    }
}

pub fn is_honest_submission(envelope: &Envelope) -> bool {
    matches!(envelope.packet, Packet::Submit(_)) && envelope.sender != Node::Provider(X)
}

pub fn is_between_honest(envelope: &Envelope) -> bool {
    matches!((envelope.sender, envelope.recipient), (Node::Provider(A | B), Node::Provider(A | B)))
}

/// Returns true for what advances a round, as opposed to recovery, catch-up and client traffic.
pub fn is_round_traffic(envelope: &Envelope) -> bool {
    matches!(
        envelope.packet,
        Packet::Submit(_)
            | Packet::Peer(Message::Propose(_) | Message::Support { .. } | Message::Commit(_) | Message::Cosign { .. })
    )
}

pub fn is_honest_round_traffic(envelope: &Envelope) -> bool {
    is_round_traffic(envelope) && envelope.sender != Node::Provider(X)
}
