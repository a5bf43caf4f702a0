//! The real ledger state machine as one node that is either available or not. Raft is not simulated.

use bucketlog_ledger::state::{
    AuditAction, AuditCommand, BucketEntry, Command, FeedBatch, Ledger, MembershipCommand, MemoryStore, Outcome,
    TICK_INTERVAL_MS, VerifiedBucketRequest, VerifiedRegistration,
};
use bucketlog_proof::devices::DeviceSet;
use bucketlog_proof::dispute::DisputeOperation;
use bucketlog_proof::equivocation::Equivocation;
use bucketlog_proof::membership::{Certificate, NodeSignature};
use bucketlog_proof::recovery::{LaterIncarnations, RecoveryOperation};
use bucketlog_proof::verdict::Verdict;
use bucketlog_proof::{
    AnchorRecord, BatchPosition, BucketId, BucketLookup, Canonical, Digest, HeadSignature, MigrationOperation,
    Operation, ProviderId, Record, RecordProof, RoundValue, SignedDigest, SignedProgress, SigningKey, Transaction,
};

use crate::disk::Image;
use crate::environment::{Environment, Event, ProviderEvent};
use crate::packet::{Envelope, Node, Packet};

const STORE_ERROR: &str = "a memory store cannot fail";

pub struct LedgerNode {
    pub is_available: bool,
    state: Ledger<MemoryStore>,
}

impl LedgerNode {
    pub(crate) fn new(env: &mut Environment) -> Self {
        env.schedule_event(0, Event::LedgerTick);
        Self { is_available: true, state: Ledger::open(MemoryStore::default()).expect(STORE_ERROR) }
    }

    pub fn get_bucket(&self, bucket: &BucketId) -> BucketEntry {
        self.state.view().get_bucket(bucket).expect(STORE_ERROR).expect("the bucket exists")
    }

    pub(crate) fn get_device_set(&self, env: &Environment) -> Option<DeviceSet> {
        self.state.view().get_device_set(&env.topology.owner_key.public_key()).expect(STORE_ERROR)
    }

    pub fn get_decision(&self, bucket: &BucketId) -> Option<RoundValue> {
        self.state.view().get_bucket(bucket).expect(STORE_ERROR)?.decision
    }

    /// Returns the current incarnation of `provider`, or 0 if it is not registered.
    pub fn get_incarnation(&self, provider: &ProviderId) -> u32 {
        self.state.view().get_provider(provider).expect(STORE_ERROR).map_or(0, |info| info.record.incarnation)
    }

    /// Returns the latest position of `provider`, and what the ledger knows after each of `last_incarnations`.
    pub(crate) fn get_positions(
        &self,
        provider: &ProviderId,
        last_incarnations: Vec<u32>,
    ) -> (Option<BatchPosition>, Vec<(u32, LaterIncarnations)>) {
        let view = self.state.view();
        let position = view.get_provider(provider).expect(STORE_ERROR).and_then(|entry| entry.position);
        let examine = |last| (last, view.get_later_incarnations(provider, last).expect(STORE_ERROR));
        (position, last_incarnations.into_iter().map(examine).collect())
    }

    pub(crate) fn get_history_size(&self) -> u64 {
        self.state.view().summary.frontier.size()
    }

    pub(crate) fn read_feed(&self, provider: &ProviderId, from_index: u64) -> FeedBatch {
        let mut batch = self.state.view().read_feed(provider, from_index, 1024).expect(STORE_ERROR);
        // No shard reads these, and `answer_challenges` stands in for the provider's auditor.
        batch.records.retain(|item| !matches!(item.record, Record::Audit(_)));
        batch
    }

    pub(crate) fn create_buckets(&mut self, env: &mut Environment) {
        let owner = env.topology.owner_key.public_key();
        let requests = env.topology.buckets.iter().zip(0..).map(|(layout, bucket_index)| {
            Ok(VerifiedBucketRequest { owner, bucket_index, primaries: layout.primaries })
        });
        self.apply_command(&Command::CreateBuckets { payer: owner, requests: requests.collect() }, env);
    }

    /// Records an accepted loss. The test gives the providers the lost records itself.
    pub fn accept_loss(&mut self, env: &mut Environment) {
        let membership = bucketlog_proof::Membership { nodes: Vec::new(), changes: Default::default() };
        let command = MembershipCommand::AcceptLoss { membership, retired_keys: Vec::new(), is_adopted: false };
        self.apply_command(&Command::Membership(command), env);
    }

