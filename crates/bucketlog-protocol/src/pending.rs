//! A bucket's durable state beyond its latest checkpoint.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::RoundValue;

use crate::storage::StagedId;

/// Votes and unfinished work. Storage treats it as opaque, apart from [`Pending::list_staged`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Pending {
    pub(crate) decision: Option<RoundValue>,
    pub(crate) staged: Vec<StagedId>,
}

impl Pending {
    /// Returns a value that refers to `staged` and carries no vote, for tests of [`crate::Storage`].
    pub fn from_staged(staged: Vec<StagedId>) -> Self {
        Self { staged, ..Self::default() }
    }

    /// Lists the staged entries that storage must keep.
    pub fn list_staged(&self) -> &[StagedId] {
        &self.staged
    }
}
