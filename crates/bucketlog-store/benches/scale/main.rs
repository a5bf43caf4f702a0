//! Fills a store, counts its I/O, and extrapolates to a full provider. `journal/storage-scale.md` has the commands.
//!
//! A flush holds as many entries as with blobs of 30 KB, whatever `--blob-bytes` is.

mod disks;
mod workload;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use bucketlog_proof::mmr::prove_inclusion;
use bucketlog_proof::{BucketId, Checkpoint, Digest, NetworkId};
use bucketlog_protocol::leader::get_shard_index;
use bucketlog_protocol::{LogReader, Storage};
use bucketlog_store::platform::NativePlatform;
use bucketlog_store::{ScrubCursor, ScrubStep, Store, StoreConfig};
use clap::Parser;

use self::disks::{CountedPlatform, Counts, Disks, FileKind};
use self::workload::{OWNER, WRITES_PER_SECOND, Writer};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FULL_ENTRY_COUNT: f64 = 1.5e9;
const FULL_DISK_COUNT: f64 = 12.0;
/// The journal bytes of a write with a blob of 30 KB.
const FULL_WRITE_BYTES: u64 = 31_700;
const DAY_SECONDS: f64 = 86_400.0;
/// Ten times the default rate of audits.
const AUDITS_PER_SECOND: f64 = 40.0;
/// The bytes of a full provider's data directory amid deletions, and of each of its bulk disks.
const FULL_SCRUB_BYTES: [f64; 2] = [4e12, 45e12 / FULL_DISK_COUNT];
const SAMPLE_COUNT: usize = 500;
const ALL_KINDS: [FileKind; 4] = [FileKind::Index, FileKind::Journal, FileKind::Footer, FileKind::Bulk];

#[derive(Parser)]
struct Options {
    /// The numbers of entries at which the store is measured, in ascending order.
    #[arg(long, value_delimiter = ',', default_value = "100000")]
    entries: Vec<u64>,
    #[arg(long, default_value_t = 150_000)]
    buckets: u32,
    #[arg(long, default_value_t = 128)]
    blob_bytes: usize,
    #[arg(long, default_value_t = 12)]
    bulk_disks: usize,
    #[arg(long, default_value_t = 10 << 20)]
    segment_bytes: u64,
    /// The threads that fill the store.
    #[arg(long, default_value_t = 2)]
    shards: usize,
    /// Keep only the index and the journal's end. Nothing that reads older files is then measured.
    #[arg(long, conflicts_with_all = ["replacements", "save_seconds"])]
    discard: bool,
    /// After the fill, replace all blobs this many times on average, and measure the last time.
    #[arg(long, default_value_t = 0)]
    replacements: u64,
    /// Time saves for this long in an empty store without compaction, and in the full one while it is scrubbed.
    #[arg(long, default_value_t = 0)]
    save_seconds: u64,
    /// Meanwhile scrub the journal and the bulk disks at the rates of a full provider's weekly pass, and not as fast as their
    /// budgets allow.
    #[arg(long)]
    weekly_scrub: bool,
    /// The parent of the temporary data directory.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    directory: PathBuf,
    /// The parent of the temporary bulk disks, if that differs.
    #[arg(long)]
    bulk_directory: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Machine {
    config: StoreConfig,
    disks: Arc<Disks>,
    store: Store,
    writers: Vec<Writer>,
    _directories: [tempfile::TempDir; 2],
}

fn main() {
    let options = Options::parse();
    if options.save_seconds > 0 {
        Machine::new(&options, false).measure_saves("empty store", &options);
    }
    let (mut machine, mut entry_count) = (Machine::new(&options, true), 0);
    for &next_count in &options.entries {
        let (start_time, previous) = (Instant::now(), machine.get_counts());
        machine.disks.is_discarding.store(options.discard, Relaxed);
        machine.run_writers(next_count - entry_count, |writer| writer.save_blob(!options.discard));
        println!("\n{next_count} entries, after {:.0?}", start_time.elapsed());
        machine.print_counts("write", previous, (next_count - entry_count) as f64);
        machine.print_sizes();
        machine.measure_lookups();
        entry_count = next_count;
    }
    if options.replacements > 0 {
        machine.measure_disk_time(entry_count, options.replacements);
    }
    if options.save_seconds > 0 {
        machine.measure_saves("full store", &options);
    }
    machine.measure_restart();
}

impl Machine {
    /// Unless `is_compacting`, the store neither moves blobs nor compacts.
    fn new(options: &Options, is_compacting: bool) -> Self {
        let parents = [&options.directory, options.bulk_directory.as_ref().unwrap_or(&options.directory)];
        let directories = parents.map(|parent| tempfile::tempdir_in(parent.canonicalize().unwrap()).unwrap());
        let mut config = StoreConfig::new(directories[0].path().join("data"), NetworkId([1; 32]), OWNER);
        config.extra_directories =
            (0..options.bulk_disks).map(|index| directories[1].path().join(index.to_string())).collect();
        config.extra_directories.iter().for_each(|path| fs::create_dir(path).unwrap());
        let disks = Disks::new([std::slice::from_ref(&config.directory), &config.extra_directories].concat());
        config.platform = Arc::new(CountedPlatform { inner: NativePlatform, disks: disks.clone() });
        let buckets = Vec::from_iter((0..options.buckets).map(|index| BucketId::derive(&OWNER, index)));
        let write_bytes = measure_write_bytes(&options.directory, options.blob_bytes);
        config.replay_bytes = config.replay_bytes / FULL_WRITE_BYTES * write_bytes;
        // A window holds as many entries of each bucket as at full size.
        config.move_window_bytes =
            config.move_window_bytes / FULL_WRITE_BYTES * write_bytes / 150 * buckets.len() as u64 / 1000;
        (config.segment_bytes, config.zero_fill_bytes) = (options.segment_bytes, 0);
        if !is_compacting {
            (config.move_window_bytes, config.min_deleted_bytes, config.min_garbage_bytes) =
                (1 << 40, 1 << 40, 1 << 40);
        }
        if options.save_seconds == 0 {
            config.background_disk_percent = 100;
        }
        let store = Store::open(config.clone()).unwrap();
        let build_writer = |shard_index| {
            let own_buckets = buckets.iter().filter(|bucket| get_shard_index(bucket, options.shards) == shard_index);
            Writer::new(store.clone(), own_buckets.copied().collect(), options.blob_bytes)
        };
        let writers = (0..options.shards).map(build_writer).collect();
        Self { config, disks, store, writers, _directories: directories }
    }

