//! The version of the rules under which commands are applied.
//!
//! A node replays its log with whichever release it runs, and must reach the history that the ledger has signed. So a
//! change to the effect of an existing command applies only from the log's `AdoptRules` command for its version on.

use borsh::{BorshDeserialize, BorshSerialize};

use super::store::{Table, TableId};
use super::{Ledger, Outcome, Store, StoreError};

/// Absent under [`RulesVersion::V1`].
const RULES: Table<(), RulesVersion> = Table::new(TableId::Rules);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum RulesVersion {
    /// The rules at the start of every Raft log.
    #[default]
    V1 = 1,
    V2 = 2,
    V3 = 3,
    V4 = 4,
    V5 = 5,
}

impl RulesVersion {
    pub const LATEST: Self = Self::V5;

    pub(super) fn load(store: &impl Store) -> Result<Self, StoreError> {
        Ok(RULES.get(store, &())?.unwrap_or_default())
    }
}

impl<S: Store> Ledger<S> {
    /// Applies all later commands under `version`, unless the ledger already has that version or a later one.
    pub(super) fn adopt_rules(&mut self, version: RulesVersion) -> Result<Outcome, StoreError> {
        let previous = self.summary.rules;
        if version > previous {
            self.summary.rules = version;
            RULES.put(&mut self.store, &(), &version);
            if previous < RulesVersion::V5 && version >= RulesVersion::V5 {
                self.add_missing_obligations()?;
                self.publish_earlier_revocations()?;
                self.record_statement_start()?;
            }
        }
        Ok(Outcome::Applied)
    }
}
