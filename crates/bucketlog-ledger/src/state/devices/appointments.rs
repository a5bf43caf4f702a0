//! Which of an owner's keys have appointed which managers, so that the revocation of a device can remove its managers.
//!
//! Imports and shared folders copy the vault's delegation under any device's signature, so the record is per owner and
//! omits such copies.

use bucketlog_proof::market::{Appointment, Delegation};
use bucketlog_proof::{BucketId, PublicKey};

use super::{DEVICE_SETS, DeviceRejection, ENROLLMENT_VERSIONS};
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Store, StoreError, View};

/// The most appointments of one owner. Beyond them, only the owner's own key appoints a manager.
pub(super) const MAX_APPOINTMENTS: usize = 256;

/// By owner: each signer with a manager that it has appointed.
const APPOINTMENTS: Table<PublicKey, Vec<(PublicKey, PublicKey)>> = Table::new(TableId::Appointments);

impl<S: Store> Ledger<S> {
    /// Records that `signer` gives one of `owner`'s buckets `delegation`, unless the current vault has that already.
    pub(in crate::state) fn record_appointment(
        &mut self,
        owner: &PublicKey,
        signer: PublicKey,
        delegation: &Delegation,
    ) -> Result<(), ApplyError> {
        if DEVICE_SETS.get(&self.store, owner)?.is_none() {
            return Ok(());
        }
        let view = self.view();
        let vault = view.find_last_successor(&BucketId::derive(owner, 0))?;
        let mut appointments = APPOINTMENTS.get(&self.store, owner)?.unwrap_or_default();
        let appointment = (signer, delegation.manager);
        if appointments.contains(&appointment) || view.get_delegation(&vault)?.as_ref() == Some(delegation) {
            return Ok(());
        } else if appointments.len() >= MAX_APPOINTMENTS {
            return if signer == *owner { Ok(()) } else { Err(DeviceRejection::TooManyAppointments.into()) };
        }
        appointments.push(appointment);
        APPOINTMENTS.put(&mut self.store, owner, &appointments);
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Lists the recorded appointments for `owner`, and one without a manager for each device that is older than them.
    pub fn list_appointments(&self, owner: &PublicKey) -> Result<Vec<Appointment>, StoreError> {
        let mut appointments = Vec::new();
        for (signer, manager) in APPOINTMENTS.get(self.store, owner)?.unwrap_or_default() {
            appointments.push(Appointment { signer, manager: Some(self.get_current_key(&manager)?) });
        }
        for device in
            self.get_device_set(owner)?.into_iter().flat_map(|set| [set.devices, set.revoked_devices].concat())
        {
            if ENROLLMENT_VERSIONS.get(self.store, &device.key)?.is_none() {
                appointments.push(Appointment { signer: device.key, manager: None });
            }
        }
        Ok(appointments)
    }
}
