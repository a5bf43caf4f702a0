//! Lets a primary vote again after it lost disk state.
//!
//! The ledger and both peers first stop accepting the earlier incarnations. Anything that those helped to decide is
//! then in the ledger's feed, or in the report of each honest peer.
//!
//! A primary claims the bucket on the ledger before it votes again. So a disk that returns after another one has run
//! can learn that its own ballot is still the latest. It relies on that only if both peers are recovering too, because
//! their reports also correct a rollback that no witness has revealed.

use bucketlog_proof::recovery::BucketClaim;
use bucketlog_proof::{Digest, RoundValue};

use super::Bucket;
use super::persistence::Change;
use super::phase::Phase;
use crate::ballot::Ballot;
use crate::context::{Context, HandlerError};
use crate::message::Report;
use crate::round::Round;
use crate::{Message, Output, Storage, StorageError};

impl Bucket {
    pub(super) fn handle_recover(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        incarnation: u32,
    ) -> Result<(), StorageError> {
        // A report promises that earlier incarnations are refused, so the feed must have delivered this one.
        if self.get_peer(context, sender_index).incarnation < incarnation {
            return Ok(());
        }
        let (bucket, epoch, round) = (self.id(), self.info.record.epoch, self.get_next_round());
        // The ballot on an old disk is void. Reporting it could leave two recovering primaries unable to yield.
        let ballot = self.phase.round().filter(|_| !self.is_recovering(context)).map(|round| &round.ballot);
        let report = Report {
            bucket,
            epoch,
            incarnation,
            checkpoint: self.get_highest_checkpoint(context)?,
            vote: ballot.and_then(Ballot::get_first_vote).map(|proposal| RoundValue { bucket, epoch, round, proposal }),
            is_recovering: self.is_recovering(context) || ballot.is_some_and(Ballot::is_uncertain),
        };
        context.send_message(self.get_primary(sender_index), Message::Report(report));
        Ok(())
    }

    pub(super) fn handle_report(
        &mut self,
        context: &mut Context<impl Storage>,
        sender_index: usize,
        mut report: Report,
    ) -> Result<(), HandlerError> {
        if !self.is_recovering(context)
            || (report.epoch, report.incarnation) != (self.info.record.epoch, context.identity.incarnation)
        {
            return Ok(());
        }
        if let Some(signed) = report.checkpoint.take() {
            self.handle_checkpoint(context, signed)?;
        }
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.record_report(sender_index, report);
        }
        Ok(())
    }

    pub fn handle_claimed(&self, context: &mut Context<impl Storage>, claim: BucketClaim) {
        if self.is_recovering(context) {
            let accepted = context.accepted_claims.entry(claim.bucket).or_insert(u32::MAX);
            *accepted = claim.max_previous_incarnation.min(*accepted);
        }
    }

    /// Resumes voting once both peers have reported, the log has reached every checkpoint that they reported, and the
    /// ledger has accepted the claim.
    pub(super) fn finish_recovery(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        let Some(catch_up) = self.catch_up.as_ref().filter(|_| self.is_recovering(context)) else { return Ok(()) };
        if catch_up.get_reports().iter().flatten().count() < 2
            || self.phase.target().is_some()
            || context.get_feed_incarnation() < context.identity.incarnation
        {
            return Ok(());
        }
        if catch_up.get_reports().iter().flatten().any(|report| !report.is_recovering) {
            let ballot = Ballot::recover(catch_up.get_reports().each_ref().map(|report| {
                report.as_ref()?.vote.filter(|value| value.round == self.get_next_round()).map(|value| value.proposal)
            }));
            if context.identity.losses.is_declared && !self.claim_bucket(context, u32::MAX) {
                return Ok(());
            }
            self.replace_ballot(context, ballot);
        } else {
            let last_held_incarnation = context.identity.losses.find_last_held_incarnation(&self.info);
            if !last_held_incarnation.is_some_and(|incarnation| self.claim_bucket(context, incarnation)) {
                return Ok(());
            }
        }
        context.accepted_claims.remove(&self.id());
        self.info.incarnation = context.identity.incarnation;
        self.ballot_sequence = self.write_change(context, Change::INFO_AND_PENDING)?;
        self.sign_stored_supports(context);
        Ok(())
    }

    /// Returns true if the ledger has accepted such a claim. Otherwise it sends one, once per attempt.
    fn claim_bucket(&mut self, context: &mut Context<impl Storage>, max_previous_incarnation: u32) -> bool {
        let bucket = self.id();
        if context.accepted_claims.get(&bucket).is_some_and(|accepted| *accepted <= max_previous_incarnation) {
            return true;
        }
        if self.catch_up.as_mut().is_some_and(|catch_up| catch_up.take_claim()) {
            context.outputs.push(Output::Claim(BucketClaim { bucket, max_previous_incarnation }));
        }
        false
    }

    fn replace_ballot(&mut self, context: &mut Context<impl Storage>, ballot: Ballot<Digest>) {
        // The ledger may have decided a candidate that survived on this disk, so those are kept.
        let mut candidates = self.phase.end_round().map_or_else(Vec::new, |round| round.candidates);
        candidates.retain(|candidate| ballot != Ballot::Open || self.decision == Some(candidate.value));
        candidates.iter_mut().for_each(|candidate| candidate.own_kind = None);
        if ballot != Ballot::Open || !candidates.is_empty() {
            self.phase = Phase::Voting(Box::new(Round { ballot, candidates, ..*Round::new(context) }));
        }
    }
}