    /// Registers the next incarnation of `provider`, which is its own operator, and returns it.
    pub fn register_incarnation(&mut self, provider: ProviderId, env: &mut Environment) -> u32 {
        let previous = self.state.view().get_provider(&provider).expect(STORE_ERROR);
        let incarnation = self.get_incarnation(&provider) + 1;
        let registration = VerifiedRegistration {
            provider,
            operator: provider,
            address: "provider:1".into(),
            incarnation,
            previous_record_index: previous.map(|info| info.record_index),
        };
        self.apply_command(&Command::RegisterProvider(registration), env);
        incarnation
    }

    pub(crate) fn post_heartbeat(&mut self, provider: ProviderId, position: BatchPosition, env: &mut Environment) {
        let anchor = AnchorRecord { provider, position, checkpoint_count: 0, root: Digest([0; 32]) };
        self.apply_command(&Command::PostAnchor(anchor), env);
    }

    /// Passes each of `provider`'s storage challenges whose log is in `image`, and ends its recovery period once
    /// `is_current`. The blob proofs are not simulated.
    pub(crate) fn answer_challenges(
        &mut self,
        provider: ProviderId,
        image: &Image,
        is_current: bool,
        env: &mut Environment,
    ) {
        let status = self.state.view().get_audit_status(&provider, None).expect(STORE_ERROR);
        let answers = status.challenges.into_iter().filter_map(|(case, challenge)| {
            let checkpoint = challenge.request.checkpoint.checkpoint;
            let is_held = image.buckets.get(&checkpoint.bucket)?.state.checkpoint.size >= checkpoint.size;
            is_held.then(|| AuditAction::AnswerChallenge { case, challenge: challenge.digest() })
        });
        let recovery = status.recovery.filter(|_| is_current);
        let finish = recovery.map(|period| AuditAction::FinishRecovery { record_index: period.record_index });
        // No simulated provider supplies the answer to a challenge.
        let report = status
            .supply_report_index
            .map(|end_index| AuditAction::ReportNoOutageSupply { since_time_ms: 0, end_index });
        for action in answers.chain(finish).chain(report) {
            self.apply_command(
                &Command::Audit(AuditCommand { sender: provider, entropy: Digest([0; 32]), action }),
                env,
            );
        }
    }

    pub(crate) fn handle_tick(&mut self, env: &mut Environment) {
        env.schedule_event(TICK_INTERVAL_MS * 1000, Event::LedgerTick);
        if self.is_available {
            self.apply_command(&Command::Tick, env);
        }
    }

    pub(crate) fn handle_envelope(&mut self, envelope: Envelope, env: &mut Environment) {
        if !self.is_available {
            return;
        }
        let reply = match (envelope.sender, envelope.packet) {
            (Node::Provider(sender), Packet::Submit(submission)) => {
                let bucket = submission.value.bucket;
                let key = env.topology.provider_keys[sender].clone();
                self.submit_operation(&key, Operation::SubmitRounds(vec![*submission]), env);
                self.get_decision(&bucket).map(Packet::SubmitReply)
            }
            (_, Packet::GetProgress { read_id, query }) => {
                let progress = self.state.view().get_bucket_progress(&query.bucket).expect(STORE_ERROR);
                let progress = progress.expect("the bucket exists");
                let signed =
                    SignedProgress::sign_as_only_node(query, progress, &env.topology.ledger_key, &env.topology.network);
                Some(Packet::ProgressReply { read_id, query, signed })
            }
            (_, Packet::Lookup { request_id, bucket, epoch }) => {
                Some(Packet::LookupReply { request_id, lookup: self.look_up_bucket(&bucket, epoch, env).map(Box::new) })
            }
            (Node::Provider(sender), Packet::Claim { incarnation, claim }) => {
                let operation = RecoveryOperation::ClaimBuckets { incarnation, claims: vec![claim] };
                let command = Command::Recovery { sender: env.topology.get_provider_id(sender), operation };
                let is_accepted = self.apply_command(&command, env) == Some(Outcome::Items(vec![Ok(())]));
                is_accepted.then_some(Packet::ClaimReply { incarnation, claim })
            }
            (_, Packet::Locate(bucket)) => {
                let entry = self.get_bucket(&bucket);
                Some(Packet::LocateReply(entry.record, entry.migration.target.map(Box::new)))
            }
            (Node::Provider(sender), Packet::Migrate(step)) => {
                let key = env.topology.provider_keys[sender].clone();
                self.submit_operation(&key, Operation::Migration(MigrationOperation::Report(vec![step])), env);
                None
            }
            (_, packet) => unreachable!("the ledger does not serve {packet:?}"),
        };
        if let Some(packet) = reply {
            env.send_envelope(Envelope { sender: envelope.recipient, recipient: envelope.sender, packet }, 0);
        }
    }

