//! Footers: files with a second copy of the journal's records, but without blobs. See `journal/footers.md`.
//!
//! A footer covers a range of positions, and stands in for any record there that is damaged or missing. It is derived data, so a
//! damaged one is written again. It may still have records that compaction has removed, which replay tolerates.

mod format;
mod mirror;
pub(crate) mod restore;
pub(crate) mod summary;
pub(crate) mod writer;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;

pub(crate) use self::format::{Footer, FooterItem, FooterName};
use crate::journal::frame::RecordKind;
use crate::platform::{Directory, ignore_missing};
use crate::progress::is_data_unreadable;

pub(crate) const DIRECTORY_NAME: &str = "footers";
/// Only reads of damaged records use the cache.
const CACHED_FOOTER_COUNT: usize = 8;

#[derive(Clone)]
pub(crate) struct FooterFile {
    pub name: FooterName,
    pub directory: Arc<dyn Directory>,
    /// 0 for the data directory.
    pub disk_index: usize,
}

/// The index of a file's disk, its directory and its name.
type ObsoleteFile = (usize, Arc<dyn Directory>, String);

pub(crate) struct Footers {
    seed: u64,
    /// By start position. They do not overlap, but may leave holes.
    files: RwLock<BTreeMap<u64, FooterFile>>,
    /// The files that are replaced, damaged, unfinished or of another history.
    obsolete_files: Mutex<Vec<ObsoleteFile>>,
    cache: Cache<FooterName, Arc<Footer>>,
    is_used: AtomicBool,
    /// The positions of the damaged records that a footer has stood in for, until the scrub takes them.
    pub damaged_positions: Mutex<BTreeSet<u64>>,
}

