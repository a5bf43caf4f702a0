//! The checks of migration: each epoch continues the previous one's seal, and only members act in it.

use bucketlog_proof::{BucketId, Checkpoint, MigrationRecord, MigrationStep, ProviderId, RoundValue};

use super::{Checker, History};
use crate::disk::Image;

impl Checker {
    pub(crate) fn record_migration(&mut self, record: &MigrationRecord) {
        let history = self.get_history_mut(&record.bucket());
        match record {
            MigrationRecord::Opened { source, target } => {
                assert!(history.target.is_none(), "two sets: {target:?} was opened beside {:?}", history.target);
                assert!(source == history.get_active(), "two sets: {source:?} is not the active epoch");
                assert!(target.epoch > history.latest_epoch, "two sets: epoch {} is reused", target.epoch);
                (history.target, history.latest_epoch) = (Some(*target), target.epoch);
            }
            MigrationRecord::Aborted { epoch, .. } => {
                let target = history.target.take();
                assert!(target.is_some_and(|target| target.epoch == *epoch), "two sets: epoch {epoch} is not open");
            }
            MigrationRecord::Activated { target, seal, first_checkpoint } => {
                let (seal, first) = (seal.checkpoint, first_checkpoint.checkpoint);
                assert!(history.target.take() == Some(*target), "two sets: {target:?} is not open");
                assert!(seal.epoch == history.get_active().epoch, "two sets: {seal:?} is not of the active epoch");
                assert!(
                    history.checkpoints.values().last() == Some(&seal),
                    "lost write: {seal:?} is not the last round"
                );
                history.check_first_checkpoint(&first);
                history.checkpoints.insert(first.round, first);
                history.epochs.insert(target.epoch, *target);
            }
            MigrationRecord::Released { provider, .. } => {
                let is_member = history.list_current_records().any(|record| record.primaries.0.contains(provider));
                assert!(!is_member, "lost write: the member {provider:.4} was released");
            }
            MigrationRecord::Confirmed { .. } => {}
            MigrationRecord::Closed { bucket } => panic!("bucket {bucket} was closed although it is paid"),
        }
    }

    /// Permits a seal for the migration to `epoch`, which a test has opened without the ledger.
    pub fn record_lost_migration(&mut self, bucket: &BucketId, epoch: u32) {
        self.get_history_mut(bucket).lost_epoch = epoch;
    }

    /// Checks that an honest provider confirms only a log that it durably holds.
    pub(super) fn check_migration_step(&self, step: &MigrationStep, durable: &Image) {
        let MigrationStep::Confirm { bucket, epoch } = step else { return };
        let mut checkpoints = self.get_history(bucket).checkpoints.values();
        let first = checkpoints.find(|checkpoint| checkpoint.epoch == *epoch);
        let is_held = first.is_some_and(|first| durable.get_round(bucket) >= first.round);
        assert!(is_held, "not durable: the sender does not hold the log of {step:?}");
    }

    /// Checks that an honest provider votes only as a primary of an epoch that the ledger has activated.
    pub(super) fn check_voter(&self, voter: &ProviderId, value: &RoundValue) {
        let record = self.get_history(&value.bucket).epochs.get(&value.epoch);
        let is_primary = record.is_some_and(|record| record.primaries.0.contains(voter));
        assert!(is_primary, "two sets: {voter:.4} voted for {value:?}");
    }

    /// Returns the provider indexes of the bucket's active primaries.
    pub fn list_members(&self, bucket: &BucketId) -> [usize; 3] {
        self.get_history(bucket).get_active().primaries.0.map(|provider| self.topology.get_provider_index(&provider))
    }

    /// Lists the buckets of which provider `index` is an active primary.
    pub fn list_buckets(&self, index: usize) -> Vec<BucketId> {
        let buckets = self.topology.buckets.iter().map(|layout| layout.id);
        buckets.filter(|bucket| self.list_members(bucket).contains(&index)).collect()
    }
}

impl History {
    /// Checks that `first` has exactly the log of the seal before it.
    pub(super) fn check_first_checkpoint(&self, first: &Checkpoint) {
        let seal = self.checkpoints.get(&(first.round - 1)).filter(|seal| seal.is_sealed && seal.epoch < first.epoch);
        let expected =
            seal.map(|seal| Checkpoint { epoch: first.epoch, round: first.round, is_sealed: false, ..*seal });
        assert!(expected == Some(*first), "fork: {first:?} does not continue {seal:?}");
    }
}