    /// Calls `run_operation` for all writers together `operation_count` times, and waits for the background work.
    fn run_writers(&mut self, operation_count: u64, run_operation: impl Fn(&mut Writer) + Sync) {
        const STEP_COUNT: u64 = 100;
        let (config, disks, step_count) = (&self.config, &self.disks, operation_count / STEP_COUNT);
        let (store, writer_count, is_done) = (&self.store, self.writers.len() as u64, AtomicBool::new(false));
        let is_move_behind = AtomicBool::new(false);
        let run_steps = |writer: &mut Writer| {
            for _ in 0..step_count / writer_count {
                (0..STEP_COUNT).for_each(|_| run_operation(writer));
                writer.store.request_sync(u64::MAX);
                while !writer.store.has_capacity() || is_move_behind.load(Relaxed) || has_late_flush(store, config) {
                    assert!(writer.store.get_failure().is_none(), "{:?}", writer.store.get_failure());
                    thread::sleep(Duration::from_micros(200));
                }
            }
        };
        thread::scope(|scope| {
            // The load is far above a provider's, so it waits for the background work that a provider's would leave time for.
            scope.spawn(|| {
                while !is_done.load(Relaxed) && !config.extra_directories.is_empty() {
                    is_move_behind.store(count_uncompacted_bytes(config) > config.move_window_bytes * 3, Relaxed);
                    thread::sleep(Duration::from_millis(100));
                }
            });
            scope.spawn(|| {
                while !is_done.load(Relaxed) && !disks.is_discarding.load(Relaxed) {
                    store.update_footers().unwrap().is_none().then(|| thread::sleep(Duration::from_millis(100)));
                }
            });
            let threads = Vec::from_iter(self.writers.iter_mut().map(|writer| scope.spawn(|| run_steps(writer))));
            let results = Vec::from_iter(threads.into_iter().map(|thread| thread.join()));
            is_done.store(true, Relaxed);
            assert!(results.iter().all(Result::is_ok));
        });
        self.store.sync_journal().unwrap();
        if !self.disks.is_discarding.load(Relaxed) {
            self.store.write_footers().unwrap();
        }
        let mut counts = Counts::default();
        while std::mem::replace(&mut counts, self.disks.get_counts(&ALL_KINDS)) != counts {
            thread::sleep(Duration::from_secs(2));
        }
    }

