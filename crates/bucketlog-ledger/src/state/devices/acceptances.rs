//! The shared folders that each of a user's keys has accepted. Any device can attach a folder in the vault, so only
//! this record shows that a stolen one has not.

use bucketlog_proof::error::check_field;
use bucketlog_proof::{BucketId, PublicKey};

use super::DeviceRejection;
use crate::state::allowances::Allowance;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, RulesVersion, Store, StoreError, View};

/// Twice the folders that one vault can have.
const MAX_ACCEPTANCE_COUNT: usize = 512;

/// By owner or device: the first bucket of each of the latest folders that it has accepted.
const ACCEPTANCES: Table<PublicKey, Vec<BucketId>> = Table::new(TableId::Acceptances);

impl<S: Store> Ledger<S> {
    pub(super) fn record_acceptance(&mut self, sender: &PublicKey, folder: &BucketId) -> Result<(), ApplyError> {
        check_field("has rules V5", true, self.summary.rules >= RulesVersion::V5)?;
        let owner = self.view().resolve_key(sender)?;
        if self.view().find_active_epoch(&BucketId::derive(&owner, 0))?.is_none() {
            return Err(DeviceRejection::UnknownOwner { owner }.into());
        }
        let mut folders = ACCEPTANCES.get(&self.store, sender)?.unwrap_or_default();
        if !folders.contains(folder) {
            let unit = self.check_allowance(Allowance::Acceptances, sender.0)??;
            self.spend_allowance(unit);
            folders.push(*folder);
            folders.drain(..folders.len().saturating_sub(MAX_ACCEPTANCE_COUNT));
            ACCEPTANCES.put(&mut self.store, sender, &folders);
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Lists the latest folders that `key` has accepted, oldest first.
    pub fn list_acceptances(&self, key: &PublicKey) -> Result<Vec<BucketId>, StoreError> {
        Ok(ACCEPTANCES.get(self.store, key)?.unwrap_or_default())
    }
}
