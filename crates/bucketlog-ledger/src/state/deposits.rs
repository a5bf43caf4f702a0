//! The deposits of disputes and challenges. A user whose bucket a company pays for has no credits, and needs none.

use bucketlog_proof::{Credits, Digest, PublicKey};

use super::allowances::AllowanceUnit;
use super::store::{Table, TableId};
use super::{ApplyError, Ledger, RulesVersion, Store, StoreError};

/// The open cases that hold no deposit.
const WAIVED: Table<Digest, ()> = Table::new(TableId::WaivedDeposits);

impl<S: Store> Ledger<S> {
    /// Spends `waiver` on `case` if there is one, and otherwise takes `amount` from `account`.
    pub(super) fn hold_deposit(
        &mut self,
        case: &Digest,
        (account, amount): (&PublicKey, Credits),
        waiver: Option<AllowanceUnit>,
    ) -> Result<(), ApplyError> {
        let Some(unit) = waiver.filter(|_| self.summary.rules >= RulesVersion::V3) else {
            return self.hold_credits(account, amount);
        };
        self.spend_allowance(unit);
        WAIVED.put(&mut self.store, case, &());
        Ok(())
    }

    /// Returns how much of its deposit of `amount` is held for `case`. The caller releases or burns that, once.
    pub(super) fn take_deposit(&mut self, case: &Digest, amount: Credits) -> Result<Credits, StoreError> {
        if WAIVED.get(&self.store, case)?.is_none() {
            return Ok(amount);
        }
        WAIVED.delete(&mut self.store, case);
        Ok(Credits::ZERO)
    }
}
