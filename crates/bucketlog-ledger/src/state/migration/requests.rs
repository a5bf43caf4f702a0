//! Opens and cancels migrations at the request of a bucket's owner or manager.

use bucketlog_proof::error::check_field;
use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, BucketRecord, Credits, Primaries, ProviderId, ProviderStatus, PublicKey, VerifyError};

use super::{Cause, Migration, MigrationRow, OpenMigration, VerifiedMigrationRequest};
use crate::state::allowances::Allowance;
use crate::state::market::PriceLimit;
use crate::state::store::{Table, TableId};
use crate::state::{
    ApplyError, InvalidOwner, Ledger, Outcome, Rejection, RulesVersion, Store, StoreError, split_error,
};

/// The latest active epoch in which a requested migration was aborted while a repair was due.
const DELAYED_REPAIRS: Table<BucketId, u32> = Table::new(TableId::DelayedRepairs);

/// An owner cannot add destinations while this many former primaries await their release.
const MAX_RETAINED_COUNT: usize = 12;
/// The highest epoch that an owner may request, which leaves numbers for repairs and resumptions.
pub(super) const MAX_REQUESTED_EPOCH: u32 = u32::MAX / 2;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MigrationRejection {
    #[error("the request is for epoch {actual}, but the next epoch is {expected}; another migration came first")]
    WrongEpoch { expected: u32, actual: u32 },
    #[error("the migration to epoch {epoch} is still open; wait for it or cancel it")]
    AlreadyOpen { epoch: u32 },
    #[error("epoch {epoch} is not the target of an open migration that the sender may cancel")]
    NotCancellable { epoch: u32 },
    #[error("a failed migration has delayed the repair of this bucket; retry after the repair to epoch {epoch}")]
    RepairDelayed { epoch: u32 },
    #[error("a primary of the bucket is being replaced; retry after that repair")]
    RepairDue,
    #[error("the bucket already has these primaries")]
    SamePrimaries,
    #[error("provider {provider} takes no buckets, because its status is {status:?}; choose another")]
    UnavailableProvider { provider: ProviderId, status: ProviderStatus },
    #[error("{count} former primaries await their release; retry after all three primaries have copied the bucket")]
    TooManyRetained { count: usize },
    #[error("the bucket's delegation does not allow operator {operator}, which runs provider {provider}")]
    OperatorNotAllowed { provider: ProviderId, operator: PublicKey },
    #[error("the ledger may have lost the activation of epoch {epoch}, so it cannot be cancelled; start its providers")]
    ActivationMayBeLost { epoch: u32 },
    #[error("the ledger has lost records, which may include a migration of this bucket; retry once its primaries run")]
    SealMayBeLost,
}

impl<S: Store> Ledger<S> {
    pub(super) fn handle_migration_requests(
        &mut self,
        requests: &[Result<VerifiedMigrationRequest, InvalidOwner>],
        max_monthly_costs: &[Credits],
    ) -> Result<Outcome, StoreError> {
        let mut results = Vec::with_capacity(requests.len());
        for (index, request) in requests.iter().enumerate() {
            let result = match request {
                Ok(request @ VerifiedMigrationRequest { bucket, .. }) => self
                    .update_migration(bucket, |ledger, migration| {
                        split_error(ledger.apply_request(migration, request, max_monthly_costs.get(index)))
                    })?
                    .unwrap_or(Err(Rejection::UnknownBucket { bucket: *bucket })),
                Err(InvalidOwner(signer)) => Err(VerifyError::InvalidSignature { signer: *signer }.into()),
            };
            results.push(result.map_err(|rejection| rejection.to_string()));
        }
        Ok(Outcome::Buckets(results))
    }

