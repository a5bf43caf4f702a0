//! A local copy of entries, still encrypted, so that a device starts and reads without the network.
//!
//! Each entry is one file, named by its sequence number. Processes share the directory without locks. Nothing is
//! synced, and a damaged or missing file is downloaded again, so every error here counts as a miss.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{decode, encode};

use super::StoredEntry;
use super::envelope::Link;

/// The size to which an eviction reduces the entries that are not needed for a start.
const MAX_CACHE_BYTES: u64 = 256 << 20;
const INDEX_NAME: &str = "index";
const OWNER_KEY_MARKER_NAME: &str = "has-owner-key";

/// Without a directory, it stores nothing.
#[derive(Clone, Default)]
pub(super) struct Cache(pub Option<PathBuf>);

/// What a start loads.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CacheIndex {
    /// It lists every metadata entry after its snapshot.
    pub link: Link,
    pub unreadable_packs: BTreeSet<u64>,
    pub replayed_byte_count: u64,
}

pub(super) enum Retention {
    Required,
    /// The contents of current files are evicted last.
    Optional {
        is_current: bool,
    },
    Obsolete,
}

impl Cache {
    pub fn load_index(&self) -> Option<CacheIndex> {
        self.load_value(INDEX_NAME)
    }

    pub fn store_index(&self, index: &CacheIndex) {
        self.store_value(INDEX_NAME, index);
    }

    /// Records that a metadata entry of the log has the owner key.
    pub fn mark_owner_key(&self) {
        self.store_value(OWNER_KEY_MARKER_NAME, &true);
    }

    pub fn has_owner_key(&self) -> bool {
        self.load_value(OWNER_KEY_MARKER_NAME) == Some(true)
    }

    pub fn load_entry(&self, sequence: u64) -> Option<StoredEntry> {
        self.load_value(&sequence.to_string()).filter(|entry: &StoredEntry| entry.sequence == sequence)
    }

    pub fn contains_entry(&self, sequence: u64) -> bool {
        self.0.as_ref().is_some_and(|directory| directory.join(sequence.to_string()).exists())
    }

    pub fn store_entry(&self, entry: &StoredEntry) {
        self.store_value(&entry.sequence.to_string(), entry);
    }

    /// Removes the obsolete entries, and the oldest optional ones beyond [`MAX_CACHE_BYTES`].
    pub fn evict_entries(&self, get_retention: impl Fn(u64) -> Retention) {
        let mut optional_files = Vec::new();
        for file in self.0.iter().flat_map(fs::read_dir).flatten().flatten() {
            match file.file_name().to_str().and_then(|name| name.parse().ok()).map(&get_retention) {
                Some(Retention::Obsolete) => drop(fs::remove_file(file.path())),
                Some(Retention::Optional { is_current }) => {
                    optional_files.extend(
                        file.metadata().map(|data| ((is_current, data.modified().ok()), data.len(), file.path())),
                    );
                }
                Some(Retention::Required) | None => {}
            }
        }
        optional_files.sort_unstable();
        let mut byte_count = 0;
        for (_, length, path) in optional_files.into_iter().rev() {
            byte_count += length;
            if byte_count > MAX_CACHE_BYTES {
                fs::remove_file(path).ok();
            }
        }
    }

    fn load_value<T: BorshDeserialize>(&self, name: &str) -> Option<T> {
        let bytes = fs::read(self.0.as_ref()?.join(name)).ok()?;
        let (hash, payload) = <([u8; 32], Vec<u8>)>::deserialize(&mut &bytes[..]).ok()?;
        (blake3::hash(&payload) == hash).then(|| decode(&payload).ok())?
    }

    /// Overwrites the start of the file. After a truncation or a rename, ext4 would write it to disk at once.
    fn store_value(&self, name: &str, value: &impl BorshSerialize) {
        let Some(path) = self.0.as_ref().map(|directory| directory.join(name)) else { return };
        let payload = encode(value);
        let file =
            File::options().write(true).create(true).truncate(false).mode(crate::atomic_file::PRIVATE_MODE).open(&path);
        if let Err(error) =
            file.and_then(|file| file.write_all_at(&encode(&(blake3::hash(&payload).as_bytes(), &payload)), 0))
        {
            tracing::warn!(%error, path = %path.display(), "cannot cache an entry");
        }
    }
}
