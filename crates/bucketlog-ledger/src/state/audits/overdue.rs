//! Challenges that have a verdict, and that their liable provider must still answer.
//!
//! At a deadline, a stalled disk or a slow link looks exactly like a dropped blob. So the verdict carries no penalty.
//! The provider is evicted after `repair_delay_ms`, and slashed after `unbonding_period_ms` more. Until the slash,
//! answering every overdue challenge ends the eviction.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{AuditRecord, ByteRange, CHALLENGE_DEADLINE_MS, ChallengeFailure, ExonerationScope, Loss};
use bucketlog_proof::error::check_field;
use bucketlog_proof::limits::MAX_BLOB_BYTES;
use bucketlog_proof::{BucketId, Digest, ProviderId, Record};

use super::challenges::RunningChallenge;
use super::{MAX_RUNNING_CHALLENGES, ProviderAudits, STARTED};
use crate::state::allowances::Allowance;
use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{ApplyError, Audience, Ledger, Rejection, RulesVersion, Store, StoreError, View};

/// Each provider's overdue challenges by `eviction_uptime_ms`. With a cap, its own challenges could displace others.
const QUEUES: Table<(ProviderId, OrderedIndex, Digest), OverdueChallenge> = Table::new(TableId::OverdueQueues);
/// The same by bucket.
const CASES: Table<(ProviderId, BucketId, Digest), OverdueChallenge> = Table::new(TableId::OverdueCases);
/// The losses that have counted as damage since the provider last had no overdue challenge in the bucket. A loss is
/// declared again until it is repaired, and many challenges may find it.
const COUNTED_LOSSES: Table<(ProviderId, BucketId), Vec<ByteRange>> = Table::new(TableId::CountedLosses);

const MAX_COUNTED_LOSSES: usize = 256;
const DISK_BLOCK_BYTES: u64 = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OverdueChallenge {
    provider: ProviderId,
    pub running: RunningChallenge,
    eviction_uptime_ms: u64,
    /// The provider's value at the verdict. An excused disk loss raises it.
    min_binding_incarnation: u32,
}

impl<S: Store> Ledger<S> {
    /// Keeps `running`, which has just had its verdict, open.
    pub(super) fn add_overdue_challenge(&mut self, audits: &ProviderAudits, running: &RunningChallenge) {
        let delay_ms = self.summary.market.config.repair_delay_ms.saturating_sub(CHALLENGE_DEADLINE_MS);
        let eviction_uptime_ms = (self.summary.clock.uptime_ms + running.remaining_ms).saturating_add(delay_ms);
        let (provider, min_binding_incarnation) = (audits.provider, audits.row.declarations.min_binding_incarnation);
        let mut row =
            OverdueChallenge { provider, running: running.clone(), eviction_uptime_ms, min_binding_incarnation };
        row.running.is_reported = true;
        QUEUES.put(&mut self.store, &(provider, eviction_uptime_ms.to_be_bytes(), running.case), &row);
        CASES.put(&mut self.store, &(provider, running.bucket, running.case), &row);
    }

    /// The case's latest record remains its verdict, so a challenger that polls cannot miss that.
    pub(super) fn pass_overdue_challenge(
        &mut self,
        audits: &mut ProviderAudits,
        overdue: &OverdueChallenge,
    ) -> Result<(), StoreError> {
        let (provider, RunningChallenge { case, bucket, epoch, challenger, .. }) = (overdue.provider, &overdue.running);
        let record = AuditRecord::ChallengePassed { case: *case, provider, bucket: *bucket };
        self.append_record(Record::Audit(record), Audience::Nobody);
        if challenger.is_none() && self.summary.rules >= RulesVersion::V4 {
            // The provider has had the time to declare the sampled blobs lost and to fetch them.
            self.enqueue_next_attempt(audits, case)?;
        } else if challenger.is_none() {
            self.record_proven_copy(bucket, *epoch, &provider)?;
        }
        self.close_overdue_challenge(overdue)
    }

