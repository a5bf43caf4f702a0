//! Prototypes of two layouts for 12 hard disks, on simulated disks. See `journal/store-layout.md`.
//!
//! Blobs have their real size. Buckets, segments and the staging window are 1/100 of the real ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::*;
use bucketlog_protocol::storage::{BucketInfo, BucketUpdate, NewEntries};
use bucketlog_protocol::{LogReader, Pending, Storage};
use bucketlog_store::platform::{Caching, Directory, Platform, SimulatedPlatform};
use bucketlog_store::{BackgroundTask, Store, StoreConfig};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const OWNER: PublicKey = PublicKey([2; 32]);
const DISKS: [&str; 12] = ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11"];
const BUCKET_COUNT: usize = 1500;
const ENTRY_COUNT: usize = 132_000;
const BLOB_BYTES: usize = 30_000;
const SEGMENT_BYTES: usize = 10 << 20;
/// A round's update with its signed checkpoint, which moves to the bulk disk with its entry.
const UPDATE_BYTES: usize = 700;
const WRITE_INTERVAL_MS: f64 = 0.5;
const SEEK_MS: f64 = 6.7;
const SYNC_MS: f64 = 8.3;
const BYTES_PER_MS: f64 = 200_000.0;

fn get_bucket(index: usize) -> BucketId {
    BucketId::derive(&OWNER, index as u32)
}

fn is_released(index: usize) -> bool {
    blake3::hash(&index.to_le_bytes()).as_bytes()[0] < 77
}

/// Prints the hard disks' work in `run_phase`, for each of the units that it returns.
fn measure_phase(platform: &SimulatedPlatform, name: &str, run_phase: impl FnOnce() -> f64) {
    let sum_counts = || {
        let counts = DISKS.map(|name| platform.get_counts(name));
        let rows = counts.map(|counts| {
            [counts.read_count, counts.write_count, counts.sync_count, counts.read_bytes + counts.written_bytes]
        });
        [0, 1, 2, 3].map(|index| rows.iter().map(|row| row[index] as f64).sum::<f64>())
    };
    let (before, unit_count) = (sum_counts(), run_phase());
    let after = sum_counts();
    let [reads, writes, syncs, bytes] = [0, 1, 2, 3].map(|index| (after[index] - before[index]) / unit_count);
    // A write and its sync share one positioning.
    let time_ms = reads * SEEK_MS + writes.max(syncs) * SYNC_MS + bytes / BYTES_PER_MS;
    println!(
        "  {name}: {reads:.3} reads, {writes:.3} writes, {syncs:.3} syncs, {:.1} KB, {time_ms:.3} ms",
        bytes / 1e3
    );
}

fn open_store(platform: &SimulatedPlatform, disk: &str) -> Store {
    let config = StoreConfig::new(format!("/{disk}"), NetworkId([1; 32]), OWNER);
    let (segment_bytes, platform) = (SEGMENT_BYTES as u64, Arc::new(platform.clone()));
    Store::open(StoreConfig { segment_bytes, platform, zero_fill_bytes: 0, memtable_bytes: 1 << 20, ..config }).unwrap()
}

fn create_bucket(store: &mut Store, bucket: BucketId) {
    let info = &BucketInfo::new(BucketRecord { bucket, owner: OWNER, epoch: 0, primaries: Primaries([OWNER; 3]) }, 1);
    let (previous_end, previous_checkpoint) = (&LogPosition::default(), &Checkpoint::initial(bucket));
    let (entries, checkpoint, pending) = (NewEntries::None, None, None);
    let update = BucketUpdate {
        info,
        is_info_changed: true,
        previous_end,
        previous_checkpoint,
        entries,
        staged_hashes: &[],
        checkpoint,
        pending,
    };
    store.write_update(update).unwrap();
}

/// Stages an entry, and stores a vote and a checkpoint.
fn save_entry(store: &mut Store, bucket: BucketId, time_us: u64, blob: &Bytes) {
    let state = store.load_bucket(&bucket).unwrap().unwrap();
    let inclusion = InclusionPath { index: 0, size: 16, path: [Digest([7; 32]); 4].into() };
    let entry = Entry::new(bucket, EntryKind::Blob, WriteId::from_time(time_us, [0; 5]), OWNER, blob.clone()).unwrap();
    let signature = Signature([5; 64]);
    let entries = [SignedEntry { entry, signature: WriterSignature { inclusion: inclusion.clone(), signature } }];
    let staged = store.stage_entries(&bucket, &entries).unwrap();
    store
        .write_update(BucketUpdate { pending: Some(&Pending::from_staged(vec![staged])), ..state.to_update() })
        .unwrap();
    let position = BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 };
    let signature = StatementSignature { signer: OWNER, position, inclusion, signature };
    let checkpoint =
        Checkpoint { round: state.checkpoint.round + 1, size: state.checkpoint.size + 1, ..state.checkpoint };
    let signed = SignedCheckpoint { checkpoint, signatures: [signature.clone(), signature], lock_key: None };
    let entries = NewEntries::Staged(staged, &entries);
    store.write_update(BucketUpdate { entries, checkpoint: Some(&signed), ..state.to_update() }).unwrap();
}

