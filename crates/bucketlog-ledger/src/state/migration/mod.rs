//! Moves buckets between sets of primaries.
//!
//! A bucket has one active epoch and at most one open migration. `requests` opens one for an owner or manager, and `repair` for a
//! provider that is leaving. `steps` activates it on the primaries' reports, `timeouts` ends each wait, and
//! `custody` counts each provider's share.

mod candidates;
mod causes;
mod closure;
mod command;
mod custody;
mod lost_activations;
mod missed;
mod reduction;
mod repair;
mod replacement;
mod requests;
mod restoration;
mod revocations;
mod steps;
mod timeouts;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, BucketRecord, MigrationRecord, Primaries, ProviderId, PublicKey, Record};
use bucketlog_rpc::ledger::MigrationStatus;

pub(super) use self::candidates::RepairCandidate;
pub use self::causes::EpochCause;
pub use self::command::{MigrationCommand, VerifiedMigrationRequest};
pub(super) use self::custody::{CustodyTable, MEMBERSHIPS};
pub use self::repair::{MAX_OPEN_REPAIRS, OPEN_REPAIRS_PER_PROVIDER};
pub use self::requests::MigrationRejection;
pub use self::timeouts::{MIN_REPAIR_TIMEOUT_MS, SEAL_TIMEOUT_MS};
use super::store::{Table, TableId};
use super::{Audience, Ledger, Outcome, RulesVersion, Store, StoreError, View};

const MAX_SUSPECT_COUNT: usize = 64;

/// Only buckets that have had a migration have a row.
const MIGRATIONS: Table<BucketId, MigrationRow> = Table::new(TableId::Migrations);
/// The `Record::Bucket` of each epoch that has ended, and its history index.
const PAST_EPOCHS: Table<(BucketId, u32), (BucketRecord, u64)> = Table::new(TableId::PastEpochs);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct MigrationRow {
    /// The highest epoch that was ever opened.
    latest_epoch: u32,
    open: Option<OpenMigration>,
    last_abort: Option<(u32, AbortReason)>,
    /// The destinations that may have caused an abort, the latest last. A repair chooses them last, in that order.
    suspects: Vec<ProviderId>,
    /// The migrations from the active epoch whose copies timed out.
    timeout_count: u8,
    activation_uptime_ms: u64,
    /// True once the active epoch's seal has been posted.
    is_sealed: bool,
    /// The active primaries that have not confirmed their copy.
    unconfirmed: Vec<ProviderId>,
    /// The active primaries that joined with blobs to copy, and have not passed a storage challenge on them.
    unproven: Vec<ProviderId>,
    /// Former primaries, which keep their copies until `unconfirmed` and `unproven` are empty.
    retained: Vec<ProviderId>,
    /// Destinations of an aborted migration. They are released before the row is saved, unless they join the next one.
    #[borsh(skip)]
    abandoned: Vec<ProviderId>,
}

/// The migration to epoch `latest_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct OpenMigration {
    primaries: Primaries,
    cause: Cause,
    start_uptime_ms: u64,
    /// The largest size of the copy that a destination has proven.
    byte_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Cause {
    Owner,
    /// The migration replaces this provider.
    Repair(ProviderId),
    /// The epoch is sealed and its migration failed, so the same primaries continue in a later epoch.
    Resumption,
    Manager(PublicKey),
    /// The ledger has lost the migration and its cause, and repeats the activation.
    Restoration,
    /// The same primaries continue with a smaller plan.
    PlanReduction,
    /// A resumption that is not activated, because an accepted loss may have given up an activation. It keeps other
    /// migrations from opening until a restoration or the consent of two primaries ends it.
    UnconfirmedResumption,
}

impl Cause {
    /// Returns the key that requested the migration of a bucket of `owner`, or `None` if the ledger opened it.
    fn get_requester(self, owner: PublicKey) -> Option<PublicKey> {
        match self {
            Self::Owner => Some(owner),
            Self::Manager(manager) => Some(manager),
            Self::Repair(_)
            | Self::Resumption
            | Self::UnconfirmedResumption
            | Self::Restoration
            | Self::PlanReduction => None,
        }
    }
}

/// One bucket's state while a command changes it.
#[derive(Clone)]
struct Migration {
    active: BucketRecord,
    active_index: u64,
    row: MigrationRow,
}

impl Migration {
    fn get_target(&self) -> Option<BucketRecord> {
        self.row.open.map(|open| BucketRecord {
            epoch: self.row.latest_epoch,
            primaries: open.primaries,
            ..self.active
        })
    }

    /// Lists the target's primaries that are not active ones.
    fn list_joining(&self) -> Vec<ProviderId> {
        let primaries = self.row.open.iter().flat_map(|open| open.primaries.0);
        primaries.filter(|provider| !self.active.primaries.0.contains(provider)).collect()
    }

