//! Applies the ledger's migration records to a bucket.
//!
//! After a restart the feed may repeat records that the stored state already reflects, so each is applied only if its
//! epoch is new or it can undo no activation. A pruned feed omits records, so none requires an earlier one, except that a release follows the
//! activation that it rests on. The ledger repeats both for a provider that has read a pruned feed.

use bucketlog_proof::devices::DeviceKeys;
use bucketlog_proof::{
    BucketRecord, Checkpoint, LogPosition, MigrationRecord, MigrationStep, Policy, SignedCheckpoint,
};

use super::Bucket;
use super::persistence::Change;
use super::phase::Phase;
use crate::api::{QueuedCause, Refusal};
use crate::context::Context;
use crate::storage::Role;
use crate::{Output, Storage, StorageError};

impl Bucket {
    pub fn handle_migration_record(
        &mut self,
        context: &mut Context<impl Storage>,
        record: MigrationRecord,
    ) -> Result<(), StorageError> {
        let own_id = context.identity.key.public_key();
        match record {
            MigrationRecord::Opened { source, target }
                if target.epoch > self.info.latest_epoch || self.may_replace_successor(&source) =>
            {
                self.info.latest_epoch = target.epoch;
                if self.is_superseded_by(&source) && !source.primaries.0.contains(&own_id) {
                    self.retire(context);
                }
                if let Role::Active { successor, may_seal, .. } = &mut self.info.role {
                    (*successor, *may_seal) = (Some(target), true);
                } else if target.primaries.0.contains(&own_id) {
                    self.enter_epoch(context, target, Role::Joining { source });
                }
            }
            MigrationRecord::Aborted { epoch, .. }
                if self.info.get_successor().is_some_and(|target| target.epoch <= epoch) =>
            {
                match &mut self.info.role {
                    Role::Active { successor, .. } => *successor = None,
                    _ => self.retire(context),
                }
            }
            MigrationRecord::Activated { target, first_checkpoint, .. }
                if self.info.get_successor() == Some(&target)
                    || target.epoch > self.info.latest_epoch
                    || self.is_superseded_by(&target) =>
            {
                self.info.latest_epoch = self.info.latest_epoch.max(target.epoch);
                if target.primaries.0.contains(&own_id) {
                    return self.activate(context, target, *first_checkpoint);
                }
                self.retire(context);
                self.handle_located(context, target);
            }
            // A ledger that restores a lost activation needs the confirmation again. In a replay, `Confirmed` follows.
            MigrationRecord::Activated { target, first_checkpoint, .. } if target == self.info.record => {
                let Role::Active { is_confirmed, .. } = &mut self.info.role else { return Ok(()) };
                *is_confirmed = first_checkpoint.signatures.iter().any(|signature| signature.signer == own_id);
                return self.write_change(context, Change::INFO_AND_PENDING).map(drop);
            }
            MigrationRecord::Confirmed { epoch, provider, .. }
                if provider == own_id && epoch == self.info.record.epoch =>
            {
                if let Role::Active { is_confirmed, .. } = &mut self.info.role {
                    *is_confirmed = true;
                }
                return self.write_change(context, Change::INFO_AND_PENDING).map(drop);
            }
            MigrationRecord::Released { epoch, provider, .. }
                if provider == own_id && epoch >= self.info.record.epoch && self.info.role == Role::Retired =>
            {
                self.is_released = true;
            }
            // Only a later activation ends an active role. A ledger that has lost this epoch's may release its primaries.
            MigrationRecord::Released { epoch, provider, .. }
                if provider == own_id && epoch >= self.info.latest_epoch && !self.is_active() =>
            {
                self.retire(context);
                self.is_released = true;
            }
            MigrationRecord::Closed { bucket } => {
                // A checkpoint that cannot be read must not keep the bucket from being deleted.
                if self.is_active()
                    && let Ok(checkpoint) = context.storage.get_checkpoint(&bucket)
                {
                    let step = MigrationStep::ReportUsage { bucket, checkpoint: checkpoint.map(Box::new) };
                    context.outputs.push(Output::Migrate(step));
                }
                self.retire(context);
                self.queue = Default::default();
                self.retention.discard_proposals();
                return self.delete_copy(context);
            }
            _ => return Ok(()),
        }
        self.handover = Default::default();
        self.write_change(context, Change::INFO_AND_PENDING).map(drop)
    }

    /// Returns the epoch whose checkpoints extend the log.
    pub(super) fn get_source(&self) -> &BucketRecord {
        match &self.info.role {
            Role::Joining { source } => source,
            Role::Active { .. } | Role::Retired => &self.info.record,
        }
    }

    /// Returns the answer to clients if this provider is not a primary, and not about to become one.
    pub(super) fn get_membership_refusal(&self) -> Option<Refusal> {
        match self.info.role {
            Role::Retired => Some(Refusal::Moved),
            Role::Joining { .. } if !self.is_seal_known() => {
                Some(Refusal::Copying { size: self.end.frontier.size(), byte_count: self.end.byte_count })
            }
            Role::Joining { .. } | Role::Active { .. } => None,
        }
    }