    /// Returns the requested target, or the active record after a cancellation.
    fn apply_request(
        &mut self,
        migration: &mut Migration,
        request: &VerifiedMigrationRequest,
        max_monthly_cost: Option<&Credits>,
    ) -> Result<BucketRecord, ApplyError> {
        let &VerifiedMigrationRequest { owner: signer, bucket, epoch, primaries } = request;
        let delegation = self.view().get_delegation(&bucket)?;
        let delegation =
            delegation.filter(|delegation| delegation.manager == signer && signer != migration.active.owner);
        let (cause, price_limit) = match delegation {
            Some(_) => (Cause::Manager(signer), PriceLimit::Manager(signer)),
            None => check_field("owner", migration.active.owner, signer).map(|()| (Cause::Owner, PriceLimit::None))?,
        };
        let Some(primaries) = primaries else { return self.cancel_migration(migration, epoch, cause) };
        let target = BucketRecord { epoch, primaries, ..migration.active };
        if target == migration.active || Some(target) == migration.get_target() {
            return Ok(target);
        }
        check_next_epoch(&migration.row, epoch, cause).map_err(Rejection::from)?;
        if self.is_frozen_by_loss(migration)? {
            return Err(Rejection::from(MigrationRejection::SealMayBeLost).into());
        }
        self.check_target(&migration.active.primaries, &primaries)?;
        self.enforce_delayed_repair(migration)?;
        for provider in primaries.0.into_iter().filter(|provider| !migration.active.primaries.0.contains(provider)) {
            let operator = self.get_provider_row(&provider)?.record.operator;
            if delegation.as_ref().is_some_and(|delegation| !delegation.allows_operator(&operator)) {
                return Err(Rejection::from(MigrationRejection::OperatorNotAllowed { provider, operator }).into());
            }
        }
        if let Some(limit) = max_monthly_cost {
            self.check_offered_cost(&migration.active, &primaries, *limit)?;
        }
        let is_separate = cause != Cause::Owner && self.summary.rules >= RulesVersion::V3;
        let allowance = if is_separate { Allowance::ManagerMigrations } else { Allowance::Migrations };
        let unit = self.check_allowance(allowance, bucket.0)??;
        self.reserve_target(&migration.active, &primaries, price_limit)?;
        self.spend_allowance(unit);
        self.abort_migration(migration, AbortReason::Cancelled);
        Ok(self.open_migration(migration, primaries, cause))
    }

    /// Notes whether the open migration, which the caller is about to abort, was requested and has delayed a repair.
    pub(super) fn record_delayed_repair(&mut self, migration: &Migration) {
        let BucketRecord { bucket, epoch, .. } = &migration.active;
        match migration.row.open.map(|open| open.cause).filter(|_| self.is_repair_due(migration)) {
            Some(Cause::Owner | Cause::Manager(_)) => _ = DELAYED_REPAIRS.put(&mut self.store, bucket, epoch),
            // A repair that fails must not block every request.
            Some(Cause::Repair(_)) => DELAYED_REPAIRS.delete(&mut self.store, bucket),
            _ => {}
        }
    }

    /// Opens the repair that an earlier request has delayed, and rejects a request while it is open.
    fn enforce_delayed_repair(&mut self, migration: &mut Migration) -> Result<(), ApplyError> {
        let BucketRecord { bucket, epoch, primaries, .. } = migration.active;
        if DELAYED_REPAIRS.get(&self.store, &bucket)? != Some(epoch) {
            return Ok(());
        }
        for provider in primaries.0 {
            if migration.row.open.is_none()
                && self.needs_repair(self.get_provider_row(&provider)?)
                && self.can_open_repairs(1)
            {
                self.open_repair(migration, provider)?;
            }
        }
        if migration.row.open.is_some_and(|open| matches!(open.cause, Cause::Repair(_))) {
            return Err(Rejection::from(MigrationRejection::RepairDelayed { epoch: migration.row.latest_epoch }).into());
        }
        Ok(())
    }

