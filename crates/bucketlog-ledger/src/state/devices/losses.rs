//! After an accepted loss, an owner's devices may include a revoked one until its primaries have returned their proofs.
//! See journal/unconfirmed-devices.md.

use bucketlog_proof::devices::{Device, DeviceSet};
use bucketlog_proof::error::check_field;
use bucketlog_proof::market::DAY_MS;
use bucketlog_proof::{BucketId, ProviderId, PublicKey};

use super::{DEVICE_SETS, DeviceRejection, DeviceRow};
use crate::state::history::get_record;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Outcome, Store, StoreError, View};

/// A first bucket that is created within this time after an accepted loss may repeat a lost sign-up.
const REPEATED_SIGN_UP_PERIOD_MS: u64 = 30 * DAY_MS;

/// By provider: the time of the latest accepted loss after which it has submitted all of its proofs.
const RESTORED_LOSSES: Table<ProviderId, u64> = Table::new(TableId::RestoredLosses);
/// By owner: the time of the latest accepted loss after which the owner or a device has replaced the group key.
const ROTATED_LOSSES: Table<PublicKey, u64> = Table::new(TableId::RotatedLosses);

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

    pub(super) fn record_rotation(&mut self, owner: &PublicKey) {
        if let Some(loss) = self.summary.accepted_loss {
            ROTATED_LOSSES.put(&mut self.store, owner, &loss.time_ms);
        }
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
        match self.may_omit_devices(owner)? {
            true => self.check_primaries_restored(&row)?,
            false => self.check_devices_confirmed(&row, &row.set.devices)?,
        }
        Ok(Some(row.set))
    }

    /// Returns true if a device whose enrollment is lost may have the group key of `owner`, and access at its primaries.
    pub(in crate::state) fn may_omit_devices(&self, owner: &PublicKey) -> Result<bool, StoreError> {
        let Some(loss) = self.summary.accepted_loss else { return Ok(false) };
        let is_later_owner = match self.find_epoch(&BucketId::derive(owner, 0), 0)? {
            Some((_, creation_index)) => {
                get_record(self.store, creation_index)?.time_ms.saturating_sub(loss.time_ms)
                    > REPEATED_SIGN_UP_PERIOD_MS
            }
            None => false,
        };
        Ok(!is_later_owner && !self.has_rotated_since_loss(owner)?)
    }

    pub(super) fn has_rotated_since_loss(&self, owner: &PublicKey) -> Result<bool, StoreError> {
        let Some(loss) = self.summary.accepted_loss else { return Ok(false) };
        Ok(ROTATED_LOSSES.get(self.store, owner)? == Some(loss.time_ms))
    }

    /// Fails if a lost revocation may have removed the current device `key` of `owner`.
    pub(super) fn check_device_confirmed(&self, owner: &PublicKey, key: &PublicKey) -> Result<(), ApplyError> {
        if self.summary.accepted_loss.is_some()
            && let Some(row) = DEVICE_SETS.get(self.store, owner)?
        {
            self.check_devices_confirmed(&row, row.set.find_device(key))?;
        }
        Ok(())
    }

    /// Fails if a lost revocation may have removed one of `devices`, which `row` lists.
    pub(super) fn check_devices_confirmed<'a>(
        &self,
        row: &DeviceRow,
        devices: impl IntoIterator<Item = &'a Device>,
    ) -> Result<(), ApplyError> {
        let precedes_loss =
            |device: &Device| self.summary.accepted_loss.is_some_and(|loss| device.enrollment_time_ms <= loss.time_ms);
        if devices.into_iter().any(precedes_loss) { self.check_primaries_restored(row) } else { Ok(()) }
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