    fn get_counts(&self) -> [Counts; 4] {
        ALL_KINDS.map(|kind| self.disks.get_counts(&[kind]))
    }

    /// Prints the I/O since `previous` for each of `count` operations, and returns the time that each takes of the hard disks.
    fn print_counts(&self, operation: &str, previous: [Counts; 4], count: f64) -> f64 {
        let mut disk_seconds = 0.0;
        for ((kind, current), previous) in ALL_KINDS.into_iter().zip(self.get_counts()).zip(previous) {
            let counts @ Counts { read_count, read_bytes, write_count, written_bytes } = current - previous;
            if counts != Counts::default() {
                let [reads, writes] = [read_count, write_count].map(|value| value / count);
                let [read_bytes, written_bytes] = [read_bytes, written_bytes].map(|value| value / count);
                println!(
                    "  {operation}, {kind:?}: {reads:.3} reads, {read_bytes:.0} B; {writes:.3} writes, {written_bytes:.0} B"
                );
            }
            if matches!(kind, FileKind::Footer | FileKind::Bulk) {
                disk_seconds += counts.get_hard_disk_seconds() / count;
            }
        }
        disk_seconds
    }

    fn print_sizes(&self) {
        let (statistics, disks) = (self.store.get_statistics(), &self.disks);
        let [index, journal, footers, bulk] =
            ALL_KINDS.map(|kind| disks.get_stored_bytes(kind) / statistics.entry_count);
        println!("  bytes per entry: index {index}, journal {journal}, footers {footers}, bulk {bulk}");
        let count_files =
            |roots: &[PathBuf], name| roots.iter().map(|root| list_files(&root.join(name)).count()).sum::<usize>();
        let [tables, segments] = ["index/tables", "journal"].map(|name| count_files(&disks.roots[..1], name));
        let [bulk_segments, footers] = ["bulk", "footers"].map(|name| count_files(&disks.roots, name));
        println!(
            "  files: {tables} tables, {segments} journal segments, {bulk_segments} bulk segments, {footers} footers"
        );
        let index_bytes = disks.get_stored_bytes(FileKind::Index) as f64;
        println!(
            "  index: {:.0} MB in {} runs, written {:.1} times; it shrank by at most {:.2}%; {}",
            index_bytes / 1e6,
            statistics.index_run_count,
            disks.get_counts(&[FileKind::Index]).written_bytes / index_bytes,
            disks.get_merge_bytes() as f64 / index_bytes * 100.0,
            read_memory_use(),
        );
    }

    fn draw_checkpoints(&self) -> Vec<Checkpoint> {
        let buckets = &self.writers[0].buckets;
        let load_checkpoint = || self.store.load_bucket(&buckets[rand::random_range(0..buckets.len())]);
        let checkpoints = std::iter::repeat_with(|| load_checkpoint().unwrap().unwrap().checkpoint);
        checkpoints.filter(|checkpoint| checkpoint.size > 0).take(SAMPLE_COUNT).collect()
    }

    fn measure_lookups(&self) {
        let count_reads = |run_lookup: &dyn Fn(&Store, &Checkpoint)| {
            let (checkpoints, previous) = (self.draw_checkpoints(), self.disks.get_counts(&[FileKind::Index]));
            checkpoints.iter().for_each(|checkpoint| run_lookup(&self.store, checkpoint));
            (self.disks.get_counts(&[FileKind::Index]) - previous).read_count / SAMPLE_COUNT as f64
        };
        let row =
            count_reads(&|store, head| _ = store.get_leaf(&head.bucket, rand::random_range(0..head.size)).unwrap());
        let absent = count_reads(&|store, head| _ = store.find_entry(&head.bucket, &Digest(rand::random())).unwrap());
        let proof = count_reads(&|store, head| {
            prove_inclusion(rand::random_range(0..head.size), head.size, |node| store.get_node(&head.bucket, node))
                .unwrap();
        });
        println!("  index reads: {row:.1} for an entry, {absent:.1} for an absent ID, {proof:.1} for a proof");
    }