    /// Aborts the open migration of `bucket` if a manager requested it. If a loss prevents that, a later check does.
    pub(in crate::state) fn cancel_managed_migration(&mut self, bucket: &BucketId) -> Result<(), StoreError> {
        self.update_migration(bucket, |ledger, migration| {
            if migration.row.open.is_some_and(|open| matches!(open.cause, Cause::Manager(_)))
                && !ledger.is_frozen_by_loss(migration)?
            {
                ledger.abort_migration(migration, AbortReason::Cancelled);
            }
            Ok(())
        })
        .map(drop)
    }

    /// Returns true if a manager requested the open migration with a key whose successor has since taken over, or if
    /// the migration was open at the latest loss and the delegation no longer permits it.
    pub(super) fn is_requester_retired(&self, migration: &Migration) -> Result<bool, StoreError> {
        let Some(OpenMigration { cause: Cause::Manager(key), start_uptime_ms, .. }) = migration.row.open else {
            return Ok(false);
        };
        if self.summary.rules >= RulesVersion::V5
            && self.summary.accepted_loss.is_some_and(|loss| start_uptime_ms <= loss.uptime_ms)
        {
            let Some(delegation) = self.view().get_delegation(&migration.active.bucket)? else { return Ok(true) };
            let joining = migration.list_joining();
            let mut rows = joining.iter().filter_map(|provider| self.providers.get(provider));
            return Ok(delegation.manager != key || rows.any(|row| !delegation.allows_operator(&row.record.operator)));
        }
        Ok(self.summary.rules >= RulesVersion::V3 && self.view().get_current_key(&key)? != key)
    }

    /// `cause` is that of the sender's own migrations. The owner may also cancel its manager's.
    fn cancel_migration(
        &mut self,
        migration: &mut Migration,
        epoch: u32,
        cause: Cause,
    ) -> Result<BucketRecord, ApplyError> {
        let may_cancel = |open: Cause| open == cause || (cause == Cause::Owner && matches!(open, Cause::Manager(_)));
        if migration.is_open(epoch) && migration.row.open.is_some_and(|open| may_cancel(open.cause)) {
            if self.is_frozen_by_loss(migration)? {
                return Err(Rejection::from(MigrationRejection::ActivationMayBeLost { epoch }).into());
            }
            self.abort_migration(migration, AbortReason::Cancelled);
        } else if migration.row.last_abort.is_none_or(|(aborted_epoch, _)| aborted_epoch != epoch) {
            return Err(Rejection::from(MigrationRejection::NotCancellable { epoch }).into());
        }
        Ok(migration.active)
    }

    /// Checks that each new primary is active, and that no continuing one has to be replaced.
    fn check_target(&self, source: &Primaries, target: &Primaries) -> Result<(), Rejection> {
        for provider in target.0 {
            let row = self.get_provider_row(&provider)?;
            let is_available = source.0.contains(&provider) || row.record.status.accepts_buckets();
            if !is_available || self.needs_repair(row) {
                return Err(MigrationRejection::UnavailableProvider { provider, status: row.record.status }.into());
            }
        }
        self.check_operators(target)?;
        if target.0.iter().all(|provider| source.0.contains(provider)) {
            return Err(MigrationRejection::SamePrimaries.into());
        }
        Ok(())
    }
}

/// Checks that `epoch` may be opened now for `cause`. A request replaces an open repair, and the owner's also replaces
/// its manager's.
fn check_next_epoch(row: &MigrationRow, epoch: u32, cause: Cause) -> Result<(), MigrationRejection> {
    if epoch != row.latest_epoch + 1 || epoch > MAX_REQUESTED_EPOCH {
        return Err(MigrationRejection::WrongEpoch { expected: row.latest_epoch + 1, actual: epoch });
    }
    if row.is_sealed || row.open.is_some_and(|open| [Cause::Owner, cause].contains(&open.cause)) {
        return Err(MigrationRejection::AlreadyOpen { epoch: row.latest_epoch });
    }
    if row.retained.len() >= MAX_RETAINED_COUNT {
        return Err(MigrationRejection::TooManyRetained { count: row.retained.len() });
    }
    Ok(())
}
