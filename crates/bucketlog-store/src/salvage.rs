//! Gives a salvage the records that follow a lost one.
//!
//! The lost record may have changed the bucket's policy, limits or votes, so replay abandons all that follows it. Until a peer
//! supplies those entries again, a second, temporary index of that one bucket makes them readable for its owner.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Frontier, PublicKey, SignedCheckpoint, decode, encode};
use bucketlog_protocol::{LogReader, StorageError};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::directory::DataDirectory;
use crate::index::{Head, Tree};
use crate::platform::ignore_missing;
use crate::salvage_replay::replay_bucket;
use crate::store::Shared;
use crate::{Store, StoreConfig};

const TRUNCATIONS_FILE_NAME: &str = "truncated-logs";
const INDEX_DIRECTORY_NAME: &str = "salvage";
const MAX_OPEN_COPY_COUNT: usize = 64;
const COPY_CACHE_BYTES: u64 = 4 << 20;
/// A build that an I/O error has ended is repeated for the first request after this time.
const BUILD_RETRY_DELAY: Duration = Duration::from_secs(5);
/// After this many of those, the error counts as permanent, and a salvage gets the truncated log.
const MAX_BUILD_COUNT: u32 = 3;
/// The bucket indexes that are tried for a bucket without a record. A client searches 1,024 of them.
const MAX_SEARCHED_INDEX_COUNT: u32 = 1 << 14;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Truncation {
    /// The size that the log had.
    pub size: u64,
    /// The journal's end at the start that found the loss.
    pub journal_end: u64,
}

#[derive(Default)]
pub(crate) struct SalvageCopies {
    truncations: Mutex<BTreeMap<BucketId, Truncation>>,
    copies: Mutex<BTreeMap<BucketId, CopyState>>,
    /// The latest signed checkpoint that a build has found among the records of each truncated log.
    checkpoints: Mutex<BTreeMap<BucketId, SignedCheckpoint>>,
    build_finished: Condvar,
}

enum CopyState {
    Building,
    Ready(Store),
    /// The abandoned records yield no later checkpoint.
    Unusable,
    /// An I/O error has ended each of `build_count` builds.
    Failed {
        build_count: u32,
        retry_time: Instant,
    },
}

impl Store {
    /// Returns whether `key` owns `bucket`, or `None` if the store has no log of it. Blocks.
    ///
    /// If the bucket's record is lost, its ID shows the owner, from whose key it is derived.
    pub fn is_bucket_owner(&self, bucket: &BucketId, key: &PublicKey) -> Result<Option<bool>, StorageError> {
        let is_derived = || (0..MAX_SEARCHED_INDEX_COUNT).any(|index| BucketId::derive(key, index) == *bucket);
        Ok(match self.shared.load_head(bucket)? {
            Some(head) => Some(head.info.has_owner_access(key)),
            None => self.shared.find_truncation(bucket)?.map(|_| is_derived()),
        })
    }

    /// Returns the store from which a salvage reads `bucket`: this one, or a read-only copy with a later checkpoint, whose
    /// info may be outdated or empty. Returns `None` if that copy is still being indexed after `timeout`, or waits for another
    /// attempt. Blocks.
    ///
    /// The copy can end early, so the salvage must also get [`Self::get_abandoned_checkpoint`].
    pub fn open_for_salvage(&self, bucket: &BucketId, timeout: Duration) -> Result<Option<Store>, StorageError> {
        let SalvageCopies { copies, build_finished, .. } = &self.shared.salvage;
        let truncation = self.shared.find_truncation(bucket)?;
        let mut copies = copies.lock();
        let Some(truncation) = truncation else {
            copies.remove(bucket);
            self.shared.salvage.checkpoints.lock().remove(bucket);
            return Ok(Some(self.clone()));
        };
        copies.retain(|_, state| !matches!(state, CopyState::Ready(copy) if copy.get_failure().is_some()));
        let now = self.shared.config.platform.get_monotonic_time();
        let build_count = match copies.get(bucket) {
            None => Some(1),
            Some(CopyState::Failed { build_count, retry_time }) if now >= *retry_time => Some(build_count + 1),
            Some(_) => None,
        };
        // Each build reads the journal twice, so only one runs at a time.
        if let Some(build_count) = build_count
            && !copies.values().any(|state| matches!(state, CopyState::Building))
        {
            let mut open_count = 0;
            copies.retain(|_, state| {
                open_count += usize::from(matches!(state, CopyState::Ready(_)));
                open_count < MAX_OPEN_COPY_COUNT || !matches!(state, CopyState::Ready(_))
            });
            let (shared, bucket) = (self.shared.clone(), *bucket);
            if shared.config.platform.has_threads() {
                thread::Builder::new()
                    .name("store-salvage".into())
                    .spawn(move || shared.run_build(bucket, truncation, build_count))?;
                copies.insert(bucket, CopyState::Building);
            } else {
                MutexGuard::unlocked(&mut copies, || shared.run_build(bucket, truncation, build_count));
            }
        }
        let is_building = |copies: &mut BTreeMap<_, _>| matches!(copies.get(bucket), Some(CopyState::Building));
        build_finished.wait_while_for(&mut copies, is_building, timeout);
        Ok(match copies.get(bucket) {
            None | Some(CopyState::Building | CopyState::Failed { .. }) => None,
            Some(CopyState::Ready(copy)) => Some(copy.clone()),
            Some(CopyState::Unusable) => Some(self.clone()),
        })
    }