    /// Closes `case`, for which the provider has sent an exoneration that is valid in `scope`.
    pub(super) fn settle_overdue_challenge(
        &mut self,
        audits: &mut ProviderAudits,
        (case, challenge_digest): (&Digest, &Digest),
        scope: &ExonerationScope,
        has_samples: bool,
    ) -> Result<(), ApplyError> {
        let provider = audits.provider;
        let overdue = self.view().find_overdue_challenge(&provider, case)?;
        let is_v4 = self.summary.rules >= RulesVersion::V4;
        let index = audits.row.running.iter().position(|item| is_v4 && item.case == *case && item.challenger.is_some());
        let running = overdue.as_ref().map(|row| &row.running).or(index.map(|index| &audits.row.running[index]));
        let Some(&RunningChallenge { bucket, epoch, .. }) = running else { return Ok(()) };
        self.check_challenge_digest(case, challenge_digest)?;
        let (active, _) = self.view().find_active_epoch(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?;
        check_field("has_epoch_ended", true, active.epoch > epoch)?;
        let record = self.view().find_epoch(&bucket, scope.epoch)?.filter(|_| scope.epoch >= epoch);
        check_field(
            "has_primaries_of_epoch",
            true,
            record.is_some_and(|(record, _)| record.primaries == scope.primaries),
        )?;
        // A primary must repair its copy instead.
        check_field(
            "is_primary_with_losses",
            false,
            active.primaries.0.contains(&provider) && !scope.losses.is_empty(),
        )?;
        if let Some(index) = index {
            if scope.losses.is_empty() && has_samples && scope.epoch > epoch {
                return self.pass_challenge(audits, case, challenge_digest);
            }
            let running = audits.row.running.remove(index);
            match scope.losses.is_empty() || !running.is_liable() {
                true => self.cancel_challenge(&provider, &running)?,
                false => self.fail_challenge(audits, &running, ChallengeFailure::DeclaredLoss)?,
            }
        }
        let Some(overdue) = self.view().find_overdue_challenge(&provider, case)? else { return Ok(()) };
        for &bytes in &scope.losses {
            self.record_paid_loss(&provider, &Loss { bucket, bytes })?;
            self.count_damage(&overdue, bytes)?;
        }
        // In the challenged epoch, a provider that has lost nothing could have sent a plain answer.
        if !has_samples || (scope.epoch == epoch && scope.losses.is_empty()) {
            self.fail_challenge(audits, &overdue.running, ChallengeFailure::Uncommitted)?;
        }
        Ok(self.close_overdue_challenge(&overdue)?)
    }

    /// Slashes the provider if a few bad blocks cannot explain `bytes` and the other losses that liable challenges found.
    pub(super) fn count_damage(&mut self, overdue: &OverdueChallenge, bytes: ByteRange) -> Result<(), StoreError> {
        let (key, length) = ((overdue.provider, overdue.running.bucket), bytes.get_length());
        let mut counted = COUNTED_LOSSES.get(&self.store, &key)?.unwrap_or_default();
        if counted.contains(&bytes) {
            return Ok(());
        }
        if counted.len() < MAX_COUNTED_LOSSES {
            counted.push(bytes);
            COUNTED_LOSSES.put(&mut self.store, &key, &counted);
        }
        // One block destroys a whole blob, and each declaration of damage covers one blob.
        let damaged_bytes = if length > MAX_BLOB_BYTES as u64 { length } else { length.min(DISK_BLOCK_BYTES) };
        match self.check_allowance_units(Allowance::DamagedBytes, overdue.provider.0, damaged_bytes)? {
            Ok(units) => self.spend_allowance(units),
            Err(_) if self.is_permanently_evicted(&overdue.provider)? => {}
            Err(_) => self.issue_challenge_verdict(&overdue.running, ChallengeFailure::DeclaredLoss, true, false)?,
        }
        Ok(())
    }

    pub(super) fn close_overdue_challenge(&mut self, overdue: &OverdueChallenge) -> Result<(), StoreError> {
        let OverdueChallenge { provider, running, eviction_uptime_ms, .. } = overdue;
        QUEUES.delete(&mut self.store, &(*provider, eviction_uptime_ms.to_be_bytes(), running.case));
        CASES.delete(&mut self.store, &(*provider, running.bucket, running.case));
        if !self.view().has_overdue_challenge(provider, &running.bucket)? {
            COUNTED_LOSSES.delete(&mut self.store, &(*provider, running.bucket));
        }
        // The verdict's record may be past its retention period, at whose end these rows are otherwise deleted.
        self.schedule_row_deletion(STARTED.encode_key(&running.case));
        self.schedule_row_deletion(super::queue::CASES.encode_key(&running.case));
        self.release_unneeded_copies(&running.bucket)
    }

    /// Closes the provider's oldest overdue challenges if they are void, and evicts, slashes or reinstates it.
    pub(super) fn review_overdue_challenges(&mut self, audits: &ProviderAudits) -> Result<(), StoreError> {
        let provider = audits.provider;
        let challenges = self.view().list_overdue_challenges(&provider)?;
        for overdue in &challenges {
            let elapsed_ms = self.summary.clock.uptime_ms.checked_sub(overdue.eviction_uptime_ms);
            if self.is_overdue_challenge_void(audits, overdue)? {
                self.close_overdue_challenge(overdue)?;
            } else if elapsed_ms >= Some(self.summary.market.config.unbonding_period_ms) {
                self.issue_challenge_verdict(&overdue.running, ChallengeFailure::Unanswered, true, false)?;
                self.close_overdue_challenge(overdue)?;
            } else if elapsed_ms.is_some() {
                self.evict_provisionally(&provider);
            }
        }
        if self.view().list_overdue_challenges(&provider)?.is_empty() {
            self.end_provisional_eviction(&provider)?;
        }
        Ok(())
    }

    /// A new epoch voids none: a former primary keeps its copy until it has answered.
    fn is_overdue_challenge_void(
        &self,
        audits: &ProviderAudits,
        OverdueChallenge { provider, running, min_binding_incarnation, .. }: &OverdueChallenge,
    ) -> Result<bool, StoreError> {
        Ok(audits.row.declarations.min_binding_incarnation > *min_binding_incarnation
            || self.view().is_closed(&running.bucket)?
            || self.is_permanently_evicted(provider)?)
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the oldest overdue challenges of `provider`, which are the ones that it is asked to answer.
    pub(super) fn list_overdue_challenges(&self, provider: &ProviderId) -> Result<Vec<OverdueChallenge>, StoreError> {
        let [first_key, last_key] = [0, u8::MAX].map(|byte| (*provider, [byte; 8], Digest([byte; 32])));
        QUEUES.list_values(self.store, &first_key, &last_key, MAX_RUNNING_CHALLENGES)
    }

    pub(super) fn list_overdue_in_bucket(
        &self,
        provider: &ProviderId,
        bucket: &BucketId,
        max_count: usize,
    ) -> Result<Vec<OverdueChallenge>, StoreError> {
        let [first_key, last_key] = [0, u8::MAX].map(|byte| (*provider, *bucket, Digest([byte; 32])));
        CASES.list_values(self.store, &first_key, &last_key, max_count)
    }

    pub(super) fn has_overdue_challenge(&self, provider: &ProviderId, bucket: &BucketId) -> Result<bool, StoreError> {
        Ok(!self.list_overdue_in_bucket(provider, bucket, 1)?.is_empty())
    }

    pub(super) fn find_overdue_challenge(
        &self,
        provider: &ProviderId,
        case: &Digest,
    ) -> Result<Option<OverdueChallenge>, StoreError> {
        let Some(challenge) = STARTED.get(self.store, case)? else { return Ok(None) };
        CASES.get(self.store, &(*provider, challenge.request.bucket(), *case))
    }
}