    fn look_up_bucket(&self, bucket: &BucketId, epoch: Option<u32>, env: &Environment) -> Option<BucketLookup> {
        let (view, key) = (self.state.view(), &env.topology.ledger_key);
        let (record, index) =
            view.find_epoch(bucket, epoch.unwrap_or(self.get_bucket(bucket).record.epoch)).expect(STORE_ERROR)?;
        let head = view.summary.get_head();
        let digest = head.signing_digest(&env.topology.network);
        let signature = key.sign_digest(&digest);
        env.verifier.insert_valid(SignedDigest { signer: key.public_key(), digest, signature });
        let signatures = vec![NodeSignature { node_index: 0, signature }];
        let signature = HeadSignature::Majority(Certificate { changes: Default::default(), signatures });
        let prove_record = |index| {
            let (row, path) = view.prove_record(index).expect(STORE_ERROR).expect("the record exists");
            RecordProof { record: row.record, time_ms: row.time_ms, index, path, head, signature: signature.clone() }
        };
        let get_provider =
            |provider| view.get_provider(&provider).expect(STORE_ERROR).expect("a primary is registered");
        let providers = record.primaries.0.map(|provider| prove_record(get_provider(provider).record_index));
        Some(BucketLookup { bucket: prove_record(index), providers })
    }

    pub fn submit_operation(&mut self, sender: &SigningKey, operation: Operation, env: &mut Environment) -> Outcome {
        let network = &env.topology.network;
        let transaction = Transaction::sign(operation, sender, network);
        env.verifier.insert_valid(transaction.to_signed_digest(network));
        let command = Command::verify(&transaction, network, &env.verifier).expect("the transaction is well formed");
        self.apply_command(&command, env).expect("the ledger accepts the transaction")
    }

    /// Returns `None` if the ledger rejects `command`.
    /// Returns the verdict that a report of `statements` by provider `reporter` would get, and changes nothing.
    pub(crate) fn preview_verdict(&self, statements: Equivocation, reporter: usize, env: &Environment) -> Verdict {
        let operation = Operation::Dispute(DisputeOperation::ReportEquivocation(Box::new(statements)));
        let transaction = Transaction::sign(operation, &env.topology.provider_keys[reporter], &env.topology.network);
        let command = Command::verify(&transaction, &env.topology.network, &env.verifier)
            .expect("the transaction is well formed");
        let applied = self.state.clone().apply(&command, env.get_unix_ms(0)).expect(STORE_ERROR);
        let verdict = applied.records.into_iter().find_map(|appended| match appended.record.record {
            Record::Verdict(verdict) => Some(*verdict),
            _ => None,
        });
        verdict.unwrap_or_else(|| panic!("false blame: the ledger refuses a report: {:?}", applied.result))
    }

    pub(crate) fn apply_command(&mut self, command: &Command, env: &mut Environment) -> Option<Outcome> {
        let applied = self.state.apply(command, env.get_unix_ms(0)).expect(STORE_ERROR);
        for appended in applied.records {
            if let Record::Migration(record) = &appended.record.record {
                env.checker.record_migration(record);
            }
            env.trace_event(|| format!("ledger appends {:?}", appended.record.record));
            if let Record::Decision(value) = &appended.record.record {
                let proposal = env.transcript.get_proposal(value);
                env.checker.record_decision(*proposal.unwrap_or_else(|| panic!("fork: nobody proposed {value:?}")));
            }
            for index in 0..env.topology.provider_keys.len() {
                if appended.audience.contains(&env.topology.get_provider_id(index)) {
                    let delay_us = 1 + env.random.draw_below(env.network.conditions.max_delay_us);
                    env.schedule_event(delay_us, Event::Provider(index, ProviderEvent::Feed));
                }
            }
        }
        applied.result.ok()
    }
}