    pub(super) fn is_active(&self) -> bool {
        matches!(self.info.role, Role::Active { .. })
    }

    /// Returns true if this provider acts as a primary of an epoch before `activated`, which the ledger has activated.
    fn is_superseded_by(&self, activated: &BucketRecord) -> bool {
        self.is_active() && activated.epoch > self.info.record.epoch
    }

    /// Returns true if any migration from `source` may replace the known one. A ledger that has accepted a loss reuses
    /// epochs. An active primary that knows a seal cannot tell whether the lost records had an activation.
    fn may_replace_successor(&self, source: &BucketRecord) -> bool {
        match self.info.role {
            Role::Active { .. } if self.is_seal_known() => false,
            Role::Active { .. } | Role::Joining { .. } => self.get_source() == source,
            Role::Retired => false,
        }
    }

    fn activate(
        &mut self,
        context: &mut Context<impl Storage>,
        record: BucketRecord,
        first_checkpoint: SignedCheckpoint,
    ) -> Result<(), StorageError> {
        let own_id = context.identity.key.public_key();
        let is_confirmed = first_checkpoint.signatures.iter().any(|signature| signature.signer == own_id);
        self.enter_epoch(context, record, Role::Active { successor: None, may_seal: false, is_confirmed });
        self.activation_us = Some(context.now_us());
        self.refuse_unauthorized_entries(context);
        // The role and its target are one update, so that a restart never votes on the previous epoch's log.
        // The log is in the new epoch already if the activation is repeated because its journal record was damaged.
        if first_checkpoint.checkpoint.epoch > self.checkpoint.epoch {
            self.phase = Phase::Behind(Box::new(first_checkpoint.clone()));
        }
        self.write_change(context, Change::INFO_AND_PENDING)?;
        self.apply_checkpoint(context, first_checkpoint)
    }

    /// Ends the provider's part in the bucket. It keeps its copy until the ledger releases it.
    fn retire(&mut self, context: &mut Context<impl Storage>) {
        let refuser = self.get_waiter_refuser(context);
        for queued in self.queue.values_mut() {
            if queued.is_promised {
                refuser.refuse_kept_entry(context, queued, QueuedCause::Referral);
                queued.tokens.clear();
            }
            queued.tokens.drain(..).for_each(|token| context.refuse_append(token, Refusal::Moved));
        }
        self.queue.retain(|_, queued| queued.is_promised);
        self.early_proposals.clear();
        // A confirmation that still waits for its sync must not outlive the copy.
        context.unsent_steps.retain(|(_, step)| step.bucket() != self.id());
        // Subscribers then read again, and learn that the bucket has moved.
        context.outputs.push(Output::Committed { bucket: self.id() });
        self.enter_epoch(context, self.info.record, Role::Retired);
    }

    /// Deletes the copy of a released provider, unless entries with receipts are stored with it.
    pub(super) fn delete_released_copy(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        if self.retention.list_proposals().is_empty() && std::mem::take(&mut self.is_released) {
            self.delete_copy(context)?;
        }
        Ok(())
    }

    /// Applies the ledger's record of the owner's devices. Queued entries stay valid until the log has a revocation.
    pub fn set_devices(
        &mut self,
        context: &mut Context<impl Storage>,
        mut devices: Box<DeviceKeys>,
    ) -> Result<(), StorageError> {
        self.info.devices.iter().for_each(|earlier| devices.keep_revocations(earlier));
        if self.info.devices.as_ref() != Some(&devices) {
            self.info.devices = Some(devices);
            self.write_change(context, Change::INFO_AND_PENDING)?;
            self.refuse_unauthorized_entries(context);
            self.restore_deferred_entries(context)?;
        }
        Ok(())
    }

    fn delete_copy(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        (self.info.policy, self.info.policy_version, self.unproven_deletion_count) = (Policy::default(), 0, 0);
        self.info.horizon = Default::default();
        (self.end, self.checkpoint) = (LogPosition::default(), Checkpoint::initial(self.id()));
        context.storage.delete_log(&self.info)
    }

    /// Drops all state that belongs to the previous epoch or refers to its primaries by index.
    fn enter_epoch(&mut self, context: &mut Context<impl Storage>, record: BucketRecord, role: Role) {
        self.own_index = record.primaries.get_index(&context.identity.key.public_key()).expect("the caller checked");
        self.peer_keys = record.primaries.0.map(|primary| context.peers.get_key(primary));
        // A provider that is not a primary misses the bucket's agreements. The current one follows its activation.
        self.info.limits = self.info.limits.filter(|_| self.is_active());
        self.info.devices = self.info.devices.take().filter(|_| self.is_active());
        self.info.set_role(record, role, context.get_feed_incarnation());
        self.keep_lost_proposal(None);
        (self.phase, self.decision, self.abandoned_checkpoint) = (Phase::Idle, None, None);
        (self.handover, self.is_released) = (Default::default(), false);
        self.end_catch_up(context);
        self.leadership = Default::default();
        self.queue.values_mut().for_each(|queued| queued.is_forwarded = [false; 3]);
    }
}
