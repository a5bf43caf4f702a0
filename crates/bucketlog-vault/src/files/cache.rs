//! A local copy of entries, still encrypted, so that a device starts and reads without the network.
//!
//! Each entry is one file, named by its sequence number. The directory belongs to one bucket on one network, and
//! processes share it. An entry is not synced, and a damaged or missing one is downloaded again. The index never moves
//! backwards, so a read that it does not satisfy fails instead of returning an old state.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{BucketId, NetworkId, decode, encode};

use super::StoredEntry;
use super::envelope::Link;
use super::error::{IoContext, Result};
use super::losses::ImportedPacks;
use super::queue::list_names;
use crate::BucketAccess;
use crate::atomic_file::{PRIVATE_MODE, create_private_directory, sync_directory};

/// The size to which an eviction reduces the entries that are not needed for a start.
const MAX_CACHE_BYTES: u64 = 256 << 20;
/// A cache of version 2 is recognized as the same owner's up to this many bucket indexes from the opened one.
const MAX_INDEX_DISTANCE: u32 = 256;
const INDEX_NAME: &str = "index";
const IMPORTED_PACKS_NAME: &str = "imported-packs";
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
    pub fn new(state_directory: Option<&Path>, network: Option<NetworkId>, bucket: &BucketId) -> Self {
        let name = format!("cache-{:.32}", hash_tagged("bucketlog/cache/3", &(network, bucket)));
        Self(state_directory.map(|directory| directory.join(name)))
    }

    /// Returns the cache of version 2, which may have entries of an archive or of another network.
    pub fn new_version_2(state_directory: Option<&Path>, bucket: &BucketId) -> Self {
        Self(state_directory.map(|directory| directory.join(get_version_2_name(bucket))))
    }

    /// Returns `None` if there is no index, and an error if it is damaged.
    pub fn load_index(&self) -> Result<Option<CacheIndex>> {
        let Some(path) = self.get_path(INDEX_NAME) else { return Ok(None) };
        let read_index = || {
            let file = File::open(&path)?;
            file.lock_shared()?;
            read_value(&file)
        };
        match read_index() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).with_path(&path),
        }
    }

    /// Stores `index`, unless another process has stored a later one.
    pub fn store_index(&self, index: &CacheIndex) -> Result<()> {
        let Some(path) = self.get_path(INDEX_NAME) else { return Ok(()) };
        let write_index = || {
            // The user or the system may delete a cache at any time.
            self.0
                .iter()
                .filter(|directory| !directory.exists())
                .try_for_each(|path| create_private_directory(path))?;
            let file = open_for_writing(&path)?;
            file.lock()?;
            let is_later = |stored: CacheIndex| stored.link.range.end > index.link.range.end;
            if read_value(&file).is_ok_and(is_later) { Ok(()) } else { write_value(&file, index) }
        };
        write_index().with_path(&path)
    }

    pub fn sync_index(&self) -> Result<()> {
        let Some(directory) = &self.0 else { return Ok(()) };
        let result = File::open(directory.join(INDEX_NAME)).and_then(|file| file.sync_data());
        result.and_then(|()| sync_directory(directory)).with_path(directory)
    }

    /// Removes the index and all entries. The directory stays for [`has_version_2_cache_of_other_owner`].
    pub fn remove_files(&self) {
        if self.get_path(INDEX_NAME).is_some_and(|path| fs::remove_file(path).is_ok()) {
            self.evict_entries(|_| Retention::Obsolete);
        }
    }

    /// Records that a metadata entry of the log has the owner key.
    pub fn mark_owner_key(&self) {
        self.store_value(OWNER_KEY_MARKER_NAME, &true);
    }

    pub fn has_owner_key(&self) -> bool {
        self.load_value(OWNER_KEY_MARKER_NAME) == Some(true)
    }

    pub fn load_imported_packs(&self) -> Option<ImportedPacks> {
        self.load_value(IMPORTED_PACKS_NAME)
    }

    pub fn store_imported_packs(&self, packs: &ImportedPacks) {
        self.store_value(IMPORTED_PACKS_NAME, packs);
    }

    pub fn load_entry(&self, sequence: u64) -> Option<StoredEntry> {
        self.load_value(&sequence.to_string()).filter(|entry: &StoredEntry| entry.sequence == sequence)
    }

    pub fn contains_entry(&self, sequence: u64) -> bool {
        self.load_entry(sequence).is_some()
    }

    /// Fails if there is a directory, and it lacks an intact entry `sequence`.
    pub fn check_entry(&self, sequence: u64) -> Result<()> {
        let Some(path) = self.get_path(&sequence.to_string()) else { return Ok(()) };
        File::open(&path).and_then(|file| read_value::<StoredEntry>(&file)).map(drop).with_path(&path)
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

    fn get_path(&self, name: &str) -> Option<PathBuf> {
        self.0.as_ref().map(|directory| directory.join(name))
    }

    fn load_value<T: BorshDeserialize>(&self, name: &str) -> Option<T> {
        read_value(&File::open(self.get_path(name)?).ok()?).ok()
    }

    fn store_value(&self, name: &str, value: &impl BorshSerialize) {
        let Some(path) = self.get_path(name) else { return };
        if let Err(error) = open_for_writing(&path).and_then(|file| write_value(&file, value)) {
            tracing::warn!(%error, path = %path.display(), "cannot cache an entry");
        }
    }
}

/// Returns true if a program of version 2 has used `state_directory` for a bucket of another owner than that of `access`.
pub(super) fn has_version_2_cache_of_other_owner(state_directory: &Path, access: &BucketAccess) -> io::Result<bool> {
    let BucketAccess { owner, bucket_index, .. } = access;
    let mut names = list_names(state_directory, "cache-")?;
    names.retain(|name| name.len() == get_version_2_name(&access.bucket()).len());
    for index in bucket_index.saturating_sub(MAX_INDEX_DISTANCE)..=bucket_index.saturating_add(MAX_INDEX_DISTANCE) {
        names.remove(&get_version_2_name(&BucketId::derive(owner, index)));
    }
    Ok(!names.is_empty())
}

fn get_version_2_name(bucket: &BucketId) -> String {
    format!("cache-{bucket:.16}")
}

fn open_for_writing(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(PRIVATE_MODE).open(path)
}

fn read_value<T: BorshDeserialize>(mut file: &File) -> io::Result<T> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    match <([u8; 32], Vec<u8>)>::deserialize(&mut &bytes[..]) {
        Ok((hash, payload)) if blake3::hash(&payload) == hash => decode(&payload).map_err(io::Error::other),
        _ => Err(io::Error::other("the file is damaged, or could not be written")),
    }
}

/// Overwrites the start of the file. After a truncation or a rename, ext4 would write it to disk at once.
fn write_value(file: &File, value: &impl BorshSerialize) -> io::Result<()> {
    let payload = encode(value);
    file.write_all_at(&encode(&(blake3::hash(&payload).as_bytes(), &payload)), 0)
}
