//! What a provider tells its peers about its free space. See `journal/full-disks.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Storage;

/// It is unverified. A provider that lies can as well withhold its votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DiskSpace {
    #[default]
    Free,
    /// The provider votes for blobs until its reserve is used up, so no new receipt may depend on it.
    Low,
    /// It votes only for entries that lead to a deletion or change the policy.
    Full,
}

impl DiskSpace {
    pub fn from_storage(storage: &impl Storage) -> Self {
        match storage.has_free_space() {
            true => Self::Free,
            false if storage.has_room(0) => Self::Low,
            false => Self::Full,
        }
    }
}
