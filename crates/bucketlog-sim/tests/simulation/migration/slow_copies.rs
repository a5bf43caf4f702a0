//! Copies over a link of limited bandwidth.

use bucketlog_proof::{Entry, EntryKind, SignedEntry, WindowConfig, WriteId};
use bucketlog_protocol::api::MAX_RANGE_BYTES;
use bucketlog_sim::Cluster;
use bucketlog_sim::downlink::Downlink;
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use super::*;

/// Buckets of equal size on `X`, `A` and `B`.
struct SlowCopy {
    cluster: Cluster,
    destination: usize,
    entry_count: usize,
    total_bytes: u64,
}

impl SlowCopy {
    fn new(destination: usize, bucket_count: usize, entry_count: usize, blob_bytes: usize) -> Self {
        let topology = Topology::new(4, &vec![[X, A, B]; bucket_count], WindowConfig::default());
        let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(0));
        let topology = cluster.env.topology.clone();
        let (key, blob) = (&topology.owner_key, vec![7; blob_bytes].into());
        for index in 0..entry_count as u8 {
            for layout in &topology.buckets {
                let (write_id, blob) = (WriteId([index; 16]), Clone::clone(&blob));
                let entry = Entry::new(layout.id, EntryKind::Blob, write_id, key.public_key(), blob).unwrap();
                cluster.env.checker.record_issued_entry(&entry);
                let signed = SignedEntry::sign_entries(vec![entry], key, &topology.network).remove(0);
                cluster.start_write(signed, WriteOptions::default());
                cluster.run_for(EXCHANGE_US);
            }
        }
        cluster.run_for(2 * SECOND_US);
        Self { cluster, destination, entry_count, total_bytes: (bucket_count * entry_count * blob_bytes) as u64 }
    }

    fn get_downlink(&mut self) -> &mut Option<Downlink> {
        &mut self.cluster.providers[self.destination].process.as_mut().unwrap().downlink
    }

    fn lose_disk(&mut self) {
        self.cluster.replace_disk(self.destination, Default::default(), true);
        self.cluster.power_on(self.destination);
    }

    fn request_migrations(&mut self) {
        for layout in &self.cluster.env.topology.clone().buckets {
            self.cluster.request_migration(layout.id, [C, A, B]).unwrap();
        }
    }

    fn count_finished_buckets(&self) -> usize {
        let Self { cluster, destination, .. } = self;
        let is_finished = |bucket: &_| {
            cluster.env.checker.list_members(bucket).contains(destination)
                && cluster.count_stored_entries(*destination, bucket) >= self.entry_count
        };
        cluster.env.topology.buckets.iter().map(|layout| layout.id).filter(is_finished).count()
    }

    /// Requires that every copy ends within `max_seconds`. Each bucket takes a write per second if `has_writes`.
    fn finish_copies(&mut self, max_seconds: u64, has_writes: bool) {
        let topology = self.cluster.env.topology.clone();
        for _ in 0..max_seconds {
            for layout in topology.buckets.iter().filter(|_| has_writes) {
                let entry = self.cluster.create_entry(layout.id);
                self.cluster.start_write(entry, WriteOptions::default());
            }
            self.cluster.run_for(SECOND_US);
            if self.count_finished_buckets() == topology.buckets.len() {
                return;
            }
        }
        panic!("{} copies have ended after {max_seconds} s", self.count_finished_buckets());
    }

    /// Allows a tenth more bytes than the logs have, and a range from each of two sources that are not measured yet.
    fn check_copies(&mut self, bytes_per_second: u64, has_writes: bool) {
        *self.get_downlink() = Some(Downlink::new(bytes_per_second));
        let max_bytes = (self.total_bytes + 2 * MAX_RANGE_BYTES as u64) * 11 / 10;
        self.finish_copies(max_bytes * 5 / 4 / bytes_per_second + 5, has_writes);
        let received_bytes = self.get_downlink().as_ref().unwrap().received_bytes;
        assert!(received_bytes <= max_bytes, "received {received_bytes} bytes for {}", self.total_bytes);
    }
}

#[test]
fn migration_ends_at_the_rate_of_its_link() {
    for bytes_per_second in [2_000_000, 300_000, 20_000] {
        let mut copy = SlowCopy::new(C, 1, 64, 256 << 10);
        copy.request_migrations();
        copy.check_copies(bytes_per_second, true);
    }
}

#[test]
fn concurrent_migrations_share_a_link() {
    for (bucket_count, entry_count, bytes_per_second) in [(20, 12, 2_500_000), (20, 12, 150_000), (100, 1, 200_000)] {
        let mut copy = SlowCopy::new(C, bucket_count, entry_count, 256 << 10);
        copy.request_migrations();
        copy.check_copies(bytes_per_second, false);
    }
}

#[test]
fn disk_recovery_ends_at_the_rate_of_its_link() {
    for (bucket_count, bytes_per_second) in [(24, 1_250_000), (8, 100_000), (1, 50_000)] {
        for has_writes in [false, true] {
            let mut copy = SlowCopy::new(B, bucket_count, 16, 256 << 10);
            copy.lose_disk();
            copy.check_copies(bytes_per_second, has_writes);
        }
    }
}

#[test]
fn concurrent_repairs_end_although_they_outlast_their_timeouts() {
    let mut copy = SlowCopy::new(C, 20, 12, 256 << 10);
    copy.cluster.set_repair_delay(6_000);
    copy.cluster.cut_power(X);
    *copy.get_downlink() = Some(Downlink::new(300_000));
    // A timeout discards the unfinished copies.
    copy.finish_copies(copy.total_bytes / 300_000 * 3 / 2, false);
}

#[test]
fn source_that_sends_slowly_does_not_set_the_rate() {
    for (slow_source, slow_rate) in [X, A, B].into_iter().flat_map(|index| [(index, 1_000), (index, 250_000)]) {
        let mut copy = SlowCopy::new(C, 1, 128, 256 << 10);
        let peer = copy.cluster.env.topology.get_provider_id(slow_source);
        copy.get_downlink().insert(Downlink::new(100_000_000)).source_bytes_per_second.insert(peer, slow_rate);
        copy.request_migrations();
        copy.finish_copies(15, false);
    }
}

#[test]
fn source_that_sends_slowly_delays_waiting_writes_no_longer_than_a_silent_one() {
    for slow_source in [X, A] {
        let mut copy = SlowCopy::new(B, 1, 1, 256 << 10);
        copy.lose_disk();
        let peer = copy.cluster.env.topology.get_provider_id(slow_source);
        copy.get_downlink().insert(Downlink::new(100_000_000)).source_bytes_per_second.insert(peer, 5_000);
        copy.finish_copies(4, true);
    }
}
