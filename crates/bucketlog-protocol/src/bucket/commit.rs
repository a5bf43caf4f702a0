//! Extends the log to a checkpoint, and answers the clients whose entries it saves.

use bucketlog_proof::error::check_field;
use bucketlog_proof::{
    Digest, Entry, EntryKind, EntryProof, LogPosition, Policy, SignedCheckpoint, VerifiedCheckpoint, VerifyError,
};

use super::Bucket;
use super::persistence::Change;
use super::phase::Phase;
use super::validation::LogStatus;
use crate::api::{AppendReply, Refusal};
use crate::candidate::{Candidate, EntryList};
use crate::context::{Context, HandlerError};
use crate::extension::PathBuilder;
use crate::storage::NewEntries;
use crate::{Message, Output, Storage, StorageError};

impl Bucket {
    pub(super) fn handle_checkpoint(
        &mut self,
        context: &mut Context<impl Storage>,
        signed: SignedCheckpoint,
    ) -> Result<(), HandlerError> {
        if self.is_later_checkpoint(&signed) {
            let verified = self.verify_checkpoint(context, signed)?;
            self.apply_checkpoint(context, verified.into_signed())?;
        }
        Ok(())
    }

    /// A checkpoint of another epoch is ignored: the feed brings each epoch's first one.
    pub(super) fn is_later_checkpoint(&self, signed: &SignedCheckpoint) -> bool {
        signed.checkpoint.round >= self.get_next_round()
            && signed.checkpoint.epoch == self.get_source().epoch
            && !self.is_sealed()
    }

    pub(super) fn verify_checkpoint(
        &self,
        context: &Context<impl Storage>,
        signed: SignedCheckpoint,
    ) -> Result<VerifiedCheckpoint, VerifyError> {
        check_field("epoch", self.get_source().epoch, signed.checkpoint.epoch)?;
        signed.verify(&context.identity.network, &self.id(), &self.get_source().primaries, context)
    }

    /// Returns the highest checkpoint that this primary knows.
    pub(super) fn get_highest_checkpoint(
        &self,
        context: &Context<impl Storage>,
    ) -> Result<Option<SignedCheckpoint>, StorageError> {
        match self.phase.target() {
            Some(target) => Ok(Some(SignedCheckpoint::clone(target))),
            None => context.storage.get_checkpoint(&self.id()),
        }
    }

    pub(super) fn send_checkpoint(
        &self,
        context: &mut Context<impl Storage>,
        peer_index: usize,
    ) -> Result<(), StorageError> {
        if let Some(signed) = self.get_highest_checkpoint(context)? {
            context.send_message(self.get_primary(peer_index), Message::Checkpoint(signed));
        }
        Ok(())
    }

    /// Ends the current round on a verified later checkpoint: commits the matching candidate, or else makes the
    /// checkpoint the target of catch-up.
    pub(super) fn apply_checkpoint(
        &mut self,
        context: &mut Context<impl Storage>,
        signed: SignedCheckpoint,
    ) -> Result<(), StorageError> {
        self.examine_cosignatures(context, &signed);
        if !self.is_plausible(&signed.checkpoint) {
            return Ok(());
        }
        let cosigned = self.phase.round().and_then(|round| Some(round.candidates[round.decided_index?].checkpoint));
        if let Some(cosigned) = cosigned.filter(|cosigned| *cosigned != signed.checkpoint) {
            self.abandoned_checkpoint = Some(Box::new(cosigned));
        }
        let is_committed_collapse = |candidate: &Candidate| {
            candidate.list.entries.last().is_some_and(|last| last.entry.header.kind == EntryKind::Collapse)
                && candidate.checkpoint == signed.checkpoint
        };
        if self.phase.round().is_some_and(|round| round.candidates.iter().any(is_committed_collapse)) {
            // Its runs precede the checkpoint in the journal, and no peer can copy them without that checkpoint.
            self.write_commit_intent(context, &signed)?;
        }
        self.keep_lost_proposal(Some(&signed.checkpoint));
        if let Some(mut round) = self.phase.end_round()
            && let is_contested = round.candidates.len() > 1
            && let Some(candidate) =
                round.candidates.iter_mut().find(|candidate| candidate.checkpoint == signed.checkpoint)
        {
            self.leadership.record_round(candidate.proposer_index, is_contested, context.now_us());
            self.commit_candidate(context, candidate, &signed)?;
            round.release_to_pool(context);
            return Ok(());
        }
        if self.end.is_end_of(&signed.checkpoint) && self.unproven_deletion_count == 0 {
            return self.commit_copied_entries(context, NewEntries::None, self.end.clone(), Some(&signed));
        }
        if self.phase.target().is_none_or(|target| target.checkpoint.round < signed.checkpoint.round) {
            self.phase = Phase::Behind(Box::new(signed));
            self.write_change(context, Change::PENDING_ONLY)?;
        }
        Ok(())
    }

