//! The liable challenges that outlast their epoch, so that a provider cannot end them by leaving the bucket.

use bucketlog_proof::{BucketId, Digest, ProviderId};

use super::ProviderAudits;
use super::challenges::RunningChallenge;
use crate::state::store::{Table, TableId};
use crate::state::{Ledger, RulesVersion, Store, StoreError, View};

/// The queued and running challenges for which the provider was liable when they were opened.
const LIABLE: Table<(ProviderId, BucketId, Digest), ()> = Table::new(TableId::LiableChallenges);

impl<S: Store> Ledger<S> {
    pub(super) fn add_obligation(&mut self, provider: &ProviderId, running: &RunningChallenge) {
        if running.is_liable() && self.summary.rules >= RulesVersion::V4 {
            LIABLE.put(&mut self.store, &(*provider, running.bucket, running.case), &());
        }
    }

    /// Releases the copies that were kept only for the `challenges`, which are no longer queued or running.
    pub(super) fn end_obligations(
        &mut self,
        provider: &ProviderId,
        challenges: impl IntoIterator<Item = (BucketId, Digest)>,
    ) -> Result<(), StoreError> {
        for (bucket, case) in challenges {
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
