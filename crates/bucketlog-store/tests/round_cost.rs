//! The cost of uncontested writes in three `ShardGroup`s and their stores, which one thread drives without sockets.
//!
//! `journal/round-cost.md` has the command for the measurement, and its results.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::time::Duration;

use borsh::BorshDeserialize;
use bucketlog_proof::authenticator::{WriterKey, WriterSecret};
use bucketlog_proof::market::{AgreementRecord, Limits};
use bucketlog_proof::*;
use bucketlog_protocol::api::AppendReply;
use bucketlog_protocol::feed::{FeedStep, plan_steps};
use bucketlog_protocol::leader::rank_primaries;
use bucketlog_protocol::{Identity, Input, Message, Now, Output, RequestToken, Shard, ShardConfig, ShardGroup};
use bucketlog_store::{Store, StoreConfig};
use mimalloc::MiMalloc;
use nix::time::{ClockId, clock_gettime};

const NETWORK: NetworkId = NetworkId([1; 32]);
const START_UNIX_MS: u64 = 1_800_000_000_000;
const STEP_US: u64 = 2_000;
/// A write takes three steps, so about 600 are in flight.
const WRITES_PER_STEP: usize = 200;
const BLOB_BYTES: usize = 4096;

thread_local! {
    static ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Counts each thread's allocations and reallocations.
struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[expect(unsafe_code, reason = "an allocator has no safe interface")]
// SAFETY: Each method passes its arguments on to `MiMalloc`, and the counter does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}

/// What the driving thread has spent. The stores' own threads are not counted.
#[derive(Default)]
struct Cost {
    allocation_count: u64,
    cpu_time: Duration,
}

impl Cost {
    fn measure_call(&mut self, call: impl FnOnce()) {
        let get_cpu_time = || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap());
        let (first_count, first_time) = (ALLOCATION_COUNT.get(), get_cpu_time());
        call();
        self.allocation_count += ALLOCATION_COUNT.get() - first_count;
        self.cpu_time += get_cpu_time() - first_time;
    }
}

struct Provider {
    group: ShardGroup<Store>,
    /// The encoded messages of the next step, each after its sender.
    inbox: Vec<u8>,
}

struct Cluster {
    providers: [Provider; 3],
    primaries: Primaries,
    /// Each owns one bucket, and has its keys for the primaries.
    writers: Vec<(SigningKey, [WriterKey; 3])>,
    now: Now,
    sent_count: usize,
    saved_count: usize,
    step_cost: Cost,
    /// That of encoding, decoding and dropping messages and replies.
    message_cost: Cost,
    _directory: tempfile::TempDir,
}

impl Cluster {
    fn new(bucket_count: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let keys = [1, 2, 3].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let primaries = Primaries(keys.each_ref().map(SigningKey::public_key));
        let secrets = keys.each_ref().map(|key| WriterSecret::derive(key, &NETWORK));
        let writers = Vec::from_iter((0..bucket_count).map(|index| {
            let key = SigningKey::from_seed(blake3::hash(&index.to_le_bytes()).as_bytes());
            let writer_keys = secrets.map(|secret| secret.derive_writer_key(&key.public_key()));
            (key, writer_keys)
        }));
        let providers = keys.map(|key| {
            let id = key.public_key();
            let store = Store::open(StoreConfig::new(directory.path().join(id.to_string()), NETWORK, id)).unwrap();
            let identity = Identity { key, network: NETWORK, incarnation: 1, boot_id: 1, losses: Default::default() };
            let mut shard = Shard::new(ShardConfig::default(), identity, store);
            let inputs = shard.inputs_mut();
            inputs.push(Input::LedgerLink { is_connected: true });
            inputs.push(Input::LedgerTime { time_ms: START_UNIX_MS });
            for peer in primaries.0 {
                let (address, status) = (String::new(), ProviderStatus::Active);
                let record = ProviderRecord { provider: peer, operator: peer, address, incarnation: 1, status };
                inputs.push(Input::Provider(record));
                if peer != id {
                    let secret = std::array::from_fn(|index| peer.0[index] ^ id.0[index]);
                    inputs.extend([Input::LinkSecret { peer, secret }, Input::PeerLink { peer, is_connected: true }]);
                }
            }
            inputs.extend(list_creation_inputs(writers.iter().map(|(key, _)| key.public_key()), primaries));
            Provider { group: shard.into(), inbox: Vec::new() }
        });
        let mut cluster = Self {
            providers,
            primaries,
            writers,
            now: Now { monotonic_us: 0, unix_ms: START_UNIX_MS },
            sent_count: 0,
            saved_count: 0,
            step_cost: Cost::default(),
            message_cost: Cost::default(),
            _directory: directory,
        };
        cluster.run_step();
        cluster
    }

