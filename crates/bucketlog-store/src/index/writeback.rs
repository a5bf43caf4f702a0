//! Syncs the index's unfinished tables in small steps.
//!
//! `lsm-tree` writes a table to the page cache and syncs it once, at its end. That burst would delay every sync of the
//! journal on the same disk.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};

use lsm_tree::SequenceNumberCounter;
use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict};

/// The bytes of keys and values between two syncs.
const STEP_BYTES: usize = 256 << 10;
/// The writer waits once it is this many steps ahead of the running sync.
const MAX_QUEUED_STEPS: usize = 4;
/// One flush and two merges can write tables at the same time.
const MAX_UNFINISHED_TABLES: u64 = 3;

/// The directory that holds the tables, each in a file that is named after its ID.
pub(super) struct TableDirectory {
    pub path: PathBuf,
    /// The tree's next table ID, once the tree is open.
    pub id_counter: OnceLock<SequenceNumberCounter>,
    /// Makes running flushes and merges fail.
    pub is_closing: AtomicBool,
}

impl TableDirectory {
    fn get_next_id(&self) -> u64 {
        self.id_counter.get().map_or(0, SequenceNumberCounter::get)
    }

    fn sync_unfinished_tables(&self, first_id: u64) {
        let next_id = self.get_next_id();
        for id in first_id.max(next_id.saturating_sub(MAX_UNFINISHED_TABLES))..next_id {
            // The table's own descriptor reports any error at the final sync.
            let _ = File::open(self.path.join(id.to_string())).and_then(|file| file.sync_data());
        }
    }
}

/// Follows one flush or merge.
pub(super) struct Writeback {
    directory: Arc<TableDirectory>,
    first_id: u64,
    unsynced_bytes: usize,
    /// Wakes the thread that syncs, which starts at the first step and ends when this is dropped.
    sync_requests: Option<SyncSender<()>>,
}

impl Writeback {
    /// Call it before the first table is created.
    pub fn new(directory: &Arc<TableDirectory>) -> Self {
        Self {
            directory: Arc::clone(directory),
            first_id: directory.get_next_id(),
            unsynced_bytes: 0,
            sync_requests: None,
        }
    }

    pub fn add_row(&mut self, byte_count: usize) -> io::Result<()> {
        self.unsynced_bytes += byte_count;
        if self.unsynced_bytes < STEP_BYTES {
            return Ok(());
        }
        self.unsynced_bytes = 0;
        if self.directory.is_closing.load(Ordering::Relaxed) {
            return Err(io::Error::from_raw_os_error(nix::libc::ECANCELED));
        }
        if self.sync_requests.is_none() {
            let ((sender, receiver), directory, first_id) =
                (sync_channel(MAX_QUEUED_STEPS), Arc::clone(&self.directory), self.first_id);
            std::thread::Builder::new().name("store-writeback".into()).spawn(move || {
                while receiver.recv().is_ok() {
                    receiver.try_iter().for_each(drop);
                    directory.sync_unfinished_tables(first_id);
                }
            })?;
            self.sync_requests = Some(sender);
        }
        self.sync_requests.iter().try_for_each(|sender| sender.send(())).map_err(io::Error::other)?;
        Ok(())
    }
}

/// A filter is the only code that `lsm-tree` calls during a merge. This one keeps every row.
impl CompactionFilter for Writeback {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _context: &Context) -> lsm_tree::Result<Verdict> {
        self.add_row(item.key().len() + item.value()?.len())?;
        Ok(Verdict::Keep)
    }
}

pub(super) struct WritebackFactory(pub Arc<TableDirectory>);

impl Factory for WritebackFactory {
    fn name(&self) -> &str {
        "writeback"
    }

    fn make_filter(&self, _context: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Writeback::new(&self.0))
    }
}
