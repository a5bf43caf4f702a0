//! The collapsed runs that colluders forge. They follow no rule, and may hide a fork.

use bucketlog_proof::{
    Checkpoint, Collapse, CollapsedRun, Entry, Frontier, Horizon, LogPosition, RunBounds, SignedCheckpoint,
};
use bucketlog_protocol::storage::{BucketInfo, BucketUpdate, NewEntries};
use bucketlog_protocol::{LogReader, Storage};

use super::colluders::Colluders;
use crate::adversary::draw_collapse;
use crate::checker::compute_log_root;
use crate::disk::SharedDisk;

impl Colluders {
    /// Appends a collapse entry to `log`, of nearly all dead entries or of any one range.
    pub fn append_collapse(&mut self, log: &mut Vec<Entry>) {
        let mut collapse = draw_collapse(&Vec::from_iter(&*log), u64::MAX, &mut self.random);
        if self.random.draw_bool(0.6) && !log.is_empty() {
            let end = log.len() - self.random.draw_index(log.len().min(4));
            let start = end - 1 - self.random.draw_index(end.min(8));
            let get_offset = |end| log[..end].iter().map(|entry| entry.blob.len() as u64).sum::<u64>();
            let bytes = get_offset(start)..get_offset(end);
            collapse.runs = vec![RunBounds { sequences: start as u64..end as u64, bytes }];
        }
        let horizon = Horizon { write_time_us: 1, collapse_count: log.len() as u64 };
        let entry = collapse.to_entry(self.record.bucket, self.topology.get_provider_id(1), horizon);
        let entry = entry.expect("the blob is small");
        self.entries.insert(entry.header.id(), entry.clone());
        log.push(entry);
    }

    /// Returns a disk with `log`, in which each run is applied that fits the earlier ones.
    pub fn store_log(&self, signed: &SignedCheckpoint, log: &[Entry]) -> Option<SharedDisk> {
        let (mut disk, bucket) = (SharedDisk::default(), self.record.bucket);
        let update = BucketUpdate {
            info: &BucketInfo::new(self.record, 1),
            is_info_changed: true,
            previous_end: &LogPosition::default(),
            staged_hashes: &[],
            previous_checkpoint: &Checkpoint::initial(bucket),
            entries: NewEntries::Copied { entries: log, deleted_by: &vec![None; log.len()], hashes: &[] },
            checkpoint: Some(signed),
            pending: None,
        };
        disk.write_update(update).ok()?;
        for (sequence, entry) in (0..).zip(log) {
            for bounds in Collapse::from_entry(entry).unwrap_or_default().runs {
                let earlier_runs = disk.list_runs(&bucket, bounds.sequences.clone()).ok()?;
                if bounds.sequences.end <= sequence
                    && earlier_runs.iter().all(|run| bounds.covers(&run.bounds.sequences))
                {
                    let get_node = |node| disk.get_node(&bucket, node);
                    let frontier = Frontier::load(bounds.sequences.start, get_node).ok()?;
                    let start = LogPosition { frontier, byte_count: bounds.bytes.start };
                    let run = CollapsedRun::load(bounds, get_node).ok()?;
                    disk.collapse_run(&bucket, &start, &run, sequence).ok()?;
                }
            }
        }
        Some(disk)
    }

    /// Returns the log on the honest primary's `disk`, with all that it has deleted or collapsed.
    pub fn restore_log(&mut self, disk: &SharedDisk) -> Vec<Entry> {
        let bucket = self.record.bucket;
        let stored = &disk.0.borrow().current.buckets[&bucket];
        let size = stored.runs.last().map_or(0, |run| run.bounds.sequences.end) as usize;
        let root = Frontier::load(size as u64, |node| disk.get_node(&bucket, node)).expect("a run ends here").root();
        let prefixes = self.known_logs.iter().rev().filter_map(|log| log.get(..size));
        let prefix = prefixes.chain([&[][..]]).find(|prefix| compute_log_root(&Vec::from_iter(*prefix)) == root);
        let suffix = stored.entries[size..].iter().map(|stored| &self.entries[&stored.entry.header.id()]);
        let log = Vec::from_iter(prefix.expect("the colluders know every log").iter().chain(suffix).cloned());
        if self.known_logs.last() != Some(&log) {
            self.known_logs.push(log.clone());
        }
        log
    }
}
