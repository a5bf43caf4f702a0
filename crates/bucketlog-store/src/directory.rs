//! The data directory: its locks, its marker files and the directory of its index.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bucketlog_proof::BucketId;
use parking_lot::Mutex;

use crate::platform::{Caching, Directory, LockGuard, ignore_missing};
use crate::{Loss, OpenError, StoreConfig};

const LOCK_FILE_NAME: &str = "lock";
const INDEX_NAME: &str = "index";
/// Holds a rebuilt index that does not fit into memory, until the store is activated.
const SCRATCH_INDEX_NAME: &str = "index.temporary";
const LOST_BUCKET_PREFIX: &str = "lost-bucket-";

/// An empty file whose existence is a durable flag.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Marker {
    /// Durable records were lost, and the provider has not acknowledged it.
    LostState,
    /// The same, for records of one bucket only.
    LostBucket(BucketId),
    /// The journal was restored from its footers, and has not yet stored the request to check all of its entries.
    RestoredJournal,
    /// The same for a journal that is older than the files on its bulk disks.
    UncheckedJournal,
    /// The index on disk must be discarded.
    RebuildIndex,
}

impl Marker {
    fn to_name(self) -> String {
        match self {
            Self::LostState => "lost-state".to_owned(),
            Self::LostBucket(bucket) => format!("{LOST_BUCKET_PREFIX}{bucket}"),
            Self::RestoredJournal => "restored-journal".to_owned(),
            Self::UncheckedJournal => "unchecked-journal".to_owned(),
            Self::RebuildIndex => "rebuild-index".to_owned(),
        }
    }

    fn from_name(name: &str) -> Option<Self> {
        match name.strip_prefix(LOST_BUCKET_PREFIX) {
            Some(bucket) => bucket.parse().ok().map(Self::LostBucket),
            None => [Self::LostState, Self::RestoredJournal, Self::UncheckedJournal, Self::RebuildIndex]
                .into_iter()
                .find(|marker| marker.to_name() == name),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// Markers change only in memory.
    ReadOnly,
    Writable,
    /// Another store may have opened the directory.
    Closed,
}

pub(crate) struct DataDirectory {
    pub root: Arc<dyn Directory>,
    state: Mutex<DirectoryState>,
}

struct DirectoryState {
    mode: Mode,
    markers: BTreeSet<Marker>,
    /// Those of this directory and of the extra ones.
    locks: Vec<LockGuard>,
    has_lock_file: bool,
}

impl DataDirectory {
    /// Opens the directory read-only, and locks it. Creates it if it does not exist.
    pub fn lock(config: &StoreConfig) -> Result<Self, OpenError> {
        let (platform, path) = (&config.platform, &config.directory);
        let describe = |error: io::Error| io::Error::new(error.kind(), format!("data directory {path:?}: {error}"));
        let root = platform.create_directory(path).and_then(|()| platform.open_directory(path)).map_err(describe)?;
        let directory = Self::open_view(root);
        directory.add_lock(&*directory.root, ".")?;
        let names = directory.root.list_names().map_err(describe)?;
        let has_lock_file = names.iter().any(|name| name == LOCK_FILE_NAME);
        // Unlike a directory's lock, a file's also holds between the clients of a network file system.
        if has_lock_file {
            directory.add_lock(&*directory.root, LOCK_FILE_NAME)?;
        }
        let mut state = directory.state.lock();
        state.markers = names.iter().filter_map(|name| Marker::from_name(name)).collect();
        state.has_lock_file = has_lock_file;
        drop(state);
        Ok(directory)
    }

    /// Returns a read-only directory without locks and markers.
    pub fn open_view(root: Arc<dyn Directory>) -> Self {
        let (markers, locks, has_lock_file) = Default::default();
        Self { root, state: Mutex::new(DirectoryState { mode: Mode::ReadOnly, markers, locks, has_lock_file }) }
    }

    /// Locks `name`, which stands for `directory`, until [`Self::unlock`].
    pub fn add_lock(&self, directory: &dyn Directory, name: &str) -> Result<(), OpenError> {
        let path = directory.path();
        let lock = directory.try_lock(name).map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => OpenError::Locked { directory: path.to_owned() },
            kind => io::Error::new(kind, format!("data directory {path:?}: {error}")).into(),
        })?;
        self.state.lock().locks.push(lock);
        Ok(())
    }

    pub fn unlock(&self) {
        let mut state = self.state.lock();
        (state.mode, state.locks) = (Mode::Closed, Vec::new());
    }

