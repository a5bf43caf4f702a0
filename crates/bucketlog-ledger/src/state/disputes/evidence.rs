//! The signed receipts that turn a verdict on a dispute into an evidence file.

use bucketlog_proof::dispute::DisputedEntry;
use bucketlog_proof::{Digest, EntryHeader, Receipt};

use crate::state::store::{Table, TableId};
use crate::state::{Ledger, Store, StoreError, View};

const RECEIPTS: Table<Digest, (EntryHeader, Receipt)> = Table::new(TableId::Receipts);

impl<S: Store> Ledger<S> {
    pub(super) fn store_receipt(&mut self, promise: &DisputedEntry, receipt: &Receipt) {
        RECEIPTS.put(&mut self.store, &promise.id(), &(promise.entry.clone(), receipt.clone()));
    }

    pub(in crate::state) fn delete_receipt(&mut self, case: &Digest) {
        RECEIPTS.delete(&mut self.store, case);
    }
}

impl<S: Store> View<'_, S> {
    /// Returns what `case` disputes, unless it was dismissed and is pruned, or was opened under version 1 of the rules.
    pub fn find_disputed_receipt(&self, case: &Digest) -> Result<Option<(EntryHeader, Receipt)>, StoreError> {
        RECEIPTS.get(self.store, case)
    }
}
