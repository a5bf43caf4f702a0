//! After an accepted loss, an owner's devices may include a revoked one until its primaries have returned their proofs.
//! See journal/unconfirmed-devices.md.

use bucketlog_proof::devices::{Device, DeviceSet};
use bucketlog_proof::error::check_field;
use bucketlog_proof::{ProviderId, PublicKey};

use super::{DEVICE_SETS, DeviceRejection, DeviceRow};
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Outcome, Store, StoreError, View};

/// By provider: the time of the latest accepted loss after which it has submitted all of its proofs.
const RESTORED_LOSSES: Table<ProviderId, u64> = Table::new(TableId::RestoredLosses);

impl<S: Store> Ledger<S> {
    pub(in crate::state) fn confirm_restoration(
        &mut self,
        sender: &ProviderId,
        loss_time_ms: u64,
    ) -> Result<Outcome, ApplyError> {
        self.get_provider_row(sender)?;
        let expected_time_ms = self.summary.accepted_loss.map_or(0, |loss| loss.time_ms);
        check_field("time of the accepted loss", expected_time_ms, loss_time_ms)?;
        RESTORED_LOSSES.put(&mut self.store, sender, &loss_time_ms);
        Ok(Outcome::Applied)
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the time of the latest accepted loss, unless `provider` has confirmed its restoration.
    pub fn find_unrestored_loss(&self, provider: &ProviderId) -> Result<Option<u64>, StoreError> {
        let Some(loss) = self.summary.accepted_loss else { return Ok(None) };
        Ok((RESTORED_LOSSES.get(self.store, provider)? != Some(loss.time_ms)).then_some(loss.time_ms))
    }

    /// Like [`Self::get_device_set`], but fails while the set may lack a revocation.
    pub(in crate::state) fn get_confirmed_device_set(
        &self,
        owner: &PublicKey,
    ) -> Result<Option<DeviceSet>, ApplyError> {
        let Some(row) = DEVICE_SETS.get(self.store, owner)? else { return Ok(None) };
        // No device from before the loss has the group key once a revocation has removed all of them.
        let is_replaced = self.summary.accepted_loss.is_none_or(|loss| row.revocation_uptime_ms > loss.uptime_ms)
            && !row.set.devices.iter().any(|device| self.precedes_loss(device));
        if !is_replaced {
            self.check_primaries_restored(&row)?;
        }
        Ok(Some(row.set))
    }

    /// Fails if a lost revocation may have removed the current device `key` of `owner`.
    pub(super) fn check_device_confirmed(&self, owner: &PublicKey, key: &PublicKey) -> Result<(), ApplyError> {
        if self.summary.accepted_loss.is_some()
            && let Some(row) = DEVICE_SETS.get(self.store, owner)?
            && row.set.find_device(key).is_some_and(|device| self.precedes_loss(device))
        {
            self.check_primaries_restored(&row)?;
        }
        Ok(())
    }

    fn precedes_loss(&self, device: &Device) -> bool {
        self.summary.accepted_loss.is_some_and(|loss| device.enrollment_time_ms <= loss.time_ms)
    }

    /// Two primaries suffice after the restoration period, so that no single one can withhold the confirmation. They
    /// include one of the two that have saved the policy entry of a finished revocation.
    fn check_primaries_restored(&self, row: &DeviceRow) -> Result<(), ApplyError> {
        let Some(record) = self.find_unreplaced_bucket(&row.buckets)? else { return Ok(()) };
        let mut missing_count = 0;
        for primary in &record.primaries.0 {
            missing_count += usize::from(self.find_unrestored_loss(primary)?.is_some());
        }
        let max_missing_count = if self.summary.is_restoring_revocations() { 0 } else { 1 };
        if missing_count > max_missing_count {
            return Err(DeviceRejection::Unconfirmed { bucket: record.bucket }.into());
        }
        Ok(())
    }
}