    /// Prints the share of each hard disk's time that a full provider's work would take.
    fn measure_disk_time(&mut self, entry_count: u64, replacement_count: u64) {
        let replace_blob = |writer: &mut Writer| {
            writer.save_blob(true);
            writer.delete_blob();
        };
        self.run_writers(entry_count * (replacement_count - 1), replace_blob);
        let previous = self.get_counts();
        self.run_writers(entry_count, replace_blob);
        println!("\n{entry_count} live blobs, replaced {replacement_count} times");
        let write_seconds = self.print_counts("write and deletion", previous, entry_count as f64);
        self.print_sizes();

        let previous = self.get_counts();
        scrub_store(&self.store, &self.config, &AtomicBool::new(false));
        let scrub_seconds = self.print_counts("scrub of a live blob", previous, entry_count as f64);

        let (checkpoints, previous) = (self.draw_checkpoints(), self.get_counts());
        for head in &checkpoints {
            let sequence = self.store.find_entry_at_offset(head, rand::random_range(0..head.byte_count)).unwrap();
            self.store.read_entries(&head.bucket, sequence..sequence + 1, 1).unwrap();
        }
        // Most samples of this store hit a deleted blob, so the time is that of a live one: an opening and a read.
        self.print_counts("audit sample", previous, SAMPLE_COUNT as f64);
        let audit_seconds = Counts { read_count: 2.0, read_bytes: 30e3, ..Counts::default() }.get_hard_disk_seconds();

        let (previous, mut live_count) = (self.get_counts(), 0);
        for head in &checkpoints {
            let mut sequence = 0;
            while sequence < head.size {
                let entries = self.store.read_entries(&head.bucket, sequence..head.size, 8 << 20).unwrap();
                live_count += entries.iter().filter(|stored| stored.entry.blob.len() >= 128).count();
                sequence += entries.len() as u64;
            }
        }
        let copy_seconds = self.print_counts("copy of a live blob", previous, live_count as f64);
        let moved_rate = FULL_ENTRY_COUNT / 100.0 / DAY_SECONDS;
        let [writes, scrub, audits, moves] = [
            write_seconds * WRITES_PER_SECOND as f64,
            scrub_seconds * FULL_ENTRY_COUNT / (7.0 * DAY_SECONDS),
            audit_seconds * AUDITS_PER_SECOND,
            // A blob that leaves is read and released, and another one arrives.
            (copy_seconds + write_seconds) * moved_rate,
        ]
        .map(|seconds| seconds / FULL_DISK_COUNT * 100.0);
        println!(
            "  extrapolated use of each hard disk, valid for blobs of 30 KB: {:.1}% (writes and deletions {writes:.1}, scrub \
             {scrub:.1}, audits {audits:.1}, migrations {moves:.1})",
            writes + scrub + audits + moves
        );
    }

