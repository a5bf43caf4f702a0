//! Keeps a provider from ending its challenges by leaving the bucket. A liable one outlasts its epoch, and any that
//! precedes an exit postpones it.

use bucketlog_proof::{BucketId, Digest, ProviderId};

use super::ProviderAudits;
use super::challenges::RunningChallenge;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, View};

/// The queued and running challenges for which the provider was liable when they were opened.
const LIABLE: Table<(ProviderId, BucketId, Digest), ()> = Table::new(TableId::LiableChallenges);
/// The queued and running challenges without a verdict that were opened before their provider began to exit. With later
/// ones, anyone could delay an exit.
const EXIT_BLOCKING: Table<(ProviderId, BucketId, Digest), ()> = Table::new(TableId::ExitBlockingChallenges);

impl<S: Store> Ledger<S> {
    pub(super) fn add_obligation(&mut self, provider: &ProviderId, running: &RunningChallenge) {
        if self.summary.rules < RulesVersion::V4 {
            return;
        }
        let key = (*provider, running.bucket, running.case);
        if running.is_liable() {
            LIABLE.put(&mut self.store, &key, &());
        }
        if self.get_provider_row(provider).is_ok_and(|row| !row.is_exiting) {
            EXIT_BLOCKING.put(&mut self.store, &key, &());
        }
    }

    pub(super) fn unblock_exit(&mut self, provider: &ProviderId, bucket: BucketId, case: Digest) {
        if self.summary.rules >= RulesVersion::V4 {
            EXIT_BLOCKING.delete(&mut self.store, &(*provider, bucket, case));
        }
    }

    /// Returns true if `provider` must remain a primary of `bucket`, which can catch up, until a challenge has a result.
    /// No queued challenge starts during the recovery from a disk loss, so none then delays an exit.
    pub(in crate::state) fn is_exit_blocked(
        &self,
        provider: &ProviderId,
        bucket: &BucketId,
    ) -> Result<bool, StoreError> {
        let [first_key, last_key] = [0, u8::MAX].map(|byte| (*provider, *bucket, Digest([byte; 32])));
        Ok(!EXIT_BLOCKING.list_values(&self.store, &first_key, &last_key, 1)?.is_empty()
            && !self.load_audits(provider)?.row.declarations.has_lost_disk(&self.summary.clock))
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