    fn is_open(&self, epoch: u32) -> bool {
        self.row.open.is_some() && self.row.latest_epoch == epoch
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn execute_migration_command(&mut self, command: &MigrationCommand) -> Result<Outcome, StoreError> {
        match command {
            MigrationCommand::Request(requests) => self.handle_migration_requests(requests, &[]),
            MigrationCommand::RequestWithLimits(requests, limits) => self.handle_migration_requests(requests, limits),
            MigrationCommand::Restore { target, seal, first_checkpoint } => {
                self.restore_epoch(target, seal, first_checkpoint).map(|()| Outcome::Applied)
            }
            MigrationCommand::RestoreClosure { sender, bucket, time_ms } => {
                self.restore_closure(sender, bucket, *time_ms).map(|()| Outcome::Applied)
            }
            MigrationCommand::RestoreRevocation(record) => self.restore_revocation(record).map(|()| Outcome::Applied),
            MigrationCommand::Report { sender, steps } => {
                steps.iter().try_for_each(|step| self.handle_migration_step(sender, step))?;
                Ok(Outcome::Applied)
            }
        }
    }

    /// Runs `update` on the bucket's state, takes the steps that follow from the result, and saves it.
    /// Returns `None` if the bucket does not exist.
    fn update_migration<T>(
        &mut self,
        bucket: &BucketId,
        update: impl FnOnce(&mut Self, &mut Migration) -> Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let Some(previous) = self.view().load_migration(bucket)? else { return Ok(None) };
        let mut migration = previous.clone();
        self.rule_out_lost_activation(&migration)?;
        let result = update(self, &mut migration)?;
        if let Some(open) = previous.row.open.filter(|_| migration.row.open.is_none()) {
            let requester = open.cause.get_requester(previous.active.owner);
            let is_moved = migration.active.primaries != previous.active.primaries;
            let first_checkpoint = if is_moved { self.find_first_checkpoint(&migration)? } else { None };
            let written_bytes = first_checkpoint.map_or(0, |signed| signed.checkpoint.byte_count);
            self.move_agreement(&previous.active, &migration.active.primaries, requester, written_bytes)?;
        }
        if migration.row.is_sealed
            && migration.row.open.is_none()
            && (self.summary.rules < RulesVersion::V2 || !self.view().is_closed(bucket)?)
        {
            let primaries = migration.active.primaries;
            let is_unconfirmed = self.may_have_lost_activation(&migration)?;
            let cause = if is_unconfirmed { Cause::UnconfirmedResumption } else { Cause::Resumption };
            self.open_migration(&mut migration, primaries, cause);
        }
        self.release_copies(&mut migration)?;
        if migration.row != previous.row {
            MIGRATIONS.put(&mut self.store, bucket, &migration.row);
            self.custody.replace_shares(&mut self.store, &previous, &migration);
        }
        Ok(Some(result))
    }

    /// Opens a migration to `primaries`, and returns its target. None may be open.
    fn open_migration(&mut self, migration: &mut Migration, primaries: Primaries, cause: Cause) -> BucketRecord {
        let (source, uptime_ms) = (migration.active, self.summary.clock.uptime_ms);
        migration.row.latest_epoch += 1;
        migration.row.open = Some(OpenMigration { primaries, cause, start_uptime_ms: uptime_ms, byte_count: 0 });
        let target = BucketRecord { epoch: migration.row.latest_epoch, primaries, ..source };
        let record = MigrationRecord::Opened { source, target };
        if cause == Cause::UnconfirmedResumption {
            // A primary that has missed the lost migration would take this one for it, and consent to the resumption.
            self.append_record(Record::Migration(record), Audience::Nobody);
        } else {
            self.record_opening(&source.bucket);
            self.append_handover_record(record, source, target);
        }
        self.schedule_check(source.bucket, target.epoch, 0);
        target
    }

    fn abort_migration(&mut self, migration: &mut Migration, reason: AbortReason) {
        let Some(target) = migration.get_target() else { return };
        self.record_delayed_repair(migration);
        if migration.row.open.is_some_and(|open| open.cause == Cause::PlanReduction) {
            self.discard_plan_reduction(&target.bucket);
        }
        migration.row.abandoned = migration.list_joining();
        let latest = reason.get_provider().map_or_else(|| migration.list_joining(), |provider| vec![provider]);
        let suspects = &mut migration.row.suspects;
        suspects.retain(|provider| self.summary.rules >= RulesVersion::V3 && !latest.contains(provider));
        suspects.extend(latest);
        suspects.drain(..suspects.len().saturating_sub(MAX_SUSPECT_COUNT));
        (migration.row.open, migration.row.last_abort) = (None, Some((target.epoch, reason)));
        let record = MigrationRecord::Aborted { bucket: target.bucket, epoch: target.epoch, reason };
        self.append_handover_record(record, migration.active, target);
    }

    pub(in crate::state) fn release_unneeded_copies(&mut self, bucket: &BucketId) -> Result<(), StoreError> {
        self.update_migration(bucket, |_, _| Ok(())).map(drop)
    }

    /// Releases each provider whose copy is no longer needed, unless it is joining or must still answer a challenge.
    fn release_copies(&mut self, migration: &mut Migration) -> Result<(), StoreError> {
        let joining = migration.list_joining();
        // A former primary may be a destination of the lost migration, whose report the old primaries need to resume.
        let may_release = !migration.row.retained.is_empty() && !self.awaits_lost_activation(migration)?;
        let row = &mut migration.row;
        let mut released = std::mem::take(&mut row.abandoned);
        released.retain(|provider| !joining.contains(provider) && !row.retained.contains(provider));
        let mut is_copied = may_release && row.unconfirmed.is_empty() && row.unproven.is_empty();
        for primary in &migration.active.primaries.0 {
            is_copied = is_copied && !self.view().is_recovering_since(primary, migration.active_index)?;
        }
        if is_copied {
            for provider in std::mem::take(&mut row.retained) {
                let is_needed = joining.contains(&provider)
                    || self.view().has_open_challenge(&provider, &migration.active.bucket)?;
                if is_needed { &mut row.retained } else { &mut released }.push(provider);
            }
        }
        for provider in released {
            let record =
                MigrationRecord::Released { bucket: migration.active.bucket, epoch: row.latest_epoch, provider };
            self.append_record(Record::Migration(record), Audience::Provider(provider));
        }
        Ok(())
    }

    fn append_handover_record(&mut self, record: MigrationRecord, source: BucketRecord, target: BucketRecord) {
        self.append_record(Record::Migration(record), Audience::Handover([source.primaries, target.primaries]));
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the record of `epoch` and its history index, if that epoch is or was active.
    pub fn find_epoch(&self, bucket: &BucketId, epoch: u32) -> Result<Option<(BucketRecord, u64)>, StoreError> {
        match self.find_active_epoch(bucket)? {
            Some((record, _)) if epoch < record.epoch => PAST_EPOCHS.get(self.store, &(*bucket, epoch)),
            active => Ok(active.filter(|(record, _)| record.epoch == epoch)),
        }
    }

    /// Returns true if `provider` is copying `bucket` for a migration, before or after its activation.
    pub(super) fn is_joining(&self, bucket: &BucketId, provider: &ProviderId) -> Result<bool, StoreError> {
        Ok(self.load_migration(bucket)?.is_some_and(|migration| {
            let MigrationRow { unconfirmed, unproven, .. } = &migration.row;
            migration.list_joining().contains(provider)
                || (unconfirmed.contains(provider) && unproven.contains(provider))
        }))
    }

    /// Returns true if `provider` is a primary of `bucket` that has not confirmed its copy of the earlier epochs.
    pub(super) fn is_unconfirmed(&self, bucket: &BucketId, provider: &ProviderId) -> Result<bool, StoreError> {
        Ok(MIGRATIONS.get(self.store, bucket)?.is_some_and(|row| row.unconfirmed.contains(provider)))
    }

    /// Returns the round of the first checkpoint of the epoch whose `Record::Bucket` has `record_index`.
    pub(super) fn get_first_round(&self, record_index: u64) -> Result<u64, StoreError> {
        Ok(match self.find_record(record_index + 1)?.map(|item| item.record) {
            Some(Record::Migration(MigrationRecord::Activated { first_checkpoint, .. })) => {
                first_checkpoint.checkpoint.round
            }
            _ => 0,
        })
    }

    pub(super) fn get_migration_status(&self, active: BucketRecord) -> Result<MigrationStatus, StoreError> {
        let row = MIGRATIONS.get(self.store, &active.bucket)?.unwrap_or_default();
        Ok(MigrationStatus {
            latest_epoch: row.latest_epoch,
            target: row.open.map(|open| BucketRecord { epoch: row.latest_epoch, primaries: open.primaries, ..active }),
            last_abort: row.last_abort,
            confirmed_count: 3 - row.unconfirmed.len() as u8,
            retained_count: row.retained.len() as u32,
        })
    }

    fn load_migration(&self, bucket: &BucketId) -> Result<Option<Migration>, StoreError> {
        let Some((active, active_index)) = self.find_active_epoch(bucket)? else { return Ok(None) };
        Ok(Some(Migration { active, active_index, row: MIGRATIONS.get(self.store, bucket)?.unwrap_or_default() }))
    }
}
