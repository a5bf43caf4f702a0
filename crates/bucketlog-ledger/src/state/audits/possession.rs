//! Possession claims, with which a provider gives up its permissions to copy a bucket that is being audited.

use bucketlog_proof::audit::PossessionClaim;
use bucketlog_proof::{BatchPosition, BucketId, MigrationRecord, ProviderId, Record};

use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, RulesVersion, Store, StoreError, View};

/// Each provider's claims with the uptime at which each expires, in that order.
const CLAIMS: Table<ProviderId, Vec<(PossessionClaim, u64)>> = Table::new(TableId::PossessionClaims);

const CLAIM_DURATION_MS: u64 = 3_600_000;
/// A provider's latest claims that are kept. An older one ends early.
const MAX_CLAIM_COUNT: usize = 1024;

impl<S: Store> Ledger<S> {
    /// Ignores the claims of an earlier process, whose unsynced writes or whole disk may be lost.
    pub(super) fn claim_possession(
        &mut self,
        provider: &ProviderId,
        position: &BatchPosition,
        byte_counts: &[(BucketId, u64)],
    ) -> Result<(), ApplyError> {
        let row = self.get_provider_row(provider)?;
        let is_current = row.record.incarnation == position.incarnation
            && row.position.is_some_and(|latest| latest.boot_id == position.boot_id);
        if !is_current || self.summary.rules < RulesVersion::V4 {
            return Ok(());
        }
        let (uptime_ms, mut claims) = (self.summary.clock.uptime_ms, self.view().load_claims(provider)?);
        for &(bucket, byte_count) in byte_counts {
            let previous =
                claims.iter().position(|(claim, _)| claim.bucket == bucket).map(|index| claims.remove(index));
            let claim = match previous {
                Some((claim, _)) => PossessionClaim { byte_count: byte_count.max(claim.byte_count), ..claim },
                None => PossessionClaim { bucket, byte_count, start_uptime_ms: uptime_ms },
            };
            claims.push((claim, uptime_ms + CLAIM_DURATION_MS));
        }
        claims.drain(..claims.len().saturating_sub(MAX_CLAIM_COUNT));
        CLAIMS.put(&mut self.store, provider, &claims);
        Ok(())
    }

    /// Ends the claim of `provider` in `bucket`, or all of its claims.
    pub(super) fn end_claims(&mut self, provider: &ProviderId, bucket: Option<BucketId>) -> Result<(), StoreError> {
        let mut claims = self.view().load_claims(provider)?;
        if claims.extract_if(.., |(claim, _)| bucket.is_none_or(|bucket| claim.bucket == bucket)).count() > 0 {
            CLAIMS.put(&mut self.store, provider, &claims);
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the claims that have not expired.
    pub(super) fn load_claims(&self, provider: &ProviderId) -> Result<Vec<(PossessionClaim, u64)>, StoreError> {
        let mut claims = CLAIMS.get(self.store, provider)?.unwrap_or_default();
        claims.retain(|(_, end_uptime_ms)| *end_uptime_ms > self.summary.clock.uptime_ms);
        Ok(claims)
    }

    /// Returns [`bucketlog_rpc::ledger::AuditStatus::confirmed_byte_count`].
    pub(super) fn get_confirmed_byte_count(&self, provider: &ProviderId, bucket: &BucketId) -> Result<u64, StoreError> {
        let Some((record, index)) = self.find_active_epoch(bucket)? else { return Ok(0) };
        if record.epoch == 0
            || !record.primaries.0.contains(provider)
            || self.is_unconfirmed(bucket, provider)?
            || self.is_recovering_since(provider, index)?
        {
            return Ok(0);
        }
        Ok(match self.find_record(index + 1)?.map(|item| item.record) {
            Some(Record::Migration(MigrationRecord::Activated { first_checkpoint, .. })) => {
                first_checkpoint.checkpoint.byte_count
            }
            _ => 0,
        })
    }
}