    fn commit_candidate(
        &mut self,
        context: &mut Context<impl Storage>,
        candidate: &mut Candidate,
        signed: &SignedCheckpoint,
    ) -> Result<(), StorageError> {
        if candidate.proposer_index == self.own_index {
            context.statistics.proposed_round_count += 1;
            context.statistics.ledger_round_count += u64::from(self.decision.is_some());
        }
        let (list, end) = (&candidate.list, std::mem::take(&mut candidate.extension.end));
        let entries = NewEntries::Staged(candidate.staged, &list.entries);
        let policy = find_policy(list);
        let is_policy_changed = list.entries.last().is_some_and(|signed| signed.entry.header.kind.ends_round());
        let start = self.extend_log(context, entries, &candidate.extension.hashes, end, policy, Some(signed))?;
        if !self.queue.is_empty() {
            if !candidate.has_early_receipts {
                self.send_receipts(context, candidate);
            }
            self.answer_committed_entries(context, candidate, &start, signed);
            self.refuse_withdrawn_entries(context, list);
        }
        if is_policy_changed {
            self.refuse_unauthorized_entries(context);
        }
        Ok(())
    }

    /// Appends verified entries from a peer. `signed` is given if they complete its log.
    pub(super) fn commit_copied_entries(
        &mut self,
        context: &mut Context<impl Storage>,
        entries: NewEntries<'_>,
        end: LogPosition,
        signed: Option<&SignedCheckpoint>,
    ) -> Result<(), StorageError> {
        let copied = match entries {
            NewEntries::Copied { entries, deleted_by, .. } => (entries, deleted_by),
            NewEntries::None | NewEntries::Staged(..) => Default::default(),
        };
        let checkpoint = signed.map(|signed| &signed.checkpoint);
        let Some(has_checkpoint) = self.admit_copy(context, copied, &end, checkpoint)? else { return Ok(()) };
        let signed = signed.filter(|_| has_checkpoint);
        self.extend_log(context, entries, &[], end, entries.iter().filter_map(decode_policy).last(), signed)?;
        self.release_abandoned_checkpoint(context)?;
        if signed.is_none() {
            return Ok(());
        }
        self.resolve_queued_entries(context)?;
        if self.phase.target().is_none() {
            self.refuse_unauthorized_entries(context);
        }
        Ok(())
    }

    /// Removes the entries that the log has saved or withdrawn from the queue, and answers their clients.
    fn resolve_queued_entries(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        let mut resolved_ids = foldhash::HashSet::default();
        for (id, queued) in self.queue.iter() {
            let header = &queued.entry.entry.header;
            match self.find_in_log(context, header, id)? {
                LogStatus::Absent => continue,
                LogStatus::Saved { sequence } => {
                    for token in &queued.tokens {
                        let reply = self.prove_saved(context, sequence)?;
                        context.send_reply(*token, self.withhold_if_fenced(header.kind, reply));
                    }
                }
                LogStatus::Withdrawn => {
                    queued.tokens.iter().for_each(|token| context.refuse_append(*token, Refusal::Withdrawn));
                }
            }
            resolved_ids.insert(*id);
        }
        self.queue.retain(|id, _| !resolved_ids.contains(id));
        Ok(())
    }

