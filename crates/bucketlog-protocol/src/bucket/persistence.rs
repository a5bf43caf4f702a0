//! Loads a bucket from storage and writes its changes.

use bucketlog_proof::market::Limits;
use bucketlog_proof::{
    BucketRecord, Checkpoint, Digest, LogPosition, SignedCheckpoint, Statement, Support, SupportKind, VerifyError,
};

use super::Bucket;
use super::phase::Phase;
use crate::ballot::Ballot;
use crate::candidate::{Candidate, EntryList};
use crate::context::Context;
use crate::pending::StoredCandidate;
use crate::round::Round;
use crate::storage::{BucketInfo, BucketState, BucketUpdate, JournalSequence, NewEntries, Role};
use crate::{Pending, Storage, StorageError};

/// The parts of an update that the bucket's own fields do not determine.
pub(super) struct Change<'a> {
    pub is_info_changed: bool,
    pub entries: NewEntries<'a>,
    pub staged_hashes: &'a [Digest],
    pub checkpoint: Option<&'a SignedCheckpoint>,
}

impl Change<'_> {
    pub const PENDING_ONLY: Self =
        Self { is_info_changed: false, entries: NewEntries::None, staged_hashes: &[], checkpoint: None };
    pub const INFO_AND_PENDING: Self = Self { is_info_changed: true, ..Self::PENDING_ONLY };
}

impl Bucket {
    /// Stores a bucket that the ledger's feed announced.
    pub fn create(
        context: &mut Context<impl Storage>,
        record: BucketRecord,
        role: Role,
        limits: Option<Limits>,
    ) -> Result<Self, StorageError> {
        let mut info = BucketInfo { limits, ..BucketInfo::new(record, 0) };
        info.set_role(record, role, context.get_feed_incarnation());
        let checkpoint = Checkpoint::initial(record.bucket);
        let bucket =
            Self::restore(context, BucketState { info, end: LogPosition::default(), checkpoint, pending: None })?;
        bucket.write_change(context, Change::INFO_AND_PENDING)?;
        Ok(bucket)
    }

    pub fn restore(context: &mut Context<impl Storage>, state: BucketState) -> Result<Self, StorageError> {
        let own_index = state.info.record.primaries.get_index(&context.identity.key.public_key()).map_err(to_damage)?;
        let mut pending = state.pending.unwrap_or_default();
        // After a lost record, replay can leave the votes of another round than the log's next. Recovery replaces them.
        let is_round_void = context.identity.needs_recovery(&state.info)
            && pending.candidates.iter().any(|candidate| {
                candidate.proposal.to_value().round != state.checkpoint.round + 1
                    || state.checkpoint.size != state.end.frontier.size()
            });
        // If the journal record of an activation was damaged, the state is of a later epoch than the role. The feed
        // then repeats the activation and the decisions, and the bucket recovers its ballot from its peers.
        if is_round_void
            || !matches!(state.info.role, Role::Active { .. })
            || state.checkpoint.epoch > state.info.record.epoch
        {
            pending.staged.drain(..std::mem::take(&mut pending.candidates).len());
            (pending.ballot, pending.decision) = (Ballot::Open, None);
        }
        let mut bucket = Self {
            peer_keys: state.info.record.primaries.0.map(|primary| context.peers.get_key(primary)),
            is_released: pending.is_migrating && state.info.role == Role::Retired,
            info: state.info,
            own_index,
            end: state.end,
            checkpoint: state.checkpoint,
            decision: pending.decision,
            phase: pending.target.take().map_or(Phase::Idle, Phase::Behind),
            unproven_deletion_count: pending.unproven_deletion_count,
            abandoned_checkpoint: None,
            activation_us: None,

            ballot_sequence: 0,
            queue: Default::default(),
            leadership: Default::default(),
            stall: None,

            early_proposals: Vec::new(),
            read_waiters: Vec::new(),
            catch_up: None,
            refused_deleted_bytes: 0,
            copied_live_bytes: Default::default(),
            handover: Default::default(),
            retention: Default::default(),
        };
        for staged in pending.staged.iter().skip(pending.candidates.len()) {
            bucket.restore_lost_proposal(context, *staged)?;
        }
        if pending.ballot != Ballot::Open || !pending.candidates.is_empty() {
            // Only `write_commit_intent` stores a target beside a round.
            let intent = bucket.phase.target().cloned();
            bucket.restore_round(context, pending)?;
            intent.map(|signed| bucket.apply_checkpoint(context, signed)).transpose()?;
        }
        Ok(bucket)
    }

