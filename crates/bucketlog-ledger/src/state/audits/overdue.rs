//! Challenges that have a verdict, and that their liable provider must still answer.
//!
//! At a deadline, a stalled disk or a slow link looks exactly like a dropped blob. So the verdict carries no penalty.
//! The provider is evicted after `repair_delay_ms`, and slashed after `unbonding_period_ms` more. Until the slash,
//! answering every overdue challenge ends the eviction.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{AuditRecord, CHALLENGE_DEADLINE_MS, ChallengeFailure};
use bucketlog_proof::{BucketId, Digest, ProviderId, Record};

use super::challenges::RunningChallenge;
use super::{MAX_RUNNING_CHALLENGES, ProviderAudits, STARTED};
use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{Audience, Ledger, Store, StoreError, View};

/// Each provider's overdue challenges by `eviction_uptime_ms`. With a cap, its own challenges could displace others.
const QUEUES: Table<(ProviderId, OrderedIndex, Digest), OverdueChallenge> = Table::new(TableId::OverdueQueues);
/// The same by bucket.
const CASES: Table<(ProviderId, BucketId, Digest), OverdueChallenge> = Table::new(TableId::OverdueCases);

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
    pub(super) fn pass_overdue_challenge(&mut self, overdue: &OverdueChallenge) -> Result<(), StoreError> {
        let (provider, RunningChallenge { case, bucket, epoch, challenger, .. }) = (overdue.provider, &overdue.running);
        let record = AuditRecord::ChallengePassed { case: *case, provider, bucket: *bucket };
        self.append_record(Record::Audit(record), Audience::Nobody);
        if challenger.is_none() {
            self.record_proven_copy(bucket, *epoch, &provider)?;
        }
        self.close_overdue_challenge(overdue)
    }

    pub(super) fn close_overdue_challenge(&mut self, overdue: &OverdueChallenge) -> Result<(), StoreError> {
        let OverdueChallenge { provider, running, eviction_uptime_ms, .. } = overdue;
        QUEUES.delete(&mut self.store, &(*provider, eviction_uptime_ms.to_be_bytes(), running.case));
        CASES.delete(&mut self.store, &(*provider, running.bucket, running.case));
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
                self.issue_challenge_verdict(&overdue.running, ChallengeFailure::Unanswered, true)?;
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

    /// A former primary keeps its copy until it has answered. One that continues in a later epoch can no longer answer
    /// for the challenged one, but can be challenged again.
    fn is_overdue_challenge_void(
        &self,
        audits: &ProviderAudits,
        OverdueChallenge { provider, running, min_binding_incarnation, .. }: &OverdueChallenge,
    ) -> Result<bool, StoreError> {
        let active = self.view().find_active_epoch(&running.bucket)?;
        Ok(audits.row.declarations.min_binding_incarnation > *min_binding_incarnation
            || active.is_some_and(|(record, _)| record.epoch > running.epoch && record.primaries.0.contains(provider))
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

    pub(in crate::state) fn has_overdue_challenge(
        &self,
        provider: &ProviderId,
        bucket: &BucketId,
    ) -> Result<bool, StoreError> {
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
