//! Possession claims, with which a provider gives up its permissions to copy a bucket that is being audited.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::PossessionClaim;
use bucketlog_proof::{BatchPosition, BucketId, MigrationRecord, ProviderId, Record};

use crate::state::deadlines::Deadline;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, RulesVersion, Store, StoreError, View};

/// A provider, a generation of its claims, and a bucket.
type ClaimKey = (ProviderId, u64, BucketId);

/// Each claim with the uptime at which it expires.
const CLAIMS: Table<ClaimKey, (PossessionClaim, u64)> = Table::new(TableId::PossessionClaims);
const CLAIM_SETS: Table<ProviderId, ClaimSet> = Table::new(TableId::PossessionClaimSets);

const CLAIM_DURATION_MS: u64 = 3_600_000;
/// The most claims that a query lists.
const MAX_LISTED_CLAIMS: usize = 1024;

/// A provider's current claims. A new generation ends all of them at once.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct ClaimSet {
    generation: u64,
    claim_count: u64,
}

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
        let (uptime_ms, mut set) = (self.summary.clock.uptime_ms, self.view().load_claim_set(provider)?);
        for &(bucket, byte_count) in byte_counts {
            if !self.view().find_active_epoch(&bucket)?.is_some_and(|(record, _)| record.primaries.0.contains(provider))
            {
                continue;
            }
            let (key, end_uptime_ms) = ((*provider, set.generation, bucket), uptime_ms + CLAIM_DURATION_MS);
            let claim = match CLAIMS.get(&self.store, &key)? {
                Some((claim, _)) => PossessionClaim { byte_count: byte_count.max(claim.byte_count), ..claim },
                None => {
                    set.claim_count += 1;
                    self.schedule_deadline(end_uptime_ms, Deadline::ClaimExpiry(key));
                    PossessionClaim { bucket, byte_count, start_uptime_ms: uptime_ms }
                }
            };
            CLAIMS.put(&mut self.store, &key, &(claim, end_uptime_ms));
        }
        CLAIM_SETS.put(&mut self.store, provider, &set);
        Ok(())
    }

    pub(super) fn end_claim(&mut self, provider: &ProviderId, bucket: BucketId) -> Result<(), StoreError> {
        let key = (*provider, self.view().load_claim_set(provider)?.generation, bucket);
        CLAIMS.get(&self.store, &key)?.map_or(Ok(()), |_| self.delete_claim(&key))
    }

    /// Their rows remain until they expire.
    pub(super) fn end_all_claims(&mut self, provider: &ProviderId) -> Result<(), StoreError> {
        let ClaimSet { generation, claim_count } = self.view().load_claim_set(provider)?;
        if claim_count > 0 {
            CLAIM_SETS.put(&mut self.store, provider, &ClaimSet { generation: generation + 1, claim_count: 0 });
        }
        Ok(())
    }

    /// Deletes the claim with `key`, unless it was renewed.
    pub(in crate::state) fn expire_claim(&mut self, key: ClaimKey) -> Result<(), StoreError> {
        match CLAIMS.get(&self.store, &key)? {
            Some((_, end_uptime_ms)) if end_uptime_ms > self.summary.clock.uptime_ms => {
                self.schedule_deadline(end_uptime_ms, Deadline::ClaimExpiry(key));
            }
            Some(_) => self.delete_claim(&key)?,
            None => {}
        }
        Ok(())
    }

    /// Requires that a claim with `key` exists.
    fn delete_claim(&mut self, key @ (provider, generation, _): &ClaimKey) -> Result<(), StoreError> {
        CLAIMS.delete(&mut self.store, key);
        let set = self.view().load_claim_set(provider)?;
        if set.generation == *generation {
            CLAIM_SETS.put(&mut self.store, provider, &ClaimSet { claim_count: set.claim_count - 1, ..set });
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    fn load_claim_set(&self, provider: &ProviderId) -> Result<ClaimSet, StoreError> {
        Ok(CLAIM_SETS.get(self.store, provider)?.unwrap_or_default())
    }

    /// Returns the `claims` and `has_all_claims` of a [`bucketlog_rpc::ledger::AuditStatus`].
    pub(super) fn list_claims(
        &self,
        provider: &ProviderId,
        bucket: Option<BucketId>,
    ) -> Result<(Vec<PossessionClaim>, bool), StoreError> {
        let ClaimSet { generation, claim_count } = self.load_claim_set(provider)?;
        let to_key = |bucket| (*provider, generation, bucket);
        let has_all_claims = claim_count <= MAX_LISTED_CLAIMS as u64;
        let rows = if has_all_claims {
            let [first_key, last_key] = [0, u8::MAX].map(|byte| to_key(BucketId([byte; 32])));
            CLAIMS.list_values(self.store, &first_key, &last_key, MAX_LISTED_CLAIMS)?
        } else {
            Vec::from_iter(bucket.map_or(Ok(None), |bucket| CLAIMS.get(self.store, &to_key(bucket)))?)
        };
        Ok((rows.into_iter().map(|(claim, _)| claim).collect(), has_all_claims))
    }

    /// Returns [`bucketlog_rpc::ledger::AuditStatus::confirmed_byte_count`].
    pub(super) fn get_confirmed_byte_count(&self, provider: &ProviderId, bucket: &BucketId) -> Result<u64, StoreError> {
        let Some((record, index)) = self.find_active_epoch(bucket)? else { return Ok(0) };
        if record.epoch == 0 || !record.primaries.0.contains(provider) || self.is_unconfirmed(bucket, provider)? {
            return Ok(0);
        }
        // A release challenge runs during a recovery that began before the activation, so it must not be supplied.
        let since_index = if self.is_unproven(bucket, record.epoch, provider)? { index } else { 0 };
        if self.is_recovering_since(provider, since_index)? {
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