    fn measure_saves(&mut self, name: &str, options: &Options) {
        let duration = Duration::from_secs(options.save_seconds);
        let (store, config, is_done, previous) = (&self.store, &self.config, AtomicBool::new(false), self.get_counts());
        let latencies = thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    store.update_footers().unwrap().is_none().then(|| thread::sleep(Duration::from_secs(1)));
                }
            });
            let is_full = store.get_statistics().entry_count > 0;
            if is_full && options.weekly_scrub {
                let (mut cursor, is_done) = (ScrubCursor::default(), &is_done);
                let scrub_journal = move || store.scrub_entries(&mut cursor, 8 << 20).unwrap();
                scope.spawn(move || scrub_weekly(FULL_SCRUB_BYTES[0], is_done, scrub_journal));
                for disk_index in 0..config.extra_directories.len() {
                    let scrub_disk = move || store.scrub_blobs(disk_index).unwrap();
                    scope.spawn(move || scrub_weekly(FULL_SCRUB_BYTES[1], is_done, scrub_disk));
                }
            } else if is_full {
                scope.spawn(|| {
                    while !is_done.load(Relaxed) {
                        scrub_store(store, config, &is_done);
                    }
                });
            }
            let latencies = self.writers[0].measure_saves(duration);
            is_done.store(true, Relaxed);
            latencies
        });
        println!();
        for (part, latencies) in ["saves", "calls", "syncs"].into_iter().zip(latencies) {
            let [median, p99, p999] = [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000]);
            println!("{part} in the {name}: p50 {median:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}");
        }
        self.print_counts("second", previous, duration.as_secs_f64());
    }

    fn measure_restart(mut self) {
        // A start replays the journal since the last flush.
        self.disks.is_discarding.store(false, Relaxed);
        let tail_end = self.store.get_statistics().journal_bytes + 3 * self.config.replay_bytes;
        while self.store.get_statistics().journal_bytes < tail_end {
            (0..100).for_each(|_| self.writers[0].save_blob(false));
            self.store.sync_journal().unwrap();
        }
        let entry_count = self.store.get_statistics().entry_count;
        self.store.close();
        let (start_time, previous) = (Instant::now(), self.get_counts());
        let store = Store::open(self.config.clone()).unwrap();
        println!("\nrestart: {:.2?}; {}", start_time.elapsed(), read_memory_use());
        self.print_counts("restart", previous, 1.0);
        assert_eq!((store.get_statistics().entry_count, store.has_lost_state()), (entry_count, false));
    }
}

/// Returns the bytes that one write adds to the journal.
fn measure_write_bytes(parent: &Path, blob_bytes: usize) -> u64 {
    let directory = tempfile::tempdir_in(parent).unwrap();
    let store = Store::open(StoreConfig::new(directory.path(), NetworkId([1; 32]), OWNER)).unwrap();
    let mut writer = Writer::new(store, vec![BucketId::derive(&OWNER, 0)], blob_bytes);
    let previous_bytes = writer.store.get_statistics().journal_bytes;
    (0..256).for_each(|_| writer.save_blob(false));
    (writer.store.get_statistics().journal_bytes - previous_bytes) / 256
}

/// Returns true if more writes would make the next flush larger than a provider's.
fn has_late_flush(store: &Store, config: &StoreConfig) -> bool {
    store.get_statistics().unflushed_journal_bytes > config.replay_bytes / 8 * 9
}

fn count_uncompacted_bytes(config: &StoreConfig) -> u64 {
    let files = list_files(&config.directory.join("journal"));
    let segments = files.filter(|file| file.path().extension().is_some_and(|extension| extension == "segment"));
    segments.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

fn list_files(directory: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten()
}

/// Makes one pass as fast as the disks' budgets allow, unless `is_done` is set earlier.
fn scrub_store(store: &Store, config: &StoreConfig, is_done: &AtomicBool) {
    let mut cursor = ScrubCursor::default();
    while !is_done.load(Relaxed) && !store.scrub_entries(&mut cursor, 8 << 20).unwrap().is_pass_complete {}
    while !is_done.load(Relaxed) && store.update_footers().unwrap().is_some() {}
    for disk_index in 0..config.extra_directories.len() {
        while !is_done.load(Relaxed) && !store.scrub_blobs(disk_index).unwrap().is_pass_complete {}
    }
}

/// Repeats `run_step` at the rate that reads `pass_bytes` in a week, until `is_done` is set.
fn scrub_weekly(pass_bytes: f64, is_done: &AtomicBool, mut run_step: impl FnMut() -> ScrubStep) {
    let (start_time, mut byte_count) = (Instant::now(), 0);
    while !is_done.load(Relaxed) {
        if byte_count as f64 <= pass_bytes * start_time.elapsed().as_secs_f64() / (7.0 * DAY_SECONDS) {
            let step = run_step();
            byte_count += step.byte_count + step.index_bytes;
        }
        thread::sleep(Duration::from_millis(100));
    }
}

fn read_memory_use() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let lines = status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"));
    lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" ")
}