fn run_index_tasks(store: &Store) {
    for task in [BackgroundTask::FlushIndex, BackgroundTask::MergeFirstTier, BackgroundTask::MergeLaterTiers] {
        store.run_task(task).unwrap();
    }
}

/// Today's store, once on each hard disk.
fn run_independent_stores(trace: &[usize]) {
    println!("one store per disk");
    let (platform, blob) = (SimulatedPlatform::new(0, &DISKS), Bytes::from(vec![1; BLOB_BYTES]));
    let mut stores = DISKS.map(|disk| open_store(&platform, disk));
    (0..BUCKET_COUNT).for_each(|index| create_bucket(&mut stores[index % 12], get_bucket(index)));
    measure_phase(&platform, "write", || {
        // A sync starts when its disk is idle, and covers the writes that have arrived. Only votes request one.
        let (mut sync_starts, mut latencies) = ([f64::MIN; 12], Vec::new());
        for (step, &index) in trace.iter().enumerate() {
            let (now_ms, store, sync_start) =
                (step as f64 * WRITE_INTERVAL_MS, &mut stores[index % 12], &mut sync_starts[index % 12]);
            if *sync_start <= now_ms {
                let transfer_ms = store.get_statistics().unsynced_bytes as f64 / BYTES_PER_MS;
                store.sync_journal().unwrap();
                run_index_tasks(store);
                *sync_start = now_ms.max(*sync_start + SYNC_MS + transfer_ms);
            }
            save_entry(store, get_bucket(index), step as u64 + 1, &blob);
            latencies.push(*sync_start + SYNC_MS - now_ms);
            platform.advance_time(Duration::from_micros(500));
        }
        latencies.sort_by(f64::total_cmp);
        println!(
            "  wait for one sync: p50 {:.1} ms, p99 {:.1} ms",
            latencies[latencies.len() / 2],
            latencies[latencies.len() * 99 / 100]
        );
        trace.len() as f64
    });
    drop(stores);
    let mut stores = DISKS.map(|disk| open_store(&platform, disk));
    measure_phase(&platform, "copy of a bucket, per entry", || {
        for index in 0..BUCKET_COUNT {
            let (store, bucket, mut start) = (&stores[index % 12], get_bucket(index), 0);
            let size = store.load_bucket(&bucket).unwrap().unwrap().checkpoint.size;
            while start < size {
                start += store.read_entries(&bucket, start..size, 4 << 20).unwrap().len() as u64;
            }
        }
        trace.len() as f64
    });
    measure_phase(&platform, "scrub, per entry", || {
        for store in &stores {
            assert!(store.scrub_entries(&mut Default::default(), u64::MAX).unwrap().is_pass_complete);
            store.compact_journal().unwrap();
        }
        trace.len() as f64
    });
    measure_phase(&platform, "release of 30% of the buckets, per freed entry", || {
        let count_bytes =
            |stores: &[Store]| stores.iter().map(|store| store.get_statistics().journal_file_bytes).sum::<u64>();
        let previous_bytes = count_bytes(&stores);
        for index in (0..BUCKET_COUNT).filter(|index| is_released(*index)) {
            let info = stores[index % 12].load_bucket(&get_bucket(index)).unwrap().unwrap().info;
            stores[index % 12].delete_log(&info).unwrap();
        }
        stores.iter().for_each(|store| store.finish_tasks().unwrap());
        (previous_bytes - count_bytes(&stores)) as f64 / BLOB_BYTES as f64
    });
}

/// One bucket's consecutive entries in a segment: the bucket, the first sequence number, the offset, and each entry's ID and length.
type Extent = (u32, u64, u32, Vec<(Digest, u32)>);

struct BulkDisks {
    directories: Vec<Arc<dyn Directory>>,
    /// By disk and file name.
    segments: BTreeMap<(usize, String), Vec<Extent>>,
    next_id: usize,
}

