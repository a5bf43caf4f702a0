//! Keeps a provider from ending its challenges by leaving the bucket. A liable one outlasts its epoch, and any that
//! is open when an exit would move its bucket postpones that.

use bucketlog_proof::{BucketId, Digest, ProviderId};

use super::ProviderAudits;
use super::challenges::RunningChallenge;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, View};

/// The queued and running challenges for which the provider was liable when they were opened.
const LIABLE: Table<(ProviderId, BucketId, Digest), ()> = Table::new(TableId::LiableChallenges);
/// The queued and running challenges without a verdict that were opened before another one postponed the exit. With
/// later ones, anyone could delay an exit forever. Before version 5 of the rules, they had to precede the exit.
const EXIT_BLOCKING: Table<(ProviderId, BucketId, Digest), ()> = Table::new(TableId::ExitBlockingChallenges);
/// The buckets that the latest pass of a provider's exit has skipped for a challenge.
const POSTPONED_EXITS: Table<(ProviderId, BucketId), ()> = Table::new(TableId::PostponedExits);

impl<S: Store> Ledger<S> {
    /// Adds the obligations of the challenges that were opened before version 4 of the rules.
    pub(in crate::state) fn add_missing_obligations(&mut self) -> Result<(), StoreError> {
        for provider in Vec::from_iter(self.providers.keys().copied()) {
            let audits = self.load_audits(&provider)?;
            for running in self.list_queued_challenges(&audits)?.iter().chain(&audits.row.running) {
                if running.challenger.is_some() && self.has_custody(&provider, &running.bucket, running.epoch)? {
                    self.add_obligation(&provider, running)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn add_obligation(
        &mut self,
        provider: &ProviderId,
        running: &RunningChallenge,
    ) -> Result<(), StoreError> {
        if self.summary.rules < RulesVersion::V4 {
            return Ok(());
        }
        let key = (*provider, running.bucket, running.case);
        if running.is_liable() {
            LIABLE.put(&mut self.store, &key, &());
        }
        let is_blocking = match self.summary.rules >= RulesVersion::V5 {
            true => !running.is_reported && POSTPONED_EXITS.get(&self.store, &(*provider, running.bucket))?.is_none(),
            false => self.get_provider_row(provider).is_ok_and(|row| !row.is_exiting),
        };
        if is_blocking {
            EXIT_BLOCKING.put(&mut self.store, &key, &());
        }
        Ok(())
    }

    pub(super) fn unblock_exit(&mut self, provider: &ProviderId, bucket: BucketId, case: Digest) {
        if self.summary.rules >= RulesVersion::V4 {
            EXIT_BLOCKING.delete(&mut self.store, &(*provider, bucket, case));
        }
    }

    /// Returns true if `provider` must remain a primary of `bucket`, which can catch up, until a challenge has a result.
    /// No queued challenge starts during the recovery from a disk loss, so none then delays an exit.
    pub(in crate::state) fn postpone_exit_if_blocked(
        &mut self,
        provider: &ProviderId,
        bucket: &BucketId,
    ) -> Result<bool, StoreError> {
        let [first_key, last_key] = [0, u8::MAX].map(|byte| (*provider, *bucket, Digest([byte; 32])));
        let is_blocked = !EXIT_BLOCKING.list_values(&self.store, &first_key, &last_key, 1)?.is_empty()
            && !self.load_audits(provider)?.row.declarations.has_lost_disk(&self.summary.clock);
        let key = (*provider, *bucket);
        match (is_blocked, POSTPONED_EXITS.get(&self.store, &key)?) {
            (true, None) if self.summary.rules >= RulesVersion::V5 => {
                POSTPONED_EXITS.put(&mut self.store, &key, &());
                // The bucket may leave the provider in another way.
                self.schedule_row_deletion(POSTPONED_EXITS.encode_key(&key));
            }
            (false, Some(())) => POSTPONED_EXITS.delete(&mut self.store, &key),
            _ => {}
        }
        Ok(is_blocked)
    }

    /// Releases the copies that were kept only for the `challenges`, which are no longer queued or running.
    pub(super) fn end_obligations(
        &mut self,
        provider: &ProviderId,
        challenges: impl IntoIterator<Item = (BucketId, Digest)>,
    ) -> Result<(), StoreError> {
        for (bucket, case) in challenges {
            self.unblock_exit(provider, bucket, case);
            if LIABLE.get(&self.store, &(*provider, bucket, case))?.is_some() {
                LIABLE.delete(&mut self.store, &(*provider, bucket, case));
                self.release_unneeded_copies(&bucket)?;
            }
        }
        Ok(())
    }

    /// Returns true if the provider must still answer `running`. A former primary that is not liable need not, because
    /// it can no longer catch up.
    pub(super) fn is_answer_due(
        &self,
        audits: &ProviderAudits,
        running: &RunningChallenge,
    ) -> Result<bool, StoreError> {
        let (provider, RunningChallenge { bucket, epoch, case, .. }) = (audits.provider, running);
        Ok(self.has_custody(&provider, bucket, *epoch)?
            || (running.is_liable()
                && LIABLE.get(&self.store, &(provider, *bucket, *case))?.is_some()
                && self.is_bucket_kept(bucket)?
                && !self.is_abandoned(&provider, running)))
    }
}

impl<S: Store> View<'_, S> {
    /// Returns true if `provider` needs its copy of `bucket` for a queued, running or overdue challenge.
    pub(in crate::state) fn has_open_challenge(
        &self,
        provider: &ProviderId,
        bucket: &BucketId,
    ) -> Result<bool, StoreError> {
        let [first_key, last_key] = [0, u8::MAX].map(|byte| (*provider, *bucket, Digest([byte; 32])));
        Ok(self.has_overdue_challenge(provider, bucket)?
            || !LIABLE.list_values(self.store, &first_key, &last_key, 1)?.is_empty())
    }
}