    /// Saves `write_count` writes, which visit the buckets in turn, and replaces the costs with theirs.
    fn save_writes(&mut self, write_count: usize) {
        (self.step_cost, self.message_cost) = Default::default();
        for _ in 0..write_count / WRITES_PER_STEP {
            (0..WRITES_PER_STEP).for_each(|_| self.send_write());
            self.run_step();
        }
        // The followers' checkpoints may be delayed.
        (0..100_000 / STEP_US).for_each(|_| self.run_step());
        assert_eq!(self.saved_count, self.sent_count);
        for provider in &self.providers {
            assert_eq!(provider.group.get_statistics().committed_entry_count, self.sent_count as u64);
        }
    }

    /// Returns the mean of the bytes that were appended to each journal.
    fn count_journal_bytes(&self) -> usize {
        let stores = self.providers.iter().map(|provider| provider.group.shards[0].storage());
        stores.map(|store| store.get_statistics().journal_bytes as usize).sum::<usize>() / self.providers.len()
    }

    fn send_write(&mut self) {
        let (key, writer_keys) = &self.writers[self.sent_count % self.writers.len()];
        let bucket = BucketId::derive(&key.public_key(), 0);
        let write_id = WriteId::from_time(START_UNIX_MS * 1000 + self.sent_count as u64, [0; 5]);
        let entry = Entry::new(bucket, EntryKind::Blob, write_id, key.public_key(), vec![7; BLOB_BYTES].into());
        let entry = SignedEntry::sign_entries(vec![entry.unwrap()], key, &NETWORK).remove(0);
        let id = entry.entry.header.id();
        let authenticators = writer_keys.map(|writer_key| writer_key.authenticate_entry(&id, &entry.signature));
        let token = RequestToken { connection_id: 0, request_id: self.sent_count as u64 };
        let leader = rank_primaries(&WindowConfig::default(), &bucket, &self.primaries, self.now.unix_ms)[0];
        let group = &mut self.providers[self.primaries.get_index(&leader).unwrap()].group;
        group.shards[0].inputs_mut().push(Input::Append { token, entry, authenticators });
        self.sent_count += 1;
    }

    fn run_step(&mut self) {
        // The leaders' windows do not advance, so no round is contested.
        self.now.monotonic_us += STEP_US;
        for Provider { group, inbox } in &mut self.providers {
            self.message_cost.measure_call(|| {
                let mut bytes = &inbox[..];
                while !bytes.is_empty() {
                    let (sender, message) = <(ProviderId, Message)>::deserialize(&mut bytes).unwrap();
                    group.shards[0].inputs_mut().push(Input::Message { sender, message });
                }
                inbox.clear();
            });
            self.step_cost.measure_call(|| group.prepare_step(self.now).unwrap());
            group.shards[0].storage().sync_journal().unwrap();
            self.step_cost.measure_call(|| group.finish_step(self.now).unwrap());
        }
        for (index, sender) in self.primaries.0.into_iter().enumerate() {
            let mut outputs = std::mem::take(self.providers[index].group.shards[0].outputs_mut());
            self.message_cost.measure_call(|| {
                for output in outputs.drain(..) {
                    match output {
                        Output::Send { peer, message, .. } => {
                            let inbox = &mut self.providers[self.primaries.get_index(&peer).unwrap()].inbox;
                            borsh::to_writer(inbox, &(sender, message)).unwrap();
                        }
                        Output::Reply { reply: AppendReply::Saved { .. }, .. } => self.saved_count += 1,
                        Output::Reply { reply: AppendReply::Acknowledged(_), .. } | Output::Committed { .. } => {}
                        output => panic!("an uncontested write caused {output:?}"),
                    }
                }
            });
            *self.providers[index].group.shards[0].outputs_mut() = outputs;
        }
    }
}

