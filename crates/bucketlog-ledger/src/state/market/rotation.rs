//! Replaces the key of a payer or manager, with one operation for any number of buckets.
//!
//! Agreements and delegations keep the key with which they were made, and each read maps it to the current one.

use bucketlog_proof::PublicKey;

use super::MarketRejection;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, RulesVersion, Store, StoreError, View};

const SUCCESSORS: Table<PublicKey, PublicKey> = Table::new(TableId::Successors);
/// The first key of the account, for each key that has taken over or been retired.
const FIRST_KEYS: Table<PublicKey, PublicKey> = Table::new(TableId::FirstKeys);
/// The latest key of each account in [`FIRST_KEYS`], by its first key.
const CURRENT_KEYS: Table<PublicKey, PublicKey> = Table::new(TableId::CurrentKeys);

impl<S: Store> Ledger<S> {
    pub(super) fn name_successor(&mut self, sender: &PublicKey, successor: &PublicKey) -> Result<(), ApplyError> {
        match self.view().get_successor(sender)? {
            Some(named) if named == *successor => return Ok(()),
            // A key that two accounts have named can take over only one of them.
            Some(named)
                if self.summary.rules >= RulesVersion::V3
                    && FIRST_KEYS.get(&self.store, &named)?.is_some()
                    && self.view().get_current_key(sender)? == *sender =>
            {
                self.check_successor(sender, successor)?
            }
            Some(successor) => return Err(MarketRejection::SuccessorExists { successor }.into()),
            None => self.check_successor(sender, successor)?,
        }
        SUCCESSORS.put(&mut self.store, sender, successor);
        Ok(())
    }

    /// A repeat moves the credits that `predecessor`, any former key of the account, has received since.
    pub(super) fn take_over_account(&mut self, sender: &PublicKey, predecessor: &PublicKey) -> Result<(), ApplyError> {
        let is_repeat = sender != predecessor && self.view().get_current_key(predecessor)? == *sender;
        if self.view().get_successor(predecessor)? != Some(*sender)
            && !(is_repeat && self.summary.rules >= RulesVersion::V3)
        {
            return Err(MarketRejection::NotSuccessor { predecessor: *predecessor }.into());
        }
        if !is_repeat {
            self.check_successor(predecessor, sender)?;
            let first_key = FIRST_KEYS.get(&self.store, predecessor)?.unwrap_or(*predecessor);
            FIRST_KEYS.put(&mut self.store, predecessor, &first_key);
            FIRST_KEYS.put(&mut self.store, sender, &first_key);
            CURRENT_KEYS.put(&mut self.store, &first_key, sender);
        }
        self.transfer_credits(predecessor, sender, self.view().get_balance(predecessor)?)
    }

    fn check_successor(&self, predecessor: &PublicKey, successor: &PublicKey) -> Result<(), ApplyError> {
        if predecessor == successor || FIRST_KEYS.get(&self.store, successor)?.is_some() {
            return Err(MarketRejection::UsedSuccessor { key: *successor }.into());
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    pub(super) fn get_successor(&self, key: &PublicKey) -> Result<Option<PublicKey>, StoreError> {
        SUCCESSORS.get(self.store, key)
    }

    /// Returns the key that now pays for and manages the buckets of `key`.
    pub(in crate::state) fn get_current_key(&self, key: &PublicKey) -> Result<PublicKey, StoreError> {
        FIRST_KEYS.get(self.store, key)?.map_or(Ok(*key), |first_key| CURRENT_KEYS.get_required(self.store, &first_key))
    }
}