impl Footers {
    /// Lists the footers below `roots`, of which the first is the data directory. Skips a disk that fails.
    pub fn list<'a>(roots: impl IntoIterator<Item = &'a Arc<dyn Directory>>, seed: u64) -> Self {
        let (mut candidates, mut obsolete_files) = (Vec::new(), Vec::new());
        for (index, root) in roots.into_iter().enumerate() {
            let listing = root.open_directory(DIRECTORY_NAME).and_then(|parent| Ok((parent.list_names()?, parent)));
            let listing = ignore_missing(listing).inspect_err(|error| tracing::warn!(%error, "cannot list footers"));
            let Ok(Some((names, directory))) = listing else { continue };
            for text in names {
                match FooterName::parse(&text) {
                    Some(name) => candidates.push(FooterFile { name, directory: directory.clone(), disk_index: index }),
                    None if text.ends_with(".temporary") => obsolete_files.push((index, directory.clone(), text)),
                    None => (),
                }
            }
        }
        // The latest file wins, and then the one that has replaced its neighbors.
        candidates
            .sort_by_key(|FooterFile { name, .. }| (Reverse((name.journal_end, name.end - name.start)), name.start));
        let mut files = BTreeMap::<u64, FooterFile>::new();
        for file in candidates {
            match files.range(..file.name.end).next_back().is_some_and(|(_, other)| other.name.end > file.name.start) {
                true => obsolete_files.push(file.into_obsolete()),
                false => _ = files.insert(file.name.start, file),
            }
        }
        Self {
            seed,
            files: files.into(),
            obsolete_files: obsolete_files.into(),
            cache: Cache::new(CACHED_FOOTER_COUNT),
            is_used: false.into(),
            damaged_positions: Mutex::default(),
        }
    }

    /// Returns the footer that contains `position`.
    pub fn find_file(&self, position: u64) -> Option<FooterFile> {
        self.files
            .read()
            .range(..=position)
            .next_back()
            .map(|(_, file)| file)
            .filter(|file| file.name.end > position)
            .cloned()
    }

    /// Returns the start of the first footer after `position`, or `u64::MAX`.
    pub fn find_next_start(&self, position: u64) -> u64 {
        self.files.read().range(position.saturating_add(1)..).next().map_or(u64::MAX, |(&start, _)| start)
    }

    /// Lists the parts of `0..end` outside the footers that `is_selected` accepts, in order.
    pub fn list_holes(&self, end: u64, is_selected: impl Fn(&FooterFile) -> bool) -> Vec<Range<u64>> {
        let (mut holes, mut position) = (Vec::new(), 0);
        for (_, FooterFile { name, .. }) in self.files.read().range(..end).filter(|(_, file)| is_selected(file)) {
            holes.extend((position < name.start).then_some(position..name.start));
            position = name.end;
        }
        holes.extend((position < end).then_some(position..end));
        holes
    }

    /// Returns the first footer that `is_selected` accepts.
    pub fn select_file(&self, is_selected: impl Fn(&FooterFile) -> bool) -> Option<FooterFile> {
        self.files.read().values().find(|file| is_selected(file)).cloned()
    }

    pub fn count_files(&self) -> usize {
        self.files.read().len()
    }

    pub fn covers_range(&self, range: &Range<u64>) -> bool {
        let ends = std::iter::successors(Some(range.start), |&position| Some(self.find_file(position)?.name.end));
        ends.into_iter().any(|end| end >= range.end)
    }

    pub fn overlaps_range(&self, range: &Range<u64>) -> bool {
        self.find_file(range.start).is_some() || self.find_next_start(range.start) < range.end
    }

    /// Reads the footer that contains `position`. A damaged one is dropped, and an unreadable one is an error.
    pub fn load_footer(&self, position: u64) -> io::Result<Option<(FooterFile, Arc<Footer>)>> {
        // The file is missing if it has just been replaced.
        while let Some(file) = self.find_file(position) {
            self.is_used.store(true, Ordering::Relaxed);
            let read_footer = || Footer::read(&*file.directory, file.name, self.seed).map(Arc::new);
            match self.cache.get(&file.name).map_or_else(read_footer, Ok) {
                Err(error) if is_data_unreadable(&error) => {
                    if self.discard_files(|other| other.name == file.name) {
                        tracing::warn!(%error, path = ?file.directory.path(), name = %file.name, "a footer is damaged");
                    }
                }
                result => return Ok(Some((file, result?))),
            }
        }
        Ok(None)
    }

    /// Returns the copy of the record of `kind` at `position`, which is damaged.
    pub fn find_item(&self, kind: RecordKind, position: u64) -> io::Result<Option<FooterItem>> {
        let Some((file, footer)) = self.load_footer(position)? else { return Ok(None) };
        let item = footer.list_items(position..position + 1).first().filter(|item| item.kind == Some(kind)).cloned();
        if item.is_some() {
            self.cache.insert(file.name, footer);
            self.damaged_positions.lock().insert(position);
        }
        Ok(item)
    }

    /// Returns true if a footer was read since the last call.
    pub fn take_is_used(&self) -> bool {
        self.is_used.swap(false, Ordering::Relaxed)
    }

    /// Stops using the files that `is_selected` accepts, and returns false if there is none.
    pub fn discard_files(&self, is_selected: impl Fn(&FooterFile) -> bool) -> bool {
        let discarded = Vec::from_iter(self.files.write().extract_if(.., |_, file| is_selected(file)));
        let has_discarded = !discarded.is_empty();
        self.obsolete_files.lock().extend(discarded.into_iter().map(|(_, file)| file.into_obsolete()));
        has_discarded
    }

    /// Durably removes the files that are no longer used, from the disks whose indexes `is_usable` accepts.
    pub fn remove_obsolete_files(&self, is_usable: impl Fn(usize) -> bool) {
        let files = Vec::from_iter(self.obsolete_files.lock().extract_if(.., |file| is_usable(file.0)));
        for files in files.chunk_by(|left, right| left.0 == right.0) {
            let directory = &files[0].1;
            let result = files.iter().try_for_each(|(.., name)| ignore_missing(directory.remove_file(name)).map(drop));
            if let Err(error) = result.and_then(|()| directory.sync()) {
                tracing::warn!(%error, path = ?directory.path(), "cannot remove a footer");
            }
        }
    }

    /// Durably writes `file`, and discards those that it overlaps.
    fn install_file(&self, file: FooterFile, footer: &Footer) -> io::Result<()> {
        let (name, disk_index, text) = (file.name, file.disk_index, file.name.to_string());
        let result = file.directory.replace_file(&text, &footer.encode(name, self.seed));
        result.inspect_err(|_| _ = file.directory.remove_file(&format!("{text}.temporary")))?;
        let (mut files, mut obsolete_files) = (self.files.write(), self.obsolete_files.lock());
        let first_start = files.range(..=name.start).next_back().map_or(name.start, |(&start, _)| start);
        let replaced = files.extract_if(first_start..name.end, |_, other| other.name.end > name.start);
        obsolete_files.extend(replaced.map(|(_, other)| other.into_obsolete()));
        obsolete_files.retain(|(other_index, _, other_text)| (*other_index, other_text) != (disk_index, &text));
        files.insert(name.start, file);
        self.cache.remove(&name);
        Ok(())
    }
}

impl FooterFile {
    fn into_obsolete(self) -> ObsoleteFile {
        (self.disk_index, self.directory, self.name.to_string())
    }
}

impl Default for Footers {
    fn default() -> Self {
        Self::list([], 0)
    }
}