    /// Journals `entries` and moves the end of the log to `end`. Returns the previous end.
    fn extend_log(
        &mut self,
        context: &mut Context<impl Storage>,
        entries: NewEntries<'_>,
        staged_hashes: &[Digest],
        end: LogPosition,
        policy: Option<(Policy, u64)>,
        signed: Option<&SignedCheckpoint>,
    ) -> Result<LogPosition, StorageError> {
        let is_info_changed = self.apply_collapse(context, entries, &end)? || policy.is_some();
        if let Some(policy) = policy {
            (self.info.policy, self.info.policy_version) = policy;
        }
        let checkpoint = signed.map_or(self.checkpoint, |signed| signed.checkpoint);
        self.decision.take_if(|value| value.round <= checkpoint.round);
        if self.phase.target().is_some_and(|target| target.checkpoint.round <= checkpoint.round) {
            self.phase = Phase::Idle;
        }
        // No sync is needed: the votes, the ledger and the peers can reproduce this record.
        let sequence =
            self.write_change(context, Change { is_info_changed, entries, staged_hashes, checkpoint: signed })?;
        if matches!(entries, NewEntries::Copied { .. }) {
            let byte_count = end.byte_count - self.end.byte_count;
            if context.unsynced_copies.add_range(sequence, byte_count, context.storage.get_durable_sequence()) {
                context.storage.request_sync(sequence);
            }
        }
        self.checkpoint = checkpoint;
        context.statistics.committed_entry_count += end.frontier.size() - self.end.frontier.size();
        if signed.is_some() {
            context.outputs.push(Output::Committed { bucket: self.id() });
        }
        Ok(std::mem::replace(&mut self.end, end))
    }

    /// Removes `candidate`'s entries from the queue and sends their proofs.
    fn answer_committed_entries(
        &mut self,
        context: &mut Context<impl Storage>,
        candidate: &Candidate,
        start: &LogPosition,
        signed: &SignedCheckpoint,
    ) {
        let list = &candidate.list;
        let mut paths = PathBuilder::new(&start.frontier, &self.end.frontier, &candidate.extension.hashes);
        let mut byte_offset = start.byte_count;
        for ((id, entry), sequence) in list.ids.iter().zip(list.entries.iter()).zip(start.frontier.size()..) {
            if let Some(queued) = self.queue.get_mut(id) {
                queued.is_saved = true;
                for token in std::mem::take(&mut queued.tokens) {
                    let path = paths.build_path(sequence);
                    let proof = EntryProof { sequence, byte_offset, path };
                    let later_peaks = self.end.frontier.get_later_peaks(sequence).to_vec();
                    let reply = AppendReply::Saved { checkpoint: signed.clone(), proof, later_peaks };
                    context.send_reply(token, self.withhold_if_fenced(entry.entry.header.kind, reply));
                }
            }
            byte_offset += u64::from(entry.entry.header.blob_length);
        }
        if self.queue.get_oldest().is_some_and(|oldest| oldest.is_saved) {
            self.leadership.oldest_saved = (context.now_us(), self.checkpoint.round);
        }
        self.queue.retain(|_, queued| !queued.is_saved);
    }

    /// Refuses the queued entries that the withdrawals in `list`, which is committed, exclude.
    fn refuse_withdrawn_entries(&mut self, context: &mut Context<impl Storage>, list: &EntryList) {
        let headers = list.entries.iter().map(|signed| &signed.entry.header);
        let withdrawals: foldhash::HashSet<_> = headers.filter(|header| header.is_withdrawal()).collect();
        if withdrawals.is_empty() {
            return;
        }
        self.queue.retain(|_, queued| {
            let withdrawal = queued.entry.entry.header.to_withdrawal();
            let is_withdrawn = withdrawal.is_some_and(|withdrawal| withdrawals.contains(&withdrawal));
            if is_withdrawn {
                queued.tokens.iter().for_each(|token| context.refuse_append(*token, Refusal::Withdrawn));
            }
            !is_withdrawn
        });
    }
}

/// Returns the policy that a round sets, and its version. A policy entry is always the last of its round.
pub(super) fn find_policy(list: &EntryList) -> Option<(Policy, u64)> {
    decode_policy(&list.entries.last()?.entry)
}

fn decode_policy(entry: &Entry) -> Option<(Policy, u64)> {
    let policy = (entry.header.kind == EntryKind::Policy).then(|| Policy::from_blob(&entry.blob).ok())??;
    Some((policy, entry.header.get_policy_version()))
}