    /// Makes the markers durable, now and after each change.
    pub fn enable_writes(&self) -> Result<(), OpenError> {
        if !self.state.lock().has_lock_file {
            self.root.create_file(LOCK_FILE_NAME, Caching::Buffered)?;
            self.add_lock(&*self.root, LOCK_FILE_NAME)?;
        }
        let mut state = self.state.lock();
        // The index may be the only evidence of a loss, so the order of the set puts `RebuildIndex` last.
        for marker in &state.markers {
            self.write_marker(*marker)?;
        }
        state.mode = Mode::Writable;
        Ok(())
    }

    pub fn has_marker(&self, marker: Marker) -> bool {
        self.state.lock().markers.contains(&marker)
    }

    pub fn get_loss(&self) -> Loss {
        let get_bucket = |marker: &Marker| if let Marker::LostBucket(bucket) = marker { Some(*bucket) } else { None };
        let markers = &self.state.lock().markers;
        match markers.contains(&Marker::LostState) {
            true => Loss::Unknown,
            false => Loss::Buckets(markers.iter().filter_map(get_bucket).collect()),
        }
    }

    pub fn set_marker(&self, marker: Marker) -> io::Result<()> {
        let mut state = self.state.lock();
        match state.mode {
            Mode::ReadOnly => (),
            Mode::Writable => self.write_marker(marker)?,
            Mode::Closed => return Err(io::Error::other("the store is closed")),
        }
        state.markers.insert(marker);
        Ok(())
    }

    /// Makes the next start rebuild the index, which has turned out to be damaged.
    ///
    /// A read-only store also records this durably. Otherwise reopening it would not help a salvage.
    pub fn report_damaged_index(&self) -> io::Result<()> {
        let state = self.state.lock();
        // The stored index may be the only evidence of a loss that is not durable yet.
        let is_evidence = [Marker::LostState, Marker::RebuildIndex].iter().all(|marker| state.markers.contains(marker));
        if state.mode == Mode::ReadOnly && !state.locks.is_empty() && !is_evidence {
            self.write_marker(Marker::RebuildIndex)?;
        }
        drop(state);
        self.set_marker(Marker::RebuildIndex)
    }

    /// Durably removes the markers that `is_selected` accepts.
    pub fn clear_markers(&self, is_selected: impl Fn(&Marker) -> bool) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.mode != Mode::Writable {
            return Err(io::Error::other("the store is read-only or closed"));
        }
        for marker in Vec::from_iter(state.markers.iter().rev().copied().filter(is_selected)) {
            ignore_missing(self.root.remove_file(&marker.to_name()))?;
            self.root.sync()?;
            state.markers.remove(&marker);
        }
        Ok(())
    }

    /// Returns the directory of the stored index, unless it is absent or must be discarded.
    pub fn open_index(&self) -> io::Result<Option<Arc<dyn Directory>>> {
        if self.has_marker(Marker::RebuildIndex) {
            Ok(None)
        } else {
            ignore_missing(self.root.open_directory(INDEX_NAME))
        }
    }

    /// Returns an empty directory for a new index.
    pub fn create_index(&self) -> io::Result<Arc<dyn Directory>> {
        let name = if self.state.lock().mode == Mode::Writable { INDEX_NAME } else { SCRATCH_INDEX_NAME };
        ignore_missing(self.root.remove_entry(name))?;
        self.root.open_or_create_directory(name)
    }

    /// Deletes a discarded index before the activation, so that its rebuild has space. Returns false if there is none.
    pub fn remove_discarded_index(&self) -> io::Result<bool> {
        let state = self.state.lock();
        if !state.markers.contains(&Marker::RebuildIndex) || !self.root.contains_name(INDEX_NAME)? {
            return Ok(false);
        }
        // A failed rebuild may have left this, and the markers may need space.
        ignore_missing(self.root.remove_entry(SCRATCH_INDEX_NAME))?;
        // The index may be the only evidence of a loss.
        state.markers.iter().try_for_each(|marker| self.write_marker(*marker))?;
        self.root.remove_entry(INDEX_NAME)?;
        self.root.sync().map(|()| true)
    }

    /// Deletes a discarded index, and replaces it with the scratch index if `has_scratch_index`. The marker stays until all
    /// of it is gone, so a partial index is never opened.
    pub fn install_index(&self, has_scratch_index: bool) -> io::Result<()> {
        if self.has_marker(Marker::RebuildIndex) {
            ignore_missing(self.root.remove_entry(INDEX_NAME))?;
        }
        match has_scratch_index {
            true => self.root.rename(SCRATCH_INDEX_NAME, INDEX_NAME)?,
            false => _ = ignore_missing(self.root.remove_entry(SCRATCH_INDEX_NAME))?,
        }
        self.root.sync()?;
        self.clear_markers(|marker| *marker == Marker::RebuildIndex)
    }

    fn write_marker(&self, marker: Marker) -> io::Result<()> {
        self.root.create_file(&marker.to_name(), Caching::Buffered)?.sync()?;
        self.root.sync()
    }
}