impl BulkDisks {
    /// Writes the footer, the records, the footer again, and one block with its length at each end.
    fn write_segment(&mut self, disk: usize, records: Vec<(u32, u64, Digest, Vec<u8>)>) {
        let (mut body, mut extents) = (Vec::new(), Vec::<Extent>::new());
        for (bucket, sequence, id, bytes) in records {
            if extents.last().is_none_or(|extent| extent.0 != bucket) {
                extents.push((bucket, sequence, body.len() as u32, Vec::new()));
            }
            extents.last_mut().unwrap().3.push((id, bytes.len() as u32));
            body.extend(bytes);
        }
        // A real extent also names its bucket's ID, its update's offset and its info's.
        let mut footer = add_checksum([encode(&extents), vec![0; 48 * extents.len()]].concat());
        let mut summary = add_checksum(encode(&(footer.len() as u32)));
        footer.resize(footer.len().next_multiple_of(4096), 0);
        summary.resize(4096, 0);
        body.resize(body.len().next_multiple_of(4096), 0);
        extents.iter_mut().for_each(|extent| extent.2 += 4096 + footer.len() as u32);
        let name = self.next_id.to_string();
        self.next_id += 1;
        let mut file = self.directories[disk].create_file(&name, Caching::Direct).unwrap();
        file.write_at(&[&summary[..], &footer, &body, &footer, &summary].concat(), 0).unwrap();
        file.sync().and_then(|()| self.directories[disk].sync()).unwrap();
        self.segments.insert((disk, name), extents);
    }

    fn read_bytes(&self, (disk, name): &(usize, String), offset: u32, length: Option<u32>) -> Vec<u8> {
        let file = self.directories[*disk].open_reader(name, Caching::Direct).unwrap();
        let length = length.map_or(file.get_length().unwrap(), u64::from);
        file.read_uncached(offset.into(), length as usize).unwrap().to_vec()
    }
}

fn add_checksum(bytes: Vec<u8>) -> Vec<u8> {
    [&crc32fast::hash(&bytes).to_le_bytes()[..], &bytes].concat()
}

fn verify_checksum(bytes: &[u8]) -> Option<&[u8]> {
    bytes
        .split_first_chunk()
        .filter(|(checksum, body)| crc32fast::hash(body).to_le_bytes() == **checksum)
        .map(|(_, body)| body)
}

fn get_extent_bytes(extent: &Extent) -> u32 {
    extent.3.iter().map(|(_, length)| length).sum()
}

/// Returns the buckets of the damaged records in `file`, or `None` if it has no intact footer.
fn scrub_segment(file: &[u8]) -> Option<BTreeSet<u32>> {
    let summary = [0, file.len() - 4096].into_iter().find_map(|offset| verify_checksum(&file[offset..][..8]))?;
    let length = decode::<u32>(summary).ok()? as usize;
    let offsets = [4096, file.len() - 4096 - length.next_multiple_of(4096)];
    let mut footer = offsets.into_iter().find_map(|offset| verify_checksum(&file[offset..][..length]))?;
    let (mut buckets, mut offset) = (BTreeSet::new(), 4096 + length.next_multiple_of(4096));
    for (bucket, _, _, entries) in <Vec<Extent> as borsh::BorshDeserialize>::deserialize(&mut footer).ok()? {
        for (_, length) in entries {
            buckets.extend(verify_checksum(&file[offset..][..length as usize]).is_none().then_some(bucket));
            offset += length as usize;
        }
    }
    Some(buckets)
}

