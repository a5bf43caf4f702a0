//! What each manager has prepaid. It is kept apart from the payer's, so no account's refund lets another pay twice.

use bucketlog_proof::error::check_limit;
use bucketlog_proof::{BucketId, PublicKey};

use super::purchases::PayerTerms;
use super::shares::MAX_SHARE_COUNT;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Store, StoreError, View};

pub(super) type ManagerTerms = Vec<(PublicKey, PayerTerms)>;

pub(super) const MANAGER_TERMS: Table<BucketId, ManagerTerms> = Table::new(TableId::ManagerTerms);

impl<S: Store> View<'_, S> {
    /// Returns the terms that have not ended, by current key.
    pub(super) fn load_manager_terms(&self, bucket: &BucketId) -> Result<ManagerTerms, StoreError> {
        let items = MANAGER_TERMS.get(self.store, bucket)?.unwrap_or_default().into_iter();
        items
            .filter(|(_, terms)| terms.count_paid_periods(self.summary) > 0)
            .map(|(account, terms)| Ok((self.get_current_key(&account)?, terms)))
            .collect()
    }

    /// Returns the terms of `manager`, and those of the other managers, if there is room for them all.
    pub(super) fn split_manager_terms(
        &self,
        bucket: &BucketId,
        manager: &PublicKey,
    ) -> Result<(Option<PayerTerms>, ManagerTerms), ApplyError> {
        let mut items = self.load_manager_terms(bucket)?;
        let terms = items.iter().position(|item| item.0 == *manager).map(|index| items.remove(index).1);
        check_limit("number of accounts that pay for the bucket", items.len() + 1, MAX_SHARE_COUNT)?;
        Ok((terms, items))
    }
}
