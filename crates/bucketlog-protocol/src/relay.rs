//! Relayed fresh reads: one primary collects a [`FreshnessProof`] from its peers, and from the ledger if it must.
//!
//! The relay reaches a bucket only through [`Input::AwaitRound`], which succeeds only at an active primary that has
//! completed every round that it voted in. That success is the only condition for signing a [`FreshStatement`].
//! A primary whose disk is too full to catch up may have only the checkpoint of those rounds, and then states that.

use std::collections::{BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::fresh::{
    FreshStatement, FreshnessProof, REPLACED_POLICY_HASH, SignedFreshStatement, hash_policy, hash_unknown_policy,
};
use bucketlog_proof::lookup::{ProgressQuery, SignedProgress};
use bucketlog_proof::{BucketId, BucketRecord, ProviderId, Statement};
use foldhash::HashMap;

use crate::api::Refusal;
use crate::context::Context;
use crate::storage::Role;
use crate::timing::MAX_RELAY_TIMEOUT_US;
use crate::{Input, Message, Output, Pending, RequestToken, Storage, StorageError};

/// The [`RequestToken::connection_id`] of the relay's own [`Input::AwaitRound`]s. A driver must not use it.
const RELAY_CONNECTION_ID: u64 = u64::MAX;
/// The same for a wait on behalf of a peer, which needs a statement but no entries.
pub(crate) const PEER_CONNECTION_ID: u64 = u64::MAX - 1;
/// The most requests of one peer that wait for a round in one shard.
const MAX_WAITS_PER_PEER: usize = 4096;
/// A read fails after this many retry intervals, which allows for one stalled round to be completed.
const TIMEOUT_INTERVAL_COUNT: u64 = 5;

#[derive(Clone, Debug)]
pub enum RelayInput {
    /// Asks for one [`RelayOutput::Finished`], by which the stored checkpoint has also reached `min_round`.
    Start { token: RequestToken, query: ProgressQuery, min_round: u64 },
    /// The result of [`RelayOutput::AskLedger`]: `None` if it failed.
    LedgerAnswer { read_id: u64, bucket: BucketId, answer: Option<SignedProgress> },
}

#[derive(Clone, Debug)]
pub enum RelayOutput {
    AskLedger {
        read_id: u64,
        query: ProgressQuery,
    },
    /// The proof holds for the stored checkpoint, and for any later one.
    Finished {
        token: RequestToken,
        result: Result<Box<FreshnessProof>, Refusal>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RelayMessage {
    /// Asks for a statement whose checkpoint reaches `min_round`.
    Ask { read_id: u64, query: ProgressQuery, min_round: u64 },
    /// `signed` is `None` if the sender cannot sign a statement.
    Answer { read_id: u64, bucket: BucketId, signed: Option<Box<SignedFreshStatement>> },
}

impl RelayInput {
    pub fn bucket(&self) -> BucketId {
        match self {
            Self::Start { query: ProgressQuery { bucket, .. }, .. } | Self::LedgerAnswer { bucket, .. } => *bucket,
        }
    }
}

impl RelayMessage {
    pub fn bucket(&self) -> BucketId {
        match self {
            Self::Ask { query: ProgressQuery { bucket, .. }, .. } | Self::Answer { bucket, .. } => *bucket,
        }
    }
}

#[derive(Default)]
pub(crate) struct Relay {
    /// The last ID given to a read or a wait.
    last_id: u64,
    reads: HashMap<u64, Box<Read>>,
    /// The `deadline_us` and ID of each read.
    deadlines: BTreeSet<(u64, u64)>,
    waits: HashMap<u64, Wait>,
    wait_counts: HashMap<ProviderId, usize>,
    /// The inputs that start the latest of `waits`.
    wait_inputs: Vec<Input>,
    /// The statements in [`Context::unsigned`], in the same order, with the waits that produced them.
    unsigned: VecDeque<(FreshStatement, Wait)>,
}

/// A read that this primary relays.
struct Read {
    token: RequestToken,
    query: ProgressQuery,
    record: BucketRecord,
    /// The round of the stored checkpoint, once it satisfies [`RelayInput::Start`].
    stored_round: Option<u64>,
    /// In the order of the primaries.
    statements: [Answer<SignedFreshStatement>; 3],
    /// `None` until the ledger is asked.
    progress: Option<Answer<SignedProgress>>,
    /// The time at which the ledger is asked, and after that, at which the read fails.
    deadline_us: u64,
}

enum Answer<T> {
    Pending,
    Failed,
    Received(T),
}

/// An [`Input::AwaitRound`] in progress.
#[derive(Clone, Copy)]
struct Wait {
    /// The provider that relays the read.
    relay: ProviderId,
    read_id: u64,
    query: ProgressQuery,
    /// False if the wait only brings the stored checkpoint up to a peer's statement.
    needs_statement: bool,
}

impl Relay {
    pub fn handle_input(&mut self, context: &mut Context<impl Storage>, input: RelayInput) -> Result<(), StorageError> {
        match input {
            RelayInput::Start { token, query, min_round } => match context.storage.load_bucket(&query.bucket)? {
                Some(state) => self.start_read(context, token, query, state.info.record, min_round),
                None => send_result(context, token, Err(Refusal::UnknownBucket)),
            },
            RelayInput::LedgerAnswer { read_id, answer, .. } => self.handle_progress(context, read_id, answer),
        }
        Ok(())
    }

    pub fn handle_message(&mut self, context: &mut Context<impl Storage>, sender: ProviderId, message: RelayMessage) {
        match message {
            RelayMessage::Ask { read_id, query, min_round } => {
                let wait = Wait { relay: sender, read_id, query, needs_statement: true };
                if self.wait_counts.get(&sender).is_some_and(|count| *count >= MAX_WAITS_PER_PEER) {
                    return send_answer(context, &wait, None);
                }
                self.start_wait(wait, min_round, PEER_CONNECTION_ID);
            }
            RelayMessage::Answer { read_id, signed, .. } => {
                let is_valid = |signed: &SignedFreshStatement| {
                    let statement = Statement::Fresh(signed.statement);
                    signed.signature.signer == sender && context.verify_statement(&statement, &signed.signature).is_ok()
                };
                let signed = signed.map(|signed| *signed).filter(is_valid);
                self.handle_statement(context, read_id, &sender, signed);
            }
        }
    }

    /// Takes the relay's own [`Output::RoundReached`]s out of the outputs, and returns the inputs that it needs next.
    /// The shard handles those, and calls this again until there are none.
    pub fn poll_inputs(&mut self, context: &mut Context<impl Storage>) -> Result<Vec<Input>, StorageError> {
        if self.waits.is_empty() {
            return Ok(Vec::new());
        }
        let mut results = Vec::new();
        context.outputs.retain(|output| match output {
            Output::RoundReached {
                token: RequestToken { connection_id: RELAY_CONNECTION_ID | PEER_CONNECTION_ID, request_id },
                result,
            } => {
                results.push((*request_id, result.clone()));
                false
            }
            _ => true,
        });
        results.into_iter().try_for_each(|(wait_id, result)| self.finish_wait(context, wait_id, result))?;
        Ok(std::mem::take(&mut self.wait_inputs))
    }

    pub fn handle_signed(&mut self, context: &mut Context<impl Storage>, signed: SignedFreshStatement) {
        let index = self.unsigned.iter().position(|(statement, _)| *statement == signed.statement);
        let (_, wait) =
            index.and_then(|index| self.unsigned.remove(index)).expect("only the relay adds this statement");
        if wait.relay == get_own_id(context) {
            self.handle_statement(context, wait.read_id, &wait.relay, Some(signed));
        } else {
            send_answer(context, &wait, Some(signed));
        }
    }

    pub fn fire_timers(&mut self, context: &mut Context<impl Storage>) {
        while let Some(&(_, read_id)) = self.deadlines.first().filter(|(time_us, _)| *time_us <= context.now_us()) {
            if self.reads[&read_id].progress.is_none() {
                self.ask_ledger(context, read_id);
            } else {
                self.finish_read(context, read_id, Err(Refusal::NoQuorum));
            }
        }
    }

    pub fn get_deadline_us(&self) -> Option<u64> {
        self.deadlines.first().map(|(deadline_us, _)| *deadline_us)
    }

    fn start_read(
        &mut self,
        context: &mut Context<impl Storage>,
        token: RequestToken,
        query: ProgressQuery,
        record: BucketRecord,
        min_round: u64,
    ) {
        self.last_id += 1;
        let (read_id, deadline_us) = (self.last_id, context.now_us() + context.get_vote_timeout_us());
        let statements =
            record.primaries.0.map(|primary| self.ask_primary(context, primary, read_id, query, min_round));
        let read = Read { token, query, record, stored_round: None, statements, progress: None, deadline_us };
        self.reads.insert(read_id, Box::new(read));
        self.deadlines.insert((deadline_us, read_id));
        let is_silent = |primary: &ProviderId| {
            let peer = context.peers.get(primary);
            *primary != get_own_id(context) && (!peer.is_responsive() || peer.silent_until_us > context.now_us())
        };
        if record.primaries.0.iter().any(is_silent) {
            self.ask_ledger(context, read_id);
        }
        self.advance_read(context, read_id);
    }

    fn ask_primary(
        &mut self,
        context: &mut Context<impl Storage>,
        primary: ProviderId,
        read_id: u64,
        query: ProgressQuery,
        min_round: u64,
    ) -> Answer<SignedFreshStatement> {
        if primary == get_own_id(context) {
            self.start_wait(
                Wait { relay: primary, read_id, query, needs_statement: true },
                min_round,
                RELAY_CONNECTION_ID,
            );
        } else if context.peers.get(&primary).is_connected {
            context.send_message(primary, Message::Relay(RelayMessage::Ask { read_id, query, min_round }));
        } else {
            return Answer::Failed;
        }
        Answer::Pending
    }

    fn ask_ledger(&mut self, context: &mut Context<impl Storage>, read_id: u64) {
        let Some(read) = self.reads.get_mut(&read_id).filter(|read| read.progress.is_none()) else { return };
        read.progress = Some(Answer::Pending);
        self.deadlines.remove(&(read.deadline_us, read_id));
        read.deadline_us =
            context.now_us() + (TIMEOUT_INTERVAL_COUNT * context.get_retry_interval_us()).min(MAX_RELAY_TIMEOUT_US);
        self.deadlines.insert((read.deadline_us, read_id));
        context.outputs.push(Output::Relay(RelayOutput::AskLedger { read_id, query: read.query }));
    }

    fn start_wait(&mut self, wait: Wait, min_round: u64, connection_id: u64) {
        self.last_id += 1;
        self.waits.insert(self.last_id, wait);
        *self.wait_counts.entry(wait.relay).or_default() += 1;
        let token = RequestToken { connection_id, request_id: self.last_id };
        let (bucket, is_fresh) = (wait.query.bucket, wait.needs_statement);
        self.wait_inputs.push(Input::AwaitRound { token, bucket, min_round, is_fresh });
    }

    fn finish_wait(
        &mut self,
        context: &mut Context<impl Storage>,
        wait_id: u64,
        result: Result<(), Refusal>,
    ) -> Result<(), StorageError> {
        let Some(wait) = self.waits.remove(&wait_id) else { return Ok(()) };
        self.wait_counts.entry(wait.relay).and_modify(|count| *count -= 1);
        // A later input of the same step may have retired the bucket.
        let state = context.storage.load_bucket(&wait.query.bucket)?;
        let state = state.filter(|state| matches!(state.info.role, Role::Active { .. }));
        let is_own_read = wait.relay == get_own_id(context);
        match result.and(state.ok_or(Refusal::Moved)) {
            Ok(state) => {
                let target = state
                    .pending
                    .as_ref()
                    .and_then(Pending::get_target)
                    .filter(|_| !is_own_read)
                    .map(|signed| signed.checkpoint);
                if wait.needs_statement {
                    let policy_hash = match state.info.limits {
                        Some(limits) if limits.is_replaced() => REPLACED_POLICY_HASH,
                        _ if target.is_some() => hash_unknown_policy(&get_own_id(context), &wait.query.nonce),
                        _ => hash_policy(&state.info.policy, state.info.policy_version),
                    };
                    let statement = FreshStatement {
                        nonce: wait.query.nonce,
                        checkpoint: target.unwrap_or(state.checkpoint),
                        policy_hash,
                    };
                    // A majority has co-signed the checkpoint, so the statement depends on no journal record.
                    context.unsigned.push((0, Statement::Fresh(statement)));
                    self.unsigned.push_back((statement, wait));
                }
                if let Some(read) = self.reads.get_mut(&wait.read_id).filter(|_| is_own_read)
                    && (wait.needs_statement || read.stored_round.is_some())
                {
                    read.stored_round = Some(state.checkpoint.round);
                    self.advance_read(context, wait.read_id);
                }
            }
            Err(_) if !is_own_read => send_answer(context, &wait, None),
            Err(refusal) if wait.needs_statement => self.finish_read(context, wait.read_id, Err(refusal)),
            // The peer may have named a round that does not exist. The read continues without its statement.
            Err(_) => {}
        }
        Ok(())
    }

    /// `signed` has a valid signature by `signer`.
    fn handle_statement(
        &mut self,
        context: &mut Context<impl Storage>,
        read_id: u64,
        signer: &ProviderId,
        signed: Option<SignedFreshStatement>,
    ) {
        let Some(read) = self.reads.get_mut(&read_id) else { return };
        let Ok(index) = read.record.primaries.get_index(signer) else { return };
        let Some(signed) = signed else {
            if matches!(read.statements[index], Answer::Pending) {
                read.statements[index] = Answer::Failed;
            }
            return self.advance_read(context, read_id);
        };
        let FreshStatement { nonce, checkpoint, .. } = signed.statement;
        // The answer may be a duplicate, or belong to a read that had this ID before a restart.
        if (ProgressQuery { nonce, bucket: checkpoint.bucket }) != read.query
            || checkpoint.round < read.get_decided_round()
            || matches!(read.statements[index], Answer::Received(_))
        {
            return;
        }
        read.statements[index] = Answer::Received(signed);
        if read.stored_round < Some(checkpoint.round) {
            let wait = Wait { relay: get_own_id(context), read_id, query: read.query, needs_statement: false };
            self.start_wait(wait, checkpoint.round, RELAY_CONNECTION_ID);
        }
        self.advance_read(context, read_id);
    }

    fn handle_progress(&mut self, context: &mut Context<impl Storage>, read_id: u64, answer: Option<SignedProgress>) {
        let Some(mut read) = self.reads.remove(&read_id) else { return };
        let is_moved = answer.as_ref().is_some_and(|signed| signed.progress.epoch != read.record.epoch);
        read.progress = Some(answer.filter(|_| !is_moved).map_or(Answer::Failed, Answer::Received));
        let decided_round = read.get_decided_round();
        for (answer, primary) in read.statements.iter_mut().zip(read.record.primaries.0) {
            if matches!(answer, Answer::Received(signed) if signed.statement.checkpoint.round < decided_round) {
                *answer = self.ask_primary(context, primary, read_id, read.query, decided_round);
            }
        }
        self.reads.insert(read_id, read);
        if is_moved {
            self.finish_read(context, read_id, Err(Refusal::Moved));
        }
        self.advance_read(context, read_id);
    }

    fn advance_read(&mut self, context: &mut Context<impl Storage>, read_id: u64) {
        let Some(read) = self.reads.get(&read_id) else { return };
        let failed_count = read.statements.iter().filter(|answer| matches!(answer, Answer::Failed)).count();
        let is_epoch_open = read.list_statements().all(|signed| signed.statement.is_in_open_epoch(read.record.epoch));
        let needs_ledger = failed_count > 0 || !is_epoch_open;
        if let Some(proof) = read.build_proof(is_epoch_open) {
            self.finish_read(context, read_id, Ok(Box::new(proof)));
        } else if failed_count > 1 || (needs_ledger && matches!(read.progress, Some(Answer::Failed))) {
            self.finish_read(context, read_id, Err(Refusal::NoQuorum));
        } else if needs_ledger {
            self.ask_ledger(context, read_id);
        }
    }

    fn finish_read(
        &mut self,
        context: &mut Context<impl Storage>,
        read_id: u64,
        result: Result<Box<FreshnessProof>, Refusal>,
    ) {
        if let Some(read) = self.reads.remove(&read_id) {
            self.deadlines.remove(&(read.deadline_us, read_id));
            send_result(context, read.token, result);
        }
    }
}

impl Read {
    fn list_statements(&self) -> impl Iterator<Item = &SignedFreshStatement> {
        self.statements
            .iter()
            .filter_map(|answer| if let Answer::Received(signed) = answer { Some(signed) } else { None })
    }

    fn get_decided_round(&self) -> u64 {
        if let Some(Answer::Received(signed)) = &self.progress { signed.progress.decided_round } else { 0 }
    }

    /// Uses only the statements that the stored checkpoint reaches, so a lying peer cannot spoil the proof.
    fn build_proof(&self, is_epoch_open: bool) -> Option<FreshnessProof> {
        let stored_round = self.stored_round?;
        let mut reached = self.list_statements().filter(|signed| signed.statement.checkpoint.round <= stored_round);
        let (first, second) = (reached.next()?, reached.next()?);
        match (reached.next().filter(|_| is_epoch_open), &self.progress) {
            (Some(third), _) => Some(FreshnessProof::Primaries([first, second, third].map(Clone::clone))),
            (None, Some(Answer::Received(progress))) => {
                Some(FreshnessProof::Ledger([first, second].map(Clone::clone), progress.clone()))
            }
            (None, _) => None,
        }
    }
}

fn get_own_id(context: &Context<impl Storage>) -> ProviderId {
    context.identity.key.public_key()
}

fn send_answer(context: &mut Context<impl Storage>, wait: &Wait, signed: Option<SignedFreshStatement>) {
    let answer =
        RelayMessage::Answer { read_id: wait.read_id, bucket: wait.query.bucket, signed: signed.map(Box::new) };
    context.send_message(wait.relay, Message::Relay(answer));
}

fn send_result(context: &mut Context<impl Storage>, token: RequestToken, result: Result<Box<FreshnessProof>, Refusal>) {
    context.outputs.push(Output::Relay(RelayOutput::Finished { token, result }));
}