/// Moves each `window_length` entries from the fast disk's store to the bulk disks, sorted by bucket.
fn run_bulk_disks(fast: &Store, trace: &[usize], window_length: usize) {
    println!("fast and bulk disks, window of {} GB", window_length * BLOB_BYTES * 100 / 1_000_000_000);
    let platform = SimulatedPlatform::new(0, &DISKS);
    let directories = DISKS.iter().map(|name| platform.open_directory(format!("/{name}").as_ref()).unwrap()).collect();
    let (mut bulk, mut sizes) =
        (BulkDisks { directories, segments: BTreeMap::new(), next_id: 0 }, vec![0; BUCKET_COUNT]);
    measure_phase(&platform, "write", || {
        for window in trace.chunks(window_length) {
            let mut indexes = window.to_vec();
            indexes.sort();
            for indexes in indexes.chunks(SEGMENT_BYTES / BLOB_BYTES + 1) {
                let mut read_record = |&index: &usize| {
                    sizes[index] += 1;
                    let entry = fast
                        .read_entries(&get_bucket(index), sizes[index] - 1..sizes[index], 0)
                        .unwrap()
                        .remove(0)
                        .entry;
                    (
                        index as u32,
                        sizes[index] - 1,
                        entry.header.id(),
                        add_checksum([encode(&entry), vec![1; UPDATE_BYTES]].concat()),
                    )
                };
                bulk.write_segment(bulk.next_id % 12, indexes.iter().map(&mut read_record).collect());
            }
        }
        trace.len() as f64
    });
    measure_phase(&platform, "copy of a bucket, per entry", || {
        for (key, extents) in &bulk.segments {
            extents.iter().for_each(|extent| _ = bulk.read_bytes(key, extent.2, Some(get_extent_bytes(extent))));
        }
        trace.len() as f64
    });
    measure_phase(&platform, "scrub, per entry", || {
        bulk.segments.keys().for_each(|key| assert!(scrub_segment(&bulk.read_bytes(key, 0, None)).unwrap().is_empty()));
        trace.len() as f64
    });
    let (mut footer_bytes, mut total_bytes, mut lost_bytes, mut copied_bytes) = (0, 0, 0, 0);
    for ((disk, name), extents) in &bulk.segments {
        let file_bytes = bulk.directories[*disk].get_file_length(name).unwrap();
        (footer_bytes, total_bytes) = (footer_bytes + u64::from(extents[0].2), total_bytes + file_bytes);
        if *disk == 0 {
            (lost_bytes, copied_bytes) =
                (lost_bytes + file_bytes, copied_bytes + u64::from(extents.iter().map(get_extent_bytes).sum::<u32>()));
        }
    }
    println!("  one footer and summary: {:.2}% of the bytes", 100.0 * footer_bytes as f64 / total_bytes as f64);
    println!("  lost disk: {:.3} bytes to copy per lost byte", copied_bytes as f64 / lost_bytes as f64);
    let (key, extents) = bulk.segments.iter().next().unwrap();
    let (mut file, mut failure_count) = (bulk.read_bytes(key, 0, None), 0);
    for start in (0..file.len()).step_by(4096) {
        let sector = file[start..][..4096].to_vec();
        file[start..][..4096].fill(0);
        let overlaps = |extent: &&Extent| {
            (extent.2 as usize) < start + 4096 && start < (extent.2 + get_extent_bytes(extent)) as usize
        };
        let expected = BTreeSet::from_iter(extents.iter().filter(overlaps).map(|extent| extent.0));
        failure_count += u32::from(scrub_segment(&file) != Some(expected));
        file[start..][..4096].copy_from_slice(&sector);
    }
    println!(
        "  each of {} sectors zeroed: {failure_count} without a footer or with other damaged buckets than expected",
        file.len() / 4096
    );
    measure_phase(&platform, "release of 30% of the buckets, per freed entry", || {
        let mut freed_count = 0;
        for (key, extents) in bulk.segments.clone() {
            let (dead, live): (Vec<_>, Vec<_>) = extents.iter().partition(|extent| is_released(extent.0 as usize));
            let count_entries = |extents: &[&Extent]| extents.iter().map(|extent| extent.3.len()).sum::<usize>();
            if count_entries(&dead) * 4 < count_entries(&live) {
                continue;
            }
            freed_count += count_entries(&dead);
            if !live.is_empty() {
                let (file, mut records) = (bulk.read_bytes(&key, 0, None), Vec::new());
                for (bucket, first_sequence, offset, entries) in live {
                    let mut rest = &file[*offset as usize..];
                    for (sequence, (id, length)) in (*first_sequence..).zip(entries) {
                        records.push((*bucket, sequence, *id, rest.split_off(..*length as usize).unwrap().to_vec()));
                    }
                }
                bulk.write_segment(key.0, records);
            }
            bulk.directories[key.0].remove_file(&key.1).unwrap();
        }
        freed_count as f64
    });
}

fn main() {
    let exponent: f64 = std::env::args().nth(1).expect("the Zipf exponent; 0 is uniform").parse().unwrap();
    let mut sum = 0.0;
    let sums = Vec::from_iter((1..=BUCKET_COUNT).map(|rank| (sum += (rank as f64).powf(-exponent), sum).1));
    let mut random = StdRng::seed_from_u64(0);
    let draw_bucket = |_| {
        let value = random.random_range(0.0..sum);
        sums.partition_point(|sum| *sum < value)
    };
    let trace = Vec::from_iter((0..ENTRY_COUNT).map(draw_bucket));
    run_independent_stores(&trace);

    let (mut fast, blob) =
        (open_store(&SimulatedPlatform::new(0, &["fast"]), "fast"), Bytes::from(vec![1; BLOB_BYTES]));
    (0..BUCKET_COUNT).for_each(|index| create_bucket(&mut fast, get_bucket(index)));
    for (step, &index) in trace.iter().enumerate() {
        save_entry(&mut fast, get_bucket(index), step as u64 + 1, &blob);
        if step % 16 == 15 {
            fast.sync_journal().unwrap();
            run_index_tasks(&fast);
        }
    }
    [350, 11_000, 66_000].into_iter().for_each(|window_length| run_bulk_disks(&fast, &trace, window_length));
}