    /// Returns the latest signed checkpoint among the records of a truncated log, after [`Self::open_for_salvage`].
    pub fn get_abandoned_checkpoint(&self, bucket: &BucketId) -> Option<SignedCheckpoint> {
        self.shared.salvage.checkpoints.lock().get(bucket).cloned()
    }
}

impl Shared {
    /// Returns the truncation of the bucket's log, unless the log has regained its size or was deleted since.
    pub fn find_truncation(&self, bucket: &BucketId) -> Result<Option<Truncation>, StorageError> {
        let Some(truncation) = self.salvage.truncations.lock().get(bucket).copied() else { return Ok(None) };
        let is_truncated = |head: Head<'_>| {
            head.prefix.log_start < Some(truncation.journal_end) && head.checkpoint.size < truncation.size
        };
        Ok(self.load_head(bucket)?.is_none_or(is_truncated).then_some(truncation))
    }

    /// Loads the truncations of earlier starts, and adds those of this one.
    pub fn add_truncations(&self, sizes: &[(BucketId, u64)], journal_end: u64) -> Result<(), StorageError> {
        let stored = self.read_truncations()?;
        self.salvage.truncations.lock().clone_from(&stored);
        let mut truncations = BTreeMap::new();
        for bucket in stored.keys() {
            truncations.extend(self.find_truncation(bucket)?.map(|truncation| (*bucket, truncation)));
        }
        for &(bucket, size) in sizes {
            if truncations.get(&bucket).is_none_or(|earlier| earlier.size < size) {
                truncations.insert(bucket, Truncation { size, journal_end });
            }
        }
        *self.salvage.truncations.lock() = truncations;
        Ok(())
    }

    /// Makes the truncations durable, and removes the indexes of earlier salvages. Call it before any compaction.
    pub fn save_truncations(&self) -> io::Result<()> {
        let (root, copies) = (&self.directory.root, self.salvage.copies.lock());
        if copies.is_empty() {
            ignore_missing(root.remove_entry(INDEX_DIRECTORY_NAME))?;
        }
        let truncations = self.salvage.truncations.lock();
        match *truncations == self.read_truncations()? {
            true => Ok(()),
            false => root.replace_file(TRUNCATIONS_FILE_NAME, &encode(&*truncations)),
        }
    }

    fn read_truncations(&self) -> io::Result<BTreeMap<BucketId, Truncation>> {
        let bytes = ignore_missing(self.directory.root.read_file(TRUNCATIONS_FILE_NAME))?;
        Ok(bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default())
    }

    fn run_build(self: &Arc<Self>, bucket: BucketId, truncation: Truncation, build_count: u32) {
        tracing::info!(%bucket, "indexing the records after a lost one, for a salvage");
        let result = catch_unwind(AssertUnwindSafe(|| self.build_copy(bucket, truncation)));
        let state = match result.unwrap_or_else(|_| Err(StorageError::Damaged("the replay panicked".into()))) {
            Ok(copy) => CopyState::Ready(copy),
            Err(StorageError::Io(error)) if build_count < MAX_BUILD_COUNT => {
                tracing::warn!(%bucket, %error, "cannot index the records after a lost one; a later salvage repeats that");
                CopyState::Failed {
                    build_count,
                    retry_time: self.config.platform.get_monotonic_time() + BUILD_RETRY_DELAY,
                }
            }
            Err(error) => {
                tracing::warn!(%bucket, %error, "until the next start, a salvage ends before the lost record");
                CopyState::Unusable
            }
        };
        self.salvage.copies.lock().insert(bucket, state);
        self.salvage.build_finished.notify_all();
    }

    fn build_copy(self: &Arc<Self>, bucket: BucketId, truncation: Truncation) -> Result<Store, StorageError> {
        // It keeps the segments unchanged, and makes `close` wait.
        let _compaction_lock = self.journal_compactor.lock.lock();
        self.journal.progress.check_failure()?;
        let config = StoreConfig { cache_bytes: COPY_CACHE_BYTES, ..self.config.clone() };
        let root = self.directory.root.clone();
        let directory = Arc::new(DataDirectory::open_view(root.clone()));
        let create_directory = move || {
            let (parent, name) = (root.open_or_create_directory(INDEX_DIRECTORY_NAME)?, bucket.to_string());
            ignore_missing(parent.remove_entry(&name))?;
            parent.open_or_create_directory(&name)
        };
        let tree = Tree::new(Box::new(create_directory), config.get_block_cache_bytes());
        let add_checkpoint = |signed: &SignedCheckpoint| {
            let mut checkpoints = self.salvage.checkpoints.lock();
            if checkpoints.get(&bucket).is_none_or(|known| known.checkpoint.round < signed.checkpoint.round) {
                checkpoints.insert(bucket, signed.clone());
            }
        };
        let (state, tree) = replay_bucket(self, &config, tree, bucket, truncation.journal_end, add_checkpoint)?;
        let copy = Store::new(Shared::new(config, directory, self.journal.open_view(), tree, state, 0), None);
        copy.shared.bulk.owner.get_or_init(|| Arc::downgrade(self));
        copy.drop_damaged_pending()?;
        let own_size = self.load_head(&bucket)?.map_or(0, |head| head.checkpoint.size);
        if let Some(checkpoint) = copy.get_checkpoint(&bucket)?.map(|signed| signed.checkpoint)
            && checkpoint.size > own_size
            && Frontier::load(checkpoint.size, |node| copy.get_node(&bucket, node))?.root() == checkpoint.root
        {
            return Ok(copy);
        }
        Err(StorageError::Damaged("the remaining entries match no later checkpoint".into()))
    }
}