    /// Rebuilds a round that a restart interrupted, and signs again what this primary had committed to.
    fn restore_round(&mut self, context: &mut Context<impl Storage>, pending: Pending) -> Result<(), StorageError> {
        let primaries = self.info.record.primaries;
        let mut round = Round::new(context);
        round.ballot = pending.ballot;
        round.needs_ledger = true;
        for (stored, staged) in pending.candidates.into_iter().zip(pending.staged) {
            let list = EntryList::new(context.storage.read_staged(staged)?.into());
            let proposer_index = primaries.get_index(&stored.proposal.proposer).map_err(to_damage)?;
            let live_byte_count = self.count_live_bytes_after(context, &list)?;
            let mut candidate = Candidate::new(
                (stored.proposal, stored.proposal.to_value()),
                proposer_index,
                stored.sender_index.into(),
                list,
                staged,
                &self.end,
                live_byte_count,
            );
            for signature in stored.votes {
                let index = primaries.get_index(&signature.signer).map_err(to_damage)?;
                candidate.supports.insert(index, Support { kind: SupportKind::Vote, signature });
            }
            candidate.own_kind = stored.own_kind;
            round.candidates.push(candidate);
        }
        if let Some(candidate) = round.get_own_proposal() {
            for (id, entry) in candidate.list.ids.iter().zip(candidate.list.entries.iter()) {
                self.queue.insert(*id, entry.clone(), context.now_us(), self.checkpoint.round).is_promised = true;
            }
        }
        self.phase = Phase::Voting(round);
        if !self.is_recovering(context) {
            self.sign_stored_supports(context);
        }
        Ok(())
    }

    /// Signs the votes and yields of a restored round again.
    pub(super) fn sign_stored_supports(&self, context: &mut Context<impl Storage>) {
        for candidate in self.phase.round().into_iter().flat_map(|round| &round.candidates) {
            if let Some(kind) = candidate.own_kind {
                self.sign_when_durable(context, kind.to_statement(candidate.value));
            }
        }
    }

    /// Journals the ballot and candidates. Statements requested from now on wait until they are durable.
    pub(super) fn write_ballot(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        self.ballot_sequence = self.write_change(context, Change::PENDING_ONLY)?;
        Ok(())
    }

    /// Has the shard sign `statement` after the latest `write_ballot` is durable, and call `handle_signed`.
    pub(super) fn sign_when_durable(&self, context: &mut Context<impl Storage>, statement: Statement) {
        context.unsigned.push((self.ballot_sequence, statement));
    }

    /// Journals `change` with the current info and pending state. `end` and `checkpoint` still have their old values.
    pub(super) fn write_change(
        &self,
        context: &mut Context<impl Storage>,
        change: Change<'_>,
    ) -> Result<JournalSequence, StorageError> {
        let checkpoint = change.checkpoint.map_or(&self.checkpoint, |signed| &signed.checkpoint);
        let pending = self.build_pending(context, checkpoint);
        self.write_update(context, change, pending)
    }

    /// Journals that the round ends with `signed`, so that a restart finishes a commit that takes several records.
    pub(super) fn write_commit_intent(
        &self,
        context: &mut Context<impl Storage>,
        signed: &SignedCheckpoint,
    ) -> Result<(), StorageError> {
        let target = Some(Box::new(signed.clone()));
        let pending = Pending { target, ..self.build_pending(context, &self.checkpoint) };
        self.write_update(context, Change::PENDING_ONLY, pending).map(drop)
    }

    fn write_update(
        &self,
        context: &mut Context<impl Storage>,
        change: Change<'_>,
        pending: Pending,
    ) -> Result<JournalSequence, StorageError> {
        let result = context.storage.write_update(BucketUpdate {
            info: &self.info,
            is_info_changed: change.is_info_changed,
            previous_end: &self.end,
            previous_checkpoint: &self.checkpoint,
            entries: change.entries,
            staged_hashes: change.staged_hashes,
            checkpoint: change.checkpoint,
            pending: (pending != Pending::default()).then_some(&pending),
        });
        context.spare_pending = pending.into_empty();
        result
    }

    fn build_pending(&self, context: &mut Context<impl Storage>, checkpoint: &Checkpoint) -> Pending {
        let is_sealed = checkpoint.is_sealed && self.is_active();
        let is_migrating = is_sealed
            || self.is_released
            || self.needs_confirmation()
            || matches!(self.info.role, Role::Joining { .. });
        let mut pending = Pending {
            is_migrating,
            decision: self.decision,
            target: self.phase.target().cloned().map(Box::new),
            unproven_deletion_count: self.unproven_deletion_count,
            ..std::mem::take(&mut context.spare_pending)
        };
        if let Some(round) = self.phase.round() {
            pending.ballot = round.ballot.clone();
            for candidate in &round.candidates {
                // A proposer collects its votes again after a restart.
                let voters = self.list_peer_indexes().into_iter().filter(|_| candidate.sender_index != self.own_index);
                pending.staged.push(candidate.staged);
                pending.candidates.push(StoredCandidate {
                    proposal: candidate.proposal,
                    sender_index: candidate.sender_index as u8,
                    own_kind: candidate.own_kind,
                    votes: voters.filter_map(|index| candidate.supports.votes[index].clone()).collect(),
                });
            }
        }
        // They follow the candidates' entries, and have no candidates of their own.
        pending.staged.extend(self.retention.list_proposals());
        pending
    }
}

fn to_damage(error: VerifyError) -> StorageError {
    StorageError::Damaged(format!("stored bucket state is inconsistent: {error}"))
}