/// Returns the inputs for the ledger's records of one new bucket of each of `owners`.
fn list_creation_inputs(owners: impl Iterator<Item = PublicKey>, primaries: Primaries) -> Vec<Input> {
    let limits = Limits { quota_bytes: 1 << 30, write_limit_bytes: 1 << 34, paid_until_ms: 2 * START_UNIX_MS };
    let build_records = |owner| {
        let bucket = BucketId::derive(&owner, 0);
        let record = BucketRecord { bucket, owner, epoch: 0, primaries };
        (Record::Bucket(record), Record::Agreement(AgreementRecord { bucket, limits }))
    };
    let (buckets, agreements): (Vec<_>, Vec<_>) = owners.map(build_records).unzip();
    match plan_steps(&Vec::from_iter((0..).zip(buckets.iter().chain(&agreements)))).remove(0) {
        FeedStep::Apply(inputs) => inputs,
        step => panic!("the feed starts with {step:?}"),
    }
}

/// Returns the allocations per write in the steps of all three providers, after a first write to each bucket.
fn measure_writes(bucket_count: usize, write_count: usize) -> f64 {
    let mut cluster = Cluster::new(bucket_count);
    cluster.save_writes(bucket_count);
    cluster.save_writes(write_count);
    for (name, cost) in [("steps", &cluster.step_cost), ("messages", &cluster.message_cost)] {
        let (count, time_us) = (cost.allocation_count as f64, cost.cpu_time.as_secs_f64() * 1e6);
        let divisor = write_count as f64;
        println!("{name}: {:.1} allocations and {:.1} us per write", count / divisor, time_us / divisor);
    }
    cluster.step_cost.allocation_count as f64 / write_count as f64
}

#[test]
fn uncontested_write_makes_few_allocations() {
    const MAX_ALLOCATION_COUNT: f64 = 35.0;
    // More buckets than a shard keeps in memory.
    let allocation_count = measure_writes(4_000, 4_000);
    assert!(allocation_count <= MAX_ALLOCATION_COUNT, "a write made {allocation_count} allocations");
}

/// Release 0.3 wrote 538 bytes for a bucket. A footer repeats them. See `journal/bytes-per-write.md`.
#[test]
fn bucket_and_write_take_few_bytes_of_the_journal() {
    const BUCKET_COUNT: usize = 4_000;
    const MAX_BUCKET_BYTES: usize = 260;
    const MAX_WRITE_OVERHEAD_BYTES: usize = 1_800;
    let mut cluster = Cluster::new(BUCKET_COUNT);
    let creation_bytes = cluster.count_journal_bytes();
    cluster.save_writes(BUCKET_COUNT);
    let write_bytes = (cluster.count_journal_bytes() - creation_bytes) / BUCKET_COUNT;
    let (bucket_bytes, overhead_bytes) = (creation_bytes / BUCKET_COUNT, write_bytes - BLOB_BYTES);
    println!("each primary journals {bucket_bytes} bytes per bucket, and {overhead_bytes} beside each blob");
    assert!(bucket_bytes <= MAX_BUCKET_BYTES && overhead_bytes <= MAX_WRITE_OVERHEAD_BYTES);
}

#[test]
#[ignore = "a measurement, for release builds"]
fn measure_cost_of_write() {
    measure_writes(20_000, 60_000);
}
